//! Bids and cutoff votes while no quorum is reachable, or no block commits.
//!
//! A validator that hears no quorum casts an outage vote at each cutoff. That leaves every outage rule its
//! effect, and lets the bids count in an auction that a miss would close anyway.

use dalton_availability::VoteKind;
use dalton_replica::{BatchLookup, ChainView, MAX_LAG_BLOCKS, Timer};
use dalton_types::{
    Application, BID_SLOT_WINDOW_MS, BidStatement, CUTOFF_GUARD_MS, CorrectedReading,
    MAX_CUTOFF_CERTIFICATES_PER_BLOCK, TimeReading, Timestamp, Transaction,
};

use super::{CloseVote, Replica};
use crate::timing::READING_WINDOW_MS;

impl<A: Application> Replica<A> {
    /// Returns whether `transaction` is a bid in a final auction that can count although no quorum is
    /// reachable. So much stake must hear this validator that only Byzantine validators could complete
    /// a quorum without it.
    pub fn can_admit_without_quorum(&self, transaction: &Transaction) -> bool {
        let Self { env, chain, .. } = self;
        let gets_vote = |cutoff_ms: Timestamp| {
            cutoff_ms.subtract_ms(CUTOFF_GUARD_MS) > env.now.to_timestamp()
                && self.is_final_bid(transaction, cutoff_ms)
                && self.is_within_certificate_limit(cutoff_ms)
        };
        !env.is_quorum_reachable
            && env.can_use_bid_slots()
            && !env.is_stopping
            && chain.get_lag_blocks() <= MAX_LAG_BLOCKS
            && (transaction.get_body().operation)
                .find_bid_cutoff(env.now.to_timestamp(), |id| {
                    chain.application.find_auction_cutoff(id)
                })
                .is_some_and(gets_vote)
            && (env.peers.reaches_witness_stake()
                || env.peers.reaches_half_of_stake(env.now.monotonic))
    }

    /// Call this at each tick. While commits pause, an executed block can create a cutoff that the
    /// schedule lacks until it has passed. So can a pooled batch, if the leaders propose nothing.
    pub(super) fn track_uncommitted_cutoffs(&mut self) {
        let Self { env, chain, batches, uncommitted_cutoffs, .. } = self;
        let (now_ms, application) = (env.now.to_timestamp(), &chain.application);
        let is_uncommitted = |&cutoff_ms: &Timestamp| {
            cutoff_ms > chain.tree.committed_header.time_ms
                && application.find_next_cutoff(cutoff_ms.subtract_ms(1)) != Some(cutoff_ms)
        };
        uncommitted_cutoffs.retain(is_uncommitted);
        let tip = chain.tree.executed.values().next_back().map(|block| &block.header);
        if env.recovery.are_commits_paused(env.now.monotonic) {
            let overlay = tip.and_then(|tip| chain.find_overlay(tip));
            let executed_ms = overlay.and_then(|overlay| A::find_next_cutoff_in(overlay, now_ms));
            let cutoffs_ms =
                (executed_ms.into_iter().chain(batches.find_pooled_cutoff(env, chain)))
                    .filter(is_uncommitted);
            let free_count = MAX_CUTOFF_CERTIFICATES_PER_BLOCK - uncommitted_cutoffs.len();
            uncommitted_cutoffs.extend(cutoffs_ms.take(free_count));
        }
        // Its bid slots are not open, and no regular flush is timed for its close.
        if uncommitted_cutoffs.range(now_ms..now_ms.add_ms(BID_SLOT_WINDOW_MS)).next().is_some() {
            env.timers.schedule(Timer::Flush, env.now.monotonic);
        }
    }

    /// Returns the close of the next cutoff after `now_ms` that is unhandled, and at which this
    /// validator would cast no time vote.
    pub(super) fn find_outage_close(&self, now_ms: Timestamp) -> Option<Timestamp> {
        let application = &self.chain.application;
        let after_ms = now_ms.max(self.time_voter.get_handled_close().add_ms(CUTOFF_GUARD_MS));
        let committed_ms =
            (!self.env.can_close()).then(|| application.find_next_cutoff(after_ms)).flatten();
        let uncommitted_ms = self.uncommitted_cutoffs.range(after_ms.add_ms(1)..).next().copied();
        let cutoff_ms = committed_ms.into_iter().chain(uncommitted_ms).min()?;
        self.env.can_use_bid_slots().then(|| cutoff_ms.subtract_ms(CUTOFF_GUARD_MS))
    }

    /// Returns whether the first block after an outage must have a certificate for `cutoff_ms`, or an earlier
    /// one that decides it. Votes for later cutoffs would only delay the recovery with their verification.
    fn is_within_certificate_limit(&self, cutoff_ms: Timestamp) -> bool {
        let application = &self.chain.application;
        let first_ms = application.find_next_cutoff(self.chain.tree.committed_header.time_ms);
        std::iter::successors(first_ms, |&after_ms| application.find_next_cutoff(after_ms))
            .take_while(|&earlier_ms| earlier_ms < cutoff_ms)
            .nth(MAX_CUTOFF_CERTIFICATES_PER_BLOCK - 1)
            .is_none()
    }

    /// Casts a cutoff vote, but no time vote, at such a close.
    pub(super) fn cast_outage_vote(
        &mut self,
        reading: CorrectedReading,
        close_ms: Timestamp,
    ) -> Option<CloseVote> {
        let timestamp_ms = reading.to_timestamp();
        self.time_voter.pass_close(close_ms.max(self.time_voter.get_handled_close()));
        let (cutoff_ms, closed_at) =
            (close_ms.add_ms(CUTOFF_GUARD_MS), reading.get_monotonic_time_at(close_ms));
        if !self.is_within_certificate_limit(cutoff_ms)
            || self.batches.has_premature_reservation(&self.env, close_ms)
        {
            return None;
        }
        let Self { env, chain, .. } = self;
        let mut batches =
            self.batches.list_batches(env, chain, VoteKind::Cutoff, close_ms, closed_at);
        // Outage votes that support no batch give no block, so a close without such a bid is missed.
        let has_final_bid = (batches.iter())
            .flat_map(|id| self.batches.list_transactions(&self.env.identity.context, id))
            .any(|transaction| self.is_final_bid(transaction, cutoff_ms));
        if !has_final_bid {
            batches.clear();
        }
        let time_reading = TimeReading {
            validator: self.env.identity.index,
            previous_close_ms: timestamp_ms.subtract_ms(READING_WINDOW_MS),
            close_ms,
            timestamp_ms,
        };
        let statement = BidStatement {
            last_slot_ms: None,
            is_overloaded: self.batches.timely_bids.has_refusal(&self.env, cutoff_ms),
            is_outage_vote: true,
        };
        self.call_certifier(|cutoffs, context| {
            cutoffs.cast_vote(context, time_reading, &batches, statement)
        });
        Some(CloseVote { reading: time_reading, is_empty_outage_vote: batches.is_empty() })
    }

    /// Returns whether `transaction` bids in a final auction with this cutoff, or in an uncommitted
    /// auction, which may be one.
    fn is_final_bid(&self, transaction: &Transaction, cutoff_ms: Timestamp) -> bool {
        let application = &self.chain.application;
        transaction.get_body().operation.iter_bid_auctions().any(|auction| {
            application.is_auction_final(&auction)
                && application.find_auction_cutoff(&auction).is_none_or(|it| it == cutoff_ms)
        })
    }
}
