//! The latency budget: the time that a block spends in each stage at an honest validator.

use std::collections::BTreeMap;

use dalton_types::{Height, ValidatorIndex};

use super::Context;
use crate::history::{CommitObservation, ReferenceTime};
use crate::report::Samples;

/// The ends of the stages between a block's close and its commit, in order.
#[derive(Clone, Copy, Debug)]
pub(super) enum StageBoundary {
    ProposalReceived,
    Executed,
    PrepareSent,
    PrepareCertified,
    CommitSent,
}

const BOUNDARY_COUNT: usize = StageBoundary::CommitSent as usize + 1;

#[derive(Default)]
pub(super) struct StageTimer {
    boundaries: BTreeMap<(ValidatorIndex, Height), [Option<ReferenceTime>; BOUNDARY_COUNT]>,
    durations_ms: [Samples; BOUNDARY_COUNT + 1],
}

impl StageTimer {
    pub(super) fn add_boundary(
        &mut self,
        at: ReferenceTime,
        validator: ValidatorIndex,
        height: Height,
        boundary: StageBoundary,
    ) {
        self.boundaries.entry((validator, height)).or_default()[boundary as usize] = Some(at);
    }

    /// A block counts only at a validator that passed every boundary for it.
    pub(super) fn add_commit(
        &mut self,
        context: &Context,
        at: ReferenceTime,
        validator: ValidatorIndex,
        commit: &CommitObservation,
    ) {
        let close = ReferenceTime::from_timestamp(commit.time_ms);
        let Some(boundaries) = self.boundaries.remove(&(validator, commit.height)) else { return };
        if !context.measured.contains(&close) || boundaries.contains(&None) {
            return;
        }
        let mut start = close;
        let ends = boundaries.into_iter().flatten().chain([at]);
        for (samples, end) in self.durations_ms.iter_mut().zip(ends) {
            samples.add_value(end.get_ms_since(std::mem::replace(&mut start, end)));
        }
    }

    pub(super) fn finish(&mut self, context: &mut Context) {
        let stages = &mut context.report.stages;
        [
            stages.stage_proposal_ms,
            stages.stage_execution_ms,
            stages.stage_prepare_sync_ms,
            stages.stage_prepare_ms,
            stages.stage_commit_sync_ms,
            stages.stage_commit_ms,
        ] = self.durations_ms.each_ref().map(Samples::find_mean);
        [
            stages.stage_proposal_p99_ms,
            stages.stage_execution_p99_ms,
            stages.stage_prepare_sync_p99_ms,
            stages.stage_prepare_p99_ms,
            stages.stage_commit_sync_p99_ms,
            stages.stage_commit_p99_ms,
        ] = self.durations_ms.each_mut().map(|samples| samples.find_quantile(0.99));
    }
}
