//! `dalton-bench` on real validator processes.
//!
//! A busy machine can break a guarantee on timing, so these tests permit that, unless commits pause
//! for much longer than the machine stalled. The simulator's tests assert timing.

use std::fs;
use std::net::TcpListener;
use std::path::Path;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

const BASE_SCENARIO: &str = "warm_up_s = 0\nduration_s = 3\nsnapshot_interval_blocks = 8\n\
                             [load]\ntx_per_s = 300\nexpiry_ms = 100_000\n";
const TIMING_GUARANTEES: [&str; 5] =
    ["recovery", "timely_inclusion", "bounded_influence", "fair_capacity", "median_accuracy"];
/// The limit on a commit gap, beyond the longest stall and the longest sync.
const MAX_COMMIT_GAP_MS: f64 = 15_000.0;

fn create_command(directory: &Path, arguments: &[&str]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_dalton-bench"));
    command.current_dir(directory).args(arguments);
    command
}

/// Returns a directory with `scenario.toml` and an empty directory `data`.
fn create_directory(scenario: &str) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    fs::write(directory.path().join("scenario.toml"), scenario).unwrap();
    fs::create_dir(directory.path().join("data")).unwrap();
    directory
}

fn create_run_command(directory: &TempDir) -> Command {
    create_command(directory.path(), &["run", "scenario.toml", "--json", "--data-directory=data"])
}

fn count_data_entries(directory: &TempDir) -> usize {
    fs::read_dir(directory.path().join("data")).unwrap().count()
}

#[track_caller]
fn assert_exit_code(output: &Output, expected: i32) {
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|b| String::from_utf8_lossy(b));
    assert_eq!(output.status.code(), Some(expected), "{stdout}\n{stderr}");
}

/// Asserts that the run was safe and certified every transaction, and returns the report.
#[track_caller]
fn assert_all_certified(output: &Output) -> Value {
    let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
    let violations = report["violations"].as_array().cloned().unwrap_or_default();
    assert_exit_code(output, i32::from(!violations.is_empty()));
    for violation in violations {
        assert!(TIMING_GUARANTEES.iter().any(|&name| violation["guarantee"] == name), "{report:#}");
    }
    let [gap_ms, stall_ms, sync_ms] = ["max_commit_gap_ms", "stall_max_ms", "slow_sync_max_ms"]
        .map(|field| report[field].as_f64().unwrap_or(0.0));
    assert!(gap_ms <= MAX_COMMIT_GAP_MS + stall_ms + sync_ms, "{report:#}");
    assert_eq!(report["failures"], serde_json::json!([]), "{report:#}");
    assert_eq!(report["uncertified_count"], 0, "{report:#}");
    assert_eq!(report["failed_transfer_count"], 0, "{report:#}");
    assert!(report["certified_count"].as_u64().unwrap() > 700, "{report:#}");
    report
}

fn run_with_fault(fault: &str) -> Value {
    let directory = create_directory(&format!("{BASE_SCENARIO}[[faults]]\nat_s = 1.5\n{fault}"));
    let report = assert_all_certified(&create_run_command(&directory).output().unwrap());
    assert_eq!(count_data_entries(&directory), 0);
    report
}

fn wait_until(mut condition: impl FnMut() -> bool) {
    let started_at = Instant::now();
    while !condition() {
        assert!(started_at.elapsed() < Duration::from_secs(120), "the condition never held");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn killing_the_leader_loses_no_transaction() {
    run_with_fault("kind = 'kill'\nvalidators = 'leader'\nduration_s = 1");
}

#[test]
fn killing_every_validator_loses_no_transaction() {
    let report = run_with_fault("kind = 'kill'\nvalidators = 'all'\nduration_s = 0.3");
    assert!(report["recovery_max_ms"].is_number(), "{report:#}");
}

#[test]
fn partition_without_a_quorum_stops_commits_until_it_heals() {
    let report = run_with_fault("kind = 'partition'\nvalidators = [0, 1]\nduration_s = 1.2");
    assert!(report["recovery_max_ms"].is_number(), "{report:#}");
}

#[test]
fn packet_loss_and_a_behaviour_with_a_start_time_lose_no_transaction() {
    let report = run_with_fault(
        "kind = 'packet_loss'\nvalidators = [0]\nloss_percent = 5\nduration_s = 1\n[[byzantine]]\n\
         validators = [3]\nbehaviour = 'false_queue_delay'\nstart_s = 1",
    );
    assert!(report["false_queue_delay_count"].is_number(), "{report:#}");
}

#[test]
fn a_run_with_private_reads_settles_a_sealed_auction_and_shows_where_the_time_goes() {
    let directory = create_directory(&format!(
        "{}private_reads = true\n[[sealed_auctions]]\ncutoff_s = 12\nnotice_s = 8\nbidder_count = 4",
        BASE_SCENARIO.replace("duration_s = 3", "duration_s = 15")
    ));
    let output = create_run_command(&directory).arg("--keep-logs").output().unwrap();
    let report = assert_all_certified(&output);
    assert_eq!(report["settled_auction_count"], 1, "{report:#}");
    let run = fs::read_dir(directory.path().join("data")).unwrap().next().unwrap().unwrap();
    let config = fs::read_to_string(run.path().join("validator-0/config.toml")).unwrap();
    assert!(config.contains("read_access = \"private\""), "{config}");
    let table = &report["time_tables"][0];
    assert_eq!(table["phases"][5]["name"], "committed", "{table:#}");
    let mut rows = table["usage"].as_array().unwrap().iter();
    let protocol_row = rows.find(|row| row["name"] == "thread_protocol").unwrap();
    assert!(protocol_row["mean"].as_f64() > Some(0.0), "{table:#}");
}

#[test]
fn missed_expectation_exits_with_1() {
    let directory =
        create_directory("warm_up_s = 0\nduration_s = 0.5\n[expect]\nvalidator_count.min = 5");
    let output = create_run_command(&directory).output().unwrap();
    assert_exit_code(&output, 1);
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(
        report["failures"],
        serde_json::json!(["validator_count is 4; expected at least 5"])
    );
}

#[test]
fn scenario_that_exceeds_the_free_disk_is_refused() {
    let directory = create_directory("duration_s = 2e6\n[load]\ntx_per_s = 1e7");
    let output = create_run_command(&directory).output().unwrap();
    assert_exit_code(&output, 2);
    assert!(String::from_utf8_lossy(&output.stderr).contains("GB free"));
}

#[test]
fn interrupted_run_deletes_its_data() {
    let directory = create_directory("duration_s = 600\n[load]\ntx_per_s = 10");
    let child = create_run_command(&directory).stderr(Stdio::piped()).spawn().unwrap();
    wait_until(|| {
        let mut runs = fs::read_dir(directory.path().join("data")).unwrap();
        runs.any(|run| run.unwrap().path().join("validator-3/applied-fault-count").exists())
    });
    kill_process(Pid::from_child(&child), Signal::INT).unwrap();
    assert_exit_code(&child.wait_with_output().unwrap(), 2);
    assert_eq!(count_data_entries(&directory), 0);
}

struct NodeProcess(Child);

impl Drop for NodeProcess {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Linux routes all of 127.0.0.0/8 to loopback, so each validator gets an address of its own.
#[cfg(target_os = "linux")]
#[test]
fn load_and_check_run_against_validators_that_were_started_separately() {
    let directory = create_directory(BASE_SCENARIO);
    // No other test binds these addresses, and the held port makes them unique on this machine.
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let [high, low] = listener.local_addr().unwrap().port().to_be_bytes();
    let hosts: Vec<_> = (1..=4).map(|index| format!("127.{high}.{low}.{index}")).collect();
    let hosts = format!("--hosts={}", hosts.join(","));
    let run = |arguments: &[&str]| create_command(directory.path(), arguments).output().unwrap();
    assert_exit_code(&run(&["prepare", "scenario.toml", &hosts, "--output-directory=data"]), 0);
    let _nodes = [0, 1, 2, 3].map(|index| {
        let config_file = format!("data/validator-{index}/config.toml");
        let mut command = create_command(directory.path(), &["node", &config_file]);
        NodeProcess(command.stderr(Stdio::null()).spawn().unwrap())
    });
    assert_exit_code(&run(&["load", "data"]), 0);
    let report = assert_all_certified(&run(&["check", "data", "--json"]));
    assert!(report["validator_sent_mb_per_s"].as_f64() > Some(0.0), "{report:#}");
    assert_eq!(report["wide_area_sent_mb_per_s"], 0.0, "{report:#}");
}

#[test]
fn prepared_configs_name_no_loopback_address() {
    let directory = create_directory(BASE_SCENARIO);
    let arguments =
        ["prepare", "scenario.toml", "--hosts=a.test,b.test", "--output-directory=data"];
    assert_exit_code(&create_command(directory.path(), &arguments).output().unwrap(), 0);
    let config = fs::read_to_string(directory.path().join("data/validator-0/config.toml")).unwrap();
    assert!(config.contains("b.test:7103") && !config.contains("127.0.0.1"), "{config}");
}

#[test]
fn run_with_archives_reports_their_lag_and_the_disk_use() {
    let directory =
        create_directory(&format!("{BASE_SCENARIO}[archives]\ncount = 2\nwindow_ms = 500"));
    let report = assert_all_certified(&create_run_command(&directory).output().unwrap());
    for field in ["archive_lag_max_ms", "archive_unconfirmed_max_blocks", "validator_disk_max_mb"] {
        assert!(report[field].is_number(), "{field} is {}", report[field]);
    }
    assert_eq!(count_data_entries(&directory), 0);
}

/// The validators share one CPU. They refuse most of the bids, so not every run has a late accepted one.
#[cfg(target_os = "linux")]
#[test]
#[ignore = "saturates a CPU with real-time threads, and its outcome depends on the machine"]
#[should_panic(expected = "accepted bids are late")]
fn known_issue_last_second_bids_that_exhaust_the_cpu_are_late() {
    let directory = create_directory(
        "warm_up_s = 3
         validators.cpu_count = 1
         auctions = [{ cutoff_s = 6, notice_s = 8 }]

         [load]
         tx_per_s = 10
         account_count = 20_000
         zipf_skew = 0
         mix = [{ kind = 'bid' }]
         segments = [{ at_s = 5, tx_per_s = 30_000 }, { at_s = 6, tx_per_s = 0 }]",
    );
    for _ in 0..20 {
        let report = assert_all_certified(&create_run_command(&directory).output().unwrap());
        let late_count = report["missed_accepted_bid_count"].as_u64().unwrap();
        assert!(late_count == 0, "{late_count} accepted bids are late");
    }
}

/// Returns the reports of up to 12 runs of a file in `scenarios/`.
fn run_shipped_scenario(name: &str) -> impl Iterator<Item = Value> {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios").join(name);
    let directory = create_directory(&fs::read_to_string(path).unwrap());
    (0..12).map(move |_| {
        serde_json::from_slice(&create_run_command(&directory).output().unwrap().stdout).unwrap()
    })
}

#[test]
#[ignore = "needs --release and an idle host with 32 cores, which it saturates"]
#[should_panic(expected = "accepted bids are missed")]
fn known_issue_the_reference_load_on_one_host_misses_accepted_bids() {
    for report in run_shipped_scenario("cutoff-attack.toml") {
        assert_eq!(report["late_bids_counted"], 0, "{report:#}");
        let missed_count = report["missed_accepted_bid_count"].as_u64().unwrap();
        assert!(missed_count == 0, "{missed_count} accepted bids are missed");
    }
}

#[test]
#[ignore = "needs --release and an idle host with 32 cores"]
#[should_panic(expected = "bid_latency_p99_ms exceeds 700")]
fn known_issue_a_peak_on_one_host_exceeds_the_bid_latency_bound() {
    for report in run_shipped_scenario("cutoff-peak.toml") {
        assert_eq!(report["missed_accepted_bid_count"], 0, "{report:#}");
        let latency_ms = report["bid_latency_p99_ms"].as_f64().unwrap();
        assert!(latency_ms <= 700.0, "bid_latency_p99_ms exceeds 700: {latency_ms}");
    }
}
