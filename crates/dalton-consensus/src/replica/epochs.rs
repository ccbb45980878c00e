//! Epoch boundaries, and the return of a validator whose log is lost.
//!
//! Execution marks the block that ends an epoch. Nobody prepares its child in the same epoch, and
//! the next epoch starts from it, in view 0, once it has committed. Batches and time votes carry on.

use std::sync::Arc;

use dalton_bft::safety::VotingRules;
use dalton_bft::{BlockTree, ProposalId, VoteTallies, get_leader};
use dalton_replica::Status;
use dalton_replica::{ChainView, Participation};
use dalton_types::{
    Application, BlockHeader, BlockRecord, CommittedBlock, ConfigurationProof, Height, LogEntry,
    Operation, Proposal, ValidatorIndex, VotingState,
};

use super::Replica;
use crate::{Message, describe_discarded_block};

impl<A: Application> Replica<A> {
    /// Returns whether this validator votes only once a `Rejoin` of its own has ended the epoch.
    pub fn needs_new_epoch(&self) -> bool {
        matches!(self.env.participation, Participation::Rejoining { .. })
    }

    /// Returns the latest status of each reachable validator, this one included.
    pub fn list_statuses(&self) -> Vec<(ValidatorIndex, Status)> {
        let get_status = |index| match index == self.env.identity.index {
            true => (index, self.get_status()),
            false => (index, self.env.peers.get_status(index)),
        };
        self.env.peers.iter_reachable().map(get_status).collect()
    }

    /// Sets the verified proofs from genesis to the latest known configuration.
    pub fn set_configuration_proofs(&mut self, proofs: Arc<[ConfigurationProof]>) {
        self.chain.configuration_proofs = proofs;
        self.accept_configuration_proof();
    }

    /// A proof can survive a crash that its block does not, and the keys that it retires cannot
    /// vote again. So its votes commit the block, which is in the logs of a quorum.
    fn accept_configuration_proof(&mut self) {
        if self.chain.is_beyond_term(&self.chain.tree.committed_header) {
            return self.halt(describe_discarded_block(self.chain.get_committed_height()));
        }
        let number = self.env.identity.context.configuration_number as usize;
        if let Some(proof) = self.chain.configuration_proofs.get(number) {
            self.handle_certificate(self.env.identity.index, Arc::clone(&proof.block.proof.votes));
        }
    }

    /// Returns a committed height that a peer claims. Peers that joined later have no stake in the
    /// ledger's configuration, so the proof of the latest one vouches for their claims.
    pub(super) fn find_witnessed_height(&self) -> Height {
        let peers = &self.env.peers;
        let proven_height = (self.chain.configuration_proofs.last())
            .map(|proof| proof.block.header.height)
            .filter(|&height| height > self.chain.get_committed_height())
            .filter(|&height| {
                peers
                    .rank_sources()
                    .iter()
                    .any(|&peer| peers.get_status(peer).committed_height >= height)
            });
        peers.find_witnessed_height().max(proven_height.unwrap_or_default())
    }

    /// Returns the state after the highest prepared block, if that is executed and uncommitted.
    pub fn find_prepared_overlay(&self) -> Option<&A::Overlay> {
        let target = self.chain.rules.get_highest_target()?;
        self.chain.find_overlay(self.chain.tree.find_header(target.height, target.header_hash)?)
    }

    pub(super) fn require_rejoin(&mut self) {
        self.env.participation = Participation::Rejoining { is_nonce_committed: false };
        self.proposer.stop_leading();
        self.env.outbox.discard_withheld_messages();
        self.persist_voting_state();
        self.env.outbox.broadcast_message(Message::Status(self.get_status()));
    }

    pub(super) fn persist_voting_state(&mut self) {
        let entry = LogEntry { voting_state: self.get_logged_state(), proposals: Vec::new() };
        self.env.outbox.persist_entry(entry);
    }

    /// Returns the voting state that the log must hold.
    pub(super) fn get_logged_state(&self) -> VotingState {
        self.env.participation.get_logged_state(self.chain.rules.get_state())
    }

    pub(super) fn record_rejoins(&mut self, block: &CommittedBlock) {
        self.views.record_rejoins(&self.env, block);
        if let Participation::Rejoining { is_nonce_committed } = &mut self.env.participation {
            let rejoin = Operation::Rejoin { incarnation: self.env.identity.incarnation };
            *is_nonce_committed |= block
                .iter_positioned_transactions()
                .any(|transaction| transaction.get_body().operation == rejoin);
        }
    }

    /// `last_record` is the committed block that ends the epoch, or a restored one of a later epoch.
    pub(super) fn start_next_epoch(&mut self, last_record: &BlockRecord) {
        // If every log moved to the next epoch and a power loss took this block from every store,
        // nobody could commit it again. So it becomes durable before the first vote.
        let BlockHeader { height, parent_hash, .. } = last_record.header;
        let proposal =
            Proposal { height, parent_hash, time_votes: Arc::clone(&last_record.time_votes) };
        let entry = LogEntry { voting_state: self.get_logged_state(), proposals: vec![proposal] };
        self.env.outbox.discard_withheld_messages();
        self.env.epoch_barrier = Some(self.env.outbox.persist_entry(entry));

        let context = Arc::clone(self.chain.application.get_context());
        tracing::info!(epoch = %context.epoch, %height, "starting an epoch");
        self.batches.set_context(&self.env, Arc::clone(&context));
        self.cutoffs.change_configuration(&self.env.identity.context, &context);
        self.env.set_context(Arc::clone(&context));
        self.skips.set_context(&context);
        self.proposer.set_context(Arc::clone(&context));
        self.tallies = VoteTallies::new(context);
        self.chain.tree = BlockTree::new(last_record.header.clone());
        self.chain.commit_certificates.clear();
        self.missing_blocks.handle_epoch_start();
        self.sent_votes.clear();
        self.chain.view_proposals.clear();

        self.next_leader = None;
        self.views.update_first_view(&self.chain, last_record);
        self.proposer.stop_leading();
        self.env.is_log_confirmed |= self.env.peers.has_hello_quorum();
        let was_rejoining = self.needs_new_epoch();
        self.load_voting_state();
        if was_rejoining && !self.needs_new_epoch() {
            // A standby casts no vote that would log this, and a restart must not undo it.
            self.persist_voting_state();
        }
        self.env.outbox.broadcast_message(Message::Status(self.get_status()));
        self.handle_peer_change();
    }

    /// Starts the current epoch from the log if that is of this epoch, and from view 0 otherwise.
    pub(super) fn load_voting_state(&mut self) {
        let context = Arc::clone(&self.env.identity.context);
        let LogEntry { voting_state, proposals } =
            self.env.participation.enter_epoch(context.epoch);
        for proposal in proposals {
            // The log can also hold abandoned proposals of the previous validator set.
            if proposal.height > self.chain.get_committed_height()
                && proposal.time_votes.verify(&context).is_ok()
                && let Some(block) =
                    self.chain.tree.insert_proposal(&context, ProposalId::new(&proposal), proposal)
            {
                block.is_logged = true;
            }
        }
        let view = voting_state.view;
        self.chain.rules = VotingRules::new(voting_state);
        self.recovered_prepare_target = self.chain.rules.get_last_prepared_in_view();
        self.commit_vote_bound = self.chain.rules.get_highest_target();
        self.chain.leader = get_leader(&context, view);
        self.views.resume_from_log(&self.env, &self.chain);
    }
}
