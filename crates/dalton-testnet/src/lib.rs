//! A cluster of validator processes on one machine.
//!
//! [`Layout`] creates or opens the cluster's directory, and [`Testnet`] controls its processes.

mod archives;
mod error;
mod layout;
mod next_build;
mod ports;
mod process;
mod spec;
mod status;
mod testnet;

pub use dalton_emulation::{MAX_ROUND_TRIP_MS, Topology, TopologyError};
pub use error::TestnetError;
pub use layout::Layout;
pub use next_build::create_next_build;
pub use process::{Launcher, Lifetime, exit_with_owner, raise_descriptor_limit};
pub use spec::{TestnetSpec, ValidatorSpec, read_system_time_ms};
pub use status::query_statuses;
pub use testnet::Testnet;
