use dalton_bft::testing::get_time;
use dalton_types::Digest;

use super::*;
use crate::testing::Harness;

/// Validator 0 of 7 flushes 20 KB of bids every 100 ms for a second. The links to the last `slow_count`
/// peers carry half of that.
fn load_links(slow_count: u16) -> (Harness, DeliveryMonitor) {
    load_links_with_bids(slow_count, 20_000)
}

fn load_links_with_bids(slow_count: u16, bid_bytes: u64) -> (Harness, DeliveryMonitor) {
    let (mut harness, mut monitor) = (Harness::new(7), DeliveryMonitor::default());
    for now_ms in (1000..=2000).step_by(100) {
        harness.set_time(now_ms);
        let env = &harness.env;
        for peer in 1..7 {
            let interval_ms = if peer >= 7 - slow_count { 200 } else { 100 };
            let Some(elapsed_ms) = now_ms.checked_sub(1000 + 5 * u64::from(peer)) else { continue };
            let age_ms = (elapsed_ms % interval_ms) as u16;
            let arrivals = vec![(get_time(1001 + elapsed_ms / interval_ms * 100), age_ms)];
            let receipt = BatchReceipt { arrivals, chunk_bytes: 0, sent_ms: get_time(now_ms) };
            monitor.handle_receipt(env, ValidatorIndex(peer), receipt, env.now.monotonic);
        }
        let (owner, flush_ms) = (ValidatorIndex(0), get_time(now_ms + 1));
        let id = BatchId { owner, flush_ms, size_bytes: 20_000, digest: Digest::ZERO };
        monitor.record_flush(env.now.monotonic, &id, bid_bytes);
    }
    monitor.update_limits(&harness.env, 0, 0);
    (harness, monitor)
}

fn can_admit((harness, monitor): &(Harness, DeliveryMonitor), lead_ms: Option<u64>) -> bool {
    let cutoff_ms = lead_ms.map(|lead_ms| harness.env.now.to_timestamp().add_ms(lead_ms));
    let limit = monitor.find_limit(&harness.env, 250, cutoff_ms, || None);
    limit.is_none_or(|limit| limit.free_bytes >= 250)
}

#[test]
fn slow_links_limit_transfers_only_if_they_lead_to_a_majority() {
    assert!(can_admit(&load_links(3), None));
    assert!(!can_admit(&load_links(4), None));
}

#[test]
fn a_bid_is_refused_only_if_at_most_f_stake_would_hold_it_at_the_close() {
    assert!(can_admit(&load_links(4), Some(500)));
    assert!(!can_admit(&load_links(5), Some(500)));
}

#[test]
fn admission_resumes_as_the_predicted_queue_drains() {
    let mut state = load_links(6);
    let admissions = [2000, 2700, 3500].map(|now_ms| {
        state.0.set_time(now_ms);
        [Some(2000), Some(300), None].map(|lead_ms| can_admit(&state, lead_ms))
    });
    assert_eq!(admissions, [[false; 3], [true, false, false], [true; 3]]);
    state.1.record_admission(state.0.env.now.monotonic, 20_000, false);
    assert!(!can_admit(&state, None));
}

#[test]
fn a_backlog_of_transfers_refuses_transfers_but_no_bid() {
    let state = load_links_with_bids(6, 1000);
    assert_eq!([Some(300), None].map(|lead_ms| can_admit(&state, lead_ms)), [true, false]);
}

#[test]
fn a_stopped_peer_counts_as_a_slow_link() {
    let mut state = load_links(3);
    state.0.env.peers.record_disconnection(ValidatorIndex(1));
    state.1.update_limits(&state.0.env, 0, 0);
    assert!(!can_admit(&state, None));
}
