//! The controller of validator 0 of 7, on modelled paths.

use std::ops::Range;

use super::*;
use crate::testing::Harness;

const CHUNK_BYTES: u64 = 1250;
const BURST_BYTES: u64 = 2 * CHUNK_BYTES;
const ONE_WAY_DELAY: Duration = Duration::from_millis(50);
const BUFFER: Duration = Duration::from_millis(100);
const SLOW_BYTES_PER_S: u64 = 500_000;
const FAST_BYTES_PER_S: u64 = 1_000_000_000;

#[derive(Clone, Default)]
struct Link {
    bytes_per_s: u64,
    jitter_ms: u64,
    /// Whether the peer withholds its receipts.
    is_silent: bool,
    /// Nothing arrives in this period.
    stall_ms: Range<u64>,
    drained_at: MonotonicTime,
    last_arrival: MonotonicTime,
    meter: ArrivalMeter,
    /// When each lost chunk is repaired.
    repairs: Vec<MonotonicTime>,
}

impl Link {
    /// Returns the arrival of a packet, or `None` if the buffer drops it.
    fn transmit_packet(&mut self, now: MonotonicTime, size_bytes: u64) -> Option<MonotonicTime> {
        if self.drained_at > now + BUFFER {
            return None;
        }
        self.drained_at = self.drained_at.max(now)
            + Duration::from_nanos(size_bytes * 1_000_000_000 / self.bytes_per_s);
        let jitter_ms = (now.0 / 1_000_000).pow(2) * 7919 % (self.jitter_ms + 1);
        let mut arrival = self.drained_at + ONE_WAY_DELAY + Duration::from_millis(jitter_ms);
        if self.stall_ms.contains(&(arrival.0 / 1_000_000)) {
            arrival = MonotonicTime(self.stall_ms.end * 1_000_000);
        }
        self.last_arrival = self.last_arrival.max(arrival);
        Some(self.last_arrival)
    }
}

impl FlowController {
    pub fn force_saturation(&mut self, now: MonotonicTime) {
        self.window.record_saturation(now);
    }
}

struct Fixture {
    harness: Harness,
    flow: FlowController,
    /// To the validators 1 to 6.
    links: Vec<Link>,
    receipts: Vec<(MonotonicTime, ValidatorIndex, Receipt)>,
    now_ms: u64,
    was_saturated: bool,
}

impl Fixture {
    fn new(slow_count: usize) -> Self {
        let create_link = |index| Link {
            bytes_per_s: if index < slow_count { SLOW_BYTES_PER_S } else { FAST_BYTES_PER_S },
            ..Link::default()
        };
        Self {
            harness: Harness::new(7),
            flow: FlowController::default(),
            links: (0..6).map(create_link).collect(),
            receipts: Vec::new(),
            now_ms: 0,
            was_saturated: false,
        }
    }

    /// Offers transfers at `bytes_per_s`, and returns the rate at which they left.
    fn offer_load(&mut self, duration_ms: u64, bytes_per_s: u64) -> u64 {
        let (mut waiting_bytes, mut sent_bytes) = (0, 0);
        for _ in 0..duration_ms {
            self.advance_time();
            waiting_bytes += bytes_per_s / 1000;
            while waiting_bytes >= BURST_BYTES
                && self.flow.get_free_bytes(self.harness.env.now.monotonic) > 0
            {
                self.send_burst();
                (waiting_bytes, sent_bytes) =
                    (waiting_bytes - BURST_BYTES, sent_bytes + BURST_BYTES);
            }
        }
        sent_bytes * 1000 / duration_ms
    }

    fn advance_time(&mut self) {
        self.now_ms += 1;
        self.harness.set_time(self.now_ms);
        let env = &mut self.harness.env;
        for (_, peer, receipt) in self.receipts.extract_if(.., |it| it.0 <= env.now.monotonic) {
            self.flow.handle_receipt(env, peer, receipt);
        }
        if self.now_ms % 50 == 1 {
            let create_status = |peer: u16| LinkStatus {
                peer: ValidatorIndex(peer),
                max_datagram_bytes: LinkStatus::MIN_DATAGRAM_BYTES,
                round_trip: 2 * ONE_WAY_DELAY,
                queue_delay: self.links[usize::from(peer) - 1]
                    .drained_at
                    .get_duration_since(env.now.monotonic),
                bulk_queue_delay: Duration::ZERO,
                has_overflow: false,
                queued_bytes: 0,
            };
            let links = Vec::from_iter((1..7).map(create_status));
            self.flow.handle_link_statuses(env, &links);
            self.answer_requests();
        }
        self.was_saturated |= self.flow.is_saturated();
    }

    fn send_burst(&mut self) {
        let now = self.harness.env.now.monotonic;
        for link in &mut self.links {
            for _ in 0..2 {
                match link.transmit_packet(now, CHUNK_BYTES) {
                    Some(arrival) => link.meter.record_chunk(arrival, CHUNK_BYTES as usize),
                    None => link.repairs.push(now + BUFFER + 3 * ONE_WAY_DELAY),
                }
            }
        }
        let output = ChunkOutput {
            released_bytes: BURST_BYTES,
            sent_bytes: BURST_BYTES,
            direct_chunk_count: 2,
        };
        self.flow.record_output(&mut self.harness.env, output);
        self.answer_requests();
    }

    fn answer_requests(&mut self) {
        for sent in self.harness.take_messages() {
            let (Some(peer), Message::Stream(StreamMessage::ReceiptRequest(request))) = sent else {
                panic!("unexpected message {sent:?}")
            };
            let link = &mut self.links[usize::from(peer) - 1];
            if !link.is_silent
                && let Some(received_at) = link.transmit_packet(request.sent_at, 0)
            {
                let missing_count = link.repairs.iter().filter(|&&at| at > received_at).count();
                let receipt = Receipt {
                    request,
                    received_at,
                    missing_bytes: missing_count as u32 * CHUNK_BYTES as u32,
                    peak_bytes_per_s: link.meter.take_peak_rate(),
                };
                self.receipts.push((received_at + ONE_WAY_DELAY, ValidatorIndex(peer), receipt));
            }
        }
    }

    /// Returns how many of 10,000 simultaneous bids of 250 bytes are admitted.
    fn count_admitted_bids(&mut self, lead_ms: u64) -> usize {
        let env = &self.harness.env;
        let admit_bid = |_: &_| {
            let limit = self.flow.find_bid_limit(env, env.now.to_timestamp().add_ms(lead_ms));
            let is_admitted = limit.is_none_or(|limit| limit.free_bytes >= 250);
            self.flow.record_bid(env, 250 * u64::from(is_admitted));
            is_admitted
        };
        (0..10_000).filter(admit_bid).count()
    }
}

#[test]
fn slow_links_stay_busy_without_loss_and_recover_after_their_repair() {
    let mut fixture = Fixture::new(6);
    fixture.offer_load(2000, 5 * SLOW_BYTES_PER_S);
    let bytes_per_s = fixture.offer_load(5000, 5 * SLOW_BYTES_PER_S);
    assert!(bytes_per_s >= SLOW_BYTES_PER_S / 100 * 84, "{bytes_per_s}");
    assert!(fixture.links.iter().all(|link| link.repairs.is_empty()));
    assert!(fixture.flow.get_queue_limit(0, 0).free_bytes <= SLOW_BYTES_PER_S / 10);

    fixture.links.iter_mut().for_each(|link| link.bytes_per_s = FAST_BYTES_PER_S);
    fixture.offer_load(2500, 5 * SLOW_BYTES_PER_S);
    assert_eq!(fixture.offer_load(1000, 5 * SLOW_BYTES_PER_S), 5 * SLOW_BYTES_PER_S);
    assert!(!fixture.flow.is_saturated());
}

#[test]
fn a_link_that_becomes_slow_stops_losing_chunks() {
    let mut fixture = Fixture::new(0);
    fixture.offer_load(2000, 2_500_000);
    fixture.links.iter_mut().for_each(|link| link.bytes_per_s = SLOW_BYTES_PER_S);
    fixture.offer_load(2000, 2_500_000);
    let lost_count = fixture.links[0].repairs.len();
    assert!(fixture.offer_load(5000, 2_500_000) >= SLOW_BYTES_PER_S / 5 * 4);
    assert_eq!(fixture.links[0].repairs.len(), lost_count);
}

#[test]
fn jitter_and_stalls_limit_neither_transfers_nor_bids() {
    for (jitter_ms, stall_ms) in [(100, 0..0), (0, 3000..3750)] {
        let mut fixture = Fixture::new(0);
        fixture.offer_load(2000, 2_500_000);
        for link in &mut fixture.links {
            (link.jitter_ms, link.stall_ms) = (jitter_ms, stall_ms.clone());
        }
        assert_eq!(fixture.offer_load(3000, 2_500_000), 2_500_000);
        assert!(!fixture.was_saturated);
        assert_eq!(fixture.count_admitted_bids(300), 10_000);
    }
}

#[test]
fn an_idle_owner_reaches_10_mb_per_s_within_a_second() {
    assert_eq!(Fixture::new(0).offer_load(1000, 10_000_000), 10_000_000);
}

#[test]
fn slow_links_limit_transfers_only_if_they_lead_to_a_majority() {
    for (slow_count, is_limited) in [(3, false), (4, true)] {
        let mut fixture = Fixture::new(slow_count);
        assert_eq!(fixture.offer_load(2000, 2_500_000) < 2_500_000, is_limited);
    }
}

#[test]
fn a_stopped_peer_counts_as_a_slow_link() {
    let mut fixture = Fixture::new(3);
    fixture.harness.env.peers.record_disconnection(ValidatorIndex(6));
    assert!(fixture.offer_load(2000, 2_500_000) <= SLOW_BYTES_PER_S);
}

#[test]
fn transfers_at_a_bottleneck_wait_while_the_quorum_needs_a_catch_up() {
    for (slow_count, is_peer_stopped, is_wait_expected) in
        [(6, true, true), (6, false, false), (0, true, false)]
    {
        let mut fixture = Fixture::new(slow_count);
        let are_transfers_waiting = |fixture: &mut Fixture| fixture.offer_load(500, 250_000) == 0;
        fixture.offer_load(2000, 250_000);
        for peer in [4, 5] {
            fixture.harness.change_status(peer, |status| status.is_catching_up = true);
        }
        if is_peer_stopped {
            fixture.harness.env.peers.record_disconnection(ValidatorIndex(6));
        }
        assert_eq!(are_transfers_waiting(&mut fixture), is_wait_expected);

        fixture.harness.change_status(4, |status| status.is_catching_up = false);
        assert_eq!(are_transfers_waiting(&mut fixture), is_wait_expected);

        let now = fixture.harness.env.now.monotonic;
        fixture.harness.env.recovery.handle_commit(now);
        assert!(!are_transfers_waiting(&mut fixture));
    }
}

#[test]
fn silent_byzantine_peers_and_one_slow_link_do_not_prolong_a_saturation() {
    let mut fixture = Fixture::new(6);
    fixture.offer_load(2000, 2_500_000);
    assert!(fixture.flow.is_saturated());
    fixture.links[1..].iter_mut().for_each(|link| link.bytes_per_s = FAST_BYTES_PER_S);
    fixture.links[4..].iter_mut().for_each(|link| link.is_silent = true);
    fixture.offer_load(4000, 2_500_000);
    assert_eq!(fixture.offer_load(1000, 2_500_000), 2_500_000);
}

#[test]
fn a_bid_is_refused_only_if_at_most_f_stake_would_hold_it_at_the_close() {
    for (slow_count, lead_ms, expected_counts) in
        [(4, 500, 10_000..10_001), (5, 500, 200..350), (5, 150, 100..150)]
    {
        let mut fixture = Fixture::new(slow_count);
        // The backlog of transfers does not count against the bids.
        fixture.offer_load(2000, 2_500_000);
        let count = fixture.count_admitted_bids(lead_ms);
        assert!(expected_counts.contains(&count), "{count} bids with {slow_count} slow links");
    }
}

#[test]
fn a_bottleneck_without_a_recent_measurement_limits_nothing() {
    let mut fixture = Fixture::new(6);
    fixture.offer_load(2000, 250_000);
    assert!(fixture.count_admitted_bids(300) < 1000);

    // No request follows this burst until the bottleneck has ended.
    fixture.flow.request_receipts(&mut fixture.harness.env);
    fixture.answer_requests();
    fixture.send_burst();
    fixture.links.iter_mut().for_each(|link| link.bytes_per_s = FAST_BYTES_PER_S);
    fixture.offer_load(3000, 0);
    fixture.flow.request_receipts(&mut fixture.harness.env);
    fixture.answer_requests();
    for duration_ms in [0, 200] {
        (0..duration_ms).for_each(|_| fixture.advance_time());
        assert_eq!(fixture.count_admitted_bids(300), 10_000);
        assert!(!fixture.flow.has_bottleneck(&fixture.harness.env));
        assert!(fixture.flow.get_queue_limit(0, 0).free_bytes > SLOW_BYTES_PER_S);
    }
}

#[test]
fn an_expired_bottleneck_limits_bids_again_after_a_new_measurement() {
    let mut fixture = Fixture::new(6);
    for (duration_ms, bytes_per_s) in [(2000, 250_000), (3000, 0), (300, 250_000)] {
        fixture.offer_load(duration_ms, bytes_per_s);
    }
    assert!(fixture.count_admitted_bids(300) < 1000);
}

#[test]
fn receipts_with_extreme_values_limit_nothing() {
    let mut fixture = Fixture::new(0);
    fixture.links[4..].iter_mut().for_each(|link| link.is_silent = true);
    fixture.offer_load(1000, 2_500_000);
    for (sent_ns, received_ns) in [(0, u64::MAX), (u64::MAX, 0), (0, 0)].repeat(3) {
        let request =
            ReceiptRequest { sent_at: MonotonicTime(sent_ns), ..fixture.flow.last_request.request };
        let receipt = Receipt {
            request,
            received_at: MonotonicTime(received_ns),
            missing_bytes: u32::MAX,
            peak_bytes_per_s: 0,
        };
        for peer in [5, 6].map(ValidatorIndex) {
            fixture.flow.handle_receipt(&fixture.harness.env, peer, receipt);
        }
        assert_eq!(fixture.offer_load(300, 2_500_000), 2_500_000);
    }
}

#[test]
fn chunks_that_share_a_packet_hide_no_bottleneck() {
    let mut meter = ArrivalMeter::default();
    for (time_ms, size_bytes) in [(100, 1250), (110, 1250), (115, 250), (115, 250)] {
        meter.record_chunk(MonotonicTime(0) + Duration::from_millis(time_ms), size_bytes);
    }
    assert_eq!(meter.take_peak_rate(), 125_000);
}

#[test]
fn many_bids_displace_transfers_only_during_a_shortage() {
    let mut flow = FlowController::default();
    // The time, the work delay, whether chunks were lost, and the expected result.
    for (now_ms, delay_ms, has_overflow, expected) in [
        (0, 300, false, false),
        (50, 90, false, false),
        (100, 110, false, false),
        (150, 110, false, true),
        (2150, 0, false, true),
        (2200, 0, false, false),
        (2250, 0, true, true),
    ] {
        flow.has_new_overflow = has_overflow;
        flow.update_shortage(MonotonicTime(now_ms * 1_000_000), Duration::from_millis(delay_ms));
        assert_eq!(flow.is_reserved_for_bids(100_000), expected, "at {now_ms} ms");
        assert!(!flow.is_reserved_for_bids(10_000));
    }
}

impl Fixture {
    /// Returns for how many of the ticks in `duration_ms` transfers wait for a commit lag of `lag_ms`.
    fn count_backlog_ticks(&mut self, duration_ms: u64, lag_ms: u64, bytes_per_s: u64) -> usize {
        let has_backlog = |_: &_| {
            self.offer_load(50, bytes_per_s * u64::from(self.flow.get_backlog().is_none()));
            self.flow.update_backlog(&self.harness.env, Duration::from_millis(lag_ms));
            self.flow.get_backlog().is_some()
        };
        (0..duration_ms / 50).filter(has_backlog).count()
    }
}

#[test]
fn a_commit_lag_holds_back_transfers_only_on_saturated_links_and_keeps_them_saturated() {
    for (slow_count, expected_count) in [(0, 0), (6, 80)] {
        let mut fixture = Fixture::new(slow_count);
        fixture.offer_load(3000, 2 * SLOW_BYTES_PER_S);
        assert_eq!(fixture.count_backlog_ticks(4000, 1000, 0), expected_count);
        assert_eq!(fixture.flow.is_saturated(), expected_count > 0);
        assert_eq!(fixture.count_backlog_ticks(50, 800, 0), 0);
    }
}

#[test]
fn a_leader_that_delays_every_commit_holds_back_transfers_only_once() {
    let mut fixture = Fixture::new(6);
    fixture.offer_load(3000, 2 * SLOW_BYTES_PER_S);
    assert_eq!(fixture.count_backlog_ticks(30_000, 1500, 2 * SLOW_BYTES_PER_S), 100);
    // Without a new sign of saturation, timely commits in between gain it nothing.
    fixture.offer_load(5000, 0);
    assert_eq!(fixture.count_backlog_ticks(50, 800, 0), 0);
    assert_eq!(fixture.count_backlog_ticks(4000, 1500, 0), 0);
}
