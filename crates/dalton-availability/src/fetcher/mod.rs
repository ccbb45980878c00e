//! Whom to ask for a missing batch or block, how much at once, and when to ask again.
//!
//! A caller states what it lacks in a [`Round`], the most needed item first, and sends the requests
//! that the round assigns. It repeats that at least at each tick, which drives the retries.

mod round;
mod source;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use dalton_types::{BatchId, Digest, Height, MonotonicTime, ValidatorIndex, ValidatorMask};

pub use self::round::Round;
use self::source::{Request, Source, Timeouts};
use crate::Environment;
use crate::timing::OVERLOAD_FETCH_DELAY;

/// Catch-up must not fill a peer's send queue, where requests would time out and multiply.
pub const MAX_IN_FLIGHT_BYTES: u64 = 8 << 20;
const MAX_INITIAL_WINDOW_BYTES: u64 = 256 << 10;
/// A catch-up's first requests precede any measurement, and wait behind resent batches.
const BACKGROUND_DELAY: Duration = Duration::from_secs(1);
/// Bounds the cost of a silent source after a stall has inflated every measurement.
const MAX_SLOW_LINK_ALLOWANCE: Duration = Duration::from_secs(20);
/// The count of a source's failures halves at this interval.
const FAILURE_DECAY_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FetchItem {
    Batch(BatchId),
    /// A block's time votes and header, with a commit proof.
    CommittedBlock(Height),
    /// The block with this header hash, and its ancestors.
    CertifiedBlock(Digest),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FetchPriority {
    /// The next commit of this validator or of its peers waits for the item.
    Commit,
    /// The item uses only what the windows have left.
    CatchUp,
}

#[derive(Clone, Copy, Debug)]
pub struct Demand {
    pub item: FetchItem,
    pub size_bytes: u64,
    pub priority: FetchPriority,
    /// Of the block that needs the item.
    pub height: Height,
    /// Whether that block is near the tip, so that no backlog precedes the answer.
    pub is_live: bool,
    /// Whether most claimed holders may serve nothing. A faster one then takes over before a timeout.
    pub is_withheld: bool,
}

/// What is known about a source for one item, in order of preference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claim {
    /// A holder that is asked first while its window has room.
    PreferredHolder,
    Holder,
    /// A holder that should have sent the item by itself, or that may have lost it.
    SuspectedHolder,
    /// It is asked only after a failure, or if there is no holder. Holders can lose items in a crash.
    Unknown,
}

#[derive(Clone, Copy, Debug)]
struct Fetch {
    /// The sources whose requests have not timed out.
    asked: ValidatorMask,
    /// Those of them that must time out before a retry.
    awaited: ValidatorMask,
    requested_at: MonotonicTime,
    failure_count: u32,
    is_live: bool,
    /// The lowest height for which the item is needed, and when it last was.
    lowest_demand: (Height, MonotonicTime),
}

#[derive(Debug, Default)]
pub struct Fetcher {
    fetches: BTreeMap<FetchItem, Fetch>,
    /// By validator index.
    sources: Vec<Source>,
    /// The peers with a new session since the last round.
    reconnected: ValidatorMask,
    /// Whether the peers commit without this validator, whose catch-up duplicates would slow.
    is_background: bool,
    decayed_at: MonotonicTime,
}

impl Fetcher {
    /// Once commits wait for the fetch, the delays that shrank the windows may have ended.
    pub fn set_background(&mut self, is_background: bool) {
        if std::mem::replace(&mut self.is_background, is_background) && !is_background {
            let initial_bytes = self.get_initial_window_bytes();
            for source in &mut self.sources {
                source.window_bytes = source.window_bytes.max(initial_bytes);
            }
        }
    }

    fn get_initial_window_bytes(&self) -> u64 {
        MAX_INITIAL_WINDOW_BYTES.min(MAX_IN_FLIGHT_BYTES / 2 / self.sources.len().max(1) as u64)
    }

    pub fn is_fetching(&self, item: FetchItem) -> bool {
        self.fetches.contains_key(&item)
    }

    /// Returns whether a request for `item` has timed out.
    pub fn has_failed(&self, item: FetchItem) -> bool {
        self.fetches.get(&item).is_some_and(|fetch| fetch.failure_count > 0)
    }

    pub fn is_requested_from(&self, source: ValidatorIndex, item: FetchItem) -> bool {
        self.sources.get(source.to_usize()).is_some_and(|source| source.has_request(item))
    }

    /// Call this for every answer that is not known to be invalid, even a late or duplicate one.
    pub fn record_answer(
        &mut self,
        env: &mut Environment,
        sender: ValidatorIndex,
        item: FetchItem,
    ) {
        let source = self.sources.get_mut(sender.to_usize());
        if source.is_some_and(|source| source.record_answer(env.now.monotonic, item)) {
            env.peers.record_fetch_success(sender);
        }
        self.finish_fetch(item);
    }

    /// Returns whether `item` was being fetched. Its requests still occupy their windows.
    pub fn finish_fetch(&mut self, item: FetchItem) -> bool {
        self.fetches.remove(&item).is_some()
    }

    pub fn retain_fetches(&mut self, is_missing: impl Fn(&FetchItem) -> bool) {
        self.fetches.retain(|item, _| is_missing(item));
    }

    /// The previous session has lost its requests. They count as timeouts, so that a Byzantine source
    /// gains nothing by reconnecting.
    pub fn handle_peer_connected(&mut self, peer: ValidatorIndex) {
        self.reconnected |= peer.into();
    }

    pub fn begin_round(&mut self, env: &mut Environment) -> Round<'_> {
        // A lagging validator's only peers can be those that a later configuration has added.
        let source_count = (env.peers.rank_sources().iter().map(|index| index.to_usize() + 1))
            .fold(env.identity.context.validators.get_count(), usize::max);
        self.sources.resize_with(source_count.max(self.sources.len()), Source::default);
        self.expire_requests(env);
        Round::new(self, env)
    }

    fn expire_requests(&mut self, env: &mut Environment) {
        let (now, validators) = (env.now.monotonic, &env.identity.context.validators);
        if now >= self.decayed_at + FAILURE_DECAY_INTERVAL {
            self.decayed_at = now;
            env.peers.decay_fetch_failures();
        }
        // An honest source has needed this long for one answer, so Byzantine ones cannot raise it.
        let transfer_times = validators
            .iter_indexes()
            .zip(self.sources.iter().map(|it| Reverse(it.max_transfer_time)));
        let Reverse(transfer_time) = validators
            .find_weighted_quantile(transfer_times, validators.get_witness_stake())
            .unwrap_or_default();
        let backlog_delay = BACKGROUND_DELAY * self.is_background.into();
        let (is_overloaded, initial_bytes) =
            (env.overload.is_overloaded(), self.get_initial_window_bytes());
        let reconnected = std::mem::take(&mut self.reconnected);
        for (index, source) in (0..).map(ValidatorIndex).zip(&mut self.sources) {
            source.round_trip = env.peers.get_awaited_round_trip(index);
            source.reset_if_idle(now, self.fetches.is_empty(), initial_bytes);
            let mut has_failed = false;
            let handle_timeout = |request: &Request| {
                let fetch = self.fetches.get_mut(&request.item);
                // Any honest peer can lack a certified block that another has delivered.
                let is_excused =
                    fetch.is_none() && matches!(request.item, FetchItem::CertifiedBlock(_));
                has_failed |= request.is_claimed && !is_excused;
                if let Some(fetch) = fetch {
                    fetch.failure_count =
                        fetch.failure_count.saturating_add((fetch.awaited == index.into()).into());
                    fetch.asked = fetch.asked - index.into();
                    fetch.awaited = fetch.awaited - index.into();
                }
            };
            let timeouts = Timeouts {
                base: env.peers.get_fetch_timeout(index)
                    + OVERLOAD_FETCH_DELAY * is_overloaded.into(),
                backlog_delay,
                min_allowance_limit: (2 * transfer_time)
                    .clamp(backlog_delay, MAX_SLOW_LINK_ALLOWANCE),
                is_skip_final: !is_overloaded
                    && !self.is_background
                    && env.recovery.are_commits_paused(now),
            };
            if reconnected.contains(index) || !env.peers.is_reachable(index) {
                source.drop_requests(handle_timeout);
            } else {
                source.expire_requests(now, &timeouts, handle_timeout);
            }
            if has_failed {
                tracing::debug!(source = %index, "a fetch request has timed out");
                env.peers.record_fetch_failure(index);
            }
        }
    }
}
