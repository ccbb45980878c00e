//! Fills its time votes with ids of batches that do not exist, different for each Byzantine
//! validator.

use std::sync::Arc;

use dalton_consensus::Message;
use dalton_types::{
    BatchId, Digest, MAX_LISTED_BATCHES_PER_OWNER, SlotKind, TimeVote, TimeVoteSet,
};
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
    /// All votes of one message share `digest`, which keeps a resent backlog within a frame.
    fn add_unknown_ids(&self, context: &Context<'_>, vote: TimeVote, digest: Digest) -> TimeVote {
        let close_ms = vote.reading.close_ms;
        let expired_ms =
            close_ms.subtract_ms(context.get_chain().parameters.get_batch_lifetime_ms());
        let iter_slots = |kind: SlotKind| kind.iter_slots(expired_ms, close_ms).rev();
        let slots: Vec<_> =
            iter_slots(SlotKind::Regular).chain(iter_slots(SlotKind::Bid)).collect();
        let mut batches = Vec::new();
        for owner in context.get_chain().validators.iter_indexes() {
            let held: Vec<_> =
                vote.batches.iter().filter(|id| id.owner == owner).copied().collect();
            let free_slots =
                slots.iter().filter(|&&slot_ms| held.iter().all(|id| id.flush_ms != slot_ms));
            let unknown = free_slots.take(self.batch_count.into()).map(|&flush_ms| BatchId {
                owner,
                flush_ms,
                size_bytes: 1,
                digest,
            });
            batches.extend(held.iter().copied().chain(unknown).take(MAX_LISTED_BATCHES_PER_OWNER));
        }
        batches.sort_unstable();
        context.sign_time_vote(vote.reading, batches)
    }
}

impl Interceptor for UnknownBatchVotes {
    fn handle_action(&mut self, context: &mut Context<'_>, mut action: Action) {
        if let Some(Message::TimeVotes(set)) = get_message(&mut action) {
            let digest = Digest(context.rng.random());
            let add_ids = |vote| self.add_unknown_ids(context, set.unpack_vote(vote), digest);
            *set = Arc::new(TimeVoteSet::pack(&set.votes.iter().map(add_ids).collect::<Vec<_>>()));
            context.record_attack(Attack::UnknownBatchVote);
        }
        context.emit_action(action);
    }
}
