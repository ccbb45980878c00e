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

/// The cluster time at one instant.
#[derive(Clone, Copy)]
struct ClockSample {
    cluster_time_ms: Timestamp,
    taken_at: Instant,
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
            self.read_time(&validators, REFRESH_AGE).await;
            sleep(REFRESH_CHECK_INTERVAL).await;
        }
    }

    /// Asks the validators unless the sample is younger than `max_age`. `None` is a failed attempt.
    pub async fn read_time(
        &self,
        validators: &Arc<Validators>,
        max_age: Duration,
    ) -> Option<Timestamp> {
        if let Some(time_ms) = self.extrapolate_sample(max_age) {
            return Some(time_ms);
        }
        let _guard = self.sampling.lock().await;
        if self.extrapolate_sample(max_age).is_none() {
            let (taken_at, system_time) = (Instant::now(), SystemTime::now());
            let get_start_time = |status: &ValidatorStatus| {
                status.cluster_time_ms.subtract_ms(taken_at.elapsed().as_millis() as u64).0
            };
            let range = validators.find_agreed_range(CLOCK_TOLERANCE_MS, get_start_time).await?;
            let cluster_time_ms = Timestamp(range.start().midpoint(*range.end()));
            *lock_mutex(&self.sample) =
                Some(ClockSample { cluster_time_ms, taken_at, system_time });
            self.start_refreshing();
        }
        self.extrapolate_sample(max_age)
    }

    fn extrapolate_sample(&self, max_age: Duration) -> Option<Timestamp> {
        let sample = (*lock_mutex(&self.sample))?;
        let (age, system_age) = (sample.taken_at.elapsed(), sample.system_time.elapsed().ok()?);
        let is_fresh =
            age < max_age && system_age.abs_diff(age) < Duration::from_millis(CLOCK_TOLERANCE_MS);
        is_fresh.then(|| sample.cluster_time_ms.add_ms(age.as_millis() as u64))
    }
}
