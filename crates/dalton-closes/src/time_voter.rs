//! This validator's own time votes, kept until a committed block passes them.
//!
//! A new leader builds blocks for the same closes from the retained votes, so a failed leader
//! delays certificates but changes no block's time.
//!
//! A *late vote* holds a reading from after its close's window. It can complete the quorum of any
//! close, so it lets commits continue however late the timers are, but can move a block's time. A
//! validator therefore casts one only if it has already lost a close since its last committed vote.
//!
//! No later block can take a bid once its cutoff has passed. The votes before that cutoff are then
//! *pinned*: leaders get them even if their closes are abandoned.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use dalton_types::replica::Identity;
use dalton_types::{BatchId, CUTOFF_GUARD_MS, TimeReading, TimeVote, TimeVoteSet, Timestamp};

use crate::block_rule::is_in_reading_window;
use crate::timing::SILENCE_TIMEOUT;

/// With this many retained votes a validator votes only at cutoff closes, up to twice as many.
pub const MAX_REGULAR_VOTE_COUNT: usize = 256;
pub const MAX_RETAINED_VOTE_COUNT: usize = 2 * MAX_REGULAR_VOTE_COUNT;
/// Votes are resent in sets of this size, which bounds each set's dictionary and bitmaps.
pub const VOTES_PER_SET: usize = 32;
/// A resumed process detects the loss of its quorum at its first tick, at most this long after its
/// first clock reading.
const OUTAGE_DETECTION_DELAY_MS: u64 = 100;

/// A close that was missed while this validator could vote.
#[derive(Debug)]
struct TimerMiss {
    close_ms: Timestamp,
    timestamp_ms: Timestamp,
    /// Whether `missed_close_ms` was already set.
    is_repeated: bool,
}

#[derive(Debug)]
pub struct TimeVoter {
    /// The punctual votes.
    retained: VecDeque<TimeVote>,
    /// The newest abandoned votes before `pinned_until_ms`, at most one set.
    pinned: VecDeque<TimeVote>,
    pinned_until_ms: Timestamp,
    /// The cutoffs up to this time have been checked for uncommitted bids.
    reviewed_time_ms: Timestamp,
    /// The newest late vote. The next punctual vote covers its close too.
    late_vote: Option<TimeVote>,
    /// The last close that was missed or abandoned, until a later punctual vote is committed.
    failed_close_ms: Option<Timestamp>,
    /// Since when this validator may vote. An earlier close failed because of an outage, not of a timer.
    active_since_ms: Option<Timestamp>,
    /// The last close that was missed, also during an outage, until a later punctual vote is committed.
    missed_close_ms: Option<Timestamp>,
    last_timer_miss: Option<TimerMiss>,
    committed_time_ms: Timestamp,
    /// The last close that was voted at or skipped.
    handled_close_ms: Timestamp,
}

impl TimeVoter {
    pub fn new(committed_time_ms: Timestamp) -> Self {
        Self {
            retained: VecDeque::new(),
            pinned: VecDeque::new(),
            pinned_until_ms: Timestamp(0),
            reviewed_time_ms: committed_time_ms,
            late_vote: None,
            failed_close_ms: None,
            active_since_ms: None,
            missed_close_ms: None,
            last_timer_miss: None,
            committed_time_ms,
            handled_close_ms: committed_time_ms,
        }
    }

    pub fn set_active(&mut self, is_active: bool, now_ms: Timestamp) {
        self.active_since_ms =
            is_active.then(|| self.active_since_ms.unwrap_or(now_ms).min(now_ms));
        if !is_active {
            self.late_vote = None;
            self.revert_timer_miss(now_ms);
        }
    }

    /// After a pause, the close timer can fire before the tick that detects the outage. Its close is
    /// then handled again when voting resumes, so that the order of the two does not matter.
    fn revert_timer_miss(&mut self, now_ms: Timestamp) {
        if let Some(miss) = self.last_timer_miss.take()
            && now_ms <= miss.timestamp_ms.add_ms(OUTAGE_DETECTION_DELAY_MS)
            && miss.close_ms == self.handled_close_ms
            && miss.close_ms > self.committed_time_ms
        {
            self.handled_close_ms = miss.close_ms.subtract_ms(1);
            self.missed_close_ms.take_if(|_| !miss.is_repeated);
        }
    }

    pub fn get_handled_close(&self) -> Timestamp {
        self.handled_close_ms
    }

    pub fn get_committed_time(&self) -> Timestamp {
        self.committed_time_ms
    }

    pub fn get_pinned_until(&self) -> Timestamp {
        self.pinned_until_ms
    }

    /// Checks the cutoffs that have passed since the last call.
    /// `find_bid_cutoff` returns the last cutoff in a period for which a bid is uncommitted.
    pub fn pin_votes(
        &mut self,
        now_ms: Timestamp,
        find_bid_cutoff: impl FnOnce(RangeInclusive<Timestamp>) -> Option<Timestamp>,
    ) {
        let reviewed_ms = std::mem::replace(&mut self.reviewed_time_ms, now_ms);
        let cutoff_ms = self.iter_closes().next().and_then(|first_close_ms| {
            let after_ms = reviewed_ms.max(first_close_ms.add_ms(CUTOFF_GUARD_MS));
            find_bid_cutoff(after_ms.add_ms(1)..=now_ms)
        });
        if let Some(cutoff_ms) = cutoff_ms {
            self.pinned_until_ms = cutoff_ms.subtract_ms(CUTOFF_GUARD_MS);
        }
    }

    /// Yields the closes of the retained votes, in ascending order.
    pub fn iter_closes(&self) -> impl Iterator<Item = Timestamp> {
        self.retained.iter().map(|vote| vote.reading.close_ms)
    }

    pub fn is_backlog_full(&self) -> bool {
        self.retained.len() >= MAX_REGULAR_VOTE_COUNT
    }

    pub fn skip_close(&mut self, close_ms: Timestamp) {
        self.handled_close_ms = close_ms;
    }

    /// Signs a vote for `close_ms`, unless `timestamp_ms` is late or the backlog is too long.
    pub fn cast_vote(
        &mut self,
        identity: &Identity,
        close_ms: Timestamp,
        is_cutoff_close: bool,
        timestamp_ms: Timestamp,
        batches: Vec<BatchId>,
    ) -> Option<&TimeVote> {
        self.handled_close_ms = close_ms;
        let limit = if is_cutoff_close { MAX_RETAINED_VOTE_COUNT } else { MAX_REGULAR_VOTE_COUNT };
        if self.retained.len() >= limit || !is_in_reading_window(close_ms, timestamp_ms) {
            return None;
        }
        self.retained.push_back(self.sign_vote(identity, close_ms, timestamp_ms, batches));
        self.retained.back()
    }

    /// Handles a close whose window ended before `timestamp_ms`. Returns the late vote, if one is due.
    pub fn handle_missed_close(
        &mut self,
        identity: &Identity,
        close_ms: Timestamp,
        timestamp_ms: Timestamp,
        list_batches: impl FnOnce() -> Vec<BatchId>,
    ) -> Option<&TimeVote> {
        let previous_close_ms = std::mem::replace(&mut self.handled_close_ms, close_ms);
        let since_ms = self.active_since_ms?;
        let is_repeated = self.missed_close_ms.replace(close_ms).is_some();
        // Repeated long pauses look like outages, and may leave no close with a punctual quorum.
        let is_due = if close_ms < since_ms {
            is_repeated
        } else {
            self.last_timer_miss = Some(TimerMiss { close_ms, timestamp_ms, is_repeated });
            // A resumed process detects no outage if it handles its queued messages before its tick.
            let is_outage = timestamp_ms.get_ms_since(previous_close_ms.max(since_ms))
                >= SILENCE_TIMEOUT.as_millis() as u64;
            let failed_close_ms = self.failed_close_ms.replace(close_ms);
            failed_close_ms >= Some(since_ms) || (is_outage && is_repeated)
        };
        if !is_due {
            return None;
        }
        self.late_vote = Some(self.sign_vote(identity, close_ms, timestamp_ms, list_batches()));
        self.late_vote.as_ref()
    }

    fn sign_vote(
        &self,
        identity: &Identity,
        close_ms: Timestamp,
        timestamp_ms: Timestamp,
        batches: Vec<BatchId>,
    ) -> TimeVote {
        let previous = self.retained.iter().rfind(|vote| vote.reading.close_ms < close_ms);
        let previous_close_ms = previous.map_or(self.committed_time_ms, |it| it.reading.close_ms);
        let reading =
            TimeReading { validator: identity.index, previous_close_ms, close_ms, timestamp_ms };
        TimeVote::sign(&identity.context, identity.signer.as_ref(), reading, batches)
    }

    /// Drops the votes for `closes_ms`, which ascend. A vote that followed a dropped one is signed
    /// again, with the same reading and batches, so that it covers the gap. Returns those votes.
    pub fn abandon_closes(
        &mut self,
        identity: &Identity,
        closes_ms: &[Timestamp],
    ) -> Vec<TimeVoteSet> {
        let (mut gap_start_ms, mut extended) = (None, Vec::new());
        self.retained.retain_mut(|vote| {
            let is_abandoned = closes_ms.binary_search(&vote.reading.close_ms).is_ok();
            let is_pinned = is_abandoned && vote.reading.close_ms < self.pinned_until_ms;
            if let Some(previous_close_ms) = gap_start_ms.filter(|_| !is_abandoned || is_pinned) {
                let reading = TimeReading { previous_close_ms, ..vote.reading };
                let batches = std::mem::take(&mut vote.batches);
                *vote =
                    TimeVote::sign(&identity.context, identity.signer.as_ref(), reading, batches);
                extended.push(vote.clone());
            }
            gap_start_ms =
                is_abandoned.then(|| gap_start_ms.unwrap_or(vote.reading.previous_close_ms));
            self.pinned.extend(is_pinned.then(|| vote.clone()));
            !is_abandoned
        });
        self.pinned.drain(..self.pinned.len().saturating_sub(VOTES_PER_SET));
        let is_extended =
            |vote: &mut TimeVote| closes_ms.binary_search(&vote.reading.previous_close_ms).is_ok();
        if let Some(TimeVote { reading, batches, .. }) = self.late_vote.take_if(is_extended) {
            let vote = self.sign_vote(identity, reading.close_ms, reading.timestamp_ms, batches);
            extended.push(self.late_vote.insert(vote).clone());
        }
        self.failed_close_ms = self.failed_close_ms.max(closes_ms.last().copied());
        extended.chunks(VOTES_PER_SET).map(TimeVoteSet::pack).collect()
    }

    pub fn pack_retained_votes(&mut self) -> Vec<TimeVoteSet> {
        [
            &*self.pinned.make_contiguous(),
            self.retained.make_contiguous(),
            self.late_vote.as_slice(),
        ]
        .iter()
        .flat_map(|votes| votes.chunks(VOTES_PER_SET))
        .map(TimeVoteSet::pack)
        .collect()
    }

    pub fn handle_commit(&mut self, time_ms: Timestamp) {
        self.committed_time_ms = time_ms;
        self.handled_close_ms = self.handled_close_ms.max(time_ms);
        self.pinned.retain(|vote| vote.reading.close_ms > time_ms);
        self.late_vote.take_if(|vote| vote.reading.close_ms <= time_ms);
        while let Some(vote) = self.retained.pop_front_if(|vote| vote.reading.close_ms <= time_ms) {
            self.failed_close_ms.take_if(|close_ms| *close_ms < vote.reading.close_ms);
            self.missed_close_ms.take_if(|close_ms| *close_ms < vote.reading.close_ms);
        }
    }

    /// Discards the votes that a backward step of the clock has left in the future.
    pub fn discard_votes_after(&mut self, now_ms: Timestamp) {
        self.retained.retain(|vote| vote.reading.timestamp_ms <= now_ms);
        self.pinned.retain(|vote| vote.reading.timestamp_ms <= now_ms);
        self.pinned_until_ms = self.pinned_until_ms.min(now_ms);
        self.late_vote.take_if(|vote| vote.reading.timestamp_ms > now_ms);
        self.failed_close_ms.take_if(|close_ms| *close_ms > now_ms);
        self.missed_close_ms.take_if(|close_ms| *close_ms > now_ms);
        self.handled_close_ms = self.handled_close_ms.min(now_ms).max(self.get_last_voted_close());
    }

    fn get_last_voted_close(&self) -> Timestamp {
        self.retained.back().map_or(self.committed_time_ms, |vote| vote.reading.close_ms)
    }
}

#[cfg(test)]
mod tests {
    use dalton_bft::testing::get_time;

    use super::*;
    use crate::testing::Harness;

    fn create_voter() -> (TimeVoter, Identity) {
        let mut voter = TimeVoter::new(get_time(0));
        voter.set_active(true, get_time(0));
        (voter, Harness::new(4).env.identity)
    }

    fn cast_punctual_vote(voter: &mut TimeVoter, identity: &Identity, close_ms: u64) {
        let close_ms = get_time(close_ms);
        voter.cast_vote(identity, close_ms, false, close_ms, Vec::new()).unwrap();
    }

    /// Returns whether a late vote is cast.
    fn miss_close(voter: &mut TimeVoter, identity: &Identity, close_ms: u64) -> bool {
        let close_ms = get_time(close_ms);
        voter.handle_missed_close(identity, close_ms, close_ms.add_ms(60), Vec::new).is_some()
    }

    #[test]
    fn a_late_vote_needs_a_failed_close_after_the_last_committed_vote() {
        let (mut voter, identity) = create_voter();
        cast_punctual_vote(&mut voter, &identity, 150);
        assert!(!miss_close(&mut voter, &identity, 300));
        voter.handle_commit(get_time(150));
        assert!(miss_close(&mut voter, &identity, 450));
        voter.handle_commit(get_time(450));
        assert!(miss_close(&mut voter, &identity, 600));
        cast_punctual_vote(&mut voter, &identity, 750);
        voter.handle_commit(get_time(750));
        assert!(!miss_close(&mut voter, &identity, 900));
        assert_eq!(voter.pack_retained_votes(), []);
    }

    #[test]
    fn abandoned_votes_before_a_cutoff_with_bids_are_resent_until_a_commit_passes_them() {
        let (mut voter, identity) = create_voter();
        for close_ms in [150, 300, 450] {
            cast_punctual_vote(&mut voter, &identity, close_ms);
        }
        let find_bid_cutoff =
            |period_ms: RangeInclusive<_>| Some(get_time(400)).filter(|it| period_ms.contains(it));
        for (now_ms, expected) in [(399, Timestamp(0)), (500, get_time(375)), (550, get_time(375))]
        {
            voter.pin_votes(get_time(now_ms), find_bid_cutoff);
            assert_eq!(voter.get_pinned_until(), expected);
        }
        voter.abandon_closes(&identity, &[150, 300, 450].map(get_time));
        let sets = voter.pack_retained_votes();
        let periods_ms: Vec<_> = (sets.iter().flat_map(TimeVoteSet::iter_readings))
            .map(|reading| reading.previous_close_ms..reading.close_ms)
            .collect();
        assert_eq!(periods_ms, [get_time(0)..get_time(150), get_time(0)..get_time(300)]);
        voter.handle_commit(get_time(300));
        assert_eq!(voter.pack_retained_votes(), []);
    }

    #[test]
    fn a_close_during_an_outage_gets_no_late_vote() {
        let (mut voter, identity) = create_voter();
        cast_punctual_vote(&mut voter, &identity, 150);
        voter.set_active(false, get_time(200));
        voter.set_active(true, get_time(950));
        voter.abandon_closes(&identity, &[get_time(150)]);
        assert!(!miss_close(&mut voter, &identity, 900));
        assert!(!miss_close(&mut voter, &identity, 1050));
        assert!(miss_close(&mut voter, &identity, 1200));
    }

    #[test]
    fn a_second_outage_gets_a_late_vote_unless_a_punctual_vote_has_committed() {
        let (mut voter, identity) = create_voter();
        let miss_close_in_outage = |voter: &mut TimeVoter, close_ms| {
            voter.set_active(false, get_time(close_ms + 30));
            voter.set_active(true, get_time(close_ms + 40));
            miss_close(voter, &identity, close_ms)
        };
        assert!(!miss_close_in_outage(&mut voter, 750));
        assert!(miss_close_in_outage(&mut voter, 1500));
        voter.handle_commit(get_time(1500));
        assert!(miss_close_in_outage(&mut voter, 2250));
        cast_punctual_vote(&mut voter, &identity, 2400);
        voter.handle_commit(get_time(2400));
        assert!(!miss_close_in_outage(&mut voter, 3150));
    }

    #[test]
    fn repeated_pauses_get_late_votes_if_the_close_timer_precedes_the_detection_of_each_outage() {
        let (mut voter, identity) = create_voter();
        for (close_ms, expected_count) in [(750, 0), (1500, 1), (2250, 1)] {
            miss_close(&mut voter, &identity, close_ms);
            voter.set_active(false, get_time(close_ms + 60));
            voter.set_active(true, get_time(close_ms + 60));
            if voter.get_handled_close() < get_time(close_ms) {
                miss_close(&mut voter, &identity, close_ms);
            }
            assert_eq!(voter.pack_retained_votes().len(), expected_count, "close_ms={close_ms}");
        }
    }

    #[test]
    fn a_second_long_pause_gets_a_late_vote_even_if_no_outage_is_detected() {
        let (mut voter, identity) = create_voter();
        voter.set_active(false, get_time(780));
        voter.set_active(true, get_time(790));
        assert!(!miss_close(&mut voter, &identity, 750));
        assert!(miss_close(&mut voter, &identity, 1500));
        cast_punctual_vote(&mut voter, &identity, 1650);
        voter.handle_commit(get_time(1650));
        assert!(!miss_close(&mut voter, &identity, 2400));
    }

    #[test]
    fn a_late_vote_covers_an_abandoned_close_and_is_retained_but_not_listed() {
        let (mut voter, identity) = create_voter();
        cast_punctual_vote(&mut voter, &identity, 150);
        miss_close(&mut voter, &identity, 300);
        miss_close(&mut voter, &identity, 450);
        let extended = voter.abandon_closes(&identity, &[get_time(150)]);
        assert!(extended[0].votes[0].reading.is_eligible(get_time(0)));
        assert_eq!(extended, voter.pack_retained_votes());
        assert_eq!(voter.iter_closes().count(), 0);
    }
}
