//! One copy of each committed block, which stands for the copy in every validator's store.
//!
//! The checker compares what each validator commits, so sharing hides no disagreement.

use std::collections::VecDeque;
use std::sync::Arc;

use dalton_types::{CommittedBlock, Height};

#[derive(Default)]
pub struct SharedChain {
    blocks: VecDeque<Arc<CommittedBlock>>,
    pruned_count: u64,
}

impl SharedChain {
    /// Returns whether `block` was the next block, not one that is already here.
    pub fn append_block(&mut self, block: &Arc<CommittedBlock>) -> bool {
        let is_next =
            block.record.header.height.0 == self.pruned_count + self.blocks.len() as u64 + 1;
        self.blocks.extend(is_next.then(|| Arc::clone(block)));
        is_next
    }

    pub fn get_block(&self, height: Height) -> Option<&Arc<CommittedBlock>> {
        self.blocks.get(height.0.checked_sub(self.pruned_count + 1)? as usize)
    }

    pub fn prune_below(&mut self, height: Height) {
        while self.blocks.pop_front_if(|block| block.record.header.height < height).is_some() {
            self.pruned_count += 1;
        }
    }
}
