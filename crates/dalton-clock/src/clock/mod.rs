//! The rules that steer the corrected clock.

mod accusations;
mod alignment;
mod persistence;
mod previous_time;
mod reporting;
mod source_range;
mod source_steps;
mod undecided_time;

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::Duration;

use dalton_types::{
    ChainContext, ClockReading, CommittedClockState, CorrectedReading, CorrectedTime,
    MonotonicTime, ValidatorIndex,
};

use self::persistence::MIN_CALIBRATION_INTERVAL;
use self::previous_time::PreviousTime;
use self::source_steps::may_be_leap_second;
use self::undecided_time::Decision;
use crate::calibration::{Calibration, CalibrationState, SourceCheckpoint};
use crate::cap::{BASE_CAP, Cap, MAX_HONEST_SPREAD, has_recorded_witness, is_disciplined};
use crate::correction::{Correction, SLEW_DURATION};
use crate::interval::{Interval, MILLISECOND, Nanoseconds, saturate_to_i64};
use crate::link::{ClockOffsets, Link, Measurement, Sample, has_delayed_echo};
use crate::probe::{Dispute, Probe};
use crate::source_record::SourceRecord;
use crate::source_slew::SourceSlew;
use crate::survey::{PeerOffset, Survey};

/// A smaller error against the other validators is slewed, not stepped.
const STEP_THRESHOLD: Nanoseconds = 25 * MILLISECOND;
/// A slew removes the error against the peers divided by this.
const PEER_GAIN_DIVISOR: Nanoseconds = 5;
/// Larger, because the anchor lags by a report interval and a commit.
const ANCHOR_GAIN_DIVISOR: Nanoseconds = 10;
const MAX_PEER_SLEW: Nanoseconds = MILLISECOND;
/// Exceeds [`MAX_PEER_SLEW`], so that Byzantine validators cannot drag the cluster through the peer
/// term.
const MAX_ANCHOR_SLEW: Nanoseconds = 2 * MILLISECOND;
/// A larger move to enforce the cap is a step. With the cap and a source that is 20 ms off, this
/// keeps the error under 50 ms.
const MAX_SLEW: Nanoseconds = 4 * MILLISECOND;
/// An uncertain alignment waits for the missing validators, at most this long. It covers a redial
/// interval and a handshake of 2.5 round trips on the longest link.
const ALIGNMENT_TIMEOUT: Duration = Duration::from_secs(1);
/// After a common change of the sources, every clock that will step by itself does so in this time.
const SPLIT_TIMEOUT: Duration = Duration::from_secs(1);
/// A clock that has aligned can still sign nothing, if it risks a conviction. Any other aligns in this time.
const UNSYNCHRONIZED_SPLIT_TIMEOUT: Duration = Duration::from_secs(3);
/// A connected peer answers a probe within this time: a long round trip.
const PROBE_REPLY_TIMEOUT: Duration = Duration::from_millis(400);
/// Peers keep their connections through a shorter stop of the monotonic clock.
const MAX_CONNECTED_STOP: Nanoseconds = 300 * MILLISECOND;
/// A longer gap between updates is a pause of the process.
const MAX_UPDATE_GAP: Duration = Duration::from_secs(1);
/// If the source gains more than this between updates, the monotonic clock may have stopped.
const MAX_SOURCE_JUMP: Nanoseconds = 50 * MILLISECOND;
/// After a larger gain the samples are discarded. Across a stop of the monotonic clock they would
/// show drift between the sources, which lifts the cap.
const MAX_SAMPLED_SOURCE_JUMP: Nanoseconds = 5 * MILLISECOND;
/// Far above the distance between clocks that start together and have not aligned yet.
const MAX_QUORUM_LEAD: Nanoseconds = 5000 * MILLISECOND;
/// A source drifts by at most the elapsed time divided by this: 50 ppm.
const DRIFT_BOUND_DIVISOR: Nanoseconds = 20_000;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ClockUpdate {
    /// The corrected clock jumped, in either direction: discard own votes dated in the future.
    pub has_stepped: bool,
    /// Send every peer a probe now.
    pub needs_probes: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    /// Signs nothing until the first alignment.
    Starting,
    /// Signs nothing until the next alignment. `source_jump` is what the source gained while the
    /// monotonic clock may have been stopped, or what the peers gained if the source stopped too.
    Paused {
        source_jump: Nanoseconds,
    },
    /// Has been without a quorum since the last alignment, and runs on the monotonic clock.
    Holdover,
    Tracking,
}

/// A validator's corrected clock.
///
/// Six invariants hold in every state:
///
/// 1. Before its first alignment it follows its source (`follow_source`).
/// 2. Only evidence about the sources as they are now lifts its cap (`DelayShifts` and `GapCheck`).
/// 3. It is within its unlifted cap or the range of the reachable sources (`restrict_to_source_range`).
/// 4. Clocks that are too far apart for a quorum move to a common time (`detect_split`).
/// 5. An unreachable peer refutes a later step of the source only if it is a leap second (`may_be_leap_second`).
/// 6. A backward step that only the absence of peers allowed ends with their return (`restore_previous_time`
///    and `advance_to_majority`).
///
/// These rules move it:
///
/// - **Alignment.** At start, after a pause and on regaining a quorum, the clock steps to the
///   weighted median of the estimates. It also does so if a majority's hard bounds prove it off.
/// - **Peer term.** Once per second it slews toward the trimmed midpoint of the estimates, which
///   brings honest clocks together.
/// - **Anchor term.** It also slews by the committed median of source minus corrected time, which
///   is the same for everyone and ties the cluster to the honest sources. Without a live anchor the
///   peer term is off too, because Byzantine validators could drag the cluster through it without limit.
/// - **Cap.** No rule moves it more than 25 ms beyond its own source and those that more than `f`
///   stake is proven to have, unless two honest sources are proven to be over 40 ms apart. Then it
///   may move as much further as sources can have drifted, or any distance if one has a fault.
/// - **Source steps.** A step of the source moves no clock while more than `f` stake contradicts it.
/// - **Holdover.** Without a quorum it runs on the monotonic clock, and signs for at most 10 s
///   unless its source is known to be accurate.
#[derive(Debug)]
pub struct Clock {
    context: Arc<ChainContext>,
    index: ValidatorIndex,
    state: State,
    session: u64,
    correction: Correction,
    /// A stored correction that a step or a reboot has put in doubt. It is no estimate of the time,
    /// but a lifted cap lets the first alignment return to it.
    unverified_correction: Nanoseconds,
    /// A lower bound on the previous process's corrected minus this one's monotonic time, if the source
    /// has stepped between them. The first alignment takes it.
    inherited_offset: Option<Nanoseconds>,
    /// Source minus monotonic time at the start of the process.
    initial_source_offset: Nanoseconds,
    /// The stored correction, while it applies. Until the first alignment the clock is its source plus this.
    provisional_correction: Nanoseconds,
    /// One element per validator. This validator's own is never fresh.
    links: Vec<Link>,
    sources: Vec<SourceRecord>,
    /// As of the last evaluation.
    cap: Cap,
    source_slew: SourceSlew,
    /// A probe since the last update showed that this validator's monotonic clock had stopped.
    has_stop_evidence: bool,
    /// The last evaluation at which a quorum had fresh links.
    last_quorum_at: MonotonicTime,
    /// As of that evaluation.
    is_ahead_of_quorum: bool,
    /// Since when every evaluation has found the clocks split. See [`Survey::is_split`].
    split_since: Option<MonotonicTime>,
    previous_time: Option<PreviousTime>,
    decision: Decision,
    committed: CommittedClockState,
    /// The last attestation or step, or the start, because the previous process may have made one.
    attested_at: MonotonicTime,
    stepped_at: MonotonicTime,
    /// An accusation has moved the clock out of its cap, and the source has not jumped since.
    has_left_cap: bool,
    /// Every later reading was within 45 ms of the reference. `None` until the first alignment.
    accurate_since: Option<CorrectedTime>,
    /// Per validator, the furthest that a timestamp was ahead of its arrival since the last report.
    timestamp_leads_ms: Vec<i16>,
    next_report: MonotonicTime,
    last_update: ClockReading,
    next_evaluation: MonotonicTime,
    /// Until when the peers may need to answer a probe of the current session.
    session_deadline: MonotonicTime,
    /// Set while an alignment has a quorum and waits for more validators.
    max_alignment_deadline: Option<MonotonicTime>,
    stored_calibration: Option<(CalibrationState, SourceCheckpoint)>,
    next_calibration: MonotonicTime,
}

impl Clock {
    pub fn new(
        context: Arc<ChainContext>,
        index: ValidatorIndex,
        calibration: Option<Calibration>,
        now: ClockReading,
    ) -> Self {
        let validator_count = context.validators.get_count();
        let genesis_ms = context.genesis_header.time_ms;
        let mut clock = Self {
            context,
            index,
            state: State::Starting,
            // The source time distinguishes this process from its predecessors.
            session: now.source.0.cast_unsigned(),
            correction: Correction::from_offset(get_source_offset(now)),
            unverified_correction: 0,
            inherited_offset: None,
            initial_source_offset: get_source_offset(now),
            provisional_correction: 0,
            links: vec![Link::default(); validator_count],
            sources: vec![SourceRecord::default(); validator_count],
            cap: Cap::default(),
            source_slew: SourceSlew::new(now),
            has_stop_evidence: false,
            last_quorum_at: now.monotonic,
            is_ahead_of_quorum: false,
            split_since: None,
            previous_time: None,
            decision: Decision::Decided,
            committed: CommittedClockState {
                time_ms: genesis_ms,
                anchor: None,
                accusation: None,
                drift_start_ms: genesis_ms,
            },
            attested_at: now.monotonic,
            stepped_at: now.monotonic,
            has_left_cap: false,
            accurate_since: None,
            timestamp_leads_ms: vec![0; validator_count],
            next_report: now.monotonic,
            last_update: now,
            next_evaluation: now.monotonic,
            session_deadline: now.monotonic + ALIGNMENT_TIMEOUT,
            max_alignment_deadline: None,
            stored_calibration: None,
            next_calibration: now.monotonic + MIN_CALIBRATION_INTERVAL,
        };
        if let Some(calibration) = calibration {
            clock.restore_calibration(calibration, now);
        }
        clock.evaluate_rules(now);
        clock
    }

    /// Follows a change of the validator set. This validator need not be in it, and then has no
    /// weight. Measurements are kept for the validators that stay, also across a key rotation.
    pub fn set_context(&mut self, context: Arc<ChainContext>) {
        let validator_count = context.validators.get_count();
        self.links.resize(validator_count, Link::default());
        self.sources.resize(validator_count, SourceRecord::default());
        self.timestamp_leads_ms.resize(validator_count, 0);
        for index in self.context.validators.iter_changed_indexes(&context.validators) {
            self.links[index.to_usize()] = Link::default();
            self.sources[index.to_usize()] = SourceRecord::default();
            self.timestamp_leads_ms[index.to_usize()] = 0;
        }
        self.context = context;
    }

    /// Converts a current or recent reading. The result decreases only across a step.
    pub fn read(&self, reading: ClockReading) -> CorrectedReading {
        let monotonic = reading.monotonic;
        let corrected = Nanoseconds::from(monotonic.0) + self.correction.get_offset(monotonic);
        CorrectedReading { monotonic, corrected: CorrectedTime(saturate_to_i64(corrected)) }
    }

    pub fn get_index(&self) -> ValidatorIndex {
        self.index
    }

    /// Returns the reading of the last [`Self::update`].
    pub fn get_last_reading(&self) -> ClockReading {
        self.last_update
    }

    /// Returns whether the validator may sign timestamps.
    pub fn is_synchronized(&self) -> bool {
        self.is_aligned() && !self.risks_conviction(self.last_update)
    }

    fn is_aligned(&self) -> bool {
        matches!(self.state, State::Holdover | State::Tracking)
    }

    /// Returns whether every reachable quorum includes a clock that is proven over 5 s behind.
    pub fn is_ahead_of_quorum(&self) -> bool {
        self.is_ahead_of_quorum
    }

    /// Returns whether the corrected clock may be at any distance from the source.
    pub fn is_cap_lifted(&self) -> bool {
        self.cap.is_lifted
    }

    /// Returns the shortest delays of the last few seconds in which `peer` was reachable, summed
    /// over both directions. A Byzantine peer can choose any value up to 6 s.
    pub fn get_round_trip(&self, peer: ValidatorIndex) -> Option<Duration> {
        let round_trip = self.links.get(peer.to_usize())?.get_round_trip()?;
        u64::try_from(round_trip).ok().map(Duration::from_nanos)
    }

    pub fn create_probe(&mut self, peer: ValidatorIndex, now: ClockReading) -> Probe {
        let link = self.links.get(peer.to_usize());
        let corrected = Nanoseconds::from(self.read(now).corrected.0) + self.get_source_jump();
        // Before the first alignment, a dispute rests on what was stored.
        let cap = if self.state == State::Starting { Cap::default() } else { self.cap };
        Probe {
            session: self.session,
            sent_at: now.monotonic,
            source: now.source,
            source_error_bound_ns: now.source_error_bound_ns,
            may_be_attesting: self.may_be_attesting(now),
            corrected: CorrectedTime(saturate_to_i64(corrected)),
            is_synchronized: self.is_synchronized(),
            is_undecided: self.decision != Decision::Decided,
            source_dispute: if cap.has_earlier_dispute {
                Dispute::ByHardIntervals
            } else {
                cap.dispute
            },
            fault_dispute: cap.fault_dispute,
            needs_reply: link.is_some_and(|link| !link.is_fresh(now.monotonic)),
            echo: link.and_then(|link| link.echo),
        }
    }

    /// Returns whether to send `peer` a probe now.
    pub fn handle_probe(
        &mut self,
        peer: ValidatorIndex,
        probe: &Probe,
        received_at: ClockReading,
    ) -> bool {
        let own = self.get_own_offsets(received_at);
        let Some(link) = self.links.get_mut(peer.to_usize()).filter(|_| peer != self.index) else {
            return false;
        };
        let was_fresh = link.is_fresh(received_at.monotonic);
        let shows_stop = link.detect_own_stop(probe, received_at.monotonic);
        link.record_probe(probe, self.session, received_at.monotonic);
        if link.is_fresh(received_at.monotonic)
            && let Some(bounds) = link.extrapolate_source_bounds(own, received_at.monotonic)
        {
            link.exchanged_source_offset = bounds.get_proven_offset();
        }
        let is_waiting = self.state != State::Tracking
            || self.is_ahead_of_quorum
            || self.previous_time.is_some();
        if is_waiting && !was_fresh && link.is_fresh(received_at.monotonic) {
            self.next_evaluation = MonotonicTime(0);
        }
        self.has_stop_evidence |= shows_stop;
        // On a link that is too slow to become fresh, each reply would request another.
        probe.needs_reply && !has_delayed_echo(probe, self.session, received_at.monotonic)
    }

    /// Call this after [`Self::update`].
    pub fn handle_peer_connected(&mut self, peer: ValidatorIndex) {
        if let Some(link) = self.links.get_mut(peer.to_usize()) {
            link.echo = None;
            link.connected_at = Some(self.last_update.monotonic);
        }
    }

    pub fn set_committed_state(&mut self, committed: CommittedClockState) {
        self.committed = committed;
    }

    /// Must be called before every event, and at least every 200 ms.
    pub fn update(&mut self, now: ClockReading) -> ClockUpdate {
        let previous = std::mem::replace(&mut self.last_update, now);
        let source_jump = self.source_slew.measure_jump(previous, now);
        self.has_left_cap &= source_jump.abs() <= MAX_SAMPLED_SOURCE_JUMP;
        let gap = now.monotonic.get_duration_since(previous.monotonic);
        let has_followed_source = self.state == State::Starting && self.follow_source(now);
        let own = self.get_own_offsets(now);
        let cap_excess = own.source - own.corrected - BASE_CAP - MAX_SLEW;
        let has_broken_cap = source_jump > MILLISECOND && (1..=source_jump).contains(&cap_excess);
        let has_stopped = gap > MAX_UPDATE_GAP || source_jump > MAX_SOURCE_JUMP;
        // The cap of a disciplined source is accurate whatever caused the jump. Waiting for peers
        // instead would make the next vote late.
        let follows_cap = has_broken_cap
            && !has_stopped
            && self.is_aligned()
            && is_disciplined(now)
            && !self.cap.is_lifted;
        if follows_cap {
            self.step_clock(cap_excess + MAX_SLEW, now);
        }
        let has_paused = has_stopped || (has_broken_cap && !follows_cap);
        let needs_probes = has_paused || source_jump > MAX_SAMPLED_SOURCE_JUMP;
        if needs_probes {
            tracing::warn!(
                ?gap,
                source_jump_ns = source_jump,
                "process pause or source clock step"
            );
            let needs_redial = gap > MAX_UPDATE_GAP || source_jump > MAX_CONNECTED_STOP;
            self.start_session(if needs_redial { ALIGNMENT_TIMEOUT } else { PROBE_REPLY_TIMEOUT });
            if self.state != State::Starting && (has_paused || !self.is_aligned()) {
                self.record_pause(source_jump, own);
            }
        }
        if let State::Paused { source_jump: claimed } = &mut self.state
            && source_jump < -MAX_SAMPLED_SOURCE_JUMP
        {
            // A stop of the monotonic clock cannot be undone, so the earlier jump was a step.
            *claimed = (*claimed + source_jump).max(0);
            self.next_evaluation = MonotonicTime(0);
        }
        let needs_probes = self.handle_stop_evidence(now) || needs_probes;
        let has_stepped = now.monotonic >= self.next_evaluation && self.evaluate_rules(now);
        self.track_accuracy(now);
        ClockUpdate { has_stepped: has_stepped || follows_cap || has_followed_source, needs_probes }
    }

    /// Pauses the clock if more than `f` stake shows that it has stopped, and returns whether it did.
    /// No local reading shows a suspension that stops the source too.
    fn handle_stop_evidence(&mut self, now: ClockReading) -> bool {
        if !std::mem::take(&mut self.has_stop_evidence) || !self.is_aligned() {
            return false;
        }
        let validators = &self.context.validators;
        let stops = validators.iter_indexes().filter_map(|peer| {
            Some((peer, Reverse(self.links[peer.to_usize()].get_own_stop(now.monotonic)?)))
        });
        let Some(Reverse(stop)) =
            validators.find_weighted_quantile(stops, validators.get_witness_stake())
        else {
            return false;
        };
        tracing::warn!(stop_ns = stop, "peers show that the monotonic clock was stopped");
        self.start_session(ALIGNMENT_TIMEOUT);
        self.state = State::Paused { source_jump: stop };
        true
    }

    /// Discards all samples, and invalidates those in flight.
    fn start_session(&mut self, timeout: Duration) {
        self.session = self.session.wrapping_add(1);
        self.session_deadline = self.session_deadline.max(self.last_update.monotonic + timeout);
        self.links.iter_mut().for_each(Link::discard_samples);
        self.next_evaluation = MonotonicTime(0);
    }

    /// A jump that only brings a lagging source back to the corrected clock is not time lost in a
    /// stop, so this validator never claims a time beyond the cap ahead of its source. Nor does it
    /// claim a leap second.
    fn record_pause(&mut self, source_jump: Nanoseconds, own: ClockOffsets) {
        let max_jump = match may_be_leap_second(Interval::from_point(source_jump)) {
            true => 0,
            false => own.source + BASE_CAP - own.corrected - self.get_source_jump(),
        };
        let source_jump = source_jump.min(max_jump).max(0);
        self.state = State::Paused { source_jump: self.get_source_jump() + source_jump };
    }

    fn get_source_jump(&self) -> Nanoseconds {
        if let State::Paused { source_jump } = self.state { source_jump } else { 0 }
    }

    fn get_own_offsets(&self, now: ClockReading) -> ClockOffsets {
        let corrected = self.correction.get_offset(now.monotonic);
        ClockOffsets {
            source: get_source_offset(now),
            corrected,
            source_error_bound: now.source_error_bound_ns.into(),
        }
    }

    /// Returns whether the clock stepped.
    fn evaluate_rules(&mut self, now: ClockReading) -> bool {
        self.next_evaluation = now.monotonic.add_ns(SLEW_DURATION as i64);
        let context = Arc::clone(&self.context);
        let measurements = self.measure_peers(now);
        let mut survey =
            Survey { validators: &context.validators, offsets: self.list_offsets(&measurements) };
        self.update_cap(&measurements, survey.has_quorum(), now);
        let own = self.get_own_offsets(now);
        let is_starting = self.state == State::Starting;
        let shift = if is_starting { self.unverified_correction } else { 0 };
        let allowed_moves = self
            .cap
            .get_allowed_moves(own.source - own.corrected - shift, is_starting)
            .shift_by(shift);
        let allowed_moves = self.keep_proven_correction(allowed_moves, now);

        let is_split = self.detect_split(&survey, now.monotonic);

        if !survey.has_quorum() {
            self.max_alignment_deadline = None;
            self.run_holdover(&survey, allowed_moves.clamp_value(0), now);
            return false;
        }
        self.last_quorum_at = now.monotonic;
        let allowed_moves = self.defer_move_to_cap(allowed_moves, now);
        let allowed_moves =
            self.restrict_to_source_range(allowed_moves, &measurements, is_split, now);
        let allowed_moves =
            self.advance_past_last_block(allowed_moves, &measurements, &survey, now);
        let allowed_moves = self.restore_previous_time(allowed_moves, &measurements, now);
        let allowed_moves = self.advance_to_majority(allowed_moves, &measurements, now);
        let has_stepped = if self.state == State::Tracking {
            self.correct_proven_skew(allowed_moves, now)
                || self.track_peers(survey, allowed_moves, is_split, now)
        } else {
            self.discount_refuted_jumps(&mut survey);
            self.align_clock(&survey, allowed_moves, now)
        };
        let step = self.get_own_offsets(now).corrected - own.corrected;
        if step < -MAX_HONEST_SPREAD {
            match is_starting {
                // This validator's return may be making the others revert a step.
                true => self.next_evaluation = now.monotonic + PROBE_REPLY_TIMEOUT,
                false => self.record_previous_time(own.corrected, &measurements, now),
            }
        }
        if self.is_aligned()
            && let Some(offset) = self.inherited_offset.take()
            && own.corrected + step + MAX_HONEST_SPREAD < offset
        {
            self.record_previous_time(offset, &measurements, now);
        }
        if self.is_aligned() && (is_starting || step < -MAX_HONEST_SPREAD) {
            self.record_undecided_time(&measurements, now);
        }
        // A provisional clock may rest on a stored correction, so only its source confirms a time.
        let confirming = measurements.iter().filter(|(_, peer)| {
            let source_upper = peer.source_bounds.upper + own.source - own.corrected;
            step - peer.corrected_bounds.upper <= MAX_QUORUM_LEAD
                && (peer.is_synchronized || step - source_upper <= MAX_QUORUM_LEAD)
        });
        let confirming = confirming.map(|&(peer, _)| peer).chain([self.index]);
        self.is_ahead_of_quorum =
            context.validators.sum_stake(confirming) < context.validators.get_quorum_stake();
        has_stepped
    }

    /// Returns whether the clocks have been split for longer than their own steps need.
    fn detect_split(&mut self, survey: &Survey, now: MonotonicTime) -> bool {
        let timeout = match survey.is_split(|offset| offset.is_synchronized) {
            true => Some(SPLIT_TIMEOUT),
            false => survey.is_split(|_| true).then_some(UNSYNCHRONIZED_SPLIT_TIMEOUT),
        };
        self.split_since = timeout.map(|_| self.split_since.unwrap_or(now));
        self.split_since.zip(timeout).is_some_and(|(since, timeout)| now >= since + timeout)
    }

    /// Returns whether the clock stepped.
    fn track_peers(
        &mut self,
        mut survey: Survey,
        allowed_moves: Interval,
        is_split: bool,
        now: ClockReading,
    ) -> bool {
        // The clocks that risk a conviction sign again only after the others have joined them.
        if !is_split || survey.is_split(|offset| offset.is_synchronized) {
            survey.offsets.retain(|offset| offset.is_synchronized);
        }
        let mut adjustment = self.compute_slew(&survey, now);
        let has_left_median = is_split && survey.find_proven_median().abs() > STEP_THRESHOLD;
        if survey.find_proven_offset().abs() > STEP_THRESHOLD || has_left_median {
            adjustment = survey.find_median();
        }
        let adjustment = allowed_moves.clamp_value(adjustment);
        let needs_step = adjustment.abs() > MAX_SLEW;
        match needs_step {
            true => self.step_clock(adjustment, now),
            false => self.correction.start_slew(adjustment, now.monotonic),
        }
        needs_step
    }

    /// Returns the measurements of the fresh links.
    fn measure_peers(&mut self, now: ClockReading) -> Vec<(ValidatorIndex, Measurement)> {
        let own = self.get_own_offsets(now);
        let measure_peer = |peer: ValidatorIndex| {
            let link = &mut self.links[peer.to_usize()];
            link.track_asymmetry();
            Some((peer, link.measure_offsets(own, now.monotonic)?))
        };
        self.context.validators.iter_indexes().filter_map(measure_peer).collect()
    }

    fn list_offsets(&self, measurements: &[(ValidatorIndex, Measurement)]) -> Vec<PeerOffset> {
        let own = PeerOffset {
            validator: self.index,
            estimate: self.get_source_jump(),
            bounds: Interval::from_point(0),
            is_synchronized: true,
        };
        let peers = measurements.iter().map(|&(validator, measurement)| PeerOffset {
            validator,
            estimate: measurement.corrected_estimate,
            bounds: measurement.corrected_bounds,
            is_synchronized: measurement.is_synchronized,
        });
        std::iter::once(own).chain(peers).collect()
    }

    fn update_cap(
        &mut self,
        measurements: &[(ValidatorIndex, Measurement)],
        has_quorum: bool,
        now: ClockReading,
    ) {
        let (was_disputed, own) = (self.is_source_disputed(), self.get_own_offsets(now));
        for (peer, measurement) in measurements {
            let (record, link) =
                (&mut self.sources[peer.to_usize()], &mut self.links[peer.to_usize()]);
            record.record_measurement(measurement, now.source);
            link.recorded_own_source = Some(Sample {
                bounds: Interval::from_point(own.source),
                taken_at: now.monotonic.0.into(),
            });
            let bounds = record.narrow_bounds(measurement.source_bounds);
            if link.gap_check.detect_shift(bounds, measurement, link.reachable_since, now.monotonic)
            {
                (record.minimum_delays, link.delay_shifts) = Default::default();
            }
            link.delay_shifts.correct_record(record, measurement, now.monotonic);
        }
        if self.state != State::Tracking && was_disputed && !self.is_source_disputed() {
            // A source was repaired during the outage. The peers' disputes may predate that.
            self.sources.iter_mut().for_each(|source| source.is_disputed = false);
        }
        // A discipline or a repair may have ended a disagreement that an unreachable peer cannot retract.
        for (source, link) in self.sources.iter_mut().zip(&self.links) {
            if has_quorum
                && !link.is_fresh(now.monotonic)
                && (is_disciplined(now) || link.is_record_outdated(own, now.monotonic))
            {
                (source.is_disagreeing, source.is_disputed) = (false, false);
            }
        }
        let validators = &self.context.validators;
        let drift_duration_ms =
            self.read(now).to_timestamp().get_ms_since(self.committed.drift_start_ms);
        let drift_bound = Nanoseconds::from(drift_duration_ms) * MILLISECOND / DRIFT_BOUND_DIVISOR;
        let cap = Cap::compute_from(
            validators,
            &self.sources,
            measurements,
            is_disciplined(now),
            drift_bound,
        );
        if self.cap.dispute == Dispute::None && cap.dispute != Dispute::None {
            tracing::warn!("more than a third of the stake disagrees with the source clock");
        }
        self.cap = cap;
    }

    fn is_source_disputed(&self) -> bool {
        has_recorded_witness(&self.context.validators, &self.sources, |it| it.is_disagreeing)
    }

    /// Returns the sum of the peer and anchor terms.
    fn compute_slew(&self, survey: &Survey, now: ClockReading) -> Nanoseconds {
        let now_ms = self.read(now).to_timestamp();
        let Some(anchor) = self.committed.anchor.filter(|anchor| now_ms < anchor.expiry_ms) else {
            return 0;
        };
        let peer_error = if survey.has_quorum() { survey.find_trimmed_midpoint() } else { 0 };
        (peer_error / PEER_GAIN_DIVISOR).clamp(-MAX_PEER_SLEW, MAX_PEER_SLEW)
            + (Nanoseconds::from(anchor.offset_ns) / ANCHOR_GAIN_DIVISOR)
                .clamp(-MAX_ANCHOR_SLEW, MAX_ANCHOR_SLEW)
    }

    fn step_clock(&mut self, step: Nanoseconds, now: ClockReading) {
        tracing::info!(step_ns = step, "stepping the corrected clock");
        self.stepped_at = now.monotonic;
        self.timestamp_leads_ms.fill(0);
        self.correction = Correction::from_offset(self.correction.get_offset(now.monotonic) + step);
    }
}

/// Returns source minus monotonic time.
fn get_source_offset(reading: ClockReading) -> Nanoseconds {
    Nanoseconds::from(reading.source.0) - Nanoseconds::from(reading.monotonic.0)
}
