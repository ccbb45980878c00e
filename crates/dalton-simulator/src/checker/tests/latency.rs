//! The latency figures, and the transactions that they leave out.

use super::*;
use crate::checker::propagation_limit::compute_propagation_limit;

/// Adds transactions that are sent at `sent_ms` and certified `latency_ms` later.
fn add_transactions(
    history: &mut History,
    purpose: Purpose,
    count: usize,
    sent_ms: u64,
    latency_ms: u64,
) {
    for _ in 0..count {
        let index = history.certify(purpose, sent_ms, TransactionResult::BidInTime);
        history.transactions[index].finished_at = get_time(sent_ms + latency_ms);
    }
}

#[test]
fn tail_figures_show_a_slow_second_that_the_overall_p99_hides() {
    let (mut history, bid) = (History::new(), Purpose::Bid { auction: 0 });
    add_transactions(&mut history, bid, 992, 2500, 300);
    add_transactions(&mut history, bid, 1, 2600, 5000);
    add_transactions(&mut history, bid, 2, CUTOFF_MS - 1001, 900);
    add_transactions(&mut history, bid, 3, CUTOFF_MS - 1000, 700);
    let report = history.assert_violations(&[]);
    assert_eq!((report.latency_p99_ms, report.latency_p999_ms), (Some(300.0), Some(900.0)));
    assert_eq!(report.worst_second_latency_p99_ms, Some(900.0));
    assert_eq!(
        (report.bid_latency_p99_ms, report.bid_uncertified_percent),
        (Some(700.0), Some(0.0))
    );
}

#[test]
fn latency_bound_fails_unless_the_uncertified_share_is_zero_or_bounded() {
    let mut history = History::new();
    history.scenario += "\n[expect]\nlatency_p99_ms.max = 300";
    assert!(history.create_report().is_success());
    for body_hash in [Digest([1; 32]), Digest([2; 32])] {
        let key = TransactionId::new(GENESIS_TIME_MS, body_hash).into();
        history.transactions.push(TransactionRecord {
            key,
            outcome: Outcome::Refused,
            ..history.transactions[1]
        });
    }
    let report = history.create_report();
    assert!(report.failures[0].starts_with("uncertified_percent is 50.0"), "{report}");
    history.scenario += "\nuncertified_percent.max = 50";
    assert!(history.create_report().is_success());
}

#[test]
fn the_worst_client_shows_slow_bids_that_the_overall_p99_hides() {
    let (mut history, bid) = (History::new(), Purpose::Bid { auction: 0 });
    add_transactions(&mut history, bid, 200, CUTOFF_MS - 900, 300);
    add_transactions(&mut history, bid, 1, CUTOFF_MS - 900, 800);
    history.transactions.last_mut().unwrap().client = 1;
    let report = history.assert_violations(&[]);
    assert_eq!(report.bid_latency_p99_ms, Some(300.0));
    assert_eq!(report.worst_client_bid_latency_p99_ms, Some(800.0));
}

#[test]
fn the_time_tables_name_the_last_validator_and_separate_the_cutoff() {
    let mut history = History::new();
    history.commit_until(6000);
    for (at_ms, record) in &mut history.records {
        if let Record::Observation(ValidatorIndex(1), Observation::Commit(_)) = record {
            *at_ms += 30;
        }
    }
    let tables = history.assert_violations(&[]).time_tables;
    assert_eq!(tables.iter().map(|table| table.block_count).collect::<Vec<_>>(), [40, 13]);
    for table in tables {
        let [committed] = &table.phases[..] else { panic!("{table}") };
        assert_eq!(committed.median_block_ms, [100.0, 130.0, 130.0]);
        let [last] = table.last_validators[..] else { panic!("{table}") };
        assert_eq!((last.validator.0, last.block_count), (1, table.block_count));
    }
}

/// The expected values are from a separate model of the same messages.
#[test]
fn the_propagation_limit_matches_the_reference_topology() {
    let text = "validators.count = 64\nnetwork.topology = 'reference'";
    let plan = Plan::new(Scenario::parse(text).unwrap()).unwrap();
    let mut limit = compute_propagation_limit(&plan, plan.get_all(), ValidatorIndex(1)).unwrap();
    let latencies_ms = [0.5, 0.99].map(|it| limit.latencies_ms.find_quantile(it).unwrap());
    for (actual_ms, expected_ms) in latencies_ms.into_iter().zip([414.0, 539.0]) {
        assert!((actual_ms - expected_ms).abs() <= 2.0, "{latencies_ms:?}");
    }
    assert!(compute_propagation_limit(&plan, create_mask(&[0, 1]), ValidatorIndex(1)).is_none());
}
