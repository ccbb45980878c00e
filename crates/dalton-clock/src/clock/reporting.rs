//! What a clock tells the ledger and the operator about the other clocks.

use std::time::Duration;

use dalton_types::{
    CLOCK_REPORT_INTERVAL_MS, ClockReading, ClockReport, PeerClock, Skew, Timestamp, ValidatorIndex,
};

use super::{Clock, State};
use crate::cap::{BASE_CAP, MAX_SOURCE_ERROR, is_disciplined};
use crate::interval::{MILLISECOND, Nanoseconds, SECOND, saturate_to_i64};
use crate::probe::Dispute;

/// Over a shorter time, measurement noise dominates the drift rate.
const MIN_DRIFT_DURATION: Nanoseconds = 10 * SECOND;
/// The time that [`Skew::ACCURACY_ATTESTATION`] covers.
const ATTESTED_DURATION_MS: u64 = 60_000;
/// The most by which the last committed block precedes an attestation.
const MAX_ATTESTED_BLOCK_AGE_MS: u64 = 5000;

impl Clock {
    /// A clock that was ahead stays inaccurate until it passes the timestamps that it signed.
    pub(super) fn track_accuracy(&mut self, now: ClockReading) {
        let (own, corrected) = (self.get_own_offsets(now), self.read(now).corrected);
        let error_bound = own.source_error_bound + (own.corrected - own.source).abs();
        if self.state == State::Starting {
            self.accurate_since = None;
        } else if !is_disciplined(now) || error_bound > MAX_SOURCE_ERROR + BASE_CAP {
            self.accurate_since = self.accurate_since.max(Some(corrected));
        } else {
            self.accurate_since.get_or_insert(corrected);
        }
    }

    fn can_attest_accuracy(&self) -> bool {
        let now_ms = self.read(self.last_update).to_timestamp();
        now_ms.get_ms_since(self.committed.time_ms) < MAX_ATTESTED_BLOCK_AGE_MS
            && (self.accurate_since).is_some_and(|since| {
                now_ms.get_ms_since(since.to_timestamp()) > ATTESTED_DURATION_MS
            })
    }

    /// Records a timestamp that `signer` is known to have signed before `received_at`.
    ///
    /// Delay only makes a timestamp look older, so one from the future proves that the signer is
    /// ahead, whatever its probes say.
    pub fn observe_timestamp(
        &mut self,
        signer: ValidatorIndex,
        timestamp_ms: Timestamp,
        received_at: ClockReading,
    ) {
        if self.state != State::Tracking || signer == self.index {
            return;
        }
        let lead_ms = timestamp_ms.get_ms_since(self.read(received_at).to_timestamp());
        if let Some(max_lead_ms) = self.timestamp_leads_ms.get_mut(signer.to_usize()) {
            *max_lead_ms = i16::try_from(lead_ms).unwrap_or(i16::MAX).max(*max_lead_ms);
        }
    }

    /// Returns a report if one is due and the clock is aligned with a quorum.
    pub fn take_report(&mut self) -> Option<ClockReport> {
        let now = self.last_update;
        if self.state != State::Tracking
            || !self.is_synchronized()
            || now.monotonic < self.next_report
        {
            return None;
        }
        self.next_report = now.monotonic + Duration::from_millis(CLOCK_REPORT_INTERVAL_MS);
        let own = self.get_own_offsets(now);
        let attested_index = self.can_attest_accuracy().then_some(self.index.to_usize());
        if attested_index.is_some() {
            self.attested_at = now.monotonic;
        }
        let links = self.links.iter().zip(&mut self.timestamp_leads_ms);
        let skews = links.enumerate().map(|(index, (link, lead_ms))| {
            if attested_index == Some(index) {
                return Skew::ACCURACY_ATTESTATION;
            }
            // An unsynchronized peer signs nothing, so its clock cannot do harm.
            let measured =
                link.measure_offsets(own, now.monotonic).filter(|peer| peer.is_synchronized);
            let skew = measured.map_or(Skew::default(), |peer| Skew {
                estimate_ms: truncate_to_ms(peer.corrected_estimate),
                proven_ms: truncate_to_ms(peer.corrected_bounds.get_proven_offset()),
            });
            match std::mem::take(lead_ms) {
                lead_ms if lead_ms > skew.proven_ms.saturating_abs() => {
                    Skew { estimate_ms: skew.estimate_ms.max(lead_ms), proven_ms: lead_ms }
                }
                _ => skew,
            }
        });
        let source_offset_ns = saturate_to_i64(own.source - own.corrected);
        Some(ClockReport {
            source_offset_ns,
            // The ledger takes a disputed source for one whose validator can follow any anchor.
            is_source_disputed: self.cap.is_lifted && self.cap.dispute != Dispute::None,
            skews: skews.collect(),
        })
    }

    /// Returns the latest measurement of `peer`, or `None` if there is no fresh one.
    pub fn get_peer_clock(&self, peer: ValidatorIndex) -> Option<PeerClock> {
        let now = self.last_update;
        if peer == self.index {
            return Some(PeerClock {
                is_synchronized: self.is_synchronized(),
                ..PeerClock::default()
            });
        }
        let link = self.links.get(peer.to_usize())?;
        let measurement = link.measure_offsets(self.get_own_offsets(now), now.monotonic)?;
        let drift_ppb = self.sources[peer.to_usize()].baseline.and_then(|baseline| {
            let elapsed =
                Nanoseconds::from(now.source.0) - Nanoseconds::from(baseline.measured_at.0);
            let drift = baseline.bound_drift(&measurement).get_proven_offset();
            (elapsed >= MIN_DRIFT_DURATION).then(|| saturate_to_i64(drift * SECOND / elapsed))
        });
        Some(PeerClock {
            is_synchronized: measurement.is_synchronized,
            offset_ns: saturate_to_i64(measurement.corrected_estimate),
            min_offset_ns: saturate_to_i64(measurement.corrected_bounds.lower),
            max_offset_ns: saturate_to_i64(measurement.corrected_bounds.upper),
            source_offset_ns: saturate_to_i64(measurement.source_bounds.get_midpoint()),
            drift_ppb,
            round_trip_ns: saturate_to_i64(measurement.round_trip),
        })
    }
}

/// Rounds toward zero, so that a proven offset stays proven.
fn truncate_to_ms(offset: Nanoseconds) -> i16 {
    (offset / MILLISECOND).clamp(i16::MIN.into(), i16::MAX.into()) as i16
}
