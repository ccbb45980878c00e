//! Auctioneers' bidder lists: who may bid, and how much principal each may have outstanding.

use std::ops::Bound;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    AuctionTerms, CreditCursor, CreditLimit, CreditUsage, PublicKey, TransactionResult,
};

use super::{Market, MarketExecution, Party};
use crate::collections::PersistentMap;
use crate::shared_limit::SharedLimit;

/// The shared limit on the entries of all bidder lists together.
pub const MAX_CREDIT_LINES: usize = 1 << 21;
pub const MAX_CREDIT_LINES_PER_AUCTIONEER: u32 = 1 << 17;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct ListId {
    auctioneer_index: u32,
    number: u32,
}

impl ListId {
    pub fn from_terms(auctioneer: Party, terms: &AuctionTerms) -> Option<Self> {
        Some(Self { auctioneer_index: auctioneer.index, number: terms.bidder_list? })
    }
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct CreditLine {
    pub limit_cents: u64,
    pub outstanding_cents: u64,
    /// All awards since the line was created.
    drawn_cents: u128,
}

impl CreditLine {
    pub fn get_unused_cents(&self) -> u64 {
        self.limit_cents.saturating_sub(self.outstanding_cents)
    }

    /// Returns a value that fixes the unused credit now: later awards reduce what
    /// [`Self::get_credit_cents`] gives for it, and repayments and new limits do not change that.
    pub fn get_ceiling_cents(&self) -> u128 {
        self.drawn_cents + u128::from(self.get_unused_cents())
    }

    pub fn get_credit_cents(&self, ceiling_cents: u128) -> u64 {
        ceiling_cents.saturating_sub(self.drawn_cents) as u64
    }

    /// `cents` must be within [`Self::get_credit_cents`], which keeps the sum within an earlier limit.
    pub fn draw_credit(&mut self, cents: u64) {
        self.outstanding_cents += cents;
        self.drawn_cents += u128::from(cents);
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct CreditLines {
    lines: PersistentMap<(ListId, PublicKey), CreditLine>,
    /// The number of lines of each auctioneer that has any.
    line_counts: PersistentMap<u32, u32>,
}

impl CreditLines {
    pub fn is_empty(&self) -> bool {
        self.lines.is_empty()
    }

    pub fn has_list(&self, list: ListId) -> bool {
        self.lines.range((list, PublicKey::ZERO)..).next().is_some_and(|(key, _)| key.0 == list)
    }

    /// A bidder that is not listed has a limit of 0.
    pub fn get_line(&self, list: ListId, bidder: PublicKey) -> CreditLine {
        self.lines.get(&(list, bidder)).copied().unwrap_or_default()
    }

    /// The bidder must have an award or outstanding principal.
    pub fn edit_line(&mut self, list: ListId, bidder: PublicKey) -> &mut CreditLine {
        self.lines.get_mut(&(list, bidder)).expect("a line that is in use is not removed")
    }
}

impl Market {
    /// Yields the entries of the auctioneer's lists from `start` on.
    pub fn iter_credit_usage(
        &self,
        auctioneer_index: u32,
        start: Bound<CreditCursor>,
    ) -> impl Iterator<Item = CreditUsage> {
        let to_key = |number, bidder| (ListId { auctioneer_index, number }, bidder);
        let start = match start.map(|cursor| to_key(cursor.bidder_list, cursor.bidder)) {
            Bound::Unbounded => Bound::Included(to_key(0, PublicKey::ZERO)),
            bound => bound,
        };
        let lines = self.credit_lines.lines.range((start, Bound::Unbounded));
        let own_lines =
            lines.take_while(move |(key, _)| key.0.auctioneer_index == auctioneer_index);
        own_lines.map(|(&(list, bidder), &CreditLine { limit_cents, outstanding_cents, .. })| {
            CreditUsage { bidder_list: list.number, bidder, limit_cents, outstanding_cents }
        })
    }

    /// Returns whether `terms` name a bidder list with no entry outside of `permitted`.
    pub fn admits_only(
        &self,
        auctioneer: Party,
        terms: &AuctionTerms,
        permitted: &[PublicKey],
    ) -> bool {
        ListId::from_terms(auctioneer, terms).is_some_and(|list| {
            let lines = self.credit_lines.lines.range((list, PublicKey::ZERO)..);
            lines.take_while(|(key, _)| key.0 == list).all(|(key, _)| permitted.contains(&key.1))
        })
    }
}

impl MarketExecution<'_> {
    pub fn set_credit_limits(
        &mut self,
        auctioneer_index: u32,
        number: u32,
        limits: &[CreditLimit],
    ) -> Result<(), TransactionResult> {
        // A queued auction's ceilings refer to `drawn_cents`, so its lines must stay.
        let can_remove =
            self.market.queue.iter().all(|closed| closed.auctioneer.index != auctioneer_index);
        let CreditLines { mut lines, mut line_counts } = self.market.credit_lines.clone();
        let other_count = lines.len() as u32 - line_counts.remove(&auctioneer_index).unwrap_or(0);
        let mut deferred = self.market.deferred.clone();
        for &CreditLimit { bidder, limit_cents } in limits {
            let key = (ListId { auctioneer_index, number }, bidder);
            let line = lines.entry(key).or_default();
            let change_cents = i128::from(limit_cents) - i128::from(line.limit_cents);
            deferred.log_credit_limit(key, change_cents, self.time_ms);
            line.limit_cents = limit_cents;
            if limit_cents == 0 && line.outstanding_cents == 0 && can_remove {
                lines.remove(&key);
            }
        }
        let own_count = lines.len() as u32 - other_count;
        let limit = SharedLimit {
            total: MAX_CREDIT_LINES as u64,
            per_holder: MAX_CREDIT_LINES_PER_AUCTIONEER.into(),
        };
        // If the last added line has room, so have the others.
        if lines.len() > self.market.credit_lines.lines.len()
            && !limit.has_room_for_auctioneer(
                u64::from(own_count) - 1,
                lines.len() as u64 - 1,
                self.rules_version,
                self.holders,
            )
        {
            return Err(TransactionResult::LimitExceeded);
        }
        if own_count > 0 {
            line_counts.insert(auctioneer_index, own_count);
        }
        self.market.credit_lines = CreditLines { lines, line_counts };
        self.market.deferred = deferred;
        Ok(())
    }
}
