//! Opening keys, the per-block budgets, and workers and restarts in the middle of an opening.

use std::collections::VecDeque;
use std::sync::Arc;

use dalton_ledger::*;
use dalton_types::TransactionResult::*;
use dalton_types::*;

use super::harness::*;
use crate::fixture::*;

/// Executes the harness's blocks on another ledger, and checks that each gives the same output.
///
/// That ledger keeps `ancestor_count` blocks uncommitted, restarts from each of its snapshots if
/// `restarts`, and has workers run `worker_steps` jobs after each commit.
pub fn check_replay(harness: &Harness, ancestor_count: usize, restarts: bool, worker_steps: usize) {
    let chain = &harness.fixture.chain;
    let mut ledger =
        Ledger::from_genesis(Arc::clone(&chain.context), &chain.genesis, None).unwrap();
    let mut overlays = VecDeque::new();
    while let Some((block, expected)) =
        harness.blocks.get(ledger.get_height().0 as usize + overlays.len())
    {
        let (output, overlay) = block.execute_on(&ledger, &Vec::from_iter(&overlays));
        assert_eq!(output, *expected, "height {}", block.height);
        overlays.push_back(overlay);
        if overlays.len() > ancestor_count {
            ledger.commit_block(overlays.pop_front().unwrap());
        }
        if let Some(snapshot) = ledger.take_pending_snapshot().filter(|_| restarts) {
            let mut bytes = Vec::new();
            snapshot.write_to(&mut bytes).unwrap();
            ledger = Ledger::from_snapshot(Arc::clone(ledger.get_context()), &bytes[..]).unwrap();
            overlays.clear();
        }
        ledger
            .list_opening_jobs()
            .iter()
            .take(worker_steps)
            .for_each(|job| _ = job.compute_report());
    }
}

#[test]
fn only_a_validator_with_the_right_key_opens_an_auction() {
    let mut harness = Harness::new();
    let auction_id = harness.create_auction(harness.create_terms());
    harness.close_auction(auction_id);
    let create_submission = |key_auction_id| {
        let key = harness.sealing_key.create_opening_key(harness.get_chain_id(), key_auction_id);
        Operation::SubmitOpeningKey { auction_id, opening_key: Box::new(key) }
    };
    let (right, wrong) = (create_submission(auction_id), create_submission(AuctionId::ZERO));
    harness.queue_operation(1, right.clone());
    for (validator, operation) in [(0, &wrong), (0, &right), (1, &right), (2, &right), (3, &wrong)]
    {
        harness.queue_from_validator(validator, operation.clone());
    }
    assert_eq!(
        harness.commit_after(1),
        [MissingRole, OpeningKeyRejected, OpeningKeyRejected, Applied, Applied, OpeningKeyRejected]
    );
}

#[test]
fn workers_get_a_job_once_the_key_is_known_locally() {
    let mut harness = Harness::new();
    let id = harness.create_auction(harness.create_terms());
    (1..3).for_each(|bidder| harness.queue_bid(id, bidder, 0, 1000, 50));
    harness.close_auction(id);
    let ledger = &harness.fixture.ledger;
    assert!(ledger.list_opening_jobs().is_empty());
    ledger
        .cache_opening_key(id, harness.sealing_key.create_opening_key(harness.get_chain_id(), id));
    let [job] = &ledger.list_opening_jobs()[..] else { panic!("two bidders are one segment") };
    let Operation::ReportBidKeys { bid_keys, .. } = job.compute_report() else { unreachable!() };
    assert_eq!((bid_keys.iter().flatten().count(), job.reporters), (2, None));
    assert_eq!(harness.settle_auction(id).total_awarded_cents, 2000);
}

/// No worker has cached a key, as on a validator that recovers them more slowly than its peers. So
/// execution verifies each key that it accepts, with two pairings on the protocol thread.
#[test]
fn one_block_verifies_a_bounded_number_of_opening_keys() {
    // A verification takes at least 1 ms, so these fill a block interval.
    const MAX_VERIFIED_KEY_COUNT: usize = INTERVAL_MS as usize;
    let mut harness = Harness::with_snapshot_interval(1024);
    let terms = harness.create_terms();
    let ids: Vec<_> = (0..=MAX_VERIFIED_KEY_COUNT).map(|_| harness.create_auction(terms)).collect();
    harness.close_auction(ids[0]);
    assert_eq!(harness.fixture.ledger.list_auctions_awaiting_key().len(), ids.len());
    ids.iter().for_each(|&id| harness.queue_opening_key(id));
    harness.commit_after(INTERVAL_MS);
    let verified_count = ids.len() - harness.fixture.ledger.list_auctions_awaiting_key().len();
    assert_ne!(verified_count, 0);
    assert!(
        verified_count <= MAX_VERIFIED_KEY_COUNT,
        "one block verifies more than MAX_VERIFIED_KEY_COUNT opening keys: {verified_count}"
    );
}

/// Validator 1 submits a wrong key for every auction in every block, before the right one.
#[test]
fn keys_beyond_the_budget_are_deferred_and_delay_no_other_auctioneer() {
    for rules_version in [RulesVersion::V4, RulesVersion::V5] {
        let mut harness = Harness::with_rules(rules_version);
        let (other, mut terms) = (harness.register_auctioneer(), harness.create_terms());
        let auction_count = 2 * OPENING_KEYS_PER_BLOCK + 10;
        let mut ids = Vec::from_iter((1..auction_count).map(|_| harness.create_auction(terms)));
        terms.clearing.cutoff_ms.0 += 100;
        let other_id = harness.create_auction_as(other, terms);
        ids.push(other_id);
        [ids[0], other_id].into_iter().for_each(|id| harness.close_auction(id));
        // The block of the keys gets a snapshot.
        while !(harness.fixture.ledger.get_height().0 + 1).is_multiple_of(SNAPSHOT_INTERVAL_BLOCKS)
        {
            harness.commit_after(1);
        }
        let wrong_key =
            harness.sealing_key.create_opening_key(harness.get_chain_id(), AuctionId::ZERO);
        for block_count in 1..=3 {
            for (index, &auction_id) in ids.iter().enumerate() {
                // An earlier wrong key would exclude the validator from this block.
                if index >= OPENING_KEYS_PER_BLOCK {
                    let opening_key = Box::new(wrong_key);
                    let operation = Operation::SubmitOpeningKey { auction_id, opening_key };
                    harness.queue_from_validator(1, operation);
                }
                if block_count == 1 {
                    harness.queue_opening_key(auction_id);
                }
            }
            harness.commit_after(INTERVAL_MS);
            harness.fixture.reload_from_snapshot();
            let expected_count = match rules_version {
                RulesVersion::V4 => 0,
                _ => auction_count.saturating_sub(block_count * OPENING_KEYS_PER_BLOCK),
            };
            assert_eq!(harness.fixture.ledger.list_auctions_awaiting_key().len(), expected_count);
            assert_eq!(harness.get_auction(other_id).is_finished(), block_count >= 2);
        }
        assert!(ids.iter().all(|&id| harness.get_auction(id).get_result().is_some()));
    }
}

#[test]
fn an_auction_whose_deferred_key_is_wrong_reaches_its_opening_timeout() {
    let mut harness = Harness::with_snapshot_interval(1024);
    let terms = harness.create_terms();
    let auction_count = 2 * OPENING_KEYS_PER_BLOCK + 2;
    let mut ids = Vec::from_iter((0..auction_count).map(|_| harness.create_auction(terms)));
    harness.close_auction(ids[0]);
    let auction_id = ids.pop().unwrap();
    ids.iter().for_each(|&id| harness.queue_opening_key(id));
    let key = harness.sealing_key.create_opening_key(harness.get_chain_id(), AuctionId::ZERO);
    let opening_key = Box::new(key);
    harness.queue_from_validator(1, Operation::SubmitOpeningKey { auction_id, opening_key });
    harness.commit_after(terms.opening_timeout_ms);
    for _ in 0..2 * MIN_OPENING_TIMEOUT_BLOCKS {
        harness.commit_unrecorded(0, []);
    }
    assert!(ids.iter().all(|&id| harness.get_auction(id).get_result().is_some()));
    let phase = harness.get_auction(auction_id).phase;
    assert!(matches!(phase, AuctionPhase::Voided { reason: VoidReason::OpeningTimeout, .. }));
}

/// Each alignment puts the snapshots at other blocks of the opening and the settlement.
#[test]
fn large_book_takes_a_fixed_number_of_blocks_on_every_validator() {
    // Under version 1 the 1,146 bidders take 300 + 5 * 150 + 2 * 75 of the budget, and two blocks
    // to settle. Under version 2 they take a block of reports, and one to open and settle.
    let (version_1, version_2) = ((RulesVersion::V1, 9), (RulesVersion::V2, 2));
    for (padding_count, (rules_version, block_count)) in
        [(0, version_1), (4, version_1), (0, version_2), (4, version_2)]
    {
        let mut harness = Harness::with_rules(rules_version);
        (0..padding_count).for_each(|_| drop(harness.commit_after(1)));
        harness.account_count = 1150;
        let id = harness.create_auction(harness.create_terms());
        for account in GENESIS_ACCOUNT_COUNT..harness.account_count {
            harness.queue_operation(0, create_registration(account, Roles::default()));
            harness.queue_operation(1 + account % 2, create_transfer(account, 1000));
            // A malformed bid uses the same budget as a real one, and no pairing.
            if account % 25 == 24 {
                harness.queue_bid(id, account, 0, 1000, 50);
            } else {
                harness.queue_operation(account, create_bid(id, 0, 0));
            }
        }
        harness.close_auction(id);
        let key_height = harness.fixture.ledger.get_height().add_blocks(1);
        assert_eq!(harness.settle_auction(id).award_count, 46);
        assert_eq!(harness.fixture.ledger.get_height(), key_height.add_blocks(block_count));

        // A header carries the digest of a snapshot only this much later.
        (0..SNAPSHOT_DISTANCE_BLOCKS + 8).for_each(|_| drop(harness.commit_after(1)));
        check_replay(&harness, 0, true, 0);
        check_replay(&harness, 3, true, 200);
        check_replay(&harness, 20, false, 0);
    }
}
