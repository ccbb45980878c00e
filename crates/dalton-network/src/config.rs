//! Start-up configuration.

use std::sync::Arc;
use std::time::Duration;

use dalton_transport::DEFAULT_SILENCE_TIMEOUT;
use dalton_types::{ChainContext, PrivateKey};

use crate::{LinkEmulator, TrafficCounters};

#[derive(Clone)]
pub struct NetworkConfig {
    pub context: Arc<ChainContext>,
    /// The key of one validator in `context`.
    pub private_key: PrivateKey,
    /// One `host:port` per index, or several with spaces between, which are dialled in turn.
    /// Those of vacant indexes and of this validator are ignored.
    pub addresses: Vec<String>,
    /// A session ends when the peer acknowledges nothing for this long.
    pub silence_timeout: Duration,
    pub traffic: TrafficCounters,
    /// Delays and drops packets. It hands frames over up to 1 ms after their arrival, so set it
    /// only in test clusters; see `journal/peer-transport.md`.
    pub emulator: Option<LinkEmulator>,
    /// The network thread calls this first.
    pub initialize_thread: fn(),
}

impl NetworkConfig {
    /// Returns a configuration with the default timeout and no emulation.
    pub fn new(
        context: Arc<ChainContext>,
        private_key: PrivateKey,
        addresses: Vec<String>,
    ) -> Self {
        let silence_timeout = DEFAULT_SILENCE_TIMEOUT;
        Self {
            context,
            private_key,
            addresses,
            silence_timeout,
            traffic: TrafficCounters::default(),
            emulator: None,
            initialize_thread: || {},
        }
    }
}
