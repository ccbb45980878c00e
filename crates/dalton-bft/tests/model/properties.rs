//! What must hold in every state, and what some state must show for the search to mean anything.

use dalton_types::{Epoch, Phase};
use stateright::Property;

use crate::blocks::Target;
use crate::cluster::{Cluster, State};
use crate::validator::Validator;

pub const AGREEMENT: &str = "no two commit certificates conflict";
pub const NO_EQUIVOCATION: &str = "no honest validator equivocates";

pub fn list_properties(cluster: &Cluster) -> Vec<Property<Cluster>> {
    let mut properties = vec![
        Property::always(AGREEMENT, |cluster, state| !has_conflicting_commits(cluster, state)),
        Property::always(NO_EQUIVOCATION, |cluster, state: &State| {
            !state.iter_validators().any(|validator| has_equivocated(cluster, validator))
        }),
    ];
    if cluster.defect.is_some() {
        return properties;
    }
    properties.push(Property::sometimes("a block commits", |_, state| has_commit(state, |_| true)));
    let tree = cluster.bounds.tree;
    if cluster.bounds.view_count > 1 {
        properties.extend([
            Property::sometimes("a start block is proposed again and commits", |_, state| {
                has_commit(state, |target| has_earlier_certificate(state, target, true))
            }),
            Property::sometimes("a later view commits another block", |_, state| {
                has_commit(state, |target| has_earlier_certificate(state, target, false))
            }),
        ]);
    }
    if tree.iter_blocks().any(|block| tree.get_epoch(block) > Epoch(0)) {
        properties.push(Property::sometimes("a block of a later epoch commits", |_, state| {
            has_commit(state, |target| target.round.epoch > 0)
        }));
    }
    if tree.has_rejoin() {
        properties.push(Property::sometimes(
            "a wiped validator votes again",
            |_, state: &State| {
                state.iter_validators().any(|validator| {
                    validator.was_wiped && validator.log.highest_certificate.is_some()
                })
            },
        ));
    }
    properties
}

fn has_conflicting_commits(cluster: &Cluster, state: &State) -> bool {
    let (tree, blocks) = (cluster.bounds.tree, &state.committed);
    blocks.iter().any(|&left| blocks.iter().any(|&right| tree.are_in_conflict(left, right)))
}

/// Two votes for different blocks at one phase, round and height are what the ledger penalizes.
fn has_equivocated(cluster: &Cluster, validator: &Validator) -> bool {
    let get_slot = |(phase, target): (Phase, Target)| {
        (phase, target.round, cluster.bounds.tree.get_height_and_hash(target.block).0)
    };
    validator.iter_votes().any(|left| {
        validator.iter_votes().any(|right| left != right && get_slot(left) == get_slot(right))
    })
}

/// Returns whether an open round has a commit certificate for which `is_match` holds.
fn has_commit(state: &State, is_match: impl Fn(Target) -> bool) -> bool {
    let votes = || state.iter_validators().flat_map(Validator::iter_votes);
    votes().any(|vote @ (phase, target)| {
        phase == Phase::Commit
            && votes().filter(|other| *other == vote).count() >= 2
            && is_match(target)
    })
}

fn has_earlier_certificate(state: &State, target: Target, is_same_block: bool) -> bool {
    state.prepared.iter().any(|earlier| {
        earlier.round.epoch == target.round.epoch
            && earlier.round < target.round
            && (earlier.block == target.block) == is_same_block
    })
}
