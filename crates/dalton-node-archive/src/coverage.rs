//! Which windows a confirmation depends on, and which blocks it permits validators to prune.
//!
//! The confirmed height depends on windows whose objects still have the versions that were verified.
//! Corruption can keep a version, so a confirmation permits the pruning only of blocks that its own
//! check has read. Validators say which blocks those should be.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use dalton_archive::{Archive, ArchiveError, Inventory, RangeCheck, WindowNumber};
use dalton_types::{
    Height, HeightRange, MAX_RANGES_PER_CONFIRMATION, ValidatorIndex, ValidatorSet,
};
use rand::seq::SliceRandom;
use tokio::time::Instant;

use crate::Context;

/// The newest windows that are checked whatever the validators report: a day by default.
pub const MIN_CHECKED_WINDOW_COUNT: u64 = 720;
/// The pause after a survey: this long, plus this multiple of its duration.
const SURVEY_INTERVAL: Duration = Duration::from_secs(1);
const SURVEY_PAUSE_FACTOR: u32 = 4;
/// After reading prunable blocks for this long, a check leaves the others to the next check.
const MAX_READ_DURATION: Duration = Duration::from_secs(10);

pub struct Coverage {
    archive: Archive,
    pub inventory: Inventory,
    /// One per validator, from the last survey.
    prunable_ranges: Vec<HeightRange>,
    /// A block with a read error. Validators stop announcing it once it is unconfirmed.
    unreadable_height: Option<Height>,
    /// The first window that the validators have not pruned.
    retained_window: Option<WindowNumber>,
    next_survey_at: Instant,
}

impl Coverage {
    pub fn new(archive: Archive, inventory: Inventory) -> Self {
        Self {
            archive,
            inventory,
            prunable_ranges: Vec::new(),
            unreadable_height: None,
            retained_window: None,
            next_survey_at: Instant::now(),
        }
    }

    /// Asks the validators for their first blocks and their prunable ranges, if that is due.
    pub async fn survey_validators(&mut self, context: &Context) {
        let started_at = Instant::now();
        if started_at < self.next_survey_at {
            return;
        }
        let (first_times, ranges) =
            tokio::join!(context.list_first_times(), context.list_prunable_ranges());
        let configurations = context.client.get_known_configurations();
        let validators = &configurations.get_latest().validators;
        let windows = (first_times.iter())
            .filter(|(index, _)| index.to_usize() < validators.get_count())
            .map(|(&index, &time_ms)| (index, self.archive.get_window_number(time_ms)));
        self.retained_window = find_retained_window(validators, windows).or(self.retained_window);
        self.prunable_ranges = ranges.into_values().collect();
        self.next_survey_at =
            Instant::now() + SURVEY_INTERVAL + SURVEY_PAUSE_FACTOR * started_at.elapsed();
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
            self.inventory
                .retain_windows(|number| number >= first_window || number == oldest_window);
        }
        self.inventory.forget_changed_windows().await?;
        let oldest = (oldest_window..end_window).take(1);
        Ok(oldest.chain(first_window.max(oldest_window + 1)..end_window))
    }

    /// Reads each validator's prunable range through `last_height`, until its first damaged block.
    /// Returns the height to confirm, the intact blocks in ascending order, and a read error.
    ///
    /// That height ends before a read error, because a validator with a new disk fetches only the
    /// blocks after it.
    ///
    /// The ranges take turns of at most one segment, so that false ones cannot starve the others.
    /// The lowest gets every second turn, so that it reaches the others and shares their reads.
    pub async fn verify_prunable_blocks(
        &mut self,
        last_height: Height,
    ) -> (Height, Vec<HeightRange>, Result<(), ArchiveError>) {
        self.prunable_ranges.shuffle(&mut rand::rng());
        let mut pending = VecDeque::from(self.prunable_ranges.clone());
        if let Some(height) = self.unreadable_height.take_if(|height| *height <= last_height) {
            pending.push_front(HeightRange { first_height: height, last_height: height });
        }
        let (mut check, deadline) =
            (RangeCheck::new(self.archive.clone()), Instant::now() + MAX_READ_DURATION);
        // The last height of each verified range, by its first height.
        let mut verified = BTreeMap::<Height, Height>::new();
        let (mut failed_heights, mut result) = (BTreeSet::new(), Ok(()));
        let (mut is_turn_of_lowest, mut readable_height) = (false, last_height);
        while let Some(request) = pop_range(&mut pending, is_turn_of_lowest)
            && Instant::now() < deadline
        {
            let mut first_height = request.first_height.max(Height(1));
            while let Some((_, &end)) = verified.range(..=first_height).next_back()
                && end >= first_height
            {
                first_height = end.add_blocks(1);
            }
            let next_verified = verified.range(first_height..).next();
            let limit = next_verified.map_or(last_height, |(next, _)| next.subtract_blocks(1));
            let range = HeightRange { first_height, last_height: request.last_height.min(limit) };
            if first_height > range.last_height || failed_heights.contains(&first_height) {
                continue;
            }
            is_turn_of_lowest = !is_turn_of_lowest;
            match check.verify_prefix(range).await {
                Ok(Some(end)) => {
                    verified.insert(first_height, end);
                    pending.push_back(HeightRange { first_height, ..request });
                }
                failure => {
                    failed_heights.insert(first_height);
                    if failure.is_err() && first_height <= readable_height {
                        readable_height = first_height.subtract_blocks(1);
                        self.unreadable_height = Some(first_height);
                    }
                    result = failure.and(result);
                }
            }
        }
        let mut ranges = Vec::<HeightRange>::new();
        for (first_height, last_height) in verified {
            match ranges.last_mut().filter(|last| last.last_height.add_blocks(1) == first_height) {
                Some(last) => last.last_height = last_height,
                None => ranges.push(HeightRange { first_height, last_height }),
            }
        }
        ranges.truncate(MAX_RANGES_PER_CONFIRMATION);
        (readable_height, ranges, result)
    }
}

fn pop_range(pending: &mut VecDeque<HeightRange>, is_turn_of_lowest: bool) -> Option<HeightRange> {
    let lowest_index = (0..pending.len()).min_by_key(|&index| pending[index].first_height)?;
    pending.remove(if is_turn_of_lowest { lowest_index } else { 0 })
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
    use std::os::unix::fs::FileExt;
    use std::path::{Path, PathBuf};

    use dalton_archive::StoreLocation;
    use dalton_archive::testing::{ChainBuilder, append_blocks};
    use dalton_types::testing::{GENESIS_TIME_MS, TestChain};

    use super::*;

    async fn list_covered_heights(coverage: &mut Coverage, requests: &[(u64, u64)]) -> Vec<u64> {
        let create_range =
            |&(first, last)| HeightRange { first_height: Height(first), last_height: Height(last) };
        coverage.prunable_ranges = requests.iter().map(create_range).collect();
        let (height, ranges, result) = coverage.verify_prunable_blocks(Height(5)).await;
        result.unwrap();
        assert_eq!(height, Height(5));
        ranges.into_iter().flat_map(|range| range.first_height.0..=range.last_height.0).collect()
    }

    /// Each block has its own window.
    async fn create_archive(directory: &Path) -> Archive {
        const WINDOW_MS: u64 = 120_000;
        let mut builder = ChainBuilder::new(TestChain::new(&[1; 4], 1), None);
        let blocks = [1, 2, 3, 4, MIN_CHECKED_WINDOW_COUNT + 9, MIN_CHECKED_WINDOW_COUNT + 10].map(
            |offset| {
                builder.commit_block(GENESIS_TIME_MS.add_ms(offset * WINDOW_MS + 90_000), vec![])
            },
        );
        let location = StoreLocation::from(directory.to_str().unwrap().to_owned());
        let store = location.create_store(Path::new("")).unwrap();
        let archive =
            Archive::open_or_create(store, builder.chain.context, WINDOW_MS).await.unwrap();
        append_blocks(&archive, &blocks).await.unwrap();
        archive
    }

    fn list_files(path: PathBuf) -> BTreeSet<PathBuf> {
        match path.read_dir() {
            Ok(entries) => entries.flat_map(|entry| list_files(entry.unwrap().path())).collect(),
            Err(_) => [path].into(),
        }
    }

    #[tokio::test]
    async fn the_confirmed_height_ends_before_an_unreadable_prunable_block() {
        let directory = tempfile::tempdir().unwrap();
        let archive = create_archive(directory.path()).await;
        let path = list_files(directory.path().join("segments")).into_iter().nth(2).unwrap();
        let backup_path = directory.path().join("backup");
        std::fs::rename(&path, &backup_path).unwrap();
        std::os::unix::fs::symlink(&path, &path).unwrap();
        let mut coverage = Coverage::new(archive.clone(), Inventory::new(archive));
        coverage.prunable_ranges =
            vec![HeightRange { first_height: Height(1), last_height: Height(5) }];
        let (height, _, result) = coverage.verify_prunable_blocks(Height(5)).await;
        assert!(!result.unwrap_err().is_damage());
        assert_eq!(height, Height(2));
        coverage.prunable_ranges.clear();
        assert_eq!(coverage.verify_prunable_blocks(Height(5)).await.0, Height(2));
        std::fs::rename(backup_path, path).unwrap();
        assert_eq!(coverage.verify_prunable_blocks(Height(5)).await.0, Height(5));
    }

    #[tokio::test]
    async fn the_ranges_include_only_blocks_that_the_check_has_read_intact() {
        let directory = tempfile::tempdir().unwrap();
        let archive = create_archive(directory.path()).await;
        let coverage = &mut Coverage::new(archive.clone(), Inventory::new(archive.clone()));
        let first_window = archive.list_all_windows().start;
        coverage.inventory.verify_window(first_window).await.unwrap();
        assert_eq!(list_covered_heights(coverage, &[]).await, [0; 0]);
        assert_eq!(list_covered_heights(coverage, &[(5, 5), (2, 3), (4, 3)]).await, [2, 3, 5]);
        let false_requests = [(0, u64::MAX), (u64::MAX, u64::MAX), (3, 3)];
        assert_eq!(list_covered_heights(coverage, &false_requests).await, [1, 2, 3, 4, 5]);

        // The corruption keeps the size and the version of the first object.
        for prefix in ["segments", "indexes", "heights"] {
            let path = list_files(directory.path().join(prefix)).pop_first().unwrap();
            let original = std::fs::read(&path).unwrap();
            let file = std::fs::File::options().write(true).open(path).unwrap();
            let modified_at = file.metadata().unwrap().modified().unwrap();
            file.write_all_at(&[0; 4], original.len() as u64 - 4).unwrap();
            file.set_modified(modified_at).unwrap();

            // A validator that no archive hears of can still hold block 1.
            assert_eq!(list_covered_heights(coverage, &[(2, 3)]).await, [2, 3], "{prefix}");
            assert_eq!(list_covered_heights(coverage, &[(1, 5), (3, 4)]).await, [3, 4], "{prefix}");
            assert_eq!(archive.take_suspect_window(), Some(first_window), "{prefix}");
            file.write_all_at(&original, 0).unwrap();
        }
    }

    #[test]
    fn the_lowest_range_is_read_ahead_of_its_position_in_the_queue() {
        let ranges = [30, 20, 10]
            .map(|first| HeightRange { first_height: Height(first), last_height: Height(99) });
        let pending = &mut VecDeque::from(ranges);
        assert_eq!(pop_range(pending, false), Some(ranges[0]));
        assert_eq!(pop_range(pending, true), Some(ranges[2]));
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
