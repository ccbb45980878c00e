//! Values and files as people type and save them.

pub mod amount;
pub mod bid_sheet;
pub mod columns;
mod currencies;
mod descriptions;
pub mod notes;
pub mod rate;
pub mod records;
pub mod reference;
mod scale;
mod table;
pub mod text;
pub mod time;
pub mod topology;

use std::fs::File;
use std::io::Read;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use dalton_client::{find_pkcs11_uri, load_signer};
use dalton_types::{PublicKey, Roles, Signer};
use serde::de::{DeserializeOwned, IntoDeserializer, value};

pub fn read_bytes(path: &Path, limit_bytes: u64) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    let size_bytes = File::open(path)?.take(limit_bytes + 1).read_to_end(&mut bytes)?;
    ensure!(size_bytes as u64 <= limit_bytes, "it is larger than {limit_bytes} bytes");
    Ok(bytes)
}

pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T> {
    Ok(serde_json::from_str(&text::read_text(path, "JSON in UTF-8")?)?)
}

/// Accepts the JSON name of a variant, in any letter case and with hyphens or underscores.
pub fn parse_variant<T: DeserializeOwned>(text: &str) -> Result<T, value::Error> {
    T::deserialize(text.trim().to_lowercase().replace('-', "_").into_deserializer())
}

/// Accepts a dalton1... address or a public key in hexadecimal.
pub fn parse_key_text(text: &str) -> Result<PublicKey> {
    let is_address = text.trim().to_lowercase().starts_with("dalton");
    Ok(if is_address { PublicKey::from_address(text)? } else { text.parse()? })
}

/// Accepts what [`parse_key_text`] does, the path of a key file, or a PKCS #11 URI.
pub fn parse_public_key(text: &str) -> Result<PublicKey> {
    let location = Path::new(text);
    match parse_key_text(text) {
        Ok(public_key) => Ok(public_key),
        Err(_) if location.exists() || find_pkcs11_uri(location).is_some() => {
            Ok(load_signer(location, None)?.get_public_key())
        }
        Err(error) => bail!("{text:?} is neither a key file nor a public key ({error})"),
    }
}

/// As [`parse_usable_key`], for a key that the ledger does not check against its accounts.
pub fn parse_new_key(text: &str) -> Result<PublicKey> {
    let public_key = parse_usable_key(text)?;
    ensure!(
        text.parse::<PublicKey>().is_err(),
        "hexadecimal has no checksum, so this key must be a key file or the dalton1... address \
         that `dalton key show` prints for its owner"
    );
    Ok(public_key)
}

/// As [`parse_public_key`], for a key that is to get money or a role.
pub fn parse_usable_key(text: &str) -> Result<PublicKey> {
    let public_key = parse_public_key(text)?;
    public_key.check_usable()?;
    Ok(public_key)
}

/// Accepts role names with any separator.
pub fn parse_roles(text: &str) -> Result<Roles> {
    let mut roles = Roles::default();
    for name in text.split(|character: char| !character.is_alphanumeric()) {
        match name.to_lowercase().as_str() {
            "operator" => roles.operator = true,
            "auctioneer" => roles.auctioneer = true,
            "issuer" => roles.issuer = true,
            "recovery" => roles.recovery = true,
            "auditor" => roles.auditor = true,
            "" | "none" => {}
            _ => bail!(
                "unknown role {name:?}; the roles are operator, auctioneer, issuer, recovery and auditor"
            ),
        }
    }
    Ok(roles)
}
