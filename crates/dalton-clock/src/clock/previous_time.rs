//! Reverts a backward step that the missing validators would have prevented.
//!
//! While validators are down, the clocks must follow most of the running sources, because that step
//! may be a repair. A forward step is never reverted, because commits would stop for its length.

use std::time::Duration;

use dalton_types::{ClockReading, MonotonicTime, ValidatorIndex};

use super::source_steps::MAX_LEAP_CORRECTION;
use super::{ALIGNMENT_TIMEOUT, Clock};
use crate::cap::MAX_HONEST_SPREAD;
use crate::interval::{Interval, MILLISECOND, Nanoseconds};
use crate::link::{Measurement, Sample};
use crate::survey::{Survey, find_supported_bounds};

/// In this time a returning validator reaches every peer. The first clocks that revert their step
/// ignore the others until then, and Byzantine validators can hold a single clock no longer.
pub(super) const REVERSAL_DURATION: Duration = Duration::from_secs(2);

/// The corrected clock before a backward step.
#[derive(Clone, Copy, Debug)]
pub(super) struct PreviousTime {
    /// Corrected minus monotonic time.
    pub sample: Sample,
    /// Set once the sources of more than `f` stake have confirmed `sample`.
    pub reversal_end: Option<MonotonicTime>,
}

impl Clock {
    /// Call this after a backward step from `previous_offset`, which is corrected minus monotonic time.
    /// A time that the reachable sources confirm or refute does not depend on the missing validators.
    pub(super) fn record_previous_time(
        &mut self,
        previous_offset: Nanoseconds,
        measurements: &[(ValidatorIndex, Measurement)],
        now: ClockReading,
    ) {
        let min_offset = previous_offset - self.get_own_offsets(now).source - MAX_HONEST_SPREAD;
        if self.previous_time.is_none()
            && self.find_witnessed_source(measurements) < min_offset
            && !self.has_quorum_before(min_offset, measurements)
        {
            let bounds = Interval::from_point(previous_offset);
            let sample = Sample { bounds, taken_at: now.monotonic.0.into() };
            self.previous_time = Some(PreviousTime { sample, reversal_end: None });
        }
    }

    /// Selects the previous time in `allowed_moves`, if the sources of more than `f` stake have reached
    /// it. One of those sources is honest. Forgets it once the missing validators cannot complete that stake.
    pub(super) fn restore_previous_time(
        &mut self,
        allowed_moves: Interval,
        measurements: &[(ValidatorIndex, Measurement)],
        now: ClockReading,
    ) -> Interval {
        let Some(previous) = self.previous_time else { return allowed_moves };
        let own = self.get_own_offsets(now);
        let bounds = (previous.sample.extrapolate_bounds(now.monotonic, u64::MAX))
            .map_or_else(Interval::default, |bounds| bounds.shift_by(-own.source));
        let min_offset = bounds.lower - MAX_HONEST_SPREAD;
        if self.has_quorum_before(min_offset, measurements)
            || previous.reversal_end.is_some_and(|end| now.monotonic >= end)
        {
            self.previous_time = None;
            return allowed_moves;
        }
        let witnessed = self.find_witnessed_source(measurements);
        if witnessed < min_offset {
            return allowed_moves;
        }
        let reversal_end = previous.reversal_end.or(Some(now.monotonic + REVERSAL_DURATION));
        self.previous_time = Some(PreviousTime { reversal_end, ..previous });
        let target = bounds.clamp_value(witnessed) + own.source - own.corrected;
        let min_move = if target > MAX_HONEST_SPREAD { target } else { 0 };
        Interval { lower: allowed_moves.clamp_value(min_move), ..allowed_moves }
    }

    /// Replaces a previous time that reboots have lost. If a peer returns while the median of `survey` is far
    /// behind the last block, selects the time in `allowed_moves` at which the sources of more than `f` stake let commits resume.
    /// Those sources may be faulty, so that time must be nearer to the last block than the median is.
    pub(super) fn advance_past_last_block(
        &self,
        allowed_moves: Interval,
        measurements: &[(ValidatorIndex, Measurement)],
        survey: &Survey,
        now: ClockReading,
    ) -> Interval {
        let own = self.get_own_offsets(now);
        let block_time = Nanoseconds::from(self.committed.time_ms.0) * MILLISECOND;
        let block_offset = block_time - Nanoseconds::from(self.read(now).corrected.0);
        let halt_duration = block_offset - survey.find_median();
        let has_returned_peer = measurements.iter().any(|(peer, _)| {
            let reachable_since = self.links[peer.to_usize()].reachable_since;
            now.monotonic < reachable_since + ALIGNMENT_TIMEOUT + REVERSAL_DURATION
        });
        if halt_duration <= MAX_LEAP_CORRECTION || !has_returned_peer {
            return allowed_moves;
        }
        let witnessed = self.find_witnessed_source(measurements) + own.source - own.corrected;
        let lower = allowed_moves.clamp_value(witnessed);
        match (-MAX_HONEST_SPREAD..=halt_duration).contains(&(lower - block_offset)) {
            true => Interval { lower, ..allowed_moves },
            false => allowed_moves,
        }
    }

    /// Returns whether the sources of a quorum are before this validator's source plus `offset`.
    fn has_quorum_before(
        &self,
        offset: Nanoseconds,
        measurements: &[(ValidatorIndex, Measurement)],
    ) -> bool {
        let validators = &self.context.validators;
        let earlier = self.iter_source_estimates(measurements).filter(|(_, it)| it.lower < offset);
        validators.sum_stake(earlier.map(|(index, _)| index)) >= validators.get_quorum_stake()
    }

    /// Returns the latest time that the sources of more than `f` stake have reached, minus this validator's source.
    fn find_witnessed_source(&self, measurements: &[(ValidatorIndex, Measurement)]) -> Nanoseconds {
        let (validators, estimates) =
            (&self.context.validators, self.iter_source_estimates(measurements));
        find_supported_bounds(validators, estimates, validators.get_witness_stake())
            .expect("the reachable validators are a quorum")
            .lower
    }
}
