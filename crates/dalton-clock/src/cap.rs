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
//! A lifted cap is wider only by the *drift bound*, by which one source can have drifted
//! since all were accurate. It also extends to the corrected clocks that more than `f` stake is
//! proven to have. Byzantine validators could otherwise move an isolated clock without limit, and the
//! ledger's skew limit would not protect it. The cap is removed only for a *fault*:
//! a disagreement, proven in either way above, of over 42 ms plus twice the drift bound.
//!
//! Whatever widens or removes the cap, the clock stays in the source range of
//! `clock/source_range.rs`.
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
/// The largest distance between two capped clocks with accurate sources.
pub(crate) const MAX_HONEST_SPREAD: Nanoseconds = 2 * (MAX_SOURCE_ERROR + BASE_CAP);
/// Covers the drift between the attestations and the block that makes them the drift start.
const FAULT_MARGIN: Nanoseconds = 2 * MILLISECOND;

pub(crate) fn is_disciplined(reading: ClockReading) -> bool {
    Nanoseconds::from(reading.source_error_bound_ns) <= MAX_SOURCE_ERROR
}

/// Returns whether one of two sources must be over [`MAX_SOURCE_ERROR`] from the reference.
pub(crate) fn proves_disagreement(source_bounds: Interval) -> bool {
    source_bounds.get_proven_offset().abs() > 2 * MAX_SOURCE_ERROR
}

/// Returns whether `predicate` holds for more than `f` stake of `sources`.
pub(crate) fn has_recorded_witness(
    validators: &ValidatorSet,
    sources: &[SourceRecord],
    predicate: fn(&SourceRecord) -> bool,
) -> bool {
    let peers = validators.iter_indexes().filter(|peer| predicate(&sources[peer.to_usize()]));
    validators.sum_stake(peers) >= validators.get_witness_stake()
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Cap {
    /// The offsets by which more than `f` stake of sources is proven to be behind and ahead.
    proven_offsets: Interval,
    /// The same for corrected clocks.
    proven_clock_offsets: Interval,
    pub is_lifted: bool,
    /// Two honest sources disagree, at least by calibrated intervals.
    pub has_disagreement: bool,
    /// Hard intervals prove it, so the caps of disciplined sources are lifted too.
    pub has_hard_disagreement: bool,
    pub dispute: Dispute,
    /// The last hard intervals of more than `f` stake, reachable or not, disagree with the source.
    pub has_earlier_dispute: bool,
    pub drift_bound: Nanoseconds,
    /// An honest source is further off than drift can explain, so no cap applies.
    has_fault: bool,
    pub fault_dispute: Dispute,
}

impl Cap {
    /// `sources` has one element per validator, and includes `measurements`.
    pub fn compute_from(
        validators: &ValidatorSet,
        sources: &[SourceRecord],
        measurements: &[(ValidatorIndex, Measurement)],
        is_disciplined: bool,
        drift_bound: Nanoseconds,
    ) -> Self {
        let witness_stake = validators.get_witness_stake();
        let has_current_witness = |predicate: &dyn Fn(&Measurement, &SourceRecord) -> bool| {
            let peers = (measurements.iter())
                .filter(|(peer, measurement)| predicate(measurement, &sources[peer.to_usize()]));
            validators.sum_stake(peers.map(|&(peer, _)| peer)) >= witness_stake
        };
        let dispute = if has_current_witness(&|peer, _| proves_disagreement(peer.source_bounds)) {
            Dispute::ByHardIntervals
        } else if has_recorded_witness(validators, sources, |source| source.is_disagreeing) {
            Dispute::ByCalibratedIntervals
        } else {
            Dispute::None
        };
        let has_disagreement = has_recorded_witness(validators, sources, |source| {
            source.is_disagreeing || source.is_disputed
        });
        let has_hard_disagreement = has_current_witness(&|peer, _| {
            proves_disagreement(peer.source_bounds) || peer.dispute == Dispute::ByHardIntervals
        });
        let is_lifted = has_disagreement && (has_hard_disagreement || !is_disciplined);

        let proves_fault =
            |bounds: Interval| bounds.get_proven_offset().abs() > get_fault_threshold(drift_bound);
        let fault_dispute = if has_current_witness(&|peer, _| proves_fault(peer.source_bounds)) {
            Dispute::ByHardIntervals
        } else if has_current_witness(&|peer, source| {
            proves_fault(source.narrow_bounds(peer.source_bounds))
        }) {
            Dispute::ByCalibratedIntervals
        } else {
            Dispute::None
        };
        let has_fault = is_lifted
            && has_current_witness(&|peer, source| match is_disciplined {
                true => {
                    proves_fault(peer.source_bounds)
                        || peer.fault_dispute == Dispute::ByHardIntervals
                }
                false => {
                    proves_fault(source.narrow_bounds(peer.source_bounds))
                        || peer.fault_dispute != Dispute::None
                }
            });

        let find_proven_offsets = |get_bounds: fn(&Measurement) -> Option<Interval>| {
            let bounds = measurements.iter().filter_map(|(peer, measurement)| {
                let hard_bounds = get_bounds(measurement)?;
                match is_disciplined {
                    true => Some((*peer, hard_bounds)),
                    false => Some((*peer, sources[peer.to_usize()].narrow_bounds(hard_bounds))),
                }
            });
            let Interval { lower: ahead, upper: behind } =
                find_supported_bounds(validators, bounds, witness_stake).unwrap_or_default();
            Interval { lower: behind.min(0), upper: ahead.max(0) }
        };
        Self {
            proven_offsets: find_proven_offsets(|peer| Some(peer.source_bounds)),
            proven_clock_offsets: find_proven_offsets(|peer| {
                peer.is_synchronized.then_some(peer.corrected_bounds)
            }),
            is_lifted,
            has_disagreement,
            has_hard_disagreement,
            dispute,
            has_earlier_dispute: false,
            drift_bound,
            has_fault,
            fault_dispute,
        }
    }

    /// Returns the largest distance between a corrected clock and its source that drift can explain.
    fn get_max_drift_correction(&self) -> Nanoseconds {
        get_fault_threshold(self.drift_bound) + BASE_CAP + self.drift_bound
    }

    /// Returns the adjustments that keep the corrected clock within the cap. `source_offset` is
    /// source minus corrected time.
    ///
    /// A lifted cap only limits moves, because the proof behind an earlier one can be withdrawn. The
    /// exception is a stored correction that drift can explain: it may predate a repair of the source.
    pub fn get_allowed_moves(&self, source_offset: Nanoseconds, is_starting: bool) -> Interval {
        if self.has_fault {
            return Interval { lower: Nanoseconds::MIN, upper: Nanoseconds::MAX };
        }
        let moves = self.get_proven_moves(source_offset);
        if !self.is_lifted {
            return moves;
        }
        let moves = moves.widen_by(self.drift_bound);
        match is_starting && source_offset.abs() <= self.get_max_drift_correction() {
            true => moves,
            false => moves.unite_with(self.proven_clock_offsets),
        }
    }

    /// Returns the adjustments that the cap allows when it is not lifted.
    pub fn get_proven_moves(&self, source_offset: Nanoseconds) -> Interval {
        self.proven_offsets.widen_by(BASE_CAP).shift_by(source_offset)
    }
}

/// Returns how far apart two honest sources can be through drift alone.
fn get_fault_threshold(drift_bound: Nanoseconds) -> Nanoseconds {
    2 * (MAX_SOURCE_ERROR + drift_bound) + FAULT_MARGIN
}
