//! Ladders: all of a bidder's bids in up to 16 auctions, replaced by one transaction.

use dalton_sealing::{BidSealer, SealingError};
use dalton_types::{
    AuctionId, AuctionPhase, BidContent, BidSigner, ChainId, EventStatus, Ladder, LedgerEvent,
    MAX_KEYS_PER_ACCOUNT, MAX_LADDERS_PER_TRANSACTION, MAX_TRANSACTION_BYTES, Operation, PublicKey,
    SealedAuction, SkippedLadder, Transaction, TransactionCertificate, TransactionResult,
    get_encoded_size,
};
use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::approvals::{BidDisclosure, LadderDisclosure};
use crate::protocol::{StateAnswer, StateQuery, StatementCursor, StatementEntry};
use crate::stored_bids::compute_ladder_version;
use crate::{AccountStream, BidLimits, Client, LookupError};

/// At least what a transaction with one signature adds to its operation.
const ENVELOPE_BYTES: usize = 256;
/// A public key and its signature, for each key that an account can have.
const APPROVAL_BYTES: usize = MAX_KEYS_PER_ACCOUNT * (32 + 64);

/// A ladder before it is sealed. It can be changed and sealed again without a lookup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LadderDraft {
    /// It must be verified: whoever chooses its `sealing_key` can read the steps.
    pub auction: SealedAuction,
    /// The version of the next ladder or single bid. Sealing increments it.
    pub version: u32,
    /// Without steps, the ladder withdraws all bids. A step's index is its `bid_id` in the settlement.
    pub steps: Vec<BidContent>,
    /// Sealing refuses steps beyond them. To send those anyway, set the default.
    pub limits: BidLimits,
}

/// The plaintext of a ladder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct LadderContent {
    pub auction_id: AuctionId,
    pub version: u32,
    pub steps: Vec<BidContent>,
}

#[derive(Debug, thiserror::Error)]
pub enum LadderError {
    #[error("there are {0} ladders; one transaction holds 1 to {MAX_LADDERS_PER_TRANSACTION}")]
    InvalidCount(usize),
    #[error("auction {0} has more than one ladder")]
    RepeatedAuction(AuctionId),
    #[error("the ladder of auction {0} would have the last version, so it could not be withdrawn")]
    VersionExhausted(AuctionId),
    #[error("step {index} in auction {auction_id} would get the status {status:?}")]
    InvalidStep { auction_id: AuctionId, index: usize, status: EventStatus },
    #[error(
        "the ladders take {size_bytes} bytes, and one transaction has room for {limit_bytes}; a \
         ladder is padded to 16, 32, 64 or 100 steps, so use fewer steps or auctions"
    )]
    Oversized { size_bytes: usize, limit_bytes: usize },
    #[error(transparent)]
    Sealing(#[from] SealingError),
}

impl LadderDraft {
    pub fn get_content(&self) -> LadderContent {
        let (auction_id, steps) = (self.auction.summary.id, self.steps.clone());
        LadderContent { auction_id, version: self.version, steps }
    }

    /// Returns the status that the opening would give each step, funds aside.
    pub fn list_statuses(&self) -> Vec<EventStatus> {
        self.limits.list_statuses(&self.auction, &self.steps)
    }

    fn check_steps(&self) -> Result<(), LadderError> {
        let auction_id = self.auction.summary.id;
        if self.version == u32::MAX && !self.steps.is_empty() {
            return Err(LadderError::VersionExhausted(auction_id));
        }
        let mut statuses = self.list_statuses().into_iter().enumerate();
        match statuses.find(|&(_, status)| status != EventStatus::Valid) {
            Some((index, status)) => Err(LadderError::InvalidStep { auction_id, index, status }),
            None => Ok(()),
        }
    }
}

/// Returns the one operation that replaces the bidder's bids in the auctions of `drafts`. It fails
/// if the opening would reject a step, or if no transaction can hold the operation.
///
/// An operation does not expire, but its transaction does: seal at any time, and sign when sending.
pub fn seal_ladders(
    bidder: &dyn BidSigner,
    chain_id: ChainId,
    drafts: &mut [LadderDraft],
) -> Result<Operation, LadderError> {
    seal_drafts(drafts, ENVELOPE_BYTES, |auction| {
        BidSealer::new(bidder, chain_id, auction.summary.id, &auction.sealing_key)
    })
}

/// Acts as [`seal_ladders`], for a proposal. Also returns the disclosure of each ladder that has
/// steps, for [`Client::prove_disclosures`].
pub fn seal_proposed_ladders(
    bidder: &dyn BidSigner,
    chain_id: ChainId,
    drafts: &mut [LadderDraft],
) -> Result<(Operation, Vec<(AuctionId, BidDisclosure)>), LadderError> {
    let mut disclosures = Vec::new();
    let operation = seal_drafts(drafts, ENVELOPE_BYTES + APPROVAL_BYTES, |auction| {
        let auction_id = auction.summary.id;
        let disclosure = BidDisclosure::derive(bidder, chain_id, auction_id, auction.sealing_key)?;
        disclosures.push((auction_id, disclosure));
        disclosure.create_sealer(bidder.get_account(), chain_id, auction_id)
    })?;
    Ok((operation, disclosures))
}

fn seal_drafts(
    drafts: &mut [LadderDraft],
    reserved_bytes: usize,
    mut create_sealer: impl FnMut(&SealedAuction) -> Result<BidSealer, SealingError>,
) -> Result<Operation, LadderError> {
    check_ladder_auctions(&Vec::from_iter(drafts.iter().map(|draft| draft.auction.summary.id)))?;
    drafts.iter().try_for_each(LadderDraft::check_steps)?;
    let seal_draft = |&LadderDraft { ref auction, version, ref steps, .. }: &LadderDraft| {
        if steps.is_empty() {
            return Ok(Ladder { auction_id: auction.summary.id, version, payload: Vec::new() });
        }
        create_sealer(auction)?.seal_ladder(version, steps)
    };
    let operation = Operation::from_ladders(Result::from_iter(drafts.iter().map(seal_draft))?);
    let (size_bytes, limit_bytes) =
        (get_encoded_size(&operation), MAX_TRANSACTION_BYTES - reserved_bytes);
    if size_bytes > limit_bytes {
        return Err(LadderError::Oversized { size_bytes, limit_bytes });
    }
    drafts.iter_mut().for_each(|draft| draft.version = draft.version.saturating_add(1));
    Ok(operation)
}

/// Fails unless one transaction can name exactly these auctions.
pub fn check_ladder_auctions(auction_ids: &[AuctionId]) -> Result<(), LadderError> {
    if !(1..=MAX_LADDERS_PER_TRANSACTION).contains(&auction_ids.len()) {
        return Err(LadderError::InvalidCount(auction_ids.len()));
    }
    let repeated =
        (1..auction_ids.len()).find(|&end| auction_ids[..end].contains(&auction_ids[end]));
    repeated.map_or(Ok(()), |index| Err(LadderError::RepeatedAuction(auction_ids[index])))
}

impl Client {
    /// Returns a draft of each ladder, whose version exceeds those of all of the bidder's bids in
    /// its auction. It waits for a block that closes after this call, so that it sees what another
    /// client has just got certified. `signing_key` selects the key's limits, and is `None` for a proposal.
    pub async fn prepare_ladders(
        &self,
        bidder: PublicKey,
        signing_key: Option<PublicKey>,
        ladders: Vec<(AuctionId, Vec<BidContent>)>,
    ) -> Result<Vec<LadderDraft>, LookupError> {
        self.0.clock.start_refreshing();
        self.wait_for_current_block().await?;
        self.require_rules_version_6("ladders").await?;
        let queries = ladders.iter().flat_map(|&(auction_id, _)| {
            [StateQuery::SealedAuction(auction_id), StateQuery::StoredBids { auction_id, bidder }]
        });
        let queries = Vec::from_iter(queries.chain([StateQuery::AccountLimits(bidder)]));
        let (_, mut answers) = self.query_states(&queries).await?;
        let Some(StateAnswer::AccountLimits(mut own_limits)) = answers.pop() else {
            unreachable!("an honest validator has signed each answer");
        };
        let own_limits = &own_limits.pop().unwrap_or_default();
        let create_draft = async |auction_id, steps, answers: &[StateAnswer; 2]| {
            let [StateAnswer::SealedAuctions(auctions), StateAnswer::StoredBids(bids)] = answers
            else {
                unreachable!("an honest validator has signed each answer");
            };
            let &auction = auctions.first().ok_or(LookupError::UnknownAuction(auction_id))?;
            let credit = match auction.terms.bidder_list {
                Some(number) => {
                    self.get_credit_line(auction.summary.auctioneer, number, bidder).await?
                }
                None => None,
            };
            let limits = BidLimits::new(&auction, signing_key, own_limits, credit.as_ref());
            Ok(LadderDraft { auction, version: compute_ladder_version(bids), steps, limits })
        };
        let mut drafts = Vec::new();
        for ((auction_id, steps), answers) in ladders.into_iter().zip(answers.as_chunks().0) {
            drafts.push(create_draft(auction_id, steps, answers));
        }
        try_join_all(drafts).await
    }

    /// Returns the [`crate::approvals::OperationFile::ladder_disclosures`] for the result of
    /// [`seal_proposed_ladders`].
    pub async fn prove_disclosures(
        &self,
        disclosures: Vec<(AuctionId, BidDisclosure)>,
    ) -> Result<Vec<LadderDisclosure>, LookupError> {
        let prove_disclosure = |(auction_id, bid_disclosure)| async move {
            let proof = self.prove_sealed_auction(auction_id).await?;
            let auction_proof = proof.ok_or(LookupError::UnknownAuction(auction_id))?;
            Ok(LadderDisclosure { bid_disclosure, auction_proof })
        };
        try_join_all(disclosures.into_iter().map(prove_disclosure)).await
    }

    /// Returns the ladders of a transaction with the result `BidInTime` that had no effect: stale
    /// ones, and empty ones that were late. The result hides them, because auctioneers read it.
    /// The reader must be a key of the sender.
    pub async fn list_skipped_ladders(
        &self,
        transaction: &Transaction,
        certificate: &TransactionCertificate,
    ) -> Result<Vec<SkippedLadder>, LookupError> {
        let (body, header) = (transaction.get_body(), &certificate.block.header);
        if certificate.inclusion.entry.result != TransactionResult::BidInTime
            || body.operation.iter_ladders().count() < 2
        {
            return Ok(Vec::new());
        }
        let start =
            StatementCursor { time_ms: header.time_ms, skipped_count: header.transaction_count };
        let lookup = self.find_skipped_ladders(transaction, start);
        timeout(self.0.lookup_timeout, lookup).await.map_err(|_| self.create_timeout_error())?
    }

    /// Returns the auctions to which the failing result of a transaction with ladders applies, judged
    /// by the present state. It can be empty, as for a limit that all bidders share.
    pub async fn list_failed_ladders(
        &self,
        transaction: &Transaction,
        certificate: &TransactionCertificate,
    ) -> Result<Vec<AuctionId>, LookupError> {
        let (body, result) = (transaction.get_body(), certificate.inclusion.entry.result);
        let (bidder, time_ms) = (body.sender, certificate.block.header.time_ms);
        // An empty ladder fails a transaction only if all are empty.
        let has_steps = body.operation.iter_ladders().any(|ladder| !ladder.payload.is_empty());
        let ladders = body.operation.iter_ladders().filter(|it| it.payload.is_empty() != has_steps);
        let mut auction_ids = Vec::new();
        for ladder in Vec::from_iter(ladders) {
            let auction = self.get_sealed_auction(ladder.auction_id).await?.value;
            let is_cause = match (result, auction) {
                (TransactionResult::UnknownAuction, None)
                | (TransactionResult::StaleBidVersion, _) => true,
                (TransactionResult::BidLate, Some(auction)) => {
                    auction.summary.cutoff_ms <= time_ms
                        || matches!(auction.phase, AuctionPhase::Voided { .. })
                }
                (TransactionResult::BidBeforeOpen, Some(auction)) => {
                    time_ms < auction.summary.open_ms
                }
                (
                    TransactionResult::BidderNotEligible,
                    Some(SealedAuction { summary, terms, .. }),
                ) => match terms.bidder_list.filter(|_| summary.auctioneer != bidder) {
                    Some(number) => {
                        (self.get_credit_line(summary.auctioneer, number, bidder).await?)
                            .is_none_or(|line| line.limit_cents == 0)
                    }
                    None => summary.auctioneer == bidder,
                },
                _ => false,
            };
            auction_ids.extend(is_cause.then_some(ladder.auction_id));
        }
        Ok(auction_ids)
    }

    /// One validator could omit the event, so this reads the sender's stream to the block's end.
    async fn find_skipped_ladders(
        &self,
        transaction: &Transaction,
        start: StatementCursor,
    ) -> Result<Vec<SkippedLadder>, LookupError> {
        let (validators, sender) = (self.get_validators().clone(), transaction.get_body().sender);
        let mut stream =
            AccountStream::start(validators, sender, start, start.time_ms.add_ms(1), false);
        loop {
            let page = stream.read_page().await?;
            for entry in page.entries {
                if let StatementEntry::Event(certificate) = entry
                    && let LedgerEvent::LaddersSkipped { skipped } = certificate.get_event()
                    && skipped.transaction_id == transaction.get_id()
                {
                    return Ok(skipped.ladders.clone());
                }
            }
            if page.next.time_ms > start.time_ms {
                return Ok(Vec::new());
            }
        }
    }
}
