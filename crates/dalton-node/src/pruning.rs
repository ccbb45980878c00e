//! The thread that prunes archived blocks, and warns while the archives hold pruning back.
//!
//! Pruning has two phases. A block is *prunable* once it is unneeded and enough stores have
//! confirmed its height. Archives then read it again, and it is pruned once the ranges of their
//! confirmations include it and they have returned a [sample] of such blocks to this validator.

mod sample;

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use dalton_ledger::Ledger;
use dalton_network::NetworkSender;
use dalton_node_runtime::{
    LogThrottle, Mailbox, NodeError, ThreadGroup, ThreadPriority, describe_system_error,
};
use dalton_node_setup::{NodeConfig, PruningConfig, send_message};
use dalton_storage::{BlockPruner, BlockReader, SnapshotStore, Storage, StorageError};
use dalton_types::{
    Application, ArchiveEntry, CommittedBlock, Height, HeightRange, Operation, PublicKey,
    Timestamp, Transaction, ValidatorIndex, ValidatorStatus, find_archived_height,
};
use dalton_validator::PeerMessage;
use parking_lot::Mutex;

use self::sample::{Connector, Partition, Sampler};
use crate::health::get_history_start;

/// Each advance of the pruned height costs four syncs.
const ADVANCE_INTERVAL: Duration = Duration::from_secs(5);
/// The delay after an attempt that has pruned nothing.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
/// The range of a validator that has stopped or left is relayed for this long.
const RANGE_LIFETIME: Duration = Duration::from_secs(30);
/// The shortest time over which the growth of the disk's use is measured.
const GROWTH_SAMPLE_DURATION: Duration = Duration::from_secs(600);
const WARNING_HORIZON: Duration = Duration::from_secs(7 * 86_400);

/// The last prunable range of this validator and of each peer, with the time of its arrival. An
/// archive thus learns the range of a validator whose client port it does not reach.
#[derive(Clone, Default)]
pub struct PrunableRanges(Arc<Mutex<BTreeMap<ValidatorIndex, (HeightRange, Instant)>>>);

pub struct RangePublisher {
    ranges: PrunableRanges,
    index: ValidatorIndex,
    sender: NetworkSender,
}

impl PrunableRanges {
    pub fn set_range(&self, index: ValidatorIndex, range: HeightRange) {
        self.0.lock().insert(index, (range, Instant::now()));
    }

    pub fn list_ranges(&self) -> BTreeMap<ValidatorIndex, HeightRange> {
        (self.0.lock().iter())
            .filter(|(_, (_, arrived_at))| arrived_at.elapsed() < RANGE_LIFETIME)
            .map(|(&index, &(range, _))| (index, range))
            .collect()
    }

    /// `index` is that of this validator.
    pub fn create_publisher(&self, index: ValidatorIndex, sender: NetworkSender) -> RangePublisher {
        RangePublisher { ranges: self.clone(), index, sender }
    }
}

impl RangePublisher {
    fn publish_range(&self, range: HeightRange) {
        self.ranges.set_range(self.index, range);
        send_message(&self.sender, None, &PeerMessage::PrunableRange(range));
    }

    /// Divides the heights among the validators that publish a range, which are those that prune.
    fn get_partition(&self) -> Partition {
        let mut indexes = BTreeSet::from_iter(self.ranges.list_ranges().into_keys());
        indexes.insert(self.index);
        Partition { index: indexes.range(..self.index).count() as u64, count: indexes.len() as u64 }
    }
}

/// What the protocol thread samples twice a second.
struct PruningInput {
    confirmations: Confirmations,
    /// The space that is left until submissions are refused.
    usable_bytes: u64,
}

/// By archive, the expiry and the ranges of its last confirmation since this process started.
type ConfirmedRanges = HashMap<PublicKey, (Timestamp, Arc<[HeightRange]>)>;

pub struct Pruning {
    ranges: ConfirmedRanges,
    mailbox: Arc<Mailbox<Option<PruningInput>>>,
}

impl Pruning {
    pub fn start(
        threads: &mut ThreadGroup,
        config: &NodeConfig,
        identity: &dalton_validator::Identity,
        storage: &Storage,
        publisher: RangePublisher,
        prunable_block_count: Arc<AtomicU64>,
    ) -> Result<Self, NodeError> {
        let mailbox = threads.create_mailbox::<Option<PruningInput>>();
        let pruning = Self { ranges: HashMap::new(), mailbox: mailbox.clone() };
        let mut worker = Worker {
            config: config.pruning,
            recent_window_ms: identity.context.parameters.get_recent_window_ms(),
            reader: storage.get_reader(),
            snapshots: storage.get_snapshot_store(),
            pruner: storage.create_pruner(),
            publisher,
            prunable_block_count,
            next_advance_at: Instant::now(),
            is_sample_incomplete: false,
            forecast: DiskForecast::default(),
        };
        let (connector, stop_signal) =
            (Connector::new(config, identity), threads.stop_signal.clone());
        let mut sampler = Sampler::new(connector, stop_signal)
            .map_err(describe_system_error("start the pruning runtime"))?;
        threads.spawn_thread("pruning", ThreadPriority::Low, move || {
            let mut throttle = LogThrottle::default();
            while let Some(input) = mailbox.wait_for_work(|input| input.take().into()) {
                if let Err(error) = worker.prune_history(input, &mut sampler)
                    && throttle.record_occurrence().is_some()
                {
                    tracing::error!(%error, "cannot prune");
                }
            }
            Ok(())
        })?;
        Ok(pruning)
    }

    /// Records the ranges of confirmations, which the ledger does not keep.
    pub fn handle_commit(&mut self, block: &CommittedBlock) {
        for (transaction, entry) in block.iter_positioned_transactions().zip(&block.body.entries) {
            let body = transaction.get_body();
            if let Operation::ConfirmArchiveRanges { ranges, .. }
            | Operation::ConfirmArchiveIndexes { ranges, .. } = &body.operation
                && entry.result.is_success()
            {
                self.ranges.insert(body.sender, (body.expiry_ms, ranges[..].into()));
            }
        }
    }

    pub fn set_input(
        &mut self,
        archives: &[ArchiveEntry],
        status: &ValidatorStatus,
        usable_bytes: u64,
    ) {
        self.ranges.retain(|key, _| archives.iter().any(|archive| archive.public_key == *key));
        // A validator that is not current may have missed the lowering of a confirmation.
        let archives = if status.is_current { archives } else { &[] };
        let confirmations = Confirmations {
            archives: archives.to_vec(),
            ranges: self.ranges.clone(),
            now_ms: status.cluster_time_ms,
        };
        let input = PruningInput { confirmations, usable_bytes };
        self.mailbox.post_update(|pending| *pending = Some(input));
    }
}

/// Returns whether a validator below `min_free_disk_mib` must admit `transaction`. Only pruning
/// frees space, and it needs confirmations, and possibly the registration of another archive.
pub fn is_needed_for_pruning(ledger: &Ledger, transaction: &Transaction) -> bool {
    let (body, context) = (transaction.get_body(), ledger.get_context());
    match &body.operation {
        Operation::ConfirmArchiveRanges { .. } | Operation::ConfirmArchiveIndexes { .. } => {
            ledger.list_archives().iter().any(|archive| archive.public_key == body.sender)
        }
        Operation::UpdateConfiguration { update, approvals } => {
            // The role is checked first, so that other accounts cause no signature checks here.
            let sender = ledger.get_account_at(&body.sender, ledger.get_height()).ok().flatten();
            sender.is_some_and(|account| account.roles.operator)
                && update.configuration_hash == context.configuration_hash
                && context.verify_approvals(update, approvals).is_ok()
        }
        _ => false,
    }
}

struct Worker {
    config: PruningConfig,
    recent_window_ms: u64,
    reader: BlockReader,
    snapshots: SnapshotStore,
    pruner: BlockPruner,
    publisher: RangePublisher,
    prunable_block_count: Arc<AtomicU64>,
    next_advance_at: Instant,
    is_sample_incomplete: bool,
    forecast: DiskForecast,
}

impl Worker {
    fn prune_history(
        &mut self,
        input: PruningInput,
        sampler: &mut Sampler,
    ) -> Result<(), StorageError> {
        let (PruningInput { confirmations, usable_bytes }, now) = (input, Instant::now());
        if now < self.next_advance_at {
            return self.pruner.prune_blocks(Height(0));
        }
        self.next_advance_at = now + RETRY_INTERVAL;
        let (pruned_height, last_height) =
            (self.reader.get_pruned_height(), self.reader.get_last_height());
        let gaps = self.reader.list_gaps(last_height);
        let history_start = get_history_start(&gaps);
        let copy_count = self.config.required_archive_count as usize;
        let archived_height =
            find_archived_height(&confirmations.archives, copy_count, confirmations.now_ms);
        let covered_height = confirmations.find_covered_height(copy_count, &gaps);
        let unneeded_height = self.find_unneeded_height(history_start, last_height)?;
        // The archives' last block stays: only its header proves which block follows their end time.
        let prunable_height = archived_height.subtract_blocks(1).min(unneeded_height);
        self.prunable_block_count
            .store(prunable_height.0.saturating_sub(pruned_height.0), Ordering::Relaxed);
        // Archives read only prunable blocks, so their ranges always lag `unneeded_height`.
        let is_held_back = archived_height <= unneeded_height
            || covered_height <= pruned_height
            || self.is_sample_incomplete;
        if let Some(time_left) = self.forecast.record_sample(now, is_held_back, usable_bytes) {
            tracing::warn!(
                %archived_height,
                required_archive_count = self.config.required_archive_count,
                usable_mib = usable_bytes >> 20,
                "the disk will be full in about {:.1} hours, because only blocks that the \
                 archives have checked are pruned",
                time_left.as_secs_f64() / 3600.0
            );
        }
        let mut target_height = covered_height.min(prunable_height);
        if target_height > pruned_height {
            self.next_advance_at = now + ADVANCE_INTERVAL;
            let height = self.sample_archives(sampler, confirmations, &gaps, target_height)?;
            self.is_sample_incomplete = height < target_height;
            if self.is_sample_incomplete && height > pruned_height {
                self.next_advance_at = now;
            }
            target_height = height;
        }
        self.pruner.prune_blocks(target_height)?;
        if archived_height > Height(0) {
            let first_height = self.reader.get_pruned_height().add_blocks(1);
            let gap = gaps.iter().find(|gap| gap.contains(&first_height.0));
            self.publisher.publish_range(HeightRange {
                first_height: gap.map_or(first_height, |gap| Height(gap.end)),
                last_height: prunable_height,
            });
        }
        Ok(())
    }

    /// Lowers `target_height` to what enough archives cover and have returned to `sampler`.
    fn sample_archives(
        &self,
        sampler: &mut Sampler,
        mut confirmations: Confirmations,
        gaps: &[Range<u64>],
        mut target_height: Height,
    ) -> Result<Height, StorageError> {
        let mut checked_heights = HashMap::new();
        loop {
            let (heights, started_at) = (list_stored_heights(gaps, target_height), Instant::now());
            if heights.is_empty() {
                return Ok(target_height);
            }
            let mut archives = confirmations.limit_to_ranges(gaps);
            archives.retain(|archive| {
                !checked_heights.contains_key(&archive.public_key)
                    && archive.confirmation.is_some_and(|last| {
                        last.height >= target_height && confirmations.now_ms < last.expiry_ms
                    })
            });
            if archives.is_empty() {
                return Ok(target_height);
            }
            let partition = self.publisher.get_partition();
            let results =
                sampler.find_checked_heights(&archives, &self.reader, &heights, partition)?;
            checked_heights.extend(archives.iter().map(|archive| archive.public_key).zip(results));
            for ArchiveEntry { public_key, confirmation, .. } in &mut confirmations.archives {
                if let Some((last, &height)) =
                    confirmation.as_mut().zip(checked_heights.get(public_key))
                {
                    last.height = last.height.min(height);
                }
            }
            confirmations.now_ms =
                confirmations.now_ms.add_ms(started_at.elapsed().as_millis() as u64);
            let copy_count = self.config.required_archive_count as usize;
            target_height = target_height.min(confirmations.find_covered_height(copy_count, gaps));
        }
    }

    /// Returns the height through which this validator and its peers need no block, or 0.
    fn find_unneeded_height(
        &self,
        history_start: Height,
        last_height: Height,
    ) -> Result<Height, StorageError> {
        // A restart falls back to any snapshot from which the stored blocks reach the last one.
        let mut snapshot_heights = self.snapshots.list_heights()?.into_iter();
        let Some(snapshot_height) = snapshot_heights.find(|&height| height >= history_start) else {
            return Ok(Height(0));
        };
        // A peer with an empty disk needs a snapshot that a header certifies, or else every block.
        let last_record = self.reader.read_record(last_height)?;
        if last_record.is_none_or(|record| record.header.snapshot.height < snapshot_height) {
            return Ok(Height(0));
        }
        let snapshot_time_ms = self.reader.read_time_ms(snapshot_height)?;
        let Some((snapshot_time_ms, last_time_ms)) =
            snapshot_time_ms.zip(self.reader.read_time_ms(last_height)?)
        else {
            return Ok(Height(0));
        };
        let retained_ms = 1000 * u64::from(self.config.retained_history_seconds);
        let start_ms = snapshot_time_ms
            .subtract_ms(self.recent_window_ms)
            .min(last_time_ms.subtract_ms(retained_ms));
        // The last block before `start_ms` stays: it proves that the later ones are complete.
        Ok(self.reader.find_height_before(start_ms)?.unwrap_or_default().subtract_blocks(1))
    }
}

struct Confirmations {
    archives: Vec<ArchiveEntry>,
    ranges: ConfirmedRanges,
    now_ms: Timestamp,
}

impl Confirmations {
    /// Returns the height through which the checks of `copy_count` stores cover every block that is
    /// not in `gaps`.
    fn find_covered_height(&self, copy_count: usize, gaps: &[Range<u64>]) -> Height {
        find_archived_height(&self.limit_to_ranges(gaps), copy_count, self.now_ms)
    }

    /// Returns the archives, each with the height through which its ranges and `gaps` cover all.
    fn limit_to_ranges(&self, gaps: &[Range<u64>]) -> Vec<ArchiveEntry> {
        let mut archives = self.archives.clone();
        for ArchiveEntry { public_key, confirmation, .. } in &mut archives {
            // An expired confirmation only limits the height of other archives of its store.
            let unexpired = confirmation.as_mut().filter(|last| self.now_ms < last.expiry_ms);
            let Some(confirmation) = unexpired else { continue };
            let ranges = (self.ranges.get(public_key))
                .filter(|(expiry_ms, _)| *expiry_ms == confirmation.expiry_ms)
                .map_or(&[][..], |(_, ranges)| ranges);
            confirmation.height = confirmation.height.min(find_last_covered_height(ranges, gaps));
        }
        archives
    }
}

/// Returns the heights from 1 through `last_height` that are not in `gaps`, which must be sorted.
fn list_stored_heights(gaps: &[Range<u64>], last_height: Height) -> Vec<Range<u64>> {
    let starts = [1].into_iter().chain(gaps.iter().map(|gap| gap.end));
    let ends = gaps.iter().map(|gap| gap.start).chain([u64::MAX]);
    let spans = starts.zip(ends).map(|(start, end)| start..end.min(last_height.0 + 1));
    spans.filter(|span| !span.is_empty()).collect()
}

/// Returns the height through which every block is in `ranges` or in `gaps`.
fn find_last_covered_height(ranges: &[HeightRange], gaps: &[Range<u64>]) -> Height {
    let ranges = ranges.iter().map(|range| (range.first_height, range.last_height));
    let gaps = gaps.iter().map(|gap| (Height(gap.start), Height(gap.end - 1)));
    let mut spans: Vec<_> = ranges.chain(gaps).collect();
    spans.sort_unstable();
    spans.into_iter().fold(Height(0), |height, (first_height, last_height)| {
        if first_height <= height.add_blocks(1) { height.max(last_height) } else { height }
    })
}

/// The first sample of the current measurement: its time and the usable bytes.
#[derive(Default)]
struct DiskForecast(Option<(Instant, u64)>);

impl DiskForecast {
    /// At the end of a measurement, returns the time until the disk is full if that is near.
    fn record_sample(
        &mut self,
        now: Instant,
        is_held_back: bool,
        usable_bytes: u64,
    ) -> Option<Duration> {
        let (started_at, start_bytes) = *self.0.get_or_insert((now, usable_bytes));
        if is_held_back && now < started_at + GROWTH_SAMPLE_DURATION {
            return None;
        }
        self.0 = Some((now, usable_bytes));
        let growth_bytes = start_bytes.saturating_sub(usable_bytes) as f64;
        let seconds = (now - started_at).as_secs_f64() * usable_bytes as f64 / growth_bytes;
        let time_left = Duration::try_from_secs_f64(seconds).ok()?;
        (is_held_back && time_left < WARNING_HORIZON).then_some(time_left)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pruning_stays_within_the_ranges_of_unexpired_confirmations() {
        const EXPIRY_MS: Timestamp = Timestamp(1000);
        type Spans<'a> = &'a [(u64, u64)];
        // An archive is its store, the expiry of its recorded ranges, and those ranges.
        let find_height = |archives: &[(u8, Timestamp, Spans)], gaps: Spans, now_ms| {
            let mut confirmations =
                Confirmations { archives: Vec::new(), ranges: HashMap::new(), now_ms };
            for (index, &(store, expiry_ms, spans)) in (0..).zip(archives) {
                let public_key = PublicKey([index; 32]);
                let confirmation = Some(dalton_types::ArchiveConfirmation {
                    store_id: dalton_types::StoreId([store; 16]),
                    height: Height(90),
                    expiry_ms: EXPIRY_MS,
                });
                let address = String::new();
                confirmations.archives.push(ArchiveEntry { public_key, address, confirmation });
                let ranges = spans.iter().map(|&(first, last)| HeightRange {
                    first_height: Height(first),
                    last_height: Height(last),
                });
                confirmations.ranges.insert(public_key, (expiry_ms, ranges.collect()));
            }
            let gaps: Vec<_> = gaps.iter().map(|&(first, last)| first..last + 1).collect();
            confirmations.find_covered_height(2, &gaps).0
        };
        let now_ms = Timestamp(999);
        let complete = (0, EXPIRY_MS, &[(1, u64::MAX)][..]);
        let sparse = (1, EXPIRY_MS, &[(50, 95), (1, 10)][..]);
        assert_eq!(find_height(&[complete, sparse], &[], now_ms), 10);
        assert_eq!(find_height(&[complete, sparse], &[(1, 49)], now_ms), 90);
        assert_eq!(find_height(&[complete, sparse], &[(1, 49)], EXPIRY_MS), 0);
        assert_eq!(find_height(&[complete, sparse], &[(1, 48)], now_ms), 48);
        // Block 21 is before a gap, and no check covers it.
        assert_eq!(find_height(&[complete, sparse], &[(1, 20), (22, 60)], now_ms), 20);
        // Each archive of a store limits it.
        assert_eq!(find_height(&[complete, sparse, (1, EXPIRY_MS, complete.2)], &[], now_ms), 10);
        // The ranges of an earlier confirmation do not apply to the ledger's.
        assert_eq!(find_height(&[complete, (1, now_ms, complete.2)], &[], now_ms), 0);
    }

    #[test]
    fn the_forecast_warns_only_of_a_disk_that_fills_soon_for_lack_of_archives() {
        let forecast_disk = |is_held_back, growth_bytes: u64| {
            let (mut forecast, start) = (DiskForecast::default(), Instant::now());
            assert_eq!(forecast.record_sample(start, is_held_back, 6000 + growth_bytes), None);
            forecast.record_sample(start + GROWTH_SAMPLE_DURATION, is_held_back, 6000)
        };
        assert_eq!(forecast_disk(true, 600), Some(10 * GROWTH_SAMPLE_DURATION));
        assert_eq!(forecast_disk(false, 600), None);
        assert_eq!(forecast_disk(true, 1), None);
        assert_eq!(forecast_disk(true, 0), None);
    }
}
