//! Checks the opened bids.

use dalton_types::{BidContent, BidderLimits, ClearingTerms, Direction, EventStatus};

/// The last version of a bid that was not withdrawn.
#[derive(Clone, Copy, Debug)]
pub struct FinalBid {
    /// An index into the list of the bidders' limits.
    pub bidder_index: u32,
    /// `None` if the payload is malformed.
    pub content: Option<BidContent>,
}

/// One bidder's valid bids so far.
#[derive(Clone, Copy, Default)]
struct Usage {
    bid_count: u32,
    total_cents: u128,
    /// What counts against `noncompetitive_limit_cents`.
    noncompetitive_cents: u64,
}

/// Returns the status of each of `bids`, which are in ledger order.
pub(crate) fn check_bids(
    terms: &ClearingTerms,
    bids: &[FinalBid],
    limits: &[BidderLimits],
) -> Vec<EventStatus> {
    let mut usages = vec![Usage::default(); limits.len()];
    let check = |bid: &FinalBid| {
        let index = bid.bidder_index as usize;
        check_bid(terms, bid.content, limits[index], &mut usages[index])
    };
    bids.iter().map(check).collect()
}

fn check_bid(
    terms: &ClearingTerms,
    content: Option<BidContent>,
    limits: BidderLimits,
    usage: &mut Usage,
) -> EventStatus {
    let Some(BidContent { amount_cents, rate_ppm }) = content else {
        return EventStatus::MalformedPayload;
    };
    let is_worse = |(rate_ppm, reserve_ppm)| match terms.direction {
        Direction::LowestRateFirst => rate_ppm > reserve_ppm,
        Direction::HighestRateFirst => rate_ppm < reserve_ppm,
    };
    let total_cents = usage.total_cents + u128::from(amount_cents);
    let is_exceeded = |limit: Option<u64>| limit.is_some_and(|cents| total_cents > cents.into());
    let unused_noncompetitive_cents =
        terms.noncompetitive_limit_cents.unwrap_or(0) - usage.noncompetitive_cents;
    if amount_cents == 0 || amount_cents % terms.lot_cents != 0 {
        EventStatus::InvalidAmount
    } else if rate_ppm.is_some_and(|rate| rate.unsigned_abs() % terms.rate_tick_ppm != 0) {
        EventStatus::InvalidRateTick
    } else if rate_ppm.zip(terms.reserve_rate_ppm).is_some_and(is_worse) {
        EventStatus::OutsideReserveRate
    } else if rate_ppm.is_none() && amount_cents > unused_noncompetitive_cents {
        EventStatus::NoncompetitiveLimitExceeded
    } else if usage.bid_count >= terms.max_bids_per_bidder {
        EventStatus::BidCountExceeded
    } else if is_exceeded(limits.funds_cents) {
        EventStatus::InsufficientFunds
    } else if is_exceeded(limits.credit_cents) {
        EventStatus::CreditLimitExceeded
    } else {
        (usage.bid_count, usage.total_cents) = (usage.bid_count + 1, total_cents);
        if rate_ppm.is_none() && terms.noncompetitive_total_cents.is_some() {
            usage.noncompetitive_cents += amount_cents;
        }
        EventStatus::Valid
    }
}
