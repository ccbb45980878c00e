//! Stays reachable and never asks for a view change, but proposes nothing. Only a timeout ends its
//! view, and only if every honest validator of a bare quorum reaches that timeout.
//!
//! With `recipient_count` some honest validators get the proposals, which leaves no evidence and no quorum.

use dalton_consensus::Message;
use dalton_validator::Action;
use serde::Deserialize;

use super::actions::{get_message, hide_view_request};
use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SilentLeader {
    #[serde(default)]
    recipient_count: usize,
}

impl BehaviourConfig for SilentLeader {
    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(*self)
    }
}

impl Interceptor for SilentLeader {
    fn handle_action(&mut self, context: &mut Context<'_>, mut action: Action) {
        hide_view_request(&mut action);
        match get_message(&mut action) {
            Some(message @ Message::Proposal { .. }) => {
                let honest = context.coalition.plan.get_honest().iter_indexes();
                for recipient in honest.take(self.recipient_count) {
                    context.send_message(recipient, message.clone());
                }
                context.record_attack(Attack::WithheldProposal)
            }
            _ => context.emit_action(action),
        }
    }
}
