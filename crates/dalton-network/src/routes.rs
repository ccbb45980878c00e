//! How to reach and authenticate each validator.

use dalton_transport::{PeerConfig, TlsIdentity};
use dalton_types::{MAX_VALIDATOR_COUNT, Signer, ValidatorIndex, ValidatorSet};

use crate::address::PeerAddress;
use crate::{NetworkConfig, StartError};

/// One element per possible index, `None` for a vacant one and for the local validator.
pub(crate) type Routes = Vec<Option<(PeerConfig, Vec<PeerAddress>)>>;

pub(crate) struct RouteBuilder {
    pub local_index: ValidatorIndex,
    identity: TlsIdentity,
}

impl RouteBuilder {
    pub fn new(config: &NetworkConfig) -> Result<Self, StartError> {
        let local_key = config.private_key.get_public_key();
        let local_index = config.context.validators.find_index(&local_key);
        Ok(Self {
            local_index: local_index.ok_or(StartError::UnknownKey(local_key))?,
            identity: TlsIdentity::new(&config.private_key, config.context.chain_id)?,
        })
    }

    pub fn build_routes(
        &self,
        validators: &ValidatorSet,
        addresses: &[String],
    ) -> Result<Routes, StartError> {
        let (address_count, validator_count) = (addresses.len(), validators.get_count());
        if address_count != validator_count {
            return Err(StartError::AddressCount { address_count, validator_count });
        }
        let mut routes: Routes = (0..MAX_VALIDATOR_COUNT).map(|_| None).collect();
        for (index, entry) in validators.iter_entries().filter(|entry| entry.0 != self.local_index)
        {
            let (text, public_key) = (&addresses[index.to_usize()], entry.public_key);
            let addresses = text
                .split(' ')
                .map(PeerAddress::parse_text)
                .collect::<Option<_>>()
                .ok_or_else(|| StartError::InvalidAddress(index, text.clone()))?;
            let crypto = self.identity.create_peer_crypto(&public_key)?;
            routes[index.to_usize()] = Some((PeerConfig { public_key, crypto }, addresses));
        }
        Ok(routes)
    }
}
