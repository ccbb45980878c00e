//! The production validator under a seeded virtual network, disks and clocks.
//!
//! Time advances in windows no longer than the shortest delay between two shards of validators, so
//! the shards of a window run in parallel and a seed still replays exactly. Faults, link changes
//! and clients are handled between windows. Without `validators.cpu_slowdown`, only signature
//! verification and pairings take CPU time.

mod chain;
mod clients;
mod clock;
mod configurations;
mod decoded_batches;
mod disk;
mod machine;
mod membership;
mod network;
mod operations;
mod queue;
mod shard;
mod signature;
mod world;

use std::sync::{Arc, Mutex};

use dalton_types::{ConfigurationChange, Operation, ValidatorIndex};

use self::clients::{ClientRequest, Clients, ReplyAddress};
use self::configurations::Configurations;
use self::machine::{Input, Machine, Thread};
use self::network::TrafficCounts;
use self::operations::OperationLoad;
use self::shard::{Shard, divide_into_shards};
use self::world::World;
pub(crate) use self::world::create_genesis;
use crate::checker::Checker;
use crate::faults::{FaultEvent, FaultSchedule, SimulatedFault};
use crate::history::{Observation, Purpose, ReferenceTime};
use crate::plan::Plan;
use crate::report::{Report, Resources, find_mean};

/// 2030-01-01T00:00:00Z, the start of the measured period.
pub const ORIGIN: ReferenceTime = ReferenceTime(1_893_456_000_000_000_000);
/// The validators start this long before the load.
const START_UP_S: f64 = 4.0;
/// How long the run may continue after the load and the faults, beyond the transactions' expiry.
const CONVERGENCE_TIMEOUT_S: f64 = 60.0;

/// Runs `plan`, and shows `observer` every validator's observations in time order.
pub fn simulate(plan: Arc<Plan>, observer: Observer<'_>) -> Report {
    let simulation = Simulation::new(plan, observer);
    // Idle threads would spin between windows, and take the CPU from the busy ones.
    let thread_count = simulation.shards.len().min(rayon::current_num_threads());
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build();
    let pool = pool.expect("the process can start threads");
    // A worker of another pool that waited in `install` would start further simulations on its
    // stack, without limit. Joining a plain thread blocks it instead.
    std::thread::scope(|scope| scope.spawn(|| pool.install(|| simulation.run())).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

pub type Observer<'a> = &'a mut (dyn FnMut(ReferenceTime, ValidatorIndex, &Observation) + Send);

struct Simulation<'a> {
    observer: Observer<'a>,
    world: World,
    now: ReferenceTime,
    shards: Vec<Shard>,
    window_ms: f64,
    clients: Clients,
    operations: Option<OperationLoad>,
    configurations: Configurations,
    faults: FaultSchedule,
    checker: Checker,
    /// The leader of the latest view that an honest validator has entered.
    leader: ValidatorIndex,
}

impl<'a> Simulation<'a> {
    fn new(plan: Arc<Plan>, observer: Observer<'a>) -> Self {
        let now = world::get_start_time(&plan);
        tracing::info!(validators = ?plan.validators, network = ?plan.scenario.network, "starting a simulation");
        let (world, accounts) = World::new(Arc::clone(&plan), now);
        let (shards, window_ms) = divide_into_shards(&world);
        let mut simulation = Self {
            observer,
            now,
            shards,
            window_ms,
            clients: Clients::new(&world, accounts),
            operations: plan.scenario.operations.map(|config| OperationLoad::new(config, &world)),
            configurations: Configurations::new(&world.context),
            faults: FaultSchedule::new(Arc::clone(&plan), ORIGIN),
            checker: Checker::new(Arc::clone(&plan), ORIGIN, world.genesis.time_ms),
            leader: ValidatorIndex(0),
            world,
        };
        if let Some(at) = simulation.world.honest_links_start {
            simulation.checker.set_links_start(at);
        }
        plan.get_genesis_validators()
            .iter_indexes()
            .for_each(|index| simulation.send_input(now, index, Input::Start));
        simulation
    }

    fn run(mut self) -> Report {
        let plan = Arc::clone(&self.world.plan);
        let load_end = ORIGIN.add_seconds(plan.scenario.duration_s);
        while self.now < load_end || self.faults.get_next_time().is_some() {
            self.run_window();
        }
        let deadline =
            self.now.add_ms(plan.scenario.load.expiry_ms as f64).add_seconds(CONVERGENCE_TIMEOUT_S);
        let plan = if self.operations.is_some() { self.checker.get_plan() } else { &plan };
        if let Some(quorum) = self.faults.get_state().find_connected_quorum(plan, plan.get_honest())
        {
            let fault_end_ms = self.now.to_timestamp();
            let has_converged = |simulation: &Self| {
                let mut machines =
                    simulation.iter_machines().filter(|machine| quorum.contains(machine.index));
                simulation.clients.is_idle()
                    && machines.all(|machine| machine.has_converged_after(fault_end_ms))
            };
            while self.now < deadline && !has_converged(&self) {
                self.run_window();
            }
            if !has_converged(&self) {
                let lagging = (self.iter_machines())
                    .filter(|machine| !machine.has_converged_after(fault_end_ms));
                let validators = quorum & lagging.map(|machine| machine.index).collect();
                tracing::warn!(?validators, "ending the run before these validators converged");
                self.checker.add_failure(
                    "the connected honest validators did not converge after the last fault"
                        .to_owned(),
                );
            }
        }
        self.clients.abandon_transactions(self.now, &mut self.checker);
        let mut resources = self.measure_resources();
        resources.set_client_statistics(self.clients.sum_statistics());
        self.checker.finish(self.now, resources)
    }

    fn measure_resources(&self) -> Resources {
        let plan = &self.world.plan;
        let rates: Vec<_> = self
            .iter_machines()
            .filter(|machine| plan.get_honest().contains(machine.index) && machine.is_running())
            .map(|machine| machine.get_verified_count() as f64 / plan.scenario.duration_s)
            .collect();
        let counts: Vec<_> = self
            .iter_machines()
            .filter(|machine| plan.get_honest().contains(machine.index) && machine.is_running())
            .map(|machine| machine.interface.counts)
            .collect();
        let iter_rates = |get_count: fn(&TrafficCounts) -> u64| {
            counts.iter().map(move |counts| get_count(counts) as f64 / plan.scenario.duration_s)
        };
        let find_rate = |get_count| find_mean(iter_rates(get_count).sum(), counts.len() as u64);
        Resources {
            validator_sent_mb_per_s: find_rate(|it| it.sent_bytes).map(|rate| rate / 1e6),
            wide_area_sent_mb_per_s: find_rate(|it| it.wide_area_sent_bytes).map(|rate| rate / 1e6),
            validator_sent_max_mb_per_s: iter_rates(|it| it.sent_bytes)
                .map(|rate| rate / 1e6)
                .reduce(f64::max),
            validator_sent_packets_per_s: find_rate(|it| it.packet_count),
            dropped_packet_percent: find_mean(
                counts.iter().map(|it| 100.0 * it.dropped_packet_count as f64).sum(),
                counts.iter().map(|it| it.packet_count).sum(),
            ),
            verified_mean_per_s: Some(rates.iter().sum::<f64>() / rates.len() as f64),
            verified_max_per_s: rates.into_iter().reduce(f64::max),
            ..self.measure_cpu_usage()
        }
    }

    fn measure_cpu_usage(&self) -> Resources {
        let (plan, mut resources) = (&self.world.plan, Resources::default());
        if plan.scenario.validators.cpu_slowdown == 0.0 {
            return resources;
        }
        let machines = self.iter_machines().filter(|it| plan.get_honest().contains(it.index));
        let usages: Vec<_> = machines.map(Machine::get_cpu_usage).collect();
        let total_ns = plan.scenario.duration_s * 1e9 * usages.len() as f64;
        for (index, name) in Thread::NAMES.into_iter().enumerate() {
            let cores = usages.iter().map(|usage| usage.cpu_ns[index]).sum::<f64>() / total_ns;
            resources.thread_figures.insert(format!("thread_{name}_cpu_percent"), 100.0 * cores);
            *resources.validator_cpu_cores.get_or_insert(0.0) += cores;
        }
        let percents = usages.iter().map(|usage| usage.get_protocol_busy_max_percent());
        Resources { protocol_busy_max_percent: percents.reduce(f64::max), ..resources }
    }

    fn run_window(&mut self) {
        while self.faults.get_next_time().is_some_and(|time| time <= self.now)
            && let Some(event) = self.faults.pop_event(self.leader)
        {
            self.apply_fault(event);
        }
        if self.world.honest_links_start.take_if(|at| *at <= self.now).is_some() {
            self.update_links();
        }
        let changes = [self.faults.get_next_time(), self.world.honest_links_start];
        let end = changes.into_iter().flatten().fold(self.now.add_ms(self.window_ms), Ord::min);
        self.submit_operations();
        let inputs = self.clients.send_transactions(self.now, end);
        inputs.into_iter().for_each(|(at, index, input)| self.send_input(at, index, input));

        let world = &self.world;
        match &mut self.shards[..] {
            [shard] => shard.run_until(end, world),
            shards => {
                // A shard always runs on the same thread, whose CPU has its validators in the cache.
                let shards: Vec<_> = shards.iter_mut().map(Mutex::new).collect();
                rayon::broadcast(|thread| {
                    for shard in shards.iter().skip(thread.index()).step_by(thread.num_threads()) {
                        shard
                            .lock()
                            .expect("only this thread locks the shard")
                            .run_until(end, world);
                    }
                });
            }
        }
        self.now = end;
        self.collect_outputs();
    }

    fn submit_operations(&mut self) {
        let Self { now, world, configurations, .. } = self;
        let Some(operations) = &mut self.operations else { return };
        for (client, transaction) in operations.draw_transactions(*now, configurations, world) {
            if matches!(transaction.get_body().operation, Operation::UpdateConfiguration { .. }) {
                self.checker.add_configuration_update(*now);
            }
            self.clients.start_submission(client, *now, Purpose::Operation, transaction);
        }
    }

    fn collect_outputs(&mut self) {
        let (mut observations, mut replies, mut blocks) = (Vec::new(), Vec::new(), Vec::new());
        let mut remote_inputs = Vec::new();
        for shard in &mut self.shards {
            remote_inputs.push(shard.take_remote_inputs());
            for machine in &mut shard.machines {
                machine.drain_outputs(&mut observations, &mut replies, &mut blocks);
                if let Some(duration_ns) = machine.take_triggered_kill() {
                    let duration_s = duration_ns.map(|duration_ns| duration_ns as f64 / 1e9);
                    self.faults.insert_event(
                        self.now,
                        FaultEvent::Kill(machine.index.into()),
                        duration_s,
                    );
                }
                machine
                    .take_failure()
                    .into_iter()
                    .for_each(|failure| self.checker.add_failure(failure));
            }
        }
        for inputs in remote_inputs {
            self.shards
                .iter_mut()
                .zip(inputs)
                .for_each(|(shard, inputs)| shard.received_inputs.push(inputs));
        }
        observations.sort_by_key(|(at, ..)| *at);
        for (at, validator, observation) in &observations {
            if let Observation::ViewEntered { leader, .. } = observation
                && !self.world.plan.byzantine.contains(*validator)
            {
                self.leader = *leader;
            }
            (self.observer)(*at, *validator, observation);
            self.checker.add_observation(*at, *validator, observation);
        }
        self.clients.handle_replies(self.now, replies, &mut self.checker);
        for block in blocks {
            if self.world.chain.append_block(&block) {
                self.world.decoded_batches.remove_unused();
                let header = &block.record.header;
                let previous = (header.next_configuration_hash != header.configuration_hash)
                    .then(|| self.configurations.get_validators().clone());
                if let Err(failure) = self.configurations.verify_block(&block.record) {
                    self.checker.add_failure(failure);
                }
                if let Some(previous) = previous {
                    self.apply_membership(&previous, &self.configurations.get_validators().clone());
                }
                if let Some(operations) = &mut self.operations {
                    operations.handle_block(&block, &mut self.checker);
                }
                self.checker.add_stored_block(&block.record.header, &block.body.entries);
                self.clients.handle_block(self.now, &block, &mut self.checker);
                let oldest_needed =
                    self.iter_machines().map(Machine::get_oldest_needed_height).min();
                let scenario = &self.world.plan.scenario;
                if scenario.operations.is_none()
                    && !scenario.faults.iter().any(|fault| fault.kind.replaces_disk())
                {
                    self.world.chain.prune_below(oldest_needed.unwrap_or_default());
                }
            }
        }
    }

    fn apply_fault(&mut self, event: FaultEvent) {
        tracing::info!(time_s = self.now.get_ms_since(ORIGIN) / 1e3, ?event, "injecting a fault");
        self.checker.add_fault(self.now, event);
        self.world.faults.apply_event(event);
        let (validators, input) = match event {
            FaultEvent::Kill(validators) => (validators, Input::Kill),
            FaultEvent::Stop { validators, duration_ns } => {
                (validators, Input::Stop { duration_ns })
            }
            FaultEvent::Restart(validators) => (validators, Input::Start),
            FaultEvent::Pause(validators) => (validators, Input::Pause),
            FaultEvent::Suspend(validators) => (validators, Input::Suspend),
            FaultEvent::Resume(validators) => (validators, Input::Resume),
            FaultEvent::StepClock { validators, step_ns } => {
                (validators, Input::StepClock { step_ns })
            }
            FaultEvent::AddLinkFault(_) | FaultEvent::RemoveLinkFault(_) | FaultEvent::Heal => {
                return self.update_links();
            }
            FaultEvent::Simulated(
                fault @ (SimulatedFault::KillAfterVote { validators, .. }
                | SimulatedFault::SlowDisk { validators, .. }
                | SimulatedFault::WipeDisk(validators)
                | SimulatedFault::BackUpDisk(validators)
                | SimulatedFault::RestoreDisk(validators)),
            ) => (validators, Input::Fault(fault)),
            FaultEvent::Simulated(SimulatedFault::Restake { validator, stake }) => {
                let change = ConfigurationChange::SetStake { index: validator, stake };
                match self.configurations.sign_update(change, self.now.to_timestamp(), &self.world)
                {
                    Ok(transaction) => (
                        self.world.plan.get_honest(),
                        Input::Client {
                            request: ClientRequest::Submit {
                                transaction: Box::new(transaction),
                                is_acknowledged: false,
                            },
                            address: ReplyAddress::NONE,
                        },
                    ),
                    Err(failure) => return self.checker.add_failure(failure),
                }
            }
        };
        validators.iter_indexes().for_each(|index| self.send_input(self.now, index, input.clone()));
    }

    fn update_links(&mut self) {
        let machines = self.shards.iter_mut().flat_map(|shard| &mut shard.machines);
        machines.for_each(|machine| machine.interface.update_links(&self.world));
    }

    fn send_input(&mut self, at: ReferenceTime, index: ValidatorIndex, input: Input) {
        let shard = self.shards.iter_mut().find(|shard| shard.contains(index));
        shard.expect("every validator has a shard").add_inputs([(at, index, input)]);
    }

    fn iter_machines(&self) -> impl Iterator<Item = &Machine> {
        self.shards.iter().flat_map(|shard| &shard.machines)
    }
}
