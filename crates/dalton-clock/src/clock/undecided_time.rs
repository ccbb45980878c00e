//! Corrects a time that was chosen while the missing validators held the majority of the sources.
//!
//! A clock that has restarted or rebooted knows no previous time to return to, but it knows that its
//! choice was open. Like a reversal, the correction is only ever forward.

use std::cmp::Reverse;

use dalton_types::{ClockReading, MonotonicTime, ValidatorIndex};

use super::Clock;
use super::previous_time::REVERSAL_DURATION;
use crate::cap::MAX_HONEST_SPREAD;
use crate::interval::{Interval, Nanoseconds};
use crate::link::Measurement;

/// Whether the sources of a majority of all stake have confirmed the time since the last start or backward step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Decision {
    Decided,
    Undecided,
    /// Until then the peers may need this validator's statement to take the same step.
    Correcting(MonotonicTime),
}

impl Clock {
    /// Call this after the first alignment and after a backward step.
    pub(super) fn record_undecided_time(
        &mut self,
        measurements: &[(ValidatorIndex, Measurement)],
        now: ClockReading,
    ) {
        if self.decision == Decision::Decided
            && self.find_majority_lead(measurements, now).is_none()
            && !self.is_confirmed_by_majority(measurements, now)
        {
            self.decision = Decision::Undecided;
        }
    }

    /// Selects the time in `allowed_moves` that the sources of a majority have reached, if they are ahead
    /// and more than `f` stake is undecided. One of those validators is honest, and all clocks step together.
    pub(super) fn advance_to_majority(
        &mut self,
        allowed_moves: Interval,
        measurements: &[(ValidatorIndex, Measurement)],
        now: ClockReading,
    ) -> Interval {
        let is_decided = match self.decision {
            Decision::Correcting(end) => now.monotonic >= end,
            _ => self.is_confirmed_by_majority(measurements, now),
        };
        if is_decided {
            self.decision = Decision::Decided;
        }
        let validators = &self.context.validators;
        let undecided = (measurements.iter().map(|&(peer, _)| peer))
            .filter(|peer| self.links[peer.to_usize()].is_peer_undecided)
            .chain((self.decision != Decision::Decided).then_some(self.index));
        if validators.sum_stake(undecided) < validators.get_witness_stake() {
            return allowed_moves;
        }
        let Some(lead) = self.find_majority_lead(measurements, now) else { return allowed_moves };
        if self.decision == Decision::Undecided {
            self.decision = Decision::Correcting(now.monotonic + REVERSAL_DURATION);
        }
        Interval { lower: allowed_moves.clamp_value(lead), ..allowed_moves }
    }

    /// Returns how far the sources of a majority are ahead of this clock, if their hard bounds prove
    /// more than accurate sources allow.
    fn find_majority_lead(
        &self,
        measurements: &[(ValidatorIndex, Measurement)],
        now: ClockReading,
    ) -> Option<Nanoseconds> {
        let (validators, own) = (&self.context.validators, self.get_own_offsets(now));
        let find_lead = |get_offset: fn(&Measurement) -> Nanoseconds| {
            let offsets = measurements.iter().map(|(peer, it)| (*peer, Reverse(get_offset(it))));
            let offsets = offsets.chain([(self.index, Reverse(0))]);
            let offset =
                validators.find_weighted_quantile(offsets, validators.get_majority_stake())?;
            Some(offset.0 + own.source - own.corrected)
        };
        find_lead(|it| it.source_estimate)
            .filter(|_| find_lead(|it| it.source_bounds.lower) > Some(MAX_HONEST_SPREAD))
    }

    /// Returns whether so many sources are not ahead of this clock that the others are no majority.
    fn is_confirmed_by_majority(
        &self,
        measurements: &[(ValidatorIndex, Measurement)],
        now: ClockReading,
    ) -> bool {
        let (validators, own) = (&self.context.validators, self.get_own_offsets(now));
        let confirming = (self.iter_source_estimates(measurements))
            .filter(|(_, it)| it.lower + own.source - own.corrected <= MAX_HONEST_SPREAD);
        let stake = validators.sum_stake(confirming.map(|(index, _)| index));
        validators.get_total_stake().0 - stake.0 < validators.get_majority_stake().0
    }
}
