//! Runs every file in `tests/scenarios` in the simulator. A file passes if no guarantee is
//! violated and its `[expect]` bounds hold, apart from its `expected_failures`, which must fail.

mod common;

use std::collections::BTreeSet;
use std::fs;
use std::hash::{DefaultHasher, Hasher};
use std::ops::{Range, RangeInclusive};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use dalton_bench::history::Observation;
use dalton_bench::plan::Plan;
use dalton_bench::report::{Guarantee, Report, Violation};
use dalton_bench::scenario::{Scenario, Selector};
use dalton_bench::simulator::{ORIGIN, simulate};
use rayon::prelude::*;

use self::common::{check_failures, list_failed_checks};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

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

fn read_scenario(path: &Path) -> Scenario {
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
fn resize_cluster(mut scenario: Scenario, validator_count: u16) -> Scenario {
    let byzantine_count = Plan::new(scenario.clone()).unwrap().byzantine.get_count();
    let unused_count = count_tolerated(&scenario).saturating_sub(byzantine_count);
    scenario.validators.count = validator_count.into();
    let first = validator_count - (count_tolerated(&scenario) - unused_count) as u16;
    for config in &mut scenario.byzantine {
        config.validators = Selector::Range([first, validator_count - 1]);
    }
    scenario
}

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

fn find_scenario_error(
    path: &Path,
    adjust_scenario: impl Fn(Scenario) -> Scenario,
) -> Option<String> {
    let original = read_scenario(path);
    let plan = match Plan::new(adjust_scenario(original.clone())) {
        Ok(plan) => plan,
        Err(error) => return Some(format!("{}: {error}\n", path.display())),
    };
    let report = simulate(Arc::new(plan), &mut |_, _, _| {});
    let mut expected = original.expected_failures.clone();
    // A known issue need not show in a cluster of another size.
    if report.validator_count != original.validators.count {
        expected = &list_resized_failures(path, &original, &report) & &list_failed_checks(&report);
    } else if let Err(error) = check_failure_bounds(&original, &report) {
        return Some(format!("{}: {error}\n{report}\n", path.display()));
    }
    let error = check_failures(&[report], &expected).err()?;
    Some(format!("{}: {error}\n", path.display()))
}

fn check_scenarios(paths: &[PathBuf], adjust_scenario: impl Fn(Scenario) -> Scenario + Sync) {
    assert!(!paths.is_empty());
    let run_scenario = |path: &PathBuf| find_scenario_error(path, &adjust_scenario);
    let failures: Vec<String> = paths.par_iter().filter_map(run_scenario).collect();
    assert!(failures.is_empty(), "\n{}", failures.join("\n"));
}

#[test]
fn every_scenario_passes() {
    check_scenarios(&list_scenarios("tests/scenarios"), |scenario| scenario);
}

#[test]
fn short_shipped_scenarios_have_their_expected_failures() {
    check_shipped_failures(0.0..LONG_SCENARIO_S);
}

#[test]
#[ignore = "takes about three CPU hours in a release build"]
fn long_shipped_scenarios_have_their_expected_failures() {
    check_shipped_failures(LONG_SCENARIO_S..f64::MAX);
}

/// Runs the shipped scenarios that have expected failures or must attack cutoffs.
fn check_shipped_failures(durations_s: Range<f64>) {
    let mut paths = list_scenarios("../../scenarios");
    paths.retain(|path| {
        let scenario = read_scenario(path);
        durations_s.contains(&scenario.duration_s)
            && scenario.chaos.is_none()
            && (!scenario.expected_failures.is_empty()
                || scenario.expect.contains_key("attacked_cutoff_count"))
    });
    // In a shared pool, a thread that waits for a shard would start another whole scenario.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(6).build().unwrap();
    // One at a time, because a long scenario at the reference load takes about 13 GB.
    let run_scenario = |path: &PathBuf| pool.install(|| find_scenario_error(path, |it| it));
    assert!(!paths.is_empty());
    let failures: Vec<String> = paths.iter().filter_map(run_scenario).collect();
    assert!(failures.is_empty(), "\n{}", failures.join("\n"));
}

#[test]
#[ignore = "takes over ten CPU hours in a release build"]
fn every_scenario_passes_with_64_validators() {
    check_scenarios(&list_scenarios("tests/scenarios"), |scenario| resize_cluster(scenario, 64));
}

#[test]
fn chaos_passes_its_first_seeds() {
    check_seeds("../../scenarios/chaos.toml", 150);
}

#[test]
fn chaos_with_sealing_passes_its_first_seeds() {
    check_seeds("../../scenarios/chaos-sealing.toml", 16);
}

#[test]
#[should_panic(expected = "a close is partial")]
fn known_issue_saturated_links_leave_a_validator_unconfirmed_in_some_seeds() {
    let scenario = read_scenario(Path::new("tests/scenarios/saturated-links.toml"));
    let reports = simulate_seeds(&scenario, 2..23);
    assert_only_allowed_failures(&reports, &["unconfirmed_honest_count"]);
    assert!(reports.iter().all(|report| report.missed_bid_count == Some(0)));
    assert!(
        reports.iter().all(|report| report.unconfirmed_honest_count == 0),
        "a close is partial"
    );
}

#[test]
#[should_panic(expected = "commits paused")]
fn known_issue_a_catch_up_on_loaded_links_pauses_commits_in_some_seeds() {
    let scenario = read_scenario(Path::new("tests/scenarios/catch-up-spare-bandwidth-4-mbit.toml"));
    let reports = simulate_seeds(&scenario, 2..14);
    let liveness_checks = ["fair_capacity", "max_commit_gap_ms", "uncertified_count"];
    assert_only_allowed_failures(&reports, &liveness_checks);
    // Without a catch-up, commits pause for longer than the 3 s in which validator 2 is down.
    let gaps_ms = check_commit_gaps(&reports, 3000.0, 6500.0);
    assert!(gaps_ms.iter().all(|&gap_ms| gap_ms <= 1000.0), "commits paused for {gaps_ms:?} ms");
}

#[test]
fn loss_of_half_the_packets_causes_only_its_expected_failures_in_other_seeds() {
    let scenario = read_scenario(Path::new("tests/scenarios/backlog-after-heavy-loss.toml"));
    let reports = simulate_seeds(&scenario, 2..14);
    check_failures(&reports, &scenario.expected_failures).unwrap_or_else(|error| panic!("{error}"));
    // The expected failure must not hide a halt for the whole 35 s of the loss.
    check_commit_gaps(&reports, 13_000.0, 22_000.0);
}

/// Returns each report's longest commit gap, in ascending order. Their median and their maximum
/// must stay within these bounds even while a known issue pauses commits.
fn check_commit_gaps(reports: &[Report], max_median_ms: f64, max_gap_ms: f64) -> Vec<f64> {
    let mut gaps_ms: Vec<_> =
        reports.iter().map(|report| report.max_commit_gap_ms.unwrap()).collect();
    gaps_ms.sort_by(f64::total_cmp);
    let median_ms = gaps_ms[(gaps_ms.len() - 1) / 2];
    assert!(median_ms <= max_median_ms, "the median of {gaps_ms:?} exceeds {max_median_ms} ms");
    assert!(
        gaps_ms.iter().all(|&gap_ms| gap_ms <= max_gap_ms),
        "the maximum of {gaps_ms:?} exceeds {max_gap_ms} ms"
    );
    gaps_ms
}

/// The panic message omits the report, whose text could match a caller's `should_panic`.
fn assert_only_allowed_failures(reports: &[Report], allowed_checks: &[&str]) {
    let mut unexpected = Vec::new();
    for report in reports {
        let mut failed_checks = list_failed_checks(report);
        failed_checks.retain(|name| !allowed_checks.contains(&name.as_str()));
        if !failed_checks.is_empty() {
            println!("{report}");
            unexpected.push((report.seed, failed_checks));
        }
    }
    assert!(unexpected.is_empty(), "unexpected failures by seed: {unexpected:?}");
}

fn simulate_seeds(scenario: &Scenario, seeds: Range<u64>) -> Vec<Report> {
    let run_seed = |seed| {
        let plan = Plan::new(Scenario { seed, ..scenario.clone() }).unwrap();
        simulate(Arc::new(plan), &mut |_, _, _| {})
    };
    seeds.into_par_iter().map(run_seed).collect()
}

fn check_seeds(path: &str, seed_count: u64) {
    let scenario = read_scenario(Path::new(path));
    let reports = simulate_seeds(&scenario, 0..seed_count);
    check_failures(&reports, &scenario.expected_failures).unwrap_or_else(|error| panic!("{error}"));
    // The known issue must not hide a wrong time of any other block.
    for report in &reports {
        let is_known_issue = |violation: &Violation| {
            violation.guarantee != Guarantee::MedianAccuracy
                || violation.detail.contains("cutoff block")
        };
        assert!(report.violations.iter().all(is_known_issue), "seed {}\n{report}", report.seed);
    }
}

/// The clients leave a censored validator, so the scenario's latencies do not show this.
#[test]
fn no_batch_is_censored_with_the_votes_of_a_validator_that_its_owner_cannot_reach() {
    let scenario = read_scenario(Path::new("tests/scenarios/censorship-with-delayed-link.toml"));
    let end = ORIGIN.add_seconds(scenario.duration_s - 1.0);
    let (mut flushed, mut committed) = (BTreeSet::new(), BTreeSet::new());
    simulate(Arc::new(Plan::new(scenario).unwrap()), &mut |at, _, observation| match observation {
        Observation::BatchArrival { id, .. } if id.owner.0 == 0 && (ORIGIN..end).contains(&at) => {
            flushed.insert(*id);
        }
        Observation::Commit(commit) => committed.extend(commit.batches.iter().copied()),
        _ => {}
    });
    assert!(flushed.len() > 20);
    let omitted_count = flushed.difference(&committed).count();
    assert_eq!(omitted_count, 0, "{omitted_count} of {} batches never committed", flushed.len());
}

/// Returns the report, and a hash of every observation with its time.
fn record_run(scenario: &Scenario, seed: u64, thread_count: usize) -> (Report, u64) {
    let plan = Plan::new(Scenario { seed, ..scenario.clone() }).unwrap();
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build().unwrap();
    let mut hasher = DefaultHasher::new();
    let report = pool.install(|| {
        simulate(Arc::new(plan), &mut |at, validator, observation| {
            hasher.write(&dalton_types::encode(&(at, validator, observation)));
        })
    });
    (report, hasher.finish())
}

#[test]
fn seed_replays_exactly_with_any_thread_count() {
    // From 32 validators on, each region is a shard of its own.
    for validator_count in [7, 34] {
        let scenario = read_scenario(Path::new("tests/scenarios/combined-attacks.toml"));
        let mut scenario = resize_cluster(scenario, validator_count);
        (scenario.network.loss_percent, scenario.network.reorder_percent) = (1.0, 1.0);
        scenario.network.uplink_mbit_per_s.insert("us-east".to_owned(), 100.0);
        let expected = record_run(&scenario, 1, 1);
        assert!(expected.0.certified_count > 0 && expected.0.view_change_count > 0);
        assert_eq!(record_run(&scenario, 1, 6), expected);
        assert_ne!(record_run(&scenario, 2, 6).1, expected.1);
    }
}
