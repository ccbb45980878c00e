//! What travels on a peer link.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_clock::Probe;
use dalton_consensus::dissemination::{StreamKind, StreamMessage};
use dalton_consensus::{Message, Priority, Status, StoredBlock};
use dalton_sealing::{Lane, SealingMessage};
use dalton_sync::SyncMessage;
use dalton_types::{Batch, BatchId, BlockRecord, Digest, HeightRange, Timestamp, ValidatorMask};

use crate::{CompactMessage, RateMessage, RelayMessage};

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum PeerMessage {
    Heartbeat {
        probe: Probe,
        status: Status,
    },
    Consensus(Message),
    /// For the driver's [`dalton_sync::Synchronizer`]. A validator ignores it.
    Sync(SyncMessage),
    Sealing(SealingMessage),
    /// For the driver's [`crate::DictionaryCodec`]. A validator ignores it.
    Compact(Arc<CompactMessage>),
    /// For that codec too. Asks for a compact message again, with the ids of `slots` in full, or with
    /// all in full if there is none.
    FullIdRequest {
        checksum: Digest,
        slots: Vec<(Timestamp, ValidatorMask)>,
    },
    /// The first part of the answer. The compact message follows.
    FullIds(Vec<BatchId>),
    /// The blocks that the sender prunes once archives have read them, for the driver to relay to
    /// archives. A validator ignores it.
    PrunableRange(HeightRange),
    /// For the driver's [`crate::DictionaryCodec`]. A validator ignores it.
    Relay(RelayMessage),
    Rate(RateMessage),
}

impl From<Message> for PeerMessage {
    fn from(message: Message) -> Self {
        Self::Consensus(message)
    }
}

impl PeerMessage {
    /// Returns the answer to [`crate::Action::ServeBlocks`] for one block.
    pub fn from_block_record(record: &BlockRecord) -> Self {
        Self::Consensus(Message::Block(Box::new(StoredBlock {
            header: record.header.clone(),
            time_votes: Arc::clone(&record.time_votes),
            proof: Some(record.proof.clone()),
        })))
    }

    /// Returns the answer to [`crate::Action::ServeBatches`] for one batch.
    pub fn from_fetched_batch(batch: Arc<Batch>) -> Self {
        Self::Consensus(Message::FetchedBatch(batch))
    }

    /// For a message whose sender may not hold its index in the validator's current epoch.
    pub fn remove_attestations(&mut self) {
        match self {
            Self::Consensus(Message::Attestation(ids)) => ids.clear(),
            Self::Consensus(Message::Batch { batch, verifiers, .. }) => {
                *verifiers = *verifiers - batch.id.owner.into();
            }
            _ => {}
        }
    }

    pub fn is_proposal(&self) -> bool {
        match self {
            Self::Compact(compact) => matches!(compact.envelope, Message::Proposal { .. }),
            _ => matches!(self, Self::Consensus(Message::Proposal { .. })),
        }
    }

    /// Returns whether it holds batch data, of which consensus limits each sender's rate.
    pub fn is_batch(&self) -> bool {
        matches!(
            self,
            Self::Consensus(
                Message::Batch { .. }
                    | Message::FetchedBatch(_)
                    | Message::Stream(StreamMessage::Chunk { .. })
            )
        )
    }

    /// Returns whether it relays or repairs chunks. Such a message needs no order with others.
    pub fn is_relay_or_repair(&self) -> bool {
        matches!(
            self,
            Self::Consensus(Message::Stream(
                StreamMessage::ForwardedChunk(_)
                    | StreamMessage::SourceChunk(_)
                    | StreamMessage::RepairRequest(_)
                    | StreamMessage::LastChunk { .. }
            ))
        )
    }

    /// Returns whether a driver may queue it for a few milliseconds, to handle it with later events.
    /// It is a chunk of transfers that no peer waits for, and its arrival time still counts.
    pub fn is_deferrable(&self) -> bool {
        matches!(self, Self::Consensus(Message::Stream(StreamMessage::Chunk { chunk, relay_targets }))
            if relay_targets.is_empty() && chunk.id.kind == StreamKind::Regular)
    }

    /// Order matters only among messages of one priority.
    pub fn get_priority(&self) -> Priority {
        match self {
            Self::Heartbeat { .. }
            | Self::Compact(_)
            | Self::FullIds(_)
            | Self::Relay(_)
            | Self::FullIdRequest { .. } => Priority::Control,
            Self::Consensus(message) => message.get_priority(),
            Self::Rate(_) => Priority::Datagram,
            Self::Sealing(message) if message.get_lane() == Lane::Recovery => Priority::Control,
            Self::Sync(_) | Self::Sealing(_) | Self::PrunableRange(_) => Priority::Bulk,
        }
    }
}
