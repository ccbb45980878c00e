//! Nodes that accept connections but do not answer. Streams and archive queries use a connection
//! each, so the links' health does not cover them.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use dalton_types::ValidatorIndex;
use tokio::time::{Instant, timeout};

use crate::Endpoint;
use crate::connection::{Connection, ConnectionError, HANDSHAKE_TIMEOUT, Transport};
use crate::link::lock_mutex;
use crate::protocol::Request;
use crate::validators::Validators;

/// A request that fails after this long shows that its node has stalled.
const STALL_DURATION: Duration = Duration::from_secs(2);
const STALL_LIFETIME: Duration = Duration::from_secs(60);

/// By address, the time of the last stall.
#[derive(Default)]
pub(crate) struct Stalls(Mutex<HashMap<String, Instant>>);

impl Stalls {
    pub fn has_stalled(&self, endpoint: &Endpoint) -> bool {
        self.lock_times().contains_key(&endpoint.address)
    }

    /// `started_at` is the start of the request that has failed.
    pub fn record_failure(&self, endpoint: &Endpoint, started_at: Instant) {
        self.record_failure_after(endpoint, started_at.elapsed());
    }

    /// As [`Self::record_failure`], for a reply that took `request_duration` and was rejected later.
    pub fn record_failure_after(&self, endpoint: &Endpoint, request_duration: Duration) {
        if request_duration > STALL_DURATION {
            self.record_stall(endpoint);
        }
    }

    pub fn record_stall(&self, endpoint: &Endpoint) {
        self.lock_times().insert(endpoint.address.clone(), Instant::now());
    }

    /// Over HTTP, one timeout covers the name lookup, proxies and all handshakes. Only a node that has
    /// stalled gets all of it, because callers ask such a node last.
    fn get_open_timeout(&self, endpoint: &Endpoint) -> Duration {
        if !endpoint.is_url() || self.has_stalled(endpoint) {
            return Duration::MAX;
        }
        // The more nodes have stalled, the more likely the client's own link is slow.
        let stall_count = if endpoint.is_archive() { 0 } else { self.lock_times().len() };
        HANDSHAKE_TIMEOUT * (1 + stall_count as u32)
    }

    fn lock_times(&self) -> MutexGuard<'_, HashMap<String, Instant>> {
        let mut times = lock_mutex(&self.0);
        times.retain(|_, stalled_at| stalled_at.elapsed() < STALL_LIFETIME);
        times
    }
}

impl Validators {
    /// As [`Connection::open_with_request`], for a caller that can ask another node instead.
    pub async fn open_unless_stalled(
        &self,
        endpoint: &Endpoint,
        transport: &Transport,
        request: &Request,
    ) -> Result<Connection, ConnectionError> {
        let (chain_id, started_at) = (self.genesis_context.chain_id, Instant::now());
        let open_timeout = self.stalls.get_open_timeout(endpoint);
        let open = Connection::open_with_request(chain_id, endpoint, transport, request);
        let result = timeout(open_timeout, open).await;
        let result = result.unwrap_or(Err(ConnectionError::TimedOut(open_timeout)));
        if result.is_err() {
            self.stalls.record_failure(endpoint, started_at);
        } else if started_at.elapsed() <= STALL_DURATION {
            self.stalls.lock_times().remove(&endpoint.address);
        }
        result
    }

    /// As [`Self::rank_validators`], with those that have stalled last.
    pub fn rank_stream_sources(&self) -> Vec<ValidatorIndex> {
        let mut ranking = self.rank_validators();
        ranking.sort_by_cached_key(|&index| {
            self.find_endpoint(self.get_link(index)).is_ok_and(|it| self.stalls.has_stalled(&it))
        });
        ranking
    }
}
