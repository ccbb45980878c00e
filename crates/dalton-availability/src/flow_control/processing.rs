//! The rate at which the validators verify, execute and store this owner's batches.
//!
//! There is no limit until work waits for longer than a target. Then it is the rate at which the
//! batches commit, which under a backlog is this owner's share of the machines, times a gain that is
//! 1 at the target and falls as the wait grows. See `journal/overload-control.md`.

use std::time::Duration;

use dalton_types::{ChainContext, MonotonicTime};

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

#[derive(Debug, Default)]
pub struct ProcessingRate {
    /// Since the last update.
    committed_bytes: u64,
    committed_bytes_per_s: f64,
    was_above_target: bool,
    updated_at: MonotonicTime,
    /// When the backlog started, and when the delay was last above half of the target.
    backlog: Option<(MonotonicTime, MonotonicTime)>,
    limit_bytes_per_s: f64,
}

impl ProcessingRate {
    /// Returns `None` without a backlog.
    pub fn get_limit_bytes_per_s(&self) -> Option<f64> {
        self.backlog.map(|_| self.limit_bytes_per_s)
    }

    /// Records that an own batch was committed.
    pub fn record_commit(&mut self, size_bytes: u64) {
        self.committed_bytes += size_bytes;
    }

    /// Call this at each tick. `work_delay` is how long work waits for a thread or a disk.
    pub fn update_limit(
        &mut self,
        context: &ChainContext,
        now: MonotonicTime,
        work_delay: Duration,
    ) {
        let interval = Duration::from_millis(context.parameters.block_interval_ms);
        let target = MIN_TARGET_DELAY.max(interval + TARGET_MARGIN);
        let elapsed = now.get_duration_since(std::mem::replace(&mut self.updated_at, now));
        let averaging_s = AVERAGING_FACTOR * target.as_secs_f64();
        self.committed_bytes_per_s = (self.committed_bytes_per_s * averaging_s
            + std::mem::take(&mut self.committed_bytes) as f64)
            / (averaging_s + elapsed.as_secs_f64());
        let gain =
            (ZERO_GAIN_FACTOR - work_delay.div_duration_f64(target)) / (ZERO_GAIN_FACTOR - 1.0);
        self.limit_bytes_per_s = self.committed_bytes_per_s * gain.max(0.0)
            + MIN_CLUSTER_BYTES_PER_S / context.validators.get_count() as f64;

        // A single sample above the target can result from a pause of the process.
        let is_above_target = work_delay > target;
        if std::mem::replace(&mut self.was_above_target, is_above_target) && is_above_target {
            self.backlog.get_or_insert((now, now));
        }
        self.backlog.take_if(|(started_at, delayed_at)| {
            if work_delay > target / 2 {
                *delayed_at = now;
            }
            now > *delayed_at
                + delayed_at.get_duration_since(*started_at).min(MAX_RELEASE_FACTOR * target)
        });
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::ops::Range;

    use super::*;
    use crate::flow_control::{ChunkOutput, FlowController};
    use crate::testing::Harness;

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
        let (mut harness, mut flow) = (Harness::new(4), FlowController::default());
        // No peer receives chunks, so the links set no limit.
        (1..4).for_each(|peer| harness.change_status(peer, |it| it.is_catching_up = true));
        let (mut trace, mut waiting_bytes, mut unflushed_bytes) = (Trace::default(), 0, 0);
        // The arrival time, size and unprocessed size, and the commit time and size, of each batch.
        let mut queue = VecDeque::<(u64, u64, u64)>::new();
        let mut commits = VecDeque::<(u64, u64)>::new();
        for now_ms in 0..END_MS {
            let offered_bytes = CAPACITY_BYTES_PER_MS * get_load_percent(now_ms) / 100;
            harness.set_time(now_ms);
            let (now, env) = (harness.env.now.monotonic, &mut harness.env);
            let admitted_bytes =
                offered_bytes.min(flow.get_queue_limit(waiting_bytes, 0).free_bytes);
            waiting_bytes += admitted_bytes;
            let sent_bytes = waiting_bytes.min(flow.get_free_bytes(now));
            (waiting_bytes, unflushed_bytes) =
                (waiting_bytes - sent_bytes, unflushed_bytes + sent_bytes);
            flow.record_output(
                env,
                ChunkOutput { released_bytes: sent_bytes, sent_bytes, direct_chunk_count: 0 },
            );
            flow.handle_link_statuses(env, &[]);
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
                flow.processing.record_commit(size_bytes);
            }
            let delay_ms = queue.front().map_or(0, |batch| now_ms.saturating_sub(batch.0));
            if now_ms % 50 == 0 {
                flow.processing.update_limit(
                    &env.identity.context,
                    now,
                    Duration::from_millis(delay_ms),
                );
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
