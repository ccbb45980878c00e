//! Changes of the validator set and the parameters, under load.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use dalton_client::protocol::{Hello, Reply, Response, encode_frame};
use dalton_client::{Client, Endpoint, files};
use dalton_consensus::Message;
use dalton_node::{Node, NodeError, NodeOptions};
use dalton_types::ConfigurationChange::*;
use dalton_types::*;
use dalton_validator::{Event, PeerMessage};

use crate::harness::{Cluster, Load, await_with_timeout, commit_transaction, wait_until};
use crate::interception::{assert_log_is_kept, drop_events};
use crate::recovery::check_validator;

pub fn create_restake(index: u16, stake: u64) -> ConfigurationChange {
    SetStake { index: ValidatorIndex(index), stake: Stake(stake) }
}

impl Cluster {
    /// Every validator approves. The certificate must verify from the genesis file alone.
    pub async fn commit_update(&self, client: &Client, changes: Vec<ConfigurationChange>) {
        let context = self.configurations.get_latest();
        let update =
            ConfigurationUpdate { configuration_hash: context.configuration_hash, changes };
        let signers = context.validators.iter_entries().map(|(index, _)| index.0);
        let approvals = self.chain.approve_update(&update, signers);
        let operation = Operation::UpdateConfiguration { update, approvals };
        let transaction =
            client.create_transaction(&self.chain.account_keys[0], operation).await.unwrap();
        let certificate = commit_transaction(client, transaction).await;
        certificate.verify(&self.chain.context).unwrap();
        assert_eq!(certificate.inclusion.entry.result, TransactionResult::Applied);
        wait_until(async || {
            let mut endpoints = self.list_running_endpoints();
            endpoints.truncate(1);
            self.configurations.fetch_from_endpoints(endpoints).await;
            self.configurations.get_latest().configuration_number > context.configuration_number
        })
        .await;
    }

    pub fn replace_key(&mut self, index: usize, key: PrivateKey) {
        let config = &mut self.configs[index];
        config.key_file.set_file_name(key.get_public_key().to_string());
        files::save_private_key(&config.key_file, &key).unwrap();
        self.chain.validator_keys[index] = key;
    }

    /// Adds standbys with new keys, ports and directories, and waits until they have rejoined.
    pub async fn add_standbys(&mut self, client: &Client, indexes: std::ops::Range<usize>) {
        self.add_standbys_with_keys(client, indexes, PrivateKey::generate).await;
    }

    async fn add_standbys_with_keys(
        &mut self,
        client: &Client,
        indexes: std::ops::Range<usize>,
        create_key: impl Fn() -> PrivateKey,
    ) {
        let (endpoints, mut changes) = (self.list_running_endpoints(), Vec::new());
        for index in indexes.clone() {
            let peer = UdpSocket::bind("127.0.0.1:0").unwrap();
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            let (key, mut config) = (create_key(), self.configs[0].clone());
            config.peer_listen_address = peer.local_addr().unwrap();
            config.client_listen_address = listener.local_addr().unwrap();
            config.data_directory.set_file_name(format!("data-{}", key.get_public_key()));
            config.endpoints.clone_from(&endpoints);
            let addresses = Some(ValidatorAddresses {
                peer: config.peer_listen_address.to_string(),
                client: config.client_listen_address.to_string(),
            });
            let validator =
                ValidatorEntry { public_key: key.get_public_key(), stake: Stake(0), addresses };
            changes.push(AddValidator { validator, bond_cents: 100 });
            let replaced = index..self.nodes.len().min(index + 1);
            self.configs.splice(replaced.clone(), [config]);
            self.nodes.splice(replaced.clone(), [None]);
            self.peer_sockets.splice(replaced.clone(), [peer]);
            self.client_listeners.splice(replaced.clone(), [listener]);
            self.chain.validator_keys.splice(replaced, [key.clone()]);
            self.replace_key(index, key);
        }
        self.commit_update(client, changes).await;
        indexes.clone().for_each(|index| self.start_node(index, None));
        for index in indexes {
            let status = self
                .wait_for_status(index, |status| status.is_available && !status.is_rejoining)
                .await;
            assert!(!status.is_voting);
        }
    }

    async fn remove_validators(&mut self, client: &Client, indexes: std::ops::Range<u16>) {
        let bond_recipient = self.chain.account_keys[2].get_public_key();
        let create_removal =
            |index| RemoveValidator { index: ValidatorIndex(index), bond_recipient };
        self.commit_update(client, indexes.clone().map(create_removal).collect()).await;
        for index in
            indexes.filter(|&index| self.nodes[usize::from(index)].is_some()).collect::<Vec<_>>()
        {
            let error = self.wait_for_failure(index.into()).await;
            assert!(matches!(error, NodeError::Removed { .. }), "{error}");
            // Its ports must refuse connections, as those of a machine that is gone.
            self.peer_sockets[usize::from(index)] = UdpSocket::bind("127.0.0.1:0").unwrap();
            self.client_listeners[usize::from(index)] = TcpListener::bind("127.0.0.1:0").unwrap();
        }
    }

    /// Stops the load, and checks its certificates offline and against validator `index`.
    async fn check_load(&self, load: Load, index: usize) {
        let committed = load.stop().await;
        let mut certificates: Vec<_> = committed.iter().map(|entry| &entry.1).collect();
        certificates.sort_by_key(|certificate| certificate.block.header.epoch);
        certificates.dedup_by_key(|certificate| certificate.block.header.epoch);
        certificates
            .iter()
            .for_each(|certificate| certificate.verify(&self.chain.context).unwrap());
        check_validator(self, index, &committed).await;
    }
}

#[tokio::test]
async fn an_added_validator_gets_stake_and_the_set_survives_a_restart() {
    let mut cluster =
        Cluster::create(3, |genesis| genesis.parameters.snapshot_interval_blocks = 16);
    cluster.start_nodes(0..3).await;
    let (client, load) = (cluster.create_client(), Load::start(&cluster));
    cluster.add_standbys(&client, 3..4).await;
    cluster.stop_node(3);
    cluster.start_node(3, Some(assert_log_is_kept()));
    let parameters =
        [SetBlockInterval { block_interval_ms: 70 }, SetBatchQuota { batch_quota_bytes: 1 << 16 }];
    cluster.commit_update(&client, [&[create_restake(3, 4)], &parameters[..]].concat()).await;
    (0..4).for_each(|index| cluster.stop_node(index));

    // Validators 2 and 3 now hold a quorum, and neither is enough.
    cluster.start_nodes(0..4).await;
    let certificate = commit_transaction(&client, cluster.sign_transfer(3)).await;
    (0..2).for_each(|index| cluster.stop_node(index));
    let height = certificate.block.header.height.add_blocks(20);
    cluster.wait_for_height(2, height).await;
    let block = client.get_block(Some(height), false).await.unwrap();
    assert!(block.time_votes.quorum.iter_readings().all(|reading| reading.close_ms.0 % 70 == 0));
    cluster.check_load(load, 3).await;
}

#[tokio::test]
async fn a_rotated_key_stops_its_process_and_the_new_key_votes_on_the_same_directory() {
    // With three validators, no block commits without the rotated one.
    let mut cluster = Cluster::start(3).await;
    let (client, load) = (cluster.create_client(), Load::start(&cluster));
    let (key, old_config) = (PrivateKey::generate(), cluster.configs[1].clone());
    let rotation = RotateKey { index: ValidatorIndex(1), public_key: key.get_public_key() };
    cluster.commit_update(&client, vec![rotation]).await;
    let message = cluster.wait_for_failure(1).await.to_string();
    assert!(message.contains(&format!("has another key, {}", key.get_public_key())), "{message}");
    let error = Node::start(&old_config, NodeOptions::default()).err().unwrap();
    assert_eq!(error.to_string(), message);

    cluster.replace_key(1, key);
    cluster.start_node(1, None);
    let certificate = commit_transaction(&client, cluster.sign_transfer(3)).await;
    assert_eq!((certificate.block.header.epoch, certificate.configurations.len()), (Epoch(1), 1));
    cluster.check_load(load, 1).await;
}

#[tokio::test]
async fn a_genesis_key_that_is_added_again_at_another_index_starts_on_an_empty_directory() {
    let mut cluster = Cluster::start(4).await;
    let (client, key) = (cluster.create_client(), cluster.chain.validator_keys[2].clone());
    cluster.remove_validators(&client, 2..3).await;
    cluster.add_standbys(&client, 2..3).await;
    cluster.add_standbys_with_keys(&client, 4..5, || key.clone()).await;
}

#[tokio::test]
async fn old_clients_follow_the_replacement_of_every_genesis_validator() {
    let mut cluster = Cluster::start(4).await;
    // A removed validator's key reads nothing.
    let reader = Some(std::sync::Arc::new(cluster.chain.account_keys[2].clone()) as _);
    let config = dalton_client::ClientConfig { reader, ..cluster.create_client_config() };
    let client = Client::new(cluster.chain.context.clone(), config).unwrap();
    let (mut stream, load) = (client.stream_blocks(Height(1), false), Load::start(&cluster));
    cluster.add_standbys(&client, 4..8).await;
    cluster
        .commit_update(
            &client,
            (0..8).map(|index| create_restake(index, (index / 4).into())).collect(),
        )
        .await;
    cluster.remove_validators(&client, 0..4).await;
    // This one reuses an index, and replays a chain that none of its peers started.
    cluster.add_standbys(&client, 0..1).await;
    cluster.commit_update(&client, vec![create_restake(0, 1)]).await;
    cluster.remove_validators(&client, 4..5).await;
    cluster.stop_node(5);

    for client in [client, cluster.create_client()] {
        let transaction = cluster.sign_transfer(3);
        let mut certificate = commit_transaction(&client, transaction.clone()).await;
        certificate.verify(&cluster.chain.context).unwrap();
        assert_eq!(certificate.configurations.len(), 6);
        let refunded =
            client.get_account(cluster.chain.account_keys[2].get_public_key()).await.unwrap();
        assert_eq!(refunded.value.unwrap().balance_cents, 5 * testing::INITIAL_BALANCE_CENTS + 100);
        let height = certificate.block.header.height;
        while await_with_timeout(stream.read_block()).await.unwrap().certified.header.height
            < height
        {}
        certificate.configurations = certificate.configurations[1..].into();
        assert!(certificate.verify(&cluster.chain.context).is_err());
    }
    cluster.check_load(load, 0).await;
}

#[tokio::test]
async fn a_validator_that_was_down_while_all_its_peers_left_learns_the_new_set() {
    // Without a snapshot, it must fetch blocks from validators that its own set lacks.
    let mut cluster =
        Cluster::create(4, |genesis| genesis.parameters.snapshot_interval_blocks = 1 << 16);
    cluster.start_nodes(0..4).await;
    let (client, load) = (cluster.create_client(), Load::start(&cluster));
    cluster.stop_node(3);
    cluster.add_standbys(&client, 4..7).await;
    cluster
        .commit_update(
            &client,
            (0..7).map(|index| create_restake(index, (index >= 3).into())).collect(),
        )
        .await;
    cluster.remove_validators(&client, 0..3).await;

    cluster.configs[3].endpoints = cluster.list_running_endpoints().split_off(2);
    cluster.start_node(3, None);
    cluster.wait_for_status(3, |status| status.configuration_number == 3 && status.is_voting).await;
    // Stored proofs are a cache: this validator must fetch them again in order to complete a quorum.
    cluster.stop_node(4);
    cluster.stop_node(3);
    fs::remove_dir_all(cluster.configs[3].data_directory.join("configurations")).unwrap();
    cluster.start_node(3, None);
    commit_transaction(&client, cluster.sign_transfer(3)).await;
    cluster.check_load(load, 3).await;
}

#[tokio::test]
async fn a_validator_that_is_added_again_with_its_log_counts_as_started() {
    let mut cluster = Cluster::start(4).await;
    let client = cluster.create_client();
    // It learns of its removal from `endpoints` if its peers disconnect before it commits that block.
    cluster.stop_node(3);
    cluster.configs[3].endpoints = cluster.list_running_endpoints();
    cluster.start_nodes(3..4).await;
    cluster.remove_validators(&client, 3..4).await;
    let addresses = Some(ValidatorAddresses {
        peer: cluster.peer_sockets[3].local_addr().unwrap().to_string(),
        client: cluster.client_listeners[3].local_addr().unwrap().to_string(),
    });
    let public_key = cluster.chain.validator_keys[3].get_public_key();
    let validator = ValidatorEntry { public_key, stake: Stake(0), addresses };
    cluster.commit_update(&client, vec![AddValidator { validator, bond_cents: 100 }]).await;
    cluster.start_node(3, None);

    // Only its `Rejoin` ends a third epoch.
    wait_until(async || {
        commit_transaction(&client, cluster.sign_transfer(3)).await.block.header.epoch > Epoch(2)
    })
    .await;
    cluster.commit_update(&client, vec![create_restake(3, 4)]).await;
    commit_transaction(&client, cluster.sign_transfer(3)).await;
}

#[tokio::test]
async fn validators_that_moved_without_a_quorum_are_reached_at_their_configured_addresses() {
    let mut cluster = Cluster::start(1).await;
    let client = cluster.create_client();
    cluster.add_standbys(&client, 1..2).await;
    let addresses = ValidatorAddresses {
        peer: cluster.configs[0].peer_listen_address.to_string(),
        client: cluster.configs[0].client_listen_address.to_string(),
    };
    let changes = vec![SetAddresses { index: ValidatorIndex(0), addresses }, create_restake(1, 1)];
    cluster.commit_update(&client, changes).await;
    cluster.commit_transfers(1).await;

    // Either end can dial, so each case lists one validator: the genesis one, then the added one.
    let mut old_sockets = Vec::new();
    for listed_index in 0..2 {
        (0..2).for_each(|index| cluster.stop_node(index));
        old_sockets.append(&mut cluster.peer_sockets);
        cluster.peer_sockets.resize_with(2, || UdpSocket::bind("127.0.0.1:0").unwrap());
        let public_key = cluster.chain.validator_keys[listed_index].get_public_key();
        let address = cluster.peer_sockets[listed_index].local_addr().unwrap().to_string();
        cluster.configs[1 - listed_index].peers =
            vec![dalton_node::PeerConfig { public_key, address }];
        cluster.start_nodes(0..2).await;
        cluster.commit_transfers(1).await;
    }
}

#[tokio::test]
async fn an_empty_disk_finds_added_validators_that_its_config_does_not_list() {
    for is_rotated in [false, true] {
        let mut cluster = Cluster::start(1).await;
        let client = cluster.create_client();
        cluster.add_standbys(&client, 1..2).await;
        cluster.commit_update(&client, vec![create_restake(1, 7)]).await;
        if is_rotated {
            let key = PrivateKey::generate();
            let rotation = RotateKey { index: ValidatorIndex(0), public_key: key.get_public_key() };
            cluster.commit_update(&client, vec![rotation]).await;
            cluster.wait_for_failure(0).await;
            cluster.replace_key(0, key);
        } else {
            cluster.stop_node(0);
        }
        fs::remove_dir_all(&cluster.configs[0].data_directory).unwrap();
        // Without an answer, an unknown key waits instead of exiting.
        let (_, endpoint) = create_frozen_endpoint(1);
        cluster.configs[0].endpoints = vec![endpoint];
        let start_node = move || {
            cluster.start_node(0, None);
            cluster
        };
        let (sender, receiver) = tokio::sync::oneshot::channel();
        std::thread::spawn(move || drop(sender.send(start_node())));
        let cluster = await_with_timeout(receiver).await.unwrap();
        cluster
            .wait_for_status(0, |status| {
                status.is_available && status.is_voting && status.configuration_number >= 2
            })
            .await;
    }
}

/// The kernel accepts its connections, and nothing reads them.
fn create_frozen_endpoint(index: u16) -> (TcpListener, Endpoint) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    listener.set_nonblocking(true).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, Endpoint { validator: ValidatorIndex(index), address })
}

#[tokio::test]
async fn a_restart_asks_every_endpoint_for_proofs_without_a_stall() {
    // A sole validator commits from its start on.
    let mut cluster = Cluster::start(1).await;
    cluster.stop_node(0);
    let (listeners, endpoints): (Vec<_>, _) = (1..12).map(create_frozen_endpoint).unzip();
    cluster.configs[0].endpoints = endpoints;
    cluster.start_node(0, None);
    for listener in &listeners {
        wait_until(async || listener.accept().is_ok()).await;
    }
}

/// Serves one connection, with `proofs` after `delay` or with no reply. The thread returns when the
/// client closed the connection.
fn start_proof_endpoint(
    cluster: &Cluster,
    index: u16,
    proofs: Option<&[ConfigurationProof]>,
    delay: Duration,
) -> (Endpoint, JoinHandle<Instant>) {
    let (listener, endpoint) = create_frozen_endpoint(index);
    let mut frames = encode_frame(&Hello::new(cluster.chain.context.chain_id, endpoint.validator));
    if let Some(proofs) = proofs {
        let reply = Reply::Configurations(proofs.to_vec());
        frames.extend(encode_frame(&Response::Reply { request_id: 0, reply }));
    }
    let serve_connection = move || {
        listener.set_nonblocking(false).unwrap();
        let (mut socket, _) = listener.accept().unwrap();
        std::thread::sleep(delay);
        // The client may reset the connection.
        let _ = socket.write_all(&frames).and_then(|()| socket.read_to_end(&mut Vec::new()));
        Instant::now()
    };
    (endpoint, std::thread::spawn(serve_connection))
}

async fn commit_key_rotation(cluster: &Cluster, index: u16) -> PrivateKey {
    let key = PrivateKey::generate();
    let rotation = RotateKey { index: ValidatorIndex(index), public_key: key.get_public_key() };
    cluster.commit_update(&cluster.create_client(), vec![rotation]).await;
    key
}

#[tokio::test]
async fn a_rotated_key_starts_before_a_frozen_endpoint_times_out() {
    const REPLY_TIMEOUT: Duration = Duration::from_secs(5);
    let mut cluster = Cluster::start(4).await;
    cluster.stop_node(3);
    let key = commit_key_rotation(&cluster, 3).await;
    cluster.replace_key(3, key);
    let proofs = cluster.configurations.get_chain().get_proofs().clone();
    let start_endpoint = |index| {
        start_proof_endpoint(&cluster, index, (index != 2).then_some(&proofs[..]), Duration::ZERO)
    };
    let [(first, _), (second, _), (frozen, closed_at)] = [0, 1, 2].map(start_endpoint);
    cluster.configs[3].endpoints = vec![frozen, first, second];
    let started_at = Instant::now();
    cluster.start_node(3, None);
    assert!(closed_at.join().unwrap() < started_at + REPLY_TIMEOUT);
}

#[tokio::test]
async fn a_start_without_a_quorum_of_answers_waits_for_the_proof_that_retires_its_key() {
    let mut cluster = Cluster::start(4).await;
    cluster.stop_node(3);
    let key = commit_key_rotation(&cluster, 3).await;
    cluster.replace_key(3, key);
    commit_key_rotation(&cluster, 3).await;
    let proofs = cluster.configurations.get_chain().get_proofs().clone();
    // Two addresses of one validator count once.
    let answers = [(0, 1, 0), (0, 1, 0), (1, 2, 500)];
    let endpoints = answers.map(|(index, proof_count, delay_ms)| {
        let delay = Duration::from_millis(delay_ms);
        start_proof_endpoint(&cluster, index, Some(&proofs[..proof_count]), delay).0
    });
    cluster.configs[3].endpoints = endpoints.into();
    let error = Node::start(&cluster.configs[3], NodeOptions::default()).err().unwrap();
    assert!(matches!(error, NodeError::KeyReplaced { number: 2, .. }), "{error}");
}

#[tokio::test]
async fn a_validator_knows_its_lag_although_only_later_validators_are_running() {
    let mut cluster = Cluster::start(4).await;
    cluster.stop_node(3);
    cluster.add_standbys(&cluster.create_client(), 4..5).await;
    (0..3).for_each(|index| cluster.stop_node(index));
    let proven_height = cluster.configurations.get_chain().get_proofs()[0].block.header.height;

    // Without blocks it stays in the genesis configuration, which lacks validator 4.
    let (sender, mut witnessed_height) = tokio::sync::watch::channel(Height(0));
    let wrap_validator = drop_events(move |validator, event| {
        sender.send_replace(validator.get_progress(false).witnessed_height);
        matches!(event, Event::Message { message: PeerMessage::Consensus(Message::Block(_)), .. })
    });
    cluster.configs[3].endpoints = cluster.list_running_endpoints();
    cluster.start_node(3, Some(wrap_validator));
    await_with_timeout(witnessed_height.wait_for(|&height| height >= proven_height)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_at_an_earlier_configuration_survives_the_messages_of_added_validators() {
    let mut cluster = Cluster::start(4).await;
    let client = cluster.create_client();
    cluster.stop_node(3);
    cluster.add_standbys(&client, 4..7).await;
    cluster.commit_update(&client, (4..7).map(|index| create_restake(index, 1)).collect()).await;
    let load = Load::start(&cluster);
    let message_count = Arc::new(AtomicUsize::new(0));
    let observed_count = message_count.clone();
    // It learns the configurations, but no block, until the added validators have sent that many.
    let delay_blocks = drop_events(move |_, event| match event {
        Event::Message { message: PeerMessage::Consensus(Message::Block(_)), .. } => {
            observed_count.load(Relaxed) < 1000
        }
        Event::Message { sender, .. } => {
            observed_count.fetch_add((sender.0 >= 4).into(), Relaxed);
            false
        }
        _ => false,
    });
    cluster.start_node(3, Some(delay_blocks));
    wait_until(async || message_count.load(Relaxed) >= 1000).await;
    cluster
        .wait_for_status(3, |status| status.is_available && status.configuration_number == 2)
        .await;
    load.stop().await;
}
