//! Which leaders are well placed in the network. This only decides which views a validator asks
//! for; the leader of each view stays fixed.
//!
//! Each validator claims its round trip to a quorum, which is what its leadership adds to every
//! block. A claim cannot be verified, since a Byzantine validator can shorten the round trips that
//! others measure. So the best claims of more than `f` stake are all preferred, which always
//! include an honest one, and a leader that does not live up to its claim loses the preference for
//! an hour.

use std::collections::BTreeMap;
use std::time::Duration;

use dalton_types::{MonotonicTime, ValidatorIndex, ValidatorMask, ValidatorSet};

use crate::timing::{
    CLAIM_TOLERANCE, DISTRUST_DURATION, MIN_HANDOVER_INTERVAL, MIN_MISPLACEMENT_DURATION,
    PROPOSAL_ALLOWANCE, SETTLING_TIME,
};

/// A leader is distrusted once this many more of its proposals were late than on time.
const MAX_LATE_PROPOSAL_EXCESS: u32 = 100;

#[derive(Debug, Default)]
pub struct Placement {
    /// The claim within which trusted candidates hold more than `f` stake. Without so many, every
    /// validator is preferred.
    witness_claim: Option<Duration>,
    settled_at: MonotonicTime,
    next_handover_at: MonotonicTime,
    late_proposal_excess: u32,
    distrusted_until: BTreeMap<ValidatorIndex, MonotonicTime>,
}

impl Placement {
    /// `claims` are those of the validators that can lead. A distrusted one must not count, or
    /// Byzantine validators that make the best honest leader late would be the only preferred ones.
    pub fn update_witness_claim(
        &mut self,
        now: MonotonicTime,
        validators: &ValidatorSet,
        mut claims: Vec<(ValidatorIndex, Duration)>,
    ) {
        claims.retain(|&(validator, _)| self.is_trusted(now, validator));
        self.witness_claim =
            validators.find_weighted_quantile(claims, validators.get_witness_stake());
    }

    pub fn handle_disruption(&mut self, now: MonotonicTime) {
        self.settled_at = now + SETTLING_TIME;
        self.late_proposal_excess = 0;
    }

    pub fn is_settled(&self, now: MonotonicTime) -> bool {
        now >= self.settled_at
    }

    pub fn is_preferred(
        &self,
        now: MonotonicTime,
        validator: ValidatorIndex,
        claim: Duration,
    ) -> bool {
        self.witness_claim.is_none_or(|witness_claim| {
            claim <= witness_claim + CLAIM_TOLERANCE && self.is_trusted(now, validator)
        })
    }

    fn is_trusted(&self, now: MonotonicTime, validator: ValidatorIndex) -> bool {
        self.distrusted_until.get(&validator).is_none_or(|&until| until <= now)
    }

    /// Returns the validators whose last term, within the last hour, was not timely.
    pub fn list_distrusted(&self, now: MonotonicTime) -> ValidatorMask {
        let validators = self.distrusted_until.keys().copied();
        validators.filter(|&validator| !self.is_trusted(now, validator)).collect()
    }

    /// Returns whether a working leader may be replaced by a better one now.
    pub fn can_hand_over(&self, now: MonotonicTime) -> bool {
        self.is_settled(now) && now >= self.next_handover_at
    }

    /// One delayed probe changes the claims for a moment, which must move no leader.
    pub fn record_preferred_leader(&mut self, now: MonotonicTime) {
        self.next_handover_at = self.next_handover_at.max(now + MIN_MISPLACEMENT_DURATION);
    }

    pub fn record_handover(&mut self, now: MonotonicTime) {
        self.next_handover_at = now + MIN_HANDOVER_INTERVAL;
    }

    pub fn distrust_leader(&mut self, now: MonotonicTime, leader: ValidatorIndex) {
        self.distrusted_until.insert(leader, now + DISTRUST_DURATION);
    }

    pub fn clear_distrust(&mut self) {
        self.distrusted_until.clear();
    }

    /// `expected_at` is when the proposal would have arrived if its leader's claim were true.
    pub fn record_proposal(
        &mut self,
        now: MonotonicTime,
        leader: ValidatorIndex,
        expected_at: MonotonicTime,
    ) {
        let change = if now > expected_at + PROPOSAL_ALLOWANCE { 1 } else { -1 };
        self.late_proposal_excess = self.late_proposal_excess.saturating_add_signed(change);
        if self.late_proposal_excess >= MAX_LATE_PROPOSAL_EXCESS {
            self.late_proposal_excess = 0;
            self.distrust_leader(now, leader);
        }
    }
}

#[cfg(test)]
mod tests {
    use dalton_types::testing::TestChain;

    use super::*;

    const LEADER: ValidatorIndex = ValidatorIndex(3);

    #[test]
    fn a_false_claim_loses_the_preference_for_an_hour() {
        let (mut placement, start) = (Placement::default(), MonotonicTime(0));
        placement.witness_claim = Some(Duration::from_millis(128));
        assert!(placement.is_preferred(start, LEADER, Duration::from_millis(135)));
        assert!(!placement.is_preferred(start, LEADER, Duration::from_millis(146)));

        let late = start + Duration::from_millis(76);
        for _ in 0..1000 {
            placement.record_proposal(late, LEADER, start);
            placement.record_proposal(late, LEADER, late);
        }
        assert!(placement.is_preferred(late, LEADER, Duration::ZERO));
        (0..MAX_LATE_PROPOSAL_EXCESS).for_each(|_| placement.record_proposal(late, LEADER, start));
        assert!(!placement.is_preferred(late, LEADER, Duration::ZERO));
        assert!(placement.is_preferred(late + DISTRUST_DURATION, LEADER, Duration::ZERO));
    }

    #[test]
    fn an_honest_validator_stays_preferred_whoever_is_distrusted() {
        let (context, now) = (TestChain::new(&[1; 4], 1).context, MonotonicTime(0));
        // Validator 0 is the Byzantine validator.
        let claims = [0, 1, 2, 3]
            .map(|index| (ValidatorIndex(index), Duration::from_millis(100 * u64::from(index))));
        let mut placement = Placement::default();
        for (distrusted, expected) in [(1, &[0, 2][..]), (2, &[0, 3]), (3, &[0, 1, 2, 3])] {
            placement.distrust_leader(now, ValidatorIndex(distrusted));
            placement.update_witness_claim(now, &context.validators, claims.to_vec());
            let preferred =
                claims.iter().filter(|&&(index, claim)| placement.is_preferred(now, index, claim));
            assert_eq!(preferred.map(|(index, _)| index.0).collect::<Vec<_>>(), expected);
        }
    }
}
