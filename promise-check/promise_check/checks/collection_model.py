"""The passes and rounds of docs/loans.md, which predict each block's collection events."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from dataclasses import replace
from fractions import Fraction
from typing import Protocol

from ..formats.auctions import LoanId, LoanStatus
from ..formats.events import Event, LoanDefault
from .debt_network import DebtNetwork
from .grace_model import GraceModel
from .loan_model import Debt, LoanModel

STEPS_PER_BLOCK = 4096
STEPS_PER_PAYMENT = 8
LOANS_PER_BLOCK = 512
MAX_SUMMED_DEBTS = 16
MAX_CENTS = 2**64 - 1


class ClosedAuctions(Protocol):
    """What the collection needs of the auctions that have closed and not finished."""

    # By account, the first due maturity of one in which it can borrow.
    debt_times_ms: dict[bytes, int]

    def count_auctions(self) -> int: ...
    def count_correction_steps(self, time_ms: int) -> int: ...
    def is_party(self, account: bytes, last_ms: int) -> bool: ...
    def may_pay_before(self, account: bytes, time_ms: int) -> bool: ...
    def is_locked(self, loan_id: LoanId, time_ms: int) -> bool: ...
    def list_cutoffs(self) -> list[int]: ...
    def list_undecided_times(self) -> list[int]: ...
    def resize_hold(self, bidder: bytes) -> int: ...
    def get_later_hold_cents(self, bidder: bytes, time_ms: int) -> int: ...
    def get_correctable_hold_cents(self, bidder: bytes, time_ms: int) -> int: ...
    def release_hold(self, bidder: bytes, cents: int) -> None: ...
    def correct_funds(self, account: bytes, cents: int, time_ms: int) -> bool: ...
    def correct_credit(self, debt: Debt, principal_cents: int, time_ms: int) -> None: ...


class CollectionModel:
    """A pass is a generator, which yields the number of steps of each action after the action."""

    def __init__(self, loans: LoanModel, auctions: ClosedAuctions) -> None:
        self.loans, self.balances, self.auctions = loans, loans.balances, auctions
        self.time_ms = self.pass_start_ms = self.last_round_ms = 0
        self.needs_retry = False
        self.grace = GraceModel()
        # What accounts with overdue debts have received, by effective time.
        self.receipts: dict[bytes, Counter[int]] = defaultdict(Counter)
        self.steps: Iterator[int] = iter(())
        self.held_cents = 0
        # The accounts that the round at `last_round_ms` has not released.
        self.round_accounts: set[bytes] = set()
        # What the round's funded accounts owe in it beyond their cash.
        self.uncovered_cents: dict[bytes, int] = {}

    def sum_payables(self, account: bytes, last_ms: int) -> Counter[int]:
        """Return what the account owes at each maturity up to `last_ms`."""
        payables: Counter[int] = Counter()
        for debt in self.loans.list_maturing_debts(last_ms):
            if debt.loan.borrower == account:
                payables[debt.loan.maturity_ms] += debt.accrue_interest(last_ms).get_due_cents()
        return +payables

    def get_reserved_cents(self, account: bytes, time_ms: int) -> int:
        payables = self.sum_payables(account, time_ms)
        if account in self.uncovered_cents and self.last_round_ms <= time_ms:
            payables.pop(self.last_round_ms, None)
            return payables.total() + self.uncovered_cents[account]
        arrears = [debt.accrue_interest(time_ms) for debt in self.loans.list_arrears(account)]
        if len(payables) + len(arrears) > MAX_SUMMED_DEBTS:
            return MAX_CENTS
        return payables.total() + sum(debt.get_due_cents() for debt in arrears)

    def get_spendable_cents(self, account: bytes, time_ms: int) -> int:
        return max(0, self.balances[account] - self.get_reserved_cents(account, time_ms))

    def may_borrow_until(self, account: bytes, last_ms: int) -> bool:
        return self.auctions.debt_times_ms.get(account, math.inf) <= last_ms

    def may_owe_before(self, account: bytes, time_ms: int) -> bool:
        return self.may_borrow_until(account, time_ms - 1) or bool(
            self.loans.list_arrears(account) or self.sum_payables(account, time_ms - 1)
        )

    def has_round_before(self, account: bytes, time_ms: int) -> bool:
        earlier = self.loans.list_maturing_debts(time_ms - 1)
        return (
            any(debt.is_lender_or_debtor(account) for debt in earlier)
            or any(receipt_ms < time_ms for receipt_ms in self.receipts[account])
            or (account in self.round_accounts and self.last_round_ms < time_ms)
        )

    def has_event_before(self, account: bytes, time_ms: int) -> bool:
        return (
            self.has_round_before(account, time_ms)
            or self.auctions.may_pay_before(account, time_ms)
            or any(debt.has_reached_zero(time_ms - 1) for debt in self.loans.list_arrears(account))
        )

    def list_defaulters(self, lender: bytes) -> set[bytes]:
        debts = self.loans.list_all_arrears()
        return {debt.loan.borrower for debt in debts if debt.loan.lender == lender}

    def is_pending(self, account: bytes, time_ms: int) -> bool:
        payers = [account]
        for lender in payers:
            payers += self.list_defaulters(lender).difference(payers)
        return any(self.has_event_before(payer, time_ms) for payer in payers)

    def get_last_undecided_time(self) -> int:
        debts = self.loans.list_maturing_debts(self.time_ms)
        times_ms = [debt.loan.maturity_ms for debt in debts] + self.auctions.list_undecided_times()
        return max(times_ms, default=0)

    def must_be_collected(self, loan_id: LoanId) -> bool:
        if self.auctions.is_locked(loan_id, self.time_ms):
            return True
        if loan_id not in self.loans.unpaid_ids:
            return False
        loan, time_ms = self.loans.debts[loan_id].loan, self.get_last_undecided_time()
        return loan.maturity_ms < time_ms and (
            self.has_event_before(loan.borrower, time_ms)
            or bool(self.list_defaulters(loan.borrower))
        )

    def end_paid_period(self, account: bytes) -> None:
        periods = self.grace.periods
        if account in periods.keys() - self.round_accounts and not self.loans.list_arrears(account):
            del periods[account]

    def schedule_receipt(self, account: bytes, cents: int, time_ms: int) -> None:
        self.receipts[account][time_ms] += cents
        self.needs_retry |= time_ms <= self.last_round_ms and not self.sum_payables(
            account, time_ms
        )

    def credit_account(self, account: bytes, cents: int, time_ms: int) -> None:
        """Pay `cents` from an auction whose cutoff is `time_ms`."""
        self.balances[account] += cents
        if cents and self.may_owe_before(account, time_ms):
            self.schedule_receipt(account, cents, time_ms)
        if cents and self.auctions.correct_funds(account, cents, time_ms):
            self.auctions.resize_hold(account)

    def record_transfers(self, previous_balances: dict[bytes, int]) -> None:
        for account in list(self.grace.periods):
            self.end_paid_period(account)
        for account, balance_cents in self.balances.items() - previous_balances.items():
            if not self.may_owe_before(account, self.time_ms + 1):
                continue
            cents, receipts = balance_cents - previous_balances[account], self.receipts[account]
            if cents > 0:
                payables = self.sum_payables(account, self.time_ms)
                last_ms = max(
                    (item for item in receipts if item <= self.time_ms), default=self.time_ms
                )
                is_in_round = account in self.round_accounts and last_ms == self.last_round_ms
                time_ms = min(payables, default=self.time_ms if is_in_round else last_ms)
                self.schedule_receipt(account, cents, max(time_ms, self.get_last_undecided_time()))
            else:
                for time_ms in sorted(receipts, reverse=True):
                    cents += receipts[time_ms]
                    receipts[time_ms], cents = max(0, cents), min(0, cents)

    def collect_debts(self) -> list[Event]:
        return [*self.run_rounds(), *self.end_zero_arrears()]

    def end_zero_arrears(self) -> Iterator[Event]:
        active = self.loans.list_maturing_debts(self.time_ms)
        last_ms = min(
            [self.last_round_ms if self.round_accounts else self.time_ms]
            + [cutoff_ms - 1 for cutoff_ms in self.auctions.list_cutoffs()]
            + [debt.loan.maturity_ms for debt in active]
            + [time_ms for receipts in self.receipts.values() for time_ms in receipts]
        )
        keys = [
            (zero_ms, debt.loan.id)
            for debt in self.loans.list_all_arrears()
            if (zero_ms := debt.find_zero_time_ms()) is not None and zero_ms <= last_ms
        ]
        visit_count = 0
        for zero_ms, loan_id in sorted(keys):
            if visit_count >= LOANS_PER_BLOCK:
                return
            visit_count += 1 + self.auctions.count_correction_steps(zero_ms)
            debt = self.loans.debts[loan_id]
            cents = debt.loan.principal_cents
            loan = replace(debt.loan, interest_cents=-cents, accrued_until_ms=zero_ms)
            yield self.loans.pay_loan(replace(debt, loan=loan, interest=Fraction(-cents)), 0)
            self.auctions.correct_credit(debt, cents, zero_ms)

    def run_rounds(self) -> list[Event]:
        step_count = 0
        self.events: list[Event] = []
        while step_count < STEPS_PER_BLOCK:
            if added_count := next(self.steps, 0):
                step_count += added_count
            elif self.pass_start_ms == self.time_ms:
                return self.events
            else:
                self.pass_start_ms, self.steps = self.time_ms, self.run_pass()
        self.loans.counts["blocks at the step limit"] += 1
        return self.events

    def list_round_times(self) -> set[int]:
        debts = self.loans.list_maturing_debts(self.pass_start_ms)
        times_ms = {debt.loan.maturity_ms for debt in debts}.union(*self.receipts.values())
        return {item for item in times_ms if self.last_round_ms < item <= self.pass_start_ms}

    def run_pass(self) -> Iterator[int]:
        if self.needs_retry:
            self.needs_retry, self.last_round_ms = False, 0
        while times_ms := self.list_round_times():
            self.last_round_ms = min(times_ms)
            yield from Round(self, self.last_round_ms).run_steps()


class Round:
    def __init__(self, model: CollectionModel, time_ms: int) -> None:
        self.model, self.loans, self.balances = model, model.loans, model.balances
        self.time_ms, self.auctions = time_ms, model.auctions
        self.accounts = model.round_accounts = {
            account for account, receipts in model.receipts.items() if time_ms in receipts
        }
        # The balances are in order of registration.
        self.indexes = {account: index for index, account in enumerate(model.balances)}
        self.network = DebtNetwork()
        self.locked_borrowers: set[bytes] = set()
        self.debts: dict[LoanId, Debt] = {}
        self.allocated_cents: Counter[tuple[int, int]] = Counter()

    def load_debts(self, debts: list[Debt]) -> Iterator[int]:
        for loan_id in sorted(debt.loan.id for debt in debts):
            debt = self.loans.debts[loan_id].accrue_interest(self.time_ms)
            is_later = (
                debt.loan.status == LoanStatus.ACTIVE and debt.loan.maturity_ms > self.time_ms
            )
            if is_later or self.loans.debts[loan_id].has_reached_zero(self.time_ms):
                yield 1
            elif debt.loan.status != LoanStatus.REPAID:
                borrower, lender = debt.loan.borrower, debt.loan.lender
                self.network.claims[self.indexes[borrower]][self.indexes[lender]] += (
                    debt.get_due_cents()
                )
                self.accounts |= {borrower, lender}
                self.debts[loan_id] = debt
                if self.auctions.is_locked(loan_id, self.time_ms):
                    self.locked_borrowers.add(borrower)
                self.loans.round_ids.add(loan_id)
                yield 1

    def get_later_cents(self, account: bytes) -> int:
        """Return the receipts after the round's time, less the holds of later cutoffs."""
        receipts = self.model.receipts[account].items()
        later_cents = sum(cents for time_ms, cents in receipts if time_ms > self.time_ms)
        return later_cents - self.auctions.get_later_hold_cents(account, self.time_ms)

    def get_cash_cents(self, account: bytes) -> int:
        return max(0, self.balances[account] - max(0, self.get_later_cents(account)))

    def take_cash(self, account: bytes) -> Iterator[int]:
        model, network, index = self.model, self.network, self.indexes[account]
        owed_cents, time_ms = network.claims[index].total(), self.time_ms
        step_count = 1 + (self.auctions.resize_hold(account) if owed_cents else 0)
        cash_cents = min(owed_cents, self.get_cash_cents(account))
        hold_cents = min(
            owed_cents - cash_cents,
            max(0, -self.get_later_cents(account)),
            self.auctions.get_correctable_hold_cents(account, time_ms),
        )
        cash_cents += hold_cents
        is_short = cash_cents < owed_cents
        if owed_cents and (
            model.may_owe_before(account, time_ms) or model.may_borrow_until(account, time_ms)
        ):
            network.indebted.add(index)
        if may_wait := is_short or index in network.indebted:
            step_count += self.auctions.count_auctions() // 8
            if model.has_round_before(account, time_ms) or self.auctions.is_party(
                account, time_ms if is_short else time_ms - 1
            ):
                network.waiting.add(index)
                cash_cents = 0 if index in network.indebted else cash_cents
        if owed_cents and account in self.locked_borrowers:
            network.waiting.add(index)
            network.indebted.add(index)
            cash_cents = 0
        elif account in self.locked_borrowers:
            # It owes its lenders no money, so they do not wait for it.
            network.postponed.add(index)
        if owed_cents and not (index in network.waiting and index in network.indebted):
            step_count += self.auctions.count_correction_steps(time_ms)
        self.auctions.release_hold(account, min(hold_cents, cash_cents))
        self.balances[account] -= cash_cents
        self.auctions.correct_funds(account, -cash_cents, time_ms)
        model.held_cents += cash_cents
        model.uncovered_cents[account] = owed_cents - cash_cents
        network.cash[index] = cash_cents
        yield step_count
        for borrower in model.list_defaulters(account) if may_wait else ():
            self.accounts.add(borrower)
            yield 1

    def grant_grace(self) -> Iterator[int]:
        """Give a period to each short account that is offered one, and offer it to its lenders."""
        grace, network, accounts = self.model.grace, self.network, list(self.indexes)
        visited: set[bytes] = set()

        def visit_account(account: bytes, last_index: int) -> Iterator[int]:
            index = self.indexes[account]
            is_short = network.losses[index].total() and index not in network.postponed
            has_default = account not in grace.periods and self.loans.list_arrears(account)
            if account in visited or not is_short or has_default:
                return
            if not grace.has_period_after(account, self.time_ms):
                if (end_ms := grace.start_period(account, self.time_ms)) is None:
                    return
                self.loans.counts["grace periods"] += 1
                self.model.receipts[account][end_ms] += 0
            visited.add(account)
            lenders = [accounts[lender] for lender in sorted(network.claims[index])]
            for lender in grace.offer_to_lenders(account, lenders, self.time_ms):
                yield 1
                if self.indexes[lender] <= last_index:
                    yield from visit_account(lender, last_index)
            yield 1

        for account in sorted(self.accounts, key=self.indexes.__getitem__):
            yield 1
            yield from visit_account(account, self.indexes[account])
        yield 1

    def pay_debt(self, debt: Debt) -> int:
        loan, due_cents, network = debt.loan, debt.get_due_cents(), self.network
        borrower, lender = key = self.indexes[loan.borrower], self.indexes[loan.lender]
        self.loans.round_ids.remove(loan.id)
        if borrower in network.postponed:
            self.loans.counts["postponements"] += 1
            return 1
        before_cents, after_cents = (
            network.losses[borrower][lender]
            * (self.allocated_cents[key] + cents)
            // max(1, network.claims[borrower][lender])
            for cents in (0, due_cents)
        )
        self.allocated_cents[key] += due_cents
        paid_cents, events = due_cents - after_cents + before_cents, self.model.events
        event_count, is_maturing = len(events), not debt.is_in_arrears
        debt = replace(debt, is_in_arrears=True)
        if is_maturing:
            self.loans.debts[loan.id] = debt
        if paid_cents or not due_cents:
            self.loans.counts["collections" if is_maturing else "collections of arrears"] += 1
            events.append(self.loans.pay_loan(debt, paid_cents))
            debt = self.loans.debts[loan.id]
        has_grace = self.model.grace.has_period_after(loan.borrower, self.time_ms)
        if debt.loan.status == LoanStatus.ACTIVE and not has_grace:
            self.model.grace.periods.pop(loan.borrower, None)
            if loan.rate_ppm < 0 and loan.accrued_until_ms < self.time_ms:
                debt = replace(debt, loan=replace(debt.loan, accrued_until_ms=self.time_ms))
            self.loans.counts["defaults"] += 1
            debt = replace(debt, loan=replace(debt.loan, status=LoanStatus.DEFAULTED))
            self.loans.debts[loan.id] = debt
            events.append(LoanDefault(debt.loan))
        principal_cents = loan.principal_cents - debt.loan.principal_cents
        has_event = len(events) > event_count
        if has_event or loan.borrower in self.model.grace.periods:
            self.auctions.correct_credit(debt, principal_cents, self.time_ms)
            step_count = STEPS_PER_PAYMENT if has_event else 1
            return step_count + self.auctions.count_correction_steps(self.time_ms)
        return 1

    def release_account(self, account: bytes) -> int:
        model, index, time_ms = self.model, self.indexes[account], self.time_ms
        payout_cents, receipts = self.network.get_payout_cents(index), model.receipts[account]
        self.balances[account] += payout_cents
        model.held_cents -= payout_cents
        del model.uncovered_cents[account]
        self.accounts.remove(account)
        model.end_paid_period(account)
        if self.auctions.correct_funds(account, payout_cents, time_ms):
            self.auctions.resize_hold(account)
        previous_cents = receipts.pop(time_ms, None)
        step_count = 1 + self.auctions.count_correction_steps(time_ms)
        if not model.may_owe_before(account, time_ms):
            return step_count
        if index in self.network.postponed or not self.loans.list_arrears(account):
            cents = max(0, (previous_cents or 0) + payout_cents - self.network.cash[index])
            if cents or previous_cents is not None:
                receipts[time_ms] = cents
        elif cents := self.get_cash_cents(account):
            receipts[time_ms], model.needs_retry = cents, True
        return step_count

    def run_steps(self) -> Iterator[int]:
        due = self.loans.list_maturing_debts(self.time_ms)
        yield from self.load_debts([debt for debt in due if debt.loan.maturity_ms == self.time_ms])
        yield 1
        while unfunded := self.accounts - self.model.uncovered_cents.keys():
            account = min(unfunded, key=self.indexes.__getitem__)
            yield from self.load_debts(self.loans.list_arrears(account))
            yield from self.take_cash(account)
        yield 1
        yield from self.network.solve_payments()
        if self.model.grace.has_offer_at(self.time_ms):
            yield 1
            yield from self.grant_grace()
        yield from (self.pay_debt(self.debts[loan_id]) for loan_id in sorted(self.debts))
        yield 1
        yield from map(self.release_account, sorted(self.accounts, key=self.indexes.__getitem__))
        yield 1
