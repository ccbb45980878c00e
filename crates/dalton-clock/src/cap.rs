//! How far the corrected clock may be from the source.
//!
//! Each side of the cap is 25 ms plus the source offset that is proven against more than `f` stake.
//! One of those witnesses is honest, so the corrected clock is never more than 25 ms beyond the
//! honest sources: 45 ms from the reference, if they are within 20 ms of it.
//!
//! The cap is lifted while more than `f` stake either *disagrees* with the source, by a proven
//! offset over 40 ms, or says that its own source is *disputed*, by more than `f` stake that
//! disagrees. Either way two honest sources are over 40 ms apart. A validator that stays capped has
//! more than `f` stake of honest, undisputed sources near its own, and the ledger keeps the anchor
//! among those.
//!
//! A *disciplined* source states an error bound within 20 ms. Only current hard intervals, which no
//! change in a delay can falsify, widen or lift its cap.

use dalton_types::{ClockReading, ValidatorIndex, ValidatorSet};

use crate::interval::{Interval, MILLISECOND, Nanoseconds};
use crate::link::Measurement;
use crate::probe::Dispute;
use crate::source_record::SourceRecord;
use crate::survey::find_supported_bounds;

pub(crate) const BASE_CAP: Nanoseconds = 25 * MILLISECOND;
pub(crate) const MAX_SOURCE_ERROR: Nanoseconds =
    dalton_types::MAX_SOURCE_ERROR.as_nanos().cast_signed();

pub(crate) fn is_disciplined(reading: ClockReading) -> bool {
    Nanoseconds::from(reading.source_error_bound_ns) <= MAX_SOURCE_ERROR
}

/// Returns whether one of two sources must be over [`MAX_SOURCE_ERROR`] from the reference.
pub(crate) fn proves_disagreement(source_bounds: Interval) -> bool {
    source_bounds.get_proven_offset().abs() > 2 * MAX_SOURCE_ERROR
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Cap {
    /// The offsets by which more than `f` stake of sources is proven to be behind and ahead.
    proven_offsets: Interval,
    pub is_lifted: bool,
    /// Two honest sources disagree, at least by calibrated intervals.
    pub has_disagreement: bool,
    pub dispute: Dispute,
}

impl Cap {
    /// `sources` has one element per validator, and includes `measurements`.
    pub fn compute_from(
        validators: &ValidatorSet,
        sources: &[SourceRecord],
        measurements: &[(ValidatorIndex, Measurement)],
        is_disciplined: bool,
    ) -> Self {
        let witness_stake = validators.get_witness_stake();
        let has_recorded_witness = |predicate: fn(&SourceRecord) -> bool| {
            let peers =
                validators.iter_indexes().filter(|peer| predicate(&sources[peer.to_usize()]));
            validators.sum_stake(peers) >= witness_stake
        };
        let has_current_witness = |predicate: fn(&Measurement) -> bool| {
            let peers = measurements.iter().filter(|(_, measurement)| predicate(measurement));
            validators.sum_stake(peers.map(|&(peer, _)| peer)) >= witness_stake
        };
        let dispute = if has_current_witness(|peer| proves_disagreement(peer.source_bounds)) {
            Dispute::ByHardIntervals
        } else if has_recorded_witness(|source| source.is_disagreeing) {
            Dispute::ByCalibratedIntervals
        } else {
            Dispute::None
        };
        let has_disagreement =
            has_recorded_witness(|source| source.is_disagreeing || source.is_disputed);
        let has_hard_disagreement = has_current_witness(|peer| {
            proves_disagreement(peer.source_bounds) || peer.dispute == Dispute::ByHardIntervals
        });

        let bounds = measurements.iter().map(|&(peer, Measurement { source_bounds, .. })| {
            match is_disciplined {
                true => (peer, source_bounds),
                false => (peer, sources[peer.to_usize()].narrow_bounds(source_bounds)),
            }
        });
        let Interval { lower: ahead, upper: behind } =
            find_supported_bounds(validators, bounds, witness_stake).unwrap_or_default();
        Self {
            proven_offsets: Interval { lower: behind.min(0), upper: ahead.max(0) },
            is_lifted: has_disagreement && (has_hard_disagreement || !is_disciplined),
            has_disagreement,
            dispute,
        }
    }

    /// Returns the adjustments that keep the corrected clock within the cap. `source_offset` is
    /// source minus corrected time.
    pub fn get_allowed_moves(&self, source_offset: Nanoseconds) -> Interval {
        match self.is_lifted {
            true => Interval { lower: Nanoseconds::MIN, upper: Nanoseconds::MAX },
            false => self.proven_offsets.widen_by(BASE_CAP).shift_by(source_offset),
        }
    }
}
