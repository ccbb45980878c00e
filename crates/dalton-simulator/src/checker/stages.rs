//! The latency budget: the time that a block spends in each stage at an honest validator.

use std::collections::BTreeMap;

use dalton_types::{Height, ValidatorIndex, ValidatorMask};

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
/// The commit ends the last phase.
pub(super) const PHASE_COUNT: usize = BOUNDARY_COUNT + 1;

/// One block of the measured period.
pub(super) struct BlockPhases {
    pub(super) time: ReferenceTime,
    pub(super) leader: ValidatorIndex,
    pub(super) committers: ValidatorMask,
    pub(super) last_committer: ValidatorIndex,
    /// From the block's time, with a sample for each validator that passed the phase.
    pub(super) ends_ms: [Samples; PHASE_COUNT],
}

#[derive(Default)]
pub(super) struct StageTimer {
    boundaries: BTreeMap<(ValidatorIndex, Height), [Option<ReferenceTime>; BOUNDARY_COUNT]>,
    durations_ms: [Samples; PHASE_COUNT],
    blocks: BTreeMap<Height, BlockPhases>,
    /// The leader of the view that an honest validator has entered last.
    leader: ValidatorIndex,
}

impl StageTimer {
    pub(super) fn set_leader(&mut self, leader: ValidatorIndex) {
        self.leader = leader;
    }

    pub(super) fn iter_blocks(&mut self) -> impl Iterator<Item = &mut BlockPhases> {
        self.blocks.values_mut()
    }

    pub(super) fn add_boundary(
        &mut self,
        at: ReferenceTime,
        validator: ValidatorIndex,
        height: Height,
        boundary: StageBoundary,
    ) {
        self.boundaries.entry((validator, height)).or_default()[boundary as usize] = Some(at);
    }

    /// The stages' durations count a block only at a validator that passed every boundary for it.
    pub(super) fn add_commit(
        &mut self,
        context: &Context,
        at: ReferenceTime,
        validator: ValidatorIndex,
        commit: &CommitObservation,
    ) {
        let close = ReferenceTime::from_timestamp(commit.time_ms);
        let boundaries = self.boundaries.remove(&(validator, commit.height)).unwrap_or_default();
        if !context.measured.contains(&close) {
            return;
        }
        let block = self.blocks.entry(commit.height).or_insert_with(|| BlockPhases {
            time: close,
            leader: self.leader,
            committers: ValidatorMask::EMPTY,
            last_committer: validator,
            ends_ms: Default::default(),
        });
        // A restarted validator can commit a block again.
        if !block.committers.contains(validator) {
            block.committers |= validator.into();
            block.last_committer = validator;
            let ends = boundaries.into_iter().chain([Some(at)]);
            for (samples, end) in block.ends_ms.iter_mut().zip(ends) {
                end.into_iter().for_each(|end| samples.add_value(end.get_ms_since(close)));
            }
        }
        if boundaries.contains(&None) {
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
