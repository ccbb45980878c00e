//! No auctioneer or bidder can use up another's part of a limit.

use std::ops::Range;

use dalton_ledger::*;
use dalton_sealing::SEALED_BID_BYTES;
use dalton_types::TransactionResult::*;
use dalton_types::*;

use super::harness::*;
use crate::fixture::*;

const MAX_BID_IDS: u32 = MAX_BIDS_PER_BIDDER_TERM + SPARE_BID_IDS;

/// Creates auctions that admit every account for a day, with [`MAX_BID_IDS`] each.
fn create_auctions(
    harness: &mut Harness,
    auctioneer: usize,
    auction_count: usize,
) -> Vec<AuctionId> {
    let mut terms = harness.create_terms();
    terms.clearing.cutoff_ms.0 = (terms.clearing.cutoff_ms.0 + DAY_MS).next_multiple_of(1000);
    terms.clearing.max_bids_per_bidder = MAX_BIDS_PER_BIDDER_TERM;
    (0..auction_count).map(|_| harness.create_auction_as(auctioneer, terms)).collect()
}

/// Sends an operation for every bidder, auction and `bid_id`, and counts the accepted ones.
fn fill_books(
    harness: &mut Harness,
    ids: &[AuctionId],
    bidders: Range<usize>,
    create_operation: fn(AuctionId, u32, u32) -> Operation,
) -> usize {
    let iter_operations = |&id| (0..MAX_BID_IDS).map(move |bid_id| create_operation(id, bid_id, 0));
    let commit_all =
        |bidder| harness.commit_unrecorded(bidder, ids.iter().flat_map(iter_operations));
    bidders.flat_map(commit_all).filter(|result| result.is_accepted_in_auction()).count()
}

#[test]
fn withdrawal_before_its_bid_has_its_own_result_and_still_overtakes_the_bid() {
    for (rules_version, expected, bid_count) in
        [(RulesVersion::V1, WithdrawalApplied, 1), (RulesVersion::V2, WithdrawalBeforeBid, 0)]
    {
        let mut harness = Harness::with_rules(rules_version);
        let id = harness.create_auction(harness.create_terms());
        harness.fixture.rules_version = RulesVersion::V2;
        assert_eq!(harness.commit_operation(1, create_withdrawal(id, 7, 1)), expected);
        assert_eq!(harness.commit_operation(1, create_withdrawal(id, 7, 2)), expected);
        assert_eq!(harness.commit_operation(1, create_bid(id, 7, 2)), StaleBidVersion);
        assert_eq!(harness.get_auction(id).summary.bid_count, bid_count);
        assert_eq!(harness.commit_operation(1, create_bid(id, 7, 3)), BidInTime);
        assert_eq!(harness.commit_operation(1, create_withdrawal(id, 7, 4)), WithdrawalApplied);
        assert_eq!(harness.get_auction(id).summary.bid_count, 1);
        harness.close_auction(id);
        assert_eq!(harness.settle_auction(id).bidder_count, 0);
    }
}

#[test]
fn withdrawals_before_their_bids_count_only_against_their_sender() {
    let mut harness = Harness::new();
    let ids = create_auctions(&mut harness, AUCTIONEER, 10);
    assert_eq!(
        fill_books(&mut harness, &ids, 1..3, create_withdrawal),
        2 * MAX_BIDDER_PART as usize
    );
    assert!(ids.iter().all(|&id| harness.get_auction(id).summary.bid_count == 0));
    assert_eq!(harness.commit_operation(3, create_withdrawal(ids[9], 0, 0)), WithdrawalBeforeBid);
    assert_eq!(harness.commit_operation(1, create_bid(ids[9], 0, 0)), BidInTime);
    assert_eq!(harness.commit_operation(1, create_withdrawal(ids[9], 0, 1)), WithdrawalApplied);
}

#[test]
fn full_books_leave_every_other_auctioneer_and_bidder_its_part() {
    let mut harness = Harness::with_snapshot_interval(4096);
    let id = harness.create_auction(harness.create_terms());
    (0..3).for_each(|bid_id| harness.queue_bid(id, 1, bid_id, 1000, 50));
    harness.close_auction(id);
    assert_eq!(harness.settle_auction(id).award_count, 3);
    let (slot_count, bidder_part) = (MAX_LOANS_PER_AUCTIONEER as usize, MAX_BIDDER_PART as usize);
    let [unfunded, funded] =
        [10, 19].map(|count| harness.register_accounts(count, Roles::default()));
    harness.commit_unrecorded(1, funded.clone().map(|account| create_transfer(account, 1000)));

    // Unfunded accounts get half of the auctioneer's room, and the last one only its own part.
    let ids = create_auctions(&mut harness, AUCTIONEER, 255);
    let unfunded_count = fill_books(&mut harness, &ids, unfunded, create_bid);
    assert_eq!(unfunded_count, (slot_count - 3).div_ceil(2) + bidder_part);
    let funded_count = fill_books(&mut harness, &ids, funded.start..funded.start + 9, create_bid);
    assert_eq!(unfunded_count + funded_count, slot_count - 3);

    let [second, third] = [(); 2].map(|()| harness.register_auctioneer());
    let second_ids = create_auctions(&mut harness, second, 255);
    let second_count = fill_books(&mut harness, &second_ids, funded, create_bid);
    assert_eq!(second_count, slot_count + bidder_part);
    assert!(unfunded_count + funded_count + second_count > MAX_SEALED_BIDS as usize);

    assert_eq!(fill_books(&mut harness, &ids[..10], 1..2, create_bid), bidder_part);
    let third_ids = create_auctions(&mut harness, third, 10);
    assert_eq!(fill_books(&mut harness, &third_ids, 1..2, create_bid), 10 * MAX_BID_IDS as usize);
    harness.set_credit_limit(1, 1000);
    let listed_id = harness.create_auction(harness.create_lending_terms());
    assert_eq!(harness.commit_operation(1, create_bid(listed_id, 0, 0)), BidInTime);
}

#[test]
fn every_auctioneer_keeps_its_part_of_the_open_and_of_the_retained_auctions() {
    for is_sealed in [true, false] {
        let mut harness = Harness::new();
        let others = [(); 4].map(|()| harness.register_auctioneer());
        let create_many = |harness: &mut Harness, auctioneer, auction_count| {
            let mut terms =
                AuctionTerms { outage_rule: OutageRule::Void, ..harness.create_terms() };
            terms.clearing.cutoff_ms.0 = terms.clearing.cutoff_ms.0.next_multiple_of(1000);
            let ClearingTerms { open_ms, cutoff_ms, .. } = terms.clearing;
            let operation = match is_sealed {
                true => Operation::CreateAuction { terms: Box::new(terms) },
                false => Operation::AnnounceAuction { open_ms, cutoff_ms },
            };
            let time_ms = harness.fixture.get_time_after(1);
            let entries = harness.fixture.commit_operations(
                time_ms,
                auctioneer,
                vec![operation; auction_count],
            );
            let applied = entries.into_iter().filter(|entry| entry.result == Applied);
            applied.map(|entry| AuctionId::from(entry.id)).collect::<Vec<_>>()
        };
        let other_ids = others.map(|other| create_many(&mut harness, other, 300)).concat();
        assert_eq!(other_ids.len(), MAX_OPEN_AUCTIONS);
        let own_ids = create_many(&mut harness, AUCTIONEER, 300);
        assert_eq!(own_ids.len(), MAX_OPEN_AUCTIONS / 5);
        for _ in 0..RETAINED_FINISHED_AUCTIONS / MAX_OPEN_AUCTIONS {
            harness.commit_after(DAY_MS);
            others.iter().for_each(|&other| drop(create_many(&mut harness, other, 256)));
        }
        harness.commit_after(DAY_MS);
        let (ledger, height) = (&harness.fixture.ledger, harness.fixture.ledger.get_height());
        let is_retained = |id: &AuctionId| {
            ledger.get_sealed_auction_at(id, height).unwrap().is_some()
                || harness.fixture.get_auction(*id).is_some()
        };
        assert!(own_ids.iter().all(is_retained) && !other_ids.iter().any(is_retained));
    }
}

#[test]
fn unfunded_accounts_add_a_bounded_number_of_events_and_refuse_no_other_bidder() {
    let mut harness = Harness::new();
    let id = create_auctions(&mut harness, AUCTIONEER, 1)[0];
    let bidders = harness.register_accounts(16, Roles::default());
    let bidder_limit = u64::from(EVENTS_PER_BID_ID * MAX_BID_IDS);
    let count_amendments = |harness: &mut Harness, bidder| {
        let amendments = (0..10_000).map(|version| create_bid(id, 0, version));
        let results = harness.commit_unrecorded(bidder, amendments);
        results.iter().filter(|&&result| result == BidInTime).count() as u64
    };
    let counts: Vec<_> =
        bidders.clone().map(|bidder| count_amendments(&mut harness, bidder)).collect();
    assert_eq!((counts[0], counts[15]), (bidder_limit, MAX_UNBACKED_EVENTS / 20));
    let auction = harness.get_auction(id);
    assert!(auction.summary.event_count < 2 * MAX_UNBACKED_EVENTS);

    // A refusal now adds neither an event nor a block to the audit file.
    assert_eq!(harness.commit_operation(bidders.start, create_bid(id, 1, 0)), LimitExceeded);
    assert_eq!(harness.get_auction(id), auction);
    let withdrawal = create_withdrawal(id, 0, u32::MAX);
    assert_eq!(harness.commit_operation(bidders.start, withdrawal), WithdrawalApplied);
    assert_eq!(count_amendments(&mut harness, 1), bidder_limit);
}

#[test]
fn payload_longer_than_a_sealed_bid_is_refused_unless_the_auction_has_rules_version_1() {
    for (rules_version, expected) in
        [(RulesVersion::V1, BidInTime), (RulesVersion::V2, LimitExceeded)]
    {
        let mut harness = Harness::with_rules(rules_version);
        let auction_id = harness.create_auction(harness.create_terms());
        harness.fixture.rules_version = RulesVersion::V2;
        let payload = vec![0; SEALED_BID_BYTES + 1];
        let bid = Operation::Bid { auction_id, bid_id: 0, version: 0, payload };
        assert_eq!(harness.commit_operation(1, bid), expected);
    }
}
