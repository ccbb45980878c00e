//! What happened in a run: what the validators observed, and what the clients sent and got.

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_consensus::RefusalCause;
use dalton_types::{
    AuctionId, BatchId, BlockHeader, BlockRecord, CloseStatus, CorrectedTime, Digest, Epoch,
    Height, InclusionProof, NANOSECONDS_PER_MILLISECOND, Phase, SealedAuction, SourceTime, Stake,
    TimeReading, Timestamp, TransactionId, TransactionResult, ValidatorIndex, ValidatorMask, View,
    VoteTarget,
};

pub fn convert_ms_to_ns(duration_ms: f64) -> i64 {
    (duration_ms * NANOSECONDS_PER_MILLISECOND as f64).round() as i64
}

/// Unix nanoseconds on the runner's clock, which validators cannot read.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct ReferenceTime(pub i64);

impl ReferenceTime {
    pub const MAX: Self = Self(i64::MAX);

    pub fn from_timestamp(timestamp: Timestamp) -> Self {
        Self(CorrectedTime::from_timestamp(timestamp).0)
    }

    /// Rounds down to milliseconds.
    pub fn to_timestamp(self) -> Timestamp {
        CorrectedTime(self.0).to_timestamp()
    }

    pub fn add_ms(self, offset_ms: f64) -> Self {
        Self(self.0.saturating_add(convert_ms_to_ns(offset_ms)))
    }

    pub fn add_seconds(self, offset_s: f64) -> Self {
        self.add_ms(offset_s * 1e3)
    }

    /// Negative if `earlier` is later.
    pub fn get_ms_since(self, earlier: Self) -> f64 {
        self.0.saturating_sub(earlier.0) as f64 / NANOSECONDS_PER_MILLISECOND as f64
    }
}

/// The first 16 bytes of a transaction's body hash, which covers its expiry too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct TransactionKey([u8; 16]);

impl From<TransactionId> for TransactionKey {
    fn from(id: TransactionId) -> Self {
        Self(*id.get_body_hash().0.first_chunk().expect("a digest has 32 bytes"))
    }
}

/// The key of the transaction that created the auction.
impl From<AuctionId> for TransactionKey {
    fn from(id: AuctionId) -> Self {
        Self(*id.0.first_chunk().expect("an auction id has 32 bytes"))
    }
}

impl std::fmt::Display for TransactionKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{:032x}", u128::from_be_bytes(self.0))
    }
}

/// A committed block as one validator saw it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CommitObservation {
    pub height: Height,
    pub header_hash: Digest,
    pub time_ms: Timestamp,
    pub readings: Vec<TimeReading>,
    /// The close of the last cutoff certificate in the block.
    pub cutoff_close_ms: Option<Timestamp>,
    pub batches: Vec<BatchId>,
}

impl From<&BlockRecord> for CommitObservation {
    fn from(record: &BlockRecord) -> Self {
        Self {
            height: record.header.height,
            header_hash: record.header.get_hash(),
            time_ms: record.header.time_ms,
            readings: record.time_votes.iter_all_readings().copied().collect(),
            cutoff_close_ms: record.time_votes.cutoff_certificates.last().map(|last| last.close_ms),
            batches: record.batches.iter().map(|batch| batch.id).collect(),
        }
    }
}

/// An entry of a validator's observation log. It is recorded before any effect leaves the validator.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Observation {
    /// The validator has loaded its state and begins to handle events.
    Started,
    /// An own time vote, whose timestamp was read from the clock at `read_at`.
    TimeVote {
        reading: TimeReading,
        read_at: ReferenceTime,
    },
    /// A batch, own ones included, and the corrected clock when it arrived.
    BatchArrival {
        id: BatchId,
        clock_ms: Timestamp,
    },
    BidAccepted(TransactionKey),
    Commit(CommitObservation),
    /// Both clocks at `read_at`. `corrected` is `None` until the clock is synchronized.
    ClockSample {
        read_at: ReferenceTime,
        source: SourceTime,
        corrected: Option<CorrectedTime>,
    },
    Vote {
        phase: Phase,
        target: VoteTarget,
    },
    NewView {
        epoch: Epoch,
        view: View,
        highest_target: Option<VoteTarget>,
    },
    /// The validator has found that its log is not current.
    RejoinRequired,
    /// The validator has skipped to a ledger that state sync or a repair rebuilt.
    Restored,
    EpochStarted {
        epoch: Epoch,
        stakes: Vec<Stake>,
    },
    ViewEntered {
        epoch: Epoch,
        view: View,
        leader: ValidatorIndex,
    },
    /// The set of penalized validators has changed to this.
    Penalized(ValidatorMask),
    /// Since `since`, an event was overdue by at least [`STALL_THRESHOLD_MS`].
    Stall {
        since: ReferenceTime,
    },
    /// A sync of the write-ahead log, begun at `since`, took at least [`STALL_THRESHOLD_MS`].
    SlowSync {
        since: ReferenceTime,
    },
    Attack(Attack),
    /// The ledger has closed an auction.
    AuctionClosed {
        cutoff_ms: Timestamp,
        status: CloseStatus,
        unconfirmed: ValidatorMask,
    },
    /// A proposal, and the corrected clock when it arrived.
    ProposalArrival {
        height: Height,
        clock_ms: Timestamp,
    },
    /// The validator has begun the log sync that its vote of `phase` waits for.
    VoteSyncStarted {
        phase: Phase,
        height: Height,
    },
    /// A committed block has created, extended, closed or finished this auction.
    SealedAuction(Box<SealedAuction>),
    /// The validator has sent its partial signatures for this auction.
    ShareRelease(AuctionId),
    /// A committed block has completed a key generation or reshare this long after its start.
    SealingRound {
        duration_ms: u64,
    },
    BidRefused(TransactionKey, RefusalCause),
}

/// What a Byzantine validator has done.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Attack {
    FalseTimeVote,
    Equivocation,
    StaleViewStart,
    WithheldProposal,
    WithheldVote,
    DelayedProposal,
    SelectiveBatch,
    FloodBatch,
    FloodChunk,
    /// It has dropped, delayed or corrupted a chunk that it should pass on.
    FaultyRelay,
    UnknownBatchVote,
    InvalidSignature,
    FalseHeight,
    FalseAttestation,
    CorruptAnswer,
    DiscardedSubmission,
    FalseQueueDelay,
    /// It has signed its uncommitted time votes again, with other batches.
    ReplacedVote,
    Rejoin,
    /// As leader, it has looked for an honest time vote that is dated in the future.
    FutureVoteAttempt,
    /// It has put such a vote into a proposal.
    FutureVote,
    /// It has withheld or falsified its part in key generation or opening.
    Sealing,
    ForgedTransaction(TransactionKey),
    /// It has split the honest validators anew.
    EquivocatingProbes,
    FalseReport(TransactionKey),
    FalseEvidence(TransactionKey),
    /// A block from the votes that it chose for a cutoff's close has committed.
    LedCutoff,
    WithheldCutoffVote,
    CutoffEquivocation,
    FalseCutoffReport,
    FalseMissing,
    ConflictingBatch,
    /// All honest votes together would have put the bid into that block, and its choice did not.
    OmittedBid(TransactionKey),
    /// It has created a bid, and lists it in the accomplices' votes for the cutoff's close.
    BackdatedBid {
        key: TransactionKey,
        cutoff_ms: Timestamp,
    },
}

/// Under the 25 ms guard, so that a validator without a stall never votes across a cutoff.
pub const STALL_THRESHOLD_MS: f64 = 20.0;

/// Why a client sends a transaction. An `auction` is an index into the plan's auctions, or into
/// its sealed auctions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Purpose {
    Transfer,
    Announcement { auction: u32 },
    Bid { auction: u32 },
    ProbeBid { auction: u32, lead_ms: i32 },
    SealedAuction { auction: u32 },
    SealedBid { auction: u32, bid_id: u32, version: u8 },
    SealedProbeBid { auction: u32, lead_ms: i32 },
    Operation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum AuctionIndex {
    Unsealed(u32),
    Sealed(u32),
}

impl Purpose {
    pub fn get_auction(self) -> Option<AuctionIndex> {
        match self {
            Self::Transfer | Self::Operation => None,
            Self::Announcement { auction }
            | Self::Bid { auction }
            | Self::ProbeBid { auction, .. } => Some(AuctionIndex::Unsealed(auction)),
            Self::SealedAuction { auction }
            | Self::SealedBid { auction, .. }
            | Self::SealedProbeBid { auction, .. } => Some(AuctionIndex::Sealed(auction)),
        }
    }
}

/// What a certificate states about a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Position {
    pub height: Height,
    pub index: u32,
    pub time_ms: Timestamp,
    pub result: TransactionResult,
}

impl Position {
    pub fn new(header: &BlockHeader, inclusion: &InclusionProof) -> Self {
        let (height, time_ms) = (header.height, header.time_ms);
        Self { height, index: inclusion.index, time_ms, result: inclusion.entry.result }
    }

    /// Returns whether a bid counts without an extension of the cutoff `cutoff_ms`.
    pub fn is_bid_before(&self, cutoff_ms: Timestamp) -> bool {
        // Only an open auction finds a version stale: a later probe ladder has overtaken this one.
        matches!(self.result, TransactionResult::BidInTime | TransactionResult::StaleBidVersion)
            && self.time_ms < cutoff_ms
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Outcome {
    /// The client has verified a certificate.
    Certified(Position),
    Refused,
    Expired,
    Unanswered,
}

/// One transaction from a client's point of view.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TransactionRecord {
    pub key: TransactionKey,
    pub purpose: Purpose,
    /// An index into the plan's clients.
    pub client: u16,
    pub scheduled_at: ReferenceTime,
    /// When the transaction went to the client library. A probe bid is created at this time too.
    pub sent_at: ReferenceTime,
    pub finished_at: ReferenceTime,
    pub outcome: Outcome,
}
