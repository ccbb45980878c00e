//! The cluster's time, which does not depend on the setting of the local clock.

use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use dalton_types::{Timestamp, ValidatorStatus};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

use crate::link::lock_mutex;
use crate::validators::Validators;

/// The difference up to which the clocks of validators agree, differences in delay included.
const CLOCK_TOLERANCE_MS: u64 = 500;
pub(crate) const MAX_SAMPLE_AGE: Duration = Duration::from_secs(60);
/// For an expiry, which tolerates the 2 s that a drift of 500 ppm reaches in this time.
pub(crate) const MAX_COARSE_SAMPLE_AGE: Duration = Duration::from_secs(3600);
/// The age at which the background task replaces a sample, and how often it checks.
const REFRESH_AGE: Duration = Duration::from_secs(600);
const REFRESH_CHECK_INTERVAL: Duration = Duration::from_secs(5);
/// A sample can be behind by the whole duration of its lookup. The background task replaces one
/// that took longer than this.
const SLOW_SAMPLE_DURATION: Duration = Duration::from_secs(1);

/// The cluster time at one instant.
#[derive(Clone, Copy)]
struct ClockSample {
    cluster_time_ms: Timestamp,
    taken_at: Instant,
    duration: Duration,
    /// Reveals a suspension of the machine, during which the monotonic clock stops.
    system_time: SystemTime,
}

#[derive(Default)]
pub(crate) struct ClusterClock {
    sample: Mutex<Option<ClockSample>>,
    /// Held while sampling, so that concurrent callers share one lookup.
    sampling: tokio::sync::Mutex<()>,
    first_use: Notify,
}

impl ClusterClock {
    /// Makes [`Self::refresh_samples`] start, if it has not yet.
    pub fn start_refreshing(&self) {
        self.first_use.notify_one();
    }

    /// Keeps a sample ready, so that signing a transaction needs no lookup.
    pub async fn refresh_samples(self: Arc<Self>, validators: Arc<Validators>) {
        self.first_use.notified().await;
        loop {
            self.read_time(&validators, REFRESH_AGE, SLOW_SAMPLE_DURATION).await;
            sleep(REFRESH_CHECK_INTERVAL).await;
        }
    }

    /// Makes no lookup. It returns `None` without a sample that is good enough for an expiry.
    pub fn extrapolate_time(&self) -> Option<Timestamp> {
        self.find_sample(MAX_COARSE_SAMPLE_AGE).map(|sample| sample.get_time_at(Instant::now()))
    }

    /// Asks the validators unless the sample is younger than `max_age` and took at most
    /// `max_duration`. `None` is a failed attempt.
    pub async fn read_time(
        &self,
        validators: &Arc<Validators>,
        max_age: Duration,
        max_duration: Duration,
    ) -> Option<Timestamp> {
        let called_at = Instant::now();
        let reuse_sample = || {
            let sample = self.find_sample(max_age)?;
            let is_usable = sample.duration <= max_duration || sample.taken_at >= called_at;
            is_usable.then(|| sample.get_time_at(Instant::now()))
        };
        if let Some(time_ms) = reuse_sample() {
            return Some(time_ms);
        }
        let _guard = self.sampling.lock().await;
        if reuse_sample().is_none() {
            self.take_sample(validators).await?;
        }
        reuse_sample()
    }

    async fn take_sample(&self, validators: &Arc<Validators>) -> Option<()> {
        let (taken_at, system_time) = (Instant::now(), SystemTime::now());
        let get_start_time = |status: &ValidatorStatus| {
            status.cluster_time_ms.subtract_ms(taken_at.elapsed().as_millis() as u64).0
        };
        let range = validators.find_agreed_range(CLOCK_TOLERANCE_MS, get_start_time).await?;
        let mut cluster_time_ms = Timestamp(range.start().midpoint(*range.end()));
        let duration = taken_at.elapsed();
        // Slow replies only bound the time, so they move it no further than they prove.
        if duration > SLOW_SAMPLE_DURATION
            && let Some(previous) = self.find_sample(MAX_COARSE_SAMPLE_AGE)
        {
            let latest_ms = cluster_time_ms.add_ms(duration.as_millis() as u64);
            cluster_time_ms = previous.get_time_at(taken_at).clamp(cluster_time_ms, latest_ms);
        }
        *lock_mutex(&self.sample) =
            Some(ClockSample { cluster_time_ms, taken_at, duration, system_time });
        self.start_refreshing();
        Some(())
    }

    fn find_sample(&self, max_age: Duration) -> Option<ClockSample> {
        let sample = (*lock_mutex(&self.sample))?;
        let (age, system_age) = (sample.taken_at.elapsed(), sample.system_time.elapsed().ok()?);
        let is_fresh =
            age < max_age && system_age.abs_diff(age) < Duration::from_millis(CLOCK_TOLERANCE_MS);
        is_fresh.then_some(sample)
    }
}

impl ClockSample {
    fn get_time_at(&self, instant: Instant) -> Timestamp {
        self.cluster_time_ms.add_ms((instant - self.taken_at).as_millis() as u64)
    }
}
