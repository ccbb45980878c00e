//! The pairings that unlock the bid keys of one segment of a book, as work for another thread.

use std::sync::{Arc, OnceLock};

use dalton_sealing::unlock_bid_keys;
use dalton_types::{
    AuctionId, BidKey, OpeningKey, Operation, Timestamp, ValidatorMask, ValidatorSet,
};

use super::Market;
use super::closing::{ClosedAuction, ClosedBook, Participant};
use super::key_reports::KeySource;

/// One element per timelocked key of a segment's bidders, `None` if it is malformed.
pub(super) type SegmentKeys = Arc<[Option<BidKey>]>;

/// Shared by all overlays of an auction. It changes how long a block takes, never its output.
#[derive(Default)]
pub(super) struct OpeningCache {
    /// Only a verified key is stored.
    pub opening_key: OnceLock<OpeningKey>,
    segments: OnceLock<Box<[OnceLock<SegmentKeys>]>>,
}

impl ClosedBook {
    pub fn unlock_segment(&self, opening_key: &OpeningKey, segment_index: u32) -> SegmentKeys {
        let create_slots = || self.iter_segment_indexes().map(|_| OnceLock::new()).collect();
        let slot = &self.cache.segments.get_or_init(create_slots)[segment_index as usize];
        Arc::clone(slot.get().unwrap_or_else(|| {
            // Computing outside of the `OnceLock` keeps execution from waiting for a worker that
            // has lost its core.
            let bid_lists =
                self.get_segment(segment_index).iter().map(Participant::list_funded_bids);
            let keys = unlock_bid_keys(opening_key, bid_lists).into();
            slot.get_or_init(|| keys)
        }))
    }
}

/// A segment whose bid keys the ledger lacks.
#[derive(Clone)]
pub struct OpeningJob {
    pub auction_id: AuctionId,
    pub segment_index: u32,
    /// The auctioneer's account index.
    pub auctioneer_index: u32,
    pub closed_ms: Timestamp,
    /// The validators that have reported the keys, or `None` if execution computes them. The job
    /// then only fills a cache.
    pub reporters: Option<ValidatorMask>,
    opening_key: OpeningKey,
    book: ClosedBook,
}

impl OpeningJob {
    /// Takes one pairing per timelocked key, unless the job has run before.
    pub fn compute_report(&self) -> Operation {
        let Self { auction_id, segment_index, .. } = *self;
        let bid_keys = self.book.unlock_segment(&self.opening_key, segment_index).to_vec();
        Operation::ReportBidKeys { auction_id, segment_index, bid_keys }
    }
}

impl std::fmt::Debug for OpeningJob {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "OpeningJob({}, segment {})", self.auction_id, self.segment_index)
    }
}

impl Market {
    /// `opening_key` must be verified.
    pub fn cache_opening_key(&self, id: AuctionId, opening_key: OpeningKey) {
        if let Some(closed) = self.queue.iter().find(|closed| closed.id == id) {
            closed.book.cache.opening_key.get_or_init(|| opening_key);
        }
    }

    /// Returns the jobs of the auctions whose opening key is known, in the order of execution.
    pub fn list_opening_jobs(&self, validators: &ValidatorSet) -> Vec<OpeningJob> {
        let mut jobs = Vec::new();
        for closed in self.queue.iter().filter(|closed| self.has_bids_to_open(closed)) {
            let ClosedAuction { id, book, .. } = closed;
            let cached_key = book.cache.opening_key.get().copied();
            let Some(opening_key) = cached_key.or(self.auctions[id].opening_key) else { continue };
            for segment_index in book.iter_segment_indexes() {
                let reporters = match self.key_sources.get(id) {
                    Some(KeySource::Reports(segments)) => {
                        let reporters = segments
                            .get(&segment_index)
                            .and_then(|segment| segment.find_reporters(validators));
                        if reporters.is_none() {
                            continue;
                        }
                        reporters
                    }
                    _ if segment_index < closed.get_next_segment_index() => continue,
                    _ => None,
                };
                jobs.push(OpeningJob {
                    auction_id: *id,
                    segment_index,
                    auctioneer_index: closed.auctioneer.index,
                    closed_ms: closed.closed_ms,
                    reporters,
                    opening_key,
                    book: book.clone(),
                });
            }
        }
        jobs
    }
}
