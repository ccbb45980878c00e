//! This validator's own time votes, kept until a committed block passes them.
//!
//! A new leader builds blocks for the same closes from the retained votes, so a failed leader
//! delays certificates but changes no block's time.

use std::collections::VecDeque;

use dalton_types::{BatchId, TimeReading, TimeVote, TimeVoteSet, Timestamp};

use crate::Identity;
use crate::block_rule::is_in_reading_window;

/// With this many retained votes a validator votes only at cutoff closes, up to twice as many.
pub const MAX_REGULAR_VOTE_COUNT: usize = 256;
pub const MAX_RETAINED_VOTE_COUNT: usize = 2 * MAX_REGULAR_VOTE_COUNT;
/// Votes are resent in sets of this size, which bounds each set's dictionary and bitmaps.
pub const VOTES_PER_SET: usize = 32;

#[derive(Debug)]
pub struct TimeVoter {
    retained: VecDeque<TimeVote>,
    committed_time_ms: Timestamp,
    /// The last close that was voted at or skipped.
    handled_close_ms: Timestamp,
}

impl TimeVoter {
    pub fn new(committed_time_ms: Timestamp) -> Self {
        Self { retained: VecDeque::new(), committed_time_ms, handled_close_ms: committed_time_ms }
    }

    pub fn get_handled_close(&self) -> Timestamp {
        self.handled_close_ms
    }

    pub fn get_committed_time(&self) -> Timestamp {
        self.committed_time_ms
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
        let previous_close_ms = self.get_last_voted_close();
        let reading =
            TimeReading { validator: identity.index, previous_close_ms, close_ms, timestamp_ms };
        self.retained.push_back(TimeVote::sign(
            &identity.context,
            identity.signer.as_ref(),
            reading,
            batches,
        ));
        self.retained.back()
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
            if closes_ms.binary_search(&vote.reading.close_ms).is_ok() {
                gap_start_ms.get_or_insert(vote.reading.previous_close_ms);
                return false;
            }
            if let Some(previous_close_ms) = gap_start_ms.take() {
                let reading = TimeReading { previous_close_ms, ..vote.reading };
                let batches = std::mem::take(&mut vote.batches);
                *vote =
                    TimeVote::sign(&identity.context, identity.signer.as_ref(), reading, batches);
                extended.push(vote.clone());
            }
            true
        });
        extended.chunks(VOTES_PER_SET).map(TimeVoteSet::pack).collect()
    }

    pub fn pack_retained_votes(&mut self) -> Vec<TimeVoteSet> {
        self.retained.make_contiguous().chunks(VOTES_PER_SET).map(TimeVoteSet::pack).collect()
    }

    pub fn handle_commit(&mut self, time_ms: Timestamp) {
        self.committed_time_ms = time_ms;
        self.handled_close_ms = self.handled_close_ms.max(time_ms);
        while self.retained.pop_front_if(|vote| vote.reading.close_ms <= time_ms).is_some() {}
    }

    /// Discards the votes that a backward step of the clock has left in the future.
    pub fn discard_votes_after(&mut self, now_ms: Timestamp) {
        self.retained.retain(|vote| vote.reading.timestamp_ms <= now_ms);
        self.handled_close_ms = self.handled_close_ms.min(now_ms).max(self.get_last_voted_close());
    }

    fn get_last_voted_close(&self) -> Timestamp {
        self.retained.back().map_or(self.committed_time_ms, |vote| vote.reading.close_ms)
    }
}
