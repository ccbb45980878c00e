//! Finds an account's bids in the [deferred books](crate::market::deferred_books) of queued auctions.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

use dalton_types::{AuctionId, Direction, Timestamp};
use foldhash::HashMap;

use crate::market::book::OpenBook;
use crate::market::credit::ListId;
use crate::market::{AuctionKey, Market};

struct DeferredAuction {
    key: AuctionKey,
    list: Option<ListId>,
    /// The most that a bidder can lend, which is 0 if the bidders borrow.
    max_lent_cents: u64,
    /// The maturity, if it is due and the bidders borrow.
    debt_time_ms: Option<Timestamp>,
}

/// Each block derives it. It caches its results, because an account can bid in thousands of books.
#[derive(Default)]
pub(in crate::market) struct DeferredBidders {
    auctions: HashMap<AuctionId, DeferredAuction>,
    keys: BTreeSet<AuctionKey>,
    has_due_debts: bool,
    first_keys: RefCell<HashMap<u32, Option<AuctionKey>>>,
    exposures_cents: RefCell<HashMap<u32, u64>>,
}

impl DeferredBidders {
    /// Ignores the book of a voided auction.
    pub fn add_book(
        &mut self,
        market: &Market,
        key: AuctionKey,
        book: &OpenBook,
        time_ms: Timestamp,
    ) {
        let Some(auction) = market.get_auction(&key.1).filter(|auction| !auction.is_finished())
        else {
            return;
        };
        let terms = &auction.terms;
        let is_auctioneer_lending = terms.clearing.direction == Direction::HighestRateFirst;
        let auction = DeferredAuction {
            key,
            list: ListId::from_terms(book.auctioneer, terms),
            max_lent_cents: if is_auctioneer_lending { 0 } else { terms.get_max_awarded_cents() },
            debt_time_ms: Some(terms.maturity_ms)
                .filter(|&due_ms| is_auctioneer_lending && due_ms <= time_ms),
        };
        self.has_due_debts |= auction.debt_time_ms.is_some();
        self.auctions.insert(key.1, auction);
        self.keys.insert(key);
        self.clear_caches();
    }

    pub fn remove_book(&mut self, key: AuctionKey) {
        self.auctions.remove(&key.1);
        self.keys.remove(&key);
        self.clear_caches();
    }

    pub fn has_book_before(&self, end: AuctionKey) -> bool {
        self.keys.first().is_some_and(|&first| first < end)
    }

    /// Returns whether the account bids in a book whose key is below `end`.
    pub fn has_bid_before(&self, market: &Market, account: u32, end: AuctionKey) -> bool {
        let find_key = || self.iter_auctions(market, account).map(|auction| auction.key).min();
        self.has_book_before(end)
            && self
                .first_keys
                .borrow_mut()
                .entry(account)
                .or_insert_with(find_key)
                .is_some_and(|first| first < end)
    }

    pub fn has_bid_until(&self, market: &Market, account: u32, last_ms: Timestamp) -> bool {
        self.has_bid_before(market, account, (last_ms.add_ms(1), AuctionId::ZERO))
    }

    /// Returns whether one of the auctions can give the account a loan that is due by `last_ms`.
    #[inline]
    pub fn may_borrow_until(&self, market: &Market, account: u32, last_ms: Timestamp) -> bool {
        self.has_due_debts
            && self
                .iter_auctions(market, account)
                .filter_map(|auction| auction.debt_time_ms)
                .any(|due_ms| due_ms <= last_ms)
    }

    /// Returns the most that the auctions can take from the account.
    #[inline]
    pub fn get_exposure_cents(&self, market: &Market, account: u32) -> u64 {
        if self.keys.is_empty() {
            return 0;
        }
        let compute_cents = || self.compute_exposure_cents(market, account);
        *self.exposures_cents.borrow_mut().entry(account).or_insert_with(compute_cents)
    }

    #[cold]
    fn compute_exposure_cents(&self, market: &Market, account: u32) -> u64 {
        let mut limits_cents = BTreeMap::new();
        let exposures_cents = self.iter_auctions(market, account).map(|auction| {
            let sealed = &market.auctions[&auction.key.1];
            let own_limit = market.member_limits.find_exposure_limit_cents(account, sealed);
            let max_cents = auction.max_lent_cents.min(own_limit.unwrap_or(u64::MAX));
            let Some(list) = auction.list else { return max_cents };
            let limit_cents = limits_cents.entry((list, auction.key.0)).or_insert_with(|| {
                let bidder = market.deferred.books[&auction.key].bidders[&account].key;
                market.get_line_at_cutoff(list, bidder, auction.key.0).limit_cents
            });
            max_cents.min(*limit_cents)
        });
        exposures_cents.fold(0, u64::saturating_add)
    }

    /// Skips the books in which the account has only withdrawals, or has been visited.
    fn iter_auctions(
        &self,
        market: &Market,
        account: u32,
    ) -> impl Iterator<Item = &DeferredAuction> {
        let auctions = market.usage.iter_book_ids(account).filter_map(|id| self.auctions.get(id));
        auctions.filter(move |auction| {
            let bidder = market.deferred.books[&auction.key].bidders.get(&account);
            bidder.is_some_and(|bidder| bidder.iter_bids().next().is_some())
        })
    }

    fn clear_caches(&mut self) {
        self.first_keys.get_mut().clear();
        self.exposures_cents.get_mut().clear();
    }
}
