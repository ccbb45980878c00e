//! Simulates chaos with every operation and every change of the configuration.

use std::collections::BTreeSet;
use std::sync::Arc;

use dalton_simulator::plan::Plan;
use dalton_simulator::report::Report;
use dalton_simulator::scenario::Scenario;
use dalton_simulator::simulator::simulate;
use dalton_types::{ConfigurationChange, Operation};
use rayon::prelude::*;
use serde::de::DeserializeOwned;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A simulated validator cannot switch its release, and only a book of thousands of bids has
/// segments whose keys validators report. An excerpt cannot be submitted.
const UNSIMULATED_KINDS: [&str; 4] =
    ["report_staged_release", "change schedule_release", "report_bid_keys", "ladder_excerpt"];

/// Returns the JSON `kind` of each variant, which serde lists when it meets an unknown one.
fn list_kinds<T: DeserializeOwned>() -> Vec<String> {
    let error = serde_json::from_str::<T>(r#"{ "kind": "" }"#).err().unwrap().to_string();
    let (_, kinds) = error.split_once("expected one of").unwrap();
    kinds.split('`').skip(1).step_by(2).map(str::to_owned).collect()
}

/// Returns the reports of the first seeds, which must all pass.
fn check_seeds(scenario_text: &str, seed_count: u64) -> Vec<Report> {
    let scenario = Scenario::parse(scenario_text).unwrap();
    let run_seed = |seed| {
        let plan = Plan::new(Scenario { seed, ..scenario.clone() }).unwrap();
        simulate(Arc::new(plan), &mut |_, _, _| {})
    };
    let reports: Vec<Report> = (0..seed_count).into_par_iter().map(run_seed).collect();
    for report in &reports {
        assert!(report.violations.is_empty() && report.failures.is_empty(), "{report}");
    }
    reports
}

#[test]
fn every_operation_succeeds_in_chaos() {
    let mut reports = check_seeds(include_str!("../../../scenarios/chaos-operations.toml"), 24);
    reports.extend(check_seeds(include_str!("../../../scenarios/chaos-ladders.toml"), 6));
    reports.extend(check_seeds(include_str!("../../../scenarios/chaos-limits.toml"), 4));
    let changes = list_kinds::<ConfigurationChange>().into_iter().map(|it| format!("change {it}"));
    let mut kinds: BTreeSet<_> = list_kinds::<Operation>().into_iter().chain(changes).collect();
    kinds.retain(|kind| reports.iter().all(|report| !report.successful_kinds.contains(kind)));
    assert_eq!(kinds, UNSIMULATED_KINDS.map(String::from).into(), "the kinds without a success");
}

#[test]
fn validators_sync_the_state_of_every_operation_after_changes_of_the_set() {
    let reports = check_seeds(include_str!("../../../scenarios/operations-state-sync.toml"), 4);
    for kind in ["change add_validator", "change remove_validator", "change rotate_key"] {
        assert!(reports.iter().any(|report| report.successful_kinds.contains(kind)), "no {kind}");
    }
}
