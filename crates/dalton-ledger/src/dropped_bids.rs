//! Bids that a block drops because their signers have lost their authority since the admission.
//!
//! The batch of such a bid is supported, and the cutoff's own block follows its owner's vote. So from
//! rules version 5 the auction itself lists that owner as unconfirmed.

use std::collections::BTreeMap;

use dalton_types::{
    AuctionId, AuctionSummary, BlockInput, CloseStatus, RulesVersion, ValidatorMask,
};

use crate::positions::DuplicateDetector;

/// Returns by auction the owners of the unexpired bids and withdrawals of which no copy has a position.
/// Call this after the block's last transaction.
pub(crate) fn list_dropped_bid_owners(
    input: &BlockInput<'_>,
    duplicates: &DuplicateDetector,
) -> BTreeMap<AuctionId, ValidatorMask> {
    let mut owners = BTreeMap::<_, ValidatorMask>::new();
    if input.rules_version < RulesVersion::V5 {
        return owners;
    }
    let transactions = input.batches.iter().flat_map(|batch| {
        let transactions = batch.transactions.as_deref().unwrap_or_default();
        transactions.iter().map(|transaction| (batch.id.owner, transaction))
    });
    for (index, (owner, transaction)) in transactions.enumerate() {
        if !duplicates.has_position(index) && !transaction.get_id().is_expired_at(input.time_ms) {
            for auction_id in transaction.get_body().operation.iter_bid_auctions() {
                *owners.entry(auction_id).or_default() |= owner.into();
            }
        }
    }
    owners
}

/// The block may already have recorded the status of the cutoff close in `summary`.
pub(crate) fn add_unconfirmed_validators(summary: &mut AuctionSummary, validators: ValidatorMask) {
    *summary.unconfirmed_validators.get_or_insert_default() |= validators;
    if summary.close_status == Some(CloseStatus::Complete) {
        summary.close_status = Some(CloseStatus::Partial);
    }
}
