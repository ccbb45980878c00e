//! A multimap from 32-bit hashes to indexes, with linear probing and incremental growth.

use super::{PASS_LENGTH, map_tasks, prefetch_values};

const MIN_SLOT_COUNT: usize = 16;
/// Any value of at least 2 ends a migration before the next growth. A larger one shortens the
/// time for which a lookup probes two arrays.
const SLOTS_MIGRATED_PER_INSERT: usize = 32;
const EMPTY_SLOT: u64 = 0;

/// A slot holds the hash in its upper half and the index plus one in its lower half.
pub(super) struct HashIndex {
    /// At least a quarter of the slots are empty.
    slots: Vec<u64>,
    /// The slots from before the last growth, until all of them are copied to `slots`.
    old_slots: Vec<u64>,
    migrated_count: usize,
    entry_count: usize,
}

impl HashIndex {
    /// It grows at an eighth more than `entry_count`.
    pub fn with_capacity(entry_count: usize) -> Self {
        let slot_count = (entry_count + entry_count / 2).max(MIN_SLOT_COUNT);
        let slots = vec![EMPTY_SLOT; slot_count];
        Self { slots, old_slots: Vec::new(), migrated_count: 0, entry_count: 0 }
    }

    /// Stores the index of each of `hashes`, or returns one for which `are_equal` holds with another.
    /// Each of `thread_count` threads fills one part of the slots.
    pub fn from_hashes(
        hashes: &[u32],
        thread_count: usize,
        are_equal: impl Fn(u32, u32) -> bool + Sync,
    ) -> Result<Self, u32> {
        let mut table = Self { entry_count: hashes.len(), ..Self::with_capacity(hashes.len()) };
        let (slot_count, part_length) =
            (table.slots.len(), table.slots.len().div_ceil(thread_count));
        let parts = table.slots.chunks_mut(part_length).zip((0..).step_by(part_length));
        let overflows = map_tasks(thread_count, parts, |(part, start)| {
            let get_offset = |hash| get_probe_start(slot_count, hash).wrapping_sub(start);
            fill_part(part, hashes, get_offset, &are_equal)
        });
        for index in overflows.into_iter().collect::<Result<Vec<_>, _>>()?.concat() {
            let hash = hashes[index as usize];
            if table.find_index(hash, |other| are_equal(index, other)).is_some() {
                return Err(index);
            }
            store_slot(&mut table.slots, create_slot(hash, index));
        }
        Ok(table)
    }

    /// Returns the first slot that a lookup of `hash` reads, for prefetching.
    pub fn get_first_slot(&self, hash: u32) -> u64 {
        self.slots[get_probe_start(self.slots.len(), hash)]
    }

    /// Returns an index stored under `hash` for which `is_match` holds.
    pub fn find_index(&self, hash: u32, is_match: impl Fn(u32) -> bool) -> Option<u32> {
        let probe_slots = |slots: &[u64]| {
            let mut position = get_probe_start(slots.len(), hash);
            loop {
                let slot = *slots.get(position)?;
                let index = (slot as u32).checked_sub(1)?;
                if (slot >> 32) as u32 == hash && is_match(index) {
                    return Some(index);
                }
                position = get_next_position(slots, position);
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
        store_slot(&mut self.slots, create_slot(hash, index));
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
fn get_probe_start(slot_count: usize, hash: u32) -> usize {
    ((u64::from(hash) * slot_count as u64) >> 32) as usize
}

fn get_next_position(slots: &[u64], position: usize) -> usize {
    if position + 1 == slots.len() { 0 } else { position + 1 }
}

fn create_slot(hash: u32, index: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(index + 1)
}

/// Stores the indexes of the `hashes` whose probes start in `part`, and returns those whose probes
/// pass its end.
fn fill_part(
    part: &mut [u64],
    hashes: &[u32],
    get_offset: impl Fn(u32) -> usize,
    are_equal: impl Fn(u32, u32) -> bool,
) -> Result<Vec<u32>, u32> {
    // A read of an untouched page would map the zero page, and the write would fault again.
    std::hint::black_box(&mut *part).fill(EMPTY_SLOT);
    let (mut overflow, mut selected) = (Vec::new(), [(0, 0); PASS_LENGTH]);
    for (hashes, first_index) in hashes.chunks(PASS_LENGTH).zip((0..).step_by(PASS_LENGTH)) {
        // Selecting without a branch avoids a misprediction per hash.
        let mut selected_count = 0;
        for (&hash, index) in hashes.iter().zip(first_index..) {
            selected[selected_count] = (hash, index);
            selected_count += usize::from(get_offset(hash) < part.len());
        }
        let selected = &selected[..selected_count];
        prefetch_values(selected.iter().map(|&(hash, _)| part[get_offset(hash)]));
        for &(hash, index) in selected {
            let ends_probe = |slot: u64| {
                slot == EMPTY_SLOT
                    || ((slot >> 32) as u32 == hash && are_equal(index, slot as u32 - 1))
            };
            match part[get_offset(hash)..].iter_mut().find(|slot| ends_probe(**slot)) {
                Some(slot) if *slot == EMPTY_SLOT => *slot = create_slot(hash, index),
                Some(_) => return Err(index),
                None => overflow.push(index),
            }
        }
    }
    Ok(overflow)
}

fn store_slot(slots: &mut [u64], slot: u64) {
    let mut position = get_probe_start(slots.len(), (slot >> 32) as u32);
    while slots[position] != EMPTY_SLOT {
        position = get_next_position(slots, position);
    }
    slots[position] = slot;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_parallel_build_finds_every_index_and_duplicate_across_part_boundaries() {
        // Each probe starts in the last slot of a quarter.
        let hashes = Vec::from_iter((0..300).map(|index| u32::MAX - ((index % 4) << 30)));
        for thread_count in 1..=5 {
            let table = HashIndex::from_hashes(&hashes, thread_count, |_, _| false).unwrap();
            for (&hash, index) in hashes.iter().zip(0..) {
                assert_eq!(table.find_index(hash, |other| other == index), Some(index));
            }
            for pair in [[0, 4], [1, 297], [290, 298]] {
                let are_equal = |left, right| pair.contains(&left) && pair.contains(&right);
                let duplicate = HashIndex::from_hashes(&hashes, thread_count, are_equal).err();
                assert_eq!(duplicate, Some(pair[1]));
            }
        }
    }
}
