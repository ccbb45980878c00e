//! Commit deadlines.
//!
//! A block is due one timeout after its close, the view's start and the previous commit.
//!
//! One commit per timeout would let a leader grow a backlog without bound. So a second deadline
//! counts from a point that starts with the view and advances, with each commit, by two thirds of
//! the time that the block covers. It has a further allowance, which doubles with every view that
//! ends in the same backlog, because under a flood or an overload no leader drains faster.
//!
//! A cutoff's block needs an extra round, so its timeout starts when the reports are due, and also
//! allows for one fetch of votes or missing statements. Neither extension accumulates.

use std::time::Duration;

use dalton_types::MonotonicTime;

use crate::timing::{
    DRAIN_ALLOWANCE, FETCH_ALLOWANCE, LEADER_TERM, MAX_QUEUE_DELAY, OVERLOAD_DRAIN_ALLOWANCE,
    PROCESSING_ALLOWANCE, VOTING_ALLOWANCE,
};

/// A view's first commit takes five one-way delays.
const ROUND_TRIP_COUNT: u32 = 3;
/// This many views in a row get the base timeout. It follows the measured delays, so a few failures
/// point to Byzantine leaders, and each of those should cost as little as possible.
const BASE_VIEW_COUNT: u32 = 4;
/// After that the timeout grows by half per failed view, this many times at most.
const MAX_GROWTH_STEP_COUNT: u32 = 6;

#[derive(Debug)]
pub struct Pacemaker {
    term_started_at: MonotonicTime,
    /// The last commit, or the last moment at which none was possible.
    commit_origin: MonotonicTime,
    backlog_origin: MonotonicTime,
    /// Views entered since the last commit that met the base timeout.
    view_count: u32,
    quorum_round_trip: Duration,
    queue_delay: Duration,
    is_overloaded: bool,
    /// When the reports are due for the last cutoff close that was next to commit.
    reports_due_at: MonotonicTime,
    /// Whether a cutoff close has been uncommitted since the last timely commit.
    is_cutoff_in_backlog: bool,
}

impl Pacemaker {
    pub fn new(now: MonotonicTime) -> Self {
        Self {
            term_started_at: now,
            commit_origin: now,
            backlog_origin: now,
            view_count: 0,
            reports_due_at: now,
            is_cutoff_in_backlog: false,
            quorum_round_trip: Duration::ZERO,
            queue_delay: Duration::ZERO,
            is_overloaded: false,
        }
    }

    pub fn set_quorum_round_trip(&mut self, round_trip: Duration) {
        self.quorum_round_trip = round_trip;
    }

    /// Extends the timeout by a wait in the validators' queues, which no other leader would avoid.
    pub fn set_queue_delay(&mut self, queue_delay: Duration) {
        self.queue_delay = queue_delay.min(MAX_QUEUE_DELAY);
    }

    pub fn set_overload(&mut self, is_overloaded: bool) {
        self.is_overloaded = is_overloaded;
    }

    /// Records that a cutoff close has passed and is uncommitted. `reports_due_at` is given if no
    /// other close precedes it.
    pub fn handle_pending_cutoff(&mut self, reports_due_at: Option<MonotonicTime>) {
        self.is_cutoff_in_backlog = true;
        self.reports_due_at = reports_due_at.unwrap_or(self.reports_due_at);
    }

    pub fn get_quorum_round_trip(&self) -> Duration {
        self.quorum_round_trip
    }

    /// Returns whether a block has committed on time in the current view.
    pub fn is_view_healthy(&self) -> bool {
        self.view_count == 0
    }

    /// Returns whether several views have been entered since the last timely commit or reconnection.
    pub fn has_repeated_view_change(&self) -> bool {
        self.view_count > 1
    }

    /// `next_close_at` is the first close after the last committed block.
    pub fn has_backlog(&self, now: MonotonicTime, next_close_at: MonotonicTime) -> bool {
        now > next_close_at + self.get_base_timeout()
    }

    pub fn start_term(&mut self, now: MonotonicTime) {
        self.term_started_at = now;
    }

    pub fn handle_view_entered(&mut self, now: MonotonicTime) {
        self.postpone_deadline(now);
        self.view_count = self.view_count.saturating_add(1);
    }

    /// Time without a quorum or a synchronized clock is not the leader's fault, and says nothing about the delays.
    pub fn restart_deadline(&mut self, now: MonotonicTime) {
        self.postpone_deadline(now);
        self.view_count = 0;
    }

    /// No leader can commit until the voters that are ready form a quorum. The honest ones do so
    /// without the Byzantine validators, which therefore cannot protect a leader by claiming not to
    /// be ready.
    pub fn postpone_deadline(&mut self, now: MonotonicTime) {
        (self.commit_origin, self.backlog_origin) = (now, now);
    }

    /// `covered` is the block's distance from its parent, at most one block interval.
    pub fn handle_commit(
        &mut self,
        now: MonotonicTime,
        closed_at: MonotonicTime,
        covered: Duration,
    ) {
        self.commit_origin = now;
        self.backlog_origin = (self.backlog_origin + covered * 2 / 3).min(now);
        if !self.has_backlog(now, closed_at) {
            self.view_count = 0;
            self.is_cutoff_in_backlog = false;
        }
    }

    /// `next_close_at` is the first close after the last committed block. `has_proposal` is whether
    /// the leader is known to have proposed in its view.
    pub fn is_leader_overdue(
        &self,
        now: MonotonicTime,
        next_close_at: MonotonicTime,
        has_proposal: bool,
    ) -> bool {
        let voting_time = VOTING_ALLOWANCE + self.quorum_round_trip;
        self.is_commit_overdue(if has_proposal { now } else { now + voting_time }, next_close_at)
    }

    fn is_commit_overdue(&self, now: MonotonicTime, next_close_at: MonotonicTime) -> bool {
        let step_count = self.view_count.saturating_sub(BASE_VIEW_COUNT).min(MAX_GROWTH_STEP_COUNT);
        let timeout = self.get_base_timeout() * 3_u32.pow(step_count) / 2_u32.pow(step_count);
        let fetch_time =
            (FETCH_ALLOWANCE + 2 * self.quorum_round_trip) * self.is_cutoff_in_backlog.into();
        let doubling_count = self.view_count.saturating_sub(1).min(MAX_GROWTH_STEP_COUNT);
        let ready_at = next_close_at.max(self.reports_due_at);
        let drain_origin = ready_at.max(self.backlog_origin)
            + DRAIN_ALLOWANCE * (1 << doubling_count)
            + OVERLOAD_DRAIN_ALLOWANCE * self.is_overloaded.into();
        let origin = ready_at.max(self.commit_origin).min(drain_origin);
        let queue_delay = if self.is_overloaded { MAX_QUEUE_DELAY } else { self.queue_delay };
        now > origin + timeout + fetch_time + queue_delay
    }

    pub fn has_term_ended(&self, now: MonotonicTime) -> bool {
        now >= self.term_started_at + LEADER_TERM
    }

    fn get_base_timeout(&self) -> Duration {
        PROCESSING_ALLOWANCE + ROUND_TRIP_COUNT * self.quorum_round_trip
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_time(time_ms: u64) -> MonotonicTime {
        MonotonicTime(time_ms * 1_000_000)
    }

    /// Returns whether a leader that inherits a 10 s backlog keeps its view for 10 s.
    fn is_leader_kept(commit_interval_ms: u64) -> bool {
        let mut pacemaker = Pacemaker::new(get_time(0));
        pacemaker.handle_view_entered(get_time(10_000));
        (1..10_000 / commit_interval_ms).all(|block| {
            let (now, closed_at) =
                (get_time(10_000 + block * commit_interval_ms), get_time(block * 150));
            let is_overdue = pacemaker.is_commit_overdue(now, closed_at);
            pacemaker.handle_commit(now, closed_at, Duration::from_millis(150));
            !is_overdue
        })
    }

    #[test]
    fn leader_must_shrink_a_backlog() {
        assert!(is_leader_kept(100));
        assert!(!is_leader_kept(150));
        assert!(!is_leader_kept(390));
    }

    #[test]
    fn a_leader_without_a_proposal_is_overdue_one_round_trip_and_the_voting_time_earlier() {
        let mut pacemaker = Pacemaker::new(get_time(0));
        pacemaker.set_quorum_round_trip(Duration::from_millis(200));
        for (has_proposal, timeout_ms) in [(true, 1000), (false, 650)] {
            let is_overdue =
                |now_ms| pacemaker.is_leader_overdue(get_time(now_ms), get_time(0), has_proposal);
            assert!(!is_overdue(timeout_ms) && is_overdue(timeout_ms + 1));
        }
    }

    #[test]
    fn a_queue_delay_extends_the_timeout_up_to_a_limit() {
        let mut pacemaker = Pacemaker::new(get_time(0));
        pacemaker.set_queue_delay(Duration::from_secs(60));
        assert!(!pacemaker.is_commit_overdue(get_time(2400), get_time(0)));
        assert!(pacemaker.is_commit_overdue(get_time(2401), get_time(0)));
    }

    #[test]
    fn a_cutoff_extends_the_timeout_only_until_the_next_timely_commit() {
        let mut pacemaker = Pacemaker::new(get_time(0));
        (0..3).for_each(|_| pacemaker.handle_pending_cutoff(Some(get_time(600))));
        assert!(!pacemaker.is_commit_overdue(get_time(1150), get_time(0)));
        assert!(pacemaker.is_commit_overdue(get_time(1151), get_time(0)));
        pacemaker.handle_commit(get_time(1000), get_time(900), Duration::from_millis(150));
        assert!(pacemaker.is_commit_overdue(get_time(1451), get_time(1050)));
    }

    #[test]
    fn timeout_growth_is_capped_and_resets_on_reconnection() {
        let mut pacemaker = Pacemaker::new(get_time(0));
        (0..10_000).for_each(|_| pacemaker.handle_view_entered(get_time(0)));
        assert!(!pacemaker.is_commit_overdue(get_time(4000), get_time(0)));
        assert!(pacemaker.is_commit_overdue(get_time(5000), get_time(0)));
        pacemaker.restart_deadline(get_time(5000));
        assert!(!pacemaker.is_commit_overdue(get_time(5400), get_time(0)));
        assert!(pacemaker.is_commit_overdue(get_time(5401), get_time(0)));
    }
}
