//! `dalton archive verify`.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fs, io};

use anyhow::{Context, Result, anyhow, ensure};
use dalton_archive::{
    Archive, ArchiveError, Scrub, ScrubEvent, ScrubSummary, Store, StoreLocation,
};
use dalton_client::{CheckpointStore, describe_discarded_proof};
use dalton_ledger::Ledger;
use dalton_types::{ArchiveEntry, ChainContext, Genesis, Height, Nonce};
use indicatif::{ProgressBar, ProgressStyle};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::connection::{ConnectionArguments, load_newest_checkpoint};
use crate::output::{ExitStatus, Output, Report, format_field};

const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(2);
const PROGRESS_TEMPLATE: &str = "{wide_bar} {human_pos}/{human_len} blocks, {eta} left";

#[derive(clap::Args)]
#[command(mut_arg("timeout", |argument| argument.default_value("3s")))]
pub struct Arguments {
    /// The archive: a directory, or s3://BUCKET/PREFIX?credentials=FILE&endpoint=URL&region=NAME
    store: String,
    /// The first height to verify
    #[arg(long, value_name = "HEIGHT", default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    from_height: u64,
    /// The last height to verify [default: the last archived one]
    #[arg(long, value_name = "HEIGHT")]
    to_height: Option<u64>,
    /// Also verify the signature of every transaction
    #[arg(long)]
    client_signatures: bool,
    /// Also execute the blocks, from the last archived snapshot below --from-height or from genesis
    #[arg(long)]
    execute: bool,
    /// The account table that the genesis file names, for --execute
    #[arg(long, value_name = "FILE", requires = "execute")]
    account_table: Option<PathBuf>,
    /// An archive of the chain from which to repair damage, possibly this one; repeat for each
    #[arg(long, value_name = "STORE")]
    repair_from: Vec<String>,
    /// Save progress in this file, and continue from it if it exists
    #[arg(long, value_name = "FILE")]
    checkpoint: Option<PathBuf>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Checkpoint {
    version: u8,
    store_id: Nonce,
    from_height: Height,
    client_signatures: bool,
    execute: bool,
    intact_height: Height,
}

impl Arguments {
    pub async fn run(self, output: Output) -> Result<Report> {
        let (genesis, context) = load_newest_checkpoint(&self.connection.genesis)?;
        let context = Arc::new(context);
        if !self.repair_from.is_empty() {
            open_store(&self.store)?.restore_deleted_archive().await.map_err(convert_error)?;
        }
        if let Err(error) = check_checkpoint(&self.store, &context).await {
            let error = error.context(
                "no quorum of validators confirms the checkpoint. A store can be forged, so \
                 keep the checkpoint unless the validators' operators confirm a recovery",
            );
            // A block would prove nothing, because one validator can serve the discarded branch.
            let Ok(client) = self.connection.create_client() else { return Err(error) };
            client.confirm_configurations().await.map_err(|_| error)?;
        }
        let archive = open_archive(&self.store, &context).await?;
        let confirmed_height = match self.to_height {
            None => self.find_confirmed_height(&archive).await,
            Some(_) => Err(anyhow!("--to-height is given")),
        };
        // The confirmation can be newer than the handle.
        archive.refresh_end().await.map_err(convert_error)?;
        let mut repair_sources = Vec::new();
        for location in &self.repair_from {
            repair_sources.push(open_archive(location, &context).await?);
        }
        let (from_height, end) = (Height(self.from_height), archive.get_end().last_height);
        let last_height = self.to_height.map_or(end, Height);
        // A young archive has only blocks after its end.
        ensure!(
            from_height <= last_height.max(Height(1)) && last_height <= end,
            "cannot verify heights {from_height} to {last_height}: the archive ends at height {end}"
        );
        let mut checkpoint = self.load_checkpoint(&archive)?;
        if checkpoint.intact_height > end {
            return Err(ExitStatus::InvalidCertificate.create_error(format!(
                "the store is truncated at height {end}, but --checkpoint records height {} as verified",
                checkpoint.intact_height
            )));
        }
        let first_height = checkpoint.intact_height.add_blocks(1);
        let ledger = match self.execute {
            true => Some(self.load_ledger(&archive, &genesis, context, first_height).await?),
            false => None,
        };
        let start_height = ledger.as_ref().map_or(checkpoint.intact_height, Ledger::get_height);
        let scrub = Scrub {
            heights: first_height..=last_height,
            client_signatures: self.client_signatures,
            ledger,
            repair_sources,
        };

        let bar = ProgressBar::new(last_height.0.saturating_sub(start_height.0));
        bar.set_style(ProgressStyle::with_template(PROGRESS_TEMPLATE)?);
        let print_notice = |text: String| bar.suspend(|| output.print_notice(&text));
        let (started_at, mut saved_at) = (Instant::now(), Instant::now());
        let handle_event = |event| match event {
            ScrubEvent::Progress(summary) => {
                bar.set_position(summary.reached_height.0.saturating_sub(start_height.0));
                checkpoint.intact_height = checkpoint.intact_height.max(summary.intact_height);
                if saved_at.elapsed() >= CHECKPOINT_INTERVAL {
                    saved_at = Instant::now();
                    if let Err(error) = self.save_checkpoint(checkpoint) {
                        print_notice(format!("warning: {error:#}"));
                    }
                }
            }
            ScrubEvent::Repaired(damage) => print_notice(format!("repaired: {damage}")),
            ScrubEvent::Damaged { damage, repair_error } => {
                let cause = repair_error.map(|error| format!("; its repair failed: {error}"));
                print_notice(format!("damaged: {damage}{}", cause.unwrap_or_default()));
            }
        };
        let result = archive.run_scrub(scrub, handle_event).await;
        bar.finish_and_clear();
        let saving = self.save_checkpoint(checkpoint);
        let mut summary = result.map_err(convert_error)?;
        saving?;
        let end_height = archive.get_end().last_height;
        let is_end_verified = confirmed_height.as_ref().is_ok_and(|&height| height <= end_height);
        let end_text = match confirmed_height {
            Ok(height) if is_end_verified => format!("it reaches its confirmed height {height}"),
            Ok(height) => {
                let text =
                    format!("truncated at height {end_height}, but confirmed through {height}");
                output.print_notice(&format!("damaged: the store is {text}"));
                summary.damaged_count += 1;
                text
            }
            Err(error) => format!("not verified, so later blocks may be missing: {error:#}"),
        };
        let mut report = create_report(start_height, summary, started_at.elapsed());
        report.add_field("End", end_text, "is_end_verified", is_end_verified);
        Ok(report)
    }

    /// A truncated store equals an earlier state of itself, so only the ledger can tell them apart.
    async fn find_confirmed_height(&self, archive: &Archive) -> Result<Height> {
        let entries: Vec<ArchiveEntry> = self.connection.create_client()?.list_archives().await?;
        let heights = (entries.into_iter().filter_map(|entry| entry.confirmation))
            .filter(|confirmation| confirmation.store_id.0 == archive.get_store_id().0)
            .map(|confirmation| confirmation.height);
        let height = heights.max().filter(|&height| height > Height(0));
        height.context("the ledger has no confirmation of this store")
    }

    async fn load_ledger(
        &self,
        archive: &Archive,
        genesis: &Genesis,
        context: Arc<ChainContext>,
        first_height: Height,
    ) -> Result<Ledger> {
        // The scrub reports or repairs a skipped snapshot, because it then starts below it.
        let (mut end_height, mut damage) = (first_height, None);
        while let Some(height) = archive.find_snapshot(end_height.subtract_blocks(1)).await?
            && height < end_height
        {
            match archive.read_snapshot(height).await {
                Err(error) if error.is_damage() => (end_height, damage) = (height, Some(error)),
                snapshot => return Ok(Ledger::from_snapshot(context, &snapshot?.bytes[..])?),
            }
        }
        let read_table = |path: &PathBuf| {
            fs::read(path).with_context(|| format!("cannot read {}", path.display()))
        };
        let table = self.account_table.as_ref().map(read_table).transpose()?;
        Ledger::from_genesis(context, genesis, table.as_deref()).map_err(|error| match damage {
            Some(damage) => ExitStatus::InvalidCertificate.create_error(format!(
                "{damage}, and execution cannot start from genesis: {error}"
            )),
            None => error.into(),
        })
    }

    fn load_checkpoint(&self, archive: &Archive) -> Result<Checkpoint> {
        let initial = Checkpoint {
            version: 1,
            store_id: archive.get_store_id(),
            from_height: Height(self.from_height),
            client_signatures: self.client_signatures,
            execute: self.execute,
            intact_height: Height(self.from_height - 1),
        };
        let Some(path) = &self.checkpoint else { return Ok(initial) };
        let describe_file = || format!("cannot read checkpoint {}", path.display());
        let saved: Checkpoint = match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return self.save_checkpoint(initial).map(|()| initial);
            }
            bytes => serde_json::from_slice(&bytes.with_context(describe_file)?)
                .with_context(describe_file)?,
        };
        ensure!(
            saved == Checkpoint { intact_height: saved.intact_height, ..initial },
            "checkpoint {} is of another archive, --from-height, --client-signatures or --execute",
            path.display()
        );
        Ok(saved)
    }

    fn save_checkpoint(&self, checkpoint: Checkpoint) -> Result<()> {
        let Some(path) = &self.checkpoint else { return Ok(()) };
        let replace_file = || -> Result<()> {
            let directory = std::path::absolute(path)?.with_file_name("");
            let file = tempfile::NamedTempFile::new_in(directory)?;
            serde_json::to_writer_pretty(&file, &checkpoint)?;
            file.as_file().sync_all()?;
            Ok(file.persist(path).map(drop)?)
        };
        replace_file().with_context(|| format!("cannot write checkpoint {}", path.display()))
    }
}

fn open_store(location: &str) -> Result<Store> {
    Ok(StoreLocation::from(location.to_owned()).open_store(Path::new(""))?)
}

async fn open_archive(location: &str, context: &Arc<ChainContext>) -> Result<Archive> {
    Archive::open(open_store(location)?, context.clone()).await.map_err(convert_error)
}

/// Fails if the store holds a recovery in place of a proof of the checkpoint, against which its
/// later blocks would seem damaged. If those are the checkpoint's, the stored proof is the damage.
async fn check_checkpoint(location: &str, context: &ChainContext) -> Result<()> {
    let Some(trusted) = &context.checkpoint else { return Ok(()) };
    let genesis_context = Arc::new(ChainContext { checkpoint: None, ..context.clone() });
    let archive = open_archive(location, &genesis_context).await?;
    let (stored, last_hash) =
        (archive.get_configurations(), archive.get_last_header().configuration_hash);
    if trusted.find_context(last_hash).is_ok() && stored.find_context(last_hash).is_err() {
        return Ok(());
    }
    let store = CheckpointStore::find_default();
    describe_discarded_proof(trusted, stored.get_proofs(), store.as_ref())
        .map_or(Ok(()), |message| Err(anyhow!(message)))
}

fn convert_error(error: ArchiveError) -> anyhow::Error {
    let is_invalid = error.is_damage() || matches!(error, ArchiveError::Replay(_));
    let status = if is_invalid { ExitStatus::InvalidCertificate } else { ExitStatus::Failure };
    status.create_error(error)
}

fn create_report(start_height: Height, summary: ScrubSummary, duration: Duration) -> Report {
    let ScrubSummary { block_count, transaction_count, snapshot_count, damaged_count, .. } =
        summary;
    let verdict = match (damaged_count, block_count) {
        (0, 0) => format!("nothing to verify after height {start_height}"),
        (0, _) => format!("valid from height {} to {}", start_height.0 + 1, summary.reached_height),
        _ => format!("invalid; unrepaired errors: {damaged_count}"),
    };
    let (seconds, rate) =
        (duration.as_secs_f64(), transaction_count as f64 / duration.as_secs_f64());
    let counts = format!(
        "{block_count} blocks, {transaction_count} transactions and {snapshot_count} snapshots \
         in {seconds:.1} s ({rate:.0} tx/s)"
    );
    let mut report = Report::new(format_field("Verified", counts), json!(summary));
    report.text += &format_field("Repairs", summary.repaired_count);
    report.add_field("Archive", verdict, "is_valid", damaged_count == 0);
    report.json["first_height"] = json!(start_height.add_blocks(1));
    if damaged_count > 0 {
        report.status = ExitStatus::InvalidCertificate;
    }
    report
}
