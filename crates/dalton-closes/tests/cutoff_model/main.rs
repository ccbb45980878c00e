//! An exhaustive search of one cutoff close, with view changes, a restart and a new configuration.
//!
//! Production code decides which blocks are valid and what they hold. The properties must hold for
//! every valid block that any leader can assemble in any state, and so for the one that commits.
//! `journal/cutoff-certificate.md` lists the bounds and what is not covered.

mod proposals;
mod validators;

use std::collections::BTreeSet;

use dalton_types::CloseStatus;
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::proposals::{Block, Proposals};
use crate::validators::{Action, HONEST_COUNT, State};

const TIMELY_INCLUSION: &str = "a timely bid counts with one honest validator late";
const TRUE_STATUS: &str = "a complete close has a bid that every honest vote lists";
const TRUE_CONFIRMATION: &str = "a block without an accepted bid names its owner as unconfirmed";
const NO_BACKDATING: &str = "a batch that only the Byzantine validator lists is in no block";
const HONEST_TIME: &str = "block time is within the honest timestamps";
const MINORITY_TIME: &str =
    "a cutoff's block has as many votes as one liar and one late validator leave";
const PROGRESS: &str = "an honest leader can build the block once the validators are idle";

/// By validator. The last is Byzantine.
type Stakes = [u64; HONEST_COUNT + 1];
const EQUAL_STAKES: Stakes = [1; 4];
/// Validator 0 alone exceeds `f`, but holds less than `S - 2f`.
const UNEVEN_STAKES: Stakes = [4, 3, 3, 2];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defect {
    CertificateIsOptional,
    CitationsAreIgnored,
    ReportsNeedNoQuorum,
    StatusIsAlwaysComplete,
    EveryVoterIsConfirmed,
    AbsentVoterIsConfirmed,
    OneListingSuffices,
    TimeIgnoresMedian,
    WitnessStakeDatesBlock,
    HolderSignsMissing,
    MissingIsSignedBeforeClose,
    MissingIsNeverSigned,
    NoReportAfterRestart,
    NoReportAfterViewChange,
    NoReportInNewConfiguration,
}

struct Cluster {
    defect: Option<Defect>,
    proposals: Proposals,
}

impl Cluster {
    fn new(stakes: Stakes, defect: Option<Defect>) -> Self {
        Self { defect, proposals: Proposals::new(stakes, defect) }
    }

    fn has_valid_block(&self, state: &State, is_match: impl Fn(&Block) -> bool) -> bool {
        self.proposals.list_valid_blocks(state).iter().any(is_match)
    }
}

impl Model for Cluster {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(state.list_protocol_actions(self.defect));
        actions.extend(state.list_environment_actions());
        // A resend signs nothing and commutes with every other step, so one order suffices.
        if let Some(&resend) = actions.iter().find(|it| matches!(it, Action::ResendReport(_))) {
            *actions = vec![resend];
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        Some(state.apply_action(action, self.defect))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(TIMELY_INCLUSION, |model, state| {
                !state.is_bid_timely() || !model.has_valid_block(state, |block| !block.counts_bid)
            }),
            Property::<Self>::always(TRUE_STATUS, |model, state| {
                let is_wrong = |it: &Block| {
                    matches!(it.status, CloseStatus::Complete | CloseStatus::Partial)
                        && !it.counts_bid
                };
                !state.do_all_votes_list_bid() || !model.has_valid_block(state, is_wrong)
            }),
            Property::<Self>::always(TRUE_CONFIRMATION, |model, state| {
                let is_wrong = |it: &Block| {
                    (it.confirms_owner || it.status == CloseStatus::Complete) && !it.counts_bid
                };
                !state.may_owner_have_accepted_bid() || !model.has_valid_block(state, is_wrong)
            }),
            Property::<Self>::always(NO_BACKDATING, |model, state| {
                !model.has_valid_block(state, |block| block.has_backdated_batch)
            }),
            Property::<Self>::always(HONEST_TIME, |model, state| {
                !model.has_valid_block(state, |block| !block.is_time_honest)
            }),
            Property::<Self>::always(MINORITY_TIME, |model, state| {
                !model.has_valid_block(state, |block| block.voter_count < 2)
            }),
            Property::<Self>::always(PROGRESS, |model, state| {
                !state.list_protocol_actions(model.defect).is_empty()
                    || model.proposals.can_honest_leader_propose(state)
            }),
            Property::<Self>::sometimes("a bid counts after every fault", |model, state| {
                state.has_every_fault()
                    && state.is_bid_timely()
                    && model.has_valid_block(state, |block| block.counts_bid)
            }),
            Property::<Self>::sometimes(
                "an owner is confirmed in a partial close",
                |model, state| {
                    model.has_valid_block(state, |it| {
                        it.counts_bid && it.confirms_owner && it.status == CloseStatus::Partial
                    })
                },
            ),
            Property::<Self>::sometimes("a close is missed", |model, state| {
                model.has_valid_block(state, |block| block.status == CloseStatus::Missed)
            }),
        ]
    }
}

#[test]
fn the_cutoff_rule_holds() {
    check_properties(EQUAL_STAKES);
}

#[test]
fn the_cutoff_rule_holds_with_uneven_stakes() {
    check_properties(UNEVEN_STAKES);
}

fn check_properties(stakes: Stakes) {
    let checker = Cluster::new(stakes, None).checker().finish_when(HasDiscoveries::AnyFailures);
    let checker = checker.spawn_dfs().join();
    println!("{} states, {} transitions", checker.unique_state_count(), checker.state_count());
    checker.assert_properties();
}

#[test]
fn every_planted_defect_is_found() {
    for (defect, property) in [
        (Defect::CertificateIsOptional, TIMELY_INCLUSION),
        (Defect::CitationsAreIgnored, TIMELY_INCLUSION),
        (Defect::ReportsNeedNoQuorum, TIMELY_INCLUSION),
        (Defect::HolderSignsMissing, TIMELY_INCLUSION),
        (Defect::MissingIsSignedBeforeClose, TIMELY_INCLUSION),
        (Defect::StatusIsAlwaysComplete, TRUE_STATUS),
        (Defect::EveryVoterIsConfirmed, TRUE_CONFIRMATION),
        (Defect::AbsentVoterIsConfirmed, TRUE_CONFIRMATION),
        (Defect::OneListingSuffices, NO_BACKDATING),
        (Defect::TimeIgnoresMedian, HONEST_TIME),
        (Defect::WitnessStakeDatesBlock, MINORITY_TIME),
        (Defect::MissingIsNeverSigned, PROGRESS),
        (Defect::NoReportAfterRestart, PROGRESS),
        (Defect::NoReportAfterViewChange, PROGRESS),
        (Defect::NoReportInNewConfiguration, PROGRESS),
    ] {
        let is_found = HasDiscoveries::AllOf(BTreeSet::from([property]));
        let stakes = if property == MINORITY_TIME { UNEVEN_STAKES } else { EQUAL_STAKES };
        let checker =
            Cluster::new(stakes, Some(defect)).checker().finish_when(is_found).spawn_dfs().join();
        let path = checker.discovery(property).unwrap_or_else(|| panic!("{defect:?} is not found"));
        println!("{defect:?} violates \"{property}\": {:?}", path.into_actions());
    }
}
