//! Detects a path that has stopped carrying packets of the size that its handshake verified.
//!
//! QUIC's own detector covers only larger packets, because it takes random loss for a smaller MTU.

use std::time::Instant;

use crate::config::MIN_PACKET_BYTES;

/// Each takes a round trip. An outage of any length adds only one.
const MAX_FAILURE_COUNT: u32 = 10;

#[derive(Default)]
pub(crate) struct BlackHoleDetector {
    /// No packet of at least this size has been acknowledged since the first one was sent.
    suspect_bytes: usize,
    /// When the first such packet since the last failure was sent.
    sent_at: Option<Instant>,
    /// How often a later, smaller packet was acknowledged instead.
    failure_count: u32,
}

impl BlackHoleDetector {
    pub fn record_sent_packet(&mut self, now: Instant, size_bytes: usize) {
        if size_bytes > usize::from(MIN_PACKET_BYTES) && size_bytes >= self.suspect_bytes {
            self.sent_at.get_or_insert(now);
            if self.suspect_bytes == 0 {
                self.suspect_bytes = size_bytes;
            }
        }
    }

    pub fn record_ack(&mut self, sent_at: Instant, size_bytes: usize) {
        if size_bytes >= self.suspect_bytes {
            *self = Self::default();
        } else if self.sent_at.take_if(|time| *time < sent_at).is_some() {
            self.failure_count += 1;
        }
    }

    pub fn is_suspected(&self) -> bool {
        self.failure_count >= 2
    }

    pub fn is_detected(&self) -> bool {
        self.failure_count >= MAX_FAILURE_COUNT
    }
}
