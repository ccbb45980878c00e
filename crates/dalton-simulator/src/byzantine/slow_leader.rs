//! Delays each of its proposals, and never asks for a view change.

use std::time::Duration;

use dalton_consensus::Message;
use dalton_validator::Action;
use serde::Deserialize;

use super::actions::{get_message, hide_view_request};
use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SlowLeader {
    delay_ms: u16,
}

impl BehaviourConfig for SlowLeader {
    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(*self)
    }
}

impl Interceptor for SlowLeader {
    fn handle_action(&mut self, context: &mut Context<'_>, mut action: Action) {
        hide_view_request(&mut action);
        if let Some(Message::Proposal { .. }) = get_message(&mut action) {
            context.record_attack(Attack::DelayedProposal);
            context.emit_action_after(Duration::from_millis(self.delay_ms.into()), action);
        } else {
            context.emit_action(action);
        }
    }
}
