//! Committed blocks for clients: from memory if they are recent, else from disk on other threads.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use dalton_admission::{Origin, Resource};
use dalton_cache::Cache;
use dalton_client_protocol::{Block, QueryError, Reply};
use dalton_node_runtime::LogThrottle;
use dalton_node_server::RECORD_SIZE_FACTOR;
use dalton_storage::{BlockReader, StorageError, TransactionLookup};
use dalton_types::{
    BlockContent, BlockHeader, BlockRecord, CommittedBlock, Height, Timestamp, TransactionId,
    get_encoded_size,
};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use crate::admission::Allowance;
use crate::recent_blocks::RecentBlocks;

pub const DISK_THREAD_COUNT: usize = 5;
/// A query that waits longer for a disk thread fails as overloaded.
const DISK_QUEUE_TIMEOUT: Duration = Duration::from_secs(5);
/// While admission is limited, a lane pauses after each read for this multiple of its duration.
const OVERLOAD_PAUSE_FACTOR: u32 = 9;
const MAX_OVERLOAD_PAUSE: Duration = Duration::from_secs(1);

const BLOCK_CACHE_BYTES: usize = 64 << 20;
const RECORD_CACHE_BYTES: usize = 64 << 20;

/// Each kind of disk work has a thread of its own, so that no kind can starve another.
#[derive(Clone, Copy)]
pub enum DiskLane {
    Certificates,
    Queries,
    Searches,
    Archives,
    Accounts,
}

impl DiskLane {
    fn get_resource(self) -> Resource {
        match self {
            Self::Certificates => Resource::CertificateDisk,
            Self::Queries => Resource::QueryDisk,
            Self::Searches => Resource::SearchDisk,
            Self::Archives => Resource::ArchiveDisk,
            Self::Accounts => Resource::AccountDisk,
        }
    }
}

/// A request looks here before it queues for a disk thread, and again on that thread. So requests
/// for one block share one read, and none waits for a turn of another address.
struct Caches {
    blocks: Cache<Height, Arc<CommittedBlock>>,
    records: Cache<Height, Arc<BlockRecord>>,
}

impl Caches {
    fn read_block(&self, reader: &BlockReader, height: Height) -> ReadResult<CommittedBlock> {
        read_through_cache(&self.blocks, height, || {
            Ok(reader.read_block(height)?.map(|block| (block.estimate_memory_bytes(), block)))
        })
    }

    fn read_record(&self, reader: &BlockReader, height: Height) -> ReadResult<BlockRecord> {
        read_through_cache(&self.records, height, || {
            let record = reader.read_record(height)?;
            Ok(record.map(|it| (RECORD_SIZE_FACTOR * get_encoded_size(&it), Arc::new(it))))
        })
    }
}

/// `None` if the store lacks the block.
type ReadResult<T> = Result<Option<Arc<T>>, StorageError>;

fn read_through_cache<T>(
    cache: &Cache<Height, Arc<T>>,
    height: Height,
    read: impl FnOnce() -> Result<Option<(usize, Arc<T>)>, StorageError>,
) -> ReadResult<T> {
    // Absence passes through the cache as `Err(None)`, because it must not be cached.
    let load = || read().map_err(Some)?.map(|(size_bytes, value)| (value, size_bytes)).ok_or(None);
    cache.find_or_load_value(height, load).map(Some).or_else(|error| error.map_or(Ok(None), Err))
}

pub struct Blocks {
    recent: RecentBlocks,
    reader: BlockReader,
    lanes: [Arc<Semaphore>; DISK_THREAD_COUNT],
    caches: Arc<Caches>,
    allowance: Allowance,
    error_throttle: RefCell<LogThrottle>,
}

impl Blocks {
    pub fn new(recent: RecentBlocks, reader: BlockReader, allowance: Allowance) -> Self {
        let lanes = std::array::from_fn(|_| Arc::new(Semaphore::new(1)));
        Self {
            recent,
            reader,
            lanes,
            caches: Arc::new(Caches {
                blocks: Cache::new(BLOCK_CACHE_BYTES),
                records: Cache::new(RECORD_CACHE_BYTES),
            }),
            allowance,
            error_throttle: RefCell::default(),
        }
    }

    /// `height` must not be above the last published height.
    pub async fn load_block(
        &self,
        lane: DiskLane,
        height: Height,
    ) -> Result<Arc<CommittedBlock>, QueryError> {
        let cached =
            self.recent.find_block(height).or_else(|| self.caches.blocks.find_value(&height));
        if let Some(block) = cached {
            return Ok(block);
        }
        let caches = self.caches.clone();
        let read_block = move |reader: &BlockReader| caches.read_block(reader, height);
        self.read_disk(lane, read_block).await?.ok_or(QueryError::NotRetained)
    }

    /// Like [`Self::load_block`], but the block may lack its batches.
    pub async fn load_entries(
        &self,
        lane: DiskLane,
        height: Height,
    ) -> Result<Arc<CommittedBlock>, QueryError> {
        match self.recent.find_entries(height) {
            Some(block) => Ok(block),
            None => self.load_block(lane, height).await,
        }
    }

    /// Reads the block's batches only if the entries are needed.
    pub async fn load_block_reply(
        &self,
        height: Height,
        include_entries: bool,
    ) -> Result<Block, QueryError> {
        if include_entries || self.recent.find_entries(height).is_some() {
            let block = self.load_entries(DiskLane::Queries, height).await?;
            let entries = include_entries.then(|| block.body.entries.clone());
            return Ok(Block::from_record(&block.record, entries));
        }
        Ok(Block::from_record(&*self.load_stored_record(height).await?, None))
    }

    /// Returns the block's events without reading its batches.
    pub async fn load_events(&self, height: Height) -> Result<BlockContent, QueryError> {
        if let Some(block) = self.recent.find_entries(height) {
            return Ok(BlockContent::from_record(&block.record));
        }
        Ok(BlockContent::from_record(&*self.load_stored_record(height).await?))
    }

    async fn load_stored_record(&self, height: Height) -> Result<Arc<BlockRecord>, QueryError> {
        if let Some(record) = self.caches.records.find_value(&height) {
            return Ok(record);
        }
        let caches = self.caches.clone();
        let read_record = move |reader: &BlockReader| caches.read_record(reader, height);
        self.read_disk(DiskLane::Queries, read_record).await?.ok_or(QueryError::NotRetained)
    }

    /// Returns the first block at or after `time_ms`, and its parent's header.
    pub async fn find_block_at(
        &self,
        time_ms: Timestamp,
        genesis_header: BlockHeader,
    ) -> Result<Reply, QueryError> {
        let caches = self.caches.clone();
        let find_block = move |reader: &BlockReader| {
            // Read first, so that it excludes a block that is stored after the search.
            let committed_height = reader.get_last_height();
            let Some(height) = reader.find_height_at_or_after(time_ms)? else {
                return Ok(Err(QueryError::HeightNotReached { committed_height }));
            };
            let parent = match height.subtract_blocks(1) {
                Height(0) => Some(genesis_header),
                height => caches.read_record(reader, height)?.map(|it| it.header.clone()),
            };
            let found = parent.zip(caches.read_record(reader, height)?).map(|(parent, record)| {
                Reply::BlockAt {
                    parent: Box::new(parent),
                    block: Block::from_record(&record, None),
                }
            });
            Ok(found.ok_or(QueryError::NotRetained))
        };
        self.read_disk(DiskLane::Queries, find_block).await?
    }

    /// Returns the position of a transaction whose expiry a committed block has reached. `None`
    /// proves that it has none and never will.
    pub async fn search_expired_transaction(
        &self,
        id: TransactionId,
    ) -> Result<Option<(Arc<CommittedBlock>, u32)>, QueryError> {
        match self.read_disk(DiskLane::Searches, move |reader| reader.find_transaction(&id)).await?
        {
            TransactionLookup::Found { block, index } => Ok(Some((block, index))),
            TransactionLookup::Incomplete => Err(QueryError::NotRetained),
            TransactionLookup::Absent { searched_time_ms, .. } => {
                id.is_expired_at(searched_time_ms).then_some(None).ok_or(QueryError::Unavailable)
            }
        }
    }

    /// Each address has one entry in the queue of `lane`.
    pub async fn read_disk<T: Send + 'static>(
        &self,
        lane: DiskLane,
        read: impl FnOnce(&BlockReader) -> Result<T, StorageError> + Send + 'static,
    ) -> Result<T, QueryError> {
        let (origin, semaphore) = (Origin::find_current(), self.lanes[lane as usize].clone());
        let acquire_permit = async move {
            let _turn = match origin {
                Some(origin) => Some(origin.acquire_turn(lane.get_resource()).await),
                None => None,
            };
            semaphore.acquire_owned().await
        };
        let reader = self.reader.clone();
        // The thread holds the permit, because cancelling this future does not stop the read.
        let (allowance, runtime) = (self.allowance.clone(), tokio::runtime::Handle::current());
        let read_and_pause = move |permit| {
            let started_at = Instant::now();
            let result = read(&reader);
            if allowance.is_limited() {
                let pause = MAX_OVERLOAD_PAUSE.min(OVERLOAD_PAUSE_FACTOR * started_at.elapsed());
                runtime.spawn(async move {
                    tokio::time::sleep(pause).await;
                    drop(permit);
                });
            }
            result
        };
        // In the client's task, the permit would stay idle until its address has the thread's turn.
        let mut tasks = JoinSet::new();
        tasks.spawn_local(async move {
            let permit = tokio::time::timeout(DISK_QUEUE_TIMEOUT, acquire_permit).await;
            let permit = permit.map_err(|_| QueryError::Overloaded)?;
            let result = tokio::task::spawn_blocking(|| read_and_pause(permit)).await;
            result.map_err(|_| QueryError::Unavailable)
        });
        let result = tasks.join_next().await.expect("the set has one task");
        result.map_err(|_| QueryError::Unavailable)??.map_err(|error| {
            if self.error_throttle.borrow_mut().record_occurrence().is_some() {
                tracing::error!(%error, "cannot read a block for a client");
            }
            QueryError::Unavailable
        })
    }
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;
    use std::sync::atomic::{AtomicUsize, Ordering};

    use dalton_admission::{Origins, Thread};
    use dalton_storage::{Storage, StorageConfig};
    use dalton_types::ValidatorIndex;
    use dalton_types::testing::TestChain;
    use tokio::task::{LocalSet, spawn_local, yield_now};

    use super::*;

    #[tokio::test]
    async fn a_disk_read_overtakes_the_reads_of_another_address() {
        let (directory, context) = (tempfile::tempdir().unwrap(), TestChain::new(&[1], 0).context);
        let config = StorageConfig::new(directory.path().join("data"), context, ValidatorIndex(0));
        Storage::create(&config).unwrap();
        let (storage, _) = Storage::open(&config, |_| {}).unwrap();
        let recent = RecentBlocks::new(Height(0));
        let blocks = Rc::new(Blocks::new(recent, storage.get_reader(), Allowance::default()));
        let (origins, read_count) = (Origins::default(), Arc::new(AtomicUsize::new(0)));
        let start_read = |host| {
            let (blocks, read_count) = (blocks.clone(), read_count.clone());
            let read = move |_: &_| Ok(read_count.fetch_add(1, Ordering::Relaxed));
            let task = async move { blocks.read_disk(DiskLane::Queries, read).await };
            let origin = origins.create_origin([127, 0, 0, host].into(), Instant::now());
            spawn_local(origin.run_task(Thread::Clients, task))
        };
        let count_earlier_reads = async {
            let busy_lane = blocks.lanes[DiskLane::Queries as usize].acquire().await;
            let mut last_read = None;
            for host in [1; 100].into_iter().chain([2]) {
                last_read = Some(start_read(host));
                for _ in 0..20 {
                    yield_now().await;
                }
            }
            drop(busy_lane);
            last_read.unwrap().await
        };
        let count = LocalSet::new().run_until(count_earlier_reads).await.unwrap();
        assert_eq!(count, Some(Ok(1)));
    }

    #[tokio::test]
    async fn the_readers_of_stored_blocks_share_one_decoding_of_each() {
        let (directory, chain) = (tempfile::tempdir().unwrap(), TestChain::new(&[1], 0));
        let config = StorageConfig::new(
            directory.path().join("data"),
            chain.context.clone(),
            ValidatorIndex(0),
        );
        Storage::create(&config).unwrap();
        let mut header = chain.context.genesis_header.clone();
        let (mut storage, _) = Storage::open(&config, |_| {}).unwrap();
        for _ in 0..2 {
            let block = chain.commit_block(&header, Vec::new());
            header = block.record.header.clone();
            storage.store_block(Arc::new(block));
        }
        // Reopened, so that the storage holds no block in memory.
        drop(storage);
        let (storage, _) = Storage::open(&config, |_| {}).unwrap();
        let blocks =
            Blocks::new(RecentBlocks::new(Height(2)), storage.get_reader(), Allowance::default());
        let load_block = async |height| {
            let block = blocks.load_block(DiskLane::Queries, Height(height)).await.unwrap();
            (block, blocks.load_events(Height(height)).await.unwrap().time_votes)
        };
        let loads = futures_util::future::join_all([1, 2, 1, 2].map(load_block));
        let loaded = LocalSet::new().run_until(loads).await;
        for (first, second) in loaded.iter().zip(&loaded[2..]) {
            assert!(Arc::ptr_eq(&first.0, &second.0) && Arc::ptr_eq(&first.1, &second.1));
        }
    }
}
