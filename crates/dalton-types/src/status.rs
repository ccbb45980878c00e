//! What a validator reports about itself.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Epoch, Height, Stake, Timestamp, ValidatorIndex, View};

/// One validator's unproven account of its own state.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct ValidatorStatus {
    pub validator: ValidatorIndex,
    pub epoch: Epoch,
    /// The number of configuration updates before `epoch`.
    pub configuration_number: u64,
    /// False for a standby, and until the `Rejoin` of a validator without a log has committed.
    pub is_voting: bool,
    /// Whether it waits for an epoch that starts after its `Rejoin`.
    pub is_rejoining: bool,
    pub view: View,
    pub leader: Option<ValidatorIndex>,
    pub committed_height: Height,
    pub committed_time_ms: Timestamp,
    /// The validator's corrected clock.
    pub cluster_time_ms: Timestamp,
    /// The stake that the validator hears, its own included.
    pub connected_stake: Stake,
    /// Whether the validator has caught up, hears a quorum and accepts transactions.
    pub is_available: bool,
    /// Whether it is available and its last block is recent, so that it answers about the tip.
    pub is_current: bool,
    /// It knows of no missing block from this height on. At 1, its history is complete.
    pub history_start: Height,
}

/// A validator's status, and what it has yet to get from the others after it started on an empty
/// or damaged disk.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReplicationStatus {
    pub status: ValidatorStatus,
    /// Whether its log does not sync, or it hears no quorum.
    pub is_unable_to_vote: bool,
    /// Whether it lacks its shares of a sealing key.
    pub lacks_shares: bool,
    /// Whether it lacks a block that it may not prune.
    pub lacks_history: bool,
    /// Whether the shares of a key in use are still with the validators of an earlier epoch.
    pub has_pending_reshare: bool,
    /// The first ranges of heights that it lacks or has pruned, in ascending order. If the last one
    /// ends before `status.history_start`, more gaps follow.
    pub history_gaps: Vec<Range<u64>>,
}

impl ReplicationStatus {
    /// Returns whether the validator holds its full part, so that another may lose its disk.
    pub fn is_complete(&self) -> bool {
        !(self.status.is_rejoining
            || self.lacks_shares
            || self.lacks_history
            || self.has_pending_reshare)
    }
}

impl ValidatorStatus {
    /// Returns whether a load balancer should send clients to this validator.
    pub fn is_ready(&self) -> bool {
        self.is_available && self.is_current
    }
}
