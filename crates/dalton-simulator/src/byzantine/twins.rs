//! One key in two processes, each of which is correct on its own.
//!
//! The simulator starts the second process, and lets each peer hear one of the two at a time. This
//! layer only hides each twin's votes from the other, which would otherwise stop voting.

use std::collections::VecDeque;

use dalton_consensus::{Hello, Message};
use dalton_types::VoteTarget;
use dalton_validator::{Action, Event, PeerMessage};
use serde::Deserialize;

use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;

const MAX_TARGET_COUNT: usize = 16;

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Twins {}

impl BehaviourConfig for Twins {
    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(TwinInterceptor::default())
    }
}

#[derive(Default)]
struct TwinInterceptor {
    /// What this twin has recently voted for.
    targets: VecDeque<VoteTarget>,
}

impl Interceptor for TwinInterceptor {
    fn handle_action(&mut self, context: &mut Context<'_>, action: Action) {
        if let Action::Broadcast(PeerMessage::Consensus(Message::Vote(vote))) = &action {
            self.targets.push_front(vote.target);
            self.targets.truncate(MAX_TARGET_COUNT);
        }
        context.emit_action(action);
    }

    fn handle_event(&mut self, context: &mut Context<'_>, mut event: Event) {
        if let Event::Message { message: PeerMessage::Consensus(Message::Hello(hello)), .. } =
            &mut event
        {
            **hello = Hello::default();
        }
        // A vote for another block of the same view and height shows that the twins have diverged.
        if let Event::Message { message: PeerMessage::Consensus(Message::Vote(vote)), .. } = &event
            && self.targets.iter().any(|own| {
                *own != vote.target
                    && VoteTarget { header_hash: vote.target.header_hash, ..*own } == vote.target
            })
        {
            context.record_attack(Attack::Equivocation);
        }
        context.deliver_event(event);
    }
}
