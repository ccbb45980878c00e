//! Replacing the process with another binary. The process id stays, so no supervisor sees an exit.
//!
//! The [`Handover`] travels in an anonymous file that only the next program inherits. On the disk, a
//! restored backup could present it again after a later process has lost bids. The ledger travels
//! in a second one, so that the pause depends neither on the disk nor on a replay.

#![allow(unsafe_code, reason = "an inherited descriptor is known only by its number")]

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::fd::{AsRawFd, FromRawFd, RawFd};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use dalton_ledger::Snapshot;
use dalton_validator::{Handover, Validator};
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};

use super::{UpgradeError, describe_io_error};

/// A release that changes the encoding of [`Handover`] uses another name, and still reads this one.
const HANDOVER_VARIABLE: &str = "DALTON_HANDOVER_1_FD";
const SNAPSHOT_VARIABLE: &str = "DALTON_SNAPSHOT_FD";
const HANDOVER_SEALS: SealFlags = SealFlags::WRITE.union(SealFlags::SHRINK).union(SealFlags::GROW);

/// What a validator leaves to the next program of its process.
#[derive(Debug)]
pub struct ProcessHandover {
    handover: Handover,
    snapshot: Snapshot,
}

impl ProcessHandover {
    pub(crate) fn from_validator(validator: &Validator) -> Self {
        let snapshot = validator.get_ledger().create_snapshot();
        Self { handover: validator.create_handover(), snapshot }
    }
}

/// A verified binary that continues this process.
pub struct Successor {
    path: PathBuf,
    handover_file: Option<File>,
    snapshot_file: Option<File>,
}

impl Successor {
    pub(super) fn new(path: PathBuf, handover: Option<&ProcessHandover>) -> Self {
        let Some(ProcessHandover { handover, snapshot }) = handover else {
            return Self { path, handover_file: None, snapshot_file: None };
        };
        let handover_file = create_sealed_file(|file| file.write_all(&dalton_types::encode(handover)))
            .inspect_err(|error| {
                tracing::error!(%error, "cannot write the handover, so the switch counts as a crash")
            });
        let snapshot_file = create_sealed_file(|file| snapshot.write_unhashed(file)).inspect_err(
            |error| tracing::warn!(%error, "cannot pass the ledger to the next release"),
        );
        Self { path, handover_file: handover_file.ok(), snapshot_file: snapshot_file.ok() }
    }

    /// Executes the binary with the arguments and the environment of this process. Returns `Ok` if
    /// SIGINT or SIGTERM has arrived. Call it on the main thread, after the log is flushed.
    pub fn replace_process(self) -> Result<(), UpgradeError> {
        if crate::signals::prepare_exec() {
            return Ok(());
        }
        let (mut command, mut arguments) = (Command::new(&self.path), std::env::args_os());
        command.arg0(arguments.next().unwrap_or_default()).args(arguments);
        for (variable, file) in
            [(HANDOVER_VARIABLE, &self.handover_file), (SNAPSHOT_VARIABLE, &self.snapshot_file)]
        {
            match file {
                Some(file) => command.env(variable, file.as_raw_fd().to_string()),
                None => command.env_remove(variable),
            };
        }
        Err(describe_io_error("execute", &self.path)(command.exec()))
    }
}

fn create_sealed_file(write_content: impl FnOnce(&mut File) -> io::Result<()>) -> io::Result<File> {
    let mut file = File::from(memfd_create("dalton-handover", MemfdFlags::ALLOW_SEALING)?);
    write_content(&mut file)?;
    file.rewind()?;
    fcntl_add_seals(&file, HANDOVER_SEALS)?;
    Ok(file)
}

/// `is_taken` must be the same for all calls with one `variable`.
fn take_sealed_file(variable: &str, is_taken: &AtomicBool) -> Option<File> {
    let descriptor: RawFd = std::env::var(variable).ok()?.parse().ok()?;
    // SAFETY: the call accepts any number, and changes nothing.
    let seals = u32::try_from(unsafe { libc::fcntl(descriptor, libc::F_GET_SEALS) }).ok()?;
    if !SealFlags::from_bits_retain(seals).contains(HANDOVER_SEALS)
        || is_taken.swap(true, Ordering::SeqCst)
    {
        return None;
    }
    // SAFETY: this program has sealed no file, so the descriptor is inherited and has no owner.
    Some(unsafe { File::from_raw_fd(descriptor) })
}

/// Returns the last state of the previous program of this process, at most once.
pub fn take_inherited_snapshot() -> Option<File> {
    static IS_TAKEN: AtomicBool = AtomicBool::new(false);
    take_sealed_file(SNAPSHOT_VARIABLE, &IS_TAKEN)
}

/// Returns the handover of the previous program of this process, at most once.
pub fn take_handover() -> Option<Handover> {
    static IS_TAKEN: AtomicBool = AtomicBool::new(false);
    let (mut file, mut bytes) = (take_sealed_file(HANDOVER_VARIABLE, &IS_TAKEN)?, Vec::new());
    let result = file.read_to_end(&mut bytes);
    (result.and_then(|_| dalton_types::decode(&bytes).map_err(io::Error::other)))
        .inspect_err(|error| {
            tracing::error!(%error, "cannot read the handover, so the switch counts as a crash")
        })
        .ok()
}
