use std::fs::File;
use std::io::BufReader;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use dalton_audit::{Audit, AuditSpool, BookEntry, verify_stream};
use dalton_client::files;
use dalton_types::{
    AuctionId, BidAward, BidContent, EventStatus, Height, Operation, PublicKey, Timestamp,
    Transaction, TransactionId,
};
use serde::Serialize;
use serde_json::json;

use super::convert_lookup_error;
use crate::connection::{HistoryArguments, ReaderArguments, load_newest_checkpoint};
use crate::format::{format_auction, format_name, format_path, format_time};
use crate::output::{ExitStatus, Report, format_field};
use crate::submission::check_creatable;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("source").required(true).args(["auction", "verify"]))]
pub struct Arguments {
    /// The finished auction to export
    #[arg(value_name = "ID")]
    auction: Option<AuctionId>,
    /// The audit file to create; it must not exist [default: audit-ID.bin]
    #[arg(long, value_name = "FILE", conflicts_with = "verify")]
    output: Option<PathBuf>,
    /// Verify this audit file offline, with only the genesis file
    #[arg(long, value_name = "FILE")]
    verify: Option<PathBuf>,
    /// Also write the verified bid book as CSV; the file must not exist
    #[arg(long, value_name = "FILE")]
    csv: Option<PathBuf>,
    #[command(flatten)]
    reader: ReaderArguments,
    #[command(flatten)]
    sources: HistoryArguments,
}

/// Every cell is an integer, a hexadecimal id, a time or a fixed name. None holds text that a user
/// chose, so a spreadsheet finds no formula, and none has a decimal separator.
#[derive(Serialize)]
struct BookRow {
    height: Height,
    index: u32,
    block_time: String,
    block_time_ms: Timestamp,
    transaction_id: TransactionId,
    kind: &'static str,
    /// The file has no bidder, id or version of a refused bid.
    bidder: Option<PublicKey>,
    bid_id: Option<u32>,
    version: Option<u32>,
    status: EventStatus,
    amount_cents: Option<u64>,
    rate_ppm: Option<i32>,
    awarded_cents: Option<u64>,
    awarded_rate_ppm: Option<i32>,
}

const BOOK_HEADER: &str = "height,index,block_time,block_time_ms,transaction_id,kind,bidder,bid_id,\
                           version,status,amount_cents,rate_ppm,awarded_cents,awarded_rate_ppm\n";

impl Arguments {
    pub async fn run(self) -> Result<Report> {
        if let Some(path) = &self.csv {
            check_creatable(path).with_context(|| format!("CSV file {}", path.display()))?;
        }
        let path = match self.auction {
            Some(id) => self.export_file(id).await?,
            None => self.verify.context("neither an auction nor --verify is given")?,
        };
        let (_, context) = load_newest_checkpoint(&self.sources.connection.genesis)?;
        let audit = File::open(&path)
            .and_then(|file| verify_stream(BufReader::new(file), Arc::new(context)))
            .with_context(|| format!("audit file {}", path.display()))?;
        let audit = audit.map_err(|cause| {
            let message = format!("audit file {} is invalid: {cause}", path.display());
            ExitStatus::InvalidCertificate.create_error(message)
        })?;
        let mut report = describe_audit(&audit);
        report.text.insert_str(0, &format_auction(&audit.auction));
        report.add_field("Audit file", path.display(), "audit_file", format_path(&path));
        if let Some(path) = &self.csv {
            files::save_file("CSV", path, &format_book(&audit.book)?)?;
            report.add_field("Bid book", path.display(), "csv_file", format_path(path));
        }
        Ok(report)
    }

    async fn export_file(&self, id: AuctionId) -> Result<PathBuf> {
        let default_path = || format!("audit-{}.bin", hex::encode(&id.0[..8])).into();
        let path = self.output.clone().unwrap_or_else(default_path);
        check_creatable(&path).with_context(|| format!("audit file {}", path.display()))?;
        let client = match self.sources.list_sole_archives()?.is_empty() {
            true => self.sources.connection.create_current_client().await?,
            false => self.sources.create_client()?,
        };
        self.reader.authenticate_client(&client, None)?;
        let output_directory = std::path::absolute(&path)?.with_file_name("");
        let describe_spool = || format!("temporary file in {}", output_directory.display());
        let create_spool = || {
            tempfile::tempfile_in(&output_directory)
                .map(AuditSpool::new)
                .with_context(describe_spool)
        };
        let add_block = |spool: &mut AuditSpool<File>, block| {
            spool.prepend_block(block).with_context(describe_spool)
        };
        let spool = client.fold_auction_history(id, create_spool, add_block).await;
        let spool = spool
            .map_err(|error| error.downcast().map_or_else(|error| error, convert_lookup_error))?;
        let chain = client.get_known_configurations();
        files::save_stream("audit", &path, |file| spool.write_file(&chain, id, file))?;
        Ok(path)
    }
}

/// Says what was verified. The text leaves out the auction's terms and result.
pub fn describe_audit(audit: &Audit) -> Report {
    let Audit { auction, book, block_count, signed_timestamp_count } = audit;
    let mut status_counts = std::collections::BTreeMap::<_, usize>::new();
    for entry in book {
        *status_counts.entry(format_name(entry.outcome.status)).or_default() += 1;
    }
    let counts: Vec<_> =
        status_counts.iter().map(|(name, count)| format!("{count} {name}")).collect();
    let steps = book.iter().flat_map(|entry| &entry.outcome.steps).map(|step| step.content);
    let decrypted_count = book.iter().map(|it| it.outcome.content).chain(steps).flatten().count();
    let clearing = match auction.get_result() {
        Some(_) => {
            format!("{decrypted_count} bids decrypt, and give the certified result and awards")
        }
        None => "the auction is certified as voided, so no bid is opened".to_owned(),
    };
    let exception = if auction.records_refusals() { "" } else { ", but for later refusals," };
    let text = [
        format!("{block_count} block times follow from {signed_timestamp_count} signed timestamps"),
        format!(
            "the book is complete{exception} with {} events: {}",
            book.len(),
            counts.join(", ")
        ),
        clearing,
    ];
    let json = json!({
        "is_valid": true,
        "auction": auction,
        "block_count": block_count,
        "signed_timestamp_count": signed_timestamp_count,
        "event_count": book.len(),
        "has_all_refusals": auction.records_refusals(),
        "status_counts": status_counts,
    });
    Report::new(
        text.map(|line| format_field("Verified", line.trim_end_matches(": "))).concat(),
        json,
    )
}

fn format_book(book: &[BookEntry]) -> Result<Vec<u8>> {
    // The writer would derive no header for a book without rows.
    let mut writer =
        csv::WriterBuilder::new().has_headers(false).from_writer(Vec::from(BOOK_HEADER));
    for &BookEntry { height, index, ref recorded, ref outcome } in book {
        let body = recorded.transaction.as_ref().map(Transaction::get_body);
        let (kind, bid_id, version) = match body.map(|body| &body.operation) {
            Some(&Operation::Bid { bid_id, version, .. }) => ("bid", Some(bid_id), Some(version)),
            Some(&Operation::WithdrawBid { bid_id, version, .. }) => {
                ("withdrawal", Some(bid_id), Some(version))
            }
            Some(operation) if let Some(ladder) = operation.iter_ladders().next() => {
                ("ladder", None, Some(ladder.version))
            }
            _ => ("bid", None, None),
        };
        let create_row =
            |kind, bid_id, status, content: Option<BidContent>, award: Option<BidAward>| BookRow {
                height,
                index,
                block_time: format_time(recorded.block_time_ms),
                block_time_ms: recorded.block_time_ms,
                transaction_id: recorded.entry.id,
                kind,
                bidder: body.map(|body| body.sender),
                bid_id,
                version,
                status,
                amount_cents: content.map(|content| content.amount_cents),
                rate_ppm: content.and_then(|content| content.rate_ppm),
                awarded_cents: award.map(|award| award.amount_cents),
                awarded_rate_ppm: award.map(|award| award.rate_ppm),
            };
        writer.serialize(create_row(
            kind,
            bid_id,
            outcome.status,
            outcome.content,
            outcome.award,
        ))?;
        for step in &outcome.steps {
            writer.serialize(create_row(
                "step",
                Some(step.bid_id),
                step.status,
                step.content,
                step.award,
            ))?;
        }
    }
    Ok(writer.into_inner()?)
}
