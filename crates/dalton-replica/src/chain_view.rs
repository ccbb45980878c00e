//! What the components read of the chain.

use dalton_types::{
    Application, BID_SLOT_WINDOW_MS, BatchId, BlockHeader, Derivation, Digest, Height,
    MAX_FLUSH_LEAD_MS, MonotonicTime, Proposal, SlotKind, Timestamp, ValidatorIndex, View,
};

use crate::schedule::Schedule;

/// The most uncommitted blocks that an honest leader has proposed. A backlog drains at this many
/// blocks per three message delays.
pub const MAX_PIPELINE_DEPTH: u64 = MAX_EXECUTION_DEPTH;
/// No block further than this above the committed one is executed. It bounds the overlays in
/// memory and the header chain in a certificate.
pub const MAX_EXECUTION_DEPTH: u64 = dalton_types::MAX_PROOF_DESCENDANT_COUNT as u64 + 1;
/// A validator further behind than this is unavailable to clients and is passed over as leader.
pub const MAX_LAG_BLOCKS: u64 = MAX_EXECUTION_DEPTH / 2;

/// A block that waits for its parent or its batches.
#[derive(Debug)]
pub struct PendingBlock {
    pub proposal: Proposal,
    pub derivation: Derivation,
    /// When the leader's proposal arrived, if it did.
    pub proposed_at: Option<MonotonicTime>,
    /// The block's batches in order, once its parent is executed.
    pub batch_ids: Option<Vec<BatchId>>,
    /// When the batches that lack attestations are verified locally, once the block waits for them.
    pub attestation_deadline: Option<MonotonicTime>,
    /// The header hash that a certificate vouches for, if the block came from a peer.
    pub certified_hash: Option<Digest>,
    /// That header's `batches_hash`.
    pub certified_batches_hash: Option<Digest>,
    /// Whether the proposal is in the write-ahead log.
    pub is_logged: bool,
}

/// The committed block, the uncommitted ones above it, and the current view.
pub trait ChainView {
    type Application: Application;

    /// Returns the state after the committed block.
    fn get_application(&self) -> &Self::Application;

    fn get_committed_header(&self) -> &BlockHeader;

    /// Returns the height of the highest block that is executed or committed.
    fn get_executed_height(&self) -> Height;

    /// Returns how many blocks are known to be committed elsewhere and not here.
    fn get_lag_blocks(&self) -> u64;

    fn is_catching_up(&self) -> bool;

    /// Returns whether the other validators commit blocks without this one.
    fn are_peers_committing(&self) -> bool;

    fn get_view(&self) -> View;

    fn get_leader(&self) -> Option<ValidatorIndex>;

    /// Returns the block that the current leader must extend, if it is executed or committed.
    fn find_leader_tip(&self) -> Option<&BlockHeader>;

    /// Returns whether the pipeline and the epoch allow a proposal for a child of `parent`.
    fn can_extend_block(&self, parent: &BlockHeader) -> bool;

    /// Returns `None` unless the block is executed or is the committed one.
    fn find_header(&self, height: Height, hash: Digest) -> Option<&BlockHeader>;

    /// Returns `None` unless the block is executed and uncommitted.
    fn find_overlay(
        &self,
        header: &BlockHeader,
    ) -> Option<&<Self::Application as Application>::Overlay>;

    /// Yields the blocks in ascending order of height.
    fn iter_pending_blocks(&self) -> impl Iterator<Item = &PendingBlock> + Clone;

    /// Yields the batches of all executed, uncommitted blocks.
    fn iter_executed_batches(&self) -> impl Iterator<Item = &BatchId>;

    /// Yields the batches of the executed block `tip` and of its ancestors, while they are uncommitted.
    fn iter_uncommitted_batches(&self, tip: &BlockHeader) -> impl Iterator<Item = &BatchId>;

    fn get_committed_height(&self) -> Height {
        self.get_committed_header().height
    }

    fn get_schedule(&self) -> Schedule<impl Fn(Timestamp) -> Option<Timestamp>> {
        Schedule {
            interval_ms: self.get_application().get_context().parameters.block_interval_ms,
            committed_time_ms: self.get_committed_header().time_ms,
            find_next_cutoff: |after_ms| self.get_application().find_next_cutoff(after_ms),
        }
    }

    /// Returns whether `slot_ms` is a regular slot, or a bid slot shortly before a known cutoff.
    fn is_slot_open(&self, slot_ms: Timestamp) -> bool {
        match SlotKind::from_slot(slot_ms) {
            Some(SlotKind::Regular) => true,
            Some(SlotKind::Bid) => self
                .get_application()
                .find_next_cutoff(slot_ms)
                .is_some_and(|cutoff_ms| cutoff_ms <= slot_ms.add_ms(BID_SLOT_WINDOW_MS)),
            None => false,
        }
    }

    /// Returns whether a block between the committed one and `now_ms` could hold the batch.
    fn is_slot_current(&self, now_ms: Timestamp, id: &BatchId) -> bool {
        let parameters = &self.get_application().get_context().parameters;
        id.flush_ms <= now_ms.add_ms(MAX_FLUSH_LEAD_MS)
            && !id.is_expired_at(self.get_committed_header().time_ms, parameters)
    }

    /// Returns the search for the next cutoff in the state after `header`, which must be executed or
    /// the committed block. A block's validity must not depend on which ancestors have committed.
    fn get_cutoff_lookup(
        &self,
        header: &BlockHeader,
    ) -> impl Fn(Timestamp) -> Option<Timestamp> + use<'_, Self> {
        let overlay = self.find_overlay(header);
        move |after_ms| match overlay {
            Some(overlay) => Self::Application::find_next_cutoff_in(overlay, after_ms),
            None => self.get_application().find_next_cutoff(after_ms),
        }
    }
}
