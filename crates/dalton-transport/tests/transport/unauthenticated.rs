//! Packets from senders that hold no validator's key.

use dalton_transport::{PROBE_BYTES, PeerCrypto, Probe, RetirementNotice, Route};
use dalton_types::{ChainId, Priority, PublicKey, Signature, Signer};

use crate::mesh::*;

const UNKNOWN_NODE: usize = 9;

/// Returns the bytes that node 1 sends in response to `packet`.
fn count_response_bytes(mesh: &mut Mesh, packet: &[u8]) -> usize {
    let sent_bytes = mesh.nodes[1].sent_bytes;
    mesh.inject_packet(UNKNOWN_NODE, 1, packet);
    mesh.nodes[1].sent_bytes - sent_bytes
}

#[test]
fn only_a_new_authentic_dial_is_answered_and_never_amplified() {
    let mut mesh = Mesh::new(2, 10, 1);
    mesh.start_node(0);
    mesh.run_for(from_ms(1));
    let (_, _, dial) = std::mem::take(&mut mesh.packets).into_values().next().unwrap();
    mesh.kill_node(0);
    mesh.start_node(1);
    mesh.call_transport(1, |transport, _| transport.set_routes(get_index(0), Vec::new()));
    for index in 0..dial.len() {
        let mut changed = dial.clone();
        changed[index] ^= 1 << (index % 8);
        assert_eq!(count_response_bytes(&mut mesh, &changed), 0, "byte {index} is changed");
        assert_eq!(count_response_bytes(&mut mesh, &dial[..index]), 0);
    }
    mesh.start_node(1);
    mesh.call_transport(1, |transport, _| transport.set_routes(get_index(0), Vec::new()));
    mesh.run_steps(10_000, |mesh, _| mesh.inject_packet(UNKNOWN_NODE, 1, &dial));
    assert_eq!(mesh.nodes[1].sent_bytes, dial.len());
    assert!(mesh.nodes[1].sessions.is_empty());
}

#[test]
fn changed_and_replayed_packets_do_not_affect_a_session() {
    let mut mesh = Mesh::connect(2, 10);
    mesh.send_frame(0, 1, Priority::Datagram, 100);
    let packet = mesh.nodes[0].last_packet.clone();
    for index in 0..packet.len() * 8 {
        let mut changed = packet.clone();
        changed[index / 8] ^= 1 << (index % 8);
        assert_eq!(count_response_bytes(&mut mesh, &changed), 0);
        mesh.inject_packet(0, 1, &changed);
    }
    assert!(mesh.deliveries.is_empty());
    mesh.run_steps(100, |mesh, _| mesh.inject_packet(0, 1, &packet));
    assert_eq!((mesh.deliveries.len(), mesh.nodes[1].session_count), (1, 1));

    mesh.kill_node(0);
    mesh.run_steps(1600, |mesh, _| mesh.inject_packet(0, 1, &packet));
    assert!(mesh.nodes[1].sessions.is_empty(), "replays have kept the session alive");
}

#[test]
fn probes_are_answered_at_their_size_and_a_limited_rate() {
    let mut mesh = Mesh::connect(2, 10);
    let request = Probe::create_request(CHAIN_ID, get_index(0), PublicKey([0; 32]));
    assert_eq!(count_response_bytes(&mut mesh, &request.encode()), PROBE_BYTES);
    let answer = mesh.nodes[1].last_packet.clone();
    assert_eq!(Probe::decode(&answer).unwrap().index, get_index(1));
    assert_eq!(count_response_bytes(&mut mesh, &answer), 0);
    let is_answered = |_: &u32| count_response_bytes(&mut mesh, &request.encode()) > 0;
    assert_eq!((0..1000).filter(is_answered).count(), 254);
}

#[test]
fn a_retired_key_gets_a_notice_of_the_size_of_its_probe_and_accepts_it_only_from_the_signer() {
    let mut mesh = Mesh::connect(2, 10);
    let (index, key) = (get_index(0), get_key(0).get_public_key());
    let notice = RetirementNotice {
        signer: get_index(1),
        configuration_number: 7,
        signature: Signature([3; 64]),
    };
    mesh.call_transport(1, |transport, _| {
        transport.set_retirement_notices([((index, key), notice)].into())
    });
    let request = Probe::create_request(CHAIN_ID, index, key).encode();
    assert_eq!(count_response_bytes(&mut mesh, &request), PROBE_BYTES);
    let answer = mesh.nodes[1].last_packet.clone();
    for (sender, expected) in [(UNKNOWN_NODE, None), (1, Some(notice))] {
        mesh.inject_packet(sender, 0, &answer);
        mesh.call_transport(0, |transport, _| {
            assert_eq!(transport.take_retirement_notices().into_values().next(), expected)
        });
    }
}

/// The dial key is correct in every case, so TLS alone decides.
#[test]
fn a_wrong_key_or_chain_is_refused_in_both_roles() {
    for dialer in [0, 1] {
        for (key_node, chain_id, expected_session_count) in
            [(0, CHAIN_ID, 1), (UNKNOWN_NODE, CHAIN_ID, 0), (0, ChainId([8; 32]), 0)]
        {
            let mut mesh = Mesh::new(2, 10, 1);
            (0..2).for_each(|node| mesh.start_node(node));
            let dial_key = create_peer_config(&get_key(0), CHAIN_ID, 1).crypto.dial_key;
            let mut config = create_peer_config(&get_key(key_node), chain_id, 1);
            config.crypto = PeerCrypto { dial_key, ..config.crypto };
            mesh.call_transport(0, |transport, now| {
                transport.set_peer(now, get_index(1), None);
                transport.set_peer(now, get_index(1), Some(config));
                let route = Route { address: get_address(1), max_packet_bytes: 1472 };
                transport.set_routes(get_index(1), vec![route]);
            });
            mesh.call_transport(1 - dialer, |transport, _| {
                transport.set_routes(get_index(dialer), Vec::new())
            });
            mesh.run_for(from_ms(3000));
            assert_eq!(mesh.nodes[1].session_count, expected_session_count);
        }
    }
}
