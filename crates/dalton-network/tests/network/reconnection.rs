//! Every possible loss ends the session at both ends, and a new session follows.

use std::time::Duration;

use dalton_network::{Network, NetworkConfig, NetworkEvent, Priority};

use crate::cluster::*;

#[test]
fn either_end_can_drop_the_session() {
    let (dialer, acceptor) = Cluster::new(2).start_pair();
    // A connection without an acknowledgement is redialed when its session ends, and the
    // replacement ends a second session.
    exchange_frames(&dialer, &acceptor);
    for (endpoint, peer) in [(&dialer, ACCEPTOR), (&acceptor, DIALER)] {
        endpoint.sender.disconnect_peer(peer);
        expect_reconnection(&dialer, &acceptor);
    }
}

#[test]
fn either_end_can_restart() {
    let cluster = Cluster::new(2);
    let (dialer, acceptor) = cluster.start_pair();
    drop(acceptor);
    dialer.expect_disconnected();
    let acceptor = cluster.start_endpoint(ACCEPTOR);
    expect_session(&dialer, &acceptor);
    drop(dialer);
    acceptor.expect_disconnected();
    let dialer = cluster.start_endpoint(DIALER);
    expect_session(&dialer, &acceptor);
    exchange_frames(&dialer, &acceptor);
}

#[test]
fn a_closed_port_ends_the_session_before_the_silence_timeout() {
    let mut cluster = Cluster::new(2);
    let (dialer, emulator) = cluster.start_emulated(DIALER, 2 * TIMEOUT);
    let acceptor = cluster.start_endpoint(ACCEPTOR);
    expect_session(&dialer, &acceptor);
    // The cut drops the packet that announces the stop, as if the process had been killed.
    emulator.set_cut(ACCEPTOR, true).unwrap();
    drop((acceptor, cluster.sockets.pop()));
    assert!(dialer.events.recv_timeout(Duration::from_secs(1)).is_err());
    emulator.set_cut(ACCEPTOR, false).unwrap();
    dialer.expect_disconnected();
}

#[test]
fn overflow_delivers_a_prefix_and_reconnects() {
    const FRAME_BYTES: usize = 1 << 20;
    let (dialer, acceptor) = Cluster::new(2).start_pair();
    let buffer = create_payload(0, FRAME_BYTES + 250);
    let get_payload = |sequence: usize| buffer.slice(sequence..sequence + FRAME_BYTES);
    // Unread events hold their permits, so the acceptor stops reading and the queue overflows.
    let overflow_event = (0..250).find_map(|sequence| {
        dialer.sender.send_frame(ACCEPTOR, Priority::Bulk, get_payload(sequence)).unwrap();
        dialer.events.recv_timeout(Duration::from_millis(5)).ok()
    });
    let event = overflow_event.unwrap_or_else(|| dialer.receive_event());
    assert!(matches!(event, NetworkEvent::Disconnected(ACCEPTOR)), "{event:?}");
    for sequence in 0.. {
        match acceptor.receive_event() {
            NetworkEvent::Frame(frame) => assert!(frame.payload == get_payload(sequence)),
            NetworkEvent::Disconnected(_) => break,
            event => panic!("expected a frame or Disconnected, received {event:?}"),
        }
    }
    expect_session(&dialer, &acceptor);
}

#[test]
fn idle_session_outlives_the_silence_timeout() {
    let cluster = Cluster::new(2);
    let [dialer, acceptor] = [DIALER, ACCEPTOR].map(|index| {
        let silence_timeout = SHORT_SILENCE_TIMEOUT;
        let config = NetworkConfig { silence_timeout, ..cluster.create_config(index) };
        cluster.start_with_config(index, config)
    });
    expect_session(&dialer, &acceptor);
    std::thread::sleep(SHORT_SILENCE_TIMEOUT * 3 / 2);
    exchange_frames(&dialer, &acceptor);
}

#[test]
fn paused_endpoint_does_not_count_its_pause_as_silence() {
    let cluster = Cluster::new(2);
    let dialer = cluster.start_endpoint(DIALER);
    let silence_timeout = SHORT_SILENCE_TIMEOUT;
    let config = NetworkConfig { silence_timeout, ..cluster.create_config(ACCEPTOR) };
    let (event_sender, events) = std::sync::mpsc::channel();
    let mut has_paused = false;
    let handle_event = move |event| {
        // A pause at `Connected` would hold back the end of the handshake if this end has dialed.
        if matches!(event, NetworkEvent::Frame(_)) && !std::mem::replace(&mut has_paused, true) {
            std::thread::sleep(silence_timeout * 3 / 2);
        }
        if !matches!(event, NetworkEvent::LinkStatuses(_)) {
            event_sender.send(event).unwrap();
        }
    };
    let socket = cluster.sockets[ACCEPTOR.to_usize()].try_clone().unwrap();
    let network = Network::start(config, socket, handle_event).unwrap();
    let acceptor = Endpoint::new(network, events);
    expect_session(&dialer, &acceptor);
    exchange_frames(&dialer, &acceptor);
}
