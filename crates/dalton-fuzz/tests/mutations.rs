//! Runs every fuzz target on its seeds and on a fixed sequence of mutations of them.

use std::panic::catch_unwind;

use dalton_fuzz::{TARGETS, Target};
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

/// Extreme lengths and integers, in binary and as text.
const TOKENS: [&[u8]; 8] = [
    &[0; 8],
    &[0xff; 4],
    &[0xff; 8],
    &[0xff, 0xff, 0xff, 0x7f],
    &i64::MAX.to_le_bytes(),
    &i64::MIN.to_le_bytes(),
    b"99999999",
    b"-1e308",
];

fn mutate_input(rng: &mut impl RngExt, mut input: Vec<u8>) -> Vec<u8> {
    for _ in 0..rng.random_range(1..=3) {
        let start = rng.random_range(0..=input.len());
        let token = TOKENS.choose(rng).unwrap().to_vec();
        let (removed_bytes, inserted) = match rng.random_range(0..8) {
            0..3 => (1, vec![rng.random()]),
            3..6 => (token.len(), token),
            6 => (0, token),
            _ => (rng.random_range(1..64), Vec::new()),
        };
        input.splice(start..input.len().min(start + removed_bytes), inserted);
    }
    input
}

fn run_mutations(name: &str, mutation_count: usize) {
    let target = Target::find_by_name(name);
    let seeds = (target.create_seeds)();
    let rng = &mut Xoshiro256PlusPlus::seed_from_u64(1);
    let mutations =
        seeds.iter().cycle().take(mutation_count).map(|seed| mutate_input(rng, seed.clone()));
    for input in seeds.iter().cloned().chain(mutations) {
        let result = catch_unwind(|| target.run_input(&input));
        assert!(result.is_ok(), "target {name} fails on input {}", hex::encode(input));
    }
}

macro_rules! define_tests {
    ($($name:ident: $mutation_count:literal),* $(,)?) => {
        $(#[test]
        fn $name() {
            run_mutations(stringify!($name), $mutation_count);
        })*

        #[test]
        fn every_target_has_a_test() {
            assert_eq!(TARGETS.map(|target| target.name), [$(stringify!($name)),*]);
        }
    };
}

define_tests! {
    peer_stream: 10_000,
    peer_packet: 3000,
    peer_datagrams: 10_000,
    proof_relay: 10_000,
    validator: 300,
    state_sync: 200,
    client_requests: 10_000,
    client_responses: 10_000,
    ledger: 1000,
    snapshot: 5000,
    auction_file: 2000,
    account_table: 2000,
    json_files: 2000,
    audit_files: 1000,
    node_config: 2000,
    data_directory: 30,
    stored_values: 5000,
    sealing: 150,
    calibration: 200,
    archive_objects: 5000,
    ed25519: 1000,
}
