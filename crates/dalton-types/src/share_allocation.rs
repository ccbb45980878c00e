//! Maps stakes to whole shares of a sealing key.
//!
//! Of `n` shares, `n - (n - 1) / 3` open a bid. Secrecy and opening both hold while the faulty
//! validators have at most `(n - 1) / 3` shares.

use std::cmp::Reverse;

use crate::{
    MAX_VALIDATOR_STAKE, RulesVersion, Stake, ValidatorIndex, ValidatorMask, ValidatorSet,
};

/// Keeps a dealer log within one transaction.
pub const MAX_SHARE_COUNT: usize = 128;
/// For larger sets the search almost never succeeds, and it runs in block execution.
const MAX_REBALANCED_VOTERS: usize = 16;
const REBALANCING_STEP_COUNT: usize = 64;
const WEIGHT_PER_SHARE: u64 = 1 << 16;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShareAllocation {
    /// The holder of each share, in ascending order.
    pub holders: Vec<ValidatorIndex>,
    /// The most stake that may be faulty, whichever validators hold it. At most `f`.
    pub tolerated_stake: Stake,
}

/// A validator set for which sealing tolerates less faulty stake than consensus does.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "with these stakes, sealed bids tolerate faulty stake {tolerated_stake}, but consensus tolerates \
     {max_faulty_stake}; the nearest stakes that work are, by validator index, {nearest_stakes:?}"
)]
pub struct SealingToleranceError {
    pub tolerated_stake: Stake,
    pub max_faulty_stake: Stake,
    pub nearest_stakes: Vec<u64>,
}

impl ShareAllocation {
    pub fn tolerates_max_faulty_stake(validators: &ValidatorSet) -> bool {
        Self::new(validators).tolerated_stake == validators.get_max_faulty_stake()
    }

    /// A set that already tolerates too little may change freely, because its repair can need several
    /// updates.
    pub fn permits_update(current: &ValidatorSet, next: &ValidatorSet) -> bool {
        Self::tolerates_max_faulty_stake(next) || !Self::tolerates_max_faulty_stake(current)
    }

    /// The error suggests changes to at most `max_change_count` stakes, if it finds such a set.
    pub fn check_tolerance(
        validators: &ValidatorSet,
        max_change_count: usize,
    ) -> Result<(), SealingToleranceError> {
        if Self::tolerates_max_faulty_stake(validators) {
            return Ok(());
        }
        Err(SealingToleranceError {
            tolerated_stake: Self::new(validators).tolerated_stake,
            max_faulty_stake: validators.get_max_faulty_stake(),
            nearest_stakes: find_nearest_stakes(&list_stakes(validators), max_change_count),
        })
    }

    pub fn new(validators: &ValidatorSet) -> Self {
        Self::with_rules(validators, RulesVersion::CURRENT)
    }

    /// Returns the allocation that tolerates the most stake with the fewest shares, but with no
    /// fewer than there are validators with stake.
    pub fn with_rules(validators: &ValidatorSet, rules_version: RulesVersion) -> Self {
        let stakes = list_stakes(validators);
        let voter_count = stakes.iter().filter(|&&stake| stake > 0).count();
        let may_rebalance =
            rules_version >= RulesVersion::V3 && voter_count <= MAX_REBALANCED_VOTERS;
        let (mut best, _) = Self::apportion(validators, &stakes, voter_count);
        for share_count in voter_count..=MAX_SHARE_COUNT {
            let (candidate, _) = Self::apportion(validators, &stakes, share_count);
            if candidate.tolerated_stake > best.tolerated_stake {
                best = candidate;
            }
            if best.tolerated_stake == validators.get_max_faulty_stake() {
                break;
            }
            // Other counts tolerate no more faulty shares than the next lower one of this form.
            if may_rebalance
                && share_count % 3 == 1
                && let Some(rebalanced) = Self::rebalance_shares(validators, &stakes, share_count)
            {
                return rebalanced;
            }
        }
        best
    }

    /// Searches for an allocation that tolerates `f`, by moving weight away from the coalition that
    /// breaks the tolerance with the least stake.
    fn rebalance_shares(
        validators: &ValidatorSet,
        stakes: &[u64],
        share_count: usize,
    ) -> Option<Self> {
        let total_weight = u128::from(WEIGHT_PER_SHARE) * share_count as u128;
        let total_stake = u128::from(validators.get_total_stake().0);
        let mut weights = Vec::from_iter(
            stakes.iter().map(|&stake| (u128::from(stake) * total_weight / total_stake) as u64),
        );
        for _ in 0..REBALANCING_STEP_COUNT {
            let (candidate, coalition) = Self::apportion(validators, &weights, share_count);
            if candidate.tolerated_stake == validators.get_max_faulty_stake() {
                return Some(candidate);
            }
            // The coalition has at most `f` stake, so another validator keeps the sum positive.
            for (index, weight) in validators.iter_indexes().zip(&mut weights) {
                if coalition.contains(index) {
                    *weight = weight.saturating_sub(WEIGHT_PER_SHARE / 8);
                } else if stakes[index.to_usize()] > 0 {
                    *weight += WEIGHT_PER_SHARE / 16;
                }
            }
        }
        None
    }

    /// Uses the largest remainder method on `weights`, with ties to the lower index. Also returns the
    /// result of [`Self::find_blocking_coalition`].
    fn apportion(
        validators: &ValidatorSet,
        weights: &[u64],
        share_count: usize,
    ) -> (Self, ValidatorMask) {
        let total_weight: u64 = weights.iter().sum();
        let scale_weight = |index: ValidatorIndex| weights[index.to_usize()] * share_count as u64;
        let mut counts: Vec<usize> = validators
            .iter_indexes()
            .map(|index| (scale_weight(index) / total_weight) as usize)
            .collect();
        let mut by_remainder: Vec<_> = validators.iter_indexes().collect();
        by_remainder.sort_by_key(|&index| Reverse(scale_weight(index) % total_weight));
        for index in &by_remainder[..share_count - counts.iter().sum::<usize>()] {
            counts[index.to_usize()] += 1;
        }
        let holdings = || validators.iter_indexes().zip(&counts);
        let holders = holdings().flat_map(|(index, &count)| std::iter::repeat_n(index, count));
        let (blocking_stake, coalition) = Self::find_blocking_coalition(
            holdings().map(|(index, &count)| (index, validators.get_stake(index), count)),
            share_count,
        );
        let tolerated_stake = Stake(blocking_stake.0 - 1).min(validators.get_max_faulty_stake());
        (Self { holders: holders.collect(), tolerated_stake }, coalition)
    }

    /// Returns the holders of more than `(share_count - 1) / 3` shares that have the least stake.
    /// `holdings` has each holder's stake and number of shares.
    pub fn find_blocking_coalition(
        holdings: impl Iterator<Item = (ValidatorIndex, Stake, usize)>,
        share_count: usize,
    ) -> (Stake, ValidatorMask) {
        // A knapsack: `coalitions[k]` has the least stake that holds at least `k` shares.
        let blocking_count = (share_count - 1) / 3 + 1;
        let mut coalitions = vec![(Stake(u64::MAX), ValidatorMask::EMPTY); blocking_count + 1];
        coalitions[0].0 = Stake(0);
        for (holder, own_stake, count) in holdings {
            for held in (1..=blocking_count).rev() {
                let (other_stake, others) = coalitions[held.saturating_sub(count)];
                let stake = Stake(other_stake.0.saturating_add(own_stake.0));
                if stake < coalitions[held].0 {
                    coalitions[held] = (stake, others | holder.into());
                }
            }
        }
        coalitions[blocking_count]
    }
}

fn list_stakes(validators: &ValidatorSet) -> Vec<u64> {
    validators.iter_indexes().map(|index| validators.get_stake(index).0).collect()
}

/// Searches the sets of at most [`MAX_SHARE_COUNT`] equal units, which map to shares exactly, for the
/// least sum of changes. Each unit is a whole fraction of one stake or of the total.
fn find_nearest_stakes(stakes: &[u64], max_change_count: usize) -> Vec<u64> {
    let (total, max_unit_count) = (stakes.iter().sum::<u64>(), MAX_SHARE_COUNT as u64);
    let units = (stakes.iter().chain([&total]))
        .flat_map(|stake| (1..=max_unit_count).map(move |count| stake / count))
        .filter(|&unit| unit > total / (2 * max_unit_count) && unit <= MAX_VALIDATOR_STAKE.0);
    let measure_distance = |candidate: &Vec<u64>| {
        let changes = stakes.iter().zip(candidate).map(|(old, &new)| old.abs_diff(new));
        (
            changes.clone().filter(|&change| change > 0).count() > max_change_count,
            changes.sum::<u64>(),
        )
    };
    let candidates = units.map(|unit| round_stakes(stakes, unit));
    candidates.min_by_key(measure_distance).expect("the largest stake is a unit")
}

/// Returns multiples of `unit` that sum to at most [`MAX_SHARE_COUNT`] units. A positive stake stays positive.
fn round_stakes(stakes: &[u64], unit: u64) -> Vec<u64> {
    let max_count = MAX_VALIDATOR_STAKE.0 / unit;
    let round_stake =
        |&stake: &u64| ((stake + unit / 2) / unit).clamp(stake.min(1), max_count) * unit;
    let mut rounded = Vec::from_iter(stakes.iter().map(round_stake));
    for _ in MAX_SHARE_COUNT as u64..rounded.iter().sum::<u64>() / unit {
        let reducible = rounded.iter_mut().zip(stakes).filter(|(new, _)| **new > unit);
        let largest_excess =
            reducible.max_by_key(|(new, old)| i128::from(**new) - i128::from(**old));
        *largest_excess.expect("there are at most MAX_SHARE_COUNT validators").0 -= unit;
    }
    rounded
}
