//! Roll-overs, and the collections that wait for them.

use dalton_ledger::MIN_OPENING_TIMEOUT_BLOCKS;
use dalton_types::Direction::*;
use dalton_types::LoanStatus::*;

use super::*;

#[test]
fn loan_rolls_over_by_an_auction_with_a_cutoff_up_to_the_maturity() {
    let [a, b, ..] = MEMBERS;
    for direction in [LowestRateFirst, HighestRateFirst] {
        for lead_ms in [0, 30_000] {
            let mut scenario = Scenario::new(&[create_debt(a, b, 500)], [100, 0, 0, 0, 0]);
            let cutoff_ms = scenario.maturity_ms.subtract_ms(lead_ms);
            let id = scenario.create_financing(a, 450, direction, cutoff_ms);
            scenario.harness.close_auction(id);
            scenario.harness.queue_operation(a, create_transfer(TREASURY, 1));
            assert_eq!(scenario.harness.commit_after(60_000), [InsufficientFunds]);
            assert_eq!(scenario.list_statuses(), [Active]);
            scenario.harness.settle_auction(id);
            assert_eq!((scenario.list_statuses(), scenario.count_defaults()), (vec![Repaid], 0));
            assert_eq!(scenario.list_balances(), [50, 500, 0, 0, 0]);
        }
    }
}

#[test]
fn auction_with_a_cutoff_after_the_maturity_postpones_nothing() {
    let [a, b, ..] = MEMBERS;
    let mut scenario = Scenario::new(&[create_debt(a, b, 500)], [0; 5]);
    let cutoff_ms = scenario.maturity_ms.add_ms(1);
    scenario.create_financing(a, 500, LowestRateFirst, cutoff_ms);
    scenario.harness.commit_at(cutoff_ms);
    assert_eq!(scenario.list_statuses(), [Defaulted]);
}

#[test]
fn lenders_wait_for_postponed_receipts_and_other_borrowers_do_not() {
    let [a, b, c, d, e] = MEMBERS;
    let later = Debt { delay_ms: 1000, ..create_debt(c, d, 300) };
    let debts = [
        create_debt(a, b, 500),
        create_debt(b, c, 400),
        later,
        create_debt(d, a, 20),
        create_debt(e, d, 7),
    ];
    let mut scenario = Scenario::new(&debts, [0, 0, 0, 20, 0]);
    let id = scenario.create_financing(a, 480, LowestRateFirst, scenario.maturity_ms);
    scenario.harness.close_auction(id);
    scenario.commit_blocks(20);
    assert_eq!(scenario.list_statuses(), [Active, Active, Active, Repaid, Defaulted]);
    scenario.harness.settle_auction(id);
    assert_eq!(scenario.list_statuses(), [Repaid, Repaid, Repaid, Repaid, Defaulted]);
    assert_eq!((scenario.list_balances(), scenario.count_defaults()), ([0, 100, 100, 300, 0], 1));
    scenario.check_replay();
}

#[test]
fn stall_across_the_cutoff_and_the_maturity_causes_no_default() {
    let [a, b, ..] = MEMBERS;
    let mut scenario = Scenario::new(&[create_debt(a, b, 500)], [0; 5]);
    let id = scenario.create_financing(a, 500, LowestRateFirst, scenario.maturity_ms);
    scenario.harness.commit_at(scenario.maturity_ms.add_ms(DAY_MS));
    scenario.harness.commit_after(DAY_MS);
    scenario.harness.settle_auction(id);
    assert_eq!((scenario.list_statuses(), scenario.count_defaults()), (vec![Repaid], 0));
}

/// The borrower lends what it owes until a later maturity, so it defaults however late the opening is.
#[test]
fn loan_that_opens_after_its_maturity_is_collected_after_earlier_maturities() {
    let [a, b, c, ..] = MEMBERS;
    for opening_delay_ms in [1, 2000] {
        let mut scenario = Scenario::new(&[create_debt(a, b, 500)], [500, 0, 0, 0, 0]);
        let terms = scenario.create_terms(LowestRateFirst, scenario.maturity_ms);
        let maturity_ms = scenario.maturity_ms.add_ms(1000);
        let id = scenario.create_auction(c, AuctionTerms { maturity_ms, ..terms });
        scenario.harness.queue_bid(id, a, 0, 500, 0);
        scenario.harness.close_auction(id);
        scenario.harness.commit_after(opening_delay_ms);
        scenario.harness.settle_auction(id);
        assert_eq!(scenario.count_defaults(), 1, "opening_delay_ms is {opening_delay_ms}");
        scenario.check_replay();
    }
}

#[test]
fn voiding_of_the_auction_ends_the_postponement() {
    let [a, b, ..] = MEMBERS;
    let mut scenario = Scenario::new(&[create_debt(a, b, 500)], [100, 0, 0, 0, 0]);
    let id = scenario.create_financing(a, 500, LowestRateFirst, scenario.maturity_ms);
    scenario.harness.close_auction(id);
    scenario.commit_blocks(MIN_OPENING_TIMEOUT_BLOCKS - 1);
    assert_eq!(scenario.list_statuses(), [Active]);
    scenario.commit_blocks(1);
    assert_eq!(
        (scenario.list_statuses(), scenario.list_owed_cents()),
        (vec![Defaulted], vec![400])
    );
}

/// The first auction holds the whole balance until it is voided, and two later ones overlap it.
#[test]
fn auctions_with_a_later_cutoff_neither_hold_nor_use_the_owed_funds() {
    let [a, b, c, ..] = MEMBERS;
    let mut scenario = Scenario::new(&[create_debt(a, b, 500)], [1000, 0, 0, 0, 0]);
    let ids = [0, 400_000, 400_000].map(|delay_ms| {
        let terms = scenario.create_terms(LowestRateFirst, scenario.maturity_ms.add_ms(delay_ms));
        let id = scenario.create_auction(
            c,
            AuctionTerms { opening_timeout_ms: MAX_OPENING_TIMEOUT_MS, ..terms },
        );
        scenario.harness.queue_bid(id, a, 0, 501, 0);
        scenario.harness.queue_bid(id, a, 1, 250, 0);
        id
    });
    ids[..2].iter().for_each(|&id| scenario.harness.close_auction(id));
    scenario.commit_blocks(MIN_OPENING_TIMEOUT_BLOCKS);
    scenario.harness.commit_at(scenario.maturity_ms.add_ms(MAX_OPENING_TIMEOUT_MS - 1));
    assert_eq!(scenario.list_statuses(), [Active]);
    scenario.harness.commit_after(1);
    assert_eq!((scenario.list_statuses(), scenario.count_defaults()), (vec![Repaid], 0));

    scenario.harness.queue_opening_key(ids[1]);
    scenario.harness.settle_auction(ids[2]);
    assert_eq!(
        scenario.harness.list_outcomes(ids[2]),
        [(EventStatus::InsufficientFunds, 0), (EventStatus::Valid, 250)]
    );
    assert_eq!(
        (scenario.list_statuses(), scenario.list_balances()),
        (vec![Repaid], [0, 500, 500, 0, 0])
    );
    scenario.check_replay();
}

#[test]
fn collection_waits_for_the_unawarded_escrow() {
    let [a, b, ..] = MEMBERS;
    let mut scenario = Scenario::new(&[create_debt(a, b, 500)], [600_000, 0, 0, 0, 0]);
    let limits = vec![CreditLimit { bidder: get_key(b), limit_cents: 1 }];
    scenario.harness.queue_operation(a, Operation::SetCreditLimits { bidder_list: 0, limits });
    let id =
        scenario.create_auction(a, scenario.create_terms(HighestRateFirst, scenario.maturity_ms));
    scenario.harness.close_auction(id);
    scenario.harness.settle_auction(id);
    assert_eq!((scenario.list_statuses(), scenario.count_defaults()), (vec![Repaid], 0));
}

/// The last of the 600 older loans is collected in the second block of the maturity.
#[test]
fn receipts_from_version_1_loans_count_at_their_maturity() {
    let mut harness = Harness::with_rules(RulesVersion::V1);
    harness.set_credit_limit(TREASURY, 600_000);
    let mut terms = harness.create_lending_terms();
    (terms.clearing.offering_cents, terms.clearing.max_bids_per_bidder) = (100_000, 100);
    let ids = [(); 6].map(|()| harness.create_auction(terms));
    for id in ids {
        (0..100).for_each(|bid_id| harness.queue_bid(id, TREASURY, bid_id, 1000, 0));
    }
    harness.close_auction(ids[0]);
    ids.into_iter().for_each(|id| harness.queue_opening_key(id));
    harness.settle_auction(ids[0]);
    harness.fixture.rules_version = RulesVersion::V2;

    let debts = [create_debt(AUCTIONEER, MEMBERS[0], 600_000)];
    let mut scenario = Scenario::from_harness(harness, terms.maturity_ms, &debts, [0; 5]);
    assert_eq!(
        scenario.harness.commit_operation(AUCTIONEER, create_transfer(TREASURY, 1_000_000)),
        Applied
    );
    scenario.commit_maturity();
    assert_eq!(scenario.list_statuses(), [Active]);
    scenario.commit_blocks(1);
    assert_eq!((scenario.list_statuses(), scenario.count_defaults()), (vec![Repaid], 0));
    scenario.check_replay();
}

/// One block reaches both maturities, as after a stall.
#[test]
fn version_1_loan_is_collected_after_the_receipts_of_an_earlier_maturity() {
    let mut harness = Harness::with_rules(RulesVersion::V1);
    let terms = harness.create_terms();
    let auction_id = harness.create_auction(terms);
    harness.queue_bid(auction_id, TREASURY, 0, 1000, 0);
    harness.close_auction(auction_id);
    harness.settle_auction(auction_id);
    assert_eq!(harness.commit_operation(AUCTIONEER, create_transfer(TREASURY, 1_000_000)), Applied);
    harness.fixture.rules_version = RulesVersion::V2;

    let (debts, earlier_ms) =
        ([create_debt(MEMBERS[0], AUCTIONEER, 1000)], terms.maturity_ms.subtract_ms(1));
    let mut scenario = Scenario::from_harness(harness, earlier_ms, &debts, [1000, 0, 0, 0, 0]);
    scenario.harness.commit_at(terms.maturity_ms);
    let loan = scenario.harness.get_loan(LoanId { auction_id, index: 0 }).unwrap();
    assert_eq!((loan.status, scenario.count_defaults()), (Repaid, 0));
    scenario.check_replay();
}

/// The roll-over shares its lender with the last of another auctioneer's earlier auctions, in each of
/// which accounts with 1 cent have bids that cost a pairing.
#[test]
fn backlog_of_another_auctioneer_does_not_default_a_roll_over() {
    let [a, b, c, ..] = MEMBERS;
    let harness = Harness::with_snapshot_interval(1024);
    let maturity_ms = harness.fixture.get_time_after(10 * DAY_MS);
    let mut scenario =
        Scenario::from_harness(harness, maturity_ms, &[create_debt(a, b, 500)], [0; 5]);
    let id = scenario.create_financing(a, 500, LowestRateFirst, maturity_ms);
    let terms = scenario.create_terms(LowestRateFirst, maturity_ms.subtract_ms(50));
    let mut earlier_ids = [(); 100].map(|()| scenario.create_auction(c, terms));
    earlier_ids.sort();
    let harness = &mut scenario.harness;
    let create_malformed_bids = |auction_id| {
        [0, 1, 2, 3].map(|byte: u8| {
            let (bid_id, payload) = (byte.into(), vec![byte; dalton_sealing::SEALED_BID_BYTES]);
            Operation::Bid { auction_id, bid_id, version: 1, payload }
        })
    };
    for bidder in harness.register_accounts(70, Roles::default()) {
        harness.queue_operation(TREASURY, create_transfer(bidder, 1));
        let bids = earlier_ids.into_iter().flat_map(create_malformed_bids);
        bids.for_each(|bid| harness.queue_operation(bidder, bid));
    }
    harness.queue_bid(earlier_ids[99], TREASURY, 0, 1, 0);
    harness.close_auction(earlier_ids[0]);
    harness.close_auction(id);
    earlier_ids.into_iter().chain([id]).for_each(|id| harness.queue_opening_key(id));
    scenario.commit_blocks(MIN_OPENING_TIMEOUT_BLOCKS);
    scenario.harness.commit_after(DAY_MS);
    assert!(!scenario.harness.get_auction(id).is_finished());
    scenario.harness.settle_auction(id);
    assert_eq!((scenario.list_statuses(), scenario.count_defaults()), (vec![Repaid], 0));
}

/// The borrower of the older loan has its funds in the hold of an auction, in which it wins `award_cents`.
#[test]
fn collection_waits_for_a_postponed_version_1_receipt() {
    let [a, b, c, ..] = MEMBERS;
    for (award_cents, expected_status) in [(1, Repaid), (2, Defaulted)] {
        let mut harness = Harness::with_rules(RulesVersion::V1);
        harness.set_credit_limit(2, 1000);
        let terms = harness.create_lending_terms();
        let auction_id = harness.create_auction(terms);
        harness.queue_bid(auction_id, 2, 0, 1000, 0);
        harness.close_auction(auction_id);
        harness.settle_auction(auction_id);
        harness.fixture.rules_version = RulesVersion::V2;

        let debts = [create_debt(AUCTIONEER, a, 1000), create_debt(a, b, 1000)];
        let mut scenario = Scenario::from_harness(harness, terms.maturity_ms, &debts, [0; 5]);
        let id =
            scenario.create_auction(c, scenario.create_terms(LowestRateFirst, terms.maturity_ms));
        scenario.harness.queue_operation(AUCTIONEER, create_transfer(TREASURY, 1_000_000));
        scenario.harness.queue_operation(TREASURY, create_transfer(2, 1));
        scenario.harness.queue_bid(id, 2, 0, award_cents, 0);
        scenario.harness.close_auction(id);
        scenario.commit_blocks(20);
        assert_eq!(scenario.list_statuses(), [Active; 2]);
        scenario.harness.settle_auction(id);
        scenario.commit_blocks(10);
        assert_eq!(scenario.list_statuses(), [expected_status; 2]);
        scenario.check_replay();
    }
}

/// Account 0 lends in the older loan, owes as much 100 ms later, and borrows after another 200 ms.
/// No collection follows the default of the older loan, so it must then accept a repayment.
#[test]
fn postponed_version_1_loan_rejects_a_repayment_while_a_later_cutoff_waits() {
    let [creditor, auctioneer, ..] = MEMBERS;
    for is_defaulted in [false, true] {
        let mut harness = Harness::with_rules(RulesVersion::V1);
        harness.set_credit_limit(2, 1000);
        let terms @ AuctionTerms { maturity_ms, .. } = harness.create_lending_terms();
        let auction_id = harness.create_auction(terms);
        harness.queue_bid(auction_id, 2, 0, 1000, 0);
        harness.close_auction(auction_id);
        harness.settle_auction(auction_id);
        harness.fixture.rules_version = RulesVersion::CURRENT;

        let debts = [Debt { delay_ms: 100, ..create_debt(AUCTIONEER, creditor, 1000) }];
        let mut scenario = Scenario::from_harness(harness, maturity_ms, &debts, [0; 5]);
        let loan_id = LoanId { auction_id, index: 0 };
        scenario.loan_ids.push(loan_id);
        let later_id =
            scenario.create_financing(AUCTIONEER, 5, LowestRateFirst, maturity_ms.add_ms(300));
        let earlier_id = if is_defaulted {
            scenario.harness.commit_operation(2, create_transfer(TREASURY, 1));
            scenario.create_financing(AUCTIONEER, 1000, LowestRateFirst, maturity_ms)
        } else {
            let terms = scenario.create_terms(LowestRateFirst, maturity_ms);
            let id = scenario.create_auction(auctioneer, terms);
            scenario.harness.queue_operation(TREASURY, create_transfer(2, 1));
            scenario.harness.queue_bid(id, 2, 0, 1, 0);
            id
        };
        scenario.harness.queue_operation(AUCTIONEER, create_transfer(TREASURY, 1_000_000));
        scenario.commit_blocks(1);
        scenario.commit_maturity();
        scenario.harness.commit_at(maturity_ms.add_ms(300));
        scenario.harness.queue_operation(TREASURY, create_transfer(2, 1000));
        let repayment = Operation::RepayLoan { loan_id, principal_cents: None };
        scenario.harness.queue_operation(2, repayment);
        let results = scenario.harness.commit_after(1);
        scenario.harness.settle_auction(earlier_id);
        scenario.harness.commit_after(1000);
        scenario.commit_blocks(10);
        assert_eq!(scenario.count_defaults(), usize::from(is_defaulted));
        assert_eq!(results, [Applied, if is_defaulted { Applied } else { LoanInCollection }]);
        assert_eq!(scenario.list_statuses(), [Repaid; 2]);
        assert_eq!(scenario.harness.settle_auction(later_id).total_awarded_cents, 5);
        scenario.check_replay();
    }
}

/// The escrow that the auction returns pays the arrears, which pay the later loan.
#[test]
fn delay_of_a_defaulters_auction_does_not_default_its_lender() {
    let [a, b, c, ..] = MEMBERS;
    for opening_delay_ms in [1, 3000] {
        let debts = [create_debt(a, b, 500), Debt { delay_ms: 2000, ..create_debt(b, c, 500) }];
        let mut scenario = Scenario::new(&debts, [600_000, 0, 0, 0, 0]);
        let limits = vec![CreditLimit { bidder: get_key(c), limit_cents: 1 }];
        scenario.harness.queue_operation(a, Operation::SetCreditLimits { bidder_list: 0, limits });
        let terms = scenario.create_terms(HighestRateFirst, scenario.maturity_ms.add_ms(1000));
        let id = scenario.create_auction(a, terms);
        scenario.commit_maturity();
        scenario.harness.close_auction(id);
        scenario.harness.commit_after(opening_delay_ms);
        assert_eq!(scenario.list_statuses(), [Defaulted, Active]);
        scenario.harness.settle_auction(id);
        scenario.commit_blocks(10);
        assert_eq!((scenario.list_statuses(), scenario.count_defaults()), (vec![Repaid; 2], 1));
        scenario.check_replay();
    }
}
