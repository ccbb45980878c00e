//! XChaCha20-Poly1305 as draft-irtf-cfrg-xchacha defines it: HChaCha20 derives a subkey for
//! ChaCha20-Poly1305. The `chacha20poly1305` crate gives the same bytes, but takes several times as
//! long for one bid. See `journal/result-latency.md`.

use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use chacha20::{R20, hchacha};
use zeroize::Zeroizing;

pub(crate) const NONCE_BYTES: usize = 24;
pub(crate) const TAG_BYTES: usize = 16;

fn derive_subkey(key: &[u8; 32], nonce: &[u8; NONCE_BYTES]) -> (LessSafeKey, Nonce) {
    let (prefix, suffix) = nonce.split_first_chunk::<16>().expect("NONCE_BYTES exceeds 16");
    let subkey = Zeroizing::new(hchacha::<R20>(key.into(), prefix.into()).0);
    let subkey = UnboundKey::new(&CHACHA20_POLY1305, &*subkey).expect("`subkey` has 32 bytes");
    let mut short_nonce = [0; NONCE_LEN];
    short_nonce[NONCE_LEN - suffix.len()..].copy_from_slice(suffix);
    (LessSafeKey::new(subkey), Nonce::assume_unique_for_key(short_nonce))
}

/// Returns the ciphertext, followed by its tag.
pub(crate) fn encrypt_message(
    key: &[u8; 32],
    nonce: &[u8; NONCE_BYTES],
    associated_data: &[u8],
    plaintext: &[u8],
) -> Vec<u8> {
    let ((subkey, nonce), mut buffer) = (derive_subkey(key, nonce), plaintext.to_vec());
    let result = subkey.seal_in_place_append_tag(nonce, Aad::from(associated_data), &mut buffer);
    result.expect("`plaintext` is within the cipher's length limit");
    buffer
}

/// Returns `None` unless `message` is the result of [`encrypt_message`] for `LENGTH` bytes.
pub(crate) fn decrypt_message<const LENGTH: usize>(
    key: &[u8; 32],
    nonce: &[u8; NONCE_BYTES],
    associated_data: &[u8],
    message: &[u8],
) -> Option<[u8; LENGTH]> {
    let (ciphertext, tag) = message.split_first_chunk::<LENGTH>()?;
    let ((subkey, nonce), mut buffer) = (derive_subkey(key, nonce), *ciphertext);
    subkey.open_in_place_separate_tag(nonce, Aad::from(associated_data), tag, &mut buffer).ok()?;
    Some(buffer)
}

#[cfg(test)]
mod tests {
    use chacha20poly1305::aead::{Aead, Payload};
    use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn messages_equal_those_of_another_implementation_and_every_byte_is_authenticated() {
        let mut rng = rand_chacha::ChaCha20Rng::seed_from_u64(0);
        for associated_length in 0..200 {
            let (key, nonce, plaintext): ([u8; 32], [u8; NONCE_BYTES], [u8; 32]) = rng.random();
            let aad = &Vec::from_iter((0..associated_length).map(|_| rng.random::<u8>()));
            let expected = XChaCha20Poly1305::new(&key.into())
                .encrypt(&nonce.into(), Payload { msg: &plaintext, aad })
                .unwrap();
            assert_eq!(encrypt_message(&key, &nonce, aad, &plaintext), expected);
            assert_eq!(decrypt_message(&key, &nonce, aad, &expected), Some(plaintext));
            for index in 0..expected.len() {
                let mut changed = expected.clone();
                changed[index] ^= 1;
                assert_eq!(decrypt_message::<32>(&key, &nonce, aad, &changed), None);
                assert_eq!(decrypt_message::<32>(&key, &nonce, aad, &expected[..index]), None);
            }
        }
    }
}
