//! The limit that holds whatever lifts the cap: a clock stays near the sources that are reachable now.
//!
//! Corrected clocks, stored corrections and old measurements can let a clock leave its own source,
//! but they never support a time that no source has.

use dalton_types::{ClockReading, Stake, ValidatorIndex};

use super::Clock;
use super::source_steps::MAX_LEAP_CORRECTION;
use crate::cap::BASE_CAP;
use crate::interval::Interval;
use crate::link::Measurement;
use crate::survey::find_supported_bounds;

impl Clock {
    /// Removes the adjustments that end outside of both the unlifted cap and the source range.
    /// `measurements` and this validator must be a quorum.
    ///
    /// The range extends [`BASE_CAP`] beyond the reachable sources. It also excludes a time that has
    /// the sources of a quorum on one side, so that up to `f` stake of wrong ones hold no clock.
    /// Byzantine validators can move that limit to the honest median at any moment, so it tolerates
    /// all drift, and a leap second more if disciplined validators can follow.
    ///
    /// While the clocks are split, the range is that of the reachable sources after trimming `f` stake
    /// from each end. Every honest cap allows that time, so a quorum can agree on it.
    pub(super) fn restrict_to_source_range(
        &self,
        allowed_moves: Interval,
        measurements: &[(ValidatorIndex, Measurement)],
        is_split: bool,
        now: ClockReading,
    ) -> Interval {
        let (validators, own) = (&self.context.validators, self.get_own_offsets(now));
        let estimates = self.iter_source_estimates(measurements);
        let find_range = |stake: Stake| {
            find_supported_bounds(validators, estimates.clone(), stake)
                .expect("the reachable validators are a quorum")
        };
        let reachable_stake = validators.sum_stake(estimates.clone().map(|(index, _)| index));
        // An accusation is better evidence of the time than the sources that Byzantine validators show.
        let range = if is_split && !self.has_left_cap {
            find_range(Stake(reachable_stake.0 + 1 - validators.get_witness_stake().0))
        } else {
            let fault_tolerance =
                if self.cap.has_hard_disagreement { MAX_LEAP_CORRECTION } else { 0 };
            let tolerance = fault_tolerance + 2 * self.cap.drift_bound;
            let quorum_range = find_range(validators.get_quorum_stake()).widen_by(tolerance);
            find_range(reachable_stake).intersect_with(quorum_range)
        };
        let source_offset = own.source - own.corrected;
        let limits = (range.widen_by(BASE_CAP).shift_by(source_offset))
            .unite_with(self.cap.get_proven_moves(source_offset));
        Interval {
            lower: limits.clamp_value(allowed_moves.lower),
            upper: limits.clamp_value(allowed_moves.upper),
        }
    }

    /// Returns each reachable source minus this validator's, which is included.
    pub(super) fn iter_source_estimates(
        &self,
        measurements: &[(ValidatorIndex, Measurement)],
    ) -> impl Iterator<Item = (ValidatorIndex, Interval)> + Clone {
        (measurements.iter())
            .map(|(peer, measurement)| (*peer, Interval::from_point(measurement.source_estimate)))
            .chain([(self.index, Interval::from_point(0))])
    }
}
