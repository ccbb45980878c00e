//! Auctions, loans and ledger events as text.

use std::time::Duration;

use dalton_client::LadderContent;
use dalton_types::{
    AuctionPhase, AuctionSummary, AuctionTerms, BidContent, BidderSettlement, CloseStatus,
    Direction, LedgerEvent, Loan, LoanId, OutageRule, SealedAuction, SkippedLadder, Timestamp,
};

use super::{
    format_amount, format_name, format_rate, format_result, format_signed_amount, format_time,
};
use crate::output::format_field;

pub fn format_bid_content(content: BidContent) -> String {
    let amount = format_amount(content.amount_cents);
    match content.rate_ppm {
        Some(rate_ppm) => format!("{amount} at {}", format_rate(rate_ppm)),
        None => format!("{amount}, noncompetitive"),
    }
}

pub fn format_step_total(steps: &[BidContent]) -> String {
    let total_cents: u128 = steps.iter().map(|step| u128::from(step.amount_cents)).sum();
    match steps.len() {
        0 => "withdraws all bids".to_owned(),
        1 => format!("1 step of {}", format_amount(total_cents)),
        count => format!("{count} steps with a total of {}", format_amount(total_cents)),
    }
}

/// Returns one line per step, with the index that the settlement has as its `bid_id`.
pub fn format_steps(steps: &[BidContent]) -> String {
    let format_step =
        |(index, &step)| format_field(&format!("  Step {index}"), format_bid_content(step));
    steps.iter().enumerate().map(format_step).collect()
}

pub fn format_ladder(LadderContent { auction_id, version, steps }: &LadderContent) -> String {
    format_field("Auction", auction_id)
        + &format_field("Ladder", format!("version {version}, {}", format_step_total(steps)))
        + &format_steps(steps)
}

pub fn format_skipped_ladder(&SkippedLadder { auction_id, cause }: &SkippedLadder) -> String {
    format_field("SKIPPED", format!("the ladder of auction {auction_id}: {}", format_result(cause)))
}

/// A withdrawal with the highest version retires its bid id.
pub fn format_version(version: u32) -> String {
    if version == u32::MAX { "all versions".to_owned() } else { format!("version {version}") }
}

pub fn format_deadline(now_ms: Timestamp, cutoff_ms: Timestamp, safe_lead: Duration) -> String {
    let last_safe_ms = cutoff_ms.subtract_ms(safe_lead.as_millis() as u64);
    let deadline_status = if now_ms <= last_safe_ms {
        format!("in {}", format_duration(last_safe_ms.get_ms_since(now_ms)))
    } else if now_ms < cutoff_ms {
        "PASSED: a bid sent now may or may not count".to_owned()
    } else {
        "PASSED, and so has the cutoff".to_owned()
    };
    format_field("Cluster time", format_time(now_ms))
        + &format_field("Safe until", format!("{} ({deadline_status})", format_time(last_safe_ms)))
}

fn format_duration(duration_ms: u64) -> String {
    format!("{:#}", jiff::SignedDuration::from_millis(duration_ms.try_into().unwrap_or(i64::MAX)))
}

pub fn format_terms(terms: &AuctionTerms) -> String {
    let clearing = &terms.clearing;
    let direction = match clearing.direction {
        Direction::LowestRateFirst => "the auctioneer borrows, lowest rate first",
        Direction::HighestRateFirst => "the auctioneer lends, highest rate first",
    };
    let format_option = |name: &str, value: Option<String>| {
        value.map(|value| format!(", {name} {value}")).unwrap_or_default()
    };
    let overallotment = Some(terms.overallotment_limit_cents).filter(|&cents| cents > 0);
    let awards = [
        format!(
            "{} pricing, {} proration",
            format_name(clearing.pricing),
            format_name(clearing.proration)
        ),
        format_option("overallotment up to", overallotment.map(format_amount)),
        format_option("each bidder capped at", clearing.award_cap_cents.map(format_amount)),
    ];
    let bids = [
        format!("up to {} per bidder", clearing.max_bids_per_bidder),
        format!(", lot {}", format_amount(clearing.lot_cents)),
        format!(", tick {}", format_rate(clearing.rate_tick_ppm)),
        format!(
            ", reserve rate {}",
            clearing.reserve_rate_ppm.map_or("none".to_owned(), format_rate)
        ),
        format_option(
            "noncompetitive up to",
            clearing.noncompetitive_limit_cents.map(format_amount),
        ),
        format_option(
            "all noncompetitive awards up to",
            clearing.noncompetitive_total_cents.map(format_amount),
        ),
        format_option("bidder list", terms.bidder_list.map(|number| number.to_string())),
    ];
    let outage_rule = match terms.outage_rule {
        OutageRule::Close => "close".to_owned(),
        OutageRule::Void => "void".to_owned(),
        OutageRule::Extend { extension_ms } => {
            format!("extend by {}", format_duration(extension_ms))
        }
        OutageRule::ExtendThenClose {
            extension_ms,
            max_extension_count,
            extends_degraded_close,
        } => {
            let duration = format_duration(extension_ms);
            let condition = if extends_degraded_close { ", also if degraded" } else { "" };
            format!("extend by {duration}{condition}; close after extension {max_extension_count}")
        }
    };
    let opening_timeout = format_duration(terms.opening_timeout_ms);
    let day_count = u32::from(terms.day_count_basis);
    [
        format_field(
            "Offering",
            format!("{}; {direction}", format_amount(clearing.offering_cents)),
        ),
        format_field("Bids", bids.concat()),
        format_field("Awards", awards.concat()),
        format_field("Opens", format_time(clearing.open_ms)),
        format_field("Cutoff", format_time(clearing.cutoff_ms)),
        format_field("Maturity", format!("{}, actual/{day_count}", format_time(terms.maturity_ms))),
        format_field(
            "On an outage",
            format!("{outage_rule}; void if not opened within {opening_timeout}"),
        ),
        terms.refinances.map(|id| format_field("Refinances", id)).unwrap_or_default(),
        terms.reference.map(|text| format_field("Reference", text.as_str())).unwrap_or_default(),
    ]
    .concat()
}

pub fn format_phase(phase: AuctionPhase) -> String {
    match phase {
        AuctionPhase::Open => "not closed".to_owned(),
        AuctionPhase::Closed => "closed, waiting for the opening key".to_owned(),
        AuctionPhase::Opening => "opening the bids".to_owned(),
        AuctionPhase::Settled { height, .. } => format!("settled in block {height}"),
        AuctionPhase::Voided { height, reason, .. } => {
            format!("VOIDED in block {height}: {}", format_name(reason))
        }
    }
}

pub fn format_closing(auction: &AuctionSummary) -> Option<String> {
    let closing = auction.closing?;
    let last_time = format_time(closing.last_close_ms);
    Some(format!("closed in block {}; the block before it has time {last_time}", closing.height))
}

/// Returns no text until the status of the cutoff close is known.
pub fn format_close_status(auction: &AuctionSummary) -> String {
    let status = match auction.close_status {
        None if auction.closing.is_none() => return String::new(),
        None if auction.is_cutoff_close_observed => {
            "observed under rules version 1, which cannot prove that every timely bid counts"
        }
        Some(CloseStatus::Complete) => "complete: every bid accepted by the safe lead counts",
        Some(CloseStatus::Partial) => {
            "PARTIAL: a timely bid counts unless only unconfirmed validators accepted it"
        }
        Some(CloseStatus::Degraded) => {
            "DEGRADED: its votes cannot prove that every timely bid counts"
        }
        Some(CloseStatus::Missed) | None => "MISSED: timely bids may be absent",
    };
    let mut text = format_field("Cutoff close", status);
    for (label, validators, explanation) in [
        ("Unconfirmed", auction.unconfirmed_validators, ""),
        ("Overloaded", auction.overloaded_validators, " refused or delayed timely bids"),
    ] {
        let Some(validators) = validators else { continue };
        let indexes: Vec<_> = validators.iter_indexes().map(|index| index.to_string()).collect();
        text += &format_field(label, format!("validators {}{explanation}", indexes.join(", ")));
    }
    text
}

pub fn format_auction(auction: &SealedAuction) -> String {
    let summary = &auction.summary;
    let mut text = format_field("Auction", summary.id)
        + &format_field("Auctioneer", summary.auctioneer)
        + &format_terms(&auction.terms);
    if auction.extension_count > 0 {
        text += &format_field("Extensions", auction.extension_count);
    }
    text += &format_field("State", format_phase(auction.phase));
    text.extend(format_closing(summary).map(|closing| format_field("Closing", closing)));
    text += &format_close_status(summary);
    text += &format_field("Events", format!("{} bids and withdrawals", summary.event_count));
    text + &format_auction_result(auction)
}

/// Returns no text unless the auction is settled.
pub fn format_auction_result(auction: &SealedAuction) -> String {
    let Some(result) = auction.get_result() else { return String::new() };
    let demand = format_amount(result.valid_bid_cents);
    let mut awarded =
        format!("{} in {} loans", format_amount(result.total_awarded_cents), result.award_count);
    if result.proration != auction.terms.clearing.proration {
        awarded +=
            &format!(", by {} to stay within the overallotment", format_name(result.proration));
    }
    [
        format_field("Valid bids", format!("{} for {demand}", result.valid_bid_count)),
        format_field(
            "Stop-out rate",
            result.stop_out_rate_ppm.map_or("none".to_owned(), format_rate),
        ),
        format_field("Awarded", awarded),
    ]
    .concat()
}

/// Returns the id of the loan that each award of `settlement` opened, in order.
pub fn list_loan_ids(settlement: &BidderSettlement) -> Vec<LoanId> {
    let awards = settlement.bids.iter().filter(|bid| bid.award.is_some());
    let indexes = (settlement.first_loan_index..=u32::MAX).take(awards.count());
    indexes.map(|index| LoanId { auction_id: settlement.auction_id, index }).collect()
}

fn format_settlement(settlement: &BidderSettlement) -> String {
    let mut text =
        format_field("Auction", settlement.auction_id) + &format_field("Bidder", settlement.bidder);
    let mut loan_ids = list_loan_ids(settlement).into_iter();
    for bid in &settlement.bids {
        let content = bid.content.map_or("not decrypted".to_owned(), format_bid_content);
        let line = format!("version {}, {content}: {}", bid.version, format_name(bid.status));
        text += &format_field(&format!("Bid {}", bid.bid_id), line);
        let Some(award) = bid.award else {
            text += &format_field("  Award", "none");
            continue;
        };
        let (amount, rate) = (format_amount(award.amount_cents), format_rate(award.rate_ppm));
        text += &format_field("  Award", format!("{amount} at {rate}"));
        text.extend(loan_ids.next().map(|id| format_field("  Loan", id)));
    }
    text
}

pub fn format_loan(loan: &Loan) -> String {
    let (outstanding, original) = (loan.principal_cents, loan.original_principal_cents);
    let (interest, until) =
        (format_signed_amount(loan.interest_cents), format_time(loan.accrued_until_ms));
    let day_count = u32::from(loan.day_count_basis);
    [
        format_field("Loan", loan.id),
        format_field("Lender", loan.lender),
        format_field("Borrower", loan.borrower),
        format_field("Status", format_name(loan.status)),
        format_field(
            "Principal",
            format!("{} of {}", format_amount(outstanding), format_amount(original)),
        ),
        format_field("Rate", format!("{}, actual/{day_count}", format_rate(loan.rate_ppm))),
        format_field("Start", format_time(loan.start_ms)),
        format_field("Maturity", format_time(loan.maturity_ms)),
        format_field("Interest", format!("{interest} up to {until}")),
        format_field("Owed", format_amount(loan.get_owed_cents())),
    ]
    .concat()
}

pub fn format_event(event: &LedgerEvent) -> String {
    match event {
        LedgerEvent::AuctionActivity { auction_id, .. } => format_field("Activity in", auction_id),
        LedgerEvent::AuctionCreated { auction }
        | LedgerEvent::AuctionExtended { auction }
        | LedgerEvent::AuctionClosed { auction }
        | LedgerEvent::AuctionFinished { auction } => format_auction(auction),
        LedgerEvent::BidderSettled { settlement } => format_settlement(settlement),
        LedgerEvent::LoanPayment { loan, principal_cents, paid_cents } => {
            let interest =
                format_signed_amount(i128::from(*paid_cents) - i128::from(*principal_cents));
            let (paid, principal) = (format_amount(*paid_cents), format_amount(*principal_cents));
            let payment = format!("{paid}: principal {principal}, interest {interest}");
            format_field("Paid", payment) + &format_loan(loan)
        }
        LedgerEvent::BidsRevoked { revocation } => {
            let ladder = if revocation.has_ladder { " and the ladder" } else { "" };
            let bids = format!("{:?}{ladder} of {}", revocation.bid_ids, revocation.bidder);
            format_field("Auction", revocation.auction_id) + &format_field("Revoked bids", bids)
        }
        LedgerEvent::LaddersSkipped { skipped } => {
            format_field("Transaction", skipped.transaction_id)
                + &String::from_iter(skipped.ladders.iter().map(format_skipped_ladder))
        }
        LedgerEvent::BondRefunded { validator, recipient, amount_cents } => {
            let amount = format_amount(*amount_cents);
            format_field("Bond refund", format!("{amount} of validator {validator} to {recipient}"))
        }
        LedgerEvent::LoanDefaulted { loan } => format_loan(loan),
        LedgerEvent::LoanWrittenOff { loan } => {
            format_field("Written off", loan.id) + &format_loan(loan)
        }
    }
}
