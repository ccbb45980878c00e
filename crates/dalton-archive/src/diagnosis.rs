//! Listing every damaged object, where verification stops at the first.

use dalton_types::ConfigurationProof;
use futures_util::{StreamExt, TryStreamExt};

use crate::layout::{
    AUCTION_PREFIX, CONFIGURATION_PREFIX, get_configuration_path, get_index_path,
    list_height_pointers, parse_object_number,
};
use crate::segment_scan::SegmentScan;
use crate::store::REQUEST_CONCURRENCY;
use crate::{Archive, ArchiveError, Result, WindowNumber};

/// Adds damage to `errors`, and returns any other failure.
pub(crate) fn collect_damage<T>(
    errors: &mut Vec<ArchiveError>,
    result: Result<T>,
) -> Result<Option<T>> {
    match result {
        Err(error) if error.is_damage() => {
            errors.push(error);
            Ok(None)
        }
        result => result.map(Some),
    }
}

impl Archive {
    /// Checks the root and the configuration proofs, including those after an unreadable one.
    pub(crate) async fn list_metadata_damage(&self) -> Result<Vec<ArchiveError>> {
        let mut errors = Vec::new();
        collect_damage(&mut errors, self.verify_metadata().await)?;
        let listed = self.store.list_objects(&CONFIGURATION_PREFIX.into());
        let listed = listed.try_filter_map(async |path| Ok(parse_object_number(&path)));
        let mut numbers: Vec<_> = listed.try_collect().await?;
        numbers.extend(1..=self.get_configurations().get_latest().configuration_number);
        numbers.sort_unstable();
        numbers.dedup();
        for path in numbers.into_iter().map(get_configuration_path) {
            collect_damage(&mut errors, self.store.read_value::<ConfigurationProof>(&path).await)?;
        }
        Ok(errors)
    }

    /// Reads every auction pointer. A damaged block cannot name the pointers that belong to it.
    pub(crate) async fn list_auction_pointer_damage(&self) -> Result<Vec<ArchiveError>> {
        let read_pointer = async |path: Result<_>| self.store.read_value::<u64>(&path?).await;
        let paths = self.store.list_objects(&AUCTION_PREFIX.into());
        let (mut results, mut errors) =
            (paths.map(read_pointer).buffered(REQUEST_CONCURRENCY), Vec::new());
        while let Some(result) = results.next().await {
            collect_damage(&mut errors, result)?;
        }
        Ok(errors)
    }

    /// Checks a window's index, fragments, segments and pointers independently of each other.
    pub(crate) async fn list_window_damage(
        &self,
        number: WindowNumber,
    ) -> Result<Vec<ArchiveError>> {
        let SegmentScan { segments, mut pointers, .. } = SegmentScan::read(self, number).await?;
        let (mut errors, mut segment_paths) =
            (Vec::new(), Vec::from_iter(segments.keys().cloned()));
        let index_path = get_index_path(number);
        for path in [index_path.clone()].into_iter().chain(self.list_fragment_paths(number).await?)
        {
            let Some(window) = collect_damage(&mut errors, self.read_index(number, path).await)?
            else {
                continue;
            };
            let table = &window.table;
            let buckets = window.read_buckets(&self.store, 0..table.buckets.len()).await;
            collect_damage(&mut errors, buckets)?;
            if window.path == index_path {
                segment_paths.clear();
            }
            segment_paths.extend(window.list_segment_paths());
            let paths = list_height_pointers(table.parent.height, table.last_header.height);
            pointers.extend(paths.map(|path| (path, number)));
        }
        for path in segment_paths {
            match segments.get(&path) {
                Some(true) => {}
                Some(false) => {
                    errors.push(ArchiveError::from_damage(&path, "it fails its checksum"))
                }
                None => errors.push(ArchiveError::Missing(path)),
            }
        }
        for (path, expected) in pointers {
            collect_damage(&mut errors, self.verify_pointer(&path, expected).await)?;
        }
        Ok(errors)
    }
}
