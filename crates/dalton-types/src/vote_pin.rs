//! Pins: the statements that let later votes complete the quorum of a close from before an outage.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::skip::verify_statements;
use crate::{
    ChainContext, Domain, Signable, Signature, Signer, TimeVoteError, Timestamp, ValidatorIndex,
};

/// What the signature of a [`VotePin`] covers.
#[derive(BorshSerialize)]
struct PinContent(Timestamp);

impl Signable for PinContent {
    const DOMAIN: Domain = Domain::Pin;
}

/// A validator's statement that the cutoff whose close is `until_ms` cannot be extended, and has passed
/// while one of the validator's uncommitted time votes listed a bid for it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct VotePin {
    pub validator: ValidatorIndex,
    pub until_ms: Timestamp,
    pub signature: Signature,
}

impl VotePin {
    pub fn sign(
        context: &ChainContext,
        signer: &dyn Signer,
        validator: ValidatorIndex,
        until_ms: Timestamp,
    ) -> Self {
        Self { validator, until_ms, signature: context.sign_message(signer, &PinContent(until_ms)) }
    }

    /// `pins` must be in strictly ascending order of validator.
    pub fn verify_all(context: &ChainContext, pins: &[Self]) -> Result<(), TimeVoteError> {
        if !pins.is_sorted_by(|left, right| left.validator < right.validator) {
            return Err(TimeVoteError::UnorderedPins);
        }
        let messages = pins.iter().map(|it| (it.validator, PinContent(it.until_ms), it.signature));
        Ok(verify_statements(context, messages)?)
    }

    /// Returns whether more than `f` stake of `pins`, and so an honest validator, has pinned its votes
    /// before `cutoff_close_ms`.
    pub fn have_witness(context: &ChainContext, pins: &[Self], cutoff_close_ms: Timestamp) -> bool {
        let signers =
            pins.iter().filter(|it| it.until_ms >= cutoff_close_ms).map(|it| it.validator);
        context.validators.sum_stake(signers) >= context.validators.get_witness_stake()
    }
}
