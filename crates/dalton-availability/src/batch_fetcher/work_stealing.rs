//! Fetching many bytes that perhaps only one of their claimed holders serves.
//!
//! Timeouts would find that one only after several rounds. Here every holder gets a small share at
//! once, and its window grows with what it delivers. A holder with room also takes over the batches
//! that others have not delivered. So a silent or slow holder delays no batch for long.
//!
//! That holder's uplink could not carry a copy for every validator in time. So each validator starts
//! at another batch and announces what it has received, and the others fetch that from it.

use std::collections::BTreeMap;
use std::time::Duration;

use dalton_types::{
    BatchId, Digest, MAX_VALIDATOR_COUNT, MonotonicTime, Timestamp, ValidatorIndex, ValidatorMask,
};

use super::MAX_IN_FLIGHT_BYTES;
use crate::timing::{FETCH_ALLOWANCE, MAX_AWAITED_ROUND_TRIP};

/// Less than this arrives from one source in about one round trip.
pub const MIN_PROPOSAL_FETCH_BYTES: u64 = 1 << 20;
/// The slowest transfer that does not time out.
const MIN_BYTES_PER_MILLISECOND: u64 = 10_000;
/// More than all owners' slots in a cutoff's block.
const MAX_ANNOUNCED_COUNT: usize = 1 << 14;
/// A source's window per delivered byte.
const WINDOW_GROWTH_FACTOR: u64 = 8;

#[derive(Debug, Default)]
struct Assignment {
    sources: ValidatorMask,
    /// The peers that say that they have fetched the batch.
    announcers: ValidatorMask,
    /// The latest of `sources`, and when it was asked.
    latest: Option<(ValidatorIndex, MonotonicTime)>,
    /// From then on the batch is left to requests with timeouts, which also reach other peers.
    expires_at: MonotonicTime,
}

#[derive(Debug, Default)]
pub struct WorkStealingFetcher {
    assignments: BTreeMap<BatchId, Assignment>,
    /// Since `assignments` was last empty.
    delivered_bytes: BTreeMap<ValidatorIndex, u64>,
    progressed_at: MonotonicTime,
    /// The batches received since the last announcement.
    unannounced: Vec<(ValidatorIndex, Timestamp)>,
}

impl WorkStealingFetcher {
    /// Takes over `ids` if they have `min_bytes`, and returns whether they do.
    pub fn add_batches(&mut self, now: MonotonicTime, ids: &[BatchId], min_bytes: u64) -> bool {
        let total_bytes: u64 = ids.iter().map(|id| u64::from(id.size_bytes)).sum();
        if total_bytes < min_bytes {
            return false;
        }
        if self.assignments.is_empty() {
            *self = Self { progressed_at: now, ..Self::default() };
        }
        let transfer = Duration::from_millis(total_bytes / MIN_BYTES_PER_MILLISECOND);
        let expires_at = now + get_progress_timeout(MAX_AWAITED_ROUND_TRIP) + transfer;
        for &id in ids {
            self.assignments.entry(id).or_insert(Assignment { expires_at, ..Default::default() });
        }
        true
    }

    pub fn contains_batch(&self, id: &BatchId) -> bool {
        self.assignments.contains_key(id)
    }

    pub fn retain_batches(&mut self, is_missing: impl Fn(&BatchId) -> bool) {
        self.assignments.retain(|id, _| is_missing(id));
    }

    /// `round_trip` is that to the farthest source.
    pub fn remove_expired(&mut self, now: MonotonicTime, round_trip: Duration) {
        let has_progress = now < self.progressed_at + get_progress_timeout(round_trip);
        self.assignments.retain(|_, assignment| has_progress && now < assignment.expires_at);
    }

    pub fn handle_answer(&mut self, now: MonotonicTime, sender: ValidatorIndex, id: &BatchId) {
        if let Some(Assignment { latest, sources, .. }) = self.assignments.remove(id) {
            // The sources that were asked earlier lose their windows.
            if latest.is_some_and(|(source, _)| source == sender) {
                self.delivered_bytes
                    .retain(|&source, _| source == sender || !sources.contains(source));
            }
            *self.delivered_bytes.entry(sender).or_default() += u64::from(id.size_bytes);
            self.progressed_at = now;
            self.unannounced.push((id.owner, id.flush_ms));
        }
    }

    pub fn take_announcement(&mut self) -> Vec<(ValidatorIndex, Timestamp)> {
        std::mem::take(&mut self.unannounced)
    }

    pub fn handle_announcement(
        &mut self,
        sender: ValidatorIndex,
        slots: &[(ValidatorIndex, Timestamp)],
    ) {
        for &(owner, flush_ms) in slots.iter().take(MAX_ANNOUNCED_COUNT) {
            let first = BatchId { owner, flush_ms, size_bytes: 0, digest: Digest::ZERO };
            if let Some((id, assignment)) = self.assignments.range_mut(first..).next()
                && (id.owner, id.flush_ms) == (owner, flush_ms)
            {
                assignment.announcers |= sender.into();
            }
        }
    }

    /// Returns which of `ids` to request from which of `sources` now.
    pub fn assign_batches(
        &mut self,
        now: MonotonicTime,
        own_index: ValidatorIndex,
        ids: &[BatchId],
        sources: &[ValidatorIndex],
        is_holder: impl Fn(ValidatorIndex, &BatchId) -> bool,
    ) -> Vec<(ValidatorIndex, BatchId)> {
        if self.assignments.is_empty() {
            return Vec::new();
        }
        let mut pending_bytes = [0; MAX_VALIDATOR_COUNT];
        let mut overdue = ValidatorMask::EMPTY;
        for (id, assignment) in &self.assignments {
            if let Some((source, asked_at)) = assignment.latest {
                let is_awaited = now < asked_at + MAX_AWAITED_ROUND_TRIP;
                overdue |= assignment.sources - is_awaited.then_some(source).into_iter().collect();
            }
            for source in assignment.sources.iter_indexes() {
                pending_bytes[source.to_usize()] += u64::from(id.size_bytes);
            }
        }
        // A third of the peers claims each batch, so the first windows add up to about the limit.
        let first_bytes = 3 * MAX_IN_FLIGHT_BYTES / sources.len().max(24) as u64;
        let mut window_bytes = [first_bytes; MAX_VALIDATOR_COUNT];
        let mut delivered_bytes = [0; MAX_VALIDATOR_COUNT];
        for (source, &size_bytes) in &self.delivered_bytes {
            delivered_bytes[source.to_usize()] = size_bytes;
            window_bytes[source.to_usize()] =
                (first_bytes + WINDOW_GROWTH_FACTOR * size_bytes).min(MAX_IN_FLIGHT_BYTES);
        }
        // On a slow link, the window of the only source that serves takes long to drain.
        let fastest = self.delivered_bytes.iter().max_by_key(|(_, size_bytes)| **size_bytes);
        overdue = overdue - fastest.map(|(&source, _)| source).into_iter().collect();
        let mut requests = Vec::new();
        let (earlier, later) =
            ids.split_at(ids.len() * own_index.to_usize().min(sources.len()) / (sources.len() + 1));
        for id in later.iter().chain(earlier) {
            let Some(assignment) = self.assignments.get_mut(id) else { continue };
            let announcers = assignment.announcers - overdue;
            let needs_announcer =
                !announcers.is_empty() && (announcers & assignment.sources).is_empty();
            // While the answer may be in flight, only a much faster source takes over.
            let min_delivered_bytes = match assignment.latest {
                _ if needs_announcer => 0,
                Some((_, asked_at)) if now < asked_at + FETCH_ALLOWANCE => continue,
                Some((_, asked_at)) if now >= asked_at + MAX_AWAITED_ROUND_TRIP => 1,
                Some((source, _)) => 2 * delivered_bytes[source.to_usize()] + 1,
                None => 0,
            };
            let is_candidate = |source: &ValidatorIndex| {
                pending_bytes[source.to_usize()] < window_bytes[source.to_usize()]
                    && delivered_bytes[source.to_usize()] >= min_delivered_bytes
                    && !(assignment.sources | overdue).contains(*source)
                    && (announcers.contains(*source)
                        || (!needs_announcer && is_holder(*source, id)))
            };
            let get_used_permille = |source: &ValidatorIndex| {
                1000 * pending_bytes[source.to_usize()] / window_bytes[source.to_usize()]
            };
            let candidates = sources.iter().copied().filter(is_candidate);
            if let Some(source) = candidates.min_by_key(get_used_permille) {
                pending_bytes[source.to_usize()] += u64::from(id.size_bytes);
                assignment.sources |= source.into();
                assignment.latest = Some((source, now));
                requests.push((source, *id));
            }
        }
        requests
    }
}

fn get_progress_timeout(round_trip: Duration) -> Duration {
    FETCH_ALLOWANCE + (2 * round_trip).max(MAX_AWAITED_ROUND_TRIP)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how long 18 MB take from 22 claimed holders at a round trip of 200 ms. The last one
    /// serves all batches, and each other only the first `served_count` that it is asked for.
    fn measure_fetch_ms(served_count: usize) -> u64 {
        let create_id = |index| BatchId {
            owner: ValidatorIndex(0),
            flush_ms: Timestamp(index),
            size_bytes: 9000,
            digest: Digest::ZERO,
        };
        let mut ids: Vec<_> = (0..2000).map(create_id).collect();
        let sources: Vec<_> = (0..63).map(ValidatorIndex).collect();
        let (mut fetcher, mut answers) = (WorkStealingFetcher::default(), Vec::new());
        let mut request_counts = [0; 22];
        assert!(fetcher.add_batches(MonotonicTime(0), &ids, 64 << 10));
        for now_ms in (0..10_000).step_by(50) {
            let now = MonotonicTime(now_ms * 1_000_000);
            for (_, source, id) in answers.extract_if(.., |(due_ms, _, _)| *due_ms <= now_ms) {
                fetcher.handle_answer(now, source, &id);
                ids.retain(|missing| *missing != id);
            }
            if ids.is_empty() {
                return now_ms;
            }
            fetcher.remove_expired(now, Duration::from_millis(200));
            for (source, id) in
                fetcher.assign_batches(now, ValidatorIndex(63), &ids, &sources, |it, _| it.0 < 22)
            {
                request_counts[source.to_usize()] += 1;
                if source.0 == 21 || request_counts[source.to_usize()] <= served_count {
                    answers.push((now_ms + 200, source, id));
                }
            }
        }
        u64::MAX
    }

    #[test]
    fn holders_that_serve_little_or_nothing_cost_a_few_round_trips() {
        let durations_ms = [0, 1, 10, 50, 80].map(measure_fetch_ms);
        assert!(durations_ms.iter().all(|&duration_ms| duration_ms <= 1100), "{durations_ms:?}");
    }
}
