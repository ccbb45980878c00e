//! Collects the loans of rules version 2: at maturity, and from later receipts after a default.
//!
//! A *round* settles one set of loans as if all payments were simultaneous: those that mature at its
//! time, plus the defaulted loans of every account that the payments can reach. A *pass* is one round
//! per due maturity or effective time of a receipt, in ascending order: see [`super::timeline`]. In a
//! block of rules version 2, receipts have no time, and the pass starts with one round for all of them.
//! A block advances the current round by a bounded number of steps.
//!
//! From a loan's maturity until it is paid, its amount is *reserved*: no transaction or bid of the
//! borrower can use that part of the balance. So the block in which a step runs changes no payment,
//! except that a receipt from outside the round can arrive in time to prevent a default.
//!
//! A postponement has no deadline, because other parties could delay an auction beyond it. It ends
//! because every closed auction times out or gets a part of each block's budgets.

mod debts;
mod direct_solution;
mod fixed_point;
mod flow_rounding;
mod grace;
mod linear_system;
mod network;
mod round;
mod version_1;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{AuctionId, LoanId, LoanStatus, Operation, RulesVersion, Timestamp};

use self::debts::Debts;
pub(super) use self::debts::FIRST_LOAN_ID;
pub(crate) use self::grace::Grace;
pub use self::grace::MAX_GRACE_MS;
use self::round::Round;
pub(super) use self::version_1::Version1Loans;
use super::loans::AccruedLoan;
use super::{Market, MarketExecution};
use crate::balances::Balances;
use crate::collections::PersistentMap;

/// A block takes no further step of collection once it has taken this many.
pub const COLLECTION_STEPS_PER_BLOCK: usize = 4096;
/// An account with more overdue maturities and defaulted loans has its whole balance reserved, which
/// bounds the cost of its transactions.
pub const MAX_SUMMED_DEBTS: usize = 16;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Collection {
    /// The auctions of rules version 2 that have a retained loan.
    pub(super) auction_ids: PersistentMap<AuctionId, ()>,
    pub(super) debts: Debts,
    /// Under rules version 2, the defaulters with funds that no round has taken yet.
    pub(super) funded_defaulters: PersistentMap<u32, ()>,
    /// Under rules version 2, the postponed loans of rules version 1, by lender and maturity.
    pub(super) postponed_version_1_ids: PersistentMap<(u32, Timestamp, LoanId), ()>,
    round: Option<Round>,
    /// The loans that are still active at an earlier maturity are postponed.
    next_maturity_ms: Timestamp,
    /// The time of the block in which the current pass began, or 0 between passes.
    pass_start_ms: Timestamp,
    /// Whether the next pass repeats the postponed maturities, because something that they may
    /// wait for has finished.
    pub(super) needs_retry: bool,
}

impl Collection {
    /// Returns the money that the current round has taken from balances and not yet paid out.
    pub fn get_held_cents(&self) -> u64 {
        self.round.as_ref().map_or(0, |round| round.held_cents)
    }

    /// Returns whether the current round has fixed the loan's amount and not yet paid it.
    pub fn is_in_round(&self, id: LoanId) -> bool {
        self.round.as_ref().is_some_and(|round| round.loan_ids.contains_key(&id))
    }

    /// Returns the effective time of the current round.
    pub(super) fn get_round_time(&self) -> Option<Timestamp> {
        self.round.as_ref().map(Round::get_effective_time)
    }

    /// Returns whether the current round is before `time_ms` and has yet to release `account`.
    pub(super) fn is_in_round_before(&self, account: u32, time_ms: Timestamp) -> bool {
        let round = self.round.as_ref().filter(|round| round.get_effective_time() < time_ms);
        round.is_some_and(|round| round.has_account(account))
    }

    /// Returns whether the current round is at `time_ms` and has yet to release `account`.
    pub(super) fn is_in_round_at(&self, account: u32, time_ms: Timestamp) -> bool {
        self.get_round_time() == Some(time_ms)
            && self.is_in_round_before(account, time_ms.add_ms(1))
    }

    /// Makes a pass reach `time_ms`, even if one has been there.
    pub(super) fn schedule_round(&mut self, time_ms: Timestamp) {
        self.needs_retry |= time_ms < self.next_maturity_ms;
    }

    /// Under rules version 2, must be called after each visit to a loan of rules version 1.
    pub(super) fn record_version_1_visit(&mut self, loan: &AccruedLoan) {
        let key = (loan.get_parties().0.index, loan.terms.maturity_ms, loan.id);
        if loan.record.status == LoanStatus::Active {
            self.postponed_version_1_ids.insert(key, ());
        } else {
            self.needs_retry |= self.postponed_version_1_ids.remove(&key).is_some();
        }
    }

    fn expects_version_1_receipt(&self, lender: u32, maturity_ms: Timestamp) -> bool {
        let first =
            self.postponed_version_1_ids.find_first_key((lender, Timestamp(0), FIRST_LOAN_ID)..);
        first.is_some_and(|key| key.0 == lender && key.1 <= maturity_ms)
    }

    /// Schedules a round for the defaulters in `balances_cents` whose balance is positive.
    pub fn record_balances(&mut self, balances_cents: impl Iterator<Item = (u32, u64)>) {
        if self.debts.has_defaults() {
            let is_funded =
                |&(account, cents): &(u32, u64)| self.debts.is_in_arrears(account) && cents > 0;
            let funded = balances_cents.filter(is_funded);
            self.funded_defaulters.extend(funded.map(|(account, _)| (account, ())));
        }
    }
}

impl Market {
    /// Returns whether the account's defaulted loans owe anything at `time_ms`, or number more than
    /// [`MAX_SUMMED_DEBTS`]. A negative rate can reduce what one owes to 0 without any collection.
    pub(super) fn owes_arrears_at(&self, account: u32, time_ms: Timestamp) -> bool {
        let debts = &self.collection.debts;
        let is_owed =
            |id| self.loans.find_loan(id, time_ms).is_some_and(|loan| loan.get_due_cents() > 0);
        debts.is_in_arrears(account)
            && !self.grace.has_period(account)
            && (debts.iter_defaulted_ids(account, None).enumerate())
                .any(|(index, id)| index == MAX_SUMMED_DEBTS || is_owed(id))
    }

    /// Returns the first maturity or time of a receipt, from `first_ms` on.
    pub(super) fn find_round_time(&self, first_ms: Timestamp) -> Option<Timestamp> {
        let maturity_ms = self.collection.debts.find_maturity(first_ms);
        maturity_ms.into_iter().chain(self.timeline.receipts.find_time(first_ms)).min()
    }

    /// Returns the first effective time of an unfinished round or loan of rules version 1.
    pub(super) fn find_first_collection_time(&self) -> Option<Timestamp> {
        let times_ms = [
            self.collection.get_round_time(),
            self.find_round_time(Timestamp(0)),
            self.version_1_loans.debts.find_maturity(Timestamp(0)),
        ];
        times_ms.into_iter().flatten().min()
    }

    /// Returns whether a round with a time before `time_ms` is in progress or has not begun.
    pub(super) fn has_round_before(&self, time_ms: Timestamp) -> bool {
        let Collection { round, next_maturity_ms, .. } = &self.collection;
        let current_ms = round.as_ref().and_then(|round| round.maturity_ms);
        let first_ms = current_ms.or_else(|| self.find_round_time(*next_maturity_ms));
        first_ms.is_some_and(|maturity_ms| maturity_ms < time_ms)
    }

    /// The auction must have a retained loan.
    pub(super) fn get_loan_rules(&self, id: AuctionId) -> RulesVersion {
        if self.collection.auction_ids.contains_key(&id) {
            RulesVersion::V2
        } else {
            RulesVersion::V1
        }
    }

    /// Returns the part of the account's balance that its arrears at `time_ms` and its loans with a
    /// maturity up to `time_ms` need. It can exceed the balance.
    #[inline]
    pub(super) fn get_reserved_cents(&self, account: u32, time_ms: Timestamp) -> u64 {
        match self.collection.debts.may_be_overdue(account, time_ms) {
            true => self.sum_overdue_cents(account, time_ms),
            false => 0,
        }
    }

    #[cold]
    fn sum_overdue_cents(&self, account: u32, time_ms: Timestamp) -> u64 {
        let Collection { debts, round, .. } = &self.collection;
        // A round that has taken the account's funds knows its arrears.
        let round = round.as_ref().filter(|round| round.get_effective_time() <= time_ms);
        let node = round.and_then(|round| round.find_funded_node(account));
        let defaulted_ids = debts.iter_defaulted_ids(account, None).take_while(|_| node.is_none());
        let arrears = defaulted_ids.filter_map(|id| self.loans.find_loan(id, time_ms));
        let mut amounts = debts
            .iter_payable_cents(account, time_ms)
            .chain(arrears.map(|loan| loan.get_due_cents().into()));
        let mut total_cents: u128 = amounts.by_ref().take(MAX_SUMMED_DEBTS).sum();
        if amounts.next().is_some() {
            return u64::MAX;
        }
        if let Some(node) = node {
            let covered_cents = node.maturing_cents + u128::from(node.cash_cents);
            total_cents = (total_cents + node.owed_cents).saturating_sub(covered_cents);
        }
        total_cents.try_into().unwrap_or(u64::MAX)
    }

    /// Indexes `loan_count` new loans, from `first` on, for collection under their auction's rules.
    pub(super) fn register_loans(&mut self, first: LoanId, loan_count: u32) {
        let has_rules_version_2 = self.auctions[&first.auction_id].has_rules_version_2;
        self.collection.auction_ids.extend(has_rules_version_2.then_some((first.auction_id, ())));
        for index in first.index..first.index + loan_count {
            let loan = self.loans.find_loan(LoanId { index, ..first }, Timestamp(0));
            let loan = loan.expect("the caller added the loan");
            match has_rules_version_2 {
                true => self.collection.debts.add_active_loan(&loan),
                false => self.version_1_loans.add_loan(&loan),
            }
        }
    }
}

impl MarketExecution<'_> {
    pub(super) fn has_arrears_at_cutoff(&self, account: u32, cutoff_ms: Timestamp) -> bool {
        match self.has_timeline() {
            true => self.market.owes_arrears_at(account, cutoff_ms),
            false => self.market.collection.debts.is_in_arrears(account),
        }
    }

    /// Returns the part of the sender's balance that `operation` must leave. An overdue loan can be
    /// repaid only if the balance covers all overdue loans, so that no lender is preferred.
    #[inline]
    pub fn get_withheld_cents(&self, sender_index: u32, operation: &Operation) -> u64 {
        let mut reserved_cents = self.market.get_reserved_cents(sender_index, self.time_ms);
        if self.has_timeline() {
            let cents = self.market.version_1_loans.sum_overdue_cents(sender_index, self.time_ms);
            reserved_cents = reserved_cents.saturating_add(cents);
        }
        let reserved_cents = match reserved_cents {
            0 => 0,
            reserved_cents => {
                reserved_cents.saturating_sub(self.get_overdue_payment_cents(operation))
            }
        };
        reserved_cents.saturating_add(self.get_deferred_cents(sender_index))
    }

    #[cold]
    fn get_overdue_payment_cents(&self, operation: &Operation) -> u64 {
        if let Operation::RepayLoan { loan_id, principal_cents } = *operation
            && let Some(loan) = self.market.loans.find_loan(loan_id, self.time_ms)
            && (self.market.get_loan_rules(loan_id.auction_id) >= RulesVersion::V2
                || (self.has_timeline() && loan.record.status == LoanStatus::Active))
            && loan.terms.maturity_ms <= self.time_ms
            && let Ok(payment) = loan.compute_payment(principal_cents)
        {
            return payment.paid_cents;
        }
        0
    }

    pub(super) fn collect_debts(&mut self, balances: &mut Balances<'_>) {
        let mut blocking_ms = None;
        if !self.has_timeline() {
            self.market.collection.record_balances(balances.iter_changes());
            blocking_ms = self.find_pending_version_1_visit();
        }
        let mut step_count = 0;
        while step_count < self.work_limits.collection_step_count
            && let Some(mut round) =
                self.market.collection.round.take().or_else(|| self.start_round(blocking_ms))
        {
            while step_count < self.work_limits.collection_step_count && !round.is_finished() {
                step_count += self.advance_round(&mut round, balances);
            }
            if !round.is_finished() {
                self.market.collection.round = Some(round);
            }
        }
    }

    /// Returns the time of the first due visit to loans of rules version 1. Under rules version 2
    /// later maturities wait for it, because it may pay their borrowers.
    fn find_pending_version_1_visit(&self) -> Option<Timestamp> {
        let loans = &self.market.loans;
        let mut due_keys = loans.schedule.keys().take_while(|key| key.0 <= self.time_ms).zip(0..);
        let (key, _) = due_keys.find(|(key, index)| {
            *index == self.work_limits.loan_count
                || self.market.get_loan_rules(key.1) == RulesVersion::V1
        })?;
        Some(key.0)
    }

    /// At most one pass begins in a block. No maturity from `blocking_ms` on gets a round.
    fn start_round(&mut self, blocking_ms: Option<Timestamp>) -> Option<Round> {
        let (has_timeline, time_ms) = (self.has_timeline(), self.time_ms);
        loop {
            let next_ms = self.market.find_round_time(self.market.collection.next_maturity_ms);
            let Market { collection, timeline, .. } = &mut self.market;
            if let Some(maturity_ms) = next_ms.filter(|&next| next <= collection.pass_start_ms) {
                if blocking_ms.is_some_and(|blocking_ms| blocking_ms <= maturity_ms) {
                    return None;
                }
                collection.next_maturity_ms = maturity_ms.add_ms(1);
                let start_ms = if has_timeline { maturity_ms } else { time_ms };
                let accounts = timeline.receipts.get_accounts(maturity_ms);
                return Some(Round::for_maturity(maturity_ms, accounts, start_ms));
            }
            if std::mem::replace(&mut collection.pass_start_ms, time_ms) == time_ms {
                // Otherwise a loan that opens after its maturity would continue this pass.
                collection.pass_start_ms = Timestamp(0);
                return None;
            }
            if std::mem::take(&mut collection.needs_retry) {
                collection.next_maturity_ms = Timestamp(0);
            }
            if !collection.funded_defaulters.is_empty() {
                let accounts = std::mem::take(&mut collection.funded_defaulters);
                return Some(Round::for_arrears(accounts, time_ms));
            }
        }
    }
}
