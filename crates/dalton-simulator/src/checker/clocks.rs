//! `no_false_penalty`, the spread of the corrected clocks, and the assumption on source clocks.

use std::ops::Range;

use dalton_types::{CorrectedTime, SourceTime, ValidatorIndex, ValidatorMask};

use super::Context;
use crate::history::ReferenceTime;
use crate::plan::ClockPlan;
use crate::report::{Guarantee, update_maximum};

/// The assumed 20 ms, plus the error of a sample.
const MAX_SOURCE_ERROR_MS: f64 = 20.1;
const MAX_DRIFT_PPM: f64 = 50.0;
/// How long a wrong source may affect the corrected clocks after its last wrong sample.
const SOURCE_SETTLING_MS: f64 = 10_000.0;
/// The interval at which the spread is taken, and the age beyond which it ignores a sample.
const SPREAD_INTERVAL_MS: f64 = 1000.0;

pub(super) struct ClockChecker {
    /// Per validator, the corrected clock's error in the current spread interval.
    errors_ms: Vec<Option<f64>>,
    /// Per validator, the source's error at its last sample plus the steps since.
    source_errors_ms: Vec<f64>,
    /// Per validator, the source's offset plus its steps.
    injected_offsets_ms: Vec<f64>,
    /// No source drifts before this time.
    genesis_time: ReferenceTime,
    interval_end: ReferenceTime,
    /// The periods in which an honest source was too far off, settling time included.
    inaccurate_periods: Vec<Range<ReferenceTime>>,
    /// Whether the honest sources start accurate and have no fault other than tolerated drift.
    has_only_drift: bool,
    penalized: ValidatorMask,
}

impl ClockChecker {
    pub(super) fn new(context: &Context, genesis_time: ReferenceTime) -> Self {
        let plan = &context.plan;
        let has_only_drift = plan.get_honest().iter_indexes().all(|index| {
            let ClockPlan { offset_ms, drift_ppm, .. } = plan.validators[index.to_usize()].clock;
            offset_ms.abs() <= MAX_SOURCE_ERROR_MS && drift_ppm.abs() <= MAX_DRIFT_PPM
        });
        Self {
            errors_ms: vec![None; plan.validators.len()],
            source_errors_ms: plan.validators.iter().map(|plan| plan.clock.offset_ms).collect(),
            injected_offsets_ms: plan.validators.iter().map(|plan| plan.clock.offset_ms).collect(),
            genesis_time,
            interval_end: context.measured.start,
            inaccurate_periods: Vec::new(),
            has_only_drift,
            penalized: ValidatorMask::EMPTY,
        }
    }

    pub(super) fn are_sources_accurate_since(&self, start: ReferenceTime) -> bool {
        self.inaccurate_periods.last().is_none_or(|period| period.end < start)
    }

    pub(super) fn are_sources_accurate_at(&self, time: ReferenceTime) -> bool {
        !self.inaccurate_periods.iter().any(|period| period.contains(&time))
    }

    /// Returns the honest validators whose source is inaccurate before or after the step.
    pub(super) fn add_step(
        &mut self,
        context: &Context,
        at: ReferenceTime,
        validators: ValidatorMask,
        step_ns: i64,
    ) -> ValidatorMask {
        let mut inaccurate = ValidatorMask::EMPTY;
        // A step can be undone before the next sample.
        for validator in (validators - context.plan.byzantine).iter_indexes() {
            self.has_only_drift = false;
            self.injected_offsets_ms[validator.to_usize()] += step_ns as f64 / 1e6;
            let error_ms = self.source_errors_ms[validator.to_usize()];
            for error_ms in [error_ms, error_ms + step_ns as f64 / 1e6] {
                self.add_source_error(at, validator, error_ms);
                if error_ms.abs() > MAX_SOURCE_ERROR_MS {
                    inaccurate |= validator.into();
                }
            }
        }
        inaccurate
    }

    fn add_source_error(&mut self, at: ReferenceTime, validator: ValidatorIndex, error_ms: f64) {
        self.source_errors_ms[validator.to_usize()] = error_ms;
        if error_ms.abs() > MAX_SOURCE_ERROR_MS {
            let end = at.add_ms(SOURCE_SETTLING_MS);
            match self.inaccurate_periods.last_mut() {
                Some(period) if period.end >= at => period.end = end,
                _ => self.inaccurate_periods.push(at.add_ms(-SPREAD_INTERVAL_MS)..end),
            }
        }
    }

    pub(super) fn add_sample(
        &mut self,
        context: &mut Context,
        validator: ValidatorIndex,
        read_at: ReferenceTime,
        source: SourceTime,
        corrected: Option<CorrectedTime>,
    ) {
        // A stall between the readings of the two clocks must not pass for an inaccurate source.
        let drift_ppm = context.plan.validators[validator.to_usize()].clock.drift_ppm;
        let max_drift_ms = (drift_ppm * 1e-6 * read_at.get_ms_since(self.genesis_time)).abs();
        let limit_ms = self.injected_offsets_ms[validator.to_usize()].abs() + max_drift_ms;
        let error_ms = ReferenceTime(source.0).get_ms_since(read_at).clamp(-limit_ms, limit_ms);
        self.add_source_error(read_at, validator, error_ms);
        if read_at >= self.interval_end {
            self.errors_ms.fill(None);
            self.interval_end = read_at.add_ms(SPREAD_INTERVAL_MS);
        }
        if let Some(corrected) = corrected.filter(|_| context.measured.contains(&read_at)) {
            let error_ms = ReferenceTime(corrected.0).get_ms_since(read_at);
            self.errors_ms[validator.to_usize()] = Some(error_ms);
            let differences = self.errors_ms.iter().flatten().map(|other| (other - error_ms).abs());
            update_maximum(
                &mut context.report.clock_spread_max_ms,
                differences.fold(0.0, f64::max),
            );
        }
    }

    fn is_penalty_false(&self) -> bool {
        self.has_only_drift || self.inaccurate_periods.is_empty()
    }

    pub(super) fn finish(&self, context: &mut Context) {
        for _ in context.plan.get_honest().iter_indexes() {
            context.report.cases.add_case(Guarantee::NoFalsePenalty, self.is_penalty_false());
        }
    }

    pub(super) fn add_penalties(
        &mut self,
        context: &mut Context,
        at: ReferenceTime,
        penalized: ValidatorMask,
    ) {
        let Context { plan, report, measured, .. } = context;
        let newly_penalized_honest = penalized - self.penalized - plan.byzantine;
        self.penalized |= penalized;
        if !newly_penalized_honest.is_empty() && self.is_penalty_false() {
            let detail = format_args!("honest validators {newly_penalized_honest:?} are penalized");
            report.add_violation(Guarantee::NoFalsePenalty, detail);
        }
        report.penalized_liar_count = (self.penalized & plan.byzantine).get_count();
        report.penalized_honest_count = (self.penalized - plan.byzantine).get_count();
        if !plan.byzantine.is_empty() && (plan.byzantine - self.penalized).is_empty() {
            let load_start = measured.start.add_seconds(-plan.scenario.warm_up_s);
            report.all_liars_penalized_ms.get_or_insert(at.get_ms_since(load_start).max(0.0));
        }
    }
}
