use anyhow::{Context, Result};
use dalton_types::{Operation, PublicKey};
use serde_json::json;

use crate::connection::{ConnectionArguments, ReaderArguments};
use crate::format::format_amount;
use crate::input::amount::parse_amount;
use crate::input::parse_usable_key;
use crate::input::reference::parse_reference;
use crate::output::{Output, Report};
use crate::submission::SubmissionArguments;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Create money for a payment into the settlement bank; the sender must be an issuer
    Issue {
        /// The account that receives it
        #[arg(long, value_name = "ID", value_parser = parse_usable_key)]
        to: PublicKey,
        #[command(flatten)]
        payment: PaymentArguments,
    },
    /// Destroy money in the issuer's own balance, for a payment out of the settlement bank
    Redeem(PaymentArguments),
    /// Show the total of all money, and what was issued and redeemed, to an issuer or auditor
    Supply {
        #[command(flatten)]
        reader: ReaderArguments,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
}

#[derive(clap::Args)]
pub struct PaymentArguments {
    /// The amount, such as 25000 or 25,000.00
    #[arg(long, value_parser = parse_amount, allow_negative_numbers = true)]
    amount: u64,
    /// The settlement bank's reference of the payment; each applies once, in any letter case
    #[arg(long, value_name = "TEXT", value_parser = parse_reference)]
    reference: String,
    #[command(flatten)]
    submission: SubmissionArguments,
}

impl Command {
    pub async fn run(self, output: Output) -> Result<Report> {
        let (operation, submission) = match self {
            Self::Issue { to, payment: PaymentArguments { amount, reference, submission } } => (
                Operation::IssueMoney { recipient: to, amount_cents: amount, reference },
                submission,
            ),
            Self::Redeem(PaymentArguments { amount, reference, submission }) => {
                (Operation::RedeemMoney { amount_cents: amount, reference }, submission)
            }
            Self::Supply { reader, connection } => return show_supply(&reader, &connection).await,
        };
        submission.submit_operation(output, |_| operation).await
    }
}

async fn show_supply(reader: &ReaderArguments, connection: &ConnectionArguments) -> Result<Report> {
    let client = connection.create_current_client().await?;
    reader.authenticate_client(&client, None)?;
    let state = client.get_money_supply().await?;
    let supply = state.value.context("the validators' answer has no supply")?;
    let mut report = Report::new("", json!({}));
    for (label, name, cents) in [
        ("At genesis", "genesis_cents", supply.genesis_cents),
        ("Issued", "issued_cents", supply.issued_cents),
        ("Redeemed", "redeemed_cents", supply.redeemed_cents),
        ("Total", "total_cents", supply.total_cents),
    ] {
        report.add_field(label, format_amount(cents), name, cents);
    }
    report.add_field("As of block", state.height, "height", state.height);
    Ok(report)
}
