//! The leader's work for one close: from reports and missing statements to a certificate.

use std::collections::BTreeMap;

use dalton_types::{
    BatchId, ChainContext, Citations, CloseStatus, CutoffCertificate, CutoffReport,
    CutoffReportContent, MissingContent, MissingStatement, MonotonicTime, RulesVersion, Stake,
    Timestamp, ValidatorIndex,
};

use super::vote_store::VoteStore;
use super::{CutoffContext, CutoffMessage};
use crate::Environment;
use crate::timing::{FETCH_ALLOWANCE, MAX_AWAITED_ROUND_TRIP};

/// Bounds the answers that a Byzantine reporter can make the leader verify per fetch timeout. An
/// honest one needs two: the votes, and then the ids that they turn out to lack.
const MAX_REQUESTS_PER_TIMEOUT: u32 = 2;

#[derive(Debug, Default)]
struct VoteFetch {
    deadline: MonotonicTime,
    request_count: u32,
    is_in_flight: bool,
}

#[derive(Debug, Default)]
pub struct Assembler {
    reports: BTreeMap<ValidatorIndex, CutoffReport>,
    /// By reporter.
    fetches: BTreeMap<ValidatorIndex, VoteFetch>,
    /// Its votes are final, so that late votes cannot keep changing what the leader must fetch.
    certificate: Option<CutoffCertificate>,
    unfetched_batches: Vec<BatchId>,
    are_missing_requests_due: bool,
    /// A holder sends only so many bytes per request, and a link can lose one, so they repeat.
    missing_retry_at: MonotonicTime,
    missing_statements: BTreeMap<ValidatorIndex, MissingStatement>,
    has_fetch_failed: bool,
}

impl Assembler {
    pub fn get_certificate(&self) -> Option<&CutoffCertificate> {
        self.certificate.as_ref()
    }

    /// Keeps a validator's latest report, because after a restart it can serve only that one.
    /// Returns `false` if the report is invalid.
    pub fn insert_report(
        &mut self,
        chain: &ChainContext,
        close_ms: Timestamp,
        report: CutoffReport,
    ) -> bool {
        if self.certificate.is_some() || self.reports.get(&report.validator) == Some(&report) {
            return true;
        }
        let (configuration_number, citations) = (chain.configuration_number, &report.citations);
        let content = CutoffReportContent { configuration_number, close_ms, citations };
        let is_valid = citations.is_well_formed()
            && chain.verify_message(report.validator, &content, report.signature);
        if is_valid {
            self.reports.insert(report.validator, report);
        }
        is_valid
    }

    pub fn handle_answer(&mut self, sender: ValidatorIndex) {
        self.fetches.entry(sender).and_modify(|fetch| fetch.is_in_flight = false);
    }

    /// Builds the certificate if it can. Otherwise returns the requests for votes, by reporter.
    pub fn assemble_certificate(
        &mut self,
        context: &CutoffContext<'_>,
        store: &VoteStore,
    ) -> Vec<(ValidatorIndex, CutoffMessage)> {
        if self.certificate.is_some() {
            return Vec::new();
        }
        let (chain, held) = (&*context.get_chain(), store.create_citations());
        let is_covered = |citations: &_| store.find_uncovered(&held, citations).0.is_empty();
        if is_covered(&Citations::cite_everyone(&chain.validators)) {
            self.certificate = Some(store.create_certificate(chain, Vec::new()));
            return Vec::new();
        }
        let (covered, uncovered): (Vec<_>, Vec<_>) =
            self.reports.values().partition(|report| is_covered(&report.citations));
        let stake = chain.validators.sum_stake(covered.iter().map(|report| report.validator));
        if stake >= chain.validators.get_quorum_stake() {
            let certificate =
                store.create_certificate(chain, covered.into_iter().cloned().collect());
            // Until the leader has reported, votes that make the close complete may be in flight.
            if self.reports.contains_key(&context.env.identity.index)
                || matches!(
                    certificate.get_status(chain, RulesVersion::CURRENT),
                    CloseStatus::Complete | CloseStatus::Partial
                )
            {
                self.certificate = Some(certificate);
            }
            return Vec::new();
        }
        let (now, mut requests) = (context.env.now.monotonic, Vec::new());
        for &CutoffReport { validator, ref citations, .. } in uncovered {
            let fetch = self.fetches.entry(validator).or_default();
            if fetch.deadline <= now {
                let deadline = now + context.env.peers.get_fetch_timeout(validator);
                *fetch = VoteFetch { deadline, ..VoteFetch::default() };
            }
            if !fetch.is_in_flight && fetch.request_count < MAX_REQUESTS_PER_TIMEOUT {
                (fetch.is_in_flight, fetch.request_count) = (true, fetch.request_count + 1);
                let (voters, owners) = store.find_uncovered(&held, citations);
                requests.push((validator, CutoffMessage::VoteRequest { voters, owners }));
            }
        }
        requests
    }

    /// Returns whether requests about `ids` are due. The batches that the leader lacks of one
    /// certificate only become fewer, so the statements about the first list stay useful.
    pub fn schedule_missing_requests(&mut self, now: MonotonicTime, ids: Vec<BatchId>) -> bool {
        if self.unfetched_batches.is_empty() {
            self.unfetched_batches = ids;
        }
        let is_due = now >= self.missing_retry_at;
        if is_due {
            self.are_missing_requests_due = true;
            self.missing_retry_at = now + FETCH_ALLOWANCE + MAX_AWAITED_ROUND_TRIP;
        }
        is_due
    }

    pub fn send_missing_requests(&mut self, context: &mut CutoffContext<'_>, close_ms: Timestamp) {
        if std::mem::take(&mut self.are_missing_requests_due) {
            let ids = self.unfetched_batches.clone();
            if let Some(statement) = context.sign_missing(close_ms, &ids) {
                self.insert_statement(context.env, statement);
            }
            let held_indexes = context.list_held_indexes(&ids);
            context
                .broadcast_message(close_ms, CutoffMessage::MissingRequest { ids, held_indexes });
        }
    }

    pub fn insert_statement(&mut self, env: &Environment, statement: MissingStatement) {
        let Some(certificate) = &self.certificate else { return };
        let (ids, signer) = (&self.unfetched_batches, statement.validator);
        if ids.is_empty()
            || self.missing_statements.contains_key(&signer)
            || !statement.is_well_formed(ids.len())
        {
            return;
        }
        let content = MissingContent::new(certificate.close_ms, ids, &statement.held_indexes);
        if !env.identity.context.verify_message(signer, &content, statement.signature) {
            return;
        }
        self.missing_statements.insert(signer, statement);
        self.attach_statements(env);
    }

    /// Returns whether it is the first failure.
    pub fn record_fetch_failure(&mut self, env: &Environment) -> bool {
        let is_first = !std::mem::replace(&mut self.has_fetch_failed, true);
        if is_first {
            self.attach_statements(env);
        }
        is_first
    }

    /// Until the fetch has failed, it waits for every reachable validator, which may be the only holder.
    fn attach_statements(&mut self, env: &Environment) {
        let Some(certificate) = &mut self.certificate else { return };
        let validators = &env.identity.context.validators;
        let stake = validators.sum_stake(self.missing_statements.keys().copied());
        let awaited =
            env.peers.iter_reachable().filter(|peer| !self.missing_statements.contains_key(peer));
        if stake >= validators.get_quorum_stake()
            && (self.has_fetch_failed || validators.sum_stake(awaited) == Stake(0))
        {
            certificate.unfetched_batches = self.unfetched_batches.clone();
            certificate.missing_statements = self.missing_statements.values().cloned().collect();
        }
    }
}
