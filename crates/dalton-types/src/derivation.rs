//! The time and the batches that a block's votes determine.
//!
//! `dalton_closes::block_rule` states the rules, and which votes may follow a parent.

use crate::{
    BatchId, BlockVotes, ChainContext, Height, OwnerBuckets, OwnerBudgets, OwnerRate, Parameters,
    RulesVersion, Stake, TimeVoteSet, Timestamp,
};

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

    /// Returns what `time_votes` support in a block with the time `time_ms`.
    pub fn count_support(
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
        let rates = parent_budgets.list_rates_under(context, self.rules_version);
        let mut batches = Vec::new();
        for owned in self.supported_batches.chunk_by(|left, right| left.owner == right.owner) {
            let (owner, candidates) =
                (owned[0].owner, owned.iter().filter(|id| !is_in_ancestor(id)));
            batches.extend(match self.rules_version {
                RulesVersion::V1 => {
                    select_within_quota(&context.parameters, elapsed_ms, candidates)
                }
                _ => {
                    let rate = &rates[owner.to_usize()];
                    select_within_bucket(
                        parent_budgets.get_buckets(owner, rate, elapsed_ms),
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

/// Bid slots are charged last, so that they have the whole overdraft under the rules with one bucket.
/// A batch that is larger than the bucket, which shrinks when owners compete, does not block those
/// behind it.
///
/// Both kinds together get the larger of the bucket and the overdraft, not their sum, and bid slots
/// have the first claim to that. It bounds what Byzantine owners can save up for one block.
fn select_within_bucket<'a>(
    mut buckets: OwnerBuckets,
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
    let mut is_covered =
        |id: &BatchId| buckets.select_bucket(id).try_charge_batch(id, overdraft_bytes);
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
