//! Sends no prepare or commit votes, and everything else as usual.
//!
//! With one honest validator down, nothing commits although every validator hears a quorum.

use dalton_consensus::Message;
use dalton_validator::{Action, PeerMessage};
use serde::Deserialize;

use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WithheldVotes {}

impl BehaviourConfig for WithheldVotes {
    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(*self)
    }
}

impl Interceptor for WithheldVotes {
    fn handle_action(&mut self, context: &mut Context<'_>, action: Action) {
        match action {
            // A certificate would carry the validator's own vote.
            Action::Send { message, .. } | Action::Broadcast(message)
                if matches!(
                    message,
                    PeerMessage::Consensus(Message::Vote(_) | Message::Certificate(_))
                ) =>
            {
                context.record_attack(Attack::WithheldVote)
            }
            action => context.emit_action(action),
        }
    }
}
