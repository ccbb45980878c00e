//! Validators that lose their stake or their key while an auction takes bids.
//!
//! No cutoff vote then covers the bids that they accepted, so the auction lists them as unconfirmed.
//! A validator accepts bids until it commits its departure, also for auctions that it does not know.
//! Rules version 3 therefore retain the departure, and apply it to those auctions too.

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    AuctionSummary, BlockInput, ChainContext, Height, RulesVersion, Stake, Timestamp, ValidatorMask,
};

/// Covers the time in which the validator has not yet committed its departure.
const UNCONFIRMED_PERIOD_MS: u64 = 31_000;
/// That period starts this many blocks after the departure, because an outage can outlast it. A
/// validator refuses transactions long before it lags by this much.
const MAX_COMMIT_LAG_BLOCKS: u64 = 64;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Departure {
    validators: ValidatorMask,
    pub last_cutoff_ms: Timestamp,
    last_open_ms: Timestamp,
    period_start_height: Height,
    /// Whether an earlier block has applied it.
    #[borsh(skip)]
    is_repeated: bool,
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
            period_start_height: input.height.add_blocks(MAX_COMMIT_LAG_BLOCKS),
            is_repeated: false,
        })
    }

    /// Returns the departure that the block applies. A `new` one restarts the period for
    /// the `retained` validators, which keeps the state constant in size.
    pub fn merge_with_retained(
        new: Option<Self>,
        retained: Option<Self>,
        input: &BlockInput<'_>,
    ) -> Option<Self> {
        let mut latest = new.or(retained)?;
        if input.height <= latest.period_start_height {
            latest.last_open_ms = input.time_ms.add_ms(UNCONFIRMED_PERIOD_MS);
        }
        Some(Self {
            validators: latest.validators | retained.unwrap_or(latest).validators,
            is_repeated: new.is_none(),
            ..latest
        })
    }

    pub fn is_retained_after(&self, input: &BlockInput<'_>) -> bool {
        input.rules_version >= RulesVersion::V3 && input.time_ms < self.last_open_ms
    }

    /// Returns the new summary of an open auction, if it changes.
    pub fn apply_to(self, summary: &AuctionSummary) -> Option<AuctionSummary> {
        let unconfirmed_validators =
            Some(self.validators | summary.unconfirmed_validators.unwrap_or_default());
        let is_recorded =
            self.is_repeated && unconfirmed_validators == summary.unconfirmed_validators;
        (!is_recorded
            && !summary.is_cutoff_close_observed
            && summary.cutoff_ms <= self.last_cutoff_ms
            && summary.open_ms <= self.last_open_ms)
            .then_some(AuctionSummary { unconfirmed_validators, ..*summary })
    }
}
