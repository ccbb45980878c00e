//! What a proposer needs from the holder of the batches.

use dalton_types::{
    BATCH_ID_BYTES, BatchId, BlockHeader, ChainContext, Derivation, Height,
    MAX_LISTED_BATCHES_PER_OWNER, TimeVoteSet, Transaction, ValidatorIndex,
};

use crate::{ChainView, OwnedEnvironment};

/// What the honest validators' votes may take of a proposal, which must fit a control frame.
const MAX_HONEST_PROPOSAL_BYTES: usize = 15 << 19;

/// Returns how many batches of one owner an honest time vote lists: the most that a valid vote may
/// with up to 64 validators, and 30 with 128.
///
/// A Byzantine owner can give each honest voter different batches. Of `n` validators, at most
/// `n * n / 4` pairs are such an owner and an honest voter, and each id costs a bit in every vote.
pub fn get_listing_limit(context: &ChainContext) -> usize {
    let count = context.validators.get_count();
    let bytes_per_listing = (count * count / 4 + count) * (BATCH_ID_BYTES + count.div_ceil(8));
    (MAX_HONEST_PROPOSAL_BYTES / bytes_per_listing).min(MAX_LISTED_BATCHES_PER_OWNER)
}

/// Which batches this validator holds, and the state of its fetches.
pub trait BatchLookup {
    /// Returns whether the batch is neither held nor committed.
    fn is_batch_missing(&self, id: &BatchId) -> bool;

    /// Returns whether the batch is held and uncommitted.
    fn is_batch_held(&self, id: &BatchId) -> bool;

    /// Returns no transaction if the batch is malformed, missing or committed.
    fn list_transactions(&self, context: &ChainContext, id: &BatchId) -> &[Transaction];

    /// Returns whether this validator knows that the owner has created the batch.
    fn is_known_batch(&self, id: &BatchId) -> bool;

    /// Returns the missing batches among `supported` to fetch before their block's parent is known.
    fn list_prefetchable(&self, supported: &[BatchId]) -> Vec<BatchId>;

    /// Returns whether a request for the batch has timed out.
    fn has_fetch_failed(&self, id: &BatchId) -> bool;

    /// Returns whether further requests would be sent at once.
    fn has_spare_fetch_capacity(&self) -> bool;
}

/// `M` is the message type of the outbox that takes the requests.
pub trait BatchSource<M>: BatchLookup {
    /// Returns the batches of the child of `parent`, which must be executed or the committed block.
    fn select_batches(
        &self,
        env: &OwnedEnvironment<M>,
        chain: &impl ChainView,
        derivation: &Derivation,
        parent: &BlockHeader,
    ) -> Vec<BatchId>;

    /// Requests `ids` for the block at `height` from the validators that list them in `time_votes`.
    fn fetch_batches(
        &mut self,
        env: &mut OwnedEnvironment<M>,
        height: Height,
        time_votes: &TimeVoteSet,
        ids: Vec<BatchId>,
    );

    /// Lets the validators fetch `ids` from each other, and returns `true`, if they have at least `min_bytes`.
    fn share_fetch(&mut self, ids: &[BatchId], min_bytes: u64) -> bool;

    /// Asks `voter`, which has listed `unknown_ids`, for their owners' signatures.
    fn request_signatures(
        &self,
        env: &mut OwnedEnvironment<M>,
        chain: &impl ChainView,
        voter: ValidatorIndex,
        unknown_ids: &[BatchId],
    );
}
