//! Skips: the statements that let a block pass closes that have no quorum of time votes.

use std::cmp::Reverse;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{
    ChainContext, Domain, MAX_VALIDATOR_COUNT, QuorumError, Signable, Signature, Signer, Stake,
    TimeVoteError, Timestamp, ValidatorIndex, ValidatorMask, ValidatorSet,
};

pub const MAX_SKIPS_PER_CERTIFICATE: usize = 2 * MAX_VALIDATOR_COUNT;

/// What the signature of a [`Skip`] covers: every close from `first_ms` to `last_ms`, inclusive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct SkippedCloses {
    pub first_ms: Timestamp,
    pub last_ms: Timestamp,
}

impl SkippedCloses {
    pub fn contains_close(&self, close_ms: Timestamp) -> bool {
        (self.first_ms..=self.last_ms).contains(&close_ms)
    }
}

impl Signable for SkippedCloses {
    const DOMAIN: Domain = Domain::Skip;
}

/// A validator's statement that it missed these closes, or found that they have no punctual quorum.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct Skip {
    pub validator: ValidatorIndex,
    pub closes: SkippedCloses,
    pub signature: Signature,
}

impl Skip {
    pub fn sign(
        context: &ChainContext,
        signer: &dyn Signer,
        validator: ValidatorIndex,
        closes: SkippedCloses,
    ) -> Self {
        Self { validator, closes, signature: context.sign_message(signer, &closes) }
    }

    pub fn verify_all(context: &ChainContext, skips: &[Self]) -> Result<(), QuorumError> {
        verify_statements(context, skips.iter().map(|it| (it.validator, it.closes, it.signature)))
    }
}

pub(crate) fn verify_statements<M: Signable>(
    context: &ChainContext,
    statements: impl Iterator<Item = (ValidatorIndex, M, Signature)>,
) -> Result<(), QuorumError> {
    let create_check = |(signer, content, signature)| {
        context.create_check(signer, &content, signature).ok_or(QuorumError::UnknownSigner(signer))
    };
    let checks = statements.map(create_check).collect::<Result<Vec<_>, _>>()?;
    let are_authentic = checks.is_empty() || context.scheme.verify_all(&checks);
    are_authentic.then_some(()).ok_or(QuorumError::InvalidSignature)
}

/// It *covers* each close that the skips of more than `f` stake contain, and so an honest one.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct SkipCertificate(pub Vec<Skip>);

impl SkipCertificate {
    /// Selects those of `skips` that cover the successive closes after `after_ms`, up to `last_ms`.
    /// Also returns the first close that it does not cover.
    pub fn cover_closes<'a>(
        validators: &ValidatorSet,
        skips: impl Iterator<Item = &'a Skip> + Clone,
        (after_ms, last_ms): (Timestamp, Timestamp),
        find_next_close: impl Fn(Timestamp) -> Timestamp,
    ) -> (Self, Timestamp) {
        let (mut selected, mut close_ms) = (Vec::new(), find_next_close(after_ms));
        while close_ms <= last_ms {
            let mut covering: Vec<_> =
                skips.clone().filter(|skip| skip.closes.contains_close(close_ms)).collect();
            covering.sort_by_key(|skip| Reverse(skip.closes.last_ms));
            let (mut signers, mut stake, mut end_ms) = (ValidatorMask::EMPTY, Stake(0), last_ms);
            covering.retain(|skip| {
                if stake >= validators.get_witness_stake() || signers.contains(skip.validator) {
                    return false;
                }
                signers |= skip.validator.into();
                stake += validators.get_stake(skip.validator);
                end_ms = end_ms.min(skip.closes.last_ms);
                !selected.contains(*skip)
            });
            if stake < validators.get_witness_stake()
                || selected.len() + covering.len() > MAX_SKIPS_PER_CERTIFICATE
            {
                break;
            }
            selected.extend(covering);
            close_ms = find_next_close(end_ms);
        }
        (Self(selected), close_ms)
    }

    /// Verifies all that does not depend on the parent block.
    pub fn verify(&self, context: &ChainContext) -> Result<(), TimeVoteError> {
        if self.0.len() > MAX_SKIPS_PER_CERTIFICATE {
            return Err(TimeVoteError::TooManySkips(self.0.len()));
        }
        Ok(Skip::verify_all(context, &self.0)?)
    }
}
