//! A crash of all validators at each write of each kind of configuration update.
//!
//! A crashed validator's actions are discarded, so its directory holds only the earlier writes. That
//! is also what a power loss or a failed write leaves. No config has `endpoints`, as by default.

use std::fs;
use std::net::{TcpListener, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use dalton_node::{Node, NodeError, NodeOptions, WrapValidator};
use dalton_types::ConfigurationChange::*;
use dalton_types::*;
use dalton_validator::{Action, Event, StateMachine, Validator};
use parking_lot::Mutex;

use crate::harness::{Cluster, await_with_timeout, commit_transaction, wait_until};
use crate::interception::{drop_events, replace_actions};
use crate::operations::fetch_path;

/// How long after the first crash the other validators have to reach their own crash points.
const CRASH_WINDOW: Duration = Duration::from_millis(500);

/// The writes for an update's block, in order. A crash point is the first one that is lost.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Write {
    PrepareVote,
    CommitVote,
    Proof,
    Block,
    EpochBarrier,
    NextEpochEntry,
}

#[derive(Default)]
struct Crash {
    update_bytes: Option<Vec<u8>>,
    crashed_count: usize,
    /// Crashes every validator that has not reached its crash point.
    is_forced: bool,
    /// Present if any validator has committed the update, so that a client can hold its certificate.
    proof: Option<ConfigurationProof>,
    /// The validators that crashed between the proof and the block.
    proof_holders: Vec<usize>,
}

#[derive(Default)]
struct WriteClassifier {
    update_batch_ids: Vec<BatchId>,
    update_height: Option<Height>,
    has_committed: bool,
}

impl WriteClassifier {
    fn classify_action(&mut self, action: &Action, update_bytes: &[u8]) -> Option<Write> {
        match action {
            Action::StoreBatch(batch) => {
                let has_update =
                    batch.payload.windows(update_bytes.len()).any(|bytes| bytes == update_bytes);
                self.update_batch_ids.extend(has_update.then_some(batch.id));
                None
            }
            Action::Commit(block) if block.record.header.ends_epoch => {
                self.has_committed = true;
                Some(Write::Block)
            }
            Action::Persist { entry, .. } if entry.voting_state.epoch > Epoch(0) => {
                Some(Write::NextEpochEntry)
            }
            Action::Persist { .. } if self.has_committed => Some(Write::EpochBarrier),
            Action::Persist { entry, batch_ids: Some(ids), .. }
                if ids.iter().any(|id| self.update_batch_ids.contains(id)) =>
            {
                self.update_height = entry.voting_state.last_prepared.map(|target| target.height);
                Some(Write::PrepareVote)
            }
            Action::Persist { entry, .. } => {
                let height = entry.voting_state.highest_certificate.as_ref()?.target.height;
                (height == self.update_height?).then_some(Write::CommitVote)
            }
            _ => None,
        }
    }
}

fn crash_before(crash_point: Write, crash: Arc<Mutex<Crash>>) -> WrapValidator {
    let (mut classifier, mut has_crashed) = (WriteClassifier::default(), false);
    replace_actions(move |validator: &mut Validator| {
        let mut crash = crash.lock();
        while let Some(action) = validator.poll_action() {
            if has_crashed || crash.is_forced {
                continue;
            }
            let identity = validator.get_identity();
            let write = crash
                .update_bytes
                .as_ref()
                .and_then(|bytes| classifier.classify_action(&action, bytes));
            if let (Some(Write::Block), Action::Commit(block)) = (write, &action) {
                let BlockRecord { header, proof, .. } = block.record.clone();
                let configuration = identity.context.get_configuration();
                let block = CertifiedHeader { header, proof };
                crash.proof = Some(ConfigurationProof { block, configuration });
                let holds_proof = crash_point == Write::Block;
                crash.proof_holders.extend(holds_proof.then_some(identity.index.to_usize()));
            }
            if write < Some(crash_point) {
                return Some(action);
            }
            has_crashed = true;
            crash.crashed_count += 1;
        }
        None
    })
}

struct Scenario {
    validator_count: usize,
    /// The validators from this index on are down throughout.
    running_count: usize,
    changes: Vec<ConfigurationChange>,
    /// Element `i` replaces the key of validator `i`.
    new_keys: Vec<PrivateKey>,
    /// Whether a validator that has stored the proof of its key's rotation is first started with the
    /// old key, as a service manager does.
    tries_old_key: bool,
}

impl Scenario {
    fn new(validator_count: usize, changes: Vec<ConfigurationChange>) -> Self {
        let running_count = validator_count - 1;
        Self { validator_count, running_count, changes, new_keys: Vec::new(), tries_old_key: true }
    }

    fn from_rotations(running_count: usize, rotation_count: u16) -> Self {
        let new_keys: Vec<_> = (0..rotation_count).map(|_| PrivateKey::generate()).collect();
        let changes = new_keys.iter().zip(0..).map(|(key, index)| RotateKey {
            index: ValidatorIndex(index),
            public_key: key.get_public_key(),
        });
        let scenario = Self::new(4, changes.collect());
        Self { running_count, new_keys, ..scenario }
    }

    async fn check_all_crash_points(&self) {
        use Write::*;
        for crash_point in [PrepareVote, CommitVote, Proof, Block, EpochBarrier, NextEpochEntry] {
            self.check_crash(vec![crash_point; self.running_count]).await;
        }
        // One validator alone has committed: the one that the update changes, or another.
        for index in [0, self.running_count - 1] {
            for crash_point in [Block, EpochBarrier] {
                let mut crash_points = vec![Proof; self.running_count];
                crash_points[index] = crash_point;
                self.check_crash(crash_points).await;
            }
        }
    }

    async fn check_crash(&self, crash_points: Vec<Write>) {
        println!("crash points: {crash_points:?}");
        let mut cluster = Cluster::create(self.validator_count, |_| {});
        let (update, proof) = self.crash_during_update(&mut cluster, crash_points).await;

        let is_removal = matches!(self.changes[0], RemoveValidator { .. });
        let retired_count = self.new_keys.len().max(is_removal.into());
        (retired_count..self.running_count).for_each(|index| cluster.start_node(index, None));
        let client = cluster.create_client();
        let mut old_key_indexes = Vec::new();
        for index in 0..retired_count {
            if !self.tries_old_key && get_proof_path(&cluster, index).exists() {
                self.start_with_new_key(&mut cluster, index).await;
                continue;
            }
            old_key_indexes.push(index);
            match try_start_node(&mut cluster, index) {
                Ok(()) | Err(NodeError::KeyReplaced { .. }) => {}
                Err(error) => panic!("{error}"),
            }
        }
        let submission = tokio::spawn({
            let client = client.clone();
            async move { commit_transaction(&client, update).await }
        });
        for index in retired_count..self.running_count {
            cluster.wait_for_status(index, |status| status.configuration_number == 1).await;
        }
        for index in old_key_indexes {
            cluster.nodes[index] = None;
            if !is_removal {
                self.start_with_new_key(&mut cluster, index).await;
            }
        }
        let certificate = submission.await.unwrap();
        assert_eq!(certificate.inclusion.entry.result, TransactionResult::Applied);
        proof.inspect(|proof| assert_eq!(certificate.block.header, proof.block.header));
        let later = commit_transaction(&client, cluster.sign_transfer(1)).await;
        later.verify(&cluster.chain.context).unwrap();
        assert_eq!(later.configurations.len(), 1);
    }

    /// Returns the update, and its proof if it has committed.
    async fn crash_during_update(
        &self,
        cluster: &mut Cluster,
        crash_points: Vec<Write>,
    ) -> (Transaction, Option<ConfigurationProof>) {
        let crash = Arc::<Mutex<Crash>>::default();
        for (index, crash_point) in crash_points.into_iter().enumerate() {
            cluster.start_node(index, Some(crash_before(crash_point, crash.clone())));
        }
        cluster.commit_transfers(1).await;
        let configuration_hash = cluster.chain.context.configuration_hash;
        let update = ConfigurationUpdate { configuration_hash, changes: self.changes.clone() };
        let approvals = cluster.chain.approve_update(&update, 0..self.validator_count as u16);
        let operation = Operation::UpdateConfiguration { update, approvals };
        let client = cluster.create_client();
        let transaction =
            client.create_transaction(&cluster.chain.account_keys[0], operation).await.unwrap();
        crash.lock().update_bytes = Some(encode(&transaction));
        let submitted = transaction.clone();
        let submission = tokio::spawn(async move { client.submit(submitted).await });
        wait_until(async || crash.lock().crashed_count > 0).await;
        let all_crashes = wait_until(async || crash.lock().crashed_count == self.running_count);
        // A validator that lags cannot reach its crash point without the crashed ones.
        let _ = tokio::time::timeout(CRASH_WINDOW, all_crashes).await;
        crash.lock().is_forced = true;
        submission.abort();
        cluster.nodes.fill_with(|| None);

        let Crash { proof, proof_holders, .. } = std::mem::take(&mut *crash.lock());
        for index in proof_holders {
            store_proof(cluster, index, proof.as_ref().unwrap());
        }
        (transaction, proof)
    }

    /// Repeats a failed start, as a service manager does.
    async fn start_with_new_key(&self, cluster: &mut Cluster, index: usize) {
        cluster.replace_key(index, self.new_keys[index].clone());
        wait_until(async || try_start_node(cluster, index).is_ok()).await;
    }
}

fn get_proof_path(cluster: &Cluster, index: usize) -> std::path::PathBuf {
    cluster.configs[index].data_directory.join("configurations/000000000001")
}

fn store_proof(cluster: &Cluster, index: usize, proof: &ConfigurationProof) {
    let path = get_proof_path(cluster, index);
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, encode(proof)).unwrap();
}

fn create_options(cluster: &Cluster, index: usize) -> NodeOptions {
    NodeOptions {
        peer_socket: Some(cluster.peer_sockets[index].try_clone().unwrap()),
        client_listener: Some(cluster.client_listeners[index].try_clone().unwrap()),
        ..NodeOptions::default()
    }
}

fn try_start_node(cluster: &mut Cluster, index: usize) -> Result<(), NodeError> {
    let options = create_options(cluster, index);
    cluster.nodes[index] = Some(Node::start(&cluster.configs[index], options)?);
    Ok(())
}

/// The returned sockets keep the addresses from being reused, and answer nothing.
fn reserve_addresses() -> (ValidatorAddresses, (UdpSocket, TcpListener)) {
    let peer_socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let addresses = ValidatorAddresses {
        peer: peer_socket.local_addr().unwrap().to_string(),
        client: listener.local_addr().unwrap().to_string(),
    };
    (addresses, (peer_socket, listener))
}

#[tokio::test]
async fn a_rotation_with_one_validator_down_survives_a_crash_at_each_write() {
    Scenario::from_rotations(3, 1).check_all_crash_points().await;
}

#[tokio::test]
async fn a_rotation_survives_a_crash_at_each_write_although_the_old_key_is_destroyed() {
    let scenario = Scenario { tries_old_key: false, ..Scenario::from_rotations(3, 1) };
    scenario.check_all_crash_points().await;
}

#[tokio::test]
async fn a_rotation_of_half_the_stake_survives_a_crash_at_each_write() {
    let scenario = Scenario { tries_old_key: false, ..Scenario::from_rotations(4, 2) };
    scenario.check_all_crash_points().await;
}

#[tokio::test]
async fn a_removal_with_one_validator_down_survives_a_crash_at_each_write() {
    Scenario::new(5, vec![create_removal(0)]).check_all_crash_points().await;
}

#[tokio::test]
async fn an_addition_survives_a_crash_at_each_write() {
    let (addresses, _sockets) = reserve_addresses();
    let public_key = PrivateKey::generate().get_public_key();
    let validator = ValidatorEntry { public_key, stake: Stake(0), addresses: Some(addresses) };
    let addition = AddValidator { validator, bond_cents: 100 };
    Scenario::new(4, vec![addition]).check_all_crash_points().await;
}

#[tokio::test]
async fn a_change_of_stakes_survives_a_crash_at_each_write() {
    let changes = [0, 3].map(|index| SetStake { index: ValidatorIndex(index), stake: Stake(0) });
    Scenario::new(4, changes.into()).check_all_crash_points().await;
}

#[tokio::test]
async fn a_change_of_addresses_parameters_and_archives_survives_a_crash_at_each_write() {
    let (addresses, _sockets) = reserve_addresses();
    let public_key = PrivateKey::generate().get_public_key();
    let changes = vec![
        SetArchive { public_key, address: addresses.client.clone() },
        SetAddresses { index: ValidatorIndex(3), addresses },
        SetBlockInterval { block_interval_ms: 70 },
        SetBatchQuota { batch_quota_bytes: 1 << 16 },
    ];
    Scenario::new(4, changes).check_all_crash_points().await;
}

/// The relay serves a proof without its block. Only the logs of validators 1 and 2 hold that block.
#[tokio::test]
async fn a_proved_block_commits_after_the_only_validator_that_committed_it_is_lost() {
    let mut cluster = Cluster::create(4, |_| {});
    let scenario = Scenario::new(4, vec![SetBlockInterval { block_interval_ms: 70 }]);
    let (_, proof) = scenario.crash_during_update(&mut cluster, vec![Write::Proof; 3]).await;
    let proof = proof.unwrap();
    for index in 1..4 {
        store_proof(&cluster, index, &proof);
        cluster.start_node(index, None);
    }
    let certificate = commit_transaction(&cluster.create_client(), cluster.sign_transfer(1)).await;
    assert_eq!(certificate.configurations[0].block.header, proof.block.header);
}

#[tokio::test]
async fn lost_proofs_are_fetched_from_peers() {
    let mut cluster = Cluster::start(4).await;
    let scenario = Scenario::from_rotations(4, 1);
    cluster.stop_node(0);
    cluster.commit_update(&cluster.create_client(), scenario.changes.clone()).await;
    scenario.start_with_new_key(&mut cluster, 0).await;
    // Without the proof, validator 3 still finds its key in the set, and validator 0 does not.
    for index in [3, 0] {
        cluster.wait_for_status(index, |status| status.configuration_number == 1).await;
        cluster.stop_node(index);
        fs::remove_file(get_proof_path(&cluster, index)).unwrap();
        wait_until(async || try_start_node(&mut cluster, index).is_ok()).await;
        wait_until(async || get_proof_path(&cluster, index).exists()).await;
    }
}

#[tokio::test]
async fn a_lost_proof_of_the_last_block_is_rebuilt_without_peers() {
    let mut cluster = Cluster::start(3).await;
    let scenario = Scenario::from_rotations(3, 1);
    cluster.commit_update(&cluster.create_client(), scenario.changes.clone()).await;
    for index in 1..3 {
        cluster.wait_for_status(index, |status| status.configuration_number == 1).await;
    }
    cluster.nodes.fill_with(|| None);
    for index in 1..3 {
        fs::remove_file(get_proof_path(&cluster, index)).unwrap();
        cluster.start_node(index, None);
    }
    scenario.start_with_new_key(&mut cluster, 0).await;
    cluster.commit_transfers(1).await;
}

#[tokio::test]
async fn a_validator_that_misses_the_votes_for_its_retirement_exits() {
    let mut cluster = Cluster::create(4, |_| {});
    let connection_count = Arc::new(Mutex::new(0));
    let counter = connection_count.clone();
    let drop_messages = drop_events(move |_, event| {
        *counter.lock() += i32::from(matches!(event, Event::PeerConnected(_)));
        *counter.lock() -= i32::from(matches!(event, Event::PeerDisconnected(_)));
        matches!(event, Event::Message { .. })
    });
    cluster.start_nodes(0..3).await;
    let client = cluster.create_client();
    cluster.start_node(3, Some(drop_messages));
    wait_until(async || *connection_count.lock() == 3).await;
    let public_key = PrivateKey::generate().get_public_key();
    cluster.commit_update(&client, vec![RotateKey { index: ValidatorIndex(3), public_key }]).await;
    let error = cluster.wait_for_failure(3).await;
    assert!(matches!(error, NodeError::KeyReplaced { .. }), "{error}");
}

/// Its peers refuse the retired key, and without `endpoints` it gets the proof only from the relay.
/// After a removal it also needs their retirement notices.
#[tokio::test]
async fn a_validator_that_is_down_during_its_retirement_exits() {
    let public_key = PrivateKey::generate().get_public_key();
    for (change, expected) in [
        (RotateKey { index: ValidatorIndex(3), public_key }, format!("another key, {public_key}")),
        (create_removal(3), "been removed".to_owned()),
    ] {
        let mut cluster = Cluster::start(4).await;
        cluster.stop_node(3);
        cluster.commit_update(&cluster.create_client(), vec![change]).await;
        // A restart ends the short period in which a peer keeps the retired key's link.
        for index in 0..3 {
            cluster.wait_for_status(index, |status| status.configuration_number == 1).await;
            wait_until(async || get_proof_path(&cluster, index).exists()).await;
        }
        commit_transaction(&cluster.create_client(), cluster.sign_transfer(1)).await;
        (0..3).for_each(|index| cluster.stop_node(index));
        cluster.start_nodes(0..3).await;

        cluster.start_node(3, None);
        let error = cluster.wait_for_failure(3).await.to_string();
        assert!(error.contains(&format!("configuration 1, validator 3 has {expected}")), "{error}");
    }
}

#[tokio::test]
async fn a_rotated_key_on_an_empty_directory_waits_for_its_endpoints() {
    let mut cluster = Cluster::start(4).await;
    let scenario = Scenario::from_rotations(4, 1);
    cluster.stop_node(0);
    cluster.commit_update(&cluster.create_client(), scenario.changes).await;
    cluster.replace_key(0, scenario.new_keys[0].clone());
    fs::remove_dir_all(&cluster.configs[0].data_directory).unwrap();
    cluster.configs[0].endpoints = cluster.list_running_endpoints()[..1].to_vec();
    cluster.stop_node(1);

    let config = cluster.configs[0].clone();
    let options = create_options(&cluster, 0);
    let start = tokio::task::spawn_blocking(move || Node::start(&config, options));
    let listener = cluster.client_listeners[1].try_clone().unwrap();
    // This fails the first attempt.
    drop(tokio::net::TcpListener::from_std(listener).unwrap().accept().await.unwrap());
    cluster.start_node(1, None);
    cluster.nodes[0] = Some(await_with_timeout(start).await.unwrap().unwrap());
    cluster.wait_for_status(0, |status| status.is_voting).await;
}

#[tokio::test]
async fn a_validator_that_missed_an_addition_accepts_its_key_in_peers() {
    let mut cluster = Cluster::start(4).await;
    cluster.stop_node(3);
    cluster.add_standbys(&cluster.create_client(), 4..5).await;
    let public_key = cluster.chain.validator_keys[4].get_public_key();
    let address = cluster.configs[4].peer_listen_address.to_string();
    cluster.configs[3].peers.push(dalton_node::PeerConfig { public_key, address });
    try_start_node(&mut cluster, 3).unwrap();
    cluster.wait_for_status(3, |status| status.configuration_number == 1).await;

    cluster.stop_node(3);
    let mistyped_key = PrivateKey::generate().get_public_key();
    cluster.configs[3].peers.last_mut().unwrap().public_key = mistyped_key;
    let error = try_start_node(&mut cluster, 3).unwrap_err().to_string();
    assert!(error.contains(&format!("peers lists {mistyped_key}")), "{error}");
}

/// Crashes before any write of the update's commit votes, which its parent's proof can hold too.
/// The validator's own commit vote still leaves.
fn crash_before_commit_votes() -> WrapValidator {
    let mut has_crashed = false;
    replace_actions(move |validator: &mut Validator| {
        std::iter::from_fn(|| validator.poll_action()).find(|action| {
            if let Action::Commit(block) = action {
                let BlockRecord { header, proof, .. } = &block.record;
                has_crashed |= proof.descendants.last().unwrap_or(header).ends_epoch;
            }
            !has_crashed || matches!(action, Action::Send { .. } | Action::Broadcast(_))
        })
    })
}

fn create_removal(index: u16) -> ConfigurationChange {
    let bond_recipient = testing::derive_key("account", 2).get_public_key();
    RemoveValidator { index: ValidatorIndex(index), bond_recipient }
}

/// Validators 1 to 3 are a quorum of the new set but not of the old one, and crash before they store
/// the proof. They stay down for longer than any timeout of validator 0, which has committed its removal.
async fn check_removed_validator_waits(is_restarted: bool) {
    const OUTAGE_DURATION: Duration = Duration::from_secs(6);
    let mut cluster = Cluster::create(5, |_| {});
    cluster.configs[0].operator_listen_address = Some("127.0.0.1:0".parse().unwrap());
    cluster.start_node(0, None);
    (1..4).for_each(|index| cluster.start_node(index, Some(crash_before_commit_votes())));
    cluster.commit_transfers(1).await;
    cluster.commit_update(&cluster.create_client(), vec![create_removal(0)]).await;
    cluster.nodes[1..].fill_with(|| None);
    // The removed validator's offer of the proof is lost in the crash too.
    (1..4).for_each(|index| drop(fs::remove_file(get_proof_path(&cluster, index))));
    if is_restarted {
        cluster.stop_node(0);
        cluster.start_node(0, None);
    }
    tokio::time::sleep(OUTAGE_DURATION).await;
    wait_until(async || fetch_path(&cluster, 0, "/ready").await.1.starts_with("not_a_member"))
        .await;

    (1..4).for_each(|index| cluster.start_node(index, None));
    let error = cluster.wait_for_failure(0).await;
    assert!(matches!(error, NodeError::Removed { .. }), "{error}");
    assert_eq!(cluster.commit_transfers(1).await[0].1.configurations.len(), 1);
}

#[tokio::test]
async fn a_removed_validator_runs_until_the_new_epoch_has_committed() {
    check_removed_validator_waits(false).await;
}

#[tokio::test]
async fn a_restarted_removed_validator_runs_until_the_new_epoch_has_committed() {
    check_removed_validator_waits(true).await;
}
