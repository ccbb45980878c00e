use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use dalton_client::{
    Bid, BidLimits, Client, LookupError, compute_first_bid_version, seal_bids, seal_proposed_bids,
};
use dalton_types::{AuctionId, AuctionPhase, BidContent, OpenBid, SealedAuction, Signer};

use super::amendments::{check_amendments, depends_on_placed_bids, list_remaining_ids};
use super::ladder::replace_ladders;
use super::prepared::save_operations;
use super::rejections::check_bids;
use crate::connection::wait_for_block_time;
use crate::format::{format_bid_content, format_deadline, format_phase};
use crate::input::amount::parse_amount;
use crate::input::bid_sheet::{BidSheet, SheetOptions, parse_bid_sheet, parse_ladder_sheet};
use crate::input::rate::parse_rate;
use crate::input::text::read_table_text;
use crate::output::{ExitStatus, Output, Report};
use crate::submission::SubmissionArguments;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("content").required(true).args(["amount", "sheet", "ladder"]))]
#[command(group = clap::ArgGroup::new("price").args(["rate", "noncompetitive"]).conflicts_with_all(["sheet", "ladder"]))]
pub struct BidArguments {
    /// The id that `auction create` printed
    #[arg(long, value_name = "ID", required_unless_present = "ladder")]
    auction: Option<AuctionId>,
    /// Replace all of the sender's bids in up to 16 auctions, in one transaction: a CSV file with the
    /// columns amount and rate, and auction unless --auction is given
    #[arg(long, value_name = "FILE", conflicts_with = "bid_id")]
    ladder: Option<PathBuf>,
    /// The amount to lend or to borrow
    #[arg(long, value_name = "AMOUNT", value_parser = parse_amount, requires = "price")]
    amount: Option<u64>,
    /// The annual rate, like 4.215% or 421.5bp
    #[arg(long, value_name = "RATE", value_parser = parse_rate, allow_hyphen_values = true)]
    rate: Option<i32>,
    /// Accept the stop-out rate, whatever it is
    #[arg(long)]
    noncompetitive: bool,
    /// Send each row as a single bid: a CSV file with the columns amount and rate, and optionally bid_id and version
    #[arg(long, value_name = "FILE", conflicts_with = "bid_id")]
    sheet: Option<PathBuf>,
    #[command(flatten)]
    sheet_options: SheetOptions,
    /// Distinguishes the sender's bids in one auction
    #[arg(long, value_name = "NUMBER", default_value_t = 0)]
    bid_id: u32,
    /// A higher version replaces the sender's bid with the same id [default: 1, or the next after the
    /// sender's ladder; for --ladder, the next after all of its bids]
    #[arg(long, value_name = "NUMBER")]
    bid_version: Option<u32>,
    /// Send ladders that exceed the key's limits, or the unused credit or exposure
    #[arg(long, conflicts_with_all = ["amount", "sheet"])]
    force: bool,
    /// Check and seal the bids, and save to this file for `auction send` instead of sending
    #[arg(long, value_name = "FILE", conflicts_with_all = ["certificate", "broadcast", "propose"])]
    prepare: Option<PathBuf>,
    #[command(flatten)]
    submission: SubmissionArguments,
}

impl BidArguments {
    pub async fn run(self, output: Output) -> Result<Report> {
        match (self.ladder.clone(), self.auction) {
            (Some(path), _) => self.send_ladders(output, &path).await,
            (None, id) => self.send_bids(output, id.context("--auction is missing")?).await,
        }
    }

    async fn send_ladders(self, output: Output, path: &Path) -> Result<Report> {
        let mut sheet = read_table_text(path)
            .and_then(|text| parse_ladder_sheet(&text, self.auction, self.sheet_options))
            .with_context(|| format!("nothing was submitted: bid sheet {}", path.display()))?;
        sheet.ladders.iter_mut().for_each(|it| it.version = it.version.or(self.bid_version));
        if let Some(warning) = &sheet.warning {
            output.print_notice(warning);
        }
        let session = self.submission.open_session(output)?;
        replace_ladders(session, output, &sheet.ladders, self.prepare.as_deref(), self.force).await
    }

    async fn send_bids(self, output: Output, auction_id: AuctionId) -> Result<Report> {
        let mut sheet = self.read_sheet(auction_id)?;
        let mut single_bid = self.amount.map(|amount_cents| Bid {
            bid_id: self.bid_id,
            version: self.bid_version.unwrap_or(1),
            content: BidContent { amount_cents, rate_ppm: self.rate },
        });
        let has_versions =
            self.bid_version.is_some() || sheet.as_ref().is_some_and(|it| it.has_versions);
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
            let list_stored_bids = async {
                match client.get_auction_with_stored_bids(auction_id, bidder).await {
                    // The submission's refusal says more about a key without authority.
                    Err(LookupError::Denied(_)) => Ok(Vec::new()),
                    result => Ok(result?.1),
                }
            };
            let get_own_limits = async {
                match client.get_account_limits(bidder).await {
                    Err(LookupError::Denied(_) | LookupError::RulesVersionTooLow(_)) => {
                        Ok(<_>::default())
                    }
                    result => Ok(result?.value.unwrap_or_default()),
                }
            };
            tokio::try_join!(
                find_auction(&client, auction_id, timeout),
                measure_clock,
                list_placed_bids,
                list_stored_bids,
                get_own_limits
            )
        };
        let (auction, safe_lead, placed_bids, stored_bids, own_limits) =
            session.run_lookup(lookups).await?;
        if !has_versions {
            let rows = sheet.iter_mut().flat_map(|sheet| &mut sheet.rows);
            for bid in rows.map(|row| &mut row.bid).chain(&mut single_bid) {
                bid.version = compute_first_bid_version(&stored_bids);
            }
        }
        let rows = sheet.iter().flat_map(|sheet| &sheet.rows);
        let (labels, bids): (Vec<_>, Vec<_>) = (rows
            .map(|row| (format!("line {}", row.line), row.bid)))
        .chain(single_bid.map(|bid| ("the bid".to_owned(), bid)))
        .unzip();
        let auction = auction.ok_or_else(|| {
            let message = format!("the ledger holds no sealed auction {auction_id}");
            ExitStatus::NotFound.create_error(message)
        })?;
        ensure!(
            bids.iter().all(|bid| bid.version < u32::MAX),
            "nothing was submitted: a bid with version {} could not be withdrawn",
            u32::MAX
        );
        let contents =
            Vec::from_iter(labels.iter().cloned().zip(bids.iter().map(|bid| bid.content)));
        check_bids(&auction, &BidLimits::default(), &contents).context("nothing was submitted")?;
        let signing_key = (!session.is_proposing()).then(|| session.key.get_public_key());
        let limits = BidLimits::new(&auction, signing_key, &own_limits, None);
        if let Err(error) = check_bids(&auction, &limits, &contents) {
            output.print_notice(&format!("warning: with the present limits, {error}"));
        }
        if let Some(sheet) = &sheet {
            check_amendments(sheet, &placed_bids).context("nothing was submitted")?;
            print_sheet_notices(output, sheet, &placed_bids);
        }
        if stored_bids.iter().any(|bid| bid.bid_id.is_none() && !bid.is_withdrawn) {
            output.print_notice(
                "warning: the sender's ladder stays in force beside single bids; --ladder replaces it",
            );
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

    fn read_sheet(&self, auction_id: AuctionId) -> Result<Option<BidSheet>> {
        let Some(path) = &self.sheet else { return Ok(None) };
        read_table_text(path)
            .and_then(|text| {
                parse_bid_sheet(
                    &text,
                    auction_id,
                    self.bid_version.unwrap_or(1),
                    self.sheet_options,
                )
            })
            .map(Some)
            .with_context(|| format!("nothing was submitted: bid sheet {}", path.display()))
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
