//! Keeps a step of some sources, such as a leap second, out of the corrected clocks.

use dalton_types::{ClockReading, ValidatorIndex};

use super::{Clock, MAX_SOURCE_JUMP, State};
use crate::cap::{BASE_CAP, MAX_SOURCE_ERROR};
use crate::interval::{Interval, MILLISECOND, Nanoseconds};
use crate::probe::Dispute;
use crate::survey::{PeerOffset, Survey, find_supported_bounds};

/// The largest distance between two capped clocks with accurate sources.
const MAX_HONEST_SPREAD: Nanoseconds = 2 * (MAX_SOURCE_ERROR + BASE_CAP);
/// A leap second, plus the cap and the errors of the sources.
const MAX_LEAP_CORRECTION: Nanoseconds = 1100 * MILLISECOND;

impl Clock {
    /// Stops the signing while the clock is far from its source, and the proof that the source is wrong
    /// needs unreachable peers that it has left only since their last exchange. Their sources may have been
    /// repaired like this one, so either time can be the true one. A leap second must not stop commits, and is exempt.
    pub(super) fn detect_ambiguous_step(&mut self, now: ClockReading) {
        let (validators, own) = (&self.context.validators, self.get_own_offsets(now));
        let correction = own.corrected - own.source;
        let is_proof = |offset: Nanoseconds| offset * correction.signum() > 2 * MAX_SOURCE_ERROR;
        let witnesses = (self.iter_source_bounds(now))
            .filter_map(|(peer, bounds)| is_proof(bounds.get_proven_offset()).then_some(peer));
        let measured_stake = validators.sum_stake(witnesses.clone().filter(|peer| {
            let link = &self.links[peer.to_usize()];
            link.is_fresh(now.monotonic) || is_proof(link.exchanged_source_offset)
        }));
        let total_stake = validators.sum_stake(witnesses);
        let is_ambiguous = correction.abs()
            > MAX_LEAP_CORRECTION.max(self.cap.get_max_drift_correction())
            && measured_stake < validators.get_witness_stake()
            && total_stake >= validators.get_witness_stake();
        if is_ambiguous && !self.has_ambiguous_step {
            tracing::warn!(
                correction_ns = correction,
                "signing no timestamp, because the reachable validators cannot tell a repair of this \
                 source clock from a fault; start the missing validators or correct the wrong sources"
            );
        }
        self.has_ambiguous_step = is_ambiguous;
    }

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

    /// Lets a clock stay outside of its cap while the last measurements of more than `f` stake show
    /// disagreeing sources on that side, so that the failure of such a peer forces no step. The clock
    /// can then move only toward its source.
    pub(super) fn defer_move_to_cap(
        &mut self,
        allowed_moves: Interval,
        now: ClockReading,
    ) -> Interval {
        let cap_move = allowed_moves.clamp_value(0);
        if cap_move == 0 {
            return allowed_moves;
        }
        let (validators, bounds) = (&self.context.validators, self.iter_source_bounds(now));
        let Interval { lower: ahead, upper: behind } =
            find_supported_bounds(validators, bounds, validators.get_witness_stake())
                .unwrap_or_default();
        let disagreement = if cap_move < 0 { ahead } else { -behind };
        if disagreement <= 2 * MAX_SOURCE_ERROR {
            return allowed_moves;
        }
        // A peer that restarts has no measurement of the unreachable ones, and relies on this.
        self.cap.dispute = Dispute::ByHardIntervals;
        allowed_moves.extend_to_zero()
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
