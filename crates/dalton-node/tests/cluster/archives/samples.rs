//! What neither validators nor lookups take on trust from a store.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use dalton_client::protocol::{ARCHIVE_INDEX, Hello};
use dalton_types::HeightRange;

use super::*;

#[tokio::test]
async fn pruning_waits_for_a_certified_snapshot() {
    let mut fixture = Fixture::start(&["a", "b"], 2000, true).await;
    (0..2).for_each(|index| fixture.start_archive(index));
    let status =
        fixture.cluster.wait_for_status(0, |status| status.history_start > Height(1)).await;
    assert!(status.committed_height >= FIRST_PRUNING_HEIGHT, "{status:?}");
}

#[tokio::test]
async fn damage_after_the_last_check_stops_pruning_until_it_is_repaired() {
    let mut fixture = Fixture::start(&["a", "b"], 2000, true).await;
    // With a validator's key, the node serves store `b` and cannot lower its confirmation.
    fixture.archives[1].config.key_file = fixture.cluster.configs[0].key_file.clone();
    let hidden = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = (
        std::mem::replace(&mut fixture.archives[1].listener, hidden),
        fixture.create_server_tls(1),
    );
    let hello = Hello::new(fixture.cluster.chain.context.chain_id, ARCHIVE_INDEX);
    tokio::spawn(history::relay_replies(
        port,
        fixture.get_address(1),
        (fixture.cluster.create_connector(), hello),
        |_| {},
    ));
    (0..2).for_each(|index| fixture.start_archive(index));
    fixture.cluster.wait_for_height(0, Height(130)).await;
    let height = fixture.get_tip().await;
    fixture.wait_for_archive(1, |status| status.verified_height >= height).await;
    let status = fixture.client.get_archive_status(&fixture.get_address(1)).await.unwrap();
    let confirm_all_blocks = async || {
        let ranges = vec![HeightRange { first_height: Height(1), last_height: height }];
        let operation =
            Operation::ConfirmArchiveRanges { store_id: status.store_id, height, ranges };
        let (key, chain_id) = (&fixture.archives[1].key, fixture.cluster.chain.context.chain_id);
        let expiry_ms = get_unix_time_ms().add_ms(60_000);
        let transaction = Transaction::create(key, chain_id, expiry_ms, operation);
        let certificate = commit_transaction(&fixture.client, transaction).await;
        assert!(certificate.inclusion.entry.result.is_success());
    };

    fixture.block_repairs("b");
    for path in list_files(&fixture.get_path("b/segments")) {
        fs::remove_file(path).unwrap();
    }
    confirm_all_blocks().await;
    fixture.assert_nothing_is_pruned().await;
    fs::remove_file(fixture.get_path("b/repaired-segments")).unwrap();
    confirm_all_blocks().await;
    fixture.wait_for_pruning_of(0..VALIDATOR_COUNT, Height(1)).await;
}

/// Only validator 0 prunes, so its partition holds every block through `last_height`.
/// `handle_lookup` gets the height of each block that the archive returns, and returns the delay.
async fn start_with_relayed_lookups(
    last_height: Height,
    mut handle_lookup: impl FnMut(Height) -> Option<Duration> + Clone + Send + 'static,
) -> Fixture {
    let mut fixture = Fixture::start(&["a"], 2000, false).await;
    fixture.cluster.configs[0].pruning.required_archive_count = 1;
    fixture.cluster.wait_for_height(0, last_height.add_blocks(3)).await;
    fixture.advance_clocks().await;
    let hidden = TcpListener::bind("127.0.0.1:0").unwrap();
    let listener = std::mem::replace(&mut fixture.archives[0].listener, hidden);
    let hello = Hello::new(fixture.cluster.chain.context.chain_id, ARCHIVE_INDEX);
    tokio::spawn(history::relay_delayed_replies(
        (listener, fixture.create_server_tls(0)),
        fixture.get_address(0),
        (fixture.cluster.create_connector(), hello),
        move |reply| match reply {
            Reply::Block(block) => handle_lookup(block.certified.header.height),
            Reply::Committed(found) => handle_lookup(found.certificate.block.header.height),
            _ => None,
        },
    ));
    fixture.start_archive(0);
    fixture
}

#[tokio::test]
async fn a_validator_looks_up_each_block_of_a_long_partition_before_it_prunes() {
    const LAST_HEIGHT: Height = Height(300);
    static RETURNED_HEIGHTS: Mutex<BTreeSet<Height>> = Mutex::new(BTreeSet::new());
    let record_height = |height| {
        RETURNED_HEIGHTS.lock().unwrap().insert(height);
        None
    };
    let fixture = start_with_relayed_lookups(LAST_HEIGHT, record_height).await;
    fixture.wait_for_pruning_of(0..1, LAST_HEIGHT).await;
    let returned_count = RETURNED_HEIGHTS.lock().unwrap().range(..=LAST_HEIGHT).count();
    assert_eq!(returned_count as u64, LAST_HEIGHT.0);
}

/// Pruning falls behind a slow archive if the partition waits for the random sample, or if its
/// connections end as early as that of the sample. A busy host only adds rounds to this test.
#[tokio::test]
async fn lookups_of_a_partition_at_a_slow_archive_overlap_and_outlast_the_sample() {
    /// Of each connection's first lookup. It exceeds the duration of the sample.
    const DELAY: Duration = Duration::from_secs(6);
    /// One for the sample, and 16 for the partition.
    const CONNECTION_COUNT: usize = 17;
    static FIRST_LOOKUP_TIMES: Mutex<Vec<Instant>> = Mutex::new(Vec::new());
    static HAS_SECOND_LOOKUP: AtomicBool = AtomicBool::new(false);
    let mut is_first_lookup = true;
    let delay_first_lookup = move |_| {
        let is_first = std::mem::take(&mut is_first_lookup);
        match is_first {
            true => FIRST_LOOKUP_TIMES.lock().unwrap().push(Instant::now()),
            false => HAS_SECOND_LOOKUP.store(true, Ordering::Relaxed),
        }
        is_first.then_some(DELAY)
    };
    let fixture = start_with_relayed_lookups(Height(128), delay_first_lookup).await;
    wait_until(async || {
        let times = FIRST_LOOKUP_TIMES.lock().unwrap();
        times.windows(CONNECTION_COUNT).any(|times| times[CONNECTION_COUNT - 1] < times[0] + DELAY)
    })
    .await;
    wait_until(async || HAS_SECOND_LOOKUP.load(Ordering::Relaxed)).await;
    fixture.wait_for_pruning_of(0..1, Height(1)).await;
}

#[tokio::test]
async fn a_forged_index_hides_no_entry_of_a_statement_and_is_repaired() {
    // With 200 ms, no check lists the windows before the step of the clocks, except the first.
    let mut fixture = Fixture::start(&["a"], 200, false).await;
    fixture.cluster.wait_for_height(0, fixture.get_tip().await.add_blocks(10)).await;
    let transfer = fixture.cluster.chain.sign_transfer(1, get_unix_time_ms().add_ms(30_000));
    let certificate = commit_transaction(&fixture.client, transfer.clone()).await;
    let number = certificate.block.header.time_ms.0 / 200;
    fixture.old_transfers.push((transfer, certificate));
    for config in &mut fixture.cluster.configs {
        config.pruning.required_archive_count = 1;
    }
    fixture.cluster.wait_for_height(0, fixture.get_old_height().add_blocks(30)).await;
    fixture.advance_clocks().await;
    fixture.start_archive(0);
    fixture.wait_for_pruning_of(0..VALIDATOR_COUNT, fixture.get_old_height().add_blocks(20)).await;
    let is_proof = |path: &PathBuf| path.to_str().unwrap().contains(&format!("{number}-"));
    wait_until(async || list_files(&fixture.get_path("a/index-proofs")).iter().any(is_proof)).await;

    fixture.stop_archive(0);
    let writer = fixture.open_store(0).await;
    dalton_archive::testing::remove_index_entries(&writer, number).await.unwrap();
    fixture.start_archive(0);
    fixture.assert_statement(&fixture.client).await;
    fixture.assert_found(fixture.old_transfers.last().unwrap()).await;
    fixture.wait_for_archive(0, |status| status.repaired_window_count == 1).await;
}
