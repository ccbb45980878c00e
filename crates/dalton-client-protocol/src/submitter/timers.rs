//! Timeouts, and the resends that follow from them.
//!
//! A timeout judges a validator, not a transaction. Once its oldest send has timed out, all of its
//! sends move elsewhere, so the later ones do not wait for timeouts of their own.

use std::collections::VecDeque;
use std::time::Duration;

use dalton_types::{MonotonicTime, Refusal, ValidatorIndex, ValidatorMask};

use super::progress::INCLUSION_DELAY;
use super::selector::Strategy;
use super::{Action, Health, Submitter};
use crate::RequestId;

/// An unresponsive validator has probably passed on what it had acknowledged, so those sends wait
/// this much longer.
const ACKNOWLEDGED_SEND_DELAY: Duration = Duration::from_millis(150);
/// A send is repeated at this age even if no validator reports a later block.
const MAX_SEND_AGE: Duration = Duration::from_secs(8);
/// The age from which a transaction belongs to a backlog.
const BACKLOG_AGE: Duration = Duration::from_secs(2);
/// With this many sends to a validator, a proof timeout leaves the oldest with it for another
/// timeout. A proof for that one shows that the validator is only slow.
const MIN_SEND_COUNT_FOR_CANARY: usize = 64;
/// A canary is resent at this age of its transaction at the latest, unless a validator is
/// overloaded. Otherwise it would wait twice for a proof timeout that slow blocks have raised.
/// It leaves half of the 3 s that a transaction may take under attack to the second copy.
const MAX_CANARY_AGE: Duration = Duration::from_millis(1500);
/// The proof timeout once a newer transaction has been faster. Slow blocks or other validators may have
/// raised the measured one, and neither explains that.
const OVERTAKEN_PROOF_TIMEOUT: Duration = Duration::from_secs(1);
const BUDGET_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The order in which resends get the budget. Within a priority, the oldest is first, except
/// among hedges.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Priority {
    /// One of a bid's own retries, which need no budget.
    BidRetry,
    Bid,
    /// A hedge of a transaction that a newer one has overtaken. It needs no budget.
    Lost,
    Recent,
    Hedge,
    Backlog,
    Expired,
}

impl Priority {
    pub const ALL: [Self; 7] = [
        Self::BidRetry,
        Self::Bid,
        Self::Lost,
        Self::Recent,
        Self::Hedge,
        Self::Backlog,
        Self::Expired,
    ];
}

impl Submitter {
    /// Returns when [`Self::handle_timer`] is next due.
    pub fn get_timer_deadline(&self) -> Option<MonotonicTime> {
        let timer_at = self.timers.first().map(|timer| timer.0);
        [timer_at, self.next_check_at, self.next_resend_at].into_iter().flatten().min()
    }

    pub fn handle_timer(&mut self, now: MonotonicTime) {
        while let Some(&(_, request_id)) = self.timers.first().filter(|timer| timer.0 <= now) {
            let submission =
                self.submissions.get_mut(&request_id).expect("a timer has a submission");
            if submission.overload_deadline.is_some_and(|deadline| deadline <= now) {
                self.cancel_submission(request_id);
                self.actions.push_back(Action::Refuse { request_id, refusal: Refusal::Overloaded });
            } else {
                submission.resend_at = None;
                self.reschedule_timer(request_id);
                self.queue_resend(now, request_id);
            }
        }
        if self.next_check_at.take_if(|check_at| *check_at <= now).is_some() {
            let validators = self.active_validators.iter_indexes();
            self.next_check_at = validators.filter_map(|index| self.check_sends(now, index)).min();
        }
        self.release_canaries(now);
        self.send_queued_resends(now);
    }

    /// Leaves a transaction with `validator`, and asks for a response that shows whether it still runs.
    fn add_canary(&mut self, now: MonotonicTime, validator: ValidatorIndex, request_id: RequestId) {
        self.canaries.push((validator, request_id));
        self.reschedule_timer(request_id);
        if self.selector.start_probe(now, validator)
            || self.selector.get_response_window(validator).is_none()
        {
            self.selector.expect_response(now, validator);
            self.actions.push_back(Action::Probe(validator));
        }
    }

    /// Resends the canaries of unresponsive validators, which cannot turn out to be only slow.
    fn release_canaries(&mut self, now: MonotonicTime) {
        for (validator, request_id) in std::mem::take(&mut self.canaries) {
            let submission = self.submissions.get_mut(&request_id);
            let waiting = submission.filter(|it| it.needs_hedge && it.resend_at.is_some());
            let Some(submission) = waiting else { continue };
            if self.selector.get_health(now, validator) < Health::Unresponsive {
                self.canaries.push((validator, request_id));
            } else {
                submission.resend_at = None;
                self.reschedule_timer(request_id);
                self.queue_resend(now, request_id);
            }
        }
    }

    pub(super) fn reschedule_timer(&mut self, request_id: RequestId) {
        let Some(submission) = self.submissions.get_mut(&request_id) else { return };
        let timer_at = submission.resend_at.into_iter().chain(submission.overload_deadline).min();
        if let Some(previous) = std::mem::replace(&mut submission.timer_at, timer_at) {
            self.timers.remove(&(previous, request_id));
        }
        self.timers.extend(timer_at.map(|timer_at| (timer_at, request_id)));
    }

    /// Call this after a send to `validator`.
    pub(super) fn schedule_check(&mut self, now: MonotonicTime, validator: ValidatorIndex) {
        let response_deadline = self.selector.get_response_window(validator).map(|window| window.1);
        let proof_deadline =
            Some(now + self.progress.get_proof_timeout().min(OVERTAKEN_PROOF_TIMEOUT));
        self.next_check_at =
            [self.next_check_at, response_deadline, proof_deadline].into_iter().flatten().min();
    }

    /// Applies the timeouts to the sends of `validator`, and returns when to do so again.
    fn check_sends(
        &mut self,
        now: MonotonicTime,
        validator: ValidatorIndex,
    ) -> Option<MonotonicTime> {
        let response_check_at = self.check_response(now, validator);
        let proof_check_at = self.check_proofs(now, validator)?;
        Some(response_check_at.map_or(proof_check_at, |check_at| check_at.min(proof_check_at)))
    }

    fn check_response(
        &mut self,
        now: MonotonicTime,
        validator: ValidatorIndex,
    ) -> Option<MonotonicTime> {
        let (expected_since, deadline) = self.selector.get_response_window(validator)?;
        if now < deadline {
            // The deadline moves forward when the first round trip to any validator is measured.
            let is_measured = self.selector.get_round_trip(validator).is_some();
            return Some(if is_measured {
                deadline
            } else {
                deadline.min(now + BUDGET_POLL_INTERVAL)
            });
        }
        if self.selector.start_probe(now, validator) {
            self.actions.push_back(Action::Probe(validator));
            return self.check_response(now, validator);
        }
        if !self.selector.has_responsive_member(now) {
            return Some(now + ACKNOWLEDGED_SEND_DELAY);
        }
        self.actions
            .push_back(Action::ReportFailure { validator, description: "no response in time" });
        let final_deadline = deadline + ACKNOWLEDGED_SEND_DELAY;
        self.abandon_sends(now, validator, false, |sent_at| {
            sent_at >= expected_since || now >= final_deadline
        });
        (now < final_deadline).then_some(final_deadline)
    }

    /// Returns `None` if no send to `validator` is awaited any more.
    fn check_proofs(
        &mut self,
        now: MonotonicTime,
        validator: ValidatorIndex,
    ) -> Option<MonotonicTime> {
        let round_trip = self.selector.get_round_trip(validator).unwrap_or_default();
        // Under overload a late proof is expected, and a second copy makes it worse.
        let factor = if self.selector.has_recent_overload(now) { 2 } else { 1 };
        let timeout =
            self.progress.get_proof_timeout().saturating_mul(factor).saturating_add(round_trip);
        let early_timeout = match factor > 1 || self.budget.is_congested(now) {
            true => timeout,
            false => timeout.min(OVERTAKEN_PROOF_TIMEOUT + round_trip),
        };
        loop {
            let sent_at = self.find_oldest_send(validator)?;
            let [early_deadline, deadline] = [early_timeout, timeout]
                .map(|timeout| self.progress.get_grace_end().max(sent_at + timeout));
            if now < early_deadline {
                return Some(early_deadline);
            }
            if now < deadline && !self.progress.is_overtaken(now, sent_at + round_trip) {
                return Some(deadline.min(now + INCLUSION_DELAY / 2));
            }
            if self.progress.has_committed_after(sent_at + round_trip / 2 + INCLUSION_DELAY) {
                self.progress.record_timeout(now);
                self.demote_validator(now, validator, "no proof before the resend timeout");
                self.abandon_sends(now, validator, true, |_| true);
            } else if now >= sent_at + MAX_SEND_AGE {
                self.abandon_sends(now, validator, false, |_| true);
            } else {
                self.poll_progress(now, validator);
                return Some(self.progress.get_next_poll_time());
            }
        }
    }

    fn find_oldest_send(&mut self, validator: ValidatorIndex) -> Option<MonotonicTime> {
        let sends = &mut self.sends[validator.to_usize()];
        while let Some(&(sent_at, request_id)) = sends.front() {
            let submission = self.submissions.get(&request_id);
            if submission.and_then(|it| it.find_send_time(validator)) == Some(sent_at) {
                return Some(sent_at);
            }
            sends.pop_front();
        }
        *sends = VecDeque::new();
        self.active_validators = self.active_validators - validator.into();
        None
    }

    /// Asks a near validator, which answers first, and one that is probably honest even if all
    /// near ones are not. It also asks `suspect`, which may have frozen or be cut off.
    fn poll_progress(&mut self, now: MonotonicTime, suspect: ValidatorIndex) {
        if !self.progress.start_poll(now) {
            return;
        }
        let mut excluded = ValidatorMask::from(suspect);
        for strategy in [Strategy::NearbyRandom, Strategy::QuorumRandom] {
            if let Some(witness) =
                self.selector.select_validator(now, excluded, strategy, Health::Suspended)
            {
                excluded |= witness.into();
                self.selector.expect_response(now, witness);
                self.actions.push_back(Action::QueryStatus(witness));
            }
        }
        self.selector.expect_response(now, suspect);
        self.actions.push_back(Action::QueryStatus(suspect));
    }

    /// A validator learns late that it is cut off, so what it accepted before may be held there too.
    pub(super) fn leave_unavailable_validator(
        &mut self,
        now: MonotonicTime,
        validator: ValidatorIndex,
    ) {
        if !self.budget.is_congested(now) {
            self.abandon_sends(now, validator, false, |_| true);
            self.next_resend_at = Some(now);
        }
    }

    /// Queues a resend for each awaited send to `validator` whose time `is_selected` accepts.
    fn abandon_sends(
        &mut self,
        now: MonotonicTime,
        validator: ValidatorIndex,
        has_timed_out: bool,
        is_selected: impl Fn(MonotonicTime) -> bool,
    ) {
        let mut sends = std::mem::take(&mut self.sends[validator.to_usize()]);
        let mut needs_canary = has_timed_out && sends.len() >= MIN_SEND_COUNT_FOR_CANARY;
        sends.retain(|&(sent_at, request_id)| {
            let submission = self.submissions.get_mut(&request_id);
            let awaited = submission.filter(|it| it.find_send_time(validator) == Some(sent_at));
            let Some(submission) = awaited else { return false };
            if is_selected(sent_at) {
                submission.stop_awaiting(validator);
                submission.needs_hedge = true;
                submission.timed_out_send = has_timed_out.then_some(sent_at);
                let mut canary_deadline = now + self.progress.get_proof_timeout();
                if !self.selector.has_recent_overload(now) {
                    canary_deadline = canary_deadline.min(submission.created_at + MAX_CANARY_AGE);
                }
                let is_lost = !self.selector.has_recent_overload(now)
                    && self.progress.is_overtaken(now, sent_at);
                if needs_canary && !submission.request.is_bid && !is_lost && now < canary_deadline {
                    needs_canary = false;
                    submission.resend_at = Some(canary_deadline);
                    self.add_canary(now, validator, request_id);
                } else {
                    self.queue_resend(now, request_id);
                }
            }
            !is_selected(sent_at)
        });
        self.sends[validator.to_usize()] = sends;
    }

    fn queue_resend(&mut self, now: MonotonicTime, request_id: RequestId) {
        let priority = self.get_priority(now, request_id);
        if self.queued_resends.insert((priority, request_id)) && priority == Priority::Expired {
            self.actions.push_back(Action::LookUp(request_id));
        }
    }

    fn get_priority(&self, now: MonotonicTime, request_id: RequestId) -> Priority {
        let submission = &self.submissions[&request_id];
        let is_recent = now < submission.created_at + BACKLOG_AGE;
        if submission.has_own_retry() {
            Priority::BidRetry
        } else if submission.request.is_bid && is_recent {
            // A false hint of expiry must not delay it.
            Priority::Bid
        } else if submission.may_be_expired(&self.selector, now) {
            Priority::Expired
        } else if submission.request.is_bid {
            Priority::Bid
        } else if submission.needs_hedge {
            match self.progress.is_overtaken(now, submission.created_at) {
                true => Priority::Lost,
                false => Priority::Hedge,
            }
        } else if is_recent {
            Priority::Recent
        } else {
            Priority::Backlog
        }
    }

    fn send_queued_resends(&mut self, now: MonotonicTime) {
        for priority in Priority::ALL {
            let range = (priority, 0)..=(priority, RequestId::MAX);
            while let Some(&(_, request_id)) = self.queued_resends.range(range.clone()).next() {
                if self.get_priority(now, request_id) != priority {
                    self.queued_resends.remove(&(priority, request_id));
                    self.queue_resend(now, request_id);
                    continue;
                }
                // The proof of the newest hedge overtakes all that the budget does not cover.
                let request_id = match self.queued_resends.range(range.clone()).next_back() {
                    Some(&(Priority::Hedge, newest_id)) => newest_id,
                    _ => request_id,
                };
                if !self.try_resend(now, priority, request_id) {
                    break;
                }
                self.queued_resends.remove(&(priority, request_id));
            }
        }
        self.next_resend_at = (!self.queued_resends.is_empty()).then(|| now + BUDGET_POLL_INTERVAL);
    }

    /// Returns `false` if the budget does not allow the resend yet.
    fn try_resend(
        &mut self,
        now: MonotonicTime,
        priority: Priority,
        request_id: RequestId,
    ) -> bool {
        if matches!(priority, Priority::BidRetry | Priority::Lost) {
            self.send_transaction(now, request_id, !self.budget.is_congested(now));
        } else if priority == Priority::Hedge {
            let is_congested = self.budget.is_congested(now);
            let (token_count, burst_count) =
                self.hedge_budget.count_tokens(now, self.backlog_pacer.get_peak_rate());
            // Under congestion there is no burst, only the rate at which the budget refills.
            if token_count < if is_congested { burst_count } else { 1 } {
                return false;
            }
            let has_spare_budget =
                !is_congested && token_count >= 2 * self.queued_resends.len() + burst_count / 3;
            let recipients = self.send_transaction(now, request_id, has_spare_budget);
            self.hedge_budget.spend_tokens(recipients.get_count());
        } else {
            if self.budget.count_tokens(now) == 0
                || (priority >= Priority::Backlog && !self.backlog_pacer.take_token(now))
            {
                return false;
            }
            let recipients = self.send_transaction(now, request_id, false);
            self.budget.spend_tokens(recipients.get_count().max(1));
        }
        true
    }
}
