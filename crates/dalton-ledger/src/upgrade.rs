//! The validators' staged releases, and the choice of the switch block.
//!
//! The switch block is the last of its configuration, and the next configuration differs only in
//! `parameters.release`. So the configuration proof is the proof of the switch.

use std::sync::Arc;

use dalton_types::{
    ChainContext, Release, ScheduledRelease, SealingState, StagedRelease, Timestamp,
    TransactionResult, UpgradeState, ValidatorIndex, ValidatorSet,
};

use crate::auctions::Auctions;
use crate::market::Market;
use crate::sealing::ROUND_RESTART_AGE_MS;

/// The time from the last block that postpones the switch to the switch block. In it a closed
/// auction is opened, and then a snapshot is written.
pub const SWITCH_DELAY_MS: u64 = 5000;
/// The least time from the switch block to the next cutoff.
pub const SWITCH_CUTOFF_DISTANCE_MS: u64 = 10_000;
/// For this long, a report shows that its sender runs.
pub const STAGED_REPORT_LIFETIME_MS: u64 = 4000;

/// Returns the first cutoff after `after_ms` at which an auction can close. Those that a halt holds
/// recur for as long as it lasts, and could leave no gap for a switch.
pub(crate) fn find_closing_cutoff(
    announced: &Auctions,
    market: &Market,
    after_ms: Timestamp,
) -> Option<Timestamp> {
    announced
        .find_next_cutoff(after_ms)
        .into_iter()
        .chain(market.find_unheld_cutoff(after_ms))
        .min()
}

pub(crate) struct UpgradeExecution {
    state: Arc<UpgradeState>,
    time_ms: Timestamp,
}

impl UpgradeExecution {
    pub fn new(state: &Arc<UpgradeState>, time_ms: Timestamp) -> Self {
        Self { state: Arc::clone(state), time_ms }
    }

    pub fn execute_report(
        &mut self,
        context: &ChainContext,
        sender: ValidatorIndex,
        release: Option<Release>,
    ) -> TransactionResult {
        let public_key = context.validators.get_public_key(sender).expect("sender is a validator");
        let staged = &mut Arc::make_mut(&mut self.state).staged;
        staged.retain(|report| report.public_key != public_key);
        if let Some(release) = release.filter(|_| release > context.parameters.release) {
            staged.push(StagedRelease { public_key, release, reported_ms: self.time_ms });
        }
        TransactionResult::Applied
    }

    pub fn has_upgrade_stake(&self, validators: &ValidatorSet, release: Release) -> bool {
        self.state.sum_staged_stake(validators, release, Timestamp(0))
            >= validators.get_upgrade_stake()
    }

    /// Replaces any earlier schedule.
    pub fn schedule_switch(&mut self, release: Release) {
        let earliest_ms = self.time_ms.add_ms(SWITCH_DELAY_MS);
        Arc::make_mut(&mut self.state).scheduled = Some(ScheduledRelease { release, earliest_ms });
    }

    /// `next_context` is that of the next epoch if the block ends this one. The switch block sets it.
    /// `find_cutoff` returns the first cutoff that the block passes or precedes.
    pub fn end_block(
        mut self,
        context: &ChainContext,
        next_context: &mut Option<Arc<ChainContext>>,
        sealing: &SealingState,
        find_cutoff: impl FnOnce() -> Option<Timestamp>,
    ) -> Arc<UpgradeState> {
        let validators = &next_context.as_deref().unwrap_or(context).validators;
        if next_context.is_some() && !self.state.staged.is_empty() {
            let staged = &mut Arc::make_mut(&mut self.state).staged;
            staged.retain(|report| validators.find_index(&report.public_key).is_some());
        }
        let Some(ScheduledRelease { release, earliest_ms }) = self.state.scheduled else {
            return self.state;
        };
        let time_ms = self.time_ms;
        let since_ms = time_ms.subtract_ms(STAGED_REPORT_LIFETIME_MS);
        let is_postponed = next_context.is_some()
            || find_cutoff().is_some_and(|it| it.get_ms_since(time_ms) < SWITCH_CUTOFF_DISTANCE_MS)
            || self.state.sum_staged_stake(validators, release, since_ms)
                < validators.get_quorum_stake()
            // The switch would restart the round. One that is stuck must not prevent an upgrade.
            || (sealing.iter_pending_rounds())
                .any(|round| time_ms.get_ms_since(round.start_ms) < ROUND_RESTART_AGE_MS);
        if !self.has_upgrade_stake(validators, release) {
            Arc::make_mut(&mut self.state).scheduled = None;
        } else if is_postponed {
            self.schedule_switch(release);
        } else if time_ms >= earliest_ms {
            let mut configuration = context.get_configuration();
            configuration.number += 1;
            configuration.parameters.release = Some(release);
            let next = context.create_successor(context.epoch.get_next(), configuration);
            *next_context = Some(Arc::new(next.expect("any value of release is valid")));
            let state = Arc::make_mut(&mut self.state);
            state.staged.retain(|report| report.release > release);
            state.scheduled = None;
        }
        self.state
    }
}
