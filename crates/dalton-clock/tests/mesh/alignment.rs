//! How long an uncertain alignment waits for the validators that are missing from its quorum.

use dalton_clock::Clock;
use dalton_types::testing::TestChain;
use dalton_types::{ClockReading, MonotonicTime, SourceTime};

use crate::machine::{MILLISECOND, START_NS};
use crate::simulation::to_validator;

/// Validators 0 and 1 have sources that are 2 s ahead, so the median depends on validator 3.
fn read_clocks(index: usize, time_ms: i64) -> ClockReading {
    let source_ms = time_ms + if index < 2 { 2000 } else { 0 };
    ClockReading::without_error_bound(
        MonotonicTime((time_ms * MILLISECOND) as u64),
        SourceTime(START_NS + source_ms * MILLISECOND),
    )
}

/// Returns when validator 0, which starts at 0 ms, aligns. Element `i` of `links` is the connection
/// time and the round trip of validator `i + 1`, in milliseconds.
fn measure_alignment_ms(links: &[(i64, i64)]) -> Option<i64> {
    let context = TestChain::new(&[1; 4], 1).context;
    let create_clock =
        |index| Clock::new(context.clone(), to_validator(index), None, read_clocks(index, 0));
    let mut clock = create_clock(0);
    (0..3000).find(|&now_ms| {
        let now = read_clocks(0, now_ms);
        clock.update(now);
        for (index, &(connected_ms, round_trip_ms)) in (1..).zip(links) {
            let (peer, sent_ms) = (to_validator(index), now_ms - round_trip_ms);
            if now_ms == connected_ms {
                clock.handle_peer_connected(peer);
            }
            if sent_ms >= connected_ms {
                let probe = clock.create_probe(peer, read_clocks(0, sent_ms));
                let replied_at = read_clocks(index, sent_ms + round_trip_ms / 2);
                let mut peer_clock = create_clock(index);
                peer_clock.handle_probe(to_validator(0), &probe, replied_at);
                clock.handle_probe(
                    peer,
                    &peer_clock.create_probe(to_validator(0), replied_at),
                    now,
                );
            }
        }
        clock.update(now);
        clock.is_synchronized()
    })
}

#[test]
fn the_timeout_runs_from_the_dial_and_not_from_the_quorum() {
    assert_eq!(measure_alignment_ms(&[(20, 10), (600, 300)]), Some(1000));
    assert_eq!(measure_alignment_ms(&[(1020, 10), (1600, 300)]), Some(2000));
}

#[test]
fn a_connected_validator_is_awaited_for_one_long_round_trip() {
    assert_eq!(measure_alignment_ms(&[(20, 10), (600, 300), (950, 340)]), Some(1290));
    assert_eq!(measure_alignment_ms(&[(20, 10), (600, 300), (950, 5000)]), Some(1350));
}

#[test]
fn a_byzantine_validator_that_completes_the_quorum_with_a_long_round_trip_does_not_shorten_the_wait()
 {
    assert_eq!(measure_alignment_ms(&[(0, 1100), (1020, 10)]), Some(2000));
}

#[test]
fn a_later_sample_ends_the_wait_that_a_queued_probe_caused() {
    let context = TestChain::new(&[1; 4], 1).context;
    let mut clocks = [0, 1, 2]
        .map(|index| Clock::new(context.clone(), to_validator(index), None, read_clocks(0, 0)));
    // The first probe to validator 2 takes 300 ms and its reply 5 ms. Validator 3 is down.
    for (peer, sent_ms, replied_ms, expected) in
        [(1, 0, 5, false), (2, 100, 400, false), (2, 500, 505, true)]
    {
        let probe = clocks[0].create_probe(to_validator(peer), read_clocks(0, sent_ms));
        clocks[peer].handle_probe(to_validator(0), &probe, read_clocks(0, replied_ms));
        let reply = clocks[peer].create_probe(to_validator(0), read_clocks(0, replied_ms));
        clocks[0].handle_probe(to_validator(peer), &reply, read_clocks(0, replied_ms + 5));
        clocks[0].update(read_clocks(0, replied_ms + 5));
        clocks[0].update(read_clocks(0, replied_ms + 55));
        assert_eq!(clocks[0].is_synchronized(), expected, "at {replied_ms} ms");
    }
}

#[test]
fn exchange_of_replies_ends_also_on_a_link_that_is_too_slow_to_measure() {
    for delay_ms in [100, 4000] {
        let context = TestChain::new(&[1; 4], 1).context;
        let mut clocks = [0, 1].map(|index| {
            Clock::new(context.clone(), to_validator(index), None, read_clocks(index, 0))
        });
        let needs_reply = |&hop: &usize| {
            let (sender, recipient, sent_ms) = (hop % 2, 1 - hop % 2, hop as i64 * delay_ms);
            let probe =
                clocks[sender].create_probe(to_validator(recipient), read_clocks(sender, sent_ms));
            clocks[recipient].handle_probe(
                to_validator(sender),
                &probe,
                read_clocks(recipient, sent_ms + delay_ms),
            )
        };
        let reply_count = (0..100).take_while(needs_reply).count();
        assert_eq!(reply_count, if delay_ms == 100 { 2 } else { 1 });
    }
}
