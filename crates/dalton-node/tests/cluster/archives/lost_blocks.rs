//! Objects that every store has lost after the validators have pruned.

use super::*;
use crate::operations::{fetch_path, parse_metric};

impl Fixture {
    /// Starts the archives of the stores `a` and `b`, and waits until the old blocks are pruned.
    async fn start_pruned() -> Self {
        let mut fixture = Self::start(&["a", "b"], 2000, true).await;
        (0..2).for_each(|index| fixture.start_archive(index));
        fixture.wait_for_pruning().await;
        fixture
    }

    pub async fn wait_for_loss_report(&self, index: usize) {
        self.wait_for_archive(index, |status| status.failures.concat().contains("are lost")).await;
    }

    /// Asserts that validators prune the blocks that they hold now, and that archives serve those.
    async fn assert_pruning_continues(&mut self) {
        let status = self.cluster.wait_for_status(0, |_| true).await;
        self.cluster.wait_for_height(0, status.committed_height.add_blocks(3)).await;
        // A running node would keep its estimate of the cluster time across the step.
        (0..2).for_each(|index| self.stop_archive(index));
        self.advance_clocks().await;
        (0..2).for_each(|index| self.start_archive(index));
        self.wait_for_pruning_of(0..VALIDATOR_COUNT, status.committed_height).await;
        for index in 0..2 {
            self.wait_for_loss_report(index).await;
            let archive = self.open_store(index).await;
            for height in status.history_start.0..=status.committed_height.0 {
                archive.read_block(Height(height)).await.unwrap();
            }
            let lookup = archive.find_transaction(self.old_transfers[0].0.get_id()).await;
            assert!(lookup.unwrap_err().is_damage());
        }
    }

    /// Atomically removes a directory of a store.
    fn remove_directory(&self, store: &str, prefix: &str) {
        let removed_path = self.get_path(&format!("removed-{store}-{prefix}"));
        fs::rename(self.get_path(store).join(prefix), removed_path).unwrap();
    }
}

#[tokio::test]
async fn pointers_and_indexes_are_rebuilt_from_the_segments() {
    let mut fixture = Fixture::start_pruned().await;
    fixture.stop_archive(1);
    fixture.remove_directory("a", "heights");
    fixture.remove_directory("a", "indexes");
    fixture.wait_for_archive(0, |status| status.repaired_window_count > 0).await;
    fixture.wait_for_copies(1).await;
    fixture.assert_statement(&fixture.client).await;
}

#[tokio::test]
async fn a_lost_window_stops_neither_repairs_nor_pruning() {
    let mut fixture = Fixture::start_pruned().await;
    let archive = fixture.open_store(0).await;
    let (number, height) = (archive.list_all_windows().end - 1, archive.get_end().last_height);
    let mut paths = fixture.list_window_objects("a/segments", number);
    paths.extend(["a/segments", "b/segments"].map(|name| fixture.list_old_objects(name)).concat());
    paths.iter().rev().for_each(|path| fs::remove_file(path).unwrap());
    wait_until(async || archive.read_block(height).await.is_ok()).await;
    for index in 0..2 {
        fixture.wait_for_loss_report(index).await;
    }
    fixture.assert_pruning_continues().await;
}

#[tokio::test]
async fn new_stores_take_the_blocks_that_remain_after_the_loss_of_all_stores() {
    let mut fixture = Fixture::start_pruned().await;
    for (index, store) in ["c", "d"].into_iter().enumerate() {
        fixture.stop_archive(index);
        fixture.archives[index].config.store = store.to_owned().into();
    }
    (0..2).for_each(|index| fixture.start_archive(index));
    for index in 0..2 {
        fixture.wait_for_loss_report(index).await;
    }
    fixture.assert_pruning_continues().await;

    // The loss ends when a copy is found.
    fixture.stop_archive(1);
    fixture.archives[1].config.store = "b".to_owned().into();
    fixture.start_archive(1);
    fixture.wait_for_archive(0, |status| !status.failures.concat().contains("are lost")).await;
    fixture.stop_archive(1);
    fixture.assert_found(&fixture.old_transfers[0]).await;
}

#[tokio::test]
async fn a_validator_that_no_archive_reaches_keeps_blocks_that_no_check_covers() {
    // With 200 ms, the old blocks are not in the newest 720 windows.
    let mut fixture = Fixture::start(&["a", "b"], 200, true).await;
    let restart_validator = async |fixture: &mut Fixture, retained_history_seconds| {
        fixture.cluster.stop_node(3);
        fixture.cluster.configs[3].pruning.retained_history_seconds = retained_history_seconds;
        fixture.cluster.start_nodes(3..4).await;
    };
    restart_validator(&mut fixture, 86_400).await;
    fixture.cluster.wait_for_height(0, fixture.get_tip().await.add_blocks(20)).await;
    let status = fixture.cluster.wait_for_status(0, |_| true).await;
    let later_height = status.committed_height.add_blocks(20);
    fixture.cluster.wait_for_height(0, later_height.add_blocks(3)).await;
    fixture.advance_clocks().await;
    for index in 0..2 {
        fixture.archives[index].config.endpoints.truncate(3);
        fixture.start_archive(index);
    }
    fixture.wait_for_pruning_of(0..3, later_height).await;
    (0..2).for_each(|index| fixture.stop_archive(index));
    for name in ["a/segments", "b/segments"] {
        let paths = fixture.list_window_objects(name, status.committed_time_ms.0 / 200);
        paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    }
    (0..2).for_each(|index| fixture.start_archive(index));
    fixture.wait_for_copies(2).await;

    fixture.cluster.configs[3].operator_listen_address = Some("127.0.0.1:0".parse().unwrap());
    restart_validator(&mut fixture, RETAINED_HISTORY_SECONDS).await;
    let height = fixture.get_tip().await.add_blocks(2 * PRUNING_INTERVAL_BLOCKS);
    let last = fixture.cluster.wait_for_status(3, |last| last.committed_height >= height).await;
    assert!(last.history_start <= status.committed_height, "the last copy is pruned");
    // Its peers relay its prunable range, so it does prune the intact blocks before that one.
    fixture.wait_for_pruning_of(3..4, fixture.get_old_height()).await;
    let last = fixture.cluster.wait_for_status(3, |_| true).await;
    assert!(last.history_start <= status.committed_height, "the last copy is pruned");

    // Once the confirmations have passed the loss, the lag must include the blocks that it keeps.
    let min_kept_block_count = (later_height.0 - status.committed_height.0 + 1) as f64;
    wait_until(async || {
        let (_, text) = fetch_path(&fixture.cluster, 3, "/metrics").await;
        let [lag_blocks, committed_height, archived_height] =
            ["dalton_archive_lag_blocks", "dalton_committed_height", "dalton_archived_height"]
                .map(|name| parse_metric(&text, name).unwrap());
        archived_height > later_height.0 as f64
            && lag_blocks >= committed_height - archived_height + min_kept_block_count
    })
    .await;
}

#[tokio::test]
async fn a_repeated_deletion_by_age_is_repaired_each_time() {
    // With 200 ms, the blocks before the step of the clocks are not in the newest 720 windows.
    let mut fixture = Fixture::start(&["a", "b"], 200, false).await;
    fixture.cluster.wait_for_height(0, Height(80)).await;
    fixture.advance_clocks().await;
    (0..2).for_each(|index| fixture.start_archive(index));
    fixture.wait_for_pruning_of(0..VALIDATOR_COUNT, Height(70)).await;
    let mut paths = list_files(&fixture.get_path("a/indexes"));
    paths.sort();
    for oldest_paths in paths.chunks(4).take(2) {
        fixture.wait_for_copies(2).await;
        fixture.stop_archive(0);
        oldest_paths.iter().for_each(|path| fs::remove_file(path).unwrap());
        fixture.start_archive(0);
        wait_until(async || oldest_paths.iter().all(|path| path.exists())).await;
    }
}

#[tokio::test]
async fn running_nodes_store_the_rest_of_a_lost_window_after_all_stores_are_emptied() {
    let mut fixture = Fixture::start(&["a", "b"], 2000, false).await;
    fixture.cluster.wait_for_height(0, Height(60)).await;
    fixture.advance_clocks().await;
    (0..2).for_each(|index| fixture.start_archive(index));
    fixture.wait_for_pruning_of(0..VALIDATOR_COUNT, Height(50)).await;
    // On a busy host the transfer that must be lost is in a later block.
    fixture.wait_for_pruning().await;
    for (store, empty_store) in [("a", "c"), ("b", "d")] {
        fs::create_dir(fixture.get_path(empty_store)).unwrap();
        fixture.exchange_stores(store, empty_store);
    }
    for index in 0..2 {
        fixture.wait_for_loss_report(index).await;
        let height = fixture.cluster.wait_for_status(0, |_| true).await.history_start;
        let archive = fixture.open_store(index).await;
        wait_until(async || archive.read_block(height).await.is_ok()).await;
    }
    fixture.assert_pruning_continues().await;
}

/// Removes a pruned window from the stores `a` and `b`, and waits for a lower confirmation.
async fn remove_old_window(fixture: &Fixture) {
    let paths = ["a/segments", "b/segments"].map(|name| fixture.list_old_objects(name));
    paths.concat().iter().for_each(|path| fs::remove_file(path).unwrap());
    wait_until(async || fixture.get_archived_height(2).await < fixture.get_old_height()).await;
}

#[tokio::test]
async fn an_archive_that_never_ran_does_not_block_pruning_after_a_lost_window() {
    let mut fixture = Fixture::start(&["a", "b", "silent"], 2000, true).await;
    (0..2).for_each(|index| fixture.start_archive(index));
    fixture.wait_for_pruning().await;
    remove_old_window(&fixture).await;
    wait_until(async || fixture.get_archived_height(1).await < fixture.get_old_height()).await;
    let recovery = tokio::time::timeout(LOSS_TIMEOUT, fixture.wait_for_copies(2)).await;
    recovery.expect("the archived height stays below the lost window");
    for index in 0..2 {
        fixture.wait_for_loss_report(index).await;
    }
}

#[tokio::test]
async fn a_stopped_archive_only_delays_a_loss_and_repairs_it_when_it_returns() {
    let mut fixture = Fixture::start(&["a", "b", "c"], 2000, true).await;
    (0..3).for_each(|index| fixture.start_archive(index));
    fixture.wait_for_copies(3).await;
    fixture.wait_for_pruning().await;
    fixture.stop_archive(2);
    let archives = fixture.client.list_archives().await.unwrap();
    let public_key = fixture.archives[2].key.get_public_key();
    let entry = archives.iter().find(|entry| entry.public_key == public_key).unwrap();
    remove_old_window(&fixture).await;
    // A confirmation expires 60 s after its check, so this is 110 s after the last one.
    let end_ms = entry.confirmation.unwrap().expiry_ms.add_ms(50_000);
    loop {
        let status = fixture.client.get_archive_status(&fixture.get_address(0)).await;
        if get_unix_time_ms() >= end_ms {
            break;
        }
        assert!(!status.is_ok_and(|status| status.failures.concat().contains("are lost")));
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    for index in 0..2 {
        fixture.wait_for_loss_report(index).await;
    }
    fixture.wait_for_copies(2).await;

    // Neither the follower nor the auditor of a new store waits for that archive again.
    fixture.stop_archive(1);
    fixture.archives[1].config.store = "d".to_owned().into();
    fixture.start_archive(1);
    fixture.wait_for_archive(1, |status| status.stored_height > fixture.get_old_height()).await;
    fixture.wait_for_loss_report(1).await;

    fixture.start_archive(2);
    fixture.wait_for_archive(0, |status| !status.failures.concat().contains("are lost")).await;
    (1..3).for_each(|index| fixture.stop_archive(index));
    fixture.assert_found(&fixture.old_transfers[0]).await;
}
