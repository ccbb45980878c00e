//! Received frames.

use std::time::{Duration, Instant};

use bytes::Bytes;
use dalton_types::{Priority, ValidatorIndex};

use crate::queues::Request;
use crate::{NetworkSender, RawInstant};

#[derive(Debug)]
pub struct Frame {
    /// The authenticated sender.
    pub sender: ValidatorIndex,
    pub priority: Priority,
    /// It may share the allocation of its packet, so copy what is retained for long.
    pub payload: Bytes,
    /// The real or emulated arrival of the packet that made the frame deliverable.
    pub received_at: RawInstant,
    pub permit: InboundPermit,
}

/// Counts one frame against its sender's inbound window until dropped.
///
/// Keep it for as long as the frame, or the message decoded from it, waits in a queue.
pub struct InboundPermit {
    pub(crate) network: NetworkSender,
    pub(crate) peer: ValidatorIndex,
    pub(crate) priority: Priority,
    pub(crate) byte_count: usize,
}

impl InboundPermit {
    pub fn get_sender(&self) -> ValidatorIndex {
        self.peer
    }

    /// Stops reading the sender's frames of this priority for `duration`, even in a new session.
    /// Flow control then stops the sender. Only unreliable frames are lost.
    pub fn pause_reads(&self, duration: Duration) {
        let until = Instant::now() + duration;
        self.network.push_request(Request::PauseReads(self.peer, self.priority, until));
    }
}

impl Drop for InboundPermit {
    fn drop(&mut self) {
        self.network.release_inbound_bytes(self.peer, self.priority, self.byte_count);
    }
}

impl std::fmt::Debug for InboundPermit {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "InboundPermit({} bytes)", self.byte_count)
    }
}
