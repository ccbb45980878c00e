//! The outage rules that extend.
//!
//! A stall is followed by a *backlog*: the blocks of the time votes that validators retained during
//! it. A cutoff that such a block sets can be in the past when it commits, and is then missed again.
//! Under rules version 3 that miss belongs to the same outage. It does not count as an extension,
//! and it doubles the distance from the first miss, so that few closes are needed to pass the backlog.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    AuctionId, BlockInput, CloseStatus, Height, LedgerEvent, MAX_EXTENSION_COUNT,
    MIN_CUTOFF_SPACING_MS, OutageRule, RulesVersion, Timestamp,
};

use super::MarketExecution;
use super::book::OpenBook;
use crate::auctions::{Auctions, find_conflicting_cutoff};

/// A validator retains 256 regular time votes and 256 for cutoff closes.
pub const MAX_BACKLOG_BLOCKS: u64 = 2 * 256 + MAX_PENDING_BLOCKS;
/// Covers the blocks that were uncommitted when an outage began.
const MAX_PENDING_BLOCKS: u64 = 64;

/// An extension, which the state keeps while its auction is open.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Extension {
    /// The block of the outage's first miss.
    first_height: Height,
    /// Whether the block that set the cutoff can be part of a backlog.
    may_be_in_backlog: bool,
    /// From that block to the cutoff.
    delay_ms: u64,
}

impl Extension {
    /// Returns whether a miss at `height` can still belong to the same outage.
    pub(super) fn may_repeat_at(&self, height: Height) -> bool {
        height <= self.first_height.add_blocks(MAX_BACKLOG_BLOCKS)
    }

    /// Returns whether an outage that begins at the committed `height` repeats this extension, although no
    /// backlog precedes the miss.
    pub(super) fn repeats_after_outage_at(&self, height: Height) -> bool {
        self.may_be_in_backlog && self.may_repeat_at(height.add_blocks(MAX_PENDING_BLOCKS))
    }
}

/// Returns the end of `term_ms`, or keeps its duration if `cutoff_ms` is not within it.
pub(super) fn compute_moved_maturity(term_ms: Range<Timestamp>, cutoff_ms: Timestamp) -> Timestamp {
    match term_ms.contains(&cutoff_ms) {
        true => term_ms.end,
        false => term_ms.end.add_ms(cutoff_ms.get_ms_since(term_ms.start)),
    }
}

impl MarketExecution<'_> {
    /// Returns the extension that the outage rule gives an auction whose cutoff this block reaches.
    pub(super) fn plan_extension(
        &self,
        id: AuctionId,
        parent_time_ms: Timestamp,
        input: &BlockInput<'_>,
    ) -> Option<Extension> {
        let auction = &self.market.auctions[&id];
        let is_missed = !auction.summary.is_cutoff_close_observed;
        let is_degraded = auction.summary.close_status == Some(CloseStatus::Degraded);
        let (extension_ms, max_count) = match auction.terms.outage_rule {
            OutageRule::Extend { extension_ms } if is_missed => (extension_ms, MAX_EXTENSION_COUNT),
            OutageRule::ExtendThenClose {
                extension_ms,
                max_extension_count,
                extends_degraded_close,
            } if is_missed || (is_degraded && extends_degraded_close) => {
                (extension_ms, max_extension_count)
            }
            _ => return None,
        };
        let interval_ms = self.context.parameters.block_interval_ms;
        let is_consecutive = self.time_ms.get_ms_since(parent_time_ms) <= 2 * interval_ms;
        let may_be_in_backlog = is_consecutive || input.cutoff_close.is_some();
        let previous = self.market.extensions.get(&id).filter(|previous| {
            is_missed
                && (previous.may_be_in_backlog || may_be_in_backlog)
                && previous.may_repeat_at(self.height)
        });
        let first_height = previous.map_or(self.height, |previous| previous.first_height);
        let backlog_ms =
            if is_consecutive { (self.height.0 - first_height.0) * interval_ms } else { 0 };
        let delay_ms = extension_ms.max(backlog_ms);
        (previous.is_some() || auction.extension_count < max_count).then_some(Extension {
            first_height,
            may_be_in_backlog,
            delay_ms,
        })
    }

    pub(super) fn extend_auction(
        &mut self,
        id: AuctionId,
        book: OpenBook,
        extension: Extension,
        announced: &Auctions,
    ) {
        if self.rules_version >= RulesVersion::V3 {
            self.market.extensions.insert(id, extension);
        }
        let is_new_outage = extension.first_height == self.height;
        let auction = self.edit_auction(id);
        auction.extension_count += u32::from(is_new_outage);
        let fixed_term_ms = matches!(auction.terms.outage_rule, OutageRule::ExtendThenClose { .. })
            .then_some(auction.summary.cutoff_ms..auction.terms.maturity_ms);
        self.extend_cutoff(id, book, extension.delay_ms, fixed_term_ms, announced);
    }

    /// Moves a cutoff that this block reaches to about `delay_ms` after the block.
    pub(super) fn extend_cutoff(
        &mut self,
        id: AuctionId,
        book: OpenBook,
        delay_ms: u64,
        fixed_term_ms: Option<Range<Timestamp>>,
        announced: &Auctions,
    ) {
        let previous_ms = self.market.auctions[&id].summary.cutoff_ms;
        let cutoff_ms = self.select_extended_cutoff(previous_ms, delay_ms, announced);
        self.move_cutoff(id, book, cutoff_ms, fixed_term_ms);
        if self.rules_version >= RulesVersion::V4 {
            self.market.offer_grace_for_extension(id, previous_ms, delay_ms);
        }
    }

    /// Must be called in ascending order of `previous_ms`. Under rules version 4, cutoffs with the same
    /// `delay_ms` keep that order, because one auction's award can fund a bid in the next.
    fn select_extended_cutoff(
        &mut self,
        previous_ms: Timestamp,
        delay_ms: u64,
        announced: &Auctions,
    ) -> Timestamp {
        let mut cutoff_ms = match self.last_extensions.get(&delay_ms) {
            Some(&(from_ms, to_ms)) if from_ms == previous_ms => to_ms,
            Some(&(_, to_ms)) => to_ms.add_ms(MIN_CUTOFF_SPACING_MS),
            None => self.time_ms.add_ms(delay_ms),
        };
        while let Some(other_ms) = find_conflicting_cutoff(announced, &self.market, cutoff_ms) {
            let is_later = other_ms > cutoff_ms;
            cutoff_ms = if is_later { other_ms } else { other_ms.add_ms(MIN_CUTOFF_SPACING_MS) };
        }
        if self.rules_version >= RulesVersion::V4 {
            self.last_extensions.insert(delay_ms, (previous_ms, cutoff_ms));
        }
        cutoff_ms
    }

    /// The caller has removed `book` from the open books. The maturity moves as far as the cutoff, except
    /// within `fixed_term_ms`: a lender may need the repayment at that time for a debt of its own.
    pub(super) fn move_cutoff(
        &mut self,
        id: AuctionId,
        book: OpenBook,
        cutoff_ms: Timestamp,
        fixed_term_ms: Option<Range<Timestamp>>,
    ) {
        let market = &mut self.market;
        market.open_books.insert((cutoff_ms, id), book);
        if self.rules_version >= RulesVersion::V4 {
            let previous_ms = market.auctions[&id].summary.cutoff_ms;
            market.original_cutoffs.entry(id).or_insert(previous_ms);
        }
        let auction = self.edit_auction(id);
        auction.terms.maturity_ms = match fixed_term_ms {
            Some(term_ms) => compute_moved_maturity(term_ms, cutoff_ms),
            None => {
                auction.terms.maturity_ms.add_ms(cutoff_ms.get_ms_since(auction.summary.cutoff_ms))
            }
        };
        (auction.summary.cutoff_ms, auction.terms.clearing.cutoff_ms) = (cutoff_ms, cutoff_ms);
        // The unconfirmed validators stay, because they include those that have departed.
        let summary = &mut auction.summary;
        summary.is_cutoff_close_observed = false;
        (summary.close_status, summary.overloaded_validators) = (None, None);
        let auction = Box::new(*auction);
        self.events.push(LedgerEvent::AuctionExtended { auction });
    }
}
