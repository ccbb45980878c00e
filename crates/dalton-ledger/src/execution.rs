//! Executes one block on the committed state and the overlays of its ancestors.
//!
//! Everything that the block reads from the large tables is loaded first, in passes whose cache
//! misses overlap. The transactions then run in order on that working set.

mod accounts;

use std::sync::Arc;

use dalton_types::{
    BlockEvents, BlockInput, ChainContext, Digest, EventBlinding, Evidence, Operation, PublicKey,
    RulesVersion, ShareAllocation, Timestamp, Transaction, TransactionResult, ValidatorIndex,
    encode, iter_transactions,
};

use crate::accounts::{Handle, WorkingAccount, WorkingSet};
use crate::archives::Archives;
use crate::auctions::{AuctionExecution, check_auction_times};
use crate::balances::Balances;
use crate::departure::Departure;
use crate::dropped_bids::list_dropped_bid_owners;
use crate::epochs::{EpochExecution, list_named_accounts};
use crate::market::{BidRequest, MarketExecution, Party};
use crate::money::Money;
use crate::penalties::{BlockPosition, Penalties};
use crate::positions::ShortId;
use crate::registry::RegistryExecution;
use crate::sealing::SealingExecution;
use crate::state::{Head, Overlay, State};
use crate::unusable_keys::UnusableKeys;
use crate::upgrade::{UpgradeExecution, find_closing_cutoff};

pub(crate) struct ExecutedBlock {
    pub results: Vec<Option<TransactionResult>>,
    pub state_changes_hash: Digest,
    pub events: Option<Arc<BlockEvents>>,
    pub next_context: Option<Arc<ChainContext>>,
    pub overlay: Overlay,
}

/// The state that operations read and write.
struct BlockState<'a> {
    rules_version: RulesVersion,
    accounts: WorkingSet,
    archives: Archives,
    auctions: AuctionExecution<'a>,
    penalties: Penalties,
    epochs: EpochExecution<'a>,
    sealing: SealingExecution,
    market: MarketExecution<'a>,
    registry: RegistryExecution<'a>,
    money: Money,
    upgrade: UpgradeExecution,
    /// `None` under rules version 1, which does not check keys.
    unusable_keys: Option<&'a UnusableKeys>,
}

pub(crate) fn execute_block(
    state: &State,
    ancestors: &[&Overlay],
    input: &BlockInput<'_>,
) -> ExecutedBlock {
    let parent = ancestors.last().map_or(&state.head, |overlay| &overlay.head);
    let context = ancestors.last().map_or(&state.context, |overlay| &overlay.context);
    let expected_height = state.head.height.add_blocks(ancestors.len() as u64 + 1);
    assert_eq!(input.height, expected_height, "ancestors must reach the committed block");

    let mut balances = Balances::new(&state.accounts, ancestors);
    let mut market = MarketExecution::begin_block(parent, context, input, &mut balances);
    let registry =
        RegistryExecution::begin_block(parent, input.rules_version, input.time_ms, &mut market);
    let market_changes = balances.list_changes();

    let transactions: Vec<&Transaction> = iter_transactions(input.batches).collect();
    let mut keys = Vec::with_capacity(2 * transactions.len());
    let mut ids = Vec::with_capacity(transactions.len());
    for transaction in &transactions {
        keys.extend([transaction.get_body().sender, get_target_key(transaction, &market)]);
        ids.push(ShortId::from(transaction.get_id()));
    }
    let named_accounts = list_named_accounts(&transactions);
    keys.extend(&named_accounts);
    let ancestor_ids = ancestors.iter().map(|overlay| &overlay.ids[..]);
    let mut duplicates = state.positions.load_ids(ancestor_ids, &ids);
    let ancestor_accounts =
        ancestors.iter().map(|overlay| &overlay.accounts).chain([&market_changes]);
    let (accounts, handles) = WorkingSet::load_keys(&state.accounts, ancestor_accounts, &keys);
    let earlier_bids = ancestors.iter().rev().map(|overlay| &overlay.bids).chain([&state.bids]);
    let auctions = AuctionExecution::begin_block(
        parent.auctions.clone(),
        earlier_bids.collect(),
        parent.time_ms,
        input,
        &context.validators,
        market.holders,
    );
    let named_handles = handles[2 * transactions.len()..].iter().copied();
    let epochs =
        EpochExecution::new(context, named_accounts.into_iter().zip(named_handles).collect());
    let sealing = SealingExecution::new(parent, input.time_ms, input.rules_version);
    let mut block = BlockState {
        rules_version: input.rules_version,
        accounts,
        archives: parent.archives.clone(),
        auctions,
        penalties: Penalties::clone(&parent.penalties),
        epochs,
        sealing,
        market,
        registry,
        money: parent.money.clone(),
        upgrade: UpgradeExecution::new(&parent.upgrade, input.time_ms),
        unusable_keys: (input.rules_version >= RulesVersion::V2).then_some(&parent.unusable_keys),
    };
    if input.rules_version >= RulesVersion::V5 {
        let updates = transactions.iter().zip(handles.iter().step_by(2)).filter(|(it, _)| {
            matches!(it.get_body().operation, Operation::UpdateConfiguration { .. })
        });
        let senders = updates.filter_map(|(_, &sender)| block.accounts.get_account(sender));
        let operators =
            senders.filter(|it| block.registry.registry.get_roles(it.index, it.roles).operator);
        block.epochs.reserve_attempts(operators.map(|account| account.index).collect());
    }
    block.penalties.begin_block(context, parent.time_ms, input);
    if let Some(recovery) = input.recovery {
        block.epochs.execute_recovery(&mut block.penalties, recovery, input.rules_version);
    }

    let execute_transaction = |index: usize| {
        let transaction = transactions[index];
        let (sender, target) = (handles[2 * index], handles[2 * index + 1]);
        let id = transaction.get_id();
        if id.is_expired_at(input.time_ms) || id.expires_too_far_after(input.time_ms) {
            return None;
        }
        if let Some(validator) = find_sending_validator(context, transaction) {
            let is_first = duplicates.claim_position(index);
            return is_first.then(|| {
                block.execute_validator_operation(context, validator, transaction, input)
            });
        }
        if let Some((archive, confirmation)) = block.archives.find_confirmation(transaction) {
            let is_first = duplicates.claim_position(index);
            return is_first
                .then(|| block.archives.execute_confirmation(archive, confirmation, input.height));
        }
        let account = block.accounts.get_account(sender)?;
        // Duplicates are dropped last, so that a copy dropped for another reason does not count.
        let mut claim_position = || duplicates.claim_position(index);
        if block.registry.registry.has_initial_authority(transaction, account.index) {
            return claim_position().then(|| {
                block.execute_with_free_funds(transaction, account, sender, target, input.time_ms)
            });
        }
        block.execute_if_authorized(
            transaction,
            account,
            sender,
            target,
            input.time_ms,
            claim_position,
        )
    };
    let results: Vec<_> = (0..transactions.len()).map(execute_transaction).collect();
    let mut is_positioned = results.iter().map(Option::is_some);
    ids.retain(|_| is_positioned.next() == Some(true));
    for (auction_id, owners) in list_dropped_bid_owners(input, &duplicates) {
        block.auctions.record_dropped_bids(auction_id, owners);
        block.market.record_dropped_bids(auction_id, owners);
    }

    let BlockState {
        accounts,
        archives,
        mut auctions,
        mut penalties,
        mut epochs,
        mut market,
        sealing,
        registry,
        money,
        upgrade,
        ..
    } = block;
    let position = BlockPosition { height: input.height, time_ms: input.time_ms };
    let refund_events = std::mem::take(&mut epochs.refund_events);
    let mut next_context = epochs.end_block(&mut penalties, position);
    let find_cutoff = || {
        (find_closing_cutoff(&parent.auctions, &parent.market, parent.time_ms))
            .filter(|&cutoff_ms| cutoff_ms <= input.time_ms)
            .or_else(|| find_closing_cutoff(&auctions.auctions, &market.market, input.time_ms))
    };
    let upgrade = upgrade.end_block(context, &mut next_context, sealing.get_state(), find_cutoff);
    let next_epoch = next_context.as_ref().map(|next| (next.epoch, next.configuration_hash));
    let departure = next_context.as_ref().and_then(|next| Departure::new(context, next, input));
    let departure = Departure::merge_with_retained(departure, parent.departure, input);
    if let Some(departure) = departure {
        auctions.record_departure(departure);
        market.record_departure(departure);
    }
    let holders = balances.count_holders();
    let mut accounts = accounts.into_changes();
    market.record_transfers(&accounts.balances_cents, &mut balances);
    let (market, mut events) = market.end_block();
    if input.rules_version >= RulesVersion::V3 {
        events.extend(refund_events);
    }
    let is_key_needed = |key: &_| market.is_sealing_key_needed(key);
    let (sealing, sealing_hash) =
        sealing.end_block(next_context.as_ref().unwrap_or(context), is_key_needed);
    accounts.merge_earlier(market_changes);
    let changes =
        (&accounts, auctions.list_changes(), penalties.list_changes(&parent.penalties), next_epoch);
    let mut changes = encode(&changes);
    changes.extend(sealing_hash.iter().flat_map(|hash| hash.0));
    if archives != parent.archives {
        changes.extend(encode(&("archives", &archives)));
    }
    let registry = registry.end_block(&mut changes);
    if money.get_supply() != parent.money.get_supply() {
        changes.extend(encode(&("money", money.get_supply())));
    }
    if upgrade != parent.upgrade {
        changes.extend(encode(&("upgrade", &upgrade)));
    }
    let (mut salt_secret, mut salt_seed) = (parent.salt_secret, None);
    if input.rules_version >= RulesVersion::V4 {
        // One account can send every first transaction, but none can read the dealers' logs.
        let is_upgrade = parent.rules_version < RulesVersion::V4;
        if let Some(logs_hash) = sealing_hash.or(is_upgrade.then(|| Digest::hash_value(&*sealing)))
        {
            salt_secret = Digest::hash_value(&(salt_secret, logs_hash)).0;
        }
        if let Some(transaction) = transactions.first() {
            salt_secret = Digest::hash_value(&(salt_secret, transaction.get_body())).0;
        }
        salt_seed = Some(Digest::hash_value(&("salt seed", salt_secret, input.height)));
        changes.extend(encode(&salt_seed));
    }
    let blinding = salt_seed.map(if input.rules_version >= RulesVersion::V5 {
        EventBlinding::SaltsAndGaps
    } else {
        EventBlinding::Salts
    });
    let (state_changes_hash, events) =
        BlockEvents::commit_events(Digest::hash_bulk(&changes), events, blinding);
    let (auctions, bids) = auctions.into_parts();
    let penalties = Arc::new(penalties);
    let mut unusable_keys = parent.unusable_keys.clone();
    if input.rules_version == RulesVersion::V1 {
        unusable_keys.check_accounts(context, accounts.registrations.iter().map(|&(key, _)| key));
    }
    let batch_ids = input.batches.iter().map(|batch| &batch.id);
    let elapsed_ms = input.time_ms.get_ms_since(parent.time_ms);
    let owner_budgets = match input.rules_version {
        RulesVersion::V1 => Arc::default(),
        _ => {
            let mut budgets = parent.owner_budgets.apply_block(
                context,
                input.rules_version,
                elapsed_ms,
                batch_ids,
            );
            if let Some(next) = &next_context
                && input.rules_version >= RulesVersion::V3
            {
                budgets.retain_overdrafts(context, next, input.rules_version);
            }
            Arc::new(budgets)
        }
    };
    let head = Head {
        owner_budgets,
        unusable_keys,
        archives,
        height: input.height,
        time_ms: input.time_ms,
        auctions,
        penalties,
        sealing,
        market,
        registry,
        money,
        upgrade,
        salt_secret,
        departure: departure.filter(|departure| departure.is_retained_after(input)),
        rules_version: input.rules_version,
    };
    let context = Arc::clone(next_context.as_ref().unwrap_or(context));
    let holders = holders.add_accounts(&accounts.registrations);
    let overlay = Overlay { context, head, accounts, holders, bids, ids };
    ExecutedBlock { results, state_changes_hash, events, next_context, overlay }
}

/// Returns the account that the operation names, or the sender if it names none.
fn get_target_key(transaction: &Transaction, market: &MarketExecution<'_>) -> PublicKey {
    let body = transaction.get_body();
    match body.operation {
        Operation::RepayLoan { loan_id, .. } => market.find_lender(loan_id).unwrap_or(body.sender),
        _ => body.operation.get_target_account().unwrap_or(body.sender),
    }
}

/// Returns the sender if the operation is one for validators and the sender is one. A validator
/// needs no account for these.
pub(crate) fn find_sending_validator(
    context: &ChainContext,
    transaction: &Transaction,
) -> Option<ValidatorIndex> {
    let body = transaction.get_body();
    body.operation.is_for_validators().then(|| context.validators.find_index(&body.sender))?
}

fn to_result(outcome: Result<(), TransactionResult>) -> TransactionResult {
    outcome.err().unwrap_or(TransactionResult::Applied)
}

impl BlockState<'_> {
    fn execute_validator_operation(
        &mut self,
        context: &ChainContext,
        sender: ValidatorIndex,
        transaction: &Transaction,
        input: &BlockInput<'_>,
    ) -> TransactionResult {
        let block = BlockPosition { height: input.height, time_ms: input.time_ms };
        match &transaction.get_body().operation {
            Operation::ReportClock { report } => {
                self.penalties.execute_report(&context.validators, sender, report, block)
            }
            Operation::SubmitEvidence { evidence: Evidence::ConflictingBatches(_) }
                if input.rules_version == RulesVersion::V1 =>
            {
                TransactionResult::NoNewOffence
            }
            Operation::SubmitEvidence { evidence } => {
                self.penalties.execute_evidence(context, sender, evidence, block)
            }
            Operation::Rejoin { .. }
                if input.rules_version >= RulesVersion::V2
                    && self.penalties.defer_rejoin(sender, block.time_ms) =>
            {
                TransactionResult::LimitExceeded
            }
            Operation::Rejoin { .. } => {
                self.epochs.execute_rejoin(&mut self.penalties, sender, block)
            }
            Operation::GenerateKey { step } => self.sealing.execute_step(context, sender, step),
            Operation::SubmitOpeningKey { auction_id, opening_key } => {
                to_result(self.market.accept_opening_key(sender, *auction_id, **opening_key))
            }
            Operation::ReportBidKeys { auction_id, segment_index, bid_keys } => {
                self.market.count_key_report(sender, *auction_id, *segment_index, bid_keys)
            }
            Operation::ReportStagedRelease { release } => {
                self.upgrade.execute_report(context, sender, *release)
            }
            _ => TransactionResult::MissingRole,
        }
    }

    /// Taking the reserved funds out for the operation covers every way to spend them.
    fn execute_with_free_funds(
        &mut self,
        transaction: &Transaction,
        account: WorkingAccount,
        sender: Handle,
        target: Handle,
        time_ms: Timestamp,
    ) -> TransactionResult {
        let operation = &transaction.get_body().operation;
        let withheld_cents =
            self.market.get_withheld_cents(account.index, operation).min(account.balance_cents);
        let is_withheld =
            withheld_cents > 0 && self.accounts.withdraw_funds(sender, withheld_cents);
        let result = self.execute_operation(transaction, account, sender, target, time_ms);
        if is_withheld {
            self.accounts.deposit_funds(sender, withheld_cents);
        }
        result
    }

    /// `account` is the account of `sender`, and `target` the handle of [`get_target_key`].
    fn execute_operation(
        &mut self,
        transaction: &Transaction,
        account: WorkingAccount,
        sender: Handle,
        target: Handle,
        time_ms: Timestamp,
    ) -> TransactionResult {
        let (id, body) = (transaction.get_id(), transaction.get_body());
        let get_party = || Party { key: body.sender, index: account.index };
        let names_unusable_key = || {
            self.unusable_keys
                .is_some_and(|keys| keys.is_named_by(self.epochs.context, &body.operation))
        };
        match body.operation {
            _ if self.market.market.halt.stops_operation(&body.operation) => {
                TransactionResult::MarketHalted
            }
            Operation::Transfer { .. } if names_unusable_key() => {
                TransactionResult::InvalidPublicKey
            }
            Operation::RegisterAccount { .. } if account.roles.operator && names_unusable_key() => {
                TransactionResult::InvalidPublicKey
            }
            Operation::UpdateConfiguration { .. }
                if account.roles.operator && names_unusable_key() =>
            {
                TransactionResult::InvalidConfiguration
            }
            Operation::Transfer { amount_cents, .. } => {
                self.accounts.transfer_funds(sender, target, amount_cents)
            }
            Operation::RegisterAccount { public_key, roles } if account.roles.operator => {
                self.register_account(target, public_key, roles)
            }
            Operation::AddKey { .. }
            | Operation::RemoveKey { .. }
            | Operation::RotateKey { .. }
            | Operation::SetThreshold { .. }
            | Operation::SetLimits { .. }
            | Operation::FreezeAccount { .. }
            | Operation::UnfreezeAccount { .. }
            | Operation::SetRoles { .. }
            | Operation::SetAccountName { .. }
            | Operation::RecoverAccount { .. }
            | Operation::IssueMoney { .. }
            | Operation::RedeemMoney { .. } => {
                to_result(self.execute_account_operation(body, account, sender, target))
            }
            Operation::AnnounceAuction { open_ms, cutoff_ms } if account.roles.auctioneer => {
                let (announced, market) = (&self.auctions.auctions, &self.market.market);
                match check_auction_times(announced, market, time_ms, open_ms, cutoff_ms) {
                    Ok(()) => {
                        self.auctions.announce_auction(id.into(), body.sender, open_ms, cutoff_ms)
                    }
                    Err(failure) => failure,
                }
            }
            Operation::CreateAuction { ref terms } if account.roles.auctioneer => {
                // The update may have removed holders of the key, because no auction needed it.
                let is_outdated =
                    self.rules_version >= RulesVersion::V3 && self.epochs.has_update();
                let sealing_key = self.sealing.get_state().get_current_key(self.epochs.context);
                to_result(self.market.create_auction(
                    id.into(),
                    get_party(),
                    terms,
                    sealing_key.filter(|_| !is_outdated),
                    &self.auctions.auctions,
                    |cents| self.accounts.withdraw_funds(sender, cents),
                ))
            }
            Operation::SetCreditLimits { bidder_list, ref limits } if account.roles.auctioneer => {
                to_result(self.market.set_credit_limits(account.index, bidder_list, limits))
            }
            Operation::HaltMarket {} if account.roles.operator => {
                to_result(self.market.halt_market())
            }
            Operation::ResumeMarket {} if account.roles.operator => {
                to_result(self.market.resume_market())
            }
            Operation::CancelAuction { auction_id } => {
                to_result(self.market.cancel_auction(auction_id, body.sender, account.roles))
            }
            Operation::PostponeAuction { auction_id, cutoff_ms } => {
                to_result(self.market.postpone_auction(
                    auction_id,
                    body.sender,
                    account.roles,
                    cutoff_ms,
                    &self.auctions.auctions,
                ))
            }
            Operation::RepayLoan { loan_id, principal_cents } => {
                let pay_lender = |cents| self.accounts.transfer_funds(sender, target, cents);
                to_result(self.market.repay_loan(
                    loan_id,
                    account.index,
                    principal_cents,
                    pay_lender,
                ))
            }
            Operation::UpdateConfiguration { ref update, ref approvals }
                if account.roles.operator =>
            {
                if self.names_unknown_account(update) {
                    return TransactionResult::UnknownAccount;
                }
                let Self { epochs, accounts, penalties, archives, sealing, market, .. } = self;
                let is_key_needed = |key: &_| market.market.is_sealing_key_needed(key);
                let (context, checks_tolerance) =
                    (epochs.context, self.rules_version >= RulesVersion::V3);
                if !checks_tolerance && sealing.loses_shares(context, update, is_key_needed) {
                    return TransactionResult::SealingSharesInUse;
                }
                let next = match epochs.verify_update(account.index, update, approvals) {
                    Ok(next) => next,
                    Err(failure) => return failure,
                };
                if self.rules_version >= RulesVersion::V4
                    && !ShareAllocation::permits_update(&context.validators, &next.validators)
                {
                    return TransactionResult::InvalidConfiguration;
                }
                let has_new_disk = |index, time_ms| penalties.has_joined_after(index, time_ms);
                if checks_tolerance
                    && sealing.loses_tolerance(
                        &context.validators,
                        &next.validators,
                        is_key_needed,
                        has_new_disk,
                    )
                {
                    return TransactionResult::SealingSharesInUse;
                }
                let release = update.find_release();
                if release.is_some_and(|it| !self.upgrade.has_upgrade_stake(&next.validators, it)) {
                    return TransactionResult::ReleaseNotStaged;
                }
                let result =
                    epochs.execute_update(accounts, penalties, archives, sender, update, next);
                if result.is_success() {
                    release.inspect(|&release| self.upgrade.schedule_switch(release));
                    self.apply_role_changes(update);
                }
                result
            }
            Operation::RegisterAccount { .. }
            | Operation::UpdateConfiguration { .. }
            | Operation::HaltMarket {}
            | Operation::ResumeMarket {}
            | Operation::ConfirmArchive { .. }
            | Operation::ConfirmArchiveRanges { .. }
            | Operation::ConfirmArchiveIndexes { .. }
            | Operation::Rejoin { .. }
            | Operation::GenerateKey { .. }
            | Operation::AnnounceAuction { .. }
            | Operation::CreateAuction { .. }
            | Operation::SetCreditLimits { .. }
            | Operation::SubmitOpeningKey { .. }
            | Operation::ReportBidKeys { .. }
            | Operation::ReportStagedRelease { .. }
            | Operation::LadderExcerpt { .. }
            | Operation::ReportClock { .. }
            | Operation::SubmitEvidence { .. } => TransactionResult::MissingRole,
            Operation::Bid { auction_id, bid_id, version, ref payload } => {
                let request = BidRequest { auction_id, bid_id, version, payload: Some(payload) };
                self.market
                    .execute_bid(id, get_party(), account.balance_cents, &request)
                    .unwrap_or_else(|| {
                        self.auctions.execute_bid(id, auction_id, (account.index, bid_id), version)
                    })
            }
            Operation::ReplaceLadders { .. } => {
                self.market.replace_ladders(transaction, get_party(), account.balance_cents)
            }
            Operation::WithdrawBid { auction_id, bid_id, version } => {
                let request = BidRequest { auction_id, bid_id, version, payload: None };
                let result =
                    self.market.execute_bid(id, get_party(), account.balance_cents, &request);
                result.unwrap_or(TransactionResult::UnknownAuction)
            }
        }
    }
}
