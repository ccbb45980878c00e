//! Exchanging configuration proofs over the peer links, for a validator that cannot start yet.
//!
//! A rotated key's directory can hold the only proof of its rotation. The block has committed,
//! but the others may have no quorum with which to commit it again, so the key hands the proof
//! over. A new key's directory can lack the proof of the rotation, so the key asks for it. So does
//! a validator whose `peers` has the key of an addition that it missed.

use std::net::UdpSocket;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use dalton_client::SharedConfigurations;
use dalton_network::{Network, NetworkConfig, NetworkEvent, NetworkSender, bind_udp_socket};
use dalton_node_runtime::{NodeError, describe_system_error};
use dalton_storage::read_validator_index;
use dalton_sync::{MAX_CONFIGURATIONS_PER_MESSAGE, SyncMessage, SyncRequest};
use dalton_types::{
    ChainContext, Configuration, ConfigurationChain, PrivateKey, Signer, Stake, ValidatorEntry,
    ValidatorIndex,
};
use dalton_validator::PeerMessage;

use crate::{NodeConfig, replace_keys};

use bytes::Bytes;

const EXCHANGE_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a key without an index waits for each relayed proof.
const RELAY_TIMEOUT: Duration = Duration::from_secs(2);

pub struct ProofExchange<'a> {
    pub config: &'a NodeConfig,
    pub private_key: &'a PrivateKey,
    /// Replaces `peer_listen_address`.
    pub peer_socket: Option<&'a UdpSocket>,
}

impl ProofExchange<'_> {
    /// Sends the proofs to each peer that still accepts the key, if the last one retires it.
    pub fn send_proofs(&self, chain: &ConfigurationChain) -> Result<(), NodeError> {
        let previous = create_previous_chain(chain);
        let context = previous.get_latest().clone();
        let Some(index) = context.validators.find_index(&self.private_key.get_public_key()) else {
            return Ok(());
        };
        tracing::info!("the key is retired; offering the proof to validators that lack it");
        let addresses = self.config.list_peer_addresses(&previous, index)?;
        let (network, events) = self.start_network(context, addresses)?;
        for event in events {
            if let NetworkEvent::Connected(peer) = event {
                send_message(&network.get_sender(), Some(peer), &create_proof_offer(chain));
            }
        }
        Ok(())
    }

    /// Fetches proofs until they have this validator's key and those of `peers`. An unknown key
    /// connects as the data directory's validator.
    pub fn fetch_proofs(&self, configurations: &SharedConfigurations) -> Result<(), NodeError> {
        let (chain, public_key) = (configurations.get_chain(), self.private_key.get_public_key());
        let index = chain.get_latest().validators.find_index(&public_key);
        let Some(index) = index.or_else(|| read_validator_index(&self.config.data_directory))
        else {
            return self.receive_relayed_proofs(configurations);
        };
        let Some(context) = replace_keys(chain.get_latest(), [(index, public_key)]) else {
            return Ok(());
        };
        tracing::info!(%index, "a key is unknown; asking the peers for configuration proofs");
        let addresses = self.config.list_peer_addresses(&chain, index)?;
        let (network, events) = self.start_network(Arc::new(context), addresses)?;
        let get_number = || configurations.get_latest().configuration_number;
        for event in events {
            let peer = match event {
                NetworkEvent::Connected(peer) => peer,
                NetworkEvent::Frame(frame) => {
                    let previous_number = get_number();
                    if let Ok(PeerMessage::Sync(SyncMessage::Configurations(proofs))) =
                        dalton_types::decode(&frame.payload)
                        && configurations.append_proofs(&proofs).is_ok()
                        && get_number() > previous_number
                    {
                        frame.sender
                    } else {
                        continue;
                    }
                }
                _ => continue,
            };
            let chain = configurations.get_chain();
            if chain.get_latest().validators.find_index(&public_key).is_some()
                && self.config.check_peer_keys(&chain).is_ok()
            {
                break;
            }
            let request = SyncRequest::Configurations { configuration_number: get_number() };
            let message = PeerMessage::Sync(SyncMessage::Request(request));
            send_message(&network.get_sender(), Some(peer), &message);
        }
        Ok(())
    }

    /// Listens as the only validator of a set, so it dials nobody. The proof relay then downloads
    /// from the validators that dial its address.
    fn receive_relayed_proofs(
        &self,
        configurations: &SharedConfigurations,
    ) -> Result<(), NodeError> {
        let (latest, public_key) = (configurations.get_latest(), self.private_key.get_public_key());
        let entry = ValidatorEntry { public_key, stake: Stake(1), addresses: None };
        let configuration =
            Configuration { validators: vec![Some(entry)], ..latest.get_configuration() };
        let Ok(context) = latest.create_successor(latest.epoch, configuration) else {
            return Ok(());
        };
        let addresses = vec![self.config.peer_listen_address.to_string()];
        let (network, events) = self.connect_peers(Arc::new(context), addresses)?;
        loop {
            let (chain, deadline) = (configurations.get_chain(), Instant::now() + RELAY_TIMEOUT);
            network.set_configuration_proofs(chain.get_proofs());
            while configurations.get_chain().get_proofs().len() == chain.get_proofs().len() {
                match events.recv_timeout(deadline.saturating_duration_since(Instant::now())) {
                    Ok(NetworkEvent::ConfigurationProof(proof)) => {
                        drop(configurations.append_proofs(&[*proof]))
                    }
                    Ok(_) => {}
                    Err(_) => return Ok(()),
                }
            }
        }
    }

    /// The events end after [`EXCHANGE_TIMEOUT`]. The frames' permits bound their queue.
    fn start_network(
        &self,
        context: Arc<ChainContext>,
        addresses: Vec<String>,
    ) -> Result<(Network, impl Iterator<Item = NetworkEvent> + use<>), NodeError> {
        let (network, receiver) = self.connect_peers(context, addresses)?;
        let deadline = Instant::now() + EXCHANGE_TIMEOUT;
        let receive_event =
            move || receiver.recv_timeout(deadline.checked_duration_since(Instant::now())?).ok();
        Ok((network, std::iter::from_fn(receive_event)))
    }

    pub fn connect_peers(
        &self,
        context: Arc<ChainContext>,
        addresses: Vec<String>,
    ) -> Result<(Network, mpsc::Receiver<NetworkEvent>), NodeError> {
        let socket = match self.peer_socket {
            Some(socket) => socket.try_clone(),
            None => bind_udp_socket(self.config.peer_listen_address),
        };
        let socket = socket.map_err(describe_system_error("listen on peer_listen_address"))?;
        let (sender, receiver) = mpsc::channel();
        let config = NetworkConfig::new(context, self.private_key.clone(), addresses);
        let network = Network::start(config, socket, move |event| drop(sender.send(event)))?;
        Ok((network, receiver))
    }
}

/// Returns `chain` without its last proof.
pub fn create_previous_chain(chain: &ConfigurationChain) -> ConfigurationChain {
    let (mut previous, proofs) =
        (ConfigurationChain::new(chain.get_contexts()[0].clone()), chain.get_proofs());
    let earlier_proofs = &proofs[..proofs.len().saturating_sub(1)];
    previous.append_proofs(earlier_proofs).expect("a prefix of verified proofs is valid");
    previous
}

pub fn create_proof_offer(chain: &ConfigurationChain) -> PeerMessage {
    let proofs = chain.get_proofs();
    let last_proofs = &proofs[proofs.len().saturating_sub(MAX_CONFIGURATIONS_PER_MESSAGE)..];
    PeerMessage::Sync(SyncMessage::Configurations(last_proofs.to_vec()))
}

/// Sends to `recipient`, or to all other validators if it is `None`.
pub fn send_message(
    network: &NetworkSender,
    recipient: Option<ValidatorIndex>,
    message: &PeerMessage,
) {
    let priority = message.get_priority();
    let payload = Bytes::from(dalton_types::encode(message));
    let result = match recipient {
        Some(recipient) => network.send_frame(recipient, priority, payload),
        None => network.broadcast_frame(priority, payload),
    };
    if let Err(error) = result {
        tracing::error!(%error, "cannot send a peer message");
    }
}
