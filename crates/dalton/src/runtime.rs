//! Running asynchronous commands, and interrupting them.

use anyhow::Result;
use tokio::signal::unix::{Signal, SignalKind, signal};

use crate::output::ExitStatus;

/// While this exists, SIGINT, SIGTERM and SIGHUP do not end the process, so destructors run.
pub struct Interrupts {
    interrupt: Signal,
    terminate: Signal,
    /// `None` under `nohup`.
    hangup: Option<Signal>,
}

impl Interrupts {
    pub fn register() -> Result<Self> {
        let handles_hangup = !dalton_node::is_hangup_ignored()?;
        Ok(Self {
            interrupt: signal(SignalKind::interrupt())?,
            terminate: signal(SignalKind::terminate())?,
            hangup: handles_hangup.then(|| signal(SignalKind::hangup())).transpose()?,
        })
    }

    /// Drops `future` and returns `None` if a signal has arrived before it completes.
    pub async fn run_until_signal<T>(&mut self, future: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            _ = self.interrupt.recv() => None,
            _ = self.terminate.recv() => None,
            Some(()) = async { self.hangup.as_mut()?.recv().await } => None,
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
