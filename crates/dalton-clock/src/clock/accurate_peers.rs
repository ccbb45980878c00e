//! Keeps a signing clock within 1.5 s of an accurate one while a quorum attests accuracy.
//!
//! That quorum and any quorum of peers share an honest validator, whose probes have claimed accuracy
//! throughout the attested time. Byzantine validators can then hide no larger drift from a
//! validator, so the ledger can penalize a skew over [`dalton_types::MAX_SUSTAINED_SKEW_MS`].

use std::time::Duration;

use dalton_types::{ClockReading, ValidatorIndex};

use super::{Clock, State};
use crate::cap::{BASE_CAP, MAX_SOURCE_ERROR, is_disciplined};
use crate::interval::{Interval, MILLISECOND, Nanoseconds};
use crate::link::Measurement;
use crate::survey::find_supported_bounds;

/// The error of two accurate clocks and the slew during a holdover add under 200 ms to this.
const MAX_DISTANCE: Nanoseconds =
    (dalton_types::MAX_SUSTAINED_SKEW_MS as Nanoseconds - 200) * MILLISECOND;
/// Exceeds a leap second, and leaves the longest round trip until [`MAX_DISTANCE`].
const MAX_PROVEN_DISTANCE: Nanoseconds = 1050 * MILLISECOND;
/// One probe interval.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

impl Clock {
    /// Returns whether drift can have put the clock [`MAX_DISTANCE`] from the reference. That takes
    /// 4 hours from the drift start.
    fn may_have_drifted(&self, now: ClockReading) -> bool {
        let own = self.get_own_offsets(now);
        MAX_SOURCE_ERROR + BASE_CAP + 2 * self.compute_drift_bound(now) > MAX_DISTANCE
            && !(is_disciplined(now) && (own.corrected - own.source).abs() <= MAX_DISTANCE)
    }

    /// Moves `allowed_moves` to within [`MAX_PROVEN_DISTANCE`] of the clocks that more than `f` stake
    /// claims to be accurate, unless as much stake contradicts them.
    pub(super) fn limit_moves_to_accurate_peers(
        &self,
        allowed_moves: Interval,
        measurements: &[(ValidatorIndex, Measurement)],
        now: ClockReading,
    ) -> Interval {
        if !self.may_have_drifted(now) {
            return allowed_moves;
        }
        let validators = &self.context.validators;
        let bounds = iter_accurate_bounds(measurements);
        find_supported_bounds(validators, bounds, validators.get_witness_stake())
            .map(|bounds| bounds.widen_by(MAX_PROVEN_DISTANCE))
            .filter(|range| range.lower <= range.upper)
            .map_or(allowed_moves, |range| Interval {
                lower: range.clamp_value(allowed_moves.lower),
                upper: range.clamp_value(allowed_moves.upper),
            })
    }

    /// Pauses a clock that may have drifted, unless it is proven near more than `f` stake that claims
    /// accuracy, or has a quorum without the claimants that it is not proven near. A false claim thus
    /// gains a Byzantine validator no more than silence. `measurements` precede a step by `step`.
    pub(super) fn pause_unless_near_accurate_peers(
        &mut self,
        measurements: &[(ValidatorIndex, Measurement)],
        step: Nanoseconds,
        now: ClockReading,
    ) {
        if !self.is_synchronized() || !self.may_have_drifted(now) {
            return;
        }
        let validators = &self.context.validators;
        let sum_claimed_stake = |max_distance: Nanoseconds| {
            let peers = iter_accurate_bounds(measurements)
                .filter(|(_, it)| (step - it.lower).max(it.upper - step) <= max_distance);
            validators.sum_stake(peers.map(|(peer, _)| peer))
        };
        let near_stake = sum_claimed_stake(MAX_DISTANCE);
        let distant_stake = sum_claimed_stake(Nanoseconds::MAX).0 - near_stake.0;
        let reachable = measurements.iter().map(|&(peer, _)| peer).chain([self.index]);
        if near_stake < validators.get_witness_stake()
            && validators.sum_stake(reachable).0 - distant_stake < validators.get_quorum_stake().0
        {
            self.state = State::Paused { source_jump: 0 };
            self.next_evaluation = now.monotonic + RETRY_INTERVAL;
        }
    }
}

/// Returns hard bounds on each corrected clock that claims accuracy, minus this validator's.
fn iter_accurate_bounds(
    measurements: &[(ValidatorIndex, Measurement)],
) -> impl Iterator<Item = (ValidatorIndex, Interval)> + Clone {
    (measurements.iter())
        .filter(|(_, measurement)| measurement.claims_accuracy)
        .map(|(peer, measurement)| (*peer, measurement.corrected_bounds))
}
