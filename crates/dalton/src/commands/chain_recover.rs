//! `dalton chain recover`: the four steps of a recovery without a quorum of logs.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use dalton_archive::StoreLocation;
use dalton_client::files;
use dalton_node::NodeConfig;
use dalton_node_recovery::{
    CheckedRecovery, RecoveryApproval, RecoveryEvidence, RecoveryFile, RecoveryPlan,
    RecoveryProposal, export_report, install_recovery, propose_recovery,
};
use dalton_types::{ChainContext, ChainRecovery, Height};
use serde_json::json;

use super::node::load_config_in_node_release;
use crate::output::Report;
use crate::runtime::block_on;

const ASSUMPTION: &str = "\nThe surviving logs cannot prove that they hold every certified block. This \
    recovery assumes that each\none has an honest signer among the intact logs above, or is in an \
    archive or certificate that was\nchecked. If not, a client may hold a certificate that the \
    recovered chain contradicts.\n";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Step 1, each validator: stop voting in this epoch, and write a signed report of the disk
    Export {
        #[command(flatten)]
        node: StoppedNode,
        #[arg(long, short, value_name = "FILE")]
        output: PathBuf,
    },
    /// Step 2, one validator: build the proposal from reports of over two thirds of the stake
    Propose {
        #[command(flatten)]
        node: StoppedNode,
        #[arg(required = true, value_name = "REPORT")]
        reports: Vec<PathBuf>,
        #[command(flatten)]
        checks: Checks,
        #[arg(long, short, value_name = "FILE")]
        output: PathBuf,
    },
    /// Step 3, each validator: check the proposal against the disk, and with --output sign it
    Approve {
        #[command(flatten)]
        node: StoppedNode,
        proposal: PathBuf,
        #[command(flatten)]
        checks: Checks,
        /// Where to save the approval. The key approves no other recovery in this round
        #[arg(long, short, value_name = "FILE")]
        output: Option<PathBuf>,
        /// Also sign with this key, to which a prepared block rotates the validator
        #[arg(long, value_name = "FILE")]
        new_key: Option<PathBuf>,
        /// After a split of the approvals, a number above every earlier round
        #[arg(long, default_value_t = 0, value_name = "NUMBER", requires = "output")]
        round: u32,
    },
    /// Step 4, each validator: store a proposal that over two thirds of the stake has approved
    Install {
        #[command(flatten)]
        node: StoppedNode,
        proposal: PathBuf,
        #[arg(required = true, value_name = "APPROVAL")]
        approvals: Vec<PathBuf>,
        /// Also sign with this key, to which a prepared block rotates the validator
        #[arg(long, value_name = "FILE")]
        new_key: Option<PathBuf>,
    },
}

#[derive(clap::Args)]
pub struct StoppedNode {
    /// The config file of your validator, which must be stopped
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

#[derive(clap::Args)]
pub struct Checks {
    /// Clients' certificate files, whose blocks the recovery must keep
    #[arg(long, num_args = 1.., value_name = "FILE")]
    certificates: Vec<PathBuf>,
    /// An archive's directory or s3:// location, whose blocks the recovery must keep; repeatable
    #[arg(long, value_name = "LOCATION")]
    archive: Vec<String>,
    /// Accept the loss of the prepared blocks from HEIGHT on, whose data no report holds
    #[arg(long, value_name = "HEIGHT")]
    discard_prepared: Option<u64>,
}

impl Checks {
    /// Also returns the highest certified block that an archive has seen and not stored.
    fn load_evidence(&self, config: &NodeConfig) -> Result<(RecoveryEvidence, Option<Height>)> {
        let genesis = Arc::new(files::load_genesis(&config.genesis_file)?.1);
        let mut evidence = RecoveryEvidence::default();
        for path in &self.certificates {
            evidence.add_certificate_file(&genesis, path)?;
        }
        let mut unstored_height = None;
        for location in &self.archive {
            let height = block_on(async {
                let store = StoreLocation::from(location.clone()).open_store(Path::new(""))?;
                let name = store.get_name().to_owned();
                evidence.add_archive(Arc::clone(&genesis), store).await.with_context(|| {
                    format!(
                        "cannot read the last blocks of archive {name}, which the recovery must \
                         keep; `dalton archive verify` names any damage, and repairs it with \
                         --repair-from"
                    )
                })
            })?;
            unstored_height = unstored_height.max(height);
        }
        Ok((evidence, unstored_height))
    }

    fn check_discard_flag(&self, plan: &RecoveryPlan) -> Result<()> {
        match plan.recovery.discarded_height {
            height if height == self.discard_prepared.map(Height) => Ok(()),
            None => bail!("this recovery discards no block; remove --discard-prepared"),
            Some(height) => bail!(
                "no report holds the data of a prepared block from height {height} on, and a client \
                 may hold its certificate. Add further reports, archives and certificates; if none \
                 has it, accept the loss with --discard-prepared {height}"
            ),
        }
    }
}

impl Command {
    pub fn run(self) -> Result<Report> {
        match self {
            Self::Export { node, output } => {
                check_output(&output)?;
                let evidence = export_report(&load_config_in_node_release(&node.config)?)?;
                evidence.save_file(&output)?;
                let (exported, _) = &evidence.reports[0];
                let (validator, has_log) = (exported.reporter.validator, exported.reporter.has_log);
                let mut report = Report::new("", json!({}));
                report.add_field("Validator", validator, "validator", validator);
                report.add_field("Height", exported.height, "height", exported.height);
                report.add_field(
                    "Log",
                    if has_log { "intact" } else { "lost" },
                    "has_log",
                    has_log,
                );
                report.add_field("Report", output.display(), "file", &output);
                report.text +=
                    &format!("\nThis validator no longer votes in epoch {}.", exported.epoch);
                Ok(report)
            }
            Self::Propose { node, reports, checks, output } => {
                let config = load_config_in_node_release(&node.config)?;
                let (mut evidence, unstored_height) = checks.load_evidence(&config)?;
                for path in &reports {
                    evidence.merge_evidence(RecoveryEvidence::load_file(path)?);
                }
                let (proposal, plan) = propose_recovery(&config, evidence)?;
                checks.check_discard_flag(&plan)?;
                proposal.save_file(&output)?;
                Ok(describe_plan(&plan, unstored_height, "Proposal", Some(&output)))
            }
            Self::Approve { node, proposal, checks, output, new_key, round } => {
                let (config, proposal) = (
                    load_config_in_node_release(&node.config)?,
                    RecoveryProposal::load_file(&proposal)?,
                );
                let (evidence, unstored_height) = checks.load_evidence(&config)?;
                let mut checked = CheckedRecovery::check_proposal(&config, proposal, evidence)?;
                new_key.map(|path| checked.add_new_key(&path)).transpose()?;
                if let Some(output) = &output {
                    checks.check_discard_flag(&checked.plan)?;
                    check_output(output)?;
                    checked.sign_approval(round)?.save_file(output)?;
                }
                let mut report =
                    describe_plan(&checked.plan, unstored_height, "Approval", output.as_deref());
                add_missing_key(&mut report, checked.find_missing_key());
                Ok(report)
            }
            Self::Install { node, proposal, approvals, new_key } => {
                let (config, proposal) = (
                    load_config_in_node_release(&node.config)?,
                    RecoveryProposal::load_file(&proposal)?,
                );
                let approvals: Result<Vec<_>, _> =
                    approvals.iter().map(|path| RecoveryApproval::load_file(path)).collect();
                let installed =
                    install_recovery(&config, proposal, &approvals?, new_key.as_deref())?;
                let text = match installed.can_vote {
                    true => {
                        "The recovery is installed. Start the validator: it waits until a quorum has done both.\n"
                    }
                    false => {
                        "The recovery is installed, but it has no report of this data directory. Start \
                         the validator: it votes once the others have committed its rejoin.\n"
                    }
                };
                let mut report = Report::new(text, json!({ "can_vote": installed.can_vote }));
                add_missing_key(&mut report, installed.missing_key);
                Ok(report)
            }
        }
    }
}

fn add_missing_key(report: &mut Report, missing_key: Option<dalton_types::PublicKey>) {
    if let Some(key) = missing_key {
        let text = format!(
            "a prepared block rotates this validator to {key}; its vote counts only with --new-key FILE"
        );
        report.add_field("Missing key", text, "missing_key", key);
    }
}

/// Refuses an existing file before a step that cannot be undone.
fn check_output(path: &Path) -> Result<()> {
    ensure!(!path.exists(), "--output {} already exists; choose another path", path.display());
    Ok(())
}

fn describe_plan(
    plan: &RecoveryPlan,
    unstored_height: Option<Height>,
    file_label: &str,
    file: Option<&Path>,
) -> Report {
    let (header, prepared_count) = (plan.get_recovery_header(), plan.headers.len() - 1);
    let mut report = Report::new("", json!({}));
    report.add_field("Recovery", header.get_hash(), "hash", header.get_hash());
    report.add_field("Height", header.height, "height", header.height);
    let text = format!("{prepared_count} prepared blocks after the last committed one");
    report.add_field("Keeps", text, "prepared_block_count", prepared_count);
    add_recovery_fields(&mut report, &plan.context, &plan.recovery);
    if let Some(height) = unstored_height.filter(|&height| height >= header.height) {
        let text = format!(
            "certified block {height} and possibly later ones, which an archive has seen and not stored"
        );
        report.add_field("Loses", text, "lost_height", height);
    }
    report.add_field(
        "Voids",
        format_list(&plan.voided_auctions),
        "voided_auctions",
        &plan.voided_auctions,
    );
    let text = file.map_or("not signed; add --output".into(), |path| path.display().to_string());
    report.add_field(file_label, text, "file", file);
    report.text += ASSUMPTION;
    report.json["assumption"] = json!(ASSUMPTION.trim().replace('\n', " "));
    report
}

pub fn add_recovery_fields(report: &mut Report, context: &ChainContext, recovery: &ChainRecovery) {
    let validators = &context.validators;
    for (label, key, has_log) in [
        ("Intact logs", "intact_logs", Some(true)),
        ("Lost logs", "lost_logs", Some(false)),
        ("No report", "unreported", None),
    ] {
        let find_reporter = |index| recovery.reporters.iter().find(|it| it.validator == index);
        let indexes: Vec<_> = (validators.iter_entries().map(|(index, _)| index))
            .filter(|&index| find_reporter(index).map(|it| it.has_log) == has_log)
            .collect();
        let (stake, total) =
            (validators.sum_stake(indexes.iter().copied()), validators.get_total_stake());
        report.add_field(
            label,
            format!("{} (stake {stake} of {total})", format_list(&indexes)),
            key,
            indexes,
        );
    }
    let height = recovery.discarded_height;
    let text = height.map_or("no block that the evidence holds".into(), |it| {
        format!("prepared blocks from height {it} on")
    });
    report.add_field("Discards", text, "discarded_height", height);
}

fn format_list(items: &[impl ToString]) -> String {
    let texts: Vec<_> = items.iter().map(ToString::to_string).collect();
    if texts.is_empty() { "none".into() } else { texts.join(", ") }
}
