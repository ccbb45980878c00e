//! How many bytes to keep requested from one source, measured from the delay of its answers.
//!
//! The window follows the rule of FAST TCP: it settles where answers take [`TARGET_QUEUE_DELAY`]
//! longer than a round trip. So a fetch uses the bandwidth that live traffic leaves, and builds no
//! longer queue on the link.

use std::time::Duration;

use dalton_types::MonotonicTime;

use super::MAX_IN_FLIGHT_BYTES;

/// The queue is at the source, behind its live traffic. A shorter one leaves the link idle at times.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(150);
const INITIAL_WINDOW_BYTES: u64 = 256 << 10;
const MIN_WINDOW_BYTES: u64 = 8 << 10;
/// A source that stops answering holds up only a part of a fetch.
const MAX_WINDOW_BYTES: u64 = MAX_IN_FLIGHT_BYTES / 4;

#[derive(Clone, Copy, Debug)]
pub struct SourceWindow {
    pub size_bytes: u64,
    pub answered_at: Option<MonotonicTime>,
    /// The `sent_at` and `queued_bytes` of that answer's request, which order the source's requests.
    pub last_answered_request: (MonotonicTime, u64),
}

impl Default for SourceWindow {
    fn default() -> Self {
        Self {
            size_bytes: INITIAL_WINDOW_BYTES,
            answered_at: None,
            last_answered_request: Default::default(),
        }
    }
}

impl SourceWindow {
    /// Returns the expected time for `size_bytes`, without the round trip itself.
    pub fn get_transfer_time(&self, round_trip: Duration, size_bytes: u64) -> Duration {
        let window_ms = (round_trip + TARGET_QUEUE_DELAY).as_millis() as u64;
        Duration::from_millis(window_ms * size_bytes / self.size_bytes)
    }

    /// Records that the last of `queued_bytes`, which were outstanding at `sent_at`, has arrived.
    pub fn record_answer(
        &mut self,
        now: MonotonicTime,
        round_trip: Duration,
        sent_at: MonotonicTime,
        queued_bytes: u64,
    ) {
        let elapsed = now.get_duration_since(sent_at);
        let target = round_trip + TARGET_QUEUE_DELAY;
        let measured_bytes = match elapsed <= round_trip + TARGET_QUEUE_DELAY / 2 {
            true => 3 * queued_bytes,
            false => (queued_bytes as f64 * target.div_duration_f64(elapsed)) as u64,
        };
        // A timely answer to a small request does not show a limit, and one late answer can be a stall.
        let min_bytes = if elapsed <= target { self.size_bytes } else { self.size_bytes / 2 };
        self.size_bytes = measured_bytes.max(min_bytes).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        self.answered_at = Some(now);
        self.last_answered_request = (sent_at, queued_bytes);
    }

    /// Call this when nothing is missing. The delay that shrank the window may end before the next fetch.
    pub fn restore_initial_size(&mut self) {
        self.size_bytes = self.size_bytes.max(INITIAL_WINDOW_BYTES);
    }

    pub fn record_timeout(&mut self) {
        self.size_bytes = (self.size_bytes / 2).max(MIN_WINDOW_BYTES);
    }
}
