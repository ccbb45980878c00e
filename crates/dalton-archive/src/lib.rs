//! The chain's history in an object store.
//!
//! Block time is divided into *windows* of equal length, so the name of every object follows from
//! a time, a height or an id. A window's blocks are in *segments*, and its *index* lists them.
//! Creating the index commits the window. A window without blocks has an index too, so a missing
//! object is always damage and never means "absent".
//!
//! A window is *partial* if its first blocks were lost in every copy. It serves the others, and
//! otherwise counts as damaged.
//!
//! Every function needs a Tokio runtime. Verification runs on the global Rayon pool.
//!
//! # Objects
//!
//! | Object | Content |
//! | --- | --- |
//! | `root` | Chain id, store id, `window_ms`, and the first and last window. Rewritten after each window; if it is lost or old, a listing of the indexes gives the last window. Without indexes, the segments do |
//! | `segments/W/DIGEST` | About 32 MiB of blocks, named by its BLAKE3 hash. Each block is one Zstandard frame of its record and batches |
//! | `repaired-segments/W/DIGEST` | The same, written by a repair |
//! | `indexes/W` | A table of the window's segments, blocks and buckets, with the headers before and at its end. Then the buckets, which map 41-bit fingerprints of transaction ids and accounts to blocks |
//! | `index-proofs/W-KEY` | The certified confirmation in which the archive node with that key committed to the index's root. It can be recomputed, so its loss is not damage |
//! | `fragments/W/FIRST-LAST` | An index of the blocks with those heights, in a window that cannot be completed |
//! | `fragment-markers/W/FIRST-LAST` | Empty, and written after the fragment, so that its loss is reported |
//! | `tails/W-HEIGHT` | The unfinished segment of the open window, written after 2 s without a block, for `archive restore` and `chain recover` |
//! | `heights/N` | The window of height `512 N + 1` |
//! | `auctions/ID` | The height at which a sealed auction finished |
//! | `configurations/N` | The proof of configuration `N` |
//! | `snapshots/HEIGHT` | A compressed snapshot, checked against the header 128 blocks above it |
//! | `snapshot-markers/HEIGHT` | Empty, and written after the snapshot, so that its loss is reported |
//!
//! Metadata is Borsh, after `DALTARCH`, format version 1 and its length, and before a BLAKE3
//! checksum that covers the object's name. The first block of a later window commits a window, by a
//! conditional write of its index. If a window's first blocks are lost, its index has a zero
//! `configuration_hash` in place of the preceding header.

mod archive;
mod auction_catalog;
mod block_check;
mod diagnosis;
mod error;
mod fragment;
mod http_client;
mod index;
mod index_proof;
mod inventory;
mod keys;
mod layout;
mod location;
mod lookup;
mod object_lock;
mod range_check;
mod redaction;
mod repair;
mod scrub;
mod search;
mod segment;
mod segment_scan;
mod snapshots;
mod staging_files;
mod store;
mod suspect_windows;
mod sweep;
#[cfg(feature = "testing")]
pub mod testing;
mod verification;
mod window;
mod writer;

pub use archive::{Archive, ArchiveEnd, DEFAULT_WINDOW_MS, ignore_damage};
pub use block_check::{BlockError, verify_block};
pub use error::{ArchiveError, Result};
pub use fragment::FragmentWriter;
pub use inventory::{Inventory, WindowRecord};
pub use location::StoreLocation;
pub use lookup::{BlockStream, TransactionLookup};
pub use range_check::RangeCheck;
pub use repair::{WindowRepair, rebuild_through_window};
pub use scrub::{Scrub, ScrubEvent, ScrubSummary};
pub use snapshots::ArchivedSnapshot;
pub use staging_files::MIN_STAGING_FILE_AGE;
pub use store::{FailedReads, Store};
pub use sweep::DeletionSweep;
pub use verification::{Checks, VerifiedWindow};
pub use window::WindowNumber;
pub use writer::ArchiveWriter;
