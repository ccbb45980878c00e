//! Evidence of a validator's misbehaviour, and the penalties that follow from it.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{BatchId, Height, QuorumCertificate, SignedBatchId, Timestamp, ValidatorIndex, Vote};

/// Signed messages that a validator submits against others.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum Evidence {
    /// Commit votes that are dated well before a time vote in their block or a recent ancestor.
    /// The ledger remembers those time votes.
    CommitVotes(Arc<QuorumCertificate>),
    /// Two votes of one validator for different blocks at one phase, view and height.
    ConflictingVotes(Box<[Vote; 2]>),
    /// Two batches of one owner for one slot. It needs rules version 2.
    ConflictingBatches(Box<[SignedBatchId; 2]>),
}

/// One reporter's proof of a skew.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct SkewWitness {
    pub reporter: ValidatorIndex,
    pub proven_ms: i16,
}

/// Why a validator was penalized.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(tag = "kind", rename_all = "snake_case")]
pub enum Offence {
    /// More than half of the stake proved its clock off in three consecutive reports.
    ClockSkew {
        witnesses: Vec<SkewWitness>,
    },
    /// Its time vote in the block at `height` is dated after the commit votes that followed.
    FutureTimeVote {
        height: Height,
        timestamp_ms: Timestamp,
        commit_votes: Arc<QuorumCertificate>,
    },
    ConflictingVotes {
        votes: Box<[Vote; 2]>,
    },
    /// It sealed a batch with a malformed or wrongly signed transaction.
    InvalidBatch {
        batch: BatchId,
    },
    /// It signed two batches for one slot. No validator accepts its batches during the penalty.
    ConflictingBatches {
        batches: Box<[SignedBatchId; 2]>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct Penalty {
    /// The block that imposed the penalty.
    pub height: Height,
    /// The validator does not lead, and is not penalized again, before this block time.
    pub end_ms: Timestamp,
    pub deduction_cents: u64,
    pub offence: Offence,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum StandingState {
    Normal,
    /// More than half of the stake estimates the clock over 25 ms off, in one direction. Path
    /// asymmetry can cause this, so it has no effect.
    Suspected,
    Penalized,
}

/// What the committed state says about one validator's conduct.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct Standing {
    pub state: StandingState,
    pub bond_cents: u64,
    pub penalty_count: u64,
    /// Kept after the penalty has ended.
    pub last_penalty: Option<Arc<Penalty>>,
}
