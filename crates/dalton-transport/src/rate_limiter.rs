//! A token bucket whose rate can change, and whose balance can be negative.

use std::time::{Duration, Instant};

pub(crate) struct RateLimiter {
    balance: f64,
    rate_per_s: f64,
    refilled_at: Instant,
}

impl RateLimiter {
    /// The first [`Self::refill_balance`] finds the bucket full.
    pub fn new(now: Instant) -> Self {
        Self { balance: f64::INFINITY, rate_per_s: 1.0, refilled_at: now }
    }

    /// Returns the whole tokens that are available.
    pub fn refill_balance(&mut self, now: Instant, rate_per_s: f64, capacity: f64) -> usize {
        let elapsed = now - std::mem::replace(&mut self.refilled_at, now);
        self.rate_per_s = rate_per_s;
        self.balance = capacity.min(self.balance + rate_per_s * elapsed.as_secs_f64());
        self.balance as usize
    }

    pub fn spend_tokens(&mut self, token_count: usize) {
        self.balance -= token_count as f64;
    }

    /// Returns when the balance reaches one token.
    pub fn get_available_time(&self) -> Instant {
        self.refilled_at + Duration::from_secs_f64((1.0 - self.balance).max(0.0) / self.rate_per_s)
    }
}
