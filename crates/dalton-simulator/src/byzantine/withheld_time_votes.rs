//! Sends the leader no time vote, and nobody a skip.
//!
//! A close that one honest validator misses then has neither a quorum nor a skip certificate.

use dalton_consensus::{CloseMessage, Message};
use dalton_validator::{Action, PeerMessage};
use serde::Deserialize;

use super::actions::get_message;
use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct WithheldTimeVotes {
    /// Whether it shows its votes to the other validators that ask, so that they do not skip.
    answer_voters: bool,
}

impl BehaviourConfig for WithheldTimeVotes {
    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(*self)
    }
}

impl Interceptor for WithheldTimeVotes {
    fn handle_action(&mut self, context: &mut Context<'_>, mut action: Action) {
        let is_withheld = match &mut action {
            Action::Send { recipient, message: PeerMessage::Consensus(Message::TimeVotes(_)) } => {
                !self.answer_voters
                    || context.validator.get_status(context.now).leader == Some(*recipient)
            }
            action => matches!(
                get_message(action),
                Some(Message::Close(CloseMessage::Skips(_) | CloseMessage::RelayedVote(_)))
            ),
        };
        match is_withheld {
            true => context.record_attack(Attack::WithheldVote),
            false => context.emit_action(action),
        }
    }
}
