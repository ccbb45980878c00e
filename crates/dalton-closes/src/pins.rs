//! Which bids justify a pinned close.
//!
//! Such a block can be far from the median honest reading, so it is built only for a bid that no other
//! block and no extension can count.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use dalton_replica::BatchLookup;
use dalton_types::{Application, BatchId, Timestamp, Transaction};

/// Returns each bid in `batch_ids` whose cutoff is in `period_ms` and cannot be extended, with that cutoff.
/// A transaction with ladders is listed once for each such auction.
pub fn list_unextendable_bids<'a, 'b>(
    application: &impl Application,
    batches: &'b impl BatchLookup,
    batch_ids: impl Iterator<Item = &'a BatchId>,
    period_ms: RangeInclusive<Timestamp>,
) -> Vec<(Timestamp, &'b Transaction)> {
    let is_in_period = |cutoff_ms: &Timestamp| period_ms.contains(cutoff_ms);
    if application.find_next_cutoff(period_ms.start().subtract_ms(1)).filter(is_in_period).is_none()
    {
        return Vec::new();
    }
    (BTreeSet::from_iter(batch_ids).into_iter())
        .flat_map(|id| batches.list_transactions(application.get_context(), id))
        .flat_map(|it| it.get_body().operation.iter_bid_auctions().map(move |id| (id, it)))
        .filter_map(|(auction, transaction)| {
            let cutoff_ms = application.find_auction_cutoff(&auction).filter(is_in_period)?;
            (!application.is_auction_extendable(&auction)).then_some((cutoff_ms, transaction))
        })
        .collect()
}
