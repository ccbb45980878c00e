//! The limits on a client's resends.
//!
//! Backoff bounds the rate per transaction, but the number of transactions grows during a stall.
//! These bound the total.

use std::time::Duration;

use dalton_types::MonotonicTime;

const BURST_COUNT: f64 = 256.0;
const MIN_RESENDS_PER_SECOND: f64 = 100.0;
/// More than one, so that a backlog drains at a rate that grows with each commit.
const RESENDS_PER_OUTCOME: f64 = 2.0;
/// Replaces [`RESENDS_PER_OUTCOME`] while any validator refuses as overloaded.
const OVERLOADED_RESENDS_PER_OUTCOME: f64 = 0.2;
/// Replaces both for [`CONGESTION_PERIOD`] after a sign of congestion.
const CONGESTED_RESENDS_PER_OUTCOME: f64 = 0.05;
const CONGESTION_PERIOD: Duration = Duration::from_secs(1);
/// The most hedges in a burst: enough for a dead entry validator and a dead neighbour.
const HEDGE_BURST_S: f64 = 2.5;
const MIN_HEDGE_BURST_COUNT: f64 = 64.0;
const HEDGES_PER_OUTCOME: f64 = 0.05;
const MIN_HEDGES_PER_SECOND: f64 = 10.0;
/// The rate of a backlog's resends, as a share of the client's peak rate of new transactions.
const BACKLOG_RATE_SHARE: f64 = 0.5;
const BACKLOG_BURST_DURATION: Duration = Duration::from_millis(50);
/// The peak is that of the current and the previous period.
const PEAK_PERIOD: Duration = Duration::from_secs(30);

/// A token bucket that fills slowly with time and quickly with outcomes.
pub(super) struct ResendBudget {
    token_count: f64,
    refilled_at: MonotonicTime,
    congested_until: MonotonicTime,
}

impl Default for ResendBudget {
    fn default() -> Self {
        let origin = MonotonicTime(0);
        Self { token_count: BURST_COUNT, refilled_at: origin, congested_until: origin }
    }
}

impl ResendBudget {
    pub fn count_tokens(&mut self, now: MonotonicTime) -> usize {
        let elapsed = now.get_duration_since(self.refilled_at);
        let refilled = self.token_count + elapsed.as_secs_f64() * MIN_RESENDS_PER_SECOND;
        self.token_count = self.token_count.max(refilled.min(BURST_COUNT));
        self.refilled_at = self.refilled_at.max(now);
        self.token_count as usize
    }

    pub fn spend_tokens(&mut self, count: usize) {
        self.token_count -= count as f64;
    }

    pub fn is_congested(&self, now: MonotonicTime) -> bool {
        now < self.congested_until
    }

    pub fn record_congestion(&mut self, now: MonotonicTime) {
        self.congested_until = now + CONGESTION_PERIOD;
        self.token_count = self.token_count.min(BURST_COUNT);
    }

    pub fn record_outcome(
        &mut self,
        now: MonotonicTime,
        pending_count: usize,
        has_recent_overload: bool,
    ) {
        let earned_count = match (self.is_congested(now), has_recent_overload) {
            (true, _) => CONGESTED_RESENDS_PER_OUTCOME,
            (false, true) => OVERLOADED_RESENDS_PER_OUTCOME,
            (false, false) => RESENDS_PER_OUTCOME,
        };
        let limit = BURST_COUNT + pending_count as f64;
        self.token_count = limit.min(self.token_count + earned_count);
    }
}

/// Limits hedges: copies of a transaction that a validator may already have accepted. Unlike a
/// refused copy, each costs every validator bandwidth and a verification.
#[derive(Default)]
pub(super) struct HedgeBudget {
    spent_count: f64,
    repaid_at: MonotonicTime,
}

impl HedgeBudget {
    /// Returns the hedges that are allowed now, and the size of a full burst.
    pub fn count_tokens(&mut self, now: MonotonicTime, peak_rate: f64) -> (usize, usize) {
        self.repay_tokens(
            now.get_duration_since(self.repaid_at).as_secs_f64() * MIN_HEDGES_PER_SECOND,
        );
        self.repaid_at = self.repaid_at.max(now);
        let burst_count = (peak_rate * HEDGE_BURST_S).max(MIN_HEDGE_BURST_COUNT);
        ((burst_count - self.spent_count) as usize, burst_count as usize)
    }

    pub fn spend_tokens(&mut self, count: usize) {
        self.spent_count += count as f64;
    }

    pub fn record_outcome(&mut self) {
        self.repay_tokens(HEDGES_PER_OUTCOME);
    }

    fn repay_tokens(&mut self, count: f64) {
        self.spent_count = (self.spent_count - count).max(0.0);
    }
}

/// Paces the resends of old transactions, so that they leave the capacity to new ones.
#[derive(Default)]
pub(super) struct BacklogPacer {
    /// The end of the current second, and the new transactions in it.
    second: (MonotonicTime, u32),
    period_ends_at: MonotonicTime,
    peak_counts: [u32; 2],
    next_resend_at: MonotonicTime,
}

impl BacklogPacer {
    pub fn record_submission(&mut self, now: MonotonicTime) {
        if now >= self.period_ends_at {
            (self.period_ends_at, self.peak_counts) = (now + PEAK_PERIOD, [0, self.peak_counts[0]]);
        }
        if now >= self.second.0 {
            self.second = (now + Duration::from_secs(1), 0);
        }
        self.second.1 = self.second.1.saturating_add(1);
        self.peak_counts[0] = self.peak_counts[0].max(self.second.1);
    }

    /// Returns the most new transactions in a recent second.
    pub fn get_peak_rate(&self) -> f64 {
        f64::from(self.peak_counts[0].max(self.peak_counts[1]))
    }

    /// Returns whether a resend is allowed now, and counts it if so.
    pub fn take_token(&mut self, now: MonotonicTime) -> bool {
        let is_allowed = self.next_resend_at <= now + BACKLOG_BURST_DURATION;
        if is_allowed {
            let rate = (self.get_peak_rate() * BACKLOG_RATE_SHARE).max(MIN_RESENDS_PER_SECOND);
            self.next_resend_at =
                self.next_resend_at.max(now) + Duration::from_secs_f64(1.0 / rate);
        }
        is_allowed
    }
}
