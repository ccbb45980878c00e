//! The values of omitted keys that the product also has a default for.
//!
//! They are copies, so that a change to the product cannot make a scenario easier. The keys of
//! `[dissemination]` tune the mechanism under test, and so follow the product.

use dalton_types::Capacity;

pub(crate) const CAPACITY: Capacity =
    Capacity { sustained_bytes_per_s: 20_000_000, burst_bytes_per_s: 72_000_000 };
pub(crate) const SNAPSHOT_INTERVAL_BLOCKS: u64 = 1024;
pub(super) const EXPIRY_MS: u64 = 30_000;
pub(super) const EGRESS_QUEUE_MS: f64 = 100.0;
pub(super) const EXTENSION_MS: u64 = 2000;
