//! Detects that a client has no endpoint of a voting validator.
//!
//! It rests on the verified configuration, so the protocol needs no refusal for it.

use dalton_types::{Stake, ValidatorMask};

use crate::lookup::Attempt;
use crate::protocol::Misdirection;
use crate::validators::Validators;
use crate::{Client, LookupError};

pub(crate) struct UnusableEndpoints {
    pub standbys: ValidatorMask,
    /// Those whose last connection had a permanent failure.
    pub failed: ValidatorMask,
    /// Names the first endpoint and its cause.
    pub detail: String,
}

impl Validators {
    /// Returns `None` if any endpoint may be that of a voting validator.
    pub fn find_unusable_endpoints(&self) -> Option<UnusableEndpoints> {
        let validators = &self.get_context().validators;
        let (mut standbys, mut failed) = (ValidatorMask::EMPTY, ValidatorMask::EMPTY);
        let mut detail = None;
        for link in self.iter_links() {
            let current = link.find_endpoint(validators);
            let is_removed = current.is_none();
            let Some(endpoint) = current.or_else(|| link.get_configured_endpoint()) else {
                continue;
            };
            let cause = if is_removed {
                Misdirection::Removed.to_string()
            } else if let Some(failure) = link.get_permanent_failure() {
                failed |= link.validator.into();
                failure
            } else if validators.get_entry(link.validator)?.stake == Stake(0) {
                standbys |= link.validator.into();
                Misdirection::Standby.to_string()
            } else {
                return None;
            };
            detail.get_or_insert_with(|| format!("{endpoint}: {cause}"));
        }
        let detail = detail.unwrap_or_else(|| {
            format!("the endpoints list no validator; {}", Misdirection::Archive)
        });
        Some(UnusableEndpoints { standbys, failed, detail })
    }
}

impl Client {
    /// As [`Self::retry_lookup`], for an answer that needs validators with stake.
    pub(crate) async fn retry_state_lookup<T, F: Future<Output = Attempt<T>>>(
        &self,
        attempt_lookup: impl Fn() -> F,
    ) -> Result<T, LookupError> {
        let validators = self.get_validators();
        self.retry_lookup(|| async {
            attempt_lookup().await.or_else(|| {
                let UnusableEndpoints { failed, detail, .. } =
                    validators.find_unusable_endpoints()?;
                // `retry_lookup` reports permanent failures itself.
                failed.is_empty().then_some(Err(LookupError::Misdirected { detail }))
            })
        })
        .await
    }
}
