//! The time votes that a leader has received, and its choice among them.
//!
//! A signature covers a vote's whole list, so a false id can be left out only with its vote. No vote
//! is judged by itself: a selection has one budget for the distinct ids that the leader cannot
//! authenticate. The budget holds every regular slot of a third of the owners, so hidden batches do
//! not make honest votes exceed it unless their owners sign two for a slot.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range};
use std::sync::Arc;

use dalton_types::{
    BATCH_ID_BYTES, BatchId, ChainContext, CutoffCertificate, MAX_LISTED_BATCHES_PER_OWNER,
    PackedTimeVote, SlotKind, TimeReading, TimeVoteSet, Timestamp, ValidatorIndex, ValidatorMask,
    get_encoded_size,
};

use super::overlap::find_common_instant;
use crate::block_rule::is_punctual;
use crate::time_voter::MAX_REGULAR_VOTE_COUNT;
use crate::timing::{MAX_OBSERVED_SLOT_LEAD_MS, READING_WINDOW_MS};

/// Per validator. Beyond either limit, the votes for the latest closes are dropped.
const MAX_VOTE_COUNT: usize = 3 * MAX_REGULAR_VOTE_COUNT;
const MAX_VOTE_BYTES: usize = 16 << 20;
/// The latest votes for closes that their signer has skipped may still get a quorum, but a long stall
/// must not fill [`MAX_VOTE_COUNT`] with the others.
const MAX_SKIPPED_VOTE_COUNT: usize = 64;
/// Leaves room for the rest of a proposal in a control frame of 8 MiB.
const MAX_SELECTION_BYTES: usize = (8 << 20) - 1024;

/// In a small validator set, this many ids are 6 KB, which is not worth a wait.
const MIN_UNKNOWN_ID_BUDGET: usize = 128;

/// Returns how many distinct ids that the leader does not know a selection may list.
pub fn get_unknown_id_budget(context: &ChainContext) -> usize {
    let listed_span_ms = context.parameters.get_batch_lifetime_ms() + MAX_OBSERVED_SLOT_LEAD_MS;
    let slot_count = listed_span_ms.div_ceil(SlotKind::Regular.get_spacing_ms()) as usize;
    (context.validators.get_count() / 3 * slot_count).max(MIN_UNKNOWN_ID_BUDGET)
}

/// Returns how many unknown ids each vote may list so that every minimal quorum fits a proposal.
/// It exceeds the budget, because owners that sign several ids per slot fill honest votes too.
pub fn get_max_unknown_ids_per_vote(context: &ChainContext) -> usize {
    let (validators, count) = (&context.validators, context.validators.get_count());
    let mut voters = Vec::from_iter(validators.iter_indexes());
    voters.sort_by_key(|&voter| validators.get_stake(voter));
    let max_vote_count = validators
        .find_weighted_quantile(voters.into_iter().zip(1..), validators.get_quorum_stake())
        .unwrap_or(count);
    let max_id_count = MAX_SELECTION_BYTES / (BATCH_ID_BYTES + max_vote_count.div_ceil(8));
    (max_id_count - count * MAX_LISTED_BATCHES_PER_OWNER) / max_vote_count
}

/// Returns whether a quorum of such readings for one close is always valid.
pub fn fits_punctual_quorum(reading: &TimeReading) -> bool {
    is_punctual(reading) && reading.previous_close_ms < reading.close_ms
}

/// A vote whose signature is checked only if it is selected.
#[derive(Debug)]
struct CollectedVote {
    set: Arc<TimeVoteSet>,
    index: usize,
    set_bytes: usize,
    /// The listed batches that were unknown on arrival.
    unknown_batch_count: usize,
}

impl CollectedVote {
    fn get_vote(&self) -> &PackedTimeVote {
        &self.set.votes[self.index]
    }

    fn lists_batch(&self, id: &BatchId) -> bool {
        self.set.dictionary.binary_search(id).is_ok_and(|index| self.get_vote().lists_index(index))
    }

    fn iter_ids(&self) -> impl Iterator<Item = &BatchId> {
        self.get_vote().iter_indexes().map(|index| &self.set.dictionary[index])
    }

    fn get_voter(&self) -> ValidatorIndex {
        self.get_vote().reading.validator
    }

    /// Returns whether `other` has the same reading and lists other batches.
    fn has_conflicting_list(&self, other: &Self) -> bool {
        self.get_vote().reading == other.get_vote().reading && self.iter_ids().ne(other.iter_ids())
    }

    fn is_authentic(&self, context: &ChainContext) -> bool {
        let vote = self.get_vote();
        context.verify_message(self.get_voter(), &self.set.get_content(vote), vote.signature)
    }
}

/// Sets of voters, each with the number of distinct ids that exactly those voters list.
struct Listings(Vec<(ValidatorMask, usize)>);

impl Listings {
    fn new(votes: &[&CollectedVote], is_counted: impl Fn(&BatchId) -> bool) -> Self {
        let mut voters_by_id: foldhash::HashMap<_, ValidatorMask> = Default::default();
        for vote in votes {
            for id in vote.iter_ids().filter(|id| is_counted(id)) {
                *voters_by_id.entry(id).or_default() |= vote.get_voter().into();
            }
        }
        // The order of a hash map is random, and a simulation must replay exactly.
        let mut masks: Vec<_> = voters_by_id.into_values().collect();
        masks.sort_unstable();
        Self(masks.chunk_by(PartialEq::eq).map(|equal| (equal[0], equal.len())).collect())
    }

    fn count_ids(&self) -> usize {
        self.0.iter().map(|(_, id_count)| id_count).sum()
    }

    fn remove_voter(&mut self, voter: ValidatorIndex) {
        self.0.retain_mut(|(voters, _)| {
            *voters = *voters - voter.into();
            !voters.is_empty()
        });
    }
}

/// The time that the next block can cover.
#[derive(Clone, Copy, Debug)]
pub struct Period {
    pub parent_time_ms: Timestamp,
    /// The first later close that has no skip certificate.
    pub open_close_ms: Timestamp,
}

/// What a selection should leave out.
#[derive(Clone, Copy, Debug, Default)]
pub struct Preferences<'a> {
    /// No selected vote lists one of these.
    pub excluded_batches: &'a [BatchId],
    /// Votes are left out, as far as a quorum remains, until at most `f` stake lists each of these.
    pub avoided_batches: &'a [BatchId],
    /// Whether to select the smallest quorum if none is within the budget.
    pub may_exceed_budget: bool,
    /// Whether to use wide windows if no quorum has read its clocks within [`READING_WINDOW_MS`].
    pub may_use_wide_windows: bool,
    /// The closes that later votes may complete. They end at the first cutoff close after the parent.
    pub pinned_closes_ms: Option<&'a Range<Timestamp>>,
}

#[derive(Debug)]
pub struct TimeVoteCollector {
    context: Arc<ChainContext>,
    /// By validator and close.
    votes: Vec<BTreeMap<Timestamp, CollectedVote>>,
    /// By validator, a verified vote from a third party, which its signer cannot replace.
    relayed_votes: BTreeMap<ValidatorIndex, CollectedVote>,
    /// The validators whose key has changed since their last invalid signature. Votes of the retired
    /// key can arrive after the change, so an honest one can have votes of both keys here.
    rotated_voters: ValidatorMask,
}

impl TimeVoteCollector {
    pub fn new(context: Arc<ChainContext>) -> Self {
        Self {
            votes: context.validators.iter_indexes().map(|_| BTreeMap::new()).collect(),
            relayed_votes: BTreeMap::new(),
            rotated_voters: ValidatorMask::EMPTY,
            context,
        }
    }

    pub fn set_context(&mut self, context: Arc<ChainContext>) {
        self.votes.resize_with(context.validators.get_count(), BTreeMap::new);
        let (previous, next) = (&self.context.validators, &context.validators);
        let is_rotated = |&index: &_| previous.get_public_key(index) != next.get_public_key(index);
        self.rotated_voters |= previous.iter_indexes().filter(is_rotated).collect();
        self.relayed_votes.clear();
        self.context = context;
    }

    /// Adds the votes of a set that has passed `check_structure` and holds only `sender`'s. Returns the
    /// listed ids that are unknown.
    pub fn insert_votes(
        &mut self,
        sender: ValidatorIndex,
        set: &Arc<TimeVoteSet>,
        is_known: impl Fn(&BatchId) -> bool,
    ) -> Vec<BatchId> {
        let unknown: Vec<_> =
            (0..set.dictionary.len()).filter(|&index| !is_known(&set.dictionary[index])).collect();
        let votes = &mut self.votes[sender.to_usize()];
        let set_bytes = get_encoded_size(set);
        for (index, vote) in set.votes.iter().enumerate() {
            let unknown_batch_count =
                unknown.iter().filter(|&&index| vote.lists_index(index)).count();
            let close_ms = vote.reading.close_ms;
            let vote =
                CollectedVote { set: Arc::clone(set), index, set_bytes, unknown_batch_count };
            // A second list would invalidate the prefetch, and cost a fetch per block of a backlog.
            if !votes.get(&close_ms).is_some_and(|held| held.has_conflicting_list(&vote)) {
                votes.insert(close_ms, vote);
            }
        }
        // Any one vote keeps its whole set in memory.
        let (mut kept_sets, mut vote_count, mut total_bytes) = (BTreeSet::new(), 0, 0);
        votes.retain(|_, vote| {
            if kept_sets.insert(Arc::as_ptr(&vote.set)) {
                total_bytes += vote.set_bytes;
            }
            vote_count += 1;
            vote_count <= MAX_VOTE_COUNT && total_bytes <= MAX_VOTE_BYTES
        });
        unknown.into_iter().map(|index| set.dictionary[index]).collect()
    }

    /// `set` must hold one verified vote.
    pub fn insert_relayed_vote(&mut self, set: &Arc<TimeVoteSet>, unknown_batch_count: usize) {
        let set_bytes = get_encoded_size(set);
        let vote = CollectedVote { set: Arc::clone(set), index: 0, set_bytes, unknown_batch_count };
        self.relayed_votes.insert(vote.get_voter(), vote);
    }

    pub fn limit_skipped_votes(&mut self, has_skipped: impl Fn(ValidatorIndex, Timestamp) -> bool) {
        for (voter, votes) in self.context.validators.iter_indexes().zip(&mut self.votes) {
            let skipped =
                votes.keys().rev().copied().filter(|&close_ms| has_skipped(voter, close_ms));
            for close_ms in Vec::from_iter(skipped.skip(MAX_SKIPPED_VOTE_COUNT)) {
                votes.remove(&close_ms);
            }
        }
    }

    /// Returns the validators whose vote fits every quorum of punctual votes for `close_ms`.
    pub fn list_punctual_voters(&self, close_ms: Timestamp) -> ValidatorMask {
        let votes = self.votes.iter().filter_map(|votes| votes.get(&close_ms));
        let max_unknown_count = get_max_unknown_ids_per_vote(&self.context);
        let is_usable = |vote: &&CollectedVote| {
            vote.get_vote().reading.close_ms == close_ms
                && fits_punctual_quorum(&vote.get_vote().reading)
                && vote.unknown_batch_count <= max_unknown_count
        };
        votes
            .chain(self.relayed_votes.values())
            .filter(is_usable)
            .map(CollectedVote::get_voter)
            .collect()
    }

    pub fn handle_commit(&mut self, time_ms: Timestamp) {
        self.relayed_votes.retain(|_, vote| vote.get_vote().reading.close_ms > time_ms);
        for votes in &mut self.votes {
            votes.retain(|&close_ms, _| close_ms > time_ms);
        }
    }

    /// Returns the earliest close by which a quorum has voted in `period`.
    pub fn find_quorum_close(&self, period: Period) -> Option<Timestamp> {
        let closes = self.iter_readings(period).map(|vote| (vote.validator, vote.close_ms));
        let validators = &self.context.validators;
        validators.find_weighted_quantile(closes, validators.get_quorum_stake())
    }

    /// Returns how many ids the first votes in `period` list, counted once per vote.
    pub fn count_listings(&self, period: Period) -> u64 {
        self.iter_first_votes(period).map(|it| it.get_vote().count_listings() as u64).sum()
    }

    /// Yields the reading of each validator's first vote in `period`, which may be unverified.
    pub fn iter_readings(&self, period: Period) -> impl Iterator<Item = TimeReading> {
        self.iter_first_votes(period).map(|collected| collected.get_vote().reading)
    }

    /// Returns a quorum that meets `preferences`: by default the earliest whose readings are within
    /// [`READING_WINDOW_MS`] and whose closes are at or before `now_ms`. Its links have authenticated
    /// the votes, but a proposal also needs [`Self::verify_selection`].
    pub fn select_votes(
        &self,
        period: Period,
        now_ms: Timestamp,
        preferences: Preferences<'_>,
        is_known: impl Fn(&BatchId) -> bool,
    ) -> Option<TimeVoteSet> {
        let selection = self.select_among(period, now_ms, preferences, &is_known, |votes| {
            self.list_overlapping_votes(&votes, READING_WINDOW_MS).or_else(|| {
                preferences
                    .may_use_wide_windows
                    .then(|| self.list_overlapping_votes(&votes, u64::MAX))?
            })
        });
        let Some(closes_ms) = preferences.pinned_closes_ms else {
            return selection;
        };
        let is_before_cutoff =
            |votes: &TimeVoteSet| votes.find_median_ms(&self.context) < Some(closes_ms.end);
        if selection.as_ref().is_some_and(is_before_cutoff) {
            return selection;
        }
        let list_pinned_votes = |votes| self.list_pinned_votes(votes, period, closes_ms);
        self.select_among(period, now_ms, preferences, &is_known, list_pinned_votes)
            .filter(is_before_cutoff)
            .or(selection)
    }

    /// `list_candidates` chooses a quorum among the usable votes.
    fn select_among<'a>(
        &'a self,
        period: Period,
        now_ms: Timestamp,
        preferences: Preferences<'_>,
        is_known: impl Fn(&BatchId) -> bool,
        list_candidates: impl Fn(Vec<&'a CollectedVote>) -> Option<Vec<&'a CollectedVote>>,
    ) -> Option<TimeVoteSet> {
        let budget = get_unknown_id_budget(&self.context);
        let select_within = |max_unknown_count| {
            let is_usable = |vote: &CollectedVote| {
                vote.unknown_batch_count <= max_unknown_count
                    && vote.get_vote().reading.close_ms <= now_ms
                    && !preferences.excluded_batches.iter().any(|id| vote.lists_batch(id))
            };
            let mut selected = list_candidates(self.list_usable_votes(period, is_usable))?;
            (self.reduce_unknown_ids(&mut selected, budget, &is_known) <= max_unknown_count)
                .then_some(selected)
        };
        let mut selected = select_within(budget)
            .or_else(|| preferences.may_exceed_budget.then(|| select_within(usize::MAX))?)?;
        self.reduce_support(&mut selected, preferences.avoided_batches);
        let unpacked: Vec<_> =
            selected.iter().map(|vote| vote.set.unpack_vote(vote.get_vote())).collect();
        Some(TimeVoteSet::pack(&unpacked))
            .filter(|votes| get_encoded_size(votes) <= MAX_SELECTION_BYTES)
    }

    /// Returns the earliest quorum of `votes` whose windows share an instant if none is wider than
    /// `max_window_ms`. `votes` must be in ascending order of validator.
    fn list_overlapping_votes<'a>(
        &self,
        votes: &[&'a CollectedVote],
        max_window_ms: u64,
    ) -> Option<Vec<&'a CollectedVote>> {
        let windows = votes.iter().filter_map(|&vote| {
            let TimeReading { previous_close_ms, timestamp_ms, .. } = vote.get_vote().reading;
            let start_ms = previous_close_ms.max(timestamp_ms.subtract_ms(max_window_ms));
            (start_ms < timestamp_ms).then(|| (vote, start_ms.add_ms(1)..=timestamp_ms))
        });
        let by_voter = windows.clone().map(|(vote, window)| (vote.get_voter(), window));
        let instant_ms = find_common_instant(&self.context.validators, by_voter)?;
        let mut selected: Vec<_> = windows
            .filter(|(_, window)| window.contains(&instant_ms))
            .map(|(vote, _)| vote)
            .collect();
        selected.dedup_by_key(|vote| vote.get_voter());
        Some(selected)
    }

    /// Returns the punctual votes for the earliest skipped close in `closes_ms` that keeps the median when
    /// later votes complete its quorum. Those exceed `f` stake only if the quorum needs that.
    fn list_pinned_votes<'a>(
        &self,
        votes: Vec<&'a CollectedVote>,
        period: Period,
        closes_ms: &Range<Timestamp>,
    ) -> Option<Vec<&'a CollectedVote>> {
        let validators = &self.context.validators;
        let (mut earlier, later): (Vec<_>, Vec<_>) = votes
            .into_iter()
            .partition(|vote| vote.get_vote().reading.timestamp_ms < closes_ms.end);
        let get_close = |vote: &&CollectedVote| vote.get_vote().reading.close_ms;
        earlier.retain(|vote| {
            let reading = &vote.get_vote().reading;
            (closes_ms.start..period.open_close_ms).contains(&reading.close_ms)
                && fits_punctual_quorum(reading)
        });
        earlier.sort_by_key(get_close);
        // A relayed vote can have arrived from its signer too.
        earlier.dedup_by_key(|vote| (get_close(vote), vote.get_voter()));
        earlier.chunk_by(|left, right| get_close(left) == get_close(right)).find_map(|punctual| {
            let mut voters: ValidatorMask = punctual.iter().map(|vote| vote.get_voter()).collect();
            let mut stake = validators.sum_stake(voters.iter_indexes());
            let max_stake = stake + validators.get_max_faulty_stake();
            let doubled_stake = stake + stake;
            if stake < CutoffCertificate::get_min_vote_stake(&self.context) {
                return None;
            }
            let mut votes = punctual.to_vec();
            for &vote in &later {
                let extended_stake = stake + validators.get_stake(vote.get_voter());
                let is_allowed = extended_stake < doubled_stake
                    && (extended_stake <= max_stake || stake < validators.get_quorum_stake());
                if is_allowed && !voters.contains(vote.get_voter()) {
                    (voters, stake) = (voters | vote.get_voter().into(), extended_stake);
                    votes.push(vote);
                }
            }
            votes.sort_by_key(|vote| vote.get_voter());
            (stake >= validators.get_quorum_stake()).then_some(votes)
        })
    }

    fn list_usable_votes(
        &self,
        period: Period,
        is_usable: impl Fn(&CollectedVote) -> bool,
    ) -> Vec<&CollectedVote> {
        let voters = self.context.validators.iter_indexes();
        let votes = voters.flat_map(|voter| self.iter_votes_in(voter, period));
        votes.filter(|vote| is_usable(vote)).collect()
    }

    /// Returns whether every signature of a selection is valid, and drops all votes of a forger.
    /// Once per change of its key, a validator loses only the votes that are invalid.
    pub fn verify_selection(&mut self, selection: &TimeVoteSet) -> bool {
        if selection.verify_quorum(&self.context).is_ok() {
            return true;
        }
        let is_forged = |vote: &&PackedTimeVote| {
            !self.context.verify_message(
                vote.reading.validator,
                &selection.get_content(vote),
                vote.signature,
            )
        };
        let forgers: Vec<_> =
            selection.votes.iter().filter(is_forged).map(|vote| vote.reading.validator).collect();
        assert!(!forgers.is_empty(), "a quorum of authentic, well-formed votes verifies");
        for forger in forgers {
            if self.rotated_voters.contains(forger) {
                self.rotated_voters = self.rotated_voters - forger.into();
                self.votes[forger.to_usize()].retain(|_, vote| vote.is_authentic(&self.context));
                continue;
            }
            tracing::warn!(
                voter = %forger,
                "dropping a validator's time votes: one is not signed with its current key"
            );
            self.votes[forger.to_usize()].clear();
        }
        false
    }

    /// Drops votes until at most `budget` distinct ids are unknown, and returns a bound on how many
    /// are. The votes that list an id share its cost, so a vote with ids of its own goes first.
    fn reduce_unknown_ids(
        &self,
        selected: &mut Vec<&CollectedVote>,
        budget: usize,
        is_known: impl Fn(&BatchId) -> bool,
    ) -> usize {
        let listing_count = selected.iter().map(|vote| vote.unknown_batch_count).sum();
        if listing_count <= budget {
            return listing_count;
        }
        let mut listings = Listings::new(selected, |id| !is_known(id));
        while listings.count_ids() > budget
            && self.drop_costliest_vote(selected, &mut listings, |voters| {
                1.0 / voters.get_count() as f64
            })
        {}
        listings.count_ids()
    }

    /// Drops votes until at most `f` stake lists each of `ids`.
    fn reduce_support(&self, selected: &mut Vec<&CollectedVote>, ids: &[BatchId]) {
        if ids.is_empty() {
            return;
        }
        let ids: foldhash::HashSet<_> = ids.iter().collect();
        let mut listings = Listings::new(selected, |id| ids.contains(id));
        let validators = &self.context.validators;
        let is_supported = |voters: ValidatorMask| {
            validators.sum_stake(voters.iter_indexes()) >= validators.get_witness_stake()
        };
        while self
            .drop_costliest_vote(selected, &mut listings, |voters| is_supported(voters).into())
        {
        }
    }

    /// Drops the vote with the highest cost per stake that the quorum does not need, and returns
    /// whether there was one. `get_cost` gives what an id costs each of the voters that list it.
    fn drop_costliest_vote(
        &self,
        selected: &mut Vec<&CollectedVote>,
        listings: &mut Listings,
        get_cost: impl Fn(ValidatorMask) -> f64,
    ) -> bool {
        let validators = &self.context.validators;
        let mut costs = vec![0.0; validators.get_count()];
        for &(voters, id_count) in &listings.0 {
            let cost = get_cost(voters) * id_count as f64;
            voters.iter_indexes().for_each(|voter| costs[voter.to_usize()] += cost);
        }
        let get_stake_cost = |voter: ValidatorIndex| {
            costs[voter.to_usize()] / validators.get_stake(voter).0.max(1) as f64
        };
        let voters = selected.iter().map(|vote| vote.get_voter());
        let selected_stake = validators.sum_stake(voters.clone());
        let is_dispensable = |&voter: &_| {
            selected_stake >= validators.get_quorum_stake() + validators.get_stake(voter)
        };
        let costliest = voters
            .filter(is_dispensable)
            .filter(|&voter| get_stake_cost(voter) > 0.0)
            .max_by(|&left, &right| get_stake_cost(left).total_cmp(&get_stake_cost(right)));
        let Some(voter) = costliest else { return false };
        selected.retain(|vote| vote.get_voter() != voter);
        listings.remove_voter(voter);
        true
    }

    /// Yields each validator's first vote in `period`.
    fn iter_first_votes(&self, period: Period) -> impl Iterator<Item = &CollectedVote> {
        let voters = self.context.validators.iter_indexes();
        voters.filter_map(move |voter| self.iter_votes_in(voter, period).next())
    }

    fn iter_votes_in(
        &self,
        voter: ValidatorIndex,
        period: Period,
    ) -> impl Iterator<Item = &CollectedVote> {
        let later = self.votes[voter.to_usize()]
            .range((Bound::Excluded(period.parent_time_ms), Bound::Unbounded));
        let votes = self.relayed_votes.get(&voter).into_iter().chain(later.map(|(_, vote)| vote));
        votes.filter(move |vote| {
            let reading = &vote.get_vote().reading;
            reading.is_after_block(period.parent_time_ms)
                && reading.previous_close_ms < reading.timestamp_ms
                && reading.get_required_skip_ms() < period.open_close_ms
        })
    }
}

#[cfg(test)]
mod tests;
