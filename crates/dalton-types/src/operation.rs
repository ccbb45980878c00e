//! What a transaction asks for, and what came of it.
//!
//! A variant's position is its encoding: add variants only at the end.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::macros::define_byte_array;
use crate::{
    AccountKey, Approval, AuctionTerms, BidKey, ClockReport, ConfigurationChange,
    ConfigurationUpdate, CreditLimit, Evidence, KeyGenerationStep, LoanId, MAX_ACCOUNT_NAME_BYTES,
    MAX_BID_KEYS_PER_REPORT, MAX_CHANGES_PER_UPDATE, MAX_COUNTERPARTIES_PER_KEY,
    MAX_CREDIT_LIMITS_PER_TRANSACTION, MAX_DEALER_LOG_BYTES, MAX_SHARING_BYTES,
    MAX_VALIDATOR_COUNT, Nonce, OpeningKey, PublicKey, Refusal, Roles, Timestamp, TransactionId,
    check_payment_reference,
};

/// A cutoff's extra close is this long before it.
pub const CUTOFF_GUARD_MS: u64 = 25;
/// The least distance between distinct cutoffs.
pub const MIN_CUTOFF_SPACING_MS: u64 = 50;
/// The least distance from an announcement's block time to its cutoff. Validators schedule the
/// extra close only after the announcement has committed.
pub const MIN_CUTOFF_NOTICE_MS: u64 = 2000;
/// The greatest distance from an announcement's block time to its cutoff: 31 days.
pub const MAX_CUTOFF_NOTICE_MS: u64 = 31 * 86_400_000;
pub const MAX_MEMO_BYTES: usize = 4 << 10;
pub const MAX_BID_PAYLOAD_BYTES: usize = 8 << 10;

define_byte_array! {
    /// The body hash of the transaction that announced the auction.
    AuctionId(32)
}

impl From<TransactionId> for AuctionId {
    fn from(announcement: TransactionId) -> Self {
        Self(announcement.get_body_hash().0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(tag = "kind", rename_all = "snake_case", deny_unknown_fields)]
pub enum Operation {
    Transfer {
        recipient: PublicKey,
        amount_cents: u64,
        #[serde(with = "hex")]
        #[cfg_attr(feature = "schema", schemars(with = "crate::HexBytes"))]
        memo: Vec<u8>,
    },
    RegisterAccount {
        public_key: PublicKey,
        roles: Roles,
    },
    /// Opens an auction in which a bid counts if `open_ms <= block time < cutoff_ms`.
    AnnounceAuction {
        open_ms: Timestamp,
        cutoff_ms: Timestamp,
    },
    /// Places a bid, or replaces the sender's bid with this `bid_id` and a lower `version`.
    Bid {
        auction_id: AuctionId,
        bid_id: u32,
        version: u32,
        /// Opaque to the ledger.
        #[serde(with = "hex")]
        #[cfg_attr(feature = "schema", schemars(with = "crate::HexBytes"))]
        payload: Vec<u8>,
    },
    /// Only a validator's key may send this.
    ReportClock {
        report: ClockReport,
    },
    /// Only a validator's key may send this.
    SubmitEvidence {
        evidence: Evidence,
    },
    /// Ends the epoch, so that a validator that lost its log can vote again. Only a validator's
    /// key may send this.
    Rejoin {
        /// Drawn at the start of the sending process and kept only in its memory.
        incarnation: Nonce,
    },
    /// Ends the epoch with a new configuration. Only an operator may send this.
    UpdateConfiguration {
        update: ConfigurationUpdate,
        /// From a quorum of the current stake, in ascending order of validator.
        approvals: Vec<Approval>,
    },
    /// Only a validator's key may send this.
    GenerateKey {
        step: KeyGenerationStep,
    },
    /// Opens a sealed auction, whose bids are [`Self::Bid`] with a sealed payload. Only an
    /// auctioneer may send this.
    CreateAuction {
        terms: Box<AuctionTerms>,
    },
    /// Replaces the sender's bid with this `bid_id` and a lower `version` by none.
    WithdrawBid {
        auction_id: AuctionId,
        bid_id: u32,
        version: u32,
    },
    /// Sets entries of one of the sender's bidder lists. Only an auctioneer may send this.
    SetCreditLimits {
        bidder_list: u32,
        limits: Vec<CreditLimit>,
    },
    /// Only the loan's borrower may send this.
    RepayLoan {
        loan_id: LoanId,
        /// `None` is all that is outstanding. The last of the principal is paid with all interest.
        principal_cents: Option<u64>,
    },
    /// Only a validator's key may send this.
    SubmitOpeningKey {
        auction_id: AuctionId,
        opening_key: Box<OpeningKey>,
    },
    /// States that the store holds every block through `height`, which may be lower than the last
    /// confirmation. Only a registered archive's key may send this.
    ConfirmArchive {
        store_id: crate::StoreId,
        height: crate::Height,
    },
    /// States the bid keys of one segment of a closed book. Only a validator's key may send this.
    ReportBidKeys {
        auction_id: AuctionId,
        segment_index: u32,
        /// One element per timelocked key, `None` if it is malformed.
        bid_keys: Vec<Option<BidKey>>,
    },
    /// Executes as [`Self::ConfirmArchive`] does. Validators prune only blocks in `ranges`, which
    /// the archive has just checked. The ranges are not part of the ledger's state.
    ConfirmArchiveRanges {
        store_id: crate::StoreId,
        height: crate::Height,
        ranges: Vec<crate::HeightRange>,
    },
    /// As [`Self::ConfirmArchiveRanges`], and commits to indexes that the archive has built from
    /// certified blocks. Its lookups accept no other. The roots are not part of the ledger's state.
    ConfirmArchiveIndexes {
        store_id: crate::StoreId,
        height: crate::Height,
        ranges: Vec<crate::HeightRange>,
        index_roots: Vec<crate::Digest>,
    },
    /// Makes the next block void a sealed auction, whose bids are then never opened. Only its
    /// auctioneer or an operator may send this, until [`MIN_CUTOFF_NOTICE_MS`] before the cutoff.
    CancelAuction {
        auction_id: AuctionId,
    },
    /// Moves the cutoff to a later time, and the maturity as far. The auction keeps its bids. The
    /// sender and the deadline are those of [`Self::CancelAuction`].
    PostponeAuction {
        auction_id: AuctionId,
        cutoff_ms: Timestamp,
    },
    /// Adds a key to the sender's account. Only its owners may send this and the next three.
    AddKey {
        key: AccountKey,
    },
    /// Also revokes the key's bids in open sealed auctions.
    RemoveKey {
        public_key: PublicKey,
    },
    /// Removes `old_key`, and adds `new_key` with the same scopes.
    RotateKey {
        old_key: PublicKey,
        new_key: PublicKey,
    },
    SetThreshold {
        threshold: u8,
    },
    /// Stops all that the account sends but repayments, and revokes its bids whose cutoff is at
    /// least [`MIN_CUTOFF_NOTICE_MS`] away. Only an operator may send this and the next three.
    FreezeAccount {
        account: PublicKey,
    },
    UnfreezeAccount {
        account: PublicKey,
        /// Must be set if a recovery is pending. The account then keeps its old keys.
        cancels_recovery: bool,
    },
    /// Replaces all roles. `roles.recovery` must keep its value.
    SetRoles {
        account: PublicKey,
        roles: Roles,
    },
    SetAccountName {
        account: PublicKey,
        name: String,
    },
    /// Makes `public_key` the only key of a frozen account, after the chain's `recovery_delay_ms`.
    /// Only the role `recovery` may send this.
    RecoverAccount {
        account: PublicKey,
        public_key: PublicKey,
    },
    /// Creates money. Only an issuer may send this, and each `reference` applies once per chain.
    IssueMoney {
        recipient: PublicKey,
        amount_cents: u64,
        reference: String,
    },
    /// Destroys money in the issuer's own balance. References are shared with [`Self::IssueMoney`].
    RedeemMoney {
        amount_cents: u64,
        reference: String,
    },
    /// Stops payments and new auctions, and extends the cutoffs that pass. Only an operator may send this
    /// and the next.
    HaltMarket {},
    ResumeMarket {},
    /// States which release the sender has staged, if any. Only a validator's key may send this.
    ReportStagedRelease {
        release: Option<crate::Release>,
    },
    /// Replaces all of the sender's bids in each of up to 16 sealed auctions, or in none of them.
    ReplaceLadders {
        /// Random bytes, which hide each ladder from the readers of the others.
        salt_seed: crate::Digest,
        ladders: Vec<crate::Ladder>,
    },
    /// What an auctioneer reads of a [`Self::ReplaceLadders`]. Its transaction has the same id and
    /// signatures, and cannot be submitted.
    LadderExcerpt {
        leaves: Vec<crate::LadderLeaf>,
    },
    /// Changes the limits of the listed keys of the sender, and its exposure limits for the listed
    /// auctioneers. Only its owners may send this.
    SetLimits {
        keys: Vec<crate::KeyLimitsChange>,
        exposures: Vec<crate::ExposureLimitChange>,
    },
}

impl Operation {
    /// Returns whether the operation races a cutoff: it is a bid, a withdrawal or ladders.
    pub fn is_bid(&self) -> bool {
        matches!(self, Self::Bid { .. } | Self::WithdrawBid { .. }) || self.has_ladders()
    }

    /// Returns whether it controls an auction, the market, an account's freeze or the validator set.
    pub fn is_control(&self) -> bool {
        matches!(
            self,
            Self::AnnounceAuction { .. }
                | Self::CreateAuction { .. }
                | Self::CancelAuction { .. }
                | Self::PostponeAuction { .. }
                | Self::HaltMarket {}
                | Self::ResumeMarket {}
                | Self::FreezeAccount { .. }
                | Self::UnfreezeAccount { .. }
                | Self::RecoverAccount { .. }
                | Self::UpdateConfiguration { .. }
        )
    }

    /// Returns whether a validator queues it ahead of transfers.
    pub fn has_priority(&self) -> bool {
        self.is_bid() || self.is_control()
    }

    /// Yields the auction of a bid or withdrawal, or that of each ladder.
    pub fn iter_bid_auctions(&self) -> impl Iterator<Item = AuctionId> + Clone {
        let single_id = match *self {
            Self::Bid { auction_id, .. } | Self::WithdrawBid { auction_id, .. } => Some(auction_id),
            _ => None,
        };
        single_id.into_iter().chain(self.iter_ladders().map(|ladder| ladder.auction_id))
    }

    /// Returns the cutoff that the operation races: the earliest one of its auctions after
    /// `after_ms`. A past cutoff is ignored, because an empty ladder for it does not fail the others.
    pub fn find_bid_cutoff(
        &self,
        after_ms: Timestamp,
        find_cutoff: impl Fn(&AuctionId) -> Option<Timestamp>,
    ) -> Option<Timestamp> {
        let cutoffs = self.iter_bid_auctions().filter_map(|id| find_cutoff(&id));
        cutoffs.filter(|&cutoff_ms| cutoff_ms > after_ms).min()
    }

    pub fn is_for_validators(&self) -> bool {
        matches!(
            self,
            Self::ReportClock { .. }
                | Self::SubmitEvidence { .. }
                | Self::Rejoin { .. }
                | Self::GenerateKey { .. }
                | Self::SubmitOpeningKey { .. }
                | Self::ReportBidKeys { .. }
                | Self::ReportStagedRelease { .. }
        )
    }

    pub fn is_for_archives(&self) -> bool {
        matches!(
            self,
            Self::ConfirmArchive { .. }
                | Self::ConfirmArchiveRanges { .. }
                | Self::ConfirmArchiveIndexes { .. }
        )
    }

    /// Returns the account, besides the sender, that the operation names and changes.
    #[inline]
    pub fn get_target_account(&self) -> Option<PublicKey> {
        match *self {
            Self::Transfer { recipient, .. } | Self::IssueMoney { recipient, .. } => {
                Some(recipient)
            }
            Self::RegisterAccount { public_key: account, .. }
            | Self::FreezeAccount { account }
            | Self::UnfreezeAccount { account, .. }
            | Self::SetRoles { account, .. }
            | Self::SetAccountName { account, .. }
            | Self::RecoverAccount { account, .. } => Some(account),
            _ => None,
        }
    }

    /// Returns the keys that the operation makes an account or its key, a validator, an archive or a bidder.
    pub fn list_new_keys(&self) -> Vec<PublicKey> {
        let find_key = |change: &ConfigurationChange| match change {
            ConfigurationChange::AddValidator { validator, .. } => Some(validator.public_key),
            ConfigurationChange::RotateKey { public_key, .. }
            | ConfigurationChange::SetArchive { public_key, .. } => Some(*public_key),
            _ => None,
        };
        match self {
            Self::RegisterAccount { public_key, .. }
            | Self::AddKey { key: AccountKey { public_key, .. } }
            | Self::RotateKey { new_key: public_key, .. }
            | Self::RecoverAccount { public_key, .. } => vec![*public_key],
            Self::UpdateConfiguration { update, .. } => {
                update.changes.iter().filter_map(find_key).collect()
            }
            Self::SetCreditLimits { limits, .. } => limits
                .iter()
                .filter(|limit| limit.limit_cents > 0)
                .map(|limit| limit.bidder)
                .collect(),
            _ => Vec::new(),
        }
    }

    /// Checks the limits on variable-length fields.
    pub fn check_format(&self) -> Result<(), Refusal> {
        let check_length = |name, unit, length: usize, limit: usize| {
            (length <= limit).then_some(()).ok_or_else(|| Refusal::Malformed {
                detail: format!("{name} has {length} {unit}; the limit is {limit}"),
            })
        };
        match self {
            Self::Transfer { memo, .. } => {
                check_length("memo", "bytes", memo.len(), MAX_MEMO_BYTES)
            }
            Self::Bid { payload, .. } => {
                check_length("payload", "bytes", payload.len(), MAX_BID_PAYLOAD_BYTES)
            }
            Self::ReplaceLadders { ladders, .. } => crate::ladder::check_ladders(ladders),
            Self::LadderExcerpt { .. } => Err(Refusal::Malformed {
                detail: "a ladder_excerpt cannot be submitted, only its replace_ladders".to_owned(),
            }),
            Self::UpdateConfiguration { update, approvals } => {
                check_length("update", "changes", update.changes.len(), MAX_CHANGES_PER_UPDATE)?;
                check_length("update", "approvals", approvals.len(), MAX_VALIDATOR_COUNT)
            }
            Self::GenerateKey { step } => match step {
                KeyGenerationStep::Start => Ok(()),
                KeyGenerationStep::DealerLog { log, .. } => {
                    check_length("log", "bytes", log.len(), MAX_DEALER_LOG_BYTES)
                }
                KeyGenerationStep::Confirmation { sharing, .. } => {
                    check_length("sharing", "bytes", sharing.len(), MAX_SHARING_BYTES)
                }
            },
            Self::SetCreditLimits { limits, .. } => {
                check_length("limits", "entries", limits.len(), MAX_CREDIT_LIMITS_PER_TRANSACTION)
            }
            Self::ReportBidKeys { bid_keys, .. } => {
                check_length("bid_keys", "entries", bid_keys.len(), MAX_BID_KEYS_PER_REPORT)
            }
            Self::ConfirmArchiveRanges { ranges, .. } => {
                check_length("ranges", "entries", ranges.len(), crate::MAX_RANGES_PER_CONFIRMATION)
            }
            Self::ConfirmArchiveIndexes { ranges, index_roots, .. } => {
                let max_count = crate::MAX_INDEX_ROOTS_PER_CONFIRMATION;
                check_length("index_roots", "entries", index_roots.len(), max_count)?;
                check_length("ranges", "entries", ranges.len(), crate::MAX_RANGES_PER_CONFIRMATION)
            }
            Self::AddKey { key } => {
                let count = key.scopes.as_ref().map_or(0, |scopes| scopes.counterparties.len());
                check_length("counterparties", "entries", count, MAX_COUNTERPARTIES_PER_KEY)
            }
            Self::SetLimits { keys, exposures } => {
                let max_count = crate::MAX_EXPOSURE_LIMITS_PER_ACCOUNT;
                check_length("keys", "entries", keys.len(), crate::MAX_KEYS_PER_ACCOUNT)?;
                check_length("exposures", "entries", exposures.len(), max_count)
            }
            Self::SetAccountName { name, .. } => {
                check_length("name", "bytes", name.len(), MAX_ACCOUNT_NAME_BYTES)
            }
            Self::IssueMoney { reference, .. } | Self::RedeemMoney { reference, .. } => {
                check_payment_reference(reference)
            }
            Self::RegisterAccount { .. }
            | Self::RemoveKey { .. }
            | Self::RotateKey { .. }
            | Self::SetThreshold { .. }
            | Self::FreezeAccount { .. }
            | Self::UnfreezeAccount { .. }
            | Self::SetRoles { .. }
            | Self::RecoverAccount { .. }
            | Self::CreateAuction { .. }
            | Self::HaltMarket {}
            | Self::ResumeMarket {}
            | Self::ReportStagedRelease { .. }
            | Self::CancelAuction { .. }
            | Self::PostponeAuction { .. }
            | Self::WithdrawBid { .. }
            | Self::RepayLoan { .. }
            | Self::SubmitOpeningKey { .. }
            | Self::AnnounceAuction { .. }
            | Self::ConfirmArchive { .. }
            | Self::ReportClock { .. }
            | Self::SubmitEvidence { .. }
            | Self::Rejoin { .. } => Ok(()),
        }
    }
}

/// The certified outcome of a transaction. A failed transaction has a position and no effect.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    Serialize,
    Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
#[serde(rename_all = "snake_case")]
pub enum TransactionResult {
    Applied,
    BidInTime,
    BidLate,
    BidBeforeOpen,
    StaleBidVersion,
    UnknownAuction,
    InsufficientFunds,
    UnknownRecipient,
    MissingRole,
    AccountExists,
    /// The key to register or the recipient is not a curve point, or has small order.
    InvalidPublicKey,
    /// `open_ms` is not before `cutoff_ms`, or the cutoff is too soon or too far ahead.
    InvalidAuctionTimes,
    /// Another cutoff differs from this one by less than [`MIN_CUTOFF_SPACING_MS`].
    CutoffConflict,
    /// A documented limit on accounts, auctions, bids, reports, evidence, rejoins or updates is
    /// reached.
    LimitExceeded,
    /// The clock report does not have one element per validator.
    InvalidReport,
    /// A signature in the evidence is invalid, or its signers are not a quorum.
    InvalidEvidence,
    /// The evidence shows no offence, or only one that a penalty already covers.
    NoNewOffence,
    /// The update is for another configuration than the current one.
    StaleConfiguration,
    /// The approvals are not valid signatures of the update from a quorum of the current stake.
    InvalidApprovals,
    /// The update names an unknown validator, or gives a configuration that breaks a limit.
    InvalidConfiguration,
    /// The round of key generation is not pending, already has this step, or has another dealer.
    StaleKeyGenerationStep,
    WithdrawalApplied,
    /// The offering is not a positive multiple of the lot.
    InvalidAuctionAmounts,
    /// A term is outside its documented range: see [`AuctionTerms::validate`].
    AuctionTermOutOfRange,
    /// The bidder list has no entry, or an auction in which the auctioneer lends names none.
    UnknownBidderList,
    /// The validators do not share a sealing key yet, as for some seconds after a set change.
    SealingKeyUnavailable,
    /// The auction's bidder list gives the sender no credit limit.
    BidderNotEligible,
    /// The key is not the auction's, or the auction does not wait for one.
    OpeningKeyRejected,
    UnknownLoan,
    LoanAlreadyRepaid,
    /// The amount is 0, exceeds the principal, or leaves less than the negative interest.
    InvalidRepayment,
    /// The confirmed height is not below the block's, or the archive's last confirmation has an
    /// expiry that is not earlier.
    InvalidConfirmation,
    /// The update removes the holders of a third or more of the shares of a sealing key in use.
    SealingSharesInUse,
    /// The terms have neither `reserve_rate_ppm` nor `accepts_any_rate`.
    MissingReserveRate,
    /// The sender has placed no bid with this `bid_id`, so nothing is withdrawn. Unlike other
    /// failures it has an effect: a bid with that id and no greater `version` will be stale.
    WithdrawalBeforeBid,
    /// The ledger is collecting the loan in a round that spans blocks, or a closed auction can replace it.
    LoanInCollection,
    /// The auction's cutoff is past, or less than [`MIN_CUTOFF_NOTICE_MS`] after the block's time.
    CutoffTooNear,
    AuctionAlreadyCancelled,
    /// The chain has no [`crate::OperatorControls`].
    ControlsNotEnabled,
    /// The account already has the key.
    KeyExists,
    /// The account does not have the key.
    UnknownKey,
    /// The threshold would be 0 or exceed the number of owner keys.
    InvalidThreshold,
    /// The amount exceeds what is left of the scoped key's limit for the day.
    TransferLimitExceeded,
    /// An earlier transaction has executed the proposal, successfully or not.
    ProposalAlreadyExecuted,
    UnknownAccount,
    /// No other operator is unfrozen and has a usable key.
    LastOperator,
    AccountNotFrozen,
    RecoveryPending,
    /// An earlier issue or redemption has this reference, account and amount. Rules version 4
    /// compares only the reference.
    PaymentAlreadyApplied,
    MarketHalted,
    MarketNotHalted,
    /// An earlier auction of the sender has this reference.
    AuctionAlreadyCreated,
    /// The sender does not borrow in both auctions, or their bidder lists differ, or the earlier one has
    /// rules version 1.
    InvalidRefinancing,
    /// Less than [`crate::ValidatorSet::get_upgrade_stake`] has staged the update's release.
    ReleaseNotStaged,
    /// Another issue or redemption has this reference, or one under rules version 4 does.
    ReferenceInUse,
}

impl TransactionResult {
    /// Returns whether a bid or withdrawal with this result changed its auction's book.
    pub fn is_accepted_in_auction(self) -> bool {
        matches!(self, Self::BidInTime | Self::WithdrawalApplied | Self::WithdrawalBeforeBid)
    }

    pub fn is_success(self) -> bool {
        matches!(self, Self::Applied | Self::BidInTime | Self::WithdrawalApplied)
    }
}
