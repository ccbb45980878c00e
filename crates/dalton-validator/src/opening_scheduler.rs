//! Chooses the segments whose bid keys this validator computes and reports.
//!
//! Validators and segments have evenly spread positions on a ring. A validator starts with the
//! segments within a distance that gives each of them reporters with just over `f` stake. Until the
//! ledger confirms the others, it continues with them, nearest first. So faulty or slow validators
//! cost the rest more work, and need no timeout. The order affects no result.

use std::collections::BTreeMap;

use dalton_ledger::OpeningJob;
use dalton_types::{AuctionId, Stake, Timestamp, ValidatorIndex, ValidatorSet};

/// A driver gains nothing from more worker threads.
pub const MAX_RUNNING_OPENING_JOBS: usize = 8;
/// Bounds the running jobs and uncommitted reports, and so the share of the capacity that they take.
const MAX_OUTSTANDING_JOBS: usize = 48;
/// The positions are fractions of 2^32. Steps by an irrational fraction spread any range of
/// indexes evenly: these are the fractional parts of the golden ratio and of the root of 2.
const VALIDATOR_STEP: u32 = 0x9e37_79b9;
const SEGMENT_STEP: u32 = 0x6a09_e667;
/// Added to the initial distance, for validators that are late.
const SLACK_DISTANCE: u32 = u32::MAX / 20;

type SegmentId = (AuctionId, u32);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum JobState {
    Running,
    /// Execution finds the keys in the cache.
    Cached,
    Reported {
        expiry_ms: Timestamp,
    },
}

/// This validator, while it can submit reports.
#[derive(Clone, Copy)]
pub(crate) struct Reporter {
    index: ValidatorIndex,
    initial_distance: u32,
}

impl Reporter {
    pub fn new(index: ValidatorIndex, validators: &ValidatorSet, reachable_stake: Stake) -> Self {
        let fraction = validators.get_witness_stake().0 as f64 / reachable_stake.0 as f64;
        let distance = (fraction * f64::from(u32::MAX)) as u32;
        Self { index, initial_distance: distance.saturating_add(SLACK_DISTANCE) }
    }

    /// All initial segments have one distance, so that they keep the order of execution.
    fn get_distance(self, (auction_id, segment_index): SegmentId) -> u32 {
        let origin = u32::from_le_bytes(*auction_id.0.first_chunk().expect("an id has 32 bytes"));
        let position = origin.wrapping_add(segment_index.wrapping_mul(SEGMENT_STEP));
        let own_position = u32::from(self.index.0).wrapping_mul(VALIDATOR_STEP);
        own_position.wrapping_sub(position).max(self.initial_distance)
    }
}

#[derive(Default)]
pub(crate) struct OpeningScheduler {
    /// The next job is the last.
    waiting_jobs: Vec<OpeningJob>,
    /// Of the started jobs that are running, or that the ledger still lists.
    states: BTreeMap<SegmentId, JobState>,
    /// By auctioneer, while it has jobs. The one with the fewest is served first.
    started_counts: BTreeMap<u32, usize>,
}

fn get_segment_id(job: &OpeningJob) -> SegmentId {
    (job.auction_id, job.segment_index)
}

impl OpeningScheduler {
    /// Replaces the waiting jobs by those of the ledger at `committed_ms`.
    pub fn update_jobs(
        &mut self,
        mut jobs: Vec<OpeningJob>,
        committed_ms: Timestamp,
        reporter: Option<Reporter>,
    ) {
        jobs.retain(|job| {
            job.reporters.is_none_or(|all| reporter.is_some_and(|own| !all.contains(own.index)))
        });
        let needs_report: BTreeMap<_, _> =
            jobs.iter().map(|job| (get_segment_id(job), job.reporters.is_some())).collect();
        self.states.retain(|id, state| match *state {
            JobState::Running => true,
            JobState::Cached => needs_report.get(id) == Some(&false),
            JobState::Reported { expiry_ms } => {
                needs_report.contains_key(id) && committed_ms < expiry_ms
            }
        });
        let get_count = |index| (index, self.started_counts.get(&index).copied().unwrap_or(0));
        self.started_counts = jobs.iter().map(|job| job.auctioneer_index).map(get_count).collect();

        jobs.retain(|job| !self.states.contains_key(&get_segment_id(job)));
        let get_distance = |job: &_| reporter.map(|own| own.get_distance(get_segment_id(job)));
        jobs.sort_by_cached_key(|job| job.reporters.map(|_| (job.closed_ms, get_distance(job))));
        let mut counts = self.started_counts.clone();
        let rank_job = |job: OpeningJob| {
            let count = counts.entry(job.auctioneer_index).or_default();
            *count += 1;
            // Execution does not wait for its jobs, so they come first.
            (job.reporters.map(|_| (*count, get_distance(&job))), job)
        };
        let mut ranked_jobs: Vec<_> = jobs.into_iter().map(rank_job).collect();
        ranked_jobs.sort_by_key(|&(rank, _)| rank);
        self.waiting_jobs = ranked_jobs.into_iter().rev().map(|(_, job)| job).collect();
    }

    pub fn start_next_job(&mut self) -> Option<OpeningJob> {
        let states = self.states.values();
        let job = self.waiting_jobs.pop_if(|_| {
            states.clone().filter(|&&state| state == JobState::Running).count()
                < MAX_RUNNING_OPENING_JOBS
                && states.filter(|&&state| state != JobState::Cached).count() < MAX_OUTSTANDING_JOBS
        })?;
        self.states.insert(get_segment_id(&job), JobState::Running);
        *self.started_counts.entry(job.auctioneer_index).or_default() += 1;
        Some(job)
    }

    /// `state` is `None` if the report was refused. No job then starts until the next update.
    pub fn finish_job(&mut self, job: &OpeningJob, state: Option<JobState>) {
        if let Some(state) = state {
            self.states.insert(get_segment_id(job), state);
        } else {
            self.states.remove(&get_segment_id(job));
            self.waiting_jobs.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use dalton_types::testing::TestChain;

    use super::*;

    #[test]
    fn every_segment_is_initial_for_just_over_f_of_the_reachable_validators() {
        let validators = &TestChain::new(&[1; 64], 1).context.validators;
        for reachable_count in [64, 43] {
            for segment_index in 0..1000 {
                let reporters = (0..reachable_count).filter(|&index| {
                    let stake = Stake(reachable_count.into());
                    let own = Reporter::new(ValidatorIndex(index), validators, stake);
                    own.get_distance((AuctionId([7; 32]), segment_index)) == own.initial_distance
                });
                let reporter_count = reporters.count();
                assert!((22..=27).contains(&reporter_count), "{reporter_count} reporters");
            }
        }
    }
}
