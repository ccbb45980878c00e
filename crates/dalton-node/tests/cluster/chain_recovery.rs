//! The rules of a chain recovery. `dalton/tests/cli/chain_recover.rs` runs the whole drill.

use std::fs;
use std::net::UdpSocket;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread::JoinHandle;
use std::time::Duration;

use dalton_client::{Outcome, files};
use dalton_consensus::Message;
use dalton_ledger::Ledger;
use dalton_node::{Node, NodeError, NodeOptions};
use dalton_node_recovery::*;
use dalton_types::*;
use dalton_validator::{Action, Event, PeerMessage, StateMachine};

use crate::harness::{
    Cluster, assert_same_position, commit_transaction, get_unix_time_ms, wait_until,
};
use crate::interception::{assert_log_is_kept, drop_events, replace_actions};
use crate::membership::create_restake;

/// The first epoch after a recovery in epoch 0.
const RECOVERED_EPOCH: Epoch = Epoch(1_000_000);

fn copy_file<File: RecoveryFile>(file: &File) -> File {
    decode(&encode(file)).unwrap()
}

#[track_caller]
fn assert_refused<T>(result: Result<T, RecoveryError>, expected_cause: &str) {
    let message = result.err().expect("the step is not refused").to_string();
    assert!(message.contains(expected_cause), "{message}");
}

impl Cluster {
    pub fn stop_running_nodes(&mut self) {
        self.nodes.iter_mut().filter_map(Option::take).for_each(|node| node.stop_node().unwrap());
    }

    pub fn delete_data_directory(&self, index: usize) {
        fs::remove_dir_all(&self.configs[index].data_directory).unwrap();
    }

    pub fn export_reports(&self, indexes: Range<usize>) -> RecoveryEvidence {
        let mut evidence = RecoveryEvidence::default();
        indexes.for_each(|index| {
            evidence.merge_evidence(export_report(&self.configs[index]).unwrap())
        });
        evidence
    }

    pub fn propose_from_reports(&self, indexes: Range<usize>) -> RecoveryProposal {
        propose_recovery(&self.configs[indexes.start], self.export_reports(indexes)).unwrap().0
    }

    pub fn approve_recovery(
        &self,
        index: usize,
        proposal: &RecoveryProposal,
    ) -> Result<RecoveryApproval, RecoveryError> {
        self.approve_in_round(index, proposal, 0)
    }

    fn approve_in_round(
        &self,
        index: usize,
        proposal: &RecoveryProposal,
        round: u32,
    ) -> Result<RecoveryApproval, RecoveryError> {
        CheckedRecovery::check_proposal(
            &self.configs[index],
            copy_file(proposal),
            Default::default(),
        )?
        .sign_approval(round)
    }

    pub fn install_proposal(
        &self,
        index: usize,
        proposal: &RecoveryProposal,
        approvals: &[RecoveryApproval],
    ) -> Result<InstalledRecovery, RecoveryError> {
        install_recovery(&self.configs[index], copy_file(proposal), approvals, None)
    }

    /// Each start blocks until the validators have exchanged the commit votes of their recovery.
    pub fn start_installed_nodes(&mut self, indexes: Range<usize>) {
        let starts = Vec::from_iter(indexes.map(|index| (index, self.spawn_start(index))));
        for (index, start) in starts {
            self.nodes[index] = Some(start.join().unwrap().unwrap());
        }
    }

    fn spawn_start(&self, index: usize) -> JoinHandle<Result<Node, NodeError>> {
        let options = NodeOptions {
            peer_socket: Some(self.peer_sockets[index].try_clone().unwrap()),
            client_listener: Some(self.client_listeners[index].try_clone().unwrap()),
            ..NodeOptions::default()
        };
        let config = self.configs[index].clone();
        std::thread::spawn(move || Node::start(&config, options))
    }

    /// A peer's proof can arrive before the start has returned, which then fails.
    pub async fn run_until_failure(&mut self, index: usize) -> NodeError {
        match self.spawn_start(index).join().unwrap() {
            Ok(node) => self.nodes[index] = Some(node),
            Err(error) => return error,
        }
        self.wait_for_failure(index).await
    }

    /// Passes the commit votes on without a network, and returns them.
    pub fn approve_and_install(
        &self,
        indexes: Range<usize>,
        proposal: &RecoveryProposal,
    ) -> Vec<RecoveryApproval> {
        let approvals =
            Vec::from_iter(indexes.clone().map(|it| self.approve_recovery(it, proposal).unwrap()));
        let install_at = |index| self.install_proposal(index, proposal, &approvals).unwrap();
        let commit_votes = Vec::from_iter(indexes.clone().map(|it| install_at(it).commit_votes));
        for index in indexes {
            let installed = self.install_proposal(index, proposal, &commit_votes).unwrap();
            assert!(installed.can_vote && installed.commit_votes.votes.is_empty());
        }
        commit_votes
    }

    fn assert_awaits_epoch(&mut self, index: usize) {
        self.start_node(
            index,
            Some(Box::new(|validator, _| {
                assert!(validator.is_awaiting_epoch());
                Box::new(validator)
            })),
        );
        self.stop_node(index);
    }

    /// Runs four validators until each has logged a prepare certificate for the block of
    /// `transaction`. They send no commit vote for it.
    async fn prepare_without_commit(&mut self, transaction: &Transaction) {
        let certified_count = Arc::new(AtomicUsize::new(0));
        for index in 0..4 {
            let (bytes, certified_count) = (encode(transaction), certified_count.clone());
            let (mut batch_ids, mut height, mut is_certified) = (Vec::new(), None, false);
            let wrap_validator = replace_actions(move |validator| {
                loop {
                    let action = validator.poll_action()?;
                    match &action {
                        Action::StoreBatch(batch)
                            if find_bytes(&batch.payload, &bytes).is_some() =>
                        {
                            batch_ids.push(batch.id)
                        }
                        Action::Persist { entry, batch_ids: Some(ids), .. }
                            if ids.iter().any(|id| batch_ids.contains(id)) =>
                        {
                            height = height.or(entry.voting_state.last_prepared.map(|it| it.height))
                        }
                        Action::Broadcast(PeerMessage::Consensus(Message::Vote(vote)))
                        | Action::Send {
                            message: PeerMessage::Consensus(Message::Vote(vote)),
                            ..
                        } if vote.phase == Phase::Commit
                            && height.is_some_and(|it| it <= vote.target.height) =>
                        {
                            certified_count.fetch_add((!is_certified).into(), Relaxed);
                            is_certified = true;
                            continue;
                        }
                        _ => {}
                    }
                    return Some(action);
                }
            });
            self.start_node(index, Some(wrap_validator));
        }
        let client = self.create_client();
        tokio::select! {
            outcome = client.submit(transaction.clone()) => panic!("{outcome:?}"),
            () = wait_until(async || certified_count.load(Relaxed) == 4) => {}
        }
        self.stop_running_nodes();
    }

    /// Runs the validators until each has prepared the block at `prepared_height`. They send no commit
    /// vote above `committed_height`. Returns the committed height of the last one.
    async fn prepare_blocks(
        &mut self,
        indexes: Range<usize>,
        committed_height: Height,
        prepared_height: Height,
    ) -> Height {
        let finished_count = Arc::new(AtomicUsize::new(0));
        for index in indexes.clone() {
            let (finished_count, mut is_finished) = (finished_count.clone(), false);
            let wrap_validator = replace_actions(move |validator| {
                loop {
                    let action = validator.poll_action()?;
                    match &action {
                        Action::Broadcast(PeerMessage::Consensus(Message::Vote(vote)))
                        | Action::Send {
                            message: PeerMessage::Consensus(Message::Vote(vote)),
                            ..
                        } if vote.phase == Phase::Commit
                            && vote.target.height > committed_height =>
                        {
                            if vote.target.height >= prepared_height && !is_finished {
                                is_finished = true;
                                finished_count.fetch_add(1, Relaxed);
                            }
                        }
                        _ => return Some(action),
                    }
                }
            });
            self.start_node(index, Some(wrap_validator));
        }
        wait_until(async || finished_count.load(Relaxed) == indexes.len()).await;
        let status = self.wait_for_status(indexes.end - 1, |_| true).await;
        self.stop_running_nodes();
        status.committed_height
    }

    /// Validator 3 commits block 1. The others then recover with prepared blocks from height 1 on,
    /// and run until a header names a snapshot.
    async fn recover_above_absent_validator(keeps_block: bool) -> Self {
        // After an early view change, every commit vote is for a later block.
        let mut cluster = loop {
            let mut cluster =
                Self::create(4, |genesis| genesis.parameters.snapshot_interval_blocks = 16);
            if cluster.prepare_blocks(0..4, Height(1), Height(4)).await == Height(1) {
                break cluster;
            }
        };
        if !keeps_block {
            for index in 0..3 {
                cluster.delete_data_directory(index);
                dalton_node::init_node(&cluster.configs[index]).unwrap();
            }
            cluster.prepare_blocks(0..3, Height(0), Height(4)).await;
        }
        cluster.approve_and_install(0..3, &cluster.propose_from_reports(0..3));
        cluster.start_nodes(0..3).await;
        cluster.wait_for_height(0, Height(SNAPSHOT_DISTANCE_BLOCKS + 40)).await;
        cluster
    }

    /// Only validator 3 keeps a committed update. The others install a recovery that discards it.
    async fn install_recovery_below_update() -> (Self, RecoveryProposal) {
        let mut cluster = Self::start(4).await;
        let change = ConfigurationChange::SetRecoveryLeaders { indexes: vec![ValidatorIndex(1)] };
        commit_transaction(&cluster.create_client(), cluster.sign_update(change)).await;
        cluster.wait_for_status(3, |status| status.epoch >= Epoch(1)).await;
        cluster.stop_running_nodes();
        (0..3).for_each(|index| cluster.delete_data_directory(index));
        let proposal = cluster.propose_from_reports(0..3);
        let approvals = [0, 1, 2].map(|index| cluster.approve_recovery(index, &proposal).unwrap());
        for index in 0..3 {
            cluster.install_proposal(index, &proposal, &approvals).unwrap();
        }
        (cluster, proposal)
    }

    /// Returns the proposal of release 0.5.0 for a chain without blocks.
    fn propose_with_rules_4(&self, indexes: Range<usize>) -> RecoveryProposal {
        let (proposal, context) = (self.propose_from_reports(indexes), &self.chain.context);
        let votes =
            BlockVotes { rules_version: RulesVersion::V4, ..proposal.recovery.clone().into() };
        let BlockHeader { height, parent_hash, time_ms, .. } = proposal.headers[0];
        let ledger = Ledger::from_genesis(context.clone(), &self.chain.genesis, None).unwrap();
        let input = BlockInput::from_votes(context, height, time_ms, &votes, &[]);
        let (output, _) = ledger.execute_block(&[], &input);
        let (body, time) =
            (BlockBody::new(Vec::new(), &output.results), (time_ms, votes.get_hash()));
        let header =
            BlockHeader::from_execution(context, (height, parent_hash), time, &body, &output);
        RecoveryProposal { headers: vec![header], ..proposal }
    }

    /// Destroys the data log from the first copy on. That copy's frame can also hold a committed
    /// block, and the certificate of an intact later one would forbid every recovery.
    fn damage_stored_copies(&self, index: usize, transaction: &Transaction) {
        let path = self.configs[index].data_directory.join("data/000000000000");
        let mut bytes = fs::read(&path).unwrap();
        let offset = find_bytes(&bytes, &encode(transaction)).unwrap();
        bytes[offset..].fill(0);
        fs::write(path, bytes).unwrap();
    }
}

fn find_bytes(bytes: &[u8], pattern: &[u8]) -> Option<usize> {
    bytes.windows(pattern.len()).position(|window| window == pattern)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prepared_block_commits_and_a_validator_that_took_no_part_follows() {
    let mut cluster = Cluster::create(4, |_| {});
    let transfer = cluster.sign_transfer(1);
    cluster.prepare_without_commit(&transfer).await;
    for index in 0..2 {
        fs::remove_dir_all(cluster.configs[index].data_directory.join("wal")).unwrap();
    }
    let proposal = cluster.propose_from_reports(0..3);
    assert_eq!(proposal.recovery.discarded_height, None);
    cluster.approve_and_install(0..3, &proposal);

    cluster.start_nodes(0..3).await;
    let certificate = commit_transaction(&cluster.create_client(), transfer).await;
    assert!(proposal.headers.contains(&certificate.block.header));
    cluster.start_node(3, Some(assert_log_is_kept()));
    cluster.stop_node(2);
    assert_eq!(cluster.commit_transfers(1).await[0].1.configurations.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prepared_block_that_ends_its_epoch_commits() {
    let mut cluster = Cluster::create(4, |_| {});
    let key = &cluster.chain.validator_keys[3];
    let body = TransactionBody {
        sender: key.get_public_key(),
        operation: Operation::Rejoin { incarnation: Nonce::ZERO },
        ..cluster.sign_transfer(1).get_body().clone()
    };
    cluster.prepare_without_commit(&Transaction::sign(key, body)).await;
    let proposal = cluster.propose_from_reports(0..3);
    let [.., parent, last] = &proposal.headers[..] else { panic!("no prepared block is kept") };
    assert_eq!((parent.ends_epoch, parent.epoch, last.epoch), (true, Epoch(0), Epoch(1)));
    cluster.approve_and_install(0..3, &proposal);
    cluster.start_nodes(1..4).await;
    assert!(cluster.commit_transfers(1).await[0].1.block.header.epoch > RECOVERED_EPOCH);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prepared_block_is_discarded_only_if_every_copy_is_damaged() {
    let mut cluster = Cluster::create(4, |_| {});
    let transfer = cluster.sign_transfer(1);
    cluster.prepare_without_commit(&transfer).await;
    (0..3).for_each(|index| cluster.damage_stored_copies(index, &transfer));
    let proposal = cluster.propose_from_reports(0..3);
    assert!(proposal.recovery.discarded_height.is_some());
    assert_refused(cluster.approve_recovery(3, &proposal), "differs from the recovery block");

    cluster.damage_stored_copies(3, &transfer);
    let proposal = cluster.propose_from_reports(0..4);
    assert!(proposal.recovery.discarded_height.is_some());
    cluster.approve_and_install(0..3, &proposal);
    cluster.start_nodes(0..4).await;
    let certificate = commit_transaction(&cluster.create_client(), transfer).await;
    assert!(certificate.block.header.height > proposal.headers.last().unwrap().height);
    cluster.wait_for_status(3, |status| status.is_voting && status.epoch > RECOVERED_EPOCH).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_certificate_beyond_the_surviving_data_prevents_a_recovery() {
    let mut cluster = Cluster::create(4, |_| {});
    cluster.start_nodes(0..3).await;
    let (_, certificate) = cluster.commit_transfers(1).await.remove(0);
    cluster.stop_running_nodes();
    (0..3).for_each(|index| cluster.delete_data_directory(index));
    let proposal = cluster.propose_from_reports(0..4);

    let path = cluster.directory.path().join("certificate.json");
    files::save_certificate(&path, &files::CertificateFile { certificate, transaction: None })
        .unwrap();
    let mut evidence = cluster.export_reports(0..4);
    evidence.add_certificate_file(&cluster.chain.context, &path).unwrap();
    let (config, expected_cause) = (&cluster.configs[3], "never discards a certified block");
    assert_refused(propose_recovery(config, copy_file(&evidence)), expected_cause);
    assert_refused(CheckedRecovery::check_proposal(config, proposal, evidence), expected_cause);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_halts_if_a_recovery_has_discarded_its_committed_blocks() {
    let mut cluster = Cluster::start(4).await;
    cluster.wait_for_height(3, Height(2)).await;
    cluster.stop_running_nodes();
    (0..3).for_each(|index| cluster.delete_data_directory(index));
    let proposal = cluster.propose_from_reports(0..3);
    let approvals = cluster.approve_and_install(0..3, &proposal);
    assert_refused(cluster.install_proposal(3, &proposal, &approvals), "discards it");
    cluster.start_nodes(0..3).await;
    let error = cluster.run_until_failure(3).await.to_string();
    assert!(error.contains("recovery has discarded it"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_halts_if_a_recovery_has_replaced_a_block_below_the_recovery_block() {
    let mut cluster = Cluster::recover_above_absent_validator(false).await;
    let expected_cause = "block 1 is committed here, but an approved chain recovery has discarded";
    let error = cluster.run_until_failure(3).await.to_string();
    assert!(error.contains(expected_cause), "{error}");

    // It needs no peer to remember that, and opens no client port.
    cluster.stop_running_nodes();
    let error = cluster.spawn_start(3).join().unwrap().err().unwrap().to_string();
    assert!(error.contains(expected_cause), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_whose_last_block_is_kept_follows_a_recovery() {
    let mut cluster = Cluster::recover_above_absent_validator(true).await;
    cluster.start_node(3, Some(assert_log_is_kept()));
    cluster.wait_for_height(3, Height(SNAPSHOT_DISTANCE_BLOCKS + 40)).await;
    cluster.stop_node(2);
    cluster.commit_transfers(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_quorum_of_distinct_valid_approvals_is_installed() {
    let cluster = Cluster::create(4, |_| {});
    assert_refused(propose_recovery(&cluster.configs[0], cluster.export_reports(0..2)), "needs 3");
    let mut forged_reports = cluster.export_reports(0..3);
    forged_reports.reports[0].0.reporter.has_log = false;
    assert_refused(propose_recovery(&cluster.configs[0], forged_reports), "not signed by its key");

    let [proposal, other_proposal] =
        [0..3, 0..4].map(|indexes| cluster.propose_from_reports(indexes));
    let [first, second] = [0, 1].map(|index| cluster.approve_recovery(index, &proposal).unwrap());
    let mut forged = second.clone();
    forged.votes[0].signer.validator = ValidatorIndex(2);
    for (third, expected_cause) in [
        (second.clone(), "a quorum needs 3"),
        (forged, "a quorum needs 3"),
        (cluster.approve_recovery(3, &other_proposal).unwrap(), "for another recovery"),
    ] {
        let approvals = [first.clone(), second.clone(), third];
        assert_refused(cluster.install_proposal(0, &proposal, &approvals), expected_cause);
    }
    assert_eq!(cluster.export_reports(0..1).reports[0].0.height, Height(0));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_approval_binds_the_key_on_any_data_directory() {
    let mut cluster = Cluster::create(4, |_| {});
    let proposal = cluster.propose_from_reports(0..3);
    cluster.assert_awaits_epoch(0);
    cluster.approve_recovery(3, &proposal).unwrap();
    cluster.assert_awaits_epoch(3);
    let other_proposal = cluster.propose_from_reports(0..4);
    assert_refused(cluster.approve_recovery(3, &other_proposal), "each key approves only one");

    // This equals a backup from before the approval.
    cluster.delete_data_directory(3);
    dalton_node::init_node(&cluster.configs[3]).unwrap();
    cluster.assert_awaits_epoch(3);
    assert_refused(cluster.approve_recovery(3, &other_proposal), "each key approves only one");
    cluster.approve_recovery(3, &proposal).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn evenly_split_approvals_are_repeated_in_a_later_round() {
    let mut cluster = Cluster::create(4, |_| {});
    cluster.prepare_without_commit(&cluster.sign_transfer(1)).await;
    let proposals = [0..3, 0..4].map(|indexes| cluster.propose_from_reports(indexes));
    let split = [0, 1, 2, 3].map(|it| cluster.approve_recovery(it, &proposals[it / 2]).unwrap());
    let proposal = &proposals[1];
    assert_refused(cluster.install_proposal(2, proposal, &split[2..]), "a quorum needs 3");
    assert_refused(cluster.approve_recovery(0, proposal), "with a later --round");
    assert_refused(cluster.approve_in_round(0, proposal, u32::MAX), "more than 16 after");

    let approvals = [0, 1, 2].map(|it| cluster.approve_in_round(it, proposal, 1).unwrap());
    let mixed = [approvals[0].clone(), approvals[1].clone(), split[3].clone()];
    assert_refused(cluster.install_proposal(0, proposal, &mixed), "another round");
    for index in 0..4 {
        assert!(cluster.install_proposal(index, proposal, &approvals).unwrap().can_vote);
    }
    cluster.start_installed_nodes(0..3);
    let (_, certificate) = cluster.commit_transfers(1).await.remove(0);
    let target = certificate.configurations[0].block.proof.votes.target;
    assert_eq!(target.view.get_recovery_round(), Some(1));

    // The others have ended their exchange, so this one fetches the proofs.
    cluster.start_node(3, Some(assert_log_is_kept()));
    cluster.stop_node(0);
    cluster.commit_transfers(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lock_yields_only_to_a_quorum_of_a_later_round() {
    let mut cluster = Cluster::create(4, |_| {});
    let [first, second] = [0..3, 0..4].map(|indexes| cluster.propose_from_reports(indexes));
    let approve_all = |indexes: Range<usize>, proposal, round| {
        Vec::from_iter(indexes.map(|it| cluster.approve_in_round(it, proposal, round).unwrap()))
    };
    // Only validator 0 gets a quorum of round 0, and only validator 1 one of round 1.
    let first_approvals = approve_all(0..3, &first, 0);
    cluster.install_proposal(0, &first, &first_approvals).unwrap();
    fs::remove_file(cluster.configs[0].data_directory.join("approved-recovery.toml")).unwrap();
    assert_refused(cluster.approve_in_round(0, &second, 1), "which may be committed");
    let second_approvals = approve_all(1..4, &second, 1);
    cluster.install_proposal(1, &second, &second_approvals).unwrap();
    for index in 1..3 {
        assert_refused(
            cluster.install_proposal(index, &first, &first_approvals),
            "vote in round 1",
        );
    }
    assert_refused(cluster.approve_in_round(1, &first, 2), "which may be committed");

    approve_all(0..1, &first, 2);
    for index in [0, 2] {
        let result = cluster.install_proposal(index, &second, &second_approvals);
        assert_eq!(result.is_ok(), index == 2);
    }
    let approvals = approve_all(0..3, &second, 3);
    for index in 0..3 {
        cluster.install_proposal(index, &second, &approvals).unwrap();
    }
    cluster.start_installed_nodes(0..3);
    let (_, certificate) = cluster.commit_transfers(1).await.remove(0);
    assert_eq!(Some(&certificate.configurations[0].block.header), second.headers.last());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_that_has_installed_an_abandoned_proposal_follows_the_committed_one() {
    let mut cluster = Cluster::create(4, |_| {});
    let [first, second] = [0..4, 0..3].map(|indexes| cluster.propose_from_reports(indexes));
    let approvals = [1, 2, 3].map(|index| cluster.approve_recovery(index, &first).unwrap());
    cluster.install_proposal(3, &first, &approvals).unwrap();
    let approvals = [0, 1, 2].map(|index| cluster.approve_in_round(index, &second, 1).unwrap());
    for index in 0..3 {
        cluster.install_proposal(index, &second, &approvals).unwrap();
    }
    cluster.start_installed_nodes(0..4);
    cluster.wait_for_status(3, |status| status.is_voting && status.epoch > RECOVERED_EPOCH).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_approval_record_yields_only_to_an_intact_copy_beside_the_key() {
    let mut cluster = Cluster::create(4, |_| {});
    let [first, second] = [0..3, 0..4].map(|indexes| cluster.propose_from_reports(indexes));
    let approvals = [0, 1, 2].map(|index| cluster.approve_recovery(index, &first).unwrap());
    for index in 0..3 {
        cluster.install_proposal(index, &first, &approvals).unwrap();
    }
    for index in [0, 3] {
        let path = cluster.configs[index].data_directory.join("approved-recovery.toml");
        fs::write(path, [0; 100]).unwrap();
    }
    assert_refused(cluster.approve_in_round(0, &second, 1), "which may be committed");
    // The key of validator 3 has no copy.
    assert_refused(cluster.approve_in_round(3, &second, 1), "approved-recovery.toml");
    cluster.start_installed_nodes(0..3);
    cluster.commit_transfers(1).await;
}

#[test]
fn an_approval_record_without_a_round_is_a_lock() {
    let cluster = Cluster::create(4, |_| {});
    let (first, second) = (cluster.propose_with_rules_4(0..3), cluster.propose_from_reports(0..4));
    let record = format!("epoch = 0\nheight = 1\nhash = \"{}\"\n", first.headers[0].get_hash());
    fs::write(cluster.configs[0].data_directory.join("approved-recovery.toml"), record).unwrap();
    assert_refused(cluster.approve_in_round(0, &second, 1), "which may be committed");
    cluster.approve_in_round(0, &first, 1).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proposal_of_the_previous_rules_version_commits() {
    let mut cluster = Cluster::create(4, |_| {});
    let proposal = cluster.propose_with_rules_4(0..4);
    let approvals = [0, 1, 2].map(|index| cluster.approve_in_round(index, &proposal, 1).unwrap());
    for index in 0..3 {
        cluster.install_proposal(index, &proposal, &approvals).unwrap();
    }
    cluster.start_installed_nodes(0..3);
    let (_, certificate) = cluster.commit_transfers(1).await.remove(0);
    assert_eq!(certificate.configurations[0].block.header, proposal.headers[0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_discarded_update_does_not_end_the_exchange_of_commit_votes() {
    let (mut cluster, proposal) = Cluster::install_recovery_below_update().await;
    cluster.start_node(3, None);
    let starts = [0, 1].map(|index| cluster.spawn_start(index));
    // Validator 3 answers their requests with the update's proof. No quorum has started yet.
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert!(starts.iter().all(|start| !start.is_finished()));
    cluster.stop_node(3);
    cluster.start_installed_nodes(2..3);
    for (index, start) in starts.into_iter().enumerate() {
        cluster.nodes[index] = Some(start.join().unwrap().unwrap());
    }
    let (_, certificate) = cluster.commit_transfers(1).await.remove(0);
    assert_eq!(certificate.configurations[0].block.header, proposal.headers[0]);
}

/// Validators 1 and 2 fetch the update that their recovery discards, and propose a recovery after it.
async fn propose_after_discarded_update(cluster: &mut Cluster) -> RecoveryProposal {
    cluster.start_node(3, None);
    let height = cluster.wait_for_status(3, |_| true).await.committed_height;
    for index in 1..3 {
        cluster.delete_data_directory(index);
        cluster.start_node(index, None);
        cluster.wait_for_height(index, height).await;
    }
    cluster.stop_running_nodes();
    let rival = cluster.propose_from_reports(1..4);
    assert!(rival.headers.last().unwrap().epoch > Epoch(0));
    rival
}

fn list_approval_records(config: &dalton_node::NodeConfig) -> Vec<PathBuf> {
    let directories = [config.key_file.parent().unwrap(), &config.data_directory];
    let entries = directories.into_iter().flat_map(|it| fs::read_dir(it).unwrap());
    let paths = entries.map(|entry| entry.unwrap().path());
    paths.filter(|path| path.to_str().unwrap().contains("approved-recovery")).collect()
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the key approves a rival")]
async fn known_issue_a_lock_of_release_0_5_0_outlasts_a_discarded_block_that_ends_its_epoch() {
    let (mut cluster, proposal) = Cluster::install_recovery_below_update().await;
    let record = format!("epoch = 0\nheight = 1\nhash = \"{}\"\n", proposal.headers[0].get_hash());
    for path in list_approval_records(&cluster.configs[1]) {
        fs::write(path, &record).unwrap();
    }
    let rival = propose_after_discarded_update(&mut cluster).await;
    assert!(cluster.approve_recovery(1, &rival).is_err(), "the key approves a rival");
}

#[test]
#[should_panic(expected = "the keys approve a rival")]
fn known_issue_keys_without_their_approval_records_approve_no_rival_of_a_committed_recovery() {
    let cluster = Cluster::create(4, |_| {});
    cluster.approve_and_install(0..3, &cluster.propose_from_reports(0..3));
    for index in 1..3 {
        for path in list_approval_records(&cluster.configs[index]) {
            fs::remove_file(path).unwrap();
        }
        cluster.delete_data_directory(index);
    }
    let rival = cluster.propose_from_reports(1..4);
    let is_refused = (1..4).any(|index| cluster.approve_recovery(index, &rival).is_err());
    assert!(is_refused, "the keys approve a rival");
}

/// A discarded block can have started epoch 1, and its votes then pass for those of the recovered chain.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the recovered chain reuses the next epoch")]
async fn known_issue_a_recovery_of_rules_version_4_skips_the_epochs_that_it_can_have_discarded() {
    let mut cluster = Cluster::create(4, |_| {});
    cluster.approve_and_install(0..4, &cluster.propose_with_rules_4(0..4));
    cluster.start_nodes(0..4).await;
    let epoch = cluster.wait_for_status(0, |status| status.epoch > Epoch(0)).await.epoch;
    assert!(epoch >= RECOVERED_EPOCH, "the recovered chain reuses the next epoch");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lock_outlasts_a_discarded_block_that_ends_its_epoch() {
    let (mut cluster, _) = Cluster::install_recovery_below_update().await;
    let rival = propose_after_discarded_update(&mut cluster).await;
    for (index, round) in [(1, 0), (2, 1)] {
        assert_refused(cluster.approve_in_round(index, &rival, round), "which may be committed");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_second_loss_needs_a_second_recovery() {
    let mut cluster = Cluster::create(4, |_| {});
    let proposal = cluster.propose_from_reports(0..4);
    let approvals = cluster.approve_and_install(0..4, &proposal);
    cluster.start_nodes(0..4).await;
    let (transfer, certificate) = cluster.commit_transfers(1).await.remove(0);
    cluster.stop_running_nodes();
    cluster.delete_data_directory(0);
    fs::remove_dir_all(cluster.configs[1].data_directory.join("wal")).unwrap();
    for index in 0..2 {
        cluster.export_reports(index..index + 1);
        assert!(!cluster.install_proposal(index, &proposal, &approvals).unwrap().can_vote);
        cluster.assert_awaits_epoch(index);
    }

    (0..4).for_each(|index| cluster.start_node(index, None));
    cluster.wait_for_height(0, certificate.block.header.height).await;
    cluster.stop_running_nodes();
    cluster.approve_and_install(0..4, &cluster.propose_from_reports(0..4));
    cluster.start_nodes(0..4).await;
    assert_eq!(cluster.commit_transfers(1).await[0].1.configurations.len(), 2);
    assert_same_position(
        &commit_transaction(&cluster.create_client(), transfer).await,
        &certificate,
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn empty_disks_sync_a_snapshot_from_a_single_survivor() {
    let mut cluster =
        Cluster::create(4, |genesis| genesis.parameters.snapshot_interval_blocks = 16);
    cluster.start_nodes(0..4).await;
    let (transfer, certificate) = cluster.commit_transfers(1).await.remove(0);
    cluster.wait_for_height(3, Height(SNAPSHOT_DISTANCE_BLOCKS + 40)).await;
    (0..3).for_each(|index| cluster.stop_node(index));
    let height = cluster.wait_for_status(3, |status| !status.is_available).await.committed_height;
    for index in 0..3 {
        cluster.delete_data_directory(index);
        cluster.start_node(index, None);
        cluster.wait_for_height(index, height).await;
    }
    cluster.stop_running_nodes();
    let proposal = cluster.propose_from_reports(0..4);
    assert_eq!(proposal.recovery.lost_sealing_keys.len(), 1);
    cluster.approve_and_install(0..3, &proposal);
    cluster.start_nodes(0..4).await;
    cluster.commit_transfers(1).await;
    assert_same_position(
        &commit_transaction(&cluster.create_client(), transfer).await,
        &certificate,
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_single_survivor_rebuilds_the_snapshot_that_its_last_block_names() {
    let mut cluster =
        Cluster::create(4, |genesis| genesis.parameters.snapshot_interval_blocks = 16);
    cluster.start_nodes(0..4).await;
    cluster.wait_for_height(3, Height(SNAPSHOT_DISTANCE_BLOCKS + 40)).await;
    (0..3).for_each(|index| cluster.stop_node(index));
    cluster.wait_for_status(3, |status| !status.is_available).await;
    cluster.stop_node(3);
    // As after `archive restore`, only an old snapshot and the one of the replay exist.
    let directory = cluster.configs[3].data_directory.join("snapshots");
    let mut paths = Vec::from_iter(fs::read_dir(directory).unwrap().map(|it| it.unwrap().path()));
    paths.sort();
    paths[1..].iter().for_each(|path| fs::remove_file(path).unwrap());
    cluster.start_node(3, None);
    let height = cluster.wait_for_status(3, |_| true).await.committed_height;
    cluster.delete_data_directory(0);
    // A restored validator has no blocks from height 1 either.
    let drop_blocks = drop_events(|_, event| {
        matches!(event, Event::Message { message: PeerMessage::Consensus(Message::Block(_)), .. })
    });
    cluster.start_node(0, Some(drop_blocks));
    cluster.wait_for_height(0, height.subtract_blocks(SNAPSHOT_DISTANCE_BLOCKS + 15)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_share_that_the_ledger_reveals_is_not_lost() {
    let mut cluster = Cluster::create(4, |_| {});
    let has_key = Arc::new(AtomicBool::new(false));
    let observed = has_key.clone();
    let observe_ledger = drop_events(move |validator, _| {
        observed.store(!validator.get_ledger().get_sealing_state().keys.is_empty(), Relaxed);
        false
    });
    cluster.start_node(0, Some(observe_ledger));
    cluster.start_nodes(1..3).await;
    wait_until(async || has_key.load(Relaxed)).await;
    cluster.stop_running_nodes();
    (2..4).for_each(|index| cluster.delete_data_directory(index));
    assert_eq!(cluster.propose_from_reports(0..4).recovery.lost_sealing_keys, []);
    // A log is no evidence of a share.
    fs::remove_file(cluster.configs[1].data_directory.join("sealing/secrets")).unwrap();
    assert_eq!(cluster.propose_from_reports(0..4).recovery.lost_sealing_keys.len(), 1);
}

impl Cluster {
    fn sign_update(&self, change: ConfigurationChange) -> Transaction {
        let configuration_hash = self.chain.context.configuration_hash;
        let update = ConfigurationUpdate { configuration_hash, changes: vec![change] };
        let approvals = self.chain.approve_update(&update, 0..4);
        let operation = Operation::UpdateConfiguration { update, approvals };
        self.chain.sign_operation(0, get_unix_time_ms().add_ms(MAX_EXPIRY_MS / 2), operation)
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_prepared_key_rotation_is_approved_with_both_keys() {
    let mut cluster = Cluster::create(4, |_| {});
    let (key, key_file) = (PrivateKey::generate(), cluster.directory.path().join("new-key"));
    files::save_private_key(&key_file, &key).unwrap();
    let (index, public_key) = (ValidatorIndex(2), key.get_public_key());
    let rotation = cluster.sign_update(ConfigurationChange::RotateKey { index, public_key });
    cluster.prepare_without_commit(&rotation).await;
    let proposal = cluster.propose_from_reports(0..3);
    let mut approvals =
        Vec::from_iter((0..3).map(|it| cluster.approve_recovery(it, &proposal).unwrap()));
    let config = &cluster.configs[2];
    assert_refused(cluster.install_proposal(2, &proposal, &approvals), "a quorum needs 3");
    approvals[2] = {
        let mut checked =
            CheckedRecovery::check_proposal(config, copy_file(&proposal), Default::default())
                .unwrap();
        assert_eq!(checked.find_missing_key(), Some(public_key));
        assert_refused(checked.add_new_key(&config.key_file), "no prepared block rotates");
        checked.add_new_key(&key_file).unwrap();
        checked.sign_approval(0).unwrap()
    };
    for index in 0..3 {
        let installed = cluster.install_proposal(index, &proposal, &approvals).unwrap();
        assert!(installed.can_vote);
        assert_eq!(installed.missing_key, (index == 2).then_some(public_key));
    }
    install_recovery(config, copy_file(&proposal), &approvals, Some(&key_file)).unwrap();
    let old_key_start = cluster.spawn_start(2);
    cluster.start_installed_nodes(0..2);
    let result = old_key_start.join().unwrap();
    assert!(matches!(result, Err(NodeError::KeyReplaced { .. })), "{:?}", result.err());
    cluster.configs[2].key_file = key_file;
    cluster.start_node(2, None);
    assert_eq!(cluster.commit_transfers(1).await[0].1.configurations.len(), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_checkpoint_beyond_the_surviving_data_prevents_a_recovery() {
    let mut cluster = Cluster::start(4).await;
    let change = ConfigurationChange::SetStake { index: ValidatorIndex(0), stake: Stake(2) };
    commit_transaction(&cluster.create_client(), cluster.sign_update(change)).await;
    let checkpoint = cluster.commit_transfers(1).await[0].1.configurations.to_vec();
    assert_eq!(checkpoint.len(), 1);
    cluster.stop_running_nodes();
    (0..4).for_each(|index| cluster.delete_data_directory(index));
    let path = cluster.directory.path().join("checkpoint.json");
    files::save_checkpoint(&path, &Genesis { checkpoint, ..cluster.chain.genesis.clone() })
        .unwrap();
    cluster.configs[3].genesis_file = path;

    let expected_cause = "never discards a certified block";
    let evidence = cluster.export_reports(0..4);
    assert_refused(propose_recovery(&cluster.configs[0], evidence), expected_cause);
    let proposal = cluster.propose_from_reports(0..3);
    assert_refused(cluster.approve_recovery(3, &proposal), expected_cause);
    let approvals = cluster.approve_and_install(0..3, &proposal);
    assert_refused(cluster.install_proposal(3, &proposal, &approvals), "discards it");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_start_between_two_exports_keeps_the_prepared_blocks() {
    let mut cluster = Cluster::create(4, |_| {});
    cluster.prepare_without_commit(&cluster.sign_transfer(1)).await;
    let expected_header = cluster.propose_from_reports(0..4).headers.pop();
    (0..4).for_each(|index| cluster.start_node(index, None));
    cluster.wait_for_status(3, |status| !status.is_voting).await;
    cluster.stop_running_nodes();
    assert_eq!(cluster.propose_from_reports(0..4).headers.pop(), expected_header);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_approver_is_told_to_install_and_not_to_export() {
    let mut cluster = Cluster::create(4, |_| {});
    let proposal = cluster.propose_from_reports(0..4);
    let approvals = cluster.approve_and_install(0..3, &proposal);
    (2..4).for_each(|index| cluster.start_node(index, None));
    cluster.wait_for_height(3, Height(1)).await;
    cluster.stop_running_nodes();
    assert_refused(cluster.approve_recovery(3, &proposal), "run `dalton chain recover install`");
    assert!(cluster.install_proposal(3, &proposal, &approvals).unwrap().can_vote);
}

#[test]
fn an_export_with_an_unknown_key_does_not_wait_for_stopped_validators() {
    let mut cluster = Cluster::create(4, |_| {});
    let address = cluster.configs[1].client_listen_address.to_string();
    cluster.configs[0].endpoints =
        vec![dalton_client::Endpoint { validator: ValidatorIndex(1), address }];
    cluster.replace_key(0, PrivateKey::generate());
    assert_refused(export_report(&cluster.configs[0]), "not a validator");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_halts_if_a_recovery_has_discarded_its_configuration() {
    let mut cluster = Cluster::start(4).await;
    let change = ConfigurationChange::SetStake { index: ValidatorIndex(0), stake: Stake(2) };
    commit_transaction(&cluster.create_client(), cluster.sign_update(change)).await;
    cluster.wait_for_status(3, |status| status.epoch == Epoch(1)).await;
    cluster.stop_running_nodes();
    (0..3).for_each(|index| cluster.delete_data_directory(index));
    cluster.approve_and_install(0..3, &cluster.propose_from_reports(0..3));
    cluster.start_nodes(0..3).await;
    let error = cluster.run_until_failure(3).await.to_string();
    assert!(error.contains("recovery has discarded it"), "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn votes_of_a_discarded_epoch_do_not_stop_the_recovered_chain() {
    let mut cluster = Cluster::start(4).await;
    let change = ConfigurationChange::SetStake { index: ValidatorIndex(0), stake: Stake(2) };
    commit_transaction(&cluster.create_client(), cluster.sign_update(change)).await;
    let status = cluster.wait_for_status(3, |status| status.epoch == Epoch(1)).await;
    cluster.wait_for_height(3, status.committed_height.add_blocks(100)).await;
    cluster.stop_running_nodes();
    (0..3).for_each(|index| cluster.delete_data_directory(index));
    cluster.approve_and_install(0..3, &cluster.propose_from_reports(0..3));
    // Validator 3 holds a vote of epoch 1 of at least one of these two.
    [3, 0, 1].into_iter().for_each(|index| cluster.start_node(index, None));
    cluster.wait_for_failure(3).await;
    cluster.stop_running_nodes();
    let reports = cluster.export_reports(0..2).reports;
    let keeps_logs = reports.iter().all(|(report, _)| report.reporter.has_log);
    assert!(keeps_logs, "votes of the discarded epoch stop the recovered chain");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_proofs_of_a_discarded_branch_do_not_extend_the_recovered_chain() {
    let mut cluster = Cluster::start(4).await;
    let client = cluster.create_client();
    // Like an update of the archives, each leaves the validators and the parameters as they are.
    for _ in 0..2 {
        let change = ConfigurationChange::SetRecoveryLeaders { indexes: Vec::new() };
        cluster.commit_update(&client, vec![change]).await;
    }
    cluster.wait_for_status(3, |status| status.configuration_number == 2).await;
    cluster.stop_running_nodes();
    (0..3).for_each(|index| cluster.delete_data_directory(index));
    cluster.approve_and_install(0..3, &cluster.propose_from_reports(0..3));
    cluster.start_nodes(0..3).await;
    let (_, certificate) = cluster.commit_transfers(1).await.remove(0);
    let mut chain = ConfigurationChain::new(cluster.chain.context.clone());
    chain.append_proofs(&certificate.configurations).unwrap();
    assert!(chain.append_proofs(cluster.configurations.get_chain().get_proofs()).is_err());

    let error = cluster.run_until_failure(3).await.to_string();
    assert!(error.contains("recovery has discarded it"), "{error}");
    cluster.commit_transfers(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn validators_that_have_all_lost_their_logs_stay_in_one_view() {
    let mut cluster = Cluster::create(4, |_| {});
    for index in 0..4 {
        cluster.delete_data_directory(index);
        cluster.start_node(index, None);
    }
    cluster.wait_for_status(0, |status| status.view > View(0)).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    let view = cluster.wait_for_status(0, |_| true).await.view;
    assert!(view < View(10), "{view}");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the discarded branch commits")]
async fn known_issue_the_keys_of_a_discarded_update_commit_nothing() {
    let mut cluster = Cluster::start(4).await;
    let client = cluster.create_client();
    cluster.add_standbys(&client, 4..5).await;
    cluster.commit_update(&client, vec![create_restake(4, 100)]).await;
    cluster.wait_for_status(4, |status| status.configuration_number == 2).await;
    cluster.stop_running_nodes();
    (0..4).for_each(|index| cluster.delete_data_directory(index));
    cluster.approve_and_install(0..4, &cluster.propose_from_reports(0..4));
    cluster.start_node(4, None);
    let (client, transfer) = (cluster.create_client(), cluster.sign_transfer(1));
    let outcome = client.submit(transfer).await;
    assert!(!matches!(outcome, Ok(Outcome::Committed(_))), "the discarded branch commits");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the recovered chain accepts the discarded block")]
async fn known_issue_a_checkpoint_refutes_each_block_that_a_recovery_has_discarded() {
    let cluster = Cluster::recover_above_absent_validator(false).await;
    let chain = cluster.create_client().get_current_configurations().await.unwrap();
    let (report, _) = cluster.export_reports(3..4).reports.remove(0);
    let result = chain.check_consistency(&[], &report.last_block.unwrap().header);
    assert!(result.is_err(), "the recovered chain accepts the discarded block");
}

impl Cluster {
    /// All four install a recovery, and all but the last start.
    async fn start_without_last_installer() -> Self {
        let mut cluster = Self::create(4, |_| {});
        let proposal = cluster.propose_from_reports(0..4);
        let approvals = [0, 1, 2].map(|index| cluster.approve_recovery(index, &proposal).unwrap());
        for index in 0..4 {
            cluster.install_proposal(index, &proposal, &approvals).unwrap();
        }
        cluster.start_installed_nodes(0..3);
        cluster.commit_transfers(1).await;
        cluster.configurations.fetch_from_endpoints(cluster.list_running_endpoints()).await;
        cluster
    }

    async fn assert_last_installer_votes(&mut self) {
        let start = self.spawn_start(3);
        wait_until(async || start.is_finished()).await;
        self.nodes[3] = Some(start.join().unwrap().unwrap());
        self.stop_node(0);
        self.commit_transfers(1).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_installer_follows_the_rotation_of_every_other_key() {
    let mut cluster = Cluster::start_without_last_installer().await;
    for index in 0..3 {
        let key = PrivateKey::generate();
        let (validator, public_key) = (ValidatorIndex(index as u16), key.get_public_key());
        let change = ConfigurationChange::RotateKey { index: validator, public_key };
        cluster.commit_update(&cluster.create_client(), vec![change]).await;
        cluster.wait_for_failure(index).await;
        cluster.replace_key(index, key);
        cluster.start_nodes(index..index + 1).await;
    }
    cluster.assert_last_installer_votes().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_late_installer_learns_the_addresses_of_its_peers_from_its_endpoints() {
    let mut cluster = Cluster::start_without_last_installer().await;
    let create_change = |(index, config): (u16, &dalton_node::NodeConfig)| {
        let [peer, client] =
            [config.peer_listen_address, config.client_listen_address].map(|it| it.to_string());
        let addresses = ValidatorAddresses { peer, client };
        ConfigurationChange::SetAddresses { index: ValidatorIndex(index), addresses }
    };
    let changes = (0..3).zip(&cluster.configs).map(create_change).collect();
    cluster.commit_update(&cluster.create_client(), changes).await;
    // No peer dials it, and it knows only their previous addresses.
    let unused_socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    let _previous_socket =
        std::mem::replace(&mut cluster.peer_sockets[3], UdpSocket::bind("127.0.0.1:0").unwrap());
    cluster.configs[3].endpoints = cluster.list_running_endpoints();
    for peer in &mut cluster.configs[3].peers {
        peer.address = unused_socket.local_addr().unwrap().to_string();
    }
    cluster.assert_last_installer_votes().await;
}

impl Cluster {
    /// Validators 0 to 2 install a recovery with a prepared rotation of validator 2. Returns the
    /// proposal, their commit votes and the new key's file.
    async fn install_prepared_rotation(
        &mut self,
    ) -> (RecoveryProposal, [RecoveryApproval; 3], PathBuf) {
        let (key, key_file) = (PrivateKey::generate(), self.directory.path().join("new-key"));
        files::save_private_key(&key_file, &key).unwrap();
        let (index, public_key) = (ValidatorIndex(2), key.get_public_key());
        let rotation = self.sign_update(ConfigurationChange::RotateKey { index, public_key });
        self.prepare_without_commit(&rotation).await;
        let proposal = self.propose_from_reports(0..3);
        let find_new_key = |index| (index == 2).then_some(key_file.as_path());
        let approvals = [0, 1, 2].map(|index| {
            let (config, proposal) = (&self.configs[index], copy_file(&proposal));
            let mut checked =
                CheckedRecovery::check_proposal(config, proposal, Default::default()).unwrap();
            find_new_key(index).inspect(|path| checked.add_new_key(path).unwrap());
            checked.sign_approval(0).unwrap()
        });
        let commit_votes = [0, 1, 2].map(|index| {
            let (config, proposal) = (&self.configs[index], copy_file(&proposal));
            install_recovery(config, proposal, &approvals, find_new_key(index))
                .unwrap()
                .commit_votes
        });
        (proposal, commit_votes, key_file)
    }

    async fn join_starts(&mut self, starts: [JoinHandle<Result<Node, NodeError>>; 2]) {
        wait_until(async || starts.iter().all(JoinHandle::is_finished)).await;
        for (index, start) in starts.into_iter().enumerate() {
            self.nodes[index] = Some(start.join().unwrap().unwrap());
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn waiting_validators_follow_the_only_finished_one_to_its_rotated_key() {
    let mut cluster = Cluster::create(4, |_| {});
    let (proposal, commit_votes, key_file) = cluster.install_prepared_rotation().await;
    cluster.install_proposal(2, &proposal, &commit_votes).unwrap();
    cluster.configs[2].key_file = key_file;
    cluster.start_node(2, None);
    cluster.join_starts([0, 1].map(|index| cluster.spawn_start(index))).await;
    cluster.commit_transfers(1).await;
}

/// Returns a genesis file with the proof of the rotation that `proposal` holds as a prepared block.
fn save_rotation_checkpoint(
    cluster: &Cluster,
    proposal: &RecoveryProposal,
    key_file: &std::path::Path,
) -> PathBuf {
    let (chain, header) = (&cluster.chain, proposal.headers[proposal.headers.len() - 2].clone());
    let mut configuration = Configuration { number: 1, ..chain.context.get_configuration() };
    configuration.validators[2].as_mut().unwrap().public_key =
        files::load_private_key(key_file).unwrap().get_public_key();
    let votes = chain.sign_quorum(Phase::Commit, &header, View(1), (0..4).map(ValidatorIndex));
    let proof = CommitProof { descendants: Vec::new(), votes: votes.into() };
    let checkpoint =
        vec![ConfigurationProof { block: CertifiedHeader { header, proof }, configuration }];
    let path = cluster.directory.path().join("checkpoint.json");
    files::save_checkpoint(&path, &Genesis { checkpoint, ..chain.genesis.clone() }).unwrap();
    path
}

#[tokio::test(flavor = "multi_thread")]
async fn waiting_validators_link_to_the_new_key_of_one_that_has_learned_of_its_rotation() {
    let mut cluster = Cluster::create(4, |_| {});
    let (proposal, _, key_file) = cluster.install_prepared_rotation().await;
    cluster.configs[2].genesis_file = save_rotation_checkpoint(&cluster, &proposal, &key_file);
    cluster.configs[2].key_file = key_file;
    let new_key_start = cluster.spawn_start(2);
    cluster.join_starts([0, 1].map(|index| cluster.spawn_start(index))).await;
    cluster.nodes[2] = Some(new_key_start.join().unwrap().unwrap());
    cluster.commit_transfers(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn waiting_validators_keep_the_old_key_of_a_rotation_that_only_an_absent_one_has_committed() {
    let mut cluster = Cluster::create(4, |_| {});
    let (proposal, _, key_file) = cluster.install_prepared_rotation().await;
    cluster.configs[3].genesis_file = save_rotation_checkpoint(&cluster, &proposal, &key_file);
    cluster.start_node(3, None);
    let starts = [0, 1].map(|index| cluster.spawn_start(index));
    // Validator 3 answers their requests with the rotation's proof.
    tokio::time::sleep(Duration::from_secs(3)).await;

    let old_key_start = cluster.spawn_start(2);
    wait_until(async || old_key_start.is_finished()).await;
    let result = old_key_start.join().unwrap();
    assert!(matches!(result, Err(NodeError::KeyReplaced { .. })), "{:?}", result.err());
    cluster.configs[2].key_file = key_file;
    let new_key_start = cluster.spawn_start(2);
    cluster.join_starts(starts).await;
    cluster.nodes[2] = Some(new_key_start.join().unwrap().unwrap());
    cluster.commit_transfers(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_kept_block_whose_votes_are_for_a_discarded_child_permits_the_next_recovery() {
    let mut cluster = Cluster::create(4, |_| {});
    let transfer = cluster.sign_transfer(1);
    cluster.prepare_without_commit(&transfer).await;
    cluster.approve_and_install(0..4, &cluster.propose_from_reports(0..4));
    cluster.start_nodes(0..4).await;
    let mut certificate = commit_transaction(&cluster.create_client(), transfer).await;
    cluster.stop_running_nodes();

    let block = Arc::make_mut(&mut certificate.block);
    let (height, parent_hash) = (block.header.height.add_blocks(1), block.header.get_hash());
    let time_ms = block.header.time_ms.add_ms(50);
    let child = BlockHeader { height, parent_hash, time_ms, ..block.header.clone() };
    let signers = (0..4).map(ValidatorIndex);
    let votes = cluster.chain.sign_quorum(Phase::Commit, &child, View(1), signers).into();
    block.proof = CommitProof { descendants: vec![child], votes };
    let path = cluster.directory.path().join("certificate.json");
    files::save_certificate(&path, &files::CertificateFile { certificate, transaction: None })
        .unwrap();
    let mut evidence = cluster.export_reports(0..4);
    evidence.add_certificate_file(&cluster.chain.context, &path).unwrap();
    propose_recovery(&cluster.configs[0], evidence).unwrap();
}
