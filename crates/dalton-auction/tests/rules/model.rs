//! The rules in unbounded rational arithmetic and quadratic time, sharing no code with the crate.

use dalton_auction::{AuctionEvent, AuctionFile, AuctionOutput, Award, EventKind};
use dalton_types::EventStatus::{self, *};
use dalton_types::{ClearingTerms, Direction, Pricing, Proration};
use num_bigint::BigInt;
use num_rational::BigRational;

fn to_rational(value: impl Into<BigInt>) -> BigRational {
    BigRational::from_integer(value.into())
}

fn list_statuses(AuctionFile { terms, events, .. }: &AuctionFile) -> Vec<EventStatus> {
    let mut statuses: Vec<EventStatus> = Vec::new();
    for (index, event) in events.iter().enumerate() {
        let earlier_versions: Vec<usize> = (0..index)
            .filter(|&other| events[other].bidder == event.bidder)
            .filter(|&other| events[other].bid_id == event.bid_id)
            .filter(|&other| ![Duplicate, BeforeOpen, Late].contains(&statuses[other]))
            .collect();
        let is_bid = event.kind == EventKind::Bid;
        if events[..index].iter().any(|other| other.transaction_id == event.transaction_id) {
            statuses.push(Duplicate);
        } else if event.block_time_ms < terms.open_ms {
            statuses.push(BeforeOpen);
        } else if event.block_time_ms >= terms.cutoff_ms {
            statuses.push(Late);
        } else if earlier_versions.iter().any(|&other| events[other].version >= event.version) {
            statuses.push(StaleVersion);
        } else {
            for other in earlier_versions {
                if statuses[other] == Valid {
                    statuses[other] = if is_bid { Superseded } else { Withdrawn };
                }
            }
            statuses.push(if is_bid { Valid } else { WithdrawalApplied });
        }
    }
    for (index, event) in events.iter().enumerate() {
        if statuses[index] == Valid {
            let is_counted =
                |&other: &usize| statuses[other] == Valid && events[other].bidder == event.bidder;
            let earlier: Vec<_> =
                (0..index).filter(is_counted).map(|other| &events[other]).collect();
            statuses[index] = open_bid(terms, event, &earlier);
        }
    }
    statuses
}

fn get_rank(terms: &ClearingTerms, rate_ppm: i32) -> i64 {
    i64::from(rate_ppm) * if terms.direction == Direction::LowestRateFirst { 1 } else { -1 }
}

fn open_bid(terms: &ClearingTerms, event: &AuctionEvent, earlier: &[&AuctionEvent]) -> EventStatus {
    let amount = event.amount_cents.unwrap();
    let earlier_noncompetitive: i128 = (earlier.iter())
        .filter(|other| other.rate_ppm.is_none() && terms.noncompetitive_total_cents.is_some())
        .map(|other| other.amount_cents.unwrap())
        .sum();
    match (event.rate_ppm, terms.reserve_rate_ppm, terms.noncompetitive_limit_cents) {
        _ if event.payload_malformed => MalformedPayload,
        _ if amount <= 0 || amount % i128::from(terms.lot_cents) != 0 => InvalidAmount,
        (Some(rate), ..) if i64::from(rate) % i64::from(terms.rate_tick_ppm) != 0 => {
            InvalidRateTick
        }
        (Some(rate), Some(reserve), _) if get_rank(terms, rate) > get_rank(terms, reserve) => {
            OutsideReserveRate
        }
        (None, _, limit)
            if limit.is_none_or(|limit| earlier_noncompetitive + amount > limit.into()) =>
        {
            NoncompetitiveLimitExceeded
        }
        _ if earlier.len() >= terms.max_bids_per_bidder as usize => BidCountExceeded,
        _ => Valid,
    }
}

fn prorate_level(rule: Proration, supply: &BigRational, lots: &[BigRational]) -> Vec<BigRational> {
    let fraction = supply / lots.iter().sum::<BigRational>();
    let shares: Vec<_> = lots.iter().map(|lots| lots * &fraction).collect();
    match rule {
        Proration::RoundUp => {
            let percentage = (fraction * to_rational(10_000)).ceil() / to_rational(10_000);
            lots.iter().map(|lots| (lots * &percentage).ceil()).collect()
        }
        Proration::NearestLot => {
            shares.iter().map(|share| share.round().max(to_rational(1))).collect()
        }
        Proration::LargestRemainder => {
            let mut awards: Vec<_> = shares.iter().map(BigRational::floor).collect();
            while awards.iter().sum::<BigRational>() < *supply {
                let index = (0..lots.len()).min_by_key(|&index| &awards[index] - &shares[index]);
                awards[index.unwrap()] += to_rational(1);
            }
            awards
        }
    }
}

pub fn clear_naively(file: &AuctionFile) -> AuctionOutput {
    let AuctionFile { terms, events, .. } = file;
    let (event_statuses, zero) = (list_statuses(file), to_rational(0));
    let mut ranking: Vec<usize> =
        (0..events.len()).filter(|&index| event_statuses[index] == Valid).collect();
    ranking.sort_by_key(|&index| (events[index].rate_ppm.map(|rate| get_rank(terms, rate)), index));
    let mut demands = vec![zero.clone(); events.len()];
    for &index in &ranking {
        let event = &events[index];
        let mut lots = to_rational(event.amount_cents.unwrap()) / to_rational(terms.lot_cents);
        if let (Some(cap_cents), Some(_)) = (terms.award_cap_cents, event.rate_ppm) {
            let used: BigRational = (events.iter().zip(&demands))
                .filter(|(other, _)| other.bidder == event.bidder && other.rate_ppm.is_some())
                .map(|(_, lots)| lots)
                .sum();
            lots = lots.min(to_rational(cap_cents / terms.lot_cents) - used);
        }
        demands[index] = lots;
    }
    if let Some(total_cents) = terms.noncompetitive_total_cents {
        let level = || ranking.iter().filter(|&&index| events[index].rate_ppm.is_none());
        let lots: Vec<_> = level().map(|&index| demands[index].clone()).collect();
        let supply = to_rational(total_cents / terms.lot_cents);
        if lots.iter().sum::<BigRational>() > supply {
            let shares = prorate_level(Proration::LargestRemainder, &supply, &lots);
            level().zip(shares).for_each(|(&index, lots)| demands[index] = lots);
        }
    }
    ranking.retain(|&index| demands[index] > zero);

    let mut awarded = vec![zero.clone(); events.len()];
    let mut supply = to_rational(terms.offering_cents / terms.lot_cents);
    let mut stop_out_rate_ppm = None;
    while supply > zero && !ranking.is_empty() {
        stop_out_rate_ppm = events[ranking[0]].rate_ppm;
        let level: Vec<usize> =
            ranking.extract_if(.., |index| events[*index].rate_ppm == stop_out_rate_ppm).collect();
        let mut lots: Vec<_> = level.iter().map(|&index| demands[index].clone()).collect();
        let total: BigRational = lots.iter().sum();
        if total > supply {
            lots = prorate_level(terms.proration, &supply, &lots);
        }
        level.into_iter().zip(lots).for_each(|(index, lots)| awarded[index] = lots);
        supply -= total;
    }
    let create_award = |(event, lots): (&AuctionEvent, BigRational)| {
        let rate_ppm = match (terms.pricing, event.rate_ppm) {
            (Pricing::Multiple, Some(rate_ppm)) => rate_ppm,
            _ => stop_out_rate_ppm?,
        };
        let amount_cents = u64::try_from(lots.to_integer() * terms.lot_cents).unwrap();
        let (bidder, bid_id) = (event.bidder.clone(), event.bid_id);
        (amount_cents > 0).then_some(Award { bidder, bid_id, amount_cents, rate_ppm })
    };
    let awards: Vec<Award> = events.iter().zip(awarded).filter_map(create_award).collect();
    let total_awarded_cents = awards.iter().map(|award| u128::from(award.amount_cents)).sum();
    AuctionOutput { stop_out_rate_ppm, total_awarded_cents, awards, event_statuses }
}
