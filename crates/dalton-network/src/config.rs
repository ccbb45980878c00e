//! Start-up configuration.

use std::sync::Arc;
use std::time::Duration;

use dalton_types::{ChainContext, PrivateKey};

use crate::LinkEmulator;

/// Covers a one-second pause of the peer plus the longest interval between keepalives.
pub const DEFAULT_SILENCE_TIMEOUT: Duration = Duration::from_millis(1500);
/// After the silence timeout divided by this, a session is stalled and a replacement is dialed.
pub const STALL_TIMEOUT_DIVISOR: u32 = 3;

/// Twice what 127 peers open at once.
pub const DEFAULT_MAX_HANDSHAKE_COUNT: usize = 512;

#[derive(Clone)]
pub struct NetworkConfig {
    pub context: Arc<ChainContext>,
    /// The key of one validator in `context`.
    pub private_key: PrivateKey,
    /// One `host:port` per index. Those of vacant indexes and of this validator are ignored.
    pub addresses: Vec<String>,
    /// A session ends when either of its connections receives nothing for this long, or for a third
    /// of it while new connections to the peer succeed.
    pub silence_timeout: Duration,
    /// The limit on accepted connections outside sessions. Each peer opens two at once.
    pub max_handshake_count: usize,
    /// Delays and drops inbound traffic. It hands frames over up to 1 ms after their arrival, so
    /// set it only in test clusters; see `journal/peer-transport.md`.
    pub emulator: Option<LinkEmulator>,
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
            max_handshake_count: DEFAULT_MAX_HANDSHAKE_COUNT,
            emulator: None,
        }
    }
}
