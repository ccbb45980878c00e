//! One congestion window.

use std::time::{Duration, Instant};

use crate::config::MIN_PACKET_BYTES;
use crate::link::{ACK_DELAY, MAX_UNACKED_BYTES};

const PACKET_BYTES: f64 = MIN_PACKET_BYTES as f64;
pub(super) const MAX_WINDOW_BYTES: f64 = 16e6;
/// Covers the heaviest owner, and the fetches that faulty owners can force at a cutoff.
const DEFAULT_BYTES_PER_S: f64 = 12.5e6;
/// A target includes the transmission of one packet, up to this total.
const MAX_TARGET_DELAY: Duration = Duration::from_millis(65);
/// The window approaches its target by at most this share per round trip, or per minimum period.
const MAX_STEP: f64 = 0.25;
const MIN_STEP_PERIOD: Duration = Duration::from_millis(50);
/// Per round trip without a queue, up to the last bottleneck's rate.
const FAST_GROWTH_FACTOR: f64 = 1.5;
/// The acknowledgements that a stall has delayed arrive together.
const MIN_DRAINED_QUEUE_DURATION: Duration = Duration::from_millis(15);
/// A queue further above the target is drained at once.
const MAX_GRADUAL_EXCESS: Duration = Duration::from_millis(20);
/// A window that would fill its last bottleneck, but forms no queue for this long, has lost it.
const RECOVERY_DELAY: Duration = Duration::from_millis(120);
const RECOVERY_MARGIN: f64 = 1.15;
pub(super) const EMPTY_QUEUE_DELAY: Duration = Duration::from_millis(5);
/// The time constant with which a bottleneck's highest rate is forgotten, while it has a queue.
const BOTTLENECK_MEMORY: Duration = Duration::from_millis(1500);
/// A link's share of one bottleneck varies by up to this factor.
const MAX_RATE_VARIATION: f64 = 3.0;

#[derive(Clone, Copy, Default)]
pub(super) struct WindowSettings {
    pub target_queue_delay: Duration,
    /// How fast a window that holds nothing back returns to its default.
    pub idle_doubling_time: Duration,
    /// At a slower bottleneck each of its packets forms a queue, whatever the window's size.
    pub min_underused_bytes_per_s: f64,
}

/// The path, as of one acknowledgement.
#[derive(Clone, Copy)]
pub(super) struct PathSample {
    pub acked_at: Instant,
    /// Since the previous sample.
    pub elapsed: Duration,
    /// When the newest acknowledged packet was sent.
    pub sent_at: Instant,
    /// With jitter, and without queueing.
    pub round_trip: Duration,
    pub queue_delay: Duration,
    /// For how long acknowledgements have shown a queue.
    pub queue_duration: Duration,
    pub bytes_per_s: f64,
    /// Whether a queue has lately overflowed, so that other links may have left it too.
    pub is_saturated: bool,
}

impl PathSample {
    pub fn get_packet_duration(&self) -> Duration {
        Duration::from_secs_f64(MAX_TARGET_DELAY.as_secs_f64().min(PACKET_BYTES / self.bytes_per_s))
    }
}

#[derive(Default)]
pub(super) struct Window {
    settings: WindowSettings,
    pub size_bytes: f64,
    pub default_bytes: f64,
    /// When it last held data back.
    pub limited_at: Option<Instant>,
    /// For how long it has held data back although the path had no queue.
    underused_duration: Duration,
    /// The size before the current congestion. The first rates within that can be too low.
    uncongested_bytes: f64,
    /// The highest recent rate behind a queue.
    bottleneck_bytes_per_s: f64,
    /// Packets sent before this found no queue only because the window had shrunk.
    reduced_at: Option<Instant>,
}

/// Returns the bytes in flight at this rate, with those whose acknowledgement the peer delays.
fn compute_flight_bytes(bytes_per_s: f64, round_trip: Duration) -> f64 {
    let unacked_bytes = bytes_per_s * ACK_DELAY.as_secs_f64();
    bytes_per_s * round_trip.as_secs_f64() + unacked_bytes.min(1.5 * MAX_UNACKED_BYTES as f64)
}

impl Window {
    /// It is empty until [`Self::set_default_size`].
    pub fn new(settings: WindowSettings) -> Self {
        Self { settings, ..Self::default() }
    }

    pub fn set_default_size(&mut self, round_trip: Duration) {
        let size_bytes = compute_flight_bytes(DEFAULT_BYTES_PER_S, round_trip);
        let previous = std::mem::replace(&mut self.default_bytes, size_bytes.min(MAX_WINDOW_BYTES));
        if self.size_bytes == previous {
            (self.size_bytes, self.uncongested_bytes) = (self.default_bytes, self.default_bytes);
        }
    }

    pub fn is_limiting(&self, sent_at: Instant) -> bool {
        self.limited_at >= Some(sent_at)
    }

    pub fn get_target_delay(&self, path: &PathSample) -> Duration {
        MAX_TARGET_DELAY.min(self.settings.target_queue_delay + path.get_packet_duration())
    }

    /// Shrinks towards the size that keeps the target queue at the delivered rate.
    pub fn drain_queue(&mut self, path: &PathSample, min_bytes_per_s: f64) {
        if path.queue_duration < MIN_DRAINED_QUEUE_DURATION {
            return;
        }
        let round_trip = path.round_trip + self.get_target_delay(path);
        let decay = path.elapsed.div_duration_f64(BOTTLENECK_MEMORY);
        self.bottleneck_bytes_per_s = (self.bottleneck_bytes_per_s * (1.0 - decay))
            .clamp(path.bytes_per_s, MAX_RATE_VARIATION * path.bytes_per_s);
        let mut size_bytes = self.size_bytes * self.get_step(path);
        if path.queue_delay > self.get_target_delay(path) + MAX_GRADUAL_EXCESS {
            size_bytes = compute_flight_bytes(path.bytes_per_s, round_trip);
            self.reduced_at = Some(path.acked_at + path.round_trip);
        }
        self.shrink_to(size_bytes, path, min_bytes_per_s);
    }

    /// Returns whether the path's queue is about the one that this window keeps on purpose.
    pub fn has_own_queue(&self, path: &PathSample) -> bool {
        let delays = EMPTY_QUEUE_DELAY..2 * self.get_target_delay(path);
        self.is_limiting(path.sent_at) && delays.contains(&path.queue_delay)
    }

    pub fn halve_queue(&mut self, path: &PathSample) {
        let round_trip = path.round_trip + path.queue_delay;
        let factor = 1.0 - path.queue_delay.div_duration_f64(2 * round_trip);
        self.size_bytes = PACKET_BYTES.max(factor * self.size_bytes);
        self.uncongested_bytes = self.size_bytes;
        self.reduced_at = Some(path.acked_at + round_trip);
    }

    pub fn shrink_to(&mut self, size_bytes: f64, path: &PathSample, min_bytes_per_s: f64) {
        let min_bytes = compute_flight_bytes(min_bytes_per_s, path.round_trip + path.queue_delay);
        self.size_bytes = self.uncongested_bytes.min(size_bytes.max(min_bytes).max(PACKET_BYTES));
        self.interrupt_recovery();
    }

    pub fn raise_to_rate(&mut self, path: &PathSample, bytes_per_s: f64) {
        let min_bytes = compute_flight_bytes(bytes_per_s, path.round_trip + path.queue_delay);
        self.size_bytes = self.size_bytes.max(min_bytes);
        self.uncongested_bytes = self.uncongested_bytes.max(min_bytes);
    }

    /// The longer base round trip may hide a queue, so an empty one proves no recovery.
    pub fn handle_longer_route(&mut self) {
        self.bottleneck_bytes_per_s = DEFAULT_BYTES_PER_S;
    }

    pub fn interrupt_recovery(&mut self) {
        self.underused_duration = Duration::ZERO;
    }

    /// Call this while the queue is below the target.
    pub fn increase_size(&mut self, path: &PathSample, may_exceed_default: bool) {
        let has_queue = path.queue_delay > EMPTY_QUEUE_DELAY;
        let is_limiting = self.is_limiting(path.sent_at);
        // The other priorities count against the window of `Bulk`, and may have filled it.
        self.size_bytes = self.size_bytes.max(path.bytes_per_s * path.round_trip.as_secs_f64());
        let round_trip = path.round_trip + self.settings.target_queue_delay;
        let bottleneck_bytes =
            RECOVERY_MARGIN * compute_flight_bytes(self.bottleneck_bytes_per_s, round_trip);
        let can_be_underused = path.is_saturated
            || self.bottleneck_bytes_per_s > self.settings.min_underused_bytes_per_s;
        if self.size_bytes < bottleneck_bytes && can_be_underused && is_limiting && !has_queue {
            let round_count = path.elapsed.div_duration_f64(round_trip.max(MIN_STEP_PERIOD));
            self.size_bytes =
                bottleneck_bytes.min(self.size_bytes * FAST_GROWTH_FACTOR.powf(round_count));
            self.reduced_at = self.reduced_at.max(Some(path.acked_at));
        }
        let is_underused = is_limiting && !has_queue && self.reduced_at < Some(path.sent_at);
        self.underused_duration =
            (self.underused_duration + path.elapsed) * u32::from(is_underused);
        if self.underused_duration > RECOVERY_DELAY {
            self.size_bytes = self.size_bytes.max(self.default_bytes);
        }
        let (factor, max_bytes) = match (is_limiting, may_exceed_default) {
            (true, true) => (self.get_step(path), MAX_WINDOW_BYTES),
            (true, false) => (self.get_step(path), self.default_bytes),
            (false, _) => (
                path.elapsed.div_duration_f64(self.settings.idle_doubling_time).exp2(),
                self.default_bytes,
            ),
        };
        self.size_bytes = self.size_bytes.max(max_bytes.min(self.size_bytes * factor));
        self.uncongested_bytes = self.size_bytes;
    }

    /// Returns the factor that removes half of the distance to the target queue per round trip.
    /// Without a bottleneck, the window doubles in that time.
    fn get_step(&self, path: &PathSample) -> f64 {
        let round_trip = path.round_trip + path.queue_delay + ACK_DELAY;
        let error_s = self.get_target_delay(path).as_secs_f64() - path.queue_delay.as_secs_f64();
        let step = match self.underused_duration > RECOVERY_DELAY {
            true => 1.0,
            false => (error_s / 2.0 / round_trip.as_secs_f64()).clamp(-MAX_STEP, MAX_STEP),
        };
        (1.0 + step).powf(path.elapsed.div_duration_f64(round_trip.max(MIN_STEP_PERIOD)))
    }
}
