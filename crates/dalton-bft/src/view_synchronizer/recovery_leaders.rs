//! When to request the view of a recovery leader.
//!
//! Any number of Byzantine leaders can follow each other in the usual order. So after an outage or a
//! failed view, validators request the first usable recovery leader. If that one fails too, the usual
//! order and the other recovery leaders alternate, and liveness never depends on the list.

use dalton_replica::ChainView;
use dalton_types::{Application, Height, View};

use super::connectivity::is_leader_connected;
use super::{ViewChangeReason, ViewSynchronizer};
use crate::Environment;
use crate::chain_state::ChainState;
use crate::leader::find_recovery_leader;

impl ViewChangeReason {
    /// Returns `false` for a planned handover, during which commits continue.
    pub(super) fn is_failure(self) -> bool {
        !matches!(
            self,
            Self::NoLeader | Self::LeaderStopping | Self::TermEnded | Self::BetterPlacement
        )
    }
}

impl ViewSynchronizer {
    /// Returns whether a stalled view dates from before an outage, and a recovery leader can replace
    /// its leader. Waiting for that leader's timeout would leave too little of the recovery time.
    pub(super) fn is_recovery_leader_due(
        &self,
        env: &Environment,
        chain: &ChainState<impl Application>,
    ) -> bool {
        let is_usable = |&&leader: &&_| self.is_usable_leader(env, chain, leader);
        let leaders = &env.identity.context.parameters.recovery_leaders;
        let predates_outage = match self.pacemaker.is_view_healthy() {
            true => env.recovery.get_last_commit_time().is_none(),
            // A returning voter completes the quorum for a view that the others requested without it.
            false => {
                self.pacemaker.count_attempted_views() <= 1
                    && !self.has_proposal(env, chain)
                    && !chain.leader.is_some_and(|leader| leaders.contains(&leader))
            }
        };
        predates_outage
            && chain.get_committed_height() > Height(0)
            && leaders.iter().find(is_usable) != chain.leader.as_ref()
            && self.find_recovery_view(env, chain).is_some()
    }

    /// Returns the next view of the first usable recovery leader, unless the usual order is next.
    pub(super) fn find_recovery_view(
        &self,
        env: &Environment,
        chain: &ChainState<impl Application>,
    ) -> Option<View> {
        let context = &env.identity.context;
        // Otherwise the failures preceded the return of a voter, and say nothing about the leaders.
        let has_failed_attempt = self.pacemaker.count_attempted_views() > 0;
        if has_failed_attempt && find_recovery_leader(context, chain.rules.get_view()).is_some() {
            return None;
        }
        let (leaders, first_view) =
            (&context.parameters.recovery_leaders, self.get_lowest_next_view(chain));
        let mut candidates = leaders.iter().copied().filter(|&leader| {
            Some(leader) != chain.leader
                && !(has_failed_attempt && self.pacemaker.list_failed_leaders().contains(leader))
                && self.is_usable_leader(env, chain, leader)
                && (env.recovery.are_statuses_outdated(env.now.monotonic)
                    || is_leader_connected(env, leader))
        });
        candidates.find_map(|leader| {
            let mut views = (first_view.0..).take(2 * leaders.len()).map(View);
            views.find(|&view| {
                find_recovery_leader(context, view) == Some(leader)
                    && env.peers.get_requested_view(leader) <= view
            })
        })
    }

    /// Returns the view to request once more than `f` stake has requested `witnessed_view` or a later one.
    /// The Byzantine validators can make that any view that an honest request skips, such as one of theirs.
    pub(super) fn find_echoed_view(
        &self,
        env: &Environment,
        chain: &ChainState<impl Application>,
        witnessed_view: View,
    ) -> View {
        let view = chain.rules.get_view();
        let follows_failure = self.requested_view == view
            && witnessed_view > view
            && chain.leader.is_some()
            && chain.get_lag_blocks() == 0
            && self.is_stalled(env, chain);
        let recovery_view = follows_failure.then(|| self.find_recovery_view(env, chain)).flatten();
        witnessed_view.max(recovery_view.unwrap_or_default())
    }
}
