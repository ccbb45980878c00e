//! The history of the injected faults, from which alone the checks judge their assumptions.
//!
//! If a validator's own lateness could void an assumption, a defect that makes it late would hide
//! the violation that it causes.

use std::ops::Range;
use std::sync::Arc;

use dalton_types::ValidatorMask;

use crate::faults::{FaultState, LinkFault};
use crate::history::{ReferenceTime, STALL_THRESHOLD_MS};
use crate::plan::Plan;

/// A validator counts as late for this long after its fault, which is the limit of `recovery`.
const SETTLING_MS: f64 = 2000.0;

/// Returns whether the links cannot carry the peak load, even if it enters evenly and only once.
pub(super) fn does_load_exceed_bandwidth(plan: &Plan) -> bool {
    let load = &plan.scenario.load;
    let tx_per_s = load.segments.iter().map(|it| it.tx_per_s).fold(load.tx_per_s, f64::max);
    let size_bytes = load.mix.iter().map(|entry| entry.size_bytes).min().unwrap_or(0);
    let link_mbit_per_s = tx_per_s * size_bytes as f64 * 8e-6 / plan.validators.len() as f64;
    plan.scenario.network.bandwidth_mbit_per_s.is_some_and(|limit| link_mbit_per_s > limit)
}

/// What the faults did in some period.
#[derive(Clone, Copy, Default)]
pub(super) struct FaultEffects {
    /// Those that were down, paused, partitioned, delayed, losing packets, without their disk, or
    /// on a stepped clock.
    pub late: ValidatorMask,
    /// Those whose log syncs took at least [`STALL_THRESHOLD_MS`].
    pub slow_disks: ValidatorMask,
    /// Whether the validators that were not late, Byzantine ones included, ever lacked a quorum.
    pub lacks_quorum: bool,
}

impl FaultEffects {
    pub fn is_empty(&self) -> bool {
        (self.late | self.slow_disks).is_empty()
    }
}

pub(super) struct FaultTimeline {
    /// Until then the runner keeps the honest validators from connecting.
    pub links_start: ReferenceTime,
    /// In time order. Each entry holds until the next.
    late: Vec<(ReferenceTime, ValidatorMask)>,
    /// The same, for the plan with each set of stakes.
    plans: Vec<(ReferenceTime, Arc<Plan>)>,
    /// By validator, the present latency that the scenario adds to a sync.
    sync_latencies_ms: Vec<f64>,
    /// A period that has not ended lasts until [`ReferenceTime::MAX`].
    slow_disks: Vec<(Range<ReferenceTime>, ValidatorMask)>,
}

impl FaultTimeline {
    pub fn new(plan: &Arc<Plan>) -> Self {
        let start = ReferenceTime::default();
        let mut timeline = Self {
            links_start: start,
            late: vec![(start, plan.get_all())],
            plans: vec![(start, Arc::clone(plan))],
            sync_latencies_ms: vec![0.0; plan.validators.len()],
            slow_disks: Vec::new(),
        };
        timeline.add_sync_latency(start, plan.get_all(), plan.scenario.validators.fsync_latency_ms);
        timeline
    }

    pub fn set_state(&mut self, at: ReferenceTime, faults: &FaultState, damaged: ValidatorMask) {
        let plan = self.get_plan_at(at);
        let connected = faults.find_connected_quorum(plan, plan.get_all()).unwrap_or_default();
        let mut late = (plan.get_all() - connected) | damaged;
        for fault in &faults.link_faults {
            late |= match *fault {
                // Removing either end of the delayed links leaves a cluster without extra delay.
                LinkFault::Delay { from, to, .. } => {
                    std::cmp::min_by_key(from, to, |&end| plan.sum_stake(end))
                }
                LinkFault::PacketLoss { validators, .. } => validators,
                LinkFault::Partition { .. } => ValidatorMask::EMPTY,
            };
        }
        self.late.push((at, late));
    }

    /// Adds a fault without a duration.
    pub fn add_interruption(&mut self, at: ReferenceTime, validators: ValidatorMask) {
        let (_, late) = self.late[self.late.len() - 1];
        self.late.extend([(at, late | validators), (at, late)]);
    }

    pub fn set_stakes(&mut self, at: ReferenceTime, plan: &Arc<Plan>) {
        self.plans.push((at, Arc::clone(plan)));
        self.add_interruption(at, plan.get_all());
    }

    /// A negative `latency_ms` undoes an earlier call.
    pub fn add_sync_latency(&mut self, at: ReferenceTime, disks: ValidatorMask, latency_ms: f64) {
        for validator in disks.iter_indexes() {
            let total_ms = &mut self.sync_latencies_ms[validator.to_usize()];
            if let Some((period, _)) = (self.slow_disks.iter_mut()).rfind(|(period, disk)| {
                *disk == validator.into() && period.end == ReferenceTime::MAX
            }) {
                // A sync that has begun keeps its latency.
                period.end = at.add_ms(*total_ms);
            }
            *total_ms += latency_ms;
            if *total_ms >= STALL_THRESHOLD_MS {
                self.slow_disks.push((at..ReferenceTime::MAX, validator.into()));
            }
        }
    }

    pub fn get_plan_at(&self, at: ReferenceTime) -> &Plan {
        &self.plans[self.plans.partition_point(|(since, _)| *since <= at).saturating_sub(1)].1
    }

    pub fn find_slow_disks(&self, period: &Range<ReferenceTime>) -> ValidatorMask {
        let slow_disks = self.slow_disks.iter();
        slow_disks
            .filter(|(slow, _)| slow.start <= period.end && period.start < slow.end)
            .fold(ValidatorMask::EMPTY, |all, &(_, disk)| all | disk)
    }

    /// Returns whether no disk is slow, and no fault begins or ends, in `period` and the
    /// [`SETTLING_MS`] before it.
    pub fn is_settled(&self, period: Range<ReferenceTime>) -> bool {
        let period = period.start.add_ms(-SETTLING_MS)..period.end;
        let count_changes = |end| self.late.partition_point(|(at, _)| *at <= end);
        count_changes(period.start) == count_changes(period.end)
            && period.start >= self.links_start
            && self.find_slow_disks(&period).is_empty()
    }

    /// Includes the [`SETTLING_MS`] before `period`.
    pub fn find_effects(&self, period: Range<ReferenceTime>) -> FaultEffects {
        let period = period.start.add_ms(-SETTLING_MS)..period.end;
        let first = self.late.partition_point(|(at, _)| *at <= period.start).saturating_sub(1);
        let mut effects =
            FaultEffects { slow_disks: self.find_slow_disks(&period), ..FaultEffects::default() };
        for &(at, late) in self.late[first..].iter().take_while(|(at, _)| *at <= period.end) {
            let plan = self.get_plan_at(at);
            effects.late |= late;
            effects.lacks_quorum |= !plan.is_quorum(plan.get_all() - effects.late);
        }
        if period.start < self.links_start {
            effects.late = self.get_plan_at(period.start).get_all();
        }
        effects
    }
}
