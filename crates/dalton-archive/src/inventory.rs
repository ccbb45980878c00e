//! The versions of the objects that have been verified, and the check that a store still has them.
//!
//! One listing covers up to 1,000 windows, so the check is cheap enough to precede every
//! confirmation.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{Digest, Height, Nonce};
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::ObjectMeta;
use object_store::path::Path;

use crate::archive::ignore_damage;
use crate::layout::{
    FRAGMENT_PREFIXES, GROUP_SIZE, SEGMENT_PREFIXES, decode_envelope, encode_envelope,
    get_index_path, get_numbered_path, get_segment_prefix, list_height_pointers,
};
use crate::store::REQUEST_CONCURRENCY;
use crate::{Archive, Checks, Result, VerifiedWindow, WindowNumber};

/// No listing selects auction pointers by time, so each costs a read. Beyond this many, the
/// windows take turns.
const AUCTION_POINTERS_PER_CHECK: usize = 1024;

/// A window as of its last verification.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct WindowRecord {
    /// The last block before those that the store holds of the window.
    pub parent_height: Height,
    pub last_height: Height,
    /// Of the names, sizes and versions of its index, segments and height pointers.
    fingerprint: Digest,
    auction_pointers: Vec<(String, u64)>,
}

impl WindowRecord {
    pub fn is_empty(&self) -> bool {
        self.parent_height == self.last_height
    }
}

pub struct Inventory {
    archive: Archive,
    records: BTreeMap<WindowNumber, WindowRecord>,
    /// Where the next check of auction pointers starts.
    auction_window: WindowNumber,
    /// Of the fragments and segments of each window, when this process last verified its fragments.
    fragment_fingerprints: BTreeMap<WindowNumber, Digest>,
}

impl Inventory {
    pub fn new(archive: Archive) -> Self {
        Self {
            archive,
            records: BTreeMap::new(),
            auction_window: 0,
            fragment_fingerprints: BTreeMap::new(),
        }
    }

    /// Fails unless `bytes` come from [`Self::encode_records`] for a store with the same id.
    pub fn from_bytes(archive: Archive, bytes: &[u8]) -> Result<Self> {
        let records = decode_envelope(&get_checksum_path(archive.store_id), bytes)?;
        Ok(Self { records, ..Self::new(archive) })
    }

    pub fn encode_records(&self) -> Vec<u8> {
        encode_envelope(&get_checksum_path(self.archive.store_id), &self.records)
    }

    pub fn get_records(&self) -> &BTreeMap<WindowNumber, WindowRecord> {
        &self.records
    }

    pub fn retain_windows(&mut self, mut is_retained: impl FnMut(WindowNumber) -> bool) {
        self.records.retain(|&number, _| is_retained(number));
    }

    /// Verifies every byte of a window, which may be partial. It has a record only if that succeeds.
    pub async fn verify_window(&mut self, number: WindowNumber) -> Result<VerifiedWindow> {
        self.records.remove(&number);
        // The versions are read first, so a change during the verification fails the next check.
        let (store, table) = (&self.archive.store, self.archive.read_window(number).await?.table);
        let mut paths: Vec<_> =
            list_height_pointers(table.parent.height, table.last_header.height).collect();
        paths.push(get_index_path(number));
        let mut objects = Vec::new();
        for path in &paths {
            objects.push(store.read_metadata(path).await?);
        }
        for is_repaired in [false, true] {
            let segments = store.list_metadata(&get_segment_prefix(number, is_repaired));
            objects.extend(segments.try_collect::<Vec<_>>().await?);
        }
        let window = self.archive.verify_stored_blocks(number, Checks::default()).await?;
        let pointers = window.pointers.iter().filter(|(path, _)| !paths.contains(path));
        let record = WindowRecord {
            parent_height: window.parent.height,
            last_height: window.last_header.height,
            fingerprint: compute_fingerprint(&objects),
            auction_pointers: pointers.map(|(path, value)| (path.to_string(), *value)).collect(),
        };
        self.records.insert(number, record);
        Ok(window)
    }

    /// Verifies every byte of a window's fragments.
    pub async fn verify_fragments(&mut self, number: WindowNumber) -> Result<()> {
        self.fragment_fingerprints.remove(&number);
        let fingerprint = self.read_fragment_fingerprint(number).await?;
        for path in self.archive.list_fragment_paths(number).await? {
            self.archive.verify_fragment(number, &path).await?;
        }
        self.fragment_fingerprints.insert(number, fingerprint);
        Ok(())
    }

    /// Returns those of `numbers` whose fragments have changed or were never verified, and forgets
    /// the fragments of all other windows.
    pub async fn list_unverified_fragment_windows(
        &mut self,
        numbers: &[WindowNumber],
    ) -> Result<Vec<WindowNumber>> {
        self.fragment_fingerprints.retain(|number, _| numbers.contains(number));
        let mut unverified = Vec::new();
        for &number in numbers {
            let fingerprint = self.read_fragment_fingerprint(number).await?;
            if self.fragment_fingerprints.get(&number) != Some(&fingerprint) {
                unverified.push(number);
            }
        }
        Ok(unverified)
    }

    async fn read_fragment_fingerprint(&self, number: WindowNumber) -> Result<Digest> {
        let list_objects =
            |prefix| self.archive.store.list_metadata(&get_numbered_path(prefix, number));
        let listings = FRAGMENT_PREFIXES.into_iter().chain(SEGMENT_PREFIXES).map(list_objects);
        Ok(compute_fingerprint(&stream::select_all(listings).try_collect::<Vec<_>>().await?))
    }

    /// Removes the record of each window with a missing, changed or additional object.
    pub async fn forget_changed_windows(&mut self) -> Result<()> {
        let (archive, records) = (&self.archive, &self.records);
        let list_pointers =
            |record: &WindowRecord| list_height_pointers(record.parent_height, record.last_height);
        let pointer_groups: BTreeSet<_> =
            records.values().flat_map(list_pointers).filter_map(|path| path.parent()).collect();
        let mut pointers = HashMap::new();
        for group in pointer_groups {
            let mut objects = archive.store.list_metadata(&group);
            while let Some(object) = objects.try_next().await? {
                pointers.insert(object.location.clone(), object);
            }
        }
        let mut changed_windows = BTreeSet::new();
        for group in records.keys().map(|number| number / GROUP_SIZE).collect::<BTreeSet<_>>() {
            let mut listing = archive.list_window_objects(group).await?;
            for (&number, record) in records.range(group * GROUP_SIZE..(group + 1) * GROUP_SIZE) {
                let mut objects = listing.remove(&number).unwrap_or_default();
                objects.extend(list_pointers(record).filter_map(|path| pointers.remove(&path)));
                if compute_fingerprint(&objects) != record.fingerprint {
                    changed_windows.insert(number);
                }
            }
        }
        self.retain_windows(|number| !changed_windows.contains(&number));
        self.check_auction_pointers().await
    }

    async fn check_auction_pointers(&mut self) -> Result<()> {
        let (archive, start, mut checks) = (&self.archive, self.auction_window, Vec::new());
        for (&number, record) in self.records.range(start..).chain(self.records.range(..start)) {
            if checks.len() >= AUCTION_POINTERS_PER_CHECK {
                self.auction_window = number;
                break;
            }
            checks.extend(record.auction_pointers.iter().map(|(path, value)| async move {
                let result = archive.verify_pointer(&path.as_str().into(), *value).await;
                ignore_damage(result).map(|intact| intact.is_none().then_some(number))
            }));
        }
        let results = stream::iter(checks).buffer_unordered(REQUEST_CONCURRENCY);
        for number in results.try_collect::<Vec<_>>().await?.into_iter().flatten() {
            self.records.remove(&number);
        }
        Ok(())
    }
}

/// The envelope's checksum covers this name.
fn get_checksum_path(store_id: Nonce) -> Path {
    format!("inventory/{store_id}").into()
}

/// A directory store derives the entity tag from the inode, the modification time and the size.
/// S3's listings and `HEAD` responses differ in the precision of the time, so it counts only
/// without a tag.
fn compute_fingerprint(objects: &[ObjectMeta]) -> Digest {
    let describe_object = |object: &ObjectMeta| {
        let version = match &object.e_tag {
            Some(e_tag) => e_tag.trim_matches('"').to_owned(),
            None => object.last_modified.timestamp().to_string(),
        };
        (object.location.to_string(), object.size, version)
    };
    Digest::hash_value(&objects.iter().map(describe_object).collect::<BTreeSet<_>>())
}
