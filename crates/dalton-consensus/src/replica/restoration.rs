//! Continuing from a state that was rebuilt outside of consensus, after state sync or a repair.
//!
//! Skipping committed blocks changes no promise, so the voting state stays as it is.

use std::sync::Arc;

use dalton_replica::{ChainView, Timer};
use dalton_types::{Application, BlockRecord, Height, ValidatorIndex};

use super::Replica;
use crate::missing_blocks::MissingBlocks;

impl<A: Application> Replica<A> {
    /// `application` must be at the last of `recent_blocks`, which are as in
    /// [`dalton_types::RecoveredState`]. Returns `false`, and changes nothing, unless it is ahead.
    pub fn restore_application(&mut self, application: A, recent_blocks: &[BlockRecord]) -> bool {
        let is_ahead =
            |record: &&BlockRecord| record.header.height > self.chain.get_committed_height();
        let Some(last_record) = recent_blocks.last().filter(is_ahead) else { return false };
        let (height, time_ms) = (last_record.header.height, last_record.header.time_ms);
        self.chain.application = application;
        self.execution.iter_mut().for_each(|execution| execution.is_obsolete = true);
        let context = Arc::clone(self.chain.application.get_context());
        self.batches.skip_blocks(Arc::clone(&context), recent_blocks);
        self.time_voter.handle_commit(time_ms);
        self.proposer.handle_commit(time_ms);
        self.chain.last_commit_certificate = Some(Arc::clone(&last_record.proof.votes));
        self.chain.history_start = recent_blocks[0].header.height;
        self.missing_blocks = MissingBlocks::default();

        if context.epoch == self.env.identity.context.epoch {
            self.chain.tree.skip_to_block(&context, last_record.header.clone());
            self.tallies.handle_commit(height);
            self.chain.commit_certificates.retain(|&certified, _| certified > height);
            self.chain.view_proposals.retain(|&proposed, _| proposed > height);
            self.sent_votes.retain(|vote| vote.target.height > height);

            self.handle_peer_change();
        } else {
            self.start_next_epoch(last_record);
        }
        self.env.timers.schedule(Timer::Execute, self.env.now.monotonic);
        self.update_close_deadline();
        self.request_blocks();
        true
    }

    /// Sets the height from which this validator claims to serve every committed block.
    pub fn set_history_start(&mut self, height: Height) {
        self.chain.history_start = height;
    }

    /// Returns the lowest height from which a reachable peer claims to serve blocks, once a quorum
    /// is reachable.
    pub fn find_peer_history_start(&self) -> Option<Height> {
        let peers = &self.env.peers;
        let starts =
            peers.rank_sources().into_iter().map(|peer| peers.get_status(peer).history_start);
        let quorum_stake = self.env.identity.context.validators.get_quorum_stake();
        starts.min().filter(|_| peers.get_reachable_stake() >= quorum_stake)
    }

    /// Returns a height that an honest peer has committed.
    pub fn get_witnessed_height(&self) -> Height {
        self.chain.witnessed_height
    }

    /// Returns the reachable peers, best source first, and the heights that they claim.
    pub fn list_peer_heights(&self) -> Vec<(ValidatorIndex, Height)> {
        let sources = self.env.peers.rank_sources().into_iter();
        sources.map(|peer| (peer, self.env.peers.get_status(peer).committed_height)).collect()
    }
}
