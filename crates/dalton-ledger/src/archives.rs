//! The registered archives and their confirmations.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    ArchiveConfirmation, ArchiveEntry, ConfigurationChange, ConfigurationUpdate, Height,
    MAX_ARCHIVE_COUNT, Operation, PublicKey, Transaction, TransactionResult,
};

/// In order of registration. Cloning copies a pointer.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Archives(Arc<Vec<ArchiveEntry>>);

impl Archives {
    pub fn get_entries(&self) -> &[ArchiveEntry] {
        &self.0
    }

    /// Returns `None` if `update` removes an unknown archive or exceeds [`MAX_ARCHIVE_COUNT`].
    pub fn apply_update(&self, update: &ConfigurationUpdate) -> Option<Self> {
        let mut next = self.clone();
        for change in &update.changes {
            match *change {
                ConfigurationChange::SetArchive { public_key, ref address } => {
                    let (index, address) = (next.find_index(&public_key), address.clone());
                    let entries = Arc::make_mut(&mut next.0);
                    match index {
                        Some(index) => entries[index].address = address,
                        None => {
                            entries.push(ArchiveEntry { public_key, address, confirmation: None })
                        }
                    }
                }
                ConfigurationChange::RemoveArchive { public_key } => {
                    let index = next.find_index(&public_key)?;
                    Arc::make_mut(&mut next.0).remove(index);
                }
                _ => {}
            }
        }
        (next.0.len() <= MAX_ARCHIVE_COUNT).then_some(next)
    }

    /// Returns the sender's index and its claim, if `transaction` is a confirmation from a
    /// registered archive. An archive needs no account for it.
    pub fn find_confirmation(
        &self,
        transaction: &Transaction,
    ) -> Option<(usize, ArchiveConfirmation)> {
        let body = transaction.get_body();
        let (Operation::ConfirmArchive { store_id, height }
        | Operation::ConfirmArchiveRanges { store_id, height, .. }
        | Operation::ConfirmArchiveIndexes { store_id, height, .. }) = body.operation
        else {
            return None;
        };
        let confirmation = ArchiveConfirmation { store_id, height, expiry_ms: body.expiry_ms };
        Some((self.find_index(&body.sender)?, confirmation))
    }

    pub fn execute_confirmation(
        &mut self,
        index: usize,
        confirmation: ArchiveConfirmation,
        block_height: Height,
    ) -> TransactionResult {
        let is_stale = |last: ArchiveConfirmation| last.expiry_ms >= confirmation.expiry_ms;
        if confirmation.height >= block_height || self.0[index].confirmation.is_some_and(is_stale) {
            return TransactionResult::InvalidConfirmation;
        }
        Arc::make_mut(&mut self.0)[index].confirmation = Some(confirmation);
        TransactionResult::Applied
    }

    fn find_index(&self, public_key: &PublicKey) -> Option<usize> {
        self.0.iter().position(|entry| entry.public_key == *public_key)
    }
}
