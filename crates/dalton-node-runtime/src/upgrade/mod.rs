//! Scheduled upgrades: staging a binary, and replacing the process with it at the switch block.
//!
//! A node stops with [`NodeError::ReleaseRequired`] once it holds the proof of a configuration with a
//! later release, whether or not it has committed the switch block. The next release replays and
//! fetches the blocks of earlier ones, so it continues from any height.
//!
//! An earlier binary starts a later one, so every release must keep these: the layout of
//! [`ReleaseStore`], the config keys that locate it, the `check-data` commands, and the handover.
//!
//! [`NodeError::ReleaseRequired`]: crate::NodeError::ReleaseRequired

mod exec;
mod monitor;
mod store;

use std::io;
use std::path::PathBuf;
use std::sync::LazyLock;

use dalton_types::{Height, Release};
use serde::{Deserialize, Serialize};

pub use self::exec::Successor;
pub use self::exec::take_handover;
pub use self::monitor::start_release_monitor;
pub use self::store::ReleaseStore;
pub use self::store::check_data_directory_user;

const RELEASE_STAMP: &str = concat!("dalton release stamp ", env!("CARGO_PKG_VERSION"), "  ;");

#[derive(Debug, thiserror::Error)]
pub enum UpgradeError {
    #[error("cannot {operation} {path}: {cause}")]
    Io { operation: &'static str, path: PathBuf, cause: io::Error },
    #[error(
        "another user can change {path}; run this command as the node's user, not as root, or if \
         root runs the node, make that path writable only by root"
    )]
    WrongUser { path: PathBuf },
    #[error("binary {path} of release {release} is unusable: {cause}; stage that release again")]
    UnusableBinary { release: Release, path: PathBuf, cause: io::Error },
    #[error(
        "the chain has switched to release {0}, which this node has not staged, and this is release \
         {running}; stage release {0} or install the chain's latest release, and start again",
        running = get_running_release()
    )]
    NotStaged(Release),
    #[error(
        "the chain has not switched to release {running} yet, so the data directory is left \
         unchanged; reinstall the earlier release, start it, and stage release {running}",
        running = get_running_release()
    )]
    EarlyStart,
}

/// The output of the `check-data` commands. An earlier release reads it, so fields are only added.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct DataCheck {
    pub release: Release,
    /// The last block that was read.
    pub height: Height,
    pub replayed_block_count: u64,
}

/// Returns the release of this binary.
pub fn get_running_release() -> Release {
    // It is read from the file's bytes, so that tests derive a second build by editing a copy.
    static RELEASE: LazyLock<Release> = LazyLock::new(|| {
        let mut words = std::hint::black_box(RELEASE_STAMP).split([' ', ';']);
        words.find_map(|word| word.parse().ok()).expect("the package version is MAJOR.MINOR.PATCH")
    });
    *RELEASE
}

/// Returns the release of `context` if this binary is too old for it.
pub fn find_required_release(context: &dalton_types::ChainContext) -> Option<Release> {
    context.parameters.release.filter(|&release| release > get_running_release())
}

fn describe_io_error(
    operation: &'static str,
    path: impl Into<PathBuf>,
) -> impl FnOnce(io::Error) -> UpgradeError {
    move |cause| UpgradeError::Io { operation, path: path.into(), cause }
}
