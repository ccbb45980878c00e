//! Accounts' keys and the money supply, from the ledger state.

use dalton_types::{AccountProfile, MoneySupply, PublicKey};

use crate::protocol::{StateAnswer, StateQuery};
use crate::{Client, LookupError, StateAtHeight};

impl Client {
    /// Returns the account's name, keys and freeze, as more than `f` stake signed them.
    pub async fn get_account_profile(
        &self,
        account: PublicKey,
    ) -> Result<StateAtHeight<AccountProfile>, LookupError> {
        let page = self.query_state(StateQuery::AccountProfile(account), |answer| match answer {
            StateAnswer::AccountProfiles(profiles) => Some(profiles),
            _ => None,
        });
        Ok(page.await?.into_state())
    }

    /// The value is always present.
    pub async fn get_money_supply(&self) -> Result<StateAtHeight<MoneySupply>, LookupError> {
        let page = self.query_state(StateQuery::MoneySupply, |answer| match answer {
            StateAnswer::MoneySupply(supply) => Some(vec![supply]),
            _ => None,
        });
        Ok(page.await?.into_state())
    }
}
