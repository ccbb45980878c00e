//! What a validator and its transport tell each other about the links to peers.

use std::time::Duration;

use crate::ValidatorIndex;

/// How often a driver reports each [`LinkStatus`].
pub const LINK_STATUS_INTERVAL: Duration = Duration::from_millis(50);

/// The class of a peer message. A link sends `Control` first, then `UrgentDatagram`, `Datagram`
/// and `Bulk`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Priority {
    /// Reliable and ordered, for votes and proposals.
    Control,
    /// Reliable and ordered, for fetches and catch-up.
    Bulk,
    /// Unordered, and it may be lost without the end of the session. It should fit in one packet.
    Datagram,
    /// A `Datagram` that overtakes the others. One of up to 16 bytes also bypasses congestion control,
    /// and successive copies of it travel in separate packets.
    UrgentDatagram,
}

impl Priority {
    pub const COUNT: usize = 4;
    pub const ALL: [Self; Self::COUNT] =
        [Self::Control, Self::Bulk, Self::Datagram, Self::UrgentDatagram];

    pub const fn is_reliable(self) -> bool {
        matches!(self, Self::Control | Self::Bulk)
    }
}

/// The outgoing direction of the link to a connected peer. A faulty peer can choose its delays.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkStatus {
    pub peer: ValidatorIndex,
    /// The largest encoded datagram message that fits in one packet. A larger one is still
    /// delivered, but a lost packet then delays the larger ones behind it.
    pub max_datagram_bytes: usize,
    /// Without queueing.
    pub round_trip: Duration,
    /// The age of the oldest unsent message that is not `Bulk`, plus the queueing on the path.
    pub queue_delay: Duration,
    /// The age of the oldest unsent `Bulk` message.
    pub bulk_queue_delay: Duration,
    /// The unsent messages of all priorities.
    pub queued_bytes: usize,
    /// Whether the path has lost packets behind a lasting queue within the last seconds.
    pub has_overflow: bool,
}

impl LinkStatus {
    /// The least `max_datagram_bytes`.
    pub const MIN_DATAGRAM_BYTES: usize = 1143;
}
