//! Bounds the bytes of a long list's hedges: copies of a transaction that a validator may hold.
//!
//! A long list can be late only because the client's own link is full. The resend policy cannot see
//! that, and each of its hedges then delays all other transactions.

use std::collections::BTreeMap;
use std::time::Duration;

use dalton_types::{MonotonicTime, ValidatorIndex, ValidatorMask};
use foldhash::HashMap;

use crate::protocol::RequestId;

const HEDGE_BYTES: usize = 32_000;
const STALL_TIMEOUT: Duration = Duration::from_millis(1500);
/// While first copies are being proven, the link is busy and hedges wait. A faulty validator can
/// prove a few and drop the rest, so none waits beyond this age.
const MAX_PAUSED_AGE: Duration = Duration::from_secs(6);

struct Copies {
    size_bytes: usize,
    started_at: MonotonicTime,
    holders: ValidatorMask,
    hedge_recipients: ValidatorMask,
    hedged_bytes: usize,
}

#[derive(Default)]
pub(crate) struct HedgeLimiter {
    copies: HashMap<RequestId, Copies>,
    /// The latest recipient of each hedge that waits.
    queued: BTreeMap<RequestId, ValidatorIndex>,
    hedged_bytes: usize,
    /// Raises the limit. It grows when a hedge wins, and when nothing finishes at all, because
    /// faulty validators may hold the hedges.
    extra_bytes: usize,
    last_progress_at: MonotonicTime,
    paused_until: MonotonicTime,
}

impl HedgeLimiter {
    pub fn add_submission(&mut self, now: MonotonicTime, request_id: RequestId, size_bytes: usize) {
        let [holders, hedge_recipients] = [ValidatorMask::EMPTY; 2];
        let copies =
            Copies { size_bytes, started_at: now, holders, hedge_recipients, hedged_bytes: 0 };
        self.copies.entry(request_id).or_insert(copies);
    }

    /// Returns whether to send now. Otherwise [`Self::poll_send`] returns the send later.
    pub fn admit_send(
        &mut self,
        now: MonotonicTime,
        request_id: RequestId,
        validator: ValidatorIndex,
    ) -> bool {
        let has_capacity = self.has_capacity() && now >= self.get_pause_end(request_id);
        let Some(copies) = self.copies.get_mut(&request_id) else { return true };
        if !copies.holders.is_empty() && now > copies.started_at {
            if !has_capacity {
                self.queued.insert(request_id, validator);
                return false;
            }
            copies.hedge_recipients |= ValidatorMask::from(validator) - copies.holders;
            copies.hedged_bytes += copies.size_bytes;
            self.hedged_bytes += copies.size_bytes;
            self.last_progress_at = now;
        }
        copies.holders |= validator.into();
        self.queued.remove(&request_id);
        true
    }

    pub fn poll_send(&mut self, now: MonotonicTime) -> Option<(RequestId, ValidatorIndex)> {
        if now < self.get_timer_deadline()? {
            return None;
        }
        if !self.has_capacity() {
            (self.extra_bytes, self.last_progress_at) = (self.hedged_bytes, now);
        }
        // On a slow link the oldest is about to finish, and would pass its capacity on at once.
        self.queued.pop_last()
    }

    pub fn get_timer_deadline(&self) -> Option<MonotonicTime> {
        let pause_end = self.get_pause_end(*self.queued.keys().next()?);
        let stalled_at = self.last_progress_at + STALL_TIMEOUT;
        Some(if self.has_capacity() { pause_end } else { pause_end.max(stalled_at) })
    }

    fn get_pause_end(&self, request_id: RequestId) -> MonotonicTime {
        let oldest_id = self.queued.keys().next().map_or(request_id, |&id| id.min(request_id));
        let started_at = self.copies.get(&oldest_id).map(|copies| copies.started_at);
        self.paused_until.min(started_at.unwrap_or_default() + MAX_PAUSED_AGE)
    }

    pub fn handle_proof(
        &mut self,
        now: MonotonicTime,
        request_id: RequestId,
        validator: ValidatorIndex,
    ) {
        let Some(copies) = self.copies.get(&request_id) else { return };
        self.last_progress_at = now;
        if copies.hedge_recipients.contains(validator) {
            self.extra_bytes += 2 * copies.hedged_bytes;
        } else {
            self.extra_bytes = self.extra_bytes.saturating_sub(2 * copies.size_bytes);
            self.paused_until = now + STALL_TIMEOUT;
        }
    }

    pub fn handle_refusal(&mut self, request_id: RequestId, validator: ValidatorIndex) {
        if let Some(copies) = self.copies.get_mut(&request_id) {
            copies.holders = copies.holders - validator.into();
        }
    }

    pub fn handle_disconnect(&mut self, validator: ValidatorIndex) {
        self.copies.values_mut().for_each(|it| it.holders = it.holders - validator.into());
    }

    pub fn remove_submission(&mut self, request_id: RequestId) {
        self.queued.remove(&request_id);
        self.hedged_bytes -= self.copies.remove(&request_id).map_or(0, |it| it.hedged_bytes);
        if self.copies.is_empty() {
            self.extra_bytes = 0;
        }
    }

    fn has_capacity(&self) -> bool {
        self.hedged_bytes < HEDGE_BYTES + self.extra_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const START: MonotonicTime = MonotonicTime(0);
    const LATER: MonotonicTime = MonotonicTime(1);

    /// Validator 0 holds five transactions, each of which fills the limit. The first has a hedge at
    /// validator 1, and the hedges of the others wait.
    fn create_full_limiter() -> HedgeLimiter {
        let mut limiter = HedgeLimiter::default();
        for request_id in 0..5 {
            limiter.add_submission(START, request_id, HEDGE_BYTES);
            assert!(limiter.admit_send(START, request_id, ValidatorIndex(0)));
            assert_eq!(limiter.admit_send(LATER, request_id, ValidatorIndex(1)), request_id == 0);
        }
        limiter
    }

    #[test]
    fn only_a_copy_of_a_listed_transaction_with_a_holder_waits() {
        let mut limiter = create_full_limiter();
        assert!(limiter.admit_send(LATER, 9, ValidatorIndex(1)));
        limiter.handle_refusal(1, ValidatorIndex(0));
        assert!(limiter.admit_send(LATER, 1, ValidatorIndex(2)));
        limiter.handle_disconnect(ValidatorIndex(0));
        assert!(limiter.admit_send(LATER, 2, ValidatorIndex(2)));
        assert!(!limiter.admit_send(LATER, 0, ValidatorIndex(2)));
    }

    #[test]
    fn a_stalled_hedge_admits_one_more() {
        let mut limiter = create_full_limiter();
        assert_eq!(limiter.poll_send(LATER), None);
        let stalled_at = limiter.get_timer_deadline().unwrap();
        assert_eq!(limiter.poll_send(stalled_at), Some((4, ValidatorIndex(1))));
        assert!(limiter.admit_send(stalled_at, 4, ValidatorIndex(1)));
        assert_eq!(limiter.poll_send(stalled_at), None);
    }

    #[test]
    fn proofs_of_first_copies_pause_a_hedge_only_up_to_its_maximum_age() {
        let (mut limiter, aged_at) = (create_full_limiter(), START + MAX_PAUSED_AGE);
        limiter.handle_proof(aged_at, 0, ValidatorIndex(0));
        limiter.remove_submission(0);
        assert_eq!(limiter.poll_send(aged_at), Some((4, ValidatorIndex(1))));
        assert!(limiter.admit_send(aged_at, 4, ValidatorIndex(1)));
    }

    #[test]
    fn only_a_hedge_that_wins_raises_the_limit() {
        for (prover, expected_count) in [(0, 0), (1, 3)] {
            let mut limiter = create_full_limiter();
            limiter.handle_proof(LATER, 0, ValidatorIndex(prover));
            limiter.remove_submission(0);
            let sends = std::iter::from_fn(|| {
                let (request_id, validator) = limiter.poll_send(LATER)?;
                Some(limiter.admit_send(LATER, request_id, validator))
            });
            assert_eq!(sends.count(), expected_count);
        }
    }
}
