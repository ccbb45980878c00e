//! The ledger finds an invalid bid only when it opens it, which is too late to correct it.

use anyhow::Result;
use dalton_client::BidLimits;
use dalton_types::{AuctionTerms, BidContent, EventStatus, SealedAuction};

use crate::format::{
    format_amount, format_bid_content, format_key_limits, format_name, format_rate,
};
use crate::input::records::ensure_no_errors;

/// Names each of the labelled `bids` that breaks the auction's terms or `limits`, with the rule.
pub fn check_bids(
    auction: &SealedAuction,
    limits: &BidLimits,
    bids: &[(String, BidContent)],
) -> Result<()> {
    auction.terms.validate()?;
    let statuses = limits.list_statuses(auction, &Vec::from_iter(bids.iter().map(|bid| bid.1)));
    let rejected = bids.iter().zip(statuses).filter(|(_, status)| *status != EventStatus::Valid);
    ensure_no_errors(rejected.map(|((label, content), status)| {
        let rule =
            describe_limit(limits, status).unwrap_or_else(|| describe_rule(&auction.terms, status));
        format!("{label} ({}) is invalid: {rule}", format_bid_content(*content))
    }))
}

fn describe_limit(limits: &BidLimits, status: EventStatus) -> Option<String> {
    let (name, limit_cents) = match status {
        EventStatus::KeyTermLimitExceeded | EventStatus::KeyRateLimitExceeded => {
            let subject = if status == EventStatus::KeyTermLimitExceeded { "term" } else { "rate" };
            return Some(format!(
                "its {subject} is beyond the key's limits: {}",
                format_key_limits(&limits.key?)
            ));
        }
        EventStatus::KeyTotalLimitExceeded => {
            ("key's total per auction", limits.key?.max_total_cents?)
        }
        EventStatus::CreditLimitExceeded => ("unused credit", limits.credit_cents?),
        EventStatus::ExposureLimitExceeded => ("unused exposure limit", limits.exposure_cents?),
        _ => return None,
    };
    Some(format!(
        "with the bids that rank before it, it exceeds the {name} of {}",
        format_amount(limit_cents)
    ))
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
