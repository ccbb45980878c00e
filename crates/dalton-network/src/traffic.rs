//! Byte counts of the packets sent to each peer.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use dalton_emulation::PACKET_HEADER_BYTES;
use dalton_transport::Transmit;
use dalton_types::{MAX_VALIDATOR_COUNT, ValidatorIndex};

/// Clones share their state.
#[derive(Clone, Debug)]
pub struct TrafficCounters(Arc<[AtomicU64]>);

impl Default for TrafficCounters {
    fn default() -> Self {
        Self((0..MAX_VALIDATOR_COUNT).map(|_| AtomicU64::new(0)).collect())
    }
}

impl TrafficCounters {
    /// Includes retransmissions, and the size of IPv4 and UDP headers.
    pub fn get_sent_bytes(&self, peer: ValidatorIndex) -> u64 {
        self.0.get(peer.to_usize()).map_or(0, |counter| counter.load(Ordering::Relaxed))
    }

    pub(crate) fn record_transmit(&self, transmit: &Transmit, content_bytes: usize) {
        if let Some(peer) = transmit.peer {
            let packet_count =
                transmit.segment_bytes.map_or(1, |size| content_bytes.div_ceil(size));
            let byte_count = content_bytes + packet_count * PACKET_HEADER_BYTES;
            self.0[peer.to_usize()].fetch_add(byte_count as u64, Ordering::Relaxed);
        }
    }
}
