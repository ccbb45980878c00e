//! `account onboard`. Each of its operations is idempotent, so the command keeps no state: running it
//! again completes an interrupted run.

mod earlier_issues;

use std::collections::HashMap;
use std::hash::Hash;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use dalton_client::{Client, Outcome, SubmitOptions, SubmitResult, load_signer};
use dalton_types::{
    AccountSigner, DEFAULT_EXPIRY_MS, Nonce, Operation, PublicKey, Roles, Signer, Transaction,
    TransactionBody, TransactionId, TransactionResult, normalize_payment_reference,
};
use indicatif::{ProgressBar, ProgressStyle};
use serde_json::json;

use self::earlier_issues::{EarlierIssues, Repetition};
use crate::connection::ConnectionArguments;
use crate::format::format_amount;
use crate::input::amount::parse_amount;
use crate::input::columns::{Column, ColumnKind, Substitutes};
use crate::input::notes::NoteArguments;
use crate::input::records::{Records, ensure_no_errors};
use crate::input::reference::parse_table_reference;
use crate::input::text::read_table_text;
use crate::input::{parse_public_key, parse_roles};
use crate::output::{ExitStatus, Output, Report};
use crate::runtime::Interrupts;

const COLUMNS: [Column; 5] = [
    Column::new_required(&["public_key", "account"], ColumnKind::Identifier),
    Column::new_optional(&["roles", "role"], ColumnKind::Identifier, Substitutes::Any),
    Column::new_optional(&["name"], ColumnKind::Text, Substitutes::Any),
    Column::new_optional(&["amount"], ColumnKind::Amount, Substitutes::Any),
    Column::new_optional(&["reference"], ColumnKind::Text, Substitutes::Any),
];
/// A chunk is signed and submitted together. Its length doubles or halves toward this duration, so
/// that no transaction expires behind a slow link or hardware module.
const TARGET_CHUNK_DURATION: Duration = Duration::from_secs(3);
const MIN_CHUNK_LENGTH: usize = 64;
const MAX_CHUNK_LENGTH: usize = 1 << 15;
const MAX_REPORTED_FAILURE_COUNT: usize = 100;
const PROGRESS_TEMPLATE: &str = "{wide_bar} {human_pos}/{human_len} transactions, {eta} left";

#[derive(clap::Args)]
pub struct Arguments {
    /// A CSV file with the column public_key, and optionally roles, name, amount and reference
    file: PathBuf,
    /// The operator's key file, or a pkcs11: URI. Repeat it for each owner that must sign
    #[arg(long, value_name = "FILE", env = "DALTON_KEY", hide_env_values = true, required = true)]
    key: Vec<PathBuf>,
    /// The operator's account, if its id is not the first key
    #[arg(long, value_name = "ID", env = "DALTON_ACCOUNT", value_parser = parse_public_key)]
    account: Option<PublicKey>,
    /// Issue a row even if its account has received the same amount with another reference
    #[arg(long)]
    allow_repeated_amounts: bool,
    #[command(flatten)]
    notes: NoteArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

struct Member {
    account: PublicKey,
    roles: Roles,
    /// The operations that must follow the registration.
    naming: Option<Operation>,
    issue: Option<Operation>,
}

impl Member {
    fn parse([account, roles, name, amount, reference]: [&str; 5]) -> Result<Self> {
        let (account, roles) =
            (PublicKey::from_address(account).context("public_key")?, parse_roles(roles)?);
        account.check_usable()?;
        ensure!(!roles.recovery, "only the validators grant the role recovery");
        let naming =
            (!name.is_empty()).then(|| Operation::SetAccountName { account, name: name.into() });
        naming.as_ref().map_or(Ok(()), Operation::check_format)?;
        ensure!(
            reference.is_empty() || !amount.is_empty(),
            "reference {reference:?} has no amount"
        );
        let amount_cents = if amount.is_empty() { 0 } else { parse_amount(amount)? };
        let issue = (amount_cents > 0).then(|| {
            ensure!(
                !reference.is_empty(),
                "an amount needs a reference, so that it is issued once"
            );
            let reference = parse_table_reference(reference)?;
            Ok(Operation::IssueMoney { recipient: account, amount_cents, reference })
        });
        Ok(Self { account, roles, naming, issue: issue.transpose()? })
    }
}

/// Returns each member with its line.
fn parse_members(text: &str, notes: NoteArguments, output: Output) -> Result<Vec<(u64, Member)>> {
    let records = Records::read(text, COLUMNS)?;
    let lines = records.table.rows.iter().map(|row| row.line);
    let members = Vec::from_iter(lines.zip(records.parse_rows(Member::parse)?));
    ensure!(!members.is_empty(), "it has no rows");
    check_distinct(&members, "public_key", |member| Some(member.account))?;
    check_distinct(&members, "reference", |member| match &member.issue {
        Some(Operation::IssueMoney { reference, .. }) => {
            Some(normalize_payment_reference(reference))
        }
        _ => None,
    })?;
    records.check_notes(notes)?;
    if let Some(warning) = records.format_warning() {
        output.print_notice(&warning);
    }
    Ok(members)
}

fn check_distinct<T: Eq + Hash>(
    members: &[(u64, Member)],
    column: &str,
    find_value: impl Fn(&Member) -> Option<T>,
) -> Result<()> {
    let mut lines = HashMap::new();
    ensure_no_errors(members.iter().filter_map(|(line, member)| {
        let earlier_line = lines.insert(find_value(member)?, line)?;
        Some(format!("line {line} repeats the {column} of line {earlier_line}"))
    }))
}

#[derive(Default)]
struct Summary {
    /// By registered account, whether it was this run that registered it.
    is_new: HashMap<PublicKey, bool>,
    named_count: usize,
    issued_cents: u128,
    used_reference_count: usize,
    /// The failures whose cause can affect every later row too.
    general_failure_count: usize,
    /// A row that was not sent has no id.
    failures: Vec<(u64, Option<TransactionId>, String)>,
    status: Option<ExitStatus>,
    stop_cause: Option<String>,
}

impl Summary {
    fn add_result(&mut self, line: u64, transaction: &Transaction, result: SubmitResult) {
        let mut concerns_only_row = false;
        let (status, cause) = match result {
            Ok(Outcome::Committed(certificate)) => {
                let result = certificate.inclusion.entry.result;
                if self.add_if_expected(&transaction.get_body().operation, result) {
                    return;
                }
                concerns_only_row = result == TransactionResult::ReferenceInUse;
                (ExitStatus::TransactionFailed, json!(result).as_str().unwrap_or_default().into())
            }
            Ok(Outcome::Refused(refusal)) => (ExitStatus::NotCommitted, refusal.to_string()),
            Ok(Outcome::Expired) => (ExitStatus::NotCommitted, "expired".into()),
            Err(undetermined) => (ExitStatus::Undetermined, undetermined.cause.to_string()),
        };
        self.general_failure_count += usize::from(!concerns_only_row);
        self.status = self.status.max(Some(status));
        self.failures.push((line, Some(transaction.get_id()), cause));
    }

    fn add_if_expected(&mut self, operation: &Operation, result: TransactionResult) -> bool {
        use TransactionResult::{AccountExists, Applied, PaymentAlreadyApplied};
        match (operation, result) {
            (&Operation::RegisterAccount { public_key, .. }, Applied | AccountExists) => {
                self.is_new.insert(public_key, result == Applied);
            }
            (Operation::SetAccountName { .. }, Applied) => self.named_count += 1,
            (&Operation::IssueMoney { amount_cents, .. }, Applied) => {
                self.issued_cents += u128::from(amount_cents);
            }
            // Before an upgrade, rules version 4 gives this result for another payment's reference too.
            (Operation::IssueMoney { recipient, .. }, PaymentAlreadyApplied)
                if !self.is_new[recipient] =>
            {
                self.used_reference_count += 1;
            }
            _ => return false,
        }
        true
    }

    fn create_report(self) -> Report {
        let mut report = Report::new("", json!({}));
        let mut failures = Vec::new();
        for (line, id, cause) in self.failures.iter().take(MAX_REPORTED_FAILURE_COUNT) {
            let suffix = id.map(|id| format!(", transaction {id}")).unwrap_or_default();
            report.text += &format!("line {line}: {cause}{suffix}\n");
            failures.push(json!({ "line": line, "transaction_id": id, "message": cause }));
        }
        report.json["failures"] = json!(failures);
        let new_count = self.is_new.values().filter(|&&is_new| is_new).count();
        let existing_count = self.is_new.len() - new_count;
        for (label, key, count, unit) in [
            ("Registered", "registered_count", new_count, "accounts"),
            ("Existing", "existing_count", existing_count, "accounts, which keep their roles"),
            ("Named", "named_count", self.named_count, "accounts"),
            (
                "Skipped",
                "used_reference_count",
                self.used_reference_count,
                "amounts that were already issued",
            ),
            ("Failed", "failure_count", self.failures.len(), "transactions"),
        ] {
            report.add_field(label, format!("{count} {unit}"), key, count);
        }
        let issued_cents = u64::try_from(self.issued_cents).unwrap_or(u64::MAX);
        report.add_field("Issued", format_amount(self.issued_cents), "issued_cents", issued_cents);
        if let Some(cause) = self.stop_cause {
            let text = format!("{cause}. Repeating the command is safe, and does the rest");
            report.add_field("INCOMPLETE", text, "stop_cause", cause);
        }
        Report { status: self.status.unwrap_or(ExitStatus::Success), ..report }
    }
}

struct Onboarding {
    client: Client,
    keys: Vec<AccountSigner>,
    timeout: Duration,
    allows_repeated_amounts: bool,
    progress: ProgressBar,
    summary: Summary,
}

impl Arguments {
    pub async fn run(self, output: Output) -> Result<Report> {
        let members = read_table_text(&self.file)
            .and_then(|text| parse_members(&text, self.notes, output))
            .with_context(|| format!("table file {}", self.file.display()))?;
        let keys = self.key.iter().map(|key| load_signer(key, self.account));
        let mut onboarding = Onboarding {
            keys: keys.collect::<Result<_, _>>()?,
            client: self.connection.create_client()?,
            timeout: self.connection.timeout,
            allows_repeated_amounts: self.allow_repeated_amounts,
            progress: ProgressBar::new(0)
                .with_style(ProgressStyle::with_template(PROGRESS_TEMPLATE)?),
            summary: Summary::default(),
        };
        let time_ms = onboarding.client.get_cluster_time().await;
        time_ms.context("nothing was submitted, because the cluster is unavailable")?;
        onboarding.client.set_default_reader(Arc::new(onboarding.keys[0].clone()));
        let mut interrupts = Interrupts::register()?;
        let result = interrupts.run_until_signal(onboarding.submit_members(members)).await;
        let Onboarding { mut summary, progress, .. } = onboarding;
        progress.finish_and_clear();
        match result {
            Some(Ok(())) => {}
            Some(Err(error)) => {
                summary.status.get_or_insert(ExitStatus::NotCommitted);
                summary.stop_cause = Some(format!("{error:#}"));
            }
            None => {
                summary.status = Some(ExitStatus::Undetermined);
                summary.stop_cause = Some("the command was interrupted".into());
            }
        }
        Ok(summary.create_report())
    }
}

impl Onboarding {
    async fn submit_members(&mut self, members: Vec<(u64, Member)>) -> Result<()> {
        let (mut registrations, mut others) = (Vec::new(), Vec::new());
        for (line, Member { account, roles, naming, issue }) in members {
            registrations.push((line, Operation::RegisterAccount { public_key: account, roles }));
            others.extend(naming.into_iter().chain(issue).map(|operation| (line, operation)));
        }
        self.progress.set_length((registrations.len() + others.len()) as u64);
        self.submit_operations(&registrations).await?;
        let is_registered = |account| self.summary.is_new.contains_key(&account);
        others.retain(|(_, operation)| operation.get_target_account().is_some_and(is_registered));
        if !self.allows_repeated_amounts {
            self.remove_repeated_issues(&mut others).await.context(
                "no amount was issued, because the issuer's earlier issues cannot be read",
            )?;
        }
        self.submit_operations(&others).await
    }

    /// An account that this run has registered can have no earlier issue.
    async fn remove_repeated_issues(
        &mut self,
        operations: &mut Vec<(u64, Operation)>,
    ) -> Result<()> {
        let Summary { is_new, used_reference_count, failures, status, .. } = &mut self.summary;
        let find_payment = |(_, operation): &(u64, Operation)| match *operation {
            Operation::IssueMoney { recipient, amount_cents, .. } if !is_new[&recipient] => {
                Some((recipient, amount_cents))
            }
            _ => None,
        };
        let mut payments = operations.iter().filter_map(find_payment).peekable();
        if payments.peek().is_none() {
            return Ok(());
        }
        let issues = EarlierIssues::fetch(&self.client, self.keys[0].account, payments).await?;
        operations.retain(|(line, operation)| {
            let Operation::IssueMoney { recipient, amount_cents, reference } = operation else {
                return true;
            };
            match issues.find_repetition((*recipient, *amount_cents), reference) {
                None => return true,
                Some(Repetition::SameReference) => *used_reference_count += 1,
                Some(Repetition::Possible(cause)) => {
                    *status = (*status).max(Some(ExitStatus::NotCommitted));
                    failures.push((*line, None, cause));
                }
            }
            self.progress.inc(1);
            false
        });
        Ok(())
    }

    async fn submit_operations(&mut self, mut operations: &[(u64, Operation)]) -> Result<()> {
        let mut chunk_length = MIN_CHUNK_LENGTH;
        while !operations.is_empty() {
            let (chunk, rest) = operations.split_at(chunk_length.min(operations.len()));
            let (started_at, failure_count) = (Instant::now(), self.summary.general_failure_count);
            self.submit_chunk(chunk).await?;
            ensure!(
                rest.is_empty() || self.summary.general_failure_count - failure_count < chunk.len(),
                "{} consecutive transactions failed",
                chunk.len()
            );
            chunk_length = match started_at.elapsed() < TARGET_CHUNK_DURATION {
                true => MAX_CHUNK_LENGTH.min(chunk_length * 2),
                false => MIN_CHUNK_LENGTH.max(chunk_length / 2),
            };
            operations = rest;
        }
        Ok(())
    }

    async fn submit_chunk(&mut self, chunk: &[(u64, Operation)]) -> Result<()> {
        let expiry_ms = self.client.estimate_cluster_time().await?.add_ms(DEFAULT_EXPIRY_MS);
        let chain_id = self.client.get_context().chain_id;
        let signers = Vec::from_iter(self.keys.iter().map(|key| key as &dyn Signer));
        let transactions = Result::<Vec<_>, _>::from_iter(chunk.iter().map(|(_, operation)| {
            let nonce = Nonce(rand::random());
            let body =
                TransactionBody::new(signers[0], chain_id, nonce, expiry_ms, operation.clone());
            match signers[..] {
                [signer] => Transaction::try_sign(signer, body),
                _ => Transaction::try_sign_jointly(&signers, body),
            }
        }))?;
        let deadline = Some(Instant::now() + self.timeout);
        let options = SubmitOptions { deadline, ..SubmitOptions::default() };
        crate::output::record_submission();
        let results = self.client.submit_all(transactions.clone(), options).await;
        for (((line, _), transaction), result) in chunk.iter().zip(&transactions).zip(results) {
            self.summary.add_result(*line, transaction, result);
        }
        self.progress.inc(chunk.len() as u64);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_used_reference_has_not_paid_an_account_that_this_run_registered() {
        let (recipient, reference) = (PublicKey::ZERO, "R1".to_owned());
        let issue = Operation::IssueMoney { recipient, amount_cents: 1, reference };
        for is_new in [false, true] {
            let mut summary =
                Summary { is_new: [(recipient, is_new)].into(), ..Summary::default() };
            let is_paid = summary.add_if_expected(&issue, TransactionResult::PaymentAlreadyApplied);
            assert_eq!(is_paid, !is_new);
        }
    }
}
