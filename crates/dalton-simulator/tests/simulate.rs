//! Simulates scenarios with many seeds, and checks what a scenario file cannot express.

mod common;
mod scenario_support;

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hasher};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use dalton_simulator::history::Observation;
use dalton_simulator::plan::Plan;
use dalton_simulator::report::Report;
use dalton_simulator::scenario::Scenario;
use dalton_simulator::simulator::{ORIGIN, simulate};
use rayon::prelude::*;

use self::common::{check_failures, list_failed_checks};
use self::scenario_support::{read_resized_scenario, read_scenario};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[test]
fn chaos_passes_its_first_seeds() {
    check_seeds("../../scenarios/chaos.toml", 150);
}

#[test]
fn chaos_with_recovery_leaders_passes_its_first_seeds() {
    check_seeds("../../scenarios/chaos-recovery-leaders.toml", 16);
}

#[test]
fn chaos_with_sealing_passes_its_first_seeds() {
    check_seeds("../../scenarios/chaos-sealing.toml", 16);
}

/// View changes, epochs and restarts then occur while a job runs. The timing guarantees assume a
/// faster execution.
#[test]
fn chaos_with_slow_execution_violates_only_timing_guarantees() {
    let mut scenario = read_scenario(Path::new("../../scenarios/chaos.toml"));
    scenario.validators.max_execution_ms = 100.0;
    assert_only_allowed_failures(&simulate_seeds(&scenario, 0..12), &["recovery", "fair_capacity"]);
}

#[test]
#[should_panic(expected = "fails unconfirmed_honest_count")]
fn known_issue_bids_that_exceed_the_links_make_a_close_partial_in_some_seeds() {
    let allowed_checks = ["unconfirmed_honest_count", "timely_inclusion"];
    let maxima = [("unconfirmed_honest_count", 3.0), ("missed_bid_count", 1050.0)];
    assert_no_seed_fails(
        "../../scenarios/tests/small/bids-exceed-links.toml",
        &allowed_checks,
        &maxima,
    );
}

#[test]
fn a_restart_before_a_pinned_block_commits_passes_in_other_seeds() {
    let path = Path::new("../../scenarios/tests/small/restart-before-pinned-block-commits.toml");
    assert_only_allowed_failures(&simulate_seeds(&read_scenario(path), 1..5), &[]);
}

#[test]
#[should_panic(expected = "fails recovery")]
fn known_issue_a_byzantine_leader_slows_the_recovery_of_a_bare_quorum_in_some_seeds() {
    let maxima = [("recovery_net_max_ms", 3250.0)];
    assert_no_seed_fails(
        "../../scenarios/tests/small/chaos-seed-9200231.toml",
        &["recovery"],
        &maxima,
    );
}

#[test]
fn two_one_way_cuts_at_an_honest_leader_pause_commits_for_under_2_s_in_other_seeds() {
    let scenario =
        read_scenario(Path::new("../../scenarios/tests/small/leader-with-one-way-cuts.toml"));
    assert_only_allowed_failures(&simulate_seeds(&scenario, 2..22), &[]);
}

#[test]
#[should_panic(expected = "fails recovery")]
fn known_issue_random_faults_delay_a_recovery_in_some_seeds() {
    let seeds = [410_000_034, 410_000_054, 410_000_164];
    let maxima = [("recovery_net_max_ms", 2550.0), ("violation_count", 1.0)];
    assert_chaos_seeds_pass(&seeds, "recovery", &maxima);
}

/// Most links gain 241 ms during the outage, and the next leader is silent.
#[test]
#[should_panic(expected = "fails recovery")]
fn known_issue_a_silent_leader_keeps_its_view_for_2_s_after_the_link_delay_rises() {
    let maxima = [("recovery_net_max_ms", 3250.0), ("violation_count", 1.0)];
    assert_chaos_seeds_pass(&[640_001_953], "recovery", &maxima);
}

/// The seed has no liar. Its links lose 1% of their packets in bursts.
#[test]
#[should_panic(expected = "fails fair_capacity")]
fn known_issue_view_requests_on_lossy_links_delay_the_first_commit() {
    let maxima = [("commit_wait_max_ms", 2850.0), ("violation_count", 1.0)];
    assert_chaos_seeds_pass(&[640_002_825], "fair_capacity", &maxima);
}

/// All validators restart 8 s before a cutoff, and their log syncs then take 1.9 s.
#[test]
#[should_panic(expected = "fails timely_inclusion")]
fn known_issue_restarted_validators_with_stalled_disks_refuse_timely_bids() {
    let maxima = [("missed_bid_count", 14.0), ("missed_accepted_bid_count", 10.0)];
    assert_chaos_seeds_pass(&[640_004_423], "timely_inclusion", &maxima);
}

/// Log syncs take 1.3 s, and the stakes change during the recovery.
#[test]
fn a_recovery_with_slow_disks_and_a_stake_change_meets_its_limit() {
    assert_only_allowed_failures(&simulate_chaos_seeds(&[640_000_811]), &[]);
}

/// Validators cast cutoff votes for an auction that only a discarded block has created.
#[test]
fn cutoff_votes_for_an_uncreated_auction_are_no_skipped_close() {
    assert_only_allowed_failures(&simulate_chaos_seeds(&[640_002_573]), &[]);
}

fn simulate_chaos_seeds(seeds: &[u64]) -> Vec<Report> {
    let scenario = read_scenario(Path::new("../../scenarios/chaos.toml"));
    seeds.iter().flat_map(|&seed| simulate_seeds(&scenario, seed..seed + 1)).collect()
}

fn assert_chaos_seeds_pass(seeds: &[u64], check: &str, maxima: &[(&str, f64)]) {
    assert_no_report_fails(&simulate_chaos_seeds(seeds), &[check], maxima);
}

/// Panics with "fails `allowed_checks[0]`" only if no check outside `allowed_checks` fails, and no failing
/// report exceeds `maxima`. Those bound the size of the known issue, by report field. Each is the largest
/// measured or documented value plus about 25%, or plus 2 for a small count other than `violation_count`.
fn assert_no_report_fails(reports: &[Report], allowed_checks: &[&str], maxima: &[(&str, f64)]) {
    assert_only_allowed_failures(reports, allowed_checks);
    for report in reports.iter().filter(|report| !report.is_success()) {
        let (figures, seed) = (serde_json::to_value(report).unwrap(), report.seed);
        for &(name, max) in maxima {
            let value = &figures[name];
            println!("{name} is {value} in seed {seed}");
            let is_bounded = value.as_f64().is_some_and(|value| value <= max);
            assert!(is_bounded, "{name} is {value} in seed {seed}; expected at most {max}");
        }
    }
    let check = allowed_checks[0];
    for report in reports {
        assert!(!list_failed_checks(report).contains(check), "seed {} fails {check}", report.seed);
    }
}

/// `recovery_max_ms` includes the time for which a further fault restarts the limit of `recovery`.
#[test]
fn successive_fetch_timeouts_delay_no_recovery_in_other_seeds() {
    let scenario = read_scenario(Path::new(
        "../../scenarios/tests/small/chaos-successive-fetch-timeouts.toml",
    ));
    assert_only_allowed_failures(&simulate_seeds(&scenario, 45..57), &["recovery_max_ms"]);
}

/// Panics at the first of 48 seeds that fails `allowed_checks[0]`. At a failure rate of 10%, all of
/// them pass with a probability under 1%.
fn assert_no_seed_fails(path: &str, allowed_checks: &[&str], maxima: &[(&str, f64)]) {
    assert_no_scenario_seed_fails(&read_scenario(Path::new(path)), allowed_checks, maxima);
}

fn assert_no_scenario_seed_fails(
    scenario: &Scenario,
    allowed_checks: &[&str],
    maxima: &[(&str, f64)],
) {
    for seed in 1..=48 {
        assert_no_report_fails(&simulate_seeds(scenario, seed..seed + 1), allowed_checks, maxima);
    }
}

#[test]
#[should_panic(expected = "fails view_change_count")]
fn known_issue_liars_change_views_of_short_blocks_in_some_seeds() {
    let text = include_str!("../../../scenarios/tests/small/single-holder-batches.toml");
    let scenario = Scenario::parse_with_short_blocks(text).unwrap();
    let maxima = [("view_change_count", 6.0), ("commit_wait_max_ms", 2850.0)];
    assert_no_scenario_seed_fails(&scenario, &["view_change_count", "max_commit_gap_ms"], &maxima);
}

#[test]
#[should_panic(expected = "fails view_change_count")]
fn known_issue_liars_and_lossy_validators_replace_an_honest_leader_in_some_seeds() {
    let path = Path::new("../../scenarios/tests/small/lossy-leader-link-six-regions.toml");
    let maxima = [("view_change_count", 4.0)];
    assert_no_scenario_seed_fails(
        &read_resized_scenario(path, 16),
        &["view_change_count"],
        &maxima,
    );
}

#[test]
#[should_panic(expected = "fails fair_capacity")]
fn known_issue_bursts_of_loss_pause_the_commits_of_a_bare_quorum_in_some_seeds() {
    let allowed_checks = ["fair_capacity", "max_commit_gap_ms"];
    let maxima = [("commit_wait_max_ms", 3850.0)];
    assert_no_seed_fails(
        "../../scenarios/tests/small/bare-quorum-loss-bursts.toml",
        &allowed_checks,
        &maxima,
    );
}

#[test]
#[should_panic(expected = "fails fair_capacity")]
fn known_issue_loss_of_half_the_packets_pauses_the_commits_of_short_blocks_in_some_seeds() {
    let text = include_str!("../../../scenarios/tests/small/backlog-after-heavy-loss.toml");
    let scenario = Scenario::parse_with_short_blocks(text).unwrap();
    let maxima = [("commit_wait_max_ms", 5000.0)];
    assert_no_scenario_seed_fails(&scenario, &["fair_capacity"], &maxima);
}

#[test]
#[should_panic(expected = "fails recovery")]
fn known_issue_slow_lossy_links_delay_the_recovery_from_a_partition_in_some_seeds() {
    let maxima = [("recovery_net_max_ms", 3250.0)];
    assert_no_seed_fails(
        "../../scenarios/tests/stalls/slow-lossy-links.toml",
        &["recovery"],
        &maxima,
    );
}

#[test]
#[should_panic(expected = "fails recovery")]
fn known_issue_a_liar_slows_the_recovery_from_an_outage_at_final_cutoffs_in_some_seeds() {
    let maxima = [("recovery_net_max_ms", 3450.0), ("violation_count", 1.0)];
    assert_no_seed_fails(
        "../../scenarios/tests/stalls/liar-after-outage-at-final-cutoffs.toml",
        &["recovery"],
        &maxima,
    );
}

#[test]
#[should_panic(expected = "fails recovery")]
fn known_issue_withheld_time_votes_slow_the_recovery_from_an_outage_in_some_seeds() {
    let path = "../../scenarios/tests/stalls/liars-withhold-time-votes-after-outage.toml";
    let maxima = [("recovery_net_max_ms", 2650.0), ("violation_count", 1.0)];
    assert_no_seed_fails(path, &["recovery"], &maxima);
}

#[test]
fn timely_bids_count_although_silent_leaders_delay_the_creation_past_its_cutoff() {
    let scenario =
        read_scenario(Path::new("../../scenarios/tests/stalls/silent-leaders-delay-creation.toml"));
    assert_only_allowed_failures(&simulate_seeds(&scenario, 1..7), &[]);
}

#[test]
fn a_bid_counts_if_a_partition_leaves_its_validators_too_little_stake_for_a_block() {
    let scenario =
        read_scenario(Path::new("../../scenarios/tests/stalls/bid-in-one-half-of-six.toml"));
    assert_only_allowed_failures(&simulate_seeds(&scenario, 1..5), &[]);
}

#[test]
#[should_panic(expected = "fails missed_accepted_bid_count")]
fn known_issue_a_partition_into_three_groups_makes_an_accepted_bid_late() {
    let path = "../../scenarios/tests/stalls/bid-in-one-of-three-groups.toml";
    let check = "missed_accepted_bid_count";
    assert_no_seed_fails(path, &[check], &[(check, 1.0)]);
}

#[test]
#[should_panic(expected = "fails extension_count")]
fn known_issue_an_auction_whose_creation_is_in_flight_at_a_shared_cutoff_is_not_extended() {
    let path = "../../scenarios/tests/stalls/creation-in-flight-at-shared-cutoff.toml";
    assert_no_seed_fails(path, &["extension_count"], &[]);
}

/// A cheaper run with the failure of `resized_slow::bids-after-pause-on-slow-links`.
#[test]
#[should_panic(expected = "fails fair_capacity")]
fn known_issue_bids_for_dense_cutoffs_on_full_links_pause_commits() {
    let path = Path::new("../../scenarios/tests/small/bids-after-pause-on-slow-links.toml");
    let mut scenario = read_resized_scenario(path, 16);
    scenario.validators.bandwidth_mbit_per_s = Some(8.0);
    (scenario.duration_s, scenario.load.expiry_ms) = (7.0, 10_000);
    let known_failures = &scenario.expected_failures | &scenario.intermittent_failures;
    let other_checks = known_failures.iter().map(String::as_str);
    let allowed_checks = Vec::from_iter(["fair_capacity"].into_iter().chain(other_checks));
    let maxima = [
        ("commit_wait_max_ms", 12_500.0),
        ("missed_accepted_bid_count", 2300.0),
        ("uncertified_count", 8150.0),
    ];
    assert_no_scenario_seed_fails(&scenario, &allowed_checks, &maxima);
}

#[test]
#[should_panic(expected = "fails median_accuracy")]
fn known_issue_a_one_way_partition_dates_a_pinned_block_early_in_some_seeds() {
    let path = "../../scenarios/tests/stalls/one-way-partition-at-pinned-close.toml";
    let maxima = [("time_error_max_ms", 4150.0), ("violation_count", 1.0)];
    assert_no_seed_fails(path, &["median_accuracy"], &maxima);
}

/// The region's uplink carries a third of its load.
#[test]
#[should_panic(expected = "fails fair_capacity")]
fn known_issue_a_full_uplink_of_a_region_pauses_commits_in_some_seeds() {
    let mut scenario =
        read_scenario(Path::new("../../scenarios/tests/small/network-uplink-limit.toml"));
    scenario.network.uplink_mbit_per_s.insert("us-east".to_owned(), 4.0);
    let allowed_checks = ["fair_capacity", "latency_p99_ms", "view_change_count"];
    let maxima =
        [("commit_wait_max_ms", 3800.0), ("latency_p99_ms", 2200.0), ("view_change_count", 4.0)];
    assert_no_scenario_seed_fails(&scenario, &allowed_checks, &maxima);
}

#[test]
#[should_panic(expected = "fails fair_capacity")]
fn known_issue_a_catch_up_on_loaded_links_pauses_commits_for_over_2_s_in_some_seeds() {
    let path = "../../scenarios/tests/small/catch-up-spare-bandwidth-4-mbit.toml";
    let maxima = [("commit_wait_max_ms", 2800.0)];
    assert_no_seed_fails(path, &["fair_capacity", "max_commit_gap_ms"], &maxima);
}

#[test]
fn saturated_links_confirm_every_validator_in_other_seeds() {
    let scenario = read_scenario(Path::new("../../scenarios/tests/small/saturated-links.toml"));
    assert_only_allowed_failures(&simulate_seeds(&scenario, 2..23), &[]);
}

#[test]
#[should_panic(expected = "commits paused")]
fn known_issue_a_catch_up_on_loaded_links_pauses_commits_in_some_seeds() {
    let scenario = read_scenario(Path::new(
        "../../scenarios/tests/small/catch-up-spare-bandwidth-4-mbit.toml",
    ));
    let reports = simulate_seeds(&scenario, 2..14);
    let liveness_checks = ["fair_capacity", "max_commit_gap_ms", "uncertified_count"];
    assert_only_allowed_failures(&reports, &liveness_checks);
    // Without a catch-up, commits pause for longer than the 3 s in which validator 2 is down.
    let gaps_ms = check_commit_gaps(&reports, 3000.0, 6500.0);
    assert!(gaps_ms.iter().all(|&gap_ms| gap_ms <= 1000.0), "commits paused for {gaps_ms:?} ms");
}

#[test]
fn a_distant_validator_restores_the_quorum_after_slow_links_in_other_seeds() {
    let path = Path::new(
        "../../scenarios/tests/small/quorum-needs-distant-validator-after-slow-links.toml",
    );
    let reports = simulate_seeds(&read_scenario(path), 101..104);
    assert_only_allowed_failures(&reports, &[]);
}

#[test]
fn a_backlog_with_hidden_batches_drains_in_other_seeds() {
    let scenario =
        read_scenario(Path::new("../../scenarios/tests/small/hidden-batches-in-backlog.toml"));
    assert_only_allowed_failures(&simulate_seeds(&scenario, 4..19), &[]);
}

#[test]
fn a_cutoff_with_one_distant_holder_commits_in_other_seeds() {
    let scenario =
        read_scenario(Path::new("../../scenarios/tests/small/single-holder-distant-cutoff.toml"));
    assert_only_allowed_failures(&simulate_seeds(&scenario, 4..15), &[]);
}

#[test]
fn failures_without_a_quorum_do_not_lengthen_the_views_of_later_byzantine_leaders() {
    let scenario = read_scenario(Path::new("../../scenarios/chaos.toml"));
    let reports = simulate_seeds(&scenario, 900_016..900_017);
    assert_only_allowed_failures(&reports, &[]);
    let recovery_ms = reports[0].recovery_max_ms.unwrap();
    assert!(recovery_ms <= 5000.0, "the recovery took {recovery_ms} ms");
}

#[test]
#[should_panic(expected = "transfers took")]
fn known_issue_briefly_congested_links_delay_transfers_in_some_seeds() {
    let scenario =
        read_scenario(Path::new("../../scenarios/tests/small/repaired-links-before-cutoff.toml"));
    let reports = simulate_seeds(&scenario, 95..115);
    assert_only_allowed_failures(&reports, &["latency_max_ms"]);
    let max_ms = reports.iter().map(|report| report.latency_max_ms.unwrap()).fold(0.0, f64::max);
    // A transfer that is held until the cutoff takes at least 2.8 s.
    assert!(max_ms <= 2000.0, "latency_max_ms is {max_ms}, which exceeds 2000");
    assert!(max_ms <= 1000.0, "transfers took up to {max_ms} ms");
}

#[test]
fn loss_of_half_the_packets_pauses_commits_in_no_seed() {
    let scenario =
        read_scenario(Path::new("../../scenarios/tests/small/backlog-after-heavy-loss.toml"));
    let reports = simulate_seeds(&scenario, 2..14);
    assert_only_allowed_failures(&reports, &[]);
    check_commit_gaps(&reports, 2000.0, 2000.0);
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
}

/// The clients leave a censored validator, so the scenario's latencies do not show this.
#[test]
fn no_batch_is_censored_with_the_votes_of_a_validator_that_its_owner_cannot_reach() {
    let scenario =
        read_scenario(Path::new("../../scenarios/tests/small/censorship-with-delayed-link.toml"));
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

/// At 20% loss, a voter often keeps up with the blocks because its own votes keep them small.
#[test]
fn lossy_voters_enable_no_lasting_censorship_with_short_blocks() {
    let mut scenario =
        read_scenario(Path::new("../../scenarios/tests/small/censorship-with-lossy-voters.toml"));
    (scenario.block_interval_ms, scenario.warm_up_s, scenario.duration_s) = (50, 2.0, 11.0);
    let fault = "at_s = 1, duration_s = 9, kind = 'packet_loss', loss_percent = 20";
    let text = format!("faults = [{{ {fault}, validators.range = [10, 12] }}]");
    scenario.faults = Scenario::parse(&text).unwrap().faults;
    let reports = simulate_seeds(&scenario, 1..7);
    assert_only_allowed_failures(&reports, &["latency_p99_ms"]);
    let p99s_ms: Vec<_> = reports.iter().map(|report| report.latency_p99_ms.unwrap()).collect();
    assert!(p99s_ms.iter().all(|&p99_ms| p99_ms <= 3000.0), "latency_p99_ms is {p99s_ms:?}");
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
        let path = Path::new("../../scenarios/tests/small/combined-attacks.toml");
        let mut scenario = read_resized_scenario(path, validator_count);
        (scenario.network.loss_percent, scenario.network.reorder_percent) = (1.0, 1.0);
        scenario.network.uplink_mbit_per_s.insert("us-east".to_owned(), 100.0);
        let expected = record_run(&scenario, 1, 1);
        assert!(expected.0.certified_count > 0 && expected.0.view_change_count > 0);
        assert_eq!(record_run(&scenario, 1, 6), expected);
        assert_ne!(record_run(&scenario, 2, 6).1, expected.1);
    }
}

#[test]
fn a_peak_of_bids_counts_beside_transfers_behind_short_interface_queues() {
    let scenario =
        read_scenario(Path::new("../../scenarios/tests/peaks/short-queue-with-transfers.toml"));
    assert_only_allowed_failures(&simulate_seeds(&scenario, 1..2), &[]);
}

/// The new bids alone take up to all of an interface's rate.
#[test]
fn a_peak_of_bids_counts_behind_short_interface_queues() {
    let scenario = read_scenario(Path::new("../../scenarios/tests/peaks/short-queue.toml"));
    assert_only_allowed_failures(&simulate_seeds(&scenario, 1..2), &[]);
}

#[test]
fn bids_that_fill_an_interface_with_a_short_queue_count_in_other_seeds() {
    let scenario = read_scenario(Path::new("../../scenarios/tests/peaks/short-queue.toml"));
    assert_only_allowed_failures(&simulate_seeds(&scenario, 2..49), &[]);
}

#[test]
fn a_peak_of_bids_counts_after_the_loss_of_referenced_chunks() {
    let scenario =
        read_scenario(Path::new("../../scenarios/tests/peaks/loss-before-bid-slots.toml"));
    assert_only_allowed_failures(&simulate_seeds(&scenario, 1..4), &[]);
}

#[test]
#[should_panic(expected = "fails missed_accepted_bid_count")]
fn known_issue_accepted_bids_that_exceed_an_interface_with_a_short_queue_are_late() {
    let allowed_checks = ["missed_accepted_bid_count", "timely_inclusion"];
    let maxima = [("missed_accepted_bid_count", 90.0)];
    assert_no_seed_fails(
        "../../scenarios/tests/peaks/exceeded-short-queue.toml",
        &allowed_checks,
        &maxima,
    );
}

#[test]
fn the_first_peak_of_bids_on_distant_links_confirms_every_validator() {
    let scenario = read_scenario(Path::new("../../scenarios/tests/peaks/first-peak.toml"));
    assert_only_allowed_failures(&simulate_seeds(&scenario, 1..2), &[]);
}

#[test]
fn a_backlog_of_short_blocks_with_hidden_batches_drains_in_other_seeds() {
    let text =
        std::fs::read_to_string("../../scenarios/tests/small/hidden-batches-in-backlog.toml")
            .unwrap();
    let scenario = Scenario::parse_with_short_blocks(&text).unwrap();
    assert_only_allowed_failures(&simulate_seeds(&scenario, 8..13), &[]);
}

/// The client of one region lists a Byzantine validator first, and sometimes draws two more.
#[test]
#[should_panic(expected = "bids that no honest validator accepted are late")]
fn known_issue_a_bid_is_late_if_its_three_recipients_are_byzantine() {
    let path = Path::new("../../scenarios/tests/small/cutoff-attack-slow-clock.toml");
    let mut scenario = read_resized_scenario(path, 22);
    scenario.load.connection_count = None;
    let report = &simulate_seeds(&scenario, 1..2)[0];
    assert!(report.violations.is_empty() && report.missed_accepted_bid_count == 0, "{report}");
    let late_count = report.missed_bid_count.unwrap();
    assert!(late_count == 0, "{late_count} bids that no honest validator accepted are late");
}

const CPU_MODEL_PATH: &str = "../../scenarios/tests/peaks/cpu-model.toml";

#[test]
fn cpu_model_bounds_the_protocol_thread_in_a_peak_of_bids() {
    let scenario = read_scenario(Path::new(CPU_MODEL_PATH));
    assert_only_allowed_failures(&simulate_seeds(&scenario, 1..2), &[]);
}

/// 10,000 signatures per second take over 0.1 cores at a slowdown of 1.
#[test]
fn cpu_model_delays_commits_once_the_work_exceeds_the_cores() {
    let measure_latency_ms = |cpu_slowdown: u32, core_count: u32| {
        let text = format!(
            "warm_up_s = 0
             duration_s = 2
             validators = {{ cpu_slowdown = {cpu_slowdown}, cores_per_validator = {core_count} }}
             load = {{ tx_per_s = 10_000, account_count = 10_000, zipf_skew = 0 }}"
        );
        let report = simulate_seeds(&Scenario::parse(&text).unwrap(), 1..2).remove(0);
        let used_cores = report.resources.validator_cpu_cores.unwrap();
        assert!((0.1..=core_count.into()).contains(&used_cores), "{report}");
        report.latency_p99_ms.unwrap()
    };
    let latencies_ms = [(1, 1), (5, 8), (5, 1)].map(|it| measure_latency_ms(it.0, it.1));
    assert!(latencies_ms[0] < 300.0 && latencies_ms[1] < 400.0, "{latencies_ms:?}");
    assert!(latencies_ms[2] > 2.0 * latencies_ms[1], "{latencies_ms:?}");
}

#[test]
fn cpu_model_replays_exactly_with_any_thread_count() {
    let path = Path::new("../../scenarios/tests/small/combined-attacks.toml");
    let mut scenario = read_resized_scenario(path, 34);
    (scenario.validators.cpu_slowdown, scenario.network.loss_percent) = (1.5, 1.0);
    let expected = record_run(&scenario, 1, 1);
    assert!(expected.0.certified_count > 0);
    assert!(expected.0.resources.protocol_busy_max_percent > Some(0.0));
    assert_eq!(record_run(&scenario, 1, 6), expected);
}

#[test]
fn cpu_model_passes_the_first_seeds_of_chaos() {
    let mut scenario = read_scenario(Path::new("../../scenarios/chaos.toml"));
    scenario.validators.cpu_slowdown = 1.0;
    assert_only_allowed_failures(&simulate_seeds(&scenario, 0..12), &[]);
}
