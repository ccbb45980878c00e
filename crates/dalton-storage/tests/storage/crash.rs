//! Power loss and `kill -9` lose nothing that was reported durable, and recovery never refuses.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::LazyLock;

use dalton_storage::StorageError;
use dalton_types::Height;
use proptest::prelude::*;
use proptest::sample::Index;

use crate::support::*;

const SECTOR_BYTES: usize = 512;

/// The images before and after one sync of one log, during which power is lost.
struct Interval {
    before: Image,
    after: Image,
}

impl Interval {
    /// The syncs of a frame and its copy can overlap, unless the copy extends its file.
    fn select_concurrent_writes(&self, is_frame_synced: bool) -> Self {
        let (before, after) = (self.before.clone(), self.after.clone());
        let copy_paths = ["wal/tail-0", "wal/tail-1"].map(Path::new);
        if copy_paths.iter().all(|&path| before[path].len() == after[path].len()) {
            return Self { before, after };
        }
        let mut between = after.clone();
        for path in copy_paths.into_iter().chain([Path::new("wal/synced")]) {
            between.insert(path.into(), before[path].clone());
        }
        match is_frame_synced {
            false => Self { before, after: between },
            true => Self { before: between, after },
        }
    }
}

/// Sectors of `after` persist independently of each other, and so does a file's new size.
fn simulate_power_loss(interval: &Interval, is_kept: &[bool], size: Index) -> Image {
    let mut is_kept = is_kept.iter().cycle();
    let mut image = interval.before.clone();
    // A marker is written only after the sync has completed.
    for (path, bytes) in image.iter_mut().filter(|(path, _)| !path.ends_with("synced")) {
        let new_bytes = &interval.after[path];
        let file_bytes = bytes.len() + size.index(new_bytes.len() - bytes.len() + 1);
        bytes.resize(file_bytes, 0);
        for (old, new) in bytes.chunks_mut(SECTOR_BYTES).zip(new_bytes.chunks(SECTOR_BYTES)) {
            if old != new && *is_kept.next().unwrap() {
                old.copy_from_slice(&new[..old.len()]);
            }
        }
    }
    image
}

/// Mostly true, so that valid frames follow holes.
fn generate_sector_choices() -> impl Strategy<Value = Vec<bool>> {
    (0.5..1.0).prop_flat_map(|probability| {
        prop::collection::vec(prop::bool::weighted(probability), 1..200)
    })
}

/// Block 4 is prepared; then blocks 4 to 16 are written as separate frames without a sync.
static DATA_INTERVAL: LazyLock<Interval> = LazyLock::new(|| {
    let mut fixture = Fixture::new();
    fixture.config.segment_bytes = u64::MAX;
    let mut session = fixture.open_session();
    session.commit_blocks(&BLOCKS[..3]);
    session.prepare_block(&BLOCKS[3]);
    let before = fixture.capture_image();
    let get_index_bytes = || fixture.get_path("index").metadata().unwrap().len();
    for block in &BLOCKS[3..16] {
        let index_bytes = get_index_bytes();
        session.storage.store_block(block.clone());
        wait_until(|| get_index_bytes() > index_bytes);
    }
    Interval { before, after: fixture.capture_image() }
});

/// Interval `i` writes view `i + 5`. Together they pass through several segments.
static WAL_INTERVALS: LazyLock<Vec<Interval>> = LazyLock::new(|| {
    let fixture = Fixture::new();
    let mut session = fixture.open_session();
    session.commit_blocks(&BLOCKS[..3]);
    session.prepare_block(&BLOCKS[3]);
    let record_interval = |view| {
        let before = fixture.capture_image();
        let proposal_count = if view % 2 == 0 { 1100 } else { 1 };
        session.persist_view(view, vec![create_proposal(&BLOCKS[3]); proposal_count]);
        Interval { before, after: fixture.capture_image() }
    };
    (5..17).map(record_interval).collect()
});

/// Asserts that the recovered directory accepts blocks, and that no part of the torn tail returns.
fn check_continuation(fixture: &Fixture, mut session: Session) {
    let height = session.reader.get_last_height().0 as usize;
    session.commit_blocks(&BLOCKS[height..=height]);
    drop(session);
    let session = fixture.open_session();
    check_blocks(&session.reader, &BLOCKS[..=height]).unwrap();
    assert_eq!(session.recovered.voting_state.view.0, height as u64 + 1);
    assert_eq!(session.recovered.voting_state.reserved_slot_ms.0, height as u64 + 1);
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 64, ..ProptestConfig::default() })]

    #[test]
    fn power_loss_during_data_writes_recovers_a_prefix(
        is_kept in generate_sector_choices(),
        size: Index,
    ) {
        let fixture = Fixture::from_image(&simulate_power_loss(&DATA_INTERVAL, &is_kept, size));
        let session = fixture.open_session();
        let height = session.reader.get_last_height().0 as usize;
        prop_assert!(height >= 3);
        check_blocks(&session.reader, &BLOCKS[..height]).unwrap();
        prop_assert_eq!(session.recovered.voting_state.view.0, 4);
        if height == 3 {
            prop_assert_eq!(&session.recovered.proposals, &[create_proposal(&BLOCKS[3])]);
            prop_assert_eq!(&session.recovered.batches, &BLOCKS[3].batches);
        }
        check_continuation(&fixture, session);
    }

    #[test]
    fn power_loss_during_a_wal_write_recovers_the_old_or_new_entry(
        interval: Index,
        is_frame_synced: bool,
        is_kept in generate_sector_choices(),
        size: Index,
    ) {
        let index = interval.index(WAL_INTERVALS.len());
        let interval = WAL_INTERVALS[index].select_concurrent_writes(is_frame_synced);
        let fixture = Fixture::from_image(&simulate_power_loss(&interval, &is_kept, size));
        let session = fixture.open_session();
        prop_assert!(!session.recovered.voting_state.requires_rejoin);
        let view = session.recovered.voting_state.view.0 as usize;
        prop_assert!(view == index + 4 || view == index + 5, "view {view} in interval {index}");
        prop_assert_eq!(&session.recovered.proposals, &[create_proposal(&BLOCKS[3])]);
        prop_assert_eq!(&session.recovered.batches, &BLOCKS[3].batches);
        check_continuation(&fixture, session);
    }
}

#[test]
fn damage_to_the_last_wal_frame_after_a_power_loss_forgets_no_entry() {
    type ApplyDamage = fn(bytes: &mut Vec<u8>, old: &[u8]);
    let damages: [ApplyDamage; 4] = [
        |bytes, old| *bytes.iter_mut().zip(old).find(|(new, old)| *new != *old).unwrap().0 ^= 1,
        |bytes, old| *bytes = old.to_vec(),
        |bytes, _| bytes.fill(0),
        |bytes, _| bytes.truncate(PAGE_BYTES),
    ];
    for (index, Interval { before, after }) in WAL_INTERVALS.iter().enumerate() {
        let written_paths = after.keys().filter(|&path| before[path] != after[path]);
        for (path, damage) in written_paths.flat_map(|path| damages.map(|damage| (path, damage))) {
            let (mut image, marker_path) = (after.clone(), Path::new("wal/synced"));
            damage(image.get_mut(path).unwrap(), &before[path]);
            image.insert(marker_path.into(), WAL_INTERVALS[0].before[marker_path].clone());
            let recovered = Fixture::from_image(&image).open_session().recovered;
            if !recovered.voting_state.requires_rejoin {
                assert_eq!(recovered.voting_state.view.0 as usize, index + 5, "{path:?}");
                assert_eq!(recovered.proposals, [create_proposal(&BLOCKS[3])]);
            }
        }
    }
}

#[test]
fn damage_to_the_last_wal_frame_and_its_copy_requires_a_rejoin() {
    type ApplyDamage = fn(bytes: &mut Vec<u8>, first_offset: usize);
    let damages: [ApplyDamage; 3] = [
        |bytes, offset| bytes[offset] ^= 1,
        |bytes, offset| bytes[offset..].fill(0),
        |bytes, offset| bytes.truncate(offset),
    ];
    let damage_pairs = damages.map(|first| damages.map(|second| [first, second])).concat();
    for (index, Interval { before, after }) in WAL_INTERVALS.iter().enumerate() {
        for damage_pair in &damage_pairs {
            let (mut image, marker_path) = (after.clone(), Path::new("wal/synced"));
            image.insert(marker_path.into(), before[marker_path].clone());
            let written_files: Vec<_> =
                image.iter_mut().filter(|(path, bytes)| before[*path] != **bytes).collect();
            assert_eq!(written_files.len(), 2);
            for ((path, bytes), damage) in written_files.into_iter().zip(damage_pair) {
                let mut pages = bytes.chunks(PAGE_BYTES).zip(before[path].chunks(PAGE_BYTES));
                let page_index = pages.position(|(new, old)| new != old).unwrap();
                damage(bytes, page_index * PAGE_BYTES);
            }
            let state = Fixture::from_image(&image).open_session().recovered.voting_state;
            assert!(state.requires_rejoin, "interval {index} recovers view {}", state.view);
        }
    }
}

/// Damages one write of each entry. The other is discarded, and a power loss takes the sync marker.
fn check_discarded_writes(apply_damage: fn(bytes: &mut [u8], first_offset: usize)) {
    for (index, Interval { before, after }) in WAL_INTERVALS.iter().enumerate() {
        let is_written = |path: &Path| !path.ends_with("synced") && before[path] != after[path];
        for (path, bytes) in after.iter().filter(|(path, _)| is_written(path)) {
            let (mut image, mut bytes) = (before.clone(), bytes.clone());
            let offset = bytes.iter().zip(&before[path]).position(|(new, old)| new != old).unwrap();
            apply_damage(&mut bytes, offset);
            image.insert(path.clone(), bytes);
            let state = Fixture::from_image(&image).open_session().recovered.voting_state;
            assert!(
                state.requires_rejoin || state.view.0 as usize == index + 5,
                "a synced entry is forgotten without a rejoin: {path:?} in interval {index}"
            );
        }
    }
}

#[test]
fn a_discarded_wal_write_and_a_damaged_page_of_the_other_forget_no_entry() {
    check_discarded_writes(|bytes, offset| bytes[offset] ^= 1);
    check_discarded_writes(|bytes, offset| {
        bytes[offset - offset % PAGE_BYTES..][..PAGE_BYTES].fill(0)
    });
}

#[test]
#[should_panic(expected = "a synced entry is forgotten without a rejoin")]
fn known_issue_a_discarded_wal_write_and_the_erasure_of_the_other_forget_no_entry() {
    check_discarded_writes(|bytes, offset| bytes[offset..].fill(0));
}

#[test]
fn wal_intervals_overwrite_both_files() {
    for path in ["wal/000000000000", "wal/000000000001"].map(Path::new) {
        let changes_first_page = |interval: &Interval| {
            interval.before[path][..PAGE_BYTES] != interval.after[path][..PAGE_BYTES]
        };
        assert!(WAL_INTERVALS.iter().any(changes_first_page));
    }
}

#[test]
fn valid_frames_after_a_hole_are_truncated() {
    let path = "data/000000000000";
    let fixture = Fixture::from_image(&DATA_INTERVAL.after);
    fixture.flip_byte(path, DATA_INTERVAL.before[Path::new(path)].len() as u64);
    let session = fixture.open_session();
    assert_eq!(session.reader.get_last_height(), Height(3));
    check_continuation(&fixture, session);
}

const CHILD_DIRECTORY_VARIABLE: &str = "DALTON_STORAGE_TEST_DIRECTORY";

/// Appends blocks to the directory, and prints each height whose proposal is durable.
fn run_child_process(fixture: &Fixture) {
    let mut session = fixture.open_session();
    let last_record = session.recovered.recent_blocks.last();
    let mut parent =
        last_record.map_or(&CHAIN.context.genesis_header, |record| &record.header).clone();
    loop {
        let transactions = vec![CHAIN.sign_transfer(1, parent.time_ms.add_ms(1000)); 100];
        let block =
            CHAIN.commit_block(&parent, vec![CHAIN.create_batch(0, parent.time_ms, &transactions)]);
        session.prepare_block(&block);
        parent = block.record.header.clone();
        // This panics once the parent process has exited.
        println!("\nprepared {}", parent.height);
        session.storage.store_block(block.into());
    }
}

#[test]
fn killed_process_releases_the_lock_and_loses_nothing_durable() {
    if let Some(directory) = std::env::var_os(CHILD_DIRECTORY_VARIABLE) {
        return run_child_process(&Fixture::from_path(&CHAIN, directory.into()));
    }
    let fixture = Fixture::new();
    for skipped_count in 0..12 {
        let test_name = "crash::killed_process_releases_the_lock_and_loses_nothing_durable";
        let mut child = Command::new(std::env::current_exe().unwrap())
            .args(["--exact", test_name, "--nocapture"])
            .env(CHILD_DIRECTORY_VARIABLE, &fixture.config.directory)
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        let lines = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
        let mut heights = lines.filter_map(|line| line.strip_prefix("prepared ")?.parse().ok());
        let first_height: u64 = heights.nth(skipped_count).unwrap();
        assert!(matches!(fixture.get_open_error(), StorageError::Locked(_)));
        child.kill().unwrap();
        child.wait().unwrap();
        let prepared_height = heights.last().unwrap_or(first_height);

        let Session { recovered, reader, .. } = fixture.open_session();
        let last_height = reader.get_last_height();
        assert!(recovered.voting_state.view.0 >= prepared_height);
        assert!(last_height.0 + 1 >= prepared_height);
        if last_height.0 < prepared_height {
            let proposal = recovered.proposals.last().unwrap();
            assert_eq!(proposal.height.0, prepared_height);
            assert!(!recovered.batches.is_empty());
        }
        for height in (1..=last_height.0).map(Height) {
            assert_eq!(reader.read_block(height).unwrap().unwrap().record.header.height, height);
        }
    }
}
