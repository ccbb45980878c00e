//! The cryptography that Python's standard library lacks, and the Rust client's resend policy.
//!
//! Ed25519 comes from `ed25519-zebra`, which follows ZIP-215 and is not the validators' library.
//! Every encoding and every signed message is built in Python.
#![cfg(feature = "extension")]

mod submitter;

#[pyo3::pymodule]
mod _native {
    use dalton_types::{AuctionId, ChainId, PrivateKey, PublicKey, SealingKey};
    use ed25519_zebra::{Signature, VerificationKey};
    use pyo3::exceptions::PyValueError;
    use pyo3::prelude::*;

    #[pymodule_export]
    use crate::submitter::Submitter;

    #[pyclass(frozen)]
    struct SigningKey {
        key: ed25519_zebra::SigningKey,
    }

    #[pymethods]
    impl SigningKey {
        #[new]
        fn new(seed: [u8; 32]) -> Self {
            Self { key: seed.into() }
        }

        fn get_public_key(&self) -> [u8; 32] {
            VerificationKey::from(&self.key).into()
        }

        fn sign_message(&self, message: &[u8]) -> [u8; 64] {
            self.key.sign(message).into()
        }
    }

    #[pyfunction]
    fn verify_signature(public_key: [u8; 32], message: &[u8], signature: [u8; 64]) -> bool {
        let signature = Signature::from(signature);
        VerificationKey::try_from(public_key)
            .and_then(|key| key.verify(&signature, message))
            .is_ok()
    }

    #[pyfunction]
    fn find_key_error(public_key: [u8; 32]) -> Option<String> {
        PublicKey(public_key).check_usable().err().map(|error| error.to_string())
    }

    #[pyfunction]
    fn is_sealed_payload(payload: &[u8]) -> bool {
        dalton_sealing::is_sealed_payload(payload)
    }

    #[pyclass(frozen)]
    struct BidSealer {
        sealer: dalton_sealing::BidSealer,
    }

    #[pymethods]
    impl BidSealer {
        #[new]
        fn new(
            seed: [u8; 32],
            chain_id: [u8; 32],
            auction_id: [u8; 32],
            sealing_key: [u8; 48],
        ) -> PyResult<Self> {
            let sealer = dalton_sealing::BidSealer::new(
                &PrivateKey::from_seed(&seed),
                ChainId(chain_id),
                AuctionId(auction_id),
                &SealingKey(sealing_key),
            );
            Ok(Self { sealer: sealer.map_err(|error| PyValueError::new_err(error.to_string()))? })
        }

        fn seal_bid(&self, bid_id: u32, version: u32, plaintext: [u8; 32]) -> Vec<u8> {
            self.sealer.seal_bid(bid_id, version, &plaintext)
        }
    }
}
