//! Recomputes a finished auction from its transactions and compares it with the ledger's result.

use std::collections::BTreeMap;

use dalton_sealing::{SealedBid, verify_opening_key};
use dalton_types::{
    AuctionPhase, AuctionResult, AuctionSummary, BidAward, BidContent, BidOutcome, BidRevocation,
    BidderSettlement, BlockEntry, ChainId, EventStatus, Operation, PublicKey, RulesVersion,
    SealedAuction, TermsError, Timestamp, Transaction, TransactionId, TransactionResult,
};

use crate::checks::{FinalBid, open_contents};
use crate::clearing::clear_bids;
use crate::events::{EventHeader, list_final_indexes, resolve_events};

/// A bid or withdrawal with a position.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordedEvent {
    pub entry: BlockEntry,
    /// May be `None` if the ledger refused it. The id in `entry` is its hash.
    pub transaction: Option<Transaction>,
    pub block_time_ms: Timestamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AuditedEvent {
    pub status: EventStatus,
    /// Set for the final version of a bid, if it decrypts.
    pub content: Option<BidContent>,
    pub award: Option<BidAward>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AuctionAudit {
    /// One element per event. The final bids of a voided auction are `Valid` and unopened.
    pub events: Vec<AuditedEvent>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AuditError {
    #[error("the auction is neither settled nor voided")]
    NotFinished,
    #[error("the auction has invalid terms: {0}")]
    InvalidTerms(#[from] TermsError),
    #[error("transaction {0} is not a bid or withdrawal in this auction")]
    ForeignTransaction(TransactionId),
    #[error("the content of transaction {0} is missing")]
    MissingTransaction(TransactionId),
    #[error(
        "the {found} events and the revocations do not give the events_hash of the auction's {expected} events"
    )]
    IncompleteBook { found: u64, expected: u64 },
    #[error(
        "the events and revocations leave {found} bids, but the auction's bid_count is {expected}"
    )]
    WrongBidCount { found: usize, expected: u32 },
    #[error("transaction {id} has result {result:?}, but the rules give status {status:?}")]
    WrongTransactionResult { id: TransactionId, result: TransactionResult, status: EventStatus },
    #[error("the opening key is missing or does not belong to the auction's sealing key")]
    InvalidOpeningKey,
    #[error("the settlement of bidder {0} is missing, repeated or not what its bids give")]
    WrongSettlement(PublicKey),
    #[error("the ledger's result is {recorded:?}, but the bids give {computed:?}")]
    WrongResult { recorded: Box<AuctionResult>, computed: Box<AuctionResult> },
}

/// Checks that `events` are all of the auction's events in ledger order, decrypts and clears them,
/// and compares the result and every bidder's settlement.
///
/// The caller must have verified that `auction`, `settlements` and `revocations` are certified.
/// The bidders' limits are taken from `settlements`.
pub fn audit_auction(
    chain_id: ChainId,
    auction: &SealedAuction,
    events: &[RecordedEvent],
    settlements: &[BidderSettlement],
    revocations: &[(BidRevocation, RulesVersion)],
) -> Result<AuctionAudit, AuditError> {
    if !auction.is_finished() {
        return Err(AuditError::NotFinished);
    }
    auction.terms.validate()?;
    check_completeness(&auction.summary, events, revocations)?;
    let parse = |event| parse_event(auction, event);
    let (headers, bids): (Vec<_>, Vec<_>) = events.iter().map(parse).collect::<Result<_, _>>()?;
    let senders: Vec<_> = headers.iter().map(|header| header.key.0).collect();
    let revoked_bids = revocations.iter().flat_map(|(revocation, _)| {
        revocation.bid_ids.iter().map(|&id| (revocation.event_count, (revocation.bidder, id)))
    });
    let statuses = resolve_events(&auction.terms.clearing, headers.into_iter(), revoked_bids);
    events.iter().zip(&statuses).try_for_each(|(event, &status)| check_result(event, status))?;
    check_bid_count(auction, events, revocations)?;
    let create_event = |&status| AuditedEvent { status, content: None, award: None };
    let mut audited: Vec<_> = statuses.iter().map(create_event).collect();
    let AuctionPhase::Settled { result: recorded, .. } = auction.phase else {
        return Ok(AuctionAudit { events: audited });
    };

    let auction_id = auction.summary.id;
    let opening_key = auction
        .opening_key
        .filter(|key| verify_opening_key(&auction.sealing_key, chain_id, auction_id, key))
        .ok_or(AuditError::InvalidOpeningKey)?;
    // Each bidder's index in `settlements`, and the indexes of its final bids in `events`.
    let mut bidders = BTreeMap::new();
    for (settlement, bidder_index) in settlements.iter().zip(0u32..) {
        if bidders.insert(settlement.bidder, (bidder_index, Vec::new())).is_some() {
            return Err(AuditError::WrongSettlement(settlement.bidder));
        }
    }
    let final_indexes = list_final_indexes(&statuses);
    let get_bidder = |index: usize| senders[index];
    for &index in &final_indexes {
        let bidder = get_bidder(index);
        bidders.get_mut(&bidder).ok_or(AuditError::WrongSettlement(bidder))?.1.push(index);
    }
    let unopened_statuses: Vec<_> =
        settlements.iter().map(|settlement| find_unopened_status(auction, settlement)).collect();
    for (bidder, (bidder_index, indexes)) in &bidders {
        if unopened_statuses[*bidder_index as usize].is_some() {
            continue;
        }
        let own_bids: Vec<_> = indexes.iter().map(|&index| bids[index]).collect();
        let contents = open_contents(&opening_key, chain_id, auction_id, bidder, &own_bids);
        indexes.iter().zip(contents).for_each(|(&index, content)| audited[index].content = content);
    }

    let create_bid = |&index: &usize| FinalBid {
        bidder_index: bidders[&get_bidder(index)].0,
        content: audited[index].content,
    };
    let final_bids: Vec<_> = final_indexes.iter().map(create_bid).collect();
    let limits: Vec<_> = settlements.iter().map(|settlement| settlement.limits).collect();
    let clearing = clear_bids(&auction.terms, &final_bids, &limits);
    for ((&index, status), award) in
        final_indexes.iter().zip(clearing.statuses).zip(clearing.awards)
    {
        let status = unopened_statuses[bidders[&get_bidder(index)].0 as usize].unwrap_or(status);
        audited[index] = AuditedEvent { status, award, ..audited[index] };
    }
    for settlement in settlements {
        let outcomes = bidders[&settlement.bidder].1.iter().map(|&index| {
            let SealedBid { bid_id, version, .. } = bids[index];
            let AuditedEvent { status, content, award } = audited[index];
            BidOutcome { bid_id, version, content, status, award }
        });
        if settlement.auction_id != auction_id || !outcomes.eq(settlement.bids.iter().copied()) {
            return Err(AuditError::WrongSettlement(settlement.bidder));
        }
    }
    if clearing.result != recorded {
        let (recorded, computed) = (Box::new(recorded), Box::new(clearing.result));
        return Err(AuditError::WrongResult { recorded, computed });
    }
    Ok(AuctionAudit { events: audited })
}

fn check_completeness(
    summary: &AuctionSummary,
    events: &[RecordedEvent],
    revocations: &[(BidRevocation, RulesVersion)],
) -> Result<(), AuditError> {
    let entries = events.iter().map(|event| (event.entry, event.block_time_ms));
    let (found, expected) = (events.len() as u64, summary.event_count);
    summary
        .matches_events(entries, revocations)
        .then_some(())
        .ok_or(AuditError::IncompleteBook { found, expected })
}

/// Under rules version 4, only `bid_count` reflects a revocation. `events` must have been parsed.
fn check_bid_count(
    auction: &SealedAuction,
    events: &[RecordedEvent],
    revocations: &[(BidRevocation, RulesVersion)],
) -> Result<(), AuditError> {
    let mut last_indexes = BTreeMap::new();
    for (event, index) in events.iter().zip(0_u64..) {
        if let Some(body) = event.transaction.as_ref().map(Transaction::get_body)
            && let Operation::Bid { bid_id, .. } = body.operation
            && event.entry.result == TransactionResult::BidInTime
        {
            last_indexes.insert((body.sender, bid_id), index);
        }
    }
    for (revocation, _) in revocations {
        for key in revocation.bid_ids.iter().map(|&bid_id| (revocation.bidder, bid_id)) {
            if last_indexes.get(&key).is_some_and(|&index| index < revocation.event_count) {
                last_indexes.remove(&key);
            }
        }
    }
    let (found, expected) = (last_indexes.len(), auction.summary.bid_count);
    // Rules version 1 also counts withdrawals that precede their bid.
    (found == expected as usize || !auction.has_rules_version_2)
        .then_some(())
        .ok_or(AuditError::WrongBidCount { found, expected })
}

/// Returns the status of the bidder's bids, if the ledger was allowed not to open them and did not.
fn find_unopened_status(
    auction: &SealedAuction,
    settlement: &BidderSettlement,
) -> Option<EventStatus> {
    let status = settlement.limits.find_shortfall(auction.terms.clearing.lot_cents)?;
    let is_unopened = |bid: &BidOutcome| bid.content.is_none() && bid.status == status;
    (auction.has_rules_version_2 && settlement.bids.iter().all(is_unopened)).then_some(status)
}

/// A withdrawal, or an event without its transaction, is returned as a bid with no payload.
fn parse_event<'a>(
    auction: &SealedAuction,
    event: &'a RecordedEvent,
) -> Result<(EventHeader<(PublicKey, u32)>, SealedBid<'a>), AuditError> {
    let BlockEntry { id: transaction_id, result } = event.entry;
    let (body, id) = (event.transaction.as_ref().map(Transaction::get_body), auction.summary.id);
    let operation = body.map(|body| &body.operation);
    let bid = match operation {
        Some(&Operation::Bid { auction_id, bid_id, version, ref payload }) if auction_id == id => {
            SealedBid { bid_id, version, payload }
        }
        Some(&Operation::WithdrawBid { auction_id, bid_id, version }) if auction_id == id => {
            SealedBid { bid_id, version, payload: &[] }
        }
        Some(_) => return Err(AuditError::ForeignTransaction(transaction_id)),
        None => SealedBid { bid_id: 0, version: 0, payload: &[] },
    };
    let given_id = event.transaction.as_ref().map(Transaction::get_id);
    if given_id.map_or(result.is_accepted_in_auction(), |given_id| given_id != transaction_id) {
        return Err(AuditError::MissingTransaction(transaction_id));
    }
    let header = EventHeader {
        key: (body.map_or(PublicKey::ZERO, |body| body.sender), bid.bid_id),
        version: bid.version,
        block_time_ms: event.block_time_ms,
        is_withdrawal: matches!(operation, Some(Operation::WithdrawBid { .. })),
        preset_status: match result {
            TransactionResult::BidderNotEligible | TransactionResult::LimitExceeded => {
                Some(EventStatus::Rejected)
            }
            TransactionResult::StaleBidVersion if body.is_none() => Some(EventStatus::StaleVersion),
            _ => None,
        },
    };
    Ok((header, bid))
}

fn check_result(event: &RecordedEvent, status: EventStatus) -> Result<(), AuditError> {
    let BlockEntry { id, result } = event.entry;
    let expected = match status {
        EventStatus::Rejected => result,
        EventStatus::BeforeOpen => TransactionResult::BidBeforeOpen,
        EventStatus::Late => TransactionResult::BidLate,
        EventStatus::StaleVersion => TransactionResult::StaleBidVersion,
        EventStatus::WithdrawalApplied if result == TransactionResult::WithdrawalBeforeBid => {
            result
        }
        EventStatus::WithdrawalApplied => TransactionResult::WithdrawalApplied,
        _ => TransactionResult::BidInTime,
    };
    let error = AuditError::WrongTransactionResult { id, result, status };
    (result == expected).then_some(()).ok_or(error)
}
