//! An operator's halt of the market across cutoffs and maturities.

use dalton_types::Direction::*;
use dalton_types::LoanStatus::*;
use dalton_types::RulesVersion::{V4, V5};

use super::*;
use crate::authority::freeze_account;
use crate::market::control::{create_cancellation, create_postponement};

const HALT: Operation = Operation::HaltMarket {};
const RESUMPTION: Operation = Operation::ResumeMarket {};

fn create_scenario(debts: &[Debt]) -> Scenario {
    let harness = Harness::with_controls();
    let maturity_ms = harness.fixture.get_time_after(10 * DAY_MS);
    Scenario::from_harness(harness, maturity_ms, debts, [0; 5])
}

fn create_dependent_rollovers(scenario: &mut Scenario, debts: [Debt; 2]) -> [AuctionId; 2] {
    [(debts[0], TREASURY), (debts[1], debts[0].lender)].map(|(debt, bidder)| {
        let cutoff_ms = scenario.maturity_ms.add_ms(debt.delay_ms);
        let id = scenario
            .create_auction(debt.borrower, scenario.create_terms(LowestRateFirst, cutoff_ms));
        scenario.harness.queue_bid(id, bidder, 0, 500, 0);
        id
    })
}

fn commit_cutoffs(harness: &mut Harness) {
    while let Some(cutoff_ms) = harness.fixture.ledger.find_next_cutoff(Timestamp(0)) {
        harness.commit_at(cutoff_ms);
    }
}

/// Returns the awarded cents of each auction.
fn settle_held_auctions(harness: &mut Harness, ids: [AuctionId; 2]) -> [u64; 2] {
    commit_cutoffs(harness);
    ids.map(|id| harness.settle_auction(id).total_awarded_cents)
}

#[test]
fn only_an_operator_halts_and_a_halt_stops_payments_but_no_bid() {
    assert_eq!(Harness::without_sealing_key().commit_operation(0, HALT), ControlsNotEnabled);
    let mut harness = Harness::with_controls();
    let id = harness.create_auction(harness.create_terms());
    let creation = Operation::CreateAuction { terms: Box::new(harness.create_terms()) };
    let bid = harness.seal_bid(id, 1, (0, 0), BidContent { amount_cents: 1000, rate_ppm: Some(0) });
    for (sender, operation, expected) in [
        (0, RESUMPTION, MarketNotHalted),
        (1, HALT, MissingRole),
        (0, HALT, Applied),
        (0, HALT, MarketHalted),
        (1, create_transfer(2, 1), MarketHalted),
        (0, creation, MarketHalted),
        (1, bid, BidInTime),
        (0, create_registration(9, Roles::default()), Applied),
        (1, RESUMPTION, MissingRole),
        (0, RESUMPTION, Applied),
        (1, create_transfer(2, 1), Applied),
    ] {
        assert_eq!(harness.commit_operation(sender, operation), expected);
    }
}

/// Each cutoff recurs every 60 s, so together they leave no gap for a switch.
#[test]
fn held_cutoffs_do_not_postpone_a_switch_of_release() {
    let (mut harness, release) = (Harness::with_controls(), Release([0, 6, 0]));
    let ids = [1, 2, 3, 4, 5].map(|index| {
        let mut terms = harness.create_terms();
        terms.clearing.cutoff_ms = harness.fixture.get_time_after(60_000 + index * 12_000);
        harness.create_auction(terms)
    });
    assert_eq!(harness.commit_operation(0, HALT), Applied);
    let commit_reports = |harness: &mut Harness| {
        for validator in 0..harness.fixture.chain.validator_keys.len() {
            let report = Operation::ReportStagedRelease { release: Some(release) };
            harness.queue_from_validator(validator, report);
        }
        harness.commit_after(1000);
        harness.fixture.ledger.get_context().parameters.release
    };
    (0..60).for_each(|_| assert_eq!(commit_reports(&mut harness), None));
    let changes = [ConfigurationChange::ScheduleRelease { release }];
    let update = harness.fixture.create_update(&changes, &[1, 2, 3, 4, 5]);
    assert_eq!(harness.commit_operation(0, update), Applied);
    assert_eq!((0..300).find_map(|_| commit_reports(&mut harness)), Some(release));

    assert_eq!(harness.commit_operation(0, RESUMPTION), Applied);
    (0..99)
        .for_each(|_| drop(harness.commit_after(dalton_ledger::SWITCH_CUTOFF_DISTANCE_MS / 100)));
    assert_eq!(ids.map(|id| harness.get_auction(id).phase), [AuctionPhase::Open; 5]);
}

#[test]
fn halt_holds_only_a_cutoff_that_is_2_s_away() {
    for (lead_ms, expected) in [(1999, AuctionPhase::Closed), (2000, AuctionPhase::Open)] {
        let mut harness = Harness::with_controls();
        let id = harness.create_auction(harness.create_terms());
        harness.queue_operation(0, HALT);
        harness.commit_at(harness.get_auction(id).summary.cutoff_ms.subtract_ms(lead_ms));
        harness.close_auction(id);
        assert_eq!(harness.get_auction(id).phase, expected);
    }
}

/// The first repayment funds the only bid of the second auction.
#[test]
fn halt_of_any_length_defaults_no_dependent_rollover() {
    let [a, b, c, d, _] = MEMBERS;
    let debts = [create_debt(a, b, 500), Debt { delay_ms: 1000, ..create_debt(c, d, 500) }];
    for (block_count, interval_ms) in (4..24).map(|count| (count, 450)).chain([(3, DAY_MS)]) {
        let mut scenario = create_scenario(&debts);
        let ids = create_dependent_rollovers(&mut scenario, debts);
        scenario.harness.queue_operation(0, HALT);
        scenario.harness.commit_at(scenario.maturity_ms.subtract_ms(2000));
        scenario.commit_maturity();
        (0..block_count).for_each(|_| drop(scenario.harness.commit_after(interval_ms)));
        assert_eq!(scenario.harness.commit_operation(0, RESUMPTION), Applied);
        let harness = &mut scenario.harness;
        let min_cutoff_ms = harness.fixture.get_time_after(10_000);
        assert_eq!(settle_held_auctions(harness, ids), [500; 2]);
        assert!(harness.get_auction(ids[0]).summary.cutoff_ms >= min_cutoff_ms);
        assert_eq!((scenario.list_statuses(), scenario.count_defaults()), (vec![Repaid; 2], 0));
        scenario.check_replay();
    }
}

#[test]
fn borrower_has_5_to_10_minutes_after_a_halt_to_get_its_funds() {
    let [a, b, c, ..] = MEMBERS;
    let mut scenario = create_scenario(&[create_debt(a, c, 500), create_debt(b, c, 500)]);
    scenario.harness.commit_operation(0, HALT);
    scenario.harness.queue_operation(0, RESUMPTION);
    scenario.harness.commit_at(scenario.maturity_ms.add_ms(7_200_000));
    scenario.harness.queue_operation(TREASURY, create_transfer(a, 500));
    scenario.harness.commit_after(299_999);
    scenario.harness.commit_after(1);
    assert_eq!(scenario.list_statuses(), [Repaid, Active]);
    scenario.harness.commit_after(300_000);
    assert_eq!((scenario.list_statuses(), scenario.count_defaults()), (vec![Repaid, Defaulted], 1));
}

#[test]
fn freeze_revokes_bids_just_before_a_cutoff_that_a_halt_moves() {
    for is_resumed in [false, true] {
        let mut harness = Harness::with_controls();
        let id = harness.create_auction(harness.create_terms());
        harness.queue_bid(id, 1, 0, 1000, 0);
        harness.commit_operation(0, HALT);
        if is_resumed {
            harness.close_auction(id);
            harness.commit_operation(0, RESUMPTION);
        }
        harness.queue_operation(0, freeze_account(1));
        harness.close_auction(id);
        harness.commit_operation(0, RESUMPTION);
        while harness.get_auction(id).phase == AuctionPhase::Open {
            harness.close_auction(id);
        }
        assert_eq!(harness.settle_auction(id).total_awarded_cents, 0);
    }
}

#[test]
fn resumption_does_not_let_a_freeze_select_the_bidders_of_a_near_cutoff() {
    let mut harness = Harness::with_controls();
    let id = harness.create_auction(harness.create_terms());
    harness.queue_bid(id, 1, 0, 1000, 0);
    harness.commit_operation(0, HALT);
    harness.queue_operation(0, freeze_account(1));
    harness.queue_operation(0, RESUMPTION);
    harness.close_auction(id);
    assert_eq!(harness.get_auction(id).phase, AuctionPhase::Open);
}

/// The first repayment funds the only bid of the second auction, whose cutoff follows the resumption.
#[test]
fn cutoff_soon_after_a_resumption_stays_behind_the_held_ones() {
    let [a, b, c, d, _] = MEMBERS;
    for delay_ms in [1001, 5000, 11_000] {
        let debts = [create_debt(a, b, 500), Debt { delay_ms, ..create_debt(c, d, 500) }];
        let mut scenario = create_scenario(&debts);
        let ids = create_dependent_rollovers(&mut scenario, debts);
        scenario.harness.commit_operation(0, HALT);
        scenario.harness.queue_operation(0, RESUMPTION);
        scenario.harness.commit_at(scenario.maturity_ms.add_ms(1000));
        assert_eq!(settle_held_auctions(&mut scenario.harness, ids), [500; 2]);
        assert_eq!((scenario.list_statuses(), scenario.count_defaults()), (vec![Repaid; 2], 0));
    }
}

/// Member `b` lends until the maturity of its own debt.
#[test]
fn halt_or_default_extension_does_not_default_a_lender_with_matched_maturities() {
    let [a, b, c, ..] = MEMBERS;
    for is_halted in [true, false] {
        let mut scenario = create_scenario(&[create_debt(b, c, 500)]);
        scenario.set_balances([0, 500, 0, 0, 0]);
        let cutoff_ms = scenario.maturity_ms.subtract_ms(DAY_MS);
        let mut terms = scenario.create_terms(LowestRateFirst, cutoff_ms);
        (terms.maturity_ms, terms.outage_rule) = (scenario.maturity_ms, OutageRule::default());
        let id = scenario.create_auction(a, terms);
        scenario.harness.queue_bid(id, b, 0, 500, 0);
        if is_halted {
            scenario.harness.commit_operation(0, HALT);
            scenario.harness.queue_operation(0, RESUMPTION);
        }
        scenario.harness.commit_at(cutoff_ms.add_ms(1000));
        while scenario.harness.get_auction(id).phase == AuctionPhase::Open {
            scenario.harness.close_auction(id);
        }
        assert_eq!(scenario.harness.settle_auction(id).total_awarded_cents, 500);
        scenario.commit_maturity();
        assert_eq!(scenario.list_statuses(), [Repaid], "is_halted={is_halted}");
    }
}

#[test]
fn held_auction_can_be_cancelled_or_postponed_however_near_its_cutoff() {
    for (is_resumed, is_cancelled) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut harness = Harness::with_controls();
        let id = harness.create_auction(harness.create_terms());
        harness.queue_bid(id, 1, 0, 1000, 0);
        harness.commit_operation(0, HALT);
        harness.close_auction(id);
        if is_resumed {
            harness.commit_operation(0, RESUMPTION);
        }
        let cutoff_ms = harness.get_auction(id).summary.cutoff_ms;
        let postponement = create_postponement(id, cutoff_ms.add_ms(60_000));
        harness
            .queue_operation(0, if is_cancelled { create_cancellation(id) } else { postponement });
        assert_eq!(harness.commit_at(cutoff_ms.subtract_ms(CUTOFF_GUARD_MS))[0].result, Applied);
        harness.queue_operation(0, RESUMPTION);
        harness.commit_at(cutoff_ms);
        if is_cancelled {
            let phase = harness.get_auction(id).phase;
            assert!(matches!(phase, AuctionPhase::Voided { reason: VoidReason::Cancelled, .. }));
        } else {
            harness.close_auction(id);
            assert_eq!(harness.settle_auction(id).total_awarded_cents, 1000);
        }
    }
}

#[test]
fn halt_permits_no_cancellation_just_before_a_cutoff_that_closes() {
    for is_final_cutoff in [false, true] {
        let mut harness = Harness::with_controls();
        let id = harness.create_auction(harness.create_terms());
        if is_final_cutoff {
            for operation in [HALT, RESUMPTION] {
                harness.commit_operation(0, operation);
                harness.close_auction(id);
            }
        }
        harness.queue_operation(0, HALT);
        harness.queue_operation(0, create_cancellation(id));
        let time_ms = harness.get_auction(id).summary.cutoff_ms.subtract_ms(1999);
        assert_eq!(harness.commit_at(time_ms)[1].result, CutoffTooNear);
    }
}

/// Commits a block at every cutoff, and returns how long after the first auction the second one closes.
fn measure_final_distance_ms(harness: &mut Harness, ids: [AuctionId; 2]) -> i64 {
    commit_cutoffs(harness);
    let [first_ms, second_ms] = ids.map(|id| harness.get_auction(id).summary.cutoff_ms.0 as i64);
    second_ms - first_ms
}

fn create_auction_at(harness: &mut Harness, cutoff_ms: Timestamp) -> AuctionId {
    let mut terms = harness.create_terms();
    terms.clearing.cutoff_ms = cutoff_ms;
    harness.create_auction(terms)
}

#[test]
fn outage_after_a_resumption_keeps_the_order_of_held_cutoffs() {
    for (halt_version, outage_version) in [(V4, V4), (V4, V5), (V5, V5)] {
        for delay_ms in [2500, 4050, 60_000] {
            let mut harness = Harness::with_rules(halt_version);
            let start_ms = harness.fixture.get_time_after(1000);
            let ids = [2700, 4300].map(|ms| create_auction_at(&mut harness, start_ms.add_ms(ms)));
            harness.queue_operation(0, HALT);
            harness.commit_at(start_ms);
            for time_ms in [2700, 4300, 5400, 8600, 10_800] {
                harness.commit_at(start_ms.add_ms(time_ms));
            }
            harness.commit_operation(0, RESUMPTION);
            // The second auction moves to its final cutoff first.
            harness.close_auction(ids[1]);
            harness.fixture.rules_version = outage_version;
            let outage_end_ms = harness.get_auction(ids[0]).summary.cutoff_ms.add_ms(delay_ms);
            harness.commit_at(outage_end_ms);
            let is_ordered = measure_final_distance_ms(&mut harness, ids) > 0;
            let notice_ms =
                harness.get_auction(ids[0]).summary.cutoff_ms.get_ms_since(outage_end_ms);
            let expected = if outage_version == V4 { (false, 2000) } else { (true, 10_000) };
            assert_eq!((is_ordered, notice_ms), expected, "delay_ms={delay_ms}");
        }
    }
}

#[test]
fn second_halt_keeps_the_order_that_the_first_resumption_gave() {
    for (first_version, second_version) in [(V4, V4), (V4, V5), (V5, V5)] {
        for has_final_cutoff in [true, false] {
            let mut harness = Harness::with_rules(first_version);
            let later_id = harness.create_auction(harness.create_terms());
            harness.commit_operation(0, HALT);
            harness.commit_operation(0, RESUMPTION);
            let earlier_ms = harness.fixture.get_time_after(9000);
            let earlier_id = create_auction_at(&mut harness, earlier_ms);
            if has_final_cutoff {
                harness.close_auction(later_id);
            }
            harness.fixture.rules_version = second_version;
            harness.commit_operation(0, HALT);
            harness.commit_operation(0, RESUMPTION);
            let distance_ms = measure_final_distance_ms(&mut harness, [earlier_id, later_id]);
            assert_eq!(distance_ms > 0, second_version == V5, "distance_ms={distance_ms}");
        }
    }
}

/// The first resumption gives a final cutoff 64 s away, which is 1 s after that of a new auction.
#[test]
fn second_halt_does_not_advance_a_final_cutoff() {
    let mut harness = Harness::with_controls();
    let id = harness.create_auction(harness.create_terms());
    harness.commit_operation(0, HALT);
    harness.commit_after(100_000);
    harness.commit_operation(0, RESUMPTION);
    let current_ms = harness.get_auction(id).summary.cutoff_ms;
    let ids = [create_auction_at(&mut harness, current_ms.add_ms(3000)), id];
    harness.commit_operation(0, HALT);
    harness.commit_operation(0, RESUMPTION);
    assert_eq!(measure_final_distance_ms(&mut harness, ids), 1000);
}
