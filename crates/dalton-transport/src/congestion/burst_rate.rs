//! A lower bound on a link's bandwidth, from how soon its bursts are acknowledged.
//!
//! A burst whose last acknowledgement arrives `t` later than a round trip after its first packet left
//! has passed the bottleneck within `t`. That shows a fast link without loading it.

use std::time::{Duration, Instant};

/// Exceeds the interval between paced packets.
const MAX_PACKET_GAP: Duration = Duration::from_millis(2);
const MAX_BURST_DURATION: Duration = Duration::from_millis(100);
/// Covers the error of the round trip, and bounds what the burst allowance of a shaper can feign.
const MIN_TRANSFER_TIME: Duration = Duration::from_millis(10);
const SAMPLE_LIFETIME: Duration = Duration::from_secs(1);

struct Burst {
    first_sent_at: Instant,
    last_sent_at: Instant,
    first_acked_at: Instant,
    acked_bytes: u64,
}

#[derive(Default)]
pub(crate) struct BurstRateEstimator {
    burst: Option<Burst>,
    /// In bytes per second, with the time of its measurement.
    max_rate: Option<(u64, Instant)>,
}

impl BurstRateEstimator {
    pub fn get_bytes_per_s(&self, now: Instant) -> u64 {
        self.max_rate.filter(|&(_, time)| now < time + SAMPLE_LIFETIME).map_or(0, |(rate, _)| rate)
    }

    pub fn record_ack(
        &mut self,
        now: Instant,
        sent_at: Instant,
        size_bytes: u64,
        base_round_trip: Duration,
    ) {
        self.burst.take_if(|burst| {
            sent_at > burst.last_sent_at + MAX_PACKET_GAP
                || sent_at > burst.first_sent_at + MAX_BURST_DURATION
                || sent_at < burst.first_sent_at
        });
        let burst = self.burst.get_or_insert(Burst {
            first_sent_at: sent_at,
            last_sent_at: sent_at,
            first_acked_at: now,
            acked_bytes: 0,
        });
        burst.last_sent_at = sent_at;
        burst.acked_bytes += size_bytes;
        let transfer_time = (now - burst.first_sent_at)
            .saturating_sub(base_round_trip)
            .max(now - burst.first_acked_at)
            .max(MIN_TRANSFER_TIME);
        let bytes_per_s = (burst.acked_bytes as f64 / transfer_time.as_secs_f64()) as u64;
        if bytes_per_s >= self.get_bytes_per_s(now) {
            self.max_rate = Some((bytes_per_s, now));
        }
    }
}
