//! Bids under scoped keys, and what key changes and freezes do to them.

use std::collections::BTreeMap;
use std::sync::Arc;

use dalton_auction::{AuditError, audit_auction};
use dalton_sealing::BidSealer;
use dalton_types::TransactionResult::*;
use dalton_types::testing::derive_key;
use dalton_types::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::harness::*;
use crate::authority::{add_key, freeze_account, remove_key};
use crate::fixture::*;

fn queue_bid_by_key(
    harness: &mut Harness,
    auction_id: AuctionId,
    (bidder, key): (usize, usize),
    (bid_id, version): (u32, u32),
) {
    let signer =
        AccountSigner { account: get_key(bidder), key: Arc::new(derive_key("account", key)) };
    let sealer =
        BidSealer::new(&signer, harness.get_chain_id(), auction_id, &harness.sealing_key.key);
    let content = BidContent { amount_cents: 1000, rate_ppm: Some(50) };
    let payload = sealer.unwrap().seal_bid(bid_id, version, &content.to_plaintext());
    harness.queue_with_signers(
        bidder,
        &[key],
        Operation::Bid { auction_id, bid_id, version, payload },
    );
}

fn has_authority(
    harness: &mut Harness,
    (sender, key): (usize, usize),
    operation: Operation,
) -> bool {
    let transaction = harness.fixture.create_transaction(get_key(sender), Timestamp(0), operation);
    harness.fixture.ledger.check_sender(&name_signers(transaction.get_body(), &[key])).is_ok()
}

/// The harness audits the auction. Every bid in force wins, so the awards show which bids count.
#[test]
fn awards_reflect_every_key_removal_and_freeze_before_its_deadline_and_none_after() {
    for seed in 0..24 {
        let (mut rng, mut harness) = (StdRng::seed_from_u64(seed), Harness::with_controls());
        // Account `index` also has the owner key `index + 10` and the bidding key `index + 20`.
        let restore_key =
            |key| add_key(key, (key > 20).then(|| Scopes { bid: true, ..Scopes::default() }));
        for key in [11, 12, 21, 22] {
            assert_eq!(harness.commit_operation(key % 10, restore_key(key)), Applied);
        }
        let id = harness.create_auction(harness.create_terms());
        let cutoff_ms = harness.get_auction(id).summary.cutoff_ms;
        // The version, the signer and whether it is a bid, by bidder and `bid_id`.
        let mut book = BTreeMap::<(usize, u32), (u32, usize, bool)>::new();
        for step in 0..44 {
            if step == 32 {
                harness.close_auction(id);
            }
            let (bidder, bid_id, is_open) =
                (rng.random_range(1..3), rng.random_range(0..3), step < 32);
            let key = bidder + 10 * rng.random_range(0..3);
            match rng.random_range(0..10) {
                0 | 1 => {
                    let owner = if key == bidder { bidder + 10 } else { bidder };
                    harness.queue_with_signers(bidder, &[owner], remove_key(key));
                    harness.queue_with_signers(bidder, &[owner], restore_key(key));
                    assert_eq!(harness.commit_after(INTERVAL_MS), [Applied; 2]);
                    book.retain(|_, entry| !is_open || entry.1 != key);
                }
                2 => {
                    harness.queue_operation(0, freeze_account(bidder));
                    harness.queue_operation(
                        0,
                        Operation::UnfreezeAccount {
                            account: get_key(bidder),
                            cancels_recovery: false,
                        },
                    );
                    assert_eq!(harness.commit_after(INTERVAL_MS), [Applied; 2]);
                    let is_near = harness.fixture.get_time_after(2000) > cutoff_ms;
                    book.retain(|bid, _| is_near || bid.0 != bidder);
                }
                kind => {
                    let (version, is_bid) = ([1, 2, u32::MAX][rng.random_range(0..3)], kind > 3);
                    match is_bid {
                        true => {
                            queue_bid_by_key(&mut harness, id, (bidder, key), (bid_id, version))
                        }
                        false => harness.queue_with_signers(
                            bidder,
                            &[key],
                            create_withdrawal(id, bid_id, version),
                        ),
                    }
                    let is_accepted = is_open
                        && book.get(&(bidder, bid_id)).is_none_or(|entry| entry.0 < version);
                    let result = harness.commit_after(INTERVAL_MS)[0];
                    assert_eq!(
                        result.is_accepted_in_auction(),
                        is_accepted,
                        "seed {seed}, step {step}"
                    );
                    book.extend(is_accepted.then_some(((bidder, bid_id), (version, key, is_bid))));
                }
            }
            harness.fixture.reload_from_snapshot();
        }
        harness.settle_auction(id);
        let awarded = harness.list_settlements(id).into_iter().flat_map(|settlement| {
            settlement.bids.into_iter().map(move |bid| {
                ((settlement.bidder, bid.bid_id), (bid.version, bid.award.is_some()))
            })
        });
        let expected = book
            .iter()
            .filter(|(_, entry)| entry.2)
            .map(|(bid, entry)| ((get_key(bid.0), bid.1), (entry.0, true)));
        assert_eq!(BTreeMap::from_iter(awarded), expected.collect(), "seed {seed}");
    }
}

#[test]
fn a_freeze_revokes_bids_until_two_seconds_before_the_cutoff() {
    for (lead_ms, expected_award_count) in [(2000, 0), (1999, 1)] {
        let mut harness = Harness::with_controls();
        let id = harness.create_auction(harness.create_terms());
        harness.queue_bid(id, 1, 0, 1000, 50);
        harness.queue_operation(0, freeze_account(1));
        harness.commit_at(harness.get_auction(id).summary.cutoff_ms.subtract_ms(lead_ms));
        harness.close_auction(id);
        assert_eq!(harness.settle_auction(id).award_count, expected_award_count);
    }
}

#[test]
fn a_bid_under_a_fifth_timelocked_key_is_refused() {
    let mut harness = Harness::new();
    let id = harness.create_auction(harness.create_terms());
    for key in 10..15 {
        harness.commit_operation(1, add_key(key, None));
    }
    for (key, bid_id, version) in
        [(10, 0, 1), (11, 1, 1), (12, 2, 1), (13, 3, 1), (14, 4, 1), (13, 4, 1), (14, 0, 2)]
    {
        queue_bid_by_key(&mut harness, id, (1, key), (bid_id, version));
    }
    let expected =
        [BidInTime, BidInTime, BidInTime, BidInTime, LimitExceeded, BidInTime, BidInTime];
    assert_eq!(harness.commit_after(1), expected);
    harness.close_auction(id);
    harness.settle_auction(id);
    let bids = harness.list_settlements(id).remove(0).bids;
    assert_eq!(bids.iter().filter(|bid| bid.content.is_some()).count(), 5);
}

#[test]
fn scoped_keys_deal_only_with_their_counterparties() {
    let mut harness = Harness::with_controls();
    let other_auctioneer = harness.register_auctioneer();
    let terms = harness.create_terms();
    let [own_id, other_id] =
        [AUCTIONEER, other_auctioneer].map(|it| harness.create_auction_as(it, terms));
    let limit_to = |account| Scopes { counterparties: vec![get_key(account)], ..Scopes::default() };
    harness.commit_operation(1, add_key(10, Some(Scopes { bid: true, ..limit_to(AUCTIONEER) })));
    harness
        .commit_operation(AUCTIONEER, add_key(11, Some(Scopes { auction: true, ..limit_to(1) })));
    harness.set_credit_limit(1, 1000);
    let [unlisted, listed] = [terms, harness.create_lending_terms()].map(|mut terms| {
        (terms.clearing.reserve_rate_ppm, terms.clearing.accepts_any_rate) = (Some(0), false);
        Operation::CreateAuction { terms: Box::new(terms) }
    });
    let (bidding_key, auction_key) = ((1, 10), (AUCTIONEER, 11));
    for (signer, operation, expected) in [
        (bidding_key, create_bid(own_id, 0, 1), true),
        (bidding_key, create_bid(other_id, 0, 1), false),
        (bidding_key, create_withdrawal(other_id, 0, 1), false),
        (bidding_key, create_bid(AuctionId::ZERO, 0, 1), false),
        (bidding_key, create_transfer(AUCTIONEER, 0), false),
        (auction_key, listed.clone(), true),
        (auction_key, unlisted, false),
        (auction_key, Operation::CancelAuction { auction_id: own_id }, false),
        (auction_key, Operation::CancelAuction { auction_id: other_id }, false),
        (auction_key, Operation::SetCreditLimits { bidder_list: 0, limits: Vec::new() }, false),
        (auction_key, create_bid(other_id, 0, 1), false),
        (auction_key, freeze_account(1), false),
    ] {
        assert_eq!(
            has_authority(&mut harness, signer, operation.clone()),
            expected,
            "{operation:?}"
        );
    }
    harness.set_credit_limit(2, 1000);
    assert!(!has_authority(&mut harness, auction_key, listed));
}

/// The bid is revoked under `rules_version`, and the auction is cancelled under the current rules.
fn audit_without_revocation(rules_version: RulesVersion, is_replaced: bool) -> Option<AuditError> {
    let mut harness = Harness::with_rules(rules_version);
    let id = harness.create_auction(harness.create_terms());
    queue_bid_by_key(&mut harness, id, (1, 1), (0, 0));
    harness.queue_operation(0, freeze_account(1));
    let unfreeze = Operation::UnfreezeAccount { account: get_key(1), cancels_recovery: false };
    harness.commit_operation(0, unfreeze);
    harness.fixture.rules_version = RulesVersion::CURRENT;
    if is_replaced {
        queue_bid_by_key(&mut harness, id, (1, 1), (0, 1));
    }
    harness.commit_operation(0, Operation::CancelAuction { auction_id: id });
    harness.commit_after(1);
    assert_eq!(harness.list_revocations(id).len(), 1);
    let (auction, events) = (harness.get_auction(id), &harness.recorded_events[&id]);
    audit_auction(harness.get_chain_id(), &auction, events, &[], &[]).err()
}

#[test]
fn audit_rejects_an_omitted_revocation() {
    for (rules_version, is_replaced, expected) in [
        (RulesVersion::V4, false, AuditError::WrongBidCount { found: 1, expected: 0 }),
        (RulesVersion::V5, false, AuditError::IncompleteBook { found: 1, expected: 1 }),
        (RulesVersion::V5, true, AuditError::IncompleteBook { found: 2, expected: 2 }),
    ] {
        assert_eq!(audit_without_revocation(rules_version, is_replaced), Some(expected));
    }
}

#[test]
#[should_panic(expected = "the incomplete book verifies")]
fn known_issue_audit_accepts_an_omitted_version_4_revocation_of_a_replaced_bid() {
    let error = audit_without_revocation(RulesVersion::V4, true);
    assert!(error.is_some(), "the incomplete book verifies");
}

#[test]
fn public_events_hash_does_not_depend_on_whose_bids_are_revoked() {
    let [first, second] = [1, 2].map(|bidder| {
        let mut harness = Harness::new();
        let id = harness.create_auction(harness.create_terms());
        (1..=2).for_each(|bidder| harness.queue_bid(id, bidder, 0, 5000, 100));
        harness.commit_after(1);
        let previous_hash = harness.get_auction(id).summary.events_hash;
        assert_eq!(harness.commit_operation(0, freeze_account(bidder)), Applied);
        [previous_hash, harness.get_auction(id).summary.events_hash]
    });
    assert_ne!(first[0], first[1]);
    assert_eq!(first, second);
}
