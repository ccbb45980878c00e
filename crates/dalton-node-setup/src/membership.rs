//! Following the validator set: its proofs, the peer links, and this validator's own key.
//!
//! Links follow the latest configuration that has a proof, which is ahead of the ledger while the
//! validator replays earlier epochs. Proofs come from committed blocks, from peers and, at the start
//! and when commits stall, from other validators' client ports: the known peers may all have left.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use dalton_client::{Endpoint, SharedConfigurations};
use dalton_network::Network;
use dalton_node_runtime::{
    ConfigError, NodeError, ThreadGroup, ThreadPriority, build_runtime, describe_system_error,
};
use dalton_storage::{Storage, read_configuration_proofs, read_validator_index};
use dalton_sync::SyncMessage;
use dalton_types::{
    BlockRecord, CertifiedHeader, ChainContext, ConfigurationChain, ConfigurationProof, PublicKey,
    Signer, ValidatorIndex,
};
use dalton_validator::{PeerMessage, Validator};
use futures_util::stream::{FuturesUnordered, StreamExt};
use rand::seq::SliceRandom;
use tokio::time::MissedTickBehavior;

use crate::proof_exchange::{create_previous_chain, create_proof_offer};
use crate::retirement::{Retirement, describe_retirement, is_removed_by_last_update};
use crate::{NodeConfig, ProofExchange, send_message};

/// Without a commit for this long, the validator asks for newer proofs.
const STALL_THRESHOLD: Duration = Duration::from_secs(2);
const FETCH_INTERVAL: Duration = Duration::from_secs(1);
const ENDPOINTS_PER_FETCH: usize = 3;
/// How long the links of retired keys stay open, so that the last votes and the proof reach them.
const LINK_DRAIN_DELAY: Duration = Duration::from_millis(400);
/// How long frames from the previous configuration's links may still be queued.
const RELINK_DELAY: Duration = Duration::from_secs(2);
/// How long the link to an unconnected validator waits for each key of an uncommitted rotation.
/// The other key is locked out meanwhile, and commits must resume within 2 s of its return.
pub const KEY_SWITCH_INTERVAL: Duration = Duration::from_millis(900);

#[derive(Clone)]
pub struct Membership {
    pub configurations: SharedConfigurations,
    pub index: ValidatorIndex,
    config: NodeConfig,
    public_key: PublicKey,
    /// The latest configuration whose proof is in the data directory.
    stored_number: u64,
    /// The configuration of the peer links, and their addresses.
    pub linked_context: Arc<ChainContext>,
    pub peer_addresses: Vec<String>,
    /// The links that use the key of an uncommitted rotation instead of that in `linked_context`.
    prepared_keys: BTreeMap<ValidatorIndex, PublicKey>,
    next_key_switch_at: Instant,
    last_commit_at: Instant,
    drained_at: Option<Instant>,
    relinked_at: Option<Instant>,
    retirement: Retirement,
    needs_proofs: Arc<AtomicBool>,
}

impl Membership {
    /// Finds the index of `public_key`. It asks other validators only if the stored proofs do not
    /// give the index or an address for every peer.
    pub fn load(
        config: &NodeConfig,
        genesis_context: Arc<ChainContext>,
        public_key: PublicKey,
    ) -> Result<Self, NodeError> {
        Self::load_proofs(config, genesis_context, public_key, None, false)
    }

    /// Acts as [`Self::load`], but always asks the endpoints.
    pub fn load_latest(
        config: &NodeConfig,
        genesis_context: Arc<ChainContext>,
        public_key: PublicKey,
    ) -> Result<Self, NodeError> {
        Self::load_proofs(config, genesis_context, public_key, None, true)
    }

    /// Acts as [`Self::load`], but always asks the endpoints if there is no data directory yet, and
    /// uses the peer links too before it refuses the key.
    pub fn try_load_with_peers(
        genesis_context: Arc<ChainContext>,
        exchange: &ProofExchange,
    ) -> Result<Self, NodeError> {
        let public_key = exchange.private_key.get_public_key();
        // A start binds a new directory to the index, and a genesis key may have another one by now.
        let is_unbound = read_validator_index(&exchange.config.data_directory).is_none();
        Self::load_proofs(exchange.config, genesis_context, public_key, Some(exchange), is_unbound)
    }

    /// Acts as [`Self::try_load_with_peers`], but an unknown key waits for the endpoints.
    pub fn load_with_peers(
        genesis_context: Arc<ChainContext>,
        exchange: &ProofExchange,
    ) -> Result<Self, NodeError> {
        loop {
            match Self::try_load_with_peers(genesis_context.clone(), exchange) {
                Err(NodeError::NotValidator {
                    may_be_outdated: true, public_key, number, ..
                }) => {
                    tracing::warn!(
                        "public key {public_key} is not a validator in configuration {number}; waiting \
                     for the validators in endpoints, which may know a later one"
                    )
                }
                result => return result,
            }
            std::thread::sleep(FETCH_INTERVAL);
        }
    }

    fn load_proofs(
        config: &NodeConfig,
        genesis_context: Arc<ChainContext>,
        public_key: PublicKey,
        exchange: Option<&ProofExchange>,
        needs_latest: bool,
    ) -> Result<Self, NodeError> {
        let mut stored = ConfigurationChain::new(genesis_context.clone());
        if let Err(error) = stored.append_proofs(&read_configuration_proofs(&config.data_directory))
        {
            tracing::warn!(%error, "ignoring a stored configuration proof");
        }
        let stored_number = stored.get_latest().configuration_number;
        // A checkpoint can be ahead of the data directory.
        let configurations = SharedConfigurations::new(genesis_context);
        configurations.append_proofs(stored.get_proofs()).expect("the proofs are verified");
        let endpoints = list_endpoints(config, &configurations.get_latest());
        let (endpoint_count, mut answer_count) = (endpoints.len(), 0);
        let has_witness_answers = AtomicBool::new(false);
        let resolve_links = |answer_count| {
            let (chain, key_file) = (configurations.get_chain(), config.key_file.clone());
            let number = chain.get_latest().configuration_number;
            let Some(index) = chain.get_latest().validators.find_index(&public_key) else {
                return Err(match find_last_index(&chain, &public_key) {
                    Some(index) => describe_retirement(chain.get_latest(), index),
                    None => NodeError::NotValidator {
                        key_file,
                        public_key,
                        number,
                        answer_count,
                        endpoint_count,
                        may_be_outdated: answer_count < endpoint_count
                            && !has_witness_answers.load(Ordering::Relaxed),
                    },
                });
            };
            config.check_peer_keys(&chain)?;
            Ok((index, chain.get_latest().clone(), config.list_peer_addresses(&chain, index)?))
        };
        // A start on a data directory may have to complete a quorum, so it does not wait for the
        // rest. If only those hold a proof that retires the key, the fetcher finds it.
        let is_sufficient = |answered: &BTreeSet<ValidatorIndex>| {
            let validators = &configurations.get_latest().validators;
            let stake = validators
                .sum_stake(validators.iter_indexes().filter(|index| answered.contains(index)));
            has_witness_answers.store(stake >= validators.get_witness_stake(), Ordering::Relaxed);
            exchange.is_some()
                && !needs_latest
                && resolve_links(answered.len()).is_ok_and(|(own_index, context, _)| {
                    let validators = &context.validators;
                    let has_answered = |index: &_| *index == own_index || answered.contains(index);
                    validators.sum_stake(validators.iter_indexes().filter(has_answered))
                        >= validators.get_quorum_stake()
                })
        };
        let stored_links = resolve_links(0).ok().filter(|_| !needs_latest);
        let links = stored_links.map(Ok).unwrap_or_else(|| {
            // On a thread of its own, because the caller may be inside another runtime.
            let fetch_proofs = || {
                create_runtime().map(|runtime| {
                    runtime.block_on(configurations.fetch_until(endpoints, is_sufficient))
                })
            };
            let failures = std::thread::scope(|scope| scope.spawn(fetch_proofs).join());
            let failures = failures.map_err(|_| NodeError::Panicked("configurations"))??;
            answer_count = endpoint_count - failures.len();
            for failure in failures {
                tracing::warn!("cannot fetch configuration proofs from {failure}");
            }
            resolve_links(answer_count)
        });
        let (index, linked_context, peer_addresses) = links.or_else(|error| {
            let chain = configurations.get_chain();
            if exchange.is_some()
                && matches!(error, NodeError::KeyReplaced { .. } | NodeError::Removed { .. })
                && let Some(index) = read_validator_index(&config.data_directory)
                && is_removed_by_last_update(chain.get_contexts(), index, public_key)
            {
                let previous = create_previous_chain(&chain);
                let addresses = config.list_peer_addresses(&previous, index)?;
                return Ok((index, previous.get_latest().clone(), addresses));
            }
            let result = match (&error, exchange) {
                (
                    NodeError::NotValidator { .. } | NodeError::Config(ConfigError::UnknownPeer(_)),
                    Some(exchange),
                ) => exchange.fetch_proofs(&configurations),
                // A proof that an endpoint has supplied has another holder.
                (NodeError::KeyReplaced { .. } | NodeError::Removed { .. }, Some(exchange))
                    if chain.get_latest().configuration_number == stored_number =>
                {
                    exchange.send_proofs(&chain)
                }
                _ => return Err(error),
            };
            if let Err(error) = result {
                tracing::warn!(%error, "cannot exchange configuration proofs with the peers");
            }
            resolve_links(answer_count)
        })?;
        Ok(Self {
            configurations,
            index,
            config: config.clone(),
            public_key,
            stored_number,
            linked_context,
            peer_addresses,
            prepared_keys: BTreeMap::new(),
            next_key_switch_at: Instant::now(),
            last_commit_at: Instant::now(),
            drained_at: None,
            relinked_at: None,
            retirement: Retirement::new(index, public_key),
            needs_proofs: Arc::default(),
        })
    }

    /// Starts the thread that asks for proofs, and calls `report_proof` for each new one.
    pub fn start_fetcher(
        &self,
        threads: &mut ThreadGroup,
        report_proof: impl Fn() + Send + 'static,
    ) -> Result<(), NodeError> {
        let (membership, stop_signal) = (self.clone(), threads.stop_signal.clone());
        let mut changes = self.configurations.subscribe_to_changes();
        threads.spawn_thread("configurations", ThreadPriority::Low, move || {
            let report_changes = async {
                while changes.changed().await.is_ok() {
                    report_proof();
                }
            };
            let runtime = create_runtime()?;
            runtime.block_on(async {
                tokio::select! {
                    () = stop_signal.wait_for_stop() => {}
                    () = membership.run_fetches() => {}
                    () = report_changes => {}
                }
            });
            runtime.shutdown_background();
            Ok(())
        })
    }

    /// Asks every endpoint once, because the validator may have missed changes while it was down,
    /// and then random ones while proofs are needed. No endpoint waits for another.
    async fn run_fetches(&self) {
        let mut fetches = FuturesUnordered::new();
        let mut pending: Vec<Endpoint> = Vec::new();
        let mut interval = tokio::time::interval(FETCH_INTERVAL);
        interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
        interval.reset();
        let mut fetch_count = usize::MAX;
        loop {
            let mut endpoints = list_endpoints(&self.config, &self.configurations.get_latest());
            endpoints.shuffle(&mut rand::rng());
            for endpoint in endpoints {
                if fetch_count > 0
                    && endpoint.validator != self.index
                    && !pending.contains(&endpoint)
                {
                    fetch_count -= 1;
                    pending.push(endpoint.clone());
                    fetches.push(async move {
                        let failures =
                            self.configurations.fetch_from_endpoints(vec![endpoint.clone()]).await;
                        tracing::debug!(?failures, "asked for configuration proofs");
                        endpoint
                    });
                }
            }
            fetch_count = tokio::select! {
                _ = interval.tick() => {
                    if self.needs_proofs.load(Ordering::Relaxed) { ENDPOINTS_PER_FETCH } else { 0 }
                }
                Some(finished) = fetches.next() => {
                    pending.retain(|endpoint| *endpoint != finished);
                    0
                }
            };
        }
    }

    /// Returns whether there is a proof that [`Self::apply_changes`] has not seen.
    pub fn has_new_proofs(&self) -> bool {
        self.configurations.get_latest().configuration_number > self.stored_number
    }

    /// Returns the release of the last stored proof if this binary is too old for it.
    pub fn find_required_release(&self) -> Option<dalton_types::Release> {
        let chain = self.configurations.get_chain();
        dalton_node_runtime::find_required_release(
            &chain.get_contexts()[self.stored_number as usize],
        )
    }

    /// Returns whether the block changes the configuration. `context` is that of its child.
    pub fn handle_commit(&mut self, record: &BlockRecord, context: &ChainContext) -> bool {
        self.last_commit_at = Instant::now();
        self.append_proof(record, context)
    }

    /// Builds the proof of `context` if `record` is the last block before it, and returns whether it is.
    pub fn append_proof(&self, record: &BlockRecord, context: &ChainContext) -> bool {
        let header = &record.header;
        if header.next_configuration_hash == header.configuration_hash {
            return false;
        }
        let block = CertifiedHeader { header: header.clone(), proof: record.proof.clone() };
        let proof = ConfigurationProof { block, configuration: context.get_configuration() };
        if let Err(error) = self.configurations.append_proofs(&[proof]) {
            tracing::warn!(%error, "an earlier configuration proof is missing, and will be fetched");
        }
        true
    }

    /// Returns whether each sender holds the index that it has in `ledger_context`.
    pub fn are_links_current(&self, ledger_context: &ChainContext) -> bool {
        self.linked_context.configuration_number == ledger_context.configuration_number
            && self.prepared_keys.is_empty()
            && self.relinked_at.is_none_or(|relinked_at| relinked_at.elapsed() >= RELINK_DELAY)
    }

    /// Stores new proofs and updates the links. Fails once a retired validator must exit.
    pub fn apply_changes(
        &mut self,
        validator: &Validator,
        storage: &mut Storage,
        network: &Network,
    ) -> Result<(), NodeError> {
        let (now, chain) = (Instant::now(), self.configurations.get_chain());
        let (latest, number) = (chain.get_latest(), chain.get_latest().configuration_number);
        let ledger_context = &validator.get_identity().context;
        let is_stalled = now >= self.last_commit_at + STALL_THRESHOLD;
        self.needs_proofs
            .store(is_stalled || number < ledger_context.configuration_number, Ordering::Relaxed);
        for proof in &chain.get_proofs()[self.stored_number as usize..] {
            storage.store_configuration_proof(proof)?;
        }
        if std::mem::replace(&mut self.stored_number, number) != number {
            network.set_configuration_proofs(chain.get_proofs());
        }
        let notices = network.take_retirement_notices();
        self.retirement.check_exit(chain.get_contexts(), notices, now)?;
        self.retirement.publish_notices(&chain, validator, network);
        if latest.validators.find_index(&self.public_key) != Some(self.index) {
            // A peer that has the proof closes the link.
            send_message(&network.get_sender(), None, &create_proof_offer(&chain));
        } else if number > self.linked_context.configuration_number
            && self.drain_retired_links(&chain, validator, network, now)
        {
            tracing::info!(number, "connecting to the validators of a new configuration");
            self.peer_addresses = self.config.list_peer_addresses(&chain, self.index)?;
            network.set_validators(&latest.validators, &self.peer_addresses)?;
            self.linked_context = latest.clone();
            self.prepared_keys.clear();
            self.relinked_at = Some(now);
        }
        Ok(())
    }

    /// Sends each connected retired key the proof, without which its process may never learn that
    /// it must exit. Returns whether those links can be closed.
    fn drain_retired_links(
        &mut self,
        chain: &ConfigurationChain,
        validator: &Validator,
        network: &Network,
        now: Instant,
    ) -> bool {
        if self.drained_at.is_none() {
            let proof = &chain.get_proofs()[self.linked_context.configuration_number as usize];
            let message = PeerMessage::Sync(SyncMessage::Configurations(vec![proof.clone()]));
            for (index, entry) in self.linked_context.validators.iter_entries() {
                if validator.is_peer_connected(index)
                    && chain.get_latest().validators.find_index(&entry.public_key) != Some(index)
                {
                    send_message(&network.get_sender(), Some(index), &message);
                    self.drained_at = Some(now + LINK_DRAIN_DELAY);
                }
            }
        }
        self.drained_at.take_if(|drained_at| now >= *drained_at);
        self.drained_at.is_none()
    }

    /// While commits stall at a prepared key rotation, alternates the link to each unconnected
    /// validator between its two keys. That validator may be the only one that saw the rotation
    /// commit, and then it returns with the new key. A quorum has approved that key, and votes
    /// count only under the keys of their own configuration.
    pub fn link_prepared_keys(
        &mut self,
        validator: &Validator,
        network: &Network,
    ) -> Result<(), NodeError> {
        let (now, linked) = (Instant::now(), &self.linked_context);
        if now < self.next_key_switch_at || self.drained_at.is_some() {
            return Ok(());
        }
        let prepared = validator.find_prepared_context().filter(|prepared| {
            prepared.configuration_number > linked.configuration_number
                && now >= self.last_commit_at + STALL_THRESHOLD
        });
        let select_key = |(index, entry): (_, &dalton_types::ValidatorEntry)| {
            let public_key = prepared?.validators.get_entry(index)?.public_key;
            // A connected link keeps its key, and any other switches.
            let is_selected =
                self.prepared_keys.contains_key(&index) == validator.is_peer_connected(index);
            (is_selected && public_key != entry.public_key && index != self.index)
                .then_some((index, public_key))
        };
        let keys: BTreeMap<_, _> =
            linked.validators.iter_entries().filter_map(select_key).collect();
        if keys != self.prepared_keys
            && let Some(context) = replace_keys(linked, keys.clone())
        {
            network.set_validators(&context.validators, &self.peer_addresses)?;
            self.prepared_keys = keys;
            self.next_key_switch_at = now + KEY_SWITCH_INTERVAL;
            self.relinked_at = Some(now);
        }
        Ok(())
    }
}

/// Returns the index of `public_key` in the latest configuration that has it.
pub fn find_last_index(
    chain: &ConfigurationChain,
    public_key: &PublicKey,
) -> Option<ValidatorIndex> {
    chain.get_contexts().iter().rev().find_map(|context| context.validators.find_index(public_key))
}

/// Returns a context for peer links alone, or `None` if an index is vacant or a key is in use.
pub fn replace_keys(
    context: &ChainContext,
    keys: impl IntoIterator<Item = (ValidatorIndex, PublicKey)>,
) -> Option<ChainContext> {
    let mut configuration = context.get_configuration();
    for (index, public_key) in keys {
        configuration.validators.get_mut(index.to_usize())?.as_mut()?.public_key = public_key;
    }
    context.create_successor(context.epoch, configuration).ok()
}

/// Returns the configured client addresses and those on the ledger.
pub fn list_endpoints(config: &NodeConfig, context: &ChainContext) -> Vec<Endpoint> {
    let on_ledger = context.validators.iter_entries().filter_map(|(validator, entry)| {
        Some(Endpoint { validator, address: entry.addresses.as_ref()?.client.clone() })
    });
    on_ledger.chain(config.endpoints.iter().cloned()).collect()
}

fn create_runtime() -> Result<tokio::runtime::Runtime, NodeError> {
    let runtime =
        build_runtime(tokio::runtime::Builder::new_current_thread().thread_name("resolver"));
    runtime.map_err(describe_system_error("start the runtime that fetches configuration proofs"))
}
