//! Claims a long queue delay and acknowledges no batch, so that honest validators throttle their
//! clients. It can also load one honest validator with batches that no block will hold, so that this
//! one confirms the claim.

use dalton_consensus::Message;
use dalton_consensus::dissemination::StreamMessage;
use dalton_types::{Batch, ValidatorIndex};
use dalton_validator::{Action, Event, PeerMessage};
use serde::Deserialize;

use super::actions::get_status;
use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;
use crate::scenario::{ScenarioError, check_range};

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct FalseQueueDelay {
    queue_delay_ms: u16,
    /// The index of the only recipient of the batches.
    target: u16,
    /// After each close.
    batch_count: u8,
    /// Per batch.
    transaction_count: u16,
}

impl BehaviourConfig for FalseQueueDelay {
    fn validate(&self) -> Result<(), ScenarioError> {
        check_range("byzantine.transaction_count", self.transaction_count.into(), 0.0, 20_000.0)
    }

    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(*self)
    }
}

impl Interceptor for FalseQueueDelay {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event) {
        let is_close = matches!(event, Event::Close(_));
        context.deliver_event(event);
        if !is_close {
            return;
        }
        let now_ms = context.read_clock().to_timestamp();
        for _ in 0..self.batch_count {
            let transactions = context.create_filler_transactions(self.transaction_count.into());
            let batch = Batch::new(context.get_index(), context.take_slot(now_ms), &transactions);
            context.send_batch(ValidatorIndex(self.target), batch);
            context.record_attack(Attack::FloodBatch);
        }
    }

    fn handle_action(&mut self, context: &mut Context<'_>, mut action: Action) {
        if let Some(status) = get_status(&mut action) {
            status.queue_delay_ms = self.queue_delay_ms;
            context.record_attack(Attack::FalseQueueDelay);
        }
        if let Action::Send { message: PeerMessage::Consensus(message), .. } = &action
            && matches!(message, Message::Stream(StreamMessage::Receipt(_)))
        {
            return;
        }
        context.emit_action(action);
    }
}
