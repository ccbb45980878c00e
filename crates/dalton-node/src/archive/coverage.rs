//! Which windows a confirmation depends on, and which blocks it permits validators to prune.
//!
//! A confirmation covers only windows whose objects still have the versions that were verified.
//! Corruption can keep a version, so the windows that a validator prunes next are also read again.
//! Validators prune in order, so omitting the first window without such a read stops them there.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use dalton_archive::{Archive, ArchiveError, Inventory, VerifiedWindow, WindowNumber};
use dalton_types::{
    Height, HeightRange, MAX_RANGES_PER_CONFIRMATION, ValidatorIndex, ValidatorSet,
};
use rand::seq::IteratorRandom;
use tokio::time::Instant;

use super::Context;
use super::progress::Progress;
use super::source::FirstBlock;

/// The newest windows that are checked whatever the validators report: a day by default.
pub const MIN_CHECKED_WINDOW_COUNT: u64 = 720;
const SURVEY_INTERVAL: Duration = Duration::from_secs(10);
/// How long the read of a window permits its pruning.
const READ_LIFETIME: Duration = Duration::from_secs(60);
const READ_INTERVAL: Duration = Duration::from_secs(50);
/// The limits on the block time after a validator's first block that is read again.
const MIN_LOOKAHEAD_MS: u64 = 60_000;
const MAX_LOOKAHEAD_MS: u64 = 1_200_000;

/// Where a validator prunes next.
struct Frontier {
    first_block: FirstBlock,
    /// Twice its last advance, so that a backlog is pruned at a growing rate.
    lookahead_ms: u64,
}

pub struct Coverage {
    archive: Archive,
    inventory: Inventory,
    /// When each window was last verified or postponed. Only a verified one has a record.
    read_times: BTreeMap<WindowNumber, Instant>,
    /// From the last survey that more than `f` stake answered, as is `retained_window`.
    frontiers: BTreeMap<ValidatorIndex, Frontier>,
    /// The first window that the validators have not pruned.
    retained_window: Option<WindowNumber>,
    next_survey_at: Instant,
}

impl Coverage {
    pub fn new(archive: Archive, inventory: Inventory) -> Self {
        Self {
            archive,
            inventory,
            read_times: BTreeMap::new(),
            frontiers: BTreeMap::new(),
            retained_window: None,
            next_survey_at: Instant::now(),
        }
    }

    pub fn get_inventory(&self) -> &Inventory {
        &self.inventory
    }

    /// Asks the validators for their first blocks, if that is due.
    pub async fn survey_validators(&mut self, context: &Context) {
        if Instant::now() >= self.next_survey_at {
            let first_blocks = context.list_first_blocks().await;
            let configurations = context.client.get_known_configurations();
            self.record_survey(&configurations.get_latest().validators, first_blocks);
            self.next_survey_at = Instant::now() + SURVEY_INTERVAL;
        }
    }

    fn record_survey(
        &mut self,
        validators: &ValidatorSet,
        mut first_blocks: BTreeMap<ValidatorIndex, FirstBlock>,
    ) {
        first_blocks.retain(|index, _| index.to_usize() < validators.get_count());
        let windows = (first_blocks.iter())
            .map(|(&index, block)| (index, self.archive.get_window_number(block.time_ms)));
        let Some(retained_window) = find_retained_window(validators, windows) else { return };
        let create_frontier = |(index, first_block): (_, FirstBlock)| {
            let previous = self.frontiers.get(&index).map_or(first_block, |last| last.first_block);
            let advance_ms = first_block.time_ms.get_ms_since(previous.time_ms);
            let lookahead_ms =
                advance_ms.saturating_mul(2).clamp(MIN_LOOKAHEAD_MS, MAX_LOOKAHEAD_MS);
            (index, Frontier { first_block, lookahead_ms })
        };
        self.frontiers = first_blocks.into_iter().map(create_frontier).collect();
        self.retained_window = Some(retained_window);
    }

    pub async fn verify_window(
        &mut self,
        number: WindowNumber,
    ) -> Result<VerifiedWindow, ArchiveError> {
        let window = self.inventory.verify_window(number).await?;
        self.read_times.insert(number, Instant::now());
        Ok(window)
    }

    /// Keeps a window whose verification has just failed from being due again at once.
    pub fn postpone_window(&mut self, number: WindowNumber) {
        if !self.inventory.get_records().contains_key(&number) {
            self.read_times.insert(number, Instant::now());
        }
    }

    pub fn make_windows_due(&mut self, numbers: Range<WindowNumber>) {
        self.read_times.retain(|number, _| !numbers.contains(number));
    }

    /// Returns the heights in a window at which the blocks of a validator start.
    pub fn list_first_heights(&self, number: WindowNumber) -> BTreeSet<Height> {
        (self.frontiers.values().map(|frontier| frontier.first_block))
            .filter(|block| self.archive.get_window_number(block.time_ms) == number)
            .map(|block| block.height)
            .collect()
    }

    /// Returns a window that a validator prunes soon, and that is due to be read again. The
    /// validator is random, so that false answers cannot starve the others.
    pub fn select_due_window(&self, progress: &Progress) -> Option<WindowNumber> {
        let find_due_window = |frontier| {
            (self
                .list_lookahead(frontier)
                .take_while(|&number| progress.find_run(number).is_none()))
            .find(|&number| !self.was_read_within(number, READ_INTERVAL))
        };
        self.frontiers.values().filter_map(find_due_window).choose(&mut rand::rng())
    }

    /// Lists the store, and forgets the windows that have changed or are no longer needed. Returns
    /// the windows before `end_window` on which a confirmation depends, in ascending order.
    pub async fn start_check(
        &mut self,
        end_window: WindowNumber,
    ) -> Result<impl Iterator<Item = WindowNumber> + use<>, ArchiveError> {
        // A lifecycle rule or a clean-up by age deletes the oldest objects first.
        let oldest_window = self.archive.list_all_windows().start;
        let mut first_window = end_window.saturating_sub(MIN_CHECKED_WINDOW_COUNT);
        if let Some(retained_window) = self.retained_window {
            first_window = first_window.min(retained_window);
            let find_span = |frontier| {
                Some(self.list_lookahead(frontier).next()?..=self.list_lookahead(frontier).last()?)
            };
            let mut spans: Vec<_> = self.frontiers.values().filter_map(find_span).collect();
            spans.push(oldest_window..=oldest_window);
            let is_needed =
                |number| number >= first_window || spans.iter().any(|span| span.contains(&number));
            self.inventory.retain_windows(is_needed);
        }
        self.read_times.retain(|_, read_at| read_at.elapsed() < READ_LIFETIME);
        self.inventory.forget_changed_windows().await?;
        let oldest = (oldest_window..end_window).take(1);
        Ok(oldest.chain(first_window.max(oldest_window + 1)..end_window))
    }

    /// Returns the blocks that validators may prune, in ascending order. Call it after a check.
    pub fn list_ranges(&self) -> Vec<HeightRange> {
        let mut ranges = Vec::<HeightRange>::new();
        if self.frontiers.is_empty() {
            return ranges;
        }
        let list_records = |first_window| {
            let records = self.inventory.get_records().range(first_window..);
            records.filter(|(_, record)| !record.is_empty())
        };
        let find_unread_window = |frontier: &Frontier| {
            list_records(self.archive.get_window_number(frontier.first_block.time_ms))
                .find(|&(&number, _)| !self.was_read_within(number, READ_LIFETIME))
        };
        let unread: BTreeMap<_, _> =
            self.frontiers.values().filter_map(find_unread_window).collect();
        for (_, record) in list_records(0).filter(|(number, _)| !unread.contains_key(number)) {
            let (first_height, last_height) =
                (record.parent_height.add_blocks(1), record.last_height);
            match ranges.last_mut().filter(|last| last.last_height == record.parent_height) {
                Some(last) => last.last_height = last_height,
                None => ranges.push(HeightRange { first_height, last_height }),
            }
        }
        ranges.truncate(MAX_RANGES_PER_CONFIRMATION);
        ranges
    }

    fn was_read_within(&self, number: WindowNumber, duration: Duration) -> bool {
        self.read_times.get(&number).is_some_and(|read_at| read_at.elapsed() < duration)
    }

    /// The empty windows of an outage do not count.
    fn list_lookahead(&self, frontier: &Frontier) -> impl Iterator<Item = WindowNumber> {
        let (start_ms, windows) = (frontier.first_block.time_ms, self.archive.list_all_windows());
        let [first, last] = [start_ms, start_ms.add_ms(frontier.lookahead_ms)]
            .map(|time_ms| self.archive.get_window_number(time_ms));
        let records = self.inventory.get_records();
        (first.max(windows.start)..windows.end)
            .filter(|number| records.get(number).is_none_or(|record| !record.is_empty()))
            .take((last - first + 1) as usize)
    }
}

/// Returns a window below which an honest validator has pruned, and at most `f` of the answering
/// stake has not. Faulty validators can thus neither skip the check nor extend it to all history.
fn find_retained_window(
    validators: &ValidatorSet,
    first_windows: impl Iterator<Item = (ValidatorIndex, WindowNumber)> + Clone,
) -> Option<WindowNumber> {
    let stake = validators.get_witness_stake();
    let descending = first_windows.clone().map(|(index, number)| (index, Reverse(number)));
    let Reverse(pruned_window) = validators.find_weighted_quantile(descending, stake)?;
    Some(pruned_window.min(validators.find_weighted_quantile(first_windows, stake)?))
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use dalton_archive::StoreLocation;
    use dalton_archive::testing::{ChainBuilder, append_blocks, get_index_name};
    use dalton_types::Timestamp;
    use dalton_types::testing::{GENESIS_TIME_MS, TestChain};

    use super::*;

    #[tokio::test]
    async fn old_blocks_that_only_one_validator_retains_are_checked() {
        const WINDOW_MS: u64 = 120_000;
        let mut builder = ChainBuilder::new(TestChain::new(&[1; 4], 1), None);
        let blocks = [1, 2, 3, 4, MIN_CHECKED_WINDOW_COUNT + 9, MIN_CHECKED_WINDOW_COUNT + 10].map(
            |offset| {
                builder.commit_block(GENESIS_TIME_MS.add_ms(offset * WINDOW_MS + 90_000), vec![])
            },
        );
        let (directory, context) = (tempfile::tempdir().unwrap(), builder.chain.context);
        let location = StoreLocation::from(directory.path().to_str().unwrap().to_owned());
        let store = location.create_store(Path::new("")).unwrap();
        let archive = Archive::open_or_create(store, context.clone(), WINDOW_MS).await.unwrap();
        append_blocks(&archive, &blocks).await.unwrap();
        let end_window = archive.list_all_windows().end;
        let mut progress = Progress::load(Path::new(""), dalton_types::StoreId::ZERO, &archive);
        progress.runs[0].first_window = end_window;
        let mut coverage = Coverage::new(archive.clone(), Inventory::new(archive.clone()));
        let get_first_block = |&height: &u64| {
            let block = blocks.iter().find(|block| block.record.header.height.0 == height);
            let time_ms = block.map_or(Timestamp(height), |block| block.record.header.time_ms);
            FirstBlock { height: Height(height), time_ms }
        };
        let list_heights = |coverage: &Coverage| -> Vec<_> {
            let ranges = coverage.list_ranges().into_iter();
            ranges.flat_map(|range| range.first_height.0..=range.last_height.0).collect()
        };
        // Returns the damaged windows that it meets, and the covered heights.
        let mut run_check = async |first_heights: &[u64]| {
            let answers = (0..).map(ValidatorIndex).zip(first_heights.iter().map(get_first_block));
            coverage.record_survey(&context.validators, answers.collect());
            coverage.read_times.clear();
            let mut damaged_windows = Vec::new();
            while let Some(number) = coverage.select_due_window(&progress) {
                damaged_windows.extend(coverage.verify_window(number).await.err().map(|_| number));
                coverage.postpone_window(number);
            }
            for number in coverage.start_check(end_window).await.unwrap() {
                if !coverage.inventory.get_records().contains_key(&number) {
                    coverage.verify_window(number).await.unwrap();
                }
            }
            (damaged_windows, list_heights(&coverage))
        };
        assert_eq!(run_check(&[5]).await, (vec![], vec![]));
        assert_eq!(run_check(&[5, 5, 0, u64::MAX]).await, (vec![], vec![1, 5]));
        assert_eq!(run_check(&[5, 5, 5, 2]).await, (vec![], vec![1, 2, 3, 5]));

        let number = archive.get_window_number(blocks[2].record.header.time_ms);
        std::fs::remove_file(directory.path().join(get_index_name(number))).unwrap();
        assert_eq!(run_check(&[5, 5, 5, 4]).await, (vec![], vec![1, 4, 5]));
        assert_eq!(run_check(&[5, 5, 5, 2]).await, (vec![number], vec![1, 2, 5]));
        // The old blocks of a validator that does not answer are not covered.
        assert_eq!(run_check(&[5, 5, 5]).await, (vec![], vec![1, 5]));
        // Nor is the next window of the others, once its read has expired.
        coverage.read_times.clear();
        assert_eq!(list_heights(&coverage), [1]);
    }

    /// Only the windows after the first block of a validator that answers are read again.
    #[tokio::test]
    #[should_panic(expected = "the ranges permit the pruning of corrupt block 1")]
    async fn known_issue_a_validator_that_no_archive_reaches_may_prune_a_corrupt_block() {
        use std::os::unix::fs::FileExt;

        use futures_util::TryStreamExt;

        const WINDOW_MS: u64 = 120_000;
        let mut builder = ChainBuilder::new(TestChain::new(&[1; 4], 1), None);
        let blocks = [1, 2, 3].map(|offset| {
            builder.commit_block(GENESIS_TIME_MS.add_ms(offset * WINDOW_MS + 90_000), vec![])
        });
        let (directory, context) = (tempfile::tempdir().unwrap(), builder.chain.context);
        let location = StoreLocation::from(directory.path().to_str().unwrap().to_owned());
        let store = location.create_store(Path::new("")).unwrap();
        let archive = Archive::open_or_create(store.clone(), context.clone(), WINDOW_MS);
        let archive = archive.await.unwrap();
        append_blocks(&archive, &blocks).await.unwrap();
        let mut inventory = Inventory::new(archive.clone());
        let windows = archive.list_all_windows();
        inventory.verify_window(windows.start).await.unwrap();

        // The corruption keeps the size and the version of the first segment.
        let segments = store.get_objects().list(Some(&"segments".into()));
        let names: Vec<_> =
            segments.map_ok(|object| object.location.to_string()).try_collect().await.unwrap();
        let path = directory.path().join(names.iter().min().unwrap());
        let file = std::fs::File::options().write(true).open(path).unwrap();
        let modified_at = file.metadata().unwrap().modified().unwrap();
        file.write_all_at(&[0; 64], 100).unwrap();
        file.set_modified(modified_at).unwrap();
        assert!(archive.read_block(Height(1)).await.unwrap_err().is_damage());

        // Validators 0 to 2 have pruned block 1. Validator 3 does not answer, and can still hold it.
        let mut coverage = Coverage::new(archive, inventory);
        let first_block =
            FirstBlock { height: Height(2), time_ms: blocks[1].record.header.time_ms };
        let answers = (0..3).map(|index| (ValidatorIndex(index), first_block));
        coverage.record_survey(&context.validators, answers.collect());
        coverage.verify_window(windows.start + 1).await.unwrap();
        assert!(coverage.start_check(windows.end).await.unwrap().eq(windows));
        let ranges = coverage.list_ranges();
        assert!(
            ranges.iter().all(|range| range.first_height > Height(1)),
            "the ranges permit the pruning of corrupt block 1: {ranges:?}"
        );
    }

    #[test]
    fn faulty_stake_does_not_move_the_retained_window() {
        let chain = TestChain::new(&[1; 4], 1);
        let find_window = |first_windows: &[u64]| {
            let answers = (0..).map(ValidatorIndex).zip(first_windows.iter().copied());
            find_retained_window(&chain.context.validators, answers)
        };
        assert_eq!(find_window(&[1, 50, 60, 70]), Some(50));
        assert_eq!(find_window(&[1, 1, 60, 70]), Some(1));
        assert_eq!(find_window(&[50, 50, 50, u64::MAX]), Some(50));
        assert_eq!(find_window(&[50, u64::MAX]), Some(50));
        assert_eq!(find_window(&[u64::MAX]), None);
    }
}
