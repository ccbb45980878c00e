use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use dalton_client::check_ladder_auctions;
use dalton_types::{AuctionId, MAX_LADDERS_PER_TRANSACTION, Operation, Signer};

use super::ladder::replace_ladders;
use super::prepared::save_operations;
use crate::input::bid_sheet::SheetLadder;
use crate::output::{ExitStatus, Output, Report};
use crate::submission::{Session, SubmissionArguments};

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("bids").required(true).args(["bid_id", "all"]))]
pub struct Arguments {
    /// The id that `auction create` printed; with --all, repeat it for each [default: every auction
    /// in which the sender has a bid]
    #[arg(long, value_name = "ID", required_unless_present = "all")]
    auction: Vec<AuctionId>,
    /// The id of a single bid in force, as `auction show --bidder` lists them
    #[arg(long, value_name = "NUMBER")]
    bid_id: Option<u32>,
    /// Withdraw the ladder and all single bids in up to 16 auctions, in one transaction
    #[arg(long, conflicts_with = "bid_version")]
    all: bool,
    /// Withdraw every lower version, also one that has not committed yet [default: all versions of
    /// a committed bid, so that its id cannot be used again]
    #[arg(long, value_name = "NUMBER")]
    bid_version: Option<u32>,
    /// Check the withdrawal, and save to this file for `auction send` instead of sending
    #[arg(long, value_name = "FILE", conflicts_with_all = ["certificate", "broadcast", "propose"])]
    prepare: Option<PathBuf>,
    #[command(flatten)]
    submission: SubmissionArguments,
}

impl Arguments {
    pub async fn run(self, output: Output) -> Result<Report> {
        let Self { auction: auction_ids, bid_id, all: _, bid_version, prepare, submission } = self;
        ensure!(
            bid_id.is_none() || auction_ids.len() == 1,
            ExitStatus::Usage.create_error("--bid-id needs exactly one --auction")
        );
        let mut session = submission.open_session(output)?;
        let Some(bid_id) = bid_id else {
            return withdraw_all(session, output, auction_ids, prepare.as_deref()).await;
        };
        let (client, bidder, auction_id) =
            (session.client.clone(), session.key.get_account(), auction_ids[0]);
        let operation = match bid_version {
            Some(version) => Some(Operation::WithdrawBid { auction_id, bid_id, version }),
            None => {
                session.run_lookup(client.prepare_withdrawal(auction_id, bidder, bid_id)).await?
            }
        };
        let operation = operation.ok_or_else(|| {
            ExitStatus::NotFound.create_error(format!(
                "nothing was submitted: the sender has no bid {bid_id} in force, or auction {auction_id} is \
                 not open; to withdraw a step of a ladder, send the ladder without it"
            ))
        })?;
        let Some(path) = prepare else { return session.submit_operation(operation).await };
        let auction = session.run_lookup(client.get_auction(auction_id)).await?.value;
        let auction = auction.ok_or_else(|| {
            ExitStatus::NotFound.create_error(format!("the ledger holds no auction {auction_id}"))
        })?;
        save_operations(&mut session, &path, auction.cutoff_ms, vec![operation]).await
    }
}

async fn withdraw_all(
    mut session: Session,
    output: Output,
    mut auction_ids: Vec<AuctionId>,
    prepared_path: Option<&Path>,
) -> Result<Report> {
    if auction_ids.is_empty() {
        let (client, bidder) = (session.client.clone(), session.key.get_account());
        auction_ids = session.run_lookup(client.list_auctions_with_bids(bidder)).await?;
        let message = "nothing was submitted: the sender has no bid in an open auction";
        ensure!(!auction_ids.is_empty(), ExitStatus::NotFound.create_error(message));
        let ids = Vec::from_iter(auction_ids.iter().map(AuctionId::to_string));
        ensure!(
            ids.len() <= MAX_LADDERS_PER_TRANSACTION,
            "nothing was submitted: the sender has bids in {} auctions; name up to \
             {MAX_LADDERS_PER_TRANSACTION} of them with --auction:\n{}",
            ids.len(),
            ids.join("\n")
        );
    }
    check_ladder_auctions(&auction_ids).context("nothing was submitted")?;
    let create_ladder = |auction_id| SheetLadder { auction_id, version: None, steps: Vec::new() };
    let ladders = Vec::from_iter(auction_ids.into_iter().map(create_ladder));
    replace_ladders(session, output, &ladders, prepared_path, false).await
}
