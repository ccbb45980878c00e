//! Watches the other validators' timestamps and votes, and turns what it sees into transactions.

use std::collections::BTreeMap;
use std::time::Duration;

use dalton_clock::Clock;
use dalton_consensus::{Identity, Replica};
use dalton_ledger::Ledger;
use dalton_types::{
    BlockRecord, ClockStatus, Evidence, MAX_FLUSH_LEAD_MS, MonotonicTime, Nonce, Operation,
    SignedBatchId, TRANSACTION_VERSION, Timestamp, Transaction, TransactionBody,
    ValidatorClockStatus, ValidatorIndex, Vote,
};

use crate::Validator;

/// A report that is any older when its block closes would mislead the anchor.
const EXPIRY_MS: u64 = 5000;
/// Longer than evidence takes to commit, so that one offence is rarely submitted twice.
const COMMIT_VOTES_INTERVAL: Duration = Duration::from_secs(2);

/// A `Rejoin` is repeated, because the ledger refuses it during the sender's backoff, and for 2 s after
/// another validator's.
const REJOIN_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Auditor {
    next_rejoin_at: MonotonicTime,
    /// The corrected time of the last report.
    reported_ms: Timestamp,
    /// Per validator, its lowest conflict. The ledger takes it once it has reached that height.
    conflicts: BTreeMap<ValidatorIndex, Box<[Vote; 2]>>,
    /// Per owner. The ledger takes a pair once a block could hold its slot.
    batch_conflicts: BTreeMap<ValidatorIndex, Box<[SignedBatchId; 2]>>,
    commit_votes: Option<Evidence>,
    next_commit_votes_at: MonotonicTime,
}

impl Auditor {
    pub fn handle_evidence(&mut self, evidence: Evidence) {
        match evidence {
            Evidence::ConflictingVotes(votes) => self.handle_conflict(votes),
            Evidence::ConflictingBatches(batches) => {
                self.batch_conflicts.insert(batches[0].id.owner, batches);
            }
            Evidence::CommitVotes(_) => self.commit_votes = Some(evidence),
        }
    }

    fn handle_conflict(&mut self, votes: Box<[Vote; 2]>) {
        let (validator, height) = (votes[0].signer.validator, votes[0].target.height);
        if self.conflicts.get(&validator).is_none_or(|kept| height < kept[0].target.height) {
            tracing::warn!(%validator, %height, "conflicting votes");
            self.conflicts.insert(validator, votes);
        }
    }

    /// `ledger` must have committed the block of `record`.
    pub fn handle_commit(&mut self, record: &BlockRecord, ledger: &Ledger, clock: &mut Clock) {
        clock.set_committed_state(ledger.get_clock_state(clock.get_index()));
        // Only the leader receives time votes, so the others first see them in a block.
        let now = clock.get_last_reading();
        for vote in record.time_votes.quorum.iter_readings() {
            clock.observe_timestamp(vote.validator, vote.timestamp_ms, now);
        }
        let evidence = Evidence::CommitVotes(record.proof.votes.clone());
        if now.monotonic >= self.next_commit_votes_at && ledger.shows_new_offence(&evidence) {
            self.next_commit_votes_at = now.monotonic + COMMIT_VOTES_INTERVAL;
            self.commit_votes = Some(evidence);
        }
    }

    /// Signs the report, the evidence and the `Rejoin` that are due.
    pub fn take_transactions(
        &mut self,
        replica: &Replica<Ledger>,
        clock: &mut Clock,
    ) -> Vec<Transaction> {
        let (identity, ledger) = (replica.get_identity(), replica.get_application());
        let now = clock.get_last_reading().monotonic;
        // An added validator that still has a log votes at once, but the ledger cannot know that.
        let needs_rejoin = replica.needs_new_epoch() || ledger.is_unstarted(identity.index);
        let rejoin = (needs_rejoin && now >= self.next_rejoin_at).then(|| {
            self.next_rejoin_at = now + REJOIN_INTERVAL;
            Operation::Rejoin { incarnation: identity.incarnation }
        });
        let now_ms = clock.read(clock.get_last_reading()).to_timestamp();
        let report = self.take_report(clock, ledger.get_time_ms(), now_ms);
        let reached =
            self.conflicts.extract_if(.., |_, votes| votes[0].target.height <= ledger.get_height());
        let last_slot_ms = ledger.get_time_ms().add_ms(MAX_FLUSH_LEAD_MS);
        let reached_batches = self
            .batch_conflicts
            .extract_if(.., |_, batches| batches[0].id.flush_ms <= last_slot_ms);
        let evidence = reached
            .map(|(_, votes)| Evidence::ConflictingVotes(votes))
            .chain(reached_batches.map(|(_, batches)| Evidence::ConflictingBatches(batches)))
            .chain(self.commit_votes.take())
            .filter(|evidence| ledger.shows_new_offence(evidence))
            .map(|evidence| Operation::SubmitEvidence { evidence });
        let operations = report.into_iter().chain(evidence).chain(rejoin);
        operations.map(|operation| sign_operation(identity, now_ms, operation)).collect()
    }

    /// Returns no report until a block has passed the previous one, because every validator would
    /// retain them all during a stall. A backward step of the clock also ends the wait.
    fn take_report(
        &mut self,
        clock: &mut Clock,
        committed_ms: Timestamp,
        now_ms: Timestamp,
    ) -> Option<Operation> {
        if committed_ms < self.reported_ms && self.reported_ms <= now_ms {
            return None;
        }
        let report = clock.take_report()?;
        self.reported_ms = now_ms;
        Some(Operation::ReportClock { report })
    }
}

pub(crate) fn sign_operation(
    identity: &Identity,
    now_ms: Timestamp,
    operation: Operation,
) -> Transaction {
    let body = TransactionBody {
        version: TRANSACTION_VERSION,
        chain_id: identity.context.chain_id,
        sender: identity.signer.get_public_key(),
        // The expiry makes the transaction unique, and a simulation stays deterministic.
        nonce: Nonce::ZERO,
        expiry_ms: now_ms.add_ms(EXPIRY_MS),
        operation,
    };
    Transaction::sign(identity.signer.as_ref(), body)
}

impl Validator {
    /// Returns this validator's measurement of every clock, and the committed penalties.
    pub fn get_clock_status(&self) -> ClockStatus {
        let (identity, clock, ledger) = (self.get_identity(), self.get_clock(), self.get_ledger());
        let now = clock.get_last_reading();
        let corrected = clock.read(now);
        let standings = identity.context.validators.iter_indexes().zip(ledger.list_standings());
        let standings =
            standings.filter(|(index, _)| identity.context.validators.get_entry(*index).is_some());
        let validators = standings.map(|(validator, standing)| ValidatorClockStatus {
            validator,
            clock: clock.get_peer_clock(validator),
            standing,
        });
        ClockStatus {
            observer: identity.index,
            cluster_time_ms: corrected.to_timestamp(),
            correction_ns: corrected.corrected.0.saturating_sub(now.source.0),
            is_cap_lifted: clock.is_cap_lifted(),
            is_current: self.get_status(now).is_current,
            anchor: ledger
                .find_anchor()
                .filter(|anchor| corrected.to_timestamp() < anchor.expiry_ms),
            validators: validators.collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use dalton_types::testing::TestChain;
    use dalton_types::{ClockReading, SourceTime};

    use super::*;

    #[test]
    fn report_waits_until_a_block_passes_the_previous_one_or_the_clock_steps_back() {
        let read_clocks = |time_ms: u64| {
            ClockReading::without_error_bound(
                MonotonicTime(time_ms * 1_000_000),
                SourceTime(time_ms as i64 * 1_000_000),
            )
        };
        let context = TestChain::new(&[1], 1).context;
        let mut clock = Clock::new(context, ValidatorIndex(0), None, read_clocks(0));
        let mut auditor = Auditor::default();
        let mut count_reports = |seconds: std::ops::Range<u64>, committed_ms, step_back_ms: u64| {
            let has_report = |&time_ms: &u64| {
                clock.update(read_clocks(time_ms));
                let now_ms = Timestamp(time_ms - step_back_ms);
                auditor.take_report(&mut clock, Timestamp(committed_ms), now_ms).is_some()
            };
            seconds.map(|second| second * 1000).filter(has_report).count()
        };
        assert_eq!(count_reports(1..100, 0, 0), 1);
        assert_eq!(count_reports(100..200, 1000, 0), 1);
        assert_eq!(count_reports(200..201, 1000, 150_000), 1);
    }
}
