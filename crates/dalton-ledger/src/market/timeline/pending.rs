//! Finds the accounts that are *pending* at a time: an unfinished event with an earlier effective
//! time can still pay them or collect from them.

use std::cell::OnceCell;

use dalton_types::{AuctionId, Direction, Timestamp};
use foldhash::HashMap;

use super::deferred_bidders::DeferredBidders;
use crate::market::closing::ClosedAuction;
use crate::market::{Market, MarketExecution};

/// The parties of the queued auctions. Each block derives it.
#[derive(Default)]
pub(in crate::market) struct PendingIndex {
    /// By account, the first effective time at which a queued auction or its loans can pay it. It is
    /// built on first use, because most blocks of a long settlement do not need it.
    receipt_times_ms: OnceCell<FirstTimes>,
    /// By account, the first maturity of a queued auction in which it can borrow, if that is due.
    debt_times_ms: FirstTimes,
    /// The last maturity of a queued auction that is due.
    pub last_maturity_ms: Option<Timestamp>,
    /// By refinanced auction, the first cutoff of a queued auction that can replace its loans.
    pub lock_times_ms: HashMap<AuctionId, Timestamp>,
    pub deferred: DeferredBidders,
}

#[derive(Default)]
struct FirstTimes(HashMap<u32, Timestamp>);

impl FirstTimes {
    fn add_time(&mut self, account: u32, time_ms: Timestamp) {
        let first_ms = self.0.entry(account).or_insert(time_ms);
        *first_ms = time_ms.min(*first_ms);
    }

    fn add_bidders(&mut self, closed: &ClosedAuction, time_ms: Timestamp) {
        let funded = closed.book.participants.iter().filter(|own| !own.is_unfunded);
        funded.for_each(|own| self.add_time(own.account_index, time_ms));
    }

    /// What a lending bidder pays is not recorded, because its hold orders its awards.
    fn add_recipients(&mut self, market: &Market, closed: &ClosedAuction, time_ms: Timestamp) {
        let terms = &market.auctions[&closed.id].terms;
        self.add_time(closed.auctioneer.index, terms.clearing.cutoff_ms);
        if terms.clearing.direction == Direction::HighestRateFirst {
            self.add_bidders(closed, terms.clearing.cutoff_ms);
        } else if terms.maturity_ms <= time_ms {
            self.add_bidders(closed, terms.maturity_ms);
        }
    }

    #[inline]
    fn has_time_until(&self, account: u32, last_ms: Timestamp) -> bool {
        self.0.get(&account).is_some_and(|&first_ms| first_ms <= last_ms)
    }
}

impl PendingIndex {
    pub fn new(market: &Market, time_ms: Timestamp) -> Self {
        let mut index = Self::default();
        market.queue.iter().for_each(|closed| index.add_auction(market, closed, time_ms));
        for (&key, book) in market.deferred.books.iter() {
            index.deferred.add_book(market, key, book, time_ms);
        }
        index
    }

    /// Must be called again once the auction has its participants.
    pub fn add_auction(&mut self, market: &Market, closed: &ClosedAuction, time_ms: Timestamp) {
        if let Some(receipt_times_ms) = self.receipt_times_ms.get_mut() {
            receipt_times_ms.add_recipients(market, closed, time_ms);
        }
        let terms = &market.auctions[&closed.id].terms;
        if let Some(id) = terms.refinances {
            self.lock_times_ms.entry(id).or_insert(terms.clearing.cutoff_ms);
        }
        if terms.maturity_ms <= time_ms {
            self.last_maturity_ms = self.last_maturity_ms.max(Some(terms.maturity_ms));
            match terms.clearing.direction {
                Direction::HighestRateFirst => {
                    self.debt_times_ms.add_bidders(closed, terms.maturity_ms)
                }
                Direction::LowestRateFirst => {
                    self.debt_times_ms.add_time(closed.auctioneer.index, terms.maturity_ms)
                }
            }
        }
    }

    fn get_receipt_times(&self, market: &Market, time_ms: Timestamp) -> &FirstTimes {
        self.receipt_times_ms.get_or_init(|| {
            let mut times_ms = FirstTimes::default();
            market.queue.iter().for_each(|closed| times_ms.add_recipients(market, closed, time_ms));
            times_ms
        })
    }
}

/// Caches which accounts are pending at `time_ms`, until the next payment.
pub(in crate::market) struct PendingAccounts {
    pub time_ms: Timestamp,
    /// `None` if no account is pending.
    results: Option<HashMap<u32, bool>>,
}

impl PendingAccounts {
    pub fn new(execution: &MarketExecution<'_>, time_ms: Timestamp) -> Self {
        let market = &execution.market;
        let first_times_ms = [
            market.find_first_collection_time(),
            execution.find_first_zero_time().map(|(zero_ms, _)| zero_ms),
            market.queue.front().map(|closed| market.auctions[&closed.id].summary.cutoff_ms),
        ];
        let has_event = first_times_ms.into_iter().flatten().any(|first_ms| first_ms < time_ms);
        Self { time_ms, results: (has_event && execution.has_timeline()).then(HashMap::default) }
    }

    /// A defaulter passes its receipts on, so the lenders of a pending one are pending too.
    pub fn is_pending(&mut self, execution: &MarketExecution<'_>, account: u32) -> bool {
        let Some(results) = &mut self.results else { return false };
        if let Some(&is_pending) = results.get(&account) {
            return is_pending;
        }
        // A depth-first search. `path` has the lenders of `next`, each with its next defaulter.
        let (mut path, mut visited, mut next) = (Vec::new(), Vec::new(), account);
        loop {
            let cached = results.get(&next).copied();
            if cached.unwrap_or_else(|| execution.has_event_before(next, self.time_ms)) {
                // A visited account can reach `path` through a cycle, so its result is unknown.
                visited.iter().for_each(|account| _ = results.remove(account));
                results.extend(path.iter().map(|&(lender, _)| (lender, true)));
                results.insert(next, true);
                return true;
            }
            if cached.is_none() {
                results.insert(next, false);
                visited.push(next);
                path.push((next, 0));
            }
            next = loop {
                let Some((lender, first_borrower)) = path.pop() else { return false };
                let debts = &execution.market.collection.debts;
                if let Some(borrower) = debts.find_defaulter(lender, first_borrower) {
                    path.push((lender, borrower + 1));
                    break borrower;
                }
            };
        }
    }
}

impl MarketExecution<'_> {
    /// Returns whether the account owes, or can yet owe, a debt that precedes the round at `time_ms`
    /// or that the round does not know. `time_ms` is at most 1 ms after the block's time.
    #[inline]
    pub(in crate::market) fn may_owe_before(&self, account: u32, time_ms: Timestamp) -> bool {
        self.may_owe_to_rounds_or_auctions(account, time_ms)
            || self.market.version_1_loans.sum_overdue_cents(account, time_ms) > 0
    }

    /// `false` proves that the account has to pay no loan of rules version 1 up to `last_ms`.
    pub(in crate::market) fn may_owe_version_1_loan(
        &self,
        account: u32,
        last_ms: Timestamp,
    ) -> bool {
        self.may_borrow_until(account, last_ms)
            || self.market.version_1_loans.sum_overdue_cents(account, last_ms) > 0
    }

    /// Returns whether the account is in arrears, owes in a round before `time_ms`, or can yet be
    /// awarded a loan that is due by then.
    #[inline]
    pub(in crate::market) fn may_owe_to_rounds_or_auctions(
        &self,
        account: u32,
        time_ms: Timestamp,
    ) -> bool {
        let (debts, last_ms) = (&self.market.collection.debts, time_ms.subtract_ms(1));
        self.may_borrow_until(account, time_ms)
            || (debts.may_be_overdue(account, last_ms)
                && (debts.is_in_arrears(account)
                    || debts.find_first_payable(account, last_ms).is_some()))
    }

    /// Returns whether a queued auction can give the account a loan that is due by `last_ms`.
    #[inline]
    pub(in crate::market) fn may_borrow_until(&self, account: u32, last_ms: Timestamp) -> bool {
        self.pending_index.debt_times_ms.has_time_until(account, last_ms)
            || self.pending_index.deferred.may_borrow_until(&self.market, account, last_ms)
    }

    /// Returns whether the account itself is a party to an unfinished event before `time_ms`.
    pub(in crate::market) fn has_event_before(&self, account: u32, time_ms: Timestamp) -> bool {
        let (Market { collection, timeline, version_1_loans, .. }, index) =
            (&self.market, &self.pending_index);
        let last_ms = time_ms.subtract_ms(1);
        index.get_receipt_times(&self.market, self.time_ms).has_time_until(account, last_ms)
            || index.deferred.has_bid_until(&self.market, account, last_ms)
            || collection.debts.has_active_loan(account, last_ms)
            || timeline.receipts.has_receipt_before(account, time_ms)
            || collection.is_in_round_before(account, time_ms)
            || version_1_loans.has_loan_until(account, last_ms)
            || self.has_zero_time_before(account, time_ms)
    }
}
