//! Loans and their repayment. A loan's interest is brought up to date only when it is read or paid.

use std::ops::Bound;

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_auction::Accrual;
use dalton_types::{
    AuctionId, AuctionTerms, BidAward, DayCountBasis, Direction, LedgerEvent, Loan, LoanId,
    LoanStatus, PublicKey, RulesVersion, Timestamp, TransactionResult,
};

use super::credit::ListId;
use super::maturity::Pass;
use super::zero_arrears::ZeroTimes;
use super::{MarketExecution, Party};
use crate::collections::PersistentMap;

/// The limit on retained loans plus the bids that may still become loans.
pub const MAX_LOANS: u32 = 1 << 22;
/// The same limit for one auctioneer. A loan can stay for 100 years, so without it one auctioneer
/// and one bidder could end bidding on the whole ledger.
pub const MAX_LOANS_PER_AUCTIONEER: u32 = 1 << 19;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Loans {
    books: PersistentMap<AuctionId, LoanBook>,
    /// The first and last index of the loans that an account has from an auction.
    account_ranges: PersistentMap<(u32, AuctionId), (u32, u32)>,
    /// When each settled auction's loans are next visited.
    pub(super) schedule: PersistentMap<(Timestamp, AuctionId), Pass>,
    count: u32,
    #[borsh(skip)]
    pub(super) zero_times: ZeroTimes,
    /// The principal by the indexes of the bidder and the auctioneer. No value is 0.
    #[borsh(skip)]
    outstanding_cents: PersistentMap<(u32, u32), u128>,
}

/// What the loans of one auction have in common.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct LoanTerms {
    pub auctioneer: Party,
    pub direction: Direction,
    basis: DayCountBasis,
    pub maturity_ms: Timestamp,
    pub list: Option<ListId>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct LoanBook {
    terms: LoanTerms,
    records: PersistentMap<u32, LoanRecord>,
}

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct LoanRecord {
    pub bidder: Party,
    pub status: LoanStatus,
    award: BidAward,
    start_ms: Timestamp,
    pub principal_cents: u64,
    accrual: Accrual,
    pub accrued_until_ms: Timestamp,
}

/// A copy of one loan, with its interest accrued.
#[derive(Clone, Copy)]
pub(super) struct AccruedLoan {
    pub id: LoanId,
    pub terms: LoanTerms,
    pub record: LoanRecord,
}

#[derive(Clone, Copy)]
pub(super) struct Payment {
    pub principal_cents: u64,
    pub paid_cents: u64,
    /// Whether nothing is owed after it.
    pub is_final: bool,
}

impl LoanBook {
    fn accrue_loan(&self, id: LoanId, record: LoanRecord, time_ms: Timestamp) -> AccruedLoan {
        AccruedLoan { id, terms: self.terms, record }.accrue_interest(time_ms)
    }
}

impl AccruedLoan {
    /// An active loan accrues only until maturity, so a late collection costs its borrower nothing.
    fn accrue_interest(mut self, time_ms: Timestamp) -> Self {
        let record = &mut self.record;
        let end_ms = record.accrued_until_ms.max(match record.status {
            LoanStatus::Active => time_ms.min(self.terms.maturity_ms),
            LoanStatus::Defaulted => time_ms,
            LoanStatus::Repaid => record.accrued_until_ms,
        });
        let (basis, elapsed_ms) = (self.terms.basis, end_ms.get_ms_since(record.accrued_until_ms));
        record.accrual.add_period(basis, record.principal_cents, record.award.rate_ppm, elapsed_ms);
        record.accrued_until_ms = end_ms;
        self
    }

    /// Returns the principal plus the unpaid interest, limited to the range of an amount.
    pub fn get_due_cents(&self) -> u64 {
        let interest_cents = self.record.accrual.round_to_cents(self.terms.basis);
        (i128::from(self.record.principal_cents) + interest_cents).clamp(0, u64::MAX.into()) as u64
    }

    /// Returns the first time at which a defaulted loan owes 0 without a payment.
    pub fn find_zero_time(&self) -> Option<Timestamp> {
        let LoanRecord { accrual, principal_cents, award, accrued_until_ms, .. } = self.record;
        let delay_ms =
            accrual.find_zero_delay_ms(self.terms.basis, principal_cents, award.rate_ppm)?;
        accrued_until_ms.0.checked_add(delay_ms).map(Timestamp)
    }

    /// The interest then cancels the principal exactly, although a millisecond can accrue over a cent.
    pub fn accrue_until_zero(mut self) -> Self {
        self.record.accrued_until_ms = self.find_zero_time().expect("the loan has a zero time");
        self.record.accrual = Accrual::default();
        self.record.accrual.add_cents(-i128::from(self.record.principal_cents));
        self
    }

    /// Returns what an active loan will be due at its maturity.
    pub fn get_maturity_cents(&self) -> u64 {
        self.accrue_interest(self.terms.maturity_ms).get_due_cents()
    }

    pub fn is_overdue_before(&self, time_ms: Timestamp) -> bool {
        self.record.status != LoanStatus::Repaid && self.terms.maturity_ms < time_ms
    }

    /// Applies `paid_cents`, which is at most [`Self::get_due_cents`], to the principal first.
    pub fn split_payment(&self, paid_cents: u64) -> Payment {
        let (is_final, outstanding_cents) =
            (paid_cents == self.get_due_cents(), self.record.principal_cents);
        let principal_cents =
            if is_final { outstanding_cents } else { outstanding_cents.min(paid_cents) };
        Payment { principal_cents, paid_cents, is_final }
    }

    /// Returns the lender and the borrower.
    pub fn get_parties(&self) -> (Party, Party) {
        match self.terms.direction {
            Direction::LowestRateFirst => (self.record.bidder, self.terms.auctioneer),
            Direction::HighestRateFirst => (self.terms.auctioneer, self.record.bidder),
        }
    }

    pub fn to_view(self) -> Loan {
        let (Self { id, terms, record }, (lender, borrower)) = (self, self.get_parties());
        let interest_cents = record.accrual.round_to_cents(terms.basis);
        Loan {
            id,
            lender: lender.key,
            borrower: borrower.key,
            status: record.status,
            rate_ppm: record.award.rate_ppm,
            day_count_basis: terms.basis,
            start_ms: record.start_ms,
            maturity_ms: terms.maturity_ms,
            original_principal_cents: record.award.amount_cents,
            principal_cents: record.principal_cents,
            interest_cents: interest_cents.clamp(i64::MIN.into(), i64::MAX.into()) as i64,
            accrued_until_ms: record.accrued_until_ms,
        }
    }

    /// `None` repays all of the principal.
    pub fn compute_payment(
        &self,
        principal_cents: Option<u64>,
    ) -> Result<Payment, TransactionResult> {
        let outstanding_cents = self.record.principal_cents;
        let principal_cents = principal_cents.unwrap_or(outstanding_cents);
        let interest_cents = self.record.accrual.round_to_cents(self.terms.basis);
        let owed_cents = i128::from(outstanding_cents) + interest_cents;
        if self.record.status == LoanStatus::Repaid {
            Err(TransactionResult::LoanAlreadyRepaid)
        } else if principal_cents == outstanding_cents {
            let paid_cents = u64::try_from(owed_cents.max(0));
            let paid_cents = paid_cents.map_err(|_| TransactionResult::InsufficientFunds)?;
            Ok(Payment { principal_cents, paid_cents, is_final: true })
        } else if (1..outstanding_cents).contains(&principal_cents)
            && i128::from(principal_cents) <= owed_cents
        {
            Ok(Payment { principal_cents, paid_cents: principal_cents, is_final: false })
        } else {
            Err(TransactionResult::InvalidRepayment)
        }
    }
}

impl Loans {
    pub fn get_count(&self) -> u32 {
        self.count
    }

    /// Must be called on decoded loans.
    pub fn restore_outstanding_amounts(&mut self) {
        for book in self.books.clone().values() {
            for record in book.records.values() {
                self.add_principal(
                    record.bidder,
                    book.terms.auctioneer,
                    record.principal_cents.into(),
                );
            }
        }
    }

    pub(super) fn get_outstanding_cents(&self, bidder: u32, auctioneer: u32) -> u128 {
        self.outstanding_cents.get(&(bidder, auctioneer)).copied().unwrap_or(0)
    }

    fn add_principal(&mut self, bidder: Party, auctioneer: Party, change_cents: i128) {
        if change_cents != 0 {
            let key = (bidder.index, auctioneer.index);
            let cents = self.outstanding_cents.entry(key).or_default();
            *cents = cents.strict_add_signed(change_cents);
            if *cents == 0 {
                self.outstanding_cents.remove(&key);
            }
        }
    }

    pub fn get_loan(&self, id: LoanId, time_ms: Timestamp) -> Option<Loan> {
        self.find_loan(id, Timestamp(0)).map(|loan| self.create_view(loan, time_ms))
    }

    /// `loan` is as stored.
    fn create_view(&self, loan: AccruedLoan, time_ms: Timestamp) -> Loan {
        match self.zero_times.is_reached(loan.id, time_ms) {
            true => loan.accrue_until_zero().to_view(),
            false => loan.accrue_interest(time_ms).to_view(),
        }
    }

    /// Returns the loans after `after` in which `account` lends or borrows, in id order.
    pub fn iter_account_loans(
        &self,
        account: u32,
        after: Option<LoanId>,
        time_ms: Timestamp,
    ) -> impl Iterator<Item = Loan> {
        let first_key = (account, after.map_or(AuctionId::ZERO, |id| id.auction_id));
        let ranges = self.account_ranges.range(first_key..);
        let own_ranges = ranges.take_while(move |(key, _)| key.0 == account);
        own_ranges.flat_map(move |(&(_, auction_id), &(first, last))| {
            let skipped = after.filter(|id| id.auction_id == auction_id && id.index >= first);
            let start = skipped.map_or(Bound::Included(first), |id| Bound::Excluded(id.index));
            let book = &self.books[&auction_id];
            let records = book.records.range::<_, u32>((start, Bound::Unbounded));
            records.take_while(move |(index, _)| **index <= last).map(move |(&index, record)| {
                let id = LoanId { auction_id, index };
                self.create_view(AccruedLoan { id, terms: book.terms, record: *record }, time_ms)
            })
        })
    }

    pub(super) fn find_loan(&self, id: LoanId, time_ms: Timestamp) -> Option<AccruedLoan> {
        let book = self.books.get(&id.auction_id)?;
        Some(book.accrue_loan(id, *book.records.get(&id.index)?, time_ms))
    }

    /// Returns the auction's first retained loan at or after `first`.
    pub(super) fn find_next_loan(&self, first: LoanId, time_ms: Timestamp) -> Option<AccruedLoan> {
        let book = self.books.get(&first.auction_id)?;
        let (&index, record) = book.records.range(first.index..).next()?;
        Some(book.accrue_loan(LoanId { index, ..first }, *record, time_ms))
    }

    pub(super) fn iter_bidder_loans(
        &self,
        auction_id: AuctionId,
        bidder: u32,
        time_ms: Timestamp,
    ) -> impl Iterator<Item = AccruedLoan> {
        let range = self.account_ranges.get(&(bidder, auction_id));
        (range.into_iter().flat_map(|&(first, last)| first..=last))
            .filter_map(move |index| self.find_loan(LoanId { auction_id, index }, time_ms))
    }

    /// Appends one loan per award. `awards` is not empty, and is all that the bidder gets.
    pub(super) fn add_loans(
        &mut self,
        auction_id: AuctionId,
        auctioneer: Party,
        terms: &AuctionTerms,
        bidder: Party,
        awards: &[BidAward],
        start_ms: Timestamp,
    ) {
        let book = self.books.entry(auction_id).or_insert_with(|| {
            self.account_ranges.insert((auctioneer.index, auction_id), (0, u32::MAX));
            let terms = LoanTerms {
                auctioneer,
                direction: terms.clearing.direction,
                basis: terms.day_count_basis,
                maturity_ms: terms.maturity_ms,
                list: ListId::from_terms(auctioneer, terms),
            };
            LoanBook { terms, records: PersistentMap::default() }
        });
        let (first, count) = (book.records.len() as u32, awards.len() as u32);
        for (&award, index) in awards.iter().zip(first..) {
            let record = LoanRecord {
                bidder,
                status: LoanStatus::Active,
                award,
                start_ms,
                principal_cents: award.amount_cents,
                accrual: Accrual::default(),
                accrued_until_ms: start_ms,
            };
            book.records.insert(index, record);
        }
        self.account_ranges.insert((bidder.index, auction_id), (first, first + count - 1));
        self.count += count;
        let principal_cents = awards.iter().map(|award| i128::from(award.amount_cents)).sum();
        self.add_principal(bidder, auctioneer, principal_cents);
    }

    /// Returns `None` if the auction has no retained loan.
    pub(super) fn get_terms(&self, auction_id: AuctionId) -> Option<LoanTerms> {
        self.books.get(&auction_id).map(|book| book.terms)
    }

    /// Returns the loans of the auctions that `is_selected` accepts, without accruing interest.
    pub(super) fn iter_loans(
        &self,
        is_selected: impl Fn(AuctionId) -> bool,
    ) -> impl Iterator<Item = AccruedLoan> {
        let books = self.books.iter().filter(move |(id, _)| is_selected(**id));
        books.flat_map(|(&auction_id, book)| {
            book.records.iter().map(move |(&index, &record)| AccruedLoan {
                id: LoanId { auction_id, index },
                terms: book.terms,
                record,
            })
        })
    }

    pub(super) fn store_loan(&mut self, loan: &AccruedLoan) {
        let previous = self.books[&loan.id.auction_id].records.insert(loan.id.index, loan.record);
        let change_cents = i128::from(loan.record.principal_cents)
            - i128::from(previous.map_or(0, |record| record.principal_cents));
        self.add_principal(loan.record.bidder, loan.terms.auctioneer, change_cents);
    }

    pub(super) fn remove_loan(&mut self, loan: &AccruedLoan) {
        let auction_id = loan.id.auction_id;
        let records = &mut self.books[&auction_id].records;
        let principal_cents = records.remove(&loan.id.index).map_or(0, |it| it.principal_cents);
        self.count -= 1;
        let bidder_key = (loan.record.bidder.index, auction_id);
        let (first, last) = self.account_ranges[&bidder_key];
        if records.range(first..=last).next().is_none() {
            self.account_ranges.remove(&bidder_key);
        }
        if records.is_empty() {
            self.account_ranges.remove(&(loan.terms.auctioneer.index, auction_id));
            self.books.remove(&auction_id);
        }
        self.add_principal(loan.record.bidder, loan.terms.auctioneer, -i128::from(principal_cents));
    }
}

impl MarketExecution<'_> {
    pub fn find_lender(&self, id: LoanId) -> Option<PublicKey> {
        Some(self.market.loans.find_loan(id, self.time_ms)?.get_parties().0.key)
    }

    /// `pay_lender` transfers an amount from the sender to [`Self::find_lender`].
    pub fn repay_loan(
        &mut self,
        id: LoanId,
        sender_index: u32,
        principal_cents: Option<u64>,
        pay_lender: impl FnOnce(u64) -> TransactionResult,
    ) -> Result<(), TransactionResult> {
        let loan = self.market.loans.find_loan(id, self.time_ms);
        let mut loan = loan.ok_or(TransactionResult::UnknownLoan)?;
        if loan.get_parties().1.index != sender_index {
            // That a loan exists after its maturity would tell any account of a default.
            let is_hidden = self.rules_version >= RulesVersion::V4
                && loan.get_parties().0.index != sender_index;
            return Err(match is_hidden {
                true => TransactionResult::UnknownLoan,
                false => TransactionResult::MissingRole,
            });
        }
        if self.market.collection.is_in_round(id)
            || self.must_be_collected(&loan)
            || self.are_loans_locked(id.auction_id, self.time_ms)
            || self.has_reached_zero(id, self.time_ms)
        {
            return Err(TransactionResult::LoanInCollection);
        }
        let (previous, payment) = (loan, loan.compute_payment(principal_cents)?);
        if principal_cents == Some(0) && self.rules_version >= RulesVersion::V3 {
            return Err(TransactionResult::InvalidRepayment);
        }
        match pay_lender(payment.paid_cents) {
            TransactionResult::Applied => self.record_payment(&mut loan, payment, self.time_ms),
            failure => return Err(failure),
        }
        self.market.collection.debts.update_active_loan(&previous, &loan);
        self.market.end_paid_period(sender_index);
        // Rounds may have postponed other payments for this loan.
        self.market.collection.needs_retry |=
            self.has_timeline() && loan.terms.maturity_ms <= self.time_ms;
        Ok(())
    }

    pub(super) fn record_default(&mut self, loan: &mut AccruedLoan) {
        self.market.version_1_loans.remove_loan(loan);
        loan.record.status = LoanStatus::Defaulted;
        self.market.loans.store_loan(loan);
        self.market.update_zero_time(loan);
        self.events.push(LedgerEvent::LoanDefaulted { loan: Box::new(loan.to_view()) });
    }

    /// The caller has moved the money. `time_ms` is its effective time.
    pub(super) fn record_payment(
        &mut self,
        loan: &mut AccruedLoan,
        payment: Payment,
        time_ms: Timestamp,
    ) {
        self.market.log_repaid_exposure(loan, payment.principal_cents, time_ms);
        self.apply_payment(loan, payment, time_ms);
    }

    /// As [`Self::record_payment`], for a payment whose principal a new loan takes over.
    pub(super) fn apply_payment(
        &mut self,
        loan: &mut AccruedLoan,
        payment: Payment,
        time_ms: Timestamp,
    ) {
        let Payment { principal_cents, paid_cents, is_final } = payment;
        let is_indexed = self.market.version_1_loans.remove_loan(loan);
        loan.record.principal_cents -= principal_cents;
        // An unpaid loan states the interest that is still owed, and a repaid one all of it.
        if is_final {
            loan.record.status = LoanStatus::Repaid;
            let earlier_cents = self.market.collection.debts.remove_defaulted_loan(loan);
            loan.record.accrual.add_cents(earlier_cents as i128);
        } else {
            loan.record.accrual.add_cents(i128::from(principal_cents) - i128::from(paid_cents));
        }
        if is_indexed {
            self.market.version_1_loans.add_loan(loan);
        }
        // A line without outstanding principal may have been removed.
        if let Some(list) = loan.terms.list.filter(|_| principal_cents > 0) {
            let line = self.market.credit_lines.edit_line(list, loan.record.bidder.key);
            line.outstanding_cents -= principal_cents;
            self.market.deferred.log_repayment(
                (list, loan.record.bidder.key),
                principal_cents,
                time_ms,
            );
        }
        self.market.loans.store_loan(loan);
        self.market.update_zero_time(loan);
        let loan = Box::new(loan.to_view());
        self.events.push(LedgerEvent::LoanPayment { loan, principal_cents, paid_cents });
    }
}
