use anyhow::Result;
use dalton_client::{Client, LookupError, StateAtHeight};
use dalton_types::{Account, Operation, PublicKey, Roles, Timestamp};
use serde_json::json;

use super::statement::{describe_history_error, handle_history_error, parse_instant};
use crate::connection::{HistoryArguments, NamedAccount, ReaderArguments, parse_named_account};
use crate::format::{
    add_account_limits, format_account_key, format_amount, format_roles, format_signed_amount,
    format_text, format_time,
};
use crate::input::{parse_new_key, parse_roles};
use crate::output::{Output, Report, format_field};
use crate::submission::SubmissionArguments;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Register an account with a zero balance; the sender must be an operator
    Register {
        /// The new account: a dalton1... address, or a key file
        #[arg(value_name = "ACCOUNT", value_parser = parse_new_key)]
        public_key: PublicKey,
        /// Any of operator, auctioneer, issuer and auditor, with commas between them
        #[arg(long, value_parser = parse_roles, default_value = "none")]
        roles: Roles,
        #[command(flatten)]
        submission: SubmissionArguments,
    },
    /// Register, name and fund the accounts of a table; repeating it is safe
    Onboard(super::onboard::Arguments),
    /// Show an account's balance, roles, keys and limits, as signed by a third of the stake
    Get {
        /// A public key, or a key file
        #[arg(value_name = "ACCOUNT", value_parser = parse_named_account)]
        account: NamedAccount,
        /// Show only the balance just before this past time, with any funds that were held for a bid
        #[arg(long, value_name = "TIME", value_parser = parse_instant)]
        at: Option<Timestamp>,
        #[command(flatten)]
        reader: ReaderArguments,
        #[command(flatten)]
        sources: HistoryArguments,
    },
    /// List an account's transactions and ledger events in a period, each verified, with its balances
    Statement(super::statement::Arguments),
    /// Print an account's transactions and ledger events as they commit; --json adds their certificates
    Watch(super::watch::Arguments),
    /// Limit what a key may bid, and the principal with each auctioneer; the sender must be an owner
    SetLimits(super::account_limits::Arguments),
    #[command(flatten)]
    Keys(super::account_keys::Command),
    #[command(flatten)]
    Controls(super::account_controls::Command),
}

impl Command {
    pub async fn run(self, output: Output) -> Result<Report> {
        match self {
            Self::Register { public_key, roles, submission } => {
                let operation = Operation::RegisterAccount { public_key, roles };
                submission.submit_operation(output, |_| operation).await
            }
            Self::Onboard(arguments) => arguments.run(output).await,
            Self::SetLimits(arguments) => arguments.run(output).await,
            Self::Keys(command) => command.run(output).await,
            Self::Controls(command) => command.run(output).await,
            Self::Statement(arguments) => arguments.run(output).await,
            Self::Watch(arguments) => arguments.run(output).await,
            Self::Get { account, at: Some(time_ms), reader, sources } => {
                let client = sources.create_client()?;
                reader.authenticate_client(&client, Some(&account))?;
                get_past_balance(output, &client, account.id, time_ms).await
            }
            Self::Get { account, at: None, reader, sources } => {
                anyhow::ensure!(sources.archive_addresses.is_empty(), "--archive needs --at");
                let client = sources.connection.create_current_client().await?;
                reader.authenticate_client(&client, Some(&account))?;
                get_account(&client, account.id).await
            }
        }
    }
}

async fn get_past_balance(
    output: Output,
    client: &Client,
    public_key: PublicKey,
    time_ms: Timestamp,
) -> Result<Report> {
    let cents = client.get_balance_at(public_key, time_ms).await;
    let cents = cents.or_else(|error| handle_history_error(output, error).map(|()| 0))?;
    let mut report = Report::new("", json!({}));
    report.add_field("Account", public_key.to_address(), "public_key", public_key);
    report.add_field(
        "Balance",
        format_signed_amount(cents),
        "balance_cents",
        serde_json::to_value(cents)?,
    );
    report.add_field("Just before", format_time(time_ms), "time_ms", time_ms);
    Ok(report)
}

async fn get_account(client: &Client, public_key: PublicKey) -> Result<Report> {
    let StateAtHeight { height, value } = client.get_account(public_key).await?;
    let Some(Account { balance_cents, roles }) = value else {
        return Err(describe_history_error(LookupError::UnknownAccount {
            account: public_key,
            height,
        }));
    };
    let mut report = Report::new("", json!({}));
    report.add_field("Account", public_key.to_address(), "public_key", public_key);
    report.add_field("Balance", format_amount(balance_cents), "balance_cents", balance_cents);
    report.add_field("Roles", format_roles(roles), "roles", roles);
    if let Some(profile) = client.get_account_profile(public_key).await?.value {
        report.add_field("Name", format_text(&profile.name), "name", &profile.name);
        report.add_field(
            "State",
            if profile.is_frozen { "FROZEN" } else { "active" },
            "is_frozen",
            profile.is_frozen,
        );
        if let Some(recovery) = profile.pending_recovery {
            let text = format!(
                "to {} at {}",
                recovery.public_key.to_address(),
                format_time(recovery.effective_ms)
            );
            report.add_field("Recovery", text, "pending_recovery", recovery);
        }
        let threshold = format!("{} of {} owner keys", profile.threshold, profile.count_owners());
        report.add_field("Threshold", threshold, "threshold", profile.threshold);
        report
            .text
            .extend(profile.keys.iter().map(|key| format_field("Key", format_account_key(key))));
        report.json["keys"] = json!(profile.keys);
    }
    match client.get_account_limits(public_key).await {
        Err(LookupError::RulesVersionTooLow(_)) => {}
        result => add_account_limits(&mut report, &result?.value.unwrap_or_default()),
    }
    report.add_field("As of block", height, "height", height);
    Ok(report)
}
