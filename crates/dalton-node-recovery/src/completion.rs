//! Exchanging the commit votes of an installed recovery, before the validator starts.
//!
//! Consensus does not run meanwhile, so that no peer can make the validator commit another block.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::net::UdpSocket;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use dalton_network::{Network, NetworkEvent};
use dalton_node_runtime::find_required_release;
use dalton_node_setup::{
    KEY_SWITCH_INTERVAL, Membership, NodeConfig, ProofExchange, replace_keys, send_message,
};
use dalton_sync::{SyncMessage, SyncRequest};
use dalton_types::{
    Application, BlockHeader, BlockRecord, ChainContext, ConfigurationChain, ConfigurationProof,
    Height, ValidatorEntry, ValidatorIndex, Vote, decode,
};
use dalton_validator::PeerMessage;

use crate::install::{Installation, PendingRecovery};
use crate::{RecoveryError, RecoveryFile, Result};

const RESEND_INTERVAL: Duration = Duration::from_millis(500);
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// Blocks until the pending recovery, if there is one, is stored or can no longer be.
/// `peer_socket` replaces `peer_listen_address`.
pub fn complete_recovery(config: &NodeConfig, peer_socket: Option<&UdpSocket>) -> Result<()> {
    let path = PendingRecovery::get_path(config);
    if !path.exists() {
        return Ok(());
    }
    let pending = PendingRecovery::load_file(&path)?;
    let installation = match Installation::execute_proposal(config, &pending.proposal) {
        Err(
            error @ (RecoveryError::DiscardedBlock(_) | RecoveryError::UnreachableBlock { .. }),
        ) => {
            tracing::warn!(%error, "ignoring the installed recovery");
            let _ = fs::remove_file(path);
            return Ok(());
        }
        result => result?,
    };
    let mut exchange = VoteExchange::new(installation, pending);
    if !exchange.installation.is_certified() {
        exchange.run_exchange(config, peer_socket)?;
    }
    if exchange.installation.is_certified() {
        tracing::info!("a quorum has installed the recovery");
        return exchange.installation.store_blocks(config).map(drop);
    }
    tracing::warn!("the chain has continued without this validator, or with another recovery");
    exchange.installation.store_configuration_proofs()
}

struct VoteExchange {
    installation: Installation,
    pending: PendingRecovery,
    /// The unverified votes of each peer in the own round.
    votes: BTreeMap<ValidatorIndex, Vec<Vote>>,
    /// The running peers whose last answer did not hold a requested block.
    peers_without_blocks: BTreeSet<ValidatorIndex>,
    /// The peers whose current answer holds a block.
    peers_with_record: BTreeSet<ValidatorIndex>,
    /// The height of a peer's certified change of configuration that this recovery discards.
    discarded_height: Option<Height>,
}

impl VoteExchange {
    fn new(mut installation: Installation, pending: PendingRecovery) -> Self {
        installation.certify_blocks(&pending.commit_votes);
        let (votes, peers_without_blocks, peers_with_record) = Default::default();
        Self {
            installation,
            pending,
            votes,
            peers_without_blocks,
            peers_with_record,
            discarded_height: None,
        }
    }

    fn run_exchange(&mut self, config: &NodeConfig, peer_socket: Option<&UdpSocket>) -> Result<()> {
        let membership = &self.installation.local.membership;
        let private_key = &dalton_client::files::load_private_key(&config.key_file)?;
        let (network, events) = ProofExchange { config, private_key, peer_socket }
            .connect_peers(membership.linked_context.clone(), membership.peer_addresses.clone())?;
        let (mut resend_at, mut warn_at) = (Instant::now(), Instant::now() + WARNING_INTERVAL);
        let (mut linked, mut connected) =
            (Some(membership.linked_context.as_ref().clone()), BTreeSet::new());
        let mut switch_at = Instant::now() + KEY_SWITCH_INTERVAL;
        let (mut known_count, mut fetch) =
            (None, None::<JoinHandle<Option<Arc<ConfigurationChain>>>>);
        while !self.installation.is_certified() && !self.is_obsolete() {
            if let Some(Ok(Some(chain))) =
                fetch.take_if(|it| it.is_finished()).map(JoinHandle::join)
            {
                self.append_proofs(chain.get_proofs());
                continue;
            }
            let chain = self.installation.local.membership.configurations.get_chain();
            if known_count.replace(chain.get_proofs().len()) != known_count {
                self.update_links(config, &network, &chain, &mut linked)?;
            }
            if let Some(linked) = linked.as_mut().filter(|_| Instant::now() >= switch_at) {
                self.alternate_keys(&network, &chain, linked, &connected)?;
                switch_at = Instant::now() + KEY_SWITCH_INTERVAL;
            }
            if Instant::now() >= resend_at {
                self.send_votes(&network, None);
                resend_at = Instant::now() + RESEND_INTERVAL;
            }
            if Instant::now() >= warn_at {
                let senders = Vec::from_iter(self.votes.keys().map(|index| index.0));
                tracing::warn!(
                    ?senders,
                    discarded_height = self.discarded_height.map(|height| height.0),
                    "waiting until a quorum has installed the same recovery and round, and has started"
                );
                warn_at = Instant::now() + WARNING_INTERVAL;
                fetch = fetch.or_else(|| self.start_fetch(config));
            }
            match events.recv_timeout(RESEND_INTERVAL) {
                Ok(NetworkEvent::Connected(peer)) => {
                    connected.insert(peer);
                    self.send_votes(&network, Some(peer));
                }
                Ok(NetworkEvent::Disconnected(peer)) => drop(connected.remove(&peer)),
                Ok(NetworkEvent::ConfigurationProof(proof)) => self.append_proofs(&[*proof]),
                Ok(NetworkEvent::Frame(frame)) => {
                    if let Ok(PeerMessage::Sync(message)) = decode(&frame.payload) {
                        self.handle_message(frame.sender, message);
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Links to the keys that finished peers use. A validator that a prepared block removes can be the
    /// only one with the blocks, so it keeps its link until an update follows the recovery. That
    /// clears `current`, the context of the links.
    fn update_links(
        &self,
        config: &NodeConfig,
        network: &Network,
        chain: &ConfigurationChain,
        current: &mut Option<ChainContext>,
    ) -> Result<()> {
        network.set_configuration_proofs(chain.get_proofs());
        let (membership, latest) =
            (&self.installation.local.membership, &chain.get_latest().validators);
        let linked = &membership.linked_context;
        let (proof_count, change_count) =
            (self.list_new_proofs(chain).len(), self.list_changes().len());
        if proof_count > change_count {
            *current = None;
            network
                .set_validators(latest, &config.list_peer_addresses(chain, membership.index)?)?;
        } else if proof_count == change_count {
            let peers =
                linked.validators.iter_entries().filter(|(index, _)| *index != membership.index);
            let keys = peers.filter_map(|(index, _)| Some((index, latest.get_public_key(index)?)));
            if let Some(context) = replace_keys(linked, keys) {
                network.set_validators(&context.validators, &membership.peer_addresses)?;
                *current = Some(context);
            }
        }
        Ok(())
    }

    /// Switches the link to each unconnected peer that the proposal rotates to its other key. Which
    /// one it waits with depends on whether it has committed the rotation.
    fn alternate_keys(
        &self,
        network: &Network,
        chain: &ConfigurationChain,
        linked: &mut ChainContext,
        connected: &BTreeSet<ValidatorIndex>,
    ) -> Result<()> {
        let (headers, membership) =
            (&self.pending.proposal.headers, &self.installation.local.membership);
        let stored = headers.iter().filter_map(|it| chain.find_context(it.configuration_hash).ok());
        let contexts = stored.chain(self.installation.blocks.iter().map(|it| &it.context));
        let contexts = Vec::from_iter(contexts);
        let select_key = |(index, entry): (_, &ValidatorEntry)| {
            let keys = contexts.iter().filter_map(|it| it.validators.get_public_key(index));
            let mut later_keys =
                keys.clone().skip_while(|&key| key != entry.public_key).chain(keys);
            let key = later_keys.find(|&key| key != entry.public_key)?;
            (index != membership.index && !connected.contains(&index)).then_some((index, key))
        };
        let keys = Vec::from_iter(linked.validators.iter_entries().filter_map(select_key));
        if !keys.is_empty()
            && let Some(context) = replace_keys(linked, keys)
        {
            network.set_validators(&context.validators, &membership.peer_addresses)?;
            *linked = context;
        }
        Ok(())
    }

    /// Asks `endpoints` for proofs, in case no peer is at a known address.
    fn start_fetch(
        &self,
        config: &NodeConfig,
    ) -> Option<JoinHandle<Option<Arc<ConfigurationChain>>>> {
        let (config, identity) = (config.clone(), self.installation.local.identity.clone());
        let fetch_proofs = move || {
            let public_key = identity.signer.get_public_key();
            let membership = Membership::load_latest(&config, identity.context, public_key).ok()?;
            Some(membership.configurations.get_chain())
        };
        std::thread::Builder::new().spawn(fetch_proofs).ok()
    }

    /// A peer that has finished sends no votes, but serves the blocks with their proofs.
    fn send_votes(&mut self, network: &Network, recipient: Option<ValidatorIndex>) {
        let sender = network.get_sender();
        let send_sync =
            |recipient, message| send_message(&sender, recipient, &PeerMessage::Sync(message));
        send_sync(recipient, SyncMessage::RecoveryVotes(self.pending.commit_votes.clone()));
        let heights = self.installation.iter_uncertified_blocks().map(|it| it.get_header().height);
        let heights = Vec::from_iter(heights);
        if let (Some(&first_height), Some(&last_height)) = (heights.first(), heights.last()) {
            let configurations = &self.installation.local.membership.configurations;
            let configuration_number = configurations.get_latest().configuration_number;
            let request = SyncRequest::History {
                configuration_number,
                first_height,
                last_height,
                skips_gap: false,
            };
            send_sync(recipient, SyncMessage::Request(request));
        }
    }

    fn handle_message(&mut self, sender: ValidatorIndex, message: SyncMessage) {
        match message {
            SyncMessage::RecoveryVotes(votes) => {
                let own_votes = &self.pending.commit_votes;
                // A validator whose key a prepared block rotates signs with two.
                if votes.len() <= 2 * self.pending.proposal.headers.len()
                    && votes.first().map(|it| it.target) == own_votes.first().map(|it| it.target)
                    && self.votes.get(&sender).is_none_or(|known| known.len() < votes.len())
                {
                    self.votes.insert(sender, votes);
                    let all_votes = own_votes.iter().chain(self.votes.values().flatten());
                    self.installation.certify_blocks(&Vec::from_iter(all_votes.copied()));
                }
            }
            SyncMessage::Configurations(proofs) => self.append_proofs(&proofs),
            SyncMessage::HistoryRecord(record) => {
                self.peers_with_record.insert(sender);
                self.adopt_proof(*record);
            }
            SyncMessage::HistoryEnd { .. } => {
                match self.peers_with_record.remove(&sender) {
                    true => self.peers_without_blocks.remove(&sender),
                    false => self.peers_without_blocks.insert(sender),
                };
            }
            _ => {}
        }
    }

    fn adopt_proof(&mut self, BlockRecord { header, proof, .. }: BlockRecord) {
        let block =
            self.installation.iter_uncertified_blocks().find(|it| *it.get_header() == header);
        if let Some(prepared) = block.filter(|it| proof.verify(&it.context, &header).is_ok()) {
            prepared.block.record.proof = proof;
        }
    }

    /// Only another recovery replaces this one, which may have committed elsewhere. An ordinary proof
    /// that conflicts with it is of a block that it discards.
    fn append_proofs(&mut self, proofs: &[ConfigurationProof]) {
        let configurations = &self.installation.local.membership.configurations;
        let mut chain = ConfigurationChain::clone(&configurations.get_chain());
        let mut result = chain.append_proofs(proofs);
        match self.list_conflicting_proofs(&chain) {
            conflicting @ [first, ..] if !conflicting.iter().any(|it| it.is_recovery()) => {
                self.discarded_height = Some(first.block.header.height);
            }
            _ => result = result.and(configurations.append_proofs(chain.get_proofs())),
        }
        if let Err(error) = result {
            tracing::debug!(%error, "ignoring a peer's configuration proof");
        }
    }

    /// Returns the proposal's headers above the ledger that change the configuration.
    fn list_changes(&self) -> Vec<&BlockHeader> {
        let (headers, height) =
            (self.pending.proposal.headers.iter(), self.installation.local.ledger.get_height());
        let changes = headers.filter(|it| it.next_configuration_hash != it.configuration_hash);
        changes.filter(|it| it.height > height).collect()
    }

    /// Returns the proofs of `chain` above the ledger's configuration.
    fn list_new_proofs<'a>(&self, chain: &'a ConfigurationChain) -> &'a [ConfigurationProof] {
        let number = self.installation.local.ledger.get_context().configuration_number;
        chain.get_proofs().get(number as usize..).unwrap_or_default()
    }

    /// Returns the proofs of `chain` from the first one that differs from the proposal.
    fn list_conflicting_proofs<'a>(
        &self,
        chain: &'a ConfigurationChain,
    ) -> &'a [ConfigurationProof] {
        let proofs = self.list_new_proofs(chain);
        let mut pairs = self.list_changes().into_iter().zip(proofs);
        pairs
            .position(|(own, proof)| *own != proof.block.header)
            .map_or(&[], |index| &proofs[index..])
    }

    /// Returns whether another recovery is committed, or this one is and its proofs are out of reach:
    /// the peers have pruned its blocks, or it has retired this key. A later release continues the
    /// exchange after a switch.
    fn is_obsolete(&self) -> bool {
        let local = &self.installation.local;
        let chain = local.membership.configurations.get_chain();
        let validators = &chain.get_latest().validators;
        let peers = validators.iter_indexes().filter(|it| self.peers_without_blocks.contains(it));
        let is_out_of_reach = validators.sum_stake(peers) >= validators.get_witness_stake()
            || validators.find_index(&local.identity.signer.get_public_key()).is_none();
        !self.list_conflicting_proofs(&chain).is_empty()
            || find_required_release(chain.get_latest()).is_some()
            || (self.list_new_proofs(&chain).len() >= self.list_changes().len() && is_out_of_reach)
    }
}
