//! Reading given heights again, with every object that their lookups need.
//!
//! Unlike the verification of a window, it passes the intact blocks of a damaged window.

use std::collections::BTreeMap;
use std::sync::Arc;

use dalton_types::{Height, HeightRange};
use object_store::path::Path;
use rayon::prelude::*;

use crate::archive::ignore_damage;
use crate::keys::list_pointers;
use crate::store::run_blocking;
use crate::window::{BlockLocation, Window};
use crate::{Archive, Result};

/// It reads each index once, so its results are only as recent as its creation.
pub struct RangeCheck {
    archive: Archive,
    /// The windows' indexes and the fragments whose buckets are intact.
    indexes: BTreeMap<Path, Arc<Window>>,
}

impl RangeCheck {
    pub fn new(archive: Archive) -> Self {
        Self { archive, indexes: BTreeMap::new() }
    }

    /// Verifies the start of `range`, as far as one segment holds it intact. Returns the last such
    /// height, or `None` if the first block is damaged. It reports a damaged window as suspect.
    pub async fn verify_prefix(&mut self, range: HeightRange) -> Result<Option<Height>> {
        let (archive, height) = (self.archive.clone(), range.first_height);
        let damaged_window = match self.find_index(height).await {
            Ok(index) => match self.verify_listed_prefix(&index, range).await? {
                None => Some(index.number),
                last_height => return Ok(last_height),
            },
            Err(error) if error.is_damage() => error.find_damaged_window(),
            Err(error) => return Err(error),
        };
        for fragment in archive.read_height_fragments(height).await? {
            if let Some(last_height) = self.verify_listed_prefix(&fragment.into(), range).await? {
                return Ok(Some(last_height));
            }
        }
        if let Some(number) = damaged_window {
            archive.report_suspect_window(number);
        }
        Ok(None)
    }

    /// The link from the previous index saves the walk from a height pointer over short windows.
    async fn find_index(&self, height: Height) -> Result<Arc<Window>> {
        let find_known = |height| {
            self.indexes.values().rfind(|index| index.table.list_heights().contains(&height))
        };
        if let Some(index) = find_known(height) {
            return Ok(index.clone());
        }
        if let Some(previous) = find_known(height.subtract_blocks(1))
            && let Some(index) =
                ignore_damage(self.archive.read_window(previous.table.next_window).await)?
            && index.table.list_heights().contains(&height)
        {
            return Ok(index.into());
        }
        self.archive.find_window(height).await.map(Arc::new)
    }

    async fn verify_listed_prefix(
        &mut self,
        index: &Arc<Window>,
        range: HeightRange,
    ) -> Result<Option<Height>> {
        if !self.indexes.contains_key(&index.path) {
            if !self.archive.are_buckets_intact(index).await? {
                return Ok(None);
            }
            self.indexes.insert(index.path.clone(), index.clone());
        }
        let segment_index = index.get_location(range.first_height).segment_index;
        let locations =
            (index.blocks.iter()).skip_while(|block| block.height < range.first_height).take_while(
                |block| block.segment_index == segment_index && block.height <= range.last_height,
            );
        let intact = self.archive.select_intact_blocks(index, locations.cloned().collect()).await?;
        let consecutive = (range.first_height.0..)
            .zip(intact)
            .take_while(|(height, block)| block.height.0 == *height);
        Ok(consecutive.last().map(|(_, block)| block.height))
    }
}

impl Archive {
    pub(crate) async fn are_buckets_intact(&self, index: &Window) -> Result<bool> {
        let buckets = index.read_buckets(&self.store, 0..index.table.buckets.len()).await;
        Ok(ignore_damage(buckets)?.is_some())
    }

    /// Returns those of `locations` whose frames and pointers are intact. They must be consecutive
    /// blocks of one segment, and at least one.
    pub(crate) async fn select_intact_blocks(
        &self,
        index: &Window,
        locations: Vec<BlockLocation>,
    ) -> Result<Vec<BlockLocation>> {
        let (first, last) = (&locations[0], &locations[locations.len() - 1]);
        let (path, offset) = (index.get_segment_path(first.segment_index), first.range.start);
        let bytes = self.store.read_range(&path, offset..last.range.end).await;
        let (archive, bytes) = (self.clone(), ignore_damage(bytes)?.unwrap_or_default());
        let number = index.number;
        let verify_frame = move |location: BlockLocation| {
            let [start, end] = [location.range.start, location.range.end]
                .map(|position| (position - offset) as usize);
            let block =
                archive.verify_frame(&path, &location, bytes.get(start..end)?, false).ok()?;
            Some((location, list_pointers(&block, number)))
        };
        let verify_frames =
            move || -> Vec<_> { locations.into_par_iter().filter_map(verify_frame).collect() };
        let mut intact = Vec::new();
        for (location, pointers) in run_blocking(verify_frames).await {
            let mut is_intact = true;
            for (path, expected) in pointers {
                is_intact &= ignore_damage(self.verify_pointer(&path, expected).await)?.is_some();
            }
            intact.extend(is_intact.then_some(location));
        }
        Ok(intact)
    }
}
