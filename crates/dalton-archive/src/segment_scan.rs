//! Reading blocks from segments without their index.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use dalton_types::{BlockHeader, ChainId, CommittedBlock, Digest, Height};
use futures_util::TryStreamExt;
use object_store::path::Path;
use zstd::zstd_safe::{MAGICNUMBER, find_frame_compressed_size};

use crate::archive::ignore_damage;
use crate::keys::list_pointers;
use crate::layout::{SEGMENT_PREFIXES, get_segment_prefix};
use crate::segment::decode_block;
use crate::store::run_blocking;
use crate::{Archive, Result, WindowNumber, verify_block};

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
        let (mut scan, chain_id) = (Self::default(), archive.genesis.chain_id);
        for is_repaired in [false, true] {
            let paths = archive.store.list_objects(&get_segment_prefix(number, is_repaired));
            for path in paths.try_collect::<Vec<_>>().await? {
                if let Some(bytes) = ignore_damage(archive.store.read_object(&path).await)? {
                    let add_segment = move || scan.add_segment(chain_id, number, path, &bytes);
                    scan = run_blocking(add_segment).await;
                }
            }
        }
        Ok(scan)
    }

    /// After a damaged frame, it continues at the next magic number.
    fn add_segment(
        mut self,
        chain_id: ChainId,
        number: WindowNumber,
        path: Path,
        bytes: &[u8],
    ) -> Self {
        let mut offset = 0;
        while let Some(skipped_count) =
            bytes[offset..].windows(4).position(|magic| magic == MAGICNUMBER.to_le_bytes())
        {
            let start = offset + skipped_count;
            let end = start + find_frame_compressed_size(&bytes[start..]).unwrap_or(0);
            offset = start + 1;
            if let Ok(block) = decode_block(chain_id, &bytes[start..end]) {
                let height = block.record.header.height;
                self.pointers.extend(list_pointers(&block, number));
                self.headers.insert(height, block.record.header);
                let frame = (path.clone(), start as u64..end as u64);
                self.frames.entry(height).or_default().push(frame);
                offset = end;
            }
        }
        let is_intact = path.filename() == Some(&Digest::hash_bulk(bytes).to_string());
        self.segments.insert(path, is_intact);
        self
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
            let frame = ignore_damage(archive.store.read_range(&path, range).await)?;
            let chain_id = archive.genesis.chain_id;
            let decode = move || decode_block(chain_id, &frame.unwrap_or_default());
            if let Ok(block) = run_blocking(decode).await
                && verify_block(&verifier.get_configurations(), parent, &block.record).is_ok()
            {
                return Ok(Some(block.into()));
            }
        }
        Ok(None)
    }
}
