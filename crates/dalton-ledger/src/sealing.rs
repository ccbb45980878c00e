//! Orders the rounds that generate and reshare sealing keys.
//!
//! Execution does no cryptography here. Each validator verifies the dealer logs on a worker and
//! confirms the outcome, and the ledger accepts an outcome that more than `f` stake has confirmed,
//! which includes an honest validator.

use std::collections::BTreeMap;
use std::sync::Arc;

use dalton_types::{
    ChainContext, ConfigurationUpdate, Digest, KeyGenerationStep, Round, RoundNumber, RulesVersion,
    SealingKey, SealingState, ShareAllocation, SharedKey, Stake, Timestamp, TransactionResult,
    ValidatorIndex, ValidatorSet, encode,
};

use crate::epochs::iter_removals;
use crate::state::Head;

/// With this many keys in use, the newest is reshared in place of a new one.
pub const MAX_SEALING_KEYS: usize = 8;
/// A `Rejoin` restarts only rounds older than this, or Byzantine validators could keep any from
/// completing.
pub const ROUND_RESTART_AGE_MS: u64 = 60_000;

pub(crate) struct SealingExecution {
    state: Arc<SealingState>,
    time_ms: Timestamp,
    rules_version: RulesVersion,
    /// Whether this is the first block of rules version 3, which changes the allocation of shares.
    is_upgrade: bool,
    /// By configuration number. One block can start a round for each key.
    allocations: BTreeMap<u64, ShareAllocation>,
    has_changed: bool,
}

impl SealingExecution {
    pub fn new(parent: &Head, time_ms: Timestamp, rules_version: RulesVersion) -> Self {
        Self {
            state: Arc::clone(&parent.sealing),
            time_ms,
            rules_version,
            is_upgrade: rules_version >= RulesVersion::V3
                && parent.rules_version < RulesVersion::V3,
            allocations: BTreeMap::new(),
            has_changed: false,
        }
    }

    pub fn get_state(&self) -> &SealingState {
        &self.state
    }

    pub fn execute_step(
        &mut self,
        context: &ChainContext,
        sender: ValidatorIndex,
        step: &KeyGenerationStep,
    ) -> TransactionResult {
        let find_round = |number| self.state.find_pending_round(number);
        match *step {
            KeyGenerationStep::Start if self.state.is_empty() => self.start_round(context, None),
            KeyGenerationStep::DealerLog { round, dealer, ref log }
                if find_round(round).is_some_and(|round| {
                    round.dealers.get(usize::from(dealer)) == Some(&sender)
                        && !round.has_log(dealer)
                }) =>
            {
                self.edit_round(round).logs.push((dealer, Arc::from(&log[..])));
            }
            KeyGenerationStep::Confirmation { round, key, ref sharing }
                if find_round(round)
                    .is_some_and(|round| !round.confirmations.contains_key(&sender)) =>
            {
                let outcome = Digest::hash_value(&(key, sharing));
                let confirmations = &mut self.edit_round(round).confirmations;
                confirmations.insert(sender, outcome);
                let signers = confirmations.iter().filter(|(_, hash)| **hash == outcome);
                let stake = context.validators.sum_stake(signers.map(|(signer, _)| *signer));
                if stake >= context.validators.get_witness_stake() {
                    self.complete_round(round, key, Arc::from(&sharing[..]));
                }
            }
            _ => return TransactionResult::StaleKeyGenerationStep,
        }
        TransactionResult::Applied
    }

    /// The check of rules version 2: returns whether `update` removes validators without which a
    /// needed key cannot be reshared.
    pub fn loses_shares(
        &self,
        context: &ChainContext,
        update: &ConfigurationUpdate,
        is_key_needed: impl Fn(&SealingKey) -> bool,
    ) -> bool {
        let is_removed = |holder| iter_removals(update).any(|(index, _)| index == holder);
        self.state.keys.iter().any(|shared| {
            let holders = || shared.round.players.iter().map(|(holder, _)| *holder);
            let is_lost =
                |&holder: &_| is_removed(holder) || context.validators.get_entry(holder).is_none();
            holders().any(is_removed)
                && 3 * holders().filter(is_lost).count() >= shared.round.players.len()
                && is_key_needed(&shared.key)
        })
    }

    /// Returns whether `next` removes a holder of a key that must be reshared, and `f` stake of
    /// `next` could then prevent that. `has_new_disk` tells whether the validator at an index has had
    /// an empty disk after a time.
    pub fn loses_tolerance(
        &self,
        previous: &ValidatorSet,
        next: &ValidatorSet,
        is_key_needed: impl Fn(&SealingKey) -> bool,
        has_new_disk: impl Fn(ValidatorIndex, Timestamp) -> bool,
    ) -> bool {
        let is_removed =
            |holder| previous.get_entry(holder).is_some() && next.get_entry(holder).is_none();
        let is_full = self.state.keys.len() >= MAX_SEALING_KEYS;
        self.state.keys.iter().any(|SharedKey { key, round, .. }| {
            // Lost shares are unavailable without any faulty stake.
            let get_holding = |shares: &[(ValidatorIndex, _)]| {
                let holder = shares[0].0;
                let is_lost = previous.get_entry(holder).is_none()
                    || is_removed(holder)
                    || has_new_disk(holder, round.start_ms);
                (holder, if is_lost { Stake(0) } else { next.get_stake(holder) }, shares.len())
            };
            let holdings = round.players.chunk_by(|a, b| a.0 == b.0).map(get_holding);
            round.players.iter().any(|&(holder, _)| is_removed(holder))
                && ShareAllocation::find_blocking_coalition(holdings, round.players.len()).0
                    <= next.get_max_faulty_stake()
                && (is_full || is_key_needed(key))
        })
    }

    /// Drops the keys that nothing needs, and starts the rounds that `context`, which is that of
    /// the block's child, requires. Returns the state, and its hash if the block changed it.
    pub fn end_block(
        mut self,
        context: &ChainContext,
        is_key_needed: impl Fn(&SealingKey) -> bool,
    ) -> (Arc<SealingState>, Option<Digest>) {
        for index in (0..self.state.keys.len().saturating_sub(1)).rev() {
            if !is_key_needed(&self.state.keys[index].key) {
                self.edit_state().keys.remove(index);
            }
        }
        let is_full = self.state.keys.len() >= MAX_SEALING_KEYS;
        for index in 0..self.state.keys.len() {
            let shared = &self.state.keys[index];
            if shared.round.epoch != context.epoch
                && self.needs_start(context, shared.reshare.as_deref())
                && (is_full || is_key_needed(&shared.key))
            {
                self.start_round(context, Some(index));
            }
        }
        let is_outdated =
            self.state.keys.last().is_some_and(|newest| newest.round.epoch != context.epoch);
        let generation = self.state.generation.as_deref();
        if (generation.is_some() || (is_outdated && !is_full))
            && self.needs_start(context, generation)
        {
            self.start_round(context, None);
        }
        if self.is_upgrade && !self.state.is_empty() {
            self.reallocate_shares(context, is_full);
        }
        let hash = self.has_changed.then(|| Digest::hash_bulk(&encode(&self.state)));
        (self.state, hash)
    }

    /// Starts a round for each key or pending round whose shares earlier rules allocated differently.
    /// The newest key is reshared too, because auctions can use it until its successor exists.
    fn reallocate_shares(&mut self, context: &ChainContext, is_full: bool) {
        let holders = self.allocate_holders(context);
        let is_outdated =
            |round: &Round| !round.players.iter().map(|(holder, _)| holder).eq(&holders);
        for index in 0..self.state.keys.len() {
            let shared = &self.state.keys[index];
            if is_outdated(shared.reshare.as_ref().unwrap_or(&shared.round)) {
                self.start_round(context, Some(index));
            }
        }
        let newest = self.state.keys.last().filter(|_| !is_full).map(|shared| &*shared.round);
        if self.state.generation.as_deref().or(newest).is_some_and(is_outdated) {
            self.start_round(context, None);
        }
    }

    fn allocate_holders(&mut self, context: &ChainContext) -> Vec<ValidatorIndex> {
        let allocate_shares =
            || ShareAllocation::with_rules(&context.validators, self.rules_version);
        let allocation =
            self.allocations.entry(context.configuration_number).or_insert_with(allocate_shares);
        allocation.holders.clone()
    }

    fn needs_start(&self, context: &ChainContext, pending: Option<&Round>) -> bool {
        pending.is_none_or(|round| {
            round.configuration_number != context.configuration_number
                || (round.epoch != context.epoch
                    && self.time_ms.get_ms_since(round.start_ms) >= ROUND_RESTART_AGE_MS)
        })
    }

    /// Starts a reshare of the key at `key_index`, or the generation of a new key.
    fn start_round(&mut self, context: &ChainContext, key_index: Option<usize>) {
        let holders = self.allocate_holders(context);
        let players = holders
            .iter()
            .filter_map(|&index| Some((index, context.validators.get_public_key(index)?)))
            .collect();
        let start_ms = self.time_ms;
        let state = self.edit_state();
        let previous = key_index.map(|index| &state.keys[index]);
        let round = Some(Arc::new(Round {
            number: state.next_round,
            epoch: context.epoch,
            configuration_number: context.configuration_number,
            start_ms,
            players,
            dealers: previous.map_or(holders, |shared| {
                shared.round.players.iter().map(|(holder, _)| *holder).collect()
            }),
            previous: previous.map(|shared| (shared.round.number, Arc::clone(&shared.sharing))),
            logs: Vec::new(),
            confirmations: Default::default(),
        }));
        state.next_round.0 = state.next_round.0.saturating_add(1);
        match key_index {
            Some(index) => state.keys[index].reshare = round,
            None => state.generation = round,
        }
    }

    fn complete_round(&mut self, number: RoundNumber, key: SealingKey, sharing: Arc<[u8]>) {
        let state = self.edit_state();
        if let Some(round) = state.generation.take_if(|round| round.number == number) {
            state.keys.push(SharedKey { key, round, sharing, reshare: None });
            return;
        }
        for shared in &mut state.keys {
            if let Some(round) = shared.reshare.take_if(|round| round.number == number) {
                (shared.round, shared.sharing) = (round, Arc::clone(&sharing));
            }
        }
    }

    fn edit_round(&mut self, number: RoundNumber) -> &mut Round {
        let SealingState { keys, generation, .. } = self.edit_state();
        let reshares = keys.iter_mut().filter_map(|shared| shared.reshare.as_mut());
        let round = reshares.chain(generation).find(|round| round.number == number);
        Arc::make_mut(round.expect("the caller has found the pending round"))
    }

    fn edit_state(&mut self) -> &mut SealingState {
        self.has_changed = true;
        Arc::make_mut(&mut self.state)
    }
}
