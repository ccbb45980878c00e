//! Separates a shift of delay between a link's two directions from drift.
//!
//! Both move the measured offset between two sources at a constant round trip. Drift does so by at
//! most 100 ppm, so a faster movement is a shift, and invalidates as much of the minimum delays.

use crate::interval::{Interval, MILLISECOND, Nanoseconds, SECOND};

/// Two sources diverge by at most the elapsed time divided by this: 100 ppm, and a margin of 11 ppm.
const RELATIVE_DRIFT_DIVISOR: Nanoseconds = 9000;
/// A smaller movement beyond drift is measurement noise.
const MAX_LAG: Nanoseconds = 4 * MILLISECOND;
/// Noise can hide the start of a movement, so two shifts within this time count as one.
const SHIFT_MERGE_WINDOW: Nanoseconds = 120 * SECOND;

/// One measurement of a peer's source minus this validator's.
#[derive(Clone, Copy, Debug)]
pub(crate) struct OffsetSample {
    /// The midpoint of the hard interval.
    pub offset: Nanoseconds,
    pub round_trip: Nanoseconds,
    /// The part of `offset` that is not between the monotonic clocks, and that no delay affects.
    pub source_term: Nanoseconds,
    /// On the monotonic clock. It is negative if an earlier process took the sample.
    pub taken_at: Nanoseconds,
}

/// Follows a link's measured offset at the rate of drift, and reports what it cannot follow.
#[derive(Clone, Copy, Debug)]
pub(crate) struct ShiftDetector {
    /// The followed offset, as it would be measured at the calibrated round trip.
    tracked: OffsetSample,
    /// What `tracked` has followed of the current movement.
    movement: Nanoseconds,
    last_shift_at: Option<Nanoseconds>,
}

impl ShiftDetector {
    pub fn new(sample: OffsetSample) -> Self {
        Self { tracked: sample, movement: 0, last_shift_at: None }
    }

    /// Returns the whole distance of a movement once it exceeds drift, and otherwise zero.
    pub fn detect_shift(
        &mut self,
        sample: OffsetSample,
        calibrated_round_trip: Nanoseconds,
    ) -> Nanoseconds {
        let (previous, round_trip) = (self.tracked, calibrated_round_trip);
        // Either direction may account for the delay above the calibrated round trip.
        let range = Interval::from_point(sample.offset)
            .widen_by((sample.round_trip - round_trip).max(0) / 2);
        let get_distance = |offset: Nanoseconds| range.clamp_value(offset) - offset;
        // A step or slew of a source moves the offset by the change of `source_term`. A restart or a
        // stop of a monotonic clock also changes that term, but not the offset.
        let stepped = previous.offset + sample.source_term - previous.source_term;
        let start = std::cmp::min_by_key(stepped, previous.offset, |&it| get_distance(it).abs());
        let max_move = (sample.taken_at - previous.taken_at).max(0) / RELATIVE_DRIFT_DIVISOR
            + (round_trip - previous.round_trip).abs() / 2;
        let distance = get_distance(start);
        let followed = distance.clamp(-max_move, max_move);
        self.tracked = OffsetSample { offset: start + followed, round_trip, ..sample };
        self.movement += followed;

        let lag = distance - followed;
        if lag.abs() > MAX_LAG {
            self.tracked.offset += lag;
            self.last_shift_at = Some(sample.taken_at);
            return std::mem::take(&mut self.movement).abs() + lag.abs();
        }
        let is_merging =
            self.last_shift_at.is_some_and(|at| sample.taken_at - at < SHIFT_MERGE_WINDOW);
        if lag == 0 && !is_merging {
            self.movement = 0;
        }
        0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sums the shifts of 1,000 s on a link with a calibrated round trip of 200 ms. `get_sample_us`
    /// maps seconds to the offset, the round trip's excess and the source term, in microseconds.
    fn sum_shifts_ms(get_sample_us: impl Fn(i128) -> [i128; 3]) -> i128 {
        const ROUND_TRIP: Nanoseconds = 200 * MILLISECOND;
        let create_sample = |time_s| {
            let [offset, excess, source_term] = get_sample_us(time_s).map(|us| us * 1000);
            let (round_trip, taken_at) = (ROUND_TRIP + excess, time_s * SECOND);
            OffsetSample { offset, round_trip, source_term, taken_at }
        };
        let mut detector = ShiftDetector::new(create_sample(0));
        let shifts =
            (1..=1000).map(|time_s| detector.detect_shift(create_sample(time_s), ROUND_TRIP));
        shifts.sum::<Nanoseconds>() / MILLISECOND
    }

    #[test]
    fn only_a_movement_faster_than_drift_is_a_shift() {
        for sign in [-1, 1] {
            assert_eq!(sum_shifts_ms(|time_s| [sign * 100 * time_s, 0, 0]), 0);
            assert!((190..=200).contains(&sum_shifts_ms(|time_s| [sign * 200 * time_s, 0, 0])));
        }
    }

    #[test]
    fn source_steps_restarts_and_one_way_queueing_are_no_shift() {
        for change_us in [[80_000, 0, 80_000], [0, 0, 80_000], [40_000, 80_000, 0]] {
            assert_eq!(sum_shifts_ms(|time_s| change_us.map(|us| time_s / 100 % 2 * us)), 0);
        }
    }
}
