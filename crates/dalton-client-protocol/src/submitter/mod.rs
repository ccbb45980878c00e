//! A client's policy for submissions, as a state machine without I/O: which validator gets a
//! transaction, when another one gets a copy, and which validators to avoid.
//!
//! The driver holds the transactions and the connections, and verifies every proof. After each call
//! it must call [`Submitter::handle_timer`] if [`Submitter::get_timer_deadline`] has passed, and
//! perform every action of [`Submitter::poll_action`]. Each validator index that it passes must be
//! below [`MAX_VALIDATOR_COUNT`].
//!
//! Sending a transaction again is always safe, so nothing here affects what commits.

mod budget;
mod health;
mod progress;
mod selector;
mod submission;
mod timers;
mod timing;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use dalton_types::{
    MAX_VALIDATOR_COUNT, MonotonicTime, Operation, Refusal, ValidatorIndex, ValidatorMask,
    ValidatorStatus,
};
use foldhash::HashMap;

use self::budget::{BacklogPacer, HedgeBudget, ResendBudget};
use self::health::ConnectionState;
pub use self::health::Health;
use self::progress::ProgressMonitor;
pub use self::selector::{Members, Selector};
use self::submission::{SendMode, Submission};
use self::timers::Priority;
pub use self::timing::compute_backoff;
use crate::RequestId;

/// The validators to which a transaction is sent at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Fanout {
    /// Three validators for a bid, which has no time for a resend, [`Self::WitnessStake`] for an
    /// auction's creation, and one validator otherwise.
    #[default]
    ByOperation,
    /// This many validators, and at least one.
    Count(usize),
    /// Validators with more than `f` stake, so that at least one is honest.
    WitnessStake,
}

#[derive(Clone, Copy, Debug)]
pub struct SubmitterConfig {
    /// The proof timeout until the commit latency is measured.
    pub initial_resend_timeout: Duration,
    /// A submission of this age ends as refused if every validator that it was sent to has refused
    /// it, the last one as overloaded. `None` resends it until it expires.
    pub overload_timeout: Option<Duration>,
}

impl Default for SubmitterConfig {
    fn default() -> Self {
        Self { initial_resend_timeout: Duration::from_millis(700), overload_timeout: None }
    }
}

/// What the policy needs to know about a transaction.
#[derive(Clone, Copy, Debug, Default)]
pub struct SubmissionRequest {
    /// Also true for a withdrawal.
    pub is_bid: bool,
    pub fanout: Fanout,
    /// The time until its expiry, by any clock.
    pub lifetime: Duration,
}

impl SubmissionRequest {
    pub fn new(operation: &Operation, fanout: Fanout, lifetime: Duration) -> Self {
        let fanout = match (fanout, operation) {
            // The ledger rejects a creation that a resend delays past its notice.
            (
                Fanout::ByOperation,
                Operation::CreateAuction { .. } | Operation::AnnounceAuction { .. },
            ) => Fanout::WitnessStake,
            _ => fanout,
        };
        Self { is_bid: operation.is_bid(), fanout, lifetime }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Send the transaction, as [`crate::Request::SubmitAcknowledged`] if `is_acknowledged`.
    Send { request_id: RequestId, validator: ValidatorIndex, is_acknowledged: bool },
    /// Ask for the validator's status, for [`Submitter::handle_status`].
    QueryStatus(ValidatorIndex),
    /// Ask for the validator's status, only so that it sends a frame.
    Probe(ValidatorIndex),
    /// The transaction may have expired, which only a lookup decides. Resends continue meanwhile.
    LookUp(RequestId),
    /// The submission has ended with this refusal. The transaction can still commit until its
    /// expiry, so the driver must report the outcome as unknown.
    Refuse { request_id: RequestId, refusal: Refusal },
    /// For error messages and logs only.
    ReportFailure { validator: ValidatorIndex, description: &'static str },
}

/// Why a connection has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DisconnectCause {
    /// It could not be opened, so the validator received nothing.
    Unreachable,
    Failed,
    /// The client closed it, and opens it again on demand.
    Idle,
    /// It lost every byte, and the validator answers on a new one, which the client opens at once.
    Stale,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SubmitterStatistics {
    /// The transactions whose first send left out the entry validator.
    pub diverted_count: u64,
    /// The copies that were sent after a transaction's first send.
    pub resend_count: u64,
    /// The longest time from a send to its refusal, less the round trip to that validator.
    pub max_refusal_delay: Option<Duration>,
}

impl std::iter::Sum for SubmitterStatistics {
    fn sum<I: Iterator<Item = Self>>(all: I) -> Self {
        all.fold(Self::default(), |sum, next| Self {
            diverted_count: sum.diverted_count + next.diverted_count,
            resend_count: sum.resend_count + next.resend_count,
            max_refusal_delay: sum.max_refusal_delay.max(next.max_refusal_delay),
        })
    }
}

/// Returns the age of a validator's latest block, for [`Submitter::handle_status`].
pub fn get_commit_age(status: &ValidatorStatus) -> Option<Duration> {
    let age_ms = status.cluster_time_ms.get_ms_since(status.committed_time_ms);
    status.is_available.then_some(Duration::from_millis(age_ms))
}

pub struct Submitter {
    pub selector: Selector,
    overload_timeout: Option<Duration>,
    /// Its order must not matter, so that a seed determines every action.
    submissions: HashMap<RequestId, Submission>,
    last_request_id: RequestId,
    /// By validator, its sends in order. One that is no longer awaited is dropped at the front.
    sends: Vec<VecDeque<(MonotonicTime, RequestId)>>,
    /// The validators with an entry in `sends`.
    active_validators: ValidatorMask,
    /// The transactions that stay with a validator after its proof timeout.
    canaries: Vec<(ValidatorIndex, RequestId)>,
    /// No send times out before this.
    next_check_at: Option<MonotonicTime>,
    timers: BTreeSet<(MonotonicTime, RequestId)>,
    /// The resends that wait for the budget.
    queued_resends: BTreeSet<(Priority, RequestId)>,
    next_resend_at: Option<MonotonicTime>,
    progress: ProgressMonitor,
    budget: ResendBudget,
    hedge_budget: HedgeBudget,
    backlog_pacer: BacklogPacer,
    statistics: SubmitterStatistics,
    actions: VecDeque<Action>,
}

impl Submitter {
    /// Clients must differ in `seed`, or they would all move to the same validators.
    pub fn new(config: SubmitterConfig, members: Members, seed: u64) -> Self {
        Self {
            selector: Selector::new(members, seed),
            overload_timeout: config.overload_timeout,
            submissions: HashMap::default(),
            last_request_id: 0,
            sends: vec![VecDeque::new(); MAX_VALIDATOR_COUNT],
            active_validators: ValidatorMask::EMPTY,
            canaries: Vec::new(),
            next_check_at: None,
            timers: BTreeSet::new(),
            queued_resends: BTreeSet::new(),
            next_resend_at: None,
            progress: ProgressMonitor::new(config.initial_resend_timeout),
            budget: ResendBudget::default(),
            hedge_budget: HedgeBudget::default(),
            backlog_pacer: BacklogPacer::default(),
            statistics: SubmitterStatistics::default(),
            actions: VecDeque::new(),
        }
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub fn get_statistics(&self) -> SubmitterStatistics {
        self.statistics
    }

    /// Returns the submission's id. Ids count from 1.
    pub fn start_submission(
        &mut self,
        now: MonotonicTime,
        request: SubmissionRequest,
    ) -> RequestId {
        self.last_request_id += 1;
        let request_id = self.last_request_id;
        self.submissions.insert(request_id, Submission::new(now, request));
        self.backlog_pacer.record_submission(now);
        let recipients = self.send_transaction(now, request_id, false);
        let entry = self.selector.get_ranking().first();
        self.statistics.diverted_count +=
            u64::from(!entry.is_some_and(|&it| recipients.contains(it)));
        request_id
    }

    /// Ends a submission for which `validator` has sent a valid proof.
    pub fn handle_proof(
        &mut self,
        now: MonotonicTime,
        validator: ValidatorIndex,
        request_id: RequestId,
    ) {
        let Some(submission) = self.submissions.get(&request_id) else { return };
        // A validator also proves what it has discarded, once another has got it committed.
        let is_sole_holder = submission.possible_holders == validator.into();
        let round_trip = self.selector.get_round_trip(validator).unwrap_or_default();
        if let Some(sent_at) = submission.find_send_time(validator) {
            if is_sole_holder {
                self.selector.record_timely_proof(now, validator);
            }
            self.selector.record_acceptance(now, validator);
            // After a resend to a second holder, it is unknown which copy was committed.
            if submission.attempt_count == 1 || is_sole_holder {
                self.progress.record_proof(now, sent_at, round_trip);
            }
        } else if let Some(sent_at) = submission.timed_out_send.filter(|_| is_sole_holder) {
            // The validator was slow and omitted nothing, so hedges only add to the load.
            self.selector.end_demotion(now, validator);
            self.progress.record_proof(now, sent_at, round_trip);
            self.budget.record_congestion(now);
        }
        if !submission.request.is_bid {
            self.progress.record_ordinary_proof(now, submission.created_at);
        }
        for refuser in submission.get_refusers().iter_indexes() {
            self.demote_validator(now, refuser, "it refused a committed transaction");
        }
        self.finish_submission(now, request_id);
    }

    /// Ends a submission that the driver has decided otherwise, such as by a lookup.
    pub fn finish_submission(&mut self, now: MonotonicTime, request_id: RequestId) {
        self.budget.record_outcome(
            now,
            self.submissions.len(),
            self.selector.has_recent_overload(now),
        );
        self.hedge_budget.record_outcome();
        self.cancel_submission(request_id);
    }

    /// Ends a submission without an outcome.
    pub fn cancel_submission(&mut self, request_id: RequestId) {
        if let Some(submission) = self.submissions.remove(&request_id) {
            if let Some(timer_at) = submission.timer_at {
                self.timers.remove(&(timer_at, request_id));
            }
            for priority in Priority::ALL {
                self.queued_resends.remove(&(priority, request_id));
            }
        }
    }

    /// Handles [`crate::Response::Accepted`].
    pub fn handle_acceptance(&mut self, now: MonotonicTime, validator: ValidatorIndex) {
        self.selector.record_acceptance(now, validator);
    }

    /// The driver must check a refusal of the format or signature itself, and pass it only if it
    /// is false.
    pub fn handle_refusal(
        &mut self,
        now: MonotonicTime,
        validator: ValidatorIndex,
        request_id: RequestId,
        refusal: Refusal,
    ) {
        let submission = self.submissions.get_mut(&request_id);
        let Some(submission) = submission.filter(|it| it.possible_holders.contains(validator))
        else {
            return;
        };
        submission.possible_holders = submission.possible_holders - validator.into();
        let round_trip = self.selector.get_round_trip(validator).unwrap_or_default();
        let sent_at = submission.find_send_time(validator);
        let delay = sent_at.map(|sent_at| now.get_duration_since(sent_at + round_trip));
        self.statistics.max_refusal_delay = self.statistics.max_refusal_delay.max(delay);
        if submission.stop_awaiting(validator) {
            submission.schedule_retry(&mut self.selector, now);
        }
        match refusal {
            Refusal::UnknownSender
            | Refusal::Unauthorized { .. }
            | Refusal::ExpiryTooFar { .. } => {
                if submission.add_refuser(&self.selector, validator, &refusal) {
                    self.finish_submission(now, request_id);
                    self.actions.push_back(Action::Refuse { request_id, refusal });
                }
            }
            // It may have been committed before it expired, so only a lookup decides.
            Refusal::Expired { .. } => submission.refused_as_expired |= validator.into(),
            Refusal::Overloaded | Refusal::RateLimited { .. } | Refusal::Unavailable => {
                let is_overloaded = refusal != Refusal::Unavailable;
                if is_overloaded {
                    submission.set_overload_timeout(self.overload_timeout);
                    submission.handle_bid_overload(&mut self.selector, now, validator);
                } else if self.selector.get_first_listed() == Some(validator) {
                    submission.handle_first_listed_refusal(&mut self.selector, now);
                }
                self.selector.suspend_validator(now, validator, is_overloaded);
                self.detect_congestion(now);
                if !is_overloaded {
                    self.leave_unavailable_validator(now, validator);
                }
            }
            Refusal::Malformed { .. }
            | Refusal::Oversized { .. }
            | Refusal::UnsupportedVersion { .. }
            | Refusal::WrongChain { .. }
            | Refusal::InvalidSignature => {
                self.demote_validator(now, validator, "it refused a valid transaction as invalid");
            }
        }
        self.reschedule_timer(request_id);
    }

    /// Handles the answer to [`Action::QueryStatus`]. See [`get_commit_age`].
    pub fn handle_status(
        &mut self,
        now: MonotonicTime,
        validator: ValidatorIndex,
        commit_age: Option<Duration>,
    ) {
        let one_way_delay = self.selector.get_round_trip(validator).unwrap_or_default() / 2;
        self.progress.record_status(now, commit_age.map(|age| age.saturating_add(one_way_delay)));
        if commit_age.is_none() {
            self.selector.suspend_validator(now, validator, false);
            self.leave_unavailable_validator(now, validator);
        }
        self.next_check_at = self.next_check_at.map(|check_at| check_at.min(now));
    }

    /// Resends at once and outside the budget. Unless the client closed the connection itself, the
    /// driver must reconnect, with a backoff: `validator` gets nothing until its next frame.
    pub fn handle_disconnect(
        &mut self,
        now: MonotonicTime,
        validator: ValidatorIndex,
        cause: DisconnectCause,
    ) {
        let state = match cause {
            DisconnectCause::Idle | DisconnectCause::Stale => ConnectionState::Closed,
            _ => ConnectionState::Failed,
        };
        self.selector.set_connection_state(validator, state);
        if cause == DisconnectCause::Stale {
            // The untried validators' connections are probably stale too.
            self.submissions.values_mut().for_each(|submission| submission.allow_retry(validator));
        }
        for (_, request_id) in std::mem::take(&mut self.sends[validator.to_usize()]) {
            if let Some(submission) = self.submissions.get_mut(&request_id)
                && submission.stop_awaiting(validator)
            {
                if cause == DisconnectCause::Unreachable {
                    submission.possible_holders = submission.possible_holders - validator.into();
                }
                self.send_transaction(now, request_id, false);
            }
        }
    }

    /// Call this before [`Selector::handle_frame`] on a new connection. If the previous one had
    /// failed, each bid that lacks recipients is sent at once: its backoff may outlast its cutoff.
    pub fn handle_handshake(&mut self, now: MonotonicTime, validator: ValidatorIndex) {
        if self.selector.get_health(now, validator) != Health::Disconnected {
            return;
        }
        self.selector.handle_frame(now, validator);
        let mut request_ids = Vec::new();
        for (&request_id, submission) in &mut self.submissions {
            if submission.request.is_bid && !submission.has_enough_recipients(&self.selector) {
                submission.allow_retry(validator);
                request_ids.push(request_id);
            }
        }
        request_ids.sort_unstable();
        for request_id in request_ids {
            self.send_transaction(now, request_id, false);
        }
    }

    /// Returns the new recipients.
    fn send_transaction(
        &mut self,
        now: MonotonicTime,
        request_id: RequestId,
        has_spare_budget: bool,
    ) -> ValidatorMask {
        let Some(submission) = self.submissions.get_mut(&request_id) else {
            return ValidatorMask::EMPTY;
        };
        let mode = match self.selector.has_recent_overload(now) {
            true if self.budget.is_congested(now) => SendMode::Congested,
            false if has_spare_budget => SendMode::Redundant,
            _ => SendMode::Normal,
        };
        let recipients = submission.select_recipients(&mut self.selector, now, mode);
        if submission.attempt_count > 1 {
            self.statistics.resend_count += recipients.get_count() as u64;
        }
        if submission.timer_at.is_some() || submission.resend_at.is_some() {
            self.reschedule_timer(request_id);
        }
        for validator in recipients.iter_indexes() {
            let is_acknowledged = self.selector.record_send(now, validator);
            self.actions.push_back(Action::Send { request_id, validator, is_acknowledged });
            self.sends[validator.to_usize()].push_back((now, request_id));
            self.active_validators |= validator.into();
            self.schedule_check(now, validator);
        }
        recipients
    }

    fn demote_validator(
        &mut self,
        now: MonotonicTime,
        validator: ValidatorIndex,
        description: &'static str,
    ) {
        self.selector.demote_validator(now, validator);
        self.actions.push_back(Action::ReportFailure { validator, description });
        self.detect_congestion(now);
    }

    fn detect_congestion(&mut self, now: MonotonicTime) {
        if self.selector.is_cluster_failing(now) {
            self.budget.record_congestion(now);
        }
    }
}
