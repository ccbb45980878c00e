//! The block with which a chain continues when too few logs survive for a view change.
//!
//! A recovery block has no time votes and no transactions. It ends its epoch and its configuration, so
//! every later certificate carries its proof. That proof is a quorum of commit votes in
//! [`View::RECOVERY`], which validators sign offline.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{Height, Nonce, SealingKey, Timestamp, ValidatorIndex, View};

impl View {
    /// The view of a recovery's approvals. A running validator never enters it.
    pub const RECOVERY: Self = Self(u64::MAX);
}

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
