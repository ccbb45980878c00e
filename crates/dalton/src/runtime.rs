//! Running asynchronous commands, and interrupting them.

use anyhow::{Context, Result};
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::output::ExitStatus;

/// While this exists, SIGINT, SIGTERM and SIGHUP do not end the process, so destructors run.
pub struct Interrupts {
    signals: [Signal; 3],
    ignores_hangup: bool,
}

/// Returns whether the process was started as by `nohup`. It must precede the handler's registration.
fn is_hangup_ignored() -> Result<bool> {
    let status =
        std::fs::read_to_string("/proc/self/status").context("cannot read /proc/self/status")?;
    let mask = status.lines().find_map(|line| line.strip_prefix("SigIgn:")).unwrap_or_default();
    Ok(u128::from_str_radix(mask.trim(), 16)? & 1 << (SignalKind::hangup().as_raw_value() - 1) != 0)
}

impl Interrupts {
    pub fn register() -> Result<Self> {
        let ignores_hangup = is_hangup_ignored()?;
        let kinds = [SignalKind::interrupt(), SignalKind::terminate(), SignalKind::hangup()];
        let [interrupt, terminate, hangup] = kinds.map(signal);
        Ok(Self { signals: [interrupt?, terminate?, hangup?], ignores_hangup })
    }

    /// Drops `future` and returns `None` if a signal has arrived before it completes.
    pub async fn run_until_signal<T>(&mut self, future: impl Future<Output = T>) -> Option<T> {
        let [interrupt, terminate, hangup] = &mut self.signals;
        tokio::select! {
            biased;
            _ = interrupt.recv() => None,
            _ = terminate.recv() => None,
            _ = hangup.recv(), if !self.ignores_hangup => None,
            value = future => Some(value),
        }
    }
}

pub fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(future)
}

/// On a signal, drops `future`, and with it the processes and files that it owns.
pub fn block_on_interruptible<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    block_on(async {
        let result = Interrupts::register()?.run_until_signal(future).await;
        result.unwrap_or_else(|| Err(ExitStatus::Interrupted.create_error("interrupted")))
    })
}
