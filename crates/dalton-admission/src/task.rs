//! Sharing a thread's time between addresses.
//!
//! Every poll of a client's task takes its address's turn. So whatever a task does, from a TLS
//! handshake to the encoding of a reply, an address has one entry in the thread's run queue.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use tokio::task::yield_now;

use crate::Origin;

/// For each slice that an address uses, it skips a round of the scheduler, which polls the sockets.
const TIME_SLICE: Duration = Duration::from_micros(250);
/// A poll's duration includes any time for which the operating system has suspended the thread.
const MAX_SKIPPED_ROUND_COUNT: u128 = 16;

/// About what the runtime and the wait for a turn add to the size of a task.
const TASK_OVERHEAD_BYTES: usize = 768;

tokio::task_local! {
    static CURRENT_ORIGIN: Origin;
}

#[derive(Clone, Copy, Debug)]
pub enum Thread {
    Clients,
    Http,
    HttpWorker,
}

impl Origin {
    /// Returns the origin whose task is running.
    pub fn find_current() -> Option<Self> {
        CURRENT_ORIGIN.try_with(Self::clone).ok()
    }

    /// Moves `future` to the heap, and counts it against the memory budget while it runs.
    pub fn box_future<F: Future>(&self, future: F) -> impl Future<Output = F::Output> + use<F> {
        let memory = self.reserve_memory(size_of::<F>());
        Box::pin(future).inspect(|_| drop(memory))
    }

    /// Runs `task` in the turns of the address, and counts it against the memory budget. Returns `None`
    /// if the connection is evicted first.
    ///
    /// The result must be spawned on `thread`. Awaiting it inside another such task would deadlock.
    pub fn run_task<F: Future>(
        &self,
        thread: Thread,
        task: F,
    ) -> impl Future<Output = Option<F::Output>> + use<F> {
        let memory = self.reserve_memory(size_of::<F>() + TASK_OVERHEAD_BYTES);
        self.run_uncounted_task(thread, task).inspect(|_| drop(memory))
    }

    /// For a connection's own task, which the limit on connections bounds.
    pub(crate) fn run_uncounted_task<F: Future>(
        &self,
        thread: Thread,
        task: F,
    ) -> impl Future<Output = Option<F::Output>> + use<F> {
        let (origin, mut task) = (self.clone(), Box::pin(CURRENT_ORIGIN.scope(self.clone(), task)));
        async move {
            let poll_in_turns = pin!(async {
                loop {
                    let mut used_time = origin.get_thread_turn(thread).lock().await;
                    let slice_count = used_time.as_nanos() / TIME_SLICE.as_nanos();
                    for _ in 0..slice_count.min(MAX_SKIPPED_ROUND_COUNT) {
                        *used_time = Duration::ZERO;
                        yield_now().await;
                    }
                    let started_at = Instant::now();
                    let poll = poll_fn(|context| Poll::Ready(task.as_mut().poll(context))).await;
                    *used_time += started_at.elapsed();
                    drop(used_time);
                    match poll {
                        Poll::Ready(output) => return output,
                        Poll::Pending => futures_util::pending!(),
                    }
                }
            });
            tokio::select! {
                biased;
                () = origin.get_eviction_token().cancelled() => None,
                output = poll_in_turns => Some(output),
            }
        }
    }
}
