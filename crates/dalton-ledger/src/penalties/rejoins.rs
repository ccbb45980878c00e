//! The rate limit on `Rejoin`. Each one costs a view change, so Byzantine validators must not
//! repeat it at will.

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{ChainRecovery, MAX_FLUSH_LEAD_MS, Timestamp, ValidatorIndex, ValidatorSet};

use super::Penalties;

/// Each epoch end drains the pipeline, so several in one backlog would add up to a late recovery.
const MIN_REJOIN_SPACING_MS: u64 = 2000;
const MIN_BACKOFF_MS: u64 = 10_000;
const MAX_BACKOFF_MS: u64 = 3_600_000;
/// After this long without a `Rejoin`, the backoff starts from the minimum again.
const BACKOFF_RESET_MS: u64 = 86_400_000;

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct RejoinLimit {
    last_rejoin_ms: Timestamp,
    backoff_ms: u64,
}

impl Penalties {
    pub fn is_unstarted(&self, validator: ValidatorIndex) -> bool {
        self.records.get(validator.to_usize()).is_some_and(|record| record.is_unstarted)
    }

    /// Returns whether the `Rejoin` of `validator` must wait, because an earlier block has just
    /// applied one. The sender repeats it, and shares the next epoch end with all that waited.
    pub fn defer_rejoin(&mut self, validator: ValidatorIndex, time_ms: Timestamp) -> bool {
        let is_deferred = self.records.iter().any(|record| {
            let elapsed_ms = time_ms.get_ms_since(record.rejoin_limit.last_rejoin_ms);
            (1..MIN_REJOIN_SPACING_MS).contains(&elapsed_ms)
        });
        // It votes from the next epoch whoever starts that, and then sends no further `Rejoin`.
        if is_deferred && self.is_unstarted(validator) {
            self.edit_record(validator).is_unstarted = false;
        }
        is_deferred
    }

    /// A recovery records each lost disk as a rejoin, which must not be refused: the disk's shares
    /// would count as available.
    pub(super) fn end_rejoin_backoffs(&mut self, recovery: &ChainRecovery) {
        for reporter in recovery.reporters.iter().filter(|reporter| !reporter.has_log) {
            if reporter.validator.to_usize() < self.records.len() {
                self.edit_record(reporter.validator).rejoin_limit.backoff_ms = 0;
            }
        }
    }

    /// Returns whether `validator`, which must be in the set, may rejoin, and records it if so.
    pub fn admit_rejoin(&mut self, validator: ValidatorIndex, time_ms: Timestamp) -> bool {
        let limit = self.records[validator.to_usize()].rejoin_limit;
        let elapsed_ms = time_ms.get_ms_since(limit.last_rejoin_ms);
        if elapsed_ms < limit.backoff_ms {
            return false;
        }
        let doubled_ms =
            if elapsed_ms < BACKOFF_RESET_MS { limit.backoff_ms.saturating_mul(2) } else { 0 };
        let backoff_ms = doubled_ms.clamp(MIN_BACKOFF_MS, MAX_BACKOFF_MS);
        let record = self.edit_record(validator);
        record.rejoin_limit = RejoinLimit { last_rejoin_ms: time_ms, backoff_ms };
        record.is_unstarted = false;
        true
    }

    /// Returns whether `validator` was added or has rejoined in a block after `time_ms`.
    pub fn has_joined_after(&self, validator: ValidatorIndex, time_ms: Timestamp) -> bool {
        let record = &self.records[validator.to_usize()];
        let added_ms = record.min_flush_ms.subtract_ms(MAX_FLUSH_LEAD_MS);
        added_ms.max(record.rejoin_limit.last_rejoin_ms) > time_ms
    }

    /// Returns whether `next` has a quorum without the validators that have yet to send their
    /// first `Rejoin`. Otherwise nothing could commit that `Rejoin`.
    pub fn has_started_quorum(&self, next: &ValidatorSet) -> bool {
        let records = next.iter_indexes().zip(&self.records);
        let started = records.filter(|(_, record)| !record.is_unstarted).map(|(index, _)| index);
        next.sum_stake(started) >= next.get_quorum_stake()
    }
}
