//! Offline recomputation from JSON files.

use std::collections::{BTreeMap, BTreeSet};

use dalton_types::{
    BidAward, BidContent, BidderLimits, ClearingTerms, DayCountBasis, EventStatus, TermsError,
    Timestamp,
};
use serde::{Deserialize, Serialize};

use crate::accrual::Accrual;
use crate::checks::{CheckOrder, FinalBid, check_bids};
use crate::clearing::allocate_offering;
use crate::events::{EventHeader, Target, list_final_indexes, resolve_events};

/// Keeps the sum of any segments within the range of [`Accrual`].
pub const MAX_SEGMENT_COUNT: usize = 1 << 22;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuctionFile {
    pub terms: ClearingTerms,
    /// In ledger order.
    pub events: Vec<AuctionEvent>,
    #[serde(default)]
    pub check_order: CheckOrder,
    /// By bidder. One that is absent has no limit.
    #[serde(default)]
    pub limits: BTreeMap<String, BidderLimits>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    Bid,
    Withdrawal,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AuctionEvent {
    pub transaction_id: String,
    pub kind: EventKind,
    pub bidder: String,
    pub bid_id: u32,
    pub version: u32,
    pub block_time_ms: Timestamp,
    /// An amount that is negative or exceeds 64 bits is `invalid_amount`.
    pub amount_cents: Option<i128>,
    /// `None` makes a bid noncompetitive.
    pub rate_ppm: Option<i32>,
    /// Stands for a bid that did not decrypt.
    #[serde(default)]
    pub payload_malformed: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Award {
    pub bidder: String,
    pub bid_id: u32,
    pub amount_cents: u64,
    pub rate_ppm: i32,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AuctionOutput {
    pub stop_out_rate_ppm: Option<i32>,
    pub total_awarded_cents: u128,
    /// In ledger order.
    pub awards: Vec<Award>,
    pub event_statuses: Vec<EventStatus>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LoanFile {
    pub day_count_basis: DayCountBasis,
    pub segments: Vec<Segment>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Segment {
    pub principal_cents: u64,
    pub rate_ppm: i32,
    pub start_ms: Timestamp,
    pub end_ms: Timestamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoanOutput {
    pub interest_cents: i128,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FileError {
    #[error("invalid terms: {0}")]
    InvalidTerms(#[from] TermsError),
    #[error("events[{0}] is a bid with neither amount_cents nor payload_malformed")]
    MissingAmount(usize),
    #[error("limits names the bidder {0:?}, which has no event")]
    UnknownBidder(String),
    #[error("segments[{index}] has end_ms {end_ms}, which is before its start_ms {start_ms}")]
    ReversedSegment { index: usize, start_ms: Timestamp, end_ms: Timestamp },
    #[error("there are {0} segments; the limit is {MAX_SEGMENT_COUNT}")]
    TooManySegments(usize),
}

pub fn clear_auction(file: &AuctionFile) -> Result<AuctionOutput, FileError> {
    let AuctionFile { terms, events, check_order, limits } = file;
    terms.validate()?;
    let bidders = BTreeSet::from_iter(events.iter().map(|event| &event.bidder));
    if let Some(bidder) = limits.keys().find(|bidder| !bidders.contains(bidder)) {
        return Err(FileError::UnknownBidder(bidder.clone()));
    }
    let mut transaction_ids = BTreeSet::new();
    let headers = events.iter().map(|event| EventHeader {
        bidder: &event.bidder,
        target: Target::Bid(event.bid_id),
        version: event.version,
        block_time_ms: event.block_time_ms,
        size: (event.kind != EventKind::Withdrawal).into(),
        preset_status: (!transaction_ids.insert(&event.transaction_id))
            .then_some(EventStatus::Duplicate),
    });
    let (mut event_statuses, _) = resolve_events(terms, headers, std::iter::empty());

    let final_indexes = list_final_indexes(&event_statuses);
    let mut bidder_indexes = BTreeMap::new();
    let mut bids = Vec::new();
    for &index in &final_indexes {
        let (event, next_index) = (&events[index], bidder_indexes.len() as u32);
        let bidder_index = *bidder_indexes.entry(&event.bidder).or_insert(next_index);
        let content = match (event.payload_malformed, event.amount_cents) {
            (true, _) => None,
            (false, None) => return Err(FileError::MissingAmount(index)),
            (false, Some(cents)) => {
                let amount_cents = cents.try_into().unwrap_or(0);
                Some(BidContent { amount_cents, rate_ppm: event.rate_ppm })
            }
        };
        let AuctionEvent { bid_id, version, .. } = *event;
        bids.push(FinalBid { bidder_index, bid_id, version, content, ..FinalBid::default() });
    }
    let mut bidder_limits = vec![BidderLimits::default(); bidder_indexes.len()];
    for (&bidder, &index) in &bidder_indexes {
        bidder_limits[index as usize] = limits.get(bidder).copied().unwrap_or_default();
    }
    let statuses = check_bids(terms, *check_order, &bids, &bidder_limits);
    let allocation = allocate_offering(terms, &bids, &statuses, bidder_indexes.len());

    let mut awards = Vec::new();
    for ((index, status), award) in final_indexes.into_iter().zip(statuses).zip(&allocation.awards)
    {
        event_statuses[index] = status;
        if let Some(BidAward { amount_cents, rate_ppm }) = *award {
            let (bidder, bid_id) = (events[index].bidder.clone(), events[index].bid_id);
            awards.push(Award { bidder, bid_id, amount_cents, rate_ppm });
        }
    }
    Ok(AuctionOutput {
        stop_out_rate_ppm: allocation.stop_out_rate_ppm,
        total_awarded_cents: allocation.sum_awards(),
        awards,
        event_statuses,
    })
}

pub fn compute_interest(file: &LoanFile) -> Result<LoanOutput, FileError> {
    let LoanFile { day_count_basis: basis, ref segments } = *file;
    if segments.len() > MAX_SEGMENT_COUNT {
        return Err(FileError::TooManySegments(segments.len()));
    }
    let mut accrual = Accrual::default();
    for (index, segment) in segments.iter().enumerate() {
        let Segment { principal_cents, rate_ppm, start_ms, end_ms } = *segment;
        if end_ms < start_ms {
            return Err(FileError::ReversedSegment { index, start_ms, end_ms });
        }
        accrual.add_period(basis, principal_cents, rate_ppm, end_ms.get_ms_since(start_ms));
    }
    Ok(LoanOutput { interest_cents: accrual.round_to_cents(basis) })
}
