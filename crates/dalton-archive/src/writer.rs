//! Appending blocks.
//!
//! Segments are named by their digest and pointers follow from the chain, so writers cannot
//! overwrite each other with different content. Two writers' segments can differ, because a block
//! has many valid commit proofs. The conditional creation of the index selects one writer's, and
//! comes after everything that the index needs.
//!
//! An index also states the window of the next block. If a chain recovery discards that block, the
//! chain can continue earlier, so the writer reopens the last window and replaces its index.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dalton_types::{BlockHeader, CommittedBlock, Digest, Height};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use tokio::task::JoinHandle;
use tokio::time::Instant;

use crate::archive::{ignore_damage, list_indexes};
use crate::block_check::{check_parent, create_placeholder_parent, is_placeholder};
use crate::index::{Entry, encode_buckets, list_entries};
use crate::keys::list_pointers;
use crate::layout::{
    FRAGMENT_PREFIXES, TAIL_PREFIX, encode_envelope, get_fragment_path, get_index_path,
    get_segment_path, get_segment_prefix, get_tail_path, parse_tail_path,
};
use crate::segment::{SEGMENT_BYTES, encode_block};
use crate::store::{REQUEST_CONCURRENCY, join_task, run_blocking};
use crate::window::{BucketEntry, FrameEntry, SegmentEntry, Window, WindowTable};
use crate::{Archive, ArchiveError, BlockError, Result, WindowNumber};

const MAX_CONCURRENT_UPLOADS: usize = 4;

/// Dropping it discards the blocks of the open window, which are not archived yet.
pub struct ArchiveWriter {
    archive: Archive,
    open_window: Option<WindowBuilder>,
}

impl ArchiveWriter {
    pub fn new(archive: Archive) -> Self {
        Self { archive, open_window: None }
    }

    /// Continues with the block of `first_header`, which is above the archive's end, because no copy
    /// has its parent. Its window is partial, and the windows before it count as damaged.
    pub fn resume_after_loss(archive: Archive, first_header: &BlockHeader) -> Self {
        let number = archive.get_window_number(first_header.time_ms);
        let parent = create_placeholder_parent(first_header);
        Self { open_window: Some(WindowBuilder::new(&archive, number, parent, false)), archive }
    }

    /// Stores the blocks of the open window as a fragment, because its next block is lost.
    pub async fn store_open_window(self) -> Result<()> {
        match self.open_window.filter(|window| !window.table.list_heights().is_empty()) {
            Some(window) => window.store_fragment().await,
            None => Ok(()),
        }
    }

    /// Stores the open window's unfinished segment as a *tail*, unless the store has it intact, because
    /// on a halted chain no block commits that window. After a failed upload of an earlier segment, [`Self::get_next_height`]
    /// is back at the archive's end.
    pub async fn store_tail(&mut self) -> Result<()> {
        let Some(mut window) = self.open_window.take() else { return Ok(()) };
        window.wait_for_uploads(0).await?;
        window.wait_for_tail_upload().await;
        let (store, window) = (&self.archive.store, self.open_window.insert(window));
        let end = (window.number, window.table.last_header.height);
        let path = get_tail_path(end.0, end.1);
        if !store.read_object(&path).await.is_ok_and(|bytes| bytes == window.segment_bytes) {
            let result = store.write_object(&path, window.segment_bytes.clone().into()).await;
            result.inspect_err(|error| window.tail_failure = Some(error.to_string()))?;
        }
        window.tail_failure = None;
        (window.tail_offset, window.unstored_since) = (window.segment_bytes.len(), None);
        // A later tail stays: since a restart, the only sources may have been behind it.
        delete_tails(&self.archive, |other_end| other_end < end).await
    }

    /// Starts to upload the blocks that no segment or tail holds as a further tail, once the first of
    /// them has waited for `min_age`. It never waits for the store. After a failed upload of a
    /// segment, [`Self::get_next_height`] is back at the archive's end.
    pub async fn start_tail_upload(&mut self, min_age: Duration) -> Result<()> {
        let is_due = |window: &mut WindowBuilder| {
            window.unstored_since.is_some_and(|since| since.elapsed() >= min_age)
                && window.uploads.iter().all(JoinHandle::is_finished)
                && window.tail_upload.iter().all(JoinHandle::is_finished)
        };
        let Some(mut window) = self.open_window.take_if(is_due) else { return Ok(()) };
        // A tail must not follow a gap.
        window.wait_for_uploads(0).await?;
        window.wait_for_tail_upload().await;
        let path = get_tail_path(window.number, window.table.last_header.height);
        let bytes = Bytes::copy_from_slice(&window.segment_bytes[window.tail_offset..]);
        let store = self.archive.store.clone();
        let end = (window.table.segments.len(), window.segment_bytes.len());
        // Another writer's tail of that name can start earlier, and replace the tails before it.
        let upload = async move { store.create_object(&path, bytes).await.map(|_| end) };
        (window.tail_upload, window.unstored_since) = (Some(tokio::spawn(upload)), None);
        self.open_window = Some(window);
        Ok(())
    }

    /// Fails if the last known upload of the open window's tail has failed.
    pub fn check_tail_upload(&self) -> Result<(), &str> {
        self.open_window
            .as_ref()
            .and_then(|window| window.tail_failure.as_deref())
            .map_or(Ok(()), Err)
    }

    /// Returns the header of the parent of the block that [`Self::append_block`] needs next.
    pub fn get_last_header(&self) -> BlockHeader {
        let open_header = self.open_window.as_ref().map(|window| window.table.last_header.clone());
        open_header.unwrap_or_else(|| self.archive.get_last_header())
    }

    pub fn get_next_height(&self) -> Height {
        self.get_last_header().height.add_blocks(1)
    }

    /// Appends a block that the caller has verified, after storing the proof of its configuration.
    /// A block below [`Self::get_next_height`] is ignored.
    ///
    /// The first block of a window commits the window before it. After a store error or a
    /// cancellation, [`Self::get_next_height`] is back at the archive's end.
    pub async fn append_block(&mut self, block: Arc<CommittedBlock>) -> Result<()> {
        let (header, parent) = (&block.record.header, self.get_last_header());
        let height = header.height;
        if height <= parent.height {
            return Ok(());
        }
        let configurations = self.archive.get_configurations();
        check_parent(&parent, header)
            .and_then(|()| Ok(configurations.find_header_context(header)?))
            .map_err(|source| ArchiveError::InvalidBlock { height, source })?;

        let number = self.archive.get_window_number(header.time_ms);
        let mut open_window = self.open_window.take();
        if open_window.is_none() && header.time_ms < self.archive.get_end().end_ms {
            open_window = Some(self.reopen_last_window(&parent).await?);
        }
        let mut window = match open_window {
            Some(window) if window.number == number => window,
            complete => {
                if let Some(window) = complete {
                    self.commit_window(window, number).await?;
                }
                WindowBuilder::new(&self.archive, number, parent, false)
            }
        };
        window.add_block(block).await?;
        self.open_window = Some(window);
        Ok(())
    }

    /// Returns a builder with the blocks of the last window, which ends with `last_header`.
    async fn reopen_last_window(&self, last_header: &BlockHeader) -> Result<WindowBuilder> {
        let (archive, number) =
            (&self.archive, self.archive.get_window_number(last_header.time_ms));
        if archive.refresh_end().await?.last_height != last_header.height {
            return Err(ArchiveError::Conflict(get_index_path(number)));
        }
        let height = last_header.height.add_blocks(1);
        tracing::error!(%height, "a chain recovery has discarded the block that ended a window");
        // An interrupted commit can have left empty indexes that lead to the discarded block.
        for later_number in list_indexes(&archive.store, number + 1).await? {
            let index = ignore_damage(archive.read_window(later_number).await)?;
            if let Some(index) = index.filter(|index| index.table.last_header == *last_header) {
                archive.store.delete_object(&index.path).await?;
            }
        }
        let index = archive.read_window(number).await?;
        let mut window = WindowBuilder::new(archive, number, index.table.parent.clone(), false);
        window.is_reopened = true;
        for location in index.blocks.iter().filter(|block| block.height < height) {
            window.add_block(archive.read_listed_block(&index, location.height).await?).await?;
        }
        if window.get_last_header() != last_header {
            return Err(index.create_error("it does not end with the archive's last block"));
        }
        Ok(window)
    }

    async fn commit_window(
        &self,
        mut window: WindowBuilder,
        next_window: WindowNumber,
    ) -> Result<()> {
        window.wait_for_tail_upload().await;
        let (archive, number, is_reopened) = (&self.archive, window.number, window.is_reopened);
        let (parent, last_header) = (window.table.parent.clone(), window.table.last_header.clone());
        let parent_window = archive.get_window_number(parent.time_ms);
        if parent.height > Height(0) && !is_reopened {
            write_empty_windows(archive, parent_window + 1..number, &parent).await?;
        }
        let (path, bytes) = window.finish_proven_index(next_window).await?;
        match is_reopened {
            true => archive.store.write_object(&path, bytes.clone()).await?,
            false => drop(archive.store.create_object(&path, bytes.clone()).await?),
        }
        let stored = match archive.read_window(number).await {
            Err(ArchiveError::Damaged { .. }) => {
                archive.store.write_object(&path, bytes).await?;
                archive.read_window(number).await?
            }
            result => result?,
        };
        if (&stored.table.last_header, stored.table.next_window) != (&last_header, next_window) {
            return Err(ArchiveError::Conflict(path));
        }
        if is_reopened {
            archive.replace_last_window(number, &stored.table);
            // The auditor has read back only the previous index.
            archive.report_suspect_window(number);
        }
        archive.record_window(number, &stored.table);
        archive.write_root().await?;
        // On some S3-compatible stores, concurrent conditional writes all succeed. So a window's
        // segments are deleted only one commit later, when its index no longer changes.
        if parent.height > Height(0)
            && let Some(previous) = ignore_damage(archive.read_window(parent_window).await)?
        {
            delete_unreferenced_segments(archive, &previous).await?;
        }
        // The tails of a partial window can hold blocks that its index does not list.
        if !is_placeholder(&parent) {
            let ends = (number, Height(0))..=(number, last_header.height);
            delete_tails(archive, |end| ends.contains(&end)).await?;
        }
        Ok(())
    }
}

/// Deletes the tails whose window and last height satisfy `is_obsolete`.
async fn delete_tails(
    archive: &Archive,
    is_obsolete: impl Fn((WindowNumber, Height)) -> bool,
) -> Result<()> {
    let mut paths: Vec<_> = archive.store.list_objects(&TAIL_PREFIX.into()).try_collect().await?;
    paths.retain(|path| parse_tail_path(path).is_some_and(&is_obsolete));
    let delete_tail = |path| {
        let store = archive.store.clone();
        async move { store.delete_object(&path).await }
    };
    stream::iter(paths).map(delete_tail).buffered(REQUEST_CONCURRENCY).try_collect().await
}

/// Writes the indexes of `numbers`, the windows between `parent` and its child.
async fn write_empty_windows(
    archive: &Archive,
    numbers: Range<WindowNumber>,
    parent: &BlockHeader,
) -> Result<()> {
    let next_window = numbers.end;
    let write_index = |number| {
        let (store, window) =
            (archive.store.clone(), WindowBuilder::new(archive, number, parent.clone(), false));
        async move {
            let (path, bytes) = window.finish_proven_index(next_window).await?;
            store.create_object(&path, bytes).await.map(|_| ())
        }
    };
    stream::iter(numbers).map(write_index).buffered(REQUEST_CONCURRENCY).try_collect().await
}

/// Deletes what crashed or slower writers uploaded. None of them can commit `window` any more.
pub(crate) async fn delete_unreferenced_segments(archive: &Archive, window: &Window) -> Result<()> {
    // The other segments of a partial window can hold blocks that its index does not list.
    if is_placeholder(&window.table.parent) {
        return Ok(());
    }
    let referenced = window.list_segment_paths();
    let stored = archive.store.list_objects(&get_segment_prefix(window.number, false));
    for path in stored.try_collect::<Vec<_>>().await? {
        if !referenced.contains(&path) {
            archive.store.delete_object(&path).await?;
        }
    }
    Ok(())
}

/// Uploads a window's segments as they fill, and keeps its index entries in memory.
pub(crate) struct WindowBuilder {
    archive: Archive,
    number: WindowNumber,
    /// Whether the window has an index, which its commit replaces.
    is_reopened: bool,
    table: WindowTable,
    entries: Vec<Entry>,
    pointers: Vec<(Path, u64)>,
    segment_bytes: Vec<u8>,
    segment_frames: Vec<FrameEntry>,
    uploads: VecDeque<JoinHandle<Result<SegmentEntry>>>,
    /// Tails hold `segment_bytes` up to this offset.
    tail_offset: usize,
    /// Returns the index of the tail's segment, and the offset of its end.
    tail_upload: Option<JoinHandle<Result<(usize, usize)>>>,
    tail_failure: Option<String>,
    /// When the first block was added whose upload has not started.
    unstored_since: Option<Instant>,
}

impl WindowBuilder {
    pub fn new(
        archive: &Archive,
        number: WindowNumber,
        parent: BlockHeader,
        is_repaired: bool,
    ) -> Self {
        let table = WindowTable {
            chain_id: archive.genesis.chain_id,
            store_id: archive.store_id,
            window_ms: archive.window_ms,
            last_header: parent.clone(),
            parent,
            next_window: number,
            is_repaired,
            segments: Vec::new(),
            buckets: Vec::new(),
        };
        Self {
            archive: archive.clone(),
            number,
            is_reopened: false,
            table,
            entries: Vec::new(),
            pointers: Vec::new(),
            segment_bytes: Vec::new(),
            segment_frames: Vec::new(),
            uploads: VecDeque::new(),
            tail_offset: 0,
            tail_upload: None,
            tail_failure: None,
            unstored_since: None,
        }
    }

    pub fn get_last_header(&self) -> &BlockHeader {
        &self.table.last_header
    }

    /// `block` must be the child of the last one, and have a time in the window.
    pub async fn add_block(&mut self, block: Arc<CommittedBlock>) -> Result<()> {
        let (header, number) = (block.record.header.clone(), self.number);
        let ordinal = self.table.last_header.height.0 - self.table.parent.height.0;
        let encode = move || {
            (encode_block(&block), list_entries(&block, ordinal), list_pointers(&block, number))
        };
        let (frame, entries, pointers) = run_blocking(encode).await;
        let source = BlockError::Oversized;
        let frame = frame.ok_or(ArchiveError::InvalidBlock { height: header.height, source })?;
        self.entries.extend(entries);
        self.pointers.extend(pointers);
        self.segment_bytes.extend(&frame);
        let size_bytes = frame.len() as u32;
        self.segment_frames.push(FrameEntry { size_bytes, time_ms: header.time_ms });
        self.table.last_header = header;
        self.unstored_since.get_or_insert_with(Instant::now);
        if self.segment_bytes.len() >= SEGMENT_BYTES {
            self.wait_for_uploads(MAX_CONCURRENT_UPLOADS - 1).await?;
            self.start_upload();
        }
        Ok(())
    }

    /// Stores the segments and pointers, and returns the index for the caller to store.
    pub async fn finish_index(self, next_window: WindowNumber) -> Result<(Path, Bytes)> {
        let path = get_index_path(self.number);
        self.encode_index(&path, next_window).await.map(|bytes| (path, bytes))
    }

    /// Like [`Self::finish_index`], if `next_window` is that of the last block's verified child.
    async fn finish_proven_index(self, next_window: WindowNumber) -> Result<(Path, Bytes)> {
        let (roots, number) = (self.archive.index_roots.clone(), self.number);
        let (path, bytes) = self.finish_index(next_window).await?;
        if let Some(roots) = roots {
            roots.add_index(&Window::decode(number, path.clone(), bytes.clone())?);
        }
        Ok((path, bytes))
    }

    pub async fn store_fragment(self) -> Result<()> {
        let (store, number) = (self.archive.store.clone(), self.number);
        let heights = self.table.list_heights();
        let [path, marker_path] =
            FRAGMENT_PREFIXES.map(|prefix| get_fragment_path(prefix, number, &heights));
        // A fragment's `next_window` is unknown, and no lookup reads it.
        store.write_object(&path, self.encode_index(&path, number + 1).await?).await?;
        store.write_object(&marker_path, Bytes::new()).await
    }

    async fn encode_index(mut self, path: &Path, next_window: WindowNumber) -> Result<Bytes> {
        if !self.segment_frames.is_empty() {
            self.start_upload();
        }
        let entries = std::mem::take(&mut self.entries);
        let buckets = run_blocking(move || encode_buckets(entries)).await;
        self.wait_for_uploads(0).await?;
        let Self { archive, mut table, pointers, .. } = self;
        archive.record_auctions(self.number, &pointers);
        let write_pointer = |(path, value): (Path, u64)| {
            let store = archive.store.clone();
            async move { store.write_value(&path, &value).await }
        };
        let writes = stream::iter(pointers).map(write_pointer);
        writes.buffered(REQUEST_CONCURRENCY).try_collect::<()>().await?;

        table.next_window = next_window;
        table.buckets = buckets.iter().map(|bucket| BucketEntry::new(bucket)).collect();
        let mut bytes = encode_envelope(path, &table);
        buckets.iter().for_each(|bucket| bytes.extend(bucket));
        Ok(bytes.into())
    }

    fn start_upload(&mut self) {
        let bytes = Bytes::from(std::mem::take(&mut self.segment_bytes));
        let frames = std::mem::take(&mut self.segment_frames);
        (self.tail_offset, self.unstored_since) = (0, None);
        let (store, number, is_repaired) =
            (self.archive.store.clone(), self.number, self.table.is_repaired);
        self.uploads.push_back(tokio::spawn(async move {
            let (digest, bytes) = run_blocking(move || (Digest::hash_bulk(&bytes), bytes)).await;
            store.write_object(&get_segment_path(number, is_repaired, digest), bytes).await?;
            Ok(SegmentEntry { digest, frames })
        }));
    }

    /// After a failure, the next tail repeats the blocks.
    async fn wait_for_tail_upload(&mut self) {
        let Some(upload) = self.tail_upload.take() else { return };
        let segment_count = self.table.segments.len() + self.uploads.len();
        let result = join_task(upload).await;
        self.tail_failure = result.as_ref().err().map(ToString::to_string);
        if let Ok((index, offset)) = result
            && index == segment_count
        {
            self.tail_offset = offset;
        }
    }

    async fn wait_for_uploads(&mut self, max_pending_count: usize) -> Result<()> {
        while self.uploads.len() > max_pending_count
            && let Some(upload) = self.uploads.pop_front()
        {
            self.table.segments.push(join_task(upload).await?);
        }
        Ok(())
    }
}
