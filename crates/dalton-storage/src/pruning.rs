//! Deleting the oldest blocks.
//!
//! The [`PrunedPrefix`] is durable before anything is deleted, and recovery ignores whatever it
//! covers. So a crash leaves at most files that the next call deletes, and never apparent damage.

use std::fs;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::Height;

use crate::BlockReader;
use crate::data_recovery::read_checkpoint;
use crate::directory::{
    DATA_DIRECTORY, Directory, read_checked_value, recreate_directory, write_atomically,
};
use crate::error::{IoContext, Result, StorageError};
use crate::frame::Salt;

/// Without the record, every pruned segment would count as missing, so it is stored twice.
const PREFIX_FILES: [&str; 2] = ["0", "1"];
const PREFIX_DIRECTORY: &str = "pruned";
const PREFIX_VERSION: u8 = 1;
/// Bounds the duration of one call, and the disk work that competes with the logs.
const MAX_DELETIONS_PER_CALL: usize = 4;

/// What has been given up. Both fields only grow.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct PrunedPrefix {
    pub last_height: Height,
    /// No block above `last_height`, and no live batch, has an item in an earlier segment.
    pub first_segment: u64,
}

impl PrunedPrefix {
    /// Returns the newer valid copy. With none, pruned blocks are gaps until they are pruned again.
    pub fn read(directory: &Directory) -> Result<Self> {
        let mut newest = Self::default();
        for path in PREFIX_FILES.map(|name| directory.get_path(PREFIX_DIRECTORY).join(name)) {
            match read_checked_value(&path, get_salt(directory)) {
                Ok((PREFIX_VERSION, prefix)) => newest = newest.max(prefix),
                Ok((version, _)) => {
                    let detail = format!("the record has version {version}");
                    return Err(StorageError::from_unknown_format(&path, 0, detail));
                }
                Err(error) if error.is_damage() => {}
                Err(error) => return Err(error),
            }
        }
        Ok(newest)
    }

    fn write(self, directory: &Directory) -> Result<()> {
        let bytes = get_salt(directory).encode_checked(&(PREFIX_VERSION, self));
        let path = directory.get_path(PREFIX_DIRECTORY);
        if !path.exists() {
            recreate_directory(&path)?;
        }
        PREFIX_FILES.iter().try_for_each(|name| write_atomically(&path.join(name), &bytes))
    }
}

fn get_salt(directory: &Directory) -> Salt {
    directory.salt.derive_for_directory(PREFIX_DIRECTORY)
}

/// Its methods block on disk I/O, so the protocol thread must not call them.
pub struct BlockPruner {
    reader: BlockReader,
    /// Whether segments below the prefix may remain.
    has_pending_deletions: bool,
}

impl BlockPruner {
    pub(crate) fn new(reader: BlockReader) -> Self {
        Self { reader, has_pending_deletions: true }
    }

    /// Gives up the blocks through `last_height`, stored or not, but never the last block. Each
    /// call deletes a few of the segments that hold nothing else, so call it regularly.
    pub fn prune_blocks(&mut self, last_height: Height) -> Result<()> {
        let (directory, previous) = (self.reader.get_directory(), self.reader.get_pruned_prefix());
        let last_height = last_height.min(self.reader.get_last_height().subtract_blocks(1));
        if last_height > previous.last_height {
            let first_segment = find_first_segment(directory, previous.first_segment, last_height)?;
            let prefix = PrunedPrefix { last_height, first_segment };
            prefix.write(directory)?;
            self.reader.set_pruned_prefix(prefix);
            self.has_pending_deletions = true;
        }
        if self.has_pending_deletions {
            self.has_pending_deletions = self.free_space()?;
        }
        Ok(())
    }

    /// Returns whether more segments remain to be deleted.
    fn free_space(&self) -> Result<bool> {
        let (directory, prefix) = (self.reader.get_directory(), self.reader.get_pruned_prefix());
        let mut segments = Vec::new();
        directory.visit_numbered_files(DATA_DIRECTORY, |segment| {
            segments.extend((segment < prefix.first_segment).then_some(segment));
        })?;
        for &segment in segments.iter().take(MAX_DELETIONS_PER_CALL) {
            let path = directory.get_numbered_path(DATA_DIRECTORY, segment);
            fs::remove_file(&path).add_context("delete", &path)?;
        }
        self.reader.get_index().free_entries(prefix.last_height)?;
        Ok(segments.len() > MAX_DELETIONS_PER_CALL)
    }
}

/// A checkpoint lists the blocks before its segment. If none is above `last_height`, nothing
/// before its replay position is needed.
fn find_first_segment(directory: &Directory, mut first: u64, last_height: Height) -> Result<u64> {
    for segment in first + 1..=directory.find_last_segment()? {
        let Some(checkpoint) = read_checkpoint(directory, segment)? else { continue };
        if checkpoint.stored_heights.last().is_some_and(|run| run.end > last_height.0 + 1) {
            break;
        }
        first = first.max(checkpoint.replay_position.segment);
    }
    Ok(first)
}
