//! A validator process: its threads, its timers and its answers to clients.
//!
//! `docs/node.md` describes the configuration keys, the threads and the limits.

mod account_limits;
mod admission;
mod capacity_check;
mod catch_up;
mod clock;
mod clock_error_bound;
mod doctor;
mod driver;
mod execution;
mod health;
mod inbox;
mod memory;
mod metrics;
mod monitoring;
mod node;
mod opening;
mod peers;
mod pruning;
mod recent_blocks;
mod sealing;
mod server;
mod state_writer;
mod status_publisher;
mod sync;
mod verification;

// The types in the signatures of this crate.
pub use dalton_emulation::{ClockStep, SourceClockEmulation};
pub use dalton_node_runtime::{ConfigError, Finding, NodeError, ReadAccess, Severity, TlsConfig};
pub use dalton_node_setup::{
    DEFAULT_CLIENT_PORT, DEFAULT_PEER_PORT, EmulationConfig, Limits, NodeConfig, PeerConfig,
    PruningConfig, check_validator_data, init_node,
};

pub use self::clock::NodeClock;
pub use self::doctor::{check_clock_source, diagnose_node};
pub use self::node::{HookContext, Node, NodeOptions, WrapValidator, run_node};
