//! The CPU time of one machine's threads in the measured period.

use std::collections::VecDeque;
use std::ops::Range;

use super::cpu::Thread;
use crate::history::ReferenceTime;

/// The duration over which the protocol thread's load is averaged.
const BUSY_WINDOW_NS: i64 = 100_000_000;

pub struct CpuUsage {
    measured: Range<ReferenceTime>,
    /// Indexed by [`Thread`].
    pub cpu_ns: [f64; Thread::NAMES.len()],
    /// When the protocol thread was runnable, within the last window.
    busy_periods: VecDeque<Range<i64>>,
    busy_ns: i64,
    max_busy_ns: i64,
}

impl CpuUsage {
    pub fn new(measured: Range<ReferenceTime>) -> Self {
        let (cpu_ns, busy_periods, busy_ns, max_busy_ns) = Default::default();
        Self { measured, cpu_ns, busy_periods, busy_ns, max_busy_ns }
    }

    /// Records that `thread` had `rate` of a core. The periods of one thread must ascend.
    pub fn add_period(&mut self, thread: Thread, period: Range<ReferenceTime>, rate: f64) {
        let period = period.start.max(self.measured.start).0..period.end.min(self.measured.end).0;
        if period.is_empty() {
            return;
        }
        self.cpu_ns[thread as usize] += (period.end - period.start) as f64 * rate;
        if thread == Thread::Protocol {
            self.add_busy_period(period);
        }
    }

    pub fn get_protocol_busy_max_percent(&self) -> f64 {
        100.0 * self.max_busy_ns as f64 / BUSY_WINDOW_NS as f64
    }

    /// Some busiest window ends where a period ends, so only those are examined.
    fn add_busy_period(&mut self, period: Range<i64>) {
        let window_start = period.end - BUSY_WINDOW_NS;
        self.busy_ns += period.end - period.start;
        match self.busy_periods.back_mut() {
            Some(last) if last.end == period.start => last.end = period.end,
            _ => self.busy_periods.push_back(period),
        }
        while let Some(first) = self.busy_periods.pop_front_if(|first| first.end <= window_start) {
            self.busy_ns -= first.end - first.start;
        }
        let outside_ns = (window_start - self.busy_periods[0].start).max(0);
        self.max_busy_ns = self.max_busy_ns.max(self.busy_ns - outside_ns);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_busiest_window_slides_and_lies_in_the_measured_period() {
        let create_period =
            |ms: Range<i64>| ReferenceTime(ms.start * 1_000_000)..ReferenceTime(ms.end * 1_000_000);
        let mut usage = CpuUsage::new(create_period(1000..2000));
        for period_ms in [800..1010, 1150..1200, 1210..1230, 1260..1290, 1990..2300] {
            usage.add_period(Thread::Protocol, create_period(period_ms), 1.0);
        }
        usage.add_period(Thread::Network, create_period(1300..1500), 0.5);
        assert_eq!(usage.get_protocol_busy_max_percent(), 70.0);
        assert_eq!(usage.cpu_ns[..2], [120e6, 100e6]);
    }
}
