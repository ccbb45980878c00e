//! A confirmation permits pruning only while it is recent, and only after a check of the store.

use std::os::unix::fs::symlink;

use super::*;

impl Fixture {
    /// A dangling link in place of their directory fails the uploads of repairs, but no listing.
    pub fn block_repairs(&self, store: &str) {
        let path = self.get_path(store).join("repaired-segments");
        let _ = fs::remove_dir_all(&path);
        symlink("missing", path).unwrap();
    }

    fn allow_repairs(&self, store: &str) {
        fs::remove_file(self.get_path(store).join("repaired-segments")).unwrap();
    }

    /// Atomically exchanges two store directories, as a mount does.
    pub fn exchange_stores(&self, left: &str, right: &str) {
        use rustix::fs::{CWD, RenameFlags, renameat_with};
        renameat_with(CWD, self.get_path(left), CWD, self.get_path(right), RenameFlags::EXCHANGE)
            .unwrap();
    }

    async fn wait_for_confirmation_below(&self, index: usize, height: Height) {
        self.wait_for_archive(index, |status| {
            status.confirmed_height < height && status.failures.concat().contains("or repair")
        })
        .await;
    }

    fn get_first_old_height(&self) -> Height {
        self.old_transfers[0].1.block.header.height
    }
}

#[tokio::test]
async fn stores_that_are_emptied_under_running_nodes_are_filled_again_before_pruning() {
    let mut fixture = Fixture::start(&["a", "b"], 2000, true).await;
    fixture.start_archive(0);
    fixture.wait_for_copies(1).await;
    fs::create_dir(fixture.get_path("empty")).unwrap();
    fixture.block_repairs("empty");
    fixture.exchange_stores("a", "empty");
    fixture.wait_for_confirmation_below(0, Height(1)).await;
    fixture.start_archive(1);
    fixture.wait_for_copies(1).await;
    fixture.assert_nothing_is_pruned().await;

    fixture.allow_repairs("a");
    fixture.wait_for_pruning().await;
    fixture.stop_archive(1);
    fixture.assert_found(&fixture.old_transfers[0]).await;
}

#[tokio::test]
async fn deleted_overwritten_and_rolled_back_objects_lower_the_confirmation_without_a_lookup() {
    let mut fixture = Fixture::start(&["a", "b", "c", "d"], 200, false).await;
    (0..4).for_each(|index| fixture.start_archive(index));
    fixture.wait_for_copies(4).await;
    fixture.stop_archive(3);
    for path in list_files(&fixture.get_path("d")) {
        let copy =
            fixture.get_path("backup").join(path.strip_prefix(fixture.get_path("d")).unwrap());
        fs::create_dir_all(copy.parent().unwrap()).unwrap();
        fs::copy(path, copy).unwrap();
    }
    let height_after_backup = fixture.open_store(3).await.get_end().last_height.add_blocks(1);
    fixture.start_archive(3);
    fixture.wait_for_archive(3, |status| status.confirmed_height >= height_after_backup).await;

    ["a", "b", "c", "backup"].into_iter().for_each(|store| fixture.block_repairs(store));
    fs::remove_file(&fixture.list_old_objects("a/segments")[0]).unwrap();
    fs::remove_file(&fixture.list_old_objects("b/indexes")[0]).unwrap();
    let path = &fixture.list_old_objects("c/segments")[0];
    fs::write(path, vec![0; fs::read(path).unwrap().len()]).unwrap();
    fixture.exchange_stores("d", "backup");
    for index in 0..3 {
        fixture.wait_for_confirmation_below(index, fixture.get_first_old_height()).await;
    }
    fixture.wait_for_confirmation_below(3, height_after_backup).await;

    ["a", "b", "c", "d"].into_iter().for_each(|store| fixture.allow_repairs(store));
    fixture.wait_for_copies(4).await;
    for index in 0..4 {
        fixture.stop_archive(index);
        let archive = fixture.open_store(index).await;
        for number in archive.list_all_windows() {
            archive.verify_window(number, Default::default()).await.unwrap();
        }
    }
}

#[tokio::test]
async fn a_store_that_is_replaced_by_another_archive_is_not_confirmed() {
    let mut fixture = Fixture::start(&["a", "b"], 200, false).await;
    (0..2).for_each(|index| fixture.start_archive(index));
    fixture.wait_for_copies(2).await;
    // Without new blocks, no write of the root overlaps the exchange.
    (0..VALIDATOR_COUNT).for_each(|index| fixture.cluster.stop_node(index));
    fixture.stop_archive(0);
    fixture.start_archive(0);
    symlink("b", fixture.get_path("link")).unwrap();
    fixture.exchange_stores("a", "link");
    fixture.cluster.start_nodes(0..VALIDATOR_COUNT).await;
    fixture.wait_for_archive(0, |status| status.failures.concat().contains("has the id")).await;
    wait_until(async || fixture.get_archived_height(2).await == Height(0)).await;
}

#[tokio::test]
async fn stopped_nodes_permit_no_pruning_and_check_their_stores_when_they_start() {
    let mut fixture = Fixture::start(&["a", "b"], 500, false).await;
    (0..2).for_each(|index| fixture.start_archive(index));
    fixture.wait_for_copies(2).await;
    (0..2).for_each(|index| fixture.stop_archive(index));
    fixture.advance_clocks().await;
    // A validator keeps the blocks after its oldest snapshot.
    fixture.cluster.wait_for_height(0, fixture.get_tip().await.add_blocks(4 * 64)).await;
    fixture.assert_nothing_is_pruned().await;

    fixture.block_repairs("a");
    fs::remove_file(&fixture.list_old_objects("a/segments")[0]).unwrap();
    (0..2).for_each(|index| fixture.start_archive(index));
    fixture
        .wait_for_archive(0, |status| {
            assert!(status.verified_height < fixture.get_first_old_height());
            status.failures.concat().contains("repair")
        })
        .await;
    fixture.allow_repairs("a");
    fixture.wait_for_pruning().await;
}

/// Returns a confirmed segment of the stopped archive 0. The scrub does not reach it during a test.
async fn stop_archive_after_confirmation(fixture: &mut Fixture) -> PathBuf {
    fixture.cluster.wait_for_height(0, Height(60)).await;
    fixture.start_archive(0);
    fixture.wait_for_copies(1).await;
    fixture.wait_for_copies(1).await;
    fixture.stop_archive(0);
    let mut paths = list_files(&fixture.get_path("a/segments"));
    paths.sort();
    paths.swap_remove(8)
}

#[tokio::test]
async fn a_segment_that_is_replaced_while_the_node_is_stopped_is_not_confirmed() {
    let mut fixture = Fixture::start(&["a"], 200, false).await;
    let path = stop_archive_after_confirmation(&mut fixture).await;
    let last_height = fixture.open_store(0).await.get_end().last_height;
    fs::write(&path, vec![0; fs::read(&path).unwrap().len()]).unwrap();
    fixture.block_repairs("a");
    fixture.start_archive(0);
    fixture
        .wait_for_archive(0, |status| {
            assert!(status.verified_height < last_height);
            status.failures.concat().contains("repair")
        })
        .await;
    fixture.allow_repairs("a");
    fixture.wait_for_archive(0, |status| status.repaired_window_count == 1).await;
}

#[tokio::test]
async fn a_truncated_height_pointer_is_repaired_without_a_lookup() {
    let mut fixture = Fixture::start(&["a"], 500, false).await;
    fixture.start_archive(0);
    fixture.wait_for_copies(1).await;
    let path = fixture.get_path("a/heights/000000000/000000000000");
    let expected = fs::read(&path).unwrap();
    fs::write(&path, []).unwrap();
    wait_until(async || fs::read(&path).unwrap() == expected).await;
}

#[tokio::test]
async fn a_read_error_of_a_lookup_is_reported_until_it_ends() {
    let mut fixture = Fixture::start(&["a"], 500, false).await;
    fixture.start_archive(0);
    fixture.wait_for_copies(1).await;
    let archive = fixture.open_store(0).await;
    let (path, backup_path) =
        (&fixture.list_old_objects("a/segments")[0], fixture.get_path("backup"));
    fs::copy(path, &backup_path).unwrap();
    // A link to itself fails each read with ELOOP.
    symlink(path, fixture.get_path("link")).unwrap();
    fs::rename(fixture.get_path("link"), path).unwrap();

    let height = fixture.get_first_old_height();
    assert!(!archive.read_block(height).await.unwrap_err().is_damage());
    archive.get_store().retry_failed_reads(drop).await.unwrap_err();
    let address = fixture.archives[0].listener.local_addr().unwrap();
    let mut connection =
        fixture.cluster.connect_to(address, dalton_client::protocol::ARCHIVE_INDEX).await;
    connection.send_query(Query::Block { height: Some(height), include_entries: true }).await;
    let is_reported = |status: &ArchiveStatus| status.failures.concat().contains("read an object");
    fixture.wait_for_archive(0, is_reported).await;

    fs::rename(backup_path, path).unwrap();
    archive.get_store().retry_failed_reads(drop).await.unwrap();
    fixture.wait_for_archive(0, |status| !is_reported(status)).await;
}

#[tokio::test]
async fn a_store_that_blocks_requests_is_reported() {
    let mut fixture = Fixture::start(&["a"], 200, false).await;
    fixture.start_archive(0);
    fixture.wait_for_copies(1).await;
    // Opening a FIFO blocks until it has a writer.
    let [fifo, link, root] = ["fifo", "link", "a/root"].map(|name| fixture.get_path(name));
    assert!(std::process::Command::new("mkfifo").arg(&fifo).status().unwrap().success());
    let address = fixture.get_address(0);
    let wait_for_report = async {
        loop {
            // A write in progress can replace the link.
            symlink(&fifo, &link).unwrap();
            fs::rename(&link, &root).unwrap();
            tokio::time::sleep(Duration::from_millis(500)).await;
            let status = fixture.client.get_archive_status(&address).await;
            if status.is_ok_and(|status| status.failures.concat().contains("no check has")) {
                break;
            }
        }
    };
    let result = tokio::time::timeout(Duration::from_secs(150), wait_for_report).await;
    fs::remove_file(&root).unwrap();
    let _writer = fs::File::options().read(true).write(true).open(&fifo).unwrap();
    result.expect("the status has no failure");
    fixture.wait_for_archive(0, |status| status.failures.is_empty()).await;
}

#[tokio::test]
async fn a_read_error_is_reported_across_a_restart() {
    // With 200 ms, no check lists the windows before the step of the clocks.
    let mut fixture = Fixture::start(&["a", "b"], 200, false).await;
    let first_height = fixture.get_tip().await.add_blocks(40);
    let status = fixture.cluster.wait_for_status(0, |last| last.committed_height >= first_height);
    let status = status.await;
    let height = status.committed_height;
    fixture.cluster.wait_for_height(0, height.add_blocks(30)).await;
    fixture.advance_clocks().await;
    (0..2).for_each(|index| fixture.start_archive(index));
    fixture.wait_for_pruning_of(0..VALIDATOR_COUNT, height.add_blocks(20)).await;
    fixture.wait_for_copies(2).await;

    // A socket is listed like a file, and fails each read with ENXIO.
    let path = &fixture.list_window_objects("a/segments", status.committed_time_ms.0 / 200)[0];
    std::os::unix::net::UnixListener::bind(fixture.get_path("socket")).unwrap();
    fs::rename(fixture.get_path("socket"), path).unwrap();
    let address = fixture.archives[0].listener.local_addr().unwrap();
    let mut connection =
        fixture.cluster.connect_to(address, dalton_client::protocol::ARCHIVE_INDEX).await;
    connection.send_query(Query::Block { height: Some(height), include_entries: true }).await;
    let is_reported = |status: &ArchiveStatus| status.failures.concat().contains("read an object");
    let progress = fs::read_to_string(fixture.get_path("progress-0")).unwrap();
    assert!(progress.contains(path.file_name().unwrap().to_str().unwrap()), "{progress}");
    fixture.wait_for_archive(0, is_reported).await;

    fixture.stop_archive(0);
    fixture.start_archive(0);
    let tip = fixture.get_tip().await;
    fixture
        .wait_for_archive(0, |status| {
            assert!(is_reported(status), "the read error is forgotten: {status:?}");
            status.confirmed_height >= tip
        })
        .await;
    fs::remove_file(path).unwrap();
    fixture.wait_for_archive(0, |status| !is_reported(status)).await;
    fixture.wait_for_archive(0, |status| status.repaired_window_count > 0).await;
}

#[tokio::test]
async fn corruption_that_keeps_the_version_of_an_object_is_repaired_before_pruning() {
    use std::os::unix::fs::FileExt;

    let mut fixture = Fixture::start(&["a"], 200, false).await;
    let path = stop_archive_after_confirmation(&mut fixture).await;
    let last_height = fixture.open_store(0).await.get_end().last_height;
    let file = fs::File::options().write(true).open(&path).unwrap();
    let modified_at = file.metadata().unwrap().modified().unwrap();
    file.write_all_at(&[0; 64], 100).unwrap();
    file.set_modified(modified_at).unwrap();
    for config in &mut fixture.cluster.configs {
        config.pruning.required_archive_count = 1;
    }
    fixture.advance_clocks().await;
    fixture.start_archive(0);
    fixture.wait_for_pruning_of(0..VALIDATOR_COUNT, last_height).await;
    let archive = fixture.open_store(0).await;
    for height in 1..=last_height.0 {
        archive.read_block(Height(height)).await.unwrap();
    }
}

#[tokio::test]
async fn a_node_whose_store_has_disappeared_is_not_ready() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let mut fixture = Fixture::start(&["a"], 500, false).await;
    let address = fixture.get_spare_address(0);
    fixture.archives[0].config.operator_listen_address = Some(address);
    fixture.start_archive(0);
    let fetch_readiness = async || {
        let mut stream = tokio::net::TcpStream::connect(address).await.unwrap();
        stream.write_all(b"GET /ready HTTP/1.1\r\n\r\n").await.unwrap();
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        response
    };
    wait_until(async || fetch_readiness().await.starts_with("HTTP/1.1 200")).await;
    symlink("missing/store", fixture.get_path("link")).unwrap();
    fixture.exchange_stores("a", "link");
    let response = fetch_readiness().await;
    assert!(response.starts_with("HTTP/1.1 503"), "{response}");
}

#[tokio::test]
async fn a_check_from_before_a_block_became_prunable_does_not_permit_its_pruning() {
    let mut fixture = Fixture::start(&["a", "b"], 2000, true).await;
    // The first snapshot after the old blocks makes them prunable.
    fixture.assert_nothing_is_pruned().await;
    fixture.start_archive(0);
    fixture.wait_for_copies(1).await;
    fixture.stop_archive(0);
    fixture.list_old_objects("a/segments").iter().for_each(|path| fs::remove_file(path).unwrap());
    let archives = fixture.client.list_archives().await.unwrap();
    let expiry_ms = archives.iter().find_map(|archive| archive.confirmation).unwrap().expiry_ms;

    fixture.start_archive(1);
    // The confirmation lasts up to as long as the timeout of `wait_for_status`.
    tokio::time::sleep(Duration::from_millis(expiry_ms.get_ms_since(get_unix_time_ms()))).await;
    let height = fixture.get_first_old_height();
    let status = fixture.cluster.wait_for_status(0, |status| {
        status.history_start > height || status.committed_time_ms >= expiry_ms
    });
    assert!(
        status.await.history_start <= height,
        "a block is pruned with fewer than required_archive_count copies"
    );
}
