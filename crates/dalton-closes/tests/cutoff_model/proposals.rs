//! The proposals that a leader can assemble from what has been signed, judged by production code.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};

use dalton_closes::block_rule::{Derivation, can_follow_parent};
use dalton_types::testing::{GENESIS_TIME_MS, TestChain};
use dalton_types::*;

use crate::validators::{Coverage, Coverages, HONEST_COUNT, State, Vote, combine_coverages};
use crate::{Defect, Stakes};

const CLOSE_MS: Timestamp = GENESIS_TIME_MS.add_ms(100);
const CUTOFF_MS: Timestamp = CLOSE_MS.add_ms(CUTOFF_GUARD_MS);
const BYZANTINE: ValidatorIndex = ValidatorIndex(HONEST_COUNT as u16);
const BID: BatchId = BatchId {
    owner: ValidatorIndex(0),
    flush_ms: GENESIS_TIME_MS,
    size_bytes: 1,
    digest: Digest::ZERO,
};
const BACKDATED: BatchId = BatchId { owner: BYZANTINE, ..BID };

/// The search uses only statements that their honest signer has made, so it needs no signatures.
struct AcceptingScheme;

impl SignatureScheme for AcceptingScheme {
    fn verify_all(&self, _: &[SignatureCheck]) -> bool {
        true
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Block {
    pub counts_bid: bool,
    pub has_backdated_batch: bool,
    pub is_time_honest: bool,
    pub status: CloseStatus,
    pub confirms_owner: bool,
    /// Of the votes that give its time and batches.
    pub voter_count: usize,
}

/// The honest statements that one proposal draws on.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Statements {
    votes: [Vote; HONEST_COUNT],
    reports: [Option<Coverages>; HONEST_COUNT],
    missing: [bool; HONEST_COUNT],
}

/// The Byzantine validator's cutoff vote, if it takes part: its delay and its list.
type ByzantineVote<'a> = Option<(u64, &'a [BatchId])>;

pub struct Proposals {
    context: ChainContext,
    defect: Option<Defect>,
    valid_blocks: Mutex<HashMap<Statements, Vec<Block>>>,
}

fn create_vote(validator: ValidatorIndex, delay_ms: u64, batches: &[BatchId]) -> TimeVote {
    let (close_ms, timestamp_ms) = (CLOSE_MS, CLOSE_MS.add_ms(delay_ms));
    let reading =
        TimeReading { validator, previous_close_ms: GENESIS_TIME_MS, close_ms, timestamp_ms };
    TimeVote { reading, batches: batches.to_vec(), signature: Signature::ZERO }
}

fn create_honest_vote(index: usize, vote: Vote) -> TimeVote {
    let delay_ms = index as u64 + if vote == Vote::Late { 500 } else { 1 };
    let batches = if vote == Vote::ListsBid { &[BID][..] } else { &[] };
    create_vote(ValidatorIndex(index as u16), delay_ms, batches)
}

fn iter_honest<T>(values: [T; HONEST_COUNT]) -> impl Iterator<Item = (ValidatorIndex, T)> {
    (0..).map(ValidatorIndex).zip(values)
}

fn create_report(validator: ValidatorIndex, coverages: Coverages) -> CutoffReport {
    let mut citations = Citations::default();
    for (voter, coverage) in iter_honest(coverages).filter(|(_, it)| *it != Coverage::Absent) {
        citations.voters |= voter.into();
        if coverage == Coverage::WithoutList {
            citations.uncited_lists.push(UncitedLists { voter, owners: BID.owner.into() });
        }
    }
    CutoffReport { validator, citations, signature: Signature::ZERO }
}

fn create_statement(validator: ValidatorIndex) -> MissingStatement {
    MissingStatement { validator, held_indexes: Vec::new(), signature: Signature::ZERO }
}

/// Returns a certificate with only honest reports and missing statements.
fn create_certificate(
    statements: &Statements,
    shown: Coverages,
    byzantine_vote: ByzantineVote<'_>,
) -> CutoffCertificate {
    let (mut votes, mut omitted_lists) = (Vec::new(), Vec::new());
    for index in (0..HONEST_COUNT).filter(|&index| shown[index] != Coverage::Absent) {
        let mut vote = create_honest_vote(index, statements.votes[index]);
        let is_omitted = shown[index] == Coverage::WithoutList;
        let omitted = if is_omitted { std::mem::take(&mut vote.batches) } else { Vec::new() };
        omitted_lists.push(ListDigest::iter_lists(&omitted).map(|(digest, _)| digest).collect());
        votes.push(vote);
    }
    votes.extend(byzantine_vote.map(|(delay_ms, ids)| create_vote(BYZANTINE, delay_ms, ids)));
    omitted_lists.resize(votes.len(), Vec::new());
    let get_bid_statement = |vote: &TimeVote| {
        let has_own_bid =
            vote.reading.validator == BID.owner && statements.votes[0] == Vote::ListsBid;
        BidStatement::from_last_slot(if has_own_bid { BID.flush_ms } else { Timestamp(0) })
    };
    let bid_statements = votes.iter().map(get_bid_statement).collect();
    let votes = TimeVoteSet::pack(&votes);
    let is_listed = votes.dictionary.contains(&BID);
    let signers = iter_honest(statements.missing).filter(|&(_, is_signed)| is_signed && is_listed);
    let missing_statements: Vec<_> = signers.map(|(signer, _)| create_statement(signer)).collect();
    let reports = iter_honest(statements.reports);
    CutoffCertificate {
        close_ms: CLOSE_MS,
        reports: reports.filter_map(|(index, cited)| Some(create_report(index, cited?))).collect(),
        votes,
        omitted_lists,
        bid_statements,
        equivocations: Vec::new(),
        unfetched_batches: Vec::from_iter(missing_statements.first().map(|_| BID)),
        missing_statements,
    }
}

impl Proposals {
    pub fn new(stakes: Stakes, defect: Option<Defect>) -> Self {
        let chain = ChainContext::clone(&TestChain::new(&stakes, 1).context);
        let context = ChainContext { scheme: Arc::new(AcceptingScheme), ..chain };
        Self { context, defect, valid_blocks: Mutex::default() }
    }

    /// A Byzantine leader has every statement ever signed, in whichever view it was sent.
    pub fn list_valid_blocks(&self, state: &State) -> Vec<Block> {
        let votes = state.validators.map(|validator| validator.vote);
        let signed_missing = state.validators.map(|validator| validator.has_signed_missing);
        let has_missing_quorum = signed_missing.iter().filter(|&&is_signed| is_signed).count() >= 2;
        let mut selections = vec![[None; HONEST_COUNT]];
        for (index, validator) in state.validators.iter().enumerate() {
            let earlier = selections.clone();
            for &report in validator.reports.iter().filter(|report| report.is_some()) {
                selections.extend(earlier.iter().copied().map(|mut selection| {
                    selection[index] = report;
                    selection
                }));
            }
        }
        let (mut cache, mut blocks) = (self.valid_blocks.lock().unwrap(), Vec::new());
        for reports in selections {
            // It makes no difference who has signed, as long as they are a quorum.
            for is_missing in [false, has_missing_quorum] {
                let statements =
                    Statements { votes, reports, missing: [is_missing, is_missing, false] };
                blocks.extend(
                    &*cache.entry(statements).or_insert_with(|| self.search_blocks(&statements)),
                );
            }
        }
        blocks
    }

    /// The Byzantine validator at most votes, and the leader has what honest memories still hold.
    pub fn can_honest_leader_propose(&self, state: &State) -> bool {
        let reports = state.validators.map(|validator| {
            let [before_restart, after_restart] = validator.reports;
            after_restart.or(before_restart).filter(|_| validator.does_leader_hold_report)
        });
        let served = state.validators.map(|it| it.reports[usize::from(it.has_restarted)]);
        let shown = std::array::from_fn(|voter| {
            served.iter().flatten().map(|coverages| coverages[voter]).max().unwrap_or_default()
        });
        let is_missing = state.validators.iter().all(|validator| validator.has_signed_missing);
        let votes = state.validators.map(|validator| validator.vote);
        let statements = Statements { votes, reports, missing: [is_missing; HONEST_COUNT] };
        // A leader replaces a time vote whose batch it cannot fetch with the voter's next one.
        let get_vote = |index: usize| match state.validators[index].has_restarted {
            true => create_honest_vote(index, Vote::Late),
            false => create_honest_vote(index, votes[index]),
        };
        let quorum: Vec<_> = (0..HONEST_COUNT).map(get_vote).collect();
        let first_quorum =
            Vec::from_iter((0..HONEST_COUNT).map(|it| create_honest_vote(it, votes[it])));
        let is_held = state.validators.iter().any(|validator| validator.holds_bid);
        [None, Some((0, &[BID][..]))].into_iter().all(|vote| {
            let certificate = create_certificate(&statements, shown, vote);
            let [first_block, block] = [&first_quorum, &quorum]
                .map(|it| self.derive_block(&TimeVoteSet::pack(it), Some(certificate.clone())));
            let is_fetchable = |block: Block| is_held || !block.counts_bid;
            // Only at a missed close do the time votes give the batches, and need that replacement.
            first_block.is_some_and(|it| is_fetchable(it) || it.status == CloseStatus::Missed)
                && block.is_some_and(is_fetchable)
        })
    }

    fn search_blocks(&self, statements: &Statements) -> Vec<Block> {
        let mut quorums = Vec::new();
        for (excluded, delay_ms) in (0..=HONEST_COUNT).flat_map(|index| [(index, 0), (index, 900)])
        {
            let voters = (0..HONEST_COUNT)
                .filter(|&index| index != excluded && statements.votes[index] != Vote::Pending);
            let mut votes: Vec<_> =
                voters.map(|it| create_honest_vote(it, statements.votes[it])).collect();
            votes.push(create_vote(BYZANTINE, delay_ms, &[]));
            quorums.push(TimeVoteSet::pack(&votes));
        }
        let mut certificates = vec![None];
        let (silent, listing): (&[_], &[_]) = (&[BACKDATED], &[BID, BACKDATED]);
        for shown in combine_coverages(statements.votes.map(Vote::list_coverages)) {
            for vote in [
                None,
                Some((0, silent)),
                Some((24, silent)),
                Some((24, listing)),
                Some((25, listing)),
            ] {
                let mut certificate = create_certificate(statements, shown, vote);
                if !certificate.reports.is_empty() {
                    certificate.reports.push(create_report(BYZANTINE, Coverages::default()));
                }
                if !certificate.missing_statements.is_empty() {
                    certificate.missing_statements.push(create_statement(BYZANTINE));
                }
                if self.is_accepted(certificate.verify(&self.context)) {
                    certificates.push(Some(certificate));
                }
            }
        }
        let mut blocks = Vec::new();
        for certificate in certificates {
            for block in quorums.iter().filter_map(|it| self.derive_block(it, certificate.clone()))
            {
                if !blocks.contains(&block) {
                    blocks.push(block);
                }
            }
        }
        blocks
    }

    fn is_accepted(&self, result: Result<(), TimeVoteError>) -> bool {
        match result {
            Ok(()) => true,
            Err(TimeVoteError::IncompleteCutoffCertificate { .. }) => {
                self.defect == Some(Defect::CitationsAreIgnored)
            }
            Err(TimeVoteError::InvalidQuorum(_)) => {
                self.defect == Some(Defect::ReportsNeedNoQuorum)
            }
            Err(_) => false,
        }
    }

    fn derive_block(
        &self,
        quorum: &TimeVoteSet,
        certificate: Option<CutoffCertificate>,
    ) -> Option<Block> {
        let (context, has_defect) = (&self.context, |defect| self.defect == Some(defect));
        quorum.verify_quorum(context).ok()?;
        let votes = BlockVotes {
            rules_version: match has_defect(Defect::WitnessStakeDatesBlock) {
                true => RulesVersion::V3,
                false => RulesVersion::CURRENT,
            },
            cutoff_certificates: Vec::from_iter(certificate),
            ..quorum.clone().into()
        };
        let find_next_cutoff = |after_ms| (after_ms < CUTOFF_MS).then_some(CUTOFF_MS);
        let follows_parent = can_follow_parent(context, &votes, GENESIS_TIME_MS, find_next_cutoff)
            || has_defect(Defect::CertificateIsOptional);
        if !follows_parent || !self.is_accepted(votes.verify(context)) {
            return None;
        }
        let Derivation { mut time_ms, mut supported_batches, .. } =
            Derivation::from_block_votes(context, &votes);
        let close = votes.find_cutoff_close(context);
        let mut status = close.map(|close| close.status);
        let mut confirms_owner =
            close.is_some_and(|it| !it.unconfirmed_validators.contains(BID.owner));
        let has_owner_vote =
            votes.get_listing_votes(context).iter_readings().any(|it| it.validator == BID.owner);
        match self.defect {
            Some(Defect::EveryVoterIsConfirmed) => {
                confirms_owner |= close.is_some() && has_owner_vote
            }
            Some(Defect::AbsentVoterIsConfirmed) => {
                confirms_owner |= close.is_some() && !has_owner_vote
            }
            Some(Defect::StatusIsAlwaysComplete) => {
                status = status.and(Some(CloseStatus::Complete))
            }
            Some(Defect::OneListingSuffices) => {
                supported_batches = votes.get_listing_votes(context).dictionary.clone();
            }
            Some(Defect::TimeIgnoresMedian) => {
                time_ms = votes.cutoff_certificates[0].find_time_ms(context).unwrap_or(time_ms);
            }
            _ => {}
        }
        let iter_honest_times = || {
            votes
                .iter_all_readings()
                .filter(|it| it.validator != BYZANTINE)
                .map(|it| it.timestamp_ms)
        };
        Some(Block {
            counts_bid: supported_batches.contains(&BID) && time_ms < CUTOFF_MS,
            has_backdated_batch: supported_batches.contains(&BACKDATED),
            is_time_honest: (iter_honest_times().min()?..=iter_honest_times().max()?)
                .contains(&time_ms),
            confirms_owner,
            voter_count: votes.get_listing_votes(context).votes.len(),
            status: status.unwrap_or(CloseStatus::Missed),
        })
    }
}
