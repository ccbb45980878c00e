//! How a reader proves a key to one node.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    ChainContext, Digest, Domain, PublicKey, Signable, Signature, Signer, Timestamp, Transaction,
    ValidatorIndex, decode, encode,
};

/// The request header with a [`ReadToken`]. `Authorization` stays free for a proxy.
pub const TOKEN_HEADER: &str = "dalton-token";
/// The response headers that go with a refused token: the node's public key and its clock.
pub const NODE_KEY_HEADER: &str = "dalton-node-key";
pub const NODE_TIME_HEADER: &str = "dalton-time-ms";
/// The furthest that a token's expiry may lie ahead.
pub const MAX_TOKEN_LIFETIME_MS: u64 = 86_400_000;
/// The label of the exported keying material (RFC 9266) in [`Audience::TlsSession`].
pub const TLS_EXPORTER_LABEL: &[u8] = b"EXPORTER-Channel-Binding";

/// A key, and the account for which it claims to read. A node's account is its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Reader {
    pub account: PublicKey,
    pub key: PublicKey,
}

/// Where a token is valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Audience {
    /// One connection to a binary port.
    TlsSession([u8; 32]),
    /// One node's HTTP port, until that node's system clock reaches `expiry_ms`.
    HttpPort { index: ValidatorIndex, node_key: PublicKey, expiry_ms: Timestamp },
}

/// Its text is the encoding in hexadecimal.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReadToken {
    claim: Claim,
    signature: Signature,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Claim {
    reader: Reader,
    audience: Audience,
}

impl Signable for Claim {
    const DOMAIN: Domain = Domain::ReadToken;
}

/// A reader whose token has been verified. Whether its key may read is for the ledger to say.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Login {
    pub reader: Reader,
    pub expiry_ms: Option<Timestamp>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TokenError {
    #[error("the read token is malformed")]
    Malformed,
    #[error("the read token is for another node or connection")]
    WrongAudience,
    #[error("the read token has expired")]
    Expired,
    #[error("the read token expires in more than {MAX_TOKEN_LIFETIME_MS} ms")]
    ExpiryTooFar,
    #[error("the read token's signature is invalid, or is for another chain")]
    InvalidSignature,
}

impl ReadToken {
    /// Acts as [`Self::try_sign`], and panics if a hardware key fails.
    pub fn sign(context: &ChainContext, signer: &dyn Signer, audience: Audience) -> Self {
        Self::try_sign(context, signer, audience).expect("`signer` has failed")
    }

    pub fn try_sign(
        context: &ChainContext,
        signer: &dyn Signer,
        audience: Audience,
    ) -> std::io::Result<Self> {
        let claim = Claim {
            reader: Reader { account: signer.get_account(), key: signer.get_public_key() },
            audience,
        };
        Ok(Self { claim, signature: context.try_sign_message(signer, &claim)? })
    }

    pub fn verify_for_session(
        &self,
        context: &ChainContext,
        session_id: [u8; 32],
    ) -> Result<Login, TokenError> {
        if self.claim.audience != Audience::TlsSession(session_id) {
            return Err(TokenError::WrongAudience);
        }
        self.verify_signature(context, None)
    }

    pub fn verify_for_http(
        &self,
        context: &ChainContext,
        node: (ValidatorIndex, PublicKey),
        now_ms: Timestamp,
    ) -> Result<Login, TokenError> {
        match self.claim.audience {
            Audience::HttpPort { index, node_key, expiry_ms } if (index, node_key) == node => {
                match expiry_ms.get_ms_since(now_ms) {
                    0 => Err(TokenError::Expired),
                    1..=MAX_TOKEN_LIFETIME_MS => self.verify_signature(context, Some(expiry_ms)),
                    _ => Err(TokenError::ExpiryTooFar),
                }
            }
            _ => Err(TokenError::WrongAudience),
        }
    }

    fn verify_signature(
        &self,
        context: &ChainContext,
        expiry_ms: Option<Timestamp>,
    ) -> Result<Login, TokenError> {
        let reader = self.claim.reader;
        let check = context.create_key_check(reader.key, &self.claim, self.signature);
        let is_valid = context.scheme.verify_all(&[check]);
        is_valid.then_some(Login { reader, expiry_ms }).ok_or(TokenError::InvalidSignature)
    }
}

/// Omits the signature, which is a credential.
impl fmt::Debug for ReadToken {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.claim.fmt(formatter)
    }
}

impl fmt::Display for ReadToken {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&hex::encode(encode(self)))
    }
}

impl FromStr for ReadToken {
    type Err = TokenError;

    fn from_str(text: &str) -> Result<Self, TokenError> {
        hex::decode(text).ok().and_then(|bytes| decode(&bytes).ok()).ok_or(TokenError::Malformed)
    }
}

/// Returns a value that only a holder of the transaction's body can compute. The id is no such
/// value, because blocks list it.
pub fn compute_possession_proof(transaction: &Transaction) -> Digest {
    Digest::hash_value(&(b"dalton/1/held", transaction.get_body()))
}
