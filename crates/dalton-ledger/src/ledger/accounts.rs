//! Queries of accounts' keys and roles, and of the money supply.

use dalton_types::{
    AccountLimits, AccountProfile, AuthorityError, BookedBalance, Height, MoneySupply, PublicKey,
    Refusal, Roles, RulesVersion, Transaction,
};

use super::Ledger;
use crate::HeightUnavailable;
use crate::execution::find_sending_validator;
use crate::market::Party;
use crate::state::State;

impl Ledger {
    /// Refuses a transaction that a block would drop because of its sender or its signers.
    pub fn check_sender(&self, transaction: &Transaction) -> Result<(), Refusal> {
        let State { context, head, accounts, .. } = &*self.state;
        if find_sending_validator(context, transaction).is_some()
            || head.archives.find_confirmation(transaction).is_some()
        {
            return Ok(());
        }
        let index =
            accounts.find_index(&transaction.get_body().sender).ok_or(Refusal::UnknownSender)?;
        if head.registry.has_initial_authority(transaction, index) {
            return Ok(());
        }
        let sender = (index, accounts.get_account(index).roles);
        let authority = head.registry.check_authority(
            transaction,
            sender,
            RulesVersion::CURRENT,
            head.time_ms,
            &head.auctions,
            &head.market,
        );
        authority.map(drop).map_err(|cause| Refusal::Unauthorized {
            cause: match head.registry.has_executed_proposal(transaction) {
                true => AuthorityError::ProposalAlreadyExecuted,
                false => cause,
            },
        })
    }

    /// Returns the roles with which `key` reads for `account`, if it may read.
    pub fn get_read_access(&self, account: &PublicKey, key: &PublicKey) -> Option<Roles> {
        let State { head, accounts, .. } = &*self.state;
        let index = accounts.find_index(account)?;
        let party = Party { key: *account, index };
        head.registry.find_read_roles(party, accounts.get_account(index).roles, key)
    }

    /// Returns whether `key` is a key of `account`, whatever its scopes.
    pub fn has_account_key(&self, account: &PublicKey, key: &PublicKey) -> bool {
        let profile = self.get_profile_at(account, self.get_height()).ok().flatten();
        profile.is_some_and(|profile| profile.find_key(key).is_some())
    }

    /// Returns `None` if the account was not registered after the block at `height`.
    pub fn get_profile_at(
        &self,
        account: &PublicKey,
        height: Height,
    ) -> Result<Option<AccountProfile>, HeightUnavailable> {
        let registry = &self.get_head_at(height)?.registry;
        let index =
            self.get_account_at(account, height)?.and(self.state.accounts.find_index(account));
        Ok(index.map(|index| registry.get_profile(Party { key: *account, index })))
    }

    /// Returns `None` if the account was not registered after the block at `height`.
    pub fn get_account_limits_at(
        &self,
        account: &PublicKey,
        height: Height,
    ) -> Result<Option<AccountLimits>, HeightUnavailable> {
        let market = &self.get_head_at(height)?.market;
        let find_index = |key: &PublicKey| self.state.accounts.find_index(key);
        let found = find_index(account).zip(self.get_profile_at(account, height)?);
        Ok(found.map(|(index, profile)| market.get_account_limits(index, &profile, find_index)))
    }

    /// Returns `None` while a settlement or a collection has moved funds of the account that its
    /// events have yet to book. An unregistered account has a balance of 0.
    pub fn get_booked_balance_at(
        &self,
        account: &PublicKey,
        height: Height,
    ) -> Result<Option<BookedBalance>, HeightUnavailable> {
        let head = self.get_head_at(height)?;
        let found =
            self.get_account_at(account, height)?.zip(self.state.accounts.find_index(account));
        let cents = found.map_or(Some(0), |(state, index)| {
            Some(state.balance_cents + head.market.find_booked_hold_cents(index)?)
        });
        let time_ms = head.time_ms.add_ms(1);
        Ok(cents.map(|cents| BookedBalance { time_ms, balance_cents: cents.into() }))
    }

    pub fn get_money_supply_at(&self, height: Height) -> Result<MoneySupply, HeightUnavailable> {
        Ok(self.get_head_at(height)?.money.get_supply())
    }
}
