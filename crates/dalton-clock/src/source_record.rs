//! What is known about one peer's source clock, which must survive a restart.

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::SourceTime;

use crate::cap::{MAX_SOURCE_ERROR, proves_disagreement};
use crate::interval::{Interval, MILLISECOND, Nanoseconds, saturate_to_i64};
use crate::link::Measurement;
use crate::minimum_delays::MinimumDelays;
use crate::probe::Dispute;

/// A baseline is measured again once the link's round trip proves to be this much shorter.
const BASELINE_IMPROVEMENT: Nanoseconds = 2 * MILLISECOND;

/// An early measurement of a peer's source, from which the status shows the drift rate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Baseline {
    pub measured_at: SourceTime,
    pub offset_ns: i64,
    pub round_trip_ns: i64,
}

impl Baseline {
    /// Bounds the change in the source offset since the baseline.
    ///
    /// A delay change in one direction moves the midpoint by half the change in the round trip,
    /// so only the excess is drift. Opposite changes in the two directions look like drift.
    pub fn bound_drift(&self, measurement: &Measurement) -> Interval {
        let delay_change = measurement.round_trip - Nanoseconds::from(self.round_trip_ns);
        let change = measurement.source_bounds.get_midpoint() - Nanoseconds::from(self.offset_ns);
        Interval::from_point(change).widen_by(delay_change.abs() / 2)
    }
}

/// How one peer's source compares with this validator's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SourceRecord {
    pub baseline: Option<Baseline>,
    pub minimum_delays: Option<MinimumDelays>,
    /// Kept while the peer is unreachable: silence is no evidence that the sources agree again.
    pub is_disagreeing: bool,
    /// The peer says that more than `f` stake of sources disagrees with its own. Also kept.
    pub is_disputed: bool,
}

impl SourceRecord {
    pub fn record_measurement(&mut self, measurement: &Measurement, now: SourceTime) {
        self.minimum_delays = MinimumDelays::calibrate_link(self.minimum_delays, measurement);
        self.is_disagreeing = proves_disagreement(self.narrow_bounds(measurement.source_bounds));
        // What an unaligned peer says may be long out of date, so it only confirms a dispute.
        self.is_disputed = measurement.dispute != Dispute::None
            && (measurement.is_synchronized || self.is_disputed);
        self.update_baseline(measurement, now);
    }

    /// Returns the calibrated interval, or `hard_bounds` if the link is not calibrated.
    pub fn narrow_bounds(&self, hard_bounds: Interval) -> Interval {
        self.minimum_delays.map_or(hard_bounds, |delays| delays.narrow_bounds(hard_bounds))
    }

    fn update_baseline(&mut self, measurement: &Measurement, now: SourceTime) {
        let offset = measurement.source_bounds.get_midpoint();
        let is_improvement = self.baseline.is_none_or(|baseline| {
            measurement.round_trip.max(measurement.round_trip_floor) + BASELINE_IMPROVEMENT
                < baseline.round_trip_ns.into()
        });
        if is_improvement && offset.abs() <= 2 * MAX_SOURCE_ERROR {
            // A better measurement must not absorb a change of either source: if that change is a
            // step and is undone, it would show as drift from then on.
            let (measured_at, drift) = self.baseline.map_or((now, 0), |baseline| {
                (baseline.measured_at, baseline.bound_drift(measurement).get_proven_offset())
            });
            self.baseline = Some(Baseline {
                measured_at,
                offset_ns: saturate_to_i64(offset - drift),
                round_trip_ns: saturate_to_i64(measurement.round_trip),
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_baseline_that_improves_during_a_step_does_not_absorb_the_step() {
        let mut record = SourceRecord::default();
        for (offset_ms, delay_ms, expected_ms) in [(25, 5, 0), (5, 3, -18), (25, 3, 2), (38, 3, 15)]
        {
            let measurement = Measurement::from_delays(offset_ms, [delay_ms; 2], 20);
            record.record_measurement(&measurement, SourceTime(0));
            let drift = record.baseline.unwrap().bound_drift(&measurement).get_proven_offset();
            assert_eq!(drift, expected_ms * MILLISECOND, "at offset {offset_ms} ms");
        }
    }

    #[test]
    fn only_a_proven_offset_over_40_ms_is_disagreement() {
        let mut record = SourceRecord::default();
        for (offset_ms, error_bound_ms, expected) in
            [(0, 1, false), (42, 500, false), (43, 500, true), (-43, 500, true), (-42, 500, false)]
        {
            let measurement = Measurement::from_delays(offset_ms, [300, 100], error_bound_ms);
            record.record_measurement(&measurement, SourceTime(0));
            assert_eq!(record.is_disagreeing, expected, "at offset {offset_ms} ms");
        }
    }
}
