use anyhow::Result;
use dalton_types::Operation;

use crate::output::{Output, Report};
use crate::submission::SubmissionArguments;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Stop payments and new auctions, and extend every cutoff that is 2 s or more away as it passes
    Halt(SubmissionArguments),
    /// End a halt
    Resume(SubmissionArguments),
}

impl Command {
    pub async fn run(self, output: Output) -> Result<Report> {
        let (submission, operation) = match self {
            Self::Halt(submission) => (submission, Operation::HaltMarket {}),
            Self::Resume(submission) => (submission, Operation::ResumeMarket {}),
        };
        submission.submit_operation(output, |_| operation).await
    }
}
