//! Keeping the intact blocks of a window that no copy can complete.
//!
//! A *fragment* is an additional index of consecutive blocks of one window. It replaces nothing,
//! and says nothing about other blocks. Lookups read fragments only after they have met damage.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use dalton_types::{CommittedBlock, Height, Timestamp};
use futures_util::TryStreamExt;
use object_store::path::Path;

use crate::archive::ignore_damage;
use crate::block_check::create_placeholder_parent;
use crate::layout::{FRAGMENT_PREFIX, get_fragment_prefix, parse_fragment_path};
use crate::window::Window;
use crate::writer::WindowBuilder;
use crate::{Archive, Result, WindowNumber};

/// Stores the blocks of one window that the store does not serve yet.
pub struct FragmentWriter {
    archive: Archive,
    number: WindowNumber,
    /// Of the blocks that are served or have been added.
    block_times: BTreeMap<Height, Timestamp>,
    open_fragment: Option<WindowBuilder>,
}

impl FragmentWriter {
    /// Starts with the blocks that the window's own segments hold and no index lists.
    pub async fn open(archive: &Archive, number: WindowNumber) -> Result<Self> {
        let index = ignore_damage(archive.read_window(number).await)?;
        Self::open_until(archive, number, index, archive.get_window_start(number + 1)).await
    }

    /// Adds the store's own blocks before `end_ms` that neither `index` nor a fragment serves.
    pub(crate) async fn open_until(
        archive: &Archive,
        number: WindowNumber,
        index: Option<Window>,
        end_ms: Timestamp,
    ) -> Result<Self> {
        let mut block_times = BTreeMap::new();
        for window in archive.read_window_fragments(number).await?.into_iter().chain(index) {
            let buckets = window.read_buckets(&archive.store, 0..window.table.buckets.len()).await;
            if ignore_damage(buckets)?.is_none() {
                continue;
            }
            for location in &window.blocks {
                if ignore_damage(archive.read_block_at(&window, location.clone()).await)?.is_some()
                {
                    block_times.insert(location.height, location.time_ms);
                }
            }
        }
        let mut writer =
            Self { archive: archive.clone(), number, block_times, open_fragment: None };
        writer.copy_period(archive, archive.get_window_start(number)..end_ms).await?;
        Ok(writer)
    }

    /// Returns the first height from `height` on that is neither served nor added.
    pub fn skip_stored_blocks(&self, mut height: Height) -> Height {
        while self.block_times.contains_key(&height) {
            height = height.add_blocks(1);
        }
        height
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
}

impl Archive {
    pub(crate) async fn read_window_fragments(&self, number: WindowNumber) -> Result<Vec<Window>> {
        self.read_fragments(&get_fragment_prefix(number), |_| true).await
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
