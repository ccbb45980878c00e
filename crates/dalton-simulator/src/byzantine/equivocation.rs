//! Tells different validators different things about one view and height.
//!
//! As a leader it sends half of the honest validators another valid proposal. As a voter it answers
//! each honest vote with its own vote for the same block, to that validator alone, so that every
//! side of a split gets the coalition's stake and some get a certificate that the others lack. Its
//! `NewView` messages deny that it holds a certificate.

use std::sync::Arc;

use dalton_consensus::{Message, NewViewContent};
use dalton_types::{Proposal, TimeVoteSet, VoteContent};
use dalton_validator::{Action, Event, PeerMessage};
use rand::RngExt;
use serde::Deserialize;

use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;
use crate::scenario::{ScenarioError, check_range};

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Equivocation {
    /// The probability of splitting a proposal, and of leaving an honest vote unanswered.
    probability: f64,
    /// Also broadcasts its true votes, which gives honest validators evidence against it.
    broadcast_votes: bool,
}

impl Default for Equivocation {
    fn default() -> Self {
        Self { probability: 0.2, broadcast_votes: false }
    }
}

impl BehaviourConfig for Equivocation {
    fn validate(&self) -> Result<(), ScenarioError> {
        check_range("byzantine.probability", self.probability, 0.0, 1.0)
    }

    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(*self)
    }
}

impl Interceptor for Equivocation {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event) {
        if let Event::Message {
            sender, message: PeerMessage::Consensus(Message::Vote(vote)), ..
        } = &event
            && !context.is_accomplice(*sender)
            && !context.rng.random_bool(self.probability)
        {
            let timestamp_ms = context.read_clock().to_timestamp();
            let content = VoteContent { timestamp_ms, ..vote.get_content() };
            let answer = context.sign_vote(context.get_index(), content);
            context.send_message(*sender, Message::Vote(answer));
        }
        context.deliver_event(event);
    }

    fn handle_action(&mut self, context: &mut Context<'_>, mut action: Action) {
        match &mut action {
            Action::Broadcast(PeerMessage::Consensus(Message::Vote(vote)))
                if !self.broadcast_votes =>
            {
                return context.send_to_accomplices(&Message::Vote(*vote));
            }
            Action::Broadcast(PeerMessage::Consensus(message))
                if matches!(message, Message::Proposal { .. })
                    && context.rng.random_bool(self.probability) =>
            {
                let mut other = message.clone();
                if let Message::Proposal { proposal, .. } = &mut other {
                    alter_proposal(context, proposal);
                }
                if other != *message {
                    context.record_attack(Attack::Equivocation);
                }
                context.send_to_accomplices(message);
                for recipient in context.coalition.plan.get_honest().iter_indexes() {
                    let version = if context.rng.random() { &other } else { &*message };
                    context.send_message(recipient, version.clone());
                }
                return;
            }
            Action::Send {
                message: PeerMessage::Consensus(Message::NewView(new_view)), ..
            } => {
                let (chain, view) = (context.get_chain(), new_view.view);
                let content = NewViewContent { epoch: chain.epoch, view, highest_target: None };
                new_view.highest_certificate = None;
                new_view.signature =
                    chain.sign_message(context.get_key(context.get_index()), &content);
            }
            _ => {}
        }
        context.emit_action(action);
    }
}

/// Dates the coalition's time votes 1 ms later.
pub(super) fn alter_proposal(context: &Context<'_>, proposal: &mut Proposal) {
    let set = &proposal.time_votes.quorum;
    let mut votes: Vec<_> = set.votes.iter().map(|vote| set.unpack_vote(vote)).collect();
    for vote in votes.iter_mut().filter(|vote| context.is_accomplice(vote.reading.validator)) {
        vote.reading.timestamp_ms = vote.reading.timestamp_ms.add_ms(1);
        *vote = context.sign_time_vote(vote.reading, vote.batches.clone());
    }
    Arc::make_mut(&mut proposal.time_votes).quorum = TimeVoteSet::pack(&votes);
}
