//! The height index: one fixed-size entry per block. The data log suffices to rebuild it.

use std::fs::File;
use std::ops::Range;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{BlockHeader, Height, Timestamp};
use rustix::fs::{FallocateFlags, fallocate};

use crate::data_recovery::{open_segment, scan_segment};
use crate::directory::Directory;
use crate::error::{IoContext, Result, StorageError};
use crate::frame::{CHECKSUM_BYTES, PAGE_BYTES, Position, Salt, read_bytes_at};
use crate::item::{Item, Location, TransactionFilter};
use crate::sectors::overwrite_bytes_at;

pub const INDEX_FILE: &str = "index";
const ENTRY_BYTES: usize = 96 + CHECKSUM_BYTES;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct IndexEntry {
    pub height: Height,
    pub time_ms: Timestamp,
    pub location: Location,
    pub filter: TransactionFilter,
}

impl IndexEntry {
    pub fn new(header: &BlockHeader, location: Location, filter: TransactionFilter) -> Self {
        Self { height: header.height, time_ms: header.time_ms, location, filter }
    }
}

pub struct Index {
    file: File,
    path: PathBuf,
    salt: Salt,
}

impl Index {
    pub fn open(path: &Path, salt: Salt) -> Result<Self> {
        let file = File::options().read(true).write(true).open(path).add_context("open", path)?;
        Ok(Self { file, path: path.to_owned(), salt })
    }

    /// Returns whether the file is long enough to hold the entry for `height`.
    pub fn has_slot(&self, height: Height) -> Result<bool> {
        let file_bytes = self.file.metadata().add_context("stat", &self.path)?.len();
        Ok(file_bytes >= get_offset(height.add_blocks(1)))
    }

    /// Returns `None` if the entry is absent or damaged.
    pub fn read_entry(&self, height: Height) -> Result<Option<IndexEntry>> {
        let mut bytes = [0; ENTRY_BYTES];
        let is_read = read_bytes_at(&self.file, &self.path, &mut bytes, get_offset(height))?;
        let entry = self.salt.decode_checked::<IndexEntry>(&bytes);
        Ok(entry.filter(|entry| is_read && entry.height == height))
    }

    /// Rebuilds a damaged entry, and its damaged neighbours, from the segments between the nearest
    /// valid entries. `run` holds `height`, and all of its heights are stored.
    pub fn rebuild_entry(
        &self,
        directory: &Directory,
        height: Height,
        run: Range<u64>,
        first_segment: u64,
    ) -> Result<IndexEntry> {
        tracing::warn!(%height, path = %self.path.display(), "rebuilding a damaged index entry");
        let below = self.find_segment((run.start..height.0).rev())?;
        let above = self.find_segment(height.0 + 1..run.end)?;
        let last_segment = directory.find_last_segment()?;
        // Blocks that filled a gap were written in descending order.
        let bounds = [below.unwrap_or(first_segment), above.unwrap_or(last_segment)];
        for segment in bounds[0].min(bounds[1])..=bounds[0].max(bounds[1]) {
            let Some(file) = open_segment(directory, segment)? else { continue };
            let (start, end) = (Position::from_segment(segment), Position::from_segment(u64::MAX));
            scan_segment(directory, &file, start, end, |item, location, _| match item {
                Item::Block(block) if self.read_entry(block.record.header.height)?.is_none() => {
                    self.write_entry(&IndexEntry::new(&block.record.header, location, block.filter))
                }
                _ => Ok(()),
            })?;
        }
        let detail = "the entry fails its checksum, and the data log does not hold its block";
        self.read_entry(height)?
            .ok_or_else(|| StorageError::from_corruption(&self.path, get_offset(height), detail))
    }

    /// Returns the segment of the first of `heights` with a valid entry.
    fn find_segment(&self, heights: impl Iterator<Item = u64>) -> Result<Option<u64>> {
        let mut entries = heights.filter_map(|height| self.read_entry(Height(height)).transpose());
        Ok(entries.next().transpose()?.map(|entry| entry.location.position.segment))
    }

    pub fn write_entry(&self, entry: &IndexEntry) -> Result<()> {
        let bytes = self.salt.encode_checked(entry);
        overwrite_bytes_at(&self.file, &bytes, get_offset(entry.height))
            .add_context("write", &self.path)
    }

    /// Frees the disk space of the entries through `last_height`. The file keeps its length.
    pub fn free_entries(&self, last_height: Height) -> Result<()> {
        // Zeroing a part of a page frees nothing, and fails if its sector is unreadable.
        let end_offset = get_offset(last_height.add_blocks(1));
        let size_bytes = end_offset - end_offset % PAGE_BYTES as u64;
        if size_bytes == 0 {
            return Ok(());
        }
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        fallocate(&self.file, flags, 0, size_bytes).add_context("punch a hole in", &self.path)
    }

    pub fn sync_entries(&self) -> Result<()> {
        self.file.sync_data().add_context("sync", &self.path)
    }
}

fn get_offset(height: Height) -> u64 {
    height.0.saturating_sub(1).saturating_mul(ENTRY_BYTES as u64)
}
