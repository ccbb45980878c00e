//! Reading given heights again, with every object that their lookups need.
//!
//! Unlike the verification of a window, it passes the intact blocks of a damaged window.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use dalton_types::{Height, HeightRange};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use rayon::prelude::*;

use crate::archive::ignore_damage;
use crate::keys::list_pointers;
use crate::store::run_blocking;
use crate::window::{BlockLocation, Window};
use crate::{Archive, Result};

/// The size limit of the first prefix. It grows by the bytes read, so one prefix takes about as long
/// as all earlier ones at most, and the caller can meet a deadline on a slow store.
const INITIAL_PREFIX_BYTES: u64 = 1 << 20;
/// A prefix ends with the block that reaches this many pointers.
const MAX_PREFIX_POINTER_COUNT: u64 = 1024;
const POINTER_CONCURRENCY: usize = 32;
/// S3 limits the throughput of each connection, so a segment is read in concurrent parts.
const PART_BYTES: u64 = 4 << 20;
const PART_CONCURRENCY: usize = 8;

/// A block whose frame is intact, with the path and the expected value of each of its pointers.
type VerifiedFrame = (BlockLocation, Vec<(Path, u64)>);

/// It reads each index once, so its results are only as recent as its creation.
pub struct RangeCheck {
    archive: Archive,
    /// The windows' indexes and the fragments whose buckets are intact.
    indexes: BTreeMap<Path, Arc<Window>>,
    max_prefix_bytes: u64,
}

impl RangeCheck {
    pub fn new(archive: Archive) -> Self {
        Self { archive, indexes: BTreeMap::new(), max_prefix_bytes: INITIAL_PREFIX_BYTES }
    }

    /// Verifies a bounded prefix of `range`, as far as one segment holds it intact. Returns its last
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
        let get_size = |block: &BlockLocation| block.range.end - block.range.start;
        let locations = take_prefix(locations.cloned(), self.max_prefix_bytes, get_size);
        self.max_prefix_bytes += locations.iter().map(get_size).sum::<u64>();
        let frames = self.archive.verify_frames(index, locations).await?;
        let frames =
            take_prefix(frames, MAX_PREFIX_POINTER_COUNT, |(_, pointers)| pointers.len() as u64);
        let intact = self.archive.select_blocks_with_intact_pointers(frames).await?;
        let consecutive = (range.first_height.0..)
            .zip(intact)
            .take_while(|(height, block)| block.height.0 == *height);
        Ok(consecutive.last().map(|(_, block)| block.height))
    }
}

/// Returns `items` through the one with which the sum of their costs reaches `limit`.
fn take_prefix<T>(
    items: impl IntoIterator<Item = T>,
    limit: u64,
    get_cost: impl Fn(&T) -> u64,
) -> Vec<T> {
    let mut total_cost = 0;
    let is_within_limit = |item: &T| {
        let is_within = total_cost < limit;
        total_cost += get_cost(item);
        is_within
    };
    items.into_iter().take_while(is_within_limit).collect()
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
        self.select_blocks_with_intact_pointers(self.verify_frames(index, locations).await?).await
    }

    /// Returns the bytes of `range` until the first part that is missing or truncated.
    async fn read_segment_parts(&self, path: &Path, range: Range<u64>) -> Result<Vec<u8>> {
        let read_part =
            |start| self.store.read_range(path, start..range.end.min(start + PART_BYTES));
        let starts = stream::iter(range.clone().step_by(PART_BYTES as usize));
        let (mut parts, mut bytes) = (starts.map(read_part).buffered(PART_CONCURRENCY), Vec::new());
        while let Some(part) = parts.next().await {
            let part = ignore_damage(part)?.unwrap_or_default();
            bytes.extend_from_slice(&part);
            if (part.len() as u64) < PART_BYTES {
                break;
            }
        }
        Ok(bytes)
    }

    async fn verify_frames(
        &self,
        index: &Window,
        locations: Vec<BlockLocation>,
    ) -> Result<Vec<VerifiedFrame>> {
        let (first, last) = (&locations[0], &locations[locations.len() - 1]);
        let (path, offset) = (index.get_segment_path(first.segment_index), first.range.start);
        let bytes = self.read_segment_parts(&path, offset..last.range.end).await?;
        let (archive, number) = (self.clone(), index.number);
        let verify_frame = move |location: BlockLocation| {
            let [start, end] = [location.range.start, location.range.end]
                .map(|position| (position - offset) as usize);
            let block =
                archive.verify_frame(&path, &location, bytes.get(start..end)?, false).ok()?;
            Some((location, list_pointers(&block, number)))
        };
        let verify_frames =
            move || -> Vec<_> { locations.into_par_iter().filter_map(verify_frame).collect() };
        Ok(run_blocking(verify_frames).await)
    }

    async fn select_blocks_with_intact_pointers(
        &self,
        frames: Vec<VerifiedFrame>,
    ) -> Result<Vec<BlockLocation>> {
        let (mut locations, mut checks) = (Vec::new(), Vec::new());
        for (location, pointers) in frames {
            let height = location.height;
            locations.push(location);
            for (path, expected) in pointers {
                checks.push(async move {
                    let result = ignore_damage(self.verify_pointer(&path, expected).await);
                    result.map(|intact| intact.is_none().then_some(height))
                });
            }
        }
        let damaged_heights: BTreeSet<_> =
            stream::iter(checks).buffer_unordered(POINTER_CONCURRENCY).try_collect().await?;
        locations.retain(|location| !damaged_heights.contains(&Some(location.height)));
        Ok(locations)
    }
}
