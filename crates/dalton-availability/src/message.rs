//! What this crate sends.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    Batch, BatchId, BlockHeader, BlockVotes, CommitProof, Height, Priority, Signature,
    SignedBatchId, Timestamp, ValidatorIndex, ValidatorMask,
};

use crate::dissemination::StreamMessage;

/// The control connection's congestion window is small. A larger batch would take several round trips
/// there, and delay the votes and bids behind it.
const MAX_CONTROL_BATCH_BYTES: u32 = 2048;

/// `dalton_consensus::Message` has the encoding of each.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Message {
    Batch { batch: Arc<Batch>, signature: Signature, verifiers: ValidatorMask },
    Attestation(Vec<BatchId>),
    BatchRequest { height: Height, ids: Vec<BatchId> },
    FetchedBatch(Arc<Batch>),
    SignatureRequest(Vec<BatchId>),
    BatchSignatures(Vec<SignedBatchId>),
    FetchedSlots(Vec<(ValidatorIndex, Timestamp)>),
    Stream(StreamMessage),
}

/// Returns the priority of a [`Message::Batch`]. Bids overtake their owner's transfers on the link too.
pub fn get_batch_priority(id: &BatchId) -> Priority {
    if id.is_in_bid_slot() && id.size_bytes <= MAX_CONTROL_BATCH_BYTES {
        Priority::Control
    } else {
        Priority::Bulk
    }
}

/// A block from a peer. Without a proof, the recipient accepts it only by its hash.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoredBlock {
    pub header: BlockHeader,
    pub time_votes: Arc<BlockVotes>,
    pub proof: Option<CommitProof>,
}
