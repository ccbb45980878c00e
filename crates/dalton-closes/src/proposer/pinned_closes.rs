//! Which pinned closes the leader builds.

use std::collections::BTreeSet;
use std::ops::Range;

use dalton_replica::schedule::iter_cutoff_closes;
use dalton_replica::{BatchLookup, BatchSource, ChainView, OwnedEnvironment, Timer};
use dalton_types::{
    BatchId, BlockHeader, BlockVotes, CUTOFF_GUARD_MS, CloseStatus, CutoffCertificate, Derivation,
    Digest, RulesVersion, Timestamp, Transaction, VotePin,
};

use super::Proposer;
use super::collector::{Period, Preferences};
use crate::block_rule::find_required_skip_ms;
use crate::cutoff::CutoffCertifier;
use crate::{Environment, Message, SkipTable, list_unextendable_bids};

#[derive(Debug, Default)]
pub(super) struct PinnedCloses {
    /// Whether any validator has pinned its votes before the next cutoff close.
    has_pin: bool,
    /// Those that may give the next block. They end at a cutoff close that is missed, or whose block
    /// omits one of their bids.
    closes_ms: Option<Range<Timestamp>>,
    /// Of more than `f` stake, if there are such closes.
    pins: Vec<VotePin>,
    /// The bids of the previous blocks, if those were pinned, and of the cutoff's block. A client sends
    /// several copies of each.
    proposed_bids: BTreeSet<Digest>,
}

impl PinnedCloses {
    pub fn get_range(&self) -> Option<Range<Timestamp>> {
        self.closes_ms.clone()
    }

    /// Returns whether one of `bids` is new. It compares the signatures too, or a copy that another key
    /// has signed, and that execution drops, would displace the original.
    fn record_bids<'a>(&mut self, bids: impl IntoIterator<Item = &'a Transaction>) -> bool {
        let previous_count = self.proposed_bids.len();
        self.proposed_bids.extend(bids.into_iter().map(Transaction::hash_with_signatures));
        self.proposed_bids.len() > previous_count
    }

    /// Returns the state for the block after the proposed one.
    pub fn take_successor(&mut self) -> Self {
        Self { proposed_bids: std::mem::take(&mut self.proposed_bids), ..Self::default() }
    }

    /// Returns whether the closes after `parent` have become pinned. No block passes a cutoff close
    /// without its certificate, so this precedes that proposal.
    pub fn update_pins(
        &mut self,
        env: &Environment,
        chain: &impl ChainView,
        (cutoffs, skips): (&CutoffCertifier, &SkipTable),
        parent: &BlockHeader,
    ) -> bool {
        let (context, now_ms) = (&env.identity.context, env.now.to_timestamp());
        let (pins, find_cutoff) =
            (skips.list_pins(parent.time_ms), chain.get_cutoff_lookup(parent));
        let last_ms = pins.iter().map(|pin| pin.until_ms).max().unwrap_or_default();
        let is_missed = |&close_ms: &Timestamp| {
            let certificate = cutoffs.get_certificate(close_ms);
            certificate.is_some_and(|it| !it.has_block(context, RulesVersion::CURRENT))
        };
        let close_ms = iter_cutoff_closes(parent.time_ms, last_ms, find_cutoff).next();
        self.has_pin = close_ms.is_some_and(|close_ms| close_ms < now_ms);
        match close_ms.filter(is_missed).filter(|&it| VotePin::have_witness(context, &pins, it)) {
            Some(close_ms) if self.closes_ms.is_none() => {
                (self.closes_ms, self.pins) = (Some(parent.time_ms..close_ms), pins);
                true
            }
            _ => false,
        }
    }
}

impl Proposer {
    /// Returns the next quorum with its skips and pins. It passes each pinned close that adds no bid.
    pub(super) fn select_block_votes<M: From<Message> + 'static>(
        &mut self,
        env: &mut OwnedEnvironment<M>,
        chain: &impl ChainView,
        batches: &mut impl BatchSource<M>,
        parent: &BlockHeader,
        period: Period,
    ) -> Option<BlockVotes> {
        // The first quorum to reconnect may lack the pins, and the votes that list a bid.
        let resend_deadline = env.recovery.get_resend_deadline();
        if self.leadership.as_ref()?.pinned_closes.has_pin
            && env.now.monotonic < resend_deadline
            && env.recovery.has_recent_reconnection(env.now.monotonic)
            && self.collector.iter_readings(period).count()
                < env.identity.context.validators.get_count()
        {
            env.timers.schedule(Timer::Propose, resend_deadline);
            self.prefetch_next_batches(env, batches, parent);
            return None;
        }
        loop {
            let quorum = self.select_time_votes(env, chain, batches, parent, period)?;
            let (context, leadership) = (&env.identity.context, self.leadership.as_mut()?);
            let (skip_certificate, pinned) =
                (leadership.skip_certificate.clone(), &mut leadership.pinned_closes);
            let votes = BlockVotes { skip_certificate, ..quorum.into() };
            if find_required_skip_ms(context, (&votes.quorum, &[]), parent.time_ms, |_| None)
                .is_some()
            {
                return Some(votes);
            }
            let derivation = Derivation::new(context, &votes.quorum);
            let ids = batches.select_batches(env, chain, &derivation, parent);
            if pinned.record_bids(list_timely_bids(env, chain, batches, &ids, derivation.time_ms)) {
                return Some(BlockVotes { pins: pinned.pins.clone(), ..votes });
            }
            leadership.selections.clear();
            pinned.closes_ms.as_mut()?.start = derivation.time_ms.add_ms(1);
        }
    }

    /// Returns `votes`, unless they give a cutoff's block that would pass a pinned close with another bid.
    /// The next attempts then select the pinned closes. A `complete` close omits no accepted bid.
    pub(super) fn defer_to_pinned_closes<M: From<Message> + 'static>(
        &mut self,
        env: &mut OwnedEnvironment<M>,
        chain: &impl ChainView,
        (batches, skips): (&impl BatchSource<M>, &SkipTable),
        (parent, period): (&BlockHeader, Period),
        votes: BlockVotes,
    ) -> Option<BlockVotes> {
        let (context, leadership) = (&env.identity.context, self.leadership.as_mut()?);
        let (pinned, pins) = (&mut leadership.pinned_closes, skips.list_pins(parent.time_ms));
        if let Some(certificate @ &CutoffCertificate { close_ms, .. }) =
            votes.cutoff_certificates.first()
            && pinned.closes_ms.is_none()
            && VotePin::have_witness(context, &pins, close_ms)
            && certificate.get_status(context, votes.rules_version) != CloseStatus::Complete
        {
            let derivation = Derivation::from_block_votes(context, &votes);
            let ids = batches.select_batches(env, chain, &derivation, parent);
            pinned.record_bids(list_timely_bids(env, chain, batches, &ids, derivation.time_ms));
            let may_add_bid = |derivation: Derivation| {
                let ids = batches.select_batches(env, chain, &derivation, parent);
                ids.iter().any(|id| batches.is_batch_missing(id))
                    || list_timely_bids(env, chain, batches, &ids, derivation.time_ms)
                        .iter()
                        .any(|bid| !pinned.proposed_bids.contains(&bid.hash_with_signatures()))
            };
            let derive_pinned_block = |after_ms: Timestamp| {
                let closes_ms = after_ms.add_ms(1)..close_ms;
                let preferences = Preferences {
                    may_exceed_budget: true,
                    pinned_closes_ms: Some(&closes_ms),
                    ..Preferences::default()
                };
                (self.collector)
                    .select_votes(period, env.now.to_timestamp(), preferences, |id| {
                        batches.is_known_batch(id)
                    })
                    .map(|quorum| Derivation::new(context, &quorum))
                    .filter(|derivation| closes_ms.contains(&derivation.time_ms))
            };
            let first = derive_pinned_block(parent.time_ms);
            if std::iter::successors(first, |it| derive_pinned_block(it.time_ms)).any(may_add_bid) {
                (pinned.closes_ms, pinned.pins) = (Some(parent.time_ms..close_ms), pins);
                leadership.selections.clear();
                env.timers.schedule(Timer::Propose, env.now.monotonic);
                return None;
            }
        }
        if votes.pins.is_empty() {
            pinned.proposed_bids.clear();
        }
        Some(votes)
    }
}

/// Returns the bids in `ids` that a block at `time_ms` would count, and whose cutoff close has passed and
/// cannot be extended. A bid is late in a block at its cutoff.
fn list_timely_bids<'a, M>(
    env: &OwnedEnvironment<M>,
    chain: &impl ChainView,
    batches: &'a impl BatchLookup,
    ids: &[BatchId],
    time_ms: Timestamp,
) -> Vec<&'a Transaction> {
    let period_ms = time_ms.add_ms(1)..=env.now.to_timestamp().add_ms(CUTOFF_GUARD_MS);
    let bids = list_unextendable_bids(chain.get_application(), batches, ids.iter(), period_ms);
    bids.into_iter().map(|(_, bid)| bid).collect()
}

#[cfg(test)]
mod tests {
    use dalton_types::testing::TestChain;

    use super::*;

    #[test]
    fn a_copy_that_another_key_has_signed_does_not_make_the_original_a_duplicate() {
        let chain = TestChain::new(&[1], 2);
        let body = chain.sign_transfer(0, Timestamp(1)).get_body().clone();
        let [original, copy] = [0, 1]
            .map(|signer| Transaction::sign_jointly(&[&chain.account_keys[signer]], body.clone()));
        let mut closes = PinnedCloses::default();
        let are_new = [&copy, &original, &original].map(|it| closes.record_bids([it]));
        assert_eq!(are_new, [true, true, false]);
    }
}
