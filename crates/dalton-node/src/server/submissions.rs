//! Submissions, from the request to the certificate or refusal.
//!
//! A submission is registered as awaited *before* the protocol thread sees it. That thread either
//! finds it in the ledger and reports its position, or it does not, and then any block that holds
//! it is published after the registration. So no commit can fall between lookup and waiting.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::collections::hash_map::Entry;
use std::rc::Rc;
use std::time::Instant;

use dalton_admission::{Penalty, RequestGuard, Reservation, SharedBudget, Usage};
use dalton_client_protocol::{MAX_AWAITED_TRANSACTIONS, RequestId, Response, decode_submission};
use dalton_node_server::{Connection, ProofSource};
use dalton_types::{CommittedBlock, Height, Refusal, Timestamp, Transaction, TransactionId};
use foldhash::HashMap;
use tokio::sync::{Notify, mpsc};
use tokio::task::{unconstrained, yield_now};

use super::Server;
use super::blocks::DiskLane;
use super::expired::EXPIRY_BLOCK_TIMEOUT;
use crate::admission::{AdmissionResult, Submission, SubmissionContext};

/// The block time between scans for waiters that have expired or whose connection has closed.
const SWEEP_INTERVAL_MS: u64 = 1000;
/// The limit on resubmitted transactions whose block is yet to be loaded.
const MAX_RESUBMISSIONS: usize = 1 << 18;
/// The proofs that are created before other tasks run. They take a few milliseconds.
const MAX_PROOFS_PER_TURN: usize = 4096;

type Resubmission = (SubmissionContext, u32, Reservation);

pub struct Submissions {
    /// Each list is sorted by connection id.
    waiters: RefCell<HashMap<TransactionId, Vec<Waiter>>>,
    waiter_counts: RefCell<Usage>,
    /// The index of each resubmitted transaction, grouped so that a block is loaded once.
    resubmissions: RefCell<BTreeMap<Height, Vec<Resubmission>>>,
    resubmission_budget: SharedBudget,
    resubmission_queued: Notify,
}

struct Waiter {
    connection: Rc<Connection>,
    /// The connection's unanswered submissions of the id. Refusing one must not cancel the others.
    request_count: u64,
    _request: RequestGuard,
}

impl Default for Submissions {
    fn default() -> Self {
        let (waiters, waiter_counts, resubmissions, resubmission_queued) = Default::default();
        let resubmission_budget = SharedBudget::new(MAX_RESUBMISSIONS);
        Self { waiters, waiter_counts, resubmissions, resubmission_budget, resubmission_queued }
    }
}

impl Submissions {
    fn get_waiter_count(&self) -> usize {
        self.waiter_counts.borrow().get_total_amount()
    }

    pub(super) fn reserve_resubmission(
        &self,
        connection: &Connection,
    ) -> Result<Reservation, Refusal> {
        self.resubmission_budget.reserve_amount(&connection.origin, 1).ok_or(Refusal::Overloaded)
    }

    fn add_waiter(&self, connection: &Rc<Connection>, id: TransactionId) {
        let mut all_waiters = self.waiters.borrow_mut();
        let waiters = all_waiters.entry(id).or_insert_with(|| Vec::with_capacity(1));
        match waiters.binary_search_by_key(&connection.id, |waiter| waiter.connection.id) {
            Ok(index) => waiters[index].request_count += 1,
            Err(index) => {
                let _request = connection.origin.start_request();
                waiters.insert(
                    index,
                    Waiter { connection: connection.clone(), request_count: 1, _request },
                );
                connection.awaited_count.update(|count| count + 1);
                self.waiter_counts.borrow_mut().replace_amount(
                    connection.origin.get_address(),
                    0,
                    1,
                );
            }
        }
    }

    fn cancel_request(&self, submission_context: &SubmissionContext) {
        let SubmissionContext { transaction_id, connection_id, .. } = *submission_context;
        if let Entry::Occupied(mut entry) = self.waiters.borrow_mut().entry(transaction_id)
            && let Ok(index) =
                entry.get().binary_search_by_key(&connection_id, |it| it.connection.id)
        {
            let waiters = entry.get_mut();
            waiters[index].request_count -= 1;
            if waiters[index].request_count == 0 {
                self.release_waiter(waiters.remove(index));
            }
            if waiters.is_empty() {
                entry.remove();
            }
        }
    }

    async fn send_proofs(&self, block: &CommittedBlock) {
        let (source, mut proof_count) = (ProofSource::new(block), 0);
        for (entry, index) in block.body.entries.iter().zip(0..) {
            let waiters = self.waiters.borrow_mut().remove(&entry.id);
            for waiter in waiters.unwrap_or_default() {
                waiter.connection.send_proof(&source, index);
                self.release_waiter(waiter);
                proof_count += 1;
                if proof_count % MAX_PROOFS_PER_TURN == 0 {
                    yield_now().await;
                }
            }
        }
    }

    fn sweep_waiters(&self, block_time_ms: Timestamp) {
        let mut all_waiters = self.waiters.borrow_mut();
        all_waiters.retain(|id, waiters| {
            let is_expired = id.is_expired_at(block_time_ms);
            let removed =
                waiters.extract_if(.., |waiter| is_expired || waiter.connection.is_closed());
            removed.for_each(|waiter| self.release_waiter(waiter));
            !waiters.is_empty()
        });
        let capacity = 4 * all_waiters.len();
        all_waiters.shrink_to(capacity);
    }

    fn release_waiter(&self, Waiter { connection, .. }: Waiter) {
        connection.awaited_count.update(|count| count - 1);
        self.waiter_counts.borrow_mut().replace_amount(connection.origin.get_address(), 1, 0);
    }
}

impl Server {
    /// Checks the format and the limits. The caller must queue the result for admission.
    pub fn register_submission(
        &self,
        connection: &Rc<Connection>,
        request_id: RequestId,
        bytes: &[u8],
        is_acknowledged: bool,
    ) -> Result<Submission, Refusal> {
        let (origin, received_at) = (connection.origin.clone(), Instant::now());
        let chain_id = self.backend.identity.context.chain_id;
        let transaction = decode_submission(bytes)
            .and_then(|transaction| transaction.check_format(chain_id).map(|()| transaction))
            .inspect_err(|_| {
                origin
                    .add_penalty(Penalty::MalformedRequest { size_bytes: bytes.len() }, received_at)
            })?;
        let is_bid = transaction.get_body().operation.is_bid();
        let received_at = if is_bid { origin.get_arrival_time() } else { received_at };
        // Bids and controls have twice the limit, so that transfers cannot crowd them out.
        let limit_factor = if transaction.get_body().operation.has_priority() { 2 } else { 1 };
        let max_waiter_count = limit_factor * self.backend.limits.max_pending_submissions as usize;
        if connection.awaited_count.get() >= MAX_AWAITED_TRANSACTIONS
            || !self.find_waiter_capacity(connection, max_waiter_count)
        {
            self.report_overload(&transaction, received_at);
            return Err(Refusal::Overloaded);
        }
        let transaction_id = transaction.get_id();
        let submission_context = SubmissionContext {
            connection_id: connection.id,
            request_id,
            transaction_id,
            is_acknowledged,
        };
        self.submissions.add_waiter(connection, transaction_id);
        Ok(Submission { submission_context, transaction, origin, received_at })
    }

    /// Returns whether fewer than `max_count` waiters exist, if necessary after closing connections
    /// of the addresses that have over twice as many as that of `newcomer`.
    ///
    /// Their submissions can still commit, so none is refused or dropped. A client that submits one
    /// again gets its certificate.
    fn find_waiter_capacity(&self, newcomer: &Connection, max_count: usize) -> bool {
        let counts = self.submissions.waiter_counts.borrow();
        if counts.get_total_amount() < max_count {
            return true;
        }
        let protected_count = 2 * (counts.get_amount(newcomer.origin.get_address()) + 1);
        let largest_user = counts.find_largest_user();
        if largest_user.is_none_or(|address| counts.get_amount(address) <= protected_count) {
            return false;
        }
        let get_address_count = |it: &Connection| counts.get_amount(it.origin.get_address());
        let mut connections = Vec::from_iter(self.connections.by_id.borrow().values().cloned());
        connections.retain(|it| it.awaited_count.get() > 0 && !it.is_closed());
        connections
            .sort_by_cached_key(|it| Reverse((get_address_count(it), it.awaited_count.get())));
        let mut open_count: usize = connections.iter().map(|it| it.awaited_count.get()).sum();
        for connection in connections.iter().filter(|it| get_address_count(it) > protected_count) {
            // It frees more than one waiter, so that the sweep is rare.
            if open_count < max_count - max_count / 16 {
                break;
            }
            open_count -= connection.awaited_count.get();
            // Its unread input may have a bid.
            self.backend.origins.bid_waits.record_refusal();
            connection.send_closing(format!(
                "the limit of {max_count} pending submissions is reached, and this address has the \
                 most; accepted transactions can still commit"
            ));
        }
        drop(counts);
        self.submissions.sweep_waiters(Timestamp(0));
        self.submissions.get_waiter_count() < max_count
    }

    pub fn queue_submissions(&self, submissions: Vec<Submission>) {
        self.backend.inbox.add_waiting_bids(&submissions);
        for submission in self.backend.admission.queue_submissions(submissions) {
            self.backend.inbox.remove_waiting_bid(&submission);
            let Submission { submission_context: evicted, transaction, received_at, .. } =
                submission;
            self.report_overload(&transaction, received_at);
            self.submissions.cancel_request(&evicted);
            if let Some(connection) = self.find_connection(evicted.connection_id) {
                connection.send_refusal(evicted.request_id, Refusal::Overloaded);
            }
        }
    }

    fn report_overload(&self, refused: &Transaction, received_at: Instant) {
        for auction_id in refused.get_body().operation.iter_bid_auctions() {
            self.backend.inbox.push_refused_bid(Some(auction_id), received_at);
        }
    }

    /// Sends the proofs of awaited transactions, block by block.
    pub async fn certify_new_blocks(self: Rc<Self>) {
        let recent_blocks = &self.backend.recent_blocks;
        let (mut height, mut next_sweep_ms) = (recent_blocks.get_last_height(), Timestamp(0));
        loop {
            height = height.add_blocks(1);
            recent_blocks.wait_for_height(height).await;
            if self.submissions.get_waiter_count() == 0 {
                height = recent_blocks.get_last_height();
                continue;
            }
            let Ok(block) = self.blocks.load_entries(DiskLane::Certificates, height).await else {
                self.close_waiting_connections(height);
                // After state sync, many more are missing.
                height = recent_blocks.get_last_height();
                continue;
            };
            self.submissions.send_proofs(&block).await;
            let time_ms = block.record.header.time_ms;
            if time_ms >= next_sweep_ms {
                next_sweep_ms = time_ms.add_ms(SWEEP_INTERVAL_MS);
                self.submissions.sweep_waiters(time_ms);
            }
            // Lets the connections write before the next block adds to their output.
            yield_now().await;
        }
    }

    /// Their proofs may be in the unreadable block, so the clients must resubmit.
    fn close_waiting_connections(&self, height: Height) {
        for connection in self.connections.by_id.borrow().values() {
            if connection.awaited_count.get() > 0 {
                connection.send_closing(format!("the block at height {height} cannot be read"));
            }
        }
    }

    pub async fn handle_admission_results(
        self: Rc<Self>,
        mut admission_results: mpsc::UnboundedReceiver<(SubmissionContext, AdmissionResult)>,
    ) {
        // Tokio's budget of 128 items per poll would let the connections outpace this task.
        while let Some((submission_context, admission_result)) =
            unconstrained(admission_results.recv()).await
        {
            if !matches!(admission_result, AdmissionResult::Accepted) {
                self.submissions.cancel_request(&submission_context);
            }
            let Some(connection) = self.find_connection(submission_context.connection_id) else {
                continue;
            };
            let result = match admission_result {
                AdmissionResult::Accepted => {
                    connection.send_response(&Response::Accepted {
                        request_id: submission_context.request_id,
                    });
                    Ok(())
                }
                AdmissionResult::Refused(Refusal::RateLimited { .. })
                    if !submission_context.is_acknowledged =>
                {
                    Err(Refusal::Overloaded)
                }
                AdmissionResult::Refused(refusal @ Refusal::Expired { .. }) => {
                    let deadline = tokio::time::Instant::now() + EXPIRY_BLOCK_TIMEOUT;
                    self.queue_expired_submission(
                        &connection,
                        submission_context,
                        refusal,
                        Some(deadline),
                    )
                }
                AdmissionResult::Refused(refusal) => {
                    // Anyone can produce these, with no account and at any rate.
                    if matches!(refusal, Refusal::UnknownSender | Refusal::Unauthorized { .. }) {
                        connection.origin.add_penalty(Penalty::WastedVerification, Instant::now());
                    }
                    Err(refusal)
                }
                AdmissionResult::AlreadyCommitted { height, index } => {
                    self.queue_resubmission(&connection, submission_context, height, index)
                }
                AdmissionResult::PastExpiry(refusal) => {
                    self.queue_expired_submission(&connection, submission_context, refusal, None)
                }
            };
            if let Err(refusal) = result {
                connection.send_refusal(submission_context.request_id, refusal);
            }
        }
    }

    fn queue_resubmission(
        &self,
        connection: &Connection,
        submission_context: SubmissionContext,
        height: Height,
        index: u32,
    ) -> Result<(), Refusal> {
        let submissions = &self.submissions;
        let reservation = submissions.reserve_resubmission(connection)?;
        submissions.resubmissions.borrow_mut().entry(height).or_default().push((
            submission_context,
            index,
            reservation,
        ));
        submissions.resubmission_queued.notify_one();
        Ok(())
    }

    /// Cycles through the heights, so that requests for one block cannot starve another.
    pub async fn certify_resubmissions(self: Rc<Self>) {
        let (submissions, mut last_height) = (&self.submissions, Height(0));
        loop {
            let next_height = {
                let queued = submissions.resubmissions.borrow();
                queued
                    .range(last_height.add_blocks(1)..)
                    .chain(&*queued)
                    .next()
                    .map(|entry| *entry.0)
            };
            let Some(height) = next_height else {
                submissions.resubmission_queued.notified().await;
                continue;
            };
            last_height = height;
            let block = self.blocks.load_entries(DiskLane::Certificates, height).await;
            let source = block.as_deref().map(ProofSource::new);
            let submission_contexts =
                submissions.resubmissions.borrow_mut().remove(&height).unwrap_or_default();
            for ((submission_context, index, _), proof_count) in
                submission_contexts.into_iter().zip(1..)
            {
                if proof_count % MAX_PROOFS_PER_TURN == 0 {
                    yield_now().await;
                }
                match (self.find_connection(submission_context.connection_id), &source) {
                    (Some(connection), Ok(source)) => connection.send_proof(source, index),
                    (Some(connection), Err(_)) => {
                        connection
                            .send_refusal(submission_context.request_id, Refusal::Unavailable);
                    }
                    (None, _) => {}
                }
            }
            yield_now().await;
        }
    }
}
