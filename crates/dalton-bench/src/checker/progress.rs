//! `quorum_required`, `recovery`, the commits of `fair_capacity`, and the figures on commit gaps.

use std::ops::Range;

use dalton_types::{Epoch, ValidatorIndex, ValidatorMask, View};

use super::Context;
use super::block_time::BlockClose;
use super::view_timeout::compute_view_timeout_ms;
use crate::faults::LinkFault;
use crate::history::{CommitObservation, ReferenceTime};
use crate::report::{Guarantee, Samples, update_maximum};

const RECOVERY_LIMIT_MS: f64 = 2000.0;
/// The 2 s limit assumes one-way delays up to those of the reference topology, with some jitter.
const MAX_ASSUMED_DELAY_MS: f64 = 175.0;
/// The limit on any wait for a commit with a connected quorum, whatever the other faults.
const LIVENESS_LIMIT_MS: f64 = 20_000.0;
/// A commit gap of more than this many block intervals leaves a backlog.
const BACKLOG_GAP_INTERVALS: f64 = 3.0;

/// The wait of a connected honest quorum for a commit.
struct CommitWait {
    since: ReferenceTime,
    /// Whether the wait began with a reconnection, and ends only with a block closed after it.
    is_recovery: bool,
    /// Whether time votes went on before the wait, because only the Byzantine validators' votes
    /// were missing. Their blocks commit first, so any commit shows that commits have resumed.
    has_backlog: bool,
    /// Whether a slow link or a further fault has broken the timing assumptions.
    is_disturbed: bool,
    /// The views of the wait, with the one in which it began.
    view_count: u32,
    /// The timeouts of the views with a reachable Byzantine leader.
    allowance_ms: f64,
    /// The last view that counts in `allowance_ms`.
    extended_view: Option<(Epoch, View)>,
    /// The end of the limit under the timing assumptions. No later event excuses a violation.
    deadline: ReferenceTime,
}

struct Backlog {
    first_commit_at: ReferenceTime,
    lag_before_ms: f64,
}

#[derive(Default)]
pub(super) struct ProgressChecker {
    /// Since when there is no connected quorum, even with the Byzantine validators.
    outage_since: Option<ReferenceTime>,
    /// `None` while the honest validators have no connected quorum.
    wait: Option<CommitWait>,
    /// The members of the latest connected honest quorum.
    quorum: ValidatorMask,
    view: (Epoch, View),
    leader: ValidatorMask,
    /// The time of the last first commit, and its lag behind its close.
    last_commit: Option<(ReferenceTime, f64)>,
    backlog: Option<Backlog>,
    lags_ms: Samples,
}

impl ProgressChecker {
    pub(super) fn update_connectivity(&mut self, context: &mut Context, at: ReferenceTime) {
        let Context { plan, faults, damaged, report, .. } = context;
        let has_quorum = faults.find_connected_quorum(plan, plan.get_all()).is_some();
        let had_quorum = self.outage_since.is_none();
        self.outage_since = if has_quorum { None } else { self.outage_since.or(Some(at)) };
        if had_quorum && !has_quorum && self.last_commit.is_some() {
            report.cases.add_judged(Guarantee::QuorumRequired);
        }
        let honest_quorum = faults.find_connected_quorum(plan, plan.get_honest() - *damaged);
        self.quorum = honest_quorum.unwrap_or(self.quorum);
        if honest_quorum.is_none() {
            self.end_wait(context, at);
        } else if self.wait.is_none() {
            self.begin_wait(context, at, self.last_commit.is_some());
            if let Some(wait) = &mut self.wait {
                wait.has_backlog = had_quorum;
            }
        }
        self.extend_wait(context, at);
    }

    /// Notes a fault that takes a validator or a link out of a quorum that stays connected.
    pub(super) fn add_disruption(&mut self, at: ReferenceTime) {
        if let Some(wait) = &mut self.wait {
            wait.is_disturbed |= at <= wait.deadline;
        }
    }

    pub(super) fn add_view(
        &mut self,
        context: &mut Context,
        at: ReferenceTime,
        view: (Epoch, View),
        leader: ValidatorIndex,
    ) {
        if view <= self.view {
            return;
        }
        self.view = view;
        self.leader = leader.into();
        if let Some(wait) = &mut self.wait {
            wait.view_count += 1;
        }
        context.report.view_change_count += u64::from(context.measured.contains(&at));
        self.extend_wait(context, at);
    }

    /// Adds one view timeout, once per view, if the leader is Byzantine and reachable.
    fn extend_wait(&mut self, context: &Context, at: ReferenceTime) {
        let Context { plan, faults, .. } = context;
        let reachable = faults.find_connected_quorum(plan, plan.get_all()).unwrap_or_default();
        if let Some(wait) = &mut self.wait
            && !(self.leader & plan.byzantine & reachable).is_empty()
            && wait.extended_view.replace(self.view) != Some(self.view)
        {
            let last_close = self.last_commit.map_or(wait.since, |(at, lag_ms)| at.add_ms(-lag_ms));
            let timeout_ms = compute_view_timeout_ms(context, wait.view_count, last_close..at);
            wait.allowance_ms += timeout_ms;
            if at <= wait.deadline {
                wait.deadline = wait.deadline.add_ms(timeout_ms);
            }
        }
    }

    /// `at` is the time of the block's first honest commit.
    pub(super) fn add_block(
        &mut self,
        context: &mut Context,
        at: ReferenceTime,
        commit: &CommitObservation,
        close: &BlockClose,
    ) {
        // Messages in flight can still commit a block that closed before the outage.
        if let Some(since) = self.outage_since.filter(|&since| close.first_read_at > since) {
            let detail = format_args!(
                "block {} closed {:.0} ms after the quorum was lost, and committed without one",
                commit.height,
                close.first_read_at.get_ms_since(since)
            );
            context.report.add_violation(Guarantee::QuorumRequired, detail);
        }
        if self.wait.as_ref().is_some_and(|wait| {
            !wait.is_recovery || wait.has_backlog || close.read_at >= wait.since
        }) {
            if let Some(wait) = self.wait.as_ref().filter(|wait| wait.is_recovery) {
                update_maximum(&mut context.report.recovery_max_ms, at.get_ms_since(wait.since));
            }
            self.end_wait(context, at);
            self.begin_wait(context, at, false);
        }
        self.measure_lag(context, at, at.get_ms_since(close.read_at));
    }

    pub(super) fn finish(&mut self, context: &mut Context, end: ReferenceTime) {
        self.end_wait(context, end);
        if let Some((last_at, _)) = self.last_commit {
            self.measure_gap(context, last_at..end.max(last_at));
        }
        self.end_backlog(context, end);
        context.report.commit_lag_p50_ms = self.lags_ms.find_quantile(0.5);
    }

    fn begin_wait(&mut self, context: &Context, since: ReferenceTime, is_recovery: bool) {
        let has_extra_delay = context
            .faults
            .link_faults
            .iter()
            .any(|fault| !matches!(fault, LinkFault::Partition { .. }));
        self.wait = Some(CommitWait {
            since,
            is_recovery,
            has_backlog: false,
            is_disturbed: has_extra_delay || context.max_delay_ms > MAX_ASSUMED_DELAY_MS,
            view_count: 1,
            allowance_ms: 0.0,
            extended_view: None,
            deadline: since.add_ms(RECOVERY_LIMIT_MS),
        });
        self.extend_wait(context, since);
    }

    fn end_wait(&mut self, context: &mut Context, at: ReferenceTime) {
        let Some(wait) = self.wait.take() else { return };
        let (period, timeline) = (wait.since..at, &context.timeline);
        let judged = wait.since..at.min(wait.deadline);
        let (guarantee, are_assumptions_kept) = match wait.is_recovery {
            true => {
                (Guarantee::Recovery, (timeline.find_slow_disks(&judged) & self.quorum).is_empty())
            }
            false => (Guarantee::FairCapacity, timeline.is_settled(judged)),
        };
        let is_strict = are_assumptions_kept && !wait.is_disturbed;
        let allowance_ms = wait.allowance_ms;
        let limit_ms = if is_strict { RECOVERY_LIMIT_MS } else { LIVENESS_LIMIT_MS } + allowance_ms;
        let (waited_ms, since_s) =
            (at.get_ms_since(wait.since), context.convert_to_seconds(wait.since));
        if is_strict && wait.is_recovery {
            let net_ms = (waited_ms - allowance_ms).max(0.0);
            tracing::info!(since_s, waited_ms, net_ms, "a recovery has ended");
            update_maximum(&mut context.report.recovery_net_max_ms, net_ms);
        }
        let is_halt = waited_ms > LIVENESS_LIMIT_MS + allowance_ms;
        let guarantee = if is_halt { Guarantee::Recovery } else { guarantee };
        context.report.cases.add_case(guarantee, is_strict || is_halt);
        if waited_ms > limit_ms {
            let detail = format_args!(
                "from {since_s:.3} s, a connected quorum committed no new block for \
                 {waited_ms:.0} ms; the limit is {limit_ms:.0} ms"
            );
            context.report.add_timing_violation(guarantee, period, detail);
        }
    }

    fn measure_lag(&mut self, context: &mut Context, at: ReferenceTime, lag_ms: f64) {
        let Some((last_at, lag_before_ms)) = self.last_commit.replace((at, lag_ms)) else { return };
        let interval_ms = context.plan.scenario.block_interval_ms as f64;
        if self.measure_gap(context, last_at..at) {
            self.lags_ms.add_value(lag_ms);
            context.report.backlog_drain_max_ms.get_or_insert(0.0);
            if at.get_ms_since(last_at) > BACKLOG_GAP_INTERVALS * interval_ms {
                self.backlog.get_or_insert(Backlog { first_commit_at: at, lag_before_ms });
            }
        }
        if self.backlog.as_ref().is_some_and(|old| lag_ms <= old.lag_before_ms + interval_ms) {
            self.end_backlog(context, at);
        }
    }

    /// Returns whether `gap` overlaps the measured period.
    fn measure_gap(&self, context: &mut Context, gap: Range<ReferenceTime>) -> bool {
        let is_measured = gap.end >= context.measured.start && gap.start < context.measured.end;
        if is_measured {
            update_maximum(&mut context.report.max_commit_gap_ms, gap.end.get_ms_since(gap.start));
        }
        is_measured
    }

    fn end_backlog(&mut self, context: &mut Context, at: ReferenceTime) {
        if let Some(Backlog { first_commit_at, .. }) = self.backlog.take() {
            let drain_ms = at.get_ms_since(first_commit_at);
            update_maximum(&mut context.report.backlog_drain_max_ms, drain_ms);
        }
    }
}
