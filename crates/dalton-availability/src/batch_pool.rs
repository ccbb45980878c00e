//! The uncommitted batches that this validator holds.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use dalton_replica::get_listing_limit;
use dalton_types::{
    Application, Batch, BatchId, BlockRecord, CUTOFF_GUARD_MS, ChainContext, ChainId, CheckedBatch,
    Height, MAX_LISTED_BATCHES_PER_OWNER, MonotonicTime, OwnerBuckets, RequestedCutoff, Timestamp,
    ValidatorIndex, ValidatorMask, is_bid_slot_of_cutoff,
};

use crate::allowance::{Allowance, LocalBucket};
use crate::attestations::EarlyAttestations;

/// Determines which batches of an owner a vote lists, if not all fit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VoteKind {
    /// The oldest, up to [`get_listing_limit`]. The others wait for a later block.
    Time,
    /// The newest [`MAX_LISTED_BATCHES_PER_OWNER`]. Every uncommitted bid for the cutoff is flushed
    /// after its bid slots open, and an owner has fewer slots than that from then on. The vote also
    /// lists the committed batches in those bid slots, for an owner that has not seen that commit.
    Cutoff,
}

/// A peer accepts this multiple of an owner's committed bucket and backlog, because
/// batches arrive in bursts and its own commits may lag. The rate has no such slack.
const RECEIVE_SLACK_FACTOR: u64 = 2;
/// The uncommitted batches that one owner may push. An honest owner stays below half.
pub const MAX_UNCOMMITTED_BATCH_COUNT: usize = 2048;
/// Two workers verify this many bytes of the smallest transactions in about 60 ms.
const SHORT_QUEUE_BYTES: u64 = 4 << 20;

/// The progress of the local verification of a batch's client signatures.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SignatureState {
    Unverified,
    /// The batch waits for others to form a group.
    Queued,
    Verifying {
        started_at: MonotonicTime,
    },
    /// The batch has been verified, or is void by its format.
    Known,
}

#[derive(Debug)]
pub struct PooledBatch {
    pub batch: Arc<Batch>,
    decoded: OnceLock<CheckedBatch>,
    requested_cutoffs: OnceLock<BTreeSet<RequestedCutoff>>,
    pub state: SignatureState,
    /// The validators that the owner named.
    pub verifiers: ValidatorMask,
    /// The validators that have called the signatures valid during the current epoch.
    pub attesters: ValidatorMask,
    pub arrived_at: MonotonicTime,
}

impl PooledBatch {
    /// Decodes the batch unless a worker has. The result assumes valid signatures until `state` is
    /// [`SignatureState::Known`].
    pub fn load_decoded(&self, chain_id: ChainId) -> &CheckedBatch {
        self.decoded.get_or_init(|| self.batch.decode(chain_id))
    }

    /// Returns the cutoffs of the batch's creations, by the committed state at the first call. Like
    /// [`Self::load_decoded`], it assumes valid signatures.
    pub fn load_requested_cutoffs(
        &self,
        application: &impl Application,
    ) -> &BTreeSet<RequestedCutoff> {
        self.requested_cutoffs.get_or_init(|| {
            let decoded = self.load_decoded(application.get_context().chain_id);
            let transactions = decoded.transactions.as_deref().unwrap_or_default();
            transactions.iter().filter_map(|it| application.find_requested_cutoff(it)).collect()
        })
    }

    pub fn set_checked(&mut self, checked: CheckedBatch) {
        self.requested_cutoffs.take();
        (self.decoded, self.state) = (checked.into(), SignatureState::Known);
    }
}

/// The uncommitted batches of one owner.
#[derive(Debug, Default)]
struct OwnedBatches {
    by_id: BTreeMap<BatchId, PooledBatch>,
    /// Their total size, by whether the slot is a bid slot.
    size_bytes: [u64; 2],
}

impl OwnedBatches {
    fn insert_batch(&mut self, pooled: PooledBatch) -> &mut PooledBatch {
        let id = pooled.batch.id;
        self.by_id.entry(id).or_insert_with(|| {
            self.size_bytes[usize::from(id.is_in_bid_slot())] += u64::from(id.size_bytes);
            pooled
        })
    }

    fn remove_batch(&mut self, id: &BatchId) {
        if self.by_id.remove(id).is_some() {
            self.size_bytes[usize::from(id.is_in_bid_slot())] -= u64::from(id.size_bytes);
        }
    }
}

#[derive(Debug, Default)]
struct OwnerLimits {
    allowance: Allowance,
    /// Pays for the batches that arrive without a request.
    receive_buckets: LocalBucket<OwnerBuckets>,
    /// Pays for verifying those before a block needs them. It has no slack over the block rule.
    verification_buckets: LocalBucket<OwnerBuckets>,
}

#[derive(Debug)]
pub struct BatchPool {
    context: Arc<ChainContext>,
    /// By owner.
    uncommitted: Vec<OwnedBatches>,
    /// By owner.
    limits: Vec<OwnerLimits>,
    /// Committed batches until they expire, because time votes may still list them.
    committed: foldhash::HashMap<BatchId, Height>,
    committed_time_ms: Timestamp,
    early_attestations: EarlyAttestations,
}

impl BatchPool {
    pub fn new(context: Arc<ChainContext>) -> Self {
        Self {
            uncommitted: context.validators.iter_indexes().map(|_| Default::default()).collect(),
            limits: Vec::new(),
            committed: foldhash::HashMap::default(),
            early_attestations: EarlyAttestations::default(),
            committed_time_ms: context.genesis_header.time_ms,
            context,
        }
    }

    /// Discards the attestations if the validators change: an index may now have another holder.
    pub fn set_context(&mut self, context: Arc<ChainContext>) {
        if context.validators.get_hash() != self.context.validators.get_hash() {
            self.early_attestations = EarlyAttestations::default();
            for pooled in self.uncommitted.iter_mut().flat_map(|owned| owned.by_id.values_mut()) {
                pooled.attesters = ValidatorMask::EMPTY;
            }
        }
        self.uncommitted.resize_with(context.validators.get_count(), Default::default);
        self.context = context;
    }

    pub fn get_batch(&self, id: &BatchId) -> Option<&PooledBatch> {
        self.uncommitted.get(id.owner.to_usize())?.by_id.get(id)
    }

    pub fn get_batch_mut(&mut self, id: &BatchId) -> Option<&mut PooledBatch> {
        self.uncommitted.get_mut(id.owner.to_usize())?.by_id.get_mut(id)
    }

    pub fn iter_owned_batches(&self, owner: ValidatorIndex) -> impl Iterator<Item = &PooledBatch> {
        self.uncommitted.get(owner.to_usize()).into_iter().flat_map(|owned| owned.by_id.values())
    }

    pub fn iter_batches(&self) -> impl Iterator<Item = &PooledBatch> {
        self.uncommitted.iter().flat_map(|owned| owned.by_id.values())
    }

    pub fn get_committed_height(&self, id: &BatchId) -> Option<Height> {
        self.committed.get(id).copied()
    }

    /// Returns whether a future block could hold the batch and the pool does not.
    pub fn is_missing(&self, id: &BatchId) -> bool {
        self.uncommitted.get(id.owner.to_usize()).is_some_and(|owned| !owned.by_id.contains_key(id))
            && !self.committed.contains_key(id)
            && !id.is_expired_at(self.committed_time_ms, &self.context.parameters)
    }

    pub fn set_allowances(&mut self, now: MonotonicTime, allowances: Vec<Allowance>) {
        self.limits.resize_with(allowances.len(), Default::default);
        for (limits, allowance) in self.limits.iter_mut().zip(allowances) {
            let rate = allowance.rate;
            limits.receive_buckets.set_rate(
                now,
                rate.bytes_per_s,
                RECEIVE_SLACK_FACTOR * rate.bucket_bytes,
            );
            limits.verification_buckets.set_rate(now, rate.bytes_per_s, rate.bucket_bytes);
            limits.allowance = allowance;
        }
    }

    pub fn get_allowance(&self, owner: ValidatorIndex) -> Option<&Allowance> {
        self.limits.get(owner.to_usize()).map(|limits| &limits.allowance)
    }

    /// Returns whether the batch is missing and fits its owner's limits, and counts it toward the rate.
    pub fn reserve_capacity(&mut self, now: MonotonicTime, id: &BatchId) -> bool {
        if !self.is_missing(id)
            || self.uncommitted[id.owner.to_usize()].by_id.len() >= MAX_UNCOMMITTED_BATCH_COUNT
        {
            return false;
        }
        // Each kind of slot has its own backlog, so that transfers cannot displace bids.
        let owned = &self.uncommitted[id.owner.to_usize()];
        let backlog_bytes =
            owned.size_bytes[usize::from(id.is_in_bid_slot())] + u64::from(id.size_bytes);
        self.limits.get_mut(id.owner.to_usize()).is_some_and(|limits| {
            // The overdraft depends only on stake, so it needs little slack.
            let overdraft_bytes = limits.allowance.rate.get_granted_overdraft_bytes() / 4 * 5;
            (backlog_bytes <= RECEIVE_SLACK_FACTOR * limits.allowance.get_max_backlog_bytes()
                || (id.is_in_bid_slot() && backlog_bytes <= overdraft_bytes))
                && limits
                    .receive_buckets
                    .refill(now)
                    .select_bucket(id)
                    .try_charge_batch(id, overdraft_bytes)
        })
    }

    /// Returns whether the blocks up to the present could hold the batch and its owner's earlier ones.
    pub fn is_committable(&self, id: &BatchId) -> bool {
        self.get_allowance(id.owner).is_some_and(|allowance| {
            let owned = &self.uncommitted[id.owner.to_usize()];
            // The batch is usually the newest, so few are later.
            let later = owned.by_id.keys().rev().take_while(|&other| other > id);
            owned.size_bytes.iter().sum::<u64>() - sum_bytes(later)
                <= allowance.committable_bytes + allowance.rate.get_granted_overdraft_bytes()
        })
    }

    /// Returns whether to verify a pushed batch now, although no block needs it yet, and if so counts
    /// it toward its owner's rate.
    ///
    /// The workers have one queue. So a batch of more than a block interval's refill waits until that
    /// is short, or owners that saved up their buckets would delay the other owners' next block.
    pub fn reserve_verification(&mut self, now: MonotonicTime, id: &BatchId) -> bool {
        let Some(allowance) = self.get_allowance(id.owner) else { return false };
        let refill_bytes =
            allowance.rate.bytes_per_s * self.context.parameters.block_interval_ms / 1000;
        let overdraft_bytes = allowance.rate.get_granted_overdraft_bytes();
        if u64::from(id.size_bytes) > refill_bytes
            && sum_bytes(self.iter_verifications().map(|(id, _)| id)) > SHORT_QUEUE_BYTES
        {
            return false;
        }
        let buckets = self.limits[id.owner.to_usize()].verification_buckets.refill(now);
        buckets.select_bucket(id).try_charge_batch(id, overdraft_bytes)
    }

    /// Returns those of a block's `supported` batches that are worth fetching before its parent is
    /// known: the missing ones, up to each owner's allowance. An owner that gives each batch to
    /// another honest validator can get support for many times that.
    pub fn list_prefetchable(&self, supported: &[BatchId]) -> Vec<BatchId> {
        let get_limit = |OwnerLimits { allowance, .. }: &OwnerLimits| {
            allowance.committable_bytes + allowance.rate.get_granted_overdraft_bytes()
        };
        let mut free_bytes: Vec<_> = self.limits.iter().map(get_limit).collect();
        let try_charge = |id: &BatchId| {
            let free = free_bytes.get_mut(id.owner.to_usize())?;
            *free = free.checked_sub(id.size_bytes.into())?;
            Some(*id)
        };
        supported.iter().filter(|id| self.is_missing(id)).filter_map(try_charge).collect()
    }

    /// Adds an authentic batch.
    pub fn insert_batch(
        &mut self,
        batch: Arc<Batch>,
        verifiers: ValidatorMask,
        arrived_at: MonotonicTime,
    ) -> &mut PooledBatch {
        let id = batch.id;
        let attesters = self.early_attestations.take_attesters(&id) | (verifiers & id.owner.into());
        let (decoded, state) = (OnceLock::new(), SignatureState::Unverified);
        let requested_cutoffs = OnceLock::new();
        let pooled = PooledBatch {
            batch,
            decoded,
            requested_cutoffs,
            state,
            verifiers,
            attesters,
            arrived_at,
        };
        self.uncommitted[id.owner.to_usize()].insert_batch(pooled)
    }

    pub fn record_attestation(&mut self, attester: ValidatorIndex, id: &BatchId) {
        if let Some(pooled) = self.get_batch_mut(id) {
            pooled.attesters |= attester.into();
        } else if self.is_missing(id) {
            self.early_attestations.insert_attestation(attester, *id);
        }
    }

    /// Returns when the oldest verification that is still in progress was requested.
    pub fn find_oldest_verification_start(&self) -> Option<MonotonicTime> {
        self.iter_verifications().map(|(_, started_at)| started_at).min()
    }

    fn iter_verifications(&self) -> impl Iterator<Item = (&BatchId, MonotonicTime)> {
        self.iter_batches().filter_map(|pooled| match pooled.state {
            SignatureState::Verifying { started_at } => Some((&pooled.batch.id, started_at)),
            _ => None,
        })
    }

    /// Returns what a vote for `close_ms`, the instant `closed_at`, lists.
    ///
    /// A vote supports batches only in a block at or after its close, so leaving out those that
    /// are expired at the close changes no block, and it bounds the list during a stall.
    pub fn list_batches(
        &self,
        kind: VoteKind,
        close_ms: Timestamp,
        closed_at: MonotonicTime,
        is_listable: impl Fn(&BatchId) -> bool,
    ) -> Vec<BatchId> {
        let limit = get_listing_limit(&self.context);
        let (mut listed, mut committed_bids) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        if kind == VoteKind::Cutoff {
            let cutoff_ms = close_ms.add_ms(CUTOFF_GUARD_MS);
            for id in self.committed.keys() {
                if is_bid_slot_of_cutoff(id.flush_ms, cutoff_ms) && is_listable(id) {
                    committed_bids.entry(id.owner.to_usize()).or_default().push(*id);
                }
            }
        }
        for (owner, owned) in self.uncommitted.iter().enumerate() {
            // In a stall nearly all batches are expired, so the search starts at the newest.
            let unexpired = owned
                .by_id
                .iter()
                .rev()
                .take_while(|(id, _)| !id.is_expired_at(close_ms, &self.context.parameters));
            let start = listed.len();
            listed.extend(
                unexpired
                    .filter(|(id, pooled)| pooled.arrived_at < closed_at && is_listable(id))
                    .map(|(id, _)| *id),
            );
            if kind == VoteKind::Cutoff {
                listed.extend(committed_bids.remove(&owner).unwrap_or_default());
                listed[start..].sort_unstable_by(|left, right| right.cmp(left));
                listed.truncate(start + MAX_LISTED_BATCHES_PER_OWNER);
            }
            listed[start..].reverse();
            if kind == VoteKind::Time {
                listed.truncate(start + limit);
            }
        }
        listed
    }

    /// Removes the block's batches, and all that its time expires.
    pub fn handle_commit(&mut self, record: &BlockRecord) {
        let (time_ms, parameters) = (record.header.time_ms, &self.context.parameters);
        self.committed_time_ms = time_ms;
        self.committed.retain(|id, _| !id.is_expired_at(time_ms, parameters));
        for listed in &record.batches {
            self.uncommitted[listed.id.owner.to_usize()].remove_batch(&listed.id);
            self.committed.insert(listed.id, record.header.height);
        }
        for owned in &mut self.uncommitted {
            while let Some((&oldest, _)) = owned.by_id.first_key_value()
                && oldest.is_expired_at(time_ms, parameters)
            {
                owned.remove_batch(&oldest);
            }
        }
    }
}

fn sum_bytes<'a>(ids: impl Iterator<Item = &'a BatchId>) -> u64 {
    ids.map(|id| u64::from(id.size_bytes)).sum()
}

#[cfg(test)]
mod tests {
    use dalton_types::testing::{GENESIS_TIME_MS, TestChain};
    use dalton_types::{Capacity, Digest, SlotKind};

    use super::*;

    fn create_context(validator_count: usize) -> Arc<ChainContext> {
        let capacity =
            Capacity { sustained_bytes_per_s: 20_000_000, burst_bytes_per_s: 25_000_000 };
        let chain = TestChain::with_genesis_change(&vec![1; validator_count], 1, |genesis| {
            genesis.parameters.capacity = Some(capacity);
        });
        chain.context
    }

    /// Each owner's bucket has 500 KB, and its overdraft 1,200 KB.
    fn create_pool() -> BatchPool {
        let context = create_context(25);
        let mut pool = BatchPool::new(Arc::clone(&context));
        pool.set_allowances(
            MonotonicTime(0),
            Allowance::list_all(&context, &Default::default(), 0),
        );
        pool
    }

    fn iter_empty_batches(owner: u16) -> impl Iterator<Item = Batch> {
        let slots = SlotKind::Regular.iter_slots(GENESIS_TIME_MS, Timestamp(u64::MAX));
        slots.map(move |slot_ms| Batch::new(ValidatorIndex(owner), slot_ms, &[]))
    }

    #[test]
    fn an_owner_is_limited_in_the_count_and_the_size_of_its_batches() {
        let (mut pool, now) = (create_pool(), MonotonicTime(0));
        for (index, batch) in
            iter_empty_batches(0).take(MAX_UNCOMMITTED_BATCH_COUNT + 1).enumerate()
        {
            assert!(!pool.reserve_capacity(now, &BatchId { size_bytes: u32::MAX, ..batch.id }));
            assert_eq!(pool.reserve_capacity(now, &batch.id), index < MAX_UNCOMMITTED_BATCH_COUNT);
            pool.insert_batch(Arc::new(batch), ValidatorMask::EMPTY, now);
        }
    }

    #[test]
    fn bid_batches_are_accepted_up_to_a_retained_overdraft() {
        let (mut pool, now) = (create_pool(), MonotonicTime(0));
        let mut budgets = dalton_types::OwnerBudgets::IDLE;
        let previous = create_context(1);
        budgets.retain_overdrafts(&previous, &pool.context, dalton_types::RulesVersion::CURRENT);
        pool.set_allowances(now, Allowance::list_all(&pool.context, &budgets, 0));
        for slot_ms in SlotKind::Bid.iter_slots(GENESIS_TIME_MS, GENESIS_TIME_MS.add_ms(300)) {
            let mut batch = Batch::new(ValidatorIndex(0), slot_ms, &[]);
            batch.id.size_bytes = 1_000_000;
            let id = batch.id;
            assert!(pool.reserve_capacity(now, &id));
            pool.insert_batch(Arc::new(batch), ValidatorMask::EMPTY, now);
            assert!(pool.is_committable(&id));
        }
    }

    #[test]
    fn only_an_owners_earlier_uncommitted_batches_keep_one_from_being_committable() {
        let mut pool = create_pool();
        let mut ids = Vec::new();
        for mut batch in iter_empty_batches(0).take(4) {
            batch.id.size_bytes = 800_000;
            ids.push(batch.id);
            let batch = Arc::new(batch);
            for _ in 0..2 {
                pool.insert_batch(Arc::clone(&batch), ValidatorMask::EMPTY, MonotonicTime(0));
            }
        }
        let count_committable =
            |pool: &BatchPool| ids.iter().take_while(|id| pool.is_committable(id)).count();
        assert_eq!(count_committable(&pool), 2);
        for _ in 0..2 {
            pool.uncommitted[0].remove_batch(&ids[0]);
            assert_eq!(count_committable(&pool), 3);
        }
    }

    #[test]
    fn early_verification_is_limited_to_the_bucket_and_a_large_batch_waits_for_a_short_queue() {
        let (mut pool, now) = (create_pool(), MonotonicTime(0));
        let mut try_verify = |owner, size_bytes| {
            let mut batch = iter_empty_batches(owner).next().unwrap();
            batch.id.size_bytes = size_bytes;
            let is_reserved = pool.reserve_verification(now, &batch.id);
            if is_reserved {
                pool.insert_batch(Arc::new(batch), ValidatorMask::EMPTY, now).state =
                    SignatureState::Verifying { started_at: now };
            }
            is_reserved
        };
        assert_eq!(
            [500_001, 500_000, 1].map(|size_bytes| try_verify(0, size_bytes)),
            [false, true, false]
        );
        assert_eq!((1..20).filter(|&owner| try_verify(owner, 500_000)).count(), 8);
        assert!(try_verify(20, 150_000));
    }

    #[test]
    fn supported_batches_are_prefetched_only_up_to_each_allowance() {
        let list_ids = |owner| {
            let ids =
                iter_empty_batches(owner).map(|batch| BatchId { size_bytes: 100_000, ..batch.id });
            ids.take(50).collect::<Vec<_>>()
        };
        let supported = [0, 1].map(list_ids);
        let expected = [&supported[0][..17], &supported[1][..17]].concat();
        assert_eq!(create_pool().list_prefetchable(&supported.concat()), expected);
    }

    #[test]
    fn an_owner_is_limited_to_its_rate_even_if_the_pool_stays_empty() {
        // Each owner's share is 1 MB/s, and the batches have 10 KB.
        let mut pool = create_pool();
        let mut count_accepted = |owner, now_ms: u64, kind: SlotKind| {
            let (owner, now) = (ValidatorIndex(owner), MonotonicTime(now_ms * 1_000_000));
            let flush_ms = kind.iter_slots(GENESIS_TIME_MS, Timestamp(u64::MAX)).next().unwrap();
            let id = BatchId { owner, flush_ms, size_bytes: 10_000, digest: Digest::ZERO };
            (0..10_000).filter(|_| pool.reserve_capacity(now, &id)).count()
        };
        assert_eq!(count_accepted(0, 0, SlotKind::Regular), 100);
        assert_eq!(count_accepted(0, 150, SlotKind::Regular), 15);
        assert_eq!(count_accepted(0, 150, SlotKind::Bid), 150);
        assert_eq!(count_accepted(0, 850, SlotKind::Regular), 0);
        assert_eq!(count_accepted(0, 1350, SlotKind::Regular), 40);
        assert_eq!(count_accepted(0, 1350, SlotKind::Bid), 80);
        assert_eq!(count_accepted(1, 2550, SlotKind::Regular), 100);
    }
}
