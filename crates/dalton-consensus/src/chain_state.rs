//! The chain as this validator knows it. The replica changes it, and the components read it.

use std::collections::BTreeMap;
use std::sync::Arc;

use dalton_types::{
    Application, BID_SLOT_WINDOW_MS, BatchId, BlockHeader, BlockRecord, ConfigurationProof, Digest,
    Height, MAX_FLUSH_LEAD_MS, QuorumCertificate, SlotKind, Timestamp, ValidatorIndex, VotingState,
    get_encoded_size,
};

use crate::block_tree::{BlockTree, ProposalId};
use crate::safety::VotingRules;
use crate::schedule::Schedule;

/// The most uncommitted blocks that an honest leader has proposed.
pub const MAX_PIPELINE_DEPTH: u64 = MAX_EXECUTION_DEPTH / 2;
/// No block further than this above the committed one is executed. It bounds the overlays in
/// memory and the header chain in a certificate.
pub const MAX_EXECUTION_DEPTH: u64 = dalton_types::MAX_PROOF_DESCENDANT_COUNT as u64 + 1;
/// A leader whose uncommitted proposals exceed this size proposes no more.
pub const MAX_PIPELINE_BYTES: usize = MAX_PROPOSAL_WINDOW_BYTES / 4;
/// What a validator keeps of a leader's uncommitted proposals. It fetches any others once they have
/// a certificate.
pub const MAX_PROPOSAL_WINDOW_BYTES: usize = 32 << 20;
/// A validator further behind than this is unavailable to clients and is passed over as leader.
pub const MAX_LAG_BLOCKS: u64 = MAX_PIPELINE_DEPTH;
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

    pub fn get_committed_height(&self) -> Height {
        self.tree.committed_header.height
    }

    /// Returns how many blocks are known to be committed elsewhere and not here.
    pub fn get_lag_blocks(&self) -> u64 {
        let certified_height =
            self.commit_certificates.keys().next_back().copied().unwrap_or_default();
        let known_height = certified_height.max(self.witnessed_height);
        known_height.0.saturating_sub(self.get_committed_height().0)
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

    pub fn get_schedule(&self) -> Schedule<impl Fn(Timestamp) -> Option<Timestamp>> {
        Schedule {
            interval_ms: self.application.get_context().parameters.block_interval_ms,
            committed_time_ms: self.tree.committed_header.time_ms,
            find_next_cutoff: |after_ms| self.application.find_next_cutoff(after_ms),
        }
    }

    /// Returns whether `slot_ms` is a regular slot, or a bid slot shortly before a known cutoff.
    pub fn is_slot_open(&self, slot_ms: Timestamp) -> bool {
        match SlotKind::from_slot(slot_ms) {
            Some(SlotKind::Regular) => true,
            Some(SlotKind::Bid) => self
                .application
                .find_next_cutoff(slot_ms)
                .is_some_and(|cutoff_ms| cutoff_ms <= slot_ms.add_ms(BID_SLOT_WINDOW_MS)),
            None => false,
        }
    }

    /// Returns whether a block between the committed one and `now_ms` could hold the batch.
    pub fn is_slot_current(&self, now_ms: Timestamp, id: &BatchId) -> bool {
        let parameters = &self.application.get_context().parameters;
        id.flush_ms <= now_ms.add_ms(MAX_FLUSH_LEAD_MS)
            && !id.is_expired_at(self.tree.committed_header.time_ms, parameters)
    }

    /// Returns the search for the next cutoff in the state after `header`, which must be executed or
    /// the committed block. A block's validity must not depend on which ancestors have committed.
    pub fn get_cutoff_lookup(
        &self,
        header: &BlockHeader,
    ) -> impl Fn(Timestamp) -> Option<Timestamp> + use<'_, A> {
        let overlay = self.find_overlay(header);
        move |after_ms| match overlay {
            Some(overlay) => A::find_next_cutoff_in(overlay, after_ms),
            None => self.application.find_next_cutoff(after_ms),
        }
    }

    /// Returns `None` unless the block is executed and uncommitted.
    pub fn find_overlay(&self, header: &BlockHeader) -> Option<&A::Overlay> {
        let id = self.tree.find_executed_id(header.height, header.get_hash())?;
        Some(&self.tree.executed[&id].overlay)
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
