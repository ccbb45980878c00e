//! Freezes and recovers accounts, and changes their roles. The caller checks the sender's role.

use std::collections::BTreeMap;

use dalton_types::{AccountKey, PendingRecovery, PublicKey, Roles, TransactionResult};

use super::{DailyTotal, RegistryExecution};
use crate::market::{MarketExecution, Party};

const RECOVERIES_PER_BLOCK: usize = 256;

impl RegistryExecution<'_> {
    pub fn freeze_account(
        &mut self,
        account: Party,
        market: &mut MarketExecution<'_>,
    ) -> Result<(), TransactionResult> {
        self.deactivate_operator(account.key)?;
        self.edit_record(account).profile.is_frozen = true;
        market.revoke_frozen_bids(account);
        Ok(())
    }

    /// `roles` are the account's current ones.
    pub fn unfreeze_account(
        &mut self,
        account: Party,
        roles: Roles,
        cancels_recovery: bool,
    ) -> Result<(), TransactionResult> {
        if !cancels_recovery && self.registry.get_profile(account).pending_recovery.is_some() {
            return Err(TransactionResult::RecoveryPending);
        }
        self.replace_recovery(account, None)?;
        self.edit_record(account).profile.is_frozen = false;
        self.activate_operator(account.key, roles);
        Ok(())
    }

    /// Replaces a pending recovery, and restarts the delay.
    pub fn start_recovery(
        &mut self,
        account: Party,
        public_key: PublicKey,
        delay_ms: u64,
    ) -> Result<(), TransactionResult> {
        let effective_ms = self.time_ms.add_ms(delay_ms);
        self.replace_recovery(account, Some(PendingRecovery { public_key, effective_ms }))
    }

    pub fn set_roles(
        &mut self,
        account: Party,
        current: Roles,
        roles: Roles,
    ) -> Result<(), TransactionResult> {
        if !roles.operator {
            self.deactivate_operator(account.key)?;
        } else if !self.registry.is_frozen(account.index) {
            self.activate_operator(account.key, roles);
        }
        self.registry.auctioneer_count_change +=
            i32::from(roles.auctioneer) - i32::from(current.auctioneer);
        self.edit_record(account).roles = Some(roles);
        Ok(())
    }

    /// Must be called for each new account.
    pub fn activate_operator(&mut self, account: PublicKey, roles: Roles) {
        self.registry.active_operators.extend(roles.operator.then_some((account, ())));
    }

    fn deactivate_operator(&mut self, account: PublicKey) -> Result<(), TransactionResult> {
        let operators = &mut self.registry.active_operators;
        let is_substitute = |key: &PublicKey| *key != account && !self.unusable_keys.contains(key);
        if operators.contains_key(&account) && !operators.keys().any(is_substitute) {
            return Err(TransactionResult::LastOperator);
        }
        operators.remove(&account);
        Ok(())
    }

    fn replace_recovery(
        &mut self,
        account: Party,
        recovery: Option<PendingRecovery>,
    ) -> Result<(), TransactionResult> {
        if !self.registry.is_frozen(account.index) {
            return Err(TransactionResult::AccountNotFrozen);
        }
        let pending = &mut self.edit_record(account).profile.pending_recovery;
        if let Some(replaced) = std::mem::replace(pending, recovery) {
            self.registry.recoveries.remove(&(replaced.effective_ms, account.index));
        }
        let entry = recovery.map(|recovery| ((recovery.effective_ms, account.index), account.key));
        self.registry.recoveries.extend(entry);
        Ok(())
    }

    /// A recovered account stays frozen until an operator unfreezes it.
    pub(super) fn apply_due_recoveries(&mut self, market: &mut MarketExecution<'_>) {
        let due = self.registry.recoveries.range(..=(self.time_ms, u32::MAX));
        let due = Vec::from_iter(due.take(RECOVERIES_PER_BLOCK).map(|(&id, &key)| (id, key)));
        for (id @ (_, index), key) in due {
            self.registry.recoveries.remove(&id);
            market.retain_member_limits(Party { key, index });
            let record = self.edit_record(Party { key, index });
            if let Some(PendingRecovery { public_key, .. }) = record.profile.pending_recovery.take()
            {
                let new_keys = vec![AccountKey { public_key, scopes: None }];
                let old_keys = std::mem::replace(&mut record.profile.keys, new_keys);
                record.profile.threshold = 1;
                record.added_key_count = DailyTotal::default();
                record.transferred_cents = BTreeMap::new();
                for old_key in old_keys {
                    self.void_approvals(Party { key, index }, old_key.public_key);
                }
                market.market.member_limits.reset_key(index, public_key, None);
                market.revoke_frozen_bids(Party { key, index });
            }
        }
    }
}
