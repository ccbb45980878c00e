//! Stores that are replaced after every store has lost a block.

use super::*;
use crate::repair::damage_transaction;

async fn list_readable_heights(archive: &dalton_archive::Archive, last_height: u64) -> Vec<u64> {
    let mut heights = Vec::new();
    for height in 1..=last_height {
        heights.extend(archive.read_block(Height(height)).await.ok().map(|_| height));
    }
    heights
}

#[tokio::test]
async fn a_new_store_confirms_past_a_loss_only_with_every_block_that_remains() {
    const LAST_HEIGHT: u64 = 100;
    let mut fixture = Fixture::start(&["a", "b"], 1000, false).await;
    fixture.cluster.wait_for_height(0, Height(LAST_HEIGHT + 10)).await;
    fixture.advance_clocks().await;
    (0..2).for_each(|index| fixture.start_archive(index));
    fixture.wait_for_pruning_of(0..VALIDATOR_COUNT, Height(LAST_HEIGHT)).await;
    (0..2).for_each(|index| fixture.stop_archive(index));

    // The store `b` loses one whole window, and one block of another.
    let archive = fixture.open_store(1).await;
    let find_window = async |height| find_window_number(&archive, Height(height)).await;
    let (lost_window, corrupt_window) = (find_window(30).await, find_window(75).await);
    let path = &fixture.list_window_objects("b/segments", corrupt_window)[0];
    let mut bytes = fs::read(path).unwrap();
    let offset = bytes.len() / 2;
    bytes[offset] ^= 1;
    fs::write(path, bytes).unwrap();
    for path in fixture.list_window_objects("b", lost_window) {
        fs::remove_file(path).unwrap();
    }
    let expected_heights = list_readable_heights(&archive, LAST_HEIGHT).await;

    fixture.start_archive(1);
    for (index, store) in ["c", "d"].into_iter().enumerate() {
        fixture.stop_archive(index);
        fixture.archives[index].config.store = store.to_owned().into();
        fixture.start_archive(index);
        let tip = fixture.get_tip().await;
        fixture.wait_for_archive(index, |status| status.stored_height >= tip).await;
        // Each loss takes 10 s to establish, so each has its own timeout.
        for height in [Height(30), Height(75), tip] {
            fixture.wait_for_archive(index, |status| status.verified_height >= height).await;
        }
        let archive = fixture.open_store(index).await;
        assert_eq!(list_readable_heights(&archive, LAST_HEIGHT).await, expected_heights);
    }

    fs::rename(fixture.get_path("c/fragments"), fixture.get_path("removed-fragments")).unwrap();
    let archive = fixture.open_store(0).await;
    for height in expected_heights {
        wait_until(async || archive.read_block(Height(height)).await.is_ok()).await;
    }
}

async fn find_window_number(archive: &dalton_archive::Archive, height: Height) -> u64 {
    archive.get_window_number(archive.read_block(height).await.unwrap().record.header.time_ms)
}

/// Destroys one block on every validator, and stops archive 0 once it has stored that block. Returns
/// the block's window, and the height of its child, which is in the same window.
async fn create_history_gap(fixture: &mut Fixture) -> (u64, Height) {
    fixture.start_archive(0);
    let mut selection = None;
    wait_until(async || {
        let (transaction, certificate) = fixture.cluster.commit_transfers(1).await.remove(0);
        let header = &certificate.block.header;
        let child_height = header.height.add_blocks(1);
        fixture.wait_for_archive(0, |status| status.verified_height >= child_height).await;
        let archive = fixture.open_store(0).await;
        let number = archive.get_window_number(header.time_ms);
        selection = Some((transaction, number, child_height));
        find_window_number(&archive, child_height).await == number
    })
    .await;
    let (transaction, number, child_height) = selection.unwrap();
    // After this, the window is not the store's last one.
    fixture.wait_for_copies(1).await;
    for index in 0..VALIDATOR_COUNT {
        // A validator answers from memory for the last 132 blocks.
        fixture.cluster.wait_for_height(index, child_height.add_blocks(140)).await;
    }
    fixture.stop_archive(0);
    for index in 0..VALIDATOR_COUNT {
        damage_transaction(&fixture.cluster, index, &transaction);
    }
    (number, child_height)
}

#[tokio::test]
async fn blocks_around_a_gap_in_the_history_of_validators_are_copied_and_pruned() {
    let mut fixture = Fixture::start(&["a"], 2000, false).await;
    let (number, child_height) = create_history_gap(&mut fixture).await;
    fixture.list_window_objects("a", number).iter().for_each(|path| fs::remove_file(path).unwrap());
    fixture.start_archive(0);
    // The node reports a loss only after it has copied the remaining blocks.
    fixture.wait_for_loss_report(0).await;
    let block = fixture.open_store(0).await.read_block(child_height).await;
    block.expect("the block after the gap is not copied from the validators");
    assert_pruning_passes_gap(&mut fixture, child_height).await;
}

/// Also asserts that the store then has every block except the parent of `child_height`.
async fn assert_pruning_passes_gap(fixture: &mut Fixture, child_height: Height) {
    let last_height = child_height.add_blocks(100);
    fixture.wait_for_archive(0, |status| status.verified_height >= last_height).await;
    fixture.stop_archive(0);
    for config in &mut fixture.cluster.configs {
        config.pruning.required_archive_count = 1;
    }
    fixture.advance_clocks().await;
    fixture.start_archive(0);
    for height in [child_height.subtract_blocks(1), child_height, last_height] {
        fixture.wait_for_pruning_of(0..VALIDATOR_COUNT, height).await;
    }
    let expected_heights = (1..=last_height.0).filter(|height| height + 1 != child_height.0);
    let heights = list_readable_heights(&fixture.open_store(0).await, last_height.0).await;
    assert_eq!(heights, Vec::from_iter(expected_heights));
}

#[tokio::test]
async fn a_deleted_fragment_lowers_the_confirmation() {
    const OBSERVATION_PERIOD: Duration = Duration::from_secs(55);
    let mut fixture = Fixture::start(&["a"], 2000, false).await;
    let (number, child_height) = create_history_gap(&mut fixture).await;
    let archive = fixture.open_store(0).await;
    let block = archive.read_block(child_height).await.unwrap();
    fixture.list_window_objects("a", number).iter().for_each(|path| fs::remove_file(path).unwrap());
    let mut writer = dalton_archive::FragmentWriter::open(&archive, number).await.unwrap();
    writer.add_block(block).await.unwrap();
    writer.flush_blocks().await.unwrap();
    let has_passed_fragment = |status: &ArchiveStatus| status.verified_height >= child_height;
    fixture.start_archive(0);
    // The node saves a loss before it reports it.
    fixture.wait_for_loss_report(0).await;
    fixture.stop_archive(0);
    archive.read_block(child_height).await.unwrap();

    // The dangling link fails the upload of a new fragment, but no listing.
    fs::remove_dir_all(fixture.get_path("a/fragments")).unwrap();
    std::os::unix::fs::symlink("missing", fixture.get_path("a/fragments")).unwrap();
    assert!(archive.read_block(child_height).await.unwrap_err().is_damage());
    fixture.start_archive(0);
    let verification = fixture.wait_for_archive(0, has_passed_fragment);
    let result = tokio::time::timeout(OBSERVATION_PERIOD, verification).await;
    assert!(result.is_err(), "verified_height passes the blocks of a deleted fragment");

    fs::remove_file(fixture.get_path("a/fragments")).unwrap();
    fixture.wait_for_archive(0, has_passed_fragment).await;
    archive.read_block(child_height).await.unwrap();
}

#[tokio::test]
async fn a_new_store_passes_a_gap_in_the_history_of_all_validators() {
    let mut fixture = Fixture::start(&["a"], 2000, false).await;
    let (_, child_height) = create_history_gap(&mut fixture).await;
    fixture.archives[0].config.store = "b".to_owned().into();
    fixture.start_archive(0);
    let progress = fixture.wait_for_archive(0, |status| status.stored_height >= child_height);
    tokio::time::timeout(LOSS_TIMEOUT, progress).await.expect("stored_height stays below the gap");
    assert_pruning_passes_gap(&mut fixture, child_height).await;
}
