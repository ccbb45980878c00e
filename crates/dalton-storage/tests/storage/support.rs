//! A temporary data directory, and chains to store in it.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, channel};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use dalton_storage::{BlockReader, Storage, StorageConfig, StorageError, StorageEvent};
use dalton_types::testing::TestChain;
use dalton_types::{
    CommittedBlock, DEFAULT_EXPIRY_MS, Height, LogEntry, Proposal, RecoveredState, Timestamp,
    ValidatorIndex, View, VotingState,
};
use tempfile::TempDir;

pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const PAGE_BYTES: usize = 4096;

pub static CHAIN: LazyLock<TestChain> = LazyLock::new(|| TestChain::new(&[1; 4], 4));
/// Heights 1 to 60, each with 2 batches of 12 transactions, except that every tenth is empty.
pub static BLOCKS: LazyLock<Vec<Arc<CommittedBlock>>> = LazyLock::new(|| {
    create_blocks(&CHAIN, 60, |height| if height % 10 == 0 { 0 } else { 2 }, 12, DEFAULT_EXPIRY_MS)
});

pub fn create_blocks(
    chain: &TestChain,
    block_count: u64,
    get_batch_count: impl Fn(u64) -> u16,
    transaction_count: usize,
    expiry_lead_ms: u64,
) -> Vec<Arc<CommittedBlock>> {
    let mut parent = chain.context.genesis_header.clone();
    let create_block = |height| {
        let time_ms = parent.time_ms.add_ms(chain.context.parameters.block_interval_ms);
        let create_batch = |owner| {
            let sign_transfer = |_| chain.sign_transfer(1, time_ms.add_ms(expiry_lead_ms));
            let transactions: Vec<_> = (0..transaction_count).map(sign_transfer).collect();
            chain.create_batch(owner, parent.time_ms, &transactions)
        };
        let batches = (0..get_batch_count(height)).map(create_batch).collect();
        let block = chain.commit_block(&parent, batches);
        parent = block.record.header.clone();
        Arc::new(block)
    };
    (1..=block_count).map(create_block).collect()
}

pub fn create_proposal(block: &CommittedBlock) -> Proposal {
    let header = &block.record.header;
    let time_votes = block.record.time_votes.clone();
    Proposal { height: header.height, parent_hash: header.parent_hash, time_votes }
}

pub fn create_entry(view: u64, proposals: Vec<Proposal>) -> LogEntry {
    LogEntry {
        voting_state: VotingState {
            view: View(view),
            reserved_slot_ms: Timestamp(view),
            ..VotingState::default()
        },
        proposals,
    }
}

/// The content of a directory, by relative path.
pub type Image = BTreeMap<PathBuf, Vec<u8>>;

pub struct Fixture {
    pub config: StorageConfig,
    _parent_directory: Option<TempDir>,
}

impl Fixture {
    pub fn new() -> Self {
        Self::with_chain(&CHAIN)
    }

    /// Creates a directory with small segments.
    pub fn with_chain(chain: &TestChain) -> Self {
        let fixture = Self::without_directory(chain);
        Storage::create(&fixture.config).unwrap();
        fixture
    }

    pub fn without_directory(chain: &TestChain) -> Self {
        let parent = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let fixture = Self::from_path(chain, parent.path().join("store"));
        Self { _parent_directory: Some(parent), ..fixture }
    }

    /// Refers to a directory that another fixture owns.
    pub fn from_path(chain: &TestChain, directory: PathBuf) -> Self {
        let mut config = StorageConfig::new(directory, chain.context.clone(), ValidatorIndex(0));
        config.segment_bytes = 96 << 10;
        Self { config, _parent_directory: None }
    }

    pub fn from_image(image: &Image) -> Self {
        let fixture = Self::without_directory(&CHAIN);
        for subdirectory in ["data", "wal", "snapshots"] {
            fs::create_dir_all(fixture.get_path(subdirectory)).unwrap();
        }
        for (path, bytes) in image {
            fs::write(fixture.get_path(path), bytes).unwrap();
        }
        fixture
    }

    pub fn capture_image(&self) -> Image {
        let subdirectories = ["", "data", "wal", "snapshots"].into_iter();
        let entries = subdirectories.flat_map(|name| fs::read_dir(self.get_path(name)).unwrap());
        let paths = entries.map(|entry| entry.unwrap().path()).filter(|path| path.is_file());
        let read_file = |path: PathBuf| {
            (path.strip_prefix(&self.config.directory).unwrap().into(), fs::read(path).unwrap())
        };
        paths.map(read_file).collect()
    }

    pub fn get_path(&self, relative_path: impl AsRef<Path>) -> PathBuf {
        self.config.directory.join(relative_path)
    }

    pub fn flip_byte(&self, relative_path: &str, offset: u64) {
        let path = self.get_path(relative_path);
        let file = fs::File::options().read(true).write(true).open(path).unwrap();
        let mut byte = [0];
        file.read_exact_at(&mut byte, offset).unwrap();
        file.write_all_at(&[!byte[0]], offset).unwrap();
    }

    pub fn try_open(&self) -> Result<Session, StorageError> {
        let (sender, events) = channel();
        let (storage, mut recovered) =
            Storage::open(&self.config, move |event| drop(sender.send(event)))?;
        let reader = storage.get_reader();
        recovered.recent_blocks =
            reader.read_recent_blocks(reader.get_last_height())?.unwrap_or_default();
        Ok(Session { reader, storage, recovered, events })
    }

    pub fn open_session(&self) -> Session {
        self.try_open().unwrap()
    }

    pub fn get_open_error(&self) -> StorageError {
        self.try_open().err().expect("opening must fail")
    }
}

pub struct Session {
    pub storage: Storage,
    pub reader: BlockReader,
    pub recovered: RecoveredState,
    pub events: Receiver<StorageEvent>,
}

impl Session {
    /// Waits until an entry is durable. `view` is its sequence number too.
    pub fn persist_view(&mut self, view: u64, proposals: Vec<Proposal>) {
        self.storage.persist_entry(view, create_entry(view, proposals));
        self.wait_until_persisted(view);
    }

    pub fn wait_until_persisted(&self, expected_sequence: u64) {
        loop {
            match self.events.recv_timeout(TIMEOUT).unwrap() {
                StorageEvent::Persisted { sequence } if sequence == expected_sequence => return,
                StorageEvent::Persisted { sequence } => assert!(sequence < expected_sequence),
                StorageEvent::Failed(error) => panic!("{error}"),
            }
        }
    }

    /// Stores the batches of `block`, and persists its proposal with its height as the view.
    pub fn prepare_block(&mut self, block: &CommittedBlock) {
        for batch in &block.batches {
            self.storage.store_batch(batch.clone());
        }
        self.persist_view(block.record.header.height.0, vec![create_proposal(block)]);
    }

    pub fn commit_blocks(&mut self, blocks: &[Arc<CommittedBlock>]) {
        for block in blocks {
            self.prepare_block(block);
            self.storage.store_block(block.clone());
        }
    }
}

/// Asserts that `reader` has exactly `expected_blocks`, unless reading one fails.
pub fn check_blocks(
    reader: &BlockReader,
    expected_blocks: &[Arc<CommittedBlock>],
) -> Result<(), StorageError> {
    assert_eq!(reader.get_last_height(), Height(expected_blocks.len() as u64));
    for expected in expected_blocks {
        let block = reader.read_block(expected.record.header.height)?.unwrap();
        assert_eq!(block.record, expected.record);
        assert_eq!(block.batches, expected.batches);
        assert_eq!(block.body.entries, expected.body.entries);
    }
    Ok(())
}

pub fn wait_until(mut is_done: impl FnMut() -> bool) {
    let start = Instant::now();
    while !is_done() {
        assert!(start.elapsed() < TIMEOUT, "the condition did not hold within {TIMEOUT:?}");
        std::thread::sleep(Duration::from_millis(1));
    }
}
