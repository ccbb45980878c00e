//! Opening an archive, and what it keeps in memory: its extent and the configurations.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    BlockHeader, CertificateError, ChainContext, ChainId, ConfigurationChain, ConfigurationProof,
    Height, MAX_EXPIRY_MS, Nonce, Timestamp,
};
use futures_util::TryStreamExt;
use object_store::path::Path;
use parking_lot::{Mutex, RwLock};

use crate::index_proof::IndexRoots;
use crate::layout::{
    FRAGMENT_PREFIXES, INDEX_PREFIX, SEGMENT_PREFIXES, encode_envelope, get_configuration_path,
    get_index_path, get_numbered_path, get_root_path, parse_object_number, parse_window_number,
};
use crate::segment_scan::SegmentScan;
use crate::suspect_windows::SuspectWindows;
use crate::window::{Window, WindowTable};
use crate::{ArchiveError, Result, Store, WindowNumber};

/// With this length, the blocks that can hold a transaction span at most two windows.
pub const DEFAULT_WINDOW_MS: u64 = MAX_EXPIRY_MS;
const WINDOW_MS_RANGE: RangeInclusive<u64> = 100..=600_000;
/// The limit on the search for a certified block in a store that has only segments.
const MAX_SCANNED_WINDOW_COUNT: usize = 16;

/// The only object that is rewritten. Its extent can lag, after a crash or a slower second writer.
#[derive(BorshSerialize, BorshDeserialize)]
struct Root {
    chain_id: ChainId,
    store_id: Nonce,
    window_ms: u64,
    extent: Option<Extent>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct Extent {
    /// The window of height 1.
    pub first_window: WindowNumber,
    /// The window of `last_header`.
    pub last_window: WindowNumber,
    /// The window of its child, or a lower bound.
    pub next_window: WindowNumber,
    pub last_header: BlockHeader,
}

/// The archive holds heights 1 to `last_height`, which are all blocks with a time before `end_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ArchiveEnd {
    pub last_height: Height,
    pub end_ms: Timestamp,
}

/// A handle to one archive. Clones share their view of its end.
#[derive(Clone)]
pub struct Archive {
    pub(crate) store: Store,
    pub(crate) genesis: Arc<ChainContext>,
    pub(crate) store_id: Nonce,
    pub(crate) window_ms: u64,
    /// `None` if lookups trust the store's indexes.
    pub(crate) index_roots: Option<Arc<IndexRoots>>,
    pub(crate) auction_catalog: Arc<Mutex<crate::auction_catalog::AuctionCatalog>>,
    pub(crate) block_cache: Option<Arc<crate::lookup::BlockCache>>,
    extent: Arc<RwLock<Option<Extent>>>,
    configurations: Arc<RwLock<Arc<ConfigurationChain>>>,
    suspect_windows: Arc<Mutex<SuspectWindows>>,
}

impl Archive {
    /// Opens an existing archive, and writes nothing.
    pub async fn open(store: Store, genesis: Arc<ChainContext>) -> Result<Self> {
        let damage = match store.read_value(&get_root_path()).await {
            Err(error) if error.is_damage() => error,
            root => return Self::from_root(store, genesis, root?).await,
        };
        let error = match rebuild_root(&store, &genesis).await {
            Ok(Some(root)) => return Self::from_root(store, genesis, root).await,
            Ok(None) if matches!(damage, ArchiveError::Damaged { .. }) => damage,
            Ok(None) => ArchiveError::NoArchive(store.get_name().to_owned()),
            Err(error) if error.is_damage() => error,
            Err(error) => return Err(error),
        };
        let Some(root) = rebuild_root_from_segments(&store, &genesis).await? else {
            return Err(error);
        };
        // A concurrent writer can have created the root, and then these segments, since the read.
        if let Some(root) = ignore_damage(store.read_value(&get_root_path()).await)? {
            return Self::from_root(store, genesis, root).await;
        }
        let archive = Self::from_root(store, genesis, root).await?;
        // Segments do not name their chain, so one of the first blocks must be certified by it.
        let numbers =
            archive.list_first_windows(&SEGMENT_PREFIXES, archive.list_all_windows()).await?;
        let end_window =
            numbers.iter().take(MAX_SCANNED_WINDOW_COUNT).max().map_or(0, |last| last + 1);
        let mut blocks =
            archive.stream_intact_blocks(Timestamp(0)..archive.get_window_start(end_window));
        blocks.try_next().await?.map(|_| archive).ok_or(error)
    }

    async fn from_root(store: Store, genesis: Arc<ChainContext>, root: Root) -> Result<Self> {
        let Root { chain_id, store_id, window_ms, extent } = root;
        if chain_id != genesis.chain_id {
            return Err(ArchiveError::WrongChain { found: chain_id, expected: genesis.chain_id });
        }
        check_window_length(window_ms)?;
        let configurations = Arc::new(RwLock::new(ConfigurationChain::new(genesis.clone()).into()));
        let extent = Arc::new(RwLock::new(extent));
        let suspect_windows = Arc::default();
        let archive = Self {
            store,
            genesis,
            store_id,
            window_ms,
            index_roots: None,
            block_cache: None,
            auction_catalog: Arc::default(),
            extent,
            configurations,
            suspect_windows,
        };
        archive.refresh_end().await?;
        Ok(archive)
    }

    /// `window_ms` applies only if `store` holds no archive yet.
    pub async fn open_or_create(
        store: Store,
        genesis: Arc<ChainContext>,
        window_ms: u64,
    ) -> Result<Self> {
        check_window_length(window_ms)?;
        // Rayon panics if it cannot start its threads, which a thread limit could cause later.
        rayon::current_num_threads();
        store.restore_deleted_archive().await?;
        match Self::open(store.clone(), genesis.clone()).await {
            Err(ArchiveError::NoArchive(_)) => {}
            // A recovered root can have a new id, on which concurrent writers must agree.
            Ok(archive) if ignore_damage(archive.verify_root().await)?.is_none() => {
                let path = get_root_path();
                store
                    .create_object(&path, encode_envelope(&path, &archive.get_root()).into())
                    .await?;
                if ignore_damage(store.read_value::<Root>(&path).await)?.is_none() {
                    archive.write_root().await?;
                }
                return Self::open(store, genesis).await;
            }
            result => return result,
        }
        let (path, store_id) = (get_root_path(), Nonce(rand::random()));
        let root = Root { chain_id: genesis.chain_id, store_id, window_ms, extent: None };
        let bytes = bytes::Bytes::from(encode_envelope(&path, &root));
        store.create_object(&path, bytes.clone()).await?;
        // Some S3-compatible stores ignore `If-None-Match`, on which concurrent writers rely.
        if store.create_object(&path, bytes).await? {
            store.delete_object(&path).await?;
            let name = store.get_name();
            return Err(ArchiveError::InvalidLocation(format!(
                "{name} ignores conditional writes"
            )));
        }
        Self::open(store, genesis).await
    }

    /// Learns of the windows and configurations that another handle or process has added.
    pub async fn refresh_end(&self) -> Result<ArchiveEnd> {
        if self.get_extent().is_none()
            && let Some(Root { extent: Some(extent), .. }) =
                ignore_damage(self.store.read_value(&get_root_path()).await)?
        {
            self.advance_extent(extent);
        }
        // Only a listing distinguishes a damaged or missing index from the end of the archive.
        for number in self.list_trailing_windows().await? {
            let window = ignore_damage(self.read_window(number).await)?;
            if let Some(window) = window.filter(|window| !window.blocks.is_empty()) {
                self.record_window(number, &window.table);
            }
        }
        // The proofs are read last, because a writer stores them before the windows that need them.
        self.refresh_configurations().await.map(|()| self.get_end())
    }

    pub(crate) async fn refresh_configurations(&self) -> Result<()> {
        loop {
            let number = self.get_configurations().get_latest().configuration_number + 1;
            let proof =
                ignore_damage(self.store.read_value(&get_configuration_path(number)).await)?;
            let mut chain = ConfigurationChain::clone(&self.get_configurations());
            let is_valid = proof.is_some_and(|proof| chain.append_proofs(&[proof]).is_ok());
            if !is_valid || chain.get_latest().configuration_number < number {
                return Ok(());
            }
            self.advance_configurations(chain);
        }
    }

    /// Returns the windows after the archive's end whose commit the names of the indexes show.
    pub(crate) async fn list_trailing_windows(&self) -> Result<Vec<WindowNumber>> {
        let next_window = self.get_extent().map(|extent| extent.next_window);
        let mut numbers = list_indexes(&self.store, next_window.unwrap_or(0)).await?;
        if let Some(number) = next_window.filter(|number| numbers.first() > Some(number)) {
            numbers.insert(0, number);
        }
        Ok(numbers)
    }

    pub fn get_store(&self) -> &Store {
        &self.store
    }

    /// Records that a lookup has met damage in a window.
    pub fn report_suspect_window(&self, number: WindowNumber) {
        self.suspect_windows.lock().add_window(number);
    }

    /// They include the window that was taken last, until the next call of `take_suspect_window`.
    pub fn list_suspect_windows(&self) -> BTreeSet<WindowNumber> {
        self.suspect_windows.lock().list_windows()
    }

    /// Call it only after the result for the previous window has been saved and published.
    pub fn take_suspect_window(&self) -> Option<WindowNumber> {
        self.suspect_windows.lock().take_window()
    }

    pub fn get_end(&self) -> ArchiveEnd {
        match &*self.extent.read() {
            Some(extent) => ArchiveEnd {
                last_height: extent.last_header.height,
                end_ms: self.get_window_start(extent.next_window),
            },
            None => ArchiveEnd { last_height: Height(0), end_ms: Timestamp(0) },
        }
    }

    /// Returns the random id that the archive got at its creation. Writers with one id are one copy.
    pub fn get_store_id(&self) -> Nonce {
        self.store_id
    }

    /// Returns the windows from that of height 1 to that of the last block.
    pub fn list_all_windows(&self) -> std::ops::Range<WindowNumber> {
        self.list_windows(Timestamp(0)..Timestamp(u64::MAX))
    }

    /// Returns the header of the last archived block, or the genesis header.
    pub fn get_last_header(&self) -> BlockHeader {
        self.get_extent().map_or(self.genesis.genesis_header.clone(), |extent| extent.last_header)
    }

    pub fn get_configurations(&self) -> Arc<ConfigurationChain> {
        self.configurations.read().clone()
    }

    /// Verifies and stores the proofs that the archive lacks. They must be in order.
    pub async fn store_configurations(&self, proofs: &[ConfigurationProof]) -> Result<()> {
        let mut chain = ConfigurationChain::clone(&self.get_configurations());
        let stored_count = chain.get_proofs().len();
        chain.append_proofs(proofs)?;
        self.write_proofs(&chain.get_proofs()[stored_count..]).await?;
        self.advance_configurations(chain);
        Ok(())
    }

    fn advance_configurations(&self, chain: ConfigurationChain) {
        let mut current = self.configurations.write();
        if chain.get_proofs().len() > current.get_proofs().len() {
            *current = Arc::new(chain);
        }
    }

    /// Returns the context of `header`, which the object at `path` holds.
    pub(crate) fn find_context(
        &self,
        path: &Path,
        header: &BlockHeader,
    ) -> Result<Arc<ChainContext>> {
        let chain = self.get_configurations();
        chain.find_header_context(header).cloned().map_err(|error| match error {
            CertificateError::UnknownConfiguration(_) => {
                let path = get_configuration_path(chain.get_latest().configuration_number + 1);
                let detail =
                    format!("block {} needs it, but it is missing or invalid", header.height);
                ArchiveError::from_damage(&path, detail)
            }
            error => ArchiveError::from_damage(path, error),
        })
    }

    pub(crate) fn get_extent(&self) -> Option<Extent> {
        self.extent.read().clone()
    }

    fn advance_extent(&self, extent: Extent) {
        let mut current = self.extent.write();
        if current.as_ref().is_none_or(|current| current.next_window < extent.next_window) {
            *current = Some(extent);
        }
    }

    /// Extends the archive by a committed window.
    pub(crate) fn record_window(&self, number: WindowNumber, table: &WindowTable) {
        let first_window = match self.get_extent() {
            Some(extent) => extent.first_window,
            None if table.parent.height == Height(0) => number,
            // The first indexes are lost, and no block precedes the genesis time.
            None => self.get_window_number(self.genesis.genesis_header.time_ms),
        };
        self.advance_extent(create_extent(first_window, number, table));
    }

    /// Records the index that has replaced that of the last window. Its `next_window` can be lower.
    pub(crate) fn replace_last_window(&self, number: WindowNumber, table: &WindowTable) {
        if let Some(extent) = self.extent.write().as_mut().filter(|it| it.last_window == number) {
            *extent = create_extent(extent.first_window, number, table);
        }
    }

    /// Replaces the lower bound that stood in for the window of height 1 while its index was lost.
    pub(crate) async fn set_first_window(&self, number: WindowNumber) -> Result<()> {
        if let Some(extent) = &mut *self.extent.write() {
            extent.first_window = number;
        }
        self.write_root().await
    }

    /// Fails if another process has initialized the store again. Two ids would make one store count
    /// as two copies.
    pub async fn check_store_id(&self) -> Result<()> {
        ignore_damage(self.verify_root().await).map(drop)
    }

    /// Like [`Self::check_store_id`], but also fails if the root is missing or damaged.
    pub async fn verify_root(&self) -> Result<()> {
        let Root { store_id: found, .. } = self.store.read_value(&get_root_path()).await?;
        let expected = self.store_id;
        (found == expected).then_some(()).ok_or(ArchiveError::ReplacedStore { found, expected })
    }

    pub(crate) async fn write_root(&self) -> Result<()> {
        self.check_store_id().await?;
        self.store.write_value(&get_root_path(), &self.get_root()).await
    }

    fn get_root(&self) -> Root {
        let (chain_id, store_id) = (self.genesis.chain_id, self.store_id);
        Root { chain_id, store_id, window_ms: self.window_ms, extent: self.get_extent() }
    }

    /// Checks that the root and the known configuration proofs are readable.
    pub async fn verify_metadata(&self) -> Result<()> {
        self.store.read_value::<Root>(&get_root_path()).await?;
        for number in 1..=self.get_configurations().get_latest().configuration_number {
            self.store.read_value::<ConfigurationProof>(&get_configuration_path(number)).await?;
        }
        Ok(())
    }

    /// Writes the root and the known configuration proofs again, from memory.
    pub async fn repair_metadata(&self) -> Result<()> {
        self.write_proofs(self.get_configurations().get_proofs()).await?;
        self.write_root().await
    }

    async fn write_proofs(&self, proofs: &[ConfigurationProof]) -> Result<()> {
        for proof in proofs {
            let path = get_configuration_path(proof.configuration.number);
            self.store.write_value(&path, proof).await?;
        }
        Ok(())
    }

    pub(crate) async fn read_window(&self, number: WindowNumber) -> Result<Window> {
        self.read_index(number, get_index_path(number)).await
    }

    pub(crate) async fn read_index(&self, number: WindowNumber, path: Path) -> Result<Window> {
        let window = Window::read_at(&self.store, number, path).await?;
        let WindowTable { chain_id, window_ms, .. } = window.table;
        if (chain_id, window_ms) != (self.genesis.chain_id, self.window_ms) {
            return Err(window.create_error("it belongs to another archive"));
        }
        Ok(window)
    }

    pub fn get_window_number(&self, time_ms: Timestamp) -> WindowNumber {
        time_ms.0 / self.window_ms
    }

    pub fn get_window_start(&self, number: WindowNumber) -> Timestamp {
        Timestamp(number.saturating_mul(self.window_ms))
    }

    pub(crate) fn create_end_error(&self) -> ArchiveError {
        let ArchiveEnd { last_height, end_ms } = self.get_end();
        ArchiveError::NotArchived { last_height, end_ms }
    }
}

fn check_window_length(window_ms: u64) -> Result<()> {
    let is_valid = WINDOW_MS_RANGE.contains(&window_ms);
    is_valid.then_some(()).ok_or(ArchiveError::InvalidWindowLength(window_ms))
}

fn create_extent(first_window: u64, last_window: u64, table: &WindowTable) -> Extent {
    let (next_window, last_header) = (table.next_window, table.last_header.clone());
    Extent { first_window, last_window, next_window, last_header }
}

/// Turns a missing or damaged object into `None`.
pub fn ignore_damage<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_damage() => Ok(None),
        result => result.map(Some),
    }
}

/// Returns the windows from `first_window` on that have an index object, in ascending order.
pub(crate) async fn list_indexes(
    store: &Store,
    first_window: WindowNumber,
) -> Result<Vec<WindowNumber>> {
    let prefix = Path::from(INDEX_PREFIX);
    let paths: Vec<_> = match first_window.checked_sub(1) {
        Some(previous) => store.list_objects_after(&prefix, &get_index_path(previous)).await?,
        None => store.list_objects(&prefix).try_collect().await?,
    };
    let mut numbers: Vec<_> = paths.iter().filter_map(parse_object_number).collect();
    // Some S3-compatible stores ignore the offset of a listing.
    numbers.retain(|&number| number >= first_window);
    numbers.sort_unstable();
    Ok(numbers)
}

/// Recovers a lost root from a listing of all indexes. Returns `None` if there is none.
async fn rebuild_root(store: &Store, genesis: &ChainContext) -> Result<Option<Root>> {
    let numbers = list_indexes(store, 0).await?;
    let Some(&lowest) = numbers.first() else { return Ok(None) };
    let first = ignore_damage(Window::read(store, lowest).await)?;
    for &number in numbers.iter().rev() {
        // A crash can leave some of an outage's indexes, which precede a commit.
        let window = ignore_damage(Window::read(store, number).await)?;
        let Some(Window { table, .. }) = window.filter(|window| !window.blocks.is_empty()) else {
            continue;
        };
        let first_window = match first {
            Some(first) if first.table.last_header.height == Height(0) => first.table.next_window,
            Some(first) if first.table.parent.height == Height(0) => lowest,
            // The first indexes are lost too, and no block precedes the genesis time.
            _ => genesis.genesis_header.time_ms.0 / table.window_ms,
        };
        tracing::warn!(store = store.get_name(), "the archive's root is lost; listed its indexes");
        let extent = Some(create_extent(first_window, number, &table));
        let WindowTable { chain_id, store_id, window_ms, .. } = table;
        return Ok(Some(Root { chain_id, store_id, window_ms, extent }));
    }
    Err(ArchiveError::from_damage(&get_root_path(), "it is lost, and no index is readable"))
}

/// Recovers a root that ends with the last complete window of the segments, if there is one. Only
/// the root and the indexes hold the store's id, so it is new.
async fn rebuild_root_from_segments(store: &Store, genesis: &ChainContext) -> Result<Option<Root>> {
    let (chain_id, mut numbers) = (genesis.chain_id, BTreeSet::new());
    for prefix in SEGMENT_PREFIXES {
        let mut paths = store.list_objects(&prefix.into());
        while let Some(path) = paths.try_next().await? {
            numbers.extend(parse_window_number(&path).filter(|&number| number > 0));
        }
    }
    let Some(&lowest) = numbers.first() else { return Ok(None) };
    for &last_window in numbers.iter().rev() {
        let listings = FRAGMENT_PREFIXES
            .map(|prefix| store.list_objects(&get_numbered_path(prefix, last_window)));
        if futures_util::stream::select_all(listings).try_next().await?.is_some() {
            continue;
        }
        let scan = SegmentScan::read_unindexed(store, chain_id, last_window, &[]).await?;
        let Some(last_header) = scan.find_final_header().cloned() else { continue };
        // The quotient is exact, because every window number since 1982 exceeds every `window_ms`.
        let window_ms = last_header.time_ms.0 / last_window;
        check_window_length(window_ms)?;
        let first_scan = SegmentScan::read_unindexed(store, chain_id, lowest, &[]).await?;
        let first_window = match first_scan.headers.contains_key(&Height(1)) {
            true => lowest,
            false => genesis.genesis_header.time_ms.0 / window_ms,
        };
        tracing::warn!(
            store = store.get_name(),
            "the archive's root and indexes are lost; listed its segments"
        );
        let extent =
            Some(Extent { first_window, last_window, next_window: last_window + 1, last_header });
        return Ok(Some(Root { chain_id, store_id: Nonce(rand::random()), window_ms, extent }));
    }
    Ok(None)
}
