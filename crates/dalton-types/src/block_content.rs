//! A block's events and some of its transactions, with all that proves them.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{
    AuctionId, BidRevocation, BlockEvents, BlockHeader, BlockRecord, BlockVotes, CertificateError,
    CertifiedHeader, ChainContext, CommittedBlock, ConfigurationChain, EventCertificate, Height,
    InclusionProof, LedgerEvent, RulesVersion, SealedAuction, TimeVoteError, Timestamp,
    Transaction, TransactionId, TransactionResult,
};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ContentError {
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error("the time votes do not match the header")]
    TimeVotesMismatch,
    #[error("invalid time votes: {0}")]
    InvalidTimeVotes(#[from] TimeVoteError),
    #[error("block time {0} does not follow from the time votes")]
    WrongTime(Timestamp),
    #[error("the events do not match the header")]
    EventsMismatch,
    #[error("the transaction at index {0} is repeated or out of order")]
    UnorderedTransaction(u32),
    #[error("the transaction at index {0} is not the certified one")]
    TransactionMismatch(u32),
    #[error("a transaction's signature is invalid")]
    InvalidSignature,
    #[error("the block has no activity of auction {0}")]
    NoAuctionActivity(AuctionId),
    #[error("the transaction at index {0} is not an event of the auction")]
    ForeignTransaction(u32),
    #[error("the transaction at index {0} discloses a ladder of another auction")]
    ForeignLadder(u32),
    #[error("the block has {expected} bids and withdrawals of the auction, but {found} are given")]
    IncompleteAuctionEvents { found: usize, expected: u32 },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct ProvenTransaction {
    pub transaction: Transaction,
    pub inclusion: InclusionProof,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockContent {
    pub certified: Arc<CertifiedHeader>,
    pub time_votes: Arc<BlockVotes>,
    /// All of them, or those that the reader may see.
    pub events: Option<Arc<BlockEvents>>,
    /// A selection, in block order.
    pub transactions: Vec<ProvenTransaction>,
}

impl BlockContent {
    /// Selects no transaction.
    pub fn from_record(record: &BlockRecord) -> Self {
        let certified =
            CertifiedHeader { header: record.header.clone(), proof: record.proof.clone() };
        Self {
            certified: Arc::new(certified),
            time_votes: Arc::clone(&record.time_votes),
            events: record.events.clone(),
            transactions: Vec::new(),
        }
    }

    /// Selects the transactions at `indexes`.
    pub fn from_range(block: &CommittedBlock, indexes: std::ops::Range<u32>) -> Self {
        Self::select_transactions(block, |index, _, _| indexes.contains(&index))
    }

    /// Selects the transactions that the block appended to the auction's event list, and of
    /// ladders only the auction's leaf.
    pub fn from_auction(block: &CommittedBlock, auction_id: AuctionId) -> Self {
        let events = block.record.get_events();
        let has_transactions =
            find_activity(events, auction_id).is_some_and(|(_, count)| count > 0);
        let mut content = Self::select_transactions(block, |_, transaction, result| {
            has_transactions && is_auction_event(auction_id, transaction, result)
        });
        content.retain_auction_transactions(auction_id);
        content
    }

    fn select_transactions(
        block: &CommittedBlock,
        is_selected: impl Fn(u32, &Transaction, TransactionResult) -> bool,
    ) -> Self {
        let positioned = (0..).zip(block.iter_positioned_transactions().zip(&block.body.entries));
        let transactions = positioned
            .filter(|(index, (transaction, entry))| is_selected(*index, transaction, entry.result))
            .filter_map(|(index, (transaction, _))| {
                let inclusion = block.body.prove_entry(index)?;
                Some(ProvenTransaction { transaction: transaction.clone(), inclusion })
            });
        Self { transactions: transactions.collect(), ..Self::from_record(&block.record) }
    }

    /// Narrows all transactions of a block with bids in the auction to [`Self::from_auction`].
    pub fn retain_auction_transactions(&mut self, auction_id: AuctionId) {
        let skipped = self.list_skipped_ladders();
        self.transactions.retain_mut(|ProvenTransaction { transaction, inclusion }| {
            let is_event = is_auction_event(auction_id, transaction, inclusion.entry.result)
                && !skipped.contains(&(transaction.get_id(), auction_id));
            if is_event && let Some(excerpt) = transaction.extract_ladders(|id| id == auction_id) {
                *transaction = excerpt;
            }
            is_event
        });
        // The event list has every accepted transaction, and the first of the refused ones.
        let is_accepted =
            |proven: &ProvenTransaction| proven.inclusion.entry.result.is_accepted_in_auction();
        let event_count =
            find_activity(self.get_events(), auction_id).map_or(0, |(_, count)| count);
        let accepted_count = self.transactions.iter().filter(|proven| is_accepted(proven)).count();
        let mut refusal_indexes = accepted_count..event_count as usize;
        self.transactions.retain(|proven| is_accepted(proven) || refusal_indexes.next().is_some());
    }

    /// Returns the transaction and the auction of each ladder that the selected events list as skipped.
    pub fn list_skipped_ladders(&self) -> BTreeSet<(TransactionId, AuctionId)> {
        let mut keys = BTreeSet::new();
        for event in self.get_events() {
            if let LedgerEvent::LaddersSkipped { skipped } = event {
                keys.extend(
                    skipped.ladders.iter().map(|it| (skipped.transaction_id, it.auction_id)),
                );
            }
        }
        keys
    }

    pub fn get_header(&self) -> &BlockHeader {
        &self.certified.header
    }

    pub fn get_events(&self) -> &[LedgerEvent] {
        self.events.as_deref().map_or(&[], BlockEvents::get_events)
    }

    pub fn has_all_events(&self) -> bool {
        self.events.as_deref().is_none_or(BlockEvents::is_complete)
    }

    pub fn retain_events(&mut self, is_selected: impl Fn(&LedgerEvent) -> bool) {
        self.events = self.events.as_ref().map(|events| events.select_events(is_selected).into());
    }

    /// Adds the events and transactions of another verified selection from the same block.
    pub fn merge_selection(&mut self, other: Self) {
        if let (Some(events), Some(others)) = (&mut self.events, other.events) {
            *events = events.merge_selections(&others).into();
        }
        self.transactions.extend(other.transactions);
        self.transactions.sort_by_key(|proven| proven.inclusion.index);
        self.transactions.dedup_by_key(|proven| proven.inclusion.index);
    }

    /// Returns the height of the auction's block before this one.
    pub fn find_previous_height(&self, auction_id: AuctionId) -> Option<Height> {
        find_activity(self.get_events(), auction_id)?.0
    }

    /// Returns the auction's final state if it was settled or voided in this block.
    pub fn find_finished_auction(&self, auction_id: AuctionId) -> Option<&SealedAuction> {
        self.get_events().iter().find(|event| event.is_result_of(auction_id))?.get_auction()
    }

    /// Returns the auction's revocations in this selection, each with the block's rules version.
    pub fn iter_revocations(
        &self,
        auction_id: AuctionId,
    ) -> impl DoubleEndedIterator<Item = (BidRevocation, RulesVersion)> {
        (self.get_events().iter().filter_map(LedgerEvent::get_revocation))
            .filter(move |revocation| revocation.auction_id == auction_id)
            .map(|revocation| (revocation.clone(), self.time_votes.rules_version))
    }

    /// Returns a certificate for each event that `is_selected` accepts.
    pub fn certify_events(
        &self,
        chain: &ConfigurationChain,
        is_selected: impl Fn(&LedgerEvent) -> bool,
    ) -> Result<Vec<EventCertificate>, CertificateError> {
        let configurations = chain.find_proofs(self.certified.get_configuration_hash())?;
        let proofs = self.events.iter().flat_map(|events| events.prove_events(&is_selected));
        let create_certificate = |proof| {
            EventCertificate::new(Arc::clone(&configurations), Arc::clone(&self.certified), proof)
        };
        Ok(proofs.map(create_certificate).collect())
    }

    /// Verifies all but the commit proof. `context` must be that of the header's configuration.
    pub fn verify_against_header(&self, context: &ChainContext) -> Result<(), ContentError> {
        let header = self.get_header();
        verify_block_time(context, header, &self.time_votes)?;
        if !BlockEvents::belongs_to_header(self.events.as_deref(), header) {
            return Err(ContentError::EventsMismatch);
        }
        let mut previous_index = None;
        for ProvenTransaction { transaction, inclusion } in &self.transactions {
            if previous_index.replace(inclusion.index) >= Some(inclusion.index) {
                return Err(ContentError::UnorderedTransaction(inclusion.index));
            }
            if transaction.get_id() != inclusion.entry.id {
                return Err(ContentError::TransactionMismatch(inclusion.index));
            }
            inclusion.verify(header)?;
        }
        // An id does not cover the signature.
        let checks: Vec<_> = self
            .transactions
            .iter()
            .flat_map(|proven| proven.transaction.iter_signature_checks())
            .collect();
        let are_signed = checks.is_empty() || context.scheme.verify_all(&checks);
        are_signed.then_some(()).ok_or(ContentError::InvalidSignature)
    }

    /// Checks that verified content has as many of the auction's transactions as
    /// [`Self::from_auction`] selects. Unless the block has unrecorded refusals, they are the same.
    pub fn check_auction_selection(&self, auction_id: AuctionId) -> Result<(), ContentError> {
        self.check_partial_auction_selection(auction_id, 0)
    }

    /// As [`Self::check_auction_selection`], for content that lacks `omitted_count` transactions.
    pub fn check_partial_auction_selection(
        &self,
        auction_id: AuctionId,
        omitted_count: usize,
    ) -> Result<(), ContentError> {
        let (_, expected) = find_activity(self.get_events(), auction_id)
            .ok_or(ContentError::NoAuctionActivity(auction_id))?;
        for ProvenTransaction { transaction, inclusion } in &self.transactions {
            if !is_auction_event(auction_id, transaction, inclusion.entry.result) {
                return Err(ContentError::ForeignTransaction(inclusion.index));
            }
            if transaction.get_body().operation.iter_bid_auctions().any(|id| id != auction_id) {
                return Err(ContentError::ForeignLadder(inclusion.index));
            }
        }
        let found = self.transactions.len() + omitted_count;
        let error = ContentError::IncompleteAuctionEvents { found, expected };
        (found == expected as usize).then_some(()).ok_or(error)
    }
}

/// Verifies that a quorum signed `time_votes`, and that the header's time follows from them.
/// `header` must be committed.
pub fn verify_block_time(
    context: &ChainContext,
    header: &BlockHeader,
    time_votes: &BlockVotes,
) -> Result<(), ContentError> {
    if time_votes.get_hash() != header.time_votes_hash {
        return Err(ContentError::TimeVotesMismatch);
    }
    time_votes.verify_committed(context)?;
    let is_derived = time_votes.find_time_ms(context) == Some(header.time_ms);
    is_derived.then_some(()).ok_or(ContentError::WrongTime(header.time_ms))
}

/// Returns whether `transaction` is a bid, a withdrawal or a ladder that has reached the auction `id`.
/// Only [`BlockContent::list_skipped_ladders`] shows whether an applied transaction skipped a ladder.
pub fn is_auction_event(
    id: AuctionId,
    transaction: &Transaction,
    result: TransactionResult,
) -> bool {
    iter_reached_auctions(transaction, result).any(|reached_id| reached_id == id)
}

/// Yields each auction for which [`is_auction_event`] holds.
pub fn iter_reached_auctions(
    transaction: &Transaction,
    result: TransactionResult,
) -> impl Iterator<Item = AuctionId> {
    use TransactionResult::{BidInTime, ProposalAlreadyExecuted, UnknownAuction};
    let operation = &transaction.get_body().operation;
    let is_reached = match operation.has_ladders() {
        // The cause of a failure may lie in another auction, so no auction records one.
        true => result == BidInTime,
        // A bid can precede the auction's creation in one block.
        false => !matches!(result, UnknownAuction | ProposalAlreadyExecuted),
    };
    operation.iter_bid_auctions().filter(move |_| is_reached)
}

/// Returns `previous_height` and `new_event_count` of the auction's activity event.
fn find_activity(events: &[LedgerEvent], id: AuctionId) -> Option<(Option<Height>, u32)> {
    events.iter().find_map(|event| match *event {
        LedgerEvent::AuctionActivity { auction_id, previous_height, new_event_count } => {
            (auction_id == id).then_some((previous_height, new_event_count))
        }
        _ => None,
    })
}
