//! Proofs that a client verifies offline, with only the genesis file.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    BlockEntry, BlockHeader, ChainContext, ConfigurationProof, Digest, Epoch, HEADER_VERSION,
    Height, Phase, QuorumCertificate, QuorumError, Timestamp, compute_merkle_root,
};

pub const CERTIFICATE_VERSION: u8 = 1;
/// The most headers between a block and the votes that prove it, the signed one included.
pub const MAX_PROOF_DESCENDANT_COUNT: usize = 63;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CertificateError {
    #[error("certificate version is {0}, but this release reads version {CERTIFICATE_VERSION}")]
    UnsupportedVersion(u8),
    #[error("header version is {0}, but this release reads version {HEADER_VERSION}")]
    UnsupportedHeaderVersion(u8),
    #[error("the block is certified under configuration {0}, which is not the trusted one")]
    UnknownConfiguration(Digest),
    #[error("the proof of configuration {0} does not follow from the configuration before it")]
    InvalidConfigurationProof(u64),
    #[error(
        "the proof of configuration {0} is not the trusted one; retired keys may have signed it"
    )]
    ConflictingConfiguration(u64),
    #[error("the votes are prepare votes, not commit votes")]
    NotCommitVotes,
    #[error("the header at height {0} is not a child of the header before it")]
    BrokenHeaderChain(Height),
    #[error("the proof has {0} descendants; the limit is {MAX_PROOF_DESCENDANT_COUNT}")]
    TooManyDescendants(usize),
    #[error("the votes are from epoch {0}, which is not the epoch of the block")]
    EpochMismatch(Epoch),
    #[error("the votes are for another block than the header at height {0}")]
    HeaderMismatch(Height),
    #[error(transparent)]
    InvalidQuorum(#[from] QuorumError),
    #[error("the Merkle path does not place this transaction and result at index {0}")]
    InvalidInclusionProof(u32),
    #[error("the Merkle path does not place this event at index {0}")]
    InvalidEventProof(u32),
    #[error("block {height} lies outside the term of configuration {number}, which signed it")]
    OutsideTerm { height: Height, number: u64 },
    #[error("the transaction expires too long after the block time {0} to be in that block")]
    ExpiryTooFar(Timestamp),
}

/// Proves that a block is committed: commit votes for it or for a descendant.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct CommitProof {
    /// The headers from the block's child to the signed block; empty if the block itself is signed.
    pub descendants: Vec<BlockHeader>,
    pub votes: Arc<QuorumCertificate>,
}

impl CommitProof {
    /// Votes from far above `header` or from a later epoch are refused. A validator commits only
    /// after executing the signed block, which it could not, so they would stop its catch-up.
    pub fn verify(
        &self,
        context: &ChainContext,
        header: &BlockHeader,
    ) -> Result<(), CertificateError> {
        if header.version != HEADER_VERSION {
            return Err(CertificateError::UnsupportedHeaderVersion(header.version));
        }
        let target = self.votes.target;

        if self.votes.phase != Phase::Commit {
            return Err(CertificateError::NotCommitVotes);
        }
        if self.descendants.len() > MAX_PROOF_DESCENDANT_COUNT {
            return Err(CertificateError::TooManyDescendants(self.descendants.len()));
        }
        let mut signed = header;
        for child in &self.descendants {
            if child.parent_hash != signed.get_hash() {
                return Err(CertificateError::BrokenHeaderChain(child.height));
            }
            signed = child;
        }
        if (target.epoch, target.height, target.header_hash)
            != (signed.epoch, signed.height, signed.get_hash())
        {
            return Err(CertificateError::HeaderMismatch(signed.height));
        }
        if target.epoch != header.epoch {
            return Err(CertificateError::EpochMismatch(target.epoch));
        }
        // A quorum includes an honest signer, who vouches that this set is the block's. So a client
        // follows configurations, and need not know of the epochs that change none.
        if signed.configuration_hash != context.configuration_hash {
            return Err(CertificateError::UnknownConfiguration(signed.configuration_hash));
        }
        Ok(self.votes.verify(context)?)
    }
}

/// Proves the position and result of a transaction in a block whose header is trusted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct InclusionProof {
    pub index: u32,
    pub entry: BlockEntry,
    pub path: Vec<Digest>,
}

impl InclusionProof {
    pub fn verify(&self, header: &BlockHeader) -> Result<(), CertificateError> {
        let root =
            compute_merkle_root(&self.entry, self.index, header.transaction_count, &self.path);
        let is_valid = root == Some(header.transactions_root);
        is_valid.then_some(()).ok_or(CertificateError::InvalidInclusionProof(self.index))?;
        // Otherwise a retired validator set could certify a new transaction in a block of its term.
        let is_possible = !self.entry.id.expires_too_far_after(header.time_ms);
        is_possible.then_some(()).ok_or(CertificateError::ExpiryTooFar(header.time_ms))
    }
}

/// A header and the proof that it is committed, shared by the certificates of one block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct CertifiedHeader {
    pub header: BlockHeader,
    pub proof: CommitProof,
}

impl CertifiedHeader {
    /// Returns the hash of the configuration whose validators signed the proof.
    pub fn get_configuration_hash(&self) -> Digest {
        self.proof.descendants.last().unwrap_or(&self.header).configuration_hash
    }

    pub fn verify(&self, context: &ChainContext) -> Result<(), CertificateError> {
        self.proof.verify(context, &self.header)
    }

    /// Verifies the parts that all kinds of certificate share.
    pub(crate) fn verify_from_genesis(
        &self,
        certificate_version: u8,
        genesis_context: &ChainContext,
        configurations: &[ConfigurationProof],
    ) -> Result<(), CertificateError> {
        if certificate_version != CERTIFICATE_VERSION {
            return Err(CertificateError::UnsupportedVersion(certificate_version));
        }
        let mut context = std::borrow::Cow::Borrowed(genesis_context);
        for proof in configurations {
            context = std::borrow::Cow::Owned(proof.verify(&context)?);
        }
        self.verify(&context)?;
        let checkpoint = genesis_context.checkpoint.as_ref();
        checkpoint.map_or(Ok(()), |chain| chain.check_consistency(configurations, &self.header))
    }
}

/// Proves the position, block time and result of one transaction.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct TransactionCertificate {
    pub version: u8,
    /// Every change of configuration from genesis to the block, in order.
    pub configurations: Arc<[ConfigurationProof]>,
    pub block: Arc<CertifiedHeader>,
    pub inclusion: InclusionProof,
}

impl TransactionCertificate {
    pub fn new(block: Arc<CertifiedHeader>, inclusion: InclusionProof) -> Self {
        Self { version: CERTIFICATE_VERSION, configurations: Arc::default(), block, inclusion }
    }

    pub fn verify(&self, genesis_context: &ChainContext) -> Result<(), CertificateError> {
        self.block.verify_from_genesis(self.version, genesis_context, &self.configurations)?;
        self.inclusion.verify(&self.block.header)
    }
}
