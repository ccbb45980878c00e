//! A node's address, which selects the transport and can hold a credential.

use std::fmt;

use dalton_types::{PublicKey, ValidatorIndex};
use reqwest::Url;
use serde::{Deserialize, Serialize};

use crate::protocol::ARCHIVE_INDEX;

/// The address at which a node serves clients. `Debug` and `Display` omit its credential.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endpoint {
    /// [`ARCHIVE_INDEX`] for an archive, which is `null` in a file.
    #[serde(with = "nullable_index")]
    pub validator: ValidatorIndex,
    /// `HOST:PORT` of the binary port, or the `http://` or `https://` URL of the HTTP port.
    /// An archive's can end in `#` and its public key, without which a URL gets no read token.
    pub address: String,
}

/// Holds the address without its credential.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "address {0:?} is not of the form HOST:PORT or http[s]://[USER:PASSWORD@]HOST[:PORT][/PATH]"
)]
pub struct InvalidAddress(pub String);

impl Endpoint {
    pub fn from_archive_address(address: String) -> Self {
        Self { validator: ARCHIVE_INDEX, address }
    }

    pub fn is_archive(&self) -> bool {
        self.validator == ARCHIVE_INDEX
    }

    pub fn is_url(&self) -> bool {
        self.address.contains("://")
    }

    /// Returns the address without the node's key, and that key.
    pub(crate) fn split_node_key(&self) -> (&str, Option<PublicKey>) {
        let parts = self.address.rsplit_once('#').filter(|_| self.is_archive());
        match parts.map(|(location, key)| (location, key.parse())) {
            Some((location, Ok(key))) => (location, Some(key)),
            _ => (&self.address, None),
        }
    }

    pub fn check_address(&self) -> Result<(), InvalidAddress> {
        if self.is_url() { self.parse_url().map(drop) } else { self.split_host_port().map(drop) }
    }

    /// Returns the address without user, password and query, even if it is malformed.
    pub fn redact_address(&self) -> String {
        let schemes = ["http://", "https://"];
        let scheme = schemes.into_iter().find(|scheme| self.address.starts_with(scheme));
        let scheme = scheme.unwrap_or_default();
        let location = &self.address[scheme.len()..];
        let start = location.rfind('@').map_or(0, |index| index + 1);
        let end = location.find(['?', '#']).unwrap_or(location.len());
        format!("{scheme}{}", location.get(start..end).unwrap_or("..."))
    }

    pub(crate) fn parse_url(&self) -> Result<Url, InvalidAddress> {
        // An unescaped `/`, `?` or `#` in a password would make the user name the host.
        let is_valid = |url: &Url| {
            matches!(url.scheme(), "http" | "https")
                && url.query().or(url.fragment()).is_none()
                && !url.path().contains('@')
        };
        let url = Url::parse(self.split_node_key().0).ok().filter(is_valid);
        url.ok_or_else(|| InvalidAddress(self.redact_address()))
    }

    pub(crate) fn split_host_port(&self) -> Result<(&str, u16), InvalidAddress> {
        let parts = self.split_node_key().0.rsplit_once(':').and_then(|(host, port)| {
            let is_valid = !host.is_empty() && !host.contains([' ', '/', '@']);
            is_valid.then_some(host).zip(port.parse().ok())
        });
        parts.ok_or_else(|| InvalidAddress(self.redact_address()))
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self.is_archive() {
            true => write!(formatter, "archive at {}", self.redact_address()),
            false => write!(formatter, "validator {} at {}", self.validator, self.redact_address()),
        }
    }
}

impl fmt::Debug for Endpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

mod nullable_index {
    use serde::{Deserializer, Serializer};

    use super::*;

    pub fn serialize<S: Serializer>(index: &ValidatorIndex, output: S) -> Result<S::Ok, S::Error> {
        (*index != ARCHIVE_INDEX).then_some(index).serialize(output)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(input: D) -> Result<ValidatorIndex, D::Error> {
        Ok(Option::deserialize(input)?.unwrap_or(ARCHIVE_INDEX))
    }
}
