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
mod tail;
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
pub use tail::{Tail, is_approved_by_recovery};
pub use verification::{Checks, VerifiedWindow};
pub use window::WindowNumber;
pub use writer::ArchiveWriter;
