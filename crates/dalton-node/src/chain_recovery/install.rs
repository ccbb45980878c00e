//! Writes an approved recovery to a validator's data directory.

use std::collections::BTreeMap;
use std::sync::Arc;

use dalton_types::{CommittedBlock, Proposal, Vote, VotingState};

use super::execution::{PreparedBlock, get_block_id, get_parent_id};
use super::files::create_target;
use super::local::LocalValidator;
use super::records::ExportRecord;
use super::{RecoveryApproval, RecoveryError, RecoveryEvidence, RecoveryProposal, Result};
use crate::NodeConfig;

/// Returns whether the validator votes at its next start. Otherwise it first needs a `Rejoin`. It
/// writes nothing unless a quorum has approved each new block, and can be repeated after a crash.
pub fn install_recovery(
    config: &NodeConfig,
    proposal: RecoveryProposal,
    approvals: &[RecoveryApproval],
) -> Result<bool> {
    let last = proposal.check_headers()?.clone();
    let mut evidence = RecoveryEvidence::default();
    evidence.merge_evidence(proposal.evidence);
    let votes: Vec<_> = approvals.iter().flat_map(|approval| &approval.votes).collect();
    let targets: Vec<_> = proposal.headers.iter().map(create_target).collect();
    if let Some(vote) = votes.iter().find(|vote| !targets.contains(&vote.target)) {
        return Err(RecoveryError::InvalidApproval(vote.signer.validator));
    }

    let mut local = LocalValidator::open(config)?;
    let mut new_blocks = local.replay_evidence(&evidence)?;
    let mut prepared = local.execute_proposals(&evidence)?;
    let block = local.execute_recovery(&prepared, get_parent_id(&last), proposal.recovery.clone());
    prepared.extend(block.map(|block| (get_block_id(block.get_header()), block)));
    let (stored, chain) = (local.ledger.get_height(), local.membership.configurations.get_chain());
    let mut changes = chain.get_proofs().iter().map(|proof| &proof.block.header);
    if let Some(other) =
        changes.find(|it| it.configuration_hash == last.configuration_hash && **it != last)
    {
        return Err(RecoveryError::DiscardedBlock(other.height));
    }
    for header in &proposal.headers {
        let stored_header = local.find_header(header.height)?;
        if stored_header.as_ref().is_some_and(|stored_header| stored_header != header) {
            return Err(RecoveryError::DiscardedBlock(header.height));
        } else if stored_header.is_none() {
            let error = RecoveryError::UnreachableBlock { height: header.height, stored };
            let block =
                certify_block(prepared.remove(&get_block_id(header)).ok_or(error)?, &votes)?;
            local.commit_block(&block)?;
            new_blocks.push(block);
        }
    }

    // After a later block, it may have rejoined and voted, and then have lost its log again.
    let is_at_recovery = local.read_last_record()?.is_none_or(|it| it.header.height <= last.height);
    let record = ExportRecord::load(&local.storage, &local.recovered.voting_state)?;
    let resumes_voting = is_at_recovery
        && record.is_some_and(|record| {
            let own = (local.identity.index, record.nonce);
            record.epoch <= last.epoch
                && proposal.recovery.reporters.iter().any(|it| (it.validator, it.nonce) == own)
        });
    let state = match resumes_voting {
        true => VotingState { epoch: last.epoch.get_next(), ..VotingState::default() },
        false => local.recovered.voting_state.clone(),
    };
    new_blocks.into_iter().for_each(|block| local.storage.store_block(Arc::new(block)));
    let time_votes = Arc::new(proposal.recovery.into());
    let boundary = Proposal { height: last.height, parent_hash: last.parent_hash, time_votes };
    local.persist_voting_state(state, vec![boundary])?;
    for proof in local.membership.configurations.get_chain().get_proofs().iter() {
        local.storage.store_configuration_proof(proof)?;
    }
    if resumes_voting {
        local.storage.remove_recovery_record()?;
    }
    Ok(!local.recovered.voting_state.requires_rejoin)
}

fn certify_block(prepared: PreparedBlock, votes: &[&Vote]) -> Result<CommittedBlock> {
    let PreparedBlock { mut block, context, .. } = prepared;
    let certificate = Arc::make_mut(&mut block.record.proof.votes);
    // A prepared block can change the set, so an approver's key may count for only some blocks.
    let signers: BTreeMap<_, _> = (votes.iter())
        .filter(|vote| (vote.phase, vote.target) == (certificate.phase, certificate.target))
        .filter(|vote| vote.is_authentic(&context))
        .map(|vote| (vote.signer.validator, vote.signer))
        .collect();
    certificate.signers = signers.into_values().collect();
    let height = block.record.header.height;
    (block.record.proof.verify(&context, &block.record.header))
        .map_err(|cause| RecoveryError::Unapproved { height, cause })?;
    Ok(block)
}
