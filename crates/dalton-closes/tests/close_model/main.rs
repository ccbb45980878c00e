//! An exhaustive search of the three closes after one block, with three honest validators and a liar.
//!
//! Production code gives each vote's window and decides which blocks are valid. The liar leads, and
//! signs whatever helps it. `journal/close-rule.md` lists the bounds and what is not covered.

mod blocks;
mod validators;

use std::collections::BTreeSet;

use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::blocks::Blocks;
use crate::validators::{Action, State};

const HONEST_TIME: &str = "block time is after the parent and within the honest timestamps";
const ACCURACY: &str =
    "most honest validators read the block's time, unless one missed twice in a row";
const TIMELY_BLOCK: &str =
    "in a timely cluster, a block holds only honest votes of the first close";
const PROGRESS: &str =
    "an honest leader can build a block without the liar once the validators are idle";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Defect {
    LiarsAloneSkip,
    LiarsAlonePin,
    WindowsAreIgnored,
    /// After two skipped closes, every vote for the next one counts as punctual.
    WindowWidensWithSkips,
    WindowNeverWidens,
    QuorumIsOneShort,
    PinnedCloseNeedsNoSkip,
    NoInquiry,
    ShownVoteIsNotRelayed,
    LeaderIsBelieved,
}

struct Cluster {
    defect: Option<Defect>,
    blocks: Blocks,
}

impl Cluster {
    fn new(defect: Option<Defect>) -> Self {
        Self { defect, blocks: Blocks::new(defect) }
    }
}

impl Model for Cluster {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        State::list_initial_states()
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend(state.list_actions(self.defect, true));
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        Some(state.apply_action(action))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(HONEST_TIME, |model, state| {
                !model.blocks.has_valid_block(state, |block| !block.is_time_honest)
            }),
            Property::<Self>::always(ACCURACY, |model, state| {
                state.has_repeated_miss()
                    || !model.blocks.has_valid_block(state, |it| !it.is_accurate && !it.is_pinned)
            }),
            Property::<Self>::always(TIMELY_BLOCK, |model, state| {
                !state.is_timely()
                    || !model.blocks.has_valid_block(state, |block| block.has_later_vote)
            }),
            Property::<Self>::always(PROGRESS, |model, state| {
                !state.has_settled()
                    || !state.list_actions(model.defect, false).is_empty()
                    || model.blocks.can_honest_leader_propose(state)
            }),
            Property::<Self>::sometimes("late timers cost accuracy", |model, state| {
                model.blocks.has_valid_block(state, |block| !block.is_accurate && !block.is_pinned)
            }),
            Property::<Self>::sometimes("a pinned close gets a block", |model, state| {
                model.blocks.has_valid_block(state, |block| block.is_pinned)
            }),
            Property::<Self>::sometimes("the liar's vote is relayed", |_, state| {
                state.relayed.contains(&true)
            }),
        ]
    }
}

#[test]
fn the_close_rule_holds() {
    let checker = Cluster::new(None).checker().finish_when(HasDiscoveries::AnyFailures);
    let checker = checker.spawn_dfs().join();
    println!("{} states, {} transitions", checker.unique_state_count(), checker.state_count());
    checker.assert_properties();
}

#[test]
fn every_planted_defect_is_found() {
    for (defect, property) in [
        (Defect::LiarsAloneSkip, TIMELY_BLOCK),
        (Defect::LeaderIsBelieved, TIMELY_BLOCK),
        (Defect::PinnedCloseNeedsNoSkip, TIMELY_BLOCK),
        (Defect::LiarsAlonePin, ACCURACY),
        (Defect::WindowsAreIgnored, ACCURACY),
        (Defect::WindowWidensWithSkips, ACCURACY),
        (Defect::QuorumIsOneShort, HONEST_TIME),
        (Defect::WindowNeverWidens, PROGRESS),
        (Defect::NoInquiry, PROGRESS),
        (Defect::ShownVoteIsNotRelayed, PROGRESS),
    ] {
        let is_found = HasDiscoveries::AllOf(BTreeSet::from([property]));
        let checker = Cluster::new(Some(defect)).checker().finish_when(is_found).spawn_dfs().join();
        let path = checker.discovery(property).unwrap_or_else(|| panic!("{defect:?} is not found"));
        println!("{defect:?} violates \"{property}\": {:?}", path.last_state());
    }
}
