//! Maps stakes to whole shares of a sealing key.
//!
//! Of `n` shares, `n - (n - 1) / 3` open a bid. Secrecy and opening both hold while the faulty
//! validators have at most `(n - 1) / 3` shares.

use std::cmp::Reverse;

use crate::{Stake, ValidatorIndex, ValidatorSet};

/// Keeps a dealer log within one transaction.
pub const MAX_SHARE_COUNT: usize = 128;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ShareAllocation {
    /// The holder of each share, in ascending order.
    pub holders: Vec<ValidatorIndex>,
    /// The most stake that may be faulty, whichever validators hold it. At most `f`.
    pub tolerated_stake: Stake,
}

impl ShareAllocation {
    /// Returns the allocation that tolerates the most stake with the fewest shares, but with no
    /// fewer than there are validators with stake.
    pub fn new(validators: &ValidatorSet) -> Self {
        let has_stake = |index: &ValidatorIndex| validators.get_stake(*index) > Stake(0);
        let mut best =
            Self::apportion(validators, validators.iter_indexes().filter(has_stake).count());
        for share_count in best.holders.len() + 1..=MAX_SHARE_COUNT {
            if best.tolerated_stake == validators.get_max_faulty_stake() {
                break;
            }
            let candidate = Self::apportion(validators, share_count);
            if candidate.tolerated_stake > best.tolerated_stake {
                best = candidate;
            }
        }
        best
    }

    /// Uses the largest remainder method, with ties to the lower index.
    fn apportion(validators: &ValidatorSet, share_count: usize) -> Self {
        let total_stake = validators.get_total_stake().0;
        let scale_stake = |index| validators.get_stake(index).0 * share_count as u64;
        let mut counts: Vec<usize> = validators
            .iter_indexes()
            .map(|index| (scale_stake(index) / total_stake) as usize)
            .collect();
        let mut by_remainder: Vec<_> = validators.iter_indexes().collect();
        by_remainder.sort_by_key(|&index| Reverse(scale_stake(index) % total_stake));
        for index in &by_remainder[..share_count - counts.iter().sum::<usize>()] {
            counts[index.to_usize()] += 1;
        }
        let holdings = || validators.iter_indexes().zip(&counts);
        let holders = holdings().flat_map(|(index, &count)| std::iter::repeat_n(index, count));
        let blocking_stake = Self::find_blocking_stake(
            holdings().map(|(index, &count)| (validators.get_stake(index), count)),
            share_count,
        );
        let tolerated_stake = Stake(blocking_stake.0 - 1).min(validators.get_max_faulty_stake());
        Self { holders: holders.collect(), tolerated_stake }
    }

    /// Returns the least stake whose holders have more than `(share_count - 1) / 3` shares.
    /// `holdings` has each holder's stake and number of shares.
    pub fn find_blocking_stake(
        holdings: impl Iterator<Item = (Stake, usize)>,
        share_count: usize,
    ) -> Stake {
        // A knapsack: `least_stakes[k]` is the least stake that holds at least `k` shares.
        let blocking_count = (share_count - 1) / 3 + 1;
        let mut least_stakes = vec![u64::MAX; blocking_count + 1];
        least_stakes[0] = 0;
        for (stake, count) in holdings {
            for held in (1..=blocking_count).rev() {
                let stake = least_stakes[held.saturating_sub(count)].saturating_add(stake.0);
                least_stakes[held] = least_stakes[held].min(stake);
            }
        }
        Stake(least_stakes[blocking_count])
    }
}
