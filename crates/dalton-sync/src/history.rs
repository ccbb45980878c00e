//! Filling gaps in the block store, from the highest block down.
//!
//! A block needs a valid commit proof, because this validator will pass that proof on. It must also
//! be the parent of the stored block above it, so the keys of a retired validator set cannot forge it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use dalton_types::{
    Batch, BlockEvents, BlockRecord, CommittedBlock, Digest, Height, MonotonicTime, ValidatorIndex,
};

use crate::message::{HISTORY_RESPONSE_BYTES, get_block_bytes, get_transfer_duration};
use crate::sources::Sources;
use crate::{Host, Progress, SyncMessage, SyncRequest};

/// The limit for blocks that the validator does not need in order to run.
const BACKGROUND_BYTES_PER_SECOND: u64 = 16 << 20;
/// The slowest transfer that does not time out. It halves with each timeout inside a block, because
/// the next request starts that block again.
const MIN_BYTES_PER_SECOND: u64 = 1 << 20;
const MAX_HALVING_COUNT: u32 = 6;
/// A timeout does not stop the answer, which then shares the link with the next one and with new
/// blocks. So a background request that still advances gets at least this many halvings.
const BACKGROUND_HALVING_COUNT: u32 = 4;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// While other gaps are being filled, one that no peer could fill is requested again after this long.
const FAILURE_LIFETIME: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct HistoryFetcher {
    sources: Sources,
    request: Option<Request>,
    next_request_at: MonotonicTime,
    /// By the last height of a gap, how many requests gave no block, and when the latest ended.
    failures: BTreeMap<Height, (usize, MonotonicTime)>,
    last_stored_height: Height,
    /// The halvings of [`MIN_BYTES_PER_SECOND`] since the last answer that needed none.
    halving_count: u32,
    /// The sources whose last request timed out while a record was awaited, since the last stored block.
    late_sources: BTreeSet<ValidatorIndex>,
}

struct Request {
    source: ValidatorIndex,
    started_at: MonotonicTime,
    /// When the last valid record or batch arrived.
    advanced_at: MonotonicTime,
    is_urgent: bool,
    /// Whether the first block of the answer may be below `last_height`.
    skips_gap: bool,
    has_stored_block: bool,
    first_height: Height,
    last_height: Height,
    next_height: Height,
    /// Of the blocks whose records have been verified.
    size_bytes: u64,
    /// The record of the block at `next_height`, and its first batches.
    partial_block: Option<(BlockRecord, Vec<Arc<Batch>>)>,
}

impl Request {
    fn get_deadline(&self, halving_count: u32) -> MonotonicTime {
        let deadline = self.started_at + compute_timeout(self.size_bytes, halving_count);
        if self.is_urgent {
            return deadline;
        }
        let halving_count = halving_count.max(BACKGROUND_HALVING_COUNT);
        let partial_block = self.partial_block.as_ref();
        let next_bytes = partial_block
            .map_or(0, |(record, batches)| record.batches[batches.len()].id.size_bytes);
        let next_deadline = self.advanced_at + compute_timeout(next_bytes.into(), halving_count);
        next_deadline
            .clamp(deadline, self.started_at + compute_timeout(self.size_bytes, halving_count))
    }
}

fn compute_timeout(size_bytes: u64, halving_count: u32) -> Duration {
    REQUEST_TIMEOUT + get_transfer_duration(size_bytes, MIN_BYTES_PER_SECOND >> halving_count)
}

impl HistoryFetcher {
    /// Returns the end of the current pause between requests.
    pub fn get_deadline(&self, now: MonotonicTime) -> Option<MonotonicTime> {
        Some(self.next_request_at).filter(|&next_request_at| next_request_at > now)
    }

    /// Requests missing blocks through `top_height`.
    pub fn send_request(
        &mut self,
        now: MonotonicTime,
        top_height: Height,
        progress: &Progress,
        host: &mut impl Host,
    ) {
        if let Some(request) = &self.request
            && now >= request.get_deadline(self.halving_count)
        {
            if request.partial_block.is_some() {
                self.halving_count = MAX_HALVING_COUNT.min(self.halving_count + 1);
            } else {
                self.late_sources.insert(request.source);
            }
            self.finish_request(now);
        }
        if self.request.is_some() || now < self.next_request_at {
            return;
        }
        let peers = progress.peer_heights.iter().map(|(peer, _)| *peer);
        let Some(source) = self.sources.select_source(peers) else { return };
        // A block that no peer has must not keep lower gaps from being filled.
        let (mut gaps, first_retained) =
            (host.list_gaps(top_height), host.get_pruned_height().0 + 1);
        gaps.retain(|gap| gap.end > first_retained);
        self.failures
            .retain(|height, _| gaps.binary_search_by_key(&(height.0 + 1), |gap| gap.end).is_ok());
        let count_rounds = |last_height| {
            self.failures.get(&last_height).map_or(0, |it| it.0) / progress.peer_heights.len()
        };
        let rounds = gaps.iter().map(|gap| (count_rounds(Height(gap.end - 1)), gap));
        // Among gaps at which every peer has failed, the lowest is where the download has got to.
        let untried = rounds.clone().rfind(|(count, _)| *count == 0);
        let Some((round_count, gap)) = untried.or_else(|| rounds.min_by_key(|(count, _)| *count))
        else {
            return;
        };
        // A new gap must not need many rounds of failures before the older ones get another.
        for (failure_count, _) in self.failures.values_mut() {
            *failure_count = (*failure_count).min((round_count + 1) * progress.peer_heights.len());
        }

        let (first_height, last_height) =
            (Height(gap.start.max(first_retained)), Height(gap.end - 1));
        let configuration_number = host.get_configurations().get_latest().configuration_number;
        // Only once every peer has failed at every gap, so that a liar cannot divert the download.
        let skips_gap = round_count > 0;
        let request =
            SyncRequest::History { configuration_number, first_height, last_height, skips_gap };
        host.send_message(source, SyncMessage::Request(request));
        self.request = Some(Request {
            source,
            started_at: now,
            advanced_at: now,
            is_urgent: top_height > progress.committed_height,
            skips_gap,
            has_stored_block: false,
            first_height,
            last_height,
            next_height: last_height,
            size_bytes: 0,
            partial_block: None,
        });
    }

    pub fn handle_record(
        &mut self,
        now: MonotonicTime,
        sender: ValidatorIndex,
        record: BlockRecord,
        host: &mut impl Host,
    ) {
        let height = record.header.height;
        // A large record can take longer than any request, so its late answer replaces a silent one.
        if let Some(request) = self.request.as_mut()
            && (request.size_bytes, request.next_height) == (0, height)
            && self.late_sources.remove(&sender)
            && request.source != sender
        {
            self.sources.record_result(request.source, request.started_at, now, false);
            (request.source, request.started_at) = (sender, now);
        }
        let Some(request) = self.request.as_mut().filter(|request| {
            request.source == sender
                && request.partial_block.is_none()
                && request.size_bytes < HISTORY_RESPONSE_BYTES
                && (request.first_height..=request.next_height).contains(&height)
                && (height == request.next_height
                    || (request.skips_gap && !request.has_stored_block))
        }) else {
            return;
        };
        if !is_authentic(&record, host) {
            tracing::debug!(%sender, %height, "an invalid history record");
            return self.finish_request(now);
        }
        request.size_bytes += get_block_bytes(&record);
        (request.next_height, request.advanced_at) = (height, now);
        request.partial_block = Some((record, Vec::new()));
        self.store_complete_block(now, host);
    }

    pub fn handle_batch(
        &mut self,
        now: MonotonicTime,
        sender: ValidatorIndex,
        batch: Arc<Batch>,
        host: &mut impl Host,
    ) {
        if let Some(request) = self.request.as_mut().filter(|request| request.source == sender)
            && let Some((record, batches)) = &mut request.partial_block
            && record.batches[batches.len()].id == batch.id
        {
            if !batch.matches_id() {
                return self.finish_request(now);
            }
            batches.push(batch);
            request.advanced_at = now;
            self.store_complete_block(now, host);
        }
    }

    pub fn handle_end(&mut self, now: MonotonicTime, sender: ValidatorIndex, last_height: Height) {
        let is_answer =
            |request: &Request| (request.source, request.last_height) == (sender, last_height);
        if self.request.as_ref().is_some_and(is_answer) {
            self.finish_request(now);
        }
    }

    fn store_complete_block(&mut self, now: MonotonicTime, host: &mut impl Host) {
        let Some(request) = &mut self.request else { return };
        let Some((record, batches)) = request
            .partial_block
            .take_if(|(record, batches)| batches.len() == record.batches.len())
        else {
            return;
        };
        let (height, chain_id) =
            (record.header.height, host.get_configurations().get_latest().chain_id);
        let Some(block) = CommittedBlock::assemble(chain_id, record, batches) else {
            return self.finish_request(now);
        };
        host.store_block(Arc::new(block));
        request.next_height = height.subtract_blocks(1);
        request.has_stored_block = true;
        self.late_sources.clear();

        // Damage rarely stops at a block's boundary, and reading the neighbours reveals it.
        let previous_height = std::mem::replace(&mut self.last_stored_height, height);
        for neighbour in [height.subtract_blocks(1), height.add_blocks(1)] {
            if neighbour != previous_height {
                host.read_batches(neighbour);
            }
        }
    }

    fn finish_request(&mut self, now: MonotonicTime) {
        let Some(request) = self.request.take() else { return };
        let is_success = request.has_stored_block;
        self.sources.record_result(request.source, request.started_at, now, is_success);
        if is_success && now < request.started_at + compute_timeout(request.size_bytes, 0) {
            self.halving_count = 0;
        }
        if is_success {
            // A restore waits for the highest gap, so that one is requested again at once.
            self.failures.retain(|_, (_, at)| !request.is_urgent && now < *at + FAILURE_LIFETIME);
        } else {
            let failure = self.failures.entry(request.last_height).or_default();
            *failure = (failure.0.saturating_add(1), now);
        }
        self.next_request_at = match (is_success, request.is_urgent) {
            (false, _) => now + RETRY_INTERVAL,
            (true, true) => now,
            (true, false) => {
                request.started_at
                    + get_transfer_duration(request.size_bytes, BACKGROUND_BYTES_PER_SECOND)
            }
        };
    }
}

/// Authenticates the header, the events and the batch list, which bounds what is buffered for the block.
fn is_authentic(record: &BlockRecord, host: &impl Host) -> bool {
    let (header, configurations) = (&record.header, host.get_configurations());
    let child = host.read_record(header.height.add_blocks(1));
    let may_be_discarded =
        || configurations.get_proofs().iter().any(|end| end.may_discard_height(header.height));
    child.map_or_else(|| !may_be_discarded(), |child| child.header.parent_hash == header.get_hash())
        && Digest::hash_value(&record.batches) == header.batches_hash
        && BlockEvents::matches_header(record.events.as_deref(), header)
        && configurations
            .find_header_context(header)
            .is_ok_and(|context| record.proof.verify(context, header).is_ok())
}
