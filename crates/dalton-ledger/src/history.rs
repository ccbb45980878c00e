//! Queries at recent heights, so that validators with different tips can give matching answers.

use std::collections::VecDeque;

use dalton_types::{Account, Height, PublicKey};

use crate::state::{Head, Overlay, State};

/// How many blocks below the last committed one a query can reach.
pub const HISTORY_BLOCKS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the state at height {height} is unavailable; heights {oldest} to {newest} are available")]
pub struct HeightUnavailable {
    pub height: Height,
    pub oldest: Height,
    pub newest: Height,
}

/// What the state was before one block.
#[derive(Clone)]
struct UndoRecord {
    account_count: u32,
    head: Head,
    /// The earlier balances of the accounts that the block changed, in index order.
    balances_cents: Vec<(u32, u64)>,
}

#[derive(Clone, Default)]
pub(crate) struct History {
    /// One record per block, up to the last committed one.
    records: VecDeque<UndoRecord>,
}

impl History {
    /// Applies `overlay` to `state` and keeps what it replaces.
    pub fn apply_overlay(&mut self, state: &mut State, overlay: Overlay) {
        if self.records.len() == HISTORY_BLOCKS {
            self.records.pop_front();
        }
        let head = state.head.clone();
        let account_count = state.accounts.get_count();
        let balances_cents = state.apply_overlay(overlay);
        self.records.push_back(UndoRecord { account_count, head, balances_cents });
    }

    pub fn get_account_at(
        &self,
        state: &State,
        public_key: &PublicKey,
        height: Height,
    ) -> Result<Option<Account>, HeightUnavailable> {
        let mut records = self.iter_records_after(state, height)?.peekable();
        let count = records.peek().map_or(state.accounts.get_count(), |child| child.account_count);
        let Some(index) = state.accounts.find_index(public_key).filter(|&index| index < count)
        else {
            return Ok(None);
        };
        let replaced_cents = records.find_map(|UndoRecord { balances_cents, .. }| {
            let position = balances_cents.binary_search_by_key(&index, |&(index, _)| index).ok()?;
            Some(balances_cents[position].1)
        });
        let latest = state.accounts.get_account(index);
        Ok(Some(Account {
            balance_cents: replaced_cents.unwrap_or(latest.balance_cents),
            roles: self.get_head_at(state, height)?.registry.get_roles(index, latest.roles),
        }))
    }

    pub fn get_head_at<'a>(
        &'a self,
        state: &'a State,
        height: Height,
    ) -> Result<&'a Head, HeightUnavailable> {
        Ok(self.iter_records_after(state, height)?.next().map_or(&state.head, |child| &child.head))
    }

    /// Returns the records of the blocks above `height`, from oldest to newest.
    fn iter_records_after(
        &self,
        state: &State,
        height: Height,
    ) -> Result<impl Iterator<Item = &UndoRecord>, HeightUnavailable> {
        let newest = state.head.height;
        let oldest = newest.subtract_blocks(self.records.len() as u64);
        if !(oldest..=newest).contains(&height) {
            return Err(HeightUnavailable { height, oldest, newest });
        }
        Ok(self.records.range((height.0 - oldest.0) as usize..))
    }
}
