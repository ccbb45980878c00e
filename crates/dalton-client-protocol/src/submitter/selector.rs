//! The choice of a validator, by distance and by what each one has done for this client.

use std::time::Duration;

use dalton_types::{MAX_VALIDATOR_COUNT, MonotonicTime, Stake, ValidatorIndex, ValidatorMask};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::health::{ConnectionState, ExpectedResponse, Health, ResponseStage, ValidatorRecord};

/// A tier holds the round trips up to a quarter and this much above its lowest.
const TIER_TOLERANCE: Duration = Duration::from_millis(10);
/// Assumed until the first round trip is known.
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(250);
/// The least time between two requests for an acknowledgement from one validator.
const ACKNOWLEDGEMENT_INTERVAL: Duration = Duration::from_millis(50);
/// The shortest and the longest duration of each penalty.
const SUSPENSION_RANGE: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(1));
const DEMOTION_RANGE: (Duration, Duration) = (Duration::from_secs(4), Duration::from_secs(60));
/// The entry validator's share of new transactions halves when it refuses as overloaded, and grows
/// by this much per second.
const ENTRY_SHARE_GROWTH_PER_S: f64 = 0.25;
const OVERLOAD_SUSPENSION: Duration = Duration::from_millis(50);
/// A validator that refused a bid as overloaded has room again after its next commit.
const BID_REFUSAL_LIFETIME: Duration = Duration::from_millis(150);
const TRIAL_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a failure counts towards [`Selector::is_cluster_failing`].
const FAILURE_LIFETIME: Duration = Duration::from_secs(1);

/// The validators for which a client has an address.
#[derive(Clone, Debug)]
pub struct Members {
    /// In the user's order of preference. Each index occurs once, and is below
    /// [`MAX_VALIDATOR_COUNT`].
    pub stakes: Vec<(ValidatorIndex, Stake)>,
    pub witness_stake: Stake,
    pub quorum_stake: Stake,
}

/// How to choose among the healthiest candidates.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Strategy {
    /// The first in the ranking.
    Nearest,
    /// Any in the nearest tier, so that one failure overloads no neighbour and all faulty
    /// neighbours are found in one round.
    NearbyRandom,
    /// By stake in the nearest tier, because a validator's capacity for bids follows its stake. It
    /// prefers those to which an idle client stays connected.
    NearbyByStake,
    /// By stake among the nearest quorum, of which at least half is honest however the faulty
    /// validators are placed.
    QuorumRandom,
}

pub struct Selector {
    records: Vec<ValidatorRecord>,
    members: Members,
    /// The members by tier, and within a tier in the user's order.
    ranking: Vec<ValidatorIndex>,
    lowest_round_trip: Duration,
    /// The entry validator's share after its last reduction, and the time of that.
    reduced_entry_share: (f64, MonotonicTime),
    overloaded_at: Option<MonotonicTime>,
    pub(super) rng: ChaCha8Rng,
}

impl Selector {
    pub(super) fn new(members: Members, seed: u64) -> Self {
        let mut selector = Self {
            records: vec![ValidatorRecord::default(); MAX_VALIDATOR_COUNT],
            members: members.clone(),
            ranking: Vec::new(),
            lowest_round_trip: INITIAL_ROUND_TRIP,
            reduced_entry_share: (1.0, MonotonicTime(0)),
            overloaded_at: None,
            rng: ChaCha8Rng::seed_from_u64(seed),
        };
        selector.set_members(members);
        selector
    }

    pub fn set_members(&mut self, members: Members) {
        self.records.iter_mut().for_each(|record| record.stake = Stake(0));
        for &(validator, stake) in &members.stakes {
            self.records[validator.to_usize()].stake = stake;
        }
        self.members = members;
        self.update_ranking();
    }

    /// A lower sample replaces the estimate. A higher one may be queueing, so it counts an eighth,
    /// and at most half of the tolerance of a tier.
    pub fn record_round_trip(&mut self, validator: ValidatorIndex, sample: Duration) {
        let estimate = &mut self.records[validator.to_usize()].round_trip;
        *estimate = Some(match *estimate {
            Some(known) if known < sample => known + ((sample - known) / 8).min(TIER_TOLERANCE / 2),
            _ => sample,
        });
        self.update_ranking();
    }

    fn update_ranking(&mut self) {
        let mut ranking: Vec<_> = self.members.stakes.iter().map(|member| member.0).collect();
        let get_round_trip = |index| self.get_record(index).round_trip.unwrap_or(Duration::MAX);
        let mut by_distance: Vec<_> =
            ranking.iter().map(|&index| (get_round_trip(index), index)).collect();
        by_distance.sort_unstable();
        let lowest = by_distance.first().and_then(|&(_, index)| self.get_record(index).round_trip);
        self.lowest_round_trip = lowest.unwrap_or(INITIAL_ROUND_TRIP);
        let (mut tier_count, mut tier_limit) = (0, None);
        for (round_trip, index) in by_distance {
            if tier_limit < Some(round_trip) {
                tier_limit = Some(round_trip.saturating_add(round_trip / 4 + TIER_TOLERANCE));
                tier_count += 1;
            }
            self.records[index.to_usize()].tier = tier_count - 1;
        }
        ranking.sort_by_key(|&index| self.get_record(index).tier);
        self.ranking = ranking;
    }

    /// Returns the members from the nearest to the farthest, whatever their health. The first is
    /// the entry validator.
    pub fn get_ranking(&self) -> &[ValidatorIndex] {
        &self.ranking
    }

    /// Returns the members in the order in which to send them a query.
    pub fn rank_for_query(&self, now: MonotonicTime) -> Vec<ValidatorIndex> {
        let mut ranking = self.ranking.clone();
        ranking.sort_by_cached_key(|&index| self.get_health(now, index).max(Health::Probation));
        ranking
    }

    /// Returns the validators to which an idle client stays connected: the recipients of a bid and
    /// the nearest with more than `f` stake, and two more in case one fails.
    pub fn list_standby_validators(&self, now: MonotonicTime) -> ValidatorMask {
        let ranking = self.rank_for_query(now);
        let count = self.count_standby(&ranking);
        let get_tier = |&index| self.get_record(index).tier;
        let remote =
            ranking.iter().find(|index| Some(get_tier(*index)) > ranking.first().map(get_tier));
        ranking.iter().take(count).chain(remote).copied().chain(self.get_first_listed()).collect()
    }

    pub fn get_health(&self, now: MonotonicTime, validator: ValidatorIndex) -> Health {
        self.get_record(validator).get_health(now, self.lowest_round_trip)
    }

    pub fn get_round_trip(&self, validator: ValidatorIndex) -> Option<Duration> {
        self.get_record(validator).round_trip
    }

    /// Returns how long `validator` may take for a response that needs no disk and no block.
    pub fn get_response_timeout(&self, validator: ValidatorIndex) -> Duration {
        self.get_record(validator).get_response_timeout(self.lowest_round_trip)
    }

    /// Makes `validator` unresponsive unless any frame arrives within its response timeout.
    pub fn expect_response(&mut self, now: MonotonicTime, validator: ValidatorIndex) {
        self.records[validator.to_usize()]
            .expected
            .get_or_insert(ExpectedResponse { since: now, stage: ResponseStage::Immediate });
    }

    /// Must be called when anything arrives from `validator`. Once per read is enough.
    pub fn handle_frame(&mut self, now: MonotonicTime, validator: ValidatorIndex) {
        let record = &mut self.records[validator.to_usize()];
        if let Some(expected) = record.expected.take()
            && record.connection == ConnectionState::Open
        {
            record.response_delay.record_sample(now, now.get_duration_since(expected.since));
        }
        record.connection = ConnectionState::Open;
    }

    /// Prefers the other validators, for a period that doubles with each demotion.
    pub fn demote_validator(&mut self, now: MonotonicTime, validator: ValidatorIndex) {
        let record = &mut self.records[validator.to_usize()];
        record.demotion.start_period(&mut self.rng, now, DEMOTION_RANGE);
        (record.needs_proof, record.failed_at, record.trial_ends_at) = (true, Some(now), now);
    }

    pub(super) fn suspend_validator(
        &mut self,
        now: MonotonicTime,
        validator: ValidatorIndex,
        is_overloaded: bool,
    ) {
        if is_overloaded
            && self.ranking.first() == Some(&validator)
            && !self.get_record(validator).suspension.is_active(now)
        {
            self.reduced_entry_share = (self.get_entry_share(now) / 2.0, now);
        }
        let record = &mut self.records[validator.to_usize()];
        // The capacity of an overloaded validator is still needed.
        let range = if is_overloaded {
            (OVERLOAD_SUSPENSION, OVERLOAD_SUSPENSION)
        } else {
            SUSPENSION_RANGE
        };
        record.suspension.start_period(&mut self.rng, now, range);
        (record.needs_acceptance, record.failed_at, record.trial_ends_at) = (true, Some(now), now);
        if is_overloaded {
            self.overloaded_at = Some(now);
        }
    }

    pub(super) fn record_bid_overload(&mut self, now: MonotonicTime, validator: ValidatorIndex) {
        self.records[validator.to_usize()].full_until = now + BID_REFUSAL_LIFETIME;
    }

    /// Returns the members that have just refused a bid as overloaded.
    pub(super) fn list_full_validators(&self, now: MonotonicTime) -> ValidatorMask {
        let members = self.ranking.iter().copied();
        members.filter(|&index| now < self.get_record(index).full_until).collect()
    }

    pub(super) fn end_demotion(&mut self, now: MonotonicTime, validator: ValidatorIndex) {
        let record = &mut self.records[validator.to_usize()];
        record.demotion.end_period(now);
        record.needs_proof = false;
    }

    pub(super) fn record_acceptance(&mut self, now: MonotonicTime, validator: ValidatorIndex) {
        let record = &mut self.records[validator.to_usize()];
        record.needs_acceptance &= record.suspension.is_active(now);
    }

    /// Records a proof in time for a transaction that only `validator` held.
    pub(super) fn record_timely_proof(&mut self, now: MonotonicTime, validator: ValidatorIndex) {
        let record = &mut self.records[validator.to_usize()];
        record.needs_proof &= record.demotion.is_active(now);
    }

    pub(super) fn set_connection_state(
        &mut self,
        validator: ValidatorIndex,
        state: ConnectionState,
    ) {
        let record = &mut self.records[validator.to_usize()];
        (record.connection, record.expected) = (state, None);
    }

    /// Records a send, and returns whether it asks for an acknowledgement.
    pub(super) fn record_send(&mut self, now: MonotonicTime, validator: ValidatorIndex) -> bool {
        let is_trial = self.get_health(now, validator) == Health::Probation;
        let record = &mut self.records[validator.to_usize()];
        if is_trial {
            record.trial_ends_at = now + TRIAL_TIMEOUT;
        }
        let is_acknowledged = is_trial || now >= record.acknowledgement_due_at;
        if is_acknowledged {
            record.acknowledgement_due_at = now + ACKNOWLEDGEMENT_INTERVAL;
            let stage = match record.connection {
                ConnectionState::Open => ResponseStage::Acknowledgement,
                _ => ResponseStage::Immediate,
            };
            record.expected.get_or_insert(ExpectedResponse { since: now, stage });
        }
        is_acknowledged
    }

    /// Returns since when a response is expected, and when it is overdue.
    pub(super) fn get_response_window(
        &self,
        validator: ValidatorIndex,
    ) -> Option<(MonotonicTime, MonotonicTime)> {
        let record = self.get_record(validator);
        Some((record.expected?.since, record.get_response_deadline(self.lowest_round_trip)?))
    }

    /// Call this when a response is overdue. Returns whether a status query must confirm that.
    pub(super) fn start_probe(&mut self, now: MonotonicTime, validator: ValidatorIndex) -> bool {
        let expected = self.records[validator.to_usize()].expected.as_mut();
        let expected = expected.filter(|expected| expected.stage == ResponseStage::Acknowledgement);
        expected.map(|expected| expected.stage = ResponseStage::Probe { sent_at: now }).is_some()
    }

    /// Returns the entry validator if a new transaction should go to it.
    pub(super) fn find_usable_entry(
        &mut self,
        now: MonotonicTime,
        accepted_health: Health,
    ) -> Option<ValidatorIndex> {
        let (entry, share) = (*self.ranking.first()?, self.get_entry_share(now));
        (self.get_health(now, entry) <= accepted_health && self.rng.random_bool(share))
            .then_some(entry)
    }

    fn get_entry_share(&self, now: MonotonicTime) -> f64 {
        let (share, reduced_at) = self.reduced_entry_share;
        (share + now.get_duration_since(reduced_at).as_secs_f64() * ENTRY_SHARE_GROWTH_PER_S)
            .min(1.0)
    }

    /// Chooses among the healthiest members outside `excluded`, where every health up to
    /// `accepted_health` counts as equal. An unresponsive one is chosen only if no member responds.
    pub(super) fn select_validator(
        &mut self,
        now: MonotonicTime,
        excluded: ValidatorMask,
        strategy: Strategy,
        accepted_health: Health,
    ) -> Option<ValidatorIndex> {
        let (mut candidates, mut best_health) = (Vec::new(), Health::Unresponsive);
        for &index in self.ranking.iter().filter(|&&index| !excluded.contains(index)) {
            let health = self.get_health(now, index).max(accepted_health);
            if health < best_health {
                best_health = health;
                candidates.clear();
            }
            candidates.extend((health == best_health).then_some(index));
        }
        if best_health == Health::Unresponsive && self.has_responsive_member(now) {
            return None;
        }
        let nearest = *candidates.first()?;
        let records = &self.records;
        let get_tier = |index: &ValidatorIndex| records[index.to_usize()].tier;
        let get_weight = |index: &ValidatorIndex| records[index.to_usize()].stake.0;
        let chosen = match strategy {
            Strategy::Nearest => None,
            Strategy::NearbyRandom => {
                candidates.retain(|index| get_tier(index) == get_tier(&nearest));
                candidates.choose(&mut self.rng)
            }
            Strategy::NearbyByStake => {
                let standby = &self.ranking[..self.count_standby(&self.ranking)];
                let standby: ValidatorMask = standby.iter().copied().collect();
                let get_class = |&index: &_| (get_tier(&index), standby.contains(index));
                candidates.retain(|index| get_class(index) == get_class(&nearest));
                candidates.choose_weighted(&mut self.rng, get_weight).ok()
            }
            Strategy::QuorumRandom => {
                candidates.truncate(self.count_nearest(&candidates, self.members.quorum_stake));
                candidates.choose_weighted(&mut self.rng, get_weight).ok()
            }
        };
        Some(chosen.copied().unwrap_or(nearest))
    }

    /// Returns the length of the prefix of `ranking` to which an idle client stays connected.
    fn count_standby(&self, ranking: &[ValidatorIndex]) -> usize {
        ranking.len().min(self.count_nearest(ranking, self.members.witness_stake) + 2)
    }

    /// Returns the length of the shortest prefix of `ranking` that holds `stake`.
    fn count_nearest(&self, ranking: &[ValidatorIndex], stake: Stake) -> usize {
        let mut sum = Stake(0);
        let reaches_stake = |&index| {
            sum += self.get_record(index).stake;
            sum >= stake
        };
        ranking.iter().position(reaches_stake).map_or(ranking.len(), |index| index + 1)
    }

    pub(super) fn has_responsive_member(&self, now: MonotonicTime) -> bool {
        self.ranking.iter().any(|&index| self.get_health(now, index) < Health::Unresponsive)
    }

    /// Returns whether more validators have just failed than can be faulty. Another validator is
    /// then unlikely to do better.
    pub(super) fn is_cluster_failing(&self, now: MonotonicTime) -> bool {
        let has_failed = |&index: &_| {
            self.get_record(index).failed_at.is_some_and(|at| now < at + FAILURE_LIFETIME)
        };
        self.has_witness_stake(self.ranking.iter().copied().filter(has_failed).collect())
    }

    pub(super) fn has_recent_overload(&self, now: MonotonicTime) -> bool {
        self.overloaded_at.is_some_and(|at| now < at + FAILURE_LIFETIME)
    }

    pub(super) fn get_first_listed(&self) -> Option<ValidatorIndex> {
        self.members.stakes.first().map(|member| member.0)
    }

    /// Returns the members of the tier that holds all of `validators`, if there is one.
    pub(super) fn find_common_tier(&self, validators: ValidatorMask) -> Option<ValidatorMask> {
        let tier = self.get_record(validators.iter_indexes().next()?).tier;
        let members = self.ranking.iter().copied();
        let members: ValidatorMask =
            members.filter(|&it| self.get_record(it).tier == tier).collect();
        (validators - members).is_empty().then_some(members)
    }

    pub(super) fn has_witness_stake(&self, validators: ValidatorMask) -> bool {
        self.sum_stake(validators) >= self.members.witness_stake
    }

    pub(super) fn has_quorum_stake(&self, validators: ValidatorMask) -> bool {
        self.sum_stake(validators) >= self.members.quorum_stake
    }

    fn sum_stake(&self, validators: ValidatorMask) -> Stake {
        validators.iter_indexes().map(|index| self.get_record(index).stake).sum()
    }

    fn get_record(&self, validator: ValidatorIndex) -> &ValidatorRecord {
        &self.records[validator.to_usize()]
    }
}
