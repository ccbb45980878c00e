//! Lookups. Each block that they return has been checked against its commit certificate.

use std::ops::Range;
use std::sync::Arc;

use dalton_cache::Cache;
use dalton_types::{
    BlockHeader, CertifiedHeader, CommittedBlock, DEFAULT_EXPIRY_MS, Digest, Height, MAX_EXPIRY_MS,
    PublicKey, Timestamp, TransactionCertificate, TransactionId,
};
use futures_util::stream::{self, BoxStream};
use futures_util::{StreamExt, TryStreamExt};
use object_store::path::Path;

use crate::archive::ignore_damage;
use crate::keys::IndexKey;
use crate::layout::{POINTER_INTERVAL_BLOCKS, get_height_pointer_path};
use crate::search::HeightSearch;
use crate::segment::decode_block;
use crate::store::{REQUEST_CONCURRENCY, run_blocking};
use crate::window::{BlockLocation, Window};
use crate::{Archive, ArchiveError, Result, WindowNumber};

/// The blocks that a stream reads ahead.
const BLOCK_CONCURRENCY: usize = 4;

const BLOCK_CACHE_BYTES: usize = 128 << 20;

/// By the height and time in the index, and the hash of the stored frame.
pub(crate) type BlockCache = Cache<(Height, Timestamp, Digest), Arc<CommittedBlock>>;

pub type BlockStream = BoxStream<'static, Result<Arc<CommittedBlock>>>;

#[derive(Clone, Debug)]
pub enum TransactionLookup {
    Found {
        block: Arc<CommittedBlock>,
        index: u32,
    },
    /// The transaction has no position, and never will.
    Absent,
    /// No block before `end_ms` holds the transaction, but a later one can.
    NotArchived {
        end_ms: Timestamp,
    },
}

#[derive(Clone, Copy, PartialEq)]
enum IndexTrust {
    /// For a result whose recipient checks the links between its headers.
    Unproven,
    Proven,
}

impl Archive {
    /// Makes the lookups of this value and its clones share decoded blocks. Each still reads the
    /// store and verifies the certificate, so the cache hides no damage.
    pub fn with_block_cache(mut self) -> Self {
        self.block_cache = Some(Arc::new(Cache::new(BLOCK_CACHE_BYTES)));
        self
    }

    /// Searches the windows in the two minutes before the expiry of `id`.
    pub async fn find_transaction(&self, id: TransactionId) -> Result<TransactionLookup> {
        // The end is read first: the windows searched must cover everything before it.
        let expiry_ms = id.get_expiry_ms();
        let end_ms = self.get_end().end_ms.min(expiry_ms);
        let mut numbers: Vec<_> =
            self.list_windows(expiry_ms.subtract_ms(MAX_EXPIRY_MS)..expiry_ms).collect();
        let likeliest = self.get_window_number(expiry_ms.subtract_ms(DEFAULT_EXPIRY_MS));
        numbers.sort_by_key(|number| number.abs_diff(likeliest));
        let (mut searched_indexes, mut damage) = (Vec::new(), Ok(()));
        for number in numbers {
            match self.search_window(number, id, &mut searched_indexes).await {
                Ok(Some(found)) => return Ok(found),
                Ok(None) => {}
                // Another window can still hold the transaction.
                Err(error) if error.is_damage() => damage = Err(error),
                Err(error) => return Err(error),
            }
        }
        damage?;
        if searched_indexes.is_empty() {
            self.prove_start(expiry_ms).await?;
        }
        for index in searched_indexes {
            self.prove_index(&index).await?;
        }
        let end_ms = self.limit_to_proven_end(end_ms).await?;
        Ok(match id.is_expired_at(end_ms) {
            true => TransactionLookup::Absent,
            false => TransactionLookup::NotArchived { end_ms },
        })
    }

    /// If the archive's extent starts at or after `end_ms`, proves that no block is earlier.
    async fn prove_start(&self, end_ms: Timestamp) -> Result<()> {
        let first_window = self.list_all_windows().start;
        if self.index_roots.is_some()
            && self.genesis.genesis_header.time_ms < end_ms
            && end_ms <= self.get_window_start(first_window)
        {
            self.read_index_from(first_window, Timestamp(0), IndexTrust::Proven).await?;
        }
        Ok(())
    }

    /// Adds the window's index to `searched_indexes` if it does not list `id`.
    async fn search_window(
        &self,
        number: WindowNumber,
        id: TransactionId,
        searched_indexes: &mut Vec<Window>,
    ) -> Result<Option<TransactionLookup>> {
        let search_index = async {
            let window = self.read_window(number).await?;
            let found = self.search_index(&window, id).await?;
            if found.is_none() {
                window.require_all_blocks()?;
                searched_indexes.push(window);
            }
            Ok::<_, ArchiveError>(found)
        };
        let damage = match search_index.await {
            Err(error) if error.is_damage() => error,
            result => return result,
        };
        for fragment in self.read_window_fragments(number).await? {
            if let Some(Some(found)) = ignore_damage(self.search_index(&fragment, id).await)? {
                return Ok(Some(found));
            }
        }
        Err(damage)
    }

    async fn search_index(
        &self,
        window: &Window,
        id: TransactionId,
    ) -> Result<Option<TransactionLookup>> {
        for location in window.search_key(&self.store, IndexKey::Transaction(id)).await? {
            let block = self.read_block_at(window, location).await?;
            if let Some(index) = block.body.entries.iter().position(|entry| entry.id == id) {
                return Ok(Some(TransactionLookup::Found { block, index: index as u32 }));
            }
        }
        Ok(None)
    }

    /// Returns a certificate that verifies from the genesis file alone, or `None` if `block` has no
    /// transaction at `index` or is of an unknown configuration.
    pub fn create_certificate(
        &self,
        block: &CommittedBlock,
        index: u32,
    ) -> Option<TransactionCertificate> {
        let (header, proof) = (block.record.header.clone(), block.record.proof.clone());
        let configurations = self.get_configurations().find_proofs(header.configuration_hash);
        let certified = Arc::new(CertifiedHeader { header, proof });
        Some(TransactionCertificate {
            configurations: configurations.ok()?,
            ..TransactionCertificate::new(certified, block.body.prove_entry(index)?)
        })
    }

    pub async fn read_block(&self, height: Height) -> Result<Arc<CommittedBlock>> {
        self.read_listed_block(&self.find_index(height).await?, height).await
    }

    /// Returns the index of the window that holds `height`, or else a fragment that lists it.
    async fn find_index(&self, height: Height) -> Result<Window> {
        match self.find_window(height).await {
            Err(error) if error.is_damage() => {
                self.read_height_fragments(height).await?.pop().ok_or(error)
            }
            result => result,
        }
    }

    /// Reads a block that `window` lists. If it is damaged there, a fragment can have a copy.
    pub(crate) async fn read_listed_block(
        &self,
        window: &Window,
        height: Height,
    ) -> Result<Arc<CommittedBlock>> {
        let damage = match self.read_block_at(window, window.get_location(height)).await {
            Err(error) if error.is_damage() => error,
            result => return result,
        };
        for fragment in self.read_height_fragments(height).await? {
            let result = self.read_block_at(&fragment, fragment.get_location(height)).await;
            if let Some(found) = ignore_damage(result)? {
                return Ok(found);
            }
        }
        Err(damage)
    }

    /// Returns the header of the parent of `child`. It does not need the window before `child`'s.
    pub async fn read_parent_header(&self, child: &BlockHeader) -> Result<BlockHeader> {
        let table = self
            .read_index_from(
                self.get_window_number(child.time_ms),
                child.time_ms,
                IndexTrust::Unproven,
            )
            .await?
            .0
            .table;
        if table.parent.get_hash() == child.parent_hash {
            return Ok(table.parent);
        }
        Ok(self.read_block(child.height.subtract_blocks(1)).await?.record.header.clone())
    }

    /// Returns the height of the first block with a time at or after `time_ms`.
    pub async fn find_height_at_time(&self, time_ms: Timestamp) -> Result<Height> {
        let extent = self.get_extent().filter(|extent| time_ms <= extent.last_header.time_ms);
        let first_window = extent.ok_or_else(|| self.create_end_error())?.first_window;
        let number = self.get_window_number(time_ms).max(first_window);
        let (window, _) = self.read_index_from(number, time_ms, IndexTrust::Unproven).await?;
        let earlier_count = window.blocks.partition_point(|block| block.time_ms < time_ms);
        Ok(window.table.parent.height.add_blocks(earlier_count as u64 + 1))
    }

    /// Returns an index of the window's blocks from `start_ms` on. If that is a fragment that can end
    /// before the window does, it also returns the damage, which applies to the time after it.
    async fn read_index_from(
        &self,
        number: WindowNumber,
        start_ms: Timestamp,
        trust: IndexTrust,
    ) -> Result<(Window, Option<ArchiveError>)> {
        let read_index = async {
            let window = self.read_window(number).await?;
            if start_ms < window.table.parent.time_ms {
                window.require_all_blocks()?;
            }
            if trust == IndexTrust::Proven {
                self.prove_index(&window).await?;
            }
            Ok::<_, ArchiveError>((window, None))
        };
        let damage = match read_index.await {
            Err(error) if error.is_damage() => error,
            result => return result,
        };
        let start_ms = start_ms.max(self.get_window_start(number));
        let next = ignore_damage(self.read_window(number + 1).await)?;
        let is_suffix = |fragment: &Window| {
            next.as_ref().is_some_and(|next| next.table.parent == fragment.table.last_header)
        };
        let fragment = (self.read_window_fragments(number).await?.into_iter())
            .filter(|fragment| {
                fragment.table.covers_time(start_ms)
                    || (is_suffix(fragment) && start_ms > fragment.table.last_header.time_ms)
            })
            .max_by_key(|fragment| fragment.table.last_header.height);
        let Some(fragment) = fragment else { return Err(damage) };
        let is_complete = is_suffix(&fragment);
        if trust == IndexTrust::Proven {
            self.prove_index(&fragment).await?;
            if let Some(next) = next.filter(|_| is_complete) {
                self.prove_index(&next).await?;
            }
        }
        Ok((fragment, (!is_complete).then_some(damage)))
    }

    /// Streams the blocks from `first_height` to the archive's present end.
    pub async fn stream_blocks(&self, first_height: Height) -> Result<BlockStream> {
        let start_ms = self.find_index(first_height).await?.get_location(first_height).time_ms;
        Ok(self.stream_period(start_ms..self.get_end().end_ms, None))
    }

    /// Streams the blocks in `period` that have a transaction or an event of `account`, in order.
    /// It makes up to two reads per window of `period`, and one per block.
    pub fn stream_account_blocks(
        &self,
        account: PublicKey,
        period: Range<Timestamp>,
    ) -> Result<BlockStream> {
        if period.end > self.get_end().end_ms {
            return Err(self.create_end_error());
        }
        let key = IndexKey::Account(account);
        let archive = self.clone();
        let open_stream = async move {
            archive.prove_start(period.end).await.map(|()| archive.stream_period(period, Some(key)))
        };
        let blocks = stream::once(open_stream).try_flatten();
        Ok(blocks.try_filter(move |block| std::future::ready(key.is_in_block(block))).boxed())
    }

    fn stream_period(&self, period: Range<Timestamp>, key: Option<IndexKey>) -> BlockStream {
        let (numbers, archive) = (self.list_windows(period.clone()), self.clone());
        let trust = if key.is_some() { IndexTrust::Proven } else { IndexTrust::Unproven };
        let list_blocks = move |number| {
            let (archive, period) = (archive.clone(), period.clone());
            async move {
                let (window, damage) = archive.read_index_from(number, period.start, trust).await?;
                let damage =
                    damage.filter(|_| period.end > window.table.last_header.time_ms.add_ms(1));
                let window = Arc::new(window);
                let mut locations = match key {
                    Some(key) => window.search_key(&archive.store, key).await?,
                    None => window.blocks.clone(),
                };
                locations.retain(|block| period.contains(&block.time_ms));
                let reads = stream::iter(locations).map(move |location| {
                    let (archive, window) = (archive.clone(), window.clone());
                    Ok(async move { archive.read_listed_block(&window, location.height).await })
                });
                Ok::<_, ArchiveError>(reads.chain(stream::iter(damage.map(Err))))
            }
        };
        let reads = stream::iter(numbers).map(list_blocks).buffered(REQUEST_CONCURRENCY);
        // An error keeps its position after the blocks before it.
        let run_read = async |read: Result<_>| read?.await;
        reads.try_flatten().map(run_read).buffered(BLOCK_CONCURRENCY).boxed()
    }

    /// Returns the windows with an index that overlap `period`.
    pub(crate) fn list_windows(&self, period: Range<Timestamp>) -> Range<WindowNumber> {
        let Some(extent) = self.get_extent().filter(|_| !period.is_empty()) else { return 0..0 };
        let last = self.get_window_number(period.end.subtract_ms(1)).min(extent.last_window);
        self.get_window_number(period.start).max(extent.first_window)..last + 1
    }

    /// Returns the window that holds `height`.
    pub(crate) async fn find_window(&self, height: Height) -> Result<Window> {
        if !(Height(1)..=self.get_end().last_height).contains(&height) {
            return Err(self.create_end_error());
        }
        let damage = match self.follow_pointer(height).await {
            Err(error) if error.is_damage() => error,
            result => return result,
        };
        let HeightSearch::Found(window) = self.search_height(height).await? else {
            return Err(damage);
        };
        let pointer_height = height.subtract_blocks((height.0 - 1) % POINTER_INTERVAL_BLOCKS);
        if let HeightSearch::Found(owner) = self.search_height(pointer_height).await? {
            self.report_suspect_window(owner.number);
        }
        Ok(*window)
    }

    async fn follow_pointer(&self, height: Height) -> Result<Window> {
        let path = get_height_pointer_path(height);
        let mut number = self.store.read_value(&path).await?;
        let mut failure = None;
        for _ in 0..POINTER_INTERVAL_BLOCKS {
            match self.read_window(number).await {
                Ok(window) if window.table.parent.height >= height => break,
                Ok(window) if window.table.last_header.height >= height => return Ok(window),
                Ok(window) => (number, failure) = (window.table.next_window, None),
                // The damaged window need not be the one that holds `height`.
                Err(error) if error.is_damage() && self.list_all_windows().contains(&number) => {
                    (number, failure) = (number + 1, failure.or(Some(error)));
                }
                Err(error) => return Err(failure.unwrap_or(error)),
            }
        }
        let detail = format!("it does not lead to block {height}");
        Err(failure.unwrap_or_else(|| ArchiveError::from_damage(&path, detail)))
    }

    pub(crate) async fn read_block_at(
        &self,
        window: &Window,
        location: BlockLocation,
    ) -> Result<Arc<CommittedBlock>> {
        let (archive, path) = (self.clone(), window.get_segment_path(location.segment_index));
        let frame = self.store.read_range(&path, location.range.clone()).await?;
        run_blocking(move || {
            let decode_frame = || archive.decode_frame(&path, &location, &frame).map(Arc::new);
            let block = match &archive.block_cache {
                None => decode_frame()?,
                Some(cache) => {
                    let key = (location.height, location.time_ms, Digest::hash_bulk(&frame));
                    let add_size =
                        |block: Arc<CommittedBlock>| (block.clone(), block.estimate_memory_bytes());
                    cache.find_or_load_value(key, || decode_frame().map(add_size))?
                }
            };
            let (header, proof) = (&block.record.header, &block.record.proof);
            let result = proof.verify(&*archive.find_context(&path, header)?, header);
            result.map_err(|error| create_block_error(&path, location.height, error))?;
            Ok(block)
        })
        .await
    }

    /// Decodes a block, and checks that it is the one that the index describes.
    pub(crate) fn decode_frame(
        &self,
        path: &Path,
        location: &BlockLocation,
        frame: &[u8],
    ) -> Result<CommittedBlock> {
        let block = decode_block(self.genesis.chain_id, frame)
            .map_err(|detail| create_block_error(path, location.height, detail))?;
        let header = &block.record.header;
        if (header.height, header.time_ms) != (location.height, location.time_ms) {
            let detail = "its height or time differs from the index";
            return Err(create_block_error(path, location.height, detail));
        }
        Ok(block)
    }
}

pub(crate) fn create_block_error(
    path: &Path,
    height: Height,
    cause: impl std::fmt::Display,
) -> ArchiveError {
    ArchiveError::from_damage(path, format!("block {height}: {cause}"))
}
