//! A full mesh of mutually authenticated QUIC links that carry opaque frames.
//!
//! The crate does no I/O and reads no clock. A driver passes packets, frames and the time to a
//! [`Transport`]. After any inputs it calls [`Transport::poll_event`] until that returns `None`,
//! then [`Transport::poll_transmit`] likewise, and then [`Transport::get_deadline`].
//!
//! # Contract
//!
//! - For each peer, [`TransportEvent::Connected`] and [`TransportEvent::Disconnected`] alternate.
//!   The time between the two is a *session*, and frames are delivered only in a session.
//! - In each session, the `Control` frames delivered are a prefix of those sent. So are the `Bulk`
//!   frames. Whenever one may have been lost, the session ends at both ends.
//! - A frame of another priority is delivered at most once, in any order, and only in its own session.
//! - A new session starts as soon as the peer is reachable. Frames sent without one are dropped.

mod black_hole;
mod config;
mod congestion;
mod connection_id;
mod interface_pacer;
mod link;
mod mirror;
mod peer;
mod probe;
mod proof_relay;
mod rate_limiter;
mod receiver;
mod retirement_notice;
mod sender;
mod session;
#[cfg(feature = "testing")]
pub mod testing;
mod tls;
mod transport;
mod wire;

use std::net::{IpAddr, SocketAddr};

use bytes::Bytes;
use dalton_types::{Priority, ValidatorIndex};

pub use config::{
    DEFAULT_SILENCE_TIMEOUT, MAX_PACKET_BYTES, PeerConfig, PeerCrypto, Route, TransportConfig,
};
pub use probe::{IdentityMismatch, PROBE_BYTES, Probe};
pub use proof_relay::{ProofRelay, RelayOutput};
pub use quinn_proto;
pub use retirement_notice::{RetirementNotice, RetirementNotices};
pub use tls::{TlsIdentity, create_stream_client_config, decode_spki};
pub use transport::Transport;
pub use wire::{FrameLimits, FrameTooLarge, check_frame_length, get_accounted_bytes};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TransportEvent {
    /// A session has started. Frames sent to this peer earlier may have been lost.
    Connected(ValidatorIndex),
    Disconnected(ValidatorIndex),
    /// `payload` may share the allocation of its packet, so copy what is retained for long.
    Frame {
        sender: ValidatorIndex,
        priority: Priority,
        payload: Bytes,
    },
}

/// Describes the UDP payloads that [`Transport::poll_transmit`] has written to its buffer.
#[derive(Clone, Copy, Debug)]
pub struct Transmit {
    /// `None` for the answer to a probe from an address that is no peer's.
    pub peer: Option<ValidatorIndex>,
    pub destination: SocketAddr,
    pub source_ip: Option<IpAddr>,
    /// The size of each packet but the last, if the buffer holds several.
    pub segment_bytes: Option<usize>,
}

impl Transmit {
    fn from_quic(peer: ValidatorIndex, transmit: &quinn_proto::Transmit) -> Self {
        Self {
            peer: Some(peer),
            destination: transmit.destination,
            source_ip: transmit.src_ip,
            segment_bytes: transmit.segment_size,
        }
    }
}
