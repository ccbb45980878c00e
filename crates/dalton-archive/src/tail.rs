//! The certified blocks after the archive's end, which no readable index lists.
//!
//! They are in the open window's full segments, and in the *tails* that hold its unfinished segment.
//! No lookup serves them. They can be the only copy when the validators have lost their disks, and
//! the only evidence when a chain recovery has discarded them.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::ops::Range;
use std::sync::Arc;

use dalton_types::{
    BlockHeader, BlockRecord, CommittedBlock, Digest, Height, MAX_PROOF_DESCENDANT_COUNT,
};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use tokio::sync::Mutex;

use crate::block_check::{check_parent, verify_votes};
use crate::layout::{
    DISCARDED_PREFIX, SEGMENT_PREFIXES, TAIL_PREFIX, get_configuration_path, get_discarded_path,
    get_segment_prefix, get_tail_path, has_segment_digest, parse_tail_path, parse_window_number,
};
use crate::lookup::create_block_error;
use crate::repair::SourceReader;
use crate::segment::{SEGMENT_BYTES, decode_block, encode_block};
use crate::segment_scan::iter_intact_frames;
use crate::store::run_blocking;
use crate::{Archive, ArchiveError, BlockError, Result, WindowNumber, ignore_damage, verify_block};

/// The objects that are read and checked at once.
const OBJECT_CONCURRENCY: usize = 4;
const MAX_RESCAN_COUNT: usize = 3;

/// A block with a valid certificate. A chain recovery can have discarded it.
struct Frame {
    header: BlockHeader,
    path: Path,
    range: Range<u64>,
}

/// What one scan has found after the archive's end.
pub struct Tail {
    archive: Archive,
    /// The archive's last block at the time of the scan.
    parent: BlockHeader,
    paths: BTreeSet<Path>,
    /// By height. Writers can have stored several copies of a block.
    frames: BTreeMap<Height, Vec<Frame>>,
    /// The consecutive descendants of `parent`.
    headers: Vec<BlockHeader>,
    /// By object, the height that its name or its blocks show the chain to have reached.
    reached_heights: BTreeMap<Path, Height>,
    damaged_paths: BTreeSet<Path>,
    errors: Vec<ArchiveError>,
    /// The latest scan after one of `paths` has disappeared.
    rescan: Mutex<Option<Box<Tail>>>,
}

/// Returns whether validators have certified `record` offline, as part of a chain recovery. Such a
/// block prevails over any other certified block of its height.
pub fn is_approved_by_recovery(record: &BlockRecord) -> bool {
    record.proof.votes.target.view.is_recovery()
}

impl Archive {
    /// Reads every segment and tail after the archive's end. See [`Tail::take_errors`].
    pub async fn read_tail(&self) -> Result<Tail> {
        let mut tail = self.scan_tail().await?;
        // A running writer deletes the tails that a later tail or a segment has replaced.
        for _ in 0..MAX_RESCAN_COUNT {
            if tail.errors.iter().any(|error| matches!(error, ArchiveError::Missing(_))) {
                tail = self.scan_tail().await?;
            }
        }
        Ok(tail)
    }

    async fn scan_tail(&self) -> Result<Tail> {
        let parent = self.get_last_header();
        let paths = self.list_tail_objects(&parent).await?;
        // A writer stores a configuration's proof before the blocks that need it.
        self.refresh_configurations().await?;
        let scan_object = |path: Path| {
            let archive = self.clone();
            async move {
                let bytes = archive.store.read_object(&path).await?;
                Ok(run_blocking(move || archive.scan_tail_object(path, &bytes)).await)
            }
        };
        let mut scans = stream::iter(paths.clone()).map(scan_object).buffered(OBJECT_CONCURRENCY);
        let mut tail = Tail {
            archive: self.clone(),
            parent,
            paths,
            frames: BTreeMap::new(),
            headers: Vec::new(),
            reached_heights: BTreeMap::new(),
            damaged_paths: BTreeSet::new(),
            errors: Vec::new(),
            rescan: Mutex::default(),
        };
        while let Some(result) = scans.next().await {
            match result {
                Ok(scan) => tail.add_object(scan),
                Err(error) => tail.errors.push(error),
            }
        }
        tail.link_headers();
        // Without the next proof, intact blocks of its configuration fail their verification.
        if let Some(number) = self.find_missing_proof(tail.get_last_header())
            && tail.errors.iter().any(ArchiveError::is_damage)
        {
            let height = tail.get_last_header().height;
            let detail = format!("the blocks after {height} need it, but it is missing or invalid");
            tail.errors.retain(|error| !matches!(error, ArchiveError::Damaged { .. }));
            tail.errors.push(ArchiveError::from_damage(&get_configuration_path(number), detail));
        }
        Ok(tail)
    }

    /// Returns the number of the configuration after `header`, if the store lacks only its proof.
    fn find_missing_proof(&self, header: &BlockHeader) -> Option<u64> {
        let configurations = self.get_configurations();
        let latest = configurations.get_latest();
        (header.configuration_hash == latest.configuration_hash
            && header.next_configuration_hash != latest.configuration_hash)
            .then_some(latest.configuration_number + 1)
    }

    /// Returns whether it has stored the proof of [`Self::find_missing_proof`] from one of `sources`.
    async fn copy_missing_proof(&self, header: &BlockHeader, sources: &[Archive]) -> Result<bool> {
        let Some(number) = self.find_missing_proof(header) else { return Ok(false) };
        let proof = sources.iter().find_map(|source| {
            let proof = source.get_configurations().get_proofs().get(number as usize - 1).cloned();
            proof.filter(|proof| proof.block.header == *header)
        });
        self.store_configurations(proof.as_slice()).await.map(|()| proof.is_some())
    }

    /// Describes the blocks that the store lacks below its newest proof. That need not be damage:
    /// release 0.5.0 stores a proof before its block.
    pub(crate) async fn find_unstored_update(&self) -> Result<Option<ArchiveError>> {
        let configurations = self.get_configurations();
        let Some(proof) = configurations.get_proofs().last() else { return Ok(None) };
        let height = proof.block.header.height;
        if height <= self.get_end().last_height
            || height <= self.read_tail().await?.get_last_header().height
        {
            return Ok(None);
        }
        let path = get_configuration_path(proof.configuration.number);
        Ok(Some(ArchiveError::from_damage(&path, format!("no object holds its block {height}"))))
    }

    async fn list_tail_objects(&self, parent: &BlockHeader) -> Result<BTreeSet<Path>> {
        let mut paths: BTreeSet<_> =
            self.store.list_objects(&TAIL_PREFIX.into()).try_collect().await?;
        paths.retain(|path| parse_tail_path(path).is_some_and(|end| end.1 > parent.height));
        let end_window = match parent.height {
            Height(0) => self.get_window_number(parent.time_ms),
            _ => self.get_window_number(parent.time_ms) + 1,
        };
        // After a chain recovery, the last committed window can be open again.
        let mut first_window = paths.iter().filter_map(find_window).fold(end_window, u64::min);
        loop {
            let later_windows = first_window..WindowNumber::MAX;
            let numbers = self.list_first_windows(&SEGMENT_PREFIXES, later_windows).await?;
            let Some(&last_window) = numbers.last() else { return Ok(paths) };
            for number in numbers {
                for is_repaired in [false, true] {
                    let listing = self.store.list_objects(&get_segment_prefix(number, is_repaired));
                    paths.extend(listing.try_collect::<Vec<_>>().await?);
                }
            }
            first_window = last_window + 1;
        }
    }

    fn scan_tail_object(&self, path: Path, bytes: &[u8]) -> ObjectScan {
        let configurations = self.get_configurations();
        let mut frames = Vec::new();
        for (range, block) in iter_intact_frames(self.genesis.chain_id, bytes) {
            let header = &block.record.header;
            // The block's own time stands for that of its parent, which can be in another object.
            let is_certified = (configurations.find_context(header.configuration_hash))
                .is_ok_and(|context| verify_votes(context, header.time_ms, &block.record).is_ok());
            if is_certified {
                frames.push(Frame { header: block.record.header, path: path.clone(), range });
            }
        }
        let named_height = parse_tail_path(&path).map(|end| end.1);
        let intact_bytes: u64 =
            frames.iter().map(|frame| frame.range.end - frame.range.start).sum();
        let is_intact = intact_bytes == bytes.len() as u64
            && (named_height.is_some() || has_segment_digest(&path, bytes));
        let reached_height = match frames.last() {
            Some(last) if configurations.find_header_context(&last.header).is_err() => None,
            Some(last) => {
                let has_later_bytes = last.range.end < bytes.len() as u64;
                named_height.or(Some(last.header.height.add_blocks(has_later_bytes.into())))
            }
            None => named_height,
        };
        ObjectScan { path, frames, is_intact, reached_height }
    }

    /// Returns the objects that [`Tail::move_discarded_objects`] has moved.
    pub async fn list_discarded_objects(&self) -> Result<Vec<String>> {
        let paths = self.store.list_objects(&DISCARDED_PREFIX.into());
        let paths: BTreeSet<_> = paths.try_collect().await?;
        Ok(paths.iter().map(Path::to_string).collect())
    }

    /// Returns the damage after the archive's end, unless a writer has changed those objects during
    /// the scan: it uploads segments concurrently, so a listing can show a gap.
    pub(crate) async fn list_tail_damage(&self) -> Result<Vec<ArchiveError>> {
        self.refresh_end().await?;
        let mut tail = self.read_tail().await?;
        let mut errors = tail.take_errors();
        if let Some(index) = errors.iter().position(|error| !error.is_damage()) {
            return Err(errors.swap_remove(index));
        }
        if !errors.is_empty()
            && (self.refresh_end().await?.last_height != tail.parent.height
                || self.list_tail_objects(&tail.parent).await? != tail.paths)
        {
            errors.clear();
        }
        Ok(errors)
    }

    /// Stores the blocks of the open windows as new tails, each from this store or one of `sources`.
    /// Deletes the damaged objects only if those tails reach every height that an object shows.
    pub(crate) async fn repair_tail(&self, sources: &[Archive]) -> Result<()> {
        let mut tails = vec![self.read_tail().await?];
        while self.copy_missing_proof(tails[0].get_last_header(), sources).await? {
            tails[0] = self.read_tail().await?;
        }
        let (mut last_header, paths) = (tails[0].parent.clone(), &tails[0].paths);
        let update_window = (self.get_configurations().get_proofs().last())
            .map_or(0, |proof| self.get_window_number(proof.block.header.time_ms));
        let last_window = paths.iter().filter_map(find_window).fold(update_window, u64::max);
        let mut readers = Vec::new();
        for source in sources {
            tails.push(source.read_tail().await?);
            readers.push(SourceReader::new(source, last_header.time_ms));
        }
        let (mut bytes, mut written_paths) = (Vec::new(), BTreeSet::new());
        loop {
            let mut child = None;
            for tail in &tails {
                if child.is_none() {
                    child = tail.find_child(self, &last_header).await?;
                }
            }
            for reader in &mut readers {
                if child.is_none() {
                    child = reader.read_child(self, &last_header).await.ok().filter(|block| {
                        verify_block(&self.get_configurations(), &last_header, &block.record)
                            .is_ok()
                    });
                }
            }
            let get_window = |header: &BlockHeader| self.get_window_number(header.time_ms);
            let child = child.filter(|block| get_window(&block.record.header) <= last_window);
            if !bytes.is_empty() && (child.is_none() || bytes.len() >= SEGMENT_BYTES) {
                let path = get_tail_path(get_window(&last_header), last_header.height);
                self.store.write_object(&path, std::mem::take(&mut bytes).into()).await?;
                written_paths.insert(path);
            }
            let Some(block) = child else { break };
            last_header = block.record.header.clone();
            self.copy_missing_proof(&last_header, sources).await?;
            let (height, source) = (last_header.height, BlockError::Oversized);
            let frame = run_blocking(move || encode_block(&block)).await;
            bytes.extend(frame.ok_or(ArchiveError::InvalidBlock { height, source })?);
        }
        let own = &tails[0];
        if own.get_required_height() > last_header.height {
            let item = format!("block {}", last_header.height.add_blocks(1));
            let describe_source =
                |source: &Archive| format!("{} lacks it", source.store.get_name());
            let causes = sources.iter().map(describe_source).collect();
            return Err(ArchiveError::NoIntactCopy { item, causes });
        }
        for path in own.damaged_paths.difference(&written_paths) {
            self.store.delete_object(path).await?;
        }
        Ok(())
    }
}

struct ObjectScan {
    path: Path,
    frames: Vec<Frame>,
    is_intact: bool,
    /// `None` if nothing shows it, or the stored configurations show that the block is discarded.
    reached_height: Option<Height>,
}

fn find_window(path: &Path) -> Option<WindowNumber> {
    parse_window_number(path).or_else(|| Some(parse_tail_path(path)?.0))
}

impl Tail {
    fn add_object(&mut self, ObjectScan { path, frames, is_intact, reached_height }: ObjectScan) {
        if !is_intact {
            let detail = "a block in it fails its checksum or its certificate";
            self.errors.push(ArchiveError::from_damage(&path, detail));
            self.damaged_paths.insert(path.clone());
        }
        self.reached_heights.extend(reached_height.map(|height| (path, height)));
        for frame in frames.into_iter().filter(|frame| frame.header.height > self.parent.height) {
            self.frames.entry(frame.header.height).or_default().push(frame);
        }
    }

    /// Finds the descendants of the archive's last block, and reports a gap after them.
    fn link_headers(&mut self) {
        let configurations = self.archive.get_configurations();
        loop {
            let parent = self.get_last_header();
            let frames = self.frames.get(&parent.height.add_blocks(1)).into_iter().flatten();
            let Some(child) = frames.map(|frame| &frame.header).find(|header| {
                check_parent(parent, header).is_ok()
                    && configurations.find_header_context(header).is_ok()
            }) else {
                break;
            };
            self.headers.push(child.clone());
        }
        let last_height = self.get_last_header().height;
        let later_objects =
            self.reached_heights.iter().filter(|(_, height)| **height > last_height);
        if let Some((path, height)) = later_objects.min_by_key(|(_, height)| **height)
            && self.errors.is_empty()
        {
            let missing_height = last_height.add_blocks(1);
            let detail =
                format!("it reaches height {height}, but no object holds block {missing_height}");
            self.errors.push(ArchiveError::from_damage(path, detail));
        }
    }

    /// Returns the height through which a repair must store blocks.
    fn get_required_height(&self) -> Height {
        // Without a tail, a segment that has no intact block can be the last one.
        let is_open_ended = !self.paths.iter().any(|path| parse_tail_path(path).is_some())
            && self.damaged_paths.iter().any(|path| !self.reached_heights.contains_key(path));
        let min_height = self.get_last_header().height.add_blocks(is_open_ended.into());
        self.reached_heights.values().copied().fold(min_height, Ord::max)
    }

    /// Returns the objects that are unreadable or damaged, or that follow a missing one. Without any,
    /// the store holds no block of the chain after [`Self::get_last_header`].
    pub fn take_errors(&mut self) -> Vec<ArchiveError> {
        std::mem::take(&mut self.errors)
    }

    /// Returns the last block that follows the archive's end without a gap, or else that end.
    pub fn get_last_header(&self) -> &BlockHeader {
        self.headers.last().unwrap_or(&self.parent)
    }

    /// Returns the highest height through which no block's commit votes are for a later block, and the
    /// highest height that any votes certify. A validator can commit blocks only through the first.
    pub async fn find_certified_heights(&self) -> Result<(Height, Height)> {
        let last_height = self.get_last_header().height;
        let (mut complete_height, mut certified_height) = (last_height, last_height);
        for height in (1..=last_height.0).rev().map(Height) {
            if height.add_blocks(MAX_PROOF_DESCENDANT_COUNT as u64) <= complete_height {
                break;
            }
            let Some(block) = ignore_damage(self.read_block(height).await)? else { break };
            let target_height = block.record.proof.votes.target.height;
            certified_height = certified_height.max(target_height);
            if target_height > complete_height {
                complete_height = height.subtract_blocks(1);
            }
        }
        Ok((complete_height, certified_height))
    }

    /// Reads and verifies a block through [`Self::get_last_header`], also an archived one.
    pub async fn read_block(&self, height: Height) -> Result<Arc<CommittedBlock>> {
        let index = height.0.checked_sub(self.parent.height.0 + 1);
        let header = index.and_then(|index| self.headers.get(index as usize));
        let error = match self.read_scanned_block(height).await {
            Err(error) if error.is_damage() && header.is_some() => error,
            result => return result,
        };
        // A running writer deletes the tails that a later tail or a window has replaced.
        let mut rescan = self.rescan.lock().await;
        for is_outdated in [false, true] {
            if is_outdated {
                self.archive.refresh_end().await?;
                *rescan = Some(self.archive.read_tail().await?.into());
            }
            if let Some(tail) = rescan.as_ref().filter(|it| height <= it.get_last_header().height)
                && let Some(block) = ignore_damage(tail.read_scanned_block(height).await)?
                && Some(&block.record.header) == header
            {
                return Ok(block);
            }
        }
        Err(error)
    }

    async fn read_scanned_block(&self, height: Height) -> Result<Arc<CommittedBlock>> {
        if height <= self.parent.height || height > self.get_last_header().height {
            return self.archive.read_block(height).await;
        }
        let index = (height.0 - self.parent.height.0 - 1) as usize;
        let parent = index.checked_sub(1).map_or(&self.parent, |index| &self.headers[index]);
        let block = self.find_child(&self.archive, parent).await?;
        let path = &self.frames[&height][0].path;
        block.ok_or_else(|| create_block_error(path, height, "it fails its verification"))
    }

    /// Returns the child of `parent`, verified with the configurations of `verifier`.
    pub(crate) async fn find_child(
        &self,
        verifier: &Archive,
        parent: &BlockHeader,
    ) -> Result<Option<Arc<CommittedBlock>>> {
        for frame in self.frames.get(&parent.height.add_blocks(1)).into_iter().flatten() {
            let bytes = self.archive.store.read_range(&frame.path, frame.range.clone()).await;
            let Some(bytes) = ignore_damage(bytes)? else { continue };
            let (verifier, parent) = (verifier.clone(), parent.clone());
            let decode = move || {
                decode_block(verifier.genesis.chain_id, &bytes).ok().filter(|block| {
                    verify_block(&verifier.get_configurations(), &parent, &block.record).is_ok()
                })
            };
            if let Some(block) = run_blocking(decode).await {
                return Ok(Some(block.into()));
            }
        }
        Ok(None)
    }

    /// Moves the objects with a block that `approved` displaces to where no writer deletes them and no
    /// reader finds them. `approved` must be verified, and satisfy
    /// [`is_approved_by_recovery`].
    pub async fn move_discarded_objects(&mut self, approved: &BlockRecord) -> Result<()> {
        let (header, store) = (&approved.header, &self.archive.store);
        let (mut discarded_hashes, mut paths) = (HashSet::new(), Vec::new());
        for frame in self.frames.range(header.height..).flat_map(|(_, frames)| frames) {
            // A recovery block ends its configuration.
            let is_displaced = frame.header.height == header.height
                || (approved.time_votes.recovery.is_some()
                    && frame.header.configuration_hash == header.configuration_hash);
            if (is_displaced && frame.header != *header)
                || discarded_hashes.contains(&frame.header.parent_hash)
            {
                discarded_hashes.insert(frame.header.get_hash());
                if !paths.contains(&frame.path) {
                    paths.push(frame.path.clone());
                }
            }
        }
        // The first discarded block goes last, so that a retry finds its remaining descendants.
        for path in paths.iter().rev() {
            if let Some(bytes) = ignore_damage(store.read_object(path).await)? {
                let (digest, bytes) =
                    run_blocking(move || (Digest::hash_bulk(&bytes), bytes)).await;
                store.write_object(&get_discarded_path(header.height, digest), bytes).await?;
                store.delete_object(path).await?;
            }
        }
        for frames in self.frames.values_mut() {
            frames.retain(|frame| !paths.contains(&frame.path));
        }
        Ok(())
    }
}
