//! The state of a scheduled upgrade.

use dalton_types::UpgradeState;

use crate::protocol::{StateAnswer, StateQuery};
use crate::{Client, LookupError};

impl Client {
    /// Returns the staged releases and the scheduled one, as more than `f` stake signed them.
    pub async fn get_upgrade_state(&self) -> Result<UpgradeState, LookupError> {
        let page = self.query_state(StateQuery::Upgrade, |answer| match answer {
            StateAnswer::Upgrade(state) => Some(vec![state]),
            _ => None,
        });
        Ok(page.await?.into_state().value.unwrap_or_default())
    }
}
