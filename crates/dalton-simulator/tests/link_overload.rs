//! Commits of simulated validators during and after an overload of their links.

use std::sync::Arc;

use dalton_simulator::plan::Plan;
use dalton_simulator::report::{Guarantee, Report};
use dalton_simulator::scenario::Scenario;
use dalton_simulator::simulator::simulate;

/// The six links of each validator share 1 Mbit/s. The load is `burst_tx_per_s` for 1.5 s.
fn simulate_burst(burst_tx_per_s: u32, egress_queue_ms: u32, seed: u64) -> Report {
    let text = format!(
        "seed = {seed}
         warm_up_s = 3
         duration_s = 8
         validators = {{ count = 7, bandwidth_mbit_per_s = 1, egress_queue_ms = {egress_queue_ms} }}
         network.topology = 'reference'

         [load]
         tx_per_s = 20
         account_count = 20_000
         zipf_skew = 0
         overload_timeout_ms = 0
         segments = [{{ at_s = 1, tx_per_s = {burst_tx_per_s} }}, {{ at_s = 2.5, tx_per_s = 20 }}]"
    );
    simulate_text(&text)
}

fn simulate_text(text: &str) -> Report {
    let plan = Plan::new(Scenario::parse(text).unwrap()).unwrap();
    simulate(Arc::new(plan), &mut |_, _, _| {})
}

/// The proposals of 32 validators would take two thirds of a leader's uplink.
fn simulate_slow_cluster(tx_per_s: u32, faults: &str) -> Report {
    simulate_text(&format!(
        "warm_up_s = 1
         duration_s = 3
         validators = {{ count = 32, bandwidth_mbit_per_s = 6 }}
         network.topology = 'reference'
         load.tx_per_s = {tx_per_s}
         expect = {{ uncertified_count.max = 0, max_commit_gap_ms.max = 2000 }}
         {faults}"
    ))
}

#[test]
fn an_overload_of_the_links_of_many_validators_does_not_pause_commits() {
    let report = simulate_slow_cluster(2000, "");
    assert!(report.failures.is_empty() && report.violations.is_empty(), "{report}");
}

#[test]
fn failed_relays_and_a_failed_leader_on_slow_links_do_not_pause_commits() {
    let faults = "faults = [
        { at_s = 0.5, kind = 'pause', validators = [2, 3, 4, 5, 9, 10, 11, 13, 14], duration_s = 1 },
        { at_s = 2.5, kind = 'kill', validators = 'leader' },
    ]";
    let report = simulate_slow_cluster(100, faults);
    assert!(report.failures.is_empty() && report.violations.is_empty(), "{report}");
}

#[test]
fn a_burst_on_very_slow_links_does_not_pause_commits() {
    assert!(simulate_burst(20, 100, 1).max_commit_gap_ms.unwrap() <= 2000.0);
    let report = simulate_burst(7000, 100, 1);
    assert_eq!(report.failures, [""; 0]);
    let gap_ms = report.max_commit_gap_ms.unwrap();
    assert!(gap_ms <= 6000.0, "max_commit_gap_ms is {gap_ms}, which exceeds 6000");
    // This check also covers the time after the measured period, in which the backlog drains.
    assert!(!has_violation(&report, Guarantee::FairCapacity), "commits paused for over 2 s");
}

fn has_violation(report: &Report, guarantee: Guarantee) -> bool {
    report.violations.iter().any(|violation| violation.guarantee == guarantee)
}

/// Panics at the first of 48 seeds of the burst that violates `guarantee`.
fn assert_no_burst_seed_violates(guarantee: Guarantee, egress_queue_ms: u32) {
    let allowed = [Guarantee::FairCapacity, Guarantee::BoundedInfluence];
    for seed in 1..=48 {
        let report = simulate_burst(7000, egress_queue_ms, seed);
        let is_allowed = report.violations.iter().all(|it| allowed.contains(&it.guarantee));
        assert!(is_allowed, "seed {seed} has another violation: {:?}", report.violations);
        // The longest known pause is 4 s.
        let wait_ms = report.commit_wait_max_ms.unwrap();
        assert!(
            wait_ms <= 5000.0,
            "commit_wait_max_ms is {wait_ms} in seed {seed}, which exceeds 5000"
        );
        assert!(
            !has_violation(&report, guarantee),
            "seed {seed} violates {}",
            guarantee.get_name()
        );
    }
}

#[test]
#[should_panic(expected = "violates fair_capacity")]
fn known_issue_a_burst_on_very_slow_links_pauses_commits_in_some_seeds() {
    assert_no_burst_seed_violates(Guarantee::FairCapacity, 100);
}

#[test]
#[should_panic(expected = "violates bounded_influence")]
fn known_issue_a_burst_on_very_slow_links_skips_a_close_in_some_seeds() {
    assert_no_burst_seed_violates(Guarantee::BoundedInfluence, 100);
}

#[test]
#[should_panic(expected = "commits paused")]
fn known_issue_a_burst_on_very_slow_links_with_long_queues_stops_commits() {
    for seed in 1..=8 {
        let gap_ms = simulate_burst(7000, 400, seed).max_commit_gap_ms.unwrap_or(f64::INFINITY);
        assert!(gap_ms <= 10_000.0, "commits paused for {gap_ms} ms in seed {seed}");
    }
}

#[test]
#[should_panic(expected = "accepted transfers expired")]
fn known_issue_a_burst_on_very_slow_links_expires_accepted_transfers() {
    let Report { certified_count, expired_count, .. } = simulate_burst(7000, 100, 1);
    assert!(certified_count >= 1000, "certified_count is {certified_count}, which is below 1000");
    assert!(expired_count == 0, "{expired_count} accepted transfers expired");
}

#[test]
fn a_packet_limit_drops_the_excess_until_it_ends() {
    let count_delivered_per_s = |validators: &str, faults: &str| {
        let report = simulate_text(&format!(
            "duration_s = 2
             validators = {{ {validators} }}
             network.topology = 'reference'
             faults = [{faults}]"
        ));
        let delivered_share = 1.0 - report.resources.dropped_packet_percent.unwrap() / 100.0;
        report.resources.validator_sent_packets_per_s.unwrap() * delivered_share
    };
    let create_fault = |period| {
        format!("{{ kind = 'packet_limit', validators = 'all', packets_per_s = 100, {period} }}")
    };
    for delivered_per_s in [
        count_delivered_per_s("packets_per_s = 100", ""),
        count_delivered_per_s("packets_per_s = 9000", &create_fault("at_s = 0, duration_s = 2")),
    ] {
        assert!((70.0..=103.0).contains(&delivered_per_s), "{delivered_per_s}");
    }
    assert!(count_delivered_per_s("", &create_fault("at_s = -2, duration_s = 0.5")) > 150.0);
}
