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

#[test]
fn result_is_in_the_block_of_the_opening_key_from_rules_version_4_on() {
    for (rules_version, is_finished) in [(RulesVersion::V3, false), (RulesVersion::V4, true)] {
        let mut harness = Harness::with_rules(rules_version);
        let id = harness.create_auction(harness.create_terms());
        harness.queue_bid(id, 1, 0, 1000, 50);
        harness.close_auction(id);
        harness.queue_opening_key(id);
        assert_eq!(harness.commit_after(INTERVAL_MS), [Applied]);
        assert_eq!(harness.get_auction(id).is_finished(), is_finished);
    }
}

#[test]
fn opening_key_without_a_position_has_no_effect() {
    let mut harness = Harness::new();
    let auction_id = harness.create_auction(harness.create_terms());
    harness.close_auction(auction_id);
    let time_ms = harness.fixture.get_time_after(10);
    let mut create_submission = |key_auction_id, expiry_ms| {
        let key = harness.sealing_key.create_opening_key(harness.get_chain_id(), key_auction_id);
        let operation = Operation::SubmitOpeningKey { auction_id, opening_key: Box::new(key) };
        let sender = harness.fixture.chain.genesis.validators[0].public_key;
        harness.fixture.create_transaction(sender, expiry_ms, operation)
    };
    let expired = create_submission(auction_id, time_ms.subtract_ms(1));
    let right = create_submission(auction_id, time_ms.add_ms(1000));
    let wrong = create_submission(AuctionId::ZERO, time_ms.add_ms(1000));
    assert_eq!(
        harness.fixture.commit_transactions(time_ms, &[expired, wrong.clone(), wrong.clone()]),
        [None, Some(OpeningKeyRejected), None]
    );
    assert_eq!(harness.get_auction(auction_id).phase, AuctionPhase::Closed);
    let results = harness.fixture.commit_transactions(time_ms.add_ms(1), &[wrong, right]);
    assert_eq!(results, [None, Some(Applied)]);
}

/// Validator 1 submits a wrong key for every auction in every block.
#[test]
fn keys_beyond_the_budget_are_deferred_and_delay_no_other_auctioneer() {
    let mut harness = Harness::new();
    let (other, mut terms) = (harness.register_auctioneer(), harness.create_terms());
    let auction_count = 2 * OPENING_KEYS_PER_BLOCK + 10;
    let mut ids = Vec::from_iter((1..auction_count).map(|_| harness.create_auction(terms)));
    terms.clearing.cutoff_ms.0 += 100;
    let other_id = harness.create_auction_as(other, terms);
    ids.push(other_id);
    [ids[0], other_id].into_iter().for_each(|id| harness.close_auction(id));
    // The block of the keys gets a snapshot.
    while !(harness.fixture.ledger.get_height().0 + 1).is_multiple_of(SNAPSHOT_INTERVAL_BLOCKS) {
        harness.commit_after(1);
    }
    let wrong_key = harness.sealing_key.create_opening_key(harness.get_chain_id(), AuctionId::ZERO);
    for block_count in 1..=3 {
        for &auction_id in &ids {
            let opening_key = Box::new(wrong_key);
            harness
                .queue_from_validator(1, Operation::SubmitOpeningKey { auction_id, opening_key });
            if block_count == 1 {
                harness.queue_opening_key(auction_id);
            }
        }
        harness.commit_after(INTERVAL_MS);
        harness.fixture.reload_from_snapshot();
        let results = ids.iter().filter(|&&id| harness.get_auction(id).get_result().is_some());
        assert_eq!(results.count(), auction_count.min(block_count * OPENING_KEYS_PER_BLOCK));
        assert!(harness.get_auction(other_id).is_finished());
    }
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
