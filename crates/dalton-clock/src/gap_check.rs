//! Checks a link's calibration after an outage or a restart.
//!
//! While nobody measures a link, delay can move from one direction to the other. The round trip does
//! not show that, and the calibrated interval would take it for an offset between the sources. So after
//! such a gap a calibration may prove only what it did before, plus the drift that is possible meanwhile.

use std::time::Duration;

use dalton_types::MonotonicTime;

use crate::delay_shifts::has_adjusted_source;
use crate::interval::{Interval, Nanoseconds};
use crate::link::{MONOTONIC_DRIFT_DIVISOR, Measurement, Sample};

/// The first samples after a gap may have queued, and are then too wide to show a shift.
const CHECK_DURATION: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct GapCheck {
    /// The last calibrated interval that needed no check, or an earlier one that is still narrower.
    pub sample: Option<Sample>,
    /// The first wider interval that has not replaced `sample`, and the age of `sample` at that time.
    wider_interval: Option<(Interval, Nanoseconds)>,
    /// The link's `reachable_since` at the previous measurement.
    reachable_since: Option<MonotonicTime>,
    /// The end of the running check, and [`Measurement::source_shift`] at its start.
    check: Option<(MonotonicTime, Nanoseconds)>,
}

impl GapCheck {
    /// Returns whether `calibrated_bounds` proves an offset that the time before the last gap does not explain.
    pub fn detect_shift(
        &mut self,
        calibrated_bounds: Interval,
        measurement: &Measurement,
        reachable_since: MonotonicTime,
        now: MonotonicTime,
    ) -> bool {
        if self.reachable_since.replace(reachable_since) != Some(reachable_since) {
            self.check = self.sample.map(|_| (now + CHECK_DURATION, measurement.source_shift));
        }
        // Disciplined sources calibrate the link anew, and an adjustment is no shift.
        self.check.take_if(|&mut (end, source_shift)| {
            now >= end
                || measurement.are_sources_disciplined()
                || has_adjusted_source(source_shift, measurement)
        });
        let offset = calibrated_bounds.get_proven_offset();
        let earlier_bounds = self.sample.and_then(|it| it.extrapolate_bounds(now, u64::MAX));
        if self.check.is_none() {
            // A longer delay widens the interval, which is no evidence that the sources have moved.
            let is_earlier_better = earlier_bounds.is_some_and(|bounds| {
                bounds.get_width() < calibrated_bounds.get_width()
                    && bounds.intersect_with(calibrated_bounds).get_width() > 0
                    && bounds.extend_to_zero().clamp_value(offset) == offset
            });
            if is_earlier_better {
                self.limit_sample_age(calibrated_bounds, now);
            } else {
                self.sample = Some(Sample { bounds: calibrated_bounds, taken_at: now.0.into() });
                self.wider_interval = None;
            }
            return false;
        }
        earlier_bounds.is_some_and(|bounds| bounds.extend_to_zero().clamp_value(offset) != offset)
    }

    /// Drift moves both ends of an interval. So while the link is measured, `sample` ages only by the
    /// drift that the movement of the wider interval `bounds` shows.
    fn limit_sample_age(&mut self, bounds: Interval, now: MonotonicTime) {
        let Some(sample) = &mut self.sample else { return };
        let now = Nanoseconds::from(now.0);
        let (first, age) = *self.wider_interval.get_or_insert((bounds, now - sample.taken_at));
        let movement = (bounds.lower - first.lower).abs().max((bounds.upper - first.upper).abs());
        let max_age = age + movement * Nanoseconds::from(MONOTONIC_DRIFT_DIVISOR);
        sample.taken_at = sample.taken_at.max(now - max_age);
    }
}
