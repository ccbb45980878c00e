//! Runs `dalton-transport` on UDP sockets. That crate states the contract of sessions and frames.
//!
//! One thread does all I/O and calls the event handler.

mod address;
mod config;
mod emulation;
mod error;
mod event_loop;
mod frame;
mod probe;
mod queues;
mod raw_instant;
mod retry_queue;
mod routes;
mod socket;
mod traffic;

use std::collections::BTreeMap;
use std::net::UdpSocket;
use std::sync::Arc;
use std::thread::JoinHandle;

use dalton_transport::TransportConfig;
use dalton_types::{ConfigurationProof, LinkStatus, Signer, ValidatorIndex, ValidatorSet};

pub use config::NetworkConfig;
pub use dalton_emulation::{EmulationConfig, EmulationError, LinkConditions};
pub use dalton_transport::IdentityMismatch;
pub use dalton_transport::{
    DEFAULT_SILENCE_TIMEOUT, FrameLimits, FrameTooLarge, RetirementNotice, RetirementNotices,
};
pub use dalton_types::Priority;
pub use emulation::{LinkEmulator, UpstreamQueue};
pub use error::StartError;
pub use frame::{Frame, InboundPermit};
pub use probe::{ProbeError, probe_peer};
pub use queues::NetworkSender;
use queues::Request;
pub use raw_instant::RawInstant;
pub use socket::{MAX_SOCKET_COUNT, bind_tcp_listener, bind_udp_socket};
pub use traffic::TrafficCounters;

#[derive(Debug)]
pub enum NetworkEvent {
    /// A session has started. Frames sent to this peer earlier may have been lost.
    Connected(ValidatorIndex),
    Disconnected(ValidatorIndex),
    Frame(Frame),
    /// One element per connected peer, every [`dalton_types::LINK_STATUS_INTERVAL`].
    LinkStatuses(Vec<LinkStatus>),
    /// The unverified successor of [`Network::set_configuration_proofs`], from a peer without a session.
    ConfigurationProof(Box<ConfigurationProof>),
}

type ReceivedNotices = Arc<parking_lot::Mutex<BTreeMap<ValidatorIndex, RetirementNotice>>>;

/// Owns the I/O thread. Dropping it closes every socket and joins the thread.
pub struct Network {
    route_builder: routes::RouteBuilder,
    sender: NetworkSender,
    received_notices: ReceivedNotices,
    thread: Option<JoinHandle<()>>,
}

impl Network {
    /// Starts to accept and to dial on `socket`.
    ///
    /// `handle_event` runs on the I/O thread, so it must not block. It may call a
    /// [`NetworkSender`]. To apply backpressure, it keeps each frame's [`InboundPermit`].
    pub fn start(
        config: NetworkConfig,
        socket: UdpSocket,
        handle_event: impl FnMut(NetworkEvent) + Send + 'static,
    ) -> Result<Self, StartError> {
        let route_builder = routes::RouteBuilder::new(&config)?;
        let routes = route_builder.build_routes(&config.context.validators, &config.addresses)?;
        let transport_config = TransportConfig {
            chain_id: config.context.chain_id,
            local_index: route_builder.local_index,
            public_key: config.private_key.get_public_key(),
            silence_timeout: config.silence_timeout,
            seed: rand::random(),
        };
        let initialize_thread = config.initialize_thread;
        let event_loop =
            event_loop::EventLoop::new(config, transport_config, socket, Box::new(handle_event))?;
        let (sender, received_notices) =
            (event_loop.get_sender(), event_loop.received_notices.clone());
        sender.push_request(Request::SetRoutes(routes));
        let builder = std::thread::Builder::new().name("network".to_owned());
        let thread = builder.spawn(move || {
            initialize_thread();
            event_loop.run_until_stopped()
        })?;
        Ok(Self { route_builder, sender, received_notices, thread: Some(thread) })
    }

    /// Changes the peers. Only the sessions of removed and rekeyed validators end; a new address
    /// applies to the next dial. `addresses` is as in [`NetworkConfig`].
    pub fn set_validators(
        &self,
        validators: &ValidatorSet,
        addresses: &[String],
    ) -> Result<(), StartError> {
        let routes = self.route_builder.build_routes(validators, addresses)?;
        self.sender.push_request(Request::SetRoutes(routes));
        Ok(())
    }

    /// Sets the answers to the probes of retired keys.
    pub fn set_retirement_notices(&self, notices: RetirementNotices) {
        self.sender.push_request(Request::SetRetirementNotices(notices));
    }

    /// Serves `proofs` to validators of any release, and asks those without a session for the next.
    pub fn set_configuration_proofs(&self, proofs: &[ConfigurationProof]) {
        let encodings = proofs.iter().map(|proof| dalton_types::encode(proof).into());
        self.sender.push_request(Request::SetProofs(encodings.collect()));
    }

    /// Returns at most one unverified notice per peer.
    pub fn take_retirement_notices(&self) -> Vec<RetirementNotice> {
        std::mem::take(&mut *self.received_notices.lock()).into_values().collect()
    }

    pub fn get_sender(&self) -> NetworkSender {
        self.sender.clone()
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.sender.push_request(Request::Stop);
        if self.thread.take().is_some_and(|thread| thread.join().is_err()) {
            tracing::error!("the network thread panicked");
        }
    }
}
