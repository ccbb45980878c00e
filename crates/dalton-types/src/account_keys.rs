//! The keys of an account, and what each may do.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{PublicKey, Timestamp};

pub const MAX_KEYS_PER_ACCOUNT: usize = 16;
pub const MAX_COUNTERPARTIES_PER_KEY: usize = 256;
pub const MAX_ACCOUNT_NAME_BYTES: usize = 256;

/// What a key may do alone.
#[derive(
    Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(default, deny_unknown_fields)]
pub struct Scopes {
    /// May place, amend and withdraw bids.
    pub bid: bool,
    /// May create auctions, and cancel and postpone the account's own.
    pub auction: bool,
    pub repay: bool,
    pub read: bool,
    /// May transfer this much per UTC day of block time.
    pub daily_transfer_limit_cents: Option<u64>,
    /// The only auctioneers for `bid`, bidders for `auction` and recipients of transfers. An empty
    /// list permits all.
    pub counterparties: Vec<PublicKey>,
}

impl Scopes {
    pub fn permits_counterparty(&self, account: &PublicKey) -> bool {
        self.counterparties.is_empty() || self.counterparties.contains(account)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct AccountKey {
    pub public_key: PublicKey,
    /// `None` for an owner key.
    pub scopes: Option<Scopes>,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct PendingRecovery {
    /// The only key of the account from `effective_ms` on.
    pub public_key: PublicKey,
    pub effective_ms: Timestamp,
}

/// The state of an account other than its balance and roles.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(deny_unknown_fields)]
pub struct AccountProfile {
    /// Empty unless an operator has set it.
    pub name: String,
    pub keys: Vec<AccountKey>,
    /// How many owner keys must sign. The account has at least that many.
    pub threshold: u8,
    pub is_frozen: bool,
    pub pending_recovery: Option<PendingRecovery>,
}

/// Why a transaction's signers may not send it now. A later block can end each cause.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    thiserror::Error,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum AuthorityError {
    /// A signer without a key of the account observes only this and [`Self::ProposalAlreadyExecuted`].
    #[error("a signer is not a key of the account")]
    UnknownKey,
    #[error(
        "the signers are neither as many owner keys as the account's threshold nor one scoped key"
    )]
    BelowThreshold,
    #[error("the key's scopes do not permit this operation or counterparty")]
    OutOfScope,
    #[error("the account is frozen")]
    Frozen,
    #[error("the proposal expires more than a day after the cluster time")]
    ProposalExpiryTooFar,
    #[error("the account has reached its limit on executed proposals that have not expired")]
    TooManyProposals,
    #[error(
        "an approver's key was removed and added again, so it approves only proposals that expire \
         over 24 h and 2 min after the removal"
    )]
    ApproverRemoved,
    #[error("the amount exceeds the rest of the key's limit for this UTC day")]
    TransferLimitExceeded,
    /// Replaces any other cause, because the execution may have ended its approvers' authority.
    #[error("the proposal has been executed; the account's statement has its result")]
    ProposalAlreadyExecuted,
    #[error(
        "the auction's reserve rate, term or amount is outside the key's limits; the account's \
         owners can change them with `account set-limits`"
    )]
    KeyLimitExceeded,
}

impl AccountProfile {
    /// Returns the profile of an account that `owner` alone controls.
    pub fn new(owner: PublicKey) -> Self {
        let keys = vec![AccountKey { public_key: owner, scopes: None }];
        Self { name: String::new(), keys, threshold: 1, is_frozen: false, pending_recovery: None }
    }

    pub fn find_key(&self, public_key: &PublicKey) -> Option<&AccountKey> {
        self.keys.iter().find(|key| key.public_key == *public_key)
    }

    pub fn count_owners(&self) -> usize {
        self.keys.iter().filter(|key| key.scopes.is_none()).count()
    }

    /// Returns the scopes to which the distinct `signers` are limited, or `None` for owners.
    ///
    /// A signature that adds no authority is an error, so that nobody can pad another's transaction.
    pub fn find_scopes(
        &self,
        signers: impl ExactSizeIterator<Item = PublicKey>,
    ) -> Result<Option<&Scopes>, AuthorityError> {
        let (signer_count, mut scopes) = (signers.len(), None);
        for signer in signers {
            let key = self.find_key(&signer).ok_or(AuthorityError::UnknownKey)?;
            scopes = scopes.or(key.scopes.as_ref());
        }
        let is_sufficient = match scopes {
            Some(_) => signer_count == 1,
            None => signer_count >= self.threshold.into(),
        };
        is_sufficient.then_some(scopes).ok_or(AuthorityError::BelowThreshold)
    }

    /// One owner key suffices. Bidding, auctions and repayment include reading, which they need.
    pub fn permits_read(&self, public_key: &PublicKey) -> bool {
        let includes_read = |it: &Scopes| it.read || it.bid || it.auction || it.repay;
        self.find_key(public_key).is_some_and(|key| key.scopes.as_ref().is_none_or(includes_read))
    }
}
