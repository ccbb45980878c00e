//! Terms, the results of bids and withdrawals, and what an auditor can check.

use dalton_auction::{AuditError, RecordedEvent, audit_auction};
use dalton_ledger::*;
use dalton_types::TransactionResult::*;
use dalton_types::*;

use super::harness::*;
use crate::fixture::*;

#[test]
fn each_invalid_term_has_its_result() {
    let mut harness = Harness::new();
    harness.set_credit_limit(1, 1);
    let announced_ms = harness.fixture.get_time_after(9000);
    let announcement =
        Operation::AnnounceAuction { open_ms: Timestamp(0), cutoff_ms: announced_ms };
    assert_eq!(harness.commit_operation(AUCTIONEER, announcement), Applied);
    type Change<'a> = &'a dyn Fn(&mut AuctionTerms);
    let cases: [(Change<'_>, _); 14] = [
        (&|terms| terms.clearing.lot_cents = 0, AuctionTermOutOfRange),
        (&|terms| terms.clearing.rate_tick_ppm = 0, AuctionTermOutOfRange),
        (&|terms| terms.clearing.max_bids_per_bidder = u32::MAX, AuctionTermOutOfRange),
        (&|terms| terms.maturity_ms = terms.clearing.cutoff_ms, AuctionTermOutOfRange),
        (&|terms| terms.opening_timeout_ms = u64::MAX, AuctionTermOutOfRange),
        (
            &|terms| terms.outage_rule = OutageRule::Extend { extension_ms: 1 },
            AuctionTermOutOfRange,
        ),
        (&|terms| terms.clearing.proration = Proration::RoundUp, AuctionTermOutOfRange),
        (&|terms| terms.clearing.offering_cents = 1500, InvalidAuctionAmounts),
        (&|terms| terms.clearing.open_ms = terms.clearing.cutoff_ms, InvalidAuctionTimes),
        (&|terms| terms.clearing.cutoff_ms.0 -= 4000, InvalidAuctionTimes),
        (&|terms| terms.clearing.cutoff_ms = announced_ms.add_ms(49), CutoffConflict),
        (&|terms| terms.bidder_list = None, UnknownBidderList),
        (&|terms| terms.bidder_list = Some(1), UnknownBidderList),
        (&|terms| terms.clearing.offering_cents = 1_001_000, InsufficientFunds),
    ];
    for (change, expected) in cases {
        let mut terms = harness.create_lending_terms();
        change(&mut terms);
        assert_eq!(harness.submit_terms(terms).result, expected, "{terms:?}");
    }
    let terms = harness.create_lending_terms();
    let creation = Operation::CreateAuction { terms: Box::new(terms) };
    assert_eq!(harness.commit_operation(1, creation), MissingRole);
    harness.create_auction(terms);
    let cutoff_ms = terms.clearing.cutoff_ms.subtract_ms(49);
    let announcement = Operation::AnnounceAuction { open_ms: Timestamp(0), cutoff_ms };
    assert_eq!(harness.commit_operation(AUCTIONEER, announcement), CutoffConflict);

    let mut harness = Harness::without_sealing_key();
    assert_eq!(harness.submit_terms(harness.create_terms()).result, SealingKeyUnavailable);
}

/// Runs an auction with an event of every kind.
fn run_auction(harness: &mut Harness) -> AuctionId {
    let mut terms = harness.create_terms();
    terms.clearing.open_ms = harness.fixture.get_time_after(100);
    let id = harness.create_auction(terms);
    harness.queue_bid(id, 1, 0, 1000, 0);
    assert_eq!(harness.commit_after(1), [BidBeforeOpen]);

    harness.queue_bid(id, 1, 0, 900_000, 39_000);
    harness.queue_bid(id, 2, 0, 301_000, 40_000);
    harness.queue_bid(id, 2, 0, 1000, 0);
    harness.queue_bid(id, 3, 0, 600_000, 0);
    harness.queue_operation(3, create_withdrawal(id, 0, 1));
    harness.queue_bid(id, AUCTIONEER, 0, 1000, 0);
    let content = BidContent { amount_cents: 301_000, rate_ppm: Some(40_000) };
    let amendment = harness.seal_bid(id, 1, (0, 1), content);
    harness.queue_operation(1, amendment);
    let copied = harness.seal_bid(id, 1, (1, 0), content);
    harness.queue_operation(3, copied);
    harness.queue_operation(3, create_bid(id, 2, 0));
    harness.queue_bid(id, 3, 3, u64::MAX, 0);
    harness.queue_bid(id, 3, 4, u64::MAX / 1000 * 1000, 0);
    let results = harness.commit_after(100);
    let expected = [BidInTime, BidInTime, StaleBidVersion, BidInTime, WithdrawalApplied];
    assert_eq!(results, [&expected[..], &[BidderNotEligible], &[BidInTime; 5]].concat());

    harness.close_auction(id);
    assert_eq!(harness.commit_operation(2, create_withdrawal(id, 0, 1)), BidLate);
    harness.settle_auction(id);
    id
}

#[test]
fn only_the_final_valid_versions_are_awarded() {
    let mut harness = Harness::new();
    let id = run_auction(&mut harness);
    let expected = [
        (EventStatus::Valid, 300_000),
        (EventStatus::Valid, 300_000),
        (EventStatus::MalformedPayload, 0),
        (EventStatus::MalformedPayload, 0),
        (EventStatus::InvalidAmount, 0),
        (EventStatus::InsufficientFunds, 0),
    ];
    assert_eq!(harness.list_outcomes(id), expected);
    assert_eq!(harness.list_balances(), [1_600_000, 700_000, 700_000, 1_000_000]);

    let finished = harness.get_auction(id);
    assert_eq!(harness.commit_operation(1, create_bid(id, 9, 0)), BidLate);
    assert_eq!(harness.get_auction(id), finished);
    assert_eq!(
        harness.commit_operation(1, create_withdrawal(AuctionId::ZERO, 0, 0)),
        UnknownAuction
    );
}

#[test]
fn amended_bid_loses_a_tie_to_an_earlier_position() {
    let mut harness = Harness::new();
    let mut terms = harness.create_terms();
    terms.clearing.offering_cents = 1000;
    let id = harness.create_auction(terms);
    harness.queue_bid(id, 1, 0, 1000, 0);
    harness.queue_bid(id, 2, 0, 1000, 0);
    let amendment =
        harness.seal_bid(id, 1, (0, 1), BidContent { amount_cents: 1000, rate_ppm: Some(0) });
    harness.queue_operation(1, amendment);
    harness.close_auction(id);
    harness.settle_auction(id);
    assert_eq!(harness.list_outcomes(id), [(EventStatus::Valid, 0), (EventStatus::Valid, 1000)]);
}

#[test]
fn activities_link_every_block_with_an_event() {
    let mut harness = Harness::new();
    let id = run_auction(&mut harness);
    let (mut last_height, mut event_count) = (None, 0);
    for (height, event) in harness.iter_events() {
        if let LedgerEvent::AuctionActivity { previous_height, new_event_count, .. } = *event {
            assert_eq!(previous_height, last_height.replace(height));
            event_count += new_event_count as usize;
        }
    }
    assert_eq!(last_height, Some(harness.get_auction(id).last_activity_height));
    assert_eq!(event_count, harness.recorded_events[&id].len());
}

#[test]
fn audit_rejects_each_kind_of_change() {
    let mut harness = Harness::new();
    let id = run_auction(&mut harness);
    type Input = (SealedAuction, Vec<RecordedEvent>, Vec<BidderSettlement>);
    let audit = |change: fn(&mut Input)| {
        let events = harness.recorded_events[&id].clone();
        let mut input = (harness.get_auction(id), events, harness.list_settlements(id));
        change(&mut input);
        audit_auction(harness.get_chain_id(), &input.0, &input.1, &input.2, &[])
    };
    let statuses: Vec<_> = audit(|_| {}).unwrap().events.iter().map(|event| event.status).collect();
    use EventStatus::{BeforeOpen, Rejected, StaleVersion, Superseded, Valid, Withdrawn};
    assert_eq!(statuses[..5], [BeforeOpen, Superseded, Valid, StaleVersion, Withdrawn]);
    assert_eq!((statuses[6], statuses[12]), (Rejected, EventStatus::Late));

    use AuditError::*;
    assert!(matches!(audit(|input| input.1.truncate(12)), Err(IncompleteBook { .. })));
    assert!(matches!(audit(|input| input.1.swap(1, 2)), Err(IncompleteBook { .. })));
    assert!(matches!(audit(|input| input.1[1].transaction = None), Err(MissingTransaction(_))));
    let open_early = |input: &mut Input| input.0.terms.clearing.open_ms = Timestamp(0);
    assert!(matches!(audit(open_early), Err(WrongTransactionResult { .. })));
    assert_eq!(audit(|input| input.0.opening_key = Some(OpeningKey::ZERO)), Err(InvalidOpeningKey));
    assert_eq!(audit(|input| input.2.truncate(2)), Err(WrongSettlement(get_key(3))));
    assert_eq!(audit(|input| input.2[1].bids[0].award = None), Err(WrongSettlement(get_key(2))));
    let skip_funded_bidder = |input: &mut Input| {
        let bid = &mut input.2[1].bids[0];
        (bid.content, bid.status, bid.award) = (None, EventStatus::InsufficientFunds, None);
    };
    assert_eq!(audit(skip_funded_bidder), Err(WrongSettlement(get_key(2))));
    let change_result = |input: &mut Input| {
        let AuctionPhase::Settled { result, .. } = &mut input.0.phase else { unreachable!() };
        result.stop_out_rate_ppm = Some(0);
    };
    assert!(matches!(audit(change_result), Err(WrongResult { .. })));
}

#[test]
fn bidder_has_a_bounded_number_of_bid_ids() {
    let mut harness = Harness::new();
    let id = harness.create_auction(harness.create_terms());
    (0..4 + SPARE_BID_IDS).for_each(|bid_id| harness.queue_operation(1, create_bid(id, bid_id, 0)));
    assert!(harness.commit_after(1).iter().all(|&result| result == BidInTime));
    assert_eq!(harness.commit_operation(1, create_bid(id, 100, 0)), LimitExceeded);
    assert_eq!(harness.commit_operation(1, create_bid(id, 0, 1)), BidInTime);
    harness.close_auction(id);
    assert_eq!(harness.settle_auction(id).stop_out_rate_ppm, None);
}

#[test]
fn auctioneer_has_a_bounded_number_of_credit_lines() {
    let mut harness = Harness::new();
    let create_limits = |bidder_list: u32, limit_cents| {
        let create_limit = |byte| CreditLimit { bidder: PublicKey([byte; 32]), limit_cents };
        Operation::SetCreditLimits { bidder_list, limits: (0..=255).map(create_limit).collect() }
    };
    let list_count = MAX_CREDIT_LINES_PER_AUCTIONEER / 256;
    (0..list_count).for_each(|list| harness.queue_operation(AUCTIONEER, create_limits(list, 1)));
    assert!(harness.commit_after(1).iter().all(|&result| result == Applied));
    assert_eq!(harness.commit_operation(AUCTIONEER, create_limits(list_count, 1)), LimitExceeded);
    assert_eq!(harness.commit_operation(AUCTIONEER, create_limits(0, 0)), Applied);
    assert_eq!(harness.commit_operation(AUCTIONEER, create_limits(list_count, 1)), Applied);
    assert_eq!(harness.commit_operation(1, create_limits(0, 1)), MissingRole);
}
