//! Submits a list of any length without overloading the client's own link.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Mutex;
use std::time::Duration;

use dalton_types::{
    BlockEntry, MAX_EXPIRY_MS, Timestamp, Transaction, TransactionId, get_encoded_size,
};
use foldhash::HashMap;
use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::link::lock_mutex;
use crate::outcome::create_result_filter;
use crate::protocol::compute_possession_proof;
use crate::{
    Client, Outcome, SubmitOptions, SubmitResult, TransactionState, Undetermined, UndeterminedCause,
};

const INITIAL_WINDOW_BYTES: f64 = 128_000.0;
const MIN_WINDOW_BYTES: f64 = 32_000.0;
/// Half of a validator's queue of unverified transactions.
const MAX_WINDOW_BYTES: f64 = 4_000_000.0;
/// Half of the longest proof timeout, so that a full link causes no resends.
const TARGET_LATENCY: Duration = Duration::from_secs(2);
/// Below the limit on one connection's pending queries.
const MAX_CONCURRENT_LOOKUPS: usize = 60;
/// About what one validator's statement of an expiry and its request take over HTTP.
const LOOKUP_BYTES: u64 = 300;
/// While nothing commits, lookups still find the transactions that have.
const NEW_BLOCK_TIMEOUT: Duration = Duration::from_secs(10);
const PRUNING_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// Transactions with their indexes in the caller's list.
type Queue = VecDeque<(usize, Transaction)>;

struct BulkSubmission<'a> {
    client: &'a Client,
    options: SubmitOptions,
    results: Mutex<Vec<Option<SubmitResult>>>,
}

impl Client {
    /// Returns the result of each transaction, in order. They commit separately and in any order.
    ///
    /// Bids and withdrawals leave at once, and the others as fast as outcomes arrive. Transactions
    /// whose blocks are pruned share one search of the archives. Dropping the future stops all
    /// sending, but withdraws nothing that was sent.
    pub async fn submit_all(
        &self,
        transactions: Vec<Transaction>,
        options: SubmitOptions,
    ) -> Vec<SubmitResult> {
        let ids: Vec<_> = transactions.iter().map(Transaction::get_id).collect();
        let filters = Vec::from_iter(transactions.iter().map(create_result_filter));
        let time_ms = self.guess_time();
        let (overdue, current): (Queue, Queue) = transactions
            .into_iter()
            .enumerate()
            .partition(|it| it.1.get_id().is_expired_at(time_ms));
        let submission = BulkSubmission {
            client: self,
            options: SubmitOptions { deadline: None, ..options },
            results: Mutex::new(vec![None; ids.len()]),
        };
        let submit_current = async {
            let expired = submission.send_queue(current, true).await;
            let (undecided, _) = submission.scan_expired(expired).await;
            submission.send_queue(submission.look_up_expired(undecided).await, false).await;
        };
        let submit_both =
            async { tokio::join!(submit_current, submission.decide_overdue(overdue)) };
        match options.deadline {
            Some(deadline) => timeout_at(deadline.into(), submit_both).await.unwrap_or_default(),
            None => submit_both.await,
        };
        let cause =
            UndeterminedCause::DeadlineExceeded { detail: self.0.validators.describe_failures() };
        let results = std::mem::take(&mut *lock_mutex(&submission.results));
        let complete_result = |(result, id): (Option<_>, _)| {
            result.unwrap_or_else(|| Err(Undetermined { id, cause: cause.clone() }))
        };
        let results = results.into_iter().zip(ids).map(complete_result);
        results.zip(filters).map(|(result, filter_result)| filter_result(result)).collect()
    }

    /// Makes no lookup. A wrong time costs lookups later, and changes no outcome.
    fn guess_time(&self) -> Timestamp {
        self.extrapolate_cluster_time().unwrap_or_else(crate::read_system_time_ms)
    }
}

impl BulkSubmission<'_> {
    /// Each window of outcomes scales the window by [`TARGET_LATENCY`] over their latency.
    ///
    /// With `skips_expired`, it returns the transactions that expire in the queue instead of sending them.
    async fn send_queue(&self, mut queue: Queue, skips_expired: bool) -> Queue {
        let is_bid = |transaction: &Transaction| transaction.get_body().operation.is_bid();
        queue.make_contiguous().sort_by_key(|(_, transaction)| !is_bid(transaction));
        let (mut window_bytes, mut in_flight_bytes) = (INITIAL_WINDOW_BYTES, 0.0);
        let (mut in_flight, mut expired) = (FuturesUnordered::new(), Queue::new());
        loop {
            // Each write can need a connection, so the window is refilled in large parts.
            let is_refill_due = in_flight_bytes <= window_bytes * 0.75;
            while is_refill_due
                && let Some((index, transaction)) =
                    queue.pop_front_if(|next| in_flight_bytes < window_bytes || is_bid(&next.1))
            {
                if skips_expired && transaction.get_id().is_expired_at(self.client.guess_time()) {
                    expired.push_back((index, transaction));
                    continue;
                }
                let size_bytes = transaction.get_size_bytes() as f64;
                in_flight_bytes += size_bytes;
                in_flight.push(async move {
                    let sent_at = Instant::now();
                    let result = self.client.submit_until_dropped(transaction, self.options).await;
                    lock_mutex(&self.results)[index] = Some(result);
                    (size_bytes, sent_at.elapsed())
                });
            }
            let Some((size_bytes, latency)) = in_flight.next().await else { return expired };
            in_flight_bytes -= size_bytes;
            window_bytes += size_bytes * (TARGET_LATENCY.div_duration_f64(latency) - 1.0).min(15.0);
            window_bytes = window_bytes.clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        }
    }

    /// Decides the expired transactions from the entries of their blocks, if those are smaller than
    /// a lookup of each. Returns the transactions that remain undecided, and whether the list is
    /// long and a new block has shown that validators can answer its lookups.
    async fn scan_expired(&self, mut queue: Queue) -> (Queue, bool) {
        let mut indexes = HashMap::<TransactionId, Vec<usize>>::default();
        for (index, transaction) in &queue {
            indexes.entry(transaction.get_id()).or_default().push(*index);
        }
        let Some(mut ids) = self.select_scanned_ids(indexes.keys().copied().collect()).await else {
            return (queue, false);
        };
        let report_outcome = |id, outcome: Outcome| {
            let mut results = lock_mutex(&self.results);
            indexes[&id].iter().for_each(|&index| results[index] = Some(Ok(outcome.clone())));
        };
        // The scanned blocks can be far larger than the new one.
        let max_bytes = self.estimate_lookup_bytes(ids.len()) as usize;
        if !ids.is_empty() {
            self.client
                .get_validators()
                .scan_blocks_within(max_bytes, &mut ids, report_outcome)
                .await;
        }
        let results = lock_mutex(&self.results);
        queue.retain(|&(index, _)| results[index].is_none());
        (queue, true)
    }

    /// Returns no id if lookups are smaller. A new block stands for all of the scan. Returns `None`
    /// for a short list, without such a block, or if nothing has expired at it.
    async fn select_scanned_ids(
        &self,
        mut ids: BTreeSet<TransactionId>,
    ) -> Option<BTreeSet<TransactionId>> {
        if ids.len() <= MAX_CONCURRENT_LOOKUPS {
            return None;
        }
        let fetch_block =
            async { self.client.get_block_at(self.client.get_cluster_time().await?).await };
        let block = timeout(NEW_BLOCK_TIMEOUT, fetch_block).await.ok()?.ok()?;
        let (header, context) =
            (&block.certified.header, self.client.get_validators().get_context());
        ids.retain(|id| id.is_expired_at(header.time_ms));
        let span_ms = ids.last()?.get_expiry_ms().get_ms_since(ids.first()?.get_expiry_ms());
        let block_count = (span_ms + MAX_EXPIRY_MS) / context.parameters.block_interval_ms;
        let entry_bytes = header.transaction_count as usize * size_of::<BlockEntry>();
        let scan_bytes = block_count * (get_encoded_size(&block) + entry_bytes) as u64;
        Some(if scan_bytes < self.estimate_lookup_bytes(ids.len()) { ids } else { BTreeSet::new() })
    }

    fn estimate_lookup_bytes(&self, id_count: usize) -> u64 {
        let validator_count = self.client.get_validators().get_context().validators.get_count();
        (id_count * validator_count.div_ceil(3)) as u64 * LOOKUP_BYTES
    }

    /// Returns the transactions that remain undecided. Lookups start in groups, so that over HTTP
    /// they share requests.
    async fn look_up_expired(&self, mut expired: Queue) -> Queue {
        let mut undecided = Queue::new();
        while !expired.is_empty() {
            let group = Vec::from_iter(expired.drain(..expired.len().min(MAX_CONCURRENT_LOOKUPS)));
            let lookups =
                Vec::from_iter(group.iter().map(|it| self.client.get_held_transaction(&it.1)));
            let states = join_all(lookups).await;
            for ((index, transaction), state) in group.into_iter().zip(states) {
                let outcome = match state {
                    Ok(TransactionState::Expired) => Outcome::Expired,
                    Ok(TransactionState::Committed(found)) => Outcome::Committed(found.certificate),
                    _ => {
                        undecided.push_back((index, transaction));
                        continue;
                    }
                };
                lock_mutex(&self.results)[index] = Some(Ok(outcome));
            }
        }
        undecided
    }

    /// Starts again if validators prune meanwhile, or each transaction would need a scan of its own.
    async fn decide_overdue(&self, mut overdue: Queue) {
        loop {
            let uses_lookups;
            (overdue, uses_lookups) = self.scan_expired(self.decide_pruned(overdue).await).await;
            let decide_each = async {
                let mut queue = overdue.clone();
                if uses_lookups {
                    queue = self.look_up_expired(queue).await;
                }
                self.send_queue(queue, false).await
            };
            tokio::select! {
                _ = decide_each => return,
                () = self.wait_for_pruning(&overdue) => {}
            }
            let results = lock_mutex(&self.results);
            overdue.retain(|&(index, _)| results[index].is_none());
        }
    }

    /// Returns once the first undecided transaction of `sorted_queue` is pruned.
    async fn wait_for_pruning(&self, sorted_queue: &Queue) {
        loop {
            sleep(PRUNING_CHECK_INTERVAL).await;
            let first = {
                let results = lock_mutex(&self.results);
                sorted_queue.iter().find(|it| results[it.0].is_none()).map(|it| it.1.get_id())
            };
            if self.client.get_validators().count_pruned_ids(first.as_slice()).await == Some(1) {
                return;
            }
        }
    }

    /// Returns the transactions that the validators can still decide, sorted by id.
    async fn decide_pruned(&self, mut overdue: Queue) -> Queue {
        let validators = self.client.get_validators();
        overdue.make_contiguous().sort_by_key(|(_, transaction)| transaction.get_id());
        let ids: Vec<_> = overdue.iter().map(|(_, transaction)| transaction.get_id()).collect();
        let pruned_count = loop {
            match validators.count_pruned_ids(&ids).await {
                Some(pruned_count) => break pruned_count,
                None => sleep(RETRY_DELAY).await,
            }
        };
        let mut indexes = HashMap::<TransactionId, Vec<usize>>::default();
        let mut proofs = BTreeMap::new();
        for (index, transaction) in overdue.drain(..pruned_count) {
            proofs.insert(transaction.get_id(), compute_possession_proof(&transaction));
            indexes.entry(transaction.get_id()).or_default().push(index);
        }
        let set_result = |id, result: SubmitResult| {
            let mut results = lock_mutex(&self.results);
            indexes[&id].iter().for_each(|&index| results[index] = Some(result.clone()));
        };
        let report_outcome = |id, outcome: Outcome| set_result(id, Ok(outcome));
        let mut undecided: BTreeSet<_> = indexes.keys().copied().collect();
        while pruned_count > 0 && validators.list_archive_endpoints().await.is_none() {
            sleep(RETRY_DELAY).await;
        }
        validators.fetch_archived_certificates(proofs, &mut undecided, report_outcome).await;
        while !undecided.is_empty()
            && validators.scan_blocks(&mut undecided, report_outcome).await.is_none()
        {
            sleep(RETRY_DELAY).await;
        }
        for id in undecided {
            set_result(id, Err(Undetermined { id, cause: UndeterminedCause::NotRetained }));
        }
        overdue
    }
}
