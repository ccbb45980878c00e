"""The payments of one round of collection, as docs/loans.md defines them."""

from collections import Counter, defaultdict
from collections.abc import Iterator

MIN_EXACT_REVISIONS = 256
EXACT_CLAIM_REVISIONS = 2**15
MAX_CLAIM_REVISIONS = 2**18
SWEEPS_PER_OVERESTIMATE = 8


class DebtNetwork:
    """Accounts are their indexes, and the tables are by borrower and then lender."""

    def __init__(self) -> None:
        self.claims: dict[int, Counter[int]] = defaultdict(Counter)
        self.losses: dict[int, Counter[int]] = defaultdict(Counter)
        self.cash: Counter[int] = Counter()
        self.waiting: set[int] = set()
        self.postponed: set[int] = set()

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

    def solve_payments(self) -> Iterator[int]:
        """Yield 1 for each step."""
        claim_count = sum(map(len, self.claims.values()))
        revision_counts: Counter[int] = Counter()
        unchecked, previous, sweep_count = set(self.claims), -1, 0
        while unchecked := {item for item in unchecked if self.get_uncovered_cents(item)}:
            account = min([item for item in unchecked if item > previous] or unchecked)
            sweep_count += account <= previous
            unchecked.remove(previous := account)
            yield 1
            shortfall_cents = self.get_missing_cents(account)
            if shortfall_cents > 0 and account in self.waiting - self.postponed:
                shortfall_cents = self.claims[account].total()
                self.postponed.add(account)
                self.waiting.update(self.claims[account])
                unchecked.update(self.claims[account])
            elif shortfall_cents > self.losses[account].total():
                revision_counts[account] += 1
                receipt_cents = self.get_uncovered_cents(account) - shortfall_cents
                count = revision_counts[account]
                revised_count = count * claim_count if count > MIN_EXACT_REVISIONS else 0
                if revised_count > MAX_CLAIM_REVISIONS:
                    shortfall_cents += receipt_cents
                elif (
                    revised_count > EXACT_CLAIM_REVISIONS and sweep_count >= SWEEPS_PER_OVERESTIMATE
                ):
                    shortfall_cents += min(shortfall_cents, receipt_cents // 16)
                    sweep_count = 0
            else:
                continue
            unchecked |= self.share_shortfall(account, shortfall_cents)
            yield from [1] * len(self.claims[account])
