//! The recent chunks of every stream, and the gaps between them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use dalton_types::{MAX_VALIDATOR_COUNT, MonotonicTime, ValidatorIndex};

use super::repair_budget::RepairBudget;
use super::{Chunk, ChunkId, StreamKind};

#[derive(Debug)]
pub struct StoredChunk {
    pub chunk: Arc<Chunk>,
    pub sender: ValidatorIndex,
    pub is_signature_verified: bool,
    pub received_at: MonotonicTime,
    /// When it was last sent to each peer that requested it.
    pub served_at: BTreeMap<ValidatorIndex, MonotonicTime>,
    /// Whether it is an own chunk that a batch of bids refers to.
    pub is_source: bool,
}

impl StoredChunk {
    /// Returns whether the link or the signature shows that the owner created the chunk.
    pub fn is_authenticated(&self) -> bool {
        self.is_signature_verified || self.sender == self.chunk.id.owner
    }
}

/// The repair of one chunk.
#[derive(Clone, Copy, Debug)]
pub struct Repair {
    pub noticed_at: MonotonicTime,
    pub next_attempt_at: MonotonicTime,
    pub attempt_count: u32,
    pub has_duplicate: bool,
    /// The validator that should have sent the chunk, from the first request until its copy arrives.
    pub expected_sender: Option<ValidatorIndex>,
}

#[derive(Debug, Default)]
pub struct Stream {
    pub chunks: BTreeMap<u64, StoredChunk>,
    pub missing: BTreeMap<u64, Repair>,
    /// The completed repairs whose original copy may still arrive.
    pub repaired: BTreeMap<u64, Repair>,
    /// The stored chunks that end a batch which is not assembled yet.
    pub pending_ends: BTreeSet<u64>,
    /// By pending end, the regular chunks that a compressed batch waits for.
    pub awaited_sources: BTreeMap<u64, BTreeSet<u64>>,
    /// The highest sequence number seen. It is `None` until the owner itself has sent one.
    pub last_sequence: Option<u64>,
    /// The highest sequence number that the owner has provably used.
    pub authenticated_sequence: u64,
    pub advanced_at: MonotonicTime,
    /// As of the chunk at `authenticated_sequence`.
    pub uses_relays: bool,
    /// How much longer than usual a gap must last before its first request.
    pub reorder_delay: Duration,
    pub repair_budget: RepairBudget,
    /// An exponential average over the stored chunks.
    mean_payload_bytes: usize,
    /// Each stored or missing sequence number, in order of insertion.
    expiry_queue: VecDeque<(MonotonicTime, u64)>,
}

impl Stream {
    pub fn is_tracked(&self, sequence: u64) -> bool {
        self.chunks.contains_key(&sequence) || self.missing.contains_key(&sequence)
    }

    pub fn insert_missing(&mut self, sequence: u64, repair: Repair) {
        if self.chunks.remove(&sequence).is_none() {
            self.expiry_queue.push_back((repair.noticed_at, sequence));
        }
        self.missing.insert(sequence, repair);
    }

    pub fn insert_chunk(&mut self, now: MonotonicTime, stored: StoredChunk) {
        let sequence = stored.chunk.id.sequence;
        self.mean_payload_bytes = (7 * self.mean_payload_bytes + stored.chunk.payload.len()) / 8;
        match self.missing.remove(&sequence) {
            Some(repair) => {
                self.repaired.extend(repair.expected_sender.map(|_| (sequence, repair)))
            }
            None => self.expiry_queue.push_back((now, sequence)),
        }
        if stored.is_authenticated() && sequence >= self.authenticated_sequence {
            (self.authenticated_sequence, self.uses_relays) = (sequence, stored.chunk.uses_relays);
        }
        self.chunks.insert(sequence, stored);
    }

    /// Returns the range of the ended batch that holds `sequence`, if no chunk of it is missing.
    pub fn find_complete_batch(&self, sequence: u64) -> Option<RangeInclusive<u64>> {
        let last_sequence = self.pending_ends.range(sequence..).next()?;
        let range = self.chunks.get(last_sequence)?.chunk.get_batch_range()?;
        (range.contains(&sequence) && self.missing.range(range.clone()).next().is_none())
            .then_some(range)
    }

    /// Returns whether a stored chunk ends a batch within `range`, or an unassembled one reaches into it.
    pub fn overlaps_batch(&self, range: &RangeInclusive<u64>) -> bool {
        let next_end = self.pending_ends.range(range.end()..).next();
        let next_range = next_end.and_then(|end| self.chunks.get(end)?.chunk.get_batch_range());
        next_range.is_some_and(|next| next.contains(range.end()))
            || self.chunks.range(range.clone()).any(|(_, stored)| stored.chunk.end.is_some())
    }

    /// Forgets the gaps that only a forged chunk had suggested.
    pub fn remove_unproven_gaps(&mut self) {
        let last_stored = self.chunks.keys().next_back().copied().unwrap_or(0);
        let last_sequence = last_stored.max(self.authenticated_sequence);
        self.missing.retain(|&sequence, _| sequence <= last_sequence);
        self.last_sequence = Some(last_sequence);
    }

    fn remove_expired(&mut self, now: MonotonicTime, lifetime: Duration) {
        while let Some((_, sequence)) =
            self.expiry_queue.pop_front_if(|(inserted_at, _)| *inserted_at + lifetime <= now)
        {
            self.chunks.remove(&sequence);
            self.missing.remove(&sequence);
            self.repaired.remove(&sequence);
            self.pending_ends.remove(&sequence);
            self.awaited_sources.remove(&sequence);
            if sequence > self.authenticated_sequence {
                self.remove_unproven_sequences();
            }
        }
    }

    /// Rewinds to `authenticated_sequence`, so that a forged chunk cannot use up a sequence number.
    fn remove_unproven_sequences(&mut self) {
        let last_sequence = self.authenticated_sequence;
        self.chunks.retain(|&sequence, _| sequence <= last_sequence);
        self.repaired.retain(|&sequence, _| sequence <= last_sequence);
        self.expiry_queue.retain(|&(_, sequence)| sequence <= last_sequence);
        self.remove_unproven_gaps();
    }
}

/// By owner, and then by [`super::StreamKind`]. Callers check that an owner is in the validator set.
#[derive(Debug)]
pub struct ChunkStore(Vec<[Stream; 2]>);

impl Default for ChunkStore {
    fn default() -> Self {
        Self(std::iter::repeat_with(Default::default).take(MAX_VALIDATOR_COUNT).collect())
    }
}

impl ChunkStore {
    pub fn get_stream(&self, id: ChunkId) -> &Stream {
        &self.0[id.owner.to_usize()][id.kind as usize]
    }

    pub fn get_stream_mut(&mut self, id: ChunkId) -> &mut Stream {
        &mut self.0[id.owner.to_usize()][id.kind as usize]
    }

    pub fn get_regular_stream_mut(&mut self, owner: ValidatorIndex) -> &mut Stream {
        self.get_stream_mut(ChunkId { owner, kind: StreamKind::Regular, sequence: 0 })
    }

    pub fn get_chunk(&self, id: ChunkId) -> Option<&StoredChunk> {
        self.0.get(id.owner.to_usize())?[id.kind as usize].chunks.get(&id.sequence)
    }

    pub fn get_chunk_mut(&mut self, id: ChunkId) -> Option<&mut StoredChunk> {
        self.0.get_mut(id.owner.to_usize())?[id.kind as usize].chunks.get_mut(&id.sequence)
    }

    pub fn insert_own_chunk(&mut self, now: MonotonicTime, chunk: Arc<Chunk>) {
        let (id, sender) = (chunk.id, chunk.id.owner);
        let stored = StoredChunk {
            chunk,
            sender,
            is_signature_verified: true,
            received_at: now,
            served_at: Default::default(),
            is_source: false,
        };
        self.get_stream_mut(id).insert_chunk(now, stored);
    }

    /// Returns the size of the gaps in the streams of `owner`, if each chunk is like the recent ones.
    pub fn estimate_missing_bytes(&self, owner: ValidatorIndex) -> u32 {
        let streams = self.0.get(owner.to_usize()).into_iter().flatten();
        let size_bytes: usize = streams.map(|it| it.missing.len() * it.mean_payload_bytes).sum();
        size_bytes.try_into().unwrap_or(u32::MAX)
    }

    /// Yields the owners of the streams for which `is_selected` holds.
    pub fn iter_owners(
        &self,
        is_selected: impl Fn(&Stream) -> bool,
    ) -> impl Iterator<Item = ValidatorIndex> {
        let owners = (0..).map(ValidatorIndex).zip(&self.0);
        owners.filter(move |(_, streams)| streams.iter().any(&is_selected)).map(|(owner, _)| owner)
    }

    pub fn remove_owner(&mut self, owner: ValidatorIndex) {
        self.0[owner.to_usize()] = Default::default();
    }

    pub fn handle_tick(&mut self, now: MonotonicTime, lifetime: Duration) {
        for stream in self.0.iter_mut().flatten() {
            stream.remove_expired(now, lifetime);
            stream.reorder_delay -= stream.reorder_delay / 16;
            stream.repair_budget.handle_tick();
        }
    }

    /// Returns the number of stored and missing chunks.
    #[cfg(test)]
    pub fn count_entries(&self) -> usize {
        self.0.iter().flatten().map(|stream| stream.chunks.len() + stream.missing.len()).sum()
    }
}
