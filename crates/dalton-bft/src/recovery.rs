//! The block that a recovery extends, when too few logs survive for a view change.
//!
//! A validator signs a commit vote only once its log holds that block's prepare certificate, and
//! every later certificate extends a committed block. So the highest reported certificate extends
//! each committed block that has **an honest signer whose log is intact and reported**. A quorum of
//! logs would imply that condition. A recovery must assume it.
//!
//! Blocks that have only prepare votes are extended too, because a lost log may have held their
//! certificate.

use std::collections::BTreeMap;

use dalton_types::{Digest, Height, VoteTarget};

/// A height and a header hash.
pub type BlockId = (Height, Digest);

/// What the surviving data shows above the last stored block.
#[derive(Clone, Debug)]
pub struct SurvivingBlocks {
    pub root: BlockId,
    /// The parent of each executable descendant of `root`.
    pub parents: BTreeMap<BlockId, BlockId>,
    /// The targets of verified commit certificates.
    pub committed: Vec<VoteTarget>,
    /// The targets of verified prepare certificates.
    pub certified: Vec<VoteTarget>,
    /// The targets that validators claim for their last prepare votes.
    pub prepared: Vec<VoteTarget>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecoveredChain {
    /// The descendants of the root, in height order.
    pub blocks: Vec<BlockId>,
    /// If the data of a prepared block is missing, the first height at which one may be omitted.
    pub discarded_height: Option<Height>,
}

fn get_block_id(target: &VoteTarget) -> BlockId {
    (target.height, target.header_hash)
}

impl SurvivingBlocks {
    /// Fails with the height of a committed block that is missing or conflicts with another.
    pub fn select_chain(&self) -> Result<RecoveredChain, Height> {
        let mut tip = self.root;
        let mut committed: Vec<_> = self.committed.iter().map(get_block_id).collect();
        committed.sort_unstable();
        for block in committed.into_iter().filter(|block| block.0 > self.root.0) {
            tip = self.extends_block(block, tip).then_some(block).ok_or(block.0)?;
        }

        let highest = self.committed.iter().chain(&self.certified).max();
        let get_view = |target: &VoteTarget| (target.epoch, target.view);
        let is_current = |target: &&VoteTarget| Some(get_view(target)) >= highest.map(get_view);
        // The certificates of one view lie on one chain.
        for block in self.certified.iter().filter(is_current).map(get_block_id) {
            tip = if self.extends_block(block, tip) { block } else { tip };
        }
        let missing_height = highest.map(|target| target.height).filter(|&height| height > tip.0);
        // Nothing proves which of the later blocks are ancestors of a missing one.
        let unproven_height = missing_height.map(|_| tip.0.add_blocks(1));
        while let Some(next) = self.find_best_descendant(tip, missing_height) {
            tip = next;
        }

        let mut prepared = self.prepared.iter().filter(is_current).map(get_block_id);
        let lacks_block =
            prepared.any(|block| block.0 > tip.0 && !self.parents.contains_key(&block));
        let discarded_height = unproven_height.or(lacks_block.then(|| tip.0.add_blocks(1)));
        let mut blocks: Vec<_> = self.iter_ancestry(tip).filter(|&id| id != self.root).collect();
        blocks.reverse();
        Ok(RecoveredChain { blocks, discarded_height })
    }

    /// Yields `block` first.
    fn iter_ancestry(&self, block: BlockId) -> impl Iterator<Item = BlockId> {
        std::iter::successors(Some(block), |block| self.parents.get(block).copied())
    }

    fn extends_block(&self, block: BlockId, ancestor: BlockId) -> bool {
        self.iter_ancestry(block).any(|other| other == ancestor)
    }

    fn find_best_descendant(&self, ancestor: BlockId, end: Option<Height>) -> Option<BlockId> {
        let find_target = |targets: &[VoteTarget], block| {
            targets.iter().copied().filter(|target| get_block_id(target) == block).max()
        };
        let blocks =
            self.parents.keys().copied().filter(|block| end.is_none_or(|end| block.0 < end));
        blocks.filter(|&block| block != ancestor && self.extends_block(block, ancestor)).max_by_key(
            |&block| {
                (find_target(&self.certified, block), find_target(&self.prepared, block), block)
            },
        )
    }
}
