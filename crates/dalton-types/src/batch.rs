//! Batches: the transactions that one validator flushed at one time.

use std::cmp::Ordering;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::work::{Work, count_work};
use crate::{
    BlockBatch, ChainContext, ChainId, ConfigurationChange, Digest, Domain, Evidence, Operation,
    Parameters, RulesVersion, Signable, Signature, SignatureCheck, Timestamp, Transaction,
    TransactionBody, ValidatorIndex,
};

/// The furthest that a batch's flush time may lie after the time of its block.
pub const MAX_FLUSH_LEAD_MS: u64 = 1000;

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
pub struct BatchId {
    pub owner: ValidatorIndex,
    #[serde(rename = "seal_ms")]
    pub flush_ms: Timestamp,
    pub size_bytes: u32,
    /// The BLAKE3 hash of the payload.
    pub digest: Digest,
}

/// Ids sort by owner, then in flush order.
impl Ord for BatchId {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        count_work(Work::BatchIdComparisons, 1);
        (self.owner.cmp(&other.owner))
            .then_with(|| self.flush_ms.cmp(&other.flush_ms))
            .then_with(|| self.size_bytes.cmp(&other.size_bytes))
            .then_with(|| self.digest.cmp(&other.digest))
    }
}

impl PartialOrd for BatchId {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl BatchId {
    /// Returns whether no block at or after `block_time_ms` can hold the batch.
    pub fn is_expired_at(&self, block_time_ms: Timestamp, parameters: &Parameters) -> bool {
        count_work(Work::BatchIdTests, 1);
        self.flush_ms.add_ms(parameters.get_batch_lifetime_ms()) <= block_time_ms
    }

    /// Returns whether the batch is neither too old nor too new for a block at `block_time_ms`.
    pub fn fits_block_time(&self, block_time_ms: Timestamp, parameters: &Parameters) -> bool {
        !self.is_expired_at(block_time_ms, parameters)
            && self.flush_ms <= block_time_ms.add_ms(MAX_FLUSH_LEAD_MS)
    }
}

impl Signable for BatchId {
    const DOMAIN: Domain = Domain::Batch;
}

/// A batch id with its owner's signature. An honest owner signs one id per `flush_ms`.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct SignedBatchId {
    pub id: BatchId,
    pub signature: Signature,
}

impl SignedBatchId {
    /// Returns `None` if the owner is not in the validator set.
    pub fn create_check(&self, context: &ChainContext) -> Option<SignatureCheck> {
        context.create_check(self.id.owner, &self.id, self.signature)
    }

    pub fn is_authentic(&self, context: &ChainContext) -> bool {
        context.verify_message(self.id.owner, &self.id, self.signature)
    }
}

/// A stored or fetched batch needs no signature. An honest validator lists one only with its
/// owner's [`SignedBatchId`], so a block's votes prove its origin.
#[derive(Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    pub id: BatchId,

    /// The concatenated encodings of the transactions.
    pub payload: Bytes,
}

impl Batch {
    pub fn new(owner: ValidatorIndex, flush_ms: Timestamp, transactions: &[Transaction]) -> Self {
        let size_bytes: usize = transactions.iter().map(Transaction::get_size_bytes).sum();
        let mut payload = Vec::with_capacity(size_bytes);
        for transaction in transactions {
            BorshSerialize::serialize(transaction, &mut payload).expect("a Vec accepts all writes");
        }
        let size_bytes = u32::try_from(size_bytes).expect("a batch is smaller than 4 GiB");
        let id = BatchId { owner, flush_ms, size_bytes, digest: Digest::hash_bulk(&payload) };
        Self { id, payload: payload.into() }
    }

    pub fn matches_id(&self) -> bool {
        self.payload.len() == self.id.size_bytes as usize
            && Digest::hash_bulk(&self.payload) == self.id.digest
    }

    /// Returns the transactions, signatures unchecked, or `None` if one has an invalid format.
    pub fn decode_transactions(&self, chain_id: ChainId) -> Option<Arc<[Transaction]>> {
        let transactions = Transaction::decode_all(&self.payload).ok()?;
        count_work(Work::DecodedBytes, self.payload.len());
        count_work(Work::DecodedTransactions, transactions.len());
        let is_well_formed =
            transactions.iter().all(|transaction| transaction.check_format(chain_id).is_ok());
        is_well_formed.then_some(transactions)
    }

    /// Returns the outcome of [`check_batches`], provided that every signature is valid.
    pub fn decode(&self, chain_id: ChainId) -> CheckedBatch {
        CheckedBatch { id: self.id, transactions: self.decode_transactions(chain_id) }
    }
}

impl std::fmt::Debug for Batch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.id.fmt(formatter)
    }
}

/// The outcome of checking every transaction in a batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CheckedBatch {
    pub id: BatchId,
    /// `None` if a transaction has an invalid format or signature, which voids the whole batch.
    pub transactions: Option<Arc<[Transaction]>>,
}

impl CheckedBatch {
    /// Voids the batch if a release of `rules_version` cannot decode it.
    fn restrict_to_rules(self, rules_version: RulesVersion) -> Self {
        if rules_version == RulesVersion::CURRENT {
            return self;
        }
        self.restrict_to_bodies(|body| body.get_first_rules_version() <= rules_version)
    }

    fn restrict_to_bodies(self, is_decodable: impl Fn(&TransactionBody) -> bool) -> Self {
        let transactions = (self.transactions)
            .filter(|all| all.iter().map(Transaction::get_body).all(&is_decodable));
        Self { transactions, ..self }
    }
}

/// Returns the batches of a block with the validity that the release which certified it gave them.
///
/// Releases 0.1.0 and 0.2.0 share rules version 1, and 0.1.0 voids every batch with an encoding of
/// 0.2.0. The header's `batches_hash` covers the validities, so it selects between the two.
pub fn restrict_batches(
    batches: impl IntoIterator<Item = CheckedBatch>,
    rules_version: RulesVersion,
    certified_batches_hash: Option<Digest>,
) -> Vec<CheckedBatch> {
    let batches: Vec<_> =
        batches.into_iter().map(|batch| batch.restrict_to_rules(rules_version)).collect();
    if rules_version != RulesVersion::V1 {
        return batches;
    }
    let first_release_batches: Vec<_> = (batches.iter().cloned())
        .map(|batch| batch.restrict_to_bodies(|body| body.operation.is_in_first_release()))
        .collect();
    let listed: Vec<_> = first_release_batches.iter().map(BlockBatch::from).collect();
    match certified_batches_hash == Some(Digest::hash_value(&listed)) {
        true => first_release_batches,
        false => batches,
    }
}

impl TransactionBody {
    fn get_first_rules_version(&self) -> RulesVersion {
        let operation_version = self.operation.get_first_rules_version();
        match self.version {
            crate::TRANSACTION_VERSION => operation_version,
            _ => operation_version.max(RulesVersion::V4),
        }
    }
}

impl Operation {
    /// Returns whether release 0.1.0 decodes this operation of rules version 1.
    fn is_in_first_release(&self) -> bool {
        use ConfigurationChange::{RemoveArchive, SetArchive};
        match self {
            Self::UpdateConfiguration { update, .. } => !(update.changes.iter())
                .any(|change| matches!(change, SetArchive { .. } | RemoveArchive { .. })),
            Self::Transfer { .. }
            | Self::RegisterAccount { .. }
            | Self::AnnounceAuction { .. }
            | Self::Bid { .. }
            | Self::ReportClock { .. }
            | Self::SubmitEvidence { .. }
            | Self::Rejoin { .. } => true,
            _ => false,
        }
    }

    /// Returns the first rules under which this encoding exists.
    fn get_first_rules_version(&self) -> RulesVersion {
        let sets_capacity = |change: &_| matches!(change, ConfigurationChange::SetCapacity { .. });
        let is_of_version_4 = |change: &_| {
            use ConfigurationChange::{
                ScheduleRelease, SetOperatorControls, SetRecoveryLeaders, SetRecoveryRole,
            };
            matches!(
                change,
                SetRecoveryLeaders { .. }
                    | SetOperatorControls { .. }
                    | SetRecoveryRole { .. }
                    | ScheduleRelease { .. }
            )
        };
        match self {
            Self::ReplaceLadders { .. } | Self::LadderExcerpt { .. } | Self::SetLimits { .. } => {
                RulesVersion::V6
            }
            Self::ConfirmArchiveIndexes { .. }
            | Self::AddKey { .. }
            | Self::RemoveKey { .. }
            | Self::RotateKey { .. }
            | Self::SetThreshold { .. }
            | Self::FreezeAccount { .. }
            | Self::UnfreezeAccount { .. }
            | Self::SetRoles { .. }
            | Self::SetAccountName { .. }
            | Self::RecoverAccount { .. }
            | Self::IssueMoney { .. }
            | Self::RedeemMoney { .. }
            | Self::CancelAuction { .. }
            | Self::HaltMarket {}
            | Self::ResumeMarket {}
            | Self::ReportStagedRelease { .. }
            | Self::PostponeAuction { .. } => RulesVersion::V4,
            Self::UpdateConfiguration { update, .. }
                if update.changes.iter().any(is_of_version_4) =>
            {
                RulesVersion::V4
            }
            Self::RegisterAccount { roles, .. } if roles.has_added_role() => RulesVersion::V4,
            Self::CreateAuction { terms } if terms.needs_rules_version_4() => RulesVersion::V4,
            Self::ConfirmArchiveRanges { .. } => RulesVersion::V3,
            Self::ReportBidKeys { .. }
            | Self::SubmitEvidence { evidence: Evidence::ConflictingBatches(_) } => {
                RulesVersion::V2
            }
            Self::UpdateConfiguration { update, .. }
                if update.changes.iter().any(sets_capacity) =>
            {
                RulesVersion::V2
            }
            Self::CreateAuction { terms }
                if terms.clearing.accepts_any_rate
                    || terms.clearing.noncompetitive_total_cents.is_some() =>
            {
                RulesVersion::V2
            }
            Self::Transfer { .. }
            | Self::RegisterAccount { .. }
            | Self::AnnounceAuction { .. }
            | Self::Bid { .. }
            | Self::ReportClock { .. }
            | Self::SubmitEvidence { .. }
            | Self::Rejoin { .. }
            | Self::UpdateConfiguration { .. }
            | Self::GenerateKey { .. }
            | Self::CreateAuction { .. }
            | Self::WithdrawBid { .. }
            | Self::SetCreditLimits { .. }
            | Self::RepayLoan { .. }
            | Self::SubmitOpeningKey { .. }
            | Self::ConfirmArchive { .. } => RulesVersion::V1,
        }
    }
}

pub fn decode_and_check_batches(
    context: &ChainContext,
    batches: &[Arc<Batch>],
) -> Vec<CheckedBatch> {
    check_batches(context, batches.iter().map(|batch| batch.decode(context.chain_id)).collect())
}

/// Voids each of the decoded `batches` that holds an invalid signature.
pub fn check_batches(context: &ChainContext, batches: Vec<CheckedBatch>) -> Vec<CheckedBatch> {
    void_invalid_batches(batches, |batches| {
        let checks = crate::iter_transactions(batches).flat_map(Transaction::iter_signature_checks);
        context.scheme.verify_all(&Vec::from_iter(checks))
    })
}

/// Verifies all `batches` together, and each alone only if that fails. The cost per signature
/// falls until about 2,000 signatures.
pub fn void_invalid_batches(
    mut batches: Vec<CheckedBatch>,
    are_signatures_valid: impl Fn(&[CheckedBatch]) -> bool,
) -> Vec<CheckedBatch> {
    if !are_signatures_valid(&batches) {
        for batch in &mut batches {
            if !are_signatures_valid(std::slice::from_ref(batch)) {
                batch.transactions = None;
            }
        }
    }
    batches
}
