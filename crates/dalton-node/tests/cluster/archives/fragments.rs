//! Stores that are replaced after every store has lost a block.

use super::*;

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
    let find_window = async |height| {
        let block = archive.read_block(Height(height)).await.unwrap();
        archive.get_window_number(block.record.header.time_ms)
    };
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
