//! Recomputes a finished auction from its transactions and compares it with the ledger's result.

use std::collections::BTreeMap;

use dalton_sealing::{SealedBid, verify_opening_key};
use dalton_types::{
    AuctionPhase, AuctionResult, AuctionSummary, BidAward, BidContent, BidOutcome, BidRevocation,
    BidderSettlement, BlockEntry, ChainId, EventStatus, Operation, PublicKey, RulesVersion,
    SealedAuction, TermsError, Timestamp, Transaction, TransactionId, TransactionResult,
};

use crate::checks::{FinalBid, KeyCheck};
use crate::clearing::clear_bids;
use crate::events::{EventHeader, Target, list_final_indexes, resolve_events};
use crate::opening::{OpenedStep, iter_opened_steps, open_contents};

/// A bid, withdrawal or ladder with a position.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordedEvent {
    pub entry: BlockEntry,
    /// May be `None` if the ledger refused it. The id in `entry` is its hash.
    pub transaction: Option<Transaction>,
    pub block_time_ms: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AuditedEvent {
    /// `Valid` for a ladder in force at the cutoff, whatever its steps' statuses.
    pub status: EventStatus,
    /// Set for the final version of a bid, if it decrypts.
    pub content: Option<BidContent>,
    pub award: Option<BidAward>,
    /// The outcomes of a ladder in force, in a settled auction. It has no `content` or `award`.
    pub steps: Vec<BidOutcome>,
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
    #[error("transaction {0} is not a bid, withdrawal or ladder in this auction")]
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
/// The bidders' limits are taken from `settlements`. So are the statuses that a key's limits cause,
/// because those limits would show an auctioneer the rates that the bidder accepts.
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
    let senders: Vec<_> = headers.iter().map(|header| header.bidder).collect();
    let revoked_bids = revocations.iter().flat_map(|(revocation, _)| {
        let bid_ids = revocation.bid_ids.iter().copied().map(Some);
        (bid_ids.chain(revocation.has_ladder.then_some(None)))
            .map(|bid_id| (revocation.event_count, revocation.bidder, bid_id))
    });
    let (statuses, bid_count) =
        resolve_events(&auction.terms.clearing, headers.into_iter(), revoked_bids);
    events.iter().zip(&statuses).try_for_each(|(event, &status)| check_result(event, status))?;
    check_bid_count(auction, bid_count)?;
    let create_event =
        |&status| AuditedEvent { status, content: None, award: None, steps: Vec::new() };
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
    // Each step with the index of its event and of its bidder.
    let mut steps = Vec::new();
    for (bidder, &(bidder_index, ref indexes)) in &bidders {
        let own_bids: Vec<_> = indexes.iter().map(|&index| bids[index]).collect();
        let slots = match unopened_statuses[bidder_index as usize] {
            Some(_) => Vec::new(),
            None => open_contents(&opening_key, chain_id, auction_id, bidder, &own_bids),
        };
        let get_content = |slot| slots.get(slot as usize).copied().flatten();
        let own_steps = iter_opened_steps(indexes.iter().copied().zip(own_bids), 0, get_content);
        steps.extend(own_steps.map(|(index, step)| (index, step, bidder_index)));
    }
    steps.sort_unstable_by_key(|&(index, step, _)| (index, step.slot));

    let mut recorded_bids: Vec<_> = settlements.iter().map(|it| it.bids.iter()).collect();
    let create_bid = |&(_, step, bidder_index): &(_, OpenedStep, u32)| {
        let OpenedStep { bid_id, version, content, .. } = step;
        let key_check = match recorded_bids[bidder_index as usize].next() {
            Some(bid) if bid.status.is_key_limit() && auction.has_rules_version_6 => {
                KeyCheck::Failed(bid.status)
            }
            _ => KeyCheck::Unlimited,
        };
        FinalBid { bidder_index, bid_id, version, content, key_check }
    };
    let final_bids: Vec<_> = steps.iter().map(create_bid).collect();
    let limits: Vec<_> = settlements.iter().map(|settlement| settlement.limits).collect();
    let clearing = clear_bids(&auction.terms, auction.into(), &final_bids, &limits);
    let mut outcomes = vec![Vec::new(); settlements.len()];
    let cleared = clearing.statuses.into_iter().zip(clearing.awards);
    for ((index, step, bidder_index), (status, award)) in steps.into_iter().zip(cleared) {
        let OpenedStep { bid_id, version, content, .. } = step;
        let status = unopened_statuses[bidder_index as usize].unwrap_or(status);
        let outcome = BidOutcome { bid_id, version, content, status, award };
        outcomes[bidder_index as usize].push(outcome);
        match bids[index].bid_id {
            Some(_) => audited[index] = AuditedEvent { status, content, award, steps: Vec::new() },
            None => audited[index].steps.push(outcome),
        }
    }
    for (settlement, outcomes) in settlements.iter().zip(outcomes) {
        if settlement.auction_id != auction_id || settlement.bids != outcomes {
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
    let entries = events.iter().map(|RecordedEvent { entry, transaction, block_time_ms }| {
        let ladders = transaction.as_ref().filter(|it| it.get_body().operation.has_ladders());
        (
            ladders.map_or(*entry, |it| it.create_event_entry(summary.id, entry.result)),
            *block_time_ms,
        )
    });
    let (found, expected) = (events.len() as u64, summary.event_count);
    summary
        .matches_events(entries, revocations)
        .then_some(())
        .ok_or(AuditError::IncompleteBook { found, expected })
}

/// Under rules version 4, only `bid_count` reflects a revocation.
fn check_bid_count(auction: &SealedAuction, found: usize) -> Result<(), AuditError> {
    let expected = auction.summary.bid_count;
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
) -> Result<(EventHeader<PublicKey>, SealedBid<'a>), AuditError> {
    let BlockEntry { id: transaction_id, result } = event.entry;
    let (body, id) = (event.transaction.as_ref().map(Transaction::get_body), auction.summary.id);
    let operation = body.map(|body| &body.operation);
    let bid = match operation {
        Some(&Operation::Bid { auction_id, bid_id, version, ref payload }) if auction_id == id => {
            SealedBid { bid_id: Some(bid_id), version, payload }
        }
        Some(&Operation::WithdrawBid { auction_id, bid_id, version }) if auction_id == id => {
            SealedBid { bid_id: Some(bid_id), version, payload: &[] }
        }
        Some(other) => {
            other.find_ladder(id).ok_or(AuditError::ForeignTransaction(transaction_id))?.into()
        }
        None => SealedBid { bid_id: Some(0), version: 0, payload: &[] },
    };
    let given_id = event.transaction.as_ref().map(Transaction::get_id);
    if given_id.map_or(result.is_accepted_in_auction(), |given_id| given_id != transaction_id) {
        return Err(AuditError::MissingTransaction(transaction_id));
    }
    let is_withdrawal = match bid.bid_id {
        Some(_) => matches!(operation, Some(Operation::WithdrawBid { .. })),
        None => bid.payload.is_empty(),
    };
    let header = EventHeader {
        bidder: body.map_or(PublicKey::ZERO, |body| body.sender),
        target: bid.bid_id.map_or(Target::Ladder(transaction_id), Target::Bid),
        version: bid.version,
        block_time_ms: event.block_time_ms,
        size: if is_withdrawal { 0 } else { bid.get_size() as u32 },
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
    let is_ladder =
        event.transaction.as_ref().is_some_and(|it| it.get_body().operation.has_ladders());
    let expected = match status {
        EventStatus::WithdrawalApplied if is_ladder => TransactionResult::BidInTime,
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
