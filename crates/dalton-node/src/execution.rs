//! The thread that executes blocks.

use std::sync::Arc;

use dalton_node_runtime::{Mailbox, NodeError, ThreadGroup, ThreadPriority};
use dalton_replica::ExecutionJob;
use dalton_validator::Event;

use crate::inbox::Inbox;

pub struct ExecutionWorker {
    /// The validator runs one job at a time.
    job: Arc<Mailbox<Option<ExecutionJob>>>,
}

impl ExecutionWorker {
    pub fn start(threads: &mut ThreadGroup, inbox: Inbox) -> Result<Self, NodeError> {
        let job = threads.create_mailbox::<Option<ExecutionJob>>();
        let worker = Self { job: job.clone() };
        threads.spawn_thread("execution", ThreadPriority::Normal, move || {
            while let Some(job) = job.wait_for_work(|job| job.take().into()) {
                job.run_job();
                inbox.push_event(Event::Executed, None);
            }
            Ok(())
        })?;
        Ok(worker)
    }

    pub fn start_job(&self, job: ExecutionJob) {
        self.job.post_update(|queued| {
            let previous = queued.replace(job);
            assert!(previous.is_none(), "an execution job started before the previous one had run");
        });
    }
}
