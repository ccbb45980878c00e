//! Sends each own batch to the accomplices and to a few honest validators, and serves none.
//!
//! The coalition lists the batch, so one honest vote puts it in a block, and everyone else must
//! find the honest validator that holds it.

use dalton_consensus::Message;
use dalton_validator::{Action, PeerMessage};
use rand::seq::IteratorRandom;
use serde::Deserialize;

use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SelectiveBatches {
    /// The honest recipients, drawn anew for each batch.
    recipient_count: u8,
}

impl BehaviourConfig for SelectiveBatches {
    fn needs_whole_batches(&self) -> bool {
        true
    }

    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(*self)
    }
}

impl Interceptor for SelectiveBatches {
    fn handle_action(&mut self, context: &mut Context<'_>, action: Action) {
        match action {
            Action::Broadcast(PeerMessage::Consensus(message @ Message::Batch { .. })) => {
                context.record_attack(Attack::SelectiveBatch);
                context.send_to_accomplices(&message);
                let honest = context.coalition.plan.get_honest().iter_indexes();
                for recipient in honest.sample(context.rng, self.recipient_count.into()) {
                    context.send_message(recipient, message.clone());
                }
            }
            Action::ServeBatches { recipient, .. }
            | Action::Send {
                recipient,
                message: PeerMessage::Consensus(Message::Batch { .. } | Message::FetchedBatch(_)),
            } if !context.is_accomplice(recipient) => {}
            action => context.emit_action(action),
        }
    }
}
