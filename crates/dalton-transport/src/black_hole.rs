//! Detects a path that has stopped carrying packets of the size that its handshake verified.
//!
//! QUIC's own detector covers only larger packets, because it takes random loss for a smaller MTU.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crate::config::MIN_PACKET_BYTES;

/// Each needs an acknowledgement between two losses, so an outage of any length adds only one.
const MAX_FAILURE_COUNT: u32 = 10;
/// While a black hole is suspected, pings alternate between padded and empty at this interval.
pub(crate) const SIZE_TEST_INTERVAL: Duration = Duration::from_millis(10);
/// Covers the padded pings of the longest round trip.
const MAX_SEND_TIME_COUNT: usize = 64;
const MAX_TIMELY_ACK_DELAY: Duration = Duration::from_millis(250);
/// QUIC reserves space for its largest headers, so a padded ping is up to this much below the MTU.
const PADDING_TOLERANCE_BYTES: usize = 16;

/// A run of large packets without an acknowledgement.
#[derive(Default)]
struct LossRun {
    /// No packet of at least this size has been acknowledged since the first one was sent.
    suspect_bytes: usize,
    started_at: Option<Instant>,
    /// When such packets were sent, since the last acknowledged packet.
    send_times: VecDeque<Instant>,
    /// How often a later, smaller packet was acknowledged instead.
    failure_count: u32,
}

impl LossRun {
    fn record_sent_packet(&mut self, now: Instant, size_bytes: usize) {
        if size_bytes <= usize::from(MIN_PACKET_BYTES) || size_bytes < self.suspect_bytes {
            return;
        }
        if self.started_at.is_none() {
            (self.suspect_bytes, self.started_at) = (size_bytes, Some(now));
        }
        if self.send_times.back().is_none_or(|&time| now >= time + SIZE_TEST_INTERVAL) {
            if self.send_times.len() == MAX_SEND_TIME_COUNT {
                self.send_times.pop_front();
            }
            self.send_times.push_back(now);
        }
    }

    fn record_ack(&mut self, sent_at: Instant, size_bytes: usize, is_late: bool) {
        if size_bytes >= self.suspect_bytes {
            // A late acknowledgement may be of the previous path, so it verifies no later packet.
            self.send_times.retain(|&time| is_late && time > sent_at);
            (self.started_at, self.failure_count) = (self.send_times.front().copied(), 0);
            if self.started_at.is_none() {
                self.suspect_bytes = 0;
            }
        } else if self.send_times.front().is_some_and(|&time| time < sent_at) {
            self.send_times.retain(|&time| time >= sent_at);
            self.failure_count += 1;
        }
    }
}

#[derive(Default)]
pub(crate) struct BlackHoleDetector {
    /// It also finds an MTU that has shrunk by less than `PADDING_TOLERANCE_BYTES`.
    exact_run: LossRun,
    /// An acknowledged padded ping ends this one.
    testable_run: LossRun,
}

impl BlackHoleDetector {
    pub fn record_sent_packet(&mut self, now: Instant, size_bytes: usize, verified_bytes: usize) {
        if size_bytes <= verified_bytes {
            self.exact_run.record_sent_packet(now, size_bytes);
            let testable_bytes = size_bytes.min(verified_bytes - PADDING_TOLERANCE_BYTES);
            self.testable_run.record_sent_packet(now, testable_bytes);
        }
    }

    /// `ack_delay` is how much longer than a round trip the acknowledgement took.
    pub fn record_ack(&mut self, sent_at: Instant, size_bytes: usize, ack_delay: Duration) {
        let is_late = ack_delay > MAX_TIMELY_ACK_DELAY;
        self.exact_run.record_ack(sent_at, size_bytes, is_late);
        self.testable_run.record_ack(sent_at, size_bytes, is_late);
    }

    /// Returns since when large packets have been sent without an acknowledgement.
    pub fn get_unverified_since(&self) -> Option<Instant> {
        self.testable_run.started_at
    }

    pub fn is_detected(&self) -> bool {
        self.exact_run.failure_count.max(self.testable_run.failure_count) >= MAX_FAILURE_COUNT
    }
}
