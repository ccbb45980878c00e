//! The threads that take jobs from the protocol thread.

use std::collections::VecDeque;
use std::sync::Arc;

use dalton_ledger::OpeningJob;
use dalton_queues::{SharedSignatureCache, verify_batches};
use dalton_replica::ExecutionJob;
use dalton_types::{Batch, Parameters, Timestamp};
use dalton_validator::{Event, MAX_RUNNING_OPENING_JOBS};

use super::costs::{
    EXECUTION_TRANSACTION_NS, OPENING_PAIRING_NS, STORAGE_BYTE_NS, WAKE_UP_NS, measure_cost,
};
use super::{Context, Output, Thread, Threads};
use crate::simulator::machine::workers::count_pairings;

/// The node's default without AVX-512 IFMA.
const MAX_VERIFICATION_THREAD_COUNT: usize = 12;
/// The node writes its data log in pieces of about this size.
const WRITE_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct WorkerPools {
    pub batch_groups: VecDeque<Vec<Arc<Batch>>>,
    bid_cache: SharedSignatureCache,
    pub execution_job: Option<ExecutionJob>,
    pub opening_jobs: VecDeque<Box<OpeningJob>>,
    pub unwritten_bytes: usize,
}

impl WorkerPools {
    pub fn drop_expired_batches(&mut self, block_time_ms: Timestamp, parameters: &Parameters) {
        self.batch_groups.retain_mut(|group| {
            group.retain(|batch| !batch.id.is_expired_at(block_time_ms, parameters));
            !group.is_empty()
        });
    }
}

impl Threads {
    pub(super) fn start_worker_tasks(&mut self, context: &mut Context) {
        let (Self { cpu, workers, .. }, world) = (self, context.world);
        let core_count = world.plan.scenario.validators.cores_per_validator as usize;
        while let Some(group) = workers.batch_groups.pop_front_if(|_| {
            cpu.count_tasks(Thread::Verification) < core_count.min(MAX_VERIFICATION_THREAD_COUNT)
        }) {
            let (decoded, decoding_ns) =
                world.decoded_batches.decode_group(&group, world.context.chain_id);
            context.hardware.workers.count_signatures(context.now, &decoded, world);
            let (checked, verification_ns) = measure_cost(|| {
                verify_batches(world.context.scheme.as_ref(), &workers.bid_cache, decoded)
            });
            let output = Output::Event(Some(Event::BatchesChecked(checked)));
            cpu.start_task(
                Thread::Verification,
                WAKE_UP_NS + decoding_ns + verification_ns,
                output,
            );
        }
        if let Some(job) = workers.execution_job.take() {
            let cost_ns = EXECUTION_TRANSACTION_NS * job.transaction_count as f64
                + measure_cost(|| job.run_job()).1;
            let output = Output::Event(Some(Event::Executed));
            cpu.start_task(Thread::Execution, WAKE_UP_NS + cost_ns, output);
        }
        while let Some(job) = workers.opening_jobs.pop_front_if(|_| {
            cpu.count_tasks(Thread::Opening) < core_count.min(MAX_RUNNING_OPENING_JOBS)
        }) {
            let cost_ns = WAKE_UP_NS + OPENING_PAIRING_NS * count_pairings(&job) as f64;
            cpu.start_task(
                Thread::Opening,
                cost_ns,
                Output::Event(Some(Event::OpeningJobDone(job))),
            );
        }
        // Storage competes for the cores, but no sync waits for it.
        if workers.unwritten_bytes >= WRITE_BYTES && cpu.count_tasks(Thread::Storage) == 0 {
            let cost_ns = STORAGE_BYTE_NS * std::mem::take(&mut workers.unwritten_bytes) as f64;
            cpu.start_task(Thread::Storage, WAKE_UP_NS + cost_ns, Output::Event(None));
        }
    }
}
