//! The dispatch of events, and the decision to rebuild the ledger.

use std::time::Duration;

use dalton_types::{Height, MonotonicTime, ValidatorIndex};

use crate::ancestry::AncestryChecker;
use crate::configurations::ConfigurationFetcher;
use crate::history::HistoryFetcher;
use crate::server::Server;
use crate::snapshot::SnapshotFetcher;
use crate::{Host, Progress, SyncMessage};

/// How many samples of [`Progress`] must show that a restored ledger was not enough, before the
/// next attempt. The first ones can predate it.
const RESTORE_RETRY_SAMPLE_COUNT: u32 = 4;
/// The resolution of the timeouts of a download.
const DOWNLOAD_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Call [`Self::set_progress`] about twice a second, and [`Self::make_progress`] after each other
/// call and at the deadline that it returns.
pub struct Synchronizer {
    progress: Progress,
    /// The height that the ledger can reach from the store, once the gaps below it are filled.
    stored_height: Height,
    samples_until_restore: u32,
    server: Server,
    ancestry: AncestryChecker,
    is_store_checked: bool,
    configurations: ConfigurationFetcher,
    snapshot: SnapshotFetcher,
    history: HistoryFetcher,
}

impl Synchronizer {
    /// `committed_height` is that of the ledger, which must not have advanced since its recovery.
    pub fn new(committed_height: Height, host: &impl Host) -> Self {
        Self {
            progress: Progress { committed_height, ..Progress::default() },
            stored_height: host.get_last_height().max(host.get_snapshot_height()),
            samples_until_restore: 0,
            server: Server::default(),
            ancestry: AncestryChecker::default(),
            is_store_checked: false,
            configurations: ConfigurationFetcher::default(),
            snapshot: SnapshotFetcher::default(),
            history: HistoryFetcher::default(),
        }
    }

    pub fn set_progress(&mut self, progress: Progress) {
        self.progress = progress;
        self.is_store_checked = false;
        self.samples_until_restore = self.samples_until_restore.saturating_sub(1);
    }

    /// Returns a stored block that an approved chain recovery has discarded. The validator must
    /// then stop. Call it before the validator serves blocks, and before each [`Self::make_progress`].
    pub fn find_discarded_height(&mut self, host: &mut impl Host) -> Option<Height> {
        if !std::mem::replace(&mut self.is_store_checked, true) {
            self.ancestry.check_store(&self.progress, host);
        }
        self.ancestry.discarded_height.or(self.configurations.discarded_height)
    }

    pub fn handle_message(
        &mut self,
        now: MonotonicTime,
        sender: ValidatorIndex,
        message: SyncMessage,
        host: &mut impl Host,
    ) {
        match message {
            SyncMessage::Request(request) => self.server.queue_request(sender, request),
            SyncMessage::Configurations(proofs) => {
                self.configurations.handle_proofs(now, sender, &proofs, host)
            }
            SyncMessage::Ancestry(ancestry) => self.ancestry.handle_ancestry(&ancestry, host),
            SyncMessage::RecoveryVotes(_) => {}
            SyncMessage::Offer(offer) => {
                let offer =
                    offer.filter(|_| !self.ancestry.is_ledger_unproven(&self.progress, host));
                self.snapshot.handle_offer(now, sender, offer, &self.progress, host);
            }
            SyncMessage::Chunk { height, index, bytes } => {
                if let Some((height, chunks)) =
                    self.snapshot.handle_chunk(now, sender, (height, index), bytes)
                {
                    tracing::info!(%height, "downloaded a snapshot");
                    host.store_snapshot(height, chunks);
                    self.stored_height = self.stored_height.max(height);
                }
            }
            SyncMessage::HistoryRecord(record) => {
                self.history.handle_record(now, sender, *record, host)
            }
            SyncMessage::HistoryBatch(batch) => self.history.handle_batch(now, sender, batch, host),
            SyncMessage::HistoryEnd { last_height } => {
                self.history.handle_end(now, sender, last_height)
            }
        }
    }

    /// Sends what is due, and returns when to call it again.
    pub fn make_progress(
        &mut self,
        now: MonotonicTime,
        host: &mut impl Host,
    ) -> Option<MonotonicTime> {
        self.server.send_due_messages(now, host);
        self.configurations.send_request(now, &self.progress, host);
        self.ancestry.send_request(now, &self.progress, host);
        if self.ancestry.is_ledger_unproven(&self.progress, host) {
            return self.server.get_deadline();
        }
        // Blocks that a recovery may have discarded are fetched only from the recovery block down.
        let committed_height = self.progress.committed_height;
        let heights = [committed_height, committed_height.add_blocks(1), self.stored_height];
        for end in host.get_configurations().get_proofs().iter() {
            if heights.iter().any(|&height| end.may_discard_height(height)) {
                self.stored_height = self.stored_height.max(end.block.header.height);
            }
        }
        if self.stored_height > self.progress.committed_height
            && self.samples_until_restore == 0
            && self.can_restore(host)
        {
            host.restore_ledger();
            self.samples_until_restore = RESTORE_RETRY_SAMPLE_COUNT;
        }
        // The ledger is ahead of the last sample, which would make every gap look urgent.
        if self.samples_until_restore == 0 {
            self.snapshot.send_requests(now, &self.progress, host);
            let top_height = self.stored_height.max(self.progress.committed_height);
            // Only a current validator prunes, so a nearly full disk must not prevent the restore.
            if !self.progress.is_disk_full || top_height > self.progress.committed_height {
                self.history.send_request(now, top_height, &self.progress, host);
            }
        }
        let download_check_at = self.snapshot.is_busy().then(|| now + DOWNLOAD_CHECK_INTERVAL);
        let deadlines =
            [self.server.get_deadline(), self.history.get_deadline(now), download_check_at];
        deadlines.into_iter().flatten().min()
    }

    /// Returns whether the store holds the blocks after the newest snapshot, and the recent blocks
    /// that consensus needs.
    fn can_restore(&self, host: &impl Host) -> bool {
        let Some(gap) = host.list_gaps(self.stored_height).pop() else { return true };
        let read_time_ms = |height| Some(host.read_record(height)?.header.time_ms);
        let window_ms = host.get_configurations().get_latest().parameters.get_recent_window_ms();
        read_time_ms(Height(gap.end))
            .zip(read_time_ms(self.stored_height))
            .is_some_and(|(first_ms, last_ms)| first_ms.add_ms(window_ms) < last_ms)
            && Height(gap.end - 1) <= host.get_snapshot_height()
    }
}
