//! The guarantees that assume nothing about timing.

use dalton_types::{Epoch, Phase, View, VoteTarget};

use super::*;
use crate::workload::{INITIAL_BALANCE_CENTS, Workload};

#[test]
fn correct_history_passes_with_exact_figures() {
    let report = History::new().assert_violations(&[]);
    assert_eq!((report.block_count, report.certified_count), (20, 2));
    assert_eq!(report.block_interval_mean_ms, Some(150.0));
    assert_eq!(report.max_commit_gap_ms, Some(150.0));
    assert_eq!((report.latency_p50_ms, report.latency_max_ms), (Some(200.0), Some(250.0)));
    assert_eq!((report.time_error_max_ms, report.recovery_max_ms), (Some(0.0), None));
    assert_eq!((report.missed_close_count, report.untimely_block_count), (0, 0));
}

#[test]
fn missed_or_null_expectation_fails_the_report() {
    let mut history = History::new();
    history.scenario += "\n[expect]\nblock_count = { min = 20, max = 20 }";
    assert!(history.create_report().is_success());
    history.scenario += "\nlatency_max_ms = { max = 249 }\nrecovery_max_ms = { max = 1 }";
    let expected = [
        "latency_max_ms is 250.00; expected at most 249",
        "recovery_max_ms is null; expected at most 1",
    ];
    assert_eq!(history.create_report().failures, expected);
}

#[test]
fn lost_block_violates_durability() {
    let mut history = History::new();
    history.stored_blocks.pop();
    history.assert_violations(&[Guarantee::Durability]);
}

#[test]
fn moved_transaction_or_changed_result_violates_durability() {
    let mut history = History::new();
    let entry = history.stored_blocks[19].1.pop().unwrap();
    history.stored_blocks[18].1.push(entry);
    history.assert_violations(&[Guarantee::Durability]);

    let mut history = History::new();
    history.stored_blocks[19].1[0].result = TransactionResult::InsufficientFunds;
    history.assert_violations(&[Guarantee::Durability]);
}

#[test]
fn rewritten_header_violates_durability() {
    let mut history = History::new();
    history.stored_blocks[19].0.state_changes_hash = Digest::hash_value("other");
    history.assert_violations(&[Guarantee::Durability]);
}

#[test]
fn conflicting_commit_violates_agreement_unless_a_byzantine_validator_reports_it() {
    let mut history = History::new();
    let conflict =
        CommitObservation { header_hash: Digest::ZERO, ..history.get_last_commit().clone() };
    history.observe(3200, BYZANTINE_VALIDATOR.0, Observation::Commit(conflict.clone()));
    history.assert_violations(&[]);
    history.observe(3200, 1, Observation::Commit(conflict));
    history.assert_violations(&[Guarantee::Agreement]);
}

#[test]
fn skipped_height_violates_agreement() {
    let mut history = History::new();
    history.get_last_commit().height = Height(22);
    history.assert_violations(&[Guarantee::Agreement]);
}

#[test]
fn repeated_time_violates_monotonic_time() {
    let mut history = History::new();
    history.commit_block(3150, Deviation { time_shift_ms: -150, ..Deviation::default() });
    let violations = history.create_report().violations;
    assert!(violations.iter().any(|entry| entry.guarantee == Guarantee::MonotonicTime));
}

#[test]
fn time_past_every_honest_timestamp_violates_honest_time_range() {
    for (time_shift_ms, expected) in [(2, &[][..]), (3, &[Guarantee::HonestTimeRange])] {
        let mut history = History::new();
        let deviation = Deviation { time_shift_ms, lateness_ms: [0, 1, 2], ..Deviation::default() };
        history.commit_block(3150, deviation);
        history.assert_violations(expected);
    }
}

#[test]
fn second_position_violates_at_most_once() {
    let mut history = History::new();
    history.commit_until(3150);
    history.stored_blocks[20].1 = history.stored_blocks[19].1.clone();
    history.assert_violations(&[Guarantee::AtMostOnce]);
}

#[test]
fn position_after_expiry_violates_at_most_once() {
    let mut history = History::new();
    history.certify(Purpose::Transfer, 2000, TransactionResult::Applied);
    history.assert_violations(&[Guarantee::AtMostOnce]);
}

#[test]
fn false_final_answer_violates_at_most_once() {
    for (outcome, expected) in [
        (Outcome::Unanswered, &[][..]),
        (Outcome::Expired, &[Guarantee::AtMostOnce]),
        (Outcome::Refused, &[Guarantee::AtMostOnce]),
    ] {
        let mut history = History::new();
        history.transactions[1].outcome = outcome;
        assert_eq!(history.assert_violations(expected).uncertified_count, 1);
    }
}

#[test]
fn batch_that_no_honest_validator_held_in_time_violates_no_backdating() {
    for (holder, delay_ms) in [(BYZANTINE_VALIDATOR, 0), (ValidatorIndex(0), 11)] {
        let mut history = History::new();
        for (at_ms, record) in &mut history.records {
            if let Record::Observation(validator, Observation::BatchArrival { clock_ms, .. }) =
                record
            {
                (*validator, *clock_ms) = (holder, clock_ms.add_ms(delay_ms));
                *at_ms += delay_ms;
            }
        }
        history.assert_violations(&[Guarantee::NoBackdating]);
    }
}

#[test]
fn backward_step_does_not_excuse_a_batch_in_a_block_that_closed_before_it() {
    let mut history = History::new();
    history.commit_block(3150, Deviation::default());
    for (at_ms, record) in &mut history.records {
        match record {
            Record::Observation(_, Observation::BatchArrival { clock_ms, .. }) if *at_ms > 3000 => {
                (*at_ms, *clock_ms) = (3160, GENESIS_TIME_MS.add_ms(3160));
            }
            Record::Observation(_, Observation::Commit(_)) if *at_ms > 3150 => *at_ms = 3500,
            _ => {}
        }
    }
    let close_ms = GENESIS_TIME_MS.add_ms(3300);
    let previous_close_ms = GENESIS_TIME_MS.add_ms(3150);
    let validator = ValidatorIndex(0);
    let reading = TimeReading { validator, previous_close_ms, close_ms, timestamp_ms: close_ms };
    history.observe(3400, 0, Observation::TimeVote { reading, read_at: get_time(3400) });
    history.assert_violations(&[Guarantee::NoBackdating]);
}

#[test]
fn new_block_without_a_connected_quorum_violates_quorum_required() {
    let validators = create_mask(&[0, 1]);
    let partition = LinkFault::Partition { validators, direction: Direction::Outbound };
    for event in [
        FaultEvent::Kill(validators),
        FaultEvent::Pause(validators),
        FaultEvent::AddLinkFault(partition),
    ] {
        let mut history = History::new();
        // The block that closed at 3,000 ms is still in flight.
        history.inject(3010, event);
        history.assert_violations(&[]);
        history.commit_until(3150);
        history.assert_violations(&[Guarantee::QuorumRequired]);
    }
}

#[test]
fn doubled_effect_violates_at_most_once() {
    let scenario = Scenario::parse("warm_up_s = 0\nduration_s = 1\n[load]\naccount_count = 2");
    let plan = Arc::new(Plan::new(scenario.unwrap()).unwrap());
    let requests: Vec<_> = Workload::new(plan.clone(), get_time(0)).collect();
    // Only the first payment to account 1 is applied, and all other transfers expire.
    let applied = requests.iter().position(|request| request.get_balance_change_cents(1) == 1);
    let mut history = History::new();
    let certified = history.transactions.pop().unwrap();
    for (change_cents, violation_count) in [(0, 1), (1, 0), (2, 1)] {
        let mut checker = Checker::new(plan.clone(), get_time(0), GENESIS_TIME_MS);
        for (index, request) in requests.iter().enumerate() {
            let (scheduled_at, client) = (request.send_at, request.client);
            let mut record = TransactionRecord { scheduled_at, client, ..certified };
            if Some(index) != applied {
                (record.key, record.outcome) = (TransactionId::ZERO.into(), Outcome::Expired);
            }
            checker.add_transaction(record);
        }
        for (header, entries) in &history.stored_blocks {
            checker.add_stored_block(header, entries);
        }
        checker.add_balance(1, INITIAL_BALANCE_CENTS + change_cents);
        let report = checker.finish(get_time(1000), Resources::default());
        assert_eq!(report.violations.len(), violation_count, "{report}");
        assert!(report.violations.iter().all(|entry| entry.guarantee == Guarantee::AtMostOnce));
    }
}

fn observe_vote(history: &mut History, validator: u16, phase: Phase, view: u64, hash_byte: u8) {
    let (view, header_hash) = (View(view), Digest([hash_byte; 32]));
    let target = VoteTarget { epoch: Epoch(0), view, height: Height(21), header_hash };
    history.observe(3200, validator, Observation::Vote { phase, target });
}

#[test]
fn conflicting_or_backward_honest_vote_violates_agreement() {
    for (view, hash_byte, expected) in [
        (2, 1, &[][..]),
        (3, 2, &[]),
        (2, 2, &[Guarantee::Agreement]),
        (1, 1, &[Guarantee::Agreement]),
    ] {
        let mut history = History::new();
        observe_vote(&mut history, 0, Phase::Prepare, 2, 1);
        observe_vote(&mut history, 0, Phase::Prepare, view, hash_byte);
        history.assert_violations(expected);
    }
}

#[test]
fn conflicting_commit_certificates_violate_agreement_without_any_commit() {
    let mut history = History::new();
    // With the Byzantine validator, two honest votes are a quorum.
    for (validator, view) in [(0, 1), (1, 1), (0, 2)] {
        observe_vote(&mut history, validator, Phase::Commit, view, view as u8);
    }
    history.assert_violations(&[]);
    observe_vote(&mut history, 2, Phase::Commit, 2, 2);
    history.assert_violations(&[Guarantee::Agreement]);
}
