//! The reserve rate and the limits on noncompetitive bids.

use dalton_types::EventStatus::*;
use dalton_types::*;

use super::harness::*;

#[test]
fn one_lot_at_an_extreme_rate_prices_no_auction_that_did_not_accept_any_rate() {
    let mut harness = Harness::new();
    (1..3).for_each(|bidder| harness.set_credit_limit(bidder, 600_000));
    let mut terms = harness.create_lending_terms();
    terms.clearing.accepts_any_rate = false;
    assert_eq!(harness.submit_terms(terms).result, TransactionResult::MissingReserveRate);
    terms.clearing.reserve_rate_ppm = Some(40_000);
    let id = harness.create_auction(terms);
    terms.clearing.accepts_any_rate = true;
    assert_eq!(harness.submit_terms(terms).result, TransactionResult::AuctionTermOutOfRange);
    harness.queue_bid(id, 1, 0, 599_000, 42_500);
    harness.queue_bid(id, 2, 0, 1000, -2_000_000_000);
    harness.close_auction(id);
    assert_eq!(harness.settle_auction(id).stop_out_rate_ppm, Some(42_500));
    assert_eq!(harness.list_outcomes(id), [(Valid, 599_000), (OutsideReserveRate, 0)]);
}

/// Bidder 1 has two noncompetitive bids at the limit, bidder 2 has one, and bidder 3 bids a rate.
fn run_noncompetitive_auction(
    rules_version: RulesVersion,
    total_cents: Option<u64>,
) -> Vec<(EventStatus, u64)> {
    let mut harness = Harness::with_rules(rules_version);
    let mut terms = harness.create_terms();
    terms.clearing.accepts_any_rate = rules_version == RulesVersion::V2;
    terms.clearing.noncompetitive_limit_cents = Some(200_000);
    terms.clearing.noncompetitive_total_cents = total_cents;
    let id = harness.create_auction(terms);
    harness.fixture.rules_version = RulesVersion::V2;
    for (bidder, bid_id) in [(1, 0), (1, 1), (2, 0)] {
        let content = BidContent { amount_cents: 200_000, rate_ppm: None };
        let bid = harness.seal_bid(id, bidder, (bid_id, 0), content);
        harness.queue_operation(bidder, bid);
    }
    harness.queue_bid(id, 3, 0, 600_000, 50);
    harness.close_auction(id);
    harness.settle_auction(id);
    harness.list_outcomes(id)
}

#[test]
fn noncompetitive_bids_are_limited_per_bidder_and_in_total() {
    for (total_cents, share_cents) in
        [(None, 150_000), (Some(2999), 1000), (Some(599_000), 200_000)]
    {
        let (share, rest) = ((Valid, share_cents), (Valid, 600_000 - 2 * share_cents));
        let expected = [share, (NoncompetitiveLimitExceeded, 0), share, rest];
        assert_eq!(run_noncompetitive_auction(RulesVersion::V2, total_cents), expected);
    }
}

#[test]
fn auction_of_rules_version_1_keeps_its_limit_per_bid() {
    assert_eq!(run_noncompetitive_auction(RulesVersion::V1, None), [(Valid, 0); 4]);
}

#[test]
fn noncompetitive_total_needs_a_limit_and_is_below_the_offering() {
    let mut harness = Harness::new();
    for (limit_cents, total_cents) in [(None, 1000), (Some(1000), 600_000)] {
        let mut terms = harness.create_terms();
        terms.clearing.noncompetitive_limit_cents = limit_cents;
        terms.clearing.noncompetitive_total_cents = Some(total_cents);
        assert_eq!(harness.submit_terms(terms).result, TransactionResult::AuctionTermOutOfRange);
    }
}

#[test]
fn reference_creates_one_auction_per_auctioneer_for_good() {
    let mut harness = Harness::new();
    let create_terms = |harness: &Harness, text: &str| AuctionTerms {
        reference: Some(text.parse().unwrap()),
        ..harness.create_terms()
    };
    let terms = create_terms(&harness, "ON 2027-01-09");
    let invalid_terms = AuctionTerms { bidder_list: Some(9), ..terms };
    assert_eq!(harness.submit_terms(invalid_terms).result, TransactionResult::UnknownBidderList);
    let id = harness.create_auction(terms);
    harness.close_auction(id);
    harness.settle_auction(id);
    (0..crate::fixture::SNAPSHOT_INTERVAL_BLOCKS).for_each(|_| drop(harness.commit_after(DAY_MS)));
    for terms in [terms, create_terms(&harness, "on 2027-01-09")] {
        assert_eq!(harness.submit_terms(terms).result, TransactionResult::AuctionAlreadyCreated);
    }
    harness.commit_operation(0, crate::fixture::create_registration(4, AUCTIONEER_ROLES));
    harness.create_auction_as(4, create_terms(&harness, "ON 2027-01-09"));
    super::opening::check_replay(&harness, 3, true, 0);
    for text in ["", " a", "a  b", "é", &"a".repeat(65)] {
        assert!(text.parse::<AuctionReference>().is_err(), "{text}");
    }
}
