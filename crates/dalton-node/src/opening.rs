//! The workers that unlock the keys of sealed bids.

use std::collections::VecDeque;
use std::num::NonZero;
use std::sync::Arc;

use dalton_ledger::OpeningJob;
use dalton_validator::{Event, MAX_RUNNING_OPENING_JOBS};

use crate::NodeError;
use crate::inbox::Inbox;
use crate::mailbox::Mailbox;
use crate::threads::{ThreadGroup, ThreadPriority};

pub struct OpeningWorkers {
    /// At most [`MAX_RUNNING_OPENING_JOBS`].
    jobs: Arc<Mailbox<VecDeque<Box<OpeningJob>>>>,
}

impl OpeningWorkers {
    pub fn start(threads: &mut ThreadGroup, inbox: &Inbox) -> Result<Self, NodeError> {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        let jobs = threads.create_mailbox::<VecDeque<Box<OpeningJob>>>();
        for _ in 0..core_count.min(MAX_RUNNING_OPENING_JOBS) {
            let (jobs, inbox) = (jobs.clone(), inbox.clone());
            threads.spawn_thread("opening", ThreadPriority::Background, move || {
                while let Some(job) = jobs.wait_for_work(|jobs| jobs.pop_front().into()) {
                    job.compute_report();
                    inbox.push_event(Event::OpeningJobDone(job), None);
                }
                Ok(())
            })?;
        }
        Ok(Self { jobs })
    }

    pub fn queue_job(&self, job: Box<OpeningJob>) {
        self.jobs.update_state(|jobs| jobs.push_back(job));
    }
}
