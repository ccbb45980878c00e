//! A naive model of the rules in docs/accounts.md.

use std::collections::{BTreeMap, BTreeSet};

use dalton_types::TransactionResult::*;
use dalton_types::*;

use crate::fixture::RECOVERY_DELAY_MS;

pub const DAY_MS: u64 = 86_400_000;

#[derive(Clone, Default)]
pub struct ModelAccount {
    pub balance_cents: u64,
    pub roles: Roles,
    pub keys: BTreeMap<PublicKey, Option<Scopes>>,
    pub threshold: usize,
    pub is_frozen: bool,
    pub recovery: Option<PendingRecovery>,
    /// By key and day.
    transferred_cents: BTreeMap<(PublicKey, u64), u64>,
    /// Every removal of a key, with its time.
    removals: Vec<(PublicKey, Timestamp)>,
}

#[derive(Clone, Default)]
pub struct Model {
    pub accounts: BTreeMap<PublicKey, ModelAccount>,
    pub issued_cents: u128,
    pub redeemed_cents: u128,
    pub genesis_cents: u128,
    /// By reference: whether it is an issue, the account and the amount.
    payments: BTreeMap<String, (bool, PublicKey, u64)>,
    time_ms: Timestamp,
}

/// Everything that has ever executed.
#[derive(Default)]
pub struct Executions {
    ids: BTreeSet<TransactionId>,
    proposal_nonces: BTreeSet<Nonce>,
}

fn require(condition: bool, failure: TransactionResult) -> Result<(), TransactionResult> {
    condition.then_some(()).ok_or(failure)
}

fn insert_payment<T: Copy + PartialEq>(
    payments: &mut BTreeMap<String, T>,
    reference: &str,
    payment: T,
) -> Result<(), TransactionResult> {
    match payments.insert(reference.to_lowercase(), payment) {
        None => Ok(()),
        Some(earlier) if earlier == payment => Err(PaymentAlreadyApplied),
        Some(_) => Err(ReferenceInUse),
    }
}

impl Model {
    pub fn new(genesis: &Genesis) -> Self {
        let mut model = Self { time_ms: genesis.time_ms, ..Self::default() };
        for &GenesisAccount { public_key, balance_cents, roles } in &genesis.accounts {
            let keys = [(public_key, None)].into();
            let account =
                ModelAccount { balance_cents, roles, keys, threshold: 1, ..Default::default() };
            model.accounts.insert(public_key, account);
            model.genesis_cents += u128::from(balance_cents);
        }
        model.genesis_cents +=
            genesis.validators.iter().map(|it| u128::from(it.bond_cents)).sum::<u128>();
        model
    }

    pub fn begin_block(&mut self, time_ms: Timestamp) {
        self.time_ms = time_ms;
        for account in self.accounts.values_mut() {
            if let Some(recovery) = account.recovery.take_if(|it| it.effective_ms <= time_ms) {
                account.removals.extend(account.keys.keys().map(|&key| (key, time_ms)));
                (account.keys, account.threshold) = ([(recovery.public_key, None)].into(), 1);
                account.transferred_cents.clear();
            }
        }
    }

    pub fn has_authority(&self, transaction: &Transaction) -> bool {
        let TransactionBody { sender, operation, .. } = transaction.get_body();
        let account = &self.accounts[sender];
        let keys = Vec::from_iter(transaction.iter_signers().map(|key| account.keys.get(&key)));
        let is_signed = match (&keys[..], operation) {
            ([Some(Some(_))], _) if transaction.find_proposal().is_some() => false,
            ([Some(Some(scopes))], Operation::Transfer { recipient, amount_cents, .. }) => {
                let key = (transaction.iter_signers().next().unwrap(), self.time_ms.0 / DAY_MS);
                let total_cents = account.transferred_cents.get(&key).unwrap_or(&0) + amount_cents;
                Some(total_cents) <= scopes.daily_transfer_limit_cents
                    && (scopes.counterparties.is_empty()
                        || scopes.counterparties.contains(recipient))
            }
            ([Some(Some(scopes))], Operation::RepayLoan { .. }) => scopes.repay,
            _ => keys.len() >= account.threshold && keys.iter().all(|key| *key == Some(&None)),
        };
        let last_expiry_ms = self.time_ms.add_ms(DAY_MS + MAX_EXPIRY_MS);
        // A proposal is valid for a day, so one with this expiry could have existed at the removal.
        let has_void_approval = transaction.find_proposal().is_some_and(|(expiry_ms, _)| {
            account.removals.iter().any(|&(key, removed_ms)| {
                transaction.iter_signers().any(|signer| signer == key)
                    && expiry_ms <= removed_ms.add_ms(DAY_MS + MAX_EXPIRY_MS)
            })
        });
        is_signed
            && !has_void_approval
            && (!account.is_frozen || matches!(operation, Operation::RepayLoan { .. }))
            && transaction.find_proposal().is_none_or(|(expiry_ms, _)| expiry_ms <= last_expiry_ms)
    }

    pub fn execute_transaction(
        &mut self,
        transaction: &Transaction,
        executions: &mut Executions,
    ) -> Option<TransactionResult> {
        let (id, body) = (transaction.get_id(), transaction.get_body());
        let is_timely = !id.is_expired_at(self.time_ms) && !id.expires_too_far_after(self.time_ms);
        if !is_timely || !self.has_authority(transaction) || !executions.ids.insert(id) {
            return None;
        }
        if body.version == APPROVED_TRANSACTION_VERSION
            && !executions.proposal_nonces.insert(body.nonce)
        {
            return Some(ProposalAlreadyExecuted);
        }
        let mut next = self.clone();
        let result = next.apply_operation(transaction).and_then(|()| next.check_invariants());
        Some(result.map(|()| *self = next).err().unwrap_or(Applied))
    }

    fn check_invariants(&self) -> Result<(), TransactionResult> {
        for account in self.accounts.values() {
            let owner_count = account.keys.values().filter(|scopes| scopes.is_none()).count();
            require((1..=owner_count).contains(&account.threshold), InvalidThreshold)?;
        }
        require(self.accounts.values().any(|it| it.roles.operator && !it.is_frozen), LastOperator)
    }

    fn edit_account(
        &mut self,
        has_role: bool,
        id: &PublicKey,
    ) -> Result<&mut ModelAccount, TransactionResult> {
        require(has_role, MissingRole)?;
        self.accounts.get_mut(id).ok_or(UnknownAccount)
    }

    fn apply_operation(&mut self, transaction: &Transaction) -> Result<(), TransactionResult> {
        let TransactionBody { sender, operation, .. } = transaction.get_body();
        let (own, day) = (self.accounts.get_mut(sender).unwrap(), self.time_ms.0 / DAY_MS);
        let Roles { operator, issuer, recovery, .. } = own.roles;
        match operation {
            Operation::Transfer { recipient, amount_cents, .. } => {
                let signer = transaction.iter_signers().next().unwrap();
                if own.keys[&signer].is_some() {
                    *own.transferred_cents.entry((signer, day)).or_default() += amount_cents;
                }
                let rest_cents = own.balance_cents.checked_sub(*amount_cents);
                own.balance_cents = rest_cents.unwrap_or(0);
                let recipient = self.accounts.get_mut(recipient).ok_or(UnknownRecipient)?;
                require(rest_cents.is_some(), InsufficientFunds)?;
                recipient.balance_cents += amount_cents;
            }
            Operation::AddKey { key } => {
                require(own.keys.insert(key.public_key, key.scopes.clone()).is_none(), KeyExists)?
            }
            Operation::RemoveKey { public_key } => {
                own.keys.remove(public_key).ok_or(UnknownKey)?;
                own.removals.push((*public_key, self.time_ms));
                own.transferred_cents.remove(&(*public_key, day));
            }
            Operation::RotateKey { old_key, new_key } => {
                let scopes = own.keys.remove(old_key).ok_or(UnknownKey)?;
                own.removals.push((*old_key, self.time_ms));
                require(
                    old_key != new_key && own.keys.insert(*new_key, scopes).is_none(),
                    KeyExists,
                )?;
                let cents = own.transferred_cents.remove(&(*old_key, day)).unwrap_or(0);
                own.transferred_cents.insert((*new_key, day), cents);
            }
            Operation::SetThreshold { threshold } => own.threshold = (*threshold).into(),
            Operation::FreezeAccount { account } => {
                self.edit_account(operator, account)?.is_frozen = true
            }
            Operation::UnfreezeAccount { account, cancels_recovery } => {
                let account = self.edit_account(operator, account)?;
                require(std::mem::take(&mut account.is_frozen), AccountNotFrozen)?;
                require(account.recovery.take().is_none() || *cancels_recovery, RecoveryPending)?;
            }
            Operation::SetRoles { account, roles } => {
                let account = self.edit_account(operator, account)?;
                require(account.roles.recovery == roles.recovery, MissingRole)?;
                account.roles = *roles;
            }
            &Operation::RecoverAccount { account, public_key } => {
                let effective_ms = self.time_ms.add_ms(RECOVERY_DELAY_MS);
                let account = self.edit_account(recovery, &account)?;
                require(account.is_frozen, AccountNotFrozen)?;
                account.recovery = Some(PendingRecovery { public_key, effective_ms });
            }
            Operation::IssueMoney { recipient, amount_cents, reference } => {
                require(issuer, MissingRole)?;
                let payment = (true, *recipient, *amount_cents);
                let recipient = self.accounts.get_mut(recipient).ok_or(UnknownRecipient)?;
                insert_payment(&mut self.payments, reference, payment)?;
                self.issued_cents += u128::from(*amount_cents);
                require(
                    self.genesis_cents + self.issued_cents - self.redeemed_cents <= u64::MAX.into(),
                    LimitExceeded,
                )?;
                recipient.balance_cents += amount_cents;
            }
            Operation::RedeemMoney { amount_cents, reference } => {
                require(issuer, MissingRole)?;
                insert_payment(&mut self.payments, reference, (false, *sender, *amount_cents))?;
                own.balance_cents =
                    own.balance_cents.checked_sub(*amount_cents).ok_or(InsufficientFunds)?;
                self.redeemed_cents += u128::from(*amount_cents);
            }
            Operation::RepayLoan { .. } => return Err(UnknownLoan),
            _ => panic!("the model lacks {operation:?}"),
        }
        Ok(())
    }
}
