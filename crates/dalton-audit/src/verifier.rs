//! Verifies an audit file block by block, and retains only the book and the settlements.

use std::sync::Arc;

use dalton_auction::{RecordedEvent, audit_auction};
use dalton_types::{
    AuctionId, BidRevocation, BidderSettlement, BlockContent, ChainContext, ConfigurationChain,
    ContentError, Height, InclusionProof, LedgerEvent, RulesVersion, SealedAuction, Transaction,
};

use crate::{Audit, AuditFileError, BookEntry, FileHeader, RefusedBid};

pub(crate) struct Verifier<'a> {
    chain: ConfigurationChain,
    auction_id: AuctionId,
    remaining_refusals: &'a [RefusedBid],
    history: History,
}

/// What the blocks so far prove.
#[derive(Default)]
struct History {
    last_height: Option<Height>,
    /// The auction, if the last block finishes it.
    auction: Option<SealedAuction>,
    /// The height and the index in its block of each of `events`.
    positions: Vec<(Height, u32)>,
    events: Vec<RecordedEvent>,
    settlements: Vec<BidderSettlement>,
    revocations: Vec<(BidRevocation, RulesVersion)>,
    block_count: usize,
    signed_timestamp_count: usize,
}

impl<'a> Verifier<'a> {
    pub fn new(
        header: &'a FileHeader,
        genesis_context: Arc<ChainContext>,
    ) -> Result<Self, AuditFileError> {
        let (found, expected) = (header.chain_id, genesis_context.chain_id);
        if found != expected {
            return Err(AuditFileError::WrongChain { found, expected });
        }
        let mut chain = ConfigurationChain::new(genesis_context);
        chain.append_proofs(&header.configurations)?;
        if chain.get_proofs().len() != header.configurations.len() {
            return Err(AuditFileError::RepeatedConfiguration);
        }
        let (auction_id, remaining_refusals) = (header.auction_id, &header.refused_bids[..]);
        Ok(Self { chain, auction_id, remaining_refusals, history: History::default() })
    }

    pub fn add_block(&mut self, block: &BlockContent) -> Result<(), AuditFileError> {
        let (auction_id, history) = (self.auction_id, &mut self.history);
        let (height, block_time_ms) = (block.get_header().height, block.get_header().time_ms);
        let refusal_count =
            self.remaining_refusals.iter().take_while(|bid| bid.height == height).count();
        let refusals = self.remaining_refusals.split_off(..refusal_count).unwrap_or_default();
        let entries = verify_block(&self.chain, auction_id, block, refusals)
            .map_err(|cause| AuditFileError::InvalidBlock { height, cause })?;
        if block.find_previous_height(auction_id) != history.last_height.replace(height) {
            return Err(AuditFileError::BrokenLink(height));
        }
        for (inclusion, transaction) in entries {
            let (entry, transaction) = (inclusion.entry, transaction.cloned());
            history.events.push(RecordedEvent { entry, transaction, block_time_ms });
            history.positions.push((height, inclusion.index));
        }
        let found = block.get_events().iter().filter_map(LedgerEvent::get_settlement);
        history.settlements.extend(found.filter(|found| found.auction_id == auction_id).cloned());
        history.revocations.extend(block.iter_revocations(auction_id));
        history.auction = block.find_finished_auction(auction_id).copied();
        history.block_count += 1;
        history.signed_timestamp_count += block.time_votes.iter_all_readings().count();
        Ok(())
    }

    pub fn finish_audit(self) -> Result<Audit, AuditFileError> {
        let History {
            positions,
            events,
            settlements,
            revocations,
            block_count,
            signed_timestamp_count,
            ..
        } = self.history;
        let auction = self.history.auction.ok_or(AuditFileError::MissingResult)?;
        if let Some(bid) = self.remaining_refusals.first() {
            return Err(AuditFileError::MisplacedRefusal(bid.height));
        }
        let chain_id = self.chain.get_latest().chain_id;
        let outcomes =
            audit_auction(chain_id, &auction, &events, &settlements, &revocations)?.events;
        let create_entry =
            |(((height, index), recorded), outcome)| BookEntry { height, index, recorded, outcome };
        let book = positions.into_iter().zip(events).zip(outcomes).map(create_entry).collect();
        Ok(Audit { auction, book, block_count, signed_timestamp_count })
    }
}

/// Returns the auction's events in the block, in order.
fn verify_block<'a>(
    chain: &ConfigurationChain,
    auction_id: AuctionId,
    block: &'a BlockContent,
    refusals: &'a [RefusedBid],
) -> Result<Vec<(&'a InclusionProof, Option<&'a Transaction>)>, ContentError> {
    let context = chain.find_header_context(block.get_header())?;
    block.certified.verify(context)?;
    block.verify_against_header(context)?;
    block.check_partial_auction_selection(auction_id, refusals.len())?;
    refusals.iter().try_for_each(|bid| bid.inclusion.verify(block.get_header()))?;
    let whole =
        block.transactions.iter().map(|proven| (&proven.inclusion, Some(&proven.transaction)));
    let mut entries: Vec<_> =
        whole.chain(refusals.iter().map(|bid| (&bid.inclusion, None))).collect();
    // The result's `events_hash` rules out a refusal that is repeated or of another auction.
    entries.sort_by_key(|(inclusion, _)| inclusion.index);
    Ok(entries)
}
