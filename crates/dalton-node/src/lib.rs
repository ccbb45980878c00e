//! A validator process: configuration, threads, timers and the client server.
//!
//! `docs/node.md` describes the configuration keys, the threads and the limits.

mod account_limits;
mod admission;
mod archive;
mod capacity_check;
mod catch_up;
mod certificate_check;
pub mod chain_recovery;
mod clock;
mod clock_error_bound;
mod config;
mod config_template;
mod descriptors;
mod doctor;
mod driver;
mod error;
mod execution;
mod health;
mod http;
mod inbox;
mod mailbox;
mod membership;
mod memory;
mod metrics;
mod node;
mod opening;
mod operator_port;
mod peers;
mod proof_exchange;
mod pruning;
mod recent_blocks;
mod recovery;
mod retirement;
mod sealing;
mod send_buffer;
mod server;
mod signals;
mod state_writer;
mod sync;
mod threads;
mod throttle;
mod upgrade;
mod verification;

pub use archive::{
    ArchiveConfig, ArchiveNode, DEFAULT_ARCHIVE_PORT, RestoredRange, restore_validator,
};
pub use clock::NodeClock;
pub use config::{
    ConfigError, DEFAULT_CLIENT_PORT, DEFAULT_PEER_PORT, EmulationConfig, Limits, NodeConfig,
    PeerConfig, PruningConfig, TlsConfig,
};
pub use dalton_emulation::{ClockStep, SourceClockEmulation};
pub use doctor::{Finding, Severity, check_clock_source, diagnose_archive, diagnose_node};
pub use error::NodeError;
pub use node::{HookContext, Node, NodeOptions, WrapValidator, init_node, run_node};
pub use server::ReadAccess;
pub use signals::{configure_daemon_signals, is_hangup_ignored};
pub use upgrade::{
    DataCheck, ReleaseStore, Successor, UpgradeError, check_archive_data, check_validator_data,
    get_running_release,
};
