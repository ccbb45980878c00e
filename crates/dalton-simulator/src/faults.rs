//! The schedule of a run's faults, and the state of the cluster that they leave.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{Stake, ValidatorIndex, ValidatorMask};

use crate::history::{ReferenceTime, convert_ms_to_ns};
use crate::plan::{Plan, SeededRng, create_rng};
use crate::scenario::{Direction, FaultKind};

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum LinkFault {
    Partition { validators: ValidatorMask, direction: Direction },
    Delay { from: ValidatorMask, to: ValidatorMask, delay_ns: i64 },
    PacketLoss { validators: ValidatorMask, loss_ppm: u32 },
    BandwidthLimit { validators: ValidatorMask, kbit_per_s: u32 },
    PacketLimit { validators: ValidatorMask, packets_per_s: u32 },
}

/// A fault that only the simulator has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum SimulatedFault {
    KillAfterVote { validators: ValidatorMask, duration_ns: Option<i64> },
    SlowDisk { validators: ValidatorMask, latency_ns: i64 },
    WipeDisk(ValidatorMask),
    BackUpDisk(ValidatorMask),
    RestoreDisk(ValidatorMask),
    Restake { validator: ValidatorIndex, stake: Stake },
}

/// A fault, or the end of one, with its targets resolved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum FaultEvent {
    /// Names only validators that are up.
    Kill(ValidatorMask),
    /// Names only validators that are down.
    Restart(ValidatorMask),
    Pause(ValidatorMask),
    Suspend(ValidatorMask),
    /// Ends a pause or a suspension.
    Resume(ValidatorMask),
    AddLinkFault(LinkFault),
    RemoveLinkFault(LinkFault),
    Heal,
    StepClock {
        validators: ValidatorMask,
        step_ns: i64,
    },
    Simulated(SimulatedFault),
    /// Begins a clean stop. The runner inserts a `Kill` of `duration_ns` at each exit.
    Stop {
        validators: ValidatorMask,
        duration_ns: Option<i64>,
    },
}

impl FaultEvent {
    /// Returns whether the event can restore a quorum. A runner dates such an event before it
    /// applies it, and any other after, so that a recorded outage lies within the real one.
    pub fn is_repair(&self) -> bool {
        matches!(self, Self::Restart(_) | Self::Resume(_) | Self::RemoveLinkFault(_) | Self::Heal)
    }

    /// Returns whether the event begins a fault on at least one validator or link. The kill that
    /// follows a stop counts for it, and the end of a clock step is a step too.
    pub fn is_effective_fault(&self) -> bool {
        match *self {
            Self::Kill(validators) | Self::Pause(validators) | Self::Suspend(validators) => {
                !validators.is_empty()
            }
            Self::Simulated(SimulatedFault::SlowDisk { latency_ns, .. }) => latency_ns > 0,
            Self::Stop { .. } => false,
            _ => !self.is_repair(),
        }
    }

    fn get_inverse(self) -> Option<Self> {
        match self {
            Self::Kill(validators) => Some(Self::Restart(validators)),
            Self::Pause(validators) | Self::Suspend(validators) => Some(Self::Resume(validators)),
            Self::AddLinkFault(fault) => Some(Self::RemoveLinkFault(fault)),
            Self::StepClock { validators, step_ns } => {
                Some(Self::StepClock { validators, step_ns: -step_ns })
            }
            Self::Simulated(SimulatedFault::SlowDisk { validators, latency_ns }) => {
                Some(Self::Simulated(SimulatedFault::SlowDisk {
                    validators,
                    latency_ns: -latency_ns,
                }))
            }
            Self::Restart(_)
            | Self::Resume(_)
            | Self::RemoveLinkFault(_)
            | Self::Heal
            | Self::Stop { .. }
            | Self::Simulated(_) => None,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FaultState {
    pub down: ValidatorMask,
    pub paused: ValidatorMask,
    pub link_faults: Vec<LinkFault>,
}

impl FaultState {
    pub fn apply_event(&mut self, event: FaultEvent) {
        match event {
            FaultEvent::Kill(validators) => {
                self.down |= validators;
                self.paused = self.paused - validators;
            }
            FaultEvent::Restart(validators) => self.down = self.down - validators,
            FaultEvent::Pause(validators) | FaultEvent::Suspend(validators) => {
                self.paused |= validators
            }
            FaultEvent::Resume(validators) => self.paused = self.paused - validators,
            FaultEvent::AddLinkFault(fault) => self.link_faults.push(fault),
            FaultEvent::RemoveLinkFault(fault) => {
                if let Some(index) = self.link_faults.iter().position(|other| *other == fault) {
                    self.link_faults.remove(index);
                }
            }
            FaultEvent::Heal => self.link_faults.clear(),
            FaultEvent::StepClock { .. } | FaultEvent::Stop { .. } | FaultEvent::Simulated(_) => {}
        }
    }

    pub fn is_link_blocked(&self, sender: ValidatorIndex, recipient: ValidatorIndex) -> bool {
        self.link_faults.iter().any(|fault| match *fault {
            LinkFault::Partition { validators, direction } => {
                match (validators.contains(sender), validators.contains(recipient)) {
                    (true, false) => direction != Direction::Inbound,
                    (false, true) => direction != Direction::Outbound,
                    _ => false,
                }
            }
            LinkFault::Delay { .. }
            | LinkFault::PacketLoss { .. }
            | LinkFault::BandwidthLimit { .. }
            | LinkFault::PacketLimit { .. } => false,
        })
    }

    pub fn get_extra_delay_ns(&self, sender: ValidatorIndex, recipient: ValidatorIndex) -> i64 {
        let get_delay_ns = |fault: &LinkFault| match *fault {
            LinkFault::Delay { from, to, delay_ns }
                if from.contains(sender) && to.contains(recipient) =>
            {
                delay_ns
            }
            _ => 0,
        };
        self.link_faults.iter().map(get_delay_ns).sum()
    }

    /// Returns the greatest packet loss that a fault gives either end of a link.
    pub fn get_loss_percent(&self, sender: ValidatorIndex, recipient: ValidatorIndex) -> f64 {
        let get_loss_ppm = |fault: &LinkFault| match *fault {
            LinkFault::PacketLoss { validators, loss_ppm }
                if validators.contains(sender) || validators.contains(recipient) =>
            {
                loss_ppm
            }
            _ => 0,
        };
        f64::from(self.link_faults.iter().map(get_loss_ppm).max().unwrap_or(0)) / 1e4
    }

    /// Returns the lowest bandwidth that a fault gives either end of a link.
    pub fn find_bandwidth_mbit_per_s(
        &self,
        sender: ValidatorIndex,
        recipient: ValidatorIndex,
    ) -> Option<f64> {
        let find_limit = |fault: &LinkFault| match *fault {
            LinkFault::BandwidthLimit { validators, kbit_per_s }
                if validators.contains(sender) || validators.contains(recipient) =>
            {
                Some(f64::from(kbit_per_s) / 1e3)
            }
            _ => None,
        };
        self.link_faults.iter().filter_map(find_limit).reduce(f64::min)
    }

    /// Returns the lowest packet rate that a fault gives `sender`.
    pub fn find_packets_per_s(&self, sender: ValidatorIndex) -> Option<u32> {
        let find_limit = |fault: &LinkFault| match *fault {
            LinkFault::PacketLimit { validators, packets_per_s } if validators.contains(sender) => {
                Some(packets_per_s)
            }
            _ => None,
        };
        self.link_faults.iter().filter_map(find_limit).min()
    }

    /// Returns the running members of `candidates` that hold a quorum and reach each other in
    /// both directions. No path leaves and re-enters a side of a partition, so no relay can help.
    pub fn find_connected_quorum(
        &self,
        plan: &Plan,
        candidates: ValidatorMask,
    ) -> Option<ValidatorMask> {
        let running = candidates - self.down - self.paused;
        let connected = self.link_faults.iter().fold(running, |connected, fault| match *fault {
            LinkFault::Partition { validators, .. } if plan.is_quorum(connected & validators) => {
                connected & validators
            }
            LinkFault::Partition { validators, .. } => connected - validators,
            LinkFault::Delay { .. }
            | LinkFault::PacketLoss { .. }
            | LinkFault::BandwidthLimit { .. }
            | LinkFault::PacketLimit { .. } => connected,
        });
        plan.is_quorum(connected).then_some(connected)
    }
}

enum PendingFault {
    /// An index into the scenario's faults.
    Occurrence(usize),
    /// An event, and the seconds after which it is undone.
    Event(FaultEvent, Option<f64>),
}

/// Yields the fault events of a run in time order.
pub struct FaultSchedule {
    plan: Arc<Plan>,
    /// Keyed by time, then by order of insertion.
    pending: BTreeMap<(ReferenceTime, usize), PendingFault>,
    inserted_count: usize,
    rolling_restart_count: usize,
    state: FaultState,
    /// The machines whose index has no validator. They do not start.
    vacant: ValidatorMask,
    rng: SeededRng,
}

impl FaultSchedule {
    /// `origin` is the start of the measured period.
    pub fn new(plan: Arc<Plan>, origin: ReferenceTime) -> Self {
        let scenario = &plan.scenario;
        let mut pending = BTreeMap::new();
        for (index, fault) in scenario.faults.iter().enumerate() {
            for time_s in scenario.iter_occurrences(fault.at_s, fault.every_s, fault.count) {
                let key = (origin.add_seconds(time_s), pending.len());
                pending.insert(key, PendingFault::Occurrence(index));
            }
        }
        let rng = create_rng(scenario.seed, "faults");
        let vacant = plan.get_all() - plan.get_genesis_validators();
        Self {
            inserted_count: pending.len(),
            rolling_restart_count: 0,
            pending,
            state: FaultState { down: vacant, ..FaultState::default() },
            vacant,
            rng,
            plan,
        }
    }

    pub fn get_next_time(&self) -> Option<ReferenceTime> {
        self.pending.first_key_value().map(|((time, _), _)| *time)
    }

    /// Returns the state after the events popped so far.
    pub fn get_state(&self) -> &FaultState {
        &self.state
    }

    /// Removes the next event and resolves its targets, with `leader` as the current leader.
    pub fn pop_event(&mut self, leader: ValidatorIndex) -> Option<FaultEvent> {
        let ((time, _), pending) = self.pending.pop_first()?;
        let (event, duration_s) = match pending {
            PendingFault::Occurrence(index) => {
                (self.resolve_fault(index, leader), self.plan.scenario.faults[index].duration_s)
            }
            PendingFault::Event(event, duration_s) => (event, duration_s),
        };
        let FaultState { down, paused, .. } = self.state;
        let event = match event {
            FaultEvent::Kill(validators) => FaultEvent::Kill(validators - down),
            FaultEvent::Restart(validators) => {
                FaultEvent::Restart((validators & down) - self.vacant)
            }
            FaultEvent::Pause(validators) => FaultEvent::Pause(validators - down - paused),
            FaultEvent::Suspend(validators) => FaultEvent::Suspend(validators - down - paused),
            FaultEvent::Resume(validators) => FaultEvent::Resume(validators & paused),
            other => other,
        };
        if let Some((duration_s, inverse)) = duration_s.zip(event.get_inverse()) {
            self.insert_event(time.add_seconds(duration_s), inverse, None);
        }
        self.state.apply_event(event);
        Some(event)
    }

    pub fn set_vacancy(&mut self, index: ValidatorIndex, is_vacant: bool) {
        self.vacant =
            if is_vacant { self.vacant | index.into() } else { self.vacant - index.into() };
    }

    pub fn insert_event(&mut self, at: ReferenceTime, event: FaultEvent, duration_s: Option<f64>) {
        self.pending.insert((at, self.inserted_count), PendingFault::Event(event, duration_s));
        self.inserted_count += 1;
    }

    fn resolve_fault(&mut self, index: usize, leader: ValidatorIndex) -> FaultEvent {
        let mut select = |selector| {
            let selected = self.plan.select_validators(selector, Some(leader), &mut self.rng);
            selected.expect("Plan::new has checked every selector")
        };
        let fault = &self.plan.scenario.faults[index];
        match &fault.kind {
            FaultKind::Kill { validators } => FaultEvent::Kill(select(validators)),
            FaultKind::RollingRestart {} => {
                let index = self.rolling_restart_count % self.plan.count_groups();
                self.rolling_restart_count += 1;
                let validators = self.plan.list_group_members(ValidatorIndex(index as u16).into());
                FaultEvent::Stop {
                    validators: validators - self.state.down - self.state.paused,
                    duration_ns: fault
                        .duration_s
                        .map(|duration_s| convert_ms_to_ns(duration_s * 1e3)),
                }
            }
            FaultKind::Restart { validators } => FaultEvent::Restart(select(validators)),
            FaultKind::Pause { validators } => FaultEvent::Pause(select(validators)),
            FaultKind::Partition { validators, direction } => {
                let (validators, direction) = (select(validators), *direction);
                FaultEvent::AddLinkFault(LinkFault::Partition { validators, direction })
            }
            FaultKind::Suspend { validators } => FaultEvent::Suspend(select(validators)),
            FaultKind::Heal {} => FaultEvent::Heal,
            FaultKind::KillAfterVote { validators } => {
                FaultEvent::Simulated(SimulatedFault::KillAfterVote {
                    validators: select(validators),
                    duration_ns: fault
                        .duration_s
                        .map(|duration_s| convert_ms_to_ns(duration_s * 1e3)),
                })
            }
            FaultKind::SlowDisk { validators, latency_ms } => {
                FaultEvent::Simulated(SimulatedFault::SlowDisk {
                    validators: select(validators),
                    latency_ns: convert_ms_to_ns(*latency_ms),
                })
            }
            FaultKind::WipeDisk { validators } => {
                FaultEvent::Simulated(SimulatedFault::WipeDisk(select(validators)))
            }
            FaultKind::BackUpDisk { validators } => {
                FaultEvent::Simulated(SimulatedFault::BackUpDisk(select(validators)))
            }
            FaultKind::RestoreDisk { validators } => {
                FaultEvent::Simulated(SimulatedFault::RestoreDisk(select(validators)))
            }
            &FaultKind::Restake { validator, stake } => {
                FaultEvent::Simulated(SimulatedFault::Restake {
                    validator: ValidatorIndex(validator),
                    stake: Stake(stake),
                })
            }
            FaultKind::Delay { from, to, delay_ms } => FaultEvent::AddLinkFault(LinkFault::Delay {
                from: select(from),
                to: select(to),
                delay_ns: convert_ms_to_ns(*delay_ms),
            }),
            FaultKind::PacketLoss { validators, loss_percent } => {
                let (validators, loss_ppm) =
                    (select(validators), (loss_percent * 1e4).round() as u32);
                FaultEvent::AddLinkFault(LinkFault::PacketLoss { validators, loss_ppm })
            }
            FaultKind::BandwidthLimit { validators, bandwidth_mbit_per_s } => {
                let (validators, kbit_per_s) =
                    (select(validators), (bandwidth_mbit_per_s * 1e3).round() as u32);
                FaultEvent::AddLinkFault(LinkFault::BandwidthLimit { validators, kbit_per_s })
            }
            FaultKind::PacketLimit { validators, packets_per_s } => {
                let (validators, packets_per_s) = (select(validators), *packets_per_s);
                FaultEvent::AddLinkFault(LinkFault::PacketLimit { validators, packets_per_s })
            }
            FaultKind::ClockStep { validators, step_ms } => FaultEvent::StepClock {
                validators: select(validators),
                step_ns: convert_ms_to_ns(*step_ms),
            },
        }
    }
}
