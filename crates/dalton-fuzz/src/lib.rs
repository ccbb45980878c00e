//! A fuzz target for every decoder that reads a peer, a client or the disk.
//!
//! `fuzz/` runs a [`Target`] under libFuzzer, and `cargo test` runs each on mutations of its seeds.
//! A target panics on a finding.

mod archive;
mod auctions;
mod audit;
mod client;
pub mod cluster;
mod controls;
mod ed25519;
mod files;
mod ledger;
mod peer;
mod proof_relay;
mod samples;
mod sealing;
mod signatures;
mod state_sync;
mod storage;
mod transport;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{decode, encode};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

const MIB: u64 = 1 << 20;
/// A decoded value can be this many times larger than its encoding.
const MAX_HEAP_BYTES_PER_INPUT_BYTE: u64 = 128;

pub struct Target {
    pub name: &'static str,
    /// Returns inputs that reach the code behind the decoder.
    pub create_seeds: fn() -> Vec<Vec<u8>>,
    check_input: fn(&[u8]),
    /// The heap that any input may use. Borsh reserves up to 1 MiB on a length prefix alone.
    base_heap_mib: u64,
}

pub const TARGETS: [Target; 21] = [
    // A frame is allocated at its length prefix, within the limit of its priority.
    Target::new("peer_stream", peer::create_streams, peer::check_stream, 14),
    Target::new("peer_packet", transport::create_packets, transport::check_packet, 2),
    Target::new(
        "peer_datagrams",
        transport::create_datagram_lists,
        transport::check_datagram_list,
        2,
    ),
    Target::new("proof_relay", proof_relay::create_step_lists, proof_relay::check_steps, 4),
    Target::new("validator", create_random_seeds, cluster::check_steps, 64),
    Target::new("state_sync", create_random_seeds, state_sync::check_transfer, 32),
    Target::new("client_requests", client::create_requests, client::check_requests, 2),
    Target::new("client_responses", client::create_responses, client::check_responses, 2),
    Target::new("ledger", ledger::create_chains, ledger::check_chain, 8),
    Target::new("snapshot", ledger::create_snapshots, ledger::check_snapshot, 4),
    Target::new("auction_file", auctions::create_files, auctions::check_file, 2),
    Target::new("account_table", ledger::create_account_tables, ledger::check_account_table, 2),
    Target::new("json_files", files::create_json_files, files::check_json_file, 2),
    Target::new("audit_files", audit::create_files, audit::check_file, 4),
    Target::new("node_config", files::create_node_configs, files::check_node_config, 2),
    Target::new("data_directory", create_random_seeds, storage::check_damage, 16),
    Target::new("stored_values", storage::create_values, storage::check_value, 2),
    Target::new("sealing", sealing::create_inputs, sealing::check_input, 16),
    Target::new("calibration", cluster::create_calibrations, cluster::check_calibration, 16),
    Target::new("archive_objects", archive::create_objects, archive::check_object, 4),
    // The cache of decompressed keys takes 6.5 MB.
    Target::new("ed25519", ed25519::create_groups, ed25519::check_group, 8),
];

impl Target {
    const fn new(
        name: &'static str,
        create_seeds: fn() -> Vec<Vec<u8>>,
        check_input: fn(&[u8]),
        base_heap_mib: u64,
    ) -> Self {
        Self { name, create_seeds, check_input, base_heap_mib }
    }

    /// Panics if there is no such target.
    pub fn find_by_name(name: &str) -> &'static Self {
        let target = TARGETS.iter().find(|target| target.name == name);
        target.unwrap_or_else(|| {
            panic!("target {name:?} is not one of {:?}", TARGETS.map(|target| target.name))
        })
    }

    /// Panics if `input` causes a panic, a wrong result or an excessive allocation.
    pub fn run_input(&self, input: &[u8]) {
        let peak_bytes = allocation_counter::measure(|| (self.check_input)(input)).bytes_max;
        let input_bytes = input.len() as u64;
        let limit_bytes = self.base_heap_mib * MIB + input_bytes * MAX_HEAP_BYTES_PER_INPUT_BYTE;
        assert!(
            peak_bytes <= limit_bytes,
            "{input_bytes} input bytes used {peak_bytes} heap bytes; the limit is {limit_bytes}"
        );
    }
}

/// For the targets that read their input as a list of changes to valid data.
fn create_random_seeds() -> Vec<Vec<u8>> {
    let mut rng = Xoshiro256PlusPlus::seed_from_u64(0);
    (1..=32).map(|index| (0..index * 16).map(|_| rng.random()).collect()).collect()
}

/// Decodes `bytes`, and asserts that the value has no other encoding, because hashes rely on it.
fn decode_canonical<T: BorshDeserialize + BorshSerialize>(bytes: &[u8]) -> Option<T> {
    decode(bytes).ok().inspect(|value| assert_eq!(encode(value), bytes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic = "heap bytes; the limit is"]
    fn an_excessive_allocation_is_a_finding() {
        let allocate = |_: &[u8]| drop(std::hint::black_box(Vec::<u8>::with_capacity(2 << 20)));
        Target::new("allocate", Vec::new, allocate, 1).run_input(&[0; 4]);
    }
}
