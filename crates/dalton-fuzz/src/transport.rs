//! What reaches the peer port: packets from anyone, and a peer's datagrams inside QUIC.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::LazyLock;
use std::time::Instant;

use dalton_transport::{
    DEFAULT_SILENCE_TIMEOUT, PeerConfig, Route, TlsIdentity, Transport, TransportConfig, testing,
};
use dalton_types::{Signer, ValidatorIndex, decode, encode};

use crate::samples::CHAIN;

const ADDRESS: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 7100);

/// What validators 0 and 1 know of each other.
static PEERS: LazyLock<[PeerConfig; 2]> = LazyLock::new(|| {
    [0, 1].map(|index| {
        let identity = TlsIdentity::new(&CHAIN.validator_keys[index], CHAIN.context.chain_id);
        let public_key = CHAIN.validator_keys[1 - index].get_public_key();
        PeerConfig {
            public_key,
            crypto: identity.unwrap().create_peer_crypto(&public_key).unwrap(),
        }
    })
});

fn create_transport(index: u16, now: Instant) -> Transport {
    let config = TransportConfig {
        chain_id: CHAIN.context.chain_id,
        local_index: ValidatorIndex(index),
        public_key: PEERS[usize::from(1 - index)].public_key,
        silence_timeout: DEFAULT_SILENCE_TIMEOUT,
        seed: [index as u8; 32],
    };
    let mut transport = Transport::new(config, now);
    transport.set_peer(now, ValidatorIndex(1 - index), Some(PEERS[usize::from(index)].clone()));
    transport
}

fn take_packets(transport: &mut Transport, now: Instant) -> Vec<Vec<u8>> {
    let mut buffer = Vec::new();
    std::iter::from_fn(|| transport.poll_transmit(now, 1, &mut buffer).map(|_| buffer.clone()))
        .collect()
}

/// Returns validator 0's dial and probe.
pub fn create_packets() -> Vec<Vec<u8>> {
    let now = Instant::now();
    let mut transport = create_transport(0, now);
    transport
        .set_routes(ValidatorIndex(1), vec![Route { address: ADDRESS, max_packet_bytes: 1200 }]);
    take_packets(&mut transport, now);
    transport.handle_timeout(now);
    take_packets(&mut transport, now)
}

pub fn check_packet(input: &[u8]) {
    let now = Instant::now();
    let mut transport = create_transport(1, now);
    transport.handle_unreachable(ADDRESS, input);
    transport.handle_packet(now, ADDRESS, None, input.into());
    assert_eq!(transport.poll_event(now), None);
    assert!(take_packets(&mut transport, now).concat().len() <= input.len(), "amplification");
}

pub fn create_datagram_lists() -> Vec<Vec<u8>> {
    vec![encode(&testing::list_sample_datagrams())]
}

pub fn check_datagram_list(input: &[u8]) {
    testing::check_datagrams(decode(input).unwrap_or_else(|_| vec![input.to_vec()]));
}
