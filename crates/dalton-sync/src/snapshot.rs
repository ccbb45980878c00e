//! Finding a certified snapshot, and downloading its chunks from all peers that have them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use dalton_types::{
    Digest, Height, MonotonicTime, SNAPSHOT_DISTANCE_BLOCKS, SnapshotId, ValidatorIndex,
};

use crate::sources::Sources;
use crate::{Host, Progress, SnapshotOffer, SyncMessage, SyncRequest};

/// A snapshot must skip at least the snapshot interval divided by this, unless ordinary catch-up is
/// stalled. The interval stands for the cost of a snapshot.
const MIN_SKIP_DIVISOR: u64 = 4;
/// How far an offer's header may lie below a height that an honest peer has committed.
const MAX_OFFER_AGE_BLOCKS: u64 = 64;
/// Without a commit for this long, any newer snapshot will do: peers may lack the next block.
const STALL_THRESHOLD: Duration = Duration::from_secs(5);
const OFFER_INTERVAL: Duration = Duration::from_millis(500);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// The timeout doubles after each download that stalls, up to this many times, for slow links.
const MAX_TIMEOUT_DOUBLINGS: u32 = 4;
/// A download without a valid chunk for this many timeouts is abandoned: peers delete snapshots.
const STALL_TIMEOUT_COUNT: u32 = 4;
/// A peer gets one request until it has answered, so a Byzantine validator delays one chunk.
const MAX_CHUNKS_PER_PEER: usize = 4;
const MAX_CHUNKS_IN_FLIGHT: usize = 64;

#[derive(Default)]
pub struct SnapshotFetcher {
    sources: Sources,
    /// The peer that was asked for an offer, and when.
    offer_request: Option<(ValidatorIndex, MonotonicTime)>,
    next_offer_at: MonotonicTime,
    download: Option<Download>,
    stall_count: u32,
    last_commit: (Height, MonotonicTime),
}

struct Download {
    height: Height,
    digests: Vec<Digest>,
    chunks: BTreeMap<u32, Bytes>,
    unrequested: BTreeSet<u32>,
    in_flight: BTreeMap<u32, (ValidatorIndex, MonotonicTime)>,
    peers: BTreeMap<ValidatorIndex, PeerState>,
    last_chunk_at: MonotonicTime,
}

#[derive(Clone, Copy)]
enum PeerState {
    Answering,
    SuspendedUntil(MonotonicTime),
}

impl SnapshotFetcher {
    pub fn is_busy(&self) -> bool {
        self.offer_request.is_some() || self.download.is_some()
    }

    pub fn send_requests(&mut self, now: MonotonicTime, progress: &Progress, host: &mut impl Host) {
        if self.last_commit.0 != progress.committed_height || progress.peer_heights.is_empty() {
            self.last_commit = (progress.committed_height, now);
        }
        let timeout = self.get_timeout();
        if let Some(download) = &mut self.download {
            if download.height <= progress.committed_height {
                self.download = None;
            } else if now >= download.last_chunk_at + timeout * STALL_TIMEOUT_COUNT {
                tracing::warn!(height = %download.height, "no peer supplies the snapshot's chunks");
                self.stall_count = (self.stall_count + 1).min(MAX_TIMEOUT_DOUBLINGS);
                self.download = None;
            } else {
                return download.request_chunks(now, timeout, progress, host);
            }
        }
        let is_lost = |&mut (source, asked_at): &mut (_, MonotonicTime)| {
            now >= asked_at + 2 * timeout
                || !progress.peer_heights.iter().any(|(peer, _)| *peer == source)
        };
        if let Some((source, asked_at)) = self.offer_request.take_if(is_lost) {
            self.sources.record_result(source, asked_at, now, false);
        }
        let iter_candidates = |min_height: Height| {
            let min_claim =
                min_height.add_blocks(SNAPSHOT_DISTANCE_BLOCKS).max(progress.witnessed_height);
            let peers = progress.peer_heights.iter();
            peers.filter(move |(_, height)| *height >= min_claim).map(|(peer, _)| *peer)
        };
        // The first test spares a validator that is up to date from reading its disk.

        if self.offer_request.is_none()
            && now >= self.next_offer_at
            && iter_candidates(progress.committed_height).next().is_some()
            && let Some(source) = self
                .sources
                .select_source(iter_candidates(self.get_min_height(now, progress, host)))
        {
            let configuration_number = host.get_configurations().get_latest().configuration_number;
            let request = SyncRequest::Offer { configuration_number };
            host.send_message(source, SyncMessage::Request(request));
            (self.offer_request, self.next_offer_at) = (Some((source, now)), now + OFFER_INTERVAL);
        }
    }

    pub fn handle_offer(
        &mut self,
        now: MonotonicTime,
        sender: ValidatorIndex,
        offer: Option<Box<SnapshotOffer>>,
        progress: &Progress,
        host: &impl Host,
    ) {
        let Some((_, asked_at)) = self.offer_request.take_if(|(source, _)| *source == sender)
        else {
            return;
        };
        // The keys of earlier configurations may have leaked. Their only header that counts is the one
        // that proves the latest configuration, which may need this validator for its first block.
        let chain = host.get_configurations();
        let boundary_header = chain.get_proofs().last().map(|proof| &proof.block.header);
        // An old header could name a snapshot that honest peers have deleted.
        let offer = offer.filter(|offer| {
            let header = &offer.block.header;
            header.snapshot.height >= self.get_min_height(now, progress, host)
                && header.height.add_blocks(MAX_OFFER_AGE_BLOCKS) >= progress.witnessed_height
                && SnapshotId::compute_digest(&offer.chunk_digests) == header.snapshot.digest
                && (Some(header) == boundary_header
                    || offer.block.verify(chain.get_latest()).is_ok())
        });
        self.sources.record_result(sender, asked_at, now, offer.is_some());
        self.download = offer.map(|offer| {
            let (height, chunk_count) =
                (offer.block.header.snapshot.height, offer.chunk_digests.len());
            tracing::info!(%height, chunk_count, "downloading a snapshot");
            Download {
                height,
                digests: offer.chunk_digests,
                chunks: BTreeMap::new(),
                unrequested: (0..chunk_count as u32).collect(),
                in_flight: BTreeMap::new(),
                peers: BTreeMap::new(),
                last_chunk_at: now,
            }
        });
    }

    /// Returns the snapshot's height and chunks once it is complete.
    pub fn handle_chunk(
        &mut self,
        now: MonotonicTime,
        sender: ValidatorIndex,
        (height, index): (Height, u32),
        bytes: Bytes,
    ) -> Option<(Height, Vec<Bytes>)> {
        let timeout = self.get_timeout();
        let download = self.download.as_mut().filter(|download| download.height == height)?;
        download.add_chunk(now, timeout, sender, index, bytes);
        let complete =
            self.download.take_if(|download| download.chunks.len() == download.digests.len());
        complete.map(|download| (height, download.chunks.into_values().collect()))
    }

    fn get_timeout(&self) -> Duration {
        REQUEST_TIMEOUT * (1 << self.stall_count)
    }

    fn get_min_height(&self, now: MonotonicTime, progress: &Progress, host: &impl Host) -> Height {
        let held_height = progress.committed_height.max(host.get_snapshot_height());
        let interval_blocks =
            host.get_configurations().get_latest().parameters.snapshot_interval_blocks;
        let is_stalled = now >= self.last_commit.1 + STALL_THRESHOLD;
        held_height.add_blocks(if is_stalled { 1 } else { interval_blocks / MIN_SKIP_DIVISOR })
    }
}

impl Download {
    fn request_chunks(
        &mut self,
        now: MonotonicTime,
        timeout: Duration,
        progress: &Progress,
        host: &mut impl Host,
    ) {
        let is_late = |_: &u32, (_, asked_at): &mut (_, MonotonicTime)| now >= *asked_at + timeout;
        for (index, (peer, _)) in self.in_flight.extract_if(.., is_late).collect::<Vec<_>>() {
            self.record_failure(now, timeout, peer, index);
        }
        for &(peer, claimed_height) in &progress.peer_heights {
            let window = match self.peers.get(&peer) {
                _ if claimed_height < self.height => 0,
                Some(PeerState::SuspendedUntil(end)) if now < *end => 0,
                Some(PeerState::Answering) => MAX_CHUNKS_PER_PEER,
                _ => 1,
            };
            let request_count =
                self.in_flight.values().filter(|(source, _)| *source == peer).count();
            for _ in request_count..window {
                if self.in_flight.len() >= MAX_CHUNKS_IN_FLIGHT {
                    return;
                }
                let Some(index) = self.unrequested.pop_first() else { return };
                self.in_flight.insert(index, (peer, now));
                let request = SyncRequest::Chunk { height: self.height, index };
                host.send_message(peer, SyncMessage::Request(request));
            }
        }
    }

    /// A valid chunk is accepted after its timeout too.
    fn add_chunk(
        &mut self,
        now: MonotonicTime,
        timeout: Duration,
        sender: ValidatorIndex,
        index: u32,
        bytes: Bytes,
    ) {
        let Some(digest) = self.digests.get(index as usize) else { return };
        let is_awaited = self.in_flight.get(&index).is_some_and(|(peer, _)| *peer == sender);
        if self.chunks.contains_key(&index) {
            return;
        }
        if Digest::hash_bulk(&bytes) == *digest {
            self.chunks.insert(index, bytes);
            self.in_flight.remove(&index);
            self.unrequested.remove(&index);
            self.last_chunk_at = now;
            self.peers.extend(is_awaited.then_some((sender, PeerState::Answering)));
        } else if is_awaited {
            self.in_flight.remove(&index);
            self.record_failure(now, timeout, sender, index);
        }
    }

    fn record_failure(
        &mut self,
        now: MonotonicTime,
        timeout: Duration,
        peer: ValidatorIndex,
        index: u32,
    ) {
        tracing::debug!(%peer, index, "a snapshot chunk is late, missing or invalid");
        self.unrequested.insert(index);
        self.peers.insert(peer, PeerState::SuspendedUntil(now + 2 * timeout));
    }
}
