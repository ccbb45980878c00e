//! Keeps a link's evidence of drift while delay moves back and forth between its directions.
//!
//! Such a shift lowers the [`MinimumDelays`] and moves the measured offset, and either can hide a
//! disagreement. Sources drift slowly, so neither shows that the disagreement has ended.

use std::time::Duration;

use dalton_types::MonotonicTime;

use crate::cap::MAX_SOURCE_ERROR;
use crate::interval::{MILLISECOND, Nanoseconds};
use crate::link::{MONOTONIC_DRIFT_DIVISOR, Measurement};
use crate::minimum_delays::MinimumDelays;
use crate::source_record::SourceRecord;

const WINDOW: Duration = Duration::from_secs(10);
/// A larger movement of the measured offset within a [`WINDOW`] is neither drift nor noise.
const MAX_DRIFT_PER_WINDOW: Nanoseconds = 4 * MILLISECOND;

/// The best calibration of a link, before any decrease of a delay.
#[derive(Clone, Copy, Debug)]
struct BestCalibration {
    delays: MinimumDelays,
    /// The signed sum of the later movements that were too fast for drift.
    net_shift: Nanoseconds,
    window_start: MonotonicTime,
    /// The midpoint of the hard interval at `window_start`.
    start_offset: Nanoseconds,
}

#[derive(Clone, Copy, Debug)]
struct Disagreement {
    /// The largest calibrated estimate of the offset, less the drift that is possible since then.
    peak_offset: Nanoseconds,
    updated_at: MonotonicTime,
    /// [`Measurement::source_shift`] at the last proof.
    source_shift: Nanoseconds,
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct DelayShifts {
    best: Option<BestCalibration>,
    disagreement: Option<Disagreement>,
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
            *self = Self::default();
        }
        if let Some(delays) = &mut record.minimum_delays {
            self.restore_delays(delays, measurement, now);
        }
        self.disagreement = self.extend_disagreement(record, measurement, now);
        record.is_disagreeing = self.disagreement.is_some();
    }

    /// Shifts that cancel each other leave the minimum delays as they were.
    fn restore_delays(
        &mut self,
        delays: &mut MinimumDelays,
        measurement: &Measurement,
        now: MonotonicTime,
    ) {
        let offset = measurement.source_bounds.get_midpoint();
        self.best.take_if(|best| delays.is_better_than(best.delays));
        let best = self.best.get_or_insert(BestCalibration {
            delays: *delays,
            net_shift: 0,
            window_start: now,
            start_offset: offset,
        });
        if now < best.window_start + WINDOW {
            return;
        }
        let movement = offset - best.start_offset;
        (best.window_start, best.start_offset) = (now, offset);
        if movement.abs() > MAX_DRIFT_PER_WINDOW {
            best.net_shift += movement;
        }
        let restored = best.delays.apply_shift(best.net_shift).apply_decrease(measurement);
        if restored.is_better_than(*delays) {
            *delays = restored;
        }
    }

    /// A proven disagreement lasts until a source is adjusted, or the estimates stay within 40 ms.
    fn extend_disagreement(
        &self,
        record: &SourceRecord,
        measurement: &Measurement,
        now: MonotonicTime,
    ) -> Option<Disagreement> {
        let previous = self.disagreement.filter(|previous| {
            (measurement.source_shift - previous.source_shift).abs() <= MAX_SOURCE_ERROR
        });
        let source_shift =
            if record.is_disagreeing { measurement.source_shift } else { previous?.source_shift };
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
