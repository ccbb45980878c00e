//! Rules version 4: a loan waits for an auction whose cutoff has moved past its maturity.
//!
//! This is the only wait for a later event. That auction, and others before it, would in turn wait
//! for the loan. So the first auction of the queue stops waiting once the collection has done all that
//! it can: whatever is still undecided then waits for a moved cutoff.

use dalton_types::{AuctionId, Direction, Timestamp};

use crate::balances::Balances;
use crate::market::{AuctionKey, Market, MarketExecution};

/// The greatest distance from a maturity to a moved cutoff for which the loan waits: one hour.
pub const MAX_ROLLOVER_WAIT_MS: u64 = 3_600_000;

impl Market {
    /// Returns the first maturity that can wait for the auction, if its cutoff has moved.
    fn find_first_waiting_maturity(&self, id: AuctionId) -> Option<Timestamp> {
        let original_ms = *self.original_cutoffs.get(&id)?;
        let cutoff_ms = self.auctions[&id].summary.cutoff_ms;
        Some(original_ms.max(cutoff_ms.subtract_ms(MAX_ROLLOVER_WAIT_MS)))
    }

    /// Returns whether an account that is short in the round at `time_ms` waits for a later cutoff.
    pub(in crate::market) fn awaits_moved_cutoff(&self, account: u32, time_ms: Timestamp) -> bool {
        let is_awaited = |&id: &AuctionId| {
            let cutoff_ms = self.auctions[&id].summary.cutoff_ms;
            let first_ms = self.find_first_waiting_maturity(id);
            first_ms.is_some_and(|first_ms| (first_ms..cutoff_ms).contains(&time_ms))
                && self.can_pay_account((cutoff_ms, id), account)
        };
        self.original_cutoffs.keys().any(is_awaited)
            && self.collection.debts.find_first_payable(account, time_ms).is_some()
    }

    /// Returns whether an unfinished auction can pay the account an award or return its escrow.
    fn can_pay_account(&self, key: AuctionKey, account: u32) -> bool {
        let is_auctioneer_lending =
            self.auctions[&key.1].terms.clearing.direction == Direction::HighestRateFirst;
        let is_recipient =
            |auctioneer, has_bid| auctioneer == account || (is_auctioneer_lending && has_bid);
        let book = self.open_books.get(&key).or_else(|| self.deferred.books.get(&key));
        let get_key = |id| (self.auctions[&id].summary.cutoff_ms, id);
        let queue_index = self.queue.binary_search_by_key(&key, |closed| get_key(closed.id));
        book.is_some_and(|book| {
            let bid = book.bidders.get(&account).and_then(|own| own.iter_bids().next());
            is_recipient(book.auctioneer.index, bid.is_some())
        }) || queue_index.is_ok_and(|index| {
            let closed = &self.queue[index];
            let has_bid = closed.find_participant(account).is_some_and(|own| !own.is_unfunded);
            is_recipient(closed.auctioneer.index, has_bid)
        })
    }

    /// Returns the effective time of what the auction pays to `account`: `time_ms`, or the earlier
    /// maturity that has waited for it.
    pub(in crate::market) fn get_payment_time(
        &self,
        id: AuctionId,
        account: u32,
        time_ms: Timestamp,
    ) -> Timestamp {
        let Some(first_ms) = self.find_first_waiting_maturity(id) else { return time_ms };
        let maturity_ms = self.collection.debts.find_first_payable(account, time_ms);
        maturity_ms.map_or(time_ms, |maturity_ms| maturity_ms.max(first_ms).min(time_ms))
    }
}

impl MarketExecution<'_> {
    /// Pays `cents` from an unfinished auction, at [`Market::get_payment_time`].
    pub(in crate::market) fn credit_party(
        &mut self,
        id: AuctionId,
        account: u32,
        cents: u64,
        time_ms: Timestamp,
        balances: &mut Balances<'_>,
    ) {
        let time_ms = self.market.get_payment_time(id, account, time_ms);
        self.credit_account(account, cents, time_ms, balances);
    }

    /// Returns whether a queued auction is cleared although it has pending accounts.
    pub(super) fn must_precede_pending_loans(&self, (cutoff_ms, id): AuctionKey) -> bool {
        let market = &self.market;
        let Some(closed) = market.queue.front().filter(|closed| closed.id == id) else {
            return false;
        };
        let moved_ids = market.original_cutoffs.keys();
        let mut maturities_ms = moved_ids.filter_map(|&id| market.find_first_waiting_maturity(id));
        let is_collecting = market.collection.needs_retry || market.has_round_before(cutoff_ms);
        // Transactions can restart a long pass again and again.
        let is_overdue = self.time_ms >= closed.closed_ms.add_ms(MAX_ROLLOVER_WAIT_MS);
        maturities_ms.any(|first_ms| first_ms < cutoff_ms) && (!is_collecting || is_overdue)
    }
}
