//! Checks the opened bids.

use dalton_types::{
    AuctionTerms, BidContent, BidderLimits, ClearingTerms, Direction, EventStatus, KeyLimits,
    SealedAuction,
};
use serde::{Deserialize, Serialize};

/// The last version of a bid that was not withdrawn, or a step of a ladder.
#[derive(Clone, Copy, Debug, Default)]
pub struct FinalBid {
    /// An index into the list of the bidders' limits.
    pub bidder_index: u32,
    pub bid_id: u32,
    pub version: u32,
    /// `None` if the payload is malformed.
    pub content: Option<BidContent>,
    pub key_check: KeyCheck,
}

/// The limits of the key that alone has signed a bid.
#[derive(Clone, Copy, Debug, Default)]
pub enum KeyCheck {
    #[default]
    Unlimited,
    Limited {
        /// Distinguishes the keys of one bidder.
        key_index: u8,
        limits: KeyLimits,
    },
    /// The bid gets this status, unless it breaks the auction's terms.
    Failed(EventStatus),
}

impl KeyCheck {
    pub fn new(key_index: u8, limits: Option<KeyLimits>, terms: &AuctionTerms) -> Self {
        match limits {
            None => Self::Unlimited,
            Some(limits) if limits.permits_term(terms) => Self::Limited { key_index, limits },
            Some(_) => Self::Failed(EventStatus::KeyTermLimitExceeded),
        }
    }
}

/// The order in which a bidder's bids use up its limits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CheckOrder {
    /// That of auctions from before rules version 6, which depends on the routing.
    #[default]
    Ledger,
    /// Bids without a rate, then by rate as clearing ranks them, then by `bid_id` and `version`.
    BestRate,
}

impl From<&SealedAuction> for CheckOrder {
    fn from(auction: &SealedAuction) -> Self {
        if auction.has_rules_version_6 { Self::BestRate } else { Self::Ledger }
    }
}

/// Returns a key by which the rates that are filled first come first.
pub(crate) fn rank_rate(direction: Direction, rate_ppm: Option<i32>) -> Option<i32> {
    match direction {
        Direction::LowestRateFirst => rate_ppm,
        // The complement reverses the order and, unlike negation, cannot overflow.
        Direction::HighestRateFirst => rate_ppm.map(|rate_ppm| !rate_ppm),
    }
}

/// One bidder's valid bids so far.
#[derive(Clone, Default)]
struct Usage {
    bid_count: u32,
    total_cents: u128,
    /// What counts against `noncompetitive_limit_cents`.
    noncompetitive_cents: u64,
    /// By the `key_index` of [`KeyCheck::Limited`].
    key_totals_cents: Vec<u128>,
}

/// Returns the status of each of `bids`, which are in ledger order.
pub(crate) fn check_bids(
    terms: &ClearingTerms,
    order: CheckOrder,
    bids: &[FinalBid],
    limits: &[BidderLimits],
) -> Vec<EventStatus> {
    let mut indexes = Vec::from_iter(0..bids.len());
    if order == CheckOrder::BestRate {
        indexes.sort_by_cached_key(|&index| {
            let FinalBid { bidder_index, bid_id, version, content, .. } = bids[index];
            let rank = rank_rate(terms.direction, content.and_then(|content| content.rate_ppm));
            (bidder_index, rank, bid_id, version)
        });
    }
    let mut usages = vec![Usage::default(); limits.len()];
    let mut statuses = vec![EventStatus::Valid; bids.len()];
    for index in indexes {
        let bidder_index = bids[index].bidder_index as usize;
        let (limits, usage) = (limits[bidder_index], &mut usages[bidder_index]);
        statuses[index] = check_bid(terms, &bids[index], limits, usage);
    }
    statuses
}

fn check_bid(
    terms: &ClearingTerms,
    bid: &FinalBid,
    limits: BidderLimits,
    usage: &mut Usage,
) -> EventStatus {
    let Some(content @ BidContent { amount_cents, rate_ppm }) = bid.content else {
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
    } else if let Some(status) = find_key_failure(terms.direction, content, bid.key_check, usage) {
        status
    } else if usage.bid_count >= terms.max_bids_per_bidder {
        EventStatus::BidCountExceeded
    } else if is_exceeded(limits.funds_cents) {
        EventStatus::InsufficientFunds
    } else if is_exceeded(limits.credit_cents) {
        EventStatus::CreditLimitExceeded
    } else if is_exceeded(limits.exposure_cents) {
        EventStatus::ExposureLimitExceeded
    } else {
        (usage.bid_count, usage.total_cents) = (usage.bid_count + 1, total_cents);
        if rate_ppm.is_none() && terms.noncompetitive_total_cents.is_some() {
            usage.noncompetitive_cents += amount_cents;
        }
        if let KeyCheck::Limited { key_index, .. } = bid.key_check {
            let (totals_cents, index) = (&mut usage.key_totals_cents, usize::from(key_index));
            totals_cents.resize(totals_cents.len().max(index + 1), 0);
            totals_cents[index] += u128::from(amount_cents);
        }
        EventStatus::Valid
    }
}

fn find_key_failure(
    direction: Direction,
    content: BidContent,
    key_check: KeyCheck,
    usage: &Usage,
) -> Option<EventStatus> {
    let (key_index, limits) = match key_check {
        KeyCheck::Unlimited => return None,
        KeyCheck::Failed(status) => return Some(status),
        KeyCheck::Limited { key_index, limits } => (usize::from(key_index), limits),
    };
    if !limits.permits_rate(content.rate_ppm, direction == Direction::LowestRateFirst) {
        return Some(EventStatus::KeyRateLimitExceeded);
    }
    let used_cents = usage.key_totals_cents.get(key_index).copied().unwrap_or(0);
    (!limits.permits_total(used_cents + u128::from(content.amount_cents)))
        .then_some(EventStatus::KeyTotalLimitExceeded)
}
