//! The time that a machine's workers take without the CPU model: two verify client signatures, and
//! two unlock bid keys.

use dalton_ledger::OpeningJob;
use dalton_types::{CheckedBatch, Operation, iter_transactions};
use rand::RngExt;

use crate::history::ReferenceTime;
use crate::plan::SeededRng;
use crate::simulator::world::World;

/// A fit to the node's measured times: 0.9 ms for 94 signatures, and 9.6 ms for 2,000.
const GROUP_DURATION_MS: f64 = 0.5;
const SIGNATURE_DURATION_MS: f64 = 0.0046;
const PAIRING_DURATION_MS: f64 = 0.7;
/// The workers have a lower priority than the other threads.
const SLOWDOWN_FACTOR: std::ops::Range<f64> = 1.0..1.5;

#[derive(Default)]
struct WorkerPair {
    busy_until: [Option<ReferenceTime>; 2],
}

impl WorkerPair {
    /// Returns when the work has finished.
    fn schedule_work(
        &mut self,
        now: ReferenceTime,
        cpu_ms: f64,
        rng: &mut SeededRng,
    ) -> ReferenceTime {
        self.busy_until.sort_unstable();
        let started_at = self.busy_until[0].map_or(now, |at| at.max(now));
        *self.busy_until[0].insert(started_at.add_ms(cpu_ms * rng.random_range(SLOWDOWN_FACTOR)))
    }
}

#[derive(Default)]
pub struct Workers {
    verification: WorkerPair,
    opening: WorkerPair,
    /// Within the measured period.
    pub signature_count: u64,
}

pub fn count_pairings(job: &OpeningJob) -> usize {
    let Operation::ReportBidKeys { bid_keys, .. } = job.compute_report() else {
        unreachable!("an opening job reports bid keys")
    };
    bid_keys.len()
}

impl Workers {
    /// Adds the signatures of `group` to the statistics, and returns their number.
    pub fn count_signatures(
        &mut self,
        now: ReferenceTime,
        group: &[CheckedBatch],
        world: &World,
    ) -> usize {
        let count = iter_transactions(group).count();
        if world.measured.contains(&now) {
            self.signature_count += count as u64;
        }
        count
    }

    /// Returns when `group` has been verified.
    pub fn schedule_group(
        &mut self,
        now: ReferenceTime,
        group: &[CheckedBatch],
        world: &World,
        rng: &mut SeededRng,
    ) -> ReferenceTime {
        let count = self.count_signatures(now, group, world);
        let cpu_ms = GROUP_DURATION_MS + count as f64 * SIGNATURE_DURATION_MS;
        self.verification.schedule_work(now, cpu_ms, rng)
    }

    /// Returns when `job` has finished.
    pub fn schedule_opening_job(
        &mut self,
        now: ReferenceTime,
        job: &OpeningJob,
        rng: &mut SeededRng,
    ) -> ReferenceTime {
        self.opening.schedule_work(now, count_pairings(job) as f64 * PAIRING_DURATION_MS, rng)
    }
}
