//! One round of collection, as steps of bounded cost that any block can resume.
//!
//! The round takes each borrower's cash out of its balance, and pays out only each account's net
//! result. So no balance is ever negative, and no transaction between two steps can leave a payment
//! unfunded.

use borsh::{BorshDeserialize, BorshSerialize};
use dalton_types::{LoanId, LoanStatus, RulesVersion, Timestamp};

use super::debts::Debts;
use super::network::{Network, Node};
use crate::balances::Balances;
use crate::collections::PersistentMap;
use crate::market::loans::AccruedLoan;
use crate::market::{Market, MarketExecution};

/// A loan that is paid or defaults counts as this many steps, which bounds a block's events.
const STEPS_PER_PAYMENT: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
enum Phase {
    LoadLoans {
        after: Option<LoanId>,
    },
    /// `arrears` is the account in progress and the last of its defaulted loans that was loaded.
    LoadAccounts {
        arrears: Option<(u32, LoanId)>,
    },
    /// `borrower` is the next account in arrears to `lender`, whose cash does not cover its debts.
    /// What the borrower has or awaits can still cover them.
    AddDefaulter {
        lender: u32,
        borrower: u32,
    },
    Solve,
    PayLoans,
    ReleaseAccounts,
    Finished,
    /// Follows `Solve` if a grace period is offered at the round's time.
    GrantGrace {
        next_account: u32,
    },
}

impl Phase {
    fn for_next_defaulter(debts: &Debts, lender: u32, first_borrower: u32) -> Self {
        match debts.find_defaulter(lender, first_borrower) {
            Some(borrower) => Self::AddDefaulter { lender, borrower },
            None => Self::LoadAccounts { arrears: None },
        }
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(super) struct Round {
    /// `None` if a block of rules version 2 began the round to collect only arrears.
    pub maturity_ms: Option<Timestamp>,
    /// Defaulted loans are collected with their interest up to this time.
    start_ms: Timestamp,
    phase: Phase,
    /// The loans that are loaded and not yet paid.
    pub loan_ids: PersistentMap<LoanId, ()>,
    unfunded_accounts: PersistentMap<u32, ()>,
    network: Network,
    pub held_cents: u64,
}

impl Round {
    pub fn for_arrears(accounts: PersistentMap<u32, ()>, start_ms: Timestamp) -> Self {
        Self {
            maturity_ms: None,
            start_ms,
            phase: Phase::LoadLoans { after: None },
            loan_ids: PersistentMap::default(),
            unfunded_accounts: accounts,
            network: Network::default(),
            held_cents: 0,
        }
    }

    /// `accounts` have a receipt at `maturity_ms`.
    pub fn for_maturity(
        maturity_ms: Timestamp,
        accounts: PersistentMap<u32, ()>,
        start_ms: Timestamp,
    ) -> Self {
        Self { maturity_ms: Some(maturity_ms), ..Self::for_arrears(accounts, start_ms) }
    }

    pub fn get_effective_time(&self) -> Timestamp {
        self.maturity_ms.unwrap_or(self.start_ms)
    }

    pub fn has_account(&self, account: u32) -> bool {
        self.network.nodes.contains_key(&account) || self.unfunded_accounts.contains_key(&account)
    }

    pub fn is_finished(&self) -> bool {
        self.phase == Phase::Finished
    }

    /// Returns the account's node from when its cash is taken until it is released.
    pub fn find_funded_node(&self, account: u32) -> Option<&Node> {
        self.network.nodes.get(&account).filter(|_| !self.unfunded_accounts.contains_key(&account))
    }

    fn read_loan(&self, market: &Market, id: LoanId) -> AccruedLoan {
        market.loans.find_loan(id, self.start_ms).expect("an unpaid loan is retained")
    }

    fn add_account(&mut self, account: u32) {
        if !self.network.nodes.contains_key(&account) {
            self.unfunded_accounts.insert(account, ());
        }
    }

    fn load_loan(&mut self, execution: &MarketExecution<'_>, id: LoanId, is_maturing: bool) {
        let loan = self.read_loan(&execution.market, id);
        // A later round has begun its grace period.
        if loan.record.status == LoanStatus::Active && loan.terms.maturity_ms > self.start_ms {
            return;
        }
        let (lender, borrower) = loan.get_parties();
        self.add_account(lender.index);
        self.add_account(borrower.index);
        self.network.add_debt(borrower.index, lender.index, loan.get_due_cents(), is_maturing);
        self.loan_ids.insert(id, ());
        // The postponement outlasts the lock, because a replacement outdates the loaded amount.
        if execution.are_loans_locked(id.auction_id, self.get_effective_time()) {
            self.network.nodes[&borrower.index].is_postponed = true;
        }
    }
}

impl Market {
    /// Returns to the balance what no queued auction can use of the account's hold. Claims that each
    /// leave the reserved funds can together keep them in a hold that an earlier claim took.
    fn release_unusable_hold(&mut self, account: u32, balances: &mut Balances<'_>) {
        let claims = self.queue.iter().filter_map(|closed| closed.find_participant(account)?.funds);
        self.holds.release_excess(account, claims, balances);
    }

    /// Returns the part of the balance that the account has at the effective time `time_ms`.
    fn get_cash_cents(&self, account: u32, time_ms: Timestamp, balances: &mut Balances<'_>) -> u64 {
        let later_receipts = self.timeline.receipts.iter_receipts(account, time_ms.add_ms(1));
        let mut later_cents = later_receipts.map(|(_, cents)| cents).fold(0, u64::saturating_add);
        // The holds of later cutoffs count as taken from the later receipts.
        let held_cents = self.holds.get_held_cents(account);
        if later_cents > 0 && held_cents > 0 {
            let earlier_cents = self.compute_hold_cents(account, time_ms);
            later_cents = later_cents.saturating_sub(held_cents.saturating_sub(earlier_cents));
        }
        balances.get_balance_mut(account).saturating_sub(later_cents)
    }

    /// Returns what the account has at `time_ms` in the holds of later cutoffs whose funds a payment
    /// corrects. They leave only the arrears of their cutoff, which a negative rate makes smaller.
    fn get_collectable_hold_cents(&self, account: u32, time_ms: Timestamp) -> u64 {
        let held_cents @ 1.. = self.holds.get_held_cents(account) else { return 0 };
        let later_receipts = self.timeline.receipts.iter_receipts(account, time_ms.add_ms(1));
        let later_cents = later_receipts.map(|(_, cents)| cents).fold(0, u64::saturating_add);
        let later_hold_cents = held_cents.saturating_sub(self.compute_hold_cents(account, time_ms));
        let cents = later_hold_cents.saturating_sub(later_cents);
        cents.min(held_cents - self.compute_fixed_hold_cents(account, time_ms))
    }

    /// Returns whether the account may get funds from a hold, or from a closed auction whose cutoff
    /// is at or before `maturity_ms`.
    fn expects_auction_funds(&self, account: u32, maturity_ms: Timestamp) -> bool {
        self.holds.get_held_cents(account) > 0 || self.is_auction_party(account, maturity_ms)
    }

    /// Returns whether a queued auction with a cutoff up to `last_ms` can change the account's funds.
    fn is_auction_party(&self, account: u32, last_ms: Timestamp) -> bool {
        self.queue.iter().any(|closed| {
            let is_party = closed.auctioneer.index == account
                || closed.find_participant(account).is_some_and(|own| !own.is_unfunded);
            is_party && self.auctions[&closed.id].summary.cutoff_ms <= last_ms
        })
    }
}

impl MarketExecution<'_> {
    /// Returns the number of steps that it took, which is positive.
    pub(super) fn advance_round(
        &mut self,
        round: &mut Round,
        balances: &mut Balances<'_>,
    ) -> usize {
        let debts = &self.market.collection.debts;
        round.phase = match round.phase {
            Phase::LoadLoans { after } => {
                match round.maturity_ms.and_then(|time_ms| debts.find_active_id(time_ms, after)) {
                    Some(id) => {
                        round.load_loan(self, id, true);
                        Phase::LoadLoans { after: Some(id) }
                    }
                    None => Phase::LoadAccounts { arrears: None },
                }
            }
            Phase::LoadAccounts { arrears } => {
                let (account, after) = arrears.unzip();
                match account.or_else(|| round.unfunded_accounts.get_min().map(|entry| entry.0)) {
                    Some(account) => return self.load_account(round, account, after, balances),
                    None => Phase::Solve,
                }
            }
            Phase::AddDefaulter { lender, borrower } => {
                round.add_account(borrower);
                Phase::for_next_defaulter(debts, lender, borrower + 1)
            }
            Phase::Solve if round.network.advance_solution(self.rules_version) => Phase::Solve,
            Phase::Solve if self.market.grace.has_offer_at(round.get_effective_time()) => {
                Phase::GrantGrace { next_account: 0 }
            }
            Phase::GrantGrace { mut next_account } => {
                let time_ms = round.get_effective_time();
                match self.market.advance_grace(&round.network, time_ms, &mut next_account) {
                    Some(step_count) => {
                        round.phase = Phase::GrantGrace { next_account };
                        return step_count;
                    }
                    None => Phase::PayLoans,
                }
            }
            Phase::Solve | Phase::PayLoans => match round.loan_ids.pop_first() {
                Some((id, ())) => {
                    round.phase = Phase::PayLoans;
                    return self.pay_loan(round, id);
                }
                None => Phase::ReleaseAccounts,
            },
            Phase::ReleaseAccounts | Phase::Finished => match round.network.nodes.pop_first() {
                Some((account, node)) => {
                    self.release_account(round, account, &node, balances);
                    round.phase = Phase::ReleaseAccounts;
                    return 1 + self.market.count_correction_steps(round.get_effective_time());
                }
                None => Phase::Finished,
            },
        };
        1
    }

    /// Loads the account's next defaulted loan, or takes its cash if none is left.
    fn load_account(
        &mut self,
        round: &mut Round,
        account: u32,
        after: Option<LoanId>,
        balances: &mut Balances<'_>,
    ) -> usize {
        if let Some(id) = self.market.collection.debts.iter_defaulted_ids(account, after).next() {
            if !self.has_reached_zero(id, round.start_ms) {
                round.load_loan(self, id, false);
            }
            round.phase = Phase::LoadAccounts { arrears: Some((account, id)) };
            return 1;
        }
        round.phase = Phase::LoadAccounts { arrears: None };
        round.unfunded_accounts.remove(&account);
        let owed_cents = round.network.nodes.get(&account).map_or(0, |node| node.owed_cents);
        if self.has_timeline() {
            return self.take_effective_cash(round, account, owed_cents, balances);
        } else if owed_cents == 0 {
            return 1;
        }
        let mut step_count = 1;
        if self.market.holds.get_held_cents(account) > 0 {
            step_count += self.market.queue.len() / 8;
            self.market.release_unusable_hold(account, balances);
        }
        let (market, debts) = (&self.market, &self.market.collection.debts);
        // The loans of other rounds that were due first keep their part of the balance.
        let earlier_ms = round.maturity_ms.map_or(self.time_ms, |time_ms| time_ms.subtract_ms(1));
        let balance_cents = balances.get_balance_mut(account);
        let earlier_cents: u128 =
            debts.iter_payable_cents(account, earlier_ms).inspect(|_| step_count += 1).sum();
        let cash_cents = u128::from(*balance_cents).saturating_sub(earlier_cents).min(owed_cents);
        let can_wait =
            round.maturity_ms.filter(|_| cash_cents < owed_cents).is_some_and(|time_ms| {
                step_count += market.queue.len() / 8;
                round.phase = Phase::for_next_defaulter(debts, account, 0);
                debts.has_active_loan(account, earlier_ms)
                    || market.collection.expects_version_1_receipt(account, time_ms)
                    || market.expects_auction_funds(account, time_ms)
            });
        *balance_cents -= cash_cents as u64;
        round.held_cents += cash_cents as u64;
        round.network.fund_account(account, cash_cents as u64, can_wait);
        step_count
    }

    /// Takes what the account has at the round's effective time, up to `owed_cents`. Returns the
    /// number of steps.
    fn take_effective_cash(
        &mut self,
        round: &mut Round,
        account: u32,
        owed_cents: u128,
        balances: &mut Balances<'_>,
    ) -> usize {
        if owed_cents == 0 {
            // Its release removes its receipt.
            round.network.fund_account(account, 0, false);
            return 1;
        }
        let (time_ms, queue_step_count) = (round.get_effective_time(), self.market.queue.len() / 8);
        let earlier_ms = time_ms.subtract_ms(1);
        let mut step_count =
            1 + usize::from(self.market.holds.has_claim(account)) * queue_step_count;
        self.market.resize_hold(account, balances);
        let (market, debts) = (&self.market, &self.market.collection.debts);
        let cash_cents = owed_cents.min(market.get_cash_cents(account, time_ms, balances).into());
        let hold_cents = match self.rules_version >= RulesVersion::V5 && cash_cents < owed_cents {
            true => market.get_collectable_hold_cents(account, time_ms),
            false => 0,
        };
        let hold_cents = (owed_cents - cash_cents).min(hold_cents.into()) as u64;
        let cash_cents = cash_cents + u128::from(hold_cents);
        let is_short = cash_cents < owed_cents;
        // An earlier debt that ends in a default shares in all that the account has at this time.
        let has_other_debts = self.may_owe_before(account, time_ms);
        let can_wait = (is_short || has_other_debts) && {
            step_count += queue_step_count;
            round.phase = Phase::for_next_defaulter(debts, account, 0);
            debts.has_active_loan(account, earlier_ms)
                || market.timeline.receipts.has_receipt_before(account, time_ms)
                || market.version_1_loans.has_loan_until(account, time_ms)
                || market.is_auction_party(account, if is_short { time_ms } else { earlier_ms })
        };
        let is_deferred = self.pending_index.deferred.has_bid_until(market, account, time_ms);
        if (can_wait && has_other_debts)
            || is_deferred
            || round.network.nodes[&account].is_postponed
        {
            round.network.postpone_account(account);
            return step_count;
        }
        if hold_cents > 0 {
            let held_cents = self.market.holds.get_held_cents(account);
            self.market.holds.set_held_cents(account, held_cents - hold_cents, balances);
        }
        *balances.get_balance_mut(account) -= cash_cents as u64;
        round.held_cents += cash_cents as u64;
        round.network.fund_account(account, cash_cents as u64, can_wait);
        self.market.record_funds(account, -(cash_cents as i128), time_ms);
        step_count + self.market.count_correction_steps(time_ms)
    }

    fn pay_loan(&mut self, round: &mut Round, id: LoanId) -> usize {
        let mut loan = round.read_loan(&self.market, id);
        let ((lender, borrower), due_cents) = (loan.get_parties(), loan.get_due_cents());
        let paid_cents = round.network.allocate_payment(borrower.index, lender.index, due_cents);
        let Some(payment) = paid_cents.map(|cents| loan.split_payment(cents)) else { return 1 };
        let has_payment = payment.paid_cents > 0 || payment.is_final;
        let is_default = loan.record.status == LoanStatus::Active
            && !payment.is_final
            && !self.market.grace.has_period_after(borrower.index, round.get_effective_time());
        let debts = &mut self.market.collection.debts;
        let is_maturing = debts.is_awaiting_maturity(&loan);
        if is_maturing {
            debts.remove_active_loan(&loan);
        }
        if !payment.is_final {
            debts.record_arrears(&loan, payment.paid_cents - payment.principal_cents);
        }
        if has_payment {
            self.record_payment(&mut loan, payment, round.get_effective_time());
        }
        if is_default {
            self.market.grace.remove_period(borrower.index);
            // Otherwise the loan's zero time could precede cutoffs that have not waited for it.
            if !is_maturing && loan.to_view().rate_ppm < 0 {
                loan.record.accrued_until_ms =
                    loan.record.accrued_until_ms.max(round.get_effective_time());
            }
            self.record_default(&mut loan);
        }
        let has_event = is_default || has_payment;
        if !has_event && !self.market.grace.has_period(borrower.index) {
            return 1;
        }
        self.market.correct_credit(&loan, payment.principal_cents, round.get_effective_time());
        let step_count = if has_event { STEPS_PER_PAYMENT } else { 1 };
        step_count + self.market.count_correction_steps(round.get_effective_time())
    }

    fn release_account(
        &mut self,
        round: &mut Round,
        account: u32,
        node: &Node,
        balances: &mut Balances<'_>,
    ) {
        let (collection, payout_cents) = (&mut self.market.collection, node.get_payout_cents());
        let balance_cents = balances.get_balance_mut(account);
        *balance_cents += payout_cents;
        round.held_cents -= payout_cents;
        if let Some(maturity_ms) = round.maturity_ms
            && node.maturing_cents > 0
            && !node.is_postponed
        {
            collection.debts.add_payable(account, maturity_ms, -(node.maturing_cents as i128));
        }
        if self.has_timeline() {
            let time_ms = round.get_effective_time();
            self.market.correct_funds(account, payout_cents.into(), time_ms, balances);
            self.update_receipt(account, node, time_ms, balances);
            self.market.end_paid_period(account);
        } else if round.maturity_ms.is_some() || payout_cents > 0 {
            // A round of arrears that has moved nothing of the account must not schedule another.
            self.market.collection.record_balances([(account, *balance_cents)].into_iter());
        }
    }

    /// Replaces the receipt of an account that the round at `time_ms` has released.
    fn update_receipt(
        &mut self,
        account: u32,
        node: &Node,
        time_ms: Timestamp,
        balances: &mut Balances<'_>,
    ) {
        let previous_cents = self.market.timeline.receipts.remove_receipt(account, time_ms);
        if self.may_owe_version_1_loan(account, time_ms) {
            let cents = node.get_payout_cents().saturating_sub(node.cash_cents);
            self.market.timeline.receipts.exclude_from_version_1(account, cents, time_ms);
        } else {
            self.market.timeline.receipts.excluded_cents.remove(&(account, time_ms));
        }
        if !self.may_owe_before(account, time_ms) {
            return;
        }
        let market = &mut self.market;
        if node.is_postponed || !market.collection.debts.is_in_arrears(account) {
            let total_cents = previous_cents.unwrap_or(0).saturating_add(node.get_payout_cents());
            let cents = total_cents.saturating_sub(node.cash_cents);
            if cents > 0 || previous_cents.is_some() {
                market.timeline.receipts.add_receipt(account, cents, time_ms);
            }
        } else if let cents @ 1.. = market.get_cash_cents(account, time_ms, balances) {
            // The defaulter received this after the round took its cash.
            market.timeline.receipts.add_receipt(account, cents, time_ms);
            market.collection.schedule_round(time_ms);
        }
    }
}
