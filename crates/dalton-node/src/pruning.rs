//! The thread that prunes archived blocks, and warns while the archives hold pruning back.

use std::sync::Arc;
use std::time::{Duration, Instant};

use dalton_ledger::Ledger;
use dalton_storage::{BlockPruner, BlockReader, SnapshotStore, Storage, StorageError};
use dalton_types::{
    Application, ArchiveEntry, Height, Operation, Parameters, RulesVersion, Transaction,
    ValidatorStatus, find_archived_height,
};

use crate::mailbox::Mailbox;
use crate::threads::{ThreadGroup, ThreadPriority};
use crate::throttle::LogThrottle;
use crate::{NodeError, PruningConfig};

/// Each advance of the pruned height costs four syncs.
const ADVANCE_INTERVAL: Duration = Duration::from_secs(5);
/// Before a confirmation, an archive checks this many blocks from each validator's `history_start`.
pub(crate) const CHECKED_BLOCK_COUNT: u64 = 1 << 15;
/// A confirmation expires at most this long after its archive has asked for `history_start`.
pub(crate) const HISTORY_START_LIFETIME: Duration = Duration::from_secs(120);
/// The advances during one `HISTORY_START_LIFETIME` stay within `CHECKED_BLOCK_COUNT`.
const MAX_ADVANCE_BLOCKS: u64 =
    CHECKED_BLOCK_COUNT / (HISTORY_START_LIFETIME.as_secs() / ADVANCE_INTERVAL.as_secs() + 1);
/// The shortest time over which the growth of the disk's use is measured.
const GROWTH_SAMPLE_DURATION: Duration = Duration::from_secs(600);
const WARNING_HORIZON: Duration = Duration::from_secs(7 * 86_400);

/// What the protocol thread samples twice a second.
struct PruningInput {
    archived_height: Height,
    /// The space that is left until submissions are refused.
    usable_bytes: u64,
}

pub struct Pruning {
    config: PruningConfig,
    mailbox: Arc<Mailbox<Option<PruningInput>>>,
}

impl Pruning {
    pub fn start(
        threads: &mut ThreadGroup,
        config: PruningConfig,
        parameters: &Parameters,
        storage: &Storage,
    ) -> Result<Self, NodeError> {
        let mailbox = threads.create_mailbox::<Option<PruningInput>>();
        let pruning = Self { config, mailbox: mailbox.clone() };
        let mut worker = Worker {
            config,
            recent_window_ms: parameters.get_recent_window_ms(),
            reader: storage.get_reader(),
            snapshots: storage.get_snapshot_store(),
            pruner: storage.create_pruner(),
            next_advance_at: Instant::now(),
            limiter: AdvanceLimiter::default(),
            forecast: DiskForecast::default(),
        };
        threads.spawn_thread("pruning", ThreadPriority::Low, move || {
            let mut throttle = LogThrottle::default();
            while let Some(input) = mailbox.wait_for_work(|input| input.take().into()) {
                if let Err(error) = worker.prune_history(input)
                    && throttle.record_occurrence().is_some()
                {
                    tracing::error!(%error, "cannot prune");
                }
            }
            Ok(())
        })?;
        Ok(pruning)
    }

    pub fn set_input(
        &self,
        archives: &[ArchiveEntry],
        status: &ValidatorStatus,
        usable_bytes: u64,
    ) {
        // A validator that is not current may have missed the lowering of a confirmation.
        let archives = if status.is_current { archives } else { &[] };
        let copy_count = self.config.required_archive_count as usize;
        let archived_height = find_archived_height(archives, copy_count, status.cluster_time_ms);
        let input = PruningInput { archived_height, usable_bytes };
        self.mailbox.update_state(|pending| *pending = Some(input));
    }
}

/// Returns whether a validator below `min_free_disk_mib` must admit `transaction`. Only pruning
/// frees space, and it needs confirmations, and possibly the registration of another archive.
pub fn is_needed_for_pruning(ledger: &Ledger, transaction: &Transaction) -> bool {
    let (body, context) = (transaction.get_body(), ledger.get_context());
    match &body.operation {
        Operation::ConfirmArchive { .. } => {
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
    next_advance_at: Instant,
    limiter: AdvanceLimiter,
    forecast: DiskForecast,
}

impl Worker {
    fn prune_history(&mut self, input: PruningInput) -> Result<(), StorageError> {
        let (PruningInput { archived_height, usable_bytes }, now) = (input, Instant::now());
        if now < self.next_advance_at {
            return self.pruner.prune_blocks(Height(0));
        }
        self.next_advance_at = now + ADVANCE_INTERVAL;
        let last_height = self.reader.get_last_height();
        let history_start =
            Height(self.reader.list_gaps(last_height).pop().map_or(1, |gap| gap.end));
        let unneeded_height = self.find_unneeded_height(history_start, last_height)?;
        let is_held_back = archived_height <= unneeded_height;
        if let Some(time_left) = self.forecast.record_sample(now, is_held_back, usable_bytes) {
            tracing::warn!(
                %archived_height,
                required_archive_count = self.config.required_archive_count,
                usable_mib = usable_bytes >> 20,
                "the disk will be full in about {:.1} hours, because only archived blocks are pruned",
                time_left.as_secs_f64() / 3600.0
            );
        }
        let checked_height = self.limiter.find_checked_height(now, history_start, archived_height);
        let height = checked_height.min(unneeded_height);
        let is_permitted = height > self.reader.get_pruned_height()
            && self.implies_store_check(archived_height)?;
        self.pruner.prune_blocks(if is_permitted { height } else { Height(0) })
    }

    /// Archive nodes of release 0.2.0 confirm without checking their stores. They can read only
    /// blocks under [`RulesVersion::V1`], so a confirmation of any later block is not theirs.
    fn implies_store_check(&self, archived_height: Height) -> Result<bool, StorageError> {
        let record = self.reader.read_record(archived_height)?;
        Ok(record.is_some_and(|record| record.time_votes.rules_version != RulesVersion::V1))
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

/// Keeps pruning within the blocks that the archives have checked for this validator.
#[derive(Default)]
struct AdvanceLimiter {
    /// Since when the validator has been current, with enough unexpired confirmations.
    confirmed_since: Option<Instant>,
}

impl AdvanceLimiter {
    /// Returns the height through which one advance may prune.
    fn find_checked_height(
        &mut self,
        now: Instant,
        history_start: Height,
        archived_height: Height,
    ) -> Height {
        let since = self.confirmed_since.unwrap_or(now);
        self.confirmed_since = (archived_height > Height(0)).then_some(since);
        // The newest blocks are always checked. Older ones need a confirmation whose archive has
        // asked for `history_start` since this validator's start or outage.
        let is_checked = archived_height < history_start.add_blocks(CHECKED_BLOCK_COUNT)
            || now > since + HISTORY_START_LIFETIME;
        match is_checked {
            true => archived_height.min(history_start.add_blocks(MAX_ADVANCE_BLOCKS - 1)),
            false => Height(0),
        }
    }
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
    fn pruning_stays_within_the_blocks_checked_for_any_unexpired_history_start() {
        let (mut limiter, start) = (AdvanceLimiter::default(), Instant::now());
        let (mut history_start, archived_height) = (Height(1), Height(100_000));
        let mut reports = Vec::new();
        for now in (0..120).map(|index| start + index * ADVANCE_INTERVAL) {
            reports.push((now, history_start));
            reports.retain(|&(reported_at, _)| now <= reported_at + HISTORY_START_LIFETIME);
            let height = limiter.find_checked_height(now, history_start, archived_height);
            assert_eq!(height > Height(0), now > start + HISTORY_START_LIFETIME);
            assert!(height < reports[0].1.add_blocks(CHECKED_BLOCK_COUNT));
            history_start = height.add_blocks(1);
        }
        assert_eq!(history_start, archived_height.add_blocks(1));

        // After an outage, only a validator without old blocks prunes at once.
        let now = start + 120 * ADVANCE_INTERVAL;
        for (archived, expected) in [(0, 0), (200_000, 0), (100_100, 100_100)] {
            let height = limiter.find_checked_height(now, history_start, Height(archived));
            assert_eq!(height, Height(expected));
        }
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
