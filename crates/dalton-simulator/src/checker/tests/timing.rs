//! The guarantees that hold under assumptions on clocks, delays or timeliness.

use super::*;

#[test]
fn wrong_time_violates_time_accuracy_only_with_accurate_sources() {
    let mut history = History::new();
    history.commit_block(3150, Deviation { clock_error_ms: 50, ..Deviation::default() });
    history.assert_violations(&[]);
    history.commit_block(3300, Deviation { clock_error_ms: 51, ..Deviation::default() });
    history.observe_source_error(3200, 20);
    let violated = [Guarantee::TimeAccuracy, Guarantee::MedianAccuracy];
    let report = history.assert_violations(&violated);
    assert_eq!(report.time_error_max_ms, Some(51.0));
    // Only an error that the scenario injects voids the assumption.
    history.observe_source_error(3200, 21);
    history.assert_violations(&violated);
    history.scenario += "\n[[clocks]]\ndrift_ppm = 7000";
    assert_eq!(get_cases(&history.assert_violations(&[]), Guarantee::TimeAccuracy), (20, 2));
}

#[test]
fn late_time_vote_violates_bounded_influence_unless_a_fault_caused_it() {
    let mut history = History::new();
    let deviation =
        Deviation { time_shift_ms: 80, lateness_ms: [0, 0, 80], ..Deviation::default() };
    history.commit_block(3150, deviation);
    history.observe(3230, 2, Observation::Stall { since: get_time(3150) });
    let report =
        history.assert_violations(&[Guarantee::MedianAccuracy, Guarantee::BoundedInfluence]);
    assert_eq!((report.untimely_block_count, report.violations[0].stalls.len()), (0, 1));

    history.inject(3140, FaultEvent::Pause(create_mask(&[2])));
    history.inject(3230, FaultEvent::Resume(create_mask(&[2])));
    let report = history.assert_violations(&[Guarantee::MedianAccuracy]);
    assert_eq!(get_cases(&report, Guarantee::BoundedInfluence), (20, 1));
    assert_eq!(report.untimely_block_count, 1);
    assert_eq!(report.leader_influence_p99_ms, Some(80.0));
    assert_eq!(report.close_spread_p99_ms, Some(80.0));
}

/// Returns a history in which `voters` read their clocks at 3,150 ms, and all honest validators at
/// 3,300 ms. Its last block has the time 3,150 ms, the first vote of validator 0, and the others' last.
fn create_block_for_abandoned_close(voters: &[u16]) -> History {
    let mut history = History::new();
    let mut commit = history.get_last_commit().clone();
    let previous_close_ms = commit.time_ms;
    let mut cast_vote = |validator, at_ms| {
        let close_ms = GENESIS_TIME_MS.add_ms(at_ms);
        let reading = TimeReading {
            validator: ValidatorIndex(validator),
            previous_close_ms,
            close_ms,
            timestamp_ms: close_ms,
        };
        let read_at = get_time(at_ms);
        history.observe(at_ms, validator, Observation::TimeVote { reading, read_at });
        reading
    };
    let first: Vec<_> = voters.iter().map(|&validator| cast_vote(validator, 3150)).collect();
    let last = [0, 1, 2].map(|validator| cast_vote(validator, 3300));
    commit.height = commit.height.add_blocks(1);
    commit.time_ms = first[0].timestamp_ms;
    commit.readings = vec![first[0], last[1], last[2]];
    commit.batches.clear();
    (0..3).for_each(|validator| {
        history.observe(3400, validator, Observation::Commit(commit.clone()))
    });
    history
}

#[test]
fn block_for_an_abandoned_close_meets_median_accuracy_only_if_most_honest_stake_voted_at_it() {
    let report = create_block_for_abandoned_close(&[0, 1]).assert_violations(&[]);
    assert_eq!(report.time_error_max_ms, Some(0.0));
    let report =
        create_block_for_abandoned_close(&[0]).assert_violations(&[Guarantee::MedianAccuracy]);
    assert_eq!(report.time_error_max_ms, Some(150.0));
}

/// Returns a history whose last block has `time_ms`, and the votes of validator 0 and `liars` for that close.
/// Validator 0 reads it at `read_ms`, and the other honest ones read their clocks after the cutoff.
fn create_minority_block(liars: &[u16], time_ms: u64, read_ms: u64) -> History {
    let mut history = History::new();
    history.commit_until(time_ms - INTERVAL_MS);
    history.inject(time_ms - 40, FaultEvent::Pause(create_mask(&[1, 2])));
    history.inject(5090, FaultEvent::Resume(create_mask(&[1, 2])));
    let honest = [(0, time_ms, read_ms), (1, 5100, 5100), (2, 5100, 5100)];
    let liars = liars.iter().map(|&liar| (liar, time_ms, time_ms));
    commit_delayed_block(&mut history, time_ms, liars.chain(honest));
    history
}

/// Observes a vote for `close_ms` that `validator` reads at `read_ms`, and returns its reading.
fn cast_vote(history: &mut History, validator: u16, close_ms: u64, read_ms: u64) -> TimeReading {
    let close_ms = GENESIS_TIME_MS.add_ms(close_ms);
    let reading = TimeReading {
        validator: ValidatorIndex(validator),
        previous_close_ms: close_ms.subtract_ms(25),
        close_ms,
        timestamp_ms: close_ms,
    };
    let read_at = get_time(read_ms);
    history.observe(read_ms, validator, Observation::TimeVote { reading, read_at });
    reading
}

/// Commits a block with `time_ms` at 5,200 ms. `votes` has the arguments of [`cast_vote`].
fn commit_delayed_block(
    history: &mut History,
    time_ms: u64,
    votes: impl IntoIterator<Item = (u16, u64, u64)>,
) {
    let parent = &history.last_header;
    let header = BlockHeader {
        height: parent.height.add_blocks(1),
        parent_hash: parent.get_hash(),
        time_ms: GENESIS_TIME_MS.add_ms(time_ms),
        ..parent.clone()
    };
    let commit = CommitObservation {
        height: header.height,
        header_hash: header.get_hash(),
        time_ms: header.time_ms,
        readings: (votes.into_iter())
            .map(|(validator, close_ms, read_ms)| cast_vote(history, validator, close_ms, read_ms))
            .collect(),
        cutoff_close_ms: (time_ms == 4500).then_some(header.time_ms),
        batches: Vec::new(),
    };
    history.stored_blocks.push((header.clone(), Vec::new()));
    history.last_header = header;
    (0..3).for_each(|validator| {
        history.observe(5200, validator, Observation::Commit(commit.clone()))
    });
}

#[test]
fn cutoff_block_with_s_minus_2f_votes_is_judged_by_their_median_and_must_not_be_complete() {
    create_minority_block(&[], 4500, 4500).assert_violations(&[Guarantee::MedianAccuracy]);
    let report = create_minority_block(&[3], 4500, 4551).create_report();
    assert!(report.violations.iter().any(|it| it.guarantee == Guarantee::MedianAccuracy));
    let mut history = create_minority_block(&[3], 4500, 4550);
    history.assert_violations(&[]);
    let closing = Observation::AuctionClosed {
        cutoff_ms: GENESIS_TIME_MS.add_ms(CUTOFF_MS),
        status: dalton_types::CloseStatus::Complete,
        unconfirmed: ValidatorMask::EMPTY,
    };
    history.observe(5300, 0, closing);
    history.assert_violations(&[Guarantee::MedianAccuracy]);
}

#[test]
fn earlier_block_with_s_minus_2f_votes_passes_only_if_it_counts_a_bid_of_a_missed_close() {
    use TransactionResult::{Applied, BidInTime};
    use dalton_types::CloseStatus::{Degraded, Missed};
    for (liars, read_ms, result, status, is_violated) in [
        (&[3][..], 4400, BidInTime, Some(Missed), false),
        (&[], 4400, BidInTime, Some(Missed), true),
        (&[3], 4401, BidInTime, Some(Missed), true),
        (&[3], 4400, Applied, Some(Missed), true),
        (&[3], 4400, BidInTime, Some(Degraded), true),
        (&[3], 4400, BidInTime, None, true),
    ] {
        let mut history = create_minority_block(liars, 4350, read_ms);
        history.certify(Purpose::Bid { auction: 0 }, 4300, result);
        if let Some(status) = status {
            let (cutoff_ms, unconfirmed) =
                (GENESIS_TIME_MS.add_ms(CUTOFF_MS), create_mask(&[1, 2]));
            history.observe(5300, 0, Observation::AuctionClosed { cutoff_ms, status, unconfirmed });
        }
        let report = history.create_report();
        let is_found = report.violations.iter().any(|it| it.guarantee == Guarantee::MedianAccuracy);
        assert_eq!(
            (is_found, report.minority_block_count),
            (is_violated, (!is_violated).into()),
            "{report}"
        );
    }
}

#[test]
fn earlier_block_with_s_minus_2f_votes_passes_before_a_cutoff_block_only_if_a_minority_dates_that()
{
    use TransactionResult::{Applied, BidInTime};
    use dalton_types::CloseStatus::Degraded;
    for (liars, read_ms, result, cutoff_voters, closed_cutoffs_ms, is_violated) in [
        (&[3][..], 4400, BidInTime, &[0, 3][..], &[CUTOFF_MS][..], false),
        // The earlier block has too little stake, misses its own votes' median, or counts no bid.
        (&[], 4400, BidInTime, &[0, 3], &[CUTOFF_MS], true),
        (&[3], 4401, BidInTime, &[0, 3], &[CUTOFF_MS], true),
        (&[3], 4400, Applied, &[0, 3], &[CUTOFF_MS], true),
        // The cutoff's block has the votes of too little stake, or of most honest stake.
        (&[3], 4400, BidInTime, &[0], &[CUTOFF_MS], true),
        (&[3], 4400, BidInTime, &[0, 1, 3], &[CUTOFF_MS], true),
        // No auction closes at that cutoff, or another one closes between the two blocks.
        (&[3], 4400, BidInTime, &[0, 3], &[], true),
        (&[3], 4400, BidInTime, &[0, 3], &[4450, CUTOFF_MS], true),
    ] {
        let mut history = create_minority_block(liars, 4350, read_ms);
        history.certify(Purpose::Bid { auction: 0 }, 4300, result);
        let height = history.last_header.height;
        commit_delayed_block(&mut history, 4500, cutoff_voters.iter().map(|&it| (it, 4500, 4500)));
        for &cutoff_ms in closed_cutoffs_ms {
            let (cutoff_ms, unconfirmed) = (GENESIS_TIME_MS.add_ms(cutoff_ms), create_mask(&[2]));
            let closing = Observation::AuctionClosed { cutoff_ms, status: Degraded, unconfirmed };
            history.observe(5300, 0, closing);
        }
        let report = history.create_report();
        let is_found = report.violations.iter().any(|violation| {
            violation.guarantee == Guarantee::MedianAccuracy
                && violation.detail.starts_with(&format!("the time of block {height} "))
        });
        assert_eq!(is_found, is_violated, "{report}");
        if !is_violated {
            let figures = (report.minority_block_count, report.minority_time_error_max_ms);
            assert_eq!(figures, (2, Some(750.0)));
        }
    }
}

/// Returns a history in which all honest validators vote at the close of a second auction's cutoff, and
/// the next block passes that close. The creation has `result`, or is in no block.
fn create_skipped_cutoff_close(close_ms: u64, result: Option<TransactionResult>) -> History {
    let mut history = History::new();
    let cutoff_s = (close_ms + dalton_types::CUTOFF_GUARD_MS) as f64 / 1e3;
    history.scenario += &format!("\n[[auctions]]\ncutoff_s = {cutoff_s}");
    if let Some(result) = result {
        history.certify(Purpose::Announcement { auction: 1 }, 2900, result);
    }
    history.commit_until(close_ms - 1);
    for validator in 0..3 {
        cast_vote(&mut history, validator, close_ms, close_ms);
    }
    history
}

#[test]
fn skipped_cutoff_close_violates_bounded_influence_unless_the_chain_never_scheduled_it() {
    use TransactionResult::{Applied, CutoffTooNear};
    for (close_ms, result, is_violated) in [
        (6075, Some(Applied), true),
        (6075, Some(CutoffTooNear), false),
        (6075, None, false),
        // This is also a regular close.
        (6000, Some(CutoffTooNear), true),
    ] {
        let mut history = create_skipped_cutoff_close(close_ms, result);
        history.commit_block(6150, Deviation::default());
        history.assert_violations(if is_violated { &[Guarantee::BoundedInfluence] } else { &[] });
    }
}

#[test]
fn skipped_close_of_an_extension_violates_bounded_influence_beside_a_refused_creation() {
    let mut history = create_skipped_cutoff_close(6075, Some(TransactionResult::CutoffTooNear));
    let mut auction = sealing::create_auction_state(20, dalton_types::AuctionPhase::Open);
    (auction.summary.cutoff_ms, auction.extension_count) = (GENESIS_TIME_MS.add_ms(6100), 1);
    history.observe(3100, 0, Observation::SealedAuction(Box::new(auction)));
    history.commit_block(6150, Deviation::default());
    history.assert_violations(&[Guarantee::BoundedInfluence]);
}

#[test]
fn votes_for_an_uncreated_cutoff_hide_no_skipped_close_after_it() {
    let mut history = create_skipped_cutoff_close(6075, None);
    for validator in 0..3 {
        cast_vote(&mut history, validator, 6150, 6150);
    }
    history.commit_block(6300, Deviation::default());
    let report = history.assert_violations(&[Guarantee::BoundedInfluence]);
    let expected = format!("skips {},", GENESIS_TIME_MS.add_ms(6150));
    assert!(report.violations[0].detail.contains(&expected), "{report}");
}

#[test]
fn cutoff_figures_cover_only_cutoff_blocks_and_votes_before_the_cutoff() {
    let mut history = History::new();
    history.commit_block(
        3150,
        Deviation { time_shift_ms: 80, lateness_ms: [0, 0, 80], clock_error_ms: 0 },
    );
    history.commit_until(4350);
    assert_eq!(history.create_report().cutoff_influence_max_ms, None);
    history.commit_block(
        4500,
        Deviation { time_shift_ms: 9, lateness_ms: [0, 7, 80], clock_error_ms: 0 },
    );
    let report = history.create_report();
    assert_eq!(
        [
            report.cutoff_influence_max_ms,
            report.cutoff_spread_max_ms,
            report.cutoff_time_error_max_ms
        ],
        [9.0, 7.0, 2.0].map(Some)
    );
}

#[test]
fn bounded_influence_permits_one_late_block_in_a_hundred() {
    for (block_count, expected) in [(99, &[Guarantee::BoundedInfluence][..]), (100, &[])] {
        let mut history = History::new();
        history.commit_block(
            3150,
            Deviation { time_shift_ms: 6, lateness_ms: [0, 0, 6], clock_error_ms: 0 },
        );
        history.commit_until(block_count * INTERVAL_MS);
        history.assert_violations(expected);
    }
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
fn byzantine_leader_does_not_extend_the_recovery_limit() {
    let (epoch, leader) = (dalton_types::Epoch(0), BYZANTINE_VALIDATOR);
    let mut history = create_recovery(12_001);
    history.observe(10_000, leader.0, Observation::Started);
    history.observe(10_500, 0, Observation::ViewEntered { epoch, view: View(2), leader });
    let report = history.assert_violations(&[Guarantee::Recovery]);
    assert!(!report.violations[0].detail.ends_with(Guarantee::SUCCESSIVE_LEADERS_NOTE));
}

/// Asserts that `limit_ms` is the longest permitted gap after the commit at 3,100 ms.
#[track_caller]
fn assert_gap_limit(limit_ms: u64, add_faults: impl Fn(&mut History)) {
    for (excess_ms, expected) in [(0, &[][..]), (1, &[Guarantee::FairCapacity])] {
        let mut history = History::new();
        add_faults(&mut history);
        history.commit_block(3000 + limit_ms + excess_ms, Deviation::default());
        history.assert_violations(expected);
    }
}

fn enter_view(history: &mut History, at_ms: u64, view: u64, leader: ValidatorIndex) {
    let (epoch, view) = (dalton_types::Epoch(0), View(view));
    history.observe(at_ms, 0, Observation::ViewEntered { epoch, view, leader });
}

#[test]
fn reachable_byzantine_leader_extends_the_gap_limit_by_one_view_timeout() {
    for (down, limit_ms) in [(ValidatorMask::EMPTY, 2400), (BYZANTINE_VALIDATOR.into(), 2000)] {
        assert_gap_limit(limit_ms, |history| {
            history.scenario = history.scenario.replace("4.525", "24.525");
            history.inject(1000, FaultEvent::Kill(down));
            enter_view(history, 3500, 2, BYZANTINE_VALIDATOR);
        });
    }
}

#[test]
fn view_timeout_grows_from_the_fifth_view_and_covers_an_uncommitted_cutoff() {
    // The second to fifth views have 400, 400, 400 and 600 ms, and each 400 ms for the cutoff.
    assert_gap_limit(5400, |history| {
        (2..6).for_each(|view| enter_view(history, 3800 + 400 * view, view, BYZANTINE_VALIDATOR));
    });
}

#[test]
fn delay_extends_the_limit_only_by_what_it_costs_the_fastest_honest_quorum() {
    for (validator, delay_ms, limit_ms) in [(0, 175, 2000), (0, 275, 2700), (3, 1000, 2000)] {
        let (from, to) = (create_mask(&[validator]), create_mask(&[0, 1, 2, 3]));
        let delay = LinkFault::Delay { from, to, delay_ns: delay_ms * 1_000_000 };
        assert_gap_limit(limit_ms, |history| history.inject(1000, FaultEvent::AddLinkFault(delay)));
        assert_gap_limit(2000, |history| {
            history.inject(1000, FaultEvent::AddLinkFault(delay));
            history.inject(2000, FaultEvent::Heal);
        });
    }
}

#[test]
fn only_the_loss_of_the_leader_or_of_a_needed_member_restarts_the_limit() {
    let kill = |validator| FaultEvent::Kill(create_mask(&[validator]));
    for (leader, is_needed, limit_ms) in [(0, false, 2000), (1, false, 2900), (0, true, 2400)] {
        assert_gap_limit(limit_ms, |history| {
            // With these stakes, validator 0 and either 1 or 2 are a quorum.
            history.scenario += "\n[validators]\nstakes = [6, 3, 3, 1]";
            enter_view(history, 100, 1, ValidatorIndex(leader));
            if is_needed {
                history.inject(1000, kill(2));
                history.observe(3500, 2, Observation::Started);
            }
            history.inject(4000, kill(1));
        });
    }
}

#[test]
fn a_faster_quorum_that_forms_during_a_wait_has_its_limit_from_then_on() {
    for (start_ms, limit_ms) in [(2000, 2000), (4600, 3500), (6000, 4000)] {
        assert_gap_limit(limit_ms, |history| {
            history.scenario += "\n[validators]\nstakes = [6, 3, 3, 1]";
            let (validators, latency_ns) = (create_mask(&[1]), 500_000_000);
            history.inject(
                1000,
                FaultEvent::Simulated(SimulatedFault::SlowDisk { validators, latency_ns }),
            );
            history.inject(1000, FaultEvent::Kill(create_mask(&[2])));
            history.observe(start_ms, 2, Observation::Started);
        });
    }
}

/// Slows the log syncs of `validators` by 500 ms, and starts an epoch with `stakes` at `change_ms`.
fn add_stake_change(history: &mut History, validators: &[u16], change_ms: u64, stakes: [u64; 4]) {
    let fault =
        SimulatedFault::SlowDisk { validators: create_mask(validators), latency_ns: 500_000_000 };
    history.inject(1000, FaultEvent::Simulated(fault));
    let (epoch, stakes) = (dalton_types::Epoch(1), stakes.map(dalton_types::Stake).to_vec());
    history.observe(change_ms, 0, Observation::EpochStarted { epoch, stakes });
}

#[test]
fn stake_change_that_needs_a_later_member_keeps_the_allowance_for_slow_disks() {
    // Validator 2 starts at 3,500 ms and replaces validator 1 in the quorum, which restarts the limit.
    for (slow_disks, change_ms, limit_ms) in [(&[0][..], 6000, 4400), (&[], 4000, 2400)] {
        assert_gap_limit(limit_ms, |history| {
            history.scenario += "\n[validators]\nstakes = [6, 3, 3, 1]";
            history.inject(1000, FaultEvent::Kill(create_mask(&[2])));
            history.observe(3500, 2, Observation::Started);
            add_stake_change(history, slow_disks, change_ms, [6, 0, 3, 1]);
        });
    }
}

#[test]
fn slow_disk_extends_the_limit_only_if_a_quorum_needs_it_before_the_deadline() {
    // With the first stakes, every honest quorum has validator 1.
    let (needed, not_needed) = ([6, 6, 3, 1], [6, 3, 3, 1]);
    for (before, after, change_ms, limit_ms) in [
        (not_needed, needed, 5000, 4000),
        (needed, not_needed, 5000, 4000),
        (needed, not_needed, 2000, 2000),
        (not_needed, [6, 2, 3, 1], 5000, 2000),
    ] {
        assert_gap_limit(limit_ms, |history| {
            history.scenario += &format!("\n[validators]\nstakes = {before:?}");
            add_stake_change(history, &[1], change_ms, after);
        });
    }
    let mut history = History::new();
    history.scenario += &format!("\n[validators]\nstakes = {not_needed:?}");
    add_stake_change(&mut history, &[1], 5101, needed);
    history.commit_block(5100, Deviation::default());
    history.assert_violations(&[Guarantee::FairCapacity]);
}

#[test]
fn commit_wait_max_ms_includes_the_time_after_the_measured_period() {
    let mut history = History::new();
    history.scenario = "duration_s = 2".to_owned();
    history.commit_block(4500, Deviation::default());
    let report = history.create_report();
    assert_eq!((report.max_commit_gap_ms, report.commit_wait_max_ms), (Some(150.0), Some(1500.0)));
}

#[test]
fn repeated_loss_of_the_leader_excuses_at_most_20_s() {
    assert_gap_limit(20_000, |history| {
        history.scenario += "\n[validators]\nstakes = [6, 3, 3, 1]";
        enter_view(history, 100, 1, ValidatorIndex(1));
        for at_ms in (4000..23_000).step_by(1000) {
            history.inject(at_ms, FaultEvent::Kill(create_mask(&[1])));
            history.observe(at_ms + 500, 1, Observation::Started);
        }
    });
}

/// Release 0.2.0 reported no violation for such a run.
#[test]
fn stall_or_slow_sync_is_listed_beside_a_late_recovery_and_does_not_excuse_it() {
    let mut history = create_recovery(12_900);
    history.observe(2500, 2, Observation::Stall { since: get_time(2400) });
    history.observe(10_500, 0, Observation::Stall { since: get_time(10_400) });
    history.observe(13_000, 1, Observation::SlowSync { since: get_time(11_000) });
    let report = history.assert_violations(&[Guarantee::Recovery]);
    assert_eq!(
        (report.recovery_max_ms, get_cases(&report, Guarantee::Recovery)),
        (Some(2900.0), (1, 0))
    );
    let expected = "the limit is 2000 ms\n    slow sync of 2000 ms at 11.000 s on validator 1\n    \
                    stall of 100 ms at 10.400 s on validator 0\nFAILED";
    assert!(report.to_string().ends_with(expected), "{report}");
}

#[test]
fn injected_slow_disk_excuses_a_recovery_only_within_its_quorum_and_period() {
    for (validator, end_ms, expected) in [
        (0, 11_000, &[][..]),
        (0, 9600, &[]),
        (0, 9400, &[Guarantee::Recovery]),
        (BYZANTINE_VALIDATOR.0, 11_000, &[Guarantee::Recovery]),
    ] {
        let (mut history, validators) = (create_recovery(12_900), create_mask(&[validator]));
        for (at_ms, latency_ns) in [(9000, 500_000_000), (end_ms, -500_000_000)] {
            history.inject(
                at_ms,
                FaultEvent::Simulated(SimulatedFault::SlowDisk { validators, latency_ns }),
            );
        }
        assert_eq!(get_cases(&history.assert_violations(expected), Guarantee::Recovery), (1, 0));
    }
}

#[test]
fn slow_disk_in_the_quorum_extends_the_limit_by_four_syncs() {
    let fault = SimulatedFault::SlowDisk { validators: create_mask(&[0]), latency_ns: 50_000_000 };
    assert_gap_limit(2200, |history| history.inject(1000, FaultEvent::Simulated(fault)));
}

#[test]
fn commit_gap_without_an_injected_fault_violates_fair_capacity() {
    for (close_ms, expected) in [(4950, &[][..]), (5100, &[Guarantee::FairCapacity])] {
        let mut history = History::new();
        history.commit_block(close_ms, Deviation::default());
        history.observe(4900, 0, Observation::Stall { since: get_time(3200) });
        history.assert_violations(expected);
    }
}

#[test]
fn tolerated_crash_or_packet_loss_excuses_no_commit_gap() {
    let loss = LinkFault::PacketLoss { validators: create_mask(&[0]), loss_ppm: 1000 };
    for fault in [FaultEvent::Kill(BYZANTINE_VALIDATOR.into()), FaultEvent::AddLinkFault(loss)] {
        for at_ms in [500, 2000, 4000] {
            assert_gap_limit(2000, |history| history.inject(at_ms, fault));
        }
    }
}

#[test]
fn fault_after_the_deadline_excuses_no_recovery() {
    let (validators, to) = (create_mask(&[0]), create_mask(&[1, 2]));
    for fault in [
        FaultEvent::AddLinkFault(LinkFault::Delay { from: validators, to, delay_ns: 1 << 30 }),
        FaultEvent::Simulated(SimulatedFault::SlowDisk { validators, latency_ns: 1 << 30 }),
    ] {
        for (at_ms, expected) in [(11_900, &[][..]), (12_100, &[Guarantee::Recovery])] {
            let mut history = create_recovery(15_000);
            history.inject(at_ms, fault);
            history.assert_violations(expected);
        }
    }
}

#[test]
fn fault_without_a_target_excuses_no_recovery() {
    let mut history = create_recovery(12_900);
    history.inject(11_000, FaultEvent::Kill(ValidatorMask::EMPTY));
    history.assert_violations(&[Guarantee::Recovery]);
}

#[test]
fn rejoin_that_never_ends_counts_until_the_end_of_the_run() {
    let mut history = History::new();
    history.inject(3200, FaultEvent::Kill(create_mask(&[1])));
    history.inject(3300, FaultEvent::Simulated(SimulatedFault::WipeDisk(create_mask(&[1]))));
    history.observe(4000, 1, Observation::Started);
    history.observe_source_error(29_000, 0);
    assert_eq!(history.create_report().rejoin_max_ms, Some(25_000.0));
}

#[test]
fn a_rejoin_survives_a_restart_but_not_another_rollback() {
    use dalton_types::{Epoch, Phase, Stake, VoteTarget};
    let rollback = FaultEvent::Simulated(SimulatedFault::RestoreDisk(create_mask(&[1])));
    for (rollback_times_ms, expected_ms) in [(&[3300][..], 1000.0), (&[3300, 5300], 23_000.0)] {
        let (mut history, epoch) = (History::new(), Epoch(1));
        for kill_ms in [3200, 5200] {
            history.inject(kill_ms, FaultEvent::Kill(create_mask(&[1])));
            history.observe(kill_ms + 800, 1, Observation::Started);
        }
        rollback_times_ms.iter().for_each(|&at_ms| history.inject(at_ms, rollback));
        history.observe(5000, 0, Observation::EpochStarted { epoch, stakes: vec![Stake(1); 4] });
        let target =
            VoteTarget { epoch, view: View(1), height: Height(21), header_hash: Digest::ZERO };
        history.observe(7000, 1, Observation::Vote { phase: Phase::Prepare, target });
        history.observe_source_error(29_000, 0);
        assert_eq!(history.create_report().rejoin_max_ms, Some(expected_ms));
    }
}

#[test]
fn halt_until_the_end_of_the_run_violates_fair_capacity_despite_other_faults() {
    let mut history = History::new();
    let loss = LinkFault::PacketLoss { validators: create_mask(&[0]), loss_ppm: 1000 };
    history.inject(3200, FaultEvent::AddLinkFault(loss));
    history.observe_source_error(5100, 0);
    history.assert_violations(&[]);
    history.observe_source_error(25_000, 0);
    let report = history.assert_violations(&[Guarantee::FairCapacity]);
    assert_eq!(report.max_commit_gap_ms, Some(21_900.0));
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

#[test]
fn a_switch_of_release_excuses_one_restart_of_each_validator_after_upgrade_s() {
    for (upgrade_s, start_times_ms, is_excused) in [
        (1, &[5990][..], true),
        (1, &[3100], false),
        (1, &[3100, 5990], false),
        (7, &[5990], false),
    ] {
        let mut history = History::new();
        history.scenario = format!("upgrade_s = {upgrade_s}\n{SCENARIO}");
        start_times_ms.iter().for_each(|&at_ms| history.observe(at_ms, 2, Observation::Started));
        history.commit_until(5850);
        let deviation = Deviation { time_shift_ms: 6, lateness_ms: [0, 0, 6], clock_error_ms: 0 };
        history.commit_block(6000, deviation);
        history.assert_violations(if is_excused { &[] } else { &[Guarantee::BoundedInfluence] });
    }
}

#[test]
fn a_switch_of_release_excuses_no_late_bid() {
    let mut history = History::new();
    history.scenario = format!("upgrade_s = 1\n{SCENARIO}");
    (0..4).for_each(|validator| history.observe(3100, validator, Observation::Started));
    history.commit_until(4650);
    history.add_probe(500, TransactionResult::BidLate);
    history.assert_violations(&[Guarantee::TimelyInclusion]);
}
