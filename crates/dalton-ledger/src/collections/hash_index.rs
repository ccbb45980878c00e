//! A multimap from 32-bit hashes to indexes, with linear probing and incremental growth.

const MIN_SLOT_COUNT: usize = 16;
/// Any value of at least 2 ends a migration before the next growth. A larger one shortens the
/// time for which a lookup probes two arrays.
const SLOTS_MIGRATED_PER_INSERT: usize = 32;
const EMPTY_SLOT: u64 = 0;

/// A slot holds the hash in its upper half and the index plus one in its lower half.
#[derive(Clone)]
pub(super) struct HashIndex {
    /// The length is a power of two, and at least a quarter of the slots are empty.
    slots: Vec<u64>,
    /// The slots from before the last growth, until all of them are copied to `slots`.
    old_slots: Vec<u64>,
    migrated_count: usize,
    entry_count: usize,
}

impl HashIndex {
    pub fn with_capacity(entry_count: usize) -> Self {
        let slot_count = (entry_count * 4).div_ceil(3).next_power_of_two().max(MIN_SLOT_COUNT);
        let slots = vec![EMPTY_SLOT; slot_count];
        Self { slots, old_slots: Vec::new(), migrated_count: 0, entry_count: 0 }
    }

    /// Returns the first slot that a lookup of `hash` reads, for prefetching.
    pub fn get_first_slot(&self, hash: u32) -> u64 {
        self.slots[get_probe_start(&self.slots, hash)]
    }

    /// Returns an index stored under `hash` for which `is_match` holds.
    pub fn find_index(&self, hash: u32, is_match: impl Fn(u32) -> bool) -> Option<u32> {
        let probe_slots = |slots: &[u64]| {
            let mut position = get_probe_start(slots, hash);
            loop {
                let slot = *slots.get(position)?;
                let index = (slot as u32).checked_sub(1)?;
                if (slot >> 32) as u32 == hash && is_match(index) {
                    return Some(index);
                }
                position = (position + 1) & (slots.len() - 1);
            }
        };
        probe_slots(&self.slots).or_else(|| probe_slots(&self.old_slots))
    }

    pub fn insert_index(&mut self, hash: u32, index: u32) {
        self.entry_count += 1;
        if self.entry_count * 4 > self.slots.len() * 3 {
            assert!(self.old_slots.is_empty(), "a migration ends before the next growth");
            let larger = vec![EMPTY_SLOT; self.slots.len() * 2];
            self.old_slots = std::mem::replace(&mut self.slots, larger);
            self.migrated_count = 0;
        }
        store_slot(&mut self.slots, u64::from(hash) << 32 | u64::from(index + 1));
        if !self.old_slots.is_empty() {
            self.migrate_slots();
        }
    }

    fn migrate_slots(&mut self) {
        let end = self.old_slots.len().min(self.migrated_count + SLOTS_MIGRATED_PER_INSERT);
        for &slot in &self.old_slots[self.migrated_count..end] {
            if slot != EMPTY_SLOT {
                store_slot(&mut self.slots, slot);
            }
        }
        self.migrated_count = end;
        if end == self.old_slots.len() {
            self.old_slots = Vec::new();
        }
    }
}

/// Uses the upper bits of `hash`, so that a migration reads and writes sequentially.
fn get_probe_start(slots: &[u64], hash: u32) -> usize {
    ((u64::from(hash) * slots.len() as u64) >> 32) as usize
}

fn store_slot(slots: &mut [u64], slot: u64) {
    let mut position = get_probe_start(slots, (slot >> 32) as u32);
    while slots[position] != EMPTY_SLOT {
        position = (position + 1) & (slots.len() - 1);
    }
    slots[position] = slot;
}
