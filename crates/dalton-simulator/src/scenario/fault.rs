//! The `[[faults]]` tables.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Deserialize;

use super::Selector;

/// [`FaultKind`] rejects the unknown keys.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct FaultConfig {
    pub at_s: f64,
    /// Undoes each occurrence after this time.
    pub duration_s: Option<f64>,
    /// Repeats the fault at this interval until the load ends, or until `count` occurrences.
    pub every_s: Option<f64>,
    pub count: Option<usize>,
    #[serde(flatten)]
    pub kind: FaultKind,
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum FaultKind {
    Kill {
        validators: Selector,
    },
    /// A clean stop. Each occurrence takes the next validator, and `duration_s` counts from its exit.
    RollingRestart {},
    /// Starts those of `validators` that are down.
    Restart {
        #[serde(default)]
        validators: Selector,
    },
    Pause {
        validators: Selector,
    },
    /// A pause in which the monotonic clock stops too. Only the simulator has it.
    Suspend {
        validators: Selector,
    },
    /// Drops the traffic between `validators` and all others.
    Partition {
        validators: Selector,
        #[serde(default)]
        direction: Direction,
    },
    /// Ends every partition, extra delay, packet loss, bandwidth limit and packet limit.
    Heal {},
    /// Adds one-way delay to every link from one of `from` to one of `to`.
    Delay {
        from: Selector,
        #[serde(default)]
        to: Selector,
        delay_ms: f64,
    },
    /// Each packet to or from `validators` is lost with this probability, and retransmitted.
    PacketLoss {
        validators: Selector,
        loss_percent: f64,
    },
    /// Limits each link to or from `validators`.
    BandwidthLimit {
        validators: Selector,
        bandwidth_mbit_per_s: f64,
    },
    /// Drops what each of `validators` sends beyond this rate. Only the simulator has it.
    PacketLimit {
        validators: Selector,
        packets_per_s: u32,
    },
    ClockStep {
        validators: Selector,
        step_ms: f64,
    },
    /// A kill right after the next vote or `NewView` leaves, if one does within a second. Only the
    /// simulator has this kind, `SlowDisk` and `Restake`.
    KillAfterVote {
        validators: Selector,
    },
    SlowDisk {
        validators: Selector,
        latency_ms: f64,
    },
    /// Takes effect at the next start.
    WipeDisk {
        validators: Selector,
    },
    BackUpDisk {
        validators: Selector,
    },
    /// At the next start, replaces the disk with its last backup, or with that of the chain's start.
    RestoreDisk {
        validators: Selector,
    },
    /// Submits an approved update of the validator set.
    Restake {
        validator: u16,
        stake: u64,
    },
}

impl FaultKind {
    pub fn replaces_disk(&self) -> bool {
        matches!(self, Self::WipeDisk { .. } | Self::RestoreDisk { .. })
    }
}

/// The traffic that a partition drops, as seen from its `validators`.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize, BorshSerialize, BorshDeserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    #[default]
    Both,
    Outbound,
    Inbound,
}
