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
//! validator has one eligible vote for `P`, so a leader cannot skip a close. More than `f` stake
//! includes an honest validator, which held the batch before the block's time: nothing can be
//! backdated. A quorum includes more than `f` honest stake, so a batch that all honest validators
//! list cannot be omitted.

use dalton_types::{
    BatchId, ChainContext, Height, MAX_FLUSH_LEAD_MS, Stake, TimeVoteSet, Timestamp,
};

/// An owner's limit in one block is this many quotas plus one per elapsed block interval.
const BASE_QUOTA_COUNT: u64 = 4;

/// What a set of time votes determines without regard to the parent.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Derivation {
    pub time_ms: Timestamp,
    /// The unexpired batches that more than `f` stake lists, in ascending order.
    pub supported_batches: Vec<BatchId>,
}

pub fn are_all_eligible(time_votes: &TimeVoteSet, parent_time_ms: Timestamp) -> bool {
    time_votes.iter_readings().all(|reading| reading.is_eligible(parent_time_ms))
}

impl Derivation {
    /// `time_votes` must be a well-formed quorum.
    pub fn new(context: &ChainContext, time_votes: &TimeVoteSet) -> Self {
        let time_ms = time_votes.find_median_ms(context).expect("a quorum is not empty");
        let mut support = vec![Stake(0); time_votes.dictionary.len()];
        for vote in time_votes.votes.iter().filter(|vote| vote.reading.close_ms <= time_ms) {
            let stake = context.validators.get_stake(vote.reading.validator);
            vote.iter_indexes().for_each(|index| support[index] += stake);
        }
        let is_supported = |(id, stake): &(&BatchId, Stake)| {
            *stake >= context.validators.get_witness_stake()
                && !id.is_expired_at(time_ms, &context.parameters)
                && id.flush_ms <= time_ms.add_ms(MAX_FLUSH_LEAD_MS)
        };
        let listed = time_votes.dictionary.iter().zip(support);
        Self {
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
        is_in_ancestor: impl Fn(&BatchId) -> bool,
    ) -> Vec<BatchId> {
        let parameters = &context.parameters;
        let elapsed_ms =
            self.time_ms.get_ms_since(parent_time_ms).min(parameters.get_batch_lifetime_ms());
        let quota_count = BASE_QUOTA_COUNT + elapsed_ms / parameters.block_interval_ms;
        let limit_bytes = quota_count * u64::from(parameters.batch_quota_bytes);

        let mut batches = Vec::new();
        for owned in self.supported_batches.chunk_by(|left, right| left.owner == right.owner) {
            let mut total_bytes = 0;
            batches.extend(owned.iter().filter(|id| !is_in_ancestor(id)).take_while(|id| {
                total_bytes += u64::from(id.size_bytes);
                total_bytes <= limit_bytes
            }));
        }
        let first_owner = height.0 % context.validators.get_count() as u64;
        let rotation = batches.partition_point(|id: &BatchId| u64::from(id.owner.0) < first_owner);
        batches.rotate_left(rotation);
        batches
    }
}
