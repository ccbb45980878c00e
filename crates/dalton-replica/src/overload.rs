//! Whether work is queueing at this validator or at most of the stake.
//!
//! A timeout then says little about the leader or a source, and the view change or repeated fetch
//! that it causes adds to the load. So those reactions are damped until the queues have drained.

use std::time::Duration;

use dalton_types::MonotonicTime;

use crate::timing::{
    MAX_OVERLOAD_MEMORY, OVERLOAD_DELAY, TICK_INTERVAL, UPLINK_QUEUE_DELAY, UPLINK_QUEUE_MEMORY,
};

/// A stall or a short partition delays fewer ticks in a row.
const MIN_DELAYED_TICK_COUNT: u32 = 3;
/// An overload is remembered for this many times its duration, so that pauses in a flood do not end it.
const MEMORY_FACTOR: u32 = 3;

#[derive(Debug, Default)]
pub struct OverloadDetector {
    link_delay: Duration,
    uplink_limited_until: MonotonicTime,
    delayed_tick_count: u32,
    overloaded_until: MonotonicTime,
    is_local: bool,
    is_majority: bool,
}

impl OverloadDetector {
    pub fn is_overloaded(&self) -> bool {
        self.is_local || self.is_majority
    }

    /// Only this is reported to peers, so that reports cannot sustain each other.
    pub fn is_locally_overloaded(&self) -> bool {
        self.is_local
    }

    /// `delay` is the queue delay of the links to a majority of the stake.
    pub fn set_link_delay(&mut self, now: MonotonicTime, delay: Duration) {
        self.link_delay = delay;
        if delay > UPLINK_QUEUE_DELAY {
            self.uplink_limited_until = now + UPLINK_QUEUE_MEMORY;
        }
    }

    /// Returns whether most links lately had a short queue at once, which points to the own uplink.
    pub fn is_uplink_limited(&self, now: MonotonicTime) -> bool {
        now < self.uplink_limited_until
    }

    /// `work_delay` is the wait for the protocol thread, verification or execution.
    pub fn handle_tick(&mut self, now: MonotonicTime, work_delay: Duration, is_majority: bool) {
        let delay = self.link_delay.max(work_delay);
        self.delayed_tick_count =
            if delay > OVERLOAD_DELAY { self.delayed_tick_count.saturating_add(1) } else { 0 };
        if self.delayed_tick_count >= MIN_DELAYED_TICK_COUNT {
            let end = self.overloaded_until.max(now) + (1 + MEMORY_FACTOR) * TICK_INTERVAL;
            self.overloaded_until = end.min(now + MAX_OVERLOAD_MEMORY);
        }
        (self.is_local, self.is_majority) = (now < self.overloaded_until, is_majority);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_delay_is_an_overload_and_its_memory_is_bounded() {
        for (delayed_count, expected_count) in [(2, 0), (3, 4), (12, 40), (100, 157)] {
            let mut detector = OverloadDetector::default();
            let is_overloaded = |&tick: &u32| {
                detector.handle_tick(
                    MonotonicTime(0) + tick * TICK_INTERVAL,
                    2 * OVERLOAD_DELAY * (tick < delayed_count).into(),
                    false,
                );
                detector.is_overloaded()
            };
            assert_eq!((0..1000).filter(is_overloaded).count(), expected_count);
        }
    }
}
