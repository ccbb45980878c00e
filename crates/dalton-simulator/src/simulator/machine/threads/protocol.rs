//! The protocol thread, which works in the node's rounds, and the close thread.

use dalton_queues::{CloseDeadlines, Round, SendBuffer, is_overload_refusal};
use dalton_types::{MonotonicTime, ValidatorMask};
use dalton_validator::{Action, Event, StateMachine, Task};

use super::costs::{
    PROTOCOL_ACTION_NS, PROTOCOL_EVENT_NS, PROTOCOL_FRAME_BYTE_NS, PROTOCOL_ROUND_NS,
    PROTOCOL_SUBMISSION_NS, WAKE_UP_NS, measure_cost,
};
use super::{Context, FrameSource, Output, Thread, Threads};
use crate::simulator::clients::{ReplyAddress, ReplyContent};
use crate::simulator::machine::process::{CLOSE_LATENESS_MS, is_vote};
use crate::simulator::network::{LinkOperation, LinkRequest};

/// The steps of one task read the same time, so a task ends once it has cost this much.
const MAX_TASK_COST_NS: f64 = 100_000.0;

#[derive(Clone, Copy, Default, PartialEq)]
enum Phase {
    #[default]
    BetweenRounds,
    /// Until a notification or this time.
    Waiting(MonotonicTime),
    Events,
    Clients,
}

#[derive(Default)]
pub struct ProtocolThread {
    phase: Phase,
    round: Round<FrameSource, ReplyAddress>,
    send_buffer: SendBuffer,
    armed_close: Option<MonotonicTime>,
    close_deadlines: CloseDeadlines,
}

#[derive(Default)]
pub struct ProtocolOutput {
    /// Those of the task's last step, other than messages.
    actions: Vec<Action>,
    frame_source: Option<FrameSource>,
    has_vote: bool,
}

impl Threads {
    /// It takes no CPU time, and has the highest priority.
    pub(super) fn run_close_thread(&mut self, context: &mut Context) -> Option<MonotonicTime> {
        let lateness = std::time::Duration::from_secs_f64(CLOSE_LATENESS_MS.start / 1e3);
        let deadlines = &mut self.protocol.close_deadlines;
        if deadlines.find_deadline()? + lateness <= context.read_monotonic_clock() {
            let reading = context.hardware.clock.read(context.now);
            deadlines.last_read_at = reading.monotonic;
            self.inbox.push_event(Event::Close(reading), None);
        }
        Some(deadlines.find_deadline()? + lateness)
    }

    pub(super) fn start_protocol_task(&mut self, context: &mut Context) -> Option<MonotonicTime> {
        if self.cpu.count_tasks(Thread::Protocol) > 0 {
            return None;
        }
        let mut cost_ns = match self.start_round(context) {
            Ok(cost_ns) => cost_ns,
            Err(wake_at) => return Some(wake_at),
        };
        let mut output = ProtocolOutput::default();
        while self.protocol.phase != Phase::BetweenRounds
            && cost_ns < MAX_TASK_COST_NS
            && output.actions.is_empty()
            && !self.protocol.send_buffer.is_urgent()
        {
            let (driver_ns, counted_ns) = measure_cost(|| {
                self.run_step(&mut output, context) + self.collect_actions(&mut output, context)
            });
            cost_ns += driver_ns + counted_ns;
        }
        self.cpu.start_task(Thread::Protocol, cost_ns, Output::Protocol(output));
        None
    }

    pub(super) fn finish_protocol_task(&mut self, output: ProtocolOutput, context: &mut Context) {
        context.process.frame_source = output.frame_source.map(|it| (it.sender, it.priority));
        output.actions.into_iter().for_each(|action| self.perform_action(action, context));
        let Context { now, process, hardware, world, .. } = context;
        let (protocol, validator) = (&mut self.protocol, process.state_machine.get_validator());
        let is_round_over = protocol.phase == Phase::BetweenRounds;
        if is_round_over || protocol.send_buffer.is_urgent() {
            let peers = world.plan.get_all() - hardware.index.into();
            for (recipients, priority, payload) in protocol.send_buffer.drain_frames() {
                hardware.link_requests.extend((recipients & peers).iter_indexes().map(|peer| {
                    LinkRequest {
                        peer,
                        priority,
                        operation: LinkOperation::SendFrame(payload.clone()),
                    }
                }));
            }
        }
        let deadline = process.state_machine.get_close_deadline();
        let previous = std::mem::replace(&mut protocol.armed_close, deadline);
        if previous != deadline {
            let interval_ms = validator.get_identity().context.parameters.block_interval_ms;
            let cutoff_deadlines = validator.get_cutoff_deadlines();
            protocol.close_deadlines.replace_deadline(
                previous,
                deadline,
                cutoff_deadlines,
                interval_ms,
            );
        }
        if is_round_over {
            self.clients.allowance.publish_state(validator);
            let deadline = validator.find_flush_deadline().map(|at| self.convert_to_instant(at));
            self.clients.flush_deadline.publish_deadline(deadline);
        }
        if output.has_vote {
            hardware.trigger_armed_kill(*now);
        }
        process.check_handover(*now, hardware);
    }

    /// Returns the cost of starting a round, zero within one, or else when the wait ends.
    fn start_round(&mut self, context: &Context) -> Result<f64, MonotonicTime> {
        let time = context.read_monotonic_clock();
        let cost_ns = match self.protocol.phase {
            Phase::Events | Phase::Clients => return Ok(0.0),
            Phase::Waiting(wake_at) if time < wake_at && !self.inbox.is_notified => {
                return Err(wake_at);
            }
            Phase::Waiting(_) => WAKE_UP_NS + PROTOCOL_ROUND_NS,
            Phase::BetweenRounds => PROTOCOL_ROUND_NS,
        };
        self.inbox.is_notified = false;
        let (now, deadline) =
            (self.convert_to_instant(time), context.process.state_machine.get_timer_deadline());
        if self.inbox.queues.take_round(&mut self.protocol.round, now) || deadline <= time {
            self.protocol.phase = Phase::Events;
            return Ok(cost_ns);
        }
        let wake_at = self.inbox.queues.get_wake_time(self.convert_to_instant(deadline));
        let wake_at = self.convert_to_monotonic(wake_at);
        self.protocol.phase = Phase::Waiting(wake_at);
        Err(wake_at)
    }

    /// Handles the round's next item, and returns the driver's cost.
    fn run_step(&mut self, output: &mut ProtocolOutput, context: &mut Context) -> f64 {
        let Context { now, process, hardware, world, .. } = context;
        let (protocol, reading) = (&mut self.protocol, hardware.clock.read(*now));
        output.frame_source = None;
        if let Some((event, source)) = protocol.round.events.pop_front() {
            output.frame_source = source;
            process.deliver_event(reading, event, hardware);
            PROTOCOL_EVENT_NS + PROTOCOL_FRAME_BYTE_NS * source.map_or(0, |it| it.size_bytes) as f64
        } else if std::mem::replace(&mut protocol.phase, Phase::Clients) == Phase::Events {
            if reading.monotonic < process.state_machine.get_timer_deadline() {
                return 0.0;
            }
            process.deliver_event(reading, Event::Timer, hardware);
            PROTOCOL_EVENT_NS
        } else if let Some(submission) = protocol.round.submissions.pop_front() {
            let (auction_ids, address) = (
                Vec::from_iter(submission.iter_bid_auctions()),
                self.clients.get_address(&submission),
            );
            let content =
                process.submit_transaction(*now, submission.transaction, address, hardware, world);
            if matches!(&content, ReplyContent::Refused(it) if is_overload_refusal(it)) {
                for auction_id in auction_ids {
                    self.inbox.queues.add_refused_bid(Some(auction_id), submission.received_at);
                }
            }
            if submission.submission_context.is_acknowledged
                || !matches!(content, ReplyContent::Accepted)
            {
                hardware.replies.push(address.create_reply(*now, content));
            }
            PROTOCOL_SUBMISSION_NS
        } else if let Some(address) = protocol.round.inspections.pop_front() {
            hardware.replies.push(address.create_reply(*now, process.query_status(reading)));
            PROTOCOL_EVENT_NS
        } else {
            protocol.phase = Phase::BetweenRounds;
            0.0
        }
    }

    /// Returns the driver's cost.
    fn collect_actions(&mut self, output: &mut ProtocolOutput, context: &mut Context) -> f64 {
        let (send_buffer, mut cost_ns) = (&mut self.protocol.send_buffer, 0.0);
        while let Some(action) = context.process.state_machine.poll_action() {
            cost_ns += PROTOCOL_ACTION_NS;
            output.has_vote |= is_vote(&action);
            match action {
                Action::Send { recipient, message } => {
                    send_buffer.add_message(ValidatorMask::from(recipient), message)
                }
                Action::Broadcast(message) => {
                    send_buffer.add_message(context.world.plan.get_all(), message)
                }
                action => output.actions.push(action),
            }
        }
        cost_ns
    }

    fn perform_action(&mut self, action: Action, context: &mut Context) {
        let Context { now, process, hardware, world, scheduled, .. } = context;
        let mut entry_count = None;
        match action {
            Action::CheckBatches(group) => return self.workers.batch_groups.push_back(group),
            Action::Execute(job) => return self.workers.execution_job = Some(job),
            Action::RunTask(Task::RunOpeningJob(job)) => {
                return self.workers.opening_jobs.push_back(job);
            }
            Action::StoreBatch(ref batch) => self.workers.unwritten_bytes += batch.payload.len(),
            Action::Commit(ref block) => {
                let parameters = &world.context.parameters;
                self.workers.drop_expired_batches(block.record.header.time_ms, parameters);
                entry_count = Some(block.body.entries.len());
            }
            _ => {}
        }
        let reply_count = hardware.replies.len();
        process.perform_action(*now, action, hardware, world, scheduled);
        if let Some(entry_count) = entry_count {
            self.clients.queue_proofs(*now, entry_count, hardware.replies.split_off(reply_count));
        }
    }
}
