//! The schedule of closes. It is local policy: safety does not depend on it.
//!
//! A close falls on every multiple of the block interval, and [`CUTOFF_GUARD_MS`] before each
//! cutoff. No regular close lies within the guard on either side of a cutoff's close: after it,
//! timer noise would decide whether the block counts; before it, a slightly late block would make
//! the votes for the cutoff's close ineligible.
//!
//! While a block is overdue, *retry closes* divide a long interval, so that a recovery need not wait
//! for its end.

use dalton_types::{CUTOFF_GUARD_MS, Timestamp};

const MIN_RETRY_SPACING_MS: u64 = 250;
/// A block is overdue this long after its close.
const RETRY_DELAY_MS: u64 = 750;

/// Returns into how many equal parts retry closes divide `interval_ms`.
pub fn count_retry_periods(interval_ms: u64) -> u64 {
    (interval_ms / MIN_RETRY_SPACING_MS).max(1)
}

/// Yields the cutoff closes after `after_ms` and at or before `last_ms`.
pub fn iter_cutoff_closes(
    after_ms: Timestamp,
    last_ms: Timestamp,
    find_next_cutoff: impl Fn(Timestamp) -> Option<Timestamp>,
) -> impl Iterator<Item = Timestamp> {
    let first_cutoff_ms = find_next_cutoff(after_ms.add_ms(CUTOFF_GUARD_MS));
    std::iter::successors(first_cutoff_ms, move |&cutoff_ms| find_next_cutoff(cutoff_ms))
        .map(|cutoff_ms| cutoff_ms.subtract_ms(CUTOFF_GUARD_MS))
        .take_while(move |&close_ms| close_ms <= last_ms)
}

pub struct Schedule<F> {
    pub interval_ms: u64,
    pub committed_time_ms: Timestamp,
    /// Returns the earliest cutoff after its argument.
    pub find_next_cutoff: F,
}

impl<F: Fn(Timestamp) -> Option<Timestamp>> Schedule<F> {
    /// Returns the first close after `after_ms`.
    pub fn find_next_close(&self, after_ms: Timestamp) -> Timestamp {
        let mut regular_ms = self.round_up(after_ms.add_ms(1));
        let mut searched_ms = after_ms;
        while let Some(cutoff_ms) = (self.find_next_cutoff)(searched_ms) {
            let cutoff_close_ms = cutoff_ms.subtract_ms(CUTOFF_GUARD_MS);
            if regular_ms.add_ms(CUTOFF_GUARD_MS) <= cutoff_close_ms {
                break;
            }
            if cutoff_close_ms > after_ms {
                return cutoff_close_ms;
            }
            regular_ms = self.round_up(cutoff_ms);
            searched_ms = cutoff_ms;
        }
        regular_ms
    }

    /// Returns the last close that is after `after_ms` and at or before `now_ms`.
    pub fn find_latest_close(&self, after_ms: Timestamp, now_ms: Timestamp) -> Option<Timestamp> {
        let max_gap_ms = self.interval_ms + 2 * CUTOFF_GUARD_MS;
        let first_ms = self.find_next_close(after_ms.max(now_ms.subtract_ms(max_gap_ms + 1)));
        std::iter::successors(Some(first_ms), |&close_ms| Some(self.find_next_close(close_ms)))
            .take_while(|&close_ms| close_ms <= now_ms)
            .last()
    }

    pub fn is_cutoff_close(&self, close_ms: Timestamp) -> bool {
        (self.find_next_cutoff)(close_ms) == Some(close_ms.add_ms(CUTOFF_GUARD_MS))
    }

    fn round_up(&self, time_ms: Timestamp) -> Timestamp {
        let Self { interval_ms, committed_time_ms, .. } = *self;
        let overdue_ms = (committed_time_ms.0 + 1).next_multiple_of(interval_ms) + RETRY_DELAY_MS;
        let (earliest_ms, period_count) =
            (time_ms.0.max(overdue_ms), count_retry_periods(interval_ms));
        let offset_ms = earliest_ms % interval_ms;
        let period_index = (offset_ms * period_count).div_ceil(interval_ms);
        let retry_ms = earliest_ms - offset_ms + period_index * interval_ms / period_count;
        Timestamp(time_ms.0.next_multiple_of(interval_ms).min(retry_ms))
    }
}

#[cfg(test)]
mod tests {
    use dalton_types::MIN_CUTOFF_SPACING_MS;
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn retry_closes_divide_a_long_interval_while_a_block_is_overdue() {
        for (interval_ms, committed_ms, expected_ms) in [
            (2000, 2001, [4000, 4750, 5000, 5250]),
            (2000, 1750, [2000, 2750, 3000, 3250]),
            (800, 800, [1600, 2400, 2666, 2933]),
            (499, 0, [499, 998, 1497, 1996]),
        ] {
            let mut close_ms = Timestamp(committed_ms);
            let schedule =
                Schedule { interval_ms, committed_time_ms: close_ms, find_next_cutoff: |_| None };
            for expected_ms in expected_ms.map(Timestamp) {
                assert_eq!(schedule.find_latest_close(close_ms, expected_ms), Some(expected_ms));
                close_ms = schedule.find_next_close(close_ms);
                assert_eq!(close_ms, expected_ms);
            }
        }
    }

    proptest! {
        #[test]
        fn closes_match_the_definition(
            interval_ms in 50_u64..300,
            gaps_ms in prop::collection::vec(MIN_CUTOFF_SPACING_MS..400, 0..8),
        ) {
            let cutoffs: Vec<u64> =
                gaps_ms.iter().scan(100, |sum, gap| { *sum += gap; Some(*sum) }).collect();
            let is_close = |time_ms: &u64| {
                let is_near_cutoff = cutoffs.iter().any(|cutoff| (cutoff - 49..*cutoff).contains(time_ms));
                cutoffs.contains(&(time_ms + 25))
                    || (time_ms.is_multiple_of(interval_ms) && !is_near_cutoff)
            };
            let schedule = Schedule {
                interval_ms,
                committed_time_ms: Timestamp(0),
                find_next_cutoff: |after: Timestamp| cutoffs.iter().map(|&cutoff| Timestamp(cutoff)).find(|&cutoff| cutoff > after),
            };
            for time_ms in (0..3500).step_by(7) {
                let next = (time_ms + 1..).find(is_close).unwrap();
                prop_assert_eq!(schedule.find_next_close(Timestamp(time_ms)).0, next);
                prop_assert_eq!(schedule.is_cutoff_close(Timestamp(next)), cutoffs.contains(&(next + 25)));
                let latest = (1..=time_ms).rev().find(is_close).map(Timestamp);
                prop_assert_eq!(schedule.find_latest_close(Timestamp(0), Timestamp(time_ms)), latest);
            }
        }
    }
}
