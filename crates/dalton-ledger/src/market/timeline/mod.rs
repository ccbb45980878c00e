//! Rules version 3: payments, defaults and awards follow the order of maturities and cutoffs,
//! however those fall into blocks.
//!
//! Every movement of money has an *effective time*: the cutoff for an auction, the time of the round
//! for a collection, and for a transaction see [`MarketExecution::record_transfers`]. A cutoff comes
//! before a round with the same time.
//!
//! Blocks cannot execute in that order, because an auction waits for its key and the work has
//! budgets. The outcome is still that of the order:
//!
//! - A round cannot use [`receipts`] with a later effective time, and postpones the accounts whose
//!   payments an earlier event can change.
//! - The closing block gives such accounts [`provisional_limits`], which the earlier events correct.
//!   The auction is cleared once none of them is [`pending`].
//!
//! An event waits only for earlier ones, so the earliest always finishes.

mod deferred_bidders;
mod pending;
mod provisional_limits;
mod receipts;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{LoanStatus, RulesVersion, Timestamp};

pub(super) use self::pending::{PendingAccounts, PendingIndex};
pub(super) use self::provisional_limits::Correction;
use self::provisional_limits::ProvisionalLimits;
pub(crate) use self::receipts::ReceiptAmounts;
use self::receipts::Receipts;
use super::MarketExecution;
use super::loans::AccruedLoan;
use crate::balances::Balances;

/// Empty under earlier rules.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Timeline {
    pub receipts: Receipts,
    pub(super) limits: ProvisionalLimits,
}

impl MarketExecution<'_> {
    pub(super) fn has_timeline(&self) -> bool {
        self.rules_version >= RulesVersion::V3
    }

    /// Pays `cents` from an auction to `account`.
    pub(super) fn credit_account(
        &mut self,
        account: u32,
        cents: u64,
        cutoff_ms: Timestamp,
        balances: &mut Balances<'_>,
    ) {
        self.deposit_receipt(account, cents, cutoff_ms, balances);
        if self.has_timeline() && self.may_owe_version_1_loan(account, cutoff_ms) {
            self.market.timeline.receipts.exclude_from_version_1(account, cents, cutoff_ms);
        }
    }

    /// Pays `cents` from an auction or a loan to `account`, with the effective time `time_ms`.
    pub(super) fn deposit_receipt(
        &mut self,
        account: u32,
        cents: u64,
        time_ms: Timestamp,
        balances: &mut Balances<'_>,
    ) {
        *balances.get_balance_mut(account) += cents;
        if self.has_timeline() && cents > 0 {
            if self.may_owe_before(account, time_ms) {
                self.schedule_receipt(account, cents, time_ms);
            }
            self.market.correct_funds(account, cents.into(), time_ms, balances);
        }
    }

    /// Takes `cents` for a loan of rules version 1 that matures at `time_ms`.
    pub(super) fn debit_account(
        &mut self,
        account: u32,
        cents: u64,
        time_ms: Timestamp,
        balances: &mut Balances<'_>,
    ) {
        *balances.get_balance_mut(account) -= cents;
        self.market.correct_funds(account, -i128::from(cents), time_ms, balances);
    }

    /// Records the net effect of the block's transactions. `balances_cents` has the balances that
    /// they have changed, and `previous` those before them.
    pub fn record_transfers(&mut self, balances_cents: &[(u32, u64)], previous: &mut Balances<'_>) {
        if !self.has_timeline() {
            return self.market.collection.record_balances(balances_cents.iter().copied());
        }
        let min_time_ms = self.get_last_undecided_time();
        for &(account, cents) in balances_cents {
            if !self.market.deferred.books.is_empty() {
                let change_cents =
                    i128::from(cents) - i128::from(*previous.get_balance_mut(account));
                self.market.log_funds(account, change_cents, self.time_ms);
            }
            if self.may_owe_before(account, self.time_ms.add_ms(1)) {
                let previous_cents = *previous.get_balance_mut(account);
                if cents > previous_cents {
                    let time_ms = self.get_transfer_time(account).max(min_time_ms);
                    self.schedule_receipt(account, cents - previous_cents, time_ms);
                } else {
                    self.market.timeline.receipts.spend_latest(account, previous_cents - cents);
                }
            }
        }
    }

    /// A transfer counts for the first maturity that its recipient has yet to pay, so it can still
    /// prevent a default. Otherwise it joins the recipient's last uncollected receipt, which bounds
    /// their number. It does not join one whose round has begun, or consecutive transfers would repeat
    /// that time, and stop the interest on arrears, without a bound. The caller raises the result to
    /// [`Self::get_last_undecided_time`].
    fn get_transfer_time(&self, account: u32) -> Timestamp {
        let indexes = [&self.market.collection.debts, &self.market.version_1_loans.debts];
        let maturity_ms = indexes
            .iter()
            .filter_map(|debts| debts.find_first_payable(account, self.time_ms))
            .min();
        let find_receipt = || {
            let last_ms = self.market.timeline.receipts.find_last_time(account, self.time_ms);
            last_ms.filter(|&time_ms| !self.market.collection.is_in_round_at(account, time_ms))
        };
        maturity_ms.or_else(find_receipt).unwrap_or(self.time_ms)
    }

    /// Returns the last due maturity or cutoff whose payments or limits are undecided, or 0. A
    /// transaction with an earlier effective time would change the shares or the awards.
    fn get_last_undecided_time(&self) -> Timestamp {
        let times_ms = [
            self.market.timeline.limits.find_last_cutoff(),
            self.market.collection.debts.find_last_maturity(self.time_ms),
            self.market.version_1_loans.debts.find_last_maturity(self.time_ms),
            self.pending_index.last_maturity_ms,
        ];
        times_ms.into_iter().flatten().max().unwrap_or_default()
    }

    /// Returns whether a collection can still pay `loan` before an undecided maturity or cutoff. A
    /// repayment by transaction would take that payment from them.
    pub(super) fn must_be_collected(&self, loan: &AccruedLoan) -> bool {
        let (collection, borrower) = (&self.market.collection, loan.get_parties().1.index);
        let time_ms = self.get_last_undecided_time();
        if !self.has_timeline() || !loan.is_overdue_before(time_ms) {
            return false;
        }
        if self.market.get_loan_rules(loan.id.auction_id) == RulesVersion::V1 {
            // After its default, only a transaction can repay such a loan.
            return loan.record.status == LoanStatus::Active;
        }
        self.has_event_before(borrower, time_ms)
            || self.pending_index.deferred.has_bid_until(&self.market, borrower, time_ms)
            || collection.debts.find_defaulter(borrower, 0).is_some()
    }

    /// Must be called in the first block of rules version 3. Earlier blocks do not record when a
    /// defaulter received its funds, and can leave them without a scheduled round.
    pub(super) fn schedule_funded_defaulters(
        &mut self,
        parent_time_ms: Timestamp,
        balances: &mut Balances<'_>,
    ) {
        self.market.collection.funded_defaulters.clear();
        self.market.collection.postponed_version_1_ids.clear();
        for account in self.market.collection.debts.list_defaulters() {
            let cents =
                *balances.get_balance_mut(account) + self.market.holds.get_held_cents(account);
            if cents > 0 {
                let time_ms = self.get_transfer_time(account).min(parent_time_ms);
                self.schedule_receipt(account, cents, time_ms);
            }
        }
        self.market.collection.needs_retry = true;
    }

    fn schedule_receipt(&mut self, account: u32, cents: u64, time_ms: Timestamp) {
        let collection = &mut self.market.collection;
        self.market.timeline.receipts.add_receipt(account, cents, time_ms);
        // The pass that collects an earlier maturity also reaches `time_ms`.
        if collection.debts.find_first_payable(account, time_ms).is_none() {
            collection.schedule_round(time_ms);
        }
    }
}
