//! Replay protection: the position of every unexpired transaction.
//!
//! Ids are grouped into buckets by expiry, and a bucket is freed as a whole once all of its ids
//! have expired. Within a bucket an id is the first 128 bits of its body hash. Matching another
//! sender's id takes a second preimage. A sender who finds a collision between two of their own
//! transactions only has the second dropped, on every validator alike: blocks, overlays and the
//! committed state all compare the same [`ShortId`].

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{Height, Timestamp, TransactionId};

use crate::collections::{CowVec, InternedKey, Interner, Table};

const BUCKET_WIDTH_MS: u64 = 512;
/// Bounds the memory that a new bucket allocates before it has entries: 2 MiB.
const MAX_INITIAL_CAPACITY: u32 = 1 << 17;

/// Two halves, because a `u128` would be padded to 16-byte alignment.
type HashPrefix = (u64, u64);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct ShortId {
    bucket: u64,
    hash_prefix: HashPrefix,
}

impl InternedKey for ShortId {
    fn get_filter_bits(&self) -> u64 {
        self.hash_prefix.0
    }
}

impl From<TransactionId> for ShortId {
    fn from(id: TransactionId) -> Self {
        let body_hash = id.get_body_hash();
        let (words, _) = body_hash.0.as_chunks();
        let hash_prefix = (u64::from_le_bytes(words[0]), u64::from_le_bytes(words[1]));
        Self { bucket: id.get_expiry_ms().0 / BUCKET_WIDTH_MS, hash_prefix }
    }
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Position {
    /// The lower 32 bits, which suffice because an id is kept for far fewer than 2^32 blocks.
    truncated_height: u32,
    index: u32,
}

pub(crate) type PositionsImage = BTreeMap<u64, CowVec<(HashPrefix, Position)>>;

#[derive(Clone, Default)]
pub(crate) struct Positions {
    buckets: BTreeMap<u64, Table<HashPrefix, Position>>,
}

impl Positions {
    /// Returns `None` if `image` repeats an id.
    pub fn from_image(image: PositionsImage) -> Option<Self> {
        let index_bucket = |(bucket, entries)| Some((bucket, Table::from_entries(entries).ok()?));
        Some(Self { buckets: image.into_iter().map(index_bucket).collect::<Option<_>>()? })
    }

    pub fn create_image(&self) -> PositionsImage {
        self.buckets.iter().map(|(&bucket, table)| (bucket, table.get_entries().clone())).collect()
    }

    /// `tip` is the height of the last committed block.
    pub fn find_position(&self, id: ShortId, tip: Height) -> Option<(Height, u32)> {
        let position = self.buckets.get(&id.bucket)?.find_value(&id.hash_prefix)?;
        let age_blocks = (tip.0 as u32).wrapping_sub(position.truncated_height);
        Some((tip.subtract_blocks(age_blocks.into()), position.index))
    }

    /// Looks up `ids`, a block's transactions, here and in `ancestors`.
    pub fn load_ids<'a>(
        &self,
        ancestors: impl Iterator<Item = &'a [ShortId]>,
        ids: &[ShortId],
    ) -> DuplicateDetector {
        let mut interner = Interner::with_capacity(ids.len());
        let id_numbers = ids.iter().map(|&id| interner.intern_key(id)).collect();
        let mut is_positioned = vec![false; ids.len()];
        let mut mark_positioned = |id: &ShortId| {
            if let Some(number) = interner.find_number(id) {
                is_positioned[number as usize] = true;
            }
        };
        for (bucket, prefixes) in group_by_bucket(ids.iter().map(|id| (id.bucket, id.hash_prefix)))
        {
            let Some(table) = self.buckets.get(&bucket) else { continue };
            let visit = |&hash_prefix: &HashPrefix, index: Option<u32>| {
                if index.is_some() {
                    mark_positioned(&ShortId { bucket, hash_prefix });
                }
            };
            table.find_indexes(&prefixes, |_| 0, visit);
        }
        ancestors.flatten().for_each(mark_positioned);
        DuplicateDetector { id_numbers, is_positioned }
    }

    /// Records `ids`, a block's transactions in order, and frees the buckets that have expired.
    pub fn apply_block(&mut self, height: Height, time_ms: Timestamp, ids: &[ShortId]) {
        let truncated_height = height.0 as u32;
        let entries = ids
            .iter()
            .zip(0..)
            .map(|(id, index)| (id.bucket, (id.hash_prefix, Position { truncated_height, index })));
        for (bucket, entries) in group_by_bucket(entries) {
            // Under steady load a new bucket grows as large as its predecessors.
            let predecessors = self.buckets.range(bucket.saturating_sub(2)..bucket);
            let length = predecessors.map(|(_, table)| table.get_entries().get_length()).max();
            let create_table =
                || Table::with_capacity(length.unwrap_or(0).min(MAX_INITIAL_CAPACITY) as usize);
            self.buckets.entry(bucket).or_insert_with(create_table).append_entries(&entries);
        }
        while let Some(oldest) = self.buckets.first_entry()
            && *oldest.key() < time_ms.0 / BUCKET_WIDTH_MS
        {
            oldest.remove();
        }
    }
}

/// Tracks which transactions of one block have a position, by their index in the block's batches.
pub(crate) struct DuplicateDetector {
    /// Equal for transactions with the same id.
    id_numbers: Vec<u32>,
    /// By id number.
    is_positioned: Vec<bool>,
}

impl DuplicateDetector {
    /// Gives the transaction at `index` a position, or returns `false` if its id has one.
    pub fn claim_position(&mut self, index: usize) -> bool {
        !std::mem::replace(&mut self.is_positioned[self.id_numbers[index] as usize], true)
    }

    /// Returns whether the id of the transaction at `index` has a position.
    pub fn has_position(&self, index: usize) -> bool {
        self.is_positioned[self.id_numbers[index] as usize]
    }
}

/// Keeps the order within each bucket.
fn group_by_bucket<T>(items: impl Iterator<Item = (u64, T)>) -> BTreeMap<u64, Vec<T>> {
    let mut groups = BTreeMap::<u64, Vec<T>>::new();
    items.for_each(|(bucket, item)| groups.entry(bucket).or_default().push(item));
    groups
}
