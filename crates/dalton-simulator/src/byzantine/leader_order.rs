//! Gives the Byzantine validators the first views.
//!
//! Less than a third of the stake cannot depose an honest leader, so a short run would rarely have
//! a lying one. The leader order follows from the chain id, which the chain's name changes.

use dalton_consensus::get_leader;
use dalton_types::{ChainId, Digest, Genesis, ValidatorMask, View};

use crate::plan::Plan;
use crate::scenario::{ScenarioError, check_range};
use crate::simulator::create_genesis;

/// Bounds the search of [`list_first_leaders`] if some validators have almost no stake.
const MAX_SEARCHED_VIEW: u64 = 100_000;

/// Returns a name for `genesis` under which `validators.byzantine_leader_count` and
/// `validators.first_leader` hold.
pub fn find_chain_name(plan: &Plan, mut genesis: Genesis) -> String {
    let mut context = genesis.create_context().expect("a valid plan gives a valid genesis");
    let (prefix, view_count) =
        (genesis.chain_name.clone(), plan.scenario.validators.byzantine_leader_count);
    let mut attempt_count = 0_u64;
    let order = std::iter::repeat_n(plan.byzantine, view_count.into()).chain([plan.first_leaders]);
    // The even views belong to the recovery leaders, if there are any.
    let view_step = if context.parameters.recovery_leaders.is_empty() { 1 } else { 2 };
    while !order.clone().zip((1..).step_by(view_step)).all(|(expected, view)| {
        get_leader(&context, View(view)).is_some_and(|leader| expected.contains(leader))
    }) {
        attempt_count += 1;
        genesis.chain_name = format!("{prefix}-{attempt_count}");
        context.chain_id = ChainId(Digest::hash_value(&genesis).0);
    }
    genesis.chain_name
}

/// Returns the first `leader_count` distinct leaders of the simulator's genesis, without the recovery
/// leaders. That genesis does not depend on the behaviours.
pub fn list_first_leaders(
    plan: &Plan,
    leader_count: usize,
) -> Result<ValidatorMask, ScenarioError> {
    let name = "with first_leaders, validators.byzantine_leader_count";
    check_range(name, plan.scenario.validators.byzantine_leader_count.into(), 0.0, 0.0)?;
    if plan.first_leaders.is_empty() {
        let message = "only byzantine.validators can be { first_leaders = COUNT }";
        return Err(ScenarioError::Invalid(message.to_owned()));
    }
    let context = (create_genesis(plan).0.create_context())
        .map_err(|error| ScenarioError::Invalid(error.to_string()))?;
    let leader_count = leader_count * plan.validators.len() / plan.count_groups();
    let mut leaders = ValidatorMask::EMPTY;
    for leader in (1..=MAX_SEARCHED_VIEW).filter_map(|view| get_leader(&context, View(view))) {
        if leaders.get_count() == leader_count {
            break;
        }
        if !context.parameters.recovery_leaders.contains(&leader) {
            leaders |= leader.into();
        }
    }
    Ok(leaders)
}
