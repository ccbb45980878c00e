//! The accounts whose keys are not curve points. Nobody can sign for them, so they receive no money.
//!
//! Only a genesis file or a block of rules version 1 can create one. Decompressing the recipient's
//! key would cost more than the rest of a transfer, so the state lists them.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{ChainContext, Operation, PublicKey};

use crate::epochs::iter_removals;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct UnusableKeys(Arc<BTreeSet<PublicKey>>);

impl UnusableKeys {
    pub fn check_accounts(
        &mut self,
        context: &ChainContext,
        keys: impl Iterator<Item = PublicKey>,
    ) {
        for key in keys.filter(|key| !context.scheme.is_usable_key(key)) {
            Arc::make_mut(&mut self.0).insert(key);
        }
    }

    /// Returns whether `operation` would pay a listed account, or add an unusable key.
    pub fn is_named_by(&self, context: &ChainContext, operation: &Operation) -> bool {
        let adds_unusable_key =
            || operation.list_new_keys().iter().any(|key| !context.scheme.is_usable_key(key));
        match operation {
            Operation::Transfer { recipient, .. } => self.0.contains(recipient),
            Operation::RegisterAccount { .. } => adds_unusable_key(),
            Operation::UpdateConfiguration { update, .. } => {
                adds_unusable_key() || iter_removals(update).any(|(_, key)| self.0.contains(&key))
            }
            // An unusable key in a bidder list cannot bid, so only clients check those.
            _ => false,
        }
    }
}
