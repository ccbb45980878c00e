//! `honest_time_range`, `time_accuracy`, `median_accuracy` and `bounded_influence`.
//!
//! A block is judged at its first honest commit, against the honest votes cast until then: a
//! later vote was not among the leader's choices.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use dalton_types::{
    BlockEntry, CUTOFF_GUARD_MS, CloseStatus, Height, TimeReading, Timestamp, TransactionResult,
    ValidatorIndex, ValidatorMask,
};

use super::Context;
use super::auctions::AuctionChecker;
use super::clocks::ClockChecker;
use crate::history::{CommitObservation, ReferenceTime};
use crate::plan::Plan;
use crate::report::{Guarantee, Samples, update_maximum};

/// A validator whose timestamp is further past the close is late.
const MAX_TIMER_LATENESS_MS: u64 = 5;
/// The lateness is promised at p99.
const BLOCKS_PER_LATE_BLOCK: u64 = 100;
const MAX_TIME_ERROR_MS: f64 = 50.0;

#[derive(Clone, Copy)]
struct ObservedVote {
    reading: TimeReading,
    read_at: ReferenceTime,
    /// Whether the scenario had paused the validator at the vote's close.
    was_paused: bool,
}

impl ObservedVote {
    fn is_among(&self, readings: &[TimeReading]) -> bool {
        readings.contains(&self.reading)
    }
}

/// When a block's contents were closed.
pub(super) struct BlockClose {
    pub(super) close_ms: Timestamp,
    /// When the median honest validator read its clock.
    pub(super) read_at: ReferenceTime,
    /// When the first honest validator did.
    pub(super) first_read_at: ReferenceTime,
}

/// A block whose time is too far past its close, although the scenario's faults left it timely.
struct LateBlock {
    height: Height,
    lateness_ms: u64,
    /// From the close to the block's time.
    period: Range<ReferenceTime>,
}

/// A block before a cutoff that misses the median of all honest readings, and meets that of its close.
struct MinorityBlock {
    height: Height,
    time_ms: Timestamp,
    period: Range<ReferenceTime>,
    detail: String,
}

/// A close that a block has passed.
struct SkippedClose {
    close_ms: Timestamp,
    /// From the first vote to the block's commit, if the cluster was timely and a quorum voted.
    timely_period: Option<Range<ReferenceTime>>,
}

/// A block that passes closes with honest votes.
struct SkippingBlock {
    height: Height,
    time_ms: Timestamp,
    /// In time order. The first one that the committed chain has scheduled is judged.
    closes: Vec<SkippedClose>,
}

pub(super) struct BlockTimeChecker {
    /// Per validator, the votes that no committed block has passed.
    votes: Vec<VecDeque<ObservedVote>>,
    /// Per validator, the end of its last pause.
    resumed_at: Vec<ReferenceTime>,
    previous_close_ms: Option<Timestamp>,
    influence_ms: Samples,
    close_spread_ms: Samples,
    time_span_ms: u64,
    late_blocks: Vec<LateBlock>,
    skipping_blocks: Vec<SkippingBlock>,
    /// The cutoffs whose blocks were judged by the readings of a minority of the honest stake.
    minority_cutoffs_ms: Vec<Timestamp>,
    /// Each is a violation unless it counts a bid, and the next cutoff has no block that could.
    minority_blocks: Vec<MinorityBlock>,
    heights_with_bids: BTreeSet<Height>,
    /// By cutoff.
    close_statuses: BTreeMap<Timestamp, CloseStatus>,
    /// Until then the validators are still connecting, each at its own time.
    first_commit_at: Option<ReferenceTime>,
}

impl BlockTimeChecker {
    pub(super) fn new(context: &Context) -> Self {
        Self {
            votes: vec![VecDeque::new(); context.plan.validators.len()],
            resumed_at: vec![ReferenceTime::default(); context.plan.validators.len()],
            previous_close_ms: None,
            influence_ms: Samples::default(),
            close_spread_ms: Samples::default(),
            time_span_ms: 0,
            late_blocks: Vec::new(),
            skipping_blocks: Vec::new(),
            minority_cutoffs_ms: Vec::new(),
            minority_blocks: Vec::new(),
            heights_with_bids: BTreeSet::new(),
            close_statuses: BTreeMap::new(),
            first_commit_at: None,
        }
    }

    pub(super) fn add_vote(
        &mut self,
        validator: ValidatorIndex,
        reading: TimeReading,
        read_at: ReferenceTime,
    ) {
        let due_at = read_at.add_ms(-(reading.timestamp_ms.get_ms_since(reading.close_ms) as f64));
        let was_paused = due_at < self.resumed_at[validator.to_usize()];
        self.votes[validator.to_usize()].push_back(ObservedVote { reading, read_at, was_paused });
    }

    pub(super) fn add_resumption(&mut self, at: ReferenceTime, validators: ValidatorMask) {
        validators.iter_indexes().for_each(|index| self.resumed_at[index.to_usize()] = at);
    }

    pub(super) fn add_entries(&mut self, height: Height, entries: &[BlockEntry]) {
        if entries.iter().any(|entry| entry.result == TransactionResult::BidInTime) {
            self.heights_with_bids.insert(height);
        }
    }

    /// Returns `None` if no honest validator signed a timestamp for the block.
    pub(super) fn check_block(
        &mut self,
        context: &mut Context,
        clocks: &ClockChecker,
        at: ReferenceTime,
        parent_time_ms: Timestamp,
        commit: &CommitObservation,
    ) -> Option<BlockClose> {
        let CommitObservation { height, time_ms, .. } = *commit;
        for votes in &mut self.votes {
            votes.retain(|vote| vote.reading.close_ms > parent_time_ms);
        }
        let mut votes = self.list_block_votes(&commit.readings, parent_time_ms);
        // A cutoff certificate can hold a second vote of a validator.
        let used = self.votes.iter().flatten().filter(|vote| vote.is_among(&commit.readings));
        let signed: Vec<_> = used.chain(&votes).copied().collect();
        let range = find_range(signed.iter().map(|vote| vote.reading.timestamp_ms));
        context.report.cases.add_judged(Guarantee::HonestTimeRange);
        if range.is_none_or(|(earliest, latest)| !(earliest..=latest).contains(&time_ms)) {
            let detail = format_args!(
                "block {height} has time {time_ms}, but its honest timestamps span {range:?}"
            );
            context.report.add_violation(Guarantee::HonestTimeRange, detail);
        }
        // A cutoff's block must precede the cutoff even if only `f + 1` stake has read its clock by
        // then. The later readings are for the next block, but `median_accuracy` counts them, except
        // as in `find_minority_median`.
        let is_for_cutoff = |vote: &ObservedVote| {
            let cutoff_ms = vote.reading.close_ms.add_ms(CUTOFF_GUARD_MS);
            Some(vote.reading.close_ms) == commit.cutoff_close_ms
                && vote.reading.timestamp_ms < cutoff_ms
        };
        let plan = &Arc::clone(&context.plan);
        let get_close = |vote: &ObservedVote| vote.reading.close_ms;
        // A block before a cutoff can hold a later vote instead of one for its own close.
        let is_for_block = |vote: &&ObservedVote| {
            let window_ms = vote.reading.close_ms..vote.reading.close_ms.add_ms(CUTOFF_GUARD_MS);
            window_ms.contains(&time_ms) && window_ms.contains(&vote.reading.timestamp_ms)
        };
        let median_read_at = find_median(plan, votes.iter(), |vote| {
            let replaced = self.votes[vote.reading.validator.to_usize()].iter().rfind(is_for_block);
            replaced.filter(|_| vote.reading.close_ms > time_ms).unwrap_or(vote).read_at
        })?;
        let cutoff_close_ms =
            commit.cutoff_close_ms.filter(|close_ms| time_ms < close_ms.add_ms(CUTOFF_GUARD_MS));
        let minority_read_at = cutoff_close_ms.and_then(|close_ms| {
            let read_at = self.find_minority_median(plan, commit, close_ms)?;
            self.minority_cutoffs_ms.push(close_ms.add_ms(CUTOFF_GUARD_MS));
            Some(read_at)
        });
        if minority_read_at.is_some() {
            let error_ms = ReferenceTime::from_timestamp(time_ms).get_ms_since(median_read_at);
            update_maximum(&mut context.report.minority_time_error_max_ms, error_ms.abs());
        }
        let median_read_at = minority_read_at.unwrap_or(median_read_at);
        if find_median(plan, votes.iter(), get_close)? > time_ms && votes.iter().any(is_for_cutoff)
        {
            votes.retain(is_for_cutoff);
        }
        let close_ms = find_median(plan, votes.iter(), get_close)?;
        let read_at = find_median(plan, votes.iter(), |vote| vote.read_at)?;
        self.record_skipped_closes(context, clocks, at, parent_time_ms, commit);
        let for_close = votes.iter().filter(|vote| vote.reading.close_ms == close_ms);
        let latest_punctual_ms = close_ms.add_ms(MAX_TIMER_LATENESS_MS);
        let punctual =
            for_close.clone().filter(|vote| vote.reading.timestamp_ms <= latest_punctual_ms);
        let is_punctual =
            context.plan.is_quorum(punctual.clone().map(|vote| vote.reading.validator).collect());
        let lateness_ms = time_ms.get_ms_since(close_ms);
        let period = read_at.add_ms(-(lateness_ms as f64))..read_at.add_ms(lateness_ms as f64);
        let late = context.timeline.find_late_voters(&period);
        let has_started = *self.first_commit_at.get_or_insert(at) < period.start;
        let is_timely = is_punctual
            || has_started
                && context.plan.is_quorum(context.plan.get_honest() - late)
                && clocks.are_sources_accurate_since(period.start);

        let report = &mut context.report;
        report.cases.add_case(Guarantee::BoundedInfluence, is_timely);
        if is_timely && !is_punctual && lateness_ms > MAX_TIMER_LATENESS_MS {
            self.late_blocks.push(LateBlock { height, lateness_ms, period });
        }
        if is_punctual && !(close_ms..=latest_punctual_ms).contains(&time_ms) {
            let detail = format_args!(
                "block {height} has time {time_ms}, but a quorum closed at {close_ms}"
            );
            report.add_violation(Guarantee::BoundedInfluence, detail);
        }
        let (first_read_at, last_read_at) = match is_punctual {
            true => find_median(plan, punctual, |vote| vote.read_at).map(|at| (at, at))?,
            false => find_range(signed.iter().map(|vote| vote.read_at))?,
        };
        let time = ReferenceTime::from_timestamp(time_ms);
        let error_ms = time.get_ms_since(time.clamp(first_read_at, last_read_at));
        let are_sources_accurate = clocks.are_sources_accurate_since(first_read_at);
        report.cases.add_case(Guarantee::TimeAccuracy, are_sources_accurate);
        if error_ms.abs() > MAX_TIME_ERROR_MS && are_sources_accurate {
            let detail = format_args!(
                "the time of block {height} is {error_ms:.1} ms from the honest clock readings"
            );
            report.add_violation(Guarantee::TimeAccuracy, detail);
        }
        // Correct clocks meet `time_accuracy` however late they are read. This check counts that.
        let median_error_ms = time.get_ms_since(median_read_at);
        let is_judged = are_sources_accurate && has_started;
        report.cases.add_case(Guarantee::MedianAccuracy, is_judged);
        if median_error_ms.abs() > MAX_TIME_ERROR_MS && is_judged {
            let kind = if cutoff_close_ms.is_some() { "cutoff block" } else { "block" };
            let detail = format!(
                "the time of {kind} {height} is {median_error_ms:.1} ms from the median honest clock \
                 reading"
            );
            let period = time.min(median_read_at)..time.max(median_read_at);
            self.log_readings(commit);
            let is_minority_median = (self.votes.iter().flatten().find(is_for_block))
                .and_then(|vote| self.find_minority_median(plan, commit, vote.reading.close_ms))
                .is_some_and(|read_at| time.get_ms_since(read_at).abs() <= MAX_TIME_ERROR_MS);
            if is_minority_median {
                self.minority_blocks.push(MinorityBlock { height, time_ms, period, detail });
            } else {
                report.add_timing_violation(
                    Guarantee::MedianAccuracy,
                    period,
                    format_args!("{detail}"),
                );
            }
        }

        let previous_close_ms = self.previous_close_ms.replace(close_ms).unwrap_or(close_ms);
        if context.measured.contains(&read_at) {
            let interval_ms = context.plan.scenario.block_interval_ms;
            report.block_count += 1;
            report.untimely_block_count += u64::from(!is_timely);
            report.missed_close_count += count_closes(previous_close_ms, close_ms, interval_ms);
            self.time_span_ms += time_ms.get_ms_since(parent_time_ms);
            update_maximum(&mut report.time_error_max_ms, median_error_ms.abs());
            let cutoff_ms = close_ms.add_ms(CUTOFF_GUARD_MS);
            if context.cutoffs.contains(&ReferenceTime::from_timestamp(cutoff_ms)) {
                update_maximum(
                    &mut report.cutoff_time_error_max_ms,
                    time.get_ms_since(read_at).abs(),
                );
                update_maximum(
                    &mut report.cutoff_influence_max_ms,
                    time_ms.0.abs_diff(close_ms.0) as f64,
                );
                let cutoff_votes =
                    for_close.clone().filter(|vote| vote.reading.timestamp_ms < cutoff_ms);
                if let Some((earliest, latest)) = find_range(cutoff_votes.map(|vote| vote.read_at))
                {
                    update_maximum(&mut report.cutoff_spread_max_ms, latest.get_ms_since(earliest));
                }
            }
            // In a timely cluster a paused validator is one of the tolerated faults, like a
            // Byzantine validator.
            let for_close = for_close.filter(|vote| !(is_timely && vote.was_paused));
            let (earliest, latest) =
                find_range(for_close.clone().map(|vote| vote.reading.timestamp_ms))?;
            self.influence_ms.add_value(latest.get_ms_since(earliest) as f64);
            let (earliest, latest) = find_range(for_close.map(|vote| vote.read_at))?;
            self.close_spread_ms.add_value(latest.get_ms_since(earliest));
        }
        let first_read_at = votes.iter().map(|vote| vote.read_at).min()?;
        Some(BlockClose { close_ms, read_at, first_read_at })
    }

    /// Logs the readings of `commit`, and the first honest ones, relative to its time.
    fn log_readings(&self, commit: &CommitObservation) {
        let format_reading = |reading: &TimeReading| {
            let [window_ms, close_ms, timestamp_ms] =
                [reading.previous_close_ms, reading.close_ms, reading.timestamp_ms]
                    .map(|time_ms| i128::from(time_ms.0) - i128::from(commit.time_ms.0));
            format!("{}: {window_ms}..{timestamp_ms} for {close_ms}", reading.validator)
        };
        let used = Vec::from_iter(commit.readings.iter().map(format_reading));
        let first_votes = self.list_block_votes(&[], Timestamp(0));
        let first = Vec::from_iter(first_votes.iter().map(|vote| format_reading(&vote.reading)));
        let CommitObservation { height, time_ms, .. } = commit;
        tracing::info!(%height, %time_ms, ?used, ?first, "a block misses the median reading");
    }

    /// Returns the median of the honest punctual votes for `close_ms`, if `commit` has such votes of at least
    /// `S - 2f` stake, but at most half of the honest stake has cast one.
    ///
    /// `timely_inclusion` requires such a block if no later one can count a bid, because `f` of the silent
    /// stake could be Byzantine. No rule can then date it near the median of all honest readings:
    /// `journal/bug-minority-dates-blocks.md`.
    fn find_minority_median(
        &self,
        plan: &Plan,
        commit: &CommitObservation,
        close_ms: Timestamp,
    ) -> Option<ReferenceTime> {
        let readings = commit.readings.iter().filter(|reading| reading.is_cutoff_vote(close_ms));
        let voted_stake = plan.sum_stake(readings.map(|reading| reading.validator).collect()).0;
        let votes = (self.votes.iter())
            .filter_map(|votes| votes.iter().rfind(|vote| vote.reading.is_cutoff_vote(close_ms)));
        let honest_stake =
            plan.sum_stake(votes.clone().map(|vote| vote.reading.validator).collect()).0;
        let total_stake = plan.sum_stake(plan.get_all()).0;
        if voted_stake < total_stake - 2 * ((total_stake - 1) / 3)
            || 2 * honest_stake > plan.sum_stake(plan.get_honest()).0
        {
            return None;
        }
        find_median(plan, votes, |vote| vote.read_at)
    }

    pub(super) fn check_closing(
        &mut self,
        context: &mut Context,
        cutoff_ms: Timestamp,
        status: CloseStatus,
    ) {
        self.close_statuses.insert(cutoff_ms, status);
        if status == CloseStatus::Complete && self.minority_cutoffs_ms.contains(&cutoff_ms) {
            let detail = format_args!(
                "the close of cutoff {cutoff_ms} is complete, but most honest stake did not vote at it"
            );
            context.report.add_violation(Guarantee::MedianAccuracy, detail);
        }
    }

    pub(super) fn finish(&mut self, context: &mut Context) {
        let report = &mut context.report;
        report.minority_block_count = self.minority_cutoffs_ms.len() as u64;
        for MinorityBlock { height, time_ms, period, detail } in self.minority_blocks.drain(..) {
            let next_close = self.close_statuses.range(time_ms.add_ms(1)..).next();
            let is_in_outage = next_close.is_some_and(|(cutoff_ms, &status)| {
                status == CloseStatus::Missed || self.minority_cutoffs_ms.contains(cutoff_ms)
            });
            if self.heights_with_bids.contains(&height) && is_in_outage {
                report.minority_block_count += 1;
                let error_ms = period.end.get_ms_since(period.start);
                update_maximum(&mut report.minority_time_error_max_ms, error_ms);
            } else {
                report.add_timing_violation(
                    Guarantee::MedianAccuracy,
                    period,
                    format_args!("{detail}"),
                );
            }
        }
        let judged_count = report.cases.get_count(Guarantee::BoundedInfluence).judged;
        let late_count = self.late_blocks.len() as u64;
        if late_count * BLOCKS_PER_LATE_BLOCK > judged_count
            && let Some(LateBlock { height, lateness_ms, period }) =
                self.late_blocks.drain(..).max_by_key(|block| block.lateness_ms)
        {
            let detail = format_args!(
                "{late_count} of {judged_count} timely blocks are dated over \
                 {MAX_TIMER_LATENESS_MS} ms after their close; block {height} by {lateness_ms} ms"
            );
            report.add_timing_violation(Guarantee::BoundedInfluence, period, detail);
        }
        report.leader_influence_p99_ms = self.influence_ms.find_quantile(0.99);
        report.close_spread_p99_ms = self.close_spread_ms.find_quantile(0.99);
        report.block_interval_mean_ms =
            (report.block_count > 0).then(|| self.time_span_ms as f64 / report.block_count as f64);
    }

    /// Validators may abandon a close only if the cluster is not timely before it is committed.
    ///
    /// They also cast cutoff votes, without time votes, for a creation that is not committed yet. If it
    /// never succeeds, that close does not exist.
    pub(super) fn check_skipped_closes(&self, context: &mut Context, auctions: &AuctionChecker) {
        let interval_ms = context.plan.scenario.block_interval_ms;
        let is_scheduled = |SkippedClose { close_ms, .. }: &&SkippedClose| {
            let cutoff = ReferenceTime::from_timestamp(close_ms.add_ms(CUTOFF_GUARD_MS));
            close_ms.0.is_multiple_of(interval_ms) || !auctions.is_cutoff_uncreated(cutoff)
        };
        for SkippingBlock { height, time_ms, closes } in &self.skipping_blocks {
            if let Some(SkippedClose { close_ms, timely_period: Some(period) }) =
                closes.iter().find(is_scheduled)
            {
                context.report.add_timing_violation(
                    Guarantee::BoundedInfluence,
                    period.clone(),
                    format_args!(
                        "block {height} has time {time_ms} and skips {close_ms}, at which a quorum closed"
                    ),
                );
            }
        }
    }

    /// Records the closes that `commit` passes, up to the first that is no cutoff's.
    fn record_skipped_closes(
        &mut self,
        context: &Context,
        clocks: &ClockChecker,
        at: ReferenceTime,
        parent_time_ms: Timestamp,
        &CommitObservation { height, time_ms, .. }: &CommitObservation,
    ) {
        let find_close = |after_ms| self.find_next_close(context, clocks, at, after_ms);
        let closes = std::iter::successors(find_close(parent_time_ms), |previous| {
            let cutoff = ReferenceTime::from_timestamp(previous.close_ms.add_ms(CUTOFF_GUARD_MS));
            context.cutoffs.contains(&cutoff).then(|| find_close(previous.close_ms))?
        });
        let closes: Vec<_> =
            closes.take_while(|it| time_ms >= it.close_ms.add_ms(CUTOFF_GUARD_MS)).collect();
        if !closes.is_empty() {
            self.skipping_blocks.push(SkippingBlock { height, time_ms, closes });
        }
    }

    /// Returns the median close of the honest validators' first votes after `after_ms`.
    fn find_next_close(
        &self,
        context: &Context,
        clocks: &ClockChecker,
        committed_at: ReferenceTime,
        after_ms: Timestamp,
    ) -> Option<SkippedClose> {
        let (plan, mut votes) = (&context.plan, self.list_block_votes(&[], after_ms));
        let close_ms = find_median(plan, votes.iter(), |vote| vote.reading.close_ms)?;
        votes.retain(|vote| {
            vote.reading.close_ms == close_ms
                && vote.reading.timestamp_ms < close_ms.add_ms(CUTOFF_GUARD_MS)
        });
        let voters: ValidatorMask = votes.iter().map(|vote| vote.reading.validator).collect();
        let period = votes.iter().map(|vote| vote.read_at).min().map(|start| start..committed_at);
        let timely_period = period.filter(|period| {
            clocks.are_sources_accurate_since(period.start)
                && self.first_commit_at.is_some_and(|at| at < period.start)
                && plan.is_quorum(voters - context.timeline.find_late_voters(period))
        });
        Some(SkippedClose { close_ms, timely_period })
    }

    /// Returns one vote per honest validator: its earliest among `used_readings`, or else its first
    /// for a close after `after_ms`.
    fn list_block_votes(
        &self,
        used_readings: &[TimeReading],
        after_ms: Timestamp,
    ) -> Vec<ObservedVote> {
        let select_vote = |votes: &VecDeque<ObservedVote>| {
            let used = votes.iter().find(|vote| vote.is_among(used_readings));
            let later = votes.iter().rev().filter(|vote| vote.reading.close_ms > after_ms);
            used.or_else(|| later.min_by_key(|vote| vote.reading.close_ms)).copied()
        };
        self.votes.iter().filter_map(select_vote).collect()
    }
}

/// Counts the regular closes strictly between two closes. A cutoff's close replaces any regular
/// one within the guard after it.
fn count_closes(after_ms: Timestamp, before_ms: Timestamp, interval_ms: u64) -> u64 {
    let guard_ms = if after_ms.0.is_multiple_of(interval_ms) { 0 } else { CUTOFF_GUARD_MS };
    let last_index = before_ms.subtract_ms(1).0 / interval_ms;
    last_index.saturating_sub(after_ms.add_ms(guard_ms).0 / interval_ms)
}

fn find_range<T: Ord>(values: impl Iterator<Item = T> + Clone) -> Option<(T, T)> {
    values.clone().min().zip(values.max())
}

/// Returns the first value at which the cumulative stake exceeds half of the stake of `votes`.
fn find_median<'a, T: Ord>(
    plan: &Plan,
    votes: impl Iterator<Item = &'a ObservedVote>,
    get_value: impl Fn(&ObservedVote) -> T,
) -> Option<T> {
    let get_stake = |vote: &ObservedVote| plan.sum_stake(vote.reading.validator.into()).0;
    let mut values: Vec<_> = votes.map(|vote| (get_value(vote), get_stake(vote))).collect();
    values.sort_unstable();
    let (total_stake, mut cumulative_stake) = (values.iter().map(|it| it.1).sum::<u64>(), 0);
    values.into_iter().find_map(|(value, stake)| {
        cumulative_stake += stake;
        (cumulative_stake > total_stake / 2).then_some(value)
    })
}
