//! Which blocks to fetch, their verification in order of height, and serving them.
//!
//! A fetched block takes the same path as a proposed one: its batches are fetched, their
//! signatures verified, and it is executed. A peer's claim of a height only decides whom to ask.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dalton_availability::fetcher::{Claim, Demand, FetchItem, FetchPriority, Fetcher};
use dalton_bft::{ChainState, ProposalId};
use dalton_replica::{
    ChainView, MAX_EXECUTION_DEPTH, MAX_LAG_BLOCKS, MAX_PIPELINE_DEPTH, log_invalid_message,
};
use dalton_types::{
    Application, Digest, Height, MonotonicTime, Proposal, QuorumCertificate, ValidatorIndex,
    ValidatorMask, get_encoded_size,
};

use crate::timing::NORMAL_COMMIT_PAUSE;
use crate::{Action, Environment, Message, StoredBlock};

/// The most committed blocks in the answer to one request.
const MAX_SERVED_BLOCK_COUNT: u32 = MAX_LAG_BLOCKS as u32;
/// Consecutive blocks come from one source in runs of this many, which share a request.
const RUN_BLOCK_COUNT: u32 = 8;
/// Peers commit at slightly different times. Only a larger lag or a longer pause is a gap.
const NORMAL_LAG_BLOCKS: u64 = 4;
/// This many blocks are held whatever their size, because a commit proof can need them.
const MIN_WINDOW_BLOCK_COUNT: u64 = MAX_EXECUTION_DEPTH + MAX_LAG_BLOCKS + 1;
/// Five minutes of 50 ms blocks. A snapshot takes three round trips more than blocks that fit the window.
pub const MAX_WINDOW_BLOCK_COUNT: u64 = 6000;
/// The batches of the first blocks wait behind this much at the sources.
const WINDOW_BYTES: u64 = 6 << 20;
/// Applies if the blocks are much larger than estimated.
const MAX_HELD_BYTES: u64 = 16 << 20;
/// The estimate of a block's size until one has arrived.
const BLOCK_BYTES_PER_VALIDATOR: u64 = 384;
/// A search of the window takes up to a millisecond, so answers share it.
const MIN_SEARCH_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Debug, Default)]
pub struct MissingBlocks {
    /// Every uncommitted block up to this height is held with a commit proof.
    proven_height: Height,
    /// Whether the block at `proven_height` ends the epoch. Later proofs need the next epoch's set.
    is_epoch_proven: bool,
    /// The blocks that have arrived before their parents or their epochs, with their senders.
    unverified: BTreeMap<Height, (ValidatorIndex, StoredBlock)>,
    /// The senders of such blocks that were invalid. They are asked only for the next block.
    distrusted: ValidatorMask,
    /// Of the fetched blocks, until they commit.
    sizes_bytes: BTreeMap<Height, u64>,
    /// The last witnessed height, and since when it has been that.
    witnessed_height: (Height, MonotonicTime),
    next_search_at: MonotonicTime,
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

impl MissingBlocks {
    pub fn handle_epoch_start(&mut self) {
        self.is_epoch_proven = false;
    }

    fn get_next_height(&self, chain: &impl ChainView) -> Height {
        self.proven_height.max(chain.get_committed_height()).add_blocks(1)
    }

    pub fn request_blocks(
        &mut self,
        env: &mut Environment,
        chain: &mut ChainState<impl Application>,
        fetcher: &mut Fetcher,
    ) {
        chain.restore_required_blocks(env);
        chain.are_peers_committing = !self.detect_halt(env, chain);
        fetcher.set_background(chain.are_peers_committing && chain.get_lag_blocks() > 0);
        let (now, next_height) = (env.now.monotonic, self.get_next_height(chain));
        self.sizes_bytes = self.sizes_bytes.split_off(&chain.get_committed_height().add_blocks(1));
        if chain.get_lag_blocks() == 0 {
            self.distrusted = ValidatorMask::EMPTY;
        }
        let is_paused = env.recovery.are_commits_paused(now);
        // Far behind, a request for the tip would repeat the committed blocks that are arriving.
        let tip = chain.find_missing_block(is_paused).filter(|_| {
            !(chain.is_catching_up && chain.are_peers_committing)
                && chain.witnessed_height < next_height.add_blocks(NORMAL_LAG_BLOCKS)
        });
        fetcher.retain_fetches(|item| match *item {
            FetchItem::Batch(_) => true,
            FetchItem::CommittedBlock(height) => height >= next_height,
            FetchItem::CertifiedBlock(hash) => tip.is_some_and(|tip| tip.1 == hash),
        });
        if let Some((height, hash)) = tip {
            let demand = Demand {
                item: FetchItem::CertifiedBlock(hash),
                ..self.create_demand(env, chain, height)
            };
            for source in
                fetcher.begin_round(env).assign_item(demand, |_| Some(Claim::Holder)).iter_indexes()
            {
                tracing::debug!(%height, %source, "requesting a certified block");
                let request = Message::BlockRequest {
                    first_height: next_height,
                    block_count: MAX_SERVED_BLOCK_COUNT,
                    tip,
                };
                env.outbox.send_message(source, request);
            }
        } else if (is_paused || chain.get_lag_blocks() > NORMAL_LAG_BLOCKS)
            && now >= self.next_search_at
        {
            self.next_search_at = now + MIN_SEARCH_INTERVAL;
            self.request_committed_blocks(env, chain, fetcher);
        }
    }

    fn create_demand(&self, env: &Environment, chain: &impl ChainView, height: Height) -> Demand {
        let validator_count = env.identity.context.validators.get_count() as u64;
        let mean_bytes =
            self.sizes_bytes.values().sum::<u64>().checked_div(self.sizes_bytes.len() as u64);
        Demand {
            item: FetchItem::CommittedBlock(height),
            size_bytes: mean_bytes.unwrap_or(BLOCK_BYTES_PER_VALIDATOR * validator_count),
            priority: FetchPriority::Commit,
            height,
            is_live: !chain.is_catching_up()
                && !env.recovery.has_recent_reconnection(env.now.monotonic),
            is_withheld: false,
        }
    }

    fn request_committed_blocks(
        &self,
        env: &mut Environment,
        chain: &ChainState<impl Application>,
        fetcher: &mut Fetcher,
    ) {
        let next_height = self.get_next_height(chain);
        let demand = self.create_demand(env, chain, next_height);
        // Only while the quorum waits may blocks compete with the first batches and the live traffic.
        let proven_count = next_height.0 - 1 - chain.get_committed_height().0;
        let block_count = match chain.are_peers_committing {
            true => MIN_WINDOW_BLOCK_COUNT.min(proven_count + MAX_LAG_BLOCKS),
            // Blocks that have arrived and wait for their batches occupy no link.
            false => (proven_count + WINDOW_BYTES / demand.size_bytes)
                .min(2 * WINDOW_BYTES / demand.size_bytes)
                .clamp(MIN_WINDOW_BLOCK_COUNT, MAX_WINDOW_BLOCK_COUNT),
        };
        // No honest peer is further above the witnessed height, unless it alone has committed.
        let last_height = (chain.witnessed_height.max(next_height).add_blocks(MAX_PIPELINE_DEPTH))
            .min(chain.get_committed_height().add_blocks(block_count));
        let (mut round, mut runs) =
            (fetcher.begin_round(env), BTreeMap::<_, Vec<(Height, u32)>>::new());
        for height in (next_height.0..=last_height.0).map(Height) {
            if self.unverified.contains_key(&height) || round.has_deferred_items() {
                continue;
            }
            let is_continued = |&(first_height, block_count): &(Height, u32)| {
                first_height.add_blocks(block_count.into()) == height
                    && block_count < RUN_BLOCK_COUNT
            };
            let find_claim = |source| {
                let status = env.peers.get_status(source);
                let has_run =
                    runs.get(&source).and_then(|runs| runs.last()).is_some_and(is_continued);
                ((status.history_start..=status.committed_height).contains(&height)
                    && (height == next_height || !self.distrusted.contains(source)))
                .then_some(if has_run { Claim::PreferredHolder } else { Claim::Holder })
            };
            let demand = Demand { item: FetchItem::CommittedBlock(height), ..demand };
            for source in round.assign_item(demand, find_claim).iter_indexes() {
                let runs = runs.entry(source).or_default();
                match runs.last_mut().filter(|run| is_continued(run)) {
                    Some((_, block_count)) => *block_count += 1,
                    None => runs.push((height, 1)),
                }
            }
        }
        for (source, runs) in runs {
            tracing::debug!(%source, ?runs, "requesting blocks");
            let claimed_height = env.peers.get_status(source).committed_height;
            for (first_height, mut block_count) in runs {
                // The source may have committed further blocks since its last status.
                if first_height.add_blocks(block_count.into()) > claimed_height
                    && env.recovery.are_commits_paused(env.now.monotonic)
                {
                    block_count = MAX_SERVED_BLOCK_COUNT;
                }
                env.outbox.send_message(
                    source,
                    Message::BlockRequest { first_height, block_count, tip: None },
                );
            }
        }
    }

    /// Returns whether the others commit nothing without this validator.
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
        let lacks_quorum =
            context.validators.sum_stake(other_voters) < context.validators.get_quorum_stake();
        (lacks_quorum && env.is_quorum_reachable) || now >= self.witnessed_height.1 + pause
    }

    /// Returns whether the block at `height` can be verified only after others have been.
    pub fn is_premature(&self, chain: &impl ChainView, height: Height) -> bool {
        height >= self.get_next_height(chain).add_blocks((!self.is_epoch_proven).into())
    }

    /// Returns whether `block` is held now, perhaps from another sender.
    pub fn insert_unverified_block(&mut self, sender: ValidatorIndex, block: &StoredBlock) -> bool {
        let height = block.header.height;
        if !self.unverified.contains_key(&height)
            && self.sizes_bytes.values().sum::<u64>() < MAX_HELD_BYTES
        {
            self.sizes_bytes.insert(height, get_encoded_size(block) as u64);
            self.unverified.insert(height, (sender, block.clone()));
        }
        self.unverified.contains_key(&height)
    }

    pub fn has_unverified_blocks(&self) -> bool {
        !self.unverified.is_empty()
    }

    /// Removes and returns the held block that can be verified now, with its sender.
    pub fn take_next_block(
        &mut self,
        chain: &impl ChainView,
    ) -> Option<(ValidatorIndex, StoredBlock)> {
        let next_height = self.get_next_height(chain);
        self.unverified = self.unverified.split_off(&next_height);
        if self.is_epoch_proven { None } else { self.unverified.remove(&next_height) }
    }

    /// Call this if the block at `height` from [`Self::take_next_block`] was invalid.
    pub fn distrust_sender(&mut self, sender: ValidatorIndex, height: Height) {
        self.distrusted |= sender.into();
        self.unverified.retain(|_, (other, _)| *other != sender);
        self.sizes_bytes.retain(|other, _| *other < height || self.unverified.contains_key(other));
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
        let max_count = match self.sizes_bytes.values().sum::<u64>() < MAX_HELD_BYTES
            || self.sizes_bytes.contains_key(&height)
        {
            true => MAX_WINDOW_BLOCK_COUNT,
            false => MIN_WINDOW_BLOCK_COUNT,
        };
        let next_height = self.get_next_height(chain);
        let has_space = height <= chain.get_committed_height().add_blocks(max_count);
        let is_current_epoch = header.epoch == env.identity.context.epoch;
        let proof = proof.filter(|_| is_current_epoch && height == next_height && has_space);
        // State sync fetches such blocks, from the recovery block down.
        let proof = proof.filter(|proof| !chain.may_be_discarded(height, proof.votes.target.view));
        // A recovery can keep a block, and discard the descendant that its votes are for.
        let proof = proof.filter(|it| !it.descendants.iter().any(|it| chain.is_beyond_term(it)));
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
        if proof.is_some() {
            (self.proven_height, self.is_epoch_proven) = (height, header.ends_epoch);
            self.sizes_bytes.insert(height, size_bytes);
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
    block_count: u32,
    tip: Option<(Height, Digest)>,
) {
    let first_height = first_height.max(Height(1));
    let stored_count = (chain.get_committed_height().0 + 1).saturating_sub(first_height.0);
    if stored_count > 0 {
        let block_count =
            stored_count.min(block_count.clamp(1, MAX_SERVED_BLOCK_COUNT).into()) as u32;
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
