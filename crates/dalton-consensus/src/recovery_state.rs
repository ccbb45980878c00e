//! Whether this validator is recovering from a disruption, in which messages may have been lost.
//!
//! | State | Starts with | Effects |
//! | --- | --- | --- |
//! | Recent reconnection | A quorum becomes reachable | Block requests go to twice as many peers |
//! | Recent resumption | That, or a change of clock synchronization | Each new peer postpones the commit deadline |
//! | Recent disruption | Those, or a view change | The leader forwards batches |
//! | Paused commits | No commit for [`NORMAL_COMMIT_PAUSE`] | A leader must be nearly current |
//! | Recovering | A recent disruption or paused commits | Gaps are fetched, fetches are hedged, and the leader sends certificates |
//!
//! An event is recent for [`RECONNECTION_PERIOD`].

use std::time::Duration;

use dalton_types::MonotonicTime;

use crate::timing::{
    LONG_ROUND_TRIP, NORMAL_COMMIT_PAUSE, PROCESSING_ALLOWANCE, RECONNECTION_PERIOD,
    REDIAL_INTERVAL,
};

#[derive(Debug)]
pub struct RecoveryState {
    started_at: MonotonicTime,
    reconnected_at: MonotonicTime,
    resumed_at: MonotonicTime,
    view_entered_at: MonotonicTime,
    last_commit_at: MonotonicTime,
    quorum_round_trip: Duration,
}

impl RecoveryState {
    pub fn new(now: MonotonicTime) -> Self {
        Self {
            started_at: now,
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

    pub fn has_recent_resumption(&self, now: MonotonicTime) -> bool {
        now <= self.resumed_at + RECONNECTION_PERIOD
    }

    pub fn has_recent_disruption(&self, now: MonotonicTime) -> bool {
        now <= self.get_last_disruption() + RECONNECTION_PERIOD
    }

    pub fn get_last_commit_time(&self) -> MonotonicTime {
        self.last_commit_at
    }

    pub fn are_commits_paused(&self, now: MonotonicTime) -> bool {
        now >= self.last_commit_at + NORMAL_COMMIT_PAUSE
    }

    /// Returns whether messages may have been lost. Commits of fetched blocks do not disprove that.
    pub fn is_recovering(&self, now: MonotonicTime) -> bool {
        self.are_commits_paused(now) || self.has_recent_disruption(now)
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

    /// Returns whether a peer at `round_trip` may still be in the handshake that it began when the
    /// network healed. The quorum's links took at least three of their round trips to come up.
    pub fn is_handshake_pending(&self, now: MonotonicTime, round_trip: Option<Duration>) -> bool {
        let quorum_delay_ns = 3 * self.quorum_round_trip.as_nanos() as i64;
        let healed_at = self.reconnected_at.add_ns(-quorum_delay_ns).max(self.started_at);
        let round_trip = round_trip.unwrap_or(LONG_ROUND_TRIP).min(LONG_ROUND_TRIP);
        now < healed_at + REDIAL_INTERVAL + round_trip * 5 / 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_time(time_ms: u64) -> MonotonicTime {
        MonotonicTime(time_ms * 1_000_000)
    }

    #[test]
    fn only_a_peer_beyond_the_quorum_round_trip_is_awaited_after_a_reconnection() {
        let mut recovery = RecoveryState::new(get_time(0));
        recovery.set_quorum_round_trip(Duration::from_millis(200));
        recovery.handle_quorum_reachable(get_time(10_000));
        for (round_trip_ms, wait_ms) in
            [(Some(200), 0), (Some(300), 250), (Some(2000), 375), (None, 375)]
        {
            let round_trip = round_trip_ms.map(Duration::from_millis);
            let is_pending = |now_ms| recovery.is_handshake_pending(get_time(now_ms), round_trip);
            assert!(is_pending(9999 + wait_ms) && !is_pending(10_000 + wait_ms), "{round_trip:?}");
        }
    }
}
