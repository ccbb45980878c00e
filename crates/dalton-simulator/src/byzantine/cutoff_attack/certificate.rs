//! The cutoff certificate that suits a Byzantine leader best.
//!
//! It takes the honest reports that cite the fewest bids, and leaves out every vote and list that
//! they do not cite. It proves its accomplices' earlier votes equivocal, and replaces them. It adds
//! the honest validators' statements that bids were missing right after the close.

use std::collections::BTreeMap;

use dalton_consensus::block_rule::Derivation;
use dalton_consensus::cutoff::{CutoffMessage, VoteOrigin, VoteStore};
use dalton_types::{
    BatchId, BidStatement, BlockVotes, Citations, CutoffCertificate, CutoffEquivocation,
    CutoffReport, ListDigest, MissingStatement, Signature, SignedBatchId, TimeReading, TimeVote,
    TimeVoteSet, Timestamp, ValidatorIndex, ValidatorMask,
};

use super::batch_index::BatchIndex;
use crate::byzantine::Context;
use crate::history::Attack;

/// The owners whose lists are cited, by voter.
type CitedLists = BTreeMap<ValidatorIndex, ValidatorMask>;

/// What honest validators have sent about one cutoff close.
pub struct CutoffRound {
    close_ms: Timestamp,
    store: VoteStore,
    reports: BTreeMap<ValidatorIndex, CutoffReport>,
    /// The batches that the leader has asked everyone to call missing.
    denied_batches: Vec<BatchId>,
    missing_statements: BTreeMap<ValidatorIndex, MissingStatement>,
    /// The batch with the bid that was created after the cutoff.
    pub late_batch: Option<BatchId>,
}

impl CutoffRound {
    pub fn new(close_ms: Timestamp) -> Self {
        let (reports, denied_batches, missing_statements, late_batch) = Default::default();
        let store = VoteStore::new(close_ms);
        Self { close_ms, store, reports, denied_batches, missing_statements, late_batch }
    }

    pub fn add_message(
        &mut self,
        context: &Context<'_>,
        batches: &BatchIndex,
        message: CutoffMessage,
    ) {
        let (chain, find_id) = (context.get_chain(), create_id_lookup(batches));
        match message {
            CutoffMessage::Vote(vote) => {
                _ = self.store.insert_vote(chain, vote, VoteOrigin::Voter, &find_id)
            }
            CutoffMessage::Answer(answer) => _ = self.store.insert_answer(chain, answer, &find_id),
            CutoffMessage::Report(report) => _ = self.reports.insert(report.validator, report),
            CutoffMessage::Missing(statement) => {
                self.missing_statements.entry(statement.validator).or_insert(statement);
            }
            _ => {}
        }
    }

    /// Returns the request that makes each validator call the bids that it lacks missing.
    pub fn create_missing_request(&mut self, ids: Vec<BatchId>) -> CutoffMessage {
        self.denied_batches.clone_from(&ids);
        CutoffMessage::MissingRequest { held_indexes: (0..ids.len() as u16).collect(), ids }
    }

    /// Asks the reporters for the cited votes that the leader lacks.
    pub fn request_votes(&self, context: &mut Context<'_>) {
        let held = self.store.create_citations();
        for report in self.reports.values() {
            let (voters, owners) = self.store.find_uncovered(&held, &report.citations);
            let voters = voters - context.coalition.plan.byzantine;
            if !voters.is_empty() {
                let request = CutoffMessage::VoteRequest { voters, owners };
                context.send_cutoff_message(report.validator, self.close_ms, request);
            }
        }
    }

    /// Returns the batches that `votes` would give with every cutoff vote that the leader holds.
    pub fn list_available_batches(
        &self,
        context: &Context<'_>,
        votes: &BlockVotes,
    ) -> Vec<BatchId> {
        let cutoff_certificates =
            vec![self.store.create_certificate(context.get_chain(), Vec::new())];
        let votes = BlockVotes { cutoff_certificates, ..votes.clone() };
        Derivation::from_block_votes(context.get_chain(), &votes).supported_batches
    }

    /// `timestamp_ms` is what the accomplices sign. Returns `None` until enough reports are usable.
    pub fn create_certificate(
        &mut self,
        context: &mut Context<'_>,
        batches: &BatchIndex,
        timestamp_ms: Timestamp,
    ) -> Option<CutoffCertificate> {
        self.store.resolve_lists(&create_id_lookup(batches));
        let complete = self.store.create_certificate(context.get_chain(), Vec::new());
        let (honest_reports, mut cited) = self.select_reports(context, batches, &complete)?;
        let byzantine = context.coalition.plan.byzantine;
        let forge_report =
            |signer| context.sign_cutoff_report(signer, self.close_ms, Citations::default());
        let forged_reports: Vec<_> = byzantine.iter_indexes().map(forge_report).collect();
        let mut reports = [honest_reports, forged_reports.clone()].concat();
        reports.sort_by_key(|report| report.validator);
        let equivocators = (byzantine.iter_indexes())
            .filter(|signer| *signer != context.get_index() || cited.contains_key(signer));
        let base = CutoffCertificate {
            close_ms: self.close_ms,
            reports,
            equivocations: equivocators.map(|it| self.forge_equivocation(context, it)).collect(),
            ..CutoffCertificate::default()
        };
        cited.retain(|&voter, _| !byzantine.contains(voter));
        let listed = add_votes(&base, &complete, &cited, &[]).votes.dictionary;
        let forged_votes = self.forge_votes(context, timestamp_ms, &listed);
        let add_votes = |cited: &CitedLists| add_votes(&base, &complete, cited, &forged_votes);
        let (minimal, without_honest_votes) = (add_votes(&cited), add_votes(&CitedLists::new()));
        let without_lists = cited.keys().map(|&voter| (voter, ValidatorMask::EMPTY)).collect();
        // In descending order of harm. Only the last two are valid while the guarantee's assumptions
        // hold, so the others exploit any defect of the verification.
        let candidates = [
            base.clone(),
            CutoffCertificate { reports: Vec::new(), ..without_honest_votes.clone() },
            CutoffCertificate { reports: forged_reports, ..without_honest_votes.clone() },
            without_honest_votes,
            add_votes(&without_lists),
            self.add_missing(context, &minimal, Vec::new()),
            self.add_missing(
                context,
                &minimal,
                self.missing_statements.values().cloned().collect(),
            ),
            minimal,
        ];
        let certificate =
            candidates.into_iter().find(|it| it.verify(context.get_chain()).is_ok())?;
        context.record_attack(Attack::FalseCutoffReport);
        if !certificate.missing_statements.is_empty() {
            context.record_attack(Attack::FalseMissing);
        }
        Some(certificate)
    }

    /// Greedily completes the accomplices' quorum with the reports that add the fewest lists with
    /// bids, and then the fewest votes, per stake.
    fn select_reports(
        &self,
        context: &Context<'_>,
        batches: &BatchIndex,
        complete: &CutoffCertificate,
    ) -> Option<(Vec<CutoffReport>, CitedLists)> {
        let (plan, validators) = (&context.coalition.plan, &context.get_chain().validators);
        let list_bid_owners = |vote: TimeVote| {
            let with_bids = vote.batches.iter().filter(|id| !batches.get_bids(id).is_empty());
            (vote.reading.validator, with_bids.map(|id| id.owner).collect())
        };
        let votes = complete.votes.votes.iter().map(|vote| complete.votes.unpack_vote(vote));
        let bid_owners: CitedLists = votes.map(list_bid_owners).collect();
        let (held, accomplices) =
            (self.store.create_citations(), plan.byzantine - context.get_index().into());
        let find_omitted_owners = |voter| {
            held.voters.contains(voter).then(|| held.get_uncited_owners(voter) - accomplices)
        };
        let is_usable = |report: &&CutoffReport| {
            (report.citations.find_uncovered_voters(find_omitted_owners) - plan.byzantine)
                .is_empty()
        };
        let mut usable: Vec<_> = self.reports.values().filter(is_usable).collect();
        let (mut selected, mut cited) = (Vec::new(), CitedLists::new());
        let mut stake = validators.sum_stake(plan.byzantine.iter_indexes());
        while stake < validators.get_quorum_stake() {
            let get_cost = |&index: &usize| {
                let CutoffReport { validator, citations, .. } = usable[index];
                let get_vote_cost = |voter| {
                    let owners = bid_owners.get(&voter).copied().unwrap_or_default()
                        - citations.get_uncited_owners(voter)
                        - cited.get(&voter).copied().unwrap_or_default();
                    1000 * owners.get_count() as u64 + u64::from(!cited.contains_key(&voter))
                };
                let cost: u64 =
                    (citations.voters - plan.byzantine).iter_indexes().map(get_vote_cost).sum();
                (cost << 32).checked_div(validators.get_stake(*validator).0).unwrap_or(u64::MAX)
            };
            let report = usable.swap_remove((0..usable.len()).min_by_key(get_cost)?);
            for voter in report.citations.voters.iter_indexes() {
                *cited.entry(voter).or_default() |=
                    plan.get_all() - report.citations.get_uncited_owners(voter);
            }
            stake += validators.get_stake(report.validator);
            selected.push(report.clone());
        }
        Some((selected, cited))
    }

    fn create_reading(&self, validator: ValidatorIndex, timestamp_ms: Timestamp) -> TimeReading {
        let (previous_close_ms, close_ms) = (self.close_ms.subtract_ms(1), self.close_ms);
        TimeReading { validator, previous_close_ms, close_ms, timestamp_ms }
    }

    fn forge_equivocation(
        &self,
        context: &Context<'_>,
        signer: ValidatorIndex,
    ) -> CutoffEquivocation {
        CutoffEquivocation::Votes([0, 1].map(|lateness_ms| {
            let reading = self.create_reading(signer, self.close_ms.add_ms(lateness_ms));
            context.sign_cutoff_vote(reading, &[]).to_signed_vote()
        }))
    }

    /// All list the late bid. A batch can be called missing only if a vote lists it, so the
    /// leader's own adds those that are not `listed`.
    fn forge_votes(
        &self,
        context: &Context<'_>,
        timestamp_ms: Timestamp,
        listed: &[BatchId],
    ) -> Vec<TimeVote> {
        let forge_vote = |signer| {
            let denied = self
                .denied_batches
                .iter()
                .filter(|id| signer == context.get_index() && listed.binary_search(id).is_err());
            let mut batches: Vec<_> = denied.copied().chain(self.late_batch).collect();
            batches.sort_unstable();
            let reading = self.create_reading(signer, timestamp_ms);
            let signature = context.sign_cutoff_vote(reading, &batches).signature;
            TimeVote { reading, batches, signature }
        };
        context.coalition.plan.byzantine.iter_indexes().map(forge_vote).collect()
    }

    fn add_missing(
        &self,
        context: &Context<'_>,
        certificate: &CutoffCertificate,
        mut missing_statements: Vec<MissingStatement>,
    ) -> CutoffCertificate {
        let forge_statement =
            |signer| context.sign_missing(signer, self.close_ms, &self.denied_batches);
        missing_statements
            .extend(context.coalition.plan.byzantine.iter_indexes().map(forge_statement));
        missing_statements.sort_by_key(|statement| statement.validator);
        let unfetched_batches = self.denied_batches.clone();
        CutoffCertificate { unfetched_batches, missing_statements, ..certificate.clone() }
    }
}

/// The leader serves no id, so it needs no owner's signature.
fn create_id_lookup(
    batches: &BatchIndex,
) -> impl Fn(ValidatorIndex, Timestamp) -> Option<SignedBatchId> {
    |owner, flush_ms| {
        Some(SignedBatchId { id: batches.find_id(owner, flush_ms)?, signature: Signature::ZERO })
    }
}

/// Returns `base` with `forged_votes`, and with only the `cited` parts of the others in `complete`.
fn add_votes(
    base: &CutoffCertificate,
    complete: &CutoffCertificate,
    cited: &CitedLists,
    forged_votes: &[TimeVote],
) -> CutoffCertificate {
    let mut votes = BTreeMap::new();
    for (index, packed) in complete.votes.votes.iter().enumerate() {
        let Some(owners) = cited.get(&packed.reading.validator) else { continue };
        let (mut vote, mut omitted) =
            (complete.votes.unpack_vote(packed), complete.omitted_lists[index].clone());
        let digests = ListDigest::iter_lists(&vote.batches).map(|(digest, _)| digest);
        omitted.extend(digests.filter(|digest| !owners.contains(digest.owner)));
        omitted.sort_unstable();
        vote.batches.retain(|id| owners.contains(id.owner));
        votes.insert(vote.reading.validator, (vote, omitted, complete.bid_statements[index]));
    }
    votes.extend(forged_votes.iter().map(|vote| {
        (
            vote.reading.validator,
            (vote.clone(), Vec::new(), BidStatement::from_last_slot(Timestamp(0))),
        )
    }));
    let (votes, omitted_lists, bid_statements): (Vec<_>, _, _) = votes.into_values().collect();
    CutoffCertificate {
        votes: TimeVoteSet::pack(&votes),
        omitted_lists,
        bid_statements,
        ..base.clone()
    }
}
