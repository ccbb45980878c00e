//! Reading blocks from segments without their index.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use dalton_types::{BlockHeader, ChainId, CommittedBlock, Height, Timestamp};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::path::Path;
use zstd::zstd_safe::{MAGICNUMBER, find_frame_compressed_size};

use crate::archive::ignore_damage;
use crate::keys::list_pointers;
use crate::layout::{SEGMENT_PREFIXES, get_segment_prefix, has_segment_digest};
use crate::segment::{SEGMENT_BYTES, decode_block};
use crate::store::run_blocking;
use crate::window::Window;
use crate::{Archive, BlockStream, Result, Store, WindowNumber, verify_block};

/// What the stored segments of one window hold. No header in it is authenticated.
#[derive(Default)]
pub(crate) struct SegmentScan {
    /// Whether each segment has the digest in its name.
    pub segments: BTreeMap<Path, bool>,
    /// The pointers that the blocks need, with their values.
    pub pointers: BTreeMap<Path, u64>,
    pub headers: BTreeMap<Height, BlockHeader>,
    frames: BTreeMap<Height, Vec<(Path, Range<u64>)>>,
}

impl SegmentScan {
    pub async fn read(archive: &Archive, number: WindowNumber) -> Result<Self> {
        Self::read_unindexed(&archive.store, archive.genesis.chain_id, number, &[]).await
    }

    /// Returns the last header, if it ends an intact segment that is not full. A writer uploads
    /// such a segment only at the end of a window or fragment.
    pub fn find_final_header(&self) -> Option<&BlockHeader> {
        let (height, frames) = self.frames.last_key_value()?;
        let is_final = |(path, range): &(Path, Range<u64>)| {
            self.segments[path] && range.end < SEGMENT_BYTES as u64
        };
        frames.iter().any(is_final).then(|| &self.headers[height])
    }

    /// Of a segment that one of `indexes` lists, it records only the frames, without a read.
    pub async fn read_unindexed(
        store: &Store,
        chain_id: ChainId,
        number: WindowNumber,
        indexes: &[Window],
    ) -> Result<Self> {
        let mut indexed_frames = BTreeMap::<_, BTreeMap<_, _>>::new();
        for index in indexes {
            for block in &index.blocks {
                let frames = indexed_frames.entry(index.get_segment_path(block.segment_index));
                frames.or_default().insert(block.height, block.range.clone());
            }
        }
        let mut scan = Self::default();
        for is_repaired in [false, true] {
            let paths = store.list_objects(&get_segment_prefix(number, is_repaired));
            for path in paths.try_collect::<Vec<_>>().await? {
                if let Some(frames) = indexed_frames.remove(&path) {
                    for (height, range) in frames {
                        scan.frames.entry(height).or_default().push((path.clone(), range));
                    }
                } else if let Some(bytes) = ignore_damage(store.read_object(&path).await)? {
                    let add_segment = move || scan.add_segment(chain_id, number, path, &bytes);
                    scan = run_blocking(add_segment).await;
                }
            }
        }
        Ok(scan)
    }

    fn add_segment(
        mut self,
        chain_id: ChainId,
        number: WindowNumber,
        path: Path,
        bytes: &[u8],
    ) -> Self {
        for (range, block) in iter_intact_frames(chain_id, bytes) {
            let height = block.record.header.height;
            self.pointers.extend(list_pointers(&block, number));
            self.headers.insert(height, block.record.header);
            self.frames.entry(height).or_default().push((path.clone(), range));
        }
        let is_intact = has_segment_digest(&path, bytes);
        self.segments.insert(path, is_intact);
        self
    }
}

/// Returns the blocks of a segment with their byte ranges. No header is authenticated. After a
/// damaged frame, it continues at the next magic number.
pub(crate) fn iter_intact_frames(
    chain_id: ChainId,
    bytes: &[u8],
) -> impl Iterator<Item = (Range<u64>, CommittedBlock)> {
    let mut offset = 0;
    std::iter::from_fn(move || {
        loop {
            let is_magic = |magic: &[u8]| magic == MAGICNUMBER.to_le_bytes();
            let start = offset + bytes[offset..].windows(4).position(is_magic)?;
            let end = start + find_frame_compressed_size(&bytes[start..]).unwrap_or(0);
            offset = start + 1;
            if let Ok(block) = decode_block(chain_id, &bytes[start..end]) {
                offset = end;
                return Some((start as u64..end as u64, block));
            }
        }
    })
}

impl Archive {
    /// Streams each certified block in `period` that a segment holds, in ascending order. Unlike the
    /// other streams, it skips damage.
    pub fn stream_intact_blocks(&self, period: Range<Timestamp>) -> BlockStream {
        let state = (SegmentReader::new(self, self.list_windows(period.clone())), period);
        let read_next = async |(mut reader, period): (SegmentReader, Range<Timestamp>)| {
            Ok(reader.read_intact_block(&period).await?.map(|block| (block, (reader, period))))
        };
        stream::try_unfold(state, read_next).boxed()
    }

    /// Returns `None` if the frame is damaged. The header is not authenticated.
    async fn read_frame(&self, path: &Path, range: Range<u64>) -> Result<Option<CommittedBlock>> {
        let frame = ignore_damage(self.store.read_range(path, range).await)?;
        let chain_id = self.genesis.chain_id;
        Ok(run_blocking(move || decode_block(chain_id, &frame?).ok()).await)
    }
}

/// Reads blocks in ascending order from the segments of a range of windows.
pub(crate) struct SegmentReader {
    archive: Archive,
    unscanned_windows: Range<WindowNumber>,
    scan: SegmentScan,
}

impl SegmentReader {
    pub fn new(archive: &Archive, unscanned_windows: Range<WindowNumber>) -> Self {
        Self { archive: archive.clone(), unscanned_windows, scan: SegmentScan::default() }
    }

    async fn read_intact_block(
        &mut self,
        period: &Range<Timestamp>,
    ) -> Result<Option<Arc<CommittedBlock>>> {
        let (archive, numbers) = (&self.archive, &mut self.unscanned_windows);
        loop {
            while let Some((_, frames)) = self.scan.frames.pop_first() {
                for (path, range) in frames {
                    if let Some(block) = archive.read_frame(&path, range).await?
                        && period.contains(&block.record.header.time_ms)
                        && let Ok(context) = archive.find_context(&path, &block.record.header)
                        && block.record.proof.verify(&context, &block.record.header).is_ok()
                    {
                        return Ok(Some(block.into()));
                    }
                }
            }
            let listed = archive.list_first_windows(&SEGMENT_PREFIXES, numbers.clone()).await?;
            let Some(&number) = listed.first() else { return Ok(None) };
            numbers.start = number + 1;
            let mut indexes = archive.read_window_fragments(number).await?;
            indexes.extend(ignore_damage(archive.read_window(number).await)?);
            self.scan = SegmentScan::read_unindexed(
                &archive.store,
                archive.genesis.chain_id,
                number,
                &indexes,
            )
            .await?;
            for block in indexes.iter().flat_map(|index| &index.blocks) {
                if !period.contains(&block.time_ms) {
                    self.scan.frames.remove(&block.height);
                }
            }
        }
    }

    /// Returns the child of `parent`, verified with the configurations of `verifier`.
    pub async fn find_child(
        &mut self,
        verifier: &Archive,
        parent: &BlockHeader,
    ) -> Result<Option<Arc<CommittedBlock>>> {
        let (archive, height) = (&self.archive, parent.height.add_blocks(1));
        let numbers = &mut self.unscanned_windows;
        numbers.start = numbers.start.max(archive.get_window_number(parent.time_ms));
        while self.scan.frames.range(height..).next().is_none() {
            let listed = archive.list_first_windows(&SEGMENT_PREFIXES, numbers.clone()).await?;
            let Some(&number) = listed.first() else {
                numbers.start = numbers.end;
                return Ok(None);
            };
            self.scan = SegmentScan::read(archive, number).await?;
            numbers.start = number + 1;
        }
        for (path, range) in self.scan.frames.get(&height).cloned().unwrap_or_default() {
            if let Some(block) = archive.read_frame(&path, range).await?
                && verify_block(&verifier.get_configurations(), parent, &block.record).is_ok()
            {
                return Ok(Some(block.into()));
            }
        }
        Ok(None)
    }
}
