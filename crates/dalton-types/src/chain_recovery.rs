//! The block with which a chain continues when too few logs survive for a view change.
//!
//! A recovery block has no time votes and no transactions. It ends its epoch and its configuration, so
//! every later certificate carries its proof. That proof is a quorum of commit votes in
//! a [view of its own](View::is_recovery), which validators sign offline.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{Height, Nonce, SNAPSHOT_DISTANCE_BLOCKS, SealingKey, Timestamp, ValidatorIndex, View};

impl View {
    /// The view of a recovery's first round. A running validator never enters it.
    pub const RECOVERY: Self = Self(u64::MAX);

    /// Each further round of approvals has the next lower view.
    pub fn from_recovery_round(round: u32) -> Self {
        Self(Self::RECOVERY.0 - u64::from(round))
    }

    pub fn get_recovery_round(self) -> Option<u32> {
        (Self::RECOVERY.0 - self.0).try_into().ok()
    }

    pub fn is_recovery(self) -> bool {
        self.get_recovery_round().is_some()
    }
}

/// The most prepared blocks below a recovery block. A validator executes half as many.
pub const MAX_APPROVED_ANCESTOR_COUNT: usize = SNAPSHOT_DISTANCE_BLOCKS as usize - 2;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct ChainRecovery {
    /// The block's time, which is 1 ms after its parent's. The next block shows the outage.
    pub time_ms: Timestamp,
    /// In ascending order of validator.
    pub reporters: Vec<RecoveryReporter>,
    /// Prepared blocks from this height on may have been discarded, because data was missing.
    pub discarded_height: Option<Height>,
    /// The block voids the unopened auctions of these keys.
    pub lost_sealing_keys: Vec<SealingKey>,
}

/// A validator whose report the recovery is built from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct RecoveryReporter {
    pub validator: ValidatorIndex,
    /// As in a `Rejoin`: it shows its data directory that the next epoch began after the report.
    pub nonce: Nonce,
    pub has_log: bool,
}
