//! How a quorum of time votes determines a block.
//!
//! For a parent with time `P`:
//!
//! 1. Every vote must be eligible: `previous_close_ms <= P < close_ms <= timestamp_ms`.
//! 2. The block's time is the stake-weighted median of the timestamps.
//! 3. The block holds each unexpired batch, not already in an ancestor, that more than `f` stake
//!    lists in votes whose close is at or before the block's time.
//!
//! Byzantine validators hold less than half of a quorum, so the median lies between two honest
//! timestamps, and each of those exceeds `P`: time strictly increases without a clamp. An honest
//! validator signs a second eligible vote for `P` only if the first one's close cannot have a
//! quorum, so a leader cannot skip a close in a timely cluster. More than `f` stake
//! includes an honest validator, which held the batch before the block's time: nothing can be
//! backdated. A quorum includes more than `f` honest stake, so a batch that all honest validators
//! list cannot be omitted.
//!
//! That last argument fails as soon as one honest validator is late, so under rules version 2 a
//! cutoff close `C` has its own:
//!
//! 4. The block needs a [`dalton_types::CutoffCertificate`] for each `C` after `P` and up to the
//!    median, in ascending order, until one whose votes exceed `f` stake. The others are missed.
//! 5. If there is such a certificate, its votes replace the quorum's in rule 3, without the batches
//!    that a quorum calls missing. The block's time is the earlier of the median and the timestamp
//!    at which those votes exceed `f` stake.
//!
//! That timestamp is at or after an honest one and before the cutoff, and the median bounds it
//! from above. So the block counts for the auction, and its time is within the honest range.

use dalton_types::{
    BatchId, BlockVotes, CUTOFF_GUARD_MS, ChainContext, Height, MAX_CUTOFF_CERTIFICATES_PER_BLOCK,
    OwnerBudgets, OwnerRate, Parameters, RulesVersion, Stake, TimeReading, TimeVoteSet, Timestamp,
    TokenBucket, ValidatorIndex, ValidatorSet,
};

use crate::close_exchange::QuorumClose;
use crate::timing::READING_WINDOW_MS;

/// Under rules version 1, an owner's limit in one block is this many quotas plus one per elapsed
/// block interval.
const BASE_QUOTA_COUNT: u64 = 4;

/// What a set of time votes determines without regard to the parent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Derivation {
    pub rules_version: RulesVersion,
    pub time_ms: Timestamp,
    /// The unexpired batches that more than `f` stake lists, in ascending order.
    pub supported_batches: Vec<BatchId>,
}

pub fn are_all_eligible(time_votes: &TimeVoteSet, parent_time_ms: Timestamp) -> bool {
    time_votes.iter_readings().all(|reading| reading.is_eligible(parent_time_ms))
}

pub fn is_in_reading_window(close_ms: Timestamp, time_ms: Timestamp) -> bool {
    (close_ms..close_ms.add_ms(READING_WINDOW_MS)).contains(&time_ms)
}

pub(crate) fn is_punctual(reading: &TimeReading) -> bool {
    is_in_reading_window(reading.close_ms, reading.timestamp_ms)
}

/// Returns whether the quorum `votes` needs no confirmation of its close: a quorum of them is punctual
/// for one close, or each is either punctual for one close or late.
///
/// Unless an honest validator has cast a late vote, more than half of the honest stake has then read
/// its clock in the same window as the median.
pub(crate) fn has_common_close(validators: &ValidatorSet, votes: &TimeVoteSet) -> bool {
    let mut closes_ms = votes.iter_readings().filter(|it| is_punctual(it)).map(|it| it.close_ms);
    closes_ms.next().is_none_or(|first_ms| closes_ms.all(|close_ms| close_ms == first_ms))
        || find_punctual_close(validators, votes.iter_readings().copied()).is_some()
}

/// Returns whether the quorum `votes` has its median before `cutoff_close_ms`, and each reading before
/// that is punctual for one close. Like a cutoff's block, it may be dated by `f + 1` stake, because
/// the other voters have no close before the cutoff that could take its bids.
pub(crate) fn has_common_close_before_cutoff(
    context: &ChainContext,
    votes: &TimeVoteSet,
    cutoff_close_ms: Timestamp,
) -> bool {
    let mut earlier = votes.iter_readings().filter(|it| it.timestamp_ms < cutoff_close_ms);
    let close_ms = earlier.clone().next().map(|reading| reading.close_ms);
    earlier.all(|reading| is_punctual(reading) && Some(reading.close_ms) == close_ms)
        && votes.find_median_ms(context).is_some_and(|median_ms| median_ms < cutoff_close_ms)
}

/// Returns the earliest close at which a quorum of `readings` was taken.
pub(crate) fn find_punctual_close(
    validators: &ValidatorSet,
    readings: impl Iterator<Item = TimeReading>,
) -> Option<QuorumClose> {
    let punctual = readings.filter(is_punctual);
    find_quorum_close(validators, punctual.map(|vote| (vote.close_ms, vote.validator)))
}

/// Returns the earliest close that a quorum has in `closes`, whose pairs must be distinct.
pub(crate) fn find_quorum_close(
    validators: &ValidatorSet,
    closes: impl Iterator<Item = (Timestamp, ValidatorIndex)>,
) -> Option<QuorumClose> {
    let mut closes: Vec<_> = closes.collect();
    closes.sort_unstable();
    closes.chunk_by(|left, right| left.0 == right.0).find_map(|pairs| {
        let voters = pairs.iter().map(|&(_, voter)| voter);
        (validators.sum_stake(voters.clone()) >= validators.get_quorum_stake())
            .then(|| QuorumClose { close_ms: pairs[0].0, voters: voters.collect() })
    })
}

/// Yields the cutoff closes after `after_ms` and at or before `last_ms`.
pub fn iter_cutoff_closes(
    after_ms: Timestamp,
    last_ms: Timestamp,
    find_next_cutoff: impl Fn(Timestamp) -> Option<Timestamp>,
) -> impl Iterator<Item = Timestamp> {
    let first_cutoff_ms = find_next_cutoff(after_ms.add_ms(CUTOFF_GUARD_MS));
    std::iter::successors(first_cutoff_ms, move |&cutoff_ms| find_next_cutoff(cutoff_ms))
        .map(|cutoff_ms| cutoff_ms.subtract_ms(CUTOFF_GUARD_MS))
        .take_while(move |&close_ms| close_ms <= last_ms)
}

/// Returns the close whose certificate must follow the first `count` of `votes`, if one must.
/// `find_next_cutoff` answers from the parent's state.
pub fn find_required_close(
    context: &ChainContext,
    (votes, count): (&BlockVotes, usize),
    parent_time_ms: Timestamp,
    find_next_cutoff: impl Fn(Timestamp) -> Option<Timestamp>,
) -> Option<Timestamp> {
    let previous = votes.cutoff_certificates[..count].last();
    if votes.rules_version == RulesVersion::V1
        || count == MAX_CUTOFF_CERTIFICATES_PER_BLOCK
        || previous.is_some_and(|certificate| !certificate.is_missed(context))
    {
        return None;
    }
    let after_ms = previous.map_or(parent_time_ms, |certificate| certificate.close_ms);
    iter_cutoff_closes(after_ms, votes.quorum.find_median_ms(context)?, find_next_cutoff).next()
}

/// Returns whether verified `votes` meet rules 1 and 4.
pub fn can_follow_parent(
    context: &ChainContext,
    votes: &BlockVotes,
    parent_time_ms: Timestamp,
    find_next_cutoff: impl Fn(Timestamp) -> Option<Timestamp>,
) -> bool {
    let certificates = &votes.cutoff_certificates;
    are_all_eligible(&votes.quorum, parent_time_ms)
        && (0..=certificates.len()).all(|count| {
            find_required_close(context, (votes, count), parent_time_ms, &find_next_cutoff)
                == certificates.get(count).map(|certificate| certificate.close_ms)
        })
}

impl Derivation {
    /// `votes` must be verified.
    pub fn from_block_votes(context: &ChainContext, votes: &BlockVotes) -> Self {
        let time_ms = votes.find_time_ms(context).expect("a quorum is not empty");
        let mut derivation =
            Self::count_support(context, votes.get_listing_votes(context), time_ms);
        if let Some(certificate) = votes.find_deciding_certificate(context) {
            let missing = certificate.list_missing(context);
            derivation.supported_batches.retain(|id| missing.binary_search(id).is_err());
        }
        Self { rules_version: votes.rules_version, ..derivation }
    }

    /// `time_votes` must be a well-formed quorum.
    pub fn new(context: &ChainContext, time_votes: &TimeVoteSet) -> Self {
        let time_ms = time_votes.find_median_ms(context).expect("a quorum is not empty");
        Self::count_support(context, time_votes, time_ms)
    }

    pub(crate) fn count_support(
        context: &ChainContext,
        time_votes: &TimeVoteSet,
        time_ms: Timestamp,
    ) -> Self {
        let mut support = vec![Stake(0); time_votes.dictionary.len()];
        for vote in time_votes.votes.iter().filter(|vote| vote.reading.close_ms <= time_ms) {
            let stake = context.validators.get_stake(vote.reading.validator);
            vote.iter_indexes().for_each(|index| support[index] += stake);
        }
        let is_supported = |(id, stake): &(&BatchId, Stake)| {
            *stake >= context.validators.get_witness_stake()
                && id.fits_block_time(time_ms, &context.parameters)
        };
        let listed = time_votes.dictionary.iter().zip(support);
        Self {
            rules_version: RulesVersion::CURRENT,
            time_ms,
            supported_batches: listed.filter(is_supported).map(|(id, _)| *id).collect(),
        }
    }

    /// Returns the batches of the block at `height`, in block order: each owner's in flush order
    /// up to its limit, and the owners in an order that rotates with the height.
    pub fn select_batches(
        &self,
        context: &ChainContext,
        height: Height,
        parent_time_ms: Timestamp,
        parent_budgets: &OwnerBudgets,
        is_in_ancestor: impl Fn(&BatchId) -> bool,
    ) -> Vec<BatchId> {
        let elapsed_ms = self.time_ms.get_ms_since(parent_time_ms);
        let (rates, mut batches) = (parent_budgets.list_rates(context), Vec::new());
        for owned in self.supported_batches.chunk_by(|left, right| left.owner == right.owner) {
            let (owner, candidates) =
                (owned[0].owner, owned.iter().filter(|id| !is_in_ancestor(id)));
            batches.extend(match self.rules_version {
                RulesVersion::V1 => {
                    select_within_quota(&context.parameters, elapsed_ms, candidates)
                }
                RulesVersion::V2 | RulesVersion::V3 | RulesVersion::V4 => {
                    let rate = &rates[owner.to_usize()];
                    select_within_bucket(
                        parent_budgets.get_bucket(owner, rate, elapsed_ms),
                        rate,
                        candidates,
                    )
                }
            });
        }
        let first_owner = height.0 % context.validators.get_count() as u64;
        let rotation = batches.partition_point(|id: &BatchId| u64::from(id.owner.0) < first_owner);
        batches.rotate_left(rotation);
        batches
    }
}

/// Bid slots are charged last, so that the whole overdraft is left for them. A batch that is larger
/// than the bucket, which shrinks when owners compete, does not block those behind it.
///
/// Both kinds together get the larger of the bucket and the overdraft, not their sum, and bid slots
/// have the first claim to that. It bounds what Byzantine owners can save up for one block.
fn select_within_bucket<'a>(
    mut bucket: TokenBucket,
    rate: &OwnerRate,
    candidates: impl Iterator<Item = &'a BatchId>,
) -> Vec<BatchId> {
    let (mut bids, regular): (Vec<BatchId>, Vec<_>) =
        candidates.partition(|id| id.is_in_bid_slot());
    let overdraft_bytes = rate.get_granted_overdraft_bytes();
    let mut free_bytes = rate.bucket_bytes.max(overdraft_bytes);
    let mut fits_block = |id: &BatchId| {
        free_bytes.checked_sub(id.size_bytes.into()).map(|rest| free_bytes = rest).is_some()
    };
    bids.retain(&mut fits_block);
    let mut is_covered = |id: &BatchId| bucket.try_charge_batch(id, overdraft_bytes);
    let regular = regular.into_iter().filter(|id| u64::from(id.size_bytes) <= rate.bucket_bytes);
    let mut selected: Vec<_> = regular.take_while(|id| fits_block(id) && is_covered(id)).collect();
    selected.extend(bids.into_iter().filter(is_covered));
    selected.sort_unstable();
    selected
}

fn select_within_quota<'a>(
    parameters: &Parameters,
    elapsed_ms: u64,
    candidates: impl Iterator<Item = &'a BatchId>,
) -> Vec<BatchId> {
    let elapsed_ms = elapsed_ms.min(parameters.get_batch_lifetime_ms());
    let quota_count = BASE_QUOTA_COUNT + elapsed_ms / parameters.block_interval_ms;
    let (limit_bytes, mut total_bytes) = (quota_count * u64::from(parameters.batch_quota_bytes), 0);
    let is_within_limit = |id: &BatchId| {
        total_bytes += u64::from(id.size_bytes);
        total_bytes <= limit_bytes
    };
    candidates.copied().take_while(is_within_limit).collect()
}
