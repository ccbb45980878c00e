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
        let handles_hangup = !dalton_node_runtime::is_hangup_ignored()?;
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

    /// Acts as [`Self::run_until_signal`] for a call that can block, which continues on its own thread
    /// after a signal. It also returns `None` for a signal that an earlier blocking call has delayed.
    pub async fn run_blocking<T: Send + 'static>(
        &mut self,
        is_blocking: bool,
        function: impl FnOnce() -> T + Send + 'static,
    ) -> Result<Option<T>> {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let run_function = move || drop(sender.send(function()));
        match is_blocking {
            true => drop(std::thread::Builder::new().spawn(run_function)?),
            false => run_function(),
        }
        let receive_value = async {
            let value = receiver.await;
            // The runtime reads pending signals only while no task is ready.
            tokio::task::yield_now().await;
            value
        };
        Ok(self.run_until_signal(receive_value).await.transpose()?)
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
