//! Which peers this validator accepts as relays: the near ones that have not failed.
//!
//! Failures count per owner. An owner that withholds chunks from an honest relay thus changes only
//! the routes of its own chunks.

use std::collections::BTreeMap;

use dalton_types::{MAX_VALIDATOR_COUNT, MonotonicTime, ValidatorIndex, ValidatorMask};

use super::{StreamMessage, send_message};
use crate::Environment;
use crate::timing::{NEAR_ROUND_TRIP, RELAY_EXCLUSION};

/// A chunk that the primary relay fails to deliver in time adds this to its score, and a delivered
/// one subtracts 1. So the score grows while more than a fifth fail.
pub const FAILURE_SCORE: i32 = 4;
const EXCLUSION_SCORE: i32 = 16 * FAILURE_SCORE;

#[derive(Clone, Debug, Default)]
struct OwnerRelays {
    /// What the owner was last told.
    accepted: ValidatorMask,
    scores: BTreeMap<ValidatorIndex, i32>,
    /// With the end of each exclusion, oldest first.
    excluded: Vec<(ValidatorIndex, MonotonicTime)>,
}

#[derive(Debug)]
pub struct RelaySelection {
    near_peers: ValidatorMask,
    by_owner: Vec<OwnerRelays>,
    /// The peers that have forwarded a chunk with an invalid signature.
    ignored_until: BTreeMap<ValidatorIndex, MonotonicTime>,
}

impl Default for RelaySelection {
    fn default() -> Self {
        Self {
            near_peers: ValidatorMask::EMPTY,
            by_owner: vec![OwnerRelays::default(); MAX_VALIDATOR_COUNT],
            ignored_until: BTreeMap::new(),
        }
    }
}

impl RelaySelection {
    pub fn get_near_peers(&self) -> ValidatorMask {
        self.near_peers
    }

    pub fn get_accepted_relays(&self, owner: ValidatorIndex) -> ValidatorMask {
        self.by_owner[owner.to_usize()].accepted
    }

    pub fn is_ignored(&self, peer: ValidatorIndex) -> bool {
        self.ignored_until.contains_key(&peer)
    }

    pub fn ignore_forwarder(&mut self, now: MonotonicTime, peer: ValidatorIndex) {
        if self.ignored_until.insert(peer, now + RELAY_EXCLUSION).is_none() {
            tracing::warn!(%peer, "ignoring a peer's forwarded chunks after an invalid signature");
        }
    }

    pub fn add_score(&mut self, owner: ValidatorIndex, relay: ValidatorIndex, change: i32) {
        let scores = &mut self.by_owner[owner.to_usize()].scores;
        if change > 0 || scores.contains_key(&relay) {
            let score = scores.entry(relay).or_default();
            *score = (*score + change).max(0);
        }
    }

    /// The peer has forgotten what it was told, so the next update tells it again.
    pub fn handle_peer_connected(&mut self, peer: ValidatorIndex) {
        self.by_owner[peer.to_usize()].accepted = ValidatorMask::EMPTY;
    }

    /// Applies new round trips and scores, and tells each owner whose relays have changed.
    pub fn update_relays(&mut self, env: &mut Environment) {
        let (now, own_index) = (env.now.monotonic, env.identity.index);
        self.ignored_until.retain(|_, until| *until > now);
        let peers = env.peers.iter_reachable().collect::<ValidatorMask>() - own_index.into();
        let is_near = |&peer: &ValidatorIndex| {
            let hysteresis = NEAR_ROUND_TRIP / 4 * u32::from(self.near_peers.contains(peer));
            env.peers.get_round_trip(peer) <= NEAR_ROUND_TRIP + hysteresis && !self.is_ignored(peer)
        };
        self.near_peers = peers.iter_indexes().filter(is_near).collect();
        // If nearly all relays fail, the cause is the owner or the network.
        let max_excluded_count = (2 * self.near_peers.get_count()).div_ceil(3);
        for owner in peers.iter_indexes() {
            let OwnerRelays { accepted, scores, excluded } = &mut self.by_owner[owner.to_usize()];
            excluded.retain(|(_, until)| *until > now);
            for (relay, _) in scores.extract_if(.., |_, score| *score >= EXCLUSION_SCORE) {
                if accepted.contains(relay) {
                    tracing::debug!(%owner, %relay, "excluding a relay");
                    excluded.push((relay, now + RELAY_EXCLUSION));
                }
            }
            excluded.drain(..excluded.len().saturating_sub(max_excluded_count));
            let excluded: ValidatorMask = excluded.iter().map(|&(relay, _)| relay).collect();
            let relays = self.near_peers - excluded - owner.into();
            if std::mem::replace(accepted, relays) != relays {
                send_message(env, owner, StreamMessage::AcceptedRelays(relays));
            }
        }
    }
}
