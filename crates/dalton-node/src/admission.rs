//! The threads between the client server and the protocol thread.

use std::sync::Arc;
use std::time::Instant;

use dalton_admission::{INPUT_SAMPLE_INTERVAL, InputMonitor, Origins};
use dalton_node_runtime::{
    Mailbox, NodeError, Poll, ThreadGroup, ThreadPriority, describe_system_error,
};
use dalton_queues::{AdmissionQueue, Verifier};
pub use dalton_queues::{Allowance, FlushDeadline, Submission, SubmissionContext};
use dalton_types::{ChainContext, Height, Refusal};
use tokio::sync::mpsc;

use crate::inbox::Inbox;

/// Whether the validator adds a submission to a batch, or why not.
pub enum AdmissionResult {
    /// Reported only for a submission context with `is_acknowledged`.
    Accepted,
    Refused(Refusal),
    AlreadyCommitted {
        height: Height,
        index: u32,
    },
    /// The ledger has passed the expiry, so only the stored blocks show whether it was committed.
    PastExpiry(Refusal),
}

/// Carries at most one item per queued submission.
pub type AdmissionResultSender = mpsc::UnboundedSender<(SubmissionContext, AdmissionResult)>;

/// Returns the origins of a validator's client ports, whose sockets the new thread samples.
pub fn start_input_monitor(threads: &mut ThreadGroup) -> Result<Origins, NodeError> {
    let monitor =
        InputMonitor::new().map_err(describe_system_error("monitor the client sockets"))?;
    let (monitor, stop_mailbox) = (Arc::new(monitor), threads.create_mailbox::<()>());
    let origins = Origins::with_monitor(monitor.clone());
    threads.spawn_thread("input-monitor", ThreadPriority::Normal, move || {
        let wait_until = |deadline| {
            stop_mailbox.wait_for_work(|()| {
                if Instant::now() < deadline {
                    Poll::Pending(Some(deadline))
                } else {
                    Poll::Ready(())
                }
            })
        };
        while wait_until(Instant::now() + INPUT_SAMPLE_INTERVAL).is_some() {
            monitor.sample_sockets();
        }
        Ok(())
    })?;
    Ok(origins)
}

pub struct Admission {
    mailbox: Arc<Mailbox<AdmissionQueue>>,
    pub allowance: Allowance,
}

impl Admission {
    pub fn start(
        threads: &mut ThreadGroup,
        context: Arc<ChainContext>,
        inbox: Inbox,
        admission_results: AdmissionResultSender,
        allowance: Allowance,
        flush_deadline: FlushDeadline,
    ) -> Result<Self, NodeError> {
        let mailbox = threads.create_mailbox::<AdmissionQueue>();
        let admission = Self { mailbox: mailbox.clone(), allowance };
        threads.spawn_thread("admission", ThreadPriority::Low, move || {
            let mut verifier = Verifier::new(context.scheme.clone());
            while let Some(group) = mailbox.wait_for_work(|queue| {
                let now = Instant::now();
                let group_interval = flush_deadline.get_group_interval(now);
                let group = queue.take_group(inbox.get_submission_bytes(), group_interval, now);
                group.map_or_else(|| Poll::Pending(queue.find_retry_time(now)), Poll::Ready)
            }) {
                inbox.push_submissions(verifier.verify_group(
                    group,
                    Instant::now(),
                    |refused, refusal| {
                        inbox.report_refusal(
                            refused.iter_bid_auctions(),
                            refused.received_at,
                            &refusal,
                        );
                        inbox.remove_waiting_bid(refused);
                        // The receiver is gone only while the node stops.
                        let _ = admission_results
                            .send((refused.submission_context, AdmissionResult::Refused(refusal)));
                    },
                ));
            }
            Ok(())
        })?;
        Ok(admission)
    }

    /// The format of `submissions` must have been checked. Returns those that do not fit, which can
    /// be earlier ones of any connection.
    #[must_use]
    pub fn queue_submissions(&self, submissions: Vec<Submission>) -> Vec<Submission> {
        let (mut evicted, allowance_bytes) = (Vec::new(), self.allowance.get_size_bytes());
        if !submissions.is_empty() {
            self.mailbox.update_and_wake_if(|queue| {
                queue.is_cutoff_near = self.allowance.is_cutoff_near();
                evicted = queue.add_submissions(submissions, allowance_bytes);
                !queue.is_paused()
            });
        }
        evicted
    }
}
