//! The accounts whose keys are not curve points. Nobody can sign for them, so they receive no money.
//!
//! Only a genesis file or a block of rules version 1 can create one. Decompressing the recipient's
//! key would cost more than the rest of a transfer, so the state lists them.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{ChainContext, Operation, PublicKey};

use crate::collections::{map_tasks, select_thread_count};
use crate::epochs::iter_removals;

/// A longer batch is faster per key, but one unusable key has all of its keys checked singly.
const MAX_BATCH_LENGTH: usize = 1 << 19;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct UnusableKeys(Arc<BTreeSet<PublicKey>>);

impl UnusableKeys {
    pub fn check_accounts(
        &mut self,
        context: &ChainContext,
        mut keys: impl ExactSizeIterator<Item = PublicKey> + Send,
    ) {
        let thread_count = select_thread_count(keys.len());
        let batch_count = keys.len().div_ceil(MAX_BATCH_LENGTH).next_multiple_of(thread_count);
        let batch_length = keys.len().div_ceil(batch_count.max(1));
        let batches = (0..batch_count).map(|_| Vec::from_iter(keys.by_ref().take(batch_length)));
        let list_unusable_keys = |batch: Vec<PublicKey>| {
            if context.scheme.passes_batch_key_check(&batch) {
                return Vec::new();
            }
            batch.iter().copied().filter(|key| !context.scheme.is_usable_key(key)).collect()
        };
        for key in map_tasks(thread_count, batches, list_unusable_keys).concat() {
            Arc::make_mut(&mut self.0).insert(key);
        }
    }

    pub fn contains(&self, key: &PublicKey) -> bool {
        self.0.contains(key)
    }

    /// Returns whether `operation` would pay a listed account, or add an unusable key.
    pub fn is_named_by(&self, context: &ChainContext, operation: &Operation) -> bool {
        let adds_unusable_key =
            || operation.list_new_keys().iter().any(|key| !context.scheme.is_usable_key(key));
        match operation {
            Operation::Transfer { recipient, .. } | Operation::IssueMoney { recipient, .. } => {
                self.0.contains(recipient)
            }
            Operation::RegisterAccount { .. }
            | Operation::AddKey { .. }
            | Operation::RotateKey { .. }
            | Operation::RecoverAccount { .. } => adds_unusable_key(),
            Operation::UpdateConfiguration { update, .. } => {
                adds_unusable_key() || iter_removals(update).any(|(_, key)| self.0.contains(&key))
            }
            // An unusable key in a bidder list cannot bid, so only clients check those.
            _ => false,
        }
    }
}
