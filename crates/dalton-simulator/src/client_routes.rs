//! Where the clients of a scenario are, in a run and in a simulation alike.

use std::time::Duration;

use dalton_types::ValidatorIndex;

use crate::plan::Plan;

/// Returns every validator with the one-way delay to it from a client beside `entry`: `entry`
/// first, then the nearest. Ties go in index order from `entry`, so that clients differ.
pub fn list_routes(plan: &Plan, entry: ValidatorIndex) -> Vec<(ValidatorIndex, Duration)> {
    let get_delay = |index| Duration::from_secs_f64(plan.get_one_way_delay_ms(entry, index) / 1e3);
    let mut routes: Vec<_> = plan.get_all().iter_indexes().map(|it| (it, get_delay(it))).collect();
    routes.sort_by_key(|&(index, delay)| (index != entry, delay, index.0.wrapping_sub(entry.0)));
    routes
}
