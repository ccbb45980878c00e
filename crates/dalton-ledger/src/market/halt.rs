//! An operator's halt of the market.
//!
//! No transaction moves money during a halt. Bids stay possible, or a halt could drop an accepted one.
//! A cutoff that passes is *held*: it is extended again and again. The resumption also holds the cutoffs
//! that would overtake those, and gives each a final cutoff, in the order of the first ones. An auction moves
//! there only on reaching its current cutoff, because validators may already be voting on that close.
//!
//! Rules version 5 repeats the resumption if a block is too late to give notice of a final cutoff, and orders
//! by the cutoffs that the last resumption gave.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    AuctionId, CutoffHold, MIN_CUTOFF_NOTICE_MS, MIN_CUTOFF_SPACING_MS, Operation, RulesVersion,
    SealedAuction, Timestamp, TransactionResult,
};

use super::extension::compute_moved_maturity;
use super::{AuctionKey, Market, MarketExecution};
use crate::collections::PersistentMap;

/// A held cutoff moves by the duration of the halt so far, up to this. That limits a long halt's events.
const MAX_HALT_EXTENSION_MS: u64 = 60_000;
/// The least time from the resumption to a final cutoff, in which lenders can fund their bids.
const MIN_REOPENING_MS: u64 = 10_000;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct HeldCutoff {
    first_ms: Timestamp,
    /// The maturity that the auction had with the cutoff `first_ms`.
    maturity_ms: Timestamp,
    /// Set from a resumption until the cutoff moves.
    final_ms: Option<Timestamp>,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Halt {
    /// `None` unless the market is halted.
    start_ms: Option<Timestamp>,
    held_cutoffs: PersistentMap<AuctionId, HeldCutoff>,
}

impl Halt {
    #[inline]
    pub fn stops_operation(&self, operation: &Operation) -> bool {
        self.start_ms.is_some()
            && matches!(
                operation,
                Operation::Transfer { .. }
                    | Operation::RepayLoan { .. }
                    | Operation::IssueMoney { .. }
                    | Operation::RedeemMoney { .. }
                    | Operation::CreateAuction { .. }
                    | Operation::AnnounceAuction { .. }
            )
    }

    /// Returns whether the cutoff in `key` will move when a block reaches it.
    /// `true` is final only for a cutoff within [`MIN_REOPENING_MS`] of the block.
    pub(super) fn moves_cutoff(&self, (cutoff_ms, id): AuctionKey) -> bool {
        self.holds_cutoff(cutoff_ms)
            || self.held_cutoffs.get(&id).is_some_and(|held| held.final_ms.is_some())
    }

    fn holds_cutoff(&self, cutoff_ms: Timestamp) -> bool {
        self.start_ms.is_some_and(|start_ms| cutoff_ms >= start_ms.add_ms(MIN_CUTOFF_NOTICE_MS))
    }

    fn get_hold(&self, auction: &SealedAuction) -> HeldCutoff {
        self.held_cutoffs.get(&auction.summary.id).copied().unwrap_or(HeldCutoff {
            first_ms: auction.summary.cutoff_ms,
            maturity_ms: auction.terms.maturity_ms,
            final_ms: None,
        })
    }

    /// Must be called when an auction is cancelled or postponed.
    pub(super) fn release_cutoff(&mut self, id: AuctionId) {
        self.held_cutoffs.remove(&id);
    }

    /// Replaces each auction's first cutoff by its final one. Must be called while the market is not halted.
    fn restart_holds(&mut self) {
        for (&id, held) in self.held_cutoffs.clone().iter() {
            let Some(first_ms) = held.final_ms else {
                self.release_cutoff(id);
                continue;
            };
            let maturity_ms = compute_moved_maturity(held.first_ms..held.maturity_ms, first_ms);
            self.held_cutoffs.insert(id, HeldCutoff { first_ms, maturity_ms, ..*held });
        }
    }
}

impl Market {
    /// In ascending order of the current cutoff.
    pub fn list_cutoff_holds(&self) -> Vec<CutoffHold> {
        let create_hold = |&(_, auction_id): &AuctionKey| {
            let held = self.halt.held_cutoffs.get(&auction_id);
            let final_cutoff_ms =
                held.and_then(|held| held.final_ms).filter(|_| self.halt.start_ms.is_none());
            CutoffHold { auction_id, final_cutoff_ms, is_held: held.is_some() }
        };
        self.open_books
            .keys()
            .filter(|&&key| self.halt.moves_cutoff(key))
            .map(create_hold)
            .collect()
    }

    /// Returns the first cutoff after `after_ms` that no current halt holds. One that it holds closes no
    /// auction until [`MIN_REOPENING_MS`] after the resumption.
    pub fn find_unheld_cutoff(&self, after_ms: Timestamp) -> Option<Timestamp> {
        let cutoff_ms = self.find_next_cutoff(after_ms)?;
        (!self.halt.holds_cutoff(cutoff_ms)).then_some(cutoff_ms)
    }
}

impl MarketExecution<'_> {
    pub fn halt_market(&mut self) -> Result<(), TransactionResult> {
        if self.context.parameters.operator_controls.is_none() {
            return Err(TransactionResult::ControlsNotEnabled);
        }
        if self.market.halt.start_ms.is_some() {
            return Err(TransactionResult::MarketHalted);
        }
        if self.rules_version >= RulesVersion::V5 {
            self.market.halt.restart_holds();
        }
        self.market.halt.start_ms = Some(self.time_ms);
        self.market.grace.record_halt(self.time_ms, None);
        Ok(())
    }

    pub fn resume_market(&mut self) -> Result<(), TransactionResult> {
        let start_ms = self.market.halt.start_ms.take();
        let start_ms = start_ms.ok_or(TransactionResult::MarketNotHalted)?;
        self.market.grace.record_halt(start_ms, Some(self.time_ms));
        self.assign_final_cutoffs(start_ms.add_ms(MIN_CUTOFF_NOTICE_MS));
        Ok(())
    }

    /// Must be called before the block applies its cutoffs. Moving only the final cutoff that lacks
    /// notice would reorder it with the following ones.
    pub(super) fn repeat_late_resumption(&mut self) {
        let Market { halt, auctions, .. } = &mut self.market;
        let min_final_ms = self.time_ms.add_ms(MIN_CUTOFF_NOTICE_MS);
        let get_cutoff = |id: &AuctionId| auctions[id].summary.cutoff_ms;
        let is_late = |(id, held): (&AuctionId, &HeldCutoff)| {
            held.final_ms.is_some_and(|it| it < min_final_ms && get_cutoff(id) <= self.time_ms)
        };
        if self.rules_version >= RulesVersion::V5
            && halt.start_ms.is_none()
            && halt.held_cutoffs.iter().any(is_late)
            && let Some(first_ms) = (halt.held_cutoffs.iter())
                .map(|(id, held)| held.final_ms.unwrap_or_else(|| get_cutoff(id)))
                .min()
        {
            halt.restart_holds();
            self.assign_final_cutoffs(first_ms);
        }
    }

    /// Applies to the auctions that await a final cutoff, and to those with a cutoff from `min_cutoff_ms` on.
    fn assign_final_cutoffs(&mut self, min_cutoff_ms: Timestamp) {
        let Market { halt, open_books, auctions, .. } = &mut self.market;
        let keys =
            open_books.keys().filter(|&&key| key.0 >= min_cutoff_ms || halt.moves_cutoff(key));
        let mut entries = Vec::from_iter(keys.map(|&key| (halt.get_hold(&auctions[&key.1]), key)));
        entries.sort_by_key(|(held, _)| held.first_ms);
        let mut final_ms = self.time_ms.add_ms(MIN_REOPENING_MS);
        for entries in entries.chunk_by(|first, second| first.0.first_ms == second.0.first_ms) {
            let first_ms = entries[0].0.first_ms;
            // The current cutoff of an auction that an earlier resumption held can precede `first_ms`.
            let is_held = |(_, (_, id)): &(_, AuctionKey)| halt.held_cutoffs.contains_key(id);
            if first_ms >= final_ms
                && (self.rules_version < RulesVersion::V5 || !entries.iter().any(is_held))
            {
                continue;
            }
            // The block that reaches a current cutoff can be late, and must still give notice of the final one.
            final_ms = (entries.iter())
                .map(|(_, (cutoff_ms, _))| cutoff_ms.add_ms(2 * MIN_CUTOFF_NOTICE_MS))
                .fold(final_ms.max(first_ms), Timestamp::max);
            for &(held, (_, id)) in entries {
                halt.held_cutoffs.insert(id, HeldCutoff { final_ms: Some(final_ms), ..held });
            }
            final_ms = final_ms.add_ms(2 * MIN_CUTOFF_SPACING_MS);
        }
    }

    /// If a halt moves the cutoff in `key`, returns the time from this block to the next one, and the
    /// cutoff and the maturity before the halt.
    pub(super) fn hold_cutoff(&mut self, key: AuctionKey) -> Option<(u64, Range<Timestamp>)> {
        let Market { halt, auctions, .. } = &mut self.market;
        if !halt.moves_cutoff(key) {
            halt.release_cutoff(key.1);
            return None;
        }
        let mut held = halt.get_hold(&auctions[&key.1]);
        let delay_ms = match (halt.start_ms, held.final_ms.take()) {
            (Some(start_ms), _) => self.time_ms.get_ms_since(start_ms).min(MAX_HALT_EXTENSION_MS),
            (None, final_ms) => final_ms?.get_ms_since(self.time_ms),
        };
        halt.held_cutoffs.insert(key.1, held);
        Some((delay_ms.max(MIN_CUTOFF_NOTICE_MS), held.first_ms..held.maturity_ms))
    }
}
