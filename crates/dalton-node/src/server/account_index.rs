//! Which accounts the recent blocks touch, so that a stream that resumes reads only its own blocks.

use std::collections::BTreeMap;
use std::hash::BuildHasher;

use dalton_client_protocol::iter_block_items;
use dalton_types::{CommittedBlock, Height, PublicKey, Timestamp};

/// This holds about 4 minutes at 40,000 tx/s.
const MAX_INDEX_BYTES: usize = 32 << 20;
const BLOCK_OVERHEAD_BYTES: usize = 96;
/// With two new accounts per item, about 1% of the searches read a block in vain.
const FILTER_BITS_PER_ITEM: usize = 24;

#[derive(Default)]
pub struct AccountIndex {
    /// Each block's time and Bloom filter. An account sets four bits of one word.
    blocks: BTreeMap<Height, (Timestamp, Box<[u64]>)>,
    size_bytes: usize,
    hasher: foldhash::quality::RandomState,
}

impl AccountIndex {
    /// Evicts the lowest blocks if the index is full.
    pub fn add_block(&mut self, block: &CommittedBlock) {
        let header = &block.record.header;
        if self.blocks.contains_key(&header.height) {
            return;
        }
        let item_count = block.body.entries.len() + block.record.get_events().len();
        let mut words = vec![0; item_count * FILTER_BITS_PER_ITEM / 64 + 1];
        iter_block_items(block).flat_map(|(_, item)| item.iter_accounts()).for_each(|account| {
            let (index, mask) = self.locate_account(account, words.len());
            words[index] |= mask;
        });
        self.size_bytes += get_size_bytes(&words);
        self.blocks.insert(header.height, (header.time_ms, words.into()));
        while self.size_bytes > MAX_INDEX_BYTES
            && let Some((_, (_, words))) = self.blocks.pop_first()
        {
            self.size_bytes -= get_size_bytes(&words);
        }
    }

    /// Returns the block's time if the index shows that it has no entry of `account`.
    pub fn find_unrelated_block(&self, height: Height, account: PublicKey) -> Option<Timestamp> {
        let (time_ms, words) = self.blocks.get(&height)?;
        let (index, mask) = self.locate_account(account, words.len());
        (words[index] & mask != mask).then_some(*time_ms)
    }

    fn locate_account(&self, account: PublicKey, word_count: usize) -> (usize, u64) {
        let hash = self.hasher.hash_one(account.0);
        let mask = (0..4).fold(0, |mask, index| mask | 1 << (hash >> (6 * index) & 63));
        ((((hash >> 32) * word_count as u64) >> 32) as usize, mask)
    }
}

fn get_size_bytes(words: &[u64]) -> usize {
    BLOCK_OVERHEAD_BYTES + size_of_val(words)
}
