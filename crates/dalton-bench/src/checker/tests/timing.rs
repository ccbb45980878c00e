//! The guarantees that hold under assumptions on clocks, delays or timeliness.

use super::*;

#[test]
fn wrong_time_violates_time_accuracy_only_with_accurate_sources() {
    let mut history = History::new();
    history.commit_block(3150, Deviation { clock_error_ms: 50, ..Deviation::default() });
    history.assert_violations(&[]);
    history.commit_block(3300, Deviation { clock_error_ms: 51, ..Deviation::default() });
    history.observe_source_error(3200, 20);
    let report = history.assert_violations(&[Guarantee::TimeAccuracy]);
    assert_eq!(report.time_error_max_ms, Some(51.0));
    history.observe_source_error(3200, 21);
    history.assert_violations(&[]);
}

#[test]
fn late_validator_ends_timeliness_and_widens_the_permitted_time() {
    let mut history = History::new();
    let deviation =
        Deviation { time_shift_ms: 80, lateness_ms: [0, 0, 80], ..Deviation::default() };
    history.commit_block(3150, deviation);
    let report = history.assert_violations(&[]);
    assert_eq!(report.untimely_block_count, 1);
    assert_eq!(report.leader_influence_p99_ms, Some(80.0));
    assert_eq!(report.close_spread_p99_ms, Some(80.0));
}

#[test]
fn time_moved_off_a_punctual_quorum_violates_bounded_influence() {
    let mut history = History::new();
    // With these stakes, validators 0 and 1 are a quorum.
    history.scenario += "\n[validators]\nstakes = [4, 4, 1, 1]";
    let deviation =
        Deviation { time_shift_ms: 30, lateness_ms: [0, 0, 30], ..Deviation::default() };
    history.commit_block(3150, deviation);
    history.assert_violations(&[Guarantee::BoundedInfluence]);
}

/// Returns a history whose quorum is restored at 10,000 ms, and commits at about `commit_ms`.
fn create_recovery(commit_ms: u64) -> History {
    let mut history = History::new();
    history.inject(3200, FaultEvent::Kill(create_mask(&[0, 1, 2, 3])));
    (0..3).for_each(|validator| history.observe(10_000, validator, Observation::Started));
    history.commit_block(commit_ms - COMMIT_LAG_MS, Deviation::default());
    history
}

#[test]
fn slow_resumption_violates_recovery() {
    let report = create_recovery(11_950).assert_violations(&[]);
    assert_eq!((report.recovery_max_ms, report.missed_close_count), (Some(1950.0), 58));
    create_recovery(12_100).assert_violations(&[Guarantee::Recovery]);
}

#[test]
fn byzantine_leader_or_stall_extends_the_recovery_limit_but_not_forever() {
    let view = Observation::ViewEntered {
        epoch: dalton_types::Epoch(0),
        view: View(2),
        leader: BYZANTINE_VALIDATOR,
    };
    for observation in [view, Observation::Stall { since: get_time(10_400) }] {
        for (commit_ms, expected) in [(12_100, &[][..]), (30_100, &[Guarantee::Recovery])] {
            let mut history = create_recovery(commit_ms);
            history.observe(10_500, 0, observation.clone());
            history.assert_violations(expected);
        }
    }
}

#[test]
fn slow_sync_that_ends_after_a_recovery_excuses_it_only_if_they_overlap() {
    for (since_ms, expected) in [(11_000, &[][..]), (12_100, &[Guarantee::Recovery])] {
        let mut history = create_recovery(12_100);
        history.observe(12_500, 0, Observation::SlowSync { since: get_time(since_ms) });
        history.assert_violations(expected);
    }
}

#[test]
fn slow_sync_of_a_validator_outside_the_quorum_excuses_no_recovery() {
    let mut history = History::new();
    // With these stakes, validators 0 and 1 are a quorum.
    history.scenario += "\n[validators]\nstakes = [4, 4, 1, 1]";
    history.inject(3200, FaultEvent::Pause(create_mask(&[2])));
    history.inject(3200, FaultEvent::Kill(create_mask(&[0, 1, 3])));
    (0..2).for_each(|validator| history.observe(10_000, validator, Observation::Started));
    history.commit_block(12_100 - COMMIT_LAG_MS, Deviation::default());
    history.inject(12_500, FaultEvent::Resume(create_mask(&[2])));
    history.observe(12_500, 2, Observation::SlowSync { since: get_time(3199) });
    history.assert_violations(&[Guarantee::Recovery]);
}

#[test]
fn halt_until_the_end_of_the_run_violates_recovery() {
    let mut history = History::new();
    history.observe_source_error(25_000, 0);
    let report = history.assert_violations(&[Guarantee::Recovery]);
    assert_eq!(report.max_commit_gap_ms, Some(21_900.0));
}

/// Returns a history in which a probe bid with `lead_ms` is late.
fn create_late_bid(lead_ms: i32) -> History {
    let mut history = History::new();
    history.commit_until(4500);
    history.add_probe(300, TransactionResult::BidInTime);
    history.add_probe(50, TransactionResult::BidInTime);
    history.commit_until(4650);
    history.add_probe(lead_ms, TransactionResult::BidLate);
    history
}

#[test]
fn late_bid_accepted_by_the_safe_lead_violates_timely_inclusion() {
    let report = create_late_bid(80).assert_violations(&[]);
    assert_eq!((report.safe_lead_ms, report.late_bids_counted), (Some(300.0), Some(0)));
    assert_eq!((report.auction_count, report.missed_cutoff_close_count), (1, 0));
    create_late_bid(90).assert_violations(&[Guarantee::TimelyInclusion]);
}

#[test]
fn timely_inclusion_assumes_a_timely_cluster() {
    let delay =
        LinkFault::Delay { from: create_mask(&[1]), to: create_mask(&[0, 2]), delay_ns: 1 << 28 };
    for record in [
        Record::Observation(ValidatorIndex(1), Observation::Stall { since: get_time(4000) }),
        Record::Fault(FaultEvent::Kill(create_mask(&[1]))),
        Record::Fault(FaultEvent::AddLinkFault(delay)),
    ] {
        let mut history = create_late_bid(90);
        history.records.push((4400, record));
        assert_eq!(history.assert_violations(&[]).untimely_auction_count, 1);
    }
}

#[test]
fn fault_after_the_cutoff_excuses_a_late_bid_only_if_it_ends_timeliness() {
    let create_step = |step_ns| FaultEvent::StepClock { validators: create_mask(&[1]), step_ns };
    for (stakes, event, expected) in [
        ("[1, 1, 1, 1]", FaultEvent::Kill(create_mask(&[0])), &[][..]),
        ("[1, 4, 4, 1]", FaultEvent::Kill(create_mask(&[0])), &[Guarantee::TimelyInclusion]),
        ("[1, 1, 1, 1]", create_step(-100_000_000), &[]),
        ("[1, 1, 1, 1]", create_step(-1_000_000), &[Guarantee::TimelyInclusion]),
    ] {
        let mut history = create_late_bid(90);
        history.scenario += &format!("\n[validators]\nstakes = {stakes}");
        history.inject(4550, event);
        history.assert_violations(expected);
    }
}

#[test]
fn bid_created_after_the_cutoff_that_counts_is_reported() {
    let mut history = History::new();
    history.commit_until(4500);
    history.add_probe(-10, TransactionResult::BidInTime);
    assert_eq!(history.create_report().late_bids_counted, Some(1));
}

#[test]
fn penalized_honest_validator_violates_no_false_penalty() {
    let mut history = History::new();
    history.observe(1000, 0, Observation::Penalized(BYZANTINE_VALIDATOR.into()));
    let report = history.assert_violations(&[]);
    assert_eq!((report.penalized_liar_count, report.all_liars_penalized_ms), (1, Some(3000.0)));
    history.observe(2000, 0, Observation::Penalized(create_mask(&[0, 3])));
    assert_eq!(history.assert_violations(&[Guarantee::NoFalsePenalty]).penalized_honest_count, 1);

    // Drift alone is no excuse, whatever error it has accumulated, but a step is.
    history.observe_source_error(1500, 300);
    history.assert_violations(&[Guarantee::NoFalsePenalty]);
    history.inject(1400, FaultEvent::StepClock { validators: create_mask(&[0]), step_ns: 1 << 28 });
    history.assert_violations(&[]);
}

#[test]
fn clock_spread_is_the_largest_difference_between_concurrent_samples() {
    let mut history = History::new();
    history.observe_source_error(1000, 7);
    let read_at = get_time(1100);
    let (source, corrected) = (SourceTime(read_at.0), Some(CorrectedTime(get_time(1097).0)));
    history.observe(1100, 1, Observation::ClockSample { read_at, source, corrected });
    assert_eq!(history.create_report().clock_spread_max_ms, Some(10.0));
}

#[test]
fn backlog_drains_when_the_commit_lag_returns_to_its_earlier_value() {
    let mut history = History::new();
    assert_eq!(history.create_report().backlog_drain_max_ms, Some(0.0));
    history.commit_until(4500);
    // From 3,100 ms nothing commits until 4,000 ms, and then one block does every 30 ms.
    for (at_ms, record) in &mut history.records {
        if let Record::Observation(_, Observation::Commit(commit)) = record
            && let Some(backlog_index) = commit.height.0.checked_sub(21)
        {
            *at_ms = (*at_ms).max(4000 + 30 * backlog_index);
        }
    }
    let report = history.assert_violations(&[]);
    assert_eq!((report.max_commit_gap_ms, report.backlog_drain_max_ms), (Some(900.0), Some(150.0)));
}
