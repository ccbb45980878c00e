//! Voids closed auctions, and releases their bidders.
//!
//! From rules version 4 on, a book beyond one block's budget shrinks from its end over several
//! blocks. Meanwhile the auction stays queued, and can neither get a key nor be opened or cleared.

use std::sync::Arc;

use dalton_types::{AuctionId, AuctionPhase, RulesVersion, VoidReason};

use super::MarketExecution;
use super::closing::ClosedAuction;
use crate::balances::Balances;

impl MarketExecution<'_> {
    /// Starts with the overdue auctions, so that they do not wait for a large book.
    pub(super) fn void_due_auctions(&mut self, balances: &mut Balances<'_>) {
        let mut released_count = 0;
        while released_count < self.get_bidder_budget() {
            let (mut queue, reasons) = (self.market.queue.iter(), &self.market.void_reasons);
            let overdue_index = queue.clone().position(|closed| self.is_overdue(closed));
            let find_unfinished = || queue.position(|closed| reasons.contains_key(&closed.id));
            let Some(index) = overdue_index.or_else(find_unfinished) else { break };
            released_count += self.void_queued_auction(index, VoidReason::OpeningTimeout, balances);
        }
    }

    /// Returns the number of bidders that it releases. An auction keeps its first `reason`.
    pub(super) fn void_queued_auction(
        &mut self,
        queue_index: usize,
        reason: VoidReason,
        balances: &mut Balances<'_>,
    ) -> usize {
        let closed = Arc::make_mut(&mut self.market.queue).remove(queue_index);
        let mut closed = closed.expect("the caller found the auction");
        let participants = &mut closed.book.participants;
        let remaining_count = match self.rules_version {
            RulesVersion::V1 | RulesVersion::V2 | RulesVersion::V3 => 0,
            RulesVersion::V4 => participants.get_length().saturating_sub(self.get_bidder_budget()),
        };
        let released = participants.split_off(remaining_count);
        if remaining_count == 0 {
            let cutoff_ms = self.market.auctions[&closed.id].summary.cutoff_ms;
            self.credit_account(closed.auctioneer.index, closed.escrow_cents, cutoff_ms, balances);
        }
        for participant in &released {
            let account = participant.account_index;
            self.market.usage.release_bidder(closed.id, account, &participant.bidder);
            if let Some(claim) = participant.funds {
                self.market.holds.release_claim(account, claim, 0, balances);
            }
        }
        self.market.key_sources.remove(&closed.id);
        let reason = self.market.void_reasons.remove(&closed.id).unwrap_or(reason);
        if remaining_count == 0 {
            self.record_voiding(closed.id, reason);
        } else {
            self.market.void_reasons.insert(closed.id, reason);
            Arc::make_mut(&mut self.market.queue).insert(queue_index, closed);
        }
        released.len()
    }

    fn is_overdue(&self, closed: &ClosedAuction) -> bool {
        let auction = &self.market.auctions[&closed.id];
        self.market.is_awaiting_key(closed.id)
            && !self.market.deferred_keys.contains_key(&closed.id)
            && self.time_ms >= closed.closed_ms.add_ms(auction.terms.opening_timeout_ms)
            && auction
                .summary
                .closing
                .is_some_and(|closing| self.height >= self.get_opening_deadline(closing.height))
    }

    pub(super) fn record_voiding(&mut self, id: AuctionId, reason: VoidReason) {
        let (height, time_ms) = (self.height, self.time_ms);
        self.finish_auction(id, AuctionPhase::Voided { height, time_ms, reason });
    }
}
