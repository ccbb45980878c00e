//! The blocks that a certificate or the start of a view names, and that the block tree lacks.

use dalton_replica::{ChainView, MAX_EXECUTION_DEPTH, Timer};
use dalton_types::{Application, Digest, Height};

use crate::Environment;
use crate::chain_state::ChainState;

impl<A: Application> ChainState<A> {
    pub fn restore_required_blocks(&mut self, env: &mut Environment) {
        let unknown: Vec<_> = self
            .iter_required_blocks()
            .filter_map(|block| self.find_unknown_ancestor(block))
            .collect();
        for block in unknown {
            if self.tree.restore_blocks(self.application.get_context(), block) {
                env.timers.schedule(Timer::Execute, env.now.monotonic);
            }
        }
    }

    /// Returns the certified blocks that this validator must hold in order to make progress.
    pub fn iter_required_blocks(&self) -> impl Iterator<Item = (Height, Digest)> {
        let committed = self.commit_certificates.values().next().map(|votes| votes.target);
        // Until a view starts, the highest certified block is its most likely start block.
        let prepared = self.rules.get_highest_target().filter(|target| {
            target.view == self.rules.get_view() || self.rules.get_start_block().is_none()
        });
        let certified =
            committed.into_iter().chain(prepared).map(|target| (target.height, target.header_hash));
        let window = self.get_committed_height().add_blocks(1)
            ..=self.get_committed_height().add_blocks(MAX_EXECUTION_DEPTH);
        self.rules
            .get_start_block()
            .into_iter()
            .chain(certified)
            .filter(move |(height, _)| window.contains(height))
    }

    /// Returns the first block on the way down from `block` that is not known by its hash.
    pub fn find_unknown_ancestor(&self, block: (Height, Digest)) -> Option<(Height, Digest)> {
        let (mut height, mut hash) = block;
        while height > self.get_committed_height()
            && self.tree.find_executed_id(height, hash).is_none()
        {
            let Some(pending) =
                self.tree.iter_pending_at(height).find(|block| block.certified_hash == Some(hash))
            else {
                return Some((height, hash));
            };
            (height, hash) = (height.subtract_blocks(1), pending.proposal.parent_hash);
        }
        None
    }

    /// A pending proposal at the same height is probably the block, unless commits have paused.
    pub fn find_missing_block(&self, is_paused: bool) -> Option<(Height, Digest)> {
        let mut unknown =
            self.iter_required_blocks().filter_map(|block| self.find_unknown_ancestor(block));
        unknown.find(|&(height, _)| is_paused || self.tree.iter_pending_at(height).next().is_none())
    }
}
