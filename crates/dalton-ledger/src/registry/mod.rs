//! Accounts' keys, freezes, changed roles and names, and the proposals that they have executed.
//!
//! Only accounts that differ from their registration have a record. For the others, the check of
//! authority is one bit test.

mod authority;
mod controls;
mod keys;
mod proposals;
mod removed_keys;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{AccountProfile, PublicKey, Roles, RulesVersion, Timestamp, encode};

pub use self::keys::MAX_KEY_ADDITIONS_PER_DAY;
use self::proposals::ExecutedProposals;
pub(crate) use self::removed_keys::RemovedKeys;
use crate::accounts::Accounts;
use crate::collections::{IndexSet, PersistentMap};
use crate::market::{MarketExecution, Party};
use crate::shared_limit::HolderCounts;
use crate::state::Head;
use crate::unusable_keys::UnusableKeys;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Registry {
    /// By account index.
    records: PersistentMap<u32, Arc<Record>>,
    /// The accounts whose record has more than a name.
    customized_indexes: IndexSet,
    /// The id of each account with a pending recovery, by effective time and index.
    recoveries: PersistentMap<(Timestamp, u32), PublicKey>,
    proposals: ExecutedProposals,
    /// The number of auctioneers, less those that were registered as one.
    auctioneer_count_change: i32,
    /// The operators that are not frozen.
    #[borsh(skip)]
    active_operators: PersistentMap<PublicKey, ()>,
    /// In [`crate::sections::Version6Sections`].
    #[borsh(skip)]
    pub removed_keys: RemovedKeys,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Record {
    profile: AccountProfile,
    /// Replaces the roles of the registration.
    roles: Option<Roles>,
    added_key_count: DailyTotal,
    /// By scoped key.
    transferred_cents: BTreeMap<PublicKey, DailyTotal>,
}

/// A sum that restarts with each UTC day of block time.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct DailyTotal {
    day: u64,
    total: u64,
}

impl DailyTotal {
    /// Returns `None` if the sum would exceed `limit`.
    fn add_within_limit(self, amount: u64, limit: u64, time_ms: Timestamp) -> Option<Self> {
        let day = time_ms.0 / 86_400_000;
        let total = amount.checked_add(if day == self.day { self.total } else { 0 })?;
        (total <= limit).then_some(Self { day, total })
    }
}

impl Registry {
    /// Returns whether each customized one of `accounts` has its record.
    pub fn has_all_records(&self, accounts: &Accounts) -> bool {
        (0..accounts.get_count())
            .filter(|&index| self.customized_indexes.contains(index))
            .all(|index| self.records.contains_key(&index))
    }

    /// Must be called on a new or decoded registry.
    pub fn restore_operators(&mut self, accounts: &Accounts) {
        for (key, index) in accounts.iter_keys().zip(0..) {
            let roles = self.get_roles(index, accounts.get_account(index).roles);
            if roles.operator && !self.is_frozen(index) {
                self.active_operators.insert(key, ());
            }
        }
    }

    pub fn get_roles(&self, index: u32, registered: Roles) -> Roles {
        self.find_customized(index).and_then(|record| record.roles).unwrap_or(registered)
    }

    pub fn get_profile(&self, account: Party) -> AccountProfile {
        let record = self.records.get(&account.index);
        record.map_or_else(|| AccountProfile::new(account.key), |record| record.profile.clone())
    }

    pub fn is_owner_key(&self, account: Party, key: &PublicKey) -> bool {
        self.find_customized(account.index).map_or(*key == account.key, |record| {
            record.profile.find_key(key).is_some_and(|key| key.scopes.is_none())
        })
    }

    /// Returns the roles with which `key` reads. Of the scopes, only `read` includes `auditor`.
    pub fn find_read_roles(
        &self,
        account: Party,
        registered: Roles,
        key: &PublicKey,
    ) -> Option<Roles> {
        let roles = self.get_roles(account.index, registered);
        let Some(Record { profile, .. }) = self.find_customized(account.index) else {
            return (*key == account.key).then_some(roles);
        };
        let may_audit = profile.find_key(key)?.scopes.as_ref().is_none_or(|scopes| scopes.read);
        profile.permits_read(key).then_some(Roles { auditor: roles.auditor && may_audit, ..roles })
    }

    /// Corrects counts of the registered roles.
    pub fn apply_role_changes(&self, holders: HolderCounts) -> HolderCounts {
        let auctioneer_count =
            holders.auctioneer_count.strict_add_signed(self.auctioneer_count_change);
        HolderCounts { auctioneer_count, ..holders }
    }

    fn is_frozen(&self, index: u32) -> bool {
        self.find_customized(index).is_some_and(|record| record.profile.is_frozen)
    }

    fn find_customized(&self, index: u32) -> Option<&Record> {
        self.customized_indexes.contains(index).then(|| &*self.records[&index])
    }
}

/// The registry while one block executes.
pub(crate) struct RegistryExecution<'a> {
    pub registry: Registry,
    rules_version: RulesVersion,
    time_ms: Timestamp,
    unusable_keys: &'a UnusableKeys,
    changed_indexes: BTreeSet<u32>,
}

impl<'a> RegistryExecution<'a> {
    /// `market` must have applied the block's cutoffs.
    pub fn begin_block(
        parent: &'a Head,
        rules_version: RulesVersion,
        time_ms: Timestamp,
        market: &mut MarketExecution<'_>,
    ) -> Self {
        let mut execution = Self {
            registry: parent.registry.clone(),
            rules_version,
            time_ms,
            unusable_keys: &parent.unusable_keys,
            changed_indexes: BTreeSet::new(),
        };
        execution.registry.proposals.remove_expired(time_ms);
        execution.apply_due_recoveries(market);
        execution
    }

    /// Appends the changed records to `changes`, the input of the block's `state_changes_hash`.
    pub fn end_block(self, changes: &mut Vec<u8>) -> Registry {
        for index in self.changed_indexes {
            changes.extend(encode(&("account", index, &self.registry.records[&index])));
            for entry in self.registry.removed_keys.list_entries(index) {
                changes.extend(encode(&("removed key", index, entry)));
            }
        }
        self.registry
    }

    pub fn set_name(&mut self, account: Party, name: &str) {
        self.insert_record(account).profile.name = name.to_owned();
    }

    fn void_approvals(&mut self, account: Party, key: PublicKey) {
        if self.rules_version >= RulesVersion::V5 {
            self.registry.removed_keys.record_removal(account.index, key, self.time_ms);
        }
    }

    fn edit_record(&mut self, account: Party) -> &mut Record {
        self.registry.customized_indexes.set_membership(account.index, true);
        self.insert_record(account)
    }

    fn insert_record(&mut self, account: Party) -> &mut Record {
        self.changed_indexes.insert(account.index);
        Arc::make_mut(self.registry.records.entry(account.index).or_insert_with(|| {
            let (roles, added_key_count, transferred_cents) = Default::default();
            let profile = AccountProfile::new(account.key);
            Arc::new(Record { profile, roles, added_key_count, transferred_cents })
        }))
    }
}
