//! Reads and resizes scenario files.

use std::fs;
use std::path::Path;

use dalton_bench::plan::Plan;
use dalton_bench::scenario::{Scenario, Selector};

pub fn read_scenario(path: &Path) -> Scenario {
    let text = fs::read_to_string(path).unwrap();
    Scenario::parse(&text).unwrap_or_else(|error| panic!("{}: {error}", path.display()))
}

/// Returns how many of the last validators together hold less than a third of the stake.
fn count_tolerated(scenario: &Scenario) -> usize {
    let (stakes, total_count) =
        (scenario.validators.stakes.iter().cycle(), scenario.validators.count);
    let sum_stake = |count| stakes.clone().take(count).sum::<u64>();
    (0..total_count)
        .take_while(|count| 3 * sum_stake(total_count - count - 1) > 2 * sum_stake(total_count))
        .count()
}

/// Makes the last validators Byzantine, and leaves as many tolerated faults unused as before.
pub fn resize_cluster(mut scenario: Scenario, validator_count: u16) -> Scenario {
    let byzantine_count = Plan::new(scenario.clone()).unwrap().byzantine.get_count();
    let unused_count = count_tolerated(&scenario).saturating_sub(byzantine_count);
    scenario.validators.count = validator_count.into();
    let first = validator_count - (count_tolerated(&scenario) - unused_count) as u16;
    for config in &mut scenario.byzantine {
        config.validators = Selector::Range([first, validator_count - 1]);
    }
    scenario
}
