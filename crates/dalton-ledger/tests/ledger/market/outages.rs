//! The status of a close, the outage rule and the opening timeout.

use dalton_ledger::*;
use dalton_types::*;

use super::harness::*;
use super::opening::check_replay;
use crate::authority::freeze_account;
use crate::fixture::*;

/// Creates a lending auction with one bid, and skips its cutoff close.
fn miss_cutoff_close(harness: &mut Harness, outage_rule: OutageRule) -> AuctionId {
    harness.set_credit_limit(1, 5000);
    let terms = AuctionTerms { outage_rule, ..harness.create_lending_terms() };
    let id = harness.create_auction(terms);
    harness.queue_bid(id, 1, 0, 1000, 50);
    harness.commit_after(1);
    harness.queue_bid(id, 1, 1, 2000, 50);
    harness.commit_at(terms.clearing.cutoff_ms.add_ms(60_000));
    id
}

fn get_void_reason(harness: &Harness, id: AuctionId) -> Option<VoidReason> {
    let AuctionPhase::Voided { reason, .. } = harness.get_auction(id).phase else { return None };
    Some(reason)
}

#[test]
fn close_rule_records_the_miss() {
    let mut harness = Harness::new();
    let id = miss_cutoff_close(&mut harness, OutageRule::Close);
    assert_eq!(harness.settle_auction(id).total_awarded_cents, 1000);
    let summary = harness.get_auction(id).summary;
    assert!(!summary.is_cutoff_close_observed);
    assert_eq!(summary.close_status, Some(CloseStatus::Missed));
    assert_eq!(
        summary.closing.unwrap().last_close_ms,
        harness.recorded_events[&id][0].block_time_ms
    );
}

#[test]
fn result_states_the_status_of_a_close_with_a_block_and_none_triggers_the_outage_rule() {
    for status in [CloseStatus::Complete, CloseStatus::Partial, CloseStatus::Degraded] {
        for outage_rule in [OutageRule::Void, OutageRule::Extend { extension_ms: 3000 }] {
            let mut harness = Harness::new();
            harness.close_status = status;
            let id = harness.create_auction(AuctionTerms { outage_rule, ..harness.create_terms() });
            harness.queue_bid(id, 1, 0, 1000, 50);
            harness.close_auction(id);
            assert_eq!(harness.settle_auction(id).total_awarded_cents, 1000);
            assert_eq!(harness.get_auction(id).summary.close_status, Some(status));
            let expected = (status == CloseStatus::Partial).then(|| ValidatorMask::from_count(1));
            assert_eq!(harness.get_auction(id).summary.unconfirmed_validators, expected);
        }
    }
}

#[test]
fn void_rule_returns_the_offering_and_releases_no_share() {
    let mut harness = Harness::new();
    let id = miss_cutoff_close(&mut harness, OutageRule::Void);
    assert_eq!(get_void_reason(&harness, id), Some(VoidReason::MissedCutoffClose));
    assert_eq!(harness.list_balances(), [1_000_000; 4]);
    assert!(harness.fixture.ledger.list_auctions_awaiting_key().is_empty());
}

#[test]
fn extend_rule_moves_the_cutoff_the_schedule_and_the_maturity() {
    let mut harness = Harness::new();
    let id = miss_cutoff_close(&mut harness, OutageRule::Extend { extension_ms: 3000 });
    let (auction, ledger) = (harness.get_auction(id), &harness.fixture.ledger);
    let cutoff_ms = harness.fixture.get_time_after(3000);
    assert_eq!((auction.phase, auction.extension_count), (AuctionPhase::Open, 1));
    assert_eq!(ledger.find_next_cutoff(ledger.get_time_ms()), Some(cutoff_ms));
    assert_eq!(auction.terms.maturity_ms, cutoff_ms.add_ms(10 * DAY_MS));
    assert!(ledger.list_auctions_awaiting_key().is_empty());
    harness.queue_opening_key(id);
    assert_eq!(harness.commit_after(1), [TransactionResult::OpeningKeyRejected]);

    harness.close_auction(id);
    assert_eq!(harness.settle_auction(id).total_awarded_cents, 3000);
}

#[test]
fn cutoff_is_final_only_if_a_miss_would_close_its_auction() {
    let extend_once = OutageRule::ExtendThenClose {
        extension_ms: 1_000_000,
        max_extension_count: 1,
        extends_degraded_close: false,
    };
    let is_final = |harness: &Harness, id| {
        harness.fixture.ledger.is_cutoff_final(harness.get_auction(id).summary.cutoff_ms)
    };
    let extend = OutageRule::Extend { extension_ms: 3000 };
    for outage_rule in [OutageRule::Close, OutageRule::Void, extend, extend_once] {
        let mut harness = Harness::new();
        let id = harness.create_auction(AuctionTerms { outage_rule, ..harness.create_terms() });
        assert_eq!(is_final(&harness, id), outage_rule == OutageRule::Close, "{outage_rule:?}");
        let cutoff_ms = harness.get_auction(id).summary.cutoff_ms;
        let is_extendable = harness.fixture.ledger.is_cutoff_extendable(cutoff_ms);
        assert_eq!(is_extendable, [extend, extend_once].contains(&outage_rule), "{outage_rule:?}");
    }
    // `gap_ms` precedes the block that extends the auction. The miss is three blocks after the vote.
    for (gap_ms, block_count, is_expected) in
        [(1000, 0, true), (100, 0, false), (100, MAX_BACKLOG_BLOCKS - 2, true), (100, 600, true)]
    {
        let mut harness = Harness::new();
        let terms = AuctionTerms { outage_rule: extend_once, ..harness.create_terms() };
        let id = harness.create_auction(terms);
        for time_ms in [terms.clearing.cutoff_ms.subtract_ms(gap_ms), terms.clearing.cutoff_ms] {
            harness.fixture.commit_transactions(time_ms, &[]);
        }
        assert_eq!(harness.get_auction(id).extension_count, 1);
        (0..block_count).for_each(|_| drop(harness.commit_after(1)));
        assert_eq!(is_final(&harness, id), is_expected, "{gap_ms} ms, {block_count} blocks");
        (0..2).for_each(|_| drop(harness.commit_after(1)));
        harness.fixture.commit_transactions(harness.fixture.get_time_after(DAY_MS), &[]);
        assert_eq!(harness.get_auction(id).phase != AuctionPhase::Open, is_expected);
    }
}

#[test]
fn only_a_creation_that_the_committed_state_permits_requests_a_cutoff() {
    let mut harness = Harness::new();
    let terms = harness.create_terms();
    let early_cutoff_ms = harness.fixture.get_time_after(MIN_CUTOFF_NOTICE_MS - 1);
    let mut find_cutoff = |sender, signer, operation: &Operation| {
        let transaction =
            harness.fixture.create_transaction(get_key(sender), early_cutoff_ms, operation.clone());
        harness
            .fixture
            .ledger
            .find_requested_cutoff(&name_signers(transaction.get_body(), &[signer]))
    };
    let (open_ms, cutoff_ms) = (Timestamp(0), terms.clearing.cutoff_ms);
    let create_auction = |outage_rule| Operation::CreateAuction {
        terms: Box::new(AuctionTerms { outage_rule, ..terms }),
    };
    for (operation, is_final) in [
        (Operation::AnnounceAuction { open_ms, cutoff_ms }, true),
        (create_auction(OutageRule::Close), true),
        (create_auction(OutageRule::Void), false),
        (create_auction(OutageRule::default()), false),
    ] {
        let expected = Some(RequestedCutoff { cutoff_ms, is_final });
        assert_eq!(find_cutoff(AUCTIONEER, AUCTIONEER, &operation), expected);
        assert_eq!(find_cutoff(AUCTIONEER, 1, &operation), None);
        assert_eq!(find_cutoff(1, 1, &operation), None);
    }
    let announcement = Operation::AnnounceAuction { open_ms, cutoff_ms: early_cutoff_ms };
    assert_eq!(find_cutoff(AUCTIONEER, AUCTIONEER, &announcement), None);
}

#[test]
fn extension_keeps_its_distance_from_other_cutoffs() {
    for (offset_ms, expected_offset_ms) in [(-10, 40), (0, 0), (10, 10), (50, 0)] {
        let mut harness = Harness::new();
        let outage_rule = OutageRule::Extend { extension_ms: 3000 };
        let terms = AuctionTerms { outage_rule, ..harness.create_terms() };
        let id = harness.create_auction(terms);
        let shift = |offset_ms| {
            Timestamp(terms.clearing.cutoff_ms.add_ms(3000).0.strict_add_signed(offset_ms))
        };
        let (open_ms, cutoff_ms) = (Timestamp(0), shift(offset_ms));
        harness.commit_operation(AUCTIONEER, Operation::AnnounceAuction { open_ms, cutoff_ms });
        harness.commit_at(terms.clearing.cutoff_ms);
        assert_eq!(harness.get_auction(id).summary.cutoff_ms, shift(expected_offset_ms));
    }
}

#[test]
fn extensions_end_in_a_voiding() {
    let mut harness = Harness::new();
    let outage_rule = OutageRule::Extend { extension_ms: 3000 };
    let id = harness.create_auction(AuctionTerms { outage_rule, ..harness.create_terms() });
    harness.commit_after(3000);
    for _ in 0..=MAX_EXTENSION_COUNT {
        assert_eq!(get_void_reason(&harness, id), None);
        // A block after an outage has no cutoff close.
        harness.fixture.commit_transactions(harness.fixture.get_time_after(3000), &[]);
    }
    assert_eq!(get_void_reason(&harness, id), Some(VoidReason::MissedCutoffClose));
}

/// The backlog has 256 regular blocks, and then 100 for other auctions' cutoff closes.
#[test]
fn backlog_of_one_stall_costs_one_extension() {
    for rules_version in [RulesVersion::CURRENT, RulesVersion::V2] {
        let mut harness = Harness::with_rules(rules_version);
        let id = miss_cutoff_close(&mut harness, OutageRule::Extend { extension_ms: 2000 });
        (0..256).for_each(|_| drop(harness.commit_after(INTERVAL_MS)));
        let events = harness.iter_events();
        let miss_count = events
            .filter(|(_, event)| matches!(event, LedgerEvent::AuctionExtended { .. }))
            .count();
        (0..100).for_each(|_| drop(harness.commit_after(5000)));
        check_replay(&harness, 2, true, 0);
        if rules_version == RulesVersion::V2 {
            assert_eq!(
                (miss_count, get_void_reason(&harness, id)),
                (19, Some(VoidReason::MissedCutoffClose))
            );
            continue;
        }
        harness.fixture.commit_transactions(harness.fixture.get_time_after(DAY_MS), &[]);
        let auction = harness.get_auction(id);
        assert_eq!((miss_count, auction.extension_count), (6, 1));
        assert_eq!(auction.summary.cutoff_ms, harness.fixture.get_time_after(2000));
        harness.fixture.commit_transactions(harness.fixture.get_time_after(DAY_MS), &[]);
        assert_eq!(harness.get_auction(id).extension_count, 2);
        harness.close_auction(id);
        assert_eq!(harness.settle_auction(id).total_awarded_cents, 3000);
    }
}

#[test]
fn misses_that_outlast_a_backlog_count_again() {
    let mut harness = Harness::new();
    let id = miss_cutoff_close(&mut harness, OutageRule::Extend { extension_ms: 2000 });
    (0..2 * MAX_BACKLOG_BLOCKS).for_each(|_| drop(harness.commit_after(INTERVAL_MS)));
    assert_eq!(harness.get_auction(id).extension_count, 2);
    let min_block_count = u64::from(MAX_EXTENSION_COUNT) * MAX_BACKLOG_BLOCKS;
    let mut block_count = 2 * MAX_BACKLOG_BLOCKS;
    while block_count < 2 * min_block_count && get_void_reason(&harness, id).is_none() {
        harness.fixture.commit_transactions(harness.fixture.get_time_after(INTERVAL_MS), &[]);
        block_count += 1;
    }
    assert_eq!(get_void_reason(&harness, id), Some(VoidReason::MissedCutoffClose));
    assert_eq!(harness.get_auction(id).extension_count, MAX_EXTENSION_COUNT);
    assert!(block_count > min_block_count, "the auction is voided after {block_count} blocks");
}

#[test]
fn opening_timeout_needs_both_time_and_blocks_and_releases_the_holds() {
    for (interval_ms, block_count) in [(10, 500), (DAY_MS, MIN_OPENING_TIMEOUT_BLOCKS)] {
        let mut harness = Harness::new();
        let id = harness.create_auction(harness.create_terms());
        harness.queue_bid(id, 1, 0, 1000, 50);
        harness.close_auction(id);
        for _ in 0..block_count {
            let awaiting = harness.fixture.ledger.list_auctions_awaiting_key();
            assert_eq!(awaiting, [(id, harness.sealing_key.key)]);
            harness.commit_after(interval_ms);
        }
        assert_eq!(get_void_reason(&harness, id), Some(VoidReason::OpeningTimeout));
        assert_eq!(harness.list_balances(), [1_000_000; 4]);
        harness.queue_opening_key(id);
        assert_eq!(harness.commit_after(1), [TransactionResult::OpeningKeyRejected]);
    }
}

#[test]
fn the_opening_timeout_restarts_only_with_the_key_of_an_auction_that_closed_no_later() {
    for rules_version in [RulesVersion::CURRENT, RulesVersion::V2] {
        let mut harness = Harness::with_rules(rules_version);
        let terms = harness.create_terms();
        let [first_id, second_id] = [terms; 2].map(|terms| harness.create_auction(terms));
        harness.close_auction(first_id);
        let later_id = harness.create_auction(harness.create_terms());
        harness.close_auction(later_id);
        let mut is_voided_after = |block_count, opened_id: Option<AuctionId>| {
            opened_id.inspect(|&id| harness.queue_opening_key(id));
            (0..block_count).for_each(|_| drop(harness.commit_after(1000)));
            get_void_reason(&harness, second_id).is_some()
        };
        assert!(!is_voided_after(300, None));
        assert_eq!(is_voided_after(300, Some(first_id)), rules_version == RulesVersion::V2);
        assert!(is_voided_after(MIN_OPENING_TIMEOUT_BLOCKS - 299, Some(later_id)));
        check_replay(&harness, 2, true, 0);
    }
}

#[test]
fn the_opening_timeout_outlasts_a_backlog_with_other_cutoff_closes() {
    let mut harness = Harness::new();
    let id = harness.create_auction(harness.create_terms());
    harness.close_auction(id);
    for index in 3..203 {
        let cutoff_ms = harness.fixture.get_time_after(index * 1000 + CUTOFF_GUARD_MS);
        harness.queue_operation(0, Operation::AnnounceAuction { open_ms: Timestamp(0), cutoff_ms });
    }
    for (block_count, is_voided) in [(MIN_OPENING_TIMEOUT_BLOCKS + 199, false), (1, true)] {
        (0..block_count).for_each(|_| drop(harness.commit_after(1000)));
        assert_eq!(get_void_reason(&harness, id).is_some(), is_voided);
    }
}

#[test]
fn default_rule_extends_twice_and_then_closes() {
    let mut harness = Harness::new();
    harness.close_status = CloseStatus::Missed;
    let id = miss_cutoff_close(&mut harness, OutageRule::default());
    for extension_count in [1, 2] {
        let auction = harness.get_auction(id);
        assert_eq!((auction.phase, auction.extension_count), (AuctionPhase::Open, extension_count));
        assert_eq!(auction.summary.cutoff_ms, harness.fixture.get_time_after(30_000));
        harness.commit_after(60_000);
    }
    assert_eq!(harness.settle_auction(id).total_awarded_cents, 3000);
    assert_eq!(harness.get_auction(id).summary.close_status, Some(CloseStatus::Missed));
}

#[test]
fn degraded_close_extends_only_if_the_terms_opt_in() {
    use CloseStatus::*;
    for (extends_degraded_close, statuses) in [
        (false, &[Degraded][..]),
        (true, &[Partial]),
        (true, &[Degraded, Complete]),
        (true, &[Degraded, Degraded, Degraded]),
    ] {
        let mut harness = Harness::new();
        let outage_rule = OutageRule::ExtendThenClose {
            extension_ms: 3000,
            max_extension_count: 2,
            extends_degraded_close,
        };
        let id = harness.create_auction(AuctionTerms { outage_rule, ..harness.create_terms() });
        for &status in statuses {
            assert_eq!(harness.get_auction(id).summary.close_status, None);
            assert_eq!(harness.fixture.ledger.list_auctions_awaiting_key(), []);
            harness.close_status = status;
            harness.close_auction(id);
        }
        harness.settle_auction(id);
        assert_eq!(harness.get_auction(id).summary.close_status, statuses.last().copied());
    }
}

const BIDDER: usize = 1;

#[derive(Clone, Copy, Debug)]
enum Step {
    Freeze,
    /// A copy of the one bid, in a batch of this validator.
    Bid(u16),
}

/// Commits `steps` in one block, `lead_ms` before the cutoff, and returns the closed auction's summary.
fn close_after_steps(
    rules_version: RulesVersion,
    is_sealed: bool,
    lead_ms: u64,
    steps: &[Step],
) -> AuctionSummary {
    let mut harness = Harness::with_controls();
    harness.fixture.rules_version = rules_version;
    let terms = harness.create_terms();
    let cutoff_ms = terms.clearing.cutoff_ms;
    let id = if is_sealed {
        harness.create_auction(terms)
    } else {
        let announcement = Operation::AnnounceAuction { open_ms: Timestamp(0), cutoff_ms };
        harness.queue_operation(AUCTIONEER, announcement);
        harness.commit_at(harness.fixture.get_time_after(1))[0].id.into()
    };
    let content = BidContent { amount_cents: 1000, rate_ppm: Some(50) };
    let bid = harness.seal_bid(id, BIDDER, (0, 0), content);
    let fixture = &mut harness.fixture;
    let bid = fixture.create_transaction(get_key(BIDDER), cutoff_ms, bid);
    let freeze = fixture.create_transaction(get_key(0), cutoff_ms, freeze_account(BIDDER));
    let mut block = fixture.create_child(cutoff_ms.subtract_ms(lead_ms), &[]);
    let batch_id = block.batches[0].id;
    let create_batch = |step: &Step| {
        let (owner, transaction) = match *step {
            Step::Freeze => (0, freeze.clone()),
            Step::Bid(owner) => (owner, bid.clone()),
        };
        let id = BatchId { owner: ValidatorIndex(owner), ..batch_id };
        CheckedBatch { id, transactions: Some([transaction].into()) }
    };
    block.batches = steps.iter().map(create_batch).collect();
    block.with_close_status(CloseStatus::Complete).commit_to(&mut fixture.ledger);
    for time_ms in [cutoff_ms.subtract_ms(CUTOFF_GUARD_MS), cutoff_ms] {
        if time_ms > fixture.ledger.get_time_ms() {
            let block = fixture.create_child(time_ms, &[]);
            block.with_close_status(CloseStatus::Complete).commit_to(&mut fixture.ledger);
        }
    }
    fixture.ledger.get_auction_at(&id, fixture.ledger.get_height()).unwrap().unwrap()
}

#[test]
fn a_bid_that_is_dropped_for_its_authority_makes_its_owners_unconfirmed() {
    let owners = Some([2, 3].map(ValidatorIndex).into_iter().collect());
    let dropped = [Step::Freeze, Step::Bid(2), Step::Bid(3)];
    let counted = [Step::Bid(2), Step::Freeze, Step::Bid(3)];
    for (rules_version, steps, expected) in [
        (RulesVersion::V5, dropped, (0, Some(CloseStatus::Partial), owners)),
        (RulesVersion::V5, counted, (1, Some(CloseStatus::Complete), None)),
        (RulesVersion::V4, dropped, (0, Some(CloseStatus::Complete), None)),
    ] {
        for is_sealed in [false, true] {
            for lead_ms in [1000, CUTOFF_GUARD_MS] {
                let summary = close_after_steps(rules_version, is_sealed, lead_ms, &steps);
                assert_eq!(
                    (summary.bid_count, summary.close_status, summary.unconfirmed_validators),
                    expected,
                    "{rules_version:?}, steps={steps:?}, is_sealed={is_sealed}, lead_ms={lead_ms}"
                );
            }
        }
    }
}
