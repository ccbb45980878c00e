//! `timely_inclusion`, and the figures on bids.

use dalton_types::{AuctionPhase, CloseStatus};

use super::sealing::create_auction_state;
use dalton_consensus::RefusalCause;

use super::*;

const VIOLATED: &[Guarantee] = &[Guarantee::TimelyInclusion];
const WRONG_CLOSE: &[Guarantee] = &[Guarantee::ConfirmedInclusion];
const EXTENDED_CUTOFF_MS: u64 = 10_525;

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
fn close_of_another_auction_confirms_no_bid_of_a_refused_one() {
    for (has_outage, expected) in [(true, &[][..]), (false, VIOLATED)] {
        let mut history = History::new();
        history.commit_until(3150);
        let announcement = Purpose::Announcement { auction: 0 };
        history.certify(announcement, 2500, TransactionResult::InvalidAuctionTimes);
        if has_outage {
            history.inject(2560, FaultEvent::Pause(create_mask(&[1, 2])));
            history.inject(2600, FaultEvent::Resume(create_mask(&[1, 2])));
        }
        history.commit_until(4500);
        history.add_probe(300, TransactionResult::UnknownAuction);
        let closing = Observation::AuctionClosed {
            cutoff_ms: GENESIS_TIME_MS.add_ms(CUTOFF_MS),
            status: CloseStatus::Complete,
            unconfirmed: ValidatorMask::EMPTY,
        };
        history.observe(4700, 0, closing);
        history.assert_violations(expected);
    }
}

#[test]
fn arrival_at_a_standby_obliges_it_only_if_it_accepts_the_bid() {
    for (is_accepted, expected) in [(false, &[][..]), (true, VIOLATED)] {
        let mut history = History::new();
        let stakes = [0, 1, 1, 1].map(dalton_types::Stake).into();
        history.observe(
            1000,
            0,
            Observation::EpochStarted { epoch: dalton_types::Epoch(1), stakes },
        );
        history.commit_until(4650);
        let bid = history.certify(Purpose::Bid { auction: 0 }, 4000, TransactionResult::BidLate);
        if is_accepted {
            history.observe(4000, 0, Observation::BidAccepted(history.transactions[bid].key));
        }
        history.assert_violations(expected);
    }
}

#[test]
fn timely_bid_counts_as_refused_unless_an_honest_validator_accepted_it_by_the_safe_lead() {
    let cases: [(_, &[u16], _, _); 5] = [
        (4000, &[0, 1], None, 1),
        (4000, &[0, 1], Some(4495), 1),
        (4000, &[0, 1], Some(4005), 0),
        (4000, &[], None, 0),
        (4490, &[0, 1], None, 0),
    ];
    for (sent_ms, refusers, accepted_ms, expected_count) in cases {
        let mut history = History::new();
        history.commit_until(4500);
        let bid =
            history.certify(Purpose::Bid { auction: 0 }, sent_ms, TransactionResult::BidInTime);
        let key = history.transactions[bid].key;
        for &validator in refusers {
            history.observe(sent_ms, validator, Observation::BidRefused(key, RefusalCause::Link));
        }
        if let Some(accepted_ms) = accepted_ms {
            history.observe(accepted_ms, 2, Observation::BidAccepted(key));
        }
        let report = history.assert_violations(&[]);
        assert_eq!(report.refused_timely_bid_count, expected_count);
        let figures = serde_json::to_value(report).unwrap();
        let refusal_count = if sent_ms == 4000 { refusers.len() } else { 0 };
        assert_eq!(figures["refused_bid_link_count"], refusal_count);
        assert_eq!(figures["refused_bid_slot_count"], 0);
    }
}

/// Release 0.2.0 reported no violation for such a run.
#[test]
fn stalls_of_an_overloaded_cluster_excuse_no_missed_bid() {
    let mut history = History::new();
    history.commit_until(4650);
    for index in 0..2073 {
        let bid = history.certify(Purpose::Bid { auction: 0 }, 4000, TransactionResult::BidLate);
        // Every second bid waits in the entry validator's queue until after the cutoff.
        let accepted_ms = [4000, 4600][index % 2];
        history.observe(accepted_ms, 0, Observation::BidAccepted(history.transactions[bid].key));
    }
    for validator in 0..3 {
        history.observe(4600, validator, Observation::Stall { since: get_time(4000) });
    }
    let report = history.assert_violations(VIOLATED);
    assert_eq!((report.violation_count, report.missed_bid_count), (2073, Some(2073)));
    assert_eq!(get_cases(&report, Guarantee::TimelyInclusion), (2073, 0));
    assert_eq!((report.untimely_auction_count, report.violations[0].stalls.len()), (0, 3));
}

#[test]
fn late_certificate_of_the_announcement_excuses_a_bid_only_with_a_fault() {
    let mut history = create_late_bid(90);
    let announcement = &mut history.transactions[0];
    (announcement.sent_at, announcement.finished_at) = (get_time(2100), get_time(4000));
    history.assert_violations(VIOLATED);
    let fault = SimulatedFault::SlowDisk { validators: create_mask(&[1]), latency_ns: 1 << 30 };
    history.inject(2200, FaultEvent::Simulated(fault));
    history.assert_violations(&[]);
}

#[test]
fn failed_creation_excuses_a_bid_only_with_a_fault() {
    let mut history = History::new();
    history.scenario += "\n[[auctions]]\ncutoff_s = 4.825";
    history.certify(Purpose::Announcement { auction: 1 }, 2100, TransactionResult::LimitExceeded);
    history.commit_until(4500);
    history.certify(Purpose::Bid { auction: 1 }, 4400, TransactionResult::UnknownAuction);
    assert_eq!(history.assert_violations(VIOLATED).missed_bid_count, Some(1));
    let fault = SimulatedFault::SlowDisk { validators: create_mask(&[1]), latency_ns: 1 << 30 };
    history.inject(2200, FaultEvent::Simulated(fault));
    assert_eq!(get_cases(&history.assert_violations(&[]), Guarantee::TimelyInclusion), (0, 1));
}

#[test]
fn only_a_configuration_update_excuses_a_missing_sealing_key() {
    let mut history = History::new();
    history.scenario += "\n[[auctions]]\ncutoff_s = 4.825";
    let result = TransactionResult::SealingKeyUnavailable;
    history.certify(Purpose::Announcement { auction: 1 }, 2100, result);
    history.commit_until(4500);
    history.certify(Purpose::Bid { auction: 1 }, 4400, TransactionResult::UnknownAuction);
    history.assert_violations(VIOLATED);
    let (validator, stake) = (ValidatorIndex(0), dalton_types::Stake(1));
    history.inject(1500, FaultEvent::Simulated(SimulatedFault::Restake { validator, stake }));
    history.assert_violations(&[]);
}

#[test]
fn halted_market_excuses_a_failed_creation_only_with_operations() {
    let mut history = History::new();
    history.scenario += "\n[[auctions]]\ncutoff_s = 4.825";
    history.certify(Purpose::Announcement { auction: 1 }, 2100, TransactionResult::MarketHalted);
    history.commit_until(4500);
    history.certify(Purpose::Bid { auction: 1 }, 4400, TransactionResult::UnknownAuction);
    history.assert_violations(VIOLATED);
    history.scenario += OPERATIONS_TABLE;
    history.assert_violations(&[]);
}

#[test]
fn key_generation_has_5_s_with_a_connected_quorum() {
    for (restart_ms, expected) in [(5800, VIOLATED), (6000, &[])] {
        let mut history = History::new();
        history.scenario = history.scenario.replace("4.525", "12.025");
        let (validator, stake) = (ValidatorIndex(0), dalton_types::Stake(1));
        history.inject(1500, FaultEvent::Simulated(SimulatedFault::Restake { validator, stake }));
        history.inject(3200, FaultEvent::Kill(create_mask(&[0, 1, 2, 3])));
        (0..4).for_each(|validator| history.observe(restart_ms, validator, Observation::Started));
        history.commit_block(6150, Deviation::default());
        history.commit_until(9300);
        history.scenario += "\n[[auctions]]\ncutoff_s = 12.325";
        let result = TransactionResult::SealingKeyUnavailable;
        history.certify(Purpose::Announcement { auction: 1 }, 9200, result);
        history.commit_until(12_000);
        history.certify(Purpose::Bid { auction: 1 }, 11_900, TransactionResult::UnknownAuction);
        history.assert_violations(expected);
    }
}

#[test]
fn load_beyond_the_bandwidth_excuses_no_late_bid() {
    let mut history = create_late_bid(90);
    history.scenario += "\n[network]\nbandwidth_mbit_per_s = 1\n[load]\ntx_per_s = 10_000";
    history.assert_violations(VIOLATED);
}

#[test]
fn sealed_bid_must_count_whatever_its_lead_and_the_status_of_the_close() {
    for (sent_ms, result, expected) in [
        (4400, TransactionResult::BidInTime, &[][..]),
        (4400, TransactionResult::BidLate, VIOLATED),
        (4400, TransactionResult::LimitExceeded, VIOLATED),
        (2200, TransactionResult::BidLate, VIOLATED),
    ] {
        let mut history = History::new();
        history.scenario += "\n[[sealed_auctions]]\ncutoff_s = 4.825";
        history.certify(Purpose::SealedAuction { auction: 0 }, 2100, TransactionResult::Applied);
        history.certify(Purpose::SealedBid { auction: 0, bid_id: 0, version: 1 }, sent_ms, result);
        let (cutoff_ms, status) = (GENESIS_TIME_MS.add_ms(4825), CloseStatus::Degraded);
        history.observe(
            5000,
            0,
            Observation::AuctionClosed { cutoff_ms, status, unconfirmed: create_mask(&[0]) },
        );
        let report = history.assert_violations(expected);
        assert_eq!(get_cases(&report, Guarantee::TimelyInclusion), (1, 0));
        assert_eq!((report.degraded_auction_count, report.flagged_auction_count), (1, 0));
    }
}

#[test]
fn timely_inclusion_holds_with_f_byzantine_and_f_late_stake() {
    let list_faults = |validators| {
        let delay = LinkFault::Delay {
            from: validators,
            to: create_mask(&[0, 1, 2, 3]),
            delay_ns: 1 << 28,
        };
        let loss = LinkFault::PacketLoss { validators, loss_ppm: 10_000 };
        [
            FaultEvent::Pause(validators),
            FaultEvent::AddLinkFault(delay),
            FaultEvent::AddLinkFault(loss),
        ]
    };
    // Validator 3 is Byzantine, and validator 0 accepts the bids.
    for (late, expected) in [(&[1][..], VIOLATED), (&[1, 2], &[]), (&[0], &[])] {
        for fault in list_faults(create_mask(late)) {
            let mut history = create_late_bid(90);
            history.inject(4400, fault);
            history.inject(4450, FaultEvent::Resume(create_mask(late)));
            let report = history.assert_violations(expected);
            let expected_cases = if expected.is_empty() { (0, 2) } else { (2, 0) };
            assert_eq!(get_cases(&report, Guarantee::TimelyInclusion), expected_cases);
        }
    }
}

#[test]
fn fault_after_the_cutoff_excuses_a_late_bid_only_if_it_ends_timeliness() {
    let create_step = |step_ns| FaultEvent::StepClock { validators: create_mask(&[1]), step_ns };
    for (stakes, event, expected) in [
        ("[1, 1, 1, 1]", FaultEvent::Kill(create_mask(&[0])), VIOLATED),
        ("[1, 1, 1, 1]", FaultEvent::Kill(create_mask(&[0, 1])), &[Guarantee::QuorumRequired]),
        ("[1, 1, 1, 1]", create_step(-100_000_000), &[]),
        ("[1, 1, 1, 1]", create_step(-1_000_000), VIOLATED),
    ] {
        let mut history = create_late_bid(90);
        history.scenario += &format!("\n[validators]\nstakes = {stakes}");
        history.inject(4550, event);
        history.assert_violations(expected);
    }
}

#[test]
fn restart_after_the_cutoff_excuses_no_late_bid_if_the_close_is_complete() {
    for (status, expected) in [(CloseStatus::Degraded, &[][..]), (CloseStatus::Complete, VIOLATED)]
    {
        let mut history = create_late_bid(90);
        history.inject(4550, FaultEvent::Kill(create_mask(&[0, 1])));
        (0..2).for_each(|validator| history.observe(4560, validator, Observation::Started));
        let cutoff_ms = GENESIS_TIME_MS.add_ms(CUTOFF_MS);
        history.observe(
            4750,
            0,
            Observation::AuctionClosed { cutoff_ms, status, unconfirmed: create_mask(&[0]) },
        );
        history.assert_violations(expected);
    }
}

#[test]
fn late_links_excuse_an_accepted_bid_only_if_the_result_names_its_validator() {
    for (unconfirmed, expected) in [(0, &[][..]), (1, WRONG_CLOSE)] {
        let mut history = create_late_bid(90);
        let key = history.transactions.last().unwrap().key;
        let loss = LinkFault::PacketLoss { validators: create_mask(&[0]), loss_ppm: 500_000 };
        history.inject(4400, FaultEvent::AddLinkFault(loss));
        history.observe(CUTOFF_MS - 90, 0, Observation::BidAccepted(key));
        let (cutoff_ms, unconfirmed) =
            (GENESIS_TIME_MS.add_ms(CUTOFF_MS), create_mask(&[unconfirmed]));
        let status = CloseStatus::Partial;
        history.observe(4750, 0, Observation::AuctionClosed { cutoff_ms, status, unconfirmed });
        history.assert_violations(expected);
    }
}

/// Returns a history in which a sealed auction's cutoff moves from 4,825 ms to 7,525 ms and then to
/// [`EXTENDED_CUTOFF_MS`], and validator 0 accepts one bid.
fn create_extended_auction(accepted_ms: u64, result: TransactionResult) -> History {
    let mut history = History::new();
    history.scenario += "\n[[sealed_auctions]]\ncutoff_s = 4.825";
    history.certify(Purpose::SealedAuction { auction: 0 }, 2100, TransactionResult::Applied);
    let mut auction = create_auction_state(1, AuctionPhase::Open);
    auction.summary.id = history.stored_blocks.last().unwrap().1.last().unwrap().id.into();
    auction.extension_count = 1;
    // Validator 1 lags, and reports the first extension after the second.
    for (at_ms, validator, cutoff_ms) in
        [(5050, 0, 7525), (7750, 0, EXTENDED_CUTOFF_MS), (7800, 1, 7525)]
    {
        auction.summary.cutoff_ms = GENESIS_TIME_MS.add_ms(cutoff_ms);
        history.observe(at_ms, validator, Observation::SealedAuction(Box::new(auction)));
    }
    history.commit_until(EXTENDED_CUTOFF_MS + INTERVAL_MS);
    let purpose = Purpose::SealedBid { auction: 0, bid_id: 0, version: 1 };
    // `sent_ms` sets the expiry, which must follow the block.
    let bid = history.certify(purpose, EXTENDED_CUTOFF_MS, result);
    let record = &mut history.transactions[bid];
    (record.scheduled_at, record.sent_at) = (get_time(accepted_ms), get_time(accepted_ms));
    history.observe(accepted_ms, 0, Observation::BidAccepted(history.transactions[bid].key));
    history
}

#[test]
fn bid_by_the_safe_lead_of_an_extended_cutoff_must_count() {
    for (lead_ms, result, expected, judged_count) in [
        (90, TransactionResult::BidInTime, &[][..], 1),
        (90, TransactionResult::BidLate, VIOLATED, 1),
        (80, TransactionResult::BidLate, &[], 0),
    ] {
        let history = create_extended_auction(EXTENDED_CUTOFF_MS - lead_ms, result);
        let report = history.assert_violations(expected);
        assert_eq!(get_cases(&report, Guarantee::TimelyInclusion), (judged_count, 0));
    }
}

#[test]
fn extended_close_must_not_confirm_a_validator_whose_earlier_bid_is_late() {
    for accepted_ms in [4400, 6000] {
        for (unconfirmed, expected) in [(0, &[][..]), (1, WRONG_CLOSE)] {
            let mut history = create_extended_auction(accepted_ms, TransactionResult::BidLate);
            let loss = LinkFault::PacketLoss { validators: create_mask(&[0]), loss_ppm: 500_000 };
            history.inject(4300, FaultEvent::AddLinkFault(loss));
            let closing = Observation::AuctionClosed {
                cutoff_ms: GENESIS_TIME_MS.add_ms(EXTENDED_CUTOFF_MS),
                status: CloseStatus::Partial,
                unconfirmed: create_mask(&[unconfirmed]),
            };
            history.observe(EXTENDED_CUTOFF_MS + 225, 0, closing);
            assert_eq!(history.assert_violations(expected).unconfirmed_honest_count, 1);
        }
    }
}

#[test]
fn bid_created_after_the_cutoff_that_counts_is_reported() {
    let mut history = History::new();
    history.commit_until(4500);
    history.add_probe(-10, TransactionResult::BidInTime);
    assert_eq!(history.create_report().late_bids_counted, Some(1));
}
