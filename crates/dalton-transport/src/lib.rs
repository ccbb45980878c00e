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
//!
//! # Wire format
//!
//! | Item | Bytes (integers are little-endian) |
//! | --- | --- |
//! | Probe | `DALTONPR`, `u8` newest protocol version, `u8` count of earlier versions that it also speaks, 32-byte chain id, `u16` validator index, 32-byte public key, `u8` 1 in an answer |
//! | Retirement notice | `DALTONR`, `u16` signer's index, `u32` configuration number, 64-byte signature |
//! | A dial's connection id | `u16` dialer's index, `u32` random process id, `u32` sequence, 8 bytes of keyed BLAKE3 |
//! | ALPN, one name per version, newest first | `DALTONPR`, `u16` version, chain id. This binds the version and chain. |
//! | Unidirectional stream | `u8` priority (0 `Control`, 1 `Bulk`, 2 `Datagram`, 3 `UrgentDatagram`), `u16` generation, then frames: `u32` length, payload |
//! | Datagram | `u8` kind, `u16` generation, then any number of zero bytes (0, a ping), a `u64` stream offset and copied `Control` bytes (1), or a frame of that priority (2, 3) |
//!
//! The generation numbers the sessions of one connection. An end that sees a later one adopts it.

mod black_hole;
mod config;
mod congestion;
mod connection_id;
mod deadlines;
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
