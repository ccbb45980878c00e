//! The signatures of a transaction, and proposals that owners sign over up to a day.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::ladder::SignedOperation;
use crate::{
    ChainId, DEFAULT_EXPIRY_MS, Digest, Domain, MAX_KEYS_PER_ACCOUNT, Nonce, Operation, PublicKey,
    Signature, Signer, Timestamp, Transaction, TransactionBody,
};

/// The version of a transaction that the account's first key signs.
pub const TRANSACTION_VERSION: u8 = 1;
/// The version of a transaction that names its signers.
pub const KEYED_TRANSACTION_VERSION: u8 = 2;
/// The version of a transaction that executes a [`OperationProposal`].
pub const APPROVED_TRANSACTION_VERSION: u8 = 3;
pub const MAX_PROPOSAL_LIFETIME_MS: u64 = 86_400_000;
/// A proposal's transactions expire a multiple of this before it does. Whoever has the approvals
/// can thus give it at most four unexpired ids.
pub const PROPOSAL_EXPIRY_STEP_MS: u64 = 30_000;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct KeySignature {
    pub public_key: PublicKey,
    pub signature: Signature,
}

impl KeySignature {
    /// Acts as [`Self::try_sign`], and panics if a hardware key fails.
    pub fn sign(signer: &dyn Signer, domain: Domain, digest: &Digest) -> Self {
        Self::try_sign(signer, domain, digest).expect("`signer` has failed")
    }

    pub fn try_sign(signer: &dyn Signer, domain: Domain, digest: &Digest) -> std::io::Result<Self> {
        let signature = signer.try_sign_digest(domain, digest)?;
        Ok(Self { public_key: signer.get_public_key(), signature })
    }
}

/// What follows the body, whose version selects the variant. The id does not cover it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Authorization {
    FirstKey(Signature),
    /// Signatures of the body, in any order.
    Keys(Arc<[KeySignature]>),
    /// Signatures of the [`OperationProposal`] with this expiry and the body's other fields.
    Approvals {
        proposal_expiry_ms: Timestamp,
        signatures: Arc<[KeySignature]>,
    },
}

impl Authorization {
    pub(crate) fn read_from(reader: &mut impl Read, version: u8) -> io::Result<Self> {
        Ok(match version {
            KEYED_TRANSACTION_VERSION => Self::Keys(Vec::deserialize_reader(reader)?.into()),
            APPROVED_TRANSACTION_VERSION => Self::Approvals {
                proposal_expiry_ms: Timestamp::deserialize_reader(reader)?,
                signatures: Vec::deserialize_reader(reader)?.into(),
            },
            _ => Self::FirstKey(Signature::deserialize_reader(reader)?),
        })
    }

    pub(crate) fn check_format(&self, body: &TransactionBody) -> Result<(), String> {
        let signatures = match (self, body.version) {
            (Self::FirstKey(_), TRANSACTION_VERSION) => return Ok(()),
            (Self::Keys(signatures), KEYED_TRANSACTION_VERSION) => signatures,
            (Self::Approvals { proposal_expiry_ms, signatures }, APPROVED_TRANSACTION_VERSION) => {
                let distance_ms = proposal_expiry_ms.0.checked_sub(body.expiry_ms.0);
                if !distance_ms.is_some_and(|ms| ms.is_multiple_of(PROPOSAL_EXPIRY_STEP_MS)) {
                    return Err(format!(
                        "expiry_ms must be proposal_expiry_ms less a multiple of {PROPOSAL_EXPIRY_STEP_MS}"
                    ));
                }
                signatures
            }
            (_, version) => {
                return Err(format!("the signature fields are not those of version {version}"));
            }
        };
        let count = signatures.len();
        if !(1..=MAX_KEYS_PER_ACCOUNT).contains(&count) {
            return Err(format!("it has {count} signatures, expected 1 to {MAX_KEYS_PER_ACCOUNT}"));
        }
        for (index, KeySignature { public_key, .. }) in signatures.iter().enumerate() {
            if signatures[..index].iter().any(|earlier| earlier.public_key == *public_key) {
                return Err(format!("signer {public_key} is repeated"));
            }
        }
        // These senders have no key set, and their readers rely on `sender` having signed.
        if body.operation.is_for_validators() || body.operation.is_for_archives() {
            return Err(format!(
                "a validator's or archive's operation needs version {TRANSACTION_VERSION}"
            ));
        }
        Ok(())
    }
}

impl BorshSerialize for Authorization {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::FirstKey(signature) => BorshSerialize::serialize(signature, writer),
            Self::Keys(signatures) => BorshSerialize::serialize(&signatures[..], writer),
            Self::Approvals { proposal_expiry_ms, signatures } => {
                BorshSerialize::serialize(&(proposal_expiry_ms, &signatures[..]), writer)
            }
        }
    }
}

/// An operation that owners approve one by one. It executes at most once, whoever submits it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct OperationProposal {
    pub chain_id: ChainId,
    pub account: PublicKey,
    pub nonce: Nonce,
    /// At most [`MAX_PROPOSAL_LIFETIME_MS`] after its execution.
    pub expiry_ms: Timestamp,
    pub operation: Operation,
}

impl OperationProposal {
    /// Draws a random nonce.
    pub fn new(
        chain_id: ChainId,
        account: PublicKey,
        expiry_ms: Timestamp,
        operation: Operation,
    ) -> Self {
        Self { chain_id, account, nonce: Nonce(rand::random()), expiry_ms, operation }
    }

    pub fn compute_digest(&self) -> Digest {
        let Self { chain_id, account, nonce, expiry_ms, operation } = self;
        Digest::hash_value(&(chain_id, account, nonce, expiry_ms, SignedOperation(operation)))
    }

    pub fn sign_approval(&self, signer: &dyn Signer) -> KeySignature {
        KeySignature::sign(signer, Domain::Proposal, &self.compute_digest())
    }

    /// Returns the transaction to submit at the cluster time `time_ms`. It needs no key.
    pub fn create_transaction(
        &self,
        approvals: &[KeySignature],
        time_ms: Timestamp,
    ) -> Transaction {
        let Self { chain_id, account: sender, nonce, expiry_ms: proposal_expiry_ms, operation } =
            self.clone();
        let spare_ms = proposal_expiry_ms.0.saturating_sub(time_ms.add_ms(DEFAULT_EXPIRY_MS).0);
        let expiry_ms =
            proposal_expiry_ms.subtract_ms(spare_ms - spare_ms % PROPOSAL_EXPIRY_STEP_MS);
        let version = APPROVED_TRANSACTION_VERSION;
        Transaction::new(
            TransactionBody { version, chain_id, sender, nonce, expiry_ms, operation },
            Authorization::Approvals { proposal_expiry_ms, signatures: approvals.into() },
        )
    }
}
