//! How much earlier than this validator's reading the other readings of a block may be.
//!
//! The window is [`READING_WINDOW_MS`], also after an outage of any length. It widens only while this
//! validator keeps missing closes, so no message of another validator can widen it. Misses with punctual
//! readings between them are usually separate outages, so they widen it later than successive ones.

use dalton_types::Timestamp;

use crate::block_rule::is_in_reading_window;
use crate::timing::READING_WINDOW_MS;

/// From the third miss on, a window also starts this much before its close, doubling with each miss.
const WIDENING_STEP_MS: u64 = 250;
/// Up to this many misses are not counted once a punctual reading has followed them. The others are,
/// because validators that each miss other closes may never have a punctual quorum.
const MAX_IGNORED_MISS_COUNT: u32 = 2;

#[derive(Clone, Copy, Debug, Default)]
pub struct WindowPolicy {
    /// The readings that found a missed close, since a block passed a punctual vote after them all.
    miss_count: u32,
    /// The part of `miss_count` that does not widen the window.
    ignored_miss_count: u32,
    /// No missed close is later than this.
    last_miss_ms: Timestamp,
}

impl WindowPolicy {
    /// Records a reading for `close_ms`, and returns the start of its window. `due_close_ms` is the
    /// first close after the previous reading.
    pub fn record_reading(
        &mut self,
        due_close_ms: Timestamp,
        close_ms: Timestamp,
        timestamp_ms: Timestamp,
    ) -> Timestamp {
        let mut covered_ms = timestamp_ms;
        if is_in_reading_window(due_close_ms, timestamp_ms) {
            self.ignored_miss_count = self.miss_count.min(MAX_IGNORED_MISS_COUNT);
        } else {
            self.miss_count = self.miss_count.saturating_add(1);
            self.last_miss_ms = timestamp_ms.subtract_ms(READING_WINDOW_MS);
            covered_ms = match self.miss_count - self.ignored_miss_count {
                1 => timestamp_ms,
                2 => close_ms,
                count => close_ms.subtract_ms(WIDENING_STEP_MS << (count - 3).min(16)),
            };
        }
        covered_ms.max(due_close_ms).subtract_ms(READING_WINDOW_MS)
    }

    /// Call this when a committed block passes an own punctual vote.
    pub fn record_commit(&mut self, close_ms: Timestamp) {
        if close_ms > self.last_miss_ms {
            (self.miss_count, self.ignored_miss_count) = (0, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the window's length for a reading 80 ms after the close at `close_ms`.
    fn miss_closes(policy: &mut WindowPolicy, due_close_ms: u64, close_ms: u64) -> u64 {
        let timestamp_ms = Timestamp(close_ms + 80);
        let start_ms =
            policy.record_reading(Timestamp(due_close_ms), Timestamp(close_ms), timestamp_ms);
        timestamp_ms.get_ms_since(start_ms)
    }

    #[test]
    fn repeated_misses_widen_the_window_until_it_covers_every_missed_close() {
        let mut policy = WindowPolicy::default();
        let lengths_ms = [1, 2, 3, 4, 5, 6]
            .map(|count| miss_closes(&mut policy, count * 1050 - 900, count * 1050));
        assert_eq!(lengths_ms, [25, 105, 355, 605, 1005, 1005]);
    }

    #[test]
    fn misses_between_punctual_readings_widen_the_window_from_the_fourth_on() {
        let mut policy = WindowPolicy::default();
        let lengths_ms = [1, 2, 3, 4].map(|count| {
            let punctual_ms = Timestamp(count * 300 - 150);
            policy.record_reading(punctual_ms, punctual_ms, punctual_ms);
            miss_closes(&mut policy, count * 300, count * 300)
        });
        assert_eq!(lengths_ms, [25, 25, 25, 105]);
    }

    #[test]
    fn only_the_commit_of_a_later_punctual_vote_narrows_the_window() {
        let mut policy = WindowPolicy::default();
        assert_eq!(miss_closes(&mut policy, 300, 3_600_000), 25);
        policy.record_commit(Timestamp(150));
        assert_eq!(miss_closes(&mut policy, 3_600_150, 3_600_150), 105);
        policy.record_commit(Timestamp(3_600_300));
        assert_eq!(miss_closes(&mut policy, 3_600_450, 3_600_450), 25);
    }
}
