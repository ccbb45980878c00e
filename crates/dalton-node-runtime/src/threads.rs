//! Starting and stopping the node's threads. The first failure stops them all.

use std::io;
use std::num::NonZero;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;

use crate::error::{NodeError, describe_system_error};
use crate::mailbox::Mailbox;

/// `SCHED_FIFO` priorities.
const TIMER_PRIORITY: u8 = 2;
const VOTE_PRIORITY: u8 = 1;
/// A flood can keep the network and protocol threads busy, and two cores must remain for the others.
const MIN_REAL_TIME_CORE_COUNT: usize = 4;
/// Gives a thread a third of the CPU share of a normal one.
const LOW_NICE_INCREMENT: i32 = 5;
/// Gives a thread a 22nd of the CPU share of one of low priority.
const BACKGROUND_NICE_INCREMENT: i32 = 19;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ThreadPriority {
    /// For a thread that does microseconds of work and must not wait for a CPU.
    RealTime,
    Normal,
    /// For CPU-bound work that must yield to votes and timers.
    Low,
    /// For CPU-bound work that must also yield to the verification of signatures.
    Background,
}

/// A request to stop, and the failure that caused it, if any.
#[derive(Default)]
pub struct StopSignal {
    is_requested: watch::Sender<bool>,
    failure: Mutex<Option<NodeError>>,
    close_callbacks: Mutex<Vec<Box<dyn FnOnce() + Send>>>,
}

impl StopSignal {
    pub fn request_stop(&self) {
        self.is_requested.send_replace(true);
        self.close_callbacks.lock().drain(..).for_each(|close_mailbox| close_mailbox());
    }

    /// Keeps the first failure only, because later ones follow from it.
    pub fn report_failure(&self, error: NodeError) {
        self.failure.lock().get_or_insert(error);
        self.request_stop();
    }

    pub async fn wait_for_stop(&self) {
        let _ = self.is_requested.subscribe().wait_for(|&is_requested| is_requested).await;
    }
}

/// Dropping the group stops and joins its threads.
#[derive(Default)]
pub struct ThreadGroup {
    pub stop_signal: Arc<StopSignal>,
    threads: Vec<JoinHandle<()>>,
}

impl ThreadGroup {
    /// Returns a mailbox that closes when the group stops.
    pub fn create_mailbox<S: Default + Send + 'static>(&self) -> Arc<Mailbox<S>> {
        let mailbox = Arc::new(Mailbox::default());
        let registered = mailbox.clone();
        self.stop_signal.close_callbacks.lock().push(Box::new(move || registered.close_mailbox()));
        if *self.stop_signal.is_requested.borrow() {
            mailbox.close_mailbox();
        }
        mailbox
    }

    pub fn spawn_thread(
        &mut self,
        name: &'static str,
        priority: ThreadPriority,
        run: impl FnOnce() -> Result<(), NodeError> + Send + 'static,
    ) -> Result<(), NodeError> {
        let (stop_signal, span) = (self.stop_signal.clone(), tracing::Span::current());
        let run_and_report = move || {
            let _entered = span.enter();
            match priority {
                ThreadPriority::RealTime => request_timer_priority(name),
                ThreadPriority::Normal => {}
                ThreadPriority::Low => lower_thread_priority(),
                ThreadPriority::Background => increase_nice_value(BACKGROUND_NICE_INCREMENT),
            }
            let result = catch_unwind(AssertUnwindSafe(run));
            if let Err(error) = result.unwrap_or(Err(NodeError::Panicked(name))) {
                stop_signal.report_failure(error);
            }
        };
        let thread = thread::Builder::new().name(name.to_owned()).spawn(run_and_report);
        self.threads.push(thread.map_err(describe_system_error("start a thread"))?);
        Ok(())
    }

    /// Blocks until SIGINT or SIGTERM, for which it returns `true`, or until the group stops. Call
    /// it outside an async runtime.
    pub fn wait_for_signal(&self) -> Result<bool, NodeError> {
        let wait_for_signal = async {
            let mut interrupt = signal(SignalKind::interrupt())?;
            let mut terminate = signal(SignalKind::terminate())?;
            crate::signals::record_node_start();
            tokio::select! {
                _ = interrupt.recv() => tracing::info!("stopping on SIGINT"),
                _ = terminate.recv() => tracing::info!("stopping on SIGTERM"),
                () = self.stop_signal.wait_for_stop() => return Ok(false),
            }
            Ok(true)
        };
        let runtime = Builder::new_current_thread().enable_io().build();
        runtime
            .and_then(|runtime| runtime.block_on(wait_for_signal))
            .map_err(describe_system_error("wait for signals"))
    }

    /// Returns the failure that stopped the group, if any.
    pub fn stop_threads(&mut self) -> Result<(), NodeError> {
        self.stop_signal.request_stop();
        // The logs are synced by now. Commits would wait for a snapshot or a sealing job in progress.
        if matches!(*self.stop_signal.failure.lock(), Some(NodeError::ReleaseRequired { .. })) {
            self.threads.clear();
        }
        // Each thread reports its own panic.
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
        self.stop_signal.failure.lock().take().map_or(Ok(()), Err)
    }
}

impl Drop for ThreadGroup {
    fn drop(&mut self) {
        if let Err(error) = self.stop_threads() {
            tracing::error!(%error, "the node failed");
        }
    }
}

/// Returns a runtime that survives a thread limit. If tokio cannot create a blocking thread, it
/// queues the task for an existing one, and panics if there is none. So one exists from the start.
pub fn build_runtime(builder: &mut Builder) -> io::Result<Runtime> {
    let runtime = builder.enable_all().thread_keep_alive(Duration::MAX).build()?;
    runtime.spawn_blocking(|| {});
    Ok(runtime)
}

pub fn lower_thread_priority() {
    increase_nice_value(LOW_NICE_INCREMENT);
}

/// Only Linux has a nice value per thread.
fn increase_nice_value(increment: i32) {
    if cfg!(target_os = "linux")
        && let Err(error) = rustix::process::nice(increment)
    {
        tracing::warn!(%error, "cannot lower a worker thread's priority");
    }
}

fn request_timer_priority(name: &str) {
    static HAS_WARNED: AtomicBool = AtomicBool::new(false);

    let result = set_real_time_priority(TIMER_PRIORITY);
    if let Err(error) = result.or_else(|_| set_real_time_priority(VOTE_PRIORITY))
        && !HAS_WARNED.swap(true, Ordering::Relaxed)
    {
        tracing::warn!(
            thread = name,
            %error,
            "cannot use real-time scheduling, so timestamps and votes can be milliseconds late on \
             a busy machine: grant CAP_SYS_NICE, or an RLIMIT_RTPRIO of {TIMER_PRIORITY}"
        );
    }
}

/// Returns what the threads through which each vote passes call first: network, protocol and storage.
pub fn select_vote_thread_initializer(is_real_time_enabled: bool) -> fn() {
    let core_count = thread::available_parallelism().map_or(1, NonZero::get);
    if is_real_time_enabled && core_count >= MIN_REAL_TIME_CORE_COUNT {
        // The first call fails unless the close timer can have the higher priority.
        || {
            _ = set_real_time_priority(TIMER_PRIORITY)
                .and_then(|()| set_real_time_priority(VOTE_PRIORITY))
        }
    } else {
        || {}
    }
}

fn set_real_time_priority(priority: u8) -> Result<(), thread_priority::Error> {
    use thread_priority::{RealtimeThreadSchedulePolicy::Fifo, ThreadSchedulePolicy::Realtime};

    let value = priority.try_into().expect("the priority is below 100");
    thread_priority::set_thread_priority_and_policy(
        thread_priority::thread_native_id(),
        thread_priority::ThreadPriority::Crossplatform(value),
        Realtime(Fifo),
    )
}
