//! A clean stop. The validator announces it, admits nothing more, and votes until it exits, so a
//! leader is replaced without a timeout and no admitted transaction has to be sent again.

use dalton_closes::CleanStop;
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
        let awaits_record = self.batches.builder.lost_bids.has_inherited_auctions()
            && !self.processes.is_stop_recorded(&self.env);
        let must_hand_over = self.chain.leader == Some(self.env.identity.index)
            && self.views.has_usable_successor(&self.env, &self.chain);
        let is_needed = self.has_uncommitted_transactions()
            || awaits_record
            || must_hand_over
            || !self.views.is_view_healthy();
        self.env.is_stopping && !(self.env.is_quorum_reachable && is_needed)
    }

    /// Adopts the clean stop of the previous process, and announces that of this one. Call this at
    /// each tick.
    pub(super) fn update_clean_stops(&mut self) {
        if !self.batches.builder.lost_bids.has_inherited_auctions() {
            return;
        }
        if let Some(stop) = self.processes.take_previous_stop(&self.env) {
            tracing::info!("the peers confirm that the previous process stopped cleanly");
            self.batches.builder.lost_bids.set_inherited_auctions(stop.unconfirmed_auctions);
            self.batches.set_inherited_bid_slot(stop.unknown_bid_slot_ms);
        }
        if self.env.is_stopping && !self.has_uncommitted_transactions() {
            let stop = CleanStop {
                configuration_number: self.env.identity.context.configuration_number,
                unconfirmed_auctions: self.batches.builder.lost_bids.iter_auctions().collect(),
                unknown_bid_slot_ms: self.batches.get_inherited_bid_slot(),
            };
            self.processes.announce_stop(&mut self.env, stop);
        }
    }

    fn has_uncommitted_transactions(&self) -> bool {
        self.batches.builder.has_unflushed() || self.batches.builder.has_flushed()
    }

    pub fn list_unreachable_validators(&self) -> Vec<ValidatorIndex> {
        let indexes = self.env.identity.context.validators.iter_entries().map(|(index, _)| index);
        indexes.filter(|&index| !self.env.peers.is_reachable(index)).collect()
    }
}
