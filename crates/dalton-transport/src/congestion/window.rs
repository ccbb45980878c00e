//! One congestion window, and how it grows.

use std::time::Duration;

use super::{HEAVY_LOSS_FRACTION, LIGHT_LOSS_FRACTION, LONG_QUEUE_DELAY};
use crate::config::MIN_PACKET_BYTES;

/// `Bulk` reacts to a shorter queue and returns more slowly, so that it yields to the other
/// priorities on all links that share its bottleneck.
pub(super) const BULK_SETTINGS: WindowSettings = WindowSettings {
    max_queue_delay: Duration::from_millis(15),
    retained_queue_delay: Duration::from_millis(12),
    slow_round_count: 20,
    is_restored_when_idle: false,
    requires_loss: false,
};
const DATAGRAM_SETTINGS: WindowSettings = WindowSettings {
    max_queue_delay: LONG_QUEUE_DELAY,
    retained_queue_delay: Duration::ZERO,
    slow_round_count: 8,
    is_restored_when_idle: true,
    requires_loss: true,
};
const PACKET_BYTES: f64 = MIN_PACKET_BYTES as f64;
pub(super) const MIN_WINDOW_BYTES: f64 = 2.0 * PACKET_BYTES;
pub(super) const MAX_WINDOW_BYTES: f64 = 16e6;
pub(super) const EMPTY_QUEUE_DELAY: Duration = Duration::from_millis(5);
const GROWTH_FACTOR: f64 = 1.05;
/// More clear rounds in a row show that the bottleneck is gone. Below the floor, growth then doubles
/// with each.
const CONSTANT_GROWTH_ROUND_COUNT: u32 = 2;
/// Applies at the start, and after [`WindowSettings::slow_round_count`] rounds without a queue.
const FAST_GROWTH_FACTOR: f64 = 1.5;

#[derive(Clone, Copy, Default)]
pub(super) struct WindowSettings {
    /// A round in which every packet queued for longer than this is congested.
    pub max_queue_delay: Duration,
    /// A congested round leaves this much of the queue, so that the link stays busy.
    pub retained_queue_delay: Duration,
    /// The rounds without a queue that must follow one with a queue before growth is fast.
    pub slow_round_count: u32,
    /// Whether growth is fast in any round in which the window holds nothing back and
    /// the queue is short.
    pub is_restored_when_idle: bool,
    /// Whether a delay counts only after a recent loss, because it may be jitter. The owner of the
    /// chunks has its own flow control, which keeps a queue without loss short.
    pub requires_loss: bool,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Window {
    pub settings: WindowSettings,
    pub size_bytes: f64,
    pub floor_bytes: f64,
    /// Whether it has held data back in this round.
    pub is_limiting: bool,
    /// The rounds without a queue that must pass before it grows fast.
    pub slow_round_count: u32,
    /// The rounds in a row in which it held data back although the path had no queue or loss.
    clear_round_count: u32,
}

/// They take their floors when the base round trip is set.
pub(super) fn create_windows() -> [Window; 2] {
    [BULK_SETTINGS, DATAGRAM_SETTINGS].map(|settings| Window { settings, ..Window::default() })
}

impl Window {
    pub fn shrink(&mut self, peak_bytes: u64, factor: f64, min_bytes: f64) {
        self.clear_round_count = 0;
        self.size_bytes = (factor * self.size_bytes.min(peak_bytes as f64))
            .max(MIN_WINDOW_BYTES)
            .max(min_bytes.min(self.size_bytes));
    }

    pub fn grow(&mut self, queue_delay: Duration, loss_fraction: f64) {
        let is_idle = !self.is_limiting && queue_delay < LONG_QUEUE_DELAY / 2;
        self.slow_round_count = match !is_idle && queue_delay > EMPTY_QUEUE_DELAY {
            true => self.settings.slow_round_count,
            false => self.slow_round_count.saturating_sub(1),
        };
        let is_restored = self.settings.is_restored_when_idle && is_idle;
        let is_slow = (!is_restored && self.slow_round_count > 0)
            || loss_fraction > HEAVY_LOSS_FRACTION / 2.0;
        let factor = if is_slow { GROWTH_FACTOR } else { FAST_GROWTH_FACTOR };
        let may_exceed_floor = self.is_limiting && loss_fraction <= LIGHT_LOSS_FRACTION;
        let is_clear = may_exceed_floor && queue_delay <= EMPTY_QUEUE_DELAY;
        self.clear_round_count = if is_clear { self.clear_round_count + 1 } else { 0 };
        let doubling_count = self.clear_round_count.saturating_sub(CONSTANT_GROWTH_ROUND_COUNT);
        let recovery_factor = 1.0 + (GROWTH_FACTOR - 1.0) * f64::from(1 << doubling_count.min(6));
        let factor = factor.max(recovery_factor.min(self.floor_bytes / self.size_bytes));
        let max_bytes = if may_exceed_floor { MAX_WINDOW_BYTES } else { self.floor_bytes };
        self.size_bytes =
            self.size_bytes.max(max_bytes.min(self.size_bytes * factor + PACKET_BYTES));
    }
}
