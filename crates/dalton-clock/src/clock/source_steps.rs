//! Keeps a step of some sources, such as a leap second, out of the corrected clocks.

use dalton_types::ClockReading;

use super::{Clock, State};
use crate::cap::{BASE_CAP, MAX_SOURCE_ERROR};
use crate::interval::{Interval, Nanoseconds};
use crate::probe::Dispute;
use crate::survey::{PeerOffset, Survey, find_supported_bounds};

/// The largest distance between two capped clocks with accurate sources.
const MAX_HONEST_SPREAD: Nanoseconds = 2 * (MAX_SOURCE_ERROR + BASE_CAP);

impl Clock {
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
        let (validators, own) = (&self.context.validators, self.get_own_offsets(now));
        let bounds: Vec<_> = (validators.iter_indexes().zip(&self.links))
            .filter_map(|(peer, link)| {
                Some((peer, link.extrapolate_source_bounds(own, now.monotonic)?))
            })
            .collect();
        let Interval { lower: ahead, upper: behind } =
            find_supported_bounds(validators, bounds.into_iter(), validators.get_witness_stake())
                .unwrap_or_default();
        let disagreement = if cap_move < 0 { ahead } else { -behind };
        if disagreement <= 2 * MAX_SOURCE_ERROR {
            return allowed_moves;
        }
        // A peer that restarts has no measurement of the unreachable ones, and relies on this.
        self.cap.dispute = Dispute::ByHardIntervals;
        Interval { lower: allowed_moves.lower.min(0), upper: allowed_moves.upper.max(0) }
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
                false => !offset.is_synchronized,
            };
            if may_include_jump && offset.estimate > upper_bound + MAX_HONEST_SPREAD {
                offset.estimate = estimate;
            }
        }
    }
}
