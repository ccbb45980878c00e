//! Casting time votes at each close.

use std::sync::Arc;

use dalton_availability::VoteKind;
use dalton_closes::{Abstention, CloseMessage, list_unextendable_bids};
use dalton_replica::schedule::iter_cutoff_closes;
use dalton_replica::{ChainView, MAX_LAG_BLOCKS, Timer};
use dalton_types::{
    Application, BidStatement, CUTOFF_GUARD_MS, CorrectedReading, MonotonicTime, TimeReading,
    TimeVoteSet, Timestamp, ValidatorIndex,
};

use super::Replica;
use crate::Message;
use crate::timing::{CLOSE_DEADLINE_SLACK, CUTOFF_DEADLINE_SLACK, MAX_QUEUE_DELAY};

/// After a longer stall a validator signs nothing until its clock has aligned.
const MAX_CUTOFF_DEADLINE_LEAD_MS: u64 = 1000;

impl<A: Application> Replica<A> {
    /// Returns when to read the clock for [`Self::handle_close`]; `None` while voting is paused,
    /// unless a cutoff needs a vote even so.
    pub fn get_close_deadline(&self) -> Option<MonotonicTime> {
        self.close_deadline
    }

    /// Returns when to read the clock for the cutoffs soon after the next close, in case
    /// [`Self::handle_close`] has not been called for that close by then.
    pub fn get_cutoff_deadlines(&self) -> &[MonotonicTime] {
        &self.cutoff_deadlines
    }

    /// Returns whether the clock has stepped back from a close at which this validator voted for
    /// `cutoff_ms`. That vote stays valid, and states that it lists every timely bid.
    pub fn has_premature_cutoff_vote(&self, cutoff_ms: Timestamp) -> bool {
        let close_ms = cutoff_ms.subtract_ms(CUTOFF_GUARD_MS);
        self.time_voter.get_handled_close() < close_ms && self.cutoffs.has_own_vote(close_ms)
    }

    /// Casts and returns the time vote for the last close up to `reading`, if one is due.
    pub fn handle_close(&mut self, reading: CorrectedReading) -> Option<TimeReading> {
        self.accept_arrivals();
        // An uncommitted cutoff's close can also be a regular one, which the time vote marks as handled.
        let timestamp_ms = reading.to_timestamp();
        let outage_close_ms = self.find_outage_close(timestamp_ms).filter(|&it| it <= timestamp_ms);
        let time_vote = self.cast_time_vote(reading);
        let vote = time_vote.or(outage_close_ms.and_then(|it| self.cast_outage_vote(reading, it)));
        self.skips.update_own_list(&mut self.env, &self.chain, &self.time_voter);
        self.env.timers.schedule(Timer::Cutoff, self.env.now.monotonic);
        self.start_contact_round(self.time_voter.get_handled_close());
        self.close_deadline = None;
        self.update_close_deadline();
        vote
    }

    fn cast_time_vote(&mut self, reading: CorrectedReading) -> Option<TimeReading> {
        if !self.env.can_close() {
            return None;
        }
        let timestamp_ms = reading.to_timestamp();
        let handled_close_ms = self.time_voter.get_handled_close();
        let close_ms =
            self.chain.get_schedule().find_latest_close(handled_close_ms, timestamp_ms)?;
        let is_cutoff_close = self.chain.get_schedule().is_cutoff_close(close_ms);
        if !is_cutoff_close
            && (self.is_abstaining(reading.monotonic, close_ms)
                || self.is_close_dispensable(close_ms))
        {
            self.time_voter.pass_close(close_ms);
            return None;
        }
        let closed_at = reading.get_monotonic_time_at(close_ms);
        let list_batches =
            |kind| self.batches.list_batches(&self.env, &self.chain, kind, close_ms, closed_at);
        let batches = list_batches(VoteKind::Time);
        // Validators that could accept no bid abstain, so that they alone cannot close an auction.
        let needs_cutoff_vote =
            is_cutoff_close && !self.batches.has_premature_reservation(&self.env, close_ms);
        let cutoff_batches = needs_cutoff_vote.then(|| list_batches(VoteKind::Cutoff));
        let vote = self.time_voter.cast_vote(
            &self.env.identity,
            &self.chain.get_schedule(),
            close_ms,
            timestamp_ms,
            batches,
        )?;
        let (time_reading, votes) = (vote.reading, TimeVoteSet::pack([vote]));
        if let Some(batches) = cutoff_batches.filter(|_| time_reading.is_cutoff_vote(close_ms)) {
            let cutoff_ms = close_ms.add_ms(CUTOFF_GUARD_MS);
            let statement = BidStatement {
                last_slot_ms: self.batches.find_last_bid_slot(&self.env, &self.chain, close_ms),
                is_overloaded: self.batches.timely_bids.has_refusal(&self.env, cutoff_ms),
            };
            self.call_certifier(|cutoffs, context| {
                cutoffs.cast_vote(context, time_reading, &batches, statement)
            });
        }
        self.send_time_votes(votes);
        Some(time_reading)
    }

    /// Returns whether a backlog already waits for a stalled log, and no bid needs a block at `close_ms`.
    /// A time vote needs no sync, so each would add a block that must commit before the first new one.
    ///
    /// A bid needs one block within its batch's lifetime. All validators choose the same two closes
    /// per lifetime for that, so the backlog grows by at most one block per second.
    fn is_close_dispensable(&self, close_ms: Timestamp) -> bool {
        let parameters = &self.env.identity.context.parameters;
        let lifetime_ms = parameters.get_batch_lifetime_ms();
        let has_unexpired_bid = || {
            let ids = (self.env.identity.context.validators.iter_indexes())
                .flat_map(|owner| self.batches.pool.iter_owned_batches(owner))
                .map(|pooled| &pooled.batch.id)
                .filter(|id| id.flush_ms >= close_ms.subtract_ms(lifetime_ms));
            let future_ms = close_ms..=Timestamp(u64::MAX);
            !list_unextendable_bids(&self.chain.application, &self.batches, ids, future_ms)
                .is_empty()
        };
        self.env.outbox.get_sync_delay(self.env.now.monotonic) > MAX_QUEUE_DELAY
            && self.time_voter.iter_closes().count() as u64 >= MAX_LAG_BLOCKS
            && !(close_ms.0 % (lifetime_ms / 2) < parameters.block_interval_ms
                && has_unexpired_bid())
    }

    fn is_abstaining(&self, now: MonotonicTime, close_ms: Timestamp) -> bool {
        let stalled_owners = self.batches.dissemination.iter_stalled_owners(now);
        self.abstention.is_active(now)
            || Abstention::is_close_passed(&self.env, close_ms, stalled_owners)
    }

    fn send_time_votes(&mut self, votes: TimeVoteSet) {
        let message = Message::TimeVotes(Arc::new(votes));
        if let Some(next_leader) = self.next_leader {
            self.send_to_validator(next_leader, message.clone());
        }
        self.send_to_leader(message);
    }

    pub(super) fn handle_close_message(&mut self, sender: ValidatorIndex, message: CloseMessage) {
        let Self { env, proposer, time_voter, .. } = self;
        match message {
            CloseMessage::Skips(list) => self.skips.handle_list(env, sender, list),
            CloseMessage::MissingVotes { .. } if self.chain.leader != Some(sender) => {}
            CloseMessage::MissingVotes { close_ms, voters } => {
                proposer.handle_missing_votes(env, time_voter, sender, close_ms, voters)
            }
            CloseMessage::VoteRequest(close_ms) => {
                if proposer.admit_request(env, sender)
                    && let Some(vote) = time_voter.find_retained_vote(close_ms)
                {
                    let votes = Arc::new(TimeVoteSet::pack([vote]));
                    env.outbox.send_message(sender, Message::TimeVotes(votes));
                }
            }
            CloseMessage::RelayedVote(vote) => {
                proposer.handle_relayed_vote(env, &self.batches, sender, &vote)
            }
        }
    }

    /// Call this at each tick, after the peers' reachability is updated.
    pub(super) fn review_closes(&mut self) {
        let Self { env, chain, proposer, time_voter, skips, .. } = self;
        self.abstention.update_lag(env, chain);
        if env.recovery.are_commits_paused(env.now.monotonic) {
            proposer.limit_skipped_votes(skips);
            time_voter.pin_votes(env.now.to_timestamp(), |period_ms, ids| {
                let bids =
                    list_unextendable_bids(&chain.application, &self.batches, ids, period_ms);
                bids.into_iter().map(|(cutoff_ms, _)| cutoff_ms).max()
            });
        }
        let unresponsive = proposer.list_unresponsive_voters(env, chain, skips);
        let closes_ms = skips.list_failed_closes(env, time_voter, unresponsive);
        if !closes_ms.is_empty() {
            tracing::debug!(
                ?unresponsive,
                ?closes_ms,
                "skipping closes that have no quorum of time votes"
            );
            time_voter.skip_closes(&closes_ms);
        }
        skips.update_own_list(env, chain, time_voter);
        proposer.announce_missing_votes(env, skips, time_voter);
    }

    /// Handles a step of the corrected clock, after [`Self::set_time`].
    pub fn handle_clock_step(&mut self) {
        self.time_voter.discard_votes_after(self.env.now.to_timestamp());
        self.resume_work();
    }

    pub(super) fn update_close_deadline(&mut self) {
        let schedule = self.chain.get_schedule();
        let handled_ms = self.time_voter.get_handled_close();
        let regular_ms = self.env.can_close().then(|| schedule.find_next_close(handled_ms));
        let outage_ms = self.find_outage_close(self.env.now.to_timestamp());
        let Some(close_ms) = regular_ms.into_iter().chain(outage_ms).min() else {
            self.close_deadline = None;
            return;
        };
        let close_at = self.env.now.get_monotonic_time_at(close_ms);
        let tolerated = close_at..=close_at + 2 * CLOSE_DEADLINE_SLACK;
        if !self.close_deadline.is_some_and(|deadline| tolerated.contains(&deadline)) {
            self.close_deadline = Some(close_at + CLOSE_DEADLINE_SLACK);
            let last_ms = close_ms.add_ms(MAX_CUTOFF_DEADLINE_LEAD_MS);
            self.cutoff_deadlines =
                iter_cutoff_closes(close_ms, last_ms, schedule.find_next_cutoff)
                    .map(|it| self.env.now.get_monotonic_time_at(it) + CUTOFF_DEADLINE_SLACK)
                    .collect();
        }
    }

    /// Sends `next_leader` the retained time votes, and from now on each new one.
    pub(super) fn set_next_leader(&mut self, next_leader: ValidatorIndex) {
        if Some(next_leader) != self.chain.leader
            && self.next_leader.replace(next_leader) != Some(next_leader)
        {
            for votes in self.time_voter.pack_retained_votes() {
                self.send_to_validator(next_leader, Message::TimeVotes(Arc::new(votes)));
            }
        }
    }

    pub(super) fn send_retained_time_votes(&mut self) {
        for votes in self.time_voter.pack_retained_votes() {
            self.send_to_leader(Message::TimeVotes(Arc::new(votes)));
        }
    }
}
