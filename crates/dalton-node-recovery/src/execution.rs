//! Verifies and executes the blocks of a recovery's evidence, without peers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use dalton_bft::recovery::BlockId;
use dalton_consensus::block_rule::can_follow_parent;
use dalton_ledger::Ledger;
use dalton_types::{
    Application, BlockBody, BlockHeader, BlockInput, BlockRecord, BlockVotes, ChainContext,
    ChainRecovery, CommitProof, CommittedBlock, Derivation, MAX_APPROVED_ANCESTOR_COUNT, Phase,
    QuorumCertificate, RulesVersion, decode_and_check_batches, restrict_batches,
};

use crate::files::create_target;
use crate::local::LocalValidator;
use crate::{RecoveryError, RecoveryEvidence, Result};

pub const MAX_PROPOSAL_COUNT: usize = 4096;
pub const MAX_CHAIN_LENGTH: usize = MAX_APPROVED_ANCESTOR_COUNT;

pub struct PreparedBlock {
    /// Its proof has no signers yet.
    pub block: CommittedBlock,
    /// The context in which it was executed.
    pub context: Arc<ChainContext>,
    pub overlay: <Ledger as Application>::Overlay,
}

impl PreparedBlock {
    pub fn get_header(&self) -> &BlockHeader {
        &self.block.record.header
    }
}

pub type PreparedBlocks = BTreeMap<BlockId, PreparedBlock>;

pub fn get_block_id(header: &BlockHeader) -> BlockId {
    (header.height, header.get_hash())
}

pub fn get_parent_id(header: &BlockHeader) -> BlockId {
    (header.height.subtract_blocks(1), header.parent_hash)
}

impl LocalValidator {
    /// Applies the valid configuration proofs and committed blocks of `evidence` in memory, and
    /// returns those blocks.
    pub fn replay_evidence(&mut self, evidence: &RecoveryEvidence) -> Result<Vec<CommittedBlock>> {
        let mut proofs = evidence.configurations.clone();
        proofs.sort_by_key(|proof| proof.configuration.number);
        for proof in proofs {
            if let Err(error) = self.membership.configurations.append_proofs(&[proof]) {
                tracing::warn!(%error, "ignoring a configuration proof");
            }
        }
        let (mut records, mut blocks) = (Vec::from_iter(&evidence.records), Vec::new());
        records.sort_by_key(|record| record.header.height);
        for record in records {
            let context = self.ledger.get_context();
            if get_parent_id(&record.header) == get_block_id(self.get_last_header())
                && record.proof.verify(context, &record.header).is_ok()
                && let Some(batches) = evidence.find_batches(record.batches.iter().map(|it| it.id))
                && let Some(block) =
                    CommittedBlock::assemble(context.chain_id, record.clone(), batches)
            {
                self.commit_block(&block)?;
                blocks.push(block);
            }
        }
        Ok(blocks)
    }

    /// Changes only the state in memory. `block` must have a valid proof.
    pub fn commit_block(&mut self, block: &CommittedBlock) -> Result<()> {
        self.ledger.replay_block(block)?;
        self.recovered.recent_blocks.push(block.record.clone());
        self.append_last_proof();
        Ok(())
    }

    /// Executes each logged block that is valid, descends from the ledger and has its batches.
    pub fn execute_proposals(&self, evidence: &RecoveryEvidence) -> Result<PreparedBlocks> {
        if evidence.proposals.len() > MAX_PROPOSAL_COUNT {
            return Err(RecoveryError::TooManyBlocks(evidence.proposals.len()));
        }
        let (mut proposals, mut blocks) =
            (Vec::from_iter(&evidence.proposals), PreparedBlocks::new());
        proposals.sort_by_key(|proposal| proposal.height);
        for proposal in proposals.into_iter().filter(|it| it.time_votes.recovery.is_none()) {
            let parent_id = (proposal.height.subtract_blocks(1), proposal.parent_hash);
            if proposal.height <= self.ledger.get_height().add_blocks(MAX_CHAIN_LENGTH as u64)
                && let Some(block) =
                    self.execute_child(&blocks, parent_id, &proposal.time_votes, evidence)
            {
                blocks.insert(get_block_id(block.get_header()), block);
            }
        }
        Ok(blocks)
    }

    /// Uses the parent's rules version if that is later than `rules_version`.
    pub fn execute_recovery(
        &self,
        blocks: &PreparedBlocks,
        parent_id: BlockId,
        recovery: ChainRecovery,
        rules_version: RulesVersion,
    ) -> Option<PreparedBlock> {
        let parent = blocks.get(&parent_id).map(|parent| &parent.block.record);
        let rules_version = (parent.or(self.recovered.recent_blocks.last()))
            .map_or(rules_version, |parent| rules_version.max(parent.time_votes.rules_version));
        self.execute_child(
            blocks,
            parent_id,
            &Arc::new(BlockVotes { rules_version, ..recovery.into() }),
            &RecoveryEvidence::default(),
        )
    }

    fn execute_child(
        &self,
        blocks: &PreparedBlocks,
        parent_id: BlockId,
        votes: &Arc<BlockVotes>,
        evidence: &RecoveryEvidence,
    ) -> Option<PreparedBlock> {
        let get_parent = |child: &&PreparedBlock| blocks.get(&get_parent_id(child.get_header()));
        let ancestors = Vec::from_iter(std::iter::successors(blocks.get(&parent_id), get_parent));
        let parent = ancestors.first().map_or(self.get_last_header(), |it| it.get_header());
        let overlay = ancestors.first().map(|parent| &parent.overlay);
        let context = overlay.map_or(self.ledger.get_context(), |overlay| overlay.get_context());
        let find_next_cutoff = |after_ms| match overlay {
            Some(overlay) => Ledger::find_next_cutoff_in(overlay, after_ms),
            None => self.ledger.find_next_cutoff(after_ms),
        };
        if get_block_id(parent) != parent_id
            || (votes.recovery.is_none() && votes.verify(context).is_err())
            || !can_follow_parent(context, votes, parent.time_ms, find_next_cutoff)
        {
            return None;
        }

        let records =
            ancestors.iter().map(|it| &it.block.record).chain(&self.recovered.recent_blocks);
        let earlier_ids: BTreeSet<_> = records.flat_map(|it| &it.batches).map(|it| it.id).collect();
        let (height, derivation) =
            (parent.height.add_blocks(1), Derivation::from_block_votes(context, votes));
        let budgets = self.ledger.get_owner_budgets(overlay);
        let ids = derivation.select_batches(context, height, parent.time_ms, budgets, |id| {
            earlier_ids.contains(id)
        });
        let batches = evidence.find_batches(ids.into_iter())?;
        let checked = restrict_batches(
            decode_and_check_batches(context, &batches),
            votes.rules_version,
            None,
        );

        let input = BlockInput::from_votes(context, height, derivation.time_ms, votes, &checked);
        let overlays = Vec::from_iter(ancestors.iter().rev().map(|it| &it.overlay));
        let (output, overlay) = self.ledger.execute_block(&overlays, &input);
        let body = BlockBody::new(checked, &output.results);
        let time = (derivation.time_ms, votes.get_hash());
        let header =
            BlockHeader::from_execution(context, (height, parent_id.1), time, &body, &output);
        let unsigned = QuorumCertificate {
            phase: Phase::Commit,
            target: create_target(&header),
            signers: Vec::new(),
        };
        let record = BlockRecord {
            header,
            time_votes: Arc::clone(votes),
            batches: body.list_batches(),
            results: output.results,
            proof: CommitProof { descendants: Vec::new(), votes: Arc::new(unsigned) },
            events: output.events,
        };
        let block = CommittedBlock { record, batches, body };
        Some(PreparedBlock { block, context: Arc::clone(context), overlay })
    }
}
