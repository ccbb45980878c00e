//! A copy of the committed state for another thread, so that no query delays a commit.
//!
//! The mirror applies each block's changes and executes nothing. It shares the account keys and
//! everything in a [`crate::state::Head`] with the ledger. It has its own balances, positions and
//! hash indexes, because sharing those would make every commit copy the chunks that it writes.

use std::sync::{Arc, Mutex, MutexGuard};

use super::Ledger;
use crate::bids::Bids;
use crate::snapshot::SnapshotSchedule;
use crate::state::{Overlay, State};

/// An input of [`LedgerMirror::apply_update`].
pub struct MirrorUpdate(Update);

enum Update {
    Copy(Ledger),
    Block(Box<Overlay>),
}

impl MirrorUpdate {
    /// Returns whether the update makes all earlier ones unnecessary.
    pub fn is_copy(&self) -> bool {
        matches!(self.0, Update::Copy(_))
    }

    pub fn count_transactions(&self) -> usize {
        match &self.0 {
            Update::Copy(_) => 0,
            Update::Block(overlay) => overlay.ids.len(),
        }
    }
}

/// The updates that are not taken yet. `None` until the ledger has a mirror.
#[derive(Default)]
pub(super) struct MirrorLog(Mutex<Option<Vec<MirrorUpdate>>>);

impl MirrorLog {
    pub fn record_block(&self, overlay: &Overlay) {
        if let Some(updates) = &mut *self.lock_updates() {
            updates.push(MirrorUpdate(Update::Block(Box::new(Overlay {
                context: overlay.context.clone(),
                head: overlay.head.clone(),
                accounts: overlay.accounts.clone(),
                holders: overlay.holders,
                // Only execution reads them.
                bids: Bids::default(),
                ids: overlay.ids.clone(),
            }))));
        }
    }

    fn lock_updates(&self) -> MutexGuard<'_, Option<Vec<MirrorUpdate>>> {
        self.0.lock().expect("no holder of the lock panics")
    }
}

impl Ledger {
    /// Returns what brings the one mirror to this ledger's height: a copy at the first call, and
    /// afterwards the blocks since the previous call. The ledger keeps those until they are taken.
    pub fn take_mirror_updates(&self) -> Vec<MirrorUpdate> {
        let updates = self.mirror_log.lock_updates().replace(Vec::new());
        updates.unwrap_or_else(|| vec![self.create_mirror_copy()])
    }

    /// Returns one update that replaces all that were taken. Its cost is linear in the state.
    pub fn create_mirror_copy(&self) -> MirrorUpdate {
        let State { context, head, accounts, positions, bids: _ } = &*self.state;
        let state = State {
            context: context.clone(),
            head: head.clone(),
            accounts: accounts.clone(),
            bids: Bids::default(),
            positions: positions.clone(),
        };
        let snapshots = SnapshotSchedule::from_genesis(context);
        MirrorUpdate(Update::Copy(Self::from_parts(state, self.history.clone(), snapshots)))
    }
}

/// Answers every query as the ledger did when the last applied update was taken.
#[derive(Default)]
pub struct LedgerMirror(Option<Ledger>);

impl LedgerMirror {
    /// Updates must be applied in the order in which they were taken.
    pub fn apply_update(&mut self, update: MirrorUpdate) {
        match update.0 {
            Update::Copy(ledger) => self.0 = Some(ledger),
            Update::Block(overlay) => {
                let ledger = self.0.as_mut().expect("the first update is a copy");
                let state = Arc::get_mut(&mut ledger.state).expect("a mirror executes no block");
                ledger.history.apply_overlay(state, *overlay);
            }
        }
    }

    /// Returns `None` before the first update. The result is for queries, not for execution.
    pub fn get_ledger(&self) -> Option<&Ledger> {
        self.0.as_ref()
    }
}
