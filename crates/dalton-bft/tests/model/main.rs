//! Exhaustive searches of the voting, view-change, restart and epoch rules.
//!
//! The decisions come from the production `VotingRules`, `StartView::is_justified` and
//! `Participation`. `journal/model-checking.md` lists the bounds and what is not covered.

mod blocks;
mod cluster;
mod properties;
mod validator;

use std::collections::BTreeSet;

use stateright::{Checker, HasDiscoveries, Model};

use crate::blocks::*;
use crate::cluster::Search::{Interleaved, RoundByRound};
use crate::cluster::{Bounds, Cluster, Defect, Search};
use crate::properties::{AGREEMENT, NO_EQUIVOCATION};

fn check_rules(tree: Tree, view_count: u8, search: Search) {
    let cluster = Cluster::new(Bounds { tree, view_count, search }, None);
    let checker = cluster.checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{} states, {} transitions", checker.unique_state_count(), checker.state_count());
    checker.assert_no_discovery(AGREEMENT);
    checker.assert_properties();
}

/// Asserts that `defect` violates each of `properties`, and prints the shortest executions. Their
/// validator indexes are positions in the canonical order, which can change at each step.
fn find_counterexamples(defect: Defect, tree: Tree, view_count: u8, properties: &[&'static str]) {
    let cluster = Cluster::new(Bounds { tree, view_count, search: RoundByRound }, Some(defect));
    let names = BTreeSet::from_iter(properties.iter().copied());
    let checker = cluster.checker().finish_when(HasDiscoveries::AllOf(names)).spawn_bfs().join();
    for name in properties {
        let actions = checker.assert_any_discovery(name).into_actions();
        println!("{defect:?} violates \"{name}\" in {} steps:", actions.len());
        actions.iter().for_each(|action| println!("  {action:?}"));
    }
}

#[test]
fn rules_hold_with_interleaved_views() {
    check_rules(SIBLINGS, 2, Interleaved);
}

#[test]
fn rules_hold_in_one_pipelined_view() {
    check_rules(DEEP_FORK, 1, RoundByRound);
}

#[test]
fn rules_hold_across_view_changes() {
    check_rules(LONG_FORK, 3, RoundByRound);
}

#[test]
fn rules_hold_with_interleaved_epochs() {
    check_rules(EPOCH_FORK, 1, Interleaved);
}

#[test]
fn rules_hold_across_an_epoch_change() {
    check_rules(EPOCH_FORK, 3, RoundByRound);
}

#[test]
fn rules_hold_after_a_wipe() {
    check_rules(REJOIN_FORK, 2, RoundByRound);
}

#[test]
#[ignore = "takes minutes"]
fn rules_hold_for_a_long_fork_in_four_views() {
    check_rules(LONG_FORK, 4, RoundByRound);
}

#[test]
#[ignore = "takes minutes"]
fn rules_hold_for_a_deep_fork_in_two_views() {
    check_rules(DEEP_FORK, 2, RoundByRound);
}

#[test]
#[ignore = "takes minutes"]
fn rules_hold_for_a_wipe_in_three_epochs() {
    check_rules(LATE_REJOIN_FORK, 4, RoundByRound);
}

#[test]
fn sending_before_the_sync_forks() {
    find_counterexamples(Defect::SendBeforeSync, SIBLINGS, 1, &[AGREEMENT, NO_EQUIVOCATION]);
}

#[test]
fn a_quorum_one_short_forks() {
    find_counterexamples(Defect::QuorumOneShort, SIBLINGS, 1, &[AGREEMENT]);
}

#[test]
fn starting_below_the_highest_certificate_forks() {
    find_counterexamples(Defect::StartBelowHighestCertificate, SIBLINGS, 2, &[AGREEMENT]);
}

#[test]
fn starting_without_a_quorum_after_a_certificate_forks() {
    find_counterexamples(Defect::StartWithoutQuorumAfterCertificate, SIBLINGS, 2, &[AGREEMENT]);
}

#[test]
fn voting_at_once_after_a_wipe_forks() {
    find_counterexamples(Defect::VoteAfterWipe, REJOIN_FORK, 1, &[AGREEMENT, NO_EQUIVOCATION]);
}

#[test]
fn asking_peers_for_their_highest_certificate_forks() {
    find_counterexamples(Defect::AskPeersAfterWipe, REJOIN_FORK, 2, &[AGREEMENT]);
}

#[test]
fn rejoining_without_a_nonce_forks() {
    find_counterexamples(Defect::RejoinWithoutNonce, REJOIN_FORK, 1, &[AGREEMENT, NO_EQUIVOCATION]);
}

#[test]
fn a_child_of_the_last_block_in_the_same_epoch_forks() {
    find_counterexamples(Defect::ChildInEndedEpoch, EPOCH_FORK, 1, &[AGREEMENT]);
}
