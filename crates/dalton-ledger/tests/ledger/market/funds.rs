//! Nothing that happens after a cutoff changes the outcome.

use dalton_types::EventStatus::*;
use dalton_types::*;

use super::harness::*;
use crate::fixture::*;

/// Queues a bid that cannot be valid, so that the bidder's settlement shows all its funds.
pub fn queue_excessive_bid(harness: &mut Harness, id: AuctionId, bidder: usize) {
    harness.queue_bid(id, bidder, u32::MAX, u64::MAX, 0);
}

#[test]
fn bidder_can_neither_remove_nor_add_funds_after_the_cutoff() {
    let mut harness = Harness::new();
    let id = harness.create_auction(harness.create_terms());
    harness.queue_bid(id, 1, 0, 900_000, 50);
    harness.queue_bid(id, 2, 0, 1_200_000, 0);
    harness.queue_bid(id, 3, 0, 1000, 100);
    harness.commit_after(1);
    assert_eq!(harness.list_balances(), [1_000_000; 4]);

    // The transfers are in the closing block itself.
    harness.queue_operation(1, create_transfer(2, 400_001));
    harness.queue_operation(1, create_transfer(2, 400_000));
    let entries = harness.commit_at(harness.get_auction(id).summary.cutoff_ms);
    let results: Vec<_> = entries.iter().map(|entry| entry.result).collect();
    assert_eq!(results, [TransactionResult::InsufficientFunds, TransactionResult::Applied]);
    // Every bidder has the same hold, whatever it bid.
    assert_eq!(harness.list_balances(), [1_000_000, 0, 800_000, 400_000]);

    harness.settle_auction(id);
    assert_eq!(harness.list_outcomes(id), [(Valid, 600_000), (InsufficientFunds, 0), (Valid, 0)]);
    assert_eq!(harness.list_balances(), [1_600_000, 0, 1_400_000, 1_000_000]);
}

#[test]
fn auctioneer_can_remove_neither_the_offering_nor_credit_after_the_cutoff() {
    let mut harness = Harness::new();
    harness.set_credit_limit(1, 500_000);
    harness.set_credit_limit(2, 1000);
    let id = harness.create_auction(harness.create_lending_terms());
    harness.queue_bid(id, 1, 0, 500_000, 50);
    harness.queue_bid(id, 2, 0, 2000, 100);
    harness.queue_bid(id, 3, 0, 1000, 100);
    assert_eq!(harness.commit_after(1)[2], TransactionResult::BidderNotEligible);
    harness.close_auction(id);

    harness.set_credit_limit(1, 0);
    harness.set_credit_limit(2, 2000);
    harness.queue_operation(AUCTIONEER, create_transfer(3, 400_000));
    harness.settle_auction(id);
    assert_eq!(harness.list_outcomes(id), [(Valid, 500_000), (CreditLimitExceeded, 0)]);
    assert_eq!(harness.list_balances(), [100_000, 1_500_000, 1_000_000, 1_400_000]);
}

#[test]
fn one_bidder_funds_a_hundred_auctions_with_one_cutoff_in_id_order() {
    let mut harness = Harness::new();
    let terms = harness.create_terms();
    let mut ids: Vec<_> = (0..100).map(|_| harness.create_auction(terms)).collect();
    ids.iter().for_each(|&id| harness.queue_bid(id, 1, 0, 11_000, 50));
    harness.close_auction(ids[0]);
    ids.sort();
    for &id in ids.iter().rev() {
        harness.queue_opening_key(id);
    }
    harness.settle_auction(ids[99]);
    let outcomes: Vec<_> = ids.iter().flat_map(|&id| harness.list_outcomes(id)).collect();
    assert_eq!(outcomes, [&[(Valid, 11_000); 90][..], &[(InsufficientFunds, 0); 10]].concat());
    assert_eq!(harness.list_balances()[1], 10_000);
}

#[test]
fn later_auction_uses_what_an_earlier_one_leaves() {
    let mut harness = Harness::new();
    let mut terms = harness.create_terms();
    terms.clearing.offering_cents = 5_000_000;
    let first = harness.create_auction(terms);
    terms.clearing.cutoff_ms.0 += 100;
    let second = harness.create_auction(terms);
    harness.queue_bid(first, 1, 0, 300_000, 50);
    harness.queue_bid(second, 1, 0, 700_000, 50);
    harness.queue_bid(second, 1, 1, 1000, 50);
    harness.close_auction(first);
    harness.close_auction(second);

    harness.queue_opening_key(second);
    (0..5).for_each(|_| drop(harness.commit_after(INTERVAL_MS)));
    assert_eq!(harness.get_auction(second).phase, AuctionPhase::Opening);
    harness.settle_auction(first);
    assert_eq!(harness.list_outcomes(second), [(Valid, 700_000), (InsufficientFunds, 0)]);
}

#[test]
fn credit_limit_spans_auctions_and_a_repayment_frees_it_from_the_next_cutoff() {
    let mut harness = Harness::new();
    harness.set_credit_limit(1, 100_000);
    let run_auction = |harness: &mut Harness, repaid_loan: Option<LoanId>| {
        let id = harness.create_auction(harness.create_lending_terms());
        harness.queue_bid(id, 1, 0, 60_000, 0);
        harness.close_auction(id);
        if let Some(loan_id) = repaid_loan {
            harness.commit_operation(1, Operation::RepayLoan { loan_id, principal_cents: None });
        }
        harness.settle_auction(id);
        (id, harness.list_outcomes(id)[0].0)
    };
    let (auction_id, status) = run_auction(&mut harness, None);
    assert_eq!(status, Valid);
    let loan_id = LoanId { auction_id, index: 0 };
    assert_eq!(run_auction(&mut harness, Some(loan_id)).1, CreditLimitExceeded);
    assert_eq!(run_auction(&mut harness, None).1, Valid);
}

#[test]
fn a_settlement_shows_no_funds_beyond_the_bids_or_one_lot() {
    for (rules_version, expected_cents) in
        [(RulesVersion::V3, [1_000_000; 3]), (RulesVersion::CURRENT, [5000, 1000, 1_000_000])]
    {
        let mut harness = Harness::with_rules(rules_version);
        let id = harness.create_auction(harness.create_terms());
        for (bidder, bid_id, cents) in [(1, 0, 2000), (1, 1, 3000), (2, 0, 1), (3, 0, 1_001_000)] {
            harness.queue_bid(id, bidder, bid_id, cents, 0);
        }
        harness.close_auction(id);
        assert_eq!(harness.settle_auction(id).total_awarded_cents, 5000);
        let funds = harness.list_settlements(id).into_iter().map(|it| it.limits.funds_cents);
        assert_eq!(Vec::from_iter(funds), expected_cents.map(Some));
    }
}

#[test]
#[should_panic(expected = "the settlement shows the lender's funds")]
fn known_issue_a_settlement_hides_the_funds_of_a_lender_that_bids_above_them() {
    let mut harness = Harness::with_rules(RulesVersion::CURRENT);
    let id = harness.create_auction(harness.create_terms());
    harness.queue_bid(id, 1, 0, 1_001_000, 0);
    harness.close_auction(id);
    harness.settle_auction(id);
    let funds_cents = harness.list_settlements(id)[0].limits.funds_cents;
    assert_ne!(funds_cents, Some(1_000_000), "the settlement shows the lender's funds");
}

#[test]
#[should_panic(expected = "the public total shows the other bid")]
fn known_issue_the_result_of_two_bidders_hides_the_bid_of_each_from_the_other() {
    let totals_cents = [2000, 3000].map(|other_cents| {
        let mut harness = Harness::with_rules(RulesVersion::CURRENT);
        let id = harness.create_auction(harness.create_terms());
        harness.queue_bid(id, 1, 0, 1000, 0);
        harness.queue_bid(id, 2, 0, other_cents, 0);
        harness.close_auction(id);
        harness.settle_auction(id).total_awarded_cents
    });
    assert_eq!(totals_cents[0], totals_cents[1], "the public total shows the other bid");
}
