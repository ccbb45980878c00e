use std::collections::{BTreeSet, VecDeque};

use dalton_types::replica::Outbox;
use dalton_types::replica::Status;
use dalton_types::testing::TestChain;
use dalton_types::{Digest, Timestamp};

use super::*;
use crate::Action;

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
    let (mut fetcher, mut outbox) = (BatchFetcher::default(), Outbox::<Message>::default());
    let (time_votes, mut answers, mut total_bytes) = (TimeVoteSet::pack([]), Vec::new(), 0);
    for now_ms in (0..DURATION_MS).step_by(STEP_MS) {
        let now = MonotonicTime(now_ms * 1_000_000);
        let next_step_at = now + Duration::from_millis(STEP_MS as u64);
        for (_, source, id) in answers.extract_if(.., |(at, _, _)| *at <= next_step_at) {
            fetcher.record_arrival(now, source, id, &peers);
            fetcher.handle_answer(now, source, &id, &mut peers);
            total_bytes += u64::from(missing.remove(&id)) * u64::from(BATCH_BYTES);
        }
        // As many as the blocks within the execution depth hold at full load.
        let ids = missing.iter().take(600).copied().collect();
        let blocks = [MissingBatches { height: Height(1), time_votes: &time_votes, ids }];
        fetcher.request_batches(
            now,
            blocks.into_iter(),
            None,
            FetchMode::Normal,
            &mut peers,
            &mut outbox,
        );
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
        let (now, mut outbox) = (MonotonicTime(now_ms * 1_000_000), Outbox::<Message>::default());
        let blocks = [MissingBatches { height: Height(1), time_votes: &time_votes, ids: vec![id] }];
        fetcher.request_batches(
            now,
            blocks.into_iter(),
            None,
            FetchMode::Hedged,
            &mut peers,
            &mut outbox,
        );
        let mut recipients = Vec::new();
        while let Some(Action::Send { recipient, .. }) = outbox.pop_action() {
            recipients.push(recipient.0);
        }
        assert_eq!(recipients, expected, "at {now_ms} ms");
    }
}

#[test]
fn a_prefetch_does_not_keep_a_batch_from_being_requested_at_its_height() {
    let mut peers = Peers::new(TestChain::new(&[1; 4], 1).context, ValidatorIndex(0));
    let status = Status { committed_height: Height(200), ..Status::default() };
    peers.record_status(ValidatorIndex(1), status, MonotonicTime(0));
    let id = BatchId {
        owner: ValidatorIndex(2),
        flush_ms: Timestamp(0),
        size_bytes: 100,
        digest: Digest::ZERO,
    };
    let (mut fetcher, mut outbox) = (BatchFetcher::default(), Outbox::<Message>::default());
    for now in (0..40).map(|tick| MonotonicTime(0) + TICK_INTERVAL * tick) {
        for height in [104, 41].map(Height) {
            let blocks =
                [MissingBatches { height, time_votes: &TimeVoteSet::pack([]), ids: vec![id] }];
            fetcher.request_batches(
                now,
                blocks.into_iter(),
                None,
                FetchMode::Normal,
                &mut peers,
                &mut outbox,
            );
        }
    }
    let mut heights = Vec::new();
    while let Some(Action::Send { message: Message::BatchRequest { height, .. }, .. }) =
        outbox.pop_action()
    {
        heights.push(height.0);
    }
    heights.dedup();
    assert_eq!(heights, [104, 41]);
}

/// The full load is about 8 MB/s.
#[test]
fn byzantine_validators_that_answer_as_late_as_they_can_leave_several_times_the_full_load() {
    let rates = [
        measure_megabytes_per_s(|request| request.deadline),
        measure_megabytes_per_s(|request| request.get_final_deadline()),
    ];
    assert!(rates.iter().all(|&rate| rate >= 24), "{rates:?} MB/s");
}

/// Fetches 200 batches from three sources behind one link of `bytes_per_ms`. Returns the duration,
/// the number of requested batches, and the longest wait on the link in the second half.
fn fetch_over_slow_link(bytes_per_ms: u64) -> (u64, u64, u64) {
    const SIZE_BYTES: u32 = 25_000;
    let mut peers = Peers::new(TestChain::new(&[1; 4], 1).context, ValidatorIndex(3));
    for index in (0..3).map(ValidatorIndex) {
        let status = Status { committed_height: Height(2), ..Status::default() };
        peers.record_status(index, status, MonotonicTime(0));
        peers.set_round_trip(index, Some(Duration::from_millis(100)));
    }
    let create_id = |flush_ms| BatchId {
        owner: ValidatorIndex(3),
        flush_ms: Timestamp(flush_ms),
        size_bytes: SIZE_BYTES,
        digest: Digest::ZERO,
    };
    let mut missing: Vec<_> = (0..200).map(create_id).collect();
    let (mut fetcher, mut outbox) = (BatchFetcher::default(), Outbox::<Message>::default());
    let (time_votes, mut link) = (TimeVoteSet::pack([]), VecDeque::new());
    let (mut request_count, mut max_wait_ms, mut free_ms) = (0, 0, 0);
    for now_ms in 0.. {
        let now = MonotonicTime(now_ms * 1_000_000);
        while let Some((_, source, id)) = link.pop_front_if(|(due_ms, _, _)| *due_ms <= now_ms) {
            fetcher.record_arrival(now, source, id, &peers);
            fetcher.handle_answer(now, source, &id, &mut peers);
            missing.retain(|other| *other != id);
        }
        if missing.is_empty() {
            return (now_ms, request_count, max_wait_ms);
        }
        let create_block =
            |&id| MissingBatches { height: Height(1), time_votes: &time_votes, ids: vec![id] };
        if now_ms % 50 == 0 || fetcher.begin_refill(now) {
            fetcher.request_batches(
                now,
                missing.iter().map(create_block),
                None,
                FetchMode::Normal,
                &mut peers,
                &mut outbox,
            );
        }
        let mut requests = Vec::new();
        while let Some(Action::Send { recipient, message: Message::BatchRequest { ids, .. } }) =
            outbox.pop_action()
        {
            requests.extend(ids.into_iter().map(|id| (id, recipient)));
        }
        requests.sort_unstable();
        for (id, source) in requests {
            free_ms = (now_ms + 100).max(free_ms) + u64::from(SIZE_BYTES) / bytes_per_ms;
            link.push_back((free_ms, source, id));
            request_count += 1;
            if missing.len() <= 100 {
                max_wait_ms = max_wait_ms.max(free_ms - now_ms - 100);
            }
        }
    }
    unreachable!("the range of times is unbounded")
}

#[test]
fn a_slow_link_is_kept_busy_with_a_short_queue_and_without_a_repeated_request() {
    for bytes_per_ms in [500, 1000, 5000] {
        let (duration_ms, request_count, max_wait_ms) = fetch_over_slow_link(bytes_per_ms);
        let transfer_ms = 200 * 25_000 / bytes_per_ms;
        assert_eq!(request_count, 200, "at {bytes_per_ms} bytes/ms");
        assert!(
            duration_ms <= transfer_ms * 11 / 10 + 100,
            "{duration_ms} ms at {bytes_per_ms} bytes/ms"
        );
        assert!(max_wait_ms <= 400, "a wait of {max_wait_ms} ms at {bytes_per_ms} bytes/ms");
    }
}

#[test]
fn retries_to_sources_that_answer_nothing_stay_within_the_byte_limit() {
    let mut peers = Peers::new(TestChain::new(&[1; 64], 1).context, ValidatorIndex(63));
    for index in (0..63).map(ValidatorIndex) {
        let status = Status { committed_height: Height(1), ..Status::default() };
        peers.record_status(index, status, MonotonicTime(0));
        peers.set_round_trip(index, Some(Duration::from_millis(20)));
    }
    let create_id = |flush_ms| BatchId {
        owner: ValidatorIndex(63),
        flush_ms: Timestamp(flush_ms),
        size_bytes: BATCH_BYTES,
        digest: Digest::ZERO,
    };
    let (mut fetcher, mut outbox) = (BatchFetcher::default(), Outbox::<Message>::default());
    let (time_votes, mut requested_bytes) = (TimeVoteSet::pack([]), 0);
    for now_ms in (0..DURATION_MS).step_by(50) {
        let (now, ids) = (MonotonicTime(now_ms * 1_000_000), (0..8).map(create_id).collect());
        let blocks = [MissingBatches { height: Height(1), time_votes: &time_votes, ids }];
        fetcher.request_batches(
            now,
            blocks.into_iter(),
            None,
            FetchMode::Hedged,
            &mut peers,
            &mut outbox,
        );
        while let Some(Action::Send { message: Message::BatchRequest { ids, .. }, .. }) =
            outbox.pop_action()
        {
            requested_bytes += ids.len() as u32 * BATCH_BYTES;
        }
    }
    assert!((10 << 20..=21 << 20).contains(&requested_bytes), "{requested_bytes} bytes in 10 s");
}

/// Validator 3 fetches the batches of one block from three peers at a round trip of 10 ms.
struct Fixture {
    peers: Peers,
    fetcher: BatchFetcher,
    mode: FetchMode,
}

impl Fixture {
    fn new() -> Self {
        let mut peers = Peers::new(TestChain::new(&[1; 4], 1).context, ValidatorIndex(3));
        for index in (0..3).map(ValidatorIndex) {
            let status = Status { committed_height: Height(1), ..Status::default() };
            peers.record_status(index, status, MonotonicTime(0));
            peers.set_round_trip(index, Some(Duration::from_millis(10)));
        }
        Self { peers, fetcher: BatchFetcher::default(), mode: FetchMode::Normal }
    }

    fn with_minimal_windows() -> Self {
        let mut fixture = Self::new();
        for source in (0..3).map(ValidatorIndex) {
            let window = fixture.fetcher.windows.entry(source).or_default();
            (0..10).for_each(|_| window.record_timeout());
        }
        fixture
    }

    /// Returns the requests that are sent at `now_ms` if `ids` are missing.
    fn request_batches(&mut self, now_ms: u64, ids: &[BatchId]) -> Vec<(ValidatorIndex, BatchId)> {
        self.request_blocks(now_ms, [ids].into_iter())
    }

    /// As [`Self::request_batches`], with the missing ids of several blocks.
    fn request_blocks<'a>(
        &mut self,
        now_ms: u64,
        blocks: impl Iterator<Item = &'a [BatchId]>,
    ) -> Vec<(ValidatorIndex, BatchId)> {
        let (time_votes, mut outbox) = (&TimeVoteSet::pack([]), Outbox::<Message>::default());
        self.fetcher.request_batches(
            MonotonicTime(now_ms * 1_000_000),
            blocks.map(|ids| MissingBatches { height: Height(1), time_votes, ids: ids.to_vec() }),
            None,
            self.mode,
            &mut self.peers,
            &mut outbox,
        );
        let mut requests = Vec::new();
        while let Some(Action::Send { recipient, message: Message::BatchRequest { ids, .. } }) =
            outbox.pop_action()
        {
            requests.extend(ids.into_iter().map(|id| (recipient, id)));
        }
        requests
    }
}

fn create_batch_id(flush_ms: u64, size_bytes: u32) -> BatchId {
    BatchId {
        owner: ValidatorIndex(3),
        flush_ms: Timestamp(flush_ms),
        size_bytes,
        digest: Digest::ZERO,
    }
}

#[test]
fn a_silent_source_is_replaced_within_700_ms_for_any_window_and_batch_size() {
    for size_bytes in [100, 100_000, 1 << 20, 4 << 20] {
        let (mut fixture, ids) =
            (Fixture::with_minimal_windows(), [create_batch_id(0, size_bytes)]);
        let (silent_source, _) = fixture.request_batches(0, &ids)[0];
        let retries = fixture.request_batches(700, &ids);
        assert!(retries.iter().any(|(source, _)| *source != silent_source), "{size_bytes} bytes");
    }
}

#[test]
fn the_timeout_grows_until_a_large_batch_can_arrive_over_a_slow_link() {
    let (mut fixture, ids) = (Fixture::with_minimal_windows(), [create_batch_id(0, 4 << 20)]);
    let count_requests = |now_ms| fixture.request_batches(now_ms, &ids).len();
    assert_eq!((0..16_000).step_by(50).map(count_requests).sum::<usize>(), 6);
}

#[test]
fn a_shrunken_window_is_restored_once_nothing_is_missing() {
    let (mut fixture, ids) = (Fixture::with_minimal_windows(), [create_batch_id(0, 20_000)]);
    fixture.request_batches(0, &[]);
    assert_eq!(fixture.request_batches(0, &ids).len(), 1);
    assert_eq!(fixture.request_batches(200, &ids).len(), 2);
}

#[test]
fn a_request_of_an_ended_session_is_repeated_at_once() {
    let (mut fixture, ids) = (Fixture::new(), [create_batch_id(0, 4 << 20)]);
    let (source, _) = fixture.request_batches(0, &ids)[0];
    fixture.fetcher.handle_peer_connected(source);
    assert_eq!(fixture.request_batches(1, &ids).len(), 1);
}

/// One source gets a request for 50 batches, and answers one every 100 ms from `first_answered_index`
/// on. Returns when a request is first repeated.
fn measure_retry_ms(first_answered_index: usize, mode: FetchMode) -> Option<u64> {
    let mut fixture = Fixture::new();
    (1..3).for_each(|peer| fixture.peers.record_disconnection(ValidatorIndex(peer)));
    let mut ids: Vec<_> = (0..50).map(|flush_ms| create_batch_id(flush_ms, 10_000)).collect();
    ids[0].size_bytes = 500_000;
    fixture.request_batches(0, &ids);
    fixture.mode = mode;
    (100..4000).step_by(100).find(|&now_ms| {
        let (now, id) = (MonotonicTime(now_ms * 1_000_000), ids.remove(first_answered_index));
        fixture.fetcher.handle_answer(now, ValidatorIndex(0), &id, &mut fixture.peers);
        !fixture.request_batches(now_ms, &ids).is_empty()
    })
}

#[test]
fn a_source_that_answers_slowly_gains_at_most_one_second() {
    assert_eq!(measure_retry_ms(0, FetchMode::Hedged), Some(1700));
}

#[test]
fn a_skipped_request_gets_no_transfer_time_while_commits_are_paused() {
    assert_eq!(measure_retry_ms(1, FetchMode::Hedged), Some(200));
    assert_eq!(measure_retry_ms(1, FetchMode::Normal), Some(1700));
}

#[test]
fn a_source_has_longer_only_while_no_commit_waits_for_the_batch() {
    for (halt_ms, expected_ms) in [(0, 700), (1500, 1500), (9000, 2200)] {
        let (mut fixture, ids) = (Fixture::with_minimal_windows(), [create_batch_id(0, 1 << 20)]);
        fixture.request_batches(0, &ids);
        let retry_ms = (50..9000).step_by(50).find(|&now_ms| {
            fixture.fetcher.is_background = now_ms < halt_ms;
            !fixture.request_batches(now_ms, &ids).is_empty()
        });
        assert_eq!(retry_ms, Some(expected_ms));
    }
}

#[test]
fn a_request_for_a_new_proposal_keeps_its_timeout_when_the_peers_commit_the_block() {
    for (first_live_height, expected_ms) in
        [(Some(1), [170, 340]), (Some(2), [1170, 2340]), (None, [1170, 2340])]
    {
        let (mut fixture, ids) = (Fixture::new(), [create_batch_id(0, 100)]);
        fixture.fetcher.first_live_height = first_live_height.map(Height);
        fixture.request_batches(0, &ids);
        fixture.fetcher.first_live_height = Some(Height(2));
        fixture.fetcher.set_background(true);
        let retries_ms =
            (1..3000).filter(|&now_ms| !fixture.request_batches(now_ms, &ids).is_empty());
        assert_eq!(retries_ms.take(2).collect::<Vec<_>>(), expected_ms, "{first_live_height:?}");
    }
}

/// Returns how long 24 blocks of one batch take over two links of `bytes_per_ms`, as a multiple of
/// their transfer time. The batches alternate between `sizes_bytes`.
fn measure_fetch_overhead(bytes_per_ms: u64, sizes_bytes: [u32; 2]) -> f64 {
    let mut fixture = Fixture { mode: FetchMode::Hedged, ..Fixture::new() };
    fixture.peers.record_disconnection(ValidatorIndex(2));
    let mut ids: Vec<_> =
        (0..24).map(|index| create_batch_id(index, sizes_bytes[index as usize % 2])).collect();
    let get_transfer_ms = |id: &BatchId| u64::from(id.size_bytes) / bytes_per_ms;
    let transfer_ms = ids.iter().map(get_transfer_ms).sum::<u64>() / 2;
    let (mut now_ms, mut busy_until_ms, mut answers) = (0, [0; 2], Vec::new());
    while !ids.is_empty() && now_ms < 10 * transfer_ms {
        for (source, id) in fixture.request_blocks(now_ms, ids.chunks(1)) {
            let arrival_ms = &mut busy_until_ms[source.to_usize()];
            *arrival_ms = (now_ms + 10).max(*arrival_ms) + get_transfer_ms(&id);
            answers.push((*arrival_ms, source, id));
        }
        now_ms += STEP_MS as u64;
        let now = MonotonicTime(now_ms * 1_000_000);
        for (_, source, id) in answers.extract_if(.., |(arrival_ms, ..)| *arrival_ms <= now_ms) {
            fixture.fetcher.record_arrival(now, source, id, &fixture.peers);
            fixture.fetcher.handle_answer(now, source, &id, &mut fixture.peers);
            ids.retain(|missing_id| *missing_id != id);
        }
    }
    now_ms as f64 / transfer_ms as f64
}

#[test]
fn large_batches_on_slow_links_are_fetched_with_few_duplicates() {
    // The slowest link gets the most duplicates before its first answer provides a measurement.
    for (bytes_per_ms, max_overhead) in [(1000, 1.5), (500, 1.5), (300, 1.5), (150, 2.5)] {
        for sizes_bytes in [[1_000_000; 2], [1_000_000, 300_000]] {
            let overhead = measure_fetch_overhead(bytes_per_ms, sizes_bytes);
            assert!(overhead < max_overhead, "overhead={overhead} at bytes_per_ms={bytes_per_ms}");
        }
    }
}

#[test]
fn only_slow_answers_of_all_measured_sources_in_this_fetch_delay_a_retry() {
    for (arrivals_ms, is_same_fetch, expected_timeout_ms) in [
        (&[2000, 2000][..], true, 4150),
        (&[2000, 2000], false, 700),
        (&[2000], true, 700),
        (&[100, 2000, 2000], true, 700),
    ] {
        let mut fixture = Fixture::new();
        let [measured_id, id] = [0, 1].map(|flush_ms| create_batch_id(flush_ms, 1 << 20));
        for (source, arrival_ms) in (0..).map(ValidatorIndex).zip(arrivals_ms) {
            fixture.fetcher.transfer_times.record_request(MonotonicTime(0), measured_id, source);
            let now = MonotonicTime(arrival_ms * 1_000_000);
            fixture.fetcher.record_arrival(now, source, measured_id, &fixture.peers);
        }
        if !is_same_fetch {
            fixture.request_batches(2000, &[]);
        }
        fixture.request_batches(2000, &[id]);
        let timeout_ms = (50..9000)
            .step_by(50)
            .find(|delay_ms| !fixture.request_batches(2000 + delay_ms, &[id]).is_empty());
        assert_eq!(timeout_ms, Some(expected_timeout_ms), "arrivals_ms={arrivals_ms:?}");
    }
}

#[test]
fn one_quick_answer_does_not_shorten_the_timeouts_after_its_source_has_timed_out() {
    let mut fixture = Fixture::new();
    let [measured_id, id] = [0, 1].map(|flush_ms| create_batch_id(flush_ms, 1 << 20));
    for (source, arrival_ms) in (0..).map(ValidatorIndex).zip([100, 2000, 2000]) {
        fixture.fetcher.transfer_times.record_request(MonotonicTime(0), measured_id, source);
        let now = MonotonicTime(arrival_ms * 1_000_000);
        fixture.fetcher.record_arrival(now, source, measured_id, &fixture.peers);
    }
    let is_requested = |delay_ms: &u64| !fixture.request_batches(2000 + delay_ms, &[id]).is_empty();
    let request_times_ms: Vec<_> = (0..5000).step_by(50).filter(is_requested).collect();
    assert_eq!(request_times_ms, [0, 700, 4850]);
}
