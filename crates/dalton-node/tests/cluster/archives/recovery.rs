//! Archives in a chain recovery.

mod random;

use dalton_node_recovery::{RecoveryError, propose_recovery};
use dalton_types::{CommitProof, CommittedBlock, Digest, Phase, ValidatorIndex, View};

use super::*;

const MAX_WINDOW_MS: u64 = 600_000;

/// Windows end at multiples of their length. Returns when the current one has over 30 s left.
async fn wait_for_lasting_window() {
    let remaining_ms = MAX_WINDOW_MS - get_unix_time_ms().0 % MAX_WINDOW_MS;
    if remaining_ms <= 30_000 {
        tokio::time::sleep(Duration::from_millis(remaining_ms + 2000)).await;
    }
}

impl Fixture {
    fn get_store(&self) -> dalton_archive::Store {
        self.archives[0].config.store.open_store(self.directory.path()).unwrap()
    }

    async fn start_with_archived_snapshot() -> Self {
        let mut fixture = Self::start(&["a"], 2000, false).await;
        fixture.start_archive(0);
        wait_until(async || {
            let archive = fixture.open_store(0).await;
            archive.find_snapshot(archive.get_end().last_height).await.unwrap().is_some()
        })
        .await;
        fixture
    }

    /// Commits a transfer that the archive node follows, and stops the validators. Returns the
    /// archive node's height.
    async fn lose_disks(&mut self, indexes: Range<usize>) -> Height {
        let height = self.cluster.commit_transfers(1).await[0].1.block.header.height;
        self.wait_for_archive(0, |status| status.followed_height >= height).await;
        self.cluster.stop_running_nodes();
        indexes.for_each(|index| self.cluster.delete_data_directory(index));
        self.client.get_archive_status(&self.get_address(0)).await.unwrap().followed_height
    }

    /// Leaves every validator stopped below the height that `get_height` reads from the archive node.
    /// Returns the archive node's followed height.
    async fn lose_latest_blocks(&mut self, get_height: fn(&ArchiveStatus) -> Height) -> Height {
        wait_for_lasting_window().await;
        self.start_archive(0);
        self.cluster.wait_for_status(0, |status| status.epoch.0 > 0).await;
        self.cluster.stop_node(0);
        let height = self.cluster.commit_transfers(1).await[0].1.block.header.height;
        self.wait_for_archive(0, |status| get_height(status) > height.add_blocks(2)).await;
        let followed_height = self.lose_disks(1..VALIDATOR_COUNT).await;

        let cluster = &mut self.cluster;
        (0..VALIDATOR_COUNT).for_each(|index| cluster.start_node(index, None));
        let height = cluster.wait_for_status(0, |_| true).await.committed_height;
        for index in 1..VALIDATOR_COUNT {
            cluster.wait_for_height(index, height).await;
        }
        cluster.stop_running_nodes();
        followed_height
    }

    async fn recover_without_archive(
        window_ms: u64,
        get_height: fn(&ArchiveStatus) -> Height,
    ) -> Self {
        let mut fixture = Self::start(&["a"], window_ms, false).await;
        fixture.lose_latest_blocks(get_height).await;
        let cluster = &mut fixture.cluster;
        cluster.approve_and_install(0..4, &cluster.propose_from_reports(0..4));
        cluster.start_nodes(0..VALIDATOR_COUNT).await;
        fixture
    }

    /// Stops every validator, and recovers the chain from the store alone. Returns the restored height.
    async fn recover_from_store(&mut self) -> Height {
        self.cluster.stop_running_nodes();
        let mut height = Height(0);
        for index in 0..VALIDATOR_COUNT {
            self.cluster.delete_data_directory(index);
            let config = &self.cluster.configs[index];
            height = restore_validator(config, self.get_store(), false).await.unwrap().last_height;
        }
        let (store, cluster) = (self.get_store(), &mut self.cluster);
        let mut evidence = cluster.export_reports(0..4);
        evidence.add_archive(cluster.chain.context.clone(), store).await.unwrap();
        let (proposal, _) = propose_recovery(&cluster.configs[0], evidence).unwrap();
        cluster.approve_and_install(0..4, &proposal);
        cluster.start_nodes(0..VALIDATOR_COUNT).await;
        height
    }

    async fn wait_for_discard_error(&mut self) {
        let node = self.archives[0].node.take().unwrap();
        let (sender, receiver) = tokio::sync::oneshot::channel();
        std::thread::spawn(move || sender.send(node.run_until_signal()));
        let error = await_with_timeout(receiver).await.unwrap().unwrap_err().to_string();
        assert!(error.contains("recovery has discarded it"), "{error}");
    }

    /// Asserts that the node reports discarded blocks, also after a restart, until they are removed.
    async fn assert_discarded_blocks_are_reported(&mut self) {
        let has_failure = |status: &ArchiveStatus| {
            status.failures.iter().any(|it| it.contains("has discarded certified blocks"))
        };
        self.wait_for_archive(0, has_failure).await;
        self.stop_archive(0);
        self.start_archive(0);
        self.wait_for_archive(0, has_failure).await;
        fs::remove_dir_all(self.get_path("a/discarded")).unwrap();
        self.wait_for_archive(0, |status| !has_failure(status)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_without_any_disk_keeps_the_blocks_of_the_open_window() {
    let mut fixture = Fixture::start_with_archived_snapshot().await;
    let height = fixture.lose_disks(0..VALIDATOR_COUNT).await;
    wait_until(async || {
        let config = &fixture.cluster.configs[0];
        let _ = fs::remove_dir_all(&config.data_directory);
        restore_validator(config, fixture.get_store(), false).await.unwrap().last_height >= height
    })
    .await;
    let (store, cluster) = (fixture.get_store(), &mut fixture.cluster);
    (0..VALIDATOR_COUNT).for_each(|index| cluster.start_node(index, None));
    for index in 0..VALIDATOR_COUNT {
        cluster.wait_for_height(index, height).await;
    }
    cluster.stop_running_nodes();
    let mut evidence = cluster.export_reports(0..4);
    evidence.add_archive(cluster.chain.context.clone(), store).await.unwrap();
    cluster.approve_and_install(0..4, &propose_recovery(&cluster.configs[0], evidence).unwrap().0);
    cluster.start_nodes(0..VALIDATOR_COUNT).await;
    fixture.wait_for_copies(1).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_proposal_never_discards_the_open_window_of_a_given_archive() {
    let mut fixture = Fixture::start(&["a"], MAX_WINDOW_MS, false).await;
    let height = fixture.lose_latest_blocks(|status| status.followed_height).await;
    let cluster = &fixture.cluster;
    wait_until(async || {
        let mut evidence = cluster.export_reports(0..4);
        evidence.add_archive(cluster.chain.context.clone(), fixture.get_store()).await.unwrap();
        match propose_recovery(&cluster.configs[0], evidence) {
            Ok((_, plan)) => plan.get_recovery_header().height > height,
            // The archive is too far ahead, so `archive restore` must come first.
            Err(RecoveryError::MissingCertifiedBlock { .. }) => true,
            Err(error) => panic!("{error}"),
        }
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_validator_with_a_rotated_key_is_restored_while_no_other_runs() {
    let mut fixture = Fixture::start_with_archived_snapshot().await;
    let (key, cluster) = (PrivateKey::generate(), &mut fixture.cluster);
    let (index, public_key) = (ValidatorIndex(3), key.get_public_key());
    cluster.stop_node(3);
    cluster.configurations.fetch_from_endpoints(cluster.list_running_endpoints()).await;
    let changes = vec![ConfigurationChange::RotateKey { index, public_key }];
    cluster.commit_update(&fixture.client, changes).await;
    cluster.replace_key(3, key);
    fixture.lose_disks(0..VALIDATOR_COUNT).await;
    restore_validator(&fixture.cluster.configs[3], fixture.get_store(), false).await.unwrap();
    fixture.cluster.start_node(3, None);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_node_follows_a_recovery_that_discards_blocks_of_its_open_window() {
    let fixture = Fixture::recover_without_archive(MAX_WINDOW_MS, |it| it.followed_height).await;
    let time_ms = fixture.cluster.commit_transfers(1).await[0].1.block.header.time_ms;
    fixture.wait_for_archive(0, |status| status.followed_time_ms >= time_ms).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_node_stops_if_a_recovery_has_discarded_its_stored_blocks() {
    let mut fixture = Fixture::recover_without_archive(2000, |it| it.stored_height).await;
    fixture.wait_for_discard_error().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_archive_node_reports_the_discarded_blocks_of_its_open_window() {
    let mut fixture =
        Fixture::recover_without_archive(MAX_WINDOW_MS, |it| it.followed_height).await;
    fixture.assert_discarded_blocks_are_reported().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restarted_archive_node_reports_the_discarded_blocks_of_its_tail() {
    let mut fixture = Fixture::start(&["a"], MAX_WINDOW_MS, false).await;
    fixture.lose_latest_blocks(|status| status.followed_height).await;
    fixture.stop_archive(0);
    let cluster = &mut fixture.cluster;
    cluster.approve_and_install(0..4, &cluster.propose_from_reports(0..4));
    cluster.start_nodes(0..VALIDATOR_COUNT).await;
    fixture.start_archive(0);
    fixture.assert_discarded_blocks_are_reported().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_keeps_the_blocks_of_a_stopped_archive_without_a_snapshot() {
    let mut fixture = Fixture::start(&["a"], MAX_WINDOW_MS, false).await;
    fixture.start_archive(0);
    let transfer = fixture.cluster.commit_transfers(1).await.remove(0);
    let height = transfer.1.block.header.height;
    fixture.wait_for_archive(0, |status| status.followed_height >= height).await;
    // The chain is not idle, so only the stop stores a tail.
    fixture.stop_archive(0);
    let _ = fs::remove_dir_all(fixture.get_path("a/snapshots"));
    assert!(fixture.recover_from_store().await >= height);
    fixture.assert_found(&transfer).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_node_follows_a_recovery_whose_block_is_in_a_committed_window() {
    let mut fixture = Fixture::start_with_archived_snapshot().await;
    fixture.stop_archive(0);
    let _ = fs::remove_dir_all(fixture.get_path("a/tails"));
    let recovery_height = fixture.recover_from_store().await.add_blocks(1);
    fixture.start_archive(0);
    fixture.wait_for_copies(1).await;
    let block = fixture.open_store(0).await.read_block(recovery_height).await.unwrap();
    assert!(block.record.time_votes.recovery.is_some());
    fixture.wait_for_archive(0, |status| status.failures.is_empty()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_node_stops_if_its_last_block_is_below_a_recovery_and_not_its_ancestor() {
    let mut fixture = Fixture::start(&["a"], 2000, false).await;
    fixture.start_archive(0);
    // The last stored block must be above the archive's registration, whose proof fixes its header.
    fixture.cluster.commit_transfers(1).await;
    fixture.wait_for_copies(1).await;
    fixture.stop_archive(0);
    let _ = fs::remove_dir_all(fixture.get_path("a/tails"));
    let height = fixture.recover_from_store().await;

    // Another store ends with another certified block of that height and time.
    let source = fixture.open_store(0).await;
    let mut blocks = Vec::new();
    for height in 1..=height.0 {
        blocks.push(source.read_block(Height(height)).await.unwrap());
    }
    let mut last = CommittedBlock::clone(&blocks.pop().unwrap());
    last.record.header.state_changes_hash = Digest::ZERO;
    let (chain, header) = (&fixture.cluster.chain, last.record.header.clone());
    let signers = (0..VALIDATOR_COUNT as u16).map(ValidatorIndex);
    let mut signing_chain = chain.clone();
    signing_chain.context =
        source.get_configurations().find_header_context(&header).unwrap().clone();
    let votes = signing_chain.sign_quorum(Phase::Commit, &header, View(1), signers).into();
    last.record.proof = CommitProof { descendants: Vec::new(), votes };
    let mut child = last.clone();
    let child_header = &mut child.record.header;
    (child_header.height, child_header.parent_hash) = (height.add_blocks(1), header.get_hash());
    child_header.time_ms = header.time_ms.add_ms(2000);
    blocks.extend([last.into(), child.into()]);
    fixture.archives[0].config.store = "b".to_owned().into();
    let store = fixture.archives[0].config.store.create_store(fixture.directory.path()).unwrap();
    let archive = dalton_archive::Archive::open_or_create(store, chain.context.clone(), 2000);
    let archive = archive.await.unwrap();
    archive.store_configurations(source.get_configurations().get_proofs()).await.unwrap();
    dalton_archive::testing::append_blocks(&archive, &blocks).await.unwrap();
    assert_eq!(archive.get_last_header(), header);

    fixture.start_archive(0);
    fixture.wait_for_discard_error().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_node_stops_if_a_recovery_has_discarded_its_configuration() {
    // The registration of the archive is the discarded change.
    let mut fixture = Fixture::start(&["a"], MAX_WINDOW_MS, false).await;
    fixture.start_archive(0);
    fixture.lose_disks(0..VALIDATOR_COUNT).await;
    let cluster = &mut fixture.cluster;
    cluster.approve_and_install(0..4, &cluster.propose_from_reports(0..4));
    cluster.start_nodes(0..VALIDATOR_COUNT).await;
    fixture.wait_for_discard_error().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_archive_node_stores_the_block_of_each_configuration_proof() {
    let mut fixture = Fixture::start(&["a"], MAX_WINDOW_MS, false).await;
    fixture.start_archive(0);
    let height = fixture.cluster.commit_transfers(1).await[0].1.block.header.height;
    fixture.wait_for_archive(0, |status| status.followed_height >= height).await;
    let archive = fixture.open_store(0).await;
    let update_height = archive.get_configurations().get_proofs()[0].block.header.height;
    // A stop or a stall would also store the tail.
    assert!(archive.read_tail().await.unwrap().get_last_header().height >= update_height);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_recovery_discards_an_unstored_update_only_if_the_restore_omits_its_proof() {
    let mut fixture = Fixture::start(&["a"], MAX_WINDOW_MS, false).await;
    fixture.start_archive(0);
    let height = fixture.cluster.commit_transfers(1).await[0].1.block.header.height;
    fixture.wait_for_archive(0, |status| status.followed_height >= height).await;
    fixture.stop_archive(0);
    let cluster = &fixture.cluster;
    cluster.configurations.fetch_from_endpoints(cluster.list_running_endpoints()).await;
    let indexes = vec![ValidatorIndex(1)];
    let changes = vec![ConfigurationChange::SetRecoveryLeaders { indexes }];
    cluster.commit_update(&fixture.client, changes).await;
    let chain = cluster.configurations.get_chain();
    fixture.open_store(0).await.store_configurations(chain.get_proofs()).await.unwrap();
    fixture.cluster.stop_running_nodes();

    let restore_from_store = async |index: usize, discards_unstored_updates| {
        fixture.cluster.delete_data_directory(index);
        let (config, store) = (&fixture.cluster.configs[index], fixture.get_store());
        let range = restore_validator(config, store, discards_unstored_updates).await.unwrap();
        assert_eq!(range.unstored_update_heights, [chain.get_proofs()[1].block.header.height]);
        range.last_height
    };
    restore_from_store(0, false).await;
    let result = propose_recovery(&fixture.cluster.configs[0], Default::default());
    assert!(matches!(result, Err(RecoveryError::MissingCertifiedBlock { .. })));
    let last_height = restore_from_store(0, true).await;
    for index in 1..3 {
        restore_from_store(index, true).await;
    }
    let proposal = fixture.cluster.propose_from_reports(0..3);
    assert_eq!(proposal.headers[0].height, last_height.add_blocks(1));
    fixture.cluster.approve_and_install(0..3, &proposal);
    fixture.cluster.start_nodes(0..3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_node_stores_no_configuration_proof_before_its_block() {
    let mut fixture = Fixture::start(&["a"], MAX_WINDOW_MS, false).await;
    let store = fixture.archives[0].config.store.create_store(fixture.directory.path()).unwrap();
    let context = fixture.cluster.chain.context.clone();
    dalton_archive::Archive::open_or_create(store, context, MAX_WINDOW_MS).await.unwrap();
    // A dangling link lists as empty, and fails every write.
    std::os::unix::fs::symlink("absent/tails", fixture.get_path("a/tails")).unwrap();
    let height = fixture.cluster.commit_transfers(1).await[0].1.block.header.height;
    fixture.start_archive(0);
    fixture
        .wait_for_archive(0, |status| {
            status.followed_height >= height
                || status.failures.iter().any(|it| it.contains("write blocks"))
        })
        .await;
    assert!(fixture.open_store(0).await.get_configurations().get_proofs().is_empty());

    fs::remove_file(fixture.get_path("a/tails")).unwrap();
    fixture.wait_for_archive(0, |status| status.followed_height >= height).await;
    assert_eq!(fixture.open_store(0).await.get_configurations().get_proofs().len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_archive_node_stores_its_unfinished_segment_while_the_chain_advances() {
    let mut fixture = Fixture::start(&["a"], MAX_WINDOW_MS, false).await;
    fixture.start_archive(0);
    // One stall of the chain, or the end of the window, would store one of them.
    for _ in 0..3 {
        let height = fixture.cluster.commit_transfers(1).await[0].1.block.header.height;
        wait_until(async || {
            let tail = fixture.open_store(0).await.read_tail().await.unwrap();
            tail.get_last_header().height >= height
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_archive_node_reports_failed_tail_uploads_until_one_succeeds() {
    let mut fixture = Fixture::start(&["a"], MAX_WINDOW_MS, false).await;
    fixture.start_archive(0);
    let height = fixture.cluster.commit_transfers(1).await[0].1.block.header.height;
    fixture.wait_for_archive(0, |status| status.followed_height >= height).await;
    // A dangling link fails every write. An upload can create the directory again before it.
    let path = fixture.get_path("a/tails");
    while std::os::unix::fs::symlink("absent/tails", &path).is_err() {
        let _ = fs::remove_dir_all(&path);
    }
    let has_failure = |failures: &[String]| failures.iter().any(|it| it.contains("open window"));
    fixture.wait_for_archive(0, |status| has_failure(&status.failures)).await;
    fs::remove_file(path).unwrap();
    fixture.wait_for_archive(0, |status| !has_failure(&status.failures)).await;
}

/// A kill leaves the store as it is at that moment.
#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the store lacks the followed block")]
async fn known_issue_a_killed_archive_node_has_stored_each_block_that_it_followed() {
    let mut fixture = Fixture::start(&["a"], MAX_WINDOW_MS, false).await;
    fixture.start_archive(0);
    // A stall of the chain makes the node store one of them.
    for _ in 0..10 {
        let height = fixture.cluster.commit_transfers(1).await[0].1.block.header.height;
        fixture.wait_for_archive(0, |status| status.followed_height >= height).await;
        let tail = fixture.open_store(0).await.read_tail().await.unwrap();
        assert!(tail.get_last_header().height >= height, "the store lacks the followed block");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "the lost key's reshare keeps the validator from being ready")]
async fn known_issue_validators_become_ready_after_an_unreported_loss_of_a_sealing_key() {
    // The ledger reveals the share of a validator that was slow during the key's generation.
    let mut fixture = loop {
        let mut fixture = Fixture::create(&[], MAX_WINDOW_MS, false).await;
        fixture.create_auction().await;
        let cluster = &mut fixture.cluster;
        cluster.stop_node(3);
        let height = cluster.commit_transfers(1).await[0].1.block.header.height;
        cluster.wait_for_height(0, height).await;
        cluster.stop_running_nodes();
        (2..4).for_each(|index| cluster.delete_data_directory(index));
        (0..3).for_each(|index| cluster.start_node(index, None));
        cluster.wait_for_height(2, height).await;
        cluster.stop_running_nodes();
        if !cluster.propose_from_reports(0..4).recovery.lost_sealing_keys.is_empty() {
            break fixture;
        }
    };
    let cluster = &mut fixture.cluster;
    cluster.approve_and_install(0..3, &cluster.propose_from_reports(0..3));
    cluster.start_nodes(0..VALIDATOR_COUNT).await;
    cluster.wait_for_status(3, |status| status.is_voting).await;
    let wait_until_ready = cluster.wait_for_status(0, |status| !status.is_rejoining);
    let result = tokio::time::timeout(Duration::from_secs(20), wait_until_ready).await;
    assert!(result.is_ok(), "the lost key's reshare keeps the validator from being ready");
}
