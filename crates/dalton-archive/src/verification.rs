//! Verifying every stored byte of a window.

use std::sync::Arc;

use dalton_ledger::Ledger;
use dalton_types::{BlockHeader, CommittedBlock, Digest};
use futures_util::{StreamExt, stream};
use object_store::path::Path;
use parking_lot::Mutex;
use rayon::prelude::*;

use crate::archive::ignore_damage;
use crate::block_check::{check_parent, is_placeholder, verify_client_signatures, verify_votes};
use crate::index::{Entry, encode_buckets, list_entries};
use crate::keys::list_pointers;
use crate::lookup::create_block_error;
use crate::store::{join_task, run_blocking};
use crate::window::{BlockLocation, BucketEntry, Window, require_real_parent};
use crate::{Archive, ArchiveError, Result, WindowNumber};

/// The segments of one window that are read or checked at once.
const SEGMENT_CONCURRENCY: usize = 4;

/// What to check besides hashes, certificates, time votes, indexes and pointers.
#[derive(Clone, Default)]
pub struct Checks {
    pub client_signatures: bool,
    /// It executes each block above its height, so windows must be verified in order.
    pub ledger: Option<Arc<Mutex<Ledger>>>,
}

#[derive(Clone, Debug)]
pub struct VerifiedWindow {
    /// The last block before the window.
    pub parent: BlockHeader,
    pub last_header: BlockHeader,
    pub transaction_count: u64,
    pub(crate) pointers: Vec<(Path, u64)>,
}

impl VerifiedWindow {
    pub fn is_empty(&self) -> bool {
        self.parent.height == self.last_header.height
    }

    /// Returns whether the store lacks the window's blocks through the height of `parent`.
    pub fn is_partial(&self) -> bool {
        is_placeholder(&self.parent)
    }
}

struct VerifiedBlock {
    header: BlockHeader,
    entries: Vec<Entry>,
    pointers: Vec<(Path, u64)>,
    /// Kept only for execution.
    block: Option<CommittedBlock>,
}

impl Archive {
    /// Reads and checks every byte of a window, its pointers, and its link to the window before it.
    pub async fn verify_window(
        &self,
        number: WindowNumber,
        checks: Checks,
    ) -> Result<VerifiedWindow> {
        let window = self.verify_stored_blocks(number, checks).await?;
        require_real_parent(number, &window.parent).map(|()| window)
    }

    /// Like [`Self::verify_window`], but accepts a partial window unless it executes.
    pub(crate) async fn verify_stored_blocks(
        &self,
        number: WindowNumber,
        checks: Checks,
    ) -> Result<VerifiedWindow> {
        let window = Arc::new(self.read_window(number).await?);
        if checks.ledger.is_some() {
            window.require_all_blocks()?;
        }
        self.verify_links(&window).await?;
        self.verify_index(window, checks).await
    }

    /// Verifies an index or a fragment, with its segments and pointers.
    pub(crate) async fn verify_index(
        &self,
        window: Arc<Window>,
        checks: Checks,
    ) -> Result<VerifiedWindow> {
        let start_check = |index| {
            join_task(tokio::spawn(self.clone().verify_segment(
                window.clone(),
                index,
                checks.clone(),
            )))
        };
        let indexes = stream::iter(0..window.table.segments.len());
        let mut segments = indexes.map(start_check).buffered(SEGMENT_CONCURRENCY);
        let mut last_header = window.table.parent.clone();
        let (mut entries, mut pointers, mut transaction_count) = (Vec::new(), Vec::new(), 0);
        while let Some(segment) = segments.next().await {
            let mut blocks = Vec::new();
            for verified in segment? {
                check_parent(&last_header, &verified.header).map_err(|error| {
                    create_block_error(&window.path, verified.header.height, error)
                })?;
                self.record_auctions(window.number, &verified.pointers);
                for (path, expected) in verified.pointers {
                    self.verify_pointer(&path, expected).await?;
                    pointers.push((path, expected));
                }
                transaction_count += u64::from(verified.header.transaction_count);
                last_header = verified.header;
                entries.extend(verified.entries);
                blocks.extend(verified.block);
            }
            if let Some(ledger) = checks.ledger.clone() {
                run_blocking(move || execute_blocks(&mut ledger.lock(), blocks)).await?;
            }
        }
        let rebuild_buckets = move || -> Vec<_> {
            encode_buckets(entries).iter().map(|bucket| BucketEntry::new(bucket)).collect()
        };
        let table = &window.table;
        if last_header != table.last_header || run_blocking(rebuild_buckets).await != table.buckets
        {
            return Err(window.create_error("it does not match the window's blocks"));
        }
        window.read_buckets(&self.store, 0..table.buckets.len()).await?;
        Ok(VerifiedWindow {
            parent: table.parent.clone(),
            last_header,
            transaction_count,
            pointers,
        })
    }

    pub(crate) async fn verify_pointer(&self, path: &Path, expected: u64) -> Result<()> {
        match self.store.read_value::<u64>(path).await? == expected {
            true => Ok(()),
            false => Err(ArchiveError::from_damage(path, format!("its value is not {expected}"))),
        }
    }

    /// Checks that no block is omitted between `window` and the window before it, or after the last.
    async fn verify_links(&self, window: &Window) -> Result<()> {
        let (number, table) = (window.number, &window.table);
        let extent = self.get_extent().ok_or_else(|| self.create_end_error())?;
        let child_window = if window.blocks.is_empty() { table.next_window } else { number };
        let follows_previous = if is_placeholder(&table.parent) {
            true
        } else if number <= extent.first_window {
            table.parent == self.genesis.genesis_header
        } else {
            // An unreadable index fails the verification of its own window.
            ignore_damage(self.read_window(number - 1).await)?.is_none_or(|previous| {
                previous.table.last_header == table.parent
                    && previous.table.next_window <= child_window
            })
        };
        if !follows_previous {
            return Err(window.create_error("it does not continue the window before it"));
        }
        if number == extent.last_window && table.last_header != extent.last_header {
            return Err(window.create_error("it does not end with the archive's last block"));
        }
        Ok(())
    }

    pub(crate) fn verify_frame(
        &self,
        path: &Path,
        location: &BlockLocation,
        frame: &[u8],
        client_signatures: bool,
    ) -> Result<CommittedBlock> {
        let block = self.decode_frame(path, location, frame)?;
        let context = self.find_context(path, &block.record.header)?;
        let mut result = verify_votes(&context, location.parent_time_ms, &block.record);
        if client_signatures {
            result = result.and_then(|()| verify_client_signatures(&context, &block));
        }
        result.map(|()| block).map_err(|error| create_block_error(path, location.height, error))
    }

    async fn verify_segment(
        self,
        window: Arc<Window>,
        index: usize,
        checks: Checks,
    ) -> Result<Vec<VerifiedBlock>> {
        let path = window.get_segment_path(index);
        let bytes = self.store.read_object(&path).await?;
        run_blocking(move || {
            if Digest::hash_bulk(&bytes) != window.table.segments[index].digest {
                return Err(ArchiveError::from_damage(&path, "it fails its checksum"));
            }
            let verify_frame = |location: &BlockLocation| {
                let frame = bytes.get(location.range.start as usize..location.range.end as usize);
                let block = self.verify_frame(
                    &path,
                    location,
                    frame.unwrap_or_default(),
                    checks.client_signatures,
                )?;
                let ordinal = location.height.0 - window.table.parent.height.0 - 1;
                Ok(VerifiedBlock {
                    header: block.record.header.clone(),
                    entries: list_entries(&block, ordinal),
                    pointers: list_pointers(&block, window.number),
                    block: checks.ledger.is_some().then_some(block),
                })
            };
            let locations: Vec<_> =
                window.blocks.iter().filter(|block| block.segment_index == index).collect();
            locations.into_par_iter().map(verify_frame).collect()
        })
        .await
    }
}

fn execute_blocks(ledger: &mut Ledger, blocks: Vec<CommittedBlock>) -> Result<()> {
    for block in blocks {
        if block.record.header.height > ledger.get_height() {
            ledger.replay_block(&block)?;
        }
    }
    Ok(())
}
