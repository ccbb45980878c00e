//! Reports of bid keys. The harness audits each result by computing every pairing.

use dalton_ledger::MAX_EXECUTED_PAIRINGS;
use dalton_types::TransactionResult::*;
use dalton_types::*;

use super::harness::*;
use super::opening::check_replay;
use crate::epochs::create_restake;
use crate::fixture::*;

const BIDDER_COUNT: usize = MAX_EXECUTED_PAIRINGS as usize + 1;
/// In the part of a timelocked key that only the pairing checks.
const MASKED_SEED_OFFSET: usize = 48;

/// Returns a closed auction with its opening key. The last bidder's timelocked key is malformed.
/// With six validators, `f` is 1.
fn close_shared_auction() -> (Harness, AuctionId) {
    let mut harness = Harness::new();
    let id = harness.create_auction(harness.create_terms());
    harness.account_count += BIDDER_COUNT;
    for bidder in GENESIS_ACCOUNT_COUNT..harness.account_count {
        harness.queue_operation(0, create_registration(bidder, Roles::default()));
        harness.queue_operation(1, create_transfer(bidder, 1000));
        let content = BidContent { amount_cents: 1000, rate_ppm: Some(50) };
        let mut bid = harness.seal_bid(id, bidder, (0, 0), content);
        if let Operation::Bid { payload, .. } = &mut bid {
            payload[MASKED_SEED_OFFSET] ^= u8::from(bidder + 1 == harness.account_count);
        }
        harness.queue_operation(bidder, bid);
    }
    harness.close_auction(id);
    harness.queue_opening_key(id);
    harness.commit_after(INTERVAL_MS);
    (harness, id)
}

fn is_finished_in_next_block(harness: &mut Harness, id: AuctionId) -> bool {
    harness.commit_after(INTERVAL_MS);
    harness.get_auction(id).is_finished()
}

#[test]
fn only_equal_reports_of_more_than_f_stake_open_a_segment() {
    let (mut harness, auction_id) = close_shared_auction();
    let create_false_report = |segment_index| Operation::ReportBidKeys {
        auction_id,
        segment_index,
        bid_keys: vec![None; BIDDER_COUNT],
    };
    harness.queue_operation(1, create_false_report(0));
    for segment_index in [1, 0, 0] {
        harness.queue_from_validator(0, create_false_report(segment_index));
    }
    [0, 1, 1].into_iter().for_each(|validator| harness.queue_key_reports(validator));
    let rejected = OpeningKeyRejected;
    assert_eq!(
        harness.commit_after(INTERVAL_MS),
        [MissingRole, rejected, Applied, rejected, rejected, Applied, rejected]
    );
    // Several snapshots hold the pending reports.
    for _ in 0..2 * SNAPSHOT_INTERVAL_BLOCKS {
        assert!(!is_finished_in_next_block(&mut harness, auction_id));
    }

    (2..4).for_each(|validator| harness.queue_key_reports(validator));
    assert_eq!(harness.commit_after(INTERVAL_MS), [Applied, rejected]);
    assert!(harness.fixture.ledger.list_opening_jobs().is_empty());
    assert!(is_finished_in_next_block(&mut harness, auction_id));
    let mut expected = vec![(EventStatus::Valid, 1000); BIDDER_COUNT - 1];
    expected.push((EventStatus::MalformedPayload, 0));
    assert_eq!(harness.list_outcomes(auction_id), expected);
    check_replay(&harness, 2, true, 0);
}

#[test]
fn reports_of_different_validator_sets_do_not_add_up() {
    let (mut harness, id) = close_shared_auction();
    harness.queue_key_reports(0);
    let update = harness.fixture.create_update(&[create_restake(5, 2)], &[1, 2, 3, 4, 5]);
    assert_eq!(harness.commit_operation(0, update), Applied);
    assert_eq!(harness.fixture.ledger.list_opening_jobs()[0].reporters, Some(ValidatorMask::EMPTY));

    // `f` is now 2.
    for (validator, is_last) in [(5, false), (0, true)] {
        harness.queue_key_reports(validator);
        assert_eq!(harness.commit_after(INTERVAL_MS), [Applied]);
        assert_eq!(is_finished_in_next_block(&mut harness, id), is_last);
    }
}

#[test]
fn execution_opens_only_the_first_small_books_of_a_cutoff() {
    let mut harness = Harness::new();
    let terms = harness.create_terms();
    let ids: Vec<_> = (0..3).map(|_| harness.create_auction(terms)).collect();
    let bidders = harness.register_accounts(3 * BIDDER_COUNT / 2 - 1, Roles::default());
    for (bidder, &id) in bidders.zip(ids.iter().cycle()) {
        harness.queue_operation(1, create_transfer(bidder, 1000));
        harness.queue_bid(id, bidder, 0, 1000, 50);
    }
    harness.close_auction(ids[0]);
    ids.iter().for_each(|&id| harness.queue_opening_key(id));
    (0..2).for_each(|_| drop(harness.commit_after(INTERVAL_MS)));
    assert_eq!(ids.iter().filter(|&&id| harness.get_auction(id).is_finished()).count(), 2);
    assert!(ids.iter().all(|&id| harness.settle_auction(id).award_count == 16));
}
