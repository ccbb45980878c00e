mod amendments;
mod audit;
mod bid;
mod clear;
mod control;
mod create;
mod credit;
mod credit_show;
mod ladder;
mod prepared;
mod rejections;
mod show;
mod withdraw;

use anyhow::Result;
use dalton_client::LookupError;

pub use self::audit::describe_audit;
pub use self::create::SEALING_KEY_RETRY_INTERVAL;
use crate::connection::ConnectionArguments;
use crate::output::{ExitStatus, Output, Report};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create a sealed-bid auction; the sender must be an auctioneer
    ///
    /// TIME has a UTC offset, like 2030-01-31T11:30:00-05:00, or is relative to the cluster's
    /// clock, like +10s. RATE has a unit, like 4.215% or 421.5bp.
    Create(Box<create::Arguments>),
    /// Void an auction without opening its bids; the sender must be its auctioneer or an operator
    ///
    /// The cancellation must commit at least 2 s before the cutoff.
    Cancel(control::CancelArguments),
    /// Move an auction's cutoff to a later time, and its maturity as far; it keeps its bids
    ///
    /// The sender and the deadline are those of `auction cancel`.
    Postpone(control::PostponeArguments),
    /// Set who may bid in the sender's auctions, and for how much
    Credit(credit::Command),
    /// Seal and place ladders, one bid or a sheet of single bids, or amend earlier bids
    Bid(bid::BidArguments),
    /// Withdraw one bid or all bids before the cutoff
    Withdraw(withdraw::Arguments),
    /// Send the bids or the withdrawal that `--prepare` saved, without a lookup
    Send(prepared::SendArguments),
    /// Show an auction's terms, state and result, or one bidder's awards
    Show(show::Arguments),
    /// List the sealed auctions that the ledger holds, latest cutoff first
    List(ConnectionArguments),
    /// Recompute an auction offline from a JSON file of terms and events
    Clear(clear::Arguments),
    /// Export the proof of a finished auction, or verify one offline
    Audit(audit::Arguments),
}

impl Command {
    pub async fn run(self, output: Output) -> Result<Report> {
        match self {
            Self::Create(arguments) => arguments.run(output).await,
            Self::Cancel(arguments) => arguments.run(output).await,
            Self::Postpone(arguments) => arguments.run(output).await,
            Self::Credit(arguments) => arguments.run(output).await,
            Self::Bid(arguments) => arguments.run(output).await,
            Self::Withdraw(arguments) => arguments.run(output).await,
            Self::Send(arguments) => arguments.run(output).await,
            Self::Show(arguments) => arguments.run().await,
            Self::List(connection) => show::list_auctions(&connection).await,
            Self::Clear(arguments) => arguments.run(output),
            Self::Audit(arguments) => arguments.run().await,
        }
    }
}

fn convert_lookup_error(error: LookupError) -> anyhow::Error {
    match error {
        LookupError::UnknownAuction(_) => ExitStatus::NotFound.create_error(error),
        _ => error.into(),
    }
}
