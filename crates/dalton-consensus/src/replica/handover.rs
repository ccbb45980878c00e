//! A clean stop. The validator announces it, admits nothing more, and votes until it exits, so a
//! leader is replaced without a timeout and no admitted transaction has to be sent again.
//!
//! At a switch of release all validators stop at once, so no peer can keep the record of a clean
//! stop. The next program gets a [`Handover`] instead.

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_availability::{AdmissionClass, UNKNOWN_CUTOFF_MS};
use dalton_closes::CleanStop;
use dalton_replica::timing::MAX_OBSERVED_SLOT_LEAD_MS;
use dalton_types::{Application, AuctionId, Timestamp, Transaction, ValidatorIndex};

use super::Replica;
use crate::Message;

/// What a validator's next program needs to account for every transaction that this one accepted.
/// The next release must decode it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Handover {
    /// Those that are uncommitted, oldest batch first.
    pub transactions: Vec<Transaction>,
    /// As in [`CleanStop`], or `None` if a bid may be lost in any open auction.
    unconfirmed_auctions: Option<Vec<AuctionId>>,
    unknown_bid_slot_ms: Timestamp,
}

impl<A: Application> Replica<A> {
    /// This replica must get no event or submission afterwards.
    pub fn create_handover(&self) -> Handover {
        let builder = &self.batches.builder;
        let mut copies: Vec<_> = (builder.iter_uncommitted())
            .filter(|(_, transaction)| self.holds_transaction(&transaction.get_copy_id()))
            .collect();
        copies.sort_by_key(|&(slot_ms, _)| slot_ms.unwrap_or(Timestamp(u64::MAX)));
        let last_slot_ms = self.env.now.to_timestamp().add_ms(MAX_OBSERVED_SLOT_LEAD_MS);
        Handover {
            transactions: copies.into_iter().map(|(_, transaction)| transaction.clone()).collect(),
            unconfirmed_auctions: (builder.lost_bids.has_inherited_auctions())
                .then(|| builder.lost_bids.iter_auctions().collect()),
            unknown_bid_slot_ms: self.batches.get_inherited_bid_slot().max(last_slot_ms),
        }
    }

    /// Call this before the first event. No other process of this validator may have run since
    /// `handover` was created.
    pub fn adopt_handover(&mut self, handover: Handover) {
        // The clock is not synchronized yet.
        let time_ms = self.get_committed_header().time_ms;
        for transaction in handover.transactions {
            let operation = &transaction.get_body().operation;
            let cutoff_ms = operation.find_bid_cutoff(time_ms, |id| {
                self.chain.application.find_auction_cutoff(id).or(Some(UNKNOWN_CUTOFF_MS))
            });
            let class = match operation.is_bid() || operation.is_for_validators() {
                true => AdmissionClass::Reserved,
                false => AdmissionClass::Ordinary,
            };
            if !self.holds_transaction(&transaction.get_copy_id()) {
                self.batches.builder.insert_transaction(time_ms, transaction, class, cutoff_ms);
            }
        }
        if let Some(auction_ids) = handover.unconfirmed_auctions {
            self.batches.builder.lost_bids.set_inherited_auctions(auction_ids);
        }
        self.batches.set_inherited_bid_slot(handover.unknown_bid_slot_ms);
    }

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
