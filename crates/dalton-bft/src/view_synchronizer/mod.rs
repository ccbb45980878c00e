//! Leaving a view, entering the next and starting it.
//!
//! A request for a later view binds nobody: the requester keeps voting. More than `f` stake of
//! requests is echoed, and a quorum moves a validator into the view. A request is never withdrawn.
//! So if one honest validator enters a view, more than `f` honest stake requested it, every honest
//! validator echoes and follows, and Byzantine validators cannot leave one alone in a view where it
//! cannot vote.

mod connectivity;
mod leader_choice;
mod outage;
mod recovery_leaders;
mod silence;
mod slowness;
mod suspicion;
#[cfg(test)]
mod tests;
mod view_start;

use std::time::Duration;

use dalton_replica::{ChainView, Status, Suspicion, Timer};
use dalton_types::{
    Application, BlockRecord, CommittedBlock, Epoch, MonotonicTime, Operation, Timestamp,
    ValidatorIndex, ValidatorMask, View,
};

use self::connectivity::are_link_reports_decisive;
use self::outage::Resumption;
use self::silence::SilenceDetector;
use self::slowness::SlownessDetector;
use self::view_start::NewViews;
use crate::chain_state::ChainState;
use crate::pacemaker::Pacemaker;
use crate::placement::Placement;
use crate::timing::{LONG_ROUND_TRIP, TICK_INTERVAL};
use crate::{Environment, Message, get_leader};

/// Why a validator requests a later view.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ViewChangeReason {
    NoLeader,
    LeaderSilent,
    LeaderDisconnected,
    LeaderSlow,
    LeaderNotVoting,
    LeaderRequest,
    LeaderRestarted,
    VoterInLaterView,
    LeaderStopping,
    LeaderPenalized,
    LeaderEquivocated,
    TermEnded,
    OutageEnded,
    CommitOverdue,
    BetterPlacement,
    OutdatedRules,
    InvalidTimeVotes,
    InvalidBlock,
}

impl std::fmt::Display for ViewChangeReason {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::NoLeader => "view 0 has no leader",
            Self::LeaderSilent => "the leader is silent",
            Self::LeaderDisconnected => "the leader is outside the connected quorum",
            Self::LeaderSlow => "the leader is slow",
            Self::LeaderNotVoting => "the leader cannot vote",
            Self::LeaderRequest => "the leader asks for a view change",
            Self::LeaderRestarted => "the leader has restarted",
            Self::VoterInLaterView => "the quorum needs a validator that has left the view",
            Self::LeaderStopping => "the leader is stopping",
            Self::LeaderPenalized => "the leader is penalized",
            Self::LeaderEquivocated => "the leader proposed or voted for conflicting blocks",
            Self::TermEnded => "the leader's term has ended",
            Self::OutageEnded => "a recovery leader follows an outage",
            Self::CommitOverdue => "a commit is overdue",
            Self::BetterPlacement => "another leader is better placed",
            Self::OutdatedRules => "the leader proposed a block under earlier rules",
            Self::InvalidTimeVotes => "the leader proposed invalid time votes",
            Self::InvalidBlock => "the leader proposed a block that its parent rules out",
        })
    }
}

/// The views at the end of an epoch that changed no configuration. The next epoch continues from
/// them, so a `Rejoin` neither deposes a leader nor saves one.
#[derive(Clone, Copy, Debug)]
struct ContinuedViews {
    view: View,
    requested_view: View,
}

pub struct ViewSynchronizer {
    continued: Option<ContinuedViews>,
    requested_view: View,
    /// Until when a view with a quorum of requests is not entered, because a later one is echoed.
    echo_deadline: Option<MonotonicTime>,
    /// The view found in the log, in which this validator may already have proposed.
    recovered_view: View,
    /// The senders of a `Rejoin` in the block that started the epoch.
    rejoined_validators: ValidatorMask,
    pacemaker: Pacemaker,
    placement: Placement,
    silence: SilenceDetector,
    slowness: SlownessDetector,
    suspicion: Option<Suspicion>,
    /// The peers that were silent at the last tick.
    silent_peers: ValidatorMask,
    /// Whether the leader's last keepalive said that it hears no quorum.
    is_leader_isolated: bool,
    majority_sync_delay: Duration,
    /// The wait in the validators' queues or for their disks.
    queue_delay: Duration,
    /// Set from the end of an outage until a block commits on time.
    resumption: Option<Resumption>,
    /// When a voter first returned in a stall, since the last commit.
    voter_returned_at: Option<MonotonicTime>,
    /// Blocks before this time say nothing about their leader's placement.
    cutoff_delay_end_ms: Timestamp,
    new_views: NewViews,
}

impl ViewSynchronizer {
    pub fn new(now: MonotonicTime) -> Self {
        Self {
            continued: None,
            requested_view: View(0),
            echo_deadline: None,
            recovered_view: View(0),
            rejoined_validators: ValidatorMask::EMPTY,
            pacemaker: Pacemaker::new(now),
            placement: Placement::default(),
            silence: SilenceDetector::default(),
            slowness: SlownessDetector::default(),
            suspicion: None,
            silent_peers: ValidatorMask::EMPTY,
            is_leader_isolated: false,
            majority_sync_delay: Duration::ZERO,
            queue_delay: Duration::ZERO,
            resumption: None,
            voter_returned_at: None,
            cutoff_delay_end_ms: Timestamp(0),
            new_views: NewViews::default(),
        }
    }

    /// Returns whether a block has committed on time in the current view.
    pub fn is_view_healthy(&self) -> bool {
        self.pacemaker.is_view_healthy()
    }

    pub fn get_status(&self, env: &Environment, chain: &ChainState<impl Application>) -> Status {
        Status {
            epoch: env.identity.context.epoch,
            is_voter: env.is_voter(),
            is_ready: env.is_ready(),
            is_stopping: env.is_stopping,
            is_catching_up: chain.is_catching_up,
            is_overloaded: env.overload.is_locally_overloaded(),
            silent_peers: env.peers.list_silent_peers(env.now.monotonic),
            view: chain.rules.get_view(),
            requested_view: self.requested_view,
            suspicion: self.suspicion,
            committed_height: chain.get_committed_height(),
            history_start: chain.history_start,
            queue_delay_ms: env.queue_delay.as_millis().try_into().unwrap_or(u16::MAX),
            sync_delay_ms: env.sync_delay.as_millis().try_into().unwrap_or(u16::MAX),
            quorum_round_trip_ms: self.pacemaker.get_quorum_round_trip().as_millis() as u16,
        }
    }

    /// Starts an epoch, or the process, in the view of the voting state that was just loaded.
    pub fn resume_from_log(&mut self, env: &Environment, chain: &ChainState<impl Application>) {
        let view = chain.rules.get_view();
        // A restarted leader never proposes in its view again. Its first status says so.
        // Like its peers, it passes over its own views, or they would enter two views in a row.
        let is_own = |view| get_leader(&env.identity.context, view) == Some(env.identity.index);
        self.requested_view = view;
        if is_own(view) {
            let next_view = View(view.0 + 1);
            let successor = self.find_view(env, next_view, |leader| leader != env.identity.index);
            self.requested_view = successor.filter(|_| is_own(next_view)).unwrap_or(next_view);
        }
        if view == View(0)
            && let Some(continued) = self.continued
        {
            self.requested_view = continued.requested_view;
        }
        self.recovered_view = view;
        self.suspicion = None;
        self.new_views = NewViews::default();
    }

    /// Call this before the voting rules of the previous epoch are replaced.
    pub fn update_first_view(
        &mut self,
        chain: &ChainState<impl Application>,
        last_record: &BlockRecord,
    ) {
        let header = &last_record.header;
        let is_continued = header.ends_epoch
            && header.next_configuration_hash == header.configuration_hash
            && !last_record.proof.votes.target.view.is_recovery();
        self.continued = is_continued.then(|| {
            // After a restart or a state sync, only the certificate shows a view of that epoch.
            let certified_view = last_record.proof.votes.target.view;
            let is_same_epoch = chain.rules.get_state().epoch == header.epoch;
            let [view, requested_view] =
                [chain.rules.get_view(), self.requested_view].map(|own_view| {
                    if is_same_epoch { own_view.max(certified_view) } else { certified_view }
                });
            ContinuedViews { view, requested_view }
        });
    }

    /// Returns the lowest view to request in this epoch.
    fn get_first_view(&self) -> View {
        self.continued.map_or(View(1), |continued| continued.view)
    }

    pub fn record_rejoins(&mut self, env: &Environment, block: &CommittedBlock) {
        if block.record.header.ends_epoch {
            let validators = &env.identity.context.validators;
            self.rejoined_validators = (block.iter_positioned_transactions())
                .map(|transaction| transaction.get_body())
                .filter(|body| matches!(body.operation, Operation::Rejoin { .. }))
                .filter_map(|body| validators.find_index(&body.sender))
                .collect();
        }
    }

    pub fn handle_commit(
        &mut self,
        env: &Environment,
        parent_time_ms: Timestamp,
        time_ms: Timestamp,
    ) {
        let interval_ms = env.identity.context.parameters.block_interval_ms;
        let covered = Duration::from_millis(time_ms.get_ms_since(parent_time_ms).min(interval_ms));
        let closed_at = env.now.get_monotonic_time_at(time_ms);
        self.pacemaker.handle_commit(env.now.monotonic, closed_at, covered);
        self.voter_returned_at = None;
        if !self.pacemaker.has_backlog(env.now.monotonic, closed_at) {
            self.resumption.take_if(|resumption| resumption.precedes_block(time_ms));
        }
    }

    /// Extends the timeout by a wait in the validators' queues or for a block's two log syncs, which
    /// no other leader would avoid.
    pub fn set_queue_delay(&mut self, env: &Environment, queue_delay: Duration) {
        self.majority_sync_delay = env.peers.find_majority_sync_delay(env.sync_delay);
        let sync_delay = env.sync_delay.max(self.majority_sync_delay);
        self.pacemaker.set_overload(env.overload.is_overloaded());
        self.pacemaker.set_queue_delay(queue_delay.max(2 * sync_delay));

        let get_delay = |voter| match voter == env.identity.index {
            true => (voter, env.sync_delay),
            false => {
                (voter, Duration::from_millis(env.peers.get_status(voter).sync_delay_ms.into()))
            }
        };
        let validators = &env.identity.context.validators;
        let delays = self.pacemaker.ready_voters.iter_indexes().map(get_delay);
        let quorum_delay =
            validators.find_weighted_quantile(delays.clone(), validators.get_quorum_stake());
        self.queue_delay = queue_delay.max(2 * sync_delay.max(quorum_delay.unwrap_or_default()));
        self.pacemaker.record_sync_delays(
            env.now.monotonic,
            quorum_delay.unwrap_or_default(),
            delays.map(|(_, delay)| delay).max().unwrap_or_default(),
        );
    }

    /// Handles the gain or loss of clock synchronization.
    pub fn handle_clock_change(&mut self, env: &mut Environment) {
        self.pacemaker.restart_deadline(env.now.monotonic);
        env.recovery.handle_clock_change(env.now.monotonic);
        self.resumption = Some(Resumption::new(env));
        // A suspended validator notices no loss of the quorum. It must request the same successor as
        // the peers that did, which ignore placement.
        self.placement.handle_disruption(env.now.monotonic);
    }

    /// Measures the reachable quorum, and returns whether it has appeared or disappeared.
    pub fn update_reachability(
        &mut self,
        env: &mut Environment,
        chain: &ChainState<impl Application>,
    ) -> bool {
        let validators = &env.identity.context.validators;
        let round_trip =
            env.peers.find_round_trip(validators.iter_indexes(), validators.get_quorum_stake());
        let is_ready_voter = |&index: &_| {
            let status = self.get_known_status(env, chain, index);
            status.is_voter && status.is_ready && status.epoch >= env.identity.context.epoch
        };
        let ready_voters: ValidatorMask =
            env.peers.iter_reachable().filter(is_ready_voter).collect();
        let previous_voters = std::mem::replace(&mut self.pacemaker.ready_voters, ready_voters);
        let voter_round_trip =
            env.peers.find_round_trip(ready_voters.iter_indexes(), validators.get_quorum_stake());
        if let Some(round_trip) = voter_round_trip.or(round_trip) {
            self.pacemaker.set_quorum_round_trip(round_trip);
            env.recovery.set_quorum_round_trip(round_trip);
        }
        let active_voters =
            (ready_voters - leader_choice::list_inactive_voters(env, chain)).iter_indexes();
        let active_round_trip =
            env.peers.find_round_trip(active_voters, validators.get_quorum_stake());
        self.pacemaker.set_voter_round_trip(active_round_trip.unwrap_or_default());
        if voter_round_trip.is_none() {
            self.pacemaker.postpone_deadline(env.now.monotonic);
            self.resumption = Some(Resumption::new(env));
        } else if !(ready_voters - previous_voters).is_empty() && self.is_stalled(env, chain) {
            self.handle_returned_voter(env);
        }

        let has_changed = env.is_quorum_reachable != round_trip.is_some();
        env.is_quorum_reachable = round_trip.is_some();
        if has_changed {
            if env.is_quorum_reachable {
                tracing::info!("a quorum is reachable");
                self.pacemaker.restart_deadline(env.now.monotonic);
                env.recovery.handle_quorum_reachable(env.now.monotonic);
                self.resumption = Some(Resumption::new(env));
                self.placement.handle_disruption(env.now.monotonic);
                self.restart_silence_timeout(env, chain);
            } else {
                let reachable_stake = env.peers.get_reachable_stake();
                tracing::warn!(%reachable_stake, "no quorum is reachable, so nothing new can commit");
            }
            // The peers replace a leader that hears no quorum.
            if chain.leader == Some(env.identity.index) {
                env.outbox.broadcast_message(Message::Status(self.get_status(env, chain)));
            }
        }
        has_changed
    }

    /// Call this at each tick. While commits pause, the peers learn of a newly silent link before
    /// the next heartbeat, because it can show that the leader is disconnected.
    pub fn announce_silent_peers(
        &mut self,
        env: &mut Environment,
        chain: &ChainState<impl Application>,
    ) {
        let silent_peers = env.peers.list_silent_peers(env.now.monotonic);
        let previous_peers = std::mem::replace(&mut self.silent_peers, silent_peers);
        if !(silent_peers - previous_peers).is_empty() && are_link_reports_decisive(env) {
            env.outbox.broadcast_message(Message::Status(self.get_status(env, chain)));
        }
    }

    /// Records whether the keepalive of `sender` says that it hears a quorum.
    pub fn handle_keepalive(
        &mut self,
        chain: &ChainState<impl Application>,
        sender: ValidatorIndex,
        hears_quorum: bool,
    ) {
        if chain.leader == Some(sender) {
            self.is_leader_isolated = !hears_quorum;
        }
    }

    /// Requests a later view if the leader of the current or of the requested one is not usable.
    pub fn update_request(&mut self, env: &mut Environment, chain: &ChainState<impl Application>) {
        if self.requested_view > chain.rules.get_view() {
            let view = self.find_usable_view(env, chain, self.requested_view);
            self.raise_request(env, chain, view);
        } else if let Some(reason) = self.find_reason_to_leave(env, chain) {
            self.request_next_view(env, chain, reason);
        } else {
            let (now, overdue_at) = (env.now.monotonic, self.find_deadline(env, chain).add_ns(1));
            if now < overdue_at && overdue_at < now + TICK_INTERVAL {
                env.timers.schedule(Timer::Silence, overdue_at);
            }
        }
    }

    pub fn request_next_view(
        &mut self,
        env: &mut Environment,
        chain: &ChainState<impl Application>,
        reason: ViewChangeReason,
    ) {
        let view = chain.rules.get_view();
        if self.requested_view == view {
            use ViewChangeReason::{CommitOverdue, LeaderSilent, LeaderSlow};
            if reason == CommitOverdue && !self.has_proposal(env, chain) {
                self.pacemaker.record_missed_proposal();
            }
            if let (LeaderSilent | LeaderSlow | CommitOverdue, Some(leader)) =
                (reason, chain.leader)
            {
                self.placement.distrust_leader(env.now.monotonic, leader);
            }
            let view = self.find_next_view(env, chain, reason);
            self.raise_request(env, chain, view);
            tracing::info!(%view, requested_view = %self.requested_view, %reason, "requesting a view change");
        }
    }

    fn raise_request(
        &mut self,
        env: &mut Environment,
        chain: &ChainState<impl Application>,
        view: View,
    ) {
        if view > self.requested_view {
            self.requested_view = view;
            env.outbox.broadcast_message(Message::Status(self.get_status(env, chain)));
        }
    }

    /// Echoes the requests of more than `f` stake, and returns the view to enter, if any.
    pub fn echo_requests(
        &mut self,
        env: &mut Environment,
        chain: &ChainState<impl Application>,
    ) -> Option<View> {
        let validators = &env.identity.context.validators;
        let (witness_stake, quorum_stake) =
            (validators.get_witness_stake(), validators.get_quorum_stake());
        let witnessed_view = env.peers.find_requested_view(self.requested_view, witness_stake);
        let echoed_view = self.find_echoed_view(env, chain, witnessed_view);
        self.raise_request(env, chain, echoed_view);
        if self.requested_view <= chain.rules.get_view() {
            return None;
        }
        // Every honest validator leaves view 0 of a later epoch as soon as it commits the block
        // that starts it, so the quorum of requests for its first view or later need not be awaited.
        let is_implied = (self.requested_view == self.get_first_view() || self.continued.is_some())
            && chain.rules.get_view() < self.get_first_view()
            && env.identity.context.epoch > Epoch(0);
        let view = match is_implied {
            true => self.get_first_view(),
            false => env.peers.find_requested_view(self.requested_view, quorum_stake),
        };
        if view <= chain.rules.get_view() {
            return None;
        }
        // The others are about to echo a later view, unless Byzantine validators requested it only here.
        if !is_implied && view < witnessed_view {
            let wait = self.pacemaker.get_quorum_round_trip().min(LONG_ROUND_TRIP);
            if env.now.monotonic < *self.echo_deadline.get_or_insert(env.now.monotonic + wait) {
                return None;
            }
        }
        Some(view)
    }

    /// Call this before the leader changes. A validator that only echoed the requests must also
    /// remember why, or it would soon prefer the same leader again.
    pub fn handle_view_left(&mut self, env: &Environment, chain: &ChainState<impl Application>) {
        if let Some(leader) = chain.leader {
            let has_proposal = self.has_proposal(env, chain);
            self.pacemaker.handle_view_left(&env.identity.context.validators, leader, has_proposal);
        }
        match self.suspicion.take().zip(chain.leader) {
            Some((Suspicion::Misplaced, _)) => self.placement.record_handover(env.now.monotonic),
            Some((_, leader)) => self.placement.distrust_leader(env.now.monotonic, leader),
            None => {}
        }
        // No leader can end this stall, and only the worst placed would stay preferred after it.
        if self.pacemaker.has_honest_failure() {
            self.placement.clear_distrust();
        }
    }

    /// Call this after the voting rules have entered the view.
    pub fn handle_view_entered(
        &mut self,
        env: &mut Environment,
        chain: &ChainState<impl Application>,
    ) {
        let view = chain.rules.get_view();
        self.echo_deadline = None;
        self.is_leader_isolated = false;
        self.pacemaker.handle_view_entered(env.now.monotonic);
        env.recovery.handle_view_entered(env.now.monotonic);
        if let Some(resumption) = &mut self.resumption {
            resumption.restart_deadline(env.now.monotonic);
        }
        if self.continued.is_none_or(|continued| continued.view != view) {
            self.pacemaker.start_term(env.now.monotonic);
            self.slowness.handle_view_entered();
            self.restart_silence_timeout(env, chain);
            self.placement.handle_disruption(env.now.monotonic);
        }
        tracing::info!(%view, leader = chain.leader.map(|leader| leader.0), "entering a view");
        self.raise_request(env, chain, view);
    }
}
