//! One machine's cores, which its threads share as under Linux's scheduler.

use super::usage::CpuUsage;
use crate::history::ReferenceTime;

/// With fewer cores, the node has no real-time threads.
const MIN_REAL_TIME_CORE_COUNT: u32 = 4;
/// A real-time thread takes all of a core, whatever else is runnable.
const REAL_TIME_WEIGHT: f64 = 1e12;
/// The kernel's weights of the nice values 0, 5 and 19.
const NORMAL_WEIGHT: f64 = 1024.0;
const LOW_WEIGHT: f64 = 335.0;
const LOWEST_WEIGHT: f64 = 15.0;

/// A thread of the node, or a pool of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Thread {
    Protocol,
    Network,
    Storage,
    Execution,
    Clients,
    Admission,
    Verification,
    Opening,
}

impl Thread {
    /// The node's names, in the order of the variants.
    pub const NAMES: [&str; 8] = [
        "protocol",
        "network",
        "storage_data",
        "execution",
        "clients",
        "admission",
        "verification",
        "opening",
    ];

    fn get_weight(self, core_count: u32) -> f64 {
        match self {
            Self::Protocol | Self::Network | Self::Storage
                if core_count >= MIN_REAL_TIME_CORE_COUNT =>
            {
                REAL_TIME_WEIGHT
            }
            Self::Protocol | Self::Network | Self::Storage | Self::Execution | Self::Clients => {
                NORMAL_WEIGHT
            }
            Self::Admission | Self::Verification => LOW_WEIGHT,
            Self::Opening => LOWEST_WEIGHT,
        }
    }
}

struct Task<Output> {
    thread: Thread,
    weight: f64,
    remaining_ns: f64,
    /// Its share of one core.
    rate: f64,
    output: Output,
}

/// Each task is one runnable thread's work. Its `Output` takes effect when it has finished.
pub struct Cpu<Output> {
    core_count: u32,
    slowdown: f64,
    /// By descending weight.
    tasks: Vec<Task<Output>>,
    /// The time to which each `remaining_ns` refers.
    pub updated_at: ReferenceTime,
}

impl<Output> Cpu<Output> {
    pub fn new(core_count: u32, slowdown: f64, now: ReferenceTime) -> Self {
        Self { core_count, slowdown, tasks: Vec::new(), updated_at: now }
    }

    pub fn count_tasks(&self, thread: Thread) -> usize {
        self.tasks.iter().filter(|task| task.thread == thread).count()
    }

    /// The task starts at `updated_at`. `cost_ns` is its duration on a core without slowdown.
    pub fn start_task(&mut self, thread: Thread, cost_ns: f64, output: Output) {
        let weight = thread.get_weight(self.core_count);
        let index = self.tasks.partition_point(|task| task.weight >= weight);
        let remaining_ns = cost_ns * self.slowdown;
        self.tasks.insert(index, Task { thread, weight, remaining_ns, rate: 0.0, output });
        self.share_cores();
    }

    /// Runs the tasks until `now`, which must not be after [`Self::find_next_finish`].
    pub fn advance_to(&mut self, now: ReferenceTime, usage: &mut CpuUsage) {
        let period = std::mem::replace(&mut self.updated_at, now)..now;
        for task in &mut self.tasks {
            task.remaining_ns -= (period.end.0 - period.start.0) as f64 * task.rate;
            usage.add_period(task.thread, period.clone(), task.rate);
        }
    }

    pub fn pop_finished(&mut self) -> Option<Output> {
        let index = self.tasks.iter().position(|task| task.remaining_ns < 1.0)?;
        let task = self.tasks.remove(index);
        self.share_cores();
        Some(task.output)
    }

    pub fn find_next_finish(&self) -> Option<ReferenceTime> {
        let durations = self.tasks.iter().map(|task| (task.remaining_ns / task.rate).ceil() as i64);
        Some(ReferenceTime(self.updated_at.0.saturating_add(durations.min()?.max(0))))
    }

    /// Shares the cores in proportion to the weights. No task gets more than one.
    fn share_cores(&mut self) {
        let mut free_cores = f64::from(self.core_count);
        let mut total_weight: f64 = self.tasks.iter().map(|task| task.weight).sum();
        for task in &mut self.tasks {
            task.rate = (free_cores * task.weight / total_weight).min(1.0);
            free_cores -= task.rate;
            total_weight -= task.weight;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Starts 1 ms of work on each of `threads`, and returns when each has finished, in µs.
    fn list_finish_times_us(core_count: u32, slowdown: f64, threads: &[Thread]) -> Vec<i64> {
        let mut cpu = Cpu::new(core_count, slowdown, ReferenceTime(0));
        let mut usage = CpuUsage::new(ReferenceTime(0)..ReferenceTime(0));
        (0..).zip(threads).for_each(|(index, &thread)| cpu.start_task(thread, 1e6, index));
        let mut times_us = vec![0; threads.len()];
        while let Some(now) = cpu.find_next_finish() {
            cpu.advance_to(now, &mut usage);
            times_us[cpu.pop_finished().unwrap()] = (now.0 + 500) / 1000;
        }
        times_us
    }

    #[test]
    fn a_thread_uses_at_most_one_core() {
        assert_eq!(list_finish_times_us(8, 2.5, &[Thread::Opening, Thread::Protocol]), [2500; 2]);
    }

    #[test]
    fn workers_get_only_the_cores_that_real_time_threads_leave() {
        let threads = [[Thread::Verification; 6].as_slice(), &[Thread::Protocol]].concat();
        // For 1 ms the six share three cores, and then four.
        assert_eq!(
            list_finish_times_us(4, 1.0, &threads),
            [[1750; 6].as_slice(), &[1000]].concat()
        );
    }

    #[test]
    fn one_core_is_shared_by_nice_value() {
        // 1 + 335 / 1024 ms.
        let threads = [Thread::Verification, Thread::Protocol];
        assert_eq!(list_finish_times_us(1, 1.0, &threads), [2000, 1327]);
    }
}
