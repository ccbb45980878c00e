//! An operator's halt of the market across cutoffs and maturities.

use dalton_types::Direction::*;
use dalton_types::LoanStatus::*;

use super::*;

const HALT: Operation = Operation::HaltMarket {};
const RESUMPTION: Operation = Operation::ResumeMarket {};

fn create_scenario(debts: &[Debt]) -> Scenario {
    let harness = Harness::with_controls();
    let maturity_ms = harness.fixture.get_time_after(10 * DAY_MS);
    Scenario::from_harness(harness, maturity_ms, debts, [0; 5])
}

#[test]
fn only_an_operator_halts_and_a_halt_stops_payments_but_no_bid() {
    assert_eq!(Harness::new().commit_operation(0, HALT), ControlsNotEnabled);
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
        let ids = [(debts[0], TREASURY), (debts[1], b)].map(|(debt, bidder)| {
            let cutoff_ms = scenario.maturity_ms.add_ms(debt.delay_ms);
            let id = scenario
                .create_auction(debt.borrower, scenario.create_terms(LowestRateFirst, cutoff_ms));
            scenario.harness.queue_bid(id, bidder, 0, 500, 0);
            id
        });
        scenario.harness.queue_operation(0, HALT);
        scenario.harness.commit_at(scenario.maturity_ms.subtract_ms(2000));
        scenario.commit_maturity();
        (0..block_count).for_each(|_| drop(scenario.harness.commit_after(interval_ms)));
        assert_eq!(scenario.harness.commit_operation(0, RESUMPTION), Applied);
        let (harness, mut closing_times_ms) = (&mut scenario.harness, Vec::new());
        let min_cutoff_ms = harness.fixture.get_time_after(10_000);
        while let Some(cutoff_ms) = harness.fixture.ledger.find_next_cutoff(Timestamp(0)) {
            harness.commit_at(cutoff_ms);
        }
        for id in ids {
            assert_eq!(harness.settle_auction(id).total_awarded_cents, 500);
            closing_times_ms.push(harness.get_auction(id).summary.cutoff_ms);
        }
        assert!(closing_times_ms[0] >= min_cutoff_ms);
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
