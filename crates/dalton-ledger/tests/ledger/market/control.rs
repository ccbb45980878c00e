//! The cancellation and postponement of open auctions.

use dalton_types::TransactionResult::*;
use dalton_types::testing::INITIAL_BALANCE_CENTS;
use dalton_types::*;

use super::harness::*;
use super::opening::check_replay;
use crate::fixture::*;

pub fn create_cancellation(auction_id: AuctionId) -> Operation {
    Operation::CancelAuction { auction_id }
}

pub fn create_postponement(auction_id: AuctionId, cutoff_ms: Timestamp) -> Operation {
    Operation::PostponeAuction { auction_id, cutoff_ms }
}

fn is_cancelled(harness: &Harness, id: AuctionId) -> bool {
    let phase = harness.get_auction(id).phase;
    matches!(phase, AuctionPhase::Voided { reason: VoidReason::Cancelled, .. })
}

pub fn check_replay_with_snapshots(mut harness: Harness) {
    for _ in 0..SNAPSHOT_DISTANCE_BLOCKS + SNAPSHOT_INTERVAL_BLOCKS {
        harness.commit_after(INTERVAL_MS);
    }
    check_replay(&harness, 3, true, 0);
}

#[test]
fn only_its_auctioneer_or_an_operator_cancels_an_auction_and_only_once() {
    let mut harness = Harness::new();
    let [auctioneer, other_auctioneer] = [(); 2].map(|()| harness.register_auctioneer());
    for sender in [auctioneer, 0] {
        let id = harness.create_auction_as(auctioneer, harness.create_terms());
        for sender in [1, other_auctioneer, sender, sender] {
            harness.queue_operation(sender, create_cancellation(id));
        }
        let expected = [MissingRole, MissingRole, Applied, AuctionAlreadyCancelled];
        assert_eq!(harness.commit_after(1), expected);
        let result = harness.commit_operation(sender, create_cancellation(id));
        assert_eq!(result, AuctionAlreadyCancelled);
        assert!(is_cancelled(&harness, id));
    }
    assert_eq!(harness.commit_operation(0, create_cancellation(AuctionId::ZERO)), UnknownAuction);
    assert_eq!(harness.fixture.ledger.find_next_cutoff(Timestamp(0)), None);
}

#[test]
fn a_chain_recovery_voids_and_refunds_only_the_auctions_of_a_lost_key() {
    for is_lost in [false, true] {
        let mut harness = Harness::new();
        let initial_balances = harness.list_balances();
        let closed_id = harness.create_auction(harness.create_terms());
        harness.queue_bid(closed_id, 1, 0, 5000, 100);
        harness.commit_after(1);
        harness.close_auction(closed_id);
        let open_id = harness.create_auction(harness.create_terms());
        harness.queue_bid(open_id, 2, 0, 5000, 100);
        harness.commit_after(1);

        harness.commit_recovery(Vec::from_iter(is_lost.then_some(harness.sealing_key.key)));
        for id in [closed_id, open_id] {
            let phase = harness.get_auction(id).phase;
            let is_voided =
                matches!(phase, AuctionPhase::Voided { reason: VoidReason::SharesLost, .. });
            assert_eq!(is_voided, is_lost);
        }
        assert_eq!(harness.list_balances() == initial_balances, is_lost);
    }
}

#[test]
fn operator_controls_only_its_own_auctions_until_the_validators_approve() {
    let mut harness = Harness::without_sealing_key().generate_sealing_key();
    let other_auctioneer = harness.register_auctioneer();
    let terms = harness.create_terms();
    for (auctioneer, expected) in [(other_auctioneer, ControlsNotEnabled), (0, Applied)] {
        let id = harness.create_auction_as(auctioneer, terms);
        let postponement = create_postponement(id, terms.clearing.cutoff_ms.add_ms(1000));
        for operation in [postponement, create_cancellation(id)] {
            assert_eq!(harness.commit_operation(0, operation), expected);
        }
    }
}

#[test]
fn cancellation_needs_a_block_time_2_s_before_the_cutoff() {
    for lead_ms in [2001, 2000, 1999, CUTOFF_GUARD_MS, 0] {
        let mut harness = Harness::new();
        let id = harness.create_auction(harness.create_terms());
        let cutoff_ms = harness.get_auction(id).summary.cutoff_ms;
        harness.queue_bid(id, 1, 0, 5000, 100);
        harness.commit_after(1);
        harness.queue_operation(AUCTIONEER, create_cancellation(id));
        let result = harness.commit_at(cutoff_ms.subtract_ms(lead_ms))[0].result;
        // After a stall, the block that follows the cancellation is already past the cutoff.
        harness.commit_at(cutoff_ms.add_ms(1));
        if lead_ms >= 2000 {
            assert_eq!(result, Applied);
            assert!(is_cancelled(&harness, id));
            assert_eq!(harness.fixture.ledger.list_auctions_awaiting_key(), []);
        } else {
            assert_eq!(result, CutoffTooNear);
            assert_eq!(harness.settle_auction(id).total_awarded_cents, 5000);
            assert_eq!(harness.commit_operation(0, create_cancellation(id)), CutoffTooNear);
        }
    }
}

#[test]
fn auction_with_the_same_cutoff_and_sealing_key_opens_no_cancelled_bid() {
    let mut harness = Harness::new();
    let terms = harness.create_terms();
    let [id, other_id] = [(); 2].map(|()| harness.create_auction(terms));
    harness.queue_bid(other_id, 1, 0, 5000, 100);
    harness.queue_bid(id, 2, 0, 5000, 100);
    harness.queue_operation(AUCTIONEER, create_cancellation(id));
    harness.queue_bid(id, 2, 1, 5000, 100);
    assert_eq!(harness.commit_after(1), [BidInTime, BidInTime, Applied, BidInTime]);
    harness.queue_bid(id, 2, 2, 5000, 100);
    assert_eq!(harness.commit_after(1), [BidLate]);

    harness.close_auction(other_id);
    let awaiting = harness.fixture.ledger.list_auctions_awaiting_key();
    assert_eq!(awaiting, [(other_id, harness.get_auction(id).sealing_key)]);
    assert_eq!(harness.list_balances()[2], INITIAL_BALANCE_CENTS);
    harness.queue_opening_key(id);
    assert_eq!(harness.commit_after(1), [OpeningKeyRejected]);
    assert_eq!(harness.settle_auction(other_id).total_awarded_cents, 5000);
    let (auction, key) = (harness.get_auction(id), harness.get_auction(other_id).opening_key);
    let chain_id = harness.get_chain_id();
    assert!(!dalton_sealing::verify_opening_key(&auction.sealing_key, chain_id, id, &key.unwrap()));
    assert_eq!((auction.opening_key, harness.list_settlements(id)), (None, vec![]));
}

#[test]
fn escrow_returns_once_wherever_a_snapshot_falls() {
    for block_count in 0..SNAPSHOT_INTERVAL_BLOCKS {
        let mut harness = Harness::new();
        harness.set_credit_limit(1, 5000);
        let id = harness.create_auction(harness.create_lending_terms());
        harness.queue_bid(id, 1, 0, 5000, 100);
        (0..block_count).for_each(|_| drop(harness.commit_after(1)));
        assert_eq!(harness.commit_operation(AUCTIONEER, create_cancellation(id)), Applied);
        assert_eq!(harness.fixture.ledger.sum_auction_held_cents(), 600_000);
        harness.commit_after(1);
        assert_eq!(harness.list_balances(), [INITIAL_BALANCE_CENTS; GENESIS_ACCOUNT_COUNT]);
        check_replay_with_snapshots(harness);
    }
}

#[test]
fn books_beyond_the_budget_of_a_block_are_released_later() {
    let mut harness = Harness::new();
    let (bidders, terms) = (harness.register_idle_bidders(), harness.create_terms());
    let ids = [(); 3].map(|()| harness.create_auction(terms));
    ids.iter().for_each(|&id| harness.enlarge_book(id, &bidders));
    let other_id = harness.create_auction(terms);
    harness.queue_bid(other_id, 1, 0, 5000, 100);
    for id in ids {
        harness.queue_bid(id, 1, 0, 5000, 100);
        harness.queue_operation(AUCTIONEER, create_cancellation(id));
    }
    harness.commit_after(1);
    let transfer = create_transfer(2, INITIAL_BALANCE_CENTS - 5000);
    assert_eq!(harness.commit_operation(1, transfer), Applied);
    assert!(ids.iter().all(|&id| is_cancelled(&harness, id)));
    harness.close_auction(other_id);
    assert_eq!(harness.settle_auction(other_id).total_awarded_cents, 5000);
    check_replay_with_snapshots(harness);
}

#[test]
fn postponement_checks_its_sender_and_its_times() {
    let mut harness = Harness::new();
    let mut terms = harness.create_terms();
    let (id, cutoff_ms) = (harness.create_auction(terms), terms.clearing.cutoff_ms);
    terms.clearing.cutoff_ms = cutoff_ms.add_ms(1000);
    harness.create_auction(terms);
    for (sender, new_cutoff_ms, expected) in [
        (1, cutoff_ms.add_ms(5000), MissingRole),
        (0, cutoff_ms.subtract_ms(100), InvalidAuctionTimes),
        (0, cutoff_ms, InvalidAuctionTimes),
        (0, Timestamp(u64::MAX), InvalidAuctionTimes),
        (0, cutoff_ms.add_ms(1049), CutoffConflict),
        (0, cutoff_ms.add_ms(1000), Applied),
        (0, cutoff_ms.add_ms(30 * DAY_MS), Applied),
    ] {
        let result = harness.commit_operation(sender, create_postponement(id, new_cutoff_ms));
        assert_eq!(result, expected, "new_cutoff_ms={new_cutoff_ms}");
    }
    let last_cutoff_ms = cutoff_ms.add_ms(MAX_CUTOFF_NOTICE_MS);
    harness.queue_operation(0, create_postponement(id, last_cutoff_ms.add_ms(1)));
    harness.queue_operation(0, create_postponement(id, last_cutoff_ms));
    harness.queue_operation(0, create_cancellation(id));
    harness.queue_operation(0, create_postponement(id, last_cutoff_ms));
    let expected = [InvalidAuctionTimes, Applied, Applied, AuctionAlreadyCancelled];
    assert_eq!(harness.commit_after(DAY_MS), expected);
    harness.commit_after(1);
    assert!(is_cancelled(&harness, id));
}

#[test]
fn postponed_auction_keeps_its_bids_sealed_until_the_new_cutoff() {
    for lead_ms in [2000, 1999] {
        let mut harness = Harness::new();
        let terms = harness.create_terms();
        let [id, other_id] = [(); 2].map(|()| harness.create_auction(terms));
        let cutoff_ms = terms.clearing.cutoff_ms;
        harness.queue_bid(id, 1, 0, 5000, 100);
        harness.queue_operation(AUCTIONEER, create_postponement(id, cutoff_ms.add_ms(60_000)));
        let result = harness.commit_at(cutoff_ms.subtract_ms(lead_ms))[1].result;
        harness.close_auction(other_id);
        if lead_ms < 2000 {
            assert_eq!(
                (result, harness.get_auction(id).phase),
                (CutoffTooNear, AuctionPhase::Closed)
            );
            continue;
        }
        harness.settle_auction(other_id);
        assert_eq!(harness.fixture.ledger.list_auctions_awaiting_key(), []);
        assert_eq!(harness.fixture.ledger.sum_auction_held_cents(), 0);
        harness.queue_opening_key(id);
        harness.queue_bid(id, 2, 0, 7000, 100);
        assert_eq!(harness.commit_after(1), [OpeningKeyRejected, BidInTime]);
        harness.close_auction(id);
        assert_eq!(harness.settle_auction(id).total_awarded_cents, 12_000);
        let auction = harness.get_auction(id);
        assert_eq!(auction.terms.maturity_ms, terms.maturity_ms.add_ms(60_000));
        assert_eq!(
            (auction.extension_count, auction.summary.close_status),
            (0, Some(CloseStatus::Complete))
        );
        check_replay_with_snapshots(harness);
    }
}

#[test]
fn bids_of_a_cancelled_auction_race_no_cutoff() {
    let mut harness = Harness::new();
    let id = harness.create_auction(harness.create_terms());
    let has_future_cutoff = |Harness { fixture, .. }: &Harness| {
        fixture.ledger.find_auction_cutoff(&id).unwrap() > fixture.get_time_after(0)
    };
    assert!(has_future_cutoff(&harness));
    harness.commit_operation(AUCTIONEER, create_cancellation(id));
    harness.commit_after(1);
    assert!(!has_future_cutoff(&harness));
}
