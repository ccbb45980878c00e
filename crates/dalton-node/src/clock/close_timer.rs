//! The threads that read the clock at each close.
//!
//! A timer fires on the CPU where its thread went to sleep, and a hypervisor can suspend that CPU for
//! milliseconds, whatever the thread's priority. So several threads wait on different CPUs, and the first
//! that wakes takes the reading. See `journal/close-timers.md`.

use std::sync::Arc;
use std::time::Duration;

use dalton_types::MonotonicTime;
use dalton_validator::{Event, count_retry_periods};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::inbox::Inbox;
use crate::mailbox::{Mailbox, Poll};
use crate::threads::{ThreadGroup, ThreadPriority};
use crate::{NodeClock, NodeError};

const MAX_THREAD_COUNT: usize = 4;

/// When a close thread reads the clock.
#[derive(Default)]
struct CloseDeadlines {
    next_deadline: Option<MonotonicTime>,
    interval: Duration,
    last_read_at: MonotonicTime,
}

impl CloseDeadlines {
    /// No reading is used while voting pauses, so a past deadline is due again once it resumes.
    fn set_deadline(&mut self, deadline: Option<MonotonicTime>) {
        if std::mem::replace(&mut self.next_deadline, deadline).is_none() {
            self.last_read_at = MonotonicTime(0);
        }
    }

    /// Returns the first deadline after the last reading. A deadline repeats at a divisor of the block
    /// interval, so that a protocol thread with a longer backlog than that still misses no regular close.
    fn find_deadline(&mut self) -> Option<MonotonicTime> {
        let deadline = self.next_deadline.as_mut()?;
        if *deadline <= self.last_read_at {
            let interval_ns = self.interval.as_nanos() as u64;
            deadline.0 += (self.last_read_at.0 - deadline.0 + 1).next_multiple_of(interval_ns);
        }
        Some(*deadline)
    }
}

/// Arms the close threads. They do nothing else, so that no other work can delay the clock
/// reading that the validator signs.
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
        for cpus in partition_cpus(sched_getaffinity(None).unwrap_or_default()) {
            let (mailbox, clock, inbox) = (timer.mailbox.clone(), clock.clone(), inbox.clone());
            threads.spawn_thread("close", ThreadPriority::RealTime, move || {
                if let Err(error) = sched_setaffinity(None, &cpus) {
                    tracing::debug!(%error, "cannot set the CPU affinity of a close thread");
                }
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

    pub fn set_deadline(&mut self, deadline: Option<MonotonicTime>, interval_ms: u64) {
        if std::mem::replace(&mut self.armed_deadline, deadline) != deadline {
            self.mailbox.update_and_wake_all(|deadlines| {
                deadlines.set_deadline(deadline);
                deadlines.interval =
                    Duration::from_millis(interval_ms) / count_retry_periods(interval_ms) as u32;
            });
        }
    }
}

/// Returns one to [`MAX_THREAD_COUNT`] disjoint sets that together hold `cpus`.
fn partition_cpus(cpus: CpuSet) -> Vec<CpuSet> {
    let set_count = (cpus.count() as usize).clamp(1, MAX_THREAD_COUNT);
    let mut sets = vec![CpuSet::new(); set_count];
    for (index, cpu) in (0..CpuSet::MAX_CPU).filter(|&cpu| cpus.is_set(cpu)).enumerate() {
        sets[index % set_count].set(cpu);
    }
    sets
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use super::*;
    use crate::inbox::Queues;

    #[test]
    fn threads_get_disjoint_subsets_of_the_allowed_cpus() {
        let create_set = |cpus: &[usize]| {
            let mut set = CpuSet::new();
            cpus.iter().for_each(|&cpu| set.set(cpu));
            set
        };
        assert_eq!(partition_cpus(create_set(&[7])), [create_set(&[7])]);
        let expected = [&[2, 70][..], &[3], &[5], &[8]].map(create_set);
        assert_eq!(partition_cpus(create_set(&[2, 3, 5, 8, 70])), expected);
    }

    #[test]
    fn all_threads_together_report_each_deadline_at_most_once_and_in_order() {
        let (mut threads, clock) = (ThreadGroup::default(), NodeClock::new(Default::default()));
        let (inbox, mut round) = (Inbox::new(&threads), Queues::default());
        let mut timer = CloseTimer::start(&mut threads, &clock, inbox.clone()).unwrap();
        timer.set_deadline(Some(MonotonicTime(5_000_000)), 5);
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
    fn a_close_deadline_repeats_until_it_is_replaced() {
        let mut deadlines = CloseDeadlines {
            next_deadline: Some(MonotonicTime(1000)),
            interval: Duration::from_nanos(150),
            last_read_at: MonotonicTime(0),
        };
        for (read_ns, expected_ns) in [(999, 1000), (1000, 1150), (1151, 1300), (1600, 1750)] {
            deadlines.last_read_at = MonotonicTime(read_ns);
            assert_eq!(deadlines.find_deadline(), Some(MonotonicTime(expected_ns)));
        }
    }

    #[test]
    fn a_past_close_deadline_is_due_once_when_voting_resumes() {
        let interval = Duration::from_nanos(150);
        let mut deadlines = CloseDeadlines { interval, ..Default::default() };
        for expected_ns in [1000, 1750] {
            deadlines.last_read_at = MonotonicTime(1630);
            deadlines.set_deadline(Some(MonotonicTime(1000)));
            assert_eq!(deadlines.find_deadline(), Some(MonotonicTime(expected_ns)));
        }
    }
}
