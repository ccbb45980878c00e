//! The changes of configuration. The faulty validators stay within `f` in every set.

use dalton_types::{
    Capacity, ConfigurationChange, OperatorControls, Stake, ValidatorAddresses, ValidatorEntry,
    ValidatorIndex, ValidatorMask, ValidatorSet,
};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::OperationLoad;
use crate::history::ReferenceTime;
use crate::plan::Plan;
use crate::scenario::{FaultKind, Selector};
use crate::simulator::world::{BOND_CENTS, World};

/// With fewer validators that have stake, one rotation or lost disk would halt the chain.
const MIN_VOTER_COUNT: usize = 4;

impl OperationLoad {
    /// Changes at most one validator, so that no other can lose its key and its stake at once.
    pub(super) fn draw_changes(
        &mut self,
        now: ReferenceTime,
        world: &World,
    ) -> Vec<ConfigurationChange> {
        let mut changes = Vec::from_iter(self.draw_validator_change(now, world));
        for _ in 0..self.rng.random_range(0..=2) {
            changes.extend(self.draw_parameter_change(world));
        }
        changes
    }

    fn draw_validator_change(
        &mut self,
        now: ReferenceTime,
        world: &World,
    ) -> Option<ConfigurationChange> {
        let (public_key, bond_recipient) = (self.draw_key(), self.draw_member());
        let (plan, rng, ledger) = (&world.plan, &mut self.rng, &self.observer.ledger);
        let validators = &self.observer.get_context().validators;
        let faulty = find_faulty_validators(plan);
        let indexes = validators.iter_entries().map(|(index, _)| index);
        let index = indexes.filter(|&index| !faulty.contains(index)).choose(rng)?;
        let addresses = ValidatorAddresses {
            peer: format!("127.0.0.1:{}", rng.random_range(1..u16::MAX)),
            client: format!("127.0.0.1:{}", rng.random_range(1..u16::MAX)),
        };
        // An added validator takes the lowest vacant index, and the machine with that index.
        let has_vacancy = validators.iter_entries().count() < plan.validators.len();
        let tolerates_stake = |stake| tolerates_faults(validators, faulty, index, stake);
        match rng.random_range(0..10) {
            0..3 if has_vacancy && now > world.retirement_end => {
                let validator =
                    ValidatorEntry { public_key, stake: Stake(0), addresses: Some(addresses) };
                Some(ConfigurationChange::AddValidator { validator, bond_cents: BOND_CENTS })
            }
            3..5 => tolerates_stake(Stake(0))
                .then_some(ConfigurationChange::RemoveValidator { index, bond_recipient }),
            5..7 => Some(ConfigurationChange::RotateKey { index, public_key }),
            7 => Some(ConfigurationChange::SetAddresses { index, addresses }),
            _ => {
                let max_stake = validators.iter_entries().map(|(_, entry)| entry.stake.0).max()?;
                let stake = Stake(rng.random_range(0..=max_stake));
                (tolerates_stake(stake) && !ledger.is_unstarted(index))
                    .then_some(ConfigurationChange::SetStake { index, stake })
            }
        }
    }

    fn draw_parameter_change(&mut self, world: &World) -> Option<ConfigurationChange> {
        let (public_key, account) = (self.draw_key(), self.draw_member());
        let (rng, genesis) = (&mut self.rng, &world.genesis.parameters);
        Some(match rng.random_range(0..9) {
            0 => ConfigurationChange::SetBlockInterval {
                block_interval_ms: *[100, 150, 200].choose(rng)?,
            },
            1 => ConfigurationChange::SetBatchQuota {
                batch_quota_bytes: genesis.batch_quota_bytes - rng.random_range(0..1000),
            },
            2 => {
                let Capacity { sustained_bytes_per_s, burst_bytes_per_s } = genesis.get_capacity();
                let capacity = Capacity {
                    sustained_bytes_per_s: rng.random_range(1..=2) * sustained_bytes_per_s,
                    burst_bytes_per_s: rng.random_range(2..=3) * burst_bytes_per_s,
                };
                ConfigurationChange::SetCapacity { capacity }
            }
            3 => {
                let entries = self.observer.get_context().validators.iter_entries();
                let honest =
                    entries.map(|it| it.0).filter(|&it| world.plan.get_honest().contains(it));
                let count = rng.random_range(0..=2);
                ConfigurationChange::SetRecoveryLeaders { indexes: honest.sample(rng, count) }
            }
            4 => {
                let controls = OperatorControls { recovery_delay_ms: rng.random_range(1000..2000) };
                ConfigurationChange::SetOperatorControls { controls }
            }
            5 => ConfigurationChange::SetRecoveryRole { account, is_granted: rng.random() },
            6 => {
                let public_key = self.observer.ledger.list_archives().choose(rng)?.public_key;
                ConfigurationChange::RemoveArchive { public_key }
            }
            _ => ConfigurationChange::SetArchive { public_key, address: "127.0.0.1:1".to_owned() },
        })
    }
}

/// Returns the Byzantine validators, and those that a kill, a lost disk or a clock step names by index.
fn find_faulty_validators(plan: &Plan) -> ValidatorMask {
    let indexes = plan.scenario.faults.iter().flat_map(|fault| match &fault.kind {
        FaultKind::Kill { validators: Selector::Indexes(indexes) }
        | FaultKind::WipeDisk { validators: Selector::Indexes(indexes) }
        | FaultKind::RestoreDisk { validators: Selector::Indexes(indexes) }
        | FaultKind::ClockStep { validators: Selector::Indexes(indexes), .. } => &indexes[..],
        _ => &[],
    });
    plan.byzantine | plan.list_group_members(indexes.copied().map(ValidatorIndex).collect())
}

/// Returns whether `faulty` stays within `f` if validator `changed` gets `stake`.
fn tolerates_faults(
    validators: &ValidatorSet,
    faulty: ValidatorMask,
    changed: ValidatorIndex,
    stake: Stake,
) -> bool {
    let get_stake = |index| if index == changed { stake } else { validators.get_stake(index) };
    let total_stake: Stake = validators.iter_indexes().map(get_stake).sum();
    let voters = validators.iter_indexes().filter(|&index| get_stake(index) > Stake(0));
    voters.count() >= MIN_VOTER_COUNT
        && 3 * validators.sum_stake(faulty.iter_indexes()).0 < total_stake.0
}
