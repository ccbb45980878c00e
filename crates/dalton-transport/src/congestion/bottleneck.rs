//! The rate of a bottleneck whose queue overflows, and the pacing limit that follows from it.
//!
//! The windows need several round trips to find that rate, and urgent packets are lost meanwhile.
//! The limit applies at the first report of heavy loss behind a queue.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::{HEAVY_LOSS_FRACTION, LONG_QUEUE_DELAY, MIN_LOSSY_BYTES_PER_S};

const MIN_SAMPLE_DURATION: Duration = Duration::from_millis(100);
/// The highest rate of this many samples counts, because the link may be idle in some.
const SAMPLE_COUNT: usize = 4;
/// A link that sent less than this multiple of that rate loses packets to other traffic.
const MIN_OVERLOAD_FACTOR: f64 = 1.3;
/// The rest of the rate drains the queue.
const PACING_FRACTION: f64 = 0.92;
/// The limit ends this long after the last overflow.
const LIMIT_LIFETIME: Duration = Duration::from_secs(3);
/// Applies per round in which the limit delays data and the path has no queue.
const GROWTH_FACTOR: f64 = 1.02;
/// A delivery rate this far above the highest one behind a queue shows that the bottleneck is gone.
const REPAIRED_RATE_FACTOR: f64 = 1.1;

#[derive(Clone, Copy)]
struct DeliverySample {
    started_at: Instant,
    /// The send time of the packet that was acknowledged at `started_at`.
    first_sent_at: Instant,
    send_duration: Duration,
    acked_bytes: u64,
    lost_bytes: u64,
    bytes_per_s: f64,
}

struct RateLimit {
    bytes_per_s: f64,
    set_at: Instant,
}

#[derive(Default)]
pub(super) struct BottleneckEstimator {
    /// Newest first. The first is incomplete, and has no rate.
    samples: VecDeque<DeliverySample>,
    limit: Option<RateLimit>,
    /// The highest delivery rate of a round with a queue, since the last heavy loss.
    congested_bytes_per_s: Option<f64>,
}

impl BottleneckEstimator {
    pub fn get_rate_limit(&self) -> Option<f64> {
        self.limit.as_ref().map(|limit| limit.bytes_per_s)
    }

    pub fn get_delivery_rate(&self) -> f64 {
        self.samples.iter().map(|sample| sample.bytes_per_s).fold(0.0, f64::max)
    }

    /// With `has_heavy_loss`, the bottleneck may have become slower than its earlier rates.
    pub fn record_congestion(&mut self, has_heavy_loss: bool) {
        let previous = self.congested_bytes_per_s.filter(|_| !has_heavy_loss).unwrap_or(0.0);
        // One sample can be too high, if a queue on the reverse path has delayed acknowledgements.
        let pairs = self.samples.iter().zip(self.samples.iter().skip(1));
        let rates = pairs.map(|(later, earlier)| later.bytes_per_s.min(earlier.bytes_per_s));
        self.congested_bytes_per_s =
            Some(rates.fold(previous, f64::max)).filter(|&rate| rate > 0.0);
    }

    /// Returns whether the bottleneck was slower than the smallest windows send.
    pub fn is_below_min_rate(&self) -> bool {
        self.congested_bytes_per_s.is_some_and(|bytes_per_s| bytes_per_s < MIN_LOSSY_BYTES_PER_S)
    }

    pub fn exceeds_congested_rate(&self) -> bool {
        self.congested_bytes_per_s.is_some_and(|bytes_per_s| {
            self.get_delivery_rate() > REPAIRED_RATE_FACTOR * bytes_per_s
        })
    }

    pub fn record_ack(&mut self, now: Instant, sent_at: Instant, size_bytes: u64) {
        if let Some(sample) = self.samples.front_mut() {
            sample.acked_bytes += size_bytes;
            sample.send_duration = sample.send_duration.max(sent_at - sample.first_sent_at);
            if now < sample.started_at + MIN_SAMPLE_DURATION {
                return;
            }
            // The reverse path can deliver acknowledgements faster than their packets were sent.
            let duration = (now - sample.started_at).max(sample.send_duration);
            sample.bytes_per_s = sample.acked_bytes as f64 / duration.as_secs_f64();
            if let Some(limit) = &mut self.limit {
                limit.bytes_per_s = limit.bytes_per_s.max(PACING_FRACTION * sample.bytes_per_s);
            }
        }
        self.samples.push_front(DeliverySample {
            started_at: now,
            first_sent_at: sent_at,
            send_duration: Duration::ZERO,
            acked_bytes: 0,
            lost_bytes: 0,
            bytes_per_s: 0.0,
        });
        self.samples.truncate(1 + SAMPLE_COUNT);
    }

    /// Returns whether the loss of packets up to `sent_at` has set a new limit.
    pub fn record_loss(
        &mut self,
        now: Instant,
        sent_at: Instant,
        lost_bytes: u64,
        queue_delay: Duration,
    ) -> bool {
        let Some(sample) = self.samples.front_mut() else { return false };
        if self.limit.as_ref().is_some_and(|limit| sent_at <= limit.set_at) {
            return false;
        }
        sample.lost_bytes += lost_bytes;
        let recent = self.samples.iter().take(2);
        let lost_bytes: u64 = recent.clone().map(|sample| sample.lost_bytes).sum();
        let acked_bytes: u64 = recent.clone().map(|sample| sample.acked_bytes).sum();
        let send_duration: Duration = recent.map(|sample| sample.send_duration).sum();
        let sent_bytes = (lost_bytes + acked_bytes) as f64;
        let bytes_per_s = self.get_delivery_rate();
        // A light load is not the cause of its losses.
        let is_overflow = queue_delay > LONG_QUEUE_DELAY
            && bytes_per_s >= MIN_LOSSY_BYTES_PER_S
            && lost_bytes as f64 > HEAVY_LOSS_FRACTION * sent_bytes
            && sent_bytes > MIN_OVERLOAD_FACTOR * bytes_per_s * send_duration.as_secs_f64();
        if is_overflow {
            self.record_congestion(true);
            self.limit =
                Some(RateLimit { bytes_per_s: PACING_FRACTION * bytes_per_s, set_at: now });
        }
        is_overflow
    }

    pub fn finish_round(&mut self, now: Instant, queue_delay: Duration, is_limiting: bool) {
        self.limit.take_if(|limit| now >= limit.set_at + LIMIT_LIFETIME);
        if let Some(limit) = &mut self.limit
            && is_limiting
            && queue_delay < LONG_QUEUE_DELAY / 2
        {
            limit.bytes_per_s *= GROWTH_FACTOR;
        }
    }
}
