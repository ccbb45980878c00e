//! `transaction approve` and `transaction submit`.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use dalton_client::approvals::OperationFile;
use dalton_client::{SharedConfigurations, SubmitOptions, load_signer};
use dalton_types::{ChainContext, Operation};

use super::update_check::check_update;
use crate::connection::{ConnectionArguments, ReaderArguments, load_newest_checkpoint};
use crate::format::{describe_proposal, format_path, format_time};
use crate::output::{Output, Report, record_submission};
use crate::runtime::Interrupts;
use crate::submission::{Submission, choose_certificate_path};

#[derive(clap::Args)]
pub struct ApproveArguments {
    /// A file from --propose, or another owner's approval of it
    file: PathBuf,
    /// The chain's genesis file, from a source that you trust
    #[arg(long, value_name = "FILE", env = "DALTON_GENESIS")]
    genesis: PathBuf,
    /// The owner's key file, or a pkcs11: URI
    #[arg(long, value_name = "FILE", requires = "output")]
    key: Option<PathBuf>,
    /// The approval file to create; it must not exist
    #[arg(long, short, value_name = "FILE", requires = "key")]
    output: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct SubmitArguments {
    /// The approval files of one proposal
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
    /// The certificate file to create; it must not exist [default: certificate-ID.json]
    #[arg(long, value_name = "FILE")]
    certificate: Option<PathBuf>,
    /// As for `validator submit`, if the operation changes the configuration
    #[arg(long)]
    force: bool,
    #[command(flatten)]
    reader: ReaderArguments,
    #[command(flatten)]
    connection: ConnectionArguments,
}

fn load_verified_file(path: &Path, context: &ChainContext) -> Result<OperationFile> {
    let file = OperationFile::load(path)?;
    file.verify(context).with_context(|| format!("proposal file {}", path.display()))?;
    Ok(file)
}

impl ApproveArguments {
    pub fn run(self) -> Result<Report> {
        let context = Arc::new(load_newest_checkpoint(&self.genesis)?.1);
        let trusted = SharedConfigurations::new(context.clone());
        let mut file = load_verified_file(&self.file, &context)?;
        let Some((key, path)) = self.key.zip(self.output) else {
            file.verify_bid(Some(&trusted))?;
            let mut report = describe_proposal(&file)?;
            report.text += "\nNothing is signed. To sign it, add --key and --output.";
            return Ok(report);
        };
        file.add_approval(&load_signer(&key, None)?, Some(&trusted))?;
        file.verify(&context)?;
        file.save(&path)?;
        let mut report = describe_proposal(&file)?;
        report.add_field("Approval", path.display(), "approval_file", format_path(&path));
        Ok(report)
    }
}

impl SubmitArguments {
    pub async fn run(self, output: Output) -> Result<Report> {
        let client = self.connection.create_client()?;
        let mut file = load_verified_file(&self.files[0], client.get_context())?;
        for path in &self.files[1..] {
            file.merge_approvals(load_verified_file(path, client.get_context())?)?;
        }
        ensure!(
            !file.approvals.is_empty(),
            "no file holds an approval; see `dalton transaction approve`"
        );
        if file.proposal.operation.has_ladders() {
            let account = self.reader.account.or(Some(file.proposal.account));
            ReaderArguments { account, ..self.reader }.authenticate_client(&client, None)?;
        }
        if let Operation::UpdateConfiguration { update, .. } = &file.proposal.operation {
            check_update(&client, update, self.force).await?;
        }
        let now_ms = client
            .get_cluster_time()
            .await
            .context("nothing was submitted, because the cluster is unavailable")?;
        let (expiry_ms, expiry) = (file.proposal.expiry_ms, format_time(file.proposal.expiry_ms));
        ensure!(
            now_ms < expiry_ms,
            "the proposal expired at {expiry}; before you propose it again, check in the account's \
             statement that nobody submitted it earlier"
        );
        let transaction = file.proposal.create_transaction(&file.approvals, now_ms);
        transaction.check_format(client.get_context().chain_id).with_context(|| {
            format!(
                "nothing was submitted, because the proposal with {} approvals is invalid",
                file.approvals.len()
            )
        })?;
        let certificate_path =
            choose_certificate_path(self.certificate.as_deref(), transaction.get_id(), None)?;
        let mut interrupts = Interrupts::register()?;
        output.print_notice(&format!("Submitting transaction {}", transaction.get_id()));
        record_submission();
        let deadline = Some(Instant::now() + self.connection.timeout);
        let outcome = client.submit_with_options(
            transaction.clone(),
            SubmitOptions { deadline, ..SubmitOptions::default() },
        );
        let result = interrupts.run_until_signal(outcome).await;
        let submission =
            Submission::Sent { transaction: Box::new(transaction), certificate_path, result };
        Ok(submission.create_full_report(&client, &mut interrupts).await)
    }
}
