//! The leader's handling of hidden batches in a backlog.
//!
//! Byzantine owners can put batches with one honest holder into every block. Each pipeline of a backlog
//! would then wait one round trip for the leader's fetch, and another for the followers'.

use std::time::Duration;

use dalton_bft::ProposalId;
use dalton_replica::ChainView;
use dalton_types::{Application, BATCH_ID_BYTES, BatchId, ValidatorMask, get_encoded_size};

use super::Replica;
use crate::timing::VOTE_WAIT_MS;

/// Per proposal and follower. Larger batches would delay the next proposals on the leader's uplink.
const MAX_PUSHED_BYTES: usize = 16 << 10;
/// A prefetch selects the votes of a whole pipeline, which is not worth repeating throughout a stall.
const MAX_PREFETCH_DURATION: Duration = Duration::from_secs(1);

impl<A: Application> Replica<A> {
    /// Fetches what the next proposals will need, while the view's start or a full pipeline delays them.
    pub(super) fn prefetch_backlog_batches(&mut self) {
        let Self { env, chain, batches, proposer, views, .. } = self;
        if proposer.is_leading() {
            let committed_at = env.recovery.get_last_commit_time().unwrap_or_default();
            let progressed_at = committed_at.max(env.recovery.get_last_disruption());
            let tip = (chain.find_leader_tip())
                .filter(|_| env.now.monotonic < progressed_at + MAX_PREFETCH_DURATION);
            if let Some(tip) = tip.filter(|tip| !chain.can_extend_block(tip) && !tip.ends_epoch) {
                proposer.prefetch_after_block(env, batches, tip);
            }
        } else if self.next_leader.or(chain.leader) == Some(env.identity.index)
            && (env.recovery.are_commits_paused(env.now.monotonic) || views.has_backlog(env, chain))
        {
            proposer.prefetch_after_block(env, batches, chain.get_committed_header());
        }
    }

    /// Sends the hidden batches of the own proposal `id` to the followers that have not listed them.
    pub(super) fn push_hidden_batches(&mut self, id: &ProposalId) {
        let Self { env, chain, batches, views, .. } = self;
        if !views.has_backlog(env, chain) || env.overload.is_overloaded() {
            return;
        }
        let parent = chain.tree.find_header(id.height.subtract_blocks(1), id.parent_hash);
        let Some((block, parent)) = chain.tree.pending.get(id).zip(parent) else { return };
        let (context, due_ms) =
            (&env.identity.context, block.derivation.time_ms.subtract_ms(VOTE_WAIT_MS));
        let votes = block.proposal.time_votes.get_listing_votes(context);
        let find_hidden_batch = |id: BatchId| {
            // An owner names the verifiers of each batch that it sends.
            let is_fetched = batches.pool.get_batch(&id)?.verifiers.is_empty();
            let voters = votes.iter_readings().map(|reading| reading.validator);
            let listers: ValidatorMask = (is_fetched || id.flush_ms <= due_ms)
                .then(|| voters.filter(|&voter| votes.has_listing(voter, &id)).collect())?;
            let stake = context.validators.sum_stake(listers.iter_indexes());
            (stake < context.validators.get_quorum_stake()).then_some((id, listers))
        };
        let ids = batches.select_batches(env, chain, &block.derivation, parent);
        let hidden: Vec<_> = ids.into_iter().filter_map(find_hidden_batch).collect();
        let total_bytes: usize =
            hidden.iter().map(|(id, _)| BATCH_ID_BYTES + id.size_bytes as usize).sum();
        // The batches at most double what the leader sends.
        if hidden.is_empty()
            || total_bytes > MAX_PUSHED_BYTES.min(get_encoded_size(&block.proposal))
        {
            return;
        }
        tracing::debug!(height = %id.height, batch_count = hidden.len(), "pushing hidden batches");
        for follower in env.peers.rank_sources() {
            let unlisted = hidden.iter().filter(|(_, listers)| !listers.contains(follower));
            let ids: Vec<_> = unlisted.map(|&(id, _)| id).collect();
            batches.handle_batch_request(env, chain, follower, id.height, &ids);
        }
    }
}
