//! Epoch boundaries, and the return of a validator whose log is lost.
//!
//! Execution marks the block that ends an epoch. Nobody prepares its child in the same epoch, and
//! the next epoch starts from it, in view 0, once it has committed. Batches and time votes carry on.

use std::sync::Arc;

use dalton_types::{
    Application, BlockHeader, BlockRecord, CommittedBlock, ConfigurationProof, Digest, Height,
    LogEntry, Operation, Proposal, View, VotingState,
};

use super::{NewViews, Replica};
use crate::block_tree::{BlockTree, ProposalId};
use crate::participation::Participation;
use crate::safety::VotingRules;
use crate::tally::VoteTallies;
use crate::{Message, get_leader};

impl<A: Application> Replica<A> {
    /// Returns whether this validator votes only once a `Rejoin` of its own has ended the epoch.
    pub fn needs_new_epoch(&self) -> bool {
        matches!(self.participation, Participation::Rejoining { .. })
    }

    /// Sets the verified proofs from genesis to the latest known configuration.
    pub fn set_configuration_proofs(&mut self, proofs: Arc<[ConfigurationProof]>) {
        self.configuration_proofs = proofs;
    }

    /// Returns whether the current configuration is known to have ended before `header`. The keys of
    /// a retired validator set may have leaked, so its certificate for such a block means nothing.
    pub(super) fn is_beyond_term(&self, header: &BlockHeader) -> bool {
        let number = self.identity.context.configuration_number as usize;
        self.configuration_proofs.get(number).is_some_and(|end| !end.covers_header(header))
    }

    pub(super) fn require_rejoin(&mut self) {
        self.participation = Participation::Rejoining { is_nonce_committed: false };
        self.leadership = None;
        self.outbox.discard_withheld_messages();
        self.outbox.persist_entry(LogEntry {
            voting_state: self.get_logged_state(),
            proposals: Vec::new(),
        });
        self.outbox.broadcast_message(Message::Status(self.get_status()));
    }

    /// Returns the voting state that the log must hold.
    pub(super) fn get_logged_state(&self) -> VotingState {
        self.participation.get_logged_state(&self.rules)
    }

    pub(super) fn record_rejoins(&mut self, block: &CommittedBlock) {
        if block.record.header.ends_epoch {
            let validators = &self.identity.context.validators;
            self.rejoined_validators = (block.iter_positioned_transactions())
                .map(|transaction| transaction.get_body())
                .filter(|body| matches!(body.operation, Operation::Rejoin { .. }))
                .filter_map(|body| validators.find_index(&body.sender))
                .collect();
        }
        if let Participation::Rejoining { is_nonce_committed } = &mut self.participation {
            let rejoin = Operation::Rejoin { incarnation: self.identity.incarnation };
            *is_nonce_committed |= block
                .iter_positioned_transactions()
                .any(|transaction| transaction.get_body().operation == rejoin);
        }
    }

    pub(super) fn ends_current_epoch(&self, header: &BlockHeader) -> bool {
        header.ends_epoch && header.epoch == self.identity.context.epoch
    }

    /// Returns the parent of the epoch's first block. Once a block of the epoch has committed, that
    /// parent can no longer be extended, and a block that does not exist stands in for it.
    pub(super) fn get_epoch_start_block(&self) -> (Height, Digest) {
        let header = &self.tree.committed_header;
        if header.ends_epoch || header.height == Height(0) {
            (header.height, self.tree.committed_hash)
        } else {
            (Height(0), Digest::ZERO)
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
        self.outbox.discard_withheld_messages();
        self.epoch_barrier = Some(self.outbox.persist_entry(entry));

        let context = Arc::clone(self.application.get_context());
        tracing::info!(epoch = %context.epoch, %height, "starting an epoch");
        self.identity.context = Arc::clone(&context);
        self.is_member = self.identity.is_member();
        self.peers.set_context(Arc::clone(&context));
        self.pool.set_context(Arc::clone(&context));
        self.batch_builder.set_context(Arc::clone(&context));
        self.collector.set_context(Arc::clone(&context));
        self.tallies = VoteTallies::new(context);
        self.tree = BlockTree::new(last_record.header.clone());
        self.commit_certificates.clear();
        self.block_fetch.handle_epoch_start();
        self.sent_votes.clear();
        self.view_proposals.clear();
        self.new_views = NewViews::default();
        self.next_epoch_leader = None;
        self.update_first_view(last_record);
        self.leadership = None;
        self.is_log_confirmed |= self.peers.has_hello_quorum();
        let was_rejoining = self.needs_new_epoch();
        self.load_voting_state();
        if was_rejoining && !self.needs_new_epoch() {
            // A standby casts no vote that would log this, and a restart must not undo it.
            self.outbox.persist_entry(LogEntry {
                voting_state: self.get_logged_state(),
                proposals: Vec::new(),
            });
        }
        self.outbox.broadcast_message(Message::Status(self.get_status()));
        self.handle_peer_change();
    }

    pub(super) fn update_first_view(&mut self, last_record: &BlockRecord) {
        self.first_view = match last_record.header.ends_epoch {
            true => self.find_first_view(&self.identity.context, &last_record.time_votes.quorum),
            false => View(1),
        };
    }

    /// Starts the current epoch from the log if that is of this epoch, and from view 0 otherwise.
    pub(super) fn load_voting_state(&mut self) {
        let context = Arc::clone(&self.identity.context);
        let LogEntry { voting_state, proposals } = self.participation.enter_epoch(context.epoch);
        for proposal in proposals {
            // The log can also hold abandoned proposals of the previous validator set.
            if proposal.height > self.get_committed_height()
                && proposal.time_votes.verify(&context).is_ok()
                && let Some(block) =
                    self.tree.insert_proposal(&context, ProposalId::new(&proposal), proposal)
            {
                block.is_logged = true;
            }
        }
        let view = voting_state.view;
        self.rules = VotingRules::new(voting_state);
        self.commit_vote_bound = self.rules.get_highest_target();
        self.leader = get_leader(&context, view);
        // A restarted leader never proposes in its view again. Its first status says so.
        let has_led = self.leader == Some(self.identity.index);
        self.requested_view = View(view.0 + u64::from(has_led));
        self.recovered_view = view;
    }
}
