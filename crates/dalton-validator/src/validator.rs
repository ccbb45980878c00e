//! The wiring between consensus, the clock and the ledger.

mod opening;
mod sealing;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use dalton_clock::{Calibration, Clock};
use dalton_consensus::{
    AdmissionClass, Handover, Identity, Message, RefusalCause, Replica, UNKNOWN_CUTOFF_MS,
};
use dalton_ledger::{Ledger, Snapshot};
use dalton_sealing::Coordinator;
use dalton_sync::Progress;
use dalton_types::{
    Application, AuctionId, BatchId, ClockReading, LinkStatus, MonotonicTime, RecoveredState,
    Refusal, SNAPSHOT_DISTANCE_BLOCKS, TimeReading, Timestamp, Transaction, ValidatorIndex,
    ValidatorMask, ValidatorStatus,
};

use crate::auditor::{Auditor, sign_operation};
use crate::bid_reserve::BidReserve;
use crate::opening_scheduler::OpeningScheduler;
use crate::rate_probe::RateProbe;
use crate::release_reporter::ReleaseReporter;
use crate::{Action, DisseminationConfig, Event, PeerMessage, RestoredState, StateMachine, Task};

pub const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(200);
/// How long a driver waits for [`Validator::is_ready_to_stop`]: a view change and a commit, twice.
pub const HANDOVER_TIMEOUT: Duration = Duration::from_secs(3);

/// A validator whose last block is older than this, beyond one block interval, may have missed
/// commits. It covers a view change.
const MAX_STALENESS_MS: u64 = 3000;
/// A log that has completed no pending sync for this long counts as stalled.
const MAX_LOG_SYNC_DELAY: Duration = Duration::from_secs(10);

pub struct Validator {
    replica: Replica<Ledger>,
    clock: Clock,
    auditor: Auditor,
    release_reporter: ReleaseReporter,
    bid_reserve: BidReserve,
    refusal_cause: RefusalCause,
    rate_probe: RateProbe,
    sealing: Option<Coordinator>,
    opening: OpeningScheduler,
    /// While earlier epochs are replayed, these are not the validators of the current one.
    connected_peers: BTreeSet<ValidatorIndex>,
    next_heartbeat_at: MonotonicTime,
    last_time_votes: Vec<(TimeReading, MonotonicTime)>,
    /// When this validator last became available, while it is.
    available_since_ms: Option<Timestamp>,
    /// Or the start, before the first commit.
    last_commit_at: MonotonicTime,
    /// The sequence number and time of the first log entry since all awaited ones were durable.
    awaited_entry: Option<(u64, MonotonicTime)>,
    /// A snapshot that waits for this validator's turn to write.
    deferred_snapshot: Option<Snapshot>,
    actions: VecDeque<Action>,
}

impl Validator {
    /// `ledger` must be at the last block of `recovered`.
    pub fn new(
        identity: Identity,
        ledger: Ledger,
        recovered: RecoveredState,
        calibration: Option<Calibration>,
        now: ClockReading,
    ) -> Self {
        let mut clock =
            Clock::new(Arc::clone(ledger.get_context()), identity.index, calibration, now);
        clock.set_committed_state(ledger.get_clock_state(clock.get_index()));
        let replica = Replica::new(identity, ledger, recovered, clock.read(now));
        assert_eq!(
            replica.get_application().get_height(),
            replica.get_committed_header().height,
            "the ledger must be at the last stored block"
        );
        let mut validator = Self {
            replica,
            connected_peers: BTreeSet::new(),
            clock,
            auditor: Auditor::default(),
            release_reporter: ReleaseReporter::default(),
            refusal_cause: RefusalCause::Other,
            bid_reserve: BidReserve::default(),
            rate_probe: RateProbe::default(),
            sealing: None,
            opening: OpeningScheduler::default(),
            next_heartbeat_at: now.monotonic,
            last_time_votes: Vec::new(),
            available_since_ms: None,
            last_commit_at: now.monotonic,
            awaited_entry: None,
            deferred_snapshot: None,
            actions: VecDeque::new(),
        };
        validator.schedule_opening_jobs();
        validator.collect_actions();
        validator
    }

    /// Makes this validator verify every client signature itself, whatever its peers attest.
    pub fn enable_full_verification(&mut self) {
        self.replica.enable_full_verification();
    }

    /// Call this before the first event.
    pub fn set_dissemination_config(&mut self, config: DisseminationConfig) {
        self.replica.set_dissemination_config(config);
    }

    /// Its context is that of the current epoch.
    pub fn get_identity(&self) -> &Identity {
        self.replica.get_identity()
    }

    /// Returns why the last submission was refused, if it was.
    pub fn get_refusal_cause(&self) -> RefusalCause {
        self.refusal_cause
    }

    pub fn get_ledger(&self) -> &Ledger {
        self.replica.get_application()
    }

    /// Returns whether this validator has admitted the transaction and awaits its commit.
    pub fn holds_transaction(&self, id: &dalton_types::CopyId) -> bool {
        self.replica.holds_transaction(id)
    }

    /// Returns the id that `owner` has sent for a slot. Its signature may be unverified.
    pub fn find_batch_id(&self, owner: ValidatorIndex, slot_ms: Timestamp) -> Option<BatchId> {
        self.replica.find_batch_id(owner, slot_ms)
    }

    /// Returns whether proposals and time votes could fill the links of a leader.
    pub fn has_slow_links(&self) -> bool {
        self.replica.has_slow_links()
    }

    /// Returns some of `relays`, each with the `recipients` that accept it.
    pub fn assign_relays(
        &self,
        recipients: ValidatorMask,
        relays: ValidatorMask,
    ) -> Vec<(ValidatorIndex, ValidatorMask)> {
        self.replica.assign_relays(recipients, relays)
    }

    pub fn get_clock(&self) -> &Clock {
        &self.clock
    }

    /// Returns the bytes of ordinary transactions that may be admitted now, or `None` if there is
    /// no backlog. A driver can refuse the excess before it verifies signatures.
    pub fn get_admission_allowance_bytes(&self) -> Option<u64> {
        self.replica.get_admission_allowance_bytes()
    }

    /// Returns the time before which a submission gains nothing from arriving earlier.
    pub fn find_flush_deadline(&self) -> Option<MonotonicTime> {
        self.replica.find_flush_deadline()
    }

    /// Returns when to read the clock for the next cutoffs, if the earlier [`Event::Close`] is still queued.
    pub fn get_cutoff_deadlines(&self) -> &[MonotonicTime] {
        self.replica.get_cutoff_deadlines()
    }

    pub fn is_stopping(&self) -> bool {
        self.replica.get_status().is_stopping
    }

    /// Returns whether, after [`Event::Stopping`], another validator leads and all that this one
    /// admitted has committed, as far as waiting can achieve that.
    pub fn is_ready_to_stop(&self) -> bool {
        self.replica.is_ready_to_stop()
    }

    /// This validator must get no event or submission afterwards.
    pub fn create_handover(&self) -> Handover {
        self.replica.create_handover()
    }

    /// Call this before the first event, and only in the process that created `handover`.
    pub fn adopt_handover(&mut self, mut handover: Handover) {
        handover.transactions.retain(|it| self.get_ledger().find_position(&it.get_id()).is_none());
        let transaction_count = handover.transactions.len();
        tracing::info!(transaction_count, "adopting the handover of the previous release");
        self.replica.adopt_handover(handover);
    }

    pub fn find_peer_history_start(&self) -> Option<dalton_types::Height> {
        self.replica.find_peer_history_start()
    }

    pub fn list_unreachable_validators(&self) -> Vec<ValidatorIndex> {
        self.replica.list_unreachable_validators()
    }

    /// Returns the latest consensus status of each reachable validator, this one included.
    pub fn list_statuses(&self) -> Vec<(ValidatorIndex, dalton_replica::Status)> {
        self.replica.list_statuses()
    }

    /// Returns whether this validator could vote only in a later epoch, whatever its stake.
    pub fn is_awaiting_epoch(&self) -> bool {
        let Identity { context, index, .. } = self.get_identity();
        self.replica.needs_new_epoch()
            || self.get_ledger().is_unstarted(*index)
            || (context.validators.get_stake(*index).0 > 0 && !self.replica.get_status().is_voter)
    }

    pub fn is_peer_connected(&self, peer: ValidatorIndex) -> bool {
        self.connected_peers.contains(&peer)
    }

    /// Returns the context after the highest prepared block, while that block is uncommitted.
    pub fn find_prepared_context(&self) -> Option<&Arc<dalton_types::ChainContext>> {
        Some(self.replica.find_prepared_overlay()?.get_context())
    }

    /// Returns the own time votes of the last close event, each with when the clock was read for it.
    pub fn get_last_time_votes(&self) -> &[(TimeReading, MonotonicTime)] {
        &self.last_time_votes
    }

    pub fn get_status(&self, now: ClockReading) -> ValidatorStatus {
        let header = self.replica.get_committed_header();
        let (identity, status) = (self.get_identity(), self.replica.get_status());
        ValidatorStatus {
            validator: identity.index,
            epoch: status.epoch,
            configuration_number: identity.context.configuration_number,
            is_voting: status.is_voter,
            is_rejoining: self.is_awaiting_epoch(),
            view: status.view,
            leader: self.replica.get_leader(),
            committed_height: header.height,
            committed_time_ms: header.time_ms,
            cluster_time_ms: self.clock.read(now).to_timestamp(),
            connected_stake: self.replica.get_reachable_stake(),
            is_available: self.replica.is_available(),
            is_current: self.is_current(now),
            history_start: status.history_start,
        }
    }

    /// Returns the input of [`dalton_sync::Synchronizer::set_progress`].
    pub fn get_progress(&self, is_disk_full: bool) -> Progress {
        Progress {
            committed_height: self.get_ledger().get_height(),
            configuration_number: self.get_identity().context.configuration_number,
            witnessed_height: self.replica.get_witnessed_height(),
            peer_heights: self.replica.list_peer_heights(),
            is_disk_full,
        }
    }

    /// Returns the age of the last block. The clock alone understates it while it is behind.
    pub fn get_block_age_ms(&self, now: ClockReading) -> u64 {
        let clock_age_ms =
            self.clock.read(now).to_timestamp().get_ms_since(self.get_ledger().get_time_ms());
        clock_age_ms.max(now.monotonic.get_duration_since(self.last_commit_at).as_millis() as u64)
    }

    /// Returns whether this validator sends no vote, because its log does not become durable.
    pub fn is_log_stalled(&self) -> bool {
        let now = self.clock.get_last_reading().monotonic;
        self.awaited_entry.is_some_and(|(_, queued_at)| now > queued_at + MAX_LOG_SYNC_DELAY)
    }

    /// Hearing a quorum is not enough: its messages can be old, and it can commit without telling.
    fn is_current(&self, now: ClockReading) -> bool {
        // A block that closed after a start or a reconnection follows all that was certified before.
        let has_caught_up = self
            .available_since_ms
            .is_some_and(|since_ms| self.get_ledger().get_time_ms() >= since_ms);
        has_caught_up && self.get_block_age_ms(now) <= self.get_max_block_age_ms()
    }

    /// Returns the age of the last block beyond which the validator is not current.
    pub fn get_max_block_age_ms(&self) -> u64 {
        MAX_STALENESS_MS + self.get_identity().context.parameters.block_interval_ms
    }

    fn restore_ledger(&mut self, restored: &RestoredState) {
        let Some((ledger, recent_blocks)) = restored.take_content() else { return };
        let (previous_height, height) = (self.get_ledger().get_height(), ledger.get_height());
        if self.replica.restore_application(ledger, &recent_blocks) {
            tracing::info!(%previous_height, %height, "continuing from a restored ledger");
            let ledger = self.replica.get_application();
            self.clock.set_context(Arc::clone(ledger.get_context()));
            self.clock.set_committed_state(ledger.get_clock_state(self.clock.get_index()));
            self.schedule_opening_jobs();
        }
    }

    /// Validators can share a disk, so each writes a snapshot at another height. All are done well
    /// before a header needs the digest. A scheduled switch leaves no time for that.
    fn take_due_snapshot(&mut self) -> Option<Snapshot> {
        if let Some(snapshot) = self.replica.get_application_mut().take_pending_snapshot() {
            self.deferred_snapshot = Some(snapshot);
        }
        let snapshot_height = self.deferred_snapshot.as_ref()?.get_height();
        let Identity { context, index, .. } = self.get_identity();
        let span_blocks =
            context.parameters.snapshot_interval_blocks.min(SNAPSHOT_DISTANCE_BLOCKS) / 2;
        let validator_count = context.validators.get_count() as u64;
        let delay_blocks = span_blocks * (u64::from(index.0) % validator_count) / validator_count;
        let is_due = self.get_ledger().get_height() >= snapshot_height.add_blocks(delay_blocks)
            || self.get_ledger().get_upgrade_state().scheduled.is_some();
        self.deferred_snapshot.take_if(|_| is_due)
    }

    fn update_clock(&mut self, now: ClockReading) {
        let update = self.clock.update(now);
        self.replica.set_clock_ahead_of_quorum(self.clock.is_ahead_of_quorum());
        self.replica.set_time(self.clock.read(now), self.clock.is_synchronized());
        if update.has_stepped {
            self.available_since_ms = None;
            self.replica.handle_clock_step();
        }
        if update.needs_probes {
            self.next_heartbeat_at = now.monotonic;
        }
    }

    fn handle_message(
        &mut self,
        now: ClockReading,
        sender: ValidatorIndex,
        message: PeerMessage,
        received_at: ClockReading,
    ) {
        match message {
            PeerMessage::Heartbeat { probe, status } => {
                if self.clock.handle_probe(sender, &probe, received_at) {
                    self.send_heartbeat(now, sender);
                }
                self.update_clock(now);
                self.replica.set_round_trip(sender, self.clock.get_round_trip(sender));
                self.replica.handle_message(sender, Message::Status(status), received_at.monotonic);
            }
            PeerMessage::Consensus(message) => {
                if let Message::Vote(vote) = &message {
                    // A validator sends only its own votes, so the link authenticates the date.
                    self.clock.observe_timestamp(sender, vote.signer.timestamp_ms, received_at);
                }
                self.replica.handle_message(sender, message, received_at.monotonic)
            }
            PeerMessage::Sealing(message) => {
                if let Some(sealing) = &mut self.sealing {
                    sealing.handle_message(sender, message);
                }
            }
            PeerMessage::Rate(message) => {
                let answer =
                    self.rate_probe.handle_message(sender, &message, received_at.monotonic);
                let message = answer.map(PeerMessage::Rate);
                self.actions
                    .extend(message.map(|message| Action::Send { recipient: sender, message }));
            }
            PeerMessage::Sync(_)
            | PeerMessage::Compact(_)
            | PeerMessage::FullIds(_)
            | PeerMessage::Relay(_)
            | PeerMessage::PrunableRange(_)
            | PeerMessage::FullIdRequest { .. } => {}
        }
    }

    fn handle_link_statuses(&mut self, now: MonotonicTime, links: &[LinkStatus]) {
        self.replica.handle_link_statuses(links);
        if self.replica.has_many_validators() {
            let (own_index, peers) =
                (self.get_identity().index, links.iter().map(|link| link.peer));
            for (recipient, probe) in self.rate_probe.create_probes(now, own_index, peers) {
                self.actions
                    .push_back(Action::Send { recipient, message: PeerMessage::Rate(probe) });
            }
        }
        self.replica.update_slow_links(self.rate_probe.list_slow_peers());
    }

    fn handle_timer(&mut self, now: ClockReading) {
        if self.next_heartbeat_at <= now.monotonic {
            self.next_heartbeat_at = now.monotonic + HEARTBEAT_INTERVAL;
            for peer in self.connected_peers.clone() {
                self.send_heartbeat(now, peer);
            }
            self.actions.extend(
                self.clock.take_calibration().map(Task::StoreCalibration).map(Action::RunTask),
            );
            self.submit_reports();
            self.sealing.iter_mut().for_each(Coordinator::handle_tick);
        }
        self.replica.handle_timers();
    }

    fn submit_reports(&mut self) {
        if !self.replica.is_available() || !self.get_identity().is_member() {
            return;
        }
        let mut transactions = self.auditor.take_transactions(&self.replica, &mut self.clock);
        let (identity, ledger) = (self.replica.get_identity(), self.replica.get_application());
        if let Some(report) = self.release_reporter.take_report(identity, ledger) {
            let now_ms = self.clock.read(self.clock.get_last_reading()).to_timestamp();
            transactions.push(sign_operation(identity, now_ms, report));
        }
        for transaction in transactions {
            if let Err(refusal) =
                self.replica.submit_transaction(transaction, AdmissionClass::Reserved, None)
            {
                tracing::warn!(%refusal, "dropping a report, evidence or a Rejoin");
            }
        }
    }

    fn send_heartbeat(&mut self, now: ClockReading, recipient: ValidatorIndex) {
        self.replica.accept_arrivals();
        // A status that consensus has queued is older than this one, so it must go first.
        self.collect_actions();
        let probe = self.clock.create_probe(recipient, now);
        let message = PeerMessage::Heartbeat { probe, status: self.replica.get_status() };
        self.actions.push_back(Action::Send { recipient, message });
    }

    fn collect_actions(&mut self) {
        while let Some(action) = self.replica.poll_action() {
            match action.convert_types() {
                action @ Action::Persist { sequence, .. } => {
                    self.awaited_entry
                        .get_or_insert((sequence, self.clock.get_last_reading().monotonic));
                    self.actions.push_back(action);
                }
                Action::Commit(block) => {
                    self.last_commit_at = self.clock.get_last_reading().monotonic;
                    let ledger = self.replica.get_application();
                    if block.record.header.ends_epoch {
                        self.clock.set_context(Arc::clone(ledger.get_context()));
                    }
                    self.auditor.handle_commit(&block.record, ledger, &mut self.clock);
                    self.actions.push_back(Action::Commit(block));
                    self.schedule_opening_jobs();
                }
                action => self.actions.push_back(action),
            }
        }
        while let Some(evidence) = self.replica.poll_evidence() {
            self.auditor.handle_evidence(evidence);
        }
        let snapshot = self.take_due_snapshot();
        self.actions.extend(snapshot.map(Task::StoreSnapshot).map(Action::RunTask));
    }

    fn admit_transaction(
        &mut self,
        now: ClockReading,
        transaction: Transaction,
    ) -> Result<(), Refusal> {
        let (id, ledger) = (transaction.get_id(), self.get_ledger());
        if ledger.find_position(&id).is_some() {
            return Ok(());
        }
        if self.release_reporter.is_exit_imminent(ledger) {
            return Err(Refusal::Unavailable);
        }
        // The refusals below would rest on a stale ledger or an unchecked clock.
        if !self.replica.is_available() && !self.replica.can_admit_without_quorum(&transaction) {
            return Err(Refusal::Unavailable);
        }
        let time_ms = self.clock.read(now).to_timestamp();
        if id.is_expired_at(time_ms) {
            return Err(Refusal::Expired { time_ms });
        }
        if id.expires_too_far_after(time_ms) {
            return Err(Refusal::ExpiryTooFar { time_ms });
        }
        // A block that this validator has missed may have registered the sender.
        ledger
            .check_sender(&transaction)
            .map_err(|refusal| if self.is_current(now) { refusal } else { Refusal::Unavailable })?;
        let (sender, size_bytes) = (transaction.get_body().sender, transaction.get_size_bytes());
        let find_cutoff = |id: &_| ledger.find_auction_cutoff(id).or(Some(UNKNOWN_CUTOFF_MS));
        let cutoff_ms = transaction.get_body().operation.find_bid_cutoff(time_ms, find_cutoff);
        // Without a quorum, the clock's holdover must last until the cutoff vote.
        let lacks_cutoff_vote = |cutoff_ms: Timestamp| {
            let lead = Duration::from_millis(cutoff_ms.get_ms_since(time_ms));
            self.replica.has_premature_cutoff_vote(cutoff_ms)
                || !(self.replica.is_available() || self.clock.can_sign_for(lead, now))
        };
        if cutoff_ms.is_some_and(lacks_cutoff_vote)
            && !self.replica.holds_transaction(&transaction.get_copy_id())
        {
            return Err(Refusal::Unavailable);
        }
        let is_reserved = match cutoff_ms {
            Some(cutoff_ms) => self.bid_reserve.is_eligible(time_ms, cutoff_ms, &sender),
            None if transaction.get_body().operation.is_control() => {
                let account = ledger.get_account_at(&sender, ledger.get_height()).ok().flatten();
                account.is_some_and(|it| {
                    self.bid_reserve.is_control_eligible(time_ms, &sender, it.roles)
                })
            }
            None => false,
        };
        if is_reserved && !self.replica.holds_transaction(&transaction.get_copy_id()) {
            self.replica.submit_transaction(transaction, AdmissionClass::Reserved, cutoff_ms)?;
            self.bid_reserve.record_admission(time_ms, sender, size_bytes);
            return Ok(());
        }
        self.replica.submit_transaction(transaction, AdmissionClass::Ordinary, cutoff_ms)
    }

    fn record_refused_bid(&mut self, auction_id: Option<AuctionId>, age: Duration) {
        let cutoff_ms = auction_id.and_then(|id| self.get_ledger().find_auction_cutoff(&id));
        self.replica.record_refused_bid(cutoff_ms.unwrap_or(UNKNOWN_CUTOFF_MS), age);
    }
}

impl StateMachine for Validator {
    fn handle_event(&mut self, now: ClockReading, event: Event) {
        self.update_clock(now);
        if let Event::Persisted { sequence } = event {
            self.awaited_entry.take_if(|(awaited, _)| *awaited <= sequence);
        }
        match event {
            Event::PeerConnected(peer) => {
                self.connected_peers.insert(peer);
                self.clock.handle_peer_connected(peer);
                self.send_heartbeat(now, peer);
                self.replica.handle_peer_connected(peer);
                self.sealing.iter_mut().for_each(|sealing| sealing.handle_peer_connected(peer));
            }
            Event::PeerDisconnected(peer) => {
                self.connected_peers.remove(&peer);
                self.replica.handle_peer_disconnected(peer);
            }
            Event::Message { sender, message, received_at } => {
                self.handle_message(now, sender, message, received_at)
            }
            Event::Close(reading) => {
                let votes = self.replica.handle_close(self.clock.read(reading)).into_iter();
                self.last_time_votes = votes.map(|vote| (vote, reading.monotonic)).collect();
            }
            Event::Timer => self.handle_timer(now),
            Event::Stopping => self.replica.begin_stop(),
            Event::BatchesChecked(batches) => self.replica.handle_checked_batches(batches),
            Event::Executed => self.replica.handle_executed(),
            Event::Persisted { sequence } => self.replica.handle_persisted(sequence),
            Event::Restore(restored) => self.restore_ledger(&restored),
            Event::SealingJobDone(outcome) => self.handle_sealing_outcome(now, *outcome),
            Event::OpeningJobDone(job) => self.handle_opening_job(now, &job),
            Event::LinkStatuses(links) => self.handle_link_statuses(now.monotonic, &links),
            Event::BidRefused { auction_id, age } => self.record_refused_bid(auction_id, age),
            Event::BidDelayed => self.replica.record_delayed_bid(),
            Event::HistoryStart(height) => self.replica.set_history_start(height),
            Event::StagedRelease(release) => self.release_reporter.staged_release = Some(release),
            Event::Configurations(proofs) => self.replica.set_configuration_proofs(proofs),
        }
        self.available_since_ms = self.replica.is_available().then(|| {
            self.available_since_ms.unwrap_or_else(|| self.clock.read(now).to_timestamp())
        });
        self.collect_actions();
        self.schedule_sealing_jobs(now);
    }

    fn submit_transaction(
        &mut self,
        now: ClockReading,
        transaction: Transaction,
    ) -> Result<(), Refusal> {
        self.update_clock(now);
        let auction_ids = Vec::from_iter(transaction.get_body().operation.iter_bid_auctions());
        let result = self.admit_transaction(now, transaction);
        self.refusal_cause = self.replica.take_refusal_cause();
        if result == Err(Refusal::Overloaded) {
            for auction_id in auction_ids {
                self.record_refused_bid(Some(auction_id), Duration::ZERO);
            }
        }
        self.collect_actions();
        result
    }

    fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    fn get_timer_deadline(&self) -> MonotonicTime {
        self.replica.get_timer_deadline().min(self.next_heartbeat_at)
    }

    fn get_close_deadline(&self) -> Option<MonotonicTime> {
        self.replica.get_close_deadline()
    }

    fn get_validator(&self) -> &Validator {
        self
    }
}
