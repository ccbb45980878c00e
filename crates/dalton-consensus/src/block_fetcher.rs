//! Fetching blocks that this validator missed, and serving them.
//!
//! A fetched block takes the same path as a proposed one: its batches are fetched, their
//! signatures verified, and it is executed. A peer's claim of a height only decides whom to ask.

mod window;

use std::sync::Arc;
use std::time::Duration;

use dalton_availability::get_fan_out;
use dalton_bft::{ChainState, ProposalId};
use dalton_types::replica::{ChainView, MAX_PIPELINE_DEPTH, log_invalid_message};
use dalton_types::{
    Application, Digest, Height, MonotonicTime, Proposal, QuorumCertificate, ValidatorIndex,
    ValidatorMask, get_encoded_size,
};

use self::window::BlockWindow;
pub use self::window::MAX_WINDOW_BLOCK_COUNT;
use crate::timing::{
    FAILURE_DECAY_INTERVAL, MAX_AWAITED_ROUND_TRIP, NORMAL_COMMIT_PAUSE, OVERLOAD_FETCH_DELAY,
};
use crate::{Action, Environment, Message, StoredBlock};

/// The most committed blocks in the answer to one request.
const MAX_SERVED_BLOCK_COUNT: u64 = MAX_PIPELINE_DEPTH;
/// Peers commit at slightly different times. Only a larger lag or a longer pause is a gap.
const NORMAL_LAG_BLOCKS: u64 = 4;
/// Each source of a long request sends up to a window of blocks. More are asked only while none answers.
const CATCH_UP_SOURCE_COUNT: usize = 3;
/// The blocks of one answer usually arrive within this of each other.
const MAX_ANSWER_GAP: Duration = Duration::from_millis(20);

#[derive(Debug)]
struct Request {
    sources: Vec<ValidatorIndex>,
    timeout_origin: MonotonicTime,
    /// A complete answer proves the blocks up to this height.
    last_height: Height,
    /// The block to wait for, if no committed block is expected. Otherwise it may be committed
    /// beyond `last_height`, and then no answer includes it.
    tip: Option<(Height, Digest)>,
}

#[derive(Debug, Default)]
pub struct BlockFetcher {
    /// Every uncommitted block up to this height is held with a commit proof.
    proven_height: Height,
    /// Whether the block at `proven_height` ends the epoch. Later proofs need the next epoch's set.
    is_epoch_proven: bool,
    request: Option<Request>,
    /// Of the latest request. Its answers continue after the epoch's last block has completed it.
    last_sources: ValidatorMask,
    window: BlockWindow,
    /// The last witnessed height, and since when it has been that.
    witnessed_height: (Height, MonotonicTime),
    failure_count: u32,
    /// The timeouts since the last block arrived.
    silent_count: u32,
    decayed_at: MonotonicTime,
    last_block_at: MonotonicTime,
}

/// A block from a peer whose header a certificate vouches for.
#[derive(Debug)]
pub struct FetchedBlock {
    pub id: ProposalId,
    pub proposal: Proposal,
    /// Of the header.
    pub hash: Digest,
    pub batches_hash: Digest,
    pub commit_certificate: Option<Arc<QuorumCertificate>>,
}

impl BlockFetcher {
    pub fn handle_epoch_start(&mut self) {
        if std::mem::take(&mut self.is_epoch_proven) {
            self.window.handle_fetched_epoch_end();
        }
        self.request = None;
    }

    pub fn request_blocks(
        &mut self,
        env: &mut Environment,
        chain: &mut ChainState<impl Application>,
    ) {
        let now = env.now.monotonic;
        if now >= self.decayed_at + FAILURE_DECAY_INTERVAL {
            self.decayed_at = now;
            env.peers.decay_fetch_failures();
        }
        chain.restore_required_blocks(env);
        chain.are_peers_committing = !self.detect_halt(env, chain);
        let committed_height = chain.get_committed_height();
        let proven_height = self.proven_height.max(committed_height);
        let is_paused = env.recovery.are_commits_paused(env.now.monotonic);
        // Far behind, a request for the tip would repeat the committed blocks that are arriving.
        let is_background = chain.is_catching_up && chain.are_peers_committing;
        let tip = chain.find_missing_block(is_paused).filter(|_| {
            !is_background && chain.witnessed_height <= proven_height.add_blocks(NORMAL_LAG_BLOCKS)
        });
        if let Some(request) = &self.request {
            // In a catch-up the answer queues behind resent and fetched batches.
            let may_be_queued = env.overload.is_overloaded() || is_background;
            // A request on a new link precedes the measurement of its round trip.
            let has_timed_out = |&source: &_| {
                now >= request.timeout_origin
                    + env.peers.get_fetch_timeout(source)
                    + OVERLOAD_FETCH_DELAY * may_be_queued.into()
            };
            let has_all_blocks = proven_height >= request.last_height
                || self.is_epoch_proven
                || !self.window.has_space(committed_height, proven_height.add_blocks(1));
            // The answer continues to the source's current height, which a new request would repeat.
            if has_all_blocks && is_background && now < self.last_block_at + MAX_ANSWER_GAP {
                return;
            }
            if has_all_blocks && (request.tip.is_none() || request.tip != tip) {
                self.failure_count = 0;
            } else if request.sources.iter().all(has_timed_out) {
                request.sources.iter().for_each(|&source| env.peers.record_fetch_failure(source));
                self.failure_count = self.failure_count.saturating_add(1);
                self.silent_count = self.silent_count.saturating_add(1);
            } else {
                return;
            }
            self.request = None;
        }

        if chain.get_lag_blocks() == 0 {
            self.window.reset_estimates();
        }
        let has_gap = is_paused || chain.get_lag_blocks() > NORMAL_LAG_BLOCKS;
        let validator_count = env.identity.context.validators.get_count();
        let request_count =
            (self.window.count_requests(committed_height, proven_height, validator_count))
                .min(if chain.are_peers_committing { 1 } else { u64::MAX });
        if tip.is_none() && (!has_gap || request_count == 0 || self.is_epoch_proven) {
            return;
        }
        let get_claimed_height = |source| env.peers.get_status(source).committed_height;
        let mut sources = env.peers.rank_sources();
        let has_next_block = |source| {
            let status = env.peers.get_status(source);
            (status.history_start..=status.committed_height).contains(&proven_height.add_blocks(1))
        };
        sources.retain(|&source| tip.is_some() || has_next_block(source));
        // A Byzantine validator that claims one block at a time could answer in full, slower than
        // the chain grows.
        let expected_height = (chain.witnessed_height.subtract_blocks(NORMAL_LAG_BLOCKS))
            .min(proven_height.add_blocks(MAX_SERVED_BLOCK_COUNT));
        sources.sort_by_key(|&source| get_claimed_height(source) < expected_height);
        // With a certified block missing, the first request already goes to several peers.
        sources.truncate(get_fan_out(self.failure_count.saturating_add(tip.is_some().into())));
        if chain.get_lag_blocks() > NORMAL_LAG_BLOCKS || env.overload.is_overloaded() {
            let doubling_count =
                if env.overload.is_overloaded() { 0 } else { self.silent_count.min(3) };
            sources.truncate(CATCH_UP_SOURCE_COUNT << doubling_count);
        }
        if sources.is_empty() {
            return;
        }
        let claimed_height = sources.iter().map(|&source| get_claimed_height(source)).min();
        let request_count = if tip.is_some() { 1 } else { request_count };
        let first_height = proven_height.add_blocks(1);
        let last_height = claimed_height
            .unwrap_or_default()
            .min(proven_height.add_blocks(request_count * MAX_SERVED_BLOCK_COUNT));
        tracing::debug!(%proven_height, ?tip, ?sources, "requesting blocks");
        // A source answers its requests in order.
        let heights = first_height.0..=last_height.max(first_height).0;
        for first_height in heights.step_by(MAX_SERVED_BLOCK_COUNT as usize).map(Height) {
            for &source in &sources {
                env.outbox.send_message(source, Message::BlockRequest { first_height, tip });
            }
        }
        self.window.record_requests();
        self.last_sources = sources.iter().copied().collect();
        let tip = tip.filter(|_| last_height <= proven_height);
        self.request = Some(Request { sources, timeout_origin: now, last_height, tip });
    }

    /// Returns whether the others commit nothing without this validator. Only then is a whole window
    /// requested, which would otherwise compete with the source's live traffic.
    fn detect_halt(&mut self, env: &Environment, chain: &ChainState<impl Application>) -> bool {
        let (now, context) = (env.now.monotonic, &env.identity.context);
        if self.witnessed_height.0 != chain.witnessed_height {
            self.witnessed_height = (chain.witnessed_height, now);
        }
        let other_voters = env.peers.iter_reachable().filter(|&peer| {
            let status = env.peers.get_status(peer);
            peer != env.identity.index && status.is_voter && !status.is_catching_up
        });
        // Byzantine validators can claim to vote, so an unchanged height counts too.
        let pause =
            NORMAL_COMMIT_PAUSE + Duration::from_millis(context.parameters.block_interval_ms);
        context.validators.sum_stake(other_voters) < context.validators.get_quorum_stake()
            || now >= self.witnessed_height.1 + pause
    }

    /// Returns whether `sender` may be answering a request beyond the end of the current epoch.
    pub fn expects_later_epochs(&self, sender: ValidatorIndex) -> bool {
        self.last_sources.contains(sender)
    }

    /// Returns `block` if it is needed and authentic. The caller must add it to the tree.
    pub fn accept_block(
        &mut self,
        env: &Environment,
        chain: &ChainState<impl Application>,
        sender: ValidatorIndex,
        block: StoredBlock,
    ) -> Option<FetchedBlock> {
        let size_bytes = get_encoded_size(&block) as u64;
        let StoredBlock { header, time_votes, proof } = block;
        let (height, hash) = (header.height, header.get_hash());
        let committed_height = chain.get_committed_height();
        let next_height = self.proven_height.max(committed_height).add_blocks(1);
        let has_space = self.window.has_space(committed_height, height);
        let is_current_epoch = header.epoch == env.identity.context.epoch;
        let proof = proof.filter(|_| is_current_epoch && height == next_height && has_space);
        let is_required = || {
            chain
                .iter_required_blocks()
                .any(|block| chain.find_unknown_ancestor(block) == Some((height, hash)))
        };
        if (proof.is_none() && !is_required()) || chain.is_beyond_term(&header) {
            return None;
        }
        if let Some(Err(error)) =
            proof.as_ref().map(|proof| proof.verify(&env.identity.context, &header))
        {
            log_invalid_message(sender, error);
            return None;
        }
        let proposal = Proposal { height, parent_hash: header.parent_hash, time_votes };
        let id = ProposalId::new(&proposal);
        if id.time_votes_hash != header.time_votes_hash {
            log_invalid_message(sender, "a block whose time votes do not match its header");
            return None;
        }
        self.silent_count = 0;
        if proof.is_some() {
            (self.proven_height, self.last_block_at) = (height, env.now.monotonic);
            self.window.record_block(height, size_bytes);
            self.is_epoch_proven = header.ends_epoch;
            // An answer that arrives at three times the chain's own rate never times out. A fast
            // start earns only a short pause.
            if let Some(request) = &mut self.request {
                let interval_ms = env.identity.context.parameters.block_interval_ms;
                request.timeout_origin = (request.timeout_origin
                    + Duration::from_millis(interval_ms / 3))
                .min(env.now.monotonic + MAX_AWAITED_ROUND_TRIP);
            }
        }
        Some(FetchedBlock {
            id,
            proposal,
            hash,
            batches_hash: header.batches_hash,
            commit_certificate: proof.map(|proof| proof.votes),
        })
    }
}

pub fn handle_block_request(
    env: &mut Environment,
    chain: &ChainState<impl Application>,
    sender: ValidatorIndex,
    first_height: Height,
    tip: Option<(Height, Digest)>,
) {
    let first_height = first_height.max(Height(1));
    let stored_count = (chain.get_committed_height().0 + 1).saturating_sub(first_height.0);
    if stored_count > 0 {
        let block_count = stored_count.min(MAX_SERVED_BLOCK_COUNT) as u32;
        env.outbox.push_action(Action::ServeBlocks {
            recipient: sender,
            first_height,
            block_count,
        });
    }
    // Newest first, so that each block's parent hash authenticates the next.
    let ancestry =
        tip.into_iter().flat_map(|(height, hash)| chain.tree.iter_ancestry(height, hash));
    for (header, proposal) in ancestry.take_while(|(header, _)| header.height >= first_height) {
        let time_votes = Arc::clone(&proposal.time_votes);
        let block = StoredBlock { header: header.clone(), time_votes, proof: None };
        env.outbox.send_message(sender, Message::Block(Box::new(block)));
    }
}

#[cfg(test)]
mod tests;
