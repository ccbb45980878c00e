//! Running without a quorum, and the first adjustment after one answers.

use std::time::Duration;

use dalton_types::{ClockReading, MonotonicTime};

use super::{ALIGNMENT_TIMEOUT, Clock, MAX_SLEW, PROBE_REPLY_TIMEOUT, STEP_THRESHOLD, State};
use crate::cap::{BASE_CAP, is_disciplined};
use crate::interval::{Interval, MILLISECOND, Nanoseconds};
use crate::survey::Survey;

/// An alignment is immediate if the missing validators cannot move the median by more than this.
const MAX_MEDIAN_UNCERTAINTY: Nanoseconds = 50 * MILLISECOND;
/// The same for a start while sources disagree. No cap then bounds the first steps, and what
/// they differ by is slewed away at only 1 ms per second.
const MAX_UNCAPPED_START_UNCERTAINTY: Nanoseconds = 10 * MILLISECOND;
/// A later probe can end the wait: the first ones may have queued, and their senders align meanwhile.
const ALIGNMENT_RETRY_INTERVAL: Duration = Duration::from_millis(50);
/// In this time the other validators slew by at most 30 ms, far less than a punishable skew.
const MAX_HOLDOVER: Duration = Duration::from_secs(10);
/// Leaves 25 ms until a punishable skew, which the others need over 8 s to slew by.
const MAX_HOLDOVER_SKEW: Nanoseconds = 75 * MILLISECOND;

impl Clock {
    /// Enforces the cap without a quorum. The validator stops signing until its next alignment:
    ///
    /// - if the source has jumped, because only peers can tell which of the two clocks is right;
    /// - after [`MAX_HOLDOVER`], because Byzantine validators can steer the others across the range
    ///   of the honest sources, and its timestamps would then convict it. A disciplined source that
    ///   no honest one disagrees with is exempt: that range is too narrow. The exemption ends as
    ///   soon as one peer can prove [`MAX_HOLDOVER_SKEW`], because `f` stake is too little to prove a
    ///   disagreement, but convicts together with the Byzantine validators.
    pub(super) fn run_holdover(
        &mut self,
        survey: &Survey,
        cap_move: Nanoseconds,
        now: ClockReading,
    ) {
        if !self.is_aligned() {
            return;
        }
        let has_skew = (survey.offsets.iter()).any(|peer| {
            peer.is_synchronized && peer.bounds.get_proven_offset().abs() > MAX_HOLDOVER_SKEW
        });
        let has_expired = self.is_holdover_over_after(Duration::ZERO, now, has_skew);
        if has_expired || cap_move.abs() > MAX_SLEW {
            self.state = State::Paused { source_jump: 0 };
        } else {
            self.state = State::Holdover;
            self.correction.start_slew(cap_move, now.monotonic);
        }
    }

    /// Returns whether this validator expects to sign for `duration` more, even if no quorum answers.
    pub fn can_sign_for(&self, duration: Duration, now: ClockReading) -> bool {
        !self.is_holdover_over_after(duration, now, false)
    }

    fn is_holdover_over_after(&self, delay: Duration, now: ClockReading, has_skew: bool) -> bool {
        now.monotonic.get_duration_since(self.last_quorum_at) + delay >= MAX_HOLDOVER
            && (has_skew || self.cap.has_disagreement || !is_disciplined(now))
    }

    /// Returns whether the clock stepped.
    ///
    /// In a bare quorum, the Byzantine validators and one wrong source, such as this validator's,
    /// are a majority. So a median that the missing validators could overturn, or that the cap
    /// forbids, is used only after a timeout.
    pub(super) fn align_clock(
        &mut self,
        survey: &Survey,
        allowed_moves: Interval,
        now: ClockReading,
    ) -> bool {
        let median = survey.find_median();
        let adjustment = allowed_moves.clamp_value(median);
        let max_uncertainty = match self.state == State::Starting && self.cap.is_lifted {
            true => MAX_UNCAPPED_START_UNCERTAINTY,
            false => MAX_MEDIAN_UNCERTAINTY,
        };
        let is_certain = (median - adjustment).abs() <= STEP_THRESHOLD
            && !self.is_own_jump_refutable(survey)
            && survey.bound_median().is_some_and(|range| range.get_width() <= max_uncertainty);
        let is_complete = survey.sum_stake() == survey.validators.get_total_stake();
        let is_alone =
            survey.validators.get_stake(self.index) >= survey.validators.get_quorum_stake();
        // The monotonic clock, the source and the median confirm each other.
        let own = self.get_own_offsets(now);
        let is_unmoved = self.state != State::Starting
            && median.abs() <= STEP_THRESHOLD
            && (own.source - own.corrected).abs() <= BASE_CAP + MAX_SLEW;
        let max_deadline =
            *self.max_alignment_deadline.get_or_insert(now.monotonic + ALIGNMENT_TIMEOUT);
        let deadline = self.find_reply_deadline(now.monotonic).min(max_deadline);
        if !(is_certain || is_unmoved || is_complete || is_alone) && now.monotonic < deadline {
            self.next_evaluation = deadline.min(now.monotonic + ALIGNMENT_RETRY_INTERVAL);
            return false;
        }
        // The first samples after a holdover may have queued in one direction. An accurate source
        // has bounded the clock meanwhile, so only hard bounds justify a step.
        let is_unrefuted = self.state == State::Holdover
            && is_disciplined(now)
            && !self.cap.has_disagreement
            && survey.find_proven_offset() == 0;
        let needs_step = self.state == State::Starting
            || (adjustment.abs() > STEP_THRESHOLD && !is_unrefuted)
            || allowed_moves.clamp_value(0).abs() > MAX_SLEW;
        if needs_step {
            self.step_clock(adjustment, now);
        }
        self.state = State::Tracking;
        self.max_alignment_deadline = None;
        needs_step
    }

    /// Returns when every peer that is running and reachable will have answered a probe.
    ///
    /// The missing peers began to dial when the others did, so the timeout runs from then and not
    /// from the quorum. Each term is a maximum over the peers, which Byzantine validators can
    /// therefore only raise.
    fn find_reply_deadline(&self, now: MonotonicTime) -> MonotonicTime {
        let deadlines = self.links.iter().filter_map(|link| match link.is_fresh(now) {
            true => Some(link.reachable_since + ALIGNMENT_TIMEOUT),
            false => link.connected_at.map(|connected_at| connected_at + PROBE_REPLY_TIMEOUT),
        });
        deadlines.fold(self.session_deadline, MonotonicTime::max)
    }
}
