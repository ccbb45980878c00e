//! Reading committed blocks from any thread.

mod search;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use dalton_types::{Batch, BatchId, BlockRecord, CommittedBlock, Height, Timestamp};
use rangemap::RangeSet;

pub use self::search::TransactionSearch;
use crate::directory::Directory;
use crate::error::{Result, StorageError};
use crate::index::{Index, IndexEntry};
use crate::item::{ItemReader, Location};
use crate::pruning::PrunedPrefix;
use crate::queue::lock_mutex;

#[derive(Debug)]
pub enum TransactionLookup {
    /// The transaction is `block.body.entries[index]`.
    Found { block: Arc<CommittedBlock>, index: u32 },
    /// No block through `searched_height`, whose time is `searched_time_ms`, holds it. The answer
    /// is final if the id is expired at that time.
    Absent { searched_height: Height, searched_time_ms: Timestamp },
    /// No stored block holds it, but a missing one could.
    Incomplete,
}

/// Reads the stored blocks, among which there can be gaps. Any other height gives `None`, and so
/// does a block that turns out to be damaged: it becomes a gap.
///
/// Its methods block on disk I/O, but never on the storage threads' I/O.
#[derive(Clone)]
pub struct BlockReader(Arc<Shared>);

struct Shared {
    directory: Arc<Directory>,
    index: Index,
    catalog: Mutex<Catalog>,
}

struct Catalog {
    /// Includes `unwritten_blocks`.
    stored_heights: RangeSet<u64>,
    last_height: Height,
    pruned: PrunedPrefix,
    /// The data queue's capacity bounds them.
    unwritten_blocks: BTreeMap<Height, Arc<CommittedBlock>>,
}

enum BlockSource {
    Memory(Arc<CommittedBlock>),
    Disk(IndexEntry),
}

impl BlockSource {
    fn get_time_ms(&self) -> Timestamp {
        match self {
            Self::Memory(block) => block.record.header.time_ms,
            Self::Disk(entry) => entry.time_ms,
        }
    }
}

impl BlockReader {
    pub(crate) fn new(
        directory: Arc<Directory>,
        index: Index,
        stored_heights: RangeSet<u64>,
        pruned: PrunedPrefix,
    ) -> Self {
        let last_height = Height(stored_heights.last().map_or(0, |range| range.end - 1));
        let catalog =
            Catalog { stored_heights, last_height, pruned, unwritten_blocks: BTreeMap::new() };
        Self(Arc::new(Shared { directory, index, catalog: Mutex::new(catalog) }))
    }

    pub(crate) fn get_index(&self) -> &Index {
        &self.0.index
    }

    pub(crate) fn get_directory(&self) -> &Directory {
        &self.0.directory
    }

    pub(crate) fn get_pruned_prefix(&self) -> PrunedPrefix {
        lock_mutex(&self.0.catalog).pruned
    }

    pub(crate) fn set_pruned_prefix(&self, prefix: PrunedPrefix) {
        let mut catalog = lock_mutex(&self.0.catalog);
        catalog.stored_heights.remove(0..prefix.last_height.0 + 1);
        catalog.pruned = prefix;
    }

    /// Returns the height through which blocks have been pruned, or 0. They are not stored again.
    pub fn get_pruned_height(&self) -> Height {
        self.get_pruned_prefix().last_height
    }

    /// Serves `block` from memory until it is indexed. Returns `false` if it is stored or pruned.
    pub(crate) fn publish_block(&self, block: &Arc<CommittedBlock>) -> bool {
        let (height, mut catalog) = (block.record.header.height, lock_mutex(&self.0.catalog));
        let is_new =
            height > catalog.pruned.last_height && !catalog.stored_heights.contains(&height.0);
        if is_new {
            catalog.stored_heights.insert(height.0..height.0 + 1);
            catalog.last_height = catalog.last_height.max(height);
            catalog.unwritten_blocks.insert(height, block.clone());
        }
        is_new
    }

    /// Serves an unwritten block from disk.
    pub(crate) fn index_block(&self, entry: &IndexEntry) -> Result<()> {
        self.0.index.write_entry(entry)?;
        let block = lock_mutex(&self.0.catalog).unwritten_blocks.remove(&entry.height);
        // Freeing a block under the lock takes long enough to delay the protocol thread.
        drop(block);
        Ok(())
    }

    pub(crate) fn list_indexed_heights(&self) -> Vec<Range<u64>> {
        let catalog = lock_mutex(&self.0.catalog);
        let mut heights = catalog.stored_heights.clone();
        catalog.unwritten_blocks.keys().for_each(|height| heights.remove(height.0..height.0 + 1));
        heights.into_iter().collect()
    }

    /// Returns the highest height that has been stored, or 0.
    pub fn get_last_height(&self) -> Height {
        lock_mutex(&self.0.catalog).last_height
    }

    /// Returns the heights from 1 through `last_height` that are not stored, in ascending order.
    /// They include the pruned ones.
    pub fn list_gaps(&self, last_height: Height) -> Vec<Range<u64>> {
        let heights = 1..last_height.add_blocks(1).0;
        lock_mutex(&self.0.catalog).stored_heights.gaps(&heights).collect()
    }

    pub fn read_record(&self, height: Height) -> Result<Option<BlockRecord>> {
        self.read_stored(height, |source| match source {
            BlockSource::Memory(block) => Ok(block.record.clone()),
            BlockSource::Disk(entry) => {
                Ok(self.create_item_reader().read_block(entry.location)?.record.into_owned())
            }
        })
    }

    /// Returns the batches of the block at `height` for which `is_selected` holds, in block order.
    pub fn read_batches(
        &self,
        height: Height,
        mut is_selected: impl FnMut(&BatchId) -> bool,
    ) -> Result<Option<Vec<Arc<Batch>>>> {
        self.read_stored(height, |source| match source {
            BlockSource::Memory(block) => {
                Ok(block.batches.iter().filter(|batch| is_selected(&batch.id)).cloned().collect())
            }
            BlockSource::Disk(entry) => {
                let mut items = self.create_item_reader();
                let stored = items.read_block(entry.location)?;
                let batches = stored.record.batches.iter().zip(stored.batch_locations);
                let selected = batches.filter(|(batch, _)| is_selected(&batch.id));
                selected.map(|(_, location)| items.read_batch(location)).collect()
            }
        })
    }

    /// Returns the whole block, checked against its header.
    pub fn read_block(&self, height: Height) -> Result<Option<Arc<CommittedBlock>>> {
        self.read_stored(height, |source| self.load_block(source))
    }

    /// Returns [`dalton_types::RecoveredState::recent_blocks`] for a ledger at `last_height`, or
    /// `None` if one of them is missing.
    pub fn read_recent_blocks(&self, last_height: Height) -> Result<Option<Vec<BlockRecord>>> {
        let window_ms = self.0.directory.config.context.parameters.get_recent_window_ms();
        let mut records: Vec<BlockRecord> = Vec::new();
        for height in (1..=last_height.0).rev().map(Height) {
            let Some(record) = self.read_record(height)? else { return Ok(None) };
            let end_ms = record.header.time_ms.add_ms(window_ms);
            if records.first().is_some_and(|last| end_ms < last.header.time_ms) {
                break;
            }
            records.push(record);
        }
        records.reverse();
        Ok(Some(records))
    }

    /// Returns the first stored block whose time is at least `time_ms`.
    pub fn find_height_at_or_after(&self, time_ms: Timestamp) -> Result<Option<Height>> {
        let (mut low, mut high, mut found) = (1, self.get_last_height().0 + 1, None);
        while low < high {
            let middle = low.midpoint(high);
            let Some(height) = self.find_stored_height(middle..high) else {
                high = middle;
                continue;
            };
            match self.locate_block(height)?.map(|source| source.get_time_ms()) {
                Some(block_time_ms) if block_time_ms < time_ms => low = height.0 + 1,
                Some(_) => (high, found) = (middle, Some(height)),
                // The height has become a gap, which the next iteration skips.
                None => {}
            }
        }
        Ok(found)
    }

    /// Returns the last stored block whose time is before `time_ms`.
    pub fn find_height_before(&self, time_ms: Timestamp) -> Result<Option<Height>> {
        let last_height = self.get_last_height();
        let end = self.find_height_at_or_after(time_ms)?.unwrap_or(last_height.add_blocks(1)).0;
        let catalog = lock_mutex(&self.0.catalog);
        let run = catalog.stored_heights.overlapping(0..end).next_back();
        Ok(run.map(|run| Height(run.end.min(end) - 1)))
    }

    /// Returns the time of a stored block, or of the genesis block for height 0.
    pub fn read_time_ms(&self, height: Height) -> Result<Option<Timestamp>> {
        if height == Height(0) {
            return Ok(Some(self.0.directory.config.context.genesis_header.time_ms));
        }
        Ok(self.locate_block(height)?.map(|source| source.get_time_ms()))
    }

    fn find_stored_height(&self, heights: Range<u64>) -> Option<Height> {
        let catalog = lock_mutex(&self.0.catalog);
        let first = catalog.stored_heights.overlapping(&heights).next()?.start.max(heights.start);
        (first < heights.end).then_some(Height(first))
    }

    fn read_stored<T>(
        &self,
        height: Height,
        read: impl FnOnce(BlockSource) -> Result<T>,
    ) -> Result<Option<T>> {
        match self.locate_block(height)?.map(read).transpose() {
            Err(error) if error.is_damage() => {
                self.record_damage(height, &error);
                Ok(None)
            }
            result => result,
        }
    }

    fn record_damage(&self, height: Height, error: &StorageError) {
        // A read that started before its block was pruned finds the file deleted.
        if height <= self.get_pruned_height() {
            return;
        }
        tracing::error!(%height, %error, "a stored block is damaged and must be fetched again");
        lock_mutex(&self.0.catalog).stored_heights.remove(height.0..height.0 + 1);
    }

    fn locate_block(&self, height: Height) -> Result<Option<BlockSource>> {
        let catalog = lock_mutex(&self.0.catalog);
        if let Some(block) = catalog.unwritten_blocks.get(&height) {
            return Ok(Some(BlockSource::Memory(block.clone())));
        }
        let Some(run) = catalog.stored_heights.get(&height.0).cloned() else { return Ok(None) };
        drop(catalog);
        if let Some(entry) = self.0.index.read_entry(height)? {
            return Ok(Some(BlockSource::Disk(entry)));
        }
        let pruned = self.get_pruned_prefix();
        if height <= pruned.last_height {
            return Ok(None);
        }
        match self.0.index.rebuild_entry(&self.0.directory, height, run, pruned.first_segment) {
            Err(error) if error.is_damage() => {
                self.record_damage(height, &error);
                Ok(None)
            }
            result => Ok(Some(BlockSource::Disk(result?))),
        }
    }

    fn load_block(&self, source: BlockSource) -> Result<Arc<CommittedBlock>> {
        match source {
            BlockSource::Memory(block) => Ok(block),
            BlockSource::Disk(entry) => load_stored_block(&self.0.directory, entry.location),
        }
    }

    fn create_item_reader(&self) -> ItemReader<'_> {
        ItemReader::new(&self.0.directory)
    }
}

pub(crate) fn load_stored_block(
    directory: &Directory,
    location: Location,
) -> Result<Arc<CommittedBlock>> {
    let mut items = ItemReader::new(directory);
    let stored = items.read_block(location)?;
    let batches = stored.batch_locations.iter().map(|&location| items.read_batch(location));
    let batches = batches.collect::<Result<_>>()?;
    let chain_id = directory.config.context.chain_id;
    let block = CommittedBlock::assemble(chain_id, stored.record.into_owned(), batches);
    let detail = "the block's batches and results do not match its header";
    block.map(Arc::new).ok_or_else(|| items.create_error(location, detail))
}
