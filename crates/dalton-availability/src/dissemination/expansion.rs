//! Expanding a compressed batch of bids, which waits for the sources that this validator lacks.

use std::collections::BTreeSet;

use dalton_types::{MAX_BATCH_BYTES, decode};

use super::compression::{Part, expand_parts, iter_sources};
use super::message::MAX_REQUESTED_CHUNK_COUNT;
use super::receiver::Assembly;
use super::{ChunkId, Dissemination, StreamKind, StreamMessage, send_message};
use crate::Environment;

/// Per owner. It exceeds the bid slots of one cutoff.
const MAX_WAITING_BATCH_COUNT: usize = 128;

impl Dissemination {
    /// Expands the payload of the batch that `end_id` ends to `size_bytes`. An invalid one stays as it is.
    /// Returns `false` if the batch waits for a source, or exceeds its owner's bucket.
    pub(super) fn expand_batch(
        &mut self,
        env: &mut Environment,
        end_id: ChunkId,
        size_bytes: usize,
        assembly: &mut Assembly,
    ) -> bool {
        let parts = decode::<Vec<Part>>(&assembly.payload).ok();
        let Some(parts) = parts.filter(|_| size_bytes as u64 <= MAX_BATCH_BYTES) else {
            return true;
        };
        let sources = &*self.store.get_regular_stream_mut(end_id.owner);
        let absent: BTreeSet<_> =
            iter_sources(&parts).filter(|it| !sources.chunks.contains_key(it)).collect();
        // Small chunks can cause much copying and hashing, and the owner can cause several attempts.
        let charge_bytes = match absent.is_empty() {
            true => size_bytes - assembly.payload.len(),
            false => assembly.payload.len(),
        };
        let limits = &mut self.limits[end_id.owner.to_usize()];
        if !limits.can_receive(env.now.monotonic, end_id.kind, charge_bytes) {
            return false;
        }
        limits.charge_received(env.now.monotonic, charge_bytes);
        if !absent.is_empty() {
            self.await_sources(env, end_id, absent);
            return false;
        }
        for source in iter_sources(&parts).map(|sequence| &sources.chunks[&sequence]) {
            assembly.received_at = assembly.received_at.max(source.received_at);
            assembly.suspects.extend((!source.is_authenticated()).then_some(source.chunk.id));
        }
        if let Some(payload) = expand_parts(&parts, sources, size_bytes) {
            assembly.payload = payload;
        }
        true
    }

    /// Makes the batch that `end_id` ends wait for the absent regular chunks `sequences`, and requests them.
    pub(super) fn await_sources(
        &mut self,
        env: &mut Environment,
        end_id: ChunkId,
        sequences: BTreeSet<u64>,
    ) {
        let create_id = |sequence| ChunkId { kind: StreamKind::Regular, sequence, ..end_id };
        let Some(last_id) = sequences.last().copied().map(create_id) else { return };
        if self.store.get_stream(end_id).awaited_sources.len() >= MAX_WAITING_BATCH_COUNT {
            return;
        }
        if self.store.get_stream(last_id).last_sequence < Some(last_id.sequence) {
            self.start_stream(env.now.monotonic, last_id);
            self.handle_last_chunk(env, last_id);
        }
        self.track_gap(env, last_id, sequences.iter().copied());
        // The repair budget does not apply: uncompressed, these bytes would have been sent anyway.
        let missing = &self.store.get_stream(last_id).missing;
        let requested = sequences.iter().copied().filter(|it| missing.contains_key(it));
        for ids in requested.map(create_id).collect::<Vec<_>>().chunks(MAX_REQUESTED_CHUNK_COUNT) {
            send_message(env, end_id.owner, StreamMessage::RepairRequest(ids.to_vec()));
        }
        self.store.get_stream_mut(end_id).awaited_sources.insert(end_id.sequence, sequences);
    }

    /// Assembles the batches that have waited only for the new regular chunk `id`.
    pub(super) fn handle_source(&mut self, env: &mut Environment, id: ChunkId) {
        let create_id = |sequence| ChunkId { kind: StreamKind::Bids, sequence, ..id };
        let awaited = &mut self.store.get_stream_mut(create_id(0)).awaited_sources;
        let complete =
            awaited.extract_if(.., |_, sources| sources.remove(&id.sequence) && sources.is_empty());
        for (sequence, _) in complete.collect::<Vec<_>>() {
            self.assemble_batch(env, create_id(sequence));
        }
    }
}
