//! One peer's probes, however forged, affect only the measurement of that peer.

use dalton_clock::{Calibration, Clock, Dispute, Echo, Probe};
use dalton_types::testing::TestChain;
use dalton_types::{
    Accusation, Anchor, ClockReading, CommittedClockState, CorrectedTime, MonotonicTime,
    SourceTime, Timestamp, ValidatorIndex, decode, encode,
};
use proptest::prelude::*;

const MILLISECOND: u64 = 1_000_000;
const OBSERVER: ValidatorIndex = ValidatorIndex(0);
const PEER: ValidatorIndex = ValidatorIndex(1);

fn read_clocks(time_ms: u64) -> ClockReading {
    let time_ns = time_ms * MILLISECOND;
    ClockReading::without_error_bound(
        MonotonicTime(time_ns),
        SourceTime((1 << 60) + time_ns as i64),
    )
}

fn generate_integer() -> impl Strategy<Value = u64> {
    prop_oneof![
        any::<u64>(),
        0..1_u64 << 33,
        Just(0),
        Just(u64::MAX),
        Just(1 << 63),
        Just((1 << 63) - 1)
    ]
}

/// Returns an observer and the peer's reply to its probe at 1000 ms, sent at 1010 ms.
fn exchange_probes(chain: &TestChain) -> (Clock, Probe) {
    let mut observer = Clock::new(chain.context.clone(), OBSERVER, None, read_clocks(1000));
    let mut peer = Clock::new(chain.context.clone(), PEER, None, read_clocks(1000));
    assert!(peer.handle_probe(
        OBSERVER,
        &observer.create_probe(PEER, read_clocks(1000)),
        read_clocks(1010)
    ));
    (observer, peer.create_probe(OBSERVER, read_clocks(1010)))
}

#[test]
fn echo_of_another_session_or_an_impossible_time_gives_no_sample() {
    let chain = TestChain::new(&[1; 4], 1);
    let measure_round_trip = |forge_echo: fn(&mut Echo)| {
        let (mut observer, mut reply) = exchange_probes(&chain);
        forge_echo(reply.echo.as_mut().unwrap());
        observer.handle_probe(PEER, &reply, read_clocks(1030));
        observer.get_round_trip(PEER).map(|round_trip| round_trip.as_millis())
    };
    assert_eq!(measure_round_trip(|_| {}), Some(30));
    assert_eq!(measure_round_trip(|echo| echo.session += 1), None);
    assert_eq!(measure_round_trip(|echo| echo.sent_at = read_clocks(1031).monotonic), None);
    assert_eq!(measure_round_trip(|echo| echo.received_at = read_clocks(1011).monotonic), None);
    assert_eq!(measure_round_trip(|echo| echo.received_at = read_clocks(900).monotonic), None);
}

#[test]
fn calibration_of_another_version_or_validator_set_is_ignored() {
    let chain = TestChain::new(&[1], 1);
    let mut clock = Clock::new(chain.context.clone(), OBSERVER, None, read_clocks(0));
    clock.update(read_clocks(10_000));
    let mut bytes = encode(&clock.take_calibration().unwrap());
    assert_eq!(clock.take_calibration(), None);
    // The correction follows the version and the hash of the validator set.
    bytes[33..41].copy_from_slice(&7_i64.to_le_bytes());
    let load_correction = |chain: &TestChain, bytes: &[u8]| {
        let calibration: Calibration = decode(bytes).unwrap();
        let clock = Clock::new(chain.context.clone(), OBSERVER, Some(calibration), read_clocks(0));
        clock.read(read_clocks(0)).corrected.0 - read_clocks(0).source.0
    };
    assert_eq!(load_correction(&chain, &bytes), 7);
    assert_eq!(load_correction(&TestChain::new(&[2], 1), &bytes), 0);
    bytes[0] += 1;
    assert!(decode::<Calibration>(&bytes).is_err());
}

proptest! {
    #[test]
    fn minority_with_arbitrary_integers_cannot_move_the_clock(
        forgeries in prop::collection::vec((any::<u16>(), [(); 5].map(|()| generate_integer())), 1..60),
    ) {
        let chain = TestChain::new(&[7, 1, 1, 1], 1);
        let mut clock = Clock::new(chain.context.clone(), OBSERVER, None, read_clocks(0));
        let anchor = Some(Anchor { offset_ns: 0, expiry_ms: Timestamp(u64::MAX) });
        let time_ms = Timestamp(0);
        let accusation = anchor.map(|anchor| Accusation { start_ms: time_ms, proven_ms: anchor.offset_ns as i16 });
clock.set_committed_state(CommittedClockState { time_ms, anchor, accusation, drift_start_ms: time_ms });
        for (round, (selector, [sent_at, hold_ns, source, corrected, timestamp_ms])) in (1..).zip(forgeries) {
            let (now, peer) = (read_clocks(round * 200), ValidatorIndex(selector % 5));
            prop_assert!(!clock.update(now).has_stepped);
            let own = clock.create_probe(peer, read_clocks(round * 200 - 100));
            let received_at = MonotonicTime(sent_at.saturating_sub(hold_ns % (200 * MILLISECOND)));
            let probe = Probe {
                session: u64::from(selector >> 14),
                sent_at: MonotonicTime(sent_at),
                source: SourceTime(source.cast_signed()),
                corrected: CorrectedTime(corrected.cast_signed()),
            may_be_attesting: false,
                is_synchronized: true,
                is_undecided: true,
                source_error_bound_ns: hold_ns,
                source_dispute: Dispute::ByHardIntervals,
                fault_dispute: Dispute::ByHardIntervals,
                needs_reply: false,
                echo: Some(Echo { session: own.session, sent_at: own.sent_at, received_at }),
            };
            clock.handle_probe(peer, &probe, now);
            clock.observe_timestamp(peer, Timestamp(timestamp_ms), now);
            clock.get_peer_clock(peer);
            clock.take_calibration();
            prop_assert!(clock.take_report().is_none_or(|report| report.source_offset_ns == 0));
            prop_assert!(clock.get_round_trip(peer).is_none_or(|round_trip| round_trip.as_millis() <= 100));
            prop_assert_eq!(clock.read(now).corrected.0, now.source.0);
            prop_assert!(!clock.is_cap_lifted());
        }
    }
}
