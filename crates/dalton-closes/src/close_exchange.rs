//! Finding the closes at which a quorum has read its clock.
//!
//! A block's time must lie in the reading window of such a close. A quorum holds more than half of
//! the honest stake, so the median honest reading lies in the same window. Usually the block's own
//! votes show that. When they cannot, validators tell each other which votes they retain:
//!
//! - A close is *confirmed* if it is the first after the parent for a quorum. A block for it is
//!   prepared even if Byzantine validators withhold the votes that they claim.
//! - A close is *abandoned* if more than `f` stake lacks a vote for it or is unreachable, which
//!   never happens in a timely cluster. The validator's next vote then replaces its vote for it.
//!
//! Byzantine validators can split the honest ones between the two. But one part exceeds `f` stake,
//! and the other follows it: an abandoned vote counts as lacking, and more than `f` stake that
//! has confirmed a close, or prepared its block, counts as a confirmation.

use std::collections::BTreeMap;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::replica::log_invalid_message;
use dalton_types::{MAX_VALIDATOR_COUNT, MonotonicTime, Timestamp, ValidatorIndex, ValidatorMask};

use crate::block_rule::find_quorum_close;
use crate::time_voter::{MAX_RETAINED_VOTE_COUNT, TimeVoter};
use crate::timing::{CLOSE_EXCHANGE_PERIOD, MAX_QUEUE_DELAY, READING_WINDOW_MS, SILENCE_TIMEOUT};
use crate::{Environment, Message};

/// The closes of the time votes that the sender retains.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RetainedCloses {
    /// In ascending order.
    pub closes_ms: Vec<Timestamp>,
    /// The list is complete after `committed_time_ms` and up to `handled_time_ms`.
    pub committed_time_ms: Timestamp,
    pub handled_time_ms: Timestamp,
    /// The close that is the first after `committed_time_ms` in the lists of a quorum at the sender.
    pub confirmed_close_ms: Option<Timestamp>,
    /// The last cutoff close before which the sender has pinned its votes.
    pub pinned_until_ms: Timestamp,
    /// Whether the sender asks for the recipient's list.
    pub is_request: bool,
}

impl RetainedCloses {
    /// Returns `None` if the list does not cover `close_ms`.
    fn has_vote(&self, close_ms: Timestamp) -> Option<bool> {
        let is_listed = self.closes_ms.binary_search(&close_ms).is_ok();
        let is_covered = self.committed_time_ms < close_ms && close_ms <= self.handled_time_ms;
        (is_listed || is_covered).then_some(is_listed)
    }

    fn find_next_close(&self, after_ms: Timestamp) -> Option<Timestamp> {
        let index = self.closes_ms.partition_point(|&close_ms| close_ms <= after_ms);
        self.closes_ms.get(index).copied()
    }
}

/// A close, and a quorum for which it is the first after a block's parent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct QuorumClose {
    pub close_ms: Timestamp,
    pub voters: ValidatorMask,
}

#[derive(Debug)]
pub struct CloseExchange {
    /// By validator, the latest list on the current connection.
    lists: Vec<RetainedCloses>,
    /// The peers that have this validator's current list.
    informed_peers: ValidatorMask,
    /// Whether this validator has requested the lists since its last close.
    has_requested: bool,
    /// Since when a quorum is reachable and nothing commits.
    stalled_since: Option<MonotonicTime>,
    /// The first retained close at the last tick, and since when it has been the first.
    first_close: (Option<Timestamp>, MonotonicTime),
    exchange_end: MonotonicTime,
    broadcast_at: MonotonicTime,
}

impl Default for CloseExchange {
    fn default() -> Self {
        Self {
            lists: vec![RetainedCloses::default(); MAX_VALIDATOR_COUNT],
            informed_peers: ValidatorMask::EMPTY,
            has_requested: false,
            stalled_since: None,
            first_close: Default::default(),
            exchange_end: MonotonicTime::default(),
            broadcast_at: MonotonicTime::default(),
        }
    }
}

impl CloseExchange {
    /// Call this after a close is handled or abandoned. A missing vote is announced at once.
    pub fn handle_own_change(
        &mut self,
        env: &mut Environment,
        voter: &TimeVoter,
        lacks_vote: bool,
    ) {
        (self.informed_peers, self.has_requested) = (ValidatorMask::EMPTY, false);
        self.request_lists(env, voter);
        if lacks_vote && !self.has_requested {
            self.broadcast_list(env, voter);
        }
    }

    pub fn handle_tick(&mut self, env: &mut Environment, voter: &TimeVoter) {
        let first_close_ms = voter.iter_closes().next();
        if self.first_close.0 != first_close_ms {
            self.first_close = (first_close_ms, env.now.monotonic);
        }
        // While voting is paused, every close is missed.
        let interval = Duration::from_millis(env.identity.context.parameters.block_interval_ms);
        if !env.can_close() && env.now.monotonic >= self.broadcast_at + interval {
            self.broadcast_list(env, voter);
        }
        self.request_lists(env, voter);
    }

    /// Call this for a block whose votes are not a punctual quorum. Its successors probably need the
    /// lists too.
    pub fn start_exchange(&mut self, env: &mut Environment, voter: &TimeVoter) {
        self.exchange_end = env.now.monotonic + CLOSE_EXCHANGE_PERIOD;
        self.request_lists(env, voter);
    }

    /// Asks every peer for its list if that may be needed, at most once per close.
    fn request_lists(&mut self, env: &mut Environment, voter: &TimeVoter) {
        let now = env.now.monotonic;
        let is_stalled = env.can_close() && env.recovery.are_commits_paused(now);
        self.stalled_since = is_stalled.then(|| self.stalled_since.unwrap_or(now));
        if (is_stalled || now < self.exchange_end)
            && !std::mem::replace(&mut self.has_requested, true)
        {
            self.broadcast_list(env, voter);
        }
    }

    fn broadcast_list(&mut self, env: &mut Environment, voter: &TimeVoter) {
        self.informed_peers = ValidatorMask::from_count(MAX_VALIDATOR_COUNT);
        self.broadcast_at = env.now.monotonic;
        env.outbox.broadcast_message(self.create_message(env, voter, self.has_requested));
    }

    /// The peer may have lost its votes in a restart.
    pub fn handle_peer_connected(
        &mut self,
        env: &mut Environment,
        voter: &TimeVoter,
        peer: ValidatorIndex,
    ) {
        self.lists[peer.to_usize()] = RetainedCloses::default();
        env.outbox.send_message(peer, self.create_message(env, voter, false));
    }

    /// Returns whether `list` lacks a close that this validator retains.
    pub fn handle_list(
        &mut self,
        env: &mut Environment,
        voter: &TimeVoter,
        sender: ValidatorIndex,
        list: RetainedCloses,
    ) -> bool {
        if list.closes_ms.len() > MAX_RETAINED_VOTE_COUNT || !list.closes_ms.is_sorted() {
            log_invalid_message(sender, "closes_ms is unsorted or too long");
            return false;
        }
        if list.is_request && !self.informed_peers.contains(sender) {
            self.informed_peers |= sender.into();
            env.outbox.send_message(sender, self.create_message(env, voter, false));
        }
        let lacks_vote = voter.iter_closes().any(|close_ms| list.has_vote(close_ms) == Some(false));
        self.lists[sender.to_usize()] = list;
        lacks_vote
    }

    /// Returns the time before which more than `f` stake has pinned its votes.
    pub fn find_pinned_until(&self, env: &Environment, voter: &TimeVoter) -> Timestamp {
        let validators = &env.identity.context.validators;
        let times_ms = validators.iter_indexes().map(|index| match index == env.identity.index {
            true => (index, voter.get_pinned_until()),
            false => (index, self.lists[index.to_usize()].pinned_until_ms),
        });
        validators
            .find_weighted_quantile(times_ms, validators.get_quorum_stake())
            .unwrap_or_default()
    }

    pub fn find_confirmed_close(
        &self,
        env: &Environment,
        voter: &TimeVoter,
        parent_time_ms: Timestamp,
    ) -> Option<QuorumClose> {
        self.find_listed_close(env, voter, parent_time_ms).or_else(|| {
            let mut confirmations = BTreeMap::<Timestamp, ValidatorMask>::new();
            env.peers.iter_reachable().find_map(|index| {
                let list = &self.lists[index.to_usize()];
                let close_ms =
                    list.confirmed_close_ms.filter(|_| list.committed_time_ms == parent_time_ms)?;
                let voters = confirmations.entry(close_ms).or_default();
                *voters |= index.into();
                env.peers
                    .has_witness_stake(voters.iter_indexes())
                    .then_some(QuorumClose { close_ms, voters: *voters })
            })
        })
    }

    fn find_listed_close(
        &self,
        env: &Environment,
        voter: &TimeVoter,
        parent_time_ms: Timestamp,
    ) -> Option<QuorumClose> {
        let find_first_close = |index: ValidatorIndex| match index == env.identity.index {
            true => voter.iter_closes().find(|&close_ms| close_ms > parent_time_ms),
            false => self.lists[index.to_usize()].find_next_close(parent_time_ms),
        };
        let closes =
            env.peers.iter_reachable().filter_map(|index| Some((find_first_close(index)?, index)));
        find_quorum_close(&env.identity.context.validators, closes)
    }

    /// Returns the retained closes that cannot have a quorum, in ascending order.
    pub fn list_failed_closes(&self, env: &Environment, voter: &TimeVoter) -> Vec<Timestamp> {
        let validators = &env.identity.context.validators;
        let quorum_stake = validators.get_quorum_stake();
        let Some(round_trip) = env.peers.find_round_trip(validators.iter_indexes(), quorum_stake)
        else {
            return Vec::new();
        };
        let timeout =
            SILENCE_TIMEOUT + round_trip + MAX_QUEUE_DELAY * env.overload.is_overloaded().into();
        let has_timed_out = |origin: MonotonicTime| {
            self.stalled_since.is_some_and(|since| env.now.monotonic >= since.max(origin) + timeout)
        };
        // A peer that keeps listing an earlier close prevents the confirmation of every later one.
        let (first_close_ms, first_since) = self.first_close;
        let is_blocked = first_close_ms == voter.iter_closes().next()
            && has_timed_out(first_since)
            && self.find_listed_close(env, voter, voter.get_committed_time()).is_none();
        let is_blocking = |index: &ValidatorIndex| {
            is_blocked
                && self.lists[index.to_usize()].find_next_close(voter.get_committed_time())
                    < first_close_ms
        };
        let blocking_peers: ValidatorMask =
            env.peers.iter_reachable().filter(is_blocking).collect();
        let are_statuses_outdated = env.recovery.are_statuses_outdated(env.now.monotonic);
        let may_be_voting = |index| are_statuses_outdated || env.is_known_ready(index);
        let has_failed = |&close_ms: &Timestamp| {
            let is_overdue = has_timed_out(env.now.get_monotonic_time_at(close_ms));
            let voters = env.peers.iter_reachable().filter(|&index| {
                index == env.identity.index
                    || (self.lists[index.to_usize()]
                        .has_vote(close_ms)
                        .unwrap_or(!is_overdue && may_be_voting(index))
                        && !(is_overdue && blocking_peers.contains(index)))
            });
            validators.sum_stake(voters) < quorum_stake
        };
        voter.iter_closes().filter(has_failed).collect()
    }

    fn create_message(&self, env: &Environment, voter: &TimeVoter, is_request: bool) -> Message {
        // While voting is paused, closes pass without being handled.
        let missed_time_ms =
            (!env.can_close()).then(|| env.now.to_timestamp().subtract_ms(READING_WINDOW_MS));
        Message::RetainedCloses(RetainedCloses {
            closes_ms: voter.iter_closes().collect(),
            committed_time_ms: voter.get_committed_time(),
            handled_time_ms: voter.get_handled_close().max(missed_time_ms.unwrap_or_default()),
            confirmed_close_ms: self
                .find_listed_close(env, voter, voter.get_committed_time())
                .map(|close| close.close_ms),
            pinned_until_ms: voter.get_pinned_until(),
            is_request,
        })
    }
}

#[cfg(test)]
mod tests;
