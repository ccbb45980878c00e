//! Archived state snapshots. Each is one Zstandard frame of the snapshot's encoding.

use std::ops::RangeInclusive;

use bytes::Bytes;
use dalton_types::{
    BlockRecord, CertifiedHeader, Digest, Height, SNAPSHOT_CHUNK_BYTES, SNAPSHOT_DISTANCE_BLOCKS,
    SnapshotId,
};
use futures_util::TryStreamExt;

use crate::layout::{
    SNAPSHOT_GROUP_BLOCKS, SNAPSHOT_MARKER_PREFIX, SNAPSHOT_PREFIX, get_group_path,
    get_snapshot_path, parse_object_number,
};
use crate::segment::{compress_bytes, decompress_bytes};
use crate::store::run_blocking;
use crate::{Archive, ArchiveError, Result, WindowNumber};

/// A snapshot of a million accounts has 71 MB.
const MAX_SNAPSHOT_BYTES: u64 = 16 << 30;
const SNAPSHOT_PREFIXES: [&str; 2] = [SNAPSHOT_PREFIX, SNAPSHOT_MARKER_PREFIX];

pub struct ArchivedSnapshot {
    /// An archived header whose `snapshot` field is the id of `bytes`.
    pub certified_header: CertifiedHeader,
    pub bytes: Bytes,
}

impl Archive {
    /// Stores the encoding of a snapshot, after checking it against `id`.
    pub async fn store_snapshot(&self, id: SnapshotId, bytes: Bytes) -> Result<()> {
        let compress =
            move || (compute_digest(&bytes) == id.digest).then(|| compress_bytes(&bytes));
        let frame = run_blocking(compress).await.ok_or(ArchiveError::InvalidSnapshot(id.height))?;
        let get_path = |prefix| get_snapshot_path(prefix, id.height);
        self.store.write_large_object(&get_path(SNAPSHOT_PREFIX), frame.into()).await?;
        self.store.write_object(&get_path(SNAPSHOT_MARKER_PREFIX), Bytes::new()).await
    }

    /// Returns the snapshots in `heights` whose id an archived header carries, in ascending order.
    /// They include those that were stored and are missing now.
    pub async fn list_snapshots(&self, heights: RangeInclusive<Height>) -> Result<Vec<Height>> {
        let last_height = self.get_max_snapshot_height().min(*heights.end());
        self.list_snapshot_names(&SNAPSHOT_PREFIXES, *heights.start()..=last_height).await
    }

    async fn list_snapshot_names(
        &self,
        prefixes: &[&str],
        heights: RangeInclusive<Height>,
    ) -> Result<Vec<Height>> {
        let mut found = Vec::new();
        for group in
            heights.start().0 / SNAPSHOT_GROUP_BLOCKS..=heights.end().0 / SNAPSHOT_GROUP_BLOCKS
        {
            for prefix in prefixes {
                let paths = self.store.list_objects(&get_group_path(prefix, group));
                let paths: Vec<_> = paths.try_collect().await?;
                let stored = paths.iter().filter_map(parse_object_number).map(Height);
                found.extend(stored.filter(|height| heights.contains(height)));
            }
        }
        found.sort_unstable();
        found.dedup();
        Ok(found)
    }

    /// Returns the last of [`Self::list_snapshots`] at or below `max_height`.
    pub async fn find_snapshot(&self, max_height: Height) -> Result<Option<Height>> {
        let max_height = max_height.min(self.get_max_snapshot_height());
        self.find_snapshot_name(&SNAPSHOT_PREFIXES, max_height).await
    }

    /// Returns the last snapshot at or below `max_height` whose object exists, even if its header is
    /// not archived yet. It lists every group of heights above that snapshot.
    pub async fn find_stored_snapshot(&self, max_height: Height) -> Result<Option<Height>> {
        self.find_snapshot_name(&[SNAPSHOT_PREFIX], max_height).await
    }

    async fn find_snapshot_name(
        &self,
        prefixes: &[&str],
        max_height: Height,
    ) -> Result<Option<Height>> {
        for group in (0..=max_height.0 / SNAPSHOT_GROUP_BLOCKS).rev() {
            let start = Height(group * SNAPSHOT_GROUP_BLOCKS);
            let end = start.add_blocks(SNAPSHOT_GROUP_BLOCKS - 1).min(max_height);
            if let Some(height) = self.list_snapshot_names(prefixes, start..=end).await?.pop() {
                return Ok(Some(height));
            }
        }
        Ok(None)
    }

    /// Deletes the snapshots from `first_height` on, which can be of blocks that a chain recovery has
    /// discarded. It does nothing if another writer has archived that height since the recovery.
    pub async fn delete_discarded_snapshots(&self, first_height: Height) -> Result<()> {
        let mut paths = Vec::new();
        for prefix in [SNAPSHOT_MARKER_PREFIX, SNAPSHOT_PREFIX] {
            let offset = get_snapshot_path(prefix, first_height.subtract_blocks(1));
            paths.extend(self.store.list_objects_after(&prefix.into(), &offset).await?);
        }
        paths.retain(|path| parse_object_number(path).map(Height) >= Some(first_height));
        if !paths.is_empty() && self.refresh_end().await?.last_height < first_height {
            for path in paths {
                self.store.delete_object(&path).await?;
            }
        }
        Ok(())
    }

    /// Reads a snapshot, and checks it against the first header that carries its id.
    pub async fn read_snapshot(&self, height: Height) -> Result<ArchivedSnapshot> {
        let block = self.read_block(height.add_blocks(SNAPSHOT_DISTANCE_BLOCKS)).await?;
        self.read_certified_snapshot(height, &block.record).await
    }

    /// Reads a snapshot, and checks it against the header of `record`, which must be verified.
    pub async fn read_certified_snapshot(
        &self,
        height: Height,
        record: &BlockRecord,
    ) -> Result<ArchivedSnapshot> {
        let (header, proof) = (record.header.clone(), record.proof.clone());
        let (path, certified_id) = (get_snapshot_path(SNAPSHOT_PREFIX, height), header.snapshot);
        let frame = self.store.read_object(&path).await?;
        let decode = move || {
            let bytes = decompress_bytes(&frame, MAX_SNAPSHOT_BYTES)?;
            let is_certified =
                SnapshotId { height, digest: compute_digest(&bytes) } == certified_id;
            is_certified.then_some(bytes).ok_or("it does not have the certified digest".to_owned())
        };
        let bytes = run_blocking(decode).await;
        let bytes = bytes.map_err(|detail| ArchiveError::from_damage(&path, detail))?.into();
        Ok(ArchivedSnapshot { certified_header: CertifiedHeader { header, proof }, bytes })
    }

    /// Reads the snapshots whose first certifying header is in a window. Returns those that are
    /// missing or damaged, and fails if the window is.
    pub async fn list_damaged_snapshots(&self, number: WindowNumber) -> Result<Vec<Height>> {
        let table = self.read_window(number).await?.table;
        let [first, last] = [table.parent.height.add_blocks(1), table.last_header.height]
            .map(|height| height.subtract_blocks(SNAPSHOT_DISTANCE_BLOCKS));
        let mut damaged_heights = Vec::new();
        for height in self.list_snapshots(first..=last).await? {
            match self.read_snapshot(height).await {
                Err(ArchiveError::Missing(path) | ArchiveError::Damaged { path, .. })
                    if path == get_snapshot_path(SNAPSHOT_PREFIX, height) =>
                {
                    damaged_heights.push(height)
                }
                result => drop(result?),
            }
        }
        Ok(damaged_heights)
    }

    fn get_max_snapshot_height(&self) -> Height {
        self.get_end().last_height.subtract_blocks(SNAPSHOT_DISTANCE_BLOCKS)
    }
}

fn compute_digest(bytes: &[u8]) -> Digest {
    let chunk_digests: Vec<_> = bytes.chunks(SNAPSHOT_CHUNK_BYTES).map(Digest::hash_bulk).collect();
    SnapshotId::compute_digest(&chunk_digests)
}
