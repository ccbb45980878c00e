//! The workers that unlock the keys of sealed bids.
//!
//! On a busy host a worker can wait seconds for a CPU. So it takes no lock that the protocol thread takes:
//! two threads of normal priority relay its jobs and its results.

use std::collections::VecDeque;
use std::num::NonZero;
use std::sync::{Arc, mpsc};

use dalton_ledger::OpeningJob;
use dalton_node_runtime::{Mailbox, NodeError, ThreadGroup, ThreadPriority};
use dalton_validator::{Event, MAX_RUNNING_OPENING_JOBS};

use crate::inbox::Inbox;

pub struct OpeningWorkers {
    /// At most [`MAX_RUNNING_OPENING_JOBS`].
    jobs: Arc<Mailbox<VecDeque<Box<OpeningJob>>>>,
}

impl OpeningWorkers {
    pub fn start(threads: &mut ThreadGroup, inbox: &Inbox) -> Result<Self, NodeError> {
        let inbox = inbox.clone();
        let jobs = start_workers(
            threads,
            |job: &mut Box<OpeningJob>| drop(job.compute_report()),
            move |job| inbox.push_event(Event::OpeningJobDone(job), None),
        )?;
        Ok(Self { jobs })
    }

    pub fn queue_job(&self, job: Box<OpeningJob>) {
        self.jobs.post_update(|jobs| jobs.push_back(job));
    }
}

/// Returns the queue of jobs. Only `run_job` runs at the lowest priority.
fn start_workers<Job: Send + 'static>(
    threads: &mut ThreadGroup,
    run_job: fn(&mut Job),
    finish_job: impl Fn(Job) + Send + 'static,
) -> Result<Arc<Mailbox<VecDeque<Job>>>, NodeError> {
    let jobs = threads.create_mailbox::<VecDeque<Job>>();
    let (job_sender, job_receiver) = mpsc::sync_channel(0);
    let (result_sender, result_receiver) = mpsc::channel();
    let queued_jobs = jobs.clone();
    // When the mailbox closes, this thread drops its sender, which ends the others.
    threads.spawn_thread("opening-jobs", ThreadPriority::Normal, move || {
        while let Some(job) = queued_jobs.wait_for_work(|jobs| jobs.pop_front().into())
            && job_sender.send(job).is_ok()
        {}
        Ok(())
    })?;
    threads.spawn_thread("opening-results", ThreadPriority::Normal, move || {
        result_receiver.into_iter().for_each(finish_job);
        Ok(())
    })?;
    // The mutexes of `parking_lot` share one table of locks with those of every other thread.
    let job_receiver = Arc::new(std::sync::Mutex::new(job_receiver));
    let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
    for _ in 0..core_count.min(MAX_RUNNING_OPENING_JOBS) {
        let (job_receiver, result_sender) = (job_receiver.clone(), result_sender.clone());
        threads.spawn_thread("opening", ThreadPriority::Background, move || {
            let receive_job = || job_receiver.lock().ok()?.recv().ok();
            while let Some(mut job) = receive_job() {
                run_job(&mut job);
                _ = result_sender.send(job);
            }
            Ok(())
        })?;
    }
    Ok(jobs)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    fn get_nice_value() -> i32 {
        rustix::process::getpriority_process(None).unwrap()
    }

    #[test]
    fn a_job_runs_at_the_lowest_priority_and_is_finished_at_the_normal_one() {
        let (mut threads, (sender, receiver)) = (ThreadGroup::default(), mpsc::channel());
        let jobs = start_workers(
            &mut threads,
            |nice_value: &mut i32| *nice_value = get_nice_value(),
            move |nice_value| sender.send((nice_value, get_nice_value())).unwrap(),
        )
        .unwrap();
        (0..20).for_each(|_| jobs.update_state(|jobs| jobs.push_back(0)));
        let expected = ((get_nice_value() + 19).min(19), get_nice_value());
        assert_eq!(Vec::from_iter(receiver.iter().take(20)), [expected; 20]);
        threads.stop_threads().unwrap();
        assert!(receiver.recv().is_err());
    }
}
