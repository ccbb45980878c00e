//! Sending a repeated bid as a reference to the regular chunk that has already carried it.
//!
//! At a cutoff's peak, whole repetitions would double an owner's egress. Compression changes no chunk
//! and no batch: a peer that cannot expand a chunk repairs it like a lost one.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{CopyId, Digest, MonotonicTime, Transaction, ValidatorIndex, get_encoded_size};

use super::message::MAX_PAYLOAD_BYTES;
use super::store::{ChunkStore, Stream};
use super::{Chunk, ChunkId, StreamKind};

/// A reference could overtake a chunk that has just left, and that passes a relay or the pacer.
const MIN_SOURCE_AGE: Duration = Duration::from_millis(25);

/// Bytes of a chunk in the owner's regular stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Reference {
    /// The number of literal bytes between the previous reference and this one.
    literal_bytes: u16,
    sequence: u64,
    offset_bytes: u16,
    size_bytes: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CompressedChunk {
    /// Its `payload` has only the literal bytes.
    pub(super) chunk: Chunk,
    references: Vec<Reference>,
    /// Of the expanded payload. A source may be a relay's forgery, for which the owner must not be blamed.
    payload_digest: Digest,
}

/// A range of a batch's payload that equals the bytes at `offset_bytes` of the regular chunk `sequence`.
#[derive(Clone, Debug)]
pub(super) struct Match {
    range: Range<usize>,
    sequence: u64,
    offset_bytes: usize,
}

fn get_regular_stream(store: &ChunkStore, owner: ValidatorIndex) -> &Stream {
    store.get_stream(ChunkId { owner, kind: StreamKind::Regular, sequence: 0 })
}

impl CompressedChunk {
    /// Returns `None` unless references save a quarter of the payload. `chunk` starts at `start_bytes` of
    /// the batch of `matches`.
    pub(super) fn compress_chunk(
        chunk: &Chunk,
        start_bytes: usize,
        matches: &[Match],
    ) -> Option<Self> {
        let end_bytes = start_bytes + chunk.payload.len();
        let first_index = matches.partition_point(|it| it.range.end <= start_bytes);
        let (mut payload, mut references, mut cursor) = (Vec::new(), Vec::new(), start_bytes);
        for source in matches[first_index..].iter().take_while(|it| it.range.start < end_bytes) {
            let range = source.range.start.max(start_bytes)..source.range.end.min(end_bytes);
            payload.extend(&chunk.payload[cursor - start_bytes..range.start - start_bytes]);
            references.push(Reference {
                literal_bytes: (range.start - cursor).try_into().ok()?,
                sequence: source.sequence,
                offset_bytes: (source.offset_bytes + range.start - source.range.start)
                    .try_into()
                    .ok()?,
                size_bytes: range.len().try_into().ok()?,
            });
            cursor = range.end;
        }
        references.first()?;
        payload.extend(&chunk.payload[cursor - start_bytes..]);
        let payload_digest = Digest::hash_bulk(&chunk.payload);
        let compressed = Self { chunk: Chunk { payload, ..*chunk }, references, payload_digest };
        (compressed.get_payload_bytes() <= chunk.payload.len() / 4 * 3).then_some(compressed)
    }

    /// Returns the encoded size of what replaces the payload.
    pub(super) fn get_payload_bytes(&self) -> usize {
        self.chunk.payload.len() + get_encoded_size(&(&self.references, self.payload_digest))
    }

    pub(super) fn get_expanded_bytes(&self) -> usize {
        let sizes = self.references.iter().map(|reference| usize::from(reference.size_bytes));
        self.chunk.payload.len() + sizes.sum::<usize>()
    }

    /// Returns the chunk with the payload that the references yield, or `None` if one has no source. The
    /// owner's bucket pays for the result, so that must not be smaller than this form. Check it with [`Self::matches_digest`].
    pub(super) fn expand_chunk(&self, store: &ChunkStore) -> Option<Arc<Chunk>> {
        let sources = &get_regular_stream(store, self.chunk.id.owner).chunks;
        let (mut parts, mut literals) = (Vec::new(), &self.chunk.payload[..]);
        for reference in &self.references {
            let literal = literals.split_off(..usize::from(reference.literal_bytes))?;
            let source = &sources.get(&reference.sequence)?.chunk.payload;
            let source = source.get(reference.offset_bytes.into()..)?;
            parts.extend([literal, source.get(..reference.size_bytes.into())?]);
        }
        parts.push(literals);
        (self.get_payload_bytes()..=MAX_PAYLOAD_BYTES)
            .contains(&self.get_expanded_bytes())
            .then(|| Arc::new(Chunk { payload: parts.concat(), ..self.chunk }))
    }

    pub(super) fn matches_digest(&self, expanded: &Chunk) -> bool {
        Digest::hash_bulk(&expanded.payload) == self.payload_digest
    }
}

/// Where a bid starts in the regular stream, unless the chunk size has changed since.
#[derive(Clone, Copy, Debug)]
struct BidPosition {
    sequence: u64,
    offset_bytes: usize,
    recorded_at: MonotonicTime,
}

/// The recent bids of the own regular stream.
#[derive(Debug, Default)]
pub(super) struct BidIndex {
    positions: foldhash::HashMap<CopyId, BidPosition>,
    /// A chunk that was newer than `queue_delay` at `sampled_at` may still wait in the send queues,
    /// where every reference would overtake it. The delay counts twice, because on a busy machine its
    /// sample is older than `sampled_at`.
    queue_delay: Duration,
    sampled_at: MonotonicTime,
}

/// Yields each bid with its range in the concatenation of `transactions`.
fn iter_bid_ranges(transactions: &[Transaction]) -> impl Iterator<Item = (CopyId, Range<usize>)> {
    let mut end_bytes = 0;
    transactions.iter().filter_map(move |transaction| {
        let start_bytes = end_bytes;
        end_bytes += transaction.get_size_bytes();
        let is_bid = transaction.get_body().operation.is_bid();
        is_bid.then(|| (transaction.get_copy_id(), start_bytes..end_bytes))
    })
}

impl BidIndex {
    /// `locate_offset` returns the chunk's sequence and the offset in it for an offset in the
    /// concatenation of `transactions`, or `None` to keep the recorded position.
    pub fn record_bids(
        &mut self,
        now: MonotonicTime,
        transactions: &[Transaction],
        mut locate_offset: impl FnMut(usize) -> Option<(u64, usize)>,
    ) {
        for (id, range) in iter_bid_ranges(transactions) {
            if let Some((sequence, offset_bytes)) = locate_offset(range.start) {
                self.positions.insert(id, BidPosition { sequence, offset_bytes, recorded_at: now });
            }
        }
    }

    pub fn record_queue_delay(&mut self, now: MonotonicTime, queue_delay: Duration) {
        (self.sampled_at, self.queue_delay) = (now, queue_delay);
    }

    pub fn remove_expired(&mut self, now: MonotonicTime, max_age: Duration) {
        self.positions.retain(|_, position| now < position.recorded_at + max_age);
    }

    /// Returns the matches in `payload`, the concatenation of `transactions`, in ascending order.
    pub fn list_matches(
        &self,
        now: MonotonicTime,
        (store, owner): (&ChunkStore, ValidatorIndex),
        transactions: &[Transaction],
        payload: &[u8],
    ) -> Vec<Match> {
        let sources = &get_regular_stream(store, owner).chunks;
        let mut matches: Vec<Match> = Vec::new();
        for (id, mut rest) in iter_bid_ranges(transactions) {
            let Some(&BidPosition { mut sequence, mut offset_bytes, .. }) = self.positions.get(&id)
            else {
                continue;
            };
            while !rest.is_empty()
                && let Some(stored) = sources.get(&sequence)
                && stored.received_at + MIN_SOURCE_AGE <= now
                && stored.received_at + 2 * self.queue_delay <= self.sampled_at
                && let Some(source) = stored.chunk.payload.get(offset_bytes..)
                && let range = (rest.start..rest.end.min(rest.start + source.len()))
                && source.starts_with(&payload[range.clone()])
            {
                rest.start = range.end;
                match matches.last_mut() {
                    Some(last)
                        if (last.range.end, last.sequence) == (range.start, sequence)
                            && last.offset_bytes + last.range.len() == offset_bytes =>
                    {
                        last.range.end = range.end
                    }
                    _ => matches.push(Match { range, sequence, offset_bytes }),
                }
                (sequence, offset_bytes) = (sequence + 1, 0);
            }
        }
        matches
    }
}
