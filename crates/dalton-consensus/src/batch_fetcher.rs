//! Requests for batches that a block needs and this validator lacks.

mod work_stealing;

use std::collections::BTreeMap;
use std::time::Duration;

use dalton_types::{
    BatchId, Height, MAX_VALIDATOR_COUNT, MonotonicTime, TimeVoteSet, ValidatorIndex,
};

use self::work_stealing::WorkStealingFetcher;
use crate::Message;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::timing::{FETCH_ALLOWANCE, MAX_AWAITED_ROUND_TRIP};

pub const MAX_REQUESTED_BATCH_COUNT: usize = 1024;
/// Catch-up must not fill a peer's send queue, where requests would time out and multiply.
pub const MAX_IN_FLIGHT_BYTES: u64 = 8 << 20;
/// A source with this much in flight is the last choice, so that a slow one holds up only a part.
const MAX_SOURCE_BYTES: u64 = 1 << 20;
/// Bounds the duplicate traffic of hedged requests.
const MAX_HEDGED_BYTES: u64 = 128 << 10;
/// The slowest transfer that does not time out.
const MIN_BYTES_PER_MILLISECOND: u64 = 10_000;

/// Returns how long `source` has to answer a request.
pub fn get_fetch_timeout(peers: &Peers, source: ValidatorIndex) -> Duration {
    FETCH_ALLOWANCE + 2 * peers.get_round_trip(source).min(MAX_AWAITED_ROUND_TRIP)
}

/// Returns how many peers to ask. It doubles, so `f` silent peers cost a few timeouts, not `f`.
pub fn get_fan_out(failure_count: u32) -> usize {
    1 << failure_count.min(5)
}

#[derive(Debug)]
struct Request {
    sources: Vec<ValidatorIndex>,
    /// How many of the first sources have claimed to hold the batch, and so can fail.
    holder_count: usize,
    /// A later answer is slow. Unlike `deadline`, it allows only for the first source's own share.
    expected_at: MonotonicTime,
    deadline: MonotonicTime,
    failure_count: u32,
}

/// The missing batches of one block.
pub struct MissingBatches<'a> {
    pub height: Height,
    pub time_votes: &'a TimeVoteSet,
    pub ids: Vec<BatchId>,
}

impl MissingBatches<'_> {
    /// Returns whether `source` has listed the batch, or claims to have committed the block.
    fn is_holder(&self, peers: &Peers, source: ValidatorIndex, id: &BatchId) -> bool {
        self.time_votes.has_listing(source, id)
            || peers.get_status(source).committed_height >= self.height
    }
}

#[derive(Debug, Default)]
pub struct BatchFetcher {
    requests: BTreeMap<BatchId, Request>,
    work_stealing: WorkStealingFetcher,
}

impl BatchFetcher {
    /// If `ids` are many bytes, they are requested from all holders at once. Returns whether they are.
    pub fn enable_work_stealing(&mut self, now: MonotonicTime, ids: &[BatchId]) -> bool {
        let is_enabled = self.work_stealing.add_batches(now, ids);
        self.requests.retain(|id, _| !self.work_stealing.contains_batch(id));
        is_enabled
    }

    pub fn is_requested(&self, id: &BatchId) -> bool {
        self.requests.contains_key(id) || self.work_stealing.contains_batch(id)
    }

    pub fn has_failed(&self, id: &BatchId) -> bool {
        self.requests.get(id).is_some_and(|request| request.failure_count > 0)
    }

    /// A slow answer ranks its source like one that failed, so that a Byzantine validator gains
    /// little by answering just within the timeout.
    pub fn handle_answer(
        &mut self,
        now: MonotonicTime,
        sender: ValidatorIndex,
        id: &BatchId,
        peers: &mut Peers,
    ) {
        self.work_stealing.handle_answer(now, sender, id);
        let Some(request) = self.requests.remove(id) else { return };
        if now > request.expected_at && request.sources.contains(&sender) {
            peers.record_slow_answer(sender);
        }
    }

    pub fn retain_requests(&mut self, is_missing: impl Fn(&BatchId) -> bool) {
        self.requests.retain(|id, _| is_missing(id));
        self.work_stealing.retain_batches(is_missing);
    }

    /// Returns whether enough requests are answered that it is worth sending more.
    pub fn is_half_idle(&self, now: MonotonicTime) -> bool {
        self.sum_in_flight_bytes(now) <= MAX_IN_FLIGHT_BYTES / 2
    }

    /// Requests each batch that is not in flight, in the order given, up to the byte limit.
    ///
    /// With `is_hedged`, the first `MAX_HEDGED_BYTES` go to as many sources as after one more failure,
    /// so that one source that lost or withholds a batch does not cost a timeout.
    pub fn request_batches<'a>(
        &mut self,
        now: MonotonicTime,
        blocks: impl Iterator<Item = MissingBatches<'a>>,
        leader: Option<ValidatorIndex>,
        is_hedged: bool,
        peers: &mut Peers,
        outbox: &mut Outbox,
    ) {
        let mut blocks = blocks.filter(|block| !block.ids.is_empty()).peekable();
        if blocks.peek().is_none() {
            return;
        }
        self.record_timeouts(now, peers);
        self.work_stealing.remove_expired(now);
        let ranked_sources = peers.rank_sources();
        let mut in_flight_bytes = self.sum_in_flight_bytes(now);
        let mut source_bytes = [0; MAX_VALIDATOR_COUNT];
        for (id, request) in &self.requests {
            if let Some(source) = request.sources.first() {
                source_bytes[source.to_usize()] += u64::from(id.size_bytes);
            }
        }
        let mut messages: BTreeMap<_, Vec<BatchId>> = BTreeMap::new();
        'blocks: for block in blocks {
            // An owner that did not send its batch may withhold others too, so it is asked last.
            let mut ranked_sources = ranked_sources.clone();
            ranked_sources.sort_by_cached_key(|&source| {
                peers.get_status(source).committed_height < block.height
                    && block.ids.iter().any(|id| id.owner == source)
            });
            let is_source =
                |source, id: &_| Some(source) == leader || block.is_holder(peers, source, id);
            for (source, id) in
                self.work_stealing.assign_batches(now, &block.ids, &ranked_sources, is_source)
            {
                messages.entry((block.height, source)).or_default().push(id);
            }
            for id in block.ids.iter().filter(|id| !self.work_stealing.contains_batch(id)) {
                let previous = self.requests.get(id);
                if previous.is_some_and(|request| !request.sources.is_empty()) {
                    continue;
                }
                if in_flight_bytes >= MAX_IN_FLIGHT_BYTES {
                    break 'blocks;
                }
                let failure_count = previous.map_or(0, |request| request.failure_count);
                in_flight_bytes += u64::from(id.size_bytes);
                let retry_level = failure_count
                    .saturating_add((is_hedged && in_flight_bytes <= MAX_HEDGED_BYTES).into());
                ranked_sources
                    .sort_by_key(|source| source_bytes[source.to_usize()] >= MAX_SOURCE_BYTES);
                let (mut sources, holder_count) =
                    select_sources(&ranked_sources, peers, &block, id, retry_level);
                // An honest leader holds every batch that it proposes.
                let is_further_source =
                    |leader: &_| ranked_sources.contains(leader) && !sources.contains(leader);
                sources
                    .extend(leader.filter(|leader| retry_level > 0 && is_further_source(leader)));
                let get_timeout = |&source: &_| get_fetch_timeout(peers, source);
                let timeout = sources.iter().map(get_timeout).max();
                // A distant source that has not claimed to hold the batch must not delay the retry.
                let holders = sources.iter().take(holder_count);
                let holder_timeout = holders
                    .chain(leader.iter().filter(|leader| sources.contains(leader)))
                    .map(get_timeout)
                    .max();
                let retry_timeout = holder_timeout.filter(|_| holder_count > 0).or(timeout);
                let get_arrival_time = |timeout: Option<Duration>, size_bytes| {
                    let transfer = Duration::from_millis(size_bytes / MIN_BYTES_PER_MILLISECOND);
                    now + timeout.unwrap_or_default() + transfer
                };
                let share_bytes = sources.first().map_or(0, |source| {
                    source_bytes[source.to_usize()] += u64::from(id.size_bytes);
                    source_bytes[source.to_usize()]
                });
                for &source in &sources {
                    messages.entry((block.height, source)).or_default().push(*id);
                }
                let expected_at = get_arrival_time(timeout, share_bytes);
                let deadline = get_arrival_time(retry_timeout, in_flight_bytes);
                self.requests.insert(
                    *id,
                    Request { sources, holder_count, expected_at, deadline, failure_count },
                );
            }
        }
        for ((height, source), ids) in messages {
            tracing::debug!(%height, %source, batch_count = ids.len(), "requesting batches");
            for chunk in ids.chunks(MAX_REQUESTED_BATCH_COUNT) {
                outbox.send_message(source, Message::BatchRequest { height, ids: chunk.to_vec() });
            }
        }
    }

    fn record_timeouts(&mut self, now: MonotonicTime, peers: &mut Peers) {
        let mut failed_sources = Vec::new();
        for request in self.requests.values_mut() {
            let is_source_lost = !request.sources.iter().any(|&source| peers.is_reachable(source));
            if !request.sources.is_empty() && (request.deadline <= now || is_source_lost) {
                failed_sources.extend(request.sources.drain(..).take(request.holder_count));
                request.failure_count = request.failure_count.saturating_add(1);
            }
        }
        failed_sources.sort_unstable();
        failed_sources.dedup();
        failed_sources.into_iter().for_each(|source| peers.record_fetch_failure(source));
    }

    fn sum_in_flight_bytes(&self, now: MonotonicTime) -> u64 {
        let in_flight = self
            .requests
            .iter()
            .filter(|(_, request)| !request.sources.is_empty() && request.deadline > now);
        in_flight.map(|(id, _)| u64::from(id.size_bytes)).sum()
    }
}

/// Returns whom to ask, and how many of the first claim to hold the batch.
///
/// Prefers peers that listed the batch or committed the block. After a failure any peer will do:
/// those that listed it may have lost it in a crash, while those that prepared the block have not.
fn select_sources(
    ranked_sources: &[ValidatorIndex],
    peers: &Peers,
    block: &MissingBatches<'_>,
    id: &BatchId,
    failure_count: u32,
) -> (Vec<ValidatorIndex>, usize) {
    let has_batch = |source: &ValidatorIndex| block.is_holder(peers, *source, id);
    let fan_out = get_fan_out(failure_count);
    let mut sources: Vec<_> =
        ranked_sources.iter().copied().filter(has_batch).take(fan_out).collect();
    let holder_count = sources.len();
    if failure_count > 0 || sources.is_empty() {
        sources.extend(ranked_sources.iter().filter(|source| !has_batch(source)).take(fan_out));
    }
    (sources, holder_count)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use dalton_types::testing::TestChain;
    use dalton_types::{Digest, Timestamp};

    use super::*;
    use crate::{Action, Status};

    const BYZANTINE_COUNT: u16 = 21;
    const DURATION_MS: u64 = 10_000;
    const STEP_MS: usize = 10;
    const BATCH_BYTES: u32 = 128 << 10;

    /// Returns the download rate from 63 peers, of which the nearest are Byzantine validators that
    /// answer at the time that `get_lie_time` gives. An honest peer answers after its round trip of
    /// 100 ms.
    fn measure_megabytes_per_s(get_lie_time: impl Fn(&Request) -> MonotonicTime) -> u64 {
        let mut peers = Peers::new(TestChain::new(&[1; 64], 1).context, ValidatorIndex(63));
        for index in (0..63).map(ValidatorIndex) {
            let status = Status { committed_height: Height(1), ..Status::default() };
            peers.record_status(index, status, MonotonicTime(0));
            let round_trip_ms = if index.0 < BYZANTINE_COUNT { 20 } else { 100 };
            peers.set_round_trip(index, Some(Duration::from_millis(round_trip_ms)));
        }
        let create_id = |flush_ms| BatchId {
            owner: ValidatorIndex(63),
            flush_ms: Timestamp(flush_ms),
            size_bytes: BATCH_BYTES,
            digest: Digest::ZERO,
        };
        let mut missing: BTreeSet<_> = (0..10_000).map(create_id).collect();
        let (mut fetcher, mut outbox) = (BatchFetcher::default(), Outbox::default());
        let (time_votes, mut answers, mut total_bytes) = (TimeVoteSet::pack([]), Vec::new(), 0);
        for now_ms in (0..DURATION_MS).step_by(STEP_MS) {
            let now = MonotonicTime(now_ms * 1_000_000);
            let next_step_at = now + Duration::from_millis(STEP_MS as u64);
            for (_, source, id) in answers.extract_if(.., |(at, _, _)| *at <= next_step_at) {
                fetcher.handle_answer(now, source, &id, &mut peers);
                total_bytes += u64::from(missing.remove(&id)) * u64::from(BATCH_BYTES);
            }
            // As many as the blocks within the execution depth hold at full load.
            let ids = missing.iter().take(600).copied().collect();
            let blocks = [MissingBatches { height: Height(1), time_votes: &time_votes, ids }];
            fetcher.request_batches(now, blocks.into_iter(), None, false, &mut peers, &mut outbox);
            while let Some(Action::Send { recipient, message: Message::BatchRequest { ids, .. } }) =
                outbox.pop_action()
            {
                answers.extend(ids.into_iter().map(|id| match recipient.0 < BYZANTINE_COUNT {
                    true => (get_lie_time(&fetcher.requests[&id]), recipient, id),
                    false => (next_step_at + Duration::from_millis(100), recipient, id),
                }));
            }
        }
        total_bytes / DURATION_MS / 1000
    }

    #[test]
    fn a_hedged_request_doubles_after_the_timeout_of_its_holders() {
        let mut peers = Peers::new(TestChain::new(&[1; 7], 1).context, ValidatorIndex(0));
        // Validators 1 to 4 have committed the block. Validators 5 and 6 have not.
        for (index, round_trip_ms) in [(1, 10), (2, 20), (3, 30), (4, 40), (5, 300), (6, 300)] {
            let committed_height = Height((index <= 4).into());
            let status = Status { committed_height, ..Status::default() };
            peers.record_status(ValidatorIndex(index), status, MonotonicTime(0));
            peers.set_round_trip(ValidatorIndex(index), Some(Duration::from_millis(round_trip_ms)));
        }
        let id = BatchId {
            owner: ValidatorIndex(0),
            flush_ms: Timestamp(0),
            size_bytes: 100,
            digest: Digest::ZERO,
        };
        let (mut fetcher, time_votes) = (BatchFetcher::default(), TimeVoteSet::pack([]));
        for (now_ms, expected) in [(0, &[1, 2, 5, 6][..]), (189, &[]), (190, &[1, 2, 3, 4, 5, 6])] {
            let (now, mut outbox) = (MonotonicTime(now_ms * 1_000_000), Outbox::default());
            let blocks =
                [MissingBatches { height: Height(1), time_votes: &time_votes, ids: vec![id] }];
            fetcher.request_batches(now, blocks.into_iter(), None, true, &mut peers, &mut outbox);
            let mut recipients = Vec::new();
            while let Some(Action::Send { recipient, .. }) = outbox.pop_action() {
                recipients.push(recipient.0);
            }
            assert_eq!(recipients, expected, "at {now_ms} ms");
        }
    }

    /// The full load is about 8 MB/s.
    #[test]
    fn byzantine_validators_that_answer_as_late_as_they_can_leave_several_times_the_full_load() {
        let rates = [
            measure_megabytes_per_s(|request| request.deadline),
            measure_megabytes_per_s(|request| request.expected_at),
        ];
        assert!(rates.iter().all(|&rate| rate >= 24), "{rates:?} MB/s");
    }
}
