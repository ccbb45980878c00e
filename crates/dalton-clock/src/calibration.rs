//! The stored form of what a clock knows about the source clocks.

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::Digest;

use crate::cap::MAX_SOURCE_ERROR;
use crate::minimum_delays::MinimumDelays;
use crate::source_record::{Baseline, SourceRecord};

/// The clock state to persist. Losing it costs accuracy only while sources have drifted apart.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Calibration(VersionedState);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
#[repr(u8)]
enum VersionedState {
    V1(CalibrationState<SourceRecordV1>) = 1,
    V2(CalibrationState) = 2,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct CalibrationState<Record = SourceRecord> {
    pub validators_hash: Digest,
    /// Corrected minus source time.
    pub correction_ns: i64,
    /// One element per validator.
    pub sources: Vec<Record>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct SourceRecordV1 {
    baseline: Option<Baseline>,
    /// Disagreement and dispute. They are dropped, because 10 ms of drift was enough to set them.
    flags: [bool; 2],
}

impl From<SourceRecordV1> for SourceRecord {
    /// A baseline is a measurement between two sources that stated no error bound.
    fn from(SourceRecordV1 { baseline, .. }: SourceRecordV1) -> Self {
        let minimum_delays = baseline.map(|Baseline { offset_ns, round_trip_ns, .. }| {
            MinimumDelays::new(offset_ns.into(), round_trip_ns.into(), 2 * MAX_SOURCE_ERROR)
        });
        Self { baseline, minimum_delays, ..Self::default() }
    }
}

impl Calibration {
    pub(crate) fn from_state(state: CalibrationState) -> Self {
        Self(VersionedState::V2(state))
    }

    pub(crate) fn into_state(self) -> CalibrationState {
        match self.0 {
            VersionedState::V1(CalibrationState { validators_hash, correction_ns, sources }) => {
                let sources = sources.into_iter().map(SourceRecord::from).collect();
                CalibrationState { validators_hash, correction_ns, sources }
            }
            VersionedState::V2(state) => state,
        }
    }
}

#[cfg(test)]
mod tests {
    use dalton_types::{decode, encode};

    use super::*;
    use crate::interval::{Interval, MILLISECOND};

    #[test]
    fn version_1_keeps_its_correction_and_baselines_and_lifts_no_cap() {
        let baseline = (5_i64, 10_000_000_i64, 200_000_000_i64);
        let sources = vec![(None, false, false), (Some(baseline), true, true)];
        let calibration: Calibration =
            decode(&encode(&(1_u8, [9_u8; 32], 7_i64, sources))).unwrap();
        let state = calibration.into_state();
        assert_eq!((state.correction_ns, state.sources[0]), (7, SourceRecord::default()));
        let source = state.sources[1];
        assert!(!source.is_disagreeing && !source.is_disputed);
        let hard_bounds = Interval::from_point(10 * MILLISECOND).widen_by(100 * MILLISECOND);
        let expected = Interval::from_point(0).widen_by(40 * MILLISECOND);
        assert_eq!(source.narrow_bounds(hard_bounds), expected);

        let bytes = encode(&Calibration::from_state(state.clone()));
        assert_eq!((bytes[0], decode::<Calibration>(&bytes).unwrap().into_state()), (2, state));
    }
}
