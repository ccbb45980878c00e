//! When the close thread reads the clock.

use std::time::Duration;

use dalton_types::MonotonicTime;
use dalton_validator::count_retry_periods;

#[derive(Default)]
pub struct CloseDeadlines {
    next_deadline: Option<MonotonicTime>,
    /// For the cutoffs' closes after `next_deadline`, which no repetition of that would meet.
    cutoff_deadlines: Vec<MonotonicTime>,
    interval: Duration,
    pub last_read_at: MonotonicTime,
}

impl CloseDeadlines {
    /// Call this when the validator's close deadline has changed from `previous` to `deadline`.
    pub fn replace_deadline(
        &mut self,
        previous: Option<MonotonicTime>,
        deadline: Option<MonotonicTime>,
        cutoff_deadlines: &[MonotonicTime],
        interval_ms: u64,
    ) {
        // While voting pauses, the deadline is absent or that of a later cutoff.
        self.set_deadline(deadline, previous.is_none_or(|previous| deadline < Some(previous)));
        cutoff_deadlines.clone_into(&mut self.cutoff_deadlines);
        self.interval =
            Duration::from_millis(interval_ms) / count_retry_periods(interval_ms) as u32;
    }

    /// No reading is used while voting pauses, so a past deadline is due again once it resumes.
    fn set_deadline(&mut self, deadline: Option<MonotonicTime>, has_resumed: bool) {
        self.next_deadline = deadline;
        if has_resumed {
            self.last_read_at = MonotonicTime(0);
        }
    }

    /// Returns the first deadline after the last reading. A deadline repeats at a divisor of the block
    /// interval, so that a protocol thread with a longer backlog than that still misses no regular close.
    pub fn find_deadline(&mut self) -> Option<MonotonicTime> {
        let deadline = self.next_deadline.as_mut()?;
        if *deadline <= self.last_read_at {
            let interval_ns = self.interval.as_nanos() as u64;
            deadline.0 += (self.last_read_at.0 - deadline.0 + 1).next_multiple_of(interval_ns);
        }
        let cutoff_deadlines = self.cutoff_deadlines.iter().filter(|&&it| it > self.last_read_at);
        cutoff_deadlines.copied().chain([*deadline]).min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_close_deadline_repeats_until_it_is_replaced() {
        let mut deadlines = CloseDeadlines {
            next_deadline: Some(MonotonicTime(1000)),
            interval: Duration::from_nanos(150),
            ..Default::default()
        };
        for (read_ns, expected_ns) in [(999, 1000), (1000, 1150), (1151, 1300), (1600, 1750)] {
            deadlines.last_read_at = MonotonicTime(read_ns);
            assert_eq!(deadlines.find_deadline(), Some(MonotonicTime(expected_ns)));
        }
    }

    #[test]
    fn each_cutoff_deadline_is_due_once_between_the_repetitions() {
        let mut deadlines = CloseDeadlines {
            next_deadline: Some(MonotonicTime(1000)),
            cutoff_deadlines: [1210, 1260, 1420].map(MonotonicTime).to_vec(),
            interval: Duration::from_nanos(150),
            last_read_at: MonotonicTime(0),
        };
        for expected_ns in [1000, 1150, 1210, 1260, 1300, 1420, 1450] {
            assert_eq!(deadlines.find_deadline(), Some(MonotonicTime(expected_ns)));
            deadlines.last_read_at = MonotonicTime(expected_ns);
        }
    }

    #[test]
    fn a_past_close_deadline_is_due_once_when_voting_resumes() {
        let interval = Duration::from_nanos(150);
        let mut deadlines = CloseDeadlines { interval, ..Default::default() };
        for (has_resumed, expected_ns) in [(true, 1000), (false, 1750)] {
            deadlines.last_read_at = MonotonicTime(1630);
            deadlines.set_deadline(Some(MonotonicTime(1000)), has_resumed);
            assert_eq!(deadlines.find_deadline(), Some(MonotonicTime(expected_ns)));
        }
    }
}
