//! An estimate of the time that this machine takes to verify batches. It varies fourfold between
//! processors, and a group must be verified by the time that its proposal arrives.

use std::time::Duration;

use dalton_types::MonotonicTime;

use crate::timing::MAX_GROUP_DELAY;

/// In a smaller group the fixed cost dominates.
const MIN_SAMPLE_BYTES: u64 = 64 << 10;
/// A sample includes the wait for a worker. Following that would make the groups small, and so more
/// expensive, under a backlog. The estimate therefore falls at once, and rises by this per sample.
const MAX_GROWTH_FACTOR: f64 = 1.05;
/// About twice the cost of the smallest transfers from distinct senders, with AVX2.
const MAX_SECONDS_PER_BYTE: f64 = 250e-9;
/// The time constant of [`VerificationThroughput`].
const THROUGHPUT_AVERAGING_TIME: Duration = Duration::from_millis(300);

#[derive(Debug, Default)]
pub(super) struct VerificationSpeed {
    seconds_per_byte: Option<f64>,
    pub throughput: VerificationThroughput,
}

impl VerificationSpeed {
    pub fn record_sample(&mut self, size_bytes: u64, duration: Duration) {
        if size_bytes >= MIN_SAMPLE_BYTES && !duration.is_zero() && duration < MAX_GROUP_DELAY {
            let limit = self.seconds_per_byte.map_or(f64::INFINITY, |old| old * MAX_GROWTH_FACTOR);
            let sample = duration.as_secs_f64() / size_bytes as f64;
            self.seconds_per_byte = Some(sample.min(limit).min(MAX_SECONDS_PER_BYTE));
        }
    }

    pub fn estimate_duration(&self, size_bytes: u64) -> Duration {
        Duration::from_secs_f64(self.seconds_per_byte.unwrap_or(0.0) * size_bytes as f64)
    }
}

/// The rate of all workers together while any has work. Unlike [`VerificationSpeed`], it follows the
/// CPU time that they get.
#[derive(Debug, Default)]
pub(super) struct VerificationThroughput {
    /// Both sums decay with [`THROUGHPUT_AVERAGING_TIME`].
    verified_bytes: f64,
    busy_s: f64,
    finished_at: MonotonicTime,
}

impl VerificationThroughput {
    /// Records a group that was queued at `started_at`, and has finished `now`.
    pub fn record_group(&mut self, now: MonotonicTime, started_at: MonotonicTime, size_bytes: u64) {
        let previous_at = std::mem::replace(&mut self.finished_at, now);
        let elapsed = now.get_duration_since(previous_at);
        let weight = (-elapsed.div_duration_f64(THROUGHPUT_AVERAGING_TIME)).exp();
        // A longer time without a result can be a pause of the process.
        let busy = now.get_duration_since(started_at).min(elapsed).min(MAX_GROUP_DELAY);
        self.verified_bytes = weight * self.verified_bytes + size_bytes as f64;
        self.busy_s = weight * self.busy_s + busy.as_secs_f64();
    }

    /// Returns zero while the recent groups are too small for an estimate.
    pub fn estimate_duration(&self, size_bytes: u64) -> Duration {
        if self.verified_bytes < MIN_SAMPLE_BYTES as f64 {
            return Duration::ZERO;
        }
        Duration::from_secs_f64(size_bytes as f64 * self.busy_s / self.verified_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_estimate_follows_the_fastest_recent_large_group() {
        let mut speed = VerificationSpeed::default();
        let samples = [(500_000, 40), (500_000, 90), (500_000, 900), (1000, 1), (500_000, 10)];
        let estimates_ms = samples.map(|(size_bytes, duration_ms)| {
            speed.record_sample(size_bytes, Duration::from_millis(duration_ms));
            (speed.estimate_duration(500_000).as_secs_f64() * 1e3).round()
        });
        assert_eq!(estimates_ms, [40.0, 42.0, 42.0, 42.0, 10.0]);
    }

    #[test]
    fn the_throughput_counts_parallel_groups_once_and_no_idle_time() {
        let convert_ms = |time_ms: u64| MonotonicTime(time_ms * 1_000_000);
        for (worker_count, expected_ms) in [(1, 200.0), (4, 50.0)] {
            let mut throughput = VerificationThroughput::default();
            assert_eq!(throughput.estimate_duration(5_000_000), Duration::ZERO);
            for start_ms in (0..1500).step_by(150) {
                for _ in 0..worker_count {
                    throughput.record_group(
                        convert_ms(start_ms + 20),
                        convert_ms(start_ms),
                        500_000,
                    );
                }
            }
            let estimate_ms = throughput.estimate_duration(5_000_000).as_secs_f64() * 1e3;
            assert_eq!(estimate_ms.round(), expected_ms);
        }
    }
}
