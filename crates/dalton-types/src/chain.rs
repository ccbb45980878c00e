//! The context in which a signature has a meaning: the chain, its parameters and its validators.

use std::sync::Arc;

use borsh::BorshSerialize;

use crate::macros::{define_byte_array, define_integer};
use crate::{
    BlockHeader, Configuration, ConfigurationChain, ConfigurationError, Digest, Domain, Parameters,
    PublicKey, Signature, SignatureCheck, SignatureScheme, Signer, Stake, ValidatorIndex,
    ValidatorSet,
};

define_byte_array! {
    /// The hash of the genesis configuration.
    ChainId(32)
}

define_integer! {
    /// A span of blocks with one configuration. A validator that lost its log votes from a new one.
    Epoch(u64)
}

impl Epoch {
    pub const fn get_next(self) -> Self {
        Self(self.0.saturating_add(1))
    }
}

/// A message that a validator signs.
pub trait Signable: BorshSerialize {
    const DOMAIN: Domain;
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QuorumError {
    #[error("signer {0} is not in the validator set")]
    UnknownSigner(ValidatorIndex),
    #[error("signer {0} is repeated or out of order")]
    RepeatedSigner(ValidatorIndex),
    #[error("the signers hold stake {signed}, but a quorum needs {required}")]
    InsufficientStake { signed: Stake, required: Stake },
    #[error("a validator signature is invalid: the content was changed or is from another chain")]
    InvalidSignature,
}

/// A chain in one epoch. Obtain it from [`crate::Genesis::create_context`].
#[derive(Clone)]
pub struct ChainContext {
    pub chain_id: ChainId,
    pub epoch: Epoch,
    pub configuration_number: u64,
    pub configuration_hash: Digest,
    pub parameters: Parameters,
    pub validators: ValidatorSet,
    pub genesis_header: BlockHeader,
    pub scheme: Arc<dyn SignatureScheme>,
    /// The later configurations that are trusted. Only a genesis context has them.
    pub checkpoint: Option<Arc<ConfigurationChain>>,
}

impl ChainContext {
    /// Validates `configuration` and returns the context of the same chain in `epoch`.
    pub fn create_successor(
        &self,
        epoch: Epoch,
        configuration: Configuration,
    ) -> Result<Self, ConfigurationError> {
        Ok(Self {
            scheme: Arc::clone(&self.scheme),
            ..Self::new(self.chain_id, self.genesis_header.clone(), epoch, configuration)?
        })
    }

    pub(crate) fn new(
        chain_id: ChainId,
        genesis_header: BlockHeader,
        epoch: Epoch,
        configuration: Configuration,
    ) -> Result<Self, ConfigurationError> {
        configuration.parameters.check_ranges()?;
        configuration.parameters.check_recovery_leaders(|index| {
            matches!(configuration.validators.get(index.to_usize()), Some(Some(_)))
        })?;
        Ok(Self {
            chain_id,
            epoch,
            configuration_number: configuration.number,
            configuration_hash: configuration.get_hash(),
            parameters: configuration.parameters,
            validators: ValidatorSet::new(configuration.validators)?,
            genesis_header,
            scheme: Arc::new(crate::Ed25519),
            checkpoint: None,
        })
    }

    pub fn get_configuration(&self) -> Configuration {
        Configuration {
            number: self.configuration_number,
            parameters: self.parameters.clone(),
            validators: self.validators.get_entries().to_vec(),
        }
    }

    pub fn sign_message<M: Signable>(&self, signer: &dyn Signer, message: &M) -> Signature {
        signer.sign_digest(M::DOMAIN, &self.hash_message(message))
    }

    pub fn try_sign_message<M: Signable>(
        &self,
        signer: &dyn Signer,
        message: &M,
    ) -> std::io::Result<Signature> {
        signer.try_sign_digest(M::DOMAIN, &self.hash_message(message))
    }

    /// Returns `None` if `validator` is not in the set.
    pub fn create_check<M: Signable>(
        &self,
        validator: ValidatorIndex,
        message: &M,
        signature: Signature,
    ) -> Option<SignatureCheck> {
        let public_key = self.validators.get_public_key(validator)?;
        Some(self.create_key_check(public_key, message, signature))
    }

    pub fn create_key_check<M: Signable>(
        &self,
        public_key: PublicKey,
        message: &M,
        signature: Signature,
    ) -> SignatureCheck {
        SignatureCheck {
            domain: M::DOMAIN,
            digest: self.hash_message(message),
            public_key,
            signature,
        }
    }

    pub fn verify_message<M: Signable>(
        &self,
        validator: ValidatorIndex,
        message: &M,
        signature: Signature,
    ) -> bool {
        self.create_check(validator, message, signature)
            .is_some_and(|check| self.scheme.verify_all(&[check]))
    }

    /// Verifies that a quorum of distinct validators, in ascending order, signed their messages.
    ///
    /// The key and the stake of each signer come from the same index.
    pub fn verify_quorum<M: Signable>(
        &self,
        signed_messages: impl IntoIterator<Item = (ValidatorIndex, M, Signature)>,
    ) -> Result<(), QuorumError> {
        self.verify_signers(signed_messages, self.validators.get_quorum_stake())
    }

    /// Like [`Self::verify_quorum`], for signers that hold at least `required` stake.
    pub(crate) fn verify_signers<M: Signable>(
        &self,
        signed_messages: impl IntoIterator<Item = (ValidatorIndex, M, Signature)>,
        required: Stake,
    ) -> Result<(), QuorumError> {
        let mut checks = Vec::new();
        let mut signed = Stake(0);
        let mut previous_signer = None;
        for (signer, message, signature) in signed_messages {
            if previous_signer.replace(signer) >= Some(signer) {
                return Err(QuorumError::RepeatedSigner(signer));
            }
            let check = self.create_check(signer, &message, signature);
            checks.push(check.ok_or(QuorumError::UnknownSigner(signer))?);
            signed += self.validators.get_stake(signer);
        }
        if signed < required {
            return Err(QuorumError::InsufficientStake { signed, required });
        }
        let are_authentic = checks.is_empty() || self.scheme.verify_all(&checks);
        are_authentic.then_some(()).ok_or(QuorumError::InvalidSignature)
    }

    fn hash_message<M: Signable>(&self, message: &M) -> Digest {
        Digest::hash_value(&(self.chain_id, message))
    }
}

impl PartialEq for ChainContext {
    fn eq(&self, other: &Self) -> bool {
        (self.chain_id, self.epoch, self.configuration_hash)
            == (other.chain_id, other.epoch, other.configuration_hash)
    }
}

impl Eq for ChainContext {}

impl std::fmt::Debug for ChainContext {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "ChainContext({}, epoch {})", self.chain_id, self.epoch)
    }
}
