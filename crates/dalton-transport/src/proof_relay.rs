//! The frozen protocol over which every release serves and fetches configuration proofs.
//!
//! Validators that have committed a switch block run another peer protocol than those that have not,
//! and neither side need be a quorum. So a validator keeps asking each peer without a session for the
//! proof of the next configuration. A proof is public and verifies itself, so the packets are plaintext.
//!
//! **No release may change these packets.** `docs/network.md` has their bytes.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::{Buf, Bytes};
use dalton_types::{ValidatorIndex, ValidatorMask};

use crate::rate_limiter::RateLimiter;

const MAGIC: &[u8; 8] = b"DALTONUP";
const CHUNK_BYTES: usize = 1024;
/// The length of a request, and so the largest of an answer.
const REQUEST_BYTES: usize = 26 + CHUNK_BYTES;
const REQUEST_INTERVAL: Duration = Duration::from_millis(200);
const PEERS_PER_TICK: usize = 4;
const WINDOW_CHUNK_COUNT: u8 = 16;
/// For each peer's addresses, and for all other addresses together.
const ANSWERS_PER_S: f64 = 256.0;

#[derive(Clone, Copy)]
struct Header {
    /// Random for each download, so that only the recipient of a request can answer it.
    nonce: u64,
    configuration_number: u64,
    chunk_index: u8,
    /// 0 in a request.
    chunk_count: u8,
}

impl Header {
    fn encode_packet(self, payload: &[u8]) -> Vec<u8> {
        let (nonce, number) = (self.nonce.to_le_bytes(), self.configuration_number.to_le_bytes());
        [&MAGIC[..], &nonce, &number, &[self.chunk_index, self.chunk_count], payload].concat()
    }

    fn decode_packet(packet: &[u8]) -> Option<(Self, &[u8])> {
        let mut fields = packet.strip_prefix(MAGIC).filter(|_| packet.len() <= REQUEST_BYTES)?;
        let header = Self {
            nonce: fields.try_get_u64_le().ok()?,
            configuration_number: fields.try_get_u64_le().ok()?,
            chunk_index: fields.try_get_u8().ok()?,
            chunk_count: fields.try_get_u8().ok()?,
        };
        Some((header, fields))
    }
}

struct Download {
    nonce: u64,
    /// Empty until the first answer.
    chunks: Vec<Option<Vec<u8>>>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum RelayOutput {
    /// A packet for the source of the request.
    Answer(Vec<u8>),
    /// The unverified encoding of the next [`dalton_types::ConfigurationProof`].
    Proof(Vec<u8>),
}

/// It neither requests nor answers before [`Self::set_proofs`].
pub struct ProofRelay {
    /// Element `i` proves configuration `i + 1`.
    proofs: Option<Vec<Bytes>>,
    nonces: blake3::OutputReader,
    downloads: BTreeMap<ValidatorIndex, Download>,
    request_times: BTreeMap<ValidatorIndex, Instant>,
    requests: VecDeque<(ValidatorIndex, Vec<u8>)>,
    answer_limiters: BTreeMap<Option<ValidatorIndex>, RateLimiter>,
}

impl ProofRelay {
    /// `seed` must be secret.
    pub fn new(seed: &[u8; 32]) -> Self {
        Self {
            proofs: None,
            nonces: blake3::Hasher::new_keyed(seed).finalize_xof(),
            downloads: BTreeMap::new(),
            request_times: BTreeMap::new(),
            requests: VecDeque::new(),
            answer_limiters: BTreeMap::new(),
        }
    }

    pub fn is_relay_packet(packet: &[u8]) -> bool {
        packet.starts_with(MAGIC)
    }

    /// `proofs` are the encodings of all verified proofs, from that of configuration 1 on.
    pub fn set_proofs(&mut self, proofs: Vec<Bytes>) {
        self.proofs = Some(proofs);
        self.downloads.clear();
        self.request_times.clear();
    }

    /// Call this every [`dalton_types::LINK_STATUS_INTERVAL`].
    pub fn handle_tick(&mut self, now: Instant, disconnected_peers: ValidatorMask) {
        self.downloads.retain(|&peer, _| disconnected_peers.contains(peer));
        let mut due_peers: Vec<_> = (disconnected_peers.iter_indexes())
            .map(|peer| (self.request_times.get(&peer).copied(), peer))
            .filter(|(requested_at, _)| requested_at.is_none_or(|at| at + REQUEST_INTERVAL <= now))
            .collect();
        due_peers.sort();
        for (_, peer) in due_peers.into_iter().take(PEERS_PER_TICK) {
            self.request_times.insert(peer, now);
            let download = self.downloads.entry(peer).or_insert_with(|| {
                let mut nonce = [0; 8];
                self.nonces.fill(&mut nonce);
                Download { nonce: u64::from_le_bytes(nonce), chunks: Vec::new() }
            });
            let chunk_count = download.chunks.len().max(1) as u8;
            self.request_missing_chunks(peer, 0..chunk_count);
        }
    }

    /// `source` is the peer that has the packet's source address.
    pub fn handle_packet(
        &mut self,
        now: Instant,
        source: Option<ValidatorIndex>,
        packet: &[u8],
    ) -> Option<RelayOutput> {
        let (header, payload) = Header::decode_packet(packet)?;
        match header.chunk_count {
            0 if packet.len() < REQUEST_BYTES => None,
            0 => self.answer_request(now, source, header).map(RelayOutput::Answer),
            _ => self.insert_chunk(header, payload).map(RelayOutput::Proof),
        }
    }

    /// Returns a packet for each address of a peer. Drain this after the other calls.
    pub fn poll_request(&mut self) -> Option<(ValidatorIndex, Vec<u8>)> {
        self.requests.pop_front()
    }

    fn answer_request(
        &mut self,
        now: Instant,
        source: Option<ValidatorIndex>,
        header: Header,
    ) -> Option<Vec<u8>> {
        let proof_index = usize::try_from(header.configuration_number).ok()?.checked_sub(1)?;
        let mut chunks = self.proofs.as_ref()?.get(proof_index)?.chunks(CHUNK_BYTES);
        let chunk_count = u8::try_from(chunks.len()).ok()?;
        let chunk = chunks.nth(header.chunk_index.into())?;
        let limiter = self.answer_limiters.entry(source).or_insert_with(|| RateLimiter::new(now));
        (limiter.refill_balance(now, ANSWERS_PER_S, ANSWERS_PER_S) > 0).then(|| {
            limiter.spend_tokens(1);
            Header { chunk_count, ..header }.encode_packet(chunk)
        })
    }

    fn insert_chunk(&mut self, header: Header, chunk: &[u8]) -> Option<Vec<u8>> {
        // A chunk causes a further request, which must not be larger.
        if chunk.len() < CHUNK_BYTES && header.chunk_index != header.chunk_count - 1 {
            return None;
        }
        let (&peer, Download { chunks, .. }) =
            self.downloads.iter_mut().find(|(_, download)| download.nonce == header.nonce)?;
        let is_first = chunks.is_empty();
        if is_first {
            chunks.resize(header.chunk_count.into(), None);
        }
        let slot = chunks.get_mut(usize::from(header.chunk_index)).filter(|slot| slot.is_none())?;
        *slot = Some(chunk.to_vec());
        if chunks.iter().all(Option::is_some) {
            return Some(
                self.downloads.remove(&peer)?.chunks.into_iter().flatten().flatten().collect(),
            );
        }
        let last_index = header.chunk_index.saturating_add(WINDOW_CHUNK_COUNT);
        let indexes = if is_first { 0..=last_index } else { last_index..=last_index };
        self.request_missing_chunks(peer, indexes.filter(|&index| index < header.chunk_count));
        None
    }

    fn request_missing_chunks(&mut self, peer: ValidatorIndex, indexes: impl Iterator<Item = u8>) {
        let Some(proofs) = &self.proofs else { return };
        let (download, configuration_number) = (&self.downloads[&peer], proofs.len() as u64 + 1);
        let is_missing =
            |&index: &u8| download.chunks.get(usize::from(index)).is_none_or(Option::is_none);
        for chunk_index in indexes.filter(is_missing).take(WINDOW_CHUNK_COUNT.into()) {
            let header =
                Header { nonce: download.nonce, configuration_number, chunk_index, chunk_count: 0 };
            self.requests.push_back((peer, header.encode_packet(&[0; CHUNK_BYTES])));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PEER: ValidatorIndex = ValidatorIndex(1);

    fn create_relay(proofs: &[&[u8]]) -> ProofRelay {
        let mut relay = ProofRelay::new(&[0; 32]);
        relay.set_proofs(proofs.iter().copied().map(Bytes::copy_from_slice).collect());
        relay
    }

    fn create_request(configuration_number: u8, chunk_index: u8) -> Vec<u8> {
        let fields = [configuration_number, 0, 0, 0, 0, 0, 0, 0, chunk_index, 0];
        [&b"DALTONUP12345678"[..], &fields, &[0; 1024]].concat()
    }

    #[test]
    fn the_packets_have_their_frozen_bytes() {
        let mut server = create_relay(&[b"first", &[7; 1027]]);
        let mut send_packet = |packet: &[u8]| server.handle_packet(Instant::now(), None, packet);
        let expected = b"DALTONUP12345678\x02\0\0\0\0\0\0\0\x01\x02\x07\x07\x07".to_vec();
        let request = create_request(2, 1);
        assert_eq!(send_packet(&request), Some(RelayOutput::Answer(expected)));
        assert!((0..request.len()).all(|length| send_packet(&request[..length]).is_none()));
        for (configuration_number, chunk_index) in [(0, 0), (3, 0), (2, 2)] {
            assert_eq!(send_packet(&create_request(configuration_number, chunk_index)), None);
        }
    }

    #[test]
    fn a_flood_from_other_addresses_leaves_each_peer_its_answers() {
        let (mut server, now) = (create_relay(&[b"proof"]), Instant::now());
        for source in [None, Some(PEER)] {
            let send_request = |_| server.handle_packet(now, source, &create_request(1, 0));
            assert_eq!((0..1000).filter_map(send_request).count(), 256);
        }
    }

    #[test]
    fn the_largest_proof_arrives_despite_loss_and_forged_answers() {
        let proof: Vec<u8> = (0..255 * CHUNK_BYTES).map(|index| (index % 251) as u8).collect();
        for (loss_period, max_tick_count) in [(usize::MAX, 1), (3, 20)] {
            let (mut server, mut client) = (create_relay(&[b"", &proof]), create_relay(&[b""]));
            let (start, mut packet_count) = (Instant::now(), 0);
            let output = (0..max_tick_count).find_map(|tick| {
                let now = start + tick * REQUEST_INTERVAL;
                client.handle_tick(now, PEER.into());
                loop {
                    let (_, request) = client.poll_request()?;
                    packet_count += 1;
                    let answer = server.handle_packet(now, None, &request);
                    let Some(RelayOutput::Answer(answer)) = answer else { continue };
                    let mut forged = answer.clone();
                    (forged[8], forged[30]) = (!forged[8], !forged[30]);
                    assert_eq!(client.handle_packet(now, Some(PEER), &forged), None);
                    if packet_count % loss_period != 0
                        && let Some(output) = client.handle_packet(now, None, &answer)
                    {
                        return Some(output);
                    }
                }
            });
            assert!(output == Some(RelayOutput::Proof(proof.clone())), "{loss_period}");
        }
    }
}
