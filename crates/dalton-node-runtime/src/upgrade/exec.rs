//! Replacing the process with another binary. The process id stays, so no supervisor sees an exit.
//!
//! The validator's encoded handover travels in an anonymous file that only the next program inherits. On the disk, a
//! restored backup could present it again after a later process has lost bids.

#![allow(unsafe_code, reason = "an inherited descriptor is known only by its number")]

use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::fd::{AsRawFd, FromRawFd, RawFd};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, memfd_create};

use super::{UpgradeError, describe_io_error};

/// A release that changes the encoding of the handover uses another name, and still reads this one.
const HANDOVER_VARIABLE: &str = "DALTON_HANDOVER_1_FD";
const HANDOVER_SEALS: SealFlags = SealFlags::WRITE.union(SealFlags::SHRINK).union(SealFlags::GROW);

/// A verified binary that continues this process.
pub struct Successor {
    path: PathBuf,
    handover_file: Option<File>,
}

impl Successor {
    pub(super) fn new(path: PathBuf, handover: Option<&[u8]>) -> Self {
        let handover_file = handover.map(write_handover).transpose().unwrap_or_else(|error| {
            tracing::error!(%error, "cannot write the handover, so the switch counts as a crash");
            None
        });
        Self { path, handover_file }
    }

    /// Executes the binary with the arguments and the environment of this process. Returns `Ok` if
    /// SIGINT or SIGTERM has arrived. Call it on the main thread, after the log is flushed.
    pub fn replace_process(self) -> Result<(), UpgradeError> {
        if crate::signals::prepare_exec() {
            return Ok(());
        }
        let (mut command, mut arguments) = (Command::new(&self.path), std::env::args_os());
        command.arg0(arguments.next().unwrap_or_default()).args(arguments);
        match &self.handover_file {
            Some(file) => command.env(HANDOVER_VARIABLE, file.as_raw_fd().to_string()),
            None => command.env_remove(HANDOVER_VARIABLE),
        };
        Err(describe_io_error("execute", &self.path)(command.exec()))
    }
}

fn write_handover(handover: &[u8]) -> io::Result<File> {
    let mut file = File::from(memfd_create("dalton-handover", MemfdFlags::ALLOW_SEALING)?);
    file.write_all(handover)?;
    file.rewind()?;
    fcntl_add_seals(&file, HANDOVER_SEALS)?;
    Ok(file)
}

/// Returns the handover of the previous program of this process, at most once.
pub fn take_handover<Handover: borsh::BorshDeserialize>() -> Option<Handover> {
    static IS_TAKEN: AtomicBool = AtomicBool::new(false);
    let descriptor: RawFd = std::env::var(HANDOVER_VARIABLE).ok()?.parse().ok()?;
    // SAFETY: the call accepts any number, and changes nothing.
    let seals = u32::try_from(unsafe { libc::fcntl(descriptor, libc::F_GET_SEALS) }).ok()?;
    if !SealFlags::from_bits_retain(seals).contains(HANDOVER_SEALS)
        || IS_TAKEN.swap(true, Ordering::SeqCst)
    {
        return None;
    }
    // SAFETY: this program has sealed no file, so the descriptor is inherited and has no owner.
    let (mut file, mut bytes) = (unsafe { File::from_raw_fd(descriptor) }, Vec::new());
    let result = file.read_to_end(&mut bytes);
    (result.and_then(|_| dalton_types::decode(&bytes).map_err(io::Error::other)))
        .inspect_err(|error| {
            tracing::error!(%error, "cannot read the handover, so the switch counts as a crash")
        })
        .ok()
}
