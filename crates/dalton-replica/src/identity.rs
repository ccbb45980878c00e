//! Who a validator is.

use std::sync::Arc;

use dalton_types::{ChainContext, Nonce, Signer, ValidatorIndex};

#[derive(Clone)]
pub struct Identity {
    /// A replica replaces it with the context of its current epoch.
    pub context: Arc<ChainContext>,
    pub index: ValidatorIndex,
    pub signer: Arc<dyn Signer>,
    /// Random for each start of the process, and never stored.
    pub incarnation: Nonce,
}

impl Identity {
    /// Returns whether this validator's key holds its index. It does not before the validator is
    /// added, after it is removed, and on either side of a key rotation with the other key.
    pub fn is_member(&self) -> bool {
        let entry = self.context.validators.get_entry(self.index);
        entry.is_some_and(|entry| entry.public_key == self.signer.get_public_key())
    }
}
