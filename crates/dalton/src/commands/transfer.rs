use anyhow::Result;
use dalton_types::{Operation, PublicKey};

use crate::input::amount::parse_amount;
use crate::input::parse_usable_key;
use crate::output::{Output, Report};
use crate::submission::SubmissionArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// The recipient: a public key, or a key file
    #[arg(long, value_name = "KEY", value_parser = parse_usable_key)]
    to: PublicKey,
    /// The amount, such as 25000, 25,000.00 or 25.000,00; 25,000 and 25.000 are ambiguous
    #[arg(long, value_parser = parse_amount, allow_negative_numbers = true)]
    amount: u64,
    /// Public text of up to 4096 bytes, recorded with the transfer
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    memo: Option<String>,
    #[command(flatten)]
    submission: SubmissionArguments,
}

impl Arguments {
    pub async fn run(self, output: Output) -> Result<Report> {
        let memo = self.memo.unwrap_or_default().into_bytes();
        let operation = Operation::Transfer { recipient: self.to, amount_cents: self.amount, memo };
        self.submission.submit_operation(output, |_| operation).await
    }
}
