use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use dalton_client::Client;
use dalton_types::{
    AuctionId, AuctionReference, AuctionTerms, ClearingTerms, DEFAULT_OPENING_TIMEOUT_MS,
    DayCountBasis, Direction, Operation, OutageRule, Pricing, Proration, PublicKey, SealedAuction,
    Timestamp, TransactionResult,
};

use tokio::time::sleep;

use crate::input::amount::parse_amount;
use crate::input::parse_variant;
use crate::input::rate::{parse_rate, parse_rate_tick};
use crate::input::time::{TimeArgument, parse_duration_ms, parse_time};
use crate::output::{ExitStatus, Output, Report};
use crate::submission::SubmissionArguments;

pub const SEALING_KEY_RETRY_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Arguments {
    /// A bid counts only in a block with an earlier time; from 2 s to 31 days ahead
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    cutoff: TimeArgument,
    /// The earliest block time at which a bid counts [default: at once]
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    open: Option<TimeArgument>,
    #[command(flatten)]
    terms: TermsArguments,
    #[command(flatten)]
    submission: SubmissionArguments,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Terms")]
#[command(group = clap::ArgGroup::new("reserve").required(true).args(["reserve_rate", "no_reserve_rate"]))]
struct TermsArguments {
    /// The amount on offer
    #[arg(long, value_name = "AMOUNT", value_parser = parse_amount)]
    offering: u64,
    /// borrow: the sender borrows, lowest rate first. lend: it lends, highest rate first
    #[arg(long, value_name = "borrow|lend", value_parser = parse_direction)]
    direction: Direction,
    /// When the loans are due
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    maturity: TimeArgument,
    /// Every bid and award is a multiple of this
    #[arg(long, value_name = "AMOUNT", value_parser = parse_amount, default_value = "100.00")]
    lot: u64,
    /// Every rate is a multiple of this
    #[arg(long, value_name = "RATE", value_parser = parse_rate_tick, default_value = "0.001%")]
    rate_tick: u32,
    /// uniform: every award is at the stop-out rate. multiple: each is at its own rate
    #[arg(long, value_name = "RULE", value_parser = parse_variant::<Pricing>, default_value = "uniform")]
    pricing: Pricing,
    /// largest-remainder, round-up or nearest-lot
    #[arg(long, value_name = "RULE", value_parser = parse_variant::<Proration>, default_value = "largest-remainder")]
    proration: Proration,
    /// How far round-up or nearest-lot may exceed the offering [default: 5% of it plus 100 lots]
    #[arg(long, value_name = "AMOUNT", value_parser = parse_amount)]
    overallotment_limit: Option<u64>,
    /// The worst acceptable rate
    #[arg(long, value_name = "RATE", value_parser = parse_rate, allow_hyphen_values = true)]
    reserve_rate: Option<i32>,
    /// Accept any rate. If the bids fall short of the offering, one lot then sets the rate of every award
    #[arg(long)]
    no_reserve_rate: bool,
    /// The most that one bidder's competitive bids can win
    #[arg(long, value_name = "AMOUNT", value_parser = parse_amount)]
    award_cap: Option<u64>,
    /// Allow bids without a rate, up to this total per bidder
    #[arg(long, value_name = "AMOUNT", value_parser = parse_amount)]
    noncompetitive_limit: Option<u64>,
    /// The most that all bids without a rate can win; below the offering [default: half of it]
    #[arg(long, value_name = "AMOUNT", value_parser = parse_amount, requires = "noncompetitive_limit")]
    noncompetitive_total: Option<u64>,
    /// The most valid bids of one bidder
    #[arg(long, value_name = "COUNT", default_value_t = 10)]
    max_bids: u32,
    /// The days in a year of interest
    #[arg(long, value_name = "360|365", value_parser = parse_day_count_basis, default_value = "360")]
    day_count_basis: DayCountBasis,
    /// Admit only the bidders in this list of `auction credit`; required with --direction lend
    #[arg(long, value_name = "NUMBER")]
    bidder_list: Option<u32>,
    /// If an outage spans the cutoff: extend by 30s, extend=DURATION, close or void
    #[arg(long, value_name = "RULE", value_parser = parse_outage_rule, default_value = "extend")]
    outage_rule: OutageRule,
    /// After this many extensions the auction closes [default: 2]
    #[arg(long, value_name = "COUNT")]
    max_extensions: Option<u32>,
    /// Extend also after a degraded close, which cannot prove that every timely bid counts
    #[arg(long)]
    extend_degraded: bool,
    /// Void the auction if its bids cannot be opened within this time [default: 1m]
    #[arg(long, value_name = "DURATION", value_parser = parse_duration_ms)]
    opening_timeout: Option<u64>,
    /// Let lenders bid with what the sender owes them from this auction; awards replace it without cash
    #[arg(long, value_name = "ID")]
    refinances: Option<AuctionId>,
    /// The sender's own name for the auction; repeating it creates no second auction
    #[arg(long, value_name = "TEXT")]
    reference: Option<AuctionReference>,
}

impl Arguments {
    pub async fn run(self, output: Output) -> Result<Report> {
        let deadline = Instant::now() + self.submission.connection.timeout;
        let mut session = self.submission.open_session(output)?;
        loop {
            let now_ms = session.get_cluster_time().await?;
            let open_ms = self.open.map_or(now_ms, |open| open.resolve(now_ms));
            let cutoff_ms = self.cutoff.resolve(now_ms);
            let terms = self.terms.create_terms(now_ms, open_ms, cutoff_ms)?;
            // The cutoff of a repetition can have passed, and the ledger checks its reference first.
            let is_late_repetition = terms.reference.is_some() && cutoff_ms <= now_ms;
            if !is_late_repetition {
                terms.validate().map_err(|error| ExitStatus::Usage.create_error(error))?;
            }
            let operation = Operation::CreateAuction { terms: Box::new(terms) };
            let submission = session.send_operation(operation).await?;
            let result = submission.get_certificate().map(|found| found.inclusion.entry.result);
            if let (Some(TransactionResult::AuctionAlreadyCreated), Some(reference)) =
                (result, terms.reference)
            {
                let (client, sender) = (session.client.clone(), session.key.account);
                let mut report = submission.create_report(&client);
                // The outcome is certified, so a failed lookup must not hide it.
                if let Ok(Some(auction)) =
                    session.run_lookup(find_auction_by_reference(&client, sender, reference)).await
                {
                    let id = auction.summary.id;
                    report.add_field("Auction", id, "auction_id", id);
                }
                return Ok(report);
            }
            // That result is final and has no effect, so a new transaction is safe.
            if result != Some(TransactionResult::SealingKeyUnavailable) || Instant::now() > deadline
            {
                return Ok(submission.create_report(&session.client));
            }
            output.print_notice("The validators are generating a sealing key; retrying");
            sleep(SEALING_KEY_RETRY_INTERVAL).await;
        }
    }
}

impl TermsArguments {
    fn create_outage_rule(&self) -> Result<OutageRule> {
        let mut rule = self.outage_rule;
        if let OutageRule::ExtendThenClose { max_extension_count, extends_degraded_close, .. } =
            &mut rule
        {
            *max_extension_count = self.max_extensions.unwrap_or(*max_extension_count);
            *extends_degraded_close = self.extend_degraded;
        } else if self.max_extensions.is_some() || self.extend_degraded {
            let message = "--max-extensions and --extend-degraded need --outage-rule extend";
            return Err(ExitStatus::Usage.create_error(message));
        }
        Ok(rule)
    }

    fn create_terms(
        &self,
        now_ms: Timestamp,
        open_ms: Timestamp,
        cutoff_ms: Timestamp,
    ) -> Result<AuctionTerms> {
        let default_overallotment_cents = match self.proration {
            Proration::LargestRemainder => 0,
            _ => (self.offering / 20).saturating_add(self.lot.saturating_mul(100)),
        };
        Ok(AuctionTerms {
            clearing: ClearingTerms {
                offering_cents: self.offering,
                lot_cents: self.lot,
                rate_tick_ppm: self.rate_tick,
                direction: self.direction,
                pricing: self.pricing,
                proration: self.proration,
                reserve_rate_ppm: self.reserve_rate,
                accepts_any_rate: self.no_reserve_rate,
                award_cap_cents: self.award_cap,
                noncompetitive_limit_cents: self.noncompetitive_limit,
                noncompetitive_total_cents: self.noncompetitive_total,
                max_bids_per_bidder: self.max_bids,
                open_ms,
                cutoff_ms,
            },
            maturity_ms: self.maturity.resolve(now_ms),
            day_count_basis: self.day_count_basis,
            bidder_list: self.bidder_list,
            refinances: self.refinances,
            reference: self.reference,
            outage_rule: self.create_outage_rule()?,
            opening_timeout_ms: self.opening_timeout.unwrap_or(DEFAULT_OPENING_TIMEOUT_MS),
            overallotment_limit_cents: self
                .overallotment_limit
                .unwrap_or(default_overallotment_cents),
        })
    }
}

/// Returns `None` if the ledger no longer holds the auction.
async fn find_auction_by_reference(
    client: &Client,
    auctioneer: PublicKey,
    reference: AuctionReference,
) -> Result<Option<SealedAuction>> {
    let is_equal = |own: AuctionReference| own.as_str().eq_ignore_ascii_case(reference.as_str());
    Ok(client.list_all_sealed_auctions().await?.into_iter().find(|auction| {
        auction.summary.auctioneer == auctioneer && auction.terms.reference.is_some_and(is_equal)
    }))
}

fn parse_direction(text: &str) -> Result<Direction> {
    match text.trim().to_lowercase().as_str() {
        "borrow" => Ok(Direction::LowestRateFirst),
        "lend" => Ok(Direction::HighestRateFirst),
        _ => parse_variant(text).ok().context("expected borrow or lend"),
    }
}

fn parse_day_count_basis(text: &str) -> Result<DayCountBasis> {
    Ok(text.trim().parse::<u32>().ok().context("expected 360 or 365")?.try_into()?)
}

fn parse_outage_rule(text: &str) -> Result<OutageRule> {
    let text = text.trim().to_lowercase();
    Ok(match (text.as_str(), text.strip_prefix("extend=")) {
        ("close", _) => OutageRule::Close,
        ("void", _) => OutageRule::Void,
        ("extend", _) => OutageRule::default(),
        (_, Some(duration)) => OutageRule::from_extension(parse_duration_ms(duration)?),
        _ => bail!("expected close, void, extend, or an extension such as extend=5m"),
    })
}
