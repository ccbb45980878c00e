//! A drop-tail queue in front of a transmitter of limited bandwidth.

use std::time::Duration;

use crate::PACKET_HEADER_BYTES;

/// The default size of a queue, as the time in which it drains. Routers hold about one round trip.
pub const MAX_QUEUE_DELAY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy, Debug)]
pub struct Bottleneck {
    /// When the last queued packet has been transmitted.
    pub busy_until: Duration,
    /// A packet that would wait longer is dropped.
    pub max_queue_delay: Duration,
}

impl Default for Bottleneck {
    fn default() -> Self {
        Self { busy_until: Duration::ZERO, max_queue_delay: MAX_QUEUE_DELAY }
    }
}

impl Bottleneck {
    /// Returns when the packet has been transmitted, or `None` if the queue is full. A
    /// `bandwidth_mbit_per_s` of `None` is unlimited.
    pub fn enqueue_packet(
        &mut self,
        now: Duration,
        size_bytes: usize,
        bandwidth_mbit_per_s: Option<f64>,
    ) -> Option<Duration> {
        let Some(rate) = bandwidth_mbit_per_s else { return Some(now) };
        if self.busy_until > now + self.max_queue_delay {
            return None;
        }
        let transmission_ns = (size_bytes + PACKET_HEADER_BYTES) as f64 * 8e3 / rate;
        self.busy_until = self.busy_until.max(now) + Duration::from_nanos(transmission_ns as u64);
        Some(self.busy_until)
    }
}
