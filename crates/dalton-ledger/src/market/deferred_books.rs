//! The budget of closing under rules version 3.
//!
//! The closing block ends the bidding of every auction whose cutoff it reaches, but visits the
//! bidders of only some books. The others are *deferred*, and later blocks give their bidders the
//! limits that they had at the cutoff. Until then:
//!
//! - What the auction could hold of a bidder's balance is withheld from its transactions.
//! - The rounds from the cutoff on postpone the bidder.
//! - Each change to its funds or credit from the cutoff on is logged, and the visit undoes it.

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{AuctionId, PublicKey, Timestamp};
use foldhash::HashMap;

use super::book::OpenBook;
use super::closing::ClosedAuction;
use super::credit::{CreditLine, ListId};
use super::timeline::PendingAccounts;
use super::{AuctionKey, Market, MarketExecution};
use crate::balances::Balances;
use crate::collections::PersistentMap;

/// A block visits at most this many bidders of one book, and starts on no further book once it has
/// visited this many. New books can use half of it at once,
/// so a backlog does not delay a small auction.
pub const CLOSED_BIDDERS_PER_BLOCK: usize = 16_384;

/// Sums of changes, by subject and by the last deferred cutoff up to their effective time.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct ChangeLog<Key: Ord + Copy>(PersistentMap<(Key, Timestamp), i128>);

impl<Key: Ord + Copy> Default for ChangeLog<Key> {
    fn default() -> Self {
        Self(PersistentMap::default())
    }
}

impl<Key: Ord + Copy> ChangeLog<Key> {
    fn add_change(&mut self, key: Key, cents: i128, cutoff_ms: Option<Timestamp>) {
        if let Some(cutoff_ms) = cutoff_ms.filter(|_| cents != 0) {
            *self.0.entry((key, cutoff_ms)).or_default() += cents;
        }
    }

    fn sum_changes(&self, key: Key, cutoff_ms: Timestamp) -> i128 {
        self.0.range((key, cutoff_ms)..=(key, Timestamp(u64::MAX))).map(|(_, cents)| cents).sum()
    }
}

/// The logs are empty whenever `books` is.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct DeferredBooks {
    /// Of queued auctions, and of voided ones whose bidders have yet to be released.
    pub(super) books: PersistentMap<AuctionKey, OpenBook>,
    funds: ChangeLog<u32>,
    credit_limits: ChangeLog<(ListId, PublicKey)>,
    repayments: ChangeLog<(ListId, PublicKey)>,
}

impl DeferredBooks {
    fn find_cutoff(&self, last_ms: Timestamp) -> Option<Timestamp> {
        let end = (last_ms.add_ms(1), AuctionId::ZERO);
        self.books.range(..end).next_back().map(|(key, _)| key.0)
    }

    pub(super) fn log_credit_limit(
        &mut self,
        key: (ListId, PublicKey),
        cents: i128,
        time_ms: Timestamp,
    ) {
        self.credit_limits.add_change(key, cents, self.find_cutoff(time_ms));
    }

    pub(super) fn log_repayment(
        &mut self,
        key: (ListId, PublicKey),
        cents: u64,
        time_ms: Timestamp,
    ) {
        self.repayments.add_change(key, cents.into(), self.find_cutoff(time_ms));
    }

    /// Returns what the account has received, less what it has paid, from `cutoff_ms` on.
    pub(super) fn sum_later_funds(&self, account: u32, cutoff_ms: Timestamp) -> i128 {
        self.funds.sum_changes(account, cutoff_ms)
    }
}

impl Market {
    /// Returns whether the auction has all its participants, and some whose bids are not opened.
    pub(super) fn has_bids_to_open(&self, closed: &ClosedAuction) -> bool {
        let get_key = || (self.auctions[&closed.id].summary.cutoff_ms, closed.id);
        !closed.is_opened()
            && !closed.is_voiding()
            && (self.deferred.books.is_empty() || !self.deferred.books.contains_key(&get_key()))
    }

    /// Must be called for each change of an account's balance and hold together, but for an award
    /// that it pays.
    pub(super) fn log_funds(&mut self, account: u32, cents: i128, time_ms: Timestamp) {
        let cutoff_ms = self.deferred.find_cutoff(time_ms).filter(|_| self.usage.has_bids(account));
        self.deferred.funds.add_change(account, cents, cutoff_ms);
    }

    /// Returns the line without the repayments and new limits from `cutoff_ms` on.
    pub(super) fn get_line_at_cutoff(
        &self,
        list: ListId,
        bidder: PublicKey,
        cutoff_ms: Timestamp,
    ) -> CreditLine {
        let (mut line, key) = (self.credit_lines.get_line(list, bidder), (list, bidder));
        let add_change = |cents: u64, change_cents: i128| {
            (i128::from(cents) + change_cents).clamp(0, u64::MAX.into()) as u64
        };
        let DeferredBooks { credit_limits, repayments, .. } = &self.deferred;
        line.limit_cents = add_change(line.limit_cents, -credit_limits.sum_changes(key, cutoff_ms));
        line.outstanding_cents =
            add_change(line.outstanding_cents, repayments.sum_changes(key, cutoff_ms));
        line
    }
}

impl MarketExecution<'_> {
    /// Returns the part of the account's balance that deferred books may need for their holds.
    #[inline]
    pub(super) fn get_deferred_cents(&self, account: u32) -> u64 {
        self.pending_index.deferred.get_exposure_cents(&self.market, account)
    }

    /// Takes the book of an auction that this block has queued or voided.
    pub(super) fn visit_or_defer_book(
        &mut self,
        key: AuctionKey,
        book: OpenBook,
        pending: &mut PendingAccounts,
        balances: &mut Balances<'_>,
    ) {
        if self.has_timeline()
            && self.closed_bidder_count + book.bidders.len()
                > self.work_limits.closed_bidder_count / 2
        {
            self.pending_index.deferred.add_book(&self.market, key, &book, self.time_ms);
            self.market.deferred.books.insert(key, book);
            if self.market.queue.back().is_some_and(|closed| closed.id == key.1) {
                self.market.timeline.limits.add_auction(key);
            }
        } else {
            self.visit_book(key, &book, pending, balances);
        }
    }

    /// Every other block starts with the auctioneer that has the fewest deferred bidders.
    pub(super) fn visit_deferred_books(&mut self, balances: &mut Balances<'_>) {
        let all_books = self.market.deferred.books.clone();
        let mut books = Vec::from_iter(all_books.iter());
        if self.height.0 % 2 == 1 {
            let mut bidder_counts = HashMap::<u32, usize>::default();
            for (_, book) in &books {
                *bidder_counts.entry(book.auctioneer.index).or_default() += book.bidders.len();
            }
            books.sort_by_key(|(_, book)| bidder_counts[&book.auctioneer.index]);
        }
        for (&key, book) in books {
            if self.closed_bidder_count >= self.work_limits.closed_bidder_count {
                return;
            }
            let (visited, rest) = split_book(book, self.work_limits.closed_bidder_count);
            self.market.deferred.books.remove(&key);
            self.pending_index.deferred.remove_book(key);
            self.visit_book(key, &visited, &mut PendingAccounts::new(self, key.0), balances);
            if let Some(rest) = rest {
                self.pending_index.deferred.add_book(&self.market, key, &rest, self.time_ms);
                self.market.deferred.books.insert(key, rest);
            }
            self.market.collection.needs_retry = true;
        }
        if self.market.deferred.books.is_empty() {
            self.market.deferred = DeferredBooks::default();
        }
    }
}

/// Returns the first `max_count` bidders, and the rest if there is one.
fn split_book(book: &OpenBook, max_count: usize) -> (OpenBook, Option<OpenBook>) {
    let mut rest = book.clone();
    if rest.bidders.len() <= max_count {
        return (rest, None);
    }
    let mut first = OpenBook { bidders: PersistentMap::default(), ..*book };
    first.bidders.extend(std::iter::from_fn(|| rest.bidders.pop_first()).take(max_count));
    (first, Some(rest))
}
