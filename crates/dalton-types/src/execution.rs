//! The interface between consensus and the replicated state machine.

use std::sync::Arc;

use crate::{
    AuctionId, BlockEvents, BlockVotes, ChainContext, ChainRecovery, CheckedBatch, CutoffClose,
    Digest, Height, OwnerBudgets, RulesVersion, SnapshotId, TimeVoteSet, Timestamp, Transaction,
    TransactionResult, ValidatorIndex,
};

#[derive(Clone, Copy, Debug)]
pub struct BlockInput<'a> {
    pub rules_version: RulesVersion,
    pub height: Height,
    pub time_ms: Timestamp,
    pub time_votes: &'a TimeVoteSet,
    /// In block order, invalid batches included.
    pub batches: &'a [CheckedBatch],
    /// Set if a cutoff certificate gives the block, which rules version 1 never does.
    pub cutoff_close: Option<CutoffClose>,
    pub recovery: Option<&'a ChainRecovery>,
}

impl<'a> BlockInput<'a> {
    /// Returns the input of a block under the current rules that has no cutoff certificate.
    pub fn new(
        height: Height,
        time_ms: Timestamp,
        time_votes: &'a TimeVoteSet,
        batches: &'a [CheckedBatch],
    ) -> Self {
        let rules_version = RulesVersion::CURRENT;
        Self {
            rules_version,
            height,
            time_ms,
            time_votes,
            batches,
            cutoff_close: None,
            recovery: None,
        }
    }

    pub fn from_votes(
        context: &ChainContext,
        height: Height,
        time_ms: Timestamp,
        votes: &'a BlockVotes,
        batches: &'a [CheckedBatch],
    ) -> Self {
        Self {
            rules_version: votes.rules_version,
            cutoff_close: votes.find_cutoff_close(context),
            recovery: votes.recovery.as_deref(),
            ..Self::new(height, time_ms, &votes.quorum, batches)
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BlockOutput {
    /// One element per transaction of the valid batches, `None` if it is dropped: it is expired,
    /// expires too far ahead, has an unknown sender or already has a position.
    pub results: Vec<Option<TransactionResult>>,
    pub state_changes_hash: Digest,
    /// What `state_changes_hash` commits to: see [`BlockEvents::commit_events`].
    pub events: Option<Arc<BlockEvents>>,
    pub snapshot: SnapshotId,
    /// If the block ends its epoch, the context of the next one.
    pub next_context: Option<Arc<ChainContext>>,
}

/// The cutoff of an auction whose creation is not executed yet. Of two with one time, a final one is greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RequestedCutoff {
    pub cutoff_ms: Timestamp,
    /// Whether the auction closes even if the close is missed.
    pub is_final: bool,
}

/// Shares the committed state of an [`Application`] until it is called or dropped.
pub type Executor<Overlay> =
    Box<dyn FnOnce(&[&Overlay], &BlockInput<'_>) -> (BlockOutput, Overlay) + Send>;

/// A deterministic state machine with speculative execution.
pub trait Application {
    /// The uncommitted state changes of one block. Cloning it copies a pointer.
    type Overlay: Clone + Send + 'static;

    /// Returns [`Self::execute_block`] for one block at `height`, which another thread can call.
    fn create_executor(&self, height: Height) -> Executor<Self::Overlay>;

    /// Executes a block on the committed state plus `ancestors`, the overlays of the block's
    /// uncommitted ancestors from oldest to newest.
    ///
    /// The output must depend only on the chain, not on how much of it is committed.
    fn execute_block(
        &self,
        ancestors: &[&Self::Overlay],
        input: &BlockInput<'_>,
    ) -> (BlockOutput, Self::Overlay) {
        self.create_executor(input.height)(ancestors, input)
    }

    /// Applies the overlay of a child of the last committed block. No executor and no clone of
    /// `overlay` may exist.
    fn commit_block(&mut self, overlay: Self::Overlay);

    /// Returns the context of a child of the last committed block.
    fn get_context(&self) -> &Arc<ChainContext>;

    /// Returns the earliest committed auction cutoff after `after_ms`.
    ///
    /// The answer must be right for any `after_ms` at or after the last committed block's time.
    fn find_next_cutoff(&self, after_ms: Timestamp) -> Option<Timestamp>;

    /// Like [`Self::find_next_cutoff`], in the state after the block of `overlay`.
    fn find_next_cutoff_in(overlay: &Self::Overlay, after_ms: Timestamp) -> Option<Timestamp>;

    /// Returns `None` if the committed state does not hold the auction.
    fn find_auction_cutoff(&self, id: &AuctionId) -> Option<Timestamp>;

    /// Returns whether a missed close would extend the auction, by the committed state.
    fn is_auction_extendable(&self, id: &AuctionId) -> bool;

    /// Returns whether a missed close may extend an auction with this cutoff, by the committed state.
    fn is_cutoff_extendable(&self, cutoff_ms: Timestamp) -> bool;

    /// Returns whether every auction with this cutoff closes even if the close is missed, by the
    /// committed state.
    fn is_cutoff_final(&self, cutoff_ms: Timestamp) -> bool;

    /// Like [`Self::is_cutoff_final`], in the state after the block of `overlay`.
    fn is_cutoff_final_in(overlay: &Self::Overlay, cutoff_ms: Timestamp) -> bool;

    /// Returns `None` unless `transaction` creates an auction, and the committed state permits its sender,
    /// its signers and its times. This verifies no signature.
    fn find_requested_cutoff(&self, transaction: &Transaction) -> Option<RequestedCutoff>;

    /// Returns the auctions that take bids at the last committed block's time.
    fn list_open_auctions(&self) -> Vec<AuctionId>;

    /// Returns the budgets after the block of `overlay`, or else after the last committed block.
    fn get_owner_budgets<'a>(&'a self, overlay: Option<&'a Self::Overlay>) -> &'a OwnerBudgets;

    /// Returns whether the committed state excludes `validator` from leadership.
    fn is_penalized(&self, validator: ValidatorIndex) -> bool;

    /// Returns whether `validator` is serving a committed penalty for two batches in one slot.
    fn is_batch_equivocator(&self, validator: ValidatorIndex) -> bool;
}
