//! Endpoints on OS-chosen ports, and assertions on their events.

use std::net::UdpSocket;
use std::sync::mpsc::{Receiver, channel};
use std::time::Duration;

use bytes::Bytes;
use dalton_network::{
    EmulationConfig, Frame, LinkEmulator, Network, NetworkConfig, NetworkEvent, NetworkSender,
    Priority,
};
use dalton_types::ValidatorIndex;
use dalton_types::testing::TestChain;

pub const TIMEOUT: Duration = Duration::from_secs(60);
pub const SHORT_SILENCE_TIMEOUT: Duration = Duration::from_secs(3);
pub const DIALER: ValidatorIndex = ValidatorIndex(0);
pub const ACCEPTOR: ValidatorIndex = ValidatorIndex(1);

/// Keeps every socket bound, so that an endpoint can restart on its port.
pub struct Cluster {
    pub chain: TestChain,
    pub sockets: Vec<UdpSocket>,
}

impl Cluster {
    pub fn new(validator_count: usize) -> Self {
        let bind_socket = |_| UdpSocket::bind("127.0.0.1:0").unwrap();
        Self {
            chain: TestChain::new(&vec![1; validator_count], 1),
            sockets: (0..validator_count).map(bind_socket).collect(),
        }
    }

    pub fn get_address(&self, index: ValidatorIndex) -> String {
        self.sockets[index.to_usize()].local_addr().unwrap().to_string()
    }

    /// The silence timeout is long, so that a busy machine ends no session.
    pub fn create_config(&self, index: ValidatorIndex) -> NetworkConfig {
        let context = self.chain.context.clone();
        let addresses = context.validators.iter_indexes().map(|i| self.get_address(i)).collect();
        let private_key = self.chain.validator_keys[index.to_usize()].clone();
        let config = NetworkConfig::new(context, private_key, addresses);
        NetworkConfig { silence_timeout: 2 * TIMEOUT, ..config }
    }

    pub fn start_endpoint(&self, index: ValidatorIndex) -> Endpoint {
        self.start_with_config(index, self.create_config(index))
    }

    pub fn start_with_config(&self, index: ValidatorIndex, config: NetworkConfig) -> Endpoint {
        let socket = self.sockets[index.to_usize()].try_clone().unwrap();
        let (event_sender, events) = channel();
        let handle_event = move |event| {
            if !matches!(event, NetworkEvent::LinkStatuses(_)) {
                let _ = event_sender.send(event);
            }
        };
        Endpoint::new(Network::start(config, socket, handle_event).unwrap(), events)
    }

    pub fn start_emulated(
        &self,
        index: ValidatorIndex,
        silence_timeout: Duration,
    ) -> (Endpoint, LinkEmulator) {
        let emulator = LinkEmulator::new(&EmulationConfig::default()).unwrap();
        let mut config = NetworkConfig { silence_timeout, ..self.create_config(index) };
        config.emulator = Some(emulator.clone());
        (self.start_with_config(index, config), emulator)
    }

    /// Returns the connected dialer and acceptor.
    pub fn start_pair(&self) -> (Endpoint, Endpoint) {
        let (dialer, acceptor) = (self.start_endpoint(DIALER), self.start_endpoint(ACCEPTOR));
        expect_session(&dialer, &acceptor);
        (dialer, acceptor)
    }
}

pub struct Endpoint {
    pub network: Network,
    pub sender: NetworkSender,
    pub events: Receiver<NetworkEvent>,
}

impl Endpoint {
    pub fn new(network: Network, events: Receiver<NetworkEvent>) -> Self {
        Self { sender: network.get_sender(), network, events }
    }

    #[track_caller]
    pub fn receive_event(&self) -> NetworkEvent {
        self.events.recv_timeout(TIMEOUT).expect("no event within the timeout")
    }

    #[track_caller]
    pub fn expect_connected(&self) -> ValidatorIndex {
        match self.receive_event() {
            NetworkEvent::Connected(peer) => peer,
            event => panic!("expected Connected, received {event:?}"),
        }
    }

    #[track_caller]
    pub fn expect_disconnected(&self) -> ValidatorIndex {
        match self.receive_event() {
            NetworkEvent::Disconnected(peer) => peer,
            event => panic!("expected Disconnected, received {event:?}"),
        }
    }

    #[track_caller]
    pub fn expect_frame(&self) -> Frame {
        match self.receive_event() {
            NetworkEvent::Frame(frame) => frame,
            event => panic!("expected a frame, received {event:?}"),
        }
    }
}

#[track_caller]
pub fn expect_session(dialer: &Endpoint, acceptor: &Endpoint) {
    assert_eq!(dialer.expect_connected(), ACCEPTOR);
    assert_eq!(acceptor.expect_connected(), DIALER);
}

#[track_caller]
pub fn expect_reconnection(dialer: &Endpoint, acceptor: &Endpoint) {
    assert_eq!(dialer.expect_disconnected(), ACCEPTOR);
    assert_eq!(acceptor.expect_disconnected(), DIALER);
    expect_session(dialer, acceptor);
    exchange_frames(dialer, acceptor);
}

/// Checks that each priority delivers in each direction.
#[track_caller]
pub fn exchange_frames(dialer: &Endpoint, acceptor: &Endpoint) {
    for (source, peer, destination) in [(dialer, ACCEPTOR, acceptor), (acceptor, DIALER, dialer)] {
        for priority in Priority::ALL {
            source.sender.send_frame(peer, priority, Bytes::from_static(b"probe")).unwrap();
            let frame = destination.expect_frame();
            assert_eq!((frame.priority, &frame.payload[..]), (priority, &b"probe"[..]));
        }
    }
}

/// Returns bytes that depend on `sequence` and on their offset.
pub fn create_payload(sequence: usize, length: usize) -> Bytes {
    (0..length).map(|offset| ((sequence + offset) % 251) as u8).collect()
}
