//! Whether this validator is recovering from a disruption, in which messages may have been lost.
//!
//! | State | Starts with | Effects |
//! | --- | --- | --- |
//! | Paused commits | No commit for [`NORMAL_COMMIT_PAUSE`] | Gaps are fetched, fetches are hedged, and a leader must be nearly current |
//! | Recent reconnection | A quorum becomes reachable | For [`RECONNECTION_PERIOD`], a leader blames no owner for fetches |

use std::time::Duration;

use dalton_types::MonotonicTime;

use crate::timing::{
    LONG_ROUND_TRIP, MAX_CONTACT_AGE, NORMAL_COMMIT_PAUSE, PROCESSING_ALLOWANCE,
    RECONNECTION_PERIOD, STATUS_RENEWAL_DELAY,
};

#[derive(Debug)]
pub struct RecoveryState {
    reconnected_at: MonotonicTime,
    resumed_at: MonotonicTime,
    view_entered_at: MonotonicTime,
    last_commit_at: MonotonicTime,
    quorum_round_trip: Duration,
}

impl RecoveryState {
    pub fn new(now: MonotonicTime) -> Self {
        Self {
            reconnected_at: now,
            resumed_at: now,
            view_entered_at: now,
            last_commit_at: now,
            quorum_round_trip: Duration::ZERO,
        }
    }

    pub fn set_quorum_round_trip(&mut self, round_trip: Duration) {
        self.quorum_round_trip = round_trip;
    }

    pub fn handle_quorum_reachable(&mut self, now: MonotonicTime) {
        self.reconnected_at = now;
        self.resumed_at = now;
    }

    pub fn handle_clock_change(&mut self, now: MonotonicTime) {
        self.resumed_at = now;
    }

    pub fn handle_view_entered(&mut self, now: MonotonicTime) {
        self.view_entered_at = now;
    }

    pub fn handle_commit(&mut self, now: MonotonicTime) {
        self.last_commit_at = now;
    }

    pub fn has_recent_reconnection(&self, now: MonotonicTime) -> bool {
        now <= self.reconnected_at + RECONNECTION_PERIOD
    }

    /// Returns whether the peers' statuses may still describe the last outage of the quorum.
    pub fn are_statuses_outdated(&self, now: MonotonicTime) -> bool {
        now < self.reconnected_at + STATUS_RENEWAL_DELAY + self.quorum_round_trip
    }

    /// Returns the time before which a message does not show that its sender is connected now. A
    /// peer counts as reachable for longer, so it can complete a quorum after it has failed.
    pub fn get_contact_limit(&self, now: MonotonicTime) -> MonotonicTime {
        now.add_ns(-(MAX_CONTACT_AGE.as_nanos() as i64)).max(self.reconnected_at)
    }

    /// Returns `None` if nothing has committed since a quorum became reachable.
    pub fn get_last_commit_time(&self) -> Option<MonotonicTime> {
        Some(self.last_commit_at).filter(|&committed_at| committed_at > self.reconnected_at)
    }

    pub fn are_commits_paused(&self, now: MonotonicTime) -> bool {
        now >= self.last_commit_at + NORMAL_COMMIT_PAUSE
    }

    /// Returns the time of the last view change, reconnection or clock alignment.
    pub fn get_last_disruption(&self) -> MonotonicTime {
        self.view_entered_at.max(self.resumed_at)
    }

    /// Returns when the time votes that were resent to the leader should all have arrived. It leaves
    /// most of the timeout for the first commit.
    pub fn get_resend_deadline(&self) -> MonotonicTime {
        let wait = PROCESSING_ALLOWANCE / 8 + 2 * self.quorum_round_trip;
        self.view_entered_at.max(self.reconnected_at) + wait.min(LONG_ROUND_TRIP)
    }
}
