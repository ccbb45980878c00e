//! One file that proves an auction's bid book and awards to whoever trusts the genesis file.
//!
//! The file holds the blocks in which the auction had activity. Each names the one before it, from
//! the block with the result back to the creation, and the result commits to a hash of all bids and
//! withdrawals. So no other block has to be read to know that the book is complete.
//!
//! A file has no size limit. [`AuditSpool`] and [`verify_stream`] hold one block at a time, and
//! [`AuditFile`] holds all. This crate opens no file: the caller supplies readers and writers.

mod stream;
mod verifier;

use std::io::Read;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_auction::{AuditedEvent, RecordedEvent};
use dalton_types::{
    AuctionId, BlockContent, CertificateError, ChainContext, ChainId, ConfigurationChain,
    ConfigurationProof, ContentError, DecodeError, Height, InclusionProof, Operation,
    ProvenTransaction, SealedAuction, decode, encode,
};

pub use crate::stream::{AuditSpool, verify_stream};
use crate::verifier::Verifier;

pub const AUDIT_FILE_VERSION: u8 = 2;
/// The version of a file without `refused_bids`.
const VERSION_WITHOUT_REFUSALS: u8 = 1;
/// The limit on one block, and on each list that precedes the blocks.
const MAX_VALUE_BYTES: u64 = 4 << 30;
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

#[derive(Clone, Debug, PartialEq, Eq)]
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
        let refused_bids = blocks.iter_mut().flat_map(extract_refused_bids).collect();
        let chain_id = chain.get_latest().chain_id;
        Ok(Self { chain_id, auction_id, configurations, blocks, refused_bids })
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        [self.get_header().to_bytes(), encode(&self.blocks)].concat()
    }

    /// Parses a file, and verifies nothing in it.
    pub fn from_bytes(mut bytes: &[u8]) -> Result<Self, AuditFileError> {
        let FileHeader { chain_id, auction_id, configurations, refused_bids } =
            FileHeader::from_reader(&mut bytes)?;
        Ok(Self { chain_id, auction_id, configurations, blocks: decode(bytes)?, refused_bids })
    }

    /// Verifies every block and its time, that the book is complete, each decryption and the awards.
    pub fn verify(&self, genesis_context: Arc<ChainContext>) -> Result<Audit, AuditFileError> {
        let header = self.get_header();
        let mut verifier = Verifier::new(&header, genesis_context)?;
        self.blocks.iter().try_for_each(|block| verifier.add_block(block))?;
        verifier.finish_audit()
    }

    fn get_header(&self) -> FileHeader {
        FileHeader {
            chain_id: self.chain_id,
            auction_id: self.auction_id,
            configurations: self.configurations.clone(),
            refused_bids: self.refused_bids.clone(),
        }
    }
}

/// The fields of an [`AuditFile`] that precede `blocks` in its encoding.
struct FileHeader {
    chain_id: ChainId,
    auction_id: AuctionId,
    configurations: Arc<[ConfigurationProof]>,
    refused_bids: Vec<RefusedBid>,
}

impl FileHeader {
    fn to_bytes(&self) -> Vec<u8> {
        let common_fields = (self.chain_id, self.auction_id, &self.configurations);
        match self.refused_bids.is_empty() {
            true => encode(&(MAGIC, VERSION_WITHOUT_REFUSALS, common_fields)),
            false => encode(&(MAGIC, AUDIT_FILE_VERSION, common_fields, &self.refused_bids)),
        }
    }

    fn from_reader(reader: &mut impl Read) -> Result<Self, AuditFileError> {
        let Ok((MAGIC, version)) = read_value::<([u8; 8], u8)>(reader) else {
            return Err(AuditFileError::NotAuditFile);
        };
        if !(VERSION_WITHOUT_REFUSALS..=AUDIT_FILE_VERSION).contains(&version) {
            return Err(AuditFileError::UnsupportedVersion(version));
        }
        let (chain_id, auction_id, configurations) = read_value(reader)?;
        let has_refusals = version != VERSION_WITHOUT_REFUSALS;
        let refused_bids = if has_refusals { read_value(reader)? } else { Vec::new() };
        if has_refusals && refused_bids.is_empty() {
            return Err(DecodeError("version 2 needs a refused bid".to_owned()).into());
        }
        Ok(Self { chain_id, auction_id, configurations, refused_bids })
    }
}

fn read_value<T: BorshDeserialize>(reader: &mut impl Read) -> Result<T, DecodeError> {
    T::deserialize_reader(&mut reader.take(MAX_VALUE_BYTES))
        .map_err(|error| DecodeError(error.to_string()))
}

fn extract_refused_bids(block: &mut BlockContent) -> Vec<RefusedBid> {
    let is_refused_bid = |proven: &mut ProvenTransaction| {
        !proven.inclusion.entry.result.is_accepted_in_auction()
            && matches!(proven.transaction.get_body().operation, Operation::Bid { .. })
    };
    let height = block.get_header().height;
    let refused = block.transactions.extract_if(.., is_refused_bid);
    refused.map(|proven| RefusedBid { height, inclusion: proven.inclusion }).collect()
}
