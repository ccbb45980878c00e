//! Cancels and postpones open auctions.
//!
//! A cancellation only marks the auction, and the next block voids it before it reaches any cutoff. So
//! the auction is never queued, which is the validators' condition for releasing shares of its opening
//! key. And its result precedes a block's transactions, as an audit requires.

use dalton_types::{
    AuctionId, AuctionPhase, MAX_CUTOFF_NOTICE_MS, MIN_CUTOFF_NOTICE_MS, PublicKey, Roles,
    RulesVersion, SealingKey, Timestamp, TransactionResult, VoidReason,
};

use super::MarketExecution;
use super::timeline::PendingAccounts;
use crate::auctions::{Auctions, check_auction_times};
use crate::balances::Balances;

impl MarketExecution<'_> {
    pub fn cancel_auction(
        &mut self,
        id: AuctionId,
        sender: PublicKey,
        sender_roles: Roles,
    ) -> Result<(), TransactionResult> {
        self.check_control(id, sender, sender_roles)?;
        self.market.cancelled_ids.insert(id, ());
        Ok(())
    }

    pub fn postpone_auction(
        &mut self,
        id: AuctionId,
        sender: PublicKey,
        sender_roles: Roles,
        cutoff_ms: Timestamp,
        announced: &Auctions,
    ) -> Result<(), TransactionResult> {
        self.check_control(id, sender, sender_roles)?;
        let summary = self.market.auctions[&id].summary;
        let original_ms = *self.market.original_cutoffs.get(&id).unwrap_or(&summary.cutoff_ms);
        // Without a total limit, an escrow could stay out of its owner's creditors' reach forever.
        if cutoff_ms <= summary.cutoff_ms || cutoff_ms > original_ms.add_ms(MAX_CUTOFF_NOTICE_MS) {
            return Err(TransactionResult::InvalidAuctionTimes);
        }
        check_auction_times(announced, &self.market, self.time_ms, summary.open_ms, cutoff_ms)?;
        let book = self.market.open_books.remove(&(summary.cutoff_ms, id));
        self.move_cutoff(
            id,
            book.ok_or(TransactionResult::AuctionAlreadyCancelled)?,
            cutoff_ms,
            None,
        );
        self.market.halt.release_cutoff(id);
        self.market.grace.record_postponement(id, summary.cutoff_ms);
        Ok(())
    }

    fn check_control(
        &self,
        id: AuctionId,
        sender: PublicKey,
        sender_roles: Roles,
    ) -> Result<(), TransactionResult> {
        let auction = self.market.get_auction(&id).ok_or(TransactionResult::UnknownAuction)?;
        if auction.summary.auctioneer != sender && !sender_roles.operator {
            return Err(TransactionResult::MissingRole);
        }
        if auction.summary.auctioneer != sender
            && self.context.parameters.operator_controls.is_none()
        {
            return Err(TransactionResult::ControlsNotEnabled);
        }
        if self.market.cancelled_ids.contains_key(&id)
            || matches!(auction.phase, AuctionPhase::Voided { reason: VoidReason::Cancelled, .. })
        {
            return Err(TransactionResult::AuctionAlreadyCancelled);
        }
        let key = (auction.summary.cutoff_ms, id);
        let is_open = self.market.is_auction_open(&id);
        let is_held = is_open && self.market.halt.moves_cutoff(key);
        if !is_held && key.0 < self.time_ms.add_ms(MIN_CUTOFF_NOTICE_MS) {
            return Err(TransactionResult::CutoffTooNear);
        }
        // A chain recovery also ends auctions before their cutoff.
        if !is_open && self.rules_version >= RulesVersion::V5 {
            return Err(TransactionResult::AuctionAlreadyCancelled);
        }
        Ok(())
    }

    /// An escrow returns with the effective time of the cancellation, so a stall does not change
    /// which maturities and cutoffs it funds.
    pub(super) fn void_cancelled_auctions(
        &mut self,
        parent_time_ms: Timestamp,
        balances: &mut Balances<'_>,
    ) {
        while let Some((id, ())) = self.market.cancelled_ids.pop_first() {
            // Rules version 4 also marks auctions that a chain recovery has voided.
            if self.market.is_auction_open(&id) {
                self.void_open_auction(id, VoidReason::Cancelled, parent_time_ms, balances);
            }
        }
    }

    /// Voids the auctions that need one of `lost_keys`. A closed one whose book or key is still
    /// deferred is left to its opening timeout.
    pub(super) fn void_lost_auctions(
        &mut self,
        lost_keys: &[SealingKey],
        parent_time_ms: Timestamp,
        balances: &mut Balances<'_>,
    ) {
        for id in Vec::from_iter(self.market.iter_unfinished_ids().copied()) {
            let auction = &self.market.auctions[&id];
            if auction.opening_key.is_some()
                || self.market.deferred_keys.contains_key(&id)
                || !lost_keys.contains(&auction.sealing_key)
                || self.market.deferred.books.contains_key(&(auction.summary.cutoff_ms, id))
            {
                continue;
            }
            if let Some(index) = self.market.queue.iter().position(|closed| closed.id == id) {
                self.void_queued_auction(index, VoidReason::SharesLost, balances);
            } else {
                self.void_open_auction(id, VoidReason::SharesLost, parent_time_ms, balances);
            }
        }
    }

    fn void_open_auction(
        &mut self,
        id: AuctionId,
        reason: VoidReason,
        parent_time_ms: Timestamp,
        balances: &mut Balances<'_>,
    ) {
        let key = (self.market.auctions[&id].summary.cutoff_ms, id);
        let book = self.market.open_books.remove(&key).expect("the auction is open");
        self.credit_account(book.auctioneer.index, book.escrow_cents, parent_time_ms, balances);
        self.record_voiding(id, reason);
        self.market.extensions.remove(&id);
        self.market.halt.release_cutoff(id);
        self.market.grace.record_cancellation(id, parent_time_ms);
        let mut pending = PendingAccounts::new(self, parent_time_ms);
        self.visit_or_defer_book(key, book, &mut pending, balances);
    }
}
