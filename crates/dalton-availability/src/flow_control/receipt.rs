//! Receipts, and what an owner learns from them about the path to one peer.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::MonotonicTime;

/// Jitter can spread one burst, so each lowers the estimate of a bottleneck by at most this factor.
const MAX_BOTTLENECK_DECREASE: u32 = 8;
/// A bottleneck limits nothing unless a burst has measured it within this time.
pub(super) const BOTTLENECK_LIFETIME: Duration = Duration::from_secs(2);
/// The payload of two chunks that fit a packet of 1,500 bytes.
const MAX_SHARED_PACKET_BYTES: usize = 1250;

/// From an owner, behind its chunks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReceiptRequest {
    /// Counts the requests of the owner's process.
    pub number: u64,
    pub sent_at: MonotonicTime,
    /// How often several of its chunks have left together. It wraps around.
    pub burst_count: u16,
}

/// The immediate answer to a [`ReceiptRequest`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Receipt {
    pub request: ReceiptRequest,
    /// By the clock of the receipt's sender.
    pub received_at: MonotonicTime,
    /// The estimated size of the gaps in the owner's streams.
    pub missing_bytes: u32,
    /// The highest rate between two successive chunks since the previous receipt.
    pub peak_bytes_per_s: u32,
}

/// Measures [`Receipt::peak_bytes_per_s`].
#[derive(Clone, Copy, Debug, Default)]
pub struct ArrivalMeter {
    last_arrival: MonotonicTime,
    last_size_bytes: usize,
    peak_bytes_per_s: u32,
}

impl ArrivalMeter {
    pub fn record_chunk(&mut self, received_at: MonotonicTime, size_bytes: usize) {
        let gap = received_at.get_duration_since(self.last_arrival);
        let bytes_per_s = (size_bytes as f64 / gap.as_secs_f64()) as u32;
        // Chunks that share a packet arrive together behind any bottleneck.
        if self.last_size_bytes + size_bytes > MAX_SHARED_PACKET_BYTES {
            self.peak_bytes_per_s = self.peak_bytes_per_s.max(bytes_per_s);
        }
        (self.last_arrival, self.last_size_bytes) = (received_at, size_bytes);
    }

    pub fn take_peak_rate(&mut self) -> u32 {
        std::mem::take(&mut self.peak_bytes_per_s)
    }
}

/// The path to one peer, as of its latest receipt. A Byzantine peer chooses every value.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Path {
    pub request_number: u64,
    /// The owner's bursts up to this count are measured, or too old for that.
    pub burst_count: u16,
    pub missing_bytes: u64,
    /// No chunks arrive faster than this, even if they leave together. `None` until some have.
    bottleneck_bytes_per_s: Option<u32>,
    /// When a burst last confirmed that rate, for [`BOTTLENECK_LIFETIME`].
    measured_at: Option<MonotonicTime>,
    /// How much longer than necessary the request took. The receipt's own delay does not count.
    pub forward_delay: Duration,
    /// `received_at - sent_at` for a request without that delay, on two unrelated clocks.
    clock_offset_ns: i128,
}

impl Path {
    /// Returns `None` unless a recent burst has measured the rate.
    pub fn get_bottleneck_bytes_per_s(&self) -> Option<u32> {
        self.measured_at.and(self.bottleneck_bytes_per_s)
    }

    /// Returns whether the measurement has just expired. Its rate still bounds the next decrease.
    pub fn expire_measurement(&mut self, now: MonotonicTime) -> bool {
        self.measured_at.take_if(|time| *time + BOTTLENECK_LIFETIME < now).is_some()
    }

    /// `base_round_trip` is without queueing.
    pub fn record_receipt(
        &mut self,
        now: MonotonicTime,
        receipt: Receipt,
        base_round_trip: Duration,
    ) {
        let Receipt { request, received_at, missing_bytes, peak_bytes_per_s } = receipt;
        // The bursts before a first receipt may have preceded the session.
        let follows_burst = (self.request_number > 0 || request.number == 1)
            && peak_bytes_per_s > 0
            && self.burst_count != request.burst_count;
        self.burst_count = request.burst_count;
        (self.request_number, self.missing_bytes) = (request.number, missing_bytes.into());

        // The forward delay lies between zero and that of both directions, which corrects any drift.
        let delay = now.get_duration_since(request.sent_at).saturating_sub(base_round_trip);
        let transit_ns = i128::from(received_at.0) - i128::from(request.sent_at.0);
        self.clock_offset_ns =
            self.clock_offset_ns.clamp(transit_ns - delay.as_nanos() as i128, transit_ns);
        self.forward_delay = Duration::from_nanos((transit_ns - self.clock_offset_ns) as u64);

        let lower_bound = match self.bottleneck_bytes_per_s {
            previous if follows_burst => Some(previous.unwrap_or(0) / MAX_BOTTLENECK_DECREASE),
            previous => previous,
        };
        self.bottleneck_bytes_per_s = lower_bound.map(|bound| bound.max(peak_bytes_per_s));
        self.measured_at = follows_burst.then_some(now).or(self.measured_at);
    }
}
