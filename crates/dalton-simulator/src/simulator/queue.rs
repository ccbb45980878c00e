//! The pending inputs of one shard, by time and then by order of insertion.
//!
//! Only the current millisecond is kept in a heap. That one stays in the CPU's cache, and a later
//! input costs one append.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BinaryHeap};

use super::machine::TimedInput;
use crate::history::ReferenceTime;

/// A bucket spans 2 to this power nanoseconds.
const BUCKET_BIT_COUNT: u32 = 20;

struct Entry {
    sequence: u64,
    input: TimedInput,
}

impl Ord for Entry {
    /// The earliest entry is the greatest.
    fn cmp(&self, other: &Self) -> Ordering {
        (other.input.0, other.sequence).cmp(&(self.input.0, self.sequence))
    }
}

impl PartialOrd for Entry {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Entry {
    fn eq(&self, other: &Self) -> bool {
        self.sequence == other.sequence
    }
}

impl Eq for Entry {}

#[derive(Default)]
pub struct InputQueue {
    /// The entries in `current_bucket` or before it.
    current: BinaryHeap<Entry>,
    current_bucket: i64,
    later: BTreeMap<i64, Vec<Entry>>,
    inserted_count: u64,
}

impl InputQueue {
    pub fn push_input(&mut self, input: TimedInput) {
        self.inserted_count += 1;
        let bucket = input.0.0 >> BUCKET_BIT_COUNT;
        let entry = Entry { sequence: self.inserted_count, input };
        match bucket <= self.current_bucket {
            true => self.current.push(entry),
            false => self.later.entry(bucket).or_default().push(entry),
        }
    }

    /// Removes the first input, if it is due before `end`.
    pub fn pop_input(&mut self, end: ReferenceTime) -> Option<TimedInput> {
        if self.current.is_empty() {
            let next =
                self.later.first_entry().filter(|next| *next.key() <= end.0 >> BUCKET_BIT_COUNT)?;
            (self.current_bucket, self.current) = (*next.key(), next.remove().into());
        }
        self.current.peek().filter(|entry| entry.input.0 < end)?;
        self.current.pop().map(|entry| entry.input)
    }
}
