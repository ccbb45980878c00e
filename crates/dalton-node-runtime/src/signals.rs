//! Signal dispositions.

#![allow(unsafe_code, reason = "tokio can neither read a disposition nor ignore a signal")]

use std::ffi::c_int;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{io, ptr};

static HAS_NODE_STARTED: AtomicBool = AtomicBool::new(false);
static HAS_STOP_SIGNAL: AtomicBool = AtomicBool::new(false);

/// Returns whether the process ignores SIGHUP, as under `nohup`.
pub fn is_hangup_ignored() -> io::Result<bool> {
    // SAFETY: `sigaction` holds integers and an optional pointer, so all zeros is a valid value.
    let mut action: libc::sigaction = unsafe { std::mem::zeroed() };
    // SAFETY: the pointer is valid for the call. With a null action, the call changes nothing.
    if unsafe { libc::sigaction(libc::SIGHUP, ptr::null(), &raw mut action) } == -1 {
        return Err(io::Error::last_os_error());
    }
    Ok(action.sa_sigaction == libc::SIG_IGN)
}

/// For a process that runs one validator or archive node, before it starts the node.
///
/// The signals of a closed terminal or a log rotation are ignored: a node has nothing to reload,
/// and a service manager would not restart it after a clean stop. Until the node has started,
/// SIGINT and SIGTERM end the process at once, which by default they do not for process 1.
pub fn configure_daemon_signals() -> io::Result<()> {
    let exit_handler = exit_unless_started as extern "C" fn(c_int) as libc::sighandler_t;
    for (signal, handler) in [
        (libc::SIGHUP, libc::SIG_IGN),
        (libc::SIGUSR1, libc::SIG_IGN),
        (libc::SIGUSR2, libc::SIG_IGN),
        (libc::SIGINT, exit_handler),
        (libc::SIGTERM, exit_handler),
    ] {
        // SAFETY: the handler is async-signal-safe.
        if unsafe { libc::signal(signal, handler) } == libc::SIG_ERR {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}

/// Call it once tokio handles SIGINT and SIGTERM. Its handlers also call the previous ones.
pub(crate) fn record_node_start() {
    HAS_NODE_STARTED.store(true, Ordering::SeqCst);
}

/// Makes SIGINT and SIGTERM end the process at once again. Returns whether one has arrived.
pub(crate) fn prepare_exec() -> bool {
    HAS_NODE_STARTED.store(false, Ordering::SeqCst);
    HAS_STOP_SIGNAL.load(Ordering::SeqCst)
}

extern "C" fn exit_unless_started(_: c_int) {
    HAS_STOP_SIGNAL.store(true, Ordering::SeqCst);
    if !HAS_NODE_STARTED.load(Ordering::SeqCst) {
        // SAFETY: `_exit` is async-signal-safe. Recovery tolerates a crash at any point.
        unsafe { libc::_exit(0) }
    }
}
