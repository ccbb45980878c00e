//! Ed25519 verification by the library that is fastest on the processor.
//!
//! Both libraries apply the ZIP-215 rules, so validators on different processors agree on every
//! signature. Both combine the terms of a repeated signer. See `journal/signature-backends.md`.

use std::sync::{LazyLock, Mutex};

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier, ed25519 as dalek};
use commonware_cryptography_curve25519::signing;
use commonware_parallel::Sequential;

use crate::{PublicKey, SignatureCheck, SignatureScheme};

/// The cache then takes 6.5 MB.
const KEY_CACHE_SLOT_COUNT: usize = 1 << 15;

/// Verifies with [`Ed25519Backend::detect_fastest`].
#[derive(Clone, Copy, Debug)]
pub struct Ed25519;

impl SignatureScheme for Ed25519 {
    fn verify_all(&self, checks: &[SignatureCheck]) -> bool {
        Ed25519Backend::detect_fastest().verify_all(checks)
    }
}

/// The curve arithmetic. Each backend runs on any processor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ed25519Backend {
    /// `commonware-cryptography-curve25519`, which uses AVX-512 IFMA or NEON.
    Commonware,
    /// `curve25519-dalek`, which uses AVX2, with a cache of decompressed keys.
    Dalek,
}

impl Ed25519Backend {
    pub const ALL: [Self; 2] = [Self::Commonware, Self::Dalek];

    pub fn detect_fastest() -> Self {
        #[cfg(target_arch = "x86_64")]
        if !(is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512vl")) {
            return Self::Dalek;
        }
        Self::Commonware
    }
}

impl SignatureScheme for Ed25519Backend {
    fn verify_all(&self, checks: &[SignatureCheck]) -> bool {
        match self {
            Self::Commonware => verify_checks(checks, 6, |key| {
                signing::VerifyingKey::decode(Copying(&key.0[..])).ok()
            }),
            Self::Dalek => verify_checks(checks, 2, load_decompressed_key),
        }
    }
}

/// Fewer than `min_batch_length` signatures are faster to verify singly.
fn verify_checks<K: BatchVerifier>(
    checks: &[SignatureCheck],
    min_batch_length: usize,
    decode_key: impl Fn(&PublicKey) -> Option<K>,
) -> bool {
    let mut decoded = Vec::with_capacity(checks.len());
    for check in checks {
        let signature = K::Signature::decode(Copying(&check.signature.0[..]));
        let (Some(key), Ok(signature)) = (decode_key(&check.public_key), signature) else {
            return false;
        };
        decoded.push((key, signature, check));
    }
    if checks.len() < min_batch_length {
        return decoded.iter().all(|(key, signature, check)| {
            key.verify(check.domain.get_name(), &check.digest.0, signature)
        });
    }
    K::verify_batch(
        &mut rand::rng(),
        &decoded,
        |_, (public_key, signature, check)| BatchEntry {
            namespace: check.domain.get_name(),
            message: &check.digest.0,
            public_key,
            signature,
        },
        &Sequential,
    )
}

/// Returns `None` if `key` is not a curve point. The cache is direct-mapped: a key that is chosen
/// to collide with another costs that one a decompression, as without a cache.
fn load_decompressed_key(key: &PublicKey) -> Option<dalek::PublicKey> {
    static SLOTS: LazyLock<Vec<Mutex<Option<dalek::PublicKey>>>> =
        LazyLock::new(|| (0..KEY_CACHE_SLOT_COUNT).map(|_| Mutex::default()).collect());

    let index = usize::from(u16::from_le_bytes([key.0[0], key.0[1]])) % KEY_CACHE_SLOT_COUNT;
    let decompress_key = || dalek::PublicKey::decode(Copying(&key.0[..])).ok();
    // The protocol thread must not wait for a worker that has lost its core.
    let Ok(mut slot) = SLOTS[index].try_lock() else { return decompress_key() };
    if slot.as_deref() != Some(&key.0[..]) {
        *slot = Some(decompress_key()?);
    }
    slot.clone()
}
