//! Signs timestamps, and optionally answers probes, with a false clock.
//!
//! The validator behind it keeps the true time, so it votes at the true closes. That is stronger
//! than a clock that is really wrong, whose votes would be for other closes.

use std::sync::Arc;

use dalton_clock::Probe;
use dalton_consensus::Message;
use dalton_types::{
    MonotonicTime, NANOSECONDS_PER_MILLISECOND, TimeVoteSet, Timestamp, Vote, VoteContent,
};
use dalton_validator::{Action, PeerMessage};
use serde::Deserialize;

use super::{BehaviourConfig, Context, Interceptor};
use crate::history::Attack;

/// How far after its close an honest reading usually is at most. An earlier time vote would be outside
/// of that reading's window, and so harmless.
const WINDOW_MARGIN_MS: u64 = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ClockOffset {
    /// Every value is valid, `inf` too: timestamps saturate.
    offset_ms: f64,
    /// The growth of the offset from the start of the process.
    ramp_ms_per_s: f64,
    honest_probes: bool,
    honest_votes: bool,
}

impl BehaviourConfig for ClockOffset {
    fn create_interceptor(&self) -> Box<dyn Interceptor> {
        Box::new(OffsetInterceptor { config: *self, started_at: None })
    }
}

struct OffsetInterceptor {
    config: ClockOffset,
    started_at: Option<MonotonicTime>,
}

impl Interceptor for OffsetInterceptor {
    fn handle_action(&mut self, context: &mut Context<'_>, mut action: Action) {
        let now = context.now.monotonic;
        let elapsed_s = now.get_duration_since(*self.started_at.get_or_insert(now)).as_secs_f64();
        let ClockOffset { offset_ms, ramp_ms_per_s, honest_probes, honest_votes } = self.config;
        let offset_ms = offset_ms + ramp_ms_per_s * elapsed_s;
        match &mut action {
            Action::Send { recipient, message: PeerMessage::Heartbeat { probe, .. } }
                if !honest_probes && !context.is_accomplice(*recipient) =>
            {
                shift_probe(probe, offset_ms);
            }
            Action::Send { message: PeerMessage::Consensus(message), .. }
            | Action::Broadcast(PeerMessage::Consensus(message))
                if !honest_votes =>
            {
                match message {
                    Message::Vote(vote) => *vote = shift_vote(context, vote, offset_ms),
                    Message::TimeVotes(votes) => {
                        *votes = Arc::new(shift_time_votes(context, votes, offset_ms));
                        context.record_attack(Attack::FalseTimeVote);
                    }
                    _ => {}
                }
            }
            _ => {}
        }
        context.emit_action(action);
    }
}

pub(super) fn shift_probe(probe: &mut Probe, offset_ms: f64) {
    let offset_ns = (offset_ms * NANOSECONDS_PER_MILLISECOND as f64) as i64;
    probe.source.0 = probe.source.0.saturating_add(offset_ns);
    probe.corrected.0 = probe.corrected.0.saturating_add(offset_ns);
}

fn shift_timestamp(timestamp: Timestamp, offset_ms: f64) -> Timestamp {
    match offset_ms < 0.0 {
        true => timestamp.subtract_ms(-offset_ms as u64),
        false => timestamp.add_ms(offset_ms as u64),
    }
}

fn shift_vote(context: &Context<'_>, vote: &Vote, offset_ms: f64) -> Vote {
    let timestamp_ms = shift_timestamp(vote.signer.timestamp_ms, offset_ms);
    context.sign_vote(vote.signer.validator, VoteContent { timestamp_ms, ..vote.get_content() })
}

fn shift_time_votes(context: &Context<'_>, set: &TimeVoteSet, offset_ms: f64) -> TimeVoteSet {
    let shift_time_vote = |packed| {
        let vote = set.unpack_vote(packed);
        let mut reading = vote.reading;
        let earliest_ms = reading.previous_close_ms.add_ms(WINDOW_MARGIN_MS);
        reading.timestamp_ms = shift_timestamp(reading.timestamp_ms, offset_ms).max(earliest_ms);
        reading.close_ms = reading.close_ms.min(reading.timestamp_ms);
        context.sign_time_vote(reading, vote.batches)
    };
    TimeVoteSet::pack(&set.votes.iter().map(shift_time_vote).collect::<Vec<_>>())
}
