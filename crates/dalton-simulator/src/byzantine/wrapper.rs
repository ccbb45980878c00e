//! The [`StateMachine`] that routes events and actions through a stack of interceptors.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use dalton_types::{ClockReading, MonotonicTime, Refusal, Timestamp, Transaction};
use dalton_validator::{Action, Event, StateMachine, Validator};

use super::{Coalition, Context, Interceptor};
use crate::history::{Observation, ReferenceTime};
use crate::plan::{SeededRng, create_rng};
use crate::recorder::ObservedMachine;

/// Layer 0 is next to the driver, and the validator is the layer after the last interceptor.
pub(super) enum Step {
    /// An event that enters `layer`.
    Event { layer: usize, event: Event },
    /// An action that leaves `layer`.
    Action { layer: usize, action: Action },
}

#[derive(Default)]
pub(super) struct StepQueue {
    pub ready: VecDeque<Step>,
    /// By due time, then by order of insertion.
    delayed: BTreeMap<(MonotonicTime, u64), Step>,
    delayed_count: u64,
    pub observations: VecDeque<Observation>,
    /// The slots that the validator or a behaviour has signed.
    pub used_slots: BTreeSet<Timestamp>,
}

impl StepQueue {
    pub fn delay_step(&mut self, due_at: MonotonicTime, step: Step) {
        self.delayed_count += 1;
        self.delayed.insert((due_at, self.delayed_count), step);
    }
}

pub(super) struct ByzantineValidator {
    validator: Validator,
    interceptors: Vec<Box<dyn Interceptor>>,
    coalition: Arc<Coalition>,
    rng: SeededRng,
    queue: StepQueue,
    actions: VecDeque<Action>,
    /// The scenario's time at the latest event, by the validator's corrected clock.
    time_s: Option<f64>,
}

impl ByzantineValidator {
    pub fn new(
        validator: Validator,
        interceptors: Vec<Box<dyn Interceptor>>,
        coalition: Arc<Coalition>,
    ) -> Self {
        let now = validator.get_clock().get_last_reading();
        let purpose = format!("behaviours {} {}", validator.get_identity().index, now.source);
        let mut wrapper = Self {
            validator,
            interceptors,
            rng: create_rng(coalition.plan.scenario.seed, &purpose),
            coalition,
            queue: StepQueue::default(),
            actions: VecDeque::new(),
            time_s: None,
        };
        wrapper.update_time(now);
        wrapper.collect_actions();
        wrapper.run_steps(now);
        wrapper
    }

    fn update_time(&mut self, now: ClockReading) {
        let time = ReferenceTime(self.validator.get_clock().read(now).corrected.0);
        self.time_s = self.coalition.origin.get().map(|&origin| time.get_ms_since(origin) / 1e3);
    }

    fn is_active(&self, layer: usize) -> bool {
        let plan = &self.coalition.plan.validators[self.validator.get_identity().index.to_usize()];
        plan.behaviours[layer].is_active_at(self.time_s)
    }

    fn iter_active_interceptors(&self) -> impl Iterator<Item = &dyn Interceptor> {
        let layers = (0..self.interceptors.len()).filter(|&layer| self.is_active(layer));
        layers.map(|layer| self.interceptors[layer].as_ref())
    }

    fn collect_actions(&mut self) {
        while let Some(action) = self.validator.poll_action() {
            if let Action::StoreBatch(batch) = &action
                && batch.id.owner == self.validator.get_identity().index
            {
                self.queue.used_slots.insert(batch.id.flush_ms);
            }
            self.queue.ready.push_back(Step::Action { layer: self.interceptors.len(), action });
        }
    }

    fn run_steps(&mut self, now: ClockReading) {
        while let Some(step) = self.queue.ready.pop_front() {
            match step {
                Step::Event { layer, event } if layer == self.interceptors.len() => {
                    self.validator.handle_event(now, event);
                    self.collect_actions();
                }
                Step::Event { layer, event } if !self.is_active(layer) => {
                    self.queue.ready.push_back(Step::Event { layer: layer + 1, event });
                }
                Step::Event { layer, event } => {
                    let (interceptor, mut context) = self.enter_layer(layer, now);
                    interceptor.handle_event(&mut context, event);
                }
                Step::Action { layer: 0, action } => self.actions.push_back(action),
                Step::Action { layer, action } if !self.is_active(layer - 1) => {
                    self.queue.ready.push_back(Step::Action { layer: layer - 1, action });
                }
                Step::Action { layer, action } => {
                    let (interceptor, mut context) = self.enter_layer(layer - 1, now);
                    interceptor.handle_action(&mut context, action);
                }
            }
        }
    }

    fn enter_layer(
        &mut self,
        layer: usize,
        now: ClockReading,
    ) -> (&mut dyn Interceptor, Context<'_>) {
        let Self { validator, interceptors, coalition, rng, queue, .. } = self;
        (interceptors[layer].as_mut(), Context { now, validator, coalition, rng, layer, queue })
    }
}

impl StateMachine for ByzantineValidator {
    fn handle_event(&mut self, now: ClockReading, event: Event) {
        self.update_time(now);
        while let Some(entry) = self.queue.delayed.first_entry()
            && entry.key().0 <= now.monotonic
        {
            self.queue.ready.push_back(entry.remove());
        }
        self.queue.ready.push_back(Step::Event { layer: 0, event });
        self.run_steps(now);
    }

    fn submit_transaction(
        &mut self,
        now: ClockReading,
        transaction: Transaction,
    ) -> Result<(), Refusal> {
        if self.iter_active_interceptors().any(|interceptor| interceptor.is_censored(&transaction))
        {
            return Ok(());
        }
        let result = self.validator.submit_transaction(now, transaction);
        self.collect_actions();
        self.run_steps(now);
        result
    }

    fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    fn get_timer_deadline(&self) -> MonotonicTime {
        let deadlines =
            self.iter_active_interceptors().filter_map(|interceptor| interceptor.get_deadline());
        let due_at = self.queue.delayed.keys().next().map(|&(due_at, _)| due_at);
        deadlines.chain(due_at).fold(self.validator.get_timer_deadline(), Ord::min)
    }

    fn get_close_deadline(&self) -> Option<MonotonicTime> {
        self.validator.get_close_deadline()
    }

    fn get_validator(&self) -> &Validator {
        &self.validator
    }
}

impl ObservedMachine for ByzantineValidator {
    fn poll_observation(&mut self) -> Option<Observation> {
        self.queue.observations.pop_front()
    }
}
