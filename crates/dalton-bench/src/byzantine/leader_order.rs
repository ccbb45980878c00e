//! Gives the Byzantine validators the first views.
//!
//! Less than a third of the stake cannot depose an honest leader, so a short run would rarely have
//! a lying one. The leader order follows from the chain id, which the chain's name changes.

use dalton_consensus::get_leader;
use dalton_types::{ChainId, Digest, Genesis, View};

use crate::plan::Plan;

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
