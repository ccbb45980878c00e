//! The chain as this validator knows it. The replica changes it, and the components read it.

use std::collections::BTreeMap;
use std::sync::Arc;

use dalton_replica::{
    ChainView, MAX_EXECUTION_DEPTH, MAX_LAG_BLOCKS, MAX_PIPELINE_DEPTH, PendingBlock,
};
use dalton_types::{
    Application, BatchId, BlockHeader, BlockRecord, ConfigurationProof, Digest, Height,
    QuorumCertificate, ValidatorIndex, View, VotingState, get_encoded_size,
};

use crate::block_tree::{BlockTree, ProposalId};
use crate::safety::VotingRules;

/// A leader whose uncommitted proposals exceed this size proposes no more.
const MAX_PIPELINE_BYTES: usize = MAX_PROPOSAL_WINDOW_BYTES / 4;
/// What a validator keeps of a leader's uncommitted proposals. It fetches any others once they have
/// a certificate.
pub const MAX_PROPOSAL_WINDOW_BYTES: usize = 32 << 20;
const CAUGHT_UP_LAG_BLOCKS: u64 = 4;

pub struct ChainState<A: Application> {
    pub application: A,
    pub tree: BlockTree<A::Overlay>,
    /// Commit certificates above the committed height.
    pub commit_certificates: BTreeMap<Height, Arc<QuorumCertificate>>,
    pub last_commit_certificate: Option<Arc<QuorumCertificate>>,
    /// A height that an honest peer has committed.
    pub witnessed_height: Height,
    /// Whether the other validators commit blocks without this one.
    pub are_peers_committing: bool,
    pub is_catching_up: bool,
    catch_up_end: Height,
    pub history_start: Height,
    /// Element `i` ends configuration `i`. They are ahead of the ledger while it replays old epochs.
    pub configuration_proofs: Arc<[ConfigurationProof]>,

    pub rules: VotingRules,
    pub leader: Option<ValidatorIndex>,
    /// The current leader's latest proposals.
    pub view_proposals: BTreeMap<Height, ProposalId>,
}

impl<A: Application> ChainState<A> {
    /// `application` must be at the last of `recent_blocks`.
    pub fn new(application: A, recent_blocks: &[BlockRecord]) -> Self {
        let last_record = recent_blocks.last();
        let genesis_header = &application.get_context().genesis_header;
        Self {
            tree: BlockTree::new(
                last_record.map_or(genesis_header, |record| &record.header).clone(),
            ),
            commit_certificates: BTreeMap::new(),
            last_commit_certificate: last_record.map(|record| Arc::clone(&record.proof.votes)),
            witnessed_height: Height(0),
            are_peers_committing: false,
            is_catching_up: false,
            catch_up_end: Height(0),
            history_start: recent_blocks.first().map_or(Height(1), |record| record.header.height),
            configuration_proofs: Arc::default(),
            rules: VotingRules::new(VotingState::default()),
            leader: None,
            view_proposals: BTreeMap::new(),
            application,
        }
    }

    /// Catch-up ends only near the tip. Live batches and a long fetch together would overload the link.
    /// The last blocks are then fetched beside the live batches, and their lag starts no new catch-up.
    pub fn update_catch_up(&mut self) {
        let max_lag_blocks = if self.is_catching_up {
            self.catch_up_end = self.get_committed_height().add_blocks(MAX_LAG_BLOCKS);
            CAUGHT_UP_LAG_BLOCKS
        } else if self.get_committed_height() < self.catch_up_end {
            MAX_EXECUTION_DEPTH
        } else {
            MAX_LAG_BLOCKS / 2
        };
        self.is_catching_up = self.get_lag_blocks() > max_lag_blocks;
    }

    /// Returns the size of the current leader's uncommitted proposals.
    pub fn sum_proposal_bytes(&self) -> usize {
        let proposals = self.view_proposals.values().filter_map(|id| self.tree.get_proposal(id));
        proposals.map(get_encoded_size).sum()
    }

    /// Returns whether the current configuration is known to have ended before `header`. The keys of
    /// a retired validator set may have leaked, so its certificate for such a block means nothing.
    pub fn is_beyond_term(&self, header: &BlockHeader) -> bool {
        let number = self.application.get_context().configuration_number as usize;
        self.configuration_proofs.get(number).is_some_and(|end| !end.covers_header(header))
    }

    /// Returns whether a known recovery may have discarded a block that has a proof from `view`.
    pub fn may_be_discarded(&self, height: Height, view: View) -> bool {
        let number = self.application.get_context().configuration_number as usize;
        !view.is_recovery()
            && self
                .configuration_proofs
                .get(number)
                .is_some_and(|end| end.may_discard_height(height))
    }

    pub fn ends_current_epoch(&self, header: &BlockHeader) -> bool {
        header.ends_epoch && header.epoch == self.application.get_context().epoch
    }

    /// Returns the parent of the epoch's first block. Once a block of the epoch has committed, that
    /// parent can no longer be extended, and a block that does not exist stands in for it.
    pub fn get_epoch_start_block(&self) -> (Height, Digest) {
        let header = &self.tree.committed_header;
        if header.ends_epoch || header.height == Height(0) {
            (header.height, self.tree.committed_hash)
        } else {
            (Height(0), Digest::ZERO)
        }
    }
}

impl<A: Application> ChainView for ChainState<A> {
    type Application = A;

    fn get_application(&self) -> &A {
        &self.application
    }

    fn get_committed_header(&self) -> &BlockHeader {
        &self.tree.committed_header
    }

    fn get_executed_height(&self) -> Height {
        self.tree.executed.keys().next_back().map_or(self.get_committed_height(), |id| id.height)
    }

    fn get_lag_blocks(&self) -> u64 {
        let certified_height =
            self.commit_certificates.keys().next_back().copied().unwrap_or_default();
        let known_height = certified_height.max(self.witnessed_height);
        known_height.0.saturating_sub(self.get_committed_height().0)
    }

    fn find_overlay(&self, header: &BlockHeader) -> Option<&A::Overlay> {
        let id = self.tree.find_executed_id(header.height, header.get_hash())?;
        Some(&self.tree.executed[&id].overlay)
    }

    fn is_catching_up(&self) -> bool {
        self.is_catching_up
    }

    fn are_peers_committing(&self) -> bool {
        self.are_peers_committing
    }

    fn get_view(&self) -> View {
        self.rules.get_view()
    }

    fn get_leader(&self) -> Option<ValidatorIndex> {
        self.leader
    }

    fn find_leader_tip(&self) -> Option<&BlockHeader> {
        if let Some(id) = self.view_proposals.values().next_back() {
            return self.tree.executed.get(id).map(|block| &block.header);
        }
        let (height, hash) = self.rules.get_start_block()?;
        if height < self.get_committed_height() {
            return Some(&self.tree.committed_header);
        }
        self.tree.find_header(height, hash)
    }

    fn can_extend_block(&self, parent: &BlockHeader) -> bool {
        parent.height < self.get_committed_height().add_blocks(MAX_PIPELINE_DEPTH)
            && self.sum_proposal_bytes() <= MAX_PIPELINE_BYTES
            && !self.ends_current_epoch(parent)
    }

    fn find_header(&self, height: Height, hash: Digest) -> Option<&BlockHeader> {
        self.tree.find_header(height, hash)
    }

    fn iter_pending_blocks(&self) -> impl Iterator<Item = &PendingBlock> + Clone {
        self.tree.pending.values()
    }

    fn iter_executed_batches(&self) -> impl Iterator<Item = &BatchId> {
        self.tree.executed.values().flat_map(|block| &block.body.batches).map(|batch| &batch.id)
    }

    fn iter_uncommitted_batches(&self, tip: &BlockHeader) -> impl Iterator<Item = &BatchId> {
        let ids = self.tree.list_chain(tip.height, tip.get_hash());
        ids.into_iter().flat_map(|id| &self.tree.executed[&id].body.batches).map(|batch| &batch.id)
    }
}
