//! The money supply, and the references of all issues and redemptions.

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{Digest, MoneySupply, TransactionResult};

use crate::collections::PersistentMap;

/// References are never forgotten. This is 10,000 a day for 18 years.
const MAX_PAYMENT_COUNT: usize = 1 << 26;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Money {
    /// Snapshots of earlier releases lack it, so loading sums the balances.
    #[borsh(skip)]
    pub total_cents: u64,
    issued_cents: u64,
    redeemed_cents: u64,
    reference_hashes: PersistentMap<[u8; 16], ()>,
}

impl Money {
    pub fn get_supply(&self) -> MoneySupply {
        let Self { total_cents, issued_cents, redeemed_cents, .. } = *self;
        let genesis_cents = total_cents.wrapping_sub(issued_cents).wrapping_add(redeemed_cents);
        MoneySupply { total_cents, genesis_cents, issued_cents, redeemed_cents }
    }

    /// On success, the caller must deposit `amount_cents`.
    pub fn record_issue(
        &mut self,
        amount_cents: u64,
        reference: &str,
    ) -> Result<(), TransactionResult> {
        let hash = self.check_reference(reference)?;
        self.total_cents =
            self.total_cents.checked_add(amount_cents).ok_or(TransactionResult::LimitExceeded)?;
        self.issued_cents = self.issued_cents.wrapping_add(amount_cents);
        self.reference_hashes.insert(hash, ());
        Ok(())
    }

    /// `withdraw_funds` takes `amount_cents` from the issuer's balance, if the balance covers it.
    pub fn record_redemption(
        &mut self,
        amount_cents: u64,
        reference: &str,
        withdraw_funds: impl FnOnce() -> bool,
    ) -> Result<(), TransactionResult> {
        let hash = self.check_reference(reference)?;
        if !withdraw_funds() {
            return Err(TransactionResult::InsufficientFunds);
        }
        self.total_cents -= amount_cents;
        self.redeemed_cents = self.redeemed_cents.wrapping_add(amount_cents);
        self.reference_hashes.insert(hash, ());
        Ok(())
    }

    /// Letter case does not distinguish references.
    fn check_reference(&self, reference: &str) -> Result<[u8; 16], TransactionResult> {
        let digest = Digest::hash_bytes(reference.to_ascii_uppercase().as_bytes());
        let hash = *digest.0.first_chunk().expect("a digest has 32 bytes");
        if self.reference_hashes.contains_key(&hash) {
            Err(TransactionResult::PaymentAlreadyApplied)
        } else if self.reference_hashes.len() >= MAX_PAYMENT_COUNT {
            Err(TransactionResult::LimitExceeded)
        } else {
            Ok(hash)
        }
    }
}
