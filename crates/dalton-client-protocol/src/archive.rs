//! The messages that concern archives.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use dalton_types::{
    Batch, BlockRecord, Height, HeightRange, PublicKey, StoreId, Timestamp, ValidatorIndex,
};

use super::QueryError;

/// What every archive node names in its [`super::Hello`]. No validator has this index.
pub const ARCHIVE_INDEX: ValidatorIndex = ValidatorIndex(u16::MAX);

impl QueryError {
    /// Returns the message for an error from an archive node. `Display` describes a validator.
    pub fn describe_for_archive(&self) -> String {
        let cause = match self {
            Self::NotRetained => "does not hold the blocks or the state that the query needs",
            Self::Overloaded => "is overloaded",
            Self::Unavailable => "cannot read its store, or is repairing an object of it",
            error => return error.to_string(),
        };
        format!("the archive node {cause}")
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DataSelection {
    /// For each height, a [`DataPart::Record`] and then one [`DataPart::Batch`] per listed batch.
    Blocks { first_height: Height },
    /// Each [`DataPart::Chunk`] in order, through the first that is not full.
    Snapshot { height: Height },
    /// The [`DataPart::Record`] of the oldest block that a validator stores. Unlike its
    /// `history_start`, that can be before a gap.
    FirstRecord,
    /// Like `Blocks`, for each block from `start_ms` until `end_ms` that the node holds intact. It
    /// skips lost blocks, and ends with `NotRetained`.
    IntactBlocks { start_ms: Timestamp, end_ms: Timestamp },
    /// One [`DataPart::PrunableRanges`], from a validator.
    PrunableRanges,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum DataPart {
    Record(Box<BlockRecord>),
    Batch(Arc<Batch>),
    Chunk(Bytes),
    /// The blocks that the validator, and each of its peers, prunes once archives have read them.
    PrunableRanges(BTreeMap<ValidatorIndex, HeightRange>),
}

/// One archive node's unproven account of its own state.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, serde::Serialize)]
pub struct ArchiveStatus {
    pub public_key: PublicKey,
    pub store_id: StoreId,
    /// The last block that it has verified and written. Its window may still be open.
    pub followed_height: Height,
    pub followed_time_ms: Timestamp,
    /// The last block that it serves.
    pub stored_height: Height,
    /// It has read back every block through this height, and knows of no damage there.
    pub verified_height: Height,
    /// The height of its last confirmation on the ledger.
    pub confirmed_height: Height,
    /// These two count from the start of the process.
    pub followed_transaction_count: u64,
    pub repaired_window_count: u64,
    /// The current failure of each activity that has one.
    pub failures: Vec<String>,
}
