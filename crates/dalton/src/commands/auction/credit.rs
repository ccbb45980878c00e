use std::collections::HashSet;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use dalton_types::{CreditLimit, MAX_CREDIT_LIMITS_PER_TRANSACTION, Operation, PublicKey};

use crate::input::amount::parse_amount;
use crate::input::columns::{Column, ColumnKind};
use crate::input::notes::NoteArguments;
use crate::input::parse_new_key;
use crate::input::records::parse_records;
use crate::input::text::read_table_text;
use crate::output::{Output, Report};
use crate::submission::SubmissionArguments;

/// Leaves room in the transaction for an approval by each of an account's 16 keys.
const MAX_CREDIT_LIMITS_PER_PROPOSAL: usize = 360;
const COLUMNS: [Column; 2] = [
    Column::new_required(&["public_key"], ColumnKind::Identifier),
    Column::new_required(&["limit"], ColumnKind::Amount),
];

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("limits").required(true).args(["limit", "limits_file"]))]
pub struct Arguments {
    /// Any number; `auction create --bidder-list` refers to it
    #[arg(long, value_name = "NUMBER")]
    bidder_list: u32,
    /// A bidder and its limit on outstanding principal; 0 makes it ineligible. Repeat for each
    #[arg(long, value_name = "ACCOUNT:AMOUNT", value_parser = parse_limit)]
    limit: Vec<CreditLimit>,
    /// A CSV file with the columns public_key and limit
    #[arg(long, value_name = "FILE")]
    limits_file: Option<PathBuf>,
    #[command(flatten)]
    notes: NoteArguments,
    #[command(flatten)]
    submission: SubmissionArguments,
}

/// `auction credit` sets limits, unless it has the subcommand.
pub enum Command {
    Set(Arguments),
    Show(Subcommand),
}

#[derive(clap::Subcommand)]
pub enum Subcommand {
    /// Show credit limits, the principal that uses them and the rest; a bidder sees only its own
    Show(super::credit_show::Arguments),
}

impl clap::Args for Command {
    fn augment_args(command: clap::Command) -> clap::Command {
        let command = <Subcommand as clap::Subcommand>::augment_subcommands(command);
        Arguments::augment_args(command).args_conflicts_with_subcommands(true)
    }

    fn augment_args_for_update(command: clap::Command) -> clap::Command {
        Self::augment_args(command)
    }
}

impl clap::FromArgMatches for Command {
    fn from_arg_matches(matches: &clap::ArgMatches) -> Result<Self, clap::Error> {
        match matches.subcommand() {
            Some(_) => Subcommand::from_arg_matches(matches).map(Self::Show),
            None => Arguments::from_arg_matches(matches).map(Self::Set),
        }
    }

    fn update_from_arg_matches(&mut self, matches: &clap::ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|command| *self = command)
    }
}

impl Command {
    pub async fn run(self, output: Output) -> Result<Report> {
        match self {
            Self::Set(arguments) => arguments.run(output).await,
            Self::Show(Subcommand::Show(arguments)) => arguments.run().await,
        }
    }
}

impl Arguments {
    async fn run(self, output: Output) -> Result<Report> {
        let Self { bidder_list, limit: mut limits, limits_file, notes, submission } = self;
        if let Some(path) = limits_file {
            let parse_row = |[bidder, limit]: [&str; 2]| {
                Ok(CreditLimit {
                    bidder: PublicKey::from_address(bidder).context("public_key")?,
                    limit_cents: parse_amount(limit)?,
                })
            };
            limits = read_table_text(&path)
                .and_then(|text| parse_records(output, &text, COLUMNS, notes, parse_row))
                .with_context(|| format!("limits file {}", path.display()))?;
            ensure!(!limits.is_empty(), "limits file {} has no rows", path.display());
        }
        let mut bidders = HashSet::new();
        for CreditLimit { bidder, .. } in &limits {
            ensure!(bidders.insert(bidder), "bidder {bidder} has more than one limit");
        }
        let mut session = submission.open_session(output)?;
        let chunk_length = match session.is_proposing() {
            true => MAX_CREDIT_LIMITS_PER_PROPOSAL,
            false => MAX_CREDIT_LIMITS_PER_TRANSACTION,
        };
        let create_operation = |(index, limits): (usize, &[CreditLimit])| {
            let first_number = index * chunk_length + 1;
            let label = format!("limits {first_number} to {}", first_number + limits.len() - 1);
            (label, Operation::SetCreditLimits { bidder_list, limits: limits.to_vec() })
        };
        let chunks = limits.chunks(chunk_length).enumerate();
        session.submit_group(chunks.map(create_operation).collect()).await
    }
}

fn parse_limit(text: &str) -> Result<CreditLimit> {
    let (bidder, limit) = text.rsplit_once(':').context("expected ACCOUNT:AMOUNT")?;
    Ok(CreditLimit { bidder: parse_new_key(bidder)?, limit_cents: parse_amount(limit)? })
}
