//! The time that a machine's threads take.
//!
//! By default only the workers take any: two verify client signatures, and two unlock bid keys.
//! With `validators.cpu_count`, every thread does, and they share that many cores.

use dalton_ledger::OpeningJob;
use dalton_types::{CheckedBatch, Operation, iter_transactions};
use rand::RngExt;

use crate::history::ReferenceTime;
use crate::plan::SeededRng;
use crate::scenario::ValidatorsConfig;
use crate::simulator::ORIGIN;
use crate::simulator::world::World;

/// A fit to the node's measured times: 0.9 ms for 94 signatures, and 9.6 ms for 2,000.
const GROUP_DURATION_MS: f64 = 0.5;
const SIGNATURE_DURATION_MS: f64 = 0.0046;
const PAIRING_DURATION_MS: f64 = 0.7;
/// The workers have a lower priority than the other threads.
const SLOWDOWN_FACTOR: std::ops::Range<f64> = 1.0..1.5;
const DEFAULT_WORKER_COUNT: usize = 2;

/// Fits to the threads' CPU time on separate machines (journal/simulated-computation.md).
const NETWORK_MS_PER_PACKET: f64 = 0.0057;
const PROTOCOL_MS_PER_RECEIVED_PACKET: f64 = 0.0088;
const EXECUTION_MS_PER_TRANSACTION: f64 = 0.0006;
const ADMISSION_MS_PER_TRANSACTION: f64 = 0.02;

/// Runs its work in order.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Thread {
    busy_until: Option<ReferenceTime>,
}

impl Thread {
    /// Returns when the work has finished.
    fn schedule_work(&mut self, now: ReferenceTime, duration_ms: f64) -> ReferenceTime {
        let started_at = self.busy_until.map_or(now, |at| at.max(now));
        *self.busy_until.insert(started_at.add_ms(duration_ms))
    }
}

/// The cores, and the threads that preempt the workers.
#[derive(Default)]
struct Processor {
    core_count: f64,
    packet_overhead_ms: f64,
    /// All cores as one thread that is `core_count` times as fast.
    cores: Thread,
    network: Thread,
    protocol: Thread,
    execution: Thread,
}

impl Processor {
    /// Returns when the cores have finished this work and all earlier work.
    fn charge_cores(&mut self, now: ReferenceTime, cpu_ms: f64) -> ReferenceTime {
        self.cores.schedule_work(now, cpu_ms / self.core_count)
    }
}

pub struct Workers {
    verification: Vec<Thread>,
    opening: Vec<Thread>,
    processor: Option<Processor>,
    /// Within the measured period.
    pub signature_count: u64,
}

impl Workers {
    pub fn new(config: &ValidatorsConfig) -> Self {
        let workers = vec![Thread::default(); config.cpu_count.unwrap_or(DEFAULT_WORKER_COUNT)];
        let processor = config.cpu_count.map(|core_count| Processor {
            core_count: core_count as f64,
            packet_overhead_ms: config.packet_overhead_us / 1e3,
            ..Processor::default()
        });
        Self { verification: workers.clone(), opening: workers, processor, signature_count: 0 }
    }

    /// Returns when a packet that leaves the interface's queue at `arrival` has been handled.
    pub fn schedule_packet(&mut self, now: ReferenceTime, arrival: ReferenceTime) -> ReferenceTime {
        let Some(processor) = &mut self.processor else { return arrival };
        let cpu_ms = NETWORK_MS_PER_PACKET + PROTOCOL_MS_PER_RECEIVED_PACKET;
        processor.charge_cores(now, cpu_ms + processor.packet_overhead_ms);
        let decrypted_at = processor.network.schedule_work(arrival, NETWORK_MS_PER_PACKET);
        processor.protocol.schedule_work(decrypted_at, PROTOCOL_MS_PER_RECEIVED_PACKET)
    }

    pub fn charge_sent_packet(&mut self, now: ReferenceTime) {
        if let Some(processor) = &mut self.processor {
            processor.charge_cores(now, NETWORK_MS_PER_PACKET + processor.packet_overhead_ms);
            processor.network.schedule_work(now, NETWORK_MS_PER_PACKET);
        }
    }

    pub fn charge_submission(&mut self, now: ReferenceTime) {
        if let Some(processor) = &mut self.processor {
            processor.charge_cores(now, ADMISSION_MS_PER_TRANSACTION);
        }
    }

    /// Returns when a block of `transaction_count` transactions has been executed.
    pub fn schedule_execution(
        &mut self,
        now: ReferenceTime,
        transaction_count: usize,
    ) -> ReferenceTime {
        let Some(processor) = &mut self.processor else { return now };
        let cpu_ms = transaction_count as f64 * EXECUTION_MS_PER_TRANSACTION;
        processor.charge_cores(now, cpu_ms);
        processor.execution.schedule_work(now, cpu_ms)
    }

    /// Returns when `group` has been verified.
    pub fn schedule_group(
        &mut self,
        now: ReferenceTime,
        group: &[CheckedBatch],
        world: &World,
        rng: &mut SeededRng,
    ) -> ReferenceTime {
        let count = iter_transactions(group).count();
        if (ORIGIN..ORIGIN.add_seconds(world.plan.scenario.duration_s)).contains(&now) {
            self.signature_count += count as u64;
        }
        let cpu_ms = GROUP_DURATION_MS + count as f64 * SIGNATURE_DURATION_MS;
        schedule_on_worker(&mut self.verification, self.processor.as_mut(), now, cpu_ms, rng)
    }

    /// Returns when `job` has finished.
    pub fn schedule_opening_job(
        &mut self,
        now: ReferenceTime,
        job: &OpeningJob,
        rng: &mut SeededRng,
    ) -> ReferenceTime {
        let Operation::ReportBidKeys { bid_keys, .. } = job.compute_report() else {
            unreachable!("an opening job reports bid keys")
        };
        let cpu_ms = bid_keys.len() as f64 * PAIRING_DURATION_MS;
        schedule_on_worker(&mut self.opening, self.processor.as_mut(), now, cpu_ms, rng)
    }
}

/// Returns when the first idle one of `workers` has finished the work.
fn schedule_on_worker(
    workers: &mut [Thread],
    processor: Option<&mut Processor>,
    now: ReferenceTime,
    cpu_ms: f64,
    rng: &mut SeededRng,
) -> ReferenceTime {
    let worker = workers.iter_mut().min().expect("cpu_count is at least 1");
    let finished_at = worker.schedule_work(now, cpu_ms * rng.random_range(SLOWDOWN_FACTOR));
    processor.map_or(finished_at, |processor| finished_at.max(processor.charge_cores(now, cpu_ms)))
}
