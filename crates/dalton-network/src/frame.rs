//! Frames, their priorities and their limits.

use std::time::Duration;

use bytes::Bytes;
use dalton_types::ValidatorIndex;

use crate::RawInstant;
use crate::{FrameTooLarge, NetworkSender};

const MIB: usize = 1 << 20;
/// Added to each frame's length in every queue limit, so that the limits also bound frame counts.
const FRAME_OVERHEAD_BYTES: usize = 256;

/// Selects one of a session's two connections. Frames are ordered only within a priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Priority {
    /// Votes, probes and proposals. Never queued behind `Bulk`.
    Control,
    /// Batches and catch-up.
    Bulk,
}

impl Priority {
    pub const ALL: [Self; 2] = [Self::Control, Self::Bulk];

    pub const fn get_max_frame_bytes(self) -> usize {
        match self {
            Self::Control => 8 * MIB,
            Self::Bulk => 12 * MIB,
        }
    }

    /// Returns the size of one peer's send queue. Exceeding it ends the session.
    pub const fn get_send_queue_bytes(self) -> usize {
        match self {
            Self::Control => 16 * MIB,
            Self::Bulk => 32 * MIB,
        }
    }

    /// Returns the size of one peer's outstanding [`InboundPermit`]s at which reading pauses.
    pub const fn get_inbound_window_bytes(self) -> usize {
        match self {
            Self::Control => MIB,
            Self::Bulk => 8 * MIB,
        }
    }

    pub(crate) fn check_frame_length(self, length: usize) -> Result<(), FrameTooLarge> {
        if length > self.get_max_frame_bytes() {
            return Err(FrameTooLarge { priority: self, length });
        }
        Ok(())
    }
}

pub(crate) fn get_accounted_bytes(payload: &Bytes) -> usize {
    payload.len() + FRAME_OVERHEAD_BYTES
}

#[derive(Debug)]
pub struct Frame {
    /// The authenticated sender.
    pub sender: ValidatorIndex,
    pub priority: Priority,
    /// Has its own allocation of exactly this length, so it can be retained without a copy.
    pub payload: Bytes,
    /// When the read of the last byte returned, or the emulated arrival of that byte.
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

    /// Stops reading the frame's connection for `duration` and up to 100 ms more, so that TCP's
    /// flow control stops the sender. No frame is lost, and a new session does not end the pause.
    pub fn pause_reads(&self, duration: Duration) {
        self.network.pause_reads(self.peer, self.priority, duration);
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
