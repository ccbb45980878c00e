//! The uncommitted blocks, before and after execution.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use dalton_replica::PendingBlock;
use dalton_types::{
    Batch, BlockBody, BlockEvents, BlockHeader, ChainContext, Derivation, Digest, Height, Proposal,
    TransactionResult,
};

/// Identifies a block before execution has given it a header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ProposalId {
    pub height: Height,
    pub parent_hash: Digest,
    pub time_votes_hash: Digest,
}

impl ProposalId {
    pub fn new(proposal: &Proposal) -> Self {
        let Proposal { height, parent_hash, time_votes } = proposal;
        Self { height: *height, parent_hash: *parent_hash, time_votes_hash: time_votes.get_hash() }
    }

    fn get_first_at(height: Height) -> Self {
        Self { height, parent_hash: Digest::ZERO, time_votes_hash: Digest::ZERO }
    }
}

#[derive(Debug)]
pub struct ExecutedBlock<Overlay> {
    pub proposal: Proposal,
    pub header: BlockHeader,
    pub hash: Digest,
    pub batches: Vec<Arc<Batch>>,
    pub results: Vec<Option<TransactionResult>>,
    pub events: Option<Arc<BlockEvents>>,
    pub body: BlockBody,
    pub overlay: Overlay,
    pub is_logged: bool,
}

/// A block of a failed view, without its execution results. It may have a certificate that a later
/// view starts from, so only a commit rules it out.
#[derive(Debug)]
struct EvictedBlock {
    header: BlockHeader,
    proposal: Proposal,
    is_logged: bool,
}

#[derive(Debug)]
pub struct BlockTree<Overlay> {
    pub committed_header: BlockHeader,
    pub committed_hash: Digest,
    pub pending: BTreeMap<ProposalId, PendingBlock>,
    /// Each descends from the committed block through executed blocks.
    pub executed: BTreeMap<ProposalId, ExecutedBlock<Overlay>>,
    /// By height and hash.
    evicted: BTreeMap<(Height, Digest), EvictedBlock>,
}

impl<Overlay> BlockTree<Overlay> {
    pub fn new(committed_header: BlockHeader) -> Self {
        Self {
            committed_hash: committed_header.get_hash(),
            committed_header,
            pending: BTreeMap::new(),
            executed: BTreeMap::new(),
            evicted: BTreeMap::new(),
        }
    }

    /// Adds a proposal with a verified quorum of votes. Returns `None` if it is already executed.
    pub fn insert_proposal(
        &mut self,
        context: &ChainContext,
        id: ProposalId,
        proposal: Proposal,
    ) -> Option<&mut PendingBlock> {
        (!self.executed.contains_key(&id)).then(|| {
            self.pending.entry(id).or_insert_with(|| PendingBlock {
                derivation: Derivation::from_block_votes(context, &proposal.time_votes),
                proposal,
                proposed_at: None,
                batch_ids: None,
                attestation_deadline: None,
                certified_hash: None,
                certified_batches_hash: None,
                is_logged: false,
            })
        })
    }

    /// Removes a pending block, unless a certificate or the log obliges this validator to keep it.
    pub fn discard_proposal(&mut self, id: &ProposalId) {
        if self
            .pending
            .get(id)
            .is_some_and(|block| block.certified_hash.is_none() && !block.is_logged)
        {
            self.pending.remove(id);
        }
    }

    pub fn get_proposal(&self, id: &ProposalId) -> Option<&Proposal> {
        let executed = self.executed.get(id).map(|block| &block.proposal);
        executed.or(self.pending.get(id).map(|block| &block.proposal))
    }

    /// Frees the execution results of all blocks but `tips` and their ancestors.
    pub fn evict_blocks(&mut self, tips: impl Iterator<Item = (Height, Digest)>) {
        let kept: BTreeSet<_> =
            tips.flat_map(|(height, hash)| self.list_chain(height, hash)).collect();
        for (id, block) in self.executed.extract_if(.., |id, _| !kept.contains(id)) {
            let ExecutedBlock { header, proposal, hash, is_logged, .. } = block;
            self.evicted.insert((id.height, hash), EvictedBlock { header, proposal, is_logged });
        }
    }

    /// Queues a certified block and its ancestors for execution, as far as they were evicted.
    pub fn restore_blocks(&mut self, context: &ChainContext, mut block: (Height, Digest)) -> bool {
        let evicted_count = self.evicted.len();
        while let Some(EvictedBlock { proposal, is_logged, .. }) = self.evicted.remove(&block) {
            let parent = (proposal.height.subtract_blocks(1), proposal.parent_hash);
            if let Some(pending) =
                self.insert_proposal(context, ProposalId::new(&proposal), proposal)
            {
                pending.certified_hash = Some(block.1);
                pending.is_logged |= is_logged;
            }
            block = parent;
        }
        self.evicted.len() < evicted_count
    }

    /// Yields the executed or evicted block with this hash, and then its uncommitted ancestors.
    pub fn iter_ancestry(
        &self,
        height: Height,
        hash: Digest,
    ) -> impl Iterator<Item = (&BlockHeader, &Proposal)> {
        let find_block = |height, hash| {
            let executed = self.find_executed_id(height, hash).map(|id| &self.executed[&id]);
            let evicted = self.evicted.get(&(height, hash));
            (executed.map(|block| (&block.header, &block.proposal)))
                .or(evicted.map(|block| (&block.header, &block.proposal)))
        };
        std::iter::successors(find_block(height, hash), move |(header, _)| {
            find_block(header.height.subtract_blocks(1), header.parent_hash)
        })
    }

    pub fn find_executed_id(&self, height: Height, hash: Digest) -> Option<ProposalId> {
        iter_at_height(&self.executed, height)
            .find(|(_, block)| block.hash == hash)
            .map(|(id, _)| *id)
    }

    pub fn iter_pending_at(&self, height: Height) -> impl Iterator<Item = &PendingBlock> {
        iter_at_height(&self.pending, height).map(|(_, block)| block)
    }

    /// Returns the header of the last committed block or of an executed one.
    pub fn find_header(&self, height: Height, hash: Digest) -> Option<&BlockHeader> {
        if (height, hash) == (self.committed_header.height, self.committed_hash) {
            return Some(&self.committed_header);
        }
        self.find_executed_id(height, hash).map(|id| &self.executed[&id].header)
    }

    /// Returns the executed block with this hash and its uncommitted ancestors, oldest first.
    pub fn list_chain(&self, height: Height, hash: Digest) -> Vec<ProposalId> {
        let find_parent =
            |id: &ProposalId| self.find_executed_id(id.height.subtract_blocks(1), id.parent_hash);
        let mut chain: Vec<_> =
            std::iter::successors(self.find_executed_id(height, hash), find_parent).collect();
        chain.reverse();
        chain
    }

    /// Makes a later block the committed block. The blocks above it are executed again.
    pub fn skip_to_block(&mut self, context: &ChainContext, header: BlockHeader) {
        let Self { pending, executed, evicted, .. } = std::mem::replace(self, Self::new(header));
        (self.pending, self.evicted) = (pending, evicted);
        for (id, block) in executed {
            if let Some(pending) = self.insert_proposal(context, id, block.proposal) {
                pending.is_logged = block.is_logged;
            }
        }
        self.discard_conflicting_proposals();
    }

    fn discard_conflicting_proposals(&mut self) {
        let (child_height, hash) =
            (self.committed_header.height.add_blocks(1), self.committed_hash);
        let may_commit = |height, parent_hash| {
            height > child_height || (height == child_height && parent_hash == hash)
        };
        self.pending.retain(|id, _| may_commit(id.height, id.parent_hash));
        self.evicted.retain(|_, block| may_commit(block.header.height, block.header.parent_hash));
    }

    /// Makes an executed child of the committed block the committed block, and returns it.
    pub fn commit_block(&mut self, id: &ProposalId) -> ExecutedBlock<Overlay> {
        assert_eq!(
            id.parent_hash, self.committed_hash,
            "only a child of the committed block commits"
        );
        let block = self.executed.remove(id).expect("only an executed block commits");
        self.committed_header = block.header.clone();
        self.committed_hash = block.hash;

        self.discard_conflicting_proposals();
        // Blocks are visited in height order, so each parent's fate is known before its children's.
        let mut retained_hashes = vec![block.hash];
        self.executed.retain(|id, executed| {
            let is_descendant = retained_hashes.contains(&id.parent_hash);
            retained_hashes.extend(is_descendant.then_some(executed.hash));
            is_descendant
        });
        block
    }
}

fn iter_at_height<T>(
    blocks: &BTreeMap<ProposalId, T>,
    height: Height,
) -> impl Iterator<Item = (&ProposalId, &T)> {
    blocks.range(ProposalId::get_first_at(height)..).take_while(move |(id, _)| id.height == height)
}
