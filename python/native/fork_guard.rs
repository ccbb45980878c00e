//! Refuses hardware keys in a process that was forked during a call of a PKCS #11 module.
//!
//! The child inherits that call's locks, also those inside the module, and no thread releases them.

use std::io;
use std::sync::atomic::{AtomicU64, Ordering};

use dalton_client::pkcs11::Pkcs11Key;
use dalton_types::{BidSigner, Digest, Domain, PublicKey, Signature, Signer};
use zeroize::Zeroizing;

/// The id of the process that made the last call in the high half, and the running calls in the low.
static CALLS: AtomicU64 = AtomicU64::new(0);

fn run_call<T>(call: impl FnOnce() -> io::Result<T>) -> io::Result<T> {
    let process_id = u64::from(std::process::id());
    let add_call = |calls: u64| {
        let count = calls & u64::from(u32::MAX);
        (count == 0 || calls >> 32 == process_id).then_some((process_id << 32) + count + 1)
    };
    CALLS.fetch_update(Ordering::SeqCst, Ordering::SeqCst, add_call).map_err(|_| {
        io::Error::other(
            "this process was forked while a thread used a PKCS #11 key, so the module may be \
             locked; use the start method \"spawn\"",
        )
    })?;
    let result = call();
    CALLS.fetch_sub(1, Ordering::SeqCst);
    result
}

/// It holds a key until it is dropped.
pub struct GuardedKey(Option<Pkcs11Key>);

impl GuardedKey {
    pub fn open(uri: &str) -> io::Result<Self> {
        run_call(|| Pkcs11Key::open(uri).map_err(io::Error::other)).map(|key| Self(Some(key)))
    }

    fn get_key(&self) -> &Pkcs11Key {
        self.0.as_ref().expect("only `drop` takes the key")
    }
}

impl Drop for GuardedKey {
    fn drop(&mut self) {
        let close_session = || {
            self.0 = None;
            Ok(())
        };
        if run_call(close_session).is_err() {
            std::mem::forget(self.0.take());
        }
    }
}

impl Signer for GuardedKey {
    fn get_public_key(&self) -> PublicKey {
        self.get_key().get_public_key()
    }

    fn sign_digest(&self, domain: Domain, digest: &Digest) -> Signature {
        self.try_sign_digest(domain, digest).unwrap_or_else(|error| panic!("{error}"))
    }

    fn try_sign_digest(&self, domain: Domain, digest: &Digest) -> io::Result<Signature> {
        run_call(|| self.get_key().try_sign_digest(domain, digest))
    }

    fn is_blocking(&self) -> bool {
        true
    }
}

impl BidSigner for GuardedKey {
    fn derive_sealing_secret(&self, context: &[u8]) -> io::Result<Zeroizing<[u8; 32]>> {
        run_call(|| self.get_key().derive_sealing_secret(context))
    }
}
