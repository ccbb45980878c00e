//! Signed evidence: time votes from the future, conflicting votes and conflicting batches.
//!
//! Signatures are verified last, and only for evidence that would impose a penalty. So a
//! verification either starts a penalty or bars its sender, which bounds the cost.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    ChainContext, Evidence, Height, MAX_FLUSH_LEAD_MS, Offence, Phase, QuorumCertificate,
    SignedBatchId, TimeVoteSet, Timestamp, TransactionResult, ValidatorIndex, Vote, VoteTarget,
};

use super::{BlockPosition, MAX_SKEW_MS, PENALTY_DURATION_MS, Penalties};

/// How many blocks the ledger remembers time votes that may be from the future.
pub const EVIDENCE_WINDOW_BLOCKS: u64 = 64;
/// How long a validator's evidence is refused after one with an invalid signature.
const INVALID_EVIDENCE_BACKOFF_MS: u64 = 10_000;
/// Shorter than a penalty, so that no pair of batches counts twice.
const BATCH_EVIDENCE_WINDOW_MS: u64 = PENALTY_DURATION_MS / 2;
/// A validator that was cut off is allowed its silence divided by this, 200 ppm, in extra skew.
const DRIFT_ALLOWANCE_DIVISOR: u64 = 5000;

/// The time votes of one block that are dated well after the block.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct FutureVotes {
    height: Height,
    timestamps: Arc<[(ValidatorIndex, Timestamp)]>,
}

/// How long a validator has gone without reporting, and so perhaps without correction.
///
/// A validator votes as soon as it reconnects, one round trip before it can step its clock. Those
/// votes carry all the drift of its absence, and must neither convict it nor anyone else. Only
/// rules version 1 uses it, because the skew limit of version 2 covers that drift.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct Silence {
    start_ms: Timestamp,
    /// The allowance of an earlier silence, which applies below `earlier_end`.
    earlier_allowance_ms: u64,
    earlier_end: Height,
}

impl Silence {
    pub fn starting_at(start_ms: Timestamp) -> Self {
        Self { start_ms, earlier_allowance_ms: 0, earlier_end: Height(0) }
    }

    pub fn record_report(&mut self, block: BlockPosition) {
        let allowance_ms = self.get_current_allowance_ms(block);
        if allowance_ms >= self.get_allowance_ms(block) {
            self.earlier_allowance_ms = allowance_ms;
            self.earlier_end = block.height.add_blocks(2 * EVIDENCE_WINDOW_BLOCKS);
        }
        self.start_ms = block.time_ms;
    }

    fn get_current_allowance_ms(&self, block: BlockPosition) -> u64 {
        block.time_ms.get_ms_since(self.start_ms) / DRIFT_ALLOWANCE_DIVISOR
    }

    fn get_allowance_ms(&self, block: BlockPosition) -> u64 {
        let earlier_ms =
            if block.height < self.earlier_end { self.earlier_allowance_ms } else { 0 };
        earlier_ms.max(self.get_current_allowance_ms(block))
    }
}

impl Penalties {
    pub(super) fn record_future_votes(&mut self, time_votes: &TimeVoteSet, block: BlockPosition) {
        self.future_votes
            .retain(|votes| block.height < votes.height.add_blocks(EVIDENCE_WINDOW_BLOCKS));
        if block.time_ms < self.suspension_end_ms {
            self.future_votes.clear();
            return;
        }
        let limit_ms = block.time_ms.add_ms(MAX_SKEW_MS.into());
        let timestamps: Arc<[_]> = time_votes
            .iter_readings()
            .filter(|vote| vote.timestamp_ms > limit_ms)
            .filter(|vote| !self.is_penalized(vote.validator, block.time_ms))
            .map(|vote| (vote.validator, vote.timestamp_ms))
            .collect();
        if !timestamps.is_empty() {
            self.future_votes.push_back(FutureVotes { height: block.height, timestamps });
        }
    }

    /// `sender` must be in the set.
    pub fn execute_evidence(
        &mut self,
        context: &ChainContext,
        sender: ValidatorIndex,
        evidence: &Evidence,
        block: BlockPosition,
    ) -> TransactionResult {
        if block.time_ms < self.records[sender.to_usize()].next_evidence_ms {
            return TransactionResult::LimitExceeded;
        }
        let offences = self.list_offences(context, evidence, block);
        if offences.is_empty() {
            return TransactionResult::NoNewOffence;
        }
        let is_authentic = match evidence {
            Evidence::CommitVotes(votes) => votes.verify(context).is_ok(),
            Evidence::ConflictingVotes(votes) => {
                votes.iter().all(|vote| vote.is_authentic(context))
            }
            Evidence::ConflictingBatches(batches) => {
                batches.iter().all(|batch| batch.is_authentic(context))
            }
        };
        if !is_authentic {
            self.edit_record(sender).next_evidence_ms =
                block.time_ms.add_ms(INVALID_EVIDENCE_BACKOFF_MS);
            return TransactionResult::InvalidEvidence;
        }
        for (validator, offence) in offences {
            self.impose_penalty(validator, offence, block);
        }
        TransactionResult::Applied
    }

    /// Returns the unpunished offences that `evidence` shows, if its signatures are valid.
    pub fn list_offences(
        &self,
        context: &ChainContext,
        evidence: &Evidence,
        block: BlockPosition,
    ) -> Vec<(ValidatorIndex, Offence)> {
        match evidence {
            Evidence::CommitVotes(votes) => self.list_future_votes(context, votes, block),
            Evidence::ConflictingVotes(votes) if self.is_new_conflict(context, votes, block) => {
                vec![(
                    votes[0].signer.validator,
                    Offence::ConflictingVotes { votes: votes.clone() },
                )]
            }
            Evidence::ConflictingBatches(batches) if self.is_new_batch_conflict(batches, block) => {
                vec![(
                    batches[0].id.owner,
                    Offence::ConflictingBatches { batches: batches.clone() },
                )]
            }
            Evidence::ConflictingVotes(_) | Evidence::ConflictingBatches(_) => Vec::new(),
        }
    }

    /// A quorum of commit votes is always for this chain's block at its height, so honest signers
    /// read their clocks after every time vote up to that height was signed. The dates must come
    /// from a majority of the *total* stake: the Byzantine validators and one slow honest clock are
    /// a majority of a bare quorum.
    fn list_future_votes(
        &self,
        context: &ChainContext,
        commit_votes: &Arc<QuorumCertificate>,
        block: BlockPosition,
    ) -> Vec<(ValidatorIndex, Offence)> {
        let (validators, target) = (&context.validators, commit_votes.target);
        let is_well_formed = commit_votes.phase == Phase::Commit
            && target.epoch == context.epoch
            && commit_votes.signers.len() <= validators.get_count();
        if self.future_votes.is_empty() || !is_well_formed {
            return Vec::new();
        }
        let get_allowance_ms = |validator: ValidatorIndex| {
            let record =
                self.records.get(validator.to_usize()).filter(|_| self.drift_starts.is_none());
            record.map_or(0, |record| record.silence.get_allowance_ms(block))
        };
        let dates = commit_votes.signers.iter().map(|signer| {
            (signer.validator, signer.timestamp_ms.add_ms(get_allowance_ms(signer.validator)))
        });
        let Some(date_ms) =
            validators.find_weighted_quantile(dates, validators.get_majority_stake())
        else {
            return Vec::new();
        };
        let mut offences = Vec::new();
        for FutureVotes { height, timestamps } in &self.future_votes {
            for &(validator, timestamp_ms) in timestamps.iter() {
                let limit_ms = self.get_skew_limit_ms(block.time_ms) + get_allowance_ms(validator);
                if *height <= target.height
                    && timestamp_ms.get_ms_since(date_ms) > limit_ms
                    && self.is_punishable(validator, *height, block)
                {
                    let (height, commit_votes) = (*height, Arc::clone(commit_votes));
                    offences.push((
                        validator,
                        Offence::FutureTimeVote { height, timestamp_ms, commit_votes },
                    ));
                }
            }
        }
        offences
    }

    fn is_new_conflict(
        &self,
        context: &ChainContext,
        votes: &[Vote; 2],
        block: BlockPosition,
    ) -> bool {
        let [first, second] = votes;
        let VoteTarget { epoch, height, header_hash, .. } = first.target;
        first.signer.validator == second.signer.validator
            && first.phase == second.phase
            && first.target == VoteTarget { header_hash, ..second.target }
            && header_hash != second.target.header_hash
            // Earlier epochs count, or a Byzantine validator would escape with a `Rejoin`.
            && epoch <= context.epoch
            && height <= block.height
            && self.is_punishable(first.signer.validator, height, block)
    }

    fn is_new_batch_conflict(&self, batches: &[SignedBatchId; 2], block: BlockPosition) -> bool {
        let [first, second] = batches.map(|batch| batch.id);
        let window = block.time_ms.subtract_ms(BATCH_EVIDENCE_WINDOW_MS)
            ..=block.time_ms.add_ms(MAX_FLUSH_LEAD_MS);
        first.conflicts_with(&second)
            && window.contains(&first.flush_ms)
            && !self.is_batch_equivocator(first.owner, block.time_ms)
    }

    /// A penalty covers every offence up to its own height, so that no evidence counts twice.
    fn is_punishable(
        &self,
        validator: ValidatorIndex,
        height: Height,
        block: BlockPosition,
    ) -> bool {
        self.get_last_penalty(validator)
            .is_none_or(|penalty| penalty.height < height && penalty.end_ms <= block.time_ms)
    }
}
