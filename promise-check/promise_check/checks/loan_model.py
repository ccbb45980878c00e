"""The interest and repayments of docs/loans.md."""

import math
from collections import Counter
from dataclasses import dataclass, replace
from fractions import Fraction

from ..formats.auctions import Loan, LoanId, LoanStatus
from ..formats.events import LoanPayment
from ..formats.transactions import Repayment, Result
from .clearing import compute_interest, round_cents
from .verdict import Verdict

# The auctioneer, its bidder list and the bidder.
CreditKey = tuple[bytes, int | None, bytes]


@dataclass(frozen=True)
class Debt:
    """A loan with its exact interest."""

    loan: Loan
    credit_key: CreditKey
    interest: Fraction = Fraction(0)
    paid_interest_cents: int = 0
    # Whether the round of its maturity left it unpaid. In a grace period it is still active.
    is_in_arrears: bool = False

    def accrue_interest(self, time_ms: int) -> "Debt":
        loan = self.loan
        if loan.status == LoanStatus.ACTIVE:
            time_ms = min(time_ms, loan.maturity_ms)
        if loan.status == LoanStatus.REPAID or time_ms < loan.accrued_until_ms:
            return self
        elapsed_ms = time_ms - loan.accrued_until_ms
        interest = self.interest + compute_interest(
            loan.principal_cents, loan.rate_ppm, elapsed_ms, loan.is_basis_365
        )
        unpaid_cents = round_cents(interest) - self.paid_interest_cents
        loan = replace(loan, interest_cents=unpaid_cents, accrued_until_ms=time_ms)
        return replace(self, loan=loan, interest=interest)

    def get_due_cents(self) -> int:
        return max(0, self.loan.principal_cents + self.loan.interest_cents)

    def is_lender_or_debtor(self, account: bytes) -> bool:
        """Under a negative rate, a refinancing can leave an active loan that owes 0."""
        if account != self.loan.borrower:
            return account == self.loan.lender
        return self.is_in_arrears or self.accrue_interest(self.loan.maturity_ms).get_due_cents() > 0

    def get_replaceable_cents(self) -> int:
        is_active = self.loan.status == LoanStatus.ACTIVE
        return min(self.loan.principal_cents, self.get_due_cents()) if is_active else 0

    def find_zero_time_ms(self) -> int | None:
        """Return when a negative rate leaves a defaulted loan with at most half a cent to pay."""
        loan = self.loan
        if loan.status != LoanStatus.DEFAULTED or loan.rate_ppm >= 0:
            return None
        decrease = -compute_interest(loan.principal_cents, loan.rate_ppm, 1, loan.is_basis_365)
        excess = loan.principal_cents + self.interest - Fraction(1, 2)
        return loan.accrued_until_ms + max(0, math.ceil(excess / decrease))

    def has_reached_zero(self, time_ms: int) -> bool:
        zero_ms = self.find_zero_time_ms()
        return zero_ms is not None and zero_ms <= time_ms


class LoanModel:
    def __init__(self, balances: dict[bytes, int]) -> None:
        self.balances = balances
        self.debts: dict[LoanId, Debt] = {}
        self.unpaid_ids: set[LoanId] = set()
        # The loans that a round has loaded and not yet paid.
        self.round_ids: set[LoanId] = set()
        self.outstanding: Counter[CreditKey] = Counter()
        self.verdict = Verdict()
        self.counts: Counter[str] = Counter()

    def open_loan(self, loan: Loan, credit_key: CreditKey) -> None:
        self.debts[loan.id] = Debt(loan, credit_key)
        self.outstanding[credit_key] += loan.principal_cents
        self.unpaid_ids.add(loan.id)

    def list_all_arrears(self) -> list[Debt]:
        return [debt for debt in map(self.debts.__getitem__, self.unpaid_ids) if debt.is_in_arrears]

    def list_maturing_debts(self, last_maturity_ms: int) -> list[Debt]:
        debts = map(self.debts.__getitem__, self.unpaid_ids)
        return [
            debt
            for debt in debts
            if not debt.is_in_arrears and debt.loan.maturity_ms <= last_maturity_ms
        ]

    def has_unpaid_loan(self, account: bytes, last_maturity_ms: int) -> bool:
        return any(
            debt.loan.maturity_ms <= last_maturity_ms and debt.is_lender_or_debtor(account)
            for debt in map(self.debts.__getitem__, self.unpaid_ids)
        )

    def list_arrears(self, borrower: bytes) -> list[Debt]:
        debts = self.list_all_arrears()
        return [debt for debt in debts if debt.loan.borrower == borrower]

    def owes_arrears(self, borrower: bytes, time_ms: int) -> bool:
        return any(not debt.has_reached_zero(time_ms) for debt in self.list_arrears(borrower))

    def pay_loan(self, debt: Debt, paid_cents: int, may_be_final: bool = True) -> LoanPayment:
        loan, paid_interest_cents = debt.loan, 0
        if may_be_final and paid_cents == debt.get_due_cents():
            interest_cents = round_cents(debt.interest)
            loan = replace(
                loan, status=LoanStatus.REPAID, principal_cents=0, interest_cents=interest_cents
            )
            self.unpaid_ids.remove(loan.id)
            self.counts["with nonzero interest"] += interest_cents != 0
        else:
            excess_cents = max(0, paid_cents - loan.principal_cents)
            paid_interest_cents = debt.paid_interest_cents + excess_cents
            loan = replace(
                loan,
                principal_cents=loan.principal_cents - paid_cents + excess_cents,
                interest_cents=loan.interest_cents - excess_cents,
            )
        principal_cents = debt.loan.principal_cents - loan.principal_cents
        self.debts[loan.id] = replace(debt, loan=loan, paid_interest_cents=paid_interest_cents)
        self.outstanding[debt.credit_key] -= principal_cents
        return LoanPayment(loan, principal_cents, paid_cents)

    def execute_repayment(
        self,
        sender: bytes,
        repayment: Repayment,
        time_ms: int,
        reserved_cents: int,
        must_be_collected: bool,
    ) -> Result | LoanPayment:
        if repayment.loan_id not in self.debts:
            return Result.UNKNOWN_LOAN
        debt = self.debts[repayment.loan_id].accrue_interest(time_ms)
        loan, due_cents = debt.loan, debt.get_due_cents()
        if sender != loan.borrower:
            return Result.MISSING_ROLE if sender == loan.lender else Result.UNKNOWN_LOAN
        if loan.id in self.round_ids or must_be_collected or debt.has_reached_zero(time_ms):
            return Result.LOAN_IN_COLLECTION
        if loan.status == LoanStatus.REPAID:
            return Result.LOAN_ALREADY_REPAID
        if repayment.principal_cents == 0:
            return Result.INVALID_REPAYMENT
        paid_cents = repayment.principal_cents or 0
        if repayment.principal_cents in (None, loan.principal_cents):
            paid_cents = due_cents
        elif not 0 < paid_cents <= min(loan.principal_cents, due_cents):
            return Result.INVALID_REPAYMENT
        required_cents = reserved_cents + (paid_cents if time_ms < loan.maturity_ms else 0)
        if paid_cents and required_cents > self.balances[sender]:
            return Result.INSUFFICIENT_FUNDS
        self.counts["repayments"] += 1
        self.balances[sender] -= paid_cents
        self.balances[loan.lender] += paid_cents
        return self.pay_loan(debt, paid_cents)

    def compare_event(self, actual: object, expected: object, height: int) -> None:
        difference = f"has {actual}, expected" if actual else "did not collect"
        self.verdict.add_case(actual == expected, f"block {height} {difference} {expected}")
