//! Commit deadlines.
//!
//! A block is due one timeout after its close, the view's start and the previous commit.
//!
//! That timeout follows the measured delays. It grows beyond them only once leaders with more than `f`
//! stake have failed in a row, because until then every one of them may be Byzantine. A new leader's
//! first proposal is due earlier, unless one has already arrived too late for that.
//!
//! One commit per timeout would let a leader grow a backlog without bound. So a second deadline
//! counts from a point that starts with the view and advances, with each commit, by two thirds of
//! the time that the block covers. It has a further allowance, which doubles with every view that
//! ends in the same backlog, because under a flood or an overload no leader drains faster.
//!
//! A cutoff's block needs an extra round, so its timeout starts when the reports are due, and also
//! allows for one fetch of votes or missing statements. Neither extension accumulates.
//!
//! No leader commits faster than the quorum syncs its logs, so slow syncs extend the deadline for as
//! long as they are reported, by a multiple of their duration.

use std::collections::VecDeque;
use std::time::Duration;

use dalton_types::{
    MAX_VALIDATOR_COUNT, MonotonicTime, Stake, ValidatorIndex, ValidatorMask, ValidatorSet,
};

use crate::timing::{
    DRAIN_ALLOWANCE, FETCH_ALLOWANCE, LEADER_TERM, LONG_ROUND_TRIP, MAX_QUEUE_DELAY,
    PROCESSING_ALLOWANCE, SLOW_SYNC_MARGIN, VIEW_START_ALLOWANCE, VOTING_ALLOWANCE,
};

/// A view's first commit takes five one-way delays.
const ROUND_TRIP_COUNT: u32 = 3;
/// Once an honest leader has failed, the timeout grows by half per view, this many times at most.
const MAX_GROWTH_STEP_COUNT: u32 = 6;
/// Beyond this many honest failures, no limit that doubles with them is ever reached.
const MAX_HONEST_FAILURE_COUNT: usize = 24;
/// A view's first commit waits for three successive syncs, and the last report may understate one.
const SYNC_DELAY_FACTOR: u32 = 4;

/// The slow log syncs that were reported since the view's start or its last timely commit.
#[derive(Clone, Copy, Debug, Default)]
struct SlowSyncs {
    max_delay: Duration,
    reported_at: MonotonicTime,
}

#[derive(Debug)]
pub struct Pacemaker {
    term_started_at: MonotonicTime,
    /// The last commit, or the last moment at which none was possible.
    commit_origin: MonotonicTime,
    backlog_origin: MonotonicTime,
    /// Views entered since the last commit that met the base timeout.
    view_count: u32,
    /// The reachable voters that hear a quorum and know the time.
    pub ready_voters: ValidatorMask,
    /// By validator, how many of `view_count` were entered while it was not in `ready_voters`.
    missed_view_counts: [u32; MAX_VALIDATOR_COUNT],
    /// The leaders of the latest views that have ended since the timeout was last reset, newest first.
    /// They hold at most `f` stake, so all of them may be Byzantine.
    failed_leaders: VecDeque<ValidatorIndex>,
    /// For each of the latest views that ended a run of leaders with more than `f` stake, the
    /// `view_count` of that run's first view.
    honest_failures: VecDeque<u32>,
    /// Whether the current view's first proposal was overdue.
    has_missed_proposal: bool,
    /// Whether such a proposal has arrived nevertheless, since the timeout was last reset.
    has_seen_late_proposal: bool,
    /// The leader of the previous view, if that view has ended without a known proposal.
    unproposed_leader: Option<ValidatorIndex>,
    slow_syncs: SlowSyncs,
    quorum_round_trip: Duration,
    /// The round trip to a quorum of those that have voted for the last committed block.
    voter_round_trip: Duration,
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
            ready_voters: ValidatorMask::EMPTY,
            missed_view_counts: [0; MAX_VALIDATOR_COUNT],
            failed_leaders: VecDeque::new(),
            honest_failures: VecDeque::new(),
            has_missed_proposal: false,
            has_seen_late_proposal: false,
            unproposed_leader: None,
            slow_syncs: SlowSyncs::default(),
            reports_due_at: now,
            is_cutoff_in_backlog: false,
            quorum_round_trip: Duration::ZERO,
            voter_round_trip: Duration::ZERO,
            queue_delay: Duration::ZERO,
            is_overloaded: false,
        }
    }

    pub fn set_quorum_round_trip(&mut self, round_trip: Duration) {
        self.quorum_round_trip = round_trip;
    }

    /// Near validators that cast no votes must not shorten the timeout.
    pub fn set_voter_round_trip(&mut self, round_trip: Duration) {
        self.voter_round_trip = round_trip.min(LONG_ROUND_TRIP);
    }

    /// Extends the timeout by a wait in the validators' queues, which no other leader would avoid.
    pub fn set_queue_delay(&mut self, queue_delay: Duration) {
        self.queue_delay = queue_delay.min(MAX_QUEUE_DELAY);
    }

    /// Call this at each tick, with the wait for the log that a quorum of the ready voters does not
    /// exceed, and the longest among them.
    ///
    /// Byzantine validators can claim fast disks and cast no vote, so the longest wait counts too once
    /// the timeout has stopped growing. They can also claim any wait, so its limit doubles per view.
    pub fn record_sync_delays(
        &mut self,
        now: MonotonicTime,
        quorum_delay: Duration,
        max_delay: Duration,
    ) {
        let limit = match self.count_growth_steps().saturating_sub(MAX_GROWTH_STEP_COUNT) {
            0 => Duration::ZERO,
            view_count => MAX_QUEUE_DELAY * 2_u32.saturating_pow(view_count - 1),
        };
        let delay = quorum_delay.max(max_delay.min(limit));
        if delay > SLOW_SYNC_MARGIN {
            self.slow_syncs =
                SlowSyncs { max_delay: delay.max(self.slow_syncs.max_delay), reported_at: now };
        }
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

    /// `has_proposal` is whether `leader` is known to have proposed in the view that ends.
    pub fn handle_view_left(
        &mut self,
        validators: &ValidatorSet,
        leader: ValidatorIndex,
        has_proposal: bool,
    ) {
        self.has_seen_late_proposal |= self.has_missed_proposal && has_proposal;
        self.unproposed_leader = (!has_proposal).then_some(leader);
        self.failed_leaders.push_front(leader);
        let (mut leaders, mut stake) = (ValidatorMask::EMPTY, Stake(0));
        let honest_position =
            self.failed_leaders.iter().enumerate().position(|(position, &leader)| {
                if !leaders.contains(leader) {
                    (leaders, stake) =
                        (leaders | leader.into(), stake + validators.get_stake(leader));
                }
                // The count of views applies if the usable leaders hold at most `f` stake.
                stake >= validators.get_witness_stake() || position > validators.get_count()
            });
        self.failed_leaders.truncate(honest_position.unwrap_or(usize::MAX));
        let first_view_count = honest_position.map(|it| self.view_count.saturating_sub(it as u32));
        if let Some(count) = first_view_count.or(self.honest_failures.front().copied()) {
            self.honest_failures.push_front(count);
            self.honest_failures.truncate(MAX_HONEST_FAILURE_COUNT);
        }
    }

    pub fn list_failed_leaders(&self) -> ValidatorMask {
        self.failed_leaders.iter().copied().collect()
    }

    /// Returns whether the leaders that have failed in a row include an honest one.
    pub fn has_honest_failure(&self) -> bool {
        !self.honest_failures.is_empty()
    }

    /// Returns whether an honest leader may have missed one of the early deadlines for proposals.
    pub fn needs_full_timeout(&self) -> bool {
        self.has_seen_late_proposal || self.count_growth_steps() > 0
    }

    /// Returns the time for a message to the leader and its proposal. Each can take the longest path,
    /// which may not be an own one.
    pub fn get_proposal_delay(&self) -> Duration {
        let excess = self.quorum_round_trip.saturating_sub(LONG_ROUND_TRIP);
        LONG_ROUND_TRIP + 2 * excess + VIEW_START_ALLOWANCE
    }

    pub fn record_missed_proposal(&mut self) {
        self.has_missed_proposal = true;
    }

    /// Records a proposal of `sender` for a view that has ended.
    pub fn record_outdated_proposal(&mut self, sender: ValidatorIndex) {
        self.has_seen_late_proposal |= self.unproposed_leader == Some(sender);
    }

    pub fn has_seen_late_proposal(&self) -> bool {
        self.has_seen_late_proposal
    }

    /// The proposals of an outage can be late for lack of a voter.
    pub fn clear_late_proposals(&mut self) {
        (self.has_seen_late_proposal, self.unproposed_leader) = (false, None);
    }

    pub fn handle_view_entered(&mut self, now: MonotonicTime) {
        self.has_missed_proposal = false;
        self.postpone_deadline(now);
        self.view_count = self.view_count.saturating_add(1);
        self.slow_syncs = SlowSyncs::default();
        for absent in
            (ValidatorMask::from_count(MAX_VALIDATOR_COUNT) - self.ready_voters).iter_indexes()
        {
            let missed_count = &mut self.missed_view_counts[absent.to_usize()];
            *missed_count = missed_count.saturating_add(1);
        }
    }

    fn reset_timeout(&mut self) {
        self.view_count = 0;
        (self.has_missed_proposal, self.has_seen_late_proposal) = (false, false);
        self.unproposed_leader = None;
        self.missed_view_counts.fill(0);
        self.failed_leaders.clear();
        self.honest_failures.clear();
        self.slow_syncs = SlowSyncs::default();
    }

    /// Returns `view_count` less the views that a ready voter has missed, because its absence may be
    /// why they failed. Each voter's own count only grows, so reconnecting repeatedly gains nothing.
    pub fn count_attempted_views(&self) -> u32 {
        let missed_counts =
            self.ready_voters.iter_indexes().map(|voter| self.missed_view_counts[voter.to_usize()]);
        self.view_count - missed_counts.max().unwrap_or(0)
    }

    /// An honest leader also fails for lack of a voter, so views that one has missed do not count.
    fn count_growth_steps(&self) -> u32 {
        let attempt_count = self.count_attempted_views();
        let missed_count = self.view_count - attempt_count;
        let failures =
            self.honest_failures.iter().filter(|&&it| missed_count == 0 || it > missed_count);
        (failures.count() as u32).min(attempt_count.saturating_sub(1))
    }

    /// Time without a quorum or a synchronized clock is not the leader's fault, and says nothing about the delays.
    pub fn restart_deadline(&mut self, now: MonotonicTime) {
        self.postpone_deadline(now);
        self.reset_timeout();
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
            self.reset_timeout();
            self.is_cutoff_in_backlog = false;
        }
    }

    /// `next_close_at` is the first close after the last committed block. `has_proposal` is whether
    /// the leader is known to have proposed in its view.
    pub fn find_deadline(&self, next_close_at: MonotonicTime, has_proposal: bool) -> MonotonicTime {
        let deadline = self.find_commit_deadline(next_close_at);
        let lead = self.get_base_timeout() - self.get_proposal_timeout();
        if has_proposal { deadline } else { deadline.add_ns(-(lead.as_nanos() as i64)) }
    }

    /// Returns the part of the base timeout within which a view's first proposal must arrive.
    fn get_proposal_timeout(&self) -> Duration {
        let max_timeout = self.get_base_timeout() - VOTING_ALLOWANCE - self.quorum_round_trip;
        // These leaders may have to wait for resent votes, or to fetch, before they can propose.
        if self.count_attempted_views() == 0
            || self.is_cutoff_in_backlog
            || self.needs_full_timeout()
        {
            return max_timeout;
        }
        max_timeout.min(self.get_proposal_delay())
    }

    fn find_commit_deadline(&self, next_close_at: MonotonicTime) -> MonotonicTime {
        let view_count = self.count_attempted_views();
        let step_count = self.count_growth_steps().min(MAX_GROWTH_STEP_COUNT);
        let timeout = self.get_base_timeout() * 3_u32.pow(step_count) / 2_u32.pow(step_count);
        let fetch_time =
            (FETCH_ALLOWANCE + 2 * self.quorum_round_trip) * self.is_cutoff_in_backlog.into();
        let doubling_count = view_count.saturating_sub(1).min(MAX_GROWTH_STEP_COUNT);
        let ready_at = next_close_at.max(self.reports_due_at);
        let drain_origin =
            ready_at.max(self.backlog_origin) + DRAIN_ALLOWANCE * (1 << doubling_count);
        let origin = ready_at.max(self.commit_origin).min(drain_origin);
        let queue_delay = if self.is_overloaded { MAX_QUEUE_DELAY } else { self.queue_delay };
        let SlowSyncs { max_delay, reported_at } = self.slow_syncs;
        let sync_time = (SYNC_DELAY_FACTOR * max_delay).min(reported_at.get_duration_since(origin));
        origin + timeout + fetch_time + queue_delay.max(sync_time)
    }

    pub fn has_term_ended(&self, now: MonotonicTime) -> bool {
        now >= self.term_started_at + LEADER_TERM
    }

    /// Returns the base timeout for new sessions, whose round trips may not be measured yet.
    pub fn get_reconnection_timeout(&self) -> Duration {
        PROCESSING_ALLOWANCE + ROUND_TRIP_COUNT * self.quorum_round_trip.min(LONG_ROUND_TRIP)
    }

    fn get_base_timeout(&self) -> Duration {
        PROCESSING_ALLOWANCE + ROUND_TRIP_COUNT * self.quorum_round_trip.max(self.voter_round_trip)
    }
}

#[cfg(test)]
mod tests {
    use dalton_types::testing::TestChain;

    use super::*;

    fn get_time(time_ms: u64) -> MonotonicTime {
        MonotonicTime(time_ms * 1_000_000)
    }

    impl Pacemaker {
        fn is_commit_overdue(&self, now: MonotonicTime, next_close_at: MonotonicTime) -> bool {
            now > self.find_commit_deadline(next_close_at)
        }

        fn fail_view(&mut self, validator_count: u16, view: u16, has_proposal: bool) {
            let context = TestChain::new(&vec![1; validator_count.into()], 1).context;
            let leader = ValidatorIndex(view % validator_count);
            self.handle_view_left(&context.validators, leader, has_proposal);
            self.handle_view_entered(get_time(0));
        }
    }

    /// Returns whether a leader that inherits a 10 s backlog keeps its view for 10 s.
    fn is_leader_kept(commit_interval_ms: u64, is_overloaded: bool) -> bool {
        let mut pacemaker = Pacemaker::new(get_time(0));
        pacemaker.set_overload(is_overloaded);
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
        assert!(is_leader_kept(100, false));
        assert!(!is_leader_kept(150, false));
        assert!(!is_leader_kept(390, false));
    }

    #[test]
    fn a_slow_leader_is_replaced_in_an_overload_too() {
        assert!(!is_leader_kept(1000, false));
        assert!(!is_leader_kept(1000, true), "the slow leader keeps its view");
    }

    /// Returns the age of the next close at the deadline that a leader misses, if it commits one block
    /// of 150 ms per second.
    fn find_slow_leader_lag(is_overloaded: bool) -> Duration {
        let mut pacemaker = Pacemaker::new(get_time(0));
        pacemaker.set_overload(is_overloaded);
        let find_lag = |block: u64| {
            let (now, closed_at) = (get_time(block * 1000), get_time(block * 150));
            let deadline = pacemaker.find_commit_deadline(closed_at);
            pacemaker.handle_commit(now, closed_at, Duration::from_millis(150));
            (now > deadline).then(|| deadline.get_duration_since(closed_at))
        };
        (1..60).find_map(find_lag).unwrap()
    }

    #[test]
    #[should_panic(expected = "the slow leader is kept")]
    fn known_issue_an_overload_keeps_a_leader_that_is_seconds_behind() {
        assert!(find_slow_leader_lag(false) <= Duration::from_secs(2));
        let lag = find_slow_leader_lag(true);
        assert!(lag <= Duration::from_secs(5), "the lag is {lag:?}, which exceeds 5 s");
        assert!(lag <= Duration::from_secs(2), "the slow leader is kept until its lag is {lag:?}");
    }

    #[test]
    fn a_leader_without_a_proposal_is_overdue_one_round_trip_and_the_voting_time_earlier() {
        let mut pacemaker = Pacemaker::new(get_time(0));
        pacemaker.set_quorum_round_trip(Duration::from_millis(200));
        for (has_proposal, timeout_ms) in [(true, 1000), (false, 650)] {
            let is_overdue =
                |now_ms| get_time(now_ms) > pacemaker.find_deadline(get_time(0), has_proposal);
            assert!(!is_overdue(timeout_ms) && is_overdue(timeout_ms + 1));
        }
    }

    #[test]
    fn the_timeout_grows_only_after_leaders_with_more_than_f_stake_have_failed() {
        let mut pacemaker = Pacemaker::new(get_time(0));
        pacemaker.set_quorum_round_trip(Duration::from_millis(200));
        for (views, expected_ms) in [(0..21, [425, 1000]), (21..22, [1150, 1500])] {
            for view in views {
                pacemaker.fail_view(64, view, false);
                let deadlines = [false, true].map(|it| pacemaker.find_deadline(get_time(0), it));
                assert_eq!(deadlines, expected_ms.map(get_time), "view {view}");
            }
        }
    }

    #[test]
    fn the_timeout_grows_if_the_same_few_leaders_keep_failing() {
        let mut pacemaker = Pacemaker::new(get_time(0));
        (0..9).for_each(|view| pacemaker.fail_view(7, view % 2, false));
        assert_eq!(pacemaker.find_deadline(get_time(0), true), get_time(600));
    }

    #[test]
    fn a_proposal_after_its_deadline_gives_the_next_leaders_more_time() {
        for (has_proposal, expected_ms) in [(false, 425), (true, 650)] {
            let mut pacemaker = Pacemaker::new(get_time(0));
            pacemaker.set_quorum_round_trip(Duration::from_millis(200));
            pacemaker.record_missed_proposal();
            pacemaker.fail_view(13, 0, has_proposal);
            pacemaker.fail_view(13, 1, false);
            assert_eq!(pacemaker.find_deadline(get_time(0), false), get_time(expected_ms));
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
    fn slow_syncs_of_the_quorum_extend_the_timeout_by_a_multiple_and_only_while_reported() {
        for (delay_ms, reported_ms, deadline_ms) in
            [(3000, 12_400, 12_400), (3000, 3000, 3400), (200, 1200, 1200)]
        {
            let (mut pacemaker, delay) =
                (Pacemaker::new(get_time(0)), Duration::from_millis(delay_ms));
            pacemaker.record_sync_delays(get_time(reported_ms), delay, delay);
            assert!(!pacemaker.is_commit_overdue(get_time(deadline_ms), get_time(0)));
            assert!(pacemaker.is_commit_overdue(get_time(deadline_ms + 1), get_time(0)));
        }
    }

    #[test]
    fn a_sync_delay_outside_the_quorum_does_not_extend_the_first_ten_views() {
        let mut pacemaker = Pacemaker::new(get_time(0));
        (0..10).for_each(|view| pacemaker.fail_view(13, view, false));
        pacemaker.record_sync_delays(get_time(4600), Duration::ZERO, Duration::from_secs(60));
        assert!(pacemaker.is_commit_overdue(get_time(4600), get_time(0)));
    }

    #[test]
    fn a_returning_voter_resets_the_timeout_but_a_flapping_one_does_not_stop_its_growth() {
        for (ready_interval, is_reset) in [(100, true), (2, false)] {
            let mut pacemaker = Pacemaker::new(get_time(0));
            for view in 1..=20 {
                let is_ready = view % ready_interval == 0;
                pacemaker.ready_voters = ValidatorMask::from_count(3 + usize::from(is_ready));
                pacemaker.fail_view(4, view, false);
            }
            pacemaker.ready_voters = ValidatorMask::from_count(4);
            assert_eq!(pacemaker.is_commit_overdue(get_time(401), get_time(0)), is_reset);
            assert_eq!(pacemaker.is_commit_overdue(get_time(4000), get_time(0)), is_reset);
        }
    }

    #[test]
    fn leaders_that_failed_before_a_voter_returned_give_later_liars_no_longer_timeout() {
        let mut pacemaker = Pacemaker::new(get_time(0));
        for (view, expected_ms) in (0..).zip([400; 8].into_iter().chain([600])) {
            pacemaker.ready_voters = ValidatorMask::from_count(if view < 3 { 12 } else { 13 });
            pacemaker.fail_view(13, view, false);
            assert_eq!(
                pacemaker.find_deadline(get_time(0), true),
                get_time(expected_ms),
                "view {view}"
            );
        }
    }

    #[test]
    fn timeout_growth_is_capped_and_resets_on_reconnection() {
        let mut pacemaker = Pacemaker::new(get_time(0));
        (0..100).for_each(|view| pacemaker.fail_view(4, view, false));
        assert!(!pacemaker.is_commit_overdue(get_time(4000), get_time(0)));
        assert!(pacemaker.is_commit_overdue(get_time(5000), get_time(0)));
        pacemaker.restart_deadline(get_time(5000));
        assert!(!pacemaker.is_commit_overdue(get_time(5400), get_time(0)));
        assert!(pacemaker.is_commit_overdue(get_time(5401), get_time(0)));
    }
}
