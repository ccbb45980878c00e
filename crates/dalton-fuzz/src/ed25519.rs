//! The two Ed25519 libraries against each other. Validators on different processors use different ones.

use dalton_types::testing::derive_key;
use dalton_types::{
    Digest, Domain, Ed25519Backend, PublicKey, Signature, SignatureCheck, SignatureScheme, Signer,
    decode, encode,
};

/// A public key, a digest and a signature.
type Record = (PublicKey, Digest, Signature);

const RECORD_BYTES: usize = 128;
/// Both libraries verify a group of this size with their batch equation.
const MIN_GROUP_LENGTH: usize = 9;

fn sign_record(index: u8) -> Record {
    let (key, digest) = (derive_key("account", index.into()), Digest([index; 32]));
    (key.get_public_key(), digest, key.sign_digest(Domain::Transaction, &digest))
}

/// Valid signatures, by ordinary keys and by points of small order in canonical and other encodings.
pub fn create_groups() -> Vec<Vec<u8>> {
    let create_point = |first: u8, middle: u8, last: u8| {
        let mut bytes = [middle; 32];
        (bytes[0], bytes[31]) = (first, last);
        bytes
    };
    let points = [(0, 0, 0), (1, 0, 0), (1, 0, 0x80), (0xec, 0xff, 0xff), (0xee, 0xff, 0x7f)];
    let small_order = points.map(|(first, middle, last)| {
        let (point, mut signature) = (create_point(first, middle, last), Signature::ZERO);
        signature.0[..32].copy_from_slice(&point);
        (PublicKey(point), Digest::ZERO, signature)
    });
    let records = Vec::from_iter((0..7).map(sign_record).chain(small_order));
    let mut groups = Vec::from_iter(records.iter().map(encode));
    groups.push(groups.concat());
    groups
}

pub fn check_group(input: &[u8]) {
    let create_check = |bytes: &[u8]| {
        let (public_key, digest, signature): Record =
            decode(bytes).expect("any bytes are a record");
        SignatureCheck { domain: Domain::Transaction, digest, public_key, signature }
    };
    let checks = Vec::from_iter(input.chunks_exact(RECORD_BYTES).map(create_check));
    let verify_checks = |checks: &[SignatureCheck]| {
        let [first, second] = Ed25519Backend::ALL.map(|backend| backend.verify_all(checks));
        assert_eq!(first, second, "the backends disagree on {checks:?}");
        first
    };
    let mut are_valid = true;
    for &check in &checks {
        let is_valid = verify_checks(&[check]);
        assert_eq!(verify_checks(&[check; MIN_GROUP_LENGTH]), is_valid, "{check:?} repeated");
        are_valid &= is_valid;
    }
    assert_eq!(verify_checks(&checks), are_valid, "{checks:?} as a group");
}
