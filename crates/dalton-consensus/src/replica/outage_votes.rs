//! Cutoff votes without a quorum.
//!
//! A validator that hears no quorum abstains, so that the close is missed and the auction's outage rule
//! applies. Where that rule closes the auction anyway, an abstention would only make its bids late.

use std::collections::BTreeSet;

use dalton_availability::VoteKind;
use dalton_closes::list_unextendable_bids;
use dalton_types::{
    Application, BatchId, BidStatement, CUTOFF_GUARD_MS, CorrectedReading, Digest, TimeReading,
    Timestamp,
};

use super::Replica;
use crate::timing::READING_WINDOW_MS;

impl<A: Application> Replica<A> {
    /// Returns the close of the next cutoff after `now_ms`, if it is final and has not been handled.
    pub(super) fn find_outage_close(&self, now_ms: Timestamp) -> Option<Timestamp> {
        let application = &self.chain.application;
        let after_ms = now_ms.max(self.time_voter.get_handled_close().add_ms(CUTOFF_GUARD_MS));
        let cutoff_ms = application.find_next_cutoff(after_ms)?;
        (self.env.can_use_bid_slots() && application.is_cutoff_final(cutoff_ms))
            .then(|| cutoff_ms.subtract_ms(CUTOFF_GUARD_MS))
    }

    /// Casts a cutoff vote, but no time vote, if `reading` is at such a close and a bid needs the vote.
    pub(super) fn cast_outage_vote(&mut self, reading: CorrectedReading) -> Option<TimeReading> {
        let timestamp_ms = reading.to_timestamp();
        let close_ms = self.find_outage_close(timestamp_ms).filter(|&it| it <= timestamp_ms)?;
        self.time_voter.pass_close(close_ms);
        let (cutoff_ms, closed_at) =
            (close_ms.add_ms(CUTOFF_GUARD_MS), reading.get_monotonic_time_at(close_ms));
        let batches = self.batches.list_batches(
            &self.env,
            &self.chain,
            VoteKind::Cutoff,
            close_ms,
            closed_at,
        );
        let bids = self.list_bid_hashes(batches.iter(), cutoff_ms);
        // A bid whose batch has expired can count only in a pinned close, which needs a missed one.
        if bids.is_empty()
            || !bids.is_superset(
                &self.list_bid_hashes(self.time_voter.iter_listed_batches(), cutoff_ms),
            )
            || self.batches.has_premature_reservation(&self.env, close_ms)
        {
            return None;
        }
        let time_reading = TimeReading {
            validator: self.env.identity.index,
            previous_close_ms: timestamp_ms.subtract_ms(READING_WINDOW_MS),
            close_ms,
            timestamp_ms,
        };
        // It names no slot, so that the result shows the outage: this validator is unconfirmed.
        let statement = BidStatement {
            last_slot_ms: None,
            is_overloaded: self.batches.timely_bids.has_refusal(&self.env, cutoff_ms),
        };
        self.call_certifier(|cutoffs, context| {
            cutoffs.cast_vote(context, time_reading, &batches, statement)
        });
        Some(time_reading)
    }

    fn list_bid_hashes<'a>(
        &self,
        ids: impl Iterator<Item = &'a BatchId>,
        cutoff_ms: Timestamp,
    ) -> BTreeSet<Digest> {
        let bids = list_unextendable_bids(
            &self.chain.application,
            &self.batches,
            ids,
            cutoff_ms..=cutoff_ms,
        );
        bids.into_iter().map(|(_, bid)| bid.hash_with_signatures()).collect()
    }
}
