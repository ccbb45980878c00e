//! Requesting missing chunks, and answering such requests.
//!
//! One round of requests goes to two near peers, a peer of the next region and the owner, a few
//! milliseconds apart. Rounds repeat, with other peers and a doubling pause, until the chunk expires.
//!
//! A source does not answer again while its last answer may still be queued. Otherwise repeated
//! requests would fill a congested link with copies.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dalton_replica::{Timer, log_invalid_message};
use dalton_types::{MonotonicTime, ValidatorIndex};

use super::message::MAX_REQUESTED_CHUNK_COUNT;
use super::relay_selection::FAILURE_SCORE;
use super::routing::rank_validators;
use super::store::Repair;
use super::{ChunkId, Dissemination, StreamKind, StreamMessage, send_message};
use crate::Environment;
use crate::timing::{
    BACKLOGGED_LINK_DELAY, BUSY_QUEUE_DELAY, MAX_AWAITED_ROUND_TRIP, MAX_RELAY_LATENESS,
    MAX_REORDER_DELAY, MIN_REORDER_DELAY, REPAIR_ALLOWANCE, STALLED_REPAIR_DURATION, TICK_INTERVAL,
};

const NEAR_SOURCE_COUNT: usize = 2;
/// The near sources, the distant one and the owner.
const ROUND_ATTEMPT_COUNT: u32 = NEAR_SOURCE_COUNT as u32 + 2;
/// The distant source is drawn from this many of the nearest peers outside the region.
const DISTANT_CANDIDATE_COUNT: usize = 10;

impl Dissemination {
    pub(super) fn schedule_repair(&mut self, env: &mut Environment, id: ChunkId) {
        let (noticed_at, stream) = (env.now.monotonic, self.store.get_stream_mut(id));
        let next_attempt_at = noticed_at + MIN_REORDER_DELAY + stream.reorder_delay;
        let repair = Repair {
            noticed_at,
            next_attempt_at,
            attempt_count: 0,
            has_duplicate: false,
            expected_sender: None,
        };
        stream.insert_missing(id.sequence, repair);
        self.repair_queue.push(Reverse((next_attempt_at, id)));
        env.timers.schedule(Timer::Stream, next_attempt_at);
    }

    /// Sends the requests that are due, and schedules the next.
    pub(super) fn request_repairs(&mut self, env: &mut Environment) {
        let mut requests: BTreeMap<ValidatorIndex, Vec<ChunkId>> = BTreeMap::new();
        let input_delay = env.get_input_delay();
        while let Some(&Reverse((due_at, id))) = self.repair_queue.peek() {
            let repair = self.store.get_stream(id).missing.get(&id.sequence);
            let is_current = repair.is_some_and(|repair| repair.next_attempt_at == due_at);
            // The chunk, or the answer to the last request, may wait in the input queue.
            if is_current && due_at + input_delay > env.now.monotonic {
                env.timers.schedule(
                    Timer::Stream,
                    (due_at + input_delay).min(env.now.monotonic + TICK_INTERVAL),
                );
                break;
            }
            self.repair_queue.pop();
            if is_current && let Some(source) = self.start_attempt(env, id) {
                requests.entry(source).or_default().push(id);
            }
        }
        for (source, ids) in requests {
            for ids in ids.chunks(MAX_REQUESTED_CHUNK_COUNT) {
                send_message(env, source, StreamMessage::RepairRequest(ids.to_vec()));
            }
        }
    }

    pub(super) fn handle_repair_request(
        &mut self,
        env: &mut Environment,
        sender: ValidatorIndex,
        ids: &[ChunkId],
    ) {
        if ids.len() > MAX_REQUESTED_CHUNK_COUNT {
            return log_invalid_message(sender, "a request for too many chunks");
        }
        let capacity = env.identity.context.parameters.get_capacity();
        let is_near = self.relays.get_near_peers().contains(sender);
        let is_backlogged = self.get_queue_delay(sender) > BACKLOGGED_LINK_DELAY;
        let now = env.now.monotonic;
        let min_interval = self.get_queue_delay(sender) + REPAIR_ALLOWANCE;
        for &id in ids {
            let Some(stored) = self.store.get_chunk_mut(id) else { continue };
            let is_own = id.owner == env.identity.index;
            // A backlogged link is left to own chunks, for which there may be no other source.
            if (is_backlogged && !is_own)
                || stored.served_at.get(&sender).is_some_and(|&at| now < at + min_interval)
            {
                continue;
            }
            // The overdraft bounds own bids, so a peer can at most double what it gets of their chunks.
            let is_source = stored.is_source;
            let is_free = ((is_own && id.kind == StreamKind::Bids) || is_source)
                && !stored.served_at.contains_key(&sender);
            let (chunk, limits) = (Arc::clone(&stored.chunk), &mut self.limits[sender.to_usize()]);
            if !is_free
                && !limits.try_charge_repair(
                    env.now.monotonic,
                    capacity,
                    is_near,
                    chunk.payload.len(),
                )
            {
                return;
            }
            stored.served_at.insert(sender, now);
            if is_source {
                send_message(env, sender, StreamMessage::SourceChunk(chunk));
            } else if self.verify_stored(env, id) {
                send_message(env, sender, StreamMessage::ForwardedChunk(chunk));
            }
        }
    }

    /// Notes that `sender` delivered the stored chunk `id`, as the first copy if `is_new`.
    /// `is_answer` is set if the owner sent it on request.
    pub(super) fn record_delivery(
        &mut self,
        received_at: MonotonicTime,
        sender: ValidatorIndex,
        id: ChunkId,
        is_new: bool,
        is_answer: bool,
    ) {
        let stream = self.store.get_stream_mut(id);
        let mut repair = stream.repaired.get_mut(&id.sequence);
        if is_new {
            stream.repair_budget.record_first_copy(repair.is_some());
        } else if let Some(repair) = &mut repair
            && !std::mem::replace(&mut repair.has_duplicate, true)
        {
            stream.repair_budget.record_duplicate();
        }
        match repair {
            None if is_new => self.relays.add_score(id.owner, sender, -1),
            // The chunk was late, not lost.
            Some(repair) if repair.expected_sender == Some(sender) && !is_answer => {
                repair.expected_sender = None;
                let lateness = received_at.get_duration_since(repair.noticed_at);
                let excess = lateness.min(MAX_REORDER_DELAY).saturating_sub(stream.reorder_delay);
                stream.reorder_delay += excess / 8;
                if lateness <= MAX_RELAY_LATENESS {
                    self.relays.add_score(id.owner, sender, -FAILURE_SCORE);
                }
            }
            Some(_) if is_new => self.last_repair_at = Some(received_at),
            _ => {}
        }
    }

    /// Yields the owners of the chunks that have been missing for [`STALLED_REPAIR_DURATION`].
    pub fn iter_stalled_owners(&self, now: MonotonicTime) -> impl Iterator<Item = ValidatorIndex> {
        let is_stalled = move |repair: &Repair| repair.noticed_at + STALLED_REPAIR_DURATION <= now;
        self.store.iter_owners(move |stream| stream.missing.values().next().is_some_and(is_stalled))
    }

    /// Chooses the candidates for the distant source of each repair.
    pub(super) fn update_distant_sources(&mut self, env: &Environment) {
        let near_peers = self.relays.get_near_peers();
        let is_candidate = |peer: &_| !near_peers.contains(*peer) && !self.relays.is_ignored(*peer);
        let candidates = env.peers.rank_sources().into_iter().filter(is_candidate);
        self.distant_sources = candidates.take(DISTANT_CANDIDATE_COUNT).collect();
    }

    /// Returns whom to ask for the missing chunk `id` now, and schedules the next attempt.
    fn start_attempt(&mut self, env: &mut Environment, id: ChunkId) -> Option<ValidatorIndex> {
        // A forged chunk must not cause requests, or lower the scores of honest relays.
        while let stream = self.store.get_stream(id)
            && stream.authenticated_sequence < id.sequence
            && let Some((&sequence, _)) = stream.chunks.range(id.sequence..).next_back()
            && !self.verify_stored(env, ChunkId { sequence, ..id })
        {}
        let mut repair = *self.store.get_stream(id).missing.get(&id.sequence)?;
        if !self.store.get_stream_mut(id).repair_budget.try_charge_request() {
            repair.next_attempt_at = env.now.monotonic + TICK_INTERVAL;
            self.queue_repair(id, repair);
            return None;
        }
        if repair.attempt_count == 0 {
            let expected_sender = self.find_expected_sender(env, id);
            repair.expected_sender = Some(expected_sender);
            if expected_sender != id.owner {
                self.relays.add_score(id.owner, expected_sender, FAILURE_SCORE);
            }
        }
        let (attempt, (source, timeout)) = (repair.attempt_count..)
            .find_map(|attempt| Some((attempt, self.select_source(env, id, attempt)?)))?;
        (repair.attempt_count, repair.next_attempt_at) = (attempt + 1, env.now.monotonic + timeout);
        self.queue_repair(id, repair);
        Some(source)
    }

    fn queue_repair(&mut self, id: ChunkId, repair: Repair) {
        self.store.get_stream_mut(id).missing.insert(id.sequence, repair);
        self.repair_queue.push(Reverse((repair.next_attempt_at, id)));
    }

    /// Returns the primary relay of `id`, or the owner if that sends this validator its own copy.
    fn find_expected_sender(&self, env: &Environment, id: ChunkId) -> ValidatorIndex {
        if !self.store.get_stream(id).uses_relays {
            return id.owner;
        }
        let own_index = env.identity.index;
        let ranking =
            rank_validators(id, self.relays.get_accepted_relays(id.owner) | own_index.into());
        if ranking.iter().take(2).any(|&relay| relay == own_index) { id.owner } else { ranking[0] }
    }

    /// Returns the source of an attempt and the time until the next, or `None` to skip the attempt.
    /// The last attempt of a round is never skipped.
    fn select_source(
        &self,
        env: &Environment,
        id: ChunkId,
        attempt: u32,
    ) -> Option<(ValidatorIndex, Duration)> {
        let (round, step) = (attempt / ROUND_ATTEMPT_COUNT, attempt % ROUND_ATTEMPT_COUNT);
        let owner_round_trip = env.peers.get_round_trip(id.owner).min(MAX_AWAITED_ROUND_TRIP);
        let queue_delay = self.get_queue_delay(id.owner).min(MAX_AWAITED_ROUND_TRIP);
        if step + 1 == ROUND_ATTEMPT_COUNT {
            let allowance = queue_delay + REPAIR_ALLOWANCE * (2 << round.min(8));
            return Some((id.owner, owner_round_trip + allowance));
        }
        if !self.config.repair_from_peers {
            return None;
        }
        let (round, step) = (round as usize, step as usize);
        if step == NEAR_SOURCE_COUNT {
            let ranking = rank_validators(id, self.distant_sources - id.owner.into());
            let source = ranking[round.checked_rem(ranking.len())?];
            let is_faster = env.peers.get_round_trip(source) + REPAIR_ALLOWANCE < owner_round_trip;
            // Its answer duplicates the owner's, which a link with a queue cannot afford.
            let is_idle = self.get_queue_delay(source) < BUSY_QUEUE_DELAY;
            return (is_idle && (is_faster || round > 0)).then_some((source, Duration::ZERO));
        }
        let mut ranking = rank_validators(id, self.relays.get_accepted_relays(id.owner));
        // A primary relay that held the chunk would have sent it, so its backup is asked first.
        if ranking.len() > 1 && self.find_expected_sender(env, id) == ranking[0] {
            ranking.swap(0, 1);
        }
        let index = (round * NEAR_SOURCE_COUNT + step).checked_rem(ranking.len())?;
        let allowance = REPAIR_ALLOWANCE + self.store.get_stream(id).reorder_delay;
        Some((ranking[index], env.peers.get_round_trip(ranking[index]) + allowance))
    }
}
