//! Ed25519 signatures under the ZIP-215 rules, by which single and batch verification agree.
//!
//! The signed bytes are always the length of the domain's name as one byte, that name, and a
//! SHA-256 digest. A name has at most 14 bytes, so that verification hashes one SHA-512 block.

use std::sync::Arc;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use curve25519_dalek::edwards::CompressedEdwardsY;
pub use dalton_ed25519::Ed25519Backend;
use dalton_ed25519::SignedMessage;
use zeroize::Zeroizing;

use crate::Digest;
use crate::macros::define_byte_array;

define_byte_array! {
    /// An Ed25519 public key, which also names an account.
    PublicKey(32)
}

define_byte_array! {
    /// An Ed25519 signature.
    Signature(64)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UnusableKey {
    #[error("public key {0} is not an Ed25519 curve point, so nobody could sign for it")]
    OffCurve(PublicKey),
    #[error("public key {0} has small order, so anyone could sign for it")]
    SmallOrder(PublicKey),
}

impl PublicKey {
    /// Checks that the key can belong to one owner. About half of all mistyped keys fail.
    pub fn check_usable(&self) -> Result<(), UnusableKey> {
        CompressedEdwardsY(self.0).decompress().ok_or(UnusableKey::OffCurve(*self))?;
        if self.has_small_order() { Err(UnusableKey::SmallOrder(*self)) } else { Ok(()) }
    }

    /// Returns whether the key is a point of small order, for which anyone can sign.
    pub fn has_small_order(&self) -> bool {
        const ORDER_8_Y: [[u8; 32]; 2] = [
            *b"\x26\xe8\x95\x8f\xc2\xb2\x27\xb0\x45\xc3\xf4\x89\xf2\xef\x98\xf0\
               \xd5\xdf\xac\x05\xd3\xc6\x33\x39\xb1\x38\x02\x88\x6d\x53\xfc\x05",
            *b"\xc7\x17\x6a\x70\x3d\x4d\xd8\x4f\xba\x3c\x0b\x76\x0d\x10\x67\x0f\
               \x2a\x20\x53\xfa\x2c\x39\xcc\xc6\x4e\xc7\xfd\x77\x92\xac\x03\x7a",
        ];
        let mut y = self.0;
        y[31] &= 0x7f;
        let is_zero_or_one = y[0] <= 1 && y[1..] == [0; 31];
        // p - 1, and p and p + 1, the non-canonical encodings of 0 and 1.
        let is_near_modulus =
            (0xec..=0xee).contains(&y[0]) && y[1..31] == [0xff; 30] && y[31] == 0x7f;
        is_zero_or_one || is_near_modulus || ORDER_8_Y.contains(&y)
    }
}

/// The kind of a signed message. A signature of one kind is invalid as any other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Domain {
    Transaction,
    TimeVote,
    Vote,
    NewView,
    Reply,
    Approval,
    /// A player's acknowledgement in key generation.
    Dealing,
    Contribution,
    ReadToken,
    Batch,
    CutoffVote,
    CutoffReport,
    MissingBatches,
    Chunk,
    Skip,
    Pin,
    /// An owner's approval of a [`crate::OperationProposal`].
    Proposal,
    RetiredKey,
    RecoveryReport,
}

impl Domain {
    pub fn create_signed_bytes(self, digest: &Digest) -> Vec<u8> {
        [&[self.get_name().len() as u8], self.get_name(), &digest.0].concat()
    }

    /// Returns the signed name, which includes the format version.
    pub const fn get_name(self) -> &'static [u8] {
        match self {
            Self::Transaction => b"dalton/1/tx",

            Self::TimeVote => b"dalton/1/time",
            Self::Vote => b"dalton/1/vote",
            Self::NewView => b"dalton/1/view",
            Self::Reply => b"dalton/1/reply",
            Self::Approval => b"dalton/1/admin",
            Self::Dealing => b"dalton/1/deal",
            Self::Contribution => b"dalton/1/found",
            Self::ReadToken => b"dalton/1/read",
            Self::Batch => b"dalton/1/batch",
            Self::CutoffVote => b"dalton/1/close",
            Self::CutoffReport => b"dalton/1/cite",
            Self::MissingBatches => b"dalton/1/miss",
            Self::Chunk => b"dalton/1/chunk",
            Self::Skip => b"dalton/1/skip",
            Self::Pin => b"dalton/1/pin",
            Self::Proposal => b"dalton/1/owner",
            Self::RetiredKey => b"dalton/1/exit",
            Self::RecoveryReport => b"dalton/1/disk",
        }
    }
}

/// Everything needed to verify one signature.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignatureCheck {
    pub domain: Domain,
    pub digest: Digest,
    pub public_key: PublicKey,
    pub signature: Signature,
}

/// Verifies signatures. A simulation can replace [`Ed25519`] with a cheaper scheme.
pub trait SignatureScheme: Send + Sync {
    /// Returns whether every signature is valid, and `true` if there is none.
    fn verify_all(&self, checks: &[SignatureCheck]) -> bool;

    fn is_usable_key(&self, key: &PublicKey) -> bool {
        key.check_usable().is_ok()
    }
}

/// Signs with one private key.
pub trait Signer: Send + Sync {
    fn get_public_key(&self) -> PublicKey;

    /// # Panics
    ///
    /// If [`Self::try_sign_digest`] fails, which only a hardware key does.
    fn sign_digest(&self, domain: Domain, digest: &Digest) -> Signature;

    fn try_sign_digest(&self, domain: Domain, digest: &Digest) -> std::io::Result<Signature> {
        Ok(self.sign_digest(domain, digest))
    }

    /// Returns whether signing waits for a device.
    fn is_blocking(&self) -> bool {
        false
    }

    /// Returns the account for which it acts.
    fn get_account(&self) -> PublicKey {
        self.get_public_key()
    }
}

/// A signer that can also seal bids.
pub trait BidSigner: Signer {
    /// Returns the secret from which the bid key derives. It depends only on the key and `context`,
    /// which names the auction.
    fn derive_sealing_secret(&self, context: &[u8]) -> std::io::Result<Zeroizing<[u8; 32]>>;
}

/// A key that acts for `account`, whose id may be another key.
#[derive(Clone)]
pub struct AccountSigner {
    pub account: PublicKey,
    pub key: Arc<dyn BidSigner>,
}

impl Signer for AccountSigner {
    fn get_public_key(&self) -> PublicKey {
        self.key.get_public_key()
    }

    fn sign_digest(&self, domain: Domain, digest: &Digest) -> Signature {
        self.key.sign_digest(domain, digest)
    }

    fn try_sign_digest(&self, domain: Domain, digest: &Digest) -> std::io::Result<Signature> {
        self.key.try_sign_digest(domain, digest)
    }

    fn is_blocking(&self) -> bool {
        self.key.is_blocking()
    }

    fn get_account(&self) -> PublicKey {
        self.account
    }
}

impl BidSigner for AccountSigner {
    fn derive_sealing_secret(&self, context: &[u8]) -> std::io::Result<Zeroizing<[u8; 32]>> {
        self.key.derive_sealing_secret(context)
    }
}

/// Verifies with [`Ed25519Backend::detect_fastest`]. A rejection voids a whole batch, so one by the
/// newer library counts only if `curve25519-dalek` agrees.
#[derive(Clone, Copy, Debug)]
pub struct Ed25519;

impl SignatureScheme for Ed25519 {
    fn verify_all(&self, checks: &[SignatureCheck]) -> bool {
        match Ed25519Backend::detect_fastest() {
            Ed25519Backend::Dalek => Ed25519Backend::Dalek.verify_all(checks),
            fastest => verify_with_confirmation(&fastest, &UncachedDalek, checks),
        }
    }
}

/// Returns the verdict of `reference` if `fastest` rejects `checks`. Unless the two disagree,
/// `reference` verifies only one signature, which a bisection with `fastest` finds.
fn verify_with_confirmation(
    fastest: &impl SignatureScheme,
    reference: &impl SignatureScheme,
    checks: &[SignatureCheck],
) -> bool {
    if fastest.verify_all(checks) {
        return true;
    }
    let mut suspects = checks;
    while suspects.len() > 1 {
        let (left, right) = suspects.split_at(suspects.len() / 2);
        suspects = if fastest.verify_all(left) { right } else { left };
    }
    reference.verify_all(suspects) && reference.verify_all(checks)
}

impl SignatureScheme for Ed25519Backend {
    fn verify_all(&self, checks: &[SignatureCheck]) -> bool {
        self.verify_messages(&list_signed_messages(checks))
    }
}

struct UncachedDalek;

impl SignatureScheme for UncachedDalek {
    fn verify_all(&self, checks: &[SignatureCheck]) -> bool {
        dalton_ed25519::verify_without_cache(&list_signed_messages(checks))
    }
}

fn list_signed_messages(checks: &[SignatureCheck]) -> Vec<SignedMessage<'_>> {
    let messages = checks.iter().map(|check| SignedMessage {
        namespace: check.domain.get_name(),
        message: &check.digest.0,
        public_key: &check.public_key.0,
        signature: &check.signature.0,
    });
    messages.collect()
}

/// An Ed25519 private key, erased from memory when its last clone is dropped. AWS-LC signs with it,
/// in less than half of `ed25519-dalek`'s time.
#[derive(Clone)]
pub struct PrivateKey(Arc<SecretParts>);

struct SecretParts {
    key_pair: Ed25519KeyPair,
    seed: Zeroizing<[u8; 32]>,
}

impl PrivateKey {
    pub fn generate() -> Self {
        Self::from_seed(&Zeroizing::new(rand::random()))
    }

    /// Derives the key from an RFC 8032 seed.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let key_pair = Ed25519KeyPair::from_seed_unchecked(seed).expect("any 32 bytes are a seed");
        Self(Arc::new(SecretParts { key_pair, seed: Zeroizing::new(*seed) }))
    }

    pub fn get_seed(&self) -> &[u8; 32] {
        &self.0.seed
    }
}

impl Signer for PrivateKey {
    fn get_public_key(&self) -> PublicKey {
        PublicKey(
            self.0.key_pair.public_key().as_ref().try_into().expect("a public key has 32 bytes"),
        )
    }

    fn sign_digest(&self, domain: Domain, digest: &Digest) -> Signature {
        let signature = self.0.key_pair.sign(&domain.create_signed_bytes(digest));
        Signature(signature.as_ref().try_into().expect("a signature has 64 bytes"))
    }
}

impl BidSigner for PrivateKey {
    fn derive_sealing_secret(&self, _: &[u8]) -> std::io::Result<Zeroizing<[u8; 32]>> {
        Ok(Zeroizing::new(*self.get_seed()))
    }
}

impl std::fmt::Debug for PrivateKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "PrivateKey(for {})", self.get_public_key())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    /// Rejects the signatures whose first byte is among the first field, and counts what it verifies.
    struct RejectingScheme<'a>(&'a [u8], AtomicUsize);

    impl SignatureScheme for RejectingScheme<'_> {
        fn verify_all(&self, checks: &[SignatureCheck]) -> bool {
            self.1.fetch_add(checks.len(), Ordering::Relaxed);
            !checks.iter().any(|check| self.0.contains(&check.signature.0[0]))
        }
    }

    #[test]
    fn a_rejection_counts_only_if_the_reference_confirms_it() {
        let checks = Vec::from_iter((0..13).map(|index| SignatureCheck {
            domain: Domain::Transaction,
            digest: Digest::ZERO,
            public_key: PublicKey::ZERO,
            signature: Signature([index; 64]),
        }));
        let verify_checks = |rejected: &[u8], invalid: &[u8]| {
            let [fastest, reference] = [rejected, invalid].map(|it| RejectingScheme(it, 0.into()));
            (verify_with_confirmation(&fastest, &reference, &checks), reference.1.into_inner())
        };
        assert_eq!(verify_checks(&[], &[]), (true, 0));
        for index in 0..13 {
            assert_eq!(verify_checks(&[index], &[index]), (false, 1));
            assert_eq!(verify_checks(&[index], &[]), (true, 14));
        }
        assert_eq!(verify_checks(&[2, 9], &[9]), (false, 14));
    }
}
