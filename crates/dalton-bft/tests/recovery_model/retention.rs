//! Which blocks a recovery keeps. Validators vote in two views, and in each state the production rule
//! selects a chain from every subset of their logs. The other logs are lost or unreported.
//!
//! A validator that exports or loses its disk casts no further vote, which equals never scheduling
//! it again. So only [`Defect::VoteAfterExport`] needs an action for the export.

use std::collections::BTreeSet;

use dalton_bft::recovery::{BlockId, RecoveredChain, SurvivingBlocks};
use dalton_types::{Digest, Epoch, Height, View, VoteTarget};
use stateright::{Model, Property};

use crate::{HONEST_COUNT, HONEST_QUORUM, check_rules, find_counterexample};

/// Block 0 is the root. Blocks 1 and 2 are its children, and block 3 is a child of block 1.
const PARENTS: [usize; 4] = [0, 0, 0, 1];
const HEIGHTS: [u64; 4] = [0, 1, 1, 2];
/// A commit vote needs only the block's certificate, so the signer may lack the data.
const RETENTION: &str =
    "a committed block with a reported honest signer is kept or shown as discarded";

/// A view, which is 0 or 1, and a block. Blocks are numbered in height order.
type Target = (usize, usize);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    VoteAfterExport,
    IgnorePreparedBlocks,
    IgnoreCertificates,
    IgnoreViews,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Log {
    view: usize,
    last_prepared: Option<Target>,
    highest_certificate: Option<Target>,
    block_mask: u8,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Validator {
    log: Log,
    earlier_report: Option<Log>,
    prepare_votes: [[bool; 4]; 2],
    commit_votes: [[bool; 4]; 2],
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct State {
    /// Sorted, because they are interchangeable.
    validators: [Validator; HONEST_COUNT],
    second_view_start: Option<usize>,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Prepare(usize, usize),
    Commit(usize, usize),
    ChangeView { sender_mask: u8 },
    Export(usize),
}

fn get_block_id(block: usize) -> BlockId {
    (Height(HEIGHTS[block]), Digest([block as u8; 32]))
}

fn create_target((view, block): Target) -> VoteTarget {
    let (height, header_hash) = get_block_id(block);
    VoteTarget { epoch: Epoch(0), view: View(view as u64 + 1), height, header_hash }
}

fn iter_targets() -> impl Iterator<Item = Target> {
    (0..2).flat_map(|view| (1..4).map(move |block| (view, block)))
}

fn iter_quorum_masks() -> impl Iterator<Item = u8> {
    (0..1u8 << HONEST_COUNT).filter(|mask| mask.count_ones() >= HONEST_QUORUM)
}

impl State {
    fn has_quorum(&self, has_signed: impl Fn(&Validator) -> bool) -> bool {
        self.validators.iter().filter(|it| has_signed(it)).count() >= HONEST_QUORUM as usize
    }

    fn iter_validators(&self, mask: u8) -> impl Iterator<Item = &Validator> + Clone {
        (0..HONEST_COUNT).filter(move |index| mask >> index & 1 == 1).map(|it| &self.validators[it])
    }
}

struct Retention(Option<Defect>);

impl Retention {
    /// The Byzantine validator reports `claim` as its last prepare vote, with that block's data.
    fn select_chain(&self, logs: &[Log], claim: Option<Target>) -> RecoveredChain {
        let claimed_mask = claim.map_or(0, |(_, block)| 1 << block | 1 << PARENTS[block]);
        let block_mask = logs.iter().fold(claimed_mask, |mask, log| mask | log.block_mask);
        let blocks = (1..4).filter(|block| block_mask >> block & 1 == 1);
        let certified = logs.iter().filter_map(|log| log.highest_certificate);
        let prepared = logs.iter().filter_map(|log| log.last_prepared).chain(claim);
        let mut surviving = SurvivingBlocks {
            root: get_block_id(0),
            parents: blocks.map(|it| (get_block_id(it), get_block_id(PARENTS[it]))).collect(),
            committed: Vec::new(),
            certified: certified.map(create_target).collect(),
            prepared: prepared.map(create_target).collect(),
        };
        match self.0 {
            Some(Defect::IgnorePreparedBlocks) => {
                return RecoveredChain { blocks: Vec::new(), discarded_height: None };
            }
            Some(Defect::IgnoreCertificates) => surviving.certified.clear(),
            Some(Defect::IgnoreViews) => {
                surviving.certified.iter_mut().for_each(|target| target.view = View(1))
            }
            Some(Defect::VoteAfterExport) | None => {}
        }
        surviving.select_chain().unwrap()
    }

    /// Returns, for each committed block and each recovery that does not show it as discarded, whether
    /// the assumption holds and whether the block is kept.
    fn list_outcomes(&self, state: &State) -> BTreeSet<(bool, bool)> {
        let mut outcomes = BTreeSet::new();
        let is_committed =
            |&(view, block): &Target| state.has_quorum(|it| it.commit_votes[view][block]);
        let committed: Vec<_> = iter_targets().filter(is_committed).collect();
        for mask in (0..1 << HONEST_COUNT).filter(|_| !committed.is_empty()) {
            let reporters = state.iter_validators(mask);
            let logs =
                Vec::from_iter(reporters.clone().map(|it| it.earlier_report.unwrap_or(it.log)));
            for claim in iter_targets().map(Some).chain([None]) {
                let RecoveredChain { blocks, discarded_height } = self.select_chain(&logs, claim);
                for &(view, block) in &committed {
                    if discarded_height.is_none_or(|height| height.0 > HEIGHTS[block]) {
                        let has_signer_log =
                            reporters.clone().any(|it| it.commit_votes[view][block]);
                        outcomes.insert((has_signer_log, blocks.contains(&get_block_id(block))));
                    }
                }
            }
        }
        outcomes
    }
}

impl Model for Retention {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { validators: Default::default(), second_view_start: None }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        for (index, validator) in state.validators.iter().enumerate() {
            if validator.earlier_report.is_none() && self.0 == Some(Defect::VoteAfterExport) {
                actions.push(Action::Export(index));
            }
            let Log { view, last_prepared, .. } = validator.log;
            let is_certified = |block: usize| state.has_quorum(|it| it.prepare_votes[view][block]);
            let start = if view == 0 { Some(0) } else { state.second_view_start };
            for (block, &parent) in PARENTS.iter().enumerate().skip(1) {
                let can_prepare = match last_prepared.filter(|last| last.0 == view) {
                    Some((_, last)) => {
                        HEIGHTS[block] > HEIGHTS[last] && (parent == last || is_certified(parent))
                    }
                    None => is_certified(parent) || start == Some(parent) || start == Some(block),
                };
                actions.extend(can_prepare.then_some(Action::Prepare(index, block)));
                actions.extend(is_certified(block).then_some(Action::Commit(index, block)));
            }
        }
        let sender_masks = iter_quorum_masks().filter(|_| state.second_view_start.is_none());
        actions.extend(sender_masks.map(|sender_mask| Action::ChangeView { sender_mask }));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = state.clone();
        match action {
            Action::Prepare(index, block) => {
                let Validator { log, prepare_votes, .. } = &mut next.validators[index];
                log.last_prepared = Some((log.view, block));
                log.block_mask |= 1 << block | 1 << PARENTS[block];
                prepare_votes[log.view][block] = true;
            }
            Action::Commit(index, block) => {
                let Validator { log, commit_votes, .. } = &mut next.validators[index];
                log.highest_certificate = log.highest_certificate.max(Some((log.view, block)));
                commit_votes[log.view][block] = true;
            }
            Action::ChangeView { sender_mask } => {
                let senders = state.iter_validators(sender_mask);
                let highest = senders.filter_map(|it| it.log.highest_certificate).max();
                next.second_view_start = Some(highest.map_or(0, |(_, block)| block));
                for index in (0..HONEST_COUNT).filter(|index| sender_mask >> index & 1 == 1) {
                    next.validators[index].log.view = 1;
                }
            }
            Action::Export(index) => {
                next.validators[index].earlier_report = Some(state.validators[index].log)
            }
        }
        next.validators.sort_unstable();
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(RETENTION, |model, state| {
                !model.list_outcomes(state).contains(&(true, false))
            }),
            Property::<Self>::sometimes("a block is kept", |model, state| {
                model.list_outcomes(state).contains(&(true, true))
            }),
            Property::<Self>::sometimes(
                "a block is lost without the assumption",
                |model, state| model.list_outcomes(state).contains(&(false, false)),
            ),
        ]
    }
}

#[test]
fn a_recovery_keeps_committed_blocks() {
    check_rules(Retention(None));
}

#[test]
fn each_defect_loses_a_committed_block() {
    use Defect::*;
    for defect in [VoteAfterExport, IgnorePreparedBlocks, IgnoreCertificates, IgnoreViews] {
        find_counterexample(Retention(Some(defect)), RETENTION);
    }
}
