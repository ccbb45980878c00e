//! One validator's consensus state machine. It dispatches events to the components, carries the
//! results of one to the next, and executes, votes for and commits blocks.

mod batches;
mod catch_up;
mod closing;
mod cutoffs;
mod epochs;
mod execution;
mod execution_job;
mod handover;
mod hidden_batches;
mod load;
mod omitted_batches;
mod outage_votes;
mod quorum_contact;
mod reconnection;
mod restoration;
mod view_change;
mod voting;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use dalton_availability::{BatchExchange, ReceivedBatch};
use dalton_bft::{ChainState, StartView, ViewSynchronizer, VoteTallies};
use dalton_closes::cutoff::CutoffCertifier;
use dalton_closes::{Abstention, ProcessRegistry, Proposer, SkipTable, TimeVoter};
use dalton_replica::{
    ChainView, Identity, MAX_LAG_BLOCKS, Participation, SlotReservation, Status, Timer,
};
use dalton_types::{
    Application, BlockHeader, CorrectedReading, Evidence, MonotonicTime, RecoveredState, Stake,
    Timestamp, ValidatorIndex, Vote, VoteTarget,
};

use self::execution_job::RunningExecution;
pub use self::handover::Handover;
use self::load::Backlog;
use crate::contact_probes::ContactProbes;
use crate::missing_blocks::{MissingBlocks, handle_block_request};
use crate::timing::TICK_INTERVAL;
use crate::{Action, Environment, Message};

/// The consensus state machine of one validator.
///
/// Call [`Self::set_time`] before each event, and drain [`Self::poll_action`] after it.
pub struct Replica<A: Application> {
    env: Environment,
    chain: ChainState<A>,
    batches: BatchExchange,
    proposer: Proposer,
    /// The start of the last view that this validator has led.
    own_start_view: Option<Arc<StartView>>,
    cutoffs: CutoffCertifier,
    views: ViewSynchronizer,
    missing_blocks: MissingBlocks,
    execution: Option<RunningExecution<A::Overlay>>,
    backlog: Backlog,
    processes: ProcessRegistry,

    time_voter: TimeVoter,
    abstention: Abstention,
    skips: SkipTable,
    close_deadline: Option<MonotonicTime>,
    cutoff_deadlines: Vec<MonotonicTime>,
    /// The final cutoffs that only executed blocks have created.
    uncommitted_cutoffs: BTreeSet<Timestamp>,
    /// The leader of the requested view or of the next epoch. It receives every time vote in advance.
    next_leader: Option<ValidatorIndex>,

    tallies: VoteTallies,
    /// Own votes for uncommitted blocks in the current view, to resend on reconnection.
    sent_votes: Vec<Vote>,
    /// The last prepare vote in the log, until the first prepare vote since the start. It is cast
    /// again, because peers may lack it, and no child's vote replaces it at an epoch's last block.
    recovered_prepare_target: Option<VoteTarget>,
    /// No commit vote of this validator, before or since its start, is above this.
    commit_vote_bound: Option<VoteTarget>,
    /// Whether a commit vote waits for messages from a quorum.
    is_commit_vote_deferred: bool,
    /// The targets of the commit votes that wait for a confirmed round of contact probes.
    unconfirmed_commits: BTreeSet<VoteTarget>,
    contact_probes: ContactProbes,
}

impl<A: Application> Replica<A> {
    /// `application` must be at the last block of `recovered`.
    pub fn new(
        mut identity: Identity,
        application: A,
        recovered: RecoveredState,
        now: CorrectedReading,
    ) -> Self {
        let context = Arc::clone(application.get_context());
        identity.context = Arc::clone(&context);
        let last_record = recovered.recent_blocks.last();
        let slot_reservation = SlotReservation::new(recovered.voting_state.reserved_slot_ms);
        let participation = Participation::from_log(recovered.voting_state, recovered.proposals);
        let mut env = Environment::new(identity, participation, now);
        env.outbox.slot_reservation = slot_reservation;

        let mut replica = Self {
            chain: ChainState::new(application, &recovered.recent_blocks),
            batches: BatchExchange::new(&env),
            own_start_view: None,
            proposer: Proposer::new(Arc::clone(&context)),
            views: ViewSynchronizer::new(now.monotonic),
            missing_blocks: MissingBlocks::default(),
            cutoffs: CutoffCertifier::default(),
            execution: None,
            backlog: Backlog::default(),
            processes: ProcessRegistry::default(),
            time_voter: TimeVoter::new(
                last_record.map_or(&context.genesis_header, |record| &record.header).time_ms,
            ),
            skips: SkipTable::default(),
            abstention: Abstention::default(),
            close_deadline: None,
            cutoff_deadlines: Vec::new(),
            uncommitted_cutoffs: BTreeSet::new(),
            next_leader: None,
            tallies: VoteTallies::new(Arc::clone(&context)),
            sent_votes: Vec::new(),
            recovered_prepare_target: None,
            commit_vote_bound: None,
            is_commit_vote_deferred: false,
            unconfirmed_commits: BTreeSet::new(),
            contact_probes: ContactProbes::new(env.identity.index),
            env,
        };
        let Self { env, chain, batches, views, .. } = &mut replica;
        batches.restore_batches(env, chain, &recovered.recent_blocks, recovered.batches);
        last_record.inspect(|record| views.update_first_view(chain, record));
        replica.load_voting_state();
        let highest_certificate = replica.chain.rules.get_state().highest_certificate.clone();
        for certificate in
            replica.chain.last_commit_certificate.clone().into_iter().chain(highest_certificate)
        {
            certificate.iter_votes().for_each(|vote| replica.env.peers.record_vote(&vote));
            if certificate.target.epoch == context.epoch {
                replica.accept_certificate(certificate);
            }
        }
        replica.env.timers.schedule(Timer::Tick, now.monotonic);
        replica.env.timers.schedule(Timer::Execute, now.monotonic);
        replica
    }

    /// Sets the time of the next event. While the clock is not synchronized, no vote is signed.
    pub fn set_time(&mut self, now: CorrectedReading, is_clock_synchronized: bool) {
        self.env.now = now;
        if std::mem::replace(&mut self.env.is_clock_synchronized, is_clock_synchronized)
            != is_clock_synchronized
        {
            self.views.handle_clock_change(&mut self.env);
            self.resume_work();
        }
    }

    /// Handles a message that arrived at `received_at` on the authenticated link to `sender`.
    pub fn handle_message(
        &mut self,
        sender: ValidatorIndex,
        message: Message,
        received_at: MonotonicTime,
    ) {
        self.env.peers.record_message(sender, self.env.now.monotonic);
        // These may have waited for batch ids, which is no backlog.
        if !matches!(
            message,
            Message::TimeVotes(_) | Message::Proposal { .. } | Message::Cutoff { .. }
        ) {
            let wait = self.env.now.monotonic.get_duration_since(received_at);
            self.env.input_delays.record_wait(sender, wait);
        }
        if self.is_commit_vote_deferred {
            self.vote_to_commit_highest();
        }
        let stake = self.env.identity.context.validators.get_entry(sender).map(|entry| entry.stake);
        if !matches!(
            message,
            Message::Stream(_)
                | Message::Vote(_)
                | Message::Status(_)
                | Message::Keepalive
                | Message::IsolatedKeepalive
                | Message::ContactProbe(_)
                | Message::ContactEcho(_)
                | Message::RoundReports(_)
                | Message::Attestation(_)
        ) {
            self.accept_arrivals();
        }
        match message {
            Message::Hello(hello) => self.handle_hello(sender, &hello),
            Message::Status(status) => self.handle_status(sender, status),
            Message::Keepalive => self.views.handle_keepalive(&self.chain, sender, true),
            Message::IsolatedKeepalive => self.views.handle_keepalive(&self.chain, sender, false),
            Message::Process(message) => {
                self.processes.handle_message(&mut self.env, sender, *message)
            }
            Message::ContactProbe(probe) => self.handle_contact_probe(sender, probe),
            Message::ContactEcho(id) => self.handle_contact_echo(sender, id),
            Message::RoundReports(reports) => self.handle_round_reports(sender, &reports),
            // The sender may be in a later epoch, in which case it resends what matters.
            Message::Batch { .. } if stake.is_none() => {}
            Message::TimeVotes(_) | Message::Vote(_) | Message::Attestation(_)
                if stake <= Some(Stake(0)) => {}
            Message::Batch { batch, signature, verifiers } => {
                let received = ReceivedBatch { batch, signature, verifiers, received_at };
                let arrival =
                    self.batches.handle_batch(&mut self.env, &self.chain, sender, received);
                self.handle_batch_arrival(arrival);
            }
            Message::Stream(message) => {
                let (env, chain) = (&mut self.env, &self.chain);
                let arrival =
                    self.batches.handle_stream_message(env, chain, sender, message, received_at);
                self.handle_batch_arrival(arrival);
            }
            Message::Attestation(ids) => {
                self.batches.handle_attestation(&mut self.env, &self.chain, sender, &ids)
            }
            Message::Cutoff { .. } if stake.is_none() => {}
            Message::Cutoff { close_ms, content } => {
                self.handle_cutoff_message(sender, close_ms, *content)
            }
            Message::TimeVotes(votes) => self.proposer.handle_time_votes(
                &mut self.env,
                &self.chain,
                &self.batches,
                sender,
                &votes,
            ),
            Message::Close(message) => self.handle_close_message(sender, message),
            Message::Proposal { epoch, .. } if epoch != self.env.identity.context.epoch => {}
            Message::Proposal { view, proposal, .. } => {
                self.handle_proposal(sender, view, proposal)
            }
            Message::Vote(vote) => self.handle_vote(sender, vote),
            Message::Certificate(certificate) => self.handle_certificate(sender, certificate),
            Message::NewView(new_view) => self.handle_new_view(sender, *new_view),
            Message::StartView(start_view) => self.handle_start_view(sender, &start_view),
            Message::BlockRequest { first_height, block_count, tip } => handle_block_request(
                &mut self.env,
                &self.chain,
                sender,
                first_height,
                block_count,
                tip,
            ),
            Message::Block(block) => self.handle_block(sender, *block),
            Message::BatchRequest { height, ids } => {
                self.proposer.record_batch_request(&self.env, &self.batches, sender, &ids);
                self.batches.handle_batch_request(&mut self.env, &self.chain, sender, height, &ids)
            }
            Message::SignatureRequest(ids) => {
                self.batches.handle_signature_request(&mut self.env, sender, &ids)
            }
            Message::BatchSignatures(signed_ids) => self.batches.handle_batch_signatures(
                &mut self.env,
                &self.chain,
                sender,
                &signed_ids,
            ),
            Message::FetchedSlots(slots) => self.batches.handle_fetched_slots(sender, &slots),
            Message::FetchedBatch(batch) => self.handle_fetched_batch(sender, batch, received_at),
        }
    }

    /// Handles the completion of every [`Action::Persist`] up to `sequence`.
    pub fn handle_persisted(&mut self, sequence: u64) {
        self.env.outbox.slot_reservation.handle_persisted(sequence);
        if self.env.epoch_barrier.take_if(|barrier| *barrier <= sequence).is_some() {
            self.resume_work();
        }
        while let Some(message) = self.env.outbox.release_message(self.env.now.monotonic, sequence)
        {
            match message {
                Message::Vote(vote) => self.publish_vote(vote),
                Message::NewView(ref new_view) if new_view.view == self.chain.rules.get_view() => {
                    self.send_to_leader(message);
                }
                _ => {}
            }
        }
    }

    pub fn handle_timers(&mut self) {
        for timer in Timer::ALL {
            if self.env.timers.take_if_due(timer, self.env.now.monotonic) {
                if !matches!(timer, Timer::Flush | Timer::FlushBids | Timer::Stream) {
                    self.accept_arrivals();
                }
                match timer {
                    Timer::AcceptArrivals => {}
                    Timer::Tick => self.handle_tick(),
                    Timer::Silence => self.handle_peer_change(),
                    Timer::Flush => self.batches.flush_batches(&mut self.env, &self.chain),
                    Timer::FlushBids => self.batches.handle_bid_timer(&mut self.env, &self.chain),
                    Timer::Stream => self.batches.dissemination.handle_timer(&mut self.env),
                    Timer::Verify => self.batches.handle_verification_timer(&mut self.env),
                    Timer::Cutoff => self.advance_cutoffs(),
                    Timer::Propose => self.propose_block(),
                    Timer::Execute => self.execute_next_block(),
                    Timer::Prepare => self.prepare_blocks(),
                    Timer::ContactRound => self.start_retry_round(),
                }
            }
        }
    }

    pub fn set_round_trip(&mut self, peer: ValidatorIndex, round_trip: Option<Duration>) {
        self.env.peers.set_round_trip(peer, round_trip);
        round_trip.inspect(|&it| self.batches.timely_bids.record_round_trip(peer, it));
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.env.outbox.pop_action()
    }

    /// Returns the next proof of another validator's misbehaviour. Drain this with the actions.
    pub fn poll_evidence(&mut self) -> Option<Evidence> {
        self.env.outbox.pop_evidence()
    }

    pub fn get_timer_deadline(&self) -> MonotonicTime {
        self.env.timers.get_next_deadline().expect("the tick timer is always set")
    }

    pub fn get_status(&self) -> Status {
        self.views.get_status(&self.env, &self.chain)
    }

    pub fn get_leader(&self) -> Option<ValidatorIndex> {
        self.chain.leader
    }

    pub fn get_committed_header(&self) -> &BlockHeader {
        &self.chain.tree.committed_header
    }

    pub fn get_reachable_stake(&self) -> Stake {
        self.env.peers.get_reachable_stake()
    }

    /// Returns whether this validator hears a quorum, knows the time, and is neither catching up
    /// nor stopping.
    pub fn is_available(&self) -> bool {
        self.env.is_quorum_reachable
            && self.env.is_clock_synchronized
            && self.chain.get_lag_blocks() <= MAX_LAG_BLOCKS
            && !self.env.is_stopping
    }

    pub fn get_identity(&self) -> &Identity {
        &self.env.identity
    }

    pub fn get_application(&self) -> &A {
        &self.chain.application
    }

    /// The caller must not change the replicated state.
    pub fn get_application_mut(&mut self) -> &mut A {
        &mut self.chain.application
    }

    fn handle_tick(&mut self) {
        self.env.timers.schedule(Timer::Tick, self.env.now.monotonic + TICK_INTERVAL);
        self.env.peers.expire_silent_peers(self.env.now.monotonic);
        self.batches.update_allowances(&mut self.env, &self.chain);
        self.batches.dissemination.handle_tick(&mut self.env);
        self.env.input_delays.handle_tick();
        self.update_admission_limit();
        self.batches.announce_fetched_batches(&mut self.env);
        self.batches.serve_batches(&mut self.env, &self.chain);
        self.env.update_overload();
        // The arrival of a batch that an overload left unrequested starts no execution.
        if !self.chain.tree.pending.is_empty() {
            self.env.timers.schedule(Timer::Execute, self.env.now.monotonic);
        }
        self.views.update_placement(&self.env, &self.chain);
        self.views.announce_silent_peers(&mut self.env, &self.chain);
        self.handle_peer_change();
        self.send_keepalive();
        self.review_closes();
        self.update_clean_stops();
        self.track_uncommitted_cutoffs();
        self.update_close_deadline();
        self.reserve_slots();
        self.request_blocks();
        self.batches.request_batches(&mut self.env, &self.chain);
        self.review_cutoffs();
        self.cutoffs.prefetch_batches(&mut self.env, &self.chain, &mut self.batches);
        self.propose_block();
    }

    /// Does whatever waited for a synchronized clock, a quorum or a confirmed log.
    fn resume_work(&mut self) {
        self.update_close_deadline();
        self.reserve_slots();
        self.batches.schedule_flush(&mut self.env, &self.chain);
        self.views.send_new_view(&mut self.env, &self.chain);
        self.prepare_blocks();
        self.vote_to_commit_highest();
    }

    fn halt(&mut self, reason: String) {
        self.env.is_halted = true;
        self.env.outbox.push_action(Action::Halt { reason });
    }

    fn send_to_leader(&mut self, message: Message) {
        if let Some(leader) = self.chain.leader {
            self.send_to_validator(leader, message);
        }
    }

    fn send_to_validator(&mut self, recipient: ValidatorIndex, message: Message) {
        if recipient == self.env.identity.index {
            self.handle_message(recipient, message, self.env.now.monotonic);
        } else {
            self.env.outbox.send_message(recipient, message);
        }
    }
}
