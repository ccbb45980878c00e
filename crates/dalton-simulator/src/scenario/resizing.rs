//! Running a scenario on a larger cluster, with faults of the same share.
//!
//! Each validator of the file becomes a *group* of validators with its region, stake, behaviours and
//! faults. So a fault that takes the quorum from the small cluster takes it from the large one too.

use dalton_types::{MAX_VALIDATOR_COUNT, ValidatorIndex};

use super::{FaultKind, Scenario, ScenarioError, check_range};
use crate::plan::Plan;

impl Scenario {
    /// Parses `text` with the keys of its `[resized]` table, and enlarges it to `validator_count`.
    pub fn parse_resized(text: &str, validator_count: usize) -> Result<Self, ScenarioError> {
        let mut scenario = Self::parse_with_overrides(text, Self::parse(text)?.resized)?;
        if scenario.chaos.is_some() {
            let message = "a scenario with [chaos] cannot be resized; set chaos.validator_count";
            return Err(ScenarioError::Invalid(message.to_owned()));
        }
        let (group_count, max_count) = (scenario.validators.count, MAX_VALIDATOR_COUNT as f64);
        check_range("the validator count", validator_count as f64, group_count as f64, max_count)?;
        scenario.validators.groups = assign_groups(&Plan::new(scenario.clone())?, validator_count);
        scenario.validators.count = validator_count;
        // A link carries the load of one entry validator, which more clients would reduce.
        if scenario.has_link_bandwidth_limit() {
            scenario.load.connection_count.get_or_insert(group_count);
        }
        Ok(scenario)
    }

    fn has_link_bandwidth_limit(&self) -> bool {
        self.network.bandwidth_mbit_per_s.is_some()
            || self
                .faults
                .iter()
                .any(|fault| matches!(fault.kind, FaultKind::BandwidthLimit { .. }))
    }
}

/// Returns the group of each validator. The groups have equal sizes, except that a Byzantine coalition
/// that could not have another member in `original` gets as many as the large cluster tolerates, after each
/// `restake` too.
fn assign_groups(original: &Plan, validator_count: usize) -> Vec<ValidatorIndex> {
    let (honest, byzantine) = (original.get_honest(), original.byzantine);
    let is_maximal = honest.iter_indexes().all(|index| !original.is_quorum(honest - index.into()));
    let mut faults = original.scenario.faults.clone();
    faults.sort_by(|left, right| left.at_s.total_cmp(&right.at_s));
    let is_tolerated = |groups: &[ValidatorIndex]| {
        let get_stake = |group: &ValidatorIndex| original.validators[group.to_usize()].stake.0;
        let mut stakes: Vec<_> = groups.iter().map(get_stake).collect();
        let has_honest_quorum = |stakes: &[u64]| {
            let liars = groups.iter().zip(stakes).filter(|&(&group, _)| byzantine.contains(group));
            3 * liars.map(|(_, stake)| stake).sum::<u64>() < stakes.iter().sum()
        };
        has_honest_quorum(&stakes)
            && faults.iter().all(|fault| {
                if let FaultKind::Restake { validator, stake } = fault.kind {
                    stakes[usize::from(validator)] = stake;
                }
                has_honest_quorum(&stakes)
            })
    };
    let create_groups = |added_byzantine_count| {
        let added_byzantine = byzantine.iter_indexes().cycle().take(added_byzantine_count);
        let added = added_byzantine.chain(honest.iter_indexes().cycle());
        original.get_all().iter_indexes().chain(added).take(validator_count).collect::<Vec<_>>()
    };
    let added_count = validator_count - original.validators.len();
    let equal_share = added_count * byzantine.get_count() / original.validators.len();
    let mut candidates =
        (0..=if is_maximal { added_count } else { equal_share }).rev().map(create_groups);
    candidates.find(|groups| is_tolerated(groups)).expect("the original coalition is tolerated")
}

#[cfg(test)]
mod tests {
    use dalton_types::ValidatorMask;

    use super::*;

    fn create_plans(text: &str) -> [Plan; 2] {
        [Scenario::parse(text), Scenario::parse_resized(text, 64)]
            .map(|scenario| Plan::new(scenario.unwrap()).unwrap())
    }

    #[test]
    fn groups_are_a_quorum_exactly_if_their_original_validators_are() {
        for (count, byzantine_count) in [(4, 0), (4, 1), (7, 0), (7, 1), (7, 2), (13, 4)] {
            let mut text = format!("validators.count = {count}\n");
            if byzantine_count > 0 {
                text += &format!(
                    "[[byzantine]]\nbehaviour = 'withheld_votes'\n\
                     validators.range = [1, {byzantine_count}]"
                );
            }
            let [original, resized] = create_plans(&text);
            assert_eq!(resized.byzantine.get_count() == 21, count == 3 * byzantine_count + 1);
            for bits in 0..1_u32 << count {
                let groups: ValidatorMask =
                    (0..count).filter(|index| bits >> index & 1 == 1).map(ValidatorIndex).collect();
                let members = resized.list_group_members(groups);
                assert_eq!(resized.is_quorum(members), original.is_quorum(groups), "{groups:?}");
            }
        }
    }

    #[test]
    fn the_coalition_stays_below_a_third_of_the_stake_after_a_restake() {
        let [_, resized] = create_plans(
            "validators.count = 5\n\
             byzantine = [{ behaviour = 'withheld_votes', validators = [0] }]\n\
             faults = [{ at_s = 1, kind = 'restake', validator = 1, stake = 0 }]",
        );
        assert_eq!(resized.byzantine.get_count(), 20);
    }

    #[test]
    fn the_resized_table_replaces_only_its_keys_and_only_in_the_large_cluster() {
        let plans =
            create_plans("load = { tx_per_s = 5, account_count = 9 }\nresized.load.tx_per_s = 80");
        let loads =
            plans.map(|plan| (plan.scenario.load.tx_per_s, plan.scenario.load.account_count));
        assert_eq!(loads, [(5.0, 9), (80.0, 9)]);
        let error = Scenario::parse_resized("resized.duration = 1", 64).unwrap_err();
        assert!(error.to_string().contains("unknown field `duration`"), "{error}");
    }
}
