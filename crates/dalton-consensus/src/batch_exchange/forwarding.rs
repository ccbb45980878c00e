//! Forwarding the batches of a proposal or a time vote to the validators that would have to fetch them.
//!
//! After a restart or a partition, a validator lacks batches that the others list. Fetching them
//! would add a round trip to the first commit. The budget confines this to light loads, and a heavy
//! one is dominated by the transfer time anyway.

use std::collections::BTreeMap;
use std::sync::Arc;

use dalton_types::{Application, BatchId, MonotonicTime, TimeVoteSet, ValidatorIndex};

use super::BatchExchange;
use crate::Message;
use crate::batch_pool::VoteKind;
use crate::chain_state::ChainState;
use crate::environment::Environment;
use crate::timing::FORWARDING_PERIOD;

/// Per peer, after each view change or reconnection. The batches share a link with votes.
const MAX_FORWARDED_BYTES: u64 = 64 << 10;

#[derive(Debug, Default)]
pub(super) struct ForwardedBytes {
    disrupted_at: MonotonicTime,
    by_peer: BTreeMap<ValidatorIndex, u64>,
}

impl BatchExchange {
    /// Sends each peer those of a proposed block's `ids` that its vote does not list. Call this
    /// after sending the proposal, because a peer accepts only batches that it has requested.
    pub fn forward_batches(
        &mut self,
        env: &mut Environment,
        time_votes: &TimeVoteSet,
        ids: &[BatchId],
    ) {
        if !env.recovery.has_recent_disruption(env.now.monotonic) {
            return;
        }
        for peer in env.peers.rank_sources() {
            let unlisted = ids.iter().filter(|id| !time_votes.has_listing(peer, id));
            self.send_within_budget(env, peer, unlisted);
        }
    }

    /// Sends a leader that has just connected the batches of other owners. Call this after sending
    /// it time votes, on which it requests what it lacks.
    pub fn forward_batches_to_leader(
        &mut self,
        env: &mut Environment,
        chain: &ChainState<impl Application>,
    ) {
        let (own_index, now) = (env.identity.index, env.now.monotonic);
        let Some(leader) = chain.leader.filter(|&leader| leader != own_index) else { return };
        if now <= env.peers.get_connection_time(leader) + FORWARDING_PERIOD {
            let ids = self.pool.list_batches(
                VoteKind::Time,
                chain.tree.committed_header.time_ms,
                now,
                |_| true,
            );
            self.send_within_budget(env, leader, ids.iter().filter(|id| id.owner != own_index));
        }
    }

    fn send_within_budget<'a>(
        &mut self,
        env: &mut Environment,
        peer: ValidatorIndex,
        ids: impl Iterator<Item = &'a BatchId> + Clone,
    ) {
        let disrupted_at = env.recovery.get_last_disruption();
        if self.forwarded_bytes.disrupted_at != disrupted_at {
            self.forwarded_bytes = ForwardedBytes { disrupted_at, by_peer: BTreeMap::new() };
        }
        let forwarded_bytes = self.forwarded_bytes.by_peer.entry(peer).or_default();
        let size_bytes: u64 = ids.clone().map(|id| u64::from(id.size_bytes)).sum();
        if size_bytes > 0 && *forwarded_bytes + size_bytes <= MAX_FORWARDED_BYTES {
            *forwarded_bytes += size_bytes;
            let pooled = ids.filter_map(|id| self.pool.get_batch(id));
            let batches = pooled.map(|pooled| Arc::clone(&pooled.batch)).collect();
            env.outbox.send_message(peer, Message::ForwardedBatches(batches));
        }
    }
}
