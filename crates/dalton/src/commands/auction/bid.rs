use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use dalton_auction::{CheckOrder, FinalBid, clear_bids};
use dalton_client::{Bid, Client, seal_bids, seal_proposed_bids};
use dalton_types::{
    AuctionId, AuctionPhase, AuctionTerms, BidContent, BidderLimits, EventStatus, OpenBid,
    SealedAuction, Signer,
};

use super::amendments::{check_amendments, depends_on_placed_bids, list_remaining_ids};
use super::prepared::save_operations;
use crate::connection::wait_for_block_time;
use crate::format::{
    format_amount, format_bid_content, format_deadline, format_name, format_phase, format_rate,
};
use crate::input::amount::parse_amount;
use crate::input::bid_sheet::{BidSheet, SheetOptions, parse_bid_sheet};
use crate::input::rate::parse_rate;
use crate::input::text::read_table_text;
use crate::output::{ExitStatus, Output, Report};
use crate::submission::SubmissionArguments;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("content").required(true).args(["amount", "sheet"]))]
#[command(group = clap::ArgGroup::new("price").args(["rate", "noncompetitive"]).conflicts_with("sheet"))]
pub struct BidArguments {
    /// The id that `auction create` printed
    #[arg(long, value_name = "ID")]
    auction: AuctionId,
    /// The amount to lend or to borrow
    #[arg(long, value_name = "AMOUNT", value_parser = parse_amount, requires = "price")]
    amount: Option<u64>,
    /// The annual rate, like 4.215% or 421.5bp
    #[arg(long, value_name = "RATE", value_parser = parse_rate, allow_hyphen_values = true)]
    rate: Option<i32>,
    /// Accept the stop-out rate, whatever it is
    #[arg(long)]
    noncompetitive: bool,
    /// A CSV file with the columns amount and rate, and optionally bid_id and version
    #[arg(long, value_name = "FILE", conflicts_with = "bid_id")]
    sheet: Option<PathBuf>,
    #[command(flatten)]
    sheet_options: SheetOptions,
    /// Distinguishes the sender's bids in one auction
    #[arg(long, value_name = "NUMBER", default_value_t = 0)]
    bid_id: u32,
    /// A higher version replaces the sender's bid with the same id
    #[arg(long, value_name = "NUMBER", default_value_t = 1)]
    bid_version: u32,
    /// Check and seal the bids, and save to this file for `auction send` instead of sending
    #[arg(long, value_name = "FILE", conflicts_with_all = ["certificate", "broadcast", "propose"])]
    prepare: Option<PathBuf>,
    #[command(flatten)]
    submission: SubmissionArguments,
}

impl BidArguments {
    pub async fn run(self, output: Output) -> Result<Report> {
        let sheet = self.read_sheet()?;
        let (labels, bids): (Vec<_>, Vec<_>) = self.list_bids(sheet.as_ref()).into_iter().unzip();
        let auction_id = self.auction;
        let timeout = self.submission.connection.timeout;
        let mut session = self.submission.open_session(output)?;
        let (client, bidder) = (session.client.clone(), session.key.get_account());
        let lookups = async {
            let measure_clock = async {
                Ok(tokio::try_join!(client.get_cluster_time(), client.measure_safe_lead())?.1)
            };
            let list_placed_bids = async {
                Ok(match sheet.as_ref().map(depends_on_placed_bids) {
                    Some(true) => client.list_current_bids(auction_id, bidder).await?,
                    Some(false) => client.list_open_bids(auction_id, bidder).await?,
                    None => Vec::new(),
                })
            };
            tokio::try_join!(
                find_auction(&client, auction_id, timeout),
                measure_clock,
                list_placed_bids
            )
        };
        let (auction, safe_lead, placed_bids) = session.run_lookup(lookups).await?;
        let auction = auction.ok_or_else(|| {
            let message = format!("the ledger holds no sealed auction {auction_id}");
            ExitStatus::NotFound.create_error(message)
        })?;
        ensure!(
            bids.iter().all(|bid| bid.version < u32::MAX),
            "nothing was submitted: a bid with version {} could not be withdrawn",
            u32::MAX
        );
        check_bids(&auction.terms, &labels, &bids).context("nothing was submitted")?;
        if let Some(sheet) = &sheet {
            check_amendments(sheet, &placed_bids).context("nothing was submitted")?;
            print_sheet_notices(output, sheet, &placed_bids);
        }
        let (chain_id, is_proposing) = (client.get_context().chain_id, session.is_proposing());
        if is_proposing {
            session.auction_proof =
                session.run_lookup(client.prove_sealed_auction(auction_id)).await?;
        }
        let sealed_bids = bids.clone();
        let seal = move |key| match is_proposing {
            true => seal_proposed_bids(&key, chain_id, &auction, &sealed_bids)
                .map(|(operations, disclosure)| (operations, Some(disclosure))),
            false => Ok((seal_bids(&key, chain_id, &auction, &sealed_bids)?, None)),
        };
        let operations;
        (operations, session.bid_disclosure) = session.use_key(seal).await??;
        let now_ms = session.get_cluster_time().await?;
        if let AuctionPhase::Voided { .. } = auction.phase {
            let cause = format!("the auction is {}", format_phase(auction.phase));
            ensure!(self.prepare.is_none() && !is_proposing, "nothing was prepared: {cause}");
            output.print_notice(&format!("No bid can count: {cause}"));
        } else {
            output.print_notice(&format_deadline(now_ms, auction.summary.cutoff_ms, safe_lead));
        }
        if let Some(path) = &self.prepare {
            return save_operations(&mut session, path, auction.summary.cutoff_ms, operations)
                .await;
        }
        if sheet.is_none() {
            let (operation, content) = (operations[0].clone(), bids[0].content);
            let mut report = session.submit_operation(operation).await?;
            if !session.is_proposing() {
                report.add_field("Sealed", format_bid_content(content), "content", content);
            }
            return Ok(report);
        }
        let describe_row = |(label, bid): (&String, &Bid)| {
            let content = format_bid_content(bid.content);
            format!("{label}: bid {} version {}, {content}", bid.bid_id, bid.version)
        };
        session
            .submit_group(labels.iter().zip(&bids).map(describe_row).zip(operations).collect())
            .await
    }

    fn read_sheet(&self) -> Result<Option<BidSheet>> {
        let Some(path) = &self.sheet else { return Ok(None) };
        read_table_text(path)
            .and_then(|text| {
                parse_bid_sheet(&text, self.auction, self.bid_version, self.sheet_options)
            })
            .map(Some)
            .with_context(|| format!("nothing was submitted: bid sheet {}", path.display()))
    }

    /// Returns each bid with a label that says where the user wrote it.
    fn list_bids(&self, sheet: Option<&BidSheet>) -> Vec<(String, Bid)> {
        let Some(sheet) = sheet else {
            let create_bid = |amount_cents| {
                let content = BidContent { amount_cents, rate_ppm: self.rate };
                (
                    "the bid".to_owned(),
                    Bid { bid_id: self.bid_id, version: self.bid_version, content },
                )
            };
            return self.amount.map(create_bid).into_iter().collect();
        };
        sheet.rows.iter().map(|row| (format!("line {}", row.line), row.bid)).collect()
    }
}

fn print_sheet_notices(output: Output, sheet: &BidSheet, placed_bids: &[OpenBid]) {
    if let Some(warning) = &sheet.warning {
        output.print_notice(warning);
    }
    let remaining_ids = list_remaining_ids(sheet, placed_bids);
    if !remaining_ids.is_empty() {
        output.print_notice(&format!(
            "warning: the bids {remaining_ids:?} are not in the sheet and stay in force; \
             `dalton auction withdraw` cancels one"
        ));
    }
}

/// Concludes that there is no such sealed auction only from a block after this call, because the
/// validators that answer first may not have committed a creation that was just certified.
async fn find_auction(
    client: &Client,
    id: AuctionId,
    timeout: Duration,
) -> Result<Option<SealedAuction>> {
    let (sealed, bare) = tokio::try_join!(client.get_sealed_auction(id), client.get_auction(id))?;
    if sealed.value.is_some() || bare.value.is_some() && bare.height <= sealed.height {
        return Ok(sealed.value);
    }
    wait_for_block_time(client, client.get_cluster_time().await?, timeout).await?;
    Ok(client.get_sealed_auction(id).await?.value)
}

/// The ledger finds an invalid bid only when it opens it, which is too late to correct it.
fn check_bids(terms: &AuctionTerms, labels: &[String], bids: &[Bid]) -> Result<()> {
    terms.validate()?;
    let create_bid = |bid: &Bid| FinalBid { content: Some(bid.content), ..FinalBid::default() };
    let final_bids: Vec<_> = bids.iter().map(create_bid).collect();
    let statuses =
        clear_bids(terms, CheckOrder::BestRate, &final_bids, &[BidderLimits::default()]).statuses;
    let terms = &terms.clearing;
    let describe_error = |((label, bid), status): ((&String, &Bid), EventStatus)| {
        let rule = match (status, terms.reserve_rate_ppm, terms.noncompetitive_limit_cents) {
            (EventStatus::Valid, ..) => return None,
            (EventStatus::InvalidAmount, ..) => {
                format!(
                    "the amount must be a positive multiple of {}",
                    format_amount(terms.lot_cents)
                )
            }
            (EventStatus::InvalidRateTick, ..) => {
                format!("the rate must be a multiple of {}", format_rate(terms.rate_tick_ppm))
            }
            (EventStatus::OutsideReserveRate, Some(rate_ppm), _) => {
                format!("the reserve rate is {}", format_rate(rate_ppm))
            }
            (EventStatus::NoncompetitiveLimitExceeded, _, limit_cents) => {
                format!(
                    "a bidder's noncompetitive limit is {}",
                    format_amount(limit_cents.unwrap_or(0))
                )
            }
            (EventStatus::BidCountExceeded, ..) => {
                format!("a bidder may have {} bids", terms.max_bids_per_bidder)
            }
            _ => format_name(status),
        };
        Some(format!("{label} ({}) is invalid: {rule}", format_bid_content(bid.content)))
    };
    let errors: Vec<_> = labels.iter().zip(bids).zip(statuses).filter_map(describe_error).collect();
    ensure!(errors.is_empty(), errors.join("\n"));
    Ok(())
}
