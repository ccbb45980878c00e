use std::path::PathBuf;

use anyhow::Result;
use dalton_types::{AuctionId, Operation, Signer};

use super::prepared::save_operations;
use crate::output::{ExitStatus, Output, Report};
use crate::submission::SubmissionArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// The id that `auction create` printed
    #[arg(long, value_name = "ID")]
    auction: AuctionId,
    /// The id of a bid in force, as `auction show --bidder` lists them
    #[arg(long, value_name = "NUMBER")]
    bid_id: u32,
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
        let Self { auction: auction_id, bid_id, bid_version, prepare, submission } = self;
        let mut session = submission.open_session(output)?;
        let (client, bidder) = (session.client.clone(), session.key.get_account());
        let operation = match bid_version {
            Some(version) => Some(Operation::WithdrawBid { auction_id, bid_id, version }),
            None => {
                session.run_lookup(client.prepare_withdrawal(auction_id, bidder, bid_id)).await?
            }
        };
        let operation = operation.ok_or_else(|| {
            ExitStatus::NotFound.create_error(format!(
                "nothing was submitted: the sender has no bid {bid_id} in force, or auction {auction_id} is not open"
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
