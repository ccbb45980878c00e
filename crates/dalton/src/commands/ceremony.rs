//! `genesis contribute`, `assemble` and `verify`.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use dalton_client::ceremony::{CeremonyError, Contribution, ContributionFile, assemble_genesis};
use dalton_client::{Endpoint, files};
use dalton_testnet::read_system_time_ms;
use dalton_types::{Genesis, GenesisValidator, Signer, Stake, ValidatorAddresses, ValidatorIndex};
use serde_json::json;

use super::genesis::{ChainArguments, describe_genesis};
use crate::format::{format_amount, format_path, format_roles, format_text, format_time};
use crate::input::amount::{parse_amount, parse_whole_number};
use crate::output::{Output, Report, format_field};

/// A chain commits nothing before its genesis time, which is that of its latest contribution.
const MAX_CLOCK_LEAD_MS: u64 = 60_000;

#[derive(clap::Args)]
pub struct ContributeArguments {
    /// The organization's name; validator indexes follow the order of names
    #[arg(long)]
    name: String,
    /// The validator's key file, which signs the contribution and stays private
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// The validator's voting weight
    #[arg(long, default_value = "1", value_parser = parse_whole_number)]
    stake: u64,
    /// The deposit from which penalties are deducted
    #[arg(long, value_name = "AMOUNT", default_value = "0", value_parser = parse_amount)]
    bond: u64,
    /// Where other validators reach this one
    #[arg(long, value_name = "HOST:PORT")]
    peer_address: String,
    /// Where clients reach this validator
    #[arg(long, value_name = "HOST:PORT")]
    client_address: String,
    /// The organizations whose validators lead first after an outage or a failed view
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    recovery_leaders: Vec<String>,
    #[command(flatten)]
    chain: ChainArguments,
    /// The public file to create; it must not exist
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
}

#[derive(clap::Args)]
pub struct CeremonyArguments {
    /// The contribution files of all organizations, in any order
    #[arg(value_name = "CONTRIBUTIONS", required = true)]
    contributions: Vec<PathBuf>,
    /// The genesis file
    #[arg(long, value_name = "FILE", default_value = "genesis.json")]
    genesis: PathBuf,
}

impl ContributeArguments {
    pub fn run(self, output: Output) -> Result<Report> {
        let key = files::load_private_key(&self.key)?;
        let public_key = key.get_public_key();
        let (stake, bond_cents) = (Stake(self.stake), self.bond);
        let contribution = Contribution {
            accounts: self.chain.load_accounts(output)?,
            operator_controls: Some(self.chain.get_operator_controls()),
            chain_name: self.chain.chain_name,
            block_interval_ms: self.chain.block_interval_ms,
            created_ms: read_system_time_ms(),
            validator: GenesisValidator { name: self.name, public_key, stake, bond_cents },
            addresses: ValidatorAddresses { peer: self.peer_address, client: self.client_address },
            recovery_leaders: self.recovery_leaders,
        };
        let file = ContributionFile::sign(&key, contribution);
        // The others should not be the first to find a mistake.
        match assemble_genesis(vec![file.clone()]) {
            Ok(_) | Err(CeremonyError::UnknownRecoveryLeader(_)) => {}
            Err(error) => return Err(error.into()),
        }
        file.save(&self.output)?;
        let (mut report, path) = (Report::new("", json!({})), format_path(&self.output));
        report.add_field("Contribution", &path, "contribution_file", &path);
        report.add_field("Public key", public_key, "public_key", public_key);
        report.text +=
            "\nNext: exchange contribution files, and run `dalton genesis assemble` on all";
        Ok(report)
    }
}

impl CeremonyArguments {
    pub fn assemble_files(self) -> Result<Report> {
        let (genesis, contributions) = load_contributions(&self.contributions)?;
        let endpoints_file = self.genesis.with_file_name("endpoints.json");
        ensure!(
            !endpoints_file.exists(),
            "{} already exists; to assemble again, remove it and the genesis file",
            endpoints_file.display()
        );
        super::genesis::check_sealing_tolerance(&genesis)?;
        files::save_genesis(&self.genesis, &genesis)?;
        let endpoints = list_addresses(&contributions, |addresses| &addresses.client);
        files::save_endpoints(&endpoints_file, &endpoints)?;
        describe_ceremony(&self.genesis, &genesis, &contributions)
    }

    pub fn verify_files(self) -> Result<Report> {
        let (genesis, contributions) = verify_genesis(&self.genesis, &self.contributions)?;
        describe_ceremony(&self.genesis, &genesis, &contributions)
    }
}

/// Fails unless the genesis file is exactly what the contribution files in `paths` give.
pub fn verify_genesis(
    genesis_file: &Path,
    paths: &[PathBuf],
) -> Result<(Genesis, Vec<Contribution>)> {
    let (genesis, contributions) = load_contributions(paths)?;
    let found = files::load_genesis(genesis_file)?.1.chain_id;
    let expected = genesis.create_context()?.chain_id;
    ensure!(
        found == expected,
        "{} has chain id {found}, but these {} contributions give {expected}",
        genesis_file.display(),
        paths.len()
    );
    Ok((genesis, contributions))
}

pub fn list_addresses(
    contributions: &[Contribution],
    select_address: fn(&ValidatorAddresses) -> &String,
) -> Vec<Endpoint> {
    let create_endpoint = |(index, entry): (_, &Contribution)| Endpoint {
        validator: ValidatorIndex(index),
        address: select_address(&entry.addresses).clone(),
    };
    (0..).zip(contributions).map(create_endpoint).collect()
}

fn load_contributions(paths: &[PathBuf]) -> Result<(Genesis, Vec<Contribution>)> {
    let files = paths.iter().map(|path| ContributionFile::load(path)).collect::<Result<_, _>>()?;
    let (genesis, contributions) = assemble_genesis(files)?;
    for Contribution { created_ms, validator, .. } in &contributions {
        ensure!(
            *created_ms <= read_system_time_ms().add_ms(MAX_CLOCK_LEAD_MS),
            "the contribution of {:?} is dated {}, in the future; check that clock and this one",
            validator.name,
            format_time(*created_ms)
        );
    }
    Ok((genesis, contributions))
}

fn describe_ceremony(
    path: &Path,
    genesis: &Genesis,
    contributions: &[Contribution],
) -> Result<Report> {
    let mut text = String::new();
    for (index, Contribution { validator, addresses, accounts, .. }) in
        contributions.iter().enumerate()
    {
        let (GenesisValidator { name, stake, .. }, bond) =
            (validator, format_amount(validator.bond_cents));
        text += &format_field(
            &format!("Validator {index}"),
            format!("{}, stake {stake}, bond {bond}", format_text(name)),
        );
        text += &format_field("  Key", validator.public_key);
        text += &format_field(
            "  Addresses",
            format!("peers {}, clients {}", addresses.peer, addresses.client),
        );
        for account in accounts {
            let (balance, roles) =
                (format_amount(account.balance_cents), format_roles(account.roles));
            text += &format_field(
                "  Account",
                format!("{}, {balance}, roles: {roles}", account.public_key),
            );
        }
    }
    let mut report = describe_genesis(path, genesis)?;
    report.text = format!(
        "{text}\n{}\nCompare the chain id with every other organization, over a channel that you trust.",
        report.text
    );
    report.json["contributions"] = json!(contributions);
    Ok(report)
}
