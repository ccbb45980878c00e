//! Answering requests for batches, at the pace of [`crate::batch_server`].

use std::collections::BTreeMap;
use std::sync::Arc;

use dalton_replica::{ChainView, log_invalid_message};
use dalton_types::{BatchId, Height, ValidatorIndex};

use super::BatchExchange;
use super::fetching::MAX_REQUESTED_BATCH_COUNT;
use crate::{Action, Environment, Message};

impl BatchExchange {
    pub fn handle_batch_request(
        &mut self,
        env: &mut Environment,
        chain: &impl ChainView,
        sender: ValidatorIndex,
        height: Height,
        ids: &[BatchId],
    ) {
        if ids.len() > MAX_REQUESTED_BATCH_COUNT {
            return log_invalid_message(sender, "a request for too many batches");
        }
        self.server.queue_requests(env.now.monotonic, sender, height, ids);
        self.serve_batches(env, chain);
    }

    /// Call this at each tick.
    pub fn serve_batches(&mut self, env: &mut Environment, chain: &impl ChainView) {
        if !self.server.has_requests() {
            return;
        }
        let mut stored = BTreeMap::<_, Vec<BatchId>>::new();
        let has_backlog = self.flow.has_standing_queue();
        for (peer, request) in
            self.server.take_due_requests(env, &mut self.send_queues, has_backlog)
        {
            if let Some(pooled) = self.pool.get_batch(&request.id) {
                env.outbox.send_message(peer, Message::FetchedBatch(Arc::clone(&pooled.batch)));
            } else {
                let height = self.pool.get_committed_height(&request.id).unwrap_or(request.height);
                stored.entry((height, peer)).or_default().push(request.id);
            }
        }
        for ((height, recipient), ids) in stored {
            if height <= chain.get_committed_height() {
                env.outbox.push_action(Action::ServeBatches { recipient, height, ids });
            }
        }
    }
}
