//! How long large batches have taken to arrive in the current fetch, including timed-out copies.
//!
//! A request cannot be cancelled. If every source is slow, a retry only adds a copy that delays the
//! next batches into their timeouts. So no request times out before the fastest source could answer it.

use std::collections::BTreeMap;
use std::time::Duration;

use dalton_types::replica::Peers;
use dalton_types::{BatchId, MonotonicTime, ValidatorIndex};

use super::{MAX_TRANSFER_ALLOWANCE, TRANSFER_TIME_FACTOR};

/// The delay of a smaller batch measures latency rather than bandwidth.
const MIN_MEASURED_BYTES: u32 = 128 << 10;
/// Bounds the cost of a silent source after a stall has inflated every measurement.
const MAX_SLOW_LINK_ALLOWANCE: Duration = Duration::from_secs(20);
/// After this long a measurement is outdated, and an unanswered request counts as lost.
const RECORD_LIFETIME: Duration = Duration::from_secs(120);

#[derive(Debug, Default)]
struct Measurement {
    arrived_at: MonotonicTime,
    max_size_bytes: u32,
    max_transfer_time: Duration,
    /// For `max_size_bytes` at the latest rate, and at most `max_transfer_time`.
    expected_transfer_time: Duration,
    /// Whether a request timed out although the source was by far the fastest. One quick answer of
    /// a Byzantine source must not shorten the timeouts of the others.
    is_refuted: bool,
}

#[derive(Debug, Default)]
pub struct TransferTimes {
    /// When each copy was first requested. The entry outlives the answer, so that duplicates count too.
    request_times: BTreeMap<(BatchId, ValidatorIndex), MonotonicTime>,
    measurements: BTreeMap<ValidatorIndex, Measurement>,
}

impl TransferTimes {
    pub fn record_request(&mut self, now: MonotonicTime, id: BatchId, source: ValidatorIndex) {
        if id.size_bytes >= MIN_MEASURED_BYTES {
            self.request_times.entry((id, source)).or_insert(now);
        }
    }

    pub fn record_arrival(
        &mut self,
        now: MonotonicTime,
        id: BatchId,
        source: ValidatorIndex,
        round_trip: Duration,
    ) {
        let Some(&sent_at) = self.request_times.get(&(id, source)) else { return };
        let measurement = self.measurements.entry(source).or_default();
        // A source sends one batch at a time.
        let started_at = (sent_at + round_trip).max(measurement.arrived_at);
        let transfer_time = now.get_duration_since(started_at);
        let max_size_bytes = measurement.max_size_bytes.max(id.size_bytes);
        let max_transfer_time = measurement.max_transfer_time.max(transfer_time);
        *measurement = Measurement {
            arrived_at: now,
            max_size_bytes,
            max_transfer_time,
            expected_transfer_time: (transfer_time * max_size_bytes / id.size_bytes)
                .min(max_transfer_time),
            is_refuted: measurement.is_refuted,
        };
    }

    pub fn record_timeout(&mut self, source: ValidatorIndex) {
        let shortest_time = self.find_shortest_time();
        let has_slower_source = self.measurements.values().any(|measurement| {
            !measurement.is_refuted
                && Some(measurement.expected_transfer_time / TRANSFER_TIME_FACTOR) > shortest_time
        });
        if let Some(measurement) = self.measurements.get_mut(&source) {
            measurement.is_refuted |=
                has_slower_source && Some(measurement.expected_transfer_time) == shortest_time;
        }
    }

    fn find_shortest_time(&self) -> Option<Duration> {
        let credible = self.measurements.values().filter(|measurement| !measurement.is_refuted);
        credible.map(|measurement| measurement.expected_transfer_time).min()
    }

    pub fn get_last_arrival_time(&self, source: ValidatorIndex) -> Option<MonotonicTime> {
        self.measurements.get(&source).map(|measurement| measurement.arrived_at)
    }

    /// Returns the transfer allowance that the fastest measured source needs for one batch, if that
    /// exceeds `MAX_TRANSFER_ALLOWANCE`. The measured sources must include an honest one, so that
    /// Byzantine validators cannot raise it.
    pub fn find_slow_link_allowance(&self, peers: &Peers) -> Option<Duration> {
        let transfer_time = self.find_shortest_time()?;
        let allowance = (TRANSFER_TIME_FACTOR * transfer_time).min(MAX_SLOW_LINK_ALLOWANCE);
        let has_honest_source = peers.has_witness_stake(self.measurements.keys().copied());
        (has_honest_source && allowance > MAX_TRANSFER_ALLOWANCE).then_some(allowance)
    }

    pub fn remove_expired(&mut self, now: MonotonicTime) {
        self.request_times.retain(|_, sent_at| now < *sent_at + RECORD_LIFETIME);
        self.measurements.retain(|_, it| now < it.arrived_at + RECORD_LIFETIME);
    }

    pub fn remove_source(&mut self, peer: ValidatorIndex) {
        self.request_times.retain(|(_, source), _| *source != peer);
        self.measurements.remove(&peer);
    }
}
