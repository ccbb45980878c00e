//! A payment before the cutoff of a waiting auction scans the queue, and the budgets count that.

use std::collections::BTreeMap;

use dalton_ledger::{COLLECTION_STEPS_PER_BLOCK, LOANS_PER_BLOCK, SETTLED_BIDDERS_PER_BLOCK};
use dalton_types::*;

use super::funds::queue_excessive_bid;
use super::harness::*;
use crate::fixture::*;

const BIDDER_COUNT: usize = 800;
/// Each scan of this many queued auctions costs 2 steps.
const WAITING_AUCTION_COUNT: usize = 130;

/// Settles and collects one auction of account 0, for which the later auctions with its bids wait.
fn run_auction(direction: Direction) -> Harness {
    let mut harness = Harness::with_snapshot_interval(1024);
    let other = harness.register_auctioneer();
    let bidders = harness.register_accounts(BIDDER_COUNT, Roles::default());
    for bidder in bidders.clone() {
        let limits = vec![CreditLimit { bidder: get_key(bidder), limit_cents: 1 }];
        harness.queue_operation(AUCTIONEER, Operation::SetCreditLimits { bidder_list: 0, limits });
        harness.queue_operation(1, create_transfer(bidder, 1));
    }
    let mut terms = harness.create_lending_terms();
    (terms.clearing.direction, terms.clearing.lot_cents) = (direction, 1);
    terms.maturity_ms = terms.clearing.cutoff_ms.add_ms(1);
    let id = harness.create_auction(terms);
    let mut later_terms = harness.create_terms();
    later_terms.clearing.cutoff_ms.0 += 100;
    let later_ids =
        [(); WAITING_AUCTION_COUNT].map(|()| harness.create_auction_as(other, later_terms));
    bidders.for_each(|bidder| harness.queue_bid(id, bidder, 0, 1, 0));
    later_ids.iter().for_each(|&id| harness.queue_bid(id, AUCTIONEER, 0, 1000, 0));
    queue_excessive_bid(&mut harness, later_ids.into_iter().min().unwrap(), AUCTIONEER);
    harness.commit_after(1);
    harness.commit_at(later_terms.clearing.cutoff_ms);
    assert_eq!(harness.settle_auction(id).award_count as usize, BIDDER_COUNT);
    let first_id = later_ids.into_iter().min().unwrap();
    harness.settle_auction(first_id);
    assert_eq!(harness.list_settlements(first_id)[0].limits.funds_cents, Some(1_000_000));
    harness
}

fn count_max_events_per_block(harness: &Harness, is_counted: fn(&LedgerEvent) -> bool) -> usize {
    let mut event_counts = BTreeMap::<Height, usize>::new();
    for (height, event) in harness.iter_events() {
        *event_counts.entry(height).or_default() += usize::from(is_counted(event));
    }
    event_counts.into_values().max().unwrap()
}

#[test]
fn corrections_use_the_budgets_and_a_borrowing_auctioneer_needs_one_per_block() {
    let mut max_payment_count = 0;
    for (direction, expected_bidder_count) in [
        (Direction::HighestRateFirst, SETTLED_BIDDERS_PER_BLOCK.div_ceil(1 + 2)),
        (Direction::LowestRateFirst, BIDDER_COUNT),
    ] {
        let harness = run_auction(direction);
        let bidder_count = count_max_events_per_block(&harness, |event| {
            matches!(event, LedgerEvent::BidderSettled { .. })
        });
        let payment_count = count_max_events_per_block(&harness, |event| {
            matches!(event, LedgerEvent::LoanPayment { .. })
        });
        assert_eq!(bidder_count, expected_bidder_count);
        max_payment_count = payment_count.max(max_payment_count);
    }
    assert_eq!(max_payment_count, COLLECTION_STEPS_PER_BLOCK.div_ceil(8 + 2));
}

#[test]
fn corrections_for_version_1_loans_use_the_visit_budget() {
    let mut harness = Harness::with_rules(RulesVersion::V1);
    let other = harness.register_auctioneer();
    let lenders = harness.register_accounts(LOANS_PER_BLOCK / 2, Roles::default());
    lenders.clone().for_each(|lender| harness.queue_operation(1, create_transfer(lender, 1)));
    let mut terms = harness.create_terms();
    terms.clearing.lot_cents = 1;
    let id = harness.create_auction(terms);
    lenders.for_each(|lender| harness.queue_bid(id, lender, 0, 1, 0));
    harness.close_auction(id);
    assert_eq!(harness.settle_auction(id).award_count as usize, LOANS_PER_BLOCK / 2);
    harness.fixture.rules_version = RulesVersion::CURRENT;

    let mut later_terms = AuctionTerms { maturity_ms: terms.maturity_ms.add_ms(DAY_MS), ..terms };
    later_terms.clearing.cutoff_ms = terms.maturity_ms.add_ms(100);
    let later_ids =
        [(); WAITING_AUCTION_COUNT].map(|()| harness.create_auction_as(other, later_terms));
    later_ids.iter().for_each(|&id| harness.queue_bid(id, AUCTIONEER, 0, 1000, 0));
    queue_excessive_bid(&mut harness, later_ids.into_iter().min().unwrap(), AUCTIONEER);
    harness.commit_after(1);
    harness.commit_at(later_terms.clearing.cutoff_ms);
    let first_id = later_ids.into_iter().min().unwrap();
    harness.settle_auction(first_id);
    assert_eq!(harness.list_settlements(first_id)[0].limits.funds_cents, Some(1_000_000));
    let payment_count = count_max_events_per_block(&harness, |event| {
        matches!(event, LedgerEvent::LoanPayment { .. })
    });
    assert_eq!(payment_count, LOANS_PER_BLOCK.div_ceil(1 + 2));
}
