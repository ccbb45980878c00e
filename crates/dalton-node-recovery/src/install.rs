//! Commits to an approved recovery, and writes it to the data directory once a quorum has.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_node_setup::NodeConfig;
use dalton_types::{
    Application, BlockHeader, BlockVotes, ChainContext, CommittedBlock, Phase, Proposal, PublicKey,
    QuorumCertificate, View, Vote, VoteTarget, VotingState,
};

use crate::execution::{PreparedBlock, get_block_id, get_parent_id};
use crate::files::create_target;
use crate::local::LocalValidator;
use crate::records::{ExportRecord, replace_file};
use crate::signers::Signers;
use crate::{
    RecoveryApproval, RecoveryError, RecoveryEvidence, RecoveryFile, RecoveryProposal, Result,
};

const PENDING_FILE: &str = "pending-recovery";

pub struct InstalledRecovery {
    /// Whether the validator votes at once after the recovery. Otherwise it first needs a `Rejoin`.
    pub can_vote: bool,
    /// This validator's commit votes, which it sends at its next start. They are empty if the
    /// recovery is complete here.
    pub commit_votes: RecoveryApproval,
    /// The key to which a prepared block rotates this validator, unless it has signed too.
    pub missing_key: Option<PublicKey>,
}

/// In the data directory, from an installation until a quorum's commit votes have arrived.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct PendingRecovery {
    pub proposal: RecoveryProposal,
    pub commit_votes: Vec<Vote>,
}

impl RecoveryFile for PendingRecovery {
    const KIND: &'static str = "pending recovery";
}

impl PendingRecovery {
    pub fn get_path(config: &NodeConfig) -> PathBuf {
        config.data_directory.join(PENDING_FILE)
    }
}

/// Signs nothing unless a quorum has approved each new block in one round, and stores the blocks only
/// if `approvals` hold a quorum's commit votes. It can be repeated after a crash.
pub fn install_recovery(
    config: &NodeConfig,
    proposal: RecoveryProposal,
    approvals: &[RecoveryApproval],
    new_key_file: Option<&Path>,
) -> Result<InstalledRecovery> {
    let votes = Vec::from_iter(approvals.iter().flat_map(|approval| &approval.votes).copied());
    let round = votes.first().and_then(|vote| vote.target.view.get_recovery_round()).unwrap_or(0);
    let targets = list_targets(&proposal.headers, round);
    if let Some(vote) = votes.iter().find(|vote| !targets.contains(&vote.target)) {
        return Err(RecoveryError::InvalidApproval(vote.signer.validator));
    }

    let mut installation = Installation::execute_proposal(config, &proposal)?;
    installation.certify_blocks(&votes);
    if installation.is_certified() {
        let (can_vote, commit_votes) =
            (installation.store_blocks(config)?, RecoveryApproval { votes: Vec::new() });
        return Ok(InstalledRecovery { can_vote, commit_votes, missing_key: None });
    }
    for PreparedBlock { block, context, .. } in &installation.blocks {
        let header = &block.record.header;
        let target = create_round_target(header, round);
        (collect_votes(context, &votes, Phase::Prepare, target).verify(context)).map_err(
            |cause| RecoveryError::Unapproved { height: header.height, cause: cause.into() },
        )?;
    }
    let context = &installation.blocks.last().expect("a block is uncertified").context;
    let mut signers = Signers::new(config, &installation.local, context);
    new_key_file.map(|path| signers.add_new_key(path)).transpose()?;
    let commit_votes =
        signers.sign_votes(&mut installation.local, Phase::Commit, round, &proposal.headers)?;
    installation.store_configuration_proofs()?;
    let (pending, path) =
        (PendingRecovery { proposal, commit_votes }, PendingRecovery::get_path(config));
    replace_file(PendingRecovery::KIND, &path, &pending.encode_file())?;
    Ok(InstalledRecovery {
        can_vote: installation.resumes_voting()?,
        commit_votes: RecoveryApproval { votes: pending.commit_votes },
        missing_key: signers.find_missing_key(),
    })
}

fn create_round_target(header: &BlockHeader, round: u32) -> VoteTarget {
    VoteTarget { view: View::from_recovery_round(round), ..create_target(header) }
}

pub(super) fn list_targets(headers: &[BlockHeader], round: u32) -> Vec<VoteTarget> {
    headers.iter().map(|header| create_round_target(header, round)).collect()
}

/// A prepared block can change the set, so a key may count for only some blocks.
fn collect_votes(
    context: &ChainContext,
    votes: &[Vote],
    phase: Phase,
    target: VoteTarget,
) -> QuorumCertificate {
    let signers: BTreeMap<_, _> = (votes.iter())
        .filter(|vote| (vote.phase, vote.target) == (phase, target) && vote.is_authentic(context))
        .map(|vote| (vote.signer.validator, vote.signer))
        .collect();
    QuorumCertificate { phase, target, signers: signers.into_values().collect() }
}

/// A proposal that has been executed on a validator's ledger.
pub(super) struct Installation {
    pub local: LocalValidator,
    /// The committed blocks of the evidence that the store lacks.
    replayed_blocks: Vec<CommittedBlock>,
    /// The proposal's blocks that the store lacks. A proof has signers once it is valid.
    pub blocks: Vec<PreparedBlock>,
    last: BlockHeader,
    boundary: Proposal,
}

impl Installation {
    pub fn execute_proposal(config: &NodeConfig, proposal: &RecoveryProposal) -> Result<Self> {
        let (last, rules_version) = proposal.check_headers()?;
        let mut evidence = RecoveryEvidence::default();
        evidence.merge_evidence(proposal.evidence.clone());
        let mut local = LocalValidator::open(config)?;
        let replayed_blocks = local.replay_evidence(&evidence)?;
        let mut prepared = local.execute_proposals(&evidence)?;
        let block = local.execute_recovery(
            &prepared,
            get_parent_id(&last),
            proposal.recovery.clone(),
            rules_version,
        );
        prepared.extend(block.map(|block| (get_block_id(block.get_header()), block)));
        let (stored, chain) =
            (local.ledger.get_height(), local.membership.configurations.get_chain());
        let mut changes = chain.get_proofs().iter().map(|proof| &proof.block.header);
        if let Some(other) =
            changes.find(|it| it.configuration_hash == last.configuration_hash && **it != last)
        {
            return Err(RecoveryError::DiscardedBlock(other.height));
        }
        let mut blocks = Vec::new();
        for header in &proposal.headers {
            let stored_header = local.find_header(header.height)?;
            if stored_header.as_ref().is_some_and(|stored_header| stored_header != header) {
                return Err(RecoveryError::DiscardedBlock(header.height));
            } else if stored_header.is_none() {
                let error = RecoveryError::UnreachableBlock { height: header.height, stored };
                blocks.push(prepared.remove(&get_block_id(header)).ok_or(error)?);
            }
        }
        let time_votes = Arc::new(BlockVotes { rules_version, ..proposal.recovery.clone().into() });
        let boundary = Proposal { height: last.height, parent_hash: last.parent_hash, time_votes };
        Ok(Self { local, replayed_blocks, blocks, last, boundary })
    }

    pub fn iter_uncertified_blocks(&mut self) -> impl Iterator<Item = &mut PreparedBlock> {
        self.blocks.iter_mut().filter(|it| it.block.record.proof.votes.signers.is_empty())
    }

    pub fn is_certified(&mut self) -> bool {
        self.iter_uncertified_blocks().next().is_none()
    }

    /// Only commit votes of the round of the first vote count.
    pub fn certify_blocks(&mut self, votes: &[Vote]) {
        let Some(round) = votes.first().and_then(|it| it.target.view.get_recovery_round()) else {
            return;
        };
        for PreparedBlock { block, context, .. } in self.iter_uncertified_blocks() {
            let target = create_round_target(&block.record.header, round);
            let certificate = collect_votes(context, votes, Phase::Commit, target);
            if certificate.verify(context).is_ok() {
                block.record.proof.votes = Arc::new(certificate);
            }
        }
    }

    fn resumes_voting(&self) -> Result<bool> {
        let (local, last) = (&self.local, &self.last);
        // After a later block, it may have rejoined and voted, and then have lost its log again.
        let is_at_recovery =
            local.read_last_record()?.is_none_or(|it| it.header.height <= last.height);
        let record = ExportRecord::load(&local.storage, &local.recovered.voting_state)?;
        Ok(is_at_recovery
            && record.is_some_and(|record| {
                let own = (local.identity.index, record.nonce);
                let mut reporters =
                    self.boundary.time_votes.recovery.iter().flat_map(|it| &it.reporters);
                record.epoch <= last.epoch && reporters.any(|it| (it.validator, it.nonce) == own)
            }))
    }

    pub fn store_configuration_proofs(&mut self) -> Result<()> {
        for proof in self.local.membership.configurations.get_chain().get_proofs().iter() {
            self.local.storage.store_configuration_proof(proof)?;
        }
        Ok(())
    }

    /// Every block must be certified. Returns whether the validator votes without a `Rejoin`.
    pub fn store_blocks(mut self, config: &NodeConfig) -> Result<bool> {
        let mut new_blocks = std::mem::take(&mut self.replayed_blocks);
        for PreparedBlock { block, .. } in std::mem::take(&mut self.blocks) {
            self.local.commit_block(&block)?;
            new_blocks.push(block);
        }
        let resumes_voting = self.resumes_voting()?;
        let epoch = self.local.ledger.get_context().epoch;
        let state = match resumes_voting {
            true => VotingState { epoch, ..VotingState::default() },
            false => self.local.recovered.voting_state.clone(),
        };
        new_blocks.into_iter().for_each(|block| self.local.storage.store_block(Arc::new(block)));
        self.local.persist_voting_state(state, vec![self.boundary.clone()])?;
        self.store_configuration_proofs()?;
        if resumes_voting {
            self.local.storage.remove_recovery_record()?;
        }
        // If it remains, the next start repeats this.
        let _ = fs::remove_file(PendingRecovery::get_path(config));
        Ok(!self.local.recovered.voting_state.requires_rejoin)
    }
}
