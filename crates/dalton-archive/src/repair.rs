//! Rebuilding a window from the blocks of other copies.
//!
//! Copies hold the same blocks but not the same bytes, so a repair takes verified blocks and not
//! objects. It takes each block from any copy that has it intact, starting with the damaged one,
//! and needs no index or pointer of that copy.

use std::sync::Arc;

use dalton_types::{BlockHeader, CommittedBlock, Height, Timestamp};
use futures_util::StreamExt;

use crate::archive::ignore_damage;
use crate::block_check::verify_block;
use crate::layout::get_index_path;
use crate::lookup::BlockStream;
use crate::segment_scan::SegmentReader;
use crate::window::Window;
use crate::writer::{WindowBuilder, delete_unreferenced_segments};
use crate::{
    Archive, ArchiveError, Checks, FragmentWriter, Result, Tail, VerifiedWindow, WindowNumber,
};

/// Rewrites one window and its pointers from its own segments and from blocks that the caller
/// supplies.
pub struct WindowRepair {
    archive: Archive,
    number: WindowNumber,
    builder: WindowBuilder,
    segments: SegmentReader,
    /// Known once the window has all its blocks.
    next_window: Option<WindowNumber>,
}

impl WindowRepair {
    /// `parent` is the verified header of the last block before the window.
    pub fn new(archive: Archive, number: WindowNumber, parent: BlockHeader) -> Self {
        let builder = WindowBuilder::new(&archive, number, parent, true);
        let segments = SegmentReader::new(&archive, number..number + 1);
        Self { archive, number, builder, segments, next_window: None }
    }

    /// Adds the next blocks as far as the window's segments hold them. Returns the height of the
    /// block that [`Self::add_block`] then needs, or `None` once the window is complete. The last
    /// such height is that of the first block after the window.
    pub async fn add_stored_blocks(&mut self) -> Result<Option<Height>> {
        while self.next_window.is_none() {
            let parent = self.builder.get_last_header();
            match self.segments.find_child(&self.archive, parent).await? {
                Some(block) => self.add_block(block).await?,
                None => return Ok(Some(parent.height.add_blocks(1))),
            }
        }
        Ok(None)
    }

    /// For when no other copy has the next block. Returns whether the store shows that it is after
    /// the window, which is then complete.
    pub async fn infer_end(&mut self) -> Result<bool> {
        let (archive, number) = (&self.archive, self.number);
        let last_header = self.builder.get_last_header();
        self.next_window = archive.find_child_window(last_header, number).await?;
        if self.next_window.is_none() {
            let later_windows = number + 1..archive.list_all_windows().end;
            archive.restore_first_window(later_windows.clone()).await?;
            let mut segments = SegmentReader::new(archive, later_windows);
            let child = segments.find_child(archive, last_header).await?;
            self.next_window =
                child.map(|child| archive.get_window_number(child.record.header.time_ms));
        }
        self.next_window.take_if(|next_window| *next_window <= number);
        Ok(self.next_window.is_some())
    }

    /// `block` must come from [`CommittedBlock::assemble`]. After [`ArchiveError::InvalidBlock`],
    /// another copy of the block can be added.
    pub async fn add_block(&mut self, block: Arc<CommittedBlock>) -> Result<()> {
        let header = block.record.header.clone();
        let configurations = self.archive.get_configurations();
        verify_block(&configurations, self.builder.get_last_header(), &block.record)
            .map_err(|source| ArchiveError::InvalidBlock { height: header.height, source })?;
        let number = self.archive.get_window_number(header.time_ms);
        if number < self.number {
            let detail = format!("it omits block {}", header.height);
            return Err(ArchiveError::from_damage(&get_index_path(number), detail));
        }
        if number == self.number {
            self.builder.add_block(block).await?;
            let extent = self.archive.get_extent().filter(|extent| extent.last_header == header);
            self.next_window = extent.map(|extent| extent.next_window);
        } else {
            self.next_window = Some(number);
        }
        Ok(())
    }

    /// Replaces the window's index, and verifies the window.
    pub async fn finish(self) -> Result<VerifiedWindow> {
        let Self { archive, number, builder, next_window, .. } = self;
        let next_window = next_window.filter(|&next_window| next_window > number);
        let next_window = next_window.ok_or(ArchiveError::IncompleteRepair(number))?;
        let (path, bytes) = builder.finish_index(next_window).await?;
        archive.store.write_object(&path, bytes).await?;
        let window = archive.read_window(number).await?;
        match window.table.last_header.height {
            Height(0) => archive.set_first_window(next_window).await?,
            _ if number < archive.list_all_windows().start => {
                archive.set_first_window(number).await?
            }
            _ => archive.record_window(number, &window.table),
        }
        let verified = archive.verify_stored_blocks(number, Checks::default()).await?;
        for path in archive.list_fragment_paths(number).await? {
            archive.delete_fragment(&path).await?;
        }
        delete_unreferenced_segments(&archive, &window).await?;
        Ok(verified)
    }
}

/// Rebuilds the window `last_number`. An index without its last blocks verifies by itself, and only
/// the next rebuild exposes it. So after damage in an earlier window, this continues from there.
pub async fn rebuild_through_window<T, E, F: Future<Output = Result<T, E>>>(
    last_number: WindowNumber,
    rebuild_window: impl Fn(WindowNumber) -> F,
    find_damaged_window: impl Fn(&E) -> Option<WindowNumber>,
) -> Result<T, E> {
    let (mut number, mut first_number) = (last_number, last_number);
    loop {
        number = match rebuild_window(number).await {
            Ok(window) if number == last_number => return Ok(window),
            Ok(_) => number + 1,
            Err(error) => {
                let earlier = find_damaged_window(&error).filter(|&found| found < first_number);
                first_number = earlier.ok_or(error)?;
                first_number
            }
        };
    }
}

impl Archive {
    /// Returns the last block before a window. If its index is unreadable, that of the window
    /// before it must be intact, so repair in ascending order.
    pub async fn find_window_parent(&self, number: WindowNumber) -> Result<BlockHeader> {
        let numbers = self.list_all_windows();
        if number >= numbers.end {
            Ok(self.get_last_header())
        } else if number <= numbers.start {
            Ok(self.genesis.genesis_header.clone())
        } else if let Some(previous) = ignore_damage(self.read_window(number - 1).await)? {
            Ok(previous.table.last_header)
        } else {
            let window = self.read_window(number).await;
            match window.and_then(|window| window.require_all_blocks().map(|()| window)) {
                Err(error) if error.is_damage() => {
                    self.find_fragment_parent(number).await?.ok_or(error)
                }
                window => Ok(window?.table.parent),
            }
        }
    }

    /// Returns the parent of a window's first fragment, if the store has it in an earlier window.
    async fn find_fragment_parent(&self, number: WindowNumber) -> Result<Option<BlockHeader>> {
        let fragments = self.read_window_fragments(number).await?;
        let height = fragments.iter().map(|fragment| fragment.table.parent.height).min();
        let Some(height) = height.filter(|&height| height > Height(0)) else { return Ok(None) };
        let parent = ignore_damage(self.read_block(height).await)?;
        let header = parent.map(|block| block.record.header.clone());
        Ok(header.filter(|header| header.time_ms < self.get_window_start(number)))
    }

    /// Returns a lower bound on the window of the child of `header`, if the root or the indexes
    /// around the window `number` show that it is after that window.
    async fn find_child_window(
        &self,
        header: &BlockHeader,
        number: WindowNumber,
    ) -> Result<Option<WindowNumber>> {
        let extent = self.get_extent().filter(|extent| extent.last_header == *header);
        let mut child_window = extent.map(|extent| extent.next_window);
        for neighbour in number.saturating_sub(1)..=number + 1 {
            if let Some(Window { table, .. }) = ignore_damage(self.read_window(neighbour).await)? {
                child_window = child_window
                    .max((table.last_header == *header).then_some(table.next_window))
                    .max((table.parent == *header).then_some(neighbour));
            }
        }
        Ok(child_window.filter(|&child_window| child_window > number))
    }

    /// Repairs a window and any lost configuration proofs from other archives, which can have any
    /// `window_ms`. If the window cannot be completed, its remaining blocks become fragments.
    pub async fn repair_window(
        &self,
        number: WindowNumber,
        sources: &[Archive],
    ) -> Result<VerifiedWindow> {
        for source in sources {
            self.store_configurations(source.get_configurations().get_proofs()).await?;
        }
        if let Some(verified) = ignore_damage(self.verify_window(number, Checks::default()).await)?
        {
            return Ok(verified);
        }
        self.restore_locked_objects(number).await?;
        let rebuild_window = |number| self.rebuild_window(number, sources);
        let result =
            rebuild_through_window(number, rebuild_window, ArchiveError::find_damaged_window).await;
        if result.is_err() {
            let mut writer = FragmentWriter::open(self, number).await?;
            for source in sources {
                for gap in writer.list_gaps() {
                    writer.copy_period(source, gap).await?;
                }
            }
            writer.delete_damaged_fragments().await?;
        }
        result
    }

    async fn rebuild_window(
        &self,
        number: WindowNumber,
        sources: &[Archive],
    ) -> Result<VerifiedWindow> {
        let start_ms = self.get_window_start(number);
        let mut parent = self.find_window_parent(number).await;
        for source in sources {
            if parent.is_err() {
                parent = source.read_header_before(start_ms).await.or(parent);
            }
        }
        let mut repair = WindowRepair::new(self.clone(), number, parent?);
        let mut readers: Vec<_> =
            sources.iter().map(|source| SourceReader::new(source, start_ms)).collect();
        let mut causes = Vec::new();
        while let Some(height) = repair.add_stored_blocks().await? {
            if causes.len() == readers.len() {
                if !repair.infer_end().await? {
                    let last_header = repair.builder.get_last_header();
                    let next_window = self.find_source_end(number, last_header, sources).await;
                    let item = format!("block {height}");
                    repair.next_window =
                        Some(next_window.ok_or(ArchiveError::NoIntactCopy { item, causes })?);
                }
                break;
            }
            match readers[0].read_child_with_tail(self, repair.builder.get_last_header()).await {
                Ok(block) => {
                    causes.clear();
                    repair.add_block(block).await?;
                }
                Err(error) => {
                    causes.push(format!("{}: {error}", readers[0].archive.store.get_name()));
                    readers.rotate_left(1);
                }
            }
        }
        repair.finish().await
    }

    async fn read_header_before(&self, time_ms: Timestamp) -> Result<BlockHeader> {
        let child = self.read_block(self.find_height_at_time(time_ms).await?).await?;
        self.read_parent_header(&child.record.header).await
    }

    /// Returns a lower bound on the window of the child of `header`, if a source shows that it is
    /// after the window `number`. That evidence is not signed, but the operator has named the source.
    async fn find_source_end(
        &self,
        number: WindowNumber,
        header: &BlockHeader,
        sources: &[Archive],
    ) -> Option<WindowNumber> {
        let last_ms = self.get_window_start(number + 1).subtract_ms(1);
        for source in sources {
            if let Ok(Some(found)) =
                source.find_child_window(header, source.get_window_number(last_ms)).await
            {
                return Some(self.get_window_number(source.get_window_start(found)));
            }
        }
        None
    }
}

/// Reads blocks of another archive in ascending order.
pub(crate) struct SourceReader<'a> {
    archive: &'a Archive,
    /// With the height of its next block.
    stream: Option<(Height, BlockStream)>,
    segments: SegmentReader,
    /// Scanned at its first use.
    tail: Option<Tail>,
}

impl<'a> SourceReader<'a> {
    pub fn new(archive: &'a Archive, start_ms: Timestamp) -> Self {
        let numbers = archive.list_windows(start_ms..Timestamp(u64::MAX));
        Self { archive, stream: None, segments: SegmentReader::new(archive, numbers), tail: None }
    }

    pub async fn read_child(
        &mut self,
        target: &Archive,
        parent: &BlockHeader,
    ) -> Result<Arc<CommittedBlock>> {
        match self.read_indexed_block(parent.height.add_blocks(1)).await {
            Err(error) if error.is_damage() => {
                self.segments.find_child(target, parent).await?.ok_or(error)
            }
            result => result,
        }
    }

    /// Like [`Self::read_child`], but also reads the blocks after the archive's end.
    async fn read_child_with_tail(
        &mut self,
        target: &Archive,
        parent: &BlockHeader,
    ) -> Result<Arc<CommittedBlock>> {
        let error = match self.read_child(target, parent).await {
            Err(error @ ArchiveError::NotArchived { .. }) => error,
            result => return result,
        };
        // A tail can hold a discarded block that verifies, and the rebuilt window would keep it.
        let (configurations, height) = (target.get_configurations(), parent.height.add_blocks(1));
        if configurations.get_proofs().iter().any(|proof| proof.may_discard_height(height)) {
            return Err(error);
        }
        let tail = match &mut self.tail {
            Some(tail) => tail,
            tail => tail.insert(self.archive.read_tail().await?),
        };
        tail.find_child(target, parent).await?.ok_or(error)
    }

    async fn read_indexed_block(&mut self, height: Height) -> Result<Arc<CommittedBlock>> {
        let mut stream = match self.stream.take() {
            Some((next_height, stream)) if next_height == height => stream,
            _ => self.archive.stream_blocks(height).await?,
        };
        let block = stream.next().await.unwrap_or_else(|| Err(self.archive.create_end_error()))?;
        self.stream = Some((height.add_blocks(1), stream));
        Ok(block)
    }
}
