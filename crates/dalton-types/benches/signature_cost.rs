//! Measures the CPU time per signature of each Ed25519 backend, by group size and set of signers.

use std::time::Duration;

use dalton_types::testing::derive_key;
use dalton_types::{Digest, Domain, Ed25519Backend, SignatureCheck, SignatureScheme, Signer};
use rand_distr::{Distribution, Zipf};
use rustix::time::{ClockId, clock_gettime};

const GROUP_LENGTHS: [usize; 7] = [1, 2, 8, 43, 512, 2048, 8192];
const SAMPLE_LENGTH: usize = 8192;
const SAMPLE_COUNT: usize = 3;

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is not negative")
}

fn create_checks(signers: Zipf<f64>) -> Vec<SignatureCheck> {
    let create_check = |rank: f64| {
        let key = derive_key("account", rank as _);
        let (domain, digest) = (Domain::Transaction, Digest(rand::random()));
        let signature = key.sign_digest(domain, &digest);
        SignatureCheck { domain, digest, public_key: key.get_public_key(), signature }
    };
    signers.sample_iter(rand::rng()).take(SAMPLE_LENGTH).map(create_check).collect()
}

fn main() {
    println!("This processor uses {:?}.", Ed25519Backend::detect_fastest());
    println!("µs per signature with {:?}, best of {SAMPLE_COUNT}:", Ed25519Backend::ALL);
    for (signer_count, skew) in [(1e6, 0.0), (1e6, 1.0), (64.0, 0.0)] {
        let signers = Zipf::new(signer_count, skew).expect("the parameters are valid");
        for group_length in GROUP_LENGTHS {
            let mut best_us = [f64::INFINITY; 2];
            for _ in 0..SAMPLE_COUNT {
                // New signatures for each sample, so that the key cache has its real hit rate.
                let checks = create_checks(signers);
                for (backend, best_us) in Ed25519Backend::ALL.iter().zip(&mut best_us) {
                    let start = read_cpu_time();
                    assert!(checks.chunks(group_length).all(|group| backend.verify_all(group)));
                    let elapsed_us = (read_cpu_time() - start).as_secs_f64() * 1e6;
                    *best_us = best_us.min(elapsed_us / SAMPLE_LENGTH as f64);
                }
            }
            println!(
                "{signer_count} signers, skew {skew}, groups of {group_length}: {best_us:.1?}"
            );
        }
    }
}
