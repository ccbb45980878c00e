use std::path::PathBuf;

use anyhow::Result;
use dalton_client::files::CertificateFile;
use dalton_client::protocol::Denial;
use dalton_client::{LookupError, TransactionState};
use dalton_types::TransactionId;

use crate::connection::{HistoryArguments, ReaderArguments};
use crate::format::describe_certificate;
use crate::output::{Output, Report};
use crate::submission::{report_open_outcome, report_uncommitted, save_certificate};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show whether a transaction is committed (exit status 0), expired (4) or pending (5)
    Get {
        /// The 80 hexadecimal digits that the submitting command printed
        id: TransactionId,
        /// Save the certificate of a committed transaction; the file must not exist
        #[arg(long, value_name = "FILE")]
        certificate: Option<PathBuf>,
        #[command(flatten)]
        reader: ReaderArguments,
        #[command(flatten)]
        sources: HistoryArguments,
    },
    /// Show an operation that --propose has written and, with --key, sign it; needs no connection
    Approve(super::approvals::ApproveArguments),
    /// Submit an operation with its owners' approvals; it executes at most once, and needs no key
    Submit(super::approvals::SubmitArguments),
}

impl Command {
    pub async fn run(self, output: Output) -> Result<Report> {
        let (id, path, reader, sources) = match self {
            Self::Get { id, certificate: path, reader, sources } => (id, path, reader, sources),
            Self::Approve(arguments) => return arguments.run(),
            Self::Submit(arguments) => return arguments.run(output).await,
        };
        let client = sources.create_client()?;
        reader.authenticate_client(&client, None)?;
        let file = match client.get_transaction(id).await {
            Ok(TransactionState::Committed(found)) => Some(CertificateFile {
                certificate: found.certificate,
                transaction: Some(found.transaction),
            }),
            Ok(TransactionState::Expired) => None,
            Ok(TransactionState::Pending) => {
                let cause = "no block holds this id, and it has not expired";
                return Ok(add_id_warning(report_open_outcome(id, "pending", cause)));
            }
            Err(LookupError::Denied(denial @ (Denial::UnknownKey | Denial::Forbidden))) => {
                output.print_notice(&format!("Only the public result is shown: {denial}."));
                let certificate = client.find_public_certificate(id).await?;
                certificate.map(|certificate| CertificateFile { certificate, transaction: None })
            }
            Err(error) => return Err(error.into()),
        };
        let Some(file) = file else {
            let cause = "no block holds this id, and none ever will";
            return Ok(add_id_warning(report_uncommitted(id, "expired", cause)));
        };
        let report = describe_certificate(
            client.get_context(),
            &file.certificate,
            file.transaction.as_ref(),
        );
        let Some(path) = path else { return Ok(report) };
        Ok(save_certificate(report, &file, &path))
    }
}

/// An id has no checksum, so the validators answer a mistyped one as an uncommitted transaction.
fn add_id_warning(mut report: Report) -> Report {
    let warning = "Compare the id with the sender's record: a mistyped id gives the same answer, \
                   even if the payment succeeded.";
    report.text = format!("NOT FOUND. {warning}\nIf the id is exact:\n\n{}", report.text);
    report.json["warning"] = warning.into();
    report
}
