//! Passes verified submissions to a client, which chooses validators and resends.
//!
//! Validators penalize a connection for invalid signatures and unknown senders, so the gateway
//! refuses those itself. The server sends the certificates, from the gateway's own blocks.

use std::sync::Arc;
use std::time::{Duration, Instant};

use dalton_client::{Client, Outcome, SubmitOptions, SubmitResult, UndeterminedCause};
use dalton_types::{Refusal, Transaction};

use super::GatewayState;
use crate::admission::{AdmissionResult, AdmissionResultSender, Submission};
use crate::inbox::{Inbox, Queues};

/// After this time without an outcome, the resends are up to the gateway's client.
const FORWARDING_TIMEOUT: Duration = Duration::from_secs(5);
const IDLE_TIMEOUT: Duration = Duration::from_secs(3600);

pub struct Forwarder {
    pub state: Arc<GatewayState>,
    /// Bids and controls have their own connections and in-flight limit.
    pub priority_client: Client,
    pub ordinary_client: Client,
    pub results: AdmissionResultSender,
}

impl Forwarder {
    pub fn run_until_stopped(&self, inbox: &Inbox) {
        let mut round = Queues::default();
        while inbox.take_round(&mut round, Instant::now() + IDLE_TIMEOUT) {
            round.events.clear();
            for submission in round.submissions.drain(..) {
                let submission_context = submission.submission_context;
                let result = self.check_transaction(&submission.transaction);
                if let Err(result) = result.and_then(|()| self.forward_submission(submission)) {
                    // The receiver is gone only while the node stops.
                    let _ = self.results.send((submission_context, result));
                }
            }
        }
    }

    /// A stale gateway still forwards a bid, which has no time for another attempt.
    fn check_transaction(&self, transaction: &Transaction) -> Result<(), AdmissionResult> {
        self.state.inspect_ledger(|ledger, status| {
            let (id, time_ms) = (transaction.get_id(), ledger.get_time_ms());
            if let Some((height, index)) = ledger.find_position(&id) {
                return Err(AdmissionResult::AlreadyCommitted { height, index });
            } else if id.is_expired_at(time_ms) {
                return Err(AdmissionResult::PastExpiry(Refusal::Expired { time_ms }));
            }
            match ledger.check_sender(transaction) {
                result if status.is_current => result.map_err(AdmissionResult::Refused),
                Ok(()) if transaction.get_body().operation.is_bid() => Ok(()),
                _ => Err(AdmissionResult::Refused(Refusal::Unavailable)),
            }
        })
    }

    fn forward_submission(&self, submission: Submission) -> Result<(), AdmissionResult> {
        let Submission { submission_context, transaction, .. } = submission;
        // As at a validator, no refusal follows an acknowledgement.
        let sender = Arc::new(parking_lot::Mutex::new(Some(self.results.clone())));
        let report_once = move |result| {
            // The receiver is gone only while the node stops.
            let _ = sender.lock().take().map(|it| it.send((submission_context, result)));
        };
        let on_acceptance = submission_context.is_acknowledged.then(|| {
            let report_once = report_once.clone();
            Box::new(move || report_once(AdmissionResult::Accepted)) as _
        });
        let on_result = move |result: SubmitResult| match result.map_err(|error| error.cause) {
            Ok(Outcome::Refused(refusal)) | Err(UndeterminedCause::NotAccepted(refusal)) => {
                report_once(AdmissionResult::Refused(refusal))
            }
            _ if !submission_context.is_acknowledged => {}
            Ok(Outcome::Committed(_)) => report_once(AdmissionResult::Accepted),
            Ok(Outcome::Expired) => {
                let time_ms = submission_context.transaction_id.get_expiry_ms();
                report_once(AdmissionResult::Refused(Refusal::Expired { time_ms }))
            }
            Err(_) => report_once(AdmissionResult::Refused(Refusal::Unavailable)),
        };
        let has_priority = transaction.get_body().operation.has_priority();
        let client = if has_priority { &self.priority_client } else { &self.ordinary_client };
        let deadline = Some(Instant::now() + FORWARDING_TIMEOUT);
        let options = SubmitOptions { deadline, ..SubmitOptions::default() };
        let result = client.try_submit_acknowledged(transaction, options, on_acceptance, on_result);
        result.map_err(|_| AdmissionResult::Refused(Refusal::Overloaded))
    }
}
