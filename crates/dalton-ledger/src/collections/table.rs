//! A map without removal that keeps its entries in insertion order.

use std::hash::{BuildHasher, Hash};

use foldhash::quality::RandomState;

use super::hash_index::HashIndex;
use super::{CowVec, prefetch_values};

/// Enough lookups to overlap their cache misses, and few enough that their lines stay in L1.
const PASS_LENGTH: usize = 128;

/// Only the index depends on the hasher's random seed. So the entries are the same on every
/// validator, while keys cannot be ground to collide.
#[derive(Clone)]
pub(crate) struct Table<K, V> {
    entries: CowVec<(K, V)>,
    index: HashIndex,
    hasher: RandomState,
}

impl<K, V> Default for Table<K, V> {
    fn default() -> Self {
        Self::with_capacity(0)
    }
}

impl<K, V> Table<K, V> {
    pub fn with_capacity(entry_count: usize) -> Self {
        let index = HashIndex::with_capacity(entry_count);
        Self { entries: CowVec::default(), index, hasher: RandomState::default() }
    }
}

impl<K: Copy + Eq + Hash, V: Copy> Table<K, V> {
    /// Builds the index of `entries`, or returns a key that they repeat.
    pub fn from_entries(entries: CowVec<(K, V)>) -> Result<Self, K> {
        let length = entries.get_length();
        let index = HashIndex::with_capacity(length as usize);
        let mut table = Self { entries, index, hasher: RandomState::default() };
        let mut hashes = Vec::with_capacity(PASS_LENGTH);
        for start in (0..length).step_by(PASS_LENGTH) {
            let indexes = (start..length).take(PASS_LENGTH);
            table.prefetch_slots(indexes.clone().map(|index| &table.entries[index].0), &mut hashes);
            for (index, &hash) in indexes.zip(&hashes) {
                let key = table.entries[index].0;
                if table.find_hashed(hash, &key).is_some() {
                    return Err(key);
                }
                table.index.insert_index(hash, index);
            }
        }
        Ok(table)
    }

    pub fn get_entries(&self) -> &CowVec<(K, V)> {
        &self.entries
    }

    pub fn find_index(&self, key: &K) -> Option<u32> {
        self.find_hashed(self.hash_key(key), key)
    }

    pub fn find_value(&self, key: &K) -> Option<V> {
        self.find_index(key).map(|index| self.entries[index].1)
    }

    /// Calls `visit` with the index of each of `keys`, in order. It works in passes, so that the
    /// cache misses of different keys overlap. `prefetch` reads what `visit` will need for an index.
    pub fn find_indexes(
        &self,
        keys: &[K],
        prefetch: impl Fn(u32) -> u64,
        mut visit: impl FnMut(&K, Option<u32>),
    ) {
        let mut hashes = Vec::with_capacity(PASS_LENGTH);
        let mut candidates = Vec::with_capacity(PASS_LENGTH);
        for keys in keys.chunks(PASS_LENGTH) {
            self.prefetch_slots(keys.iter(), &mut hashes);
            candidates.clear();
            candidates.extend(hashes.iter().map(|&hash| self.index.find_index(hash, |_| true)));
            prefetch_values(candidates.iter().flatten().map(|&index| prefetch(index)));
            for ((key, &hash), &candidate) in keys.iter().zip(&hashes).zip(&candidates) {
                let index = match candidate {
                    Some(index) if self.entries[index].0 != *key => self.find_hashed(hash, key),
                    _ => candidate,
                };
                visit(key, index);
            }
        }
    }

    /// Replaces the value of `key`, or appends an entry.
    pub fn set_value(&mut self, key: K, value: V) {
        let hash = self.hash_key(&key);
        match self.find_hashed(hash, &key) {
            Some(index) => self.entries.swap_values(&mut [(index, (key, value))]),
            None => {
                self.index.insert_index(hash, self.entries.get_length());
                self.entries.push((key, value));
            }
        }
    }

    /// Appends `entries`, whose keys must be distinct and absent from the table.
    pub fn append_entries(&mut self, entries: &[(K, V)]) {
        let mut hashes = Vec::with_capacity(PASS_LENGTH);
        for entries in entries.chunks(PASS_LENGTH) {
            self.prefetch_slots(entries.iter().map(|(key, _)| key), &mut hashes);
            for (&hash, index) in hashes.iter().zip(self.entries.get_length()..) {
                self.index.insert_index(hash, index);
            }
            self.entries.extend_from_slice(entries);
        }
    }

    /// Replaces `hashes` with the hashes of `keys`, and loads their first slots into the cache.
    fn prefetch_slots<'a>(&'a self, keys: impl Iterator<Item = &'a K>, hashes: &mut Vec<u32>) {
        hashes.clear();
        hashes.extend(keys.map(|key| self.hash_key(key)));
        prefetch_values(hashes.iter().map(|&hash| self.index.get_first_slot(hash)));
    }

    fn hash_key(&self, key: &K) -> u32 {
        (self.hasher.hash_one(key) >> 32) as u32
    }

    fn find_hashed(&self, hash: u32, key: &K) -> Option<u32> {
        self.index.find_index(hash, |index| self.entries[index].0 == *key)
    }
}
