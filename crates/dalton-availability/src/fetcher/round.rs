//! The choice of sources: an item goes to the holder that should deliver it first.

use std::time::Duration;

use dalton_types::{Height, MonotonicTime, Stake, ValidatorIndex, ValidatorMask};

use super::source::{Request, RequestState, Source};
use super::{Claim, Demand, Fetch, FetchItem, FetchPriority, Fetcher, MAX_IN_FLIGHT_BYTES};
use crate::Environment;
use crate::timing::{FETCH_ALLOWANCE, TICK_INTERVAL};

/// What a commit waits for may fill this many windows of a source.
const COMMIT_WINDOW_COUNT: u64 = 4;
/// A catch-up keeps this many items requested from each source. With fewer, the link idles between
/// answers, and neither its congestion window nor the window of the source grows.
const MIN_BACKGROUND_ITEM_COUNT: u64 = 3;
const MAX_CATCH_UP_BYTES: u64 = MAX_IN_FLIGHT_BYTES / 4 * 3;
/// Added to those totals while the chain grows. Without it, a catch-up over a round trip of 120 ms would
/// be slower than the default burst capacity.
const BACKGROUND_BYTES: u64 = 4 << 20;
/// An item is requested from several sources at once only while less than this is in flight.
const MAX_DUPLICATED_BYTES: u64 = MAX_IN_FLIGHT_BYTES / 4;
/// While commits are paused, this much goes to as many sources as after one more failure.
const MAX_HEDGED_BYTES: u64 = 512 << 10;
/// After a failure or while commits are paused, a batch goes to holders with more than `f` stake, of
/// which one is honest, as far as its copies fit this. They cost less than one timeout.
const MAX_REDUNDANT_BYTES: u64 = 16 << 10;
/// What a source may take over before its first answer, because its claim may be false.
const MAX_UNPROVEN_BYTES: u64 = 128 << 10;
/// Each recent failure of a source counts as this delay in the choice among the sources.
const FAILURE_PENALTY: Duration = Duration::from_secs(1);
/// Committed blocks this far above the round's first can wait for a retry, so they also try the sources that have failed.
const PENALTY_BLOCK_COUNT: u64 = 8;
const DEMAND_LIFETIME: Duration = TICK_INTERVAL.saturating_mul(2);

struct Candidate {
    index: ValidatorIndex,
    stake: Stake,
    penalty: Duration,
    /// Of the items that wait for its window in this round.
    deferred_bytes: u64,
}

pub struct Round<'a> {
    fetcher: &'a mut Fetcher,
    now: MonotonicTime,
    candidates: Vec<Candidate>,
    witness_stake: Stake,
    is_overloaded: bool,
    are_commits_paused: bool,
    first_height: Option<Height>,
    /// Of the items so far, so that small ones get as much room as the large ones before them.
    max_size_bytes: u64,
    /// The sums over all sources.
    queued_bytes: u64,
    timed_out_bytes: u64,
    deferred_bytes: u64,
}

impl<'a> Round<'a> {
    pub(super) fn new(fetcher: &'a mut Fetcher, env: &Environment) -> Self {
        let (now, validators) = (env.now.monotonic, &env.identity.context.validators);
        let create_candidate = |index: ValidatorIndex| {
            // The window of a source that is delivering measures it better than its earlier failures.
            let source = fetcher.sources.get(index.to_usize())?;
            let failure_count = match source.answered_at {
                Some(at) if now <= at + env.peers.get_fetch_timeout(index) => 0,
                _ => env.peers.get_fetch_failure_count(index),
            };
            Some(Candidate {
                index,
                stake: validators.get_stake(index),
                penalty: FAILURE_PENALTY * failure_count,
                deferred_bytes: 0,
            })
        };
        Self {
            now,
            candidates: env.peers.rank_sources().into_iter().filter_map(create_candidate).collect(),
            witness_stake: validators.get_witness_stake(),
            is_overloaded: env.overload.is_overloaded(),
            are_commits_paused: env.recovery.are_commits_paused(now),
            first_height: None,
            max_size_bytes: 0,
            queued_bytes: fetcher.sources.iter().map(|source| source.queued_bytes).sum(),
            timed_out_bytes: fetcher.sources.iter().map(|source| source.timed_out_bytes).sum(),
            deferred_bytes: 0,
            fetcher,
        }
    }

    /// Returns whether an item had to wait for room, so that an answer should start another round.
    pub fn has_deferred_items(&self) -> bool {
        self.deferred_bytes > 0
    }

    /// Returns whether so much waits for room that further items need not be offered.
    pub fn is_full(&self) -> bool {
        self.queued_bytes - self.timed_out_bytes + self.deferred_bytes >= 4 * MAX_IN_FLIGHT_BYTES
    }

    /// Returns the sources to ask for the item now. `find_claim` returns `None` for one that lacks it.
    pub fn assign_item(
        &mut self,
        demand: Demand,
        find_claim: impl Fn(ValidatorIndex) -> Option<Claim>,
    ) -> ValidatorMask {
        let (now, Demand { item, height, is_live, .. }) = (self.now, demand);
        self.first_height.get_or_insert(height);
        self.max_size_bytes = self.max_size_bytes.max(demand.size_bytes);
        let fetch = self.fetcher.fetches.entry(item).or_insert(Fetch {
            asked: ValidatorMask::EMPTY,
            awaited: ValidatorMask::EMPTY,
            requested_at: now,
            failure_count: 0,
            is_live,
            lowest_demand: (height, now),
        });
        // A source finds a stored batch only by its block's height, which a prefetch guesses.
        if height > fetch.lowest_demand.0 && now <= fetch.lowest_demand.1 + DEMAND_LIFETIME {
            return ValidatorMask::EMPTY;
        }
        fetch.lowest_demand = (height, now);
        let mut fetch = *fetch;
        let selected = match fetch.awaited.is_empty() {
            true => self.select_sources(demand, &fetch, &find_claim),
            false => self.find_faster_source(demand, &fetch, &find_claim).into_iter().collect(),
        };
        if selected.is_empty() {
            return selected;
        }
        let holders: ValidatorMask =
            selected.iter_indexes().filter(|&it| find_claim(it) != Some(Claim::Unknown)).collect();
        for index in selected.iter_indexes() {
            let source = &mut self.fetcher.sources[index.to_usize()];
            source.push_request(Request {
                item,
                size_bytes: demand.size_bytes,
                queued_bytes: source.queued_bytes + demand.size_bytes,
                sent_at: now,
                failure_count: fetch.failure_count,
                is_claimed: holders.contains(index),
                is_live: fetch.is_live,
                is_skipped: false,
                state: RequestState::Awaited,
            });
            self.queued_bytes += demand.size_bytes;
        }
        // A distant source that has not claimed to hold the item must not delay the retry.
        fetch.awaited = if holders.is_empty() { selected } else { holders };
        (fetch.asked, fetch.requested_at) = (fetch.asked | selected, now);
        self.fetcher.fetches.insert(item, fetch);
        selected
    }

    /// Returns whether the item's next request goes to more sources than a first one does.
    pub fn is_retry(&self, demand: Demand) -> bool {
        self.get_retry_level(demand) > 0
    }

    /// The sources double with each level, so `f` silent ones cost a few timeouts, not `f`.
    fn get_retry_level(&self, demand: Demand) -> u32 {
        let failure_count =
            self.fetcher.fetches.get(&demand.item).map_or(0, |it| it.failure_count.min(5));
        let is_hedged = matches!(demand.item, FetchItem::CertifiedBlock(_))
            || (self.are_commits_paused
                && !self.fetcher.is_background
                && self.queued_bytes + 4 * demand.size_bytes <= MAX_HEDGED_BYTES);
        match self.is_overloaded || demand.is_withheld {
            true => failure_count.saturating_sub(1),
            false => failure_count + u32::from(is_hedged),
        }
    }

    fn has_room(&self, source: &Source, demand: Demand) -> bool {
        let min_bytes =
            MIN_BACKGROUND_ITEM_COUNT * self.max_size_bytes * u64::from(self.fetcher.is_background);
        let extra_bytes = BACKGROUND_BYTES * u64::from(self.fetcher.is_background);
        let (window_count, is_within_total) = match demand.priority {
            // What silent sources owe must not keep a retry from the others.
            FetchPriority::Commit => (
                COMMIT_WINDOW_COUNT,
                (demand.is_withheld && source.answered_at.is_some())
                    || self.queued_bytes - self.timed_out_bytes < MAX_IN_FLIGHT_BYTES + extra_bytes,
            ),
            FetchPriority::CatchUp => (1, self.queued_bytes < MAX_CATCH_UP_BYTES + extra_bytes),
        };
        is_within_total && source.queued_bytes < (window_count * source.window_bytes).max(min_bytes)
    }

    fn select_sources(
        &mut self,
        demand: Demand,
        fetch: &Fetch,
        find_claim: impl Fn(ValidatorIndex) -> Option<Claim>,
    ) -> ValidatorMask {
        let is_penalized = fetch.failure_count > 0
            || demand.is_live
            || self
                .first_height
                .is_some_and(|first| demand.height < first.add_blocks(PENALTY_BLOCK_COUNT));
        let rank_candidate = |(position, candidate): (usize, &Candidate)| {
            let source = &self.fetcher.sources[candidate.index.to_usize()];
            let (has_room, total_bytes) =
                (self.has_room(source, demand), source.queued_bytes + demand.size_bytes);
            // A timed-out request may still be answered, so only a small one is repeated at its source.
            let is_stalled = source.timed_out_bytes > 0
                && (!has_room
                    || (total_bytes > source.window_bytes && source.has_request(demand.item)));
            if is_stalled || fetch.asked.contains(candidate.index) {
                return None;
            }
            let claim = find_claim(candidate.index)?;
            let delay = source.round_trip
                + source.get_transfer_time(total_bytes + candidate.deferred_bytes)
                + candidate.penalty * is_penalized.into();
            Some((
                if has_room && source.timed_out_bytes == 0 {
                    claim
                } else {
                    claim.max(Claim::Holder)
                },
                delay,
                position,
                has_room,
            ))
        };
        let mut ranked: Vec<_> =
            self.candidates.iter().enumerate().filter_map(rank_candidate).collect();
        if let Some(&(_, _, position, false)) = ranked.iter().min() {
            self.candidates[position].deferred_bytes += demand.size_bytes;
            self.deferred_bytes += demand.size_bytes;
            return ValidatorMask::EMPTY;
        }
        ranked.retain(|&(.., has_room)| has_room);
        ranked.sort_unstable();
        let (holders, others) =
            ranked.split_at(ranked.partition_point(|it| it.0 != Claim::Unknown));
        let fan_out = 1 << self.get_retry_level(demand);
        let other_count = if fan_out > 1 || holders.is_empty() { fan_out } else { 0 };
        let max_count =
            MAX_DUPLICATED_BYTES.saturating_sub(self.queued_bytes) / demand.size_bytes.max(1);
        let holder_count =
            fan_out.max(self.count_redundant_holders(demand, holders.iter().map(|it| it.2)));
        let selected = holders.iter().take(holder_count).chain(others.iter().take(other_count));
        selected.take(max_count.max(1) as usize).map(|it| self.candidates[it.2].index).collect()
    }

    /// Returns how many of the holders at `positions` to ask, so that `f` silent ones cost no timeout.
    fn count_redundant_holders(
        &self,
        demand: Demand,
        positions: impl Iterator<Item = usize>,
    ) -> usize {
        let is_disrupted =
            self.are_commits_paused || self.candidates.iter().any(|it| !it.penalty.is_zero());
        // Copies would fill the windows of a catch-up.
        let is_live_batch = demand.is_live && matches!(demand.item, FetchItem::Batch(_));
        if !is_disrupted || self.is_overloaded || !is_live_batch || demand.is_withheld {
            return 0;
        }
        let mut stake = Stake(0);
        let is_needed = |&position: &usize| {
            let is_needed = stake < self.witness_stake;
            stake += self.candidates[position].stake;
            is_needed
        };
        let max_count = MAX_REDUNDANT_BYTES / demand.size_bytes.max(1);
        positions.take(max_count as usize).take_while(is_needed).count()
    }

    /// Returns a holder that takes over a withheld item before its timeout: the first preferred one, or
    /// one that is delivering while the item's source is silent or needs twice as long.
    fn find_faster_source(
        &self,
        demand: Demand,
        fetch: &Fetch,
        find_claim: impl Fn(ValidatorIndex) -> Option<Claim>,
    ) -> Option<ValidatorIndex> {
        let current = fetch.awaited.iter_indexes().next().filter(|_| demand.is_withheld)?;
        let current = &self.fetcher.sources[current.to_usize()];
        let due_at = fetch.requested_at + current.round_trip;
        let is_silent =
            self.now >= due_at.max(current.answered_at.unwrap_or_default()) + FETCH_ALLOWANCE;
        let has_preferred_source =
            fetch.asked.iter_indexes().any(|it| find_claim(it) == Some(Claim::PreferredHolder));
        let find_delay = |&Candidate { index, penalty, .. }: &Candidate| {
            let source = &self.fetcher.sources[index.to_usize()];
            if fetch.asked.contains(index)
                || source.timed_out_bytes > 0
                || !self.has_room(source, demand)
            {
                return None;
            }
            let claim = find_claim(index).filter(|&claim| claim != Claim::Unknown)?;
            let delay = source.round_trip
                + source.get_transfer_time(source.queued_bytes + demand.size_bytes);
            let is_preferred = claim == Claim::PreferredHolder
                && penalty.is_zero()
                && (source.answered_at.is_some() || source.queued_bytes < MAX_UNPROVEN_BYTES);
            let is_faster = (is_preferred || source.answered_at > Some(fetch.requested_at))
                && self.now
                    >= due_at
                        + FETCH_ALLOWANCE.max(2 * source.get_transfer_time(demand.size_bytes))
                && (is_silent || 2 * delay <= current.get_transfer_time(current.queued_bytes));
            (is_faster || (is_preferred && !has_preferred_source)).then_some((delay, index))
        };
        self.candidates.iter().filter_map(find_delay).min().map(|(_, index)| index)
    }
}
