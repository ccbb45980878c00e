//! What this validator's cutoff vote says about the bids that it accepted by the safe lead.
//!
//! The vote names the last bid slot that those bids need. The certificate then shows whether all of
//! this validator's bid slots up to that one are supported, and otherwise the auction's result names
//! this validator: see [`dalton_types::CutoffCertificate::list_unconfirmed_validators`]. The vote also says
//! whether this validator refused or delayed such a bid.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use dalton_types::{
    BID_SLOT_WINDOW_MS, CopyId, MonotonicTime, Timestamp, ValidatorIndex, is_bid_slot_of_cutoff,
};

use crate::timing::{MAX_OBSERVED_SLOT_LEAD_MS, TIMELY_BID_MARGIN_MS};
use crate::{Environment, UNKNOWN_CUTOFF_MS};

/// A refused bid of an unknown auction counts for every cutoff that follows within this time.
const UNATTRIBUTED_REFUSAL_PERIOD_MS: u64 = 30_000;

#[derive(Debug, Default)]
pub struct TimelyBids {
    /// The bids admitted in the last [`BID_SLOT_WINDOW_MS`]. Every earlier one counts as timely.
    recent_bids: VecDeque<(Timestamp, CopyId)>,
    /// The shortest ever measured, so that congestion cannot lengthen the lead.
    min_round_trips: BTreeMap<ValidatorIndex, Duration>,
    /// The cutoffs for which a timely bid was refused. A past one stays, because its vote may be queued.
    refused_cutoffs: BTreeSet<Timestamp>,
    /// When refused bids of unknown auctions arrived, within [`UNATTRIBUTED_REFUSAL_PERIOD_MS`].
    unattributed_refusals: BTreeSet<Timestamp>,
    /// When a bid of any auction was last delayed.
    delayed_at: Option<MonotonicTime>,
}

impl TimelyBids {
    pub fn record_admission(&mut self, now_ms: Timestamp, id: CopyId) {
        let first_ms = now_ms.subtract_ms(BID_SLOT_WINDOW_MS);
        while self.recent_bids.pop_front_if(|(admitted_ms, _)| *admitted_ms < first_ms).is_some() {}
        self.recent_bids.push_back((now_ms, id));
    }

    /// Records that a bid for `cutoff_ms`, which arrived `age` ago, was refused.
    pub fn record_refusal(&mut self, env: &Environment, cutoff_ms: Timestamp, age: Duration) {
        let received_ms = env.now.to_timestamp().subtract_ms(age.as_millis() as u64);
        let first_ms = received_ms.subtract_ms(UNATTRIBUTED_REFUSAL_PERIOD_MS);
        if cutoff_ms == UNKNOWN_CUTOFF_MS {
            self.unattributed_refusals = self.unattributed_refusals.split_off(&first_ms);
            self.unattributed_refusals.insert(received_ms);
        } else if !self.refused_cutoffs.contains(&cutoff_ms)
            && received_ms.add_ms(self.get_lead_ms(env)) <= cutoff_ms
        {
            self.refused_cutoffs = self.refused_cutoffs.split_off(&first_ms);
            self.refused_cutoffs.insert(cutoff_ms);
        }
    }

    /// Records that a bid is delayed. That counts as a refusal for each cutoff whose vote is still to be
    /// cast, and for which its admission would no longer be timely: no statement covers it then.
    pub fn record_delay(&mut self, env: &Environment) {
        self.delayed_at = Some(env.now.monotonic);
    }

    /// Returns [`dalton_types::BidStatement::is_overloaded`] for the own vote before `cutoff_ms`.
    pub fn has_refusal(&self, env: &Environment, cutoff_ms: Timestamp) -> bool {
        let first_ms = cutoff_ms.subtract_ms(UNATTRIBUTED_REFUSAL_PERIOD_MS);
        let is_timely =
            |received_ms: &Timestamp| received_ms.add_ms(self.get_lead_ms(env)) <= cutoff_ms;
        let deadline = env.now.get_monotonic_time_at(cutoff_ms.subtract_ms(self.get_lead_ms(env)));
        self.refused_cutoffs.contains(&cutoff_ms)
            || self.delayed_at > Some(deadline)
            || self.unattributed_refusals.range(first_ms..).next().is_some_and(is_timely)
    }

    pub fn record_round_trip(&mut self, peer: ValidatorIndex, round_trip: Duration) {
        let shortest = self.min_round_trips.entry(peer).or_insert(round_trip);
        *shortest = round_trip.min(*shortest);
    }

    /// Returns a lower bound of the safe lead. Honest validators are a quorum, so no false round trip
    /// makes the delay to a quorum exceed the longest real one.
    fn get_lead_ms(&self, env: &Environment) -> u64 {
        let validators = &env.identity.context.validators;
        let round_trips =
            validators.iter_indexes().map(|index| (index, self.min_round_trips.get(&index)));
        let round_trip =
            validators.find_weighted_quantile(round_trips, validators.get_quorum_stake());
        TIMELY_BID_MARGIN_MS + round_trip.flatten().map_or(0, |it| it.as_millis() as u64 / 2)
    }

    /// Returns the last slot that the timely bids for `cutoff_ms` need, zero if they need none, or
    /// `None` if one of them is in no bid slot, or if its block may drop it for its expiry. `bids`
    /// yields each copy of an uncommitted bid for that cutoff, with its slot if it is flushed.
    pub fn find_last_slot(
        &self,
        env: &Environment,
        cutoff_ms: Timestamp,
        bids: impl Iterator<Item = (Option<Timestamp>, CopyId)>,
    ) -> Option<Timestamp> {
        let deadline_ms = cutoff_ms.subtract_ms(self.get_lead_ms(env));
        let untimely =
            self.recent_bids.iter().filter(|(admitted_ms, _)| *admitted_ms > deadline_ms);
        let untimely: foldhash::HashSet<_> = untimely.map(|(_, id)| id).collect();
        let mut first_slots = foldhash::HashMap::<_, Option<Timestamp>>::default();
        for (slot_ms, id) in bids.filter(|(_, id)| !untimely.contains(id)) {
            let slot_ms = slot_ms.filter(|&slot_ms| {
                is_bid_slot_of_cutoff(slot_ms, cutoff_ms)
                    && id.transaction_id.get_expiry_ms() >= cutoff_ms
                    && !id
                        .transaction_id
                        .expires_too_far_after(slot_ms.subtract_ms(MAX_OBSERVED_SLOT_LEAD_MS))
            });
            let first_ms = first_slots.entry(id).or_default();
            *first_ms = first_ms.iter().copied().chain(slot_ms).min();
        }
        first_slots
            .into_values()
            .try_fold(Timestamp(0), |last_ms, slot_ms| Some(last_ms.max(slot_ms?)))
    }
}

#[cfg(test)]
mod tests {
    use dalton_bft::testing::get_time;

    use super::*;
    use crate::testing::Harness;

    #[test]
    fn a_delay_sets_the_overload_flag_only_after_the_last_timely_admission() {
        let (mut harness, mut bids) = (Harness::new(4), TimelyBids::default());
        for (lead_ms, expected) in [(TIMELY_BID_MARGIN_MS, false), (TIMELY_BID_MARGIN_MS - 1, true)]
        {
            harness.set_time(1000 - lead_ms);
            bids.record_delay(&harness.env);
            assert_eq!(bids.has_refusal(&harness.env, get_time(1000)), expected);
        }
        assert!(!bids.has_refusal(&harness.env, get_time(2000)));
    }

    #[test]
    fn a_delay_flags_each_cutoff_within_the_lead_and_a_past_one_whose_vote_is_still_queued() {
        let (mut harness, mut bids) = (Harness::new(4), TimelyBids::default());
        for peer in (1..4).map(ValidatorIndex) {
            bids.record_round_trip(peer, Duration::from_millis(300));
        }
        harness.set_time(1010);
        bids.record_delay(&harness.env);
        let flags = [1000, 1050, 1100, 1250].map(|it| bids.has_refusal(&harness.env, get_time(it)));
        assert_eq!(flags, [true, true, true, false]);
    }

    #[test]
    fn a_refusal_keeps_the_flag_of_a_past_cutoff_whose_vote_is_still_queued() {
        let (mut harness, mut bids) = (Harness::new(4), TimelyBids::default());
        for (now_ms, cutoff_ms) in [(500, 1000), (1100, 2000)] {
            harness.set_time(now_ms);
            bids.record_refusal(&harness.env, get_time(cutoff_ms), Duration::ZERO);
        }
        assert!(bids.has_refusal(&harness.env, get_time(1000)));
    }
}
