//! Executes the operations on keys, roles and the money supply, and those that need a check of authority.

use dalton_types::{
    ConfigurationChange, ConfigurationUpdate, Operation, PublicKey, Roles, Timestamp, Transaction,
    TransactionBody, TransactionResult,
};

use super::BlockState;
use crate::accounts::{Handle, WorkingAccount};
use crate::market::Party;
use crate::money::Payment;

fn require_role(has_role: bool) -> Result<(), TransactionResult> {
    has_role.then_some(()).ok_or(TransactionResult::MissingRole)
}

impl BlockState<'_> {
    /// Returns `None` if the transaction gets no position. `claim_position` is called only with
    /// authority, or a copy with other signers could suppress the real one.
    pub(super) fn execute_if_authorized(
        &mut self,
        transaction: &Transaction,
        mut account: WorkingAccount,
        sender: Handle,
        target: Handle,
        time_ms: Timestamp,
        claim_position: impl FnOnce() -> bool,
    ) -> Option<TransactionResult> {
        let (registry, announced, market) =
            (&self.registry.registry, &self.auctions.auctions, &self.market.market);
        let authority = registry.check_authority(
            transaction,
            (account.index, account.roles),
            self.rules_version,
            time_ms,
            announced,
            market,
        );
        let authority = authority.ok().filter(|_| claim_position())?;
        let party = Party { key: transaction.get_body().sender, index: account.index };
        if let Err(failure) = self.registry.use_authority(party, &authority) {
            return Some(failure);
        }
        account.roles = authority.roles;
        let result = self.execute_with_free_funds(transaction, account, sender, target, time_ms);
        if result.is_accepted_in_auction() {
            self.market.record_bid_signers(party, transaction);
        } else if result.is_success() {
            self.registry.record_success(party, &authority);
        }
        Some(result)
    }

    /// The sender must be an operator.
    pub(super) fn register_account(
        &mut self,
        handle: Handle,
        public_key: PublicKey,
        roles: Roles,
    ) -> TransactionResult {
        if roles.recovery {
            return TransactionResult::MissingRole;
        }
        if roles.has_added_role() && self.epochs.context.parameters.operator_controls.is_none() {
            return TransactionResult::ControlsNotEnabled;
        }
        let result = self.accounts.register_account(handle, public_key, roles);
        if result.is_success() {
            self.registry.activate_operator(public_key, roles);
        }
        result
    }

    pub(super) fn execute_account_operation(
        &mut self,
        body: &TransactionBody,
        WorkingAccount { index, roles: sender_roles, .. }: WorkingAccount,
        sender: Handle,
        target: Handle,
    ) -> Result<(), TransactionResult> {
        let (context, own) = (self.epochs.context, Party { key: body.sender, index });
        if self.unusable_keys.is_some_and(|keys| keys.is_named_by(context, &body.operation)) {
            return Err(TransactionResult::InvalidPublicKey);
        }
        let named =
            self.find_account(target, body.operation.get_target_account().unwrap_or(own.key));
        let controls =
            context.parameters.operator_controls.ok_or(TransactionResult::ControlsNotEnabled);
        let controlled = require_role(sender_roles.operator).and(controls).and(named);
        let rules_version = self.rules_version;
        let Self { registry, market, money, accounts, .. } = self;
        match body.operation {
            Operation::AddKey { ref key } => registry.add_key(own, key, market),
            Operation::RemoveKey { public_key } => registry.remove_key(own, public_key, market),
            Operation::RotateKey { old_key, new_key } => {
                registry.rotate_key(own, old_key, new_key, market)
            }
            Operation::SetThreshold { threshold } => registry.set_threshold(own, threshold),
            Operation::SetLimits { ref keys, ref exposures } => {
                registry.set_limits(own, keys, exposures, market)
            }
            Operation::FreezeAccount { .. } => registry.freeze_account(controlled?.0, market),
            Operation::UnfreezeAccount { cancels_recovery, .. } => {
                let (account, roles) = controlled?;
                registry.unfreeze_account(account, roles, cancels_recovery)
            }
            Operation::SetRoles { roles, .. } => {
                let (account, current) = controlled?;
                require_role(roles.recovery == current.recovery)?;
                registry.set_roles(account, current, roles)
            }
            Operation::SetAccountName { ref name, .. } => {
                let (account, _) = require_role(sender_roles.operator).and(named)?;
                registry.set_name(account, name);
                Ok(())
            }
            Operation::RecoverAccount { public_key, .. } => {
                let delay_ms = require_role(sender_roles.recovery).and(controls)?.recovery_delay_ms;
                registry.start_recovery(named?.0, public_key, delay_ms)
            }
            Operation::IssueMoney { recipient: account, amount_cents, ref reference } => {
                require_role(sender_roles.issuer)?;
                named.map_err(|_| TransactionResult::UnknownRecipient)?;
                let is_issue = true;
                money.record_issue(Payment {
                    rules_version,
                    reference,
                    is_issue,
                    account,
                    amount_cents,
                })?;
                accounts.deposit_funds(target, amount_cents);
                Ok(())
            }
            Operation::RedeemMoney { amount_cents, ref reference } => {
                require_role(sender_roles.issuer)?;
                let (is_issue, account) = (false, own.key);
                let payment = Payment { rules_version, reference, is_issue, account, amount_cents };
                money.record_redemption(payment, || accounts.withdraw_funds(sender, amount_cents))
            }
            _ => Err(TransactionResult::MissingRole),
        }
    }

    /// Returns whether `update` changes the role of a key that is not registered.
    pub(super) fn names_unknown_account(&self, update: &ConfigurationUpdate) -> bool {
        iter_role_changes(update)
            .any(|(key, _)| self.find_account(self.epochs.named_accounts[&key], key).is_err())
    }

    pub(super) fn apply_role_changes(&mut self, update: &ConfigurationUpdate) {
        for (key, recovery) in iter_role_changes(update) {
            let (account, roles) = self
                .find_account(self.epochs.named_accounts[&key], key)
                .expect("the caller checked the account");
            self.registry
                .set_roles(account, roles, Roles { recovery, ..roles })
                .expect("no operator loses its role");
        }
    }

    /// Returns the account and its current roles. `handle` must be that of `key`.
    fn find_account(
        &self,
        handle: Handle,
        key: PublicKey,
    ) -> Result<(Party, Roles), TransactionResult> {
        let WorkingAccount { index, roles, .. } =
            self.accounts.get_account(handle).ok_or(TransactionResult::UnknownAccount)?;
        Ok((Party { key, index }, self.registry.registry.get_roles(index, roles)))
    }
}

fn iter_role_changes(update: &ConfigurationUpdate) -> impl Iterator<Item = (PublicKey, bool)> {
    update.changes.iter().filter_map(|change| match *change {
        ConfigurationChange::SetRecoveryRole { account, is_granted } => Some((account, is_granted)),
        _ => None,
    })
}
