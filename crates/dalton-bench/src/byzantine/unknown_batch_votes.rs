//! Fills its time votes with ids of batches that do not exist, different for each Byzantine
//! validator.

use std::sync::Arc;

use dalton_consensus::Message;
use dalton_types::{BatchId, Digest, MAX_LISTED_BATCHES_PER_OWNER, TimeVote, TimeVoteSet};
use dalton_validator::Action;
use rand::RngExt;
use serde::Deserialize;

use super::actions::get_message;
use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UnknownBatchVotes {
    /// Per owner, as far as a valid vote has room.
    batch_count: u8,
}

impl BehaviourConfig for UnknownBatchVotes {
    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(*self)
    }
}

impl UnknownBatchVotes {
    /// All votes of one message share `template`, which keeps a resent backlog within a frame.
    fn add_junk(&self, context: &Context<'_>, vote: TimeVote, template: BatchId) -> TimeVote {
        let mut batches = Vec::new();
        for owner in context.get_chain().validators.iter_indexes() {
            let held = vote.batches.iter().filter(|id| id.owner == owner).copied();
            let junk = (1..=self.batch_count.into()).map(|size_bytes| BatchId {
                owner,
                size_bytes,
                ..template
            });
            batches.extend(held.chain(junk).take(MAX_LISTED_BATCHES_PER_OWNER));
        }
        batches.sort_unstable();
        context.sign_time_vote(vote.reading, batches)
    }
}

impl Interceptor for UnknownBatchVotes {
    fn handle_action(&mut self, context: &mut Context<'_>, mut action: Action) {
        if let Some(Message::TimeVotes(set)) = get_message(&mut action) {
            let template = BatchId {
                owner: context.get_index(),
                flush_ms: context.read_clock().to_timestamp(),
                size_bytes: 0,
                digest: Digest(context.rng.random()),
            };
            let add_junk = |vote| self.add_junk(context, set.unpack_vote(vote), template);
            *set = Arc::new(TimeVoteSet::pack(&set.votes.iter().map(add_junk).collect::<Vec<_>>()));
            context.record_attack(Attack::UnknownBatchVote);
        }
        context.emit_action(action);
    }
}
