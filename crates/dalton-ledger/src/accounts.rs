//! Accounts, and the working set on which a block executes.
//!
//! An account's index is its rank in order of registration, so it is the same on every validator.

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    Account, Digest, Genesis, GenesisAccount, GenesisError, PublicKey, Roles, TransactionResult,
};
use foldhash::{HashMap, HashMapExt};

use crate::collections::{CowVec, Interner, Table, prefetch_values};
use crate::shared_limit::HolderCounts;

pub const MAX_ACCOUNT_COUNT: u32 = 1 << 25;

/// Why the accounts of a genesis configuration cannot be loaded.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AccountTableError {
    #[error("the genesis file names an account table with digest {0}, but none was given")]
    Missing(Digest),
    #[error("an account table was given, but the genesis file names none")]
    Unexpected,
    #[error("the account table has digest {found}, but the genesis file names {expected}")]
    WrongDigest { found: Digest, expected: Digest },
    #[error("the account table is malformed: {0}")]
    Malformed(String),
    #[error("there are more than {MAX_ACCOUNT_COUNT} accounts")]
    TooManyAccounts,
    #[error(transparent)]
    InvalidAccounts(#[from] GenesisError),
}

/// The committed accounts.
#[derive(Clone)]
pub(crate) struct Accounts {
    identities: Table<PublicKey, Roles>,
    /// Apart from the keys, so that writes after a snapshot copy 8 bytes per account, not 48.
    balances_cents: CowVec<u64>,
    holders: HolderCounts,
}

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct AccountsImage {
    identities: CowVec<(PublicKey, Roles)>,
    balances_cents: CowVec<u64>,
}

/// What one block does to the accounts.
#[derive(Clone, Default, BorshSerialize)]
pub(crate) struct AccountChanges {
    /// The new accounts, in index order.
    pub registrations: Vec<(PublicKey, Roles)>,
    /// The index and balance of each account whose balance differs, in index order.
    pub balances_cents: Vec<(u32, u64)>,
}

impl AccountsImage {
    pub fn from_genesis(
        genesis: &Genesis,
        account_table: Option<&[u8]>,
    ) -> Result<Self, AccountTableError> {
        let mut image = Self::default();
        genesis.accounts.iter().for_each(|account| image.push_account(account));
        match (&genesis.account_table, account_table) {
            (None, None) => {}
            (None, Some(_)) => return Err(AccountTableError::Unexpected),
            (Some(id), None) => return Err(AccountTableError::Missing(id.digest)),
            (Some(id), Some(table)) => {
                let found = Digest::hash_bulk(table);
                if found != id.digest {
                    return Err(AccountTableError::WrongDigest { found, expected: id.digest });
                }
                image
                    .push_table(table)
                    .map_err(|error| AccountTableError::Malformed(error.to_string()))?;
            }
        }
        Ok(image)
    }

    fn push_table(&mut self, mut table: &[u8]) -> std::io::Result<()> {
        for _ in 0..u32::deserialize(&mut table)? {
            self.push_account(&GenesisAccount::deserialize(&mut table)?);
        }
        match table.len() {
            0 => Ok(()),
            count => Err(std::io::Error::other(format!("{count} bytes follow the last account"))),
        }
    }

    fn push_account(&mut self, account: &GenesisAccount) {
        self.identities.push((account.public_key, account.roles));
        self.balances_cents.push(account.balance_cents);
    }
}

impl Accounts {
    /// Validates and indexes `image`. `bonded_cents` is the supply held outside of accounts.
    pub fn from_image(image: AccountsImage, bonded_cents: u128) -> Result<Self, AccountTableError> {
        let AccountsImage { identities, balances_cents } = image;
        if identities.get_length() != balances_cents.get_length() {
            let detail = "the numbers of keys and balances differ".to_owned();
            return Err(AccountTableError::Malformed(detail));
        }
        if identities.get_length() > MAX_ACCOUNT_COUNT {
            return Err(AccountTableError::TooManyAccounts);
        }
        if let Some((key, _)) = identities.iter().find(|(key, _)| key.has_small_order()) {
            return Err(GenesisError::SmallOrderAccount(*key).into());
        }
        let held_cents: u128 = balances_cents.iter().map(|&cents| u128::from(cents)).sum();
        if held_cents + bonded_cents > u128::from(u64::MAX) {
            return Err(GenesisError::SupplyOverflow.into());
        }
        let holders = HolderCounts::default().add_accounts(identities.iter());
        let identities = Table::from_entries(identities).map_err(GenesisError::DuplicateAccount)?;
        Ok(Self { identities, balances_cents, holders })
    }

    pub fn create_image(&self) -> AccountsImage {
        let identities = self.identities.get_entries().clone();
        AccountsImage { identities, balances_cents: self.balances_cents.clone() }
    }

    pub fn get_count(&self) -> u32 {
        self.balances_cents.get_length()
    }

    pub fn sum_balances_cents(&self) -> u64 {
        self.balances_cents.iter().sum()
    }

    pub fn count_holders(&self) -> HolderCounts {
        self.holders
    }

    pub fn iter_keys(&self) -> impl Iterator<Item = PublicKey> {
        self.identities.get_entries().iter().map(|&(key, _)| key)
    }

    pub fn find_index(&self, public_key: &PublicKey) -> Option<u32> {
        self.identities.find_index(public_key)
    }

    pub fn get_account(&self, index: u32) -> Account {
        let roles = self.identities.get_entries()[index].1;
        Account { balance_cents: self.balances_cents[index], roles }
    }

    /// Applies `changes` and returns the balances that they replace, in index order.
    pub fn apply_changes(&mut self, changes: AccountChanges) -> Vec<(u32, u64)> {
        let AccountChanges { registrations, mut balances_cents } = changes;
        self.holders = self.holders.add_accounts(&registrations);
        self.identities.append_entries(&registrations);
        registrations.iter().for_each(|_| self.balances_cents.push(0));
        prefetch_values(balances_cents.iter().map(|&(index, _)| {
            self.balances_cents[index] ^ self.balances_cents.get_owner_count(index) as u64
        }));
        self.balances_cents.swap_values(&mut balances_cents);
        balances_cents
    }

    /// Reads every cache line that a lookup of account `index` needs.
    fn prefetch_account(&self, index: u32) -> u64 {
        let (key, roles) = &self.identities.get_entries()[index];
        self.balances_cents[index] ^ u64::from(key.0[0] ^ key.0[31] ^ u8::from(roles.auctioneer))
    }
}

/// A key's position in a [`WorkingSet`].
#[derive(Clone, Copy)]
pub(crate) struct Handle(u32);

#[derive(Clone, Copy)]
pub(crate) struct WorkingAccount {
    pub index: u32,
    /// As registered. [`crate::registry::Registry`] has later changes.
    pub roles: Roles,
    pub balance_cents: u64,
    parent_balance_cents: u64,
}

impl WorkingAccount {
    fn new(index: u32, Account { balance_cents, roles }: Account) -> Self {
        Self { index, roles, balance_cents, parent_balance_cents: balance_cents }
    }
}

/// The accounts that a block names, loaded before it executes.
pub(crate) struct WorkingSet {
    /// By handle. `None` stands for a key that is not registered.
    accounts: Vec<Option<WorkingAccount>>,
    registrations: Vec<(PublicKey, Roles)>,
    account_count: u32,
}

impl WorkingSet {
    /// Loads `keys` as of the last of `ancestors`. Returns one handle per key, equal for equal keys.
    pub fn load_keys<'a>(
        committed: &Accounts,
        ancestors: impl Iterator<Item = &'a AccountChanges>,
        keys: &[PublicKey],
    ) -> (Self, Vec<Handle>) {
        // The handles of committed accounts are their numbers in `committed_indexes`.
        let mut committed_indexes = Interner::with_capacity(keys.len());
        let mut accounts = Vec::with_capacity(keys.len());
        let mut handles = Vec::with_capacity(keys.len());
        let mut other_positions = Vec::new();
        let prefetch = |index| committed.prefetch_account(index);
        committed.identities.find_indexes(keys, prefetch, |_, index| {
            let Some(index) = index else {
                other_positions.push(handles.len());
                return handles.push(Handle(u32::MAX));
            };
            let number = committed_indexes.intern_key(index);
            if number as usize == accounts.len() {
                accounts.push(Some(WorkingAccount::new(index, committed.get_account(index))));
            }
            handles.push(Handle(number));
        });
        let mut other_handles = HashMap::new();
        for position in other_positions {
            handles[position] = *other_handles.entry(keys[position]).or_insert_with(|| {
                accounts.push(None);
                Handle(accounts.len() as u32 - 1)
            });
        }

        // Scanning each ancestor against this block's cached maps reads memory sequentially, and
        // lets overlays be plain vectors.
        let mut account_count = committed.get_count();
        let mut uncommitted_numbers = HashMap::new();
        for changes in ancestors {
            for (key, roles) in &changes.registrations {
                if let Some(&Handle(number)) = other_handles.get(key) {
                    let account = Account { balance_cents: 0, roles: *roles };
                    accounts[number as usize] = Some(WorkingAccount::new(account_count, account));
                    uncommitted_numbers.insert(account_count, number);
                }
                account_count += 1;
            }
            for (index, balance_cents) in &changes.balances_cents {
                let number = committed_indexes.find_number(index);
                if let Some(number) = number.or_else(|| uncommitted_numbers.get(index).copied())
                    && let Some(account) = &mut accounts[number as usize]
                {
                    account.balance_cents = *balance_cents;
                    account.parent_balance_cents = *balance_cents;
                }
            }
        }
        (Self { accounts, registrations: Vec::new(), account_count }, handles)
    }

    pub fn get_account(&self, handle: Handle) -> Option<WorkingAccount> {
        self.accounts[handle.0 as usize]
    }

    /// `sender` must be registered.
    pub fn transfer_funds(
        &mut self,
        sender: Handle,
        recipient: Handle,
        amount_cents: u64,
    ) -> TransactionResult {
        if self.get_account(recipient).is_none() {
            return TransactionResult::UnknownRecipient;
        }
        if !self.withdraw_funds(sender, amount_cents) {
            return TransactionResult::InsufficientFunds;
        }
        self.deposit_funds(recipient, amount_cents);
        TransactionResult::Applied
    }

    /// Returns `false`, and changes nothing, if the balance is less than `amount_cents`.
    pub fn withdraw_funds(&mut self, account: Handle, amount_cents: u64) -> bool {
        let balance_cents = self.get_balance_mut(account);
        let remaining_cents = balance_cents.checked_sub(amount_cents);
        remaining_cents.map(|remaining_cents| *balance_cents = remaining_cents).is_some()
    }

    /// The total supply fits in 64 bits, so no balance can overflow.
    pub fn deposit_funds(&mut self, account: Handle, amount_cents: u64) {
        *self.get_balance_mut(account) += amount_cents;
    }

    /// `handle` must be the handle of `public_key`.
    pub fn register_account(
        &mut self,
        handle: Handle,
        public_key: PublicKey,
        roles: Roles,
    ) -> TransactionResult {
        if public_key.has_small_order() {
            return TransactionResult::InvalidPublicKey;
        }
        if self.get_account(handle).is_some() {
            return TransactionResult::AccountExists;
        }
        if self.account_count >= MAX_ACCOUNT_COUNT {
            return TransactionResult::LimitExceeded;
        }
        let account = WorkingAccount::new(self.account_count, Account { balance_cents: 0, roles });
        self.accounts[handle.0 as usize] = Some(account);
        self.registrations.push((public_key, roles));
        self.account_count += 1;
        TransactionResult::Applied
    }

    pub fn into_changes(self) -> AccountChanges {
        let accounts = self.accounts.iter().flatten();
        let changed =
            accounts.filter(|account| account.balance_cents != account.parent_balance_cents);
        let mut balances_cents = Vec::with_capacity(self.accounts.len());
        balances_cents.extend(changed.map(|account| (account.index, account.balance_cents)));
        balances_cents.sort_unstable_by_key(|&(index, _)| index);
        AccountChanges { registrations: self.registrations, balances_cents }
    }

    fn get_balance_mut(&mut self, handle: Handle) -> &mut u64 {
        let account = self.accounts[handle.0 as usize].as_mut();
        &mut account.expect("the caller checked that the account is registered").balance_cents
    }
}
