//! Signed client transactions.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::ladder::SignedOperation;
use crate::macros::define_byte_array;
use crate::{
    APPROVED_TRANSACTION_VERSION, AuthorityError, Authorization, ChainContext, ChainId, Digest,
    Domain, KEYED_TRANSACTION_VERSION, KeySignature, Operation, PublicKey, Signature,
    SignatureCheck, Signer, TRANSACTION_VERSION, Timestamp, encode, get_encoded_size,
};

/// The limit on a transaction's encoding, signature included.
pub const MAX_TRANSACTION_BYTES: usize = 16 << 10;
/// The fields other than the operation.
const MIN_TRANSACTION_BYTES: usize = 153;
/// The furthest that an expiry may lie after the time of the transaction's block.
pub const MAX_EXPIRY_MS: u64 = 120_000;
pub const DEFAULT_EXPIRY_MS: u64 = 30_000;

define_byte_array! {
    /// The expiry as 8 big-endian bytes, then [`TransactionBody::compute_hash`].
    ///
    /// The expiry bounds the blocks that can hold the transaction, so lookup needs no global index.
    TransactionId(40)
}

impl TransactionId {
    pub fn new(expiry_ms: Timestamp, body_hash: Digest) -> Self {
        let mut bytes = [0; 40];
        bytes[..8].copy_from_slice(&expiry_ms.0.to_be_bytes());
        bytes[8..].copy_from_slice(&body_hash.0);
        Self(bytes)
    }

    pub fn get_expiry_ms(&self) -> Timestamp {
        Timestamp(u64::from_be_bytes(*self.0.first_chunk().expect("an id has 40 bytes")))
    }

    pub fn get_body_hash(&self) -> Digest {
        Digest(*self.0.last_chunk().expect("an id has 40 bytes"))
    }

    /// Returns whether no block at or after `block_time_ms` can hold the transaction.
    pub fn is_expired_at(&self, block_time_ms: Timestamp) -> bool {
        self.get_expiry_ms() <= block_time_ms
    }

    pub fn expires_too_far_after(&self, block_time_ms: Timestamp) -> bool {
        self.get_expiry_ms() > block_time_ms.add_ms(MAX_EXPIRY_MS)
    }
}

/// Distinguishes the copies of a transaction that have different sets of signers. One can lose its
/// authority while another keeps it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct CopyId {
    pub transaction_id: TransactionId,
    /// It can be short, because only copies that the account's own keys have signed are compared.
    signers_hash: u64,
}

define_byte_array! {
    /// Random bytes that distinguish otherwise equal transactions.
    Nonce(16)
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct TransactionBody {
    pub version: u8,
    pub chain_id: ChainId,
    pub sender: PublicKey,
    pub nonce: Nonce,
    /// Only a block with an earlier time can hold the transaction.
    pub expiry_ms: Timestamp,
    pub operation: Operation,
}

/// Why a validator does not accept a transaction.
#[derive(
    Clone,
    Debug,
    PartialEq,
    Eq,
    thiserror::Error,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(tag = "reason", rename_all = "snake_case")]
pub enum Refusal {
    #[error("the transaction is malformed: {detail}")]
    Malformed { detail: String },
    #[error("the transaction has {size_bytes} bytes; the limit is {MAX_TRANSACTION_BYTES}")]
    Oversized { size_bytes: u64 },
    #[error(
        "the transaction has version {version}; the supported ones are 1 to {APPROVED_TRANSACTION_VERSION}"
    )]
    UnsupportedVersion { version: u8 },
    #[error("the transaction is for another chain; this chain's id is {expected}")]
    WrongChain { expected: ChainId },
    #[error("the transaction's signature is invalid")]
    InvalidSignature,
    #[error("the sender is not a registered account")]
    UnknownSender,
    #[error("expiry_ms is not after the cluster time {time_ms}")]
    Expired { time_ms: Timestamp },
    #[error("expiry_ms is more than {MAX_EXPIRY_MS} ms after the cluster time {time_ms}")]
    ExpiryTooFar { time_ms: Timestamp },
    #[error("the validator is overloaded; retry later or at another validator")]
    Overloaded,
    #[error(
        "the validator is starting, stopping, catching up, without a quorum or out of disk space, \
         or has no stake for a bid; use another validator"
    )]
    Unavailable,
    #[error("the sender exceeds this validator's limit of {per_second} transactions per second")]
    RateLimited { per_second: u32 },
    #[error("the transaction lacks authority: {cause}")]
    Unauthorized { cause: AuthorityError },
}

pub fn check_transaction_version(version: u8) -> Result<(), Refusal> {
    let is_supported = (TRANSACTION_VERSION..=APPROVED_TRANSACTION_VERSION).contains(&version);
    is_supported.then_some(()).ok_or(Refusal::UnsupportedVersion { version })
}

/// Returns whether `bytes` is a transfer, if it is a transaction at all. It decodes nothing.
pub fn is_encoded_transfer(bytes: &[u8]) -> bool {
    let operation_offset = MIN_TRANSACTION_BYTES - size_of::<Signature>();
    bytes.len() <= MAX_TRANSACTION_BYTES && bytes.get(operation_offset) == Some(&0)
}

/// A body and its signatures. The id always matches the body.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(try_from = "SignedBody", into = "SignedBody")]
pub struct Transaction {
    id: TransactionId,
    size_bytes: usize,
    body: TransactionBody,
    authorization: Authorization,
}

#[derive(Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
struct SignedBody {
    body: TransactionBody,
    /// Only in version 1.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    signature: Option<Signature>,
    /// Only in version 3.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    proposal_expiry_ms: Option<Timestamp>,
    /// Only in versions 2 and 3.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    signatures: Option<Arc<[KeySignature]>>,
}

impl TransactionBody {
    /// Returns a body for the account of `signer`, in the shortest version that it can sign.
    pub fn new(
        signer: &dyn Signer,
        chain_id: ChainId,
        nonce: Nonce,
        expiry_ms: Timestamp,
        operation: Operation,
    ) -> Self {
        let sender = signer.get_account();
        let is_first_key = sender == signer.get_public_key();
        let version = if is_first_key { TRANSACTION_VERSION } else { KEYED_TRANSACTION_VERSION };
        Self { version, chain_id, sender, nonce, expiry_ms, operation }
    }

    /// Returns the SHA-256 hash of the encoding, in which ladders are replaced by their Merkle root.
    pub fn compute_hash(&self) -> Digest {
        let Self { version, chain_id, sender, nonce, expiry_ms, operation } = self;
        let signed = (version, chain_id, sender, nonce, expiry_ms, SignedOperation(operation));
        Digest::hash_bytes(&encode(&signed))
    }
}

impl Transaction {
    /// Acts as [`Self::try_create`], and panics if a hardware key fails.
    pub fn create(
        signer: &dyn Signer,
        chain_id: ChainId,
        expiry_ms: Timestamp,
        operation: Operation,
    ) -> Self {
        Self::try_create(signer, chain_id, expiry_ms, operation).expect("`signer` has failed")
    }

    /// Acts as [`Self::try_sign`], and panics if a hardware key fails.
    pub fn sign(signer: &dyn Signer, body: TransactionBody) -> Self {
        Self::try_sign(signer, body).expect("`signer` has failed")
    }

    /// Acts as [`Self::try_sign_jointly`], and panics if a hardware key fails.
    pub fn sign_jointly(signers: &[&dyn Signer], body: TransactionBody) -> Self {
        Self::try_sign_jointly(signers, body).expect("one of `signers` has failed")
    }

    /// Signs `operation` with a random nonce.
    pub fn try_create(
        signer: &dyn Signer,
        chain_id: ChainId,
        expiry_ms: Timestamp,
        operation: Operation,
    ) -> io::Result<Self> {
        let nonce = Nonce(rand::random());
        Self::try_sign(signer, TransactionBody::new(signer, chain_id, nonce, expiry_ms, operation))
    }

    pub fn try_sign(signer: &dyn Signer, body: TransactionBody) -> io::Result<Self> {
        if body.version == KEYED_TRANSACTION_VERSION {
            return Self::try_sign_jointly(&[signer], body);
        }
        let transaction = Self::from_parts(body, Signature::ZERO);
        let digest = transaction.id.get_body_hash();
        let signature = signer.try_sign_digest(Domain::Transaction, &digest)?;
        Ok(Self { authorization: Authorization::FirstKey(signature), ..transaction })
    }

    /// Sets the version of `body` to the one that names its signers.
    pub fn try_sign_jointly(signers: &[&dyn Signer], body: TransactionBody) -> io::Result<Self> {
        let body = TransactionBody { version: KEYED_TRANSACTION_VERSION, ..body };
        let digest = body.compute_hash();
        let signatures = signers
            .iter()
            .map(|&signer| KeySignature::try_sign(signer, Domain::Transaction, &digest));
        Ok(Self::new(body, Authorization::Keys(signatures.collect::<io::Result<_>>()?)))
    }

    pub fn from_parts(body: TransactionBody, signature: Signature) -> Self {
        Self::new(body, Authorization::FirstKey(signature))
    }

    pub fn new(body: TransactionBody, authorization: Authorization) -> Self {
        let id = TransactionId::new(body.expiry_ms, body.compute_hash());
        let size_bytes = get_encoded_size(&(&body, &authorization));
        Self { id, size_bytes, body, authorization }
    }

    /// Decodes the concatenated transactions in `bytes`.
    ///
    /// Unlike decoding from a reader, this hashes the bodies together and without encoding them again.
    pub(crate) fn decode_all(mut bytes: &[u8]) -> io::Result<Arc<[Self]>> {
        let capacity = bytes.len() / MIN_TRANSACTION_BYTES;
        let (mut parts, mut encodings) =
            (Vec::with_capacity(capacity), Vec::with_capacity(capacity));
        while !bytes.is_empty() {
            let start = bytes;
            let body = <TransactionBody as BorshDeserialize>::deserialize(&mut bytes)?;
            let hashed_bytes =
                if body.operation.has_ladders() { 0 } else { start.len() - bytes.len() };
            encodings.push(&start[..hashed_bytes]);
            let authorization = Authorization::read_from(&mut bytes, body.version)?;
            parts.push((body, authorization, start.len() - bytes.len()));
        }
        let hashed = parts.into_iter().zip(Digest::hash_each(&encodings));
        Ok(hashed
            .map(|((body, authorization, size_bytes), hash)| Self {
                id: TransactionId::new(
                    body.expiry_ms,
                    if body.operation.has_ladders() { body.compute_hash() } else { hash },
                ),
                size_bytes,
                body,
                authorization,
            })
            .collect())
    }

    pub fn get_id(&self) -> TransactionId {
        self.id
    }

    pub fn get_copy_id(&self) -> CopyId {
        let signers_hash = match self.authorization {
            Authorization::FirstKey(_) => 0,
            _ => self.iter_signers().fold(0, |hash, key| {
                hash ^ u64::from_le_bytes(*key.0.first_chunk().expect("a key has 32 bytes"))
            }),
        };
        CopyId { transaction_id: self.id, signers_hash }
    }

    pub fn get_body(&self) -> &TransactionBody {
        &self.body
    }

    pub(crate) fn get_authorization(&self) -> &Authorization {
        &self.authorization
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Returns the accounts in whose statements it is. Archive indexes depend on it, so it must not
    /// change. A failed transaction names no second account, so that a sender cannot choose index keys.
    pub fn list_accounts(&self, result: crate::TransactionResult) -> [Option<PublicKey>; 2] {
        let target = self.body.operation.get_target_account();
        [Some(self.body.sender), target.filter(|_| result.is_success())]
    }

    /// A certificate does not prove these: any copy with the same body has the same id.
    pub fn iter_signatures(&self) -> impl ExactSizeIterator<Item = KeySignature> {
        use Authorization::{Approvals, FirstKey, Keys};
        let count = match &self.authorization {
            FirstKey(_) => 1,
            Keys(signatures) | Approvals { signatures, .. } => signatures.len(),
        };
        (0..count).map(|index| match &self.authorization {
            &FirstKey(signature) => KeySignature { public_key: self.body.sender, signature },
            Keys(signatures) | Approvals { signatures, .. } => signatures[index],
        })
    }

    pub fn iter_signers(&self) -> impl ExactSizeIterator<Item = PublicKey> {
        self.iter_signatures().map(|signature| signature.public_key)
    }

    /// Returns the expiry and digest of the [`crate::OperationProposal`] that it executes.
    pub fn find_proposal(&self) -> Option<(Timestamp, Digest)> {
        let Authorization::Approvals { proposal_expiry_ms, .. } = self.authorization else {
            return None;
        };
        let TransactionBody { chain_id, sender, nonce, operation, .. } = &self.body;
        let operation = SignedOperation(operation);
        let digest = Digest::hash_value(&(chain_id, sender, nonce, proposal_expiry_ms, operation));
        Some((proposal_expiry_ms, digest))
    }

    pub fn iter_signature_checks(&self) -> impl Iterator<Item = SignatureCheck> {
        let (domain, digest) = match self.find_proposal() {
            Some((_, digest)) => (Domain::Proposal, digest),
            None => (Domain::Transaction, self.id.get_body_hash()),
        };
        self.iter_signatures().map(move |KeySignature { public_key, signature }| SignatureCheck {
            domain,
            digest,
            public_key,
            signature,
        })
    }

    /// Returns a hash of the id, the signers and the signatures.
    pub fn hash_with_signatures(&self) -> Digest {
        Digest::hash_value(&(self.id.get_body_hash(), &self.authorization))
    }

    /// Checks everything that depends on neither the signature, the ledger state nor the time.
    pub fn check_format(&self, chain_id: ChainId) -> Result<(), Refusal> {
        check_transaction_version(self.body.version)?;
        if self.size_bytes > MAX_TRANSACTION_BYTES {
            Err(Refusal::Oversized { size_bytes: self.size_bytes as u64 })
        } else if self.body.chain_id != chain_id {
            Err(Refusal::WrongChain { expected: chain_id })
        } else {
            self.authorization
                .check_format(&self.body)
                .map_err(|detail| Refusal::Malformed { detail })?;
            self.body.operation.check_format()
        }
    }

    /// Checks the format and the signatures, but not that the signers are keys of the sender.
    pub fn verify(&self, context: &ChainContext) -> Result<(), Refusal> {
        self.check_format(context.chain_id)?;
        let is_valid = context.scheme.verify_all(&Vec::from_iter(self.iter_signature_checks()));
        is_valid.then_some(()).ok_or(Refusal::InvalidSignature)
    }
}

impl BorshSerialize for Transaction {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(&self.body, &self.authorization), writer)
    }
}

impl BorshDeserialize for Transaction {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let body = TransactionBody::deserialize_reader(reader)?;
        let authorization = Authorization::read_from(reader, body.version)?;
        Ok(Self::new(body, authorization))
    }
}

impl TryFrom<SignedBody> for Transaction {
    type Error = &'static str;

    fn try_from(signed: SignedBody) -> Result<Self, Self::Error> {
        let SignedBody { body, signature, proposal_expiry_ms, signatures } = signed;
        let names_signers =
            matches!(body.version, KEYED_TRANSACTION_VERSION | APPROVED_TRANSACTION_VERSION);
        let authorization = match (body.version, signature, proposal_expiry_ms, signatures) {
            (_, Some(signature), None, None) if !names_signers => {
                Authorization::FirstKey(signature)
            }
            (KEYED_TRANSACTION_VERSION, None, None, Some(signatures)) => {
                Authorization::Keys(signatures)
            }
            (APPROVED_TRANSACTION_VERSION, None, Some(proposal_expiry_ms), Some(signatures)) => {
                Authorization::Approvals { proposal_expiry_ms, signatures }
            }
            _ => {
                return Err("beside `body`, version 1 has only `signature`, version 2 only \
                            `signatures`, and version 3 `signatures` and `proposal_expiry_ms`");
            }
        };
        Ok(Self::new(body, authorization))
    }
}

impl From<Transaction> for SignedBody {
    fn from(Transaction { body, authorization, .. }: Transaction) -> Self {
        let (signature, proposal_expiry_ms, signatures) = match authorization {
            Authorization::FirstKey(signature) => (Some(signature), None, None),
            Authorization::Keys(signatures) => (None, None, Some(signatures)),
            Authorization::Approvals { proposal_expiry_ms, signatures } => {
                (None, Some(proposal_expiry_ms), Some(signatures))
            }
        };
        Self { body, signature, proposal_expiry_ms, signatures }
    }
}
