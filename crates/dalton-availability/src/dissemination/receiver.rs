//! Accepting, forwarding and assembling the chunks of other owners.
//!
//! A signature check per chunk would cost more than those of the transactions in it. So a relayed
//! chunk is stored unverified, and the batch's signed digest checks it. Its own signature is
//! checked only before it is passed on, or if it could do harm: it conflicts with another copy, is
//! the only sign of a gap, would use up its owner's bucket, or is in a batch whose digest does not
//! match. An invalid signature therefore always proves that the peer which delivered the chunk is
//! Byzantine.

use std::sync::Arc;

use dalton_replica::log_invalid_message;
use dalton_types::{Batch, MonotonicTime, ValidatorIndex, ValidatorMask};

use super::limits::MIN_CHARGE_BYTES;
use super::message::MAX_PAYLOAD_BYTES;
use super::store::{StoredChunk, Stream};
use super::{
    Chunk, ChunkId, Dissemination, StreamEvent, StreamKind, StreamMessage, get_chunk_lifetime,
    send_message,
};
use crate::Environment;
use crate::batch_exchange::ReceivedBatch;
use crate::timing::INVALID_STREAM_BACKOFF;

/// Above the chunk count of the largest batch. A longer jump of the sequence restarts the stream.
const MAX_SEQUENCE_JUMP: u64 = 4096;
/// How far the sequence may run ahead of the last authenticated chunk without a signature check.
const MAX_UNVERIFIED_LEAD: u64 = 64;
/// How much of a gap is repaired after a pause longer than a chunk's lifetime. The rest has expired.
const MAX_GAP_AFTER_PAUSE: u64 = 16;

/// A batch's payload before it is compared with its id.
pub(super) struct Assembly {
    pub payload: Vec<u8>,
    /// Of the last chunk that it needed.
    pub received_at: MonotonicTime,
    /// The unauthenticated ones among those chunks.
    pub suspects: Vec<ChunkId>,
}

impl Dissemination {
    /// Returns whether the chunk was stored. `is_answer` is set if the owner sent it on request.
    pub(super) fn accept_chunk(
        &mut self,
        env: &mut Environment,
        sender: ValidatorIndex,
        chunk: &Arc<Chunk>,
        received_at: MonotonicTime,
        is_answer: bool,
    ) -> bool {
        let (id, now) = (chunk.id, env.now.monotonic);
        let is_direct = sender == id.owner;
        let is_well_formed = chunk.payload.len() <= MAX_PAYLOAD_BYTES
            && chunk.end.is_none_or(|end| {
                end.signed_id.id.owner == id.owner
                    && u64::from(end.earlier_chunk_count) < MAX_SEQUENCE_JUMP
            });
        if !is_well_formed
            || !self.is_owner_accepted(env, id.owner)
            || (!is_direct && self.relays.is_ignored(sender))
        {
            return false;
        }
        // Of two different copies, the stored one stays if it is authentic.
        if let Some(stored) = self.store.get_chunk(id)
            && (stored.is_authenticated() || stored.chunk == *chunk || self.verify_stored(env, id))
        {
            self.record_delivery(received_at, sender, id, false, is_answer);
            return false;
        }
        let stream = self.store.get_stream(id);
        let Some(last_sequence) = stream.last_sequence else { return false };
        let is_missing = stream.missing.contains_key(&id.sequence);
        let lead = id.sequence.saturating_sub(last_sequence);
        if !is_missing && !(1..=MAX_SEQUENCE_JUMP).contains(&lead) {
            return false;
        }
        // A missing chunk has already paid the minimum.
        let charge_bytes =
            chunk.payload.len().max(MIN_CHARGE_BYTES) - MIN_CHARGE_BYTES * usize::from(is_missing);
        let limits = &mut self.limits[id.owner.to_usize()];
        if charge_bytes > 0 && !limits.can_receive(now, id.kind, charge_bytes) {
            return false;
        }
        // An unverified chunk leaves no untracked sequence number behind, whose real chunk would be
        // refused. Without relays the only forwarded chunks are repairs, which are few.
        let (gap_start, gap_count) =
            (find_gap_start(env, stream, id.sequence), lead.saturating_sub(1));
        let gap_bytes = MIN_CHARGE_BYTES * gap_count as usize;
        let needs_verification = !is_direct
            && (chunk.end.is_some()
                || !stream.uses_relays
                || id.sequence - gap_start < gap_count
                || id.sequence.saturating_sub(stream.authenticated_sequence) > MAX_UNVERIFIED_LEAD
                || !limits.can_receive_unverified(now, charge_bytes + gap_bytes));
        if needs_verification && !chunk.is_authentic(&env.identity.context) {
            self.relays.ignore_forwarder(now, sender);
            return false;
        }
        limits.charge_received(now, charge_bytes);
        let batch_range = chunk.get_batch_range();
        // Batches of one stream are disjoint, so each chunk is scanned and hashed for only one.
        if batch_range.as_ref().is_some_and(|range| stream.overlaps_batch(range)) {
            self.reject_owner(env, id.owner, "batches with overlapping chunks");
            return false;
        }

        let first_sequence = batch_range.map_or(gap_start, |range| gap_start.min(*range.start()));
        self.track_gap(env, id, first_sequence..id.sequence);
        let stored = StoredChunk {
            chunk: Arc::clone(chunk),
            sender,
            is_signature_verified: needs_verification,
            received_at,
            served_at: Default::default(),
            is_source: false,
        };
        let stream = self.store.get_stream_mut(id);
        stream.insert_chunk(now, stored);
        if let Some(end) = chunk.end {
            stream.pending_ends.insert(id.sequence);
            self.events.push_back(StreamEvent::BatchEnded(end.signed_id));
        }
        self.receive_rates[id.owner.to_usize()].record_bytes(now, chunk.payload.len());
        self.record_delivery(received_at, sender, id, true, is_answer);
        self.assemble_batch(env, id);
        if id.kind == StreamKind::Regular {
            self.handle_source(env, id);
        }
        true
    }

    /// Call this when the owner itself names `id`. Only that can start a stream, so that no peer can
    /// start it at a replayed chunk.
    pub(super) fn start_stream(&mut self, now: MonotonicTime, id: ChunkId) {
        let stream = self.store.get_stream_mut(id);
        if stream.last_sequence.is_none_or(|last| last.abs_diff(id.sequence) > MAX_SEQUENCE_JUMP) {
            *stream = Stream::default();
            stream.authenticated_sequence = id.sequence.saturating_sub(1);
            (stream.last_sequence, stream.advanced_at) = (Some(stream.authenticated_sequence), now);
        }
    }

    pub(super) fn handle_last_chunk(&mut self, env: &mut Environment, id: ChunkId) {
        // A forged chunk may stand in for the lost end of a batch.
        if self.store.get_chunk(id).is_some_and(|stored| !stored.is_authenticated()) {
            self.verify_stored(env, id);
        }
        let stream = self.store.get_stream_mut(id);
        stream.authenticated_sequence = stream.authenticated_sequence.max(id.sequence);
        if stream.last_sequence < Some(id.sequence) {
            let gap_start = find_gap_start(env, stream, id.sequence);
            self.track_gap(env, id, gap_start..=id.sequence);
        }
    }

    /// Forwards the stored chunk `id` at its owner's request.
    pub(super) fn relay_chunk(
        &mut self,
        env: &mut Environment,
        id: ChunkId,
        targets: ValidatorMask,
    ) {
        if targets.is_empty() {
            return;
        }
        let Some(stored) = self.store.get_chunk(id) else { return };
        let (chunk, limits) = (Arc::clone(&stored.chunk), &mut self.limits[id.owner.to_usize()]);
        if limits.try_charge_relay(env.now.monotonic, chunk.payload.len(), targets.get_count())
            && self.verify_stored(env, id)
        {
            for target in (targets - env.identity.index.into()).iter_indexes() {
                if env.peers.is_reachable(target) {
                    send_message(env, target, StreamMessage::ForwardedChunk(Arc::clone(&chunk)));
                }
            }
        }
    }

    /// Returns whether the chunk is stored with a valid signature. A forged one becomes missing.
    pub(super) fn verify_stored(&mut self, env: &mut Environment, id: ChunkId) -> bool {
        let stream = self.store.get_stream_mut(id);
        let Some(stored) = stream.chunks.get_mut(&id.sequence) else { return false };
        if stored.is_signature_verified {
            return true;
        }
        let sender = stored.sender;
        // A peer's other chunks are dropped unchecked once one of them was forged.
        let is_ignored = sender != id.owner && self.relays.is_ignored(sender);
        if !is_ignored && stored.chunk.is_authentic(&env.identity.context) {
            stored.is_signature_verified = true;
            stream.authenticated_sequence = stream.authenticated_sequence.max(id.sequence);
            return true;
        }
        if sender == id.owner {
            self.reject_owner(env, id.owner, "a chunk with an invalid signature");
        } else {
            self.relays.ignore_forwarder(env.now.monotonic, sender);
            self.schedule_repair(env, id);
            self.store.get_stream_mut(id).remove_unproven_gaps();
        }
        false
    }

    pub(super) fn is_owner_accepted(&self, env: &Environment, owner: ValidatorIndex) -> bool {
        owner != env.identity.index
            && owner.to_usize() < env.identity.context.validators.get_count()
            && self.rejected_until[owner.to_usize()] <= env.now.monotonic
    }

    /// Advances the stream of `id` to it, and starts the repair of the absent ones among `sequences`,
    /// newest first, as far as the owner's bucket pays for them.
    pub(super) fn track_gap(
        &mut self,
        env: &mut Environment,
        id: ChunkId,
        sequences: impl DoubleEndedIterator<Item = u64>,
    ) {
        let (stream, limits) = (self.store.get_stream(id), &mut self.limits[id.owner.to_usize()]);
        let max_count = limits.count_affordable_gaps(env.now.monotonic, id.kind);
        let absent = sequences.rev().filter(|&sequence| !stream.is_tracked(sequence));
        let absent: Vec<_> = absent.take(max_count).collect();
        limits.charge_received(env.now.monotonic, MIN_CHARGE_BYTES * absent.len());
        for sequence in absent {
            self.schedule_repair(env, ChunkId { sequence, ..id });
        }
        let stream = self.store.get_stream_mut(id);
        if stream.last_sequence < Some(id.sequence) {
            (stream.last_sequence, stream.advanced_at) = (Some(id.sequence), env.now.monotonic);
        }
    }

    /// Emits the batch that holds the chunk `id`, if it is complete.
    pub(super) fn assemble_batch(&mut self, env: &mut Environment, id: ChunkId) {
        let stream = self.store.get_stream_mut(id);
        let Some(range) = stream.find_complete_batch(id.sequence) else { return };
        let Some(end) = stream.chunks[range.end()].chunk.end else { return };
        let chunks = stream.chunks.range(range.clone()).map(|(_, stored)| stored);
        let parts: Vec<_> = chunks.clone().map(|stored| &stored.chunk.payload[..]).collect();
        if parts.len() <= end.earlier_chunk_count as usize {
            // The others have expired, or were never requested.
            stream.pending_ends.remove(range.end());
            return;
        }
        let mut assembly = Assembly {
            payload: parts.concat(),
            received_at: chunks.clone().map(|stored| stored.received_at).max().unwrap_or_default(),
            suspects: chunks.filter(|it| !it.is_authenticated()).map(|it| it.chunk.id).collect(),
        };
        let (end_id, batch_id) = (ChunkId { sequence: *range.end(), ..id }, end.signed_id.id);
        if id.kind == StreamKind::Bids
            && assembly.payload.len() < batch_id.size_bytes as usize
            && !self.expand_batch(env, end_id, batch_id.size_bytes as usize, &mut assembly)
        {
            return;
        }
        let Assembly { payload, received_at, suspects } = assembly;
        let batch = Batch { id: batch_id, payload: payload.into() };
        if batch.matches_id() {
            self.events.push_back(StreamEvent::BatchAssembled(ReceivedBatch {
                batch: Arc::new(batch),
                signature: end.signed_id.signature,
                verifiers: end.verifiers,
                received_at,
            }));
            self.store.get_stream_mut(id).pending_ends.remove(range.end());
            return;
        }
        let forged: Vec<_> =
            suspects.into_iter().filter(|&it| !self.verify_stored(env, it)).collect();
        if forged.is_empty() {
            self.reject_owner(env, id.owner, "chunks that do not match their batch id");
        } else {
            let sources = forged.iter().filter(|forged| forged.kind != id.kind);
            self.await_sources(env, end_id, sources.map(|source| source.sequence).collect());
        }
    }

    pub(super) fn reject_owner(&mut self, env: &Environment, owner: ValidatorIndex, cause: &str) {
        log_invalid_message(owner, cause);
        self.rejected_until[owner.to_usize()] = env.now.monotonic + INVALID_STREAM_BACKOFF;
        self.store.remove_owner(owner);
    }
}

/// Returns the first sequence number of the gap that `sequence` reveals, or `sequence` without one.
fn find_gap_start(env: &Environment, stream: &Stream, sequence: u64) -> u64 {
    let has_paused = stream.advanced_at + get_chunk_lifetime(env) <= env.now.monotonic;
    let max_count = if has_paused { MAX_GAP_AFTER_PAUSE } else { MAX_SEQUENCE_JUMP };
    let lead = sequence.saturating_sub(stream.last_sequence.unwrap_or(sequence));
    sequence - lead.saturating_sub(1).min(max_count)
}
