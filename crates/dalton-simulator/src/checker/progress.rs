//! `quorum_required`, `recovery`, the commits of `fair_capacity`, and the figures on commit gaps.

use std::collections::BTreeMap;
use std::ops::Range;

use dalton_types::{Epoch, ValidatorIndex, ValidatorMask, View};

use super::Context;
use super::block_time::BlockClose;
use super::view_timeout::compute_view_timeout_ms;
use crate::history::{CommitObservation, ReferenceTime};
use crate::plan::Plan;
use crate::report::{Guarantee, Samples, update_maximum};

const RECOVERY_LIMIT_MS: f64 = 2000.0;
/// The 2 s limit assumes one-way delays up to those of the reference topology, with some jitter.
const MAX_ASSUMED_DELAY_MS: f64 = 175.0;
/// However often faults restart the limit, it ends this long after the wait began, plus allowances.
const MAX_RESTARTED_LIMIT_MS: f64 = 20_000.0;
/// The one-way trips in a row of a view change (request, `NewView`, view start) and a block (time
/// vote, proposal, prepare vote, commit vote).
const COMMIT_TRIP_COUNT: f64 = 7.0;
/// Those of a session's handshake and a clock probe, which precede them after an outage.
const RECONNECTION_TRIP_COUNT: f64 = 5.0;
/// The log syncs in a row: one in progress, the `NewView`, the prepare vote and the commit vote.
const COMMIT_SYNC_COUNT: f64 = 4.0;
/// A commit gap of more than this many block intervals leaves a backlog.
const BACKLOG_GAP_INTERVALS: f64 = 3.0;
/// A shorter gap is the difference between two quorums' delays, however short the interval is.
const MIN_BACKLOG_GAP_MS: f64 = 2.0 * MAX_ASSUMED_DELAY_MS;

/// The wait of a connected honest quorum for a commit.
struct CommitWait {
    since: ReferenceTime,
    /// Whether the wait began with a reconnection, and ends only with a block closed after it.
    is_recovery: bool,
    /// Whether time votes went on before the wait, because only the Byzantine validators' votes
    /// were missing. Their blocks commit first, so any commit shows that commits have resumed.
    has_backlog: bool,
    /// When the limit began: at `since`, or when a fault last took the leader or a needed member
    /// from the quorum.
    limit_start: ReferenceTime,
    /// The honest validators that are connected, and since when.
    members: BTreeMap<ValidatorIndex, ReferenceTime>,
    /// When `members` was last updated. They are a quorum with the stakes of that time.
    members_updated_at: ReferenceTime,
    /// The views of the wait, with the one in which it began.
    view_count: u32,
    /// The timeouts of the views with a reachable Byzantine leader. `fair_capacity` assumes an
    /// honest leader; `recovery` does not, and has no such allowance.
    leader_allowance_ms: f64,
    /// The last view that counts in `leader_allowance_ms`.
    extended_view: Option<(Epoch, View)>,
    /// The reachable Byzantine leaders since the last honest one. It is kept once it has two.
    successive_liars: ValidatorMask,
}

impl CommitWait {
    /// Returns the end of the limit. A fault that begins after it does not extend it.
    fn compute_deadline(&self, context: &Context) -> ReferenceTime {
        let later_starts = self.members.values().filter(|&&since| since > self.limit_start);
        let deadlines = later_starts.map(|&start| self.compute_deadline_from(context, start));
        deadlines.fold(self.compute_deadline_from(context, self.limit_start), Ord::min)
    }

    /// Returns the deadline of the members that have been connected since `limit_start`.
    fn compute_deadline_from(
        &self,
        context: &Context,
        limit_start: ReferenceTime,
    ) -> ReferenceTime {
        let start = limit_start.max(context.timeline.links_start);
        let end = start.add_ms(RECOVERY_LIMIT_MS).min(self.since.add_ms(MAX_RESTARTED_LIMIT_MS));
        let base = end.add_ms(self.leader_allowance_ms);
        let mut deadline = base;
        loop {
            let extended =
                base.add_ms(self.compute_injected_wait_ms(context, limit_start..deadline));
            if extended <= deadline {
                return deadline;
            }
            deadline = extended;
        }
    }

    /// Returns what the delays and sync times injected in `period` cost the fastest quorum of its start.
    /// Blocks must commit in each epoch of the wait, so the stakes with the slowest such quorum count.
    fn compute_injected_wait_ms(&self, context: &Context, period: Range<ReferenceTime>) -> f64 {
        let Context { timeline, max_delay_ms, .. } = context;
        let members = self.members.iter().filter(|&(_, &since)| since <= period.start);
        let members = members.map(|(&member, _)| member).collect();
        let trip_count =
            COMMIT_TRIP_COUNT + if self.is_recovery { RECONNECTION_TRIP_COUNT } else { 0.0 };
        let compute_wait_ms = |validator| {
            let delay_ms = max_delay_ms + timeline.find_extra_delay_ms(validator, &period);
            trip_count * (delay_ms - MAX_ASSUMED_DELAY_MS).max(0.0)
                + COMMIT_SYNC_COUNT * timeline.find_sync_latency_ms(validator, &period)
        };
        (timeline.iter_plans(period.start..=self.members_updated_at))
            .filter_map(|plan| find_quorum_maximum(plan, members, compute_wait_ms))
            .fold(0.0, f64::max)
    }
}

/// Returns the least value that the values of a quorum of `members` do not exceed.
fn find_quorum_maximum<T: PartialOrd + Copy>(
    plan: &Plan,
    members: ValidatorMask,
    get_value: impl Fn(ValidatorIndex) -> T,
) -> Option<T> {
    let mut values: Vec<_> = members.iter_indexes().map(|it| (get_value(it), it)).collect();
    values.sort_by(|left, right| left.partial_cmp(right).expect("no value is NaN"));
    let mut quorum = ValidatorMask::EMPTY;
    values.into_iter().find_map(|(value, validator)| {
        quorum |= validator.into();
        plan.is_quorum(quorum).then_some(value)
    })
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
    /// Since when each member of the connected honest quorum has been in it.
    connected_since: BTreeMap<ValidatorIndex, ReferenceTime>,
    /// The connected quorum with its Byzantine members, or none.
    reachable: ValidatorMask,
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
        let reachable = faults.find_connected_quorum(plan, plan.get_all()).unwrap_or_default();
        let has_quorum = !reachable.is_empty();
        let had_quorum = self.outage_since.is_none();
        self.outage_since = if has_quorum { None } else { self.outage_since.or(Some(at)) };
        if had_quorum && !has_quorum && self.last_commit.is_some() {
            report.cases.add_judged(Guarantee::QuorumRequired);
        }
        let honest_quorum = faults.find_connected_quorum(plan, plan.get_honest() - *damaged);
        let Some(members) = honest_quorum else {
            self.connected_since.clear();
            return self.end_wait(context, at);
        };
        self.connected_since = (members.iter_indexes())
            .map(|member| (member, self.connected_since.get(&member).copied().unwrap_or(at)))
            .collect();
        match &mut self.wait {
            None => self.begin_wait(context, at, self.last_commit.is_some(), had_quorum),
            Some(wait) if at <= wait.compute_deadline(context) => {
                let plan = &context.plan;
                let quorum_since =
                    find_quorum_maximum(plan, members, |member| self.connected_since[&member]);
                wait.limit_start = wait.limit_start.max(quorum_since.unwrap_or(at));
                (wait.members, wait.members_updated_at) = (self.connected_since.clone(), at);
                if !(self.leader & (self.reachable - reachable)).is_empty() {
                    wait.limit_start = at;
                }
            }
            Some(_) => {}
        }
        self.reachable = reachable;
        self.extend_wait(context, at);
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

    /// Records a reachable Byzantine leader. Outside a recovery, it adds one view timeout per view.
    fn extend_wait(&mut self, context: &Context, at: ReferenceTime) {
        if let Some(wait) = &mut self.wait
            && wait.is_recovery
            && wait.successive_liars.get_count() < 2
            && at <= wait.compute_deadline(context)
        {
            wait.successive_liars = match (self.leader & context.plan.byzantine).is_empty() {
                true => ValidatorMask::EMPTY,
                false => wait.successive_liars | (self.leader & self.reachable),
            };
        }
        if let Some(wait) = &mut self.wait
            && !wait.is_recovery
            && !(self.leader & context.plan.byzantine & self.reachable).is_empty()
            && at <= wait.compute_deadline(context)
            && wait.extended_view.replace(self.view) != Some(self.view)
        {
            let last_close = self.last_commit.map_or(wait.since, |(at, lag_ms)| at.add_ms(-lag_ms));
            wait.leader_allowance_ms +=
                compute_view_timeout_ms(context, wait.view_count, last_close..at);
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
            self.begin_wait(context, at, false, false);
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

    fn begin_wait(
        &mut self,
        context: &Context,
        since: ReferenceTime,
        is_recovery: bool,
        has_backlog: bool,
    ) {
        self.wait = Some(CommitWait {
            since,
            is_recovery,
            has_backlog,
            limit_start: since,
            members: self.connected_since.clone(),
            members_updated_at: since,
            view_count: 1,
            leader_allowance_ms: 0.0,
            extended_view: None,
            successive_liars: ValidatorMask::EMPTY,
        });
        self.extend_wait(context, since);
    }

    fn end_wait(&mut self, context: &mut Context, at: ReferenceTime) {
        let Some(wait) = self.wait.take() else { return };
        let guarantee =
            if wait.is_recovery { Guarantee::Recovery } else { Guarantee::FairCapacity };
        let limit_ms = wait.compute_deadline(context).get_ms_since(wait.since);
        let (waited_ms, since_s) =
            (at.get_ms_since(wait.since), context.convert_to_seconds(wait.since));
        if wait.is_recovery {
            let net_ms = (waited_ms - (limit_ms - RECOVERY_LIMIT_MS)).max(0.0);
            tracing::info!(since_s, waited_ms, net_ms, "a recovery has ended");
            update_maximum(&mut context.report.recovery_net_max_ms, net_ms);
        }
        update_maximum(&mut context.report.commit_wait_max_ms, waited_ms);
        context.report.cases.add_judged(guarantee);
        if waited_ms > limit_ms {
            let has_successive_liars = wait.successive_liars.get_count() > 1;
            let note = if has_successive_liars { Guarantee::SUCCESSIVE_LEADERS_NOTE } else { "" };
            let detail = format_args!(
                "from {since_s:.3} s, a connected quorum committed no new block for \
                 {waited_ms:.0} ms; the limit is {limit_ms:.0} ms{note}"
            );
            context.report.add_timing_violation(guarantee, wait.since..at, detail);
        }
    }

    fn measure_lag(&mut self, context: &mut Context, at: ReferenceTime, lag_ms: f64) {
        let Some((last_at, lag_before_ms)) = self.last_commit.replace((at, lag_ms)) else { return };
        let interval_ms = context.plan.scenario.block_interval_ms as f64;
        if self.measure_gap(context, last_at..at) {
            self.lags_ms.add_value(lag_ms);
            context.report.backlog_drain_max_ms.get_or_insert(0.0);
            if at.get_ms_since(last_at)
                > MIN_BACKLOG_GAP_MS.max(BACKLOG_GAP_INTERVALS * interval_ms)
            {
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
