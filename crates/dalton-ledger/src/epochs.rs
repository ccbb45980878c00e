//! The operations that end an epoch. A block ends at most one, however many of them it holds.

use std::collections::BTreeSet;
use std::sync::Arc;

use dalton_types::{
    Approval, ChainContext, ChainRecovery, ConfigurationChange, ConfigurationUpdate, Epoch,
    LedgerEvent, Operation, PublicKey, RulesVersion, Transaction, TransactionResult,
    ValidatorIndex,
};
use foldhash::HashMap;

use crate::accounts::{Handle, WorkingSet};
use crate::archives::Archives;
use crate::penalties::{BlockPosition, Penalties};

/// Bounds the approvals that one block verifies. From rules version 5 on, this many more attempts are
/// reserved for operators.
pub const MAX_UPDATE_ATTEMPTS_PER_BLOCK: u32 = 4;
/// The blocks that a chain recovery discards can have started later epochs. A vote names no
/// configuration, so votes of a reused epoch would pass for a rollback or an equivocation.
const RECOVERY_EPOCH_STEP: u64 = 1_000_000;

/// Returns the accounts that the updates among `transactions` name.
pub(crate) fn list_named_accounts(transactions: &[&Transaction]) -> Vec<PublicKey> {
    let updates =
        transactions.iter().filter_map(|transaction| match &transaction.get_body().operation {
            Operation::UpdateConfiguration { update, .. } => Some(update),
            _ => None,
        });
    let find_account = |change: &ConfigurationChange| match *change {
        ConfigurationChange::RemoveValidator { bond_recipient: account, .. }
        | ConfigurationChange::SetRecoveryRole { account, .. } => Some(account),
        _ => None,
    };
    updates.flat_map(|update| &update.changes).filter_map(find_account).collect()
}

pub(crate) fn iter_removals(
    update: &ConfigurationUpdate,
) -> impl Iterator<Item = (ValidatorIndex, PublicKey)> {
    update.changes.iter().filter_map(|change| match *change {
        ConfigurationChange::RemoveValidator { index, bond_recipient } => {
            Some((index, bond_recipient))
        }
        _ => None,
    })
}

/// Returns the bonds of the added validators, which take their indexes in ascending order.
fn iter_added_bonds(update: &ConfigurationUpdate) -> impl Iterator<Item = u64> {
    update.changes.iter().filter_map(|change| match *change {
        ConfigurationChange::AddValidator { bond_cents, .. } => Some(bond_cents),
        _ => None,
    })
}

pub(crate) struct EpochExecution<'a> {
    /// Every transaction of the block runs in this context, also after an update.
    pub context: &'a ChainContext,
    pub named_accounts: HashMap<PublicKey, Handle>,
    attempt_count: u32,
    /// The account indexes of the operators that have not used their reserved attempt.
    reserved_senders: BTreeSet<u32>,
    has_rejoin: bool,
    pub refund_events: Vec<LedgerEvent>,
    /// The context after the update, and the bonds of its added validators.
    update: Option<(ChainContext, Vec<u64>)>,
}

impl<'a> EpochExecution<'a> {
    pub fn new(context: &'a ChainContext, named_accounts: HashMap<PublicKey, Handle>) -> Self {
        Self {
            context,
            named_accounts,
            attempt_count: 0,
            reserved_senders: BTreeSet::new(),
            has_rejoin: false,
            refund_events: Vec::new(),
            update: None,
        }
    }

    /// Reserves one attempt for each of the oldest of `operator_indexes`, because an operator can
    /// register any number of newer ones.
    pub fn reserve_attempts(&mut self, operator_indexes: BTreeSet<u32>) {
        let count = MAX_UPDATE_ATTEMPTS_PER_BLOCK as usize;
        self.reserved_senders = operator_indexes.into_iter().take(count).collect();
    }

    pub fn execute_rejoin(
        &mut self,
        penalties: &mut Penalties,
        sender: ValidatorIndex,
        block: BlockPosition,
    ) -> TransactionResult {
        if !penalties.admit_rejoin(sender, block.time_ms) {
            return TransactionResult::LimitExceeded;
        }
        self.has_rejoin = true;
        TransactionResult::Applied
    }

    /// The next configuration has the same validators and the same effective parameters.
    pub fn execute_recovery(
        &mut self,
        penalties: &mut Penalties,
        recovery: &ChainRecovery,
        rules_version: RulesVersion,
    ) {
        for reporter in recovery.reporters.iter().filter(|reporter| !reporter.has_log) {
            if self.context.validators.get_entry(reporter.validator).is_some() {
                penalties.admit_rejoin(reporter.validator, recovery.time_ms);
            }
        }
        let mut configuration = self.context.get_configuration();
        configuration.number += 1;
        let mut epoch = self.context.epoch.get_next();
        if rules_version >= RulesVersion::V5 {
            epoch = Epoch(self.context.epoch.0.saturating_add(RECOVERY_EPOCH_STEP));
            configuration.parameters.mark_recovery();
        }
        let next_context = self.context.create_successor(epoch, configuration);
        self.update = Some((next_context.expect("the current configuration is valid"), Vec::new()));
    }

    pub fn has_update(&self) -> bool {
        self.update.is_some()
    }

    /// Returns the context after `update`, if it is approved. This uses one of the block's attempts.
    pub fn verify_update(
        &mut self,
        sender_index: u32,
        update: &ConfigurationUpdate,
        approvals: &[Approval],
    ) -> Result<ChainContext, TransactionResult> {
        if self.has_update() || update.configuration_hash != self.context.configuration_hash {
            return Err(TransactionResult::StaleConfiguration);
        }
        if !self.reserved_senders.remove(&sender_index) {
            if self.attempt_count == MAX_UPDATE_ATTEMPTS_PER_BLOCK {
                return Err(TransactionResult::LimitExceeded);
            }
            self.attempt_count += 1;
        }
        if self.context.verify_approvals(update, approvals).is_err() {
            return Err(TransactionResult::InvalidApprovals);
        }
        self.context.apply_update(update).map_err(|_| TransactionResult::InvalidConfiguration)
    }

    /// `next_context` is the result of [`Self::verify_update`]. `sender` must be a registered
    /// operator. It pays the bonds of added validators.
    pub fn execute_update(
        &mut self,
        accounts: &mut WorkingSet,
        penalties: &mut Penalties,
        archives: &mut Archives,
        sender: Handle,
        update: &ConfigurationUpdate,
        next_context: ChainContext,
    ) -> TransactionResult {
        if !penalties.has_started_quorum(&next_context.validators) {
            return TransactionResult::InvalidConfiguration;
        }
        let Some(next_archives) = archives.apply_update(update) else {
            return TransactionResult::InvalidConfiguration;
        };
        if iter_removals(update)
            .any(|(_, key)| accounts.get_account(self.named_accounts[&key]).is_none())
        {
            return TransactionResult::UnknownRecipient;
        }
        let total_cents = iter_added_bonds(update).try_fold(0, u64::checked_add);
        if !total_cents.is_some_and(|total_cents| accounts.withdraw_funds(sender, total_cents)) {
            return TransactionResult::InsufficientFunds;
        }
        for (validator, recipient) in iter_removals(update) {
            let amount_cents = penalties.take_bond(validator);
            accounts.deposit_funds(self.named_accounts[&recipient], amount_cents);
            if amount_cents > 0 {
                self.refund_events.push(LedgerEvent::BondRefunded {
                    validator,
                    recipient,
                    amount_cents,
                });
            }
        }
        *archives = next_archives;
        self.update = Some((next_context, iter_added_bonds(update).collect()));
        TransactionResult::Applied
    }

    /// Returns the context of the next epoch, if the block ends this one.
    pub fn end_block(
        self,
        penalties: &mut Penalties,
        block: BlockPosition,
    ) -> Option<Arc<ChainContext>> {
        let Some((next_context, bonds_cents)) = self.update else {
            let epoch = self.context.epoch.get_next();
            return self
                .has_rejoin
                .then(|| Arc::new(ChainContext { epoch, ..self.context.clone() }));
        };
        let (previous, next) = (&self.context.validators, &next_context.validators);
        penalties.change_validators(previous, next, &bonds_cents, block.time_ms);
        Some(Arc::new(next_context))
    }
}
