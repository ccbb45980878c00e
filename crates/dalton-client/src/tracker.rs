//! The table of submissions without an outcome, with one ordered set of timers for all of them.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use dalton_types::{Refusal, Transaction, TransactionCertificate, TransactionId};
use foldhash::HashMap;
use tokio::sync::{Notify, OwnedSemaphorePermit};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::link::lock_mutex;
use crate::protocol::RequestId;
use crate::retry::{ResendBudget, ResendTimeout};
use crate::submission::Submission;
use crate::validators::{LinkIndex, Validators};
use crate::{
    ClientConfig, Fanout, LookupError, Outcome, SubmitResult, TransactionState, Undetermined,
    UndeterminedCause,
};

const MAX_CONCURRENT_LOOKUPS: usize = 32;
/// The least time between two lookups of one transaction.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);
const BUDGET_POLL_INTERVAL: Duration = Duration::from_millis(20);
const IDLE_TIMER_INTERVAL: Duration = Duration::from_secs(3600);

/// A caller that waits for an outcome.
pub(crate) struct Waiter {
    pub deadline: Option<Instant>,
    pub permit: OwnedSemaphorePermit,
    pub callback: Box<dyn FnOnce(SubmitResult) + Send>,
}

impl Waiter {
    fn deliver_result(self, result: SubmitResult) {
        // Released first, so that the callback can submit the next transaction.
        drop(self.permit);
        (self.callback)(result);
    }
}

struct Entry {
    submission: Submission,
    /// More than one if callers submitted the same transaction.
    waiters: Vec<Waiter>,
    /// The key in [`Table::timers`].
    timer_at: Option<Instant>,
}

struct Table {
    entries: HashMap<RequestId, Entry>,
    request_ids: HashMap<TransactionId, RequestId>,
    last_request_id: RequestId,
    timers: BTreeSet<(Instant, RequestId)>,
    /// When the timer task wakes next.
    armed_at: Instant,
    resend_timeout: ResendTimeout,
    resend_budget: ResendBudget,
    /// The resends that wait for the budget: bids first, then the oldest.
    queued_resends: BTreeSet<(Reverse<bool>, RequestId)>,
    /// Transactions that may be expired, earliest expiry first, and those being looked up.
    queued_lookups: BTreeSet<TransactionId>,
    running_lookups: BTreeSet<TransactionId>,
    /// Delivered after the lock is released.
    results: Vec<(Waiter, SubmitResult)>,
}

pub(crate) struct Tracker {
    pub validators: Arc<Validators>,
    overload_timeout: Option<Duration>,
    table: Mutex<Table>,
    timer_changed: Notify,
}

impl Tracker {
    pub fn new(validators: Arc<Validators>, config: &ClientConfig) -> Self {
        let table = Table {
            entries: HashMap::default(),
            request_ids: HashMap::default(),
            last_request_id: 0,
            timers: BTreeSet::new(),
            armed_at: Instant::now(),
            resend_timeout: ResendTimeout::new(config.initial_resend_timeout),
            resend_budget: ResendBudget::new(Instant::now()),
            queued_resends: BTreeSet::new(),
            queued_lookups: BTreeSet::new(),
            running_lookups: BTreeSet::new(),
            results: Vec::new(),
        };
        Self {
            validators,
            overload_timeout: config.overload_timeout,
            table: Mutex::new(table),
            timer_changed: Notify::new(),
        }
    }

    pub fn start_submission(&self, transaction: Transaction, fanout: Fanout, waiter: Waiter) {
        let context = &self.validators.genesis_context;
        if let Err(refusal) = transaction.check_format(context.chain_id) {
            return waiter.deliver_result(Ok(Outcome::Refused(refusal)));
        }
        let new_keys = transaction.get_body().operation.list_new_keys();
        if let Err(error) = new_keys.iter().try_for_each(|key| key.check_usable()) {
            let refusal = Refusal::Malformed { detail: error.to_string() };
            return waiter.deliver_result(Ok(Outcome::Refused(refusal)));
        }
        self.update_table(|table, now| {
            table.last_request_id += 1;
            let request_id =
                *table.request_ids.entry(transaction.get_id()).or_insert(table.last_request_id);
            if let Some(entry) = table.entries.get_mut(&request_id) {
                // The id does not cover the signature: a bad copy must not decide for a good one.
                if let Err(refusal) = transaction.verify(context) {
                    return table.results.push((waiter, Ok(Outcome::Refused(refusal))));
                }
                entry.submission.transaction = transaction;
                entry.waiters.push(waiter);
            } else {
                let timeout = table.resend_timeout.get_timeout();
                let request = (request_id, transaction, fanout);
                let submission = Submission::start(&self.validators, now, timeout, request);
                let entry = Entry { submission, waiters: vec![waiter], timer_at: None };
                table.entries.insert(request_id, entry);
            }
            table.reschedule_entry(request_id);
        });
    }

    /// `certificate` must be verified. One for a transaction that nobody awaits is ignored.
    pub fn handle_commit(&self, index: LinkIndex, certificate: TransactionCertificate) {
        self.update_table(|table, now| {
            let (id, time_ms) = (certificate.inclusion.entry.id, certificate.block.header.time_ms);
            let submission = table.finish_submission(id, Ok(Outcome::Committed(certificate)));
            if let Some(submission) = submission
                && let Some(latency) =
                    submission.handle_commit(&self.validators, now, index, time_ms)
            {
                table.resend_timeout.record_latency(latency);
            }
        });
    }

    pub fn handle_refusal(&self, index: LinkIndex, request_id: RequestId, refusal: Refusal) {
        self.update_table(|table, now| {
            let Some(Entry { submission, .. }) = table.entries.get_mut(&request_id) else { return };
            let id = submission.transaction.get_id();
            let is_overloaded = refusal == Refusal::Overloaded;
            let mut outcome = submission.handle_refusal(&self.validators, now, index, refusal);
            if is_overloaded {
                table.resend_budget.record_overload(now);
                submission.set_overload_timeout(self.overload_timeout);
                outcome = submission.has_overload_timed_out(now).then_some(Refusal::Overloaded);
            }
            match outcome {
                Some(refusal) => drop(table.finish_submission(id, Ok(Outcome::Refused(refusal)))),
                None => table.reschedule_entry(request_id),
            }
        });
    }

    /// Resends at once and outside the budget: the link is unusable until it has reconnected,
    /// which has a backoff of its own.
    pub fn handle_disconnect(&self, index: LinkIndex, was_connected: bool) {
        self.update_table(|table, now| {
            let timeout = table.resend_timeout.get_timeout();
            let mut request_ids = Vec::new();
            for (&request_id, Entry { submission, .. }) in &mut table.entries {
                if submission.handle_disconnect(index, was_connected) {
                    submission.send_transaction(&self.validators, now, timeout);
                    request_ids.push(request_id);
                }
            }
            request_ids.into_iter().for_each(|request_id| table.reschedule_entry(request_id));
        });
    }

    /// Ends every submission as undetermined.
    pub fn abandon_submissions(&self) {
        self.update_table(|table, _| {
            for id in table.request_ids.keys().copied().collect::<Vec<_>>() {
                let cause = UndeterminedCause::ClientDropped;
                table.finish_submission(id, Err(Undetermined { id, cause }));
            }
        });
    }

    /// Drives resends, deadlines and the lookups that decide whether a transaction expired.
    pub async fn run_timers(self: Arc<Self>) {
        let mut lookups = JoinSet::new();
        loop {
            let armed_at = self.update_table(|table, now| {
                table.fire_timers(&self.validators, now);
                table.send_queued_resends(&self.validators, now);
                while table.running_lookups.len() < MAX_CONCURRENT_LOOKUPS
                    && let Some(id) = table.queued_lookups.pop_first()
                {
                    table.running_lookups.insert(id);
                    lookups.spawn(self.clone().resolve_expiry(id));
                }
                let has_resends = !table.queued_resends.is_empty();
                let poll_at =
                    now + if has_resends { BUDGET_POLL_INTERVAL } else { IDLE_TIMER_INTERVAL };
                table.armed_at = table.timers.first().map_or(poll_at, |timer| timer.0.min(poll_at));
                table.armed_at
            });
            tokio::select! {
                () = sleep_until(armed_at) => {}
                () = self.timer_changed.notified() => {}
                Some(_) = lookups.join_next() => {}
            }
        }
    }

    async fn resolve_expiry(self: Arc<Self>, id: TransactionId) {
        let result = match self.validators.look_up_transaction(id).await {
            Some(Ok(TransactionState::Committed(committed))) => {
                Some(Ok(Outcome::Committed(committed.certificate)))
            }
            Some(Ok(TransactionState::Expired)) => Some(Ok(Outcome::Expired)),
            Some(Err(LookupError::NotRetained)) => {
                Some(Err(Undetermined { id, cause: UndeterminedCause::NotRetained }))
            }
            // The next resend queues another lookup.
            _ => None,
        };
        if result.is_none() {
            sleep(LOOKUP_INTERVAL).await;
        }
        self.update_table(|table, _| {
            table.running_lookups.remove(&id);
            result.and_then(|result| table.finish_submission(id, result));
        });
    }

    fn update_table<T>(&self, update: impl FnOnce(&mut Table, Instant) -> T) -> T {
        let mut table = lock_mutex(&self.table);
        let value = update(&mut table, Instant::now());
        if let Some(&(timer_at, _)) = table.timers.first()
            && timer_at < table.armed_at
        {
            table.armed_at = timer_at;
            self.timer_changed.notify_one();
        }
        let results = std::mem::take(&mut table.results);
        drop(table);
        results.into_iter().for_each(|(waiter, result)| waiter.deliver_result(result));
        value
    }
}

impl Table {
    fn fire_timers(&mut self, validators: &Validators, now: Instant) {
        let due_timers: Vec<_> = self.timers.range(..=(now, RequestId::MAX)).copied().collect();
        let mut failures = None;
        for (_, request_id) in due_timers {
            let Some(entry) = self.entries.get_mut(&request_id) else { continue };
            let id = entry.submission.transaction.get_id();
            if entry.submission.has_overload_timed_out(now) {
                self.finish_submission(id, Ok(Outcome::Refused(Refusal::Overloaded)));
                continue;
            }
            let is_overdue = |waiter: &mut Waiter| waiter.deadline.is_some_and(|at| at <= now);
            for waiter in entry.waiters.extract_if(.., is_overdue) {
                let detail = failures.get_or_insert_with(|| validators.describe_failures()).clone();
                let cause = UndeterminedCause::DeadlineExceeded { detail };
                self.results.push((waiter, Err(Undetermined { id, cause })));
            }
            if entry.waiters.is_empty() {
                self.remove_entry(id);
                continue;
            }
            if entry.submission.handle_timers(validators, now) {
                self.queued_resends.insert((Reverse(entry.submission.is_bid()), request_id));
            }
            self.reschedule_entry(request_id);
        }
    }

    fn send_queued_resends(&mut self, validators: &Validators, now: Instant) {
        let timeout = self.resend_timeout.get_timeout();
        while self.resend_budget.has_tokens(now)
            && let Some((_, request_id)) = self.queued_resends.pop_first()
        {
            let Some(Entry { submission, .. }) = self.entries.get_mut(&request_id) else {
                continue;
            };
            let id = submission.transaction.get_id();
            // Resends continue during a lookup, because the hint of expiry may be wrong.
            let send_count = submission.send_transaction(validators, now, timeout);
            self.resend_budget.spend_tokens(send_count.max(1));
            if submission.may_be_expired(validators) && !self.running_lookups.contains(&id) {
                self.queued_lookups.insert(id);
            }
            self.reschedule_entry(request_id);
        }
    }

    fn reschedule_entry(&mut self, request_id: RequestId) {
        let Some(entry) = self.entries.get_mut(&request_id) else { return };
        let deadlines = entry.waiters.iter().filter_map(|waiter| waiter.deadline);
        let timer_at = deadlines.chain(entry.submission.get_timer_deadline()).min();
        if let Some(previous) = std::mem::replace(&mut entry.timer_at, timer_at) {
            self.timers.remove(&(previous, request_id));
        }
        self.timers.extend(timer_at.map(|timer_at| (timer_at, request_id)));
    }

    fn finish_submission(&mut self, id: TransactionId, result: SubmitResult) -> Option<Submission> {
        let Entry { submission, waiters, .. } = self.remove_entry(id)?;
        if result != Ok(Outcome::Refused(Refusal::Overloaded)) {
            self.resend_budget.record_outcome(Instant::now(), self.queued_resends.len());
        }
        let results = std::iter::repeat_n(result, waiters.len());
        self.results.extend(waiters.into_iter().zip(results));
        Some(submission)
    }

    fn remove_entry(&mut self, id: TransactionId) -> Option<Entry> {
        let request_id = self.request_ids.remove(&id)?;
        let entry = self.entries.remove(&request_id)?;
        if let Some(timer_at) = entry.timer_at {
            self.timers.remove(&(timer_at, request_id));
        }
        self.queued_resends.remove(&(Reverse(entry.submission.is_bid()), request_id));
        self.queued_lookups.remove(&id);
        Some(entry)
    }
}
