//! The changes that an account's owners make to its keys and limits.

use dalton_types::{
    AccountKey, ExposureLimitChange, KeyLimitsChange, MAX_KEYS_PER_ACCOUNT, PublicKey, Timestamp,
    TransactionResult,
};

use super::{Record, RegistryExecution};
use crate::market::{MarketExecution, Party};

/// Each removal visits the account's bids and frees their limits. Limiting additions bounds that,
/// and never keeps a stolen key from being removed.
pub const MAX_KEY_ADDITIONS_PER_DAY: u64 = 64;

impl Record {
    fn push_key(&mut self, key: AccountKey, time_ms: Timestamp) -> Result<(), TransactionResult> {
        if self.profile.find_key(&key.public_key).is_some() {
            return Err(TransactionResult::KeyExists);
        }
        let count = self.added_key_count.add_within_limit(1, MAX_KEY_ADDITIONS_PER_DAY, time_ms);
        self.added_key_count = count.ok_or(TransactionResult::LimitExceeded)?;
        self.profile.keys.push(key);
        Ok(())
    }
}

impl RegistryExecution<'_> {
    pub fn add_key(
        &mut self,
        account: Party,
        key: &AccountKey,
        market: &mut MarketExecution<'_>,
    ) -> Result<(), TransactionResult> {
        let (time_ms, record) = (self.time_ms, self.edit_record(account));
        if record.profile.keys.len() >= MAX_KEYS_PER_ACCOUNT {
            return Err(TransactionResult::LimitExceeded);
        }
        record.push_key(key.clone(), time_ms)?;
        market.retain_member_limits(account);
        market.market.member_limits.reset_key(account.index, key.public_key, None);
        Ok(())
    }

    pub fn remove_key(
        &mut self,
        account: Party,
        public_key: PublicKey,
        market: &mut MarketExecution<'_>,
    ) -> Result<(), TransactionResult> {
        let Record { profile, transferred_cents, .. } = self.edit_record(account);
        let key = profile.find_key(&public_key).ok_or(TransactionResult::UnknownKey)?;
        if key.scopes.is_none() && profile.count_owners() <= profile.threshold.into() {
            return Err(TransactionResult::InvalidThreshold);
        }
        profile.keys.retain(|key| key.public_key != public_key);
        transferred_cents.remove(&public_key);
        self.void_approvals(account, public_key);
        market.retain_member_limits(account);
        market.market.member_limits.reset_key(account.index, public_key, None);
        market.revoke_key_bids(account, public_key);
        Ok(())
    }

    /// The new key inherits the old one's limits, and what it has transferred today.
    pub fn rotate_key(
        &mut self,
        account: Party,
        old_key: PublicKey,
        new_key: PublicKey,
        market: &mut MarketExecution<'_>,
    ) -> Result<(), TransactionResult> {
        let (time_ms, record) = (self.time_ms, self.edit_record(account));
        let key = record.profile.find_key(&old_key).ok_or(TransactionResult::UnknownKey)?;
        record.push_key(AccountKey { public_key: new_key, scopes: key.scopes.clone() }, time_ms)?;
        if let Some(&total) = record.transferred_cents.get(&old_key) {
            record.transferred_cents.insert(new_key, total);
        }
        market.retain_member_limits(account);
        market.market.member_limits.reset_key(account.index, new_key, Some(old_key));
        self.remove_key(account, old_key, market)
    }

    pub fn set_limits(
        &mut self,
        account: Party,
        keys: &[KeyLimitsChange],
        exposures: &[ExposureLimitChange],
        market: &mut MarketExecution<'_>,
    ) -> Result<(), TransactionResult> {
        market.retain_member_limits(account);
        // With a record, the first key's transactions get the check of authority, which applies its limits.
        let profile = &self.edit_record(account).profile;
        market.market.member_limits.set_limits(account.index, profile, keys, exposures)
    }

    pub fn set_threshold(
        &mut self,
        account: Party,
        threshold: u8,
    ) -> Result<(), TransactionResult> {
        let profile = &mut self.edit_record(account).profile;
        if !(1..=profile.count_owners()).contains(&threshold.into()) {
            return Err(TransactionResult::InvalidThreshold);
        }
        profile.threshold = threshold;
        Ok(())
    }
}
