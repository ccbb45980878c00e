//! The budget of closing. A deferred book gives its bidders the limits that they had at the cutoff.

use std::time::Duration;

use dalton_ledger::{
    CLOSED_BIDDERS_PER_BLOCK, MIN_OPENING_TIMEOUT_BLOCKS, SETTLED_BIDDERS_PER_BLOCK,
};
use dalton_types::TransactionResult::*;
use dalton_types::*;
use rustix::time::{ClockId, clock_gettime};

use super::funds::queue_excessive_bid;
use super::harness::*;
use super::opening::check_replay;
use crate::fixture::*;

/// Returns the ids in queue order. Each book uses the budget of one block.
fn create_large_books<const COUNT: usize>(
    harness: &mut Harness,
    terms: AuctionTerms,
) -> [AuctionId; COUNT] {
    let bidders = harness.register_idle_bidders();
    let mut ids = [(); COUNT].map(|()| harness.create_auction(terms));
    ids.iter().for_each(|&id| harness.enlarge_book(id, &bidders));
    ids.sort();
    ids
}

fn commit_cutoff(harness: &mut Harness, terms: AuctionTerms) -> Vec<TransactionResult> {
    harness.commit_after(terms.clearing.cutoff_ms.get_ms_since(harness.fixture.get_time_after(0)))
}

fn settle_and_list_limits(harness: &mut Harness, ids: &[AuctionId]) -> Vec<BidderLimits> {
    ids.iter().for_each(|&id| _ = harness.settle_auction(id));
    let settlements = ids.iter().flat_map(|&id| harness.list_settlements(id));
    settlements.map(|settlement| settlement.limits).collect()
}

#[test]
fn each_block_visits_one_large_book_and_another_auctioneer_does_not_wait() {
    let mut harness = Harness::with_snapshot_interval(1024);
    let (other, mut terms) = (harness.register_auctioneer(), harness.create_terms());
    terms.clearing.offering_cents = 1000;
    let ids: [_; 6] = create_large_books(&mut harness, terms);
    ids.iter().for_each(|&id| harness.queue_bid(id, 1, 0, 1000, 0));
    terms.clearing.cutoff_ms.0 += INTERVAL_MS;
    let other_id = harness.create_auction_as(other, terms);
    harness.queue_bid(other_id, 2, 0, 1000, 0);
    harness.close_auction(ids[0]);
    assert!(ids.iter().all(|&id| harness.get_auction(id).phase == AuctionPhase::Closed));
    assert_eq!(harness.list_balances()[1], 999_000);
    harness.commit_after(INTERVAL_MS);
    ids.iter().for_each(|&id| harness.queue_opening_key(id));
    assert_eq!(harness.settle_auction(other_id).total_awarded_cents, 1000);
    assert_eq!(harness.list_balances()[1], 996_000);
    assert_eq!(harness.settle_auction(ids[5]).total_awarded_cents, 1000);
}

#[test]
fn bidder_of_a_deferred_book_can_neither_remove_nor_add_funds() {
    let mut harness = Harness::new();
    let terms = harness.create_terms();
    let ids: [_; 4] = create_large_books(&mut harness, terms);
    harness.queue_bid(ids[3], 1, 0, 900_000, 50);
    queue_excessive_bid(&mut harness, ids[3], 1);
    harness.queue_bid(ids[3], 2, 0, 1_200_000, 0);
    // The snapshot after the closing block has deferred books and logged changes.
    while harness.fixture.ledger.get_height().0 < 2 * SNAPSHOT_INTERVAL_BLOCKS - 1 {
        harness.commit_after(1);
    }
    harness.queue_operation(1, create_transfer(2, 400_001));
    harness.queue_operation(1, create_transfer(2, 400_000));
    assert_eq!(commit_cutoff(&mut harness, terms), [InsufficientFunds, Applied]);
    let limits = settle_and_list_limits(&mut harness, &ids);
    assert!(limits.iter().map(|limits| limits.funds_cents).eq([Some(1_000_000); 2]));
    assert_eq!(harness.list_balances(), [1_600_000, 0, 1_400_000, 1_000_000]);
    check_replay(&harness, 2, true, 0);
}

#[test]
fn new_limits_and_repayments_do_not_change_the_credit_in_a_deferred_book() {
    let mut harness = Harness::new();
    (1..4).for_each(|bidder| harness.set_credit_limit(bidder, 5000));
    let auction_id = harness.create_auction(harness.create_lending_terms());
    harness.queue_bid(auction_id, 1, 0, 2000, 0);
    harness.close_auction(auction_id);
    harness.settle_auction(auction_id);
    let mut terms = harness.create_lending_terms();
    terms.clearing.offering_cents = 100_000;
    let ids: [_; 4] = create_large_books(&mut harness, terms);
    (1..4).for_each(|bidder| harness.queue_bid(ids[3], bidder, 0, 1000, 0));
    harness.close_auction(ids[0]);
    harness.queue_operation(
        1,
        Operation::RepayLoan { loan_id: LoanId { auction_id, index: 0 }, principal_cents: None },
    );
    harness.set_credit_limit(2, 0);
    harness.set_credit_limit(3, 9000);
    let limits = settle_and_list_limits(&mut harness, &ids);
    assert!(limits.iter().map(|limits| limits.credit_cents).eq([3000, 5000, 5000].map(Some)));
}

#[test]
fn later_auction_that_is_visited_first_keeps_its_hold_and_draws_second() {
    let mut harness = Harness::new();
    let (other, terms) = (harness.register_auctioneer(), harness.create_terms());
    let ids: [_; 3] = create_large_books(&mut harness, terms);
    let mut later_terms = terms;
    later_terms.clearing.cutoff_ms.0 += INTERVAL_MS;
    let later_id = harness.create_auction_as(other, later_terms);
    [ids[2], later_id].into_iter().for_each(|id| harness.queue_bid(id, 1, 0, 600_000, 0));
    [ids[2], later_id].into_iter().for_each(|id| queue_excessive_bid(&mut harness, id, 1));
    harness.commit_after(1);
    harness.queue_operation(2, create_transfer(1, 200_000));
    commit_cutoff(&mut harness, terms);
    commit_cutoff(&mut harness, later_terms);
    harness.queue_opening_key(later_id);
    for _ in 0..4 {
        assert_eq!(harness.commit_operation(1, create_transfer(2, 1)), InsufficientFunds);
    }
    let limits = settle_and_list_limits(&mut harness, &[&ids[..], &[later_id]].concat());
    assert!(limits.iter().map(|limits| limits.funds_cents).eq([1_000_000, 600_000].map(Some)));
}

#[test]
fn deferred_book_of_a_voided_auction_withholds_nothing() {
    let mut harness = Harness::new();
    let terms = AuctionTerms { outage_rule: OutageRule::Void, ..harness.create_terms() };
    let ids: [_; 3] = create_large_books(&mut harness, terms);
    harness.queue_bid(ids[2], 1, 0, 1000, 0);
    while harness.fixture.ledger.get_height().0 < 2 * SNAPSHOT_INTERVAL_BLOCKS - 1 {
        harness.commit_after(1);
    }
    harness.queue_operation(1, create_transfer(2, 1_000_000));
    assert_eq!(commit_cutoff(&mut harness, terms), [Applied]);
    assert!(ids.iter().all(|&id| harness.get_auction(id).is_finished()));
    (0..SNAPSHOT_INTERVAL_BLOCKS).for_each(|_| drop(harness.commit_after(1)));
    check_replay(&harness, 0, true, 0);
}

#[test]
fn deferred_book_withholds_nothing_for_a_withdrawn_bid() {
    let mut harness = Harness::with_snapshot_interval(1024);
    let terms = harness.create_terms();
    let ids: [_; 2] = create_large_books(&mut harness, terms);
    harness.queue_bid(ids[1], 1, 0, 1000, 0);
    assert_eq!(harness.commit_operation(1, create_withdrawal(ids[1], 0, 1)), WithdrawalApplied);
    harness.queue_operation(1, create_transfer(2, 1_000_000));
    assert_eq!(commit_cutoff(&mut harness, terms), [Applied]);
}

#[test]
fn one_book_cannot_exceed_the_closing_budget() {
    let mut harness = Harness::with_snapshot_interval(1024);
    let terms = harness.create_terms();
    let [id] = create_large_books(&mut harness, terms);
    let last_bidder = harness.register_accounts(1, Roles::default()).start;
    harness.queue_operation(1, create_transfer(last_bidder, 1000));
    harness.queue_bid(id, last_bidder, 0, 1000, 0);
    harness.close_auction(id);
    let held_cents = harness.fixture.ledger.sum_auction_held_cents();
    assert_eq!(
        held_cents, 0,
        "the closing block visits more than CLOSED_BIDDERS_PER_BLOCK bidders"
    );
    assert_eq!(harness.settle_auction(id).total_awarded_cents, 1000);
}

#[test]
fn deferred_rest_of_a_book_withholds_nothing_from_a_visited_bidder() {
    let mut harness = Harness::with_snapshot_interval(1024);
    let mut terms = harness.create_terms();
    terms.clearing.offering_cents = 1000;
    let [id] = create_large_books(&mut harness, terms);
    harness.queue_bid(id, 1, 0, 1000, 0);
    harness.commit_after(1);
    harness.queue_operation(1, create_transfer(2, 999_001));
    harness.queue_operation(1, create_transfer(2, 999_000));
    assert_eq!(commit_cutoff(&mut harness, terms), [InsufficientFunds, Applied]);
}

#[test]
fn book_that_spans_three_blocks_keeps_the_funds_of_the_cutoff_and_opens_whole() {
    let mut harness = Harness::new();
    let terms = harness.create_terms();
    let [id] = create_large_books(&mut harness, terms);
    let keys = Vec::from_iter((100_000..).take(CLOSED_BIDDERS_PER_BLOCK).map(get_key));
    for &public_key in keys.iter().chain([&get_key(GENESIS_ACCOUNT_COUNT)]) {
        harness
            .queue_operation(0, Operation::RegisterAccount { public_key, roles: Roles::default() });
    }
    harness.enlarge_book(id, &keys);
    let last_bidder = GENESIS_ACCOUNT_COUNT;
    harness.account_count += 1;
    harness.queue_operation(2, create_transfer(last_bidder, 1000));
    [1, last_bidder].into_iter().for_each(|bidder| harness.queue_bid(id, bidder, 0, 1000, 0));
    [1, last_bidder].into_iter().for_each(|bidder| queue_excessive_bid(&mut harness, id, bidder));
    // The snapshot after the closing block has a book that is partly visited.
    while harness.fixture.ledger.get_height().0 < 2 * SNAPSHOT_INTERVAL_BLOCKS - 1 {
        harness.commit_after(1);
    }
    harness.queue_opening_key(id);
    harness.queue_operation(last_bidder, create_transfer(2, 1));
    harness.queue_operation(2, create_transfer(last_bidder, 5000));
    assert_eq!(commit_cutoff(&mut harness, terms), [Applied, InsufficientFunds, Applied]);
    assert!(harness.fixture.ledger.list_opening_jobs().is_empty());
    let limits = settle_and_list_limits(&mut harness, &[id]);
    assert!(limits.iter().map(|limits| limits.funds_cents).eq([Some(1_000_000), Some(1000)]));
    assert_eq!(harness.get_auction(id).get_result().unwrap().total_awarded_cents, 2000);
    check_replay(&harness, 2, true, 1);
}

/// Returns a large auction and a small one behind it, after the block of their opening timeout,
/// which has a snapshot. Each bidder of the large one has a hold of 1 cent, so the held cents count
/// the bidders that are not released.
fn time_out_large_book(harness: &mut Harness, bidder_count: usize) -> [AuctionId; 2] {
    let mut terms = harness.create_terms();
    terms.clearing.lot_cents = 1;
    let auction_id = harness.create_auction(terms);
    terms.clearing.cutoff_ms.0 += 100;
    let small_id = harness.create_auction(terms);
    let bidders = harness.register_accounts(bidder_count, Roles::default());
    for bidder in bidders.clone() {
        harness.queue_operation(1, create_transfer(bidder, 1));
        harness.queue_operation(bidder, create_bid(auction_id, 0, 0));
    }
    harness.queue_operation(bidders.start, create_bid(small_id, 0, 0));
    [auction_id, small_id].into_iter().for_each(|id| harness.close_auction(id));
    while harness.fixture.ledger.get_height().0 + 1 < TIMEOUT_HEIGHT {
        harness.commit_unrecorded(0, []);
    }
    assert_eq!(harness.fixture.ledger.sum_auction_held_cents(), bidder_count as u128);
    harness.commit_after(terms.opening_timeout_ms);
    [auction_id, small_id]
}

const TIMEOUT_HEIGHT: u64 = 2 * MIN_OPENING_TIMEOUT_BLOCKS;

#[test]
fn one_block_releases_a_bounded_number_of_voided_bidders_and_a_small_book_first() {
    let mut harness = Harness::with_snapshot_interval(TIMEOUT_HEIGHT);
    let [auction_id, small_id] = time_out_large_book(&mut harness, 2 * SETTLED_BIDDERS_PER_BLOCK);
    assert!(harness.get_auction(small_id).is_finished());
    let held_cents = harness.fixture.ledger.sum_auction_held_cents();
    assert_eq!(held_cents, SETTLED_BIDDERS_PER_BLOCK as u128 + 1);
    assert!(harness.fixture.ledger.list_auctions_awaiting_key().is_empty());
    harness.fixture.reload_from_snapshot();
    harness.queue_opening_key(auction_id);
    assert_eq!(harness.commit_after(1), [OpeningKeyRejected]);
    assert_eq!(harness.fixture.ledger.sum_auction_held_cents(), 1);
    harness.commit_after(1);
    let phase = harness.get_auction(auction_id).phase;
    assert!(matches!(phase, AuctionPhase::Voided { reason: VoidReason::OpeningTimeout, .. }));
    assert_eq!(harness.fixture.ledger.sum_auction_held_cents(), 0);
}

#[test]
fn rules_version_4_voids_a_large_book_in_one_block() {
    let mut harness = Harness::with_rules(RulesVersion::V4);
    let [auction_id, small_id] = time_out_large_book(&mut harness, SETTLED_BIDDERS_PER_BLOCK + 1);
    assert!(harness.get_auction(auction_id).is_finished());
    assert!(!harness.get_auction(small_id).is_finished());
}

/// No bidder can be settled before all limits are fixed.
#[test]
fn one_block_fixes_the_limits_of_a_bounded_number_of_bidders() {
    for (rules_version, expected_block_count) in [(RulesVersion::V4, 1), (RulesVersion::V5, 2)] {
        let mut harness = Harness::with_snapshot_interval(1024);
        harness.fixture.rules_version = rules_version;
        let id = harness.create_auction(harness.create_terms());
        for bidder in harness.register_accounts(CLOSED_BIDDERS_PER_BLOCK + 1, Roles::default()) {
            harness.queue_operation(bidder, create_bid(id, 0, 0));
        }
        harness.close_auction(id);
        harness.commit_after(1);
        harness.queue_opening_key(id);
        assert_eq!(harness.commit_after(1), [Applied]);
        for _ in 0..expected_block_count {
            assert!(harness.list_settlements(id).is_empty(), "{rules_version:?}");
            harness.commit_after(1);
        }
        assert_eq!(harness.list_settlements(id).len(), SETTLED_BIDDERS_PER_BLOCK);
    }
}

#[test]
#[ignore = "takes half a minute, and its CPU time depends on the machine"]
#[should_panic(expected = "the block that ranks the bids takes")]
fn known_issue_one_block_ranks_a_million_bids() {
    let mut harness = Harness::with_snapshot_interval(1 << 16);
    let mut terms = harness.create_terms();
    (terms.clearing.lot_cents, terms.clearing.max_bids_per_bidder) = (1, 100);
    terms.clearing.cutoff_ms.0 += 60_000;
    let id = harness.create_auction(terms);
    let bidders = harness.register_accounts(10_000, Roles::default());
    harness.commit_unrecorded(1, bidders.clone().map(|bidder| create_transfer(bidder, 100)));
    for bidder in bidders {
        let bids = Vec::from_iter((0..100).map(|bid_id| {
            let rate_ppm = Some(50 * ((bidder as i32 + 7 * bid_id as i32) % 200));
            harness.seal_bid(id, bidder, (bid_id, 0), BidContent { amount_cents: 1, rate_ppm })
        }));
        assert_eq!(harness.commit_unrecorded(bidder, bids), [BidInTime; 100]);
    }
    harness.close_auction(id);
    harness.queue_opening_key(id);
    harness.commit_after(1);
    (0..2).for_each(|validator| harness.queue_key_reports(validator));
    harness.commit_after(1);
    let read_cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let commit_block = |_| {
        let block = harness.fixture.create_child(harness.fixture.get_time_after(1), &[]);
        let started_at = read_cpu_time();
        let output = block.commit_to(&mut harness.fixture.ledger);
        // The first events are those of the settlement.
        output.events.is_some().then(|| read_cpu_time() - started_at)
    };
    let duration = (0..1000).find_map(commit_block).unwrap();
    assert!(duration.as_millis() <= 100, "the block that ranks the bids takes {duration:?}");
}
