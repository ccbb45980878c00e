//! The stalls and slow syncs of honest validators. No check reads them: they are only counted, and
//! listed beside the violations that they overlap.

use std::ops::Range;

use dalton_types::ValidatorIndex;

use super::Context;
use crate::history::ReferenceTime;
use crate::report::{Stall, update_maximum};

const MAX_STALLS_PER_VIOLATION: usize = 5;

#[derive(Default)]
pub(super) struct StallLog(Vec<(Range<ReferenceTime>, Stall)>);

impl StallLog {
    pub(super) fn add_stall(
        &mut self,
        context: &mut Context,
        validator: ValidatorIndex,
        period: Range<ReferenceTime>,
        is_slow_sync: bool,
    ) {
        let duration_ms = period.end.get_ms_since(period.start);
        let start_s = context.convert_to_seconds(period.start);
        if context.measured.contains(&period.end) {
            let report = &mut context.report;
            let (count, max_ms) = match is_slow_sync {
                true => (&mut report.slow_sync_count, &mut report.slow_sync_max_ms),
                false => (&mut report.stall_count, &mut report.stall_max_ms),
            };
            *count += 1;
            update_maximum(max_ms, duration_ms);
        }
        self.0.push((period, Stall { validator: validator.0, is_slow_sync, start_s, duration_ms }));
    }

    pub(super) fn finish(mut self, context: &mut Context) {
        self.0.sort_by(|(_, left), (_, right)| right.duration_ms.total_cmp(&left.duration_ms));
        for violation in &mut context.report.violations {
            let Some(Range { start, end }) = violation.period else { continue };
            let overlapping = self.0.iter().filter(|(it, _)| it.start < end && start < it.end);
            violation.stalls =
                overlapping.map(|&(_, stall)| stall).take(MAX_STALLS_PER_VIOLATION).collect();
        }
    }
}
