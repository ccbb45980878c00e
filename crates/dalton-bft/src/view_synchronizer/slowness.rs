//! Detecting a leader whose proposals are late, although not late enough for the commit timeout.

use std::time::Duration;

use crate::timing::{SLOW_LEADER_WINDOW, SLOW_VIEW_MEMORY};

const MAX_DOUBLING_COUNT: u32 = 8;

/// Every duration is a sum of block intervals, one per proposal.
#[derive(Debug, Default)]
pub struct SlownessDetector {
    /// The late proposals less the timely ones, up to the window.
    late_excess: Duration,
    /// Of the proposal with which `late_excess` left zero.
    first_lateness: Duration,
    /// The timely proposals since the last late one.
    timely_duration: Duration,
    /// The slow leaders in a row. From the second on they probably share a cause, so each doubles
    /// the window.
    slow_view_count: u32,
}

impl SlownessDetector {
    pub fn is_leader_slow(&self) -> bool {
        self.late_excess >= self.get_window()
    }

    pub fn handle_view_entered(&mut self) {
        // A majority can move a validator on shortly before its own window is full.
        let was_slow = 2 * self.late_excess >= self.get_window();
        let slow_view_count = self.slow_view_count.saturating_add(was_slow.into());
        *self = Self { slow_view_count, ..Self::default() };
    }

    pub fn record_timely_proposal(&mut self, interval: Duration) {
        self.late_excess = self.late_excess.saturating_sub(interval);
        self.timely_duration += interval;
        if self.timely_duration >= SLOW_VIEW_MEMORY {
            *self = Self::default();
        }
    }

    pub fn record_late_proposal(&mut self, interval: Duration, lateness: Duration) {
        if self.late_excess.is_zero() {
            self.first_lateness = lateness;
        }
        let window = self.get_window();
        self.late_excess = (self.late_excess + interval).min(window);
        self.timely_duration = Duration::ZERO;
        // A leader that drains an inherited backlog at 1.5 times real time is not slow.
        if self.is_leader_slow() && lateness + window / 3 <= self.first_lateness {
            self.late_excess = Duration::ZERO;
        }
    }

    fn get_window(&self) -> Duration {
        SLOW_LEADER_WINDOW * (1 << self.slow_view_count.saturating_sub(1).min(MAX_DOUBLING_COUNT))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(150);

    /// Returns after how many of 100 late proposals the leader is slow, and enters the next view.
    fn count_proposals(
        detector: &mut SlownessDetector,
        get_lateness_ms: impl Fn(u64) -> u64,
    ) -> Option<u64> {
        let proposal_count = (1..=100).find(|&index| {
            detector.record_late_proposal(INTERVAL, Duration::from_millis(get_lateness_ms(index)));
            detector.is_leader_slow()
        });
        detector.handle_view_entered();
        proposal_count
    }

    #[test]
    fn the_window_doubles_while_view_changes_do_not_help() {
        let mut detector = SlownessDetector::default();
        for expected in [10, 10, 20, 40] {
            assert_eq!(count_proposals(&mut detector, |_| 300), Some(expected));
        }
        (0..34).for_each(|_| detector.record_timely_proposal(INTERVAL));
        assert_eq!(count_proposals(&mut detector, |_| 300), Some(10));
    }

    #[test]
    fn a_leader_that_drains_a_backlog_is_not_slow() {
        for (gain_ms, expected) in [(60, None), (20, Some(10))] {
            let get_lateness_ms = |index| 10_000 - gain_ms * index;
            assert_eq!(count_proposals(&mut Default::default(), get_lateness_ms), expected);
        }
    }
}
