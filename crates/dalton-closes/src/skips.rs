//! Which closes the validators skip.
//!
//! A validator skips a close at which it has no punctual vote, or for which more than `f` stake is
//! *absent*: it has skipped the close, is unreachable or not ready, or has not shown its vote in an
//! inquiry. In a timely cluster at most `f` stake is absent, so no close gets a certificate.
//!
//! A skip withdraws no vote. A close can have both a quorum and a certificate, and the leader then
//! builds its block. So validators need not agree on which closes failed.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_replica::{ChainView, Timer, log_invalid_message};
use dalton_types::{
    ChainContext, Skip, SkippedCloses, TimeVoteError, Timestamp, ValidatorIndex, ValidatorMask,
    VotePin,
};

use crate::time_voter::TimeVoter;
use crate::timing::READING_WINDOW_MS;
use crate::{CloseMessage, Environment, Message};

/// A validator announces only its earliest skips. The others follow as blocks commit.
const MAX_SKIPS_PER_LIST: usize = 32;

/// Replaces the sender's earlier list.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SkipList {
    pub skips: Vec<Skip>,
    pub pin: Option<VotePin>,
}

#[derive(Debug, Default)]
pub struct SkipTable {
    /// Verified, and including this validator's.
    lists: BTreeMap<ValidatorIndex, SkipList>,
}

impl SkipTable {
    pub fn iter_skips(&self) -> impl Iterator<Item = &Skip> + Clone {
        self.lists.values().flat_map(|list| &list.skips)
    }

    pub fn has_skipped(&self, validator: ValidatorIndex, close_ms: Timestamp) -> bool {
        let mut skips = self.lists.get(&validator).into_iter().flat_map(|list| &list.skips);
        skips.any(|skip| skip.closes.contains_close(close_ms))
    }

    /// Drops the skips of retired keys.
    pub fn set_context(&mut self, context: &ChainContext) {
        self.lists.retain(|_, list| verify_signatures(context, &list.skips, list.pin).is_ok());
    }

    pub fn handle_list(&mut self, env: &mut Environment, sender: ValidatorIndex, list: SkipList) {
        if list.skips.len() > MAX_SKIPS_PER_LIST
            || list.skips.iter().any(|skip| skip.validator != sender)
            || list.pin.is_some_and(|pin| pin.validator != sender)
        {
            return log_invalid_message(sender, "skips is too long or names another validator");
        }
        let known = self.lists.entry(sender).or_default();
        let new_skips = list.skips.iter().filter(|skip| !known.skips.contains(skip));
        let new_pin = list.pin.filter(|_| list.pin != known.pin);
        match verify_signatures(&env.identity.context, &Vec::from_iter(new_skips.copied()), new_pin)
        {
            Ok(()) => *known = list,
            Err(error) => return log_invalid_message(sender, error),
        }
        env.timers.schedule(Timer::Propose, env.now.monotonic);
    }

    pub fn resend_own_list(&self, env: &mut Environment, peer: ValidatorIndex) {
        let list = self.lists.get(&env.identity.index).cloned().unwrap_or_default();
        env.outbox.send_message(peer, Message::Close(CloseMessage::Skips(list)));
    }

    /// Signs one skip per run of passed closes for which `voter` retains no vote, and announces a change.
    pub fn update_own_list(
        &mut self,
        env: &mut Environment,
        chain: &impl ChainView,
        voter: &TimeVoter,
    ) {
        if !env.is_member || !env.is_clock_synchronized {
            return;
        }
        // While voting is paused, closes pass without being handled.
        let missed_ms =
            (!env.can_close()).then(|| env.now.to_timestamp().subtract_ms(READING_WINDOW_MS));
        let passed_ms = voter.get_handled_close().max(missed_ms.unwrap_or_default());
        let (schedule, identity) = (chain.get_schedule(), &env.identity);
        let own = self.lists.entry(identity.index).or_default();
        let starts_ms =
            [chain.get_committed_header().time_ms].into_iter().chain(voter.iter_closes());
        let ends_ms = voter.iter_closes().chain([passed_ms.add_ms(1)]);
        let get_skip = |(after_ms, before_ms): (Timestamp, Timestamp)| {
            let last_ms = schedule.find_latest_close(after_ms, before_ms.subtract_ms(1))?;
            let first_ms = schedule.find_next_close(after_ms);
            let is_current =
                |skip: &Skip| skip.closes.first_ms <= first_ms && skip.closes.last_ms == last_ms;
            own.skips.iter().copied().find(is_current).or_else(|| {
                let closes = SkippedCloses { first_ms, last_ms };
                Some(Skip::sign(
                    &identity.context,
                    identity.signer.as_ref(),
                    identity.index,
                    closes,
                ))
            })
        };
        let skips = starts_ms.zip(ends_ms).filter_map(get_skip).take(MAX_SKIPS_PER_LIST).collect();
        let pin = Some(voter.get_pinned_until()).filter(|&it| it > Timestamp(0)).map(|until_ms| {
            own.pin.filter(|pin| pin.until_ms == until_ms).unwrap_or_else(|| {
                VotePin::sign(&identity.context, identity.signer.as_ref(), identity.index, until_ms)
            })
        });
        let list = SkipList { skips, pin };
        // After a backward step of the clock, peers must stop counting it absent at future closes.
        let is_withdrawn = |skip: &Skip| {
            skip.closes.last_ms > env.now.to_timestamp() && !list.skips.contains(skip)
        };
        if list.pin != own.pin
            || list.skips.iter().any(|skip| !own.skips.contains(skip))
            || own.skips.iter().any(is_withdrawn)
        {
            env.outbox.broadcast_message(Message::Close(CloseMessage::Skips(list.clone())));
            env.timers.schedule(Timer::Propose, env.now.monotonic);
        }
        *own = list;
    }

    /// Returns the closes of retained votes for which more than `f` stake is absent, in ascending order.
    pub fn list_failed_closes(
        &self,
        env: &Environment,
        voter: &TimeVoter,
        unresponsive: ValidatorMask,
    ) -> Vec<Timestamp> {
        let validators = &env.identity.context.validators;
        let are_statuses_outdated = env.recovery.are_statuses_outdated(env.now.monotonic);
        let is_ready = |&index: &_| are_statuses_outdated || env.is_known_ready(index);
        let ready: ValidatorMask = env.peers.iter_reachable().filter(is_ready).collect();
        // No later close can commit either, and the others may return with their votes.
        if validators.sum_stake(ready.iter_indexes()) < validators.get_quorum_stake() {
            return Vec::new();
        }
        let has_failed = |&close_ms: &Timestamp| {
            let voters = (ready - unresponsive).iter_indexes();
            validators.sum_stake(voters.filter(|&index| !self.has_skipped(index, close_ms)))
                < validators.get_quorum_stake()
        };
        voter.iter_closes().filter(has_failed).collect()
    }

    /// Returns the pins of the cutoff closes after `time_ms`, in ascending order of validator.
    pub fn list_pins(&self, time_ms: Timestamp) -> Vec<VotePin> {
        self.lists.values().filter_map(|list| list.pin).filter(|it| it.until_ms > time_ms).collect()
    }
}

fn verify_signatures(
    context: &ChainContext,
    skips: &[Skip],
    pin: Option<VotePin>,
) -> Result<(), TimeVoteError> {
    Skip::verify_all(context, skips)?;
    VotePin::verify_all(context, pin.as_slice())
}

#[cfg(test)]
mod tests {
    use dalton_bft::testing::get_time;

    use super::*;
    use crate::testing::{Harness, create_voter, sign_list};

    #[test]
    fn each_run_of_missed_or_late_closes_is_announced_once_as_one_skip() {
        let (mut harness, mut table) = (Harness::new(4), SkipTable::default());
        let mut voter = create_voter(&harness, &[150, 625, 750, 925]);
        for expected_ms in [&[[300, 600], [900, 900]][..], &[[300, 900]]] {
            (0..2).for_each(|_| table.update_own_list(&mut harness.env, &harness.chain, &voter));
            let expected = Message::Close(CloseMessage::Skips(sign_list(&harness, 0, expected_ms)));
            assert_eq!(harness.take_messages(), [(None, expected)]);
            voter.skip_closes(&[get_time(750)]);
        }
    }

    #[test]
    fn skips_of_future_closes_are_withdrawn_after_a_backward_step() {
        let (mut harness, mut table) = (Harness::new(4), SkipTable::default());
        let mut voter = create_voter(&harness, &[150, 9000]);
        table.update_own_list(&mut harness.env, &harness.chain, &voter);
        harness.take_messages();
        voter.discard_votes_after(get_time(200));
        table.update_own_list(&mut harness.env, &harness.chain, &voter);
        let expected = Message::Close(CloseMessage::Skips(SkipList::default()));
        assert_eq!(harness.take_messages(), [(None, expected)]);
    }

    #[test]
    fn a_close_fails_only_if_more_than_f_stake_is_absent_and_a_quorum_is_reachable() {
        let (mut harness, mut table) = (Harness::new(7), SkipTable::default());
        let voter = create_voter(&harness, &[150, 300]);
        let list = sign_list(&harness, 1, &[[150, 150]]);
        table.handle_list(&mut harness.env, ValidatorIndex(1), list);
        let unresponsive = ValidatorIndex(2).into();
        for (unreachable, expected_ms) in [(2, &[][..]), (3, &[150]), (4, &[])] {
            harness.env.peers.record_disconnection(ValidatorIndex(unreachable));
            let expected_ms = Vec::from_iter(expected_ms.iter().copied().map(get_time));
            assert_eq!(table.list_failed_closes(&harness.env, &voter, unresponsive), expected_ms);
        }
    }

    #[test]
    fn a_forged_foreign_or_oversized_list_is_ignored() {
        let (mut harness, mut table) = (Harness::new(4), SkipTable::default());
        let mut forged = sign_list(&harness, 1, &[[150, 150]]);
        forged.skips[0].closes.last_ms = get_time(300);
        let oversized = sign_list(&harness, 1, &[[150, 150]; MAX_SKIPS_PER_LIST + 1]);
        let [forged_pin, foreign_pin] = [1, 2].map(|signer| {
            let key = &harness.keys.validator_keys[2];
            let pin =
                VotePin::sign(&harness.keys.context, key, ValidatorIndex(signer), get_time(375));
            SkipList { pin: Some(pin), ..sign_list(&harness, 1, &[[150, 150]]) }
        });
        let foreign = sign_list(&harness, 2, &[[150, 150]]);
        for list in [forged, foreign, oversized, forged_pin, foreign_pin] {
            table.handle_list(&mut harness.env, ValidatorIndex(1), list);
            assert_eq!(table.iter_skips().count(), 0);
        }
    }
}
