//! The estimated size of the send queue to each peer.
//!
//! An overflow of a reliable queue ends the session, and a new session starts with a resend. So
//! whole batches, the only messages that can exceed a queue in total, wait here for space.

use std::collections::BTreeMap;

use dalton_types::{BatchId, LinkStatus, ValidatorIndex};

/// Exceeds the message header of a batch plus what a queue charges per frame.
const MESSAGE_OVERHEAD_BYTES: u64 = 512;

#[derive(Debug, Default)]
pub struct SendQueues {
    /// The size in the last link status, plus the batches sent since.
    queued_bytes: BTreeMap<ValidatorIndex, u64>,
}

impl SendQueues {
    pub fn handle_link_statuses(&mut self, links: &[LinkStatus]) {
        self.queued_bytes =
            links.iter().map(|link| (link.peer, link.queued_bytes as u64)).collect();
    }

    pub fn handle_peer_connected(&mut self, peer: ValidatorIndex) {
        self.queued_bytes.remove(&peer);
    }

    pub fn get_queued_bytes(&self, peer: ValidatorIndex) -> u64 {
        self.queued_bytes.get(&peer).copied().unwrap_or(0)
    }

    pub fn record_batch(&mut self, peer: ValidatorIndex, id: &BatchId) {
        *self.queued_bytes.entry(peer).or_default() +=
            u64::from(id.size_bytes) + MESSAGE_OVERHEAD_BYTES;
    }
}
