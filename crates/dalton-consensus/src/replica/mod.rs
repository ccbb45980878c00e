//! One validator's consensus state, and the dispatch of its events.

mod batches;
mod catch_up;
mod closing;
mod epochs;
mod execution;
mod forwarding;
mod handover;
mod leader_choice;
mod load;
mod proposing;
mod reconnection;
mod restoration;
mod verification;
mod view_change;
mod voting;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dalton_types::{
    Application, BlockHeader, ConfigurationProof, CorrectedReading, Height, MonotonicTime,
    QuorumCertificate, RecoveredState, Stake, Timestamp, ValidatorIndex, ValidatorMask, View, Vote,
    VoteTarget, VotingState,
};

use self::catch_up::BlockFetch;
use self::forwarding::ForwardedBytes;
use self::load::Backlog;
use self::proposing::Leadership;
use self::verification::VerificationGroup;
use self::view_change::NewViews;
use crate::batch_builder::BatchBuilder;
use crate::batch_fetcher::BatchFetcher;
use crate::batch_pool::BatchPool;
use crate::block_tree::{BlockTree, ProposalId};
use crate::outbox::Outbox;
use crate::pacemaker::Pacemaker;
use crate::participation::Participation;
use crate::peers::Peers;
use crate::placement::Placement;
use crate::safety::VotingRules;
use crate::schedule::Schedule;
use crate::tally::VoteTallies;
use crate::time_vote_collector::TimeVoteCollector;
use crate::time_voter::TimeVoter;
use crate::timer::{Timer, TimerTable};
use crate::{Action, Identity, Message, Status};

const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// The most uncommitted blocks that an honest leader has proposed.
const MAX_PIPELINE_DEPTH: u64 = MAX_EXECUTION_DEPTH / 2;
/// No block further than this above the committed one is executed. It bounds the overlays in
/// memory and the header chain in a certificate.
const MAX_EXECUTION_DEPTH: u64 = dalton_types::MAX_PROOF_DESCENDANT_COUNT as u64 + 1;
/// A leader whose uncommitted proposals exceed this size proposes no more.
const MAX_PIPELINE_BYTES: usize = MAX_PROPOSAL_WINDOW_BYTES / 4;
/// What a validator keeps of a leader's uncommitted proposals. It fetches any others once they have
/// a certificate.
const MAX_PROPOSAL_WINDOW_BYTES: usize = 32 << 20;
/// A validator further behind than this is unavailable to clients and is passed over as leader.
const MAX_LAG_BLOCKS: u64 = MAX_PIPELINE_DEPTH;

/// The consensus state machine of one validator.
///
/// Call [`Self::set_time`] before each event, and drain [`Self::poll_action`] after it.
pub struct Replica<A: Application> {
    identity: Identity,
    application: A,
    now: CorrectedReading,
    is_clock_synchronized: bool,
    outbox: Outbox,
    timers: TimerTable,
    peers: Peers,
    is_quorum_reachable: bool,
    /// Whether a quorum has shown the newest votes that it holds from this validator.
    is_log_confirmed: bool,
    is_halted: bool,
    is_stopping: bool,
    is_member: bool,
    participation: Participation,
    /// The senders of a `Rejoin` in the block that started the epoch.
    rejoined_validators: ValidatorMask,
    /// The log entry that makes the previous epoch's last block durable, until it is acknowledged.
    epoch_barrier: Option<u64>,

    batch_builder: BatchBuilder,
    /// How long before a close a batch must be flushed to enter that close's block: safely, and
    /// at the last moment.
    flush_leads: [Duration; 2],
    backlog: Backlog,
    pool: BatchPool,
    is_verifying_all: bool,
    /// How long after its block time the latest proposal arrived.
    proposal_lag_ms: u64,
    /// Of the time votes in the last committed block.
    last_voters: ValidatorMask,
    verification_group: VerificationGroup,
    batch_fetcher: BatchFetcher,
    time_voter: TimeVoter,
    close_deadline: Option<MonotonicTime>,

    tree: BlockTree<A::Overlay>,
    /// Commit certificates above the committed height.
    commit_certificates: BTreeMap<Height, Arc<QuorumCertificate>>,
    last_commit_certificate: Option<Arc<QuorumCertificate>>,
    last_commit_at: MonotonicTime,
    block_fetch: BlockFetch,
    history_start: Height,
    /// Element `i` ends configuration `i`. They are ahead of the ledger while it replays old epochs.
    configuration_proofs: Arc<[ConfigurationProof]>,

    rules: VotingRules,
    tallies: VoteTallies,
    /// Own votes for uncommitted blocks in the current view, to resend on reconnection.
    sent_votes: Vec<Vote>,
    /// No commit vote of this validator, before or since its start, is above this.
    commit_vote_bound: Option<VoteTarget>,

    leader: Option<ValidatorIndex>,
    /// The first leader of the next epoch, once a block that would start it has been executed.
    next_epoch_leader: Option<ValidatorIndex>,
    /// The current leader's latest proposals.
    view_proposals: BTreeMap<Height, ProposalId>,
    /// The lowest view to request in this epoch. It is needed only until a block of the epoch commits.
    first_view: View,
    requested_view: View,
    /// The view found in the log, in which this validator may already have proposed.
    recovered_view: View,
    pacemaker: Pacemaker,
    placement: Placement,
    new_views: NewViews,
    collector: TimeVoteCollector,
    leadership: Option<Leadership>,
    forwarded_bytes: ForwardedBytes,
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
        let header = last_record.map_or(&context.genesis_header, |record| &record.header);

        let mut replica = Self {
            application,
            now,
            is_clock_synchronized: false,
            outbox: Outbox::default(),
            timers: TimerTable::default(),
            peers: Peers::new(Arc::clone(&context), identity.index),
            is_quorum_reachable: false,
            is_log_confirmed: false,
            is_halted: false,
            is_stopping: false,
            is_member: identity.is_member(),
            participation: Participation::from_log(recovered.voting_state, recovered.proposals),
            rejoined_validators: ValidatorMask::EMPTY,
            epoch_barrier: None,
            batch_builder: BatchBuilder::new(identity.clone(), now.monotonic),
            flush_leads: [Duration::ZERO; 2],
            backlog: Backlog::default(),
            pool: BatchPool::new(Arc::clone(&context)),
            is_verifying_all: false,
            proposal_lag_ms: 0,
            last_voters: ValidatorMask::EMPTY,
            verification_group: VerificationGroup::default(),
            batch_fetcher: BatchFetcher::default(),
            time_voter: TimeVoter::new(header.time_ms),
            close_deadline: None,
            tree: BlockTree::new(header.clone()),
            commit_certificates: BTreeMap::new(),
            last_commit_certificate: last_record.map(|record| Arc::clone(&record.proof.votes)),
            last_commit_at: now.monotonic,
            block_fetch: BlockFetch::default(),
            history_start: recovered
                .recent_blocks
                .first()
                .map_or(Height(1), |record| record.header.height),
            configuration_proofs: Arc::default(),
            commit_vote_bound: None,
            rules: VotingRules::new(VotingState::default()),
            tallies: VoteTallies::new(Arc::clone(&context)),
            sent_votes: Vec::new(),
            leader: None,
            next_epoch_leader: None,
            view_proposals: BTreeMap::new(),
            first_view: View(1),
            requested_view: View(0),
            recovered_view: View(0),
            pacemaker: Pacemaker::new(now.monotonic),
            placement: Placement::default(),
            new_views: NewViews::default(),
            collector: TimeVoteCollector::new(Arc::clone(&context)),
            leadership: None,
            forwarded_bytes: ForwardedBytes::default(),
            identity,
        };
        replica.is_log_confirmed = replica.peers.has_hello_quorum();
        recovered.recent_blocks.iter().for_each(|record| replica.pool.handle_commit(record));
        for batch in recovered.batches {
            if replica.pool.is_missing(&batch.id) {
                replica.insert_batch(batch, ValidatorMask::EMPTY, now.monotonic);
            }
        }
        last_record.inspect(|record| replica.update_first_view(record));
        replica.load_voting_state();
        let highest_certificate = replica.rules.get_state().highest_certificate.clone();
        for certificate in
            replica.last_commit_certificate.clone().into_iter().chain(highest_certificate)
        {
            certificate.iter_votes().for_each(|vote| replica.peers.record_vote(&vote));
            if certificate.target.epoch == context.epoch {
                replica.accept_certificate(certificate);
            }
        }
        replica.timers.schedule(Timer::Tick, now.monotonic);
        replica.timers.schedule(Timer::Execute, now.monotonic);
        replica
    }

    /// Sets the time of the next event. While the clock is not synchronized, no vote is signed.
    pub fn set_time(&mut self, now: CorrectedReading, is_clock_synchronized: bool) {
        self.now = now;
        if std::mem::replace(&mut self.is_clock_synchronized, is_clock_synchronized)
            != is_clock_synchronized
        {
            self.pacemaker.restart_deadline(now.monotonic);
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
        self.peers.record_message(sender, self.now.monotonic);
        let stake = self.identity.context.validators.get_entry(sender).map(|entry| entry.stake);
        match message {
            Message::Hello(hello) => self.handle_hello(sender, &hello),
            Message::Status(status) => self.handle_status(sender, status),
            // The sender may be in a later epoch, in which case it resends what matters.
            Message::Batch { .. } if stake.is_none() => {}
            Message::TimeVotes(_) | Message::Vote(_) | Message::Attestation(_)
                if stake <= Some(Stake(0)) => {}
            Message::Batch { batch, verifiers } => {
                self.handle_batch(sender, batch, verifiers, received_at)
            }
            Message::Attestation(ids) => self.handle_attestation(sender, &ids),
            Message::TimeVotes(votes) => self.handle_time_votes(sender, &votes),
            Message::Proposal { epoch, .. } if epoch != self.identity.context.epoch => {}
            Message::Proposal { view, proposal, .. } => {
                self.handle_proposal(sender, view, proposal)
            }
            Message::Vote(vote) => self.handle_vote(sender, vote),
            Message::Certificate(certificate) => self.handle_certificate(sender, certificate),
            Message::NewView(new_view) => self.handle_new_view(sender, *new_view),
            Message::StartView(start_view) => self.handle_start_view(sender, &start_view),
            Message::BlockRequest { first_height, tip } => {
                self.handle_block_request(sender, first_height, tip)
            }
            Message::Block(block) => self.handle_block(sender, *block),
            Message::BatchRequest { height, ids } => {
                self.handle_batch_request(sender, height, &ids)
            }
            Message::FetchedBatch(batch) => self.handle_fetched_batch(sender, batch, received_at),
            Message::ForwardedBatches(batches) => {
                self.handle_forwarded_batches(sender, batches, received_at)
            }
        }
    }

    /// Handles the completion of every [`Action::Persist`] up to `sequence`.
    pub fn handle_persisted(&mut self, sequence: u64) {
        if self.epoch_barrier.take_if(|barrier| *barrier <= sequence).is_some() {
            self.resume_work();
        }
        while let Some(message) = self.outbox.release_message(sequence) {
            match message {
                Message::Vote(vote) => self.publish_vote(vote),
                Message::NewView(ref new_view) if new_view.view == self.rules.get_view() => {
                    self.send_to_leader(message);
                }
                _ => {}
            }
        }
    }

    pub fn handle_timers(&mut self) {
        for timer in Timer::ALL {
            if self.timers.take_if_due(timer, self.now.monotonic) {
                match timer {
                    Timer::Tick => self.handle_tick(),
                    Timer::Flush => self.flush_batches(),
                    Timer::Verify => self.handle_verification_timer(),
                    Timer::Propose => self.propose_block(),
                    Timer::Execute => self.execute_next_block(),
                    Timer::Prepare => self.prepare_blocks(),
                }
            }
        }
    }

    pub fn set_round_trip(&mut self, peer: ValidatorIndex, round_trip: Option<Duration>) {
        self.peers.set_round_trip(peer, round_trip);
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.outbox.pop_action()
    }

    pub fn get_timer_deadline(&self) -> MonotonicTime {
        self.timers.get_next_deadline().expect("the tick timer is always set")
    }

    pub fn get_status(&self) -> Status {
        Status {
            epoch: self.identity.context.epoch,
            is_voter: self.is_voter(),
            is_ready: self.is_quorum_reachable && self.is_clock_synchronized,
            is_stopping: self.is_stopping,
            view: self.rules.get_view(),
            requested_view: self.requested_view,
            committed_height: self.get_committed_height(),
            history_start: self.history_start,
            queue_delay_ms: self.backlog.queue_delay.as_millis().try_into().unwrap_or(u16::MAX),
            quorum_round_trip_ms: self.pacemaker.get_quorum_round_trip().as_millis() as u16,
        }
    }

    pub fn get_leader(&self) -> Option<ValidatorIndex> {
        self.leader
    }

    pub fn get_committed_header(&self) -> &BlockHeader {
        &self.tree.committed_header
    }

    pub fn get_reachable_stake(&self) -> Stake {
        self.peers.get_reachable_stake()
    }

    /// Returns whether this validator hears a quorum, knows the time, and is neither catching up
    /// nor stopping.
    pub fn is_available(&self) -> bool {
        self.is_quorum_reachable
            && self.is_clock_synchronized
            && self.get_lag_blocks() <= MAX_LAG_BLOCKS
            && !self.is_stopping
    }

    pub fn get_identity(&self) -> &Identity {
        &self.identity
    }

    pub fn get_application(&self) -> &A {
        &self.application
    }

    /// The caller must not change the replicated state.
    pub fn get_application_mut(&mut self) -> &mut A {
        &mut self.application
    }

    fn handle_tick(&mut self) {
        self.timers.schedule(Timer::Tick, self.now.monotonic + TICK_INTERVAL);
        self.peers.expire_silent_peers(self.now.monotonic);
        self.update_admission_limit();
        self.update_placement();
        self.handle_peer_change();
        self.update_close_deadline();
        self.request_blocks();
        self.request_batches();
        self.propose_block();
    }

    /// Does whatever waited for a synchronized clock, a quorum or a confirmed log.
    fn resume_work(&mut self) {
        self.update_close_deadline();
        self.schedule_flush();
        self.send_new_view();
        self.prepare_blocks();
        if let Some(target) = self.rules.get_highest_target() {
            self.vote_to_commit(target);
        }
    }

    fn halt(&mut self, reason: String) {
        self.is_halted = true;
        self.outbox.push_action(Action::Halt { reason });
    }

    /// Returns whether this validator may cast time votes. A standby casts them too, so that they
    /// are eligible from the first block in which it has stake.
    fn can_close(&self) -> bool {
        self.is_quorum_reachable && self.is_clock_synchronized && self.is_member && !self.is_halted
    }

    /// Returns whether this validator may sign what its log must remember.
    fn can_vote(&self) -> bool {
        self.can_sign_new_view() && self.is_clock_synchronized
    }

    /// A `NewView` has no timestamp, so a view can start while the clocks are being aligned.
    fn can_sign_new_view(&self) -> bool {
        self.is_voter() && self.epoch_barrier.is_none() && self.is_log_confirmed && !self.is_halted
    }

    fn is_voter(&self) -> bool {
        self.is_member
            && self.identity.context.validators.get_stake(self.identity.index) > Stake(0)
            && matches!(self.participation, Participation::Voting)
    }

    fn get_committed_height(&self) -> Height {
        self.tree.committed_header.height
    }

    /// Returns how many blocks are known to be committed elsewhere and not here.
    fn get_lag_blocks(&self) -> u64 {
        let certified_height =
            self.commit_certificates.keys().next_back().copied().unwrap_or_default();
        let known_height = certified_height.max(self.block_fetch.witnessed_height);
        known_height.0.saturating_sub(self.get_committed_height().0)
    }

    fn get_schedule(&self) -> Schedule<impl Fn(Timestamp) -> Option<Timestamp>> {
        Schedule {
            interval_ms: self.identity.context.parameters.block_interval_ms,
            find_next_cutoff: |after_ms| self.application.find_next_cutoff(after_ms),
        }
    }

    fn send_to_leader(&mut self, message: Message) {
        match self.leader {
            Some(leader) if leader == self.identity.index => {
                self.handle_message(leader, message, self.now.monotonic);
            }
            Some(leader) => self.outbox.send_message(leader, message),
            None => {}
        }
    }
}

/// Logs a message that no honest validator sends. The level is low because a Byzantine validator
/// sets the rate.
fn log_invalid_message(sender: ValidatorIndex, cause: impl std::fmt::Display) {
    tracing::debug!(%sender, %cause, "ignoring an invalid peer message");
}
