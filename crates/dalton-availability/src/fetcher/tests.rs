use dalton_types::Timestamp;

use super::*;
use crate::testing::Harness;

const STEP_MS: u64 = 10;

/// Validator 0 fetches from peers that all claim to hold every batch.
struct Fixture {
    harness: Harness,
    fetcher: Fetcher,
    holder_count: u16,
    is_live: bool,
    is_withheld: bool,
    are_commits_paused: bool,
}

impl Fixture {
    fn new(validator_count: u16, get_round_trip_ms: impl Fn(u16) -> u64) -> Self {
        let mut harness = Harness::new(validator_count);
        for peer in 1..validator_count {
            let round_trip = Duration::from_millis(get_round_trip_ms(peer));
            harness.env.peers.set_round_trip(ValidatorIndex(peer), Some(round_trip));
        }
        Self {
            harness,
            fetcher: Fetcher::default(),
            holder_count: validator_count,
            is_live: false,
            is_withheld: false,
            are_commits_paused: false,
        }
    }

    /// Returns the requests at `now_ms` if each block lacks `block_size` of `ids`.
    fn request_blocks(
        &mut self,
        now_ms: u64,
        ids: &[BatchId],
        block_size: usize,
    ) -> Vec<(u16, BatchId)> {
        self.harness.set_time(now_ms);
        let env = &mut self.harness.env;
        if !self.are_commits_paused {
            env.recovery.handle_commit(env.now.monotonic);
        }
        let (mut round, mut requests) = (self.fetcher.begin_round(env), Vec::new());
        for (index, &id) in ids.iter().enumerate() {
            let priority =
                if index < block_size { FetchPriority::Commit } else { FetchPriority::CatchUp };
            let demand = Demand {
                priority,
                is_live: self.is_live,
                is_withheld: self.is_withheld,
                ..create_demand(id, (1 + index / block_size) as u64)
            };
            let sources = round
                .assign_item(demand, |it| (it.0 <= self.holder_count).then_some(Claim::Holder));
            requests.extend(sources.iter_indexes().map(|source| (source.0, id)));
        }
        requests
    }

    fn list_asked_sources(&mut self, now_ms: u64, ids: &[BatchId]) -> Vec<u16> {
        self.request_blocks(now_ms, ids, usize::MAX).into_iter().map(|(source, _)| source).collect()
    }

    fn answer_request(&mut self, now_ms: u64, source: u16, id: BatchId) {
        self.harness.set_time(now_ms);
        self.fetcher.record_answer(
            &mut self.harness.env,
            ValidatorIndex(source),
            FetchItem::Batch(id),
        );
    }

    fn list_request_times(&mut self, period_ms: std::ops::Range<u64>, id: BatchId) -> Vec<u64> {
        period_ms
            .step_by(STEP_MS as usize)
            .filter(|&now_ms| !self.list_asked_sources(now_ms, &[id]).is_empty())
            .collect()
    }

    /// Returns how long `ids` take. `get_arrival_ms` takes a request's time, source and batch.
    fn measure_fetch_ms(
        &mut self,
        mut ids: Vec<BatchId>,
        block_size: usize,
        mut get_arrival_ms: impl FnMut(u64, u16, BatchId) -> u64,
    ) -> u64 {
        let (mut now_ms, mut answers) = (0, Vec::new());
        while !ids.is_empty() && now_ms < 1_000_000 {
            for (source, id) in self.request_blocks(now_ms, &ids, block_size) {
                answers.push((get_arrival_ms(now_ms, source, id), source, id));
            }
            now_ms += STEP_MS;
            for (_, source, id) in answers.extract_if(.., |(arrival_ms, ..)| *arrival_ms <= now_ms)
            {
                self.answer_request(now_ms, source, id);
                ids.retain(|missing_id| *missing_id != id);
            }
        }
        now_ms
    }
}

fn create_id(flush_ms: u64, size_bytes: u32) -> BatchId {
    BatchId {
        owner: ValidatorIndex(0),
        flush_ms: Timestamp(flush_ms),
        size_bytes,
        digest: Digest::ZERO,
    }
}

fn create_ids(count: u64, size_bytes: u32) -> Vec<BatchId> {
    (0..count).map(|index| create_id(index, size_bytes)).collect()
}

fn create_demand(id: BatchId, height: u64) -> Demand {
    Demand {
        item: FetchItem::Batch(id),
        size_bytes: id.size_bytes.into(),
        priority: FetchPriority::Commit,
        height: Height(height),
        is_live: true,
        is_withheld: false,
    }
}

#[test]
fn a_hedged_request_doubles_after_the_timeout_of_its_holders() {
    let Fixture { mut harness, mut fetcher, .. } =
        Fixture::new(7, |peer| if peer <= 4 { 10 * u64::from(peer) } else { 300 });
    for (now_ms, expected) in [(2000, &[1, 2, 5, 6][..]), (2199, &[]), (2201, &[1, 2, 3, 4])] {
        harness.set_time(now_ms);
        let find_claim = |source: ValidatorIndex| {
            Some(if source.0 <= 4 { Claim::Holder } else { Claim::Unknown })
        };
        let sources = fetcher
            .begin_round(&mut harness.env)
            .assign_item(create_demand(create_id(0, 8 << 10), 1), find_claim);
        assert_eq!(
            Vec::from_iter(sources.iter_indexes().map(|it| it.0)),
            expected,
            "at {now_ms} ms"
        );
    }
}

#[test]
fn f_silent_holders_cost_small_batches_at_most_one_timeout() {
    for (are_commits_paused, max_ms) in [(true, 100), (false, 400)] {
        let mut fixture = Fixture::new(64, |peer| if peer <= 21 { 20 } else { 100 });
        (fixture.is_live, fixture.are_commits_paused) = (true, are_commits_paused);
        let (ids, mut now_ms) = (create_ids(10, 250), 1000);
        while !fixture.list_asked_sources(now_ms, &ids).iter().any(|&source| source > 21) {
            now_ms += STEP_MS;
        }
        let fetch_ms = now_ms - 1000 + 100;
        assert!(fetch_ms <= max_ms, "fetch_ms is {fetch_ms}, which exceeds {max_ms}");
    }
}

#[test]
fn a_prefetch_does_not_keep_a_batch_from_being_requested_at_its_height() {
    let (mut harness, mut fetcher, mut heights) = (Harness::new(4), Fetcher::default(), Vec::new());
    for now_ms in (0..2000).step_by(50) {
        harness.set_time(now_ms);
        heights.extend([104, 41].into_iter().filter(|&height| {
            let demand = create_demand(create_id(0, 100), height);
            !fetcher
                .begin_round(&mut harness.env)
                .assign_item(demand, |_| Some(Claim::Holder))
                .is_empty()
        }));
    }
    heights.dedup();
    assert_eq!(heights, [104, 41]);
}

/// The full load is about 8 MB/s.
#[test]
fn near_byzantine_validators_that_answer_late_leave_several_times_the_full_load() {
    let rates = [190, 400, 680, 1200, 1700, 1_000_000].map(|delay_ms| {
        let mut fixture = Fixture::new(64, |peer| if peer <= 21 { 20 } else { 100 });
        let get_arrival_ms = |now_ms, source, _| now_ms + if source <= 21 { delay_ms } else { 100 };
        600 * (128 << 10)
            / fixture.measure_fetch_ms(create_ids(600, 128 << 10), 10, get_arrival_ms)
            / 1000
    });
    assert!(rates.iter().all(|&rate| rate >= 24), "{rates:?} MB/s");
}

/// Of 22 claimed holders of 18 MB one serves all, and each other only its first `served_count` requests.
#[test]
fn holders_that_serve_little_or_nothing_cost_a_few_round_trips() {
    let durations_ms = [0, 1, 10, 50, 80].map(|served_count| {
        let (mut fixture, mut request_counts) =
            (Fixture { holder_count: 22, is_withheld: true, ..Fixture::new(64, |_| 200) }, [0; 23]);
        fixture.measure_fetch_ms(create_ids(2000, 9000), usize::MAX, |now_ms, source, _| {
            request_counts[usize::from(source)] += 1;
            let is_served = source == 22 || request_counts[usize::from(source)] <= served_count;
            if is_served { now_ms + 200 } else { u64::MAX }
        })
    });
    assert!(durations_ms.iter().all(|&duration_ms| duration_ms <= 1100), "{durations_ms:?}");
}

#[test]
fn a_slow_link_is_kept_busy_with_a_short_queue_and_without_a_repeated_request() {
    for bytes_per_ms in [500, 1000, 5000] {
        let (mut free_ms, mut waits_ms) = (0, Vec::new());
        let duration_ms = Fixture::new(4, |_| 100).measure_fetch_ms(
            create_ids(200, 25_000),
            1,
            |now_ms, _, _| {
                free_ms = (now_ms + 100).max(free_ms) + 25_000 / bytes_per_ms;
                waits_ms.push((now_ms, free_ms - now_ms - 100));
                free_ms
            },
        );
        let transfer_ms = 200 * 25_000 / bytes_per_ms;
        assert_eq!(waits_ms.len(), 200, "at {bytes_per_ms} bytes/ms");
        assert!(
            duration_ms <= transfer_ms * 11 / 10 + 100,
            "{duration_ms} ms at {bytes_per_ms} bytes/ms"
        );
        let second_half = waits_ms.iter().filter(|(now_ms, _)| *now_ms >= 100 + transfer_ms / 2);
        let max_wait_ms = second_half.map(|(_, wait_ms)| *wait_ms).max();
        assert!(
            max_wait_ms <= Some(400),
            "a wait of {max_wait_ms:?} ms at {bytes_per_ms} bytes/ms"
        );
    }
}

#[test]
fn retries_to_sources_that_answer_nothing_stay_within_the_byte_limit() {
    let mut fixture = Fixture { are_commits_paused: true, ..Fixture::new(64, |_| 20) };
    let count_requests =
        |now_ms| fixture.list_asked_sources(now_ms, &create_ids(8, 128 << 10)).len();
    let requested_bytes = (0..10_000).step_by(50).map(count_requests).sum::<usize>() * (128 << 10);
    assert!((10 << 20..=21 << 20).contains(&requested_bytes), "{requested_bytes} bytes in 10 s");
}

#[test]
fn a_silent_source_is_replaced_within_700_ms_for_any_window_and_batch_size() {
    for size_bytes in [100, 100_000, 1 << 20, 4 << 20] {
        let (mut fixture, ids) = (Fixture::new(4, |_| 10), [create_id(0, size_bytes)]);
        let silent_source = fixture.list_asked_sources(0, &ids)[0];
        fixture.fetcher.sources.iter_mut().for_each(|source| source.window_bytes = 1);
        let retries = fixture.list_asked_sources(700, &ids);
        assert!(retries.iter().any(|&source| source != silent_source), "{size_bytes} bytes");
    }
}

#[test]
fn the_timeout_grows_until_a_large_batch_can_arrive_over_a_slow_link() {
    let times_ms = Fixture::new(4, |_| 10).list_request_times(0..16_000, create_id(0, 4 << 20));
    assert_eq!(times_ms, [0, 670, 1340, 2670, 4840, 9010, 14_300]);
}

#[test]
fn a_shrunken_window_is_restored_once_nothing_is_missing() {
    let (mut fixture, large_id) = (Fixture::new(2, |_| 10), create_id(0, 128 << 10));
    fixture.list_asked_sources(0, &[large_id]);
    fixture.answer_request(3000, 1, large_id);
    assert_eq!(fixture.list_request_times(3000..3300, create_id(1, 20_000)), [3000, 3200]);
}

#[test]
fn a_request_of_an_ended_session_is_repeated_at_once() {
    let (mut fixture, ids) = (Fixture::new(4, |_| 10), [create_id(0, 4 << 20)]);
    let source = fixture.list_asked_sources(0, &ids)[0];
    fixture.fetcher.handle_peer_connected(ValidatorIndex(source));
    assert_eq!(fixture.list_asked_sources(1, &ids).len(), 1);
}

/// One source gets a request for 50 batches, and answers one every 100 ms from `first_answered_index`
/// on. Returns when a request first times out.
fn measure_timeout_ms(first_answered_index: usize, are_commits_paused: bool) -> Option<u64> {
    let (mut fixture, mut ids) =
        (Fixture { are_commits_paused, ..Fixture::new(2, |_| 10) }, create_ids(50, 10_000));
    ids[0].size_bytes = 500_000;
    fixture.list_asked_sources(2000, &ids);
    (100..4000).step_by(100).find(|&elapsed_ms| {
        fixture.answer_request(2000 + elapsed_ms, 1, ids.remove(first_answered_index));
        fixture.fetcher.sources[1].max_transfer_time = Duration::ZERO;
        fixture.list_asked_sources(2000 + elapsed_ms, &ids);
        ids.iter().any(|&id| fixture.fetcher.has_failed(FetchItem::Batch(id)))
    })
}

#[test]
fn a_source_that_answers_slowly_gains_at_most_one_second() {
    let timeout_ms = measure_timeout_ms(0, true).unwrap();
    assert!((1000..=1700).contains(&timeout_ms), "timeout_ms={timeout_ms}");
}

#[test]
fn a_skipped_request_gets_no_transfer_time_while_commits_are_paused() {
    assert_eq!(measure_timeout_ms(1, true), Some(200));
    assert_eq!(measure_timeout_ms(1, false), measure_timeout_ms(0, false));
}

#[test]
fn only_a_backlog_that_no_commit_waits_for_has_a_longer_timeout() {
    for (is_background, is_live, expected_ms) in
        [(false, false, 180), (true, true, 180), (true, false, 1180)]
    {
        let (mut fixture, id) = (Fixture { is_live, ..Fixture::new(4, |_| 10) }, create_id(0, 100));
        fixture.fetcher.set_background(!is_background);
        fixture.list_asked_sources(0, &[id]);
        fixture.is_live = false;
        fixture.fetcher.set_background(is_background);
        assert_eq!(fixture.list_request_times(10..3000, id)[..2], [expected_ms, 2 * expected_ms]);
    }
}

#[test]
fn large_batches_on_slow_links_are_fetched_with_few_duplicates() {
    // The slowest link gets the most duplicates before its first answer provides a measurement.
    for (bytes_per_ms, max_overhead) in [(1000, 1.5), (500, 1.5), (300, 1.5), (150, 2.5)] {
        for sizes_bytes in [[1_000_000; 2], [1_000_000, 300_000]] {
            let mut fixture =
                Fixture { holder_count: 2, are_commits_paused: true, ..Fixture::new(4, |_| 10) };
            let ids: Vec<_> =
                (0..24).map(|index| create_id(index, sizes_bytes[index as usize % 2])).collect();
            let get_transfer_ms = |id: &BatchId| u64::from(id.size_bytes) / bytes_per_ms;
            let (transfer_ms, mut busy_until_ms) =
                (ids.iter().map(get_transfer_ms).sum::<u64>() / 2, [0; 3]);
            let duration_ms = fixture.measure_fetch_ms(ids, 1, |now_ms, source, id| {
                let arrival_ms = &mut busy_until_ms[usize::from(source)];
                *arrival_ms = (now_ms + 10).max(*arrival_ms) + get_transfer_ms(&id);
                *arrival_ms
            });
            let overhead = duration_ms as f64 / transfer_ms as f64;
            assert!(overhead < max_overhead, "overhead={overhead} at bytes_per_ms={bytes_per_ms}");
        }
    }
}

#[test]
fn only_recent_slow_answers_of_more_than_f_stake_delay_a_retry() {
    for (arrivals_ms, start_ms, expected_ms) in [
        ([2000, 2000, 2000], 2000, 4150),
        ([2000, 2000, 100], 2000, 4150),
        ([2000, 100, 100], 2000, 670),
        ([2000, 2000, 2000], 7000, 670),
    ] {
        let (mut fixture, id) = (Fixture::new(4, |_| 10), create_id(9, 4 << 20));
        for (source, measured_id) in fixture.request_blocks(0, &create_ids(4, 1 << 20), 1) {
            fixture.answer_request(arrivals_ms[usize::from(source) - 1], source, measured_id);
        }
        fixture.holder_count = 2;
        let times_ms = fixture.list_request_times(start_ms..9000, id);
        assert_eq!(times_ms[1] - start_ms, expected_ms, "arrivals_ms={arrivals_ms:?}");
    }
}
