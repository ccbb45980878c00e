//! The threads that generate sealing keys and recover opening keys.

use std::sync::Arc;

use dalton_node_runtime::{Mailbox, NodeError, ThreadGroup, ThreadPriority};
use dalton_sealing::{Job, Lane};
use dalton_storage::Storage;
use dalton_validator::Event;

use crate::inbox::Inbox;

/// A lane has at most one job outstanding.
type JobSlot = Arc<Mailbox<Option<Job>>>;

pub struct SealingWorkers {
    generation: JobSlot,
    recovery: JobSlot,
}

impl SealingWorkers {
    pub fn start(
        threads: &mut ThreadGroup,
        storage: &Storage,
        inbox: &Inbox,
    ) -> Result<Self, NodeError> {
        let mut start_worker = |name, priority| {
            let slot: JobSlot = threads.create_mailbox();
            let (jobs, store, inbox) = (slot.clone(), storage.get_secret_store(), inbox.clone());
            let run_jobs = move || {
                while let Some(job) = jobs.wait_for_work(|job| job.take().into()) {
                    let outcome = job.run_job(|secrets| store.write_secrets(secrets))?;
                    inbox.push_event(Event::SealingJobDone(Box::new(outcome)), None);
                }
                Ok(())
            };
            threads.spawn_thread(name, priority, run_jobs).map(|()| slot)
        };
        Ok(Self {
            generation: start_worker("key-generation", ThreadPriority::Low)?,
            recovery: start_worker("key-recovery", ThreadPriority::Normal)?,
        })
    }

    pub fn queue_job(&self, job: Job) {
        let slot = match job.get_lane() {
            Lane::Generation => &self.generation,
            Lane::Recovery => &self.recovery,
        };
        slot.post_update(|slot| *slot = Some(job));
    }
}
