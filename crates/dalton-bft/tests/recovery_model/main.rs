//! Exhaustive searches of the rules of `dalton chain recover`, with three honest validators and a
//! Byzantine one that signs everything. `journal/chain-recovery.md` lists the bounds.

mod approvals;
mod retention;
mod rounds;

use stateright::{Checker, HasDiscoveries, Model};

const HONEST_COUNT: usize = 3;
/// With the Byzantine validator, this many honest ones are a quorum.
const HONEST_QUORUM: u32 = 2;

fn check_rules<M>(model: M)
where
    M: Model<State: std::hash::Hash + std::fmt::Debug + Clone + PartialEq + Send + Sync>,
    M: Model<Action: std::fmt::Debug + Clone + PartialEq> + Send + Sync + 'static,
{
    let checker = model.checker().finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

fn find_counterexample<M>(model: M, property: &'static str)
where
    M: Model<State: std::hash::Hash + std::fmt::Debug + Clone + PartialEq + Send + Sync>,
    M: Model<Action: std::fmt::Debug + Clone + PartialEq> + Send + Sync + 'static,
{
    let checker = model.checker().finish_when(HasDiscoveries::AllOf([property].into()));
    let actions = checker.spawn_bfs().join().assert_any_discovery(property).into_actions();
    println!("\"{property}\" fails in {} steps: {actions:?}", actions.len());
}
