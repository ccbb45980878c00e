//! How a quorum of time votes determines a block.
//!
//! For a parent with time `P`:
//!
//! 1. Every vote satisfies `P < close_ms <= timestamp_ms`, and the votes' windows share an instant. A
//!    [`SkipCertificate`] covers each close after `P` that precedes both the close and the window of
//!    some vote.
//! 2. The block's time is the stake-weighted median of the timestamps.
//! 3. The block holds each unexpired batch, not already in an ancestor, that more than `f` stake
//!    lists in votes whose close is at or before the block's time.
//!
//! Byzantine validators hold less than half of a quorum, so the median lies between two honest
//! timestamps, and each of those exceeds `P`: time strictly increases without a clamp. A quorum holds
//! most of the honest stake, so the median honest reading is as near to the block's time as the honest
//! windows are narrow. A certificate includes an honest skip, so a leader cannot skip a close in a
//! timely cluster. More than `f` stake includes an honest validator, which held the batch before the
//! block's time: nothing can be backdated. A quorum includes more than `f` honest stake, so a batch
//! that all honest validators list cannot be omitted.
//!
//! That last argument fails as soon as one honest validator is late, so under rules version 2 a
//! cutoff close `C` has its own:
//!
//! 4. The block needs a [`dalton_types::CutoffCertificate`] for each `C` after `P` and up to the
//!    median, in ascending order, until one with votes of `S - 2f` stake. The others are missed.
//! 5. If there is such a certificate, its votes replace the quorum's in rule 3, without the batches
//!    that a quorum calls missing. The block's time is the earlier of the median and the timestamp
//!    at which those votes exceed `f` stake.
//!
//! That timestamp is at or after an honest one and before the cutoff, and the median bounds it
//! from above. So the block counts for the auction, and its time is within the honest range.
//!
//! If an outage passes a cutoff, only a *pinned* close from before the outage can take its bids:
//!
//! 6. If the median is before the next cutoff close, and more than `f` stake has signed a [`VotePin`] for
//!    that close or a later one, rule 1 ignores the windows of the votes from that close on. If there is
//!    such a vote, the certificate must cover every close up to the median.

use dalton_replica::schedule::Schedule;
pub use dalton_replica::schedule::iter_cutoff_closes;
pub use dalton_types::Derivation;
use dalton_types::{
    BlockVotes, ChainContext, MAX_CUTOFF_CERTIFICATES_PER_BLOCK, RulesVersion, Skip,
    SkipCertificate, TimeReading, TimeVoteSet, Timestamp, ValidatorMask, VotePin,
};

use crate::timing::READING_WINDOW_MS;

/// Checks the part of rule 1 that needs no ledger state. Up to rules version 3 it is the whole rule: each
/// vote had to cover the time since the parent, and there were no skips.
pub fn are_votes_eligible(
    context: &ChainContext,
    votes: &BlockVotes,
    parent_time_ms: Timestamp,
) -> bool {
    if let Some(recovery) = &votes.recovery {
        return recovery.time_ms == parent_time_ms.add_ms(1);
    }
    let mut readings = votes.quorum.iter_readings();
    if !readings.clone().all(|reading| reading.is_after_block(parent_time_ms)) {
        return false;
    }
    if votes.rules_version < RulesVersion::V4 {
        return readings.all(|reading| reading.previous_close_ms <= parent_time_ms);
    }
    // Whatever the cutoffs are, a period of this length contains a close.
    let gap_ms = context.parameters.block_interval_ms + 2 * dalton_types::CUTOFF_GUARD_MS;
    let has_skipped_close = |after_ms: Timestamp| {
        let skips = votes.skip_certificate.0.iter().filter(|skip| {
            skip.closes.first_ms <= after_ms.add_ms(gap_ms) && after_ms < skip.closes.last_ms
        });
        let signers: ValidatorMask = skips.map(|skip| skip.validator).collect();
        context.validators.sum_stake(signers.iter_indexes())
            >= context.validators.get_witness_stake()
    };
    let required_ms = readings.map(TimeReading::get_required_skip_ms).max();
    let last_ms = required_ms.min(votes.quorum.find_median_ms(context)).unwrap_or_default();
    last_ms < parent_time_ms.add_ms(gap_ms)
        || (has_skipped_close(parent_time_ms) && has_skipped_close(last_ms.subtract_ms(gap_ms)))
}

pub fn is_in_reading_window(close_ms: Timestamp, time_ms: Timestamp) -> bool {
    (close_ms..close_ms.add_ms(READING_WINDOW_MS)).contains(&time_ms)
}

pub(crate) fn is_punctual(reading: &TimeReading) -> bool {
    is_in_reading_window(reading.close_ms, reading.timestamp_ms)
}

/// Returns the time up to which a block with `quorum` must skip every close, or `None` if the windows
/// share no instant. `find_next_cutoff` answers from the parent's state.
pub fn find_required_skip_ms(
    context: &ChainContext,
    (quorum, pins): (&TimeVoteSet, &[VotePin]),
    parent_time_ms: Timestamp,
    find_next_cutoff: impl Fn(Timestamp) -> Option<Timestamp>,
) -> Option<Timestamp> {
    let median_ms = quorum.find_median_ms(context)?;
    let find_required_ms = |last_ms: Timestamp| {
        let readings = quorum.iter_readings().filter(|reading| reading.timestamp_ms <= last_ms);
        let first_ms = readings.clone().map(|reading| reading.timestamp_ms).min()?;
        let has_common_instant =
            readings.clone().all(|reading| reading.previous_close_ms < first_ms);
        readings.map(TimeReading::get_required_skip_ms).max().filter(|_| has_common_instant)
    };
    find_required_ms(Timestamp(u64::MAX)).or_else(|| {
        let cutoff_close_ms =
            iter_cutoff_closes(parent_time_ms, Timestamp(u64::MAX), find_next_cutoff)
                .next()
                .filter(|&it| median_ms < it && VotePin::have_witness(context, pins, it))?;
        find_required_ms(cutoff_close_ms.subtract_ms(1)).and(Some(median_ms))
    })
}

/// Selects those of `skips` that cover the successive closes after the parent, up to `last_ms`. Also
/// returns the first close that they do not cover.
pub fn cover_closes<'a>(
    context: &ChainContext,
    skips: impl Iterator<Item = &'a Skip> + Clone,
    (parent_time_ms, last_ms): (Timestamp, Timestamp),
    find_next_cutoff: impl Fn(Timestamp) -> Option<Timestamp>,
) -> (SkipCertificate, Timestamp) {
    let interval_ms = context.parameters.block_interval_ms;
    let schedule = Schedule { interval_ms, committed_time_ms: parent_time_ms, find_next_cutoff };
    SkipCertificate::cover_closes(
        &context.validators,
        skips,
        (parent_time_ms, last_ms),
        |after_ms| schedule.find_next_close(after_ms),
    )
}

/// Returns whether the windows of verified `votes` share an instant, and all earlier closes are skipped.
fn meets_close_rule(
    context: &ChainContext,
    votes: &BlockVotes,
    parent_time_ms: Timestamp,
    find_next_cutoff: impl Fn(Timestamp) -> Option<Timestamp>,
) -> bool {
    find_required_skip_ms(context, (&votes.quorum, &votes.pins), parent_time_ms, &find_next_cutoff)
        .is_some_and(|last_ms| {
            let skips = votes.skip_certificate.0.iter();
            cover_closes(context, skips, (parent_time_ms, last_ms), find_next_cutoff).1 > last_ms
        })
}

/// Returns the close whose certificate must follow the first `count` of `votes`, if one must.
/// `find_next_cutoff` answers from the parent's state.
pub fn find_required_close(
    context: &ChainContext,
    (votes, count): (&BlockVotes, usize),
    parent_time_ms: Timestamp,
    find_next_cutoff: impl Fn(Timestamp) -> Option<Timestamp>,
) -> Option<Timestamp> {
    let previous = votes.cutoff_certificates[..count].last();
    if votes.rules_version == RulesVersion::V1
        || count == MAX_CUTOFF_CERTIFICATES_PER_BLOCK
        || previous.is_some_and(|certificate| certificate.has_block(context, votes.rules_version))
    {
        return None;
    }
    let after_ms = previous.map_or(parent_time_ms, |certificate| certificate.close_ms);
    iter_cutoff_closes(after_ms, votes.quorum.find_median_ms(context)?, find_next_cutoff).next()
}

/// Returns whether verified `votes` meet rules 1, 4 and 6.
pub fn can_follow_parent(
    context: &ChainContext,
    votes: &BlockVotes,
    parent_time_ms: Timestamp,
    find_next_cutoff: impl Fn(Timestamp) -> Option<Timestamp>,
) -> bool {
    let certificates = &votes.cutoff_certificates;
    are_votes_eligible(context, votes, parent_time_ms)
        && (votes.rules_version < RulesVersion::V4
            || votes.recovery.is_some()
            || meets_close_rule(context, votes, parent_time_ms, &find_next_cutoff))
        && (0..=certificates.len()).all(|count| {
            find_required_close(context, (votes, count), parent_time_ms, &find_next_cutoff)
                == certificates.get(count).map(|certificate| certificate.close_ms)
        })
}
