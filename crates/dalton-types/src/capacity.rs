//! The chain's capacity, and each owner's committed share of it.
//!
//! Every owner has a token bucket that refills by block time and pays for its committed batches. Its
//! rate is the larger of its stake share of the burst capacity and its max-min fair share of the
//! sustained capacity. The latter is at most twice its recent use. Otherwise every idle owner would
//! be granted all spare capacity, and `f` of them could claim it at the same moment.
//!
//! From rules version 4 on, an owner also has a reserve: a deep bucket that saves what it leaves of
//! that rate. Its balance raises the first bucket's rate for the seconds of a cutoff's peak, and a
//! debt lowers it. A reserve never pays for a batch directly, so it cannot be spent in one block.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{BatchId, ChainContext, MAX_EXPIRY_MS, MAX_TRANSACTION_BYTES, ValidatorIndex};

pub const MAX_BATCH_BYTES: u64 = 4 << 20;
/// A bucket holds the refill of one block interval and this time.
const BUCKET_SLACK_MS: u64 = 350;
/// Bid slots may overdraw it by the stake share of one block interval and this time.
const BID_OVERDRAFT_SLACK_MS: u64 = 1650;
/// The same before rules version 4.
const EARLIER_BID_OVERDRAFT_SLACK_MS: u64 = 1050;
/// An overdraft outlasts its configuration by the lifetime of the bids that were accepted against
/// it, and by the time that their owner needs to commit the change.
const OVERDRAFT_RETENTION_MS: u64 = MAX_EXPIRY_MS + 10_000;
/// The time constant of an owner's recent use.
const USE_AVERAGING_MS: u64 = 300;
const MAX_GROWTH_FACTOR: u64 = 2;
/// Lets a validator with little or no stake send its own transactions, of any size.
const MIN_BYTES_PER_S: u64 = 5 * MAX_TRANSACTION_BYTES as u64;
/// A reserve holds the stake share of this time.
const RESERVE_MS: u64 = 10_000;
/// A reserve adds its balance, spread over this time, to the refill rate. So the rate falls
/// gradually, and an owner that acts on an earlier block exceeds it only slightly.
const RESERVE_DRAIN_MS: u64 = 1000;
/// A reserve raises the refill rate up to this percentage of the stake share.
const PEAK_PERCENT: u64 = 250;
/// A batch costs its owner's reserve at least this much per transaction, because a signature takes
/// more CPU time than the bytes of a small transaction.
const MIN_TRANSACTION_CHARGE_BYTES: u64 = 250;

/// The batch bytes of all owners together.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct Capacity {
    /// Shared by use, so that one owner can have most of it.
    pub sustained_bytes_per_s: u64,
    /// Divided by stake. No other owner can reduce such a share.
    pub burst_bytes_per_s: u64,
}

/// 2 and 2.5 times 40,000 transactions of 250 bytes per second. See `journal/fair-capacity.md`.
impl Default for Capacity {
    fn default() -> Self {
        Self { sustained_bytes_per_s: 20_000_000, burst_bytes_per_s: 25_000_000 }
    }
}

/// What one owner may send, as of one block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OwnerRate {
    /// The refill rate of its bucket.
    pub bytes_per_s: u64,
    /// The same without the reserve, which refills at this rate.
    pub base_bytes_per_s: u64,
    /// The same without the burst capacity.
    pub sustained_bytes_per_s: u64,
    pub bucket_bytes: u64,
    pub reserve_bytes: u64,
    /// It depends only on stake, so no flood can strand a bid that was accepted against it.
    pub bid_overdraft_bytes: u64,
    pub retained_overdraft: RetainedOverdraft,
}

impl OwnerRate {
    /// The debt is limited to what halves the refill rate.
    fn charge_reserve(&self, reserve: &mut TokenBucket, charge_bytes: u64) {
        let max_debt_bytes = self.base_bytes_per_s / 2 * RESERVE_DRAIN_MS / 1000;
        let balance_bytes = reserve.balance_bytes.saturating_sub_unsigned(charge_bytes);
        reserve.balance_bytes = balance_bytes.max(-(max_debt_bytes as i64));
    }

    /// Returns the overdraft that the next block grants.
    pub fn get_granted_overdraft_bytes(&self) -> u64 {
        self.bid_overdraft_bytes.max(self.retained_overdraft.size_bytes)
    }

    /// Returns the overdraft that every block in the next `span_ms` grants, whatever configuration
    /// changes commit meanwhile.
    pub fn get_guaranteed_overdraft_bytes(&self, span_ms: u64) -> u64 {
        if span_ms <= self.retained_overdraft.remaining_ms {
            self.get_granted_overdraft_bytes()
        } else if span_ms <= OVERDRAFT_RETENTION_MS {
            self.bid_overdraft_bytes
        } else {
            0
        }
    }
}

/// The larger overdraft of an earlier configuration. Blocks still grant it, for the bids that the
/// owner accepted against it, but the owner accepts no further bid against it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RetainedOverdraft {
    pub size_bytes: u64,
    /// In block time.
    remaining_ms: u64,
}

/// Negative after a bid slot's overdraft.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TokenBucket {
    pub balance_bytes: i64,
}

impl TokenBucket {
    /// The next refill limits it to its size.
    pub const FULL: Self = Self { balance_bytes: i64::MAX };

    pub fn refill(&mut self, bytes_per_s: u64, elapsed_ms: u64, size_bytes: u64) {
        let added_bytes = bytes_per_s.saturating_mul(elapsed_ms) / 1000;
        self.balance_bytes =
            self.balance_bytes.saturating_add_unsigned(added_bytes).min(size_bytes as i64);
    }

    pub fn charge_batch(&mut self, id: &BatchId) {
        self.balance_bytes = self.balance_bytes.saturating_sub(id.size_bytes.into());
    }

    /// Charges the batch if the balance covers it, with `bid_overdraft_bytes` in a bid slot.
    pub fn try_charge_batch(&mut self, id: &BatchId, bid_overdraft_bytes: u64) -> bool {
        let overdraft_bytes = if id.is_in_bid_slot() { bid_overdraft_bytes } else { 0 };
        let available_bytes = self.balance_bytes.saturating_add_unsigned(overdraft_bytes);
        let is_covered = i64::from(id.size_bytes) <= available_bytes.min(MAX_BATCH_BYTES as i64);
        if is_covered {
            self.charge_batch(id);
        }
        is_covered
    }

    pub fn get_credit_bytes(self) -> u64 {
        self.balance_bytes.max(0).unsigned_abs()
    }

    pub fn get_debt_bytes(self) -> u64 {
        self.balance_bytes.min(0).unsigned_abs()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct OwnerBudget {
    bucket: TokenBucket,
    used_bytes_per_s: u32,
}

/// The committed buckets after one block. The default is that of idle owners.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OwnerBudgets {
    owners: Vec<OwnerBudget>,
    /// Empty before rules version 3.
    retained_overdrafts: BTreeMap<ValidatorIndex, RetainedOverdraft>,
    /// By owner. Empty before rules version 4.
    reserves: Vec<TokenBucket>,
}

impl OwnerBudgets {
    pub const IDLE: Self =
        Self { owners: Vec::new(), retained_overdrafts: BTreeMap::new(), reserves: Vec::new() };

    /// Returns one element per validator index.
    pub fn list_rates(&self, context: &ChainContext) -> Vec<OwnerRate> {
        let (validators, capacity) = (&context.validators, context.parameters.get_capacity());
        let get_share = |owner, bytes_per_s| compute_stake_share(context, owner, bytes_per_s);
        let get_use = |owner| u64::from(self.get_budget(owner).used_bytes_per_s);
        // Room to grow counts against the others, unless the owner's stake share provides it.
        let demands = validators.iter_indexes().map(|owner| {
            let grown = MAX_GROWTH_FACTOR * get_use(owner);
            if grown > get_share(owner, capacity.burst_bytes_per_s) {
                grown
            } else {
                get_use(owner)
            }
        });
        let fair_level = find_fair_level(demands.collect(), capacity.sustained_bytes_per_s);
        let interval_ms = context.parameters.block_interval_ms;
        let overdraft_slack_ms = match self.reserves.is_empty() {
            true => EARLIER_BID_OVERDRAFT_SLACK_MS,
            false => BID_OVERDRAFT_SLACK_MS,
        };
        let create_rate = |owner: ValidatorIndex| {
            let fair_share = fair_level.min(MAX_GROWTH_FACTOR * get_use(owner));
            let stake_share = get_share(owner, capacity.burst_bytes_per_s);
            let base_bytes_per_s = stake_share.max(fair_share);
            let peak_share = get_share(owner, capacity.burst_bytes_per_s * PEAK_PERCENT / 100);
            let reserve = self.reserves.get(owner.to_usize());
            let reserve_bytes_per_s = reserve.map_or(0, |it| it.balance_bytes).saturating_mul(1000)
                / RESERVE_DRAIN_MS as i64;
            let bytes_per_s = (base_bytes_per_s.saturating_add_signed(reserve_bytes_per_s))
                .clamp(MIN_BYTES_PER_S.max(base_bytes_per_s / 2), peak_share.max(base_bytes_per_s));
            OwnerRate {
                bytes_per_s,
                base_bytes_per_s,
                sustained_bytes_per_s: get_share(owner, capacity.sustained_bytes_per_s)
                    .max(fair_share),
                bucket_bytes: bytes_per_s * (interval_ms + BUCKET_SLACK_MS) / 1000,
                reserve_bytes: stake_share * RESERVE_MS / 1000,
                bid_overdraft_bytes: stake_share * (interval_ms + overdraft_slack_ms) / 1000,
                retained_overdraft: self
                    .retained_overdrafts
                    .get(&owner)
                    .copied()
                    .unwrap_or_default(),
            }
        };
        validators.iter_indexes().map(create_rate).collect()
    }

    /// Returns the bucket of `owner`, whose rate is `rate`, `elapsed_ms` after the block.
    pub fn get_bucket(
        &self,
        owner: ValidatorIndex,
        rate: &OwnerRate,
        elapsed_ms: u64,
    ) -> TokenBucket {
        let mut bucket = self.get_budget(owner).bucket;
        bucket.refill(rate.bytes_per_s, elapsed_ms, rate.bucket_bytes);
        bucket
    }

    /// Returns the budgets after a block with `batches`, `elapsed_ms` after its parent.
    pub fn apply_block<'a>(
        &self,
        context: &ChainContext,
        elapsed_ms: u64,
        batches: impl IntoIterator<Item = &'a BatchId>,
    ) -> Self {
        let rates = self.list_rates(context);
        let mut owners: Vec<_> = (context.validators.iter_indexes().zip(&rates))
            .map(|(owner, rate)| (self.get_bucket(owner, rate, elapsed_ms), 0_u64))
            .collect();
        for id in batches {
            if let Some((bucket, size_bytes)) = owners.get_mut(id.owner.to_usize()) {
                bucket.charge_batch(id);
                *size_bytes += u64::from(id.size_bytes);
            }
        }
        let mut reserves = self.reserves.clone();
        for ((reserve, rate), &(_, size_bytes)) in reserves.iter_mut().zip(&rates).zip(&owners) {
            reserve.refill(rate.base_bytes_per_s, elapsed_ms, rate.reserve_bytes);
            rate.charge_reserve(reserve, size_bytes);
        }
        let create_budget = |(owner, (bucket, size_bytes)): (_, (_, u64))| {
            let earlier = u64::from(self.get_budget(owner).used_bytes_per_s) * USE_AVERAGING_MS;
            let average =
                (earlier + 1000 * size_bytes) / USE_AVERAGING_MS.saturating_add(elapsed_ms);
            OwnerBudget { bucket, used_bytes_per_s: average.try_into().unwrap_or(u32::MAX) }
        };
        let advance_retention = |(&owner, retained): (_, &RetainedOverdraft)| {
            let remaining_ms = retained.remaining_ms.checked_sub(elapsed_ms)?;
            Some((owner, RetainedOverdraft { remaining_ms, ..*retained }))
        };
        Self {
            owners: context.validators.iter_indexes().zip(owners).map(create_budget).collect(),
            retained_overdrafts: self
                .retained_overdrafts
                .iter()
                .filter_map(advance_retention)
                .collect(),
            reserves,
        }
    }

    /// Call this after [`Self::apply_block`] from rules version 4 on. It gives each owner without a
    /// reserve a full one, and charges what `batches` cost beyond their sizes. That yields each batch
    /// of the block with its transaction count.
    pub fn charge_transactions<'a>(
        &mut self,
        context: &ChainContext,
        batches: impl IntoIterator<Item = (&'a BatchId, usize)>,
    ) {
        let rates = self.list_rates(context);
        let new_rates = rates.iter().skip(self.reserves.len());
        self.reserves
            .extend(new_rates.map(|rate| TokenBucket { balance_bytes: rate.reserve_bytes as i64 }));
        for (id, transaction_count) in batches {
            let (index, size_bytes) = (id.owner.to_usize(), u64::from(id.size_bytes));
            let min_bytes = transaction_count as u64 * MIN_TRANSACTION_CHARGE_BYTES;
            if let Some(rate) = rates.get(index) {
                rate.charge_reserve(
                    &mut self.reserves[index],
                    min_bytes.saturating_sub(size_bytes),
                );
            }
        }
    }

    /// Retains each overdraft that the change from `previous` to `next` lowers.
    pub fn retain_overdrafts(&mut self, previous: &ChainContext, next: &ChainContext) {
        let rates = self.list_rates(previous).into_iter().zip(self.list_rates(next));
        for (owner, (previous_rate, next_rate)) in next.validators.iter_indexes().zip(rates) {
            if next_rate.bid_overdraft_bytes < previous_rate.bid_overdraft_bytes {
                let size_bytes = previous_rate.get_granted_overdraft_bytes();
                let retained =
                    RetainedOverdraft { size_bytes, remaining_ms: OVERDRAFT_RETENTION_MS };
                self.retained_overdrafts.insert(owner, retained);
            }
        }
    }

    fn get_budget(&self, owner: ValidatorIndex) -> OwnerBudget {
        let idle = OwnerBudget { bucket: TokenBucket::FULL, used_bytes_per_s: 0 };
        self.owners.get(owner.to_usize()).copied().unwrap_or(idle)
    }
}

/// Each of these precedes a field that is encoded only if it is not empty, in this order. The rest
/// is encoded as under rules version 2, and starts with the owner count.
const RESERVES_TAG: u32 = u32::MAX - 1;
const RETAINED_OVERDRAFTS_TAG: u32 = u32::MAX;

impl BorshSerialize for OwnerBudgets {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        if !self.reserves.is_empty() {
            BorshSerialize::serialize(&(RESERVES_TAG, &self.reserves), writer)?;
        }
        if !self.retained_overdrafts.is_empty() {
            BorshSerialize::serialize(
                &(RETAINED_OVERDRAFTS_TAG, &self.retained_overdrafts),
                writer,
            )?;
        }
        BorshSerialize::serialize(&self.owners, writer)
    }
}

impl BorshDeserialize for OwnerBudgets {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let mut prefix = u32::deserialize_reader(reader)?;
        let reserves = read_tagged_field(reader, &mut prefix, RESERVES_TAG)?;
        let retained_overdrafts = read_tagged_field(reader, &mut prefix, RETAINED_OVERDRAFTS_TAG)?;
        let owners = Vec::deserialize_reader(&mut prefix.to_le_bytes().chain(reader))?;
        Ok(Self { owners, retained_overdrafts, reserves })
    }
}

/// If `prefix` is `tag`, reads its field and then the next prefix. Otherwise the field is empty.
fn read_tagged_field<T: BorshDeserialize + Default + PartialEq>(
    reader: &mut impl Read,
    prefix: &mut u32,
    tag: u32,
) -> io::Result<T> {
    if *prefix != tag {
        return Ok(T::default());
    }
    let field = T::deserialize_reader(reader)?;
    if field == T::default() {
        let message = format!("the budgets' field with tag {tag} is empty");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    *prefix = u32::deserialize_reader(reader)?;
    Ok(field)
}

/// Returns the part of `bytes_per_s` that the stake of `owner` gives it.
fn compute_stake_share(context: &ChainContext, owner: ValidatorIndex, bytes_per_s: u64) -> u64 {
    let validators = &context.validators;
    let product = u128::from(bytes_per_s) * u128::from(validators.get_stake(owner).0);
    MIN_BYTES_PER_S.max((product / u128::from(validators.get_total_stake().0)) as u64)
}

/// Returns the highest level at which the demands, each cut to that level, fit `capacity`.
fn find_fair_level(mut demands: Vec<u64>, mut capacity: u64) -> u64 {
    demands.sort_unstable();
    for (&demand, remaining_count) in demands.iter().zip((1..=demands.len() as u64).rev()) {
        if demand > capacity / remaining_count {
            return capacity / remaining_count;
        }
        capacity -= demand;
    }
    u64::MAX
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::testing::TestChain;
    use crate::{Digest, Timestamp};

    const INTERVAL_MS: u64 = 150;
    const STAKE_SHARE_BYTES_PER_S: u64 = 25_000_000 / 4;

    /// Four owners offer `demand_percent` of their stake shares for `duration_ms`, in transactions of
    /// `transaction_bytes`. Returns the percentage of its stake share that each commits.
    fn commit_load(
        budgets: &mut OwnerBudgets,
        (demand_percent, transaction_bytes): (u64, u64),
        duration_ms: u64,
    ) -> u64 {
        let (context, mut total_bytes) = (TestChain::new(&[1; 4], 0).context, 0);
        let demand_bytes = STAKE_SHARE_BYTES_PER_S * INTERVAL_MS / 1000 * demand_percent / 100;
        for _ in 0..duration_ms / INTERVAL_MS {
            let rate = budgets.list_rates(&context)[0];
            let bucket = budgets.get_bucket(ValidatorIndex(0), &rate, INTERVAL_MS);
            let size_bytes = demand_bytes.min(bucket.get_credit_bytes());
            let (flush_ms, digest) = (Timestamp(0), Digest::ZERO);
            let ids: Vec<_> = (context.validators.iter_indexes())
                .map(|owner| BatchId { owner, flush_ms, size_bytes: size_bytes as u32, digest })
                .collect();
            let transaction_count = (size_bytes / transaction_bytes) as usize;
            *budgets = budgets.apply_block(&context, INTERVAL_MS, &ids);
            budgets.charge_transactions(&context, ids.iter().map(|id| (id, transaction_count)));
            total_bytes += size_bytes;
        }
        (total_bytes as f64 * 1e5 / (duration_ms * STAKE_SHARE_BYTES_PER_S) as f64).round() as u64
    }

    #[test]
    fn a_reserve_covers_a_fivefold_peak_again_after_20_seconds() {
        let mut budgets = OwnerBudgets::IDLE;
        for _ in 0..3 {
            commit_load(&mut budgets, (40, 250), 19_500);
            assert_eq!(commit_load(&mut budgets, (200, 250), 7500), 200);
        }
    }

    #[test]
    fn a_flood_gets_the_peak_rate_only_until_its_reserve_is_empty() {
        let mut budgets = OwnerBudgets::IDLE;
        commit_load(&mut budgets, (1000, 250), 450);
        assert_eq!(commit_load(&mut budgets, (1000, 250), 3000), 250);
        commit_load(&mut budgets, (1000, 250), 9000);
        assert_eq!(commit_load(&mut budgets, (1000, 250), 3000), 100);
    }

    #[test]
    fn small_transactions_pay_the_minimum_charge() {
        for (transaction_bytes, expected_percent) in [(175, 70), (200, 80), (1000, 100)] {
            let (mut budgets, load) = (OwnerBudgets::IDLE, (1000, transaction_bytes));
            commit_load(&mut budgets, load, 15_000);
            assert_eq!(commit_load(&mut budgets, load, 3000), expected_percent);
        }
    }

    #[test]
    fn budgets_with_any_optional_fields_survive_encoding() {
        let [previous, next] = [[1, 1], [1, 2]].map(|stakes| TestChain::new(&stakes, 0).context);
        for (has_reserves, has_overdrafts) in [(false, true), (true, false), (true, true)] {
            let mut budgets = OwnerBudgets::IDLE.apply_block(&previous, INTERVAL_MS, []);
            if has_reserves {
                budgets.charge_transactions(&previous, []);
            }
            if has_overdrafts {
                budgets.retain_overdrafts(&previous, &next);
            }
            assert_eq!(borsh::from_slice(&crate::encode(&budgets)).ok(), Some(budgets));
        }
    }

    proptest! {
        #[test]
        fn the_fair_level_is_the_highest_that_fits(
            demands in prop::collection::vec(0_u64..50, 1..8),
            capacity in 0_u64..200,
        ) {
            let fits = |level: u64| demands.iter().map(|&it| it.min(level)).sum::<u64>() <= capacity;
            let level = find_fair_level(demands.clone(), capacity);
            prop_assert!(fits(level) && (level == u64::MAX || !fits(level + 1)));
        }
    }
}
