//! Searching the stored blocks for transactions.

use std::collections::HashSet;
use std::ops::{Range, RangeInclusive};

use dalton_types::{Height, MAX_EXPIRY_MS, Timestamp, TransactionId};

use super::{BlockReader, BlockSource, TransactionLookup};
use crate::error::Result;
use crate::item::{ItemReader, compute_fingerprint};

/// One pass over the blocks that could hold any of a set of ids. It covers the [`MAX_EXPIRY_MS`]
/// before each expiry and all between them, so the expiries should be close together.
pub struct TransactionSearch {
    reader: BlockReader,
    ids: HashSet<TransactionId>,
    /// Sorted.
    fingerprints: Vec<u32>,
    expiries_ms: RangeInclusive<Timestamp>,
    remaining_heights: Range<u64>,
    is_complete: bool,
}

impl BlockReader {
    /// Searches the blocks of the [`MAX_EXPIRY_MS`] before the id's expiry.
    pub fn find_transaction(&self, id: &TransactionId) -> Result<TransactionLookup> {
        self.start_search(HashSet::from([*id]))?.find_next_block()
    }

    pub fn start_search(&self, ids: HashSet<TransactionId>) -> Result<TransactionSearch> {
        let expiries_ms = ids.iter().map(TransactionId::get_expiry_ms);
        let expiries_ms =
            expiries_ms.clone().min().unwrap_or_default()..=expiries_ms.max().unwrap_or_default();
        let salt = self.get_directory().salt;
        let mut fingerprints: Vec<_> =
            ids.iter().map(|id| u32::from_le_bytes(compute_fingerprint(salt, id))).collect();
        fingerprints.sort_unstable();

        let (start_ms, end) =
            (expiries_ms.start().subtract_ms(MAX_EXPIRY_MS), self.get_last_height().0 + 1);
        let height =
            self.find_height_at_or_after(start_ms)?.map_or(end, |height| height.0.min(end));
        // The search skips gaps, so only the block before it proves that it started early enough.
        let is_complete = height == 1
            || self.read_time_ms(Height(height - 1))?.is_some_and(|time_ms| time_ms < start_ms);
        let (reader, remaining_heights) = (self.clone(), height..end);
        Ok(TransactionSearch {
            reader,
            ids,
            fingerprints,
            expiries_ms,
            remaining_heights,
            is_complete,
        })
    }
}

impl TransactionSearch {
    /// Returns the next block that holds any of the ids, with the index of the first. After the last
    /// such block, it returns the result for all the ids that were not found.
    pub fn find_next_block(&mut self) -> Result<TransactionLookup> {
        let reader = self.reader.clone();
        let mut items = reader.create_item_reader();
        while let Some(height) = reader.find_stored_height(self.remaining_heights.clone()) {
            self.is_complete &= height.0 == self.remaining_heights.start;
            self.remaining_heights.start = height.0 + 1;
            let mut is_expired = false;
            let candidate = reader.read_stored(height, |source| {
                is_expired = source.get_time_ms() >= *self.expiries_ms.end();
                let may_hold = !is_expired && self.may_hold_transaction(&mut items, &source)?;
                may_hold.then(|| reader.load_block(source)).transpose()
            })?;
            self.is_complete &= candidate.is_some();
            if let Some(block) = candidate.flatten()
                && let Some(index) =
                    block.body.entries.iter().position(|entry| self.ids.contains(&entry.id))
            {
                return Ok(TransactionLookup::Found { block, index: index as u32 });
            }
            if is_expired {
                self.remaining_heights.start = self.remaining_heights.end;
            }
        }
        let searched_height = Height(self.remaining_heights.end - 1);
        Ok(match reader.read_time_ms(searched_height)? {
            Some(searched_time_ms) if self.is_complete && self.remaining_heights.is_empty() => {
                TransactionLookup::Absent { searched_height, searched_time_ms }
            }
            _ => TransactionLookup::Incomplete,
        })
    }

    fn may_hold_transaction(&self, items: &mut ItemReader, source: &BlockSource) -> Result<bool> {
        let BlockSource::Disk(entry) = source else { return Ok(true) };
        if entry.filter.max_expiry_ms < *self.expiries_ms.start()
            || entry.filter.min_expiry_ms > *self.expiries_ms.end()
        {
            return Ok(false);
        }
        let bytes = items.read_fingerprints(entry.filter.fingerprints)?;
        let mut stored = bytes.as_chunks().0.iter().copied().map(u32::from_le_bytes);
        Ok(stored.any(|fingerprint| self.fingerprints.binary_search(&fingerprint).is_ok()))
    }
}
