//! What the synchronizer needs from the node or the simulator.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use dalton_types::{
    Batch, BlockRecord, CertifiedHeader, CommittedBlock, ConfigurationChain, ConfigurationProof,
    Height, ValidatorIndex,
};

use crate::SyncMessage;

/// A recent sample of the validator's state.
#[derive(Clone, Debug, Default)]
pub struct Progress {
    pub committed_height: Height,
    /// The configuration of the block after `committed_height`.
    pub configuration_number: u64,
    /// A height that an honest peer has committed.
    pub witnessed_height: Height,
    /// The reachable peers, nearest first, and the heights that they claim.
    pub peer_heights: Vec<(ValidatorIndex, Height)>,
    /// No history is fetched in the background while this is set.
    pub is_disk_full: bool,
}

/// Reads give `None` for what is missing or damaged. A host that cannot write stops the validator.
pub trait Host {
    fn send_message(&mut self, recipient: ValidatorIndex, message: SyncMessage);

    fn get_configurations(&self) -> Arc<ConfigurationChain>;

    /// Acts as [`ConfigurationChain::append_proofs`].
    fn append_configurations(&mut self, proofs: &[ConfigurationProof]);

    /// Returns what [`Self::store_ancestry`] has stored. Only a recovered chain needs either.
    fn read_ancestry(&self, _configuration_number: u64) -> Option<Vec<CertifiedHeader>> {
        None
    }

    /// Keeps the ancestry of the recovery that ends a configuration, also once its blocks are pruned.
    fn store_ancestry(&mut self, _configuration_number: u64, _ancestry: &[CertifiedHeader]) {}

    /// Returns the highest height of a stored block, or 0.
    fn get_last_height(&self) -> Height;

    /// Returns the height through which missing blocks are archived, and must not be fetched.
    fn get_pruned_height(&self) -> Height {
        Height(0)
    }

    /// Returns the heights through `last_height` that are not stored, ascending.
    fn list_gaps(&self, last_height: Height) -> Vec<Range<u64>>;

    fn read_record(&self, height: Height) -> Option<BlockRecord>;

    /// A block that turns out to be damaged becomes a gap.
    fn read_batches(&self, height: Height) -> Option<Vec<Arc<Batch>>>;

    fn store_block(&mut self, block: Arc<CommittedBlock>);

    /// Returns the height of the newest stored snapshot, or 0.
    fn get_snapshot_height(&self) -> Height;

    /// If the snapshot's last chunk is full, the one after it is empty.
    fn read_chunk(&self, height: Height, index: u32) -> Option<Bytes>;

    fn store_snapshot(&mut self, height: Height, chunks: Vec<Bytes>);

    /// Writes the missing or damaged snapshot at `height` again, from an earlier one and the stored
    /// blocks, if the host can.
    fn rebuild_snapshot(&mut self, _height: Height) {}

    /// Rebuilds the ledger from the newest snapshot and the blocks after it, and hands it to the
    /// validator.
    fn restore_ledger(&mut self);
}
