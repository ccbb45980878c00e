//! Which windows are not known to be intact, as the progress file records it.

use std::collections::BTreeSet;
use std::error::Error;
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use dalton_archive::{Archive, FailedReads, WindowNumber};
use dalton_node_runtime::read_toml;
use dalton_types::{Height, StoreId};
use serde::{Deserialize, Serialize};

const PROGRESS_VERSION: u8 = 1;
const CATALOG_EXTENSION: &str = "auctions";
/// The end of the run of new windows. TOML has no larger integer.
const OPEN_END: WindowNumber = i64::MAX as u64;

/// Consecutive windows that are not known to be intact.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    pub first_window: WindowNumber,
    pub end_window: WindowNumber,
    /// The last intact block before `first_window`.
    pub parent_height: Height,
}

impl Run {
    pub fn list_windows(&self) -> Range<WindowNumber> {
        self.first_window..self.end_window
    }
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Progress {
    version: u8,
    store_id: StoreId,
    pub scrub_window: WindowNumber,
    /// They wait to be read back, and limit the confirmation. One of them ends at [`OPEN_END`].
    pub runs: Vec<Run>,
    /// No source could supply their blocks. They do not limit the confirmation.
    #[serde(default)]
    pub lost_runs: Vec<Run>,
    /// They are in this file because its loss makes the node read everything again.
    #[serde(default)]
    failed_reads: FailedReads,
    /// Reads have met damage in them, and the auditor has not handled that yet.
    #[serde(default)]
    suspect_windows: BTreeSet<WindowNumber>,
}

/// The auditor's last saved progress, with the failed reads and the suspect windows.
pub struct ProgressFile {
    path: PathBuf,
    archive: Archive,
    progress: Progress,
    is_saved: bool,
    saved_auction_count: usize,
}

impl ProgressFile {
    /// Also restores the failed reads and suspect windows of the previous process.
    pub fn load(path: PathBuf, store_id: StoreId, archive: Archive) -> Self {
        let progress = Progress::load(&path, store_id, &archive);
        archive.get_store().add_failed_reads(progress.failed_reads.clone());
        progress.suspect_windows.iter().for_each(|&number| archive.report_suspect_window(number));
        if let Ok(bytes) = std::fs::read(path.with_added_extension(CATALOG_EXTENSION))
            && let Err(error) = archive.load_auction_catalog(&bytes)
        {
            tracing::warn!(%error, "cannot use the auction catalog; the scrub rebuilds it");
        }
        Self { path, archive, progress, is_saved: false, saved_auction_count: 0 }
    }

    pub fn get_progress(&self) -> Progress {
        self.progress.clone()
    }

    pub fn save_progress(&mut self, mut progress: Progress) -> Result<(), Box<dyn Error>> {
        progress.failed_reads = self.archive.get_store().get_failed_reads();
        // A failed read can become a suspect window, so they are read in this order.
        progress.suspect_windows = self.archive.list_suspect_windows();
        let auction_count = self.archive.count_cataloged_auctions();
        if auction_count != self.saved_auction_count {
            let path = self.path.with_added_extension(CATALOG_EXTENSION);
            replace_file(&path, &self.archive.encode_auction_catalog())?;
            self.saved_auction_count = auction_count;
        }
        if !self.is_saved || progress != self.progress {
            (self.progress, self.is_saved) = (progress, false);
            replace_file(&self.path, toml::to_string(&self.progress)?.as_bytes())?;
            self.is_saved = true;
        }
        Ok(())
    }

    pub fn save_failed_reads(&mut self) -> Result<(), Box<dyn Error>> {
        self.save_progress(self.get_progress())
    }
}

impl Progress {
    /// With an unusable file, everything is read back again.
    fn load(path: &Path, store_id: StoreId, archive: &Archive) -> Self {
        let saved_progress = read_toml(path).ok().filter(|saved: &Self| {
            (saved.version, saved.store_id) == (PROGRESS_VERSION, store_id)
                && saved.runs.iter().any(|run| run.end_window == OPEN_END)
        });
        let mut progress = saved_progress.unwrap_or_else(|| {
            tracing::info!(path = %path.display(), "no progress is recorded for this store");
            let run = Run { first_window: 0, end_window: OPEN_END, parent_height: Height(0) };
            let (runs, lost_runs, failed_reads) = (vec![run], Vec::new(), FailedReads::default());
            Self {
                version: PROGRESS_VERSION,
                store_id,
                scrub_window: 0,
                runs,
                lost_runs,
                failed_reads,
                suspect_windows: BTreeSet::new(),
            }
        });
        // The store may have been restored from an older copy.
        let (windows, end) = (archive.list_all_windows(), archive.get_end());
        for run in &mut progress.runs {
            run.first_window = run.first_window.min(windows.end);
            run.parent_height = run.parent_height.min(end.last_height);
        }
        progress.remove_lost_windows(windows.end..OPEN_END);
        progress
    }

    pub fn get_verified_height(&self) -> Height {
        self.runs.iter().map(|run| run.parent_height).min().expect("one run never ends")
    }

    /// Returns the first window that has never been read back.
    pub fn get_first_new_window(&self) -> WindowNumber {
        let run = self.runs.iter().find(|run| run.end_window == OPEN_END);
        run.expect("one run never ends").first_window
    }

    pub fn find_run(&self, number: WindowNumber) -> Option<Run> {
        find_run(&self.runs, number)
    }

    pub fn find_lost_run(&self, number: WindowNumber) -> Option<Run> {
        find_run(&self.lost_runs, number)
    }

    pub fn add_run(&mut self, run: Run) {
        add_run(&mut self.runs, run);
    }

    pub fn add_lost_run(&mut self, run: Run) {
        self.remove_lost_windows(run.list_windows());
        add_run(&mut self.lost_runs, run);
    }

    pub fn remove_lost_windows(&mut self, numbers: Range<WindowNumber>) {
        let split_run = |&run: &Run| {
            let before = Run { end_window: run.end_window.min(numbers.start), ..run };
            [before, Run { first_window: run.first_window.max(numbers.end), ..run }]
        };
        let parts = self.lost_runs.iter().flat_map(split_run);
        self.lost_runs = parts.filter(|run| !run.list_windows().is_empty()).collect();
    }
}

fn find_run(runs: &[Run], number: WindowNumber) -> Option<Run> {
    runs.iter().copied().find(|run| run.list_windows().contains(&number))
}

fn add_run(runs: &mut Vec<Run>, run: Run) {
    match runs.iter_mut().find(|previous| previous.end_window == run.first_window) {
        Some(previous) => previous.end_window = run.end_window,
        None => runs.push(run),
    }
}

/// Replaces the file at `path`, atomically and durably.
pub fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let directory = std::path::absolute(path)?.with_file_name("");
    let mut file = tempfile::NamedTempFile::new_in(&directory)?;
    file.write_all(bytes)?;
    file.as_file().sync_all()?;
    file.persist(path)?;
    std::fs::File::open(directory)?.sync_all()
}

#[cfg(test)]
mod tests {
    use dalton_archive::StoreLocation;
    use dalton_types::testing::TestChain;

    use super::*;

    #[tokio::test]
    async fn a_restart_keeps_each_suspect_window_until_its_check_has_ended() {
        let (directory, chain) = (tempfile::tempdir().unwrap(), TestChain::new(&[1], 1));
        let restart_node = async || {
            let store = StoreLocation::from(".".to_owned()).open_store(directory.path()).unwrap();
            let archive =
                Archive::open_or_create(store, chain.context.clone(), 1000).await.unwrap();
            ProgressFile::load(directory.path().join("progress.toml"), StoreId::ZERO, archive)
        };
        let mut file = restart_node().await;
        (1..=3).for_each(|number| file.archive.report_suspect_window(number));
        assert_eq!([(); 2].map(|()| file.archive.take_suspect_window()), [Some(1), Some(2)]);
        file.save_failed_reads().unwrap();
        assert_eq!(restart_node().await.archive.list_suspect_windows(), [2, 3].into());
    }
}
