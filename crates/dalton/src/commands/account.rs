use anyhow::Result;
use dalton_client::{Client, StateAtHeight};
use dalton_types::{Account, Operation, PublicKey, Roles};
use serde_json::json;

use crate::connection::{ConnectionArguments, NamedAccount, ReaderArguments, parse_named_account};
use crate::format::{format_amount, format_roles};
use crate::input::{parse_roles, parse_usable_key};
use crate::output::{ExitStatus, Output, Report};
use crate::submission::SubmissionArguments;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Register an account with a zero balance; the sender must be an operator
    Register {
        /// The new account: a public key, or a key file
        #[arg(value_name = "ACCOUNT", value_parser = parse_usable_key)]
        public_key: PublicKey,
        /// operator, auctioneer, or both with a comma between them
        #[arg(long, value_parser = parse_roles, default_value = "none")]
        roles: Roles,
        #[command(flatten)]
        submission: SubmissionArguments,
    },
    /// Show an account's balance and roles, as signed by a third of the stake
    Get {
        /// A public key, or a key file
        #[arg(value_name = "ACCOUNT", value_parser = parse_named_account)]
        account: NamedAccount,
        #[command(flatten)]
        reader: ReaderArguments,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
    /// List an account's transactions and ledger events in a period, from an archive, each verified
    Statement(super::statement::Arguments),
}

impl Command {
    pub async fn run(self, output: Output) -> Result<Report> {
        match self {
            Self::Register { public_key, roles, submission } => {
                let operation = Operation::RegisterAccount { public_key, roles };
                submission.submit_operation(output, |_| operation).await
            }
            Self::Statement(arguments) => arguments.run().await,
            Self::Get { account, reader, connection } => {
                let client = connection.create_current_client().await?;
                reader.authenticate_client(&client, Some(&account))?;
                get_account(&client, account.id).await
            }
        }
    }
}

async fn get_account(client: &Client, public_key: PublicKey) -> Result<Report> {
    let StateAtHeight { height, value } = client.get_account(public_key).await?;
    let Some(Account { balance_cents, roles }) = value else {
        let message = format!("account {public_key} is not registered at height {height}");
        return Err(ExitStatus::NotFound.create_error(message));
    };
    let mut report = Report::new("", json!({}));
    report.add_field("Account", public_key, "public_key", public_key);
    report.add_field("Balance", format_amount(balance_cents), "balance_cents", balance_cents);
    report.add_field("Roles", format_roles(roles), "roles", roles);
    report.add_field("As of block", height, "height", height);
    Ok(report)
}
