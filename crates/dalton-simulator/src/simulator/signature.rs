//! A stand-in for Ed25519 that costs a few nanoseconds.
//!
//! It binds the key, the domain and the digest. It is unforgeable only because all code in a
//! simulation, Byzantine behaviours included, obtains signatures from a [`Signer`].

use dalton_types::work::{Work, count_work};
use dalton_types::{Digest, Domain, PublicKey, Signature, SignatureCheck, SignatureScheme, Signer};
use foldhash::HashSet;

#[derive(Clone, Copy, Debug)]
pub struct SimulatedKey(pub PublicKey);

impl Signer for SimulatedKey {
    fn get_public_key(&self) -> PublicKey {
        self.0
    }

    fn sign_digest(&self, domain: Domain, digest: &Digest) -> Signature {
        count_work(Work::CreatedSignatures, 1);
        self.compute_signature(domain, digest)
    }
}

impl SimulatedKey {
    fn compute_signature(&self, domain: Domain, digest: &Digest) -> Signature {
        let mut signature = Signature::ZERO;
        signature.0[..32].copy_from_slice(&self.0.0);
        signature.0[32..].copy_from_slice(&digest.0);
        signature.0[0] ^= domain as u8;
        signature
    }
}

pub struct SimulatedScheme {
    /// Only the CPU model needs that, and finding the distinct keys takes time.
    pub counts_work: bool,
}

impl SignatureScheme for SimulatedScheme {
    fn is_usable_key(&self, _key: &PublicKey) -> bool {
        true
    }

    fn verify_all(&self, checks: &[SignatureCheck]) -> bool {
        if self.counts_work && !checks.is_empty() {
            let keys: HashSet<_> = checks.iter().map(|check| &check.public_key).collect();
            count_work(Work::SignatureGroups, 1);
            count_work(Work::VerifiedSignatures, checks.len());
            count_work(Work::VerifiedKeys, keys.len());
        }
        checks.iter().all(|check| {
            SimulatedKey(check.public_key).compute_signature(check.domain, &check.digest)
                == check.signature
        })
    }
}
