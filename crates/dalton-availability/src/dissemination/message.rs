//! The messages that carry a batch in chunks.

use std::ops::RangeInclusive;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::Priority;
use dalton_types::{
    ChainContext, Digest, Domain, Signable, Signature, SignedBatchId, Signer, ValidatorIndex,
    ValidatorMask,
};

use super::{Receipt, ReceiptRequest};

/// The encoded size of a peer message with an empty chunk that ends no batch.
pub(super) const CHUNK_OVERHEAD_BYTES: usize = 100;
pub(super) const BATCH_END_BYTES: usize = 130;
pub(super) const MAX_PAYLOAD_BYTES: usize = 64 << 10;
/// A request with this many ids fits one packet.
pub(super) const MAX_REQUESTED_CHUNK_COUNT: usize = 96;

/// Each owner has two chunk sequences, so that a batch of bids can overtake the open batch.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum StreamKind {
    Regular,
    Bids,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct ChunkId {
    pub owner: ValidatorIndex,
    pub kind: StreamKind,
    /// Consecutive within one process of the owner, across its batches.
    pub sequence: u64,
}

impl ChunkId {
    fn get_priority(&self) -> Priority {
        match self.kind {
            StreamKind::Regular => Priority::Datagram,
            StreamKind::Bids => Priority::UrgentDatagram,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BatchEnd {
    pub signed_id: SignedBatchId,
    /// As in [`crate::Message::Batch`].
    pub verifiers: ValidatorMask,
    /// The number of the batch's chunks before the one that ends it.
    pub earlier_chunk_count: u32,
}

/// A part of a batch's payload.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Chunk {
    pub id: ChunkId,
    /// Whether the owner currently sends this stream through relays.
    pub uses_relays: bool,
    pub end: Option<BatchEnd>,
    pub payload: Vec<u8>,
    /// The owner's signature of the other fields.
    pub signature: Signature,
}

#[derive(BorshSerialize)]
struct ChunkContent {
    id: ChunkId,
    uses_relays: bool,
    end: Option<BatchEnd>,
    payload_digest: Digest,
}

impl Signable for ChunkContent {
    const DOMAIN: Domain = Domain::Chunk;
}

impl Chunk {
    /// Replaces `signature` with that of `signer`.
    pub fn sign_content(&mut self, context: &ChainContext, signer: &dyn Signer) {
        self.signature = context.sign_message(signer, &self.get_content());
    }

    pub fn is_authentic(&self, context: &ChainContext) -> bool {
        context.verify_message(self.id.owner, &self.get_content(), self.signature)
    }

    /// Returns the sequence numbers of the batch that this chunk ends.
    pub(super) fn get_batch_range(&self) -> Option<RangeInclusive<u64>> {
        let earlier_count = self.end?.earlier_chunk_count.into();
        Some(self.id.sequence.saturating_sub(earlier_count)..=self.id.sequence)
    }

    fn get_content(&self) -> ChunkContent {
        let Self { id, uses_relays, end, .. } = *self;
        ChunkContent { id, uses_relays, end, payload_digest: Digest::hash_bulk(&self.payload) }
    }
}

impl std::fmt::Debug for Chunk {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        (self.id, self.payload.len(), self.end).fmt(formatter)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum StreamMessage {
    /// From the chunk's owner. The recipient forwards it to `relay_targets`.
    Chunk {
        chunk: Arc<Chunk>,
        relay_targets: ValidatorMask,
    },
    /// From a relay, or in answer to a request. The sender has verified the signature.
    ForwardedChunk(Arc<Chunk>),
    RepairRequest(Vec<ChunkId>),
    /// The last chunk of the sender's own stream, whose loss no later chunk would reveal.
    LastChunk {
        id: ChunkId,
        is_reliable: bool,
    },
    /// The validators that may relay the recipient's chunks to the sender.
    AcceptedRelays(ValidatorMask),
    ReceiptRequest(ReceiptRequest),
    Receipt(Receipt),
    /// The owner's answer to a request for a regular chunk that a batch of bids refers to.
    SourceChunk(Arc<Chunk>),
}

impl StreamMessage {
    pub fn get_priority(&self) -> Priority {
        match self {
            Self::AcceptedRelays(_) => Priority::Control,
            Self::LastChunk { is_reliable: true, .. } => Priority::Bulk,
            Self::Chunk { chunk, .. } | Self::ForwardedChunk(chunk) => chunk.id.get_priority(),
            // It must not overtake the chunks that it announces.
            Self::LastChunk { id, .. } => id.get_priority(),
            Self::ReceiptRequest(_) => Priority::Datagram,
            Self::RepairRequest(_) | Self::Receipt(_) | Self::SourceChunk(_) => {
                Priority::UrgentDatagram
            }
        }
    }
}
