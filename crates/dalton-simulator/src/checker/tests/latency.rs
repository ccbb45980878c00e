//! The latency figures, and the transactions that they leave out.

use super::*;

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
