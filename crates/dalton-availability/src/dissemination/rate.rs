//! An exponential average of a stream's byte rate.

use dalton_types::MonotonicTime;

use crate::timing::SEND_RATE_AVERAGING;

#[derive(Clone, Copy, Debug, Default)]
pub struct RateEstimate {
    bytes_per_s: f64,
    updated_at: MonotonicTime,
}

impl RateEstimate {
    pub fn record_bytes(&mut self, now: MonotonicTime, size_bytes: usize) {
        let elapsed = now.get_duration_since(std::mem::replace(&mut self.updated_at, now));
        let total_bytes = self.bytes_per_s * SEND_RATE_AVERAGING.as_secs_f64() + size_bytes as f64;
        self.bytes_per_s = total_bytes / (SEND_RATE_AVERAGING + elapsed).as_secs_f64();
    }

    pub fn get_bytes_per_s(&mut self, now: MonotonicTime) -> u64 {
        self.record_bytes(now, 0);
        self.bytes_per_s as u64
    }
}
