//! What a validator reports about itself.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Domain, Epoch, Height, PublicKey, Signable, Stake, Timestamp, ValidatorIndex, View};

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
    /// Whether it lacks its log, its sealing shares or blocks, or a key is being reshared.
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
    /// Whether its log is lost or does not sync, or it hears no quorum.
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

/// A validator's statement that it has committed a block of a configuration in which `public_key`
/// does not hold `index`.
#[derive(BorshSerialize)]
pub struct RetiredKey {
    pub index: ValidatorIndex,
    pub public_key: PublicKey,
    pub configuration_number: u64,
}

impl Signable for RetiredKey {
    const DOMAIN: Domain = Domain::RetiredKey;
}

/// The first cause for which a validator is not [ready](ValidatorStatus::is_ready), or its role.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ValidatorState {
    Rejoining,
    Unavailable,
    Stalled,
    MissingHistory,
    MissingShares,
    Resharing,
    Voting,
    Standby,
}

impl ValidatorStatus {
    /// Returns whether a load balancer should send clients to this validator.
    pub fn is_serving(&self) -> bool {
        self.is_available && self.is_current
    }

    /// Returns whether the validator does and holds its full part, so that the next one may go down.
    pub fn is_ready(&self) -> bool {
        self.is_serving() && !self.is_rejoining
    }
}

impl ReplicationStatus {
    /// The same as [`ValidatorStatus::is_ready`].
    pub fn is_complete(&self) -> bool {
        self.status.is_ready()
    }

    pub fn get_state(&self) -> ValidatorState {
        let status = &self.status;
        if status.is_ready() {
            if status.is_voting { ValidatorState::Voting } else { ValidatorState::Standby }
        } else if status.is_rejoining && !status.is_voting && self.is_unable_to_vote {
            ValidatorState::Rejoining
        } else if !status.is_available {
            ValidatorState::Unavailable
        } else if !status.is_current {
            ValidatorState::Stalled
        } else if self.lacks_history {
            ValidatorState::MissingHistory
        } else if self.lacks_shares {
            ValidatorState::MissingShares
        } else {
            ValidatorState::Resharing
        }
    }
}

impl ValidatorState {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Rejoining => "rejoining",
            Self::Unavailable => "unavailable",
            Self::Stalled => "stalled",
            Self::MissingHistory => "missing_history",
            Self::MissingShares => "missing_shares",
            Self::Resharing => "resharing",
            Self::Voting => "voting",
            Self::Standby => "standby",
        }
    }

    pub fn get_description(self) -> &'static str {
        match self {
            Self::Rejoining => "the validator cannot vote until the others commit its Rejoin",
            Self::Unavailable => "the validator refuses submissions",
            Self::Stalled => "the validator has no recent commit",
            Self::MissingHistory => "the validator lacks blocks that it may not prune",
            Self::MissingShares => "the validator lacks its shares of a sealing key",
            Self::Resharing => "the shares of a sealing key are still with their previous holders",
            Self::Voting | Self::Standby => "the validator is ready",
        }
    }
}
