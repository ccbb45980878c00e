//! An estimate of the time that this machine takes to verify batches. It varies fourfold between
//! processors, and a group must be verified by the time that its proposal arrives.

use std::time::Duration;

use crate::timing::MAX_GROUP_DELAY;

/// In a smaller group the fixed cost dominates.
const MIN_SAMPLE_BYTES: u64 = 64 << 10;
/// A sample includes the wait for a worker. Following that would make the groups small, and so more
/// expensive, under a backlog. The estimate therefore falls at once, and rises by this per sample.
const MAX_GROWTH_FACTOR: f64 = 1.05;
/// About twice the cost of the smallest transfers from distinct senders, with AVX2.
const MAX_SECONDS_PER_BYTE: f64 = 250e-9;

#[derive(Debug, Default)]
pub(super) struct VerificationSpeed {
    seconds_per_byte: Option<f64>,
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
}
