//! The keys with which a validator votes for a recovery.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use dalton_client::files::load_private_key;
use dalton_node_setup::NodeConfig;
use dalton_types::{
    Application, BlockHeader, ChainContext, ChainId, Digest, Phase, PublicKey, Signer, Timestamp,
    Vote, VoteContent,
};

use crate::install::list_targets;
use crate::local::LocalValidator;
use crate::records::{ApprovalRecord, ExportRecord};
use crate::{RecoveryError, Result};

pub struct Signers {
    chain_id: ChainId,
    signers: Vec<Arc<dyn Signer>>,
    /// In the data directory, and beside each key.
    record_paths: Vec<PathBuf>,
    /// The only key whose vote counts for the recovery block.
    required_key: Option<PublicKey>,
}

impl Signers {
    /// `context` is that of the recovery block.
    pub fn new(config: &NodeConfig, local: &LocalValidator, context: &ChainContext) -> Self {
        Self {
            chain_id: context.chain_id,
            signers: vec![local.identity.signer.clone()],
            record_paths: ApprovalRecord::list_paths(config, &local.identity).into(),
            required_key: context.validators.get_public_key(local.identity.index),
        }
    }

    /// Returns the key to which a prepared block rotates this validator, unless it signs too.
    pub fn find_missing_key(&self) -> Option<PublicKey> {
        self.required_key.filter(|&key| self.signers.iter().all(|it| it.get_public_key() != key))
    }

    pub fn add_new_key(&mut self, key_file: &Path) -> Result<()> {
        let key = load_private_key(key_file)?;
        if self.find_missing_key() != Some(key.get_public_key()) {
            let cause = "no prepared block rotates this validator to that key".into();
            return Err(RecoveryError::File { kind: "key", path: key_file.into(), cause });
        }
        self.record_paths.push(ApprovalRecord::get_key_path(self.chain_id, key_file, &key));
        self.signers.push(Arc::new(key));
        Ok(())
    }

    /// Signs only once the vote is durably recorded. For commit votes, the caller must have verified
    /// a quorum's approvals of `headers` in `round`.
    pub fn sign_votes(
        &self,
        local: &mut LocalValidator,
        phase: Phase,
        round: u32,
        headers: &[BlockHeader],
    ) -> Result<Vec<Vote>> {
        let header = headers.last().expect("a proposal ends with its recovery block");
        let earlier = load_binding_record(&self.record_paths, local)?;
        let mut record = match phase {
            Phase::Prepare => ApprovalRecord::add_approval(earlier, round, header)?,
            Phase::Commit => ApprovalRecord::add_lock(earlier, round, header),
        };
        record.set_recovery_count(count_recoveries(local));
        // The nonce of a report must outlast a prepared block that ends the report's epoch.
        let export = ExportRecord::load(&local.storage, &local.recovered.voting_state)?;
        let export =
            export.filter(|_| phase == Phase::Commit).map_or_else(|| local.load_record(), Ok)?;
        local.end_voting(&export)?;
        self.record_paths.iter().try_for_each(|path| record.save(path))?;
        if phase == Phase::Commit && !record.permits_commit(round, header) {
            return Err(RecoveryError::OutdatedRound { round, current: record.get_round() });
        }

        let identity = &local.identity;
        let timestamp_ms =
            Timestamp(SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64);
        let votes = list_targets(headers, round).into_iter().flat_map(|target| {
            let content = VoteContent { phase, target, timestamp_ms };
            let signers = self.signers.iter();
            signers.map(move |it| Vote::sign(&identity.context, &**it, identity.index, content))
        });
        Ok(votes.collect())
    }
}

/// Counts the recovery blocks up to the ledger's height.
fn count_recoveries(local: &LocalValidator) -> usize {
    let chain = local.membership.configurations.get_chain();
    let proof_count = local.ledger.get_context().configuration_number as usize;
    chain.get_proofs().iter().take(proof_count).filter(|proof| proof.is_recovery()).count()
}

fn load_binding_record(
    paths: &[PathBuf],
    local: &LocalValidator,
) -> Result<Option<ApprovalRecord>> {
    ApprovalRecord::load_binding(paths, local.ledger.get_context().epoch, count_recoveries(local))
}

/// Returns the hash of the recovery that the validator's key has locked.
pub fn find_locked_hash(config: &NodeConfig, local: &LocalValidator) -> Result<Option<Digest>> {
    let paths = ApprovalRecord::list_paths(config, &local.identity);
    let record = load_binding_record(&paths, local)?;
    Ok(record.and_then(|record| record.get_lock()).map(|lock| lock.hash))
}
