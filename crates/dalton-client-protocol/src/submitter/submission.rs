//! Where one transaction is sent, and when refusals decide its outcome.

use std::time::Duration;

use dalton_types::{AuthorityError, MonotonicTime, Refusal, ValidatorIndex, ValidatorMask};

use super::selector::{Selector, Strategy};
use super::timing::compute_backoff;
use super::{Fanout, Health, SubmissionRequest};

const BID_FANOUT_COUNT: usize = 3;
/// Replaces it if only the first listed validator is overloaded. Three random recipients would all
/// be Byzantine for one bid in 27.
const UNTRUSTED_BID_FANOUT_COUNT: usize = 6;
/// A bid is resent this many times after refusals without using the client's budget. With their
/// backoff, these retries span at least 1.5 s.
const BID_RETRY_COUNT: u32 = 8;
/// The refusals after which a transaction is resent without delay.
const IMMEDIATE_RESEND_COUNT: u32 = 2;
const MIN_RESEND_DELAY: Duration = Duration::from_millis(25);
const MAX_RESEND_DELAY: Duration = Duration::from_secs(1);

/// How much a send may add to the cluster's load.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SendMode {
    /// A distant validator would do no better than a near one that has just refused.
    Congested,
    Normal,
    /// After a timeout it sends two copies, so that two faulty validators in a row cost one timeout.
    /// It also enables [`Submission::needs_witness_fanout`].
    Redundant,
}

#[derive(Default)]
pub(super) struct Submission {
    pub request: SubmissionRequest,
    pub created_at: MonotonicTime,
    /// The recipient and time of each send with no refusal, disconnection or timeout since.
    awaited_sends: Vec<(ValidatorIndex, MonotonicTime)>,
    /// These may have accepted it.
    pub possible_holders: ValidatorMask,
    /// Whether it was sent again to a possible holder, whose refusal as overloaded says nothing
    /// about the earlier copy.
    was_resent_to_holder: bool,
    /// Sent to these in the current pass over the validators.
    tried: ValidatorMask,
    refused_for_sender: ValidatorMask,
    /// Separate from `refused_for_sender`, so that one validator cannot choose this cause.
    refused_as_executed: ValidatorMask,
    refused_as_too_far: ValidatorMask,
    pub refused_as_expired: ValidatorMask,
    /// The calls of [`Self::select_recipients`].
    pub attempt_count: u32,
    /// The time of the last send that a proof timeout ended.
    pub timed_out_send: Option<MonotonicTime>,
    /// Whether its next resend replaces a send that was neither refused nor disconnected.
    pub needs_hedge: bool,
    /// Whether it is a bid that the first listed validator, which the user trusts most, refused as
    /// unavailable. A standby refuses every bid so.
    is_refused_by_first_listed: bool,
    /// Empty unless it is a bid.
    refused_as_overloaded: ValidatorMask,
    /// Whether a recipient has refused it since the last send.
    has_new_refusal: bool,
    /// The sends that followed a refusal.
    retry_count: u32,
    delayed_resend_count: u32,
    /// The end of its backoff.
    pub resend_at: Option<MonotonicTime>,
    /// When a refusal as overloaded becomes the outcome, unless there is another send before.
    pub overload_deadline: Option<MonotonicTime>,
    /// Its key in the set of timers.
    pub timer_at: Option<MonotonicTime>,
}

impl Submission {
    pub fn new(now: MonotonicTime, request: SubmissionRequest) -> Self {
        Self { request, created_at: now, ..Self::default() }
    }

    pub fn get_awaited(&self) -> ValidatorMask {
        self.awaited_sends.iter().map(|send| send.0).collect()
    }

    pub fn find_send_time(&self, validator: ValidatorIndex) -> Option<MonotonicTime> {
        self.awaited_sends.iter().find(|send| send.0 == validator).map(|send| send.1)
    }

    /// Returns whether `validator` was awaited.
    pub fn stop_awaiting(&mut self, validator: ValidatorIndex) -> bool {
        self.awaited_sends.extract_if(.., |send| send.0 == validator).count() > 0
    }

    /// Makes `validator` a candidate again in the current pass.
    pub fn allow_retry(&mut self, validator: ValidatorIndex) {
        self.tried = (self.tried - validator.into()) | self.get_awaited();
    }

    /// Schedules the replacement of a refused copy.
    pub fn schedule_retry(&mut self, selector: &mut Selector, now: MonotonicTime) {
        self.has_new_refusal = true;
        self.delay_resend(selector, now);
    }

    /// Returns whether its next send is one of a bid's [`BID_RETRY_COUNT`].
    pub fn has_own_retry(&self) -> bool {
        self.request.is_bid && self.has_new_refusal && self.retry_count < BID_RETRY_COUNT
    }

    /// Call this when the first listed validator refuses the transaction as unavailable.
    pub fn handle_first_listed_refusal(&mut self, selector: &mut Selector, now: MonotonicTime) {
        if self.request.is_bid && self.request.fanout == Fanout::ByOperation {
            self.is_refused_by_first_listed = true;
            self.schedule_retry(selector, now);
        }
    }

    /// Call this when `validator` refuses the transaction as overloaded.
    pub fn handle_bid_overload(
        &mut self,
        selector: &mut Selector,
        now: MonotonicTime,
        validator: ValidatorIndex,
    ) {
        if self.request.is_bid {
            self.refused_as_overloaded |= validator.into();
            selector.record_bid_overload(now, validator);
        }
    }

    /// Returns whether this is the first retry of a bid that only the first listed validator refused
    /// as overloaded, and no other validator of its region is known to be full.
    fn needs_untrusted_fanout(&self, selector: &Selector, now: MonotonicTime) -> bool {
        let refusers = self.refused_as_overloaded;
        self.retry_count == 0
            && selector.get_first_listed().is_some_and(|first| refusers == first.into())
            && selector.find_common_tier(refusers).is_some_and(|tier| {
                tier - refusers - selector.list_full_validators(now) == tier - refusers
            })
    }

    /// Returns whether the recipients should hold more than `f` stake. Those that remain were chosen
    /// by distance alone, so all of them may be Byzantine.
    fn needs_witness_fanout(&self) -> bool {
        self.is_refused_by_first_listed && self.timed_out_send.is_none()
    }

    /// Adds recipients until enough are awaited, and returns them.
    pub fn select_recipients(
        &mut self,
        selector: &mut Selector,
        now: MonotonicTime,
        mode: SendMode,
    ) -> ValidatorMask {
        let previous = self.get_awaited();
        let min_count = match mode {
            SendMode::Redundant if self.timed_out_send.is_some() => 2,
            SendMode::Normal
                if self.request.fanout == Fanout::ByOperation
                    && self.needs_untrusted_fanout(selector, now) =>
            {
                UNTRUSTED_BID_FANOUT_COUNT
            }
            _ => 1,
        };
        let needs_witness_stake = mode == SendMode::Redundant && self.needs_witness_fanout();
        while (self.awaited_sends.len() < min_count
            || !self.has_enough_recipients(selector)
            || (needs_witness_stake && !selector.has_witness_stake(self.get_awaited())))
            && let Some(validator) = self.select_next_recipient(selector, now, mode)
        {
            self.awaited_sends.push((validator, now));
            self.was_resent_to_holder |= self.possible_holders.contains(validator);
            self.possible_holders |= validator.into();
            self.tried |= validator.into();
            self.overload_deadline = None;
        }
        self.needs_hedge = false;
        self.retry_count += u32::from(std::mem::take(&mut self.has_new_refusal));
        self.attempt_count = self.attempt_count.saturating_add(1);
        if self.awaited_sends.is_empty() {
            self.tried = ValidatorMask::EMPTY;
            self.delayed_resend_count = self.delayed_resend_count.max(IMMEDIATE_RESEND_COUNT);
            self.delay_resend(selector, now);
        }
        self.get_awaited() - previous
    }

    fn select_next_recipient(
        &self,
        selector: &mut Selector,
        now: MonotonicTime,
        mode: SendMode,
    ) -> Option<ValidatorIndex> {
        if self.request.is_bid || self.request.fanout != Fanout::ByOperation {
            return self.select_bid_recipient(selector, now);
        }
        let (strategy, accepted_health) = match (self.attempt_count, self.awaited_sends.len()) {
            (0, _) if mode == SendMode::Congested => {
                match selector.find_usable_entry(now, Health::Suspended) {
                    Some(entry) => return Some(entry),
                    None => (Strategy::NearbyRandom, Health::Suspended),
                }
            }
            (0, _) => match selector.find_usable_entry(now, Health::Probation) {
                Some(entry) => return Some(entry),
                None => (Strategy::NearbyRandom, Health::Probation),
            },
            _ if !self.get_refusers().is_empty() => (Strategy::Nearest, Health::Probation),
            // A refusal for capacity is no sign of a faulty region.
            (_, 0) if selector.has_recent_overload(now) => {
                (Strategy::NearbyRandom, Health::Probation)
            }
            (1, 0) => (Strategy::NearbyRandom, Health::Normal),
            _ => (Strategy::QuorumRandom, Health::Normal),
        };
        selector.select_validator(now, self.tried, strategy, accepted_health)
    }

    /// Prefers near validators, because a distant one may be too late for the cutoff.
    fn select_bid_recipient(
        &self,
        selector: &mut Selector,
        now: MonotonicTime,
    ) -> Option<ValidatorIndex> {
        // Validators reserve capacity for bids.
        let is_new_bid = self.request.is_bid && self.attempt_count == 0;
        let ignores_suspension = self.request.is_bid && selector.has_recent_overload(now);
        let accepted_health =
            if ignores_suspension { Health::Suspended } else { Health::Probation };
        if self.request.fanout != Fanout::ByOperation {
            return selector.select_validator(now, self.tried, Strategy::Nearest, accepted_health);
        }
        // Byzantine validators that are near and well-behaved must not attract every copy.
        if let Some(first) = selector.get_first_listed()
            && is_new_bid
            && self.tried.is_empty()
            && selector.get_health(now, first) < Health::Disconnected
        {
            return Some(first);
        }
        // The last copy leaves the region of the others, which can fail as a whole.
        let is_last = self.awaited_sends.len() == BID_FANOUT_COUNT - 1;
        let tier = selector.find_common_tier(self.get_awaited()).filter(|_| is_last);
        // A region whose overdrafts are used up would take all of a bid's timely retries.
        let full = Some(selector.list_full_validators(now)).filter(|full| !full.is_empty());
        for avoided in
            [tier.map(|tier| tier | full.unwrap_or_default()), full].into_iter().flatten()
        {
            let excluded = self.tried | avoided;
            if let Some(validator) =
                selector.select_validator(now, excluded, Strategy::NearbyByStake, accepted_health)
                && selector.get_health(now, validator) <= accepted_health
            {
                return Some(validator);
            }
        }
        selector.select_validator(now, self.tried, Strategy::NearbyByStake, accepted_health)
    }

    pub fn has_enough_recipients(&self, selector: &Selector) -> bool {
        let (count, awaited) = (self.awaited_sends.len(), self.get_awaited());
        let has_fanout = match self.request.fanout {
            Fanout::ByOperation => !self.request.is_bid || count >= BID_FANOUT_COUNT,
            Fanout::Count(fanout_count) => count >= fanout_count,
            Fanout::WitnessStake => selector.has_witness_stake(awaited),
        };
        // One refusal may be false, and must not multiply the load. After two, ask all that an
        // outcome needs in one round trip.
        let refusers = self.get_refusers();
        has_fanout
            && (refusers.get_count() < 2 || self.has_deciding_stake(selector, refusers, awaited))
    }

    /// Returns the validators whose refusal a commit would prove false.
    pub fn get_refusers(&self) -> ValidatorMask {
        self.refused_for_sender | self.refused_as_executed | self.refused_as_too_far
    }

    /// Records [`Refusal::UnknownSender`], [`Refusal::Unauthorized`] or [`Refusal::ExpiryTooFar`],
    /// and returns whether it is now the outcome.
    pub fn add_refuser(
        &mut self,
        selector: &Selector,
        validator: ValidatorIndex,
        refusal: &Refusal,
    ) -> bool {
        let refusers = match refusal {
            Refusal::Unauthorized { cause: AuthorityError::ProposalAlreadyExecuted } => {
                &mut self.refused_as_executed
            }
            Refusal::UnknownSender | Refusal::Unauthorized { .. } => &mut self.refused_for_sender,
            _ => &mut self.refused_as_too_far,
        };
        *refusers |= validator.into();
        let refusers = *refusers;
        self.has_deciding_stake(selector, refusers, ValidatorMask::EMPTY)
    }

    /// Returns whether `refusers` decide the outcome once all of `expected` have joined them.
    ///
    /// While a validator may be committing the transaction, one lagging honest validator among
    /// the refusers is too little, so it takes a quorum.
    fn has_deciding_stake(
        &self,
        selector: &Selector,
        refusers: ValidatorMask,
        expected: ValidatorMask,
    ) -> bool {
        if (self.possible_holders - expected).is_empty() && !self.was_resent_to_holder {
            selector.has_witness_stake(refusers | expected)
        } else {
            selector.has_quorum_stake(refusers | expected)
        }
    }

    /// Call this after a refusal as overloaded.
    pub fn set_overload_timeout(&mut self, timeout: Option<Duration>) {
        let is_refused_by_all = self.possible_holders.is_empty() && !self.was_resent_to_holder;
        self.overload_deadline =
            timeout.filter(|_| is_refused_by_all).map(|timeout| self.created_at + timeout);
    }

    /// Returns whether a lookup is worth its cost. Neither hint is trusted: a wrong one only
    /// starts the lookup earlier or later.
    pub fn may_be_expired(&self, selector: &Selector, now: MonotonicTime) -> bool {
        self.refused_as_expired.get_count() >= 2
            || selector.has_witness_stake(self.refused_as_expired)
            || now >= self.created_at + self.request.lifetime
    }

    fn delay_resend(&mut self, selector: &mut Selector, now: MonotonicTime) {
        if self.resend_at.is_none() {
            let exponent = self.delayed_resend_count.checked_sub(IMMEDIATE_RESEND_COUNT);
            let delay = exponent.map_or(Duration::ZERO, |exponent| {
                compute_backoff(&mut selector.rng, MIN_RESEND_DELAY, exponent, MAX_RESEND_DELAY)
            });
            self.delayed_resend_count = self.delayed_resend_count.saturating_add(1);
            self.resend_at = Some(now + delay);
        }
    }
}
