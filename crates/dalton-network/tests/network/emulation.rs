//! Emulated links. Times have lower bounds only, which hold on any machine.

use std::time::{Duration, Instant};

use dalton_network::{EmulationConfig, LinkConditions, LinkEmulator, Priority, RawInstant};

use crate::cluster::*;

const DELAY: Duration = Duration::from_millis(100);

/// The emulator times its delays on `CLOCK_MONOTONIC`, whose frequency correction against
/// [`RawInstant`] is up to 500 ppm.
fn allow_for_slew(delay: Duration) -> Duration {
    delay - delay / 2000
}

fn set_delay(emulator: &LinkEmulator, peer: dalton_types::ValidatorIndex, delay: Duration) {
    emulator.update_conditions(peer, |link| link.delay_ms = delay.as_secs_f64() * 1e3).unwrap();
}

#[test]
fn session_set_up_takes_a_round_trip() {
    let cluster = Cluster::new(2);
    let started_at = Instant::now();
    let [dialer, acceptor] = [(DIALER, ACCEPTOR), (ACCEPTOR, DIALER)].map(|(index, peer)| {
        let links = vec![LinkConditions { peer, delay_ms: 100.0, ..Default::default() }];
        let mut config = cluster.create_config(index);
        config.emulator = Some(LinkEmulator::new(&EmulationConfig { links }).unwrap());
        cluster.start_with_config(index, config)
    });
    dialer.expect_connected();
    assert!(started_at.elapsed() >= 2 * DELAY);
    acceptor.expect_connected();
    assert!(started_at.elapsed() >= 3 * DELAY);
}

/// Returns a connected dialer and acceptor, and the acceptor's emulator.
fn start_emulated_pair() -> (Endpoint, Endpoint, LinkEmulator) {
    let cluster = Cluster::new(2);
    let (acceptor, emulator) = cluster.start_emulated(ACCEPTOR, 2 * TIMEOUT);
    let dialer = cluster.start_endpoint(DIALER);
    expect_session(&dialer, &acceptor);
    (dialer, acceptor, emulator)
}

#[test]
fn delay_and_jitter_keep_order() {
    let (dialer, acceptor, emulator) = start_emulated_pair();
    set_delay(&emulator, DIALER, DELAY);
    emulator.update_conditions(DIALER, |link| link.jitter_ms = 50.0).unwrap();
    let send_frame = |sequence| {
        std::thread::sleep(Duration::from_millis(1));
        let sent_at = RawInstant::now();
        dialer.sender.send_frame(ACCEPTOR, Priority::Control, create_payload(sequence, 9)).unwrap();
        sent_at
    };
    let send_times: Vec<_> = (0..100).map(send_frame).collect();
    let mut previous_arrival = send_times[0];
    for (sequence, sent_at) in send_times.into_iter().enumerate() {
        let frame = acceptor.expect_frame();
        assert_eq!(frame.payload, create_payload(sequence, 9));
        assert!(frame.received_at >= previous_arrival.max(sent_at + allow_for_slew(DELAY)));
        assert!(frame.received_at <= RawInstant::now());
        previous_arrival = frame.received_at;
    }
}

#[test]
fn bandwidth_limits_bulk_without_delaying_control() {
    let (dialer, acceptor, emulator) = start_emulated_pair();
    emulator.update_conditions(DIALER, |link| link.bandwidth_mbit_per_s = Some(8.0)).unwrap();
    let sent_at = RawInstant::now();
    dialer.sender.send_frame(ACCEPTOR, Priority::Bulk, create_payload(0, 3_000_000)).unwrap();
    dialer.sender.send_frame(ACCEPTOR, Priority::Control, "vote".into()).unwrap();
    assert_eq!(acceptor.expect_frame().priority, Priority::Control);
    assert!(
        acceptor.expect_frame().received_at >= sent_at + allow_for_slew(Duration::from_secs(3))
    );
}

#[test]
fn shared_bandwidth_limits_both_directions() {
    let (dialer, acceptor, emulator) = start_emulated_pair();
    emulator.set_shared_bandwidth(Some(8.0));
    for (source, peer, destination) in
        [(&dialer, ACCEPTOR, &acceptor), (&acceptor, DIALER, &dialer)]
    {
        let sent_at = RawInstant::now();
        source.sender.send_frame(peer, Priority::Bulk, create_payload(0, 500_000)).unwrap();
        assert!(destination.expect_frame().received_at >= sent_at + allow_for_slew(5 * DELAY));
    }
}

#[test]
fn frames_in_flight_from_a_stopped_peer_arrive_before_disconnected() {
    let (dialer, acceptor, emulator) = start_emulated_pair();
    // Long enough for the acceptor's keepalives to meet the closed sockets first.
    set_delay(&emulator, DIALER, 8 * DELAY);
    for priority in Priority::ALL {
        dialer.sender.send_frame(ACCEPTOR, priority, "last".into()).unwrap();
        assert!(dialer.sender.wait_for_queue_space(ACCEPTOR, priority, 0, TIMEOUT));
    }
    let stopped_at = Instant::now();
    drop(dialer);
    (0..Priority::COUNT).for_each(|_| assert_eq!(acceptor.expect_frame().payload, "last"));
    acceptor.expect_disconnected();
    assert!(stopped_at.elapsed() >= 8 * DELAY);
}

#[test]
fn cut_shorter_than_the_silence_timeout_loses_nothing() {
    let (dialer, acceptor, emulator) = start_emulated_pair();
    emulator.set_cut(DIALER, true).unwrap();
    dialer.sender.send_frame(ACCEPTOR, Priority::Control, "retransmitted".into()).unwrap();
    acceptor.sender.send_frame(DIALER, Priority::Control, "reverse".into()).unwrap();
    assert_eq!(dialer.expect_frame().payload, "reverse");
    assert!(acceptor.events.recv_timeout(3 * DELAY).is_err());
    let healed_at = RawInstant::now();
    emulator.set_cut(DIALER, false).unwrap();
    let frame = acceptor.expect_frame();
    assert_eq!(frame.payload, "retransmitted");
    assert!(frame.received_at >= healed_at);
}

#[test]
fn long_cut_in_any_direction_disconnects_both_ends_until_healed() {
    let run_case = |cuts_to_dialer: bool, cuts_to_acceptor: bool| {
        let cluster = Cluster::new(2);
        let (dialer, dialer_links) = cluster.start_emulated(DIALER, SHORT_SILENCE_TIMEOUT);
        let (acceptor, acceptor_links) = cluster.start_emulated(ACCEPTOR, SHORT_SILENCE_TIMEOUT);
        expect_session(&dialer, &acceptor);
        dialer_links.set_cut(ACCEPTOR, cuts_to_dialer).unwrap();
        acceptor_links.set_cut(DIALER, cuts_to_acceptor).unwrap();
        dialer.expect_disconnected();
        acceptor.expect_disconnected();
        assert!(dialer.events.recv_timeout(5 * DELAY).is_err());
        assert!(acceptor.events.try_recv().is_err());
        dialer_links.set_cut(ACCEPTOR, false).unwrap();
        acceptor_links.set_cut(DIALER, false).unwrap();
        expect_session(&dialer, &acceptor);
        exchange_frames(&dialer, &acceptor);
    };
    std::thread::scope(|scope| {
        for (to_dialer, to_acceptor) in [(true, true), (true, false), (false, true)] {
            scope.spawn(move || run_case(to_dialer, to_acceptor));
        }
    });
}

#[test]
fn invalid_conditions_are_refused() {
    let get_error = |link: &str| {
        let config: EmulationConfig = toml::from_str(&format!("links = [{{ {link} }}]")).unwrap();
        LinkEmulator::new(&config).unwrap_err().to_string()
    };
    assert_eq!(get_error("peer = 128"), "emulated link names peer 128; it must be less than 128");
    assert_eq!(
        get_error("peer = 1, delay_ms = -1"),
        "delay_ms of the emulated link from peer 1 is -1; it must be 0 to 10000"
    );
    assert!(get_error("peer = 1, jitter_ms = nan").starts_with("jitter_ms"));
    assert!(get_error("peer = 1, bandwidth_mbit_per_s = 0").starts_with("bandwidth_mbit_per_s"));
    assert!(toml::from_str::<EmulationConfig>("links = [{ peer = 1, delay = 5 }]").is_err());
}
