//! The funds, credit and arrears of accounts that are pending at an auction's cutoff.
//!
//! The closing block records them as they are. Each later payment whose effective time is before the
//! cutoff corrects them, and nothing else does.

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{AuctionId, BidderLimits, Direction, SealedAuction, Timestamp, VoidReason};

use super::PendingAccounts;
use crate::balances::Balances;
use crate::collections::PersistentMap;
use crate::market::closing::{ClosedAuction, Participant};
use crate::market::credit::ListId;
use crate::market::holds::compute_required_cents;
use crate::market::loans::AccruedLoan;
use crate::market::{AuctionKey, Market, MarketExecution};

/// Scanning this many queued auctions for corrections costs one step or bidder of a block's budget.
const AUCTIONS_PER_CORRECTION_STEP: usize = 64;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(in crate::market) struct Correction {
    pub funds_cents: i128,
    pub credit_cents: i128,
    pub is_in_arrears: bool,
}

/// By account.
pub(in crate::market) type Corrections = PersistentMap<u32, Correction>;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(in crate::market) struct ProvisionalLimits {
    /// Of the queued auctions that had a pending account in their closing block.
    corrections: PersistentMap<AuctionId, Corrections>,
    /// Those of them that still have one.
    waiting_keys: PersistentMap<AuctionKey, ()>,
}

impl ProvisionalLimits {
    /// Makes the auction wait, at least until the end of the block's collection.
    pub fn add_auction(&mut self, key: AuctionKey) -> &mut Corrections {
        self.waiting_keys.insert(key, ());
        self.corrections.entry(key.1).or_default()
    }

    pub fn remove_auction(&mut self, key: AuctionKey) {
        self.corrections.remove(&key.1);
        self.waiting_keys.remove(&key);
    }

    pub fn is_waiting(&self, key: AuctionKey) -> bool {
        self.waiting_keys.contains_key(&key)
    }

    /// Returns the last cutoff whose limits can still change.
    pub fn find_last_cutoff(&self) -> Option<Timestamp> {
        self.waiting_keys.get_max().map(|(key, ())| key.0)
    }

    fn find_correction(&self, id: AuctionId, account: u32) -> Option<&Correction> {
        self.corrections.get(&id)?.get(&account)
    }

    /// Calls `edit` for each waiting auction with a cutoff after `time_ms` that has a correction for
    /// `account`. Returns whether there is one.
    fn edit_corrections(
        &mut self,
        account: u32,
        time_ms: Timestamp,
        mut edit: impl FnMut(AuctionId, &mut Correction),
    ) -> bool {
        let mut is_edited = false;
        for (&(_, id), ()) in self.waiting_keys.range((time_ms.add_ms(1), AuctionId::ZERO)..) {
            if self.corrections[&id].contains_key(&account) {
                edit(id, &mut self.corrections[&id][&account]);
                is_edited = true;
            }
        }
        is_edited
    }
}

impl Market {
    /// Returns the cost of the corrections for one payment with the effective time `time_ms`.
    pub(in crate::market) fn count_correction_steps(&self, time_ms: Timestamp) -> usize {
        let has_later_cutoff = self.timeline.limits.find_last_cutoff() > Some(time_ms);
        usize::from(has_later_cutoff) * self.count_queue_scan_steps()
    }

    pub(in crate::market) fn count_queue_scan_steps(&self) -> usize {
        self.queue.len() / AUCTIONS_PER_CORRECTION_STEP
    }

    /// Like [`Self::correct_funds`], but leaves the hold. Returns whether it needs another size.
    pub(in crate::market) fn record_funds(
        &mut self,
        account: u32,
        cents: i128,
        time_ms: Timestamp,
    ) -> bool {
        self.log_funds(account, cents, time_ms);
        let limits = &mut self.timeline.limits;
        limits.edit_corrections(account, time_ms, |_, correction| correction.funds_cents += cents)
    }

    /// Must be called after a payment with the effective time `time_ms` has changed the balance by
    /// `cents`, while no round has the account's cash.
    pub(in crate::market) fn correct_funds(
        &mut self,
        account: u32,
        cents: i128,
        time_ms: Timestamp,
        balances: &mut Balances<'_>,
    ) {
        if self.record_funds(account, cents, time_ms) {
            self.resize_hold(account, balances);
        }
    }

    /// Must be called after a collection at `time_ms` has left `loan` in arrears or paid `principal_cents`.
    pub(in crate::market) fn correct_credit(
        &mut self,
        loan: &AccruedLoan,
        principal_cents: u64,
        time_ms: Timestamp,
    ) {
        let borrower = loan.get_parties().1.index;
        let mut limits = std::mem::take(&mut self.timeline.limits);
        limits.edit_corrections(borrower, time_ms, |id, correction| {
            let SealedAuction { summary, terms, .. } = &*self.auctions[&id];
            let is_lender = terms.clearing.direction == Direction::LowestRateFirst
                && summary.auctioneer != loan.get_parties().1.key;
            correction.is_in_arrears = self.owes_arrears_at(borrower, summary.cutoff_ms)
                || (is_lender && self.has_postponed_default(borrower));
        });
        limits.edit_corrections(loan.record.bidder.index, time_ms, |id, correction| {
            let (auction, auctioneer) = (&self.auctions[&id], loan.terms.auctioneer);
            if auction.summary.auctioneer == auctioneer.key
                && ListId::from_terms(auctioneer, &auction.terms) == loan.terms.list
            {
                correction.credit_cents += i128::from(principal_cents);
            }
        });
        self.timeline.limits = limits;
    }

    /// Returns the participant's limits, without regard to its hold.
    fn apply_correction(
        &self,
        id: AuctionId,
        participant: &Participant,
        list: Option<ListId>,
        replaceable_cents: u64,
    ) -> Option<BidderLimits> {
        let account = participant.account_index;
        let correction = self.timeline.limits.find_correction(id, account)?;
        let auction = &self.auctions[&id];
        let funds = participant.funds.map(|claim| {
            let last_ms = auction.summary.cutoff_ms.subtract_ms(1);
            let reserved_cents = self.get_reserved_cents(account, last_ms);
            claim.add_funds(correction.funds_cents - i128::from(reserved_cents))
        });
        let is_ineligible =
            correction.is_in_arrears && auction.has_rules_version_2 && funds.is_none();
        let credit_ceiling_cents = participant.credit_ceiling_cents.map(|cents| {
            if is_ineligible {
                0
            } else {
                cents.saturating_add_signed(correction.credit_cents + i128::from(replaceable_cents))
            }
        });
        let corrected = Participant { funds, credit_ceiling_cents, ..participant.clone() };
        Some(self.get_limits(&corrected, list))
    }

    /// Returns the limits with which rules version 3 clears the auction.
    pub(in crate::market) fn get_corrected_limits(
        &self,
        closed @ &ClosedAuction { id, .. }: &ClosedAuction,
        participant: &Participant,
        list: Option<ListId>,
    ) -> BidderLimits {
        // A lender in arrears must let its loans be collected, because its own lenders wait for that money.
        let correction = self.timeline.limits.find_correction(id, participant.account_index);
        let replaceable_cents =
            correction.filter(|correction| !correction.is_in_arrears).map_or(0, |_| {
                self.sum_replaceable_cents(&self.auctions[&id].terms, participant.account_index)
            });
        let limits = self
            .apply_correction(id, participant, list, replaceable_cents)
            .unwrap_or_else(|| self.get_limits(participant, list));
        let claim = participant.funds.filter(|_| !participant.is_unfunded);
        let funds_cents = claim.zip(limits.funds_cents).map(|(claim, cents)| {
            self.holds.limit_to_hold(participant.account_index, claim, cents)
        });
        let funds_cents =
            funds_cents.or(limits.funds_cents).map(|cents| cents.saturating_add(replaceable_cents));
        let exposure_cents =
            self.find_unused_exposure_cents(closed, participant.account_index, replaceable_cents);
        BidderLimits { funds_cents, exposure_cents, ..limits }
    }

    /// Returns the hold that the account's auctions with a cutoff up to `last_ms` need.
    pub(in crate::market) fn compute_hold_cents(&self, account: u32, last_ms: Timestamp) -> u64 {
        self.compute_filtered_hold_cents(account, |(cutoff_ms, _)| cutoff_ms <= last_ms)
    }

    /// Returns the part of the account's hold that a payment with the effective time `time_ms` must
    /// leave, because it does not correct the funds in those auctions.
    pub(in crate::market) fn compute_fixed_hold_cents(
        &self,
        account: u32,
        time_ms: Timestamp,
    ) -> u64 {
        let limits = &self.timeline.limits;
        let is_fixed = |key @ (cutoff_ms, id): AuctionKey| {
            cutoff_ms <= time_ms
                || !limits.is_waiting(key)
                || limits.find_correction(id, account).is_none()
        };
        self.compute_filtered_hold_cents(account, is_fixed).min(self.holds.get_held_cents(account))
    }

    fn compute_filtered_hold_cents(
        &self,
        account: u32,
        is_included: impl Fn(AuctionKey) -> bool,
    ) -> u64 {
        let find_claim = |closed: &ClosedAuction| {
            let (participant, cleared_limits) = closed.find_unsettled_participant(account)?;
            let key = (self.auctions[&closed.id].summary.cutoff_ms, closed.id);
            let claim =
                participant.funds.filter(|_| !participant.is_unfunded && is_included(key))?;
            let limits = cleared_limits
                .or_else(|| self.apply_correction(closed.id, participant, None, 0))
                .unwrap_or_else(|| self.get_limits(participant, None));
            Some((claim, limits.funds_cents?))
        };
        compute_required_cents(self.queue.iter().filter_map(find_claim))
    }

    /// Moves money between the account's balance and its hold, if it has one, so that the hold has
    /// exactly what its auctions can use.
    pub(in crate::market) fn resize_hold(&mut self, account: u32, balances: &mut Balances<'_>) {
        if self.holds.has_claim(account) {
            let required_cents = self.compute_hold_cents(account, Timestamp(u64::MAX));
            self.holds.set_held_cents(account, required_cents, balances);
        }
    }
}

impl MarketExecution<'_> {
    /// Ends the wait of each auction that has no pending account, and voids it if its auctioneer was
    /// in arrears at the cutoff. Returns whether it voids any.
    pub(in crate::market) fn finalize_limits(&mut self, balances: &mut Balances<'_>) -> bool {
        let (queued_count, mut released_count) = (self.market.queue.len(), 0);
        for key @ (_, id) in self.list_decided_keys() {
            let Market { queue, timeline, .. } = &mut self.market;
            let index = queue.iter().position(|closed| closed.id == id);
            let index = index.expect("a waiting auction is queued");
            // Only an auctioneer that arrears would exclude has a correction.
            let correction = timeline.limits.find_correction(id, queue[index].auctioneer.index);
            if !correction.is_some_and(|correction| correction.is_in_arrears) {
                timeline.limits.waiting_keys.remove(&key);
            } else if released_count < self.get_bidder_budget() {
                released_count +=
                    self.void_queued_auction(index, VoidReason::AuctioneerInArrears, balances);
            }
        }
        self.market.queue.len() < queued_count
    }

    fn list_decided_keys(&self) -> Vec<AuctionKey> {
        let (limits, mut cache) = (&self.market.timeline.limits, None::<PendingAccounts>);
        let is_decided = |&key @ (cutoff_ms, id): &AuctionKey| {
            cache.take_if(|pending| pending.time_ms != cutoff_ms);
            let pending = cache.get_or_insert_with(|| PendingAccounts::new(self, cutoff_ms));
            let (deferred, accounts) = (&self.pending_index.deferred, &limits.corrections[&id]);
            let is_deferred = self.market.deferred.books.contains_key(&key)
                || (deferred.has_book_before(key)
                    && accounts
                        .keys()
                        .any(|&account| deferred.has_bid_before(&self.market, account, key)));
            !is_deferred && !accounts.keys().any(|&account| pending.is_pending(self, account))
        };
        limits.waiting_keys.keys().copied().filter(is_decided).collect()
    }
}
