//! A validator process: configuration, threads, timers and the client server.
//!
//! `docs/node.md` describes the configuration keys and the limits.
//!
//! # Threads
//!
//! | Thread | Count | Priority | Work |
//! | --- | --- | --- | --- |
//! | `protocol` | 1 | real-time 1 | Owns the validator: consensus, clock correction, commits and timers |
//! | `execution` | 1 | normal | Executes one block at a time, and builds its Merkle tree |
//! | `close` | 1 | real-time 2 | Sleeps until each close and reads the clock |
//! | `network` | 1 | real-time 1 | Peer sockets and TLS; stamps and decodes frames |
//! | `storage-data`, `storage-wal`, `storage-sync` | 3 | real-time 1 | Appends and syncs |
//! | `clients` | 1 | normal | Client sockets, decoding, proofs |
//! | `http`, `http-worker` | 0 or 2 | low | HTTP sockets and submissions up to 128 KiB; the JSON of all other requests |
//! | `operator` | 1 | normal | The operator port |
//! | `admission` | 1 | low | Verifies submissions, up to 512 at once. The pause between groups is two thirds of the time to the next flush, from 1 to 16 ms |
//! | `admission-bids` | 1 | normal | The same for bids and controls, with a pause of 1 ms |
//! | `opening` | up to 8 | lowest | Unlocks the keys of sealed bids |
//! | `verification` | up to 4 or 12 | low | Decodes peers' batches and verifies their client signatures. A further copy of a bid costs a lookup |
//! | `catch-up` | 1 | low | Sends stored blocks to peers, in turn |
//! | `sync` | 1 | low | State sync and repair, for this validator and for peers |
//! | `configurations` | 1 | low | Asks every validator for configuration proofs at the start, and three per second while nothing commits |
//! | `snapshot` | 1 | low | Writes snapshots and the clock calibration |
//! | `key-generation` | 1 | low | Generates and reshares sealing keys, and writes their shares |
//! | `key-recovery` | 1 | normal | Signs closed auctions with those shares, and recovers their opening keys |
//! | `releases` | 1 | low | Verifies the staged binary |
//! | `pruning` | 1 | low | Deletes archived blocks |
//! | `client-reads` | 1 to 5 | low | Disk reads: one thread each for certificates, queries, searches by id, archives and account streams |
//!
//! Low priority is a nice value 5 higher, and lowest is 19.

mod account_limits;
mod admission;
mod archive;
mod block_download;
mod capacity_check;
mod catch_up;
mod certificate_check;
pub mod chain_recovery;
mod clock;
mod clock_emulation;
mod clock_error_bound;
mod config;
mod config_template;
mod descriptors;
mod doctor;
mod driver;
mod error;
mod execution;
mod gateway;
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
pub use clock_emulation::{ClockStep, SourceClockEmulation};
pub use config::{
    ConfigError, DEFAULT_CLIENT_PORT, DEFAULT_PEER_PORT, EmulationConfig, Limits, NodeConfig,
    PeerConfig, PruningConfig, TlsConfig,
};
pub use doctor::{Finding, Severity, check_clock_source, diagnose_archive, diagnose_node};
pub use error::NodeError;
pub use gateway::{DEFAULT_GATEWAY_PORT, GatewayConfig, GatewayNode};
pub use node::{HookContext, Node, NodeOptions, WrapValidator, init_node, run_node};
pub use server::ReadAccess;
pub use signals::{configure_daemon_signals, is_hangup_ignored};
pub use upgrade::{
    DataCheck, ReleaseStore, Successor, UpgradeError, check_archive_data, check_gateway_data,
    check_validator_data, get_running_release,
};
