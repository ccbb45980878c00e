//! As leader, puts an honest time vote that is dated ahead of the cluster's clock into its next
//! proposal, where the vote is evidence against its signer.

use std::sync::Arc;

use dalton_consensus::Message;
use dalton_types::{TimeVote, TimeVoteSet};
use dalton_validator::{Action, Event, PeerMessage};
use serde::Deserialize;

use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;

/// A vote that is less far ahead proves no skew that the ledger penalizes.
const MIN_SKEW_MS: u64 = 150;

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FutureVoteInclusion {}

impl BehaviourConfig for FutureVoteInclusion {
    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(FutureVoteInterceptor::default())
    }
}

#[derive(Default)]
struct FutureVoteInterceptor {
    /// The first such vote since the last proposal.
    pending_vote: Option<TimeVote>,
}

impl Interceptor for FutureVoteInterceptor {
    fn handle_event(&mut self, context: &mut Context<'_>, event: Event) {
        if let Event::Message { message: PeerMessage::Consensus(Message::TimeVotes(set)), .. } =
            &event
            && self.pending_vote.is_none()
        {
            let threshold_ms = context.read_clock().to_timestamp().add_ms(MIN_SKEW_MS);
            let vote = set.votes.iter().find(|vote| vote.reading.timestamp_ms > threshold_ms);
            self.pending_vote = vote.map(|vote| set.unpack_vote(vote));
        }
        context.deliver_event(event);
    }

    fn handle_action(&mut self, context: &mut Context<'_>, mut action: Action) {
        if let Action::Broadcast(PeerMessage::Consensus(Message::Proposal { proposal, .. })) =
            &mut action
        {
            context.record_attack(Attack::FutureVoteAttempt);
            if let Some(vote) = self.pending_vote.take() {
                let votes = Arc::make_mut(&mut proposal.time_votes);
                votes.quorum = insert_vote(&votes.quorum, vote);
                context.record_attack(Attack::FutureVote);
            }
        }
        context.emit_action(action);
    }
}

/// Returns `set` with `inserted`, which replaces any vote of the same validator.
fn insert_vote(set: &TimeVoteSet, inserted: TimeVote) -> TimeVoteSet {
    let validator = inserted.reading.validator;
    let others = set.votes.iter().filter(|vote| vote.reading.validator != validator);
    let mut votes: Vec<_> = others.map(|vote| set.unpack_vote(vote)).chain([inserted]).collect();
    votes.sort_by_key(|vote| vote.reading.validator);
    TimeVoteSet::pack(&votes)
}
