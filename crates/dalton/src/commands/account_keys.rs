//! The subcommands of `account` with which owners change their keys.

use anyhow::{Result, ensure};
use dalton_types::{AccountKey, Operation, PublicKey, Scopes, Signer};

use crate::input::amount::parse_amount;
use crate::input::{parse_new_key, parse_public_key, parse_usable_key};
use crate::output::{ExitStatus, Output, Report};
use crate::submission::SubmissionArguments;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Add an owner key or, with --scope, a key that acts alone within its scopes
    AddKey {
        /// A dalton1... address, or a key file
        #[arg(value_name = "KEY", value_parser = parse_new_key)]
        public_key: PublicKey,
        #[command(flatten)]
        scopes: ScopeArguments,
        #[command(flatten)]
        submission: SubmissionArguments,
    },
    /// Remove a key, and withdraw its bids in open auctions
    RemoveKey {
        /// An address, a public key, or a key file
        #[arg(value_name = "KEY", value_parser = parse_public_key)]
        public_key: PublicKey,
        #[command(flatten)]
        submission: SubmissionArguments,
    },
    /// Replace a key by one with the same scopes, and withdraw its bids in open auctions
    RotateKey {
        /// The new key: a dalton1... address, or a key file
        #[arg(value_name = "KEY", value_parser = parse_new_key)]
        new_key: PublicKey,
        /// The key to replace [default: that of --key]
        #[arg(long, value_name = "KEY", value_parser = parse_public_key)]
        old_key: Option<PublicKey>,
        #[command(flatten)]
        submission: SubmissionArguments,
    },
    /// Set how many owner keys must approve an operation
    SetThreshold {
        /// From 1 to the number of owner keys
        #[arg(value_name = "N")]
        threshold: u8,
        #[command(flatten)]
        submission: SubmissionArguments,
    },
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Scope {
    Bid,
    Transfer,
    Repay,
    Auction,
    Read,
}

#[derive(clap::Args)]
pub struct ScopeArguments {
    /// What the key may do alone, with commas between them
    #[arg(long, value_delimiter = ',', ignore_case = true)]
    scope: Vec<Scope>,
    /// The most that the scope transfer moves per UTC day
    #[arg(long, value_name = "AMOUNT", value_parser = parse_amount)]
    daily_limit: Option<u64>,
    /// The only accounts with which it may bid, hold auctions or transfer; repeat for each
    #[arg(long, value_name = "ID", value_parser = parse_usable_key, requires = "scope")]
    counterparty: Vec<PublicKey>,
}

impl ScopeArguments {
    fn into_scopes(self) -> Result<Option<Scopes>> {
        let has_scope = |scope| self.scope.contains(&scope);
        ensure!(
            has_scope(Scope::Transfer) == self.daily_limit.is_some(),
            ExitStatus::Usage.create_error("--scope transfer and --daily-limit need each other")
        );
        let scopes = Scopes {
            bid: has_scope(Scope::Bid),
            auction: has_scope(Scope::Auction),
            repay: has_scope(Scope::Repay),
            read: has_scope(Scope::Read),
            daily_transfer_limit_cents: self.daily_limit,
            counterparties: self.counterparty,
        };
        Ok((!self.scope.is_empty()).then_some(scopes))
    }
}

impl Command {
    pub async fn run(self, output: Output) -> Result<Report> {
        let (operation, submission) = match self {
            Self::AddKey { public_key, scopes, submission } => {
                let key = AccountKey { public_key, scopes: scopes.into_scopes()? };
                (Operation::AddKey { key }, submission)
            }
            Self::RemoveKey { public_key, submission } => {
                (Operation::RemoveKey { public_key }, submission)
            }
            Self::SetThreshold { threshold, submission } => {
                (Operation::SetThreshold { threshold }, submission)
            }
            Self::RotateKey { new_key, old_key, submission } => {
                let mut session = submission.open_session(output)?;
                let old_key = old_key.unwrap_or(session.key.get_public_key());
                return session.submit_operation(Operation::RotateKey { old_key, new_key }).await;
            }
        };
        submission.submit_operation(output, |_| operation).await
    }
}
