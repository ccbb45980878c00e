//! Rules version 4: a cutoff that moves past a maturity does not default the roll-over.
//!
//! The borrower gets a *grace period* until the new cutoff. Rounds collect its unpaid loans as arrears, but
//! the loans stay active, accrue nothing and leave it eligible to borrow. A round at the end of the period
//! renews it or defaults them. So the period moves no money, and no event waits for a later one.
//!
//! The outcome is the same however late a round runs: an offer is fixed before the transactions from its
//! first time on, and nothing shortens a period.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{AuctionId, Direction, Timestamp};

use super::network::Network;
use crate::collections::PersistentMap;
use crate::market::Market;

/// How long postponements can delay a default, and the longest extension that delays one: an hour.
pub const MAX_GRACE_MS: u64 = 3_600_000;
/// A halt offers periods until this long after its end, so that the payments that it stopped can be sent.
/// Its end is unknown at first, so each period ends at the next multiple of this.
const HALT_GRACE_MS: u64 = 300_000;
/// Scanning this many offers costs one step of collection.
const OFFERS_PER_STEP: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
struct GraceEnd {
    time_ms: Timestamp,
    /// Whether [`Period::deadline_ms`] applies. A borrower can cause postponements, but no outage or halt.
    /// An extension by over [`MAX_GRACE_MS`] counts as one, because its auctioneer has chosen the length.
    is_postponement: bool,
}

/// A moved cutoff's offer of a period to the accounts that are short from `first_ms` to `last_ms`.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Offer {
    first_ms: Timestamp,
    last_ms: Timestamp,
    /// In ascending order. `None` is every account.
    accounts: Option<Arc<[u32]>>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Period {
    end: GraceEnd,
    /// [`MAX_GRACE_MS`] after the maturity since which the account has been short.
    deadline_ms: Timestamp,
}

impl Period {
    fn get_end_ms(self) -> Timestamp {
        let GraceEnd { time_ms, is_postponement } = self.end;
        if is_postponement { time_ms.min(self.deadline_ms) } else { time_ms }
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Grace {
    /// The first cutoff that a postponement has replaced, until a block reaches it.
    replaced_cutoffs: PersistentMap<AuctionId, Timestamp>,
    offers: PersistentMap<(AuctionId, GraceEnd), Offer>,
    /// By the block time of a halt, the last time at which it offers every account a period.
    halts: PersistentMap<Timestamp, Timestamp>,
    /// The lenders of the accounts that have had a period, each with the time from which it is offered one.
    lender_offers: PersistentMap<GraceEnd, PersistentMap<u32, Timestamp>>,
    /// Of the accounts whose arrears are active loans. No such account has a defaulted loan.
    periods: PersistentMap<u32, Period>,
    /// The borrowers whose lenders the current round has yet to visit, each with its next lender.
    unvisited_borrowers: PersistentMap<u32, u32>,
}

impl Grace {
    /// A period that has ended counts until its round.
    pub fn has_period(&self, account: u32) -> bool {
        self.periods.contains_key(&account)
    }

    pub fn has_postponement_period(&self, account: u32) -> bool {
        self.periods.get(&account).is_some_and(|period| period.end.is_postponement)
    }

    pub fn has_period_after(&self, account: u32, time_ms: Timestamp) -> bool {
        self.periods.get(&account).is_some_and(|period| period.get_end_ms() > time_ms)
    }

    pub fn remove_period(&mut self, account: u32) {
        self.periods.remove(&account);
    }

    /// `false` proves that no account is in a period at `time_ms`.
    pub fn has_offer_at(&self, time_ms: Timestamp) -> bool {
        self.iter_offers(time_ms).next().is_some()
            || self.lender_offers.get_max().is_some_and(|(end, _)| end.time_ms > time_ms)
    }

    pub fn record_postponement(&mut self, id: AuctionId, previous_ms: Timestamp) {
        self.replaced_cutoffs.entry(id).or_insert(previous_ms);
    }

    pub fn record_halt(&mut self, start_ms: Timestamp, end_ms: Option<Timestamp>) {
        let last_ms = end_ms.map_or(Timestamp(u64::MAX), |end_ms| end_ms.add_ms(HALT_GRACE_MS));
        self.halts.insert(start_ms, last_ms);
    }

    pub fn record_cancellation(&mut self, id: AuctionId, time_ms: Timestamp) {
        self.replaced_cutoffs.remove(&id);
        let first_key = (id, GraceEnd { time_ms: time_ms.add_ms(1), is_postponement: false });
        if let Some(key) = self.offers.find_first_key(first_key..).filter(|key| key.0 == id) {
            self.offers[&key].last_ms = time_ms;
        }
    }

    fn iter_offers(&self, time_ms: Timestamp) -> impl Iterator<Item = (GraceEnd, Option<&[u32]>)> {
        let halt =
            self.halts.range(..time_ms).next_back().filter(|(_, last_ms)| time_ms <= **last_ms);
        let end_ms = Timestamp((time_ms.0 + 1).next_multiple_of(HALT_GRACE_MS));
        (self.offers.iter())
            .filter(move |(_, offer)| (offer.first_ms..=offer.last_ms).contains(&time_ms))
            .map(|(key, offer)| (key.1, offer.accounts.as_deref()))
            .chain(halt.map(|_| (GraceEnd { time_ms: end_ms, is_postponement: false }, None)))
    }

    /// Returns the longest period that the account is offered at `time_ms`.
    fn find_offered_period(&self, account: u32, time_ms: Timestamp) -> Option<Period> {
        let own_ends = self.iter_offers(time_ms).filter_map(|(end, accounts)| {
            accounts.is_none_or(|accounts| accounts.binary_search(&account).is_ok()).then_some(end)
        });
        let lender_ends = self
            .lender_offers
            .iter()
            .filter_map(|(&end, lenders)| (*lenders.get(&account)? <= time_ms).then_some(end));
        let deadline_ms = (self.periods.get(&account))
            .map_or(time_ms.add_ms(MAX_GRACE_MS), |period| period.deadline_ms);
        (own_ends.chain(lender_ends).map(|end| Period { end, deadline_ms }))
            .filter(|period| period.get_end_ms() > time_ms)
            .max_by_key(|period| (period.get_end_ms(), !period.end.is_postponement, period.end))
    }
}

impl Market {
    /// Must be called before the block applies its cutoffs.
    pub(in crate::market) fn offer_grace_for_postponements(&mut self, time_ms: Timestamp) {
        let cutoffs = self.grace.replaced_cutoffs.clone();
        for (&id, &previous_ms) in cutoffs.iter().filter(|(_, cutoff_ms)| **cutoff_ms <= time_ms) {
            self.grace.replaced_cutoffs.remove(&id);
            let clearing = &self.auctions[&id].terms.clearing;
            let book = &self.open_books[&(clearing.cutoff_ms, id)];
            let borrowers = (book.bidders.iter())
                .take_while(|_| clearing.direction == Direction::HighestRateFirst)
                .filter_map(|(&account, bidder)| bidder.iter_bids().next().map(|_| account));
            let mut accounts = Vec::from_iter(borrowers.chain([book.auctioneer.index]));
            accounts.sort();
            let offer = Offer {
                first_ms: previous_ms.max(clearing.cutoff_ms.subtract_ms(MAX_GRACE_MS)),
                last_ms: clearing.cutoff_ms.subtract_ms(1),
                accounts: Some(accounts.into()),
            };
            let end = GraceEnd { time_ms: clearing.cutoff_ms, is_postponement: true };
            self.grace.offers.insert((id, end), offer);
        }
    }

    /// Must be called once the cutoff has moved from `previous_ms` to `delay_ms` after the block. If bidders
    /// borrow, every account gets the offer, because the outage can have delayed its bid.
    pub(in crate::market) fn offer_grace_for_extension(
        &mut self,
        id: AuctionId,
        previous_ms: Timestamp,
        delay_ms: u64,
    ) {
        let clearing = &self.auctions[&id].terms.clearing;
        let cutoff_ms = clearing.cutoff_ms;
        let auctioneer = self.open_books[&(cutoff_ms, id)].auctioneer.index;
        let is_short = delay_ms <= MAX_GRACE_MS;
        let offer = Offer {
            first_ms: if is_short { previous_ms } else { cutoff_ms.subtract_ms(MAX_GRACE_MS) },
            last_ms: cutoff_ms.subtract_ms(1),
            accounts: (clearing.direction == Direction::LowestRateFirst)
                .then(|| [auctioneer].into()),
        };
        let end = GraceEnd { time_ms: cutoff_ms, is_postponement: !is_short };
        self.grace.offers.insert((id, end), offer);
    }

    /// Removes the offers that no round can use after a block at `time_ms`.
    pub(in crate::market) fn remove_expired_offers(&mut self, time_ms: Timestamp) {
        let cutoff_ms =
            self.queue.front().map(|closed| self.auctions[&closed.id].summary.cutoff_ms);
        let times_ms = cutoff_ms.into_iter().chain(self.find_first_collection_time());
        let first_ms = times_ms.fold(time_ms, Timestamp::min);
        let Grace { offers, lender_offers, halts, .. } = &mut self.grace;
        while halts.get_min().is_some_and(|&(_, last_ms)| last_ms < first_ms) {
            halts.pop_first();
        }
        for (key, _) in offers.clone().iter().filter(|(_, offer)| offer.last_ms < first_ms) {
            offers.remove(key);
        }
        while lender_offers.get_min().is_some_and(|(end, _)| end.time_ms <= first_ms) {
            lender_offers.pop_first();
        }
    }

    /// Must be called after a round or a repayment may have ended the account's arrears.
    pub(in crate::market) fn end_paid_period(&mut self, account: u32) {
        let collection = &self.collection;
        if self.grace.has_period(account)
            && !collection.debts.is_in_arrears(account)
            && !collection.is_in_round_before(account, Timestamp(u64::MAX))
        {
            self.grace.remove_period(account);
        }
    }

    /// Visits one lender of an account in a period, or else the solved `network`'s first account from
    /// `next_account` on. Returns the number of steps, or `None` if every account has its period.
    pub(super) fn advance_grace(
        &mut self,
        network: &Network,
        time_ms: Timestamp,
        next_account: &mut u32,
    ) -> Option<usize> {
        if let Some((borrower, first_lender)) = self.grace.unvisited_borrowers.pop_first() {
            let keys = (borrower, first_lender)..=(borrower, u32::MAX);
            if let Some((_, lender)) = network.claims.find_first_key(keys) {
                let grace = &mut self.grace;
                grace.unvisited_borrowers.insert(borrower, lender + 1);
                let lenders = grace.lender_offers.entry(grace.periods[&borrower].end).or_default();
                let first_ms = lenders.entry(lender).or_insert(time_ms);
                *first_ms = time_ms.min(*first_ms);
                if lender < *next_account && !grace.has_period_after(lender, time_ms) {
                    self.grant_period(network, lender, time_ms);
                }
            }
        } else {
            let account = network.nodes.find_first_key(*next_account..)?;
            *next_account = account + 1;
            self.grant_period(network, account, time_ms);
        }
        Some(1 + (self.grace.offers.len() + self.grace.lender_offers.len()) / OFFERS_PER_STEP)
    }

    /// Schedules the visits to a short account's lenders, if it has or gets a period.
    fn grant_period(&mut self, network: &Network, account: u32, time_ms: Timestamp) {
        let (grace, node) = (&mut self.grace, &network.nodes[&account]);
        let has_default =
            self.collection.debts.is_in_arrears(account) && !grace.has_period(account);
        if node.shortfall_cents == 0 || node.is_postponed || has_default {
            return;
        }
        if !grace.has_period_after(account, time_ms) {
            let Some(period) = grace.find_offered_period(account, time_ms) else { return };
            grace.periods.insert(account, period);
            self.timeline.receipts.add_receipt(account, 0, period.get_end_ms());
        }
        grace.unvisited_borrowers.insert(account, 0);
    }
}
