//! Messages between validators. Links authenticate the sender, so a message is signed only if a
//! third party must be able to check it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_availability::dissemination::StreamMessage;
use dalton_availability::{StoredBlock, get_batch_priority};
use dalton_bft::{NewView, StartView};
use dalton_closes::cutoff::CutoffMessage;
use dalton_closes::{CloseMessage, ProcessMessage};
use dalton_replica::{Hello, Status};
use dalton_types::{
    Batch, BatchId, Digest, Epoch, Height, Priority, Proposal, QuorumCertificate, Signature,
    SignedBatchId, TimeVoteSet, Timestamp, ValidatorIndex, ValidatorMask, View, Vote,
};

use crate::{ContactProbe, ProbeId, RoundReport};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Hello(Box<Hello>),
    Status(Status),
    /// From the leader, to everyone, at every tick. Only its arrival matters.
    Keepalive,
    /// A whole batch, from its owner. The owner has verified the client signatures if it is among
    /// `verifiers`, and asks the others for a [`Self::Attestation`].
    Batch {
        batch: Arc<Batch>,
        /// The owner's signature of the batch id.
        signature: Signature,
        verifiers: ValidatorMask,
    },
    /// The batches in which the sender itself found every client signature valid, to everyone.
    Attestation(Vec<BatchId>),
    /// The sender's own time votes, to the leader.
    TimeVotes(Arc<TimeVoteSet>),
    Proposal {
        epoch: Epoch,
        view: View,
        proposal: Proposal,
    },
    /// The sender's own vote, to everyone.
    Vote(Vote),
    /// To a peer that may have missed the votes.
    Certificate(Arc<QuorumCertificate>),
    NewView(Box<NewView>),
    StartView(Arc<StartView>),
    /// Asks for `block_count` committed blocks from `first_height`, and the uncommitted ones up to `tip`.
    BlockRequest {
        first_height: Height,
        block_count: u32,
        tip: Option<(Height, Digest)>,
    },
    Block(Box<StoredBlock>),
    /// Asks for batches that the block at `height` holds or will hold.
    BatchRequest {
        height: Height,
        ids: Vec<BatchId>,
    },
    FetchedBatch(Arc<Batch>),
    Cutoff {
        close_ms: Timestamp,
        content: Box<CutoffMessage>,
    },
    /// Asks for the owners' signatures of ids that the recipient has listed.
    SignatureRequest(Vec<BatchId>),
    /// The answer to that request, or two ids of one slot, to everyone.
    BatchSignatures(Vec<SignedBatchId>),
    /// To everyone, during a fetch that all must make: the owners and slots of batches just received.
    FetchedSlots(Vec<(ValidatorIndex, Timestamp)>),
    Stream(StreamMessage),
    Close(CloseMessage),
    /// To everyone, at each close. The sender's commit vote awaits a confirmed round.
    ContactProbe(ContactProbe),
    /// The immediate answer to a probe.
    ContactEcho(ProbeId),
    /// About the start or the clean stop of the sender's or the recipient's process.
    Process(Box<ProcessMessage>),
    /// To a peer whose commit vote waits, at each round of contact probes.
    RoundReports(Vec<RoundReport>),
    /// Replaces [`Self::Keepalive`] while the leader hears no quorum. Its status says so too, but one
    /// lost packet blocks a reliable stream whose sender receives no acknowledgements.
    IsolatedKeepalive,
}

impl Message {
    pub fn get_priority(&self) -> Priority {
        match self {
            Self::Batch { batch, .. } => get_batch_priority(&batch.id),
            Self::FetchedBatch(_) | Self::Block(_) => Priority::Bulk,
            Self::Keepalive
            | Self::IsolatedKeepalive
            | Self::ContactProbe(_)
            | Self::ContactEcho(_)
            | Self::RoundReports(_) => Priority::UrgentDatagram,
            Self::Stream(message) => message.get_priority(),
            _ => Priority::Control,
        }
    }
}

impl From<dalton_bft::Message> for Message {
    fn from(message: dalton_bft::Message) -> Self {
        use dalton_bft::Message::*;
        match message {
            Status(status) => Self::Status(status),
            Certificate(certificate) => Self::Certificate(certificate),
            NewView(new_view) => Self::NewView(new_view),
            StartView(start_view) => Self::StartView(start_view),
        }
    }
}

impl From<dalton_closes::Message> for Message {
    fn from(message: dalton_closes::Message) -> Self {
        use dalton_closes::Message::*;
        match message {
            Proposal { epoch, view, proposal } => Self::Proposal { epoch, view, proposal },
            Cutoff { close_ms, content } => Self::Cutoff { close_ms, content },
            Close(message) => Self::Close(message),
            Process(message) => Self::Process(message),
        }
    }
}

impl From<dalton_availability::Message> for Message {
    fn from(message: dalton_availability::Message) -> Self {
        use dalton_availability::Message::*;
        match message {
            Batch { batch, signature, verifiers } => Self::Batch { batch, signature, verifiers },
            Attestation(ids) => Self::Attestation(ids),
            BatchRequest { height, ids } => Self::BatchRequest { height, ids },
            FetchedBatch(batch) => Self::FetchedBatch(batch),
            SignatureRequest(ids) => Self::SignatureRequest(ids),
            BatchSignatures(signed_ids) => Self::BatchSignatures(signed_ids),
            FetchedSlots(slots) => Self::FetchedSlots(slots),
            Stream(message) => Self::Stream(message),
        }
    }
}
