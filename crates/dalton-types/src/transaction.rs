//! Signed client transactions.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::macros::define_byte_array;
use crate::{
    ChainContext, ChainId, Digest, Domain, Operation, PublicKey, Signature, SignatureCheck, Signer,
    Timestamp, encode,
};

pub const TRANSACTION_VERSION: u8 = 1;
/// The limit on a transaction's encoding, signature included.
pub const MAX_TRANSACTION_BYTES: usize = 16 << 10;
/// The fields other than the operation.
const MIN_TRANSACTION_BYTES: usize = 153;
/// The furthest that an expiry may lie after the time of the transaction's block.
pub const MAX_EXPIRY_MS: u64 = 120_000;
pub const DEFAULT_EXPIRY_MS: u64 = 30_000;

define_byte_array! {
    /// The expiry as 8 big-endian bytes, then the SHA-256 hash of the body.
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
    #[error("the transaction has version {version}; the supported one is {TRANSACTION_VERSION}")]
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
}

/// A body and its signature. The id always matches the body.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(from = "SignedBody", into = "SignedBody")]
pub struct Transaction {
    id: TransactionId,
    size_bytes: usize,
    body: TransactionBody,
    signature: Signature,
}

#[derive(BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
struct SignedBody {
    body: TransactionBody,
    signature: Signature,
}

impl Transaction {
    /// Signs `operation` with a random nonce.
    pub fn create(
        signer: &dyn Signer,
        chain_id: ChainId,
        expiry_ms: Timestamp,
        operation: Operation,
    ) -> Self {
        let (version, sender) = (TRANSACTION_VERSION, signer.get_public_key());
        let nonce = Nonce(rand::random());
        Self::sign(
            signer,
            TransactionBody { version, chain_id, sender, nonce, expiry_ms, operation },
        )
    }

    pub fn sign(signer: &dyn Signer, body: TransactionBody) -> Self {
        let mut transaction = Self::from_parts(body, Signature::ZERO);
        transaction.signature =
            signer.sign_digest(Domain::Transaction, &transaction.id.get_body_hash());
        transaction
    }

    pub fn from_parts(body: TransactionBody, signature: Signature) -> Self {
        let body_bytes = encode(&body);
        Self::from_hashed_body(body, body_bytes.len(), Digest::hash_bytes(&body_bytes), signature)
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
            let signed = <SignedBody as BorshDeserialize>::deserialize(&mut bytes)?;
            encodings.push(&start[..start.len() - bytes.len() - size_of::<Signature>()]);
            parts.push(signed);
        }
        let hashed = parts.into_iter().zip(Digest::hash_each(&encodings)).zip(encodings);
        Ok(hashed
            .map(|((signed, hash), encoding)| {
                Self::from_hashed_body(signed.body, encoding.len(), hash, signed.signature)
            })
            .collect())
    }

    fn from_hashed_body(
        body: TransactionBody,
        body_size_bytes: usize,
        body_hash: Digest,
        signature: Signature,
    ) -> Self {
        let id = TransactionId::new(body.expiry_ms, body_hash);
        Self { id, size_bytes: body_size_bytes + signature.0.len(), body, signature }
    }

    pub fn get_id(&self) -> TransactionId {
        self.id
    }

    pub fn get_body(&self) -> &TransactionBody {
        &self.body
    }

    pub fn get_size_bytes(&self) -> usize {
        self.size_bytes
    }

    /// Returns the accounts in whose statements it is. Archive indexes depend on it, so it must not
    /// change. A failed transaction names no second account, so that a sender cannot choose index keys.
    pub fn list_accounts(&self, result: crate::TransactionResult) -> [Option<PublicKey>; 2] {
        let body = &self.body;
        let target = match body.operation {
            Operation::Transfer { recipient, .. } => Some(recipient),
            Operation::RegisterAccount { public_key, .. } => Some(public_key),
            _ => None,
        };
        [Some(body.sender), target.filter(|_| result.is_success())]
    }

    pub fn get_signature_check(&self) -> SignatureCheck {
        SignatureCheck {
            domain: Domain::Transaction,
            digest: self.id.get_body_hash(),
            public_key: self.body.sender,
            signature: self.signature,
        }
    }

    /// Checks everything that depends on neither the signature, the ledger state nor the time.
    pub fn check_format(&self, chain_id: ChainId) -> Result<(), Refusal> {
        if self.body.version != TRANSACTION_VERSION {
            Err(Refusal::UnsupportedVersion { version: self.body.version })
        } else if self.size_bytes > MAX_TRANSACTION_BYTES {
            Err(Refusal::Oversized { size_bytes: self.size_bytes as u64 })
        } else if self.body.chain_id != chain_id {
            Err(Refusal::WrongChain { expected: chain_id })
        } else {
            self.body.operation.check_format()
        }
    }

    /// Checks the format and the signature.
    pub fn verify(&self, context: &ChainContext) -> Result<(), Refusal> {
        self.check_format(context.chain_id)?;
        let is_valid = context.scheme.verify_all(&[self.get_signature_check()]);
        is_valid.then_some(()).ok_or(Refusal::InvalidSignature)
    }
}

impl BorshSerialize for Transaction {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        BorshSerialize::serialize(&(&self.body, &self.signature), writer)
    }
}

impl BorshDeserialize for Transaction {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        SignedBody::deserialize_reader(reader).map(Self::from)
    }
}

impl From<SignedBody> for Transaction {
    fn from(signed: SignedBody) -> Self {
        Self::from_parts(signed.body, signed.signature)
    }
}

impl From<Transaction> for SignedBody {
    fn from(transaction: Transaction) -> Self {
        Self { body: transaction.body, signature: transaction.signature }
    }
}
