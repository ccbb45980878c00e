//! An auction waits only for those that can change its outcome.

use dalton_ledger::SETTLED_BIDDERS_PER_BLOCK;
use dalton_types::EventStatus::*;
use dalton_types::*;

use super::harness::*;
use super::opening::check_replay;
use crate::fixture::*;

/// Returns how many blocks after its key an auction with one funded bidder settles, if
/// `bidder_count` accounts with `balance_cents` bid in it or in another auctioneer's earlier auction.
fn count_settlement_blocks(bidder_count: usize, balance_cents: u64, is_same_auction: bool) -> u64 {
    let mut harness = Harness::new();
    let (other, mut terms) = (harness.register_auctioneer(), harness.create_terms());
    let id = harness.create_auction(terms);
    harness.queue_bid(id, 1, 0, 1000, 50);
    (terms.clearing.lot_cents, terms.clearing.cutoff_ms) =
        (1, terms.clearing.cutoff_ms.subtract_ms(50));
    let earlier_id = harness.create_auction_as(other, terms);
    for bidder in harness.register_accounts(bidder_count, Roles::default()) {
        harness.queue_operation(2, create_transfer(bidder, balance_cents));
        harness.queue_operation(
            bidder,
            create_bid(if is_same_auction { id } else { earlier_id }, 0, 0),
        );
    }
    if balance_cents == 0 {
        harness.account_count = GENESIS_ACCOUNT_COUNT;
    }
    harness.close_auction(earlier_id);
    harness.close_auction(id);
    harness.queue_opening_key(earlier_id);
    let key_height = harness.fixture.ledger.get_height().0 + 1;
    assert_eq!(harness.settle_auction(id).total_awarded_cents, 1000);
    harness.fixture.ledger.get_height().0 - key_height
}

#[test]
fn another_auctioneers_book_does_not_delay_a_settlement() {
    assert_eq!(count_settlement_blocks(8000, 0, false), 1);
    assert_eq!(count_settlement_blocks(2000, 1, false), 1);
}

#[test]
fn unfunded_bidders_use_none_of_the_opening_budget() {
    assert_eq!(count_settlement_blocks(4 * SETTLED_BIDDERS_PER_BLOCK - 1, 0, true), 4);
}

#[test]
fn bids_without_the_funds_or_credit_for_one_lot_are_opened_only_under_rules_version_1() {
    for rules_version in [RulesVersion::V1, RulesVersion::V2] {
        let mut harness = Harness::with_rules(rules_version);
        (1..3).for_each(|bidder| harness.set_credit_limit(bidder, 1001 - bidder as u64));
        harness.commit_operation(1, create_transfer(3, 999_001));
        let id =
            harness.create_auction(AuctionTerms { bidder_list: Some(0), ..harness.create_terms() });
        harness.fixture.rules_version = RulesVersion::V2;
        (1..3).for_each(|bidder| harness.queue_bid(id, bidder, 0, 1000, 50));
        harness.close_auction(id);
        harness.settle_auction(id);
        assert_eq!(harness.list_outcomes(id), [(InsufficientFunds, 0), (CreditLimitExceeded, 0)]);
        for settlement in harness.list_settlements(id) {
            assert_eq!(settlement.bids[0].content.is_some(), rules_version == RulesVersion::V1);
        }
    }
}

/// Four auctioneers' auctions close in order. The first three share bidders in a chain, and the last
/// shares none. Every order of their keys must give the same awards.
#[test]
fn awards_do_not_depend_on_the_order_of_opening() {
    for key_order in [[0, 1, 2, 3], [3, 2, 1, 0], [2, 0, 3, 1], [1, 3, 2, 0]] {
        let mut harness = Harness::new();
        for account in GENESIS_ACCOUNT_COUNT..GENESIS_ACCOUNT_COUNT + 4 {
            harness.queue_operation(0, create_registration(account, AUCTIONEER_ROLES));
        }
        harness.account_count += 4;
        let mut terms = harness.create_terms();
        let mut ids = Vec::new();
        for (index, bidders) in [&[1][..], &[1, 2], &[2], &[3]].into_iter().enumerate() {
            terms.clearing.cutoff_ms.0 += 100;
            let id = harness.create_auction_as(GENESIS_ACCOUNT_COUNT + index, terms);
            bidders.iter().for_each(|&bidder| harness.queue_bid(id, bidder, 0, 600_000, 50));
            ids.push(id);
        }
        ids.iter().for_each(|&id| harness.close_auction(id));
        let mut has_key = [false; 4];
        for index in key_order {
            has_key[index] = true;
            harness.queue_opening_key(ids[index]);
            (0..2).for_each(|_| drop(harness.commit_after(INTERVAL_MS)));
            let expected =
                [0..1, 0..2, 0..3, 3..4].map(|awaited| !has_key[awaited].contains(&false));
            assert!(ids.iter().map(|&id| harness.get_auction(id).is_finished()).eq(expected));
        }
        let outcomes: Vec<_> = ids.iter().flat_map(|&id| harness.list_outcomes(id)).collect();
        let (awarded, refused) = ((Valid, 600_000), (InsufficientFunds, 0));
        assert_eq!(outcomes, [awarded, refused, awarded, refused, awarded]);
        check_replay(&harness, 2, true, 1);
    }
}
