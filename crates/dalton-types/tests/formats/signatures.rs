//! `Ed25519` against `ed25519-zebra`, an independent implementation of the ZIP-215 rules.

use std::collections::BTreeSet;

use curve25519_dalek::constants::EIGHT_TORSION;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use dalton_types::testing::derive_key;
use dalton_types::*;
use proptest::prelude::*;
use sha2::{Digest as _, Sha512};

fn get_signed_bytes(domain: Domain, digest: &Digest) -> Vec<u8> {
    [&[domain.get_name().len() as u8], domain.get_name(), &digest.0].concat()
}

fn create_check(key: &PrivateKey, digest: Digest) -> SignatureCheck {
    let (domain, public_key) = (Domain::Transaction, key.get_public_key());
    SignatureCheck { domain, digest, public_key, signature: key.sign_digest(domain, &digest) }
}

fn join_signature(commitment: [u8; 32], response: [u8; 32]) -> Signature {
    Signature([commitment, response].concat().try_into().unwrap())
}

/// Returns zebra's verdict, after asserting that each backend agrees, singly and in batches.
fn verify_differentially(check: SignatureCheck) -> bool {
    let message = get_signed_bytes(check.domain, &check.digest);
    let expected = ed25519_zebra::VerificationKey::try_from(check.public_key.0)
        .is_ok_and(|key| key.verify(&check.signature.0.into(), &message).is_ok());
    let valid = create_check(&derive_key("other", 0), Digest::ZERO);
    for backend in Ed25519Backend::ALL {
        for batch_length in [1, 2, 9, 40] {
            let mut checks = vec![valid; batch_length];
            checks[usize::from(check.signature.0[1]) % batch_length] = check;
            let is_valid = backend.verify_all(&checks);
            assert_eq!(is_valid, expected, "{backend:?}: {check:?} among {batch_length}");
        }
        assert_eq!(backend.verify_all(&[check; 6]), expected, "{backend:?}: {check:?} repeated");
    }
    expected
}

/// Returns the torsion points, and every encoding whose y is within 40 of 0 or of 2^255, each
/// with both signs. That covers all non-canonical encodings.
fn list_edge_encodings() -> BTreeSet<[u8; 32]> {
    let torsion = EIGHT_TORSION.iter().map(|point| point.compress().0);
    let extremes = (0..40).flat_map(|distance| {
        let (mut low, mut high) = ([0; 32], [0xff; 32]);
        (low[0], high[0]) = (distance, 0xff - distance);
        [low, high]
    });
    let invert_sign = |mut encoding: [u8; 32]| {
        encoding[31] ^= 0x80;
        encoding
    };
    torsion.chain(extremes).flat_map(|encoding| [encoding, invert_sign(encoding)]).collect()
}

fn is_small_order(encoding: [u8; 32]) -> bool {
    CompressedEdwardsY(encoding).decompress().is_some_and(|point| point.is_small_order())
}

#[test]
fn exactly_the_fourteen_small_order_encodings_are_detected() {
    let encodings = list_edge_encodings();
    assert_eq!(encodings.iter().filter(|&&encoding| is_small_order(encoding)).count(), 14);
    for encoding in encodings {
        assert_eq!(PublicKey(encoding).has_small_order(), is_small_order(encoding), "{encoding:?}");
    }
}

#[test]
fn all_196_zip_215_cases_are_valid_and_other_edge_encodings_are_not() {
    let (small, other): (Vec<_>, Vec<_>) =
        list_edge_encodings().into_iter().partition(|&encoding| is_small_order(encoding));
    let verify_zero_response = |public_key, commitment| {
        verify_differentially(SignatureCheck {
            domain: Domain::Vote,
            digest: Digest::ZERO,
            public_key: PublicKey(public_key),
            signature: join_signature(commitment, [0; 32]),
        })
    };
    for &public_key in &small {
        assert!(small.iter().all(|&commitment| verify_zero_response(public_key, commitment)));
    }
    for encoding in other {
        assert!(!verify_zero_response(encoding, small[0]));
        assert!(!verify_zero_response(small[0], encoding));
    }
}

#[test]
fn torsion_components_in_the_key_and_commitment_are_ignored() {
    let (secret, nonce) = (Scalar::from(0x1234_5678_u64), Scalar::from(0x9abc_u64));
    let (domain, digest) = (Domain::Transaction, Digest([5; 32]));
    for key_torsion in EIGHT_TORSION {
        for commitment_torsion in EIGHT_TORSION {
            let key = (EdwardsPoint::mul_base(&secret) + key_torsion).compress().0;
            let commitment = (EdwardsPoint::mul_base(&nonce) + commitment_torsion).compress().0;
            let hash = Sha512::digest(
                [&commitment, &key, &get_signed_bytes(domain, &digest)[..]].concat(),
            );
            let response = nonce + Scalar::from_bytes_mod_order_wide(&hash.into()) * secret;
            let (public_key, signature) =
                (PublicKey(key), join_signature(commitment, response.to_bytes()));
            assert!(verify_differentially(SignatureCheck {
                domain,
                digest,
                public_key,
                signature
            }));
        }
    }
}

#[test]
fn response_plus_the_group_order_is_invalid() {
    let mut check = create_check(&derive_key("account", 0), Digest::ZERO);
    // Adds (order - 1) + 1, in little-endian bytes.
    let mut carry = 1;
    for (byte, addend) in check.signature.0[32..].iter_mut().zip((-Scalar::ONE).to_bytes()) {
        let sum = u16::from(*byte) + u16::from(addend) + carry;
        (*byte, carry) = (sum as u8, sum >> 8);
    }
    assert!(!verify_differentially(check));
}

#[test]
fn errors_that_cancel_in_a_sum_do_not_pass_a_batch() {
    let checks = [(0, Scalar::ONE), (1, -Scalar::ONE)].map(|(index, error)| {
        let mut check = create_check(&derive_key("account", index), Digest::ZERO);
        let response = check.signature.0.last_chunk_mut().unwrap();
        *response = (Scalar::from_bytes_mod_order(*response) + error).to_bytes();
        check
    });
    for backend in Ed25519Backend::ALL {
        assert!(!backend.verify_all(&checks.repeat(4)), "{backend:?}");
    }
}

/// Large batches use another multiplication algorithm, and some of 600 keys share a cache slot.
#[test]
fn a_large_batch_of_distinct_keys_fails_with_one_invalid_signature() {
    let sign_digest = |index| create_check(&derive_key("account", index), Digest::ZERO);
    let valid: Vec<_> = (0..600).map(sign_digest).collect();
    let small_order = list_edge_encodings().into_iter().filter(|&point| is_small_order(point));
    let edge_cases = small_order.map(|point| SignatureCheck {
        public_key: PublicKey(point),
        signature: join_signature(point, [0; 32]),
        ..valid[0]
    });
    let mut checks: Vec<_> = valid.iter().copied().chain(edge_cases).collect();
    assert_eq!(Ed25519Backend::ALL.map(|backend| backend.verify_all(&checks)), [true; 2]);
    // The negated key has the same cache slot.
    checks[300].public_key.0[31] ^= 0x80;
    assert_eq!(Ed25519Backend::ALL.map(|backend| backend.verify_all(&checks)), [false; 2]);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(128))]

    #[test]
    fn signatures_equal_zebras_and_any_change_is_invalid(
        seed in any::<[u8; 32]>(),
        digest in any::<[u8; 32]>(),
        bit in 0..512_usize,
    ) {
        let check = create_check(&PrivateKey::from_seed(&seed), Digest(digest));
        let reference = ed25519_zebra::SigningKey::from(seed);
        let expected = reference.sign(&get_signed_bytes(check.domain, &check.digest));
        prop_assert_eq!(check.public_key.0, <[u8; 32]>::from(reference.verification_key()));
        prop_assert_eq!(check.signature.0, expected.to_bytes());
        prop_assert!(verify_differentially(check) && !check.public_key.has_small_order());

        let mut changed = [check; 4];
        changed[0].signature.0[bit / 8] ^= 1 << (bit % 8);
        changed[1].public_key.0[bit / 8 % 32] ^= 1 << (bit % 8);
        changed[2].digest.0[bit / 8 % 32] ^= 1 << (bit % 8);
        changed[3].domain = Domain::Reply;
        prop_assert!(!changed.into_iter().any(verify_differentially));
    }
}
