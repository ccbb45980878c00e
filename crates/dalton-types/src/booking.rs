//! What each transaction and ledger event adds to an account's *booked balance*.
//!
//! Funds that a closed auction or a collection holds stay booked until an event pays them. Otherwise
//! the booked balance equals the ledger's, under every rules version.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{
    ConfigurationChange, Direction, LedgerEvent, Operation, PublicKey, Timestamp, TransactionBody,
    TransactionResult,
};

/// An account's booked balance after all blocks before `time_ms`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[cfg_attr(feature = "schema", derive(schemars::JsonSchema))]
pub struct BookedBalance {
    pub time_ms: Timestamp,
    /// It can be negative while a settlement or a collection spans blocks.
    pub balance_cents: i128,
}

impl TransactionBody {
    /// Returns what `account` receives. An escrow and a repayment are booked by their events.
    pub fn get_booked_cents(&self, account: PublicKey, result: TransactionResult) -> i128 {
        let select_cents = |party, cents: u64| if party == account { i128::from(cents) } else { 0 };
        match self.operation {
            _ if !result.is_success() => 0,
            Operation::Transfer { recipient, amount_cents, .. } => {
                select_cents(recipient, amount_cents) - select_cents(self.sender, amount_cents)
            }
            Operation::IssueMoney { recipient, amount_cents, .. } => {
                select_cents(recipient, amount_cents)
            }
            Operation::RedeemMoney { amount_cents, .. } => -select_cents(self.sender, amount_cents),
            Operation::UpdateConfiguration { ref update, .. } => {
                let get_bond_cents = |change: &ConfigurationChange| match *change {
                    ConfigurationChange::AddValidator { bond_cents, .. } => {
                        -select_cents(self.sender, bond_cents)
                    }
                    _ => 0,
                };
                update.changes.iter().map(get_bond_cents).sum()
            }
            _ => 0,
        }
    }
}

impl LedgerEvent {
    /// Returns what `account` receives. A refinancing is booked as a repayment and a whole award.
    pub fn get_booked_cents(&self, account: PublicKey) -> i128 {
        let apply_sign = |is_paid: bool, cents: i128| if is_paid { -cents } else { cents };
        match self {
            _ if !self.list_accounts().contains(&Some(account)) => 0,
            Self::AuctionCreated { auction } => -i128::from(auction.terms.get_escrow_cents()),
            Self::BidderSettled { settlement } => {
                let awards = settlement.bids.iter().filter_map(|bid| bid.award);
                let cents = awards.map(|award| i128::from(award.amount_cents)).sum();
                // Only a bidder that lends has its funds checked.
                apply_sign(settlement.limits.funds_cents.is_some(), cents)
            }
            Self::AuctionFinished { auction } => {
                let cents = auction.get_result().map_or(0, |result| result.total_awarded_cents);
                let is_lender = auction.terms.clearing.direction == Direction::HighestRateFirst;
                i128::from(auction.terms.get_escrow_cents()) + apply_sign(is_lender, cents.into())
            }
            Self::LoanPayment { loan, .. } if loan.lender == loan.borrower => 0,
            Self::LoanPayment { loan, paid_cents, .. } => {
                apply_sign(loan.borrower == account, (*paid_cents).into())
            }
            Self::BondRefunded { amount_cents, .. } => (*amount_cents).into(),
            Self::AuctionActivity { .. }
            | Self::AuctionExtended { .. }
            | Self::AuctionClosed { .. }
            | Self::LoanDefaulted { .. }
            | Self::LoanWrittenOff { .. }
            | Self::LaddersSkipped { .. }
            | Self::BidsRevoked { .. } => 0,
        }
    }
}
