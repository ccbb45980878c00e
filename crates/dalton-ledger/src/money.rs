//! The money supply, and the references of all issues and redemptions.

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    Digest, MAX_PAYMENT_REFERENCE_BYTES, MoneySupply, PublicKey, RulesVersion, TransactionResult,
    encode, normalize_payment_reference,
};

use crate::collections::PersistentMap;

/// References are never forgotten. This is 10,000 a day for 18 years.
const MAX_PAYMENT_COUNT: usize = 1 << 26;

type ShortHash = [u8; 16];
/// By the hash of its reference, the hash of each payment's direction, account and amount.
pub(crate) type Payments = PersistentMap<ShortHash, ShortHash>;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Money {
    /// Snapshots of earlier releases lack it, so loading sums the balances.
    #[borsh(skip)]
    pub total_cents: u64,
    issued_cents: u64,
    redeemed_cents: u64,
    /// The references of rules version 4, which recorded nothing else about a payment.
    reference_hashes: PersistentMap<ShortHash, ()>,
    /// In [`crate::sections::Version6Sections`].
    #[borsh(skip)]
    pub payments: Payments,
}

impl Money {
    pub fn get_supply(&self) -> MoneySupply {
        let Self { total_cents, issued_cents, redeemed_cents, .. } = *self;
        let genesis_cents = total_cents.wrapping_sub(issued_cents).wrapping_add(redeemed_cents);
        MoneySupply { total_cents, genesis_cents, issued_cents, redeemed_cents }
    }

    /// On success, the caller must deposit the amount.
    pub fn record_issue(&mut self, payment: Payment<'_>) -> Result<(), TransactionResult> {
        self.check_reference(payment)?;
        let total_cents = self.total_cents.checked_add(payment.amount_cents);
        self.total_cents = total_cents.ok_or(TransactionResult::LimitExceeded)?;
        self.issued_cents = self.issued_cents.wrapping_add(payment.amount_cents);
        self.insert_reference(payment);
        Ok(())
    }

    /// `withdraw_funds` takes the amount from the issuer's balance, if the balance covers it.
    pub fn record_redemption(
        &mut self,
        payment: Payment<'_>,
        withdraw_funds: impl FnOnce() -> bool,
    ) -> Result<(), TransactionResult> {
        self.check_reference(payment)?;
        if !withdraw_funds() {
            return Err(TransactionResult::InsufficientFunds);
        }
        self.total_cents -= payment.amount_cents;
        self.redeemed_cents = self.redeemed_cents.wrapping_add(payment.amount_cents);
        self.insert_reference(payment);
        Ok(())
    }

    fn check_reference(&self, payment: Payment<'_>) -> Result<(), TransactionResult> {
        let (reference_hash, content_hash) = payment.compute_hashes();
        let earlier_hash = self.payments.get(&reference_hash);
        if payment.rules_version < RulesVersion::V5 {
            if self.reference_hashes.contains_key(&payment.compute_version_4_hash()) {
                return Err(TransactionResult::PaymentAlreadyApplied);
            }
        } else if earlier_hash == Some(&content_hash) {
            return Err(TransactionResult::PaymentAlreadyApplied);
        } else if earlier_hash.is_some() || self.has_version_4_reference(payment.reference) {
            return Err(TransactionResult::ReferenceInUse);
        }
        let has_room = self.reference_hashes.len() + self.payments.len() < MAX_PAYMENT_COUNT;
        has_room.then_some(()).ok_or(TransactionResult::LimitExceeded)
    }

    /// Rules version 4 hashed a number with its leading zeros, so this tries each count of them.
    fn has_version_4_reference(&self, reference: &str) -> bool {
        let reference = normalize_payment_reference(reference);
        let is_number = reference.bytes().all(|byte| byte.is_ascii_digit());
        let max_length = if is_number { MAX_PAYMENT_REFERENCE_BYTES } else { reference.len() };
        !self.reference_hashes.is_empty()
            && (reference.len()..=max_length).any(|length| {
                let hash = compute_short_hash(format!("{reference:0>length$}").as_bytes());
                self.reference_hashes.contains_key(&hash)
            })
    }

    fn insert_reference(&mut self, payment: Payment<'_>) {
        if payment.rules_version >= RulesVersion::V5 {
            self.payments.extend([payment.compute_hashes()]);
        } else {
            self.reference_hashes.insert(payment.compute_version_4_hash(), ());
        }
    }
}

/// An issue or a redemption.
#[derive(Clone, Copy)]
pub(crate) struct Payment<'a> {
    pub rules_version: RulesVersion,
    pub reference: &'a str,
    pub is_issue: bool,
    /// The account whose balance changes.
    pub account: PublicKey,
    pub amount_cents: u64,
}

impl Payment<'_> {
    /// Returns the hashes of the reference and of the rest.
    fn compute_hashes(self) -> (ShortHash, ShortHash) {
        let content = encode(&(self.is_issue, self.account, self.amount_cents));
        let reference = normalize_payment_reference(self.reference);
        (compute_short_hash(reference.as_bytes()), compute_short_hash(&content))
    }

    fn compute_version_4_hash(self) -> ShortHash {
        compute_short_hash(self.reference.to_ascii_uppercase().as_bytes())
    }
}

fn compute_short_hash(bytes: &[u8]) -> ShortHash {
    *Digest::hash_bytes(bytes).0.first_chunk().expect("a digest has 32 bytes")
}
