//! Opens an account's key, wherever it is kept.

use std::path::Path;
use std::sync::Arc;

use dalton_types::{AccountSigner, BidSigner, PublicKey};

use crate::files::{FileError, load_private_key};
use crate::pkcs11::{Pkcs11Error, Pkcs11Key, strip_scheme};

#[derive(Debug, thiserror::Error)]
pub enum KeyError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Pkcs11(#[from] Pkcs11Error),
}

/// Returns `location` if it is a PKCS #11 URI, and not the path of a key file.
pub fn find_pkcs11_uri(location: &Path) -> Option<&str> {
    location.to_str().filter(|text| strip_scheme(text).is_some())
}

/// `location` is a key file or a PKCS #11 URI. `account` defaults to the key itself.
pub fn load_signer(location: &Path, account: Option<PublicKey>) -> Result<AccountSigner, KeyError> {
    let key: Arc<dyn BidSigner> = match find_pkcs11_uri(location) {
        Some(uri) => Arc::new(Pkcs11Key::open(uri)?),
        None => Arc::new(load_private_key(location)?),
    };
    Ok(AccountSigner { account: account.unwrap_or(key.get_public_key()), key })
}
