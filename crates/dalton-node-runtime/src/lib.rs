//! What the processes of validators and archive nodes share: threads, signals, errors and upgrades.

mod certificate_check;
mod config;
mod error;
mod finding;
mod mailbox;
mod signals;
mod threads;
mod throttle;
mod upgrade;

pub use certificate_check::{CertificateCheck, get_local_address};
pub use config::{
    ConfigError, ReadAccess, TlsConfig, check_range, create_file, read_path_key, read_toml,
};
pub use error::{NodeError, describe_system_error};
pub use finding::{Finding, STATUS_TIMEOUT, Severity};
pub use mailbox::{Mailbox, Poll};
pub use signals::{configure_daemon_signals, is_hangup_ignored};
pub use threads::{
    StopSignal, ThreadGroup, ThreadPriority, build_runtime, lower_thread_priority,
    select_vote_thread_initializer,
};
pub use throttle::LogThrottle;
pub use upgrade::{
    DataCheck, ReleaseStore, Successor, UpgradeError, check_data_directory_user,
    find_required_release, get_running_release, start_release_monitor, take_handover,
};
