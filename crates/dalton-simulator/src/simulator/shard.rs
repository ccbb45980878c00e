//! A group of machines with one event queue.

use dalton_types::ValidatorIndex;

use super::machine::{Machine, TimedInput};
use super::queue::InputQueue;
use super::world::World;
use crate::history::ReferenceTime;

/// Bounds how late clients resend.
const MAX_WINDOW_MS: f64 = 35.0;
/// Below either, a window has too little work to pay for waking threads.
const MIN_PARALLEL_WINDOW_MS: f64 = 10.0;
const MIN_PARALLEL_VALIDATOR_COUNT: usize = 32;

/// Returns one shard per region if that pays, or else one in all, and the length of a window.
pub fn divide_into_shards(world: &World) -> (Vec<Shard>, f64) {
    let plan = &world.plan;
    let indexes = plan.get_all().iter_indexes();
    let pairs = indexes.clone().flat_map(|from| indexes.clone().map(move |to| (from, to)));
    let remote_pairs = pairs.filter(|&(from, to)| plan.get_region(from) != plan.get_region(to));
    let lookahead_ms = remote_pairs
        .map(|(from, to)| plan.get_one_way_delay_ms(from, to))
        .fold(MAX_WINDOW_MS, f64::min);
    let is_parallel = lookahead_ms >= MIN_PARALLEL_WINDOW_MS
        && plan.validators.len() >= MIN_PARALLEL_VALIDATOR_COUNT;

    let shard_count = if is_parallel { plan.regions.len() } else { 1 };
    let mut machines: Vec<Vec<Machine>> = (0..shard_count).map(|_| Vec::new()).collect();
    let mut locations = Vec::new();
    for index in indexes {
        let shard = plan.get_region(index) % shard_count;
        locations.push((shard, machines[shard].len()));
        machines[shard].push(Machine::new(index, world));
    }
    let create_shard = |(index, machines)| Shard {
        index,
        machines,
        locations: locations.clone(),
        queue: InputQueue::default(),
        received_inputs: Vec::new(),
        remote_inputs: vec![Vec::new(); shard_count],
    };
    (
        machines.into_iter().enumerate().map(create_shard).collect(),
        if is_parallel { lookahead_ms } else { MAX_WINDOW_MS },
    )
}

pub struct Shard {
    index: usize,
    pub machines: Vec<Machine>,
    /// By validator: its shard, and its index in that shard's machines.
    locations: Vec<(usize, usize)>,
    queue: InputQueue,
    /// From the other shards. They enter the queue on this shard's thread.
    pub received_inputs: Vec<Vec<TimedInput>>,
    /// By shard.
    remote_inputs: Vec<Vec<TimedInput>>,
}

impl Shard {
    pub fn contains(&self, validator: ValidatorIndex) -> bool {
        self.locations[validator.to_usize()].0 == self.index
    }

    pub fn add_inputs(&mut self, inputs: impl IntoIterator<Item = TimedInput>) {
        for input in inputs {
            match self.locations[input.1.to_usize()].0 {
                shard if shard == self.index => self.queue.push_input(input),
                shard => self.remote_inputs[shard].push(input),
            }
        }
    }

    /// Returns the inputs for the other shards, by shard.
    pub fn take_remote_inputs(&mut self) -> Vec<Vec<TimedInput>> {
        let take_inputs =
            |inputs: &mut Vec<_>| std::mem::replace(inputs, Vec::with_capacity(inputs.len()));
        self.remote_inputs.iter_mut().map(take_inputs).collect()
    }

    pub fn run_until(&mut self, end: ReferenceTime, world: &World) {
        let mut scheduled = Vec::new();
        self.received_inputs.drain(..).flatten().for_each(|input| self.queue.push_input(input));
        while let Some((now, validator, input)) = self.queue.pop_input(end) {
            let machine = &mut self.machines[self.locations[validator.to_usize()].1];
            machine.handle_input(now, input, world, &mut scheduled);
            self.add_inputs(scheduled.drain(..));
        }
    }
}
