//! A window's index object: a table of its blocks and buckets, and then the buckets.

use std::ops::{Range, RangeInclusive};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use dalton_types::{BlockHeader, ChainId, Digest, Height, Nonce, Timestamp};
use object_store::path::Path;

use crate::block_check::is_placeholder;
use crate::index::{compute_fingerprint, get_bucket_index, search_bucket};
use crate::keys::IndexKey;
use crate::layout::{decode_envelope, get_envelope_size, get_index_path, get_segment_path};
use crate::{ArchiveError, Result, Store};

/// The first read of an index. It holds the table up to about 100,000 tx/s, and an idle window's
/// only bucket too.
const FIRST_READ_BYTES: u64 = 96 << 10;

/// A block's time divided by the archive's `window_ms`.
pub type WindowNumber = u64;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct WindowTable {
    pub chain_id: ChainId,
    pub store_id: Nonce,
    pub window_ms: u64,
    /// The last block before the window, or a placeholder if the window is partial.
    pub parent: BlockHeader,
    /// It equals `parent` if the window has no block.
    pub last_header: BlockHeader,
    /// The window of the child of `last_header`. A repair without that block records a lower bound.
    pub next_window: WindowNumber,
    pub is_repaired: bool,
    pub segments: Vec<SegmentEntry>,
    pub buckets: Vec<BucketEntry>,
}

impl WindowTable {
    pub fn list_heights(&self) -> RangeInclusive<Height> {
        self.parent.height.add_blocks(1)..=self.last_header.height
    }

    /// Returns whether the table lists the first block at or after `time_ms`.
    pub fn covers_time(&self, time_ms: Timestamp) -> bool {
        // A placeholder has the time of its child.
        let start_ms = self.parent.time_ms.add_ms(u64::from(!is_placeholder(&self.parent)));
        (start_ms..=self.last_header.time_ms).contains(&time_ms)
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SegmentEntry {
    pub digest: Digest,
    pub frames: Vec<FrameEntry>,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct FrameEntry {
    pub size_bytes: u32,
    pub time_ms: Timestamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BucketEntry {
    size_bytes: u64,
    digest: Digest,
}

impl BucketEntry {
    pub fn new(bytes: &[u8]) -> Self {
        Self { size_bytes: bytes.len() as u64, digest: Digest::hash_bulk(bytes) }
    }
}

/// Where a block is stored, and what the index says about it.
#[derive(Clone, Debug)]
pub struct BlockLocation {
    pub segment_index: usize,
    pub range: Range<u64>,
    pub height: Height,
    pub time_ms: Timestamp,
    pub parent_time_ms: Timestamp,
}

#[derive(Clone)]
pub struct Window {
    pub number: WindowNumber,
    pub path: Path,
    pub table: WindowTable,
    /// By ordinal.
    pub blocks: Vec<BlockLocation>,
    table_size_bytes: u64,
    /// The start of the object.
    first_bytes: Bytes,
}

impl Window {
    pub async fn read(store: &Store, number: WindowNumber) -> Result<Self> {
        Self::read_at(store, number, get_index_path(number)).await
    }

    /// `path` is that of the window's index or of one of its fragments.
    pub async fn read_at(store: &Store, number: WindowNumber, path: Path) -> Result<Self> {
        let mut first_bytes = store.read_range(&path, 0..FIRST_READ_BYTES).await?;
        let table_size_bytes = get_envelope_size(&path, &first_bytes)? as u64;
        if table_size_bytes > FIRST_READ_BYTES {
            first_bytes = store.read_range(&path, 0..table_size_bytes).await?;
        }
        Self::decode(number, path, first_bytes)
    }

    /// `first_bytes` is the start of the index, with all of its table.
    pub fn decode(number: WindowNumber, path: Path, first_bytes: Bytes) -> Result<Self> {
        let table_size_bytes = get_envelope_size(&path, &first_bytes)? as u64;
        let table: WindowTable = decode_envelope(&path, &first_bytes)?;
        let blocks = list_block_locations(&table);
        let is_consistent = table.next_window > number
            && table.parent.height.0.checked_add(blocks.len() as u64)
                == Some(table.last_header.height.0)
            && blocks.iter().all(|block| {
                block.time_ms.0.checked_div(table.window_ms) == Some(number)
                    && !block.range.is_empty()
            });
        if !is_consistent {
            return Err(ArchiveError::from_damage(&path, "its table is inconsistent"));
        }
        Ok(Self { number, path, table, blocks, table_size_bytes, first_bytes })
    }

    /// The table must list `height`.
    pub fn get_location(&self, height: Height) -> BlockLocation {
        self.blocks[(height.0 - self.table.parent.height.0 - 1) as usize].clone()
    }

    pub fn get_segment_path(&self, segment_index: usize) -> Path {
        let digest = self.table.segments[segment_index].digest;
        get_segment_path(self.number, self.table.is_repaired, digest)
    }

    pub fn list_segment_paths(&self) -> Vec<Path> {
        (0..self.table.segments.len()).map(|index| self.get_segment_path(index)).collect()
    }

    /// Fails if the window is partial.
    pub fn require_all_blocks(&self) -> Result<()> {
        require_real_parent(self.number, &self.table.parent)
    }

    fn get_bucket_offset(&self, index: usize) -> u64 {
        let sizes = self.table.buckets[..index].iter().map(|bucket| bucket.size_bytes);
        sizes.fold(self.table_size_bytes, u64::saturating_add)
    }

    /// Returns the blocks that may have `key`, in ascending order.
    pub async fn search_key(&self, store: &Store, key: IndexKey) -> Result<Vec<BlockLocation>> {
        if self.table.buckets.is_empty() {
            return Ok(Vec::new());
        }
        let fingerprint = compute_fingerprint(key);
        let index = get_bucket_index(fingerprint, self.table.buckets.len());
        let bucket = self.read_buckets(store, index..index + 1).await?;
        let find_block = |ordinal| self.blocks.get(usize::try_from(ordinal).ok()?).cloned();
        search_bucket(&bucket, fingerprint)
            .and_then(|ordinals| ordinals.into_iter().map(find_block).collect())
            .ok_or_else(|| self.create_error(format!("bucket {index} is malformed")))
    }

    /// Reads consecutive buckets in one request, and checks their digests.
    pub async fn read_buckets(&self, store: &Store, indexes: Range<usize>) -> Result<Bytes> {
        let range = self.get_bucket_offset(indexes.start)..self.get_bucket_offset(indexes.end);
        let bytes = if range.is_empty() {
            Bytes::new()
        } else if range.end <= self.first_bytes.len() as u64 {
            self.first_bytes.slice(range.start as usize..range.end as usize)
        } else {
            store.read_range(&self.path, range).await?
        };
        let mut unchecked = &bytes[..];
        for index in indexes {
            let expected = self.table.buckets[index];
            let bucket = unchecked.split_off(..expected.size_bytes as usize);
            if bucket.map(BucketEntry::new) != Some(expected) {
                return Err(self.create_error(format!("bucket {index} fails its checksum")));
            }
        }
        Ok(bytes)
    }

    pub fn create_error(&self, detail: impl ToString) -> ArchiveError {
        ArchiveError::from_damage(&self.path, detail)
    }
}

pub fn require_real_parent(number: WindowNumber, parent: &BlockHeader) -> Result<()> {
    if is_placeholder(parent) {
        let detail = format!("it lacks the window's blocks through height {}", parent.height);
        return Err(ArchiveError::from_damage(&get_index_path(number), detail));
    }
    Ok(())
}

fn list_block_locations(table: &WindowTable) -> Vec<BlockLocation> {
    let (mut height, mut parent_time_ms) = (table.parent.height, table.parent.time_ms);
    let mut blocks = Vec::new();
    for (segment_index, segment) in table.segments.iter().enumerate() {
        let mut offset = 0;
        for &FrameEntry { size_bytes, time_ms } in &segment.frames {
            let range = offset..offset + u64::from(size_bytes);
            (offset, height) = (range.end, height.add_blocks(1));
            blocks.push(BlockLocation { segment_index, range, height, time_ms, parent_time_ms });
            parent_time_ms = time_ms;
        }
    }
    blocks
}
