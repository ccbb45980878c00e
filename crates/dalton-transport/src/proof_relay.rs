//! The frozen protocol over which every release serves and fetches configuration proofs.
//!
//! Validators that have committed a switch block run another peer protocol than those that have not,
//! and neither side need be a quorum. So a validator keeps asking each peer without a session for the
//! proof of the next configuration. A proof is public and verifies itself, so the packets are plaintext.
//!
//! A request for a later proof shows that its source holds the next one. If no peer has that address,
//! the validator asks the source, because on an empty disk it may know no running validator.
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
/// After this, an incomplete download from an unknown address yields to another.
const UNKNOWN_SOURCE_TIMEOUT: Duration = Duration::from_secs(1);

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

impl Download {
    fn new(nonces: &mut blake3::OutputReader) -> Self {
        let mut nonce = [0; 8];
        nonces.fill(&mut nonce);
        Self { nonce: u64::from_le_bytes(nonce), chunks: Vec::new() }
    }

    /// Returns `None` unless the chunk is new.
    fn insert_chunk(&mut self, header: Header, chunk: &[u8]) -> Option<()> {
        // A chunk causes a further request, which must not be larger.
        if chunk.len() < CHUNK_BYTES && header.chunk_index != header.chunk_count - 1 {
            return None;
        }
        if self.chunks.is_empty() {
            self.chunks.resize(header.chunk_count.into(), None);
        }
        let slot =
            self.chunks.get_mut(usize::from(header.chunk_index)).filter(|it| it.is_none())?;
        *slot = Some(chunk.to_vec());
        Some(())
    }

    fn is_missing(&self, chunk_index: u8) -> bool {
        self.chunks.get(usize::from(chunk_index)).is_none_or(Option::is_none)
    }

    fn assemble_proof(&self) -> Option<Vec<u8>> {
        let chunks: Option<Vec<_>> = self.chunks.iter().map(Option::as_deref).collect();
        Some(chunks?.concat())
    }

    /// Requests the proof that follows `proofs`.
    fn encode_request(&self, proofs: &[Bytes], chunk_index: u8) -> Vec<u8> {
        let configuration_number = proofs.len() as u64 + 1;
        let header =
            Header { nonce: self.nonce, configuration_number, chunk_index, chunk_count: 0 };
        header.encode_packet(&[0; CHUNK_BYTES])
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum RelayOutput {
    /// A packet for the source of the received one, and no larger.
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
    /// The download from an address of no peer, with the time of its last progress. It stays after
    /// it is complete, which limits the invalid proofs to one per [`UNKNOWN_SOURCE_TIMEOUT`].
    unknown_download: Option<(Instant, Download)>,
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
            unknown_download: None,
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
        self.unknown_download = None;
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
            let download =
                self.downloads.entry(peer).or_insert_with(|| Download::new(&mut self.nonces));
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
        let is_ahead = header.configuration_number > self.proofs.as_ref()?.len() as u64 + 1;
        match header.chunk_count {
            0 if packet.len() < REQUEST_BYTES => None,
            0 if is_ahead && source.is_none() => self.start_unknown_download(now),
            0 => self.answer_request(now, source, header).map(RelayOutput::Answer),
            _ => match self.insert_chunk(header, payload) {
                Some(proof) => Some(RelayOutput::Proof(proof)),
                None => self.continue_unknown_download(now, header, payload),
            },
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

    fn start_unknown_download(&mut self, now: Instant) -> Option<RelayOutput> {
        self.unknown_download.take_if(|(active_at, _)| *active_at + UNKNOWN_SOURCE_TIMEOUT <= now);
        if self.unknown_download.is_some() {
            return None;
        }
        let (_, download) = self.unknown_download.insert((now, Download::new(&mut self.nonces)));
        Some(RelayOutput::Answer(download.encode_request(self.proofs.as_ref()?, 0)))
    }

    /// A source address can be forged, so each chunk causes at most one request.
    fn continue_unknown_download(
        &mut self,
        now: Instant,
        header: Header,
        chunk: &[u8],
    ) -> Option<RelayOutput> {
        let (active_at, download) =
            self.unknown_download.as_mut().filter(|(_, it)| it.nonce == header.nonce)?;
        download.insert_chunk(header, chunk)?;
        *active_at = now;
        if let Some(proof) = download.assemble_proof() {
            return Some(RelayOutput::Proof(proof));
        }
        let request =
            download.encode_request(self.proofs.as_ref()?, header.chunk_index.checked_add(1)?);
        (chunk.len() == CHUNK_BYTES).then_some(RelayOutput::Answer(request))
    }

    fn insert_chunk(&mut self, header: Header, chunk: &[u8]) -> Option<Vec<u8>> {
        let (&peer, download) =
            self.downloads.iter_mut().find(|(_, download)| download.nonce == header.nonce)?;
        let is_first = download.chunks.is_empty();
        download.insert_chunk(header, chunk)?;
        if let Some(proof) = download.assemble_proof() {
            self.downloads.remove(&peer);
            return Some(proof);
        }
        let last_index = header.chunk_index.saturating_add(WINDOW_CHUNK_COUNT);
        let indexes = if is_first { 0..=last_index } else { last_index..=last_index };
        self.request_missing_chunks(peer, indexes.filter(|&index| index < header.chunk_count));
        None
    }

    fn request_missing_chunks(&mut self, peer: ValidatorIndex, indexes: impl Iterator<Item = u8>) {
        let Some(proofs) = &self.proofs else { return };
        let download = &self.downloads[&peer];
        let missing_indexes = indexes.filter(|&index| download.is_missing(index));
        for chunk_index in missing_indexes.take(WINDOW_CHUNK_COUNT.into()) {
            self.requests.push_back((peer, download.encode_request(proofs, chunk_index)));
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
    fn a_request_from_an_unknown_address_starts_a_download_without_amplification() {
        let proof = vec![7; 3 * CHUNK_BYTES + 1];
        let (mut server, mut client) = (create_relay(&[&proof]), create_relay(&[]));
        let (start, request) = (Instant::now(), create_request(2, 0));
        // The source of this one never answers.
        assert!(client.handle_packet(start, None, &request).is_some());
        assert_eq!(client.handle_packet(start, None, &request), None);

        let (now, mut packet) = (start + UNKNOWN_SOURCE_TIMEOUT, request.clone());
        let mut output = client.handle_packet(now, None, &packet);
        while let Some(RelayOutput::Answer(chunk_request)) = output {
            assert!(chunk_request.len() <= packet.len() && client.poll_request().is_none());
            let answer = server.handle_packet(now, Some(PEER), &chunk_request);
            let Some(RelayOutput::Answer(answer)) = answer else { panic!("{answer:?}") };
            packet = answer;
            output = client.handle_packet(now, None, &packet);
        }
        assert_eq!(output, Some(RelayOutput::Proof(proof)));
        // Only a valid proof lets the next download start at once.
        assert_eq!(client.handle_packet(now, None, &packet), None);
        assert_eq!(client.handle_packet(now, None, &request), None);
        client.set_proofs(vec![Bytes::new()]);
        assert_eq!(client.handle_packet(now, None, &request), None);
        assert!(client.handle_packet(now, None, &create_request(3, 0)).is_some());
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
