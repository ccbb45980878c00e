//! Derives the recovery that follows from a set of evidence.

use std::collections::BTreeMap;
use std::sync::Arc;

use dalton_bft::recovery::SurvivingBlocks;
use dalton_sealing::list_revealed_shares;
use dalton_types::{
    Application, AuctionId, AuctionPhase, BlockHeader, BlockRecord, CertifiedHeader, ChainContext,
    ChainRecovery, Phase, RulesVersion, SealingKey, SealingState, SharedKey, ValidatorIndex,
    VoidReason, VoteTarget,
};

use crate::execution::{PreparedBlock, get_block_id, get_parent_id};
use crate::files::Report;
use crate::local::LocalValidator;
use crate::{RecoveryError, RecoveryEvidence, Result};

#[derive(Clone, Debug)]
pub struct RecoveryPlan {
    /// Of the prepared blocks, and then of the recovery block.
    pub headers: Vec<BlockHeader>,
    pub recovery: ChainRecovery,
    /// That of the recovery block.
    pub context: Arc<ChainContext>,
    pub voided_auctions: Vec<AuctionId>,
}

impl RecoveryPlan {
    fn new(mut headers: Vec<BlockHeader>, recovery: ChainRecovery, last: &PreparedBlock) -> Self {
        let auctions =
            last.block.record.get_events().iter().filter_map(|event| event.get_auction());
        let voided = auctions.filter(|auction| {
            matches!(auction.phase, AuctionPhase::Voided { reason: VoidReason::SharesLost, .. })
        });
        let voided_auctions = voided.map(|auction| auction.summary.id).collect();
        headers.push(last.get_header().clone());
        Self { headers, recovery, context: Arc::clone(&last.context), voided_auctions }
    }

    pub fn get_recovery_header(&self) -> &BlockHeader {
        self.headers.last().expect("a plan ends with its recovery block")
    }
}

type Reports<'a> = BTreeMap<ValidatorIndex, &'a Report>;

impl LocalValidator {
    /// The caller must have replayed `evidence`.
    /// The votes of `own_report` count, but it does not become one of the recovery's reporters.
    pub fn plan_recovery(
        &self,
        evidence: &RecoveryEvidence,
        own_report: Option<&Report>,
        rules_version: RulesVersion,
    ) -> Result<RecoveryPlan> {
        let blocks = self.execute_proposals(evidence)?;
        let all_reports = evidence.reports.iter().map(|(report, _)| report).chain(own_report);
        let mut surviving = SurvivingBlocks {
            root: get_block_id(self.get_last_header()),
            parents: blocks.iter().map(|(&id, it)| (id, get_parent_id(it.get_header()))).collect(),
            committed: Vec::from_iter(
                self.recovered.recent_blocks.last().map(|it| it.proof.votes.target),
            ),
            certified: Vec::new(),
            prepared: Vec::new(),
        };
        let last_blocks = all_reports.clone().filter_map(|report| report.last_block.as_ref());
        // A checkpoint or a stored proof can be all that remains of a configuration's last block.
        let configurations = self.membership.configurations.get_chain();
        let last_change = configurations.get_proofs().last().map(|proof| &proof.block);
        for block in last_blocks.chain(&evidence.certificates).chain(last_change) {
            surviving.committed.extend(self.check_certificate(block)?);
        }
        let (context, latest) =
            (self.ledger.get_context(), self.membership.configurations.get_latest());
        for report in all_reports {
            surviving.prepared.extend(report.last_prepared.filter(|it| it.epoch >= context.epoch));
            if let Some(certificate) = &report.highest_certificate
                && certificate.target.epoch >= context.epoch
            {
                let is_signed = [context, &latest].iter().any(|it| certificate.verify(it).is_ok());
                if certificate.phase != Phase::Prepare || !is_signed {
                    let (validator, cause) =
                        (report.reporter.validator, "has an invalid prepare certificate");
                    return Err(RecoveryError::InvalidReport { validator, cause });
                }
                surviving.certified.push(certificate.target);
            }
        }
        let stored = self.ledger.get_height();
        let chain = (surviving.select_chain())
            .map_err(|height| RecoveryError::MissingCertifiedBlock { height, stored })?;
        for id @ &(height, hash) in &evidence.required_blocks {
            if height > stored && !chain.blocks.contains(id) {
                return Err(RecoveryError::MissingCertifiedBlock { height, stored });
            } else if self.find_header(height)?.is_some_and(|header| header.get_hash() != hash) {
                return Err(RecoveryError::ConflictingCertificate(height));
            }
        }

        let reports = verify_reports(context, &self.recovered.recent_blocks, evidence)?;
        let tip = chain.blocks.last().map(|id| &blocks[id]);
        let parent = tip.map_or(self.get_last_header(), |tip| tip.get_header());
        let sealing =
            tip.map_or(self.ledger.get_sealing_state(), |tip| tip.overlay.get_sealing_state());
        let recovery = ChainRecovery {
            time_ms: parent.time_ms.add_ms(1),
            reporters: reports.values().map(|report| report.reporter).collect(),
            discarded_height: chain.discarded_height,
            lost_sealing_keys: list_lost_keys(sealing, &reports, rules_version),
        };
        let last =
            (self.execute_recovery(&blocks, get_block_id(parent), recovery.clone(), rules_version))
                .expect("a recovery block can follow any block");
        let validators = &last.context.validators;
        let (reported, required) =
            (validators.sum_stake(reports.into_keys()), validators.get_quorum_stake());
        if reported < required {
            return Err(RecoveryError::TooFewReports { reported, required });
        }
        let prepared_headers = chain.blocks.iter().map(|id| blocks[id].get_header().clone());
        Ok(RecoveryPlan::new(prepared_headers.collect(), recovery, &last))
    }

    /// Executes `recovery`, whose block is `header`. The plan omits the prepared blocks.
    /// The caller must have replayed `evidence`.
    pub fn plan_locked_recovery(
        &self,
        evidence: &RecoveryEvidence,
        header: &BlockHeader,
        recovery: ChainRecovery,
        rules_version: RulesVersion,
    ) -> Result<RecoveryPlan> {
        let (blocks, stored) = (self.execute_proposals(evidence)?, self.ledger.get_height());
        let last = (self.execute_recovery(
            &blocks,
            get_parent_id(header),
            recovery.clone(),
            rules_version,
        ))
        .ok_or(RecoveryError::UnreachableBlock { height: header.height, stored })?;
        Ok(RecoveryPlan::new(Vec::new(), recovery, &last))
    }

    /// Verifies `block`, and compares its headers with those that the ledger has passed. Returns the
    /// target of its votes, unless an earlier recovery may have discarded that descendant.
    fn check_certificate(&self, block: &CertifiedHeader) -> Result<Option<VoteTarget>> {
        let (chain, height) = (self.membership.configurations.get_chain(), block.header.height);
        let number = (chain.find_header_context(&block.header))
            .and_then(|context| block.verify(context).map(|()| context.configuration_number))
            .map_err(|cause| RecoveryError::InvalidCertificate { height, cause })?;
        let recovery = chain.get_proofs().get(number as usize).filter(|end| end.is_recovery());
        let is_kept = |header: &&BlockHeader| {
            recovery.is_none_or(|end| {
                end.covers_header(header) && !end.may_discard_height(header.height)
            })
        };
        let descendants = Vec::from_iter(block.proof.descendants.iter().take_while(is_kept));
        let is_target_kept = descendants.len() == block.proof.descendants.len();
        for header in [&block.header].into_iter().chain(descendants) {
            if self.find_header(header.height)?.is_some_and(|stored| stored != *header) {
                return Err(RecoveryError::ConflictingCertificate(header.height));
            }
        }
        Ok(is_target_kept.then_some(block.proof.votes.target))
    }
}

fn verify_reports<'a>(
    context: &ChainContext,
    recent_blocks: &[BlockRecord],
    evidence: &'a RecoveryEvidence,
) -> Result<Reports<'a>> {
    let mut reports = Reports::new();
    for (report, signature) in &evidence.reports {
        let (validator, current) = (report.reporter.validator, context.epoch);
        if !context.verify_message(validator, report, *signature) {
            let cause = "is not signed by its key on this chain";
            return Err(RecoveryError::InvalidReport { validator, cause });
        }
        // The validator may have voted again since.
        if report.epoch < current {
            let has_report = |record: &&BlockRecord| {
                record
                    .time_votes
                    .recovery
                    .as_ref()
                    .is_some_and(|it| it.reporters.contains(&report.reporter))
            };
            return Err(match recent_blocks.iter().find(has_report) {
                Some(record) => {
                    RecoveryError::UsedReport { validator, height: record.header.height }
                }
                None => RecoveryError::OutdatedReport { validator, found: report.epoch, current },
            });
        }
        if reports.insert(validator, report).is_some() {
            return Err(RecoveryError::DuplicateReport(validator));
        }
    }
    Ok(reports)
}

/// Returns the keys of which the reporters have lost so many shares that the rest open nothing. A
/// share is lost if it is neither on its holder's disk nor revealed on the ledger. Before rules
/// version 5, it is lost if its holder has neither the share nor a log.
fn list_lost_keys(
    sealing: &SealingState,
    reports: &Reports<'_>,
    rules_version: RulesVersion,
) -> Vec<SealingKey> {
    let is_lost = |shared: &&SharedKey| {
        let round = &shared.round;
        let shares = round.players.iter().zip(list_revealed_shares(shared));
        let lost = shares.filter(|((holder, _), is_revealed)| {
            reports.get(holder).is_some_and(|report| {
                let is_recoverable = match rules_version >= RulesVersion::V5 {
                    true => *is_revealed,
                    false => report.reporter.has_log,
                };
                !is_recoverable && !report.share_rounds.contains(&round.number)
            })
        });
        3 * lost.count() >= round.players.len()
    };
    sealing.keys.iter().filter(is_lost).map(|shared| shared.key).collect()
}
