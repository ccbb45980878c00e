use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use dalton_client::files::{self, AnyCertificate, CertificateFile, FileErrorCause};
use dalton_types::ChainContext;

use crate::connection::load_newest_checkpoint;
use crate::format::{describe_certificate, describe_event_certificate, format_text};
use crate::output::{ExitStatus, Report};

#[derive(clap::Args)]
pub struct Arguments {
    /// The certificate file of a transaction, an auction result or an award
    certificate: PathBuf,
    /// The chain's genesis file or a checkpoint, from a source that you trust
    #[arg(long, value_name = "FILE", env = "DALTON_GENESIS")]
    genesis: PathBuf,
}

impl Arguments {
    pub fn run(self) -> Result<Report> {
        verify_file(&self.certificate, &self.genesis)
    }
}

pub fn verify_file(path: &Path, genesis_file: &Path) -> Result<Report> {
    let (genesis, context) = load_newest_checkpoint(genesis_file)?;
    let file = files::load_any_certificate(path).map_err(|error| match error.cause {
        FileErrorCause::Io(_) => error.into(),
        FileErrorCause::NotUtf8 => ExitStatus::InvalidCertificate.create_error(format!(
            "{error}. For an audit file, run `dalton auction audit --verify FILE`"
        )),
        _ => ExitStatus::InvalidCertificate.create_error(error),
    })?;
    let mut report = verify_content(&context, &file).map_err(|cause| {
        let message = format!("certificate {} is invalid: {cause}", path.display());
        ExitStatus::InvalidCertificate.create_error(message)
    })?;

    let verdict =
        format!("valid for chain {} ({})", format_text(&genesis.chain_name), context.chain_id);
    report.add_field("Certificate", verdict, "is_valid", true);
    report.json["chain_id"] = serde_json::json!(context.chain_id);
    Ok(report)
}

fn verify_content(context: &ChainContext, file: &AnyCertificate) -> Result<Report> {
    match file {
        AnyCertificate::Event(certificate) => {
            certificate.verify(context)?;
            Ok(describe_event_certificate(context, certificate))
        }
        AnyCertificate::Transaction(CertificateFile { certificate, transaction }) => {
            certificate.verify(context)?;
            if let Some(transaction) = transaction {
                let is_certified = transaction.get_id() == certificate.inclusion.entry.id;
                ensure!(is_certified, "the transaction is not the certified one");
                dalton_client::verify_certified_transaction(transaction, context)?;
            }
            Ok(describe_certificate(context, certificate, transaction.as_ref()))
        }
    }
}
