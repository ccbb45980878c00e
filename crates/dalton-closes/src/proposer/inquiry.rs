//! Deciding a close that has neither a quorum of votes nor a skip certificate.
//!
//! That happens if one honest validator misses the close and `f` liars neither vote nor skip. The
//! leader then names the validators whose votes it lacks, and each voter asks them itself. It relays
//! the votes that it gets, and counts the other validators as absent.
//!
//! A false claim of the leader only costs those requests, and a failed leader causes none.

use std::collections::BTreeMap;
use std::sync::Arc;

use dalton_replica::{BatchLookup, ChainView, Timer, log_invalid_message};
use dalton_types::{MonotonicTime, TimeVoteSet, Timestamp, ValidatorIndex, ValidatorMask};

use super::Proposer;
use super::collector::{fits_punctual_quorum, get_max_unknown_ids_per_vote};
use super::selection::get_vote_deadline;
use crate::timing::{INQUIRY_ALLOWANCE, INQUIRY_INTERVAL, MAX_AWAITED_ROUND_TRIP, MAX_QUEUE_DELAY};
use crate::{CloseMessage, Environment, Message, SkipTable, TimeVoter};

#[derive(Debug)]
enum Answer {
    Awaited { asked_at: MonotonicTime },
    Shown(Arc<TimeVoteSet>),
    Invalid,
}

#[derive(Debug, Default)]
pub(super) struct Inquiry {
    close_ms: Timestamp,
    answers: BTreeMap<ValidatorIndex, Answer>,
    /// Those that have failed to show a vote since the last commit, each with that close.
    unresponsive: BTreeMap<ValidatorIndex, Timestamp>,
    round_count: usize,
    next_announcement_at: MonotonicTime,
    /// By peer, when it may ask again. The own entry limits the leader's announcements.
    next_request_at: BTreeMap<ValidatorIndex, MonotonicTime>,
}

impl Inquiry {
    pub fn handle_commit(&mut self, time_ms: Timestamp) {
        self.unresponsive.clear();
        if self.close_ms <= time_ms {
            self.answers.clear();
        }
    }

    /// `votes` must be well-formed and hold only `sender`'s.
    pub fn handle_votes(
        &mut self,
        env: &Environment,
        batches: &impl BatchLookup,
        sender: ValidatorIndex,
        votes: &TimeVoteSet,
    ) {
        if let Some(answer @ Answer::Awaited { .. }) = self.answers.get_mut(&sender)
            && let Some(vote) = votes.votes.iter().find(|it| it.reading.close_ms == self.close_ms)
        {
            let set = TimeVoteSet::pack([&votes.unpack_vote(vote)]);
            *answer = match check_vote(env, batches, &set) {
                Some(_) => {
                    self.unresponsive.remove(&sender);
                    Answer::Shown(Arc::new(set))
                }
                None => Answer::Invalid,
            };
        }
    }
}

/// Returns how many unknown ids the one vote of a well-formed `set` lists, if it is authentic and fits
/// every quorum of punctual votes for its close.
fn check_vote(env: &Environment, batches: &impl BatchLookup, set: &TimeVoteSet) -> Option<usize> {
    let (context, vote) = (&env.identity.context, &set.votes[0]);
    let unknown_count = set.dictionary.iter().filter(|id| !batches.is_known_batch(id)).count();
    (fits_punctual_quorum(&vote.reading)
        && unknown_count <= get_max_unknown_ids_per_vote(context)
        && context.verify_message(vote.reading.validator, &set.get_content(vote), vote.signature))
    .then_some(unknown_count)
}

impl Proposer {
    /// Names the votes that the next close lacks, if this validator leads. Call this at each tick.
    pub fn announce_missing_votes(
        &mut self,
        env: &mut Environment,
        skips: &SkipTable,
        voter: &TimeVoter,
    ) {
        let Some(close_ms) = self.leadership.as_ref().and_then(|it| it.open_close_ms) else {
            return;
        };
        let (now, validators) = (env.now.monotonic, &env.identity.context.validators);
        if now < get_vote_deadline(env, close_ms).max(self.inquiry.next_announcement_at)
            || !env.can_close()
            || !env.recovery.are_commits_paused(now)
        {
            return;
        }
        let unskipped: ValidatorMask = validators
            .iter_indexes()
            .filter(|&index| !skips.has_skipped(index, close_ms))
            .collect();
        // These include the unreachable ones: a peer that reaches them does not skip the close.
        let voters = unskipped - self.collector.list_punctual_voters(close_ms);
        // A voter that has restarted or is unreachable may be the only source of a listed batch.
        let present = (unskipped - voters).iter_indexes().filter(|&it| env.peers.is_reachable(it));
        if validators.sum_stake(present) < validators.get_quorum_stake() {
            tracing::debug!(%close_ms, ?voters, "a close has neither a quorum nor a certificate");
            self.inquiry.next_announcement_at = now + INQUIRY_INTERVAL;
            let message = CloseMessage::MissingVotes { close_ms, voters };
            env.outbox.broadcast_message(Message::Close(message));
            let own_index = env.identity.index;
            self.handle_missing_votes(env, voter, own_index, close_ms, voters);
        }
    }

    /// Asks each of `voters` once, and relays one of their votes to `leader`.
    pub fn handle_missing_votes(
        &mut self,
        env: &mut Environment,
        voter: &TimeVoter,
        leader: ValidatorIndex,
        close_ms: Timestamp,
        voters: ValidatorMask,
    ) {
        let (now, own_index) = (env.now.monotonic, env.identity.index);
        let Some(own_vote) = voter.find_retained_vote(close_ms) else { return };
        if !env.recovery.are_commits_paused(now) || !self.admit_request(env, own_index) {
            return;
        }
        let inquiry = &mut self.inquiry;
        if std::mem::replace(&mut inquiry.close_ms, close_ms) != close_ms {
            inquiry.answers.clear();
        }
        inquiry.answers.insert(own_index, Answer::Shown(Arc::new(TimeVoteSet::pack([own_vote]))));
        let mut shown = Vec::new();
        for peer in voters.iter_indexes().filter(|&peer| env.peers.is_reachable(peer)) {
            let answer = inquiry.answers.entry(peer).or_insert_with(|| {
                env.outbox.send_message(peer, Message::Close(CloseMessage::VoteRequest(close_ms)));
                Answer::Awaited { asked_at: now }
            });
            if let Answer::Shown(vote) = answer {
                shown.push(Arc::clone(vote));
            }
        }
        inquiry.round_count += 1;
        if let Some(index) = (own_index.to_usize() + inquiry.round_count).checked_rem(shown.len())
            && leader != own_index
        {
            let message = CloseMessage::RelayedVote(shown.swap_remove(index));
            env.outbox.send_message(leader, Message::Close(message));
        }
    }

    /// Returns whether `peer` is within twice the rate at which an honest validator asks for a vote.
    pub fn admit_request(&mut self, env: &Environment, peer: ValidatorIndex) -> bool {
        let next_request_at = self.inquiry.next_request_at.entry(peer).or_default();
        let is_admitted = env.now.monotonic >= *next_request_at;
        if is_admitted {
            *next_request_at = env.now.monotonic + INQUIRY_INTERVAL / 2;
        }
        is_admitted
    }

    pub fn handle_relayed_vote(
        &mut self,
        env: &mut Environment,
        batches: &impl BatchLookup,
        sender: ValidatorIndex,
        set: &Arc<TimeVoteSet>,
    ) {
        let context = &env.identity.context;
        let [vote] = &set.votes[..] else {
            return log_invalid_message(sender, "a relayed set must hold one vote");
        };
        if self.leadership.as_ref().and_then(|it| it.open_close_ms) != Some(vote.reading.close_ms) {
            return;
        }
        if let Err(error) =
            set.check_structure(context).and_then(|()| set.check_slots(&context.parameters))
        {
            return log_invalid_message(sender, error);
        }
        if let Some(unknown_count) = check_vote(env, batches, set) {
            self.collector.insert_relayed_vote(set, unknown_count);
            env.timers.schedule(Timer::Propose, env.now.monotonic);
        }
    }

    /// Returns the validators that have failed to show a vote since the last commit.
    pub fn list_unresponsive_voters(
        &mut self,
        env: &Environment,
        chain: &impl ChainView,
        skips: &SkipTable,
    ) -> ValidatorMask {
        let (inquiry, validators) = (&mut self.inquiry, &env.identity.context.validators);
        let round_trip =
            env.peers.find_round_trip(validators.iter_indexes(), validators.get_quorum_stake());
        // An outage loses requests, and peers that have committed the close have no vote to show.
        let Some(round_trip) = round_trip.filter(|_| chain.get_lag_blocks() == 0) else {
            inquiry.handle_commit(inquiry.close_ms);
            return ValidatorMask::EMPTY;
        };
        // A voter can be farther than the quorum, and a lost packet is resent within 1.5 round trips.
        let get_timeout = |peer| {
            let round_trip =
                round_trip.max(env.peers.get_round_trip(peer).min(MAX_AWAITED_ROUND_TRIP));
            let queue_delay = MAX_QUEUE_DELAY * env.overload.is_overloaded().into();
            round_trip + INQUIRY_ALLOWANCE.max(round_trip * 3 / 2) + queue_delay
        };
        let failed = inquiry.answers.iter().filter(|&(&peer, answer)| match answer {
            Answer::Awaited { asked_at } => env.now.monotonic >= *asked_at + get_timeout(peer),
            Answer::Shown(_) => false,
            Answer::Invalid => true,
        });
        inquiry.unresponsive.extend(failed.map(|(&peer, _)| (peer, inquiry.close_ms)));
        // A skip is an answer too.
        inquiry.unresponsive.retain(|&peer, &mut close_ms| !skips.has_skipped(peer, close_ms));
        inquiry.unresponsive.keys().copied().collect()
    }
}

#[cfg(test)]
mod tests {
    use dalton_bft::testing::get_time;

    use super::*;
    use crate::testing::{Harness, create_voter, sign_list};

    #[test]
    fn a_distant_voter_has_time_for_a_retransmission_up_to_a_long_round_trip() {
        for (round_trip_ms, timeout_ms) in [(300, 750), (2000, 875)] {
            let (mut harness, named) = (Harness::new(4), ValidatorIndex(3));
            let voter = create_voter(&harness, &[150]);
            let mut proposer = Proposer::new(Arc::clone(&harness.keys.context));
            let round_trip = std::time::Duration::from_millis(round_trip_ms);
            harness.env.peers.set_round_trip(named, Some(round_trip));
            for (wait_ms, expected) in [(0, false), (timeout_ms - 1, false), (timeout_ms, true)] {
                harness.set_time(400 + wait_ms);
                let Harness { env, chain, .. } = &mut harness;
                proposer.handle_missing_votes(
                    env,
                    &voter,
                    ValidatorIndex(1),
                    get_time(150),
                    named.into(),
                );
                let failed = proposer.list_unresponsive_voters(env, chain, &SkipTable::default());
                assert_eq!(failed.contains(named), expected, "after {wait_ms} ms");
            }
        }
    }

    #[test]
    fn a_named_voter_is_asked_once_and_is_unresponsive_from_the_timeout_until_it_skips() {
        let mut harness = Harness::new(4);
        let voter = create_voter(&harness, &[150]);
        let mut proposer = Proposer::new(Arc::clone(&harness.keys.context));
        let mut skips = SkipTable::default();
        let (leader, named) = (ValidatorIndex(1), ValidatorIndex(3).into());
        // The named voter's round trip is 30 ms.
        for (now_ms, expected) in
            [(400, ValidatorMask::EMPTY), (729, ValidatorMask::EMPTY), (730, named)]
        {
            harness.set_time(now_ms);
            proposer.handle_missing_votes(&mut harness.env, &voter, leader, get_time(150), named);
            assert_eq!(
                proposer.list_unresponsive_voters(&harness.env, &harness.chain, &skips),
                expected
            );
        }
        let request = Message::Close(CloseMessage::VoteRequest(get_time(150)));
        assert_eq!(harness.take_messages(), [(Some(3), request)]);
        let list = sign_list(&harness, 3, &[[150, 150]]);
        skips.handle_list(&mut harness.env, ValidatorIndex(3), list);
        assert!(proposer.list_unresponsive_voters(&harness.env, &harness.chain, &skips).is_empty());
    }
}
