//! What validators commit about each other's clocks, and what one validator shows of them.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Standing, Timestamp, ValidatorIndex};

/// How often a validator submits a [`ClockReport`].
pub const CLOCK_REPORT_INTERVAL_MS: u64 = 3000;

/// One validator's view of its source clock and of every corrected clock.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct ClockReport {
    /// The reporter's source clock minus its corrected clock.
    pub source_offset_ns: i64,
    /// More than `f` stake of sources disagrees with the reporter's source.
    pub is_source_disputed: bool,
    /// One element per validator; zero for one that the reporter has not measured. Its own is
    /// zero or [`Skew::ACCURACY_ATTESTATION`].
    pub skews: Vec<Skew>,
}

/// A validator's corrected clock minus the reporter's. Both fields saturate.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct Skew {
    /// Wrong by half of the path's asymmetry.
    pub estimate_ms: i16,
    /// The part of the skew that no network delay can explain.
    pub proven_ms: i16,
}

impl Skew {
    /// As a reporter's own entry: for the last 60 s its source was disciplined and its corrected
    /// clock within 45 ms of the reference, and its last committed block is under 5 s old.
    pub const ACCURACY_ATTESTATION: Self = Self { estimate_ms: 0, proven_ms: 1 };
}

/// What a corrected clock needs of the last committed block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommittedClockState {
    pub time_ms: Timestamp,
    pub anchor: Option<Anchor>,
    /// The last block time at which every validator attested accuracy, or the chain's start.
    pub drift_start_ms: Timestamp,
    /// Against the clock's validator.
    pub accusation: Option<Accusation>,
}

/// While a quorum attests accuracy, a larger proven skew is an [`Accusation`].
pub const MAX_SUSTAINED_SKEW_MS: u16 = 1000;
/// No accusation begins sooner after the drift start. The skew limit reaches about 1 s by then.
pub const MIN_ACCUSED_DRIFT_MS: u64 = 73 * 60_000;
/// The time that a validator has to end an accusation, before it must stop signing.
pub const ACCUSATION_RESPONSE_MS: u64 = 30_000;

/// A committed proof of skew that becomes a penalty if it lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Accusation {
    /// The time of the last block without it, less the time that earlier accusations carry over.
    pub start_ms: Timestamp,
    /// The skew that more than `f` attesting stake proves in one direction, or 0.
    pub proven_ms: i16,
}

/// The committed weighted median of source minus corrected time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct Anchor {
    pub offset_ns: i64,
    /// Unless a later block renews the anchor, it applies until this time.
    pub expiry_ms: Timestamp,
}

/// A peer's clocks minus those of the validator that measures them.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct PeerClock {
    /// If false, the peer's corrected clock is provisional and it signs nothing.
    pub is_synchronized: bool,
    /// The estimated offset of the corrected clock.
    pub offset_ns: i64,
    /// Bounds on that offset, which hold under any path asymmetry.
    pub min_offset_ns: i64,
    pub max_offset_ns: i64,
    pub source_offset_ns: i64,
    /// The mean rate of change of `source_offset_ns`, in parts per billion, once it is measurable.
    pub drift_ppb: Option<i64>,
    pub round_trip_ns: i64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct ValidatorClockStatus {
    pub validator: ValidatorIndex,
    /// `None` if the observer has no fresh measurement.
    pub clock: Option<PeerClock>,
    pub standing: Standing,
}

/// One validator's unproven account of all clocks, and of the committed penalties.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct ClockStatus {
    pub observer: ValidatorIndex,
    pub cluster_time_ms: Timestamp,
    /// The observer's corrected clock minus its source clock.
    pub correction_ns: i64,
    /// Whether `correction_ns` may exceed 25 ms, because other sources disagree with the observer's.
    pub is_cap_lifted: bool,
    /// If not, `anchor` and the standings may be out of date.
    pub is_current: bool,
    pub anchor: Option<Anchor>,
    pub validators: Vec<ValidatorClockStatus>,
}
