//! Queries of accounts' keys and roles.

use dalton_types::{PublicKey, Roles};

use super::Ledger;

impl Ledger {
    /// Returns the roles of `account` if `key` may read its data.
    pub fn get_read_access(&self, account: &PublicKey, key: &PublicKey) -> Option<Roles> {
        let index = self.state.accounts.find_index(account)?;
        (key == account).then(|| self.state.accounts.get_account(index).roles)
    }
}
