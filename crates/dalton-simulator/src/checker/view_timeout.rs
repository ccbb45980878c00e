//! The documented view timeout, from the scenario alone, so that a validator that waits longer
//! cannot excuse itself.

use std::ops::Range;

use super::Context;
use crate::history::ReferenceTime;

const BASE_TIMEOUT_MS: f64 = 400.0;
/// A small cluster may grow its timeout earlier, but gets no more time for that.
const MIN_BASE_VIEW_COUNT: u32 = 4;
const GROWTH_FACTOR: f64 = 1.5;
const MAX_GROWTH_STEP_COUNT: u32 = 6;
/// The wait for cutoff votes and one fetch, apart from its two round trips.
const CUTOFF_EXTENSION_MS: f64 = 400.0;

/// Returns the timeout of the `view_count`th view in a row. `uncommitted` lasts from the last
/// committed close to the start of that view.
pub(super) fn compute_view_timeout_ms(
    context: &Context,
    view_count: u32,
    uncommitted: Range<ReferenceTime>,
) -> f64 {
    let round_trip_ms = 2.0 * context.max_delay_ms;
    let step_count =
        view_count.saturating_sub(count_base_views(context)).min(MAX_GROWTH_STEP_COUNT);
    let timeout_ms =
        (BASE_TIMEOUT_MS + 3.0 * round_trip_ms) * GROWTH_FACTOR.powi(step_count as i32);
    let next_cutoff = context.cutoffs.range(uncommitted.start..).next();
    match next_cutoff.is_some_and(|&cutoff| cutoff <= uncommitted.end.add_ms(timeout_ms)) {
        true => timeout_ms + CUTOFF_EXTENSION_MS + 2.0 * round_trip_ms,
        false => timeout_ms,
    }
}

/// Returns the least number of views whose leaders hold more than `f` stake.
fn count_base_views(context: &Context) -> u32 {
    let plan = &context.plan;
    let mut indexes: Vec<_> = plan.get_all().iter_indexes().collect();
    indexes.sort_by_key(|&index| std::cmp::Reverse(plan.sum_stake(index.into())));
    let tolerated_count = (1..indexes.len())
        .take_while(|&count| !plan.exceeds_faulty_stake(indexes[..count].iter().copied().collect()))
        .count();
    MIN_BASE_VIEW_COUNT.max(tolerated_count as u32 + 1)
}
