//! A rate limit for log messages that others can cause.

use std::time::{Duration, Instant};

const LOG_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Default)]
pub struct LogThrottle {
    logged_at: Option<Instant>,
    occurrence_count: u64,
}

impl LogThrottle {
    /// Returns the number of occurrences since the last message if a message is due.
    pub fn record_occurrence(&mut self) -> Option<u64> {
        self.occurrence_count += 1;
        self.logged_at.is_none_or(|logged_at| logged_at.elapsed() >= LOG_INTERVAL).then(|| {
            self.logged_at = Some(Instant::now());
            std::mem::take(&mut self.occurrence_count)
        })
    }
}
