//! Keeps a step of some sources, such as a leap second, out of the corrected clocks.

use std::cmp::Reverse;

use dalton_types::{ClockReading, ValidatorIndex};

use super::{Clock, MAX_SOURCE_JUMP, State};
use crate::cap::{BASE_CAP, MAX_HONEST_SPREAD, MAX_SOURCE_ERROR};
use crate::interval::{Interval, MILLISECOND, Nanoseconds, SECOND};
use crate::survey::{PeerOffset, Survey};

/// A leap second, plus the cap and the errors of the sources.
pub(super) const MAX_LEAP_CORRECTION: Nanoseconds = 1100 * MILLISECOND;

/// Returns whether accurate sources on different sides of a leap second can have an offset in `bounds`.
///
/// A step of that size is taken for a leap second, and any other for a repair. While validators are
/// down, no measurement separates the two: `journal/bug-leap-second-steps-clocks.md`.
pub(super) fn may_be_leap_second(bounds: Interval) -> bool {
    let bounds = bounds.widen_by(2 * MAX_SOURCE_ERROR);
    [-SECOND, SECOND].into_iter().any(|offset| bounds.clamp_value(offset) == offset)
}

impl Clock {
    /// Bounds each peer's source minus this validator's by its last measurement, fresh or not.
    pub(super) fn iter_source_bounds(
        &self,
        now: ClockReading,
    ) -> impl Iterator<Item = (ValidatorIndex, Interval)> + Clone {
        let own = self.get_own_offsets(now);
        (0..).map(ValidatorIndex).zip(&self.links).filter_map(move |(peer, link)| {
            Some((peer, link.extrapolate_source_bounds(own, now.monotonic)?))
        })
    }

    /// Lets a clock stay outside of its cap as far as the last measurements of more than `f` stake show
    /// disagreeing sources on that side, so that the failure of such a peer forces no step. The clock
    /// can then move only toward its source.
    ///
    /// An unreachable peer that agreed with this source at their last exchange may have been repaired
    /// like it, so that peer counts only after a leap second.
    pub(super) fn defer_move_to_cap(
        &mut self,
        allowed_moves: Interval,
        now: ClockReading,
    ) -> Interval {
        let (validators, own) = (&self.context.validators, self.get_own_offsets(now));
        if self.cap.get_proven_moves(own.source - own.corrected).clamp_value(0) == 0 {
            return allowed_moves;
        }
        let correction = own.corrected - own.source;
        let is_proof = |offset: Nanoseconds| offset * correction.signum() > 2 * MAX_SOURCE_ERROR;
        let witnesses = self.iter_source_bounds(now).filter_map(|(peer, bounds)| {
            let link = &self.links[peer.to_usize()];
            let is_witness = is_proof(bounds.get_proven_offset())
                && (correction.abs() <= MAX_LEAP_CORRECTION && may_be_leap_second(bounds)
                    || link.is_fresh(now.monotonic)
                    || is_proof(link.exchanged_source_offset));
            is_witness.then_some((peer, Reverse(bounds.lower.abs().max(bounds.upper.abs()))))
        });
        let Some(Reverse(max_distance)) =
            validators.find_weighted_quantile(witnesses, validators.get_witness_stake())
        else {
            return allowed_moves;
        };
        // A peer that restarts has no measurement of the unreachable ones, and relies on this.
        self.cap.has_earlier_dispute = true;
        let supported = Interval::from_point(-correction).widen_by(max_distance + BASE_CAP);
        allowed_moves.unite_with(Interval::from_point(supported.get_proven_offset()))
    }

    /// A paused validator adds its source's jump to its time, because its monotonic clock may have
    /// stopped. Synchronized peers with more than `f` stake refute that if they are provably behind
    /// the result, since one of them is honest and has kept the time. Their estimate then replaces it.
    pub(super) fn discount_refuted_jumps(&self, survey: &mut Survey) {
        let validators = survey.validators;
        let find_witnessed = |get_value: fn(&PeerOffset) -> Nanoseconds| {
            let peers =
                survey.offsets.iter().filter(|it| it.is_synchronized && it.validator != self.index);
            let values = peers.map(|peer| (peer.validator, get_value(peer)));
            validators.find_weighted_quantile(values, validators.get_witness_stake())
        };
        let witnessed =
            find_witnessed(|peer| peer.estimate).zip(find_witnessed(|peer| peer.bounds.upper));
        let Some((estimate, upper_bound)) = witnessed else { return };
        for offset in &mut survey.offsets {
            let may_include_jump = match offset.validator == self.index {
                true => matches!(self.state, State::Paused { source_jump: 1.. }),
                // A peer that agrees with this running clock claims no jump, whoever is behind.
                false => {
                    !offset.is_synchronized
                        && (self.state == State::Starting || offset.estimate > MAX_SOURCE_JUMP)
                }
            };
            if may_include_jump && offset.estimate > upper_bound + MAX_HONEST_SPREAD {
                offset.estimate = estimate;
            }
        }
    }

    /// Returns whether the missing validators could still refute this validator's own jump. Synchronized
    /// peers with more than `f` stake that do not contradict it make waiting for them unnecessary.
    pub(super) fn is_own_jump_refutable(&self, survey: &Survey) -> bool {
        let (validators, jump) = (survey.validators, self.get_source_jump());
        let sum_peer_stake = |is_behind: bool| {
            let peers = (survey.offsets.iter())
                .filter(|peer| peer.is_synchronized && peer.validator != self.index)
                .filter(|peer| (jump > peer.bounds.upper + MAX_HONEST_SPREAD) == is_behind);
            validators.sum_stake(peers.map(|peer| peer.validator))
        };
        let (behind_stake, witness_stake) = (sum_peer_stake(true), validators.get_witness_stake());
        let missing_stake = validators.get_total_stake().0 - survey.sum_stake().0;
        jump > 0
            && behind_stake.max(sum_peer_stake(false)) < witness_stake
            && behind_stake.0 + missing_stake >= witness_stake.0
    }
}
