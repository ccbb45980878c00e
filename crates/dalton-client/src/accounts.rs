//! Accounts' keys and the money supply, from the ledger state.

use dalton_types::{AccountProfile, MoneySupply, PublicKey};

use crate::protocol::{StateAnswer, StateQuery};
use crate::{Client, LookupError, StateAtHeight};

impl Client {
    /// Fails with [`LookupError::UnknownAccount`] unless a block after this call has the account.
    pub async fn check_registration(&self, account: PublicKey) -> Result<(), LookupError> {
        if self.get_account(account).await?.value.is_some() {
            return Ok(());
        }
        // The validators that answer first may not have committed a registration that was just certified.
        self.wait_for_current_block().await?;
        let StateAtHeight { height, value } = self.get_account(account).await?;
        value.map(drop).ok_or(LookupError::UnknownAccount { account, height })
    }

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
