//! The steps of `dalton chain recover`, and [`restore_validator`]. Each works on the data directory
//! of one stopped validator.
//!
//! | Step | Rule |
//! | --- | --- |
//! | Export | The validator stops voting first, so its report covers all its votes of the old epoch |
//! | Propose | The recovery is a function of the reports: see [`dalton_bft::recovery`] |
//! | Approve | The validator derives it again with its own data. Its key signs one prepare vote per round, and none against its lock |
//! | Install | A quorum's approvals of one round replace the lock of any earlier round. The key signs commit votes, unless it has signed in a later round |
//! | Start | A quorum's commit votes of one round commit the recovery. The validator votes at once only if the recovery block holds its directory's nonce |
//!
//! If a recovery commits, the honest validators of a quorum have locked it, so no other gets a quorum's
//! approvals in a later round. Rounds and locks last until a recovery commits, also across epochs.
//! Until then, all honest validators can approve the latest lock.
//!
//! `dalton-bft/tests/recovery_model` checks these rules.

mod completion;
mod error;
mod execution;
mod files;
mod install;
mod local;
mod plan;
mod records;
mod restore;
mod signers;

use std::path::Path;

use dalton_node_setup::NodeConfig;
use dalton_types::{Phase, PublicKey, RulesVersion};

pub use self::completion::complete_recovery;
pub use self::error::RecoveryError;
pub use self::files::{RecoveryApproval, RecoveryEvidence, RecoveryFile, RecoveryProposal};
pub use self::install::{InstalledRecovery, install_recovery};
use self::local::LocalValidator;
pub use self::plan::RecoveryPlan;
pub use self::records::restrict_voting;
pub use self::restore::{RestoredRange, restore_validator};
use self::signers::{Signers, find_locked_hash};

type Result<T> = std::result::Result<T, RecoveryError>;

/// Ends the validator's voting in its epoch, and returns its signed report with its last blocks.
pub fn export_report(config: &NodeConfig) -> Result<RecoveryEvidence> {
    LocalValidator::open(config)?.export_evidence()
}

/// Needs the data directory only for the ledger state, and does not change the validator's voting.
pub fn propose_recovery(
    config: &NodeConfig,
    mut evidence: RecoveryEvidence,
) -> Result<(RecoveryProposal, RecoveryPlan)> {
    let mut local = LocalValidator::open(config)?;
    evidence.merge_evidence(local.read_committed_evidence()?);
    local.replay_evidence(&evidence)?;
    let plan = local.plan_recovery(&evidence, None, RulesVersion::CURRENT)?;
    let first_height = plan.headers[0].height;
    evidence.certificates.retain(|block| block.proof.votes.target.height >= first_height);
    let (headers, recovery) = (plan.headers.clone(), plan.recovery.clone());
    Ok((RecoveryProposal { headers, recovery, evidence }, plan))
}

/// A proposal that one validator has derived again. It keeps the data directory locked.
pub struct CheckedRecovery {
    local: LocalValidator,
    signers: Signers,
    pub plan: RecoveryPlan,
}

impl CheckedRecovery {
    /// Fails if the validator's own data or the additional `evidence` gives another recovery,
    /// unless its key has locked `proposal`: that may be committed already.
    pub fn check_proposal(
        config: &NodeConfig,
        proposal: RecoveryProposal,
        mut evidence: RecoveryEvidence,
    ) -> Result<Self> {
        let (proposed, rules_version) = proposal.check_headers()?;
        let mut local = LocalValidator::open(config)?;
        let own_report = local.create_report(&local.load_record()?)?;
        evidence.merge_evidence(proposal.evidence);
        evidence.merge_evidence(local.read_evidence()?);
        local.replay_evidence(&evidence)?;
        let plan = match find_locked_hash(config, &local)? == Some(proposed.get_hash()) {
            true => local.plan_locked_recovery(
                &evidence,
                &proposed,
                proposal.recovery,
                rules_version,
            )?,
            false => local.plan_recovery(&evidence, Some(&own_report), rules_version)?,
        };
        if *plan.get_recovery_header() != proposed {
            let derived = plan.get_recovery_header().height;
            return Err(RecoveryError::DifferentRecovery { proposed: proposed.height, derived });
        }
        // This validator may have stored some of the blocks that others lack a proof of.
        let plan = RecoveryPlan { headers: proposal.headers, ..plan };
        let signers = Signers::new(config, &local, &plan.context);
        Ok(Self { local, signers, plan })
    }

    /// Returns the key to which a prepared block rotates this validator, unless it signs too. Only
    /// that key's approval counts for the recovery block.
    pub fn find_missing_key(&self) -> Option<PublicKey> {
        self.signers.find_missing_key()
    }

    pub fn add_new_key(&mut self, key_file: &Path) -> Result<()> {
        self.signers.add_new_key(key_file)
    }

    pub fn sign_approval(&mut self, round: u32) -> Result<RecoveryApproval> {
        let votes =
            self.signers.sign_votes(&mut self.local, Phase::Prepare, round, &self.plan.headers)?;
        Ok(RecoveryApproval { votes })
    }
}
