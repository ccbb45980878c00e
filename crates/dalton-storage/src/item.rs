//! The items that the frames of the data log hold.

use std::borrow::Cow;
use std::fs::File;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{Batch, BlockRecord, Timestamp, TransactionId, decode};

use crate::directory::{DATA_DIRECTORY, Directory};
use crate::error::{IoContext, Result, StorageError};
use crate::frame::{Position, Salt, read_bytes_at};

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Item<'a> {
    Checkpoint(Checkpoint),
    Batch(Arc<Batch>),
    /// The concatenated fingerprints of a block's transactions, in block order.
    Fingerprints(Vec<u8>),
    Block(Box<StoredBlock<'a>>),
}

/// The first item of a segment. It tells recovery how much of the earlier log it needs.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    /// The blocks in earlier segments that are not known to be damaged. Their index is durable.
    pub stored_heights: Vec<Range<u64>>,
    /// No batch before this frame is live, so no later block refers to an item before it.
    pub replay_position: Position,
}

impl Checkpoint {
    /// Returns the checkpoint of a log that starts at `segment`.
    pub fn from_segment(segment: u64) -> Self {
        Self { stored_heights: Vec::new(), replay_position: Position::from_segment(segment) }
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct StoredBlock<'a> {
    pub record: Cow<'a, BlockRecord>,
    /// One element per batch of `record`.
    pub batch_locations: Vec<Location>,
    pub filter: TransactionFilter,
}

/// Rules out most blocks that do not hold a transaction.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct TransactionFilter {
    /// Above `max_expiry_ms` if the block has no transaction.
    pub min_expiry_ms: Timestamp,
    pub max_expiry_ms: Timestamp,
    pub fingerprints: Location,
}

/// Returns a multiply-shift hash of the id. The multiplier is private, so that a client cannot
/// build collisions that make a lookup read whole blocks.
pub fn compute_fingerprint(salt: Salt, id: &TransactionId) -> [u8; 4] {
    let prefix = u64::from_le_bytes(*id.get_body_hash().0.first_chunk().expect("32 bytes"));
    ((prefix.wrapping_mul(salt.0 | 1) >> 32) as u32).to_le_bytes()
}

/// Refers to an item. It holds the checksum, so that reading an item needs no whole frame.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub struct Location {
    pub position: Position,
    size_bytes: u64,
    checksum: u64,
}

impl Location {
    pub fn new(salt: Salt, position: Position, item_bytes: &[u8]) -> Self {
        let checksum = salt.compute_checksum(item_bytes);
        Self { position, size_bytes: item_bytes.len() as u64, checksum }
    }
}

/// Reads items, and keeps the last segment that it used open.
pub struct ItemReader<'a> {
    directory: &'a Directory,
    open_segment: Option<(u64, File)>,
}

impl<'a> ItemReader<'a> {
    pub fn new(directory: &'a Directory) -> Self {
        Self { directory, open_segment: None }
    }

    pub fn read_batch(&mut self, location: Location) -> Result<Arc<Batch>> {
        match self.read_item(location)? {
            Item::Batch(batch) => Ok(batch),
            _ => Err(self.create_error(location, "the item is not a batch")),
        }
    }

    pub fn read_fingerprints(&mut self, location: Location) -> Result<Vec<u8>> {
        match self.read_item(location)? {
            Item::Fingerprints(fingerprints) => Ok(fingerprints),
            _ => Err(self.create_error(location, "the item is not a fingerprint list")),
        }
    }

    pub fn read_block(&mut self, location: Location) -> Result<StoredBlock<'static>> {
        match self.read_item(location)? {
            Item::Block(block) => Ok(*block),
            _ => Err(self.create_error(location, "the item is not a block")),
        }
    }

    pub fn create_error(&self, location: Location, detail: impl ToString) -> StorageError {
        let Position { segment, offset } = location.position;
        let path = self.directory.get_numbered_path(DATA_DIRECTORY, segment);
        StorageError::from_corruption(&path, offset, detail)
    }

    fn read_item(&mut self, location: Location) -> Result<Item<'static>> {
        let Position { segment, offset } = location.position;
        let path = self.directory.get_numbered_path(DATA_DIRECTORY, segment);
        let file = match &self.open_segment {
            Some((open_segment, file)) if *open_segment == segment => file,
            _ => {
                let file = File::open(&path).add_context("open", &path)?;
                &self.open_segment.insert((segment, file)).1
            }
        };
        let mut bytes = vec![0; location.size_bytes as usize];
        if !read_bytes_at(file, &path, &mut bytes, offset)? {
            return Err(self.create_error(location, "the item is cut off or unreadable"));
        }
        if self.directory.salt.compute_checksum(&bytes) != location.checksum {
            return Err(self.create_error(location, "the item fails its checksum"));
        }
        decode(&bytes).map_err(|error| StorageError::from_unknown_format(&path, offset, error))
    }
}
