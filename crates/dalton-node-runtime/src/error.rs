//! Why a node does not start, or stops.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use dalton_client::files::FileError;
use dalton_client::tls::TlsError;
use dalton_ledger::{AccountTableError, ReplayError};
use dalton_network::{EmulationError, StartError};
use dalton_storage::StorageError;
use dalton_types::{PublicKey, Release, ValidatorIndex};

use crate::ConfigError;

#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Tls(#[from] TlsError),
    #[error(
        "the key in {key_file} has public key {public_key}, which is not a validator in \
         configuration {number}, the latest that this node could learn ({answer_count} of \
         {endpoint_count} endpoints answered); if a later update added or rotated to this key, \
         start again once a validator in the config key `endpoints` is running, or set \
         `genesis_file` to a checkpoint"
    )]
    NotValidator {
        key_file: PathBuf,
        public_key: PublicKey,
        number: u64,
        answer_count: usize,
        endpoint_count: usize,
        /// Whether too little stake has answered, and more endpoints might.
        may_be_outdated: bool,
    },
    #[error(
        "in configuration {number}, validator {index} has another key, {public_key}; if this is a \
         key rotation, set key_file to that key and start again on the same data directory"
    )]
    KeyReplaced { index: ValidatorIndex, number: u64, public_key: PublicKey },
    #[error("in configuration {number}, validator {index} has been removed from the validator set")]
    Removed { index: ValidatorIndex, number: u64 },
    #[error("cannot read account_table_file {path}: {cause}")]
    ReadAccountTable { path: PathBuf, cause: io::Error },
    #[error(transparent)]
    AccountTable(#[from] AccountTableError),
    #[error(transparent)]
    Emulation(#[from] EmulationError),
    #[error("cannot listen on {name} {address}: {cause}")]
    Listen { name: &'static str, address: SocketAddr, cause: io::Error },
    #[error(transparent)]
    Network(#[from] StartError),
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error("the stored blocks cannot be replayed: {0}")]
    Replay(#[from] ReplayError),
    #[error("cannot {operation}: {cause}")]
    System { operation: &'static str, cause: io::Error },
    #[error(
        "the hard limit on open files (RLIMIT_NOFILE) is {descriptor_limit}; this node needs more than {required_count}"
    )]
    DescriptorLimit { descriptor_limit: usize, required_count: usize },
    #[error(
        "the chain has switched to release {release}, and this binary is release {}",
        crate::get_running_release()
    )]
    ReleaseRequired {
        release: Release,
        /// A validator's encoded state for the next release.
        handover: Option<Vec<u8>>,
    },
    #[error(
        "the store holds block {0}, but an approved chain recovery has discarded it, or retired keys \
         signed it; keep the store as evidence and for its earlier blocks, and start on an empty one"
    )]
    DiscardedArchiveBlock(dalton_types::Height),
    #[error(transparent)]
    Upgrade(#[from] crate::UpgradeError),
    #[error(transparent)]
    Snapshot(#[from] dalton_ledger::SnapshotError),
    #[error("the validator halted: {reason}")]
    Halted { reason: String },
    #[error("the {0} thread panicked")]
    Panicked(&'static str),
    #[error(transparent)]
    Archive(#[from] dalton_archive::ArchiveError),
    #[error("the archive holds no block")]
    EmptyArchive,
    #[error("config key endpoints is invalid: {0}")]
    Endpoints(#[from] dalton_client::ConfigError),
}

/// Returns a `map_err` argument that names the failed `operation`, as a verb phrase.
pub fn describe_system_error(operation: &'static str) -> impl FnOnce(io::Error) -> NodeError {
    move |cause| NodeError::System { operation, cause }
}
