//! Stopped nodes, shared and unreachable stores, and damage.

use super::*;

#[tokio::test]
async fn damage_lowers_the_confirmation_until_another_archive_supplies_the_blocks() {
    let mut fixture = Fixture::start(&["a", "b"], 2000, true).await;
    (0..2).for_each(|index| fixture.start_archive(index));
    fixture.wait_for_pruning().await;
    fixture.stop_archive(1);
    fixture.list_old_objects("a/segments").iter().for_each(|path| fs::remove_file(path).unwrap());

    // The lookup meets the damage, and must not take it for absence.
    let (id, height) =
        (fixture.old_transfers[0].0.get_id(), fixture.old_transfers[0].1.block.header.height);
    let client = fixture.create_client(Duration::from_secs(1));
    wait_until(async || {
        let result = client.get_transaction(id).await;
        assert!(matches!(result, Err(LookupError::TimedOut { .. })), "{result:?}");
        fixture.get_archived_height(2).await < height
    })
    .await;
    fixture.start_archive(1);
    fixture.wait_for_archive(0, |status| status.repaired_window_count == 1).await;

    // The scrub finds what no lookup meets.
    fixture.stop_archive(1);
    fixture.archives[1].config.scrub_period_seconds = 1;
    let index_path = &fixture.list_old_objects("b/indexes")[0];
    let mut bytes = fs::read(index_path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(index_path, bytes).unwrap();
    fixture.start_archive(1);
    fixture.wait_for_archive(1, |status| status.repaired_window_count == 1).await;

    // A lost store is filled again from the other archive, which alone then holds the history.
    fixture.stop_archive(0);
    fs::remove_dir_all(fixture.get_path("a")).unwrap();
    fixture.start_archive(0);
    fixture.wait_for_copies(2).await;
    fixture.stop_archive(1);
    fixture.assert_found(&fixture.old_transfers[0]).await;
}

#[tokio::test]
async fn pruning_waits_for_an_unreachable_store() {
    let mut fixture = Fixture::start(&["a", "b"], 2000, true).await;
    fixture.start_archive(0);
    // A file with the name of the segments' directory makes every upload fail.
    fs::create_dir(fixture.get_path("b")).unwrap();
    fs::write(fixture.get_path("b/segments"), []).unwrap();
    fixture.start_archive(1);
    let has_failed = |status: &ArchiveStatus| status.failures.concat().contains("write blocks");
    fixture.wait_for_archive(1, has_failed).await;
    fixture.wait_for_copies(1).await;
    fixture.assert_nothing_is_pruned().await;
    fs::remove_file(fixture.get_path("b/segments")).unwrap();
    fixture.wait_for_pruning().await;
    fixture.stop_archive(0);
    fixture.assert_found(&fixture.old_transfers[0]).await;
}

#[tokio::test]
async fn two_writers_that_keep_stopping_lose_nothing() {
    let mut fixture = Fixture::start(&["a", "a"], 100, false).await;
    (0..2).for_each(|index| fixture.start_archive(index));
    let load = Load::start(&fixture.cluster);
    for round in 0..12 {
        let (index, tip) = (round % 2, fixture.get_tip().await);
        fixture.wait_for_archive(index, |status| status.followed_height > tip).await;
        fixture.stop_archive(index);
        fixture.start_archive(index);
    }
    let transfers = load.stop().await;
    fixture.wait_for_copies(1).await;
    assert_eq!(fixture.get_archived_height(2).await, Height(0));

    (0..2).for_each(|index| fixture.stop_archive(index));
    let archive = fixture.open_store(0).await;
    for number in archive.list_all_windows() {
        archive.verify_window(number, Default::default()).await.unwrap();
    }
    for (transfer, _) in transfers {
        let lookup = archive.find_transaction(transfer.get_id()).await.unwrap();
        assert!(matches!(lookup, dalton_archive::TransactionLookup::Found { .. }), "{lookup:?}");
    }
}

#[tokio::test]
async fn the_confirmation_is_raised_only_after_the_last_of_consecutive_damaged_windows() {
    let mut fixture = Fixture::start(&["a"], 100, false).await;
    fixture.start_archive(0);
    fixture.wait_for_copies(1).await;
    fixture.stop_archive(0);
    let last_height = fixture.open_store(0).await.get_end().last_height;
    fs::remove_dir_all(fixture.get_path("a/segments")).unwrap();

    // The scrub starts at the first window, and reads the next one 10 minutes later.
    fixture.start_archive(0);
    let is_raised = |status: &ArchiveStatus| {
        status.repaired_window_count > 0 && status.verified_height >= last_height
    };
    fixture.wait_for_archive(0, is_raised).await;
    let archive = fixture.open_store(0).await;
    for height in 1..=last_height.0 {
        archive.read_block(Height(height)).await.unwrap();
    }
}

#[tokio::test]
async fn two_nodes_that_each_initialized_one_store_are_not_two_copies() {
    let mut fixture = Fixture::start(&["a", "a"], 500, false).await;
    (0..VALIDATOR_COUNT).for_each(|index| fixture.cluster.stop_node(index));
    // The outcome of two concurrent conditional writes that both succeed, or of an emptied bucket.
    fixture.start_archive(0);
    let store = dalton_archive::StoreLocation::from("other".to_owned());
    let store = store.create_store(fixture.directory.path()).unwrap();
    let context = fixture.cluster.chain.context.clone();
    dalton_archive::Archive::open_or_create(store, context, 500).await.unwrap();
    fs::rename(fixture.get_path("other/root"), fixture.get_path("a/root")).unwrap();
    fixture.start_archive(1);
    fixture.cluster.start_nodes(0..VALIDATOR_COUNT).await;
    let is_decided = |status: &ArchiveStatus| {
        status.confirmed_height > Height(0) || status.failures.concat().contains("has the id")
    };
    for index in 0..2 {
        fixture.wait_for_archive(index, is_decided).await;
    }
    fixture.wait_for_copies(1).await;
    assert_eq!(fixture.get_archived_height(2).await, Height(0));
}

#[tokio::test]
async fn the_scrub_repairs_a_missing_or_damaged_snapshot_from_another_archive() {
    let mut fixture = Fixture::start(&["a", "b"], 500, false).await;
    fixture.archives[0].config.scrub_period_seconds = 1;
    (0..2).for_each(|index| fixture.start_archive(index));
    let mut heights = Vec::new();
    wait_until(async || {
        let all_heights = Height(0)..=Height(u64::MAX);
        let copies = fixture.open_store(1).await.list_snapshots(all_heights.clone()).await.unwrap();
        heights = fixture.open_store(0).await.list_snapshots(all_heights).await.unwrap();
        heights.retain(|height| copies.contains(height));
        heights.len() >= 2
    })
    .await;
    let get_path =
        |height: Height| fixture.get_path(&format!("a/snapshots/000000000/{:012}", height.0));
    let paths = [get_path(heights[0]), get_path(heights[1])];
    fs::remove_file(&paths[0]).unwrap();
    fs::write(&paths[1], "damaged").unwrap();
    let archive = fixture.open_store(0).await;
    for height in &heights[..2] {
        wait_until(async || archive.read_snapshot(*height).await.is_ok()).await;
    }
}

#[tokio::test]
async fn validators_below_the_free_space_limit_register_archives_and_prune() {
    let mut fixture = Fixture::create(&["a", "b"], 2000, true).await;
    for index in 0..VALIDATOR_COUNT {
        fixture.cluster.stop_node(index);
        fixture.cluster.configs[index].limits.min_free_disk_mib = u32::MAX;
    }
    (0..VALIDATOR_COUNT).for_each(|index| fixture.cluster.start_node(index, None));
    for index in 0..VALIDATOR_COUNT {
        fixture.cluster.wait_for_status(index, |status| status.is_current).await;
    }
    fixture.register_archives().await;
    (0..2).for_each(|index| fixture.start_archive(index));
    fixture.wait_for_pruning().await;

    // Neither operation lets an account use the reserved space.
    let chain = &fixture.cluster.chain;
    let configuration_hash =
        fixture.client.get_known_configurations().get_latest().configuration_hash;
    let public_key = fixture.archives[0].key.get_public_key();
    let changes = vec![ConfigurationChange::RemoveArchive { public_key }];
    let update = ConfigurationUpdate { configuration_hash, changes };
    let approvals = chain.approve_update(&update, 0..1);
    let mut connection = fixture.cluster.open_connection(0).await;
    for operation in [
        Operation::ConfirmArchive { store_id: dalton_types::StoreId([0; 16]), height: Height(1) },
        Operation::UpdateConfiguration { update, approvals },
    ] {
        let transaction = chain.sign_operation(0, get_unix_time_ms().add_ms(60_000), operation);
        let result = connection.submit_transaction(&transaction).await;
        assert_eq!(result, Err(dalton_types::Refusal::Unavailable));
    }
}

#[tokio::test]
async fn a_store_without_a_snapshot_gets_the_current_one() {
    let mut fixture = Fixture::start(&["a"], 2000, false).await;
    fixture.archives[0].config.snapshot_interval_blocks = u32::MAX;
    fixture.start_archive(0);
    for index in 0..2 {
        let move_snapshots = async || {
            let archive = fixture.open_store(0).await;
            let height = archive.find_stored_snapshot(fixture.get_tip().await).await.unwrap();
            let moved_path = fixture.get_path(&format!("snapshots-{index}"));
            height.is_some() && fs::rename(fixture.get_path("a/snapshots"), moved_path).is_ok()
        };
        wait_until(move_snapshots).await;
    }
}

#[tokio::test]
async fn the_doctor_finds_the_validators_by_the_proofs_in_the_store() {
    let mut fixture = Fixture::start(&["a"], 2000, false).await;
    fixture.start_archive(0);
    let cluster = &mut fixture.cluster;
    let create_change = |(index, config): (u16, &dalton_node::NodeConfig)| {
        let [peer, client] =
            [config.peer_listen_address, config.client_listen_address].map(|it| it.to_string());
        let addresses = dalton_types::ValidatorAddresses { peer, client };
        ConfigurationChange::SetAddresses { index: dalton_types::ValidatorIndex(index), addresses }
    };
    let changes = (0..).zip(&cluster.configs).map(create_change).collect();
    cluster.configurations.fetch_from_endpoints(cluster.list_running_endpoints()).await;
    cluster.commit_update(&fixture.client, changes).await;
    fixture.wait_for_copies(1).await;

    let mut config = fixture.archives[0].config.clone();
    let old_address = fixture.get_spare_address(0).to_string();
    config.endpoints.iter_mut().for_each(|endpoint| endpoint.address = old_address.clone());
    wait_until(async || {
        let findings = dalton_node_archive::diagnose_archive(&config, None).await.unwrap();
        findings[0].severity == dalton_node::Severity::Ok
    })
    .await;
}

#[tokio::test]
async fn the_data_check_accepts_a_missing_store_only_before_the_first_start() {
    let fixture = Fixture::create(&["a"], 500, false).await;
    let check_data =
        async || dalton_node_archive::check_archive_data(&fixture.archives[0].config).await;
    assert_eq!(check_data().await.unwrap().height, Height(0));
    assert!(!fixture.get_path("a").exists());
    std::fs::create_dir(fixture.get_path("a")).unwrap();
    assert_eq!(check_data().await.unwrap().height, Height(0));
    std::fs::write(fixture.get_path("progress-0"), "").unwrap();
    check_data().await.unwrap_err();
    std::fs::remove_dir(fixture.get_path("a")).unwrap();
    check_data().await.unwrap_err();
}
