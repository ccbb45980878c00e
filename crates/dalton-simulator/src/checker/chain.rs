//! `agreement`, `monotonic_time`, `no_backdating`, and `durability` of whole blocks.

use std::collections::{BTreeMap, VecDeque};

use dalton_types::{BatchId, BlockHeader, Digest, Height, TimeReading, Timestamp, ValidatorIndex};

use super::Context;
use crate::history::{CommitObservation, ReferenceTime};
use crate::report::Guarantee;

/// How long after its arrival a batch can still be listed, unless the clock steps by more.
const ARRIVAL_RETENTION_MS: f64 = 10_000.0;

#[derive(Clone, Default)]
struct RecentArrivals {
    arrivals: VecDeque<(ReferenceTime, BatchId)>,
    /// The greatest clock error with which one of them is dated.
    max_error_ms: f64,
}

pub(super) struct ChainChecker {
    /// The hash that the first honest validator committed at each height from 1.
    committed_hashes: Vec<Digest>,
    stored_hashes: Vec<Digest>,
    last_time_ms: Timestamp,
    /// The earliest clock reading at which an honest validator held each unexpired batch.
    arrivals: BTreeMap<(Timestamp, BatchId), Timestamp>,
    /// By validator.
    recent_arrivals: Vec<RecentArrivals>,
    batch_lifetime_ms: u64,
}

impl ChainChecker {
    pub(super) fn new(context: &Context, genesis_time_ms: Timestamp) -> Self {
        Self {
            committed_hashes: Vec::new(),
            stored_hashes: Vec::new(),
            last_time_ms: genesis_time_ms,
            arrivals: BTreeMap::new(),
            recent_arrivals: vec![RecentArrivals::default(); context.plan.validators.len()],
            batch_lifetime_ms: context.plan.get_parameters().get_batch_lifetime_ms(),
        }
    }

    pub(super) fn add_arrival(
        &mut self,
        at: ReferenceTime,
        validator: ValidatorIndex,
        id: BatchId,
        clock_ms: Timestamp,
    ) {
        let RecentArrivals { arrivals, max_error_ms } =
            &mut self.recent_arrivals[validator.to_usize()];
        while arrivals.pop_front_if(|old| at.get_ms_since(old.0) > ARRIVAL_RETENTION_MS).is_some() {
        }
        arrivals.push_back((at, id));
        *max_error_ms = max_error_ms.max(ReferenceTime::from_timestamp(clock_ms).get_ms_since(at));
        self.date_arrival(id, clock_ms);
    }

    /// After a backward step the clock reaches a close for the second time, and the validator then
    /// holds the batches that arrived before. No batch is dated earlier than that close.
    pub(super) fn add_clock_reading(
        &mut self,
        at: ReferenceTime,
        validator: ValidatorIndex,
        reading: TimeReading,
    ) {
        let error_ms = ReferenceTime::from_timestamp(reading.timestamp_ms).get_ms_since(at);
        let recent = &mut self.recent_arrivals[validator.to_usize()];
        // Readings are whole milliseconds.
        if error_ms + 1.0 < recent.max_error_ms {
            recent.max_error_ms = error_ms;
            for (arrived_at, id) in recent.arrivals.clone() {
                let clock_ms = arrived_at.add_ms(error_ms + 1.0).to_timestamp();
                self.date_arrival(id, clock_ms.max(reading.close_ms));
            }
        }
    }

    fn date_arrival(&mut self, id: BatchId, clock_ms: Timestamp) {
        let earliest_ms = self.arrivals.entry((id.flush_ms, id)).or_insert(clock_ms);
        *earliest_ms = clock_ms.min(*earliest_ms);
    }

    /// Returns the parent's time if this is the first commit of its height.
    pub(super) fn add_commit(
        &mut self,
        context: &mut Context,
        validator: ValidatorIndex,
        commit: &CommitObservation,
    ) -> Option<Timestamp> {
        let CommitObservation { height, header_hash, time_ms, .. } = *commit;
        let report = &mut context.report;
        let next_height = Height(self.committed_hashes.len() as u64 + 1);
        report.cases.add_judged(Guarantee::Agreement);
        if height != next_height {
            let first_hash = self.committed_hashes.get((height.0 as usize).wrapping_sub(1));
            if first_hash != Some(&header_hash) {
                let detail = format_args!(
                    "validator {validator} committed {header_hash} at height {height}, where the \
                     first honest commit is {first_hash:?}"
                );
                report.add_violation(Guarantee::Agreement, detail);
            }
            return None;
        }
        self.committed_hashes.push(header_hash);
        let parent_time_ms = std::mem::replace(&mut self.last_time_ms, time_ms);
        report.cases.add_judged(Guarantee::MonotonicTime);
        if time_ms <= parent_time_ms {
            let detail =
                format_args!("block {height} has time {time_ms} and its parent {parent_time_ms}");
            report.add_violation(Guarantee::MonotonicTime, detail);
        }
        for id in &commit.batches {
            report.cases.add_judged(Guarantee::NoBackdating);
            let arrival_ms = self.arrivals.get(&(id.flush_ms, *id));
            // Both readings are whole milliseconds, so equal ones prove nothing.
            if arrival_ms.is_none_or(|&arrival_ms| arrival_ms > time_ms) {
                let detail = format_args!(
                    "block {height} with time {time_ms} holds {id:?}, whose earliest arrival at \
                     an honest validator is {arrival_ms:?}"
                );
                report.add_violation(Guarantee::NoBackdating, detail);
            }
        }
        while let Some(entry) = self.arrivals.first_entry()
            && entry.key().0.add_ms(self.batch_lifetime_ms) <= time_ms
        {
            entry.remove();
        }
        Some(parent_time_ms)
    }

    pub(super) fn add_stored_header(&mut self, context: &mut Context, header: &BlockHeader) {
        let is_child = header.height.0 == self.stored_hashes.len() as u64 + 1
            && self.stored_hashes.last().is_none_or(|&hash| hash == header.parent_hash);
        if !is_child {
            let height = header.height;
            let detail = format_args!("stored block {height} does not extend the block before it");
            context.report.add_violation(Guarantee::Durability, detail);
        }
        self.stored_hashes.push(header.get_hash());
    }

    /// Validators commit on while the chain is read back, so the stored chain may be the shorter.
    pub(super) fn finish(&self, context: &mut Context) {
        for (height, (committed, stored)) in
            (1..).zip(self.committed_hashes.iter().zip(&self.stored_hashes))
        {
            if committed != stored {
                let detail =
                    format_args!("block {height} was committed as {committed}, stored as {stored}");
                context.report.add_violation(Guarantee::Durability, detail);
            }
        }
    }
}
