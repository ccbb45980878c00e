//! What the client knows about one validator, and what it has queued for it.

use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use dalton_types::{ValidatorIndex, ValidatorSet};
use foldhash::HashMap;
use tokio::sync::{Notify, Semaphore, oneshot};
use tokio::time::Instant;

use crate::Endpoint;
use crate::connection::Transport;
use crate::protocol::{MAX_PENDING_QUERIES, Query, Reply, Request, RequestId, append_frame};
use crate::retry::compute_backoff;

/// With this much unsent, a link takes no further submission or query.
const MAX_QUEUED_BYTES: usize = 16 << 20;
const MIN_DEMOTION: Duration = Duration::from_secs(4);
const MAX_DEMOTION: Duration = Duration::from_secs(60);
/// How long a validator that refused as overloaded or unavailable is avoided.
const SUSPENSION: Duration = Duration::from_millis(200);
/// No query has this id, so its reply is ignored.
const KEEPALIVE_REQUEST_ID: RequestId = 0;

/// No caller's code runs under a lock, so a poisoned lock follows a panic that is already reported.
pub(crate) fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// From the most to the least preferred.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Health {
    /// Connected, or never tried.
    Normal,
    Suspended,
    Demoted,
    /// Not connected since a failure, or with a full queue.
    Unusable,
}

pub(crate) struct Link {
    pub validator: ValidatorIndex,
    configured_address: Option<String>,
    pub transport: Transport,
    /// Wakes the link's task, to connect or to write.
    pub demand: Notify,
    query_permits: Semaphore,
    state: Mutex<LinkState>,
}

#[derive(Default)]
struct LinkState {
    queued_frames: Vec<u8>,
    queries: HashMap<RequestId, oneshot::Sender<Reply>>,
    last_request_id: RequestId,
    is_disconnected: bool,
    suspended_until: Option<Instant>,
    demoted_until: Option<Instant>,
    demotion_count: u32,
    last_failure: Option<String>,
}

impl LinkState {
    fn is_usable(&self) -> bool {
        !self.is_disconnected && self.queued_frames.len() < MAX_QUEUED_BYTES
    }
}

impl Link {
    pub fn new(
        validator: ValidatorIndex,
        configured_address: Option<String>,
        transport: Transport,
    ) -> Self {
        let query_permits = Semaphore::new(MAX_PENDING_QUERIES - 1);
        Self {
            validator,
            configured_address,
            transport,
            demand: Notify::new(),
            query_permits,
            state: <_>::default(),
        }
    }

    /// An address on the ledger replaces the configured one. An index beyond `validators` may be
    /// that of a later configuration, which the validator can then prove.
    pub fn find_address<'a>(&'a self, validators: &'a ValidatorSet) -> Option<&'a str> {
        match validators.get_entry(self.validator).map(|entry| &entry.addresses) {
            Some(Some(addresses)) => Some(&addresses.client),
            None if self.validator.to_usize() < validators.get_count() => None,
            _ => self.configured_address.as_deref(),
        }
    }

    pub fn find_endpoint(&self, validators: &ValidatorSet) -> Option<Endpoint> {
        let address = self.find_address(validators)?.to_owned();
        Some(Endpoint { validator: self.validator, address })
    }

    /// Also starts a reconnection if one is needed, so that a validator is used again only after
    /// a handshake has succeeded and no transaction waits for a connection attempt that hangs.
    pub fn probe_health(&self, now: Instant) -> Health {
        let state = lock_mutex(&self.state);
        if !state.is_usable() {
            self.demand.notify_one();
            Health::Unusable
        } else if state.demoted_until > Some(now) {
            Health::Demoted
        } else if state.suspended_until > Some(now) {
            Health::Suspended
        } else {
            Health::Normal
        }
    }

    /// Returns `false`, and queues nothing, if the link is unusable.
    pub fn queue_submission(&self, request: &Request) -> bool {
        let mut state = lock_mutex(&self.state);
        let is_usable = state.is_usable();
        if is_usable {
            self.queue_frame(&mut state, request);
        }
        is_usable
    }

    pub fn queue_keepalive(&self) {
        let request = Request::Query { request_id: KEEPALIVE_REQUEST_ID, query: Query::Status };
        self.queue_frame(&mut lock_mutex(&self.state), &request);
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
            state.last_request_id += 1;
            let request_id = state.last_request_id;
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

    pub fn handle_connect(&self) {
        let mut state = lock_mutex(&self.state);
        state.is_disconnected = false;
        state.last_failure = None;
    }

    /// Drops the queued frames and fails the pending queries.
    pub fn handle_disconnect(&self, failure: String) {
        let mut state = lock_mutex(&self.state);
        state.is_disconnected = true;
        state.last_failure = Some(failure);
        state.queued_frames = Vec::new();
        state.queries.clear();
    }

    /// Records that the validator delivered a proof before the resend timeout.
    pub fn handle_timely_commit(&self) {
        let mut state = lock_mutex(&self.state);
        state.demotion_count = 0;
        state.last_failure = None;
    }

    pub fn suspend_validator(&self, now: Instant) {
        lock_mutex(&self.state).suspended_until = Some(now + SUSPENSION);
    }

    /// Prefers all other validators for a time that doubles until the next timely commit.
    pub fn demote_validator(&self, now: Instant, failure: impl std::fmt::Display) {
        let mut state = lock_mutex(&self.state);
        if state.demoted_until <= Some(now) {
            let duration = compute_backoff(MIN_DEMOTION, state.demotion_count, MAX_DEMOTION);
            state.demoted_until = Some(now + duration);
            state.demotion_count = state.demotion_count.saturating_add(1);
            state.last_failure = Some(failure.to_string());
            tracing::debug!(validator = %self.validator, %failure, "validator demoted");
        }
    }

    pub fn end_demotion(&self) {
        lock_mutex(&self.state).demoted_until = None;
    }

    pub fn record_failure(&self, failure: impl std::fmt::Display) {
        lock_mutex(&self.state).last_failure = Some(failure.to_string());
    }

    pub fn get_last_failure(&self) -> Option<String> {
        lock_mutex(&self.state).last_failure.clone()
    }
}
