//! The accounts whose keys are not curve points. Nobody can sign for them, so they receive no money.
//!
//! Only a genesis file or a block of rules version 1 can create one. Decompressing the recipient's
//! key would cost more than the rest of a transfer, so the state lists them.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::thread;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{ChainContext, Operation, PublicKey};

use crate::epochs::iter_removals;

/// Up to this many keys are checked on the calling thread, and more on all cores.
const MAX_SEQUENTIAL_KEYS: usize = 1 << 14;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct UnusableKeys(Arc<BTreeSet<PublicKey>>);

impl UnusableKeys {
    pub fn check_accounts(
        &mut self,
        context: &ChainContext,
        keys: impl Iterator<Item = PublicKey>,
    ) {
        let keys = Vec::from_iter(keys);
        let list_unusable_keys = |keys: &[PublicKey]| {
            Vec::from_iter(keys.iter().copied().filter(|key| !context.scheme.is_usable_key(key)))
        };
        let unusable_keys = match keys.len() <= MAX_SEQUENTIAL_KEYS {
            true => list_unusable_keys(&keys),
            false => thread::scope(|scope| {
                let thread_count = thread::available_parallelism().map_or(1, usize::from);
                let chunks = keys.chunks(keys.len().div_ceil(thread_count));
                let start_thread = |chunk| {
                    let list_keys = move || list_unusable_keys(chunk);
                    thread::Builder::new().spawn_scoped(scope, list_keys).map_err(|_| chunk)
                };
                let threads = Vec::from_iter(chunks.map(start_thread));
                let results = threads.into_iter().flat_map(|thread| match thread {
                    Ok(thread) => thread.join().expect("a key check does not panic"),
                    // A thread limit must not stop the execution of a block.
                    Err(chunk) => list_unusable_keys(chunk),
                });
                results.collect()
            }),
        };
        for key in unusable_keys {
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
