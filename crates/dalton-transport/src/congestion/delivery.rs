//! What a path has lately delivered and lost.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::config::MIN_PACKET_BYTES;

/// A rate covers a round trip, and at least this.
const MIN_PERIOD: Duration = Duration::from_millis(100);
const SNAPSHOT_INTERVAL: Duration = Duration::from_millis(10);
const LOSS_SAMPLE_PACKET_COUNT: u64 = 50;
const MEAN_LOSS_PERIOD: Duration = Duration::from_millis(700);
const RANDOM_LOSS_PERIOD: Duration = Duration::from_secs(4);
/// The loss of one round trip is random up to this many standard deviations above the mean.
const RANDOM_LOSS_DEVIATION_COUNT: f64 = 4.0;

/// The sums since the start of the connection.
#[derive(Clone, Copy)]
pub(super) struct Totals {
    pub acked_at: Instant,
    /// When the newest acknowledged packet was sent.
    pub sent_at: Instant,
    pub acked_packet_count: u64,
    pub acked_bytes: u64,
    pub lost_bytes: u64,
}

impl Totals {
    fn get_loss_fraction_since(&self, start: &Self) -> f64 {
        let lost_bytes = self.lost_bytes - start.lost_bytes;
        lost_bytes as f64 / (lost_bytes + self.acked_bytes - start.acked_bytes).max(1) as f64
    }
}

pub(super) struct DeliveryMeter {
    pub totals: Totals,
    /// Oldest first. The first is the start of the period, so there is always one.
    snapshots: VecDeque<Totals>,
    loss_sample_start: Totals,
    /// Of the last two samples.
    loss_fractions: [f64; 2],
    mean_loss_fraction: f64,
    /// The mean while the path had no queue.
    random_loss_fraction: f64,
}

impl DeliveryMeter {
    pub fn new(now: Instant) -> Self {
        let (acked_packet_count, acked_bytes, lost_bytes) = (0, 0, 0);
        let totals =
            Totals { acked_at: now, sent_at: now, acked_packet_count, acked_bytes, lost_bytes };
        Self {
            totals,
            snapshots: VecDeque::from([totals]),
            loss_sample_start: totals,
            loss_fractions: [0.0; 2],
            mean_loss_fraction: 0.0,
            random_loss_fraction: 0.0,
        }
    }

    /// Call this once `totals` include an acknowledgement and the losses that it shows.
    pub fn advance_period(&mut self, now: Instant, round_trip: Duration) {
        let elapsed = now - std::mem::replace(&mut self.totals.acked_at, now);
        let (totals, period) = (self.totals, round_trip.max(MIN_PERIOD));
        while self.snapshots.get(1).is_some_and(|next| next.acked_at + period <= now) {
            self.snapshots.pop_front();
        }
        if self.snapshots.back().is_none_or(|last| last.acked_at + SNAPSHOT_INTERVAL <= now) {
            self.snapshots.push_back(totals);
        }
        let weight = elapsed.div_duration_f64(elapsed + MEAN_LOSS_PERIOD);
        self.mean_loss_fraction +=
            weight * (self.get_current_loss_fraction() - self.mean_loss_fraction);
        let start = self.loss_sample_start;
        let packet_count = totals.acked_packet_count - start.acked_packet_count
            + (totals.lost_bytes - start.lost_bytes) / u64::from(MIN_PACKET_BYTES);
        if start.acked_at + period <= now && packet_count >= LOSS_SAMPLE_PACKET_COUNT {
            self.loss_fractions = [self.loss_fractions[1], totals.get_loss_fraction_since(&start)];
            self.loss_sample_start = totals;
        }
    }

    /// The link may have been idle before `busy_since`, so that time counts only for the least period.
    pub fn get_bytes_per_s(&self, busy_since: Option<Instant>) -> f64 {
        let end = &self.totals;
        let idle_count = self.snapshots.partition_point(|snapshot| {
            Some(snapshot.acked_at) <= busy_since && snapshot.acked_at + MIN_PERIOD <= end.acked_at
        });
        let start = &self.snapshots[idle_count.saturating_sub(1)];
        // The reverse path can deliver acknowledgements faster than their packets were sent.
        let duration = (end.acked_at - start.acked_at).max(end.sent_at - start.sent_at);
        (end.acked_bytes - start.acked_bytes) as f64 / duration.max(MIN_PERIOD).as_secs_f64()
    }

    /// Excludes the loss so far from the samples, because a full queue explains it.
    pub fn restart_loss_samples(&mut self) {
        (self.loss_sample_start, self.loss_fractions) = (self.totals, [0.0; 2]);
    }

    /// Returns the loss within the period of the rate.
    pub fn get_current_loss_fraction(&self) -> f64 {
        self.totals.get_loss_fraction_since(&self.snapshots[0])
    }

    /// Call this for each acknowledgement that shows no congestion, `elapsed` after the previous one.
    pub fn record_random_loss(&mut self, elapsed: Duration) {
        let weight = elapsed.div_duration_f64(elapsed + RANDOM_LOSS_PERIOD);
        self.random_loss_fraction +=
            weight * (self.get_current_loss_fraction() - self.random_loss_fraction);
    }

    /// Returns the current loss, less what the path's random loss explains.
    pub fn get_excess_loss_fraction(&self) -> f64 {
        let (start, end) = (&self.snapshots[0], &self.totals);
        let byte_count = end.acked_bytes + end.lost_bytes - start.acked_bytes - start.lost_bytes;
        let packet_count = (byte_count as f64 / f64::from(MIN_PACKET_BYTES)).max(1.0);
        let deviation = (self.random_loss_fraction / packet_count).sqrt();
        self.get_current_loss_fraction()
            - (self.random_loss_fraction + RANDOM_LOSS_DEVIATION_COUNT * deviation)
    }

    pub fn get_mean_loss_fraction(&self) -> f64 {
        self.mean_loss_fraction
    }

    /// Returns the loss of two successive samples, which one burst of loss does not raise.
    pub fn get_sustained_loss_fraction(&self) -> f64 {
        self.loss_fractions[0].min(self.loss_fractions[1])
    }
}
