//! Runs a scenario on real processes, sockets and disks. The reference clock is the system clock.

mod archives;
mod control;
mod directory;
mod evaluation;
mod generator;
mod injector;
mod local;
mod node;
mod passive_clients;
mod record_file;
mod remote;
mod upgrade;
mod uplinks;
mod usage;
mod usage_table;

use std::time::{Duration, SystemTime};

pub use archives::run_archive;
pub use directory::ScenarioSource;
pub use local::run_scenario;
pub use node::run_node;
pub use remote::{check_directory, prepare_hosts, send_load};

use dalton_simulator::history::ReferenceTime;

fn read_reference_clock() -> ReferenceTime {
    let elapsed = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    ReferenceTime(i64::try_from(elapsed.as_nanos()).unwrap_or(i64::MAX))
}

/// Returns zero if `time` has passed.
fn get_duration_until(time: ReferenceTime) -> Duration {
    Duration::from_nanos(u64::try_from(time.0 - read_reference_clock().0).unwrap_or(0))
}
