//! The deadlines for each proposal and each commit after an outage of the quorum.
//!
//! The commit timeout allows for a view's start, the slowest cutoff and a round of voting together, so one
//! Byzantine leader would use up the recovery time. Until a block commits on time, each step therefore has a
//! deadline of its own. These end once an honest leader may have missed one, so liveness does not depend on them.

use dalton_replica::ChainView;
use dalton_replica::schedule::iter_cutoff_closes;
use dalton_types::{Application, Height, MonotonicTime, Timestamp, ValidatorIndex};

use super::ViewSynchronizer;
use crate::Environment;
use crate::chain_state::ChainState;
use crate::timing::{LONG_ROUND_TRIP, VOTE_WAIT_MS};

/// The deadline for commits applies to the leader from before the outage, and to this many successors.
const MAX_SUCCESSOR_COUNT: u32 = 1;

#[derive(Clone, Copy, Debug)]
pub(super) struct Resumption {
    /// Since when the ready voters are a quorum. No earlier close needs to have a quorum of votes.
    ready_ms: Timestamp,
    /// The own committed height at that time.
    ready_height: Option<Height>,
    proposed_height: Height,
    /// Since when the leader could have proposed the next block.
    extendable_at: MonotonicTime,
    /// Since when a quorum could have voted for an uncommitted proposal.
    votable_at: Option<MonotonicTime>,
}

impl Resumption {
    pub fn new(env: &Environment) -> Self {
        Self {
            ready_ms: env.now.to_timestamp(),
            ready_height: None,
            proposed_height: Height(0),
            extendable_at: env.now.monotonic,
            votable_at: None,
        }
    }

    pub fn precedes_block(&self, time_ms: Timestamp) -> bool {
        self.ready_ms <= time_ms
    }

    pub fn restart_deadline(&mut self, now: MonotonicTime) {
        (self.extendable_at, self.votable_at) = (now, None);
    }
}

impl ViewSynchronizer {
    /// Treats a voter's return in a stall as the end of an outage, which Byzantine validators hide if
    /// they claim to be ready. They can also return at will, so only one group of returns counts per stall.
    pub(super) fn handle_returned_voter(&mut self, env: &Environment) {
        let now = env.now.monotonic;
        if now <= *self.voter_returned_at.get_or_insert(now) + LONG_ROUND_TRIP {
            self.resumption.get_or_insert_with(|| Resumption::new(env));
            self.pacemaker.postpone_deadline(now);
            self.pacemaker.clear_late_proposals();
        }
    }

    /// Call this when a fetched batch arrives. The leader and the other voters may need the same fetch,
    /// so only the commit timeout applies while it delivers.
    pub fn handle_fetch_progress(&mut self, env: &Environment) {
        if let Some(resumption) = &mut self.resumption {
            resumption.restart_deadline(env.now.monotonic);
        }
    }

    /// Call this for a proposal of an earlier view. Its deadline may have been too short for an honest leader.
    pub fn handle_outdated_proposal(&mut self, sender: ValidatorIndex) {
        self.pacemaker.record_outdated_proposal(sender);
    }

    /// Call this at least once per tick.
    pub(super) fn track_proposals(
        &mut self,
        env: &Environment,
        chain: &ChainState<impl Application>,
    ) {
        let Some(mut resumption) = self.resumption else { return };
        let height = chain.view_proposals.keys().next_back().copied();
        let height = height.unwrap_or(chain.get_committed_height());
        let is_blocked = match chain.find_leader_tip() {
            Some(tip) => !chain.can_extend_block(tip),
            None => chain.rules.get_start_block().is_some(),
        };
        if std::mem::replace(&mut resumption.proposed_height, height) < height || is_blocked {
            resumption.extendable_at = env.now.monotonic;
        }
        // No leader is faster than the catch-up of a voter that the quorum needs.
        let validators = &env.identity.context.validators;
        let ready_height = *resumption.ready_height.get_or_insert(chain.get_committed_height());
        let current_voters = self.pacemaker.ready_voters.iter_indexes().filter(|&voter| {
            self.get_known_status(env, chain, voter).committed_height >= ready_height
        });
        let is_votable = !chain.view_proposals.is_empty()
            && validators.sum_stake(current_voters) >= validators.get_quorum_stake();
        resumption.votable_at =
            is_votable.then(|| resumption.votable_at.unwrap_or(env.now.monotonic));
        self.resumption = Some(resumption);
    }

    /// Returns when the next proposal or commit is due, if the cluster is recovering from an outage.
    pub(super) fn find_resumption_deadline(
        &self,
        env: &Environment,
        chain: &ChainState<impl Application>,
    ) -> Option<MonotonicTime> {
        let Resumption { ready_ms, extendable_at, votable_at, .. } = self.resumption?;
        let is_first_leader = self.pacemaker.count_attempted_views() <= MAX_SUCCESSOR_COUNT;
        if (!is_first_leader && self.pacemaker.needs_full_timeout())
            || self.pacemaker.has_seen_late_proposal()
            || env.overload.is_overloaded()
            || chain.get_committed_height() == Height(0)
        {
            return None;
        }
        let tip = chain.find_leader_tip().unwrap_or(chain.get_committed_header());
        let close_ms = chain.get_schedule().find_next_close(ready_ms.max(tip.time_ms));
        let round_trip = self.pacemaker.get_quorum_round_trip();
        let mut origin = extendable_at.max(env.now.get_monotonic_time_at(close_ms));
        // The reports wait for the cutoff votes, and the leader may then have to fetch once.
        if let Some(close_ms) =
            iter_cutoff_closes(tip.time_ms, close_ms, chain.get_cutoff_lookup(tip)).next()
        {
            let reported_at = env.now.get_monotonic_time_at(close_ms.add_ms(VOTE_WAIT_MS));
            let claimed =
                chain.leader.map(|leader| self.get_claimed_round_trip(env, chain, leader));
            let fetch_time = round_trip.max(claimed.unwrap_or_default().min(LONG_ROUND_TRIP));
            origin = origin.max(extendable_at.max(reported_at) + fetch_time);
        }
        // A voter may have to fetch once before the two rounds of votes.
        if let Some(votable_at) = votable_at.filter(|_| is_first_leader) {
            let committed_at = env.recovery.get_last_commit_time().unwrap_or_default();
            origin = origin.min(votable_at.max(committed_at) + round_trip);
        }
        Some(origin + self.pacemaker.get_proposal_delay() + self.queue_delay)
    }
}
