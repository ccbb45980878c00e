//! Which proposal is committed, over several rounds. Validators approve and install either of two
//! proposals in any order, and the Byzantine one shows each any signature that it likes.

use stateright::{Model, Property};

use crate::{HONEST_COUNT, HONEST_QUORUM, check_rules, find_counterexample};

/// No search reaches it.
const FINAL_ROUND: u8 = 4;
const UNIQUENESS: &str = "at most one proposal has a quorum of commit votes";
const PROGRESS: &str = "the honest validators alone can commit a proposal in a new round";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    SecondApprovalInRound,
    ApprovalDespiteLock,
    CommitInEarlierRound,
    CommitWithoutQuorum,
    CombinedRounds,
    LockOnlyInDataDirectory,
    PermanentLock,
    /// An approval is a commit vote, and a key signs only one.
    SinglePhase,
}

/// A round and a proposal.
type Ballot = (u8, usize);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Validator {
    last_ballot: Option<Ballot>,
    lock: Option<Ballot>,
    /// For each proposal, one bit per round.
    approval_masks: [u8; 2],
    commit_masks: [u8; 2],
}

type State = [Validator; HONEST_COUNT];

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Approve(usize, Ballot),
    Install(usize, Ballot),
    LoseDisk(usize),
}

struct Rounds(Option<Defect>);

fn has_quorum(state: &State, is_signer: impl Fn(&Validator) -> bool) -> bool {
    state.iter().filter(|validator| is_signer(validator)).count() as u32 >= HONEST_QUORUM
}

impl Rounds {
    fn has_defect(&self, defect: Defect) -> bool {
        self.0 == Some(defect)
    }

    /// One defect shows only in four rounds, which are too many for every choice of proposals.
    fn list_ballots(&self) -> Vec<Ballot> {
        match self.has_defect(Defect::CombinedRounds) {
            true => vec![(0, 0), (1, 1), (2, 0), (3, 1)],
            false => (0..3).flat_map(|round| [(round, 0), (round, 1)]).collect(),
        }
    }

    fn is_committed(&self, state: &State, proposal: usize) -> bool {
        (0..FINAL_ROUND).any(|round| {
            let mask = if self.has_defect(Defect::CombinedRounds) { u8::MAX } else { 1 << round };
            has_quorum(state, |it| it.commit_masks[proposal] & mask != 0)
        })
    }

    fn approve_proposal(&self, validator: &mut Validator, ballot @ (round, proposal): Ballot) {
        let is_new_round = validator.last_ballot.is_none_or(|last| {
            last.0 < round
                || last == ballot
                || (last.0 == round && self.has_defect(Defect::SecondApprovalInRound))
        });
        let is_unlocked = validator.lock.is_none_or(|lock| lock.1 == proposal)
            || self.has_defect(Defect::ApprovalDespiteLock);
        if is_new_round && is_unlocked {
            validator.last_ballot = Some(ballot);
            validator.approval_masks[proposal] |= 1 << round;
            if self.has_defect(Defect::SinglePhase) {
                validator.lock = Some(ballot);
                validator.commit_masks[proposal] |= 1 << round;
            }
        }
    }

    fn install_proposal(&self, validator: &mut Validator, ballot @ (round, proposal): Ballot) {
        let keeps_lock =
            self.has_defect(Defect::PermanentLock) || self.has_defect(Defect::SinglePhase);
        if validator.lock.is_none_or(|lock| lock.1 == proposal || !keeps_lock)
            && validator.lock.is_none_or(|lock| lock.0 < round)
        {
            validator.lock = Some(ballot);
        }
        if validator.last_ballot.is_none_or(|last| last.0 < round) {
            validator.last_ballot = Some(ballot);
        }
        let is_current = validator.last_ballot.is_some_and(|last| last.0 == round)
            || self.has_defect(Defect::CommitInEarlierRound);
        if is_current && validator.lock == Some(ballot) {
            validator.commit_masks[proposal] |= 1 << round;
        }
    }

    /// Follows the runbook: all install the latest lock, and approve and install it in a new round.
    fn can_finish(&self, state: &State) -> bool {
        let mut state = *state;
        let lock = state.iter().filter_map(|it| it.lock).max();
        let ballot = (FINAL_ROUND, lock.map_or(0, |lock| lock.1));
        for validator in &mut state {
            lock.into_iter().for_each(|lock| self.install_proposal(validator, lock));
            self.approve_proposal(validator, ballot);
            self.install_proposal(validator, ballot);
        }
        let mask = 1 << FINAL_ROUND;
        state.iter().all(|it| it.approval_masks[ballot.1] & it.commit_masks[ballot.1] & mask != 0)
    }
}

impl Model for Rounds {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for index in 0..HONEST_COUNT {
            actions.push(Action::LoseDisk(index));
            for ballot @ (round, proposal) in self.list_ballots() {
                actions.push(Action::Approve(index, ballot));
                if has_quorum(state, |it| it.approval_masks[proposal] & 1 << round != 0)
                    || self.has_defect(Defect::CommitWithoutQuorum)
                {
                    actions.push(Action::Install(index, ballot));
                }
            }
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        match action {
            Action::Approve(index, ballot) => self.approve_proposal(&mut next[index], ballot),
            Action::Install(index, ballot) => self.install_proposal(&mut next[index], ballot),
            Action::LoseDisk(index) => {
                next[index].lock.take_if(|_| self.has_defect(Defect::LockOnlyInDataDirectory));
            }
        }
        // The honest validators are interchangeable.
        next.sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(UNIQUENESS, |model, state| {
                !(model.is_committed(state, 0) && model.is_committed(state, 1))
            }),
            Property::<Self>::always(PROGRESS, Self::can_finish),
            Property::<Self>::sometimes("a validator commits to both proposals", |_, state| {
                state.iter().any(|it| it.commit_masks.iter().all(|&mask| mask != 0))
            }),
        ]
    }
}

#[test]
fn one_proposal_is_committed_and_no_split_is_permanent() {
    check_rules(Rounds(None));
}

#[test]
fn each_defect_violates_a_property() {
    for (defect, property) in [
        (Defect::SecondApprovalInRound, PROGRESS),
        (Defect::ApprovalDespiteLock, UNIQUENESS),
        (Defect::CommitInEarlierRound, UNIQUENESS),
        (Defect::CommitWithoutQuorum, UNIQUENESS),
        (Defect::CombinedRounds, UNIQUENESS),
        (Defect::LockOnlyInDataDirectory, UNIQUENESS),
        (Defect::PermanentLock, PROGRESS),
        (Defect::SinglePhase, PROGRESS),
    ] {
        find_counterexample(Rounds(Some(defect)), property);
    }
}
