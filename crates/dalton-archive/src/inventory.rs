//! Checking from listings that a store still holds windows that were verified earlier.
//!
//! One listing covers up to 1,000 windows, so the check is cheap enough to precede every
//! confirmation. A window is read only if its objects look wrong or have changed.

use std::collections::{BTreeMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::ops::Range;

use dalton_types::Height;
use futures_util::TryStreamExt;
use object_store::ObjectMeta;

use crate::archive::ignore_damage;
use crate::layout::{
    GROUP_SIZE, HEIGHT_PREFIX, POINTER_INTERVAL_BLOCKS, WINDOW_PREFIXES, get_group_path,
    parse_object_number, parse_window_number,
};
use crate::{Archive, Checks, Result, WindowNumber};

/// A window as of its last successful check.
#[derive(Clone)]
struct WindowRecord {
    /// A hash of the names, sizes and versions of its index and segments.
    fingerprint: u64,
    /// Of the height pointers that lead to it.
    pointer_numbers: Range<u64>,
}

pub struct Inventory {
    archive: Archive,
    hasher: RandomState,
    records: BTreeMap<WindowNumber, WindowRecord>,
}

/// The last group of height pointers that a check has listed, and their numbers.
type PointerListing = Option<(u64, HashSet<u64>)>;

impl Inventory {
    pub fn new(archive: Archive) -> Self {
        Self { archive, hasher: RandomState::new(), records: BTreeMap::new() }
    }

    /// Returns the first of `numbers` with a missing, truncated or wrongly overwritten object.
    /// `numbers` must be in [`Archive::list_all_windows`].
    pub async fn find_damaged_window(
        &mut self,
        numbers: Range<WindowNumber>,
    ) -> Result<Option<WindowNumber>> {
        let (mut listing, mut pointers) = (BTreeMap::new(), None);
        for number in numbers.clone() {
            if number == numbers.start || number.is_multiple_of(GROUP_SIZE) {
                listing = self.list_window_objects(number / GROUP_SIZE).await?;
            }
            let objects = listing.remove(&number).unwrap_or_default();
            if ignore_damage(self.check_window(number, objects, &mut pointers).await)?.is_none() {
                return Ok(Some(number));
            }
        }
        Ok(None)
    }

    /// Frees the memory of windows that are no longer checked.
    pub fn forget_windows(&mut self, numbers: Range<WindowNumber>) {
        self.records.retain(|number, _| !numbers.contains(number));
    }

    async fn check_window(
        &mut self,
        number: WindowNumber,
        mut objects: Vec<ObjectMeta>,
        pointers: &mut PointerListing,
    ) -> Result<()> {
        objects.sort_by(|left, right| left.location.cmp(&right.location));
        let versions = objects
            .iter()
            .map(|object| (&object.location, object.size, object.last_modified, &object.e_tag));
        let fingerprint = self.hasher.hash_one(versions.collect::<Vec<_>>());
        let (mut is_as_expected, pointer_numbers) = match self.records.get(&number).cloned() {
            Some(record) => (record.fingerprint == fingerprint, record.pointer_numbers),
            None => {
                let window = self.archive.read_window(number).await?;
                let is_complete = window.list_object_sizes().all(|(path, size_bytes)| {
                    objects
                        .iter()
                        .any(|object| (&object.location, object.size) == (&path, size_bytes))
                });
                let count_pointers = |height: Height| height.0.div_ceil(POINTER_INTERVAL_BLOCKS);
                let table = &window.table;
                (
                    is_complete,
                    count_pointers(table.parent.height)..count_pointers(table.last_header.height),
                )
            }
        };
        for pointer_number in pointer_numbers.clone() {
            is_as_expected &= self.has_pointer(pointer_number, pointers).await?;
        }
        // A listing can overlap a repair by another writer, so only a read decides.
        if !is_as_expected {
            self.archive.verify_window(number, Checks::default()).await?;
        }
        self.records.insert(number, WindowRecord { fingerprint, pointer_numbers });
        Ok(())
    }

    async fn list_window_objects(
        &self,
        group: u64,
    ) -> Result<BTreeMap<WindowNumber, Vec<ObjectMeta>>> {
        let mut listing = BTreeMap::<_, Vec<_>>::new();
        for prefix in WINDOW_PREFIXES {
            let mut objects = self.archive.store.list_metadata(&get_group_path(prefix, group));
            while let Some(object) = objects.try_next().await? {
                if let Some(number) = parse_window_number(&object.location) {
                    listing.entry(number).or_default().push(object);
                }
            }
        }
        Ok(listing)
    }

    async fn has_pointer(&self, number: u64, listing: &mut PointerListing) -> Result<bool> {
        let group = number / GROUP_SIZE;
        if listing.as_ref().is_none_or(|(listed_group, _)| *listed_group != group) {
            let paths = self.archive.store.list_objects(&get_group_path(HEIGHT_PREFIX, group));
            let numbers = paths.try_filter_map(async |path| Ok(parse_object_number(&path)));
            *listing = Some((group, numbers.try_collect().await?));
        }
        Ok(listing.as_ref().is_some_and(|(_, numbers)| numbers.contains(&number)))
    }
}

impl Archive {
    /// Returns the window that holds `height`, or `None` if damage prevents the lookup.
    pub async fn find_window_number(&self, height: Height) -> Result<Option<WindowNumber>> {
        Ok(ignore_damage(self.find_window(height).await)?.map(|window| window.number))
    }
}
