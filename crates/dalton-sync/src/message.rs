//! The messages of state sync and history repair.

use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use dalton_types::{
    Batch, BlockRecord, CertifiedHeader, ConfigurationProof, Digest, Height, Vote, get_encoded_size,
};

/// An answer to [`SyncRequest::History`] ends with the block that reaches this many bytes.
/// It takes about as long to send as a long round trip, so one request at a time suffices.
pub const HISTORY_RESPONSE_BYTES: u64 = 4 << 20;
/// Stands for the cost of reading and verifying a block, which an empty one has too.
const BLOCK_OVERHEAD_BYTES: u64 = 16 << 10;
pub const MAX_CONFIGURATIONS_PER_MESSAGE: usize = 16;

/// A request with a `configuration_number` is first answered with the proofs of later ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SyncRequest {
    /// Answered by [`SyncMessage::Offer`].
    Offer { configuration_number: u64 },
    /// Answered by [`SyncMessage::Chunk`].
    Chunk { height: Height, index: u32 },
    /// Answered, from `last_height` down, by each block's record and batches, and then by
    /// [`SyncMessage::HistoryEnd`]. With `skips_gap`, a peer that lacks the block at `last_height`
    /// starts at the next lower one that it has.
    History {
        configuration_number: u64,
        first_height: Height,
        last_height: Height,
        skips_gap: bool,
    },
    /// Answered by the proofs alone, if there are any.
    Configurations { configuration_number: u64 },
    /// Answered by [`SyncMessage::Ancestry`] alone, if the peer has that of the recovery that ends
    /// this configuration.
    Ancestry { configuration_number: u64 },
}

/// All of them travel in order, at bulk priority.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SyncMessage {
    Request(SyncRequest),
    Configurations(Vec<ConfigurationProof>),
    /// `None` if the sender does not hold the snapshot that its last block names.
    Offer(Option<Box<SnapshotOffer>>),
    /// `bytes` is empty if the sender does not hold the chunk.
    Chunk {
        height: Height,
        index: u32,
        bytes: Bytes,
    },
    HistoryRecord(Box<BlockRecord>),
    HistoryBatch(Arc<Batch>),
    HistoryEnd {
        last_height: Height,
    },
    /// From the parent of a recovery block down.
    Ancestry(Vec<CertifiedHeader>),
    /// The commit votes of a validator that has installed a recovery. A running validator ignores them.
    RecoveryVotes(Vec<Vote>),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotOffer {
    /// The sender's last block, whose header holds the snapshot's id.
    pub block: CertifiedHeader,
    pub chunk_digests: Vec<Digest>,
}

/// Returns what a block counts for in size and rate limits.
pub fn get_block_bytes(record: &BlockRecord) -> u64 {
    let payload_bytes: u64 =
        record.batches.iter().map(|batch| u64::from(batch.id.size_bytes)).sum();
    let event_bytes = record.events.as_ref().map_or(0, get_encoded_size);
    BLOCK_OVERHEAD_BYTES + payload_bytes + event_bytes as u64
}

pub fn get_transfer_duration(size_bytes: u64, bytes_per_second: u64) -> Duration {
    Duration::from_micros(size_bytes.saturating_mul(1_000_000) / bytes_per_second)
}
