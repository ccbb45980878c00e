//! Announcing and counting suspicions of the leader.
//!
//! A request for a view is permanent and is echoed, so the Byzantine validators and one honest
//! requester replace any leader. Evidence that one bad link can produce therefore only raises a
//! suspicion, which ends with its cause and is never echoed.

use std::time::Duration;

use dalton_replica::{Suspicion, Timer};
use dalton_types::{Application, MonotonicTime, Timestamp, ValidatorIndex};

use super::{ViewChangeReason, ViewSynchronizer};
use crate::chain_state::ChainState;
use crate::timing::{
    MAX_AWAITED_ROUND_TRIP, MAX_REPORT_DELAY_MS, SLOW_PROPOSAL_LATENESS, SLOW_SYNC_MARGIN,
    TICK_INTERVAL,
};
use crate::{Environment, Message, get_leader};

impl ViewSynchronizer {
    /// Returns the leader of the requested view, if that is not the current one.
    pub fn find_requested_leader(
        &self,
        env: &Environment,
        chain: &ChainState<impl Application>,
    ) -> Option<ValidatorIndex> {
        (self.requested_view > chain.rules.get_view())
            .then(|| get_leader(&env.identity.context, self.requested_view))?
    }

    /// Call this on entering a view and on reaching a quorum. A leader beyond that quorum is heard later.
    pub(super) fn restart_silence_timeout(
        &mut self,
        env: &Environment,
        chain: &ChainState<impl Application>,
    ) {
        let Some(leader) = chain.leader else { return };
        let round_trip = env.peers.get_round_trip(leader).min(MAX_AWAITED_ROUND_TRIP);
        let delay = round_trip.saturating_sub(self.pacemaker.get_quorum_round_trip());
        self.silence.restart_timeout(env.now.monotonic + delay);
    }

    /// Announces the start and the end of this validator's suspicion.
    pub fn update_suspicion(
        &mut self,
        env: &mut Environment,
        chain: &ChainState<impl Application>,
    ) {
        let suspicion = self.find_suspicion(env, chain);
        if std::mem::replace(&mut self.suspicion, suspicion) != suspicion {
            tracing::debug!(?suspicion, "changing the suspicion of the leader");
            env.outbox.broadcast_message(Message::Status(self.get_status(env, chain)));
        }
    }

    fn find_suspicion(
        &mut self,
        env: &mut Environment,
        chain: &ChainState<impl Application>,
    ) -> Option<Suspicion> {
        let (now, leader) = (env.now.monotonic, chain.leader.filter(|_| env.is_quorum_reachable)?);
        if leader != env.identity.index {
            let deadline =
                self.silence.update_deadline(now, &env.peers, leader, env.overload.is_overloaded());
            if deadline <= now && !env.peers.is_connecting(leader, now) {
                return Some(Suspicion::Silent);
            }
            if now < deadline && deadline < now + TICK_INTERVAL {
                env.timers.schedule(Timer::Silence, deadline);
            }
        }
        if env.overload.is_overloaded() {
            return None;
        }
        if self.slowness.is_leader_slow() {
            return Some(Suspicion::Slow);
        }
        self.has_better_placed_leader(env, chain, leader).then_some(Suspicion::Misplaced)
    }

    /// Returns the reason to leave the view that the current suspicions give, if any.
    ///
    /// A silent leader is silent to all, so that needs a quorum. The others need a majority:
    /// otherwise a Byzantine leader would escape by serving one honest validator on time.
    pub(super) fn count_suspicions(
        &self,
        env: &Environment,
        chain: &ChainState<impl Application>,
    ) -> Option<ViewChangeReason> {
        let (validators, view) = (&env.identity.context.validators, chain.rules.get_view());
        let get_suspicion = |index| match index == env.identity.index {
            true => self.suspicion,
            false => env.peers.get_suspicion(index, view, env.now.monotonic),
        };
        let sum_stake = |suspicions: &[Suspicion]| {
            validators.sum_stake(validators.iter_indexes().filter(|&index| {
                get_suspicion(index).is_some_and(|suspicion| suspicions.contains(&suspicion))
            }))
        };
        if sum_stake(&[Suspicion::Silent]) >= validators.get_quorum_stake() {
            Some(ViewChangeReason::LeaderSilent)
        } else if sum_stake(&[Suspicion::Slow, Suspicion::Misplaced])
            < validators.get_majority_stake()
        {
            None
        } else if sum_stake(&[Suspicion::Slow]) >= validators.get_witness_stake() {
            Some(ViewChangeReason::LeaderSlow)
        } else {
            Some(ViewChangeReason::BetterPlacement)
        }
    }

    /// Returns whether the log syncs of `validator` take much longer than those of the majority.
    pub(super) fn has_slow_disk(
        &self,
        env: &Environment,
        chain: &ChainState<impl Application>,
        validator: ValidatorIndex,
    ) -> bool {
        let delay_ms = self.get_known_status(env, chain, validator).sync_delay_ms;
        Duration::from_millis(delay_ms.into()) > 2 * self.majority_sync_delay + SLOW_SYNC_MARGIN
    }

    /// A cutoff's block and those behind it are late under any leader.
    pub fn record_cutoff_proposal(&mut self, env: &Environment, close_ms: Timestamp) {
        self.cutoff_delay_end_ms = close_ms.min(env.now.to_timestamp()).add_ms(MAX_REPORT_DELAY_MS);
    }

    /// Judges the leader by the arrival of a proposal.
    ///
    /// `inputs_ready_at` is since when this validator has held the block's batches. It is `None` if
    /// it lacks some or has not executed the parent, in which case it would be no faster as leader.
    pub fn record_proposal_arrival(
        &mut self,
        env: &Environment,
        chain: &ChainState<impl Application>,
        leader: ValidatorIndex,
        block_time_ms: Timestamp,
        inputs_ready_at: Option<MonotonicTime>,
    ) {
        if block_time_ms < self.cutoff_delay_end_ms {
            return;
        }
        let (now, closed_at) = (env.now.monotonic, env.now.get_monotonic_time_at(block_time_ms));
        let delay = (self.get_claimed_round_trip(env, chain, leader)
            + env.peers.get_round_trip(leader))
            / 2;
        self.placement.record_proposal(now, leader, closed_at + delay);

        // A leader's own slow links must not excuse it.
        let delay = delay.min(self.pacemaker.get_quorum_round_trip());
        let is_late = |since: MonotonicTime| now > since + delay + SLOW_PROPOSAL_LATENESS;
        let interval = Duration::from_millis(env.identity.context.parameters.block_interval_ms);
        if (is_late(closed_at)
            && inputs_ready_at.is_some_and(|at| now > at + SLOW_PROPOSAL_LATENESS))
            || self.has_slow_disk(env, chain, leader)
        {
            self.slowness.record_late_proposal(interval, now.get_duration_since(closed_at));
        } else if !is_late(closed_at) {
            self.slowness.record_timely_proposal(interval);
        }
    }
}
