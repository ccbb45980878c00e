//! Publishes batches without regard to its quota. Their transactions have valid signatures and an
//! unknown sender, so they cost the full check and get no position.

use dalton_validator::Event;
use serde::Deserialize;

use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;
use crate::scenario::{ScenarioError, check_range};

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FloodingBatches {
    /// After each close.
    batch_count: u8,
    /// Per batch.
    transaction_count: u16,
}

impl BehaviourConfig for FloodingBatches {
    fn validate(&self) -> Result<(), ScenarioError> {
        check_range("byzantine.transaction_count", self.transaction_count.into(), 1.0, 20_000.0)
    }

    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(*self)
    }
}

impl Interceptor for FloodingBatches {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event) {
        let is_close = matches!(event, Event::Close(_));
        context.deliver_event(event);
        if !is_close {
            return;
        }
        let now_ms = context.read_clock().to_timestamp();
        for _ in 0..self.batch_count {
            let transactions = context.create_filler_transactions(self.transaction_count.into());
            context.publish_batch(now_ms, &transactions);
            context.record_attack(Attack::FloodBatch);
        }
    }
}
