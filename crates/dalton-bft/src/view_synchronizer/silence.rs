//! Detecting a leader that sends nothing, in about one block interval.
//!
//! A leader sends a keepalive at every tick. The timeout is far below any safe bound on a network
//! delay, so its result is only a [`crate::Suspicion`].

use dalton_replica::Peers;
use dalton_types::{MonotonicTime, ValidatorIndex};

use crate::timing::{
    FALSE_SUSPICION_MEMORY, LEADER_SILENCE_TIMEOUT, SUSPICION_ARRIVAL_MARGIN, TICK_INTERVAL,
};

const MAX_DOUBLING_COUNT: u32 = 2;

#[derive(Clone, Copy, Debug)]
struct Suspect {
    leader: ValidatorIndex,
    last_heard_at: MonotonicTime,
    suspected_at: MonotonicTime,
}

#[derive(Debug, Default)]
pub struct SilenceDetector {
    /// Silence before this time does not count.
    origin: MonotonicTime,
    checked_at: MonotonicTime,
    /// Kept beyond its view, until it is heard again or unreachable.
    suspect: Option<Suspect>,
    doubling_count: u32,
    doubled_until: MonotonicTime,
}

impl SilenceDetector {
    /// `origin` is when the leader's first message is due, after a view change or a reconnection.
    pub fn restart_timeout(&mut self, origin: MonotonicTime) {
        self.origin = origin;
    }

    /// Returns from when `leader` counts as silent. Call this at least once per tick.
    pub fn update_deadline(
        &mut self,
        now: MonotonicTime,
        peers: &Peers,
        leader: ValidatorIndex,
        is_overloaded: bool,
    ) -> MonotonicTime {
        self.adapt_timeout(now, peers);
        let last_heard_at = peers.get_last_heard_time(leader);
        let mut silent_since = self.origin.max(last_heard_at.unwrap_or_default());
        // During a local stall the leader's messages wait in a queue. The same block may also have
        // stalled the leader.
        let due_at = std::mem::replace(&mut self.checked_at, now) + TICK_INTERVAL;
        if now > due_at && silent_since < now {
            silent_since = (silent_since + now.get_duration_since(due_at)).min(now);
            self.origin = silent_since;
        }
        let doubling_count = match last_heard_at {
            _ if is_overloaded => MAX_DOUBLING_COUNT,
            // An unreachable leader has outlasted every stall that the doubling allows for.
            None => 0,
            Some(_) => self.doubling_count,
        };
        let deadline = silent_since + LEADER_SILENCE_TIMEOUT * (1 << doubling_count);
        if let Some(last_heard_at) = last_heard_at.filter(|_| now >= deadline)
            && self.suspect.is_none_or(|suspect| suspect.leader != leader)
        {
            self.suspect = Some(Suspect { leader, last_heard_at, suspected_at: now });
        }
        deadline
    }

    /// Returns whether `peer` fell silent together with the leader, as in the failure of a region.
    /// A running peer announces its own suspicion, which arrives at most a round trip after this one.
    pub fn has_failed_with_leader(
        &self,
        now: MonotonicTime,
        peers: &Peers,
        peer: ValidatorIndex,
    ) -> bool {
        self.suspect.zip(peers.get_last_heard_time(peer)).is_some_and(|(suspect, heard_at)| {
            heard_at <= suspect.last_heard_at + LEADER_SILENCE_TIMEOUT / 2
                && now
                    >= suspect.suspected_at + peers.get_round_trip(peer) + SUSPICION_ARRIVAL_MARGIN
        })
    }

    /// A suspect that is heard again had only stalled. On an overloaded host its successor will too.
    fn adapt_timeout(&mut self, now: MonotonicTime, peers: &Peers) {
        let has_changed = |suspect: &mut Suspect| {
            peers.get_last_heard_time(suspect.leader) != Some(suspect.last_heard_at)
        };
        if self.suspect.take_if(has_changed).is_some_and(|it| peers.is_reachable(it.leader)) {
            self.doubling_count = (self.doubling_count + 1).min(MAX_DOUBLING_COUNT);
            self.doubled_until = now + FALSE_SUSPICION_MEMORY;
        } else if now >= self.doubled_until {
            self.doubling_count = 0;
        }
    }
}
