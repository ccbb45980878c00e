//! Drops old loans, and before rules version 3 schedules the collection of those of rules version 1.
//!
//! The schedule has one entry per auction. A block that reaches no entry reads only the first.

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{AuctionId, LedgerEvent, LoanId, LoanStatus, RulesVersion, Timestamp};

use super::loans::AccruedLoan;
use super::{Market, MarketExecution};
use crate::balances::Balances;

/// The most due loans that one block visits.
pub const LOANS_PER_BLOCK: usize = 512;
/// How long after its maturity a repaid loan stays in the state: one day.
pub const REPAID_LOAN_RETENTION_MS: u64 = 86_400_000;
/// How long after its maturity a defaulted loan of rules version 1 can be repaid: 90 days.
pub const DEFAULTED_LOAN_RETENTION_MS: u64 = 90 * 86_400_000;
const COLLECTION_RETRY_MS: u64 = 1000;

/// The progress of one pass over an auction's loans.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Pass {
    next_index: u32,
    /// The earliest time at which a loan that was visited needs another pass.
    next_due_ms: Option<Timestamp>,
}

impl Market {
    /// Must be called once the auction has all its loans.
    pub(super) fn schedule_first_visit(&mut self, id: AuctionId) {
        if let Some(terms) = self.loans.get_terms(id) {
            let is_version_2 = self.get_loan_rules(id) >= RulesVersion::V2;
            let delay_ms = if is_version_2 { REPAID_LOAN_RETENTION_MS } else { 0 };
            self.loans.schedule.insert((terms.maturity_ms.add_ms(delay_ms), id), Pass::default());
        }
    }

    fn drop_loan(&mut self, loan: &AccruedLoan) {
        self.loans.remove_loan(loan);
        self.release_slots(loan.terms.auctioneer.key, 1);
        if self.loans.get_terms(loan.id.auction_id).is_none() {
            self.collection.auction_ids.remove(&loan.id.auction_id);
        }
    }
}

impl MarketExecution<'_> {
    /// The payments of rules version 1 are receipts for those of version 2, and a loan of version 2 is
    /// collected before the visit that can drop it.
    pub(super) fn process_due_loans(&mut self, balances: &mut Balances<'_>) {
        if self.has_timeline() {
            self.collect_version_1_loans(balances);
        }
        let mut visit_count = 0;
        self.visit_due_loans(RulesVersion::V1, &mut visit_count, balances);
        self.collect_debts(balances);
        self.end_zero_arrears();
        self.visit_due_loans(RulesVersion::V2, &mut visit_count, balances);
    }

    /// Stops at the first auction whose rules are later than `max_version`. Without the timeline, a
    /// visit under rules version 1 waits for the rounds of earlier maturities, which may pay its borrowers.
    fn visit_due_loans(
        &mut self,
        max_version: RulesVersion,
        visit_count: &mut usize,
        balances: &mut Balances<'_>,
    ) {
        while *visit_count < self.work_limits.loan_count {
            let first = self.market.loans.schedule.get_min().copied();
            let Some((key, pass)) = first.filter(|(key, _)| key.0 <= self.time_ms) else { return };
            let rules_version = self.market.get_loan_rules(key.1);
            if rules_version > max_version
                || (rules_version == RulesVersion::V1
                    && !self.has_timeline()
                    && self.market.has_round_before(key.0))
            {
                return;
            }
            let next = LoanId { auction_id: key.1, index: pass.next_index };
            *visit_count += 1;
            if let Some(loan) = self.market.loans.find_next_loan(next, self.time_ms) {
                let due_ms = self.visit_loan(loan, balances);
                let next_due_ms = pass.next_due_ms.into_iter().chain(due_ms).min();
                let pass = Pass { next_index: loan.id.index + 1, next_due_ms };
                self.market.loans.schedule.insert(key, pass);
            } else {
                let schedule = &mut self.market.loans.schedule;
                schedule.remove(&key);
                schedule.extend(pass.next_due_ms.map(|due_ms| ((due_ms, key.1), Pass::default())));
            }
        }
    }

    /// Returns when the loan is next due, or `None` if it was dropped.
    fn visit_loan(
        &mut self,
        mut loan: AccruedLoan,
        balances: &mut Balances<'_>,
    ) -> Option<Timestamp> {
        if self.market.get_loan_rules(loan.id.auction_id) >= RulesVersion::V2 {
            // An unpaid loan stays. A repaid loan has accrued until its maturity or its last payment.
            let end_ms = loan.record.accrued_until_ms.add_ms(REPAID_LOAN_RETENTION_MS);
            // A refinancing can repay a loan that a round has loaded and postponed.
            if loan.record.status != LoanStatus::Repaid
                || self.time_ms < end_ms
                || self.market.collection.is_in_round(loan.id)
            {
                return Some(self.time_ms.add_ms(REPAID_LOAN_RETENTION_MS));
            }
        } else {
            if loan.record.status == LoanStatus::Active && !self.has_timeline() {
                self.collect_version_1_loan(&mut loan, balances);
            }
            if self.rules_version == RulesVersion::V2 {
                self.market.collection.record_version_1_visit(&loan);
            }
        }
        let end_ms = loan.terms.maturity_ms.add_ms(match loan.record.status {
            LoanStatus::Active => return Some(self.time_ms.add_ms(COLLECTION_RETRY_MS)),
            LoanStatus::Repaid => REPAID_LOAN_RETENTION_MS,
            LoanStatus::Defaulted => DEFAULTED_LOAN_RETENTION_MS,
        });
        if self.time_ms < end_ms {
            return Some(end_ms);
        }
        if loan.record.status == LoanStatus::Defaulted {
            // The limit falls with the outstanding principal, so a write-off frees no credit.
            if let Some(list) = loan.terms.list {
                let line = self.market.credit_lines.edit_line(list, loan.record.bidder.key);
                line.outstanding_cents -= loan.record.principal_cents;
                line.limit_cents = line.limit_cents.saturating_sub(loan.record.principal_cents);
            }
            self.events.push(LedgerEvent::LoanWrittenOff { loan: Box::new(loan.to_view()) });
        }
        self.market.drop_loan(&loan);
        None
    }
}
