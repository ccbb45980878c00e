//! A clean stop. The validator announces it, admits nothing more, and votes until it exits, so a
//! leader is replaced without a timeout and no admitted transaction has to be sent again.

use dalton_types::{Application, ValidatorIndex};

use super::Replica;
use crate::Message;

impl<A: Application> Replica<A> {
    pub fn begin_stop(&mut self) {
        self.env.is_stopping = true;
        self.env.outbox.broadcast_message(Message::Status(self.get_status()));
        self.handle_peer_change();
    }

    /// Returns whether running for longer, after [`Self::begin_stop`], would help nobody.
    pub fn is_ready_to_stop(&self) -> bool {
        let has_admitted =
            self.batches.builder.has_unflushed() || self.batches.builder.has_flushed();
        let must_hand_over = self.chain.leader == Some(self.env.identity.index)
            && self.views.has_usable_successor(&self.env, &self.chain);
        let is_needed = has_admitted || must_hand_over || !self.views.is_view_healthy();
        self.env.is_stopping && !(self.env.is_quorum_reachable && is_needed)
    }

    pub fn list_unreachable_validators(&self) -> Vec<ValidatorIndex> {
        let indexes = self.env.identity.context.validators.iter_entries().map(|(index, _)| index);
        indexes.filter(|&index| !self.env.peers.is_reachable(index)).collect()
    }
}
