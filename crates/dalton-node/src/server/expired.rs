//! Submissions that are past their expiry. The ledger forgets their ids, so the stored blocks are
//! searched, once for all of a connection's ids with nearby expiries.
//!
//! If only the clock has reached the expiry, a block that this validator lacks may hold the
//! transaction. The search then waits for a block that reaches the expiry.

use std::collections::HashSet;
use std::rc::Rc;
use std::time::Duration;

use dalton_client_protocol::QueryError;
use dalton_node_server::{Connection, ExpiredSubmission, ProofSource};
use dalton_storage::TransactionLookup;
use dalton_types::{Refusal, TransactionId};
use foldhash::HashMap;
use tokio::time::{Instant, timeout_at};

use super::Server;
use super::blocks::DiskLane;
use crate::admission::SubmissionContext;

/// The expiries of one search lie in one such interval, which bounds the blocks that it reads.
const EXPIRY_INTERVAL_MS: u64 = 10_000;
/// Bounds the blocks that one search loads because of equal fingerprints.
const MAX_SEARCH_ID_COUNT: usize = 1 << 14;
/// Over twice the longest block interval, and below the HTTP port's timeout for a verdict.
pub const EXPIRY_BLOCK_TIMEOUT: Duration = Duration::from_secs(5);

impl Server {
    pub(super) fn queue_expired_submission(
        self: &Rc<Self>,
        connection: &Rc<Connection>,
        SubmissionContext { request_id, transaction_id, .. }: SubmissionContext,
        refusal: Refusal,
        block_deadline: Option<Instant>,
    ) -> Result<(), Refusal> {
        let _reservation = self.submissions.reserve_resubmission(connection)?;
        let submission =
            ExpiredSubmission { request_id, transaction_id, refusal, block_deadline, _reservation };
        let mut queue = connection.expired_submissions.borrow_mut();
        if queue.is_none()
            && !connection.spawn_query(self.clone().certify_expired(connection.clone()))
        {
            return Err(Refusal::Overloaded);
        }
        queue.get_or_insert_default().push(submission);
        Ok(())
    }

    async fn certify_expired(self: Rc<Self>, connection: Rc<Connection>) {
        while let Some(mut queued) =
            connection.expired_submissions.take().filter(|queued| !queued.is_empty())
        {
            connection.expired_submissions.replace(Some(Vec::new()));
            queued.sort_unstable_by_key(ExpiredSubmission::get_expiry_ms);
            let submissions: Vec<_> = queued.iter().collect();
            for group in group_by_expiry(&submissions, EXPIRY_INTERVAL_MS) {
                self.wait_for_expiry_blocks(group).await;
                let mut undecided = self.answer_expired(&connection, group).await;
                // A missing block leaves only those undecided whose own lifetime includes it.
                if group[0].get_expiry_ms() != group[group.len() - 1].get_expiry_ms() {
                    for group in group_by_expiry(&std::mem::take(&mut undecided), 1) {
                        undecided.extend(self.answer_expired(&connection, group).await);
                    }
                }
                for submission in undecided {
                    connection.send_refusal(submission.request_id, Refusal::Unavailable);
                }
            }
        }
    }

    /// After a timeout, the search still finds a stored transaction, and leaves the others undecided.
    async fn wait_for_expiry_blocks(&self, submissions: &[&ExpiredSubmission]) {
        for submission in submissions {
            if let Some(deadline) = submission.block_deadline {
                let expiry_ms = submission.transaction_id.get_expiry_ms();
                let _ =
                    timeout_at(deadline, self.backend.recent_blocks.wait_for_time(expiry_ms)).await;
            }
        }
    }

    /// Returns the submissions for which it has sent neither a proof nor a refusal.
    async fn answer_expired<'a>(
        &self,
        connection: &Connection,
        submissions: &[&'a ExpiredSubmission],
    ) -> Vec<&'a ExpiredSubmission> {
        let mut request_counts = HashMap::default();
        for submission in submissions {
            *request_counts.entry(submission.transaction_id).or_default() += 1;
        }
        let result = self.send_stored_proofs(connection, &mut request_counts).await;
        let mut undecided = submissions.to_vec();
        undecided.retain(|submission| request_counts.contains_key(&submission.transaction_id));
        if let Ok(TransactionLookup::Absent { searched_time_ms, .. }) = result {
            for absent in
                undecided.extract_if(.., |it| it.transaction_id.is_expired_at(searched_time_ms))
            {
                connection.send_refusal(absent.request_id, absent.refusal.clone());
            }
        }
        undecided
    }

    /// Removes the ids that it finds, and returns the result for the others. Other connections get
    /// a turn after each block that it finds.
    async fn send_stored_proofs(
        &self,
        connection: &Connection,
        request_counts: &mut HashMap<TransactionId, usize>,
    ) -> Result<TransactionLookup, QueryError> {
        let mut ids: HashSet<_> = request_counts.keys().copied().collect();
        let mut started_search = None;
        loop {
            let _turn = connection.acquire_load_turn().await;
            let ids = std::mem::take(&mut ids);
            let read = self.blocks.read_disk(DiskLane::Searches, move |reader| {
                let mut search = started_search.map_or_else(|| reader.start_search(ids), Ok)?;
                Ok((search.find_next_block()?, search))
            });
            let (lookup, search) = read.await?;
            let TransactionLookup::Found { block, .. } = &lookup else { return Ok(lookup) };
            let source = ProofSource::new(block);
            for (entry, index) in block.body.entries.iter().zip(0..) {
                for _ in 0..request_counts.remove(&entry.id).unwrap_or(0) {
                    connection.send_proof(&source, index);
                }
            }
            if request_counts.is_empty() {
                return Ok(lookup);
            }
            started_search = Some(search);
        }
    }
}

/// `submissions` must be sorted by expiry.
fn group_by_expiry<'a, 'b>(
    submissions: &'a [&'b ExpiredSubmission],
    interval_ms: u64,
) -> impl Iterator<Item = &'a [&'b ExpiredSubmission]> {
    submissions
        .chunk_by(move |left, right| {
            left.get_expiry_ms() / interval_ms == right.get_expiry_ms() / interval_ms
        })
        .flat_map(|group| group.chunks(MAX_SEARCH_ID_COUNT))
}
