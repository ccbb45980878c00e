//! Answering peers, one message per peer in turn and within one rate limit.

use std::collections::VecDeque;
use std::time::Duration;

use dalton_types::{
    CertifiedHeader, Digest, Height, MonotonicTime, SNAPSHOT_CHUNK_BYTES, SnapshotId,
    ValidatorIndex, get_encoded_size,
};

use crate::message::{
    HISTORY_RESPONSE_BYTES, MAX_CONFIGURATIONS_PER_MESSAGE, get_block_bytes, get_transfer_duration,
};
use crate::{Host, SnapshotOffer, SyncMessage, SyncRequest};

/// Over all peers. It is a quarter of a 1 Gbit/s link.
const BYTES_PER_SECOND: u64 = 32 << 20;
/// The unused allowance that is kept, so that small messages need no wake-up each.
const BURST_BYTES: u64 = 256 << 10;
/// Stands for the disk read behind a message.
const MESSAGE_OVERHEAD_BYTES: u64 = 4 << 10;
/// A further request is dropped, and times out. An honest peer has at most six.
const MAX_REQUESTS_PER_PEER: usize = 16;
/// Requests must not make a validator read a damaged snapshot over and over.
const OFFER_RETRY_INTERVAL: Duration = Duration::from_secs(5);

struct Client {
    peer: ValidatorIndex,
    requests: VecDeque<SyncRequest>,
    /// The rest of the answer to one request.
    messages: VecDeque<SyncMessage>,
}

#[derive(Default)]
pub struct Server {
    clients: VecDeque<Client>,
    next_send_at: MonotonicTime,
    /// The chunk digests of the snapshot that was offered last.
    offered: Option<(SnapshotId, Vec<Digest>)>,
    /// Set if those digests are missing or wrong.
    offer_retry_at: Option<MonotonicTime>,
    /// The last stored height at the last attempt to read those digests.
    attempt_height: Height,
}

impl Server {
    pub fn queue_request(&mut self, peer: ValidatorIndex, request: SyncRequest) {
        match self.clients.iter_mut().find(|client| client.peer == peer) {
            Some(client) if client.requests.len() >= MAX_REQUESTS_PER_PEER => {}
            Some(client) => client.requests.push_back(request),
            None => {
                let (requests, messages) = (VecDeque::from([request]), VecDeque::new());
                self.clients.push_back(Client { peer, requests, messages });
            }
        }
    }

    pub fn get_deadline(&self) -> Option<MonotonicTime> {
        (!self.clients.is_empty()).then_some(self.next_send_at)
    }

    pub fn send_due_messages(&mut self, now: MonotonicTime, host: &mut impl Host) {
        let burst = get_transfer_duration(BURST_BYTES, BYTES_PER_SECOND);
        self.next_send_at = self.next_send_at.max(now.add_ns(-(burst.as_nanos() as i64)));
        while self.next_send_at <= now
            && let Some(mut client) = self.clients.pop_front()
        {
            if client.messages.is_empty()
                && let Some(request) = client.requests.pop_front()
            {
                client.messages = self.answer_request(now, request, host).into();
            }
            let Some(message) = client.messages.pop_front() else { continue };
            let size_bytes = get_encoded_size(&message) as u64 + MESSAGE_OVERHEAD_BYTES;
            self.next_send_at =
                self.next_send_at + get_transfer_duration(size_bytes, BYTES_PER_SECOND);
            host.send_message(client.peer, message);
            if !client.messages.is_empty() || !client.requests.is_empty() {
                self.clients.push_back(client);
            }
        }
    }

    fn answer_request(
        &mut self,
        now: MonotonicTime,
        request: SyncRequest,
        host: &mut impl Host,
    ) -> Vec<SyncMessage> {
        let mut messages = Vec::new();
        match request {
            SyncRequest::Configurations { configuration_number } => {
                messages.extend(list_configurations(configuration_number, host));
            }
            SyncRequest::Ancestry { configuration_number } => {
                messages
                    .extend(host.read_ancestry(configuration_number).map(SyncMessage::Ancestry));
            }
            SyncRequest::Offer { configuration_number } => {
                messages.extend(list_configurations(configuration_number, host));
                messages.push(SyncMessage::Offer(self.create_offer(now, host).map(Box::new)));
            }
            SyncRequest::Chunk { height, index } => {
                let bytes = host.read_chunk(height, index).unwrap_or_default();
                let is_offered = |(id, digests): &(SnapshotId, Vec<_>)| {
                    id.height == height && (index as usize) < digests.len()
                };
                if bytes.is_empty() && self.offered.as_ref().is_some_and(is_offered) {
                    self.offer_retry_at.get_or_insert(now + OFFER_RETRY_INTERVAL);
                }
                messages.push(SyncMessage::Chunk { height, index, bytes });
            }
            SyncRequest::History { configuration_number, first_height, last_height, skips_gap } => {
                messages.extend(list_configurations(configuration_number, host));
                let mut total_bytes = 0;
                let top_gap = (skips_gap && last_height <= host.get_last_height())
                    .then(|| host.list_gaps(last_height).pop())
                    .flatten();
                let top_gap = top_gap.filter(|gap| gap.contains(&last_height.0));
                let top_height = top_gap.map_or(last_height.0, |gap| gap.start - 1);
                for height in (first_height.0..=top_height).rev().map(Height) {
                    let Some(record) = host.read_record(height) else { break };
                    let Some(batches) = host.read_batches(height) else { break };
                    total_bytes += get_block_bytes(&record);
                    messages.push(SyncMessage::HistoryRecord(Box::new(record)));
                    messages.extend(batches.into_iter().map(SyncMessage::HistoryBatch));
                    if total_bytes >= HISTORY_RESPONSE_BYTES {
                        break;
                    }
                }
                messages.push(SyncMessage::HistoryEnd { last_height });
            }
        }
        messages
    }

    fn create_offer(&mut self, now: MonotonicTime, host: &mut impl Host) -> Option<SnapshotOffer> {
        let record = host.read_record(host.get_last_height())?;
        let id = record.header.snapshot;
        if self.offered.as_ref().is_none_or(|(offered_id, _)| *offered_id != id)
            || self.offer_retry_at.is_some_and(|retry_at| now >= retry_at)
        {
            // A halted chain names no later snapshot, and this may be the only validator with state.
            let height = record.header.height;
            if std::mem::replace(&mut self.attempt_height, height) == height {
                host.rebuild_snapshot(id.height);
            }
            let digests = hash_chunks(id.height, host).unwrap_or_default();
            let is_valid = SnapshotId::compute_digest(&digests) == id.digest;
            self.offer_retry_at = (!is_valid).then(|| now + OFFER_RETRY_INTERVAL);
            self.offered = Some((id, digests));
        }
        let (_, chunk_digests) = self.offered.clone()?;
        let block = CertifiedHeader { header: record.header, proof: record.proof };
        self.offer_retry_at.is_none().then_some(SnapshotOffer { block, chunk_digests })
    }
}

fn hash_chunks(height: Height, host: &impl Host) -> Option<Vec<Digest>> {
    let mut digests = Vec::new();
    loop {
        let chunk = host.read_chunk(height, digests.len() as u32)?;
        digests.extend((!chunk.is_empty()).then(|| Digest::hash_bulk(&chunk)));
        if chunk.len() < SNAPSHOT_CHUNK_BYTES {
            return Some(digests);
        }
    }
}

fn list_configurations(known_number: u64, host: &impl Host) -> Option<SyncMessage> {
    let chain = host.get_configurations();
    let later = chain.get_proofs().get(usize::try_from(known_number).ok()?..)?;
    let proofs: Vec<_> = later.iter().take(MAX_CONFIGURATIONS_PER_MESSAGE).cloned().collect();
    (!proofs.is_empty()).then_some(SyncMessage::Configurations(proofs))
}
