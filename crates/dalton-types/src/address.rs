//! The Bech32m form of a public key, whose checksum detects typing errors.

use bech32::primitives::decode::CheckedHrpstring;
use bech32::{Bech32m, Hrp};

use crate::PublicKey;

const PREFIX: Hrp = Hrp::parse_unchecked("dalton");

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it is not a valid dalton1... address, and may be mistyped ({0})")]
pub struct InvalidKeyAddress(String);

impl PublicKey {
    pub fn to_address(&self) -> String {
        bech32::encode::<Bech32m>(PREFIX, &self.0).expect("32 bytes are within the length limit")
    }

    /// Accepts lower or upper case, and surrounding whitespace.
    pub fn from_address(text: &str) -> Result<Self, InvalidKeyAddress> {
        let text = text.trim();
        let checked = CheckedHrpstring::new::<Bech32m>(text)
            .map_err(|error| InvalidKeyAddress(error.to_string()))?;
        let key = Vec::from_iter(checked.byte_iter()).try_into().ok().map(Self);
        key.filter(|key| key.to_address().eq_ignore_ascii_case(text))
            .ok_or_else(|| InvalidKeyAddress("wrong prefix, length or padding".to_owned()))
    }
}
