//! The newest committed blocks, which the protocol thread publishes to the client server.

use std::collections::VecDeque;
use std::sync::Arc;

use dalton_types::{BlockEntry, CommittedBlock, Digest, Height, Timestamp};
use tokio::sync::watch;

/// The newest blocks, which keep their transactions.
const WHOLE_BLOCK_COUNT: usize = 4;
/// Older blocks keep what a proof needs, so that a resend after a client's timeout costs no disk
/// read. This holds about 8 s at 40,000 tx/s. A consumer that is further behind reads from disk, so
/// it never delays the protocol thread.
const MAX_PRUNED_BYTES: usize = 32 << 20;
const MAX_PRUNED_BLOCK_COUNT: usize = 128;
/// An entry, its leaf and one inner node.
const PRUNED_BYTES_PER_ENTRY: usize = size_of::<BlockEntry>() + 2 * size_of::<Digest>();

#[derive(Default)]
struct Window {
    last_height: Height,
    blocks: VecDeque<Arc<CommittedBlock>>,
    /// Without batches.
    pruned_blocks: VecDeque<Arc<CommittedBlock>>,
    pruned_entry_count: usize,
}

impl Window {
    /// Returns the batches that it removes, so that the caller can free them outside the lock.
    fn prune_block(&mut self, block: Arc<CommittedBlock>) -> impl Sized + use<> {
        let mut block = Arc::unwrap_or_clone(block);
        let batches = (std::mem::take(&mut block.batches), std::mem::take(&mut block.body.batches));
        self.pruned_entry_count += block.body.entries.len();
        self.pruned_blocks.push_back(Arc::new(block));
        while (self.pruned_entry_count * PRUNED_BYTES_PER_ENTRY > MAX_PRUNED_BYTES
            || self.pruned_blocks.len() > MAX_PRUNED_BLOCK_COUNT)
            && let Some(oldest) = self.pruned_blocks.pop_front()
        {
            self.pruned_entry_count -= oldest.body.entries.len();
        }
        batches
    }
}

fn find_height(
    blocks: &VecDeque<Arc<CommittedBlock>>,
    height: Height,
) -> Option<Arc<CommittedBlock>> {
    blocks.iter().rev().find(|block| block.record.header.height == height).cloned()
}

#[derive(Clone)]
pub struct RecentBlocks(watch::Sender<Window>);

impl RecentBlocks {
    pub fn new(last_height: Height) -> Self {
        Self(watch::Sender::new(Window { last_height, ..Window::default() }))
    }

    /// `block` must be readable from storage already.
    pub fn publish_block(&self, block: Arc<CommittedBlock>) {
        let mut evicted = None;
        self.0.send_modify(|window| {
            window.last_height = block.record.header.height;
            window.blocks.push_back(block);
            if window.blocks.len() > WHOLE_BLOCK_COUNT {
                evicted = window.blocks.pop_front().map(|block| window.prune_block(block));
            }
        });
    }

    /// Reports that the ledger has reached `height` without publishing the blocks before it.
    pub fn skip_to_height(&self, height: Height) {
        self.0.send_modify(|window| window.last_height = height);
    }

    pub fn get_last_height(&self) -> Height {
        self.0.borrow().last_height
    }

    pub fn find_block(&self, height: Height) -> Option<Arc<CommittedBlock>> {
        find_height(&self.0.borrow().blocks, height)
    }

    /// Returns a block with its record, entries and tree. Its batches may have been removed.
    pub fn find_entries(&self, height: Height) -> Option<Arc<CommittedBlock>> {
        let window = self.0.borrow();
        find_height(&window.blocks, height).or_else(|| find_height(&window.pruned_blocks, height))
    }

    pub async fn wait_for_height(&self, height: Height) {
        let _ = self.0.subscribe().wait_for(|window| window.last_height >= height).await;
    }

    /// Waits until the newest published block has at least `time_ms`.
    pub async fn wait_for_time(&self, time_ms: Timestamp) {
        let is_reached = |window: &Window| {
            window.blocks.back().is_some_and(|block| block.record.header.time_ms >= time_ms)
        };
        let _ = self.0.subscribe().wait_for(is_reached).await;
    }
}

#[cfg(test)]
mod tests {
    use dalton_types::ValidatorIndex;
    use dalton_types::testing::TestChain;

    use super::*;

    #[test]
    fn a_pruned_block_proves_its_entries_until_it_is_evicted() {
        let (chain, recent) = (TestChain::new(&[1], 1), RecentBlocks::new(Height(0)));
        let mut header = chain.context.genesis_header.clone();
        for _ in 0..=WHOLE_BLOCK_COUNT + MAX_PRUNED_BLOCK_COUNT {
            let transfer = chain.sign_transfer(0, header.time_ms.add_ms(10_000));
            let batch = dalton_types::Batch::new(ValidatorIndex(0), header.time_ms, &[transfer]);
            let block = chain.commit_block(&header, vec![Arc::new(batch)]);
            header = block.record.header.clone();
            recent.publish_block(Arc::new(block));
        }
        assert!(recent.find_entries(Height(1)).is_none() && recent.find_block(Height(2)).is_none());
        let pruned = recent.find_entries(Height(2)).unwrap();
        assert!(pruned.batches.is_empty() && pruned.body.batches.is_empty());
        pruned.body.prove_entry(0).unwrap().verify(&pruned.record.header).unwrap();
    }
}
