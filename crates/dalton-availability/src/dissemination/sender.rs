//! Cutting own batches into chunks, and sending them directly or through relays.

use std::sync::Arc;

use dalton_replica::Timer;
use dalton_types::{
    Batch, LinkStatus, MonotonicTime, Signature, SignedBatchId, Transaction, ValidatorMask,
};

use super::compression::BidIndex;
use super::egress_limit::EgressLimit;
use super::message::{BATCH_END_BYTES, CHUNK_OVERHEAD_BYTES, MAX_PAYLOAD_BYTES};
use super::rate::RateEstimate;
use super::routing::{Route, RoutingTable};
use super::store::ChunkStore;
use super::{
    BatchEnd, Chunk, ChunkId, StreamKind, StreamMessage, get_chunk_lifetime, send_message,
};
use crate::Environment;
use crate::batch_builder::MAX_BID_BURST_BYTES;
use crate::flow_control::ChunkOutput;
use crate::timing::{EARLY_LAST_CHUNK_DELAY, LAST_CHUNK_DELAY};

const MIN_DATAGRAM_BYTES: usize = LinkStatus::MIN_DATAGRAM_BYTES;
/// Above its egress budget an owner may still send this many copies: a primary and a backup relay
/// in each of nine regions.
pub(super) const MIN_COPY_LIMIT: usize = 18;
/// An owner uses relays only above this multiple of the median rate. If all owners are equally busy,
/// each would forward as much as it saves.
const HEAVY_OWNER_FACTOR: u64 = 3;
/// What each batch adds to its payload on a link: its end, one more packet, and an announcement.
const BATCH_OVERHEAD_BYTES: u64 = 600;
/// A process numbers its chunks from its clock times this, which is above its predecessor's numbers.
const SEQUENCES_PER_MILLISECOND: u64 = 1024;

/// A batch that its owner has just signed.
#[derive(Clone, Copy, Debug)]
pub struct FlushedBatch<'a> {
    pub batch: &'a Arc<Batch>,
    pub transactions: &'a [Transaction],
    pub signature: Signature,
    pub verifiers: ValidatorMask,
    pub kind: StreamKind,
    /// Whether it holds bids near their cutoff, which never depend on a relay.
    pub has_due_bids: bool,
    /// Whether repeated bids may be sent as references, which can cost a peer one more round trip.
    pub can_use_references: bool,
}

#[derive(Debug, Default)]
struct OutgoingStream {
    last_sequence: Option<u64>,
    /// When to send an unreliable [`StreamMessage::LastChunk`], and when a reliable one.
    announcement_deadlines: [Option<MonotonicTime>; 2],
}

impl OutgoingStream {
    /// Returns the sequence number of the next chunk. The first call fixes that of the first one.
    fn reserve_next_sequence(&mut self, env: &Environment) -> u64 {
        let first_sequence = env.now.to_timestamp().0 * SEQUENCES_PER_MILLISECOND;
        *self.last_sequence.get_or_insert(first_sequence.saturating_sub(1)) + 1
    }
}

/// What has been sent of a batch that has not ended.
#[derive(Debug, Default)]
struct OpenBatch {
    unsent: Vec<u8>,
    sent_bytes: usize,
    chunk_count: u32,
    first_sent_at: Option<MonotonicTime>,
    is_relayed: bool,
    is_urgent: bool,
}

#[derive(Debug)]
pub(super) struct ChunkSender {
    pub routing: RoutingTable,
    pub egress_budget_bytes_per_s: u64,
    pub egress_limit: EgressLimit,
    /// They would discard new batches, and need their bandwidth to catch up.
    pub lagging_peers: ValidatorMask,
    payload_bytes: usize,
    /// By [`StreamKind`].
    streams: [OutgoingStream; 2],
    /// Of the regular stream. A batch of bids is sent at once.
    open_batch: OpenBatch,
    pub bid_index: BidIndex,
    /// Of own chunks, each counted once.
    rate: RateEstimate,
    /// The median over the stake of all owners' rates.
    pub median_bytes_per_s: u64,
    /// The payload that flow control has not counted yet.
    pub output: ChunkOutput,
}

impl ChunkSender {
    pub fn new(egress_budget_bytes_per_s: u64, egress_limit: EgressLimit) -> Self {
        Self {
            routing: RoutingTable::default(),
            egress_budget_bytes_per_s,
            egress_limit,
            lagging_peers: ValidatorMask::EMPTY,
            payload_bytes: MIN_DATAGRAM_BYTES - CHUNK_OVERHEAD_BYTES,
            streams: Default::default(),
            open_batch: OpenBatch::default(),
            bid_index: BidIndex::default(),
            rate: RateEstimate::default(),
            median_bytes_per_s: 0,
            output: ChunkOutput::default(),
        }
    }

    /// A chunk is signed and repaired as a whole, so it must fit the smallest path.
    pub fn update_payload_size(&mut self, links: &[LinkStatus]) {
        let smallest = links.iter().map(|link| link.max_datagram_bytes).min();
        self.payload_bytes = smallest.unwrap_or(0).clamp(MIN_DATAGRAM_BYTES, MAX_PAYLOAD_BYTES)
            - CHUNK_OVERHEAD_BYTES;
    }

    pub fn is_open_batch_relayed(&self) -> bool {
        self.open_batch.is_relayed
    }

    /// Call this before the encoding of `transactions` is appended.
    pub fn index_appended_bids(&mut self, env: &Environment, transactions: &[Transaction]) {
        let unsent_bytes = self.open_batch.unsent.len();
        self.index_bids(env, transactions, |offset_bytes| Some(unsent_bytes + offset_bytes));
    }

    /// `convert_offset` returns the offset of a bid from the start of the next regular chunk, unless it
    /// precedes that.
    fn index_bids(
        &mut self,
        env: &Environment,
        transactions: &[Transaction],
        convert_offset: impl Fn(usize) -> Option<usize>,
    ) {
        let (stream, chunk_bytes) =
            (&mut self.streams[StreamKind::Regular as usize], self.payload_bytes);
        self.bid_index.record_bids(env.now.monotonic, transactions, |offset_bytes| {
            let offset_bytes = convert_offset(offset_bytes)?;
            let sequence = stream.reserve_next_sequence(env) + (offset_bytes / chunk_bytes) as u64;
            Some((sequence, offset_bytes % chunk_bytes))
        });
    }

    pub fn append_payload(
        &mut self,
        env: &mut Environment,
        store: &mut ChunkStore,
        bytes: &[u8],
        burst_chunk_count: usize,
    ) {
        self.output.released_bytes += bytes.len() as u64;
        self.open_batch.unsent.extend_from_slice(bytes);
        if self.open_batch.unsent.len() >= burst_chunk_count * self.payload_bytes {
            let mut open = std::mem::take(&mut self.open_batch);
            self.send_full_chunks(env, store, StreamKind::Regular, &mut open);
            self.open_batch = open;
        }
    }

    /// With `is_loss_likely`, the last chunk is announced early enough for a repair before the close.
    pub fn end_batch(
        &mut self,
        env: &mut Environment,
        store: &mut ChunkStore,
        flushed: FlushedBatch,
        is_loss_likely: bool,
    ) {
        let FlushedBatch { batch, transactions, signature, verifiers, kind, has_due_bids, .. } =
            flushed;
        let now = env.now.monotonic;
        // The builder may have cut the batch short, and the peers drop the chunks of an old one.
        let is_usable = |open: &OpenBatch| {
            open.sent_bytes <= batch.payload.len()
                && open.first_sent_at.is_none_or(|at| now < at + get_chunk_lifetime(env) / 2)
        };
        let open = (kind == StreamKind::Regular).then(|| std::mem::take(&mut self.open_batch));
        let mut open = open.filter(is_usable).unwrap_or_default();
        self.output.released_bytes += BATCH_OVERHEAD_BYTES
            + batch.payload.len().saturating_sub(open.sent_bytes + open.unsent.len()) as u64;
        (open.unsent, open.is_urgent) = (batch.payload[open.sent_bytes..].to_vec(), has_due_bids);
        if kind == StreamKind::Regular {
            self.index_bids(env, transactions, |offset| offset.checked_sub(open.sent_bytes));
        } else if flushed.can_use_references && batch.payload.len() as u64 >= MAX_BID_BURST_BYTES {
            // Fewer bids cost the links little, and so need not depend on an earlier chunk.
            let sources = store.get_regular_stream_mut(env.identity.index);
            if let Some(parts) =
                self.bid_index.compress_payload(now, sources, transactions, &batch.payload)
            {
                self.output.released_bytes -= (batch.payload.len() - parts.len()) as u64;
                open.unsent = parts;
            }
        }
        self.send_full_chunks(env, store, kind, &mut open);
        let mut tail = std::mem::take(&mut open.unsent);
        if tail.len() + BATCH_END_BYTES > self.payload_bytes {
            self.send_chunk(env, store, kind, &mut open, std::mem::take(&mut tail), None);
        }
        let signed_id = SignedBatchId { id: batch.id, signature };
        let end = BatchEnd { signed_id, verifiers, earlier_chunk_count: open.chunk_count };
        self.send_chunk(env, store, kind, &mut open, tail, Some(end));

        let early_deadline = (is_loss_likely || has_due_bids).then(|| now + EARLY_LAST_CHUNK_DELAY);
        self.streams[kind as usize].announcement_deadlines =
            [early_deadline, Some(now + LAST_CHUNK_DELAY)];
        self.announce_last_chunks(env);
    }

    /// Sends the announcements that are due, and schedules the others.
    pub fn announce_last_chunks(&mut self, env: &mut Environment) {
        let recipients = self.list_recipients(env);
        for (stream, kind) in self.streams.iter_mut().zip([StreamKind::Regular, StreamKind::Bids]) {
            let Some(sequence) = stream.last_sequence else { continue };
            let id = ChunkId { owner: env.identity.index, kind, sequence };
            for (deadline, is_reliable) in
                stream.announcement_deadlines.iter_mut().zip([false, true])
            {
                if deadline.take_if(|deadline| *deadline <= env.now.monotonic).is_some() {
                    for peer in recipients.iter_indexes() {
                        send_message(env, peer, StreamMessage::LastChunk { id, is_reliable });
                    }
                }
                deadline.inspect(|&deadline| env.timers.schedule(Timer::Stream, deadline));
            }
        }
    }

    fn list_recipients(&self, env: &Environment) -> ValidatorMask {
        ValidatorMask::from_count(env.identity.context.validators.get_count())
            - env.peers.list_silent_peers(env.now.monotonic)
            - self.lagging_peers
            - env.identity.index.into()
    }

    fn send_full_chunks(
        &mut self,
        env: &mut Environment,
        store: &mut ChunkStore,
        kind: StreamKind,
        open: &mut OpenBatch,
    ) {
        let mut unsent = std::mem::take(&mut open.unsent);
        for payload in unsent.chunks_exact(self.payload_bytes) {
            self.send_chunk(env, store, kind, open, payload.to_vec(), None);
        }
        unsent.drain(..unsent.len() - unsent.len() % self.payload_bytes);
        open.unsent = unsent;
    }

    fn send_chunk(
        &mut self,
        env: &mut Environment,
        store: &mut ChunkStore,
        kind: StreamKind,
        open: &mut OpenBatch,
        payload: Vec<u8>,
        end: Option<BatchEnd>,
    ) {
        let recipients = self.list_recipients(env);
        self.rate.record_bytes(env.now.monotonic, payload.len() + CHUNK_OVERHEAD_BYTES);
        let bytes_per_s = self.rate.get_bytes_per_s(env.now.monotonic).max(1);
        let affordable_count = (self.egress_budget_bytes_per_s / bytes_per_s) as usize;
        let is_heavy = bytes_per_s > HEAVY_OWNER_FACTOR * self.median_bytes_per_s;
        let uses_relays = !open.is_urgent
            && (is_heavy || self.egress_budget_bytes_per_s == 0)
            && affordable_count < recipients.get_count();
        open.sent_bytes += payload.len();
        open.chunk_count += 1;
        open.first_sent_at.get_or_insert(env.now.monotonic);
        open.is_relayed |= uses_relays;

        let stream = &mut self.streams[kind as usize];
        let sequence = stream.reserve_next_sequence(env);
        *stream = OutgoingStream { last_sequence: Some(sequence), ..OutgoingStream::default() };
        let id = ChunkId { owner: env.identity.index, kind, sequence };
        let mut chunk = Chunk { id, uses_relays, end, payload, signature: Signature::ZERO };
        chunk.sign_content(&env.identity.context, env.identity.signer.as_ref());
        let (sent_bytes, chunk) = (chunk.payload.len(), Arc::new(chunk));
        self.output.sent_bytes += sent_bytes as u64;
        self.output.direct_chunk_count += usize::from(!uses_relays);

        // The end goes directly, so that every peer learns what it lacks whatever its relays do.
        let routes = if uses_relays && end.is_none() {
            let max_copy_count = affordable_count.max(MIN_COPY_LIMIT);
            self.routing.plan_routes(&env.peers, id, recipients, max_copy_count)
        } else {
            recipients.iter_indexes().map(Route::direct).collect()
        };
        if is_heavy {
            self.egress_limit.charge_chunk(
                env.now.monotonic,
                sent_bytes,
                routes.len(),
                end.is_some(),
            );
        }
        for Route { recipient, relay_targets } in routes {
            let message = StreamMessage::Chunk { chunk: Arc::clone(&chunk), relay_targets };
            send_message(env, recipient, message);
        }
        store.insert_own_chunk(env.now.monotonic, chunk);
    }
}
