//! One validator's machine: its clocks and disk, and the process while it runs.

mod process;
mod socket;
mod sync;
mod threads;
mod twin;
mod workers;

use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

use dalton_types::{
    CheckedBatch, CommittedBlock, Height, MonotonicTime, Timestamp, ValidatorIndex,
};
use rand::RngExt;

use self::process::Process;
use self::socket::Socket;
use self::threads::{Context, CpuUsage, Threads};
pub use self::threads::{Thread, measure_cost};
use self::workers::Workers;
use super::ORIGIN;
use super::clients::{ClientRequest, Reply, ReplyAddress, ReplyContent};
use super::clock::{MachineClock, MonotonicClock};
use super::disk::Disk;
use super::network::{Endpoint, LinkEvent, LinkRequest, NetworkInterface, Packet};
use super::world::World;
use crate::byzantine::Behaviour;
use crate::faults::SimulatedFault;
use crate::history::{Observation, ReferenceTime};
use crate::plan::{SeededRng, create_rng};
use crate::recorder::ObservationSink;

pub type TimedInput = (ReferenceTime, ValidatorIndex, Input);
pub type TimedObservation = (ReferenceTime, ValidatorIndex, Observation);

#[derive(Clone, Debug)]
pub enum Input {
    Start,
    Kill,
    /// A clean stop, and the time from the exit to the restart.
    Stop {
        duration_ns: Option<i64>,
    },
    Pause,
    Suspend,
    Resume,
    StepClock {
        step_ns: i64,
    },
    Fault(SimulatedFault),
    /// For the validator's second machine.
    Twin(Box<Input>),
    /// It has reached the machine's network interface.
    Packet(Packet),
    /// It has also passed that interface's queue.
    ReceivedPacket(Packet),
    NetworkTimer,
    Link(LinkEvent),
    Client {
        request: ClientRequest,
        address: ReplyAddress,
    },
    /// Scheduled by the process that started at `started_at`, and ignored by any other.
    Local {
        started_at: ReferenceTime,
        input: LocalInput,
    },
}

#[derive(Clone, Debug)]
pub enum LocalInput {
    Timer,
    Close,
    Synced {
        sequence: u64,
    },
    Checked(Vec<CheckedBatch>),
    /// The job shares the ledger's state until the end of its simulated duration.
    ExecutionJob(dalton_replica::ExecutionJob),
    /// The job runs, and writes to the disk, at the end of its simulated duration.
    SealingJob(dalton_sealing::Job),
    OpeningJob(Box<dalton_ledger::OpeningJob>),
}

/// The part of a machine that outlives a process.
struct Hardware {
    index: ValidatorIndex,
    clock: MachineClock,
    disk: Disk,
    workers: Workers,
    cpu_usage: CpuUsage,
    extra_sync_ns: i64,
    /// Until when the next vote causes a power loss, and how long that lasts.
    armed_kill: Option<(ReferenceTime, Option<i64>)>,
    /// The duration of a power loss that the fault schedule does not know yet.
    triggered_kill: Option<Option<i64>>,
    rng: SeededRng,
    link_requests: Vec<LinkRequest>,
    replies: Vec<Reply>,
    failure: Option<String>,
}

impl Hardware {
    /// Call this when a vote leaves. Returns whether it causes a power loss.
    fn trigger_armed_kill(&mut self, now: ReferenceTime) -> bool {
        let Some((_, duration_ns)) = self.armed_kill.take().filter(|armed| now < armed.0) else {
            return false;
        };
        self.triggered_kill = Some(duration_ns);
        true
    }
}

pub struct Machine {
    pub index: ValidatorIndex,
    hardware: Hardware,
    pub interface: NetworkInterface,
    /// A twin has none, and uses that of the first machine.
    socket: Option<Socket>,
    process: Option<Process>,
    /// With the CPU model, these drive the process and the socket.
    threads: Option<Box<Threads>>,
    twin: Option<Box<Machine>>,
    backup: Disk,
    /// Replaces the disk at the next start.
    next_disk: Option<Disk>,
    /// While the process is paused, the inputs that wait for it.
    deferred_inputs: Option<Vec<Input>>,
    observations: (Sender<TimedObservation>, Receiver<TimedObservation>),
}

struct Sink {
    index: ValidatorIndex,
    clock: MonotonicClock,
    sender: Sender<TimedObservation>,
}

impl ObservationSink for Sink {
    fn convert_to_reference(&self, time: MonotonicTime) -> ReferenceTime {
        self.clock.convert_to_reference(time)
    }

    fn record_observation(&mut self, at: ReferenceTime, observation: Observation) {
        self.sender.send((at, self.index, observation)).expect("a machine outlives its process");
    }
}

impl Machine {
    pub fn new(index: ValidatorIndex, world: &World) -> Self {
        let mut behaviours =
            world.plan.validators[index.to_usize()].behaviours.iter().map(|it| &it.behaviour);
        let twin = behaviours
            .any(|behaviour| matches!(behaviour, Behaviour::Twins(_)))
            .then(|| Box::new(Self::create_single(index, "twin", world)));
        Self { twin, ..Self::create_single(index, "machine", world) }
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    pub fn get_verified_count(&self) -> u64 {
        self.hardware.workers.signature_count
    }

    pub fn get_cpu_usage(&self) -> &CpuUsage {
        &self.hardware.cpu_usage
    }

    fn create_single(index: ValidatorIndex, name: &str, world: &World) -> Self {
        let hardware = Hardware {
            index,
            clock: MachineClock::new(
                &world.plan.validators[index.to_usize()].clock,
                world.started_at,
            ),
            disk: Disk::default(),
            workers: Workers::default(),
            cpu_usage: CpuUsage::new(world.measured.clone()),
            extra_sync_ns: 0,
            armed_kill: None,
            triggered_kill: None,
            rng: create_rng(world.plan.scenario.seed, &format!("{name} {index}")),
            link_requests: Vec::new(),
            replies: Vec::new(),
            failure: None,
        };
        Self {
            index,
            hardware,
            interface: NetworkInterface::new(index, world),
            socket: None,
            process: None,
            threads: None,
            twin: None,
            backup: Disk::default(),
            next_disk: None,
            deferred_inputs: None,
            observations: channel(),
        }
    }

    /// Handles `input`, and appends the inputs that follow from it to `scheduled`.
    pub fn handle_input(
        &mut self,
        now: ReferenceTime,
        input: Input,
        world: &World,
        scheduled: &mut Vec<TimedInput>,
    ) {
        let time_s = format_args!("{:.4}", now.get_ms_since(ORIGIN) / 1e3);
        let _span = tracing::info_span!("at", time_s, validator = self.index.0).entered();
        let is_start = matches!(input, Input::Start);
        if is_start {
            let endpoint = Endpoint::new(self.index, self.hardware.rng.random(), world);
            self.socket = Some(Socket::new(endpoint));
        }
        match self.twin {
            Some(_) => self.route_twin_input(now, input, world, scheduled),
            None => self.handle_own_input(now, input, world, scheduled),
        }
        if self.threads.is_none() && (is_start || !self.hardware.link_requests.is_empty()) {
            self.run_endpoint(now, world, scheduled);
        }
        if self.process.is_none() {
            self.socket = None;
        }
    }

    fn handle_own_input(
        &mut self,
        now: ReferenceTime,
        input: Input,
        world: &World,
        scheduled: &mut Vec<TimedInput>,
    ) {
        match input {
            Input::Start => self.start_process(now, world, scheduled),
            Input::Kill => {
                if self.threads.take().is_some() {
                    self.hardware.link_requests.clear();
                }
                (self.process, self.deferred_inputs) = (None, None);
                self.hardware.disk.lose_power(&mut self.hardware.rng, world);
            }
            Input::Pause => self.deferred_inputs = Some(Vec::new()),
            Input::Suspend => {
                self.deferred_inputs = Some(Vec::new());
                self.hardware.clock.stop_monotonic_clock(now);
            }
            Input::Resume => {
                self.hardware.clock.resume_monotonic_clock(now);
                if let Some(process) = &mut self.process {
                    process.set_monotonic_clock(self.hardware.clock.monotonic);
                }
                if let Some(threads) = &mut self.threads {
                    threads.resume_tasks(now);
                }
                for input in self.deferred_inputs.take().unwrap_or_default() {
                    self.handle_own_input(now, input, world, scheduled);
                }
            }
            Input::Fault(fault) => self.apply_fault(now, fault, world),
            Input::StepClock { step_ns } => self.hardware.clock.step_source(step_ns),
            Input::Packet(packet) => {
                match self.interface.schedule_inbound(now, packet.bytes.len(), world) {
                    Some(at) if at == now => self.receive_packet(now, packet, world, scheduled),
                    Some(at) => scheduled.push((at, self.index, Input::ReceivedPacket(packet))),
                    None => {}
                }
            }
            Input::ReceivedPacket(packet) => self.receive_packet(now, packet, world, scheduled),
            Input::NetworkTimer if self.deferred_inputs.is_none() => {
                self.handle_network_timer(now, world, scheduled)
            }
            input => self.run_process(now, input, world, scheduled),
        }
    }

    fn run_process(
        &mut self,
        now: ReferenceTime,
        input: Input,
        world: &World,
        scheduled: &mut Vec<TimedInput>,
    ) {
        match (&mut self.deferred_inputs, &mut self.process) {
            (Some(deferred), _) => deferred.push(input),
            (None, Some(process)) => match (&mut self.threads, &mut self.socket) {
                (Some(threads), Some(Socket { endpoint, .. })) => {
                    let (interface, hardware) = (&mut self.interface, &mut self.hardware);
                    let mut context =
                        Context { now, process, endpoint, interface, hardware, world, scheduled };
                    threads.handle_input(input, &mut context);
                }
                _ => process.handle_input(now, input, &mut self.hardware, world, scheduled),
            },
            (None, None) => {
                if let Input::Client { address, .. } = input {
                    self.hardware
                        .replies
                        .push(address.create_reply(now, ReplyContent::ConnectionReset));
                }
            }
        }
        self.filter_own_requests(now, world);
        if self.hardware.failure.is_some() || self.hardware.triggered_kill.is_some() {
            (self.process, self.threads) = (None, None);
        }
    }

    pub fn drain_outputs(
        &mut self,
        observations: &mut Vec<TimedObservation>,
        replies: &mut Vec<Reply>,
        blocks: &mut Vec<Arc<CommittedBlock>>,
    ) {
        observations.extend(self.observations.1.try_iter());
        replies.append(&mut self.hardware.replies);
        blocks.append(&mut self.hardware.disk.new_blocks);
        if let Some(twin) = &mut self.twin {
            twin.drain_outputs(&mut Vec::new(), replies, blocks);
            twin.hardware.triggered_kill = None;
        }
    }

    /// Returns the duration of the power loss that a vote has caused in this window.
    pub fn take_triggered_kill(&mut self) -> Option<Option<i64>> {
        self.hardware.triggered_kill.take()
    }

    fn apply_fault(&mut self, now: ReferenceTime, fault: SimulatedFault, world: &World) {
        let hardware = &mut self.hardware;
        match fault {
            SimulatedFault::KillAfterVote { duration_ns, .. } => {
                hardware.armed_kill = Some((now.add_seconds(1.0), duration_ns));
            }
            SimulatedFault::SlowDisk { latency_ns, .. } => hardware.extra_sync_ns += latency_ns,
            SimulatedFault::WipeDisk(_) => self.next_disk = Some(Disk::create_for_rejoin()),
            SimulatedFault::BackUpDisk(_) => {
                self.backup = hardware.disk.clone();
                self.backup.lose_power(&mut hardware.rng, world);
            }
            SimulatedFault::RestoreDisk(_) => self.next_disk = Some(self.backup.clone()),
            SimulatedFault::Restake { .. } => {}
        }
    }

    pub fn take_failure(&mut self) -> Option<String> {
        self.hardware
            .failure
            .take()
            .map(|failure| format!("validator {} stopped: {failure}", self.index))
    }

    /// Returns whether the validator has committed a block after `time_ms`, and may vote.
    pub fn has_converged_after(&self, time_ms: Timestamp) -> bool {
        self.process.as_ref().is_some_and(|process| process.has_converged_after(time_ms))
    }

    pub fn get_oldest_needed_height(&self) -> Height {
        self.hardware.disk.get_oldest_needed_height()
    }

    fn start_process(
        &mut self,
        now: ReferenceTime,
        world: &World,
        scheduled: &mut Vec<TimedInput>,
    ) {
        self.hardware.clock.restart_monotonic_clock(now);
        if let Some(disk) = self.next_disk.take() {
            self.hardware.disk = disk;
        }
        let sink = Sink {
            index: self.index,
            clock: self.hardware.clock.monotonic,
            sender: self.observations.0.clone(),
        };
        let process = match Process::start(now, sink, &mut self.hardware, world) {
            Ok(process) => self.process.insert(process),
            Err(error) => return self.hardware.failure = Some(error.to_string()),
        };
        self.threads = Threads::new(now, self.index, world);
        match self.threads {
            Some(_) => {
                scheduled.push(process.create_local_input(now, &self.hardware, LocalInput::Timer))
            }
            None => process.perform_actions(now, &mut self.hardware, world, scheduled),
        }
    }
}
