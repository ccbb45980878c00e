//! Blocks that only outage votes give: each auction's own status, and provisional extensions.

use dalton_types::*;

use super::control::{check_replay_with_snapshots, create_cancellation, create_postponement};
use super::harness::*;
use crate::fixture::*;

const EXTENSION_MS: u64 = 30_000;

fn create_rule(max_extension_count: u32) -> OutageRule {
    let (extension_ms, extends_degraded_close) = (EXTENSION_MS, false);
    OutageRule::ExtendThenClose { extension_ms, max_extension_count, extends_degraded_close }
}

fn create_auction(
    harness: &mut Harness,
    cutoff_ms: Timestamp,
    outage_rule: OutageRule,
) -> AuctionId {
    let mut terms = AuctionTerms { outage_rule, ..harness.create_terms() };
    terms.clearing.cutoff_ms = cutoff_ms;
    harness.create_auction(terms)
}

fn get_cutoff(harness: &Harness, id: AuctionId) -> Timestamp {
    harness.get_auction(id).summary.cutoff_ms
}

#[test]
fn outage_votes_close_only_the_auctions_that_a_miss_would_close() {
    let mut harness = Harness::new();
    let cutoff_ms = harness.fixture.get_time_after(5000);
    let extend = OutageRule::Extend { extension_ms: EXTENSION_MS };
    let ids = [OutageRule::Close, OutageRule::Void, extend, create_rule(1)]
        .map(|outage_rule| create_auction(&mut harness, cutoff_ms, outage_rule));
    // The blocks after each outage have no cutoff close.
    harness.close_status = CloseStatus::Missed;
    ids.into_iter().for_each(|id| harness.queue_bid(id, 1, 0, 1000, 50));
    harness.commit_outage_block(cutoff_ms.subtract_ms(CUTOFF_GUARD_MS));
    harness.commit_after(10_000);
    let [closed, voided, extended @ ..] = ids.map(|id| harness.get_auction(id));
    assert_eq!(closed.summary.close_status, Some(CloseStatus::Partial));
    assert!(matches!(
        voided.phase,
        AuctionPhase::Voided { reason: VoidReason::MissedCutoffClose, .. }
    ));
    assert_eq!(voided.summary.close_status, Some(CloseStatus::Missed));
    for SealedAuction { summary, extension_count, .. } in extended {
        assert_eq!(summary.cutoff_ms, harness.fixture.get_time_after(EXTENSION_MS));
        assert_eq!(
            (extension_count, summary.bid_count, summary.unconfirmed_validators),
            (1, 1, None)
        );
    }
    let awaiting = harness.fixture.ledger.list_auctions_awaiting_key();
    assert_eq!(awaiting, [(ids[0], harness.sealing_key.key)]);
    assert_eq!(harness.settle_auction(ids[0]).total_awarded_cents, 1000);

    // The last auction has no extension left, so the next outage votes count for it.
    harness.commit_outage_block(get_cutoff(&harness, ids[3]).subtract_ms(CUTOFF_GUARD_MS));
    harness.commit_after(10_000);
    assert_eq!(harness.get_auction(ids[2]).extension_count, 2);
    assert_eq!(harness.get_auction(ids[3]).summary.close_status, Some(CloseStatus::Partial));
    check_replay_with_snapshots(harness);
}

#[test]
fn an_extension_starts_at_the_first_block_that_is_not_dated_in_the_outage() {
    // The outage ends before or after the provisional cutoff.
    for remaining_ms in [1000, 5 * EXTENSION_MS] {
        let mut harness = Harness::new();
        let cutoff_ms = harness.fixture.get_time_after(5000);
        let id = create_auction(&mut harness, cutoff_ms, create_rule(1));
        harness.commit_outage_block(cutoff_ms.add_ms(1000));
        // A snapshot holds the provisional extension.
        for _ in 0..SNAPSHOT_DISTANCE_BLOCKS + SNAPSHOT_INTERVAL_BLOCKS {
            harness.commit_outage_block(harness.fixture.get_time_after(EXTENSION_MS));
        }
        harness.queue_bid(id, 1, 0, 1000, 50);
        assert_eq!(harness.commit_after(remaining_ms), [TransactionResult::BidInTime]);
        let expected_ms = harness.fixture.get_time_after(EXTENSION_MS);
        harness.commit_after(INTERVAL_MS);
        assert_eq!(
            (get_cutoff(&harness, id), harness.get_auction(id).extension_count),
            (expected_ms, 1)
        );
        assert_eq!(harness.fixture.ledger.list_auctions_awaiting_key(), []);
        harness.close_auction(id);
        assert_eq!(harness.settle_auction(id).total_awarded_cents, 1000);
        check_replay_with_snapshots(harness);
    }
}

#[test]
fn restarted_extensions_keep_the_order_of_their_first_cutoffs() {
    for remaining_ms in [30, 70, 2000, 2 * EXTENSION_MS] {
        let mut harness = Harness::new();
        let first_ms = harness.fixture.get_time_after(5000);
        let ids = [0, 100, 100, 200, 1020].map(|offset_ms| {
            create_auction(&mut harness, first_ms.add_ms(offset_ms), create_rule(2))
        });
        harness.commit_outage_block(first_ms.add_ms(1020 - CUTOFF_GUARD_MS));
        harness.commit_after(remaining_ms);
        let expected_ms = [0, 50, 50, 100, 150]
            .map(|offset_ms| harness.fixture.get_time_after(EXTENSION_MS + offset_ms));
        assert_eq!(
            ids.map(|id| get_cutoff(&harness, id)),
            expected_ms,
            "remaining_ms={remaining_ms}"
        );
    }
}

#[test]
fn a_postponement_or_a_cancellation_ends_a_provisional_extension() {
    let mut harness = Harness::new();
    let cutoff_ms = harness.fixture.get_time_after(5000);
    let [postponed_id, cancelled_id] =
        [(); 2].map(|()| create_auction(&mut harness, cutoff_ms, create_rule(2)));
    let postponed_ms = cutoff_ms.add_ms(2 * EXTENSION_MS);
    harness.queue_operation(AUCTIONEER, create_postponement(postponed_id, postponed_ms));
    harness.queue_operation(AUCTIONEER, create_cancellation(cancelled_id));
    harness.commit_outage_block(cutoff_ms.add_ms(1000));
    harness.commit_at(postponed_ms.subtract_ms(5000));
    assert_eq!(get_cutoff(&harness, postponed_id), postponed_ms);
    let phase = harness.get_auction(cancelled_id).phase;
    assert!(matches!(phase, AuctionPhase::Voided { reason: VoidReason::Cancelled, .. }));
}
