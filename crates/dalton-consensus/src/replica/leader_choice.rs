//! When to ask for another leader, and for which. This is local policy: safety does not depend on it.

use std::time::Duration;

use dalton_types::{
    Application, ChainContext, MonotonicTime, TimeVoteSet, Timestamp, ValidatorIndex,
    ValidatorMask, View,
};

use super::{MAX_LAG_BLOCKS, Replica};
use crate::{Status, get_leader};

/// How many views ahead a validator searches for a usable leader.
const MAX_SKIPPED_VIEW_COUNT: u64 = 256;
/// While nothing commits, a leader that is further behind would have to fetch blocks first.
const MAX_STALLED_LAG_BLOCKS: u64 = 8;

impl<A: Application> Replica<A> {
    pub(super) fn find_reason_to_leave(&mut self) -> Option<&'static str> {
        let view = self.rules.get_view();
        let Some(leader) = self.leader else { return Some("view 0 has no leader") };
        let next_close_at = self.find_next_close_time();
        let is_connecting = self.is_connecting(leader);
        if !is_connecting && !self.peers.is_reachable(leader) {
            Some("the leader is unreachable")
        } else if !is_connecting && !self.is_known_voter(leader) {
            Some("the leader cannot vote")
        } else if self.peers.get_requested_view(leader) > view {
            Some("the leader asks for a view change")
        } else if !self.pacemaker.has_repeated_view_change() && self.needs_voter_from_later_view() {
            Some("the quorum needs a validator that has left the view")
        } else if self.get_known_status(leader).is_stopping && self.has_usable_successor() {
            Some("the leader is stopping")
        } else if self.application.is_penalized(leader) && self.has_usable_successor() {
            Some("the leader is penalized")
        } else if self.pacemaker.has_term_ended(self.now.monotonic) {
            Some("the leader's term has ended")
        } else if self.is_clock_synchronized
            && self.get_lag_blocks() == 0
            && self.pacemaker.is_leader_overdue(
                self.now.monotonic,
                next_close_at,
                self.has_proposal(),
            )
        {
            self.placement.distrust_leader(self.now.monotonic, leader);
            Some("a commit is overdue")
        } else if self.pacemaker.is_view_healthy()
            && !self.pacemaker.has_backlog(self.now.monotonic, next_close_at)
            && !self.is_preferred_leader(leader)
            && self.placement.begin_handover(self.now.monotonic)
            && self.find_preferred_view().is_some()
        {
            Some("another leader is better placed")
        } else {
            None
        }
    }

    /// Returns the first view from `first_view` on with a usable leader, so that any number of
    /// dead leaders cost one view change. Without one it returns `first_view`.
    pub(super) fn find_usable_view(&self, first_view: View) -> View {
        self.find_view(first_view, |leader| self.is_usable_leader(leader)).unwrap_or(first_view)
    }

    pub(super) fn has_usable_successor(&self) -> bool {
        let next_view = View(self.rules.get_view().0 + 1);
        self.find_view(next_view, |leader| self.is_usable_leader(leader)).is_some()
    }

    fn is_usable_leader(&self, leader: ValidatorIndex) -> bool {
        // Validators hear a returning peer at different times. If some skipped its view, they would
        // request different views, and enter one after the other.
        if self.is_connecting(leader) {
            return !self.application.is_penalized(leader);
        }
        self.peers.is_reachable(leader)
            && self.is_known_voter(leader)
            && self.is_known_current(leader)
            && !self.get_known_status(leader).is_stopping
            && !self.application.is_penalized(leader)
    }

    /// Returns whether an unreachable peer may be about to become reachable. One that was lost long
    /// before the quorum, as its last status shows, is not awaited.
    fn is_connecting(&self, peer: ValidatorIndex) -> bool {
        let (now, round_trip) = (self.now.monotonic, self.peers.get_measured_round_trip(peer));
        let is_awaited = !self.peers.is_reachable(peer)
            && (round_trip.is_none() || (self.is_known_voter(peer) && self.is_known_current(peer)));
        self.peers.is_connecting(peer, now)
            || (is_awaited && self.pacemaker.is_handshake_pending(now, round_trip))
    }

    fn is_known_current(&self, validator: ValidatorIndex) -> bool {
        let max_lag_blocks =
            if self.are_commits_paused() { MAX_STALLED_LAG_BLOCKS } else { MAX_LAG_BLOCKS };
        let min_height = self.get_committed_height().subtract_blocks(max_lag_blocks);
        self.get_known_status(validator).committed_height >= min_height
    }

    fn is_known_voter(&self, validator: ValidatorIndex) -> bool {
        let status = self.get_known_status(validator);
        let is_outdated = status.epoch < self.identity.context.epoch;
        status.is_voter || (is_outdated && self.rejoined_validators.contains(validator))
    }

    pub(super) fn get_known_status(&self, validator: ValidatorIndex) -> Status {
        if validator == self.identity.index {
            self.get_status()
        } else {
            self.peers.get_status(validator)
        }
    }

    /// Returns the view to ask for. After a failed view it ignores placement, which Byzantine
    /// validators can claim.
    pub(super) fn find_next_view(&self) -> View {
        // Any view but an epoch's first costs two more message delays.
        let is_late_epoch_start = self.leader.is_none()
            && self.pacemaker.has_backlog(self.now.monotonic, self.find_next_close_time());
        let is_stable = self.pacemaker.is_view_healthy()
            && self.placement.is_settled(self.now.monotonic)
            && !is_late_epoch_start;
        let preferred = is_stable.then(|| self.find_preferred_view()).flatten();
        preferred.unwrap_or_else(|| self.find_usable_view(self.get_lowest_next_view()))
    }

    /// Returns the time of the first close after the last committed block.
    fn find_next_close_time(&self) -> MonotonicTime {
        let close_ms = self.get_schedule().find_next_close(self.tree.committed_header.time_ms);
        self.now.get_monotonic_time_at(close_ms)
    }

    fn get_lowest_next_view(&self) -> View {
        View(self.rules.get_view().0 + 1).max(self.first_view)
    }

    /// Returns the first view of the epoch of `context` whose leader was running at the end of the
    /// previous epoch, as the `time_votes` of its last block show. All validators find the same one.
    pub(super) fn find_first_view(&self, context: &ChainContext, time_votes: &TimeVoteSet) -> View {
        let voters: ValidatorMask = time_votes.iter_readings().map(|vote| vote.validator).collect();
        let is_usable = |leader| voters.contains(leader) && !self.application.is_penalized(leader);
        let mut views = (1..=MAX_SKIPPED_VIEW_COUNT).map(View);
        views.find(|&view| get_leader(context, view).is_some_and(is_usable)).unwrap_or(View(1))
    }

    /// A certificate for the view's start block needs no proposal.
    fn has_proposal(&self) -> bool {
        let committed = self.last_commit_certificate.as_ref().map(|votes| votes.target);
        let mut certified = self.rules.get_highest_target().into_iter().chain(committed);
        !self.view_proposals.is_empty()
            || certified.any(|target| {
                (target.epoch, target.view) == (self.identity.context.epoch, self.rules.get_view())
                    && Some((target.height, target.header_hash)) != self.rules.get_start_block()
            })
    }

    /// A validator in a later view never votes in this one again. The requests that moved it there
    /// are lost if their senders restarted. A Byzantine validator can claim any view, so the caller
    /// must limit how often this causes a view change.
    fn needs_voter_from_later_view(&self) -> bool {
        let context = &self.identity.context;
        let has_quorum_up_to = |view| {
            let voters = self.peers.iter_reachable().filter(|&index| {
                let status = self.get_known_status(index);
                status.is_voter && (status.epoch != context.epoch || status.view <= view)
            });
            context.validators.sum_stake(voters) >= context.validators.get_quorum_stake()
        };
        !has_quorum_up_to(self.rules.get_view()) && has_quorum_up_to(View(u64::MAX))
    }

    fn find_preferred_view(&self) -> Option<View> {
        let is_preferred =
            |leader| self.is_preferred_leader(leader) && self.is_usable_leader(leader);
        self.find_view(self.get_lowest_next_view(), is_preferred)
    }

    fn find_view(
        &self,
        first_view: View,
        is_accepted: impl Fn(ValidatorIndex) -> bool,
    ) -> Option<View> {
        let mut views = (first_view.0..first_view.0 + MAX_SKIPPED_VIEW_COUNT).map(View);
        views.find(|&view| {
            // A leader that has requested a later view would be replaced at once.
            get_leader(&self.identity.context, view).is_some_and(|leader| {
                self.peers.get_requested_view(leader) <= view && is_accepted(leader)
            })
        })
    }

    fn is_preferred_leader(&self, validator: ValidatorIndex) -> bool {
        self.placement.is_preferred(
            self.now.monotonic,
            validator,
            self.get_claimed_round_trip(validator),
        )
    }

    fn get_claimed_round_trip(&self, validator: ValidatorIndex) -> Duration {
        Duration::from_millis(self.get_known_status(validator).quorum_round_trip_ms.into())
    }

    pub(super) fn update_placement(&mut self) {
        let candidates = self.peers.iter_reachable().filter(|&index| self.is_usable_leader(index));
        let claims = candidates.map(|index| (index, self.get_claimed_round_trip(index))).collect();
        let validators = &self.identity.context.validators;
        self.placement.update_witness_claim(self.now.monotonic, validators, claims);
    }

    /// Compares a proposal's arrival with its leader's claim.
    pub(super) fn record_proposal_arrival(
        &mut self,
        leader: ValidatorIndex,
        block_time_ms: Timestamp,
    ) {
        // Under a backlog every leader is late.
        if self.get_admission_allowance_bytes().is_some() {
            return;
        }
        let delay = (self.get_claimed_round_trip(leader) + self.peers.get_round_trip(leader)) / 2;
        self.placement.record_proposal(
            self.now.monotonic,
            leader,
            self.now.get_monotonic_time_at(block_time_ms) + delay,
        );
    }
}
