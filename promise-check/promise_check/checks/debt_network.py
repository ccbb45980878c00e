"""The payments of one round of collection, as docs/loans.md defines them."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from .linear_system import LinearSystem

MAX_REVISIONS = 256


class DebtNetwork:
    """Accounts are their indexes, and the tables are by borrower and then lender."""

    def __init__(self) -> None:
        self.claims: dict[int, Counter[int]] = defaultdict(Counter)
        self.losses: dict[int, Counter[int]] = defaultdict(Counter)
        self.cash: Counter[int] = Counter()
        self.waiting: set[int] = set()
        # The accounts that are postponed if they are waiting, even without a shortfall.
        self.indebted: set[int] = set()
        self.postponed: set[int] = set()
        self.revision_counts: Counter[int] = Counter()
        self.revised: set[int] = set()

    def get_uncovered_cents(self, account: int) -> int:
        return self.claims[account].total() - self.cash[account]

    def get_missing_cents(self, account: int) -> int:
        due_cents = sum(claims[account] for claims in self.claims.values())
        lost_cents = sum(losses[account] for losses in self.losses.values())
        return self.get_uncovered_cents(account) - due_cents + lost_cents

    def get_payout_cents(self, account: int) -> int:
        return self.losses[account].total() - self.get_missing_cents(account)

    def share_shortfall(self, borrower: int, shortfall_cents: int) -> set[int]:
        """Return the lenders whose loss grows."""
        claims, losses = self.claims[borrower], self.losses[borrower]
        due_cents, lost_cents, lenders = 0, 0, set()
        for lender in sorted(claims):
            due_cents += claims[lender]
            lost_cents += losses[lender]
            target_cents = shortfall_cents * due_cents // claims.total()
            added_cents = min(target_cents - lost_cents, shortfall_cents - losses.total())
            if added_cents > 0:
                losses[lender] += added_cents
                lost_cents += added_cents
                lenders.add(lender)
        return lenders

    def run_direct_solution(self, account: int, system: LinearSystem) -> set[int]:
        """Return the accounts to visit again."""
        members = [account]
        for borrower in members:
            system.claims[borrower] = +self.claims[borrower]
            system.step_count += len(self.claims[borrower])
            for lender, cents in system.claims[borrower].items():
                if lender in self.revised - self.postponed:
                    system.funds[lender] -= cents - self.losses[borrower][lender]
                    if lender not in members:
                        members.append(lender)
            owed_cents = self.claims[borrower].total()
            system.funds[borrower] += owed_cents - self.get_missing_cents(borrower)
        system.short = {member for member in members if self.losses[member].total()}
        payments = system.solve_payments()
        for member in members:
            self.revision_counts[member] = 0
            for lender, cents in system.claims[member].items():
                self.losses[member][lender] = cents - payments.get((member, lender), cents)
        return set(members).union(*system.claims.values())

    def needs_visit(self, account: int) -> bool:
        return self.get_uncovered_cents(account) > 0 or account in self.waiting & self.indebted

    def solve_payments(self) -> Iterator[int]:
        """Yield 1 for each step."""
        unchecked, previous = set(self.claims), -1
        while unchecked := {item for item in unchecked if self.needs_visit(item)}:
            account = min([item for item in unchecked if item > previous] or unchecked)
            unchecked.remove(previous := account)
            yield 1
            shortfall_cents = self.get_missing_cents(account)
            may_default = shortfall_cents > 0 or account in self.indebted
            if may_default and account in self.waiting - self.postponed:
                shortfall_cents = self.claims[account].total()
                self.postponed.add(account)
                self.waiting.update(self.claims[account])
                unchecked.update(self.claims[account])
            elif shortfall_cents > self.losses[account].total():
                self.revision_counts[account] += 1
                self.revised.add(account)
                if self.revision_counts[account] > MAX_REVISIONS:
                    system = LinearSystem()
                    unchecked |= self.run_direct_solution(account, system)
                    yield from [1] * system.step_count
                    continue
            else:
                continue
            unchecked |= self.share_shortfall(account, shortfall_cents)
            yield from [1] * len(self.claims[account])
