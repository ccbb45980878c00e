//! Passes link and clock faults, and the start of the measured period, from the runner to the
//! validator processes, through files.
//!
//! The fault file holds every event so far, so a restarted validator finds the current state in
//! it. Each validator writes back how many events it has applied.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use dalton_simulator::faults::FaultEvent;
use dalton_simulator::history::ReferenceTime;
use dalton_types::{decode, encode};

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(10);
const FAULT_FILE: &str = "faults.bin";
const ORIGIN_FILE: &str = "origin.bin";
const APPLIED_COUNT_FILE: &str = "applied-fault-count";

fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let temporary_path = path.with_extension("new");
    fs::write(&temporary_path, bytes)?;
    fs::rename(temporary_path, path)
}

/// Returns the default value if the file does not exist yet.
fn read_value<T: borsh::BorshDeserialize + Default>(path: &Path) -> Result<T> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(T::default()),
        result => Ok(decode(&result?)?),
    }
}

pub(super) fn write_faults(run_directory: &Path, events: &[FaultEvent]) -> io::Result<()> {
    replace_file(&run_directory.join(FAULT_FILE), &encode(events))
}

pub(super) fn read_faults(run_directory: &Path) -> Result<Vec<FaultEvent>> {
    read_value(&run_directory.join(FAULT_FILE))
}

pub(super) fn write_origin(run_directory: &Path, origin: ReferenceTime) -> io::Result<()> {
    replace_file(&run_directory.join(ORIGIN_FILE), &encode(&Some(origin)))
}

pub(super) fn read_origin(run_directory: &Path) -> Result<Option<ReferenceTime>> {
    read_value(&run_directory.join(ORIGIN_FILE))
}

pub(super) fn write_applied_count(validator_directory: &Path, count: usize) -> io::Result<()> {
    replace_file(&validator_directory.join(APPLIED_COUNT_FILE), &encode(&count))
}

pub(super) fn read_applied_count(validator_directory: &Path) -> Result<usize> {
    read_value(&validator_directory.join(APPLIED_COUNT_FILE))
}
