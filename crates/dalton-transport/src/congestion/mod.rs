//! Congestion control for traffic that is usually far below the link's capacity, and must not wait
//! when it grows suddenly or meets random loss.
//!
//! Without a sign of congestion, a window rests at a floor rate times the round trip, used or not.
//! The signs are a queue on the path and heavy loss. Both are judged once per round trip.
//!
//! QUIC's own window is unlimited, and [`Observer`] only feeds this controller. The sender applies
//! the windows before it hands data to QUIC, so that it chooses what is sent first, and so that
//! pings are never blocked. See `journal/quic-transport.md`.

mod bottleneck;
mod observer;
mod window;

use std::sync::Arc;
use std::time::{Duration, Instant};

use dalton_types::Priority;
use parking_lot::Mutex;
use quinn_proto::Connection;

use self::bottleneck::BottleneckEstimator;
use self::observer::Observer;
pub(crate) use self::observer::ObserverFactory;
use self::window::{
    BULK_SETTINGS, EMPTY_QUEUE_DELAY, MAX_WINDOW_BYTES, MIN_WINDOW_BYTES, Window, create_windows,
};
use crate::black_hole::BlackHoleDetector;
use crate::config::MIN_PACKET_BYTES;

/// QUIC's default, for which an acknowledged packet can still count as in flight.
const MAX_ACK_DELAY: Duration = Duration::from_millis(25);
const MEAN_ACK_DELAY: Duration = Duration::from_millis(8);
/// A window that meets a queue shrinks at least to this fraction.
const MAX_DRAIN_FACTOR: f64 = 0.95;
/// Covers the heaviest owner, and the fetches that faulty owners can force at a cutoff.
const FLOOR_BYTES_PER_S: f64 = 12.5e6;
/// A delay alone takes no link below this rate, because it may not be the link's own queue.
const MIN_BYTES_PER_S: f64 = 250e3;
const MIN_LOSSY_BYTES_PER_S: f64 = 50e3;
/// What `Control` may send beyond the window of `Datagram`.
const MAX_CONTROL_ALLOWANCE_BYTES: f64 = 16e3;

const LONG_QUEUE_DELAY: Duration = Duration::from_millis(50);
/// A smaller change of the round trip is noise.
const DELAY_TOLERANCE: Duration = Duration::from_millis(2);
/// A delay that stays constant for this long belongs to the route.
const CONSTANT_DURATION: Duration = Duration::from_millis(1500);
/// A full queue has a constant delay too, but drops packets. Its links drain it within this time.
const LOSSY_CONSTANT_DURATION: Duration = Duration::from_secs(4);
/// The base round trip is the minimum of the current and the previous such interval.
const BASE_INTERVAL: Duration = Duration::from_secs(8);
/// Windows drain the whole queue in this first part of each, so that none becomes part of the base.
const FULL_DRAIN_PERIOD: Duration = Duration::from_secs(2);
const MIN_ROUND_DURATION: Duration = Duration::from_millis(100);

const HEAVY_LOSS_FRACTION: f64 = 0.15;
/// Above this loss, no window stays above its floor.
const LIGHT_LOSS_FRACTION: f64 = 0.02;
const LOSS_SAMPLE_PACKET_COUNT: u64 = 50;
const LOSS_DECREASE_FACTOR: f64 = 0.7;
const OVERFLOW_BULK_FRACTION: f64 = 0.75;
const LOSS_MEMORY: Duration = Duration::from_secs(30);

/// QUIC keeps a record of each packet until a later one is acknowledged. These two limits bound
/// that memory, also against a peer that withholds acknowledgements on purpose.
const MAX_UNACKED_DURATION: Duration = Duration::from_secs(600);
const MAX_IN_FLIGHT_BYTES: u64 = 64 << 20;

#[derive(Default)]
struct LossSample {
    acked_packet_count: u64,
    acked_bytes: u64,
    lost_bytes: u64,
}

pub(crate) struct CongestionController {
    /// For `Bulk`, and for the other priorities.
    windows: [Window; 2],
    in_flight_bytes: u64,
    /// The part of `in_flight_bytes` that was sent into an outage.
    abandoned_bytes: u64,
    /// Packets sent earlier say nothing about the present windows and path.
    measured_from: Instant,
    base_round_trip: Duration,
    /// The minimum of the last completed round.
    round_trip: Duration,
    latest_round_trip: Duration,
    /// The least that the latest acknowledged packet can have taken, without smoothing.
    raw_round_trip: Duration,
    bottleneck: BottleneckEstimator,
    round_started_at: Instant,
    round_min_round_trip: Duration,
    round_peak_bytes: u64,
    /// What the priorities other than `Bulk` have sent in this round.
    round_live_bytes: usize,
    /// The sum and count of the round trips in this round.
    round_samples: (Duration, u32),
    is_round_complete: bool,
    /// The first round trip of the latest run of equal ones, and its time.
    constant_run: (Duration, Instant),
    base_interval_started_at: Instant,
    base_interval_min_round_trip: Duration,
    pub black_hole: BlackHoleDetector,
    loss_sample: LossSample,
    /// Of the last completed sample.
    loss_fraction: f64,
    last_loss_at: Option<Instant>,
    last_outage_at: Option<Instant>,
    /// Whether loss stayed heavy although the windows could shrink no further.
    is_loss_unavoidable: bool,
    has_new_ack: bool,
    /// When the latest acknowledged packet was sent.
    acked_until: Instant,
}

impl CongestionController {
    fn new(now: Instant, round_trip: Duration) -> Self {
        let mut controller = Self {
            windows: create_windows(),
            in_flight_bytes: 0,
            abandoned_bytes: 0,
            measured_from: now,
            base_round_trip: round_trip,
            round_trip,
            latest_round_trip: round_trip,
            raw_round_trip: round_trip,
            bottleneck: BottleneckEstimator::default(),
            round_started_at: now,
            round_min_round_trip: Duration::MAX,
            round_peak_bytes: 0,
            round_live_bytes: 0,
            round_samples: Default::default(),
            is_round_complete: false,
            constant_run: (round_trip, now),
            base_interval_started_at: now,
            base_interval_min_round_trip: round_trip,
            black_hole: BlackHoleDetector::default(),
            loss_sample: LossSample::default(),
            loss_fraction: 0.0,
            last_loss_at: None,
            last_outage_at: None,
            is_loss_unavoidable: false,
            has_new_ack: false,
            acked_until: now,
        };
        controller.set_base_round_trip(round_trip);
        controller
    }

    /// Returns the controller of `connection`, restarted from the round trip of its handshake.
    pub fn attach_to(connection: &Connection, now: Instant) -> Arc<Mutex<Self>> {
        let observer = connection.congestion_state().clone_box().into_any().downcast::<Observer>();
        let controller = observer.expect("every connection has an Observer").0;
        *controller.lock() = Self::new(now, connection.rtt());
        controller
    }

    pub fn get_base_round_trip(&self) -> Duration {
        self.base_round_trip
    }

    pub fn get_queue_delay(&self) -> Duration {
        self.latest_round_trip.max(self.raw_round_trip).saturating_sub(self.base_round_trip)
    }

    pub fn has_too_many_unacked_packets(&self, now: Instant) -> bool {
        now - self.acked_until >= MAX_UNACKED_DURATION || self.in_flight_bytes > MAX_IN_FLIGHT_BYTES
    }

    pub fn has_recent_loss(&self, now: Instant) -> bool {
        self.last_loss_at.max(self.last_outage_at).is_some_and(|time| now - time < LOSS_MEMORY)
    }

    pub fn get_window_space(&self, priority: Priority) -> usize {
        (self.get_window_bytes(priority) as u64).saturating_sub(self.get_used_bytes()) as usize
    }

    /// Returns the bytes per second that spread the window over most of a round trip.
    pub fn get_pacing_rate(&self, priority: Priority) -> f64 {
        let interval = self.round_trip + Duration::from_millis(10);
        let bytes_per_s = 1.25 * self.get_window_bytes(priority) / interval.as_secs_f64();
        bytes_per_s.min(self.bottleneck.get_rate_limit().unwrap_or(f64::MAX))
    }

    /// Returns whether this link has lately overflowed a queue on its path.
    pub fn is_saturated(&self) -> bool {
        self.bottleneck.get_rate_limit().is_some()
    }

    pub fn record_live_bytes(&mut self, byte_count: usize) {
        self.round_live_bytes += byte_count;
    }

    pub fn record_backlog(&mut self, priority: Priority) {
        self.windows[usize::from(priority != Priority::Bulk)].is_limiting = true;
    }

    /// Excludes an outage that has just ended from the windows and from all measurements.
    pub fn abandon_packets_in_flight(&mut self, now: Instant) {
        self.abandoned_bytes = self.in_flight_bytes;
        self.last_outage_at = Some(now);
        self.measured_from = now;
        self.start_round(now);
    }

    /// Returns whether a packet was acknowledged since the last call, and adapts the windows.
    pub fn process_acks(&mut self, now: Instant) -> bool {
        if self.is_round_complete && now - self.round_started_at >= MIN_ROUND_DURATION {
            self.finish_round(now);
            self.reserve_bulk_share(now);
            self.start_round(now);
        }
        std::mem::take(&mut self.has_new_ack)
    }

    fn record_overflow(&mut self, now: Instant, sent_at: Instant, lost_bytes: u64) {
        if self.bottleneck.record_loss(now, sent_at, lost_bytes, self.get_queue_delay()) {
            // The windows must not react to the same losses.
            (self.loss_sample, self.measured_from) = (LossSample::default(), now);
            self.start_round(now);
            // `Bulk` yields at once, because other links may share the queue.
            let round_trip = self.base_round_trip + MAX_ACK_DELAY;
            let max_bytes = OVERFLOW_BULK_FRACTION
                * self.bottleneck.get_delivery_rate()
                * round_trip.as_secs_f64();
            let [bulk, _] = &mut self.windows;
            bulk.size_bytes = bulk.size_bytes.min(max_bytes).max(MIN_WINDOW_BYTES);
            bulk.slow_round_count = BULK_SETTINGS.slow_round_count;
        }
    }

    fn has_loss_within(&self, now: Instant, duration: Duration) -> bool {
        self.last_loss_at.is_some_and(|lost_at| now - lost_at < duration)
    }

    fn has_loss_ended(&self, now: Instant) -> bool {
        !self.has_loss_within(now, 2 * self.round_trip.max(MIN_ROUND_DURATION))
    }

    fn get_used_bytes(&self) -> u64 {
        self.in_flight_bytes.saturating_sub(self.abandoned_bytes)
    }

    /// A more urgent priority has a larger window, so a less urgent one cannot fill it.
    fn get_window_bytes(&self, priority: Priority) -> f64 {
        let [bulk_bytes, datagram_bytes] = self.windows.map(|window| window.size_bytes);
        let datagram_bytes = datagram_bytes.max(1.25 * bulk_bytes);
        match priority {
            Priority::Bulk => bulk_bytes,
            Priority::Datagram | Priority::UrgentDatagram => datagram_bytes,
            Priority::Control => {
                datagram_bytes + MAX_CONTROL_ALLOWANCE_BYTES.min(datagram_bytes / 2.0)
            }
        }
    }

    fn start_round(&mut self, now: Instant) {
        (self.round_started_at, self.round_min_round_trip) = (now, Duration::MAX);
        (self.round_samples, self.round_live_bytes) = Default::default();
        (self.round_peak_bytes, self.is_round_complete) = (self.get_used_bytes(), false);
        self.windows.iter_mut().for_each(|window| window.is_limiting = false);
    }

    fn finish_round(&mut self, now: Instant) {
        let previous_round_trip =
            std::mem::replace(&mut self.round_trip, self.round_min_round_trip);
        let losses = self.finish_loss_sample(now);
        self.update_base_round_trip(now, previous_round_trip);
        let queue_delay = self.round_trip.saturating_sub(self.base_round_trip);
        let mean_round_trip = self.round_samples.0 / self.round_samples.1;
        let mean_queue_delay = mean_round_trip.saturating_sub(self.base_round_trip);
        let previous_queue_delay = previous_round_trip.saturating_sub(self.base_round_trip);
        let is_limiting = self.windows.iter().any(|window| window.is_limiting);
        self.bottleneck.finish_round(
            now,
            mean_queue_delay.max(self.get_queue_delay()),
            is_limiting,
        );
        // Without a queue, a single sample of heavy loss may be a burst of random loss.
        let has_heavy_loss = losses.is_some_and(|[previous, latest]| {
            latest > HEAVY_LOSS_FRACTION
                && (previous > HEAVY_LOSS_FRACTION || queue_delay > LONG_QUEUE_DELAY)
        });
        // One round with a long delay may be a longer route or a stalled host.
        let is_queue_growing = previous_queue_delay > LONG_QUEUE_DELAY
            && queue_delay > previous_queue_delay + DELAY_TOLERANCE;
        let is_queue_full = queue_delay.min(previous_queue_delay) > LONG_QUEUE_DELAY
            && self.loss_fraction > LIGHT_LOSS_FRACTION;
        let max_mean_delay = match self.loss_fraction > LIGHT_LOSS_FRACTION {
            true => LONG_QUEUE_DELAY / 2,
            false => LONG_QUEUE_DELAY,
        };
        let is_queue_draining = queue_delay < previous_queue_delay.mul_f64(0.75);
        // This empties the queue, so that the base round trip is measured again.
        let drain_factor =
            0.9 * self.base_round_trip.div_duration_f64(mean_round_trip.max(self.round_trip));
        let min_bytes = self.round_trip.as_secs_f64()
            * match self.has_loss_within(now, LOSS_MEMORY) {
                true => MIN_LOSSY_BYTES_PER_S,
                false => MIN_BYTES_PER_S,
            };
        let has_queue = mean_queue_delay > EMPTY_QUEUE_DELAY;
        let is_faster = !has_queue
            && !self.has_loss_within(now, now - self.round_started_at)
            && self.bottleneck.exceeds_congested_rate();
        // Even the smallest windows kept that queue full, and it may have become part of the base.
        let has_queue_ended = self.is_loss_unavoidable
            && self.bottleneck.is_below_min_rate()
            && self.raw_round_trip + MAX_ACK_DELAY + LONG_QUEUE_DELAY < previous_round_trip;
        if has_heavy_loss || (is_limiting && has_queue) {
            self.bottleneck.record_congestion(has_heavy_loss);
        }
        let has_loss_ended =
            self.is_loss_unavoidable && !has_heavy_loss && self.has_loss_ended(now);
        if has_loss_ended || (is_limiting && (is_faster || has_queue_ended)) {
            // No window ended that loss or queue, so the path has changed.
            (self.windows, self.bottleneck) = (create_windows(), BottleneckEstimator::default());
            (self.loss_sample, self.loss_fraction, self.is_loss_unavoidable) = Default::default();
            return self.set_base_round_trip(self.base_round_trip);
        }
        if has_heavy_loss {
            self.is_loss_unavoidable =
                self.windows[0].size_bytes <= 1.25 * min_bytes.max(MIN_WINDOW_BYTES);
        }
        let may_retain_queue = !self.windows[1].is_limiting
            && now >= self.base_interval_started_at + FULL_DRAIN_PERIOD;
        let previous_datagram_bytes = self.windows[1].size_bytes;
        let has_loss = self.has_loss_within(now, LOSS_MEMORY);
        for window in &mut self.windows {
            if window.settings.requires_loss && !has_loss && window.size_bytes <= window.floor_bytes
            {
                window.size_bytes = window.floor_bytes.min(2.0 * window.size_bytes);
                if has_queue || window.size_bytes < window.floor_bytes {
                    continue;
                }
            }
            let is_queue_long =
                queue_delay > window.settings.max_queue_delay || mean_queue_delay > max_mean_delay;
            let factor = if has_heavy_loss {
                LOSS_DECREASE_FACTOR.min(1.0 - self.loss_fraction)
            } else if (window.is_limiting || is_queue_full) && is_queue_long && !is_queue_draining {
                window.slow_round_count = window.settings.slow_round_count;
                // A queue on the reverse path delays acknowledgements too, and no window drains it.
                let used_bytes = window.size_bytes.min(self.round_peak_bytes as f64);
                let delay = self.base_round_trip
                    + MEAN_ACK_DELAY
                    + window.settings.retained_queue_delay * may_retain_queue.into();
                let path_bytes = self.bottleneck.get_delivery_rate() * delay.as_secs_f64();
                let delivery_factor = (path_bytes / used_bytes).min(MAX_DRAIN_FACTOR);
                if is_queue_full { 0.5 } else { drain_factor.max(delivery_factor).max(0.5) }
            } else if is_queue_growing {
                1.0
            } else {
                if !is_queue_long && self.loss_fraction <= HEAVY_LOSS_FRACTION {
                    window.grow(mean_queue_delay, self.loss_fraction);
                }
                continue;
            };
            window.shrink(self.round_peak_bytes, factor, min_bytes);
            self.measured_from = now;
        }
        // The rate limit hides the bottleneck from the windows, which must not overflow it again later.
        if let Some(bytes_per_s) = self.bottleneck.get_rate_limit() {
            let limit_bytes = bytes_per_s * (self.base_round_trip + MAX_ACK_DELAY).as_secs_f64();
            let clamped_count = if self.windows[1].is_limiting { 2 } else { 1 };
            for window in &mut self.windows[..clamped_count] {
                window.size_bytes = window.size_bytes.min(limit_bytes);
            }
        }
        // The other priorities may use more than the window of `Bulk`, so that shrinks with theirs.
        let [bulk, datagram] = &mut self.windows;
        if datagram.size_bytes < previous_datagram_bytes {
            bulk.shrink(datagram.size_bytes as u64, 1.0, min_bytes);
        }
    }

    /// All bytes in flight count against the window of `Bulk`, so it stays above the other traffic.
    fn reserve_bulk_share(&mut self, now: Instant) {
        let round_fraction =
            (self.round_trip + MAX_ACK_DELAY).div_duration_f64(now - self.round_started_at);
        let live_bytes = self.round_live_bytes as f64 * round_fraction;
        let [bulk, datagram] = &mut self.windows;
        bulk.size_bytes = bulk.size_bytes.max((1.25 * live_bytes).min(datagram.size_bytes / 1.25));
    }

    fn update_base_round_trip(&mut self, now: Instant, previous_round_trip: Duration) {
        // A suspended host stops its clock, which makes the samples of one round too short.
        let round_trip = self.round_trip.max(previous_round_trip.min(self.base_round_trip));
        let tolerance = DELAY_TOLERANCE.max(round_trip.saturating_sub(self.base_round_trip) / 5);
        if round_trip.abs_diff(self.constant_run.0) > tolerance {
            self.constant_run = (round_trip, now);
        }
        let min_duration = match self.has_loss_within(now, CONSTANT_DURATION) {
            true => LOSSY_CONSTANT_DURATION,
            false => CONSTANT_DURATION,
        };
        let is_route_longer = now - self.constant_run.1 >= min_duration.max(4 * round_trip)
            && round_trip > self.base_round_trip + BULK_SETTINGS.max_queue_delay;
        if is_route_longer {
            self.windows.iter_mut().for_each(|window| window.slow_round_count = 0);
        }
        if round_trip < self.base_round_trip || is_route_longer {
            self.set_base_round_trip(round_trip);
            self.base_interval_min_round_trip = round_trip;
        }
        self.base_interval_min_round_trip = self.base_interval_min_round_trip.min(round_trip);
        if now - self.base_interval_started_at >= BASE_INTERVAL {
            self.set_base_round_trip(self.base_interval_min_round_trip);
            (self.base_interval_started_at, self.base_interval_min_round_trip) = (now, round_trip);
        }
    }

    /// Returns the loss fractions of the previous sample and this one, if this one is complete.
    fn finish_loss_sample(&mut self, now: Instant) -> Option<[f64; 2]> {
        let LossSample { acked_packet_count, acked_bytes, lost_bytes } = self.loss_sample;
        let packet_count = acked_packet_count + lost_bytes / u64::from(MIN_PACKET_BYTES);
        // A window that heavy loss has shrunk would take many rounds to fill a sample.
        let has_loss_ended = self.loss_fraction > HEAVY_LOSS_FRACTION && self.has_loss_ended(now);
        if packet_count < LOSS_SAMPLE_PACKET_COUNT && !has_loss_ended {
            return None;
        }
        self.loss_sample = LossSample::default();
        let fraction = lost_bytes as f64 / (acked_bytes + lost_bytes) as f64;
        let previous_fraction = std::mem::replace(&mut self.loss_fraction, fraction);
        if previous_fraction.min(fraction) > LIGHT_LOSS_FRACTION {
            for Window { size_bytes, floor_bytes, .. } in &mut self.windows {
                *size_bytes = size_bytes.min(floor_bytes.max(*size_bytes * LOSS_DECREASE_FACTOR));
            }
        }
        Some([previous_fraction, fraction])
    }

    fn set_base_round_trip(&mut self, round_trip: Duration) {
        self.base_round_trip = round_trip;
        for window in &mut self.windows {
            let floor_bytes = FLOOR_BYTES_PER_S * (round_trip + MAX_ACK_DELAY).as_secs_f64();
            let is_at_floor = window.size_bytes == window.floor_bytes;
            window.floor_bytes = floor_bytes.min(MAX_WINDOW_BYTES);
            if is_at_floor {
                window.size_bytes = window.floor_bytes;
            }
        }
    }
}
