//! What honest validators sign, which shows a broken voting rule long before it forks the chain.
//!
//! A block counts as certified once its honest commit votes and all Byzantine stake make a quorum,
//! because the coalition could then show that certificate to anyone.

use std::collections::BTreeMap;

use dalton_types::{
    Digest, Epoch, Height, Phase, Stake, ValidatorIndex, ValidatorMask, View, VoteTarget,
};

use super::Context;
use crate::history::CommitObservation;
use crate::report::Guarantee;

/// Votes for blocks further below the committed one are forgotten.
const RETAINED_BLOCK_COUNT: u64 = 1024;

#[derive(Clone, Default)]
struct Voter {
    /// The latest epoch and view in which it has signed anything.
    view: (Epoch, View),
    last_prepare: Option<VoteTarget>,
    highest_commit: Option<VoteTarget>,
    /// The epoch in which it last started on a wiped disk.
    wipe_epoch: Option<Epoch>,
}

#[derive(Default)]
struct HeightVotes {
    voters: BTreeMap<(Phase, VoteTarget), ValidatorMask>,
    /// The first block that was certified or committed.
    decided_hash: Option<Digest>,
}

pub(super) struct VoteChecker {
    voters: Vec<Voter>,
    heights: BTreeMap<Height, HeightVotes>,
    /// From each epoch on. Later sets are not known until their first block has committed.
    stakes: BTreeMap<Epoch, Vec<Stake>>,
    /// A rollback that no peer can show counts toward `f`, so these may contradict themselves.
    rolled_back: ValidatorMask,
    wiped: ValidatorMask,
}

impl VoteChecker {
    pub(super) fn new(context: &Context) -> Self {
        let validators = &context.plan.validators;
        Self {
            voters: vec![Voter::default(); validators.len()],
            heights: BTreeMap::new(),
            stakes: [(Epoch(0), validators.iter().map(|plan| plan.stake).collect())].into(),
            rolled_back: ValidatorMask::EMPTY,
            wiped: ValidatorMask::EMPTY,
        }
    }

    pub(super) fn add_wipe(&mut self, validators: ValidatorMask) {
        self.wiped |= validators;
    }

    pub(super) fn add_damaged_start(&mut self, validator: ValidatorIndex, epoch: Epoch) {
        self.voters[validator.to_usize()].wipe_epoch =
            self.wiped.contains(validator).then_some(epoch);
    }

    pub(super) fn add_rollback(&mut self, validators: ValidatorMask) {
        self.rolled_back |= validators;
    }

    pub(super) fn add_epoch(&mut self, epoch: Epoch, stakes: &[Stake]) {
        self.stakes.insert(epoch, stakes.to_vec());
    }

    pub(super) fn add_rejoin(&self, context: &mut Context, validator: ValidatorIndex) {
        if !(self.wiped | self.rolled_back).contains(validator) {
            let detail = format_args!(
                "validator {validator} has an intact disk, but its log lacks a vote that it sent"
            );
            context.report.add_violation(Guarantee::Durability, detail);
        }
    }

    pub(super) fn add_new_view(
        &mut self,
        context: &mut Context,
        validator: ValidatorIndex,
        view: (Epoch, View),
        highest_target: Option<VoteTarget>,
    ) {
        let voter = &mut self.voters[validator.to_usize()];
        voter.view = voter.view.max(view);
        let commit = voter.highest_commit.filter(|target| (target.epoch, target.view) < view);
        if commit.is_some_and(|commit| commit.epoch == view.0 && Some(commit) > highest_target) {
            let conflict =
                format!("a NewView with {highest_target:?} after a commit of {commit:?}");
            self.add_conflict(context, validator, &conflict);
        }
    }

    pub(super) fn add_vote(
        &mut self,
        context: &mut Context,
        validator: ValidatorIndex,
        phase: Phase,
        target: VoteTarget,
    ) {
        let votes = self.heights.entry(target.height).or_default();
        let view = (target.epoch, target.view);
        let contradicted = votes.voters.iter().find(|((other_phase, other), voters)| {
            (*other_phase, other.epoch, other.view) == (phase, target.epoch, target.view)
                && other.header_hash != target.header_hash
                && voters.contains(validator)
        });
        let contradicted = contradicted.map(|((_, other), _)| other.header_hash);
        let voters = votes.voters.entry((phase, target)).or_default();
        let is_resent = voters.contains(validator);
        *voters |= validator.into();
        let supporters = *voters | context.plan.byzantine;

        let voter = &mut self.voters[validator.to_usize()];
        let latest = if phase == Phase::Prepare { voter.last_prepare } else { None };
        let conflict = if let Some(hash) = contradicted {
            Some(format!("{phase:?} votes for {target:?} and for {hash}"))
        } else if Some(target.epoch) <= voter.wipe_epoch {
            Some(format!("a {phase:?} vote for {target:?}, in an epoch whose log it has lost"))
        } else if !is_resent && (view < voter.view || Some(target) < latest) {
            Some(format!("a {phase:?} vote for {target:?} after {:?} and {latest:?}", voter.view))
        } else {
            None
        };
        voter.view = voter.view.max(view);
        match phase {
            Phase::Prepare => voter.last_prepare = voter.last_prepare.max(Some(target)),
            Phase::Commit => voter.highest_commit = voter.highest_commit.max(Some(target)),
        }
        conflict.inspect(|conflict| self.add_conflict(context, validator, conflict));
        if phase == Phase::Commit && self.is_quorum(target.epoch, supporters) {
            self.decide_block(context, target.height, target.header_hash);
        }
    }

    /// Adds the first commit of a height.
    pub(super) fn add_commit(&mut self, context: &mut Context, commit: &CommitObservation) {
        self.decide_block(context, commit.height, commit.header_hash);
        self.heights = self.heights.split_off(&commit.height.subtract_blocks(RETAINED_BLOCK_COUNT));
    }

    fn decide_block(&mut self, context: &mut Context, height: Height, hash: Digest) {
        let first = *self.heights.entry(height).or_default().decided_hash.get_or_insert(hash);
        if first != hash {
            let detail = format_args!(
                "both {first} and {hash} have a commit certificate at height {height}"
            );
            context.report.add_violation(Guarantee::Agreement, detail);
        }
    }

    fn add_conflict(&self, context: &mut Context, validator: ValidatorIndex, conflict: &str) {
        context.report.conflicting_vote_count += 1;
        if !self.rolled_back.contains(validator) {
            let detail = format_args!("honest validator {validator} signed {conflict}");
            context.report.add_violation(Guarantee::Agreement, detail);
        }
    }

    fn is_quorum(&self, epoch: Epoch, validators: ValidatorMask) -> bool {
        let (_, stakes) = self.stakes.range(..=epoch).next_back().expect("epoch 0 has stakes");
        let stake: u64 = validators.iter_indexes().map(|index| stakes[index.to_usize()].0).sum();
        3 * stake > 2 * stakes.iter().map(|stake| stake.0).sum::<u64>()
    }
}
