//! Reading the store back, repairing it, and deciding which height may be confirmed.
//!
//! New windows and damaged windows are treated alike: each is in a [`Run`] until it has been read
//! back. The verified height is the one before the first run. It is confirmed only after a check
//! that the store still holds it.
//!
//! A window that no source can supply is *lost*: it is reported and retried, and the verified height
//! passes it once the store has the blocks of it that remain. That endangers no last copy, because
//! no confirmation's ranges include a lost block. Damage to its fragments puts it in a run again.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::error::Error;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use dalton_archive::{
    ArchiveError, DeletionSweep, Inventory, MIN_STAGING_FILE_AGE, VerifiedWindow, WindowNumber,
    ignore_damage,
};
use dalton_types::{Digest, Height, HeightRange};
use rand::seq::IndexedRandom;
use tokio::time::{Instant, sleep};

use crate::confirmation::{CheckedHeight, RENEWAL_INTERVAL};
use crate::coverage::{Coverage, MIN_CHECKED_WINDOW_COUNT};
use crate::progress::{Progress, Run, replace_file};
use crate::repair::{RepairError, find_parent, repair_window};
use crate::salvage::{Salvage, salvage_window};
use crate::snapshots::scrub_snapshots;
use crate::source::{BlockSource, SILENT_ARCHIVE_DELAY};
use crate::{CHECK_ACTIVITY, Context, READ_ACTIVITY};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A small archive is scrubbed more often than its period requires.
const MAX_SCRUB_INTERVAL: Duration = Duration::from_secs(600);
const SWEEP_INTERVAL: Duration = Duration::from_secs(20);
/// With this many runs that cannot be repaired, the search for more pauses.
const MAX_RUN_COUNT: usize = 64;
/// While the node catches up, a check is followed by this multiple of its duration without one.
/// The same applies to a failed retry of a lost window, and to the first pass of the sweep.
const PAUSE_FACTOR: u32 = 4;
/// After verifying changed windows for this long, a check leaves the others to the next check.
const MAX_VERIFICATION_DURATION: Duration = Duration::from_secs(10);
/// The pause after a lost window is salvaged again: this long, plus this multiple of the duration.
const SALVAGE_INTERVAL: Duration = Duration::from_secs(2);
const SALVAGE_PAUSE_FACTOR: u32 = 10;
/// A check covers the fragments of this many of the newest windows. The salvage covers all.
const MAX_CHECKED_FRAGMENT_WINDOW_COUNT: usize = 64;
const MAX_DESCRIBED_LOSSES: usize = 4;
const CLEANUP_INTERVAL: Duration = Duration::from_secs(86_400);
const PROOF_INTERVAL: Duration = Duration::from_secs(20);
const SAVE_ACTIVITY: &str = "save the progress";

#[derive(Debug, thiserror::Error)]
#[error("window {number}: {damage}{cause}")]
struct ReadBackError {
    number: WindowNumber,
    /// Why a repair was attempted, or empty.
    damage: String,
    cause: RepairError,
}

pub struct Auditor {
    context: Arc<Context>,
    progress: Progress,
    inventory_path: PathBuf,
    saved_inventory_digest: Digest,
    coverage: Coverage,
    sweep: DeletionSweep,
    next_sweep_at: Instant,
    /// Until then, a higher verified height starts no check.
    check_paused_until: Instant,
    /// By window, the block that its last repair lacked.
    missing_blocks: BTreeMap<WindowNumber, Height>,
    /// By the first window of a run, since when the sources have denied the run's blocks.
    denial_times: BTreeMap<WindowNumber, Instant>,
    /// The lost window to retry next, because the one before it has just been stored.
    next_lost_window: Option<WindowNumber>,
    next_salvage_window: WindowNumber,
}

impl Context {
    /// Returns once the failed reads and the suspect windows so far would survive a crash.
    pub(super) fn save_failed_reads(&self) {
        let result = self.progress_file.lock().save_failed_reads();
        self.record_result(SAVE_ACTIVITY, result);
    }
}

/// Keeps a read error that any lookup has met among the failures, until the object is readable or
/// deleted.
pub async fn report_read_errors(context: &Context) -> Infallible {
    loop {
        let report_damage = |number| context.archive.report_suspect_window(number);
        let result = context.archive.get_store().retry_failed_reads(report_damage).await;
        context.record_result(READ_ACTIVITY, result);
        sleep(RETRY_DELAY).await;
    }
}

/// Gives the confirmations the roots of the windows that an earlier or other process has written.
async fn prove_old_windows(context: &Context) -> Infallible {
    let mut first_window = 0;
    loop {
        let result = context.archive.prove_old_windows(first_window).await;
        match context.record_result("prove the indexes", result) {
            Some(next_window) if next_window > first_window => first_window = next_window,
            Some(_) => sleep(PROOF_INTERVAL).await,
            None => sleep(RETRY_DELAY).await,
        }
    }
}

async fn delete_staging_files(context: &Context) -> Infallible {
    // The files of the previous process are old enough in the second pass.
    let mut interval = MIN_STAGING_FILE_AGE;
    loop {
        if let Err(error) = context.archive.get_store().delete_staging_files().await {
            tracing::warn!(%error, "cannot delete the files of interrupted writes");
        }
        sleep(std::mem::replace(&mut interval, CLEANUP_INTERVAL)).await;
    }
}

impl Auditor {
    pub fn load(context: Arc<Context>) -> Self {
        let (path, archive) =
            (context.config.resolve_path(&context.config.progress_file), &context.archive);
        let inventory_path = path.with_added_extension("inventory");
        let inventory = (std::fs::read(&inventory_path).ok())
            .and_then(|bytes| Inventory::from_bytes(archive.clone(), &bytes).ok())
            .unwrap_or_else(|| Inventory::new(archive.clone()));
        let progress = context.progress_file.lock().get_progress();
        Self {
            progress,
            inventory_path,
            saved_inventory_digest: Digest::ZERO,
            coverage: Coverage::new(archive.clone(), inventory),
            sweep: DeletionSweep::default(),
            next_sweep_at: Instant::now(),
            denial_times: BTreeMap::new(),
            check_paused_until: Instant::now(),
            missing_blocks: BTreeMap::new(),
            next_lost_window: None,
            next_salvage_window: 0,
            context,
        }
    }

    pub async fn audit_store(self) -> Infallible {
        let context = self.context.clone();
        // On a failing store, one iteration of the audit can take minutes.
        let save_failed_reads = async {
            loop {
                context.save_failed_reads();
                sleep(POLL_INTERVAL).await;
            }
        };
        tokio::select! {
            never = self.run_audit_loop() => never,
            never = save_failed_reads => never,
            never = prove_old_windows(&context) => never,
            never = delete_staging_files(&context) => never,
        }
    }

    async fn run_audit_loop(mut self) -> Infallible {
        let context = self.context.clone();
        let [mut next_scrub_at, mut next_read_at, mut next_retry_at, mut next_salvage_at] =
            [Instant::now(); 4];
        loop {
            self.publish_height().await;
            let mut has_advanced = false;
            if Instant::now() >= next_read_at {
                let (started_at, had_loss) = (Instant::now(), !self.progress.lost_runs.is_empty());
                let result;
                (has_advanced, result) = self.advance_runs().await;
                // Every source has just been asked for this window, so its loss is reported first.
                if !had_loss && !self.progress.lost_runs.is_empty() {
                    [next_retry_at, next_salvage_at] = [Instant::now() + started_at.elapsed(); 2];
                }
                if context.record_result("read back or repair", result).is_none() && !has_advanced {
                    next_read_at = Instant::now() + RETRY_DELAY;
                }
            }
            if self.next_lost_window.is_some() || Instant::now() >= next_retry_at {
                let started_at = Instant::now();
                has_advanced |= self.retry_lost_window().await;
                next_retry_at = Instant::now() + RETRY_DELAY + PAUSE_FACTOR * started_at.elapsed();
            }
            if Instant::now() >= next_salvage_at {
                let started_at = Instant::now();
                context.record_result("salvage a lost window", self.salvage_next_window().await);
                next_salvage_at =
                    Instant::now() + SALVAGE_INTERVAL + SALVAGE_PAUSE_FACTOR * started_at.elapsed();
            }
            // A success here must not clear the failure at which the scrub has stopped.
            if self.progress.runs.len() < MAX_RUN_COUNT
                && let Some(number) = context.archive.take_suspect_window()
                && let failure @ Err(_) = self.check_window(number).await
            {
                context.record_result("scrub", failure);
            }
            if Instant::now() >= self.next_sweep_at {
                context.record_result("list old windows", self.sweep_old_windows().await);
            }
            if Instant::now() >= next_scrub_at {
                let window_count = context.archive.list_all_windows().count().max(1);
                let period = Duration::from_secs(context.config.scrub_period_seconds.into());
                next_scrub_at =
                    Instant::now() + period.div_f64(window_count as f64).min(MAX_SCRUB_INTERVAL);
                context.record_result("scrub", self.scrub_next_window().await);
            }
            let result = context.progress_file.lock().save_progress(self.progress.clone());
            context.record_result(SAVE_ACTIVITY, result);
            if !has_advanced {
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    /// Reads back one window of each run. Returns whether any run has advanced, and a failure.
    async fn advance_runs(&mut self) -> (bool, Result<(), Box<dyn Error>>) {
        let windows = self.context.archive.list_all_windows();
        self.progress.remove_lost_windows(0..windows.start);
        let (mut has_advanced, mut result) = (false, Ok(()));
        for index in 0..self.progress.runs.len() {
            let mut run = self.progress.runs[index];
            run.first_window = run.first_window.max(windows.start);
            if windows.contains(&run.first_window) {
                match self.advance_run(run).await {
                    Ok(rest) => (self.progress.runs[index], has_advanced) = (rest, true),
                    Err(error) => result = Err(error),
                }
            }
        }
        self.progress.runs.retain(|run| run.first_window < run.end_window);
        (has_advanced, result)
    }

    /// Returns the rest of `run`. Damage often spans windows, so a run ends only with intact blocks.
    async fn advance_run(&mut self, mut run: Run) -> Result<Run, Box<dyn Error>> {
        let denied_since = self.denial_times.remove(&run.first_window);
        let is_final = match self.read_back_window(run.first_window).await {
            Ok((window, was_damaged)) => {
                run.first_window += 1;
                run.parent_height = window.last_header.height;
                !was_damaged && !window.is_empty()
            }
            Err(error) => {
                let Some(end_window) = self.find_end_of_loss(&error) else {
                    return Err(error.into());
                };
                let denied_since = denied_since.unwrap_or_else(Instant::now);
                self.denial_times.insert(run.first_window, denied_since);
                if matches!(&error.cause, RepairError::NoSource(cause) if !cause.is_lost(denied_since))
                    && self.progress.find_lost_run(run.first_window).is_none()
                {
                    return Err(error.into());
                }
                let Salvage { next_window: end_window, archive_failure, writer } =
                    salvage_window(&self.context, run.first_window..end_window).await?;
                if let Some(failure) = archive_failure
                    && denied_since.elapsed() < SILENT_ARCHIVE_DELAY
                {
                    return Err(failure.into());
                }
                writer.delete_damaged_fragments().await?;
                tracing::error!(%error, end_window, "blocks are lost; continuing without them");
                self.progress.add_lost_run(Run { end_window, ..run });
                // Consecutive lost windows share one delay.
                self.denial_times.remove(&run.first_window);
                run.first_window = end_window;
                let is_final = self.progress.find_lost_run(end_window).is_some();
                self.denial_times.extend((!is_final).then_some((end_window, denied_since)));
                is_final
            }
        };
        run.end_window = run.end_window.max(run.first_window + u64::from(!is_final));
        Ok(run)
    }

    /// Returns an upper bound on the end of the loss that `error` shows, or `None` if it shows none.
    fn find_end_of_loss(
        &self,
        &ReadBackError { number, ref cause, .. }: &ReadBackError,
    ) -> Option<WindowNumber> {
        let earlier_loss = self.progress.find_lost_run(number.saturating_sub(1));
        match (cause, earlier_loss) {
            (RepairError::NoSource(error), _) => error.is_denied.then_some(number + 1),
            // A validator that does not answer can hold blocks, so each failure only doubles the loss.
            (RepairError::NoParent, Some(loss)) => {
                Some((2 * number - loss.first_window).max(number + 1))
            }
            _ => None,
        }
    }

    /// Visits the lost windows in rotation, because fragments can be damaged and sources can return.
    async fn salvage_next_window(&mut self) -> Result<(), RepairError> {
        let find_windows = |first_window: WindowNumber| {
            (self.progress.lost_runs.iter())
                .map(|run| run.first_window.max(first_window)..run.end_window)
                .filter(|numbers| !numbers.is_empty())
                .min_by_key(|numbers| numbers.start)
        };
        if let Some(numbers) = find_windows(self.next_salvage_window).or_else(|| find_windows(0)) {
            self.next_salvage_window = numbers.start + 1;
            self.check_fragments(numbers.start).await?;
            let salvage = salvage_window(&self.context, numbers).await?;
            self.next_salvage_window = salvage.next_window;
            salvage.archive_failure.map_or(Ok(()), Err)?;
        }
        Ok(())
    }

    /// If a fragment of a lost window is damaged, adds a run that salvages the window again.
    async fn check_fragments(&mut self, number: WindowNumber) -> Result<(), ArchiveError> {
        let (Some(loss), None) =
            (self.progress.find_lost_run(number), self.progress.find_run(number))
        else {
            return Ok(());
        };
        match self.coverage.inventory.verify_fragments(number).await {
            Err(error) if error.is_damage() => {
                tracing::error!(%error, "a fragment is damaged; lowering the confirmation");
                self.progress.add_run(Run { first_window: number, end_window: number + 1, ..loss });
                Ok(())
            }
            result => result,
        }
    }

    /// Verifies a window, after rewriting it if it is damaged. Also returns whether it was.
    async fn read_back_window(
        &mut self,
        number: WindowNumber,
    ) -> Result<(VerifiedWindow, bool), ReadBackError> {
        let (context, mut damage) = (&self.context, String::new());
        let verify_or_repair = async {
            context.archive.check_store_id().await?;
            damage = match self.coverage.inventory.verify_window(number).await {
                Ok(window) if window.is_partial() => "it lacks its first blocks, and ".to_owned(),
                Err(error) if error.is_damage() => format!("{error}, and "),
                result => return Ok((result?, false)),
            };
            repair_window(context, number).await?;
            tracing::warn!("window {number}: {damage}it is repaired");
            context.state.lock().repaired_window_count += 1;
            Ok((self.coverage.inventory.verify_window(number).await?, true))
        };
        let result = verify_or_repair.await;
        self.missing_blocks.remove(&number);
        match &result {
            Ok(_) => self.progress.remove_lost_windows(number..number + 1),
            Err(RepairError::NoSource(error)) => {
                self.missing_blocks.insert(number, error.height);
            }
            // The window before it has been damaged since it was read back.
            Err(RepairError::NoParent) if self.progress.find_lost_run(number - 1).is_none() => {
                context.archive.report_suspect_window(number - 1);
            }
            Err(_) => {}
        }
        result.map_err(|cause| ReadBackError { number, damage, cause })
    }

    /// Returns whether a lost window is intact now.
    async fn retry_lost_window(&mut self) -> bool {
        // The store knows the header before the first window of a run, so that one is tried most.
        let select_window = |run: &Run| match rand::random() {
            true => run.first_window,
            false => rand::random_range(run.list_windows()),
        };
        let number = (self.next_lost_window.take())
            .filter(|&number| self.progress.find_lost_run(number).is_some())
            .or_else(|| self.progress.lost_runs.choose(&mut rand::rng()).map(select_window));
        let Some(number) = number else { return false };
        // A repair reads the whole window, so what it lacked last time is tried first.
        if find_parent(&self.context, number).await.is_err() {
            return false;
        }
        if let Some(&height) = self.missing_blocks.get(&number)
            && self.context.archive.read_block(height).await.is_err()
            && BlockSource::new(&self.context).read_certified_block(height).await.is_err()
        {
            return false;
        }
        let result = self.read_back_window(number).await;
        self.next_lost_window = result.is_ok().then_some(number + 1);
        result.is_ok()
    }

    /// Looks for deletions before the windows that every check lists.
    async fn sweep_old_windows(&mut self) -> Result<(), ArchiveError> {
        let (archive, started_at) = (&self.context.archive, Instant::now());
        self.next_sweep_at = started_at + SWEEP_INTERVAL;
        let numbers = archive.list_all_windows().start
            ..self.progress.get_first_new_window().saturating_sub(MIN_CHECKED_WINDOW_COUNT);
        let suspects = self.sweep.list_suspect_windows(archive, &numbers).await?;
        if !self.sweep.has_listed_all(&numbers) {
            self.next_sweep_at = Instant::now() + RETRY_DELAY + PAUSE_FACTOR * started_at.elapsed();
        }
        // A run continues over consecutive damage, and the next step finds the rest.
        let deadline = Instant::now() + MAX_VERIFICATION_DURATION;
        for number in suspects.into_iter().take_while(|_| Instant::now() < deadline) {
            self.check_window(number).await?;
        }
        Ok(())
    }

    async fn scrub_next_window(&mut self) -> Result<(), ArchiveError> {
        let windows = self.context.archive.list_all_windows();
        if !windows.contains(&self.progress.scrub_window) {
            self.progress.scrub_window = windows.start;
        }
        self.check_window(self.progress.scrub_window).await?;
        scrub_snapshots(&self.context, self.progress.scrub_window).await?;
        self.progress.scrub_window += 1;
        Ok(())
    }

    /// If the window is damaged and in no run, adds a run from the last intact block before it.
    async fn check_window(&mut self, number: WindowNumber) -> Result<(), ArchiveError> {
        let (windows, progress) = (self.context.archive.list_all_windows(), &self.progress);
        let find_run = |number| progress.find_run(number).or(progress.find_lost_run(number));
        if !windows.contains(&number)
            || progress.runs.len() >= MAX_RUN_COUNT
            || find_run(number).is_some()
        {
            return Ok(());
        }
        let mut run =
            Run { first_window: number + 1, end_window: number + 1, parent_height: Height(0) };
        while run.first_window > windows.start {
            if let Some(previous) = find_run(run.first_window - 1) {
                run.parent_height = previous.parent_height;
                break;
            }
            let window =
                ignore_damage(self.coverage.inventory.verify_window(run.first_window - 1).await)?;
            match window.filter(|window| !window.is_partial()) {
                // The damage can continue before the windows of an outage.
                Some(window) if !window.is_empty() || run.first_window == run.end_window => {
                    run.parent_height = window.last_header.height;
                    break;
                }
                _ => run.first_window -= 1,
            }
        }
        if run.first_window < run.end_window {
            tracing::error!(
                ?run,
                "the store is damaged; lowering the confirmation until it is repaired"
            );
            self.progress.add_run(run);
        }
        Ok(())
    }

    /// Checks the store if the verified height has changed or the confirmation is due for renewal,
    /// and publishes the height to confirm. That is 0 if the check fails.
    async fn publish_height(&mut self) {
        self.report_losses();
        let (height, checked_at) = (self.progress.get_verified_height(), Instant::now());
        let is_due = self.context.checked_height.borrow().as_ref().is_none_or(|last| {
            height < last.height
                || (height > last.height && checked_at >= self.check_paused_until)
                || checked_at >= last.checked_at + RENEWAL_INTERVAL
        });
        if is_due {
            self.coverage.survey_validators(&self.context).await;
            let result = self.check_store().await;
            if result.is_err() {
                self.check_paused_until = Instant::now() + RETRY_DELAY;
            }
            let (height, ranges) =
                self.context.record_result(CHECK_ACTIVITY, result).unwrap_or_default();
            let checked = CheckedHeight { height, ranges, checked_at };
            self.context.checked_height.send_replace(Some(checked));
            let result = self.save_inventory();
            self.context.record_result("save the inventory", result);
        }
    }

    /// Returns the verified height, after lowering it to before any damaged or unverified object,
    /// and the blocks that validators may prune.
    async fn check_store(&mut self) -> Result<(Height, Vec<HeightRange>), ArchiveError> {
        let (archive, started_at) = (&self.context.archive, Instant::now());
        // Once the store has another id, nothing may be confirmed under the old one.
        archive.check_store_id().await?;
        if ignore_damage(archive.verify_metadata().await)?.is_none() {
            archive.repair_metadata().await?;
        }
        let numbers = self.coverage.start_check(self.progress.get_first_new_window()).await?;
        self.check_paused_until = Instant::now() + PAUSE_FACTOR * started_at.elapsed();
        let deadline = Instant::now() + MAX_VERIFICATION_DURATION;
        let find_last_height = |auditor: &Self, number| {
            Some(auditor.coverage.inventory.get_records().get(&number)?.last_height)
        };
        let (mut intact_height, mut height) = (Height(0), Height(u64::MAX));
        for number in numbers {
            if find_last_height(self, number).is_none() && Instant::now() < deadline {
                self.check_window(number).await?;
            }
            match find_last_height(self, number) {
                Some(last_height) => intact_height = last_height,
                None if self.progress.find_lost_run(number).is_some() => {}
                None if self.progress.find_run(number).is_some() => {}
                None => height = height.min(intact_height),
            }
        }
        let fragmented = self.context.archive.list_fragmented_windows().await?.into_iter().rev();
        let numbers: Vec<_> = fragmented.take(MAX_CHECKED_FRAGMENT_WINDOW_COUNT).collect();
        for number in self.coverage.inventory.list_unverified_fragment_windows(&numbers).await? {
            if Instant::now() < deadline {
                self.check_fragments(number).await?;
            } else if let Some(loss) = self.progress.find_lost_run(number) {
                height = height.min(loss.parent_height);
            }
        }
        let (height, read_at) = (height.min(self.progress.get_verified_height()), Instant::now());
        let (height, ranges, result) = self.coverage.verify_prunable_blocks(height).await;
        self.context.record_result("verify before pruning", result);
        self.check_paused_until += read_at.elapsed();
        Ok((height, ranges))
    }

    fn report_losses(&self) {
        let (archive, lost_runs) = (&self.context.archive, &self.progress.lost_runs);
        let describe_run = |run: &Run| {
            let [start_ms, end_ms] =
                [run.first_window, run.end_window].map(|number| archive.get_window_start(number));
            format!("from time {start_ms} until {end_ms}")
        };
        let periods: Vec<_> =
            lost_runs.iter().take(MAX_DESCRIBED_LOSSES).map(describe_run).collect();
        let window_count: usize = lost_runs.iter().map(|run| run.list_windows().count()).sum();
        let result = match window_count {
            0 => Ok(()),
            _ => Err(format!(
                "blocks of {window_count} windows are lost, and no validator or archive has \
                 supplied them ({})",
                periods.join("; ")
            )),
        };
        self.context.record_result("serve all history", result);
    }

    fn save_inventory(&mut self) -> std::io::Result<()> {
        let bytes = self.coverage.inventory.encode_records();
        let digest = Digest::hash_bulk(&bytes);
        if digest != self.saved_inventory_digest {
            replace_file(&self.inventory_path, &bytes)?;
            self.saved_inventory_digest = digest;
        }
        Ok(())
    }
}
