//! The simulator's counterpart of the node: it feeds a validator events and performs its actions.

use std::sync::Arc;

use bytes::Bytes;
use dalton_client_protocol::submitter::get_commit_age;
use dalton_consensus::Message;
use dalton_sealing::{Lane, Secrets};
use dalton_sync::SyncMessage;
use dalton_types::{
    CertifiedHeader, ClockReading, ConfigurationProof, Height, MonotonicTime, Priority, Refusal,
    Timestamp, Transaction, TransactionId, ValidatorIndex, check_batches,
};
use dalton_validator::{
    Action, DictionaryCodec, EarlySync, Event, HANDOVER_TIMEOUT, Identity, PeerMessage,
    StateMachine, Task, Validator,
};
use foldhash::HashMap;
use rand::RngExt;

use super::sync::{SimulatedHost, SyncTask};
use super::{Hardware, Input, LocalInput, Sink, TimedInput};
use crate::byzantine::apply_behaviours;
use crate::history::{Position, ReferenceTime};
use crate::recorder::Recorder;
use crate::simulator::clients::{ClientRequest, ReplyAddress, ReplyContent};
use crate::simulator::clock::MonotonicClock;
use crate::simulator::disk::StoredSnapshot;
use crate::simulator::network::{LinkEvent, LinkOperation, LinkRequest};
use crate::simulator::world::World;

/// The ranges of the delays that the node was measured to have, in milliseconds.
pub const CLOSE_LATENESS_MS: std::ops::Range<f64> = 0.1..0.25;
const LOG_ENTRY_DURATION_MS: std::ops::Range<f64> = 0.3..2.6;
const KEY_GENERATION_JOB_MS: std::ops::Range<f64> = 5.0..150.0;
const KEY_RECOVERY_JOB_MS: std::ops::Range<f64> = 1.0..10.0;
/// The sync of a log frame's copy starts after the frame's sync, or after this long.
const MAX_COPY_DELAY_MS: f64 = 20.0;

pub(super) struct Process {
    pub started_at: ReferenceTime,
    pub state_machine: DictionaryCodec<Recorder<Sink>>,
    /// The sender and the priority of the frame that is being handled.
    pub frame_source: Option<(ValidatorIndex, Priority)>,
    sync_task: SyncTask,
    /// The earliest queued wake-up of each kind.
    timer_at: Option<ReferenceTime>,
    close_at: Option<ReferenceTime>,
    synced_until: ReferenceTime,
    early_sync: EarlySync<u64>,
    /// The deadline of a handover in progress, and the time from the exit to the restart.
    handover: Option<(ReferenceTime, Option<i64>)>,
    /// The client of each awaited transaction.
    waiters: HashMap<TransactionId, ReplyAddress>,
}

pub fn is_vote(action: &Action) -> bool {
    matches!(
        action,
        Action::Broadcast(PeerMessage::Consensus(Message::Vote(_)))
            | Action::Send { message: PeerMessage::Consensus(Message::NewView(_)), .. }
    )
}

/// A malformed frame from an honest validator fails the run.
pub(super) fn decode_frame(
    sender: ValidatorIndex,
    payload: &[u8],
    hardware: &mut Hardware,
    world: &World,
) -> Option<PeerMessage> {
    let result = dalton_types::decode(payload).inspect_err(|error| {
        if !world.plan.byzantine.contains(sender) {
            let failure = format!("honest validator {sender} sent a malformed frame: {error}");
            hardware.failure = Some(failure);
        }
    });
    result.ok()
}

impl Process {
    pub fn start(
        now: ReferenceTime,
        sink: Sink,
        hardware: &mut Hardware,
        world: &World,
    ) -> Result<Self, Box<dyn std::error::Error>> {
        let (ledger, recovered) = hardware.disk.recover_state(world)?;
        // The start time makes it unique, and a simulation stays deterministic.
        let digest = dalton_types::Digest::hash_value(&(hardware.index, now.0));
        let identity = Identity {
            incarnation: dalton_types::Nonce(
                *digest.0.first_chunk().expect("a digest has 32 bytes"),
            ),
            context: Arc::clone(&world.context),
            index: hardware.index,
            signer: Arc::clone(&world.validator_keys[hardware.index.to_usize()]),
        };
        let reading = hardware.clock.read(now);
        let sync_task = SyncTask::new(
            ledger.get_height(),
            reading.monotonic,
            &SimulatedHost::new(hardware, world),
        );
        let mut validator =
            Validator::new(identity, ledger, recovered, hardware.disk.calibration.clone(), reading);
        validator.set_dissemination_config(world.plan.scenario.dissemination);
        if world.plan.scenario.validators.verify_all_signatures {
            validator.enable_full_verification();
        }
        if !world.plan.scenario.sealed_auctions.is_empty() {
            let secrets = hardware.disk.sealing_secrets.as_deref().map(Secrets::decode_bytes);
            validator
                .enable_sealing(secrets.transpose()?.unwrap_or_default(), &hardware.rng.random());
        }
        Ok(Self {
            started_at: now,
            state_machine: DictionaryCodec::new(Box::new(Recorder::new(
                apply_behaviours(validator, &world.coalition),
                sink,
                reading,
            ))),
            frame_source: None,
            sync_task,
            timer_at: None,
            close_at: None,
            synced_until: now,
            early_sync: EarlySync::default(),
            handover: None,
            waiters: HashMap::default(),
        })
    }

    pub fn set_monotonic_clock(&mut self, clock: MonotonicClock) {
        self.state_machine.inner.get_sink_mut().clock = clock;
    }

    pub fn has_converged_after(&self, time_ms: Timestamp) -> bool {
        let validator = self.state_machine.get_validator();
        let status = validator.get_status(validator.get_clock().get_last_reading());
        let stake = validator.get_identity().context.validators.get_stake(status.validator);
        status.committed_time_ms > time_ms && (status.is_voting || stake.0 == 0)
    }

    pub fn handle_input(
        &mut self,
        now: ReferenceTime,
        input: Input,
        hardware: &mut Hardware,
        world: &World,
        scheduled: &mut Vec<TimedInput>,
    ) {
        let reading = hardware.clock.read(now);
        self.frame_source = None;
        let event = match input {
            Input::Link(LinkEvent::Connected(peer)) => Some(Event::PeerConnected(peer)),
            Input::Link(LinkEvent::Disconnected(peer)) => Some(Event::PeerDisconnected(peer)),
            Input::Link(LinkEvent::Statuses(statuses)) => Some(Event::LinkStatuses(statuses)),
            Input::Link(LinkEvent::Frame { sender, priority, payload }) => {
                self.frame_source = Some((sender, priority));
                match decode_frame(sender, &payload, hardware, world) {
                    Some(PeerMessage::Sync(message)) => {
                        self.run_sync_task(
                            now,
                            Some((sender, message)),
                            hardware,
                            world,
                            scheduled,
                        );
                        None
                    }
                    Some(message) => Some(Event::Message { sender, message, received_at: reading }),
                    None => return,
                }
            }
            Input::Stop { duration_ns } => Some(self.start_handover(now, duration_ns)),
            Input::Client { request, address } => {
                let content = match request {
                    ClientRequest::Submit { transaction, is_acknowledged } => {
                        let content =
                            self.submit_transaction(now, *transaction, address, hardware, world);
                        (is_acknowledged || !matches!(content, ReplyContent::Accepted))
                            .then_some(content)
                    }
                    ClientRequest::QueryStatus => Some(self.query_status(reading)),
                };
                hardware.replies.extend(content.map(|content| address.create_reply(now, content)));
                None
            }
            Input::Local { started_at, input } if started_at == self.started_at => match input {
                LocalInput::Timer => {
                    self.timer_at.take_if(|at| *at <= now);
                    if self.sync_task.get_deadline() <= reading.monotonic {
                        self.run_sync_task(now, None, hardware, world, scheduled);
                    }
                    (self.state_machine.get_timer_deadline() <= reading.monotonic)
                        .then_some(Event::Timer)
                }
                LocalInput::Close => {
                    self.close_at.take_if(|at| *at <= now);
                    let deadline = self.state_machine.get_close_deadline();
                    deadline
                        .is_some_and(|deadline| deadline <= reading.monotonic)
                        .then_some(Event::Close(reading))
                }
                input => Self::finish_job(input, hardware, world),
            },
            _ => return,
        };
        if let Some(event) = event {
            self.deliver_event(reading, event, hardware);
        }
        self.perform_actions(now, hardware, world, scheduled);
        self.check_handover(now, hardware);
    }

    /// Returns `None` if `input` is a timer.
    pub fn finish_job(input: LocalInput, hardware: &mut Hardware, world: &World) -> Option<Event> {
        match input {
            LocalInput::Timer | LocalInput::Close => None,
            LocalInput::Synced { sequence } => {
                hardware.disk.sync_entries(sequence, world);
                Some(Event::Persisted { sequence })
            }
            LocalInput::SealingJob(job) => {
                let Ok(outcome) = job.run_job::<std::convert::Infallible>(|secrets| {
                    hardware.disk.sealing_secrets = Some(secrets.to_vec());
                    Ok(())
                });
                Some(Event::SealingJobDone(Box::new(outcome)))
            }
            LocalInput::ExecutionJob(job) => {
                job.run_job();
                Some(Event::Executed)
            }
            LocalInput::OpeningJob(job) => Some(Event::OpeningJobDone(job)),
            LocalInput::Checked(batches) => Some(Event::BatchesChecked(batches)),
        }
    }

    pub fn start_handover(&mut self, now: ReferenceTime, duration_ns: Option<i64>) -> Event {
        self.handover = Some((now.add_seconds(HANDOVER_TIMEOUT.as_secs_f64()), duration_ns));
        Event::Stopping
    }

    pub fn check_handover(&self, now: ReferenceTime, hardware: &mut Hardware) {
        if let Some((deadline, duration_ns)) = self.handover
            && (now >= deadline || self.state_machine.get_validator().is_ready_to_stop())
        {
            hardware.triggered_kill = Some(duration_ns);
        }
    }

    pub fn query_status(&self, reading: ClockReading) -> ReplyContent {
        let status = self.state_machine.get_validator().get_status(reading);
        ReplyContent::Status { commit_age: get_commit_age(&status) }
    }

    pub fn deliver_event(&mut self, reading: ClockReading, event: Event, hardware: &Hardware) {
        let validator = self.state_machine.get_validator();
        self.early_sync.observe_event(validator, &event, || hardware.disk.get_data_count());
        self.state_machine.handle_event(reading, event);
    }

    fn run_sync_task(
        &mut self,
        now: ReferenceTime,
        message: Option<(ValidatorIndex, SyncMessage)>,
        hardware: &mut Hardware,
        world: &World,
        scheduled: &mut Vec<TimedInput>,
    ) {
        let reading = hardware.clock.read(now);
        let (events, actions) = self.poll_sync_task(now, message, hardware, world);
        events.into_iter().for_each(|event| self.deliver_event(reading, event, hardware));
        for action in actions {
            self.perform_action(now, action, hardware, world, scheduled);
        }
    }

    pub fn poll_sync_task(
        &mut self,
        now: ReferenceTime,
        message: Option<(ValidatorIndex, SyncMessage)>,
        hardware: &mut Hardware,
        world: &World,
    ) -> (Vec<Event>, Vec<Action>) {
        let time = hardware.clock.monotonic.read(now);
        let mut host = SimulatedHost::new(hardware, world);
        self.sync_task.handle_input(time, message, self.state_machine.get_validator(), &mut host);
        (host.events, host.actions)
    }

    pub fn get_sync_deadline(&self) -> MonotonicTime {
        self.sync_task.get_deadline()
    }

    fn get_timer_deadline(&self) -> MonotonicTime {
        self.state_machine.get_timer_deadline().min(self.sync_task.get_deadline())
    }

    pub fn submit_transaction(
        &mut self,
        now: ReferenceTime,
        transaction: Transaction,
        address: ReplyAddress,
        hardware: &mut Hardware,
        world: &World,
    ) -> ReplyContent {
        let id = transaction.get_id();
        if let Some((height, index)) =
            self.state_machine.get_validator().get_ledger().find_position(&id)
        {
            let block = hardware.disk.get_block(height, world);
            let position = block.and_then(|block| {
                Some(Position::new(&block.record.header, &block.body.prove_entry(index)?))
            });
            return position
                .map_or(ReplyContent::Refused(Refusal::Unavailable), ReplyContent::Included);
        }
        match self.state_machine.submit_transaction(hardware.clock.read(now), transaction) {
            Ok(()) => {
                self.waiters.insert(id, address);
                ReplyContent::Accepted
            }
            Err(refusal) => ReplyContent::Refused(refusal),
        }
    }

    pub fn perform_actions(
        &mut self,
        now: ReferenceTime,
        hardware: &mut Hardware,
        world: &World,
        scheduled: &mut Vec<TimedInput>,
    ) {
        while let Some(action) = self.state_machine.poll_action() {
            let is_vote = is_vote(&action);
            self.perform_action(now, action, hardware, world, scheduled);
            if is_vote && hardware.trigger_armed_kill(now) {
                return;
            }
        }
        let clock = hardware.clock.monotonic;
        let timer_at = clock.convert_to_reference(self.get_timer_deadline()).max(now);
        if self.timer_at.is_none_or(|queued_at| timer_at < queued_at) {
            self.timer_at = Some(timer_at);
            scheduled.push(self.create_local_input(timer_at, hardware, LocalInput::Timer));
        }
        if let Some(deadline) = self.state_machine.get_close_deadline() {
            let close_at = clock.convert_to_reference(deadline).max(now);
            if self
                .close_at
                .is_none_or(|queued_at| close_at.add_ms(CLOSE_LATENESS_MS.end) < queued_at)
            {
                let close_at = close_at.add_ms(hardware.rng.random_range(CLOSE_LATENESS_MS));
                self.close_at = Some(close_at);
                scheduled.push(self.create_local_input(close_at, hardware, LocalInput::Close));
            }
        }
    }

    pub fn perform_action(
        &mut self,
        now: ReferenceTime,
        action: Action,
        hardware: &mut Hardware,
        world: &World,
        scheduled: &mut Vec<TimedInput>,
    ) {
        let Hardware { index, disk, rng, link_requests, .. } = hardware;
        let mut send = |recipients: &[ValidatorIndex], message: PeerMessage| {
            let (priority, payload) =
                (message.get_priority(), Bytes::from(dalton_types::encode(&message)));
            for &peer in recipients.iter().filter(|&peer| peer != index) {
                let operation = LinkOperation::SendFrame(payload.clone());
                link_requests.push(LinkRequest { peer, priority, operation });
            }
        };
        let early_count = self.early_sync.observe_action(&action);
        match action {
            Action::Send { recipient, message } => send(&[recipient], message),
            Action::Broadcast(message) => {
                send(&Vec::from_iter(world.plan.get_all().iter_indexes()), message)
            }
            Action::ServeBlocks { recipient, first_height, block_count } => {
                let heights = (first_height.0..).take(block_count as usize).map(Height);
                for block in heights.map_while(|height| disk.get_block(height, world)) {
                    send(&[recipient], PeerMessage::from_block_record(&block.record));
                }
            }
            Action::ServeBatches { recipient, height, ids } => {
                let batches =
                    disk.get_block(height, world).into_iter().flat_map(|block| &block.batches);
                for batch in batches.filter(|batch| ids.contains(&batch.id)) {
                    send(&[recipient], PeerMessage::from_fetched_batch(Arc::clone(batch)));
                }
            }
            Action::CheckBatches(group) => {
                let (decoded, _) =
                    world.decoded_batches.decode_group(&group, world.context.chain_id);
                let batches = check_batches(&world.context, decoded);
                let at = hardware.workers.schedule_group(now, &batches, world, rng);
                let checked = LocalInput::Checked(batches);
                scheduled.push(self.create_local_input(at, hardware, checked));
            }
            Action::Execute(job) => {
                let max_ms = world.plan.scenario.validators.max_execution_ms;
                if max_ms > 0.0 {
                    let at = now.add_ms(rng.random_range(0.0..max_ms));
                    let input = LocalInput::ExecutionJob(job);
                    return scheduled.push(self.create_local_input(at, hardware, input));
                }
                job.run_job();
                self.deliver_event(hardware.clock.read(now), Event::Executed, hardware);
            }
            Action::StoreBatch(batch) => disk.store_batch(batch),
            Action::Persist { sequence, entry, .. } => {
                disk.append_entry(sequence, entry, early_count);
                let extra_sync_ms = world.plan.scenario.validators.fsync_latency_ms
                    + hardware.extra_sync_ns as f64 / 1e6;
                let duration_ms = rng.random_range(LOG_ENTRY_DURATION_MS)
                    + extra_sync_ms.min(MAX_COPY_DELAY_MS)
                    + extra_sync_ms;
                self.synced_until = self.synced_until.max(now.add_ms(duration_ms));
                scheduled.push(self.create_local_input(
                    self.synced_until,
                    hardware,
                    LocalInput::Synced { sequence },
                ));
            }
            Action::Commit(block) => {
                let header = &block.record.header;
                for (index, entry) in (0..).zip(&block.body.entries) {
                    if let Some(address) = self.waiters.remove(&entry.id) {
                        let position = Position {
                            height: header.height,
                            index,
                            time_ms: header.time_ms,
                            result: entry.result,
                        };
                        hardware
                            .replies
                            .push(address.create_reply(now, ReplyContent::Included(position)));
                    }
                }
                self.waiters.retain(|id, _| !id.is_expired_at(header.time_ms));
                if header.next_configuration_hash != header.configuration_hash {
                    let context = &self.state_machine.get_validator().get_identity().context;
                    let proof = ConfigurationProof {
                        block: CertifiedHeader {
                            header: header.clone(),
                            proof: block.record.proof.clone(),
                        },
                        configuration: context.get_configuration(),
                    };
                    disk.append_configurations(&[proof], world);
                }
                disk.store_block(block);
            }
            Action::RunTask(Task::StoreSnapshot(snapshot)) => {
                let height = snapshot.get_height();
                disk.store_snapshot(
                    height,
                    StoredSnapshot::Taken(snapshot, Default::default()),
                    world,
                );
            }
            Action::RunTask(Task::StoreCalibration(calibration)) => {
                disk.calibration = Some(calibration)
            }
            Action::RunTask(Task::RunOpeningJob(job)) => {
                let at = hardware.workers.schedule_opening_job(now, &job, rng);
                scheduled.push(self.create_local_input(at, hardware, LocalInput::OpeningJob(job)));
            }
            Action::RunTask(Task::RunSealingJob(job)) => {
                let at = now.add_ms(rng.random_range(match job.get_lane() {
                    Lane::Generation => KEY_GENERATION_JOB_MS,
                    Lane::Recovery => KEY_RECOVERY_JOB_MS,
                }));
                scheduled.push(self.create_local_input(at, hardware, LocalInput::SealingJob(job)));
            }
            Action::PauseReads(duration) => {
                if let Some((peer, priority)) = self.frame_source {
                    let operation = LinkOperation::PauseReads(duration);
                    link_requests.push(LinkRequest { peer, priority, operation });
                }
            }
            Action::PaceDatagrams(duration) => link_requests.push(LinkRequest {
                peer: self.state_machine.get_validator().get_identity().index,
                priority: Priority::Datagram,
                operation: LinkOperation::PaceDatagrams(duration),
            }),
            Action::Halt { reason } => hardware.failure = Some(reason),
        }
    }

    pub fn create_local_input(
        &self,
        at: ReferenceTime,
        hardware: &Hardware,
        input: LocalInput,
    ) -> TimedInput {
        (at, hardware.index, Input::Local { started_at: self.started_at, input })
    }
}
