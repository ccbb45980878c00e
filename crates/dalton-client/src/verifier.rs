//! Verification of everything that a validator sends.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use dalton_types::{
    BlockContent, BlockEntry, CERTIFICATE_VERSION, CertificateError, CertifiedHeader, ChainContext,
    ConfigurationProof, ContentError, Height, MerkleTree, Operation, Refusal, Transaction,
    TransactionId, verify_block_time,
};

use crate::SharedConfigurations;
use crate::link::lock_mutex;
use crate::protocol::{Block, CommittedTransaction};

const CACHED_HEADER_COUNT: usize = 64;

#[derive(Debug, thiserror::Error)]
pub(crate) enum VerifyError {
    #[error("invalid certificate: {0}")]
    Certificate(#[from] CertificateError),
    #[error("invalid block: {0}")]
    Content(#[from] ContentError),
    #[error("invalid response: {0}")]
    Response(&'static str),
}

pub(crate) fn require_condition(holds: bool, violation: &'static str) -> Result<(), VerifyError> {
    holds.then_some(()).ok_or(VerifyError::Response(violation))
}

pub(crate) struct Verifier {
    configurations: SharedConfigurations,
    /// The highest verified headers.
    headers: Mutex<BTreeMap<Height, Arc<CertifiedHeader>>>,
}

impl Verifier {
    pub fn new(configurations: SharedConfigurations) -> Self {
        Self { configurations, headers: Mutex::default() }
    }

    pub fn get_highest_height(&self) -> Height {
        lock_mutex(&self.headers).last_key_value().map_or(Height(0), |(height, _)| *height)
    }

    /// Returns the header with a verified proof. For a known header that is the cached proof: the
    /// one in `certified` is then unchecked and must not be used.
    pub fn verify_header(
        &self,
        certified: Arc<CertifiedHeader>,
    ) -> Result<Arc<CertifiedHeader>, VerifyError> {
        // The configuration of a cached header may have been retired since.
        let chain = self.configurations.get_chain();
        let context = chain.find_header_context(&certified.header)?;
        // Held during verification, because several connections receive a header at once.
        let mut headers = lock_mutex(&self.headers);
        let cached = headers.get(&certified.header.height);
        if let Some(cached) = cached.filter(|cached| cached.header == certified.header) {
            return Ok(cached.clone());
        }
        certified.verify(context)?;
        headers.insert(certified.header.height, certified.clone());
        if headers.len() > CACHED_HEADER_COUNT {
            headers.pop_first();
        }
        Ok(certified)
    }

    /// Returns the proofs that a certificate for the verified block `certified` carries.
    pub fn find_proofs(
        &self,
        certified: &CertifiedHeader,
    ) -> Result<Arc<[ConfigurationProof]>, VerifyError> {
        Ok(self.configurations.get_chain().find_proofs(certified.get_configuration_hash())?)
    }

    pub fn verify_transaction(
        &self,
        id: TransactionId,
        mut committed: Box<CommittedTransaction>,
    ) -> Result<Box<CommittedTransaction>, VerifyError> {
        let CommittedTransaction { certificate, transaction } = &mut *committed;
        if certificate.version != CERTIFICATE_VERSION {
            return Err(CertificateError::UnsupportedVersion(certificate.version).into());
        }
        let is_requested = certificate.inclusion.entry.id == id && transaction.get_id() == id;
        require_condition(is_requested, "the transaction has another id than the requested one")?;
        // The id does not cover the signature.
        let is_signed =
            verify_certified_transaction(transaction, &self.configurations.get_latest()).is_ok();
        require_condition(is_signed, "the transaction's signature is invalid")?;
        certificate.block = self.verify_header(certificate.block.clone())?;
        certificate.configurations = self.find_proofs(&certificate.block)?;
        certificate.inclusion.verify(&certificate.block.header)?;
        Ok(committed)
    }

    /// Verifies all but the block's height and its selection of transactions.
    pub fn verify_content(&self, mut content: BlockContent) -> Result<BlockContent, VerifyError> {
        content.certified = self.verify_header(content.certified)?;
        let chain = self.configurations.get_chain();
        content
            .verify_against_header(chain.find_context(content.get_header().configuration_hash)?)?;
        Ok(content)
    }

    /// Verifies all but the block's height, which the caller must check.
    pub fn verify_block(&self, block: Block, include_entries: bool) -> Result<Block, VerifyError> {
        let Block { certified, time_votes, entries } = block;
        let certified = self.verify_header(certified)?;
        let header = &certified.header;
        let chain = self.configurations.get_chain();
        verify_block_time(chain.find_context(header.configuration_hash)?, header, &time_votes)?;
        let matches_header = |entries: &Vec<BlockEntry>| {
            entries.len() == header.transaction_count as usize
                && MerkleTree::new(entries).get_root() == header.transactions_root
        };
        require_condition(
            entries.is_some() == include_entries && entries.iter().all(matches_header),
            "the entries do not match the header or the request",
        )?;
        Ok(Block { certified, time_votes, entries })
    }
}

/// Acts as [`Transaction::verify`] for a transaction whose id a certificate proves. It also accepts
/// an auctioneer's excerpt of ladders, which has that id and the signatures, but cannot be submitted.
pub fn verify_certified_transaction(
    transaction: &Transaction,
    context: &ChainContext,
) -> Result<(), Refusal> {
    if !matches!(transaction.get_body().operation, Operation::LadderExcerpt { .. }) {
        return transaction.verify(context);
    }
    let checks = Vec::from_iter(transaction.iter_signature_checks());
    let is_signed = !checks.is_empty() && context.scheme.verify_all(&checks);
    is_signed.then_some(()).ok_or(Refusal::InvalidSignature)
}
