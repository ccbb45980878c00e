//! The frozen protocol's packets, from a peer that knows the nonce of the download.

use std::time::{Duration, Instant};

use dalton_transport::{ProofRelay, RelayOutput};
use dalton_types::{ConfigurationProof, ValidatorIndex, decode, encode};

use crate::decode_canonical;

const PEER: ValidatorIndex = ValidatorIndex(1);
const CHUNK_BYTES: u16 = 1024;
/// The magic and the nonce.
const PREFIX_BYTES: usize = 16;
/// The 16 requests that the first answer of a download starts.
const WINDOW_BYTES: usize = 16 * 1050;

/// Whether a tick precedes the packet, its bytes after the prefix, and the number of zeros after those.
type Step = (bool, Vec<u8>, u16);

fn create_step(configuration_number: u64, index: u8, chunk_count: u8, zero_count: u16) -> Step {
    (false, encode(&(configuration_number, index, chunk_count)), zero_count)
}

pub fn create_step_lists() -> Vec<Vec<u8>> {
    let create_download = |(count, chunk_bytes)| {
        encode(&Vec::from_iter((0..count).map(|index| create_step(2, index, count, chunk_bytes))))
    };
    let requests = Vec::from_iter((0..3).map(|index| create_step(1, index, 0, CHUNK_BYTES)));
    let downloads = [(1, 500), (3, CHUNK_BYTES), (40, CHUNK_BYTES), (40, 0)].map(create_download);
    downloads.into_iter().chain([encode(&requests)]).collect()
}

pub fn check_steps(input: &[u8]) {
    let steps: Vec<Step> = decode(input).unwrap_or_else(|_| vec![(false, input.to_vec(), 0)]);
    let (mut relay, mut now) = (ProofRelay::new(&[0; 32]), Instant::now());
    relay.set_proofs(vec![vec![7; 1500].into()]);
    let (mut prefix, mut credit_bytes) = (Vec::new(), 0);
    for (has_tick, fields, zero_count) in steps {
        if has_tick || prefix.is_empty() {
            now += Duration::from_secs(1);
            relay.handle_tick(now, PEER.into());
            let (_, request) = relay.poll_request().expect("no answer ends the requests");
            (prefix, credit_bytes) = (request[..PREFIX_BYTES].to_vec(), WINDOW_BYTES);
            while relay.poll_request().is_some() {}
        }
        let packet = [&prefix, &fields, &vec![0; zero_count.into()]].map(Vec::as_slice).concat();
        let mut sent_bytes = 0;
        match relay.handle_packet(now, Some(PEER), &packet) {
            Some(RelayOutput::Answer(answer)) => sent_bytes += answer.len(),
            Some(RelayOutput::Proof(proof)) => drop(decode_canonical::<ConfigurationProof>(&proof)),
            None => {}
        }
        while let Some((_, request)) = relay.poll_request() {
            sent_bytes += request.len();
        }
        credit_bytes =
            (credit_bytes + packet.len()).checked_sub(sent_bytes).expect("amplification");
    }
}
