//! Which recovery takes effect. Validators export, approve either of two proposals, install, vote,
//! and lose their data directories in any order. It has one round, and treats an approval and its
//! commit vote as one step. [`crate::rounds`] separates them.

use stateright::{Model, Property};

use crate::{HONEST_COUNT, HONEST_QUORUM, check_rules, find_counterexample};

const MAX_DISK_LOSS_COUNT: u8 = 3;
const UNIQUENESS: &str = "at most one recovery is accepted";
const OLD_EPOCH_ENDS: &str = "the old epoch has no quorum once a recovery is accepted";
const NO_EQUIVOCATION: &str = "no validator votes in the new epoch from two logs";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    QuorumOneShort,
    SecondApproval,
    ApprovalRecordOnlyInDataDirectory,
    VoteAfterApproval,
    InstallWithoutNonce,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
struct Validator {
    /// Also stands for the nonce of the current data directory.
    disk_loss_count: u8,
    has_left_old_epoch: bool,
    exported_nonce: Option<u8>,
    has_approval_record: bool,
    approvals: [bool; 2],
    /// One bit for each data directory from which it has voted in the new epoch.
    new_epoch_log_mask: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct State {
    validators: [Validator; HONEST_COUNT],
    /// The nonces in each proposal.
    proposals: Vec<[Option<u8>; HONEST_COUNT]>,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    LoseDisk(usize),
    Export(usize),
    Propose,
    Approve(usize, usize),
    InstallAndVote(usize),
}

struct Approvals(Option<Defect>);

impl State {
    fn count_validators(&self, is_counted: impl Fn(&Validator) -> bool) -> u32 {
        self.validators.iter().filter(|validator| is_counted(validator)).count() as u32
    }
}

impl Approvals {
    fn is_accepted(&self, state: &State, proposal: usize) -> bool {
        let required_count = HONEST_QUORUM - u32::from(self.0 == Some(Defect::QuorumOneShort));
        state.count_validators(|it| it.approvals[proposal]) >= required_count
    }
}

impl Model for Approvals {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let report_count = state.count_validators(|it| it.exported_nonce.is_some());
        if state.proposals.len() < 2 && report_count >= HONEST_QUORUM {
            actions.push(Action::Propose);
        }
        let loss_count: u8 = state.validators.iter().map(|it| it.disk_loss_count).sum();
        for (index, validator) in state.validators.iter().enumerate() {
            actions.push(Action::Export(index));
            actions.extend((loss_count < MAX_DISK_LOSS_COUNT).then_some(Action::LoseDisk(index)));
            for (proposal, nonces) in state.proposals.iter().enumerate() {
                if !validator.has_approval_record || self.0 == Some(Defect::SecondApproval) {
                    actions.push(Action::Approve(index, proposal));
                }
                let can_resume = nonces[index] == Some(validator.disk_loss_count)
                    || self.0 == Some(Defect::InstallWithoutNonce);
                if can_resume && self.is_accepted(state, proposal) {
                    actions.push(Action::InstallAndVote(index));
                }
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::LoseDisk(index) => {
                let validator = &mut next.validators[index];
                validator.disk_loss_count += 1;
                validator.has_left_old_epoch = true;
                validator.has_approval_record &=
                    self.0 != Some(Defect::ApprovalRecordOnlyInDataDirectory);
            }
            Action::Export(index) => {
                let validator = &mut next.validators[index];
                validator.exported_nonce = Some(validator.disk_loss_count);
                validator.has_left_old_epoch |= self.0 != Some(Defect::VoteAfterApproval);
            }
            Action::Propose => next.proposals.push(state.validators.map(|it| it.exported_nonce)),
            Action::Approve(index, proposal) => {
                let validator = &mut next.validators[index];
                (validator.approvals[proposal], validator.has_approval_record) = (true, true);
                validator.has_left_old_epoch |= self.0 != Some(Defect::VoteAfterApproval);
            }
            Action::InstallAndVote(index) => {
                let validator = &mut next.validators[index];
                validator.new_epoch_log_mask |= 1 << validator.disk_loss_count;
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(UNIQUENESS, |model, state| {
                !(model.is_accepted(state, 0) && model.is_accepted(state, 1))
            }),
            Property::<Self>::always(OLD_EPOCH_ENDS, |model, state| {
                !(model.is_accepted(state, 0) || model.is_accepted(state, 1))
                    || state.count_validators(|it| !it.has_left_old_epoch) < HONEST_QUORUM
            }),
            Property::<Self>::always(NO_EQUIVOCATION, |_, state| {
                state.count_validators(|it| it.new_epoch_log_mask.count_ones() > 1) == 0
            }),
            Property::<Self>::sometimes("two validators vote from new disks", |_, state| {
                state.count_validators(|it| it.new_epoch_log_mask > 1) >= HONEST_QUORUM
            }),
        ]
    }
}

#[test]
fn only_one_recovery_takes_effect() {
    check_rules(Approvals(None));
}

#[test]
fn each_defect_violates_a_property() {
    for (defect, property) in [
        (Defect::QuorumOneShort, UNIQUENESS),
        (Defect::SecondApproval, UNIQUENESS),
        (Defect::ApprovalRecordOnlyInDataDirectory, UNIQUENESS),
        (Defect::VoteAfterApproval, OLD_EPOCH_ENDS),
        (Defect::InstallWithoutNonce, NO_EQUIVOCATION),
    ] {
        find_counterexample(Approvals(Some(defect)), property);
    }
}
