//! The results of recent signature verifications.

use dalton_types::Digest;
use foldhash::HashMap;

/// Each of the two generations then takes 4 MiB.
const GENERATION_ENTRY_COUNT: usize = 100_000;

/// A key is [`dalton_types::Transaction::hash_with_signatures`]. An id does not cover the signatures.
#[derive(Default)]
pub struct SignatureCache {
    /// The current generation, then the previous one.
    generations: [HashMap<Digest, bool>; 2],
}

impl SignatureCache {
    pub fn find_validity(&self, key: &Digest) -> Option<bool> {
        self.generations.iter().find_map(|generation| generation.get(key)).copied()
    }

    pub fn record_validity(&mut self, key: Digest, is_valid: bool) {
        if self.generations[0].len() >= GENERATION_ENTRY_COUNT {
            self.generations.swap(0, 1);
            self.generations[0].clear();
        }
        self.generations[0].insert(key, is_valid);
    }
}
