//! Drops old loans, and collects those of rules version 1. [`super::collection`] collects the others.
//!
//! The schedule has one entry per auction. A block that reaches no entry reads only the first.

use std::ops::Bound;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{
    AuctionId, LedgerEvent, LoanId, LoanStatus, MAX_OPENING_TIMEOUT_MS, RulesVersion, Timestamp,
};

use super::loans::AccruedLoan;
use super::timeline::PendingAccounts;
use super::{Market, MarketExecution};
use crate::balances::Balances;

/// The most due loans that one block visits.
pub const LOANS_PER_BLOCK: usize = 512;
/// How long after its maturity a repaid loan stays in the state: one day.
pub const REPAID_LOAN_RETENTION_MS: u64 = 86_400_000;
/// How long after its maturity a defaulted loan of rules version 1 can be repaid: 90 days.
pub const DEFAULTED_LOAN_RETENTION_MS: u64 = 90 * 86_400_000;
/// How long after maturity a collection may wait for funds that auctions hold.
const VERSION_1_POSTPONEMENT_MS: u64 = MAX_OPENING_TIMEOUT_MS;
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

    /// Returns whether a round before `time_ms` is unfinished, or an auction that later rules created
    /// or delayed. Otherwise only rules version 1 apply, which have no roll-over.
    fn has_ordered_event_before(&self, time_ms: Timestamp) -> bool {
        let mut auctions = self.queue.iter().map(|closed| &self.auctions[&closed.id]);
        self.find_round_time(Timestamp(0)).is_some_and(|round_ms| round_ms < time_ms)
            || auctions.any(|auction| {
                auction.summary.cutoff_ms < time_ms
                    && (auction.has_rules_version_2
                        || self.timeline.limits.has_corrections(auction.summary.id))
            })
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
        let mut visit_count = 0;
        self.visit_due_loans(RulesVersion::V1, &mut visit_count, balances);
        self.collect_debts(balances);
        self.visit_due_loans(RulesVersion::V2, &mut visit_count, balances);
    }

    /// Stops at the first auction whose rules are later than `max_version`. A visit under rules
    /// version 1 waits for the rounds of earlier maturities, which may pay its borrowers.
    ///
    /// A loan that waits for its borrower keeps its entry, which blocks all later maturities. Only the
    /// entries of earlier maturities pass it, because its borrower can depend on their retries.
    fn visit_due_loans(
        &mut self,
        max_version: RulesVersion,
        visit_count: &mut usize,
        balances: &mut Balances<'_>,
    ) {
        let (mut start, mut blocking_ms) = (Bound::Unbounded, None);
        while *visit_count < LOANS_PER_BLOCK {
            let first = self.market.loans.schedule.range((start, Bound::Unbounded)).next();
            let first = first.map(|(&key, &pass)| (key, pass));
            let Some((key, pass)) = first.filter(|(key, _)| key.0 <= self.time_ms) else { return };
            let rules_version = self.market.get_loan_rules(key.1);
            if let Some(blocking_ms) = blocking_ms {
                let terms = self.market.loans.get_terms(key.1);
                let is_earlier = terms.is_some_and(|terms| terms.maturity_ms < blocking_ms);
                if rules_version != RulesVersion::V1 || !is_earlier {
                    start = Bound::Excluded(key);
                    continue;
                }
            }
            if rules_version > max_version
                || (rules_version == RulesVersion::V1
                    && self.market.has_round_before(blocking_ms.unwrap_or(key.0)))
            {
                return;
            }
            let next = LoanId { auction_id: key.1, index: pass.next_index };
            let loan = self.market.loans.find_next_loan(next, self.time_ms);
            if let Some(loan) = &loan
                && rules_version == RulesVersion::V1
                && key.0 == loan.terms.maturity_ms
                && self.must_wait_for_borrower(loan, balances)
            {
                blocking_ms = Some(key.0);
                continue;
            }
            *visit_count += 1;
            if let Some(loan) = loan {
                if rules_version == RulesVersion::V1 && loan.record.status == LoanStatus::Active {
                    *visit_count += self.market.count_correction_steps(loan.terms.maturity_ms);
                }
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

    /// Returns whether an unfinished event before the maturity of `loan`, which has rules version 1,
    /// can decide its collection or need the same funds. No such event waits for `loan`.
    fn must_wait_for_borrower(&self, loan: &AccruedLoan, balances: &mut Balances<'_>) -> bool {
        if !self.has_timeline() || loan.record.status != LoanStatus::Active {
            return false;
        }
        let (borrower, maturity_ms) = (loan.get_parties().1.index, loan.terms.maturity_ms);
        let cash_cents =
            balances.get_balance_mut(borrower).saturating_sub(self.get_deferred_cents(borrower));
        (cash_cents < loan.get_due_cents() || self.may_owe_before(borrower, maturity_ms))
            && PendingAccounts::new(self, maturity_ms).is_pending(self, borrower)
            && self.market.has_ordered_event_before(maturity_ms)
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
            if loan.record.status != LoanStatus::Repaid || self.time_ms < end_ms {
                return Some(self.time_ms.add_ms(REPAID_LOAN_RETENTION_MS));
            }
        } else {
            if loan.record.status == LoanStatus::Active {
                self.collect_loan(&mut loan, balances);
            }
            if self.rules_version >= RulesVersion::V2 {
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

    /// Leaves the loan active if the borrower could pay but for a hold. Under rules version 3 the
    /// auctions with later cutoffs wait for the loan, so it takes from their holds.
    fn collect_loan(&mut self, loan: &mut AccruedLoan, balances: &mut Balances<'_>) {
        let (lender, borrower) = loan.get_parties();
        let held_cents = self.market.holds.get_held_cents(borrower.index);
        let funds_cents = *balances.get_balance_mut(borrower.index) + held_cents;
        let fixed_cents = match self.has_timeline() && held_cents > 0 {
            true => self.market.compute_fixed_hold_cents(borrower.index, loan.terms.maturity_ms),
            false => held_cents,
        };
        let balance_cents =
            (funds_cents - fixed_cents).saturating_sub(self.get_deferred_cents(borrower.index));
        let can_wait = self.time_ms < loan.terms.maturity_ms.add_ms(VERSION_1_POSTPONEMENT_MS);
        match loan.compute_payment(None) {
            Ok(payment) if payment.paid_cents <= balance_cents => {
                let maturity_ms = loan.terms.maturity_ms;
                if fixed_cents < held_cents {
                    self.market.holds.set_held_cents(borrower.index, fixed_cents, balances);
                }
                self.debit_account(borrower.index, payment.paid_cents, maturity_ms, balances);
                self.credit_account(lender.index, payment.paid_cents, maturity_ms, balances);
                self.record_payment(loan, payment, maturity_ms);
                self.market.correct_credit(loan, payment.principal_cents, maturity_ms);
            }
            Ok(payment) if payment.paid_cents <= funds_cents && can_wait => {}
            _ => self.record_default(loan),
        }
    }
}
