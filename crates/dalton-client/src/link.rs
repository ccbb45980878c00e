//! What the client has queued for one validator.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use dalton_types::{ValidatorIndex, ValidatorSet};
use foldhash::HashMap;
use tokio::sync::{Notify, Semaphore, broadcast, oneshot};
use tokio::time::Instant;

use crate::connection::{ConnectionError, Transport};
use crate::protocol::{MAX_PENDING_QUERIES, Query, Reply, Request, RequestId, append_frame};
use crate::{ClientConfig, Endpoint};

/// With this much unsent, a link takes no further submission or query.
const MAX_QUEUED_BYTES: usize = 16 << 20;
/// A frame counts as arriving for this long after it grew, which covers a retransmission.
pub(crate) const MAX_TRANSFER_PAUSE: Duration = Duration::from_secs(1);
/// No other query has this id.
pub(crate) const PROBE_REQUEST_ID: RequestId = 0;

/// No caller's code runs under a lock, so a poisoned lock follows a panic that is already reported.
pub(crate) fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub(crate) struct Link {
    pub validator: ValidatorIndex,
    configured_address: Option<String>,
    /// The ledger holds no URLs, and a client with URLs may be unable to reach any other port.
    uses_ledger_address: bool,
    failures: broadcast::Sender<String>,
    pub transport: Transport,
    /// False if the configuration states the round trip.
    pub measures_round_trip: bool,
    /// Wakes the link's task, to connect or to write.
    pub demand: Notify,
    query_permits: Semaphore,
    state: Mutex<LinkState>,
}

/// A status query that no lookup awaits. A link has at most one.
pub(crate) struct Probe {
    pub queued_at: Instant,
    /// False if only its arrival matters.
    pub is_for_submitter: bool,
}

#[derive(Default)]
struct LinkState {
    queued_frames: Vec<u8>,
    queries: HashMap<RequestId, oneshot::Sender<Reply>>,
    /// The submissions and queries so far, without probes.
    request_count: u64,
    /// The connection attempts so far that a new address has ended, and the stale connections.
    move_count: u64,
    probe: Option<Probe>,
    last_failure: Option<String>,
    /// The error that ended the last connection attempt, if it is permanent.
    permanent_failure: Option<String>,
    /// When an incomplete frame was last seen to grow.
    frame_grew_at: Option<Instant>,
    /// An address on the ledger that failed while the validator answered at `configured_address`.
    outdated_address: Option<String>,
}

impl Link {
    pub fn new(
        validator: ValidatorIndex,
        config: &ClientConfig,
        transport: &Transport,
        failures: broadcast::Sender<String>,
    ) -> Self {
        let endpoint = config.endpoints.iter().find(|endpoint| endpoint.validator == validator);
        let emulated_delay = config.emulated_delays.get(&validator).copied();
        let emulated_delay = emulated_delay.filter(|delay| !delay.is_zero());
        Self {
            validator,
            configured_address: endpoint.map(|endpoint| endpoint.address.clone()),
            uses_ledger_address: !config.has_url(),
            failures,
            transport: Transport { emulated_delay, ..transport.clone() },
            measures_round_trip: !config.round_trips.contains_key(&validator),
            demand: Notify::new(),
            query_permits: Semaphore::new(MAX_PENDING_QUERIES - 1),
            state: <_>::default(),
        }
    }

    /// Prefers an address on the ledger, unless the validator is known to be at the configured one.
    /// An index beyond `validators` may be that of a later configuration, which it can then prove.
    pub fn find_address<'a>(&'a self, validators: &'a ValidatorSet) -> Option<&'a str> {
        match validators.get_entry(self.validator).map(|entry| &entry.addresses) {
            Some(Some(addresses))
                if self.uses_ledger_address
                    && lock_mutex(&self.state).outdated_address.as_ref()
                        != Some(&addresses.client) =>
            {
                Some(&addresses.client)
            }
            None if self.validator.to_usize() < validators.get_count() => None,
            _ => self.configured_address.as_deref(),
        }
    }

    pub fn find_endpoint(&self, validators: &ValidatorSet) -> Option<Endpoint> {
        let address = self.find_address(validators)?.to_owned();
        Some(Endpoint { validator: self.validator, address })
    }

    pub fn get_configured_endpoint(&self) -> Option<Endpoint> {
        Some(Endpoint { validator: self.validator, address: self.configured_address.clone()? })
    }

    pub fn set_outdated_address(&self, address: Option<String>) {
        lock_mutex(&self.state).outdated_address = address;
    }

    pub fn get_move_count(&self) -> u64 {
        lock_mutex(&self.state).move_count
    }

    pub fn record_frame_growth(&self) {
        lock_mutex(&self.state).frame_grew_at = Some(Instant::now());
    }

    pub fn is_frame_arriving(&self) -> bool {
        lock_mutex(&self.state).frame_grew_at.is_some_and(|at| at.elapsed() < MAX_TRANSFER_PAUSE)
    }

    /// Returns `false`, and queues nothing, if the queue is full.
    pub fn queue_submission(&self, request: &Request) -> bool {
        let mut state = lock_mutex(&self.state);
        let has_space = state.queued_frames.len() < MAX_QUEUED_BYTES;
        if has_space {
            state.request_count += 1;
            self.queue_frame(&mut state, request);
        }
        has_space
    }

    pub fn queue_probe(&self, is_for_submitter: bool) {
        let mut state = lock_mutex(&self.state);
        if let Some(probe) = &mut state.probe {
            probe.is_for_submitter |= is_for_submitter;
        } else {
            state.probe = Some(Probe { queued_at: Instant::now(), is_for_submitter });
            let request = Request::Query { request_id: PROBE_REQUEST_ID, query: Query::Status };
            self.queue_frame(&mut state, &request);
        }
    }

    pub fn take_probe(&self) -> Option<Probe> {
        lock_mutex(&self.state).probe.take()
    }

    /// Returns `None` if the connection fails first.
    pub async fn send_query(&self, query: Query) -> Option<Reply> {
        let _permit = self.query_permits.acquire().await;
        let (sender, receiver) = oneshot::channel();
        {
            let mut state = lock_mutex(&self.state);
            if state.queued_frames.len() >= MAX_QUEUED_BYTES {
                return None;
            }
            state.queries.retain(|_, sender| !sender.is_closed());
            state.request_count += 1;
            let request_id = state.request_count;
            state.queries.insert(request_id, sender);
            self.queue_frame(&mut state, &Request::Query { request_id, query });
        }
        receiver.await.ok()
    }

    fn queue_frame(&self, state: &mut LinkState, request: &Request) {
        if state.queued_frames.is_empty() {
            self.demand.notify_one();
        }
        append_frame(&mut state.queued_frames, request);
    }

    pub fn get_request_count(&self) -> u64 {
        lock_mutex(&self.state).request_count
    }

    /// Replaces the content of `buffer` with the queued frames.
    pub fn take_frames(&self, buffer: &mut Vec<u8>) {
        buffer.clear();
        std::mem::swap(&mut lock_mutex(&self.state).queued_frames, buffer);
    }

    pub fn handle_reply(&self, request_id: RequestId, reply: Reply) {
        if let Some(sender) = lock_mutex(&self.state).queries.remove(&request_id) {
            // The lookup may have ended already.
            let _ = sender.send(reply);
        }
    }

    /// Drops the queued frames and fails the pending queries.
    pub fn handle_disconnect(&self, has_moved: bool) {
        let mut state = lock_mutex(&self.state);
        state.move_count += u64::from(has_moved);
        (state.queued_frames, state.probe) = (Vec::new(), None);
        state.frame_grew_at = None;
        state.queries.clear();
    }

    pub fn record_failure(&self, failure: impl std::fmt::Display) {
        if self.failures.receiver_count() > 0 {
            let _ = self.failures.send(format!("validator {}: {failure}", self.validator));
        }
        lock_mutex(&self.state).last_failure = Some(failure.to_string());
    }

    pub fn record_connection_failure(&self, error: ConnectionError) {
        lock_mutex(&self.state).permanent_failure = error.is_permanent().then(|| error.to_string());
        self.record_failure(error);
    }

    pub fn get_permanent_failure(&self) -> Option<String> {
        lock_mutex(&self.state).permanent_failure.clone()
    }

    pub fn clear_failure(&self) {
        let mut state = lock_mutex(&self.state);
        (state.last_failure, state.permanent_failure) = (None, None);
    }

    pub fn get_last_failure(&self) -> Option<String> {
        lock_mutex(&self.state).last_failure.clone()
    }
}
