//! Whether the links that the validators report allow a commit under a given leader.
//!
//! In a partial partition every validator can hear a quorum although only some leaders can commit.
//! A validator reports only its own links, so Byzantine validators cannot make a leader in a
//! connected honest quorum appear disconnected.

use dalton_types::{ValidatorIndex, ValidatorMask};

use crate::Environment;

/// Returns `false` if no block of `leader` can commit. Links without a current report count as up.
pub(super) fn is_leader_connected(env: &Environment, leader: ValidatorIndex) -> bool {
    let followers: ValidatorMask = (list_heard_validators(env, leader).iter_indexes())
        .filter(|&follower| list_heard_validators(env, follower).contains(leader))
        .collect();
    // Only followers cast prepare votes, and a commit vote needs those of a quorum.
    let commit_voters = (followers.iter_indexes())
        .filter(|&voter| is_quorum(env, followers & list_heard_validators(env, voter)));
    is_quorum(env, commit_voters.collect())
}

/// Returns whether the reported links may replace a leader before its timeout. An overload also
/// silences links that still deliver.
pub(super) fn are_link_reports_decisive(env: &Environment) -> bool {
    env.recovery.are_commits_paused(env.now.monotonic) && !env.overload.is_overloaded()
}

pub(super) fn hears_quorum(env: &Environment, validator: ValidatorIndex) -> bool {
    is_quorum(env, list_heard_validators(env, validator))
}

fn list_heard_validators(env: &Environment, validator: ValidatorIndex) -> ValidatorMask {
    let silent_peers = if validator == env.identity.index {
        env.peers.list_silent_peers(env.now.monotonic)
    } else if env.peers.is_reachable(validator) {
        env.peers.get_status(validator).silent_peers
    } else {
        ValidatorMask::EMPTY
    };
    ValidatorMask::from_count(env.identity.context.validators.get_count()) - silent_peers
}

fn is_quorum(env: &Environment, members: ValidatorMask) -> bool {
    let validators = &env.identity.context.validators;
    validators.sum_stake(members.iter_indexes()) >= validators.get_quorum_stake()
}
