//! One file that proves an auction's bid book and awards to whoever trusts the genesis file.
//!
//! The file holds the blocks in which the auction had activity. Each names the one before it, from
//! the block with the result back to the creation, and the result commits to a hash of all bids and
//! withdrawals. So no other block has to be read to know that the book is complete.
//!
//! This crate does no I/O.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_auction::{AuditedEvent, RecordedEvent, audit_auction};
use dalton_types::{
    AuctionId, BidderSettlement, BlockContent, CertificateError, ChainContext, ChainId,
    ConfigurationChain, ConfigurationProof, ContentError, DecodeError, Height, InclusionProof,
    LedgerEvent, Operation, ProvenTransaction, SealedAuction, Transaction, decode, encode,
};

pub const AUDIT_FILE_VERSION: u8 = 2;
/// The version of a file without `refused_bids`.
const VERSION_WITHOUT_REFUSALS: u8 = 1;
pub const MAX_AUDIT_FILE_BYTES: u64 = 4 << 30;
const MAGIC: [u8; 8] = *b"daltonau";

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AuditFileError {
    #[error("it is not an audit file")]
    NotAuditFile,
    #[error("version is {0}, but this release reads versions 1 to {AUDIT_FILE_VERSION}")]
    UnsupportedVersion(u8),
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("it is from chain {found}, but the genesis file is of chain {expected}")]
    WrongChain { found: ChainId, expected: ChainId },
    #[error("configuration proof: {0}")]
    InvalidConfiguration(#[from] CertificateError),
    #[error("a configuration proof is repeated")]
    RepeatedConfiguration,
    #[error("block {height}: {cause}")]
    InvalidBlock { height: Height, cause: ContentError },
    #[error("block {0} does not follow the auction's block before it: one is missing or misplaced")]
    BrokenLink(Height),
    #[error("a refused bid names block {0}, which is out of order or not in the file")]
    MisplacedRefusal(Height),
    #[error("the last block does not hold the auction's result")]
    MissingResult,
    #[error(transparent)]
    WrongOutcome(#[from] dalton_auction::AuditError),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AuditFile {
    pub chain_id: ChainId,
    pub auction_id: AuctionId,
    /// Every change of configuration from genesis to the last block, in order.
    pub configurations: Arc<[ConfigurationProof]>,
    /// Oldest first, each with the selection of [`BlockContent::from_auction`], less
    /// `refused_bids`.
    pub blocks: Vec<BlockContent>,
    /// In ledger order.
    pub refused_bids: Vec<RefusedBid>,
}

/// A bid of which the file holds only the id, which is its hash, and the result.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RefusedBid {
    pub height: Height,
    pub inclusion: InclusionProof,
}

/// A bid or withdrawal, and what came of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BookEntry {
    pub height: Height,
    /// The transaction's index in its block.
    pub index: u32,
    pub recorded: RecordedEvent,
    pub outcome: AuditedEvent,
}

/// What a verified audit file proves.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Audit {
    pub auction: SealedAuction,
    /// In ledger order, late and invalid bids included.
    pub book: Vec<BookEntry>,
    pub block_count: usize,
    pub signed_timestamp_count: usize,
}

impl AuditFile {
    /// `chain` must know the configuration of the last of `blocks`.
    pub fn new(
        chain: &ConfigurationChain,
        auction_id: AuctionId,
        mut blocks: Vec<BlockContent>,
    ) -> Result<Self, AuditFileError> {
        let last_block = blocks.last().ok_or(AuditFileError::MissingResult)?;
        let configurations = chain.find_proofs(last_block.certified.get_configuration_hash())?;
        let is_refused_bid = |proven: &mut ProvenTransaction| {
            !proven.inclusion.entry.result.is_accepted_in_auction()
                && matches!(proven.transaction.get_body().operation, Operation::Bid { .. })
        };
        let mut refused_bids = Vec::new();
        for block in &mut blocks {
            let height = block.get_header().height;
            let refused = block.transactions.extract_if(.., is_refused_bid);
            refused_bids
                .extend(refused.map(|proven| RefusedBid { height, inclusion: proven.inclusion }));
        }
        let chain_id = chain.get_latest().chain_id;
        Ok(Self { chain_id, auction_id, configurations, blocks, refused_bids })
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let Self { chain_id, auction_id, configurations, blocks, refused_bids } = self;
        match refused_bids.is_empty() {
            true => encode(&(
                MAGIC,
                VERSION_WITHOUT_REFUSALS,
                chain_id,
                auction_id,
                configurations,
                blocks,
            )),
            false => encode(&(MAGIC, AUDIT_FILE_VERSION, self)),
        }
    }

    /// Parses a file, and verifies nothing in it.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, AuditFileError> {
        match bytes.strip_prefix(&MAGIC).and_then(<[u8]>::split_first) {
            Some((&VERSION_WITHOUT_REFUSALS, content)) => {
                let (chain_id, auction_id, configurations, blocks) = decode(content)?;
                Ok(Self { chain_id, auction_id, configurations, blocks, refused_bids: Vec::new() })
            }
            Some((&AUDIT_FILE_VERSION, content)) => Some(decode::<Self>(content)?)
                .filter(|file| !file.refused_bids.is_empty())
                .ok_or_else(|| DecodeError("version 2 needs a refused bid".to_owned()).into()),
            Some((&version, _)) => Err(AuditFileError::UnsupportedVersion(version)),
            None => Err(AuditFileError::NotAuditFile),
        }
    }

    /// Verifies every block and its time, that the book is complete, each decryption and the awards.
    pub fn verify(&self, genesis_context: Arc<ChainContext>) -> Result<Audit, AuditFileError> {
        let (chain_id, auction_id) = (genesis_context.chain_id, self.auction_id);
        if self.chain_id != chain_id {
            return Err(AuditFileError::WrongChain { found: self.chain_id, expected: chain_id });
        }
        let mut chain = ConfigurationChain::new(genesis_context);
        chain.append_proofs(&self.configurations)?;
        if chain.get_proofs().len() != self.configurations.len() {
            return Err(AuditFileError::RepeatedConfiguration);
        }

        let mut previous_height = None;
        let (mut positions, mut events) = (Vec::new(), Vec::new());
        let mut settlements: Vec<BidderSettlement> = Vec::new();
        let mut remaining_refusals = &self.refused_bids[..];
        for block in &self.blocks {
            let (height, block_time_ms) = (block.get_header().height, block.get_header().time_ms);
            let refusal_count =
                remaining_refusals.iter().take_while(|bid| bid.height == height).count();
            let refusals = remaining_refusals.split_off(..refusal_count).unwrap_or_default();
            let entries = verify_block(&chain, auction_id, block, refusals)
                .map_err(|cause| AuditFileError::InvalidBlock { height, cause })?;
            if block.find_previous_height(auction_id) != previous_height.replace(height) {
                return Err(AuditFileError::BrokenLink(height));
            }
            for (inclusion, transaction) in entries {
                let transaction = transaction.cloned();
                events.push(RecordedEvent { entry: inclusion.entry, transaction, block_time_ms });
                positions.push((height, inclusion.index));
            }
            let found = block.get_events().iter().filter_map(LedgerEvent::get_settlement);
            settlements.extend(found.filter(|found| found.auction_id == auction_id).cloned());
        }

        let last_block = self.blocks.last();
        let auction = last_block.and_then(|block| block.find_finished_auction(auction_id));
        let auction = *auction.ok_or(AuditFileError::MissingResult)?;
        if let Some(bid) = remaining_refusals.first() {
            return Err(AuditFileError::MisplacedRefusal(bid.height));
        }
        let outcomes = audit_auction(chain_id, &auction, &events, &settlements)?.events;
        let create_entry =
            |(((height, index), recorded), outcome)| BookEntry { height, index, recorded, outcome };
        Ok(Audit {
            auction,
            book: positions.into_iter().zip(events).zip(outcomes).map(create_entry).collect(),
            block_count: self.blocks.len(),
            signed_timestamp_count: self
                .blocks
                .iter()
                .map(|block| block.time_votes.iter_all_readings().count())
                .sum(),
        })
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
