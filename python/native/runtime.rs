//! Runs futures for blocking callers. The runtime's thread never takes the interpreter lock, so
//! sending and resending do not wait for Python code.

use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Mutex, PoisonError};
use std::time::Duration;

use pyo3::prelude::*;
use tokio::runtime::{Builder, Handle};
use tokio_util::task::AbortOnDropHandle;

use crate::errors::DaltonError;

/// How often a waiting caller runs Python's signal handlers.
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(50);

pub struct Runtime {
    pub handle: Handle,
    /// `None` once it is closed.
    runtime: Mutex<Option<tokio::runtime::Runtime>>,
    /// The thread does not survive a fork.
    process_id: u32,
}

fn create_closed_error() -> PyErr {
    DaltonError::new_err("the client is closed, or belongs to the parent process")
}

impl Runtime {
    pub fn start() -> PyResult<Self> {
        let mut builder = Builder::new_multi_thread();
        let runtime =
            builder.worker_threads(1).thread_name("dalton-ledger").enable_all().build()?;
        let (handle, process_id) = (runtime.handle().clone(), std::process::id());
        Ok(Self { handle, runtime: Mutex::new(Some(runtime)), process_id })
    }

    /// An exception from a signal handler or from `on_wake` cancels `future`.
    pub fn run_future<T: Send + 'static>(
        &self,
        py: Python,
        future: impl Future<Output = T> + Send + 'static,
        on_wake: impl Fn() -> PyResult<()>,
    ) -> PyResult<T> {
        if self.is_inherited() {
            return Err(create_closed_error());
        }
        let (sender, mut receiver) = mpsc::channel();
        let task = self.handle.spawn(async move { drop(sender.send(future.await)) });
        let _task = AbortOnDropHandle::new(task);
        loop {
            let receiver = &mut receiver;
            let result = py.detach(move || receiver.recv_timeout(SIGNAL_CHECK_INTERVAL));
            on_wake()?;
            match result {
                Ok(value) => return Ok(value),
                Err(RecvTimeoutError::Timeout) => py.check_signals()?,
                Err(RecvTimeoutError::Disconnected) => return Err(create_closed_error()),
            }
        }
    }

    /// In a forked process, the client's locks may be held forever and its sockets are the
    /// parent's. So nothing of the client may be used or dropped there.
    pub fn is_inherited(&self) -> bool {
        std::process::id() != self.process_id
    }

    /// Cancels all futures, and closes their connections.
    pub fn close(&self) {
        if !self.is_inherited() {
            drop(self.runtime.lock().unwrap_or_else(PoisonError::into_inner).take());
        }
    }
}
