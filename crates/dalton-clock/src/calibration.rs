//! The stored form of what a clock knows about the source clocks.

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{ClockReading, Digest, SourceTime, ValidatorIndex};

use crate::cap::{MAX_SOURCE_ERROR, proves_disagreement};
use crate::interval::{Interval, Nanoseconds, saturate_to_i64};
use crate::link::Sample;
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
    V3(CalibrationState, SourceCheckpoint) = 3,
    /// Adds each link's `exchanged_source_offset`.
    V4(CalibrationState, SourceCheckpoint, Vec<Nanoseconds>) = 4,
    V5(CalibrationState, SourceCheckpoint, Vec<Nanoseconds>, StoredSamples) = 5,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredSamples {
    /// Per validator, the last calibrated bounds on its source minus this validator's.
    pub intervals: Vec<Option<StoredInterval>>,
    /// The corrected clock before a backward step, minus the source.
    pub previous_time: Option<StoredInterval>,
}

/// The stored form of a [`Sample`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct StoredInterval {
    pub bounds_ns: [i64; 2],
    /// By the source, because no other clock outlasts a reboot.
    pub measured_at: SourceTime,
}

impl StoredInterval {
    /// `source_offset` is source minus monotonic time.
    pub fn from_sample(Sample { bounds, taken_at }: Sample, source_offset: Nanoseconds) -> Self {
        Self {
            bounds_ns: [bounds.lower, bounds.upper].map(saturate_to_i64),
            measured_at: SourceTime(saturate_to_i64(taken_at + source_offset)),
        }
    }

    pub fn to_sample(self, now: ClockReading) -> Sample {
        let [lower, upper] = self.bounds_ns.map(Nanoseconds::from);
        let age = (Nanoseconds::from(now.source.0) - Nanoseconds::from(self.measured_at.0)).max(0);
        Sample {
            bounds: Interval { lower, upper },
            taken_at: Nanoseconds::from(now.monotonic.0) - age,
        }
    }
}

/// The source clocks when a calibration was taken.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SourceCheckpoint {
    pub uptime_ns: u64,
    /// This validator's source minus the uptime. A step of the source or a reboot changes it.
    boot_time: Nanoseconds,
    /// Hard bounds on each measured source minus this validator's. Before version 5, only disagreeing ones.
    pub source_bounds: Vec<(ValidatorIndex, [i64; 2])>,
}

impl SourceCheckpoint {
    pub fn new(
        now: ClockReading,
        source_bounds: impl Iterator<Item = (ValidatorIndex, Interval)>,
    ) -> Self {
        let source_bounds = source_bounds
            .map(|(peer, bounds)| (peer, [bounds.lower, bounds.upper].map(saturate_to_i64)))
            .collect();
        Self { uptime_ns: now.uptime_ns, boot_time: get_boot_time(now), source_bounds }
    }

    /// Returns the distance by which the source has since moved against the uptime.
    pub fn measure_source_change(&self, now: ClockReading) -> Nanoseconds {
        get_boot_time(now).saturating_sub(self.boot_time).saturating_abs()
    }

    /// Returns the source minus the monotonic time, had the source followed the uptime since this
    /// checkpoint. After a reboot that is too early by the previous uptime.
    pub fn extrapolate_source_offset(&self, now: ClockReading) -> Nanoseconds {
        let uptime_offset = Nanoseconds::from(now.uptime_ns) - Nanoseconds::from(now.monotonic.0);
        self.boot_time.saturating_add(uptime_offset)
    }

    pub fn iter_disagreeing_peers(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.source_bounds.iter().filter_map(|&(peer, [lower, upper])| {
            proves_disagreement(Interval { lower: lower.into(), upper: upper.into() })
                .then_some(peer)
        })
    }
}

fn get_boot_time(reading: ClockReading) -> Nanoseconds {
    Nanoseconds::from(reading.source.0) - Nanoseconds::from(reading.uptime_ns)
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
    pub(crate) fn from_state(
        state: CalibrationState,
        checkpoint: SourceCheckpoint,
        exchanged_offsets: Vec<Nanoseconds>,
        samples: StoredSamples,
    ) -> Self {
        Self(VersionedState::V5(state, checkpoint, exchanged_offsets, samples))
    }

    /// Returns `None` for the versions before 3.
    pub(crate) fn get_checkpoint(&self) -> Option<&SourceCheckpoint> {
        match &self.0 {
            VersionedState::V1(_) | VersionedState::V2(_) => None,
            VersionedState::V3(_, checkpoint)
            | VersionedState::V4(_, checkpoint, _)
            | VersionedState::V5(_, checkpoint, ..) => Some(checkpoint),
        }
    }

    /// Returns `None` for the versions before 4.
    pub(crate) fn get_exchanged_offset(&self, peer: ValidatorIndex) -> Option<Nanoseconds> {
        let (VersionedState::V4(_, _, offsets) | VersionedState::V5(_, _, offsets, _)) = &self.0
        else {
            return None;
        };
        offsets.get(peer.to_usize()).copied()
    }

    /// Returns `None` for the versions before 5.
    pub(crate) fn get_samples(&self) -> Option<&StoredSamples> {
        if let VersionedState::V5(.., samples) = &self.0 { Some(samples) } else { None }
    }

    pub(crate) fn into_state(self) -> CalibrationState {
        match self.0 {
            VersionedState::V1(CalibrationState { validators_hash, correction_ns, sources }) => {
                let sources = sources.into_iter().map(SourceRecord::from).collect();
                CalibrationState { validators_hash, correction_ns, sources }
            }
            VersionedState::V2(state)
            | VersionedState::V3(state, _)
            | VersionedState::V4(state, ..)
            | VersionedState::V5(state, ..) => state,
        }
    }
}

#[cfg(test)]
mod tests {
    use dalton_types::{decode, encode};

    use super::*;
    use crate::interval::MILLISECOND;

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

        let bytes = encode(&Calibration(VersionedState::V2(state.clone())));
        assert_eq!((bytes[0], decode::<Calibration>(&bytes).unwrap().into_state()), (2, state));
    }
}
