//! Verified submissions for which a backlog leaves no room, and whose refusal would be late.
//!
//! No other ordinary submission is queued for verification until these are admitted. So the sizes of
//! the queues before and after verification bound them.

use std::collections::VecDeque;
use std::time::Instant;

use super::{MAX_REFUSAL_DELAY, Submission};

#[derive(Default)]
pub struct DeferredSubmissions(VecDeque<Submission>);

impl DeferredSubmissions {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the next submission to pass to the validator, from here or from `round`. `has_room`
    /// tells whether flow control would admit an ordinary transaction of any account now.
    pub fn take_submission(
        &mut self,
        round: &mut VecDeque<Submission>,
        has_room: bool,
        now: Instant,
    ) -> Option<Submission> {
        if has_room {
            return self.0.pop_front().or_else(|| round.pop_front());
        }
        let must_wait = |submission: &mut Submission| {
            submission.received_at + MAX_REFUSAL_DELAY <= now
                && !submission.transaction.get_body().operation.has_priority()
        };
        self.0.extend(std::iter::from_fn(|| round.pop_front_if(must_wait)));
        round.pop_front()
    }
}
