use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::time::Duration;

use dalton_client::files::FileError;
use dalton_node::{ConfigError, NodeError};
use dalton_types::{GenesisError, ValidatorIndex};

use crate::ports::{END_PORT, FIRST_PORT};

#[derive(Debug, thiserror::Error)]
pub enum TestnetError {
    #[error("cannot {action} {path}: {cause}")]
    Io { action: &'static str, path: PathBuf, cause: io::Error },
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Node(#[from] NodeError),
    #[error("directory {0} is not empty; a new testnet needs a new or empty directory")]
    DirectoryNotEmpty(PathBuf),
    #[error("directory {0} does not hold a testnet")]
    NotTestnet(PathBuf),
    #[error("another process controls the testnet in {0}")]
    DirectoryLocked(PathBuf),
    #[error("a validator has region index {region}, but the topology has {region_count} regions")]
    UnknownRegion { region: usize, region_count: usize },
    #[error("no block of loopback ports from {FIRST_PORT} to {END_PORT} is free")]
    NoFreePorts,
    #[error("the testnet has no validator {0}")]
    UnknownValidator(ValidatorIndex),
    #[error("validator {0} is already running")]
    AlreadyRunning(ValidatorIndex),
    #[error("validator {0} is not running")]
    NotRunning(ValidatorIndex),
    #[error("cannot signal or wait for validator {validator}: {cause}")]
    Signal { validator: ValidatorIndex, cause: io::Error },
    #[error("validator {validator} exited ({status}); its log {log_file} ends with:\n{log_tail}")]
    Exited { validator: ValidatorIndex, status: ExitStatus, log_file: PathBuf, log_tail: String },
    #[error(
        "validator {validator} was not available and committing within {timeout:?}; \
         its log {log_file} ends with:\n{log_tail}"
    )]
    CommitTimeout {
        validator: ValidatorIndex,
        timeout: Duration,
        log_file: PathBuf,
        log_tail: String,
    },
    #[error("this testnet can have at most {limit} archives")]
    TooManyArchives { limit: usize },
    #[error("cannot commit the configuration update: {0}")]
    ConfigurationUpdate(String),
    #[error("archive {archive} exited ({status}); its log {log_file} ends with:\n{log_tail}")]
    ArchiveExited { archive: usize, status: ExitStatus, log_file: PathBuf, log_tail: String },
}

/// Returns an argument for `map_err` that adds `action` and `path` to an I/O error.
pub(crate) fn describe_io<E: Into<io::Error>>(
    action: &'static str,
    path: &Path,
) -> impl FnOnce(E) -> TestnetError {
    move |cause| TestnetError::Io { action, path: path.to_owned(), cause: cause.into() }
}
