use dalton_auction::*;
use dalton_types::*;
use proptest::prelude::*;
use proptest::sample::select;

use crate::examples::read_auction;
use crate::model::clear_naively;

/// Few lots give ties and exact fills, and the greatest give products of 128 bits.
fn generate_cents(lot_cents: u64, max_small_lots: u64) -> impl Strategy<Value = u64> {
    let max_lots = u64::MAX / lot_cents;
    let lots = prop_oneof![12 => 1..=max_small_lots, 1 => 1..=max_lots, 1 => Just(max_lots)];
    lots.prop_map(move |lots| lots * lot_cents)
}

fn generate_rate() -> impl Strategy<Value = i32> {
    prop_oneof![12 => (-2..3).prop_map(|ticks| 2 * ticks), 1 => select(&[i32::MIN, 1, i32::MAX])]
}

prop_compose! {
    fn generate_terms(lot_cents: u64)(
        offering_cents in generate_cents(lot_cents, 40),
        rate_tick_ppm in 1..3u32,
        direction in select(&[Direction::LowestRateFirst, Direction::HighestRateFirst]),
        pricing in select(&[Pricing::Uniform, Pricing::Multiple]),
        proration in select(&[Proration::LargestRemainder, Proration::RoundUp, Proration::NearestLot]),
        reserve_rate_ppm in prop::option::weighted(0.3, generate_rate()),
        award_cap_cents in prop::option::of(prop_oneof![lot_cents..20 * lot_cents, lot_cents..]),
        noncompetitive_limit_cents in prop::option::of(generate_cents(lot_cents, 12)),
        noncompetitive_total_cents in prop::option::of(prop_oneof![0..9 * lot_cents, 0u64..]),
        max_bids_per_bidder in 1..5u32,
    ) -> ClearingTerms {
        let (open_ms, cutoff_ms) = (Timestamp(1), Timestamp(19));
        ClearingTerms {
            offering_cents, lot_cents, rate_tick_ppm, direction, pricing, proration, reserve_rate_ppm,
            award_cap_cents, noncompetitive_limit_cents, max_bids_per_bidder, open_ms, cutoff_ms,
            accepts_any_rate: false,
            noncompetitive_total_cents: noncompetitive_limit_cents
                .and(noncompetitive_total_cents)
                .map(|cents| cents % offering_cents),
        }
    }
}

prop_compose! {
    fn generate_event(lot_cents: u64)(
        transaction_id in 0..300,
        is_withdrawal in prop::bool::weighted(0.1),
        bidder in 0..5,
        bid_id in 0..4u32,
        version in 0..4u32,
        block_time_ms in (0..20u64).prop_map(Timestamp),
        amount_cents in prop_oneof![15 => generate_cents(lot_cents, 12), 1 => 0..3u64],
        rate_ppm in prop::option::weighted(0.85, generate_rate()),
        payload_malformed in prop::bool::weighted(0.05),
    ) -> AuctionEvent {
        AuctionEvent {
            transaction_id: format!("{transaction_id}"),
            kind: if is_withdrawal { EventKind::Withdrawal } else { EventKind::Bid },
            bidder: format!("{bidder}"),
            amount_cents: Some(amount_cents.into()),
            bid_id, version, block_time_ms, rate_ppm, payload_malformed,
        }
    }
}

fn generate_auction() -> impl Strategy<Value = AuctionFile> {
    let generate_parts = |lot_cents| {
        (generate_terms(lot_cents), prop::collection::vec(generate_event(lot_cents), 0..40))
    };
    let parts = select(&[1, 7, 100_000]).prop_flat_map(generate_parts);
    parts.prop_map(|(terms, events)| AuctionFile {
        terms,
        events,
        check_order: CheckOrder::Ledger,
        limits: Default::default(),
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4000))]

    #[test]
    fn clearing_equals_the_naive_model(file in generate_auction()) {
        prop_assert_eq!(clear_auction(&file).unwrap(), clear_naively(&file));
    }

    #[test]
    fn noncompetitive_bids_stay_within_their_total_and_leave_a_stop_out_rate(file in generate_auction()) {
        let Some(total_cents) = file.terms.noncompetitive_total_cents else { return Ok(()) };
        let output = clear_auction(&file).unwrap();
        let competitive_keys: Vec<_> = (file.events.iter().zip(&output.event_statuses))
            .filter(|(event, status)| **status == EventStatus::Valid && event.rate_ppm.is_some())
            .map(|(event, _)| (&event.bidder, event.bid_id))
            .collect();
        prop_assert_eq!(output.stop_out_rate_ppm.is_none(), competitive_keys.is_empty());
        let awards = output.awards.iter().filter(|award| !competitive_keys.contains(&(&award.bidder, award.bid_id)));
        prop_assert!(awards.map(|award| award.amount_cents).sum::<u64>() <= total_cents);
    }
}

/// Clears bids of one rate for 10 lots of one cent.
fn clear_level(
    proration: Proration,
    overallotment_limit_cents: u64,
    bids: &[(u32, u64)],
    limits: &[BidderLimits],
) -> Clearing {
    let clearing =
        ClearingTerms { offering_cents: 10, lot_cents: 1, proration, ..read_auction().terms };
    let terms = AuctionTerms {
        clearing,
        maturity_ms: clearing.cutoff_ms.add_ms(1),
        day_count_basis: DayCountBasis::Days360,
        bidder_list: None,
        outage_rule: OutageRule::Close,
        refinances: None,
        reference: None,
        opening_timeout_ms: DEFAULT_OPENING_TIMEOUT_MS,
        overallotment_limit_cents,
    };
    let create_bid = |&(bidder_index, amount_cents)| FinalBid {
        bidder_index,
        content: Some(BidContent { amount_cents, rate_ppm: Some(0) }),
        ..FinalBid::default()
    };
    clear_bids(&terms, CheckOrder::Ledger, &bids.iter().map(create_bid).collect::<Vec<_>>(), limits)
}

#[test]
fn each_proration_rule_applies_within_the_overallotment_limit() {
    use Proration::*;
    for (rule, limit_cents, applied_rule, expected) in [
        (LargestRemainder, 0, LargestRemainder, [4, 3, 3]),
        (NearestLot, 1, NearestLot, [3, 3, 3]),
        (RoundUp, 2, RoundUp, [4, 4, 4]),
        (RoundUp, 1, LargestRemainder, [4, 3, 3]),
    ] {
        let clearing = clear_level(rule, limit_cents, &[(0, 9); 3], &[BidderLimits::default()]);
        let amounts = clearing.awards.iter().flatten().map(|award| award.amount_cents);
        assert_eq!(amounts.collect::<Vec<_>>(), expected);
        assert_eq!(clearing.result.proration, applied_rule);
        assert_eq!(clearing.result.total_awarded_cents, expected.iter().sum::<u64>());
    }
}

#[test]
fn limits_apply_to_the_running_total_of_valid_bids() {
    use EventStatus::*;
    let limits = [
        BidderLimits { funds_cents: Some(5), ..BidderLimits::default() },
        BidderLimits { funds_cents: Some(9), credit_cents: Some(2), exposure_cents: None },
    ];
    let bids = [(0, 3), (1, 3), (0, u64::MAX), (0, 3), (0, 2), (1, 2)];
    assert_eq!(
        clear_level(Proration::LargestRemainder, 0, &bids, &limits).statuses,
        [Valid, CreditLimitExceeded, InsufficientFunds, InsufficientFunds, Valid, Valid]
    );
}
