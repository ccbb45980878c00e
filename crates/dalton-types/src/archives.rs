//! The archives that the ledger has registered, and how much history they have confirmed.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::macros::define_byte_array;
use crate::{Height, PublicKey, Timestamp};

pub const MAX_ARCHIVE_COUNT: usize = 16;
pub const MAX_RANGES_PER_CONFIRMATION: usize = 256;
pub const MAX_INDEX_ROOTS_PER_CONFIRMATION: usize = 128;

define_byte_array! {
    /// Random bytes that are written to an object store once. Archives that share a store share
    /// its id, and count as one copy.
    StoreId(16)
}

/// The blocks from `first_height` through `last_height`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct HeightRange {
    pub first_height: Height,
    pub last_height: Height,
}

/// An archive's claim that its store holds every block through `height`, except those that no
/// validator or archive can supply any more.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct ArchiveConfirmation {
    pub store_id: StoreId,
    pub height: Height,
    /// The expiry of the confirming transaction, at which the confirmation stops permitting
    /// pruning. Only a later one replaces it, so a delayed transaction cannot undo a lowering.
    pub expiry_ms: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct ArchiveEntry {
    pub public_key: PublicKey,
    /// The `HOST:PORT` at which it serves clients.
    pub address: String,
    pub confirmation: Option<ArchiveConfirmation>,
}

/// Returns the height through which `copy_count` distinct stores are confirmed at `now_ms`, or 0.
///
/// A store counts only while one of its confirmations is unexpired. It counts with its lowest one,
/// because only one of its archives may have found damage.
pub fn find_archived_height(
    archives: &[ArchiveEntry],
    copy_count: usize,
    now_ms: Timestamp,
) -> Height {
    let mut stores = BTreeMap::new();
    for confirmation in archives.iter().filter_map(|archive| archive.confirmation) {
        let (height, is_current) =
            stores.entry(confirmation.store_id).or_insert((confirmation.height, false));
        *height = confirmation.height.min(*height);
        *is_current |= now_ms < confirmation.expiry_ms;
    }
    let mut heights: Vec<_> = stores
        .into_values()
        .filter_map(|(height, is_current)| is_current.then_some(height))
        .collect();
    heights.sort_unstable();
    let index = heights.len().checked_sub(copy_count);
    index.and_then(|index| heights.get(index)).copied().unwrap_or_default()
}
