//! Keeps a signing clock near the reference while a quorum attests accuracy.
//!
//! More than `f` of that quorum is honest, so every quorum of peers includes an accurate source that
//! its probes mark as attested. Byzantine validators can then no longer hide a validator's drift
//! from it, and the ledger's skew limit need not cover that drift.

use std::time::Duration;

use dalton_types::{ClockReading, Timestamp, ValidatorIndex, ValidatorMask};

use super::{Clock, State, get_source_offset};
use crate::cap::is_disciplined;
use crate::interval::{Interval, MILLISECOND, Nanoseconds, SECOND};
use crate::link::Measurement;
use crate::survey::find_supported_bounds;

/// Exceeds the longest round trip plus the 40 ms between two accurate sources, so that a clock
/// inside the hard interval of one such source is within this distance of all of them.
const MAX_DISTANCE: Nanoseconds = 500 * MILLISECOND;
/// Outlasts the time for which the ledger counts a report, plus its reporter's lag.
const ATTESTATION_LIFETIME: Nanoseconds = 30 * SECOND;
/// A larger step, such as a leap second, voids the attestation of a source.
const MAX_ATTESTED_SOURCE_STEP: Nanoseconds = 600 * MILLISECOND;
/// One probe interval.
const RETRY_INTERVAL: Duration = Duration::from_millis(200);

impl Clock {
    pub(super) fn record_accurate_offset(&mut self, now: ClockReading) {
        self.accurate_offset =
            self.correction.get_offset(now.monotonic) - Nanoseconds::from(now.suspended_ns);
    }

    pub(super) fn is_source_attested(&self, now: ClockReading) -> bool {
        let step =
            get_source_offset(now) - Nanoseconds::from(now.suspended_ns) - self.accurate_offset;
        self.attested_at_ms.is_some_and(|Timestamp(attested_at_ms)| {
            let age =
                Nanoseconds::from(now.source.0) - Nanoseconds::from(attested_at_ms) * MILLISECOND;
            (-SECOND..ATTESTATION_LIFETIME).contains(&age) && step.abs() <= MAX_ATTESTED_SOURCE_STEP
        })
    }

    /// Steps an unconfirmed clock by the error that more than `f` stake of attested sources proves,
    /// and pauses it if it is still unconfirmed. Returns whether it stepped.
    ///
    /// Byzantine validators can pause it only while its quorum needs them.
    pub(super) fn follow_attested_sources(
        &mut self,
        measurements: &[(ValidatorIndex, Measurement)],
        now: ClockReading,
    ) -> bool {
        if !self.is_synchronized() || self.is_confirmed(measurements, now) {
            return false;
        }
        let validators = &self.context.validators;
        let sources = self.list_attested_sources(measurements, now).into_iter();
        let step = find_supported_bounds(validators, sources, validators.get_witness_stake())
            .map_or(0, Interval::get_proven_offset);
        if step != 0 {
            self.step_clock(step, now);
        }
        if !self.is_confirmed(measurements, now) {
            self.state = State::Paused { source_jump: 0 };
            self.next_evaluation = now.monotonic + RETRY_INTERVAL;
        }
        step != 0
    }

    /// Returns whether the clock is proven within [`MAX_DISTANCE`] of an accurate source, or a
    /// quorum shows that no quorum attests.
    fn is_confirmed(
        &self,
        measurements: &[(ValidatorIndex, Measurement)],
        now: ClockReading,
    ) -> bool {
        let (validators, own) = (&self.context.validators, self.get_own_offsets(now));
        let is_source_accurate = is_disciplined(now) || self.is_source_attested(now);
        if is_source_accurate && (own.source - own.corrected).abs() <= MAX_DISTANCE {
            return true;
        }
        let (mut near, mut distant) = (ValidatorMask::default(), ValidatorMask::default());
        for (validator, bounds) in self.list_attested_sources(measurements, now) {
            let is_near = -MAX_DISTANCE <= bounds.lower && bounds.upper <= MAX_DISTANCE;
            *if is_near { &mut near } else { &mut distant } |= validator.into();
        }
        let reachable: ValidatorMask =
            measurements.iter().map(|&(peer, _)| peer).chain([self.index]).collect();
        validators.sum_stake(near.iter_indexes()) >= validators.get_witness_stake()
            || validators.sum_stake((reachable - distant).iter_indexes())
                >= validators.get_quorum_stake()
    }

    /// Returns hard bounds on each attested source minus the corrected clock.
    fn list_attested_sources(
        &self,
        measurements: &[(ValidatorIndex, Measurement)],
        now: ClockReading,
    ) -> Vec<(ValidatorIndex, Interval)> {
        let own = self.get_own_offsets(now);
        (measurements.iter())
            .filter(|(_, measurement)| measurement.is_source_attested)
            .map(|&(peer, measurement)| (peer, measurement.source_bounds))
            .chain(self.is_source_attested(now).then_some((self.index, Interval::from_point(0))))
            .map(|(validator, bounds)| (validator, bounds.shift_by(own.source - own.corrected)))
            .collect()
    }
}
