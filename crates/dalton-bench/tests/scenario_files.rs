//! Makes each scenario file a test in the simulator. A file passes if no guarantee is violated and
//! its `[expect]` bounds hold, apart from its `expected_failures`, which must fail.
//!
//! | Test name | Scenario |
//! | --- | --- |
//! | `small::NAME` | `tests/scenarios/NAME.toml` |
//! | `resized::NAME` | The same with 64 validators |
//! | `shipped::NAME` | `scenarios/NAME.toml`, if it has expected failures or must attack cutoffs |

mod common;
mod scenario_support;

use std::collections::BTreeSet;
use std::fs;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use dalton_bench::plan::Plan;
use dalton_bench::report::Report;
use dalton_bench::scenario::Scenario;
use dalton_bench::simulator::simulate;
use libtest_mimic::{Arguments, Failed, Trial};

use self::common::{check_failures, list_failed_checks};
use self::scenario_support::{read_scenario, resize_cluster};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The simulator has at most one shard per region.
const SHARD_THREAD_COUNT: usize = 6;
/// At the reference load, each simulated second takes about 25 CPU seconds.
const LONG_SCENARIO_S: f64 = 15.0;
/// Also matches an absent figure.
const ZERO: RangeInclusive<f64> = 0.0..=0.0;
/// The scenario, field and allowed values of each expectation that is missed with 64 validators.
/// With [`ZERO`], the scenario's case does not arise at that size, usually because its faults name
/// validators that then hold neither the leadership nor a quorum.
const RESIZED_BOUNDS: &[(&str, &str, RangeInclusive<f64>)] = &[
    ("alternating-one-way-partitions", "quorum_required_judged_count", ZERO),
    ("backlog-after-heavy-loss", "latency_p99_ms", 0.0..=2300.0),
    ("behaviour-period", "flood_batch_count", 420.0..=420.0),
    ("bid-after-half-crashes", "flagged_auction_count", ZERO),
    ("bid-after-majority-pause", "flagged_auction_count", ZERO),
    ("bid-after-quorum-loss-uneven-stakes", "flagged_auction_count", ZERO),
    ("bid-after-quorum-loss", "flagged_auction_count", ZERO),
    ("bid-overload-after-restart", "missed_bid_count", 0.0..=2500.0),
    ("cutoff-attack-paused-later-readings", "attacked_cutoff_count", ZERO),
    ("flapping-leader", "view_change_count", ZERO),
    ("framing-by-certificate", "false_evidence_count", ZERO),
    ("overlapping-one-way-partitions", "quorum_required_judged_count", ZERO),
    ("packet-loss", "latency_p99_ms", 0.0..=600.0),
    ("partition-extends-auction", "extension_count", ZERO),
    ("quorum-needs-validator-that-missed-updates", "recovery_max_ms", ZERO),
    ("recovery-with-long-interval", "recovery_max_ms", ZERO),
    ("region-failure-one-view-change", "view_change_count", ZERO),
    ("region-failure", "view_change_count", ZERO),
    ("restart-during-epoch-end", "recovery_max_ms", ZERO),
    ("rolling-restart", "view_change_count", ZERO),
    ("rotating-partitions", "quorum_required_judged_count", ZERO),
    ("saturated-links", "unconfirmed_honest_count", 0.0..=1.0),
    ("second-outage-after-extension", "extension_count", ZERO),
    ("stall-10s", "max_commit_gap_ms", 9800.0..=10_000.0),
    ("state-sync", "restore_count", ZERO),
];
/// The scenario, and the guarantee or message, of each other failure that only the larger cluster shows.
const RESIZED_VIOLATIONS: &[(&str, &str)] = &[
    ("bid-overload-after-restart", "timely_inclusion"),
    (
        "network-uplink-limit",
        "the connected honest validators did not converge after the last fault",
    ),
];

fn list_scenarios(directory: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.is_file()).collect()
}

fn check_failure_bounds(scenario: &Scenario, report: &Report) -> Result<(), String> {
    for name in &scenario.expected_failures {
        if scenario.expect.contains_key(name) && !scenario.failure_bounds.contains_key(name) {
            return Err(format!("{name} is in expected_failures, but not in [failure_bounds]"));
        }
    }
    let figures = serde_json::to_value(report).unwrap();
    for (name, bounds) in &scenario.failure_bounds {
        let range = bounds.min.unwrap_or(f64::MIN)..=bounds.max.unwrap_or(f64::MAX);
        if !figures[name].as_f64().is_some_and(|value| range.contains(&value)) {
            return Err(format!("{name} is {}; [failure_bounds] has {bounds:?}", figures[name]));
        }
    }
    Ok(())
}

/// Returns the checks that may fail in `report`, which is of the resized `original` from `path`.
fn list_resized_failures(path: &Path, original: &Scenario, report: &Report) -> BTreeSet<String> {
    let figures = serde_json::to_value(report).unwrap();
    let file_stem = path.file_stem().unwrap();
    let names = RESIZED_BOUNDS
        .iter()
        .filter(|(scenario, name, range)| {
            file_stem == *scenario && range.contains(&figures[*name].as_f64().unwrap_or(0.0))
        })
        .map(|(_, name, _)| name.to_string());
    let guarantees = RESIZED_VIOLATIONS
        .iter()
        .filter(|(scenario, _)| file_stem == *scenario)
        .map(|(_, name)| name.to_string());
    names.chain(guarantees).chain(original.expected_failures.clone()).collect()
}

/// Simulates `scenario`, which is `original` from `path` or its resized variant.
fn check_scenario(path: &Path, original: &Scenario, scenario: Scenario) -> Result<(), Failed> {
    let plan = Arc::new(Plan::new(scenario)?);
    // In a shared pool, a thread that waits for a shard would start another whole scenario.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(SHARD_THREAD_COUNT).build()?;
    let report = pool.install(|| simulate(plan, &mut |_, _, _| {}));
    let mut expected = original.expected_failures.clone();
    // A known issue need not show in a cluster of another size.
    if report.validator_count != original.validators.count {
        expected = &list_resized_failures(path, original, &report) & &list_failed_checks(&report);
    } else {
        check_failure_bounds(original, &report).map_err(|error| format!("{error}\n{report}"))?;
    }
    Ok(check_failures(&[report], &expected)?)
}

fn create_trial(group: &str, path: PathBuf, adjust_scenario: fn(Scenario) -> Scenario) -> Trial {
    Trial::test(format!("{group}::{}", path.file_stem().unwrap().display()), move || {
        let original = read_scenario(&path);
        check_scenario(&path, &original, adjust_scenario(original.clone()))
    })
}

fn main() -> ExitCode {
    let mut trials = Vec::new();
    for path in list_scenarios("tests/scenarios") {
        trials.push(create_trial("small", path.clone(), |scenario| scenario));
        // Together these take over ten CPU hours in a release build.
        let resized = create_trial("resized", path, |scenario| resize_cluster(scenario, 64));
        trials.push(resized.with_ignored_flag(true));
    }
    for path in list_scenarios("../../scenarios") {
        let scenario = read_scenario(&path);
        let is_tested = !scenario.expected_failures.is_empty()
            || scenario.expect.contains_key("attacked_cutoff_count");
        if is_tested && scenario.chaos.is_none() {
            // The long ones take about three CPU hours together, and 13 GB each.
            let is_long = scenario.duration_s >= LONG_SCENARIO_S;
            trials.push(create_trial("shipped", path, |it| it).with_ignored_flag(is_long));
        }
    }
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}
