//! The connection between the batch builder, the pool and [`crate::dissemination`].

use std::sync::Arc;

use dalton_types::Priority;
use dalton_types::replica::{ChainView, MAX_EXECUTION_DEPTH};
use dalton_types::{LinkStatus, MonotonicTime, ValidatorIndex};

use super::{BatchArrival, BatchExchange};
use crate::dissemination::{FlushedBatch, StreamEvent, StreamMessage};
use crate::{Environment, Message, get_batch_priority};

impl BatchExchange {
    pub fn handle_stream_message(
        &mut self,
        env: &mut Environment,
        chain: &impl ChainView,
        sender: ValidatorIndex,
        message: StreamMessage,
        received_at: MonotonicTime,
    ) -> BatchArrival {
        let mut arrival = BatchArrival::NotAwaited;
        // Far behind the chain every new batch is discarded, so none is worth a repair.
        if !matches!(message, StreamMessage::AcceptedRelays(_) | StreamMessage::RepairRequest(_))
            && chain.get_lag_blocks() > MAX_EXECUTION_DEPTH
        {
            return arrival;
        }
        self.dissemination.handle_message(env, sender, message, received_at);
        while let Some(event) = self.dissemination.poll_event() {
            match event {
                StreamEvent::BatchEnded(signed) => {
                    if chain.is_slot_current(env.now.to_timestamp(), &signed.id) {
                        self.queue_signed_id(env, chain, signed);
                    }
                }
                StreamEvent::BatchAssembled(received) => {
                    arrival = self.queue_assembled_batch(env, chain, received);
                }
                StreamEvent::ChunkDiscarded { size_bytes } => {
                    self.charge_discarded_bytes(env, chain, sender, size_bytes);
                }
            }
        }
        arrival
    }

    pub fn handle_link_statuses(&mut self, env: &mut Environment, links: &[LinkStatus]) {
        self.send_queues.handle_link_statuses(links);
        links.iter().for_each(|link| self.continue_resend(env, link.peer));
        let is_backlogged = self.dissemination.handle_link_statuses(env, links);
        let was_limiting = self.builder.send_window.is_limiting();
        self.builder.send_window.start_interval(is_backlogged);
        match (was_limiting, self.builder.send_window.is_limiting()) {
            (false, true) => {
                tracing::info!("pacing transfers because the peer links are backlogged")
            }
            (true, false) => tracing::info!("transfers are no longer paced"),
            _ => {}
        }
        self.stream_transactions(env);
    }

    /// Adds the waiting transactions to the open batch, as far as it has room.
    pub(super) fn stream_transactions(&mut self, env: &mut Environment) {
        if self.dissemination.get_config().stream_batches && env.can_close() {
            let bytes = self.builder.extend_open_batch(env.now.monotonic);
            self.dissemination.append_payload(env, &bytes);
        }
    }

    pub(super) fn send_batch(&mut self, env: &mut Environment, flushed: FlushedBatch) {
        let FlushedBatch { batch, signature, verifiers, .. } = flushed;
        let whole = Message::Batch { batch: Arc::clone(batch), signature, verifiers };
        let is_streaming = self.dissemination.get_config().stream_batches;
        // A small batch of bids also travels with the votes, where no transfer can delay it. With
        // its mirror that triples its size, which congested links cannot afford.
        let is_copied = get_batch_priority(&batch.id) == Priority::Control
            && !self.builder.send_window.is_limiting()
            && self.delivery.try_charge_copy(env.now.monotonic, &batch.id);
        if !is_streaming || is_copied {
            env.outbox.broadcast_message(whole);
        }
        if is_streaming {
            self.dissemination.end_batch(env, flushed);
        }
    }
}
