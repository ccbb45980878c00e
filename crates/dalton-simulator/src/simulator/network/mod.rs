//! The production transport on a virtual packet network.

mod crypto;
mod endpoint;
mod interface;

use std::time::Duration;

use bytes::{Bytes, BytesMut};
use dalton_types::{LinkStatus, Priority, ValidatorIndex};

pub use self::endpoint::Endpoint;
pub use self::interface::{NetworkInterface, TrafficCounts};

#[derive(Clone, Debug)]
pub struct Packet {
    pub sender: ValidatorIndex,
    pub kind: PacketKind,
    pub bytes: BytesMut,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PacketKind {
    Udp,
    /// ICMP's answer to a packet for a closed port. It quotes the start of that packet.
    PortUnreachable,
}

/// From an endpoint to the validator.
#[derive(Clone, Debug)]
pub enum LinkEvent {
    Connected(ValidatorIndex),
    Disconnected(ValidatorIndex),
    Frame { sender: ValidatorIndex, priority: Priority, payload: Bytes },
    Statuses(Vec<LinkStatus>),
}

/// From a validator to its endpoint.
pub struct LinkRequest {
    pub peer: ValidatorIndex,
    pub priority: Priority,
    pub operation: LinkOperation,
}

pub enum LinkOperation {
    SendFrame(Bytes),
    PauseReads(Duration),
    /// For all peers.
    PaceDatagrams(Duration),
}
