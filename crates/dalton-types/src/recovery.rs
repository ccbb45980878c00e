//! What a validator persists in order to restart without contradicting itself.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Batch, BlockRecord, Epoch, Proposal, QuorumCertificate, Timestamp, View, VoteTarget};

/// The promises that a validator has made by voting.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct VotingState {
    /// The validator may have votes that this state does not show, because its log was lost or
    /// rolled back. It votes only from an epoch that starts after its `Rejoin` has committed.
    pub requires_rejoin: bool,
    pub epoch: Epoch,
    /// It never votes in an earlier view.
    pub view: View,
    pub last_prepared: Option<VoteTarget>,
    /// Its highest prepare certificate, ordered by view and height.
    pub highest_certificate: Option<Arc<QuorumCertificate>>,
    /// It has signed no batch for a later slot. The log stores this after the encoded entry.
    #[borsh(skip)]
    pub reserved_slot_ms: Timestamp,
}

impl VotingState {
    pub fn create_for_rejoin() -> Self {
        Self { requires_rejoin: true, ..Self::default() }
    }
}

/// One atomic write to the write-ahead log.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogEntry {
    /// Replaces the voting state of all earlier entries.
    pub voting_state: VotingState,
    /// Blocks to keep until a block at their height is durably committed. If there is one, the
    /// entry is durable only when all batches and blocks stored before it are durable too.
    pub proposals: Vec<Proposal>,
}

/// The consensus state on a validator's disk. The default is that of a new validator.
#[derive(Clone, Debug, Default)]
pub struct RecoveredState {
    pub voting_state: VotingState,
    /// The logged proposals above the last committed block.
    pub proposals: Vec<Proposal>,
    /// The stored batches that are unexpired at the last committed block's time. Batches of
    /// `recent_blocks` may be left out.
    pub batches: Vec<Arc<Batch>>,
    /// In height order: the last committed block, and those that precede it by at most
    /// [`crate::Parameters::get_recent_window_ms`].
    pub recent_blocks: Vec<BlockRecord>,
}
