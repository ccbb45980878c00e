//! Records changes from a cutoff on, for as long as a queued auction may have to undo them.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::Timestamp;

use crate::collections::PersistentMap;

/// No auction reads an obsolete entry, so its removal can wait for a later block.
const REMOVALS_PER_BLOCK: usize = 4096;

/// By subject, and by the last queued cutoff up to the time of the change.
#[derive(Clone)]
pub(super) struct CutoffLog<Key, Value> {
    entries: PersistentMap<(Key, Timestamp), Value>,
    keys_by_cutoff: PersistentMap<(Timestamp, Key), ()>,
}

impl<Key, Value> Default for CutoffLog<Key, Value> {
    fn default() -> Self {
        Self { entries: PersistentMap::default(), keys_by_cutoff: PersistentMap::default() }
    }
}

impl<Key: Ord + Copy, Value: Clone> CutoffLog<Key, Value> {
    /// Yields the changes from `cutoff_ms` on, which must be that of a queued auction.
    pub fn iter_values(&self, key: Key, cutoff_ms: Timestamp) -> impl Iterator<Item = &Value> {
        self.entries.range((key, cutoff_ms)..=(key, Timestamp(u64::MAX))).map(|(_, value)| value)
    }

    pub fn insert_value(
        &mut self,
        key: Key,
        cutoff_ms: Timestamp,
        create_value: impl FnOnce() -> Value,
    ) -> &mut Value {
        self.entries.entry((key, cutoff_ms)).or_insert_with(|| {
            self.keys_by_cutoff.insert((cutoff_ms, key), ());
            create_value()
        })
    }

    pub fn remove_obsolete_entries(&mut self, first_queued_ms: Timestamp) {
        for _ in 0..REMOVALS_PER_BLOCK {
            let Some(&((cutoff_ms, key), ())) = self.keys_by_cutoff.get_min() else { return };
            if cutoff_ms >= first_queued_ms {
                return;
            }
            self.keys_by_cutoff.remove(&(cutoff_ms, key));
            self.entries.remove(&(key, cutoff_ms));
        }
    }
}

impl<Key: Ord + BorshSerialize, Value: BorshSerialize> BorshSerialize for CutoffLog<Key, Value> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.entries.serialize(writer)
    }
}

impl<Key, Value> BorshDeserialize for CutoffLog<Key, Value>
where
    Key: Ord + Copy + BorshDeserialize,
    Value: Clone + BorshDeserialize,
{
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let mut log =
            Self { entries: PersistentMap::deserialize_reader(reader)?, ..Self::default() };
        let keys = log.entries.keys().map(|&(key, cutoff_ms)| ((cutoff_ms, key), ()));
        log.keys_by_cutoff.extend(keys);
        Ok(log)
    }
}
