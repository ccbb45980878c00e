//! Submitting a transaction, and reporting every outcome with the transaction's id.

use std::collections::{BTreeMap, HashMap};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use dalton_client::approvals::{AuctionProof, BidDisclosure, LadderDisclosure, OperationFile};
use dalton_client::files::{self, CertificateFile};
use dalton_client::load_signer;
use dalton_client::{
    Client, Fanout, LookupError, Outcome, SubmitOptions, SubmitResult, Undetermined,
    UndeterminedCause,
};
use dalton_types::{
    AccountSigner, AuctionId, AuthorityError, DEFAULT_EXPIRY_MS, MAX_PROPOSAL_LIFETIME_MS,
    Operation, OperationProposal, PublicKey, Refusal, Signer, SkippedLadder, Timestamp,
    Transaction, TransactionCertificate, TransactionId, TransactionResult, ValidatorIndex,
};
use serde_json::json;
use tokio::task::JoinSet;

use crate::connection::ConnectionArguments;
use crate::format::{
    describe_certificate, describe_proposal, format_path, format_skipped_ladder, format_time,
};
use crate::input::parse_public_key;
use crate::input::time::parse_timeout;
use crate::output::{ExitStatus, Output, Report, format_field, record_submission};
use crate::runtime::Interrupts;

#[derive(clap::Args)]
#[command(next_help_heading = "Submission")]
pub struct SubmissionArguments {
    /// The sender's key file, or a pkcs11: URI
    #[arg(long, value_name = "FILE", env = "DALTON_KEY", hide_env_values = true)]
    key: PathBuf,
    /// The sending account, if its id is not the key
    #[arg(id = "sending_account", long = "account", value_name = "ID", env = "DALTON_ACCOUNT")]
    #[arg(value_parser = parse_public_key)]
    account: Option<PublicKey>,
    /// Send nothing, and write the operation to a new file for `transaction approve`
    #[arg(long, value_name = "FILE", conflicts_with = "certificate")]
    propose: Option<PathBuf>,
    /// How long the proposal stays valid, up to the default of 24h
    #[arg(long, value_name = "DURATION", value_parser = parse_lifetime_ms, requires = "propose")]
    valid_for: Option<u64>,
    /// The certificate file to create; it must not exist [default: certificate-ID.json]
    #[arg(long, value_name = "FILE")]
    certificate: Option<PathBuf>,
    /// Send at once to validators with a third of the stake, so that at least one is honest
    #[arg(long)]
    broadcast: bool,
    #[command(flatten)]
    pub connection: ConnectionArguments,
}

fn parse_lifetime_ms(text: &str) -> Result<u64> {
    let lifetime_ms = parse_timeout(text)?.as_millis().try_into()?;
    ensure!(lifetime_ms <= MAX_PROPOSAL_LIFETIME_MS, "a proposal is valid for at most 24h");
    Ok(lifetime_ms)
}

/// A sender and its connection. An error from any method means that it sent nothing.
pub struct Session {
    pub key: AccountSigner,
    pub client: Client,
    /// Replaces the lookup of the cluster time, from which the expiry counts.
    pub assumed_time_ms: Option<Timestamp>,
    /// For the files of `--propose`.
    pub bid_disclosure: Option<BidDisclosure>,
    pub auction_proof: Option<AuctionProof>,
    pub ladder_disclosures: Vec<LadderDisclosure>,
    /// See [`Self::sign_in_advance`].
    signed_transactions: Vec<Transaction>,
    arguments: SubmissionArguments,
    output: Output,
    interrupts: Interrupts,
}

pub enum Submission {
    Sent {
        transaction: Box<Transaction>,
        certificate_path: PathBuf,
        /// `None` if the command was interrupted first.
        result: Option<SubmitResult>,
    },
    /// `--propose` has saved the operation instead.
    Proposed(Report),
}

impl Submission {
    /// Saves the certificate if there is one.
    pub fn create_report(self, client: &Client) -> Report {
        let (transaction, certificate_path, result) = match self {
            Self::Sent { transaction, certificate_path, result } => {
                (*transaction, certificate_path, result)
            }
            Self::Proposed(report) => return report,
        };
        let (id, proposal) = (transaction.get_id(), transaction.find_proposal());
        let report_undetermined = |cause: &str| match proposal {
            Some((expiry_ms, _)) => report_open_proposal(id, expiry_ms, cause),
            None => report_open_outcome(id, "undetermined", cause),
        };
        match result {
            Some(Ok(Outcome::Committed(certificate))) => {
                report_commit(client, certificate, transaction, &certificate_path)
            }
            Some(Ok(Outcome::Refused(refusal))) if proposal.is_some() => {
                report_undetermined(&refusal.to_string())
            }
            Some(Ok(Outcome::Refused(refusal))) => report_refusal(id, &refusal),
            Some(Ok(Outcome::Expired)) => report_expiry(id),
            Some(Err(Undetermined {
                cause:
                    UndeterminedCause::NotAccepted(Refusal::Unauthorized {
                        cause: cause @ AuthorityError::ProposalAlreadyExecuted,
                    }),
                ..
            })) if proposal.is_some() => Report {
                status: ExitStatus::TransactionFailed,
                ..report_uncommitted(id, "proposal_already_executed", &cause.to_string())
            },
            Some(Err(undetermined)) => {
                let mut report = report_undetermined(&undetermined.cause.to_string());
                if let UndeterminedCause::NotAccepted(refusal) = undetermined.cause {
                    report.json["refusal"] = json!(refusal);
                }
                report
            }
            None => report_undetermined("the command was interrupted"),
        }
    }

    /// Acts as [`Self::create_report`], and then looks up which ladders failed or were skipped.
    pub async fn create_full_report(self, client: &Client, interrupts: &mut Interrupts) -> Report {
        let certified_ladders = match &self {
            Self::Sent { transaction, .. } if transaction.get_body().operation.has_ladders() => {
                self.get_certificate().map(|certificate| (transaction.clone(), certificate.clone()))
            }
            _ => None,
        };
        let mut report = self.create_report(client);
        let Some((transaction, certificate)) = certified_ladders else { return report };
        if certificate.inclusion.entry.result == TransactionResult::ProposalAlreadyExecuted {
            return report;
        }
        if report.status == ExitStatus::TransactionFailed {
            let lookup = client.list_failed_ladders(&transaction, &certificate);
            let auction_ids = interrupts.run_until_signal(lookup).await.and_then(Result::ok);
            add_failed_ladders(&mut report, &auction_ids.unwrap_or_default());
        } else {
            let lookup = client.list_skipped_ladders(&transaction, &certificate);
            match interrupts.run_until_signal(lookup).await {
                Some(Ok(skipped)) => add_skipped_ladders(&mut report, &skipped),
                Some(Err(error)) => add_unknown_skips(&mut report, &error.to_string()),
                None => add_unknown_skips(&mut report, "the command was interrupted"),
            }
        }
        report
    }

    pub fn get_certificate(&self) -> Option<&TransactionCertificate> {
        match self {
            Self::Sent { result: Some(Ok(Outcome::Committed(certificate))), .. } => {
                Some(certificate)
            }
            _ => None,
        }
    }
}

impl SubmissionArguments {
    /// `create_operation` gets the cluster time. An error means that nothing was sent.
    pub async fn submit_operation(
        self,
        output: Output,
        create_operation: impl FnOnce(Timestamp) -> Operation,
    ) -> Result<Report> {
        let mut session = self.open_session(output)?;
        let operation = create_operation(session.get_cluster_time().await?);
        session.submit_operation(operation).await
    }

    pub fn open_session(self, output: Output) -> Result<Session> {
        self.open_session_with_round_trips(output, HashMap::new())
    }

    pub fn open_session_with_round_trips(
        self,
        output: Output,
        round_trips: HashMap<ValidatorIndex, Duration>,
    ) -> Result<Session> {
        let key = load_signer(&self.key, self.account)?;
        let client = self.connection.create_client_with(Vec::new(), round_trips)?;
        client.set_default_reader(std::sync::Arc::new(key.clone()));
        let interrupts = Interrupts::register()?;
        Ok(Session {
            key,
            client,
            assumed_time_ms: None,
            bid_disclosure: None,
            auction_proof: None,
            ladder_disclosures: Vec::new(),
            signed_transactions: Vec::new(),
            arguments: self,
            output,
            interrupts,
        })
    }
}

/// Each certificate file takes two syncs, which the file system merges if they overlap. The calling
/// thread works too, so a thread limit cannot lose the outcome of a committed transaction.
fn create_reports(submissions: Vec<Submission>, client: &Client) -> impl Iterator<Item = Report> {
    const MAX_THREAD_COUNT: usize = 512;
    let thread_count = submissions.len().min(MAX_THREAD_COUNT);
    let queue = Mutex::new(submissions.into_iter().enumerate());
    let drain_queue = || {
        std::iter::from_fn(|| queue.lock().expect("no holder of the lock panics").next())
            .map(|(index, submission)| (index, submission.create_report(client)))
            .collect::<BTreeMap<_, _>>()
    };
    std::thread::scope(|scope| {
        let start_thread = |_| std::thread::Builder::new().spawn_scoped(scope, drain_queue).ok();
        let threads: Vec<_> = (1..thread_count).map_while(start_thread).collect();
        let mut reports = drain_queue();
        reports
            .extend(threads.into_iter().flat_map(|it| it.join().expect("a report does not panic")));
        reports.into_values()
    })
}

impl Session {
    pub fn is_proposing(&self) -> bool {
        self.arguments.propose.is_some()
    }

    pub async fn run_lookup<T>(
        &mut self,
        lookup: impl Future<Output = Result<T, impl Into<anyhow::Error>>>,
    ) -> Result<T> {
        let result = self.interrupts.run_until_signal(lookup).await;
        let result = result.ok_or_else(|| ExitStatus::Interrupted.create_error("interrupted"))?;
        result.map_err(Into::into).map_err(|error: anyhow::Error| match error.downcast_ref() {
            Some(LookupError::RulesVersionTooLow(_) | LookupError::Denied(_)) => {
                error.context("nothing was submitted")
            }
            _ => error.context("nothing was submitted, because the cluster is unavailable"),
        })
    }

    pub async fn get_cluster_time(&mut self) -> Result<Timestamp> {
        let client = self.client.clone();
        self.run_lookup(client.get_cluster_time()).await
    }

    pub async fn submit_operation(&mut self, operation: Operation) -> Result<Report> {
        let submission = self.send_operation(operation).await?;
        Ok(submission.create_full_report(&self.client, &mut self.interrupts).await)
    }

    /// Sends labelled operations at once. Each commits or fails by itself, so the report has a line
    /// for each, and the exit status of the worst.
    pub async fn submit_group(&mut self, operations: Vec<(String, Operation)>) -> Result<Report> {
        let (labels, operations): (Vec<_>, Vec<_>) = operations.into_iter().unzip();
        let submissions = self.send_operations(operations).await?;
        let mut group = Report::new("", json!({}));
        let (mut elements, mut success_count) = (Vec::new(), 0);
        for (label, report) in labels.iter().zip(create_reports(submissions, &self.client)) {
            let Report { text, mut json, status } = report;
            match json["certificate_file"].as_str().filter(|_| status == ExitStatus::Success) {
                Some(path) => {
                    let result = json["result"].as_str().unwrap_or_default();
                    group.text += &format!("{label}: {result}, certificate {path}\n");
                }
                None => {
                    group.text +=
                        &format!("{label}:\n  {}\n", text.trim_end().replace('\n', "\n  "))
                }
            }
            success_count += usize::from(status == ExitStatus::Success);
            group.status = group.status.max(status);
            json["label"] = json!(label);
            elements.push(json);
        }
        group.json["transactions"] = json!(elements);
        if self.is_proposing() {
            let summary = format!("{} operations, of which none is sent", labels.len());
            group.add_field("Proposed", summary, "proposal_count", labels.len());
            return Ok(group);
        }
        let qualifier = if (1..labels.len()).contains(&success_count) { "ONLY " } else { "" };
        let summary = format!("{qualifier}{success_count} of {} transactions", labels.len());
        group.add_field("Succeeded", summary, "success_count", success_count);
        Ok(group)
    }

    pub async fn send_operation(&mut self, operation: Operation) -> Result<Submission> {
        Ok(self.send_operations(vec![operation]).await?.remove(0))
    }

    /// Signs now what the next submission sends at `send_at_ms`, which must be `operations`.
    pub async fn sign_in_advance(
        &mut self,
        operations: &[Operation],
        send_at_ms: Timestamp,
    ) -> Result<()> {
        let (expiry_ms, mut transactions) = (send_at_ms.add_ms(DEFAULT_EXPIRY_MS), Vec::new());
        for operation in operations {
            transactions.push(self.sign_operation(expiry_ms, operation.clone()).await?);
        }
        self.signed_transactions = transactions;
        Ok(())
    }

    /// Calls `function` with the key. A signal ends the wait for a hardware key.
    pub async fn use_key<T: Send + 'static>(
        &mut self,
        function: impl FnOnce(AccountSigner) -> T + Send + 'static,
    ) -> Result<T> {
        let key = self.key.clone();
        let value = self.interrupts.run_blocking(key.is_blocking(), || function(key)).await?;
        value.ok_or_else(|| ExitStatus::Interrupted.create_error("interrupted"))
    }

    async fn sign_operation(
        &mut self,
        expiry_ms: Timestamp,
        operation: Operation,
    ) -> Result<Transaction> {
        let chain_id = self.client.get_context().chain_id;
        let sign = move |key| Transaction::try_create(&key, chain_id, expiry_ms, operation);
        self.use_key(sign).await?.context("nothing was submitted, because signing failed")
    }

    async fn send_operations(&mut self, operations: Vec<Operation>) -> Result<Vec<Submission>> {
        let now_ms = match self.assumed_time_ms {
            Some(time_ms) => time_ms,
            None => self.get_cluster_time().await?,
        };
        let expiry_ms = now_ms.add_ms(DEFAULT_EXPIRY_MS);
        let (chain_id, is_group) = (self.client.get_context().chain_id, operations.len() > 1);
        // A suspension or a corrected clock can have used up the lifetime of those signed in advance.
        let mut signed = std::mem::take(&mut self.signed_transactions)
            .into_iter()
            .filter(|it| it.get_id().get_expiry_ms() >= now_ms.add_ms(DEFAULT_EXPIRY_MS / 2));
        let mut submissions = Vec::new();
        for (number, operation) in (1..).zip(operations) {
            let number = is_group.then_some(number);
            if let Some(path) = &self.arguments.propose {
                let expiry_ms =
                    now_ms.add_ms(self.arguments.valid_for.unwrap_or(MAX_PROPOSAL_LIFETIME_MS));
                let proposal =
                    OperationProposal::new(chain_id, self.key.account, expiry_ms, operation);
                let report = self.save_proposal(proposal, &add_number(path, number))?;
                submissions.push(Submission::Proposed(report));
                continue;
            }
            let transaction = match signed.next() {
                Some(transaction) => transaction,
                None => self.sign_operation(expiry_ms, operation).await?,
            };
            let path = choose_certificate_path(
                self.arguments.certificate.as_deref(),
                transaction.get_id(),
                number,
            )?;
            submissions.push(Submission::Sent {
                transaction: Box::new(transaction),
                certificate_path: path,
                result: None,
            });
        }

        let options = SubmitOptions {
            fanout: if self.arguments.broadcast {
                Fanout::WitnessStake
            } else {
                Fanout::ByOperation
            },
            deadline: Some(Instant::now() + self.arguments.connection.timeout),
        };
        let mut tasks = JoinSet::new();
        for (index, submission) in submissions.iter().enumerate() {
            let Submission::Sent { transaction, .. } = submission else { continue };
            let (client, transaction) = (self.client.clone(), Transaction::clone(transaction));
            // Printed before sending, so that the id is known however this process ends.
            self.output.print_notice(&format!("Submitting transaction {}", transaction.get_id()));
            record_submission();
            tasks.spawn(
                async move { (index, client.submit_with_options(transaction, options).await) },
            );
        }
        while let Some(Some(Ok((index, result)))) =
            self.interrupts.run_until_signal(tasks.join_next()).await
        {
            if let Submission::Sent { result: outcome, .. } = &mut submissions[index] {
                *outcome = Some(result);
            }
        }
        Ok(submissions)
    }

    /// Finds before a wait what would otherwise stop `transaction_count` transactions after it.
    pub fn check_certificate_paths(&self, transaction_count: usize) -> Result<()> {
        (1..=transaction_count as u32).try_for_each(|number| {
            choose_certificate_path(
                self.arguments.certificate.as_deref(),
                TransactionId::ZERO,
                (transaction_count > 1).then_some(number),
            )
            .map(drop)
        })
    }

    fn save_proposal(&self, proposal: OperationProposal, path: &Path) -> Result<Report> {
        let file = OperationFile {
            bid_disclosure: self.bid_disclosure,
            auction_proof: self.auction_proof.clone(),
            ladder_disclosures: self.ladder_disclosures.clone(),
            ..OperationFile::new(proposal)
        };
        file.verify(self.client.get_context())?;
        let mut report = describe_proposal(&file)?;
        file.save(path)?;
        report.add_field("Proposal", path.display(), "proposal_file", format_path(path));
        report.text +=
            "\nNothing is signed or sent. Next: each owner runs `dalton transaction approve`";
        Ok(report)
    }
}

/// `number` is the transaction's position in a group, from 1.
fn add_number(path: &Path, number: Option<u32>) -> PathBuf {
    number.map_or(path.to_owned(), |number| path.with_extension(format!("{number}.json")))
}

pub fn choose_certificate_path(
    requested: Option<&Path>,
    id: TransactionId,
    number: Option<u32>,
) -> Result<PathBuf> {
    let path = match requested {
        Some(path) => add_number(path, number),
        None => format!("certificate-{}.json", hex::encode(&id.get_body_hash().0[..8])).into(),
    };
    if !has_certificate(&path, id) {
        check_creatable(&path).with_context(|| format!("certificate file {}", path.display()))?;
    }
    Ok(path)
}

/// A proposal that is submitted again can have the id of the earlier submission.
fn has_certificate(path: &Path, id: TransactionId) -> bool {
    path.is_file()
        && files::load_certificate(path).is_ok_and(|file| file.certificate.inclusion.entry.id == id)
}

/// Finds the failures of saving a file that can be known before money moves or time is spent.
pub fn check_creatable(path: &Path) -> Result<()> {
    match path.symlink_metadata() {
        Ok(_) => bail!("it already exists; choose another path"),
        Err(error) => ensure!(error.kind() == std::io::ErrorKind::NotFound, error),
    }
    let is_directory = path.file_name().is_none()
        || ["/", "/."].iter().any(|suffix| format_path(path).ends_with(suffix));
    ensure!(!is_directory, "the path must name a file, not a directory");
    tempfile::tempfile_in(std::path::absolute(path)?.with_file_name(""))?;
    Ok(())
}

fn report_commit(
    client: &Client,
    certificate: TransactionCertificate,
    transaction: Transaction,
    path: &Path,
) -> Report {
    let entry = certificate.inclusion.entry;
    let mut report = describe_certificate(client.get_context(), &certificate, Some(&transaction));
    if !entry.result.is_success() {
        report.status = ExitStatus::TransactionFailed;
    } else if matches!(transaction.get_body().operation, Operation::CreateAuction { .. }) {
        let auction_id = AuctionId::from(entry.id);
        report.add_field("Auction", auction_id, "auction_id", auction_id);
    }
    if has_certificate(path, entry.id) {
        report.add_field("Certificate", path.display(), "certificate_file", format_path(path));
        return report;
    }
    let file = CertificateFile { certificate, transaction: Some(transaction) };
    save_certificate(report, &file, path)
}

/// A failure leaves the exit status alone, so that a script does not pay twice.
pub fn save_certificate(mut report: Report, file: &CertificateFile, path: &Path) -> Report {
    match files::save_certificate(path, file) {
        Ok(()) => {
            report.add_field("Certificate", path.display(), "certificate_file", format_path(path))
        }
        Err(error) => {
            let text = format!("NOT SAVED ({error}); get it with `dalton transaction get`");
            report.add_field("Certificate", text, "certificate_error", error.to_string());
        }
    }
    report
}

fn add_failed_ladders(report: &mut Report, auction_ids: &[AuctionId]) {
    report
        .text
        .extend(auction_ids.iter().map(|id| format_field("Caused by", format!("auction {id}"))));
    let text = "no ladder was applied in any auction, and all earlier bids stay";
    report.add_field("FAILED", text, "failed_auctions", auction_ids);
}

fn add_skipped_ladders(report: &mut Report, skipped: &[SkippedLadder]) {
    report.text.extend(skipped.iter().map(format_skipped_ladder));
    report.json["skipped_ladders"] = json!(skipped);
    if !skipped.is_empty() {
        report.status = ExitStatus::TransactionFailed;
    }
}

/// The status stays that of the certificate, as after a failure to save it.
fn add_unknown_skips(report: &mut Report, cause: &str) {
    let text = format!(
        "UNKNOWN whether a stale or late ladder was skipped ({cause}); see `dalton auction show --bidder`"
    );
    report.add_field("Skipped", text, "skipped_ladders_error", cause);
}

fn report_refusal(id: TransactionId, refusal: &Refusal) -> Report {
    let mut report = report_uncommitted(id, "refused", &refusal.to_string());
    report.json["refusal"] = json!(refusal);
    report
}

fn report_expiry(id: TransactionId) -> Report {
    report_uncommitted(id, "expired", "no block holds the transaction, and none ever will")
}

pub fn report_open_outcome(id: TransactionId, status: &str, cause: &str) -> Report {
    let mut report = report_uncommitted(id, status, cause);
    report.text += &format!(
        "\nThe transaction can be in a block with a time before {}. Do not repeat it until \
         `dalton transaction get {id}` reports that it has expired.",
        format_time(id.get_expiry_ms())
    );
    Report { status: ExitStatus::Undetermined, ..report }
}

/// The state of `id` says nothing about the other transactions that can execute the proposal.
fn report_open_proposal(id: TransactionId, proposal_expiry_ms: Timestamp, cause: &str) -> Report {
    let mut report = report_uncommitted(id, "undetermined", cause);
    report.json["proposal_expiry_ms"] = proposal_expiry_ms.0.into();
    report.text += &format!(
        "\nThis or another transaction may have executed the proposal, or can until {}. \
         Submitting these files again is safe; a new proposal is not.",
        format_time(proposal_expiry_ms)
    );
    Report { status: ExitStatus::Undetermined, ..report }
}

pub fn report_uncommitted(id: TransactionId, status: &str, cause: &str) -> Report {
    let text =
        format_field("Transaction", id) + &format_field("Status", format!("{status}: {cause}"));
    let json = json!({
        "status": status,
        "transaction_id": id,
        "message": cause,
        "expiry_ms": id.get_expiry_ms(),
    });
    Report { text, json, status: ExitStatus::NotCommitted }
}
