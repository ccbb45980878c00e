//! Which batches to fetch, and who claims to hold them.
//!
//! Byzantine owners can send many bytes to one honest validator, whose uplink could not carry a copy
//! for everyone in time. In such a *shared* fetch each validator starts at another batch and announces
//! what it has received, and the others fetch that from it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dalton_replica::{ChainView, MAX_LAG_BLOCKS};
use dalton_types::{
    Batch, BatchId, Digest, Height, MonotonicTime, TimeVoteSet, Timestamp, ValidatorIndex,
    ValidatorMask,
};

use super::BatchExchange;
use crate::fetcher::{Claim, Demand, FetchItem, FetchPriority};
use crate::timing::{OVERLOAD_FETCH_DELAY, TICK_INTERVAL};
use crate::{Environment, Message, StoredBlock};

pub const MAX_REQUESTED_BATCH_COUNT: usize = 1024;
/// Less than this arrives from one source in about one round trip.
const MIN_SHARED_PROPOSAL_BYTES: u64 = 1 << 20;
/// More than all owners' slots in a cutoff's block.
const MAX_ANNOUNCED_COUNT: usize = 1 << 14;
/// Finding the missing batches of a long backlog takes milliseconds, so answers share that work.
const MIN_REFILL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_LATER_EPOCH_BYTES: u64 = 8 << 20;
/// The cost of each id in such a request. It keeps the requests within a source's queue.
const REQUESTED_ID_BYTES: u64 = 2 << 10;

/// The missing batches of one block.
pub(super) struct MissingBatches<'a> {
    pub height: Height,
    pub time_votes: &'a TimeVoteSet,
    pub ids: Vec<BatchId>,
}

#[derive(Debug, Default)]
pub(super) struct BatchFetches {
    /// The batches of shared fetches, with the peers that have announced them.
    announcers: BTreeMap<BatchId, ValidatorMask>,
    /// The owners of those batches, until the last one has arrived.
    withholding_owners: ValidatorMask,
    unannounced: Vec<(ValidatorIndex, Timestamp)>,
    /// What the unverified blocks of later epochs list. `None` until the answer arrives.
    later_epoch_batches: BTreeMap<BatchId, Option<Arc<Batch>>>,
    later_epoch_bytes: u64,
    /// When a batch last had to wait for room in a window.
    deferred_at: Option<MonotonicTime>,
    /// Whether a batch of the last round had to.
    pub is_full: bool,
    /// Whether the peers' next commit needs this validator to catch up.
    is_quorum_waiting: bool,
    prefetched_at: MonotonicTime,
    /// The lowest height that is not known to be committed anywhere, or `None` during a catch-up.
    first_live_height: Option<Height>,
}

impl BatchExchange {
    /// Requests what the pending blocks lack, lowest block first, for all of them in parallel.
    pub fn request_batches(&mut self, env: &mut Environment, chain: &impl ChainView) {
        let now = env.now.monotonic;
        self.fetches.first_live_height = (!chain.is_catching_up())
            .then(|| chain.get_committed_height().add_blocks(chain.get_lag_blocks() + 1));
        self.fetches.is_quorum_waiting =
            !chain.are_peers_committing() && chain.get_lag_blocks() > 0;
        // There can be thousands of blocks beyond the execution depth.
        let is_prefetching =
            !chain.are_peers_committing() && now >= self.fetches.prefetched_at + TICK_INTERVAL / 2;
        if is_prefetching {
            self.fetches.prefetched_at = now;
        }
        let mut missing = self.predict_missing_batches(chain, is_prefetching);
        if chain.get_lag_blocks() > MAX_LAG_BLOCKS / 2 {
            // The batches of a block above a gap would delay those that are needed first.
            let mut last_height = chain.get_executed_height();
            missing.retain(|block| {
                let is_contiguous = block.height <= last_height.add_blocks(1);
                if is_contiguous {
                    last_height = last_height.max(block.height);
                }
                is_contiguous
            });
        }
        if env.overload.is_overloaded() && !chain.is_catching_up() {
            let may_be_queued = |id: &BatchId| {
                !id.is_in_bid_slot()
                    && now < env.now.get_monotonic_time_at(id.flush_ms) + OVERLOAD_FETCH_DELAY
            };
            missing.iter_mut().for_each(|block| block.ids.retain(|id| !may_be_queued(id)));
        }
        self.request_missing_batches(env, missing, chain.get_leader());
    }

    pub fn fetch_batches(
        &mut self,
        env: &mut Environment,
        height: Height,
        time_votes: &TimeVoteSet,
        ids: Vec<BatchId>,
    ) {
        if !ids.is_empty() {
            self.request_missing_batches(
                env,
                vec![MissingBatches { height, time_votes, ids }],
                None,
            );
        }
    }

    fn request_missing_batches(
        &mut self,
        env: &mut Environment,
        blocks: Vec<MissingBatches<'_>>,
        leader: Option<ValidatorIndex>,
    ) {
        if self.fetches.announcers.is_empty() {
            self.fetches.withholding_owners = ValidatorMask::EMPTY;
        }
        let (mut round, announcers) = (self.fetcher.begin_round(env), &self.fetches.announcers);
        let is_live = |height| self.fetches.first_live_height.is_some_and(|first| height >= first);
        // An owner that has withheld a batch of one live block may serve nothing for the others.
        let live_blocks = blocks.iter().filter(|block| is_live(block.height));
        let suspected_owners = self.fetches.withholding_owners
            | live_blocks.flat_map(|block| &block.ids).map(|id| id.owner).collect();
        let mut is_first_block = true;
        for MissingBatches { height, time_votes, mut ids } in blocks {
            if ids.is_empty() || round.is_full() {
                continue;
            }
            if announcers.contains_key(&ids[0]) {
                let validator_count = env.identity.context.validators.get_count();
                let offset =
                    ids.len() * (env.identity.index.to_usize() % validator_count) / validator_count;
                ids.rotate_left(offset);
            }
            let owners = suspected_owners | ids.iter().map(|id| id.owner).collect();
            let is_live = is_live(height);
            let priority = match is_first_block || self.fetches.is_quorum_waiting {
                true => FetchPriority::Commit,
                false => FetchPriority::CatchUp,
            };
            let mut requests = BTreeMap::<_, Vec<_>>::new();
            for id in ids {
                let demand = Demand {
                    item: FetchItem::Batch(id),
                    size_bytes: id.size_bytes.into(),
                    priority,
                    height,
                    is_live,
                    is_withheld: announcers.contains_key(&id),
                };
                let (is_retry, announcers) = (round.is_retry(demand), announcers.get(&id));
                let find_claim = |source| {
                    // An honest leader holds every batch that it proposes.
                    let is_fallback = Some(source) == leader && (is_retry || demand.is_withheld);
                    if (is_fallback && is_first_block)
                        || announcers.is_some_and(|it| (*it - owners).contains(source))
                    {
                        Some(Claim::PreferredHolder)
                    } else if is_fallback || env.peers.get_status(source).committed_height >= height
                    {
                        Some(Claim::Holder)
                    } else if time_votes.has_listing(source, &id) {
                        // A voter that lags behind a committed block has probably lost its disk.
                        let is_lagging = !is_live && env.peers.get_status(source).is_catching_up;
                        Some(if owners.contains(source) || is_lagging {
                            Claim::SuspectedHolder
                        } else {
                            Claim::Holder
                        })
                    } else {
                        Some(Claim::Unknown)
                    }
                };
                for source in round.assign_item(demand, find_claim).iter_indexes() {
                    requests.entry(source).or_default().push(id);
                }
            }
            for (source, ids) in requests {
                tracing::debug!(%height, %source, batch_count = ids.len(), "requesting batches");
                for chunk in ids.chunks(MAX_REQUESTED_BATCH_COUNT) {
                    env.outbox.send_message(
                        source,
                        Message::BatchRequest { height, ids: chunk.to_vec() },
                    );
                }
            }
            is_first_block = false;
        }
        self.fetches.is_full = round.has_deferred_items();
        if self.fetches.is_full {
            self.fetches.deferred_at = Some(env.now.monotonic);
        }
    }

    /// Call this for each new batch that matches its id. Returns whether it was being fetched.
    pub(super) fn finish_fetch(
        &mut self,
        env: &mut Environment,
        chain: &impl ChainView,
        sender: ValidatorIndex,
        id: BatchId,
    ) -> bool {
        if !self.is_fetching(&id) {
            return false;
        }
        self.fetcher.record_answer(env, sender, FetchItem::Batch(id));
        if self.fetches.announcers.remove(&id).is_some() {
            self.fetches.unannounced.push((id.owner, id.flush_ms));
        }
        if self
            .fetches
            .deferred_at
            .take_if(|at| env.now.monotonic >= *at + MIN_REFILL_INTERVAL)
            .is_some()
        {
            self.request_batches(env, chain);
        }
        true
    }

    pub fn is_fetching(&self, id: &BatchId) -> bool {
        self.fetcher.is_fetching(FetchItem::Batch(*id))
    }

    /// Forgets the batches that have committed or expired.
    pub fn cancel_obsolete_requests(&mut self) {
        self.fetcher.retain_fetches(
            |item| !matches!(item, FetchItem::Batch(id) if !self.pool.is_missing(id)),
        );
        self.fetches.announcers.retain(|id, _| self.pool.is_missing(id));
    }

    /// Call this when a proposal arrives. Unless this validator is recovering or behind, it lacks many
    /// bytes only if their owners have sent them to few.
    pub fn handle_supported_batches(
        &mut self,
        env: &Environment,
        chain: &impl ChainView,
        supported: &[BatchId],
    ) {
        if !env.recovery.are_commits_paused(env.now.monotonic) && chain.get_lag_blocks() == 0 {
            self.share_fetch(&self.pool.list_prefetchable(supported), MIN_SHARED_PROPOSAL_BYTES);
        }
    }

    pub(super) fn share_fetch(&mut self, ids: &[BatchId], min_bytes: u64) -> bool {
        let is_shared = ids.iter().map(|id| u64::from(id.size_bytes)).sum::<u64>() >= min_bytes;
        for &id in ids.iter().filter(|_| is_shared) {
            self.fetches.announcers.entry(id).or_default();
            self.fetches.withholding_owners |= id.owner.into();
        }
        is_shared
    }

    /// Call this at each tick.
    pub fn announce_fetched_batches(&mut self, env: &mut Environment) {
        let slots = std::mem::take(&mut self.fetches.unannounced);
        if !slots.is_empty() {
            env.outbox.broadcast_message(Message::FetchedSlots(slots));
        }
    }

    pub fn handle_fetched_slots(
        &mut self,
        sender: ValidatorIndex,
        slots: &[(ValidatorIndex, Timestamp)],
    ) {
        for &(owner, flush_ms) in slots.iter().take(MAX_ANNOUNCED_COUNT) {
            let first = BatchId { owner, flush_ms, size_bytes: 0, digest: Digest::ZERO };
            if let Some((id, announcers)) = self.fetches.announcers.range_mut(first..).next()
                && (id.owner, id.flush_ms) == (owner, flush_ms)
            {
                *announcers |= sender.into();
            }
        }
    }

    /// Requests what an unverified block of a later epoch lists, which saves a round trip per epoch.
    /// The block may be invented, so only its sender is asked, once and without a timeout.
    pub fn request_later_epoch_batches(
        &mut self,
        env: &mut Environment,
        sender: ValidatorIndex,
        block: &StoredBlock,
    ) {
        let BatchFetches { later_epoch_batches: batches, later_epoch_bytes, .. } =
            &mut self.fetches;
        let listed = block.time_votes.quorum.dictionary.iter().take(MAX_REQUESTED_BATCH_COUNT);
        let ids: Vec<_> = listed.copied().collect();
        let get_charge_bytes = |id: &BatchId| {
            REQUESTED_ID_BYTES + u64::from(id.size_bytes) * u64::from(!batches.contains_key(id))
        };
        let total_bytes = *later_epoch_bytes + ids.iter().map(get_charge_bytes).sum::<u64>();
        if !ids.is_empty() && total_bytes <= MAX_LATER_EPOCH_BYTES {
            *later_epoch_bytes = total_bytes;
            for &id in &ids {
                batches.entry(id).or_default();
            }
            env.outbox
                .send_message(sender, Message::BatchRequest { height: block.header.height, ids });
        }
    }

    /// Returns whether the batch was awaited, and is now held.
    pub(super) fn insert_later_epoch_batch(&mut self, batch: &Arc<Batch>) -> bool {
        let entry = self.fetches.later_epoch_batches.get_mut(&batch.id);
        entry
            .filter(|it| it.is_none() && batch.matches_id())
            .map(|entry| *entry = Some(Arc::clone(batch)))
            .is_some()
    }

    pub fn take_later_epoch_batch(&mut self, id: &BatchId) -> Option<Arc<Batch>> {
        self.fetches.later_epoch_batches.remove(id)?
    }

    pub fn clear_later_epoch_batches(&mut self) {
        self.fetches.later_epoch_batches.clear();
        self.fetches.later_epoch_bytes = 0;
    }
}
