//! The chain's capacity, and each owner's committed share of it.
//!
//! Every owner has a token bucket that refills by block time and pays for its committed batches. Its
//! rate is the larger of its stake share of the burst capacity and its max-min fair share of the
//! sustained capacity. The latter is at most twice its recent use. Otherwise every idle owner would
//! be granted all spare capacity, and `f` of them could claim it at the same moment.
//!
//! Batches in bid slots overdraw a second bucket, which holds no credit. So transfers cannot take the
//! room of accepted bids. A part of the one refill repays that debt, so the bids of a cutoff's last
//! second neither stop the transfers nor raise the owner's rate.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BatchId, ChainContext, MAX_EXPIRY_MS, MAX_TRANSACTION_BYTES, RulesVersion, ValidatorIndex,
};

pub const MAX_BATCH_BYTES: u64 = 4 << 20;
/// A bucket holds the refill of one block interval and this time.
const BUCKET_SLACK_MS: u64 = 350;
/// The bid overdraft is the stake share of one block interval and this time.
const BID_OVERDRAFT_SLACK_MS: u64 = 1050;
/// The least part of the refill that repays the debt of bid slots.
const MIN_REPAYMENT_PERCENT: u64 = 20;
/// The debt beyond the refill of this time gets the whole refill. Otherwise transfers could keep the
/// overdraft exhausted while cutoffs follow each other.
const MAX_DEFERRED_DEBT_MS: u64 = 800;
/// An overdraft outlasts its configuration by the lifetime of the bids that were accepted against
/// it, and by the time that their owner needs to commit the change.
const OVERDRAFT_RETENTION_MS: u64 = MAX_EXPIRY_MS + 10_000;
/// The time constant of an owner's recent use.
const USE_AVERAGING_MS: u64 = 300;
const MAX_GROWTH_FACTOR: u64 = 2;
/// Lets a validator with little or no stake send its own transactions, of any size.
const MIN_BYTES_PER_S: u64 = 5 * MAX_TRANSACTION_BYTES as u64;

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

/// 80,000 and 288,000 transactions of 250 bytes per second. See `journal/peak-capacity.md`.
impl Default for Capacity {
    fn default() -> Self {
        Self { sustained_bytes_per_s: 20_000_000, burst_bytes_per_s: 72_000_000 }
    }
}

/// The default under rules versions 2 and 3.
const VERSION_2_DEFAULT_CAPACITY: Capacity =
    Capacity { sustained_bytes_per_s: 20_000_000, burst_bytes_per_s: 25_000_000 };

/// What one owner may send, as of one block.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct OwnerRate {
    /// The refill rate of its bucket.
    pub bytes_per_s: u64,
    pub bucket_bytes: u64,
    /// Before rules version 4, bid slots overdraw the regular bucket.
    pub has_bid_bucket: bool,
    /// It depends only on stake, so no flood can strand a bid that was accepted against it.
    pub bid_overdraft_bytes: u64,
    pub retained_overdraft: RetainedOverdraft,
}

impl OwnerRate {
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
    const EMPTY: Self = Self { balance_bytes: 0 };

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

#[derive(Clone, Copy, Debug)]
pub struct OwnerBuckets {
    pub regular: TokenBucket,
    /// Its balance is at most 0. `None` before rules version 4.
    bids: Option<TokenBucket>,
}

impl OwnerBuckets {
    pub const FULL: Self = Self { regular: TokenBucket::FULL, bids: Some(TokenBucket::EMPTY) };

    /// The debt of bid slots gets [`MIN_REPAYMENT_PERCENT`] of the refill, or all of it that does not
    /// fit the regular bucket of `size_bytes`, or what lowers it to [`MAX_DEFERRED_DEBT_MS`].
    pub fn refill(&mut self, bytes_per_s: u64, elapsed_ms: u64, size_bytes: u64) {
        if let Some(bids) = &mut self.bids {
            let added_bytes = bytes_per_s.saturating_mul(elapsed_ms) / 1000;
            let balance_bytes = self.regular.balance_bytes.min(size_bytes as i64);
            let overflow_bytes =
                added_bytes.saturating_sub(balance_bytes.abs_diff(size_bytes as i64));
            let excess_bytes =
                bids.get_debt_bytes().saturating_sub(bytes_per_s * MAX_DEFERRED_DEBT_MS / 1000);
            let repaid_bytes = overflow_bytes
                .max(excess_bytes.min(added_bytes))
                .max(added_bytes * MIN_REPAYMENT_PERCENT / 100)
                .min(bids.get_debt_bytes()) as i64;
            bids.balance_bytes += repaid_bytes;
            self.regular.balance_bytes = balance_bytes - repaid_bytes;
        }
        self.regular.refill(bytes_per_s, elapsed_ms, size_bytes);
    }

    /// Returns the bucket that pays for the batch.
    pub fn select_bucket(&mut self, id: &BatchId) -> &mut TokenBucket {
        self.bids.as_mut().filter(|_| id.is_in_bid_slot()).unwrap_or(&mut self.regular)
    }

    pub fn get_bid_debt_bytes(self) -> u64 {
        self.bids.map_or(0, TokenBucket::get_debt_bytes)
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
    /// Those with a debt. Empty before rules version 4.
    bid_buckets: BTreeMap<ValidatorIndex, TokenBucket>,
}

impl OwnerBudgets {
    pub const IDLE: Self = Self {
        owners: Vec::new(),
        retained_overdrafts: BTreeMap::new(),
        bid_buckets: BTreeMap::new(),
    };

    /// Returns the rates for a new block, one per validator index.
    pub fn list_rates(&self, context: &ChainContext) -> Vec<OwnerRate> {
        self.list_rates_under(context, RulesVersion::CURRENT)
    }

    pub fn list_rates_under(
        &self,
        context: &ChainContext,
        rules_version: RulesVersion,
    ) -> Vec<OwnerRate> {
        let validators = &context.validators;
        let has_bid_bucket = rules_version >= RulesVersion::V4;
        let capacity = match has_bid_bucket {
            true => context.parameters.get_capacity(),
            false => context.parameters.capacity.unwrap_or(VERSION_2_DEFAULT_CAPACITY),
        };
        let get_share = |owner, bytes_per_s: u64| {
            let product = u128::from(bytes_per_s) * u128::from(validators.get_stake(owner).0);
            MIN_BYTES_PER_S.max((product / u128::from(validators.get_total_stake().0)) as u64)
        };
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
        let create_rate = |owner| {
            let fair_share = fair_level.min(MAX_GROWTH_FACTOR * get_use(owner));
            let bytes_per_s = get_share(owner, capacity.burst_bytes_per_s).max(fair_share);
            OwnerRate {
                bytes_per_s,
                bucket_bytes: bytes_per_s * (interval_ms + BUCKET_SLACK_MS) / 1000,
                has_bid_bucket,
                bid_overdraft_bytes: get_share(owner, capacity.burst_bytes_per_s)
                    * (interval_ms + BID_OVERDRAFT_SLACK_MS)
                    / 1000,
                retained_overdraft: self
                    .retained_overdrafts
                    .get(&owner)
                    .copied()
                    .unwrap_or_default(),
            }
        };
        validators.iter_indexes().map(create_rate).collect()
    }

    /// Returns the buckets of `owner`, whose rate is `rate`, `elapsed_ms` after the block.
    pub fn get_buckets(
        &self,
        owner: ValidatorIndex,
        rate: &OwnerRate,
        elapsed_ms: u64,
    ) -> OwnerBuckets {
        let bids = self.bid_buckets.get(&owner).copied().unwrap_or(TokenBucket::EMPTY);
        let regular = self.get_budget(owner).bucket;
        let mut buckets = OwnerBuckets { regular, bids: rate.has_bid_bucket.then_some(bids) };
        buckets.refill(rate.bytes_per_s, elapsed_ms, rate.bucket_bytes);
        buckets
    }

    /// Returns the budgets after a block with `batches`, `elapsed_ms` after its parent.
    pub fn apply_block<'a>(
        &self,
        context: &ChainContext,
        rules_version: RulesVersion,
        elapsed_ms: u64,
        batches: impl IntoIterator<Item = &'a BatchId>,
    ) -> Self {
        let rates =
            context.validators.iter_indexes().zip(self.list_rates_under(context, rules_version));
        let mut owners: Vec<_> = rates
            .map(|(owner, rate)| (self.get_buckets(owner, &rate, elapsed_ms), 0_u64))
            .collect();
        for id in batches {
            if let Some((buckets, size_bytes)) = owners.get_mut(id.owner.to_usize()) {
                buckets.select_bucket(id).charge_batch(id);
                *size_bytes += u64::from(id.size_bytes);
            }
        }
        let iter_owners = || context.validators.iter_indexes().zip(&owners);
        let create_budget = |(owner, &(buckets, size_bytes)): (_, &(OwnerBuckets, u64))| {
            let earlier = u64::from(self.get_budget(owner).used_bytes_per_s) * USE_AVERAGING_MS;
            let average =
                (earlier + 1000 * size_bytes) / USE_AVERAGING_MS.saturating_add(elapsed_ms);
            OwnerBudget {
                bucket: buckets.regular,
                used_bytes_per_s: average.try_into().unwrap_or(u32::MAX),
            }
        };
        let advance_retention = |(&owner, retained): (_, &RetainedOverdraft)| {
            let remaining_ms = retained.remaining_ms.checked_sub(elapsed_ms)?;
            Some((owner, RetainedOverdraft { remaining_ms, ..*retained }))
        };
        Self {
            owners: iter_owners().map(create_budget).collect(),
            bid_buckets: iter_owners()
                .filter_map(|(owner, (buckets, _))| Some((owner, buckets.bids?)))
                .filter(|(_, bucket)| bucket.get_debt_bytes() > 0)
                .collect(),
            retained_overdrafts: self
                .retained_overdrafts
                .iter()
                .filter_map(advance_retention)
                .collect(),
        }
    }

    /// Retains each overdraft that the change from `previous` to `next` lowers.
    pub fn retain_overdrafts(
        &mut self,
        previous: &ChainContext,
        next: &ChainContext,
        rules_version: RulesVersion,
    ) {
        let list_rates = |context| self.list_rates_under(context, rules_version);
        let rates = list_rates(previous).into_iter().zip(list_rates(next));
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

/// Precedes budgets that have a retained overdraft. Any others are encoded as under rules version 2,
/// and start with their owner count.
const RETAINED_OVERDRAFTS_TAG: u32 = u32::MAX;
/// Precedes nonempty `bid_buckets`, which precede all other fields.
const BID_BUCKETS_TAG: u32 = u32::MAX - 1;

impl BorshSerialize for OwnerBudgets {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        if !self.bid_buckets.is_empty() {
            BorshSerialize::serialize(&(BID_BUCKETS_TAG, &self.bid_buckets), writer)?;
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
        let bid_buckets = read_tagged_map(reader, &mut prefix, BID_BUCKETS_TAG)?;
        let retained_overdrafts = read_tagged_map(reader, &mut prefix, RETAINED_OVERDRAFTS_TAG)?;
        let owners = Vec::deserialize_reader(&mut prefix.to_le_bytes().chain(reader))?;
        Ok(Self { owners, retained_overdrafts, bid_buckets })
    }
}

/// If `prefix` is `tag`, reads a map and the next `prefix`. Otherwise the map is empty.
fn read_tagged_map<T: BorshDeserialize>(
    reader: &mut impl Read,
    prefix: &mut u32,
    tag: u32,
) -> io::Result<BTreeMap<ValidatorIndex, T>> {
    if *prefix != tag {
        return Ok(BTreeMap::new());
    }
    let map = BTreeMap::deserialize_reader(reader)?;
    if map.is_empty() {
        let message = format!("the budgets have the tag {tag:#x} before an empty map");
        return Err(io::Error::new(io::ErrorKind::InvalidData, message));
    }
    *prefix = u32::deserialize_reader(reader)?;
    Ok(map)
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
