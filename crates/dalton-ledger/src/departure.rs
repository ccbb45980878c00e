//! Validators that lose their stake or their key while an auction takes bids.
//!
//! No cutoff vote then covers the bids that they accepted, so the auction lists them as unconfirmed.

use dalton_types::{
    AuctionSummary, BlockInput, ChainContext, RulesVersion, Stake, Timestamp, ValidatorMask,
};

/// Covers the time in which the validator has not yet committed its departure.
const UNCONFIRMED_PERIOD_MS: u64 = 31_000;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Departure {
    validators: ValidatorMask,
    pub last_cutoff_ms: Timestamp,
    last_open_ms: Timestamp,
}

impl Departure {
    pub fn new(
        previous: &ChainContext,
        next: &ChainContext,
        input: &BlockInput<'_>,
    ) -> Option<Self> {
        let (previous, next) = (&previous.validators, &next.validators);
        let has_departed = |&index: &_| {
            previous.get_stake(index) > Stake(0)
                && (next.get_stake(index) == Stake(0)
                    || next.get_public_key(index) != previous.get_public_key(index))
        };
        let validators: ValidatorMask = previous.iter_indexes().filter(has_departed).collect();
        let last_open_ms = input.time_ms.add_ms(UNCONFIRMED_PERIOD_MS);
        let last_cutoff_ms = if input.rules_version >= RulesVersion::V3 {
            Timestamp(u64::MAX)
        } else {
            last_open_ms
        };
        (input.rules_version >= RulesVersion::V2 && !validators.is_empty()).then_some(Self {
            validators,
            last_cutoff_ms,
            last_open_ms,
        })
    }

    /// Returns the new summary of an open auction, if it changes.
    pub fn apply_to(self, summary: &AuctionSummary) -> Option<AuctionSummary> {
        let unconfirmed_validators =
            Some(self.validators | summary.unconfirmed_validators.unwrap_or_default());
        (!summary.is_cutoff_close_observed
            && summary.cutoff_ms <= self.last_cutoff_ms
            && summary.open_ms <= self.last_open_ms)
            .then_some(AuctionSummary { unconfirmed_validators, ..*summary })
    }
}
