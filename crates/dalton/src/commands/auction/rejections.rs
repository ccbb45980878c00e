//! The ledger finds an invalid bid only when it opens it, which is too late to correct it.

use anyhow::Result;
use dalton_types::{AuctionTerms, BidContent, EventStatus};

use crate::format::{format_amount, format_bid_content, format_name, format_rate};
use crate::input::records::ensure_no_errors;

/// Names each of the labelled `bids` whose predicted status is not `Valid`, with the rule that it breaks.
pub fn check_statuses(
    terms: &AuctionTerms,
    bids: impl Iterator<Item = (String, BidContent)>,
    statuses: Vec<EventStatus>,
) -> Result<()> {
    let rejected = bids.zip(statuses).filter(|(_, status)| *status != EventStatus::Valid);
    ensure_no_errors(rejected.map(|((label, content), status)| {
        let (content, rule) = (format_bid_content(content), describe_rule(terms, status));
        format!("{label} ({content}) is invalid: {rule}")
    }))
}

fn describe_rule(terms: &AuctionTerms, status: EventStatus) -> String {
    let terms = &terms.clearing;
    match (status, terms.reserve_rate_ppm) {
        (EventStatus::InvalidAmount, _) => {
            format!("the amount must be a positive multiple of {}", format_amount(terms.lot_cents))
        }
        (EventStatus::InvalidRateTick, _) => {
            format!("the rate must be a multiple of {}", format_rate(terms.rate_tick_ppm))
        }
        (EventStatus::OutsideReserveRate, Some(rate_ppm)) => {
            format!("the reserve rate is {}", format_rate(rate_ppm))
        }
        (EventStatus::NoncompetitiveLimitExceeded, _) => {
            let limit = format_amount(terms.noncompetitive_limit_cents.unwrap_or(0));
            format!("a bidder's noncompetitive limit is {limit}")
        }
        (EventStatus::BidCountExceeded, _) => {
            format!("a bidder may have {} bids", terms.max_bids_per_bidder)
        }
        _ => format_name(status),
    }
}
