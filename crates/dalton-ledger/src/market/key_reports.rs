//! Counts the validators' reports of bid keys, through which they share the pairings of a book.
//!
//! A segment's keys are a function of the closed book and the opening key. They are confirmed once
//! more than `f` stake of one validator set has reported the same ones. That stake includes an honest
//! validator, which has computed every pairing itself, so neither a bidder nor `f` stake can make a
//! bid open or fail to open. The honest stake alone exceeds `f`, so every segment is confirmed.
//! See `journal/auction-opening.md`.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    AuctionId, BidKey, Digest, TransactionResult, ValidatorIndex, ValidatorMask, ValidatorSet,
};

use super::closing::{ClosedBook, Participant};
use super::opening_job::SegmentKeys;
use super::{Market, MarketExecution};
use crate::collections::PersistentMap;

/// Of all unopened books together. Small books need no reports, and cost a block at most 35 ms.
pub const MAX_EXECUTED_PAIRINGS: u64 = 32;

/// Where the bid keys of a closed book come from.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum KeySource {
    Execution { pairing_count: u64 },
    Reports(PersistentMap<u32, Segment>),
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) enum Segment {
    Pending(Arc<ReportTally>),
    Confirmed(SegmentKeys),
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct ReportTally {
    /// The reports of another set do not count: each set can have its own `f` Byzantine stake.
    validators_hash: Option<Digest>,
    /// By the hash of the keys. A validator is in at most one value.
    reporters: BTreeMap<Digest, ValidatorMask>,
}

impl Segment {
    /// Returns `None` if the segment is confirmed.
    pub(super) fn find_reporters(&self, validators: &ValidatorSet) -> Option<ValidatorMask> {
        let Self::Pending(tally) = self else { return None };
        let is_current = tally.validators_hash == Some(validators.get_hash());
        let masks = tally.reporters.values().filter(|_| is_current);
        Some(masks.fold(ValidatorMask::EMPTY, |all, &mask| all | mask))
    }
}

impl KeySource {
    /// Execution opens `book` if it needs at most `max_pairing_count` pairings.
    fn select(book: &ClosedBook, max_pairing_count: u64) -> Self {
        let add_pairings = |sum: u64, participant: &Participant| {
            Some(sum + participant.count_pairings()).filter(|&sum| sum <= max_pairing_count)
        };
        if let Some(pairing_count) = book.participants.iter().try_fold(0, add_pairings) {
            return Self::Execution { pairing_count };
        }
        let (mut segments, pending) = (PersistentMap::default(), Segment::Pending(Arc::default()));
        for index in book.iter_segment_indexes() {
            let has_key = book.get_segment(index).iter().any(|own| own.count_pairings() > 0);
            segments.insert(
                index,
                if has_key { pending.clone() } else { Segment::Confirmed([].into()) },
            );
        }
        Self::Reports(segments)
    }

    fn get_executed_pairing_count(&self) -> u64 {
        if let Self::Execution { pairing_count } = *self { pairing_count } else { 0 }
    }
}

impl Market {
    /// Gives a source to each unopened book that has none, in queue order.
    pub(super) fn assign_key_sources(&mut self) {
        let mut pairing_count: u64 =
            self.key_sources.values().map(KeySource::get_executed_pairing_count).sum();
        for closed in self.queue.iter() {
            if self.has_bids_to_open(closed) && !self.key_sources.contains_key(&closed.id) {
                let free_count = MAX_EXECUTED_PAIRINGS.saturating_sub(pairing_count);
                let source = KeySource::select(&closed.book, free_count);
                pairing_count += source.get_executed_pairing_count();
                self.key_sources.insert(closed.id, source);
            }
        }
    }
}

impl MarketExecution<'_> {
    /// Only a validator's first report of a pending segment counts.
    pub fn count_key_report(
        &mut self,
        sender: ValidatorIndex,
        id: AuctionId,
        segment_index: u32,
        bid_keys: &[Option<BidKey>],
    ) -> TransactionResult {
        let validators = &self.context.validators;
        if let Some(KeySource::Reports(segments)) = self.market.key_sources.get_mut(&id)
            && let Some(segment) = segments.get_mut(&segment_index)
            && segment.find_reporters(validators).is_some_and(|all| !all.contains(sender))
            && let Segment::Pending(tally) = segment
        {
            let (tally, validators_hash) = (Arc::make_mut(tally), validators.get_hash());
            if tally.validators_hash.replace(validators_hash) != Some(validators_hash) {
                tally.reporters.clear();
            }
            let reporters = tally.reporters.entry(Digest::hash_value(bid_keys)).or_default();
            *reporters |= sender.into();
            if validators.sum_stake(reporters.iter_indexes()) >= validators.get_witness_stake() {
                *segment = Segment::Confirmed(bid_keys.into());
            }
            return TransactionResult::Applied;
        }
        TransactionResult::OpeningKeyRejected
    }
}
