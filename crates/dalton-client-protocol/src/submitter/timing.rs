//! Backoff and latency estimation.

use std::time::Duration;

use dalton_types::MonotonicTime;
use rand::{Rng, RngExt};

/// A window of [`PeakEstimator`] ends once it has both this duration and this many samples.
const MIN_WINDOW_DURATION: Duration = Duration::from_secs(2);
const MIN_WINDOW_SAMPLE_COUNT: u32 = 8;
/// A [`Penalty`] starts from its minimum again this long after it has ended.
const PENALTY_RESET_DELAY: Duration = Duration::from_secs(60);

/// Returns `base * 2^exponent`, at most `limit`, plus up to a quarter of random jitter.
pub fn compute_backoff(
    rng: &mut impl Rng,
    base: Duration,
    exponent: u32,
    limit: Duration,
) -> Duration {
    let delay = base.saturating_mul(1 << exponent.min(16)).min(limit);
    delay.mul_f32(1.0 + rng.random::<f32>() / 4.0)
}

/// The largest sample of the current and the previous window.
///
/// A mean and a deviation would not do: all samples of one block arrive together, in descending
/// order, and hide the variation between blocks.
#[derive(Clone, Default)]
pub(super) struct PeakEstimator {
    peaks: [Option<Duration>; 2],
    window_start: MonotonicTime,
    sample_count: u32,
}

impl PeakEstimator {
    pub fn record_sample(&mut self, now: MonotonicTime, sample: Duration) {
        if self.sample_count >= MIN_WINDOW_SAMPLE_COUNT
            && now >= self.window_start + MIN_WINDOW_DURATION
        {
            *self = Self { peaks: [None, self.peaks[0]], window_start: now, sample_count: 0 };
        }
        self.peaks[0] = self.peaks[0].max(Some(sample));
        self.sample_count = self.sample_count.saturating_add(1);
    }

    pub fn get_peak(&self) -> Option<Duration> {
        self.peaks[0].max(self.peaks[1])
    }
}

/// A period that doubles each time that it is imposed again.
#[derive(Clone, Default)]
pub(super) struct Penalty {
    ends_at: MonotonicTime,
    exponent: u32,
}

impl Penalty {
    pub fn is_active(&self, now: MonotonicTime) -> bool {
        now < self.ends_at
    }

    pub fn end_period(&mut self, now: MonotonicTime) {
        if self.is_active(now) {
            (self.ends_at, self.exponent) = (now, self.exponent.saturating_sub(1));
        }
    }

    /// Starts a period between `min_duration` and `max_duration`, unless one is running.
    pub fn start_period(
        &mut self,
        rng: &mut impl Rng,
        now: MonotonicTime,
        (min_duration, max_duration): (Duration, Duration),
    ) {
        if now >= self.ends_at + PENALTY_RESET_DELAY {
            self.exponent = 0;
        }
        if !self.is_active(now) {
            self.ends_at = now + compute_backoff(rng, min_duration, self.exponent, max_duration);
            self.exponent = self.exponent.saturating_add(1);
        }
    }
}
