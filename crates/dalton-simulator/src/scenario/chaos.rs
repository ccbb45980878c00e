//! The `[chaos]` table, which draws the cluster and its faults from the seed.
//!
//! Each seed enables a random subset of the fault kinds, which reaches deeper states than an even
//! mix. Byzantine validators, lost disks and wrong clocks together stay within `f`. Everything else
//! may hit any number of validators.

use std::ops::Range;

use dalton_emulation::{MAX_LOSS_PERCENT, Topology};
use dalton_types::{Capacity, ValidatorIndex};
use rand::RngExt;
use rand::seq::{IndexedRandom, IteratorRandom, SliceRandom};
use serde::Deserialize;

use super::{
    ByzantineConfig, ClockConfig, Direction, FaultConfig, FaultKind, Scenario, ScenarioError,
    Selector, Spread, check_range,
};
use crate::byzantine::Behaviour;
use crate::plan::{SeededRng, create_rng};

const MIN_LOSS_PERCENT: f64 = 0.2;
const MAX_FAULT_DURATION_S: f64 = 6.0;
/// Faults come in bursts, so that one hits the view change or the commit that another has caused.
const BURST_DURATION_S: f64 = 1.2;

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChaosConfig {
    /// The least and the greatest.
    validator_count: [u8; 2],
    max_burst_count: u16,
    /// The end of the measured period, which has no faults.
    healed_s: f64,
    behaviours: Vec<Behaviour>,
    /// A larger cluster has no sealed auctions, whose key generation dominates its CPU time.
    max_sealing_validator_count: Option<u8>,
    /// If set, a seed also draws the MTU, and reordering and loss between regions for the whole run.
    max_loss_percent: Option<f64>,
    /// This many honest validators are the chain's recovery leaders.
    #[serde(default)]
    recovery_leader_count: u8,
}

#[derive(Clone, Copy)]
enum Kind {
    PowerLoss,
    PowerLossAfterVote,
    Pause,
    Suspend,
    Partition,
    Delay,
    PacketLoss,
    SlowDisk,
    ClockStep,
}

/// Every seed's draws depend on this list, so a new kind needs a key that enables it.
const KINDS: [Kind; 9] = [
    Kind::PowerLoss,
    Kind::PowerLossAfterVote,
    Kind::Pause,
    Kind::Suspend,
    Kind::Partition,
    Kind::Delay,
    Kind::PacketLoss,
    Kind::SlowDisk,
    Kind::ClockStep,
];

/// A hundredth of the default, so that a flood that fills it is cheap to simulate.
const FLOODED_CAPACITY: Capacity =
    Capacity { sustained_bytes_per_s: 200_000, burst_bytes_per_s: 500_000 };

struct Generator<'a> {
    scenario: &'a mut Scenario,
    rng: SeededRng,
    /// Every fault has ended by this time.
    end_s: f64,
}

impl ChaosConfig {
    /// Replaces the cluster of `scenario`, and adds to its faults.
    pub(crate) fn expand_scenario(&self, scenario: &mut Scenario) -> Result<(), ScenarioError> {
        let [min_count, max_count] = self.validator_count;
        check_range("chaos.validator_count", min_count.into(), 1.0, max_count.into())?;
        check_range("chaos.validator_count", max_count.into(), 1.0, 128.0)?;
        check_range("chaos.max_burst_count", self.max_burst_count.into(), 1.0, 10_000.0)?;
        check_range("chaos.healed_s", self.healed_s, 0.0, scenario.duration_s - 1.0)?;
        let (rng, end_s) =
            (create_rng(scenario.seed, "chaos"), scenario.duration_s - self.healed_s);
        let mut generator = Generator { scenario, rng, end_s };
        let count = generator.rng.random_range(min_count..=max_count);
        if self.max_sealing_validator_count.is_some_and(|max_count| count > max_count) {
            generator.scenario.sealed_auctions.clear();
        }
        generator.draw_cluster(count.into());
        if let Some(percent) = self.max_loss_percent {
            check_range("chaos.max_loss_percent", percent, 1.0, MAX_LOSS_PERCENT)?;
            generator.draw_network(percent);
        }
        let stake_sets = generator.draw_restakes();
        let byzantine = generator.draw_faulty_validators(&stake_sets, &self.behaviours);
        let honest = (0..count.into()).filter(|index| !byzantine.contains(index));
        let mut rng = create_rng(generator.scenario.seed, "recovery leaders");
        generator
            .scenario
            .validators
            .recovery_leaders
            .extend(honest.map(ValidatorIndex).sample(&mut rng, self.recovery_leader_count.into()));
        generator.draw_bursts(self.max_burst_count);
        Ok(())
    }
}

impl Generator<'_> {
    fn draw_cluster(&mut self, count: usize) {
        let Self { scenario, rng, .. } = self;
        // With small stakes, a threshold that is one unit off changes which sets reach it.
        let max_stake = [1, 2, 3, 10][rng.random_range(0..4)];
        let topology = match rng.random_bool(0.7) {
            true => Topology::create_reference(),
            false => Topology::create_local(),
        };
        let validators = &mut scenario.validators;
        validators.count = count;
        validators.stakes = (0..count).map(|_| rng.random_range(1..=max_stake)).collect();
        validators.regions =
            (0..count).filter_map(|_| topology.get_regions().choose(rng).cloned()).collect();
        validators.fsync_latency_ms = [0.0, 0.0, 10.0][rng.random_range(0..3)];
        validators.verify_all_signatures = create_rng(scenario.seed, "verification").random();
        scenario.network.topology = topology;
        scenario.network.jitter_ms = rng.random_range(0.0..10.0);
        let offset_ms = rng.random_range(0.0..17.0);
        scenario.clocks.push(ClockConfig {
            offset_ms: Some(Spread::Range([-offset_ms, offset_ms])),
            drift_ppm: Some(Spread::Range([-50.0, 50.0])),
            ..ClockConfig::default()
        });
    }

    fn draw_network(&mut self, max_loss_percent: f64) {
        let mut rng = create_rng(self.scenario.seed, "chaos network");
        let network = &mut self.scenario.network;
        if rng.random() {
            network.loss_percent =
                rng.random_range(MIN_LOSS_PERCENT.ln()..max_loss_percent.ln()).exp();
        }
        network.loss_burst_ms = [0.0, 0.0, 5.0, 50.0][rng.random_range(0..4)];
        network.reorder_percent = [0.0, 0.0, 1.0, 10.0][rng.random_range(0..4)];
        network.mtu_bytes = Some([1280, 1500, 1500, 9000][rng.random_range(0..4)]);
    }

    /// Returns every list of stakes that the run can reach. An update may never commit.
    fn draw_restakes(&mut self) -> Vec<Vec<u64>> {
        let mut stake_sets = vec![self.scenario.validators.stakes.clone()];
        if self.scenario.operations.is_some() {
            return stake_sets;
        }
        let restake_count = self.rng.random_range(0..4_usize).saturating_sub(1);
        for validator in (0..stake_sets[0].len() as u16).sample(&mut self.rng, restake_count) {
            let stake = self.rng.random_range(0..=2 * stake_sets[0][usize::from(validator)]);
            for mut stakes in stake_sets.clone() {
                stakes[usize::from(validator)] = stake;
                stake_sets.push(stakes);
            }
            let at_s = self.draw_time();
            self.add_event(at_s, FaultKind::Restake { validator, stake });
        }
        stake_sets
    }

    /// Returns the Byzantine validators.
    fn draw_faulty_validators(
        &mut self,
        stake_sets: &[Vec<u64>],
        behaviours: &[Behaviour],
    ) -> Vec<u16> {
        let mut candidates: Vec<u16> = (0..self.scenario.validators.count as u16).collect();
        candidates.shuffle(&mut self.rng);
        let byzantine_share = [0.0, 0.6, 1.0, 1.0][self.rng.random_range(0..4)];
        let (mut faulty, mut byzantine) = (Vec::new(), Vec::new());
        for index in candidates {
            let is_tolerated = |stakes: &Vec<u64>| {
                let members = faulty.iter().chain([&index]);
                let stake: u64 = members.map(|&member| stakes[usize::from(member)]).sum();
                3 * stake < stakes.iter().sum()
            };
            if !stake_sets.iter().all(is_tolerated) {
                continue;
            }
            faulty.push(index);
            if !behaviours.is_empty() && self.rng.random_bool(byzantine_share) {
                byzantine.push(index);
            } else {
                self.draw_damage(Selector::Indexes(vec![index]));
            }
        }
        if byzantine.is_empty() {
            return byzantine;
        }
        let behaviour_count = self.rng.random_range(1..=3);
        for behaviour in behaviours.iter().cloned().sample(&mut self.rng, behaviour_count) {
            if matches!(behaviour, Behaviour::FloodingBatches(_)) {
                self.scenario.capacity.get_or_insert(FLOODED_CAPACITY);
            }
            let validators = Selector::Indexes(byzantine.clone());
            let config = ByzantineConfig { validators, start_s: None, end_s: None, behaviour };
            self.scenario.byzantine.push(config);
        }
        self.scenario.validators.byzantine_leader_count = self.rng.random_range(0..=1);
        byzantine
    }

    /// Draws a fault that counts toward `f`.
    fn draw_damage(&mut self, validators: Selector) {
        let at_s = self.draw_time();
        let damage = match self.rng.random_range(0..5) {
            0 => {
                let step_ms = self.draw_logarithmic(100.0..86_400_000.0) * self.draw_sign();
                return self.add_fault(at_s, FaultKind::ClockStep { validators, step_ms });
            }
            1 | 2 => FaultKind::WipeDisk { validators: validators.clone() },
            _ => {
                let backup_s = (at_s - self.draw_logarithmic(0.01..10.0)).max(0.0);
                self.add_event(backup_s, FaultKind::BackUpDisk { validators: validators.clone() });
                FaultKind::RestoreDisk { validators: validators.clone() }
            }
        };
        self.add_event(at_s, damage);
        self.add_fault(at_s, FaultKind::Kill { validators });
    }

    fn draw_bursts(&mut self, max_burst_count: u16) {
        let kind_count = self.rng.random_range(1..=KINDS.len());
        let kinds = KINDS.into_iter().sample(&mut self.rng, kind_count);
        for _ in 0..self.rng.random_range(1..=max_burst_count) {
            let start_s = self.draw_time();
            for _ in 0..self.rng.random_range(1..=4) {
                let at_s = start_s + self.rng.random_range(0.0..BURST_DURATION_S);
                let kind = kinds[self.rng.random_range(0..kinds.len())];
                let fault = self.draw_fault(kind);
                self.add_fault(at_s.min(self.end_s), fault);
            }
        }
    }

    fn draw_fault(&mut self, kind: Kind) -> FaultKind {
        let validators = self.draw_targets();
        match kind {
            Kind::PowerLoss => FaultKind::Kill { validators },
            Kind::PowerLossAfterVote => FaultKind::KillAfterVote { validators },
            Kind::Pause => FaultKind::Pause { validators },
            Kind::Suspend => FaultKind::Suspend { validators },
            Kind::Partition => {
                let directions = [Direction::Both, Direction::Outbound, Direction::Inbound];
                FaultKind::Partition {
                    validators,
                    direction: directions[self.rng.random_range(0..directions.len())],
                }
            }
            Kind::Delay => {
                let (to, delay_ms) = (self.draw_targets(), self.draw_logarithmic(20.0..1500.0));
                FaultKind::Delay { from: validators, to, delay_ms }
            }
            Kind::PacketLoss => {
                FaultKind::PacketLoss { validators, loss_percent: self.draw_logarithmic(0.5..10.0) }
            }
            Kind::SlowDisk => {
                FaultKind::SlowDisk { validators, latency_ms: self.draw_logarithmic(20.0..2000.0) }
            }
            Kind::ClockStep => {
                let step_ms = self.draw_logarithmic(1.0..300.0) * self.draw_sign();
                FaultKind::ClockStep { validators, step_ms }
            }
        }
    }

    fn draw_targets(&mut self) -> Selector {
        let count = self.scenario.validators.count;
        match self.rng.random_range(0..10) {
            0..4 => Selector::Leader,
            4..6 => Selector::Random(self.rng.random_range(1..=count.div_ceil(3))),
            6..9 => Selector::Random(self.rng.random_range(1..=count)),
            _ => Selector::All,
        }
    }

    fn add_fault(&mut self, at_s: f64, kind: FaultKind) {
        let duration_s = self.draw_logarithmic(0.02..MAX_FAULT_DURATION_S).min(self.end_s - at_s);
        let duration_s = Some(duration_s);
        self.scenario.faults.push(FaultConfig {
            at_s,
            duration_s,
            every_s: None,
            count: None,
            kind,
        });
    }

    fn add_event(&mut self, at_s: f64, kind: FaultKind) {
        let fault = FaultConfig { at_s, duration_s: None, every_s: None, count: None, kind };
        self.scenario.faults.push(fault);
    }

    fn draw_time(&mut self) -> f64 {
        self.rng.random_range(0.0..self.end_s)
    }

    fn draw_logarithmic(&mut self, range: Range<f64>) -> f64 {
        self.rng.random_range(range.start.ln()..range.end.ln()).exp()
    }

    fn draw_sign(&mut self) -> f64 {
        if self.rng.random() { 1.0 } else { -1.0 }
    }
}
