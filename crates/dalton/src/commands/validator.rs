use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use dalton_client::Client;
use dalton_client::files::{self, PROPOSAL_FILE_VERSION, ProposalFile};
use dalton_types::{
    Approval, Capacity, ChainContext, ConfigurationChain, ConfigurationChange, ConfigurationUpdate,
    MAX_CHANGES_PER_UPDATE, Operation, OperatorControls, Release, ReplicationStatus,
    ShareAllocation, Signer, Stake, Timestamp, UpgradeState, ValidatorAddresses, ValidatorEntry,
    ValidatorIndex, ValidatorState,
};
use serde_json::json;

use super::update_check::check_update;
use crate::connection::{ConnectionArguments, load_newest_checkpoint};
use crate::format::{
    format_capacity, format_changes, format_path, format_recovery_leaders, format_sealing,
    format_text,
};
use crate::input::amount::parse_amount;
use crate::input::{parse_public_key, parse_usable_key};
use crate::output::{ExitStatus, Output, Report, format_field};
use crate::submission::SubmissionArguments;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the verified validator set and parameters, and what each validator claims of itself
    List(ConnectionArguments),
    /// Write a proposal file with changes that apply together, for validators to approve
    Propose {
        /// The proposal file to create; it must not exist
        #[arg(long, short, value_name = "FILE")]
        output: PathBuf,
        #[command(flatten)]
        changes: ChangeArguments,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
    /// Show what a proposal changes and, with --key, sign it; needs no connection
    Approve {
        /// The proposal file
        proposal: PathBuf,
        /// The chain's genesis file, from a source that you trust
        #[arg(long, value_name = "FILE", env = "DALTON_GENESIS")]
        genesis: PathBuf,
        /// The validator's key file
        #[arg(long, value_name = "FILE", requires = "output")]
        key: Option<PathBuf>,
        /// The approval file to create; it must not exist
        #[arg(long, short, value_name = "FILE", requires = "key")]
        output: Option<PathBuf>,
    },
    /// Submit a proposal, as an operator, with approvals from more than two thirds of the stake
    Submit {
        /// The proposal file
        proposal: PathBuf,
        /// The approval files
        #[arg(required = true)]
        approvals: Vec<PathBuf>,
        /// Submit even if no quorum is reachable, a validator has not staged, or a removed node may hold the last copies of blocks
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        submission: SubmissionArguments,
    },
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
#[command(next_help_heading = "Changes")]
pub struct ChangeArguments {
    /// Add a standby with stake 0, whose bond the submitting operator pays
    #[arg(long, num_args = 4, value_names = ["KEY", "PEER_ADDRESS", "CLIENT_ADDRESS", "BOND"])]
    add: Vec<String>,
    /// Remove a validator, and pay its bond to an account
    #[arg(long, num_args = 2, value_names = ["INDEX", "ACCOUNT"])]
    remove: Vec<String>,
    /// Set a validator's stake; 0 makes it a standby
    #[arg(long, num_args = 2, value_names = ["INDEX", "STAKE"])]
    set_stake: Vec<String>,
    /// Replace a validator's public key
    #[arg(long, num_args = 2, value_names = ["INDEX", "KEY"])]
    rotate_key: Vec<String>,
    /// Set the HOST:PORT addresses at which peers and clients reach a validator
    #[arg(long, num_args = 3, value_names = ["INDEX", "PEER_ADDRESS", "CLIENT_ADDRESS"])]
    set_addresses: Vec<String>,
    /// Set the distance between regular closes, from 50 to 500
    #[arg(long, value_name = "MILLISECONDS")]
    block_interval_ms: Option<u64>,
    /// Set the transaction bytes per second of all validators together
    #[arg(long, num_args = 2, value_names = ["SUSTAINED", "BURST"])]
    capacity: Vec<u64>,
    /// Set the validators that lead first after an outage or a failed view, such as 0,3; without a
    /// value, clear the list
    #[arg(long, num_args = 0..=1, value_name = "INDEXES", value_delimiter = ',')]
    recovery_leaders: Option<Vec<u16>>,
    /// Let operators freeze accounts, set roles and halt the market, and set the delay of
    /// `account recover` [default: a day]
    #[arg(long, value_name = "RECOVERY_DELAY_MS")]
    operator_controls: Option<Option<u64>>,
    /// Give an account the role recovery, with which it can replace a frozen account's keys
    #[arg(long, value_name = "ACCOUNT")]
    grant_recovery: Vec<String>,
    /// Take the role recovery from an account
    #[arg(long, value_name = "ACCOUNT")]
    revoke_recovery: Vec<String>,
    /// Register an archive node, or change the HOST:PORT at which clients reach it
    #[arg(long, num_args = 2, value_names = ["KEY", "CLIENT_ADDRESS"])]
    set_archive: Vec<String>,
    /// Remove an archive node, whose confirmations then no longer count
    #[arg(long, value_name = "KEY")]
    remove_archive: Vec<String>,
    /// Switch every node to this release, which validators have staged with `node stage`
    #[arg(long, value_name = "VERSION")]
    release: Option<Release>,
}

impl Command {
    pub async fn run(self, output: Output) -> Result<Report> {
        match self {
            Self::List(connection) => list_validators(&connection).await,
            Self::Propose { output: path, changes, connection } => {
                let changes = changes.parse_changes()?;
                let chain = connection.create_client()?.get_current_configurations().await?;
                let context = chain.get_latest();
                let update =
                    ConfigurationUpdate { configuration_hash: context.configuration_hash, changes };
                let mut report = describe_update(context, &update)?;
                let configurations = chain.get_proofs().clone();
                files::save_proposal(
                    &path,
                    &ProposalFile { version: PROPOSAL_FILE_VERSION, update, configurations },
                )?;
                report.add_field("Proposal", path.display(), "proposal_file", format_path(&path));
                Ok(report)
            }
            Self::Approve { proposal, genesis, key, output: approval_path } => {
                let (context, update) = load_proposal(&proposal, &genesis)?;
                let (_, checkpoint) = load_newest_checkpoint(&genesis)?;
                let latest_number = checkpoint.get_checkpoint_proofs().len() as u64;
                let number = context.configuration_number;
                ensure!(
                    number >= latest_number,
                    "proposal {} is void: it changes configuration {number}, but the chain has reached \
                     configuration {latest_number}; run `dalton validator propose` again",
                    proposal.display()
                );
                let mut report = describe_update(&context, &update)?;
                let Some((key_path, path)) = key.zip(approval_path) else {
                    report.text += "\nNothing is signed. To sign it, add --key and --output.";
                    return Ok(report);
                };
                let key = files::load_private_key(&key_path)?;
                let validator =
                    context.validators.find_index(&key.get_public_key()).with_context(|| {
                        let number = context.configuration_number;
                        format!(
                            "{} is not the key of a validator in configuration {number}",
                            key_path.display()
                        )
                    })?;
                let signature = context.sign_message(&key, &&update);
                files::save_approval(&path, Approval { validator, signature })?;
                report.add_field(
                    "Signed as",
                    format!("validator {validator}"),
                    "validator",
                    validator,
                );
                report.add_field("Approval", path.display(), "approval_file", format_path(&path));
                Ok(report)
            }
            Self::Submit { proposal, approvals, force, submission } => {
                let (context, update) = load_proposal(&proposal, &submission.connection.genesis)?;
                let approvals = load_approvals(&approvals, &context, &update)?;
                let mut session = submission.open_session(output)?;
                let client = session.client.clone();
                let check = async { anyhow::Ok(check_update(&client, &update, force).await) };
                session.run_lookup(check).await??;
                session.submit_operation(Operation::UpdateConfiguration { update, approvals }).await
            }
        }
    }
}

impl ChangeArguments {
    fn parse_changes(&self) -> Result<Vec<ConfigurationChange>> {
        use ConfigurationChange::*;
        let parse_index = |text: &str| {
            text.parse()
                .map(ValidatorIndex)
                .with_context(|| format!("invalid validator index {text:?}"))
        };
        let create_addresses = |peer: &String, client: &String| ValidatorAddresses {
            peer: peer.clone(),
            client: client.clone(),
        };
        let mut changes = Vec::new();
        for [key, peer, client, bond] in self.add.as_chunks().0 {
            let (public_key, addresses) =
                (parse_usable_key(key)?, Some(create_addresses(peer, client)));
            let validator = ValidatorEntry { public_key, stake: Stake(0), addresses };
            changes.push(AddValidator { validator, bond_cents: parse_amount(bond)? });
        }
        for [index, account] in self.remove.as_chunks().0 {
            changes.push(RemoveValidator {
                index: parse_index(index)?,
                bond_recipient: parse_usable_key(account)?,
            });
        }
        for [index, stake] in self.set_stake.as_chunks().0 {
            let stake = stake.parse().with_context(|| format!("invalid stake {stake:?}"))?;
            changes.push(SetStake { index: parse_index(index)?, stake: Stake(stake) });
        }
        for [index, key] in self.rotate_key.as_chunks().0 {
            changes
                .push(RotateKey { index: parse_index(index)?, public_key: parse_usable_key(key)? });
        }
        for [index, peer, client] in self.set_addresses.as_chunks().0 {
            changes.push(SetAddresses {
                index: parse_index(index)?,
                addresses: create_addresses(peer, client),
            });
        }
        changes.extend(
            self.block_interval_ms.map(|block_interval_ms| SetBlockInterval { block_interval_ms }),
        );
        for &[sustained_bytes_per_s, burst_bytes_per_s] in self.capacity.as_chunks().0 {
            changes.push(SetCapacity {
                capacity: Capacity { sustained_bytes_per_s, burst_bytes_per_s },
            });
        }
        changes.extend(self.recovery_leaders.iter().map(|indexes| SetRecoveryLeaders {
            indexes: indexes.iter().copied().map(ValidatorIndex).collect(),
        }));
        if let Some(delay_ms) = self.operator_controls {
            let controls = delay_ms.map(|recovery_delay_ms| OperatorControls { recovery_delay_ms });
            changes.push(SetOperatorControls { controls: controls.unwrap_or_default() });
        }
        for (accounts, is_granted) in [(&self.grant_recovery, true), (&self.revoke_recovery, false)]
        {
            for account in accounts {
                changes.push(SetRecoveryRole { account: parse_public_key(account)?, is_granted });
            }
        }
        for key in &self.remove_archive {
            changes.push(RemoveArchive { public_key: parse_public_key(key)? });
        }
        for [key, address] in self.set_archive.as_chunks().0 {
            changes
                .push(SetArchive { public_key: parse_usable_key(key)?, address: address.clone() });
        }
        changes.extend(self.release.map(|release| ScheduleRelease { release }));
        Ok(changes)
    }
}

/// Returns a valid update, and the configuration that it changes as proven from genesis.
fn load_proposal(
    path: &Path,
    genesis_file: &Path,
) -> Result<(Arc<ChainContext>, ConfigurationUpdate)> {
    let mut chain = ConfigurationChain::new(Arc::new(load_newest_checkpoint(genesis_file)?.1));
    let ProposalFile { update, configurations, .. } = files::load_proposal(path)?;
    let describe_error = || {
        format!(
            "proposal {} is invalid for the chain of {}",
            path.display(),
            genesis_file.display()
        )
    };
    chain.append_proofs(&configurations).with_context(describe_error)?;
    chain.get_latest().apply_update(&update).with_context(describe_error)?;
    Ok((chain.get_latest().clone(), update))
}

/// Returns a quorum of approvals in ascending order of validator.
fn load_approvals(
    paths: &[PathBuf],
    context: &ChainContext,
    update: &ConfigurationUpdate,
) -> Result<Vec<Approval>> {
    let mut approvals = BTreeMap::new();
    for path in paths {
        let approval = files::load_approval(path)?;
        ensure!(
            context.verify_message(approval.validator, &update, approval.signature),
            "approval {} is not validator {}'s signature of this proposal",
            path.display(),
            approval.validator
        );
        approvals.insert(approval.validator, approval);
    }
    let approvals: Vec<_> = approvals.into_values().collect();
    context.verify_approvals(update, &approvals).context("more approvals are needed")?;
    Ok(approvals)
}

fn describe_update(context: &ChainContext, update: &ConfigurationUpdate) -> Result<Report> {
    let next = context.apply_update(update).context("the changes are invalid")?;
    if !ShareAllocation::permits_update(&context.validators, &next.validators) {
        let spare_count = MAX_CHANGES_PER_UPDATE.saturating_sub(update.changes.len());
        // A suggestion for a stake that the update sets needs no further change.
        ShareAllocation::check_tolerance(&next.validators, spare_count.max(update.changes.len()))?;
    }
    let text = [
        format_field("Chain", context.chain_id),
        format_field("Applies to", format!("configuration {} only", context.configuration_number)),
        format_changes(&update.changes),
        format_field("Needs", format!("approvals from stake {}", format_quorum(context))),
        "\nThe result:\n".to_owned(),
        format_configuration(&next, |_| String::new()),
        "\n".to_owned(),
    ];
    let tolerated = ShareAllocation::new(&next.validators).tolerated_stake;
    let fields = json!({ "update": update, "result": next.get_configuration(), "sealing_tolerated_stake": tolerated });
    Ok(Report::new(text.concat(), fields))
}

async fn list_validators(connection: &ConnectionArguments) -> Result<Report> {
    let (genesis, _) = files::load_genesis(&connection.genesis)?;
    let client = connection.create_client()?;
    let mut upgrade = UpgradeState::default();
    let fetch_state = async {
        client.get_current_configurations().await?;
        // A status names only the configuration's number, which a chain recovery can have reused.
        client.get_block(None, false).await?;
        client.get_upgrade_state().await.map(|state| upgrade = state)
    };
    let confirmation = tokio::select! {
        result = fetch_state => result.map_err(anyhow::Error::from),
        () = wait_for_halt(&client) => Err(anyhow!("a quorum needs validators that are rejoining")),
    };
    let context = client.get_known_configurations().get_latest().clone();
    let statuses = fetch_statuses(&client, &context).await;
    let failure = match confirmation {
        Err(error) if statuses.values().all(Option::is_none) => return Err(error),
        result => result.err(),
    };
    let get_state_name = |replication: &Option<ReplicationStatus>| {
        replication.as_ref().map_or("unreachable", |replication| replication.get_state().get_name())
    };
    let states: BTreeMap<_, _> =
        statuses.iter().map(|(&index, replication)| (index, get_state_name(replication))).collect();
    let staged: BTreeMap<_, _> = (upgrade.staged.iter())
        .filter_map(|it| Some((context.validators.find_index(&it.public_key)?, it.release)))
        .collect();
    // Only the genesis file has names, and an index can change hands.
    let format_state = |index| {
        let has_index = |key| context.validators.find_index(key) == Some(index);
        let founder = genesis.validators.iter().find(|founder| has_index(&founder.public_key));
        let name = founder.map(|founder| format!(" ({})", format_text(&founder.name)));
        let release = staged.get(&index).map(|release| format!(", staged {release}"));
        format!(", {}{}{}", states[&index], name.unwrap_or_default(), release.unwrap_or_default())
    };
    let text = format_configuration(&context, format_state) + &format_upgrade(&context, &upgrade);
    let fields = json!({
        "configuration": context.get_configuration(),
        "states": states,
        "staged": staged,
        "scheduled": upgrade.scheduled,
    });
    let mut report = Report::new(text, fields);
    let is_ready = failure.is_none()
        && statuses
            .values()
            .all(|replication| replication.as_ref().is_some_and(|it| it.status.is_ready()));
    let answer = if is_ready { "yes" } else { "no; take no further validator down" };
    report.add_field("All ready", answer, "is_ready", is_ready);
    if let Some(error) = failure {
        let message = format!("this may not be the latest configuration: {error:#}");
        report.status = ExitStatus::Failure;
        let fields = json!({ "kind": report.status, "message": message });
        report.add_field("Error", &message, "error", fields);
    }
    Ok(report)
}

/// Returns once too few validators have their logs to commit the `Rejoin` of the others.
async fn wait_for_halt(client: &Client) {
    const POLL_INTERVAL: Duration = Duration::from_secs(1);
    loop {
        tokio::time::sleep(POLL_INTERVAL).await;
        let context = client.get_known_configurations().get_latest().clone();
        let mut statuses = fetch_statuses(client, &context).await;
        statuses.retain(|_, replication| {
            replication.as_ref().is_none_or(|it| it.get_state() != ValidatorState::Rejoining)
        });
        let validators = &context.validators;
        if validators.sum_stake(statuses.into_keys()) < validators.get_quorum_stake() {
            return;
        }
    }
}

/// An unreachable validator has `None`.
pub(super) async fn fetch_statuses(
    client: &Client,
    context: &ChainContext,
) -> BTreeMap<ValidatorIndex, Option<ReplicationStatus>> {
    let fetch_status = |(index, _)| {
        let client = client.clone();
        async move { (index, client.get_replication_status(index).await.ok()) }
    };
    let fetches: tokio::task::JoinSet<_> =
        context.validators.iter_entries().map(fetch_status).collect();
    fetches.join_all().await.into_iter().collect()
}

fn format_upgrade(context: &ChainContext, upgrade: &UpgradeState) -> String {
    let (validators, required) = (&context.validators, context.validators.get_upgrade_stake());
    let mut lines =
        Vec::from_iter(context.parameters.release.map(|it| format_field("Release", it)));
    for release in BTreeSet::from_iter(upgrade.staged.iter().map(|staged| staged.release)) {
        let stake = upgrade.sum_staged_stake(validators, release, Timestamp(0));
        let text = format!("release {release} by stake {stake}; a switch needs {required}");
        lines.push(format_field("Staged", text));
    }
    lines.extend(upgrade.scheduled.map(|it| {
        let time = crate::format::format_time(it.earliest_ms);
        format_field("Scheduled", format!("release {}, not before {time}", it.release))
    }));
    lines.concat()
}

fn format_quorum(context: &ChainContext) -> String {
    format!("{} of {}", context.validators.get_quorum_stake(), context.validators.get_total_stake())
}

fn format_configuration(
    context: &ChainContext,
    format_state: impl Fn(ValidatorIndex) -> String,
) -> String {
    let parameters = &context.parameters;
    let mut text = [
        format_field("Configuration", context.configuration_number),
        format_field("Interval", format!("{} ms", parameters.block_interval_ms)),
        format_field("Capacity", format_capacity(parameters.get_capacity())),
        format_field("Recovery", format_recovery_leaders(&parameters.recovery_leaders)),
        format_field("Controls", crate::format::format_controls(parameters.operator_controls)),
        format_field("Quorum", format!("stake {}", format_quorum(context))),
        format_field("Sealing", format_sealing(&context.validators)),
    ]
    .concat();
    for (index, ValidatorEntry { public_key, stake, addresses }) in
        context.validators.iter_entries()
    {
        let addresses = addresses.as_ref().map(|addresses| {
            format!(", peers at {}, clients at {}", addresses.peer, addresses.client)
        });
        let details = format!(
            "{public_key}, stake {stake}{}{}",
            addresses.unwrap_or_default(),
            format_state(index)
        );
        text += &format_field(&format!("Validator {index}"), details);
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proposal_that_lowers_the_sealing_tolerance_names_the_nearest_stakes() {
        let context = dalton_types::testing::TestChain::new(
            &[693, 41, 241, 205, 643, 641, 721, 620, 747, 1],
            0,
        )
        .context;
        let changes =
            vec![ConfigurationChange::SetStake { index: ValidatorIndex(9), stake: Stake(190) }];
        let update =
            ConfigurationUpdate { configuration_hash: context.configuration_hash, changes };
        let error = describe_update(&context, &update).err().unwrap().to_string();
        assert!(error.contains("faulty stake 1577") && error.contains("nearest stakes"), "{error}");
    }
}
