//! Bids and cutoff votes while no quorum is reachable, or no block commits.
//!
//! A validator that hears no quorum abstains, so that the close is missed and the auction's outage rule
//! applies. Where that rule closes the auction anyway, an abstention would only make its bids late.

use dalton_availability::VoteKind;
use dalton_closes::list_unextendable_bids;
use dalton_replica::{BatchLookup, ChainView, MAX_LAG_BLOCKS, Timer};
use dalton_types::{
    Application, BID_SLOT_WINDOW_MS, BatchId, BidStatement, CUTOFF_GUARD_MS, CorrectedReading,
    CutoffCertificate, MAX_CUTOFF_CERTIFICATES_PER_BLOCK, Stake, TimeReading, Timestamp,
    Transaction,
};

use super::Replica;
use crate::timing::READING_WINDOW_MS;

impl<A: Application> Replica<A> {
    /// Returns whether `transaction` is a bid for a final cutoff that can count although no quorum is
    /// reachable. So much stake must hear this validator that only Byzantine validators could complete
    /// a quorum without it.
    pub fn can_admit_without_quorum(&self, transaction: &Transaction) -> bool {
        let Self { env, chain, .. } = self;
        let is_final = |&cutoff_ms: &Timestamp| {
            cutoff_ms.subtract_ms(CUTOFF_GUARD_MS) > env.now.to_timestamp()
                && self.preserves_outage_rules(cutoff_ms)
        };
        !env.is_quorum_reachable
            && env.can_use_bid_slots()
            && !env.is_stopping
            && chain.get_lag_blocks() <= MAX_LAG_BLOCKS
            && (transaction.get_body().operation)
                .find_bid_cutoff(env.now.to_timestamp(), |id| {
                    chain.application.find_auction_cutoff(id)
                })
                .is_some_and(|cutoff_ms| is_final(&cutoff_ms))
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
                    .filter(is_uncommitted)
                    .filter(|&it| overlay.is_none_or(|overlay| A::is_cutoff_final_in(overlay, it)));
            let free_count = MAX_CUTOFF_CERTIFICATES_PER_BLOCK - uncommitted_cutoffs.len();
            uncommitted_cutoffs.extend(cutoffs_ms.take(free_count));
        }
        // Its bid slots are not open, and no regular flush is timed for its close.
        if uncommitted_cutoffs.range(now_ms..now_ms.add_ms(BID_SLOT_WINDOW_MS)).next().is_some() {
            env.timers.schedule(Timer::Flush, env.now.monotonic);
        }
    }

    /// Returns the close of the next final cutoff after `now_ms` that is unhandled, and at which this
    /// validator would cast no time vote.
    pub(super) fn find_outage_close(&self, now_ms: Timestamp) -> Option<Timestamp> {
        let application = &self.chain.application;
        let after_ms = now_ms.max(self.time_voter.get_handled_close().add_ms(CUTOFF_GUARD_MS));
        let committed_ms = (!self.env.can_close())
            .then(|| application.find_next_cutoff(after_ms))
            .flatten()
            .filter(|&cutoff_ms| application.is_cutoff_final(cutoff_ms));
        let uncommitted_ms = self.uncommitted_cutoffs.range(after_ms.add_ms(1)..).next().copied();
        let cutoff_ms = committed_ms.into_iter().chain(uncommitted_ms).min()?;
        self.env.can_use_bid_slots().then(|| cutoff_ms.subtract_ms(CUTOFF_GUARD_MS))
    }

    /// Returns whether a block for the close of `last_ms` leaves each pending outage rule its effect. That
    /// cutoff must be final. An earlier one may void its auction, which the block then does. But the block is
    /// dated within the outage, so it would start an earlier auction's extension while nobody can use it.
    fn preserves_outage_rules(&self, last_ms: Timestamp) -> bool {
        let application = &self.chain.application;
        let first_ms = application.find_next_cutoff(self.chain.tree.committed_header.time_ms);
        std::iter::successors(first_ms, |&cutoff_ms| application.find_next_cutoff(cutoff_ms))
            .take_while(|&cutoff_ms| cutoff_ms <= last_ms)
            .enumerate()
            .all(|(index, cutoff_ms)| {
                index < MAX_CUTOFF_CERTIFICATES_PER_BLOCK
                    && match cutoff_ms < last_ms {
                        true => !application.is_cutoff_extendable(cutoff_ms),
                        false => application.is_cutoff_final(cutoff_ms),
                    }
            })
    }

    /// Casts a cutoff vote, but no time vote, at such a close if a bid may need the vote.
    pub(super) fn cast_outage_vote(
        &mut self,
        reading: CorrectedReading,
        close_ms: Timestamp,
    ) -> Option<TimeReading> {
        let timestamp_ms = reading.to_timestamp();
        self.time_voter.pass_close(close_ms.max(self.time_voter.get_handled_close()));
        let (cutoff_ms, closed_at) =
            (close_ms.add_ms(CUTOFF_GUARD_MS), reading.get_monotonic_time_at(close_ms));
        let Self { env, chain, .. } = self;
        let batches = self.batches.list_batches(env, chain, VoteKind::Cutoff, close_ms, closed_at);
        if !self.needs_outage_vote(&batches, cutoff_ms)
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

    fn needs_outage_vote(&self, batches: &[BatchId], cutoff_ms: Timestamp) -> bool {
        let application = &self.chain.application;
        let has_bid = match self.uncommitted_cutoffs.contains(&cutoff_ms) {
            true => (batches.iter())
                .flat_map(|id| self.batches.list_transactions(application.get_context(), id))
                .flat_map(|transaction| transaction.get_body().operation.iter_bid_auctions())
                .any(|auction| application.find_auction_cutoff(&auction).is_none()),
            false => {
                let period_ms = cutoff_ms..=cutoff_ms;
                !list_unextendable_bids(application, &self.batches, batches.iter(), period_ms)
                    .is_empty()
            }
        };
        (has_bid || self.is_vote_needed_by_absent_stake()) && self.preserves_outage_rules(cutoff_ms)
    }

    /// Returns whether the unreachable validators hold too little stake to give a close a block, although
    /// they can accept bids. That needs a total stake other than `3f + 1`.
    fn is_vote_needed_by_absent_stake(&self) -> bool {
        let context = &self.env.identity.context;
        let absent_stake =
            Stake(context.validators.get_total_stake().0 - self.env.peers.get_reachable_stake().0);
        let min_vote_stake = CutoffCertificate::get_min_vote_stake(context);
        (context.validators.get_witness_stake()..min_vote_stake).contains(&absent_stake)
    }
}
