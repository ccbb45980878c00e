//! An operator's halt of the market.
//!
//! No transaction moves money during a halt. Bids stay possible, or a halt could drop an accepted one.
//! A cutoff that passes is *held*: it is extended again and again. The resumption gives each held auction
//! a final cutoff, in the order of the first ones. It moves there only on reaching its current cutoff,
//! because validators may already be voting on that close.

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    AuctionId, MIN_CUTOFF_NOTICE_MS, MIN_CUTOFF_SPACING_MS, Operation, Timestamp, TransactionResult,
};

use super::MarketExecution;
use crate::collections::PersistentMap;

/// A held cutoff moves by the duration of the halt so far, up to this. That limits a long halt's events.
const MAX_HALT_EXTENSION_MS: u64 = 60_000;
/// The least time from the resumption to a final cutoff, in which lenders can fund their bids.
const MIN_REOPENING_MS: u64 = 10_000;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct HeldCutoff {
    first_ms: Timestamp,
    /// 0 until a resumption.
    final_ms: Timestamp,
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

    /// Must be called when an auction is cancelled or postponed.
    pub(super) fn release_cutoff(&mut self, id: AuctionId) {
        self.held_cutoffs.remove(&id);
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
        self.market.halt.start_ms = Some(self.time_ms);
        self.market.grace.record_halt(self.time_ms, None);
        Ok(())
    }

    pub fn resume_market(&mut self) -> Result<(), TransactionResult> {
        let market = &mut self.market;
        let start_ms = market.halt.start_ms.take().ok_or(TransactionResult::MarketNotHalted)?;
        market.grace.record_halt(start_ms, Some(self.time_ms));
        let held_cutoffs = &mut market.halt.held_cutoffs;
        let mut keys = Vec::from_iter(held_cutoffs.iter().map(|(&id, held)| (held.first_ms, id)));
        keys.sort_unstable();
        // The block that reaches a current cutoff can be late, and must still give notice of the final one.
        let mut final_ms = (keys.iter())
            .map(|(_, id)| market.auctions[id].summary.cutoff_ms.add_ms(2 * MIN_CUTOFF_NOTICE_MS))
            .fold(self.time_ms.add_ms(MIN_REOPENING_MS), Timestamp::max);
        for keys in keys.chunk_by(|first, second| first.0 == second.0) {
            keys.iter().for_each(|(_, id)| held_cutoffs[id].final_ms = final_ms);
            final_ms = final_ms.add_ms(2 * MIN_CUTOFF_SPACING_MS);
        }
        Ok(())
    }

    /// Returns the time from this block to the auction's next cutoff, if a halt moves `cutoff_ms`.
    pub(super) fn hold_cutoff(&mut self, id: AuctionId, cutoff_ms: Timestamp) -> Option<u64> {
        let Halt { start_ms, held_cutoffs } = &mut self.market.halt;
        let delay_ms = match *start_ms {
            Some(start_ms)
                if cutoff_ms >= start_ms.add_ms(MIN_CUTOFF_NOTICE_MS)
                    || held_cutoffs.contains_key(&id) =>
            {
                held_cutoffs
                    .entry(id)
                    .or_insert(HeldCutoff { first_ms: cutoff_ms, final_ms: Timestamp(0) });
                self.time_ms.get_ms_since(start_ms).min(MAX_HALT_EXTENSION_MS)
            }
            _ => held_cutoffs.remove(&id)?.final_ms.get_ms_since(self.time_ms),
        };
        Some(delay_ms.max(MIN_CUTOFF_NOTICE_MS))
    }
}
