//! The deadline for each proposal after an outage of the quorum.
//!
//! The commit timeout allows for a whole round of voting and for the slowest cutoff, so one mute leader
//! would use up the recovery time. Until a block commits on time, the first leaders must therefore extend
//! their chain whenever they can. Later ones have only the commit timeout, so liveness does not depend on this.

use dalton_types::replica::ChainView;
use dalton_types::replica::schedule::iter_cutoff_closes;
use dalton_types::{Application, Height, MonotonicTime, Timestamp};

use super::ViewSynchronizer;
use crate::Environment;
use crate::chain_state::ChainState;
use crate::timing::{LONG_ROUND_TRIP, VIEW_START_ALLOWANCE, VOTE_WAIT_MS};

/// The deadline applies to the leader from before the outage, and to this many successors.
const MAX_SUCCESSOR_COUNT: u32 = 1;

#[derive(Clone, Copy, Debug)]
pub(super) struct Resumption {
    /// Since when the ready voters are a quorum. No earlier close needs to have a quorum of votes.
    ready_ms: Timestamp,
    proposed_height: Height,
    /// Since when the leader could have proposed the next block.
    extendable_at: MonotonicTime,
}

impl Resumption {
    pub fn new(env: &Environment) -> Self {
        Self {
            ready_ms: env.now.to_timestamp(),
            proposed_height: Height(0),
            extendable_at: env.now.monotonic,
        }
    }

    pub fn precedes_block(&self, time_ms: Timestamp) -> bool {
        self.ready_ms <= time_ms
    }

    pub fn restart_deadline(&mut self, now: MonotonicTime) {
        self.extendable_at = now;
    }
}

impl ViewSynchronizer {
    /// Call this at least once per tick.
    pub(super) fn track_proposals(
        &mut self,
        env: &Environment,
        chain: &ChainState<impl Application>,
    ) {
        let Some(resumption) = &mut self.resumption else { return };
        let height = chain.view_proposals.keys().next_back().copied();
        let height = height.unwrap_or(chain.get_committed_height());
        let is_blocked = match chain.find_leader_tip() {
            Some(tip) => !chain.can_extend_block(tip),
            None => chain.rules.get_start_block().is_some(),
        };
        if std::mem::replace(&mut resumption.proposed_height, height) < height || is_blocked {
            resumption.restart_deadline(env.now.monotonic);
        }
    }

    /// Returns when the leader's next proposal is due, if the cluster is recovering from an outage.
    pub(super) fn find_resumption_deadline(
        &self,
        env: &Environment,
        chain: &ChainState<impl Application>,
    ) -> Option<MonotonicTime> {
        let Resumption { ready_ms, extendable_at, .. } = self.resumption?;
        if self.pacemaker.count_attempted_views() > MAX_SUCCESSOR_COUNT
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
            origin = origin.max(extendable_at.max(reported_at) + round_trip);
        }
        let timeout = (round_trip * 3 / 2).max(LONG_ROUND_TRIP) + VIEW_START_ALLOWANCE;
        Some(origin + timeout + self.queue_delay)
    }
}
