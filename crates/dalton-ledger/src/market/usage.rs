//! What each auctioneer and bidder holds of the market's limits, and who may add to it.
//!
//! The counts follow from the rest of the market, so snapshots omit them.

use std::cmp::Reverse;
use std::sync::Arc;

use dalton_types::{AuctionId, Height, PublicKey, RulesVersion, SealedAuction};
use imbl::{OrdMap, OrdSet};

use super::book::{Bidder, OpenBook};
use super::{DeferredBooks, MAX_LOANS, MAX_LOANS_PER_AUCTIONEER, Market};
use crate::shared_limit::{HolderCounts, SharedLimit};

/// The shared limit on distinct bids in all unfinished sealed auctions together.
pub const MAX_SEALED_BIDS: u32 = 1 << 20;
/// The most bids that an account's own part holds, and its limit on withdrawals before their bids.
pub const MAX_BIDDER_PART: u32 = 1024;
/// The number of settled or voided auctions that the state keeps.
pub const RETAINED_FINISHED_AUCTIONS: usize = 4096;
const VERSION_1_MAX_BIDDERS_PER_AUCTION: usize = 1 << 15;

const AUCTIONEER_BID_LIMIT: SharedLimit =
    SharedLimit { total: MAX_SEALED_BIDS as u64, per_holder: MAX_SEALED_BIDS as u64 };
const BIDDER_LIMIT: SharedLimit =
    SharedLimit { total: MAX_SEALED_BIDS as u64, per_holder: MAX_BIDDER_PART as u64 };
const LOAN_LIMIT: SharedLimit =
    SharedLimit { total: MAX_LOANS as u64, per_holder: MAX_LOANS_PER_AUCTIONEER as u64 };

#[derive(Clone, Debug, PartialEq)]
struct Counter<Key: Ord> {
    /// No value is 0.
    counts: OrdMap<Key, u64>,
    total: u64,
}

impl<Key: Ord> Default for Counter<Key> {
    fn default() -> Self {
        Self { counts: OrdMap::new(), total: 0 }
    }
}

impl<Key: Ord + Copy> Counter<Key> {
    fn get_count(&self, key: Key) -> u64 {
        self.counts.get(&key).copied().unwrap_or(0)
    }

    fn add_count(&mut self, key: Key, change: i64) {
        if change != 0 {
            let count = self.counts.entry(key).or_default();
            (*count, self.total) =
                (count.strict_add_signed(change), self.total.strict_add_signed(change));
            if *count == 0 {
                self.counts.remove(&key);
            }
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub(super) struct Usage {
    /// By auctioneer, and by whether the auction has a bidder list, so that accounts that are not
    /// listed cannot take the room of those that are.
    auctioneer_bids: Counter<(PublicKey, bool)>,
    /// By account index, until the bidder is settled or has no bid in force at the cutoff.
    bidder_bids: Counter<u32>,
    /// The withdrawals in open auctions that no bid has preceded or followed, by account index.
    early_withdrawals: Counter<u32>,
    /// By account index, the open and deferred books in which it has a bid or withdrawal, and the
    /// auctions in which it is an unsettled participant. Each removal copies a path of the tree, which
    /// fits the budget of settlement but not the larger one of closing.
    book_ids: OrdSet<(u32, AuctionId)>,
    /// Each auctioneer's retained auctions, by the height at which they finished.
    finished_auctions: OrdMap<PublicKey, OrdSet<(Height, AuctionId)>>,
}

fn get_auctioneer_key(auction: &SealedAuction) -> (PublicKey, bool) {
    (auction.summary.auctioneer, auction.terms.bidder_list.is_some())
}

impl Usage {
    pub fn add_bids(&mut self, auction: &SealedAuction, account: u32, change: i64) {
        self.auctioneer_bids.add_count(get_auctioneer_key(auction), change);
        self.bidder_bids.add_count(account, change);
    }

    pub fn add_bidder(&mut self, id: AuctionId, account: u32) {
        self.book_ids.insert((account, id));
    }

    pub fn has_bids(&self, account: u32) -> bool {
        self.bidder_bids.get_count(account) > 0
    }

    pub fn iter_book_ids(&self, account: u32) -> impl Iterator<Item = &AuctionId> {
        let keys = self.book_ids.range((account, AuctionId::ZERO)..(account + 1, AuctionId::ZERO));
        keys.map(|(_, id)| id)
    }

    fn add_book(&mut self, id: AuctionId, book: &OpenBook) {
        for (&account, bidder) in book.bidders.iter() {
            self.add_bidder(id, account);
            self.bidder_bids.add_count(account, bidder.count_bids().into());
            self.add_early_withdrawals(account, bidder.count_early_withdrawals().into());
        }
    }

    pub fn add_early_withdrawals(&mut self, account: u32, change: i64) {
        self.early_withdrawals.add_count(account, change);
    }

    pub fn has_room_for_early_withdrawal(&self, account: u32, holders: HolderCounts) -> bool {
        let counter = &self.early_withdrawals;
        BIDDER_LIMIT.has_room(counter.get_count(account), counter.total, holders.account_count)
    }

    /// Releases what the bidders of a book hold when it stops being open. If it `is_queued`, those
    /// with a bid in force keep their bids and `book_ids` entries until [`Self::release_bidder`].
    pub fn release_book(&mut self, id: AuctionId, book: &OpenBook, is_queued: bool) {
        for (&account, bidder) in book.bidders.iter() {
            self.add_early_withdrawals(account, -i64::from(bidder.count_early_withdrawals()));
            if !is_queued || bidder.iter_bids().next().is_none() {
                self.release_bidder(id, account, bidder);
            }
        }
    }

    pub fn release_bidder(&mut self, id: AuctionId, account: u32, bidder: &Bidder) {
        self.book_ids.remove(&(account, id));
        self.bidder_bids.add_count(account, -i64::from(bidder.count_bids()));
    }

    /// Releases `revoked`, a part of the account's entry in an open book. `is_last` if nothing remains.
    pub fn release_versions(
        &mut self,
        auction: &SealedAuction,
        account: u32,
        revoked: &Bidder,
        is_last: bool,
    ) {
        self.add_bids(auction, account, -i64::from(revoked.count_bids()));
        self.add_early_withdrawals(account, -i64::from(revoked.count_early_withdrawals()));
        if is_last {
            self.book_ids.remove(&(account, auction.summary.id));
        }
    }

    pub fn record_finish(&mut self, auction: &SealedAuction) {
        let bid_count = i64::from(auction.summary.bid_count);
        self.auctioneer_bids.add_count(get_auctioneer_key(auction), -bid_count);
        let own = self.finished_auctions.entry(auction.summary.auctioneer).or_default();
        own.insert((auction.last_activity_height, auction.summary.id));
    }
}

impl Market {
    /// Must be called on a decoded market.
    pub fn restore_usage(&mut self) {
        self.usage = self.compute_usage();
    }

    /// Must be called after [`Self::restore_usage`].
    pub fn restore_deferred_books(&mut self, deferred: DeferredBooks) {
        deferred.books.iter().for_each(|(key, book)| self.usage.add_book(key.1, book));
        self.deferred = deferred;
    }

    /// Returns whether the counts are those that a validator restores from a snapshot.
    pub fn is_usage_consistent(&self) -> bool {
        self.usage == self.compute_usage()
    }

    fn compute_usage(&self) -> Usage {
        let mut usage = Usage::default();
        for auction in self.iter_auctions() {
            let bid_count = auction.summary.bid_count.into();
            usage.auctioneer_bids.add_count(get_auctioneer_key(auction), bid_count);
            if auction.is_finished() {
                usage.record_finish(auction);
            }
        }
        for (key, book) in self.open_books.iter().chain(self.deferred.books.iter()) {
            usage.add_book(key.1, book);
        }
        for closed in self.queue.iter() {
            for participant in closed.get_unsettled_participants() {
                let bid_count = participant.bidder.count_bids().into();
                usage.add_bidder(closed.id, participant.account_index);
                usage.bidder_bids.add_count(participant.account_index, bid_count);
            }
        }
        usage
    }

    /// Returns whether an auction of rules version 1 can store another `bid_id`.
    pub(super) fn has_room_for_version_1_bid(
        &self,
        auction: &SealedAuction,
        book: &OpenBook,
        account: u32,
    ) -> bool {
        (book.bidders.len() < VERSION_1_MAX_BIDDERS_PER_AUCTION
            || book.bidders.contains_key(&account))
            && self.bid_count < MAX_SEALED_BIDS
            && self.bid_count + self.loans.get_count() < MAX_LOANS
            && self.get_slot_count(auction.summary.auctioneer) < MAX_LOANS_PER_AUCTIONEER.into()
    }

    /// Returns whether the bidder's own part, or else the auctioneer's, holds `added_count` more
    /// bids, which is at least 1.
    pub(super) fn has_room_for_bids(
        &self,
        auction: &SealedAuction,
        account: u32,
        added_count: u32,
        is_backed: bool,
        HolderCounts { account_count, auctioneer_count }: HolderCounts,
    ) -> bool {
        let (auctioneer, has_list) = get_auctioneer_key(auction);
        let [own_bids, other_bids] = [has_list, !has_list]
            .map(|has_list| self.usage.auctioneer_bids.get_count((auctioneer, has_list)));
        let own_loans = self.get_slot_count(auctioneer) - own_bids - other_bids;
        let total_loans = u64::from(self.loans.get_count());
        // The limits test the room for the last of the bids.
        let earlier_count = u64::from(added_count - 1);
        let bidder_bids = self.usage.bidder_bids.get_count(account) + earlier_count;
        if bidder_bids < BIDDER_LIMIT.get_part(account_count) {
            return LOAN_LIMIT.has_room(own_loans, total_loans, auctioneer_count);
        }
        // Accounts with neither funds nor a credit limit leave half of the room to the others.
        let weight = if is_backed { 1 } else { 2 };
        let [own_bids, total_bids] =
            [own_bids, self.bid_count.into()].map(|count| weight * (count + earlier_count));
        // Each of these bids reserves room for a loan.
        AUCTIONEER_BID_LIMIT.has_room(own_bids, total_bids, 2 * auctioneer_count)
            && LOAN_LIMIT.has_room(own_loans + own_bids, total_loans + total_bids, auctioneer_count)
    }

    fn get_slot_count(&self, auctioneer: PublicKey) -> u64 {
        self.slot_counts.get(&auctioneer).map_or(0, |&count| count.into())
    }

    /// Beyond the retained number, drops the oldest auction of the auctioneer that has the most.
    /// Rules version 1 drops the oldest of all.
    pub(super) fn evict_finished_auction(&mut self, rules_version: RulesVersion) {
        if self.finished_ids.len() <= RETAINED_FINISHED_AUCTIONS {
            return;
        }
        let by_auctioneer = &mut self.usage.finished_auctions;
        let candidates =
            by_auctioneer.values().filter_map(|own| Some((Reverse(own.len()), *own.get_min()?)));
        let id = match candidates.min() {
            Some((_, (_, id))) if rules_version >= RulesVersion::V2 => id,
            _ => self.finished_ids[0],
        };
        let finished_ids = Arc::make_mut(&mut self.finished_ids);
        let index = finished_ids.iter().position(|&other| other == id);
        finished_ids.remove(index.expect("a finished auction is listed"));
        let auction = self.auctions.remove(&id).expect("a listed auction is retained");
        let own = &mut by_auctioneer[&auction.summary.auctioneer];
        own.remove(&(auction.last_activity_height, id));
        if own.is_empty() {
            by_auctioneer.remove(&auction.summary.auctioneer);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::market::Party;
    use crate::market::book::BidVersion;

    #[test]
    fn closing_a_book_copies_no_node_of_book_ids() {
        let (id, key, payload) = (AuctionId::ZERO, PublicKey::ZERO, Some(Arc::default()));
        let version =
            BidVersion { bid_id: 0, version: 0, position: 0, payload, history: None, ladder: None };
        let bidder = Arc::new(Bidder { key, versions: vec![version] });
        let auctioneer = Party { key, index: 0 };
        let mut book = OpenBook { auctioneer, escrow_cents: 0, bidders: Default::default() };
        book.bidders.extend((1..100_u32).map(|account| (account, Arc::clone(&bidder))));
        let mut parent = Usage::default();
        parent.add_book(id, &book);
        let mut child = parent.clone();
        child.release_book(id, &book, true);
        assert!(child.book_ids.ptr_eq(&parent.book_ids), "release_book writes book_ids");
    }
}
