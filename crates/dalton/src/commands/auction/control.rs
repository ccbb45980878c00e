use anyhow::Result;
use dalton_types::{AuctionId, Operation};

use crate::input::time::{TimeArgument, parse_time};
use crate::output::{Output, Report};
use crate::submission::SubmissionArguments;

#[derive(clap::Args)]
pub struct CancelArguments {
    /// The id that `auction create` printed
    id: AuctionId,
    #[command(flatten)]
    submission: SubmissionArguments,
}

impl CancelArguments {
    pub async fn run(self, output: Output) -> Result<Report> {
        let operation = Operation::CancelAuction { auction_id: self.id };
        self.submission.submit_operation(output, |_| operation).await
    }
}

#[derive(clap::Args)]
pub struct PostponeArguments {
    /// The id that `auction create` printed
    id: AuctionId,
    /// The new cutoff: with a UTC offset, or relative to the cluster's clock, like +10m
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    cutoff: TimeArgument,
    #[command(flatten)]
    submission: SubmissionArguments,
}

impl PostponeArguments {
    pub async fn run(self, output: Output) -> Result<Report> {
        let Self { id: auction_id, cutoff, submission } = self;
        let create_operation =
            |now_ms| Operation::PostponeAuction { auction_id, cutoff_ms: cutoff.resolve(now_ms) };
        submission.submit_operation(output, create_operation).await
    }
}
