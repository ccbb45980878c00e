//! Keeps a link's evidence of drift while delay moves back and forth between its directions.
//!
//! Such a shift lowers the [`MinimumDelays`] and moves the measured offset, and either can hide a
//! disagreement. Sources drift slowly, so neither shows that the disagreement has ended.

use std::time::Duration;

use dalton_types::MonotonicTime;

use crate::cap::{MAX_SOURCE_ERROR, proves_disagreement};
use crate::interval::{MILLISECOND, Nanoseconds};
use crate::link::{DRIFT_MARGIN, MONOTONIC_DRIFT_DIVISOR, Measurement};
use crate::minimum_delays::MinimumDelays;
use crate::source_record::SourceRecord;

const WINDOW: Duration = Duration::from_secs(10);
/// A larger movement of the measured offset within a [`WINDOW`] is neither drift nor noise.
const MAX_DRIFT_PER_WINDOW: Nanoseconds = 4 * MILLISECOND;
/// In this time, sources that drift apart by 111 ppm move by [`MAX_DRIFT_PER_WINDOW`]. A faster
/// slew is an adjustment.
const ADJUSTMENT_WINDOW: Duration = Duration::from_secs(36);

/// The best calibration of a link, before any decrease of a delay.
#[derive(Clone, Copy, Debug)]
struct BestCalibration {
    delays: MinimumDelays,
    /// The signed sum of the later movements that were too fast for drift.
    net_shift: Nanoseconds,
    /// The signed sum of the later adjustments. `net_shift` misses the slow ones.
    net_adjustment: Nanoseconds,
    window_start: MonotonicTime,
    /// The midpoint of the hard interval at `window_start`.
    start_offset: Nanoseconds,
}

#[derive(Clone, Copy, Debug)]
struct Disagreement {
    /// The largest calibrated estimate of the offset, less the drift that is possible since then.
    peak_offset: Nanoseconds,
    updated_at: MonotonicTime,
    /// [`Measurement::source_shift`] at the first proof.
    source_shift: Nanoseconds,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct DelayShifts {
    best: Option<BestCalibration>,
    disagreement: Option<Disagreement>,
    /// [`Measurement::source_shift`] when both sources were last disciplined.
    disciplined_source_shift: Option<Nanoseconds>,
    /// [`Measurement::source_shift`] and the midpoint of the hard interval after the last adjustment,
    /// or at most an [`ADJUSTMENT_WINDOW`] ago, and when they were measured.
    previous_offsets: Option<([Nanoseconds; 2], MonotonicTime)>,
}

impl DelayShifts {
    /// `record` must include `measurement`.
    pub fn correct_record(
        &mut self,
        record: &mut SourceRecord,
        measurement: &Measurement,
        now: MonotonicTime,
    ) {
        if measurement.are_sources_disciplined() {
            *self = Self {
                disciplined_source_shift: Some(measurement.source_shift),
                ..Self::default()
            };
        }
        let adjustment = self.measure_adjustment(measurement, now);
        if let Some(delays) = &mut record.minimum_delays {
            self.restore_delays(delays, measurement, adjustment, now);
            // A calibration that only assumed accurate sources may include an error that `adjustment`
            // has repaired, unless the hard interval refutes that.
            let proven_offset = delays.narrow_bounds(measurement.source_bounds).get_proven_offset();
            if self.disciplined_source_shift.is_none()
                && adjustment * proven_offset.signum() > 0
                && !proves_disagreement(measurement.source_bounds)
            {
                *delays = delays.apply_shift(adjustment);
            }
            // A source that has since been adjusted, or may have been, could have stated a false bound.
            let is_adjusted = (self.disciplined_source_shift)
                .is_none_or(|shift| has_adjusted_source(shift, measurement));
            if is_adjusted
                && delays.narrow_bounds(measurement.source_bounds).get_proven_offset() != 0
            {
                *delays = delays.allow_symmetry();
            }
        }
        record.is_disagreeing =
            proves_disagreement(record.narrow_bounds(measurement.source_bounds));
        self.disagreement = self.extend_disagreement(record, measurement, now);
        record.is_disagreeing = self.disagreement.is_some();
    }

    /// Returns how far steps and slews have moved the offset, once that is too fast for drift. A restart
    /// of the peer changes only `source_shift`, and a delay only the midpoint, so neither counts.
    fn measure_adjustment(&mut self, measurement: &Measurement, now: MonotonicTime) -> Nanoseconds {
        let offsets = [measurement.source_shift, measurement.source_bounds.get_midpoint()];
        let (previous, measured_at) = *self.previous_offsets.get_or_insert((offsets, now));
        let changes = [offsets[0] - previous[0], offsets[1] - previous[1]];
        let common_change = 0.clamp(changes[0].min(changes[1]), changes[0].max(changes[1]));
        let is_adjustment = common_change.abs() > MAX_DRIFT_PER_WINDOW;
        if is_adjustment || now >= measured_at + ADJUSTMENT_WINDOW {
            self.previous_offsets = Some((offsets, now));
        }
        if is_adjustment { common_change } else { 0 }
    }

    /// Shifts that cancel each other leave the minimum delays as they were.
    fn restore_delays(
        &mut self,
        delays: &mut MinimumDelays,
        measurement: &Measurement,
        adjustment: Nanoseconds,
        now: MonotonicTime,
    ) {
        let offset = measurement.source_bounds.get_midpoint();
        self.best.take_if(|best| delays.is_better_than(best.delays));
        let best = self.best.get_or_insert(BestCalibration {
            delays: *delays,
            net_shift: 0,
            net_adjustment: 0,
            window_start: now,
            start_offset: offset,
        });
        best.net_adjustment += adjustment;
        if now < best.window_start + WINDOW {
            return;
        }
        let movement = offset - best.start_offset;
        (best.window_start, best.start_offset) = (now, offset);
        if movement.abs() > MAX_DRIFT_PER_WINDOW {
            best.net_shift += movement;
        }
        let shift = best.net_shift.abs().max(best.net_adjustment.abs());
        let restored = best.delays.apply_shift(shift).apply_decrease(measurement);
        if restored.is_better_than(*delays) {
            *delays = restored;
        }
    }

    /// A proven disagreement lasts until the estimates stay within 40 ms. A step or slew of either
    /// source ends it, and then only a new proof counts.
    fn extend_disagreement(
        &self,
        record: &SourceRecord,
        measurement: &Measurement,
        now: MonotonicTime,
    ) -> Option<Disagreement> {
        let previous = self
            .disagreement
            .filter(|previous| !has_adjusted_source(previous.source_shift, measurement));
        let source_shift = (previous.map(|previous| previous.source_shift))
            .or(record.is_disagreeing.then_some(measurement.source_shift))?;
        let held_offset = previous.map_or(0, |previous| {
            let elapsed_ns = now.0.saturating_sub(previous.updated_at.0);
            previous.peak_offset - Nanoseconds::from(elapsed_ns / MONOTONIC_DRIFT_DIVISOR)
        });
        let estimate = record.narrow_bounds(measurement.source_bounds).get_midpoint();
        let peak_offset = held_offset.max(estimate.abs());
        (record.is_disagreeing || peak_offset > 2 * MAX_SOURCE_ERROR).then_some(Disagreement {
            peak_offset,
            updated_at: now,
            source_shift,
        })
    }
}

/// Returns whether a source has stepped or slewed, or the peer has restarted, since a measurement
/// with `source_shift`.
pub(crate) fn has_adjusted_source(source_shift: Nanoseconds, measurement: &Measurement) -> bool {
    (measurement.source_shift - source_shift).abs() > DRIFT_MARGIN
}
