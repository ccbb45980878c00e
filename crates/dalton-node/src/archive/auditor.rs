//! Reading the store back, repairing it, and deciding which height may be confirmed.
//!
//! New windows and damaged windows are treated alike: each is in a [`Run`] until it has been read
//! back. The verified height is the one before the first run. It is confirmed only after a check
//! that the store still holds it.

use std::convert::Infallible;
use std::error::Error;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use dalton_archive::{ArchiveError, Checks, VerifiedWindow, WindowNumber, WindowRepair};
use dalton_types::{Height, StoreId};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};

use super::Context;
use super::confirmation::{CheckedHeight, RENEWAL_INTERVAL, StoreChecker};
use super::snapshots::scrub_snapshots;
use super::source::BlockSource;
use crate::config::read_toml;

const PROGRESS_VERSION: u8 = 1;
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A small archive is scrubbed more often than its period requires.
const MAX_SCRUB_INTERVAL: Duration = Duration::from_secs(600);
/// With this many runs that cannot be repaired, the search for more pauses.
const MAX_RUN_COUNT: usize = 64;
/// While the node catches up, a check is followed by this multiple of its duration without one.
const CHECK_PAUSE_FACTOR: u32 = 4;
/// The end of the run of new windows. TOML has no larger integer.
const OPEN_END: WindowNumber = i64::MAX as u64;

/// Consecutive windows that are not known to be intact.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Run {
    first_window: WindowNumber,
    end_window: WindowNumber,
    /// The last block before `first_window`.
    parent_height: Height,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Progress {
    version: u8,
    store_id: StoreId,
    scrub_window: WindowNumber,
    /// One of them ends at [`OPEN_END`].
    runs: Vec<Run>,
}

pub struct Auditor {
    context: Arc<Context>,
    path: PathBuf,
    progress: Progress,
    saved_progress: Option<Progress>,
    checker: StoreChecker,
    /// Until then, a higher verified height starts no check.
    check_paused_until: Instant,
}

impl Auditor {
    /// With an unusable progress file, everything is read back again.
    pub fn load(context: Arc<Context>) -> Self {
        let (path, store_id) =
            (context.config.resolve_path(&context.config.progress_file), context.get_store_id());
        let saved_progress = read_toml(&path).ok().filter(|saved: &Progress| {
            (saved.version, saved.store_id) == (PROGRESS_VERSION, store_id)
                && saved.runs.iter().any(|run| run.end_window == OPEN_END)
        });
        let mut progress = saved_progress.clone().unwrap_or_else(|| {
            tracing::info!(path = %path.display(), "no progress is recorded for this store");
            let run = Run { first_window: 0, end_window: OPEN_END, parent_height: Height(0) };
            Progress { version: PROGRESS_VERSION, store_id, scrub_window: 0, runs: vec![run] }
        });
        // The store may have been restored from an older copy.
        let (windows, end) = (context.archive.list_all_windows(), context.archive.get_end());
        for run in progress.runs.iter_mut().filter(|run| run.parent_height > end.last_height) {
            (run.first_window, run.parent_height) = (windows.end, end.last_height);
        }
        let (checker, check_paused_until) = (StoreChecker::new(&context.archive), Instant::now());
        Self { context, path, progress, saved_progress, checker, check_paused_until }
    }

    pub async fn audit_store(mut self) -> Infallible {
        let context = self.context.clone();
        let (mut next_scrub_at, mut next_read_at) = (Instant::now(), Instant::now());
        loop {
            self.publish_height().await;
            let mut has_advanced = false;
            if Instant::now() >= next_read_at {
                let result;
                (has_advanced, result) = self.advance_runs().await;
                if context.record_result("read back or repair", result).is_none() && !has_advanced {
                    next_read_at = Instant::now() + RETRY_DELAY;
                }
            }
            let suspect_window = context.state.lock().suspect_window.take();
            if let Some(number) = suspect_window {
                context.record_result("scrub", self.check_window(number).await);
            }
            if Instant::now() >= next_scrub_at {
                let window_count = context.archive.list_all_windows().count().max(1);
                let period = Duration::from_secs(context.config.scrub_period_seconds.into());
                next_scrub_at =
                    Instant::now() + period.div_f64(window_count as f64).min(MAX_SCRUB_INTERVAL);
                context.record_result("scrub", self.scrub_next_window().await);
            }
            context.record_result("save the progress", self.save_progress());
            if !has_advanced {
                sleep(POLL_INTERVAL).await;
            }
        }
    }

    /// Reads back one window of each run. Returns whether any was intact, and a failure.
    async fn advance_runs(&mut self) -> (bool, Result<(), Box<dyn Error>>) {
        let windows = self.context.archive.list_all_windows();
        let (mut has_advanced, mut result) = (false, Ok(()));
        for run in &mut self.progress.runs {
            let number = run.first_window.max(windows.start);
            if windows.contains(&number) {
                match read_back_window(&self.context, number).await {
                    Ok((window, was_damaged)) => {
                        (run.first_window, run.parent_height) =
                            (number + 1, window.last_header.height);
                        // Damage often spans windows, so a run ends only with intact blocks.
                        if was_damaged || window.is_empty() {
                            run.end_window = run.end_window.max(number + 2);
                        }
                        has_advanced = true;
                    }
                    Err(error) => result = Err(format!("window {number}: {error}").into()),
                }
            }
        }
        self.progress.runs.retain(|run| run.first_window < run.end_window);
        (has_advanced, result)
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

    /// If the window is damaged, adds a run from the last intact block before it.
    async fn check_window(&mut self, number: WindowNumber) -> Result<(), ArchiveError> {
        let (archive, runs) = (&self.context.archive, &mut self.progress.runs);
        let windows = archive.list_all_windows();
        if !windows.contains(&number)
            || runs.len() >= MAX_RUN_COUNT
            || runs.iter().any(|run| (run.first_window..run.end_window).contains(&number))
        {
            return Ok(());
        }
        let mut run =
            Run { first_window: number + 1, end_window: number + 1, parent_height: Height(0) };
        while run.first_window > windows.start {
            match archive.verify_window(run.first_window - 1, Checks::default()).await {
                // The damage can continue before the windows of an outage.
                Ok(window) if window.is_empty() && run.first_window < run.end_window => {
                    run.first_window -= 1
                }
                Ok(window) => {
                    run.parent_height = window.last_header.height;
                    break;
                }
                Err(error) if error.is_damage() => run.first_window -= 1,
                Err(error) => return Err(error),
            }
        }
        if run.first_window < run.end_window {
            tracing::error!(
                ?run,
                "the store is damaged; lowering the confirmation until it is repaired"
            );
            runs.push(run);
        }
        Ok(())
    }

    fn get_first_run(&self) -> Run {
        let runs = self.progress.runs.iter();
        *runs.min_by_key(|run| (run.parent_height, run.first_window)).expect("one run never ends")
    }

    /// Checks the store if the verified height has changed or the confirmation is due for renewal,
    /// and publishes the height to confirm. That is 0 if the check fails.
    async fn publish_height(&mut self) {
        let (height, checked_at) = (self.get_first_run().parent_height, Instant::now());
        let is_due = self.context.checked_height.borrow().is_none_or(|last| {
            height < last.height
                || (height > last.height && checked_at >= self.check_paused_until)
                || checked_at >= last.checked_at + RENEWAL_INTERVAL
        });
        if is_due {
            let result = self.check_store().await;
            let height = self.context.record_result("check the store", result);
            let pause = height.map_or(RETRY_DELAY, |_| CHECK_PAUSE_FACTOR * checked_at.elapsed());
            self.check_paused_until = Instant::now() + pause;
            let checked = CheckedHeight { height: height.unwrap_or_default(), checked_at };
            self.context.checked_height.send_replace(Some(checked));
        }
    }

    /// Returns the verified height, after lowering it to the block before any damage.
    async fn check_store(&mut self) -> Result<Height, Box<dyn Error>> {
        let (archive, run) = (&self.context.archive, self.get_first_run());
        // Once the store has another id, nothing may be confirmed under the old one.
        archive.check_store_id().await?;
        match archive.verify_metadata().await {
            Err(error) if error.is_damage() => archive.repair_metadata().await?,
            result => result?,
        }
        if run.parent_height > Height(0)
            && let Some(number) = self
                .checker
                .find_damaged_window(&self.context, run.parent_height, run.first_window)
                .await?
        {
            self.check_window(number).await?;
            if self.get_first_run().first_window > number {
                return Err(format!("window {number} is damaged").into());
            }
        }
        Ok(self.get_first_run().parent_height)
    }

    fn save_progress(&mut self) -> Result<(), Box<dyn Error>> {
        if self.saved_progress.as_ref() != Some(&self.progress) {
            let directory = std::path::absolute(&self.path)?.with_file_name("");
            let mut file = tempfile::NamedTempFile::new_in(&directory)?;
            file.write_all(toml::to_string(&self.progress)?.as_bytes())?;
            file.as_file().sync_all()?;
            file.persist(&self.path)?;
            std::fs::File::open(directory)?.sync_all()?;
            self.saved_progress = Some(self.progress.clone());
        }
        Ok(())
    }
}

/// Verifies a window, after rewriting it from other copies if it is damaged. Also returns whether
/// it was.
async fn read_back_window(
    context: &Context,
    number: WindowNumber,
) -> Result<(VerifiedWindow, bool), Box<dyn Error>> {
    context.archive.check_store_id().await?;
    let damage = match context.archive.verify_window(number, Checks::default()).await {
        Err(error) if error.is_damage() => error,
        result => return Ok((result?, false)),
    };
    let repair_window = async {
        context.archive.repair_metadata().await?;
        let mut repair = WindowRepair::start(context.archive.clone(), number).await?;
        let mut source = BlockSource::new(context);
        while let Some(height) = repair.get_next_height() {
            let read = source.read_block(height, |configurations, record| {
                let chain = configurations.find_header_context(&record.header)?;
                Ok(record.proof.verify(chain, &record.header)?)
            });
            let block = read.await?;
            context.store_configurations().await?;
            repair.add_block(block).await?;
        }
        Ok::<_, Box<dyn Error>>(repair.finish().await?)
    };
    let window = repair_window.await.map_err(|error| format!("{damage}, and {error}"))?;
    tracing::warn!(window = number, %damage, "repaired a window");
    context.state.lock().repaired_window_count += 1;
    Ok((window, true))
}
