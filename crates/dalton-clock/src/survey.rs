//! Stake-weighted summaries of the measurements of all reachable validators.

use std::cmp::Reverse;

use dalton_types::{Stake, ValidatorIndex, ValidatorSet};

use crate::cap::MAX_HONEST_SPREAD;
use crate::interval::{Interval, Nanoseconds};

/// One validator's corrected clock minus this validator's.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PeerOffset {
    pub validator: ValidatorIndex,
    pub estimate: Nanoseconds,
    pub bounds: Interval,
    pub is_synchronized: bool,
}

/// The offsets of the validators with a fresh link, this validator included.
pub(crate) struct Survey<'a> {
    pub validators: &'a ValidatorSet,
    pub offsets: Vec<PeerOffset>,
}

impl Survey<'_> {
    pub fn sum_stake(&self) -> Stake {
        self.validators.sum_stake(self.offsets.iter().map(|offset| offset.validator))
    }

    pub fn has_quorum(&self) -> bool {
        self.sum_stake() >= self.validators.get_quorum_stake()
    }

    /// Returns whether the clocks that satisfy `is_counted` are a quorum, but no such quorum agrees: each
    /// includes a clock that is proven further from this one than accurate sources allow, and none
    /// is estimated to be that close together. A quorum that agrees without this clock will not move.
    pub fn is_split(&self, is_counted: fn(&PeerOffset) -> bool) -> bool {
        let has_quorum_with = |predicate: &dyn Fn(&PeerOffset) -> bool| {
            let offsets = self.offsets.iter().filter(|it| is_counted(it) && predicate(it));
            self.validators.sum_stake(offsets.map(|it| it.validator))
                >= self.validators.get_quorum_stake()
        };
        has_quorum_with(&|_| true)
            && !has_quorum_with(&|it| it.bounds.get_proven_offset().abs() <= MAX_HONEST_SPREAD)
            && !self.offsets.iter().any(|first| {
                has_quorum_with(&|it| {
                    (0..=MAX_HONEST_SPREAD).contains(&(it.estimate - first.estimate))
                })
            })
    }

    /// With a quorum, the median lies between two honest estimates.
    pub fn find_median(&self) -> Nanoseconds {
        let estimates = self.offsets.iter().map(|offset| (offset.validator, offset.estimate));
        self.validators.find_weighted_median(estimates).expect("a survey includes this validator")
    }

    /// Returns the range in which the median of *all* validators lies, whatever the missing ones
    /// would answer.
    pub fn bound_median(&self) -> Option<Interval> {
        let majority = self.validators.get_majority_stake();
        self.find_quantiles(majority, |offset| Interval::from_point(offset.estimate))
    }

    /// Returns the offset that the hard bounds of more than half of the total stake prove.
    pub fn find_proven_offset(&self) -> Nanoseconds {
        let majority = self.validators.get_majority_stake();
        self.find_quantiles(majority, |offset| offset.bounds).map_or(0, Interval::get_proven_offset)
    }

    /// Returns the offset of the median of these validators that their hard bounds prove.
    pub fn find_proven_median(&self) -> Nanoseconds {
        let find_median = |get_bound: fn(Interval) -> Nanoseconds| {
            let bounds = self.offsets.iter().map(|it| (it.validator, get_bound(it.bounds)));
            self.validators.find_weighted_median(bounds).expect("a survey includes this validator")
        };
        Interval { lower: find_median(|it| it.lower), upper: find_median(|it| it.upper) }
            .get_proven_offset()
    }

    /// Returns the midpoint of the estimates that are left after trimming `f` stake from each end.
    ///
    /// Unlike a median, it brings honest validators together even if Byzantine validators tell each
    /// another value.
    pub fn find_trimmed_midpoint(&self) -> Nanoseconds {
        let witness = self.validators.get_witness_stake();
        self.find_quantiles(witness, |offset| Interval::from_point(offset.estimate))
            .map_or(0, Interval::get_midpoint)
    }

    fn find_quantiles(
        &self,
        stake: Stake,
        get_bounds: impl Fn(&PeerOffset) -> Interval,
    ) -> Option<Interval> {
        let bounds = self.offsets.iter().map(|offset| (offset.validator, get_bounds(offset)));
        find_supported_bounds(self.validators, bounds, stake)
    }
}

/// Returns the highest lower bound and the lowest upper bound that `stake` supports.
pub(crate) fn find_supported_bounds(
    validators: &ValidatorSet,
    bounds: impl Iterator<Item = (ValidatorIndex, Interval)> + Clone,
    stake: Stake,
) -> Option<Interval> {
    let lowers = bounds.clone().map(|(validator, bounds)| (validator, Reverse(bounds.lower)));
    let uppers = bounds.map(|(validator, bounds)| (validator, bounds.upper));
    Some(Interval {
        lower: validators.find_weighted_quantile(lowers, stake)?.0,
        upper: validators.find_weighted_quantile(uppers, stake)?,
    })
}
