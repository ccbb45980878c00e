//! What this validator knows about each peer.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use dalton_types::{
    ChainContext, Epoch, Height, MAX_VALIDATOR_COUNT, MonotonicTime, Phase, Signature, Stake,
    ValidatorIndex, ValidatorMask, View, Vote, VoteTarget,
};

use crate::timing::{
    DEMOTION_DURATION, FETCH_ALLOWANCE, FIRST_STATUS_TIMEOUT, MAX_AWAITED_ROUND_TRIP,
    MAX_CONTACT_AGE, MAX_ROUND_TRIP, ROUND_TRIP_STEP_MS, SILENCE_TIMEOUT, SUSPICION_LIFETIME,
};
use crate::{Hello, NewViewContent, Status, Suspicion};

/// After this many ticks without contact, a validator is isolated. Ticks do not count its own stalls.
const ISOLATION_TICK_COUNT: u32 = 3;

#[derive(Clone, Debug, Default)]
struct Peer {
    status: Status,
    status_received_at: MonotonicTime,
    /// `None` while the peer is unreachable.
    last_heard_at: Option<MonotonicTime>,
    connected_at: MonotonicTime,
    /// Set from a connection until the first status.
    awaits_status: bool,
    /// The peer's last known view before this connection, until it reports another.
    resumed_view: Option<(Epoch, View)>,
    /// Whether this connection is to another process than the previous one.
    has_restarted: bool,
    round_trip: Option<Duration>,
    has_sent_hello: bool,
    /// The latest epoch that the peer has entered since it connected.
    entered_epoch: Epoch,
    latest_votes: Hello,
    fetch_failure_count: u32,
    /// Until when the peer is the last choice for a verifier.
    demoted_until: MonotonicTime,
}

/// Includes this validator, which is always reachable at no delay.
#[derive(Debug)]
pub struct Peers {
    context: Arc<ChainContext>,
    own_index: ValidatorIndex,
    peers: Vec<Peer>,
    /// The successive ticks at which at most `f` stake had been heard within [`MAX_CONTACT_AGE`].
    isolated_tick_count: u32,
}

impl Peers {
    pub fn new(context: Arc<ChainContext>, own_index: ValidatorIndex) -> Self {
        // A validator that replays earlier epochs has peers that are not in their sets.
        let mut peers = vec![Peer::default(); MAX_VALIDATOR_COUNT];
        peers[own_index.to_usize()].round_trip = Some(Duration::ZERO);
        peers[own_index.to_usize()].has_sent_hello = true;
        Self { context, own_index, peers, isolated_tick_count: 0 }
    }

    pub fn set_context(&mut self, context: Arc<ChainContext>) {
        self.context = context;
    }

    /// Returns whether reachability or the epoch, `is_voter`, a view or the suspicion changed.
    pub fn record_status(
        &mut self,
        index: ValidatorIndex,
        status: Status,
        now: MonotonicTime,
    ) -> bool {
        let peer = &mut self.peers[index.to_usize()];
        let previous = std::mem::replace(&mut peer.status, status);
        peer.awaits_status = false;
        peer.status_received_at = now;
        peer.resumed_view.take_if(|view| *view != (status.epoch, status.view));
        let get_fields = |status: Status| {
            (status.epoch, status.is_voter, status.view, status.requested_view, status.suspicion)
        };
        peer.last_heard_at.replace(now).is_none() || get_fields(previous) != get_fields(status)
    }

    /// Keeps a reachable peer reachable. Only a status makes a peer reachable in the first place.
    pub fn record_message(&mut self, index: ValidatorIndex, now: MonotonicTime) {
        if let Some(last_heard_at) = &mut self.peers[index.to_usize()].last_heard_at {
            *last_heard_at = now;
        }
    }

    pub fn record_disconnection(&mut self, index: ValidatorIndex) {
        self.peers[index.to_usize()].last_heard_at = None;
        self.peers[index.to_usize()].awaits_status = false;
    }

    /// Call this once per tick.
    pub fn expire_silent_peers(&mut self, now: MonotonicTime) {
        for peer in &mut self.peers {
            peer.last_heard_at.take_if(|heard_at| *heard_at + SILENCE_TIMEOUT <= now);
        }
        let since = now.add_ns(-(MAX_CONTACT_AGE.as_nanos() as i64));
        self.isolated_tick_count = match self.has_witness_stake(self.iter_heard(since)) {
            true => 0,
            false => self.isolated_tick_count.saturating_add(1),
        };
    }

    pub fn set_round_trip(&mut self, index: ValidatorIndex, round_trip: Option<Duration>) {
        self.peers[index.to_usize()].round_trip = round_trip;
    }

    /// Returns `true` once per epoch and connection, so that a Byzantine validator cannot provoke
    /// resends.
    pub fn record_epoch_entry(&mut self, index: ValidatorIndex, epoch: Epoch) -> bool {
        std::mem::replace(&mut self.peers[index.to_usize()].entered_epoch, epoch) < epoch
    }

    pub fn record_connection(&mut self, index: ValidatorIndex, now: MonotonicTime) {
        let voted_view = self.get_latest_vote_target(index).map(|it| (it.epoch, it.view));
        let peer = &mut self.peers[index.to_usize()];
        peer.connected_at = now;
        peer.awaits_status = true;
        peer.entered_epoch = Epoch(0);
        peer.resumed_view = voted_view.max(Some((peer.status.epoch, peer.status.view)));
        peer.has_restarted = false;
    }

    pub fn record_restart(&mut self, index: ValidatorIndex) {
        self.peers[index.to_usize()].has_restarted = true;
    }

    /// Returns whether a peer was in `view` of the current epoch before and after a restart.
    pub fn has_restarted_in_view(&self, index: ValidatorIndex, view: View) -> bool {
        let peer = &self.peers[index.to_usize()];
        peer.has_restarted
            && !peer.awaits_status
            && peer.resumed_view == Some((self.context.epoch, view))
    }

    pub fn record_hello(&mut self, index: ValidatorIndex) {
        self.peers[index.to_usize()].has_sent_hello = true;
    }

    pub fn record_vote(&mut self, vote: &Vote) {
        let latest_votes = &mut self.peers[vote.signer.validator.to_usize()].latest_votes;
        let latest = match vote.phase {
            Phase::Prepare => &mut latest_votes.latest_prepare,
            Phase::Commit => &mut latest_votes.latest_commit,
        };
        if latest.as_ref().is_none_or(|latest| latest.target < vote.target) {
            *latest = Some(*vote);
        }
    }

    pub fn get_latest_vote_target(&self, index: ValidatorIndex) -> Option<VoteTarget> {
        let votes = &self.peers[index.to_usize()].latest_votes;
        votes.latest_prepare.iter().chain(&votes.latest_commit).map(|vote| vote.target).max()
    }

    /// Yields the validators with a commit vote for `target`, or for a later block of its view.
    pub fn iter_commit_voters(&self, target: VoteTarget) -> impl Iterator<Item = ValidatorIndex> {
        self.iter_peers().filter_map(move |(index, peer)| {
            let VoteTarget { epoch, view, height, .. } =
                peer.latest_votes.latest_commit.as_ref()?.target;
            ((epoch, view) == (target.epoch, target.view) && height >= target.height)
                .then_some(index)
        })
    }

    pub fn record_new_view(
        &mut self,
        index: ValidatorIndex,
        content: NewViewContent,
        signature: Signature,
    ) {
        self.peers[index.to_usize()].latest_votes.latest_new_view = Some((content, signature));
    }

    pub fn create_hello(&self, index: ValidatorIndex) -> Hello {
        self.peers[index.to_usize()].latest_votes.clone()
    }

    pub fn has_hello_quorum(&self) -> bool {
        let senders = self.iter_peers().filter(|(_, peer)| peer.has_sent_hello);
        let validators = &self.context.validators;
        validators.sum_stake(senders.map(|(index, _)| index)) >= validators.get_quorum_stake()
    }

    pub fn get_own_index(&self) -> ValidatorIndex {
        self.own_index
    }

    pub fn get_status(&self, index: ValidatorIndex) -> Status {
        self.peers[index.to_usize()].status
    }

    /// Returns a peer's unexpired suspicion of the leader of `view` in the current epoch.
    pub fn get_suspicion(
        &self,
        index: ValidatorIndex,
        view: View,
        now: MonotonicTime,
    ) -> Option<Suspicion> {
        let Peer { status, status_received_at, .. } = &self.peers[index.to_usize()];
        status.suspicion.filter(|_| {
            (status.epoch, status.view) == (self.context.epoch, view)
                && now < *status_received_at + SUSPICION_LIFETIME
        })
    }

    /// Returns `None` for an unreachable peer and for this validator.
    pub fn get_last_heard_time(&self, index: ValidatorIndex) -> Option<MonotonicTime> {
        self.peers[index.to_usize()].last_heard_at
    }

    pub fn is_reachable(&self, index: ValidatorIndex) -> bool {
        index == self.own_index || self.peers[index.to_usize()].last_heard_at.is_some()
    }

    /// Returns whether the link to a peer is up and its first status is probably in flight.
    pub fn is_connecting(&self, index: ValidatorIndex, now: MonotonicTime) -> bool {
        let peer = &self.peers[index.to_usize()];
        peer.awaits_status && now < peer.connected_at + FIRST_STATUS_TIMEOUT
    }

    /// Returns whether this validator and the peers that it has heard from `since` on are a quorum.
    pub fn has_heard_quorum(&self, since: MonotonicTime) -> bool {
        let validators = &self.context.validators;
        validators.sum_stake(self.iter_heard(since)) >= validators.get_quorum_stake()
    }

    fn iter_heard(&self, since: MonotonicTime) -> impl Iterator<Item = ValidatorIndex> {
        self.iter_peers()
            .filter(move |(index, peer)| {
                *index == self.own_index || peer.last_heard_at >= Some(since)
            })
            .map(|(index, _)| index)
    }

    pub fn get_reachable_stake(&self) -> Stake {
        self.context.validators.sum_stake(self.iter_reachable())
    }

    /// Returns the latest view that `threshold` stake has requested or entered.
    pub fn find_requested_view(&self, own_request: View, threshold: Stake) -> View {
        self.find_highest_claim(threshold, |index, _| {
            if index == self.own_index { own_request } else { self.get_requested_view(index) }
        })
    }

    /// Returns the latest view of the current epoch that a peer has requested or entered.
    pub fn get_requested_view(&self, index: ValidatorIndex) -> View {
        let status = self.get_status(index);
        if status.epoch == self.context.epoch {
            status.view.max(status.requested_view)
        } else {
            View(0)
        }
    }

    /// Returns a height that an honest peer has committed.
    pub fn find_witnessed_height(&self) -> Height {
        let threshold = self.context.validators.get_witness_stake();
        self.find_highest_claim(threshold, |_, status| status.committed_height)
    }

    pub fn is_silent(&self, index: ValidatorIndex, now: MonotonicTime) -> bool {
        !self.is_reachable(index) && !self.is_connecting(index, now)
    }

    pub fn list_silent_peers(&self, now: MonotonicTime) -> ValidatorMask {
        self.context.validators.iter_indexes().filter(|&index| self.is_silent(index, now)).collect()
    }

    /// Returns whether peers with more than `f` stake, and so an honest one, say that they receive
    /// this validator's messages. One whose own stake exceeds `f` needs no peer to list its batches.
    ///
    /// An isolated validator does not wait for those statuses to expire, because its clients wait too.
    pub fn reaches_witness_stake(&self) -> bool {
        let (validators, own_index) = (&self.context.validators, self.own_index);
        let receivers = self.iter_reachable().filter(|&index| {
            index != own_index && !self.get_status(index).silent_peers.contains(own_index)
        });
        self.isolated_tick_count < ISOLATION_TICK_COUNT
            && validators.sum_stake(receivers).max(validators.get_stake(own_index))
                >= validators.get_witness_stake()
    }

    /// Returns whether this validator and the peers that it exchanges messages with now hold half of the stake.
    pub fn reaches_half_of_stake(&self, now: MonotonicTime) -> bool {
        let since = now.add_ns(-(MAX_CONTACT_AGE.as_nanos() as i64));
        let members = (self.iter_heard(since))
            .filter(|&index| !self.get_status(index).silent_peers.contains(self.own_index));
        let validators = &self.context.validators;
        2 * validators.sum_stake(members).0 >= validators.get_total_stake().0
    }

    /// Returns whether `indexes`, which are distinct, include an honest validator.
    pub fn has_witness_stake(&self, indexes: impl Iterator<Item = ValidatorIndex>) -> bool {
        self.context.validators.sum_stake(indexes) >= self.context.validators.get_witness_stake()
    }

    /// Returns the longest queue delay that a majority of all stake claims. With a lower threshold,
    /// the Byzantine validators and one slow honest one could throttle every other.
    pub fn find_majority_queue_delay(&self, own_delay: Duration) -> Duration {
        self.find_majority_delay(own_delay, |status| status.queue_delay_ms)
    }

    pub fn find_majority_sync_delay(&self, own_delay: Duration) -> Duration {
        self.find_majority_delay(own_delay, |status| status.sync_delay_ms)
    }

    fn find_majority_delay(
        &self,
        own_delay: Duration,
        get_delay_ms: fn(Status) -> u16,
    ) -> Duration {
        let validators = &self.context.validators;
        let get_claim = |index| match index == self.own_index {
            true => own_delay,
            false => Duration::from_millis(get_delay_ms(self.get_status(index)).into()),
        };
        let claims = self.iter_reachable().map(|index| (index, Reverse(get_claim(index))));
        let delay = validators.find_weighted_quantile(claims, validators.get_majority_stake());
        delay.unwrap_or_default().0
    }

    pub fn get_round_trip(&self, index: ValidatorIndex) -> Duration {
        self.peers[index.to_usize()].round_trip.unwrap_or(MAX_ROUND_TRIP).min(MAX_ROUND_TRIP)
    }

    /// Returns the round trip to `peer`, at most [`MAX_AWAITED_ROUND_TRIP`].
    pub fn get_awaited_round_trip(&self, peer: ValidatorIndex) -> Duration {
        self.get_round_trip(peer).min(MAX_AWAITED_ROUND_TRIP)
    }

    /// Returns how long `source` has to answer a request.
    pub fn get_fetch_timeout(&self, source: ValidatorIndex) -> Duration {
        FETCH_ALLOWANCE + 2 * self.get_awaited_round_trip(source)
    }

    /// Returns the round trip within which reachable `validators` hold `threshold` stake.
    pub fn find_round_trip(
        &self,
        validators: impl Iterator<Item = ValidatorIndex>,
        threshold: Stake,
    ) -> Option<Duration> {
        let reachable = validators.filter(|&index| self.is_reachable(index));
        let round_trips = reachable.map(|index| (index, self.get_round_trip(index)));
        self.context.validators.find_weighted_quantile(round_trips, threshold)
    }

    /// Returns the reachable peers, those that answer requests first and then the nearest.
    pub fn rank_sources(&self) -> Vec<ValidatorIndex> {
        let indexes = (0..MAX_VALIDATOR_COUNT as u16).map(ValidatorIndex);
        let mut sources: Vec<_> =
            indexes.filter(|&index| index != self.own_index && self.is_reachable(index)).collect();
        sources.sort_by_key(|&index| {
            (self.peers[index.to_usize()].fetch_failure_count, self.get_round_trip(index))
        });
        sources
    }

    /// Returns this validator and its nearest reachable peers, `preferred` ones first, up to
    /// `threshold` stake.
    pub fn select_verifiers(
        &self,
        threshold: Stake,
        preferred: ValidatorMask,
        now: MonotonicTime,
    ) -> ValidatorMask {
        let validators = &self.context.validators;
        let is_candidate =
            |&index: &_| index != self.own_index && validators.get_stake(index) > Stake(0);
        let mut candidates: Vec<_> = self.iter_reachable().filter(is_candidate).collect();
        candidates.sort_by_key(|&index| {
            (
                self.peers[index.to_usize()].demoted_until > now,
                !preferred.contains(index),
                self.get_round_trip(index).as_millis() / ROUND_TRIP_STEP_MS,
                index.0.wrapping_sub(self.own_index.0),
            )
        });
        let mut stake = validators.get_stake(self.own_index);
        let selected = candidates.into_iter().take_while(|&index| {
            let is_needed = stake < threshold;
            stake += validators.get_stake(index);
            is_needed
        });
        selected.chain([self.own_index]).collect()
    }

    pub fn demote_verifiers(&mut self, verifiers: ValidatorMask, now: MonotonicTime) {
        for index in verifiers.iter_indexes() {
            self.peers[index.to_usize()].demoted_until = now + DEMOTION_DURATION;
        }
    }

    pub fn record_fetch_failure(&mut self, index: ValidatorIndex) {
        let count = &mut self.peers[index.to_usize()].fetch_failure_count;
        *count = count.saturating_add(1);
    }

    pub fn record_fetch_success(&mut self, index: ValidatorIndex) {
        let count = &mut self.peers[index.to_usize()].fetch_failure_count;
        *count /= 2;
    }

    pub fn get_fetch_failure_count(&self, index: ValidatorIndex) -> u32 {
        self.peers[index.to_usize()].fetch_failure_count
    }

    /// Lets old failures lapse, so that the nearest peers are tried again.
    pub fn decay_fetch_failures(&mut self) {
        self.peers.iter_mut().for_each(|peer| peer.fetch_failure_count /= 2);
    }

    fn find_highest_claim<T: Ord + Default>(
        &self,
        threshold: Stake,
        get_claim: impl Fn(ValidatorIndex, &Status) -> T,
    ) -> T {
        let claims =
            self.iter_peers().map(|(index, peer)| (index, Reverse(get_claim(index, &peer.status))));
        self.context.validators.find_weighted_quantile(claims, threshold).unwrap_or_default().0
    }

    fn iter_peers(&self) -> impl Iterator<Item = (ValidatorIndex, &Peer)> {
        self.context.validators.iter_indexes().zip(&self.peers)
    }

    pub fn iter_reachable(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.context.validators.iter_indexes().filter(|&index| self.is_reachable(index))
    }
}

#[cfg(test)]
mod tests {
    use dalton_types::testing::TestChain;

    use super::*;

    fn create_peers(get_status: impl Fn(u16) -> Status) -> Peers {
        let mut peers = Peers::new(TestChain::new(&[1; 7], 1).context, ValidatorIndex(0));
        for index in 1..7 {
            peers.record_status(ValidatorIndex(index), get_status(index), MonotonicTime(0));
        }
        peers
    }

    #[test]
    fn only_a_majority_can_claim_a_queue_delay_and_a_minority_cannot_hide_it() {
        for (slow_count, expected_ms) in [(3, 0), (4, 900), (6, 900)] {
            let peers = create_peers(|index| Status {
                queue_delay_ms: if index <= slow_count { 900 } else { 0 },
                ..Status::default()
            });
            assert_eq!(peers.find_majority_queue_delay(Duration::ZERO).as_millis(), expected_ms);
        }
    }

    #[test]
    fn a_validator_knows_when_at_most_f_stake_receives_its_messages() {
        for (receiver_count, expected) in [(2, false), (3, true)] {
            let peers = create_peers(|index| {
                let silent_peers = ValidatorMask::from_count(usize::from(index > receiver_count));
                Status { silent_peers, ..Status::default() }
            });
            assert_eq!(peers.reaches_witness_stake(), expected);
        }
    }

    #[test]
    fn verifiers_are_the_nearest_preferred_peers_that_have_not_failed() {
        let mut peers = Peers::new(TestChain::new(&[1; 7], 1).context, ValidatorIndex(0));
        let now = MonotonicTime(0);
        // Validator 6 is unreachable.
        for (index, round_trip_ms) in [(1, 200), (2, 150), (3, 100), (4, 50), (5, 1)] {
            peers.record_status(ValidatorIndex(index), Status::default(), now);
            peers.set_round_trip(ValidatorIndex(index), Some(Duration::from_millis(round_trip_ms)));
        }
        let create_mask = |indexes: &[u16]| indexes.iter().copied().map(ValidatorIndex).collect();
        let preferred = create_mask(&[1, 2, 3, 4, 6]);
        assert_eq!(peers.select_verifiers(Stake(3), preferred, now), create_mask(&[0, 3, 4]));
        peers.demote_verifiers(create_mask(&[4]), now);
        assert_eq!(peers.select_verifiers(Stake(3), preferred, now), create_mask(&[0, 2, 3]));
        let later = now + DEMOTION_DURATION;
        assert_eq!(peers.select_verifiers(Stake(3), preferred, later), create_mask(&[0, 3, 4]));
    }
}
