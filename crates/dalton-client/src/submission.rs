//! Where and when one transaction is sent, and when refusals decide its outcome.

use std::time::{Duration, SystemTime};

use dalton_types::{Refusal, Timestamp, Transaction, encode};
use rand::seq::IteratorRandom;
use tokio::time::Instant;

use crate::Fanout;
use crate::link::Health;
use crate::protocol::{Request, RequestId};
use crate::retry::compute_backoff;
use crate::validators::{LinkIndex, LinkSet, Validators};

const BID_FANOUT_COUNT: usize = 3;
const MAX_BACKED_OFF_TIMEOUT: Duration = Duration::from_secs(8);
/// The refusals after which a transaction is resent without delay.
const IMMEDIATE_RESEND_COUNT: u32 = 2;
const MIN_RESEND_DELAY: Duration = Duration::from_millis(25);
const MAX_RESEND_DELAY: Duration = Duration::from_secs(1);
/// Shorter than any resend timeout, so a block this soon after the first send holds the first copy.
const MAX_PROMPT_INCLUSION_MS: u64 = 750;

pub(crate) struct Submission {
    pub transaction: Transaction,
    request_id: RequestId,
    fanout: Fanout,
    pub created_at: Instant,
    /// Sent to these, with no refusal, disconnection or timeout since.
    awaited: LinkSet,
    /// These may have accepted it.
    possible_holders: LinkSet,
    /// Whether it was sent again to a possible holder, whose refusal as overloaded says nothing
    /// about the earlier copy.
    was_resent_to_holder: bool,
    /// Sent to these in the current pass over the validators.
    tried: LinkSet,
    /// The validators of the first send, to which the latency since `created_at` is attributable.
    first_recipients: LinkSet,
    /// Those that the first timeout demoted.
    timed_out: LinkSet,
    refused_as_unknown_sender: LinkSet,
    refused_as_too_far: LinkSet,
    refused_as_expired: LinkSet,
    timeout_count: u32,
    delayed_resend_count: u32,
    timeout_at: Option<Instant>,
    resend_at: Option<Instant>,
    /// When a refusal as overloaded becomes the outcome, unless there is another send before.
    overload_deadline: Option<Instant>,
}

fn read_local_time() -> Timestamp {
    Timestamp(SystemTime::UNIX_EPOCH.elapsed().map_or(0, |time| time.as_millis() as u64))
}

impl Submission {
    /// Sends the transaction for the first time.
    pub fn start(
        validators: &Validators,
        now: Instant,
        timeout: Duration,
        (request_id, transaction, fanout): (RequestId, Transaction, Fanout),
    ) -> Self {
        let mut submission = Self {
            transaction,
            request_id,
            fanout,
            created_at: now,
            awaited: LinkSet::default(),
            possible_holders: LinkSet::default(),
            was_resent_to_holder: false,
            tried: LinkSet::default(),
            first_recipients: LinkSet::default(),
            timed_out: LinkSet::default(),
            refused_as_unknown_sender: LinkSet::default(),
            refused_as_too_far: LinkSet::default(),
            refused_as_expired: LinkSet::default(),
            timeout_count: 0,
            delayed_resend_count: 0,
            timeout_at: None,
            resend_at: None,
            overload_deadline: None,
        };
        // A slow chain demotes honest validators too, so Byzantine ones could otherwise attract every
        // copy of a bid.
        if submission.is_bid()
            && fanout == Fanout::ByOperation
            && validators.links[0].probe_health(now) == Health::Demoted
        {
            submission.send_to_link(validators, 0, &submission.create_request());
        }
        submission.send_transaction(validators, now, timeout);
        submission.first_recipients = submission.awaited;
        submission
    }

    fn send_to_link(&mut self, validators: &Validators, index: LinkIndex, request: &Request) {
        self.tried.insert(index);
        if validators.links[index].queue_submission(request) {
            self.awaited.insert(index);
            self.was_resent_to_holder |= self.possible_holders.contains(index);
            self.possible_holders.insert(index);
            self.overload_deadline = None;
        }
    }

    fn create_request(&self) -> Request {
        let transaction = encode(&self.transaction).into();
        Request::Submit { request_id: self.request_id, transaction }
    }

    /// Returns when [`Self::handle_timers`] is next due.
    pub fn get_timer_deadline(&self) -> Option<Instant> {
        self.timeout_at.into_iter().chain(self.resend_at).chain(self.overload_deadline).min()
    }

    /// Call this after a refusal as overloaded.
    pub fn set_overload_timeout(&mut self, timeout: Option<Duration>) {
        let timeout =
            timeout.filter(|_| self.possible_holders.is_empty() && !self.was_resent_to_holder);
        self.overload_deadline = timeout.and_then(|timeout| self.created_at.checked_add(timeout));
    }

    pub fn has_overload_timed_out(&self, now: Instant) -> bool {
        self.overload_deadline.is_some_and(|deadline| deadline <= now)
    }

    /// Returns whether [`Self::send_transaction`] is due.
    pub fn handle_timers(&mut self, validators: &Validators, now: Instant) -> bool {
        if self.timeout_at.take_if(|timeout_at| *timeout_at <= now).is_some() {
            if self.timeout_count == 0 {
                self.timed_out = self.awaited;
            }
            for index in std::mem::take(&mut self.awaited).iter() {
                validators.links[index].demote_validator(now, "no proof before the resend timeout");
            }
            self.timeout_count = self.timeout_count.saturating_add(1);
            self.resend_at = Some(now);
        }
        self.resend_at.take_if(|resend_at| *resend_at <= now).is_some()
    }

    /// Sends to further validators until enough are awaited, and returns their number.
    pub fn send_transaction(
        &mut self,
        validators: &Validators,
        now: Instant,
        timeout: Duration,
    ) -> usize {
        let previous_count = self.awaited.len();
        let request = self.create_request();
        // Faulty validators that are adjacent in the order must not use up every attempt.
        let first_index = if self.timeout_count < 2 {
            0
        } else {
            validators.list_active_links().iter().choose(&mut rand::rng()).unwrap_or(0)
        };
        // Validators reserve capacity for bids, and a more distant one may be too late.
        let ignores_suspension = self.is_bid();
        while !self.has_enough_recipients(validators)
            && let Some((Health::Normal | Health::Suspended | Health::Demoted, index)) =
                validators.select_link(self.tried, first_index, ignores_suspension, now)
        {
            self.send_to_link(validators, index, &request);
        }
        if self.awaited.is_empty() {
            self.tried = LinkSet::default();
            self.delay_resend(now, 0);
        } else if self.timeout_at.is_none() {
            let timeout = compute_backoff(timeout, self.timeout_count, MAX_BACKED_OFF_TIMEOUT);
            self.timeout_at = Some(now + timeout);
        }
        self.awaited.len() - previous_count
    }

    fn has_enough_recipients(&self, validators: &Validators) -> bool {
        let default_count = if self.is_bid() { BID_FANOUT_COUNT } else { 1 };
        let has_fanout = match self.fanout {
            Fanout::ByOperation => self.awaited.len() >= default_count,
            Fanout::Count(count) => self.awaited.len() >= count.max(1),
            Fanout::WitnessStake => validators.has_witness_stake(self.awaited),
        };
        // One refusal may be a lie, and must not multiply the load. After two, ask all that an
        // outcome needs in one round trip.
        let refusers = self.get_refusers();
        has_fanout
            && (refusers.len() < 2 || self.has_deciding_stake(validators, refusers, self.awaited))
    }

    fn get_refusers(&self) -> LinkSet {
        self.refused_as_unknown_sender.union(self.refused_as_too_far)
    }

    /// Returns whether `refusers` decide the outcome once all of `expected` have joined them.
    ///
    /// While a validator may be committing the transaction, one lagging honest validator among
    /// the refusers is too little, so it takes a quorum.
    fn has_deciding_stake(
        &self,
        validators: &Validators,
        refusers: LinkSet,
        expected: LinkSet,
    ) -> bool {
        let refusers = refusers.union(expected);
        if self.possible_holders.union(expected) == expected {
            validators.has_witness_stake(refusers)
        } else {
            validators.sum_stake(refusers) >= validators.get_context().validators.get_quorum_stake()
        }
    }

    /// Returns the refusal if it is now the outcome. Otherwise schedules a resend.
    pub fn handle_refusal(
        &mut self,
        validators: &Validators,
        now: Instant,
        index: LinkIndex,
        refusal: Refusal,
    ) -> Option<Refusal> {
        if !self.possible_holders.contains(index) {
            return None;
        }
        self.possible_holders.remove(index);
        let link = &validators.links[index];
        match refusal {
            Refusal::UnknownSender | Refusal::ExpiryTooFar { .. } => {
                let refusers = match refusal {
                    Refusal::UnknownSender => &mut self.refused_as_unknown_sender,
                    _ => &mut self.refused_as_too_far,
                };
                refusers.insert(index);
                let refusers = *refusers;
                if self.has_deciding_stake(validators, refusers, LinkSet::default()) {
                    return Some(refusal);
                }
            }
            // It may have been committed before it expired, so only a lookup decides.
            Refusal::Expired { .. } => self.refused_as_expired.insert(index),
            Refusal::Overloaded | Refusal::Unavailable | Refusal::RateLimited { .. } => {
                link.suspend_validator(now);
                link.record_failure(refusal);
            }
            Refusal::Malformed { .. }
            | Refusal::Oversized { .. }
            | Refusal::UnsupportedVersion { .. }
            | Refusal::WrongChain { .. }
            | Refusal::InvalidSignature => match self
                .transaction
                .verify(&validators.genesis_context)
            {
                Err(proven) => return Some(proven),
                Ok(()) => link.demote_validator(now, "it refused a valid transaction as invalid"),
            },
        }
        if self.stop_awaiting(index) {
            self.delay_resend(now, IMMEDIATE_RESEND_COUNT);
        }
        None
    }

    /// Returns whether the validator was awaited. `was_connected` is false if the link's queued
    /// frames were never written.
    pub fn handle_disconnect(&mut self, index: LinkIndex, was_connected: bool) -> bool {
        let was_awaited = self.stop_awaiting(index);
        if was_awaited && !was_connected {
            self.possible_holders.remove(index);
        }
        was_awaited
    }

    /// Returns the commit latency if it is that of a first send.
    pub fn handle_commit(
        &self,
        validators: &Validators,
        now: Instant,
        index: LinkIndex,
        block_time_ms: Timestamp,
    ) -> Option<Duration> {
        // If a validator included the transaction promptly and proved it first, the chain was slow.
        let sent_ms = read_local_time().subtract_ms((now - self.created_at).as_millis() as u64);
        if self.timed_out.contains(index)
            && self.timed_out.len() == 1
            && (sent_ms..sent_ms.add_ms(MAX_PROMPT_INCLUSION_MS)).contains(&block_time_ms)
        {
            validators.links[index].end_demotion();
        }
        for refuser in self.get_refusers().iter() {
            validators.links[refuser].demote_validator(now, "it refused a committed transaction");
        }
        if self.timeout_count == 0 {
            validators.links[index].handle_timely_commit();
        }
        self.first_recipients.contains(index).then(|| now - self.created_at)
    }

    pub fn is_bid(&self) -> bool {
        self.transaction.get_body().operation.is_bid()
    }

    /// Returns whether a lookup is worth its cost. Neither hint is trusted: a wrong one only
    /// starts the lookup earlier or later.
    pub fn may_be_expired(&self, validators: &Validators) -> bool {
        self.refused_as_expired.len() >= 2
            || validators.has_witness_stake(self.refused_as_expired)
            || self.transaction.get_id().is_expired_at(read_local_time())
    }

    /// Returns whether the validator was awaited.
    fn stop_awaiting(&mut self, index: LinkIndex) -> bool {
        let was_awaited = self.awaited.contains(index);
        self.awaited.remove(index);
        self.first_recipients.remove(index);
        if self.awaited.is_empty() {
            self.timeout_at = None;
        }
        was_awaited
    }

    fn delay_resend(&mut self, now: Instant, immediate_count: u32) {
        if self.resend_at.is_some() {
            return;
        }
        let delay = match self.delayed_resend_count.checked_sub(immediate_count) {
            None => Duration::ZERO,
            Some(exponent) => compute_backoff(MIN_RESEND_DELAY, exponent, MAX_RESEND_DELAY),
        };
        self.delayed_resend_count = self.delayed_resend_count.saturating_add(1);
        self.resend_at = Some(now + delay);
    }
}

#[cfg(test)]
mod tests {
    use dalton_types::ValidatorIndex;
    use dalton_types::testing::{GENESIS_TIME_MS, TestChain};

    use super::*;
    use crate::{ClientConfig, Endpoint};

    #[test]
    fn a_demotion_ends_only_if_the_validator_proves_a_prompt_inclusion_first() {
        let chain = TestChain::new(&[1; 2], 2);
        let create_endpoint = |index| Endpoint {
            validator: ValidatorIndex(index),
            address: "localhost:1".to_owned(),
        };
        let config = ClientConfig::new([0, 1].map(create_endpoint).into());
        for (prover, inclusion_ms, expected) in
            [(0, 400, Health::Normal), (0, 1500, Health::Demoted), (1, 400, Health::Demoted)]
        {
            let validators = Validators::new(chain.context.clone(), &config);
            let (start, timeout) = (Instant::now(), Duration::from_secs(1));
            let request = (1, chain.sign_transfer(0, GENESIS_TIME_MS), Fanout::ByOperation);
            let mut submission = Submission::start(&validators, start, timeout, request);
            let now = start + Duration::from_secs(2);
            assert!(submission.handle_timers(&validators, now));
            let block_time_ms = read_local_time().subtract_ms(2000 - inclusion_ms);
            submission.handle_commit(&validators, now, prover, block_time_ms);
            assert_eq!(validators.links[0].probe_health(now), expected);
        }
    }
}
