//! Confirms every client's submission, and discards it.

use std::cell::Cell;

use dalton_types::Transaction;
use dalton_validator::Event;
use serde::Deserialize;

use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DiscardingEntry {}

impl BehaviourConfig for DiscardingEntry {
    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(EntryInterceptor::default())
    }
}

#[derive(Default)]
struct EntryInterceptor {
    unrecorded_count: Cell<u32>,
}

impl Interceptor for EntryInterceptor {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event) {
        for _ in 0..self.unrecorded_count.take() {
            context.record_attack(Attack::DiscardedSubmission);
        }
        context.deliver_event(event);
    }

    fn is_censored(&self, _transaction: &Transaction) -> bool {
        self.unrecorded_count.update(|count| count + 1);
        true
    }
}
