//! Keeps the approvals of a removed key void if the key is added again.
//!
//! A proposal does not state when it was approved. But one that was valid at the removal expires
//! within a day of it, so the key approves only proposals that expire later.

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{AuthorityError, PublicKey, Timestamp};

use super::proposals::get_last_expiry_ms;
use crate::collections::PersistentMap;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct RemovedKeys {
    /// By account index and key, the latest expiry of a proposal that was valid at the removal.
    last_expiries_ms: PersistentMap<(u32, PublicKey), Timestamp>,
}

impl RemovedKeys {
    /// It drops the account's expired entries, so the daily limit on additions bounds their number.
    pub(super) fn record_removal(&mut self, account: u32, key: PublicKey, time_ms: Timestamp) {
        for (key, _) in self.list_entries(account).into_iter().filter(|it| it.1 <= time_ms) {
            self.last_expiries_ms.remove(&(account, key));
        }
        self.last_expiries_ms.insert((account, key), get_last_expiry_ms(time_ms));
    }

    pub(super) fn check_approver(
        &self,
        account: u32,
        key: PublicKey,
        proposal_expiry_ms: Timestamp,
    ) -> Result<(), AuthorityError> {
        match self.last_expiries_ms.get(&(account, key)) {
            Some(&last_ms) if proposal_expiry_ms <= last_ms => Err(AuthorityError::ApproverRemoved),
            _ => Ok(()),
        }
    }

    pub(super) fn list_entries(&self, account: u32) -> Vec<(PublicKey, Timestamp)> {
        let entries = self.last_expiries_ms.range((account, PublicKey::ZERO)..);
        entries.take_while(|(id, _)| id.0 == account).map(|(id, &ms)| (id.1, ms)).collect()
    }
}
