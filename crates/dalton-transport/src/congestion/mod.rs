//! Congestion control for traffic that is usually far below the link's capacity, and must not wait
//! when it grows suddenly or meets random loss.
//!
//! Without a sign of congestion, a window has its default size, used or not. The signs are a queue on
//! the path and heavy loss. A window then follows the delivered rate, at each acknowledgement.
//!
//! QUIC's own window is unlimited, and [`Observer`] only feeds this controller. The sender applies
//! the windows before it hands data to QUIC, so that it chooses what is sent first, and so that
//! pings are never blocked. See `journal/congestion-control.md`.

mod delivery;
mod observer;
mod round_trip;
mod window;

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dalton_types::Priority;
use parking_lot::Mutex;
use quinn_proto::Connection;

use self::delivery::DeliveryMeter;
use self::observer::Observer;
pub(crate) use self::observer::ObserverFactory;
use self::round_trip::RoundTripFilter;
use self::window::{EMPTY_QUEUE_DELAY, MAX_WINDOW_BYTES, PathSample, Window, WindowSettings};
use crate::black_hole::BlackHoleDetector;
use crate::config::MIN_PACKET_BYTES;
use crate::mirror::MAX_COPY_DELAY;

/// `Bulk` keeps a shorter queue and returns more slowly, so that it yields to the other priorities on
/// all links that share its bottleneck.
const BULK_SETTINGS: WindowSettings = WindowSettings {
    target_queue_delay: Duration::from_millis(15),
    idle_doubling_time: Duration::from_secs(1),
    min_underused_bytes_per_s: 150e3,
};
const LIVE_SETTINGS: WindowSettings = WindowSettings {
    target_queue_delay: Duration::from_millis(40),
    idle_doubling_time: Duration::from_millis(100),
    min_underused_bytes_per_s: 0.0,
};

/// QUIC's default, for which an acknowledged packet can still count as in flight.
const MAX_ACK_DELAY: Duration = Duration::from_millis(25);
/// A longer time between two acknowledgements is no evidence for the whole of it.
const MAX_SAMPLE_DURATION: Duration = Duration::from_millis(50);
/// A delay alone takes no link below this rate, because it may not be the link's own queue.
const MIN_DELAYED_BYTES_PER_S: f64 = 250e3;
/// The same for loss alone, which may be random.
const MIN_LOSSY_BYTES_PER_S: f64 = 50e3;
const MIN_OVERFLOWING_BYTES_PER_S: f64 = 8e3;
/// That lowest rate lasts for this long after an overflow, which may have been a longer, lossy route.
const MIN_RATE_DELAY: Duration = Duration::from_secs(1);
/// What `Control` may send beyond the window of `Datagram`.
const MAX_CONTROL_ALLOWANCE_BYTES: f64 = 16e3;
/// What copies may send beyond that window while bytes need several. Heavy loss takes the window to
/// its minimum, which the originals and the lost packets fill.
const COPY_ALLOWANCE_BYTES_PER_S: f64 = 200e3;

/// A peak of bids ends before acknowledgements could enlarge the window. So after a backlog of this
/// size, which is 20 ms at the default rate, `UrgentDatagram` gets a multiple of the default window.
const MIN_PEAK_BACKLOG_BYTES: usize = 250_000;
const PEAK_WINDOW_FACTOR: f64 = 4.0;
/// `Datagram` gets this share of that window, because it carries the bids that are later repeated by reference.
const PEAK_DATAGRAM_SHARE: f64 = 0.75;
const PEAK_DURATION: Duration = Duration::from_secs(1);

const LONG_QUEUE_DELAY: Duration = Duration::from_millis(50);
/// The delayed acknowledgements after a stall of the peer all arrive within this time.
const MIN_QUEUE_DURATION: Duration = Duration::from_millis(100);
/// The windows halve their own queue at this interval, because a constant delay counts as the route's.
const HALVING_INTERVAL: Duration = Duration::from_secs(1);
const HEAVY_LOSS_FRACTION: f64 = 0.15;
/// From this loss on, the copies of a proposal no longer fit the window.
const SEVERE_LOSS_FRACTION: f64 = 0.42;
const LIGHT_LOSS_FRACTION: f64 = 0.02;
/// A mean loss from which bursts are suspected of overflowing a short queue.
const BURST_LOSS_FRACTION: f64 = 0.03;
/// The share of the delivered rate that a link sends under heavy loss without a queue.
const LOSS_DECREASE_FACTOR: f64 = 0.8;
const LOSS_MEMORY: Duration = Duration::from_secs(30);
const SATURATION_MEMORY: Duration = Duration::from_secs(3);
/// Under heavy loss, at most this many transmissions of a byte are expected to arrive. So copies can
/// sustain the loss at a policer only if that passes less than this multiple of the originals.
const MAX_EXPECTED_ARRIVAL_COUNT: f64 = 3.2;
pub(crate) const MAX_COPY_COUNT: usize = 5;
/// A shorter burst of loss spares a write or its first copy.
pub(crate) const MIN_LOSS_BURST_DURATION: Duration = Duration::from_millis(30);

/// QUIC keeps a record of each packet until a later one is acknowledged. These two limits bound
/// that memory, also against a peer that withholds acknowledgements on purpose.
const MAX_UNACKED_DURATION: Duration = Duration::from_secs(600);
const MAX_IN_FLIGHT_BYTES: u64 = 64 << 20;

/// How often new bytes of a stream are copied.
#[derive(Clone, Copy, Default)]
pub(crate) struct CopySchedule {
    pub count: usize,
    pub interval: Duration,
}

pub(crate) struct CongestionController {
    bulk_window: Window,
    /// For the other priorities.
    live_window: Window,
    round_trip: RoundTripFilter,
    delivery: DeliveryMeter,
    pub black_hole: BlackHoleDetector,
    in_flight_bytes: u64,
    /// The part of `in_flight_bytes` that was sent into an outage.
    abandoned_bytes: u64,
    /// The least that the latest acknowledged packet can have taken, without smoothing.
    raw_round_trip: Duration,
    queue_since: Option<Instant>,
    long_queue_since: Option<Instant>,
    own_queue_since: Option<Instant>,
    last_loss_at: Option<Instant>,
    last_overflow_at: Option<Instant>,
    /// When the mean loss last exceeded [`BURST_LOSS_FRACTION`].
    last_lossy_at: Option<Instant>,
    /// When `UrgentDatagram` last had [`MIN_PEAK_BACKLOG_BYTES`].
    last_peak_at: Option<Instant>,
    /// Packets sent earlier say nothing about the present path.
    last_outage_at: Option<Instant>,
    /// When a write was last lost together with its first copy, outside an outage.
    last_loss_burst_at: Option<Instant>,
    /// The latest long period between the send times of two acknowledged packets.
    pub ack_gap: Option<Range<Instant>>,
    pub has_several_copies: bool,
    has_new_ack: bool,
    /// When the latest acknowledged packet was sent.
    acked_until: Instant,
}

fn is_within(time: Option<Instant>, now: Instant, duration: Duration) -> bool {
    time.is_some_and(|time| now < time + duration)
}

impl CongestionController {
    fn new(now: Instant, round_trip: Duration) -> Self {
        let mut controller = Self {
            bulk_window: Window::new(BULK_SETTINGS),
            live_window: Window::new(LIVE_SETTINGS),
            round_trip: RoundTripFilter::new(now, round_trip),
            delivery: DeliveryMeter::new(now),
            black_hole: BlackHoleDetector::default(),
            in_flight_bytes: 0,
            abandoned_bytes: 0,
            raw_round_trip: round_trip,
            queue_since: None,
            long_queue_since: None,
            own_queue_since: None,
            last_loss_at: None,
            last_overflow_at: None,
            last_lossy_at: None,
            last_peak_at: None,
            last_outage_at: None,
            last_loss_burst_at: None,
            ack_gap: None,
            has_several_copies: false,
            has_new_ack: false,
            acked_until: now,
        };
        controller.set_default_sizes();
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
        self.round_trip.base
    }

    pub fn get_queue_delay(&self) -> Duration {
        self.round_trip.smoothed.max(self.raw_round_trip).saturating_sub(self.round_trip.base)
    }

    /// The mean excludes a short burst, and a queue that overflows has its own delay.
    pub fn has_severe_loss(&self) -> bool {
        self.delivery.get_mean_loss_fraction() > SEVERE_LOSS_FRACTION
            && !self.is_saturated(self.acked_until)
    }

    pub fn has_too_many_unacked_packets(&self, now: Instant) -> bool {
        now - self.acked_until >= MAX_UNACKED_DURATION || self.in_flight_bytes > MAX_IN_FLIGHT_BYTES
    }

    /// Returns how many copies of urgent bytes the path's loss calls for. They would only add to the
    /// loss of a queue that overflows. With `is_loss_expected`, a path without loss gets one too.
    pub fn get_copy_count(&self, now: Instant, is_loss_expected: bool) -> usize {
        let loss_fraction = self.delivery.get_mean_loss_fraction();
        if self.is_saturated(now) {
            0
        } else if loss_fraction > HEAVY_LOSS_FRACTION {
            ((MAX_EXPECTED_ARRIVAL_COUNT / (1.0 - loss_fraction)) as usize - 1).min(MAX_COPY_COUNT)
        } else {
            let lost_at = self.last_loss_at.max(self.last_outage_at);
            usize::from(is_loss_expected || is_within(lost_at, now, LOSS_MEMORY))
        }
    }

    /// Adapts the result of [`Self::get_copy_count`] to bursts of loss, which only later copies outlast.
    pub fn get_copy_schedule(&self, now: Instant, count: usize) -> CopySchedule {
        if !self.has_loss_bursts(now) {
            return CopySchedule { count, interval: MAX_COPY_DELAY };
        }
        let count = if count == 1 { MAX_COPY_COUNT } else { count };
        CopySchedule { count, interval: MAX_COPY_DELAY.max(self.round_trip.base / count as u32) }
    }

    /// Behind a queue the burst is an overflow, which other links may have caused.
    pub fn record_loss_burst(&mut self, now: Instant) {
        if self.queue_since.is_none() {
            self.last_loss_burst_at = Some(now);
        }
    }

    /// Returns when the last acknowledged packet was sent, if the path has bursts of loss and later
    /// acknowledgements are overdue.
    pub fn find_loss_burst_start(&self, now: Instant) -> Option<Instant> {
        let timeout = self.round_trip.smoothed + MAX_ACK_DELAY + MIN_LOSS_BURST_DURATION;
        Some(self.acked_until).filter(|&start| self.has_loss_bursts(now) && now > start + timeout)
    }

    /// A queue that overflows explains the loss, and copies would add to it.
    fn has_loss_bursts(&self, now: Instant) -> bool {
        is_within(self.last_loss_burst_at, now, LOSS_MEMORY)
            && is_within(self.last_loss_at, now, LOSS_MEMORY)
            && !is_within(self.last_overflow_at, now, LOSS_MEMORY)
    }

    /// It stays set long after the loss, because pacing may be what has ended that. A long queue
    /// that overflows absorbs bursts, and explains the loss.
    pub fn is_lossy(&self, now: Instant) -> bool {
        is_within(self.last_lossy_at, now, LOSS_MEMORY)
            && !is_within(self.last_overflow_at, now, LOSS_MEMORY)
    }

    pub fn get_window_space(&self, priority: Priority) -> usize {
        let copy_bytes =
            if priority == Priority::Control { self.get_copy_allowance() } else { 0.0 };
        self.subtract_used_bytes(self.get_window_bytes(priority) + copy_bytes)
    }

    /// Returns the window space for copies, which never fill the window of `Control`.
    pub fn get_copy_space(&self) -> usize {
        self.subtract_used_bytes(
            self.get_window_bytes(Priority::Datagram) + self.get_copy_allowance(),
        )
    }

    fn subtract_used_bytes(&self, window_bytes: f64) -> usize {
        let used_bytes = self.in_flight_bytes.saturating_sub(self.abandoned_bytes);
        (window_bytes as u64).saturating_sub(used_bytes) as usize
    }

    fn get_copy_allowance(&self) -> f64 {
        let round_trip = self.round_trip.base + MAX_ACK_DELAY;
        f64::from(self.has_several_copies) * COPY_ALLOWANCE_BYTES_PER_S * round_trip.as_secs_f64()
    }

    /// Returns the bytes per second that spread the window over most of a round trip.
    pub fn get_pacing_rate(&self, priority: Priority) -> f64 {
        let gain = if self.is_saturated(self.acked_until) { 1.1 } else { 1.25 };
        let copy_bytes_per_s = f64::from(self.has_several_copies) * COPY_ALLOWANCE_BYTES_PER_S;
        gain * (self.get_window_bytes(priority) / self.get_pacing_period_s() + copy_bytes_per_s)
    }

    pub fn record_backlog(&mut self, now: Instant, priority: Priority) {
        match priority {
            Priority::Bulk => self.bulk_window.limited_at = Some(now),
            _ => self.live_window.limited_at = Some(now),
        }
    }

    pub fn record_urgent_backlog(&mut self, now: Instant, queued_bytes: usize) {
        if queued_bytes >= MIN_PEAK_BACKLOG_BYTES {
            self.last_peak_at = Some(now);
        }
    }

    /// Excludes an outage that has just ended from the windows and from all measurements.
    pub fn abandon_packets_in_flight(&mut self, now: Instant) {
        (self.abandoned_bytes, self.last_outage_at) = (self.in_flight_bytes, Some(now));
    }

    /// Returns whether a packet was acknowledged since the last call, and adapts the windows.
    /// `smoothed_round_trip` is QUIC's estimate.
    pub fn process_acks(&mut self, now: Instant, smoothed_round_trip: Duration) -> bool {
        if self.has_new_ack && self.last_outage_at <= Some(self.acked_until) {
            let path = self.measure_path(now, smoothed_round_trip);
            self.update_windows(now, &path);
            let has_own_queue =
                self.bulk_window.has_own_queue(&path) || self.live_window.has_own_queue(&path);
            self.own_queue_since = has_own_queue.then(|| self.own_queue_since.unwrap_or(now));
            if self.own_queue_since.take_if(|since| *since + HALVING_INTERVAL <= now).is_some() {
                self.bulk_window.halve_queue(&path);
                self.live_window.halve_queue(&path);
            }
            let previous_base = self.round_trip.base;
            self.round_trip.update_base(now, &path, self.last_loss_at, has_own_queue);
            if self.round_trip.base > previous_base + EMPTY_QUEUE_DELAY {
                self.bulk_window.handle_longer_route();
                self.live_window.handle_longer_route();
            }
            self.set_default_sizes();
        }
        std::mem::take(&mut self.has_new_ack)
    }

    fn measure_path(&mut self, now: Instant, smoothed_round_trip: Duration) -> PathSample {
        let (sent_at, sample) = (self.acked_until, now - self.acked_until);
        let elapsed = MAX_SAMPLE_DURATION.min(now - self.delivery.totals.acked_at);
        self.raw_round_trip = sample.saturating_sub(MAX_ACK_DELAY);
        let is_limiting =
            self.bulk_window.is_limiting(sent_at) || self.live_window.is_limiting(sent_at);
        self.round_trip.record_sample(now, sample, smoothed_round_trip, is_limiting);
        self.delivery.advance_period(now, self.round_trip.smoothed);
        let queue_delay = self.round_trip.queue_delay;
        for (since, min_delay) in [
            (&mut self.queue_since, EMPTY_QUEUE_DELAY),
            (&mut self.long_queue_since, LONG_QUEUE_DELAY),
        ] {
            *since = (queue_delay > min_delay).then(|| since.unwrap_or(now));
        }
        PathSample {
            acked_at: now,
            elapsed,
            sent_at,
            round_trip: self.round_trip.base + self.round_trip.jitter,
            queue_delay,
            queue_duration: now - self.queue_since.unwrap_or(now),
            bytes_per_s: self.delivery.get_bytes_per_s(self.queue_since),
            is_saturated: self.is_saturated(now),
        }
    }

    fn update_windows(&mut self, now: Instant, path: &PathSample) {
        let current_loss = self.delivery.get_current_loss_fraction();
        let sustained_loss = self.delivery.get_sustained_loss_fraction();
        if self.queue_since.is_none() && !path.is_saturated {
            if self.delivery.get_mean_loss_fraction() > BURST_LOSS_FRACTION
                && !is_within(self.last_outage_at, now, SATURATION_MEMORY)
            {
                self.last_lossy_at = Some(now);
            }
            self.delivery.record_random_loss(path.elapsed);
        }
        let has_overflow = self.delivery.get_excess_loss_fraction() > LIGHT_LOSS_FRACTION
            && self.long_queue_since.is_some_and(|since| since + MIN_QUEUE_DURATION <= now);
        if has_overflow {
            self.last_overflow_at = Some(now);
            self.delivery.restart_loss_samples();
        }
        let min_bytes_per_s = match is_within(self.last_overflow_at, now, LOSS_MEMORY) {
            true => MIN_OVERFLOWING_BYTES_PER_S,
            false => MIN_DELAYED_BYTES_PER_S,
        };
        let lossless_bytes = LOSS_DECREASE_FACTOR * path.bytes_per_s * self.get_pacing_period_s();
        // The owner of the chunks has its own flow control, which keeps a queue without loss short.
        let must_bulk_yield = has_overflow || self.bulk_window.is_limiting(path.sent_at);
        let must_live_yield =
            has_overflow || (self.live_window.is_limiting(path.sent_at) && path.is_saturated);
        for (window, must_yield) in
            [(&mut self.bulk_window, must_bulk_yield), (&mut self.live_window, must_live_yield)]
        {
            if path.queue_delay > window.get_target_delay(path) {
                window.interrupt_recovery();
                if must_yield {
                    window.drain_queue(path, min_bytes_per_s);
                }
            } else if sustained_loss.min(current_loss) > HEAVY_LOSS_FRACTION {
                window.shrink_to(lossless_bytes, path, MIN_LOSSY_BYTES_PER_S);
            } else if sustained_loss.max(current_loss) > HEAVY_LOSS_FRACTION / 2.0
                && current_loss > 0.0
            {
                window.interrupt_recovery();
            } else {
                window.increase_size(path, sustained_loss <= LIGHT_LOSS_FRACTION);
            }
        }
        if !is_within(self.last_overflow_at, now, MIN_RATE_DELAY) {
            self.live_window.raise_to_rate(path, MIN_LOSSY_BYTES_PER_S);
        }
    }

    pub fn is_saturated(&self, now: Instant) -> bool {
        is_within(self.last_overflow_at, now, SATURATION_MEMORY)
    }

    /// Only the live window allows for a peer whose network thread is late.
    fn set_default_sizes(&mut self) {
        let round_trip = self.round_trip.base;
        self.bulk_window.set_default_size(round_trip);
        self.live_window.set_default_size(round_trip + MAX_ACK_DELAY);
    }

    /// QUIC adds retransmissions to any packet, whatever the windows allow. So after an overflow the
    /// pacing rate must drain the queue too.
    fn get_pacing_period_s(&self) -> f64 {
        let has_overflow = self.is_saturated(self.acked_until);
        let queue_delay = self.round_trip.queue_delay * u32::from(has_overflow);
        (self.round_trip.base + queue_delay + Duration::from_millis(5)).as_secs_f64()
    }

    /// Returns zero without a peak, or with any sign of congestion.
    fn get_peak_window_bytes(&self) -> f64 {
        let (now, default_bytes) = (self.acked_until, self.live_window.default_bytes);
        let is_granted = is_within(self.last_peak_at, now, PEAK_DURATION)
            && self.live_window.size_bytes >= default_bytes
            && self.long_queue_since.is_none()
            && !is_within(self.last_overflow_at, now, LOSS_MEMORY)
            && self.delivery.get_current_loss_fraction() <= HEAVY_LOSS_FRACTION / 2.0;
        if is_granted { MAX_WINDOW_BYTES.min(PEAK_WINDOW_FACTOR * default_bytes) } else { 0.0 }
    }

    /// A more urgent priority has a larger window, so a less urgent one cannot fill it.
    fn get_window_bytes(&self, priority: Priority) -> f64 {
        let datagram_bytes = self.live_window.size_bytes.max(1.1 * self.bulk_window.size_bytes);
        let urgent_bytes = datagram_bytes.max(self.get_peak_window_bytes());
        match priority {
            Priority::Bulk => self.bulk_window.size_bytes,
            Priority::Datagram => datagram_bytes.max(PEAK_DATAGRAM_SHARE * urgent_bytes),
            Priority::UrgentDatagram => urgent_bytes,
            Priority::Control => {
                urgent_bytes
                    + MAX_CONTROL_ALLOWANCE_BYTES
                        .min(datagram_bytes / 8.0 + f64::from(MIN_PACKET_BYTES))
            }
        }
    }
}
