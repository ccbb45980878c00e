//! Batch slots: the values that a batch's `flush_ms` may have under rules version 2.
//!
//! An owner signs at most one batch per slot, which bounds the batches that all honest validators
//! together can list. The slots depend on no parameter, so a configuration change invalidates no
//! batch in flight.

use crate::work::{Work, count_work};
use crate::{BatchId, Parameters, TimeVoteError, TimeVoteSet, Timestamp};

/// The regular slots repeat with the default block interval.
const REGULAR_PERIOD_MS: u64 = 150;
/// Evenly spaced, and distinct from the bid slots.
const REGULAR_OFFSETS_MS: [u64; 4] = [1, 39, 76, 114];
const BID_PERIOD_MS: u64 = 10;
/// A validator accepts a batch in a bid slot only if a cutoff follows within this time.
pub const BID_SLOT_WINDOW_MS: u64 = 600;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SlotKind {
    Regular,
    Bid,
}

impl SlotKind {
    /// Returns `None` if `slot_ms` is not a slot.
    pub fn from_slot(slot_ms: Timestamp) -> Option<Self> {
        if slot_ms.0.is_multiple_of(BID_PERIOD_MS) {
            return Some(Self::Bid);
        }
        REGULAR_OFFSETS_MS.contains(&(slot_ms.0 % REGULAR_PERIOD_MS)).then_some(Self::Regular)
    }

    /// Returns the largest distance between two consecutive slots of this kind.
    pub const fn get_spacing_ms(self) -> u64 {
        match self {
            Self::Regular => REGULAR_PERIOD_MS.div_ceil(REGULAR_OFFSETS_MS.len() as u64),
            Self::Bid => BID_PERIOD_MS,
        }
    }

    /// Returns the average number of slots of this kind in `span_ms`, rounded down.
    pub const fn count_slots_in(self, span_ms: u64) -> usize {
        match self {
            Self::Regular => {
                (span_ms * REGULAR_OFFSETS_MS.len() as u64 / REGULAR_PERIOD_MS) as usize
            }
            Self::Bid => (span_ms / BID_PERIOD_MS) as usize,
        }
    }

    /// Yields the slots of this kind that are after `after_ms` and at or before `last_ms`.
    pub fn iter_slots(
        self,
        after_ms: Timestamp,
        last_ms: Timestamp,
    ) -> impl DoubleEndedIterator<Item = Timestamp> + Clone {
        let times = (after_ms.0..last_ms.0).map(|time_ms| Timestamp(time_ms + 1));
        times.filter(move |&time_ms| Self::from_slot(time_ms) == Some(self))
    }
}

/// Returns whether `slot_ms` is one of the bid slots that open for `cutoff_ms`.
pub fn is_bid_slot_of_cutoff(slot_ms: Timestamp, cutoff_ms: Timestamp) -> bool {
    SlotKind::from_slot(slot_ms) == Some(SlotKind::Bid)
        && (cutoff_ms.subtract_ms(BID_SLOT_WINDOW_MS)..cutoff_ms).contains(&slot_ms)
}

impl BatchId {
    pub fn has_valid_slot(&self) -> bool {
        SlotKind::from_slot(self.flush_ms).is_some()
    }

    pub fn is_in_bid_slot(&self) -> bool {
        count_work(Work::BatchIdTests, 1);
        SlotKind::from_slot(self.flush_ms) == Some(SlotKind::Bid)
    }

    /// Returns whether `other` is a different batch of the same owner and slot.
    pub fn conflicts_with(&self, other: &Self) -> bool {
        (self.owner, self.flush_ms) == (other.owner, other.flush_ms) && self != other
    }
}

impl TimeVoteSet {
    /// Checks that each vote lists at most one batch per slot, and only slots that a block at its
    /// close could hold. The set must have passed [`Self::check_structure`].
    pub fn check_slots(&self, parameters: &Parameters) -> Result<(), TimeVoteError> {
        for vote in &self.votes {
            let mut previous: Option<&BatchId> = None;
            for id in vote.iter_indexes().map(|index| &self.dictionary[index]) {
                if !id.has_valid_slot()
                    || !id.fits_block_time(vote.reading.close_ms, parameters)
                    || previous.replace(id).is_some_and(|previous| previous.conflicts_with(id))
                {
                    return Err(TimeVoteError::InvalidSlot(vote.reading.validator));
                }
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_default_interval_has_the_same_slot_count_and_no_longer_gap_than_the_spacing() {
        for after_ms in (0..300).map(Timestamp) {
            for (kind, expected_count) in [(SlotKind::Regular, 4), (SlotKind::Bid, 15)] {
                let count_slots =
                    |span_ms| kind.iter_slots(after_ms, after_ms.add_ms(span_ms)).count();
                assert_eq!(count_slots(150), expected_count);
                assert_ne!(count_slots(kind.get_spacing_ms()), 0);
            }
        }
    }
}
