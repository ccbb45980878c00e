//! Shares the remaining supply among the bids of an oversubscribed level.

use std::cmp::Reverse;

use dalton_types::Proration;

const BASIS_POINTS: u128 = 10_000;

/// Returns the lots of each bid. `demands_lots` are positive, in ledger order, and total more than
/// `supply_lots`, which only `LargestRemainder` allows to be 0. No share exceeds its demand.
pub(crate) fn prorate_lots(rule: Proration, supply_lots: u64, demands_lots: &[u64]) -> Vec<u64> {
    let supply = u128::from(supply_lots);
    let demands = demands_lots.iter().map(|&lots| u128::from(lots));
    let total: u128 = demands.clone().sum();
    let divide = |demand: u128| ((demand * supply / total) as u64, demand * supply % total);
    match rule {
        Proration::LargestRemainder => {
            let (mut shares, remainders): (Vec<u64>, Vec<u128>) = demands.map(divide).unzip();
            let remaining_lots = supply_lots - shares.iter().sum::<u64>();
            let mut ranking: Vec<_> = remainders.into_iter().map(Reverse).zip(0..).collect();
            ranking.select_nth_unstable(remaining_lots as usize);
            ranking[..remaining_lots as usize].iter().for_each(|&(_, index)| shares[index] += 1);
            shares
        }
        Proration::RoundUp => {
            let percentage = (supply * BASIS_POINTS).div_ceil(total);
            demands.map(|demand| (demand * percentage).div_ceil(BASIS_POINTS) as u64).collect()
        }
        Proration::NearestLot => demands
            .map(divide)
            .map(|(lots, remainder)| (lots + u64::from(2 * remainder >= total)).max(1))
            .collect(),
    }
}
