//! A validated scenario with everything resolved that does not depend on the course of the run.

use dalton_types::{Digest, OperatorControls, Parameters, Stake, ValidatorIndex, ValidatorMask};
use rand::SeedableRng;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IteratorRandom, SliceRandom};

use crate::scenario::{
    ByzantineConfig, FaultKind, Scenario, ScenarioError, Selector, check_range, defaults,
};

/// Bounds the expected work of [`crate::byzantine::find_chain_name`].
const MAX_CHAIN_NAME_COUNT: f64 = 1e5;
/// The guard, batching and clock error: 250 ms less the reference topology's longest delay.
const SAFE_LEAD_MARGIN_MS: f64 = 87.5;

/// Its output is the same on every platform.
pub type SeededRng = Xoshiro256PlusPlus;

/// Returns the generator of one purpose, so that one part's draws never change another's.
pub fn create_rng(seed: u64, purpose: &str) -> SeededRng {
    SeededRng::from_seed(Digest::hash_value(&(seed, purpose)).0)
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct ClockPlan {
    pub offset_ms: f64,
    pub drift_ppm: f64,
    pub discipline_interval_s: Option<f64>,
}

#[derive(Clone, Debug)]
pub struct ValidatorPlan {
    /// The index by which the scenario names it. Only in a resized scenario do validators share one.
    pub group: ValidatorIndex,
    pub stake: Stake,
    /// An index into [`Plan::regions`].
    pub region: usize,
    pub clock: ClockPlan,
    /// In the order of the scenario's tables. Empty for an honest validator.
    pub behaviours: Vec<ByzantineConfig>,
}

#[derive(Clone, Debug)]
pub struct AuctionPlan {
    pub announcement_s: f64,
    pub cutoff_s: f64,
    pub leads_ms: Vec<i32>,
}

#[derive(Clone, Debug)]
pub struct Plan {
    pub scenario: Scenario,
    pub regions: Vec<String>,
    pub validators: Vec<ValidatorPlan>,
    pub byzantine: ValidatorMask,
    /// The validators that `validators.first_leader` selects.
    pub first_leaders: ValidatorMask,
    /// The entry validator of each client, which also determines the client's region.
    pub client_entries: Vec<ValidatorIndex>,
    /// In order of cutoff.
    pub auctions: Vec<AuctionPlan>,
}

impl Plan {
    pub fn new(mut scenario: Scenario) -> Result<Self, ScenarioError> {
        if let Some(chaos) = scenario.chaos.take() {
            scenario.validate()?;
            chaos.expand_scenario(&mut scenario)?;
        }
        scenario.validate()?;
        let mut plan = Self {
            regions: scenario.network.topology.get_regions().to_vec(),
            validators: Vec::new(),
            byzantine: ValidatorMask::EMPTY,
            first_leaders: ValidatorMask::EMPTY,
            client_entries: Vec::new(),
            auctions: list_auctions(&scenario),
            scenario,
        };
        let mut rng = create_rng(plan.scenario.seed, "plan");
        plan.assign_regions()?;
        for region in plan.scenario.network.uplink_mbit_per_s.keys() {
            plan.find_region(region)?;
        }
        plan.check_recovery_leaders()?;
        // Either the liars follow from the leader order, or that order may follow from the liars.
        if plan.has_liars_by_leader_order() {
            plan.assign_first_leaders(&mut rng)?;
        }
        plan.assign_behaviours(&mut rng)?;
        plan.assign_clocks(&mut rng)?;
        plan.check_fault_selectors(&mut rng)?;
        if !plan.has_liars_by_leader_order() {
            plan.assign_first_leaders(&mut rng)?;
        }
        // Honest validators come first, so that each region's first client has an honest entry.
        let entries = plan.get_honest().iter_indexes().chain(plan.byzantine.iter_indexes());
        let client_count = plan.scenario.load.connection_count.unwrap_or(plan.validators.len());
        plan.client_entries = entries.cycle().take(client_count).collect();
        if plan.list_client_weights().is_some_and(|weights| weights.iter().all(|&it| it == 0.0)) {
            let message = "load.entry_weights must be positive for a validator that has a client";
            return Err(ScenarioError::Invalid(message.to_owned()));
        }
        plan.add_spare_validators();
        Ok(plan)
    }

    /// Appends the machines that are not in the genesis. They have no clients of their own.
    fn add_spare_validators(&mut self) {
        for _ in 0..self.scenario.operations.map_or(0, |config| config.spare_validator_count) {
            let neighbour =
                &self.validators[self.validators.len() - self.scenario.validators.count];
            self.validators.push(ValidatorPlan {
                group: ValidatorIndex(self.count_groups() as u16),
                stake: Stake(0),
                region: neighbour.region,
                clock: ClockPlan::default(),
                behaviours: Vec::new(),
            });
        }
    }

    pub fn get_genesis_validators(&self) -> ValidatorMask {
        ValidatorMask::from_count(self.scenario.validators.count)
    }

    /// Divides each validator's `load.entry_weights` among its clients, if the key is set.
    pub fn list_client_weights(&self) -> Option<Vec<f64>> {
        let weights = &self.scenario.load.entry_weights;
        let mut client_counts = vec![0.0; self.validators.len()];
        self.client_entries.iter().for_each(|entry| client_counts[entry.to_usize()] += 1.0);
        let get_weight = |index: usize| {
            weights[self.validators[index].group.to_usize() % weights.len()] / client_counts[index]
        };
        let entries = self.client_entries.iter().map(|entry| entry.to_usize());
        (!weights.is_empty()).then(|| entries.map(get_weight).collect())
    }

    /// Yields the first client of each region that has one.
    pub fn iter_probe_clients(&self) -> impl Iterator<Item = u16> {
        (0..self.regions.len()).filter_map(|region| {
            let mut entries = self.client_entries.iter();
            entries.position(|&entry| self.get_region(entry) == region).map(|index| index as u16)
        })
    }

    pub fn get_parameters(&self) -> Parameters {
        let product = Parameters::new(self.scenario.validators.count);
        // A stated capacity changes the chain id, and so the order of the leaders.
        let default_capacity = Some(defaults::CAPACITY).filter(|&it| it != product.get_capacity());
        Parameters {
            block_interval_ms: self.scenario.block_interval_ms,
            snapshot_interval_blocks: (self.scenario.snapshot_interval_blocks)
                .unwrap_or(defaults::SNAPSHOT_INTERVAL_BLOCKS),
            batch_quota_bytes: self.scenario.batch_quota_bytes.unwrap_or(product.batch_quota_bytes),
            capacity: self.scenario.capacity.or(default_capacity),
            recovery_leaders: self.scenario.validators.recovery_leaders.clone(),
            operator_controls: (self.scenario.operations)
                .map(|_| OperatorControls { recovery_delay_ms: 1000 }),
            ..product
        }
    }

    pub fn get_all(&self) -> ValidatorMask {
        ValidatorMask::from_count(self.validators.len())
    }

    pub fn get_honest(&self) -> ValidatorMask {
        self.get_all() - self.byzantine
    }

    pub fn get_region(&self, validator: ValidatorIndex) -> usize {
        self.validators[validator.to_usize()].region
    }

    pub fn sum_stake(&self, validators: ValidatorMask) -> Stake {
        validators.iter_indexes().map(|index| self.validators[index.to_usize()].stake).sum()
    }

    fn get_stake_share(&self, validators: ValidatorMask) -> f64 {
        self.sum_stake(validators).0 as f64 / self.sum_stake(self.get_all()).0 as f64
    }

    /// Returns the number of validators in the scenario's file.
    pub fn count_groups(&self) -> usize {
        self.validators.iter().map(|it| it.group).collect::<ValidatorMask>().get_count()
    }

    pub fn list_group_members(&self, groups: ValidatorMask) -> ValidatorMask {
        let indexes = self.get_all().iter_indexes();
        indexes.filter(|index| groups.contains(self.validators[index.to_usize()].group)).collect()
    }

    /// Returns whether `validators` hold at least a quorum of the stake.
    pub fn is_quorum(&self, validators: ValidatorMask) -> bool {
        3 * self.sum_stake(validators).0 > 2 * self.sum_stake(self.get_all()).0
    }

    /// Returns whether `validators` hold more than `f` stake, so that every quorum has one of them.
    pub fn exceeds_faulty_stake(&self, validators: ValidatorMask) -> bool {
        !self.is_quorum(self.get_all() - validators)
    }

    /// Returns the delay of a link without jitter, bandwidth limit and faults.
    pub fn get_one_way_delay_ms(&self, from: ValidatorIndex, to: ValidatorIndex) -> f64 {
        let topology = &self.scenario.network.topology;
        topology.get_one_way_delay_ms(self.get_region(from), self.get_region(to))
    }

    /// Returns the longest one-way delay of the topology, jitter included.
    pub fn get_max_delay_ms(&self) -> f64 {
        let validators = self.get_all().iter_indexes();
        let links =
            validators.clone().flat_map(|from| validators.clone().map(move |to| (from, to)));
        let delays_ms = links.map(|(from, to)| self.get_one_way_delay_ms(from, to));
        delays_ms.fold(0.0, f64::max) + self.scenario.network.jitter_ms
    }

    /// Returns the lead from which `timely_inclusion` applies.
    pub fn get_safe_lead_ms(&self) -> f64 {
        self.get_max_delay_ms() + SAFE_LEAD_MARGIN_MS
    }

    /// Resolves `selector`. [`Selector::Leader`] is an error if `leader` is `None`.
    pub fn select_validators(
        &self,
        selector: &Selector,
        leader: Option<ValidatorIndex>,
        rng: &mut SeededRng,
    ) -> Result<ValidatorMask, ScenarioError> {
        let (all, count) = (self.get_all(), self.count_groups());
        let groups = ValidatorMask::from_count(count);
        let indexes: Vec<u16> = match selector {
            Selector::All => return Ok(all),
            Selector::Honest => return Ok(self.get_honest()),
            Selector::Byzantine => return Ok(self.byzantine),
            Selector::Leader => {
                let message = "only a fault can select validators = \"leader\"";
                let leader = leader.ok_or(ScenarioError::Invalid(message.to_owned()))?;
                vec![self.validators[leader.to_usize()].group.0]
            }
            Selector::Region(name) => {
                let region = self.find_region(name)?;
                return Ok(all.iter_indexes().filter(|&i| self.get_region(i) == region).collect());
            }
            &Selector::Random(sample_count) if sample_count <= count => {
                let sample = groups.iter_indexes().sample(rng, sample_count);
                return Ok(self.list_group_members(sample.into_iter().collect()));
            }
            &Selector::LeaderAndRandom(sample_count) if sample_count < count => {
                let leader = self.select_validators(&Selector::Leader, leader, rng)?;
                let others = (groups - leader).iter_indexes().sample(rng, sample_count);
                return Ok(leader | self.list_group_members(others.into_iter().collect()));
            }
            &Selector::FirstLeaders(leader_count) if (1..=count).contains(&leader_count) => {
                return crate::byzantine::list_first_leaders(self, leader_count);
            }
            Selector::Random(_) | Selector::LeaderAndRandom(_) | Selector::FirstLeaders(_) => {
                Vec::new()
            }
            &Selector::Range([first, last]) => (first..=last).collect(),
            Selector::Indexes(indexes) => indexes.clone(),
        };
        if indexes.is_empty() || indexes.iter().any(|&index| usize::from(index) >= count) {
            return Err(ScenarioError::Invalid(format!(
                "selector {selector:?} must name 1 or more of the validators 0 to {}",
                count - 1
            )));
        }
        Ok(self.list_group_members(indexes.into_iter().map(ValidatorIndex).collect()))
    }

    pub fn find_region(&self, name: &str) -> Result<usize, ScenarioError> {
        self.regions.iter().position(|region| region == name).ok_or_else(|| {
            ScenarioError::Invalid(format!("region {name:?} is not one of {:?}", self.regions))
        })
    }

    fn assign_regions(&mut self) -> Result<(), ScenarioError> {
        let config = &self.scenario.validators;
        let names = if config.regions.is_empty() { &self.regions } else { &config.regions };
        let regions: Vec<_> =
            names.iter().map(|name| self.find_region(name)).collect::<Result<_, _>>()?;
        let create_validator = |index: usize| {
            let group = config.groups.get(index).copied().unwrap_or(ValidatorIndex(index as u16));
            ValidatorPlan {
                group,
                stake: Stake(config.stakes[group.to_usize() % config.stakes.len()]),
                region: regions[group.to_usize() % regions.len()],
                clock: ClockPlan::default(),
                behaviours: Vec::new(),
            }
        };
        self.validators = (0..config.count).map(create_validator).collect();
        Ok(())
    }

    pub fn has_liars_by_leader_order(&self) -> bool {
        self.scenario.byzantine.iter().any(|it| matches!(it.validators, Selector::FirstLeaders(_)))
    }

    fn assign_first_leaders(&mut self, rng: &mut SeededRng) -> Result<(), ScenarioError> {
        self.first_leaders =
            self.select_validators(&self.scenario.validators.first_leader, None, rng)?;
        let share = self.get_stake_share(self.first_leaders);
        check_range("the stake share of validators.first_leader", share, 0.001, 1.0)
    }

    fn assign_behaviours(&mut self, rng: &mut SeededRng) -> Result<(), ScenarioError> {
        for config in &self.scenario.byzantine {
            let selected = self.select_validators(&config.validators, None, rng)?;
            self.byzantine |= selected;
            for index in selected.iter_indexes() {
                let behaviours = &mut self.validators[index.to_usize()].behaviours;
                behaviours.push(config.clone());
            }
        }
        if !self.is_quorum(self.get_honest()) {
            return Err(ScenarioError::Invalid(format!(
                "the Byzantine validators hold stake {} of {}; it must be under one third",
                self.sum_stake(self.byzantine),
                self.sum_stake(self.get_all())
            )));
        }
        let share = self.get_stake_share(self.byzantine);
        let max_count = (MAX_CHAIN_NAME_COUNT.ln() / -share.ln()).floor();
        let count = self.scenario.validators.byzantine_leader_count.into();
        check_range("validators.byzantine_leader_count", count, 0.0, max_count)
    }

    fn assign_clocks(&mut self, rng: &mut SeededRng) -> Result<(), ScenarioError> {
        for config in &self.scenario.clocks {
            let selected = self.select_validators(&config.validators, None, rng)?;
            let count = selected.get_count();
            // Separate permutations keep offset, drift and region uncorrelated.
            let [offset_ranks, drift_ranks] = [(); 2].map(|()| {
                let mut ranks: Vec<usize> = (0..count).collect();
                ranks.shuffle(rng);
                ranks
            });
            for (position, index) in selected.iter_indexes().enumerate() {
                let clock = &mut self.validators[index.to_usize()].clock;
                if let Some(spread) = config.offset_ms {
                    clock.offset_ms = spread.get_value(offset_ranks[position], count);
                }
                if let Some(spread) = config.drift_ppm {
                    clock.drift_ppm = spread.get_value(drift_ranks[position], count);
                }
                clock.discipline_interval_s =
                    config.discipline_interval_s.or(clock.discipline_interval_s);
            }
        }
        Ok(())
    }

    fn check_recovery_leaders(&self) -> Result<(), ScenarioError> {
        let is_validator = |index: ValidatorIndex| index.to_usize() < self.validators.len();
        let result = self.get_parameters().check_recovery_leaders(is_validator);
        result.map_err(|error| ScenarioError::Invalid(error.to_string()))
    }

    fn check_fault_selectors(&self, rng: &mut SeededRng) -> Result<(), ScenarioError> {
        for fault in &self.scenario.faults {
            let selectors = match &fault.kind {
                FaultKind::Kill { validators }
                | FaultKind::Restart { validators }
                | FaultKind::Pause { validators }
                | FaultKind::Suspend { validators }
                | FaultKind::KillAfterVote { validators }
                | FaultKind::SlowDisk { validators, .. }
                | FaultKind::WipeDisk { validators }
                | FaultKind::BackUpDisk { validators }
                | FaultKind::RestoreDisk { validators }
                | FaultKind::Partition { validators, .. }
                | FaultKind::PacketLoss { validators, .. }
                | FaultKind::BandwidthLimit { validators, .. }
                | FaultKind::PacketLimit { validators, .. }
                | FaultKind::ClockStep { validators, .. } => vec![validators],
                FaultKind::Delay { from, to, .. } => vec![from, to],
                FaultKind::Heal {} | FaultKind::RollingRestart {} | FaultKind::Restake { .. } => {
                    Vec::new()
                }
            };
            for selector in selectors {
                self.select_validators(selector, Some(ValidatorIndex(0)), rng)?;
            }
        }
        Ok(())
    }
}

fn list_auctions(scenario: &Scenario) -> Vec<AuctionPlan> {
    let mut auctions = Vec::new();
    for config in &scenario.auctions {
        let cutoffs = scenario.iter_occurrences(config.cutoff_s, config.every_s, config.count);
        auctions.extend(cutoffs.map(|cutoff_s| AuctionPlan {
            announcement_s: cutoff_s - config.notice_s,
            cutoff_s,
            leads_ms: config.leads_ms.clone(),
        }));
    }
    auctions.sort_by(|left, right| left.cutoff_s.total_cmp(&right.cutoff_s));
    auctions
}
