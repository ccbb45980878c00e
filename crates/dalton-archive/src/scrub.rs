//! Verifying a range of the archive, and repairing what is damaged.

use std::collections::HashSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use dalton_ledger::Ledger;
use dalton_types::{Height, SNAPSHOT_DISTANCE_BLOCKS};
use futures_util::{StreamExt, stream};
use object_store::path::Path;
use parking_lot::Mutex;
use serde::Serialize;

use crate::diagnosis::collect_damage;
use crate::search::HeightSearch;
use crate::{Archive, ArchiveError, Checks, Result, VerifiedWindow, WindowNumber};

const WINDOW_CONCURRENCY: usize = 4;

pub struct Scrub {
    /// Each window that holds one of these heights is verified whole.
    pub heights: RangeInclusive<Height>,
    pub client_signatures: bool,
    /// It executes the blocks above its height, even those below `heights`.
    pub ledger: Option<Ledger>,
    /// Copies of the chain, which may include this one. Without one, the scrub writes nothing.
    pub repair_sources: Vec<Archive>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ScrubSummary {
    /// The last height that was read.
    pub reached_height: Height,
    /// Nothing in the range up to this height has unrepaired damage.
    pub intact_height: Height,
    pub block_count: u64,
    pub transaction_count: u64,
    pub snapshot_count: u64,
    pub repaired_count: u64,
    pub damaged_count: u64,
}

#[derive(Debug)]
pub enum ScrubEvent {
    Progress(ScrubSummary),
    Repaired(ArchiveError),
    Damaged { damage: ArchiveError, repair_error: Option<ArchiveError> },
}

struct Scrubber<'a, F> {
    archive: &'a Archive,
    sources: Vec<Archive>,
    checks: Checks,
    summary: ScrubSummary,
    /// The objects that have been reported as damaged.
    reported_paths: HashSet<Option<Path>>,
    handle_event: F,
}

impl Archive {
    /// Continues after damage, but then stops executing. A failed request ends it with an error.
    pub async fn run_scrub(
        &self,
        scrub: Scrub,
        handle_event: impl FnMut(ScrubEvent),
    ) -> Result<ScrubSummary> {
        let Scrub { heights, client_signatures, ledger, repair_sources: sources } = scrub;
        let start = ledger.as_ref().map_or(heights.start().subtract_blocks(1), Ledger::get_height);
        let checks = Checks { client_signatures, ledger: ledger.map(Mutex::new).map(Arc::new) };
        let summary =
            ScrubSummary { reached_height: start, intact_height: start, ..Default::default() };
        let reported_paths = HashSet::new();
        let mut scrubber =
            Scrubber { archive: self, sources, checks, summary, reported_paths, handle_event };
        scrubber.verify_metadata().await?;
        let includes_end = *heights.end() >= self.get_end().last_height;
        if includes_end {
            scrubber.verify_trailing_indexes().await?;
        }

        // A snapshot is verified with the window of the first header that carries its id.
        let first_snapshot = start.add_blocks(1).subtract_blocks(SNAPSHOT_DISTANCE_BLOCKS);
        let snapshots = self.list_snapshots(first_snapshot..=Height(u64::MAX)).await?;
        let mut snapshots = snapshots.into_iter().peekable();
        let end_window = self.list_all_windows().end;
        let verify_windows = |first_window, checks: Checks| {
            let concurrency = if checks.ledger.is_some() { 1 } else { WINDOW_CONCURRENCY };
            let verify = move |number| {
                let checks = checks.clone();
                async move { (number, self.verify_window(number, checks).await) }
            };
            stream::iter(first_window..end_window).map(verify).buffered(concurrency)
        };
        let mut results =
            verify_windows(self.find_window_after(start).await?, scrubber.checks.clone());
        let mut are_windows_intact = true;
        while scrubber.summary.reached_height < *heights.end()
            && let Some((number, result)) = results.next().await
        {
            let is_intact = scrubber.handle_window(number, result).await?;
            are_windows_intact &= is_intact;
            // A repair can show that the chain starts in a later window.
            let next_window = self.list_all_windows().start.max(number + 1);
            if (!is_intact && scrubber.checks.ledger.take().is_some()) || next_window > number + 1 {
                results = verify_windows(next_window, scrubber.checks.clone());
            }
            let reached_height = scrubber.summary.reached_height;
            let max_snapshot = reached_height.subtract_blocks(SNAPSHOT_DISTANCE_BLOCKS);
            while let Some(height) = snapshots.next_if(|&height| height <= max_snapshot) {
                scrubber.verify_snapshot(height).await?;
            }
            if scrubber.summary.damaged_count == 0 {
                scrubber.summary.intact_height = reached_height;
            }
            (scrubber.handle_event)(ScrubEvent::Progress(scrubber.summary));
        }
        if !are_windows_intact {
            scrubber.report_damage(self.list_auction_pointer_damage().await?, None);
        }
        let last_height = scrubber.summary.reached_height.max(*heights.end());
        for height in snapshots.take_while(|&height| height <= last_height) {
            scrubber.verify_snapshot(height).await?;
        }
        if includes_end {
            let sources = scrubber.sources.clone();
            scrubber
                .handle_damage(self.list_tail_damage().await?, self.repair_tail(&sources))
                .await;
            scrubber.copy_unstored_updates().await?;
        }
        Ok(scrubber.summary)
    }

    /// Returns the first window that can hold a block after `height`.
    async fn find_window_after(&self, height: Height) -> Result<WindowNumber> {
        if height > self.get_end().last_height {
            return Err(self.create_end_error());
        }
        Ok(match self.search_height(height).await? {
            HeightSearch::Found(window) => {
                window.number + u64::from(window.table.last_header.height == height)
            }
            HeightSearch::NotIndexed { first_window } => first_window,
        })
    }

    async fn repair_snapshot(&self, height: Height, sources: &[Archive]) -> Result<()> {
        let mut causes = Vec::new();
        for source in sources {
            match source.read_snapshot(height).await {
                Ok(snapshot) => {
                    let id = snapshot.certified_header.header.snapshot;
                    self.store_snapshot(id, snapshot.bytes).await?;
                    return self.read_snapshot(height).await.map(|_| ());
                }
                Err(error) => causes.push(format!("{}: {error}", source.store.get_name())),
            }
        }
        Err(ArchiveError::NoIntactCopy { item: format!("snapshot {height}"), causes })
    }
}

impl<F: FnMut(ScrubEvent)> Scrubber<'_, F> {
    async fn verify_metadata(&mut self) -> Result<()> {
        let (archive, sources) = (self.archive, self.sources.clone());
        let repair = async {
            for source in &sources {
                archive.store_configurations(source.get_configurations().get_proofs()).await?;
            }
            archive.repair_metadata().await?;
            archive.list_metadata_damage().await?.pop().map_or(Ok(()), Err)
        };
        self.handle_damage(archive.list_metadata_damage().await?, repair).await;
        Ok(())
    }

    /// Reports the lost indexes after the last readable one, which an old root does not cover.
    async fn verify_trailing_indexes(&mut self) -> Result<()> {
        let (archive, sources) = (self.archive, self.sources.clone());
        let mut numbers = archive.list_confirmed_windows(archive.list_all_windows().end).await?;
        numbers.extend(archive.list_trailing_windows().await?);
        for number in numbers {
            let mut errors = Vec::new();
            collect_damage(&mut errors, archive.read_window(number).await)?;
            self.handle_damage(errors, archive.repair_window(number, &sources)).await;
        }
        Ok(())
    }

    /// A chain recovery needs the block of every stored proof.
    async fn copy_unstored_updates(&mut self) -> Result<()> {
        if !self.sources.is_empty()
            && self.summary.damaged_count == 0
            && let Some(damage) = self.archive.find_unstored_update().await?
        {
            self.archive.repair_tail(&self.sources).await?;
            if self.archive.find_unstored_update().await?.is_none() {
                self.summary.repaired_count += 1;
                (self.handle_event)(ScrubEvent::Repaired(damage));
            }
        }
        Ok(())
    }

    /// Returns whether the window is intact now.
    async fn handle_window(
        &mut self,
        number: WindowNumber,
        result: Result<VerifiedWindow>,
    ) -> Result<bool> {
        let (archive, sources, checks) = (self.archive, self.sources.clone(), self.checks.clone());
        let mut errors = Vec::new();
        let mut window = collect_damage(&mut errors, result)?;
        if window.is_none() {
            errors.extend(archive.list_window_damage(number).await?);
            let repair = async move {
                archive.repair_window(number, &sources).await?;
                archive.verify_window(number, checks).await
            };
            window = self.handle_damage(errors, repair).await;
        }
        let Some(window) = window else { return Ok(false) };
        self.summary.reached_height = window.last_header.height;
        self.summary.block_count += window.last_header.height.0 - window.parent.height.0;
        self.summary.transaction_count += window.transaction_count;
        Ok(true)
    }

    async fn verify_snapshot(&mut self, height: Height) -> Result<()> {
        let (archive, sources, mut errors) = (self.archive, self.sources.clone(), Vec::new());
        let is_intact = collect_damage(&mut errors, archive.read_snapshot(height).await)?.is_some()
            || self
                .handle_damage(errors, archive.repair_snapshot(height, &sources))
                .await
                .is_some();
        self.summary.snapshot_count += u64::from(is_intact);
        Ok(())
    }

    /// Runs `repair` if there are `errors`, and reports each of their objects once. Returns the
    /// output of a successful repair.
    async fn handle_damage<T>(
        &mut self,
        mut errors: Vec<ArchiveError>,
        repair: impl Future<Output = Result<T>>,
    ) -> Option<T> {
        let mut paths = HashSet::new();
        errors.retain(|error| paths.insert(error.get_damaged_path().cloned()));
        let mut repair_error = None;
        if !errors.is_empty() && !self.sources.is_empty() {
            match repair.await {
                Ok(value) => {
                    self.summary.repaired_count += 1;
                    errors.into_iter().map(ScrubEvent::Repaired).for_each(&mut self.handle_event);
                    return Some(value);
                }
                Err(error) => repair_error = Some(error),
            }
        }
        self.report_damage(errors, repair_error);
        None
    }

    fn report_damage(&mut self, errors: Vec<ArchiveError>, mut repair_error: Option<ArchiveError>) {
        for damage in errors {
            if self.reported_paths.insert(damage.get_damaged_path().cloned()) {
                self.summary.damaged_count += 1;
                let repair_error = repair_error.take();
                (self.handle_event)(ScrubEvent::Damaged { damage, repair_error });
            }
        }
    }
}
