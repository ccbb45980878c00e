use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use dalton_client::files;
use dalton_testnet::read_system_time_ms;
use dalton_types::{
    GENESIS_VERSION, Genesis, GenesisAccount, GenesisValidator, OperatorControls, Parameters,
    ShareAllocation, Stake, ValidatorIndex,
};
use serde_json::json;

use super::ceremony::{CeremonyArguments, ContributeArguments};
use crate::format::{format_amount, format_path, format_recovery_leaders, format_sealing};
use crate::input::amount::{parse_amount, parse_whole_number};
use crate::input::columns::{Column, ColumnKind, Substitutes};
use crate::input::notes::NoteArguments;
use crate::input::records::parse_records;
use crate::input::text::read_table_text;
use crate::input::{parse_new_key, parse_roles, parse_usable_key};
use crate::output::{Output, Report};

const ACCOUNT_COLUMNS: [Column; 3] = [
    Column::new_required(&["public_key"], ColumnKind::Identifier),
    Column::new_required(&["balance"], ColumnKind::Amount),
    Column::new_optional(&["roles"], ColumnKind::Identifier, Substitutes::Any),
];
const VALIDATOR_COLUMNS: [Column; 4] = [
    Column::new_required(&["public_key"], ColumnKind::Identifier),
    Column::new_required(&["stake"], ColumnKind::Amount),
    Column::new_optional(&["bond"], ColumnKind::Amount, Substitutes::Any),
    Column::new_optional(&["name"], ColumnKind::Text, Substitutes::Any),
];

#[derive(clap::Subcommand)]
pub enum Command {
    /// Write a genesis file, which every validator and client needs
    ///
    /// KEY is a dalton1... address or a key file, or for a validator also hexadecimal. A validator's
    /// index is its position in the list.
    Create(CreateArguments),
    /// Write one organization's signed public file for a genesis ceremony
    ///
    /// All organizations must give the same --chain-name, --block-interval-ms and --recovery-leaders.
    Contribute(ContributeArguments),
    /// Write the genesis file, and endpoints.json beside it, from all contributions
    ///
    /// The same contributions give the same files on every machine.
    Assemble(CeremonyArguments),
    /// Check that a genesis file is exactly what the contributions give
    Verify(CeremonyArguments),
}

#[derive(clap::Args)]
pub struct CreateArguments {
    /// A validator, with stake 1 and no bond by default; repeat for each
    #[arg(long, value_name = "KEY[:STAKE[:BOND]]", required_unless_present = "validators_file")]
    #[arg(value_parser = |text: &str| parse_validator(split_fields(text, ["", "1", "", ""])))]
    validator: Vec<GenesisValidator>,
    /// A CSV file with the columns public_key, stake, and optionally bond and name
    #[arg(long, value_name = "FILE", conflicts_with = "validator")]
    validators_file: Option<PathBuf>,
    /// The validators that lead first after an outage or a failed view, such as 0,3
    #[arg(long, value_name = "INDEXES", value_delimiter = ',')]
    recovery_leaders: Vec<u16>,
    #[command(flatten)]
    chain: ChainArguments,
    /// The genesis file to create; it must not exist
    #[arg(long, short, value_name = "FILE", default_value = "genesis.json")]
    output: PathBuf,
}

#[derive(clap::Args)]
pub struct ChainArguments {
    /// The chain's name
    #[arg(long, value_name = "NAME", default_value = "dalton")]
    pub chain_name: String,
    /// An account, such as KEY:25,000.00:operator+auctioneer; repeat for each
    #[arg(long, value_name = "KEY:BALANCE[:ROLES]")]
    #[arg(value_parser = |text: &str| parse_account(split_fields(text, [""; 3])))]
    account: Vec<GenesisAccount>,
    /// A CSV file with the columns public_key, balance, and optionally roles
    #[arg(long, value_name = "FILE")]
    accounts_file: Option<PathBuf>,
    /// The time between blocks, from 50 to 2000
    #[arg(long, value_name = "MS", default_value_t = Parameters::new(1).block_interval_ms)]
    pub block_interval_ms: u64,
    /// The time from `account recover` to the replacement of the keys
    #[arg(long, value_name = "MS", default_value_t = OperatorControls::default().recovery_delay_ms)]
    recovery_delay_ms: u64,
    #[command(flatten)]
    notes: NoteArguments,
}

impl ChainArguments {
    pub fn get_operator_controls(&self) -> OperatorControls {
        OperatorControls { recovery_delay_ms: self.recovery_delay_ms }
    }

    pub fn load_accounts(&self, output: Output) -> Result<Vec<GenesisAccount>> {
        let mut accounts = self.account.clone();
        if let Some(path) = &self.accounts_file {
            accounts.extend(load_records(
                output,
                path,
                ACCOUNT_COLUMNS,
                self.notes,
                parse_account,
            )?);
        }
        Ok(accounts)
    }
}

impl Command {
    pub fn run(self, output: Output) -> Result<Report> {
        match self {
            Self::Create(arguments) => create_genesis(arguments, output),
            Self::Contribute(arguments) => arguments.run(output),
            Self::Assemble(arguments) => arguments.assemble_files(),
            Self::Verify(arguments) => arguments.verify_files(),
        }
    }
}

fn create_genesis(arguments: CreateArguments, output: Output) -> Result<Report> {
    let (mut validators, accounts) = (arguments.validator, arguments.chain.load_accounts(output)?);
    if let Some(path) = &arguments.validators_file {
        validators =
            load_records(output, path, VALIDATOR_COLUMNS, arguments.chain.notes, parse_validator)?;
    }
    for (index, validator) in validators.iter_mut().enumerate() {
        if validator.name.is_empty() {
            validator.name = format!("validator-{index}");
        }
    }
    let block_interval_ms = arguments.chain.block_interval_ms;
    let recovery_leaders = arguments.recovery_leaders.into_iter().map(ValidatorIndex).collect();
    let operator_controls = Some(arguments.chain.get_operator_controls());
    let genesis = Genesis {
        checkpoint: Vec::new(),
        version: GENESIS_VERSION,
        chain_name: arguments.chain.chain_name,
        time_ms: read_system_time_ms(),
        parameters: Parameters {
            block_interval_ms,
            recovery_leaders,
            operator_controls,
            ..Parameters::new(validators.len())
        },
        validators,
        accounts,
        account_table: None,
    };
    check_sealing_tolerance(&genesis)?;
    files::save_genesis(&arguments.output, &genesis)?;
    describe_genesis(&arguments.output, &genesis)
}

/// Applies only to a new chain, so that an existing one keeps running.
pub fn check_sealing_tolerance(genesis: &Genesis) -> Result<()> {
    Ok(ShareAllocation::check_tolerance(&genesis.create_context()?.validators, usize::MAX)?)
}

pub fn describe_genesis(path: &Path, genesis: &Genesis) -> Result<Report> {
    let context = genesis.create_context()?;
    let (path, chain_id) = (format_path(path), context.chain_id);
    let (validator_count, account_count) = (genesis.validators.len(), genesis.accounts.len());
    let total_stake = context.validators.get_total_stake();
    let total_cents: u64 = genesis.accounts.iter().map(|account| account.balance_cents).sum();
    let mut report = Report::new("", json!({}));
    report.add_field("Genesis file", &path, "genesis_file", &path);
    report.add_field("Chain id", chain_id, "chain_id", chain_id);
    report.add_field("Validators", validator_count, "validator_count", validator_count);
    report.add_field("Total stake", total_stake, "total_stake", total_stake);
    let tolerated = ShareAllocation::new(&context.validators).tolerated_stake;
    report.add_field(
        "Sealing",
        format_sealing(&context.validators),
        "sealing_tolerated_stake",
        tolerated,
    );
    let leaders = &genesis.parameters.recovery_leaders;
    report.add_field("Recovery", format_recovery_leaders(leaders), "recovery_leaders", leaders);
    report.add_field("Accounts", account_count, "account_count", account_count);
    let total = format_amount(total_cents);
    report.add_field("Total balance", total, "total_balance_cents", total_cents);
    if genesis.account_table.is_none()
        && !genesis.accounts.iter().any(|account| account.roles.operator)
    {
        let warning = "no account has the role operator, so this chain can never register an \
                       account, add an archive or change its validators";
        report.add_field("WARNING", warning, "warning", warning);
    }
    Ok(report)
}

fn load_records<T, const COUNT: usize>(
    output: Output,
    path: &Path,
    columns: [Column; COUNT],
    notes: NoteArguments,
    parse_record: fn([&str; COUNT]) -> Result<T>,
) -> Result<Vec<T>> {
    let records = read_table_text(path)
        .and_then(|text| parse_records(output, &text, columns, notes, parse_record));
    records.with_context(|| format!("table file {}", path.display()))
}

/// Replaces the first of `defaults` with up to three colon-separated fields.
fn split_fields<'a, const COUNT: usize>(
    text: &'a str,
    defaults: [&'a str; COUNT],
) -> [&'a str; COUNT] {
    let mut fields = text.splitn(3, ':');
    defaults.map(|default| fields.next().unwrap_or(default))
}

fn parse_validator([public_key, stake, bond, name]: [&str; 4]) -> Result<GenesisValidator> {
    Ok(GenesisValidator {
        name: name.to_owned(),
        public_key: parse_usable_key(public_key)?,
        stake: Stake(parse_whole_number(stake)?),
        bond_cents: if bond.is_empty() { 0 } else { parse_amount(bond)? },
    })
}

fn parse_account([public_key, balance, roles]: [&str; 3]) -> Result<GenesisAccount> {
    Ok(GenesisAccount {
        public_key: parse_new_key(public_key)?,
        balance_cents: parse_amount(balance)?,
        roles: parse_roles(roles)?,
    })
}
