//! What a clock stores, and how much of it still applies after a restart.

use std::time::Duration;

use dalton_types::ClockReading;

use super::previous_time::PreviousTime;
use super::source_steps::may_be_leap_second;
use super::{Clock, MAX_SAMPLED_SOURCE_JUMP, State, get_source_offset};
use crate::calibration::{
    Calibration, CalibrationState, SourceCheckpoint, StoredInterval, StoredSamples,
};
use crate::cap::MAX_SOURCE_ERROR;
use crate::correction::Correction;
use crate::interval::{Interval, MILLISECOND, Nanoseconds, saturate_to_i64};

/// A step of the source invalidates the stored correction, so the new one must be stored soon.
pub(super) const MIN_CALIBRATION_INTERVAL: Duration = Duration::from_secs(1);
/// A smaller change of the correction or of the source is not worth a write.
const MIN_CALIBRATION_CHANGE: Nanoseconds = 5 * MILLISECOND;
/// Stored intervals widen and expire with age, so they are rewritten at this interval.
const REFRESH_INTERVAL_NS: u64 = 60_000_000_000;
/// The uptime is raw oscillator time, so a disciplined source moves against it by up to the elapsed
/// time divided by this: 100 ppm.
const OSCILLATOR_DRIFT_DIVISOR: u64 = 10_000;

impl Clock {
    /// The correction and the disagreements are relative to the source, so they do not apply if it
    /// has stepped or the machine has rebooted: the source may have been repaired. A leap second is no repair.
    pub(super) fn restore_calibration(&mut self, calibration: Calibration, now: ClockReading) {
        let checkpoint = calibration.get_checkpoint().cloned();
        let state = calibration.clone().into_state();
        if state.validators_hash != self.context.validators.get_hash()
            || state.sources.len() != self.sources.len()
        {
            tracing::warn!("ignoring a clock calibration of another validator set");
            return;
        }
        self.sources = state.sources;
        let source_offset = get_source_offset(now);
        let samples = calibration.get_samples();
        for (link, interval) in
            self.links.iter_mut().zip(samples.map_or(&[][..], |it| &it.intervals))
        {
            link.gap_check.sample = interval.map(|interval| interval.to_sample(now));
        }
        let mut correction = Nanoseconds::from(state.correction_ns);
        // The source minus the monotonic time, as the stored values assume it.
        let mut stored_offset = source_offset;
        if let Some(checkpoint) = checkpoint {
            let mut change = checkpoint.measure_source_change(now);
            let age_ns = now.uptime_ns.saturating_sub(checkpoint.uptime_ns);
            let old_source_offset = checkpoint.extrapolate_source_offset(now);
            if may_be_leap_second(Interval::from_point(change)) {
                // A running process would keep its time and its measurements across this step too.
                (stored_offset, change) = (old_source_offset, 0);
            }
            if change > MAX_SOURCE_ERROR + Nanoseconds::from(age_ns / OSCILLATOR_DRIFT_DIVISOR) {
                tracing::info!(
                    source_change_ns = change,
                    "ignoring the stored clock correction after a reboot or a source clock step"
                );
                self.unverified_correction = correction;
                self.inherited_offset = Some(old_source_offset.saturating_add(correction));
                return;
            }
            for (peer, [lower, upper]) in checkpoint.source_bounds {
                let bounds = Interval { lower: lower.into(), upper: upper.into() };
                if let Some(link) = self.links.get_mut(peer.to_usize()) {
                    link.exchanged_source_offset = calibration
                        .get_exchanged_offset(peer)
                        .unwrap_or(bounds.get_proven_offset());
                    let bounds = bounds.widen_by(change).shift_by(stored_offset);
                    link.restore_source_sample(bounds, age_ns, now.monotonic);
                }
            }
            if may_be_repair(change, correction) {
                self.unverified_correction = correction;
                return;
            }
            correction += stored_offset - source_offset;
        }
        self.previous_time = samples.and_then(|it| it.previous_time).map(|stored| PreviousTime {
            sample: stored.to_sample(now).shift_by(stored_offset),
            reversal_end: None,
        });
        self.provisional_correction = correction;
        self.correction = Correction::from_offset(source_offset + self.provisional_correction);
    }

    /// Keeps a clock that has never aligned at the time that a restart would give it, whichever way
    /// the source steps or slews. Returns whether the clock went back.
    pub(super) fn follow_source(&mut self, now: ClockReading) -> bool {
        let own = self.get_own_offsets(now);
        let change = (own.source - self.initial_source_offset).abs();
        if self.provisional_correction != 0 && may_be_repair(change, self.provisional_correction) {
            self.unverified_correction = std::mem::take(&mut self.provisional_correction);
        }
        let step = own.source + self.provisional_correction - own.corrected;
        if step.abs() <= MAX_SAMPLED_SOURCE_JUMP {
            return false;
        }
        self.correction = Correction::from_offset(own.corrected + step);
        step < 0
    }

    /// Returns the calibration if it has changed enough to be persisted, at most once per second.
    pub fn take_calibration(&mut self) -> Option<Calibration> {
        let now = self.last_update;
        if self.state != State::Tracking || now.monotonic < self.next_calibration {
            return None;
        }
        self.next_calibration = now.monotonic + MIN_CALIBRATION_INTERVAL;
        let own = self.get_own_offsets(now);
        let correction = own.corrected - own.source;
        let checkpoint = SourceCheckpoint::new(now, self.iter_source_bounds(now));
        let is_stored = self.stored_calibration.as_ref().is_some_and(|(stored, previous)| {
            let change = correction - Nanoseconds::from(stored.correction_ns);
            let age_ns = now.uptime_ns.saturating_sub(previous.uptime_ns);
            stored.validators_hash == self.context.validators.get_hash()
                && stored.sources == self.sources
                && change.abs().max(previous.measure_source_change(now)) < MIN_CALIBRATION_CHANGE
                && previous.iter_disagreeing_peers().eq(checkpoint.iter_disagreeing_peers())
                && age_ns < REFRESH_INTERVAL_NS
        });
        if is_stored {
            return None;
        }
        let state = CalibrationState {
            validators_hash: self.context.validators.get_hash(),
            correction_ns: saturate_to_i64(correction),
            sources: self.sources.clone(),
        };
        self.stored_calibration = Some((state.clone(), checkpoint.clone()));
        let exchanged_offsets = self.links.iter().map(|link| link.exchanged_source_offset);
        let store_sample = |sample| StoredInterval::from_sample(sample, own.source);
        let previous_time = self.previous_time.filter(|previous| previous.reversal_end.is_none());
        let samples = StoredSamples {
            intervals: self
                .links
                .iter()
                .map(|link| link.gap_check.sample.map(store_sample))
                .collect(),
            previous_time: previous_time.map(|it| store_sample(it.sample.shift_by(-own.source))),
        };
        Some(Calibration::from_state(state, checkpoint, exchanged_offsets.collect(), samples))
    }
}

/// A repair moves the source by the whole `correction`, which a long downtime of drift can too.
fn may_be_repair(source_change: Nanoseconds, correction: Nanoseconds) -> bool {
    source_change > MAX_SOURCE_ERROR.max(correction.abs() / 2)
}
