//! The steps of `dalton chain recover`. Each works on the data directory of one stopped validator.
//!
//! | Step | Rule |
//! | --- | --- |
//! | Export | The validator stops voting first, so its report covers all its votes of the old epoch |
//! | Propose | The recovery is a function of the reports: see [`dalton_bft::recovery`] |
//! | Approve | The validator derives it again with its own data, and its key signs no other |
//! | Install | The validator votes at once only if the recovery block holds its directory's nonce |
//!
//! `dalton-bft/tests/recovery_model` checks these rules.

mod error;
mod execution;
mod files;
mod install;
mod local;
mod plan;
mod records;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use dalton_client::files::load_private_key;
use dalton_types::{Phase, PublicKey, Signer, Timestamp, Vote, VoteContent};

pub use self::error::RecoveryError;
pub use self::files::{RecoveryApproval, RecoveryEvidence, RecoveryFile, RecoveryProposal};
pub use self::install::install_recovery;
use self::local::LocalValidator;
pub use self::plan::RecoveryPlan;
use self::records::ApprovalRecord;
pub(crate) use self::records::restrict_voting;
use crate::NodeConfig;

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
    let plan = local.plan_recovery(&evidence, None)?;
    let first_height = plan.headers[0].height;
    evidence.certificates.retain(|block| block.proof.votes.target.height >= first_height);
    let (headers, recovery) = (plan.headers.clone(), plan.recovery.clone());
    Ok((RecoveryProposal { headers, recovery, evidence }, plan))
}

/// A proposal that one validator has derived again. It keeps the data directory locked.
pub struct CheckedRecovery {
    local: LocalValidator,
    /// Each with the path of its key file.
    signers: Vec<(PathBuf, Arc<dyn Signer>)>,
    pub plan: RecoveryPlan,
}

impl CheckedRecovery {
    /// Fails if the validator's own data or the additional `evidence` gives another recovery.
    pub fn check_proposal(
        config: &NodeConfig,
        proposal: RecoveryProposal,
        mut evidence: RecoveryEvidence,
    ) -> Result<Self> {
        let proposed = proposal.check_headers()?.clone();
        let mut local = LocalValidator::open(config)?;
        let own_report = local.create_report(&local.load_record()?)?;
        evidence.merge_evidence(proposal.evidence);
        evidence.merge_evidence(local.read_evidence()?);
        let plan = local.plan_recovery(&evidence, Some(&own_report))?;
        if *plan.get_recovery_header() != proposed {
            let derived = plan.get_recovery_header().height;
            return Err(RecoveryError::DifferentRecovery { proposed: proposed.height, derived });
        }
        // This validator may have stored some of the blocks that others lack a proof of.
        let plan = RecoveryPlan { headers: proposal.headers, ..plan };
        let signers = vec![(config.key_file.clone(), local.identity.signer.clone())];
        Ok(Self { local, signers, plan })
    }

    /// Returns the key to which a prepared block rotates this validator, unless it signs too. Only
    /// that key's approval counts for the recovery block.
    pub fn find_missing_key(&self) -> Option<PublicKey> {
        let public_key = self.plan.context.validators.get_public_key(self.local.identity.index)?;
        self.signers.iter().all(|(_, it)| it.get_public_key() != public_key).then_some(public_key)
    }

    pub fn add_new_key(&mut self, key_file: &Path) -> Result<()> {
        let key = load_private_key(key_file)?;
        if self.find_missing_key() != Some(key.get_public_key()) {
            let cause = "no prepared block rotates this validator to that key".into();
            return Err(RecoveryError::File { kind: "key", path: key_file.into(), cause });
        }
        self.signers.push((key_file.into(), Arc::new(key)));
        Ok(())
    }

    /// Signs only once the approval is durably recorded.
    pub fn sign_approval(&mut self) -> Result<RecoveryApproval> {
        let chain_id = self.plan.context.chain_id;
        let paths =
            self.signers.iter().map(|(path, it)| ApprovalRecord::get_path(chain_id, path, &**it));
        self.local.record_approval(self.plan.get_recovery_header(), &Vec::from_iter(paths))?;
        let identity = &self.local.identity;
        let timestamp_ms =
            Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64);
        let votes = self.plan.headers.iter().map(files::create_target).flat_map(|target| {
            let content = VoteContent { phase: Phase::Commit, target, timestamp_ms };
            let signers = self.signers.iter();
            signers
                .map(move |(_, it)| Vote::sign(&identity.context, &**it, identity.index, content))
        });
        Ok(RecoveryApproval { votes: votes.collect() })
    }
}
