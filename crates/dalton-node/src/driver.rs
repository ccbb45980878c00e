//! The protocol thread: it feeds the state machine and carries out its actions.

use std::time::Instant;

use dalton_network::{InboundPermit, Network, NetworkSender};
use dalton_node_runtime::{LogThrottle, NodeError};
use dalton_node_setup::Membership;
use dalton_queues::SendBuffer;
use dalton_storage::{PendingSync, Storage};
use dalton_types::{
    ClockReading, MAX_VALIDATOR_COUNT, Refusal, Transaction, ValidatorMask, ValidatorStatus,
};
use dalton_validator::{Action, DictionaryCodec, EarlySync, Event, StateMachine, Task};

use crate::NodeClock;
use crate::account_limits::AccountLimits;
use crate::admission::{AdmissionResult, AdmissionResultSender, Allowance, FlushDeadline};
use crate::catch_up::{CatchUpRequest, CatchUpServer};
use crate::clock::CloseTimer;
use crate::execution::ExecutionWorker;
use crate::health::{HealthMonitor, get_history_start};
use crate::inbox::{Inbox, Round};
use crate::metrics::CommitMetrics;
use crate::opening::OpeningWorkers;
use crate::pruning::{Pruning, is_needed_for_pruning};
use crate::recent_blocks::RecentBlocks;
use crate::sealing::SealingWorkers;
use crate::state_writer::StateWriter;
use crate::status_publisher::StatusPublisher;
use crate::sync::SyncInbox;
use crate::verification::Verification;

pub struct Driver {
    pub machine: DictionaryCodec<dyn StateMachine>,
    pub membership: Membership,
    pub clock: NodeClock,
    pub inbox: Inbox,
    pub close_timer: CloseTimer,
    pub verification: Verification,
    pub execution: ExecutionWorker,
    pub catch_up: CatchUpServer,
    pub state_writer: StateWriter,
    pub sealing: SealingWorkers,
    pub opening: OpeningWorkers,
    pub recent_blocks: RecentBlocks,
    pub status_publisher: StatusPublisher,
    pub admission_results: AdmissionResultSender,
    pub account_limits: AccountLimits,
    pub allowance: Allowance,
    pub flush_deadline: FlushDeadline,
    pub health: HealthMonitor,
    pub metrics: CommitMetrics,
    pub pruning: Pruning,
    pub sender: NetworkSender,
    pub send_buffer: SendBuffer,
    pub network: Network,
    pub storage: Storage,
    pub early_sync: EarlySync<PendingSync>,
    pub sync_inbox: SyncInbox,
    pub pause_log: LogThrottle,
}

impl Driver {
    pub fn run_until_stopped(mut self) -> Result<(), NodeError> {
        let mut round = Round::default();
        self.report_configurations()?;
        while self.inbox.take_round(&mut round, self.get_deadline()) {
            // Events precede timers, so that a timeout does not fire while its vote is queued.
            for (mut event, permit) in round.events.drain(..) {
                let context = &self.machine.get_validator().get_identity().context;
                if let Event::Message { message, .. } = &mut event
                    && !self.membership.are_links_current(context)
                {
                    message.remove_attestations();
                }
                self.early_sync.observe_event(self.machine.get_validator(), &event, || {
                    self.storage.start_data_sync()
                });
                let is_restore = matches!(event, Event::Restore(_));
                self.machine.handle_event(self.clock.read_clocks(), event);
                self.execute_frame_actions(permit.as_ref())?;
                if is_restore {
                    self.recent_blocks
                        .skip_to_height(self.machine.get_validator().get_ledger().get_height());
                }
            }
            self.handle_timers()?;
            if let Some(release) = self.membership.find_required_release() {
                return Err(self.stop_for_release(release));
            }
            self.serve_clients(&mut round)?;
            self.flush_frames();
            if self.status_publisher.is_status_due() {
                self.publish_state();
            }
            let validator = self.machine.get_validator();
            self.allowance.publish_state(validator);
            let deadline = validator.find_flush_deadline();
            self.flush_deadline.publish_deadline(deadline.map(|at| self.clock.get_wake_time(at)));
        }
        Ok(())
    }

    /// Closes the peer links and syncs the logs. No vote of the next epoch has left, because it needs
    /// a sync and so a further round.
    fn stop_for_release(self, release: dalton_types::Release) -> NodeError {
        let validator = self.machine.get_validator();
        let height = validator.get_ledger().get_height();
        tracing::info!(%release, %height, "the chain requires another release");
        let handover = Some(dalton_types::encode(&validator.create_handover()));
        // The process is replaced or exits next, and freeing the ledger would delay that.
        std::mem::forget(self.machine);
        NodeError::ReleaseRequired { release, handover }
    }

    fn get_deadline(&self) -> Instant {
        let timer_deadline = self.clock.get_wake_time(self.machine.get_timer_deadline());
        timer_deadline.min(self.health.next_check_at)
    }

    fn handle_timers(&mut self) -> Result<(), NodeError> {
        let now = self.clock.read_clocks();
        if now.monotonic >= self.machine.get_timer_deadline() {
            self.machine.handle_event(now, Event::Timer);
            self.execute_actions()?;
        }
        let is_check_due = Instant::now() >= self.health.next_check_at;
        if is_check_due {
            let usable_bytes = self.health.check_disk(self.storage.get_free_bytes()?);
            let archives = self.machine.get_validator().get_ledger().list_archives();
            self.pruning.set_input(archives, &self.get_status(now), usable_bytes);
            self.report_progress(now)?;
            let validator = self.machine.get_validator();
            self.health.check_progress(validator, &validator.get_status(now));
        }
        if is_check_due || self.membership.has_new_proofs() {
            let validator = self.machine.get_validator();
            self.membership.apply_changes(validator, &mut self.storage, &self.network)?;
            self.membership.link_prepared_keys(validator, &self.network)?;
            self.report_configurations()?;
        }
        Ok(())
    }

    fn report_configurations(&mut self) -> Result<(), NodeError> {
        let proofs = self.membership.configurations.get_chain().get_proofs().clone();
        self.machine.handle_event(self.clock.read_clocks(), Event::Configurations(proofs));
        self.execute_actions()
    }

    fn report_progress(&mut self, now: ClockReading) -> Result<(), NodeError> {
        let progress = self.machine.get_validator().get_progress(self.health.is_disk_full);
        let gaps = self.storage.get_reader().list_gaps(progress.committed_height);
        self.sync_inbox.set_progress(progress);
        let history_start = get_history_start(&gaps);
        self.health.check_history(history_start, self.storage.get_reader().get_pruned_height());
        self.machine.handle_event(now, Event::HistoryStart(history_start));
        self.execute_actions()
    }

    /// All actions have been executed, so the ledger, the storage and the published blocks are at
    /// one height.
    fn serve_clients(&mut self, round: &mut Round) -> Result<(), NodeError> {
        if round.submissions.is_empty() && round.inspections.is_empty() {
            return Ok(());
        }
        let now = self.clock.read_clocks();
        for submission in round.submissions.drain(..) {
            let auction_ids = Vec::from_iter(submission.iter_bid_auctions());
            let admission_result = self.admit_transaction(now, submission.transaction);
            if let AdmissionResult::Refused(refusal) = &admission_result {
                self.inbox.report_refusal(auction_ids, submission.received_at, refusal);
            }
            if submission.submission_context.is_acknowledged
                || !matches!(admission_result, AdmissionResult::Accepted)
            {
                // The receiver is gone only while the node stops.
                let _ =
                    self.admission_results.send((submission.submission_context, admission_result));
            }
            self.execute_actions()?;
        }
        for inspect in round.inspections.drain(..) {
            inspect(self.machine.get_validator(), self.get_status(now));
        }
        Ok(())
    }

    fn admit_transaction(
        &mut self,
        now: ClockReading,
        transaction: Transaction,
    ) -> AdmissionResult {
        let ledger = self.machine.get_validator().get_ledger();
        let (id, time_ms) = (transaction.get_id(), ledger.get_time_ms());
        if let Some((height, index)) = ledger.find_position(&id) {
            AdmissionResult::AlreadyCommitted { height, index }
        } else if id.is_expired_at(time_ms) {
            AdmissionResult::PastExpiry(Refusal::Expired { time_ms })
        } else if self.health.is_disk_full && !is_needed_for_pruning(ledger, &transaction) {
            AdmissionResult::Refused(Refusal::Unavailable)
        } else {
            let is_held =
                self.machine.get_validator().holds_transaction(&transaction.get_copy_id());
            let sender = transaction.get_body().sender;
            let submit = || self.machine.submit_transaction(now, transaction);
            let result = match is_held {
                true => submit(),
                false => {
                    self.account_limits.admit_within_limit(now.monotonic, (sender, id), submit)
                }
            };
            result.map_or_else(AdmissionResult::Refused, |()| AdmissionResult::Accepted)
        }
    }

    fn get_status(&self, now: ClockReading) -> ValidatorStatus {
        let status = self.machine.get_validator().get_status(now);
        let is_log_syncing = !self.machine.get_validator().is_log_stalled();
        ValidatorStatus {
            is_voting: status.is_voting && is_log_syncing,
            is_available: status.is_available && is_log_syncing && !self.health.is_disk_full,
            ..status
        }
    }

    fn flush_urgent_frames(&mut self) {
        if self.send_buffer.is_urgent() {
            self.flush_frames();
        }
    }

    fn flush_frames(&mut self) {
        let frames = self.send_buffer.drain_frames();
        if frames.len() > 0
            && let Err(error) = self.sender.multicast_frames(frames)
        {
            tracing::error!(%error, "cannot send a peer message");
        }
    }

    /// All actions must have been executed, so that the ledger's blocks are readable.
    fn publish_state(&mut self) {
        let (instant, now) = (Instant::now(), self.clock.read_clocks());
        let status = self.get_status(now);
        self.status_publisher.publish_state(self.machine.get_validator(), status, (instant, now));
    }

    fn execute_actions(&mut self) -> Result<(), NodeError> {
        self.execute_frame_actions(None)
    }

    /// `permit` is that of the frame that caused the actions.
    fn execute_frame_actions(&mut self, permit: Option<&InboundPermit>) -> Result<(), NodeError> {
        while let Some(action) = self.machine.poll_action() {
            let data_sync = self.early_sync.observe_action(&action);
            match action {
                Action::Send { recipient, message } => {
                    self.send_buffer.add_message(recipient.into(), message);
                }
                Action::Broadcast(message) => {
                    let recipients = ValidatorMask::from_count(MAX_VALIDATOR_COUNT);
                    self.send_buffer.add_message(recipients, message);
                    self.flush_urgent_frames();
                }
                Action::CheckBatches(group) => self.verification.queue_group(group),
                Action::Execute(job) => self.execution.start_job(job),
                Action::StoreBatch(batch) => self.storage.store_batch(batch),
                Action::Persist { sequence, entry, .. } => {
                    self.storage.persist_entry_after(sequence, entry, data_sync)
                }
                Action::Commit(block) => {
                    // The proof comes first: clients ask for it, and a restart needs it.
                    let context = &self.machine.get_validator().get_identity().context;
                    if self.membership.handle_commit(&block.record, context) {
                        let validator = self.machine.get_validator();
                        self.membership.apply_changes(
                            validator,
                            &mut self.storage,
                            &self.network,
                        )?;
                    }
                    let time_ms = block.record.header.time_ms;
                    self.verification.drop_expired_batches(time_ms, &context.parameters);
                    let now =
                        self.machine.get_validator().get_clock().read(self.clock.read_clocks());
                    self.metrics.record_commit(&block.record.header, now.to_timestamp());
                    self.pruning.handle_commit(&block);
                    self.storage.store_block(block.clone());
                    self.status_publisher.ledger_thread.announce_height(block.record.header.height);
                    self.recent_blocks.publish_block(block);
                }
                Action::ServeBlocks { recipient, first_height, block_count } => {
                    let heights = first_height.0..first_height.add_blocks(block_count.into()).0;
                    self.catch_up.queue_request(recipient, CatchUpRequest::Blocks { heights });
                }
                Action::ServeBatches { recipient, height, ids } => {
                    self.catch_up.queue_request(recipient, CatchUpRequest::Batches { height, ids });
                }
                Action::PauseReads(duration) => {
                    let Some(permit) = permit else { continue };
                    permit.pause_reads(duration);
                    if let Some(pause_count) = self.pause_log.record_occurrence() {
                        let peer = permit.get_sender();
                        tracing::warn!(%peer, pause_count, "throttling a peer that sends excess batches");
                    }
                }
                Action::PaceDatagrams(duration) => self.sender.pace_datagrams(duration),
                Action::RunTask(Task::StoreSnapshot(snapshot)) => {
                    self.state_writer.store_snapshot(snapshot)
                }
                Action::RunTask(Task::StoreCalibration(calibration)) => {
                    self.state_writer.store_calibration(calibration);
                }
                Action::RunTask(Task::RunSealingJob(job)) => self.sealing.queue_job(job),
                Action::RunTask(Task::RunOpeningJob(job)) => self.opening.queue_job(job),
                Action::Halt { reason } => return Err(NodeError::Halted { reason }),
            }
        }
        self.flush_urgent_frames();
        let validator = self.machine.get_validator();
        self.close_timer.set_deadline(
            self.machine.get_close_deadline(),
            validator.get_cutoff_deadlines(),
            validator.get_identity().context.parameters.block_interval_ms,
        );
        if self.status_publisher.has_new_block(validator) {
            self.publish_state();
        }
        Ok(())
    }
}
