//! Resending the uncommitted own batches to a peer that may have missed them, at the rate of its link.

use std::collections::VecDeque;

use dalton_types::ValidatorIndex;

use super::BatchExchange;
use crate::Environment;

/// A resend pauses at this size of the send queue. The blocks and batches that the peer requests
/// wait in the same queue, and the next commit may need them.
const MAX_RESEND_QUEUE_BYTES: u64 = 512 << 10;

impl BatchExchange {
    /// Replaces any resend to `peer` in progress. Bid slots go first, and then the oldest batches.
    pub fn start_resend(&mut self, env: &mut Environment, peer: ValidatorIndex) {
        let owned = self.pool.iter_owned_batches(env.identity.index);
        let mut ids: Vec<_> = owned.map(|pooled| pooled.batch.id).collect();
        ids.sort_by_key(|id| !id.is_in_bid_slot());
        self.pending_resends.insert(peer, VecDeque::from(ids));
        self.continue_resend(env, peer);
    }

    pub(super) fn continue_resend(&mut self, env: &mut Environment, peer: ValidatorIndex) {
        while self.send_queues.get_queued_bytes(peer) < MAX_RESEND_QUEUE_BYTES
            && let Some(id) = self.pending_resends.get_mut(&peer).and_then(VecDeque::pop_front)
        {
            if let Some(message) = self.create_batch_message(&id) {
                self.send_queues.record_batch(peer, &id);
                env.outbox.send_message(peer, message);
            }
        }
    }
}
