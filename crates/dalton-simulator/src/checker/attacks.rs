//! The figures that show that the scenario's attacks took place.
//!
//! An attack that leaves a transaction on the chain counts only if the stored chain confirms it.

use dalton_types::TransactionResult;

use super::Context;
use super::transactions::TransactionChecker;
use crate::history::{Attack, ReferenceTime};

#[derive(Default)]
pub(super) struct AttackChecker {
    /// The attacks that name a transaction.
    unconfirmed: Vec<(ReferenceTime, Attack)>,
}

impl AttackChecker {
    pub(super) fn add_attack(&mut self, context: &mut Context, at: ReferenceTime, attack: Attack) {
        let figures = &mut context.report.attacks;
        match attack {
            Attack::FalseTimeVote => increment_count(&mut figures.false_time_vote_count),
            Attack::EquivocatingProbes => increment_count(&mut figures.two_faced_split_count),
            Attack::LedCutoff => increment_count(&mut figures.attacked_cutoff_count),
            Attack::WithheldCutoffVote => increment_count(&mut figures.withheld_cutoff_vote_count),
            Attack::CutoffEquivocation => increment_count(&mut figures.cutoff_equivocation_count),
            Attack::FalseCutoffReport => increment_count(&mut figures.false_cutoff_report_count),
            Attack::FalseMissing => increment_count(&mut figures.false_missing_count),
            Attack::ConflictingBatch => increment_count(&mut figures.conflicting_batch_count),
            Attack::Equivocation => increment_count(&mut figures.equivocation_count),
            Attack::StaleViewStart => increment_count(&mut figures.stale_view_start_count),
            Attack::WithheldProposal => increment_count(&mut figures.withheld_proposal_count),
            Attack::WithheldVote => increment_count(&mut figures.withheld_vote_count),
            Attack::DelayedProposal => increment_count(&mut figures.delayed_proposal_count),
            Attack::SelectiveBatch => increment_count(&mut figures.selective_batch_count),
            Attack::FloodBatch => increment_count(&mut figures.flood_batch_count),
            Attack::FloodChunk => increment_count(&mut figures.flood_chunk_count),
            Attack::FaultyRelay => increment_count(&mut figures.faulty_relay_count),
            Attack::UnknownBatchVote => increment_count(&mut figures.junk_vote_count),
            Attack::InvalidSignature => increment_count(&mut figures.invalid_signature_count),
            Attack::FalseHeight => increment_count(&mut figures.false_height_count),
            Attack::FalseAttestation => increment_count(&mut figures.false_attestation_count),
            Attack::CorruptAnswer => increment_count(&mut figures.corrupt_answer_count),
            Attack::DiscardedSubmission => increment_count(&mut figures.discarded_submission_count),
            Attack::FalseQueueDelay => increment_count(&mut figures.false_queue_delay_count),
            Attack::ReplacedVote => increment_count(&mut figures.replaced_vote_count),
            Attack::Rejoin => increment_count(&mut figures.rejoin_attempt_count),
            Attack::FutureVoteAttempt => increment_count(&mut figures.future_vote_attempt_count),
            Attack::FutureVote => increment_count(&mut figures.future_vote_count),
            Attack::Sealing => increment_count(&mut figures.sealing_attack_count),
            Attack::ForgedTransaction(_)
            | Attack::FalseReport(_)
            | Attack::FalseEvidence(_)
            | Attack::OmittedBid(_)
            | Attack::BackdatedBid { .. } => {
                self.unconfirmed.push((at, attack));
            }
        }
    }

    pub(super) fn finish(&self, context: &mut Context, transactions: &TransactionChecker) {
        let report = &mut context.report;
        for &(at, attack) in &self.unconfirmed {
            match attack {
                Attack::ForgedTransaction(key) => {
                    increment_count(&mut report.attacks.forged_transaction_count);
                    if transactions.find_result(key).is_some() {
                        report.failures.push(format!("forged transaction {key} has a position"));
                    }
                }
                Attack::FalseReport(key)
                    if transactions.find_result(key) == Some(TransactionResult::Applied) =>
                {
                    increment_count(&mut report.attacks.false_report_count);
                }
                Attack::FalseEvidence(key) if transactions.find_result(key).is_some() => {
                    increment_count(&mut report.attacks.false_evidence_count);
                }
                Attack::OmittedBid(key)
                    if transactions.find_result(key) == Some(TransactionResult::BidLate) =>
                {
                    increment_count(&mut report.attacks.omitted_bid_count);
                }
                Attack::BackdatedBid { key, cutoff_ms }
                    if at > ReferenceTime::from_timestamp(cutoff_ms) =>
                {
                    let (position, result) =
                        (transactions.find_position(key), transactions.find_result(key));
                    let is_counted = position.is_some_and(|it| it.is_bid_before(cutoff_ms));
                    *report.late_bids_counted.get_or_insert(0) += u64::from(is_counted);
                    if is_counted || result == Some(TransactionResult::BidLate) {
                        increment_count(&mut report.attacks.backdating_attempt_count);
                    }
                }
                _ => {}
            }
        }
    }
}

fn increment_count(count: &mut Option<u64>) {
    *count.get_or_insert(0) += 1;
}
