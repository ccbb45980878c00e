//! Keeping the intact blocks of a window that no copy can complete.
//!
//! A *fragment* is an additional index of consecutive blocks of one window. It replaces nothing,
//! and says nothing about other blocks. Lookups read fragments only after they have met damage.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use dalton_types::{CommittedBlock, Height, Timestamp};
use futures_util::TryStreamExt;
use object_store::path::Path;

use crate::archive::ignore_damage;
use crate::block_check::create_placeholder_parent;
use crate::layout::{
    FRAGMENT_PREFIX, FRAGMENT_PREFIXES, get_fragment_path, get_numbered_path, parse_fragment_path,
};
use crate::window::Window;
use crate::writer::WindowBuilder;
use crate::{Archive, Checks, Result, WindowNumber};

/// Stores the blocks of one window that the store does not serve yet.
pub struct FragmentWriter {
    archive: Archive,
    number: WindowNumber,
    /// Of the blocks that are served or have been added.
    block_times: BTreeMap<Height, Timestamp>,
    open_fragment: Option<WindowBuilder>,
    damaged_paths: Vec<Path>,
}

impl FragmentWriter {
    /// Starts with the blocks that the window's own segments hold and no intact index lists.
    pub async fn open(archive: &Archive, number: WindowNumber) -> Result<Self> {
        let (mut served, mut damaged_paths) = (Vec::new(), Vec::new());
        for path in archive.list_fragment_paths(number).await? {
            match ignore_damage(archive.verify_fragment(number, &path).await)? {
                Some(fragment) => served.extend_from_slice(&fragment.blocks),
                None => damaged_paths.push(path),
            }
        }
        if let Some(index) = ignore_damage(archive.read_window(number).await)?
            && archive.are_buckets_intact(&index).await?
        {
            for locations in
                index.blocks.chunk_by(|left, right| left.segment_index == right.segment_index)
            {
                served.extend(archive.select_intact_blocks(&index, locations.to_vec()).await?);
            }
        }
        let block_times = served.iter().map(|block| (block.height, block.time_ms)).collect();
        let mut writer = Self {
            archive: archive.clone(),
            number,
            block_times,
            open_fragment: None,
            damaged_paths,
        };
        let [start_ms, end_ms] =
            [number, number + 1].map(|number| archive.get_window_start(number));
        writer.copy_period(archive, start_ms..end_ms).await?;
        Ok(writer)
    }

    /// Returns the periods of the window in which a block can be missing, in ascending order.
    pub fn list_gaps(&self) -> Vec<Range<Timestamp>> {
        let (mut gaps, mut start_ms) = (Vec::new(), self.archive.get_window_start(self.number));
        for (height, &time_ms) in &self.block_times {
            if !self.block_times.contains_key(&height.subtract_blocks(1)) {
                gaps.push(start_ms..time_ms);
            }
            start_ms = time_ms.add_ms(1);
        }
        gaps.push(start_ms..self.archive.get_window_start(self.number + 1));
        gaps.retain(|gap| !gap.is_empty());
        gaps
    }

    pub(crate) async fn copy_period(
        &mut self,
        source: &Archive,
        period: Range<Timestamp>,
    ) -> Result<()> {
        let mut blocks = source.stream_intact_blocks(period);
        while let Some(block) = blocks.try_next().await? {
            self.add_block(block).await?;
        }
        self.flush_blocks().await
    }

    /// `block` must be certified, and have a time in the window.
    pub async fn add_block(&mut self, block: Arc<CommittedBlock>) -> Result<()> {
        let header = &block.record.header;
        if self.block_times.insert(header.height, header.time_ms).is_some() {
            return Ok(());
        }
        let last_header = self.open_fragment.as_ref().map(WindowBuilder::get_last_header);
        if last_header.is_none_or(|last_header| last_header.get_hash() != header.parent_hash) {
            self.flush_blocks().await?;
            let parent = ignore_damage(self.archive.find_window_parent(self.number).await)?
                .filter(|parent| parent.get_hash() == header.parent_hash)
                .unwrap_or_else(|| create_placeholder_parent(header));
            self.open_fragment = Some(WindowBuilder::new(&self.archive, self.number, parent, true));
        }
        self.open_fragment.as_mut().expect("a fragment is open").add_block(block).await
    }

    /// Makes the added blocks durable and readable.
    pub async fn flush_blocks(&mut self) -> Result<()> {
        match self.open_fragment.take() {
            Some(fragment) => fragment.store_fragment().await,
            None => Ok(()),
        }
    }

    /// Deletes the fragments that are still damaged, but none of their segments. Call it once every
    /// source has been asked, because they are the evidence that the store has lost further blocks.
    pub async fn delete_damaged_fragments(self) -> Result<()> {
        for path in &self.damaged_paths {
            if ignore_damage(self.archive.verify_fragment(self.number, path).await)?.is_none() {
                self.archive.delete_fragment(path).await?;
            }
        }
        Ok(())
    }
}

impl Archive {
    /// Returns the windows with a fragment or a marker.
    pub async fn list_fragmented_windows(&self) -> Result<BTreeSet<WindowNumber>> {
        let fragments = self.list_fragments(FRAGMENT_PREFIXES.map(Path::from)).await?;
        Ok(fragments.into_values().collect())
    }

    /// They include the fragments of which only the marker remains.
    pub(crate) async fn list_fragment_paths(&self, number: WindowNumber) -> Result<Vec<Path>> {
        let prefixes = FRAGMENT_PREFIXES.map(|prefix| get_numbered_path(prefix, number));
        Ok(self.list_fragments(prefixes).await?.into_keys().collect())
    }

    async fn list_fragments(&self, prefixes: [Path; 2]) -> Result<BTreeMap<Path, WindowNumber>> {
        let mut fragments = BTreeMap::new();
        for prefix in prefixes {
            let paths: Vec<_> = self.store.list_objects(&prefix).try_collect().await?;
            for (number, heights) in paths.iter().filter_map(parse_fragment_path) {
                fragments.insert(get_fragment_path(FRAGMENT_PREFIX, number, &heights), number);
            }
        }
        Ok(fragments)
    }

    pub(crate) async fn verify_fragment(
        &self,
        number: WindowNumber,
        path: &Path,
    ) -> Result<Arc<Window>> {
        let fragment = Arc::new(self.read_index(number, path.clone()).await?);
        self.verify_index(fragment.clone(), Checks::default()).await.map(|_| fragment)
    }

    pub(crate) async fn delete_fragment(&self, path: &Path) -> Result<()> {
        let (number, heights) =
            parse_fragment_path(path).expect("`path` is from a listing of fragments");
        // The marker is deleted first, so that a crash leaves no apparent loss.
        for prefix in FRAGMENT_PREFIXES.into_iter().rev() {
            self.store.delete_object(&get_fragment_path(prefix, number, &heights)).await?;
        }
        Ok(())
    }

    pub(crate) async fn read_window_fragments(&self, number: WindowNumber) -> Result<Vec<Window>> {
        self.read_fragments(&get_numbered_path(FRAGMENT_PREFIX, number), |_| true).await
    }

    pub(crate) async fn read_height_fragments(&self, height: Height) -> Result<Vec<Window>> {
        let is_selected = |heights: RangeInclusive<Height>| heights.contains(&height);
        self.read_fragments(&FRAGMENT_PREFIX.into(), is_selected).await
    }

    /// Returns the readable fragments under `prefix` whose heights are selected.
    async fn read_fragments(
        &self,
        prefix: &Path,
        is_selected: impl Fn(RangeInclusive<Height>) -> bool,
    ) -> Result<Vec<Window>> {
        let mut fragments = Vec::new();
        for path in self.store.list_objects(prefix).try_collect::<Vec<_>>().await? {
            if let Some((number, heights)) = parse_fragment_path(&path)
                && is_selected(heights.clone())
            {
                let fragment = ignore_damage(self.read_index(number, path).await)?;
                fragments.extend(fragment.filter(|found| found.table.list_heights() == heights));
            }
        }
        Ok(fragments)
    }
}
