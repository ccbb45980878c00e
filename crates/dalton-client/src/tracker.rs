//! Drives the [`Submitter`]: holds the transactions and their callers, and performs its actions.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use dalton_types::{
    MonotonicTime, Refusal, Transaction, TransactionCertificate, TransactionId, ValidatorIndex,
    ValidatorMask, encode,
};
use foldhash::HashMap;
use tokio::sync::{Notify, OwnedSemaphorePermit};
use tokio::task::{AbortHandle, JoinSet, yield_now};
use tokio::time::{Instant, sleep, sleep_until};

use crate::hedge_limiter::HedgeLimiter;
use crate::link::lock_mutex;
use crate::protocol::submitter::{Action, DisconnectCause, SubmissionRequest, Submitter};
use crate::protocol::{Request, RequestId};
use crate::validators::Validators;
use crate::{
    Fanout, LookupError, Outcome, SubmitResult, TransactionState, Undetermined, UndeterminedCause,
};

const MAX_CONCURRENT_LOOKUPS: usize = 32;
/// The least time between two lookups of one transaction.
const LOOKUP_INTERVAL: Duration = Duration::from_secs(1);
const IDLE_TIMER_INTERVAL: Duration = Duration::from_secs(3600);

/// A caller that waits for an outcome.
pub(crate) struct Waiter {
    pub deadline: Option<Instant>,
    /// Set for an element of a list. It identifies the waiter in [`Tracker::cancel_waiter`].
    pub key: Option<u64>,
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
    transaction: Transaction,
    /// More than one if callers submitted the same transaction.
    waiters: Vec<Waiter>,
    /// The validators that have been unavailable or had a permanent failure during this submission.
    unavailable: ValidatorMask,
}

#[derive(Default)]
struct Table {
    entries: HashMap<RequestId, Entry>,
    /// One per set of signers, because a refusal of one copy says nothing about another.
    request_ids: HashMap<TransactionId, Vec<RequestId>>,
    deadlines: BTreeSet<(Instant, RequestId)>,
    hedge_limiter: HedgeLimiter,
    /// When the timer task wakes next.
    armed_at: Option<Instant>,
    /// Transactions that may be expired, earliest expiry first, and those being looked up.
    queued_lookups: BTreeSet<TransactionId>,
    running_lookups: BTreeMap<TransactionId, AbortHandle>,
    /// Delivered after the lock is released.
    results: Vec<(Waiter, SubmitResult)>,
}

pub(crate) struct Tracker {
    pub validators: Arc<Validators>,
    /// Locked before the submitter.
    table: Mutex<Table>,
    timer_changed: Notify,
    submission_started: Notify,
}

impl Tracker {
    pub fn new(validators: Arc<Validators>) -> Self {
        Self {
            validators,
            table: Mutex::default(),
            timer_changed: Notify::new(),
            submission_started: Notify::new(),
        }
    }

    /// Returns once a submission lacks an outcome.
    pub async fn wait_for_submission(&self) {
        let notified = self.submission_started.notified();
        if self.count_submissions() == 0 {
            notified.await;
        }
    }

    /// Removes a waiter without calling it. The submission ends with its last waiter.
    pub fn cancel_waiter(&self, id: TransactionId, key: u64) {
        self.update_table(|table, submitter, _| {
            for request_id in table.request_ids.get(&id).cloned().unwrap_or_default() {
                let Some(entry) = table.entries.get_mut(&request_id) else { continue };
                entry.waiters.retain(|waiter| waiter.key != Some(key));
                if entry.waiters.is_empty() {
                    submitter.cancel_submission(request_id);
                    table.remove_entry(request_id);
                }
            }
            // Its scan would delay those of other callers.
            if !table.request_ids.contains_key(&id)
                && let Some(lookup) = table.running_lookups.remove(&id)
            {
                lookup.abort();
            }
        });
    }

    pub fn count_submissions(&self) -> usize {
        lock_mutex(&self.table).entries.len()
    }

    pub fn start_submission(&self, transaction: Transaction, fanout: Fanout, waiter: Waiter) {
        let context = &self.validators.genesis_context;
        if let Err(refusal) = transaction.check_format(context.chain_id) {
            return waiter.deliver_result(Ok(Outcome::Refused(refusal)));
        }
        let (id, operation) = (transaction.get_id(), &transaction.get_body().operation);
        if let Err(error) = operation.list_new_keys().iter().try_for_each(|key| key.check_usable())
        {
            let refusal = Refusal::Malformed { detail: error.to_string() };
            return waiter.deliver_result(Ok(Outcome::Refused(refusal)));
        }
        let local_time = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let lifetime = Duration::from_millis(id.get_expiry_ms().0).saturating_sub(local_time);
        let request = SubmissionRequest::new(operation, fanout, lifetime);
        self.update_table(|table, submitter, now| {
            // The id does not cover the signature: a bad copy must not decide for a good one.
            if table.request_ids.contains_key(&id)
                && let Err(refusal) = transaction.verify(context)
            {
                return table.results.push((waiter, Ok(Outcome::Refused(refusal))));
            }
            let request_ids = table.request_ids.entry(id).or_default();
            let has_same_signers = |request_id: &RequestId| {
                table.entries[request_id].transaction.get_copy_id() == transaction.get_copy_id()
            };
            let request_id =
                request_ids.iter().copied().find(has_same_signers).unwrap_or_else(|| {
                    *request_ids.push_mut(submitter.start_submission(now, request))
                });
            if waiter.key.is_some() && !request.is_bid {
                table.hedge_limiter.add_submission(now, request_id, transaction.get_size_bytes());
            }
            table.deadlines.extend(waiter.deadline.map(|deadline| (deadline, request_id)));
            let mut waiters = vec![waiter];
            waiters.extend(table.entries.remove(&request_id).into_iter().flat_map(|it| it.waiters));
            table.entries.insert(
                request_id,
                Entry { transaction, waiters, unavailable: ValidatorMask::EMPTY },
            );
        });
        self.submission_started.notify_waiters();
        self.validators.start_survey();
    }

    /// `certificate` must be verified. One for a transaction that nobody awaits is ignored.
    pub fn handle_commit(&self, validator: ValidatorIndex, certificate: TransactionCertificate) {
        self.update_table(|table, submitter, now| {
            let id = certificate.inclusion.entry.id;
            let request_ids = table.request_ids.remove(&id).unwrap_or_default();
            for (certificate, request_id) in
                std::iter::repeat_n(certificate, request_ids.len()).zip(request_ids)
            {
                table.hedge_limiter.handle_proof(now, request_id, validator);
                submitter.handle_proof(now, validator, request_id);
                table.finish_entry(request_id, Ok(Outcome::Committed(certificate)));
            }
        });
    }

    pub fn handle_refusal(
        &self,
        validator: ValidatorIndex,
        request_id: RequestId,
        refusal: Refusal,
    ) {
        self.update_table(|table, submitter, now| {
            let Some(entry) = table.entries.get_mut(&request_id) else { return };
            if refusal == Refusal::Unavailable {
                entry.unavailable |= validator.into();
                self.timer_changed.notify_one();
            }
            match refusal {
                Refusal::UnknownSender
                | Refusal::Unauthorized { .. }
                | Refusal::ExpiryTooFar { .. }
                | Refusal::Expired { .. } => {}
                Refusal::Overloaded | Refusal::Unavailable | Refusal::RateLimited { .. } => {
                    self.validators.get_link(validator).record_failure(&refusal);
                }
                Refusal::Malformed { .. }
                | Refusal::Oversized { .. }
                | Refusal::UnsupportedVersion { .. }
                | Refusal::WrongChain { .. }
                | Refusal::InvalidSignature => {
                    if let Err(proven) = entry.transaction.verify(&self.validators.genesis_context)
                    {
                        submitter.finish_submission(now, request_id);
                        return table.finish_entry(request_id, Ok(Outcome::Refused(proven)));
                    }
                }
            }
            table.hedge_limiter.handle_refusal(request_id, validator);
            submitter.handle_refusal(now, validator, request_id, refusal);
        });
    }

    pub fn handle_disconnect(
        &self,
        validator: ValidatorIndex,
        cause: DisconnectCause,
        is_replaced: bool,
    ) {
        // Under the table's lock, so that no submission is queued between the steps.
        self.update_table(|table, submitter, now| {
            self.validators.get_link(validator).handle_disconnect(is_replaced);
            if self.validators.get_link(validator).get_permanent_failure().is_some() {
                table.entries.values_mut().for_each(|entry| entry.unavailable |= validator.into());
            }
            self.timer_changed.notify_one();
            table.hedge_limiter.handle_disconnect(validator);
            submitter.handle_disconnect(now, validator, cause);
        });
    }

    /// Passes the submitter an event that needs no entry, and performs the resulting actions.
    pub fn update_submitter(&self, update: impl FnOnce(&mut Submitter, MonotonicTime)) {
        self.update_table(|_, submitter, now| update(submitter, now));
    }

    /// Ends every submission as undetermined.
    pub fn abandon_submissions(&self) {
        self.update_table(|table, submitter, _| {
            let copies = table
                .request_ids
                .clone()
                .into_iter()
                .flat_map(|(id, ids)| std::iter::repeat(id).zip(ids));
            for (id, request_id) in copies {
                let cause = UndeterminedCause::ClientDropped;
                submitter.cancel_submission(request_id);
                table.finish_entry(request_id, Err(Undetermined { id, cause }));
            }
        });
    }

    /// Drives resends, deadlines and the lookups that decide whether a transaction expired.
    pub async fn run_timers(self: Arc<Self>) {
        let mut lookups = JoinSet::new();
        loop {
            // If this process was stalled, responses that have arrived must be read first.
            yield_now().await;
            let armed_at = self.update_table(|table, submitter, now| {
                table.end_misdirected_submissions(&self.validators, submitter);
                table.expire_deadlines(&self.validators, submitter);
                submitter.handle_timer(now);
                table.perform_actions(&self.validators, submitter, now);
                while table.running_lookups.len() < MAX_CONCURRENT_LOOKUPS
                    && let Some(id) = table.queued_lookups.pop_first()
                {
                    table
                        .running_lookups
                        .insert(id, lookups.spawn(self.clone().resolve_expiry(id)));
                }
                let timer_at = table.get_timer_deadline(&self.validators, submitter);
                *table.armed_at.insert(timer_at.unwrap_or(Instant::now() + IDLE_TIMER_INTERVAL))
            });
            tokio::select! {
                () = sleep_until(armed_at) => {}
                () = self.timer_changed.notified() => {}
                Some(_) = lookups.join_next() => {}
            }
        }
    }

    async fn resolve_expiry(self: Arc<Self>, id: TransactionId) {
        let proof = {
            let table = lock_mutex(&self.table);
            let entry = table.request_ids.get(&id).and_then(|ids| table.entries.get(ids.first()?));
            entry.map(|entry| crate::protocol::compute_possession_proof(&entry.transaction))
        };
        let result = match self.validators.look_up_transaction(id, proof).await {
            Some(Ok(TransactionState::Committed(committed))) => {
                Some(Ok(Outcome::Committed(committed.certificate)))
            }
            Some(Ok(TransactionState::Expired)) => Some(Ok(Outcome::Expired)),
            Some(Err(LookupError::NotRetained | LookupError::Denied(_))) => {
                Some(Err(Undetermined { id, cause: UndeterminedCause::NotRetained }))
            }
            // The next resend queues another lookup.
            _ => None,
        };
        if result.is_none() {
            sleep(LOOKUP_INTERVAL).await;
        }
        self.update_table(|table, submitter, now| {
            table.running_lookups.remove(&id);
            let Some(result) = result else { return };
            for request_id in table.request_ids.remove(&id).unwrap_or_default() {
                submitter.finish_submission(now, request_id);
                table.finish_entry(request_id, result.clone());
            }
        });
    }

    fn update_table<T>(
        &self,
        update: impl FnOnce(&mut Table, &mut Submitter, MonotonicTime) -> T,
    ) -> T {
        let mut table = lock_mutex(&self.table);
        let (mut submitter, now) = self.validators.lock_submitter();
        let value = update(&mut table, &mut submitter, now);
        table.perform_actions(&self.validators, &mut submitter, now);
        let timer_at = table.get_timer_deadline(&self.validators, &submitter);
        if timer_at.is_some() && timer_at < table.armed_at {
            table.armed_at = timer_at;
            self.timer_changed.notify_one();
        }
        let results = std::mem::take(&mut table.results);
        drop((submitter, table));
        results.into_iter().for_each(|(waiter, result)| waiter.deliver_result(result));
        value
    }
}

impl Table {
    fn get_timer_deadline(
        &self,
        validators: &Validators,
        submitter: &Submitter,
    ) -> Option<Instant> {
        let timer_at = submitter
            .get_timer_deadline()
            .into_iter()
            .chain(self.hedge_limiter.get_timer_deadline())
            .map(|time| validators.convert_to_instant(time));
        timer_at.chain(self.deadlines.first().map(|deadline| deadline.0)).min()
    }

    fn perform_actions(
        &mut self,
        validators: &Validators,
        submitter: &mut Submitter,
        now: MonotonicTime,
    ) {
        while let Some(action) = submitter.poll_action().or_else(|| {
            let (request_id, validator) = self.hedge_limiter.poll_send(now)?;
            Some(Action::Send { request_id, validator, is_acknowledged: false })
        }) {
            match action {
                Action::Send { request_id, validator, is_acknowledged } => {
                    let Some(entry) = self.entries.get(&request_id) else { continue };
                    if !self.hedge_limiter.admit_send(now, request_id, validator) {
                        continue;
                    }
                    let transaction = encode(&entry.transaction).into();
                    let request = match is_acknowledged {
                        true => Request::SubmitAcknowledged { request_id, transaction },
                        false => Request::Submit { request_id, transaction },
                    };
                    if !validators.get_link(validator).queue_submission(&request) {
                        self.hedge_limiter.handle_refusal(request_id, validator);
                        submitter.handle_refusal(now, validator, request_id, Refusal::Unavailable);
                    }
                }
                Action::QueryStatus(validator) => validators.get_link(validator).queue_probe(true),
                Action::Probe(validator) => validators.get_link(validator).queue_probe(false),
                Action::LookUp(request_id) => {
                    let id = self.entries.get(&request_id).map(|entry| entry.transaction.get_id());
                    self.queued_lookups
                        .extend(id.filter(|id| !self.running_lookups.contains_key(id)));
                }
                Action::Refuse { request_id, refusal } => {
                    let Some(entry) = self.entries.get(&request_id) else { continue };
                    let (id, cause) =
                        (entry.transaction.get_id(), UndeterminedCause::NotAccepted(refusal));
                    self.finish_entry(request_id, Err(Undetermined { id, cause }));
                }
                Action::ReportFailure { validator, description } => {
                    tracing::debug!(%validator, description, "validator failed");
                    validators.get_link(validator).record_failure(description);
                }
            }
        }
    }

    /// A known role or failure may be outdated, so the submission must have been tried there.
    fn end_misdirected_submissions(&mut self, validators: &Validators, submitter: &mut Submitter) {
        let Some(unusable) = validators.find_unusable_endpoints() else { return };
        let is_misdirected = |entry: &Entry| {
            (unusable.standbys.is_empty() || entry.transaction.get_body().operation.is_bid())
                && ((unusable.standbys | unusable.failed) - entry.unavailable).is_empty()
        };
        let entries = self.entries.iter().filter(|(_, entry)| is_misdirected(entry));
        let ids = entries.map(|(&request_id, entry)| (request_id, entry.transaction.get_id()));
        for (request_id, id) in Vec::from_iter(ids) {
            let cause = UndeterminedCause::Misdirected { detail: unusable.detail.clone() };
            submitter.cancel_submission(request_id);
            self.finish_entry(request_id, Err(Undetermined { id, cause }));
        }
    }

    fn expire_deadlines(&mut self, validators: &Validators, submitter: &mut Submitter) {
        let (now, mut failures) = (Instant::now(), None);
        while let Some(&(_, request_id)) =
            self.deadlines.first().filter(|deadline| deadline.0 <= now)
        {
            self.deadlines.pop_first();
            let Some(entry) = self.entries.get_mut(&request_id) else { continue };
            let id = entry.transaction.get_id();
            let is_overdue = |waiter: &mut Waiter| waiter.deadline.is_some_and(|at| at <= now);
            for waiter in entry.waiters.extract_if(.., is_overdue) {
                let detail = failures.get_or_insert_with(|| validators.describe_failures()).clone();
                let cause = UndeterminedCause::DeadlineExceeded { detail };
                self.results.push((waiter, Err(Undetermined { id, cause })));
            }
            if entry.waiters.is_empty() {
                submitter.cancel_submission(request_id);
                self.remove_entry(request_id);
            }
        }
    }

    fn finish_entry(&mut self, request_id: RequestId, result: SubmitResult) {
        let waiters = self.remove_entry(request_id);
        let results = std::iter::repeat_n(result, waiters.len());
        self.results.extend(waiters.into_iter().zip(results));
    }

    fn remove_entry(&mut self, request_id: RequestId) -> Vec<Waiter> {
        let Some(Entry { transaction, waiters, .. }) = self.entries.remove(&request_id) else {
            return Vec::new();
        };
        self.hedge_limiter.remove_submission(request_id);
        let id = transaction.get_id();
        let mut other_ids = self.request_ids.remove(&id).unwrap_or_default();
        other_ids.retain(|&other_id| other_id != request_id);
        if other_ids.is_empty() {
            self.queued_lookups.remove(&id);
        } else {
            self.request_ids.insert(id, other_ids);
        }
        for deadline in waiters.iter().filter_map(|waiter| waiter.deadline) {
            self.deadlines.remove(&(deadline, request_id));
        }
        waiters
    }
}
