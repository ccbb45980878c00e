//! Sending a repeated bid as a reference to the regular chunk that has already carried it.
//!
//! At a cutoff's peak, whole repetitions would double an owner's egress, and the chunks that it signs. So
//! the chunks of such a batch carry a sequence of [`Part`]s, which is shorter than the size in its id.

use std::ops::Range;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{CopyId, MonotonicTime, Transaction, encode};

use super::store::Stream;

/// A reference could overtake a chunk that has just left, and that passes a relay or the pacer.
const MIN_SOURCE_AGE: Duration = Duration::from_millis(25);

/// Bytes of a chunk in the owner's regular stream, which is their *source*.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Reference {
    pub sequence: u64,
    pub offset_bytes: u16,
    pub size_bytes: u16,
}

#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub(super) enum Part {
    Literal(Vec<u8>),
    Reference(Reference),
}

/// Yields the sequence number of each reference's source.
pub(super) fn iter_sources(parts: &[Part]) -> impl Iterator<Item = u64> {
    parts.iter().filter_map(|part| match part {
        Part::Literal(_) => None,
        Part::Reference(reference) => Some(reference.sequence),
    })
}

/// Returns `None` unless `sources` covers each reference, and the result has `size_bytes`.
pub(super) fn expand_parts(parts: &[Part], sources: &Stream, size_bytes: usize) -> Option<Vec<u8>> {
    let mut payload = Vec::with_capacity(size_bytes);
    for part in parts {
        let bytes = match part {
            Part::Literal(bytes) => &bytes[..],
            Part::Reference(Reference { sequence, offset_bytes, size_bytes }) => {
                let source = &sources.chunks.get(sequence)?.chunk.payload;
                source.get(usize::from(*offset_bytes)..)?.get(..usize::from(*size_bytes))?
            }
        };
        if payload.len() + bytes.len() > size_bytes {
            return None;
        }
        payload.extend_from_slice(bytes);
    }
    (payload.len() == size_bytes).then_some(payload)
}

/// A range of a batch's payload that equals the bytes at `offset_bytes` of the regular chunk `sequence`.
#[derive(Clone, Debug)]
struct Match {
    range: Range<usize>,
    sequence: u64,
    offset_bytes: usize,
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

    /// Returns the encoded parts of `payload`, the concatenation of `transactions`, if they are shorter.
    /// Marks the chunks of `sources` that they refer to.
    pub fn compress_payload(
        &self,
        now: MonotonicTime,
        sources: &mut Stream,
        transactions: &[Transaction],
        payload: &[u8],
    ) -> Option<Vec<u8>> {
        let (mut parts, mut end_bytes) = (Vec::new(), 0);
        let create_literal =
            |bytes: &[u8]| (!bytes.is_empty()).then(|| Part::Literal(bytes.into()));
        for source in self.list_matches(now, sources, transactions, payload) {
            parts.extend(create_literal(&payload[end_bytes..source.range.start]));
            parts.push(Part::Reference(Reference {
                sequence: source.sequence,
                offset_bytes: source.offset_bytes.try_into().ok()?,
                size_bytes: source.range.len().try_into().ok()?,
            }));
            end_bytes = source.range.end;
        }
        parts.first()?;
        parts.extend(create_literal(&payload[end_bytes..]));
        let encoding = Some(encode(&parts)).filter(|encoding| encoding.len() < payload.len())?;
        for sequence in iter_sources(&parts) {
            sources.chunks.get_mut(&sequence)?.is_source = true;
        }
        Some(encoding)
    }

    /// Returns the matches in ascending order.
    fn list_matches(
        &self,
        now: MonotonicTime,
        sources: &Stream,
        transactions: &[Transaction],
        payload: &[u8],
    ) -> Vec<Match> {
        let mut matches: Vec<Match> = Vec::new();
        for (id, mut rest) in iter_bid_ranges(transactions) {
            let Some(&BidPosition { mut sequence, mut offset_bytes, .. }) = self.positions.get(&id)
            else {
                continue;
            };
            while !rest.is_empty()
                && let Some(stored) = sources.chunks.get(&sequence)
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
