//! The history of the injected faults, from which alone the checks judge their assumptions.
//!
//! If a validator's own lateness could void an assumption, a defect that makes it late would hide
//! the violation that it causes.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use dalton_types::{ValidatorIndex, ValidatorMask};

use crate::faults::{FaultState, LinkFault};
use crate::history::{ReferenceTime, STALL_THRESHOLD_MS};
use crate::plan::Plan;

/// A validator counts as late for this long after its fault, which is the limit of `recovery`.
const SETTLING_MS: f64 = 2000.0;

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

/// The periods in which validators had an injected latency, in ms. A period that has not ended
/// lasts until [`ReferenceTime::MAX`].
#[derive(Default)]
struct Slowdowns(Vec<(Range<ReferenceTime>, ValidatorIndex, f64)>);

impl Slowdowns {
    fn set_latency(&mut self, at: ReferenceTime, validator: ValidatorIndex, latency_ms: f64) {
        if let Some((period, _, previous_ms)) = (self.0.iter_mut())
            .rfind(|(period, index, _)| *index == validator && period.end == ReferenceTime::MAX)
        {
            // A sync that has begun and a packet in flight keep their latency.
            period.end = at.add_ms(*previous_ms);
        }
        if latency_ms > 0.0 {
            self.0.push((at..ReferenceTime::MAX, validator, latency_ms));
        }
    }

    fn iter_latencies(
        &self,
        period: &Range<ReferenceTime>,
    ) -> impl Iterator<Item = (ValidatorIndex, f64)> {
        (self.0.iter())
            .filter(|(slow, ..)| slow.start <= period.end && period.start < slow.end)
            .map(|&(_, validator, latency_ms)| (validator, latency_ms))
    }

    fn find_maximum_ms(&self, validator: ValidatorIndex, period: &Range<ReferenceTime>) -> f64 {
        let latencies = self.iter_latencies(period).filter(|&(index, _)| index == validator);
        latencies.map(|(_, latency_ms)| latency_ms).fold(0.0, f64::max)
    }
}

pub(super) struct FaultTimeline {
    /// Until then the runner keeps the honest validators from connecting.
    pub links_start: ReferenceTime,
    /// When each validator started the next release.
    pub switch_times: BTreeMap<ValidatorIndex, ReferenceTime>,
    /// In time order. Each entry holds until the next.
    late: Vec<(ReferenceTime, ValidatorMask)>,
    /// The same, for the plan with each set of stakes.
    plans: Vec<(ReferenceTime, Arc<Plan>)>,
    /// The same, for whether any quorum is connected.
    has_quorum: Vec<(ReferenceTime, bool)>,
    /// By validator, the present latency that the scenario adds to a sync.
    sync_latencies_ms: Vec<f64>,
    slow_disks: Slowdowns,
    /// A delay counts for the end of its links that has less stake.
    delays: Slowdowns,
}

impl FaultTimeline {
    pub fn new(plan: &Arc<Plan>) -> Self {
        let start = ReferenceTime::default();
        let mut timeline = Self {
            links_start: start,
            switch_times: BTreeMap::new(),
            late: vec![(start, plan.get_all())],
            plans: vec![(start, Arc::clone(plan))],
            has_quorum: Vec::new(),
            sync_latencies_ms: vec![0.0; plan.validators.len()],
            slow_disks: Slowdowns::default(),
            delays: Slowdowns::default(),
        };
        timeline.add_sync_latency(start, plan.get_all(), plan.scenario.validators.fsync_latency_ms);
        timeline
    }

    pub fn set_state(&mut self, at: ReferenceTime, faults: &FaultState, damaged: ValidatorMask) {
        let plan = self.get_plan_at(at);
        let connected = faults.find_connected_quorum(plan, plan.get_all()).unwrap_or_default();
        let mut late = (plan.get_all() - connected) | damaged;
        let mut delays_ms = vec![0.0; plan.validators.len()];
        for fault in &faults.link_faults {
            late |= match *fault {
                // Removing either end of the delayed links leaves a cluster without extra delay.
                LinkFault::Delay { from, to, delay_ns } => {
                    let end = std::cmp::min_by_key(from, to, |&end| plan.sum_stake(end));
                    for validator in end.iter_indexes() {
                        delays_ms[validator.to_usize()] += delay_ns as f64 / 1e6;
                    }
                    end
                }
                LinkFault::PacketLoss { validators, .. }
                | LinkFault::BandwidthLimit { validators, .. }
                | LinkFault::PacketLimit { validators, .. } => validators,
                LinkFault::Partition { .. } => ValidatorMask::EMPTY,
            };
        }
        self.late.push((at, late));
        self.has_quorum.push((at, !connected.is_empty()));
        for (index, delay_ms) in (0..).zip(delays_ms) {
            self.delays.set_latency(at, ValidatorIndex(index), delay_ms);
        }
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
            *total_ms += latency_ms;
            let slow_ms = if *total_ms >= STALL_THRESHOLD_MS { *total_ms } else { 0.0 };
            self.slow_disks.set_latency(at, validator, slow_ms);
        }
    }

    pub fn get_plan_at(&self, at: ReferenceTime) -> &Plan {
        &self.plans[self.find_plan_index(at)].1
    }

    /// Yields the plan for each set of stakes that applied in `period`.
    pub fn iter_plans(&self, period: RangeInclusive<ReferenceTime>) -> impl Iterator<Item = &Plan> {
        let indexes = self.find_plan_index(*period.start())..=self.find_plan_index(*period.end());
        indexes.map(|index| &*self.plans[index].1)
    }

    fn find_plan_index(&self, at: ReferenceTime) -> usize {
        self.plans.partition_point(|(since, _)| *since <= at).saturating_sub(1)
    }

    pub fn find_extra_delay_ms(
        &self,
        validator: ValidatorIndex,
        period: &Range<ReferenceTime>,
    ) -> f64 {
        self.delays.find_maximum_ms(validator, period)
    }

    pub fn find_sync_latency_ms(
        &self,
        validator: ValidatorIndex,
        period: &Range<ReferenceTime>,
    ) -> f64 {
        self.slow_disks.find_maximum_ms(validator, period)
    }

    /// Returns for how long a quorum, Byzantine validators included, was connected in `period`.
    pub fn sum_connected_ms(&self, period: Range<ReferenceTime>) -> f64 {
        let ends = self.has_quorum.iter().skip(1).map(|&(at, _)| at).chain([period.end]);
        let outages_ms = (self.has_quorum.iter().zip(ends))
            .filter(|((_, has_quorum), _)| !has_quorum)
            .map(|(&(at, _), end)| end.min(period.end).get_ms_since(at.max(period.start)).max(0.0));
        period.end.get_ms_since(period.start) - outages_ms.sum::<f64>()
    }

    /// Returns the validators whose time votes a fault or a switch of release can have delayed or lost.
    /// A switch excuses nothing else, because it must avoid cutoffs.
    pub fn find_late_voters(&self, period: &Range<ReferenceTime>) -> ValidatorMask {
        let range = period.start.add_ms(-SETTLING_MS)..=period.end;
        let switches = self.switch_times.iter().filter(|(_, at)| range.contains(at));
        self.find_effects(period.clone()).late
            | switches.map(|(&validator, _)| validator).collect::<ValidatorMask>()
    }

    /// Includes the [`SETTLING_MS`] before `period`.
    pub fn find_effects(&self, period: Range<ReferenceTime>) -> FaultEffects {
        let period = period.start.add_ms(-SETTLING_MS)..period.end;
        let first = self.late.partition_point(|(at, _)| *at <= period.start).saturating_sub(1);
        let slow_disks = self.slow_disks.iter_latencies(&period).map(|(index, _)| index).collect();
        let mut effects = FaultEffects { slow_disks, ..FaultEffects::default() };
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
