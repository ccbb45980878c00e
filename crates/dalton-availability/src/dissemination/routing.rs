//! Which validators relay a chunk.
//!
//! Every chunk has a pseudorandom ranking of the validators. A recipient's primary relay is the
//! first in it among itself and the relays that it accepts, and its backup is the second. The owner
//! and the recipient thus agree on both without a message per chunk, validators with the same near
//! peers share them, and a false list of relays affects only the validator that sent it.

use std::cmp::Reverse;

use dalton_replica::Peers;
use dalton_types::{MAX_VALIDATOR_COUNT, ValidatorIndex, ValidatorMask};

use super::{ChunkId, Dissemination, StreamKind};

/// Consecutive chunks share a ranking, so that they can share a system call and a repair request.
pub const ROTATION_CHUNK_COUNT: u64 = 4;

/// Returns `candidates` in the order of the chunk's ranking. All validators must compute the same.
pub fn rank_validators(id: ChunkId, candidates: ValidatorMask) -> Vec<ValidatorIndex> {
    let seed = (id.sequence / ROTATION_CHUNK_COUNT) << 16 | u64::from(id.owner.0) << 8;
    let mut ranking: Vec<_> = candidates.iter_indexes().collect();
    ranking.sort_unstable_by_key(|index| mix_bits(seed | u64::from(index.0)));
    ranking
}

/// The output function of SplitMix64, a bijection.
fn mix_bits(value: u64) -> u64 {
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

/// One copy of a chunk that its owner sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    pub recipient: ValidatorIndex,
    pub relay_targets: ValidatorMask,
}

impl Route {
    pub fn direct(recipient: ValidatorIndex) -> Self {
        Self { recipient, relay_targets: ValidatorMask::EMPTY }
    }
}

/// The peers' [`super::StreamMessage::AcceptedRelays`] for this validator's chunks.
#[derive(Debug)]
pub struct RoutingTable {
    /// By relay, the validators that accept it.
    targets: Vec<ValidatorMask>,
}

impl Default for RoutingTable {
    fn default() -> Self {
        Self { targets: vec![ValidatorMask::EMPTY; MAX_VALIDATOR_COUNT] }
    }
}

impl RoutingTable {
    pub fn set_accepted_relays(&mut self, peer: ValidatorIndex, relays: ValidatorMask) {
        self.targets.iter_mut().for_each(|targets| *targets = *targets - peer.into());
        relays.iter_indexes().for_each(|relay| self.targets[relay.to_usize()] |= peer.into());
    }

    /// Returns at most `max_copy_count` routes that together reach each of `recipients`.
    ///
    /// The largest groups come first, each with its backup. The members of the others are assigned
    /// to relays that they did not choose, so validators that accept no relay cannot raise the
    /// owner's egress.
    pub fn plan_routes(
        &self,
        peers: &Peers,
        id: ChunkId,
        recipients: ValidatorMask,
        max_copy_count: usize,
    ) -> Vec<Route> {
        let ranking = rank_validators(id, recipients);
        let list_members = |relay: ValidatorIndex| self.targets[relay.to_usize()] | relay.into();
        let mut unassigned = recipients;
        let take_group = |&relay: &ValidatorIndex| {
            let members = list_members(relay) & unassigned;
            unassigned = unassigned - members - relay.into();
            (!members.is_empty()).then_some((relay, members))
        };
        let mut groups: Vec<_> = ranking.iter().filter_map(take_group).collect();
        groups.sort_by_key(|(_, members)| Reverse(members.get_count()));

        let mut routes: Vec<Route> = Vec::new();
        for (relay, members) in groups {
            let relay_targets = members - relay.into();
            if let Some(route) = routes.iter_mut().find(|route| route.recipient == relay) {
                route.relay_targets |= relay_targets;
            } else if routes.len() < max_copy_count {
                routes.push(Route { recipient: relay, relay_targets });
            } else {
                let round_trip = peers.get_round_trip(relay);
                let get_distance =
                    |route: &&mut Route| peers.get_round_trip(route.recipient).abs_diff(round_trip);
                if let Some(nearest) = routes.iter_mut().min_by_key(get_distance) {
                    nearest.relay_targets |= members | relay.into();
                }
            }
            let is_backup = |&&backup: &&ValidatorIndex| {
                backup != relay
                    && 2 * (list_members(backup) & members).get_count() > members.get_count()
            };
            if routes.len() < max_copy_count
                && !relay_targets.is_empty()
                && let Some(&backup) = ranking.iter().find(is_backup)
                && routes.iter().all(|route| route.recipient != backup)
            {
                routes.push(Route::direct(backup));
            }
        }
        let direct: ValidatorMask = routes.iter().map(|route| route.recipient).collect();
        routes.iter_mut().for_each(|route| route.relay_targets = route.relay_targets - direct);
        routes
    }
}

impl Dissemination {
    /// Returns some of `relays`, each with the `recipients` that accept it. The result for an `owner`
    /// does not rotate, so its messages keep their order.
    pub fn assign_relays(
        &self,
        owner: ValidatorIndex,
        recipients: ValidatorMask,
        relays: ValidatorMask,
    ) -> Vec<(ValidatorIndex, ValidatorMask)> {
        let id = ChunkId { owner, kind: StreamKind::Regular, sequence: 0 };
        let mut unassigned = recipients;
        let take_group = |relay: ValidatorIndex| {
            let targets =
                (self.sender.routing.targets[relay.to_usize()] & unassigned) - relay.into();
            (unassigned.contains(relay) && !targets.is_empty()).then(|| {
                unassigned = unassigned - targets - relay.into();
                (relay, targets)
            })
        };
        rank_validators(id, relays).into_iter().filter_map(take_group).collect()
    }
}
