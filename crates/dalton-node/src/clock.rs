//! The machine's clocks, and the threads that read them at each close.

mod affinity;

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use dalton_network::RawInstant;
use dalton_node_runtime::{Mailbox, NodeError, Poll, ThreadGroup, ThreadPriority};
use dalton_queues::CloseDeadlines;
use dalton_types::{ClockReading, MonotonicTime, SourceTime};
use dalton_validator::Event;

use self::affinity::{list_allowed_cpus, partition_cpus, restrict_thread};
use crate::SourceClockEmulation;
use crate::clock_error_bound::read_cached_error_bound_ns;
use crate::inbox::Inbox;

/// A longer gap between the reads of the two clocks means that the thread was preempted.
const MAX_READ_GAP: Duration = Duration::from_micros(50);
const MAX_READ_ATTEMPTS: usize = 4;
/// A time daemon slows `CLOCK_MONOTONIC` by less than one part in this many: the kernel accepts a
/// tick length 10% off, and a frequency 500 ppm off.
const MAX_SLEW_DIVISOR: u32 = 9;
/// A slew makes a sleep of this length at most 0.12 ms late, so it is not split.
const MAX_UNSPLIT_SLEEP: Duration = Duration::from_millis(1);

/// Reads one node's monotonic and source clocks, emulated errors included. The monotonic clock is
/// `CLOCK_MONOTONIC_RAW`, so a time daemon's slew moves only the source.
#[derive(Clone, Debug)]
pub struct NodeClock {
    origin: RawInstant,
    emulation: Arc<SourceClockEmulation>,
    source_step_ns: Arc<AtomicI64>,
}

impl NodeClock {
    pub(crate) fn new(emulation: SourceClockEmulation) -> Self {
        Self {
            origin: RawInstant::now(),
            emulation: Arc::new(emulation),
            source_step_ns: Arc::default(),
        }
    }

    /// Lets a test harness step the source clock at run time. `total_ns` replaces earlier values.
    pub fn set_source_step_ns(&self, total_ns: i64) {
        self.source_step_ns.store(total_ns, Ordering::Relaxed);
    }

    pub fn read_clocks(&self) -> ClockReading {
        let (instant, system_time) = read_host_clocks();
        self.create_reading(instant, system_time)
    }

    /// Returns what the clocks showed at `instant`, in the recent past.
    pub(crate) fn get_reading_at(&self, instant: RawInstant) -> ClockReading {
        let (now, system_time) = read_host_clocks();
        self.create_reading(instant.min(now), system_time - (now - instant))
    }

    /// Returns when a thread that waits for `deadline` must wake and read the clock again.
    ///
    /// The kernel has no timers on the raw clock, so the result is early by the largest slew.
    pub(crate) fn get_wake_time(&self, deadline: MonotonicTime) -> Instant {
        Instant::now() + limit_sleep(self.convert_to_raw(deadline) - RawInstant::now())
    }

    /// Returns the host's system time, without emulated errors, at a `time` near the present.
    pub fn convert_to_system_time(&self, time: MonotonicTime) -> SystemTime {
        let ((now, system_time), instant) = (read_host_clocks(), self.convert_to_raw(time));
        // One of the two differences saturates at zero.
        system_time + (instant - now) - (now - instant)
    }

    fn convert_to_raw(&self, time: MonotonicTime) -> RawInstant {
        let drift = self.emulation.drift_ppm / 1e6;
        // One nanosecond more, so that rounding never makes a timer early.
        let elapsed = time.add_ns(1 - (time.0 as f64 * drift / (1.0 + drift)).floor() as i64);
        self.origin + Duration::from_nanos(elapsed.0)
    }

    fn create_reading(&self, instant: RawInstant, system_time: SystemTime) -> ClockReading {
        let elapsed = MonotonicTime(0) + (instant - self.origin);
        let drift_ns = (elapsed.0 as f64 * self.emulation.drift_ppm / 1e6).ceil() as i64;
        let since_epoch = system_time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let unix_ns = i64::try_from(since_epoch.as_nanos()).unwrap_or(i64::MAX);
        let step_ns = self.source_step_ns.load(Ordering::Relaxed);
        let error_ns = self.emulation.get_error_ns(unix_ns).saturating_add(step_ns);
        ClockReading {
            monotonic: elapsed.add_ns(drift_ns),
            source: SourceTime(unix_ns.saturating_add(error_ns)),
            source_error_bound_ns: match self.emulation.is_active() {
                true => self.emulation.get_error_bound_ns(unix_ns),
                false => read_cached_error_bound_ns(system_time),
            },
            uptime_ns: instant.get_uptime().as_nanos() as u64,
        }
    }
}

/// Returns a sleep on `CLOCK_MONOTONIC` that ends within `remaining` raw time under any slew.
fn limit_sleep(remaining: Duration) -> Duration {
    match remaining <= MAX_UNSPLIT_SLEEP {
        true => remaining,
        false => remaining - remaining / MAX_SLEW_DIVISOR,
    }
}

/// Retries after a preemption, which would look like a step of the source clock.
fn read_host_clocks() -> (RawInstant, SystemTime) {
    let mut before = RawInstant::now();
    let mut attempt_count = 1;
    loop {
        let (system_time, after) = (SystemTime::now(), RawInstant::now());
        if after - before <= MAX_READ_GAP || attempt_count == MAX_READ_ATTEMPTS {
            return (after, system_time);
        }
        (before, attempt_count) = (after, attempt_count + 1);
    }
}

/// Arms the close threads. They do nothing else, so that no other work can delay the clock reading
/// that the validator signs.
///
/// A timer fires on the CPU where its thread went to sleep, and a hypervisor can suspend that CPU for
/// milliseconds, whatever the thread's priority. So several threads wait on different CPUs, and the first
/// that wakes takes the reading. See `journal/close-timers.md`.
pub(crate) struct CloseTimer {
    mailbox: Arc<Mailbox<CloseDeadlines>>,
    armed_deadline: Option<MonotonicTime>,
}

impl CloseTimer {
    pub fn start(
        threads: &mut ThreadGroup,
        clock: &NodeClock,
        inbox: Inbox,
    ) -> Result<Self, NodeError> {
        let timer = Self { mailbox: threads.create_mailbox(), armed_deadline: None };
        for cpus in partition_cpus(list_allowed_cpus()) {
            let (mailbox, clock, inbox) = (timer.mailbox.clone(), clock.clone(), inbox.clone());
            threads.spawn_thread("close", ThreadPriority::RealTime, move || {
                restrict_thread(&cpus);
                // The event is pushed under the lock, so that the readings stay in order.
                mailbox.wait_for_work(|deadlines| {
                    let reading = clock.read_clocks();
                    if deadlines.find_deadline().is_some_and(|due| due <= reading.monotonic) {
                        deadlines.last_read_at = reading.monotonic;
                        inbox.push_event(Event::Close(reading), None);
                    }
                    Poll::<()>::Pending(
                        deadlines.find_deadline().map(|due| clock.get_wake_time(due)),
                    )
                });
                Ok(())
            })?;
        }
        Ok(timer)
    }

    /// `cutoff_deadlines` must change only together with `deadline`.
    pub fn set_deadline(
        &mut self,
        deadline: Option<MonotonicTime>,
        cutoff_deadlines: &[MonotonicTime],
        interval_ms: u64,
    ) {
        let previous = std::mem::replace(&mut self.armed_deadline, deadline);
        if previous != deadline {
            self.mailbox.update_and_wake_all(|deadlines| {
                deadlines.replace_deadline(previous, deadline, cutoff_deadlines, interval_ms)
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_threads_together_report_each_deadline_at_most_once_and_in_order() {
        let (mut threads, clock) = (ThreadGroup::default(), NodeClock::new(Default::default()));
        let (inbox, mut round) = (Inbox::new(&threads), crate::inbox::Round::default());
        let mut timer = CloseTimer::start(&mut threads, &clock, inbox.clone()).unwrap();
        timer.set_deadline(Some(MonotonicTime(5_000_000)), &[], 5);
        let mut period_numbers = Vec::new();
        while period_numbers.len() < 20 {
            inbox.take_round(&mut round, Instant::now() + Duration::from_secs(30));
            assert!(!round.events.is_empty(), "no close event within 30 s");
            for (event, _) in round.events.drain(..) {
                let Event::Close(reading) = event else { panic!("expected Event::Close") };
                period_numbers.push(reading.monotonic.0 / 5_000_000);
            }
        }
        assert!(period_numbers.is_sorted_by(|left, right| left < right), "{period_numbers:?}");
    }

    #[test]
    fn a_converted_deadline_is_never_early_under_drift() {
        for drift_ppm in [-100_000.0, -50.0, 0.0, 50.0, 100_000.0] {
            let clock = NodeClock::new(SourceClockEmulation { drift_ppm, ..Default::default() });
            for deadline_ns in [0, 7, 150_000_001, 86_400_000_000_123] {
                let instant = clock.convert_to_raw(MonotonicTime(deadline_ns));
                let reached_ns = clock.create_reading(instant, SystemTime::now()).monotonic.0;
                assert!((deadline_ns..deadline_ns + 5).contains(&reached_ns), "{drift_ppm} ppm");
            }
            assert!(clock.get_wake_time(MonotonicTime(u64::MAX)) > Instant::now());
        }
    }

    #[test]
    fn uptime_continues_across_a_restart_of_the_monotonic_clock() {
        let first = NodeClock::new(SourceClockEmulation::default());
        let second = NodeClock { origin: first.origin + Duration::from_secs(1), ..first.clone() };
        let instant = second.origin + Duration::from_secs(1);
        let [first, second] =
            [first, second].map(|clock| clock.create_reading(instant, SystemTime::now()));
        assert_eq!((first.monotonic.0, second.monotonic.0), (2_000_000_000, 1_000_000_000));
        assert_eq!(first.uptime_ns, second.uptime_ns);
    }

    #[test]
    fn a_timer_is_at_most_120_us_late_under_any_slew() {
        for slew_ppm in [-100_500.0, -83_333.0, 0.0, 83_333.0, 100_500.0] {
            let (deadline, mut elapsed) = (Duration::from_millis(150), Duration::ZERO);
            let wake_count = (1..).find(|_| {
                elapsed += limit_sleep(deadline - elapsed).div_f64(1.0 + slew_ppm / 1e6);
                // Each wake-up takes a microsecond.
                elapsed += Duration::from_micros(1);
                elapsed >= deadline
            });
            assert!(elapsed - deadline <= Duration::from_micros(120), "{slew_ppm} ppm");
            assert!(wake_count <= Some(8), "{wake_count:?} wake-ups at {slew_ppm} ppm");
        }
    }
}
