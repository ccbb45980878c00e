//! The blocks that rules version 3 adds to an opening timeout, because they could not hold the key.

use std::sync::Arc;

use dalton_types::{AuctionId, CUTOFF_GUARD_MS, Height, RulesVersion};

use super::{MIN_OPENING_TIMEOUT_BLOCKS, MarketExecution};
use crate::auctions::{Auctions, find_next_cutoff};

/// Validators retain this many further time votes for cutoff closes during a stall.
const MAX_UNCOUNTED_CUTOFF_BLOCKS: u64 = 256;

impl MarketExecution<'_> {
    /// Returns the first height that can void an auction that closed at `closing_height`.
    pub(super) fn get_opening_deadline(&self, closing_height: Height) -> Height {
        let deadline = self.market.opening_deadlines.get(&closing_height).copied();
        deadline.unwrap_or(closing_height.add_blocks(MIN_OPENING_TIMEOUT_BLOCKS))
    }

    /// Keeps a deadline for each auction that awaits its key, and skips this block if it is a cutoff's.
    pub(super) fn update_opening_deadlines(&mut self, announced: &Auctions) {
        if self.rules_version < RulesVersion::V3
            || (self.market.queue.is_empty() && self.market.opening_deadlines.is_empty())
        {
            return;
        }
        let is_cutoff_block = find_next_cutoff(announced, &self.market, self.time_ms)
            .is_some_and(|cutoff_ms| cutoff_ms <= self.time_ms.add_ms(CUTOFF_GUARD_MS));
        let get_entry = |(id, _)| {
            let closing_height = self.market.auctions[&id].summary.closing?.height;
            let deadline = self.get_opening_deadline(closing_height);
            let limit =
                closing_height.add_blocks(MIN_OPENING_TIMEOUT_BLOCKS + MAX_UNCOUNTED_CUTOFF_BLOCKS);
            Some((
                closing_height,
                deadline.add_blocks((is_cutoff_block && deadline < limit).into()),
            ))
        };
        let waiting = self.market.list_auctions_awaiting_key();
        self.market.opening_deadlines =
            Arc::new(waiting.into_iter().filter_map(get_entry).collect());
    }

    /// Validators sign in order of closing, so the key of `opened_id` shows that they are working
    /// toward those that closed no earlier. Finitely many auctions can defer each one in this way.
    pub(super) fn restart_opening_deadlines(&mut self, opened_id: AuctionId) {
        let Some(closing) = self.market.auctions[&opened_id].summary.closing else { return };
        let deadlines = Arc::make_mut(&mut self.market.opening_deadlines);
        for (_, deadline) in deadlines.range_mut(closing.height..) {
            *deadline = self.height.add_blocks(MIN_OPENING_TIMEOUT_BLOCKS).max(*deadline);
        }
    }
}
