//! The limit on the rate at which this validator admits ordinary transactions.
//!
//! The input is a queue delay: how long admitted work waits for a resource. There is no limit until
//! it exceeds a target. Then the limit is the rate at which this validator's batches commit, which
//! under a backlog is its share of the capacity, times a gain that is 1 at the target and falls as
//! the delay grows. The target keeps the bottleneck busy, and the gain drains anything beyond it.
//! See `journal/overload-control.md`.

use std::time::Duration;

use dalton_types::{ChainContext, MAX_TRANSACTION_BYTES, MonotonicTime};

use crate::account_shares::Headroom;

/// Batches arrive together once per block interval, so a delay of one interval is no backlog. The
/// target exceeds that by this margin, in which batches accumulate for verification.
const TARGET_MARGIN: Duration = Duration::from_millis(50);
/// The feedback delay does not shrink with the block interval.
const MIN_TARGET_DELAY: Duration = Duration::from_millis(200);
/// The gain is zero at this multiple of the target delay. At 2 the rate oscillates.
const ZERO_GAIN_FACTOR: f64 = 4.0;
/// The time constant of the average commit rate, as a multiple of the target delay.
const AVERAGING_FACTOR: f64 = 2.5;
/// The limit ends once the delay has been under half of the target for as long as the backlog
/// lasted, or for this multiple of the target delay.
const MAX_RELEASE_FACTOR: u32 = 6;
/// Divided among the validators and added to each limit, so that their shares converge.
const MIN_CLUSTER_BYTES_PER_S: f64 = 256_000.0;

#[derive(Debug)]
struct Limit {
    started_at: MonotonicTime,
    /// When the delay was last above half of the target.
    backlogged_at: MonotonicTime,
    burst_bytes: f64,
    /// Negative after transactions that the limit does not apply to.
    token_bytes: f64,
}

#[derive(Debug, Default)]
pub struct RateLimiter {
    target_delay: Duration,
    min_bytes_per_s: f64,
    committed_bytes_per_s: f64,
    was_above_target: bool,
    updated_at: MonotonicTime,
    limit: Option<Limit>,
}

impl RateLimiter {
    pub fn set_context(&mut self, context: &ChainContext) {
        let interval = Duration::from_millis(context.parameters.block_interval_ms);
        self.target_delay = MIN_TARGET_DELAY.max(interval + TARGET_MARGIN);
        self.min_bytes_per_s = MIN_CLUSTER_BYTES_PER_S / context.validators.get_count() as f64;
    }

    /// Returns the bytes that may be admitted now, or `None` if there is no limit.
    pub fn get_allowance_bytes(&self) -> Option<u64> {
        self.limit.as_ref().map(|limit| limit.token_bytes as u64)
    }

    /// Returns `None` if there is no limit.
    pub fn get_headroom(&self) -> Option<Headroom> {
        let Limit { token_bytes, burst_bytes, .. } = *self.limit.as_ref()?;
        Some(Headroom { free_bytes: token_bytes as u64, capacity_bytes: burst_bytes as u64 })
    }

    pub fn record_admission(&mut self, size_bytes: u64) {
        if let Some(limit) = &mut self.limit {
            limit.token_bytes -= size_bytes as f64;
        }
    }

    /// Records that an own batch was committed.
    pub fn record_commit(&mut self, size_bytes: u64) {
        self.committed_bytes_per_s += size_bytes as f64 / self.get_averaging_time_s();
    }

    /// Must be called several times per target delay.
    pub fn update_limit(&mut self, now: MonotonicTime, queue_delay: Duration) {
        let (target_delay, target_s) = (self.target_delay, self.target_delay.as_secs_f64());
        let updated_at = std::mem::replace(&mut self.updated_at, now);
        let elapsed_s = now.get_duration_since(updated_at).as_secs_f64();
        self.committed_bytes_per_s /= 1.0 + elapsed_s / self.get_averaging_time_s();

        // A single sample above the target can result from a pause of the process.
        let is_above_target = queue_delay > target_delay;
        if std::mem::replace(&mut self.was_above_target, is_above_target) && is_above_target {
            self.limit.get_or_insert(Limit {
                started_at: now,
                backlogged_at: now,
                burst_bytes: 0.0,
                // A full bucket, so that a short backlog causes no refusal.
                token_bytes: f64::INFINITY,
            });
        }
        let Some(limit) = &mut self.limit else { return };
        if queue_delay > target_delay / 2 {
            limit.backlogged_at = now;
        }
        let gain =
            (ZERO_GAIN_FACTOR - queue_delay.as_secs_f64() / target_s) / (ZERO_GAIN_FACTOR - 1.0);
        let bytes_per_s = self.min_bytes_per_s + self.committed_bytes_per_s * gain.max(0.0);
        let burst_bytes = bytes_per_s * target_s + MAX_TRANSACTION_BYTES as f64;
        limit.burst_bytes = burst_bytes;
        limit.token_bytes =
            (limit.token_bytes + bytes_per_s * elapsed_s).clamp(-burst_bytes, burst_bytes);

        let backlog_duration = limit.backlogged_at.get_duration_since(limit.started_at);
        if now > limit.backlogged_at + backlog_duration.min(MAX_RELEASE_FACTOR * target_delay) {
            self.limit = None;
        }
    }

    fn get_averaging_time_s(&self) -> f64 {
        AVERAGING_FACTOR * self.target_delay.as_secs_f64()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::ops::Range;

    use dalton_types::testing::TestChain;

    use super::*;

    const CAPACITY_BYTES_PER_MS: u64 = 10_000;
    const END_MS: u64 = 30_000;

    /// One element per millisecond.
    #[derive(Default)]
    struct Trace {
        processed_bytes: Vec<u64>,
        refused_bytes: Vec<u64>,
        delays_ms: Vec<u64>,
    }

    fn select_values(values: &[u64], period_ms: Range<usize>) -> impl Iterator<Item = u64> {
        values[period_ms].iter().copied()
    }

    /// Models batches that are flushed every 150 ms, reach one queue 100 ms later, and commit
    /// 250 ms after leaving it. Nothing commits within `outage_ms`, or leaves the queue within
    /// `pause_ms`.
    fn run_model(
        get_load_percent: impl Fn(u64) -> u64,
        outage_ms: Range<u64>,
        pause_ms: Range<u64>,
    ) -> Trace {
        let (mut limiter, mut trace, mut unflushed_bytes) =
            (RateLimiter::default(), Trace::default(), 0);
        limiter.set_context(&TestChain::new(&[1; 4], 1).context);
        // The arrival time, size and unprocessed size, and the commit time and size, of each batch.
        let mut queue = VecDeque::<(u64, u64, u64)>::new();
        let mut commits = VecDeque::<(u64, u64)>::new();
        for now_ms in 0..END_MS {
            let offered_bytes = CAPACITY_BYTES_PER_MS * get_load_percent(now_ms) / 100;
            let admitted_bytes = offered_bytes.min(limiter.get_allowance_bytes().unwrap_or(!0));
            limiter.record_admission(admitted_bytes);
            unflushed_bytes += admitted_bytes;
            if now_ms % 150 == 0 {
                queue.push_back((
                    now_ms + 100,
                    unflushed_bytes,
                    std::mem::take(&mut unflushed_bytes),
                ));
            }
            let mut processed_bytes = 0;
            if let Some((arrival_ms, size_bytes, remaining_bytes)) = queue.front_mut()
                && *arrival_ms <= now_ms
                && !pause_ms.contains(&now_ms)
            {
                processed_bytes = CAPACITY_BYTES_PER_MS.min(*remaining_bytes);
                *remaining_bytes -= processed_bytes;
                if *remaining_bytes == 0 {
                    commits.push_back((now_ms + 250, *size_bytes));
                    queue.pop_front();
                }
            }
            while let Some((_, size_bytes)) =
                commits.pop_front_if(|commit| commit.0 <= now_ms && !outage_ms.contains(&now_ms))
            {
                limiter.record_commit(size_bytes);
            }
            let delay_ms = queue.front().map_or(0, |batch| now_ms.saturating_sub(batch.0));
            if now_ms % 50 == 0 {
                let now = MonotonicTime(now_ms * 1_000_000);
                limiter.update_limit(now, Duration::from_millis(delay_ms));
            }
            trace.processed_bytes.push(processed_bytes);
            trace.refused_bytes.push(offered_bytes - admitted_bytes);
            trace.delays_ms.push(delay_ms);
        }
        trace
    }

    #[test]
    fn overload_keeps_the_bottleneck_busy_with_a_short_queue() {
        for load_percent in [110, 200, 1000] {
            let get_load_percent =
                |now_ms| if (2000..25_000).contains(&now_ms) { load_percent } else { 40 };
            let trace = run_model(get_load_percent, 0..0, 0..0);
            let processed_bytes: u64 = select_values(&trace.processed_bytes, 3000..25_000).sum();
            let utilization_percent = 100 * processed_bytes / (22_000 * CAPACITY_BYTES_PER_MS);
            assert!(utilization_percent >= 95, "{utilization_percent}% at {load_percent}% load");
            let max_delay_ms = select_values(&trace.delays_ms, 15_000..25_000).max().unwrap();
            assert!(max_delay_ms <= 400, "{max_delay_ms} ms at {load_percent}% load");
            assert_eq!(select_values(&trace.refused_bytes, 25_200..30_000).sum::<u64>(), 0);
            assert!(select_values(&trace.delays_ms, 26_000..30_000).all(|delay_ms| delay_ms < 100));
        }
    }

    #[test]
    fn a_burst_within_capacity_is_not_refused_even_after_an_overload() {
        let get_load_percent = |now_ms| match now_ms {
            0..5000 => 200,
            8000..11_000 => 95,
            _ => 19,
        };
        let trace = run_model(get_load_percent, 0..0, 0..0);
        assert!(select_values(&trace.refused_bytes, 0..5000).sum::<u64>() > 0);
        assert_eq!(select_values(&trace.refused_bytes, 6000..30_000).sum::<u64>(), 0);
    }

    #[test]
    fn a_leader_that_withholds_commits_causes_no_refusal() {
        let trace = run_model(|_| 95, 5000..15_000, 0..0);
        assert_eq!(trace.refused_bytes.iter().sum::<u64>(), 0);
    }

    #[test]
    fn the_limit_ends_soon_after_a_pause() {
        let trace = run_model(|_| 50, 0..0, 5000..6000);
        assert!(select_values(&trace.refused_bytes, 5000..6000).sum::<u64>() > 0);
        assert_eq!(select_values(&trace.refused_bytes, 7500..30_000).sum::<u64>(), 0);
    }
}
