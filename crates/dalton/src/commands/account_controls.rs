//! The subcommands of `account` that act on the account of another.

use anyhow::Result;
use dalton_types::{Operation, PublicKey, Roles};

use crate::input::{parse_new_key, parse_public_key, parse_roles};
use crate::output::{Output, Report};
use crate::submission::SubmissionArguments;

#[derive(clap::Subcommand)]
pub enum Command {
    /// As an operator, stop all that an account sends but repayments, and revoke its bids
    Freeze(Target),
    /// As an operator, let a frozen account send again
    Unfreeze {
        /// Cancel a pending recovery, so that the account keeps its old keys
        #[arg(long)]
        cancel_recovery: bool,
        #[command(flatten)]
        target: Target,
    },
    /// With the role recovery, replace all keys of a frozen account after the chain's delay
    Recover {
        #[command(flatten)]
        target: Target,
        /// The new owner key: a dalton1... address, or a key file
        #[arg(value_name = "KEY", value_parser = parse_new_key, help_heading = None)]
        public_key: PublicKey,
    },
    /// As an operator, replace an account's roles
    SetRoles {
        /// none, or a list of operator, auctioneer, issuer and auditor; and recovery if it has that
        #[arg(long, value_parser = parse_roles)]
        roles: Roles,
        #[command(flatten)]
        target: Target,
    },
    /// As an operator, name an account
    SetName {
        #[command(flatten)]
        target: Target,
        /// Up to 256 bytes, such as a legal entity identifier
        #[arg(help_heading = None)]
        name: String,
    },
}

#[derive(clap::Args)]
pub struct Target {
    /// The account: an address, a public key, or its first key file
    #[arg(value_parser = parse_public_key)]
    id: PublicKey,
    #[command(flatten)]
    submission: SubmissionArguments,
}

impl Command {
    pub async fn run(self, output: Output) -> Result<Report> {
        let (operation, target) = match self {
            Self::Freeze(target) => (Operation::FreezeAccount { account: target.id }, target),
            Self::Unfreeze { target, cancel_recovery: cancels_recovery } => {
                (Operation::UnfreezeAccount { account: target.id, cancels_recovery }, target)
            }
            Self::Recover { target, public_key } => {
                (Operation::RecoverAccount { account: target.id, public_key }, target)
            }
            Self::SetRoles { target, roles } => {
                (Operation::SetRoles { account: target.id, roles }, target)
            }
            Self::SetName { target, name } => {
                (Operation::SetAccountName { account: target.id, name }, target)
            }
        };
        target.submission.submit_operation(output, |_| operation).await
    }
}
