//! When to ask for another leader, and for which. This is local policy: safety does not depend on it.

use std::collections::BTreeMap;
use std::time::Duration;

use dalton_replica::schedule::iter_cutoff_closes;
use dalton_replica::{ChainView, MAX_LAG_BLOCKS, Status, Suspicion};
use dalton_types::{Application, MonotonicTime, ValidatorIndex, ValidatorMask, View};

use super::connectivity::{are_link_reports_decisive, hears_quorum, is_leader_connected};
use super::{ViewChangeReason, ViewSynchronizer};
use crate::chain_state::ChainState;
use crate::leader::find_recovery_leader;
use crate::timing::{CUTOFF_QUIET_PERIOD_MS, MAX_REPORT_DELAY_MS};
use crate::{Environment, get_leader};

/// How many views ahead a validator searches for a usable leader.
const MAX_SKIPPED_VIEW_COUNT: u64 = 256;
/// While nothing commits, a leader that is further behind would have to fetch blocks first.
const MAX_STALLED_LAG_BLOCKS: u64 = 8;

impl ViewSynchronizer {
    pub(super) fn find_reason_to_leave(
        &mut self,
        env: &Environment,
        chain: &ChainState<impl Application>,
    ) -> Option<ViewChangeReason> {
        let view = chain.rules.get_view();
        let Some(leader) = chain.leader else { return Some(ViewChangeReason::NoLeader) };
        self.extend_timeout_for_cutoff(env, chain);
        self.track_proposals(env, chain);
        // After an outage the timeout has passed already, so the others' suspicions are not awaited.
        let is_stalled = chain.get_lag_blocks() == 0 && self.is_stalled(env, chain);
        let is_disconnected = self.is_leader_isolated
            || ((is_stalled || are_link_reports_decisive(env) || !hears_quorum(env, leader))
                && !is_leader_connected(env, leader));
        // The commits of blocks from before the outage say nothing about a leader that has not returned.
        let has_not_returned = self.resumption.is_some()
            && !env.peers.is_reachable(leader)
            && chain.get_lag_blocks() == 0
            && self.has_backlog(env, chain);
        if is_stalled && self.is_recovery_leader_due(env, chain) {
            Some(ViewChangeReason::OutageEnded)
        } else if (is_stalled || has_not_returned) && self.suspicion == Some(Suspicion::Silent) {
            Some(ViewChangeReason::LeaderSilent)
        } else if is_disconnected
            && self
                .find_connected_view(
                    env,
                    chain,
                    self.get_lowest_next_view(chain),
                    ValidatorMask::EMPTY,
                )
                .is_some()
        {
            Some(ViewChangeReason::LeaderDisconnected)
        } else if env.peers.is_reachable(leader)
            && !self.is_known_voter(env, chain, leader)
            // Otherwise every view would end at once, as after the loss of all logs.
            && env.peers.iter_reachable().any(|index| self.is_known_voter(env, chain, index))
        {
            Some(ViewChangeReason::LeaderNotVoting)
        } else if env.peers.get_requested_view(leader) > view {
            Some(ViewChangeReason::LeaderRequest)
        } else if env.peers.has_restarted_in_view(leader, view) {
            // An honest leader requests the next view after a restart, and proposes nothing more.
            Some(ViewChangeReason::LeaderRestarted)
        } else if !self.pacemaker.has_repeated_view_change()
            && self.needs_voter_from_later_view(env, chain)
        {
            Some(ViewChangeReason::VoterInLaterView)
        } else if self.get_known_status(env, chain, leader).is_stopping
            && self.has_usable_successor(env, chain)
        {
            Some(ViewChangeReason::LeaderStopping)
        } else if chain.application.is_penalized(leader) && self.has_usable_successor(env, chain) {
            Some(ViewChangeReason::LeaderPenalized)
        } else if self.pacemaker.has_term_ended(env.now.monotonic) {
            Some(ViewChangeReason::TermEnded)
        } else if env.is_clock_synchronized
            && chain.get_lag_blocks() == 0
            && env.now.monotonic > self.find_deadline(env, chain)
        {
            Some(ViewChangeReason::CommitOverdue)
        } else {
            self.count_suspicions(env, chain)
        }
    }

    /// Returns the time after which the leader is overdue.
    pub(super) fn find_deadline(
        &self,
        env: &Environment,
        chain: &ChainState<impl Application>,
    ) -> MonotonicTime {
        let deadline = (self.pacemaker)
            .find_deadline(self.find_next_close_time(env, chain), self.has_proposal(env, chain));
        self.find_resumption_deadline(env, chain).map_or(deadline, |due_at| due_at.min(deadline))
    }

    /// Returns whether the next block has been due for the base timeout, without any commit.
    pub(super) fn is_stalled(
        &self,
        env: &Environment,
        chain: &ChainState<impl Application>,
    ) -> bool {
        let close_ms = chain.get_schedule().find_next_close(chain.tree.committed_header.time_ms);
        match env.recovery.get_last_commit_time() {
            Some(committed_at) => {
                let due_at = committed_at.max(env.now.get_monotonic_time_at(close_ms));
                self.pacemaker.has_backlog(env.now.monotonic, due_at)
            }
            // The close can precede the start of this process, which monotonic time cannot express.
            None => {
                let close_age_ms = env.now.to_timestamp().get_ms_since(close_ms);
                Duration::from_millis(close_age_ms) > self.pacemaker.get_reconnection_timeout()
            }
        }
    }

    /// Returns whether the block after the last committed one is later than the base timeout.
    pub fn has_backlog(&self, env: &Environment, chain: &ChainState<impl Application>) -> bool {
        self.pacemaker.has_backlog(env.now.monotonic, self.find_next_close_time(env, chain))
    }

    pub(super) fn has_better_placed_leader(
        &self,
        env: &Environment,
        chain: &ChainState<impl Application>,
        leader: ValidatorIndex,
    ) -> bool {
        let quiet_end_ms = env.now.to_timestamp().add_ms(CUTOFF_QUIET_PERIOD_MS);
        let find_cutoff =
            || chain.application.find_next_cutoff(chain.tree.committed_header.time_ms);
        self.pacemaker.is_view_healthy()
            && !self.is_preferred_leader(env, chain, leader)
            && find_cutoff().is_none_or(|cutoff_ms| cutoff_ms > quiet_end_ms)
            && self.placement.can_hand_over(env.now.monotonic)
            && !self.has_backlog(env, chain)
            && self.find_preferred_view(env, chain, ValidatorMask::EMPTY).is_some()
    }

    /// Returns the first view from `first_view` on with a usable leader, so that any number of
    /// dead leaders cost one view change. Without one it returns `first_view`.
    pub(super) fn find_usable_view(
        &self,
        env: &Environment,
        chain: &ChainState<impl Application>,
        first_view: View,
    ) -> View {
        let is_usable = |leader| self.is_usable_leader(env, chain, leader);
        // The cause of this view change would probably end the same leader's next view too.
        let is_successor = |leader| Some(leader) != chain.leader && is_usable(leader);
        self.find_connected_view(env, chain, first_view, ValidatorMask::EMPTY)
            .or_else(|| self.find_view(env, first_view, is_successor))
            .or_else(|| self.find_view(env, first_view, is_usable))
            .unwrap_or(first_view)
    }

    /// Returns the first view from `first_view` on whose leader is another usable one that can commit
    /// over the reported links. After a reconnection the reports are outdated, and it returns `None`.
    fn find_connected_view(
        &self,
        env: &Environment,
        chain: &ChainState<impl Application>,
        first_view: View,
        avoided: ValidatorMask,
    ) -> Option<View> {
        if env.recovery.are_statuses_outdated(env.now.monotonic) {
            return None;
        }
        let mut results = BTreeMap::new();
        self.find_view(env, first_view, |leader| {
            Some(leader) != chain.leader
                && self.is_usable_leader(env, chain, leader)
                && !avoided.contains(leader)
                && *results.entry(leader).or_insert_with(|| is_leader_connected(env, leader))
        })
    }

    pub fn has_usable_successor(
        &self,
        env: &Environment,
        chain: &ChainState<impl Application>,
    ) -> bool {
        let next_view = View(chain.rules.get_view().0 + 1);
        self.find_view(env, next_view, |leader| self.is_usable_leader(env, chain, leader)).is_some()
    }

    pub(super) fn is_usable_leader(
        &self,
        env: &Environment,
        chain: &ChainState<impl Application>,
        leader: ValidatorIndex,
    ) -> bool {
        // Validators hear a returning peer at different times. If some skipped its view, they would
        // request different views, and enter one after the other.
        if env.peers.is_connecting(leader, env.now.monotonic) {
            return !chain.application.is_penalized(leader);
        }
        env.peers.is_reachable(leader)
            && !self.silence.has_failed_with_leader(env.now.monotonic, &env.peers, leader)
            && self.is_known_voter(env, chain, leader)
            && self.is_known_current(env, chain, leader)
            && !self.get_known_status(env, chain, leader).is_stopping
            && !chain.application.is_penalized(leader)
    }

    fn is_known_current(
        &self,
        env: &Environment,
        chain: &ChainState<impl Application>,
        validator: ValidatorIndex,
    ) -> bool {
        let max_lag_blocks = if env.recovery.are_commits_paused(env.now.monotonic) {
            MAX_STALLED_LAG_BLOCKS
        } else {
            MAX_LAG_BLOCKS
        };
        let min_height = chain.get_committed_height().subtract_blocks(max_lag_blocks);
        self.get_known_status(env, chain, validator).committed_height >= min_height
    }

    fn is_known_voter(
        &self,
        env: &Environment,
        chain: &ChainState<impl Application>,
        validator: ValidatorIndex,
    ) -> bool {
        let status = self.get_known_status(env, chain, validator);
        let is_outdated = status.epoch < env.identity.context.epoch;
        status.is_voter || (is_outdated && self.rejoined_validators.contains(validator))
    }

    pub(super) fn get_known_status(
        &self,
        env: &Environment,
        chain: &ChainState<impl Application>,
        validator: ValidatorIndex,
    ) -> Status {
        if validator == env.identity.index {
            self.get_status(env, chain)
        } else {
            env.peers.get_status(validator)
        }
    }

    /// Returns the view to ask for. After a failed view it ignores placement, which Byzantine
    /// validators can claim.
    pub(super) fn find_next_view(
        &self,
        env: &Environment,
        chain: &ChainState<impl Application>,
        reason: ViewChangeReason,
    ) -> View {
        if let Some(view) = self.find_recovery_view(env, chain).filter(|_| reason.is_failure()) {
            return view;
        }
        let mut avoided = self.pacemaker.list_failed_leaders();
        // With more than `f` stake the cause was not the leaders, and mostly Byzantine ones would remain.
        let distrusted = self.placement.list_distrusted(env.now.monotonic);
        if reason.is_failure() && !env.peers.has_witness_stake(distrusted.iter_indexes()) {
            avoided |= distrusted;
        }
        if reason == ViewChangeReason::CommitOverdue {
            avoided |= list_inactive_voters(env, chain);
            let reachable = env.peers.iter_reachable();
            avoided |= reachable.filter(|&index| self.has_slow_disk(env, chain, index)).collect();
        }
        // Any view but an epoch's first costs two more message delays.
        let is_late_epoch_start = chain.leader.is_none() && self.has_backlog(env, chain);
        let is_stable = self.pacemaker.is_view_healthy()
            && self.placement.is_settled(env.now.monotonic)
            && !is_late_epoch_start;
        let preferred = is_stable.then(|| self.find_preferred_view(env, chain, avoided)).flatten();
        let first_view = self.get_lowest_next_view(chain);
        preferred
            .or_else(|| self.find_connected_view(env, chain, first_view, avoided))
            .unwrap_or_else(|| self.find_usable_view(env, chain, first_view))
    }

    fn extend_timeout_for_cutoff(
        &mut self,
        env: &Environment,
        chain: &ChainState<impl Application>,
    ) {
        let (schedule, committed_ms) = (chain.get_schedule(), chain.tree.committed_header.time_ms);
        let mut closes =
            iter_cutoff_closes(committed_ms, env.now.to_timestamp(), &schedule.find_next_cutoff);
        if let Some(close_ms) = closes.next() {
            let due_at = env.now.get_monotonic_time_at(close_ms.add_ms(MAX_REPORT_DELAY_MS));
            let is_next = schedule.find_next_close(committed_ms) == close_ms;
            self.pacemaker.handle_pending_cutoff(is_next.then_some(due_at));
        }
    }

    /// Returns the time of the first close after the last committed block.
    fn find_next_close_time(
        &self,
        env: &Environment,
        chain: &ChainState<impl Application>,
    ) -> MonotonicTime {
        let close_ms = chain.get_schedule().find_next_close(chain.tree.committed_header.time_ms);
        env.now.get_monotonic_time_at(close_ms)
    }

    pub(super) fn get_lowest_next_view(&self, chain: &ChainState<impl Application>) -> View {
        View(chain.rules.get_view().0 + 1).max(self.get_first_view())
    }

    /// A certificate for the view's start block needs no proposal.
    pub(super) fn has_proposal(
        &self,
        env: &Environment,
        chain: &ChainState<impl Application>,
    ) -> bool {
        let committed = chain.last_commit_certificate.as_ref().map(|votes| votes.target);
        let mut certified = chain.rules.get_highest_target().into_iter().chain(committed);
        !chain.view_proposals.is_empty()
            || certified.any(|target| {
                (target.epoch, target.view) == (env.identity.context.epoch, chain.rules.get_view())
                    && Some((target.height, target.header_hash)) != chain.rules.get_start_block()
            })
    }

    /// A validator in a later view never votes in this one again. The requests that moved it there
    /// are lost if their senders restarted. A Byzantine validator can claim any view, so the caller
    /// must limit how often this causes a view change.
    fn needs_voter_from_later_view(
        &self,
        env: &Environment,
        chain: &ChainState<impl Application>,
    ) -> bool {
        let context = &env.identity.context;
        let has_quorum_up_to = |view| {
            let voters = env.peers.iter_reachable().filter(|&index| {
                let status = self.get_known_status(env, chain, index);
                status.is_voter && (status.epoch != context.epoch || status.view <= view)
            });
            context.validators.sum_stake(voters) >= context.validators.get_quorum_stake()
        };
        !has_quorum_up_to(chain.rules.get_view()) && has_quorum_up_to(View(u64::MAX))
    }

    fn find_preferred_view(
        &self,
        env: &Environment,
        chain: &ChainState<impl Application>,
        avoided: ValidatorMask,
    ) -> Option<View> {
        let is_preferred = |leader| {
            Some(leader) != chain.leader
                && self.is_preferred_leader(env, chain, leader)
                && !avoided.contains(leader)
                && !self.has_slow_disk(env, chain, leader)
                && self.is_usable_leader(env, chain, leader)
                && is_leader_connected(env, leader)
        };
        self.find_view(env, self.get_lowest_next_view(chain), is_preferred)
    }

    pub(super) fn find_view(
        &self,
        env: &Environment,
        first_view: View,
        mut is_accepted: impl FnMut(ValidatorIndex) -> bool,
    ) -> Option<View> {
        let mut views = (first_view.0..first_view.0 + MAX_SKIPPED_VIEW_COUNT).map(View);
        views.find(|&view| {
            if view != self.requested_view
                && find_recovery_leader(&env.identity.context, view).is_some()
            {
                return false;
            }
            // A leader that has requested a later view would be replaced at once.
            get_leader(&env.identity.context, view).is_some_and(|leader| {
                env.peers.get_requested_view(leader) <= view && is_accepted(leader)
            })
        })
    }

    fn is_preferred_leader(
        &self,
        env: &Environment,
        chain: &ChainState<impl Application>,
        validator: ValidatorIndex,
    ) -> bool {
        self.placement.is_preferred(
            env.now.monotonic,
            validator,
            self.get_claimed_round_trip(env, chain, validator),
        )
    }

    pub(super) fn get_claimed_round_trip(
        &self,
        env: &Environment,
        chain: &ChainState<impl Application>,
        validator: ValidatorIndex,
    ) -> Duration {
        Duration::from_millis(
            self.get_known_status(env, chain, validator).quorum_round_trip_ms.into(),
        )
    }

    pub fn update_placement(&mut self, env: &Environment, chain: &ChainState<impl Application>) {
        // Validators notice at different times who failed with the leader, and must prefer the same
        // successors regardless.
        if self.suspicion == Some(Suspicion::Silent) {
            return;
        }
        let candidates =
            env.peers.iter_reachable().filter(|&index| self.is_usable_leader(env, chain, index));
        let claims = candidates
            .map(|index| (index, self.get_claimed_round_trip(env, chain, index)))
            .collect();
        let validators = &env.identity.context.validators;
        self.placement.update_witness_claim(env.now.monotonic, validators, claims);
        if chain.leader.is_some_and(|leader| self.is_preferred_leader(env, chain, leader)) {
            self.placement.record_preferred_leader(env.now.monotonic);
        }
    }
}

/// Returns the validators with no known vote for the last committed block or a later one. They
/// hold at most `f` stake. A timeout after that commit, the votes of distant validators have arrived.
pub(super) fn list_inactive_voters(
    env: &Environment,
    chain: &ChainState<impl Application>,
) -> ValidatorMask {
    let context = &env.identity.context;
    let certificate = chain.last_commit_certificate.as_ref();
    let Some(certificate) = certificate.filter(|votes| votes.target.epoch == context.epoch) else {
        return ValidatorMask::EMPTY;
    };
    let signers = certificate.signers.iter().map(|signer| signer.validator).collect();
    let inactive: ValidatorMask = (context.validators.iter_indexes())
        .filter(|&index| env.peers.get_latest_vote_target(index) < Some(certificate.target))
        .collect();
    inactive - signers
}
