//! The issues that a row may repeat. A spreadsheet can rewrite any reference, and the ledger then
//! sees a new payment, so rows are also compared by their recipient and amount.

use std::collections::HashMap;

use anyhow::{Context, Result};
use dalton_client::Client;
use dalton_client::protocol::StatementEntry;
use dalton_types::{
    Operation, PublicKey, Timestamp, TransactionResult, normalize_payment_reference,
};

use crate::format::format_amount;

/// A recipient and an amount in cents.
type Payment = (PublicKey, u64);

pub struct EarlierIssues {
    /// The references of the issuer's own issues.
    references: HashMap<Payment, Vec<String>>,
    /// The total of other issuers, whose statements this issuer cannot read.
    unlisted_cents: u64,
}

pub enum Repetition {
    SameReference,
    /// Says why the row may repeat an issue with another reference.
    Possible(String),
}

impl EarlierIssues {
    /// Reads the statement of `issuer` up to a block that closes after this call. It keeps the
    /// issues of `payments`.
    pub async fn fetch(
        client: &Client,
        issuer: PublicKey,
        payments: impl Iterator<Item = Payment>,
    ) -> Result<Self> {
        client.wait_for_current_block().await?;
        let supply = client.get_money_supply().await?;
        let mut unlisted_cents = supply.value.context("the answer has no supply")?.issued_cents;
        let mut references = HashMap::from_iter(payments.map(|payment| (payment, Vec::new())));
        if unlisted_cents == 0 {
            return Ok(Self { references, unlisted_cents });
        }
        let end_ms = client.get_block(Some(supply.height), false).await?.certified.header.time_ms;
        let mut entries = client.read_account_history(issuer, Timestamp(0)..end_ms.add_ms(1));
        while let Some(page) = entries.read_entries().await? {
            for entry in page {
                if let StatementEntry::Transaction(found) = entry
                    && found.certificate.inclusion.entry.result == TransactionResult::Applied
                    && let body = found.transaction.get_body()
                    && body.sender == issuer
                    && let Operation::IssueMoney { recipient, amount_cents, reference } =
                        &body.operation
                {
                    unlisted_cents = unlisted_cents.wrapping_sub(*amount_cents);
                    if let Some(references) = references.get_mut(&(*recipient, *amount_cents)) {
                        references.push(reference.clone());
                    }
                }
            }
        }
        Ok(Self { references, unlisted_cents })
    }

    pub fn find_repetition(&self, payment: Payment, reference: &str) -> Option<Repetition> {
        let (references, amount) = (self.references.get(&payment)?, format_amount(payment.1));
        let reference = normalize_payment_reference(reference);
        if references.iter().any(|earlier| normalize_payment_reference(earlier) == reference) {
            return Some(Repetition::SameReference);
        }
        let cause = match references.last() {
            Some(earlier) => {
                format!("the account has received {amount} with reference {earlier:?}")
            }
            None if payment.1 <= self.unlisted_cents => {
                format!("another issuer may have issued {amount} to this existing account")
            }
            None => return None,
        };
        Some(Repetition::Possible(format!(
            "not sent, because {cause}; if the row is a further payment, add --allow-repeated-amounts"
        )))
    }
}
