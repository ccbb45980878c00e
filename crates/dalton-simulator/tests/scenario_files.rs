//! Makes each scenario file a test in the simulator. A file passes if no guarantee is violated and
//! its `[expect]` bounds hold, apart from its `expected_failures`, which must fail, and its
//! `intermittent_failures`, which may.
//!
//! | Test name | Scenario |
//! | --- | --- |
//! | `small::NAME` | `scenarios/tests/small/NAME.toml` |
//! | `resized::NAME` | The same with 64 validators |
//! | `resized_slow::NAME` | Instead of that, if the run is too expensive for CI |
//! | `short_blocks::NAME` | The same with 50 ms blocks, if it has a fault and the default interval |
//! | `shipped::NAME` | `scenarios/NAME.toml`, if it has expected failures, attacks cutoffs or is `leader-failure` |

mod common;
mod scenario_support;

use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use dalton_simulator::plan::Plan;
use dalton_simulator::report::{AttackFigures, Report};
use dalton_simulator::scenario::Scenario;
use dalton_simulator::simulator::simulate;
use libtest_mimic::{Arguments, Failed, Trial};

use self::common::{check_failures, list_failed_checks};
use self::scenario_support::{read_resized_scenario, read_scenario};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The simulator has at most one shard per region.
const SHARD_THREAD_COUNT: usize = 6;
/// At the reference load, each simulated second takes about 25 CPU seconds.
const LONG_SCENARIO_S: f64 = 15.0;
/// With 64 validators, each simulated second takes at least 3 CPU seconds.
const MAX_RESIZED_DURATION_S: f64 = 36.0;
/// Prefixes of the shorter scenarios whose traffic then takes many CPU minutes or gigabytes.
const SLOW_RESIZED_NAMES: [&str; 9] = [
    "bids-after-pause-on-slow-links",
    "catch-up-",
    "peak-transfer-burst",
    "cutoff-peak",
    "junk-votes",
    "network-uplink-collapse",
    "overload-links",
    "reconnection-with-backlog",
    "single-holder-dense-cutoffs",
];
/// These depend on an attack's success or on the order of the leaders, so only `[expect]` requires them.
const OPTIONAL_ATTACK_NAMES: [&str; 5] = [
    "attacked_cutoff_count",
    "withheld_cutoff_vote_count",
    "withheld_proposal_count",
    "omitted_bid_count",
    "future_vote_count",
];
/// Tests, each with an attack that occurs in only some seeds. They check further seeds until it does.
const INTERMITTENT_ATTACKS: [(&str, &str); 1] =
    [("short_blocks::chaos-successive-fetch-timeouts", "false_cutoff_report_count")];
/// An attack that occurs in a fifth of the seeds is missing from all with a probability under 1%.
const MAX_ATTACK_SEED_COUNT: u64 = 24;
/// Tests, each with a figure that a known issue leaves without a value. It must be null.
const NULL_FIGURES: [(&str, &str); 1] =
    [("resized_slow::overload-links-large-packets", "peak_committed_tx_per_s")];

fn list_scenarios(directory: &str) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.is_file()).collect()
}

fn check_failure_bounds(
    test_name: &str,
    scenario: &Scenario,
    report: &Report,
) -> Result<(), String> {
    for name in scenario.expected_failures.union(&scenario.intermittent_failures) {
        if scenario.expect.contains_key(name) && !scenario.failure_bounds.contains_key(name) {
            return Err(format!("{name} is a known failure, but not in [failure_bounds]"));
        }
    }
    let figures = serde_json::to_value(report).unwrap();
    for (name, bounds) in &scenario.failure_bounds {
        let range = bounds.min.unwrap_or(f64::MIN)..=bounds.max.unwrap_or(f64::MAX);
        if NULL_FIGURES.contains(&(test_name, name)) {
            if !figures[name].is_null() {
                return Err(format!("{name} is {}; update NULL_FIGURES", figures[name]));
            }
        } else if !figures[name].as_f64().is_some_and(|value| range.contains(&value)) {
            return Err(format!("{name} is {}; [failure_bounds] has {bounds:?}", figures[name]));
        }
    }
    Ok(())
}

/// A variant must not pass because an attack or an outage of the file as written did not occur.
fn check_faults_occurred(
    test_name: &str,
    original: &Report,
    variant: &Report,
) -> Result<(), String> {
    let attacks = serde_json::to_value(AttackFigures::default()).unwrap();
    let attack_names = attacks.as_object().unwrap().keys().map(String::as_str);
    let attack_names = attack_names.filter(|name| {
        !OPTIONAL_ATTACK_NAMES.contains(name) && !INTERMITTENT_ATTACKS.contains(&(test_name, name))
    });
    let figures = [original, variant].map(|report| serde_json::to_value(report).unwrap());
    for name in attack_names.chain(["injected_fault_count", "quorum_required_judged_count"]) {
        if figures.each_ref().map(|it| it[name].as_u64() > Some(0)) == [true, false] {
            return Err(format!("{name} is 0, but {} in the file as written", figures[0][name]));
        }
    }
    Ok(())
}

fn simulate_scenario(scenario: &Scenario) -> Result<Report, Failed> {
    let plan = Arc::new(Plan::new(scenario.clone())?);
    // In a shared pool, a thread that waits for a shard would start another whole scenario.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(SHARD_THREAD_COUNT).build()?;
    Ok(pool.install(|| simulate(plan, &mut |_, _, _| {})))
}

fn check_scenario(test_name: &str, original: &Scenario, scenario: &Scenario) -> Result<(), Failed> {
    let report = simulate_scenario(scenario)?;
    if scenario != original {
        check_faults_occurred(test_name, &simulate_scenario(original)?, &report)?;
    }
    check_report(test_name, scenario, &report)?;
    match INTERMITTENT_ATTACKS.iter().find(|(name, _)| *name == test_name) {
        Some((_, attack_name)) => {
            check_seeds_until_attack(test_name, scenario, report, attack_name)
        }
        None => Ok(()),
    }
}

fn check_report(test_name: &str, scenario: &Scenario, report: &Report) -> Result<(), Failed> {
    check_failure_bounds(test_name, scenario, report)
        .map_err(|error| format!("{error}\n{report}"))?;
    let intermittent = &list_failed_checks(report) & &scenario.intermittent_failures;
    let expected = &scenario.expected_failures | &intermittent;
    Ok(check_failures(std::slice::from_ref(report), &expected)?)
}

/// `report` is that of the scenario's own seed.
fn check_seeds_until_attack(
    test_name: &str,
    scenario: &Scenario,
    mut report: Report,
    attack_name: &str,
) -> Result<(), Failed> {
    while serde_json::to_value(&report.attacks)?[attack_name].is_null() {
        let seed = report.seed + 1;
        if seed == scenario.seed + MAX_ATTACK_SEED_COUNT {
            return Err(format!("{attack_name} is 0 in {MAX_ATTACK_SEED_COUNT} seeds").into());
        }
        report = simulate_scenario(&Scenario { seed, ..scenario.clone() })?;
        check_report(test_name, scenario, &report)?;
    }
    Ok(())
}

fn create_trial(group: &str, path: PathBuf, read_file: fn(&Path) -> Scenario) -> Trial {
    let name = format!("{group}::{}", path.file_stem().unwrap().display());
    Trial::test(name.clone(), move || {
        check_scenario(&name, &read_scenario(&path), &read_file(&path))
    })
}

fn is_slow_when_resized(path: &Path, scenario: &Scenario) -> bool {
    let name = path.file_stem().unwrap().to_string_lossy();
    scenario.warm_up_s + scenario.duration_s > MAX_RESIZED_DURATION_S
        || SLOW_RESIZED_NAMES.iter().any(|prefix| name.starts_with(prefix))
}

fn main() -> ExitCode {
    let mut trials = Vec::new();
    for path in list_scenarios("../../scenarios/tests/small") {
        trials.push(create_trial("small", path.clone(), read_scenario));
        let scenario = read_scenario(&path);
        let has_fault = !(scenario.faults.is_empty() && scenario.byzantine.is_empty());
        if has_fault && scenario.block_interval_ms == Scenario::default().block_interval_ms {
            let trial = create_trial("short_blocks", path.clone(), |path| {
                Scenario::parse_with_short_blocks(&fs::read_to_string(path).unwrap()).unwrap()
            });
            trials.push(trial.with_ignored_flag(true));
        }
        let group = if is_slow_when_resized(&path, &scenario) { "resized_slow" } else { "resized" };
        let resized = create_trial(group, path, |path| read_resized_scenario(path, 64));
        trials.push(resized.with_ignored_flag(true));
    }
    for path in list_scenarios("../../scenarios") {
        let scenario = read_scenario(&path);
        let is_tested = !scenario.expected_failures.is_empty()
            || scenario.expect.contains_key("attacked_cutoff_count")
            || path.ends_with("leader-failure.toml");
        if is_tested && scenario.chaos.is_none() {
            // The long ones take about three CPU hours together, and 13 GB each.
            let is_long = scenario.duration_s >= LONG_SCENARIO_S;
            trials.push(create_trial("shipped", path, read_scenario).with_ignored_flag(is_long));
        }
    }
    libtest_mimic::run(&Arguments::from_args(), trials).exit_code()
}
