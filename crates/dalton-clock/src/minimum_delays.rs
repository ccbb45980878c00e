//! Lower bounds on a link's one-way delays, which narrow the hard interval on the source offset.
//!
//! A one-way delay that is measured between two source clocks is wrong by their offset, which is
//! at most the sum of their error bounds. The measurement less that sum is therefore a minimum
//! delay. It stays valid while the sources drift, until the delay itself decreases.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::cap::MAX_SOURCE_ERROR;
use crate::interval::{Interval, MILLISECOND, Nanoseconds, saturate_to_i64};
use crate::link::{DRIFT_MARGIN, Measurement};

/// A smaller change in a delay or in the uncertainty is noise, and not worth a write.
const MIN_CHANGE: Nanoseconds = MILLISECOND / 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct MinimumDelays {
    outbound_ns: i64,
    inbound_ns: i64,
    /// The shortest round trip since the calibration.
    round_trip_ns: i64,
    /// How far each minimum is below the delay as measured, on average.
    uncertainty_ns: i64,
}

impl MinimumDelays {
    /// `offset` is the midpoint of a hard interval, taken while the true offset between the
    /// sources was at most `uncertainty`.
    pub fn new(offset: Nanoseconds, round_trip: Nanoseconds, uncertainty: Nanoseconds) -> Self {
        let bound_delay = |offset: Nanoseconds| {
            saturate_to_i64((round_trip / 2 + offset - uncertainty).min(round_trip).max(0))
        };
        Self {
            outbound_ns: bound_delay(offset),
            inbound_ns: bound_delay(-offset),
            round_trip_ns: saturate_to_i64(round_trip),
            uncertainty_ns: saturate_to_i64(uncertainty),
        }
    }

    /// Returns the minimum delays after `measurement`.
    pub fn calibrate_link(previous: Option<Self>, measurement: &Measurement) -> Option<Self> {
        let measured = Self::from_measurement(measurement);
        let Some(previous) = previous.map(|previous| previous.apply_decrease(measurement)) else {
            return measured;
        };
        let is_better = |measured: &Self| {
            let uncertainty = Nanoseconds::from(measured.uncertainty_ns);
            // Two disciplined sources cannot be this far apart, so a delay has decreased.
            let is_outdated = measurement.are_sources_disciplined()
                && previous.narrow_bounds(measurement.source_bounds).get_proven_offset().abs()
                    > uncertainty;
            is_outdated || measured.is_better_than(previous)
        };
        measured.filter(is_better).or(Some(previous))
    }

    pub fn is_better_than(self, other: Self) -> bool {
        Nanoseconds::from(self.uncertainty_ns) + MIN_CHANGE < other.uncertainty_ns.into()
    }

    /// Returns the calibrated interval.
    pub fn narrow_bounds(self, hard_bounds: Interval) -> Interval {
        let lower = hard_bounds.lower + Nanoseconds::from(self.inbound_ns);
        let upper = hard_bounds.upper - Nanoseconds::from(self.outbound_ns);
        if lower <= upper { Interval { lower, upper } } else { hard_bounds }
    }

    /// A source that states a bound over [`MAX_SOURCE_ERROR`] is assumed to be within it, if the
    /// estimated offset agrees. Otherwise drift between sources without a bound could not be
    /// proven. Returns `None` if the hard interval refutes the stated bounds.
    fn from_measurement(measurement: &Measurement) -> Option<Self> {
        let (offset, bounds) = (measurement.source_bounds.get_midpoint(), measurement.error_bounds);
        let assumed: Nanoseconds = bounds.iter().map(|&bound| bound.min(MAX_SOURCE_ERROR)).sum();
        let uncertainty = if offset.abs() <= assumed { assumed } else { bounds.iter().sum() };
        (measurement.source_bounds.get_proven_offset().abs() <= uncertainty)
            .then(|| Self::new(offset, measurement.round_trip, uncertainty))
    }

    /// Either direction may account for all of a decrease, so both minimums are lowered by it.
    pub fn apply_decrease(self, measurement: &Measurement) -> Self {
        let round_trip = measurement.round_trip.min(self.round_trip_ns.into());
        let round_trip_decrease = Nanoseconds::from(self.round_trip_ns) - round_trip;
        let decrease = round_trip_decrease.max(measurement.estimate_jump + round_trip_decrease / 2);
        if decrease < MIN_CHANGE {
            return self;
        }
        let added_uncertainty = saturate_to_i64(decrease - round_trip_decrease / 2);
        Self {
            round_trip_ns: saturate_to_i64(round_trip),
            uncertainty_ns: self.uncertainty_ns.saturating_add(added_uncertainty),
            ..self.apply_shift(decrease)
        }
    }

    /// Lowers a minimum that a symmetric path would contradict. Only the stated error bounds have
    /// shown the path to be asymmetric, and a false bound gives the same measurement.
    pub fn allow_symmetry(self) -> Self {
        let max_delay_ns = (self.round_trip_ns / 2 - DRIFT_MARGIN as i64).max(0);
        let [outbound_ns, inbound_ns] =
            [self.outbound_ns, self.inbound_ns].map(|delay_ns| delay_ns.min(max_delay_ns));
        let decrease_ns = (self.outbound_ns - outbound_ns).midpoint(self.inbound_ns - inbound_ns);
        let uncertainty_ns = self.uncertainty_ns.saturating_add(decrease_ns);
        Self { outbound_ns, inbound_ns, uncertainty_ns, ..self }
    }

    /// Allows for `shift` of delay that has moved from either direction to the other.
    pub fn apply_shift(self, shift: Nanoseconds) -> Self {
        let lower_delay = |ns: i64| saturate_to_i64((Nanoseconds::from(ns) - shift.abs()).max(0));
        Self {
            outbound_ns: lower_delay(self.outbound_ns),
            inbound_ns: lower_delay(self.inbound_ns),
            uncertainty_ns: self.uncertainty_ns.saturating_add(saturate_to_i64(shift.abs())),
            ..self
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Returns the calibrated interval in milliseconds. `delays_ms` is outbound, then inbound.
    fn measure_link(
        minimums: &mut Option<MinimumDelays>,
        offset_ms: i128,
        delays_ms: [i128; 2],
        error_bound_ms: i128,
    ) -> [i128; 2] {
        let measurement = Measurement::from_delays(offset_ms, delays_ms, error_bound_ms);
        *minimums = MinimumDelays::calibrate_link(*minimums, &measurement);
        let bounds = measurement.source_bounds;
        let bounds = minimums.map_or(bounds, |minimums| minimums.narrow_bounds(bounds));
        [bounds.lower / MILLISECOND, bounds.upper / MILLISECOND]
    }

    #[test]
    fn drift_is_proven_to_within_the_smallest_error_bounds_so_far() {
        let minimums = &mut None;
        assert_eq!(measure_link(minimums, 0, [300, 100], 5), [-10, 10]);
        assert_eq!(measure_link(minimums, 0, [300, 100], 1), [-2, 2]);
        assert_eq!(measure_link(minimums, 30, [300, 100], 300), [28, 32]);
        assert_eq!(measure_link(minimums, 30, [300, 90], 300), [28, 42]);
    }

    #[test]
    fn sources_without_a_bound_are_assumed_accurate_only_if_the_estimate_agrees() {
        assert_eq!(measure_link(&mut None, 30, [100, 100], 16_000), [-40, 40]);
        assert_eq!(measure_link(&mut None, 70, [100, 100], 16_000), [-30, 170]);
    }

    #[test]
    fn refuted_error_bounds_calibrate_nothing() {
        assert_eq!(measure_link(&mut None, 1000, [100, 100], 1), [900, 1100]);
    }

    #[test]
    fn disciplined_sources_recalibrate_after_delay_changes_direction() {
        let minimums = &mut None;
        measure_link(minimums, 0, [150, 150], 1);
        assert_eq!(measure_link(minimums, 0, [250, 50], 21), [98, 102]);
        assert_eq!(measure_link(minimums, 0, [250, 50], 5), [-10, 10]);
    }

    proptest! {
        #[test]
        fn interval_contains_the_offset_while_one_direction_changes(
            fixed_delay_ms in 0..400_i128,
            direction in 0..2_usize,
            samples in prop::collection::vec((-20..=20_i128, 0..400_i128, 0..100_i128), 1..30),
        ) {
            let minimums = &mut None;
            for (error_ms, delay_ms, slack_ms) in samples {
                let mut delays_ms = [fixed_delay_ms; 2];
                delays_ms[direction] = delay_ms;
                let [lower_ms, upper_ms] =
                    measure_link(minimums, 2 * error_ms, delays_ms, error_ms.abs() + slack_ms);
                prop_assert!((lower_ms..=upper_ms).contains(&(2 * error_ms)));
            }
        }
    }
}
