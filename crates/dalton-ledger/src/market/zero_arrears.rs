//! Rules version 4: a defaulted loan ends at its *zero time*, the first millisecond at which a negative
//! rate has reduced what it owes to 0.
//!
//! That is an event of the [timeline](super::timeline). It moves no money, so it needs no round: one round
//! per zero time would load a borrower's loans a quadratic number of times.

use dalton_types::{LoanId, LoanStatus, RulesVersion, Timestamp};

use super::collection::FIRST_LOAN_ID;
use super::loans::AccruedLoan;
use super::{Market, MarketExecution};
use crate::collections::PersistentMap;

/// A snapshot omits this index, because the loans determine it. It has no loan of rules version 1.
#[derive(Clone, Default)]
pub(super) struct ZeroTimes {
    by_id: PersistentMap<LoanId, Timestamp>,
    by_time: PersistentMap<(Timestamp, LoanId), ()>,
    by_borrower: PersistentMap<(u32, Timestamp, LoanId), ()>,
}

impl ZeroTimes {
    pub fn is_reached(&self, id: LoanId, time_ms: Timestamp) -> bool {
        self.by_id.get(&id).is_some_and(|&zero_ms| zero_ms <= time_ms)
    }
}

impl Market {
    /// Must be called after each default and each payment.
    pub(super) fn update_zero_time(&mut self, loan: &AccruedLoan) {
        let (id, borrower) = (loan.id, loan.get_parties().1.index);
        let is_in_arrears = loan.record.status == LoanStatus::Defaulted
            && self.get_loan_rules(id.auction_id) >= RulesVersion::V2;
        let index = &mut self.loans.zero_times;
        if let Some(zero_ms) = index.by_id.remove(&id) {
            index.by_time.remove(&(zero_ms, id));
            index.by_borrower.remove(&(borrower, zero_ms, id));
        }
        if is_in_arrears && let Some(zero_ms) = loan.find_zero_time() {
            index.by_id.insert(id, zero_ms);
            index.by_time.insert((zero_ms, id), ());
            index.by_borrower.insert((borrower, zero_ms, id), ());
        }
    }

    /// Must be called once all sections of a snapshot are read.
    pub fn restore_zero_times(&mut self) {
        self.loans.clone().iter_loans(|_| true).for_each(|loan| self.update_zero_time(&loan));
    }
}

impl MarketExecution<'_> {
    fn get_zero_times(&self) -> Option<&ZeroTimes> {
        (self.rules_version >= RulesVersion::V4).then_some(&self.market.loans.zero_times)
    }

    pub(super) fn find_first_zero_time(&self) -> Option<(Timestamp, LoanId)> {
        self.get_zero_times()?.by_time.get_min().map(|entry| entry.0)
    }

    /// Returns whether the loan owes nothing at `time_ms`, and awaits [`Self::end_zero_arrears`].
    pub(super) fn has_reached_zero(&self, id: LoanId, time_ms: Timestamp) -> bool {
        self.get_zero_times().is_some_and(|index| index.is_reached(id, time_ms))
    }

    pub(super) fn has_zero_time_before(&self, borrower: u32, time_ms: Timestamp) -> bool {
        let keys = (borrower, Timestamp(0), FIRST_LOAN_ID)..(borrower, time_ms, FIRST_LOAN_ID);
        self.get_zero_times().is_some_and(|index| index.by_borrower.find_first_key(keys).is_some())
    }

    /// A loan waits for all earlier collections and auctions, because they can still pay it.
    pub(super) fn end_zero_arrears(&mut self) {
        let market = &self.market;
        let cutoffs_ms =
            market.queue.iter().map(|closed| market.auctions[&closed.id].summary.cutoff_ms);
        let last_ms = (cutoffs_ms.take(1).map(|cutoff_ms| cutoff_ms.subtract_ms(1)))
            .chain(market.find_first_collection_time())
            .fold(self.time_ms, Timestamp::min);
        let mut visit_count = 0;
        while visit_count < self.work_limits.loan_count
            && let Some((zero_ms, id)) = self.find_first_zero_time()
            && zero_ms <= last_ms
            // Only a round that began before the upgrade can hold the loan.
            && !self.market.collection.is_in_round(id)
        {
            visit_count += 1 + self.market.count_correction_steps(zero_ms);
            let loan = self.market.loans.find_loan(id, Timestamp(0));
            let mut loan = loan.expect("an unpaid loan is retained").accrue_until_zero();
            let payment = loan.split_payment(0);
            self.record_payment(&mut loan, payment, zero_ms);
            self.market.correct_credit(&loan, payment.principal_cents, zero_ms);
        }
    }
}
