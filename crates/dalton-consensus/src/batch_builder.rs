//! This validator's own transactions, from admission until their batch commits.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use dalton_types::{
    Batch, BatchId, BlockRecord, ChainContext, CheckedBatch, MonotonicTime, Refusal, Timestamp,
    Transaction, TransactionId,
};

use crate::Identity;
use crate::account_shares::{AccountShares, Headroom};
use crate::batch_pool::{
    MAX_UNCOMMITTED_BATCH_COUNT, MAX_UNCOMMITTED_QUOTA_COUNT, get_listing_limit,
};
use crate::late_flush::LateFlushPolicy;
use crate::rate_limiter::RateLimiter;

/// The admission bucket holds this many quotas, and refills by one per block interval.
const BURST_QUOTA_COUNT: u64 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AdmissionClass {
    /// Subject to the rate limit, and may use three quarters of each fixed limit.
    Ordinary,
    /// Bids and the validator's own reports, which may use all of each fixed limit.
    Reserved,
}

pub struct BatchBuilder {
    identity: Identity,
    unflushed: VecDeque<Transaction>,
    unflushed_bytes: u64,
    flushed: BTreeMap<BatchId, Arc<[Transaction]>>,
    flushed_bytes: u64,
    /// Of `unflushed` and `flushed`.
    ids: HashSet<TransactionId>,
    /// How much of the admission bucket was in use at `refilled_at`.
    bucket_used_bytes: u64,
    refilled_at: MonotonicTime,
    /// By [`AdmissionClass`], so that an account's transfers do not count against its bids.
    account_shares: [AccountShares; 2],
    pub rate_limiter: RateLimiter,
    pub late_flush: LateFlushPolicy,
    inclusion_delay: Duration,
}

impl BatchBuilder {
    pub fn new(identity: Identity, now: MonotonicTime) -> Self {
        let mut rate_limiter = RateLimiter::default();
        rate_limiter.set_context(&identity.context);
        Self {
            identity,
            unflushed: VecDeque::new(),
            unflushed_bytes: 0,
            flushed: BTreeMap::new(),
            flushed_bytes: 0,
            ids: HashSet::new(),
            bucket_used_bytes: 0,
            refilled_at: now,
            account_shares: Default::default(),
            rate_limiter,
            late_flush: LateFlushPolicy::default(),
            inclusion_delay: Duration::ZERO,
        }
    }

    pub fn set_context(&mut self, context: Arc<ChainContext>) {
        self.rate_limiter.set_context(&context);
        self.identity.context = context;
    }

    /// Returns the age of the oldest own batch at the last committed block's time, less the block
    /// interval for which a batch may wait for a close.
    pub fn get_inclusion_delay(&self) -> Duration {
        self.inclusion_delay
    }

    pub fn contains_transaction(&self, id: &TransactionId) -> bool {
        self.ids.contains(id)
    }

    pub fn has_unflushed(&self) -> bool {
        !self.unflushed.is_empty()
    }

    pub fn has_flushed(&self) -> bool {
        !self.flushed.is_empty()
    }

    pub fn admit_transaction(
        &mut self,
        now: MonotonicTime,
        transaction: Transaction,
        class: AdmissionClass,
    ) -> Result<(), Refusal> {
        self.refill_bucket(now);
        let size_bytes = transaction.get_size_bytes() as u64;
        let scale_limit = |limit: u64| match class {
            AdmissionClass::Ordinary => limit / 4 * 3,
            AdmissionClass::Reserved => limit,
        };
        let fixed_limits = [
            (self.bucket_used_bytes, BURST_QUOTA_COUNT),
            (self.flushed_bytes + self.unflushed_bytes, MAX_UNCOMMITTED_QUOTA_COUNT / 2),
        ]
        .map(|(used_bytes, quota_count)| {
            Headroom::from_used_bytes(used_bytes, scale_limit(quota_count * self.get_quota_bytes()))
        });
        let rate_limit =
            self.rate_limiter.get_headroom().filter(|_| class == AdmissionClass::Ordinary);
        let (sender, shares) =
            (transaction.get_body().sender, &mut self.account_shares[class as usize]);
        if !shares.can_admit(now, &sender, size_bytes, fixed_limits.into_iter().chain(rate_limit))
            || self.flushed.len() as u64 > scale_limit(MAX_UNCOMMITTED_BATCH_COUNT as u64 / 2)
        {
            return Err(Refusal::Overloaded);
        }
        shares.record_admission(sender, size_bytes);
        self.rate_limiter.record_admission(size_bytes);
        self.bucket_used_bytes += size_bytes;
        self.unflushed_bytes += size_bytes;
        self.ids.insert(transaction.get_id());
        self.unflushed.push_back(transaction);
        Ok(())
    }

    /// Returns whether enough is waiting that sending it now spreads the network and CPU load.
    pub fn is_batch_full(&self) -> bool {
        self.unflushed_bytes >= self.get_quota_bytes() / 4
    }

    /// Returns whether a batch ahead of the deadline leaves room in time votes for the regular ones.
    pub fn can_flush_early(&self, now_ms: Timestamp) -> bool {
        let parameters = &self.identity.context.parameters;
        let unexpired =
            self.flushed.keys().rev().take_while(|id| !id.is_expired_at(now_ms, parameters));
        unexpired.count() < get_listing_limit(&self.identity.context) / 2
    }

    /// Flushes up to one quota of the oldest transactions. Returns `None` if there is none.
    pub fn flush_batch(&mut self, now_ms: Timestamp) -> Option<(Arc<Batch>, CheckedBatch)> {
        let mut total_bytes = 0;
        let fitting = self.unflushed.iter().take_while(|transaction| {
            total_bytes += transaction.get_size_bytes() as u64;
            total_bytes <= self.get_quota_bytes()
        });
        let count = Some(fitting.count()).filter(|&count| count > 0)?;
        let transactions: Arc<[Transaction]> = self.unflushed.drain(..count).collect();

        let batch = Batch::new(self.identity.index, now_ms, &transactions);
        self.unflushed_bytes -= u64::from(batch.id.size_bytes);
        self.flushed_bytes += u64::from(batch.id.size_bytes);
        self.flushed.insert(batch.id, Arc::clone(&transactions));
        let checked = CheckedBatch { id: batch.id, transactions: Some(transactions) };
        Some((Arc::new(batch), checked))
    }

    /// Forgets the block's batches, and queues the transactions of expired batches again.
    pub fn handle_commit(&mut self, record: &BlockRecord) {
        let (own_index, time_ms) = (self.identity.index, record.header.time_ms);
        let age_ms = self.flushed.keys().next().map_or(0, |id| time_ms.get_ms_since(id.flush_ms));
        let interval_ms = self.identity.context.parameters.block_interval_ms;
        self.inclusion_delay = Duration::from_millis(age_ms.saturating_sub(interval_ms));
        self.late_flush
            .handle_commit(time_ms, |id| record.batches.iter().any(|listed| listed.id == *id));
        for listed in record.batches.iter().filter(|listed| listed.id.owner == own_index) {
            self.rate_limiter.record_commit(listed.id.size_bytes.into());
            for transaction in self.remove_batch(&listed.id).iter().flat_map(|batch| batch.iter()) {
                self.ids.remove(&transaction.get_id());
            }
        }
        while let Some(&id) = self.flushed.keys().next()
            && id.is_expired_at(time_ms, &self.identity.context.parameters)
        {
            for transaction in self.remove_batch(&id).iter().flat_map(|batch| batch.iter()) {
                if transaction.get_id().is_expired_at(time_ms) {
                    self.ids.remove(&transaction.get_id());
                } else {
                    self.unflushed_bytes += transaction.get_size_bytes() as u64;
                    self.unflushed.push_back(transaction.clone());
                }
            }
        }
    }

    fn remove_batch(&mut self, id: &BatchId) -> Option<Arc<[Transaction]>> {
        self.flushed.remove(id).inspect(|_| self.flushed_bytes -= u64::from(id.size_bytes))
    }

    fn refill_bucket(&mut self, now: MonotonicTime) {
        let elapsed_ms = now.get_duration_since(self.refilled_at).as_millis() as u64;
        let interval_ms = self.identity.context.parameters.block_interval_ms;
        let refill_bytes = elapsed_ms.saturating_mul(self.get_quota_bytes()) / interval_ms;
        self.bucket_used_bytes = self.bucket_used_bytes.saturating_sub(refill_bytes);
        self.refilled_at = self.refilled_at + Duration::from_millis(elapsed_ms);
    }

    fn get_quota_bytes(&self) -> u64 {
        self.identity.context.parameters.batch_quota_bytes.into()
    }
}

#[cfg(test)]
mod tests {
    use dalton_types::testing::{GENESIS_TIME_MS, TestChain};
    use dalton_types::{MAX_TRANSACTION_BYTES, ValidatorIndex};

    use super::*;

    fn create_batch_builder() -> (TestChain, BatchBuilder) {
        let chain = TestChain::with_genesis_change(&[1], 1000, |genesis| {
            genesis.parameters.batch_quota_bytes = 2 * MAX_TRANSACTION_BYTES as u32;
        });
        let signer = Arc::new(chain.validator_keys[0].clone());
        let identity = Identity {
            context: Arc::clone(&chain.context),
            index: ValidatorIndex(0),
            signer,
            incarnation: dalton_types::Nonce::ZERO,
        };
        (chain, BatchBuilder::new(identity, MonotonicTime(0)))
    }

    #[test]
    fn overload_is_refused_with_capacity_reserved_for_bids() {
        let (chain, mut batch_builder) = create_batch_builder();
        let size_bytes = chain.sign_transfer(0, GENESIS_TIME_MS).get_size_bytes();
        let mut senders = 0..;
        let mut count_admitted = |now_ms: u64, class| {
            let now = MonotonicTime(now_ms * 1_000_000);
            let results = std::iter::repeat_with(|| {
                batch_builder.admit_transaction(
                    now,
                    chain.sign_transfer(senders.next().unwrap(), GENESIS_TIME_MS),
                    class,
                )
            });
            results.take_while(Result::is_ok).count()
        };
        let quota_count = 2 * MAX_TRANSACTION_BYTES / size_bytes;
        assert!(count_admitted(0, AdmissionClass::Ordinary).abs_diff(quota_count * 3 / 2) <= 1);
        assert!(count_admitted(0, AdmissionClass::Reserved).abs_diff(quota_count / 2) <= 1);
        assert!(count_admitted(150, AdmissionClass::Reserved).abs_diff(quota_count) <= 1);
    }

    #[test]
    fn an_account_that_is_refused_leaves_room_for_another_in_each_class() {
        for class in [AdmissionClass::Ordinary, AdmissionClass::Reserved] {
            let (chain, mut batch_builder) = create_batch_builder();
            let mut admit_transfer = |sender| {
                let transfer = chain.sign_transfer(sender, GENESIS_TIME_MS);
                batch_builder.admit_transaction(MonotonicTime(0), transfer, class)
            };
            while admit_transfer(0).is_ok() {}
            (0..10).for_each(|_| assert_eq!(admit_transfer(1), Ok(())));
        }
    }

    #[test]
    fn unexpired_transactions_of_an_expired_batch_are_flushed_again() {
        let (chain, mut batch_builder) = create_batch_builder();
        let [expiring, lasting] = [1000, 30_000]
            .map(|expiry_ms| chain.sign_transfer(0, GENESIS_TIME_MS.add_ms(expiry_ms)));
        for transaction in [&expiring, &lasting] {
            batch_builder
                .admit_transaction(MonotonicTime(0), transaction.clone(), AdmissionClass::Ordinary)
                .unwrap();
        }
        batch_builder.flush_batch(GENESIS_TIME_MS).unwrap();
        let mut header = chain.context.genesis_header.clone();
        while !batch_builder.has_unflushed() {
            let record = chain.commit_block(&header, Vec::new()).record;
            batch_builder.handle_commit(&record);
            header = record.header;
        }
        assert_eq!(header.time_ms, GENESIS_TIME_MS.add_ms(2100));
        let (batch, checked) = batch_builder.flush_batch(header.time_ms).unwrap();
        assert_eq!(checked.transactions.unwrap()[..], *std::slice::from_ref(&lasting));

        batch_builder.handle_commit(&chain.commit_block(&header, vec![batch]).record);
        assert!(
            !batch_builder.contains_transaction(&lasting.get_id())
                && !batch_builder.contains_transaction(&expiring.get_id())
        );
    }
}
