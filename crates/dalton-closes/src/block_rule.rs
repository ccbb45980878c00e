//! How a quorum of time votes determines a block.
//!
//! For a parent with time `P`:
//!
//! 1. Every vote must be eligible: `previous_close_ms <= P < close_ms <= timestamp_ms`.
//! 2. The block's time is the stake-weighted median of the timestamps.
//! 3. The block holds each unexpired batch, not already in an ancestor, that more than `f` stake
//!    lists in votes whose close is at or before the block's time.
//!
//! Byzantine validators hold less than half of a quorum, so the median lies between two honest
//! timestamps, and each of those exceeds `P`: time strictly increases without a clamp. An honest
//! validator signs a second eligible vote for `P` only if the first one's close cannot have a
//! quorum, so a leader cannot skip a close in a timely cluster. More than `f` stake
//! includes an honest validator, which held the batch before the block's time: nothing can be
//! backdated. A quorum includes more than `f` honest stake, so a batch that all honest validators
//! list cannot be omitted.
//!
//! That last argument fails as soon as one honest validator is late, so under rules version 2 a
//! cutoff close `C` has its own:
//!
//! 4. The block needs a [`dalton_types::CutoffCertificate`] for each `C` after `P` and up to the
//!    median, in ascending order, until one whose votes exceed `f` stake. The others are missed.
//! 5. If there is such a certificate, its votes replace the quorum's in rule 3, without the batches
//!    that a quorum calls missing. The block's time is the earlier of the median and the timestamp
//!    at which those votes exceed `f` stake.
//!
//! That timestamp is at or after an honest one and before the cutoff, and the median bounds it
//! from above. So the block counts for the auction, and its time is within the honest range.

pub use dalton_types::Derivation;
pub use dalton_types::replica::schedule::iter_cutoff_closes;
use dalton_types::{
    BlockVotes, ChainContext, MAX_CUTOFF_CERTIFICATES_PER_BLOCK, RulesVersion, TimeReading,
    TimeVoteSet, Timestamp, ValidatorIndex, ValidatorSet,
};

use crate::close_exchange::QuorumClose;
use crate::timing::READING_WINDOW_MS;

pub fn are_all_eligible(time_votes: &TimeVoteSet, parent_time_ms: Timestamp) -> bool {
    time_votes.iter_readings().all(|reading| reading.is_eligible(parent_time_ms))
}

pub fn is_in_reading_window(close_ms: Timestamp, time_ms: Timestamp) -> bool {
    (close_ms..close_ms.add_ms(READING_WINDOW_MS)).contains(&time_ms)
}

pub(crate) fn is_punctual(reading: &TimeReading) -> bool {
    is_in_reading_window(reading.close_ms, reading.timestamp_ms)
}

/// Returns whether the quorum `votes` needs no confirmation of its close: a quorum of them is punctual
/// for one close, or each is either punctual for one close or late.
///
/// Unless an honest validator has cast a late vote, more than half of the honest stake has then read
/// its clock in the same window as the median.
pub fn has_common_close(validators: &ValidatorSet, votes: &TimeVoteSet) -> bool {
    let mut closes_ms = votes.iter_readings().filter(|it| is_punctual(it)).map(|it| it.close_ms);
    closes_ms.next().is_none_or(|first_ms| closes_ms.all(|close_ms| close_ms == first_ms))
        || find_punctual_close(validators, votes.iter_readings().copied()).is_some()
}

/// Returns whether the quorum `votes` has its median before `cutoff_close_ms`, and each reading before
/// that is punctual for one close. Like a cutoff's block, it may be dated by `f + 1` stake, because
/// the other voters have no close before the cutoff that could take its bids.
pub fn has_common_close_before_cutoff(
    context: &ChainContext,
    votes: &TimeVoteSet,
    cutoff_close_ms: Timestamp,
) -> bool {
    let mut earlier = votes.iter_readings().filter(|it| it.timestamp_ms < cutoff_close_ms);
    let close_ms = earlier.clone().next().map(|reading| reading.close_ms);
    earlier.all(|reading| is_punctual(reading) && Some(reading.close_ms) == close_ms)
        && votes.find_median_ms(context).is_some_and(|median_ms| median_ms < cutoff_close_ms)
}

/// Returns the earliest close at which a quorum of `readings` was taken.
pub(crate) fn find_punctual_close(
    validators: &ValidatorSet,
    readings: impl Iterator<Item = TimeReading>,
) -> Option<QuorumClose> {
    let punctual = readings.filter(is_punctual);
    find_quorum_close(validators, punctual.map(|vote| (vote.close_ms, vote.validator)))
}

/// Returns the earliest close that a quorum has in `closes`, whose pairs must be distinct.
pub(crate) fn find_quorum_close(
    validators: &ValidatorSet,
    closes: impl Iterator<Item = (Timestamp, ValidatorIndex)>,
) -> Option<QuorumClose> {
    let mut closes: Vec<_> = closes.collect();
    closes.sort_unstable();
    closes.chunk_by(|left, right| left.0 == right.0).find_map(|pairs| {
        let voters = pairs.iter().map(|&(_, voter)| voter);
        (validators.sum_stake(voters.clone()) >= validators.get_quorum_stake())
            .then(|| QuorumClose { close_ms: pairs[0].0, voters: voters.collect() })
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
        || previous.is_some_and(|certificate| !certificate.is_missed(context))
    {
        return None;
    }
    let after_ms = previous.map_or(parent_time_ms, |certificate| certificate.close_ms);
    iter_cutoff_closes(after_ms, votes.quorum.find_median_ms(context)?, find_next_cutoff).next()
}

/// Returns whether verified `votes` meet rules 1 and 4.
pub fn can_follow_parent(
    context: &ChainContext,
    votes: &BlockVotes,
    parent_time_ms: Timestamp,
    find_next_cutoff: impl Fn(Timestamp) -> Option<Timestamp>,
) -> bool {
    let certificates = &votes.cutoff_certificates;
    are_all_eligible(&votes.quorum, parent_time_ms)
        && (0..=certificates.len()).all(|count| {
            find_required_close(context, (votes, count), parent_time_ms, &find_next_cutoff)
                == certificates.get(count).map(|certificate| certificate.close_ms)
        })
}
