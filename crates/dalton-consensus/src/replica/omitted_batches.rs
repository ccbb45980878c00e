//! Fetching the batches that a block has left out and that their owner cannot deliver here.
//!
//! With the `f` stake of the Byzantine validators and one honest vote that lacks a batch, a leader
//! can leave it out of every block. The other votes of those blocks show the batch and its holders.

use dalton_replica::ChainView;
use dalton_types::{Application, BatchId, PackedTimeVote, TimeVoteSet, ValidatorMask};

use super::Replica;
use crate::Message;
use crate::timing::SILENCE_TIMEOUT;

/// Per block, this many voters are asked for the signatures of this many unknown ids.
const SIGNATURE_SOURCE_COUNT: usize = 3;
const MAX_UNKNOWN_ID_COUNT: usize = 64;

impl<A: Application> Replica<A> {
    /// Call this with the quorum of a block that has just committed.
    pub(super) fn fetch_omitted_batches(&mut self, votes: &TimeVoteSet) {
        let Self { env, chain, batches, .. } = self;
        let (now, height) = (env.now.monotonic, chain.get_committed_height().add_blocks(1));
        let is_cut_off = |&owner: &_| {
            owner != env.identity.index
                && (env.peers.is_silent(owner, now)
                    || env.peers.get_round_trip(owner) > 2 * SILENCE_TIMEOUT)
        };
        let owners: ValidatorMask =
            env.identity.context.validators.iter_indexes().filter(is_cut_off).collect();
        if owners.is_empty() || chain.get_lag_blocks() > 0 || env.overload.is_overloaded() {
            return;
        }
        let is_omitted = |id: &BatchId| {
            owners.contains(id.owner)
                && batches.pool.is_missing(id)
                && !id.is_expired_at(env.now.to_timestamp(), &env.identity.context.parameters)
        };
        let create_request = |vote: &PackedTimeVote| {
            let listed = vote.iter_indexes().map(|index| votes.dictionary[index]);
            let unknown = listed.filter(|id| is_omitted(id) && !batches.is_known_batch(id));
            let ids: Vec<_> = unknown.take(MAX_UNKNOWN_ID_COUNT).collect();
            let voter = vote.reading.validator;
            (!ids.is_empty() && !owners.contains(voter) && voter != env.identity.index)
                .then_some((voter, ids))
        };
        // The sources rotate, because a Byzantine voter can list invented ids.
        let (last, first) =
            votes.votes.split_at(height.0 as usize * SIGNATURE_SOURCE_COUNT % votes.votes.len());
        let requests = first.iter().chain(last).filter_map(create_request);
        let requests: Vec<_> = requests.take(SIGNATURE_SOURCE_COUNT).collect();
        let mut ids: Vec<_> = votes.dictionary.iter().copied().filter(is_omitted).collect();
        for (voter, ids) in requests {
            env.outbox.send_message(voter, Message::SignatureRequest(ids));
        }
        // The owner's bucket pays as for a pushed batch, so only an id that it signed may be charged.
        ids.retain(|id| {
            batches.is_fetching(id)
                || (batches.is_known_batch(id) && batches.pool.reserve_capacity(now, id))
        });
        if !ids.is_empty() {
            batches.fetch_batches(env, height, votes, ids);
        }
    }
}
