//! Messages between validators. Links authenticate the sender, so a message is signed only if a
//! third party must be able to check it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::close_exchange::RetainedCloses;
use crate::cutoff::CutoffMessage;
use crate::dissemination::StreamMessage;
use dalton_types::{
    Batch, BatchId, BlockHeader, BlockVotes, ChainContext, CommitProof, Digest, Domain, Epoch,
    Height, MonotonicTime, Phase, Priority, Proposal, QuorumCertificate, Signable, Signature,
    SignedBatchId, TimeVoteSet, Timestamp, ValidatorIndex, ValidatorMask, View, Vote, VoteTarget,
};

/// The control connection's congestion window is small. A larger batch would take several round trips
/// there, and delay the votes and bids behind it.
const MAX_CONTROL_BATCH_BYTES: u32 = 2048;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Hello(Box<Hello>),
    Status(Status),
    /// From the leader, to everyone, at every tick. Only its arrival matters.
    Keepalive,
    /// From its owner, to everyone. The owner has verified the client signatures if it is among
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
    /// Asks for the committed blocks from `first_height`, and for the uncommitted ones up to `tip`.
    BlockRequest {
        first_height: Height,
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
    /// To everyone, when the sender lacks a time vote or commits have paused.
    RetainedCloses(RetainedCloses),
    /// To everyone, at each close, with the sender's time. Its commit vote awaits a quorum of echoes.
    ContactProbe(MonotonicTime),
    /// The immediate answer to a probe, with that probe's time.
    ContactEcho(MonotonicTime),
}

impl Message {
    pub fn get_priority(&self) -> Priority {
        match self {
            // Bids overtake their owner's transfers on the link too.
            Self::Batch { batch, .. }
                if batch.id.is_in_bid_slot() && batch.id.size_bytes <= MAX_CONTROL_BATCH_BYTES =>
            {
                Priority::Control
            }
            Self::Batch { .. } | Self::FetchedBatch(_) | Self::Block(_) => Priority::Bulk,
            Self::Keepalive | Self::ContactProbe(_) | Self::ContactEcho(_) => {
                Priority::UrgentDatagram
            }
            Self::Stream(message) => message.get_priority(),
            _ => Priority::Control,
        }
    }
}

/// The first message on a link: the newest votes that the sender holds from the recipient, which
/// compares them with its log to detect a rolled-back disk.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Hello {
    pub latest_prepare: Option<Vote>,
    pub latest_commit: Option<Vote>,
    pub latest_new_view: Option<(NewViewContent, Signature)>,
}

/// Why a validator would replace its leader if enough others agreed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Suspicion {
    Silent,
    /// Its proposals are late, or its disk is slow.
    Slow,
    /// Another validator is nearer to a quorum.
    Misplaced,
}

/// Sent with every heartbeat, and at once when the epoch, `is_voter`, a view or `suspicion` changes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Status {
    pub epoch: Epoch,
    /// Whether the sender may vote in `epoch`, and so can lead.
    pub is_voter: bool,
    /// Whether the sender hears a quorum and knows the time, without which it casts no time vote.
    pub is_ready: bool,
    /// Whether the sender is about to exit, and so should not lead. It still votes.
    pub is_stopping: bool,
    /// Whether the sender is so far behind that new batches would only slow its fetches.
    pub is_catching_up: bool,
    /// Whether work has lately been queueing at the sender.
    pub is_overloaded: bool,
    pub view: View,
    /// Above `view` if the sender asks for a view change. It keeps voting in `view` meanwhile.
    pub requested_view: View,
    /// Of the leader of `view`.
    pub suspicion: Option<Suspicion>,
    pub committed_height: Height,
    /// The sender does not claim to serve the blocks below this.
    pub history_start: Height,
    /// How long work waits in the sender's queues.
    pub queue_delay_ms: u16,
    /// How long the sender's votes wait for its log.
    pub sync_delay_ms: u16,
    /// The validators from which the sender receives nothing.
    pub silent_peers: ValidatorMask,
    /// The sender's claim of its round trip to a quorum.
    pub quorum_round_trip_ms: u16,
}

/// What the signature of a [`NewView`] covers: a promise never to vote before `view`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NewViewContent {
    pub epoch: Epoch,
    pub view: View,
    pub highest_target: Option<VoteTarget>,
}

impl Signable for NewViewContent {
    const DOMAIN: Domain = Domain::NewView;
}

/// To the leader of `view`, on entering it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NewView {
    pub view: View,
    pub highest_certificate: Option<Arc<QuorumCertificate>>,
    pub signature: Signature,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NewViewSignature {
    pub validator: ValidatorIndex,
    pub highest_target: Option<VoteTarget>,
    pub signature: Signature,
}

/// The leader's proof that its view starts at or above every block that may have committed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StartView {
    pub view: View,
    /// A quorum, in ascending order of validator. View 1 needs none: nobody votes before it.
    /// Nor does an epoch's first view, for validators that have no certificate.
    pub new_views: Vec<NewViewSignature>,
    /// The prepare certificate of the start block; `None` to start from the epoch's first parent.
    pub certificate: Option<Arc<QuorumCertificate>>,
}

impl StartView {
    pub fn is_justified(&self, context: &ChainContext) -> bool {
        let start_target = self.certificate.as_ref().map(|certificate| certificate.target);
        let signed_messages = self.new_views.iter().map(|new_view| {
            let NewViewSignature { validator, highest_target, signature } = *new_view;
            (
                validator,
                NewViewContent { epoch: context.epoch, view: self.view, highest_target },
                signature,
            )
        });
        self.new_views.iter().all(|new_view| new_view.highest_target <= start_target)
            && (self.view == View(1) || context.verify_quorum(signed_messages).is_ok())
            && self
                .certificate
                .as_ref()
                .is_none_or(|certificate| can_start_view(context, certificate, self.view))
    }
}

/// Returns whether `certificate` is a valid prepare certificate from before `view`.
pub(crate) fn can_start_view(
    context: &ChainContext,
    certificate: &QuorumCertificate,
    view: View,
) -> bool {
    certificate.phase == Phase::Prepare
        && certificate.target.epoch == context.epoch
        && certificate.target.view < view
        && certificate.verify(context).is_ok()
}

/// A block from a peer. Without a proof, the recipient accepts it only by its hash.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StoredBlock {
    pub header: BlockHeader,
    pub time_votes: Arc<BlockVotes>,
    pub proof: Option<CommitProof>,
}
