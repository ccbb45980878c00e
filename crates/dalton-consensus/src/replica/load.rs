//! Measuring the backlog of admitted work, from which the admission limit follows.
//!
//! The commit lag is an input only on saturated links: a leader controls it, and could throttle the
//! cluster by imitating a slow one. Each validator measures its own queues, and reports the result to all.

use std::time::Duration;

use dalton_types::{Application, MonotonicTime, ValidatorIndex, ValidatorMask};

use super::Replica;

/// With fewer validators, proposals for all of them take under 2 Mbit/s at the default interval.
const MIN_RELAYING_VALIDATOR_COUNT: usize = 24;
/// Per validator, what a view's start and its first proposal add to the timeout on slow links.
const SLOW_LINK_ALLOWANCE: Duration = Duration::from_millis(10);

#[derive(Debug, Default)]
pub(super) struct Backlog {
    /// When no pending block was executable. Until then blocks waited for their inputs.
    pub execution_idle_at: MonotonicTime,
    /// How long the last executed block waited for the execution of others.
    pub execution_delay: Duration,
}

impl<A: Application> Replica<A> {
    /// Returns the bytes of ordinary transactions that may be admitted now, or `None` if there is
    /// no backlog.
    pub fn get_admission_allowance_bytes(&self) -> Option<u64> {
        self.batches.get_admission_allowance_bytes()
    }

    /// Returns whether there are enough validators for proposals to fill a leader's slow links.
    pub fn has_many_validators(&self) -> bool {
        self.env.identity.context.validators.get_count() >= MIN_RELAYING_VALIDATOR_COUNT
    }

    /// Returns whether proposals and time votes could fill the links of a leader.
    pub fn has_slow_links(&self) -> bool {
        self.proposer.has_slow_links
    }

    /// `slow_peers` are those whose paths have a low measured rate.
    pub fn update_slow_links(&mut self, slow_peers: ValidatorMask) {
        let slow_peers = self.has_many_validators().then_some(slow_peers);
        let has_slow_links = self.batches.update_slow_links(&self.env, slow_peers);
        match (std::mem::replace(&mut self.proposer.has_slow_links, has_slow_links), has_slow_links)
        {
            (false, true) => tracing::info!("the peer links are slow, so own proposals use relays"),
            (true, false) => tracing::info!("the peer links are no longer slow"),
            _ => {}
        }
    }

    /// Returns some of `relays`, each with the `recipients` that accept it.
    pub fn assign_relays(
        &self,
        recipients: ValidatorMask,
        relays: ValidatorMask,
    ) -> Vec<(ValidatorIndex, ValidatorMask)> {
        self.batches.dissemination.assign_relays(self.env.identity.index, recipients, relays)
    }

    pub(super) fn update_admission_limit(&mut self) {
        let now = self.env.now.monotonic;
        let get_age = |since: Option<_>| now.get_duration_since(since.unwrap_or(now));
        if self.chain.tree.pending.is_empty() {
            self.backlog.execution_delay = Duration::ZERO;
        }
        // Without a backlog, an entry waits for the sync in progress and then for its own.
        let sync_delay = get_age(self.env.outbox.get_oldest_withheld_time()) / 2;
        let check_delay = get_age(self.batches.pool.find_oldest_verification_start());
        let input_delay = self.env.get_input_delay();
        self.env.queue_delay =
            check_delay.max(sync_delay).max(input_delay).max(self.backlog.execution_delay);
        self.env.sync_delay = self.env.outbox.get_sync_delay(now);

        let majority_delay = self.env.peers.find_majority_queue_delay(self.env.queue_delay);
        let queue_delay = self.env.queue_delay.max(majority_delay);
        let was_limited = self.get_admission_allowance_bytes().is_some();
        self.batches.update_commit_lag(&self.env, &self.chain);
        self.batches.update_flow_control(&mut self.env, queue_delay);
        let is_limited = self.get_admission_allowance_bytes().is_some();
        match (was_limited, is_limited) {
            (false, true) => tracing::info!(
                check_ms = check_delay.as_millis(),
                execution_ms = self.backlog.execution_delay.as_millis(),
                input_ms = input_delay.as_millis(),
                sync_ms = sync_delay.as_millis(),
                majority_ms = majority_delay.as_millis(),
                "limiting admission because of a backlog"
            ),
            (true, false) => tracing::info!("admission is no longer limited"),
            _ => {}
        }
        // A block waits in the leader's queues for its parent, and then in the voters'.
        let work_delay = if is_limited { 2 * queue_delay } else { Duration::ZERO };
        let validator_count = self.env.identity.context.validators.get_count() as u32;
        let link_delay = SLOW_LINK_ALLOWANCE * validator_count * self.has_slow_links().into();
        self.views.set_queue_delay(&self.env, work_delay + link_delay);
    }
}
