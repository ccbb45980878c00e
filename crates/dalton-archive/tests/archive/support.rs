use std::path::Path as FilePath;
use std::sync::Arc;

use bytes::Bytes;
use dalton_archive::testing::{ChainBuilder, append_blocks};
use dalton_archive::*;
use dalton_types::testing::{GENESIS_TIME_MS, TestChain};
use dalton_types::*;
use futures_util::TryStreamExt;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use tempfile::TempDir;

pub const WINDOW_MS: u64 = 30_000;
pub const ACCOUNT_COUNT: usize = 5;
pub const SNAPSHOT_INTERVAL_BLOCKS: u64 = 8;

pub struct TestStore {
    pub location: String,
    pub store: Store,
    _directory: TempDir,
}

impl TestStore {
    pub fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let location = match std::env::var("DALTON_TEST_S3") {
            Ok(template) => template.replace("PREFIX", &Nonce(rand::random()).to_string()),
            Err(_) => directory.path().join("new/archive").to_str().unwrap().to_owned(),
        };
        let store = StoreLocation::from(location.clone()).create_store(FilePath::new("")).unwrap();
        Self { location, store, _directory: directory }
    }

    pub async fn list_paths(&self, prefix: &str) -> Vec<Path> {
        let objects = self.store.get_objects().list(Some(&prefix.into()));
        let mut paths: Vec<_> =
            objects.map_ok(|object| object.location).try_collect().await.unwrap();
        paths.sort();
        paths
    }

    pub async fn read_object(&self, path: &Path) -> Bytes {
        self.store.get_objects().get(path).await.unwrap().bytes().await.unwrap()
    }

    /// `None` deletes the object.
    pub async fn set_object(&self, path: &Path, bytes: Option<Bytes>) {
        let objects = self.store.get_objects();
        match bytes {
            Some(bytes) => drop(objects.put(path, bytes.into()).await.unwrap()),
            None => objects.delete(path).await.unwrap(),
        }
    }
}

pub struct History {
    pub builder: ChainBuilder,
    pub blocks: Vec<Arc<CommittedBlock>>,
    pub snapshots: Vec<(SnapshotId, Bytes)>,
}

impl History {
    pub fn new() -> Self {
        let chain = TestChain::with_genesis_change(&[1; 4], ACCOUNT_COUNT, |genesis| {
            genesis.parameters.snapshot_interval_blocks = SNAPSHOT_INTERVAL_BLOCKS;
        });
        Self { builder: ChainBuilder::new(chain, None), blocks: Vec::new(), snapshots: Vec::new() }
    }

    /// Has a change of configuration, and an outage that leaves two windows empty. The last block
    /// only commits the window before it.
    pub fn with_outage() -> Self {
        let mut history = Self::new();
        history.add_transfers(65_000, 2);
        history.add_transfers(65_150, 0);
        history.add_configuration_update(89_900);
        for offset_ms in [90_000, 100_000, 185_000, 186_000, 215_000] {
            history.add_transfers(offset_ms, 2);
        }
        history.add_transfers(500_000, 1);
        history
    }

    pub fn get_context(&self) -> Arc<ChainContext> {
        self.builder.chain.context.clone()
    }

    pub fn get_archived_blocks(&self) -> &[Arc<CommittedBlock>] {
        &self.blocks[..self.blocks.len() - 1]
    }

    /// Adds a block that closes `offset_ms` after genesis. Its expiries include both extremes.
    pub fn add_transfers(&mut self, offset_ms: u64, count: usize) {
        let chain = &self.builder.chain;
        let sign_transfer = |index: usize| {
            let lifetime_ms = [MAX_EXPIRY_MS, 3, DEFAULT_EXPIRY_MS][index % 3];
            let expiry_ms = GENESIS_TIME_MS.add_ms(offset_ms + lifetime_ms);
            chain.sign_transfer(1 + (index + self.blocks.len()) % (ACCOUNT_COUNT - 1), expiry_ms)
        };
        self.add_block(offset_ms, &(0..count).map(sign_transfer).collect::<Vec<_>>());
    }

    pub fn add_configuration_update(&mut self, offset_ms: u64) {
        let (chain, expiry_ms) = (&self.builder.chain, GENESIS_TIME_MS.add_ms(offset_ms + 1000));
        let changes = vec![ConfigurationChange::SetBatchQuota { batch_quota_bytes: 1 << 20 }];
        let configuration_hash = chain.context.configuration_hash;
        let update = ConfigurationUpdate { configuration_hash, changes };
        let approvals = chain.approve_update(&update, 0..4);
        let operation = Operation::UpdateConfiguration { update, approvals };
        self.add_block(offset_ms, &[chain.sign_operation(0, expiry_ms, operation)]);
        assert_eq!(self.builder.proofs.len(), 1);
    }

    pub fn add_block(&mut self, offset_ms: u64, transactions: &[Transaction]) {
        let close_ms = GENESIS_TIME_MS.add_ms(offset_ms);
        let seal_batch = |chunk| self.builder.chain.create_batch(1, close_ms, chunk);
        let batches = transactions.chunks(1000).map(seal_batch).collect();
        self.blocks.push(self.builder.commit_block(close_ms, batches));
        if let Some(snapshot) = self.builder.ledger.take_pending_snapshot() {
            let mut bytes = Vec::new();
            self.snapshots.push((snapshot.write_to(&mut bytes).unwrap(), bytes.into()));
        }
    }

    /// Returns the same blocks with other commit proofs, as another validator serves them.
    pub fn copy_blocks(&self) -> Vec<Arc<CommittedBlock>> {
        let copy_block = |block: &Arc<CommittedBlock>| {
            let mut copy = CommittedBlock::clone(block);
            copy.record.proof = self.builder.sign_commit_proof(&copy.record.header);
            Arc::new(copy)
        };
        self.blocks.iter().map(copy_block).collect()
    }

    pub async fn write_archive(&self, store: &Store, window_ms: u64) -> Result<Archive> {
        let archive = Archive::open_or_create(store.clone(), self.get_context(), window_ms).await?;
        archive.store_configurations(&self.builder.proofs).await?;
        append_blocks(&archive, &self.copy_blocks()).await?;
        Ok(archive)
    }

    pub async fn open_archive(&self, store: &TestStore) -> Archive {
        Archive::open(store.store.clone(), self.get_context()).await.unwrap()
    }

    /// Asserts that a new handle finds every transaction, and that the archive verifies.
    pub async fn assert_complete(&self, store: &TestStore) {
        let archive = self.open_archive(store).await;
        assert_eq!(self.count_failed_lookups(&archive).await, 0);
        let (summary, errors) = run_scrub(&archive, Vec::new()).await;
        assert_eq!(errors, Vec::<String>::new());
        assert_eq!(summary.block_count, self.get_archived_blocks().len() as u64);
    }

    /// Looks up every archived transaction. Each answer must be right, or report damage.
    pub async fn count_failed_lookups(&self, archive: &Archive) -> usize {
        let mut failure_count = 0;
        for expected in self.get_archived_blocks() {
            for (expected_index, entry) in (0..).zip(&expected.body.entries) {
                match archive.find_transaction(entry.id).await {
                    Ok(TransactionLookup::Found { block, index }) => {
                        assert_eq!(block.record.header, expected.record.header);
                        assert_eq!(index, expected_index);
                        let certificate = archive.create_certificate(&block, index).unwrap();
                        certificate.verify(&self.get_context()).unwrap();
                    }
                    Err(error) if error.is_damage() => failure_count += 1,
                    other => panic!("the lookup of {} gave {other:?}", entry.id),
                }
            }
        }
        failure_count
    }
}

pub fn create_scrub(archive: &Archive) -> Scrub {
    let heights = Height(1)..=archive.get_end().last_height;
    Scrub { heights, client_signatures: false, ledger: None, repair_sources: Vec::new() }
}

/// Returns the summary, and the messages of the damage that remains.
pub async fn run_scrub(archive: &Archive, sources: Vec<Archive>) -> (ScrubSummary, Vec<String>) {
    let mut errors = Vec::new();
    let record_damage = |event| {
        if let ScrubEvent::Damaged { damage, repair_error } = event {
            errors.push(format!("{damage}; {:?}", repair_error.map(|error| error.to_string())));
        }
    };
    let scrub = Scrub { repair_sources: sources, ..create_scrub(archive) };
    (archive.run_scrub(scrub, record_damage).await.unwrap(), errors)
}

/// Returns the window's last height.
pub async fn verify_first_window(archive: &Archive) -> Result<Height> {
    let window = archive.verify_window(archive.list_all_windows().start, Checks::default()).await?;
    Ok(window.last_header.height)
}

/// Verifies the windows that `inventory` does not find unchanged.
pub async fn has_damage(archive: &Archive, inventory: &mut Inventory) -> bool {
    inventory.forget_changed_windows().await.unwrap();
    for number in archive.list_all_windows() {
        if !inventory.get_records().contains_key(&number) {
            ignore_damage(inventory.verify_window(number).await).unwrap();
        }
    }
    inventory.get_records().len() < archive.list_all_windows().count()
}
