"""The passes and rounds of docs/loans.md, which predict each block's collection events."""

from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import replace

from ..formats.auctions import LoanId, LoanStatus
from ..formats.certificates import Header
from ..formats.events import Event, LoanDefault
from .debt_network import DebtNetwork
from .loan_model import Debt, LoanModel

STEPS_PER_BLOCK = 4096
STEPS_PER_PAYMENT = 8
MAX_SUMMED_DEBTS = 16
MAX_CENTS = 2**64 - 1


class CollectionModel:
    """A pass is a generator, which yields the number of steps of each action after the action."""

    def __init__(
        self,
        loans: LoanModel,
        expects_auction_funds: Callable[[bytes, int], bool],
        count_closed_auctions: Callable[[], int],
        release_unusable_hold: Callable[[bytes], int],
    ) -> None:
        self.loans, self.balances = loans, loans.balances
        self.expects_auction_funds = expects_auction_funds
        self.count_closed_auctions = count_closed_auctions
        self.release_unusable_hold = release_unusable_hold
        self.time_ms = self.pass_start_ms = self.last_maturity_ms = 0
        self.needs_retry = False
        self.funded_defaulters: set[bytes] = set()
        self.steps: Iterator[int] = iter(())
        self.round_maturity_ms: int | None = None
        self.held_cents = 0
        # What the round's funded accounts owe in it beyond their cash.
        self.uncovered_cents: dict[bytes, int] = {}

    def sum_payables(self, account: bytes, last_ms: int) -> Counter[int]:
        """Return what the account owes at each maturity up to `last_ms`."""
        payables: Counter[int] = Counter()
        for debt in self.loans.list_debts(LoanStatus.ACTIVE, last_ms):
            if debt.loan.borrower == account:
                payables[debt.loan.maturity_ms] += debt.accrue_interest(last_ms).get_due_cents()
        return +payables

    def get_reserved_cents(self, account: bytes, time_ms: int) -> int:
        payables = self.sum_payables(account, time_ms)
        if account in self.uncovered_cents:
            payables.pop(self.round_maturity_ms or 0, None)
            return payables.total() + self.uncovered_cents[account]
        arrears = [debt.accrue_interest(time_ms) for debt in self.loans.list_arrears(account)]
        if len(payables) + len(arrears) > MAX_SUMMED_DEBTS:
            return MAX_CENTS
        return payables.total() + sum(debt.get_due_cents() for debt in arrears)

    def get_spendable_cents(self, account: bytes, time_ms: int) -> int:
        return max(0, self.balances[account] - self.get_reserved_cents(account, time_ms))

    def record_balance(self, account: bytes) -> None:
        if self.balances[account] and self.loans.list_arrears(account):
            self.funded_defaulters.add(account)

    def record_changes(self, previous_balances: dict[bytes, int]) -> None:
        for account, _ in self.balances.items() - previous_balances.items():
            self.record_balance(account)

    def collect_debts(self, header: Header) -> list[Event]:
        self.time_ms, step_count = header.time_ms, 0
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

    def list_maturities(self) -> list[int]:
        debts = self.loans.list_debts(LoanStatus.ACTIVE, self.pass_start_ms)
        return sorted({debt.loan.maturity_ms for debt in debts})

    def run_pass(self) -> Iterator[int]:
        if self.needs_retry:
            self.needs_retry, self.last_maturity_ms = False, 0
        if self.funded_defaulters:
            accounts, self.funded_defaulters = self.funded_defaulters, set()
            yield from Round(self, None, accounts).run_steps()
        while later := [item for item in self.list_maturities() if item > self.last_maturity_ms]:
            self.last_maturity_ms = later[0]
            yield from Round(self, later[0], set()).run_steps()


class Round:
    def __init__(
        self, model: CollectionModel, maturity_ms: int | None, accounts: set[bytes]
    ) -> None:
        self.model, self.loans, self.balances = model, model.loans, model.balances
        self.maturity_ms, self.start_ms, self.accounts = maturity_ms, model.time_ms, accounts
        # The balances are in order of registration.
        self.indexes = {account: index for index, account in enumerate(model.balances)}
        self.network = DebtNetwork()
        self.debts: dict[LoanId, Debt] = {}
        self.allocated_cents: Counter[tuple[int, int]] = Counter()

    def load_debts(self, debts: list[Debt]) -> Iterator[int]:
        for loan_id in sorted(debt.loan.id for debt in debts):
            debt = self.loans.debts[loan_id].accrue_interest(self.start_ms)
            if debt.loan.status != LoanStatus.REPAID:
                borrower, lender = debt.loan.borrower, debt.loan.lender
                self.network.claims[self.indexes[borrower]][self.indexes[lender]] += (
                    debt.get_due_cents()
                )
                self.accounts |= {borrower, lender}
                self.debts[loan_id] = debt
                self.loans.round_ids.add(loan_id)
                yield 1

    def take_cash(self, account: bytes) -> int:
        model, index = self.model, self.indexes[account]
        owed_cents = self.network.claims[index].total()
        step_count = model.release_unusable_hold(account) if owed_cents else 0
        earlier_ms = self.maturity_ms - 1 if self.maturity_ms else model.time_ms
        payables = model.sum_payables(account, earlier_ms)
        cash_cents = min(owed_cents, max(0, self.balances[account] - payables.total()))
        self.balances[account] -= cash_cents
        model.held_cents += cash_cents
        model.uncovered_cents[account] = owed_cents - cash_cents
        self.network.cash[index] = cash_cents
        step_count += 1 + (len(payables) if owed_cents else 0)
        if self.maturity_ms and cash_cents < owed_cents:
            step_count += model.count_closed_auctions() // 8
            earlier = self.loans.list_debts(LoanStatus.ACTIVE, earlier_ms)
            if any(account in (debt.loan.borrower, debt.loan.lender) for debt in earlier) or (
                model.expects_auction_funds(account, self.maturity_ms)
            ):
                self.network.waiting.add(index)
        return step_count

    def add_defaulters(self, lender: bytes) -> Iterator[int]:
        debts = self.loans.list_debts(LoanStatus.DEFAULTED, self.model.time_ms)
        for borrower in {debt.loan.borrower for debt in debts if debt.loan.lender == lender}:
            self.accounts.add(borrower)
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
        event_count, is_maturing = len(events), loan.status == LoanStatus.ACTIVE
        if paid_cents or not due_cents:
            self.loans.counts["collections" if is_maturing else "collections of arrears"] += 1
            events.append(self.loans.pay_loan(debt, paid_cents))
            debt = self.loans.debts[loan.id]
        if is_maturing and paid_cents < due_cents:
            self.loans.counts["defaults"] += 1
            debt = replace(debt, loan=replace(debt.loan, status=LoanStatus.DEFAULTED))
            self.loans.debts[loan.id] = debt
            events.append(LoanDefault(debt.loan))
        return STEPS_PER_PAYMENT if len(events) > event_count else 1

    def release_account(self, account: bytes) -> int:
        payout_cents = self.network.get_payout_cents(self.indexes[account])
        self.balances[account] += payout_cents
        self.model.held_cents -= payout_cents
        del self.model.uncovered_cents[account]
        if self.maturity_ms or payout_cents:
            self.model.record_balance(account)
        return 1

    def run_steps(self) -> Iterator[int]:
        self.model.round_maturity_ms = self.maturity_ms
        due = self.loans.list_debts(LoanStatus.ACTIVE, self.start_ms)
        yield from self.load_debts(
            [debt for debt in due if debt.loan.maturity_ms == self.maturity_ms]
        )
        yield 1
        while unfunded := self.accounts - self.model.uncovered_cents.keys():
            account = min(unfunded, key=self.indexes.__getitem__)
            yield from self.load_debts(self.loans.list_arrears(account))
            yield self.take_cash(account)
            if self.maturity_ms and self.model.uncovered_cents[account]:
                yield from self.add_defaulters(account)
        yield 1
        yield from self.network.solve_payments()
        yield from (self.pay_debt(self.debts[loan_id]) for loan_id in sorted(self.debts))
        yield 1
        yield from map(self.release_account, sorted(self.accounts, key=self.indexes.__getitem__))
        yield 1
