//! The CPU model: the node's threads and queues in virtual time.
//!
//! A thread does a piece of work at once, and [`costs`] prices it. [`Cpu`] then holds the work's
//! [`Output`] until the thread has had that much time on a core. To add a thread, add a variant of
//! [`Thread`] and of [`Output`], and start its tasks in [`Threads::start_tasks`].

mod clients;
mod costs;
mod cpu;
mod network;
mod protocol;
mod usage;
mod workers;

use std::time::{Duration, Instant};

use dalton_queues::InputQueues;
use dalton_types::{MonotonicTime, Priority, ValidatorIndex};
use dalton_validator::Event;

use self::clients::{ClientThreads, ClientsOutput, VerifiedGroup};
pub use self::costs::measure_cost;
use self::cpu::Cpu;
pub use self::cpu::Thread;
use self::network::{NetworkOutput, NetworkThread};
use self::protocol::{ProtocolOutput, ProtocolThread};
pub use self::usage::CpuUsage;
use self::workers::WorkerPools;
use super::process::Process;
use super::{Hardware, Input, LocalInput, TimedInput};
use crate::history::ReferenceTime;
use crate::simulator::clients::{ClientRequest, ReplyAddress};
use crate::simulator::network::{Endpoint, NetworkInterface};
use crate::simulator::world::World;

/// The rest of the machine, at one time.
pub(super) struct Context<'a> {
    pub now: ReferenceTime,
    pub process: &'a mut Process,
    pub endpoint: &'a mut Endpoint,
    pub interface: &'a mut NetworkInterface,
    pub hardware: &'a mut Hardware,
    pub world: &'a World,
    pub scheduled: &'a mut Vec<TimedInput>,
}

impl Context<'_> {
    fn read_monotonic_clock(&self) -> MonotonicTime {
        self.hardware.clock.monotonic.read(self.now)
    }
}

#[derive(Clone, Copy)]
struct FrameSource {
    sender: ValidatorIndex,
    priority: Priority,
    size_bytes: usize,
}

enum Output {
    Network(NetworkOutput),
    Protocol(ProtocolOutput),
    Clients(ClientsOutput),
    Admission(VerifiedGroup),
    /// Of a worker, for the protocol thread.
    Event(Option<Event>),
}

/// The protocol thread's input.
#[derive(Default)]
struct Inbox {
    /// An inspection is a status query.
    queues: InputQueues<FrameSource, ReplyAddress>,
    is_notified: bool,
}

impl Inbox {
    fn push_event(&mut self, event: Event, source: Option<FrameSource>) {
        self.is_notified |= self.queues.push_event(event, source);
    }
}

pub struct Threads {
    cpu: Cpu<Output>,
    /// Stands for the monotonic time zero. Only differences from it have any effect.
    origin: Instant,
    /// The earliest queued wake-up.
    timer_at: Option<ReferenceTime>,
    inbox: Inbox,
    network: NetworkThread,
    protocol: ProtocolThread,
    clients: ClientThreads,
    workers: WorkerPools,
}

impl Threads {
    /// Returns `None` if the validator's work takes no time. The threads start at a
    /// [`LocalInput::Timer`], which the caller must schedule for `now`.
    pub fn new(now: ReferenceTime, index: ValidatorIndex, world: &World) -> Option<Box<Self>> {
        let config = &world.plan.scenario.validators;
        (config.cpu_slowdown > 0.0 && !world.plan.byzantine.contains(index)).then(|| {
            Box::new(Self {
                cpu: Cpu::new(config.cores_per_validator, config.cpu_slowdown, now),
                origin: Instant::now(),
                timer_at: Some(now),
                inbox: Inbox::default(),
                network: NetworkThread::default(),
                protocol: ProtocolThread::default(),
                clients: ClientThreads::new(world),
                workers: WorkerPools::default(),
            })
        })
    }

    /// The tasks have made no progress during the pause.
    pub fn resume_tasks(&mut self, now: ReferenceTime) {
        self.cpu.updated_at = now;
    }

    pub(super) fn handle_input(&mut self, input: Input, context: &mut Context) {
        match input {
            Input::ReceivedPacket(packet) => {
                if !self.network.queue_packet(context.now, packet) {
                    return;
                }
            }
            Input::Client { request: ClientRequest::QueryStatus, address } => {
                self.inbox.queues.push_inspection(address);
                self.inbox.is_notified = true;
            }
            Input::Client {
                request: ClientRequest::Submit { transaction, is_acknowledged },
                address,
            } => {
                let now = self.read_instant(context);
                self.receive_submission(now, *transaction, is_acknowledged, address);
            }
            Input::Stop { duration_ns } => self
                .inbox
                .push_event(context.process.start_handover(context.now, duration_ns), None),
            Input::Local { started_at, input } if started_at == context.process.started_at => {
                if matches!(input, LocalInput::Timer) {
                    if self.timer_at.take_if(|at| *at <= context.now).is_none() {
                        return;
                    }
                } else {
                    let event = Process::finish_job(input, context.hardware, context.world);
                    event.into_iter().for_each(|event| self.inbox.push_event(event, None));
                }
            }
            _ => return,
        }
        self.run_threads(context);
    }

    /// Finishes the tasks that are due, starts those that can start, and schedules the next call.
    fn run_threads(&mut self, context: &mut Context) {
        self.cpu.advance_to(context.now, &mut context.hardware.cpu_usage);
        while let Some(output) = self.cpu.pop_finished() {
            match output {
                Output::Network(output) => self.finish_network_task(output, context),
                Output::Protocol(output) => self.finish_protocol_task(output, context),
                Output::Clients(output) => self.finish_clients_task(output, context),
                Output::Admission(group) => self.finish_admission_task(group, context),
                Output::Event(event) => {
                    event.into_iter().for_each(|event| self.inbox.push_event(event, None))
                }
            }
        }
        let clock = context.hardware.clock.monotonic;
        let deadline =
            self.start_tasks(context).map(|deadline| clock.convert_to_reference(deadline));
        if let Some(at) = deadline.into_iter().chain(self.cpu.find_next_finish()).min()
            && self.timer_at.is_none_or(|queued_at| at < queued_at)
        {
            let at = *self.timer_at.insert(at.max(context.now));
            let timer = context.process.create_local_input(at, context.hardware, LocalInput::Timer);
            context.scheduled.push(timer);
        }
    }

    /// Returns the first time at which a waiting thread wakes without input.
    fn start_tasks(&mut self, context: &mut Context) -> Option<MonotonicTime> {
        self.start_clients_task();
        self.start_worker_tasks(context);
        let deadlines = [
            self.run_sync_thread(context),
            self.run_close_thread(context),
            self.start_admission_task(context),
            self.start_protocol_task(context),
            self.start_network_task(context),
        ];
        deadlines.into_iter().flatten().min()
    }

    /// State sync takes no CPU time.
    fn run_sync_thread(&mut self, context: &mut Context) -> Option<MonotonicTime> {
        if context.process.get_sync_deadline() <= context.read_monotonic_clock() {
            self.run_sync_task(None, context);
        }
        Some(context.process.get_sync_deadline())
    }

    fn run_sync_task(
        &mut self,
        message: Option<(ValidatorIndex, dalton_sync::SyncMessage)>,
        Context { now, process, hardware, world, scheduled, .. }: &mut Context,
    ) {
        let (events, actions) = process.poll_sync_task(*now, message, hardware, world);
        events.into_iter().for_each(|event| self.inbox.push_event(event, None));
        for action in actions {
            process.perform_action(*now, action, hardware, world, scheduled);
        }
    }

    fn read_instant(&self, context: &Context) -> Instant {
        self.convert_to_instant(context.read_monotonic_clock())
    }

    fn convert_to_instant(&self, time: MonotonicTime) -> Instant {
        self.origin + Duration::from_nanos(time.0)
    }

    fn convert_to_monotonic(&self, instant: Instant) -> MonotonicTime {
        MonotonicTime(0) + (instant - self.origin)
    }
}
