//! Tells a validator that leaves a transaction out from a chain that is slow or has stalled.
//!
//! Only the first is a reason to resend. The evidence is unsigned: a false claim of progress causes
//! a resend at the proof timeout, and a false claim of a stall is overridden by any honest status.

use std::time::Duration;

use dalton_types::MonotonicTime;

use super::timing::PeakEstimator;

/// An honest validator gets a transaction into every block that closes this long after its arrival.
pub(super) const INCLUSION_DELAY: Duration = Duration::from_millis(250);
const MIN_PROOF_TIMEOUT: Duration = Duration::from_millis(400);
/// Bounds how far a slow entry validator can raise the timeout that would replace it.
const MAX_PROOF_TIMEOUT: Duration = Duration::from_secs(4);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(500);

pub(super) struct ProgressMonitor {
    initial_timeout: Duration,
    /// From a send to its proof, less the round trip to the validator.
    commit_latency: PeakEstimator,
    /// The rounds of timeouts since the last latency sample, and the end of the current round.
    timeout_round: (u32, MonotonicTime),
    /// The local time at which the latest block that any validator reported was closed.
    committed_until: Option<MonotonicTime>,
    /// When the newest proven transaction that is not a bid was submitted, and when it was proven.
    newest_proof: Option<(MonotonicTime, MonotonicTime)>,
    stalled_since: Option<MonotonicTime>,
    resumed_at: MonotonicTime,
    /// Validators need time after a stall to get their transactions into blocks. It is no longer than
    /// the stall, because a false claim of one lasts until the first honest status.
    grace_ends_at: MonotonicTime,
    next_poll_at: MonotonicTime,
}

impl ProgressMonitor {
    pub fn new(initial_timeout: Duration) -> Self {
        Self {
            initial_timeout,
            commit_latency: PeakEstimator::default(),
            timeout_round: (0, MonotonicTime(0)),
            committed_until: None,
            newest_proof: None,
            stalled_since: None,
            resumed_at: MonotonicTime(0),
            grace_ends_at: MonotonicTime(0),
            next_poll_at: MonotonicTime(0),
        }
    }

    /// A resent transaction gives no sample, so the timeout doubles from the third round in
    /// which all are resent.
    pub fn get_proof_timeout(&self) -> Duration {
        let timeout = self.commit_latency.get_peak().map_or(self.initial_timeout, |peak| {
            (peak + peak / 10).clamp(MIN_PROOF_TIMEOUT, MAX_PROOF_TIMEOUT)
        });
        let factor = 1 << self.timeout_round.0.saturating_sub(2).min(4);
        timeout.saturating_mul(factor).min(MAX_PROOF_TIMEOUT).max(timeout)
    }

    /// No send times out before this.
    pub fn get_grace_end(&self) -> MonotonicTime {
        self.grace_ends_at
    }

    pub fn has_committed_after(&self, time: MonotonicTime) -> bool {
        self.stalled_since.is_none() && self.committed_until >= Some(time)
    }

    pub fn record_proof(
        &mut self,
        now: MonotonicTime,
        sent_at: MonotonicTime,
        round_trip: Duration,
    ) {
        self.end_stall(now);
        self.committed_until = self.committed_until.max(Some(sent_at));
        if sent_at >= self.resumed_at {
            let latency = now.get_duration_since(sent_at).saturating_sub(round_trip);
            self.commit_latency.record_sample(now, latency);
            self.timeout_round.0 = 0;
        }
    }

    /// Records the proof of a transaction that is not a bid, since bids overtake any queue.
    pub fn record_ordinary_proof(&mut self, now: MonotonicTime, created_at: MonotonicTime) {
        if self.newest_proof.is_none_or(|(newest_at, _)| newest_at < created_at) {
            self.newest_proof = Some((created_at, now));
        }
    }

    /// Returns whether a transaction from `sent_at` has taken [`INCLUSION_DELAY`] longer than a newer
    /// one did. A slow cluster does not explain that, so its holder has probably dropped it.
    pub fn is_overtaken(&self, now: MonotonicTime, sent_at: MonotonicTime) -> bool {
        self.newest_proof.is_some_and(|(created_at, proven_at)| {
            sent_at <= created_at
                && now >= sent_at + proven_at.get_duration_since(created_at) + INCLUSION_DELAY
        })
    }

    pub fn record_timeout(&mut self, now: MonotonicTime) {
        let (count, ends_at) = self.timeout_round;
        if now >= ends_at {
            self.timeout_round = (count.saturating_add(1), now + self.get_proof_timeout());
        }
    }

    /// `commit_age` is the age of a validator's latest block, or `None` if it is unavailable.
    pub fn record_status(&mut self, now: MonotonicTime, commit_age: Option<Duration>) {
        let convert_age =
            |age: Duration| now.0.checked_sub(age.as_nanos().try_into().ok()?).map(MonotonicTime);
        self.committed_until = self.committed_until.max(commit_age.and_then(convert_age));
        if self.committed_until.is_some_and(|time| now <= time + self.get_proof_timeout()) {
            self.end_stall(now);
        } else {
            self.stalled_since.get_or_insert(now);
        }
    }

    fn end_stall(&mut self, now: MonotonicTime) {
        if let Some(stalled_since) = self.stalled_since.take() {
            let grace = now
                .get_duration_since(stalled_since)
                .min(self.get_proof_timeout().saturating_mul(2));
            self.grace_ends_at = self.grace_ends_at.max(now + grace);
            self.resumed_at = now;
        }
    }

    pub fn get_next_poll_time(&self) -> MonotonicTime {
        self.next_poll_at
    }

    /// Returns whether to ask for statuses now. The interval grows with the duration of a stall.
    pub fn start_poll(&mut self, now: MonotonicTime) -> bool {
        let is_due = now >= self.next_poll_at;
        if is_due {
            let stall_duration = now.get_duration_since(self.stalled_since.unwrap_or(now));
            self.next_poll_at =
                now + (stall_duration / 4).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
        }
        is_due
    }
}
